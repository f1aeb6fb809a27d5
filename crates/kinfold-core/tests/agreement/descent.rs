//! A sleeper replaces the writes of a device that may have been removed meanwhile (R1, R5).
//!
//! That device, the *other*, writes up to three times, before or after its removal. The sleeper misses
//! the removal, fetches those writes and receipts at any time, and writes twice.

use stateright::{Checker, Model, Property};

const KEYS: [u8; 2] = [0, 1];
const THEIRS_MAX: usize = 3;
const OURS_MAX: usize = 2;

const NO_LATE_WRITE: &str = "no write from after the removal settles";
const NONE_RETURNS: &str = "no replaced value shows";
const NONE_HIDDEN: &str = "no value is hidden that the sleeper never saw";

/// What the sleeper's write does to the pending writes of its key.
#[derive(Clone, Copy, PartialEq)]
enum Rule {
    ListsEach,
    /// As up to 0.9.0.
    Descends,
    /// It lists each, and a reader of 0.9.0 passes over the list.
    ListsUnheeded,
    ListsLast,
    /// It lists the rest of that log.
    ListsRange,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Theirs {
    key: u8,
    is_late: bool,
}

/// The sets have a bit for each of the other's writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Ours {
    key: u8,
    /// How many of the other's writes it descends from.
    below: usize,
    listed: u8,
    seen: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    theirs: Vec<Theirs>,
    ours: Vec<Ours>,
    /// How many of the other's writes the sleeper holds, and how many it knows to be settled.
    fetched: usize,
    known: usize,
    theirs_acknowledged: usize,
    ours_acknowledged: usize,
    is_removed: bool,
}

impl State {
    fn settled(&self) -> (&[Theirs], &[Ours]) {
        let ours = &self.ours[..self.ours_acknowledged];
        let count = ours.iter().map(|it| it.below).fold(self.theirs_acknowledged, usize::max);
        (&self.theirs[..count], ours)
    }

    /// For the other's last settled write of each key: whether it is hidden, and whether it was replaced.
    fn fates(&self, rule: Rule) -> impl Iterator<Item = (bool, bool)> {
        let (theirs, ours) = self.settled();
        KEYS.into_iter().filter_map(move |key| {
            let at = theirs.iter().rposition(|it| it.key == key)?;
            let mut ours = ours.iter().filter(|it| it.key == key);
            let is_listed = |it: &Ours| it.listed & 1 << at != 0 && rule != Rule::ListsUnheeded;
            let is_hidden = ours.clone().any(|it| at < it.below || is_listed(it));
            Some((is_hidden, ours.any(|it| it.seen & 1 << at != 0)))
        })
    }
}

impl Rule {
    fn write(self, now: &State, key: u8) -> Ours {
        let seen = (0..now.fetched).filter(|at| now.theirs[*at].key == key);
        let last = seen.clone().next_back();
        let below = now.ours.iter().map(|it| it.below).fold(now.known, usize::max);
        let seen = seen.fold(0, |set, at| set | 1 << at);
        let (below, listed) = match (self, last) {
            (_, None) => (below, 0),
            (Self::Descends, Some(last)) => (below.max(last + 1), 0),
            (Self::ListsEach | Self::ListsUnheeded, _) => (below, seen),
            (Self::ListsLast, Some(last)) => (below, 1 << last),
            (Self::ListsRange, _) => (below, u8::MAX),
        };
        Ours { key, below, listed, seen }
    }
}

impl Model for Rule {
    type State = State;
    type Action = State;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, now: &State, next: &mut Vec<State>) {
        let mut step = |is_open: bool, change: &dyn Fn(&mut State)| {
            if is_open {
                next.push(now.clone());
                next.last_mut().into_iter().for_each(change);
            }
        };
        for key in KEYS {
            let theirs = Theirs { key, is_late: now.is_removed };
            step(now.theirs.len() < THEIRS_MAX, &|it| it.theirs.push(theirs));
            step(now.ours.len() < OURS_MAX, &|it| it.ours.push(self.write(now, key)));
        }
        step(true, &|it| it.fetched = it.theirs.len());
        step(true, &|it| it.known = it.theirs_acknowledged.min(it.fetched));
        step(true, &|it| it.is_removed = true);
        let may_get_receipts = now.theirs_acknowledged < now.theirs.len() && !now.is_removed;
        step(may_get_receipts, &|it| it.theirs_acknowledged += 1);
        step(now.ours_acknowledged < now.ours.len(), &|it| it.ours_acknowledged += 1);
    }

    fn next_state(&self, _: &State, next: State) -> Option<State> {
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_LATE_WRITE, |_, it: &State| {
                it.settled().0.iter().all(|write| !write.is_late)
            }),
            Property::always(NONE_RETURNS, |rule, it: &State| {
                it.fates(*rule).all(|(is_hidden, was_replaced)| is_hidden || !was_replaced)
            }),
            Property::always(NONE_HIDDEN, |rule, it: &State| {
                it.fates(*rule).all(|(is_hidden, was_replaced)| was_replaced || !is_hidden)
            }),
            Property::sometimes("a list hides a settled write", |_, it: &State| {
                let (theirs, ours) = it.settled();
                ours.iter().any(|it| it.below == 0 && it.listed & 1 != 0 && !theirs.is_empty())
            }),
        ]
    }
}

#[test]
fn an_edit_that_lists_hashes_replaces_what_it_saw_and_settles_nothing() {
    Rule::ListsEach.checker().spawn_bfs().join().assert_properties();
}

#[test]
fn each_other_rule_fails() {
    for (rule, property) in [
        (Rule::Descends, NO_LATE_WRITE),
        (Rule::ListsUnheeded, NONE_RETURNS),
        (Rule::ListsLast, NONE_RETURNS),
        (Rule::ListsRange, NONE_HIDDEN),
    ] {
        rule.checker().spawn_bfs().join().assert_any_discovery(property);
    }
}
