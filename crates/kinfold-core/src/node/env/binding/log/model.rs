//! A phone makes a few changes through the log. Between any two steps it may crash, lose power, have a
//! bit flipped, or get its data folder or its vault back from a backup. The first backup is empty, so
//! putting it back is a wipe.

use stateright::{Checker, Model, Property};

const COMMITS: u8 = 3;
const FAULTS: u8 = 3;

/// What the rule leaves out.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Without {
    Nothing,
    Redo,
    /// A redo fits any store with the right stamp, also one that lacks a commit without a stamp.
    ExactFit,
    SyncBeforeEmptying,
    ClearEnd,
    SyncedName,
    /// An opening trusts a name that a killed process has not synced.
    SyncedNameAtOpening,
    SecondCopy,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Kind {
    /// It leaves the vault alone.
    Hearsay,
    Binding,
}

/// Commits are numbered from 1, and 0 is the empty store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Commit {
    number: u8,
    parent: u8,
    stamp_before: u8,
    kind: Kind,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Store {
    /// Each place in its log has a commit, and the one that its checksum follows.
    places: [Option<(u8, Commit)>; COMMITS as usize + 1],
    /// How many of those the open phone knows.
    end: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Vault {
    stamp: u8,
    redos: Vec<Commit>,
    /// The stamp that the file's name stands for.
    name: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    store: Store,
    store_on_disk: Store,
    vault: Vault,
    name_on_disk: u8,
    backup: (Store, Vault),
    /// The next step of the change that is under way, or the opening.
    next: Option<Step>,
    commits: u8,
    faults: u8,
    /// The last change that has left the phone, and the last that it has said or shown.
    said: u8,
    bound: u8,
    is_data_put_back: bool,
    is_vault_put_back: bool,
    is_seat_lost: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Step {
    Commit(Kind),
    Append(Commit),
    Rename(Commit),
    Say(Commit),
    EmptyLog,
    Open,
    BackUp,
    Crash,
    /// The bits say which places of the store had reached the disk.
    LosePower(u8),
    PutBackData,
    /// Into the same inode, if the name is the same.
    PutBackVault,
    FlipBit,
}

impl Store {
    fn commits(&self) -> Vec<Commit> {
        self.places[..self.end].iter().flatten().map(|(_, commit)| *commit).collect()
    }

    /// How many commits an opening finds.
    fn sound(&self) -> usize {
        let mut last = 0;
        let follows = |(parent, commit): &(u8, Commit)| {
            *parent == std::mem::replace(&mut last, commit.number)
        };
        self.places.into_iter().map_while(|it| it).take_while(follows).count()
    }

    fn last(&self) -> u8 {
        self.commits().last().map_or(0, |it| it.number)
    }

    fn last_change(&self) -> Option<Commit> {
        self.commits().into_iter().rfind(|it| it.kind != Kind::Hearsay)
    }

    fn stamp(&self) -> u8 {
        self.last_change().map_or(0, |it| it.number)
    }

    fn push(&mut self, commit: Commit, rule: Without) {
        self.places[self.end] = Some((self.last(), commit));
        self.end += 1;
        self.places[self.end].take_if(|_| rule != Without::ClearEnd);
    }
}

impl State {
    fn open(&mut self, rule: Without) {
        self.store.end = self.store.sound();
        for redo in &self.vault.redos {
            let fits = match rule {
                Without::Redo => false,
                Without::ExactFit => redo.stamp_before == self.store.stamp(),
                _ => redo.parent == self.store.last(),
            };
            if fits {
                self.store.push(*redo, rule);
                self.store_on_disk = self.store;
            }
        }
        if self.store.last_change().is_some_and(|it| it.stamp_before == self.vault.stamp) {
            self.vault.stamp = self.store.stamp();
            self.empty_log(rule);
        }
        self.is_seat_lost |= self.vault.name > self.vault.stamp;
        if self.vault.name < self.vault.stamp || rule != Without::SyncedNameAtOpening {
            (self.vault.name, self.name_on_disk) = (self.vault.stamp, self.vault.stamp);
        }
        self.bound = self.bound.max(self.vault.stamp);
    }

    fn empty_log(&mut self, rule: Without) {
        if rule != Without::SyncBeforeEmptying {
            self.store_on_disk = self.store;
        }
        self.vault.redos.clear();
    }

    fn fail(&mut self, fault: Step, rule: Without) {
        match fault {
            Step::LosePower(kept) => {
                for place in (0..self.store.places.len()).filter(|place| kept >> place & 1 == 1) {
                    self.store_on_disk.places[place] = self.store.places[place];
                }
                (self.store, self.vault.name) = (self.store_on_disk, self.name_on_disk);
            }
            Step::PutBackData => {
                (self.store, self.store_on_disk) = (self.backup.0, self.backup.0);
                self.is_data_put_back = true;
            }
            Step::PutBackVault => {
                self.is_seat_lost |= self.backup.1.name != self.vault.name;
                (self.vault, self.is_vault_put_back) = (self.backup.1.clone(), true);
            }
            Step::FlipBit if rule == Without::SecondCopy => {
                self.vault.stamp =
                    self.vault.redos.first().map_or(self.vault.stamp, |it| it.stamp_before);
                self.vault.redos.clear();
            }
            _ => {}
        }
        (self.faults, self.next) = (self.faults + 1, Some(Step::Open));
    }
}

impl Model for Without {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::*;
        if state.is_seat_lost {
            return;
        }
        steps.extend([state.next.unwrap_or(EmptyLog), BackUp]);
        if state.next.is_none() && state.commits < COMMITS {
            steps.extend([Kind::Hearsay, Kind::Binding].map(Commit));
        }
        if state.faults < FAULTS {
            steps.extend([Crash, PutBackData, PutBackVault, FlipBit]);
            steps.extend((0..1 << COMMITS).map(LosePower));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut it = State { next: None, ..state.clone() };
        match step {
            Step::Commit(kind) => {
                it.commits += 1;
                let (parent, stamp_before) = (it.store.last(), it.vault.stamp);
                let commit = Commit { number: it.commits, parent, stamp_before, kind };
                it.store.push(commit, *self);
                match kind {
                    Kind::Hearsay => it.store_on_disk = it.store,
                    _ => it.next = Some(Step::Append(commit)),
                }
            }
            Step::Append(commit) => {
                it.vault.redos.push(commit);
                (it.vault.stamp, it.next) = (commit.number, Some(Step::Rename(commit)));
            }
            Step::Rename(commit) => {
                (it.vault.name, it.next) = (commit.number, Some(Step::Say(commit)));
            }
            Step::Say(Commit { number, .. }) => {
                (it.said, it.bound) = (number, number);
                it.name_on_disk = if *self == Self::SyncedName { it.name_on_disk } else { number };
            }
            Step::EmptyLog => it.empty_log(*self),
            Step::Open => it.open(*self),
            Step::BackUp => (it.backup, it.next) = ((it.store, it.vault.clone()), state.next),
            fault => it.fail(fault, *self),
        }
        Some(it)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("each commit lies on its parent", |_, it: &State| {
                it.store.places.iter().flatten().all(|(parent, commit)| *parent == commit.parent)
            }),
            Property::always("the store has what has left", |_, it: &State| {
                let is_excused = it.next.is_some() || it.is_data_put_back || it.is_vault_put_back;
                let has_said = it.store.commits().iter().any(|commit| commit.number == it.said);
                is_excused || it.is_seat_lost || it.said == 0 || has_said
            }),
            Property::always("a seat knows what binds it", |_, it: &State| {
                it.is_seat_lost || it.next.is_some() || it.vault.stamp >= it.bound
            }),
            Property::always("only a copy loses its seat", |_, it: &State| {
                it.is_vault_put_back || !it.is_seat_lost
            }),
        ]
    }
}

/// The first promise that breaks.
fn broken(rule: Without) -> Option<&'static str> {
    let checker = rule.checker().finish_when(stateright::HasDiscoveries::Any).spawn_bfs().join();
    println!("{} states without {rule:?}", checker.unique_state_count());
    checker.discoveries().into_keys().min()
}

#[test]
fn no_fault_at_any_step_breaks_a_promise() {
    assert_eq!(broken(Without::Nothing), None);
}

#[test]
fn each_condition_is_needed() {
    use Without::*;
    for (rule, promise) in [
        (Redo, "the store has what has left"),
        (SyncBeforeEmptying, "the store has what has left"),
        (ClearEnd, "the store has what has left"),
        (ExactFit, "each commit lies on its parent"),
        (SyncedName, "a seat knows what binds it"),
        (SyncedNameAtOpening, "a seat knows what binds it"),
        (SecondCopy, "only a copy loses its seat"),
    ] {
        assert_eq!(broken(rule), Some(promise));
    }
}
