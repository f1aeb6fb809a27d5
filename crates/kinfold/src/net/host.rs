//! What the connections of one phone or relay share while it is online.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};

use std::time::Instant;

use kinfold_core::{Cause, Contact, LinkId, PeerKey};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::sync::CancellationToken;

use super::body::{Body, Spares};
use super::bounds::{Bounds, DIAL, ITEM_BYTES};
use super::connection::End;
use super::directory::Directory;
use super::echo::Echoes;
use super::gate::Gate;
use super::tls::{self, Credentials, Socket};
use super::traffic::Meter;
use super::trunks::Trunks;
use super::{Listener, Routing};
use crate::RelayList;

/// How a phone or relay goes online.
#[derive(Clone)]
pub struct Settings {
    pub runtime: Handle,
    pub listener: Option<Listener>,
    pub role: Role,
    pub bounds: Bounds,
    pub directory: Arc<Directory>,
    pub meter: Arc<Meter>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Phone(Routing),
    Relay,
}

/// What connections tell the node's thread.
pub enum Arrival {
    /// A peer opened a link.
    Accepted(LinkId, PeerKey, End),
    /// A dial succeeded.
    Dialled(LinkId, PeerKey, End),
    DialFailed(PeerKey),
    /// Why a dial of this relay failed, as a peer or as a gateway.
    Fault(PeerKey, Cause),
    Frame(LinkId, Body),
    Down(LinkId),
    /// The link is down, and no gateway will carry another to that relay.
    Unroutable(LinkId),
    /// These links are down because their gateway failed, through no fault of their relays.
    GatewayLost(Vec<LinkId>),
    /// These links wait for their turn at their gateway.
    Held(Vec<LinkId>),
    /// A gateway has said that the relays are behind.
    Behind,
    /// To be called when the node has got this far.
    Echo(Box<dyn FnOnce() + Send>),
    /// A relay list, not yet checked.
    List(Box<RelayList>),
}

/// An arrival, which holds its share of the inbound budget until it is dropped.
pub struct Delivery {
    /// The [`Host::id`] that it came from.
    pub host: u64,
    pub arrival: Arrival,
    /// When it began to wait for the node.
    pub since: Instant,
    _share: Option<OwnedSemaphorePermit>,
}

/// One period online. Cutting it ends all its connections at once.
pub struct Host {
    pub id: u64,
    pub credentials: Credentials,
    pub bounds: Bounds,
    pub directory: Arc<Directory>,
    pub meter: Arc<Meter>,
    /// On a relay.
    pub trunks: Option<Trunks>,
    pub gate: Gate,
    pub echoes: Echoes,
    /// A permit for each accepted connection.
    pub connections: Arc<Semaphore>,
    /// A permit for each byte of large frames that are still arriving.
    pub arriving: Semaphore,
    /// Bytes that wait to be written, on all connections.
    pub outbound_bytes: AtomicUsize,
    /// Whether any dial has succeeded.
    pub has_connected: AtomicBool,
    pub spares: Spares,
    inbound: Arc<Semaphore>,
    deliver: Box<dyn Fn(Delivery) + Send + Sync>,
    runtime: Handle,
    cut: CancellationToken,
}

impl Host {
    pub fn new(
        settings: &Settings,
        credentials: Credentials,
        switch: &CancellationToken,
        deliver: impl Fn(Delivery) + Send + Sync + 'static,
    ) -> Arc<Self> {
        let bounds = settings.bounds;
        Arc::new(Self {
            id: unique(),
            credentials,
            bounds,
            directory: settings.directory.clone(),
            meter: settings.meter.clone(),
            trunks: (settings.role == Role::Relay).then(Trunks::default),
            gate: Gate::new(),
            echoes: Echoes::default(),
            connections: Arc::new(Semaphore::new(bounds.connections_max)),
            arriving: Semaphore::new(bounds.arriving_bytes_max),
            outbound_bytes: AtomicUsize::new(0),
            has_connected: AtomicBool::new(false),
            spares: Spares::default(),
            inbound: Arc::new(Semaphore::new(bounds.inbound_bytes_max)),
            deliver: Box::new(deliver),
            runtime: settings.runtime.clone(),
            cut: switch.child_token(),
        })
    }

    /// Runs `task` until it ends or the host is cut.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        // Boxed, because the wrapper would otherwise hold the future twice over.
        let (cut, task) = (self.cut.clone(), Box::pin(task));
        self.runtime.spawn(async move {
            tokio::select! {
                biased;
                () = cut.cancelled() => {}
                () = task => {}
            }
        });
    }

    pub fn cut(&self) {
        self.cut.cancel();
    }

    pub fn is_cut(&self) -> bool {
        self.cut.is_cancelled()
    }

    pub async fn dial(&self, peer: &Contact) -> io::Result<Box<Socket>> {
        let dialled = tokio::time::timeout(DIAL, Box::pin(tls::connect(&self.credentials, peer)));
        let mut socket =
            dialled.await.unwrap_or_else(|late| Err(late.into())).inspect_err(|error| {
                tracing::debug!(peer = ?peer.key, address = ?peer.address, %error, "dial failed");
                if self.trunks.is_none() && self.directory.lists(peer.key) {
                    self.tell(Arrival::Fault(peer.key, tls::fault(error)));
                }
            })?;
        socket.get_mut().0.end_handshake(&self.meter);
        self.has_connected.store(true, Relaxed);
        Ok(Box::new(socket))
    }

    /// Waits in turn for room for `bytes` in the node's queue. This is what slows a fast peer.
    pub async fn admit(&self, bytes: usize) -> impl FnOnce(Arrival) {
        let since = Instant::now();
        let share = self.inbound.clone().acquire_many_owned((bytes + ITEM_BYTES) as u32).await.ok();
        move |arrival| (self.deliver)(Delivery { host: self.id, arrival, since, _share: share })
    }

    /// Tells the node at once. Only for arrivals that its own links and dials bound in number.
    pub fn tell(&self, arrival: Arrival) {
        (self.deliver)(Delivery { host: self.id, arrival, since: Instant::now(), _share: None });
    }

    /// Bytes that wait for the node.
    pub fn inbound_bytes(&self) -> usize {
        self.bounds.inbound_bytes_max - self.inbound.available_permits()
    }
}

/// A number that this process has not used before.
pub fn unique() -> u64 {
    static NEXT: AtomicU64 = AtomicU64::new(1);
    NEXT.fetch_add(1, Relaxed)
}
