//! Opening a phone, and its time on the network.

use std::time::Duration;

use kinfold::{Contact, Listener, PeerKey, SyncReport, Traffic};

use crate::bytes::Bytes;
use crate::error::{KinfoldError, Result};
use crate::space::Limits;
use crate::vault::{Vault, choose};

/// One phone: a device of at most one identity, and a guardian or friend of many.
///
/// It may be called from any thread. A call returns once its effects are on this phone's disk.
#[derive(uniffi::Object)]
pub struct Phone(pub kinfold::Phone);

/// How to open a phone.
#[derive(uniffi::Record)]
pub struct PhoneOptions {
    /// A folder for this phone alone. It is made if it is missing.
    pub home: String,
    /// The name that other people see.
    pub name: String,
    /// The app's relays, each `KEY@host:port`. All of its phones use one list.
    pub relays: Vec<Contact>,
    /// Whether to connect at once. Otherwise the phone waits for `connect` or `sync`.
    #[uniffi(default = true)]
    pub online: bool,
    /// Whether the link is metered from the start. See `set_metered`.
    #[uniffi(default = false)]
    pub metered: bool,
    /// The key that signs relay lists. With it, the phone learns new relays without an app update.
    #[uniffi(default = None)]
    pub operator_key: Option<PeerKey>,
    /// An `ip:port` on which other phones may dial this one. With relays it needs none.
    #[uniffi(default = None)]
    pub listen: Option<String>,
    /// 32 random bytes that the app made once, and keeps in the Keychain or Keystore. The phone's
    /// keys are stored under them in `home`. On Android and iOS, a phone does not open without.
    /// If the platform has none, make a new one: a home from a backup then opens as `Restored`.
    #[uniffi(default = None)]
    pub vault_key: Option<Bytes>,
    /// How much the phone may hold, if not the defaults.
    #[uniffi(default = None)]
    pub limits: Option<Limits>,
    /// Only for an app's tests: the phone acts as if the machine had slept this much longer, so
    /// that a test need not sit out a wait of 30 days.
    #[uniffi(default = 0)]
    pub simulated_sleep_s: u32,
    /// An HTTP proxy that carries every dial: `http://[user:password@]host:port`. See `set_proxy`.
    #[uniffi(default = None)]
    pub proxy: Option<String>,
    /// How long `open_phone` and `resume` wait for another process to let go of `home`: 3 s.
    #[uniffi(default = None)]
    pub lock_wait: Option<Duration>,
}

/// Opens the phone in `options.home`, or makes a new one if the vault is empty.
///
/// `vault` is for an app that keeps the vault itself. With `options.vault_key` as well, the library
/// takes the vault over and leaves the app's one empty.
#[uniffi::export(async_runtime = "tokio", default(vault = None))]
pub async fn open_phone(options: PhoneOptions, vault: Option<Box<dyn Vault>>) -> Result<Phone> {
    if options.home.is_empty() {
        return Err(KinfoldError::invalid("the home folder has no name"));
    }
    let mut library = kinfold::PhoneOptions::new(options.home);
    library.config.name = options.name;
    library.config.relays = options.relays;
    library.config.limits = options.limits.map(Into::into).unwrap_or_default();
    library.simulated_sleep_s = options.simulated_sleep_s;
    library.lock_wait = options.lock_wait.unwrap_or(library.lock_wait);
    library.operator = options.operator_key;
    library.proxy = options.proxy.as_deref().map(str::parse).transpose()?;
    library.vault = choose(&library.home, options.vault_key, vault)?;
    if let Some(address) = &options.listen {
        library.listener = Some(listen(address, library.lock_wait).await?);
    }
    // It connects only once it knows whether the link is metered.
    library.online = false;
    let phone = kinfold::Phone::open(library).await?;
    phone.set_metered(options.metered).await?;
    if options.online {
        phone.connect().await?;
    }
    Ok(Phone(phone))
}

#[uniffi::export(async_runtime = "tokio")]
impl Phone {
    /// The key by which rosters and relays know this phone.
    pub fn key(&self) -> PeerKey {
        self.0.key()
    }

    /// Has later dials go through this HTTP proxy, or with none straight to the peer. Call it when the
    /// platform says that the network has changed.
    pub fn set_proxy(&self, proxy: Option<String>) -> Result<()> {
        self.0.set_proxy(proxy.as_deref().map(str::parse).transpose()?);
        Ok(())
    }

    /// Goes online and stays so, as when the app comes to the foreground.
    pub async fn connect(&self) -> Result<()> {
        Ok(self.0.connect().await?)
    }

    /// Cuts every connection at once. Saves and reads go on working.
    pub async fn disconnect(&self) -> Result<()> {
        Ok(self.0.disconnect().await?)
    }

    /// Goes offline, and lets go of every file lock, so that the app can be suspended and an
    /// extension can open the home. Calls throw `Busy` until `resume`. Watchers and waits go on then.
    pub async fn suspend(&self) -> Result<()> {
        Ok(self.0.suspend().await?)
    }

    /// Takes the home back after `suspend`, and stays offline. Watchers get `Missed` if another
    /// process has changed anything. If one still has the home after `lock_wait`, it throws `InUse` and the phone stays suspended.
    pub async fn resume(&self) -> Result<()> {
        Ok(self.0.resume().await?)
    }

    /// Syncs until there is nothing left to do, or for `at_most`: one background wake.
    ///
    /// A phone that was offline is offline again afterwards. The next sync resumes this one.
    pub async fn sync(&self, at_most: Duration) -> Result<SyncReport> {
        Ok(self.0.sync(at_most).await?)
    }

    /// A `sync` that also challenges the guardians, and lasts until a quorum's answers show that this
    /// device holds every save that was acknowledged before this call, or for `at_most`.
    pub async fn sync_complete(&self, at_most: Duration) -> Result<SyncReport> {
        Ok(self.0.sync_complete(at_most).await?)
    }

    /// On a metered link large values wait, while small saves, receipts and votes go on.
    pub async fn set_metered(&self, metered: bool) -> Result<()> {
        Ok(self.0.set_metered(metered).await?)
    }

    /// Replaces the list of relays.
    pub async fn set_relays(&self, relays: Vec<Contact>) -> Result<()> {
        Ok(self.0.set_relays(relays).await?)
    }

    /// The relays in use.
    pub async fn relays(&self) -> Result<Vec<Contact>> {
        Ok(self.0.relays().await?)
    }

    /// Use of the network since the phone was opened.
    pub fn traffic(&self) -> Traffic {
        self.0.traffic()
    }

    /// Releases the home folder. Later calls throw `Closed`. Being killed instead loses nothing.
    // Not `close`, which Kotlin's `AutoCloseable` takes.
    pub async fn shutdown(&self) -> Result<()> {
        Ok(self.0.close().await?)
    }
}

async fn listen(address: &str, patience: Duration) -> Result<Listener> {
    let malformed =
        |_| KinfoldError::invalid(format!("{address:?} is not an ip:port to listen on"));
    Ok(Listener::bind_when_free(address.trim().parse().map_err(malformed)?, patience).await?)
}
