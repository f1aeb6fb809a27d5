//! The thread that owns a phone's node.
//!
//! A node blocks on its disk, so it gets a thread of its own and never holds up tokio's workers.
//! The thread takes every call and frame that waits, flushes once, and only then answers: that is
//! the group commit.

mod clock;
mod handle;
mod inbox;
mod live;
mod threads;
mod waiters;

use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use kinfold_core::{Busy, Contact, DiskError, Hash, Node, PeerKey, Time};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

pub use self::clock::Clock;
pub use self::handle::{Handle, Place};
use self::inbox::Inbox;
use self::live::Live;
pub use self::waiters::SyncReport;
use self::waiters::Waiters;
use crate::net::{Arrival, Delivery, Listener, Network, Settings};
use crate::phone::Home;
use crate::{Error, RelayList, Result, files};

/// A batch takes no more work once it has run this long, so that its first caller gets an answer.
const BATCH_FULL: Duration = Duration::from_millis(20);
/// How often a phone that has turned a large value away looks whether its disk has room again.
const ROOM_POLL: Duration = Duration::from_secs(2);
/// The wait before reopening a node doubles from here with each failure in a row.
pub const REOPEN_MIN: Duration = Duration::from_millis(20);
/// It grows no further, and a node that lives this long starts again from the shortest.
pub const REOPEN_MAX: Duration = Duration::from_secs(5);

/// The arguments of one opening.
pub struct Start {
    pub relays: Vec<Contact>,
    pub is_list_signed: bool,
    pub seed: [u8; 32],
    pub now: Time,
    pub repair: bool,
}

enum Input {
    Call(Job),
    Network(Delivery),
    /// Commit and end. With `killed` set, only end.
    Stop,
}

/// Runs a call, and returns what sends its answer once it is known whether the flush worked.
type Job = Box<dyn FnOnce(&mut Driver) -> Answer + Send>;
type Answer = Box<dyn FnOnce(Option<&DiskError>)>;

/// The thread's state. Calls get it for their turn.
pub struct Driver {
    /// The key of the node that was opened last.
    key: Arc<Mutex<PeerKey>>,
    pub home: Home,
    settings: Settings,
    inbox: Inbox,
    clock: Clock,
    node: std::result::Result<Live, Down>,
    /// How many times a node was opened.
    pub openings: u64,
    /// How many times the app has suspended the phone.
    pub suspensions: u64,
    backoff: Duration,
    answers: Vec<Answer>,
    pub waiters: Waiters,
    /// The app wants to stay online.
    connected: bool,
    /// Cancelled the moment that the app disconnects.
    switch: CancellationToken,
    metered: bool,
}

/// Why no node is open.
enum Down {
    Failed {
        error: DiskError,
        retry: Instant,
    },
    /// With the digest of what the node had stored, if it closed cleanly.
    Suspended(Option<Hash>),
}

impl Driver {
    /// The node, or why it is down or frozen.
    pub fn node(&mut self) -> Result<&mut Node> {
        let node = self.node_amid_move()?;
        node.check_not_frozen().map(|()| node)
    }

    /// The node, also while it waits for the next step of a move.
    pub fn node_amid_move(&mut self) -> Result<&mut Node> {
        match &mut self.node {
            Ok(live) => Ok(&mut live.node),
            Err(Down::Failed { error, .. }) => Err(error.clone().into()),
            Err(Down::Suspended(_)) => Err(Error::Busy(Busy::Suspended)),
        }
    }

    /// Runs `read` in a batch of its own, as on a full disk. If that disk fails the node even so, for what it
    /// writes while it is online, `read` runs on one that is opened at once and is not online yet.
    fn read_alone<T>(&mut self, read: impl Fn(&mut Node) -> Result<T>) -> Result<T> {
        self.flush();
        match self.read_on_full_disk(&read) {
            Err(Error::Disk(DiskError::Full)) => {
                self.open_afresh("the disk is full");
                self.read_on_full_disk(&read)
            }
            result => result,
        }
    }

    fn read_on_full_disk<T>(&mut self, read: &impl Fn(&mut Node) -> Result<T>) -> Result<T> {
        let node = self.node_amid_move()?;
        node.set_free_bytes(Some(0));
        let result = read(node).inspect_err(|error| self.check(error));
        self.commit();
        let free_bytes = self.home.free_bytes();
        self.node_amid_move()?.set_free_bytes(free_bytes);
        result
    }

    /// Makes a save for each of `items`, or else none. No save can be taken back, so if a later one is refused
    /// the node goes without a flush, as in a crash, and is opened again.
    pub fn save_all<I, T>(
        &mut self,
        items: &[I],
        save: impl Fn(&mut Node, &I) -> Result<T>,
    ) -> Result<Vec<T>> {
        if items.len() > 1 {
            self.flush();
        }
        let (node, mut saves) = (self.node()?, Vec::new());
        match items.iter().try_for_each(|item| save(node, item).map(|it| saves.push(it))) {
            Ok(()) => Ok(saves),
            Err(error) if saves.is_empty() || matches!(error, Error::Disk(_)) => Err(error),
            Err(error) => {
                self.open_afresh("saves were taken back");
                Err(error)
            }
        }
    }

    /// Closes the node, and lets go of the home even if that fails.
    pub fn suspend(&mut self) -> Result<()> {
        self.flush();
        self.suspensions += 1;
        let closed = match std::mem::replace(&mut self.node, Err(Down::Suspended(None))) {
            Ok(live) => live.close_with_digest(),
            Err(Down::Suspended(digest)) => Ok(digest),
            Err(Down::Failed { .. }) => Ok(None),
        };
        self.let_go();
        closed.map(|digest| self.node = Err(Down::Suspended(digest)))
    }

    /// Tries once to open a suspended node.
    pub fn resume(&mut self) -> Result<()> {
        let Err(Down::Suspended(_)) = self.node else { return Ok(()) };
        self.home.relock()?;
        let listens = self.settings.listener.iter().try_for_each(Listener::resume);
        listens.and_then(|()| self.reopen(false)).inspect_err(|_| self.let_go())
    }

    /// Frees all that another process needs to open the phone.
    fn let_go(&mut self) {
        self.settings.listener.iter().for_each(Listener::suspend);
        self.home.unlock();
    }

    /// Keeps the node online until `switch` is cancelled, also through a repair.
    pub fn connect(&mut self, switch: CancellationToken) -> Result<()> {
        if let Err(Down::Suspended(_)) = self.node {
            return Err(Error::Busy(Busy::Suspended));
        }
        self.allow_online(switch);
        self.connected = true;
        Ok(())
    }

    /// Lets the node be online until `switch` is cancelled.
    pub fn allow_online(&mut self, switch: CancellationToken) {
        self.update_online();
        self.switch = switch;
    }

    pub fn set_metered(&mut self, metered: bool) {
        self.metered = metered;
        self.node.iter_mut().for_each(|live| live.node.set_metered(metered));
    }

    pub fn set_relays(&mut self, relays: Vec<Contact>) {
        self.settings.directory.set_relays(relays);
        self.relays_changed();
    }

    /// Opens the node again at once if a move has replaced its vault. It has committed all before.
    pub fn reopen_if_spent(&mut self) {
        if self.node.as_ref().is_ok_and(|live| live.node.is_spent()) {
            self.open_afresh("a move has replaced the vault");
        }
    }

    /// Drops the node with all that it has not flushed, and opens it again at once.
    fn open_afresh(&mut self, why: &str) {
        let error = DiskError::Failed(why.into());
        self.node = Err(Down::Failed { error, retry: Instant::now() });
        self.reopen_if_due();
    }

    /// Puts the signed list of relays among what a move carries.
    pub fn pack_list(&mut self) -> Result<()> {
        match self.settings.directory.newer_than(0) {
            Some((_, list)) => self.node_amid_move()?.pack(&list),
            None => Ok(()),
        }
    }

    /// Takes `list` if it is newer and the operator signed it.
    fn adopt(&mut self, list: &RelayList) {
        if self.settings.directory.adopt(list) {
            tracing::info!(version = list.version, relays = list.relays.len(), "new relay list");
            self.home.keep_list(list);
            self.relays_changed();
        }
    }

    fn relays_changed(&mut self) {
        if let Ok(live) = &mut self.node {
            let relays = self.settings.directory.relays().to_vec();
            match self.settings.directory.is_signed() {
                true => live.node.set_signed_relays(relays),
                false => live.node.set_relays(relays),
            }
        }
    }

    fn run(mut self, inputs: &Receiver<Input>, killed: &CancellationToken) -> Result<()> {
        let mut stopping = false;
        loop {
            self.flush();
            if stopping {
                return match self.node {
                    Ok(live) => live.close(),
                    Err(Down::Failed { error, .. }) => Err(error.into()),
                    Err(Down::Suspended(_)) => Ok(()),
                };
            }
            let mut next = inbox::next(inputs, self.deadline());
            self.reopen_if_due();
            let start = Instant::now();
            if let Ok(live) = &mut self.node {
                live.node.set_time(self.clock.now());
                if live.node.awaits_room() {
                    live.node.set_free_bytes(self.home.free_bytes());
                }
            }
            while let Some(input) = next.take().filter(|_| !killed.is_cancelled()) {
                match input {
                    Input::Call(job) => {
                        let answer = job(&mut self);
                        self.answers.push(answer);
                    }
                    Input::Network(delivery) => self.receive(delivery),
                    Input::Stop => stopping = true,
                }
                if !stopping && start.elapsed() < BATCH_FULL {
                    next = inputs.try_recv().ok();
                }
            }
            if killed.is_cancelled() {
                return Ok(());
            }
        }
    }

    fn receive(&mut self, delivery: Delivery) {
        self.waiters.recheck();
        if let Arrival::List(peer, list) = &delivery.arrival {
            self.adopt(list);
            if let (None, Ok(live)) = (self.settings.directory.version(), &mut self.node) {
                live.node.hear_of_relays(*peer, list.relays.clone());
            }
        } else if let Ok(Live { node, network: Some(network), .. }) = &mut self.node {
            node.set_free_bytes(self.home.free_bytes());
            network.receive(node, delivery).unwrap_or_else(|error| self.check(&error));
        }
    }

    /// Goes online or offline as the app wants, and commits.
    fn flush(&mut self) {
        self.update_online();
        self.commit();
    }

    /// Makes the batch durable, then lets out its answers, events and frames, in that order.
    fn commit(&mut self) {
        while let Ok(live) = &mut self.node {
            // Showing an acknowledgement binds the vault, so ask now and share the receipt's flush.
            let settled = self.waiters.settle(&mut live.node, &mut self.answers);
            let outputs = match settled.map_err(Into::into).and_then(|()| live.node.flush()) {
                Ok(outputs) => outputs,
                Err(Error::Disk(error)) => return self.fail(error),
                Err(error) => return self.fail(DiskError::Failed(error.to_string())),
            };
            self.answers.drain(..).for_each(|answer| answer(None));
            let more = live.dispatch(outputs, &mut self.home, &mut self.waiters);
            if !more {
                live.network.iter_mut().for_each(Network::release);
            }
            if !more && !self.waiters.is_stale() {
                break;
            }
        }
        self.answers.drain(..).for_each(|answer| answer(None));
        let ended = self.waiters.end_wakes(self.node.as_ref().ok(), &self.settings.meter);
        // Whoever gets a report finds the phone offline, with all that it fetched on disk.
        if !ended.is_empty() {
            let was_up = self.node.is_ok();
            self.flush();
            let failure = match &self.node {
                Err(Down::Failed { error, .. }) if was_up => Some(error),
                _ => None,
            };
            ended.into_iter().for_each(|answer| answer(failure));
        }
    }

    fn update_online(&mut self) {
        if self.switch.is_cancelled() {
            self.connected = false;
            self.answers
                .extend(self.waiters.cut_wakes(self.node.as_ref().ok(), &self.settings.meter));
        }
        let Ok(live) = &mut self.node else { return };
        let syncing = self.waiters.is_syncing();
        live.set_hurry(syncing);
        let online = self.connected || syncing;
        if live.network.take_if(|network| !online || network.is_cut()).is_some() {
            live.node.set_online(false);
        }
        if online && live.network.is_none() {
            let inbox = self.inbox.clone();
            let deliver = move |delivery| inbox.send(Input::Network(delivery));
            let credentials = live.credentials.clone();
            live.network = Some(Network::start(&self.settings, credentials, &self.switch, deliver));
            if self.home.take_full_disk() {
                live.node.note_full_disk();
            }
            live.node.set_online(true);
        }
    }

    fn deadline(&self) -> Option<Instant> {
        let node = match &self.node {
            Ok(live) => live.node.next_timer().and_then(|at_ms| self.clock.instant(at_ms)),
            Err(Down::Failed { retry, .. }) => Some(*retry),
            Err(Down::Suspended(_)) => None,
        };
        let awaits_room =
            self.node.as_ref().is_ok_and(|it| it.network.is_some() && it.node.awaits_room());
        let poll = awaits_room.then(|| Instant::now() + ROOM_POLL);
        node.into_iter().chain(poll).chain(self.waiters.deadline()).min()
    }

    /// Drops the node if `error` says that its disk failed.
    fn check(&mut self, error: &Error) {
        if let Error::Disk(error) = error
            && self.node.is_ok()
        {
            self.fail(error.clone());
        }
    }

    /// A failed sync is never retried (R13): the node goes, with its links and its batch.
    fn fail(&mut self, error: DiskError) {
        if self.node.as_ref().is_ok_and(|live| live.opened.elapsed() > REOPEN_MAX) {
            self.backoff = Duration::ZERO;
        }
        if error == DiskError::Full {
            self.home.note_full_disk();
        }
        tracing::error!(%error, retry_ms = self.backoff.as_millis(), "reopening the disk");
        self.node =
            Err(Down::Failed { error: error.clone(), retry: Instant::now() + self.backoff });
        self.backoff = (self.backoff * 2).clamp(REOPEN_MIN, REOPEN_MAX);
        // A wake that went on would fetch the same facts again and again, and never say why.
        if !is_repairable(&error) {
            self.answers.extend(self.waiters.cut_wakes(None, &self.settings.meter));
        }
        self.answers.drain(..).for_each(|answer| answer(Some(&error)));
    }

    fn reopen_if_due(&mut self) {
        let Err(Down::Failed { error, retry }) = &self.node else { return };
        if Instant::now() < *retry {
            return;
        }
        match self.reopen(is_repairable(error)) {
            Ok(()) => {}
            Err(Error::Disk(error)) => self.fail(error),
            Err(error) => self.fail(DiskError::Failed(error.to_string())),
        }
    }

    fn reopen(&mut self, repair: bool) -> Result<()> {
        let mut live = open(&mut self.home, &self.settings, &self.clock, repair)?;
        live.node.set_metered(self.metered);
        *self.key.lock() = live.credentials.key;
        if !matches!(self.node, Err(Down::Suspended(Some(it))) if live.node.stored_digest() == Some(it))
        {
            self.home.missed();
        }
        self.node = Ok(live);
        self.openings += 1;
        self.waiters.recheck();
        Ok(())
    }
}

/// Opens a node, and repairs its store if that turns out to be damaged.
fn open(home: &mut Home, settings: &Settings, clock: &Clock, repair: bool) -> Result<Live> {
    if let Some(list) = home.kept_list()? {
        settings.directory.adopt(&list);
    }
    let (relays, is_list_signed) =
        (settings.directory.relays().to_vec(), settings.directory.is_signed());
    match home.open(Start {
        relays,
        is_list_signed,
        seed: files::entropy()?,
        now: clock.now(),
        repair,
    }) {
        Ok((mut node, credentials)) => {
            // A list that cannot be read is no error: relays hand it over again.
            if let Ok(Some(Ok(list))) =
                node.unpack().map(|it| it.map(|it| postcard::from_bytes(&it)))
                && settings.directory.adopt(&list)
            {
                home.keep_list(&list);
                node.set_signed_relays(settings.directory.relays().to_vec());
            }
            node.set_free_bytes(home.free_bytes());
            Ok(Live::new(node, credentials))
        }
        Err(Error::Disk(damage)) if is_repairable(&damage) && !repair => {
            tracing::warn!(%damage, "repairing the store");
            *home.damage.lock() = Some(damage.to_string());
            open(home, settings, clock, true)
        }
        Err(error) => Err(error),
    }
}

/// Whether the phone stays open after `error`, with its settings and its reads.
fn is_outlasted(error: &DiskError) -> bool {
    is_repairable(error) || *error == DiskError::Full
}

/// Whether the node's next opening mends `error`.
fn is_repairable(error: &DiskError) -> bool {
    matches!(error, DiskError::Damaged(_))
}
