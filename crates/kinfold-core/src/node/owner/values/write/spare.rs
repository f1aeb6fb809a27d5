//! Deleting in a full journal (R16).
//!
//! Devices that save at the same time can together pass the quota by any amount, and what does not
//! fit then blocks its log. So these writes go in a spare log, for which holders keep room, and descend
//! only from what is settled.

use super::{Lost, Writing, weight_bytes};
use crate::journal::{Cut, Journal, Place, Room, Shares, Starter};
use crate::limits::LISTED_HASHES_MIN;
use crate::node::Owner;
use crate::node::env::stretches::{Spare, Stretch};
use crate::node::owner::values::body::{Mutation, Value};
use crate::node::owner::values::writes::Write;
use crate::{Head, Key, Lane, LogId, Result};

impl Owner<'_> {
    /// Saves all `writes` or none, which would otherwise name `parents`. Each is a key and a plain text.
    pub(super) fn write_beyond_quota(
        &mut self,
        journal: &mut Journal,
        writes: &[(&Key, Vec<u8>)],
        mut parents: Vec<Head>,
    ) -> Result<Vec<Head>> {
        let device = self.writer(journal)?;
        let main = self.own_log(journal, &device, Lane::Main)?;
        if self.state.unsigned.as_ref().is_none_or(|unsigned| unsigned.run.log != main.spare()) {
            self.seal(journal)?;
        }
        let bytes: u64 = writes.iter().map(|(_, plain)| weight_bytes(journal, plain)).sum();
        if self.may_write_in(journal, main.spare())? {
            let (mut settled, mut has_pending) = (Vec::new(), false);
            for (key, plain) in writes {
                let its = self.settled_parents(journal, key, main.spare(), plain)?;
                settled.extend(its.0);
                has_pending |= its.1;
            }
            // Only those end the large versions for which a list has no room.
            for head in parents.iter().filter(|it| it.log.lane == Lane::Bulk) {
                let place = journal.find(&mut self.env.rows, head)?;
                settled
                    .extend(place.is_some_and(|it| journal.root.settled.has(it)).then_some(head));
            }
            self.spare_room(journal, (1 + u64::from(has_pending)) * 2 * bytes)?;
            let saves = self.write_in_spare_room(journal, main.spare(), writes, settled)?;
            if !has_pending {
                return Ok(saves);
            }
            // The keys' pending writes are replaced by second writes, which wait behind them.
            self.seal(journal)?;
            parents.extend(saves.last());
        }
        self.spare_room(journal, bytes)?;
        self.write_in_spare_room(journal, main, writes, parents)
    }

    /// Several `writes` get a run of their own.
    fn write_in_spare_room(
        &mut self,
        journal: &mut Journal,
        log: LogId,
        writes: &[(&Key, Vec<u8>)],
        mut parents: Vec<Head>,
    ) -> Result<Vec<Head>> {
        let mut write = |owner: &mut Self, journal: &mut Journal, (_, plain): &(&Key, Vec<u8>)| {
            let room = owner.spare_room(journal, weight_bytes(journal, plain))?;
            owner.write_in(journal, log, room, false, plain, std::mem::take(&mut parents))
        };
        match writes {
            [only] => Ok(vec![write(self, journal, only)?]),
            _ => self.write_whole_run(journal, writes, write),
        }
    }

    /// Writes a fact that is no value of the owner's in `lane`. Past the quota it takes the room for deletes.
    pub(in crate::node::owner) fn write_even_if_full(
        &mut self,
        journal: &mut Journal,
        lane: Lane,
        plain: &[u8],
        parents: Vec<Head>,
    ) -> Result<Head> {
        let device = self.writer(journal)?;
        let room = self.check_room(journal, plain.len() as u64, 0);
        let room = room.or_else(|_| self.spare_room(journal, weight_bytes(journal, plain)))?;
        self.write_in(journal, self.own_log(journal, &device, lane)?, room, false, plain, parents)
    }

    /// Deletes `key` behind this device's last save in `lane`, and so never in the spare log.
    pub(in crate::node) fn delete_behind(
        &mut self,
        journal: &mut Journal,
        key: &Key,
        lane: Lane,
    ) -> Result<Head> {
        let (parents, dismissed) =
            self.prepare_write(journal, (key, Writing::Delete), lane, Lost::Keep, true)?;
        let imprint = self.env.imprint(self.env.now.wall_s);
        let plain = Mutation::encode(key, Value::Deleted, imprint, dismissed.as_ref());
        self.write_even_if_full(journal, lane, &plain, parents)
    }

    /// The spare log, if a delete with `parents` belongs there though it fits the quota: other devices
    /// may be using up the rest. One that follows a pending save stays behind that, in the main log.
    /// Below half of the quota, that risk is not worth another log.
    pub(super) fn spare_near_quota(
        &mut self,
        journal: &Journal,
        parents: &[Head],
    ) -> Result<Option<LogId>> {
        if !journal.fill(&self.env.config.limits).is_half_full() || self.state.unsigned.is_some() {
            return Ok(None);
        }
        let device = self.writer(journal)?;
        let spare = self.own_log(journal, &device, Lane::Main)?.spare();
        for head in parents.iter().filter(|head| head.log != spare) {
            if !journal
                .find(&mut self.env.rows, head)?
                .is_some_and(|it| journal.root.settled.has(it))
            {
                return Ok(None);
            }
        }
        Ok(self.may_write_in(journal, spare)?.then_some(spare))
    }

    pub(in crate::node::owner) fn spare_room(
        &self,
        journal: &Journal,
        weight_bytes: u64,
    ) -> Result<Room> {
        let room = journal.room_after_delete(Shares::of(&self.env.config.limits), weight_bytes);
        room.ok_or_else(|| self.fill(journal).refusal())
    }

    /// A seat's first fact must name what the phone wrote from the seat before, and a spare log cannot.
    pub(super) fn may_write_in(&mut self, journal: &Journal, spare: LogId) -> Result<bool> {
        let is_first = journal.branches().all(|(_, branch)| branch.tip.log.seat != spare.seat);
        Ok(journal.highest(spare) > 0
            || (journal.has_room_for_branch(&mut self.env.rows, spare.seat, Starter::Here)?
                && (!is_first || self.adopted(journal)?.is_empty())))
    }

    /// Settled heads that are above all settled writes of `key`, and whether it has others outside `spare`.
    /// Those that the write `plain` lists by hash or spares need neither.
    fn settled_parents(
        &mut self,
        journal: &Journal,
        key: &Key,
        spare: LogId,
        plain: &[u8],
    ) -> Result<(Vec<Head>, bool)> {
        let list = Mutation::decode(plain).and_then(|it| it.dismissed).unwrap_or_default();
        let is_listed = |write: &Write| {
            let head = write.head(journal);
            list.contains(&Stretch::by_hash(head))
                || Spare::all_in(&list).any(|it| it.value == head)
        };
        // A write in the spare log does not descend from its riders.
        let may_have_riders = list.iter().filter_map(Stretch::hash).count() >= LISTED_HASHES_MIN;
        let (mut heads, mut has_pending) = (Vec::new(), false);
        for newest in self.newest(journal, key)? {
            has_pending |= !journal.root.settled.has(newest.place)
                && newest.head(journal).log != spare
                && (may_have_riders || !is_listed(&newest));
            let Some(write) = self.settled_write(journal, key, &newest)? else { continue };
            if !is_listed(&write) {
                heads.push(self.head_above(journal, &write, &journal.root.settled)?);
            }
        }
        Ok((heads, has_pending))
    }

    /// A head in `cut` that is above `write`. With the whole of a main lane named, the next deletes
    /// can share this one's run.
    pub(super) fn head_above(
        &mut self,
        journal: &Journal,
        write: &Write,
        cut: &Cut,
    ) -> Result<Head> {
        if write.head(journal).log.lane == Lane::Bulk {
            return self.end_of_batch(journal, write.place);
        }
        journal
            .head_at(&mut self.env.rows, Place { seq: cut.get(write.place.branch), ..write.place })
    }
}
