//! A relay whose disk hangs, or whose work panics.

use kinfold_core::limits::Limits;
use kinfold_core::{Bin, Contact, Depot, DiskError, Holders, JournalId, Role, Store};

use tokio::sync::watch;

use super::*;
use crate::store::FileDepot;
use crate::{Phone, PhoneOptions, Relay};

/// The relay waits 10 s for its disk. After 45 s the link would end by itself.
const PATIENCE: Duration = Duration::from_secs(30);

/// Its syncs and tidyings wait until the sender is dropped. It counts the sweep's steps.
struct Hung(FileDepot, Mutex<Receiver<()>>, watch::Sender<u32>);

impl Depot for Hung {
    fn open(&self, bin: Bin) -> Result<Box<dyn Store>, DiskError> {
        self.0.open(bin)
    }

    fn forget(&self, bin: Bin) -> Result<(), DiskError> {
        self.0.forget(bin)
    }

    fn sync(&self) -> Result<(), DiskError> {
        self.1.lock().recv().ok();
        self.0.sync()
    }

    fn next_mailbox(&self, id: Option<JournalId>) -> Result<Option<JournalId>, DiskError> {
        self.2.send_modify(|steps| *steps += 1);
        self.0.next_mailbox(id)
    }

    fn tidy(&self) -> Result<(), DiskError> {
        self.sync()
    }

    fn mailbox_count(&self) -> Result<u64, DiskError> {
        self.0.mailbox_count()
    }

    fn held_bytes(&self) -> u64 {
        self.0.held_bytes()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_relay_opens_its_disk_again_after_a_panic() {
    let folder = tempfile::tempdir().unwrap();
    let listen = ([127, 0, 0, 1], 0).into();
    let options = RelayOptions { listen, ..RelayOptions::new(folder.path()) };
    let relay = Relay::start(options).await.unwrap();
    let service = relay.0.service.clone();
    let watched = guest::Watched(service.clone());
    let work = service.waits.spawn(move || {
        let _watched = watched;
        panic!("a bug");
    });
    assert!(work.await.is_err());
    let reopened = async {
        while service.disk_failures.load(Relaxed) == 0 || service.opening().is_err() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        () = reopened => relay.close().await.unwrap(),
        ended = relay.stopped() => panic!("it has ended: {ended:?}"),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_link_that_waits_for_a_hung_disk_is_ended() {
    let folder = tempfile::tempdir().unwrap();
    let listen = ([127, 0, 0, 1], 0).into();
    let options = RelayOptions { listen, ..RelayOptions::new(folder.path().join("relay")) };
    let relay = Relay::start(options).await.unwrap();

    // A second supervisor of the same service has that disk, on a port of its own.
    let (listener, (stop, stops)) = (Listener::bind(listen).unwrap(), mpsc::channel());
    let contact = Contact { address: Some(listener.address().to_string()), ..relay.contact() };
    let ((hang, hangs), (started, start)) = (mpsc::channel(), oneshot::channel());
    let depot = FileDepot::open(&folder.path().join("hung")).unwrap();
    let mailboxes = Mailboxes::new(
        Box::new(Hung(depot, hangs.into(), watch::Sender::default())),
        Limits::relay(),
        1 << 20,
        2,
    );
    let (service, watched) = (relay.0.service.clone(), mailboxes.clone());
    let mut supervisor = Supervisor { service, listener, stops, started: Some(started) };
    let serving =
        tokio::task::spawn_blocking(move || supervisor.serve(mailboxes, &mut Admitting::default()));
    start.await.unwrap();

    let mut phones = Vec::new();
    for index in 0..6 {
        let mut options = PhoneOptions::new(folder.path().join(index.to_string()));
        (options.config.name, options.online) = (format!("phone-{index}"), false);
        options.config.relays = vec![contact.clone()];
        phones.push(Phone::open(options).await.unwrap());
    }
    let ann = phones.remove(0);
    ann.create_identity().await.unwrap();
    let invitation = ann.invite(Role::Guardian).await.unwrap();
    for guardian in &phones {
        ann.admit(&guardian.accept(&invitation).await.unwrap()).await.unwrap();
    }
    let guardians = phones.iter().map(Phone::key).collect();
    let holders = Holders { guardians, friends: Vec::new(), threshold: 3, wait_s: 0 };
    ann.found(&[], &holders).await.unwrap();

    // Its upload waits for the sync, and later dials are refused.
    ann.connect().await.unwrap();
    let comes_and_goes = async {
        for links in [1, 0] {
            while watched.counters().links != links {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        }
    };
    let ended = tokio::time::timeout(PATIENCE, comes_and_goes).await;
    drop((hang, stop));
    serving.await.unwrap().unwrap().unwrap();
    ended.expect("the link has outlasted the hung disk");
}

#[tokio::test(flavor = "multi_thread")]
async fn chores_go_on_amid_a_long_tidying() {
    let folder = tempfile::tempdir().unwrap();
    let listen = ([127, 0, 0, 1], 0).into();
    let options = RelayOptions { listen, ..RelayOptions::new(folder.path().join("relay")) };
    let relay = Relay::start(options).await.unwrap();

    let (listener, (stop, stops)) = (Listener::bind(listen).unwrap(), mpsc::channel());
    let ((hang, hangs), (count, mut steps)) = (mpsc::channel(), watch::channel(0));
    let depot = Hung(FileDepot::open(&folder.path().join("hung")).unwrap(), hangs.into(), count);
    let mailboxes = Mailboxes::new(Box::new(depot), Limits::relay(), 1 << 20, 2);
    let service = relay.0.service.clone();
    let mut supervisor = Supervisor { service, listener, stops, started: None };
    let serving =
        tokio::task::spawn_blocking(move || supervisor.serve(mailboxes, &mut Admitting::default()));
    let has_gone_on = tokio::time::timeout(PATIENCE, steps.wait_for(|it| *it >= 3)).await.is_ok();
    drop((hang, stop));
    serving.await.unwrap().unwrap().unwrap();
    assert!(has_gone_on, "the chores wait for the tidying");
}
