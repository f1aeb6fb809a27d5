//! What `sync` reports when the way to the relay fails, or something else is at its address.

use std::sync::Arc;
use std::time::Duration;

use kinfold::{Cause, Contact, Phone, Relay};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::cluster::*;

async fn listen() -> (TcpListener, Option<String>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (listener, Some(address))
}

/// A server that gives this answer to whatever it is sent.
async fn answering(answer: &'static [u8]) -> Option<String> {
    let (listener, address) = listen().await;
    tokio::spawn(async move {
        while let Ok((mut socket, _)) = listener.accept().await {
            socket.read_u8().await.ok();
            socket.write_all(answer).await.ok();
            socket.read_to_end(&mut Vec::new()).await.ok();
        }
    });
    address
}

/// A way to `relay` whose first connection ends once it has carried `first_bytes` towards it. The
/// connections that are open when the sender is used fall silent for good.
async fn proxy(relay: &Relay, mut first_bytes: u64) -> (Contact, Arc<watch::Sender<()>>) {
    let ((listener, address), target) = (listen().await, relay.address());
    let silence = Arc::new(watch::Sender::new(()));
    let silences = silence.clone();
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let (bytes, mut silenced) =
                (std::mem::replace(&mut first_bytes, u64::MAX), silences.subscribe());
            tokio::spawn(async move {
                let mut far = TcpStream::connect(target).await.unwrap();
                let ((up, mut back), (mut down, mut onward)) = (near.split(), far.split());
                let mut up = up.take(bytes);
                tokio::select! {
                    _ = tokio::io::copy(&mut up, &mut onward) => {}
                    _ = tokio::io::copy(&mut down, &mut back) => {}
                    _ = silenced.changed() => std::future::pending().await,
                }
            });
        }
    });
    (Contact { address, ..relay.contact() }, silence)
}

async fn owner(cluster: &Cluster) -> Phone {
    let ann = cluster.phone("ann").await;
    found(&ann, &cluster.guardians().await).await;
    ann
}

async fn left(phone: &Phone, at_most: Duration) -> Vec<(Cause, Option<Contact>)> {
    let report = phone.sync(at_most).await.unwrap();
    assert_eq!(report.caught_up, report.shortfalls.is_empty());
    report.shortfalls.into_iter().map(|shortfall| (shortfall.cause, shortfall.peer)).collect()
}

#[tokio::test]
async fn a_wake_names_what_is_at_the_address_of_its_relay() {
    let cluster = Cluster::start(1).await;
    let (ann, relay) = (owner(&cluster).await, cluster.relays[0].contact());
    let at = |address| Contact { address, ..relay.clone() };
    // The fatal TLS alert `no_application_protocol`, which a web server sends with no proof of a key.
    let alert = b"\x15\x03\x03\x00\x02\x02\x78";
    // `access_denied`, by which a web filter refuses.
    let denial = b"\x15\x03\x03\x00\x02\x02\x31";
    let other = Cluster::start(1).await;
    let cases = [
        (Cause::Unreachable, at(listen().await.1)),
        (Cause::NotARelay, at(answering(b"HTTP/1.1 400 Bad Request\r\n\r\n").await)),
        (Cause::NotARelay, at(answering(alert).await)),
        (Cause::NotARelay, at(answering(denial).await)),
        (Cause::AnotherKey, at(other.relays[0].contact().address)),
    ];
    for (cause, contact) in cases {
        ann.set_relays(vec![contact.clone()]).await.unwrap();
        assert_eq!(left(&ann, PATIENCE).await, [(cause, Some(contact))]);
    }
    ann.set_relays(vec![relay]).await.unwrap();
    assert_eq!(left(&ann, PATIENCE).await, []);
}

#[tokio::test]
async fn a_wake_whose_connection_is_cut_sends_the_rest_by_another() {
    let cluster = Cluster::start(1).await;
    let (ann, (way, _)) = (owner(&cluster).await, proxy(&cluster.relays[0], 1 << 20).await);
    ann.set_relays(vec![way]).await.unwrap();
    ann.put(&"photo".into(), &vec![7; 6 << 20]).await.unwrap();
    let first = ann.sync(PATIENCE).await.unwrap();
    assert!(first.caught_up && first.traffic.connections == 2, "{first:?}");
    assert!(ann.sync(PATIENCE).await.unwrap().traffic.sent_bytes < 10_000);
}

#[tokio::test]
async fn a_connected_phone_whose_socket_died_in_silence_catches_up_only_by_a_new_one() {
    let cluster = Cluster::start(1).await;
    let (ann, (way, silence)) = (owner(&cluster).await, proxy(&cluster.relays[0], u64::MAX).await);
    ann.set_relays(vec![way.clone()]).await.unwrap();
    ann.connect().await.unwrap();
    soon(ann.wait_caught_up()).await.unwrap();
    silence.send_replace(());
    assert_eq!(left(&ann, Duration::from_millis(200)).await, [(Cause::OutOfTime, Some(way))]);
    assert_eq!(left(&ann, PATIENCE).await, []);
    assert_eq!(ann.traffic().connections, 2);
}

/// An HTTP proxy that connects Ann, with her password, to `relay` under the name `relay.invalid:443`.
async fn http_proxy(relay: std::net::SocketAddr) -> String {
    use tokio::io::{AsyncBufReadExt, BufReader, copy_bidirectional};
    let (listener, address) = listen().await;
    let serve = async move |near| {
        let (mut near, mut head) = (BufReader::new(near), String::new());
        while near.read_line(&mut head).await? > 2 {}
        if !head.contains("\r\nProxy-Authorization: Basic YW5uOnNlY3JldA==\r\n") {
            return near.write_all(b"HTTP/1.1 407 Who?\r\n\r\n").await;
        } else if !head.starts_with("CONNECT relay.invalid:443 HTTP/1.1\r\n") {
            return near.write_all(b"HTTP/1.1 502 Bad Gateway\r\n\r\n").await;
        }
        near.write_all(b"HTTP/1.0 200 OK\r\n").await?;
        near.write_all(b"Via: test\r\n\r\n").await?;
        copy_bidirectional(&mut near, &mut TcpStream::connect(relay).await?).await.map(drop)
    };
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            tokio::spawn(async move { serve(near).await });
        }
    });
    address.unwrap()
}

#[tokio::test]
async fn a_phone_syncs_through_a_proxy_and_tells_its_faults_from_the_relays() {
    let cluster = Cluster::start(1).await;
    let (ann, relay) = (owner(&cluster).await, &cluster.relays[0]);
    let (proxy, closed) = (http_proxy(relay.address()).await, listen().await.1.unwrap());
    let cases = [
        (format!("http://ann:wrong@{proxy}"), "relay.invalid:443", Some(Cause::Proxy)),
        (format!("http://{closed}"), "relay.invalid:443", Some(Cause::Proxy)),
        (format!("http://ann:secret@{proxy}"), "other.invalid:443", Some(Cause::Unreachable)),
        (format!("http://ann:secret@{proxy}"), "relay.invalid:443", None),
    ];
    for (url, address, cause) in cases {
        let contact = Contact { address: Some(address.into()), ..relay.contact() };
        ann.set_proxy(Some(url.parse().unwrap()));
        ann.set_relays(vec![contact.clone()]).await.unwrap();
        let expected = Vec::from_iter(cause.map(|cause| (cause, Some(contact))));
        assert_eq!(left(&ann, PATIENCE).await, expected, "{url}");
    }
}

#[tokio::test]
async fn wakes_spread_over_a_services_addresses_with_one_connection_each_and_shun_a_bad_one() {
    let cluster = Cluster::start(1).await;
    let (ann, relay) = (owner(&cluster).await, &cluster.relays[0]);
    let (calls, mut addresses) = (Arc::new(std::sync::Mutex::new([0; 4])), Vec::new());
    for index in 0..4 {
        let ((listener, address), calls, target) = (listen().await, calls.clone(), relay.address());
        addresses.extend(address);
        tokio::spawn(async move {
            while let Ok((mut near, _)) = listener.accept().await {
                calls.lock().unwrap()[index] += 1;
                let forward = async move {
                    let mut far = TcpStream::connect(target).await.unwrap();
                    tokio::io::copy_bidirectional(&mut near, &mut far).await.ok();
                };
                // The first address hangs up.
                (index > 0).then(|| tokio::spawn(forward));
            }
        });
    }
    let service = Contact { address: Some(addresses.join("+")), ..relay.contact() };
    ann.set_relays(vec![service]).await.unwrap();
    for _ in 0..60 {
        assert_eq!(left(&ann, PATIENCE).await, []);
    }
    let [bad, good @ ..] = *calls.lock().unwrap();
    assert!(bad == 1 && good.iter().all(|calls| *calls > 0), "{bad} {good:?}");
    assert_eq!(ann.traffic().connections, 60);
}
