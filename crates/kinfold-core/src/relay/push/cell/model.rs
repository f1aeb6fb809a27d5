//! A model check of the claims: three pushes to one phone within an hour, from any twins, whose letters come in any
//! order or never, while twins restart and recall.

use stateright::{Checker, Model, Property};

use super::claims::{Claim, ClaimId, Claims, blind_after_recall, shows_nothing_new};
use crate::PeerKey;

const PHONE: PeerKey = PeerKey([0; 32]);
const BUDGET: usize = 2;
const RESTARTS: u8 = 2;

/// A condition of the rule that is dropped.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    /// The rule of a lone relay.
    PlansAlone,
    /// It only counts the twin's claims with its own.
    AllowsNewClaims,
    BlindRelayClaims,
    BlindTwinCounts,
    OneRecallSuffices,
    RecallsFromTheBlind,
}

struct Cell(Option<Flaw>);

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    relays: [Relay; 3],
    pushes: Vec<Push>,
    restarts: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Relay {
    claims: Claims,
    blind_ms: u64,
    /// The blindness of each twin that it has recalled.
    recalled: [Option<u64>; 2],
}

#[derive(Clone, Debug, PartialEq, Hash)]
enum Push {
    Claimed { by: usize, counted: Vec<ClaimId> },
    Answered { by: usize, counted: Vec<ClaimId>, shown: Vec<Claim> },
    Left,
    Lost,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Claim(usize),
    /// Each of these names a relay's first or second twin.
    Answer(usize, usize),
    Recall(usize, usize),
    Hear(usize),
    Restart(usize),
}

fn claim(push: usize) -> [Claim; 1] {
    [Claim { id: push as u64, lasts_ms: 1 }]
}

impl Model for Cell {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        for it in 0..3 {
            actions.extend([Claim(it), Hear(it), Restart(it)]);
            actions
                .extend([0, 1].into_iter().flat_map(|twin| [Answer(it, twin), Recall(it, twin)]));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (mut state, has) = (state.clone(), |flaw| self.0 == Some(flaw));
        let State { relays, pushes, restarts } = &mut state;
        match action {
            Action::Claim(by) => {
                let Relay { claims, blind_ms, .. } = &mut relays[by];
                (pushes.len() <= BUDGET && claims.wait_ms(PHONE, BUDGET, 0) == 0).then_some(())?;
                (*blind_ms == 0 || has(Flaw::BlindRelayClaims)).then_some(())?;
                claims.learn(PHONE, &claim(pushes.len()), 0);
                let counted = claims.of(PHONE, 0).iter().map(|it| it.id).collect();
                pushes.push(if has(Flaw::PlansAlone) {
                    Push::Left
                } else {
                    Push::Claimed { by, counted }
                });
            }
            Action::Answer(push, twin) => {
                let Push::Claimed { by, counted } = pushes.get(push)?.clone() else { return None };
                let Relay { claims, blind_ms, .. } = &mut relays[(by + 1 + twin) % 3];
                claims.learn(PHONE, &claim(push), 0);
                if *blind_ms == 0 || has(Flaw::BlindTwinCounts) {
                    pushes[push] = Push::Answered { by, counted, shown: claims.of(PHONE, 0) };
                }
            }
            Action::Hear(push) => {
                let Push::Answered { counted, shown, .. } = pushes.get(push)? else { return None };
                let new = shown.iter().filter(|it| !counted.contains(&it.id)).count();
                let leaves = shows_nothing_new(shown, counted)
                    || (has(Flaw::AllowsNewClaims) && counted.len() + new <= BUDGET);
                pushes[push] = if leaves { Push::Left } else { Push::Lost };
            }
            Action::Restart(relay) => {
                *restarts = Some(*restarts + 1).filter(|it| *it <= RESTARTS)?;
                relays[relay] = Relay { blind_ms: 1, ..Relay::default() };
                for push in pushes {
                    if matches!(push, Push::Claimed { by, .. } | Push::Answered { by, .. } if *by == relay)
                    {
                        *push = Push::Lost;
                    }
                }
            }
            Action::Recall(relay, twin) => {
                let (theirs, own) = (relays[(relay + 1 + twin) % 3].clone(), &mut relays[relay]);
                (own.blind_ms > 0 && own.recalled[twin].is_none()).then_some(())?;
                own.claims.learn(PHONE, &theirs.claims.of(PHONE, 0), 0);
                let blind_ms = if has(Flaw::RecallsFromTheBlind) { 0 } else { theirs.blind_ms };
                own.recalled[twin] = Some(blind_ms);
                let stand_in = has(Flaw::OneRecallSuffices).then_some(0);
                if let [Some(one), Some(other)] = own.recalled.map(|it| it.or(stand_in)) {
                    own.blind_ms = blind_after_recall(own.blind_ms, [one, other]);
                }
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn left(state: &State) -> usize {
            state.pushes.iter().filter(|it| **it == Push::Left).count()
        }
        let budget = Property::always("two in an hour", |_, state| left(state) <= BUDGET);
        let recovery = Property::sometimes("all see again", |_, state: &State| {
            (left(state), state.restarts) == (BUDGET, RESTARTS)
                && state.relays.iter().all(|it| it.blind_ms == 0)
        });
        [budget].into_iter().chain(self.0.is_none().then_some(recovery)).collect()
    }
}

#[test]
fn no_order_of_three_twins_gives_a_phone_three_pushes_in_an_hour() {
    Cell(None).checker().spawn_dfs().join().assert_properties();
}

#[test]
fn each_condition_of_a_claim_is_needed() {
    use Flaw::*;
    for flaw in [
        PlansAlone,
        AllowsNewClaims,
        BlindRelayClaims,
        BlindTwinCounts,
        OneRecallSuffices,
        RecallsFromTheBlind,
    ] {
        let checker = Cell(Some(flaw)).checker().spawn_dfs().join();
        assert!(checker.discovery("two in an hour").is_some(), "{flaw:?}");
    }
}
