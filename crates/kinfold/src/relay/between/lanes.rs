//! How each lane to another relay is, for the log, the metrics and `status`.

use std::io;
use std::sync::Arc;
use std::time::Instant;

use kinfold_core::TwinLane;
use kinfold_core::layout::{Layout, Post};
use parking_lot::Mutex;
use tokio::sync::{Mutex as AsyncMutex, OwnedMutexGuard};

use crate::cells::PeerStatus;
use crate::cells::greeting::Purpose;
use crate::net::Connection;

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
    /// All that the relay at `own` needs.
    pub fn new(layout: &Layout, own: &Post) -> Self {
        let lane = |relay: &Post, purpose| {
            let state = State::Down { cause: "it has not connected".into(), since: Instant::now() };
            let record = Mutex::new(Record { state, links_ended: 0 });
            Arc::new(Lane { relay: relay.clone(), purpose, record, worker: Arc::default() })
        };
        let twins = layout
            .twins_of(own)
            .flat_map(|it| TwinLane::ALL.map(|kind| lane(it, Purpose::Twin(kind))));
        let others = layout.relays().iter().filter(|other| own.shares_trunk(other));
        Self(twins.chain(others.map(|other| lane(other, Purpose::Trunk))).collect())
    }

    pub fn all(&self) -> impl Iterator<Item = &Arc<Lane>> {
        self.0.iter()
    }

    /// For each relay, the worst of its lanes that are `wanted`.
    pub fn status(&self, wanted: impl Fn(Purpose) -> bool) -> Vec<PeerStatus> {
        let status = |lanes: &[&Arc<Lane>]| {
            let (fault, fault_s) = lanes.iter().find_map(|lane| lane.fault()).unzip();
            PeerStatus {
                name: lanes[0].relay.name.clone(),
                fault,
                fault_s: fault_s.unwrap_or(0),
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
        match std::mem::replace(&mut record.state, State::Up(connection.clone())) {
            State::Up(older) => {
                older.cut();
                record.links_ended += 1;
            }
            State::Down { .. } => tracing::info!(relay = relay.name, ?purpose, "reached a relay"),
        }
    }

    /// Waits until the lane's last frame has been worked on, whichever connection brought it. So frames stay in
    /// order, and a disk that hangs takes only one connection's threads for each lane.
    pub async fn worker(&self) -> OwnedMutexGuard<()> {
        self.lane.worker.clone().lock_owned().await
    }

    /// Each new cause is logged once.
    pub fn end(mut self, error: &io::Error) {
        let why = match error.kind() {
            io::ErrorKind::TimedOut => "it does not answer".into(),
            io::ErrorKind::UnexpectedEof | io::ErrorKind::ConnectionReset => "it hung up".into(),
            _ => error.to_string(),
        };
        if self.note_down(&why) {
            let Lane { relay, purpose, .. } = &*self.lane;
            tracing::warn!(relay = relay.name, ?purpose, why, "cannot work with a relay");
        }
    }

    /// Says whether that is news. It is none if the lane has another connection.
    fn note_down(&mut self, why: &str) -> bool {
        let (own, mut record) = (self.connection.take(), self.lane.record.lock());
        match &mut record.state {
            State::Up(current) if own.is_some_and(|own| Arc::ptr_eq(&own, current)) => {
                record.state = State::Down { cause: why.into(), since: Instant::now() };
                record.links_ended += 1;
                true
            }
            State::Up(_) => false,
            State::Down { cause, .. } => std::mem::replace(cause, why.into()) != why,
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
