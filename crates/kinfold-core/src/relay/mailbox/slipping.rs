//! What a mailbox of a cell notes in its slip, and what it tells phones from that.
//!
//! Each change waits for a round, as goods do. A lone relay keeps the same things in `refill.rs`.

use super::{Caller, Mailbox, Replica};
use crate::journal::Journal;
use crate::layout::Site;
use crate::relay::Mailboxes;
use crate::relay::absence::Listing;
use crate::relay::inbox::Prompt;
use crate::relay::slip::{Author, Counts, Listed, Slip, is_recent};
use crate::rows::Rows;
use crate::sync::Access;
use crate::wire::{DeviceUse, Gap, Message, OpenGaps, Stamp, Witness};
use crate::{JournalId, Result, Time};

/// One relay of a cell, at one time.
#[derive(Clone, Copy)]
pub(super) struct InCell<'a> {
    pub relay: &'a Mailboxes,
    pub now: Time,
    site: Site,
}

impl<'a> InCell<'a> {
    pub fn of(relay: &'a Mailboxes, now: Time) -> Option<Self> {
        relay.membership().map(|membership| Self { relay, now, site: membership.site })
    }

    pub fn author(self) -> Author {
        Author { site: self.site, wall_s: self.now.wall_s }
    }

    fn generation_of(self, id: JournalId) -> u64 {
        self.relay.membership().map_or(0, |it| it.layout.generation_of(&id.0))
    }

    fn write_offs_of(self, id: JournalId) -> Counts {
        self.relay.twins.as_ref().map(|it| it.write_offs.of(id)).unwrap_or_default()
    }

    fn found_new(self, id: JournalId, slip: &mut Slip) {
        slip.gaps.outdate(self.write_offs_of(id));
        slip.gaps.found(self.generation_of(id));
    }

    /// The slip under the present layout. A new generation or a write-off opens its gap without a write.
    pub(super) fn slip(self, id: JournalId, rows: &mut Rows) -> Result<Slip> {
        let mut slip = Slip::load(rows)?;
        slip.gaps.enter(self.generation_of(id));
        slip.gaps.heed(self.write_offs_of(id));
        Ok(slip)
    }

    /// Takes account of the relay's lists that are newer than the slip's.
    fn follow_lists(self, id: JournalId, slip: &mut Slip) {
        let before = slip.listed.as_ref();
        let kept = before.map_or(0, |it| it.placing.version);
        // An import may yet bring the list that the old relay has taken into account.
        if self.relay.listing_number() <= kept || (before.is_none() && self.relay.awaits_imports())
        {
            return;
        }
        let listing = self.relay.listing(id, (kept, before.map(|it| &it.placing)));
        let Some(listing) = listing else { return };
        let was_away =
            before.is_some_and(|it| it.has_moved) || listing.had_moved || listing.has_missed_first;
        if was_away && !listing.has_moved {
            slip.gaps.open(Gap::Lost, self.author());
        } else if listing.has_lost_one {
            // Saves may have gone only through a mailbox that is no longer among the journal's.
            slip.gaps.open(Gap::Missed, self.author());
        }
        slip.listed = listed(listing);
    }

    fn to_tell(self, slip: &Slip, rows: &mut Rows) -> Result<OpenGaps> {
        let worst = slip.worst_gap();
        let is_recent = match worst {
            None | Some(Gap::Moved) => true,
            Some(_) => is_recent(rows, slip.gaps.opened(), self.now)?,
        };
        let device = slip.device.unwrap_or(DeviceUse::Absent);
        Ok(OpenGaps { worst, recent: worst.filter(|_| is_recent), device, is_alias: false })
    }
}

impl Mailbox {
    /// Call it when a phone has given the genesis.
    pub(super) fn found_in_cell(
        &mut self,
        rows: &mut Rows,
        (cell, caller): (InCell, &Caller),
    ) -> Result<()> {
        let (id, is_old, is_doubted) = (self.id, self.is_old, caller.is_doubted(self.id));
        let pass = self.pass.as_deref().copied().filter(|it| cell.relay.passes.is_operators(it));
        let listed = cell.relay.listing(id, (0, None)).and_then(listed);
        let found = |slip: &mut Slip| {
            let device = (!is_old).then_some(DeviceUse::Seen);
            slip.merge(Slip::of_founding(device, listed, pass).with_lapse_of(slip));
            match is_old {
                // It is lost for want of a founding, unless the twin that is away brings the first one.
                true if is_doubted => {}
                true => slip.gaps.open(Gap::Lost, cell.author()),
                false => cell.found_new(id, slip),
            }
        };
        let slip = self.change_slip(rows, cell, found)?;
        if is_old { self.tell_of_slip(&slip, rows, cell) } else { Ok(()) }
    }

    /// Tells the caller how far the mailbox's word counts. The stamp that it has `seen` proves nothing, since
    /// each twin has a history of its own.
    pub(super) fn show_slip(
        &mut self,
        (journal, rows): (&Journal, &mut Rows),
        (cell, caller): (InCell, &mut Caller),
        seen: Option<Stamp>,
    ) -> Result<()> {
        let (id, peer) = (self.id, caller.session.peer);
        let is_member = self.listener(journal, rows, caller)?.reader.access == Access::Full;
        is_member.then(|| self.note_use(rows, cell)).transpose()?;
        let is_awaited = is_member && journal.has_waiting_request(rows)?;
        let slip = self.change_and_tell(rows, cell, |slip| {
            cell.follow_lists(id, slip);
            if is_member && journal.epoch.devices.iter().any(|it| it.seat.phone() == peer) {
                slip.device = Some(DeviceUse::Seen);
            }
            if is_awaited {
                slip.breaks.attend(cell.author(), cell.relay.spells(cell.now));
            }
        })?;
        self.listener(journal, rows, caller)?.openings = Some(slip.gaps.opened());
        if is_member && seen != Some(slip.stamp()) {
            caller.session.send(id, &Message::Stamp(slip.stamp()));
        }
        self.send_gaps(caller, cell.to_tell(&slip, rows)?);
        // After the stamp, so that the time until the next answer does not count either.
        if is_awaited && caller.is_doubted(id) {
            self.change_slip(rows, cell, |slip| slip.breaks.count(cell.author()))?;
        }
        Ok(())
    }

    /// Call it when the mailbox lacks what the caller says that it has had. During a doubt that shows no loss, since
    /// the twin that is away may have it. The caller's answers say `Refilling` all the same.
    pub(super) fn note_missing(
        &mut self,
        rows: &mut Rows,
        (cell, caller): (InCell, &Caller),
        gap: Gap,
    ) -> Result<()> {
        if caller.is_doubted(self.id) { Ok(()) } else { self.open_gap_in_cell(rows, cell, gap) }
    }

    /// Lets a phone found the mailbox through any relay that comes to have its slip, if this relay's list admits the journal.
    pub(in crate::relay) fn note_admission(
        &mut self,
        rows: &mut Rows,
        (relay, now): (&Mailboxes, Time),
    ) -> Result<()> {
        if let Some(cell) = InCell::of(relay, now)
            && Slip::load(rows)?.pass.is_none()
            && let Some(pass) = relay.passes.for_admitted(self.id)
        {
            self.change_slip(rows, cell, |slip| slip.pass = Some(pass))?;
        }
        Ok(())
    }

    pub(super) fn open_gap_in_cell(
        &mut self,
        rows: &mut Rows,
        cell: InCell,
        gap: Gap,
    ) -> Result<()> {
        let slip = self.change_slip(rows, cell, |slip| slip.gaps.open(gap, cell.author()))?;
        self.tell_of_slip(&slip, rows, cell)
    }

    /// Notes that the caller, a member, has nothing more to give.
    pub(super) fn note_filled_in_cell(
        &mut self,
        (journal, rows): (&Journal, &mut Rows),
        (cell, caller): (InCell, &mut Caller),
        witness: Witness,
    ) -> Result<()> {
        let (peer, before) = (caller.session.peer, cell.slip(self.id, rows)?);
        if before.worst_gap().is_none() {
            // Only a new answer ends a doubt.
            if caller.inbox.was_doubted(self.id) {
                return Ok(());
            }
            return self.tell_of_slip(&before, rows, cell);
        }
        // It speaks of what it was last answered, and a gap may have opened since.
        if self.listener(journal, rows, caller)?.openings != Some(before.gaps.opened()) {
            caller.inbox.prompt(self.id, Prompt::Compare);
            return Ok(());
        }
        let is_guardian = journal.epoch.circle.guardians.iter().any(|it| it.phone() == peer);
        let note = |slip: &mut Slip| match witness {
            Witness::Mailbox => slip.gaps.close(),
            Witness::Guardian { dealt } if is_guardian && dealt == journal.epoch.dealt => {
                slip.gaps.witness(peer, dealt);
                close_if_witnessed(slip, journal);
            }
            Witness::Guardian { .. } => {}
        };
        self.change_and_tell(rows, cell, note).map(drop)
    }

    /// Merges a twin's slip, or the part of it that goes ahead of its goods. Returns the result.
    pub(super) fn merge_slip(
        &mut self,
        (journal, rows): (&mut Journal, &mut Rows),
        cell: InCell,
        mut slip: Slip,
    ) -> Result<Slip> {
        let before = Slip::load(rows)?;
        slip.merge(before.clone());
        // Two twins may each have heard part of a quorum.
        close_if_witnessed(&mut slip, journal);
        if slip == before {
            return Ok(slip);
        }
        slip.save(rows)?;
        self.obey_slip((journal, rows), cell, (&before, &slip))?;
        self.follow_bans((journal, rows), cell)?;
        Slip::load(rows)
    }

    /// Stores the write-offs of its partition in the slip. Call it when goods cross, since the twin may know of none.
    pub(in crate::relay) fn heed_write_offs(
        &mut self,
        replica: &mut Replica,
        (relay, now): (&Mailboxes, Time),
    ) -> Result<()> {
        let Some(cell) = InCell::of(relay, now) else { return Ok(()) };
        self.store_gaps(replica, cell, cell.write_offs_of(self.id))
    }

    /// Gives a placard these `gaps`.
    pub(in crate::relay) fn store_placard(
        &mut self,
        relay: &Mailboxes,
        gaps: Counts,
        now: Time,
    ) -> Result<()> {
        let Some(cell) = InCell::of(relay, now) else { return Ok(()) };
        let store = |it: &mut Self, replica: &mut Replica| it.store_gaps(replica, cell, gaps);
        // One that was damaged is empty by the second try.
        if self.look(relay, now, store)?.is_none() {
            self.look(relay, now, store)?;
        }
        self.save_or_forget(relay, now)
    }

    fn store_gaps(
        &mut self,
        Replica { journal, rows, .. }: &mut Replica,
        cell: InCell,
        gaps: Counts,
    ) -> Result<()> {
        if gaps == Counts::default() {
            return Ok(());
        }
        let mut slip = Slip::default();
        slip.gaps.heed(gaps);
        self.merge_slip((journal, rows), cell, slip).map(drop)
    }

    /// Runs `work`, which may merge slips, and tells the listeners if that changes what they were told.
    pub(super) fn telling_of_slip<T>(
        &mut self,
        rows: &mut Rows,
        cell: InCell,
        work: impl FnOnce(&mut Self, &mut Rows) -> Result<T>,
    ) -> Result<T> {
        if !self.has_listeners() {
            return work(self, rows);
        }
        let had_slip = !Slip::bytes(rows)?.is_empty();
        let (before, result) = (cell.slip(self.id, rows)?, work(self, rows)?);
        let slip = cell.slip(self.id, rows)?;
        let told = |it: &Slip| (it.worst_gap(), it.gaps.history(), it.device);
        // The listeners of a mailbox that had no slip have been told nothing, and must ask anyway.
        if told(&slip) != told(&before) && had_slip {
            self.tell_of_slip(&slip, rows, cell)?;
        }
        // Answers that cross give each guardian a stamp that never comes again, so its wait would stand still until
        // its next wake. A doubted answer counts a break itself, so asking again after one would have no end.
        if self.effects.is_from_twin && slip.breaks.counts() != before.breaks.counts() {
            let inboxes = self.listeners.iter().map(|it| &it.inbox);
            for inbox in inboxes.filter(|it| !it.was_doubted(self.id)) {
                inbox.prompt(self.id, Prompt::Compare);
            }
        }
        Ok(result)
    }

    fn change_and_tell(
        &mut self,
        rows: &mut Rows,
        cell: InCell,
        change: impl FnOnce(&mut Slip),
    ) -> Result<Slip> {
        self.telling_of_slip(rows, cell, |mailbox, rows| mailbox.change_slip(rows, cell, change))
    }

    /// Returns the slip as `change` has left it.
    pub(super) fn change_slip(
        &mut self,
        rows: &mut Rows,
        cell: InCell,
        change: impl FnOnce(&mut Slip),
    ) -> Result<Slip> {
        let before = cell.slip(self.id, rows)?;
        let mut slip = before.clone();
        change(&mut slip);
        if slip != before {
            slip.save(rows)?;
            self.twinning.offer_slip();
            self.await_commit();
        }
        Ok(slip)
    }

    fn tell_of_slip(&mut self, slip: &Slip, rows: &mut Rows, cell: InCell) -> Result<()> {
        cell.to_tell(slip, rows).map(|gaps| self.tell_of(gaps))
    }
}

fn listed(Listing { placing, has_moved, .. }: Listing) -> Option<Listed> {
    placing.map(|placing| Listed { placing, has_moved })
}

fn close_if_witnessed(slip: &mut Slip, Journal { epoch, .. }: &Journal) {
    if slip.gaps.witnesses_of(epoch.dealt).count() >= epoch.quorum().max(1) {
        slip.gaps.close();
    }
}
