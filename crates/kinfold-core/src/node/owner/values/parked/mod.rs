//! The writes in parked runs (R14).
//!
//! No replica can store a run that lacks an ancestor, but its row is sound and this device has the
//! keys. So it lists those writes in a [catalog] and reads them where they lie. Its own become
//! [orphans] once it knows that no quorum had them.

mod catalog;
mod descent;
mod orphans;
mod parts;

use self::catalog::Catalog;
pub(in crate::node) use self::catalog::ParkedWrite;
use super::body::{Mutation, Value};
use crate::journal::{Journal, Segment};
use crate::node::Owner;
use crate::rows::RowKey;
use crate::{Head, LogId, PeerKey, Result, SaveState, Version};

/// What a device keeps in memory of its parked runs.
#[derive(Default)]
pub(in crate::node::owner) struct ParkedCache {
    /// Whether there are known to be none. Only a repair parks runs, and that starts a new cache.
    is_empty: bool,
    /// The run that was read last.
    last: Option<Segment>,
}

impl Owner<'_> {
    /// The plaintext of `save`, if that is parked.
    pub(in crate::node) fn parked_plaintext(
        &mut self,
        journal: &Journal,
        save: &Head,
    ) -> Result<Option<Vec<u8>>> {
        self.open_parked(journal, save.log, save.seq, Some(save))
    }

    /// The chunk at a position of a log that is parked from some point on.
    pub(in crate::node::owner) fn parked_chunk(
        &mut self,
        journal: &Journal,
        log: LogId,
        seq: u64,
    ) -> Result<Option<Vec<u8>>> {
        if let Some(chunk) = self.open_parked(journal, log, seq, None)? {
            return Ok(Some(chunk));
        }
        let mut tips = journal.branches().filter(|(_, it)| it.tip.log == log);
        let place = tips.find_map(|(tip, _)| journal.below(tip, seq));
        place.map_or(Ok(None), |place| self.plaintext(journal, place))
    }

    /// A parked put as an app sees it.
    pub(in crate::node::owner) fn parked_version(
        &mut self,
        journal: &Journal,
        write: &ParkedWrite,
        state: SaveState,
    ) -> Result<Option<Version>> {
        let &ParkedWrite { save, bytes: Some(bytes), saved_s, .. } = write else { return Ok(None) };
        let (device, device_name) = match journal.tenure(&mut self.home.rows, save.log.seat)? {
            Some(_) => self.author(journal, save.log.seat)?,
            None => (PeerKey([0; 32]), String::new()),
        };
        let may_be_outdated = state == SaveState::Pending;
        Ok(Some(Version { save, bytes, state, device, device_name, saved_s, may_be_outdated }))
    }

    /// Lets a compaction take parked runs along, since their values may have been replaced since. A
    /// phone that has caught up has neither shown nor vouched for other phones' runs. Its own stay
    /// until it has no orphan left among them.
    pub(in crate::node) fn drop_parked_runs(&mut self, journal: &Journal) -> Result<()> {
        if self.home.keeper.record(journal.id).map_or(true, |record| record.is_behind()) {
            return Ok(());
        }
        let is_cleared = self.own_catalog(journal)?.is_some_and(|catalog| catalog.is_cleared());
        for old in self.home.parked(journal.id)? {
            for (log, start) in Journal::logs_under(&mut self.home.rows, old)? {
                if self.is_own_log(journal, log)?.is_some_and(|is_own| is_cleared || !is_own) {
                    self.home.rows.delete_range(&start, &start.clone().end())?;
                    self.home.rows.has_dropped = true;
                    self.home.forget_parked_writes(journal.id)?;
                    if is_cleared && self.home.drop_second_copies(journal.id, Some(log))? {
                        self.home.doubt_second_copies(journal.id)?;
                    }
                }
            }
            self.home.unpark_if_empty(journal.id, old)?;
        }
        Ok(())
    }

    /// Whether this phone wrote `log`. It cannot tell while it lacks the commit that gave that seat.
    fn is_own_log(&mut self, journal: &Journal, log: LogId) -> Result<Option<bool>> {
        if journal.tenure(&mut self.home.rows, log.seat)?.is_none() {
            return Ok(None);
        }
        let phone = PeerKey(self.home.keeper.phone().public());
        Ok(Some(self.author(journal, log.seat)?.0 == phone))
    }

    /// Opens the parked fact at a position of `log`. With `save`, only if it is that one.
    fn open_parked(
        &mut self,
        journal: &Journal,
        log: LogId,
        seq: u64,
        save: Option<&Head>,
    ) -> Result<Option<Vec<u8>>> {
        let has_it = |Segment { run, index }: &Segment| {
            let fact = seq.checked_sub(run.first).and_then(|at| index.ids.get(at as usize));
            run.log == log && fact.is_some_and(|fact| save.is_none_or(|save| save.fact == *fact))
        };
        let mut found = self.reader(journal).parked.last.take().filter(has_it);
        if found.is_none()
            && let Some(Catalog { branches, .. }) = self.catalog(journal)?
        {
            for branch in branches.iter().filter(|it| it.log == log && it.facts.has(seq)) {
                let start = RowKey::from(&branch.start[..]);
                let row = self.home.rows.scan(&start.clone().number(seq), &start.end(), 1)?.pop();
                found = found.or(row.map(|(_, segment)| segment).filter(has_it));
            }
        }
        let Some(segment) = found else { return Ok(None) };
        let body = segment.run.bodies.get((seq - segment.run.first) as usize);
        let plain = body.map(|body| self.open_body(journal, log, seq, body)).transpose()?.flatten();
        self.reader(journal).parked.last = Some(segment);
        Ok(plain)
    }
}

/// Whether each chunk of a parked `write` in `log` is held or parked.
fn is_whole(journal: &Journal, catalog: &Catalog, log: LogId, write: &Mutation<'_>) -> bool {
    let Value::Chunks { spans, .. } = &write.value else { return true };
    let (held, parked) = (journal.highest(log), catalog.positions(log));
    spans.iter().flat_map(|span| span.first..span.end()).all(|seq| seq <= held || parked.has(seq))
}
