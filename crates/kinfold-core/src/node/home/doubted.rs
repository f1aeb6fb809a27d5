//! The other devices' pending facts that a device has got since it last heard the whole home (R1).
//!
//! It may have missed their author's removal, and a save on top would then settle a thief's writes.
//! So it shows them, but a save descends only from those of its own key.

use std::collections::BTreeMap;

use super::Home;
use crate::fact::Run;
use crate::journal::Journal;
use crate::rows::{Table, missing};
use crate::{Head, LogId, Result};

/// The first position of each log that came in this way.
type Doubted = BTreeMap<LogId, u64>;

impl Home {
    pub fn doubt_run(&mut self, journal: &Journal, run: &Run) -> Result<()> {
        let is_anothers = self.device(journal).is_some_and(|own| own.number != run.log.seat);
        // A successor's marks and checks go by what their authors had seen (R20).
        if !is_anothers || !journal.epoch.has_device(run.log.seat) || self.former().is_some() {
            return Ok(());
        }
        let row = journal.key(Table::Doubted);
        let mut doubted: Doubted = self.rows.get(&row)?.unwrap_or_default();
        if doubted.get(&run.log).is_some_and(|first| *first <= run.first) {
            return Ok(());
        }
        doubted.insert(run.log, run.first);
        self.rows.write_hearsay(|rows| rows.put(&row, &doubted))
    }

    pub fn end_doubt(&mut self, journal: &Journal) -> Result<()> {
        let row = journal.key(Table::Doubted);
        match self.rows.get::<Doubted>(&row)? {
            Some(_) => self.rows.write_hearsay(|rows| rows.delete(&row)),
            None => Ok(()),
        }
    }

    /// Lowers each of `heads` to the last fact of its branch that is not doubted. Returns whether any was.
    pub fn pass_over_doubted(&mut self, journal: &Journal, heads: &mut Vec<Head>) -> Result<bool> {
        let settled = &journal.root.settled;
        let own = self.device(journal).map(|it| it.number);
        let mut others = journal.live_branches().filter(|(_, it)| Some(it.tip.log.seat) != own);
        if others.all(|(tip, _)| settled.has(tip)) {
            return Ok(false);
        }
        let doubted: Doubted = self.rows.get(&journal.key(Table::Doubted))?.unwrap_or_default();
        let passed = Vec::from_iter(heads.extract_if(.., |it| doubted.contains_key(&it.log)));
        for head in &passed {
            let place = journal.find(&mut self.rows, head)?.ok_or_else(missing)?;
            let seq = doubted[&head.log].saturating_sub(1).max(settled.get(place.branch));
            if let Some(last) = journal.below(place, seq.min(place.seq)) {
                heads.push(journal.head_at(&mut self.rows, last)?);
            }
        }
        Ok(!passed.is_empty())
    }
}
