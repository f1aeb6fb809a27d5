//! A device that is complete as of its challenge holds all that was acknowledged before it.
//!
//! Two of three guardians are a quorum, and one commit may end epoch 0. It removes a device, and may
//! replace a guardian. Relays may withhold, replay or lose anything. So the device is checked with
//! every epoch that exists and with every set of facts.

use itertools::{Itertools, iproduct};
use stateright::{Model, Property};

use crate::{exhaust, refute};

const HOLDS_ALL: &str = "a complete device holds what was acknowledged before its challenge";
const COMPLETE: &str = "a device is complete in epoch 1, with a save that was acknowledged";
const NO_ORPHAN: &str = "a device is complete without a removed device's fact that a proof names";
const ALL_KEYS: &str = "a device stops waiting only once it has the handovers";
const STOPS: &str = "a device stops waiting";

const QUORUM: usize = 2;
const STOLEN: usize = 1;

/// What a phone holds. Each includes those before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Facts {
    #[default]
    None,
    /// A save of a device that stays.
    Save,
    /// A fact of the device that is removed, which descends from that save.
    Orphan,
}

#[derive(Clone, Copy, PartialEq)]
enum Condition {
    Fresh,
    Quorum,
    OfTheEpoch,
    TakeOver,
    NoLaterClosing,
    HoldsHeads,
    /// A proof names the last fact of each log below its receipts' heads, and not only those heads.
    EachLog,
    NotRevoked,
}

#[derive(Clone, Copy)]
struct Rule {
    circles: [[usize; 3]; 2],
    /// Whether a thief has one guardian's phone, and the device has its revocation.
    has_theft: bool,
    dropped: Option<Condition>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Guardian {
    vouched: Facts,
    closing: Option<Facts>,
    /// What it had vouched for when it answered, and whether it had closed epoch 0.
    proof: Option<(Facts, bool)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    guardians: [Guardian; 4],
    /// Once the device has challenged: whether the save was acknowledged by then.
    owed: Option<bool>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Action {
    Challenge,
    Vouch(usize, Facts),
    Close(usize),
    Prove(usize),
    ProveNothing,
}

impl Rule {
    const SAME: Self = Self { circles: [[0, 1, 2], [0, 1, 2]], has_theft: false, dropped: None };
    const DEAL: Self = Self { circles: [[0, 1, 2], [1, 2, 3]], ..Self::SAME };
    const THEFT: Self = Self { has_theft: true, ..Self::DEAL };

    fn needs(&self, condition: Condition) -> bool {
        self.dropped != Some(condition)
    }

    fn is_quorum(&self, state: &State, epoch: usize, has: impl Fn(&Guardian) -> bool) -> bool {
        self.circles[epoch].iter().filter(|it| has(&state.guardians[**it])).count() >= QUORUM
    }

    fn is_committed(&self, state: &State) -> bool {
        self.is_quorum(state, 0, |it| it.closing.is_some())
    }

    /// R4. What a guardian vouches for after its closing counts only in the next epoch.
    fn is_acknowledged(&self, state: &State) -> bool {
        self.is_quorum(state, 0, |it| it.closing.unwrap_or(it.vouched) >= Facts::Save)
            || self.is_committed(state) && self.is_quorum(state, 1, |it| it.vouched >= Facts::Save)
    }

    fn is_complete(&self, state: &State, epoch: usize, held: Facts) -> bool {
        let has_taken_over =
            epoch == 0 || self.is_quorum(state, 0, |it| it.closing.is_some_and(|it| it <= held));
        let counts = |index: &usize| {
            let Some((vouched, has_closed)) = state.guardians[*index].proof else { return false };
            let named = match vouched {
                Facts::Orphan if epoch == 1 && self.needs(Condition::EachLog) => Facts::Save,
                Facts::Orphan if epoch == 1 => Facts::None,
                facts => facts,
            };
            (named <= held || !self.needs(Condition::HoldsHeads))
                && (epoch == 1 || !has_closed || !self.needs(Condition::NoLaterClosing))
                && (self.circles[epoch].contains(index) || !self.needs(Condition::OfTheEpoch))
                && (!self.has_theft || *index != STOLEN || !self.needs(Condition::NotRevoked))
        };
        (has_taken_over || !self.needs(Condition::TakeOver))
            && (0..4).filter(counts).count() >= QUORUM - usize::from(!self.needs(Condition::Quorum))
    }

    /// Each epoch and set of facts with which the device would call itself complete.
    fn claims(&self, state: &State) -> impl Iterator<Item = (usize, Facts)> {
        let epochs = 0..=usize::from(self.is_committed(state));
        iproduct!(epochs, [Facts::None, Facts::Save, Facts::Orphan])
            .filter(|(epoch, held)| self.is_complete(state, *epoch, *held))
    }
}

impl Model for Rule {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend(state.owed.is_none().then_some(Action::Challenge));
        let may_prove = state.owed.is_some() || !self.needs(Condition::Fresh);
        actions.extend((may_prove && self.has_theft).then_some(Action::ProveNothing));
        let seated = self.circles[..=usize::from(self.is_committed(state))].iter().flatten();
        for &index in seated.unique() {
            let Guardian { vouched, closing, proof } = state.guardians[index];
            let may_close = closing.is_none() && self.circles[0].contains(&index);
            // In epoch 1 the removed device's fact is in no receipt.
            let most = if may_close { Facts::Orphan } else { Facts::Save };
            let more = [Facts::Save, Facts::Orphan].into_iter().filter(|it| *it > vouched);
            actions.extend(more.filter(|it| *it <= most).map(|it| Action::Vouch(index, it)));
            actions.extend(may_close.then_some(Action::Close(index)));
            actions.extend((may_prove && proof.is_none()).then_some(Action::Prove(index)));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Challenge => next.owed = Some(self.is_acknowledged(state)),
            Action::Vouch(index, facts) => next.guardians[index].vouched = facts,
            Action::Close(index) => {
                next.guardians[index].closing = Some(state.guardians[index].vouched);
            }
            Action::Prove(index) => {
                let Guardian { vouched, closing, .. } = state.guardians[index];
                next.guardians[index].proof = Some((vouched, closing.is_some()));
            }
            Action::ProveNothing => next.guardians[STOLEN].proof = Some((Facts::None, false)),
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(HOLDS_ALL, |rule, state| {
                state.owed != Some(true) || rule.claims(state).all(|(_, held)| held >= Facts::Save)
            }),
            Property::<Self>::sometimes(COMPLETE, |rule, state| {
                state.owed == Some(true) && rule.claims(state).any(|(epoch, _)| epoch == 1)
            }),
            Property::<Self>::sometimes(NO_ORPHAN, |rule, state| {
                let proofs = state.guardians.iter().filter_map(|it| it.proof).collect_vec();
                proofs.len() == QUORUM
                    && proofs.iter().any(|(vouched, _)| *vouched == Facts::Orphan)
                    && rule.claims(state).contains(&(1, Facts::Save))
            }),
        ]
    }
}

#[test]
fn a_complete_device_holds_all_that_was_acknowledged_before_its_challenge() {
    [Rule::SAME, Rule::DEAL, Rule::THEFT].into_iter().for_each(exhaust);
}

#[test]
fn each_condition_of_completeness_is_needed() {
    use Condition::*;
    for dropped in [Fresh, Quorum, OfTheEpoch, TakeOver, NoLaterClosing, HoldsHeads, EachLog] {
        refute(Rule { dropped: Some(dropped), ..Rule::DEAL }, HOLDS_ALL);
    }
    refute(Rule { dropped: Some(NotRevoked), ..Rule::THEFT }, HOLDS_ALL);
}

/// When a new guardian's proof names a deal's handovers, which the device needs for a fact that does
/// not open. Handovers reach any phone or none, and a guardian may lose them with its data folder.
#[derive(Clone, Copy, PartialEq)]
enum Naming {
    /// While it holds them, before it has taken over, and once its vault has noted them.
    Always,
    NotBeforeTakeOver,
    NotFromTheVault,
    /// It takes over without them.
    WithoutWaiting,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Newcomer {
    holds: bool,
    has_taken_over: bool,
    has_noted: bool,
    names: Option<bool>,
}

impl Model for Naming {
    type State = [Newcomer; 3];
    type Action = (usize, Newcomer);

    fn init_states(&self) -> Vec<Self::State> {
        vec![Default::default()]
    }

    fn actions(&self, state: &Self::State, actions: &mut Vec<Self::Action>) {
        for (index, &it) in state.iter().enumerate() {
            let names = it.holds
                || (!it.has_taken_over && *self != Self::NotBeforeTakeOver)
                || (it.has_noted && *self != Self::NotFromTheVault);
            actions.push((index, Newcomer { holds: !it.holds, ..it }));
            actions.push((index, Newcomer { names: Some(names), ..it }));
            if it.holds || *self == Self::WithoutWaiting {
                actions.push((index, Newcomer { has_taken_over: true, has_noted: it.holds, ..it }));
            }
        }
    }

    fn next_state(&self, state: &Self::State, (index, it): Self::Action) -> Option<Self::State> {
        let mut next = *state;
        next[index] = it;
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(ALL_KEYS, |_, state| {
                state.iter().filter(|it| it.names == Some(false)).count() < QUORUM
            }),
            Property::<Self>::sometimes(STOPS, |_, state| {
                state.iter().filter(|it| it.names.is_some()).count() >= QUORUM
            }),
        ]
    }
}

#[test]
fn no_quorum_of_proofs_lets_a_device_go_on_without_a_deals_handovers() {
    exhaust(Naming::Always);
    for naming in [Naming::NotBeforeTakeOver, Naming::NotFromTheVault, Naming::WithoutWaiting] {
        refute(naming, ALL_KEYS);
    }
}
