//! The passes of releases up to 0.9.0, which copy any pending write and list no delete (R20).

use super::Copied;
use super::doubts::OPEN;
use super::marks::{MARKS, PASSED_OVER};
use crate::journal::Journal;
use crate::node::Owner;
use crate::roster::Seat;
use crate::{Error, Head, PeerKey, Result, Scope};

impl Copied {
    /// Whether `phone` has brought its own `delete` in such a pass. Its settled mark says only how far it has come.
    pub(super) fn has_brought(&self, successor: &Journal, phone: PeerKey, delete: Head) -> bool {
        let mut seats = successor.epoch.devices.iter().map(|it| &it.seat);
        seats.any(|it| it.phone() == phone && !it.card.reads_lists()) && self.reaches(phone, delete)
    }
}

impl Owner<'_> {
    /// Fails if a pass has left out a write that may be a thief's, and the phone of `seat` would copy that.
    pub(in crate::node) fn check_may_join(&mut self, journal: &Journal, seat: &Seat) -> Result<()> {
        if !seat.card.is_of_earlier_release() {
            return Ok(());
        }
        let authors = self.authors_set_aside(journal, OPEN)?;
        let marks = self.entries(journal, MARKS, "", None, usize::MAX, Scope::Latest)?;
        // A compaction drops the notes of the orphans that have ended.
        let is_unknown =
            authors.is_empty() && marks.iter().any(|it| it.key.name.contains(PASSED_OVER));
        if is_unknown || authors.iter().any(|it| *it != seat.phone()) {
            return Err(Error::Refused(
                "that phone runs 0.9.0 or earlier, which would copy another phone's unconfirmed saves \
                 into this successor: upgrade it, and then accept the invitation there again"
                    .into(),
            ));
        }
        Ok(())
    }
}
