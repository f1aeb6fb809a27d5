//! The saves of seats that have left: which are still on their way, and which are orphans (R5).
//!
//! No guardian will acknowledge an orphan, so a recovery would not restore it. It stays until its
//! key is written again, and the owner chooses whether that keeps it or discards it.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use super::index::{RESERVED, check_key};
use super::parked::ParkedWrite;
use super::writes::Write;
use crate::journal::{Cut, Journal, Place};
use crate::limits::{CHANGED_KEYS_MAX, ORPHANS_COUNTED_MAX};
use crate::node::Owner;
use crate::node::env::record::{DeviceFields, advance};
use crate::rows::Table;
use crate::{Event, Head, Key, LogId, Orphan, PeerKey, Result, Scope};

impl Owner<'_> {
    /// Tells the app of the keys whose writes have become orphans or have stopped being so.
    pub(in crate::node::owner) fn note_orphaned(&mut self, journal: &Journal) -> Result<()> {
        let facts = self.orphaned_facts(journal)?.into_iter();
        let now = BTreeMap::from_iter(facts.map(|(branch, seqs)| (branch, *seqs.start())));
        let record = self.env.vault.record(journal.id)?;
        let (is_ready, is_news) = (record.device.ready, journal.epoch.removal >= record.chain);
        let before = self.reader(journal).orphaned.replace(now.clone());
        let Some(before) = before.or(is_news.then(BTreeMap::new)).filter(|_| is_ready) else {
            return Ok(());
        };
        let places = journal.branches().flat_map(|(tip, _)| {
            let [one, other] =
                [&before, &now].map(|it| it.get(&tip.branch).copied().unwrap_or(tip.seq + 1));
            (one.min(other)..one.max(other)).map(move |seq| Place { seq, ..tip })
        });
        let places = Vec::from_iter(places.take(CHANGED_KEYS_MAX + 1));
        if places.len() > CHANGED_KEYS_MAX {
            self.env.emit(Event::Changed(None));
            return Ok(());
        }
        let mut keys = Vec::new();
        for place in places {
            keys.extend(self.key_at(journal, place)?);
        }
        if !keys.is_empty() {
            self.env.emit(Event::Changed(Some(keys)));
        }
        Ok(())
    }

    /// The facts of this phone's earlier seats that its present seat has yet to settle or repeat.
    pub(in crate::node) fn carried_facts(&mut self, journal: &Journal) -> Result<u64> {
        let mut carried = Cut::default();
        for head in &self.env.vault.record(journal.id)?.device.written {
            if !journal.epoch.has_device(head.log.seat)
                && let Some(place) = journal.find(&mut self.env.rows, head)?
            {
                carried.raise(place);
            }
        }
        let facts = carried.places().map(|Place { branch, seq }| {
            seq.saturating_sub(
                journal.root.settled.get(branch).max(journal.root.branches[branch].start),
            )
        });
        Ok(if self.env.device(journal).is_some() { facts.sum() } else { 0 })
    }

    /// For each of its logs whose tip the data folder lacks, has the vault remember the last fact that
    /// it does hold. A new key adopts only what the phone knows to be its own, and a fact that comes
    /// after the seat has left may be a thief's.
    pub(in crate::node) fn remember_held_part(&mut self, journal: &Journal) -> Result<()> {
        let mut written = self.env.vault.record(journal.id)?.device.written.clone();
        for lost in journal.not_held(&mut self.env.rows, &written)? {
            if written.iter().any(|it| it.log == lost.log && it.seq > lost.seq) {
                written.retain(|it| *it != lost);
            }
            let branches = journal.branches().filter(|(_, it)| it.tip.log == lost.log);
            if let [(place, branch)] = Vec::from_iter(branches)[..]
                && place.seq < lost.seq
                && journal.epoch.has_device(lost.log.seat)
                && !journal.root.settled.has(place)
                && !written.contains(&branch.tip)
            {
                written.retain(|it| it.log != lost.log || it.seq > place.seq);
                written.push(branch.tip);
            }
        }
        self.env.vault.device_mut(journal.id)?.review_logs(written);
        Ok(())
    }

    /// Has the vault remember each of this phone's own logs in which an orphan stands. No peer need
    /// hold those, so their loss with the data folder would otherwise go unnoticed.
    pub(in crate::node::owner) fn remember_orphans(&mut self, journal: &Journal) -> Result<()> {
        let DeviceFields { written, orphaned, .. } = &*self.env.vault.record(journal.id)?.device;
        let mut tips = journal.not_held(&mut self.env.rows, orphaned)?;
        let known = Vec::from_iter(written.iter().chain(&tips).map(|head| head.log));
        let phone = PeerKey(self.env.vault.phone().public());
        for (branch, seqs) in self.orphaned_facts(journal)? {
            let tip = journal.root.branches[branch].tip;
            if !known.contains(&tip.log)
                && self.author(journal, tip.log.seat)?.0 == phone
                && (journal.root.local.indexed.get(branch) < tip.seq
                    || !self.orphans_in(journal, (branch, seqs), 0, 1)?.is_empty())
            {
                advance(&mut tips, &[tip]);
            }
        }
        tips.sort_unstable();
        if tips != self.env.vault.record(journal.id)?.device.orphaned {
            self.env.vault.device_mut(journal.id)?.find_orphans(tips);
        }
        self.store_without_orphans(journal)
    }

    /// How many orphans this phone holds, up to [`ORPHANS_COUNTED_MAX`]. A fact that it cannot open
    /// yet may be one, so it counts, unless the phone has been removed and will get no more keys.
    pub(in crate::node) fn count_orphans(&mut self, journal: &mut Journal) -> Result<u64> {
        if self.env.own_journal() != Some(journal.id)
            || (unsettled_of_the_departed(journal).is_empty()
                && self.keys_with_parked_orphans(journal, "", "")?.is_none())
        {
            return Ok(0);
        }
        self.index_waiting(journal)?;
        let mut count = self.find_orphans(journal, None, ORPHANS_COUNTED_MAX)?.len() as u64;
        if self.env.vault.record(journal.id)?.has_left() {
            return Ok(count);
        }
        for (branch, seqs) in self.orphaned_facts(journal)? {
            count += seqs.end() - journal.root.local.indexed.get(branch).max(seqs.start() - 1);
        }
        Ok(count.min(ORPHANS_COUNTED_MAX as u64))
    }

    /// Each branch of a seat that has left, with the positions in it that are not live.
    pub(in crate::node) fn orphaned_facts(
        &mut self,
        journal: &Journal,
    ) -> Result<Vec<(usize, RangeInclusive<u64>)>> {
        let mut facts = unsettled_of_the_departed(journal);
        if !facts.is_empty() {
            let live = self.live(journal)?;
            for (branch, seqs) in &mut facts {
                *seqs = (live.get(*branch) + 1).max(*seqs.start())..=*seqs.end();
            }
            facts.retain(|(_, seqs)| !seqs.is_empty());
        }
        Ok(facts)
    }

    /// The current writes of `key`, and its orphans, the latest first. Clocks decide only among
    /// those that no other is known to come after.
    pub(in crate::node) fn split_orphans(
        &mut self,
        journal: &Journal,
        key: &Key,
    ) -> Result<(Vec<Write>, Vec<Orphan>)> {
        self.rank_orphans(journal, key).map(|(current, orphans, _)| (current, orphans))
    }

    /// The same, and how many of those orphans no other is known to come after.
    pub(in crate::node) fn rank_orphans(
        &mut self,
        journal: &Journal,
        key: &Key,
    ) -> Result<(Vec<Write>, Vec<Orphan>, usize)> {
        check_key(&key.context, &key.name)?;
        self.check_all_opened(journal)?;
        let newest = self.newest(journal, key)?;
        let (current, held) = self.current(journal, key, newest, Scope::Latest)?;
        let parked = self.parked_orphans(journal, key, Some(Scope::Latest))?;
        let (mut orphans, mut replaced) = (Vec::new(), Vec::new());
        for write in held {
            if self.any_replaces(journal, &parked, (write.head(journal), write.stretch(journal)))? {
                replaced.push(write.head(journal));
            }
            orphans.push(self.orphan(
                journal,
                key.clone(),
                write.head(journal),
                write.bytes,
                write.saved_s,
            )?);
        }
        for ParkedWrite { save, bytes, saved_s, .. } in parked {
            orphans.push(self.orphan(journal, key.clone(), save, bytes, saved_s)?);
        }
        for orphan in &orphans {
            let mut same_phone = orphans.iter().filter(|it| it.device == orphan.device);
            let is_earlier = same_phone.any(|it| turn(it.save.log) > turn(orphan.save.log));
            replaced.extend(is_earlier.then_some(orphan.save));
        }
        orphans.sort_by_key(|it| (replaced.contains(&it.save), Reverse((it.saved_s, it.save))));
        let last = orphans.iter().filter(|it| !replaced.contains(&it.save)).count();
        Ok((current, orphans, last))
    }

    /// Up to `count` orphans that come `after` one: the held ones, and then the parked ones.
    pub(in crate::node) fn find_orphans(
        &mut self,
        journal: &Journal,
        after: Option<&Head>,
        count: usize,
    ) -> Result<Vec<Orphan>> {
        let place = after.map(|save| journal.find(&mut self.env.rows, save)).transpose()?.flatten();
        let (mut found, after_parked) = (Vec::new(), after.filter(|_| place.is_none()));
        for (branch, seqs) in
            self.orphaned_facts(journal)?.into_iter().filter(|_| after_parked.is_none())
        {
            let first = match place {
                Some(after) if after.branch > branch => continue,
                Some(after) if after.branch == branch => after.seq + 1,
                _ => 0,
            };
            for (key, write) in
                self.orphans_in(journal, (branch, seqs), first, count - found.len())?
            {
                found.push(self.orphan(
                    journal,
                    key,
                    write.head(journal),
                    write.bytes,
                    write.saved_s,
                )?);
            }
        }
        for (key, write) in self.find_parked_orphans(journal, after_parked, count - found.len())? {
            found.push(self.orphan(journal, key, write.save, write.bytes, write.saved_s)?);
        }
        Ok(found)
    }

    fn orphan(
        &mut self,
        journal: &Journal,
        key: Key,
        save: Head,
        bytes: Option<u64>,
        saved_s: Option<u64>,
    ) -> Result<Orphan> {
        let (device, device_name) = self.author(journal, save.log.seat)?;
        Ok(Orphan { key, save, bytes, device, device_name, saved_s })
    }

    /// How far the row says that each branch has no orphan.
    fn stored_without_orphans(&mut self, journal: &Journal) -> Result<Cut> {
        let row = self.env.rows.get::<(u64, Cut)>(&journal.key(Table::WithoutOrphans))?;
        Ok(row.filter(|(epoch, _)| *epoch == journal.epoch.number).unwrap_or_default().1)
    }

    /// Stores how far each branch has no orphan, so that no later wake opens those facts again.
    fn store_without_orphans(&mut self, journal: &Journal) -> Result<()> {
        let facts = self.orphaned_facts(journal)?;
        if facts.is_empty() {
            return Ok(());
        }
        for facts in facts {
            self.orphans_in(journal, facts, 0, 1)?;
        }
        let passed = self.without_orphans(journal).clone();
        if self.stored_without_orphans(journal)?.covers(&passed) {
            return Ok(());
        }
        self.env.rows.put(&journal.key(Table::WithoutOrphans), &(journal.epoch.number, passed))
    }

    /// Up to `count` orphans among the orphaned facts of one branch, from position `first` on.
    fn orphans_in(
        &mut self,
        journal: &Journal,
        (branch, seqs): (usize, RangeInclusive<u64>),
        first: u64,
        count: usize,
    ) -> Result<Vec<(Key, Write)>> {
        if self.without_orphans(journal).get(branch) == 0 {
            let stored = self.stored_without_orphans(journal)?;
            self.without_orphans(journal).join(&stored);
        }
        let passed = self.without_orphans(journal).get(branch);
        let (mut found, mut is_clear) = (Vec::new(), first == 0);
        for seq in first.max(passed + 1).max(*seqs.start())..=*seqs.end() {
            let place = Place { branch, seq };
            if found.len() >= count || !journal.root.local.indexed.has(place) {
                break;
            }
            let orphan = self.orphan_at(journal, place)?;
            is_clear &= orphan.is_none();
            if is_clear {
                self.without_orphans(journal).raise(place);
            }
            found.extend(orphan);
        }
        Ok(found)
    }

    /// The app's key that the fact at `place` writes, if any.
    pub(in crate::node) fn key_at(
        &mut self,
        journal: &Journal,
        place: Place,
    ) -> Result<Option<Key>> {
        Ok(self.any_key_at(journal, place)?.filter(|it| !it.context.starts_with(RESERVED)))
    }

    pub(in crate::node::owner) fn orphan_at(
        &mut self,
        journal: &Journal,
        place: Place,
    ) -> Result<Option<(Key, Write)>> {
        let Some(key) = self.key_at(journal, place)? else { return Ok(None) };
        let newest = self.newest(journal, &key)?;
        let (_, orphans) = self.current(journal, &key, newest, Scope::Latest)?;
        Ok(orphans.into_iter().find(|write| write.place == place).map(|write| (key, write)))
    }
}

/// The order in which one phone has used its logs. It uses both lanes of a stream at once.
pub(super) fn turn(log: LogId) -> (u32, u32) {
    (log.seat, log.device_stream())
}

/// Each branch of a seat that has left, with the positions in it that are not settled.
pub(in crate::node) fn unsettled_of_the_departed(
    journal: &Journal,
) -> Vec<(usize, RangeInclusive<u64>)> {
    let departed = journal.branches().filter(|(_, b)| !journal.epoch.has_device(b.tip.log.seat));
    let unsettled = departed.map(|(tip, branch)| {
        (tip.branch, journal.root.settled.get(tip.branch).max(branch.start) + 1..=tip.seq)
    });
    unsettled.filter(|(_, seqs)| !seqs.is_empty()).collect()
}
