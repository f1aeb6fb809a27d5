//! Reading before a recovery is done.
//!
//! The closings of a recovery's commit name every fact that was acknowledged before it (R10), and the new
//! device's base descends from all that they name (R11). So once each of the base's ancestors has opened,
//! no acknowledged save is missing, whatever a relay holds back. That takes no guardian's proof.
//!
//! A guardian that has no room for those ancestors cannot acknowledge the base. The recovery then ends
//! without that, and only reads of what is settled go on waiting.

use super::Owner;
use crate::journal::{Cut, Journal, Place, Starter};
use crate::roster::Device;
use crate::{Error, Event, Key, Phase, Result, SeatKey};

impl Owner<'_> {
    /// Whether this phone has an open recovery that is whole. It tells the app the first time.
    pub(in crate::node) fn review_whole(&mut self, journal: &mut Journal) -> Result<bool> {
        let seat = self.whole_seat(journal)?;
        if std::mem::replace(&mut self.env.whole_seat, seat) != seat && seat.is_some() {
            self.env.emit(Event::RecoveryWhole);
        }
        Ok(seat.is_some())
    }

    /// Whether its recovery is whole, and a quorum would hold its base if their disks had room.
    pub(super) fn base_awaits_only_room(
        &mut self,
        journal: &Journal,
        device: &Device,
    ) -> Result<bool> {
        // Past the quota, holders take no facts from a device. Its base may then have to be replaced (R16).
        if self.env.whole_seat != Some(device.seat.key)
            || journal.fill(&self.env.config.limits).is_overfilled()
        {
            return Ok(false);
        }
        let (mut holders, mut full) = (0, 0);
        for (guardian, cover) in journal.epoch.circle.guardians.iter().zip(&journal.root.covers) {
            if cover.places().any(|it| journal.seat_at(it) == device.number) {
                holders += 1;
            } else if self.env.is_full(journal, guardian.key)? {
                // One that has not answered this device may have made room since, or be lost.
                let proof = journal.proof(&mut self.env.rows, guardian.key, device.seat.key)?;
                full += usize::from(proof.is_some());
            }
        }
        let mut awaits = full > 0 && holders + full >= journal.epoch.quorum();
        for (tip, _) in journal.branches().filter(|(tip, _)| !journal.root.settled.has(*tip)) {
            let (rows, seat) = (&mut self.env.rows, journal.seat_at(tip));
            awaits = awaits && journal.has_room_for_branch(rows, seat, Starter::Peer)?;
        }
        Ok(awaits)
    }

    /// Fails if the settled writes of `key`, or of any key, may lack one that was acknowledged before the
    /// last recovery. Its receipts may be lost, and then it settles only with the base.
    pub(in crate::node) fn check_settled_is_whole(
        &mut self,
        journal: &Journal,
        key: Option<&Key>,
    ) -> Result<()> {
        // A phone that the recovery has replaced never gets the base, and shows what it showed before.
        if self.env.device(journal).is_none() {
            return Ok(());
        }
        let since = journal.root.room.since;
        for place in journal.root.settled.places() {
            if journal.root.branches[place.branch].lineage.based >= since
                && (since == 0 || journal.closure(&mut self.env.rows, place)?.based >= since)
            {
                return Ok(());
            }
        }
        let places = match key {
            Some(key) => Vec::from_iter(self.newest(journal, key)?.iter().map(|it| it.place)),
            None => Vec::from_iter(journal.whole_cut().places()),
        };
        for place in places.into_iter().filter(|it| !journal.root.settled.has(*it)) {
            let tenure = journal.tenure(&mut self.env.rows, journal.seat_at(place))?;
            if tenure.and_then(|it| it.left).is_some_and(|left| left <= since) {
                let why = "the guardians have yet to confirm which saves from before the recovery \
                           were acknowledged: read the latest values, or ask the guardians whose \
                           disks are full to make room";
                return Err(Error::Refused(why.into()));
            }
        }
        Ok(())
    }

    fn whole_seat(&mut self, journal: &mut Journal) -> Result<Option<SeatKey>> {
        let requested = self.env.requested_seat(journal.id);
        let Some(device) = requested.and_then(|seat| journal.epoch.device(seat)).cloned() else {
            return Ok(None);
        };
        let record = self.env.vault.record(journal.id)?;
        if self.env.phase(journal, self.heard.is_turned_away)? != Phase::Recovering
            || record.is_behind()
            || record.is_stale()
        {
            return Ok(None);
        }
        let mut based = Cut::default();
        for (tip, branch) in journal.branches() {
            if branch.tip.log.seat == device.number && branch.lineage.based >= device.joined {
                based.join(&journal.closure(&mut self.env.rows, tip)?.ancestors);
            }
        }
        if based == Cut::default() {
            return Ok(None);
        }
        self.open_all(journal)?;
        // Only the guardians' proofs tell a thief's garbage from a save whose key is yet to come.
        let mut unopened = self.unreadable(journal)?.into_iter();
        let is_whole = journal.root.local.keys >= device.joined + 2
            && journal.root.local.indexed.covers(&based)
            && !unopened.any(|(branch, (seq, _))| based.has(Place { branch, seq }));
        Ok(is_whole.then_some(device.seat.key))
    }
}
