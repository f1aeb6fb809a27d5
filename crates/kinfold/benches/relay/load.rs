//! Makes the puppets' calls over real connections.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use kinfold::limits::FRAME_BYTES_MAX;
use kinfold::puppets::Call;
use kinfold::{Cause, Contact, Counters};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::runtime::Runtime;
use tokio::task::JoinSet;
use tokio::time::{sleep, sleep_until, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::net::record::{Header, Kind};
use crate::net::tls::{Credentials, Socket, connect, fault};
use crate::size::size;

/// A phone's own times.
const DIAL: Duration = Duration::from_secs(5);
const REDIAL_MS: u64 = 200;
const CROWD_MS: u64 = 30_000;
const BUSY_MS: u32 = 500;
const PING: Duration = Duration::from_secs(3);
const SAVING: Duration = Duration::from_millis(size(6_000, 60));

/// The times of one call.
#[derive(Clone, Copy)]
pub struct Pace {
    pub start: Instant,
    /// Its saves are spread over this time.
    pub saving: Duration,
    pub bytes_per_s: u32,
    /// It drops a link on which it has waited for this long.
    pub silence: Duration,
}

impl From<Instant> for Pace {
    fn from(start: Instant) -> Self {
        Self { start, saving: SAVING, bytes_per_s: u32::MAX, silence: Duration::MAX }
    }
}

pub struct Load {
    pub runtime: Runtime,
    is_storming: AtomicBool,
    dials_again: bool,
}

impl Load {
    pub fn new() -> Self {
        Self { runtime: Runtime::new().unwrap(), is_storming: false.into(), dials_again: false }
    }

    /// One whose calls dial again after `Elsewhere`, which a lone relay must never say.
    pub fn of_cell() -> Self {
        Self { dials_again: true, ..Self::new() }
    }

    /// Has `call` do so, if that is such a one.
    pub fn prepare(&self, mut call: Call) -> Call {
        call.dials_again |= self.dials_again;
        call
    }

    /// Makes one call, and returns how long it took.
    pub fn make(&self, relay: &Contact, call: Call) -> Duration {
        self.runtime.block_on(make(relay, self.prepare(call))).0
    }

    /// Makes the calls in order, `at_once` at a time.
    pub fn make_all(
        &self,
        relay: &Contact,
        calls: Vec<Call>,
        at_once: usize,
    ) -> Vec<(Duration, Counters)> {
        let calls = Vec::from_iter(calls.into_iter().map(|call| self.prepare(call)));
        let (calls, mut callers) = (Arc::new(Mutex::new(calls.into_iter())), JoinSet::new());
        self.is_storming.store(true, Relaxed);
        for _ in 0..at_once {
            let (calls, relay) = (calls.clone(), relay.clone());
            let caller = async move {
                let mut made = Vec::new();
                while let Some(call) = { calls.lock().next() } {
                    made.push(make(&relay, call).await);
                }
                made
            };
            callers.spawn_on(caller, self.runtime.handle());
        }
        let made = self.runtime.block_on(callers.join_all()).concat();
        self.is_storming.store(false, Relaxed);
        made
    }

    /// Whether [`make_all`](Self::make_all) is at work.
    pub fn is_storming(&self) -> bool {
        self.is_storming.load(Relaxed)
    }
}

/// Maps `items` in order, on every core that this thread may use.
pub fn in_parallel<T: Send, U: Send>(items: &mut [T], map: impl Fn(&mut T) -> U + Sync) -> Vec<U> {
    let share = items.len().div_ceil(std::thread::available_parallelism().unwrap().get());
    std::thread::scope(|scope| {
        let start = |part: &'_ mut [T]| Vec::from_iter(part.iter_mut().map(&map));
        let threads =
            Vec::from_iter(items.chunks_mut(share).map(|it| scope.spawn(move || start(it))));
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    })
}

/// Makes a call as a phone would: it waits after `busy`, and dials again when a link ends.
pub async fn make(relay: &Contact, call: Call) -> (Duration, Counters) {
    make_at(relay, call, u32::MAX).await
}

/// The same on a path that brings no more than `bytes_per_s`.
pub async fn make_at(relay: &Contact, mut call: Call, bytes_per_s: u32) -> (Duration, Counters) {
    let pace = Pace { bytes_per_s, ..Pace::from(Instant::now()) };
    let _socket = finish(relay, &mut call, pace).await;
    (pace.start.elapsed(), call.counters)
}

/// Returns the link on which the call has come to its end.
async fn finish(relay: &Contact, call: &mut Call, pace: Pace) -> Socket {
    let credentials = Credentials::new(&call.phone);
    let (rank, mut failures) = (call.dial_rank(below(256) as u8), 0);
    loop {
        let pause = match dial(connect(&credentials, relay, rank)).await {
            Ok(mut socket) => {
                let ended = converse(&mut socket, call, pace, || {}).await;
                if ended.is_ok() && call.turned_away_ms().is_none() {
                    return socket;
                }
                assert!(!ended.as_ref().is_err_and(is_wrong_answer), "{ended:?}");
                failures = 0;
                pause_after_link(call, pace.start)
            }
            Err(error) => pause_after_dial(&error, &mut failures),
        };
        sleep(pause).await;
    }
}

/// Gives up on a dial when a phone would.
pub async fn dial(connect: impl Future<Output = io::Result<Socket>>) -> io::Result<Socket> {
    timeout(DIAL, connect).await?
}

/// How long a phone stays away after a dial has failed.
pub fn pause_after_dial(error: &io::Error, failures: &mut u32) -> Duration {
    if fault(error) == Cause::Busy {
        return Duration::from_millis(CROWD_MS + below(2 * CROWD_MS));
    }
    let wait_ms = REDIAL_MS << (*failures).min(5);
    *failures += 1;
    Duration::from_millis(wait_ms / 2 + below(wait_ms / 2))
}

/// Readies a call whose link has ended for the next one, and returns how long it stays away.
pub fn pause_after_link(call: &mut Call, start: Instant) -> Duration {
    let wait_ms = call.turned_away_ms().map_or(REDIAL_MS / 2, u64::from);
    call.link_again(start.elapsed().as_millis() as u64);
    Duration::from_millis(wait_ms + below(2 * wait_ms))
}

/// Whether [`converse`] ended because the relay said what it must not.
pub fn is_wrong_answer(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::InvalidInput
}

/// Makes a call, whose last link then stays open and idle for as long as the result is kept.
pub async fn hold(relay: &Contact, mut call: Call) -> AbortOnDropHandle<io::Result<()>> {
    let mut socket = finish(relay, &mut call, Instant::now().into()).await;
    AbortOnDropHandle::new(tokio::spawn(async move {
        let mut pings = true;
        loop {
            send(&mut socket, call.take_frames(u32::MAX.into()), pings).await?;
            let Header { kind, bytes } = Header::read(&mut socket, FRAME_BYTES_MAX).await?;
            socket.read_exact(&mut vec![0; bytes]).await?;
            pings = kind != Kind::Ping;
        }
    }))
}

/// A number from 0 up to `end`, at random.
pub fn below(end: u64) -> u64 {
    getrandom::u64().unwrap() % end.max(1)
}

/// Goes on with a call until it is over or turned away, and calls `saved` after each single save.
pub async fn converse(
    socket: &mut Socket,
    call: &mut Call,
    Pace { start, saving, bytes_per_s, silence }: Pace,
    mut saved: impl FnMut(),
) -> io::Result<()> {
    let now_ms = || start.elapsed().as_millis() as u64;
    let (mut record, mut owes_ping, mut refusals) = (Vec::new(), false, 0);
    let step_bytes = bytes_per_s as usize * PING.as_secs() as usize;
    let mut step_left = step_bytes;
    while !call.is_over() && call.turned_away_ms().is_none() {
        let pings = std::mem::take(&mut owes_ping) || call.retry_ms().is_some();
        send(socket, call.take_frames(now_ms()), pings).await?;
        if let Some(share) = call.next_save() {
            sleep_until((start + saving.mul_f64(share)).into()).await;
            call.save_next(now_ms());
            saved();
            continue;
        }
        if let Some(retry_ms) = call.retry_ms() {
            let wait_ms =
                u64::from(retry_ms) << if retry_ms > BUSY_MS { 0 } else { refusals.min(4) };
            refusals += 1;
            sleep(Duration::from_millis(wait_ms + below(wait_ms))).await;
            call.ask_again(now_ms());
            continue;
        }
        let Header { kind, bytes } =
            timeout(silence, Header::read(socket, FRAME_BYTES_MAX)).await??;
        record.resize(bytes, 0);
        let mut arrived = 0;
        while bytes - arrived > step_left {
            arrived += socket.read_exact(&mut record[arrived..][..step_left]).await?;
            sleep(PING).await;
            call.note_arriving(arrived, now_ms());
            send(socket, call.take_frames(now_ms()), true).await?;
            step_left = step_bytes;
        }
        step_left -= socket.read_exact(&mut record[arrived..]).await?;
        match kind {
            Kind::Frame => call
                .receive(&record, now_ms())
                .map_err(|it| io::Error::new(io::ErrorKind::InvalidInput, it))?,
            _ => owes_ping = true,
        }
    }
    Ok(())
}

async fn send(socket: &mut Socket, frames: Vec<Vec<u8>>, pings: bool) -> io::Result<()> {
    let mut records = Vec::new();
    for frame in frames {
        records.extend(Header { kind: Kind::Frame, bytes: frame.len() }.encode());
        records.extend(frame);
    }
    if pings {
        records.extend(Header { kind: Kind::Ping, bytes: 0 }.encode());
    }
    socket.write_all(&records).await?;
    socket.flush().await
}
