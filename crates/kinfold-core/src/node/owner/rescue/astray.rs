//! Saves that 0.6.0 made under the key of a genesis that never left the phone (R13).
//!
//! Guardians have acknowledged them, but no other device could ever open them. The phone keeps that
//! key until it has saved them again under the right one.

use std::cmp::Reverse;

use super::{chunks_of, well_formed};
use crate::crypto::DataKey;
use crate::journal::{Journal, Place};
use crate::node::Node;
use crate::node::owner::body::{Envelope, Value};
use crate::node::owner::read::gone;
use crate::node::owner::write::Lost;
use crate::proposal::Span;
use crate::rows::{RowKey, Table};
use crate::{JournalId, Key, Lane, Result};

impl Node {
    /// Saves again each such write that is still its key's last word.
    pub(super) fn save_astray(&mut self, journal: &mut Journal) -> Result<()> {
        let Some(key) = self.stored_key(journal, &astray_key(journal.id))? else { return Ok(()) };
        self.writer(journal)?;
        if !self.net.has_drained(journal.id) || !journal.root.local.waiting.is_empty() {
            return Ok(());
        }
        self.index(journal)?;
        // Only the founder can have had that genesis.
        let own = journal.branches().filter(|(_, branch)| branch.tip.log.seat == 0);
        let mut writes = Vec::new();
        for (tip, start) in Vec::from_iter(own.map(|(tip, branch)| (tip, branch.start))) {
            for place in (start + 1..=tip.seq).map(|seq| Place { seq, ..tip }) {
                if self.open_astray(journal, &key, place, false)?.is_some() {
                    let ancestors = journal.closure(&mut self.rows, place)?.ancestors;
                    writes.push((journal.count(&ancestors), place));
                }
            }
        }
        // The last first, whose copy then keeps the earlier writes of its key out.
        writes.sort_by_key(|(ancestors, _)| Reverse(*ancestors));
        for (_, place) in writes {
            self.save_one_astray(journal, &key, place)?;
        }
        self.rows.delete(&astray_key(journal.id))
    }

    fn save_one_astray(
        &mut self,
        journal: &mut Journal,
        key: &DataKey,
        place: Place,
    ) -> Result<()> {
        let plain = self.open_astray(journal, key, place, false)?.unwrap_or_default();
        let Some(write) = well_formed(&plain) else { return Ok(()) };
        let (name, mut spans) = (Key::new(write.context, write.name), Vec::new());
        let ancestors = journal.closure(&mut self.rows, place)?.ancestors;
        if !self.newest(journal, &name)?.iter().all(|other| ancestors.has(other.place)) {
            return Ok(());
        }
        if let Value::Chunks { bytes, .. } = write.value {
            self.check_value_fits(journal, bytes)?;
        }
        for seq in chunks_of(&write.value) {
            let chunk = self.open_astray(journal, key, Place { seq, ..place }, true)?;
            let chunk = chunk.ok_or_else(gone)?;
            let copy = self.write_fact(journal, Lane::Bulk, true, &chunk, Vec::new(), 0)?;
            Span::extend(&mut spans, copy.seq);
            self.announce(journal, None)?;
        }
        let (lane, value) = match write.value {
            Value::Chunks { bytes, .. } => (Lane::Bulk, Value::Chunks { bytes, spans }),
            value => (Lane::Main, value),
        };
        self.write_mutation(journal, &name, lane, value, Lost::Dismiss)?;
        self.seal(journal)
    }

    /// The plaintext at `place`, if it is under `key` and is a chunk or a write, as asked.
    fn open_astray(
        &mut self,
        journal: &Journal,
        key: &DataKey,
        place: Place,
        chunk: bool,
    ) -> Result<Option<Vec<u8>>> {
        let (body, log) =
            (journal.body(&mut self.rows, place)?, journal.root.branches[place.branch].tip.log);
        let parts = Envelope::split(body.bytes()).filter(|(envelope, _)| envelope.chunk == chunk);
        Ok(parts
            .and_then(|(envelope, cipher)| envelope.open(key, journal.id, log, place.seq, cipher)))
    }
}

/// The row that keeps that key.
pub(in crate::node) fn astray_key(id: JournalId) -> RowKey {
    RowKey::new(0, Table::Astray).bytes(&id.0)
}
