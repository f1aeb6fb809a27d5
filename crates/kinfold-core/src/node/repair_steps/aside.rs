//! Taking back the runs in pages that could not be read for a while (R14).
//!
//! The store has gone on without those rows, so most are out of date. But a run is signed, and is as
//! good from there as from a peer or a backup. So runs are parked, and all other rows are left out.

use std::collections::BTreeMap;

use crate::ids::decode;
use crate::journal::Segment;
use crate::node::Node;
use crate::rows::{RowKey, Table};
use crate::{JournalId, Result};

impl Node {
    /// Tries the pages that the store has set aside, or gives them up if this phone lacks nothing.
    pub(in crate::node) fn retry_set_aside(&mut self) -> Result<()> {
        if self.env.check_not_moving().is_err()
            || self.env.vault.moving().is_frozen()
            || !self.env.rows.has_set_aside()?
        {
            return Ok(());
        }
        let lacking = self.journals_that_lack_facts()?;
        // The store may commit in the calls below, and must not do so without the vault's binding.
        self.commit()?;
        if lacking.is_empty() {
            self.env.rows.has_dropped = true;
            return self.env.rows.give_up_set_aside();
        }
        // By a journal and the prefix that it had: the prefix under which those runs are parked.
        let mut prefixes = BTreeMap::new();
        while let Some(rows) = self.env.rows.regain()? {
            for (key, value) in rows {
                let key = RowKey::from(&key[..]);
                let table = RowKey::new(key.journal_number(), Table::Segment);
                if (table.clone()..table.clone().end()).contains(&key)
                    && let Some(segment) = decode::<Segment>(&value)
                    && let Some(&id) = lacking.iter().find(|id| self.may_take_back(**id, &segment))
                {
                    let number = prefixes.entry((id, key.journal_number()));
                    let number = *number.or_insert_with(|| self.env.totals.allocate());
                    let row = RowKey::new(number, Table::Segment).bytes(key.after(&table));
                    self.env.rows.put_bytes(&row, &value)?;
                    self.env.park(id, number)?;
                }
            }
            self.commit()?;
        }
        for (id, _) in prefixes.into_keys() {
            self.with(id, |node, journal| node.env.renumber(journal))?;
            self.state.reader = Default::default();
        }
        self.resume_repairs()
    }

    /// Those in which it may lack a fact that it has saved, shown or vouched for.
    fn journals_that_lack_facts(&mut self) -> Result<Vec<JournalId>> {
        let mut lacking = Vec::new();
        for id in self.env.journals() {
            let record = self.env.vault.record(id)?;
            if record.is_deleted() || record.has_let_go() {
                continue;
            }
            let saves = Vec::from_iter(record.device.saves().copied());
            if record.is_behind()
                || record.is_stale()
                || !self.with(id, |node, it| it.not_held(&mut node.env.rows, &saves))?.is_empty()
            {
                lacking.push(id);
            }
        }
        Ok(lacking)
    }

    /// Whether a run is of journal `id`, and not one of this phone's own that the vault never knew (R13).
    fn may_take_back(&self, id: JournalId, Segment { run, index }: &Segment) -> bool {
        let Ok(record) = self.env.vault.record(id) else { return false };
        let tips = record.device.saves().filter(|tip| tip.log == run.log && !record.is_stale());
        tips.map(|tip| tip.seq).max().is_none_or(|last| run.first <= last)
            && run.is_well_formed()
            && run.ids(id) == index.ids
    }
}
