//! Records sent to a real relay and a real phone, on loopback, from each side that can send them.
//!
//! The first byte of an input picks the side, and the rest is written inside TLS, or else to a
//! relay's HTTP port, as a load balancer's PROXY header, or as the answer of a phone's HTTP proxy.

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
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use kinfold::{Contact, Phone, PhoneOptions, Relay, RelayList, RelayOptions, Role};
use kinfold_core::crypto::SigningSecret;
use kinfold_fuzz::Target;
use record::{Header, Kind};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use tls::{Credentials, Socket};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::time::{sleep, timeout};

/// The bytes of the keys. `LISTED` is the phone's only relay.
const LISTED: u8 = 4;
const STRANGER: u8 = 5;
const OPERATOR: u8 = 6;
/// A peer may rightly keep a sender waiting, so an exchange is cut after this long.
const EXCHANGE_MAX: Duration = Duration::from_millis(300);

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| Runtime::new().unwrap());
static STAGE: LazyLock<Stage> = LazyLock::new(|| RUNTIME.block_on(Stage::start()));

kinfold_fuzz::fuzz!(Target { seeds, run });

struct Stage {
    relay: Relay,
    phone: Phone,
    /// Where the phone finds `LISTED`.
    listener: TcpListener,
    /// A relay that expects PROXY headers.
    balanced: Relay,
    /// Where the phone finds its proxy, when it has one.
    proxy: TcpListener,
}

fn seeds() -> Vec<Vec<u8>> {
    let frame = record(Kind::Frame, &[0; 8]);
    let relay = Contact { key: credentials(LISTED).key, address: Some("relay.test:1".into()) };
    let list = RelayList::sign(1, vec![relay], &secret(OPERATOR)).unwrap();
    let scripts = [
        [record(Kind::Ping, &[]), frame.clone(), record(Kind::Probe, &[])].concat(),
        [record(Kind::WantList, &[0; 8]), frame].concat(),
        record(Kind::List, &postcard::to_stdvec(&list).unwrap()),
    ];
    let sides = |script: &Vec<u8>| [0, 1].map(|side| [&[side], &script[..]].concat());
    let get = |path| format!("\x02GET /{path} HTTP/1.1\r\nHost: relay\r\n\r\n").into_bytes();
    let plain: [&[u8]; 5] = [
        b"\x03PROXY TCP4 192.0.2.1 192.0.2.2 1 2\r\n",
        b"\x03PROXY TCP6 2001:db8::1 2001:db8::2 1 2\r\n",
        b"\x03\r\n\r\n\0\r\nQUIT\n\x21\x11\0\x0c\xc0\0\x02\x01\xc0\0\x02\x02\0\x01\0\x02",
        b"\x04HTTP/1.1 200 OK\r\n\r\n",
        b"\x04HTTP/1.1 407 No\r\nProxy-Authenticate: Basic\r\n\r\n",
    ];
    let seeds = scripts.iter().flat_map(sides).chain(["metrics", "health"].map(get));
    seeds.chain(plain.map(Vec::from)).collect()
}

fn run(input: &[u8]) {
    let (stage, Some((side, records))) = (&*STAGE, input.split_first()) else { return };
    RUNTIME.block_on(async {
        drop(timeout(EXCHANGE_MAX, stage.send(*side, records)).await);
        stage.phone.disconnect().await.expect("records stopped the phone");
        stage.phone.set_proxy(None);
        stage.balanced.counters().await.expect("a header stopped a relay");
        let start = Instant::now();
        while stage.relay.counters().await.expect("records stopped a relay").links > 0 {
            assert!(start.elapsed().as_secs() < 15, "a link outlived its connection");
            sleep(Duration::from_millis(1)).await;
        }
    });
}

impl Stage {
    async fn start() -> Self {
        let folder = kinfold_fuzz::folders::lasting();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut options = RelayOptions::new(folder.join("relay"));
        options.listen = ([127, 0, 0, 1], 0).into();
        options.metrics = Some(options.listen);
        let (listen, own) = (options.listen, RelayOptions::new(folder.join("balanced")));
        let relay = Relay::start(options).await.unwrap();
        let admission = Some(kinfold::Admission::Open);
        let options = RelayOptions { listen, proxy_protocol: true, admission, ..own };
        let balanced = Relay::start(options).await.unwrap();
        let proxy = TcpListener::bind(listen).await.unwrap();

        let open = async |name| {
            let mut options = PhoneOptions::new(folder.join(name));
            (options.online, options.config.relays) = (false, vec![listed(&listener)]);
            Phone::open(options).await.unwrap()
        };
        // A phone dials only for a journal that it follows. It has no operator, so it adopts no
        // list and never dials an address from an input.
        let (owner, phone) = (open("owner").await, open("phone").await);
        owner.create_identity().await.unwrap();
        phone.accept(&owner.invite(Role::Guardian).await.unwrap()).await.unwrap();
        Self { relay, phone, listener, balanced, proxy }
    }

    async fn send(&self, side: u8, records: &[u8]) -> io::Result<()> {
        match side % 5 {
            0 => {
                write(
                    tls::connect(
                        &credentials(STRANGER),
                        self.relay.contact().key,
                        kinfold::DialRank(0),
                        || TcpStream::connect(self.relay.address()),
                    )
                    .await?,
                    records,
                )
                .await
            }
            1 => {
                self.phone.connect().await.expect("the phone runs");
                write(accept(&self.listener).await?, records).await
            }
            3 => write(TcpStream::connect(self.balanced.address()).await?, records).await,
            4 => {
                let proxy = format!("http://{}", self.proxy.local_addr()?);
                self.phone.set_proxy(Some(proxy.parse().expect("it is a proxy's address")));
                self.phone.connect().await.expect("the phone runs");
                write(self.proxy.accept().await?.0, records).await
            }
            // The relay gives no answer to a client that has hung up.
            _ => {
                let port = self.relay.metrics_address().expect("it serves metrics");
                let mut stream = TcpStream::connect(port).await?;
                stream.write_all(&[records, b"\r\n\r\n"].concat()).await?;
                tokio::io::copy(&mut stream, &mut tokio::io::sink()).await.map(drop)
            }
        }
    }
}

/// Passes over the connections whose diallers have given up.
async fn accept(listener: &TcpListener) -> io::Result<Socket> {
    let key = AlwaysResolvesServerRawPublicKeys::new(credentials(LISTED).signer);
    let acceptor = tls::acceptor(Arc::new(key), None)?;
    loop {
        let stream = traffic::Metered::new(listener.accept().await?.0)?;
        if let Ok(socket) = acceptor.accept(stream).await {
            return Ok(socket.into());
        }
    }
}

/// Writes `records`, and reads until the peer has taken them all and hung up.
async fn write(mut socket: impl AsyncRead + AsyncWrite + Unpin, records: &[u8]) -> io::Result<()> {
    socket.write_all(records).await?;
    socket.shutdown().await?;
    tokio::io::copy(&mut socket, &mut tokio::io::sink()).await.map(drop)
}

fn record(kind: Kind, body: &[u8]) -> Vec<u8> {
    [&Header { kind, bytes: body.len() }.encode(), body].concat()
}

fn listed(listener: &TcpListener) -> Contact {
    let address = listener.local_addr().unwrap().to_string();
    Contact { key: credentials(LISTED).key, address: Some(address) }
}

fn credentials(byte: u8) -> Credentials {
    Credentials::new(&secret(byte))
}

fn secret(byte: u8) -> SigningSecret {
    SigningSecret::from_bytes([byte; 32])
}
