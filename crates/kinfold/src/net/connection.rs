//! One connection's links, and the bytes that wait for its socket.
//!
//! It exists before its socket does, so links open and frames queue during the handshake.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use kinfold_core::{LinkId, PeerKey};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::bounds::{QUEUE_BYTES_FULL, SMALL_BYTES};
use super::host::{Arrival, Host};
use super::record::{Header, Kind};

/// Which side opened a connection, and what for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Side {
    Accepted,
    /// By a phone. It ends with its last link.
    Dialled,
    /// By a gateway, to another relay. It stays.
    Trunk,
}

/// Where a link's frames go when they are read.
#[derive(Clone)]
pub enum Route {
    Node(LinkId),
    /// On a gateway: out by another connection.
    Onward(End),
}

/// One link of one connection.
#[derive(Clone)]
pub struct End {
    pub connection: Arc<Connection>,
    pub number: u64,
}

pub struct Connection {
    pub host: Arc<Host>,
    pub side: Side,
    state: Mutex<State>,
    /// Wakes the writer.
    pub writable: Notify,
    room: Notify,
}

#[derive(Default)]
struct State {
    links: BTreeMap<u64, Link>,
    /// The number of the last link opened.
    opened: u64,
    /// Links sent onward that have had no frame back yet.
    unanswered: BTreeSet<u64>,
    /// Encoded records. A small one shares a chunk with the next, and so a write.
    chunks: VecDeque<Vec<u8>>,
    /// The bytes of those chunks and of the one being written.
    queued_bytes: usize,
    /// On a phone: what its relay has said of the load.
    pace: Pace,
    /// What is queued waits for nothing more.
    leaving: bool,
    /// It takes no more links or records.
    closed: bool,
}

struct Link {
    route: Route,
    /// The bytes of large frames that have come since an answer was hurried.
    bulk_bytes: usize,
}

/// What a relay has told a phone of the load.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Pace {
    #[default]
    Prompt,
    /// The connection waits at the gate.
    Held,
    /// This relay asks it to gather for this long.
    Gathers(PeerKey, Duration),
}

/// What the writer does next.
pub enum Step {
    Write(Vec<u8>),
    /// More answers are about to come.
    Linger,
    /// It has written too lately.
    Gather,
    Wait,
    Finish,
}

impl End {
    /// Queues a frame without waking the writer. Returns false if the link is gone, or if the
    /// peer has left too much unread, in which case the caller closes the link.
    #[must_use]
    pub fn send(&self, frame: &[u8]) -> bool {
        let Connection { host, state, .. } = &*self.connection;
        let mut state = state.lock();
        let has_room = !state.exceeds(host, host.bounds.outbound_bytes_max, frame.len());
        let Some(link) = state.links.get_mut(&self.number).filter(|_| has_room) else {
            return false;
        };
        // It reopens the sender's window, and one packet is little beside so many bytes.
        if link.bulk_bytes >= QUEUE_BYTES_FULL {
            link.bulk_bytes = 0;
            state.leaving = true;
        }
        state.unanswered.remove(&self.number);
        state.push(host, Kind::Frame, self.number, frame);
        true
    }

    /// Lets what is queued leave without gathering, once the writer is woken.
    pub fn hurry(&self) {
        self.connection.state.lock().leaving = true;
    }

    /// Whether a gateway that is behind stands between this end and `peer`.
    pub fn is_delayed(&self, peer: PeerKey) -> bool {
        match self.connection.pace() {
            Pace::Prompt => false,
            Pace::Held => true,
            Pace::Gathers(gateway, _) => gateway != peer,
        }
    }

    /// Ends the link after its frames, and tells the peer with `kind`.
    pub fn close(&self, kind: Kind) {
        if self.connection.forget(self.number).is_some() {
            self.connection.push(kind, self.number, &[]);
        }
    }
}

impl Connection {
    pub fn new(host: &Arc<Host>, side: Side) -> Arc<Self> {
        Arc::new(Self {
            host: host.clone(),
            side,
            state: Mutex::default(),
            writable: Notify::new(),
            room: Notify::new(),
        })
    }

    /// Opens a link from the side that dialled, without waking the writer. Fails once closed.
    pub fn open(self: &Arc<Self>, kind: Kind, body: &[u8], route: Route) -> Option<End> {
        let mut state = self.state.lock();
        if state.closed {
            return None;
        }
        state.opened += 1;
        let number = state.opened;
        state.links.insert(number, Link { route, bulk_bytes: 0 });
        state.push(&self.host, kind, number, body);
        Some(End { connection: self.clone(), number })
    }

    /// Takes a link that the peer opened, unless its number was used before.
    pub fn accept(self: &Arc<Self>, number: u64, link: LinkId) -> Option<End> {
        let mut state = self.state.lock();
        if number <= state.opened {
            return None;
        }
        state.opened = number;
        state.links.insert(number, Link { route: Route::Node(link), bulk_bytes: 0 });
        Some(End { connection: self.clone(), number })
    }

    /// Sends an accepted link's frames out by `onward` instead, unless the link has ended.
    pub fn divert(&self, number: u64, onward: End) {
        let mut state = self.state.lock();
        if let Some(link) = state.links.get_mut(&number) {
            link.route = Route::Onward(onward);
            state.unanswered.insert(number);
        }
    }

    pub fn has_link(&self, number: u64) -> bool {
        self.state.lock().links.contains_key(&number)
    }

    /// Notes a frame of this size that came by link `number`, and says where it goes.
    pub fn arrive(&self, number: u64, bytes: usize) -> Option<Route> {
        let mut state = self.state.lock();
        if state.pace == Pace::Held {
            state.pace = Pace::Prompt;
        }
        let link = state.links.get_mut(&number)?;
        if bytes > SMALL_BYTES {
            link.bulk_bytes += bytes;
        }
        Some(link.route.clone())
    }

    pub fn links(&self) -> usize {
        self.state.lock().links.len()
    }

    /// Takes no more links, and returns those of the node without telling it.
    pub fn abandon(&self) -> Vec<LinkId> {
        let mut state = self.state.lock();
        let links = state.node_links();
        state.closed = true;
        state.links.clear();
        links
    }

    pub fn node_links(&self) -> Vec<LinkId> {
        self.state.lock().node_links()
    }

    /// Whether the peer has left so much unread that it may not ask for more answers. Frames alone
    /// never get that far: only pings, closings and lists, which are not refused.
    pub fn is_clogged(&self) -> bool {
        let bytes_max = 2 * self.host.bounds.outbound_bytes_max;
        self.state.lock().exceeds(&self.host, bytes_max, 0)
    }

    /// Queues a record and wakes the writer.
    pub fn push(&self, kind: Kind, number: u64, body: &[u8]) {
        self.queue(kind, number, body);
        self.writable.notify_one();
    }

    /// Queues a record, to leave with the next.
    pub fn queue(&self, kind: Kind, number: u64, body: &[u8]) {
        self.state.lock().push(&self.host, kind, number, body);
    }

    /// Sends an echo, or sends it back. It is not gathered, or it would time the gathering too.
    pub fn echo(&self, number: u64) {
        let mut state = self.state.lock();
        state.push(&self.host, Kind::Ping, number, &[]);
        state.leaving = true;
        self.writable.notify_one();
    }

    /// The peer ended a link with `kind`.
    pub fn closed_by_peer(&self, number: u64, kind: Kind) {
        if let Some(route) = self.forget(number) {
            self.pass_on(route, kind);
            self.writable.notify_one();
        }
    }

    /// Waits until a trunk can take more.
    pub async fn room(&self) {
        loop {
            let freed = self.room.notified();
            if self.state.lock().queued_bytes < QUEUE_BYTES_FULL {
                return;
            }
            freed.await;
        }
    }

    pub fn next_step(&self, gathers: bool) -> Step {
        let mut state = self.state.lock();
        if !state.unanswered.is_empty() && (1..SMALL_BYTES).contains(&state.queued_bytes) {
            Step::Linger
        } else if gathers && !state.leaving && (1..QUEUE_BYTES_FULL).contains(&state.queued_bytes) {
            Step::Gather
        } else if let Some(chunk) = state.chunks.pop_front() {
            state.leaving = !state.chunks.is_empty();
            Step::Write(chunk)
        } else if self.side == Side::Dialled && state.opened > 0 && state.links.is_empty() {
            state.closed = true;
            Step::Finish
        } else {
            Step::Wait
        }
    }

    /// The least time between two writes, while there is little to send.
    pub fn gather(&self) -> Duration {
        if let Pace::Gathers(_, asked) = self.pace() { asked } else { self.host.echoes.gather() }
    }

    pub fn set_pace(&self, pace: Pace) {
        self.state.lock().pace = pace;
    }

    pub fn stop_lingering(&self) {
        self.state.lock().unanswered.clear();
    }

    /// The socket took a chunk of this size.
    pub fn wrote(&self, bytes: usize) {
        let mut state = self.state.lock();
        state.queued_bytes -= bytes;
        self.host.outbound_bytes.fetch_sub(bytes, Relaxed);
        if self.side == Side::Trunk && state.queued_bytes < QUEUE_BYTES_FULL {
            self.room.notify_waiters();
        }
    }

    /// Ends the connection and all its links when the guard is dropped, however its task ends.
    pub fn guard(self: &Arc<Self>) -> Guard {
        Guard(self.clone())
    }

    fn pace(&self) -> Pace {
        self.state.lock().pace
    }

    fn forget(&self, number: u64) -> Option<Route> {
        let mut state = self.state.lock();
        state.unanswered.remove(&number);
        state.links.remove(&number).map(|link| link.route)
    }

    fn pass_on(&self, route: Route, kind: Kind) {
        match route {
            Route::Onward(end) => end.close(kind),
            Route::Node(link) if kind == Kind::Unroutable => {
                self.host.tell(Arrival::Unroutable(link))
            }
            Route::Node(link) => self.host.tell(Arrival::Down(link)),
        }
    }
}

/// See [`Connection::guard`].
pub struct Guard(Arc<Connection>);

impl Drop for Guard {
    fn drop(&mut self) {
        let connection = &self.0;
        let closed = State { closed: true, ..State::default() };
        let state = std::mem::replace(&mut *connection.state.lock(), closed);
        connection.host.outbound_bytes.fetch_sub(state.queued_bytes, Relaxed);
        connection.room.notify_waiters();
        for link in state.links.into_values() {
            connection.pass_on(link.route, Kind::Close);
        }
    }
}

impl State {
    fn node_links(&self) -> Vec<LinkId> {
        let link = |it: &Link| if let Route::Node(link) = it.route { Some(link) } else { None };
        self.links.values().filter_map(link).collect()
    }

    /// Whether `more` bytes would take this connection past its share of `bytes_max`.
    fn exceeds(&self, host: &Host, bytes_max: usize, more: usize) -> bool {
        let bytes = self.queued_bytes + more;
        let spent = bytes > bytes_max / 4 || host.outbound_bytes.load(Relaxed) > bytes_max;
        spent && bytes > SMALL_BYTES
    }

    fn push(&mut self, host: &Host, kind: Kind, number: u64, body: &[u8]) {
        if self.closed {
            return;
        }
        let mut chunk =
            self.chunks.pop_back_if(|last| last.len() < SMALL_BYTES).unwrap_or_default();
        chunk.reserve(Header::BYTES_MAX + body.len());
        let before = chunk.len();
        Header { kind, number, bytes: body.len() }.write(&mut chunk);
        chunk.extend_from_slice(body);
        self.queued_bytes += chunk.len() - before;
        host.outbound_bytes.fetch_add(chunk.len() - before, Relaxed);
        self.chunks.push_back(chunk);
    }
}
