//! A relay of a later release: today's program behind a translator, which has the keys of all who dial it.

#![allow(dead_code)]

#[path = "../../../kinfold/src/net/record.rs"]
mod record;
#[path = "../../../kinfold/src/net/tls.rs"]
mod tls;
#[path = "../../../kinfold/src/net/traffic.rs"]
mod traffic;

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use kinfold::limits::TWIN_FRAME_BYTES_MAX;
use kinfold::{DialRank, JournalId, open_key_file, with_new_goods};
use kinfold_fleet::ports::Ports;
use kinfold_fleet::sites::{Server, State};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, split};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;

use self::record::{Header, Kind};
use self::tls::Credentials;
use crate::support::Rig;

/// How a greeting for a lane between twins begins.
const TWINS_GREETING: [u8; 2] = [1, 0];

/// Upgrades the relays of one cell, from the last to the first. A relay is dialled only by earlier ones.
pub struct Upgrade<'a> {
    rig: &'a Rig,
    release: Arc<Mutex<Release>>,
    runtime: Runtime,
}

/// What the later release sends to a twin that has yet to be upgraded.
#[derive(Clone, Copy)]
pub enum Novelty {
    /// A kind of message, after each frame.
    Message,
    /// A kind of goods, for the saves of this journal. Its trunks end, since they would carry those saves in today's kind.
    Goods(JournalId),
}

struct Release {
    novelty: Option<Novelty>,
    /// The relays from this one on run it.
    first: usize,
}

impl<'a> Upgrade<'a> {
    pub fn new(rig: &'a Rig) -> Self {
        let release = Arc::new(Mutex::new(Release { novelty: None, first: 3 }));
        Self { rig, release, runtime: Runtime::new().unwrap() }
    }

    pub fn set_novelty(&self, novelty: Option<Novelty>) {
        self.release.lock().unwrap().novelty = novelty;
    }

    /// Stops the next relay, and starts it with the later release.
    pub fn next(&self) {
        let (rig, index) = (self.rig, self.release.lock().unwrap().first - 1);
        rig.stop_relay(index).unwrap();
        self.release.lock().unwrap().first = index;
        let (usual, behind) = (rig.layout().twins(index).inner, Ports::claim_for_good().unwrap());
        let file = rig.folder(Server::Relay(index)).join("relay.toml");
        let settings = std::fs::read_to_string(&file).unwrap();
        std::fs::write(&file, settings.replace(&usual.to_string(), &behind.to_string())).unwrap();
        let key = |relay, name| open_key_file(&rig.folder(Server::Relay(relay)).join(name));
        let keys = [key(0, "own.key"), key(1, "own.key"), key(2, "own.key"), key(0, "service.key")];
        let (keys, release) = (keys.map(|it| Credentials::new(&it.unwrap())), self.release.clone());
        let listener = self.runtime.block_on(TcpListener::bind(usual)).unwrap();
        self.runtime.spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(translate(stream, (index, behind), keys.clone(), release.clone()));
            }
        });
        rig.set(&[Server::Relay(index)], State::Up).unwrap();
    }
}

async fn translate(
    stream: TcpStream,
    (index, address): (usize, SocketAddr),
    keys: [Credentials; 4],
    release: Arc<Mutex<Release>>,
) -> io::Result<()> {
    let resolver = AlwaysResolvesServerRawPublicKeys::new(keys[index].signer.clone());
    let accepted = tls::acceptor(Arc::new(resolver), None)?.accept(traffic::Metered::new(stream)?);
    let outer = tls::Socket::from(accepted.await?);
    let key = tls::proved_key(&outer)?;
    let dialler = keys.iter().position(|it| it.key == key).unwrap();
    let open = || TcpStream::connect(address);
    let inner = tls::connect(&keys[dialler], keys[index].key, DialRank(0), open).await?;
    let ((from_dialler, to_dialler), (from_relay, to_relay)) = (split(outer), split(inner));
    // The greeting and the first frame of a lane stay as they are.
    let (mut is_of_twins, mut frames) = (None, 0);
    let change = move |frame: Vec<u8>| {
        let is_of_twins = *is_of_twins.get_or_insert(frame.starts_with(&TWINS_GREETING));
        let Release { novelty, first } = *release.lock().unwrap();
        frames += 1;
        match novelty.filter(|_| dialler < first) {
            Some(Novelty::Goods(_)) if !is_of_twins => None,
            Some(Novelty::Goods(id)) if frames > 2 => Some(with_new_goods(&frame, id).unwrap()),
            Some(Novelty::Message) if is_of_twins && frames > 2 => {
                Some([&frame[..], &[0x7f]].concat())
            }
            _ => Some(frame),
        }
    };
    tokio::try_join!(pass(from_dialler, to_relay, Some), pass(from_relay, to_dialler, change))
        .map(drop)
}

async fn pass(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    mut change: impl FnMut(Vec<u8>) -> Option<Vec<u8>>,
) -> io::Result<()> {
    loop {
        let Header { kind, bytes } = Header::read(&mut from, TWIN_FRAME_BYTES_MAX).await?;
        let mut body = vec![0; bytes];
        from.read_exact(&mut body).await?;
        let body = if kind == Kind::Frame { change(body) } else { Some(body) };
        let body = body.ok_or(io::ErrorKind::ConnectionAborted)?;
        to.write_all(&[Header { kind, bytes: body.len() }.encode(), body].concat()).await?;
        to.flush().await?;
    }
}
