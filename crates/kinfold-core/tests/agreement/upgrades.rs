//! A guardian's folders and vaults from an earlier release, as this one first opens them (R13, R15).
//!
//! That release let out whatever a folder held, so here it goes on only from folders that match its
//! vault. At the upgrade, any folder that there has been may come back. Only that opening is
//! modelled: it binds the folder afresh, and [`folders`](crate::folders) covers the later ones.

use std::collections::BTreeSet;

use stateright::{Model, Property};

use crate::{exhaust, refute};

const NO_RIVAL: &str = "no closing for a rival leaves until a quorum has closed for the winner";
const COVERS: &str = "a closing that leaves names the receipted fact";
const KEEPS_SOUND: &str = "a folder that never crashed keeps a commit that the vault has built on, if that names its facts";
const KEEPS_LATE: &str = "it also keeps one that it closed before it fetched a fact";
const NO_SECOND_SAY: &str = "a vault loses its seat beside a folder with a closing that it forgot";
const SOUND_KEEPS: &str = "the newest vault keeps its seat";
const KEEPS_COMMIT: &str = "a folder that is behind keeps a commit with its last change's closing";
const PASSES: &str = "a folder that a copy has opened counts past the newest vault";

const CHANGES_MAX: u8 = 5;

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    Present,
    /// A folder under repair keeps its earlier closings, whatever facts it lacks.
    TrustsRepairs,
    /// Every earlier closing stands, even beyond the folder's last commit.
    TrustsAllClosings,
    /// A last change with no seats never shows that a vault is stale.
    IgnoresStatements,
    /// It always does if it counts further.
    CountsAlone,
    /// A closing stands though the folder has a fact of its epoch that it does not name.
    TrustsLateFacts,
}

/// A rule, of which only [`KEEPS_LATE`] is asked.
struct Late(Rule);

/// The guardian's closing of epoch 0. A rival seems to win only by a vote that a crash kept in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Closing {
    version: u8,
    is_for_rival: bool,
    names_fact: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Vault {
    /// How many changes it has had, and which was the last.
    stamp: (u8, u8),
    version: u8,
    closing: Option<Closing>,
    /// Whether it gave a receipt for the fact in epoch 0, and whether it has closed epoch 1.
    has_receipted: bool,
    has_closed_next: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Folder {
    /// The vault as its last change left it, and the stamp before.
    last: Vault,
    before: (u8, u8),
    has_no_seats: bool,
    has_fact: bool,
    has_commit: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    vault: Vault,
    vaults: BTreeSet<Vault>,
    folders: BTreeSet<Folder>,
    changes: u8,
    /// What the upgrade has shown. It ends the history.
    seen: Option<BTreeSet<&'static str>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Step {
    Fetch,
    Receipt,
    Close { is_for_rival: bool },
    Commit,
    CloseNext,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Action {
    Change {
        folder: Folder,
        steps: &'static [Step],
        crashes: bool,
    },
    /// The folder is opened with a vault that is noticed as a copy, which counts on without seats.
    OpenCopy(Folder),
    Upgrade {
        vault: Vault,
        folder: Folder,
        is_under_repair: bool,
    },
}

const WINNER: Step = Step::Close { is_for_rival: false };
const RIVAL: Step = Step::Close { is_for_rival: true };
const CHANGES: [&[Step]; 9] = [
    &[Step::Fetch, Step::Receipt],
    &[WINNER],
    &[WINNER, Step::Commit],
    &[WINNER, Step::Commit, Step::Fetch],
    &[Step::Fetch, WINNER, Step::Commit],
    &[RIVAL],
    &[RIVAL, Step::Commit],
    &[Step::Commit],
    &[Step::CloseNext],
];

#[test]
fn no_folder_of_an_earlier_release_helps_a_second_commit() {
    exhaust(Rule::Present);
}

#[test]
fn each_check_of_an_earlier_releases_folder_is_needed() {
    refute(Rule::TrustsRepairs, COVERS);
    refute(Rule::TrustsLateFacts, COVERS);
    refute(Rule::TrustsAllClosings, NO_RIVAL);
    refute(Rule::IgnoresStatements, NO_SECOND_SAY);
    refute(Rule::CountsAlone, SOUND_KEEPS);
}

#[test]
#[should_panic = "it also keeps one that it closed before it fetched a fact"]
fn a_sound_folder_with_a_late_fact_cannot_be_told_from_a_crashed_one() {
    exhaust(Late(Rule::Present));
}

#[test]
fn trusting_late_facts_would_spare_a_sound_folder_its_commit() {
    exhaust(Late(Rule::TrustsLateFacts));
}

impl Folder {
    fn take(&mut self, step: Step) -> Option<()> {
        let Self { last, has_fact, has_commit, .. } = *self;
        self.last.version += u8::from(!matches!(step, Step::Fetch | Step::Commit));
        match step {
            Step::Fetch if !has_fact => self.has_fact = true,
            Step::Receipt if last.closing.is_none() => self.last.has_receipted = true,
            Step::Close { is_for_rival } if last.closing.is_none() => {
                let version = self.last.version;
                self.last.closing = Some(Closing { version, is_for_rival, names_fact: has_fact });
            }
            Step::Commit if !has_commit => self.has_commit = true,
            Step::CloseNext if has_commit && last.closing.is_some() && !last.has_closed_next => {
                self.last.has_closed_next = true;
            }
            _ => return None,
        }
        Some(())
    }
}

impl Rule {
    fn keeps_seat(self, vault: Vault, folder: Folder) -> bool {
        let is_past = folder.before != vault.stamp && folder.last.stamp.0 > vault.stamp.0;
        !is_past
            || match self {
                Self::CountsAlone => false,
                Self::IgnoresStatements => folder.has_no_seats,
                _ => folder.has_no_seats && folder.last.version <= vault.version,
            }
    }

    /// Whether `closing` stays in a folder that is behind the vault.
    fn keeps_closing(self, vault: Vault, folder: Folder, closing: Closing, repair: bool) -> bool {
        let holds_all = folder.has_fact || !vault.has_receipted;
        let stands =
            vault.has_closed_next && (holds_all || (repair && self == Self::TrustsRepairs));
        let stands =
            stands && (self == Self::TrustsLateFacts || closing.names_fact || !folder.has_fact);
        // An earlier release's last change is taken to reach back to its last closing.
        let is_last = !folder.last.has_closed_next && !stands;
        let is_open = !(folder.has_commit || (stands && self == Self::TrustsAllClosings));
        let is_in_vault = !vault.has_closed_next && vault.closing == Some(closing);
        is_in_vault || !(closing.version > vault.version || is_last || is_open)
    }

    fn upgrade(
        self,
        state: &State,
        vault: Vault,
        folder: Folder,
        repair: bool,
    ) -> Vec<&'static str> {
        let (is_newest, keeps_seat) = (vault == state.vault, self.keeps_seat(vault, folder));
        let Some(closing) = folder.last.closing else { return Vec::new() };
        if folder.has_no_seats {
            let forgot = vault.closing.is_none() && state.vault.closing == Some(closing);
            let is_past = folder.last.stamp.0 > vault.stamp.0;
            // A crashed folder has a word that the vault never had, and so makes it look stale.
            let is_said = folder.last.version <= vault.version;
            let seen = [
                (NO_SECOND_SAY, forgot && closing.version > vault.version && is_past && keeps_seat),
                (SOUND_KEEPS, is_newest && is_said && !keeps_seat),
                (PASSES, is_newest && is_past),
            ];
            return seen.into_iter().filter_map(|(what, is)| is.then_some(what)).collect();
        }
        let is_behind = ![folder.before, folder.last.stamp].contains(&vault.stamp);
        let leaves = is_newest && is_behind && self.keeps_closing(vault, folder, closing, repair);
        let is_sound = is_newest && is_behind && state.vaults.contains(&folder.last);
        let is_built_on = vault.has_closed_next && (folder.has_fact || !vault.has_receipted);
        let names_all = closing.names_fact || !folder.has_fact;
        if is_sound && is_built_on && folder.has_commit && !leaves {
            return vec![if names_all { KEEPS_SOUND } else { KEEPS_LATE }];
        }
        let seen = [
            (NO_RIVAL, closing.is_for_rival && !folder.has_commit),
            (COVERS, vault.has_receipted && !closing.names_fact),
            (KEEPS_COMMIT, folder.has_commit && vault.has_closed_next),
        ];
        seen.into_iter().filter_map(|(what, is)| (is && leaves).then_some(what)).collect()
    }
}

impl State {
    fn shows(&self, what: &str) -> bool {
        self.seen.as_ref().is_some_and(|seen| seen.contains(what))
    }
}

impl Model for Rule {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let (vaults, folders) = ([Vault::default()].into(), [Folder::default()].into());
        vec![State { vaults, folders, ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for &folder in &state.folders {
            for (&vault, is_under_repair) in itertools::iproduct!(&state.vaults, [false, true]) {
                actions.push(Action::Upgrade { vault, folder, is_under_repair });
            }
            if state.changes < CHANGES_MAX {
                actions.push(Action::OpenCopy(folder));
            }
            if state.changes < CHANGES_MAX && folder.last == state.vault {
                let changes = itertools::iproduct!(CHANGES, [false, true]);
                actions.extend(changes.map(|(steps, crashes)| Action::Change {
                    folder,
                    steps,
                    crashes,
                }));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (mut folder, steps, crashes) = match action {
            Action::Upgrade { vault, folder, is_under_repair } => {
                let seen = self.upgrade(state, vault, folder, is_under_repair);
                return Some(State { seen: Some(seen.into_iter().collect()), ..State::default() });
            }
            Action::OpenCopy(folder) => (Folder { has_no_seats: true, ..folder }, &[][..], true),
            Action::Change { steps, crashes: false, .. } if steps.contains(&RIVAL) => return None,
            Action::Change { folder, steps, crashes } => (folder, steps, crashes),
        };
        let mut next = State { changes: state.changes + 1, ..state.clone() };
        steps.iter().try_for_each(|step| folder.take(*step))?;
        // A copy takes a new stamp before its first change.
        folder.before = if folder.has_no_seats { (0, u8::MAX) } else { folder.last.stamp };
        folder.last.stamp = (folder.last.stamp.0 + 1, next.changes);
        next.folders.insert(folder);
        if !crashes {
            next.vault = folder.last;
            next.vaults.insert(folder.last);
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NO_RIVAL, |_, state| !state.shows(NO_RIVAL)),
            Property::<Self>::always(COVERS, |_, state| !state.shows(COVERS)),
            Property::<Self>::always(KEEPS_SOUND, |_, state| !state.shows(KEEPS_SOUND)),
            Property::<Self>::always(NO_SECOND_SAY, |_, state| !state.shows(NO_SECOND_SAY)),
            Property::<Self>::always(SOUND_KEEPS, |_, state| !state.shows(SOUND_KEEPS)),
            Property::<Self>::sometimes(KEEPS_COMMIT, |_, state| state.shows(KEEPS_COMMIT)),
            Property::<Self>::sometimes(PASSES, |_, state| state.shows(PASSES)),
        ]
    }
}

impl Model for Late {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        self.0.init_states()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        self.0.actions(state, actions);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        self.0.next_state(state, action)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::<Self>::always(KEEPS_LATE, |_, state| !state.shows(KEEPS_LATE))]
    }
}
