//! Relays that phones can reach, but that reach each other slowly or not at all.

use std::net::SocketAddr;
use std::time::Duration;

use kinfold::{Contact, Operation, OperationState, Phone, mailboxes};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use crate::cluster::*;

/// Two owners with no mailbox in common, so that their guardians need trunks for one of them.
/// The trunks take `delay` each way, or else are refused. Nobody has seen the others yet.
async fn two_owners(cluster: &Cluster, delay: Option<Duration>) -> (Vec<Phone>, Vec<Phone>) {
    let mut detours = Vec::new();
    for relay in &cluster.relays {
        let address = Some(proxy(relay.address(), delay).await.to_string());
        detours.push(Contact { address, ..relay.contact() });
    }
    cluster.relays.iter().for_each(|relay| relay.set_relays(detours.clone()));
    let (guardians, mut owners, mut used) = (cluster.guardians().await, Vec::new(), Vec::new());
    for number in 0.. {
        let owner = cluster.phone(&format!("owner-{number}")).await;
        let journal = found(&owner, &guardians).await;
        let own = mailboxes(&journal.0, &cluster.contacts, 2);
        if own.iter().all(|relay| !used.contains(relay)) {
            used.extend(own);
            owners.push(owner);
        }
        if owners.len() == 2 {
            break;
        }
    }
    (owners, guardians)
}

async fn proxy(relay: SocketAddr, delay: Option<Duration>) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            if let Some(delay) = delay {
                let (near, far) = (near.into_split(), TcpStream::connect(relay).await.unwrap());
                let far = far.into_split();
                tokio::spawn(carry(near.0, far.1, delay));
                tokio::spawn(carry(far.0, near.1, delay));
            }
        }
    });
    address
}

async fn carry(mut from: OwnedReadHalf, mut to: OwnedWriteHalf, delay: Duration) {
    let (sender, mut line) = mpsc::unbounded_channel();
    tokio::spawn(async move {
        let mut buffer = vec![0; 1 << 16];
        while let Ok(count @ 1..) = from.read(&mut buffer).await {
            sender.send((Instant::now() + delay, buffer[..count].to_vec())).ok();
        }
    });
    while let Some((due, bytes)) = line.recv().await {
        sleep_until(due).await;
        to.write_all(&bytes).await.ok();
    }
}

#[tokio::test]
async fn saves_are_acknowledged_though_no_relay_reaches_another() {
    let cluster = Cluster::start(8).await;
    let (owners, guardians) = two_owners(&cluster, None).await;
    connect(owners.iter().chain(&guardians)).await;
    for owner in &owners {
        save(owner, "note", b"round the gateways").await;
    }
}

#[tokio::test]
async fn guardians_leave_slow_trunks_for_an_agreement() {
    let cluster = Cluster::start(8).await;
    let (owners, guardians) = two_owners(&cluster, Some(Duration::from_millis(400))).await;
    connect(owners.iter().chain(&guardians)).await;
    eventually("each guardian to have more connections than gateways", async || {
        for owner in &owners {
            let rotation = owner.propose(Operation::Rotate).await.unwrap();
            let ended = soon(owner.wait_operation(rotation)).await;
            assert!(matches!(ended, Ok(OperationState::Done(_))), "{ended:?}");
        }
        guardians.iter().all(|guardian| guardian.traffic().connections >= 4).then_some(())
    })
    .await;
}
