//! Promise 2: replicas that hold the same show the same, and no view goes backward.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use kinfold_core::{Hash, View};

use super::Sight;
use crate::hostile::ledger::{Ledger, Values};
use crate::sim::HostId;

/// Remembers every view that was shown.
#[derive(Default)]
pub(in crate::hostile) struct Forward {
    by_holds: BTreeMap<Hash, View>,
    by_state: BTreeMap<Hash, Values>,
    last: BTreeMap<HostId, Sight>,
    /// Devices that went back without being able to tell. Their own views are not promised.
    pub(in crate::hostile) deceived: BTreeSet<HostId>,
}

impl Forward {
    pub(in crate::hostile) fn shown(
        &mut self,
        phone: HostId,
        sight: &Sight,
        ledger: &Ledger,
    ) -> Result<()> {
        self.identical(sight).and_then(|()| self.onward(phone, sight, ledger)).context("promise 2")
    }

    /// The newest view of each phone.
    pub(in crate::hostile) fn sights(&self) -> impl Iterator<Item = (HostId, &Sight)> {
        self.last.iter().map(|(phone, sight)| (*phone, sight))
    }

    fn identical(&mut self, Sight { view, values }: &Sight) -> Result<()> {
        let view = View { device: false, ..view.clone() };
        let twin = self.by_holds.entry(view.holds).or_insert_with(|| view.clone());
        ensure!(*twin == view, "the same holdings show {twin:?} and {view:?}");
        if let Some(values) = values {
            let twin = self.by_state.entry(view.state).or_insert_with(|| values.clone());
            ensure!(twin == values, "the same state shows {twin:?} and {values:?}");
        }
        Ok(())
    }

    fn onward(&mut self, phone: HostId, sight: &Sight, ledger: &Ledger) -> Result<()> {
        let before = self.last.insert(phone, sight.clone()).unwrap_or_else(|| sight.clone());
        if self.deceived.contains(&phone) {
            return Ok(());
        }
        let (from, to) = (before.view.epoch, sight.view.epoch);
        ensure!(from <= to, "the epoch fell from {from} to {to}");
        if let Some(log) = sight.shorter_log(&before) {
            bail!("log {log} went back from {:?} to {:?}", before.view.settled, sight.view.settled);
        }
        let Some(values) = &sight.values else { return Ok(()) };
        ledger.require_all_of(before.values.iter().chain([values]), values)?;
        for (line, _) in ledger.acknowledged().filter(|(_, save)| save.phone == phone) {
            ensure!(ledger.is_included(line, values), "its own acknowledged line {line} is gone");
        }
        Ok(())
    }
}
