//! Relays, their disks, and how they start and catch up. Sets of uploads and of relays are bits.

use super::layouts::LayoutStep;
use super::new_disks::NewDiskStep;
use super::rounds::{Kind, Round, RoundStep};
use super::{Cell, Without};

/// The first and the last relay of the cell, and the one that takes the last one's place or stands for another cell.
pub const A: usize = 0;
pub const X: usize = 2;
pub const P: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Change {
    None,
    /// Layout 1 puts P in the place of X. It is signed once X has stopped for good.
    Replace,
    /// The same, but X runs on.
    ReplaceRunning,
    /// All but A lose their disks. Layout 1 has a new generation, and their new disks count as used.
    LoseTwo,
    /// P is the new cell. Layout 1 marks the partition as leaving, 2 hands it over, and 3 lets the former cell drop it.
    Leave,
    /// The same after a first try, which layout 1 begins and layout 2 withdraws.
    WithdrawAndLeave,
    /// P is the former cell, and has one confirmed upload. Layout 1 lets it drop that.
    Arrive,
}

/// Whether guardians say `Filled`. One guardian stands for the one that any two quorums share.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fills {
    No,
    /// Each upload is that guardian's own, as is the receipt or vote that acknowledges or commits something.
    OfAcknowledged,
    /// The uploads are pending saves, which no guardian has.
    OfPending,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub relays: [Relay; 4],
    /// By [`Kind`].
    pub rounds: [Option<Round>; 4],
    /// The relays that have given the command the word that it waits for.
    pub reported: u8,
    pub uploaded: u8,
    /// What has been confirmed, or shown to any phone.
    pub promised: u8,
    pub snapshot: Option<Disk>,
    /// The relays whose disks have gone.
    pub lost: u8,
    /// X has stopped for good, or the two disks have gone.
    pub has_struck: bool,
    pub starts: u8,
    pub is_stale: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Relay {
    pub disk: Disk,
    pub has: u8,
    pub is_sure: bool,
    /// The twins with which a quorum has filled it.
    pub filled_with: u8,
    /// Those that it has caught up with.
    pub merged: u8,
    /// The former relays that have said that they have synced its layout.
    pub fenced: u8,
    pub vouches_for: u8,
    /// While its disk is new: the twins that have caught up with each other.
    pub levelled: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Disk {
    pub has: u8,
    pub layout: u8,
    /// The relay has been sure on this disk, so it is not new.
    pub is_used: bool,
    /// It has taken the partition from the former cell.
    pub has_arrived: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    Layout(LayoutStep),
    Relay(usize, RelayStep),
    NewDisk(usize, NewDiskStep),
    Round(Kind, RoundStep),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum RelayStep {
    Syncs,
    Restarts,
    HasSnapshotTaken,
    ReturnsWithSnapshot,
    ReturnsEmpty,
    CatchesUpWith(usize),
    /// It hears nothing from the third meanwhile.
    VouchesFor(usize),
}

impl Change {
    pub fn leaves(self) -> bool {
        matches!(self, Self::Leave | Self::WithdrawAndLeave)
    }
}

impl Step {
    /// Whether it needs neither a fault nor a phone.
    pub fn mends(&self) -> bool {
        matches!(
            self,
            Self::Layout(_) | Self::NewDisk(..) | Self::Relay(_, RelayStep::CatchesUpWith(_))
        )
    }
}

impl State {
    pub fn first(change: Change) -> Self {
        let mut first = Self::default();
        first.relays[..P].iter_mut().for_each(|it| (it.is_sure, it.disk.is_used) = (true, true));
        if change == Change::Arrive {
            (first.relays[P].has, first.relays[P].disk.has) = (1, 1);
            (first.uploaded, first.promised) = (1, 1);
        }
        first
    }

    pub fn end_rounds(&mut self, at: usize) {
        self.rounds.iter_mut().for_each(|it| _ = it.take_if(|it| usize::from(it.at) == at));
    }
}

impl Cell {
    pub fn steps_of_relay(&self, state: &State, at: usize, steps: &mut Vec<Step>) {
        let (relay, mut add) = (state.relays[at], |step| steps.push(Step::Relay(at, step)));
        add(RelayStep::Syncs);
        if self.is_other_cell(at) {
            return;
        }
        (state.starts < self.starts).then(|| add(RelayStep::Restarts));
        if state.lost & 1 << at == 0 {
            match state.snapshot {
                _ if self.old != Some(at) => {}
                None => add(RelayStep::HasSnapshotTaken),
                Some(_) => add(RelayStep::ReturnsWithSnapshot),
            }
            self.empty.contains(&at).then(|| add(RelayStep::ReturnsEmpty));
        }
        for twin in self.twins(state, relay.disk.layout, at) {
            let source = state.relays[twin];
            if relay.is_sure && source.is_sure && !self.keeps(Without::RefusingVouchers) {
                add(RelayStep::VouchesFor(twin));
            }
            // Both first sync the higher of their layouts.
            if !relay.is_sure
                && self.may_rely_on(relay, source)
                && source.disk.layout == relay.disk.layout
            {
                add(RelayStep::CatchesUpWith(twin));
            }
        }
    }

    pub fn move_relay(&self, state: &mut State, at: usize, step: RelayStep) {
        let relay = state.relays[at];
        match step {
            RelayStep::Syncs => state.relays[at].disk.has = relay.has,
            RelayStep::Restarts => {
                self.start(state, at, relay.disk);
                state.starts += 1;
            }
            RelayStep::HasSnapshotTaken => state.snapshot = Some(relay.disk),
            RelayStep::ReturnsWithSnapshot => {
                let old = state.snapshot.unwrap_or_default();
                self.start_on_another_disk(state, at, old);
            }
            RelayStep::ReturnsEmpty => {
                let is_given = self.keeps(Without::LayoutForEmptyDisk);
                let layout = if is_given { self.last_signed(state) } else { 0 };
                self.start_on_another_disk(state, at, Disk { layout, ..Disk::default() });
            }
            RelayStep::CatchesUpWith(twin) => {
                let source = state.relays[twin];
                state.relays[twin].vouches_for &= 1 << at;
                let relay = &mut state.relays[at];
                (relay.has, relay.merged) = (relay.has | source.has, relay.merged | 1 << twin);
                let is_vouched_for = source.vouches_for & 1 << at != 0;
                if relay.merged.count_ones() == 2
                    || !self.keeps(Without::BothTwins)
                    || is_vouched_for
                {
                    (relay.disk.has, relay.disk.is_used) = (relay.has, true);
                    (relay.is_sure, relay.merged, relay.levelled) = (true, 0, 0);
                }
            }
            RelayStep::VouchesFor(twin) => {
                let all = relay.has | state.relays[twin].has;
                for it in [at, twin] {
                    (state.relays[it].has, state.relays[it].disk.has) = (all, all);
                }
                state.relays[at].vouches_for = 1 << twin;
            }
        }
    }

    /// Whether `relay` has all that was confirmed, once it holds what two twins like `source` do.
    pub fn may_rely_on(&self, relay: Relay, source: Relay) -> bool {
        match relay.disk.is_used {
            _ if !self.keeps(Without::UnsureSources) => source.is_sure,
            _ if !self.keeps(Without::NewDisks) => true,
            true => source.disk.is_used || !self.keeps(Without::NoNewSource),
            false => {
                source.is_sure || (source.disk.is_used && !self.keeps(Without::SureSourcesForNew))
            }
        }
    }

    pub fn start_on_another_disk(&self, state: &mut State, at: usize, disk: Disk) {
        self.start(state, at, disk);
        state.lost |= 1 << at;
        state.snapshot = state.snapshot.filter(|_| self.old != Some(at));
    }

    fn start(&self, state: &mut State, at: usize, disk: Disk) {
        let Relay { mut filled_with, levelled, .. } = state.relays[at];
        let levelled = if self.keeps(Without::LevelSinceStart) { 0 } else { levelled };
        if self.keeps(Without::FilledSinceStart) {
            filled_with = 0;
            state.relays.iter_mut().for_each(|it| it.filled_with &= !(1 << at));
        }
        state.relays[at] = Relay { disk, has: disk.has, filled_with, levelled, ..Relay::default() };
        state.end_rounds(at);
        if let Some(fill) = &mut state.rounds[Kind::Fill as usize] {
            fill.started |= u8::from(self.keeps(Without::LinkSinceStart)) << at;
        }
    }
}
