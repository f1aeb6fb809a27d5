//! How a disk stops being new, if two sure twins have not filled it.

use super::state::{State, Step};
use super::{Cell, Without};

/// Stands, among the uploads, for the gap of a write-off. The slip's own model has how guardians close it.
pub const WRITTEN_OFF: u8 = 1 << 6;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum WayOut {
    /// Both twins, still sure, have caught up with each other since the disk's relay started.
    Levelling,
    /// Its relay opens a `Lost` gap. A real one does so only once it must, and the model at any time.
    WriteOff,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum NewDiskStep {
    /// The first twin catches up with the second, and says so.
    HearsOfLevelling(usize, usize),
    WritesOff,
}

impl Cell {
    pub fn steps_of_new_disk(&self, state: &State, at: usize, steps: &mut Vec<Step>) {
        let (relay, mut add) = (state.relays[at], |step| steps.push(Step::NewDisk(at, step)));
        if relay.disk.is_used && self.keeps(Without::LevelSinceStart) {
            return;
        }
        let is_fit =
            |it: &usize| state.relays[*it].is_sure || !self.keeps(Without::SureWhileLevelling);
        let twins = Vec::from_iter(self.twins(state, relay.disk.layout, at).filter(is_fit));
        if let [one, other] = twins[..]
            && self.ways_out.contains(&WayOut::Levelling)
        {
            add(NewDiskStep::HearsOfLevelling(one, other));
            add(NewDiskStep::HearsOfLevelling(other, one));
        }
        self.ways_out.contains(&WayOut::WriteOff).then(|| add(NewDiskStep::WritesOff));
    }

    pub fn move_new_disk(&self, state: &mut State, at: usize, step: NewDiskStep) {
        match step {
            NewDiskStep::HearsOfLevelling(twin, third) => {
                let theirs = state.relays[third].has;
                let levelled = &mut state.relays[twin];
                levelled.has |= theirs;
                if self.keeps(Without::SyncAfterLevelling) {
                    levelled.disk.has = levelled.has;
                }
                let relay = &mut state.relays[at];
                relay.levelled |= 1 << twin;
                if !relay.disk.is_used
                    && (relay.levelled.count_ones() == 2 || !self.keeps(Without::BothLevel))
                {
                    (relay.disk.is_used, relay.levelled) = (true, 0);
                    if self.keeps(Without::AfreshOnceLevelled) {
                        relay.merged = 0;
                        state.end_rounds(at);
                    }
                }
            }
            NewDiskStep::WritesOff => {
                let relay = &mut state.relays[at];
                relay.has |= if self.keeps(Without::GapsOfWriteOff) { WRITTEN_OFF } else { 0 };
                (relay.disk.has, relay.disk.is_used, relay.levelled) = (relay.has, true, 0);
            }
        }
    }
}
