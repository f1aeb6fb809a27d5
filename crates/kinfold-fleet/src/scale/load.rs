//! A load phase: phones keep to their windows by the wall clock, whatever the system does.

use std::sync::Arc;
use std::time::Duration;

use kinfold::Phone;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::host::{Host, Stage};
use super::layout::Place;
use super::ledger::Kind;
use super::owner::Saves;
use super::phones::Need;
use super::records::{Count, Wait};
use super::scenario::Load;
use super::schedule::{Deed, Floor, Schedule, Wake};
use super::{clock, errands};

/// Runs the wakes of this host's people from number `first` on. After a restart it leaves out what is past.
pub async fn run(host: &Arc<Host>, stage: Stage, load: &Load, first: u32) -> anyhow::Result<()> {
    let (seed, photo_share) = (host.seed(stage), host.scenario().photo_share);
    let schedule = Schedule { layout: &host.layout, load, seed, photo_share };
    let wakes = schedule.wakes(load.people(first, host.scenario()));
    let joined_ms = clock::now_ms();
    // Phones that are online when the phase starts connect one by one in the time until then.
    let early = wakes.iter().take_while(|wake| wake.window.start < 0.0).count() as u64;
    let lead_ms = stage.start_ms.saturating_sub(joined_ms + 1000);
    let mut running = JoinSet::new();
    for (count, wake) in (0..).zip(wakes) {
        let start_ms = clock::after(stage.start_ms, wake.window.start);
        clock::sleep_until(if count < early {
            joined_ms + lead_ms * count / early
        } else {
            start_ms
        })
        .await;
        let end_ms = clock::after(stage.start_ms, wake.window.end);
        if clock::now_ms() >= end_ms {
            host.meter().count(stage.number, Count::WakesMissed, (end_ms > joined_ms).into());
            continue;
        }
        let floor = |&(at, deed): &(f64, Deed)| {
            let (at, until) = (deed == Deed::Save).then(|| schedule.floor(wake.phone, at))??;
            let [at_ms, until_ms] = [at, until].map(|time| clock::after(stage.start_ms, time));
            Some(Floor { at_ms, until_ms })
        };
        let (host, floors) = (host.clone(), wake.deeds.iter().map(floor).collect());
        running.spawn(async move {
            let work = |phone| live(&host, stage, &wake, floors, joined_ms, phone);
            host.tolerate(host.with(wake.phone, Need::Online, work).await);
        });
        while running.try_join_next().is_some() {}
    }
    running.join_all().await;
    clock::sleep_until(stage.start_ms + load.seconds * 1000).await;
    Ok(())
}

/// One window of a phone that has just connected.
async fn live(
    host: &Host,
    stage: Stage,
    wake: &Wake,
    floors: Vec<Option<Floor>>,
    joined_ms: u64,
    phone: Phone,
) -> anyhow::Result<()> {
    let start_ms = clock::after(stage.start_ms, wake.window.start);
    let wake_end_ms = clock::after(stage.start_ms, wake.window.end);
    if start_ms >= stage.start_ms.max(joined_ms) {
        host.meter().time(stage.number, Wait::HostLag, clock::now_ms().saturating_sub(start_ms));
    }
    for (&(at, deed), floor) in wake.deeds.iter().zip(floors) {
        let at_ms = clock::after(stage.start_ms, at);
        if at_ms >= joined_ms {
            meanwhile(host, at_ms, host.await_upload(wake.phone, &phone)).await;
            let bytes = host.scenario().value_bytes;
            let saves = Saves { phase: stage.number, count: 1, bytes, at_ms, wake_end_ms, floor };
            host.tolerate(act(host, wake.phone, &phone, deed, saves).await);
        }
    }
    let watch = async {
        host.await_upload(wake.phone, &phone).await?;
        host.check_catch_up(stage.number, wake.phone, &phone).await
    };
    meanwhile(host, wake_end_ms, watch).await;
    Ok(())
}

/// Waits until `time_ms`, and lets `work` get as far as it can by then.
async fn meanwhile(host: &Host, time_ms: u64, work: impl Future<Output = anyhow::Result<()>>) {
    let left = Duration::from_millis(time_ms.saturating_sub(clock::now_ms()));
    host.tolerate(timeout(left, work).await.unwrap_or(Ok(())));
    clock::sleep_until(time_ms).await;
}

async fn act(
    host: &Host,
    place: Place,
    phone: &Phone,
    deed: Deed,
    saves: Saves,
) -> anyhow::Result<()> {
    // A person's roster changes once in a run. Later operations are rotations.
    let untouched = host.post.ledger().keeps_roster(place.person);
    match deed {
        Deed::Save => host.save(place, phone, saves).await.map(drop),
        Deed::Photo => {
            let photo = Saves { bytes: host.scenario().photo_bytes, floor: None, ..saves };
            host.save(place, phone, photo).await.map(drop)
        }
        Deed::Change if untouched => {
            host.begin(place, Kind::Change)?;
            host.post.sync().await
        }
        Deed::Recover if untouched => errands::start_rivals(host, place.person).await,
        Deed::Rotate | Deed::Change | Deed::Recover => {
            let line = host.begin(place, Kind::Rotation)?;
            host.propose(place, line, phone, kinfold::Operation::Rotate).await
        }
    }
}
