//! A port that takes connections for one relay, or for any number of phones.

use std::collections::HashMap;
use std::future::poll_fn;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;
use std::{fmt, io};

use parking_lot::{Mutex, RwLock};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use tokio::io::Interest;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::task::AbortOnDropHandle;

use super::bounds::{BACKLOG, HANDSHAKE_CROWDED, HANDSHAKES_MAX, SILENCE};
use super::connection::{Connection, Side};
use super::host::Host;
use super::traffic::Metered;
use super::{pump, tls};
use crate::Result;
use crate::files::cannot;

/// How long accepting pauses when it has no descriptor or no place for a handshake.
const PAUSE: Duration = Duration::from_millis(50);

/// A port on which other phones can dial this one.
///
/// Phones may share it: the dialled key picks one, and only one that is open and connected
/// answers. It keeps its address while they close and open. Dropping the last clone frees the port.
#[derive(Clone)]
pub struct Listener {
    hosts: Arc<Hosts>,
    port: Arc<Port>,
}

impl Listener {
    /// Listens on `address`, where port 0 picks a free one. Call it inside a tokio runtime.
    pub fn bind(address: SocketAddr) -> Result<Self> {
        let hosts = Arc::new(Hosts::default());
        let acceptor = tls::acceptor(hosts.clone()).map_err(cannot("set up TLS"))?;
        let door = Arc::new(Door { hosts: hosts.clone(), acceptor, crowded: Notify::new() });
        let port = Port::open(address, |socket| door.run(socket))?;
        Ok(Self { hosts, port: Arc::new(port) })
    }

    /// The address that was bound.
    pub fn address(&self) -> SocketAddr {
        self.port.address
    }

    pub(super) fn add(&self, host: &Arc<Host>) {
        self.hosts.0.write().insert(tls::server_name(host.credentials.key), host.clone());
    }

    pub(super) fn remove(&self, host: &Host) {
        let name = tls::server_name(host.credentials.key);
        let mut hosts = self.hosts.0.write();
        if hosts.get(&name).is_some_and(|listed| listed.id == host.id) {
            hosts.remove(&name);
        }
    }
}

impl fmt::Debug for Listener {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Listener({})", self.address())
    }
}

/// A listening socket and the task that serves it. The port is free as soon as this is dropped,
/// not only when the runtime gets round to ending the task.
pub struct Port {
    pub address: SocketAddr,
    incoming: Incoming,
    _task: AbortOnDropHandle<()>,
}

/// The connections that come to a [`Port`].
#[derive(Clone)]
pub struct Incoming(Arc<Mutex<Option<TcpListener>>>);

impl Port {
    pub fn open<F>(address: SocketAddr, serve: impl FnOnce(Incoming) -> F) -> Result<Self>
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let listen = || {
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            Ok((socket.local_addr()?, socket.listen(BACKLOG)?))
        };
        let (address, socket) = listen().map_err(cannot(format!("listen on {address}")))?;
        let incoming = Incoming(Arc::new(Mutex::new(Some(socket))));
        let task = AbortOnDropHandle::new(tokio::spawn(serve(incoming.clone())));
        Ok(Self { address, incoming, _task: task })
    }
}

impl Drop for Port {
    fn drop(&mut self) {
        self.incoming.0.lock().take();
    }
}

impl Incoming {
    pub async fn next(&self) -> TcpStream {
        loop {
            let accepted = poll_fn(|context| {
                self.0.lock().as_ref().map_or(Poll::Pending, |socket| socket.poll_accept(context))
            });
            match accepted.await {
                Ok((stream, _)) => return stream,
                Err(error) => tracing::warn!(%error, "cannot accept a connection"),
            }
            sleep(PAUSE).await;
        }
    }
}

/// The hosts that are online, by server name.
#[derive(Default)]
struct Hosts(RwLock<HashMap<String, Arc<Host>>>);

impl Hosts {
    fn get(&self, name: Option<&str>) -> Option<Arc<Host>> {
        self.0.read().get(name?).filter(|host| !host.is_cut()).cloned()
    }
}

impl ResolvesServerCert for Hosts {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let Some(host) = self.get(hello.server_name()) else {
            // A relay's key is public, so it shows a dialler with the wrong one what is amiss.
            let hosts = self.0.read();
            let relay =
                hosts.values().next().filter(|host| host.trunks.is_some() && !host.is_cut());
            return relay.map(|relay| relay.credentials.signer.clone());
        };
        // A full host refuses here, before any signature, and the dialler sees that it is busy.
        (host.connections.available_permits() > 0).then(|| host.credentials.signer.clone())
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

/// Takes connections through their handshakes.
struct Door {
    hosts: Arc<Hosts>,
    acceptor: TlsAcceptor,
    /// Tells slow handshakes that another waits for their place.
    crowded: Notify,
}

impl Door {
    async fn run(self: Arc<Self>, incoming: Incoming) {
        let places = Arc::new(Semaphore::new(HANDSHAKES_MAX));
        loop {
            let stream = incoming.next().await;
            let place = loop {
                match timeout(PAUSE, places.clone().acquire_owned()).await {
                    Ok(Ok(place)) => break place,
                    _ => self.crowded.notify_waiters(),
                }
            };
            tokio::spawn(self.clone().admit(stream, place));
        }
    }

    async fn admit(self: Arc<Self>, stream: TcpStream, _place: OwnedSemaphorePermit) {
        let displaced = async {
            sleep(HANDSHAKE_CROWDED).await;
            timeout(SILENCE - HANDSHAKE_CROWDED, self.crowded.notified()).await.ok();
        };
        let admitted = tokio::select! {
            admitted = self.handshake(stream) => admitted,
            () = displaced => Err(io::ErrorKind::TimedOut.into()),
        };
        if let Err(error) = admitted {
            tracing::debug!(%error, "handshake failed");
        }
    }

    async fn handshake(&self, stream: TcpStream) -> io::Result<()> {
        // In a crowd, many have given up or found another gateway by the time that it is their turn.
        if stream.ready(Interest::READABLE).await?.is_read_closed() {
            return Err(io::ErrorKind::ConnectionAborted.into());
        }
        let socket = self.acceptor.accept(Metered::new(stream)?).await?;
        let host = self.hosts.get(socket.get_ref().1.server_name());
        let host = host.ok_or_else(|| io::Error::other("the dialled phone went offline"))?;
        let place = host.connections.clone().try_acquire_owned().map_err(io::Error::other)?;
        let mut socket = Box::new(tls::Socket::from(socket));
        let peer = tls::proved_key(&socket)?;
        socket.get_mut().0.end_handshake(&host.meter);
        let connection = Connection::new(&host, Side::Accepted);
        host.spawn(async move {
            let _held = (place, connection.guard());
            pump::run(&connection, peer, socket).await.ok();
        });
        Ok(())
    }
}
