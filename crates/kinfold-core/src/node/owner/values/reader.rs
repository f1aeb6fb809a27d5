//! What a device keeps in memory from one read to the next.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::history::Way;
use super::parked::ParkedCache;
use super::writes::Write;
use crate::crypto::DataKey;
use crate::fact::{Base, FactBody};
use crate::journal::{Cut, Journal, Place, Segment};
use crate::limits::AUTHORS_MAX;
use crate::node::Owner;
use crate::rows::missing;
use crate::{FactId, Hash, Head, PeerKey, Result, SeatKey};

/// All of it can be found again in the store.
#[derive(Default)]
pub(in crate::node) struct Reader {
    /// The local number of the journal, which a rebuild changes.
    number: u64,
    /// The runs that were read last.
    runs: Vec<Opened>,
    pub(in crate::node::owner) parked: ParkedCache,
    /// Where the last page of a history has ended.
    pub(in crate::node::owner) history: Option<Way>,
    /// Where the last page of pending keys has ended.
    pub(in crate::node::owner) pending: Option<super::pending::Window>,
    /// The data keys that were used last, by their numbers.
    pub(in crate::node::owner) keys: Vec<(u64, DataKey)>,
    pub key_check: KeyCheck,
    /// A digest of the key shares whose peppers were last tried, and of the facts that did not open.
    pub(in crate::node::owner) peppers_tried: Option<Hash>,
    /// Whether the last duties left a fact waiting for handovers.
    pub(in crate::node::owner) awaits_handovers: bool,
    /// The challenges as of which it is complete, once the duties have read their row.
    pub(in crate::node) complete: Option<crate::node::owner::Marks>,
    /// The sum of the ids of the proofs, when too few of them were newer than those.
    pub(in crate::node::owner) proofs_used: Option<u64>,
    /// Whether the store is known to have the mark that the index has all that reads have shown.
    pub(in crate::node::owner) has_all_shown: bool,
    /// Whether a read has been refused, and the app not yet told that reads work again.
    pub(in crate::node::owner) has_refused: bool,
    /// Facts of seats that have left, among which no orphan remains, and the epoch in which that
    /// holds. A later removal can orphan what was live, or the write that dismissed one.
    without_orphans: (u64, Cut),
    /// By branch: the first orphaned fact, as the app was last told.
    pub(in crate::node::owner) orphaned: Option<BTreeMap<usize, u64>>,
    /// The facts that have been searched for stuck deletes, and in which hour and seat.
    pub(in crate::node::owner) deletes_looked_at: ((u64, u32), Cut),
    /// A base, with its parents, that is to replace one for which a peer had no room.
    pub(in crate::node::owner) better_base: Option<(Base, Vec<Head>)>,
    /// The unsettled writes that vacate a busy key, by its last write in their branch.
    pub(in crate::node::owner) vacating: BTreeMap<FactId, Arc<[Write]>>,
    /// By this phone's seat and the number of one that has left: whether it has replaced that itself. Each write asks.
    pub(in crate::node::owner) given_up: BTreeMap<(SeatKey, u32), bool>,
    authors: Vec<(u32, (PeerKey, String))>,
}

/// A stored run.
pub(in crate::node::owner) struct Opened {
    pub first: Place,
    pub bodies: Vec<FactBody>,
    ids: Vec<FactId>,
}

/// How far the check has come since the phone was opened.
#[derive(Clone, Copy, Default, PartialEq)]
pub(in crate::node) enum KeyCheck {
    #[default]
    Due,
    /// Every key that it counts is stored. The key that opens the genesis is still to come.
    Counted,
    /// Saves under a stray key wait to be made again.
    Stray,
    Done,
}

impl Reader {
    /// Two runs are enough for a value's last fact and the chunks that are being read.
    pub(in crate::node::owner) fn keep(&mut self, run: Opened) {
        self.runs.truncate(1);
        self.runs.insert(0, run);
    }
}

impl Owner<'_> {
    /// The run that holds `place`. Hand it back with [`Reader::keep`].
    pub(in crate::node::owner) fn take_run_at(
        &mut self,
        journal: &Journal,
        place: Place,
    ) -> Result<Opened> {
        let runs = &mut self.reader(journal).runs;
        let held = runs.iter().position(|Opened { first, ids, .. }| {
            first.branch == place.branch
                && (first.seq..first.seq + ids.len() as u64).contains(&place.seq)
        });
        if let Some(index) = held {
            return Ok(runs.remove(index));
        }
        let Segment { index, run } = journal.segment(&mut self.env.rows, place)?;
        Ok(Opened { first: Place { seq: run.first, ..place }, bodies: run.bodies, ids: index.ids })
    }

    /// Where a save is that is about to be read. Its run is then read once for both.
    pub(in crate::node::owner) fn find_save(
        &mut self,
        journal: &Journal,
        save: &Head,
    ) -> Result<Option<Place>> {
        for (tip, branch) in journal.branches() {
            if branch.tip.log == save.log && (branch.start + 1..=tip.seq).contains(&save.seq) {
                let place = Place { seq: save.seq, ..tip };
                let run = self.take_run_at(journal, place)?;
                let is_it = run.ids.get((save.seq - run.first.seq) as usize) == Some(&save.fact);
                self.reader(journal).keep(run);
                if is_it {
                    return Ok(Some(place));
                }
            }
        }
        Ok(None)
    }

    pub(in crate::node) fn reader(&mut self, journal: &Journal) -> &mut Reader {
        if self.state.reader.number != journal.root.number {
            self.state.reader = Reader { number: journal.root.number, ..Reader::default() };
        }
        &mut self.state.reader
    }

    pub(in crate::node::owner) fn without_orphans(&mut self, journal: &Journal) -> &mut Cut {
        let (epoch, cut) = &mut self.reader(journal).without_orphans;
        if *epoch != journal.epoch.number {
            (*epoch, *cut) = (journal.epoch.number, Cut::default());
        }
        cut
    }

    /// Forgets the names of authors, one of which may have changed.
    pub(in crate::node) fn forget_authors(&mut self, journal: &Journal) {
        self.reader(journal).authors.clear();
    }

    /// The phone and the name of the device that has, or had, the seat with `number`.
    pub(in crate::node) fn author(
        &mut self,
        journal: &Journal,
        number: u32,
    ) -> Result<(PeerKey, String)> {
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
                let joined =
                    journal.tenure(&mut self.env.rows, number)?.ok_or_else(missing)?.joined;
                seat_in(&journal.epoch_at(&mut self.env.rows, joined)?).ok_or_else(missing)?
            }
        };
        let author = (seat.phone(), self.env.card_of(journal, &seat)?.name);
        let authors = &mut self.reader(journal).authors;
        authors.truncate(AUTHORS_MAX - 1);
        authors.insert(0, (number, author.clone()));
        Ok(author)
    }
}
