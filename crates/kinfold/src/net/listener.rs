//! A port that takes connections for one relay, or for any number of phones.

use std::fmt;
use std::future::poll_fn;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use super::bounds::BACKLOG;
use super::door::{Door, Entry, Handshakes, Hosts};
use super::host::Host;
use super::reader::Reader;
use crate::Result;
use crate::files::cannot;

/// How long accepting pauses when it has no descriptor.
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
        Self::bind_for(Entry::PHONE, address)
    }

    pub(crate) fn bind_for(entry: Entry, address: SocketAddr) -> Result<Self> {
        let hosts = Hosts::new(entry);
        let door = Door::new(&hosts).map_err(cannot("set up TLS"))?;
        let port = Port::open(address, |socket| door.run(socket))?;
        Ok(Self { hosts, port: Arc::new(port) })
    }

    /// The address that was bound.
    pub fn address(&self) -> SocketAddr {
        self.port.address
    }

    /// Refuses all further connections, and leaves those that there are.
    #[cfg(feature = "relay")]
    pub(crate) fn close_port(&self) {
        self.port.incoming.0.lock().take();
    }

    pub(crate) fn handshakes(&self) -> Arc<Mutex<Handshakes>> {
        self.hosts.handshakes.clone()
    }

    /// Runs `serve` for each connection that is dialled to `host`.
    pub(crate) fn add(
        &self,
        host: &Arc<Host>,
        serve: impl Fn(Reader) -> Pin<Box<dyn Future<Output = ()> + Send>> + Send + Sync + 'static,
    ) {
        let serve = Arc::new(serve);
        for name in host.server_names() {
            self.hosts.by_name.write().insert(name, (host.clone(), serve.clone()));
        }
    }

    pub(crate) fn remove(&self, host: &Arc<Host>) {
        let mut hosts = self.hosts.by_name.write();
        for name in host.server_names() {
            if hosts.get(&name).is_some_and(|(listed, _)| Arc::ptr_eq(listed, host)) {
                hosts.remove(&name);
            }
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
    pub async fn next(&self) -> (TcpStream, SocketAddr) {
        let mut is_told = false;
        loop {
            let accepted = poll_fn(|context| {
                self.0.lock().as_ref().map_or(Poll::Pending, |socket| socket.poll_accept(context))
            });
            match accepted.await {
                Ok(accepted) => return accepted,
                Err(_) if std::mem::replace(&mut is_told, true) => {}
                Err(error) => tracing::warn!(%error, "cannot accept a connection"),
            }
            sleep(PAUSE).await;
        }
    }
}
