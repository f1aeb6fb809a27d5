//! One guardian's data folders, any of which may come back after any other (R13, R14).
//!
//! The guardian signs a word in each change. A crash between its two syncs leaves a folder with a
//! word that the vault never had, and that must then never leave. Guardians that keep to one word
//! under each version are what the agreement's model assumes, so the two checks compose.

use std::collections::BTreeSet;

use stateright::{Model, Property};

use crate::{exhaust, refute};

const RECORDED: &str = "only words that the vault has recorded leave";
const ONE_WORD: &str = "no two words leave under one version";
const KEEPS: &str = "an opening gives up no word but that of the folder's last change";
const RETURNS: &str = "a crashed folder comes back after the phone has gone on from a backup";

const CHANGES_MAX: u8 = 4;
const OPENINGS_MAX: u8 = 4;
const SKIP: u8 = 8;

/// A version, and the change that signed under it.
type Word = (u8, u8);

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    /// A folder that is behind gives up the versions that the vault has not used.
    UnusedVersions,
    /// It also gives up what its last change signed.
    LastChange,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Folder {
    /// The stamps before and after its last change, and the versions likewise.
    stamps: (u8, u8),
    versions: (u8, u8),
    skipped: BTreeSet<u8>,
    words: BTreeSet<Word>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    /// The vault's stamp, version and skipped versions, as the folder that it last matched had them.
    vault: Folder,
    /// The folder in use, while the phone is open.
    open: Option<Folder>,
    /// Every folder that there has been.
    backups: BTreeSet<Folder>,
    recorded: BTreeSet<Word>,
    left: BTreeSet<Word>,
    stamps: u8,
    changes: u8,
    openings: u8,
    gave_up_more: bool,
    met_a_reused_version: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Action {
    /// Each says whether the phone crashes between its store's and its vault's syncs.
    Sign(bool),
    Open(Folder, bool),
}

#[test]
fn no_folder_brings_back_a_word_that_the_vault_never_had() {
    exhaust(Rule::LastChange);
}

#[test]
fn judging_by_versions_alone_lets_a_second_word_out() {
    refute(Rule::UnusedVersions, ONE_WORD);
}

impl State {
    /// Syncs `folder` under a new stamp, then the vault, and then sends all that it holds.
    fn commit(&mut self, mut folder: Folder, version: u8, crashes: bool) {
        self.stamps += 1;
        folder.stamps = (self.vault.stamps.1, self.stamps);
        folder.versions = (self.vault.versions.1, version);
        self.backups.insert(folder.clone());
        self.open = None;
        if !crashes {
            self.bind(folder);
        }
    }

    fn bind(&mut self, folder: Folder) {
        self.recorded.extend(folder.words.iter().filter(|word| word.0 > folder.versions.0));
        self.vault = Folder { words: BTreeSet::new(), ..folder.clone() };
        self.go_on(folder);
    }

    fn go_on(&mut self, folder: Folder) {
        self.left.extend(&folder.words);
        self.open = Some(folder);
    }
}

impl Model for Rule {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        state.commit(Folder::default(), 0, false);
        state.backups.insert(Folder { stamps: (u8::MAX, 0), ..Folder::default() });
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for crashes in [false, true] {
            let may_sign = state.open.is_some() && state.changes < CHANGES_MAX;
            actions.extend(may_sign.then_some(Action::Sign(crashes)));
            let folders = state.backups.iter().filter(|_| state.openings < OPENINGS_MAX);
            actions.extend(folders.map(|folder| Action::Open(folder.clone(), crashes)));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (mut next, Folder { stamps: (_, stamp), versions: (_, version), skipped, .. }) =
            (state.clone(), state.vault.clone());
        match action {
            Action::Sign(crashes) => {
                let mut folder = next.open.take()?;
                next.changes += 1;
                folder.words.insert((version + 1, next.changes));
                next.commit(folder, version + 1, crashes);
            }
            Action::Open(mut folder, crashes) => {
                next.openings += 1;
                if folder.stamps.1 == stamp {
                    next.go_on(folder);
                } else if folder.stamps.0 == stamp {
                    next.bind(folder);
                } else {
                    let is_used = |it: &Word| it.0 <= version && !skipped.contains(&it.0);
                    let is_earlier = |it: &Word| it.0 <= folder.versions.0;
                    for word in folder.words.clone() {
                        next.met_a_reused_version |=
                            is_used(&word) && !state.recorded.contains(&word);
                        if !is_used(&word) || (*self == Self::LastChange && !is_earlier(&word)) {
                            next.gave_up_more |= is_earlier(&word);
                            folder.words.remove(&word);
                        }
                    }
                    folder.skipped =
                        skipped.into_iter().chain(version + 1..=version + SKIP).collect();
                    next.commit(folder, version + SKIP, crashes);
                }
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(RECORDED, |_, state| state.left.is_subset(&state.recorded)),
            Property::<Self>::always(ONE_WORD, |_, state| {
                BTreeSet::from_iter(state.left.iter().map(|word| word.0)).len() == state.left.len()
            }),
            Property::<Self>::always(KEEPS, |_, state| !state.gave_up_more),
            Property::<Self>::sometimes(RETURNS, |_, state| state.met_a_reused_version),
        ]
    }
}
