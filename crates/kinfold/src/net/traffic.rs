//! Counts the bytes that cross sockets.

use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use rustix::net::{SendFlags, sendmsg};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

/// A plain `writev` to a peer that has hung up would end any app that does not ignore `SIGPIPE`.
#[cfg(not(target_vendor = "apple"))]
const NO_SIGPIPE: SendFlags = SendFlags::NOSIGNAL;
/// Here it is an option of the socket, which tokio sets.
#[cfg(target_vendor = "apple")]
const NO_SIGPIPE: SendFlags = SendFlags::empty();

/// rustls asks for 4 KiB at a time, which would be 256 system calls for each MiB.
const READ_AHEAD_BYTES: usize = 120 << 10;

/// Bytes of TCP payload, so with TLS's own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    /// Bytes written.
    pub sent_bytes: u64,
    /// Bytes read.
    pub received_bytes: u64,
    /// The part of both that handshakes took.
    pub handshake_bytes: u64,
    /// Handshakes completed.
    pub connections: u64,
}

/// The traffic of all phones and relays in this process, with that of failed handshakes.
pub fn process_traffic() -> Traffic {
    PROCESS.read()
}

impl Traffic {
    pub(crate) fn since(self, start: Self) -> Self {
        Self {
            sent_bytes: self.sent_bytes - start.sent_bytes,
            received_bytes: self.received_bytes - start.received_bytes,
            handshake_bytes: self.handshake_bytes - start.handshake_bytes,
            connections: self.connections - start.connections,
        }
    }
}

static PROCESS: Meter = Meter::new();

/// A running count of [`Traffic`].
pub struct Meter {
    sent_bytes: AtomicU64,
    received_bytes: AtomicU64,
    handshake_bytes: AtomicU64,
    connections: AtomicU64,
}

impl Meter {
    pub const fn new() -> Self {
        Self {
            sent_bytes: AtomicU64::new(0),
            received_bytes: AtomicU64::new(0),
            handshake_bytes: AtomicU64::new(0),
            connections: AtomicU64::new(0),
        }
    }

    pub fn read(&self) -> Traffic {
        Traffic {
            sent_bytes: self.sent_bytes.load(Relaxed),
            received_bytes: self.received_bytes.load(Relaxed),
            handshake_bytes: self.handshake_bytes.load(Relaxed),
            connections: self.connections.load(Relaxed),
        }
    }
}

/// A TCP stream that counts its bytes.
pub struct Metered {
    stream: TcpStream,
    meter: Arc<Meter>,
    /// When bytes last came. On a slow path TLS shows nothing of them for a long time.
    pub heard: Arc<Mutex<Instant>>,
    /// What was read ahead, and how much of it was taken. It has room only while bytes keep coming.
    ahead: Vec<u8>,
    taken_bytes: usize,
    /// Its leave to have that room, and where it gets one once the handshake has ended.
    permit: Option<OwnedSemaphorePermit>,
    permits: Option<Arc<Semaphore>>,
}

impl Metered {
    /// Counts on a meter of its own, since only the handshake tells whose connection it is.
    pub fn new(stream: TcpStream) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        let (meter, heard) = (Arc::new(Meter::new()), Arc::new(Mutex::new(Instant::now())));
        Ok(Self {
            stream,
            meter,
            heard,
            ahead: Vec::new(),
            taken_bytes: 0,
            permit: None,
            permits: None,
        })
    }

    /// Books the bytes so far as a handshake on `meter`, and counts there from now on. It then reads ahead whenever
    /// it gets one of `permits`.
    pub fn end_handshake(&mut self, meter: &Arc<Meter>, permits: &Arc<Semaphore>) {
        self.permits = Some(permits.clone());
        let handshake = std::mem::replace(&mut self.meter, meter.clone()).read();
        meter.sent_bytes.fetch_add(handshake.sent_bytes, Relaxed);
        meter.received_bytes.fetch_add(handshake.received_bytes, Relaxed);
        self.count(|meter| &meter.connections, 1);
        self.count(|meter| &meter.handshake_bytes, handshake.sent_bytes + handshake.received_bytes);
    }

    fn count_received(&self, bytes: usize) {
        if bytes > 0 {
            self.count(|meter| &meter.received_bytes, bytes as u64);
            *self.heard.lock() = Instant::now();
        }
    }

    fn count(&self, field: impl Fn(&Meter) -> &AtomicU64, amount: u64) {
        field(&self.meter).fetch_add(amount, Relaxed);
        field(&PROCESS).fetch_add(amount, Relaxed);
    }
}

impl AsyncRead for Metered {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = &mut *self;
        if this.taken_bytes == this.ahead.len() && this.ahead.capacity() > 0 {
            this.ahead.clear();
            this.taken_bytes = 0;
            let read = pin!(this.stream.read_buf(&mut this.ahead)).poll(context);
            this.count_received(this.ahead.len());
            if this.ahead.is_empty() {
                (this.ahead, this.permit) = (Vec::new(), None);
                return read.map_ok(drop);
            }
        }
        if this.ahead.is_empty() {
            let before = buffer.filled().len();
            ready!(Pin::new(&mut this.stream).poll_read(context, buffer))?;
            this.count_received(buffer.filled().len() - before);
            if buffer.remaining() == 0 {
                this.permit = this.permits.clone().and_then(|it| it.try_acquire_owned().ok());
                this.ahead.reserve_exact(if this.permit.is_some() { READ_AHEAD_BYTES } else { 0 });
            }
        } else {
            let rest = &this.ahead[this.taken_bytes..];
            let bytes = rest.len().min(buffer.remaining());
            buffer.put_slice(&rest[..bytes]);
            this.taken_bytes += bytes;
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Metered {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let send = || Ok(sendmsg(&self.stream, slices, &mut Default::default(), NO_SIGPIPE)?);
        let written = loop {
            ready!(self.stream.poll_write_ready(context))?;
            match self.stream.try_io(Interest::WRITABLE, send) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                written => break written?,
            }
        };
        self.count(|meter| &meter.sent_bytes, written as u64);
        Poll::Ready(Ok(written))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
