//! Taking accepted sockets through their handshakes, within the bounds of a listener.

use std::collections::{BTreeMap, HashMap};
use std::net::{IpAddr, Ipv6Addr};
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use parking_lot::{Mutex, RwLock};
use proxy_header::{ParseConfig, ProxyHeader};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use tokio::io::{AsyncReadExt, AsyncWriteExt, Interest};
use tokio::net::TcpStream;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::{sleep, timeout};
use tokio_rustls::{LazyConfigAcceptor, TlsAcceptor};

use super::bounds::{HANDSHAKE_CROWDED, PROXY_HEADER_BYTES_MAX, SILENCE};
use super::host::Host;
use super::listener::Incoming;
use super::liveness::Side;
use super::reader::Reader;
use super::tls;
use super::traffic::Metered;

/// How long accepting waits for a place before it tells slow handshakes to give theirs up.
const CROWDED_AFTER: Duration = Duration::from_millis(50);

/// Who may connect to a listener.
#[derive(Clone, Copy)]
pub struct Entry {
    /// Connections that are not yet authenticated, up to 70 KiB each. At it, further ones wait in
    /// the kernel's backlog.
    pub handshakes_max: usize,
    /// Connections from one IPv4 address or IPv6 /64, other than loopback. A further one is dropped.
    pub address_connections_max: usize,
    /// Whether each connection begins with a load balancer's PROXY header, which names its address.
    pub is_proxied: bool,
    /// Whether a dialler that names another key is shown the host's. A phone's key is not public.
    pub is_relay: bool,
}

impl Entry {
    pub const PHONE: Self = Self {
        handshakes_max: 256,
        address_connections_max: usize::MAX,
        is_proxied: false,
        is_relay: false,
    };
    pub const RELAY: Self = Self {
        handshakes_max: 2048,
        address_connections_max: 1024,
        is_proxied: false,
        is_relay: true,
    };
    pub const BETWEEN_RELAYS: Self = Self { handshakes_max: 64, ..Self::RELAY };
}

/// What has become of the connections that a listener accepted.
#[derive(Clone, Default)]
pub struct Handshakes {
    /// Those begun, by the wire version that the dialler named.
    pub versions: BTreeMap<u8, u64>,
    pub failed: u64,
    /// Those of them that were told `busy`.
    pub refused: u64,
    /// Those dropped at `address_connections_max`.
    pub over_address_bound: u64,
}

/// Runs a connection that a host has accepted.
type Serve = dyn Fn(Reader) -> Pin<Box<dyn Future<Output = ()> + Send>> + Send + Sync;
type Served = (Arc<Host>, Arc<Serve>);

/// The hosts of one listener, and its counts.
pub struct Hosts {
    entry: Entry,
    /// Those that are online, by server name.
    pub by_name: RwLock<HashMap<String, Served>>,
    pub handshakes: Arc<Mutex<Handshakes>>,
    addresses: Mutex<HashMap<IpAddr, usize>>,
}

impl Hosts {
    pub fn new(entry: Entry) -> Arc<Self> {
        let (by_name, handshakes, addresses) = Default::default();
        Arc::new(Self { entry, by_name, handshakes, addresses })
    }

    fn get(&self, name: Option<&str>) -> Option<Served> {
        self.by_name.read().get(name?).filter(|(host, _)| !host.is_cut()).cloned()
    }

    /// The host whose key a dialler is shown.
    fn shown(&self, name: Option<&str>) -> Option<Served> {
        let only = || self.by_name.read().values().next().filter(|_| self.entry.is_relay).cloned();
        self.get(name).or_else(only).filter(|(host, _)| !host.is_cut())
    }

    /// Counts a hello, and says whether `host` has room for its dialler.
    fn takes(&self, host: &Host, hello: &ClientHello<'_>) -> bool {
        if let Some(version) = hello.alpn().into_iter().flatten().find_map(tls::wire_version) {
            *self.handshakes.lock().versions.entry(version).or_default() += 1;
        }
        let has_room = host.connections.available_permits() > 0
            && host.takes_dial.get().is_none_or(|takes| takes(tls::dial_rank(hello)));
        self.handshakes.lock().refused += u64::from(!has_room);
        has_room
    }
}

impl ResolvesServerCert for Hosts {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let (host, _) = self.shown(hello.server_name())?;
        Some(host.old_key(hello.server_name()).unwrap_or(&host.credentials).signer.clone())
    }

    fn only_raw_public_keys(&self) -> bool {
        true
    }
}

impl fmt::Debug for Hosts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Hosts")
    }
}

pub struct Door {
    hosts: Arc<Hosts>,
    acceptor: TlsAcceptor,
    /// Tells slow handshakes that another waits for their place.
    crowded: Notify,
}

impl Door {
    pub fn new(hosts: &Arc<Hosts>) -> io::Result<Arc<Self>> {
        let exchange = cfg_select! {
            all(feature = "relay", target_arch = "x86_64") => super::assembly::exchange(),
            _ => None,
        };
        let acceptor = tls::acceptor(hosts.clone(), exchange)?;
        Ok(Arc::new(Self { hosts: hosts.clone(), acceptor, crowded: Notify::new() }))
    }

    pub async fn run(self: Arc<Self>, incoming: Incoming) {
        let places = Arc::new(Semaphore::new(self.hosts.entry.handshakes_max));
        loop {
            let (stream, from) = incoming.next().await;
            let place = loop {
                match timeout(CROWDED_AFTER, places.clone().acquire_owned()).await {
                    Ok(Ok(place)) => break place,
                    _ => self.crowded.notify_waiters(),
                }
            };
            tokio::spawn(self.clone().admit(stream, from.ip(), place));
        }
    }

    async fn admit(self: Arc<Self>, stream: TcpStream, from: IpAddr, _place: OwnedSemaphorePermit) {
        let displaced = async {
            sleep(HANDSHAKE_CROWDED).await;
            timeout(SILENCE - HANDSHAKE_CROWDED, self.crowded.notified()).await.ok();
        };
        let admitted = tokio::select! {
            admitted = self.handshake(stream, from) => admitted,
            () = displaced => Err(io::ErrorKind::TimedOut.into()),
        };
        if let Err(error) = admitted {
            self.hosts.handshakes.lock().failed += 1;
            tracing::debug!(%error, "handshake failed");
        }
    }

    async fn handshake(&self, mut stream: TcpStream, mut from: IpAddr) -> io::Result<()> {
        if self.hosts.entry.is_proxied {
            match read_proxy_header(&mut stream).await? {
                Some(source) => from = source,
                // The load balancer's own check names no address, and sends nothing more.
                None if stream.peek(&mut [0]).await.unwrap_or(0) == 0 => return Ok(()),
                None => {}
            }
        }
        let Some(counted) = Counted::new(&self.hosts, from) else {
            self.hosts.handshakes.lock().over_address_bound += 1;
            return Ok(());
        };
        // In a crowd, many have given up by the time that it is their turn.
        if stream.ready(Interest::READABLE).await?.is_read_closed() {
            return Err(io::ErrorKind::ConnectionAborted.into());
        }
        let mut hello = LazyConfigAcceptor::new(Default::default(), Metered::new(stream)?).await?;
        let rank = tls::dial_rank(&hello.client_hello());
        let offline = || io::Error::other("the dialled key is not online");
        // It sends no alert, which would say `busy` and keep the phones away long after a start.
        let (shown, _) =
            self.hosts.shown(hello.client_hello().server_name()).ok_or_else(offline)?;
        // A full host refuses before any signature.
        if !self.hosts.takes(&shown, &hello.client_hello()) {
            let refusal = tls::refusal(&hello.client_hello());
            hello.io.write_all(&refusal).await?;
            return Err(io::Error::other("the dialler was told `busy`"));
        }
        let socket = hello.into_stream(self.acceptor.config().clone()).await?;
        let (host, serve) = self.hosts.get(socket.get_ref().1.server_name()).ok_or_else(offline)?;
        let place = host.connections.clone().try_acquire_owned().map_err(io::Error::other)?;
        let old_key = host.old_key(socket.get_ref().1.server_name()).map(|it| it.key);
        let socket = Box::new(tls::Socket::from(socket));
        let mut reader =
            Reader::new(&host, Side::Accepted, (tls::proved_key(&socket)?, rank), socket);
        reader.old_key = old_key;
        let served = serve(reader);
        host.spawn(async move {
            let _held = (place, counted);
            served.await;
        });
        Ok(())
    }
}

/// Takes the header off the stream, in however many pieces it comes, and leaves what follows it.
pub async fn read_proxy_header(stream: &mut TcpStream) -> io::Result<Option<IpAddr>> {
    let (mut buffer, mut taken) = (Vec::new(), 0);
    let config = ParseConfig { include_tlvs: false, ..ParseConfig::default() };
    loop {
        buffer.resize(PROXY_HEADER_BYTES_MAX.min(2 * taken + 256), 0);
        let seen = taken + stream.peek(&mut buffer[taken..]).await?;
        match ProxyHeader::parse(&buffer[..seen], config) {
            Ok((header, bytes)) => {
                let source = header.proxied_address().map(|address| address.source.ip());
                return stream
                    .read_exact(&mut buffer[taken.min(bytes)..bytes])
                    .await
                    .map(|_| source);
            }
            Err(proxy_header::Error::BufferTooShort) if seen > taken => {
                taken += stream.read_exact(&mut buffer[taken..seen]).await?;
            }
            Err(error) => return Err(io::Error::other(error)),
        }
    }
}

/// A connection's place among those of its address.
struct Counted(Arc<Hosts>, IpAddr);

impl Counted {
    fn new(hosts: &Arc<Hosts>, from: IpAddr) -> Option<Self> {
        let address = match from.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        };
        let mut addresses = hosts.addresses.lock();
        let count = addresses.entry(address).or_default();
        let has_room = *count < hosts.entry.address_connections_max;
        (has_room || from.to_canonical().is_loopback()).then(|| {
            *count += 1;
            Self(hosts.clone(), address)
        })
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        let mut addresses = self.0.addresses.lock();
        match addresses.get_mut(&self.1) {
            Some(count @ 2..) => *count -= 1,
            _ => drop(addresses.remove(&self.1)),
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn a_proxy_header_may_be_split_at_any_byte() {
        let second = b"\r\n\r\n\0\r\nQUIT\n\x21\x11\0\x0c\xc0\0\x02\x07\xc0\0\x02\x01\0\x01\0\x02";
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        for header in [&b"PROXY TCP4 192.0.2.7 192.0.2.1 1 2\r\n"[..], second] {
            for (first, rest) in (1..=header.len()).map(|at| header.split_at(at)) {
                let mut near = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
                let mut far = listener.accept().await.unwrap().0;
                near.set_nodelay(true).unwrap();
                near.write_all(first).await.unwrap();
                far.readable().await.unwrap();
                // The reader has its turn first, and so sees only the first piece.
                let rest = [rest, b"!"].concat();
                let (source, _) =
                    tokio::join!(biased; read_proxy_header(&mut far), near.write_all(&rest));
                assert_eq!(source.unwrap(), Some([192, 0, 2, 7].into()), "after {}", first.len());
                assert_eq!(far.read_u8().await.unwrap(), b'!');
            }
        }
    }

    #[tokio::test]
    async fn a_proxy_header_may_have_any_length_that_its_format_allows() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        // A command, a family and the bytes of its addresses: IPv4, IPv6, Unix, unknown and local.
        let forms =
            [(0x21, 0x11, 12), (0x21, 0x21, 36), (0x21, 0x31, 216), (0x21, 0, 0), (0x20, 0, 0)];
        for ((command, family, bytes), length) in
            itertools::iproduct!(forms, [240, 1_184, u16::MAX])
        {
            let mut near = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            let mut far = listener.accept().await.unwrap().0;
            let extra: u16 = length - bytes - 3;
            let start =
                [&b"\r\n\r\n\0\r\nQUIT\n"[..], &[command, family], &length.to_be_bytes()].concat();
            let field = [&[0xe0][..], &extra.to_be_bytes(), &vec![0; extra.into()]].concat();
            let sent = [start, vec![7; bytes.into()], field, vec![b'!']].concat();
            tokio::spawn(async move { near.write_all(&sent).await });
            let source = read_proxy_header(&mut far).await.unwrap();
            assert_eq!(source.is_some(), [0x11, 0x21].contains(&family));
            assert_eq!(far.read_u8().await.unwrap(), b'!', "{family} {length}");
        }
    }
}
