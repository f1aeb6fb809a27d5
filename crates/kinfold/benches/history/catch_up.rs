//! Guardians and devices that were away fetch many small facts from a relay, one at a time.
//!
//! The clock runs from before the dial until the facts are verified and synced. A guardian has then
//! also sent its receipt, and a device has indexed the facts and read the last one.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use kinfold::crypto::Rng;
use kinfold::{Holders, Key, Phone, Role, Scope};

use crate::cluster::Cluster;
use crate::{median, wake};

const VALUE_BYTES: usize = 256;
const OTHER_DEVICES: usize = 5;

/// The owner saves `facts` values, `batch` in each flush.
pub async fn run(facts: usize, batch: usize, draw_key: fn(&mut Rng) -> Key) {
    let cluster = Cluster::start(1).await;
    let (owner, guardians) = (cluster.phone("owner").await, cluster.guardians().await);
    let mut devices = Vec::new();
    for index in 0..OTHER_DEVICES {
        devices.push(cluster.phone(&format!("device-{index}")).await);
    }
    found(&owner, &devices, &guardians).await;

    let mut rng = Rng::new([1; 32]);
    let saves: Vec<_> =
        (0..facts).map(|_| (draw_key(&mut rng), rng.bytes::<VALUE_BYTES>().to_vec())).collect();
    let start = Instant::now();
    for saves in saves.chunks(batch) {
        assert!(owner.put_many(saves.to_vec()).await.unwrap().iter().all(Result::is_ok));
    }
    report(&format!("owner saves, {batch} in a flush"), facts, vec![start.elapsed()]);
    let start = Instant::now();
    wake(&owner).await;
    report("owner uploads", facts, vec![start.elapsed()]);

    let (last_key, last_value) = saves.last().unwrap().clone();
    let model: BTreeMap<_, _> = saves.into_iter().collect();
    for (name, phones, reads) in [("guardian", &guardians, false), ("device", &devices, true)] {
        let (mut times, mut received_bytes) = (Vec::new(), 0);
        for phone in phones {
            let start = Instant::now();
            let woke = wake(phone).await;
            if reads {
                assert_eq!(value(phone, &last_key).await, last_value);
            }
            times.push(start.elapsed());
            assert_eq!(woke.facts_stored, facts as u64);
            received_bytes = woke.traffic.received_bytes;
            if reads && times.len() == phones.len() {
                check_all(phone, &model).await;
            }
            phone.close().await.unwrap();
        }
        report(&format!("{name} catches up"), facts, times);
        println!("    {} bytes received for each fact", received_bytes / facts as u64);
    }
}

async fn value(device: &Phone, key: &Key) -> Vec<u8> {
    let versions = device.get(key, Scope::Latest).await.unwrap();
    assert_eq!(versions.len(), 1);
    device.read(&versions[0]).await.unwrap()
}

/// Reads every key, after the clock has stopped.
async fn check_all(device: &Phone, model: &BTreeMap<Key, Vec<u8>>) {
    for (key, expected) in model {
        assert_eq!(&value(device, key).await, expected);
    }
}

async fn found(owner: &Phone, devices: &[Phone], guardians: &[Phone]) {
    owner.create_identity().await.unwrap();
    for (role, phones) in [(Role::Device, devices), (Role::Guardian, guardians)] {
        let invitation = owner.invite(role).await.unwrap();
        for phone in phones {
            owner.admit(&phone.accept(&invitation).await.unwrap()).await.unwrap();
        }
    }
    let keys = |phones: &[Phone]| phones.iter().map(Phone::key).collect::<Vec<_>>();
    let holders =
        Holders { guardians: keys(guardians), friends: Vec::new(), threshold: 3, wait_s: 0 };
    owner.found(&keys(devices), &holders).await.unwrap();
    for phone in [owner].into_iter().chain(guardians).chain(devices).chain([owner]) {
        wake(phone).await;
    }
}

fn report(what: &str, facts: usize, times: Vec<Duration>) {
    let all_ms: Vec<_> = times.iter().map(Duration::as_millis).collect();
    let rate = facts as f64 / median(times).as_secs_f64();
    println!("{what}: {rate:.0} facts a second (the median of {all_ms:?} ms)");
}
