//! What each layout says, and the commands that sign them.

use super::state::{A, Change, Disk, P, Relay, State, Step, X};
use super::{Cell, Without};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum LayoutStep {
    /// X stops for good, or two disks go.
    Strikes,
    IsSyncedBy(usize),
    IsReportedBy(usize),
    /// The new cell hears that this former relay has synced the handover.
    Fences(usize),
    /// The new cell catches up with this former relay.
    LeavesFrom(usize),
    /// This new relay catches up with the former cell.
    ArrivesAt(usize),
    FormerCellDrops,
}

/// What a layout says of a partition that leaves the cell.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Phase {
    Stays,
    Leaving,
    HandedOver,
    Dropped,
}

impl Cell {
    /// The relays that take steps.
    pub fn running(&self, state: &State) -> impl Iterator<Item = usize> + use<> {
        let has_p = match self.change {
            Change::None | Change::LoseTwo | Change::Arrive => false,
            Change::Replace | Change::ReplaceRunning => {
                state.reported == 0b11 || !self.keeps(Without::TwinsKnowOfReplacement)
            }
            Change::Leave | Change::WithdrawAndLeave => true,
        };
        let has_x = self.has_x(state);
        (A..=P).filter(move |at| (*at != X || has_x) && (*at != P || has_p))
    }

    /// The twins that relay `at` has under `layout`. The other cell is its own twin.
    pub fn twins(
        &self,
        state: &State,
        layout: u8,
        at: usize,
    ) -> impl Iterator<Item = usize> + use<> {
        let cell: u8 = match self.change {
            Change::Replace | Change::ReplaceRunning if layout == 1 => 0b1011,
            _ if self.phase(layout) == Phase::Dropped => 0,
            _ => 0b0111,
        };
        let twins = match self.is_other_cell(at) {
            true => 1 << P,
            false if cell & 1 << at == 0 => 0,
            false => cell & !(1 << at) & !(u8::from(!self.has_x(state)) << X),
        };
        (A..=P).filter(move |twin| twins & 1 << twin != 0)
    }

    pub fn is_other_cell(&self, at: usize) -> bool {
        self.change.leaves() && at == P
    }

    /// Whether it takes part in the partition's rounds.
    pub fn serves(&self, state: &State, at: usize) -> bool {
        let Relay { disk, is_sure, .. } = state.relays[at];
        if self.is_other_cell(at) {
            let is_handed_over = self.phase(self.last_signed(state)) == Phase::HandedOver;
            return disk.has_arrived || (is_handed_over && !self.keeps(Without::Arrival));
        }
        match self.phase(disk.layout) {
            _ if self.change == Change::Arrive => disk.layout == 1 || disk.has_arrived,
            Phase::Stays => self.twins(state, disk.layout, at).next().is_some(),
            Phase::Leaving => is_sure || !self.keeps(Without::SureWhileLeaving),
            Phase::HandedOver | Phase::Dropped => false,
        }
    }

    pub fn last_signed(&self, state: &State) -> u8 {
        let have_reported =
            |all| state.reported.count_ones() >= if self.keeps(all) { 3 } else { 2 };
        match self.change {
            Change::None => 0,
            Change::Replace | Change::LoseTwo => state.has_struck.into(),
            Change::ReplaceRunning => 1,
            Change::Leave | Change::WithdrawAndLeave => {
                self.last_leaving()
                    + u8::from(have_reported(Without::AllThreeKnowOfLeaving))
                    + u8::from(state.relays[P].disk.has_arrived)
            }
            Change::Arrive => have_reported(Without::AllThreeBeforeDrop).into(),
        }
    }

    /// Whether the change is over, and all relays of the last cell are sure.
    pub fn is_settled(&self, state: &State) -> bool {
        let is_sure = |at: &usize| {
            state.relays[*at].is_sure && state.relays[*at].disk.layout == self.last_signed(state)
        };
        match self.change {
            Change::Leave | Change::WithdrawAndLeave => state.relays[P].disk.has_arrived,
            Change::Replace | Change::ReplaceRunning => [0, 1, P].iter().all(is_sure),
            Change::Arrive if self.last_signed(state) == 0 => false,
            Change::None | Change::LoseTwo | Change::Arrive => [0, 1, X].iter().all(is_sure),
        }
    }

    pub fn steps_of_layouts(&self, state: &State, steps: &mut Vec<Step>) {
        let (signed, mut add) = (self.last_signed(state), |step| steps.push(Step::Layout(step)));
        if matches!(self.change, Change::Replace | Change::LoseTwo) && !state.has_struck {
            add(LayoutStep::Strikes);
        }
        if self.change == Change::Arrive && signed == 1 {
            add(LayoutStep::FormerCellDrops);
        }
        for at in self.running(state).filter(|at| !self.is_other_cell(*at)) {
            let Relay { disk, is_sure, .. } = state.relays[at];
            (disk.layout < signed).then(|| add(LayoutStep::IsSyncedBy(at)));
            self.has_word(at, disk).then(|| add(LayoutStep::IsReportedBy(at)));
            if (self.change, disk.layout) == (Change::Arrive, 0) && state.relays[P].has != 0 {
                add(LayoutStep::ArrivesAt(at));
            }
            let Relay { disk: new, fenced, .. } = state.relays[P];
            if self.phase(disk.layout) != Phase::HandedOver || new.has_arrived {
                continue;
            }
            let must_fence =
                self.keeps(Without::BothSyncLayoutFirst) && self.keeps(Without::TwoFormer);
            if must_fence && fenced.count_ones() < 2 {
                add(LayoutStep::Fences(at));
            } else if (!must_fence || fenced & 1 << at != 0)
                && (is_sure || !self.keeps(Without::SureFormer))
            {
                add(LayoutStep::LeavesFrom(at));
            }
        }
    }

    pub fn follow_layouts(&self, state: &mut State, step: LayoutStep) {
        match step {
            LayoutStep::Strikes if self.change == Change::Replace => {
                self.start_on_another_disk(state, X, Disk::default());
                state.has_struck = true;
            }
            LayoutStep::Strikes => {
                let exempt = Disk { layout: 1, is_used: true, ..Disk::default() };
                (1..=X).for_each(|at| self.start_on_another_disk(state, at, exempt));
                state.has_struck = true;
            }
            LayoutStep::IsSyncedBy(at) => self.sync_next_layout(state, at),
            LayoutStep::IsReportedBy(at) => state.reported |= 1 << at,
            LayoutStep::Fences(at) => state.relays[P].fenced |= 1 << at,
            LayoutStep::LeavesFrom(at) => {
                let (theirs, new) = (state.relays[at].has, &mut state.relays[P]);
                (new.has, new.merged) = (new.has | theirs, new.merged | 1 << at);
                if new.merged.count_ones() > u32::from(self.keeps(Without::TwoFormer)) {
                    (new.disk.has_arrived, new.is_sure, new.merged, new.fenced) =
                        (true, true, 0, 0);
                }
            }
            LayoutStep::ArrivesAt(at) => {
                let Relay { has, disk, .. } = &mut state.relays[at];
                (*has, disk.has, disk.has_arrived) = (*has | 1, *has | 1, true);
            }
            LayoutStep::FormerCellDrops => state.relays[P] = Relay::default(),
        }
    }

    fn sync_next_layout(&self, state: &mut State, at: usize) {
        let layout = state.relays[at].disk.layout + 1;
        let is_out = self.twins(state, layout, at).next().is_none();
        // A new layout ends the links between twins, and what holds for one.
        state.relays.iter_mut().for_each(|it| it.filled_with &= !(1 << at));
        let relay = &mut state.relays[at];
        (relay.disk.layout, relay.merged, relay.filled_with) = (layout, 0, 0);
        if is_out {
            (relay.has, relay.disk.has) = (0, 0);
            state.lost |= u8::from(!self.change.leaves()) << at;
        }
        if self.keeps(Without::LayoutEndsRounds) {
            state.end_rounds(at);
        }
    }

    /// Whether it can give the command the word that it waits for.
    fn has_word(&self, at: usize, disk: Disk) -> bool {
        match self.change {
            Change::None | Change::LoseTwo => false,
            Change::Replace | Change::ReplaceRunning => disk.layout > 0 && at < X,
            Change::Leave | Change::WithdrawAndLeave => {
                disk.layout
                    >= if self.keeps(Without::FreshReports) { self.last_leaving() } else { 1 }
            }
            Change::Arrive => disk.has_arrived,
        }
    }

    fn phase(&self, layout: u8) -> Phase {
        match layout.checked_sub(self.last_leaving()) {
            _ if !self.change.leaves() => Phase::Stays,
            None if layout == 1 => Phase::Leaving,
            None => Phase::Stays,
            Some(0) => Phase::Leaving,
            Some(1) => Phase::HandedOver,
            Some(_) => Phase::Dropped,
        }
    }

    /// The layout that begins the move which is carried through.
    fn last_leaving(&self) -> u8 {
        if self.change == Change::WithdrawAndLeave { 3 } else { 1 }
    }

    fn has_x(&self, state: &State) -> bool {
        self.change != Change::Replace || !state.has_struck
    }
}
