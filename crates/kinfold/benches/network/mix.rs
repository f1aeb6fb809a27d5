//! The CPU of a true day's mix: idle wakes, notes, photos, rotations and daily proofs.
//!
//! Each person has a phone, which also guards others. A phone opens, saves, syncs and closes in each
//! wake, and its clock skips the hours between. One wakes at a time, so the process's CPU during a
//! wake is that of the phone and its two relays.

use std::collections::BTreeMap;
use std::time::Duration;

use kinfold::crypto::Rng;
use kinfold::{Head, Key, Operation, Phone, SaveState};

use crate::cluster::{Cluster, PATIENCE, found};
use crate::process::cpu;
use crate::size::size;

const PEOPLE: u64 = size(40, 6);
const DAYS: u32 = size(3, 1);
const WAKES: u32 = size(12, 3);
/// A person saves in one wake of this many.
const SAVING_EVERY: u64 = 3;
/// The notes of such a wake. They come to 60 a day.
const NOTES: [u64; 8] = [1, 1, 2, 4, 6, 10, 24, 72];
/// One in this many saves is a photo, and one comes with a rotation.
const PHOTO_EVERY: u64 = 200;
const ROTATION_EVERY: u64 = 125;
const PHOTO_BYTES: u64 = 2 << 20;
/// Wakes without saves before the first day and after the last.
const QUIET_WAKES: u32 = 4;

pub async fn run() {
    let (cluster, mut rng) = (Cluster::start(2).await, Rng::new([1; 32]));
    found_all(&cluster, &mut rng).await;
    let mut saves = vec![Vec::new(); PEOPLE as usize];
    let mut costs = BTreeMap::<&str, (u32, Duration)>::new();
    let days = QUIET_WAKES..QUIET_WAKES + DAYS * WAKES;
    for round in 0..days.end + QUIET_WAKES {
        for (person, saves) in (0..).zip(&mut saves) {
            let start = cpu();
            let phone = open(&cluster, person, round).await;
            let mut kind = "no saves";
            if days.contains(&round) && rng.below(SAVING_EVERY) == 0 {
                kind = save(&phone, &mut rng, saves).await;
            }
            let report = phone.sync(PATIENCE).await.unwrap();
            phone.close().await.unwrap();
            if round >= days.start {
                assert!(report.caught_up, "{report:?}");
                let (count, spent) = costs.entry(kind).or_default();
                (*count, *spent) = (*count + 1, *spent + (cpu() - start));
            }
        }
    }
    for (person, saves) in (0..).zip(&saves) {
        let phone = open(&cluster, person, days.end + QUIET_WAKES).await;
        for save in saves {
            assert_eq!(phone.save_state(save).await, Ok(SaveState::Acknowledged));
        }
        assert_eq!(phone.health().await.unwrap().recoverable, Some(true));
    }
    for (kind, (count, spent)) in &costs {
        println!("{count:5} wakes with {kind:8} {:7.2?} of CPU each", *spent / *count);
    }
    let spent: Duration = costs.values().map(|(_, spent)| spent).sum();
    let saved = saves.iter().map(Vec::len).sum::<usize>() as f64;
    println!("a day's mix: {:.0} saves per CPU second", saved / spent.as_secs_f64());
}

/// The first few people guard most of the others.
async fn found_all(cluster: &Cluster, rng: &mut Rng) {
    let mut phones = Vec::new();
    for person in 0..PEOPLE {
        phones.push(open(cluster, person, 0).await);
    }
    for (owner, phone) in (0..).zip(&phones) {
        let mut guardians = BTreeMap::new();
        while guardians.len() < 5 {
            let other = rng.below(PEOPLE).min(rng.below(PEOPLE));
            guardians.extend((other != owner).then(|| (other, phones[other as usize].clone())));
        }
        found(phone, &Vec::from_iter(guardians.into_values())).await;
    }
    for phone in phones {
        phone.close().await.unwrap();
    }
}

async fn open(cluster: &Cluster, person: u64, round: u32) -> Phone {
    let mut options = cluster.phone_options(&format!("person-{person}"));
    options.simulated_sleep_s = round * (24 * 3600 / WAKES);
    Phone::open(options).await.unwrap()
}

/// Makes one wake's saves, and says what kind of wake that makes it.
async fn save(phone: &Phone, rng: &mut Rng, saves: &mut Vec<Head>) -> &'static str {
    let mut kind = "notes";
    for _ in 0..NOTES[rng.below(NOTES.len() as u64) as usize] {
        let mut bytes = 100 << rng.below(5);
        if rng.below(PHOTO_EVERY) == 0 {
            (bytes, kind) = (PHOTO_BYTES, "photos");
        }
        let keys = 1 << rng.below(11);
        let key = Key::new("", rng.below(keys).to_string());
        saves.push(phone.put(&key, &vec![7; bytes as usize]).await.unwrap());
        if rng.below(ROTATION_EVERY) == 0 {
            phone.propose(Operation::Rotate).await.unwrap();
        }
    }
    kind
}
