//! `/metrics` in Prometheus's text format, and `/health`.

mod figures;

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak, mpsc};
use std::time::Duration;

use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Response, StatusCode};
use hyper_util::rt::TokioIo;
use kinfold_core::{DiskError, TEND_MS};
use prometheus_client::encoding::prometheus_text;
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_util::sync::{CancellationToken, DropGuard};

pub use self::figures::QuorumWaits;
use super::supervisor::Service;
use crate::files::cannot;
use crate::net::{Incoming, Port, read_proxy_header};
use crate::{Error, Result};

/// Requests served at once. Further ones wait in the kernel's backlog.
const REQUESTS_MAX: usize = 32;
/// How long a client may take.
const PATIENCE: Duration = Duration::from_secs(10);
/// A relay whose disk takes longer over a sync is not healthy.
const UNTENDED_MS_MAX: u64 = TEND_MS + 5_000;
/// How often the relay's runtime shows that it turns, and how long it may fail to.
const TURN_EVERY: Duration = Duration::from_secs(1);
const UNTURNED_MS_MAX: u64 = 10_000;

/// It has a thread of its own, so it answers even if all others are stuck on the disk.
pub struct Server {
    pub port: Port,
    /// Ends that thread.
    _stop: DropGuard,
}

impl Server {
    pub fn start(address: SocketAddr, relay: &Arc<Service>) -> Result<Self> {
        let (stop, (opened, port)) = (CancellationToken::new(), mpsc::channel());
        let (stopped, relay) = (stop.clone(), relay.clone());
        let run = move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            match runtime.map_err(cannot("start a runtime")) {
                Ok(runtime) => runtime.block_on(async {
                    opened.send(Port::open(address, |it| serve(it, relay))).ok();
                    stopped.cancelled().await;
                }),
                Err(error) => drop(opened.send(Err(error))),
            }
        };
        let _stop = stop.drop_guard();
        let thread = std::thread::Builder::new().name("kinfold-metrics".into());
        thread.spawn(run).map_err(cannot("start a thread"))?;
        Ok(Self { port: port.recv().unwrap_or(Err(Error::Closed))?, _stop })
    }
}

/// Runs among the relay's connections, so that `/health` and `status` can tell if those are served.
pub async fn note_turns(relay: Weak<Service>) {
    let note = |relay: Arc<Service>| relay.turned_ms.store(relay.clock.monotonic_ms(), Relaxed);
    while relay.upgrade().map(note).is_some() {
        tokio::time::sleep(TURN_EVERY).await;
    }
}

async fn serve(incoming: Incoming, relay: Arc<Service>) {
    let mut requests = JoinSet::new();
    loop {
        if requests.len() >= REQUESTS_MAX {
            requests.join_next().await;
        }
        requests.spawn(timeout(PATIENCE, answer(incoming.next().await.0, relay.clone())));
    }
}

async fn answer(mut stream: TcpStream, relay: Arc<Service>) -> io::Result<()> {
    // A load balancer may begin with a PROXY header, and Prometheus does not. No GET or HEAD begins as one does.
    let mut first = [0];
    stream.peek(&mut first).await?;
    if relay.options.proxy_protocol && matches!(first, [b'P' | b'\r']) {
        read_proxy_header(&mut stream).await?;
    }
    let service = service_fn(move |request: hyper::Request<_>| {
        std::future::ready(Ok::<_, Infallible>(respond(request.uri().path(), &relay)))
    });
    // `writev` can raise `SIGPIPE`.
    let served = http1::Builder::new()
        .keep_alive(false)
        .writev(false)
        .serve_connection(TokioIo::new(stream), service);
    served.await.map_err(io::Error::other)
}

fn respond(path: &str, service: &Service) -> Response<String> {
    let answer = |body: Result<String>| match body {
        Ok(body) => (StatusCode::OK, body),
        Err(error) => (StatusCode::SERVICE_UNAVAILABLE, format!("{error}\n")),
    };
    let (status, body) = match path {
        "/metrics" => answer(measure(service)),
        "/health" => answer(check_health(service)),
        _ => (StatusCode::NOT_FOUND, "this port serves /metrics and /health\n".into()),
    };
    let mut response = Response::new(body);
    *response.status_mut() = status;
    let text = HeaderValue::from_static(prometheus_text::CONTENT_TYPE);
    response.headers_mut().insert(CONTENT_TYPE, text);
    response
}

fn measure(service: &Service) -> Result<String> {
    let mut text = String::new();
    let encoded = prometheus_text::encode(&mut text, &figures::gather(service));
    encoded.map(|()| text).map_err(|error| Error::Io(format!("cannot write the metrics: {error}")))
}

pub fn check_health(service: &Service) -> Result<String> {
    let opening = service.opening()?;
    if opening.mailboxes.is_disk_full() {
        return Err(DiskError::Full.into());
    }
    service
        .between
        .iter()
        .try_for_each(|between| between.check_health(&opening, service.clock.now()))?;
    let unturned_ms = service.clock.monotonic_ms().saturating_sub(service.turned_ms.load(Relaxed));
    if unturned_ms > UNTURNED_MS_MAX {
        return Err(Error::Io(format!("no connection has been served for {unturned_ms} ms")));
    }
    match service.clock.monotonic_ms().saturating_sub(service.tended_ms.load(Relaxed)) {
        ..=UNTENDED_MS_MAX => Ok("ok\n".into()),
        since_ms => Err(Error::Io(format!("the disk has not been synced for {since_ms} ms"))),
    }
}
