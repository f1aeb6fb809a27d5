//! What a connected, idle phone costs a relay.

use std::time::Duration;

use kinfold::Role;
use kinfold::limits::Limits;
use kinfold_fleet::ports::Ports;
use tokio::time::sleep;

use crate::cluster::{Cluster, eventually};
use crate::process::{Process, Service, relay_contact};
use crate::size::size;

/// Each takes about 6 file descriptors.
const PHONES: u64 = size(2000, 10);
/// One round of probes.
const IDLE: Duration = Duration::from_secs(size(60, 1));

pub async fn run() {
    let mut cluster = Cluster::start(0).await;
    let (home, address) = (cluster.home("relay"), Ports::claim_for_good().unwrap());
    cluster.contacts = vec![relay_contact(&home, address)];
    let limits = Limits::relay();
    let service = Service { is_relay: true, home, address, limits, memory_bytes_max: 256 << 20 };
    let mut relay = Process::start(&service);
    let owner = cluster.phone("owner").await;
    owner.create_identity().await.unwrap();
    let invitation = owner.invite(Role::Friend).await.unwrap();

    let (empty, mut phones) = (relay.read(), Vec::new());
    for index in 0..PHONES {
        let phone = cluster.phone(&format!("phone-{index}")).await;
        phone.accept(&invitation).await.unwrap();
        phone.connect().await.unwrap();
        phones.push(phone);
    }
    eventually("all links", async || (relay.read().counters.links == PHONES).then_some(())).await;
    sleep(Duration::from_secs(size(5, 0))).await;
    let full = relay.read();
    sleep(IDLE).await;
    let idle = relay.read();
    assert_eq!(idle.counters.links, PHONES);
    println!(
        "{PHONES} phones cost a relay, each: {} B of memory, {:?} of CPU to connect, {:?} an idle minute",
        idle.resident_bytes.saturating_sub(empty.resident_bytes) / PHONES,
        (full.cpu - empty.cpu) / PHONES as u32,
        (idle.cpu - full.cpu) / PHONES as u32,
    );
}
