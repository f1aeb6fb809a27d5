//! Every short history of a mailbox and another peer that go down, are cut off, are wiped and are refilled, with the
//! production count.

use super::*;

const WAIT_S: u64 = 1;
const STEPS: usize = 7;

/// The whole rule, or what is changed in it. 0.9.0 had the last three.
#[derive(Clone, Copy, Default, PartialEq)]
enum Rule {
    #[default]
    Whole,
    IgnoresGenerations,
    ForgetsFailedWakes,
    AnyMemberAttests,
    NeedsNoSecondYes,
}

#[derive(Clone, Copy, Default)]
struct Peer {
    is_down: bool,
    holds: bool,
    generation: u64,
}

#[derive(Clone)]
struct State {
    rule: Rule,
    now_s: u64,
    /// For how long the owner really could fetch the request.
    visible_s: u64,
    peers: [Peer; 2],
    /// What the second is. The first is a mailbox of the home.
    other: Reach,
    /// It is one of two devices, and the thief has it. So it shows the owner no more than any other peer.
    is_stolen: bool,
    holders: StanceHolders,
}

impl State {
    fn after(&self, step: impl FnOnce(&mut Self)) -> Self {
        let mut next = self.clone();
        step(&mut next);
        next
    }

    fn count(&mut self, has_heard_all: bool) -> u64 {
        let [second, unseen] = [PeerKey([1; 32]), PeerKey([2; 32])];
        let devices: &[_] = match self.other {
            _ if self.rule == Rule::AnyMemberAttests => &[second],
            Reach::Device => &[second],
            _ if self.is_stolen => &[second, unseen],
            _ => &[unseen],
        };
        let (_, left_s) = self.holders.count((WAIT_S, devices), has_heard_all, self.now_s);
        if self.rule == Rule::NeedsNoSecondYes && self.holders.stage == Stage::AskedAgain {
            self.holders.begin(self.now_s);
        }
        left_s
    }

    /// Whether some history ends the wait, with no second yes, before the owner has had all of it.
    fn ends_early(&self, steps: usize) -> bool {
        (self.clone().count(true) == 0 && self.visible_s < WAIT_S)
            || (steps > 0 && self.next().iter().any(|it| it.ends_early(steps - 1)))
    }

    /// Whether the wait ends after any history, if the person says yes again and a peer in `reach` goes on answering.
    fn always_ends(&self, steps: usize, reach: Reach) -> bool {
        let mut it = self.clone();
        let ends = (0..5).any(|_| {
            if it.holders.stage == Stage::AskedAgain {
                it.holders.begin(it.now_s);
            }
            it.now_s += WAIT_S;
            // A mailbox of the home needs no luck, and any other peer not even its memory.
            let mark = if reach == Reach::Home { 0 } else { it.now_s };
            it.holders.note(PeerKey([9; 32]), Look { reach, mark, at_s: it.now_s });
            it.count(true) == 0
        });
        ends && (steps == 0 || self.next().iter().all(|it| it.always_ends(steps - 1, reach)))
    }

    fn look(&mut self, at: usize) {
        let (key, peer) = (PeerKey([at as u8; 32]), self.peers[at]);
        let mark = if self.rule == Rule::IgnoresGenerations { 0 } else { peer.generation };
        let reach = match [Reach::Home, self.other][at] {
            Reach::Other if self.is_stolen || self.rule == Rule::AnyMemberAttests => Reach::Device,
            reach => reach,
        };
        self.holders.note_answer(key, self.now_s, 0);
        self.holders.note(key, Look { reach, mark, at_s: self.now_s });
    }

    /// A second passes. If the mailboxes are cut off, which they do not know, the guardian wakes once and is killed.
    fn pass(&mut self, is_cut_off: bool) {
        for (at, reach) in [Reach::Home, self.other].into_iter().enumerate() {
            let is_silent = is_cut_off && reach == Reach::Home;
            if is_silent && self.rule != Rule::ForgetsFailedWakes {
                self.holders.note_try(PeerKey([at as u8; 32]), self.now_s, 0);
            }
        }
        let shows = |(peer, reach): (&Peer, Reach)| {
            peer.holds
                && !peer.is_down
                && (reach == Reach::Device || (reach == Reach::Home && !is_cut_off))
        };
        self.visible_s += u64::from(self.peers.iter().zip([Reach::Home, self.other]).any(shows));
        self.now_s += 1;
    }

    fn next(&self) -> Vec<Self> {
        let mut next =
            Vec::from([false, true].map(|is_cut_off| self.after(|it| it.pass(is_cut_off))));
        next.push(self.after(|it| _ = it.count(false)));
        for (at, old) in self.peers.into_iter().enumerate() {
            let generation = old.generation + 1;
            let switched = Peer { is_down: !old.is_down, generation, ..old };
            let other = Peer {
                holds: !old.holds,
                generation: old.generation + u64::from(old.holds),
                ..old
            };
            next.extend([switched, other].map(|new| self.after(|it| it.peers[at] = new)));
            if old.holds && !old.is_down {
                next.push(self.after(|it| it.look(at)));
                next.push(self.after(|it| {
                    it.look(at);
                    it.count(true);
                }));
            }
        }
        next
    }
}

fn starts(rule: Rule) -> impl Iterator<Item = State> {
    let seconds = [Reach::Home, Reach::Device, Reach::Other].map(|it| (it, false));
    seconds.into_iter().chain([(Reach::Other, true)]).map(move |(other, is_stolen)| {
        let peers = [true, other != Reach::Home].map(|holds| Peer { holds, ..Peer::default() });
        let mut holders = StanceHolders::default();
        holders.begin(0);
        State { rule, now_s: 0, visible_s: 0, peers, other, is_stolen, holders }
    })
}

#[test]
fn no_wait_ends_on_one_yes_before_the_owner_could_see_the_request_for_all_of_it() {
    assert!(!starts(Rule::Whole).any(|it| it.ends_early(STEPS - 1)));
}

#[test]
fn after_any_history_a_wait_ends_while_any_peer_shows_the_request() {
    for reach in [Reach::Home, Reach::Other] {
        assert!(starts(Rule::Whole).all(|it| it.always_ends(STEPS - 2, reach)));
    }
}

#[test]
fn each_change_to_the_rule_ends_a_wait_early() {
    use Rule::*;
    for rule in [IgnoresGenerations, ForgetsFailedWakes, AnyMemberAttests, NeedsNoSecondYes] {
        assert!((1..=STEPS).any(|steps| starts(rule).any(|it| it.ends_early(steps))));
    }
}
