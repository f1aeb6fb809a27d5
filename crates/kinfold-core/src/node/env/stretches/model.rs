//! A model of how a write names its device's lost saves (R5), amid a snapshot of the whole disk.
//!
//! One device saves one key, and is opened again at any time. It loses its data folder once, and is
//! put back once from a snapshot, which may be from the middle of a sitting. Its list is the
//! production code's. It may replace its key once. What a list covers depends on no other fact, so the order in which facts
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
    /// A write lists a joined stretch of its own seat, as in 0.8.0.
    ListsJoined,
    /// A write lists none even after a new key. That key adopts a lost save which turns up.
    ForgetsJoined,
    /// A joined stretch ends an orphan on the phone that made it, too.
    HidesOrphans,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Vault {
    seat: u32,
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
    /// The seat that the commits give it.
    seat: u32,
    /// One bit for each save that was made after its seat had left.
    orphans: u8,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Save,
    Reopen,
    Snapshot,
    LoseFolder,
    PutBack,
    ReplaceKey,
}

impl State {
    /// Whether each write and each save in an earlier log are as they should be.
    fn holds(&self, naming: &Naming, is_right: impl Fn(Pair) -> bool) -> bool {
        let all =
            itertools::iproduct!(self.saves.iter().enumerate(), self.saves.iter().enumerate());
        let mut pairs = all.filter(|((_, (write, _)), (_, (save, _)))| save.log < write.log);
        pairs.all(|((write, (_, vault)), (number, (save, _)))| {
            let needs_name = match naming.trap {
                Some(Trap::ForgetsJoined) => true,
                Some(Trap::HidesOrphans) => false,
                _ => self.orphans >> number & 1 == 1 && number > write,
            };
            let mut list = vault.at_risk.iter().filter(|it| !(needs_name && it.0.is_joined()));
            let is_listed = list.any(|it| it.0.covers(save));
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
    /// `None` if the save is refused.
    fn save(&self, State { saves, vault, sitting, seat, orphans, .. }: &mut State) -> Option<()> {
        let log = LogId { seat: vault.seat, stream: vault.stream, lane: Lane::Main };
        let is_lost = |it: &Stretch| it.log.seat == log.seat && it.log != log;
        if self.trap != Some(Trap::ListsJoined)
            && vault.at_risk.iter().any(|(it, _)| is_lost(it) && it.is_joined())
        {
            return None;
        }
        let number = saves.len() as u8;
        *orphans |= u8::from(vault.seat < *seat) << number;
        vault.sittings += u8::from(sitting.is_none());
        let name = if self.trap == Some(Trap::CountedSittings) { vault.sittings } else { number };
        let sitting = Sitting([*sitting.get_or_insert(name); 3]);
        let imprint = Imprint { sitting, saved_s: if self.has_clock { number.into() } else { 0 } };
        vault.tip += 1;
        let head = Head { log, seq: vault.tip, fact: FactId::default() };
        let save = Stretch::of(head, (self.trap != Some(Trap::NoImprint)).then_some(imprint));
        saves.push((save, vault.clone()));
        if self.trap == Some(Trap::DropsOldest) && vault.at_risk.len() == self.sittings_max {
            vault.at_risk.remove(0);
        }
        add(&mut vault.at_risk, (save, 1), self.sittings_max);
        vault.made |= 1 << number;
        Some(())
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
            let may_replace = state.seat == 0 && state.vault.stream == 1;
            actions.extend(may_replace.then_some(Action::ReplaceKey));
        }
    }

    fn next_state(&self, last: &State, action: Action) -> Option<State> {
        let mut state = last.clone();
        match action {
            Action::Save => self.save(&mut state)?,
            Action::ReplaceKey => (state.seat, state.vault.seat, state.vault.tip) = (1, 1, 0),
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
            Property::always(STRANGER, |naming, it: &State| {
                it.holds(naming, |it| it.is_own || !it.is_listed)
            }),
            Property::always(LATER, |naming, it: &State| {
                it.holds(naming, |it| !(it.is_later && it.is_listed))
            }),
            Property::always(RETURNS, |naming, it: &State| {
                it.holds(naming, |it| it.is_listed || !it.is_own)
            }),
        ]
    }
}

const WITHIN_BOUND: Naming = Naming { sittings_max: SAVES_MAX, has_clock: false, trap: None };
const PAST_BOUND: Naming = Naming { sittings_max: 2, has_clock: false, trap: None };

#[test]
fn a_write_dismisses_just_its_authors_lost_saves_whatever_the_clock() {
    assert!(WITHIN_BOUND.broken().is_empty());
}

/// It may then replace an earlier save of its phone, which a snapshot had made that forget.
#[test]
fn past_the_bound_no_lost_save_returns_and_no_later_one_is_hidden_whatever_the_clock() {
    for has_clock in [true, false] {
        assert_eq!(Naming { has_clock, ..PAST_BOUND }.broken(), [STRANGER]);
    }
}

#[test]
fn each_wrong_way_to_name_lost_saves_is_caught() {
    for trap in [Trap::NoImprint, Trap::CountedSittings] {
        assert_eq!(Naming { trap: Some(trap), ..WITHIN_BOUND }.broken(), [STRANGER, LATER]);
    }
    for trap in [Trap::DropsOldest, Trap::ForgetsJoined] {
        assert_eq!(Naming { trap: Some(trap), ..PAST_BOUND }.broken(), [RETURNS]);
    }
    for trap in [Trap::ListsJoined, Trap::HidesOrphans] {
        assert_eq!(Naming { trap: Some(trap), ..PAST_BOUND }.broken(), [STRANGER, LATER]);
    }
}
