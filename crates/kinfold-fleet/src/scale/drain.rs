//! Brings open saves and operations to their end without waiting for scripted windows: the
//! devices and the guardians concerned take turns to sync.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures_util::{StreamExt, stream};
use kinfold::Phone;

use super::clock;
use super::host::{Host, Stage};
use super::layout::{ALL_GUARDIANS, NEWCOMER, Place, RESCUERS};
use super::ledger::{Fate, Ledger, Mark};
use super::phones::{Need, sync};
use super::records::Count;

const SYNCS_AT_ONCE: usize = 32;
/// The shortest turn. People need a moment for their errands.
const TURN_MIN: Duration = Duration::from_millis(250);

/// Runs until the group has nothing open, or `seconds` have passed.
pub async fn run(host: &Arc<Host>, stage: Stage, seconds: u64) -> anyhow::Result<()> {
    host.meet(stage, Mark::Began(stage.number)).await?;
    let taken = |turn| host.has_reached(Mark::Turn(stage.number, turn));
    for turn in (0..).skip_while(|&turn| taken(turn)) {
        let waiting = waiting(host, &host.post.ledger());
        if waiting.is_empty() || clock::now_ms() > stage.start_ms + seconds * 1000 {
            let here = waiting.iter().filter(|place| place.person.home == host.layout.me);
            host.meter().count(stage.number, Count::Unfinished, here.count() as u64);
            break;
        }
        let phones = if turn % 2 == 0 { guardians(host, &waiting) } else { waiting };
        let mine = |it: &Place| it.seat < RESCUERS.start && host.layout.host(*it) == host.layout.me;
        let syncs = stream::iter(phones.into_iter().filter(mine));
        let syncs = syncs.for_each_concurrent(SYNCS_AT_ONCE, |place| async move {
            host.tolerate(wake(host, place).await.context("draining"));
        });
        tokio::join!(syncs, tokio::time::sleep(TURN_MIN));
        host.meet(stage, Mark::Turn(stage.number, turn)).await?;
        host.meter().count(stage.number, Count::Turns, 1);
    }
    Ok(())
}

async fn wake(host: &Arc<Host>, place: Place) -> anyhow::Result<()> {
    let work = |phone: Phone| async move {
        let synced = sync(&phone).await;
        if host.observe(place, &phone).await? { sync(&phone).await } else { synced }
    };
    host.with(place, Need::Online, work).await
}

/// The phones on living hosts that wait for an acknowledgement or an operation.
fn waiting(host: &Host, ledger: &Ledger) -> BTreeSet<Place> {
    let living = |at| !ledger.gone.contains(&at);
    let saving = ledger.batches.iter().filter(|(_, all)| all.iter().any(|it| it.fate.is_none()));
    let proposing = ledger.operations.iter().filter(|(_, it)| it.fate.is_none());
    let replaced = |place: &Place| {
        let fate = |seat| ledger.recovery_fate(place.person.seat(seat));
        RESCUERS.map(fate).any(|fate| matches!(fate, Some(Fate::Done(_))))
    };
    let devices = saving.map(|(&place, _)| place).chain(proposing.map(|(key, _)| key.0));
    let devices = devices.filter(|it| it.seat < RESCUERS.start && !replaced(it));
    let mut waiting: BTreeSet<_> = devices.filter(|&it| living(host.layout.host(it))).collect();
    let rescuers = ledger.rescuers.iter().filter(|&(_, &at)| living(at)).map(|(&place, _)| place);
    waiting.extend(rescuers.filter(|&place| ledger.recovery_fate(place).is_none()));
    waiting
}

fn guardians(host: &Host, waiting: &BTreeSet<Place>) -> BTreeSet<Place> {
    let ledger = host.post.ledger();
    let seats = waiting.iter().flat_map(|it| ALL_GUARDIANS.map(|seat| it.person.seat(seat)));
    let seated = seats.filter(|it| it.seat != NEWCOMER || ledger.changes.contains_key(&it.person));
    seated.map(|place| host.layout.phone(place)).collect()
}
