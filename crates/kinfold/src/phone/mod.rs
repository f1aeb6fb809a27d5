//! A phone: a device of its owner's identity, and a guardian or friend of others.

mod app_vault;
mod backup;
mod backup_file;
mod data;
mod events;
mod home;
mod moving;
mod options;
mod people;
mod put;
mod stale;
mod succession;
mod suspension;

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use kinfold_core::{Contact, Counters, Node, PeerKey};
use parking_lot::Mutex;

use self::app_vault::AppVault;
pub use self::backup::{BackingUp, Restoring, new_backup_key};
pub use self::backup_file::{BackupFile, read_backup_start};
pub use self::events::{Events, Notice};
pub(crate) use self::home::{Home, LIST_FILE};
pub use self::options::PhoneOptions;
pub use self::put::Put;
use self::put::PutRoom;
use crate::driver::{Handle, Place};
use crate::folder::At;
use crate::net::{Bounds, Directory, Meter, Settings};
use crate::relay_list::check_relays;
use crate::{Listener, Proxy, Result, SyncReport, Traffic};

/// An open phone. Clones share it, and dropping the last one closes it.
///
/// A call returns once what it did or showed is durable. Calls run in the order in which they are
/// first polled, and those that wait together share one flush. Past 1,024 waiting calls, or 16 MiB
/// of their values, a call is answered [`Busy::Overloaded`](crate::Busy::Overloaded). Dropping a
/// call's future does not take the call back.
#[derive(Clone)]
pub struct Phone {
    handle: Arc<Handle>,
    notices: Weak<events::Notices>,
    put_room: Arc<PutRoom>,
    damage: Arc<Mutex<Option<String>>>,
}

impl Phone {
    /// Opens the phone in `options.home`, or makes a new one if its vault is empty.
    pub async fn open(options: PhoneOptions) -> Result<Self> {
        let PhoneOptions { home, mut config, listener, operator, .. } = options;
        let home = std::path::absolute(&home).at(&home)?;
        check_relays(&config.relays)?;
        config.operator = operator;
        if operator.is_some() {
            config.spare_relays.clone_from(&config.relays);
        }
        let directory = Directory::new(std::mem::take(&mut config.relays), operator);
        let bound = listener.as_ref().map(Listener::address).filter(|at| !at.ip().is_unspecified());
        config.address = config.address.or(bound.map(|address| address.to_string()));
        let settings = Settings {
            runtime: tokio::runtime::Handle::current(),
            listener,
            bounds: Bounds::PHONE.with_window(config.limits.window_bytes),
            directory: Arc::new(directory),
            meter: Arc::new(Meter::new()),
            proxy: Arc::new(Mutex::new(options.proxy)),
        };
        let home = Home {
            vault: options.vault.map(|vault| AppVault::new(vault, &home)),
            folder: home,
            lock: None,
            lock_wait: options.lock_wait,
            operator,
            config,
            cache_bytes: options.cache_bytes,
            on_event: options.on_event,
            notices: Arc::default(),
            damage: Arc::default(),
        };
        let (notices, damage) = (Arc::downgrade(&home.notices), home.damage.clone());
        let clock = crate::driver::Clock::new(options.clock_offset_s)
            .after_sleep(options.simulated_sleep_s);
        let handle = Handle::start(home, settings, clock, options.online).await?;
        Ok(Self { handle: Arc::new(handle), notices, put_room: Arc::new(PutRoom::new()), damage })
    }

    /// Damage that the phone met and repaired while it opened, which failed no call. It is told once.
    pub fn take_opening_damage(&self) -> Option<String> {
        self.damage.lock().take()
    }

    /// The key by which relays and other phones know this one. A move changes it on both phones.
    pub fn key(&self) -> PeerKey {
        *self.handle.key.lock()
    }

    /// Watches the phone from now on.
    pub fn events(&self) -> Events {
        Events(self.notices.upgrade().map(|notices| notices.subscribe()))
    }

    /// Bytes and connections since the phone was opened.
    pub fn traffic(&self) -> Traffic {
        self.handle.meter.read()
    }

    /// The node's counts since its disk was last opened.
    pub async fn counters(&self) -> Result<Counters> {
        self.handle.call(None, |driver| Ok(driver.node()?.counters())).await
    }

    /// Goes online and stays so. It does not wait for any peer.
    pub async fn connect(&self) -> Result<()> {
        let switch = self.handle.switch();
        self.handle.try_set(|driver| driver.connect(switch)).await
    }

    /// Goes offline, and ends any [`Self::sync`]. Connections are cut with no goodbye when this is
    /// first polled, even if the phone is busy.
    pub async fn disconnect(&self) -> Result<()> {
        self.handle.cut();
        self.handle.set(|_| {}).await
    }

    /// One wake: goes online, does all that it can, and returns when nothing is left to do or
    /// after `at_most`. A phone that was offline is so again afterwards. It fails as soon as the
    /// disk or the vault does, unless that is damage, which it repairs.
    ///
    /// The report rests only on what peers said after this call. A relay whose link is cut with
    /// work left is dialled again while time remains.
    pub async fn sync(&self, at_most: Duration) -> Result<SyncReport> {
        self.wake(at_most, false).await
    }

    /// A [`sync`](Self::sync) that also challenges the guardians, and stays online until the answers of
    /// a quorum show that this device holds every save that was acknowledged before this call. If
    /// `at_most` passes first, the report has the shortfall `Unproven`, and later answers still move
    /// `complete_as_of` on. Only a device of a founded identity can ask.
    pub async fn sync_complete(&self, at_most: Duration) -> Result<SyncReport> {
        self.wake(at_most, true).await
    }

    async fn wake(&self, at_most: Duration, needs_proofs: bool) -> Result<SyncReport> {
        let (start, switch, traffic) = (Instant::now(), self.handle.switch(), self.traffic());
        let wait = self.handle.wait(move |driver, reply| {
            let facts_stored = driver.node()?.counters().facts_stored;
            let asked = needs_proofs.then(|| driver.node()?.ask_if_complete()).transpose()?;
            driver.allow_online(switch);
            driver.waiters.add_wake((start, at_most), asked, facts_stored, traffic, reply);
            Ok(())
        });
        wait.await
    }

    /// Waits until the phone is online and has [caught up](SyncReport::caught_up) since this call.
    /// It does not connect the phone, and has no time limit of its own.
    pub async fn wait_caught_up(&self) -> Result<()> {
        let wait = self.handle.wait(|driver, reply| {
            driver.waiters.add_catching_up(reply);
            Ok(())
        });
        wait.await
    }

    /// The relays in use.
    pub async fn relays(&self) -> Result<Vec<Contact>> {
        Ok(self.handle.directory.relays().to_vec())
    }

    /// Uses these relays until the phone is closed or a newer signed list arrives.
    pub async fn set_relays(&self, relays: Vec<Contact>) -> Result<()> {
        check_relays(&relays)?;
        self.handle.set(|driver| driver.set_relays(relays)).await
    }

    /// Has later dials go through `proxy`, or straight to the peer, as after a change of network.
    pub fn set_proxy(&self, proxy: Option<Proxy>) {
        *self.handle.proxy.lock() = proxy;
    }

    /// On a metered link, values in chunks wait. Small facts, votes and receipts still flow.
    pub async fn set_metered(&self, metered: bool) -> Result<()> {
        self.handle.set(move |driver| driver.set_metered(metered)).await
    }

    /// Makes several of the node's calls as one step, with one flush. `call` must leave the
    /// node's time, links and flushing alone, and must pass on any `Disk` error.
    pub async fn call<T: Send + 'static>(
        &self,
        call: impl FnOnce(&mut Node) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let place = self.handle.place(0)?;
        self.handle.call(Some(place), |driver| call(driver.node()?)).await
    }

    /// Like [`Self::call`], for calls that only read. A full disk does not fail them, but may run them twice.
    pub async fn call_to_read<T: Send + 'static>(
        &self,
        read: impl Fn(&mut Node) -> Result<T> + Send + Sync + 'static,
    ) -> Result<T> {
        self.read_at(self.handle.place(0)?, read).await
    }

    async fn read_at<T: Send + 'static>(
        &self,
        place: Place,
        read: impl Fn(&mut Node) -> Result<T> + Send + Sync + 'static,
    ) -> Result<T> {
        self.handle.read(place, move |node| node.check_not_frozen().and_then(|()| read(node))).await
    }

    /// Finishes the calls that wait, and returns once the home folder is free.
    pub async fn close(&self) -> Result<()> {
        self.handle.close().await
    }

    /// Ends as in a crash, without another flush, and returns once the home folder is free.
    pub async fn kill(&self) {
        self.handle.kill().await;
    }
}

/// Defines methods that run the node's call of the same name. Borrowed arguments are copied
/// for the node's thread. `by` names the method that carries them.
macro_rules! forward {
    (by $call:ident; $($(#[$doc:meta])* fn $name:ident($($argument:tt)*) -> $result:ty;)*) => {
        $(forward!(@method [$call $(#[$doc])*] $name [] [] [] [$($argument)*] $result);)*
    };
    (@method $doc:tt $name:ident [$($declared:tt)*] [$($copy:tt)*] [$($passed:tt)*]
        [$argument:ident: &$type:ty $(, $($rest:tt)*)?] $result:ty) => {
        forward!(@method $doc $name [$($declared)* $argument: &$type,]
            [$($copy)* let $argument = $argument.to_owned();] [$($passed)* &$argument,]
            [$($($rest)*)?] $result);
    };
    (@method $doc:tt $name:ident [$($declared:tt)*] $copy:tt [$($passed:tt)*]
        [$argument:ident: $type:ty $(, $($rest:tt)*)?] $result:ty) => {
        forward!(@method $doc $name [$($declared)* $argument: $type,] $copy
            [$($passed)* $argument,] [$($($rest)*)?] $result);
    };
    (@method [$call:ident $($doc:tt)*] $name:ident [$($declared:tt)*] [$($copy:tt)*] [$($passed:tt)*] []
        $result:ty) => {
        $($doc)*
        pub async fn $name(&self, $($declared)*) -> $crate::Result<$result> {
            $($copy)*
            self.$call(move |node| node.$name($($passed)*)).await
        }
    };
}
use forward;
