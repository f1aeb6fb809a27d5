//! The task that runs one [`Visit`], on a connection or on a leg.
//!
//! It reads a frame, works on it and writes the answers, all on one thread unless the disk is
//! needed. It reads nothing meanwhile, so what a phone sends ahead waits in the socket. Each cell
//! commits on a thread of its own, and the guest goes on reading while it does.

use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Wake, Waker};
use std::time::Duration;

use kinfold_core::{Berth, Blocking, CELL_WAIT_MS, Dialler, DiskWait, Pipe, Visit};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::front;
use super::supervisor::{Opening, Service, Stop};
use crate::Result;
use crate::net::{Connection, Reader, Received};

/// How long the chunks of a fast upload wait for more.
const GATHER: Duration = Duration::from_millis(40);
/// How often a guest that the disk keeps waiting looks for a twin.
const REVIEW: Duration = Duration::from_millis(250);

struct Guest {
    watched: Watched,
    visit: Visit,
    service: Arc<Service>,
    /// After the visit, so that it is dropped last.
    opening: Arc<Opening>,
}

/// Work whose panic has the relay open its disk again.
pub struct Watched(pub Arc<Service>);

/// Rings when the mailboxes have news for this connection, or a commit that it waits for has ended.
#[derive(Default)]
pub struct Bell(Notify);

impl Bell {
    /// Waits for a ring, unless there has been one since the last wait.
    pub async fn rung(&self) {
        self.0.notified().await
    }
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

/// Where a guest's frames come from.
enum Inlet {
    Socket(Box<Reader>),
    /// With the bell that the pipe rings.
    Leg(Arc<Pipe>, Arc<Bell>),
}

/// Where they go.
enum Outlet {
    Socket(Arc<Connection>),
    Leg(Arc<Pipe>),
}

/// Serves a phone's connection. In a service of cells that has a front, and guests only on its legs.
pub async fn attend(service: Arc<Service>, opening: Arc<Opening>, reader: Reader) {
    let (dialler, connection) = (reader.dialler(), reader.connection.clone());
    let work: Pin<Box<dyn Future<Output = _> + Send>> = match opening.forwarder.clone() {
        Some(forwarder) => Box::pin(front::converse((service, opening), forwarder, reader)),
        None => {
            let ways = (Inlet::Socket(reader.into()), Outlet::Socket(connection.clone()));
            Box::pin(converse(service, opening, dialler, ways))
        }
    };
    let ended = connection.run(work).await;
    tracing::debug!(peer = ?dialler.peer, ?ended, "connection ended");
}

pub async fn attend_leg(
    service: Arc<Service>,
    opening: Arc<Opening>,
    dialler: Dialler,
    pipe: Pipe,
) {
    let (pipe, bell) = (Arc::new(pipe), Arc::<Bell>::default());
    pipe.wake_by(Some(bell.clone().into()));
    converse(service, opening, dialler, (Inlet::Leg(pipe.clone(), bell), Outlet::Leg(pipe)))
        .await
        .ok();
}

impl Inlet {
    async fn next(&mut self) -> io::Result<(Received, Option<Berth>)> {
        let (pipe, bell) = match self {
            Self::Socket(reader) => {
                let mut received = reader.next().await?;
                let berth = if let Received::Frame(it) = &mut received {
                    it.take_berth(&reader.connection.host)
                } else {
                    None
                };
                return Ok((received, berth));
            }
            Self::Leg(pipe, bell) => (pipe, bell),
        };
        // A front that always has the next frame must not keep the thread.
        tokio::task::consume_budget().await;
        loop {
            match pipe.take_with_berth() {
                Some((frame, _)) if frame.is_empty() => return Ok((Received::Arriving(0), None)),
                Some((frame, berth)) => return Ok((Received::Frame(frame.into()), berth)),
                None if pipe.has_ended() => return Err(io::ErrorKind::UnexpectedEof.into()),
                None => bell.rung().await,
            }
        }
    }
}

impl Outlet {
    /// Says whether the link goes on.
    fn send(&self, frame: Vec<u8>) -> bool {
        match self {
            Self::Socket(connection) => connection.send(frame),
            Self::Leg(pipe) => pipe.try_send(frame),
        }
    }
}

async fn converse(
    service: Arc<Service>,
    opening: Arc<Opening>,
    Dialler { peer, rank, old_key }: Dialler,
    (reader, outlet): (Inlet, Outlet),
) -> io::Result<()> {
    let bell = Arc::<Bell>::default();
    let waker = Some(Waker::from(bell.clone()));
    let visit = Visit::new(&opening.mailboxes, (peer, rank), waker, service.clock.now())
        .under_old_key(old_key);
    let mut guest = Box::new(Guest {
        watched: Watched(service.clone()),
        visit,
        service: service.clone(),
        opening,
    });
    // A read cannot be given up halfway, so it outlasts each turn of the loop.
    let read = async |mut reader: Inlet| (reader.next().await, reader);
    let (mut next, mut timer) = (pin!(read(reader)), pin!(sleep_until(Instant::now())));
    let mut is_armed = false;
    // When the first frame came that has yet to be worked on.
    let mut came = None;
    while came.is_some() || guest.answer(&outlet) {
        // A timer that rings too early costs less than moving it for each frame.
        let due = guest.visit.next_timer().and_then(|at_ms| service.clock.instant(at_ms));
        let due = came.map(|at| at + GATHER).or(due.map(Instant::from));
        if let Some(due) = due.filter(|due| !is_armed || *due < timer.deadline()) {
            timer.as_mut().reset(due);
            is_armed = true;
        }
        let frame = tokio::select! {
            biased;
            (received, reader) = &mut next, if guest.visit.takes_frames() => {
                next.set(read(reader));
                if received.is_err() && guest.visit.may_take_again() {
                    tokio::spawn(guest.finish(bell));
                    return received.map(drop);
                }
                let (received, berth) = received?;
                match received {
                    Received::Frame(frame) => Some((frame, berth)),
                    Received::Arriving(bytes) => {
                        guest.visit.note_arriving(bytes, service.clock.now());
                        None
                    }
                    Received::List(_) => continue,
                }
            }
            () = bell.rung() => None,
            () = &mut timer, if is_armed => {
                is_armed = false;
                None
            }
        };
        // The decoded copy takes the place of the frame's bytes.
        let (frame, _berth) = frame.unzip();
        if let Some(frame) = frame {
            let waited = came.get_or_insert_with(Instant::now).elapsed();
            guest.visit.receive(&frame, service.clock.now());
            if guest.visit.gather_chunks() && waited < GATHER {
                continue;
            }
        }
        guest = guest.work(came.take()).await?;
    }
    drop(guest);
    let Outlet::Socket(connection) = outlet else { return Ok(()) };
    connection.close();
    loop {
        let (received, reader) = next.as_mut().await;
        received?;
        next.set(read(reader));
    }
}

impl Guest {
    async fn work(mut self: Box<Self>, came: Option<Instant>) -> io::Result<Box<Self>> {
        let service = self.service.clone();
        let now = service.clock.now();
        let is_hurried = self.visit.is_hurried();
        let mut is_done = self.report(|visit| visit.work(now, Blocking::Avoided))?;
        if !is_done {
            // It keeps its place meanwhile, which is how the line sees a crowd.
            tokio::task::yield_now().await;
            is_done = self.report(|visit| visit.work(service.clock.now(), Blocking::Lengthy))?;
        }
        if !is_done {
            let (is_hurried, wait) = (self.visit.is_hurried(), self.visit.disk_wait());
            let work = move || {
                let now = self.service.clock.now();
                self.report(|visit| visit.work(now, Blocking::Allowed)).map(|_| self)
            };
            self = tokio::select! {
                biased;
                worked = service.waits.on_disk_thread(is_hurried, work) => worked??,
                () = until_shed(wait, &service) => return Err(io::ErrorKind::TimedOut.into()),
            };
        }
        if let Some(came) = came {
            service.waits.note_frame(is_hurried, came.elapsed());
        }
        Ok(self)
    }

    fn report(&mut self, work: impl FnOnce(&mut Visit) -> Result<bool>) -> io::Result<bool> {
        self.watched.report(work(&mut self.visit))
    }

    /// Queues what the visit has to say, and returns whether the connection goes on.
    fn answer(&mut self, outlet: &Outlet) -> bool {
        self.take_frames().into_iter().all(|frame| outlet.send(frame)) && !self.visit.is_over()
    }

    /// Goes on after the connection has ended, until what the phone sent is stored or refused.
    async fn finish(mut self: Box<Self>, bell: Arc<Bell>) -> io::Result<()> {
        while self.visit.may_take_again() {
            timeout(Duration::from_millis(CELL_WAIT_MS), bell.rung()).await.ok();
            self = self.work(None).await?;
            self.take_frames();
        }
        Ok(())
    }

    fn take_frames(&mut self) -> Vec<Vec<u8>> {
        let frames = self.visit.take_frames(self.service.clock.now());
        commit_if_due(&self.service, &self.opening);
        frames
    }
}

/// Returns once the phone is better off with a twin. Its front says so when the leg ends.
async fn until_shed(wait: DiskWait, service: &Service) {
    sleep(Duration::from_millis(CELL_WAIT_MS)).await;
    while !wait.is_shed(service.clock.now()) {
        sleep(REVIEW).await;
    }
}

/// Starts the commits for which any work has begun to wait.
pub fn commit_if_due(service: &Arc<Service>, opening: &Arc<Opening>) {
    if opening.mailboxes.take_due_commit() {
        let (watched, opening) = (Watched(service.clone()), opening.clone());
        service.waits.spawn(move || commit(watched, &opening));
    }
}

/// Commits for as long as any guest waits for it.
fn commit(service: Watched, opening: &Opening) {
    let (Watched(service), mailboxes) = (&service, &opening.mailboxes);
    while !service.killed.is_cancelled() {
        let pause_ms = mailboxes.commit_pause_ms(service.clock.now());
        std::thread::sleep(Duration::from_millis(pause_ms));
        match mailboxes.commit(&|| service.clock.now()) {
            Ok(true) => {}
            Ok(false) => return,
            Err(error) => return drop(service.stop.send(Stop::Disk(error))),
        }
    }
}

impl Watched {
    /// An error ends the connection, and has the supervisor open the disk again.
    pub fn report<T>(&self, worked: Result<T>) -> io::Result<T> {
        worked.map_err(|error| {
            self.0.stop.send(Stop::Disk(error.clone())).ok();
            io::Error::other(error)
        })
    }
}

impl Drop for Watched {
    /// A panic may have left a mailbox half changed, so nothing more may be saved.
    fn drop(&mut self) {
        if std::thread::panicking()
            && let Ok(opening) = self.0.opening()
        {
            self.0.stop.send(Stop::Disk(opening.mailboxes.note_panic())).ok();
        }
    }
}
