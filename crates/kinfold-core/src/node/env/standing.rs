//! What a phone may do in one journal (R14, R15).

use serde::{Deserialize, Serialize};

use super::Env;
use super::heard::Heard;
use crate::JournalId;
use crate::journal::Journal;

/// How a phone stands in one journal. The first that applies counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::node) enum Standing {
    /// The journal is being made again from its own rows. It has no duties, and takes part in no sync.
    Repairing,
    /// The vault has no record of it.
    Stranger,
    /// The data folder holds less than the vault remembers. The phone shows no view.
    Behind,
    /// The phone is out of the roster, and serves only the commits.
    Left,
    /// It holds all that its vault remembers, and has not left.
    Sound,
}

/// Proof that a phone may sign as part of its duties. Only [`Env::may_sign`] makes one.
#[derive(Clone, Copy)]
pub(in crate::node) struct MaySign(());

/// A journal that is being made again.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(in crate::node) struct Repair {
    pub journal: JournalId,
    /// The prefix of the rows that it had, if 0.6.0 began the repair. They are parked first.
    pub old: Option<u64>,
}

impl Standing {
    pub fn is_repairing(self) -> bool {
        self == Self::Repairing
    }

    /// Whether the phone does duties for the journal, and answers peers about it.
    pub fn takes_part(self) -> bool {
        !matches!(self, Self::Repairing | Self::Stranger)
    }

    /// Whether the data folder holds all that the vault remembers.
    pub fn has_caught_up(self) -> bool {
        matches!(self, Self::Left | Self::Sound)
    }
}

impl Env {
    pub fn standing(&self, id: JournalId) -> Standing {
        match self.vault.records().get(&id) {
            _ if self.totals.repairs.iter().any(|it| it.journal == id) => Standing::Repairing,
            None => Standing::Stranger,
            Some(record) if record.is_behind() => Standing::Behind,
            Some(record) if record.has_left() => Standing::Left,
            Some(_) => Standing::Sound,
        }
    }

    /// A phone fetches before it signs: a peer may hold proof that its vault is stale (R15).
    pub fn may_sign(&self, journal: &Journal, heard: &Heard) -> Option<MaySign> {
        (heard.has_fetched && !journal.root.halted && self.standing(journal.id).takes_part())
            .then_some(MaySign(()))
    }
}
