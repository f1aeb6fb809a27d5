//! The sending side of a connection, and its clock.
//!
//! Whoever has a frame writes it to the socket, on its own thread. The connection's task takes over
//! only what the socket does not take at once.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncWrite, WriteHalf};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

use super::bounds::{PING, PROBE_OF_RELAYS, SILENCE, SMALL_BYTES, UNREAD};
use super::host::Host;
use super::liveness::{Duty, Liveness, Side};
use super::record::{Header, Kind};
use super::tls::Socket;
use super::ways::Way;

/// Headers and bodies that go to the socket in one write.
const SLICES_MAX: usize = 32;

pub struct Connection {
    pub host: Arc<Host>,
    /// How it was dialled, until that is [held against](Self::shun_way) the way.
    pub(super) way: Mutex<Option<Way>>,
    /// Rings when its peer is [doubted](Duty::Doubt).
    pub(super) doubts: Notify,
    state: Mutex<State>,
}

struct State {
    /// `None` once the connection has ended.
    socket: Option<WriteHalf<Box<Socket>>>,
    /// Headers and bodies, and how much of the first has been written.
    queue: VecDeque<Vec<u8>>,
    offset: usize,
    /// What is in the queue or in TLS's buffer, and the second part alone.
    queued_bytes: usize,
    unflushed_bytes: usize,
    /// Whether the queue holds more than pings.
    is_news: bool,
    /// Since when the socket has taken nothing.
    blocked: Option<Instant>,
    /// Since when the connection is to end after its queue.
    closing: Option<Instant>,
    failure: Option<io::Error>,
    liveness: Liveness,
    /// The task that [tends](Connection::tend) it, and when that will next look by itself.
    task: Option<(Waker, Instant)>,
    /// Whoever waits for [room](Connection::room).
    writer: Option<Waker>,
}

impl Connection {
    pub(super) fn new(host: &Arc<Host>, side: Side, socket: WriteHalf<Box<Socket>>) -> Arc<Self> {
        let state = State {
            socket: Some(socket),
            queue: VecDeque::new(),
            offset: 0,
            queued_bytes: 0,
            unflushed_bytes: 0,
            is_news: false,
            blocked: None,
            closing: None,
            failure: None,
            liveness: Liveness::new(side, Instant::now()),
            task: None,
            writer: None,
        };
        let (way, doubts) = Default::default();
        Arc::new(Self { host: host.clone(), way, doubts, state: Mutex::new(state) })
    }

    /// Queues a frame until the next [`release`](Self::release). Returns false if the connection
    /// has ended, or if the peer has left too much unread, in which case the caller closes it.
    #[must_use]
    pub fn send(&self, frame: Vec<u8>) -> bool {
        let mut state = self.state.lock();
        let (bytes, bytes_max) =
            (state.queued_bytes + frame.len(), self.host.bounds.outbound_bytes_max);
        let is_spent = bytes > bytes_max / 4 || self.host.outbound_bytes.load(Relaxed) > bytes_max;
        (bytes <= SMALL_BYTES || !is_spent) && state.push(&self.host, Kind::Frame, frame)
    }

    /// Sends a frame that no bound refuses. Whoever has many waits for [`room`](Self::room) before each.
    pub fn send_now(&self, frame: Vec<u8>) {
        self.push(Kind::Frame, frame);
        self.release();
    }

    /// Waits until the socket has taken nearly all that was sent.
    pub async fn room(&self) {
        self.drained_to(SMALL_BYTES).await
    }

    /// Waits until it has taken all. What is still queued is lost when the connection's work ends.
    pub async fn flushed(&self) {
        self.drained_to(0).await
    }

    async fn drained_to(&self, bytes_max: usize) {
        poll_fn(|context| {
            let mut state = self.state.lock();
            if state.queued_bytes <= bytes_max {
                return Poll::Ready(());
            }
            state.writer = Some(context.waker().clone());
            Poll::Pending
        })
        .await
    }

    /// Has this side probe as often as a service's relays do. Only the connection's own task calls this.
    pub fn watch_closely(&self) {
        self.note(|liveness, _| liveness.probe_after(PROBE_OF_RELAYS));
    }

    /// For how long a closely watched peer has been silent, if that is longer than a live one ever is.
    pub fn overdue(&self) -> Option<Duration> {
        Some(self.silent_since()?.elapsed()).filter(|it| *it > PING + 2 * PROBE_OF_RELAYS)
    }

    /// Lets what is queued leave. A large queue is left to the task, which has a thread to spare.
    pub fn release(&self) {
        let mut state = self.state.lock();
        let Some((task, due)) = state.task.take() else { return };
        if state.queued_bytes <= SMALL_BYTES {
            if let Poll::Ready(Err(error)) =
                state.write(&self.host, &mut Context::from_waker(&task))
            {
                state.failure = Some(error);
            } else if due <= state.next().0 {
                state.task = Some((task, due));
                return;
            }
        }
        task.wake();
    }

    /// Ends the connection after its frames.
    pub fn close(&self) {
        self.state.lock().closing.get_or_insert_with(Instant::now);
        self.release();
    }

    /// Ends the connection at once. What the socket still holds goes with the peer's next record,
    /// which resets it.
    pub fn cut(&self) {
        let mut state = self.state.lock();
        state.failure = Some(io::ErrorKind::ConnectionAborted.into());
        state.task.take().into_iter().for_each(|(task, _)| task.wake());
    }

    /// Has the next dial try other ways first. Call it before the node can dial again.
    pub(super) fn shun_way(&self) {
        self.way.lock().take().into_iter().for_each(|way| self.host.directory.shunned.add(way));
    }

    /// When the peer was last heard, if it owes an answer.
    pub(super) fn silent_since(&self) -> Option<Instant> {
        self.state.lock().liveness.silent_since()
    }

    pub(super) fn patience(&self) -> Option<Duration> {
        self.state.lock().liveness.patience()
    }

    pub(super) fn is_closing(&self) -> bool {
        self.state.lock().closing.is_some()
    }

    /// Queues a record that no bound refuses.
    pub(super) fn push(&self, kind: Kind, body: Vec<u8>) {
        let mut state = self.state.lock();
        // Whatever waits already will show the peer that this side is alive.
        if kind != Kind::Ping || state.queued_bytes == 0 {
            state.push(&self.host, kind, body);
        }
    }

    /// Only the connection's own task tends it afterwards. Another caller's change takes effect with the next record.
    pub(super) fn note(&self, change: impl FnOnce(&mut Liveness, Instant)) {
        change(&mut self.state.lock().liveness, Instant::now());
    }

    /// Runs `work` until it ends or the connection fails, and meanwhile writes, pings and watches.
    pub async fn run<T>(&self, work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        let _ending = Ending(self);
        tokio::select! {
            // In this order: the tending must see what the work has just done.
            biased;
            ended = work => ended,
            error = self.tend() => Err(error),
        }
    }

    async fn tend(&self) -> io::Error {
        let mut timer = pin!(sleep_until(self.state.lock().next().0));
        let tend = |context: &mut Context<'_>| {
            let mut state = self.state.lock();
            loop {
                if let Some(error) = state.failure.take() {
                    return Poll::Ready(error);
                }
                if let Poll::Ready(Err(error)) = state.write(&self.host, context) {
                    return Poll::Ready(error);
                }
                // A timer that rings too early costs less than moving it for each record.
                let (due, duty) = state.next();
                if due < timer.deadline() || timer.is_elapsed() {
                    timer.as_mut().reset(due);
                }
                if timer.as_mut().poll(context).is_pending() {
                    state.task = Some((context.waker().clone(), timer.deadline()));
                    return Poll::Pending;
                }
                match duty {
                    _ if Instant::now() < due => continue,
                    Duty::GiveUp => return Poll::Ready(io::ErrorKind::TimedOut.into()),
                    Duty::Ping => _ = state.push(&self.host, Kind::Ping, Vec::new()),
                    Duty::Probe => _ = state.push(&self.host, Kind::Probe, Vec::new()),
                    Duty::Doubt => self.doubts.notify_waiters(),
                }
                state.liveness.fulfil(duty, Instant::now());
            }
        };
        poll_fn(tend).await
    }
}

impl State {
    fn push(&mut self, host: &Host, kind: Kind, body: Vec<u8>) -> bool {
        let is_open = self.socket.is_some() && self.closing.is_none();
        if is_open {
            let header = Header { kind, bytes: body.len() }.encode();
            self.queued_bytes += header.len() + body.len();
            host.outbound_bytes.fetch_add(header.len() + body.len(), Relaxed);
            self.queue.extend([header, body].into_iter().filter(|part| !part.is_empty()));
            self.is_news |= kind != Kind::Ping;
            (kind == Kind::Frame).then(|| self.liveness.note_news(Instant::now()));
        }
        is_open
    }

    /// A side that closes waits for its peer to hang up too. Otherwise a record that crossed the
    /// closing would reset the connection, and the peer might never read the last frame.
    fn next(&self) -> (Instant, Duty) {
        let usual = self.liveness.next();
        match (self.closing, self.blocked) {
            (Some(since), _) => (since + SILENCE, Duty::GiveUp),
            (_, Some(since)) if since + UNREAD < usual.0 => (since + UNREAD, Duty::GiveUp),
            _ => usual,
        }
    }

    fn write(&mut self, host: &Host, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Some(socket) = &mut self.socket else { return Poll::Pending };
        while self.queued_bytes > 0 {
            let now = Instant::now();
            self.blocked.get_or_insert(now);
            if self.unflushed_bytes == 0 {
                let mut slices = [IoSlice::new(&[]); SLICES_MAX];
                let is_apart =
                    |part: &&Vec<u8>| host.bounds.sends_headers_ahead && part.len() > SMALL_BYTES;
                let later = self.queue.iter().skip(1).take_while(|part| !is_apart(part));
                for (slice, part) in
                    slices.iter_mut().zip(self.queue.front().into_iter().chain(later))
                {
                    *slice = IoSlice::new(part);
                }
                slices[0].advance(self.offset);
                let written = ready!(Pin::new(&mut *socket).poll_write_vectored(context, &slices))?;
                if written == 0 {
                    return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
                }
                (self.unflushed_bytes, self.offset) = (written, self.offset + written);
                while let Some(part) = self.queue.pop_front_if(|part| part.len() <= self.offset) {
                    self.offset -= part.len();
                }
                self.liveness.send(!self.is_news, now);
                self.liveness.count(written, now);
                self.is_news &= !self.queue.is_empty();
            }
            ready!(Pin::new(&mut *socket).poll_flush(context))?;
            host.outbound_bytes.fetch_sub(self.unflushed_bytes, Relaxed);
            self.queued_bytes -= std::mem::take(&mut self.unflushed_bytes);
            self.blocked = None;
            let has_room = self.queued_bytes <= SMALL_BYTES;
            self.writer.take_if(|_| has_room).into_iter().for_each(Waker::wake);
        }
        // The queue is empty, and most connections are idle.
        self.queue.shrink_to_fit();
        if self.closing.is_some() {
            ready!(Pin::new(socket).poll_shutdown(context))?;
            self.socket = None;
        }
        Poll::Ready(Ok(()))
    }
}

/// A dial that is no longer needed is never run.
impl Drop for Connection {
    fn drop(&mut self) {
        drop(Ending(self));
    }
}

/// Lets go of the socket and the queue, however the connection's task ends.
struct Ending<'a>(&'a Connection);

impl Drop for Ending<'_> {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        (state.socket, state.queue, state.task) = (None, VecDeque::new(), None);
        self.0.host.outbound_bytes.fetch_sub(std::mem::take(&mut state.queued_bytes), Relaxed);
    }
}
