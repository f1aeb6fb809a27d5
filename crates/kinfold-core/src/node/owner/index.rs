//! A device's index from keys to the facts that wrote them, and the reducer over it (R5).
//!
//! A write replaces exactly the writes of its key that are its ancestors. The index does not
//! change when facts settle: a read picks, in each branch, the last write that its scope includes.

use super::body::{Envelope, Mutation, Value};
use super::writes::{Keys, NewWrites, Write, visit_older};
use crate::ids::decode;
use crate::journal::{Cut, Journal, Place};
use crate::limits::{
    CHANGED_KEYS_MAX, HISTORY_VERSIONS_MAX, INDEX_WAITING_FACTS_MAX, KEY_BYTES_MAX, NAME_BYTES_MAX,
};
use crate::node::Node;
use crate::{Error, Event, FactId, Head, Key, Lane, Result, SaveState, Scope, Version};

impl Node {
    /// Adds the new facts to the index, unless more are on their way and the batch is not full.
    pub(in crate::node) fn index_in_batches(&mut self, journal: &mut Journal) -> Result<()> {
        let waiting = journal.fact_count() - journal.count(&journal.root.local.indexed);
        self.index_waits =
            waiting < INDEX_WAITING_FACTS_MAX && self.net.expects(journal, Lane::Main);
        if self.index_waits { Ok(()) } else { self.index(journal) }
    }

    /// Indexes the facts that wait for their batch to fill. Reads and saves need them at once.
    pub(super) fn index_waiting(&mut self, journal: &mut Journal) -> Result<()> {
        if self.index_waits { self.index(journal) } else { Ok(()) }
    }

    /// Adds the new facts to the index. A branch waits at a fact whose key is still to come.
    pub(super) fn index(&mut self, journal: &mut Journal) -> Result<()> {
        self.index_waits = false;
        let (mut changed, mut writes) = (Vec::new(), NewWrites::new(journal));
        'branches: for branch in 0..journal.root.branches.len() {
            let (tip, start) =
                (journal.root.branches[branch].tip, journal.root.branches[branch].start);
            while let seq = journal.root.local.indexed.get(branch).max(start) + 1
                && seq <= tip.seq
                && journal.root.local.newest_key.is_some()
            {
                let left =
                    journal.tenure(&mut self.rows, tip.log.seat)?.and_then(|tenure| tenure.left);
                let segment = journal.run_from(&mut self.rows, Place { branch, seq })?;
                for ((seq, body), fact) in (seq..).zip(&segment.run.bodies).zip(segment.index.ids) {
                    let place = Place { branch, seq };
                    // A removed device never had the keys from after it left, so such a fact is junk.
                    let opens = |(envelope, _): &(Envelope, _)| {
                        left.is_none_or(|left| envelope.key_number <= left)
                    };
                    if let Some((envelope, cipher)) = Envelope::split(body.bytes()).filter(opens) {
                        let Some(key) = self.data_key(journal, envelope.key_number)? else {
                            continue 'branches;
                        };
                        if !envelope.chunk
                            && let Some(plain) =
                                envelope.open(&key, journal.id, tip.log, seq, cipher)
                            && let Some(Mutation { context, name, value }) = decode(&plain)
                            && check_key(context, name).is_ok()
                            && value.is_well_formed()
                        {
                            let write = Write::new(place, fact, envelope.key_number, value);
                            writes.add(&mut self.rows, context, name, &write)?;
                            if changed.len() <= CHANGED_KEYS_MAX && !context.starts_with(RESERVED) {
                                changed.push(Key::new(context, name));
                            }
                        }
                    }
                    journal.dirty |= journal.root.local.indexed.raise(place);
                }
            }
        }
        writes.finish(&mut self.rows)?;
        if !changed.is_empty() && self.keeper.record(journal.id)?.device.ready {
            self.emit(Event::Changed((changed.len() <= CHANGED_KEYS_MAX).then_some(changed)));
        }
        Ok(())
    }

    /// The last write of `key` in each branch.
    pub(super) fn newest(&mut self, journal: &Journal, key: &Key) -> Result<Vec<Write>> {
        Keys::at(journal, &key.context, &key.name).newest(&mut self.rows)
    }

    /// The last settled write of `key` in the branch of `newest`.
    pub(super) fn settled_write(
        &mut self,
        journal: &Journal,
        key: &Key,
        newest: &Write,
    ) -> Result<Option<Write>> {
        let Place { branch, seq } = newest.place;
        let settled = journal.root.settled.get(branch);
        if seq <= settled {
            return Ok(Some(newest.clone()));
        }
        let mut found = None;
        visit_older(journal, &mut self.rows, key, Place { branch, seq: settled }, |write| {
            found = Some(write);
            false
        })?;
        Ok(found)
    }

    /// The values of `key` in `scope`, given its [`newest`](Self::newest) writes.
    pub(super) fn reduce(
        &mut self,
        journal: &Journal,
        key: &Key,
        newest: Vec<Write>,
        scope: Scope,
    ) -> Result<Vec<Version>> {
        let shown = match scope {
            Scope::History => self.history(journal, key, newest)?,
            Scope::Latest | Scope::Settled => self.current(journal, key, newest, scope)?,
        };
        let versions = shown.into_iter().filter_map(|write| {
            let log = journal.root.branches[write.place.branch].tip.log;
            let save = Head { log, seq: write.place.seq, fact: write.fact };
            Some(Version { save, bytes: write.bytes?, state: save_state(journal, write.place) })
        });
        Ok(versions.collect())
    }

    fn current(
        &mut self,
        journal: &Journal,
        key: &Key,
        newest: Vec<Write>,
        scope: Scope,
    ) -> Result<Vec<Write>> {
        let (mut writes, mut orphans) = (Vec::new(), Vec::new());
        for write in newest {
            let seat = journal.root.branches[write.place.branch].tip.log.seat;
            let left = journal.tenure(&mut self.rows, seat)?.and_then(|tenure| tenure.left);
            if journal.root.settled.has(write.place) || (scope == Scope::Latest && left.is_none()) {
                writes.push(write);
            } else {
                writes.extend(self.settled_write(journal, key, &write)?);
                orphans.extend(left.filter(|_| scope == Scope::Latest).map(|left| (left, write)));
            }
        }
        // An orphan comes last, until a device that knew of the removal writes the key.
        orphans.retain(|(left, _)| writes.iter().all(|write| write.key_number <= *left));
        let (current, _) = self.rank(journal, writes)?;
        Ok(current.into_iter().chain(orphans.into_iter().map(|(_, write)| write)).collect())
    }

    fn history(&mut self, journal: &Journal, key: &Key, newest: Vec<Write>) -> Result<Vec<Write>> {
        let mut writes = newest.clone();
        for Write { place, .. } in newest {
            let most = writes.len() + HISTORY_VERSIONS_MAX;
            visit_older(journal, &mut self.rows, key, place, |write| {
                writes.push(write);
                writes.len() < most
            })?;
        }
        writes.retain(|write| write.bytes.is_some());
        let mut held = Vec::new();
        for (_, write) in self.ordered(journal, writes)?.into_iter().take(HISTORY_VERSIONS_MAX) {
            if journal.root.compacted.is_empty() || self.plaintext(journal, write.place)?.is_some()
            {
                held.push(write);
            }
        }
        Ok(held)
    }

    /// Each write with its ancestors, by how many those are and then by hash, most first.
    fn ordered(&mut self, journal: &Journal, writes: Vec<Write>) -> Result<Vec<(Cut, Write)>> {
        let mut ordered = Vec::new();
        for write in writes {
            ordered.push((journal.closure(&mut self.rows, write.place)?.ancestors, write));
        }
        ordered.sort_by_key(|(cut, write)| std::cmp::Reverse((journal.count(cut), write.fact)));
        Ok(ordered)
    }

    /// Splits writes of one key into the current and the replaced, each in order.
    pub(super) fn rank(
        &mut self,
        journal: &Journal,
        writes: Vec<Write>,
    ) -> Result<(Vec<Write>, Vec<Write>)> {
        if writes.len() < 2 {
            return Ok((writes, Vec::new()));
        }
        let ranked = self.ordered(journal, writes)?;
        let replaced = |write: &Write| {
            ranked.iter().any(|(cut, by)| by.place != write.place && cut.has(write.place))
        };
        Ok(ranked.iter().map(|(_, write)| write.clone()).partition(|write| !replaced(write)))
    }
}

impl Write {
    fn new(place: Place, fact: FactId, key_number: u64, value: Value<'_>) -> Self {
        let (bytes, chunks) = match value {
            Value::Deleted => (None, Vec::new()),
            Value::Whole(bytes) => (Some(bytes.len() as u64), Vec::new()),
            Value::Chunks { bytes, spans } => (Some(bytes), spans),
        };
        Self { place, fact, key_number, bytes, chunks }
    }
}

/// Contexts that start with this are the library's own.
pub(super) const RESERVED: &str = "kinfold:";

pub(super) fn check_key(context: &str, name: &str) -> Result<()> {
    let why = if name.is_empty() || name.len() > KEY_BYTES_MAX {
        format!("a key's name must have 1 to {KEY_BYTES_MAX} bytes, and this has {}", name.len())
    } else if context.len() > NAME_BYTES_MAX || context.contains('\0') {
        format!("a context may have at most {NAME_BYTES_MAX} bytes, and no NUL")
    } else {
        return Ok(());
    };
    Err(Error::Invalid(why))
}

/// How safe the fact at `place` is.
pub(super) fn save_state(journal: &Journal, place: Place) -> SaveState {
    if journal.root.settled.has(place) {
        SaveState::Acknowledged
    } else if journal.epoch.has_device(journal.root.branches[place.branch].tip.log.seat) {
        SaveState::Pending
    } else {
        SaveState::Orphaned
    }
}
