//! Moves records between a socket and its [`Connection`].

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Poll, ready};
use std::time::Duration;

use kinfold_core::{LinkId, PeerKey};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::body::{Bodies, Body};
use super::bounds::{
    FRAME_BYTES_PER_S_MIN, GATHER_MAX, GATHER_STEP, LINGER, SILENCE, SMALL_BYTES, UNREAD, UNUSED,
};
use super::connection::{Connection, End, Pace, Route, Side, Step};
use super::host::{Arrival, unique};
use super::liveness::{Duty, Liveness};
use super::record::{
    ECHO_FIRST, GATHER_FIRST, HELD, Header, Kind, PLAIN_PINGS, PROBING, Prefix, malformed, prefix,
};
use super::tls::Socket;

/// Runs a connection until it fails or has no more use.
pub async fn run(
    connection: &Arc<Connection>,
    peer: PeerKey,
    socket: Box<Socket>,
) -> io::Result<()> {
    let (input, output) = tokio::io::split(socket);
    let now = Instant::now();
    let liveness = Mutex::new(Liveness::new(connection.side, now));
    let mut reader = Reader {
        connection,
        peer,
        bodies: Bodies::new(&connection.host),
        targets: BTreeMap::new(),
        list_version: None,
        vouched: false,
        past_gate: false,
        gather_steps: 0,
        used: now,
    };
    let ended = tokio::select! {
        // In this order: the watch must see what the other two have just done.
        biased;
        ended = write(connection, output, &liveness) => ended,
        ended = reader.read(input, &liveness) => ended,
        error = watch(connection, &liveness) => Err(error),
    };
    ended.inspect_err(|error| tracing::debug!(?peer, %error, "connection ended"))
}

async fn write(
    connection: &Connection,
    mut output: impl AsyncWrite + Unpin,
    liveness: &Mutex<Liveness>,
) -> io::Result<()> {
    let (mut linger_until, mut gather_until) = (None, Instant::now());
    loop {
        match connection.next_step(Instant::now() < gather_until) {
            Step::Write(chunk) => {
                liveness.lock().send(PLAIN_PINGS.contains(&&chunk[..]), Instant::now());
                // A peer that is alive but behind may take its time: that is backpressure.
                timeout(UNREAD, output.write_all(&chunk)).await??;
                // rustls may keep the end of a write until it is flushed.
                timeout(UNREAD, output.flush()).await??;
                connection.wrote(chunk.len());
                (linger_until, gather_until) = (None, Instant::now() + connection.gather());
            }
            Step::Gather => drop(timeout_at(gather_until, connection.writable.notified()).await),
            Step::Linger => {
                let until = *linger_until.get_or_insert_with(|| Instant::now() + LINGER);
                if timeout_at(until, connection.writable.notified()).await.is_err() {
                    connection.stop_lingering();
                }
            }
            Step::Wait => connection.writable.notified().await,
            Step::Finish => return timeout(SILENCE, output.shutdown()).await?,
        }
    }
}

/// Does the duties of `liveness`. It shares a task with the reader and the writer, so it is polled
/// after each change, and one timer serves the connection.
async fn watch(connection: &Connection, liveness: &Mutex<Liveness>) -> io::Error {
    let mut timer = pin!(sleep(SILENCE));
    poll_fn(|context| {
        loop {
            let (due, duty) = liveness.lock().next();
            if due != timer.deadline() {
                // A timer that is only reset to a later time still wakes its thread at the old one.
                timer.set(sleep_until(due));
            }
            ready!(timer.as_mut().poll(context));
            let now = Instant::now();
            match duty {
                _ if now < due => {}
                Duty::GiveUp => return Poll::Ready(io::ErrorKind::TimedOut.into()),
                Duty::Ping | Duty::Probe => {
                    connection.push(Kind::Ping, if duty == Duty::Probe { PROBING } else { 0 }, &[]);
                    liveness.lock().send(duty == Duty::Ping, now);
                }
            }
        }
    })
    .await
}

struct Reader<'a> {
    connection: &'a Arc<Connection>,
    peer: PeerKey,
    bodies: Bodies,
    /// The newest link to each peer.
    targets: BTreeMap<Prefix, u64>,
    /// The relay list that the peer has, if it wants newer ones.
    list_version: Option<u64>,
    /// The peer is a listed relay that opens links for phones.
    vouched: bool,
    /// It has waited at the gate, or carried a frame. Either way it is not held again.
    past_gate: bool,
    /// How long the peer was last told to gather.
    gather_steps: u64,
    /// When the connection was last seen to have a link.
    used: Instant,
}

impl Reader<'_> {
    async fn read(
        &mut self,
        mut input: impl AsyncRead + Unpin,
        liveness: &Mutex<Liveness>,
    ) -> io::Result<()> {
        let mut unread = self.read_to_gate(&mut input, liveness).await?;
        self.connection
            .host
            .gate
            .enter(self.peer, self.connection, &mut input, &mut unread)
            .await?;
        self.past_gate = true;
        self.read_to_gate(io::Cursor::new(unread).chain(input), liveness).await.map(drop)
    }

    /// Handles records, but returns one that must first wait at the gate.
    async fn read_to_gate(
        &mut self,
        mut input: impl AsyncRead + Unpin,
        liveness: &Mutex<Liveness>,
    ) -> io::Result<Vec<u8>> {
        let host = &self.connection.host;
        loop {
            let header = Header::read(&mut input).await?;
            let is_ping = matches!((header.kind, header.number), (Kind::Ping, 0 | HELD));
            liveness.lock().start_reading(is_ping, Instant::now());
            // Only strangers come in numbers, and a trunk must not wait behind slow ones.
            let crowd = self.connection.side == Side::Accepted && !self.vouched;
            let _share = match crowd && header.bytes > SMALL_BYTES {
                true => host.arriving.acquire_many(header.bytes as u32).await.ok(),
                false => None,
            };
            let mut body = self.bodies.next(header.bytes).await;
            read_body(&mut input, &mut body.bytes, header.bytes).await?;
            // A phone with one journal needs no trunk, so it never waits.
            let gated = self.connection.side == Side::Accepted && host.trunks.is_some();
            let onward = header.kind == Kind::Open && *body != prefix(host.credentials.key);
            if gated && onward && !self.past_gate {
                liveness.lock().finish_reading(Instant::now());
                let mut record = Vec::new();
                header.write(&mut record);
                return Ok([&record[..], &body].concat());
            }
            self.handle(header, body).await?;
            liveness.lock().finish_reading(Instant::now());
            if self.connection.side == Side::Accepted {
                self.tend()?;
            }
        }
    }

    async fn handle(&mut self, header: Header, body: Body) -> io::Result<()> {
        let Header { kind, number, .. } = header;
        match (kind, self.connection.side) {
            (Kind::Ping, _) => self.take_ping(number).await,
            (Kind::Frame, _) => {
                self.past_gate = true;
                self.take_frame(number, body).await;
            }
            (Kind::Close | Kind::Unroutable, _) => self.connection.closed_by_peer(number, kind),
            (Kind::Open, Side::Accepted) => self.open(number, &body).await?,
            (Kind::Vouch, Side::Accepted) => self.open_vouched(number, &body).await?,
            (Kind::WantList, Side::Accepted) => {
                self.list_version = self.list_version.max(Some(number))
            }
            (Kind::List, Side::Dialled) => {
                let list =
                    postcard::from_bytes(&body).map_err(|_| malformed("a bad relay list"))?;
                self.connection.host.admit(body.len()).await(Arrival::List(list));
            }
            _ => return Err(malformed("a record came from the wrong side")),
        }
        Ok(())
    }

    async fn take_ping(&mut self, number: u64) {
        let (connection, host) = (self.connection.clone(), &self.connection.host);
        match (connection.side, number) {
            // A probe comes when all is quiet, so no other record would carry its answer.
            (Side::Accepted, PROBING) => connection.push(Kind::Ping, 0, &[]),
            (Side::Dialled, HELD) if !std::mem::replace(&mut self.past_gate, true) => {
                connection.set_pace(Pace::Held);
                host.tell(Arrival::Held(connection.node_links()));
            }
            (Side::Dialled, GATHER_FIRST) => connection.set_pace(Pace::Prompt),
            (Side::Dialled, GATHER_FIRST..) => {
                let steps = u32::try_from(number - GATHER_FIRST).unwrap_or(u32::MAX);
                let was_prompt = connection.gather().is_zero();
                connection
                    .set_pace(Pace::Gathers(self.peer, (GATHER_STEP * steps).min(GATHER_MAX)));
                if was_prompt {
                    host.admit(0).await(Arrival::Behind);
                }
            }
            (Side::Trunk, ECHO_FIRST..) => host.echoes.hear(number, self.peer),
            (Side::Accepted, ECHO_FIRST..)
                if host.trunks.is_some() && host.directory.lists(self.peer) =>
            {
                let answer = move || connection.echo(number);
                host.admit(0).await(Arrival::Echo(Box::new(answer)));
            }
            _ => {}
        }
    }

    async fn take_frame(&self, number: u64, frame: Body) {
        match self.connection.arrive(number, frame.len()) {
            // It crossed our closing of the link.
            None => {}
            Some(Route::Node(link)) => {
                self.connection.host.admit(frame.len()).await(Arrival::Frame(link, frame));
            }
            Some(Route::Onward(onward)) => {
                // A phone waits for a trunk. A trunk never waits for a phone: the link goes.
                if onward.connection.side == Side::Trunk {
                    onward.connection.room().await;
                }
                if onward.send(&frame) {
                    onward.connection.writable.notify_one();
                } else {
                    onward.close(Kind::Close);
                    End { connection: self.connection.clone(), number }.close(Kind::Close);
                }
            }
        }
    }

    async fn open(&mut self, number: u64, body: &[u8]) -> io::Result<()> {
        let host = &self.connection.host;
        let target = body.try_into().map_err(|_| malformed("a link names no peer"))?;
        if target == prefix(host.credentials.key) {
            self.replace(target, number);
            return self.open_to_node(number, self.peer).await;
        }
        let (_, end) = self.accept(number)?;
        match host.trunks.as_ref().zip(host.directory.find(target)) {
            Some((trunks, relay)) => {
                self.replace(target, number);
                trunks.carry(end, self.peer, relay).await;
            }
            None => end.close(Kind::Unroutable),
        }
        Ok(())
    }

    /// Ends any earlier link to `target`, so that one connection takes one of a relay's links.
    fn replace(&mut self, target: Prefix, number: u64) {
        if let Some(earlier) = self.targets.insert(target, number)
            && self.connection.has_link(earlier)
        {
            self.connection.closed_by_peer(earlier, Kind::Close);
            self.connection.push(Kind::Close, earlier, &[]);
        }
    }

    async fn open_vouched(&mut self, number: u64, body: &[u8]) -> io::Result<()> {
        let host = &self.connection.host;
        let phone = PeerKey(body.try_into().map_err(|_| malformed("a link names no phone"))?);
        if host.trunks.is_some() && host.directory.lists(self.peer) {
            self.vouched = true;
            return self.open_to_node(number, phone).await;
        }
        self.accept(number)?.1.close(Kind::Unroutable);
        Ok(())
    }

    async fn open_to_node(&self, number: u64, peer: PeerKey) -> io::Result<()> {
        let deliver = self.connection.host.admit(0).await;
        let (link, end) = self.accept(number)?;
        deliver(Arrival::Accepted(link, peer, end));
        Ok(())
    }

    fn accept(&self, number: u64) -> io::Result<(LinkId, End)> {
        let link = LinkId(unique());
        let end = self.connection.accept(number, link);
        Ok((link, end.ok_or_else(|| malformed("a link's number was used before"))?))
    }

    /// What is due on an accepted connection. A live peer's probes make this run each minute.
    fn tend(&mut self) -> io::Result<()> {
        let directory = &self.connection.host.directory;
        if self.connection.is_clogged() {
            return Err(io::Error::other("the peer does not read"));
        }
        if self.vouched && !directory.lists(self.peer) {
            return Err(io::Error::other("the relay is no longer listed"));
        }
        if self.vouched || self.connection.links() > 0 {
            self.used = Instant::now();
        } else if self.used.elapsed() > UNUSED {
            return Err(io::Error::other("the peer has no link"));
        }
        let steps = self.connection.host.echoes.gather().div_duration_f32(GATHER_STEP) as u64;
        // A phone that waits at the gate would answer this, and so come in.
        if self.past_gate
            && std::mem::replace(&mut self.gather_steps, steps) != steps
            && !directory.lists(self.peer)
        {
            self.connection.queue(Kind::Ping, GATHER_FIRST + steps, &[]);
        }
        if let Some((version, list)) = self.list_version.and_then(|has| directory.newer_than(has)) {
            self.list_version = Some(version);
            self.connection.push(Kind::List, version, &list);
        }
        Ok(())
    }
}

async fn read_body(
    input: &mut (impl AsyncRead + Unpin),
    body: &mut Vec<u8>,
    bytes: usize,
) -> io::Result<()> {
    let mut input = input.take(bytes as u64);
    let start = Instant::now();
    while body.len() < bytes {
        let earned = Duration::from_secs((body.len() / FRAME_BYTES_PER_S_MIN) as u64);
        let deadline = (start + earned).min(Instant::now()) + SILENCE;
        if timeout_at(deadline, input.read_buf(body)).await?? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(())
}
