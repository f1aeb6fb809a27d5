//! Finding the keys that a pass has nothing to do for, in steps that are saved (R20).
//!
//! A large identity's keys take longer to plan than a wake lasts. So a wake first **looks** through them, and keeps
//! a cut of the former journal: the successor accounts for each key whose writes are all within it. The pass that
//! a joiner owes, and the audits that follow, then plan only the keys that have been written beyond that cut.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::doubts::is_aside;
use super::{Copying, PAGE_KEYS, Pass, page_of_keys};
use crate::journal::{Cut, Journal, Place};
use crate::node::Owner;
use crate::node::owner::values::index::RESERVED;
use crate::rows::{RowKey, Rows, Table};
use crate::{Hash, Key, Result, Scope};

/// If more keys than this are beyond the cut, a pass plans all, which it holds only a page at a time.
const BEYOND_KEYS_MAX: usize = 8 * PAGE_KEYS;

#[derive(Serialize, Deserialize)]
struct Look {
    /// A digest of all that can take back what it has found: a repair, a commit, and what makes orphans.
    basis: Hash,
    /// A write of the last key that it has looked at.
    after: Option<Place>,
    is_whole: bool,
    /// It only falls.
    accounted: Cut,
    /// The successor's facts that account for those keys.
    relied: Cut,
}

impl Owner<'_> {
    /// Takes the look a step further, unless this flush has had its step. Says whether it is whole.
    pub(in crate::node) fn step_look(
        &mut self,
        former: &mut Journal,
        successor: &mut Journal,
    ) -> Result<bool> {
        let (basis, begun) = self.stored_look(former, successor)?;
        let is_whole = begun.as_ref().is_some_and(|it| it.is_whole);
        if is_whole || self.env.upkeep.unfinished.contains(&successor.id) {
            return Ok(is_whole);
        }
        self.open_former(former)?;
        let copied = self.copied_from(successor, former.id, Scope::Latest)?;
        let mut pass = self.begin_pass(former, successor, copied)?;
        let look = self.copying(former, successor, &mut pass, |copying| {
            let mut look = begun.unwrap_or_else(|| copying.begin_look(basis));
            copying.look_further(&mut look).map(|()| look)
        })?;
        let store = |rows: &mut Rows| rows.put(&row_of(successor), &look);
        match self.env.is_disk_full() {
            true => self.env.rows.with_next_commit(store)?,
            false if look.is_whole => self.env.rows.write_hearsay(store)?,
            false => store(&mut self.env.rows)?,
        }
        self.env.upkeep.unfinished.extend((!look.is_whole).then_some(successor.id));
        Ok(look.is_whole)
    }

    /// Has `pass` leave out the keys that a whole look has found to be accounted for.
    pub(in crate::node) fn narrow(
        &mut self,
        former: &Journal,
        successor: &Journal,
        pass: &mut Pass,
    ) -> Result<()> {
        let Some(look) = self.stored_look(former, successor)?.1.filter(|it| it.is_whole) else {
            return Ok(());
        };
        let mut reader = super::reader_of(former, self.env, &mut pass.reading);
        // No cut has the writes that are parked behind damage.
        if reader.parked_puts(former, None, 1)?.is_empty()
            && let Some(keys) = reader.keys_beyond(former, &look.accounted)?
        {
            pass.only = Some(keys);
            pass.relied.join(&look.relied);
        }
        Ok(())
    }

    /// The basis that a look has now, and the stored one if that has it.
    fn stored_look(
        &mut self,
        former: &Journal,
        successor: &Journal,
    ) -> Result<(Hash, Option<Look>)> {
        let stores = [former, successor].map(|it| (it.root.number, it.root.chain));
        let basis = Hash::of("kinfold 1 look", &(stores, self.live_and_departed(successor)?));
        let look = self.env.rows.get::<Look>(&row_of(successor))?;
        Ok((basis, look.filter(|it| it.basis == basis)))
    }

    /// How far the logs of the seats that have left are no orphans.
    pub(in crate::node) fn live_and_departed(&mut self, journal: &Journal) -> Result<Vec<Place>> {
        let live = self.live(journal)?;
        Ok(live.places().filter(|it| !journal.epoch.has_device(journal.seat_at(*it))).collect())
    }

    fn keys_beyond(&mut self, journal: &Journal, cut: &Cut) -> Result<Option<BTreeSet<Key>>> {
        let mut keys = BTreeSet::new();
        for Place { branch, seq: last } in journal.root.local.indexed.places() {
            for seq in cut.get(branch).max(journal.root.branches[branch].start) + 1..=last {
                keys.extend(self.any_key_at(journal, Place { branch, seq })?);
                if keys.len() > BEYOND_KEYS_MAX {
                    return Ok(None);
                }
            }
        }
        Ok(Some(keys))
    }
}

impl Copying<'_, '_> {
    fn begin_look(&self, basis: Hash) -> Look {
        let mut accounted = self.reach.covered.clone();
        accounted.meet(&self.former.root.settled);
        accounted.meet(&self.former.root.local.indexed);
        Look { basis, after: None, is_whole: false, accounted, relied: Cut::default() }
    }

    fn look_further(&mut self, look: &mut Look) -> Result<()> {
        // If a compaction has dropped that write, it starts again.
        let after =
            look.after.map(|at| self.read(|owner, it| owner.any_key_at(it, at))).transpose()?;
        let page =
            page_of_keys(self.former, &mut self.owner.env.rows, after.flatten().as_ref(), |_| {
                true
            })?;
        look.is_whole = page.len() < PAGE_KEYS;
        for (key, newest) in page {
            let places = || newest.iter().map(|it| it.place);
            look.after = places().next();
            if (is_aside(&key) || !key.context.starts_with(RESERVED))
                && places().all(|it| look.accounted.has(it))
                && !self.is_accounted_for(&key)?
                && let Some(last) = places().min_by_key(|it| look.accounted.get(it.branch) - it.seq)
            {
                let lowered = |it: Place| {
                    if it.branch == last.branch { Place { seq: last.seq - 1, ..it } } else { it }
                };
                look.accounted = look.accounted.places().map(lowered).collect();
            }
        }
        look.relied.join(&self.pass.relied);
        Ok(())
    }

    /// Whether a pass would neither write nor list anything for `key`.
    fn is_accounted_for(&mut self, key: &Key) -> Result<bool> {
        let plan = self.plan(key, Vec::new())?;
        let replaced = plan.verdict.replaced.iter().chain(&plan.verdict.deletes);
        if replaced.clone().next().is_some() {
            self.pass.relied.join(&self.pass.lists.saves);
        }
        Ok(!(plan.has_writes() || plan.passes_over)
            && (plan.doubted.is_empty() && plan.orphans.is_empty())
            && replaced.into_iter().all(|it| self.pass.lists.has_replaced(*it)))
    }
}

fn row_of(successor: &Journal) -> RowKey {
    successor.key(Table::Audited).number(1)
}
