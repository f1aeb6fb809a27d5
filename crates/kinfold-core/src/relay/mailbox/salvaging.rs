//! What a relay of a cell keeps of a damaged mailbox: all that is signed, and its slip if that is sound.
//!
//! It may have the last copy of a confirmed save. So the journal starts empty, with all that is left as its
//! [tails](Journal::tails). Each row there is checked as a peer's would be, and comes back once the mailbox holds what it
//! follows from. No signature covers a body's place, so a scrap with any also waits for a haul to read them. The mailbox
//! counts as damaged all the same.
//!
//! That takes room. With none, the mailbox is *closed*: its rows stay as they are, and all work on it fails. That keeps a twin that
//! restarts from catching up. So it is dropped after all if both twins were well when it was closed, since they have all.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{PoisonError, RwLock};

use super::twinning::is_sound;
use super::{Mailbox, Replica};
use crate::chain::Beginning;
use crate::ids::decode;
use crate::journal::{Journal, Segment, Work};
use crate::relay::slip::Slip;
use crate::relay::{Bin, Certainty, Mailboxes, Remains, forgetting, objects};
use crate::rows::{RowKey, Rows, Table, unreadable};
use crate::statement::Statement;
use crate::{DiskError, Error, JournalId, Result, Row, Time};

/// The mailboxes that are closed. Each has the time of that, unless it may be a last copy and so waits for room.
#[derive(Default)]
pub(in crate::relay) struct Closed(RwLock<BTreeMap<JournalId, Option<u64>>>);

impl Closed {
    pub fn has(&self, id: JournalId) -> bool {
        self.0.read().unwrap_or_else(PoisonError::into_inner).contains_key(&id)
    }

    fn close(&self, id: JournalId, at_ms: Option<u64>) {
        self.0.write().unwrap_or_else(PoisonError::into_inner).insert(id, at_ms);
    }

    /// Whether the twins, which are known to be well [until then](Mailboxes::twins_well_until_ms), make it needless.
    fn is_spare(&self, id: JournalId, until_ms: Option<u64>) -> bool {
        let mut closed = self.0.write().unwrap_or_else(PoisonError::into_inner);
        let Some(at_ms) = closed.get_mut(&id) else { return false };
        // A twin that gets well later may have lost what only this copy has.
        *at_ms = at_ms.filter(|_| until_ms.is_some());
        at_ms.is_some() && *at_ms < until_ms
    }

    fn open(&self, id: JournalId) {
        self.0.write().unwrap_or_else(PoisonError::into_inner).remove(&id);
    }
}

impl Mailbox {
    /// Drops a mailbox that has lost rows, or in a cell only those. Its twins then refill it.
    pub fn forget_damaged(&mut self, relay: &Mailboxes, now: Time) -> Result<()> {
        // A placard's gaps are in memory, and another cell has all of a foreign mailbox.
        let may_go = relay.is_placard(self.id) || relay.is_foreign(self.id);
        let has_room = relay.has_room_to_salvage();
        if !has_room && !may_go {
            self.close(relay, now)?;
            if !relay.closed.is_spare(self.id, relay.twins_well_until_ms()) {
                return Ok(());
            }
        }
        relay.note_damage(self.id)?;
        relay.closed.open(self.id);
        if relay.is_alone() || !has_room {
            return self.forget(relay, now);
        }
        match relay.commits.watch(self.salvage(relay, now)) {
            Err(Error::Disk(DiskError::Damaged(_))) => self.forget(relay, now),
            result => result,
        }
    }

    /// Whether its refill must wait, since the disk has no room for what is left of it.
    pub fn awaits_room(&mut self, relay: &Mailboxes, now: Time) -> Result<bool> {
        Ok(!relay.has_room_to_salvage()
            && self.look(relay, now, |_, it| Ok(it.journal.tails().is_empty()))? != Some(true))
    }

    /// Meets any rot that a restart has kept from being salvaged.
    pub fn read_through(&mut self, relay: &Mailboxes, now: Time) -> Result<()> {
        let [first, last] = [&[][..], &[u8::MAX]].map(RowKey::from);
        self.look(relay, now, |_, it| it.rows.visit(&first, &last, &mut |_, _| true)).map(drop)
    }

    /// Takes back what follows from the facts that it holds. Its twins may lack that.
    pub(super) fn take_back_tail(
        &mut self,
        (journal, rows): (&mut Journal, &mut Rows),
        relay: &Mailboxes,
        now: Time,
    ) -> Result<()> {
        if forgetting::take_back_tail_while(journal, rows, &|| relay.has_room_to_salvage())? {
            self.await_commit();
            self.tell_all(now);
        }
        Ok(())
    }

    fn close(&mut self, relay: &Mailboxes, now: Time) -> Result<()> {
        if !relay.closed.has(self.id) {
            // Nothing says how the twins were when it met damage before, or before a restart.
            let is_first = relay.certainty_of(self.id) != Certainty::Damaged;
            relay.closed.close(self.id, is_first.then_some(now.monotonic_ms));
            self.unload(relay);
            self.twinning.forget_goods();
            relay.note_damage(self.id)?;
            self.have_all_compare();
        }
        Ok(())
    }

    fn salvage(&mut self, relay: &Mailboxes, now: Time) -> Result<()> {
        self.unload(relay);
        rebuild(self.id, relay.depot.salvage(Bin::Mailbox(self.id))?)?;
        self.twinning.forget_goods();
        relay.objects.note_salvaged(self.id);
        self.with(relay, |mailbox, Replica { journal, .. }| {
            journal.dirty = true;
            mailbox.tell_all(now);
            Ok(())
        })
    }
}

/// Takes back the commits that follow from those that are held, and the statements that need no fact. They are news,
/// since they may change who can read.
pub(super) fn take_back_commits(journal: &mut Journal, rows: &mut Rows) -> Result<()> {
    let (number, mut work, mut chain) = (journal.root.number, Work::UNLIMITED, None);
    while chain.replace(journal.root.chain) != chain {
        for tail in journal.tails() {
            journal.take_commits(rows, tail, || number, &mut work)?;
        }
    }
    for tail in journal.tails() {
        journal.take_statements(rows, tail, false, &mut work)?;
        journal.take_words(rows, tail)?;
    }
    Ok(())
}

/// It decodes each row that it leaves in a tail. One that failed only later would be salvaged again and again.
pub(in crate::relay) fn rebuild(id: JournalId, Remains { rows, scraps }: Remains) -> Result<()> {
    let rows = &mut Rows::new(rows);
    Slip::salvage(rows)?;
    keep_scraps(rows, scraps)?;
    let tails = prefixes(rows)?;
    if tails.is_empty() {
        return rows.commit();
    }
    let mut journal = Journal::with_tails(rows, id, tails.clone())?;
    objects::note_all_named(&journal, rows)?;
    take_back_commits(&mut journal, rows)?;
    for commits in tails.map(|tail| RowKey::new(tail, Table::Beginning)) {
        let mut are_readable = true;
        rows.visit(&commits, &commits.clone().end(), &mut |_, row| {
            are_readable = decode::<Beginning>(row).is_some();
            are_readable
        })?;
        are_readable.then_some(()).ok_or_else(unreadable)?;
    }
    forgetting::make_room_for_tail(&mut journal, rows)?;
    journal.commit_step(rows)
}

/// Puts them under the next prefix. Each run gets a branch to itself, where it holds up no other if it is garbled.
fn keep_scraps(rows: &mut Rows, scraps: Vec<Row>) -> Result<()> {
    let number = prefixes(rows)?.end;
    for (place, (key, row)) in scraps.into_iter().enumerate() {
        let (key, table) = (RowKey::from(&key[..]), |table| RowKey::new(number, table));
        let old = |table| RowKey::new(key.journal_number(), table);
        let is_in = |table| (old(table)..old(table).end()).contains(&key);
        let moved = |to| table(to).join(key.after(&old(to)));
        if is_in(Table::Segment) && decode(&row).is_some_and(|it: Segment| is_sound(&it.run)) {
            rows.put_bytes(&Journal::scrap_key(number, place), &row)?;
        } else if is_in(Table::Beginning) && decode::<Beginning>(&row).is_some() {
            rows.put_bytes(&moved(Table::Beginning), &row)?;
        } else if is_in(Table::Statement) && decode::<Statement>(&row).is_some() {
            rows.put_bytes(&moved(Table::Statement), &row)?;
        }
    }
    Ok(())
}

/// From the first prefix of a journal that has any rows, to the last.
fn prefixes(rows: &mut Rows) -> Result<Range<u64>> {
    let (mut first, mut end, last) = (None, 1, RowKey::from(&[u8::MAX][..]));
    while let Some((key, _)) = rows.first_bytes(&RowKey::journal(end), &last)? {
        (first, end) = (first.or(Some(key.journal_number())), key.journal_number() + 1);
    }
    Ok(first.unwrap_or(end)..end)
}
