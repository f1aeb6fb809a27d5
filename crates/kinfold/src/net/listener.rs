//! A port that takes connections for one relay, or for any number of phones.

use std::fmt;
use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Handle;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use super::bounds::BACKLOG;
use super::door::{Door, Entry, Handshakes, Hosts};
use super::host::Host;
use super::reader::Reader;
use crate::files::cannot;
use crate::{DiskError, Result};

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

    /// The same, for a port that another process may have along with the home. It waits for as long as
    /// `patience`, and then fails with [`DiskError::InUse`].
    pub async fn bind_when_free(address: SocketAddr, patience: Duration) -> Result<Self> {
        let start = tokio::time::Instant::now();
        while listen(address).is_err_and(|error| error.kind() == io::ErrorKind::AddrInUse) {
            if start.elapsed() >= patience {
                return Err(DiskError::InUse(address.to_string()).into());
            }
            sleep(PAUSE).await;
        }
        Self::bind(address)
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
        self.port.close();
    }

    /// Frees a port that was asked for by its number, unless something else has this listener too.
    pub(crate) fn suspend(&self) {
        if self.port.is_fixed && Arc::strong_count(&self.port) == 1 {
            self.port.close();
        }
    }

    /// Takes the port back, if it was freed.
    pub(crate) fn resume(&self) -> Result<()> {
        let Port { address, incoming, runtime, .. } = &*self.port;
        let (mut socket, _entered) = (incoming.0.lock(), runtime.enter());
        if socket.listener.is_none() {
            socket.listener = Some(listen(*address).map_err(|error| match error.kind() {
                io::ErrorKind::AddrInUse => DiskError::InUse(address.to_string()).into(),
                _ => cannot(format!("listen on {address}"))(error),
            })?);
            socket.waiting.take().into_iter().for_each(Waker::wake);
        }
        Ok(())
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
    is_fixed: bool,
    process: u32,
    incoming: Incoming,
    runtime: Handle,
    _task: AbortOnDropHandle<()>,
}

/// The connections that come to a [`Port`].
#[derive(Clone)]
pub struct Incoming(Arc<Mutex<Socket>>);

struct Socket {
    listener: Option<TcpListener>,
    /// The task that waits for a connection.
    waiting: Option<Waker>,
}

impl Port {
    pub fn open<F>(address: SocketAddr, serve: impl FnOnce(Incoming) -> F) -> Result<Self>
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let bound = listen(address).and_then(|socket| Ok((socket.local_addr()?, socket)));
        let is_fixed = address.port() != 0;
        let (address, socket) = bound.map_err(cannot(format!("listen on {address}")))?;
        let incoming =
            Incoming(Arc::new(Mutex::new(Socket { listener: Some(socket), waiting: None })));
        let task = AbortOnDropHandle::new(tokio::spawn(serve(incoming.clone())));
        let (process, runtime) = (std::process::id(), Handle::current());
        Ok(Self { address, is_fixed, process, incoming, runtime, _task: task })
    }

    fn close(&self) {
        let listener = self.incoming.0.lock().listener.take();
        // A forked child's descriptor would keep the port. The child itself must leave it to its parent.
        if let Some(listener) = listener.filter(|_| self.process == std::process::id()) {
            rustix::net::shutdown(&listener, rustix::net::Shutdown::Both).ok();
        }
    }
}

impl Drop for Port {
    fn drop(&mut self) {
        self.close();
    }
}

fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    if address.is_ipv6() {
        // Systems differ in their default, and some have only one way.
        socket2::SockRef::from(&socket).set_only_v6(false).ok();
    }
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

impl Incoming {
    pub async fn next(&self) -> (TcpStream, SocketAddr) {
        let mut is_told = false;
        loop {
            let accepted = poll_fn(|context| {
                let mut socket = self.0.lock();
                socket.waiting = Some(context.waker().clone());
                socket.listener.as_ref().map_or(Poll::Pending, |it| it.poll_accept(context))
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
