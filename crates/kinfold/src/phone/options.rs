//! How a phone is opened.

use std::path::PathBuf;
use std::time::Duration;

use kinfold_core::{Config, Event, PeerKey, Vault};

use crate::{Hook, Listener, Proxy};

/// The settings of one [`Phone::open`](crate::Phone::open). The app passes them each time.
pub struct PhoneOptions {
    /// The folder for `data/`, `vault/` and `relays.toml`. It is made if it is missing.
    pub home: PathBuf,
    /// The name, relays and limits. With no `address`, a listener on one IP address gives its own.
    pub config: Config,
    /// The platform's vault. By default it is a file in `vault/`.
    pub vault: Option<Box<dyn Vault>>,
    /// Where other phones can dial this one. With relays it needs none, which is the default.
    pub listener: Option<Listener>,
    /// The HTTP proxy that carries every dial: none.
    pub proxy: Option<Proxy>,
    /// Whether to connect at once: yes.
    pub online: bool,
    /// The key that signs relay lists. A signed list that a relay hands over replaces
    /// `config.relays`, now and at later opens.
    pub operator: Option<PeerKey>,
    /// How long opening and resuming wait for another process to let go of the home: 3 s. An opening
    /// that was cancelled, or a phone that was dropped, also holds it until its last write is done.
    pub lock_wait: Duration,
    /// Added to the wall clock.
    pub clock_offset_s: i64,
    /// Only for an app's tests: the phone acts as if the machine had slept this much longer, so
    /// that a test need not sit out a wait of 30 days.
    pub simulated_sleep_s: u32,
    /// The store's cache: 1 MiB.
    pub cache_bytes: usize,
    /// Gets every event, before the frames of its flush leave.
    pub on_event: Option<Hook<Event>>,
}

impl PhoneOptions {
    /// The defaults, for a phone that lives in `home`.
    pub fn new(home: impl Into<PathBuf>) -> Self {
        Self {
            home: home.into(),
            config: Config::default(),
            vault: None,
            listener: None,
            proxy: None,
            online: true,
            operator: None,
            lock_wait: Duration::from_secs(3),
            clock_offset_s: 0,
            simulated_sleep_s: 0,
            cache_bytes: 1 << 20,
            on_event: None,
        }
    }
}
