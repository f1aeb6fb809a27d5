//! Why a device counts only the proofs to its own challenges (journal/one-challenge-a-day.md).
//!
//! One guardian stands for the quorum, and may lose some old facts. The other device may be stolen. It
//! then gives its challenge any date, and samples only facts that the guardian still has.

use itertools::iproduct;
use stateright::{Model, Property};

use crate::{exhaust, refute};

const TRUE: &str = "no proof is dated after the guardian's loss";
const FRESH: &str = "a proof is dated as late as one to the device's own challenge would be";
const DATED: &str = "a proof is dated on the last day";

const LAST_DAY: u8 = 3;

/// Which day a device gives to a proof.
#[derive(Clone, Copy, PartialEq)]
enum Dating {
    /// That of its own challenge, which the proof answers. A bundle keeps this rule.
    Own,
    /// The one that the other device's challenge states, or today if that is earlier.
    Stated,
    /// The one on which the proof arrives.
    Arrival,
    /// That of its own nonce, which the other device has put into its challenge.
    Bound,
    /// The same, but only if the sample follows from that nonce.
    BoundWithSample,
}

#[derive(Clone, Copy)]
struct Rule {
    dating: Dating,
    has_thief: bool,
}

/// A challenge of the other device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Shared {
    stated: u8,
    /// The day of the nonce that it holds.
    bound: u8,
    is_fair: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Proof {
    shared: Option<Shared>,
    /// The day of the device's own challenge, if the guardian could meet that at the same time.
    own: Option<u8>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    day: u8,
    /// When the device last made a nonce.
    nonce: u8,
    lost: Option<u8>,
    shared: Option<Shared>,
    proof: Option<Proof>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Action {
    NextDay,
    MakeNonce,
    Challenge(Shared),
    Lose,
    Prove,
}

impl Rule {
    /// The day that the device would give to the proof, if that arrived now.
    fn date(&self, state: &State) -> Option<u8> {
        let Proof { shared, own } = state.proof?;
        match self.dating {
            Dating::Own => own,
            Dating::Stated => Some(shared?.stated.min(state.day)),
            Dating::Arrival => shared.map(|_| state.day),
            Dating::Bound => Some(shared?.bound),
            Dating::BoundWithSample => shared.filter(|it| it.is_fair).map(|it| it.bound),
        }
    }
}

impl Model for Rule {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend((state.day < LAST_DAY).then_some(Action::NextDay));
        actions.extend(state.lost.is_none().then_some(Action::Lose));
        actions.extend(state.shared.map(|_| Action::Prove));
        let honest = Shared { stated: state.day, bound: state.nonce, is_fair: true };
        actions.extend([Action::MakeNonce, Action::Challenge(honest)]);
        if self.has_thief {
            for (stated, bound, is_fair) in iproduct!(0..=LAST_DAY, 0..=state.nonce, [true, false])
            {
                actions.push(Action::Challenge(Shared { stated, bound, is_fair }));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = *state;
        match action {
            Action::NextDay => next.day += 1,
            Action::MakeNonce => next.nonce = state.day,
            Action::Challenge(shared) => next.shared = Some(shared),
            Action::Lose => next.lost = Some(state.day),
            Action::Prove => {
                let is_whole = state.lost.is_none();
                let shared = state.shared.filter(|it| is_whole || !it.is_fair);
                next.proof = Some(Proof { shared, own: is_whole.then_some(state.nonce) });
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(TRUE, |rule, state| {
                state.lost.is_none() || rule.date(state) <= state.lost
            }),
            Property::<Self>::always(FRESH, |rule, state| {
                rule.date(state) >= state.proof.and_then(|it| it.own)
            }),
            Property::<Self>::sometimes(DATED, |rule, state| rule.date(state) == Some(LAST_DAY)),
        ]
    }
}

#[test]
fn proofs_to_its_own_challenges_are_true_and_fresh_beside_a_thief() {
    exhaust(Rule { dating: Dating::Own, has_thief: true });
}

#[test]
fn proofs_to_a_shared_challenge_are_false_or_older() {
    use Dating::*;
    for (dating, has_thief, property) in [
        (Stated, true, TRUE),
        (Arrival, false, TRUE),
        (Bound, true, TRUE),
        (Bound, false, FRESH),
        (BoundWithSample, false, FRESH),
    ] {
        refute(Rule { dating, has_thief }, property);
    }
}
