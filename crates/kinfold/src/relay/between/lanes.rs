//! How each lane to another relay is, for the log, the metrics and `status`.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kinfold_core::layout::{Layout, Post};
use parking_lot::Mutex;
use tokio::sync::{Mutex as AsyncMutex, OwnedMutexGuard};

use crate::cells::PeerStatus;
use crate::cells::greeting::Purpose;
use crate::net::Connection;

/// A lane that keeps failing for one cause is logged this often.
const LOG_EVERY: Duration = Duration::from_secs(60);

/// A lane is one purpose with one relay, and has one connection at a time. A twin's are next to each other.
pub struct Lanes(Vec<Arc<Lane>>);

pub struct Lane {
    pub relay: Post,
    pub purpose: Purpose,
    record: Mutex<Record>,
    /// Held while a frame is worked on, which may outlast its connection.
    worker: Arc<AsyncMutex<()>>,
}

struct Record {
    state: State,
    links_ended: u64,
    /// When it last came up.
    linked: Instant,
    /// The last cause in the log, and when it was written.
    logged: Option<(String, Instant)>,
    /// Whether the log says that it is up.
    seems_up: bool,
}

enum State {
    Down { cause: String, since: Instant },
    Up(Arc<Connection>),
}

/// One attempt at having a connection for a lane.
pub struct Turn {
    lane: Arc<Lane>,
    connection: Option<Arc<Connection>>,
}

impl Lanes {
    /// All that the relay at `own` needs. Those that it had under the `last` layout keep their records.
    pub fn new(layout: &Layout, own: &Post, last: Option<&Self>) -> Self {
        let lane = |relay: &Post, purpose| {
            let mut kept = last.into_iter().flat_map(Self::all);
            if let Some(lane) = kept.find(|it| (&it.relay, it.purpose) == (relay, purpose)) {
                return lane.clone();
            }
            let state = State::Down { cause: "it has not connected".into(), since: Instant::now() };
            let record = Mutex::new(Record {
                state,
                links_ended: 0,
                linked: Instant::now(),
                logged: None,
                seems_up: false,
            });
            Arc::new(Lane { relay: relay.clone(), purpose, record, worker: Arc::default() })
        };
        let others = layout.relays().iter().filter(|other| other.cell != own.cell);
        let twins = layout.twins_of(own).chain(others).flat_map(|other| {
            layout.lanes_between(own, other).iter().map(|kind| lane(other, Purpose::Twin(*kind)))
        });
        let others = layout.relays().iter().filter(|other| own.shares_trunk(other));
        Self(twins.chain(others.map(|other| lane(other, Purpose::Trunk))).collect())
    }

    pub fn all(&self) -> impl Iterator<Item = &Arc<Lane>> {
        self.0.iter()
    }

    pub fn has(&self, lane: &Arc<Lane>) -> bool {
        self.all().any(|it| Arc::ptr_eq(it, lane))
    }

    /// For each relay, the worst of its lanes that are `wanted`.
    pub fn status(&self, wanted: impl Fn(Purpose) -> bool) -> Vec<PeerStatus> {
        let status = |lanes: &[&Arc<Lane>]| {
            let (fault, fault_s) = lanes.iter().find_map(|lane| lane.fault()).unzip();
            PeerStatus {
                name: lanes[0].relay.name.clone(),
                fault,
                fault_s: fault_s.unwrap_or(0),
                linked_ms: lanes
                    .iter()
                    .map(|it| it.record.lock().linked.elapsed().as_millis() as u64)
                    .max()
                    .unwrap_or(0),
                links_ended: lanes.iter().map(|it| it.record.lock().links_ended).sum(),
            }
        };
        let lanes = Vec::from_iter(self.all().filter(|lane| wanted(lane.purpose)));
        lanes.chunk_by(|one, other| one.relay.key == other.relay.key).map(status).collect()
    }
}

impl Lane {
    pub fn begin(self: &Arc<Self>) -> Turn {
        Turn { lane: self.clone(), connection: None }
    }

    pub fn is_down(&self) -> bool {
        matches!(self.record.lock().state, State::Down { .. })
    }

    /// What is wrong, and for how many seconds it has been.
    fn fault(&self) -> Option<(String, u64)> {
        match &self.record.lock().state {
            State::Down { cause, since } => Some((cause.clone(), since.elapsed().as_secs())),
            State::Up(connection) => Some(("it is silent".into(), connection.overdue()?.as_secs())),
        }
    }
}

impl Turn {
    pub fn relay(&self) -> &Post {
        &self.lane.relay
    }

    pub fn purpose(&self) -> Purpose {
        self.lane.purpose
    }

    /// The lane has this connection from now on, in place of any other.
    pub fn succeed(&mut self, connection: &Arc<Connection>) {
        let Lane { relay, purpose, record, .. } = &*self.lane;
        self.connection = Some(connection.clone());
        let mut record = record.lock();
        record.linked = Instant::now();
        if let State::Up(older) =
            std::mem::replace(&mut record.state, State::Up(connection.clone()))
        {
            older.cut();
            record.links_ended += 1;
        }
        if !std::mem::replace(&mut record.seems_up, true) {
            tracing::info!(relay = relay.name, ?purpose, "reached a relay");
        }
    }

    /// Waits until the lane's last frame has been worked on, whichever connection brought it. So frames stay in
    /// order, and a disk that hangs takes only one connection's threads for each lane.
    pub async fn worker(&self) -> OwnedMutexGuard<()> {
        self.lane.worker.clone().lock_owned().await
    }

    /// Notes why it has failed, and logs that.
    pub fn end(mut self, error: &io::Error) {
        let why = match error.kind() {
            io::ErrorKind::TimedOut => "it does not answer".into(),
            io::ErrorKind::UnexpectedEof | io::ErrorKind::ConnectionReset => "it hung up".into(),
            _ => error.to_string(),
        };
        self.note_down(&why);
        let Lane { relay, purpose, record, .. } = &*self.lane;
        let mut record = record.lock();
        let is_known = record
            .logged
            .as_ref()
            .is_some_and(|(last, at)| *last == why && at.elapsed() < LOG_EVERY);
        if !is_known && matches!(record.state, State::Down { .. }) {
            tracing::warn!(relay = relay.name, ?purpose, why, "cannot work with a relay");
            (record.logged, record.seems_up) = (Some((why, Instant::now())), false);
        }
    }

    /// It does nothing if the lane has another connection.
    fn note_down(&mut self, why: &str) {
        let (own, mut record) = (self.connection.take(), self.lane.record.lock());
        match &mut record.state {
            State::Up(current) if own.is_some_and(|own| Arc::ptr_eq(&own, current)) => {
                record.state = State::Down { cause: why.into(), since: Instant::now() };
                record.links_ended += 1;
            }
            State::Up(_) => {}
            State::Down { cause, .. } => *cause = why.into(),
        }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        if self.connection.is_some() {
            self.note_down("this relay has closed its disk");
        }
    }
}
