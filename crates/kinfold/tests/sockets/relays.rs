//! Running relays: restarts, changing lists, metrics and urgent mail.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use kinfold::crypto::SigningSecret;
use kinfold::{
    Head, Hook, Key, Operation, PeerKey, Phone, Relay, RelayList, RelayOptions, mailboxes,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::oneshot;

use crate::cluster::*;

/// Saves without pause. The returned future stops it, and checks that all were acknowledged.
fn load(owner: &Phone) -> impl Future<Output = Head> + use<> {
    let (stop, mut stopped) = oneshot::channel();
    let owner = owner.clone();
    let task = tokio::spawn(async move {
        let mut saves = Vec::new();
        while saves.is_empty() || stopped.try_recv().is_err() {
            let key = Key::new("load", saves.len().to_string());
            saves.push(owner.put(&key, &[0; 300]).await.unwrap());
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        for &save in &saves {
            acknowledged(&owner, save).await;
        }
        saves[saves.len() - 1]
    });
    async move {
        stop.send(()).unwrap();
        task.await.unwrap()
    }
}

#[tokio::test]
async fn each_relay_is_killed_wiped_and_restarted_under_load() {
    let mut cluster = Cluster::start(4).await;
    let (ann, guardians, journal) = cluster.family().await;
    let stop = load(&ann);
    for index in 0..4 {
        cluster.relays[index].kill().await;
        save(&ann, "while down", &[index as u8]).await;
        let options = cluster.relay_options(index);
        std::fs::remove_dir_all(&options.data).unwrap();
        cluster.relays[index] = Relay::start(options).await.unwrap();
        assert_eq!(cluster.relays[index].contact(), cluster.contacts[index]);
    }
    let last = stop.await;
    for guardian in &guardians {
        held(guardian, journal, &last).await;
    }
}

#[tokio::test]
async fn a_relay_tells_a_restart_from_a_folder_that_was_put_back() {
    let mut cluster = Cluster::start(1).await;
    let (ann, guardians, _) = cluster.family().await;
    for guardian in &guardians {
        guardian.close().await.unwrap();
    }
    let (folder, backup) =
        (cluster.relay_options(0).data.join("mailboxes"), cluster.home("backup"));
    std::fs::create_dir(&backup).unwrap();
    // The second copy is written over the files that are there. A restart after it changes nothing.
    let steps =
        [(Some((&folder, &backup)), true), (Some((&backup, &folder)), false), (None, false)];
    for (copy, is_current) in steps {
        cluster.relays[0].close().await.unwrap();
        if let Some((from, to)) = copy {
            for file in std::fs::read_dir(from).unwrap().map(Result::unwrap) {
                std::fs::copy(file.path(), to.join(file.file_name())).unwrap();
            }
        }
        cluster.relays[0] = Relay::start(cluster.relay_options(0)).await.unwrap();
        let report = ann.sync(PATIENCE).await.unwrap();
        let causes = Vec::from_iter(report.shortfalls.iter().map(|it| it.cause));
        assert_eq!(causes, Vec::from_iter((!is_current).then_some(kinfold::Cause::Refilling)));
    }
}

#[tokio::test]
async fn a_relay_notices_a_folder_from_before_its_upgrade_or_its_wipe() {
    for is_from_before_upgrade in [true, false] {
        let mut cluster = Cluster::start(1).await;
        let (ann, guardians, _) = cluster.family().await;
        for guardian in &guardians {
            guardian.close().await.unwrap();
        }
        let (options, aside) = (cluster.relay_options(0), cluster.home("aside"));
        let run_once = async || Relay::start(options.clone()).await.unwrap().close().await.unwrap();
        cluster.relays[0].close().await.unwrap();
        run_once().await;
        if is_from_before_upgrade {
            std::fs::remove_file(options.data.join("mailboxes/origin")).unwrap();
        } else {
            std::fs::rename(&options.data, &aside).unwrap();
            run_once().await;
            std::fs::remove_dir_all(&options.data).unwrap();
            std::fs::rename(&aside, &options.data).unwrap();
        }
        cluster.relays[0] = Relay::start(options).await.unwrap();
        let report = ann.sync(PATIENCE).await.unwrap();
        let causes = Vec::from_iter(report.shortfalls.iter().map(|it| it.cause));
        assert_eq!(causes, [kinfold::Cause::Refilling]);
    }
}

#[tokio::test]
async fn all_relays_are_replaced_under_load_by_signed_lists() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("relays.toml");
    let secret = SigningSecret::from_bytes([9; 32]);
    let (operator, admission) = (Some(PeerKey(secret.public())), Some(kinfold::Admission::Open));
    let mut cluster = Cluster::start(5).await;
    let all = cluster.contacts.clone();
    RelayList::sign(2, all[..2].to_vec(), &secret).unwrap().save(&path).unwrap();
    for index in 0..all.len() {
        cluster.relays[index].close().await.unwrap();
        let relay_list = Some(path.clone());
        let options =
            RelayOptions { relay_list, operator, admission, ..cluster.relay_options(index) };
        cluster.relays[index] = Relay::start(options).await.unwrap();
    }
    // The app ships with the first two.
    cluster.contacts.truncate(2);
    let open = async |name: &str| {
        let options = kinfold::PhoneOptions { operator, ..cluster.phone_options(name) };
        Phone::open(options).await.unwrap()
    };
    let mut phones = Vec::new();
    for name in ["ann", "bob", "cy", "di", "ed", "flo"] {
        phones.push(open(name).await);
    }
    found(&phones[0], &phones[1..]).await;
    connect(&phones).await;
    save(&phones[0], "first", b"one").await;

    let stop = load(&phones[0]);
    for (version, relays) in [(3, &all[..]), (4, &all[2..])] {
        RelayList::sign(version, relays.to_vec(), &secret).unwrap().save(&path).unwrap();
        for phone in &phones {
            eventually("the list", async || (phone.relays().await.ok()? == relays).then_some(()))
                .await;
        }
        save(&phones[0], "after a change", b"two").await;
    }
    for old in &cluster.relays[..2] {
        old.close().await.unwrap();
    }
    stop.await;

    phones[0].close().await.unwrap();
    let ann = open("ann").await;
    assert_eq!(ann.relays().await.unwrap(), all[2..]);
    ann.connect().await.unwrap();
    save(&ann, "last", b"three").await;

    // The list goes with a move.
    let new = open("ann-2").await;
    ann.move_out(&new.request_move().await.unwrap()).await.unwrap();
    for index in 0.. {
        let Some(page) = ann.parcel_page(index).await.unwrap() else { break };
        assert!(!new.move_in(&page).await.unwrap());
    }
    let key = ann.move_finish(&new.move_receipt().await.unwrap()).await.unwrap();
    new.move_unlock(&key).await.unwrap();
    assert_eq!(new.relays().await.unwrap(), all[2..]);
}

#[tokio::test]
async fn among_many_relays_a_phone_dials_only_its_mailboxes() {
    let cluster = Cluster::start(8).await;
    let (ann, guardians) = (cluster.phone("ann").await, cluster.guardians().await);
    found(&ann, &guardians).await;
    let save = ann.put(&"note".into(), b"milk").await.unwrap();
    for phone in [&ann, &guardians[0], &guardians[1], &guardians[2], &ann] {
        assert!(phone.sync(PATIENCE).await.unwrap().caught_up);
    }
    acknowledged(&ann, save).await;
    assert_eq!(guardians[0].traffic().connections, 2);
}

#[tokio::test]
async fn only_a_journals_own_relays_keep_it() {
    let cluster = Cluster::start(5).await;
    let (ann, _guardians, journal) = cluster.family().await;
    ann.sync(PATIENCE).await.unwrap();
    let own = mailboxes(&journal.0, &cluster.contacts, 2);
    for relay in &cluster.relays {
        let stored = relay.counters().await.unwrap().facts_stored;
        assert_eq!(stored > 0, own.contains(&&relay.contact()));
    }
}

#[tokio::test]
async fn a_relay_names_the_absent_guardians_that_an_agreement_waits_for() {
    let named = Arc::new(Mutex::new(Vec::new()));
    let log = named.clone();
    let hook = Hook::new(move |phone: &PeerKey| log.lock().unwrap().push(*phone));
    let cluster =
        Cluster::start_with(1, |options| options.on_urgent_mail = Some(hook.clone())).await;
    let (ann, guardians, _) = cluster.family().await;
    for guardian in &guardians {
        guardian.close().await.unwrap();
    }
    let alone = async || (cluster.relays[0].counters().await.ok()?.links == 1).then_some(());
    eventually("the guardians to leave", alone).await;
    named.lock().unwrap().clear();
    ann.propose(Operation::Rotate).await.unwrap();
    let all =
        async || guardians.iter().all(|g| named.lock().unwrap().contains(&g.key())).then_some(());
    eventually("urgent mail", all).await;
    assert!(!named.lock().unwrap().contains(&ann.key()));
}

pub async fn get(address: SocketAddr, path: &str) -> String {
    let mut stream = tokio::net::TcpStream::connect(address).await.unwrap();
    stream
        .write_all(format!("GET {path} HTTP/1.1\r\nHost: relay\r\n\r\n").as_bytes())
        .await
        .unwrap();
    let mut response = String::new();
    soon(stream.read_to_string(&mut response)).await.unwrap();
    response
}

#[tokio::test]
async fn metrics_and_health_are_served_until_the_relay_closes() {
    let serve = |options: &mut RelayOptions| options.metrics = Some(([127, 0, 0, 1], 0).into());
    let cluster = Cluster::start_with(1, serve).await;
    let _family = cluster.family().await;
    let address = cluster.relays[0].metrics_address().unwrap();
    assert!(get(address, "/health").await.starts_with("HTTP/1.1 200"));
    assert!(get(address, "/other").await.starts_with("HTTP/1.1 404"));
    let metrics = get(address, "/metrics").await;
    for line in [
        "# TYPE kinfold_links gauge",
        "kinfold_links 6",
        "kinfold_connections 6",
        "kinfold_handshakes_failed_total 0",
        "# TYPE kinfold_hurried_frame_seconds histogram",
    ] {
        assert!(metrics.lines().any(|shown| shown == line), "{line} is not in {metrics}");
    }
    assert!(metrics.contains("# TYPE kinfold_facts_stored_total counter"));
    assert!(metrics.contains(&format!("{{wire_version=\"{}\"}} 6", kinfold::WIRE_VERSION)));
    let is_counted = async || get(address, "/metrics").await.contains("kinfold_journals 1\n");
    eventually("the mailbox to be saved", async || is_counted().await.then_some(())).await;

    cluster.relays[0].close().await.unwrap();
    let again = RelayOptions { metrics: Some(address), ..cluster.relay_options(0) };
    assert!(Relay::start(again).await.is_ok());
}

#[tokio::test]
async fn a_relay_whose_disk_fails_opens_it_again_and_is_refilled() {
    let serve = |options: &mut RelayOptions| options.metrics = Some(([127, 0, 0, 1], 0).into());
    let cluster = Cluster::start_with(1, serve).await;
    let (ann, _guardians, _) = cluster.family().await;
    // The next file that it makes has no folder to go in.
    std::fs::remove_dir_all(cluster.relay_options(0).data).unwrap();
    save(&ann, "photo", &vec![7; 4 << 20]).await;
    let address = cluster.relays[0].metrics_address().unwrap();
    assert!(get(address, "/metrics").await.contains("kinfold_disk_failures_total 1\n"));
    assert!(get(address, "/health").await.starts_with("HTTP/1.1 200"));
}

#[tokio::test]
async fn idle_phones_at_the_bound_on_connections_give_way() {
    let cluster = Cluster::start_with(1, |options| options.connections_max = 5).await;
    let (ann, guardians) = (cluster.phone("ann").await, cluster.guardians().await);
    found(&ann, &guardians).await;
    ann.sync(PATIENCE).await.unwrap();
    connect(&guardians).await;
    for guardian in &guardians {
        soon(guardian.wait_caught_up()).await.unwrap();
    }
    ann.connect().await.unwrap();
    save(&ann, "note", b"hello").await;
}

#[tokio::test]
async fn health_is_answered_with_either_proxy_header_and_with_none() {
    let cluster = Cluster::start_with(1, |options| {
        (options.proxy_protocol, options.admission) = (true, Some(kinfold::Admission::Open));
        options.metrics = Some(([127, 0, 0, 1], 0).into());
    })
    .await;
    let address = cluster.relays[0].metrics_address().unwrap();
    for header in ["", "PROXY TCP4 192.0.2.1 192.0.2.2 1 2\r\n", "\r\n\r\n\0\r\nQUIT\n\x20\0\0\0"] {
        let mut stream = tokio::net::TcpStream::connect(address).await.unwrap();
        let (request, mut answer) =
            (format!("{header}GET /health HTTP/1.0\r\n\r\n"), String::new());
        stream.write_all(request.as_bytes()).await.unwrap();
        soon(stream.read_to_string(&mut answer)).await.unwrap();
        assert!(answer.ends_with("ok\n"), "{header:?}: {answer}");
    }
}

#[tokio::test]
async fn a_proxy_header_with_no_address_is_served() {
    let mut cluster = Cluster::start_with(1, |options| {
        (options.proxy_protocol, options.admission) = (true, Some(kinfold::Admission::Open));
    })
    .await;
    let (proxy, relay) =
        (tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap(), cluster.relays[0].address());
    cluster.contacts[0].address = Some(proxy.local_addr().unwrap().to_string());
    let _proxy = tokio::spawn(async move {
        while let Ok((mut phone, _)) = proxy.accept().await {
            let mut relay = tokio::net::TcpStream::connect(relay).await.unwrap();
            relay.write_all(b"PROXY UNKNOWN\r\n").await.unwrap();
            tokio::spawn(
                async move { tokio::io::copy_bidirectional(&mut phone, &mut relay).await },
            );
        }
    });
    let ann = cluster.phone("ann").await;
    found(&ann, &cluster.guardians().await).await;
    assert_eq!(ann.sync(PATIENCE).await.unwrap().shortfalls, []);
}
