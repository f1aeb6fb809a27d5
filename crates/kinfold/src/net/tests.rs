//! The network on loopback sockets, with the test in the place of the node.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use kinfold_core::DialRank;
use kinfold_core::crypto::SigningSecret;
use kinfold_core::limits::FRAME_BYTES_MAX;
use kinfold_core::{Cause, Contact, LinkId, PeerKey, WIRE_VERSION};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::bounds::SILENCE;
use super::connection::Connection;
use super::record::{Header, Kind};
use super::tls::Socket;
use super::*;

const PATIENCE: Duration = Duration::from_secs(60);

type Link = (LinkId, Arc<Connection>);

struct Peer {
    network: Network,
    listener: Listener,
    deliveries: mpsc::UnboundedReceiver<Delivery>,
}

impl Peer {
    fn on(listener: Listener, seed: u8, bounds: Bounds) -> Self {
        let settings = Settings {
            runtime: tokio::runtime::Handle::current(),
            listener: Some(listener.clone()),
            bounds,
            directory: Arc::new(Directory::new(Vec::new(), None)),
            meter: Arc::new(Meter::new()),
            proxy: Arc::default(),
        };
        let credentials = Credentials::new(&SigningSecret::from_bytes([seed; 32]));
        let (sender, deliveries) = mpsc::unbounded_channel();
        let deliver = move |delivery| drop(sender.send(delivery));
        let network = Network::start(&settings, credentials, &CancellationToken::new(), deliver);
        Self { network, listener, deliveries }
    }

    fn with(seed: u8, entry: Entry, bounds: Bounds) -> Self {
        Self::on(Listener::bind_for(entry, ([127, 0, 0, 1], 0).into()).unwrap(), seed, bounds)
    }

    fn new(seed: u8) -> Self {
        Self::with(seed, Entry::PHONE, Bounds::PHONE)
    }

    fn key(&self) -> PeerKey {
        self.network.host.credentials.key
    }

    fn contact(&self) -> Contact {
        Contact { key: self.key(), address: Some(self.listener.address().to_string()) }
    }

    /// A socket to `peer` that nothing reads or tends.
    async fn connect(&self, peer: &Contact) -> std::io::Result<Socket> {
        connect(&self.network.host.credentials, peer, DialRank(0)).await
    }

    async fn next(&mut self) -> Arrival {
        timeout(PATIENCE, self.deliveries.recv()).await.unwrap().unwrap().arrival
    }

    async fn expect_up(&mut self, from: PeerKey) -> Link {
        let Arrival::Up(link, peer, connection) = self.next().await else { panic!("no link came") };
        assert_eq!(peer, from);
        (link, connection)
    }

    async fn expect_frame(&mut self, on: LinkId, expected: &[u8]) {
        let arrival = self.next().await;
        assert!(
            matches!(arrival, Arrival::Frame(link, frame) if link == on && *frame == *expected)
        );
    }

    async fn expect_down(&mut self, expected: LinkId) {
        assert!(matches!(self.next().await, Arrival::Down(link) if link == expected));
    }

    async fn expect_dial_to_fail(&mut self, peer: Contact, expected: Cause) {
        self.network.dial(peer, DialRank(0));
        let arrival = self.next().await;
        assert!(matches!(arrival, Arrival::DialFailed(_, error) if tls::fault(&error) == expected));
    }

    /// Opens a link, and sends a frame each way.
    async fn meet(&mut self, other: &mut Self) -> [Link; 2] {
        self.network.dial(other.contact(), DialRank(0));
        let near = self.expect_up(other.key()).await;
        assert!(send(&near.1, b"hello"));
        let far = other.expect_up(self.key()).await;
        other.expect_frame(far.0, b"hello").await;
        assert!(send(&far.1, b"welcome"));
        self.expect_frame(near.0, b"welcome").await;
        [near, far]
    }
}

fn send(connection: &Connection, frame: &[u8]) -> bool {
    let sent = connection.send(frame.to_vec());
    connection.release();
    sent
}

fn record(kind: Kind, body: &[u8]) -> Vec<u8> {
    [&Header { kind, bytes: body.len() }.encode(), body].concat()
}

async fn expect_dropped(mut socket: impl AsyncRead + Unpin) {
    timeout(PATIENCE, socket.read_to_end(&mut Vec::new())).await.unwrap().ok();
}

#[tokio::test]
async fn frames_of_every_size_arrive_in_order_and_then_the_closing() {
    let (mut ann, mut bob) = (Peer::new(1), Peer::new(2));
    assert_eq!(ann.key().0, SigningSecret::from_bytes([1; 32]).public());
    let [(link, near), (far, _)] = ann.meet(&mut bob).await;
    let frames =
        [0, 1, 127, 16_370, 16_384, FRAME_BYTES_MAX, 2].map(|bytes| vec![bytes as u8; bytes]);
    assert!(frames.iter().all(|frame| send(&near, frame)));
    near.close();
    for frame in &frames {
        bob.expect_frame(far, frame).await;
    }
    bob.expect_down(far).await;
    ann.expect_down(link).await;
    assert!(bob.network.host.meter.read().received_bytes > FRAME_BYTES_MAX as u64);
    assert!(ann.network.is_idle() && !send(&near, b"too late"));
}

#[tokio::test]
async fn a_dial_that_is_no_longer_needed_leaves_nothing_to_send() {
    let (near, far) = (Peer::new(1), Peer::new(2));
    drop(near.network.host.dial(&far.contact(), DialRank(0)).await.unwrap());
    assert_eq!(near.network.host.outbound_bytes.load(std::sync::atomic::Ordering::Relaxed), 0);
}

#[tokio::test]
async fn a_cut_drops_the_frames_that_have_yet_to_leave() {
    let (mut ann, mut bob) = (Peer::new(1), Peer::new(2));
    let [(link, near), (far, _)] = ann.meet(&mut bob).await;
    assert!(near.send(vec![0; 100_000]));
    near.cut();
    bob.expect_down(far).await;
    ann.expect_down(link).await;
}

#[tokio::test]
async fn a_last_frame_arrives_though_the_peer_is_still_sending() {
    let (mut ann, mut bob) = (Peer::new(1), Peer::new(2));
    let [(link, near), (_, far)] = ann.meet(&mut bob).await;
    assert!(send(&near, &[0; 100_000]) && far.send(b"busy".to_vec()));
    far.close();
    ann.expect_frame(link, b"busy").await;
    ann.expect_down(link).await;
}

#[tokio::test]
async fn a_shared_listener_answers_only_for_the_online_key_that_was_dialled() {
    let [mut ann, bob] = [1, 2].map(Peer::new);
    let mut cy = Peer::on(bob.listener.clone(), 3, Bounds::PHONE);
    ann.meet(&mut cy).await;

    // This key has bob's server name, so only the check of the whole key refuses it.
    let mut twin = bob.contact();
    twin.key.0[31] ^= 1;
    assert!(ann.connect(&twin).await.is_err());
    assert!(ann.connect(&bob.contact()).await.is_ok());
    bob.network.host.cut();
    assert!(ann.connect(&bob.contact()).await.is_err());
}

#[tokio::test]
async fn a_dialler_whose_rank_is_not_taken_hears_busy() {
    let [ann, bob] = [1, 2].map(Peer::new);
    bob.network.host.takes_dial.get_or_init(|| Box::new(|rank| rank < DialRank(200)));
    let (own, bob) = (&ann.network.host.credentials, bob.contact());
    assert!(connect(own, &bob, DialRank(199)).await.is_ok());
    let refused = connect(own, &bob, DialRank(200)).await.map(drop);
    assert_eq!(refused.map_err(|error| tls::fault(&error)), Err(kinfold_core::Cause::Busy));
}

#[tokio::test]
async fn a_refusal_of_the_wire_version_says_which_side_is_older() {
    let [ann, bob, cy] = [1, 2, 3].map(|seed| Peer::new(seed).network.host.credentials.clone());
    let cases = [
        (WIRE_VERSION - 1, &bob, Cause::AnotherVersion),
        (WIRE_VERSION + 1, &bob, Cause::NeedsUpgrade),
        (u8::MAX, &bob, Cause::NeedsUpgrade),
        (WIRE_VERSION + 1, &cy, Cause::AnotherKey),
    ];
    for (version, shown, cause) in cases {
        let key = rustls::server::AlwaysResolvesServerRawPublicKeys::new(shown.signer.clone());
        let mut config = (**tls::acceptor(Arc::new(key), None).unwrap().config()).clone();
        config.alpn_protocols = vec![tls::protocol(version)];
        let acceptor = tokio_rustls::TlsAcceptor::from(Arc::new(config));
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = Some(listener.local_addr().unwrap().to_string());
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                drop(acceptor.accept(stream).await);
            }
        });
        let refused = connect(&ann, &Contact { key: bob.key, address }, DialRank(0)).await;
        assert_eq!(refused.map(drop).map_err(|error| tls::fault(&error)), Err(cause));
    }
}

#[tokio::test]
async fn a_key_that_the_dialler_cannot_sign_for_is_refused() {
    let [ann, mut bob, cy] = [1, 2, 3].map(Peer::new);
    let mut signer = (*cy.network.host.credentials.signer).clone();
    signer.cert = ann.network.host.credentials.signer.cert.clone();
    let borrowed = Credentials { key: ann.key(), signer: Arc::new(signer) };
    // In TLS 1.3 the dialler finishes first, and learns of the refusal only when it reads.
    expect_dropped(connect(&borrowed, &bob.contact(), DialRank(0)).await.unwrap()).await;
    assert!(bob.deliveries.try_recv().is_err());
    let handshakes = bob.listener.handshakes().lock().clone();
    assert_eq!((handshakes.failed, handshakes.versions), (1, [(WIRE_VERSION, 1)].into()));
}

#[tokio::test]
async fn a_peer_that_does_not_read_is_refused_more_and_holds_up_no_other() {
    let bounds = Bounds { outbound_bytes_max: 4 << 20, ..Bounds::PHONE };
    let (slow, mut quick, mut bob) =
        (Peer::new(1), Peer::new(2), Peer::with(3, Entry::PHONE, bounds));
    let _unread = slow.connect(&bob.contact()).await.unwrap();
    let (_, to_slow) = bob.expect_up(slow.key()).await;
    let [(link, _), (_, to_quick)] = quick.meet(&mut bob).await;
    while send(&to_slow, &[0; 128 << 10]) {
        assert!(send(&to_quick, b"x"));
        quick.expect_frame(link, b"x").await;
        assert!(bob.network.host.outbound_bytes.load(Relaxed) < 2 << 20);
    }
}

#[tokio::test]
async fn a_node_that_is_behind_slows_its_peer_and_loses_nothing() {
    let frame = |index: u32| index.to_le_bytes().repeat(32 << 10);
    // One connection meets its own bound first, unless that is lifted.
    let lifted = Bounds { ahead_bytes_max: 1 << 28, ..Bounds::PHONE };
    for (bounds, frames_max) in
        [(Bounds::PHONE, 2), (lifted, lifted.inbound_bytes_max / frame(0).len())]
    {
        let (mut ann, mut bob) = (Peer::new(1), Peer::with(2, Entry::PHONE, bounds));
        let [(_, near), (far, _)] = ann.meet(&mut bob).await;
        let mut sent = 0;
        while bob.deliveries.len() <= frames_max && send(&near, &frame(sent)) {
            sent += 1;
            sleep(Duration::from_millis(1)).await;
        }
        assert!(bob.deliveries.len() <= frames_max);
        for index in 0..sent {
            bob.expect_frame(far, &frame(index)).await;
        }
    }
}

#[tokio::test]
async fn frames_that_wait_for_room_stay_in_their_sockets() {
    const SENDERS: usize = 20;
    let bounds = Bounds { arriving_bytes_max: 1, reading_ahead_max: 1, ..Bounds::PHONE };
    let (ann, mut bob) = (Peer::new(1), Peer::with(2, Entry::PHONE, bounds));
    let mut sockets = Vec::new();
    for _ in 0..SENDERS {
        let mut socket = ann.connect(&bob.contact()).await.unwrap();
        bob.expect_up(ann.key()).await;
        socket.write_all(&record(Kind::Frame, &[0; 60_000])).await.unwrap();
        socket.flush().await.unwrap();
        sockets.push(socket);
    }
    let read_bytes = || bob.network.host.meter.read().received_bytes as usize;
    // Each header lies in a whole record of TLS.
    while read_bytes() < SENDERS * bounds::SMALL_BYTES {
        sleep(Duration::from_millis(1)).await;
    }
    assert!(read_bytes() < 60_000 + SENDERS * 2 * bounds::SMALL_BYTES, "{}", read_bytes());
}

#[tokio::test]
async fn a_phones_large_frame_begins_after_its_headers_record() {
    let (mut ann, bob) = (Peer::new(1), Peer::new(2));
    let mut socket = bob.connect(&ann.contact()).await.unwrap();
    let (_, connection) = ann.expect_up(bob.key()).await;
    assert!(send(&connection, &[0; 60_000]));
    let first = tokio::io::AsyncBufReadExt::fill_buf(&mut socket).await.unwrap();
    assert_eq!(first, Header { kind: Kind::Frame, bytes: 60_000 }.encode());
}

#[tokio::test]
async fn a_host_that_is_behind_reads_fewer_large_frames() {
    let bob = Peer::new(2);
    let host = &bob.network.host;
    let mut bodies = super::body::Bodies::new(host, super::liveness::Side::Accepted, bob.key());
    let (mut berths, bytes) = (Vec::new(), host.bounds.arriving_bytes_max / 8 + 1);
    for times in [1, 5] {
        let mut body = bodies.next(bytes).await;
        body.bytes.resize(bytes, 0);
        berths.push(body.take_berth(host));
        assert_eq!(host.arriving_bytes(), times * bytes);
    }
    drop(berths);
    assert_eq!((host.arriving_bytes(), host.arrived_bytes.load(Relaxed)), (0, 0));
}

#[tokio::test]
async fn large_frames_take_turns_in_two_buffers() {
    let (mut ann, mut bob) = (Peer::new(1), Peer::new(2));
    let [(_, near), _] = ann.meet(&mut bob).await;
    let frame = |index: u8| vec![index; (64 + usize::from(index) * 37 % 128) << 10];
    (0..20).for_each(|index| assert!(send(&near, &frame(index))));
    let mut buffers = std::collections::BTreeSet::new();
    for index in 0..20 {
        let Arrival::Frame(_, body) = bob.next().await else { panic!("the link ended") };
        assert!(*body == frame(index));
        buffers.insert((body.as_ptr(), body.bytes.capacity()));
    }
    assert!(buffers.len() <= 2, "{buffers:?}");
}

#[tokio::test]
async fn a_peer_that_breaks_the_format_is_dropped() {
    let (ann, bob) = (Peer::new(1), Peer::new(2));
    let long = Header { kind: Kind::Frame, bytes: FRAME_BYTES_MAX + 1 }.encode();
    for bytes in [long, record(Kind::WantList, b"abc"), record(Kind::List, b"")] {
        let mut socket = ann.connect(&bob.contact()).await.unwrap();
        socket.write_all(&bytes).await.unwrap();
        // Pings, so that silence does not end the connection.
        let pinging = async {
            while socket.write_all(&record(Kind::Ping, b"")).await.is_ok() {
                sleep(Duration::from_millis(5)).await;
            }
        };
        timeout(PATIENCE, pinging).await.unwrap();
    }
}

#[tokio::test]
async fn a_probe_is_answered_and_many_unread_ones_take_no_memory() {
    let (ann, bob) = (Peer::new(1), Peer::new(2));
    let mut socket = ann.connect(&bob.contact()).await.unwrap();
    socket.write_all(&record(Kind::Probe, b"")).await.unwrap();
    assert_eq!(Header::read(&mut socket, FRAME_BYTES_MAX).await.unwrap().kind, Kind::Ping);
    for _ in 0..100 {
        socket.write_all(&record(Kind::Probe, b"").repeat(1000)).await.unwrap();
        tokio::task::yield_now().await;
        assert!(bob.network.host.outbound_bytes.load(Relaxed) < 10);
    }
}

#[tokio::test]
async fn a_full_host_says_busy_until_a_connection_ends() {
    let mut bob = Peer::with(9, Entry::RELAY, Bounds { connections_max: 1, ..Bounds::PHONE });
    let mut ann = Peer::new(1);
    let socket = ann.connect(&bob.contact()).await.unwrap();
    let (link, _) = bob.expect_up(ann.key()).await;
    ann.expect_dial_to_fail(bob.contact(), Cause::Busy).await;
    drop(socket);
    bob.expect_down(link).await;
    assert!(ann.connect(&bob.contact()).await.is_ok());
}

/// A phone leaves a busy relay alone for half a minute or more.
#[tokio::test]
async fn a_relay_whose_disk_is_not_open_is_unreachable_and_not_busy() {
    let (mut ann, bob) = (Peer::new(1), Peer::with(9, Entry::RELAY, Bounds::PHONE));
    bob.network.host.cut();
    ann.expect_dial_to_fail(bob.contact(), Cause::Unreachable).await;
    bob.listener.remove(&bob.network.host);
    ann.expect_dial_to_fail(bob.contact(), Cause::Unreachable).await;
}

#[tokio::test]
async fn behind_a_load_balancer_each_address_has_its_own_bound() {
    let entry = Entry { address_connections_max: 1, is_proxied: true, ..Entry::RELAY };
    let (mut ann, mut bob) = (Peer::new(1), Peer::with(9, entry, Bounds::PHONE));
    // A load balancer that names these sources in turn.
    let sources = ["4 192.0.2.1", "4 192.0.2.1", "6 2001:db8::1", "6 2001:db8::2", "4 192.0.2.1"];
    let (balancer, target) =
        (TcpListener::bind("127.0.0.1:0").await.unwrap(), bob.listener.address());
    let way =
        Contact { address: Some(balancer.local_addr().unwrap().to_string()), ..bob.contact() };
    tokio::spawn(async move {
        for source in sources {
            let (mut near, _) = balancer.accept().await.unwrap();
            let mut far = TcpStream::connect(target).await.unwrap();
            let header = format!("PROXY TCP{source} {} 1 443\r\n", &source[2..]);
            far.write_all(header.as_bytes()).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
        }
    });
    let mut kept = Vec::new();
    for _ in 0..2 {
        kept.push((ann.connect(&way).await.unwrap(), bob.expect_up(ann.key()).await.0));
        assert!(ann.connect(&way).await.is_err());
    }
    assert_eq!(bob.listener.handshakes().lock().over_address_bound, 2);
    let (_, link) = kept.remove(0);
    bob.expect_down(link).await;
    assert!(ann.connect(&way).await.is_ok());
    ann.expect_dial_to_fail(bob.contact(), Cause::Unreachable).await;
}

#[tokio::test]
async fn connections_that_never_authenticate_do_not_lock_a_phone_out() {
    let (mut ann, mut bob) = (Peer::new(1), Peer::new(2));
    let mut mute = Vec::new();
    for _ in 0..Entry::PHONE.handshakes_max + 20 {
        mute.push(TcpStream::connect(bob.listener.address()).await.unwrap());
    }
    ann.meet(&mut bob).await;
    for socket in mute {
        expect_dropped(socket).await;
    }
}

#[tokio::test]
async fn silence_ends_a_link_and_a_quiet_live_peer_keeps_it() {
    let [mut ann, mut bob, mut cy, di] = [1, 2, 3, 4].map(Peer::new);
    let [(_, near), (far, _)] = ann.meet(&mut bob).await;
    let mut paused = di.connect(&cy.contact()).await.unwrap();
    paused.write_all(&record(Kind::Ping, b"")).await.unwrap();
    let (link, to_paused) = cy.expect_up(di.key()).await;
    sleep(Duration::from_millis(100)).await;
    assert!(send(&to_paused, b"hello"));

    cy.expect_down(link).await;
    let quiet = ann.network.host.meter.read();
    sleep(SILENCE / 2).await;
    assert_eq!(ann.network.host.meter.read(), quiet);
    assert!(send(&near, b"still here"));
    bob.expect_frame(far, b"still here").await;
}

#[tokio::test]
async fn a_peer_that_never_answers_is_given_up_on() {
    let paused = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = Some(paused.local_addr().unwrap().to_string());
    let paused = Contact { key: PeerKey([7; 32]), address };
    Peer::new(1).expect_dial_to_fail(paused, Cause::Unreachable).await;
}

#[tokio::test]
async fn an_address_that_hangs_up_is_told_from_one_where_nothing_listens() {
    let front = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let relay =
        Contact { key: PeerKey([7; 32]), address: Some(front.local_addr().unwrap().to_string()) };
    let ann = Peer::new(1);
    let (dialled, ()) = tokio::join!(ann.connect(&relay), async { drop(front.accept().await) });
    assert!(dialled.is_err_and(|error| tls::is_hang_up(&error)));
    drop(front);
    assert!(ann.connect(&relay).await.is_err_and(|error| !tls::is_hang_up(&error)));
}

#[tokio::test]
async fn a_frame_may_be_slow_unless_others_wait_for_its_room() {
    const BYTES: usize = 32 << 10;
    let drip = async |arriving_bytes_max| {
        let bounds = Bounds { arriving_bytes_max, ..Bounds::PHONE };
        let (ann, mut bob) = (Peer::new(1), Peer::with(2, Entry::PHONE, bounds));
        let mut socket = ann.connect(&bob.contact()).await.unwrap();
        let mut bytes = record(Kind::Frame, &[7; BYTES]);
        let rest = bytes.split_off(SILENCE.as_secs() as usize + 14);
        socket.write_all(&bytes[..10]).await.unwrap();
        let (link, _) = bob.expect_up(ann.key()).await;
        for part in bytes[10..].chunks(1).chain([&rest[..]]) {
            sleep(Duration::from_secs(1)).await;
            socket.write_all(part).await.and(socket.flush().await).ok();
        }
        assert!(matches!(bob.next().await, Arrival::Arriving(on, 1..) if on == link));
        loop {
            match bob.next().await {
                Arrival::Arriving(..) => {}
                last => return matches!(last, Arrival::Frame(_, frame) if *frame == [7; BYTES]),
            }
        }
    };
    assert_eq!(tokio::join!(drip(2 * BYTES), drip(BYTES)), (true, false));
}

#[tokio::test]
async fn slow_senders_leave_room_for_a_prompt_one() {
    let bounds = Bounds { arriving_bytes_max: 4 * FRAME_BYTES_MAX, ..Bounds::PHONE };
    let (ann, mut bob) = (Peer::new(1), Peer::with(2, Entry::PHONE, bounds));
    let (photo, mut sockets) = (record(Kind::Frame, &[7; 32 << 10]), Vec::new());
    for _ in 0..4 {
        let mut socket = ann.connect(&bob.contact()).await.unwrap();
        socket.write_all(&photo[..10]).await.and(socket.flush().await).unwrap();
        sockets.push(socket);
    }
    let mut slow = std::collections::BTreeSet::new();
    while slow.len() < sockets.len() {
        if let Arrival::Arriving(link, _) = bob.next().await {
            slow.insert(link);
        }
    }
    let film = record(Kind::Frame, &vec![8; FRAME_BYTES_MAX]);
    let rest = [&photo[10..], &film[..10]].concat();
    sockets.push(ann.connect(&bob.contact()).await.unwrap());
    for (socket, bytes) in sockets.iter_mut().zip([&rest, &rest, &rest, &rest, &photo]) {
        socket.write_all(bytes).await.and(socket.flush().await).unwrap();
        loop {
            match bob.next().await {
                Arrival::Frame(..) => break,
                Arrival::Down(_) => panic!("it has waited until a slow sender was dropped"),
                _ => {}
            }
        }
    }
}

#[tokio::test]
async fn a_slow_sender_is_still_slow_when_it_dials_again() {
    let (ann, mut bob) = (Peer::new(1), Peer::new(2));
    let (photo, all) = (record(Kind::Frame, &[7; 32 << 10]), Bounds::PHONE.slow_bytes_max());
    for slow_bytes in [0, 32 << 10] {
        let mut socket = ann.connect(&bob.contact()).await.unwrap();
        socket.write_all(&photo[..10]).await.and(socket.flush().await).unwrap();
        while !matches!(bob.next().await, Arrival::Arriving(..)) {}
        assert_eq!(all - bob.network.host.arriving_slowly.available_permits(), slow_bytes);
        drop(socket);
        while !matches!(bob.next().await, Arrival::Down(_)) {}
    }
}

async fn connect(own: &Credentials, peer: &Contact, rank: DialRank) -> std::io::Result<Socket> {
    Ok(dial::connect(own, peer, rank, (None, &Default::default())).await?.0)
}

#[tokio::test]
async fn a_way_comes_last_as_soon_as_its_link_is_given_up() {
    let (mut ann, bob) = (Peer::new(1), Peer::new(2));
    let way = ways::Way { address: bob.listener.address(), target: None };
    let directory = ann.network.host.directory.clone();
    ann.network.dial(bob.contact(), DialRank(0));
    let (link, connection) = ann.expect_up(bob.key()).await;
    ann.network.links.insert(link, connection);
    assert_eq!(directory.shunned.rank(&way), None);
    ann.network.close(link);
    assert_eq!(directory.shunned.rank(&way), Some(0));
}
