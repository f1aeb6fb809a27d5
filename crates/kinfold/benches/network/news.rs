//! What wakes with news cost a phone in round trips, bytes, syncs and flash. Linux only.
//!
//! The relays keep their mailboxes in memory, so that all of the process's writes are the phone's.

use std::time::Duration;

use kinfold::{Contact, Key, Operation, Phone, SyncReport};
use tempfile::TempDir;

use crate::cluster::{Cluster, PATIENCE, found};
use crate::proxy::Link;
use crate::size::size;
use crate::syncs;

const JOURNALS: usize = size(30, 3);
const VALUE: [u8; 256] = [7; _];
const ROUNDS: usize = size(100, 2);
/// One round in this many goes over a slow link, on which the clock counts the round trips.
const FAR_EVERY: usize = size(25, 2);
const ROUND_TRIP: Duration = Duration::from_millis(size(600, 60));

/// 30 owners with the same five guardians. The first owner and the first guardian are closed.
struct Town {
    cluster: Cluster,
    owners: Vec<Phone>,
    guardians: Vec<Phone>,
    _memory: TempDir,
}

/// What one phone spent from its opening to its closing.
struct Wake {
    report: SyncReport,
    syncs: u64,
    written_bytes: u64,
    is_far: bool,
}

pub async fn run() {
    let town = Town::found().await;
    let far = Link::new(f64::INFINITY, ROUND_TRIP).lead_to(&town.cluster.contacts).await;
    let [mut owner, mut later, mut alone, mut among] = [(); 4].map(|()| Vec::new());
    for round in 0..2 * ROUNDS {
        let relays = if round % FAR_EVERY == FAR_EVERY - 1 { &far } else { &town.cluster.contacts };
        town.save(round, 1).await;
        owner.push(town.wake("owner-0", relays, saves(round, 1), PATIENCE).await);
        let guardian = town.wake("guardian-0", relays, Vec::new(), PATIENCE).await;
        // At first the other guardians sleep.
        if round < ROUNDS {
            alone.push(guardian);
            continue;
        }
        among.push(guardian);
        sync(&town.guardians).await;
        later.push(town.wake("owner-0", relays, Vec::new(), PATIENCE).await);
    }
    println!("{:40} round trips  KB sent and received  syncs  KB of flash, median and mean", "");
    print("an owner saves 256 B", owner);
    print("it learns that this is acknowledged", later);
    print("a guardian, 1 new fact in 30 journals", alone);
    print("the same, and the others' 120 receipts", among);
    for count in [15, 20, 100] {
        let mut wakes = Vec::new();
        for round in 0..3 {
            wakes.push(town.wake("owner-0", &far, saves(round, count), PATIENCE).await);
            sync(&town.guardians).await;
        }
        print(&format!("an owner uploads {count} saves"), wakes);
    }
}

/// Everyone wakes 20 times, and each owner saves 60 times. One save in 125 comes with a rotation.
pub async fn day() {
    const WAKES: usize = 20;
    const SAVES: usize = 3;
    let mut town = Town::found().await;
    town.owners.push(town.cluster.phone("owner-0").await);
    let (mut wakes, rotations) = (Vec::new(), JOURNALS * WAKES * SAVES / 125);
    for round in 0..WAKES {
        if round < rotations {
            town.owners[round].propose(Operation::Rotate).await.unwrap();
        }
        town.save(round, SAVES).await;
        wakes.push(town.wake("guardian-0", &town.cluster.contacts, Vec::new(), PATIENCE).await);
        sync(&town.guardians).await;
    }
    let sum = |figure: fn(&Wake) -> u64| wakes.iter().map(figure).sum::<u64>() as f64;
    let values = sum(|wake| wake.report.facts_stored) * VALUE.len() as f64;
    println!(
        "a guardian's day: {:.0} KB, of which {:.0} sent, for {:.0} KB of values: {:.2} times",
        sum(Wake::bytes) / 1e3,
        sum(|wake| wake.report.traffic.sent_bytes) / 1e3,
        values / 1e3,
        sum(Wake::bytes) / values,
    );
    let (syncs, flash_mb) = (sum(|wake| wake.syncs), sum(|wake| wake.written_bytes) / 1e6);
    println!("it took {syncs} syncs and {flash_mb:.2} MB of flash");
}

/// A new guardian copies more than it can in 20 s at 100 Mbit/s.
pub async fn first_copy() {
    let town = Town::found().await;
    for owner in town.owners.iter().chain([&town.cluster.phone("owner-0").await]) {
        let values =
            (0..size(9000, 3000)).map(|index| (Key::new("", index.to_string()), vec![7; 1000]));
        owner.put_many(values.collect()).await.unwrap();
        sync([owner]).await;
    }
    let link = Link::new(size(100e6, 10e6), Duration::from_millis(30))
        .lead_to(&town.cluster.contacts)
        .await;
    let wake = town.wake("guardian-0", &link, Vec::new(), Duration::from_secs(size(20, 1))).await;
    println!(
        "the first 20 s of copying {JOURNALS} journals: {} MB, {} syncs, {} MB of flash",
        wake.bytes() / 1_000_000,
        wake.syncs,
        wake.written_bytes / 1_000_000,
    );
}

impl Town {
    async fn found() -> Self {
        let memory = tempfile::tempdir_in("/dev/shm").unwrap();
        let in_memory = |options: &mut kinfold::RelayOptions| {
            options.data = memory.path().join(options.data.strip_prefix("/").unwrap());
        };
        let cluster = Cluster::start_with(2, in_memory).await;
        let (mut guardians, mut owners) = (cluster.guardians().await, Vec::new());
        for index in 0..JOURNALS {
            owners.push(cluster.phone(&format!("owner-{index}")).await);
            found(&owners[index], &guardians).await;
        }
        sync(owners.iter().chain(&guardians).chain(&owners).chain(&guardians)).await;
        owners.remove(0).close().await.unwrap();
        guardians.remove(0).close().await.unwrap();
        Self { cluster, owners, guardians, _memory: memory }
    }

    /// Each open owner saves and uploads.
    async fn save(&self, round: usize, count: usize) {
        for owner in &self.owners {
            put(owner, saves(round, count)).await;
            sync([owner]).await;
        }
    }

    async fn wake(&self, name: &str, relays: &[Contact], keys: Vec<Key>, most: Duration) -> Wake {
        let (syncs, written) = (syncs::count(), written_bytes());
        let mut options = self.cluster.phone_options(name);
        options.config.relays = relays.to_vec();
        let phone = Phone::open(options).await.unwrap();
        put(&phone, keys).await;
        let report = phone.sync(most).await.unwrap();
        assert_eq!(report.caught_up, most == PATIENCE, "{report:?}");
        phone.close().await.unwrap();
        Wake {
            report,
            syncs: syncs::count() - syncs,
            written_bytes: written_bytes() - written,
            is_far: relays != self.cluster.contacts,
        }
    }
}

impl Wake {
    fn bytes(&self) -> u64 {
        self.report.traffic.sent_bytes + self.report.traffic.received_bytes
    }
}

fn saves(round: usize, count: usize) -> Vec<Key> {
    (0..count).map(|index| Key::new("", format!("note {round} {index}"))).collect()
}

async fn put(owner: &Phone, keys: Vec<Key>) {
    for key in keys {
        owner.put(&key, &VALUE).await.unwrap();
    }
}

async fn sync(phones: impl IntoIterator<Item = &Phone>) {
    for phone in phones {
        assert!(phone.sync(PATIENCE).await.unwrap().caught_up);
    }
}

fn print(name: &str, mut wakes: Vec<Wake>) {
    wakes.sort_by_key(|wake| wake.written_bytes);
    let mean = |figure: fn(&Wake) -> u64| {
        wakes.iter().map(figure).sum::<u64>() as f64 / wakes.len() as f64
    };
    let slowest = wakes.iter().filter(|wake| wake.is_far).map(|wake| wake.report.elapsed_ms).max();
    // The proxy does not delay TCP's own handshake.
    let round_trips = 1.0 + slowest.unwrap() as f64 / ROUND_TRIP.as_millis() as f64;
    println!(
        "{name:40} {round_trips:11.1} {:21.1} {:6.2} {:20.0} {:8.0}",
        mean(Wake::bytes) / 1e3,
        mean(|wake| wake.syncs),
        wakes[wakes.len() / 2].written_bytes as f64 / 1e3,
        mean(|wake| wake.written_bytes) / 1e3,
    );
}

pub fn written_bytes() -> u64 {
    let io = std::fs::read_to_string("/proc/self/io").unwrap();
    io.lines().find_map(|line| line.strip_prefix("write_bytes: ")).unwrap().parse().unwrap()
}
