//! Relays that phones can reach, but that reach each other slowly or not at all.

use std::net::SocketAddr;
use std::time::Duration;

use kinfold::{
    Contact, JournalId, Operation, OperationState, Phone, Relay, RelayOptions, Role, mailboxes,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use crate::cluster::*;
use crate::relays::get;

const SLOW: Option<Duration> = Some(Duration::from_millis(400));

/// Two owners with no mailbox in common. Their guardians' gateways are the first one's mailboxes.
struct Apart {
    cluster: Cluster,
    owners: Vec<Phone>,
    /// For each owner, the numbers of its mailboxes.
    mailboxes: Vec<Vec<usize>>,
    guardians: Vec<Phone>,
}

impl Apart {
    /// The trunks take `delay` each way, or else are refused. All phones are offline.
    async fn start(delay: Option<Duration>) -> Self {
        let serve = |it: &mut RelayOptions| it.metrics = Some(([127, 0, 0, 1], 0).into());
        let cluster = Cluster::start_with(8, serve).await;
        let mut detours = Vec::new();
        for relay in &cluster.relays {
            let address = Some(proxy(relay.address(), delay).await.to_string());
            detours.push(Contact { address, ..relay.contact() });
        }
        cluster.relays.iter().for_each(|relay| relay.set_relays(detours.clone()));

        // A key's last bit picks the gateway for a link, and each gateway must have both trunks.
        let (mut guardians, mut names) = (Vec::new(), (0..).map(|it| format!("phone-{it}")));
        while guardians.len() < 5 {
            let phone = cluster.phone(&names.next().unwrap()).await;
            guardians.extend((phone.key().0[31] % 2 == guardians.len() as u8 % 2).then_some(phone));
        }
        let mut owners: Vec<(JournalId, Vec<usize>, Phone)> = Vec::new();
        while owners.len() < 2 {
            let phone = cluster.phone(&names.next().unwrap()).await;
            let journal = phone.create_identity().await.unwrap();
            let number = |it| cluster.contacts.iter().position(|relay| relay == it).unwrap();
            let own: Vec<_> =
                mailboxes(&journal.0, &cluster.contacts, 2).into_iter().map(number).collect();
            if owners.iter().all(|(_, used, _)| own.iter().all(|it| !used.contains(it))) {
                seat(&phone, &guardians).await;
                owners.push((journal, own, phone));
            }
        }
        owners.sort_by_key(|(journal, ..)| *journal);
        let (mailboxes, owners) = owners.into_iter().map(|(_, own, phone)| (own, phone)).unzip();
        Self { cluster, owners, mailboxes, guardians }
    }

    /// Everyone is online and seated, and both gateways are behind.
    async fn slow() -> Self {
        let apart = Self::start(SLOW).await;
        connect(&apart.guardians).await;
        for &gateway in &apart.mailboxes[0] {
            let address = apart.cluster.relays[gateway].metrics_address().unwrap();
            eventually("a gateway to gather", async || {
                let metrics = get(address, "/metrics").await;
                let gather_ms =
                    metrics.lines().find_map(|it| it.strip_prefix("kinfold_gather_ms "));
                (gather_ms?.parse::<u64>().unwrap() >= 500).then_some(())
            })
            .await;
        }
        connect(&apart.owners).await;
        for owner in &apart.owners {
            save(owner, "first", b"one").await;
        }
        apart
    }

    /// The second owner, whose mailboxes are behind those gateways, saves 62 chunks in one wake.
    async fn upload_through_trunks(&self) {
        let [first, second] = &self.owners[..] else { panic!() };
        second.accept(&first.invite(Role::Friend).await.unwrap()).await.unwrap();
        second.put(&"film".into(), &vec![7; 4_000_000]).await.unwrap();
        let report = second.sync(PATIENCE).await.unwrap();
        assert!(report.idle, "{report:?}");
        for &mailbox in &self.mailboxes[1] {
            assert!(self.cluster.relays[mailbox].counters().await.unwrap().facts_stored >= 62);
        }
    }

    async fn leave(&self) {
        for phone in self.owners.iter().chain(&self.guardians) {
            phone.disconnect().await.unwrap();
        }
    }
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
    let apart = Apart::start(None).await;
    connect(apart.owners.iter().chain(&apart.guardians)).await;
    for owner in &apart.owners {
        save(owner, "note", b"round the gateways").await;
    }
}

#[tokio::test]
async fn guardians_leave_slow_trunks_for_an_agreement_and_not_for_a_save() {
    let apart = Apart::slow().await;
    let connections = || apart.guardians.iter().map(|it| it.traffic().connections).min().unwrap();
    assert_eq!(connections(), 2);
    eventually("each guardian to dial both mailboxes", async || {
        let rotation = apart.owners[1].propose(Operation::Rotate).await.unwrap();
        let ended = soon(apart.owners[1].wait_operation(rotation)).await;
        assert!(matches!(ended, Ok(OperationState::Done(_))), "{ended:?}");
        (connections() >= 4).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_wake_that_changes_links_amid_an_upload_fills_both_mailboxes() {
    let apart = Apart::slow().await;
    apart.leave().await;
    apart.upload_through_trunks().await;
}

#[tokio::test]
async fn a_mailbox_with_no_room_for_a_bypass_keeps_the_slow_link() {
    let mut apart = Apart::slow().await;
    apart.leave().await;
    for &mailbox in &apart.mailboxes[1] {
        apart.cluster.relays[mailbox].close().await.unwrap();
        let mut options = apart.cluster.relay_options(mailbox);
        options.limits.links_max = 1;
        apart.cluster.relays[mailbox] = Relay::start(options).await.unwrap();
    }
    apart.upload_through_trunks().await;
}
