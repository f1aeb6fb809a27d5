//! One phone: its queue, its disk and its end.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use kinfold::memory::MemoryDisk;
use kinfold::{
    Busy, DiskError, Error, Event, Key, Notice, Phone, PhoneOptions, Scope, Vault, VaultContents,
};
use tokio::task::JoinSet;

use crate::cluster::*;

/// Holds the phone's thread in a call until the sender is dropped.
async fn stall(phone: &Phone) -> mpsc::Sender<()> {
    let (release, released) = mpsc::channel();
    let (enter, entered) = tokio::sync::oneshot::channel();
    let phone = phone.clone();
    let call = move |_: &mut _| Ok((enter.send(()), released.recv()));
    tokio::spawn(async move { phone.call(call).await });
    entered.await.unwrap();
    release
}

#[tokio::test]
async fn waiting_calls_share_a_flush_and_those_past_the_bound_are_busy() {
    let cluster = Cluster::start(0).await;
    let ann = cluster.phone("ann").await;
    ann.create_identity().await.unwrap();
    let before = ann.counters().await.unwrap().store_commits;
    let release = stall(&ann).await;
    let mut puts = JoinSet::new();
    for index in 0..1100 {
        let ann = ann.clone();
        puts.spawn(async move { ann.put(&Key::new("", index.to_string()), b"x").await });
    }
    for _ in 0..1100 - 1023 {
        assert_eq!(
            soon(puts.join_next()).await.unwrap().unwrap(),
            Err(Error::Busy(Busy::Overloaded))
        );
    }
    drop(release);
    assert!(puts.join_all().await.iter().all(Result::is_ok));
    assert!(ann.counters().await.unwrap().store_commits - before < 200);

    ann.kill().await;
    let ann = cluster.phone("ann").await;
    assert_eq!(ann.list("", "", None, 2000, Scope::Latest).await.unwrap().len(), 1023);
}

#[tokio::test]
async fn a_home_is_open_once_at_a_time_and_a_closed_phone_says_so() {
    let cluster = Cluster::start(0).await;
    let ann = cluster.phone("ann").await;
    let second = Phone::open(cluster.phone_options("ann")).await;
    assert!(matches!(second, Err(Error::Disk(DiskError::InUse(_)))));

    ann.create_identity().await.unwrap();
    let mut events = ann.events();
    let save = ann.put(&"note".into(), b"milk").await.unwrap();
    let (waited, closed) = tokio::join!(ann.wait_acknowledged(&save), ann.close());
    assert_eq!((waited, closed), (Err(Error::Closed), Ok(())));
    assert_eq!(ann.card().await.err(), Some(Error::Closed));
    let mut notices = Vec::new();
    while let Some(notice) = events.next().await {
        notices.push(notice);
    }
    assert!(notices.contains(&Notice::Event(Event::Changed(Some(vec!["note".into()])))));
    assert_eq!(cluster.phone("ann").await.key(), ann.key());
}

/// An app's vault on a phone that can be locked.
struct Keychain {
    vault: Box<dyn Vault>,
    locked: Arc<AtomicBool>,
}

impl Keychain {
    fn unlocked(&mut self) -> Result<&mut dyn Vault, DiskError> {
        if self.locked.load(SeqCst) {
            return Err(DiskError::Failed("the phone is locked".into()));
        }
        Ok(&mut *self.vault)
    }
}

impl Vault for Keychain {
    fn load(&mut self) -> Result<VaultContents, DiskError> {
        self.unlocked()?.load()
    }

    fn store(&mut self, blob: &[u8]) -> Result<(), DiskError> {
        self.unlocked()?.store(blob)
    }
}

/// Ann's phone, whose vault fails while the flag is set.
async fn lockable_phone(cluster: &Cluster) -> (Phone, Arc<AtomicBool>) {
    let locked = Arc::new(AtomicBool::new(false));
    let mut options = cluster.phone_options("ann");
    let vault = MemoryDisk::default().vault();
    options.vault = Some(Box::new(Keychain { vault, locked: locked.clone() }));
    (Phone::open(options).await.unwrap(), locked)
}

#[tokio::test]
async fn a_phone_reopens_itself_after_its_vault_failed() {
    let cluster = Cluster::start(1).await;
    let (ann, locked) = lockable_phone(&cluster).await;
    let guardians = cluster.guardians().await;
    found(&ann, &guardians).await;
    connect(guardians.iter().chain([&ann])).await;
    save(&ann, "before", b"one").await;
    let mut upload = ann.begin_put(&"photo".into()).await.unwrap();
    upload.write(&vec![1; 2 << 20]).await.unwrap();

    locked.store(true, SeqCst);
    let mut unsaved = Vec::new();
    for key in ["during", "still"].map(Key::from) {
        match ann.put(&key, b"two").await {
            Err(Error::Unknown(cause)) => assert!(matches!(*cause, Error::Disk(_))),
            Err(Error::Disk(_)) => unsaved.push(key),
            other => panic!("{other:?}"),
        }
    }
    locked.store(false, SeqCst);
    eventually("the phone to reopen", async || ann.card().await.ok()).await;
    assert!(matches!(upload.finish().await, Err(Error::Refused(_))));
    save(&ann, "after", b"three").await;
    for key in unsaved {
        assert_eq!(ann.get(&key, Scope::Latest).await, Ok(Vec::new()));
    }
    assert_eq!(value(&ann, "before").await, b"one");
    assert!(!cluster.home("ann").join("vault").exists());
}

#[tokio::test]
async fn a_phone_keeps_its_home_while_it_is_down_and_makes_no_new_one() {
    let cluster = Cluster::start(0).await;
    let (ann, locked) = lockable_phone(&cluster).await;
    locked.store(true, SeqCst);
    assert!(matches!(ann.create_identity().await, Err(Error::Disk(_))));
    let second = Phone::open(cluster.phone_options("ann")).await;
    assert!(matches!(second, Err(Error::Disk(DiskError::InUse(_)))));

    let (home, moved) = (cluster.home("ann"), cluster.home("moved"));
    std::fs::rename(&home, &moved).unwrap();
    let misses_home = |error: &Error| error.to_string().contains("No such file");
    eventually("the home to be missed", async || ann.card().await.err().filter(misses_home)).await;
    assert!(!home.exists());
    std::fs::rename(&moved, &home).unwrap();
    locked.store(false, SeqCst);
    eventually("the phone to reopen", async || ann.card().await.ok()).await;
}

#[tokio::test]
async fn a_closed_phones_last_saves_outlive_either_file_of_its_log() {
    for name in ["data/store-log", "data/store-log-copy"] {
        let cluster = Cluster::start(0).await;
        let ann = cluster.phone("ann").await;
        ann.create_identity().await.unwrap();
        for key in ["first", "last"] {
            ann.put(&key.into(), key.as_bytes()).await.unwrap();
        }
        ann.close().await.unwrap();
        std::fs::remove_file(cluster.home("ann").join(name)).unwrap();
        let ann = cluster.phone("ann").await;
        for key in ["first", "last"] {
            assert_eq!(value(&ann, key).await, key.as_bytes(), "{name}");
        }
    }
}

#[tokio::test]
async fn a_scrub_mends_the_log_of_an_open_phone() {
    let cluster = Cluster::start(0).await;
    let ann = cluster.phone("ann").await;
    ann.create_identity().await.unwrap();
    ann.put(&"note".into(), &[1; 2000]).await.unwrap();
    for name in ["data/store-log", "data/store-log-copy"] {
        let log = std::fs::File::options().write(true).open(cluster.home("ann").join(name));
        std::io::Write::write_all(&mut log.unwrap(), b"rot").unwrap();
    }
    while !ann.scrub(1 << 20).await.unwrap() {}
    ann.close().await.unwrap();
    assert_eq!(value(&cluster.phone("ann").await, "note").await, [1; 2000]);
}

#[tokio::test]
async fn a_streamed_value_fails_with_the_cause_of_a_flush_that_failed() {
    let cluster = Cluster::start(0).await;
    let (ann, locked) = lockable_phone(&cluster).await;
    ann.create_identity().await.unwrap();
    let mut upload = ann.begin_put(&"film".into()).await.unwrap();
    let mut other = ann.begin_put(&"other".into()).await.unwrap();
    other.write(&vec![2; 9 << 20]).await.unwrap();

    // Only the flush that finishes a value needs the vault.
    locked.store(true, SeqCst);
    upload.write(&vec![1; 9 << 20]).await.unwrap();
    let finished = upload.finish().await;
    assert!(matches!(finished, Err(Error::Unknown(cause)) if matches!(*cause, Error::Disk(_))));
    locked.store(false, SeqCst);
    eventually("the phone to reopen", async || ann.card().await.ok()).await;
    assert!(matches!(other.finish().await, Err(Error::Refused(_))));
    // The data was synced before the vault failed, so the value is there, and whole.
    assert!(value(&ann, "film").await == vec![1; 9 << 20]);
    assert_eq!(ann.get(&"other".into(), Scope::Latest).await, Ok(Vec::new()));
}

#[tokio::test]
async fn a_wake_ends_with_the_error_of_a_disk_that_fails() {
    let cluster = Cluster::start(1).await;
    let locked = Arc::new(AtomicBool::new(false));
    let mut options = cluster.phone_options("bob");
    let vault = MemoryDisk::default().vault();
    options.vault = Some(Box::new(Keychain { vault, locked: locked.clone() }));
    let (ann, mut guardians) = (cluster.phone("ann").await, cluster.guardians().await);
    guardians[0] = Phone::open(options).await.unwrap();
    found(&ann, &guardians).await;
    ann.put(&"note".into(), b"milk").await.unwrap();
    assert!(ann.sync(PATIENCE).await.unwrap().idle);

    locked.store(true, SeqCst);
    let ended = guardians[0].sync(PATIENCE).await;
    assert_eq!(ended, Err(DiskError::Failed("the phone is locked".into()).into()));
    locked.store(false, SeqCst);
    let wake = eventually("the phone to reopen", async || guardians[0].sync(PATIENCE).await.ok());
    assert!(wake.await.caught_up);
}

#[tokio::test]
async fn a_damaged_store_is_repaired_from_peers() {
    let cluster = Cluster::start(1).await;
    let (ann, _guardians, _) = cluster.family().await;
    let photo = vec![7; 500_000];
    save(&ann, "photo", &photo).await;
    ann.close().await.unwrap();
    for file in std::fs::read_dir(cluster.home("ann").join("data")).unwrap() {
        let path = file.unwrap().path();
        let mut bytes = std::fs::read(&path).unwrap();
        bytes.iter_mut().skip(50_000).step_by(70_001).for_each(|byte| *byte ^= 1);
        std::fs::write(path, bytes).unwrap();
    }

    let ann = cluster.phone("ann").await;
    ann.connect().await.unwrap();
    let read = async || {
        let versions = ann.get(&"photo".into(), Scope::Settled).await.ok()?;
        ann.read(&versions[0]).await.ok()
    };
    assert!(eventually("the repair", read).await == photo);
    assert!(ann.counters().await.unwrap().facts_stored > 0);
}

#[tokio::test]
async fn disconnecting_cuts_the_links_of_a_phone_that_is_busy() {
    let cluster = Cluster::start(1).await;
    let ann = cluster.phone("ann").await;
    found(&ann, &cluster.guardians().await).await;
    ann.connect().await.unwrap();
    let links = async |count| {
        let counted =
            async || (cluster.relays[0].counters().await.ok()?.links == count).then_some(());
        eventually("the relay's links", counted).await;
    };
    links(1).await;
    let release = stall(&ann).await;
    let (disconnected, ()) = tokio::join!(ann.disconnect(), async {
        links(0).await;
        drop(release);
    });
    assert_eq!(disconnected, Ok(()));
}

#[tokio::test]
async fn what_a_wake_fetched_is_on_disk_when_it_returns() {
    let cluster = Cluster::start(1).await;
    let (ann, guardians, _) = cluster.family().await;
    for phone in guardians.iter().chain([&ann]) {
        phone.disconnect().await.unwrap();
    }
    let save = ann.put(&"note".into(), b"milk").await.unwrap();
    for phone in [&ann].into_iter().chain(&guardians) {
        assert!(phone.sync(Duration::from_secs(60)).await.unwrap().idle);
    }
    assert!(ann.sync(Duration::from_secs(60)).await.unwrap().idle);
    ann.kill().await;
    let ann = cluster.phone("ann").await;
    assert_eq!(ann.save_state(&save).await, Ok(kinfold::SaveState::Acknowledged));
}

#[tokio::test]
async fn a_wake_whose_last_sync_fails_does_not_report_success() {
    let cluster = Cluster::start(2).await;
    let (ann, guardians, _) = cluster.family().await;
    for phone in guardians.iter().chain([&ann]) {
        phone.disconnect().await.unwrap();
    }
    // Too large for the recent commits, so it leaves them room for the receipts. The last two of
    // those settle nothing, so they are no reason to sync before the wake ends.
    ann.put(&"note".into(), &[1; 40_000]).await.unwrap();
    let (quorum, late) = guardians.split_at(3);
    for phone in [&ann].into_iter().chain(quorum).chain([&ann]).chain(late) {
        assert!(phone.sync(PATIENCE).await.unwrap().idle);
    }
    ann.close().await.unwrap();

    // One relay never answers, so the wake is not idle when the other has sent them.
    let paused = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut options = cluster.phone_options("ann");
    options.config.relays[1].address = Some(paused.local_addr().unwrap().to_string());
    let ann = Phone::open(options).await.unwrap();
    let log = cluster.home("ann").join("data/store-log");
    std::fs::remove_file(&log).and_then(|()| std::fs::create_dir(&log)).unwrap();
    let mut long = Box::pin(ann.sync(Duration::MAX));
    let fetched = async || ann.counters().await.ok().filter(|now| now.statements_stored > 0);
    tokio::select! {
        // On a slow machine the phone may give up on that relay first.
        ended = &mut long => return assert!(matches!(ended, Err(Error::Disk(_))), "{ended:?}"),
        _ = eventually("the receipts", fetched) => {}
    }

    // A wake with no time left takes over, in the same turn of the phone's thread.
    let release = stall(&ann).await;
    drop(long);
    let (ended, ()) = tokio::join!(biased; ann.sync(Duration::ZERO), async { drop(release) });
    assert!(matches!(ended, Err(Error::Disk(_))), "{ended:?}");
}

#[tokio::test]
async fn a_wake_ends_when_its_time_is_up() {
    let cluster = Cluster::start(1).await;
    let paused = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut options = cluster.phone_options("ann");
    options.config.relays[0].address = Some(paused.local_addr().unwrap().to_string());
    let ann = Phone::open(options).await.unwrap();
    found(&ann, &cluster.guardians().await).await;
    let report = ann.sync(Duration::from_millis(50)).await.unwrap();
    assert!(!report.idle && !report.caught_up, "{report:?}");
}

#[tokio::test]
async fn an_idle_put_that_met_a_disk_error_fails_no_later_put() {
    let cluster = Cluster::start(0).await;
    let (ann, locked) = lockable_phone(&cluster).await;
    ann.create_identity().await.unwrap();
    let mut idle = ann.begin_put(&"idle".into()).await.unwrap();
    idle.write(b"x").await.unwrap();
    let mut busy = ann.begin_put(&"busy".into()).await.unwrap();

    let film = vec![1; 9 << 20];
    locked.store(true, SeqCst);
    assert!(ann.put(&"during".into(), b"two").await.is_err());
    assert!(busy.write(&film).await.is_err());
    drop(busy);
    locked.store(false, SeqCst);

    let mut results = Vec::new();
    for _ in 0..3 {
        eventually("the phone to reopen", async || ann.card().await.ok()).await;
        ann.put(&"note".into(), b"the disk is well").await.unwrap();
        results.push(ann.put_from(&"film".into(), &film[..]).await.map(drop));
    }
    drop(idle);
    eventually("the phone to reopen", async || ann.card().await.ok()).await;
    ann.put_from(&"film".into(), &film[..]).await.unwrap();
    assert_eq!(results, [Ok(()), Ok(()), Ok(())]);
}

/// A vault whose loading says that it has begun, and lasts until it is told to end.
struct Slow(tokio::sync::mpsc::UnboundedSender<()>, std::sync::mpsc::Receiver<()>);

impl Vault for Slow {
    fn load(&mut self) -> Result<VaultContents, DiskError> {
        self.0.send(()).ok();
        self.1.recv_timeout(Duration::from_secs(20)).ok();
        Err(DiskError::Failed("the app has gone".into()))
    }

    fn store(&mut self, _: &[u8]) -> Result<(), DiskError> {
        unreachable!("it never loads")
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_opening_waits_for_one_that_was_cancelled() {
    let home = tempfile::tempdir().unwrap();
    let ((began, mut has_begun), (until, end)) =
        (tokio::sync::mpsc::unbounded_channel(), std::sync::mpsc::channel());
    let mut options = PhoneOptions::new(home.path());
    options.vault = Some(Box::new(Slow(began, end)));
    tokio::select! {
        _ = Phone::open(options) => unreachable!("its vault is still loading"),
        _ = has_begun.recv() => {}
    }
    let mut again = std::pin::pin!(Phone::open(PhoneOptions::new(home.path())));
    let early = tokio::time::timeout(Duration::from_millis(100), &mut again).await;
    assert!(early.is_err(), "it did not wait");
    drop(until);
    assert!(again.await.is_ok(), "the cancelled opening still has the home");
}

#[tokio::test]
async fn an_unreadable_list_of_relays_is_not_taken_for_none() {
    let home = tempfile::tempdir().unwrap();
    let open = || {
        let operator = Some(kinfold::PeerKey([1; 32]));
        Phone::open(PhoneOptions { operator, ..PhoneOptions::new(home.path()) })
    };
    let list = home.path().join("relays.toml");
    std::os::unix::fs::symlink(&list, &list).unwrap();
    assert!(matches!(open().await, Err(Error::Disk(_))));
    std::fs::remove_file(&list).and_then(|()| std::fs::write(&list, b"\xffrot")).unwrap();
    assert!(open().await.is_ok());
}

#[tokio::test]
#[cfg(target_os = "linux")]
async fn a_suspended_phone_frees_its_port_and_answers_there_again() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    // No other test has this address of the loopback, and the system hands out no port as low.
    let [_, high, middle, low] = std::process::id().to_be_bytes();
    let address = ([127, high + 1, middle, low], 4711).into();
    let cluster = Cluster::start(0).await;
    let open = async || {
        let mut options = cluster.phone_options("ann");
        options.listener = Some(kinfold::Listener::bind(address)?);
        Phone::open(options).await
    };
    let app = open().await.unwrap();
    app.suspend().await.unwrap();
    let extension = eventually("the port to be free", async || open().await.ok()).await;
    extension.suspend().await.unwrap();
    app.resume().await.unwrap();
    let mut visitor = tokio::net::TcpStream::connect(address).await.unwrap();
    visitor.shutdown().await.unwrap();
    let hung_up = tokio::time::timeout(PATIENCE, visitor.read_to_end(&mut Vec::new())).await;
    assert!(hung_up.is_ok(), "nothing takes connections");
}

/// A vault whose disk is full for one write, once the flag is set.
struct Filling(Box<dyn Vault>, Arc<AtomicBool>);

impl Vault for Filling {
    fn load(&mut self) -> Result<VaultContents, DiskError> {
        self.0.load()
    }

    fn store(&mut self, blob: &[u8]) -> Result<(), DiskError> {
        if self.1.swap(false, SeqCst) { Err(DiskError::Full) } else { self.0.store(blob) }
    }
}

#[tokio::test]
async fn a_read_does_not_fail_with_a_write_that_finds_the_disk_full() {
    let (cluster, is_full) = (Cluster::start(0).await, Arc::new(AtomicBool::new(false)));
    let vault = Filling(MemoryDisk::default().vault(), is_full.clone());
    let options = PhoneOptions { vault: Some(Box::new(vault)), ..cluster.phone_options("ann") };
    let (ann, note) = (Phone::open(options).await.unwrap(), Key::from("note"));
    ann.create_identity().await.unwrap();
    ann.put(&note, b"milk").await.unwrap();
    for _ in 0..3 {
        let (stalled, other) = (stall(&ann).await, Key::from("other"));
        is_full.store(true, SeqCst);
        let reads = async {
            tokio::join!(biased; ann.get(&note, Scope::Latest), ann.card(), ann.situation())
        };
        let (put, (read, card, situation), ()) =
            tokio::join!(biased; ann.put(&other, b""), reads, async { drop(stalled) });
        assert_eq!((card.err(), situation.err()), (None, None));
        assert_eq!(put, Err(Error::Unknown(Error::Disk(DiskError::Full).into())));
        assert_eq!(read.expect("the read fails").len(), 1);
    }
}
