//! What an operator sees of a relay's part in its cell.

use serde::{Deserialize, Serialize};

use super::{Arrival, Certainty, TwinLane};
use crate::Time;
use crate::layout::Site;
use crate::relay::{CELL_WAIT_MS, Mailboxes};

/// One relay of a cell, at one moment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellFigures {
    /// Of its disk. One that stays [new](Certainty::New) while a twin is not sure needs the operator.
    pub certainty: Certainty,
    /// Whether it sends its phones elsewhere.
    pub is_cut_off: bool,
    /// Whether its disk has no room for more from phones.
    #[serde(default)]
    pub is_short: bool,
    /// Whether its present sync takes longer than phones wait.
    #[serde(default)]
    pub is_slow: bool,
    /// The mailboxes that it has lost, and has yet to refill.
    pub damaged_mailboxes: u64,
    /// The mailboxes that wait for a twin's reply.
    pub waiting_mailboxes: u64,
    /// The admitted journals whose slips may have yet to say so. Until then, only this relay knows.
    #[serde(default)]
    pub unshared_admissions: u64,
    /// Whether it may have push records that have yet to reach the cell which holds their phones.
    #[serde(default)]
    pub may_have_foreign_records: bool,
    /// Since it started.
    pub counts: CellCounts,
    /// Both its twins.
    pub twins: Vec<TwinFigures>,
    /// Unless no partitions are on their way to its cell.
    pub arrival: Option<Arrival>,
}

/// Each counts one for each mailbox.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellCounts {
    /// Its rounds.
    pub rounds: u64,
    /// Those that only an unsure pair has ended, so that their answers said `Refilling`.
    pub doubted_rounds: u64,
    /// Those that no twin has ended, so that their phones heard `busy`.
    pub failed_rounds: u64,
    /// The times that it has pulled from a twin.
    pub pulls: u64,
    /// Those that have not brought all.
    pub failed_pulls: u64,
}

/// What a relay knows of one twin.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TwinFigures {
    /// Where it is.
    pub site: Site,
    /// What it says of its disk, while both lanes are linked.
    pub certainty: Option<Certainty>,
    /// For how long it has had no link, or has owed a reply and said nothing.
    pub silent_ms: u64,
    /// Whether it has lately ended rounds later than phones wait.
    #[serde(default)]
    pub is_slow: bool,
    /// What waits to be sent to it.
    pub queued_bytes: u64,
    /// The partitions in which this relay has yet to take what the twin holds. Under load a few always differ.
    pub partitions_behind: u64,
    /// The mailboxes that it has pulled so far in catching up on those.
    pub mailboxes_pulled: u64,
    /// How long ago it last finished catching up with the twin, if it has since they met and its disk was last full.
    pub caught_up_ms_ago: Option<u64>,
}

impl CellFigures {
    /// Whether this relay and its twin in `site` can confirm an upload without the third.
    pub fn confirms_with(&self, site: Site) -> bool {
        !self.is_short && self.is_in_time_with(site)
    }

    /// Whether it has all that this twin holds, and keeps up with it.
    pub fn is_level_with(&self, site: Site) -> bool {
        let has_caught_up = |it: &TwinFigures| {
            it.certainty == Some(Certainty::Sure)
                && it.caught_up_ms_ago.is_some()
                && it.partitions_behind == 0
        };
        self.is_in_time_with(site)
            && (self.certainty, self.damaged_mailboxes) == (Certainty::Sure, 0)
            && self.twin(site).is_some_and(has_caught_up)
    }

    /// Whether either twin may go now. A cell is **whole** if all three of its relays say so.
    pub fn is_whole(&self) -> bool {
        self.twins.iter().all(|it| self.confirms_with(it.site) && self.is_level_with(it.site))
    }

    fn is_in_time_with(&self, site: Site) -> bool {
        let is_in_time = |it: &TwinFigures| !it.is_slow && it.silent_ms < CELL_WAIT_MS;
        !self.is_slow && self.twin(site).is_some_and(is_in_time)
    }

    fn twin(&self, site: Site) -> Option<&TwinFigures> {
        self.twins.iter().find(|it| it.site == site)
    }
}

impl Mailboxes {
    /// Unless it is no relay of a cell.
    pub fn cell_figures(&self, now: Time) -> Option<CellFigures> {
        let twins = self.twins.as_ref()?;
        let may_have_foreign_records = self.may_have_foreign_records();
        let (state, ago) = (twins.state(), |at_ms| now.monotonic_ms.saturating_sub(at_ms));
        let figures = state.twins.iter().map(|(site, twin)| {
            let is_linked = TwinLane::ALL.into_iter().all(|lane| twin.is_greeted(lane));
            let tour = twin.catching_up.tour.as_ref();
            TwinFigures {
                site: *site,
                certainty: is_linked.then_some(twin.report.certainty),
                silent_ms: twin.silent_ms.map_or(0, ago),
                is_slow: twin.pace.is_slow(now.monotonic_ms),
                queued_bytes: twin.links.values().map(|outbox| outbox.bytes as u64).sum(),
                partitions_behind: tour.map_or(0, |tour| tour.partitions_left() as u64),
                mailboxes_pulled: tour.map_or(0, |tour| tour.pulled),
                caught_up_ms_ago: twin.catching_up.ended_ms.map(ago),
            }
        });
        Some(CellFigures {
            certainty: state.disk.certainty,
            is_cut_off: twins.is_cut_off(now),
            is_short: twins.depot.is_short() || self.is_disk_full(),
            is_slow: self.sync_ms(now) >= CELL_WAIT_MS,
            damaged_mailboxes: state.disk.damaged.len() as u64,
            waiting_mailboxes: state.rounds.open_count() as u64,
            unshared_admissions: self.passes.unshared() as u64,
            may_have_foreign_records,
            counts: state.counts,
            twins: figures.collect(),
            arrival: state.moves.arrival(state.saved_arrival()),
        })
    }
}
