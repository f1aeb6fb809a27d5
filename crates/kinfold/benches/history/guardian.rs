//! The replay hazard: a guardian of many friends with long histories, beside one with a hundredth.
//!
//! It needs Linux, and about 7 GB of disk.

use std::fs;
use std::time::Instant;

use kinfold::{Key, Operation, OperationState, Phone, SaveState};
use tokio::task::JoinSet;

use crate::cluster::{Cluster, connect, found};
use crate::process::{Process, Usage};
use crate::size::size;
use crate::{median, wake};

const VALUE_BYTES: usize = 64;
const BATCH_FACTS: u64 = 1000;
const IDLE_WAKES: usize = size(101, 3);

/// Facts and epochs are in all, and contexts are for each friend.
#[derive(Clone, Copy, Debug)]
struct History {
    facts: u64,
    epochs: u64,
    contexts: u64,
}

const SHORT: History = History { facts: size(50_000, 100), epochs: size(10, 1), contexts: 10 };
const LONG: History =
    History { facts: size(5_000_000, 3000), epochs: size(1000, 4), contexts: 1000 };

pub async fn run(friends: u64) {
    let clusters = [build(friends, SHORT).await, build(friends, LONG).await];
    // In turns, so that a change in the machine's load hits both alike.
    let mut usages = [Vec::new(), Vec::new()];
    for _ in 0..IDLE_WAKES {
        for (cluster, usages) in clusters.iter().zip(&mut usages) {
            usages.push(start(cluster, 0, false).finish());
        }
    }
    println!("{:<28}{:>12}{:>12}", "a start and an idle wake", "a hundredth", "in full");
    let compare = |name: &str, figure: fn(&Usage) -> u128| {
        let [short, long] = usages.each_ref().map(|usages| median(usages.iter().map(figure)));
        let change = (long as f64 / short as f64 - 1.0) * 100.0;
        println!("  {name:<26}{short:>12}{long:>12}{change:>+8.1}%");
    };
    compare("resident, KiB", |usage| usage.resident_kib.into());
    compare("of that data, KiB", |usage| usage.data_kib.into());
    compare("start-up, microseconds", |usage| usage.open_us);
    compare("wake, microseconds", |usage| usage.wake_us);
    compare("wake, bytes", |usage| usage.wake_bytes.into());
}

/// Guardians 0 to 2 are online while the history is written. Guardian 3 then fetches it all.
async fn build(friends: u64, history: History) -> Cluster {
    println!("{friends} friends, {history:?}");
    let (cluster, begun) = (Cluster::start(1).await, Instant::now());
    let guardians = cluster.guardians().await;
    let mut owners = Vec::new();
    for friend in 0..friends {
        let owner = cluster.phone(&format!("owner-{friend}")).await;
        found(&owner, &guardians).await;
        wake(&owner).await;
        owners.push(owner);
    }
    connect(&owners).await;
    connect(&guardians[1..3]).await;
    guardians[0].close().await.unwrap();
    guardians[3].close().await.unwrap();
    let online = start(&cluster, 0, true);
    let mut writers = JoinSet::new();
    for (friend, owner) in (0..).zip(owners) {
        let share = |total: u64| total / friends + u64::from(friend < total % friends);
        let (facts, epochs) = (share(history.facts), share(history.epochs));
        writers.spawn(write(owner, History { facts, epochs, ..history }));
    }
    writers.join_all().await;
    for guardian in guardians {
        guardian.close().await.unwrap();
    }
    let (online, written_s) = (online.finish(), begun.elapsed().as_secs());
    let late = start(&cluster, 3, false).finish();
    assert_eq!([online.facts_stored, late.facts_stored], [history.facts; 2]);
    let files = fs::read_dir(cluster.home("guardian-0/data")).unwrap();
    let stored_bytes: u64 = files.map(|file| file.unwrap().metadata().unwrap().len()).sum();
    println!("  written in {written_s} s; a guardian's store is {} MiB", stored_bytes >> 20);
    println!(
        "  online throughout: {} KiB resident, {} of data",
        online.resident_kib, online.data_kib
    );
    println!(
        "  fetching it all in one wake: {} KiB resident, {} of data, {} ms",
        late.resident_kib,
        late.data_kib,
        late.wake_us / 1000
    );
    cluster
}

fn start(cluster: &Cluster, guardian: usize, stays: bool) -> Process {
    Process::start(&cluster.home(&format!("guardian-{guardian}")), &cluster.contacts[0], stays)
}

/// One friend's share: facts, with rotations spread evenly between them.
async fn write(owner: Phone, history: History) {
    let mut written = 0;
    for epoch in 0..=history.epochs {
        if epoch > 0 {
            let rotation = owner.propose(Operation::Rotate).await.unwrap();
            assert!(matches!(owner.wait_operation(rotation).await, Ok(OperationState::Done(_))));
        }
        let until = history.facts * (epoch + 1) / (history.epochs + 1);
        while written < until {
            let batch = written..until.min(written + BATCH_FACTS);
            written = batch.end;
            let key =
                |fact| Key::new(format!("context-{}", fact % history.contexts), format!("{fact}"));
            let saves = batch.map(|fact| (key(fact), vec![fact as u8; VALUE_BYTES])).collect();
            let last = owner.put_many(saves).await.unwrap().pop().unwrap().unwrap();
            assert_eq!(owner.wait_acknowledged(&last).await, Ok(SaveState::Acknowledged));
        }
    }
    owner.close().await.unwrap();
}
