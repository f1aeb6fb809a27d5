//! The network as a node's thread sees it. Nothing here blocks.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use kinfold_core::limits::FRAME_BYTES_MAX;
use kinfold_core::{Cause, Contact, DialRank, LinkId, Node, PeerKey};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{sleep, sleep_until};
use tokio_util::sync::CancellationToken;

use super::body::Body;
use super::bounds::{DOUBT, ITEM_BYTES, PING};
use super::connection::Connection;
use super::host::{Host, Settings};
use super::reader::{Reader, Received};
use super::tls::{self, Credentials};
use super::{Listener, dial};
use crate::RelayList;

/// How often a dial beside a silent link looks whether that has been answered after all.
const ANSWER_POLL: Duration = Duration::from_millis(50);

/// A node's links during one period online. Dropping it cuts them all, with no goodbye.
pub struct Network {
    pub(super) host: Arc<Host>,
    /// For the ranks of its dials.
    pub luck: u8,
    post: Arc<Post>,
    listener: Option<Listener>,
    pub(super) links: HashMap<LinkId, Arc<Connection>>,
    /// Connections with new frames, which wait for the rest of the batch.
    unsent: Vec<Arc<Connection>>,
}

/// What connections tell the node's thread.
pub enum Arrival {
    /// A dial succeeded, or a peer dialled.
    Up(LinkId, PeerKey, Arc<Connection>),
    DialFailed(PeerKey, io::Error),
    /// With whether its peer was there.
    ErrandEnded(Contact, bool),
    Frame(LinkId, Body),
    /// A frame is slow to arrive, and has this many bytes so far.
    Arriving(LinkId, usize),
    Down(LinkId),
    /// A relay list, not yet checked.
    List(PeerKey, Box<RelayList>),
}

/// An arrival, which holds its share of the inbound budget until it is dropped.
pub struct Delivery {
    pub arrival: Arrival,
    /// The period online that it came from.
    period: u64,
    /// When it began to wait for the node.
    since: Instant,
    _share: Option<OwnedSemaphorePermit>,
}

/// The way from the connections to the node's thread.
struct Post {
    period: u64,
    inbound: Arc<Semaphore>,
    deliver: Box<dyn Fn(Delivery) + Send + Sync>,
}

impl Network {
    /// Cancelling `switch` cuts the network from any thread, without waiting for the node's.
    pub fn start(
        settings: &Settings,
        credentials: Credentials,
        switch: &CancellationToken,
        deliver: impl Fn(Delivery) + Send + Sync + 'static,
    ) -> Self {
        let host = Host::new(settings, credentials, switch);
        let inbound = Arc::new(Semaphore::new(settings.bounds.inbound_bytes_max));
        let post = Arc::new(Post { period: unique(), inbound, deliver: Box::new(deliver) });
        if let Some(listener) = &settings.listener {
            let post = post.clone();
            listener.add(&host, move |reader| {
                Box::pin(post.clone().carry(LinkId(unique()), reader, None))
            });
        }
        let listener = settings.listener.clone();
        let luck = getrandom::u32().map_or(u8::MAX, |it| it as u8);
        Self { host, luck, post, listener, links: HashMap::new(), unsent: Vec::new() }
    }

    /// Hands `node` what arrived, unless it is left over from an earlier period online.
    pub fn receive(&mut self, node: &mut Node, delivery: Delivery) -> kinfold_core::Result<()> {
        if delivery.period != self.post.period || self.is_cut() {
            return Ok(());
        }
        match delivery.arrival {
            Arrival::Up(link, peer, connection) => {
                self.links.insert(link, connection);
                node.link_up(link, peer);
            }
            Arrival::DialFailed(peer, error) => {
                // What else answers at a phone's address says only that the phone is away.
                match dial::fault(&error) {
                    _ if tls::is_hang_up(&error) => {
                        node.note_fault(peer, Cause::Unreachable);
                        node.dial_hung_up(peer);
                    }
                    Cause::NotARelay | Cause::AnotherKey | Cause::Busy | Cause::Unreachable
                        if !self.host.directory.lists(peer) =>
                    {
                        node.dial_failed(peer)
                    }
                    Cause::Busy => node.dial_refused(peer),
                    cause => {
                        node.note_fault(peer, cause);
                        node.dial_failed(peer);
                    }
                }
            }
            Arrival::ErrandEnded(peer, is_reached) => node.errand_ended(&peer, is_reached),
            Arrival::Frame(link, frame) if self.links.contains_key(&link) => {
                node.note_wait(delivery.since.elapsed().as_millis() as u64);
                node.handle_frame(link, &frame)?;
                let (is_confirmed, is_awaited) = (node.is_confirmed(link), node.is_awaited(link));
                self.links[&link].note(|liveness, now| {
                    liveness.note_handled(is_confirmed, now);
                    liveness.set_awaited(is_awaited);
                });
            }
            Arrival::Arriving(link, bytes) => node.note_arriving(link, bytes),
            Arrival::Down(link) if self.links.remove(&link).is_some() => node.link_down(link),
            Arrival::Down(_) | Arrival::Frame(..) | Arrival::List(..) => {}
        }
        Ok(())
    }

    /// Ends in [`Arrival::Up`] or [`Arrival::DialFailed`].
    pub fn dial(&self, peer: Contact, rank: DialRank) {
        let (host, post) = (self.host.clone(), self.post.clone());
        self.host.spawn(async move {
            match host.dial(&peer, rank).await {
                Ok(reader) => post.carry_dialled(reader, &peer).await,
                Err(error) => post.tell(Arrival::DialFailed(peer.key, error)),
            }
        });
    }

    /// Has the links that exist now show that they still work.
    pub fn begin_wake(&self) {
        self.host.wakes.notify_waiters();
    }

    /// Sends `frames` over a connection of their own, which lasts until the peer has read them all
    /// and hung up too. Ends in [`Arrival::ErrandEnded`].
    pub fn run_errand(&self, peer: Contact, frames: Vec<Vec<u8>>, rank: DialRank) {
        let (host, post) = (self.host.clone(), self.post.clone());
        self.host.spawn(async move {
            let mut is_reached = false;
            if let Ok(mut reader) = host.dial(&peer, rank).await {
                let connection = reader.connection.clone();
                is_reached = frames.into_iter().all(|frame| connection.send(frame));
                connection.close();
                let drain = async {
                    loop {
                        reader.next().await?;
                    }
                };
                let ended: io::Result<()> = connection.run(drain).await;
                tracing::debug!(?peer, ?ended, "errand ended");
            }
            post.tell(Arrival::ErrandEnded(peer, is_reached));
        });
    }

    /// Queues a frame. Returns false if that took the link down.
    pub fn send(&mut self, node: &mut Node, link: LinkId, frame: Vec<u8>) -> bool {
        let Some(connection) = self.links.get(&link) else { return true };
        if !connection.send(frame) {
            self.close(link);
            node.link_down(link);
            return false;
        }
        if !self.unsent.last().is_some_and(|last| Arc::ptr_eq(last, connection)) {
            self.unsent.push(connection.clone());
        }
        true
    }

    pub fn close(&mut self, link: LinkId) {
        self.give_up(link).inspect(|connection| connection.close());
    }

    pub fn cut_link(&mut self, link: LinkId) {
        self.give_up(link).inspect(|connection| connection.cut());
    }

    /// A link that is stuck takes long to end, and the node dials again at once.
    fn give_up(&mut self, link: LinkId) -> Option<Arc<Connection>> {
        self.links.remove(&link).inspect(|connection| connection.shun_way())
    }

    /// Lets the queued frames go, in as few writes as they fit in.
    pub fn release(&mut self) {
        self.unsent.drain(..).for_each(|connection| connection.release());
    }

    pub fn is_cut(&self) -> bool {
        self.host.is_cut()
    }

    /// Whether all frames have left.
    pub fn is_idle(&self) -> bool {
        self.host.outbound_bytes.load(Relaxed) == 0
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        if let Some(listener) = &self.listener {
            listener.remove(&self.host);
        }
        self.host.cut();
    }
}

impl Post {
    /// Runs a connection that was dialled, and then each that takes its place.
    async fn carry_dialled(self: Arc<Self>, mut reader: Reader, peer: &Contact) {
        let mut replaced = None;
        loop {
            let (link, connection, rank) =
                (LinkId(unique()), reader.connection.clone(), reader.rank);
            reader = tokio::select! {
                biased;
                () = self.clone().carry(link, reader, replaced) => return,
                successor = successor(&connection, peer, rank) => successor,
            };
            replaced = Some(link);
        }
    }

    /// Runs a connection as a link of the node. The link that it `replaces` goes down only once this
    /// one is up, so that the node does not dial again.
    async fn carry(self: Arc<Self>, link: LinkId, mut reader: Reader, replaces: Option<LinkId>) {
        let (peer, connection) = (reader.peer, reader.connection.clone());
        let read = async {
            self.admit(Arrival::Up(link, peer, connection.clone()), 0).await;
            replaces.into_iter().for_each(|old| self.tell(Arrival::Down(old)));
            loop {
                let (bytes, arrival) = match reader.next().await? {
                    Received::Frame(frame) => (frame.len(), Arrival::Frame(link, frame)),
                    // Nobody wants the rest, and it would take a slow path from the other links.
                    Received::Arriving(_) if connection.is_closing() => return Ok(()),
                    Received::Arriving(bytes) => (0, Arrival::Arriving(link, bytes)),
                    Received::List(list) => {
                        (list.relays.len() * ITEM_BYTES, Arrival::List(peer, list))
                    }
                };
                self.admit(arrival, bytes).await;
            }
        };
        let ended: io::Result<()> = connection.run(read).await;
        tracing::debug!(?peer, ?ended, "connection ended");
        connection.shun_way();
        self.tell(Arrival::Down(link));
    }

    /// Waits in turn for room for `bytes` in the node's queue. This is what slows a fast peer.
    async fn admit(&self, arrival: Arrival, bytes: usize) {
        let (since, bytes) = (Instant::now(), (bytes + ITEM_BYTES).min(FRAME_BYTES_MAX) as u32);
        let _share = self.inbound.clone().acquire_many_owned(bytes).await.ok();
        (self.deliver)(Delivery { arrival, period: self.period, since, _share });
    }

    /// Tells the node at once. Only for arrivals that its own links and dials bound in number.
    fn tell(&self, arrival: Arrival) {
        (self.deliver)(Delivery {
            arrival,
            period: self.period,
            since: Instant::now(),
            _share: None,
        });
    }
}

/// Links die with no reset when the network changes, or a site falls silent. A phone cannot wait for them to
/// time out, and must not cut one that is only slow. So it replaces a link that stays silent while a new dial gets through.
async fn successor(connection: &Connection, peer: &Contact, rank: DialRank) -> Reader {
    loop {
        tokio::select! {
            () = silence_in_a_wake(connection) => {}
            () = connection.doubts.notified() => connection.shun_way(),
        }
        let Some(heard) = connection.silent_since() else { continue };
        let is_needed = || connection.silent_since() == Some(heard) && !connection.is_closing();
        // A relay that has only stalled must not cost the others a handshake for each of its phones.
        let answer = async {
            while is_needed() {
                sleep(ANSWER_POLL).await;
            }
        };
        let dialled = tokio::select! {
            dialled = connection.host.dial(peer, rank) => dialled.ok(),
            () = answer => None,
        };
        if let Some(successor) = dialled.filter(|_| is_needed()) {
            let patience = connection.patience();
            successor.connection.note(|liveness, _| liveness.doubt_after(patience));
            return successor;
        }
    }
}

/// Returns once a link that is older than a wake has given it no answer.
async fn silence_in_a_wake(connection: &Connection) {
    loop {
        connection.host.wakes.notified().await;
        let began = tokio::time::Instant::now();
        let silent_since = || connection.silent_since().filter(|heard| *heard < began);
        sleep(DOUBT).await;
        let Some(heard) = silent_since() else { continue };
        // A peer that is at work says so only this often.
        sleep_until(heard + PING + DOUBT).await;
        if silent_since().is_some() {
            return;
        }
    }
}

/// A number that this process has not used before.
fn unique() -> u64 {
    static NEXT: AtomicU64 = AtomicU64::new(1);
    NEXT.fetch_add(1, Relaxed)
}
