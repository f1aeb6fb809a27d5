//! Which chunks a phone asks for on a metered link, and which facts it takes on a nearly full disk. [`crate::sync`]
//! has the sender's side.

use super::Net;
use crate::journal::Journal;
use crate::limits::HEADS_MAX;
use crate::node::Env;
use crate::sync::{Sender, lacks_a_copy};
use crate::wire::Chunks;
use crate::{Cause, Lane, LinkId, Phase, Result, Role};

/// Chunks leave this much of the disk free, or a sixteenth of it if their journal may use the reserve.
const FREE_BYTES_MIN: u64 = 4 << 20;
/// Other people's small facts leave this much, which is enough for a checkpoint of the store.
const OWN_BYTES_MIN: u64 = 3 << 19;

impl Net {
    /// Asks again for the facts that were turned away, once the disk has room for several.
    pub(in crate::node) fn use_new_room(&mut self, env: &mut Env) {
        let free_bytes = env.upkeep.free_bytes.unwrap_or(u64::MAX);
        let fitting =
            env.upkeep.await_room.extract_if(.., |(_, floor)| free_bytes >= floor / 8 * 9);
        fitting.for_each(|(id, _)| self.doubt_all(id));
    }

    /// A first copy of a journal would need nearly all of them, so it gets none. Nor does a guardian
    /// that has lost its copy, until an agreement waits for it.
    pub(super) fn chunks_to_ask(&mut self, env: &mut Env, journal: &Journal) -> Result<Chunks> {
        Ok(match self.metered {
            _ if !self.has_part(env, journal.id) => Chunks::OnlyCommits,
            false => Chunks::All,
            true => match self.is_counted_on(env, journal)? {
                true => Chunks::Ancestors,
                false if env.is_awaited_while_behind(journal)? => Chunks::All,
                false => Chunks::None,
            },
        })
    }

    /// How this phone stands to the chunks that the peer on `link` lacks.
    pub(super) fn as_sender(
        &mut self,
        env: &mut Env,
        journal: &Journal,
        link: LinkId,
    ) -> Result<Sender> {
        if self.metered && self.has_other_way(env, journal, link)? {
            Ok(Sender::Spared)
        } else {
            let is_wanted = self.metered && lacks_a_copy(journal, &mut env.rows)?;
            self.as_only_sender(env, journal, is_wanted)
        }
    }

    /// The same if no other mailbox may have them. It times pending saves only while any chunk `is_wanted`.
    pub(super) fn as_only_sender(
        &self,
        env: &mut Env,
        journal: &Journal,
        is_wanted: bool,
    ) -> Result<Sender> {
        if !self.metered {
            return Ok(Sender::Unmetered);
        }
        let is_overdue = is_wanted && env.time_pending_saves(journal)?;
        Ok(if is_overdue { Sender::Overdue } else { Sender::Metered })
    }

    /// Asks for what the last epoch's closings name, if either side's metered link has kept it back.
    /// Each peer is asked once in an epoch, and again when it has more.
    pub(super) fn fetch_closed(&mut self, env: &mut Env, journal: &Journal) -> Result<()> {
        if self.is_counted_on(env, journal)? {
            self.ask_for_chunks(journal, true);
        }
        Ok(())
    }

    /// The same for what a guardian has vouched for and lost, once an agreement waits for it.
    pub(in crate::node) fn fetch_vouched(
        &mut self,
        env: &mut Env,
        journal: &Journal,
    ) -> Result<()> {
        if self.metered && env.is_awaited_while_behind(journal)? {
            self.ask_for_chunks(journal, false);
        }
        Ok(())
    }

    fn ask_for_chunks(&mut self, journal: &Journal, wants_closed: bool) {
        let Some(topic) = self.topics.get_mut(&journal.id) else { return };
        for channel in
            topic.channels.iter_mut().filter(|it| !it.is_at_work() && it.theirs.is_some())
        {
            let mut lacking = topic.evidence.lacking.iter();
            let asked = Some((journal.epoch.number, channel.theirs));
            // A phone that is not metered would send all, so asking it for less would hold the rest back.
            let may_ask = self.metered || channel.is_mailbox();
            if lacking.any(|(head, holder, why)| {
                (*holder == channel.reader.peer && head.log.lane == Lane::Bulk)
                    && (may_ask || *why == Cause::Metered)
            }) && std::mem::replace(&mut channel.effort.closed, asked) != asked
            {
                channel.effort.wants_closed = wants_closed;
                channel.expect(0, false);
                self.stirred.insert(journal.id);
            }
        }
    }

    /// On a device: remembers which large values it has left unfetched, so that reads can say so
    /// after this wake too.
    pub(in crate::node) fn note_waiting_values(
        &mut self,
        env: &mut Env,
        journal: &mut Journal,
    ) -> Result<()> {
        let topic = self.topics.get(&journal.id);
        let lacks = topic.into_iter().flat_map(|topic| topic.evidence.lacks(self.metered));
        let new = lacks.filter(|(.., why)| *why == Cause::Metered).map(|(head, ..)| head);
        let is_drained = !self.metered && self.has_drained(journal.id);
        let known = new.chain(journal.root.local.waiting.iter().copied()).filter(|_| !is_drained);
        let mut heads = journal.not_held(&mut env.rows, &Vec::from_iter(known))?;
        heads.sort_unstable_by_key(|head| (head.log, std::cmp::Reverse(head.seq)));
        heads.dedup_by_key(|head| head.log);
        heads.truncate(HEADS_MAX);
        if heads != journal.root.local.waiting {
            (journal.root.local.waiting, journal.dirty) = (heads, true);
        }
        Ok(())
    }

    /// Whether this phone is a device, a guardian or a leaver that has had its first copy of the
    /// journal.
    fn is_counted_on(&self, env: &Env, journal: &Journal) -> Result<bool> {
        let Ok(record) = env.vault.record(journal.id) else { return Ok(false) };
        let mut leavers = journal.epoch.leavers.iter().filter(|_| !journal.root.leavers_free);
        Ok((record.role != Role::Friend && self.phase(env, journal)? == Phase::Active)
            || env.is_late_to_check(journal)
            || record.lacks_only_own_saves()
            || (!record.is_behind() && leavers.any(|seat| record.seats.contains(&seat.key))))
    }
}

/// Whether the phone lacks what it has vouched for, what closings name, or a base (R16).
pub(super) fn may_use_reserve(env: &Env, journal: &Journal) -> bool {
    journal.root.waiting > 0
        || journal.based() < journal.epoch.removal
        || env.vault.record(journal.id).is_ok_and(|record| record.is_behind())
}

/// What facts of `lane` must leave free on the disk, if it has less. Chunks leave room for everybody's small
/// facts, and those for the phone's own calls.
pub(super) fn unmet_floor_bytes(env: &Env, journal: &Journal, lane: Lane) -> Option<u64> {
    let floor_bytes = match (lane, may_use_reserve(env, journal)) {
        (Lane::Bulk, false) => FREE_BYTES_MIN,
        (Lane::Bulk, true) => FREE_BYTES_MIN / 16,
        (Lane::Main, false) if env.own_journal() != Some(journal.id) => OWN_BYTES_MIN,
        (Lane::Main, _) => 0,
    };
    (env.upkeep.free_bytes? < floor_bytes).then_some(floor_bytes)
}
