//! Services of cells: their files, and the connections between their relays.

mod files;
mod layouts;
pub mod service;

use kinfold::cells::Operator;
use kinfold::{Phone, Relay, RelayOptions};

use self::service::{Flow, Service};
use crate::cluster::{PATIENCE, connect, eventually, held, save, seat};
use crate::relays::get;

#[tokio::test(flavor = "multi_thread")]
async fn what_one_relay_confirms_is_served_by_the_others_once_it_is_gone() {
    let mut service = Service::start(1, 3).await;
    service.phones.contacts = vec![service.contact(&[0])];
    let (ann, guardians, journal) = service.phones.family().await;
    for guardian in &guardians {
        guardian.close().await.unwrap();
    }
    let photo = ann.put(&"photo".into(), &vec![7; 5 << 20]).await.unwrap();
    eventually("the relay to confirm the photo", async || {
        ann.sync(PATIENCE).await.ok().filter(|report| !report.level.is_empty())
    })
    .await;
    ann.close().await.unwrap();
    service.relays[0].kill().await;

    service.phones.contacts = vec![service.contact(&[2])];
    let guardian = service.phones.phone("guardian-0").await;
    connect([&guardian]).await;
    held(&guardian, journal, &photo).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_twin_that_takes_no_bytes_holds_up_nobody_and_is_dialled_again() {
    let mut service = Service::start(1, 3).await;
    service.phones.contacts = vec![service.contact(&[0])];
    let (ann, _guardians, _) = service.phones.family().await;
    service.gates[2].set(Flow::Stopped);
    // More than the sockets to that twin hold.
    save(&ann, "photo", &vec![7; 24 << 20]).await;
    save(&ann, "note", b"after").await;
    let ended = async || {
        let twins = service.twins(0).await;
        (twins[1].fault.is_some() && twins[1].links_ended > 0).then_some(twins)
    };
    let twins = eventually("the silent connection to end", ended).await;
    assert_eq!((&twins[0].fault, twins[0].links_ended), (&None, 0));
    assert!(get(service.metrics(0), "/health").await.ends_with("ok\n"));

    service.gates[2].set(Flow::Open);
    service.whole().await;
    service.relays[1].kill().await;
    save(&ann, "last", b"through the other twin").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_relay_without_twins_is_not_healthy_until_one_returns() {
    let service = Service::start(1, 3).await;
    service.relays[0].kill().await;
    service.relays[2].close().await.unwrap();
    let health = async |text| {
        let says = async || get(service.metrics(1), "/health").await.contains(text).then_some(());
        eventually(text, says).await
    };
    health("it reaches no twin").await;
    let metrics = get(service.metrics(1), "/metrics").await;
    assert!(metrics.contains("kinfold_twin_up{twin=\"relay-2\"} 0"), "{metrics}");
    for index in [0, 2] {
        let relay = service.start_relay(index).await;
        health("ok\n").await;
        relay.kill().await;
        health("it reaches no twin").await;
    }
}

/// It has the service's key, as every relay has, and a layout of its own making that names it.
#[tokio::test(flavor = "multi_thread")]
async fn a_relay_with_another_key_cannot_stand_in_for_a_twin() {
    let service = Service::start(1, 3).await;
    let (real, other) = (service.folder(), service.phones.home("other"));
    for file in ["service.key", "relay-1/own.key"] {
        std::fs::create_dir_all(other.join(file).parent().unwrap()).unwrap();
        std::fs::copy(real.join(file), other.join(file)).unwrap();
    }
    service.description.init(&other).unwrap();
    let mut impostors = Vec::new();
    for index in [0, 2] {
        service.relays[index].kill().await;
        let settings = other.join(format!("relay-{index}/relay.toml"));
        impostors.push(Relay::start(RelayOptions::load(&settings).unwrap()).await.unwrap());
    }
    service.fault(1, "relay-2", "has another key").await;
    let operator = Operator::load(&other.join("relay-0/relay.toml")).unwrap().unwrap();
    let is_refused = async || {
        let fault = operator.status().await.swap_remove(0).status?.twins.swap_remove(0).fault?;
        fault.contains("its layout lacks this key").then_some(())
    };
    eventually("the impostor's dial to be refused", is_refused).await;
    assert!(service.twins(1).await.iter().all(|twin| twin.fault.is_some()));
}

/// Identities with the same guardians, at least one in each of two cells. All dial `relay`.
async fn owners_in_two_cells(service: &mut Service, relay: usize) -> ([Phone; 2], Vec<Phone>) {
    service.phones.contacts = vec![service.contact(&[relay])];
    let (guardians, mut owners) = (service.phones.guardians().await, [None, None]);
    for number in 0.. {
        let owner = service.phones.phone(&format!("owner-{number}")).await;
        let journal = owner.create_identity().await.unwrap();
        owners[usize::from(journal.0[0] >> 7)].get_or_insert(owner);
        if owners.iter().all(Option::is_some) {
            break;
        }
    }
    let owners = owners.map(Option::unwrap);
    for owner in &owners {
        seat(owner, &guardians).await;
    }
    connect(guardians.iter().chain(&owners)).await;
    (owners, guardians)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_relay_that_only_forwards_finds_a_twin_for_one_that_is_dead_or_silent() {
    let mut service = Service::start(2, 7).await;
    let (owners, _guardians) = owners_in_two_cells(&mut service, 6).await;
    for owner in &owners {
        save(owner, "photo", &vec![7; 3 << 20]).await;
    }
    let held =
        async |relay: usize| service.relays[relay].counters().await.unwrap().held_bytes >> 20;
    assert_eq!([held(0).await, held(3).await, held(6).await], [3, 3, 0]);

    service.relays[0].kill().await;
    // Both relays before it in this site have dialled it.
    service.gates[6].set(Flow::Stopped);
    for owner in &owners {
        save(owner, "note", b"through another site").await;
    }
    let metrics = get(service.metrics(6), "/metrics").await;
    assert!(!metrics.contains("kinfold_legs_total{to=\"another_site\"} 0"), "{metrics}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_relay_that_stops_hands_on_its_own_phones_and_those_that_are_forwarded_to_it() {
    let mut service = Service::start(2, 6).await;
    let (owners, _guardians) = owners_in_two_cells(&mut service, 0).await;
    save(&owners[1], "first", b"one").await;
    service.relays[3].close().await.unwrap();
    save(&owners[1], "second", b"two").await;
    service.relays[0].close().await.unwrap();
    service.relays[0] = service.start_relay(0).await;
    save(&owners[0], "third", b"three").await;
}
