//! What each hop of a large value costs. Phones and relays share the process, so a hop counts both of its ends.

use std::time::Instant;

use kinfold::Key;

use crate::cluster::{Cluster, PATIENCE, acknowledged};
use crate::news::written_bytes;
use crate::process::cpu;
use crate::size::size;
use crate::syncs;

const BYTES: usize = size(50_000_000, 500_000);
const ROUNDS: u8 = size(4, 1);

pub async fn run() {
    let cluster = Cluster::start(2).await;
    let (owner, guardians, _) = cluster.family().await;
    for phone in guardians.iter().chain([&owner]) {
        phone.disconnect().await.unwrap();
    }
    println!(
        "{:32} MB for each CPU s  seconds  MB written  phone's syncs",
        format!("{} MB", BYTES as f64 / 1e6)
    );
    let mut data = vec![0; BYTES];
    for round in 0..ROUNDS {
        blake3::Hasher::new().update(&[round]).finalize_xof().fill(&mut data);
        let key = Key::new("", round.to_string());
        let head = measure("put", owner.put(&key, &data)).await.unwrap();
        assert!(measure("upload to two relays", owner.sync(PATIENCE)).await.unwrap().idle);
        for guardian in &guardians[..3] {
            assert!(measure("a guardian's copy", guardian.sync(PATIENCE)).await.unwrap().idle);
        }
        owner.sync(PATIENCE).await.unwrap();
        acknowledged(&owner, head).await;
    }
}

async fn measure<T>(what: &str, work: impl Future<Output = T>) -> T {
    let (start, cpu_before, written, synced) =
        (Instant::now(), cpu(), written_bytes(), syncs::count());
    let result = work.await;
    let speed = BYTES as f64 / 1e6 / (cpu() - cpu_before).as_secs_f64();
    let (seconds, mb) = (start.elapsed().as_secs_f64(), (written_bytes() - written) / 1_000_000);
    println!("{what:32} {speed:17.0} {seconds:8.2} {mb:11} {:14}", syncs::count() - synced);
    result
}
