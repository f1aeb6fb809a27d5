//! A model of how a write names its device's lost saves (R5), amid a snapshot of the whole disk.
//!
//! One device saves one key, and is opened again at any time. It loses its data folder once, and is
//! put back once from a snapshot, which may be from the middle of a sitting. Its list is the
//! production code's. What a list covers depends on no other fact, so the order in which facts
//! settle plays no part, and what was hidden stays hidden.

use stateright::{Checker, Model, Property};

use super::{Imprint, Keyed, Sitting, Stretch, add};
use crate::{FactId, Head, Lane, LogId};

const SAVES_MAX: usize = 5;
const STRANGER: &str = "a write hides only what its author made";
const LATER: &str = "a write hides no save that is made after it";
const RETURNS: &str = "a lost save stays replaced";

#[derive(Clone, Copy)]
struct Naming {
    sittings_max: usize,
    /// Whether each save has a later time than the last. If not, the clock stands still.
    has_clock: bool,
    trap: Option<Trap>,
}

/// A wrong way to name lost saves.
#[derive(Clone, Copy, PartialEq)]
enum Trap {
    /// By position alone, as 0.7.0 did.
    NoImprint,
    /// A sitting's name is counted in the vault, so that a snapshot repeats it.
    CountedSittings,
    /// A full list drops its oldest sitting.
    DropsOldest,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Vault {
    stream: u32,
    tip: u64,
    sittings: u8,
    at_risk: Vec<Keyed>,
    /// What the list stands for: one bit for each save that this vault has seen made.
    made: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    /// Each save, and the vault just before it.
    saves: Vec<(Stretch, Vault)>,
    vault: Vault,
    /// It is named by its first save, which stands for a random number.
    sitting: Option<u8>,
    snapshot: Option<Vault>,
    has_lost: bool,
    is_put_back: bool,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Save,
    Reopen,
    Snapshot,
    LoseFolder,
    PutBack,
}

impl State {
    /// Whether each write and each save in an earlier log are as they should be.
    fn holds(&self, is_right: impl Fn(Pair) -> bool) -> bool {
        let all =
            itertools::iproduct!(self.saves.iter().enumerate(), self.saves.iter().enumerate());
        let mut pairs = all.filter(|((_, (write, _)), (_, (save, _)))| save.log < write.log);
        pairs.all(|((write, (_, vault)), (number, (save, _)))| {
            let is_listed = vault.at_risk.iter().any(|it| it.0.covers(save));
            is_right(Pair {
                is_listed,
                is_own: vault.made >> number & 1 == 1,
                is_later: number > write,
            })
        })
    }
}

/// How a save stands to a write.
struct Pair {
    is_listed: bool,
    is_own: bool,
    is_later: bool,
}

impl Naming {
    fn save(&self, State { saves, vault, sitting, .. }: &mut State) {
        let number = saves.len() as u8;
        vault.sittings += u8::from(sitting.is_none());
        let name = if self.trap == Some(Trap::CountedSittings) { vault.sittings } else { number };
        let sitting = Sitting([*sitting.get_or_insert(name); 3]);
        let imprint = Imprint { sitting, saved_s: if self.has_clock { number.into() } else { 0 } };
        vault.tip += 1;
        let log = LogId { seat: 0, stream: vault.stream, lane: Lane::Main };
        let head = Head { log, seq: vault.tip, fact: FactId::default() };
        let save = Stretch::of(head, (self.trap != Some(Trap::NoImprint)).then_some(imprint));
        saves.push((save, vault.clone()));
        if self.trap == Some(Trap::DropsOldest) && vault.at_risk.len() == self.sittings_max {
            vault.at_risk.remove(0);
        }
        add(&mut vault.at_risk, (save, 1), self.sittings_max);
        vault.made |= 1 << number;
    }

    fn broken(self) -> Vec<&'static str> {
        let checker = self.checker().spawn_bfs().join();
        println!("{} states", checker.unique_state_count());
        [STRANGER, LATER, RETURNS]
            .into_iter()
            .filter(|it| checker.discovery(it).is_some())
            .collect()
    }
}

impl Model for Naming {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.saves.len() < SAVES_MAX {
            actions.extend([Action::Save, Action::Reopen]);
            actions.extend(state.snapshot.is_none().then_some(Action::Snapshot));
            actions.extend((!state.has_lost).then_some(Action::LoseFolder));
            actions.extend((!state.is_put_back).then_some(Action::PutBack));
        }
    }

    fn next_state(&self, last: &State, action: Action) -> Option<State> {
        let mut state = last.clone();
        match action {
            Action::Save => self.save(&mut state),
            Action::Reopen => state.sitting = None,
            Action::Snapshot => state.snapshot = Some(state.vault.clone()),
            Action::LoseFolder => {
                (state.vault.stream, state.vault.tip) = (1, 0);
                (state.sitting, state.has_lost) = (None, true);
            }
            Action::PutBack => {
                state.vault = state.snapshot.clone()?;
                (state.sitting, state.is_put_back) = (None, true);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(STRANGER, |_, it: &State| it.holds(|it| it.is_own || !it.is_listed)),
            Property::always(LATER, |_, it: &State| it.holds(|it| !(it.is_later && it.is_listed))),
            Property::always(RETURNS, |_, it: &State| it.holds(|it| it.is_listed || !it.is_own)),
        ]
    }
}

const WITHIN_BOUND: Naming = Naming { sittings_max: SAVES_MAX, has_clock: false, trap: None };
const PAST_BOUND: Naming = Naming { sittings_max: 2, has_clock: true, trap: None };

#[test]
fn a_write_dismisses_just_its_authors_lost_saves_whatever_the_clock() {
    assert!(WITHIN_BOUND.broken().is_empty());
}

/// It may then replace an earlier save of its phone, which a snapshot had made that forget.
#[test]
fn past_the_bound_no_lost_save_returns_and_the_clock_protects_later_ones() {
    assert_eq!(PAST_BOUND.broken(), [STRANGER]);
    assert_eq!(Naming { has_clock: false, ..PAST_BOUND }.broken(), [STRANGER, LATER]);
}

#[test]
fn each_wrong_way_to_name_lost_saves_is_caught() {
    for trap in [Trap::NoImprint, Trap::CountedSittings] {
        assert_eq!(Naming { trap: Some(trap), ..WITHIN_BOUND }.broken(), [STRANGER, LATER]);
    }
    assert_eq!(Naming { trap: Some(Trap::DropsOldest), ..PAST_BOUND }.broken(), [RETURNS]);
}
