//! Adding new facts to a device's index.
//!
//! Facts are opened as they come, while the network is awaited anyway. Their writes join the index
//! together: when no more are on their way, or as soon as a read or a save needs them.

use super::body::{Envelope, Mutation, Value};
use super::index::RESERVED;
use super::torn::{Tears, is_parted};
use super::unreadable::{self, Unreadable};
use super::writes::{NewWrites, Write};
use crate::crypto::DataKey;
use crate::fact::Run;
use crate::journal::{Cut, Journal, Place, Segment};
use crate::limits::CHANGED_KEYS_MAX;
use crate::node::Owner;
use crate::rows::Table;
use crate::{Event, FactId, Key, Lane, Result};

/// The writes of facts that were opened and are not in the index yet. If it is lost, those facts
/// are opened again.
pub(in crate::node) struct Indexing {
    /// The journal's local number, which a rebuild changes.
    number: u64,
    /// What the index will have seen.
    opened: Cut,
    writes: NewWrites,
    changed: Vec<Key>,
    unreadable: Unreadable,
    has_hashes: bool,
    tears: Tears,
}

impl Owner<'_> {
    /// Opens the new facts, and adds them to the index unless more are on their way.
    pub(in crate::node) fn index_in_batches(&mut self, journal: &mut Journal) -> Result<()> {
        self.note_orphaned(journal)?;
        if !self.heard.expects(journal, Lane::Main) {
            return self.index(journal);
        }
        (self.state.indexing, self.state.index_waits) = (Some(self.open_facts(journal)?), true);
        Ok(())
    }

    /// Indexes the facts that wait for more to come. Reads and saves need them at once.
    pub(in crate::node) fn index_waiting(&mut self, journal: &mut Journal) -> Result<()> {
        if self.state.index_waits { self.index(journal) } else { Ok(()) }
    }

    /// Whether some settled facts wait for their data key, so that reads leave them out.
    pub(in crate::node) fn lacks_keys(&mut self, journal: &mut Journal) -> Result<bool> {
        let batch = self.state.indexing.as_ref().filter(|it| it.number == journal.root.number);
        let opened = batch.map_or(&journal.root.local.indexed, |it| &it.opened);
        if !opened.covers(&journal.root.settled) {
            // An upgrade or a kill may have left facts unopened whose keys are here.
            self.index_waiting(journal)?;
            if !journal.root.local.indexed.covers(&journal.root.settled) {
                return Ok(true);
            }
        }
        self.awaits_handovers(journal, &journal.root.settled)
    }

    /// Adds the new facts to the index.
    pub(in crate::node) fn index(&mut self, journal: &mut Journal) -> Result<()> {
        self.state.index_waits = false;
        let is_indexed = |(tip, _)| journal.root.local.indexed.has(tip);
        if self.state.indexing.is_none() && journal.branches().all(is_indexed) {
            return Ok(());
        }
        let mut indexing = self.open_facts(journal)?;
        self.merge_writes(journal, &mut indexing)
    }

    /// Opens a run that has just been stored, if it comes next. That spares reading it back.
    pub(in crate::node) fn open_arrived(
        &mut self,
        journal: &mut Journal,
        run: &Run,
        ids: &[FactId],
    ) -> Result<()> {
        let branches = journal.branches().filter(|(_, branch)| branch.tip.log == run.log);
        let branches: Vec<_> = branches.map(|(tip, _)| tip.branch).collect();
        let [branch] = branches[..] else { return Ok(()) };
        let mut indexing = self.take_indexing(journal);
        if let Some(first) = indexing.next_in(journal, branch).filter(|next| next.seq == run.first)
        {
            self.open_run(journal, first, run, ids, &mut indexing)?;
        }
        (self.state.indexing, self.state.index_waits) = (Some(indexing), true);
        Ok(())
    }

    /// Has every fact opened again, because the keys have changed.
    pub(in crate::node) fn forget_index(&mut self, journal: &mut Journal) -> Result<()> {
        for table in
            [Table::Newest, Table::Older, Table::Spill, Table::Unreadable, Table::WithoutOrphans]
        {
            self.env.rows.delete_range(&journal.key(table), &journal.key(table).end())?;
        }
        self.reader(journal).keys.clear();
        self.reader(journal).history = None;
        *self.without_orphans(journal) = Cut::default();
        (self.state.indexing, self.state.index_waits) = (None, true);
        (journal.root.local.indexed, journal.dirty) = (Cut::default(), true);
        self.doubt_index(journal)
    }

    fn take_indexing(&mut self, journal: &Journal) -> Indexing {
        let number = journal.root.number;
        let earlier = self.state.indexing.take().filter(|earlier| earlier.number == number);
        earlier.unwrap_or_else(|| Indexing {
            number,
            opened: journal.root.local.indexed.clone(),
            writes: NewWrites::new(journal),
            changed: Vec::new(),
            unreadable: Unreadable::new(),
            has_hashes: false,
            tears: Tears::default(),
        })
    }

    /// Opens all that is stored. A branch waits at a fact whose key is still to come.
    fn open_facts(&mut self, journal: &mut Journal) -> Result<Indexing> {
        let mut indexing = self.take_indexing(journal);
        for branch in 0..journal.root.branches.len() {
            while let Some(first) = indexing.next_in(journal, branch)
                && let Segment { index, run } = journal.run_from(&mut self.env.rows, first)?
                && self.open_run(journal, first, &run, &index.ids, &mut indexing)?
            {}
        }
        Ok(indexing)
    }

    /// Opens the facts of `run`, which starts at `first`, and says whether it had all their keys.
    fn open_run(
        &mut self,
        journal: &mut Journal,
        first: Place,
        run: &Run,
        ids: &[FactId],
        indexing: &mut Indexing,
    ) -> Result<bool> {
        let log = journal.root.branches[first.branch].tip.log;
        let left = journal.tenure(&mut self.env.rows, log.seat)?.and_then(|tenure| tenure.left);
        // A removed device never had the keys from after it left, so such a fact is junk.
        let opens =
            |(envelope, _): &(Envelope, _)| left.is_none_or(|left| envelope.key_number <= left);
        let mut last_key: Option<(u64, DataKey)> = None;
        for ((seq, body), &fact) in (first.seq..).zip(&run.bodies).zip(ids) {
            let place = Place { seq, ..first };
            // A base and a fact that has been compacted have no body.
            let mut is_readable = body.bytes().is_empty();
            if let Some((envelope, cipher)) = Envelope::split(body.bytes()).filter(opens) {
                let number = envelope.key_number;
                if last_key.as_ref().is_none_or(|(last, _)| *last != number) {
                    last_key = self.data_key(journal, number)?.map(|key| (number, key));
                }
                let Some((_, key)) = &last_key else { return Ok(false) };
                is_readable = envelope.chunk;
                let open = |key: &DataKey| envelope.open(key, journal.id, log, seq, cipher);
                let mut plain = if envelope.chunk { None } else { open(key) };
                // No other device can open those, so they still count as unreadable.
                let is_astray = plain.is_none() && !envelope.chunk;
                if is_astray {
                    plain = self.key_of_other_genesis(journal, log)?.as_ref().and_then(open);
                }
                if let Some(plain) = plain
                    && let Some(mutation @ Mutation { context, name, .. }) =
                        Mutation::checked(&plain)
                {
                    is_readable = !is_astray;
                    let write = Write::new(place, fact, number, mutation);
                    indexing.has_hashes |= write.hashes().next().is_some();
                    indexing.tears.is_whole |= is_parted(&write, first, run);
                    if !indexing.tears.is_whole
                        && self.may_end_moved_value(journal, (context, name), &write)?
                    {
                        indexing.tears.writes.push(place);
                    }
                    indexing.writes.add(&mut self.env.rows, context, name, &write)?;
                    if indexing.changed.len() <= CHANGED_KEYS_MAX && !context.starts_with(RESERVED)
                    {
                        indexing.changed.push(Key::new(context, name));
                    }
                }
            }
            if !is_readable {
                // Its only key may be a stray one, until it can open the genesis.
                if journal.root.local.keys == 1 && journal.root.chain > 0 {
                    return Ok(false);
                }
                unreadable::add(&mut indexing.unreadable, place, 1);
            }
            indexing.opened.raise(place);
        }
        if indexing.writes.is_full() {
            self.merge_writes(journal, indexing)?;
        }
        Ok(true)
    }

    fn merge_writes(&mut self, journal: &mut Journal, indexing: &mut Indexing) -> Result<()> {
        indexing.writes.merge(&mut self.env.rows)?;
        if std::mem::take(&mut indexing.has_hashes) {
            self.begin_lists(journal)?;
        }
        self.note_tears(journal, std::mem::take(&mut indexing.tears))?;
        self.note_unreadable(journal, std::mem::take(&mut indexing.unreadable))?;
        journal.dirty |= journal.root.local.indexed.join(&indexing.opened);
        let changed = std::mem::take(&mut indexing.changed);
        if !changed.is_empty() && self.env.vault.record(journal.id)?.device.ready {
            self.env.emit(Event::Changed((changed.len() <= CHANGED_KEYS_MAX).then_some(changed)));
        }
        Ok(())
    }
}

impl Indexing {
    /// The first fact of `branch` that is still to be opened, once there is any key to try.
    fn next_in(&self, journal: &Journal, branch: usize) -> Option<Place> {
        let held = &journal.root.branches[branch];
        let seq = self.opened.get(branch).max(held.start) + 1;
        (seq <= held.tip.seq && journal.root.local.newest_key.is_some())
            .then_some(Place { branch, seq })
    }
}

impl Write {
    fn new(place: Place, fact: FactId, key_number: u64, mutation: Mutation<'_>) -> Self {
        let Mutation { value, saved_s, sitting, dismissed, original, origin, .. } = mutation;
        let bytes = value.bytes();
        let chunks = if let Value::Chunks { spans, .. } = value { spans } else { Vec::new() };
        Self {
            place,
            fact,
            key_number,
            bytes,
            chunks,
            saved_s,
            sitting,
            dismissed,
            original,
            origin,
        }
    }
}
