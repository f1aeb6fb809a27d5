//! A relay: mailboxes for journals.

mod metrics;
mod options;
mod urgent;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::Duration;

use kinfold_core::{Config, Contact, Counters, Node, PeerKey};
use parking_lot::Mutex;
use tokio::sync::mpsc;

pub use self::options::RelayOptions;
pub use self::urgent::UrgentMail;
use crate::driver::{Handle, Owner, Start};
use crate::net::{Bounds, Credentials, Directory, Entry, Meter, Port, Settings};
use crate::store::FileStore;
use crate::{Listener, RelayList, Result, Traffic, open_key_file};

/// How often the relay list's file is read.
const LIST_POLL: Duration = Duration::from_secs(1);

/// A running relay. Clones share it, and dropping the last one closes it.
#[derive(Clone)]
pub struct Relay {
    handle: Arc<Handle>,
    address: SocketAddr,
    metrics: Arc<Mutex<Option<Port>>>,
}

impl Relay {
    /// Opens the mailboxes and starts to listen.
    pub async fn start(options: RelayOptions) -> Result<Self> {
        options.check()?;
        let credentials = Credentials::new(&open_key_file(&options.key_file)?);
        let directory = Directory::new(options.relays.clone(), options.operator);
        let list = options.relay_list.clone().zip(options.operator);
        if let Some((path, operator)) = &list {
            directory.adopt(&RelayList::load(path, *operator)?);
        }
        let entry = Entry {
            address_connections_max: options.address_connections_max,
            is_proxied: options.proxy_protocol,
            ..Entry::RELAY
        };
        let listener = Listener::bind_for(entry, options.listen)?;
        let (address, metrics_address) = (listener.address(), options.metrics);
        let bounds = Bounds { connections_max: options.connections_max, ..Bounds::RELAY };
        let settings = Settings {
            runtime: tokio::runtime::Handle::current(),
            listener: Some(listener),
            bounds: bounds.with_window(options.limits.window_bytes),
            directory: Arc::new(directory),
            meter: Arc::new(Meter::new()),
        };
        let urgent_mail = options.urgent_mail.clone().map(UrgentMail::start);
        let mailboxes = Mailboxes { options, credentials, urgent_mail };
        let handle = Arc::new(Handle::start(Box::new(mailboxes), settings, 0, true).await?);

        let serve = |incoming| metrics::serve(incoming, Arc::downgrade(&handle));
        let metrics = match metrics_address.map(|address| Port::open(address, serve)).transpose() {
            Ok(metrics) => Arc::new(Mutex::new(metrics)),
            Err(error) => return handle.close().await.and(Err(error)),
        };
        if let Some((path, operator)) = list {
            tokio::spawn(follow_list(Arc::downgrade(&handle), path, operator));
        }
        let relay = Self { handle, address, metrics };
        let metrics = relay.metrics_address().map(tracing::field::display);
        tracing::info!(key = %relay.handle.key, %address, metrics, "relay started");
        Ok(relay)
    }

    /// The relay's key, and the address that it listens on.
    pub fn contact(&self) -> Contact {
        Contact { key: self.handle.key, address: Some(self.address.to_string()) }
    }

    /// The address that it listens on.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Where it serves `/metrics` and `/health`.
    pub fn metrics_address(&self) -> Option<SocketAddr> {
        self.metrics.lock().as_ref().map(|port| port.address)
    }

    /// Bytes and connections since it started.
    pub fn traffic(&self) -> Traffic {
        self.handle.meter.read()
    }

    /// The node's counts since its disk was last opened.
    pub async fn counters(&self) -> Result<Counters> {
        self.handle.call(None, |driver| Ok(driver.node()?.counters())).await
    }

    /// Waits until the relay has stopped, for whatever reason.
    pub async fn stopped(&self) -> Result<()> {
        self.handle.ended().await
    }

    /// Commits the mailboxes, and returns once the ports and the data folder are free.
    pub async fn close(&self) -> Result<()> {
        self.metrics.lock().take();
        self.handle.close().await.inspect(|()| tracing::info!("relay stopped"))
    }

    /// Ends as in a crash, and returns once the ports and the data folder are free.
    pub async fn kill(&self) {
        self.metrics.lock().take();
        self.handle.kill().await;
    }
}

struct Mailboxes {
    options: RelayOptions,
    credentials: Credentials,
    urgent_mail: Option<mpsc::Sender<PeerKey>>,
}

impl Owner for Mailboxes {
    fn open(&mut self, start: Start) -> Result<(Node, Credentials)> {
        let store = FileStore::open(&self.options.data, self.options.cache_bytes)?;
        let config = Config { limits: self.options.limits.clone(), ..Config::default() };
        let node = Node::open_relay(Box::new(store), config, start.seed, start.now, start.repair)?;
        Ok((node, self.credentials.clone()))
    }

    fn urgent_mail(&mut self, phone: PeerKey) {
        if let Some(hook) = &self.options.on_urgent_mail {
            hook.call(&phone);
        }
        if self.urgent_mail.as_ref().is_some_and(|queue| queue.try_send(phone).is_err()) {
            tracing::debug!(?phone, "too much urgent mail to announce");
        }
    }
}

/// Adopts each newer list that appears in the file. A bad one is reported once and left alone.
async fn follow_list(relay: Weak<Handle>, path: PathBuf, operator: PeerKey) {
    let mut last = None;
    loop {
        tokio::time::sleep(LIST_POLL).await;
        let path = path.clone();
        let loaded = tokio::task::spawn_blocking(move || RelayList::load(&path, operator)).await;
        let (Ok(loaded), Some(relay)) = (loaded, relay.upgrade()) else { return };
        if last.replace(loaded.clone()).as_ref() == Some(&loaded) {
            continue;
        }
        match loaded {
            Ok(list) if relay.directory.adopt(&list) => {
                tracing::info!(
                    version = list.version,
                    relays = list.relays.len(),
                    "new relay list"
                );
            }
            Ok(list) if *relay.directory.relays() == list.relays => {}
            Ok(list) => {
                tracing::warn!(version = list.version, "the relay list needs a higher version")
            }
            Err(error) => tracing::warn!(%error, "keeping the last relay list"),
        }
    }
}
