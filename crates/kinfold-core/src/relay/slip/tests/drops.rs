//! Bans, fresh starts and lost bodies: no twin gives back what another has dropped, and none drops it unnoticed.
//!
//! There is one fact, which each relay holds at first.

use stateright::Property;

use super::super::{RuledOut, Slip};
use super::*;
use crate::ids::{decode, encode};
use crate::relay::BanOrder;

#[test]
fn what_must_go_stays_gone_and_leaves_a_gap() {
    for cause in [Cause::Ban, Cause::FreshStart, Cause::LostBody] {
        assert!(holds(Drops { cause, ..RULES }));
        assert!(holds(Drops { cause, events: 2, has_snapshot: true, ..RULES }));
    }
}

#[test]
fn an_order_that_was_given_up_undoes_no_later_one() {
    let rules = Drops { has_right_clock: true, ..RULES };
    assert!(holds(rules));
    assert!(holds(Drops { events: 2, has_snapshot: true, ..rules }));
    assert!(!holds(Drops { without: Without::TheOrdersTime, ..rules }));
}

#[test]
fn each_condition_of_dropping_is_needed() {
    for (cause, without) in [
        (Cause::FreshStart, Without::RefusingOlderGoods),
        (Cause::Ban, Without::RefusingOlderGoods),
        (Cause::Ban, Without::CheckingTheNumber),
        (Cause::LostBody, Without::NamingTheObject),
    ] {
        assert!(!holds(Drops { cause, without, events: 4, ..RULES }));
    }
    assert!(!holds(Drops { without: Without::Copy, events: 2, has_snapshot: true, ..RULES }));
}

#[derive(Clone, Copy)]
struct Drops {
    cause: Cause,
    /// How often a relay drops the fact, or an operator gives an order.
    events: u8,
    has_snapshot: bool,
    /// Then the operator may give an order up. Otherwise his clock stands still.
    has_right_clock: bool,
    without: Without,
}

const RULES: Drops = Drops {
    cause: Cause::Ban,
    events: 3,
    has_snapshot: false,
    has_right_clock: false,
    without: Without::Nothing,
};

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
    /// An order is obeyed only if its round has brought no higher number.
    CheckingTheNumber,
    /// An order's number is at least its time.
    TheOrdersTime,
    /// A relay that starts takes the number from its copy.
    Copy,
    /// A lost body sets aside only what lies in that object, and is no fresh start.
    NamingTheObject,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    relays: [Relay; 3],
    /// The operator's last order, and whether that is obeyed. He gives it again until it is.
    is_wanted: bool,
    is_obeyed: bool,
    snapshot: Snapshot<Relay>,
    events: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Relay {
    slip: Vec<u8>,
    body: Option<Body>,
    /// It is not on the disk that is put back.
    copy: crate::BanNumber,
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
    ChangeMind,
    /// A relay takes the order, and has a round with this twin or with none.
    Order(usize, Option<usize>),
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
            Some(RuledOut::All | RuledOut::Facts | RuledOut::Lapsed(_)) => None,
            Some(RuledOut::Bodies(_)) => self.body.filter(|it| *it == Body::Sound),
        };
        (self.slip, self.copy) = (encode(&slip), self.copy.max(slip.bans()));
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
            Relay { slip: encode(&Slip::default()), body: Some(body), copy: 0, knows: false }
        });
        vec![State {
            relays,
            is_wanted: false,
            is_obeyed: true,
            snapshot: Snapshot::Untaken,
            events: 0,
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for at in (0..3).filter(|_| state.events < self.events) {
            match self.cause {
                Cause::Ban => {
                    let may_change = state.is_obeyed || self.has_right_clock;
                    steps.extend((at == 0 && may_change).then_some(Step::ChangeMind))
                }
                _ => steps
                    .extend((state.relays[at].body == Some(Body::Bad)).then_some(Step::Drop(at))),
            }
        }
        steps.extend(
            pairs()
                .flat_map(|(to, from)| [Step::MergeAhead { to, from }, Step::Merge { to, from }]),
        );
        for (at, twin) in pairs().filter(|_| !state.is_obeyed) {
            steps.extend([Step::Order(at, None), Step::Order(at, Some(twin))]);
        }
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
            Step::ChangeMind => {
                (next.is_wanted, next.is_obeyed) = (!state.is_wanted, false);
                next.events += 1;
            }
            Step::Order(at, twin) => {
                let has_time = self.has_right_clock && self.without != Without::TheOrdersTime;
                let given_ms = if has_time { state.events.into() } else { 0 };
                let order = BanOrder { is_banned: state.is_wanted, given_ms };
                next.relays[at].change(|slip| slip.obey(order, author(at)));
                let number = next.relays[at].slip().bans();
                if let Some(twin) = twin {
                    next = self.next_state(&next, Step::Merge { to: twin, from: at })?;
                    next = self.next_state(&next, Step::Merge { to: at, from: twin })?;
                    next.is_obeyed = next.relays[at].slip().bans() == number
                        || self.without == Without::CheckingTheNumber;
                }
            }
            Step::MergeAhead { to, from } | Step::Merge { to, from } => {
                let (theirs, ours) = (&state.relays[from], &mut next.relays[to]);
                ours.change(|slip| slip.merge(theirs.slip().ahead_of_goods()));
                ours.knows |= theirs.knows;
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
                let (copy, author) = (state.relays[0].copy, Counting::AsBuilt.author(0, true));
                if copy > old.copy && self.without != Without::Copy {
                    next.relays[0].change(|it| it.recall_bans(copy, old.body.is_some(), author));
                }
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
            Property::always("it ends as the last order says", |model: &Self, state: &State| {
                let is_banned = state.relays[0].slip().is_banned();
                is_banned == state.is_wanted || !state.is_obeyed || !model.is_calm(state)
            }),
        ]
    }
}
