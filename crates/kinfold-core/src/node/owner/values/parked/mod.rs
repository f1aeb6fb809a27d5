//! The writes in parked runs (R14).
//!
//! No replica can store a run that lacks an ancestor, but its row is sound and this device has the
//! keys. So it lists those writes in a [catalog] and reads them where they lie. Its own become
//! [orphans] once it knows that no quorum had them.

mod ancestry;
mod catalog;
mod chunks;
mod descent;
mod keys;
mod orphans;
mod parts;

use std::collections::BTreeMap;

pub(in crate::node) use self::catalog::ParkedWrite;
use self::catalog::{Catalog, ParkedBranch};
pub(in crate::node::owner) use self::keys::ParkedKeys;
use crate::journal::{Journal, Segment};
use crate::node::Owner;
use crate::rows::RowKey;
use crate::{Hash, Head, Key, LogId, PeerKey, Result, SaveState, Version};

/// What a device keeps in memory of its parked runs.
#[derive(Default)]
pub(in crate::node::owner) struct ParkedCache {
    /// Whether there are known to be none. Only a repair parks runs, and that starts a new cache.
    is_empty: bool,
    /// The run that was read last.
    last: Option<Segment>,
    /// That of the value that was read last.
    trail: chunks::Trail,
    /// Whether the catalog's map was needed, and the disk had no room for it.
    lacks_room: bool,
    window: Option<keys::Window>,
    /// The writes that vacate each key, once an orphan has been kept.
    vacating: Option<BTreeMap<Key, Vec<Head>>>,
}

impl Owner<'_> {
    /// The plaintext of `save`, if that is parked.
    pub(in crate::node) fn parked_plaintext(
        &mut self,
        journal: &Journal,
        save: &Head,
    ) -> Result<Option<Vec<u8>>> {
        self.open_parked(journal, save, save.seq)
    }

    /// A parked put as an app sees it.
    pub(in crate::node::owner) fn parked_version(
        &mut self,
        journal: &Journal,
        write: &ParkedWrite,
        state: SaveState,
    ) -> Result<Option<Version>> {
        let &ParkedWrite { save, bytes: Some(bytes), saved_s, .. } = write else { return Ok(None) };
        let (device, device_name) = match journal.tenure(&mut self.env.rows, save.log.seat)? {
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
        if self.env.vault.record(journal.id).map_or(true, |record| record.is_behind()) {
            return Ok(());
        }
        let is_cleared = self.own_catalog(journal)?.is_some_and(|catalog| catalog.is_cleared());
        for old in self.env.parked(journal.id)? {
            for (log, start) in Journal::logs_under(&mut self.env.rows, old)? {
                if self.is_own_log(journal, log)?.is_some_and(|is_own| is_cleared || !is_own) {
                    self.env.rows.delete_range(&start, &start.clone().end())?;
                    self.env.rows.has_dropped = true;
                    self.env.forget_parked_writes(journal.id)?;
                    if is_cleared && self.env.drop_second_copies(journal.id, Some(log))? {
                        self.env.doubt_second_copies(journal.id)?;
                    }
                }
            }
            self.env.unpark_if_empty(journal.id, old)?;
        }
        Ok(())
    }

    /// A digest of all that decides which parked writes show, besides the held writes of their keys.
    pub(in crate::node::owner) fn digest_of_parked(
        &mut self,
        journal: &Journal,
    ) -> Result<Option<Hash>> {
        let Some(catalog) = self.own_catalog(journal)?.filter(|it| !it.is_cleared()) else {
            return Ok(None);
        };
        let mut shown = Vec::new();
        for ParkedBranch { log, facts, .. } in &catalog.branches {
            if self.parked_state(journal, *log)? == Some(SaveState::Orphaned) {
                shown.push((log, facts, journal.highest(*log)));
            }
        }
        Ok((!shown.is_empty()).then(|| Hash::of("kinfold 1 parked", &(shown, catalog.retry))))
    }

    /// Whether this phone wrote `log`. It cannot tell while it lacks the commit that gave that seat.
    pub(in crate::node) fn is_own_log(
        &mut self,
        journal: &Journal,
        log: LogId,
    ) -> Result<Option<bool>> {
        if journal.tenure(&mut self.env.rows, log.seat)?.is_none() {
            return Ok(None);
        }
        let phone = PeerKey(self.env.vault.phone().public());
        Ok(Some(self.author(journal, log.seat)?.0 == phone))
    }

    /// Opens the fact at `seq` of the parked run that has `head`.
    fn open_parked(&mut self, journal: &Journal, head: &Head, seq: u64) -> Result<Option<Vec<u8>>> {
        let mut found = self.reader(journal).parked.last.take().filter(|it| has(it, head));
        if found.is_none()
            && let Some(catalog) = self.catalog(journal)?
        {
            found = self.parked_run(&catalog, head)?;
        }
        let Some(segment) = found else { return Ok(None) };
        let at = seq.checked_sub(segment.run.first);
        let body = at.and_then(|at| segment.run.bodies.get(at as usize));
        let plain = body.map(|body| self.open_body(journal, head.log, seq, body)).transpose()?;
        self.reader(journal).parked.last = Some(segment);
        Ok(plain.flatten())
    }

    fn parked_run(&mut self, catalog: &Catalog, head: &Head) -> Result<Option<Segment>> {
        for branch in &catalog.branches {
            if let Some(segment) = self.run_in(branch, head)? {
                return Ok(Some(segment));
            }
        }
        Ok(None)
    }

    /// The run of `branch` that has `head`.
    fn run_in(&mut self, branch: &ParkedBranch, head: &Head) -> Result<Option<Segment>> {
        if branch.log != head.log || !branch.facts.has(head.seq) {
            return Ok(None);
        }
        Ok(self.run_from(branch, head.seq)?.filter(|segment| has(segment, head)))
    }

    /// The first run of `branch` that is still parked and reaches position `seq`.
    fn run_from(&mut self, branch: &ParkedBranch, seq: u64) -> Result<Option<Segment>> {
        let start = RowKey::from(&branch.start[..]);
        let row = self.env.rows.scan(&start.clone().number(seq), &start.end(), 1)?.pop();
        Ok(row.map(|(_, segment)| segment))
    }
}

fn has(Segment { run, index }: &Segment, head: &Head) -> bool {
    let fact = head.seq.checked_sub(run.first).and_then(|at| index.ids.get(at as usize));
    run.log == head.log && fact == Some(&head.fact)
}
