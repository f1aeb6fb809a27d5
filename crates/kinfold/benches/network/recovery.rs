//! Saving 50 MB and recovering it, with everyone online and each phone on a slow link of its own.

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use kinfold::limits::Limits;
use kinfold::{Contact, JournalId, OperationState, Phone, PhoneOptions, RelayOptions};
use kinfold_fleet::ports::Ports;

use crate::cluster::{PATIENCE, acknowledged, found, held, save, soon, value};
use crate::process::{Process, Service, relay_contact};
use crate::proxy::Link;
use crate::size::size;

const BYTES: usize = size(50_000_000, 500_000);

/// A link's bits a second, and its round trip.
type Shape = (f64, Duration);

pub async fn run() {
    run_on((20e6, Duration::from_millis(60))).await;
    run_on((100e6, Duration::from_millis(300))).await;
}

async fn run_on(shape @ (bits_per_s, round_trip): Shape) {
    let mbit = bits_per_s / 1e6;
    let mb = BYTES as f64 / 1e6;
    println!("{mb} MB on links of {mbit} Mbit/s and {round_trip:?}; bytes are the device's");
    println!("{:40} seconds  of the link's  MB up  MB down", "");
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let folder = folder.path();
    let services = [0, 1].map(|index| Service {
        is_relay: true,
        home: folder.join(format!("relay-{index}")),
        address: Ports::claim_for_good().unwrap(),
        limits: Limits::relay(),
        memory_bytes_max: u64::MAX,
    });
    let relays = services.each_ref().map(|it| relay_contact(&it.home, it.address));
    let processes = services.each_ref().map(Process::start);
    let mut guardians = Vec::new();
    for index in 0..5 {
        guardians.push(phone(folder, &format!("guardian-{index}"), &relays, shape).await.0);
    }

    let (owner, link) = phone(folder, "owner", &relays, shape).await;
    let journal = found(&owner, &guardians).await;
    save(&owner, "note", b"first").await;
    let mut data = vec![0; BYTES];
    blake3::Hasher::new().finalize_xof().fill(&mut data);
    let start = Instant::now();
    let head = acknowledged(&owner, owner.put(&"data".into(), &data).await.unwrap()).await;
    print("save, until acknowledged", start, &link);
    assert!(owner.sync(PATIENCE).await.unwrap().idle);
    print("save, until the phone is idle", start, &link);
    for guardian in &guardians {
        held(guardian, journal, &head).await;
    }
    owner.close().await.unwrap();

    let new = phone(folder, "second", &relays, shape).await;
    recover("recovery", new, &guardians, journal, &data).await;

    drop(processes);
    services.iter().for_each(|it| wipe(&it.home));
    let _processes = services.each_ref().map(Process::start);
    let new = phone(folder, "third", &relays, shape).await;
    recover("recovery through relays just wiped", new, &guardians, journal, &data).await;
}

/// Leaves a relay only its key.
fn wipe(home: &Path) {
    let key_file = RelayOptions::new(home).key_file;
    let key = fs::read(&key_file).unwrap();
    fs::remove_dir_all(home).and(fs::create_dir(home)).and(fs::write(key_file, key)).unwrap();
}

async fn phone(folder: &Path, name: &str, relays: &[Contact], shape: Shape) -> (Phone, Link) {
    let (mut options, link) = (PhoneOptions::new(folder.join(name)), Link::new(shape.0, shape.1));
    options.config.relays = link.lead_to(relays).await;
    (Phone::open(options).await.unwrap(), link)
}

/// Times a recovery from the new phone's request until it is done.
async fn recover(
    what: &str,
    (new, link): (Phone, Link),
    guardians: &[Phone],
    journal: JournalId,
    data: &[u8],
) {
    let recovery_link = guardians[0].recovery_link(journal).await.unwrap();
    let start = Instant::now();
    let (operation, request) = new.recover(&recovery_link).await.unwrap();
    for guardian in &guardians[..3] {
        let question = guardian.hand_request(&request).await.unwrap();
        guardian.answer(journal, question, true).await.unwrap();
    }
    assert!(matches!(soon(new.wait_operation(operation)).await, Ok(OperationState::Done(_))));
    print(what, start, &link);
    assert!(value(&new, "data").await == data);
    for phone in guardians.iter().chain([&new]) {
        phone.sync(PATIENCE).await.unwrap();
    }
    new.close().await.unwrap();
}

fn print(what: &str, start: Instant, link: &Link) {
    let seconds = start.elapsed().as_secs_f64();
    let [up, down] = [&link.up, &link.down].map(|it| it.bytes() as f64 / 1e6);
    let link_s = 8.0 * BYTES as f64 / link.up.bits_per_s;
    println!("{what:40} {seconds:7.1} {:14.2} {up:6.1} {down:8.1}", seconds / link_s);
}
