//! The thread that opens a relay's mailboxes, tends them, and opens them again after a disk error.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use kinfold_core::crypto::SigningSecret;
use kinfold_core::{Forwarder, Mailboxes, Quarantine, TEND_MS};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use super::admission::Admitting;
use super::between::Between;
use super::push::Pusher;
use super::tidier::Tidier;
use super::waits::Waits;
use super::{RelayOptions, guest, hauls, leaving};
use crate::bucket::OpenBucket;
use crate::driver::{Clock, REOPEN_MAX, REOPEN_MIN};
use crate::net::{Credentials, Handshakes, Host, Settings};
use crate::{Error, Listener, Result};

/// A sleep between tendings that lasts this much too long shows that the process or its machine stood
/// still. Tending may be slow while phones are served, so it takes much more of that.
const SLEEP_LATE_MS: u64 = 1_000;
const TENDING_MS_MAX: u64 = 10_000;

/// What lasts for as long as the relay runs.
pub struct Service {
    pub options: RelayOptions,
    pub secret: SigningSecret,
    pub credentials: Credentials,
    pub old_keys: Vec<Credentials>,
    pub settings: Settings,
    pub clock: Clock,
    pub waits: Waits,
    pub bucket: Option<OpenBucket>,
    pub pusher: Option<Pusher>,
    /// If it is a relay of a service of cells.
    pub between: Option<Arc<Between>>,
    /// Cancelling it cuts every connection at once.
    pub killed: CancellationToken,
    pub stop: Sender<Stop>,
    pub opening: Mutex<Result<Weak<Opening>>>,
    pub handshakes: Arc<Mutex<Handshakes>>,
    /// When it started, by the wall clock.
    pub started_s: u64,
    pub disk_failures: AtomicU64,
    pub quarantine: Arc<Quarantine>,
    /// When the disk last took all that was stored.
    pub tended_ms: AtomicU64,
    /// When the runtime that serves the connections last ran a task of the metrics' server.
    pub turned_ms: AtomicU64,
}

/// The mailboxes, from one opening of the disk until it is closed or fails.
pub struct Opening {
    pub mailboxes: Arc<Mailboxes>,
    /// If it is a relay of a service of cells.
    pub forwarder: Option<Arc<Forwarder>>,
    pub host: Arc<Host>,
    /// Its end tells the supervisor that nothing uses the disk any more.
    _user: Sender<()>,
}

/// Why an opening ends.
pub enum Stop {
    Close,
    /// The disk has failed, or work on it has panicked.
    Disk(Error),
    /// A layout says that it has left its service.
    Dismissed(Error),
}

impl Service {
    /// The open mailboxes, or why they are not.
    pub fn opening(&self) -> Result<Arc<Opening>> {
        self.opening.lock().clone()?.upgrade().ok_or(Error::Closed)
    }
}

pub struct Supervisor {
    pub service: Arc<Service>,
    pub listener: Listener,
    pub stops: Receiver<Stop>,
    /// Is told when the mailboxes are first open.
    pub started: Option<oneshot::Sender<()>>,
}

impl Supervisor {
    /// Returns once the relay is closed, or if its first opening fails.
    pub fn run(mut self) -> Result<()> {
        let ended = self.keep_open();
        self.service.between.iter().for_each(|between| between.close_port());
        ended
    }

    fn keep_open(&mut self) -> Result<()> {
        let (mut backoff, mut admitting) = (Duration::ZERO, Admitting::default());
        loop {
            let start = Instant::now();
            let membership = self.service.between.as_ref().and_then(|it| it.membership());
            let opened = self.service.options.open_mailboxes(membership).and_then(|mailboxes| {
                admitting.begin(&self.service, &mailboxes).map(|()| mailboxes)
            });
            let error = match opened.map(|it| self.serve(it, &mut admitting)) {
                Ok(Ok(ended)) => return ended,
                Err(error) if self.started.is_some() => return Err(error),
                Ok(Err(error)) | Err(error) => error,
            };
            if start.elapsed() > REOPEN_MAX {
                backoff = Duration::ZERO;
            }
            tracing::error!(%error, retry_ms = backoff.as_millis(), "reopening the disk");
            self.service.disk_failures.fetch_add(1, Relaxed);
            *self.service.opening.lock() = Err(error.clone());
            // The other guests of the failed opening have reported the same error.
            let retry = Instant::now() + backoff;
            while let Ok(stop) = self.stops.recv_timeout(retry.duration_since(Instant::now())) {
                if !matches!(stop, Stop::Disk(_)) {
                    return Err(error);
                }
            }
            backoff = (backoff * 2).clamp(REOPEN_MIN, REOPEN_MAX);
        }
    }

    /// Returns how the relay ends, or the disk error after which it goes on. Either way, nothing
    /// else has the mailboxes by then.
    fn serve(
        &mut self,
        mailboxes: Arc<Mailboxes>,
        admitting: &mut Admitting,
    ) -> Result<Result<()>> {
        let (service, (_user, users)) = (self.service.clone(), mpsc::channel());
        let hauls = match hauls::start(&service, &mailboxes, &_user, self.started.is_some()) {
            Err(error) if self.started.is_some() => return Ok(Err(error)),
            started => started?,
        };
        mailboxes.keep_quarantine(&service.quarantine);
        service.pusher.iter().for_each(|pusher| mailboxes.wake_phones(pusher.waking.clone()));
        service.options.metrics.inspect(|_| service.waits.quorum.follow(&mailboxes));
        let host = Host::new(&service.settings, service.credentials.clone(), &service.killed);
        host.old_keys.get_or_init(|| service.old_keys.clone());
        let (asked, shared) = (Arc::downgrade(&mailboxes), service.clone());
        let takes_dial =
            move |rank| asked.upgrade().is_some_and(|it| it.takes_dial(rank, shared.clock.now()));
        host.takes_dial.get_or_init(|| Box::new(takes_dial));
        let forwarder =
            service.between.as_ref().map(|it| it.forwarder(&mailboxes, &service.options));
        let opening = Arc::new(Opening {
            mailboxes: mailboxes.clone(),
            forwarder: forwarder.clone(),
            host: host.clone(),
            _user,
        });
        let mut tidier = Tidier::start(&service, &opening)?;
        *service.opening.lock() = Ok(Arc::downgrade(&opening));
        let joined = service.between.as_ref().map(|between| between.join(&service, &opening));
        let shared = service.clone();
        self.listener.add(&host, move |reader| {
            Box::pin(guest::attend(shared.clone(), opening.clone(), reader))
        });
        let expect_within = |within_ms| mailboxes.expect_within(within_ms, service.clock.now());
        let note_tended = || service.tended_ms.store(service.clock.monotonic_ms(), Relaxed);
        note_tended();
        let stop = loop {
            expect_within(TEND_MS + SLEEP_LATE_MS);
            self.started.take().map(|started| started.send(()));
            match self.stops.recv_timeout(Duration::from_millis(TEND_MS)) {
                Ok(stop) => break stop,
                Err(RecvTimeoutError::Disconnected) => break Stop::Close,
                Err(RecvTimeoutError::Timeout) => {}
            }
            expect_within(TENDING_MS_MAX);
            let followed = admitting.follow(&service, &mailboxes);
            if let Err(error) = followed.and_then(|()| mailboxes.do_chores(service.clock.now())) {
                break Stop::Disk(error);
            }
            tidier.go_on(&mailboxes).then(note_tended);
        };
        if matches!(stop, Stop::Close) && service.options.is_of_service() {
            leaving::send_phones_away(&self.listener, &host, (&mailboxes, forwarder.as_deref()));
        }
        self.listener.remove(&host);
        host.cut();
        drop((hauls, joined, tidier));
        users.recv().ok();
        match stop {
            Stop::Close if service.killed.is_cancelled() => Ok(Ok(())),
            Stop::Close => {
                let now = service.clock.now();
                Ok(mailboxes.close(now).and_then(|()| mailboxes.close_pushes(now)))
            }
            Stop::Dismissed(error) => Ok(Err(error)),
            Stop::Disk(error) => Err(error),
        }
    }
}

#[cfg(test)]
mod tests;
