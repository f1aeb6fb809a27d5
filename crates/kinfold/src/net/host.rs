//! What the connections of one phone or relay share while it is online.

use std::io;
use std::sync::atomic::AtomicUsize;
use std::sync::{Arc, OnceLock};

use kinfold_core::layout::Post;
use kinfold_core::{Cause, Contact, DialRank};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore};
use tokio_util::sync::CancellationToken;

use super::body::{SlowPeers, Spares};
use super::bounds::{Bounds, DOUBT, PROBE_OF_SERVICE};
use super::directory::Directory;
use super::liveness::Side;
use super::reader::Reader;
use super::record::Kind;
use super::tls::{Credentials, server_name};
use super::traffic::Meter;
use super::{Listener, Proxy, dial};

/// How a phone or relay goes online.
#[derive(Clone)]
pub struct Settings {
    pub runtime: Handle,
    pub listener: Option<Listener>,
    pub bounds: Bounds,
    pub directory: Arc<Directory>,
    pub meter: Arc<Meter>,
    pub proxy: Arc<Mutex<Option<Proxy>>>,
}

impl Settings {
    /// For the connections between a service's relays. Call it inside a tokio runtime.
    pub fn between_relays() -> Self {
        Self {
            runtime: Handle::current(),
            listener: None,
            bounds: Bounds::BETWEEN_RELAYS,
            directory: Arc::new(Directory::new(Vec::new(), None)),
            meter: Arc::new(Meter::new()),
            proxy: Arc::default(),
        }
    }
}

/// One period online. Cutting it ends all its connections at once.
pub struct Host {
    pub credentials: Credentials,
    /// On a relay: the keys of those that it has replaced, which it proves to whoever dials them.
    pub old_keys: OnceLock<Vec<Credentials>>,
    pub bounds: Bounds,
    pub directory: Arc<Directory>,
    pub meter: Arc<Meter>,
    /// A permit for each accepted connection.
    pub connections: Arc<Semaphore>,
    /// A permit for each byte of the large frames on those, until the node has handled them.
    pub arriving: Arc<Semaphore>,
    /// On a relay: the bytes of those frames that are whole.
    pub arrived_bytes: Arc<AtomicUsize>,
    /// A slow sender needs these too.
    pub arriving_slowly: Arc<Semaphore>,
    pub slow_peers: SlowPeers,
    /// A permit for each connection that reads ahead of TLS.
    pub reading_ahead: Arc<Semaphore>,
    /// Bytes that wait to be written, on all connections.
    pub outbound_bytes: AtomicUsize,
    pub spares: Spares,
    /// On a relay: whether a dialler of this rank gets a handshake.
    pub takes_dial: OnceLock<Box<dyn Fn(DialRank) -> bool + Send + Sync>>,
    /// Rings when a phone begins a wake.
    pub wakes: Notify,
    proxy: Arc<Mutex<Option<Proxy>>>,
    runtime: Handle,
    cut: CancellationToken,
}

impl Host {
    pub fn new(
        settings: &Settings,
        credentials: Credentials,
        switch: &CancellationToken,
    ) -> Arc<Self> {
        let bounds = settings.bounds;
        Arc::new(Self {
            credentials,
            old_keys: OnceLock::new(),
            bounds,
            directory: settings.directory.clone(),
            meter: settings.meter.clone(),
            connections: Arc::new(Semaphore::new(bounds.connections_max)),
            arriving: Arc::new(Semaphore::new(bounds.arriving_bytes_max)),
            arriving_slowly: Arc::new(Semaphore::new(bounds.slow_bytes_max())),
            arrived_bytes: Arc::default(),
            slow_peers: SlowPeers::default(),
            reading_ahead: Arc::new(Semaphore::new(bounds.reading_ahead_max)),
            outbound_bytes: AtomicUsize::new(0),
            spares: Spares::default(),
            takes_dial: OnceLock::new(),
            wakes: Notify::new(),
            proxy: settings.proxy.clone(),
            runtime: settings.runtime.clone(),
            cut: switch.child_token(),
        })
    }

    pub(super) fn server_names(&self) -> impl Iterator<Item = String> {
        let all = self.old_keys.get().into_iter().flatten().chain([&self.credentials]);
        all.map(|it| server_name(it.key))
    }

    /// The old key that a dialler has named, if it has named one.
    pub(super) fn old_key(&self, name: Option<&str>) -> Option<&Credentials> {
        self.old_keys.get()?.iter().find(|it| Some(&*server_name(it.key)) == name)
    }

    /// Runs `task` until it ends or the host is cut.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        // Boxed, because the wrapper would otherwise hold the future twice over. A token of its
        // own, because each poll locks the token.
        let (cut, task) = (self.cut.child_token(), Box::pin(task));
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

    /// How many accepted connections it has.
    pub fn connection_count(&self) -> usize {
        self.bounds.connections_max - self.connections.available_permits()
    }

    pub fn arriving_bytes(&self) -> usize {
        self.bounds.arriving_bytes_max - self.arriving.available_permits()
    }

    pub async fn dial(self: &Arc<Self>, peer: &Contact, rank: DialRank) -> io::Result<Reader> {
        let proxy = self.proxy.lock().clone();
        let dial = dial::connect(&self.credentials, peer, rank, (proxy, &self.directory.shunned));
        let (socket, way) = Box::pin(dial).await.inspect_err(
            |error| tracing::debug!(peer = ?peer.key, address = ?peer.address, %error, "dial failed"),
        )?;
        let reader = Reader::new(self, Side::Dialled, (peer.key, rank), Box::new(socket));
        *reader.connection.way.lock() = Some(way);
        if dial::has_other_ways(peer) {
            reader.connection.note(|liveness, _| {
                liveness.probe_after(PROBE_OF_SERVICE);
                liveness.doubt_after(Some(DOUBT));
            });
        }
        let version = self.directory.version().unwrap_or(0);
        reader.connection.push(Kind::WantList, version.to_le_bytes().into());
        Ok(reader)
    }

    /// Waits for the resolver, unless a dial of that relay can begin without it. An error is fit for an operator.
    #[cfg(feature = "relay")]
    pub async fn look_up_relay(Post { address, .. }: &Post) -> io::Result<()> {
        use super::{bounds::LOOKUP, names};
        if address.parse::<std::net::SocketAddr>().is_ok()
            || !names::last_answer(address).is_empty()
        {
            return Ok(());
        }
        let answer = tokio::time::timeout(LOOKUP, names::look_up(address.clone())).await;
        let answer = answer.unwrap_or_else(|_| Err(io::Error::other("no name server answers")));
        answer.map(drop).map_err(|why| io::Error::other(format!("cannot look up {address}: {why}")))
    }

    /// Dials a relay of a service on its port for other relays. An error is fit for an operator.
    pub async fn dial_relay(self: &Arc<Self>, relay: &Post) -> io::Result<Reader> {
        let contact = Contact { key: relay.key, address: Some(relay.address.clone()) };
        let reader = self.dial(&contact, DialRank(0)).await.map_err(|error| {
            let why = match dial::fault(&error) {
                Cause::AnotherKey => "what answers there has another key".into(),
                Cause::NotARelay => "what answers there is no relay".into(),
                _ => error.to_string(),
            };
            io::Error::other(format!("cannot reach {}: {why}", relay.address))
        })?;
        reader.connection.watch_closely();
        Ok(reader)
    }
}
