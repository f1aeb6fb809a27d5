//! A relay and a guardian, each offered up to 10 times what it can take, under a memory cap.
//!
//! Owners come online at a fixed rate, whatever the receiver does, each with a backlog. Every trial
//! has a fresh receiver in a process of its own. The first offers everything at once, to learn
//! about how much the receiver can take.

use std::time::{Duration, Instant};

use kinfold::limits::Limits;
use kinfold::{Busy, Error, Head, JournalId, Key, Phone, SaveState, Scope};
use kinfold_fleet::ports::Ports;
use tokio::task::JoinSet;
use tokio::time::{sleep, sleep_until};

use crate::cluster::{Cluster, PATIENCE, found};
use crate::process::{Process, Service, relay_contact};
use crate::size::size;

const OWNERS: usize = size(200, 4);
const BACKLOG_FACTS: usize = size(3000, 300);
const FACTS: u64 = (OWNERS * BACKLOG_FACTS) as u64;
/// The load as a multiple of the best throughput so far, and whether `transfers_max` is cut to 16.
const TRIALS: [(f64, bool); 5] =
    [(f64::INFINITY, false), (1.0, false), (2.0, false), (10.0, false), (10.0, true)];

struct Owner {
    phone: Phone,
    journal: JournalId,
    last: Head,
}

pub async fn run() {
    let cluster = Cluster::start(0).await;
    let open = async |name: &str, address| {
        let mut options = cluster.phone_options(name);
        (options.listener, options.config.address) = (None, address);
        Phone::open(options).await.unwrap()
    };
    let addresses = TRIALS.map(|_| Ports::claim_for_good().unwrap());
    let mut guardians = Vec::new();
    for (index, address) in addresses.iter().enumerate() {
        guardians.push(open(&format!("guardian-{index}"), Some(address.to_string())).await);
    }
    let mut filling = JoinSet::new();
    for index in 0..OWNERS {
        let phone = open(&format!("owner-{index}"), None).await;
        let journal = found(&phone, &guardians).await;
        filling.spawn(async move {
            let items =
                (0..BACKLOG_FACTS).map(|fact| (Key::new("", fact.to_string()), vec![0; 256]));
            let last = phone.put_many(items.collect()).await.unwrap().pop().unwrap().unwrap();
            Owner { phone, journal, last }
        });
    }
    let owners = filling.join_all().await;
    for guardian in guardians {
        guardian.close().await.unwrap();
    }

    println!("{OWNERS} owners, each with {BACKLOG_FACTS} facts of 256 B");
    println!("receiver  offered  transfers_max  facts/s  of best  busy  cap MiB  peak MiB  CPU s");
    for is_relay in [true, false] {
        let mut best = 1.0;
        for (index, (load, tight)) in TRIALS.into_iter().enumerate() {
            let (name, mut limits, cap_mib) = match is_relay {
                true => ("relay", Limits::relay(), 256),
                false => ("guardian", Limits::phone(), 64),
            };
            limits.transfers_max = if tight { 16 } else { limits.transfers_max };
            let (home, address) = (cluster.home(&format!("{name}-{index}")), addresses[index]);
            let relays = Vec::from_iter(is_relay.then(|| relay_contact(&home, address)));
            for owner in &owners {
                owner.phone.set_relays(relays.clone()).await.unwrap();
            }
            let service =
                Service { is_relay, home, address, limits, memory_bytes_max: cap_mib << 20 };
            let mut process = Process::start(&service);
            let rate = offer(&owners, &mut process, load * best).await;
            best = rate.max(best);
            let reading = process.read();
            println!(
                "{name:>8} {load:7}x {:14} {rate:8.0} {:7.0}% {:5} {cap_mib:8} {:9} {:6.1}",
                service.limits.transfers_max,
                100.0 * rate / best,
                reading.counters.busy_sent,
                reading.peak_bytes >> 20,
                reading.cpu.as_secs_f64(),
            );
            if is_relay {
                drop(process);
                std::fs::remove_dir_all(service.home).unwrap();
            }
        }
    }
    check_survival(&cluster, &owners).await;
    calls(&cluster).await;
}

/// Returns the facts a second that the receiver stored.
async fn offer(owners: &[Owner], receiver: &mut Process, facts_per_s: f64) -> f64 {
    let start = tokio::time::Instant::now();
    for (index, owner) in owners.iter().enumerate() {
        let due = start + Duration::from_secs_f64((index * BACKLOG_FACTS) as f64 / facts_per_s);
        let phone = owner.phone.clone();
        tokio::spawn(async move {
            sleep_until(due).await;
            phone.connect().await.unwrap();
        });
    }
    while receiver.read().counters.facts_stored < FACTS {
        assert!(start.elapsed() < PATIENCE, "stuck: {:?}", receiver.read().counters);
        sleep(Duration::from_millis(20)).await;
    }
    let rate = FACTS as f64 / start.elapsed().as_secs_f64();
    for owner in owners {
        owner.phone.sync(PATIENCE).await.unwrap();
        owner.phone.disconnect().await.unwrap();
    }
    rate
}

/// Every guardian was killed with SIGKILL, and must still hold all that was acknowledged.
async fn check_survival(cluster: &Cluster, owners: &[Owner]) {
    for owner in owners {
        assert_eq!(owner.phone.save_state(&owner.last).await, Ok(SaveState::Acknowledged));
    }
    for guardian in cluster.guardians().await {
        for owner in owners {
            let held = guardian.fact_ids(owner.journal).await.unwrap();
            assert!(held.len() >= BACKLOG_FACTS && held.contains(&owner.last.fact));
        }
    }
    println!("all {FACTS} facts were acknowledged, and each guardian holds them after kill -9");
}

/// The app itself offers a phone more puts than it can take.
async fn calls(cluster: &Cluster) {
    println!("puts of 4 KiB from the app, for 1 s\noffered/s  saved/s     busy");
    let mut offered_per_s = 4000;
    while offered_per_s <= size(512_000, 4000) {
        let name = format!("writer-{offered_per_s}");
        let mut options = cluster.phone_options(&name);
        options.config.limits.journal_bytes_max = u64::MAX;
        let phone = Phone::open(options).await.unwrap();
        phone.create_identity().await.unwrap();
        let (start, mut puts) = (Instant::now(), JoinSet::new());
        while puts.len() < offered_per_s {
            let due = (start.elapsed().as_secs_f64() * offered_per_s as f64) as usize;
            for index in puts.len()..due.min(offered_per_s) {
                let phone = phone.clone();
                puts.spawn(async move {
                    phone.put(&Key::new("", index.to_string()), &[0; 4096]).await.err()
                });
            }
            sleep(Duration::from_millis(1)).await;
        }
        let last = phone.counters().await.map(|_| start.elapsed().as_secs_f64()).unwrap();
        let refusals: Vec<_> = puts.join_all().await.into_iter().flatten().collect();
        assert!(refusals.iter().all(|error| *error == Error::Busy(Busy::Overloaded)));
        let saved = offered_per_s - refusals.len();
        println!(
            "{:9.0} {:8.0} {:8}",
            offered_per_s as f64 / last,
            saved as f64 / last,
            refusals.len()
        );

        phone.kill().await;
        let phone = cluster.phone(&name).await;
        assert_eq!(phone.list("", "", None, usize::MAX, Scope::Latest).await.unwrap().len(), saved);
        phone.close().await.unwrap();
        std::fs::remove_dir_all(cluster.home(&name)).unwrap();
        offered_per_s *= 4;
    }
}
