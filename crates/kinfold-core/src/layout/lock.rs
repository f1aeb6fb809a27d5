//! The lock that keeps two commands from each signing the layout that follows one.
//!
//! A command locks the relays with a higher [`Ballot`] than any before. It signs a change only once enough of them have
//! noted it under that lock. The next command finds any such change among its relays' notes, and signs that first. So
//! a lock needs no timer, a killed command holds nothing up, and every signed layout may be passed on. This is Paxos.

use serde::{Deserialize, Serialize};

/// Stands for one run of one command.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Ballot {
    /// Higher than that of any lock that the command has met.
    pub count: u32,
    /// Random.
    pub run: u32,
}

/// What a relay has promised to commands. It syncs this before it replies.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Pledge<Change> {
    /// It notes nothing for a lower one.
    pub lock: Ballot,
    /// The last change to its present layout that it has noted, and for whom.
    pub noted: Option<(Ballot, Change)>,
}

impl<Change> Default for Pledge<Change> {
    fn default() -> Self {
        Self { lock: Ballot::default(), noted: None }
    }
}

impl<Change> Pledge<Change> {
    /// Gives the lock to `ballot`, unless a higher one has it.
    pub fn lock(&mut self, ballot: Ballot) {
        self.lock = self.lock.max(ballot);
    }

    /// Notes a change, unless a higher ballot has the lock.
    pub fn note(&mut self, ballot: Ballot, change: Change) {
        if self.lock <= ballot {
            (self.lock, self.noted) = (ballot, Some((ballot, change)));
        }
    }

    /// The change that an earlier command may have signed, by the pledges of all that a new one has locked.
    pub fn unfinished<'a>(pledges: impl IntoIterator<Item = &'a Self>) -> Option<&'a Change> {
        let noted = pledges.into_iter().filter_map(|pledge| pledge.noted.as_ref());
        noted.max_by_key(|(ballot, _)| *ballot).map(|(_, change)| change)
    }
}
