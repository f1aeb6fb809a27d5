//! One guardian's handover, in data folders that come back in any order, sound or damaged (R13).
//!
//! A handover gives the old share to the dealer of the deal that it is locked to. A closing that the
//! vault never had binds nobody, so its deal may lose, and its handover must then never leave.

use std::collections::BTreeSet;

use stateright::{Model, Property};

use crate::{exhaust, refute};

const ONLY_WINNER: &str = "only a handover for the deal that wins leaves";
const AGAIN: &str = "the winner gets a handover from a folder that gave up the loser's";

const STAMPS_MAX: u8 = 5;
const SKIP: u8 = 8;

type Deal = u8;

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    /// A folder that is behind gives up unused versions, and its last change if it can tell that.
    LastChange,
    /// It also gives up the phone's handovers.
    Handovers,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Folder {
    /// The stamps before and after its last change.
    stamps: (u8, u8),
    version: u8,
    /// With its version.
    handover: Option<(Deal, u8)>,
    gave_up: Option<Deal>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    /// The folder that the vault last matched.
    vault: Folder,
    used: BTreeSet<u8>,
    open: Option<Folder>,
    backups: BTreeSet<Folder>,
    stamps: u8,
    won: Option<Deal>,
    left: BTreeSet<Deal>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Action {
    /// The other guardians commit a deal.
    Win(Deal),
    /// It signs a handover, with its closing or after the commit, or something else.
    Sign {
        handover: Option<Deal>,
        crashes: bool,
    },
    Open {
        folder: Folder,
        is_damaged: bool,
        crashes: bool,
    },
}

#[test]
fn no_folder_hands_over_for_a_deal_that_lost() {
    exhaust(Rule::Handovers);
}

#[test]
fn judging_by_the_last_change_alone_gives_a_loser_the_share() {
    refute(Rule::LastChange, ONLY_WINNER);
}

impl State {
    fn commit(&mut self, mut folder: Folder, crashes: bool) {
        self.stamps += 1;
        folder.stamps = (self.vault.stamps.1, self.stamps);
        self.backups.insert(folder);
        self.open = None;
        if !crashes {
            self.bind(folder);
        }
    }

    fn bind(&mut self, folder: Folder) {
        self.used.insert(folder.version);
        if let Some((deal, version)) = folder.handover {
            // A closing that the vault records is for a decided deal, unless another has won since.
            self.won = self.won.or((version == folder.version).then_some(deal));
            self.left.insert(deal);
        }
        (self.vault, self.open) = (folder, Some(folder));
    }
}

impl Model for Rule {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        state.commit(Folder::default(), false);
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        // While a crashed folder can still be bound, its vote may count, and R7 decides what wins.
        let is_bound = |it: &Folder| it.stamps.0 == state.vault.stamps.1;
        let is_free = |deal: &Deal| {
            let bound = state.backups.iter().filter(|it| is_bound(it));
            bound.filter_map(|it| it.handover).all(|it| it.0 == *deal)
        };
        let deals = [0, 1].into_iter().filter(|it| state.won.map_or(is_free(it), |won| won == *it));
        actions.extend(deals.clone().filter(|_| state.won.is_none()).map(Action::Win));
        for crashes in [false, true].into_iter().filter(|_| state.stamps < STAMPS_MAX) {
            if let Some(open) = state.open {
                let handovers = deals.clone().filter(|_| open.handover.is_none()).map(Some);
                let words = handovers.chain([None]);
                actions.extend(words.map(|handover| Action::Sign { handover, crashes }));
            }
            for (&folder, is_damaged) in itertools::iproduct!(&state.backups, [false, true]) {
                actions.push(Action::Open { folder, is_damaged, crashes });
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (mut next, Folder { stamps: (_, stamp), version, .. }) = (state.clone(), state.vault);
        match action {
            Action::Win(deal) => next.won = Some(deal),
            Action::Sign { handover, crashes } => {
                let (folder, version) = (state.open?, version + 1);
                let handover = handover.map(|deal| (deal, version)).or(folder.handover);
                next.commit(Folder { handover, version, ..folder }, crashes);
            }
            Action::Open { folder, .. } if stamp == folder.stamps.0 || stamp == folder.stamps.1 => {
                next.bind(folder);
            }
            Action::Open { mut folder, is_damaged, crashes } => {
                let last = folder.version;
                let gone = folder.handover.take_if(|(_, it)| {
                    *self == Self::Handovers
                        || !state.used.contains(it)
                        || (*it == last && !is_damaged)
                });
                let gave_up = gone.map(|it| it.0);
                next.commit(Folder { version: version + SKIP, gave_up, ..folder }, crashes);
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(ONLY_WINNER, |_, state| {
                state.left.iter().all(|deal| state.won == Some(*deal))
            }),
            Property::<Self>::sometimes(AGAIN, |_, state| {
                let deals = state.open.and_then(|it| it.gave_up.zip(it.handover));
                deals.is_some_and(|(lost, (won, _))| lost != won)
            }),
        ]
    }
}
