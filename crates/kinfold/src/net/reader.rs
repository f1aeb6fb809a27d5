//! The receiving side of a connection.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use kinfold_core::{DialRank, PeerKey};
use tokio::io::{AsyncRead, AsyncReadExt, ReadHalf};
use tokio::time::{Instant, timeout_at};

use super::body::{Bodies, Body};
use super::bounds::{FRAME_BYTES_PER_S_MIN, SILENCE};
use super::connection::Connection;
use super::host::Host;
use super::liveness::{Liveness, Side};
use super::record::{Header, Kind, malformed};
use super::tls::Socket;
use crate::RelayList;

/// An authenticated connection. Read from it inside [`Connection::run`].
pub struct Reader {
    pub peer: PeerKey,
    /// What the side that dialled said of itself.
    pub rank: DialRank,
    pub connection: Arc<Connection>,
    side: Side,
    socket: ReadHalf<Box<Socket>>,
    bodies: Bodies,
    /// The relay list that the peer has, if it wants newer ones.
    list_version: Option<u64>,
}

/// What a peer has for this side's node.
pub enum Received {
    Frame(Body),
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
        socket.get_mut().0.end_handshake(&host.meter);
        let (socket, output) = tokio::io::split(socket);
        let connection = Connection::new(host, side, output);
        Self {
            peer,
            rank,
            connection,
            side,
            socket,
            bodies: Bodies::new(host, side),
            list_version: None,
        }
    }

    /// The next frame or list. The peer is not suspected of silence until this is called again,
    /// since it cannot be heard meanwhile.
    pub async fn next(&mut self) -> io::Result<Received> {
        loop {
            self.connection.note(Liveness::finish_reading);
            let Header { kind, bytes } = Header::read(&mut self.socket).await?;
            self.connection.note(|liveness, now| liveness.start_reading(kind == Kind::Ping, now));
            let mut body = self.bodies.next(bytes).await;
            read_body(&mut self.socket, &mut body.bytes, bytes).await?;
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

    /// A live peer's probes make this run each minute.
    fn hand_over_list(&mut self) {
        let directory = &self.connection.host.directory;
        if let Some((version, list)) = self.list_version.and_then(|has| directory.newer_than(has)) {
            self.list_version = Some(version);
            self.connection.push(Kind::List, list.to_vec());
        }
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
