//! What a relay's metrics say of the cells. Reading it asks no database.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use kinfold_core::{Committed, DiskError, Swap, Swapped};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::Histogram;

use super::Postgres;
use super::copies::Copies;

const COMMIT_BOUNDS_S: [f64; 10] = [0.001, 0.003, 0.01, 0.03, 0.1, 0.3, 0.5, 1.0, 2.0, 10.0];

/// The commits and swaps of one relay.
#[derive(Clone)]
pub(crate) struct Meter {
    pub commits: Family<[(&'static str, String); 1], Histogram>,
    pub swaps: Family<[(&'static str, String); 2], Counter>,
}

/// One cell's part of a [`Meter`], which needs no look-up by label.
pub(super) struct CellMeter {
    commits: Histogram,
    won: Counter,
    lost: Counter,
    unknown: Counter,
}

/// A cell as a relay last saw it, which is within a second or two unless it is out of reach.
pub(crate) struct CellReading {
    pub name: String,
    pub is_up: bool,
    pub has_lease: bool,
    pub standbys: i64,
    pub lag_bytes: i64,
    pub partitions: i64,
    pub mailboxes: i64,
    pub held_bytes: i64,
    /// Each site, and how many requests its copy has failed for damage.
    pub damage: Vec<(String, u64)>,
}

impl Meter {
    pub(super) fn new() -> Self {
        let histogram: fn() -> Histogram = || Histogram::new(COMMIT_BOUNDS_S);
        Self { commits: Family::new_with_constructor(histogram), swaps: Family::default() }
    }

    pub(super) fn of(&self, Copies { cell, .. }: &Copies) -> CellMeter {
        let [won, lost, unknown] = ["won", "lost", "unknown"].map(|outcome| {
            self.swaps.get_or_create_owned(&[("cell", cell.clone()), ("outcome", outcome.into())])
        });
        let commits = self.commits.get_or_create_owned(&[("cell", cell.clone())]);
        CellMeter { commits, won, lost, unknown }
    }
}

impl CellMeter {
    /// A swap that only checks its head is not counted.
    pub fn count(
        &self,
        swaps: Vec<Swap>,
        commit: impl FnOnce(Vec<Swap>) -> Result<Committed, DiskError>,
    ) -> Result<Committed, DiskError> {
        let changes = Vec::from_iter((0..swaps.len()).filter(|it| swaps[*it].edit.is_some()));
        let start = Instant::now();
        let committed =
            commit(swaps).inspect_err(|_| _ = self.unknown.inc_by(changes.len() as u64))?;
        self.commits.observe(start.elapsed().as_secs_f64());
        let won =
            changes.iter().filter(|it| matches!(committed.swapped[**it], Swapped::Won(_))).count();
        self.won.inc_by(won as u64);
        self.lost.inc_by((changes.len() - won) as u64);
        Ok(committed)
    }
}

impl Postgres {
    pub(crate) fn meter(&self) -> &Meter {
        &self.shared.meter
    }

    pub(crate) fn readings(&self) -> Vec<CellReading> {
        let readings = self.shared.cells.iter().map(|cell| {
            let seen = *cell.seen.lock();
            CellReading {
                name: cell.copies.cell.clone(),
                is_up: cell.link().is_ok(),
                has_lease: seen.has_lease,
                standbys: cell.standbys.load(Relaxed),
                lag_bytes: seen.lag_bytes,
                partitions: seen.partitions,
                mailboxes: seen.mailboxes,
                held_bytes: seen.held_bytes,
                damage: cell
                    .copies
                    .all
                    .iter()
                    .map(|it| (it.site.clone(), it.damage.count()))
                    .collect(),
            }
        });
        readings.collect()
    }
}
