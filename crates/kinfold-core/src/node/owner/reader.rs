//! What a device keeps in memory from one read to the next.

use crate::fact::FactBody;
use crate::journal::{Cut, Journal, Place};
use crate::node::Node;
use crate::rows::missing;
use crate::{Head, PeerKey, Result};

/// The most seats that have left whose phones and names are kept.
const AUTHORS_MAX: usize = 32;

/// All of it can be found again in the store.
#[derive(Default)]
pub(in crate::node) struct Reader {
    /// The local number of the journal, which a rebuild changes.
    number: u64,
    /// The bodies of the runs that were read last, each with the place of its first.
    pub(super) runs: Vec<(Place, Vec<FactBody>)>,
    /// The save that was read last.
    pub(super) last: Option<(Head, Place)>,
    /// Facts of seats that have left, among which no orphan remains.
    pub(super) without_orphans: Cut,
    authors: Vec<(u32, (PeerKey, String))>,
}

impl Node {
    pub(super) fn reader(&mut self, journal: &Journal) -> &mut Reader {
        if self.reader.number != journal.root.number {
            self.reader = Reader { number: journal.root.number, ..Reader::default() };
        }
        &mut self.reader
    }

    /// Forgets the names of authors, one of which may have changed.
    pub(in crate::node) fn forget_authors(&mut self, journal: &Journal) {
        self.reader(journal).authors.clear();
    }

    /// The phone and the name of the device that has, or had, the seat with `number`.
    pub(super) fn author(&mut self, journal: &Journal, number: u32) -> Result<(PeerKey, String)> {
        let seat_in = |epoch: &crate::roster::Epoch| {
            Some(epoch.devices.iter().find(|device| device.number == number)?.seat.clone())
        };
        let known = self.reader(journal).authors.iter().find(|(seat, _)| *seat == number);
        if let Some((_, author)) = known {
            return Ok(author.clone());
        }
        let seat = match seat_in(&journal.epoch) {
            Some(seat) => seat,
            None => {
                let joined = journal.tenure(&mut self.rows, number)?.ok_or_else(missing)?.joined;
                seat_in(&journal.epoch_at(&mut self.rows, joined)?).ok_or_else(missing)?
            }
        };
        let author = (seat.phone(), self.card_of(journal, &seat)?.name);
        let authors = &mut self.reader(journal).authors;
        authors.truncate(AUTHORS_MAX - 1);
        authors.insert(0, (number, author.clone()));
        Ok(author)
    }
}
