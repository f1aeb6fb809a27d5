//! `/metrics` in Prometheus's text format, and `/health`.

use std::convert::Infallible;
use std::fmt::Write;
use std::sync::{Arc, Weak};
use std::time::Duration;

use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Response, StatusCode};
use hyper_util::rt::TokioIo;
use serde::Serialize;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::driver::Handle;
use crate::net::Incoming;
use crate::{Error, Result};

/// Requests served at once. Further ones wait in the kernel's backlog.
const REQUESTS_MAX: usize = 32;
/// A relay whose thread takes longer to answer is not healthy. A client gets twice as long.
const PATIENCE: Duration = Duration::from_secs(5);
/// The node's counters that can go down.
const NODE_GAUGES: [&str; 3] = ["links", "channels", "held_bytes"];

pub async fn serve(incoming: Incoming, relay: Weak<Handle>) {
    let mut requests = JoinSet::new();
    loop {
        if requests.len() >= REQUESTS_MAX {
            requests.join_next().await;
        }
        let stream = TokioIo::new(incoming.next().await.0);
        let relay = relay.clone();
        let service = service_fn(move |request: hyper::Request<_>| {
            let relay = relay.upgrade();
            async move { Ok::<_, Infallible>(respond(request.uri().path(), relay).await) }
        });
        // `writev` can raise `SIGPIPE`.
        let served =
            http1::Builder::new().keep_alive(false).writev(false).serve_connection(stream, service);
        requests.spawn(timeout(2 * PATIENCE, served));
    }
}

async fn respond(path: &str, relay: Option<Arc<Handle>>) -> Response<String> {
    let measured = async {
        let stuck = |_| Err(Error::Io(format!("the relay did not answer within {PATIENCE:?}")));
        timeout(PATIENCE, measure(relay.ok_or(Error::Closed)?)).await.unwrap_or_else(stuck)
    };
    let (status, body) = match path {
        "/metrics" | "/health" => match measured.await {
            Ok(_) if path == "/health" => (StatusCode::OK, "ok\n".into()),
            Ok(metrics) => (StatusCode::OK, metrics),
            Err(error) => (StatusCode::SERVICE_UNAVAILABLE, format!("{error}\n")),
        },
        _ => (StatusCode::NOT_FOUND, "this port serves /metrics and /health\n".into()),
    };
    let mut response = Response::new(body);
    *response.status_mut() = status;
    let text = HeaderValue::from_static("text/plain; version=0.0.4; charset=utf-8");
    response.headers_mut().insert(CONTENT_TYPE, text);
    response
}

async fn measure(relay: Arc<Handle>) -> Result<String> {
    let (counters, load, openings, handshakes) = relay
        .call(None, |driver| {
            Ok((driver.node()?.counters(), driver.load(), driver.openings, driver.handshakes()))
        })
        .await?;
    let mut text = String::new();
    add_fields(&mut text, "", counters, |name| NODE_GAUGES.contains(&name));
    add_fields(&mut text, "tcp_", relay.meter.read(), |_| false);
    add_fields(&mut text, "", load, |_| true);
    add(&mut text, "handshakes_failed", handshakes.failed, false);
    add(&mut text, "connections_over_address_bound", handshakes.over_address_bound, false);
    text.push_str("# TYPE kinfold_handshakes_total counter\n");
    for (version, count) in handshakes.versions {
        writeln!(text, "kinfold_handshakes_total{{wire_version=\"{version}\"}} {count}").ok();
    }
    add(&mut text, "disk_failures", openings - 1, false);
    add(&mut text, "relays", relay.directory.relays().len(), true);
    add(&mut text, "relay_list_version", relay.directory.version().unwrap_or(0), true);
    Ok(text)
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
