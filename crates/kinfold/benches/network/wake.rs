//! A wake with nothing new, on a guardian of 30 journals.
//!
//! Round trips are counted by the clock, behind a proxy that delays each of the phone's bytes.

use std::time::Duration;

use kinfold::{Phone, PhoneOptions, SyncReport};
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, PATIENCE, connect, found, save};
use crate::process;
use crate::proxy::Link;
use crate::size::size;

const JOURNALS: usize = size(30, 3);
const WAKES: u32 = size(200, 2);
const ROUND_TRIP: Duration = Duration::from_millis(400);

pub async fn run() {
    println!(
        "an idle wake of {JOURNALS} journals; CPU is the phone's open, wake and close, and the relays'"
    );
    println!("relays  connections  handshake B  other B  round trips after TLS  CPU ms  wall ms");
    for relays in [2, 4, 8, 24] {
        let cluster = Cluster::start(relays).await;
        set_up(&cluster).await;
        let delayed = Link::new(f64::INFINITY, ROUND_TRIP).lead_to(&cluster.contacts).await;
        let options = || cluster.phone_options("guardian-0");
        // The first wake fetches the last receipts.
        wake(options()).await;
        let (cpu, start) = (process::cpu(), Instant::now());
        for _ in 0..WAKES {
            wake(options()).await;
        }
        let [cpu_ms, wall_ms] =
            [process::cpu() - cpu, start.elapsed()].map(|time| (time / WAKES).as_secs_f64() * 1e3);
        let mut far = options();
        far.config.relays = delayed.clone();
        let SyncReport { traffic, elapsed_ms, .. } = wake(far).await;
        println!(
            "{relays:6} {:12} {:12} {:8} {:22.2} {cpu_ms:7.2} {wall_ms:8.2}",
            traffic.connections,
            traffic.handshake_bytes,
            traffic.sent_bytes + traffic.received_bytes - traffic.handshake_bytes,
            elapsed_ms as f64 / ROUND_TRIP.as_millis() as f64 - 1.0,
        );
    }
}

async fn set_up(cluster: &Cluster) {
    let guardians = cluster.guardians().await;
    connect(&guardians).await;
    for index in 0..JOURNALS {
        let owner = cluster.phone(&format!("owner-{index}")).await;
        found(&owner, &guardians).await;
        owner.connect().await.unwrap();
        save(&owner, "note", &[0; 256]).await;
        owner.sync(PATIENCE).await.unwrap();
        owner.close().await.unwrap();
    }
    sleep(Duration::from_secs(1)).await;
    for guardian in guardians {
        guardian.sync(PATIENCE).await.unwrap();
        guardian.close().await.unwrap();
    }
}

async fn wake(options: PhoneOptions) -> SyncReport {
    let phone = Phone::open(options).await.unwrap();
    let report = phone.sync(PATIENCE).await.unwrap();
    assert!(report.idle && report.caught_up, "{report:?}");
    phone.close().await.unwrap();
    report
}
