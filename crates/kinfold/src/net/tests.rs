//! The network on loopback sockets, with the test in the place of the node.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use kinfold_core::crypto::SigningSecret;
use kinfold_core::limits::FRAME_BYTES_MAX;
use kinfold_core::{Contact, LinkId, PeerKey, mailboxes};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::bounds::{HANDSHAKES_MAX, QUEUE_BYTES_FULL, ROUND_PHONES_FIRST, SILENCE};
use super::connection::{Connection, End, Side, Step};
use super::dialer::Dialer;
use super::gate::Gate;
use super::host::Host;
use super::record::{HELD, Header, Kind, PROBING, prefix};
use super::*;

const PATIENCE: Duration = Duration::from_secs(60);

struct Peer {
    host: Arc<Host>,
    listener: Listener,
    dialer: Dialer,
    deliveries: mpsc::UnboundedReceiver<Delivery>,
}

impl Peer {
    fn new(seed: u8, role: Role, bounds: Bounds) -> Self {
        let listener = Listener::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let settings = Settings {
            runtime: tokio::runtime::Handle::current(),
            listener: None,
            role,
            bounds,
            directory: Arc::new(Directory::new(Vec::new(), None)),
            meter: Arc::new(Meter::new()),
        };
        let credentials = Credentials::new(&SigningSecret::from_bytes([seed; 32]));
        let (sender, deliveries) = mpsc::unbounded_channel();
        let deliver = move |delivery| drop(sender.send(delivery));
        let host = Host::new(&settings, credentials, &CancellationToken::new(), deliver);
        listener.add(&host);
        Self { dialer: Dialer::new(host.clone(), Routing::Gateways), host, listener, deliveries }
    }

    fn phone(seed: u8, relays: &[Self]) -> Self {
        let phone = Self::new(seed, Role::Phone(Routing::Gateways), Bounds::PHONE);
        phone.host.directory.set_relays(relays.iter().map(Self::contact).collect());
        phone
    }

    fn relays(count: u8, bounds: Bounds) -> Vec<Self> {
        let relays: Vec<_> = (0..count).map(|i| Self::new(100 + i, Role::Relay, bounds)).collect();
        for relay in &relays {
            relay.host.directory.set_relays(relays.iter().map(Self::contact).collect());
        }
        relays
    }

    fn key(&self) -> PeerKey {
        self.host.credentials.key
    }

    fn contact(&self) -> Contact {
        Contact { key: self.key(), address: Some(self.listener.address().to_string()) }
    }

    /// The indexes of `relays` in this phone's ranking. It makes the first two its gateways.
    fn ranking(&mut self, relays: &[Self]) -> Vec<usize> {
        let contacts: Vec<_> = relays.iter().map(Self::contact).collect();
        let place = |ranked| contacts.iter().position(|relay| relay == ranked).unwrap();
        let ranked = mailboxes(&self.key().0, &contacts, contacts.len());
        assert_eq!([0, 1].map(|rank| self.dialer.gateway_at(ranked[rank])), [Some(0), Some(1)]);
        ranked.into_iter().map(place).collect()
    }

    async fn next(&mut self) -> Arrival {
        loop {
            match timeout(PATIENCE, self.deliveries.recv()).await.unwrap().unwrap().arrival {
                Arrival::Fault(..) => {}
                arrival => return arrival,
            }
        }
    }

    async fn dial(&mut self, peer: Contact) -> (LinkId, End) {
        if let Some((link, end)) = self.dialer.dial(peer.clone()) {
            end.connection.writable.notify_one();
            return (link, end);
        }
        let Arrival::Dialled(link, _, end) = self.next().await else { panic!("the dial failed") };
        self.dialer.dial_ended(peer.key);
        (link, end)
    }

    async fn accept(&mut self, from: PeerKey) -> (LinkId, End) {
        let Arrival::Accepted(link, peer, end) = self.next().await else { panic!("no link came") };
        assert_eq!(peer, from);
        (link, end)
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

    /// Sends echoes that no node answers, until this relay gathers.
    async fn fall_behind(&self) {
        while self.host.echoes.gather().is_zero() {
            self.host.echoes.time(&self.host, self.host.trunks.as_ref().unwrap()).await;
        }
    }

    /// Opens a link, and sends a frame each way.
    async fn meet(&mut self, other: &mut Self) -> [(LinkId, End); 2] {
        let near = self.dial(other.contact()).await;
        assert!(send(&near.1, b"hello"));
        let far = other.accept(self.key()).await;
        other.expect_frame(far.0, b"hello").await;
        assert!(send(&far.1, b"welcome"));
        self.expect_frame(near.0, b"welcome").await;
        [near, far]
    }
}

fn send(end: &End, frame: &[u8]) -> bool {
    let sent = end.send(frame);
    end.connection.writable.notify_one();
    sent
}

fn record(kind: Kind, number: u64, body: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    Header { kind, number, bytes: body.len() }.write(&mut bytes);
    [&bytes, body].concat()
}

async fn expect_dropped(mut socket: impl AsyncRead + Unpin) {
    timeout(PATIENCE, socket.read_to_end(&mut Vec::new())).await.unwrap().ok();
}

#[tokio::test]
async fn frames_of_every_size_arrive_in_order_and_then_the_closing() {
    let (mut ann, mut bob) = (Peer::phone(1, &[]), Peer::phone(2, &[]));
    assert_eq!(ann.key().0, SigningSecret::from_bytes([1; 32]).public());
    let [(_, near), (far, _)] = ann.meet(&mut bob).await;
    let frames =
        [0, 1, 127, 16_370, 16_384, FRAME_BYTES_MAX, 2].map(|bytes| vec![bytes as u8; bytes]);
    assert!(frames.iter().all(|frame| send(&near, frame)));
    near.close(Kind::Close);
    for frame in &frames {
        bob.expect_frame(far, frame).await;
    }
    bob.expect_down(far).await;
    assert!(bob.host.meter.read().received_bytes > FRAME_BYTES_MAX as u64);
}

#[tokio::test]
async fn a_shared_listener_answers_only_for_the_online_key_that_was_dialled() {
    let [mut ann, bob, mut cy] = [1, 2, 3].map(|seed| Peer::phone(seed, &[]));
    bob.listener.add(&cy.host);
    cy.listener = bob.listener.clone();
    ann.meet(&mut cy).await;

    // This key has bob's server name, so only the check of the whole key refuses it.
    let mut twin = bob.contact();
    twin.key.0[31] ^= 1;
    assert!(ann.host.dial(&twin).await.is_err());
    assert!(ann.host.dial(&bob.contact()).await.is_ok());
    bob.host.cut();
    assert!(ann.host.dial(&bob.contact()).await.is_err());
}

#[tokio::test]
async fn a_key_that_the_dialler_cannot_sign_for_is_refused() {
    let [ann, mut bob, cy] = [1, 2, 3].map(|seed| Peer::phone(seed, &[]));
    let mut signer = (*cy.host.credentials.signer).clone();
    signer.cert = ann.host.credentials.signer.cert.clone();
    let borrowed = Credentials { key: ann.key(), signer: Arc::new(signer) };
    // In TLS 1.3 the dialler finishes first, and learns of the refusal only when it reads.
    let mut socket = tls::connect(&borrowed, &bob.contact()).await.unwrap();
    socket.write_all(&record(Kind::Open, 1, &prefix(bob.key()))).await.ok();
    expect_dropped(socket).await;
    assert!(bob.deliveries.try_recv().is_err());
}

#[tokio::test]
async fn two_connections_reach_every_relay() {
    let mut relays = Peer::relays(7, Bounds::RELAY);
    let mut ann = Peer::phone(1, &relays);
    for relay in &mut relays {
        ann.meet(relay).await;
    }
    assert!(ann.host.meter.read().connections <= 2);
}

#[tokio::test]
async fn a_phone_that_needs_two_relays_uses_no_trunk() {
    let mut relays = Peer::relays(7, Bounds::RELAY);
    let mut ann = Peer::phone(1, &relays);
    let _links = (ann.meet(&mut relays[2]).await, ann.meet(&mut relays[5]).await);
    assert!(relays.iter().all(|relay| relay.host.trunks.as_ref().unwrap().count() == 0));
}

#[tokio::test]
async fn a_full_gate_holds_a_phone_that_needs_a_trunk_until_echoes_return_and_passes_the_rest() {
    let mut relays = Peer::relays(3, Bounds::RELAY);
    let contacts: Vec<_> = relays.iter().map(Peer::contact).collect();
    let mut phones: Vec<_> =
        (0..ROUND_PHONES_FIRST as u8 + 2).map(|seed| Peer::phone(seed, &relays)).collect();
    for phone in &mut phones {
        phone.dialer.gateway_at(&contacts[0]);
        phone.dialer.gateway_at(&contacts[1]);
    }
    // Only the first relay is a gateway: a link that would go by the second is switched.
    for phone in phones.iter_mut().filter(|it| (it.key().0[31] ^ contacts[2].key.0[31]) % 2 == 1) {
        phone.dialer.link_failed(contacts[2].key);
    }
    let [late, owner, early @ ..] = &mut phones[..] else { panic!() };
    for phone in early {
        phone.meet(&mut relays[2]).await;
    }
    let (link, end) = late.dial(contacts[2].clone()).await;
    assert!(matches!(late.next().await, Arrival::Held(links) if links == [link]));
    assert!(end.is_delayed(contacts[2].key));
    owner.meet(&mut relays[0]).await;
    assert!(relays[2].deliveries.is_empty());
    assert_eq!(relays[0].host.gate.waiting(), 1);

    relays[0].host.spawn(Gate::run(relays[0].host.clone()));
    let Arrival::Echo(answer) = relays[2].next().await else { panic!("no echo came") };
    answer();
    let mut arrival = relays[2].next().await;
    while let Arrival::Echo(_) = arrival {
        arrival = relays[2].next().await;
    }
    assert!(matches!(arrival, Arrival::Accepted(_, peer, _) if peer == late.key()));
}

#[tokio::test]
async fn a_gateway_that_is_behind_has_its_phones_gather_and_still_carries_every_frame_in_order() {
    let mut relays = Peer::relays(3, Bounds::RELAY);
    let mut ann = Peer::phone(1, &relays);
    let last = ann.ranking(&relays)[2];
    let [(link, near), (_, far)] = ann.meet(&mut relays[last]).await;
    assert!(near.connection.gather().is_zero());

    let gateway = relays.iter().find(|it| it.host.trunks.as_ref().unwrap().count() > 0);
    gateway.unwrap().fall_behind().await;
    assert!(send(&near, b"anything"));
    assert!(matches!(ann.next().await, Arrival::Behind) && !near.connection.gather().is_zero());
    assert!(near.is_delayed(relays[last].key()) && !near.is_delayed(gateway.unwrap().key()));
    let frames = [1, 0, QUEUE_BYTES_FULL, 2].map(|bytes| vec![bytes as u8; bytes]);
    assert!(frames.iter().all(|frame| send(&far, frame)));
    for frame in &frames {
        ann.expect_frame(link, frame).await;
    }
    near.close(Kind::Close);
    while !matches!(relays[last].next().await, Arrival::Down(_)) {}
}

#[tokio::test]
async fn a_phone_at_the_gate_hears_nothing_that_it_would_answer() {
    let mut relays = Peer::relays(2, Bounds::RELAY);
    relays[0].fall_behind().await;
    let [own, onward] =
        [0, 1].map(|it| record(Kind::Open, it as u64 + 1, &prefix(relays[it].key())));
    let opening = [own, onward, record(Kind::Frame, 2, b"hello")].concat();
    let mut sockets = Vec::new();
    for seed in 0..=ROUND_PHONES_FIRST {
        let phone = Peer::phone(seed as u8, &[]);
        sockets.push(phone.host.dial(&relays[0].contact()).await.unwrap());
        sockets[seed].write_all(&opening).await.unwrap();
        if seed < ROUND_PHONES_FIRST {
            let (link, _) = relays[1].accept(phone.key()).await;
            relays[1].expect_frame(link, b"hello").await;
        }
    }
    let first = Header::read(&mut sockets[ROUND_PHONES_FIRST]).await.unwrap();
    assert_eq!((first.kind, first.number), (Kind::Ping, HELD));
}

#[tokio::test]
async fn gathering_holds_small_records_back_but_no_echo_full_queue_or_urgent_frame() {
    let relay = Peer::new(9, Role::Relay, Bounds::RELAY);
    let trunk = Connection::new(&relay.host, Side::Trunk);
    let writes = |gathers| {
        let chunk = || if let Step::Write(it) = trunk.next_step(gathers) { Some(it) } else { None };
        std::iter::from_fn(chunk).inspect(|chunk| trunk.wrote(chunk.len())).count()
    };
    (1..100).for_each(|link| trunk.push(Kind::Frame, link, b"small"));
    assert_eq!([writes(true), writes(false)], [0, 1]);
    trunk.echo(9);
    assert_eq!(writes(true), 1);
    trunk.push(Kind::Frame, 1, &vec![0; QUEUE_BYTES_FULL]);
    trunk.push(Kind::Close, 1, &[]);
    assert_eq!(writes(true), 2);
    let end = trunk.accept(1, LinkId(1)).unwrap();
    assert!(end.send(b"a vote"));
    assert_eq!(writes(true), 0);
    end.hurry();
    assert_eq!(writes(true), 1);
}

#[tokio::test]
async fn gathering_does_not_hold_back_the_answer_to_a_long_transfer() {
    let relay = Peer::new(9, Role::Relay, Bounds::RELAY);
    let trunk = Connection::new(&relay.host, Side::Trunk);
    let end = trunk.accept(1, LinkId(1)).unwrap();
    let leaves = [(); 4].map(|()| {
        trunk.arrive(1, QUEUE_BYTES_FULL / 2);
        assert!(end.send(b"confirmed"));
        matches!(trunk.next_step(true), Step::Write(_))
    });
    assert_eq!(leaves, [false, true, false, true]);
}

#[tokio::test]
async fn dead_gateways_are_passed_over_and_a_dead_relay_takes_only_its_link_down() {
    let mut relays = Peer::relays(5, Bounds::RELAY);
    let mut ann = Peer::phone(1, &relays);
    let ranking = ann.ranking(&relays);
    relays[ranking[0]].host.cut();
    relays[ranking[1]].host.cut();
    let [(link, _), _] = ann.meet(&mut relays[ranking[4]]).await;
    let [(_, near), (far, _)] = ann.meet(&mut relays[ranking[2]]).await;

    relays[ranking[4]].host.cut();
    ann.expect_down(link).await;
    let (link, _) = ann.dial(relays[ranking[0]].contact()).await;
    ann.expect_down(link).await;
    assert!(send(&near, b"still here"));
    relays[ranking[2]].expect_frame(far, b"still here").await;
}

#[tokio::test]
async fn a_lost_gateway_is_told_from_a_lost_relay_and_the_next_one_takes_over() {
    let mut relays = Peer::relays(5, Bounds::RELAY);
    let mut ann = Peer::phone(1, &relays);
    let ranking = ann.ranking(&relays);
    let [(link, _), (far, _)] = ann.meet(&mut relays[ranking[4]]).await;
    relays[ranking[0]].host.cut();
    relays[ranking[1]].host.cut();
    assert!(matches!(ann.next().await, Arrival::GatewayLost(links) if links == [link]));
    relays[ranking[4]].expect_down(far).await;
    ann.meet(&mut relays[ranking[4]]).await;
}

#[tokio::test]
async fn a_phone_that_goes_takes_its_links_down_behind_the_gateway() {
    let mut relays = Peer::relays(3, Bounds::RELAY);
    let mut ann = Peer::phone(1, &relays);
    let last = ann.ranking(&relays)[2];
    let [_, (far, _)] = ann.meet(&mut relays[last]).await;
    ann.host.cut();
    relays[last].expect_down(far).await;
}

#[tokio::test]
async fn only_a_listed_relay_may_speak_for_a_phone() {
    let mut relays = Peer::relays(3, Bounds::RELAY);
    let mut ann = Peer::phone(1, &relays);
    let last = ann.ranking(&relays)[2];
    let target = &mut relays[last];
    target.host.directory.set_relays(Vec::new());
    let (link, _) = ann.dial(target.contact()).await;
    assert!(matches!(ann.next().await, Arrival::Unroutable(down) if down == link));
    assert!(target.deliveries.try_recv().is_err());

    ann.dialer.go_direct(target.key());
    target.accept(ann.key()).await;
}

#[tokio::test]
async fn a_phone_that_does_not_read_loses_its_link_and_holds_up_no_other() {
    let bounds = Bounds { outbound_bytes_max: 4 << 20, ..Bounds::RELAY };
    let mut relays = Peer::relays(2, bounds);
    let (gateway, target) = (relays[0].contact(), relays[1].contact());
    let [slow, quick] = [1, 2].map(|seed| Peer::phone(seed, &[]));
    let mut links = Vec::new();
    for phone in [&slow, &quick] {
        let mut socket = phone.host.dial(&gateway).await.unwrap();
        let opening =
            [record(Kind::Open, 1, &prefix(target.key)), record(Kind::Frame, 1, b"hello")];
        socket.write_all(&opening.concat()).await.unwrap();
        let link = relays[1].accept(phone.key()).await;
        relays[1].expect_frame(link.0, b"hello").await;
        links.push((socket, link));
    }
    let [(_, (slow_link, to_slow)), (quick_socket, (_, to_quick))] = &mut links[..] else {
        panic!()
    };
    while relays[1].deliveries.is_empty() {
        send(to_slow, &[0; 128 << 10]);
        assert!(send(to_quick, b"x"));
        while Header::read(quick_socket).await.unwrap().kind == Kind::Ping {}
        assert_eq!(quick_socket.read_u8().await.unwrap(), b'x');
        assert!(relays[0].host.outbound_bytes.load(Relaxed) < 2 << 20);
    }
    relays[1].expect_down(*slow_link).await;
}

#[tokio::test]
async fn a_node_that_is_behind_slows_its_peer_and_loses_nothing() {
    let frame = |index: u32| index.to_le_bytes().repeat(32 << 10);
    // One connection meets its own bound first, unless that is lifted.
    let lifted = Bounds { ahead_bytes_max: 1 << 28, ..Bounds::PHONE };
    for (bounds, frames_max) in
        [(Bounds::PHONE, 2), (lifted, lifted.inbound_bytes_max / frame(0).len())]
    {
        let mut ann = Peer::phone(1, &[]);
        let mut bob = Peer::new(2, Role::Phone(Routing::Gateways), bounds);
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
async fn large_frames_take_turns_in_two_buffers() {
    let (mut ann, mut bob) = (Peer::phone(1, &[]), Peer::phone(2, &[]));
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
    let (ann, bob) = (Peer::phone(1, &[]), Peer::phone(2, &[]));
    let open = |number| record(Kind::Open, number, &prefix(bob.key()));
    for bytes in [
        record(Kind::Frame, 1, &vec![0; FRAME_BYTES_MAX + 1])[..8].to_vec(),
        record(Kind::Open, 2, b"abc"),
        record(Kind::List, 1, b""),
        open(1),
    ] {
        let mut socket = ann.host.dial(&bob.contact()).await.unwrap();
        // A link and pings, so that neither disuse nor silence ends the connection.
        socket.write_all(&[open(1), bytes].concat()).await.unwrap();
        let pinging = async {
            while socket.write_all(&record(Kind::Ping, 0, b"")).await.is_ok() {
                sleep(Duration::from_millis(5)).await;
            }
        };
        timeout(PATIENCE, pinging).await.unwrap();
    }
}

#[tokio::test]
async fn each_probe_gets_a_ping_of_its_own() {
    let (ann, bob) = (Peer::phone(1, &[]), Peer::phone(2, &[]));
    let mut socket = ann.host.dial(&bob.contact()).await.unwrap();
    socket.write_all(&record(Kind::Ping, PROBING, b"").repeat(2)).await.unwrap();
    for _ in 0..2 {
        let Header { kind, number, .. } = Header::read(&mut socket).await.unwrap();
        assert_eq!((kind, number), (Kind::Ping, 0));
    }
}

#[tokio::test]
async fn a_second_link_to_one_peer_ends_the_first() {
    let (ann, mut bob) = (Peer::phone(1, &[]), Peer::phone(2, &[]));
    let mut socket = ann.host.dial(&bob.contact()).await.unwrap();
    let opens = [1, 2].map(|number| record(Kind::Open, number, &prefix(bob.key())));
    socket.write_all(&opens.concat()).await.unwrap();
    let (first, _) = bob.accept(ann.key()).await;
    bob.expect_down(first).await;
    bob.accept(ann.key()).await;
}

#[tokio::test]
async fn a_peer_that_asks_without_reading_is_dropped() {
    let bob = Peer::new(2, Role::Relay, Bounds { outbound_bytes_max: 64 << 10, ..Bounds::RELAY });
    let mut socket = Peer::phone(1, &[]).host.dial(&bob.contact()).await.unwrap();
    socket.write_all(&record(Kind::Open, 1, &prefix(bob.key()))).await.unwrap();
    // Each opening to an unknown relay is answered, with a number as long as its own.
    let mut numbers = 1 << 60..;
    loop {
        let opens =
            numbers.by_ref().take(1000).flat_map(|number| record(Kind::Open, number, b"none"));
        if socket.write_all(&opens.collect::<Vec<_>>()).await.is_err() {
            break;
        }
        assert!(bob.host.outbound_bytes.load(Relaxed) < 128 << 10);
    }
}

#[tokio::test]
async fn a_full_relay_refuses_a_dial_until_a_connection_ends() {
    let relay = Peer::new(9, Role::Relay, Bounds { connections_max: 1, ..Bounds::RELAY });
    let (ann, mut relay) = (Peer::phone(1, &[]), relay);
    let mut socket = ann.host.dial(&relay.contact()).await.unwrap();
    socket.write_all(&record(Kind::Open, 1, &prefix(relay.key()))).await.unwrap();
    let (link, _) = relay.accept(ann.key()).await;
    assert!(ann.host.dial(&relay.contact()).await.is_err());
    drop(socket);
    relay.expect_down(link).await;
    assert!(ann.host.dial(&relay.contact()).await.is_ok());
}

#[tokio::test]
async fn connections_that_never_authenticate_do_not_lock_a_phone_out() {
    let (mut ann, mut bob) = (Peer::phone(1, &[]), Peer::phone(2, &[]));
    let mut mute = Vec::new();
    for _ in 0..HANDSHAKES_MAX + 20 {
        mute.push(TcpStream::connect(bob.listener.address()).await.unwrap());
    }
    ann.meet(&mut bob).await;
    for socket in mute {
        expect_dropped(socket).await;
    }
}

#[tokio::test]
async fn silence_ends_a_link_and_a_quiet_live_peer_keeps_it() {
    let [mut ann, mut bob, mut cy, di] = [1, 2, 3, 4].map(|seed| Peer::phone(seed, &[]));
    let [(_, near), (far, _)] = ann.meet(&mut bob).await;
    let mut paused = di.host.dial(&cy.contact()).await.unwrap();
    paused.write_all(&record(Kind::Open, 1, &prefix(cy.key()))).await.unwrap();
    let (link, to_paused) = cy.accept(di.key()).await;
    assert!(send(&to_paused, b"hello"));

    cy.expect_down(link).await;
    let quiet = ann.host.meter.read();
    sleep(SILENCE / 2).await;
    assert_eq!(ann.host.meter.read(), quiet);
    assert!(send(&near, b"still here"));
    bob.expect_frame(far, b"still here").await;
}

#[tokio::test]
async fn a_relay_that_never_answers_is_given_up_on() {
    let relays = Peer::relays(3, Bounds::RELAY);
    let paused = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = Some(paused.local_addr().unwrap().to_string());
    let paused = Contact { key: PeerKey([7; 32]), address };
    let mut ann = Peer::phone(1, &relays);
    let listed = [&ann.host.directory.relays()[..], std::slice::from_ref(&paused)].concat();
    for peer in relays.iter().chain([&ann]) {
        peer.host.directory.set_relays(listed.clone());
    }
    let (link, _) = ann.dial(paused).await;
    ann.expect_down(link).await;
}

#[tokio::test]
async fn gateways_that_never_answer_cost_no_link() {
    let mut relays = Peer::relays(5, Bounds::RELAY);
    let mut ann = Peer::phone(1, &relays);
    let ranking = ann.ranking(&relays);
    let paused = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut contacts = ann.host.directory.relays().to_vec();
    for &index in &ranking[..2] {
        contacts[index].address = Some(paused.local_addr().unwrap().to_string());
    }
    ann.host.directory.set_relays(contacts);
    ann.meet(&mut relays[ranking[4]]).await;
}
