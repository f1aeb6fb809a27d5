//! `/metrics` in Prometheus's text format, and `/health`.

use std::convert::Infallible;
use std::fmt::Write;
use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak, mpsc};
use std::time::Duration;

use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Response, StatusCode};
use hyper_util::rt::TokioIo;
use kinfold_core::{Bucket, DiskError, TEND_MS};
use serde::Serialize;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::keeper::{Opening, Service};
use crate::files::cannot;
use crate::net::{Incoming, Port};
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
/// The counters that can go down.
const GAUGES: [&str; 3] = ["links", "channels", "held_bytes"];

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

/// Runs among the relay's connections, so that `/health` can tell if those are served.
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
        let stream = TokioIo::new(incoming.next().await.0);
        let relay = relay.clone();
        let service = service_fn(move |request: hyper::Request<_>| {
            std::future::ready(Ok::<_, Infallible>(respond(request.uri().path(), &relay)))
        });
        // `writev` can raise `SIGPIPE`.
        let served =
            http1::Builder::new().keep_alive(false).writev(false).serve_connection(stream, service);
        requests.spawn(timeout(PATIENCE, served));
    }
}

fn respond(path: &str, service: &Service) -> Response<String> {
    let answer = |body: Result<String>| match body {
        Ok(body) => (StatusCode::OK, body),
        Err(error) => (StatusCode::SERVICE_UNAVAILABLE, format!("{error}\n")),
    };
    let (status, body) = match path {
        "/metrics" => answer(Ok(measure(service))),
        "/health" => answer(check_health(service)),
        _ => (StatusCode::NOT_FOUND, "this port serves /metrics and /health\n".into()),
    };
    let mut response = Response::new(body);
    *response.status_mut() = status;
    let text = HeaderValue::from_static("text/plain; version=0.0.4; charset=utf-8");
    response.headers_mut().insert(CONTENT_TYPE, text);
    response
}

/// While the disk is down, it leaves out what only the open mailboxes know.
fn measure(service: &Service) -> String {
    let (opening, directory, mut text) =
        (service.opening(), &service.settings.directory, String::new());
    add(&mut text, "disk_open", u8::from(opening.is_ok()), true);
    if let Ok(Opening { mailboxes, cells, host, .. }) = opening.as_deref() {
        if let Some(cells) = cells {
            text.push_str("# TYPE kinfold_cell_up gauge\n");
            for (cell, health) in cells.health() {
                writeln!(text, "kinfold_cell_up{{cell=\"{cell}\"}} {}", u8::from(health.is_ok()))
                    .ok();
            }
        }
        add_fields(&mut text, "", mailboxes.counters(), |name| GAUGES.contains(&name));
        mailboxes
            .journal_count()
            .into_iter()
            .for_each(|count| add(&mut text, "journals", count, true));
        add(&mut text, "connections", host.connection_count(), true);
        add(&mut text, "inbound_bytes", host.arriving_bytes(), true);
        add(&mut text, "outbound_bytes", host.outbound_bytes.load(Relaxed), true);
        add(&mut text, "backlog_bytes", mailboxes.backlog_bytes(), true);
    }
    add_fields(&mut text, "tcp_", service.settings.meter.read(), |_| false);
    add(&mut text, "disk_failures", service.disk_failures.load(Relaxed), false);
    add(&mut text, "relays", directory.relays().len(), true);
    add(&mut text, "relay_list_version", directory.version().unwrap_or(0), true);

    if let Some(bucket) = &service.bucket {
        add(&mut text, "bucket_up", u8::from(bucket.client.is_up()), true);
        add(
            &mut text,
            "bucket_hauls",
            opening.as_ref().map_or(0, |it| it.mailboxes.haul_count()),
            true,
        );
        add_fields(&mut text, "bucket_", bucket.client.counts(), |_| false);
    }
    if let Some(pusher) = &service.pusher {
        add_fields(&mut text, "", &*pusher.counts, |_| false);
        add(&mut text, "push_phones", pusher.waking.phones(), true);
    }
    let handshakes = service.handshakes.lock().clone();
    add(&mut text, "handshakes_failed", handshakes.failed, false);
    add(&mut text, "handshakes_refused", handshakes.refused, false);
    add(&mut text, "connections_over_address_bound", handshakes.over_address_bound, false);
    text.push_str("# TYPE kinfold_handshakes_total counter\n");
    for (version, count) in handshakes.versions {
        writeln!(text, "kinfold_handshakes_total{{wire_version=\"{version}\"}} {count}").ok();
    }
    let [backlog, hurried] = &service.waits.frames;
    hurried.write(&mut text, "hurried_frame");
    backlog.write(&mut text, "other_frame");
    service.waits.disk.write(&mut text, "disk_work");
    text
}

fn check_health(service: &Service) -> Result<String> {
    let opening = service.opening()?;
    // One cell that is down must not take every relay out of its load balancer.
    let cells = opening.cells.iter().flat_map(|cells| cells.health().map(|(_, health)| health));
    cells.reduce(Result::or).unwrap_or(Ok(()))?;
    if opening.mailboxes.is_disk_full() {
        return Err(DiskError::Full.into());
    }
    let unturned_ms = service.clock.monotonic_ms().saturating_sub(service.turned_ms.load(Relaxed));
    if unturned_ms > UNTURNED_MS_MAX {
        return Err(Error::Io(format!("no connection has been served for {unturned_ms} ms")));
    }
    match service.clock.monotonic_ms().saturating_sub(service.tended_ms.load(Relaxed)) {
        ..=UNTENDED_MS_MAX => Ok("ok\n".into()),
        since_ms => Err(Error::Io(format!("the disk has not been synced for {since_ms} ms"))),
    }
}

/// One metric for each field of `numbers`, so that a new counter needs no line here.
fn add_fields(
    text: &mut String,
    prefix: &str,
    numbers: impl Serialize,
    is_gauge: fn(&str) -> bool,
) {
    for (name, value) in toml::Table::try_from(numbers).unwrap_or_default() {
        add(text, &format!("{prefix}{name}"), value, is_gauge(&name));
    }
}

fn add(text: &mut String, name: &str, value: impl std::fmt::Display, is_gauge: bool) {
    let (suffix, kind) = if is_gauge { ("", "gauge") } else { ("_total", "counter") };
    writeln!(text, "# TYPE kinfold_{name}{suffix} {kind}\nkinfold_{name}{suffix} {value}").ok();
}
