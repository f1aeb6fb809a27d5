//! The receiving side of a connection.

use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use kinfold_core::{DialRank, Dialler, PeerKey};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, ReadHalf};
use tokio::time::{Instant, timeout_at};

use super::body::{Bodies, Body};
use super::bounds::{FRAME_BYTES_PER_S_MIN, PING, SILENCE};
use super::connection::Connection;
use super::host::Host;
use super::liveness::{Liveness, Side};
use super::record::{Header, Kind, malformed};
use super::tls::Socket;
use crate::RelayList;

/// A frame of two chunks leaves in two writes. With rustls's 64 KiB, its last bytes would take a third.
const WRITE_BYTES_MAX: usize = 66 << 10;

/// An authenticated connection. Read from it inside [`Connection::run`].
pub struct Reader {
    pub peer: PeerKey,
    /// What the side that dialled said of itself.
    pub rank: DialRank,
    pub connection: Arc<Connection>,
    /// The relay's old key that the peer has dialled, if it has dialled one.
    pub old_key: Option<PeerKey>,
    side: Side,
    socket: ReadHalf<Box<Socket>>,
    /// When the socket last brought bytes.
    heard: Arc<Mutex<Instant>>,
    bodies: Bodies,
    unfinished: Option<Box<Record>>,
    /// The relay list that the peer has, if it wants newer ones.
    list_version: Option<u64>,
}

/// A record whose body is arriving.
struct Record {
    header: Header,
    body: Body,
    start: Instant,
}

/// What a peer has for this side's node.
pub enum Received {
    Frame(Body),
    /// A frame is slow to arrive, and has this many bytes so far.
    Arriving(usize),
    /// A relay list, not yet checked. Only the side that dialled gets any.
    List(Box<RelayList>),
}

impl Reader {
    pub(super) fn new(
        host: &Arc<Host>,
        side: Side,
        (peer, rank): (PeerKey, DialRank),
        mut socket: Box<Socket>,
    ) -> Self {
        socket.get_mut().0.end_handshake(&host.meter, &host.reading_ahead);
        match &mut *socket {
            Socket::Client(it) => it.get_mut().1.set_buffer_limit(Some(WRITE_BYTES_MAX)),
            Socket::Server(it) => it.get_mut().1.set_buffer_limit(Some(WRITE_BYTES_MAX)),
        }
        let heard = socket.get_ref().0.heard.clone();
        let (socket, output) = tokio::io::split(socket);
        let connection = Connection::new(host, side, output);
        Self {
            peer,
            rank,
            connection,
            old_key: None,
            side,
            socket,
            heard,
            bodies: Bodies::new(host, side, peer),
            unfinished: None,
            list_version: None,
        }
    }

    /// Who has dialled, on the side that has accepted.
    pub fn dialler(&self) -> Dialler {
        Dialler { peer: self.peer, rank: self.rank, old_key: self.old_key }
    }

    /// The next frame or list. The peer is not suspected of silence until this is called again,
    /// since it cannot be heard meanwhile.
    pub async fn next(&mut self) -> io::Result<Received> {
        loop {
            let mut record = match self.unfinished.take() {
                Some(record) => *record,
                None => self.begin_record().await?,
            };
            let (is_whole, kind) = (self.read_body(&mut record).await?, record.header.kind);
            if !is_whole {
                self.bodies.note_slow();
                let bytes = self.unfinished.insert(Box::new(record)).body.len();
                if kind == Kind::Frame {
                    return Ok(Received::Arriving(bytes));
                }
                continue;
            }
            let body = record.body;
            let received = match (kind, self.side) {
                (Kind::Frame, _) => Some(Received::Frame(body)),
                (Kind::Ping, _) => None,
                (Kind::Probe, _) => {
                    self.connection.push(Kind::Ping, Vec::new());
                    None
                }
                (Kind::WantList, Side::Accepted) => {
                    let version = body.first_chunk().copied().map(u64::from_le_bytes);
                    self.list_version = self.list_version.max(version);
                    None
                }
                (Kind::List, Side::Dialled) => Some(Received::List(
                    postcard::from_bytes(&body).map_err(|_| malformed("a bad relay list"))?,
                )),
                _ => return Err(malformed("a record came from the wrong side")),
            };
            self.hand_over_list();
            if let Some(received) = received {
                return Ok(received);
            }
        }
    }

    /// The next whole frame.
    pub async fn next_frame(&mut self) -> io::Result<Body> {
        loop {
            if let Received::Frame(frame) = self.next().await? {
                return Ok(frame);
            }
        }
    }

    /// Waits for a header, and then for room for its body.
    async fn begin_record(&mut self) -> io::Result<Record> {
        self.connection.note(Liveness::finish_reading);
        let read = Header::read(&mut self.socket, self.connection.host.bounds.frame_bytes_max);
        let (mut read, mut heard) = (pin!(read), *self.heard.lock());
        let header = poll_fn(|context| {
            let (poll, latest) = (read.as_mut().poll(context), *self.heard.lock());
            if poll.is_pending() && std::mem::replace(&mut heard, latest) != latest {
                self.connection.note(Liveness::hear);
            }
            poll
        });
        let header = header.await?;
        let is_ping = header.kind == Kind::Ping;
        self.connection.note(|liveness, now| liveness.start_reading(is_ping, now));
        let body = self.bodies.next(header.bytes).await;
        Ok(Record { header, body, start: Instant::now() })
    }

    /// Reads for up to [`PING`], and says whether the body is whole. A peer may be as slow as it
    /// likes while that holds up nobody else, since a phone's links all share one path.
    async fn read_body(&mut self, Record { header, body, start }: &mut Record) -> io::Result<bool> {
        let silent = || (*self.heard.lock()).max(*start) + SILENCE;
        let pause = Instant::now() + PING;
        while body.len() < header.bytes {
            let mut input = (&mut self.socket).take((header.bytes - body.len()) as u64);
            let Ok(read) = timeout_at(pause.min(silent()), input.read_buf(&mut body.bytes)).await
            else {
                let earned = Duration::from_secs((body.len() / FRAME_BYTES_PER_S_MIN) as u64);
                let is_too_slow = body.keeps_others_waiting() && start.elapsed() > earned + SILENCE;
                let is_over = is_too_slow || silent() <= Instant::now();
                return if is_over { Err(io::ErrorKind::TimedOut.into()) } else { Ok(false) };
            };
            if read? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(true)
    }

    /// A live peer's probes make this run each minute.
    fn hand_over_list(&mut self) {
        let directory = &self.connection.host.directory;
        if let Some((version, list)) = self.list_version.and_then(|has| directory.newer_than(has)) {
            self.list_version = Some(version);
            self.connection.push(Kind::List, list.to_vec());
        }
    }
}
