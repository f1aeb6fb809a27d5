//! A push service on loopback, which takes the batches that a run's relays post to it.

use std::net::Ipv4Addr;
use std::sync::mpsc::{Receiver, Sender, channel};

use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response};
use hyper_util::rt::TokioIo;
use kinfold::{PeerKey, PushReason, UrgentMail};
use serde::Deserialize;
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Runtime};

/// It serves until it is dropped.
pub struct PushService {
    url: String,
    phones: Receiver<PeerKey>,
    _runtime: Runtime,
}

#[derive(Deserialize)]
struct Batch {
    pushes: Vec<Push>,
}

#[derive(Deserialize)]
struct Push {
    phone: PeerKey,
    reason: PushReason,
}

impl PushService {
    pub fn start() -> anyhow::Result<Self> {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let listener = runtime.block_on(TcpListener::bind((Ipv4Addr::LOCALHOST, 0)))?;
        let (url, (sender, phones)) = (format!("http://{}/", listener.local_addr()?), channel());
        runtime.spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                let sender = sender.clone();
                let service = service_fn(move |request| take(request, sender.clone()));
                tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(stream), service));
            }
        });
        Ok(Self { url, phones, _runtime: runtime })
    }

    /// The default settings, with their times as a script at `speed` needs them. The period is
    /// rounded up, so that a phone gets no more than its budget.
    pub fn settings(&self, speed: f64) -> UrgentMail {
        let (usual, wall_s) =
            (UrgentMail::default(), |s: u32| (f64::from(s) / speed).ceil() as u32);
        let (period_s, phone_gap_s) = (wall_s(usual.period_s), wall_s(usual.phone_gap_s));
        UrgentMail { url: Some(self.url.clone()), period_s, phone_gap_s, ..usual }
    }

    /// The phones that were named since the last call.
    pub fn phones(&self) -> impl Iterator<Item = PeerKey> {
        self.phones.try_iter()
    }
}

async fn take(
    request: Request<Incoming>,
    phones: Sender<PeerKey>,
) -> anyhow::Result<Response<String>> {
    let batch: Batch = serde_json::from_slice(&request.collect().await?.to_bytes())?;
    // A visible push wakes nothing until a person acts on it.
    let mut silent = batch.pushes.into_iter().filter(|push| !push.reason.is_visible());
    silent.try_for_each(|push| phones.send(push.phone))?;
    Ok(Response::default())
}
