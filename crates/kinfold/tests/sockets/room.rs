//! A phone's files shrink in its ordinary wakes, and keep no byte of what was dropped.

use std::collections::BTreeSet;
use std::fs;

use kinfold::{Holders, Operation, Phone, PhoneOptions, Role};

use crate::cluster::*;

const PHOTO_BYTES: usize = 12 << 20;
const NAMES: [&str; 6] =
    ["ann", "guardian-0", "guardian-1", "guardian-2", "guardian-3", "guardian-4"];

fn data(cluster: &Cluster, name: &str) -> Vec<u8> {
    let files = fs::read_dir(cluster.home(name).join("data")).unwrap();
    files.flat_map(|file| fs::read(file.unwrap().path()).unwrap()).collect()
}

/// Those of `samples`, which have one length, that are in `files`.
fn found<'a>(samples: &BTreeSet<&'a [u8]>, files: &[u8]) -> BTreeSet<&'a [u8]> {
    let mut starts = vec![false; 1 << 16];
    let start = |bytes: &[u8]| usize::from(u16::from_le_bytes([bytes[0], bytes[1]]));
    samples.iter().for_each(|sample| starts[start(sample)] = true);
    let windows =
        files.windows(samples.first().unwrap().len()).filter(|window| starts[start(window)]);
    windows.filter_map(|window| samples.get(window).copied()).collect()
}

async fn wake_in_turns(phones: impl Iterator<Item = &Phone> + Clone) {
    for phone in std::iter::repeat_n(phones, 6).flatten() {
        phone.sync(PATIENCE).await.unwrap();
    }
}

/// Has three guardians approve `operation`, and gives everyone time to finish it.
async fn agree(ann: &Phone, guardians: &[Phone], operation: Operation) {
    let journal = ann.own_journal().await.unwrap().unwrap();
    ann.propose(operation).await.unwrap();
    wake_in_turns([ann].into_iter().chain(guardians)).await;
    for guardian in &guardians[..3] {
        for question in guardian.questions().await.unwrap() {
            guardian.answer(journal, question.id, true).await.unwrap();
        }
    }
    wake_in_turns([ann].into_iter().chain(guardians)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_guardian_that_was_replaced_keeps_only_the_commits() {
    let cluster = Cluster::start(1).await;
    let (ann, mut guardians, _) = cluster.family().await;
    save(&ann, "photo", &vec![1; PHOTO_BYTES]).await;
    wake_in_turns(guardians.iter()).await;
    assert!(data(&cluster, "guardian-0").len() > PHOTO_BYTES);

    guardians.push(cluster.phone("newcomer").await);
    let invitation = ann.invite(Role::Guardian).await.unwrap();
    ann.admit(&guardians[5].accept(&invitation).await.unwrap()).await.unwrap();
    let keys = guardians[1..].iter().map(Phone::key).collect();
    let holders = Holders { guardians: keys, ..ann.holders().await.unwrap() };
    agree(&ann, &guardians, Operation::SetHolders(holders)).await;
    let left_bytes = data(&cluster, "guardian-0").len();
    assert!(left_bytes < 1 << 20, "{left_bytes}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_compaction_takes_an_overwritten_value_out_of_every_phones_files() {
    let cluster = Cluster::start(1).await;
    let (ann, guardians, _) = cluster.family().await;
    save(&ann, "photo", &vec![1; PHOTO_BYTES]).await;
    wake_in_turns(guardians.iter()).await;
    // Whatever two members hold alike for 8 KiB on end is that value's ciphertext.
    let before = data(&cluster, "guardian-0");
    let stretches =
        before.chunks_exact(8 << 10).filter(|it| it.windows(16).all(|it| it != [0; 16]));
    let stretches = found(&stretches.collect(), &data(&cluster, "ann"));
    let samples = BTreeSet::from_iter(stretches.iter().map(|stretch| &stretch[..512]));
    assert!(samples.len() > 1000, "{}", samples.len());
    save(&ann, "photo", &vec![2; PHOTO_BYTES / 4]).await;
    agree(&ann, &guardians, Operation::Compact).await;

    let mut phones = Vec::new();
    for (phone, name) in [ann].into_iter().chain(guardians).zip(NAMES) {
        phone.close().await.unwrap();
        let options =
            PhoneOptions { simulated_sleep_s: 31 * 24 * 3600, ..cluster.phone_options(name) };
        phones.push(Phone::open(options).await.unwrap());
    }
    wake_in_turns(phones.iter()).await;
    assert!(value(&phones[0], "photo").await == vec![2; PHOTO_BYTES / 4]);
    for name in NAMES {
        let files = data(&cluster, name);
        assert!(files.len() < PHOTO_BYTES / 4 * 5 / 4 + (1 << 20), "{name}: {}", files.len());
        assert_eq!(found(&samples, &files).len(), 0, "{name}");
    }
}
