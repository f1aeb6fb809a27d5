//! A relay whose slip has been told of a missed fact, and shows no gap, holds that fact.
//!
//! Facts are acknowledged past the cell. Two guardians are the quorum, and only the first holds those facts.

use stateright::Property;

use super::super::gaps::{Filling, Openings};
use super::*;
use crate::PeerKey;
use crate::wire::Gap;

const FACTS: u8 = 2;

#[test]
fn no_order_of_openings_fillings_and_merges_hides_a_missed_fact() {
    assert!(holds(Gaps { relays: 2, has_snapshot: false, ..RULES }));
    assert!(holds(Gaps { relays: 2, quorum: 1, ..RULES }));
}

#[test]
#[ignore = "takes minutes"]
fn nor_does_any_with_three_relays() {
    assert!(holds(Gaps { has_snapshot: false, ..RULES }));
    assert!(holds(Gaps { quorum: 1, ..RULES }));
}

#[test]
fn each_condition_is_needed() {
    let small = Gaps { relays: 2, quorum: 1, ..RULES };
    assert!(!holds(Gaps { counting: Counting::WithOneNumber, ..small }));
    assert!(!holds(Gaps { counting: Counting::WithoutTheTime, ..small }));
    assert!(!holds(Gaps { without: Without::GoodsFirst, ..small }));
    assert!(!holds(Gaps { without: Without::SameOpenings, ..small }));
}

#[derive(Clone, Copy)]
struct Gaps {
    relays: usize,
    quorum: usize,
    has_snapshot: bool,
    counting: Counting,
    without: Without,
}

const RULES: Gaps = Gaps {
    relays: 3,
    quorum: 2,
    has_snapshot: true,
    counting: Counting::AsBuilt,
    without: Without::Nothing,
};

#[derive(Clone, Copy, PartialEq)]
enum Without {
    Nothing,
    /// A twin's fillings are merged only once its goods are in.
    GoodsFirst,
    /// `Filled` counts only if no gap has opened since the guardian's answer.
    SameOpenings,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    relays: [Relay; 3],
    snapshot: Snapshot<Relay>,
    /// As bits, like all sets of facts here.
    acknowledged: u8,
    links: [Option<Link>; 2],
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Relay {
    has: u8,
    gaps: Filling,
    /// The facts for which the openings in `gaps` were made.
    must_have: u8,
}

/// A guardian that has been answered, and has given all that it held then.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Link {
    relay: usize,
    opened: Openings,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    /// The next fact is acknowledged, and a phone tells this relay that it lacks it.
    Outdated(usize),
    Answer {
        guardian: usize,
        relay: usize,
    },
    Filled {
        guardian: usize,
    },
    MergeAhead {
        to: usize,
        from: usize,
    },
    Merge {
        to: usize,
        from: usize,
    },
    TakeSnapshot,
    PutBack,
}

impl Gaps {
    fn close_if_witnessed(&self, gaps: &mut Filling) {
        if gaps.witnesses_of(0).count() >= self.quorum {
            gaps.close();
        }
    }
}

impl Model for Gaps {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for relay in 0..self.relays {
            steps.extend(
                (state.acknowledged.count_ones() < FACTS.into()).then_some(Step::Outdated(relay)),
            );
            let has_gap = state.relays[relay].gaps.worst().is_some();
            steps.extend(
                (0..self.quorum)
                    .filter(|_| has_gap)
                    .map(|guardian| Step::Answer { guardian, relay }),
            );
        }
        steps.extend((0..self.quorum).map(|guardian| Step::Filled { guardian }));
        for (to, from) in pairs().filter(|(to, from)| *to.max(from) < self.relays) {
            steps.extend([Step::MergeAhead { to, from }, Step::Merge { to, from }]);
        }
        steps.extend([Step::TakeSnapshot, Step::PutBack].iter().filter(|_| self.has_snapshot));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Outdated(at) => {
                let (fact, relay) = (state.acknowledged + 1, &mut next.relays[at]);
                let author = self.counting.author(at, state.snapshot == Snapshot::PutBack);
                relay.gaps.open(Gap::Missed, author);
                relay.must_have |= fact;
                next.acknowledged |= fact;
            }
            Step::Answer { guardian, relay } => {
                next.relays[relay].has |= if guardian == 0 { state.acknowledged } else { 0 };
                next.links[guardian] =
                    Some(Link { relay, opened: state.relays[relay].gaps.opened() });
            }
            Step::Filled { guardian } => {
                let Link { relay, opened } = next.links[guardian].take()?;
                let gaps = &mut next.relays[relay].gaps;
                if opened == gaps.opened() || self.without == Without::SameOpenings {
                    gaps.witness(PeerKey([guardian as u8; 32]), 0);
                    self.close_if_witnessed(gaps);
                }
            }
            Step::MergeAhead { to, from } | Step::Merge { to, from } => {
                let (theirs, ours) = (&state.relays[from], &mut next.relays[to]);
                let is_whole = step == Step::Merge { to, from };
                ours.has |= if is_whole { theirs.has } else { 0 };
                ours.must_have |= theirs.must_have;
                ours.gaps.merge(match is_whole || self.without == Without::GoodsFirst {
                    true => theirs.gaps.clone(),
                    false => theirs.gaps.unfilled(),
                });
                self.close_if_witnessed(&mut ours.gaps);
            }
            Step::TakeSnapshot if state.snapshot == Snapshot::Untaken => {
                next.snapshot = Snapshot::Of(state.relays[0].clone())
            }
            Step::TakeSnapshot => return None,
            Step::PutBack => {
                let Snapshot::Of(old) = &state.snapshot else { return None };
                (next.relays[0], next.snapshot) = (old.clone(), Snapshot::PutBack);
                next.links.iter_mut().for_each(|link| _ = link.take_if(|it| it.relay == 0));
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a relay with no gap has what it was told of", |_, state: &State| {
                let is_sound =
                    |it: &Relay| it.gaps.worst().is_some() || it.must_have & !it.has == 0;
                state.relays.iter().all(is_sound)
            }),
            Property::sometimes("all gaps close everywhere", |model: &Self, state: &State| {
                let is_filled = |it: &Relay| it.must_have == 0b11 && it.gaps.worst().is_none();
                state.relays[..model.relays].iter().all(is_filled)
            }),
        ]
    }
}
