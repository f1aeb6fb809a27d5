//! Data that piles up while guardians are away, and their return.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow};
use futures_util::future::{join_all, try_join_all};
use futures_util::{StreamExt, TryStreamExt, stream};
use kinfold::{JournalId, Node, Phone};
use rand::RngExt;
use tokio::time::{Instant, sleep, timeout_at};

use super::host::{Host, Stage};
use super::layout::{GUARDIANS, Person, Place};
use super::ledger::{Ledger, Mark, Note};
use super::owner::Saves;
use super::phones::{Need, sync};
use super::records::{Column, Count, Histogram, Wait};
use super::scenario::{Backlog, PEAK_OPERATIONS_S, RECOVERY_SHARE, Storm, WINDOW_S};
use super::{clock, errands, load, schedule};
use crate::script::Window;

/// How often a guardian that claims to have caught up, and has not, is looked at again.
const RECOUNT: Duration = Duration::from_millis(250);
const UPLOADS_AT_ONCE: usize = 32;
const MEGABYTE: u32 = 1_000_000;

/// The first devices on this host save their backlog offline, and then upload it.
pub async fn backlog(host: &Arc<Host>, stage: Stage, backlog: &Backlog) -> anyhow::Result<()> {
    let (count, bytes) = (backlog.batch_facts, host.scenario().value_bytes);
    let places = host.layout.mine(0, 0..backlog.identities);
    pile_up(host, stage, places.collect(), backlog.batches, count, bytes).await
}

/// The same for the identities that have their full data.
pub async fn fill(host: &Arc<Host>, stage: Stage) -> anyhow::Result<()> {
    let places = host.layout.mine(0, 0..host.scenario().identities);
    let places = places.filter(|place| host.is_full(place.person)).collect();
    pile_up(host, stage, places, host.scenario().full_megabytes, 1, MEGABYTE).await
}

/// The guardians of the last backlog return, while rival recoveries start at the peak's rate.
pub async fn run(host: &Arc<Host>, stage: Stage, storm: &Storm) -> anyhow::Result<()> {
    let (phase, backlog) = host.scenario().backlog_before(stage.number).context("no backlog")?;
    let mut rng = schedule::stream(&host.seed(stage), &("storm", host.layout.me));
    let span = Window { start: 0.0, end: storm.seconds as f64 };
    let rate_s = PEAK_OPERATIONS_S * RECOVERY_SHARE * f64::from(host.scenario().identities);
    let rate_s = rate_s * storm.rivals.unwrap_or(1.0);
    let rivals = schedule::arrivals(&mut rng, rate_s, span).into_iter().map(|at| {
        let person =
            Person { home: host.layout.me, index: rng.random_range(0..backlog.identities) };
        async move {
            clock::sleep_until(clock::after(stage.start_ms, at)).await;
            let untouched = host.post.ledger().keeps_roster(person);
            if untouched { errands::start_rivals(host, person).await } else { Ok(()) }
        }
    });
    let rivals = try_join_all(rivals.collect::<Vec<_>>());
    let bands = 0..backlog.identities / host.layout.band;
    let phones =
        bands.flat_map(|band| GUARDIANS.map(move |seat| host.layout.my_guardian(seat, band)));
    let returns = phones.map(|phone| {
        let at_ms = clock::after(stage.start_ms, rng.random::<f64>() * span.end);
        let (host, storm) = (host.clone(), storm.clone());
        tokio::spawn(async move {
            if !host.has_reached(Mark::Returned(stage.number, phone)) {
                clock::sleep_until(at_ms).await;
                host.insist(|| come_back(&host, stage, phase, phone, at_ms, &storm)).await;
            }
        })
    });
    let saves = storm.load.iter().map(|it| load::run(host, stage, it, backlog.identities));
    let (rivals, returns, saves) = tokio::join!(rivals, join_all(returns), try_join_all(saves));
    returns.into_iter().collect::<Result<(), _>>()?;
    rivals.and(saves).map(drop)
}

async fn pile_up(
    host: &Arc<Host>,
    stage: Stage,
    places: Vec<Place>,
    batches: u32,
    count: u32,
    bytes: u32,
) -> anyhow::Result<()> {
    let phase = stage.number;
    let upload = |place: Place| async move {
        let work = |phone: Phone| async move {
            let here = |ledger: &Ledger| {
                ledger.batches_of(place.person).filter(|it| it.phase == phase).count()
            };
            let saved = here(&host.post.ledger()) as u32;
            for _ in saved..batches {
                let at_ms = clock::now_ms();
                let saves = Saves { phase, count, bytes, at_ms, wake_end_ms: 0, floor: None };
                if !host.save(place, &phone, saves).await? {
                    return Ok(0);
                }
            }
            // A device whose owner has been recovered may be turned away.
            let synced = if host.machine.relays.is_empty() { Ok(()) } else { sync(&phone).await };
            if host.post.ledger().is_lost(place.person) {
                return Ok(0);
            }
            synced?;
            Ok(phone.status(host.journal(place.person)?).await?.facts)
        };
        host.with(place, Need::Offline, work).await.context("uploading a backlog")
    };
    let each = |place: Place| async move {
        if host.post.ledger().uploaded.contains_key(&(phase, place.person)) {
            return Ok(());
        }
        let facts = host.attempt(|| upload(place)).await.unwrap_or(0);
        host.post.write(Note::Uploaded(phase, vec![(place.person, facts)]))
    };
    stream::iter(places).map(each).buffer_unordered(UPLOADS_AT_ONCE).try_collect().await
}

/// Times one guardian from connecting until it holds as many facts as each owner uploaded.
async fn come_back(
    host: &Arc<Host>,
    stage: Stage,
    backlog_phase: usize,
    place: Place,
    at_ms: u64,
    storm: &Storm,
) -> anyhow::Result<()> {
    let (meter, wards) = (host.meter(), host.layout.wards(place));
    let owners = wards[0].person.home;
    let known = |ledger: &Ledger| {
        ledger.reached(owners, Mark::Finished(backlog_phase)) || ledger.gone.contains(&owners)
    };
    host.post.until(known).await;
    let mut expected = Vec::new();
    for ward in &wards {
        let journal = host.journal(ward.person)?;
        let ledger = host.post.ledger();
        let left = ward.seat == GUARDIANS.start && ledger.changes.contains_key(&ward.person);
        let facts = ledger.uploaded.get(&(backlog_phase, ward.person));
        expected.extend(facts.filter(|_| !left).map(|&facts| (journal, facts)));
    }
    meter.time(stage.number, Wait::HostLag, clock::now_ms().saturating_sub(at_ms));
    meter.add(Column::Returned, 1);
    let began = Instant::now();
    let work = |phone: Phone| async move {
        let end = began + Duration::from_secs(storm.window_s.unwrap_or(WINDOW_S as u64));
        let said = timeout_at(end, phone.wait_caught_up()).await.ok().transpose()?;
        let counted = recount(&phone, expected.into(), end);
        let outcome = if said.is_some() { counted.await? } else { None };
        let took_ms = outcome.map_or(Histogram::NEVER, |_| began.elapsed().as_millis() as u64);
        let tick_s = host.scenario().tick_s;
        meter.edit(stage.number, |figures| figures.trace(Wait::CatchUp, at_ms, took_ms, tick_s));
        let is_plain = || wards.iter().all(|it| host.post.ledger().keeps_roster(it.person));
        if host.machine.cells > 0 && said.is_some() && outcome != Some(false) && is_plain() {
            meter
                .violation(format!("{place:?} was told that it had caught up, and lacked backlog"));
        }
        meter.count(stage.number, Count::Returned, 1);
        if let Some(claimed_early) = outcome {
            meter.add(Column::CaughtUp, 1);
            meter.count(stage.number, Count::CaughtUp, 1);
            meter.count(stage.number, Count::CaughtUpEarly, claimed_early.into());
            host.post.write(Note::Reached(Mark::CaughtUp(stage.number, place)))?;
        } else if said.is_some() {
            meter.count(stage.number, Count::NotInMailboxes, 1);
        } else {
            meter.count(stage.number, Count::OutOfTime, 1);
            let shortfalls = phone.call(|node| Ok(node.outcome().shortfalls)).await?;
            let causes = BTreeSet::from_iter(shortfalls.iter().map(|it| it.cause));
            meter.trouble(&anyhow!("a guardian did not catch up: {causes:?}"));
        }
        host.post.write(Note::Reached(Mark::Returned(stage.number, place)))?;
        sleep(Duration::from_secs(storm.linger_s)).await;
        Ok(())
    };
    host.with(place, Need::Online, work).await.context("returning in the storm")
}

/// Waits until the phone holds these many facts, and returns whether it lacked any at first.
/// Returns nothing if a count that ends after `end` shows that it still does.
async fn recount(
    phone: &Phone,
    expected: Arc<[(JournalId, u64)]>,
    end: Instant,
) -> anyhow::Result<Option<bool>> {
    let mut claimed_early = false;
    loop {
        let expected = expected.clone();
        let complete = move |node: &mut Node| {
            let holds = |all, &(journal, facts)| Ok(all && node.status(journal)?.facts >= facts);
            expected.iter().try_fold(true, holds)
        };
        if phone.call(complete).await? {
            return Ok(Some(claimed_early));
        }
        if Instant::now() >= end {
            return Ok(None);
        }
        claimed_early = true;
        sleep(RECOUNT).await;
    }
}
