//! A relay: mailboxes for journals.

mod admission;
mod between;
mod descriptors;
mod front;
mod guest;
mod hauls;
mod leaving;
mod lists;
mod metrics;
mod options;
mod push;
mod stores;
mod supervisor;
mod tidier;
mod waits;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Arc, Weak, mpsc};
use std::time::Duration;

use kinfold_core::{Contact, Counters, PeerKey};
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};
use tokio_util::sync::CancellationToken;

pub use self::admission::Admission;
use self::between::Between;
use self::descriptors::Sockets;
pub use self::options::RelayOptions;
pub use self::push::{ApnsOptions, FcmOptions, UrgentMail, WebPushOptions};
use self::supervisor::{Service, Stop, Supervisor};
use self::waits::Waits;
use crate::bucket::OpenBucket;
use crate::driver::Clock;
use crate::files::cannot;
use crate::net::{Bounds, Directory, Entry, Meter, Settings, relay_credentials};
use crate::{Error, Listener, RelayList, Result, Traffic};

/// How often the relay list's file is read.
const LIST_POLL: Duration = Duration::from_secs(1);

/// A running relay. Clones share it, and dropping the last one closes it.
///
/// Each connection is a task on the runtime that started it, so it uses all of that runtime's
/// threads. Work that waits for the disk goes to threads of the relay's own.
#[derive(Clone)]
pub struct Relay(Arc<Running>);

struct Running {
    service: Arc<Service>,
    address: SocketAddr,
    metrics: Mutex<Option<metrics::Server>>,
    /// How the supervisor ended, once it has let go of its files and its listener.
    ended: watch::Receiver<Option<Result<()>>>,
}

impl Drop for Running {
    fn drop(&mut self) {
        self.service.stop.send(Stop::Close).ok();
    }
}

impl Relay {
    /// Opens the mailboxes and starts to listen.
    pub async fn start(mut options: RelayOptions) -> Result<Self> {
        options.check()?;
        options.pass_issuer()?;
        let secret = options.open_key()?;
        let credentials = relay_credentials(&secret);
        let directory = Arc::new(Directory::new(options.relays.clone(), options.operator));
        let list = options.relay_list.clone().zip(options.operator);
        if let Some((path, operator)) = &list {
            match RelayList::load(path, *operator) {
                Ok(list) => _ = directory.adopt(&list),
                // Phones have lists of their own, and a sound one is adopted when it appears.
                Err(error) if path.is_file() => tracing::error!(%error, "starting with no list"),
                Err(error) => return Err(error),
            }
        }
        let between = Between::open(&options, credentials.key)?;
        // A relay that only forwards would take every object for a stray.
        options.bucket.take_if(|_| between.as_ref().is_some_and(|it| it.post.cell.is_none()));
        // Twins take whatever another has taken, so phones must hear `full` long before any disk is.
        if let Some(bytes) = between.as_ref().and_then(|_| crate::folder::disk_bytes(&options.data))
        {
            options.limits.total_bytes_max = options.limits.total_bytes_max.min(bytes / 2);
        }
        let sockets = Sockets::fit(options.connections_max)?;
        options.connections_max = sockets.connections;
        let entry = Entry {
            handshakes_max: sockets.handshakes,
            address_connections_max: options.address_connections_max,
            is_proxied: options.proxy_protocol,
            ..Entry::RELAY
        };
        let listener = Listener::bind_for(entry, options.listen)?;
        let bounds =
            Bounds { connections_max: sockets.connections + sockets.spare, ..Bounds::RELAY };
        let ((stop, stops), clock) = (mpsc::channel(), Clock::new(0));
        let service = Arc::new(Service {
            settings: Settings {
                runtime: tokio::runtime::Handle::current(),
                listener: None,
                bounds: bounds.with_window(options.limits.window_bytes),
                directory: directory.clone(),
                meter: Arc::new(Meter::new()),
                proxy: Arc::default(),
            },
            pusher: push::Pusher::start(&options, credentials.key, directory, clock.clone())?,
            started_s: clock.now().wall_s,
            clock,
            between,
            waits: Waits::new(options.disk_threads_max)?,
            bucket: options
                .bucket
                .as_ref()
                .map(|it| OpenBucket::new(it, credentials.key))
                .transpose()?,
            killed: CancellationToken::new(),
            opening: Mutex::new(Err(Error::Closed)),
            handshakes: listener.handshakes(),
            disk_failures: 0.into(),
            quarantine: Arc::default(),
            tended_ms: 0.into(),
            turned_ms: 0.into(),
            old_keys: options.old_keys(credentials.key)?,
            options,
            secret,
            credentials,
            stop,
        });
        let serve = |address| metrics::Server::start(address, &service);
        let metrics = service.options.metrics.map(serve).transpose()?.into();
        tokio::spawn(metrics::note_turns(Arc::downgrade(&service)));
        tokio::spawn(push::plan(Arc::downgrade(&service)));
        if let Some((path, operator)) = list {
            tokio::spawn(follow_list(Arc::downgrade(&service), path, operator));
        }
        let ((started, start), (end, ended)) = (oneshot::channel(), watch::channel(None));
        let address = listener.address();
        let relay = Self(Arc::new(Running { service: service.clone(), address, metrics, ended }));
        let supervisor = Supervisor { service, listener, stops, started: Some(started) };
        std::thread::Builder::new()
            .name("kinfold-relay".into())
            .spawn(move || end.send_replace(Some(supervisor.run())))
            .map_err(cannot("start a thread"))?;
        if start.await.is_err() {
            return relay.stopped().await.and(Err(Error::Closed));
        }
        let metrics = relay.metrics_address().map(tracing::field::display);
        tracing::info!(key = %relay.contact().key, %address, metrics, "relay started");
        Ok(relay)
    }

    /// The relay's key, and the address that it listens on.
    pub fn contact(&self) -> Contact {
        Contact { key: self.0.service.credentials.key, address: Some(self.0.address.to_string()) }
    }

    /// The address that it listens on.
    pub fn address(&self) -> SocketAddr {
        self.0.address
    }

    /// Where it serves `/metrics` and `/health`.
    pub fn metrics_address(&self) -> Option<SocketAddr> {
        self.0.metrics.lock().as_ref().map(|server| server.port.address)
    }

    /// Bytes and connections since it started.
    pub fn traffic(&self) -> Traffic {
        self.0.service.settings.meter.read()
    }

    /// The mailboxes' counts since the disk was last opened.
    pub async fn counters(&self) -> Result<Counters> {
        Ok(self.0.service.opening()?.mailboxes.counters())
    }

    /// Waits until the relay has stopped, for whatever reason.
    pub async fn stopped(&self) -> Result<()> {
        let mut ended = self.0.ended.clone();
        let result = ended.wait_for(Option::is_some).await.ok().and_then(|result| result.clone());
        result.unwrap_or_else(|| Err(Error::Io("the relay panicked".into())))
    }

    /// Commits the mailboxes, and returns once the ports and the data folder are free. A relay of a
    /// service first sends its phones to the others, which takes 3 s at most.
    pub async fn close(&self) -> Result<()> {
        self.0.metrics.lock().take();
        self.0.service.stop.send(Stop::Close).ok();
        self.stopped().await.inspect(|()| tracing::info!("relay stopped"))
    }

    /// Ends as in a crash, and returns once the ports and the data folder are free.
    pub async fn kill(&self) {
        self.0.service.killed.cancel();
        self.close().await.ok();
    }
}

/// Adopts each newer list that appears in the file. A bad one is reported once and left alone.
async fn follow_list(relay: Weak<Service>, path: PathBuf, operator: PeerKey) {
    let mut last = None;
    loop {
        tokio::time::sleep(LIST_POLL).await;
        let path = path.clone();
        let Some(load) =
            relay.upgrade().map(|it| it.waits.spawn(move || RelayList::load(&path, operator)))
        else {
            return;
        };
        let loaded = load.await;
        let (Ok(loaded), Some(relay)) = (loaded, relay.upgrade()) else { return };
        if last.replace(loaded.clone()).as_ref() == Some(&loaded) {
            continue;
        }
        match loaded {
            Ok(list) if relay.settings.directory.adopt(&list) => {
                if let Ok(opening) = relay.opening() {
                    admission::tell_list(&relay, &opening.mailboxes);
                }
                tracing::info!(
                    version = list.version,
                    relays = list.relays.len(),
                    "new relay list"
                );
                // The next may come before a tending does.
                let service = relay.clone();
                relay.waits.spawn(move || admission::keep_list(&service)).await.ok();
            }
            Ok(list) if *relay.settings.directory.relays() == list.relays => {}
            Ok(list) => {
                tracing::warn!(version = list.version, "the relay list needs a higher version")
            }
            Err(error) => tracing::warn!(%error, "keeping the last relay list"),
        }
    }
}
