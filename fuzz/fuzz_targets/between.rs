//! Frames to a running cell's port for other relays, on loopback, under each key that it lets in.
//!
//! The first byte of an input picks the key, and the second the purpose of a true greeting, or none.
//! The rest is frames with [`FRAME_END`] between them.

#![no_main]

// The library keeps these modules to itself.
#[allow(dead_code)]
#[path = "../../crates/kinfold/src/net/record.rs"]
mod record;
#[allow(dead_code)]
#[path = "../../crates/kinfold/src/net/tls.rs"]
mod tls;
#[allow(dead_code)]
#[path = "../../crates/kinfold/src/net/traffic.rs"]
mod traffic;

use std::io;
use std::net::TcpListener;
use std::sync::LazyLock;
use std::time::Duration;

use kinfold::cells::{Description, LocalRelay, SETTINGS};
use kinfold::{DialRank, JournalId, PeerKey, Relay, RelayOptions};
use kinfold_core::backup::{self, Entry, Source};
use kinfold_core::fuzzing::{FRAME_END, split};
use kinfold_core::layout::{self, Ballot, Change, Layout};
use kinfold_fuzz::Target;
use record::{Header, Kind};
use serde_json::json;
use tls::Credentials;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::runtime::Runtime;
use tokio::time::timeout;

/// A twin's, the service's, and the one that signs layouts.
const KEY_FILES: [&str; 3] = ["relay-1/own.key", "service.key", "layout.key"];
/// Both lanes of a twin, a trunk, a status, a command, a layout, a clerk and a ban.
const PURPOSES: [&[u8]; 8] = [&[0, 0], &[0, 1], &[1], &[2], &[3], &[4], &[5], &[6]];
/// A relay that has answered waits for the other side to hang up.
const QUIET: Duration = Duration::from_millis(20);

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| Runtime::new().unwrap());
static STAGE: LazyLock<Stage> = LazyLock::new(|| RUNTIME.block_on(Stage::start()));

kinfold_fuzz::fuzz!(Target { seeds, run });

/// The first and the last relay of a cell run, and inputs go to the first.
struct Stage {
    relays: Vec<Relay>,
    layout: Layout,
    keys: [Credentials; 3],
    /// Nobody else may answer at the second's address.
    _absent: TcpListener,
}

fn seeds() -> Vec<Vec<u8>> {
    let (layout, id) = (&STAGE.layout, JournalId([1; 32]));
    let change = Change { follows: layout.digest(), number: 2, plan: layout.plan().clone() };
    let command =
        layout::Request { layout: layout.clone(), ballot: Ballot::default(), change: Some(change) };
    let ban = json!({ "journal": id, "order": { "is_banned": true, "given_ms": 1 } });
    let record = Entry::PushRecord(PeerKey([1; 32]), vec![2, 1, 1, 1, 1, 0].into());
    let mut requests = vec![
        vec![1, 3],
        [vec![2, 4], serde_json::to_vec(&command).unwrap()].concat(),
        [vec![1, 7], ban.to_string().into()].concat(),
    ];
    for request in [
        backup::Request::List(id, JournalId([u8::MAX; 32])),
        backup::Request::Read(vec![id]),
        backup::Request::PushRecords,
        backup::Request::Compare(vec![(id, Vec::new())]),
        backup::Request::Give(Source::Backup, vec![record]),
    ] {
        requests.push([vec![2, 6], postcard::to_stdvec(&request).unwrap()].concat());
    }
    for request in &requests {
        let frames = RUNTIME.block_on(STAGE.send(request, Duration::from_secs(1))).unwrap();
        assert!(frames > 1, "{request:?} is only greeted");
    }
    let later = [STAGE.greeting(PURPOSES[5], 2), postcard::to_stdvec(layout).unwrap()];
    requests.push([vec![0, 8], later.join(FRAME_END)].concat());
    requests.extend((0..3).map(|purpose| vec![0, purpose, 5]));
    requests
}

fn run(input: &[u8]) {
    let stage = &*STAGE;
    RUNTIME.block_on(async {
        drop(timeout(50 * QUIET, stage.send(input, QUIET)).await);
        for relay in &stage.relays {
            relay.counters().await.expect("frames stopped a relay");
        }
    });
}

impl Stage {
    async fn start() -> Self {
        let folder = kinfold_fuzz::folders::lasting();
        let ports = [(); 3].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let local = ports.iter().map(|it| it.local_addr().unwrap()).map(|address| LocalRelay {
            listen: (address.ip(), 0).into(),
            metrics: None,
            relays_listen: address,
            address,
        });
        let layout = Description::local(1, local).init(&folder).unwrap();
        let key = |name| Credentials::new(&kinfold::open_key_file(&folder.join(name)).unwrap());
        let ([first, _absent, last], mut relays) = (ports, Vec::new());
        for (name, port) in [("relay-0", first), ("relay-2", last)] {
            drop(port);
            let options = RelayOptions::load(&folder.join(name).join(SETTINGS)).unwrap();
            relays.push(Relay::start(options).await.unwrap());
        }
        Self { relays, layout, keys: KEY_FILES.map(key), _absent }
    }

    fn greeting(&self, purpose: &[u8], layout_number: u64) -> Vec<u8> {
        let layout = postcard::to_stdvec(&(layout_number, self.layout.digest())).unwrap();
        [&[1], purpose, &layout].concat()
    }

    /// Returns how many frames have come back, until none has for a `quiet` while.
    async fn send(&self, input: &[u8], quiet: Duration) -> io::Result<usize> {
        let [key, purpose, frames @ ..] = input else { return Ok(0) };
        let (key, post) = (&self.keys[usize::from(key % 3)], &self.layout.relays()[0]);
        let dial = || TcpStream::connect(&post.address);
        let mut socket = tls::connect(key, post.key, DialRank(0), dial).await?;
        let greeting = PURPOSES.get(usize::from(purpose % 9)).map(|it| self.greeting(it, 1));
        for frame in greeting.as_deref().into_iter().chain(split(frames)) {
            let header = Header { kind: Kind::Frame, bytes: frame.len() }.encode();
            socket.write_all(&[&header, frame].concat()).await?;
        }
        let mut frames = 0;
        while let Ok(Ok(())) = timeout(quiet, skip_frame(&mut socket)).await {
            frames += 1;
        }
        Ok(frames)
    }
}

async fn skip_frame(socket: &mut tls::Socket) -> io::Result<()> {
    loop {
        let Header { kind, bytes } = Header::read(socket, usize::MAX).await?;
        socket.read_exact(&mut vec![0; bytes]).await?;
        if kind == Kind::Frame {
            return Ok(());
        }
    }
}
