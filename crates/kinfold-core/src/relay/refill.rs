//! The gaps in what a mailbox has seen, until phones have closed them.
//!
//! A relay notices by itself that it has been down, paused or off the list, or that its folder is a copy. Of any
//! other gap it hears from the first phone that knows better. That phone may be out of date too, so the mailbox
//! tells all who ask. `node/net/refill.rs` has the rule for whose word closes a gap. Time closes none.

mod archive;
mod given;
mod lineage;
mod term;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use self::given::Given;
use self::lineage::Lineage;
pub(super) use self::term::Term;
use super::absence::{Listing, Placing};
use super::{Bin, Mailboxes, Stint};
use crate::clock::Clock;
use crate::journal::Journal;
use crate::limits::GRACE_S;
use crate::rows::{RowKey, Rows, Table};
use crate::wire::{DeviceUse, Gap, OpenGaps, Stamp, Witness};
use crate::{DiskError, Error, JournalId, PeerKey, Result, Time};

/// A question stores the clock if it has moved on this far, so that a reboot loses little.
pub(super) const STORE_EVERY_S: u64 = 3600;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Gaps {
    /// The relay's last stint that these take into account.
    stint: Stint,
    /// The same for its lists, and whether that one gives the journal to others.
    listing: u64,
    has_moved: bool,
    open: BTreeMap<Gap, Refill>,
    /// This and the next have a row of their own.
    #[serde(skip)]
    device: DeviceUse,
    #[serde(skip)]
    lineage: Lineage,
    /// The store's present run.
    #[serde(skip)]
    run: u64,
}

#[derive(Serialize, Deserialize)]
struct Refill {
    since: Clock,
    clock: Clock,
    /// The guardians that have had nothing more to give, each with the deal that it spoke for.
    witnesses: BTreeMap<PeerKey, u64>,
}

impl Refill {
    fn new(now: Time) -> Self {
        Self { since: Clock::start(now), clock: Clock::start(now), witnesses: BTreeMap::new() }
    }

    fn is_recent(&self) -> bool {
        self.clock.seconds_since(self.since) <= GRACE_S
    }
}

impl Mailboxes {
    /// Has each mailbox that the depot's opening found gone back count as one of another folder. Call it before the first
    /// visit. A relay of a cell leaves those to its twins.
    pub fn heed_losses(&self) -> Result<()> {
        if !self.is_alone() {
            return Ok(());
        }
        for bin in self.depot.take_losses().mailboxes.into_iter().map(Bin::Mailbox) {
            let disown = || {
                let mut rows = Rows::new(self.depot.open(bin)?);
                let Some(mut gaps) = rows.get::<Gaps>(&row())? else { return Ok(()) };
                gaps.stint.folder = !self.depot.stint().folder;
                gaps.save(&mut rows).and_then(|()| rows.commit())
            };
            match disown() {
                Err(Error::Disk(DiskError::Damaged(_))) => self.depot.forget(bin)?,
                disowned => disowned?,
            }
        }
        Ok(())
    }
}

impl Gaps {
    /// Those of a mailbox that has just got its genesis.
    pub fn found(rows: &mut Rows, relay: &Mailboxes, id: JournalId, now: Time) -> Result<Self> {
        let Listing { number: listing, has_moved, placing, .. } =
            relay.listing(id, (0, None)).unwrap_or_default();
        placing.map_or(Ok(()), |placing| rows.put(&placing_row(), &placing))?;
        let mut gaps = Self {
            stint: relay.stint(now),
            listing,
            has_moved,
            run: relay.run(now),
            ..Self::default()
        };
        gaps.renew(rows, None, now)?;
        gaps.save(rows).map(|()| gaps)
    }

    pub fn load(rows: &mut Rows, relay: &Mailboxes, id: JournalId, now: Time) -> Result<Self> {
        // Up to 0.6.0 a relay kept no gaps, and confirmed uploads that a crash could still lose.
        let unknown = || Self { open: [(Gap::Missed, Refill::new(now))].into(), ..Self::default() };
        let mut gaps = rows.get(&row())?.unwrap_or_else(unknown);
        (gaps.device, gaps.lineage) = load_lineage(rows)?;
        gaps.run = relay.run(now);
        let stint = relay.stint(now);
        let before = std::mem::replace(&mut gaps.stint, stint);
        let (mut has_changed, listing) = (before != stint, gaps.listing);
        if before.folder != stint.folder {
            gaps.lose(rows, None, now)?;
        } else if before != stint {
            // Neither what was said before covers it, nor the days that an earlier gap has lasted.
            gaps.open.insert(Gap::Downtime, Refill::new(now));
        }
        if has_changed || gaps.listing != relay.listing_number() {
            gaps.follow_lists(rows, relay, id, now)?;
            has_changed |= gaps.listing != listing;
        }
        for refill in gaps.open.values_mut().filter(|refill| refill.is_recent()) {
            let clock = refill.clock.at(now);
            let is_old = clock.seconds_since(refill.since) > GRACE_S;
            if is_old || clock.seconds_since(refill.clock) >= STORE_EVERY_S {
                (refill.clock, has_changed) = (clock, true);
            }
        }
        // A crash is downtime again.
        let is_only_downtime =
            before != stint && (before.folder, listing) == (stint.folder, gaps.listing);
        if is_only_downtime {
            relay.note((id, rows), now, |rows| gaps.save(rows))?;
        } else if has_changed {
            gaps.save(rows)?;
        }
        Ok(gaps)
    }

    pub fn to_tell(&self) -> OpenGaps {
        let moved = self.has_moved.then_some(Gap::Moved);
        let recent = self.open.iter().rfind(|(_, refill)| refill.is_recent());
        OpenGaps {
            worst: moved.or(self.open.keys().next_back().copied()),
            recent: moved.or(recent.map(|(gap, _)| *gap)),
            device: self.device,
            is_alias: false,
        }
    }

    /// Notes that the mailbox has just got the genesis of a journal that is not new.
    pub fn begin_anew(&mut self, rows: &mut Rows, now: Time) -> Result<()> {
        self.device = DeviceUse::Absent;
        self.lose(rows, None, now)
    }

    /// Notes that a member asks, and what it has `seen` here. Returns whether that changes what there is to tell.
    pub fn note_asker(
        &mut self,
        (journal, rows): (&Journal, &mut Rows),
        (phone, seen): (PeerKey, Option<Stamp>),
        now: Time,
    ) -> Result<bool> {
        let is_first = self.device != DeviceUse::Seen
            && journal.epoch.devices.iter().any(|it| it.seat.phone() == phone);
        if is_first {
            self.device = DeviceUse::Seen;
        }
        let given = Given::load(rows)?
            .filter(|_| seen.is_some_and(|it| it.generation == self.stamp().generation));
        let has_gone_back = !seen.map_or(Ok(true), |seen| self.accounts_for(rows, seen))?
            || given.zip(seen).is_some_and(|(given, seen)| given.rules_out(self.run, phone, seen));
        if has_gone_back {
            self.lose(rows, seen, now)?;
        } else if is_first {
            self.save_lineage(rows)?;
        }
        Ok(is_first || has_gone_back)
    }

    pub fn stamp(&self) -> Stamp {
        self.lineage.stamp
    }

    /// Whether the mailbox still has what it had at `seen`, or knows that it may not.
    pub fn accounts_for(&self, rows: &mut Rows, seen: Stamp) -> Result<bool> {
        Ok(self.lineage.accounts_for(seen) || archive::accounts_for(rows, seen)?)
    }

    /// Whether the mailbox takes itself to have all that it had at `seen`, with no refill since.
    pub fn claims(&self, seen: Stamp) -> bool {
        self.lineage.claims(seen)
    }

    /// Notes that `phone` is given the present stamp.
    pub fn note_given(&self, rows: &mut Rows, phone: PeerKey) -> Result<()> {
        Given::load(rows)?.map_or(Ok(()), |given| given.note(rows, phone, self.stamp()))
    }

    /// Notes that the mailbox has stored something.
    pub fn count_version(rows: &mut Rows, relay: &Mailboxes, now: Time) -> Result<()> {
        let ((device, mut lineage), run) = (load_lineage(rows)?, relay.run(now));
        let is_new = lineage.count(run);
        let is_first = lineage.stamp.version == 1;
        if is_first {
            Given::load(rows)?.unwrap_or_default().begin(rows, run, lineage.stamp.generation)?;
        }
        save_lineage(rows, (device, lineage), is_new || is_first)
    }

    /// Begins a refill, which makes up for what a phone has `seen` too.
    pub fn lose(&mut self, rows: &mut Rows, seen: Option<Stamp>, now: Time) -> Result<()> {
        self.renew(rows, seen, now)?;
        self.begin(rows, Gap::Lost, now)
    }

    fn renew(&mut self, rows: &mut Rows, seen: Option<Stamp>, now: Time) -> Result<()> {
        self.lineage.renew(seen, self.run, (self.stint, now.wall_s, now.boot));
        Term::begin(rows, self.lineage.stamp.generation)?;
        self.save_lineage(rows)
    }

    fn save_lineage(&self, rows: &mut Rows) -> Result<()> {
        save_lineage(rows, (self.device, self.lineage.clone()), true)
    }

    pub fn begin(&mut self, rows: &mut Rows, gap: Gap, now: Time) -> Result<()> {
        self.open.insert(gap, Refill::new(now));
        // The witnesses so far must speak again, since they may have left something out.
        self.open.values_mut().for_each(|refill| refill.witnesses.clear());
        self.save(rows)
    }

    /// What the mailbox has kept of the last list that it has taken into account.
    pub fn placing(rows: &mut Rows) -> Result<Option<Placing>> {
        rows.get(&placing_row())
    }

    /// Notes that `phone` has nothing more to give.
    pub fn note_filled(
        &mut self,
        (journal, rows): (&Journal, &mut Rows),
        phone: PeerKey,
        witness: Witness,
    ) -> Result<()> {
        if self.open.is_empty() {
            return Ok(());
        }
        let epoch = &journal.epoch;
        let is_guardian = |it: &PeerKey| epoch.circle.guardians.iter().any(|by| by.phone() == *it);
        let before = self.witnesses();
        self.open.retain(|_, Refill { witnesses, .. }| {
            let Witness::Guardian { dealt } = witness else { return false };
            witnesses.insert(phone, dealt);
            witnesses.retain(|phone, dealt| *dealt == epoch.dealt && is_guardian(phone));
            witnesses.len() < epoch.quorum()
        });
        // Each answer has a phone say this again.
        if self.witnesses() == before { Ok(()) } else { self.save(rows) }
    }

    fn witnesses(&self) -> Vec<BTreeMap<PeerKey, u64>> {
        self.open.values().map(|refill| refill.witnesses.clone()).collect()
    }

    fn follow_lists(
        &mut self,
        rows: &mut Rows,
        relay: &Mailboxes,
        id: JournalId,
        now: Time,
    ) -> Result<()> {
        let before = rows.get::<Placing>(&placing_row())?;
        let listing = relay.listing(id, (self.listing, before.as_ref()));
        let Some(listing) = listing else { return Ok(()) };
        // An earlier release followed lists, but kept no note of them.
        let has_skipped = listing.has_missed_first && self.device != DeviceUse::Unknown;
        let is_back = !listing.has_moved && (self.has_moved || listing.had_moved || has_skipped);
        (self.listing, self.has_moved) = (listing.number, listing.has_moved);
        let may_have_been_down = self.open.contains_key(&Gap::Downtime);
        if is_back {
            self.begin(rows, Gap::Lost, now)?;
        } else if listing.has_lost_one && may_have_been_down {
            // All mailboxes together close downtime, and the one that was up may no longer be among them.
            self.begin(rows, Gap::Missed, now)?;
        }
        let placing = listing.placing.filter(|it| before.as_ref() != Some(it));
        placing.map_or(Ok(()), |placing| rows.put(&placing_row(), &placing))
    }

    fn save(&self, rows: &mut Rows) -> Result<()> {
        rows.put(&row(), self)
    }
}

fn load_lineage(rows: &mut Rows) -> Result<(DeviceUse, Lineage)> {
    let (device, lineage) =
        rows.get(&lineage_row())?.unwrap_or((DeviceUse::Unknown, Lineage::default()));
    Ok((device, lineage.join(rows.get(&lineage_row().next())?.unwrap_or_default())))
}

fn save_lineage(
    rows: &mut Rows,
    (device, lineage): (DeviceUse, Lineage),
    with_past: bool,
) -> Result<()> {
    if with_past {
        let (_, before) = load_lineage(rows)?;
        archive::keep(rows, &before, &lineage)?;
    }
    let (present, past) = lineage.split();
    if with_past {
        rows.put(&lineage_row().next(), &past)?;
    }
    rows.put(&lineage_row(), &(device, present))
}

fn row() -> RowKey {
    RowKey::new(0, Table::Gaps)
}

fn placing_row() -> RowKey {
    RowKey::new(0, Table::Placing)
}

fn lineage_row() -> RowKey {
    RowKey::new(0, Table::Lineage)
}
