//! Deletes that were made before the device knew that its journal was full (R16).
//!
//! They wait in the main log behind saves that no holder has room for, and only they can make that
//! room. So each is made again in the spare log, where it replaces just the settled values that it
//! replaced before. A new key adopts all of its phone's pending saves with one base, so there even
//! the deletes in the old spare log wait.

use super::weight_bytes;
use crate::journal::{Cut, Journal, Place};
use crate::node::Owner;
use crate::node::env::stretches::Stretch;
use crate::node::owner::values::body::{Mutation, Value};
use crate::node::owner::values::writes::Write;
use crate::roster::Device;
use crate::rows::missing;
use crate::{Error, Key, Lane, LogId, Result, Scope};

/// A delete is looked at again this often, since the value that it replaces may have settled.
const LOOK_EVERY_S: u64 = 3600;

impl Owner<'_> {
    pub(in crate::node::owner) fn repeat_stuck_deletes(
        &mut self,
        journal: &mut Journal,
        device: &Device,
    ) -> Result<()> {
        let spare = self.own_log(journal, device, Lane::Main)?.spare();
        if !self.has_too_much(journal)?
            || self.writer(journal).is_err()
            || !self.may_write_in(journal, spare)?
            || !self.sees_newer_writes(journal)?
        {
            return Ok(());
        }
        self.seal(journal)?;
        let when = (self.env.steady_s() / LOOK_EVERY_S, device.number);
        let looked = std::mem::replace(
            &mut self.reader(journal).deletes_looked_at,
            (when, journal.whole_cut()),
        );
        let mut passed = journal.root.settled.clone();
        if looked.0 == when {
            passed.join(&looked.1);
        }
        match self.repeat_deletes_after(journal, spare, &passed) {
            Err(error @ Error::Disk(_)) => Err(error),
            // Those that do fit bring back room for the rest.
            _ => self.seal(journal),
        }
    }

    /// Whether holders cannot take all. Adopted saves count, though another device's base has made them orphans.
    fn has_too_much(&mut self, journal: &Journal) -> Result<bool> {
        if !journal.may_be_past_quota(&self.env.config.limits) {
            return Ok(false);
        }
        let mut adopted_bytes = 0;
        for head in self.adopted(journal)? {
            let tip = journal.find(&mut self.env.rows, &head)?;
            adopted_bytes += tip.map_or(0, |tip| journal.orphan_bytes(tip.branch));
        }
        Ok(journal.fill(&self.env.config.limits).with(adopted_bytes).is_overfilled())
    }

    fn repeat_deletes_after(
        &mut self,
        journal: &mut Journal,
        spare: LogId,
        passed: &Cut,
    ) -> Result<()> {
        let own = journal.branches().map(|(_, it)| it.tip).filter(|tip| tip.log.seat == spare.seat);
        let (spare_tips, tips): (Vec<_>, Vec<_>) = own.partition(|tip| tip.log == spare);
        let mut below = journal.find_held(&mut self.env.rows, &spare_tips)?.ancestors;
        let tips = tips.into_iter().filter(|tip| !tip.log.is_spare());
        let tips = self.adopted(journal)?.into_iter().chain(tips);
        for head in tips.filter(|tip| tip.log.lane == Lane::Main) {
            let tip = journal.find(&mut self.env.rows, &head)?.ok_or_else(missing)?;
            let start = journal.root.branches[tip.branch].start;
            for seq in passed.get(tip.branch).max(start) + 1..=tip.seq {
                self.repeat_delete(journal, Place { seq, ..tip }, spare, &mut below)?;
            }
        }
        Ok(())
    }

    /// Repeats the fact at `place`, if it is a delete that would free a value. `below` is what the
    /// next fact in `spare` descends from in any case.
    fn repeat_delete(
        &mut self,
        journal: &mut Journal,
        place: Place,
        spare: LogId,
        below: &mut Cut,
    ) -> Result<()> {
        let plain = self.plaintext(journal, place)?.unwrap_or_default();
        let Some(delete @ Mutation { value: Value::Deleted, .. }) = Mutation::decode(&plain) else {
            return Ok(());
        };
        let first = journal.head_at(&mut self.env.rows, place)?;
        if delete.is_bound() || self.awaits_moved_value(journal, &delete)? {
            return Ok(());
        }
        let Mutation { context, name, saved_s, dismissed, .. } = delete;
        let (key, mut seen) =
            (Key::new(context, name), journal.closure(&mut self.env.rows, place)?.ancestors);
        let newest = self.newest(journal, &key)?;
        let (mut values, _) = self.current(journal, &key, newest.clone(), Scope::Settled)?;
        let listed = Vec::from_iter(dismissed.iter().flatten().filter_map(Stretch::hash));
        let is_listed = |write: &Write| listed.contains(&write.head(journal));
        let was_seen = |write: &Write| seen.has(write.place) || is_listed(write);
        values.retain(|write| write.bytes.is_some() && was_seen(write));
        for write in &newest {
            let log = write.head(journal).log;
            if log.is_spare() && journal.epoch.has_device(log.seat) {
                let replaced = journal.closure(&mut self.env.rows, write.place)?.ancestors;
                values.retain(|value| !replaced.has(value.place) && !write.lists_hash(value.fact));
            }
            // It must not replace a write that the first delete never saw.
            if self.write_within(journal, &key, write, below)?.is_some_and(|it| !was_seen(&it)) {
                return Ok(());
            }
        }
        if values.is_empty() {
            return Ok(());
        }
        values.retain(|write| !is_listed(write));
        seen.meet(&journal.root.settled);
        let parents = values.iter().map(|write| self.head_above(journal, write, &seen));
        let mut parents = parents.collect::<Result<Vec<_>>>()?;
        // One in a spare log fits, so it is acknowledged with its repeat.
        parents.extend(first.log.is_spare().then_some(first));
        below.join(&journal.find_all(&mut self.env.rows, &parents)?.ok_or_else(missing)?.ancestors);
        let (saved_s, dismissed) =
            (saved_s.unwrap_or(self.env.now.wall_s), dismissed.unwrap_or_default());
        let plain =
            Mutation::encode(&key, Value::Deleted, self.env.imprint(saved_s), Some(&dismissed));
        let room = self.spare_room(journal, weight_bytes(journal, &plain))?;
        self.write_in(journal, spare, room, false, &plain, parents)?;
        self.env.shed_news(journal)
    }
}
