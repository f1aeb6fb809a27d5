//! Brings open saves and operations to their end without waiting for scripted windows. A group
//! takes a few bands at a time: the devices that wait look whether their answer has come, and then
//! those that still wait are online together with their guardians.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use kinfold::Phone;
use tokio::time::timeout;

use super::clock;
use super::host::{Host, Stage};
use super::layout::{ALL_GUARDIANS, NEWCOMER, Person, Place, RESCUERS};
use super::ledger::{Kind, Ledger, Mark};
use super::phones::{Need, sync};
use super::records::Count;

const BANDS_AT_ONCE: usize = 4;
/// A band goes offline once nothing has ended for this long, times the number of the turn.
const LULL: Duration = Duration::from_secs(3);

/// Runs until the group has nothing open, or `seconds` have passed.
pub async fn run(host: &Arc<Host>, stage: Stage, seconds: u64) -> anyhow::Result<()> {
    let identities = host.scenario().identities;
    let bands = identities / host.layout.band;
    let all = || waiting(host, &host.post.ledger(), 0..identities);
    host.meet(stage, Mark::Began(stage.number)).await?;
    // A group that comes late has the same time as the others.
    let end_ms = clock::now_ms() + seconds * 1000;
    let has_time = || clock::now_ms() <= end_ms;
    for turn in (1..).take_while(|_| has_time() && !all().is_empty()) {
        let due = stream::iter((0..bands).take_while(|_| has_time()));
        let due = due.map(|band| drain(host, stage, turn, band));
        due.buffer_unordered(BANDS_AT_ONCE).try_collect::<()>().await?;
        host.meter().count(stage.number, Count::Turns, 1);
    }
    let here = all().into_iter().filter(|place| place.person.home == host.layout.me);
    host.meter().count(stage.number, Count::Unfinished, here.count() as u64);
    Ok(())
}

async fn drain(host: &Arc<Host>, stage: Stage, turn: u32, band: u32) -> anyhow::Result<()> {
    let mark = Mark::Looked(stage.number, turn, band);
    if host.has_reached(mark) {
        return Ok(());
    }
    let open = |ledger: &Ledger| waiting(host, ledger, host.layout.band(band));
    if turn == 1 && !host.machine.relays.is_empty() {
        let devices = open(&host.post.ledger());
        wake(host, devices, || async {}).await;
    }
    host.meet(stage, mark).await?;
    let mut phones = open(&host.post.ledger());
    phones.extend(guardians(host, &phones));
    let stay = || async {
        let mut count = open(&host.post.ledger()).len();
        while count > 0 {
            let fewer = |ledger: &Ledger| Some(open(ledger).len()).filter(|&now| now < count);
            count = timeout(LULL * turn, host.post.wait(fewer)).await.unwrap_or(0);
        }
    };
    wake(host, phones, stay).await;
    Ok(())
}

/// Those of `phones` that are on this host sync, and are then online until `stay` ends.
async fn wake<F: Future>(host: &Arc<Host>, phones: BTreeSet<Place>, stay: impl Fn() -> F) {
    let mine = |it: &Place| it.seat < RESCUERS.start && host.layout.host(*it) == host.layout.me;
    let stay = &stay;
    let one = |place| async move {
        let work = |phone: Phone| async move {
            let synced = sync(&phone).await;
            host.observe(place, &phone).await?;
            stay().await;
            // With no relay, a phone may find nobody until it has stayed.
            if host.machine.relays.is_empty() { Ok(()) } else { synced }
        };
        host.tolerate(host.with(place, Need::Online, work).await.context("draining"));
    };
    join_all(phones.into_iter().filter(mine).map(one)).await;
}

/// The phones on living hosts that wait for an acknowledgement or an operation, among the people
/// with these numbers. A change to a guardian who is gone can never end, so it is left out.
fn waiting(host: &Host, ledger: &Ledger, indexes: Range<u32>) -> BTreeSet<Place> {
    let living = |place| !ledger.gone.contains(&host.layout.host(place));
    let mut waiting = BTreeSet::new();
    for home in host.layout.positions() {
        let [from, to] = [indexes.start, indexes.end].map(|index| Person { home, index }.seat(0));
        let saving = ledger.batches.range(from..to);
        let saving = saving.filter(|(_, all)| all.iter().any(|it| it.fate.is_none()));
        let proposing = ledger.operations.range((from, 0)..(to, 0)).filter(|((place, _), it)| {
            it.fate.is_none() && (it.kind != Kind::Change || living(place.person.seat(NEWCOMER)))
        });
        let devices = saving.map(|(&place, _)| place).chain(proposing.map(|(key, _)| key.0));
        waiting.extend(devices.filter(|&it| it.seat < RESCUERS.start && living(it)));
        let rescuers = ledger.rescuers.range(from..to).filter(|(_, at)| !ledger.gone.contains(at));
        waiting
            .extend(rescuers.map(|(&it, _)| it).filter(|&it| ledger.recovery_fate(it).is_none()));
    }
    waiting
}

fn guardians(host: &Host, waiting: &BTreeSet<Place>) -> BTreeSet<Place> {
    let ledger = host.post.ledger();
    let seats = waiting.iter().flat_map(|it| ALL_GUARDIANS.map(|seat| it.person.seat(seat)));
    let seated = seats.filter(|it| it.seat != NEWCOMER || ledger.changes.contains_key(&it.person));
    seated.map(|place| host.layout.phone(place)).collect()
}
