//! A guardian's word, from which a look-up learns as of when an identity's keys hold.
//!
//! A word says what was so at one time, and binds its guardian to nothing. So it is true wherever and whenever it is
//! shown, and losing it costs only freshness. Mailboxes keep words and phones do not, so no word changes a digest.

use serde::{Deserialize, Serialize};

use crate::crypto::{Signature, SigningSecret};
use crate::limits::WORD_EVERY_S;
use crate::roster::Epoch;
use crate::{Hash, JournalId, SeatKey};

/// "At this time I had not closed this epoch."
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Word {
    pub guardian: SeatKey,
    pub epoch: u64,
    pub dated: Dated,
    pub signature: Signature,
}

/// Of two words of one guardian, a mailbox keeps the one in which this is greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Dated {
    /// It goes first, so that a date from wrong clocks does not keep later words out.
    pub version: u64,
    pub wall_s: u64,
}

/// A mailbox's request for a guardian's word.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct WordWanted {
    /// The relay's clock.
    pub wall_s: u64,
    /// The word that it has from this guardian.
    pub held: Option<Dated>,
}

impl Word {
    pub fn signed(journal: JournalId, epoch: u64, dated: Dated, seat: &SigningSecret) -> Self {
        let guardian = SeatKey(seat.public());
        let word = Self { guardian, epoch, dated, signature: Signature::NONE };
        Self { signature: seat.sign(&word.digest(journal)), ..word }
    }

    /// Whether it shows that a guardian of `epoch` had not closed that. Guardians close epochs in order, so a word
    /// about an earlier one will do.
    pub fn is_about(&self, epoch: &Epoch) -> bool {
        self.epoch <= epoch.number && epoch.circle.guardian(self.guardian).is_some()
    }

    pub fn is_genuine(&self, journal: JournalId) -> bool {
        self.signature.verify(&self.guardian.0, &self.digest(journal))
    }

    /// Orders the words of one guardian, even those with the same date.
    pub fn rank(&self) -> (Dated, u64, Hash) {
        (self.dated, self.epoch, Hash::of("kinfold 1 word rank", self))
    }

    fn digest(&self, journal: JournalId) -> Hash {
        Hash::of("kinfold 1 word", &(journal, self.guardian, self.epoch, self.dated))
    }
}

impl WordWanted {
    /// How to date a word when the guardian's clock shows `wall_s`, unless the held one is as good.
    /// It takes the earlier clock, so a date is too late only if both are ahead.
    pub fn answer(self, wall_s: u64) -> Option<Dated> {
        let wall_s = wall_s.min(self.wall_s);
        let version = self.held.map_or(0, |it| it.version.saturating_add(1));
        let is_needed = self.held.is_none_or(|it| it.wall_s.abs_diff(wall_s) >= WORD_EVERY_S);
        is_needed.then_some(Dated { version, wall_s })
    }

    /// Whether a guardian whose clock is right would answer it.
    pub fn is_due(self) -> bool {
        self.answer(self.wall_s).is_some()
    }
}

/// The latest time at which a `quorum` of guardians had not closed, given each one's latest date.
/// A commit needs the closing of one of them, so none existed before.
pub(crate) fn as_of(dates_s: impl IntoIterator<Item = u64>, quorum: usize) -> Option<u64> {
    let mut dates_s = Vec::from_iter(dates_s);
    dates_s.sort_unstable();
    dates_s.into_iter().nth_back(quorum.checked_sub(1)?)
}

#[cfg(test)]
mod model;
