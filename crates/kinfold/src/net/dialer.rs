//! How a phone reaches a peer: by a connection of its own, or through a gateway.

use std::collections::{HashSet, VecDeque};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Instant;

use kinfold_core::{Contact, LinkId, PeerKey, mailboxes};
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::bounds::{GATEWAY_SLOW, GATEWAY_TRIES_MAX, SILENCE};
use super::connection::{Connection, End, Route, Side};
use super::host::{Arrival, Host, unique};
use super::pump;
use super::record::{Kind, prefix};
use super::tls::Socket;

/// How a phone reaches its journals' relays.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Routing {
    /// By two connections, to relays that carry its links to the others.
    #[default]
    Gateways,
    /// By a connection to each. No relay then speaks for another, or for the phone.
    EachRelay,
}

const GATEWAYS: usize = 2;

pub struct Dialer {
    host: Arc<Host>,
    routing: Routing,
    gateways: [Gateway; GATEWAYS],
    /// Relays that a gateway would not carry a link to.
    unroutable: HashSet<PeerKey>,
    /// Relays whose next link goes by the other gateway, because the last one failed.
    switched: HashSet<PeerKey>,
    /// Peers with a connection of their own on its way.
    dialling: HashSet<PeerKey>,
    /// When gateways were lately replaced.
    reroutes: VecDeque<Instant>,
}

#[derive(Default)]
struct Gateway {
    /// The first relay that it was asked for, and so its first candidate.
    first: Option<Contact>,
    connection: Weak<Connection>,
    /// How many candidates have failed in this period online.
    failures: Arc<AtomicUsize>,
}

impl Dialer {
    pub fn new(host: Arc<Host>, routing: Routing) -> Self {
        Self {
            host,
            routing,
            gateways: Default::default(),
            unroutable: HashSet::new(),
            switched: HashSet::new(),
            dialling: HashSet::new(),
            reroutes: VecDeque::new(),
        }
    }

    /// A link through a gateway is returned at once, and goes down later if it cannot be had.
    /// Any other dial ends in [`Arrival::Dialled`] or [`Arrival::DialFailed`].
    pub fn dial(&mut self, peer: Contact) -> Option<(LinkId, End)> {
        let relays = self.host.directory.relays();
        if self.is_routed(&peer, &relays) {
            return Some(self.open_routed(&peer, &relays));
        }
        self.dial_straight(peer);
        None
    }

    pub fn is_routed(&self, peer: &Contact, relays: &[Contact]) -> bool {
        self.routing == Routing::Gateways
            && relays.len() > GATEWAYS
            && relays.contains(peer)
            && !self.unroutable.contains(&peer.key)
    }

    pub fn dial_straight(&mut self, peer: Contact) {
        if self.dialling.insert(peer.key) {
            self.host.spawn(run_direct(new_connection(&self.host), peer));
        }
    }

    pub fn is_dialling(&self) -> bool {
        !self.dialling.is_empty()
    }

    pub fn dial_ended(&mut self, peer: PeerKey) {
        self.dialling.remove(&peer);
    }

    pub fn link_failed(&mut self, peer: PeerKey) {
        if !self.switched.remove(&peer) && self.host.directory.lists(peer) {
            self.switched.insert(peer);
        }
    }

    /// Whether to replace a lost gateway at once. When they keep failing, the node's backoff rules.
    pub fn may_reroute(&mut self) -> bool {
        let now = Instant::now();
        while self.reroutes.pop_front_if(|at| now - *at > SILENCE).is_some() {}
        let may = self.reroutes.len() < GATEWAY_TRIES_MAX;
        self.reroutes.extend(may.then_some(now));
        may
    }

    /// Dials `relay` itself from now on, starting at once.
    pub fn go_direct(&mut self, relay: PeerKey) {
        if let Some(relay) = self.host.directory.get(relay)
            && self.unroutable.insert(relay.key)
        {
            self.dial(relay);
        }
    }

    /// New links get gateways from the new list. The old connections end with their links.
    pub fn relays_changed(&mut self) {
        self.gateways = Default::default();
        self.unroutable.clear();
        self.switched.clear();
    }

    /// Which gateway `relay` is, if any. The first two relays that a phone needs become its
    /// gateways, so a phone with one journal, as most are, has no hop before its mailboxes.
    pub fn gateway_at(&mut self, relay: &Contact) -> Option<usize> {
        let mut gateways = self.gateways.iter_mut();
        gateways.position(|gateway| gateway.first.get_or_insert_with(|| relay.clone()) == relay)
    }

    fn open_routed(&mut self, peer: &Contact, relays: &[Contact]) -> (LinkId, End) {
        let (own, relay) = (self.host.credentials.key, peer.key);
        let index = self.gateway_at(peer).unwrap_or(usize::from(relay.0[31] ^ own.0[31]));
        let index = (index + usize::from(self.switched.contains(&relay))) % GATEWAYS;
        let link = LinkId(unique());
        let open = |connection: &Arc<Connection>| {
            connection.open(Kind::Open, &prefix(relay), Route::Node(link))
        };
        let gateway = &mut self.gateways[index];
        if let Some(end) = gateway.connection.upgrade().as_ref().and_then(open) {
            return (link, end);
        }

        // Then each prefers its own half of the ranking, so that two seldom fall back on one relay.
        let mut ranked: Vec<_> =
            mailboxes(&own.0, relays, relays.len()).into_iter().zip(0..).collect();
        let first = gateway.first.as_ref();
        ranked.sort_by_key(|&(relay, rank)| (Some(relay) != first, rank % GATEWAYS != index));
        ranked.rotate_left(gateway.failures.load(Relaxed) % relays.len());
        let candidates = ranked.iter().take(GATEWAY_TRIES_MAX).map(|&(relay, _)| relay.clone());

        let connection = new_connection(&self.host);
        let end = open(&connection).expect("a connection is open until its task has run");
        gateway.connection = Arc::downgrade(&connection);
        self.host.spawn(run_gateway(connection, candidates.collect(), gateway.failures.clone()));
        (link, end)
    }
}

fn new_connection(host: &Arc<Host>) -> Arc<Connection> {
    let connection = Connection::new(host, Side::Dialled);
    if let Some(version) = host.directory.version() {
        connection.push(Kind::WantList, version, &[]);
    }
    connection
}

async fn run_direct(connection: Arc<Connection>, peer: Contact) {
    let _guard = connection.guard();
    let host = &connection.host;
    let link = LinkId(unique());
    if let Ok(socket) = host.dial(&peer).await
        && let Some(end) = connection.open(Kind::Open, &prefix(peer.key), Route::Node(link))
    {
        host.tell(Arrival::Dialled(link, peer.key, end));
        pump::run(&connection, peer.key, socket).await.ok();
    } else {
        host.tell(Arrival::DialFailed(peer.key));
    }
}

/// Links name their relay and not their gateway, so they wait in the queue for whichever
/// candidate answers, and the node never hears of those that did not.
async fn run_gateway(
    connection: Arc<Connection>,
    candidates: Vec<Contact>,
    failures: Arc<AtomicUsize>,
) {
    let _guard = connection.guard();
    let Some((relay, socket)) = race(&connection.host, candidates, &failures).await else { return };
    if pump::run(&connection, relay, socket).await.is_err() {
        failures.fetch_add(1, Relaxed);
        connection.host.tell(Arrival::GatewayLost(connection.abandon()));
    }
}

/// Dials the next candidate whenever one fails or is slow, and keeps the first that answers.
async fn race(
    host: &Arc<Host>,
    candidates: Vec<Contact>,
    failures: &AtomicUsize,
) -> Option<(PeerKey, Box<Socket>)> {
    let (mut candidates, mut dials) = (candidates.into_iter(), JoinSet::new());
    loop {
        if let Some(relay) = candidates.next() {
            let host = host.clone();
            dials.spawn(async move { Some((relay.key, host.dial(&relay).await.ok()?)) });
        }
        match timeout(GATEWAY_SLOW, dials.join_next()).await {
            Ok(Some(Ok(Some(winner)))) => return Some(winner),
            Ok(Some(_)) => failures.fetch_add(1, Relaxed),
            Ok(None) => return None,
            Err(_slow) => continue,
        };
    }
}
