//! Every short history of a mailbox and another peer that go down, are wiped and are refilled, with the production count.

use super::*;

const WAIT_S: u64 = 2;
const STEPS: usize = 7;

#[derive(Clone, Copy, Default)]
struct Mailbox {
    is_down: bool,
    holds: bool,
    generation: u64,
}

#[derive(Clone, Default)]
struct State {
    now_s: u64,
    /// For how long the owner really could fetch the request.
    visible_s: u64,
    mailboxes: [Mailbox; 2],
    /// What the second is, unless it is a mailbox of the home.
    other: Option<Reach>,
    holders: StanceHolders,
}

impl State {
    fn after(&self, step: impl FnOnce(&mut Self)) -> Self {
        let mut next = self.clone();
        step(&mut next);
        next
    }

    /// Whether some history counts more than was visible, before two whole waits have been hidden.
    fn overcounts(&self, steps: usize, uses_marks: bool) -> bool {
        if self.holders.shown_s > self.visible_s {
            return self.now_s - self.visible_s <= LOST_WAITS_MAX * WAIT_S;
        }
        steps > 0 && self.next(uses_marks).iter().any(|it| it.overcounts(steps - 1, uses_marks))
    }

    fn always_ends(&self, steps: usize) -> bool {
        let mut holders = self.holders.clone();
        let lefts = [1, 1 + WAIT_S].map(|after_s| {
            let (mark, at_s) = (self.mailboxes[0].generation, self.now_s + after_s);
            holders.note(PeerKey([0; 32]), Look { reach: Reach::Home, mark, at_s });
            holders.count(WAIT_S, true, at_s).1
        });
        lefts[1] == 0 && (steps == 0 || self.next(true).iter().all(|it| it.always_ends(steps - 1)))
    }

    fn next(&self, uses_marks: bool) -> Vec<Self> {
        let is_visible = self.mailboxes.iter().any(|it| it.holds && !it.is_down);
        let mut next = vec![self.after(|it| {
            (it.now_s, it.visible_s) = (it.now_s + 1, it.visible_s + u64::from(is_visible));
        })];
        next.extend(
            [false, true].map(|all| self.after(|it| _ = it.holders.count(WAIT_S, all, it.now_s))),
        );
        for (at, old) in self.mailboxes.into_iter().enumerate() {
            let generation = old.generation + 1;
            let wiped = Mailbox { holds: false, generation, ..old };
            let switched = Mailbox { is_down: !old.is_down, generation, ..old };
            let other = if old.holds { wiped } else { Mailbox { holds: true, ..old } };
            next.extend([switched, other].map(|new| self.after(|it| it.mailboxes[at] = new)));
            if old.holds && !old.is_down {
                let mark = if uses_marks { old.generation } else { 0 };
                let reach = self.other.filter(|_| at == 1).unwrap_or(Reach::Home);
                let look = Look { reach, mark, at_s: self.now_s };
                next.push(self.after(|it| it.holders.note(PeerKey([at as u8; 32]), look)));
            }
        }
        next
    }
}

fn starts() -> impl Iterator<Item = State> {
    [None, Some(Reach::Member), Some(Reach::Spare)].into_iter().map(|other| {
        let mailboxes =
            [true, other.is_some()].map(|holds| Mailbox { holds, ..Mailbox::default() });
        State { mailboxes, other, ..State::default() }
    })
}

#[test]
fn a_wait_counts_no_second_in_which_no_mailbox_showed_the_request() {
    assert!(!starts().any(|it| it.overcounts(STEPS, true)));
}

#[test]
fn after_any_history_a_mailbox_that_shows_the_request_for_a_whole_wait_ends_it() {
    assert!(starts().all(|it| it.always_ends(STEPS - 1)));
}

#[test]
fn two_looks_alone_would_count_the_time_between_a_wipe_and_a_refill() {
    assert!(State::default().after(|it| it.mailboxes[0].holds = true).overcounts(STEPS, false));
}
