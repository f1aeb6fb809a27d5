//! Copying a mailbox's rows, which checks no signature and keeps what it has let go of.
//!
//! They gather under a prefix of their own, where nothing reads them, until one commit makes them the journal.

use super::{Import, Record, later, no_room, settle};
use crate::clock::Clock;
use crate::journal::{Journal, Kept, STEP_BYTES};
use crate::relay::forgetting::TAILS_MAX;
use crate::relay::mailbox::Replica;
use crate::relay::refill::Gaps;
use crate::rows::{RowKey, Rows, Table};
use crate::wire::Gap;
use crate::{Error, PeerKey, Result};

/// A mailbox takes the next prefix each time that it starts again. Each copy has room for this many.
const PREFIXES: u64 = 1 << 15;

/// The tables under number 0 that a copy takes as they are. The gaps, for one, hold only for the relay that has them.
const COPIED: [Table; 7] = [
    Table::Root,
    Table::Forgotten,
    Table::Idle,
    Table::QuorumWaits,
    Table::NeededChunks,
    Table::SaidSettled,
    Table::Arrivals,
];

impl Import<'_> {
    /// It copies if the service has no mailbox, or lacks facts that this one has let go: the later ones
    /// could not be merged then. What the service holds is taken into the copy. Says whether it has copied.
    pub(super) fn copy(&mut self) -> Result<bool> {
        let (service, id, key, now) = (self.service, self.journal.id, self.from.key, self.now);
        let let_go = self.journal.heads(&mut self.rows, &self.journal.root.pruned)?;
        let prefix = service.step(id, now, |_, replica| {
            let prefix = drop_unfinished(replica, key)?;
            let Replica { journal, rows, .. } = replica;
            let copies = journal.root.chain == 0
                || (journal.root.annex.tail.is_none()
                    && !journal.not_held(rows, &let_go)?.is_empty());
            copies.then(|| rows.put(&steps_row(key), &0u64).map(|()| prefix)).transpose()
        })?;
        let Some(prefix) = prefix else { return Ok(false) };
        let steps = self.copy_rows(prefix);
        if let Err(Error::Refused(_)) = steps {
            service.step(id, now, |_, replica| drop_unfinished(replica, key))?;
        }
        self.adopt(prefix, steps? + 1)
    }

    /// Returns how many steps that took. It refuses as soon as the rest does not fit.
    fn copy_rows(&mut self, prefix: u64) -> Result<u64> {
        let (service, id, key, now) = (self.service, self.journal.id, self.from.key, self.now);
        let mut left_bytes = self.journal.total_bytes();
        let (numbers, mut steps) = (self.journal.tails().start..=self.journal.root.number, 0);
        for (old, new) in numbers.zip(prefix..) {
            let (start, end) = (RowKey::journal(old), RowKey::journal(old + 1));
            let mut from = start.clone();
            while let page = page(&mut self.rows, &from, &end)?
                && let Some((last, _)) = page.last()
            {
                (from, steps) = (last.clone().next(), steps + 1);
                let page_bytes = page.iter().map(|(_, row)| row.len() as u64).sum();
                service.step(id, now, |mailbox, Replica { rows, .. }| {
                    count_step(rows, key, steps)?;
                    if service.quota().total_room_bytes(rows) < left_bytes.max(page_bytes) {
                        return Err(no_room());
                    }
                    mailbox.take_room(page_bytes);
                    let moved = |key: &RowKey| RowKey::journal(new).bytes(key.after(&start));
                    page.iter().try_for_each(|(key, row)| rows.put_bytes(&moved(key), row))?;
                    rows.take_growth(new);
                    Ok(())
                })?;
                left_bytes = left_bytes.saturating_sub(page_bytes);
            }
        }
        Ok(steps)
    }

    fn adopt(&mut self, prefix: u64, steps: u64) -> Result<bool> {
        let (service, id, key, now) = (self.service, self.journal.id, self.from.key, self.now);
        let mut root = Journal::load(&mut self.rows, id)?;
        let number = prefix + root.tails().count() as u64;
        (root.root.number, root.root.annex.tail) = (number, root.root.annex.tail.and(Some(prefix)));
        root.dirty = true;
        root.save(&mut self.rows)?;
        let mut own_rows = Vec::new();
        for table in COPIED.map(|table| RowKey::new(0, table)) {
            self.rows.visit(&table, &table.clone().end(), &mut |key, row| {
                own_rows.push((RowKey::from(key), row.to_vec()));
                true
            })?;
        }
        let mut would_lose = false;
        let adopted = service.step(id, now, |mailbox, replica| {
            if would_lose {
                return drop_unfinished(replica, key).map(|_| false);
            }
            let Replica { journal, rows, .. } = replica;
            count_step(rows, key, steps).and_then(|()| rows.delete(&steps_row(key)))?;
            own_rows.iter().try_for_each(|(key, row)| rows.put_bytes(key, row))?;
            let held = std::mem::replace(journal, Journal::load(rows, id)?);
            if held.root.chain == 0 {
                let read = mailbox.as_read()?;
                let mut gaps = Gaps::begin_copy(rows, service, read, &self.gaps, now)?;
                if self.from.was_imported || service.depot.has_replaced_another(read.1) {
                    gaps.begin(rows, Gap::Lost, now)?;
                }
                Record { awaits_since: Some(Clock::start(now)), ..Record::default() }.save(rows)?;
            } else {
                held.drop_forgotten_rows(rows)?;
                journal.replay(rows, held.root.number, || number, Kept::ALL)?;
                let lacks =
                    !journal.epoch.has_ended() && !journal.not_held(rows, &held.tips())?.is_empty();
                would_lose =
                    lacks || journal.root.chain < held.root.chain || held.root.annex.tail.is_some();
            }
            match would_lose {
                true => Err(later("the copy lacks what the service holds")),
                false => settle(mailbox, journal, rows).map(|()| true),
            }
        })?;
        self.take_pass().map(|()| adopted)
    }
}

/// Drops what a copy from this relay has left, and returns the prefix for the next.
pub(super) fn drop_unfinished(
    Replica { journal, rows, .. }: &mut Replica,
    from: PeerKey,
) -> Result<u64> {
    let [a, b, c, ..] = from.0;
    let first = 2 * (1 + u64::from(u32::from_le_bytes([a, b, c >> 2, 0])));
    let prefix = PREFIXES * if journal.root.number / PREFIXES == first { first + 1 } else { first };
    if rows.get::<u64>(&steps_row(from))?.is_some() {
        rows.delete(&steps_row(from))?;
        (prefix..=prefix + TAILS_MAX).try_for_each(|number| rows.drop_journal(number))?;
    }
    Ok(prefix)
}

/// Fails unless all earlier steps are there: the mailbox may have been forgotten or put back.
fn count_step(rows: &mut Rows, from: PeerKey, steps: u64) -> Result<()> {
    match rows.get::<u64>(&steps_row(from))? {
        Some(done) if done + 1 >= steps => rows.put(&steps_row(from), &steps),
        _ => Err(later("the service has lost part of the copy")),
    }
}

fn page(rows: &mut Rows, from: &RowKey, to: &RowKey) -> Result<Vec<(RowKey, Vec<u8>)>> {
    let (mut page, mut bytes) = (Vec::new(), 0);
    rows.visit(from, to, &mut |key, row| {
        page.push((key.into(), row.into()));
        bytes += row.len() as u64;
        bytes < STEP_BYTES
    })?;
    Ok(page)
}

fn steps_row(from: PeerKey) -> RowKey {
    RowKey::new(0, Table::ImportSteps).bytes(&from.0)
}
