//! The rules between the relays of a cell: rounds, starts, replacements and moves (docs/protocol/cells.md).
//!
//! There is one journal, up to two uploads, and any number of questions, of which one is open at a time. A relay that
//! is down or cut off is one that takes no step. So the model has no timers: any two twins may serve at any time, which
//! covers the 2 s for which real ones wait for a sure pair. A disk may come back empty, or old with nothing to show it.
//!
//! A move is checked in two halves, and in each the other cell is one relay that never fails.

mod layouts;
mod new_disks;
mod rounds;
mod state;

use stateright::{Model, Property};

use self::new_disks::WayOut;
use self::state::{A, Change, Fills, P, State, Step, X};
use super::{exhaust, refute};

const FRESH: &str = "a current answer has all that was confirmed or shown before its question";
const KEPT: &str = "that is on some disk, unless two have gone";
const HEALS: &str = "with no further fault, all relays become sure and each move ends";

#[derive(Clone, Copy, Debug)]
struct Cell {
    without: Without,
    change: Change,
    fills: Fills,
    ways_out: &'static [WayOut],
    uploads: u8,
    /// How often relays restart, in all.
    starts: u8,
    /// The relay whose disk may come back old, and those whose disks may come back empty. Each does so once.
    old: Option<usize>,
    empty: &'static [usize],
    /// Each step is on the disk at once, which spares states.
    syncs_at_once: bool,
    must_heal: bool,
    /// A twin may reply with its own digest, for the relay to compare when that comes.
    compares_late: bool,
}

/// The condition that a run leaves out.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Without {
    Nothing,
    TwinsSync,
    OwnSync,
    Pull,
    GivingBack,
    RoundAfterPull,
    TwinsTakeAll,
    /// With this left out, it is enough that the relay has all that the twin's digest stands for.
    EqualityOfLateDigest,
    SyncBeforeLateDigest,
    OwnDoubt,
    TwinsDoubt,
    DoubtAsOfReply,
    /// An answer that both twins have checked is current, unless one of the three disks is new.
    FitTwinsForAnswer,
    BothTwins,
    /// With this left out, a twin that has not restarted vouches for one that it met while the third was silent.
    RefusingVouchers,
    /// With this left out, every relay waits for sure twins.
    UnsureSources,
    /// Both of the next two.
    NewDisks,
    NoNewSource,
    SureSourcesForNew,
    GapsOfWriteOff,
    BothLevel,
    SureWhileLevelling,
    SyncAfterLevelling,
    LevelSinceStart,
    /// What a new disk has taken or asked before its twins were level does not count with an unsure twin.
    AfreshOnceLevelled,
    FilledSinceStart,
    LinkSinceStart,
    NewGeneration,
    SameLayout,
    TwinsKnowOfReplacement,
    SureWhileLeaving,
    AllThreeKnowOfLeaving,
    /// What relays have reported for a move that was withdrawn does not count for the next.
    FreshReports,
    LayoutEndsRounds,
    TwoFormer,
    SureFormer,
    BothSyncLayoutFirst,
    Arrival,
    LayoutForEmptyDisk,
    AllThreeBeforeDrop,
}

const CALM: Cell = Cell {
    without: Without::Nothing,
    change: Change::None,
    fills: Fills::No,
    ways_out: &[],
    uploads: 1,
    starts: 0,
    old: None,
    empty: &[],
    syncs_at_once: false,
    must_heal: false,
    compares_late: false,
};
const OLD: Cell = Cell { old: Some(A), ..CALM };
const BAD: Cell = Cell { empty: &[A], ..OLD };
const FILLED: Cell = Cell { fills: Fills::OfAcknowledged, syncs_at_once: true, ..OLD };
const STRANDED: Cell =
    Cell { old: Some(X), empty: &[A], ways_out: &[WayOut::WriteOff], syncs_at_once: true, ..CALM };
const LEVELLED: Cell = Cell { ways_out: &[WayOut::Levelling], ..STRANDED };
const REPLACE: Cell = Cell { change: Change::Replace, syncs_at_once: true, ..OLD };
const RUNNING: Cell = Cell { change: Change::ReplaceRunning, ..CALM };
const LOST: Cell = Cell { change: Change::LoseTwo, old: None, ..FILLED };
const LEAVE: Cell = Cell { change: Change::Leave, syncs_at_once: true, ..OLD };
const AGAIN: Cell = Cell { change: Change::WithdrawAndLeave, ..LEAVE };
const ARRIVE: Cell = Cell { change: Change::Arrive, ..OLD };

#[test]
fn no_start_or_bad_disk_gives_a_stale_answer_or_loses_an_upload() {
    exhaust(Cell { must_heal: true, ..BAD });
    exhaust(Cell { starts: 1, must_heal: true, ..OLD });
    exhaust(Cell { old: None, empty: &[A], ..FILLED });
}

#[test]
fn a_new_disk_whose_twins_restart_needs_no_operator() {
    exhaust(Cell { must_heal: true, ..STRANDED });
    exhaust(Cell { old: None, empty: &[A, X], must_heal: true, ..STRANDED });
    exhaust(LEVELLED);
    // As in 0.9.0.
    refute(Cell { ways_out: &[], must_heal: true, ..STRANDED }, HEALS);
}

#[test]
fn each_condition_of_a_new_disks_ways_out_is_needed() {
    use Without::*;
    leave_out(STRANDED, &[GapsOfWriteOff], FRESH);
    leave_out(LEVELLED, &[BothLevel, SureWhileLevelling, AfreshOnceLevelled], FRESH);
}

#[test]
fn nor_does_a_replacement_or_a_move() {
    exhaust(REPLACE);
    exhaust(Cell { must_heal: true, ..RUNNING });
    exhaust(LOST);
    exhaust(Cell { old: None, must_heal: true, ..AGAIN });
    exhaust(Cell { must_heal: true, ..ARRIVE });
}

#[test]
fn each_condition_of_a_round_is_needed() {
    use Without::*;
    leave_out(OLD, &[Pull, RoundAfterPull], FRESH);
    leave_out(BAD, &[TwinsSync, OwnSync, GivingBack, TwinsTakeAll], KEPT);
}

#[test]
fn a_twins_digest_may_be_compared_when_it_comes() {
    use Without::*;
    let late = Cell { compares_late: true, ..CALM };
    exhaust(Cell { old: Some(A), empty: &[A], ..late });
    leave_out(Cell { empty: &[A], ..late }, &[EqualityOfLateDigest, SyncBeforeLateDigest], KEPT);
}

#[test]
fn each_condition_of_being_sure_is_needed() {
    use Without::*;
    leave_out(OLD, &[OwnDoubt, TwinsDoubt, DoubtAsOfReply, BothTwins, RefusingVouchers], FRESH);
    leave_out(Cell { starts: 2, must_heal: true, ..CALM }, &[UnsureSources], HEALS);
    leave_out(Cell { empty: &[A, X], ..CALM }, &[NewDisks, FitTwinsForAnswer], FRESH);
    leave_out(REPLACE, &[NoNewSource, SureSourcesForNew], FRESH);
}

#[test]
fn each_condition_of_a_new_layout_is_needed() {
    use Without::*;
    leave_out(LOST, &[NewGeneration], FRESH);
    leave_out(RUNNING, &[SameLayout, TwinsKnowOfReplacement], FRESH);
    leave_out(LEAVE, &[AllThreeKnowOfLeaving, BothSyncLayoutFirst, Arrival], FRESH);
    leave_out(ARRIVE, &[AllThreeBeforeDrop], FRESH);
}

/// What the rules do not promise.
#[test]
fn a_fill_lacks_pending_saves_and_a_replaced_machine_must_stop() {
    refute(Cell { fills: Fills::OfPending, ..OLD }, FRESH);
    refute(Cell { old: Some(A), ..RUNNING }, FRESH);
}

fn leave_out(cell: Cell, conditions: &[Without], property: &'static str) {
    for &without in conditions {
        print!("Without {without:?}: ");
        refute(Cell { without, ..cell }, property);
    }
}

mod wide {
    use super::*;

    #[test]
    #[ignore = "takes a minute"]
    fn each_condition_with_a_long_counterexample_is_needed() {
        use Without::*;
        leave_out(LEVELLED, &[LevelSinceStart], FRESH);
        leave_out(
            Cell { starts: 1, syncs_at_once: false, ..LEVELLED },
            &[SyncAfterLevelling],
            FRESH,
        );
        leave_out(AGAIN, &[FreshReports], FRESH);
        leave_out(Cell { empty: &[X], ..LEAVE }, &[LayoutForEmptyDisk], FRESH);
        leave_out(
            Cell { starts: 1, old: None, empty: &[A], ..FILLED },
            &[FilledSinceStart, LinkSinceStart],
            FRESH,
        );
        leave_out(LEAVE, &[SureWhileLeaving, LayoutEndsRounds, TwoFormer, SureFormer], FRESH);
    }

    #[test]
    #[ignore = "takes minutes"]
    fn starts_and_bad_disks() {
        exhaust(Cell { uploads: 2, starts: 2, ..BAD });
        exhaust(Cell { uploads: 2, compares_late: true, ..CALM });
        exhaust(Cell { starts: 4, must_heal: true, ..OLD });
        exhaust(Cell { starts: 2, empty: &[0, 1, 2], ..OLD });
    }

    #[test]
    #[ignore = "takes minutes"]
    fn new_disks() {
        let ways_out = &[WayOut::Levelling, WayOut::WriteOff];
        let cell = Cell { ways_out, must_heal: true, ..STRANDED };
        exhaust(Cell { starts: 1, ..cell });
        exhaust(Cell { old: None, empty: &[0, 1, 2], ..cell });
        exhaust(Cell { starts: 1, syncs_at_once: false, ..LEVELLED });
        exhaust(Cell { empty: &[A, 1], ..LEVELLED });
    }

    #[test]
    #[ignore = "takes minutes"]
    fn fills() {
        exhaust(Cell { starts: 1, ..FILLED });
        exhaust(Cell { syncs_at_once: false, ..FILLED });
        exhaust(Cell { old: None, empty: &[A, X], ..FILLED });
        exhaust(Cell { old: Some(A), ..LOST });
    }

    #[test]
    #[ignore = "takes minutes"]
    fn replacements() {
        exhaust(Cell { starts: 1, empty: &[A], syncs_at_once: false, ..REPLACE });
        exhaust(Cell { starts: 1, old: Some(P), empty: &[P], ..REPLACE });
        exhaust(Cell { starts: 2, ..RUNNING });
    }

    #[test]
    #[ignore = "takes minutes"]
    fn moves() {
        let fills = Fills::OfAcknowledged;
        exhaust(Cell { starts: 1, empty: &[A, X], ..LEAVE });
        exhaust(Cell { starts: 2, must_heal: true, ..LEAVE });
        exhaust(Cell { fills, empty: &[A], ..LEAVE });
        exhaust(Cell { starts: 1, empty: &[A], ..AGAIN });
        exhaust(Cell { uploads: 2, starts: 1, empty: &[A], ..ARRIVE });
        exhaust(Cell { starts: 3, must_heal: true, ..ARRIVE });
        exhaust(Cell { uploads: 2, fills, empty: &[A], ..ARRIVE });
    }
}

impl Cell {
    fn keeps(&self, condition: Without) -> bool {
        self.without != condition
    }

    /// Whether catching up and the command alone, with no help from phones, make all of the last cell sure.
    fn heals(&self, mut state: State) -> bool {
        let mend = |state: &State| {
            let mut steps = Vec::new();
            self.actions(state, &mut steps);
            steps.retain(Step::mends);
            steps.into_iter().find_map(|step| self.next_state(state, step))
        };
        while let Some(next) = mend(&state) {
            state = next;
        }
        self.is_settled(&state)
    }
}

impl Model for Cell {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::first(self.change)]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        self.steps_of_layouts(state, steps);
        for at in self.running(state) {
            self.steps_of_relay(state, at, steps);
            self.steps_of_new_disk(state, at, steps);
        }
        self.steps_of_rounds(state, steps);
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = *state;
        match step {
            Step::Layout(step) => self.follow_layouts(&mut next, step),
            Step::Relay(at, step) => self.move_relay(&mut next, at, step),
            Step::NewDisk(at, step) => self.move_new_disk(&mut next, at, step),
            Step::Round(kind, step) => self.move_round(&mut next, kind, step),
        }
        if self.syncs_at_once {
            next.relays.iter_mut().for_each(|it| it.disk.has = it.has);
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let is_kept = |_: &Self, state: &State| {
            let on_disk = state.relays.iter().fold(0, |all, it| all | it.disk.has);
            state.lost.count_ones() >= 2 || state.promised & !on_disk == 0
        };
        // Open rounds have no bearing on catching up.
        let heals = |cell: &Self, state: &State| {
            !cell.must_heal || state.rounds.iter().any(Option::is_some) || cell.heals(*state)
        };
        vec![
            Property::always(FRESH, |_, state: &State| !state.is_stale),
            Property::always(KEPT, is_kept),
            Property::always(HEALS, heals),
        ]
    }
}
