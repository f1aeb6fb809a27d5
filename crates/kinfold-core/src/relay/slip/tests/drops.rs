//! Bans, fresh starts and lost bodies: no twin gives back what another has dropped, and none drops it unnoticed.
//!
//! There is one fact, which each relay holds at first.

use stateright::Property;

use super::super::{RuledOut, Slip};
use super::*;
use crate::ids::{decode, encode};

#[test]
fn what_must_go_stays_gone_and_leaves_a_gap() {
    for cause in [Cause::Ban, Cause::FreshStart, Cause::LostBody] {
        assert!(holds(Drops { cause, ..RULES }));
        assert!(holds(Drops { cause, events: 2, has_snapshot: true, ..RULES }));
    }
}

#[test]
fn each_condition_of_dropping_is_needed() {
    for (cause, without) in [
        (Cause::FreshStart, Without::RefusingOlderGoods),
        (Cause::Ban, Without::RefusingOlderGoods),
        (Cause::Ban, Without::BanningAgain),
        (Cause::Ban, Without::ListOnDisk),
        (Cause::LostBody, Without::NamingTheObject),
    ] {
        assert!(!holds(Drops { cause, without, events: 4, ..RULES }));
    }
}

#[derive(Clone, Copy)]
struct Drops {
    cause: Cause,
    /// How often a relay drops the fact, or an operator changes a list.
    events: u8,
    has_snapshot: bool,
    without: Without,
}

const RULES: Drops =
    Drops { cause: Cause::Ban, events: 3, has_snapshot: false, without: Without::Nothing };

#[derive(Clone, Copy, PartialEq)]
enum Cause {
    Ban,
    /// The fact is a fork without its body.
    FreshStart,
    /// The first two relays have its body in an object that is lost, and the third in another.
    LostBody,
}

#[derive(Clone, Copy, PartialEq)]
enum Without {
    Nothing,
    /// A relay takes no goods from a twin whose slip is out of date.
    RefusingOlderGoods,
    /// One that lists the journal bans it again when a twin lifts the ban.
    BanningAgain,
    /// One that starts knows which lines have gone while it was down.
    ListOnDisk,
    /// A lost body sets aside only what lies in that object, and is no fresh start.
    NamingTheObject,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    relays: [Relay; 3],
    /// Which relays' lists have the journal. They are not on the disk that is put back.
    lists: [bool; 3],
    snapshot: Snapshot<Relay>,
    events: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Relay {
    slip: Vec<u8>,
    body: Option<Body>,
    noted_ban: Option<u64>,
    /// Its slip has been told that the fact, as the first relay has it, must go.
    knows: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Body {
    Bad,
    Sound,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Drop(usize),
    ChangeList(usize),
    ChangeListWhileDown(usize),
    /// A slip alone, or with the goods.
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

impl Relay {
    fn slip(&self) -> Slip {
        decode(&self.slip).unwrap()
    }

    fn change(&mut self, change: impl FnOnce(&mut Slip)) {
        let (before, mut slip) = (self.slip(), self.slip());
        change(&mut slip);
        self.body = match slip.rules_out(&before) {
            None => self.body,
            Some(RuledOut::All | RuledOut::Facts) => None,
            Some(RuledOut::Bodies(_)) => self.body.filter(|it| *it == Body::Sound),
        };
        self.slip = encode(&slip);
    }

    fn follow_list(&mut self, is_listed: bool, author: Author) {
        if is_listed {
            self.change(|slip| slip.ban(author));
            self.noted_ban = Some(self.slip().bans());
        } else if self.noted_ban == Some(self.slip().bans()) {
            self.change(Slip::lift_ban);
        }
    }
}

impl Drops {
    /// Whether no merge would change anything.
    fn is_calm(&self, state: &State) -> bool {
        pairs().all(|(to, from)| {
            self.next_state(state, Step::Merge { to, from }).as_ref() == Some(state)
        })
    }
}

impl Model for Drops {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let relays = [0, 1, 2].map(|at| {
            let body =
                if (self.cause, at) == (Cause::LostBody, 2) { Body::Sound } else { Body::Bad };
            Relay {
                slip: encode(&Slip::default()),
                body: Some(body),
                noted_ban: None,
                knows: false,
            }
        });
        vec![State { relays, lists: [false; 3], snapshot: Snapshot::Untaken, events: 0 }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for at in (0..3).filter(|_| state.events < self.events) {
            match self.cause {
                Cause::Ban if at < 2 => {
                    steps.extend([Step::ChangeList(at), Step::ChangeListWhileDown(at)])
                }
                Cause::Ban => {}
                _ => steps
                    .extend((state.relays[at].body == Some(Body::Bad)).then_some(Step::Drop(at))),
            }
        }
        steps.extend(
            pairs()
                .flat_map(|(to, from)| [Step::MergeAhead { to, from }, Step::Merge { to, from }]),
        );
        steps.extend([Step::TakeSnapshot, Step::PutBack].iter().filter(|_| self.has_snapshot));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        let author = |at| Counting::AsBuilt.author(at, state.snapshot == Snapshot::PutBack);
        match step {
            Step::Drop(at) => {
                let names_object =
                    self.cause == Cause::LostBody && self.without != Without::NamingTheObject;
                next.relays[at].change(|slip| match names_object {
                    true => slip.set_aside(Default::default(), author(at)),
                    false => slip.start_afresh(author(at)),
                });
                (next.relays[at].knows, next.events) = (true, state.events + 1);
            }
            Step::ChangeList(at) | Step::ChangeListWhileDown(at) => {
                (next.lists[at], next.events) = (!state.lists[at], state.events + 1);
                if next.lists[at]
                    || step == Step::ChangeList(at)
                    || self.without != Without::ListOnDisk
                {
                    next.relays[at].follow_list(next.lists[at], author(at));
                }
            }
            Step::MergeAhead { to, from } | Step::Merge { to, from } => {
                let (theirs, ours) = (&state.relays[from], &mut next.relays[to]);
                ours.change(|slip| slip.merge(theirs.slip().ahead_of_goods()));
                ours.knows |= theirs.knows;
                if ours.slip != state.relays[to].slip && self.without != Without::BanningAgain {
                    ours.follow_list(state.lists[to], author(to));
                }
                let is_outdated = ours.slip().rules_out(&theirs.slip()).is_some();
                if step == (Step::Merge { to, from })
                    && (!is_outdated || self.without == Without::RefusingOlderGoods)
                {
                    ours.body = ours.body.or(theirs.body);
                }
            }
            Step::TakeSnapshot if state.snapshot == Snapshot::Untaken => {
                next.snapshot = Snapshot::Of(state.relays[0].clone())
            }
            Step::TakeSnapshot => return None,
            Step::PutBack => {
                let Snapshot::Of(old) = &state.snapshot else { return None };
                (next.relays[0], next.snapshot) = (old.clone(), Snapshot::PutBack);
                next.relays[0].follow_list(state.lists[0], Counting::AsBuilt.author(0, true));
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("what must go stays gone", |_, state: &State| {
                state
                    .relays
                    .iter()
                    .all(|it| it.body != Some(Body::Bad) || !(it.knows || it.slip().is_banned()))
            }),
            Property::always("a relay that has dropped the fact has a gap", |_, state: &State| {
                state.relays.iter().all(|it| it.body.is_some() || it.slip().worst_gap().is_some())
            }),
            Property::always(
                "a sound body is kept, and reaches all",
                |model: &Self, state: &State| {
                    let mut bodies = state.relays.iter().map(|it| it.body);
                    model.cause != Cause::LostBody
                        || !model.is_calm(state)
                        || bodies.all(|it| it.is_some())
                },
            ),
            // A relay whose disk was put back may have forgotten that it has listed the journal.
            Property::always(
                "it ends banned just if a list has it",
                |model: &Self, state: &State| {
                    let (is_banned, is_listed) =
                        (state.relays[0].slip().is_banned(), state.lists.contains(&true));
                    let is_forgotten = is_banned && state.snapshot == Snapshot::PutBack;
                    is_banned == is_listed || is_forgotten || !model.is_calm(state)
                },
            ),
        ]
    }
}
