//! Notes when the relays have confirmed a save, and holds a service to that.

use std::collections::HashSet;
use std::time::Duration;

use kinfold::Phone;
use tokio::time::{Instant, sleep};

use super::clock;
use super::host::Host;
use super::layout::{GUARDIANS, Place};
use super::ledger::{Note, prefix};
use super::records::Count;
use crate::script::Line;

/// A device is looked at again after this share of its wait so far, within these bounds. To wait
/// for it instead would begin a new wake, and so add to the relays' load.
const LOOK_SHARE: u32 = 4;
const LOOK_MIN: Duration = Duration::from_millis(20);
const LOOK_MAX: Duration = Duration::from_millis(250);

impl Host {
    /// Waits until the relays have confirmed all that an online device has saved, and notes that.
    pub async fn await_upload(&self, place: Place, phone: &Phone) -> anyhow::Result<()> {
        let (Some(line), began) = (self.unconfirmed(place), Instant::now()) else { return Ok(()) };
        loop {
            sleep((began.elapsed() / LOOK_SHARE).clamp(LOOK_MIN, LOOK_MAX)).await;
            if phone.call(|node| Ok(node.is_idle() && node.is_caught_up())).await? {
                return self.post.write(Note::Confirmed(place, line, clock::now_ms()));
            }
        }
    }

    /// Waits until a guardian who has just connected to a service has caught up. It must then hold
    /// every save that the service had confirmed before.
    pub async fn check_catch_up(
        &self,
        phase: usize,
        place: Place,
        phone: &Phone,
    ) -> anyhow::Result<()> {
        if self.machine.cells == 0 || !GUARDIANS.contains(&place.seat) {
            return Ok(());
        }
        let confirmed = |ward: Place| {
            let ledger = self.post.ledger();
            let batches = ledger.batches_of(ward.person).filter(|it| it.confirmed_ms.is_some());
            let saves: Vec<_> = batches.map(|it| (it.line, prefix(&it.last.fact))).collect();
            (!saves.is_empty()).then_some((ward.person, saves))
        };
        let wanted: Vec<_> = self.layout.wards(place).into_iter().filter_map(confirmed).collect();
        phone.wait_caught_up().await?;
        let wanted = wanted.into_iter().filter(|it| self.post.ledger().keeps_roster(it.0));
        let wanted = wanted.map(|(person, saves)| Ok((person, self.journal(person)?, saves)));
        let mut wanted: Vec<_> = wanted.collect::<anyhow::Result<_>>()?;
        let lacking = phone.call(move |node| {
            for (_, journal, saves) in &mut wanted {
                let held: HashSet<_> = node.fact_ids(*journal)?.iter().map(prefix).collect();
                saves.retain(|(_, fact)| !held.contains(fact));
            }
            Ok(wanted)
        });
        for (person, _, saves) in lacking.await? {
            for (line, _) in saves {
                let key = self.key(person, line).name;
                self.meter().violation(format!("{key} was confirmed, and a later wake lacks it"));
            }
        }
        self.meter().count(phase, Count::WakesAudited, 1);
        Ok(())
    }

    /// The line of a device's last batch, unless that is confirmed.
    fn unconfirmed(&self, place: Place) -> Option<Line> {
        let ledger = self.post.ledger();
        let last = ledger.batches.get(&place)?.last()?;
        (last.confirmed_ms.is_none() && !self.machine.relays.is_empty()).then_some(last.line)
    }
}
