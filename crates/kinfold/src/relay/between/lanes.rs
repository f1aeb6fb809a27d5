//! How each lane to each twin is, for the log, the metrics and `status`.

use std::io;
use std::sync::Arc;
use std::time::Instant;

use kinfold_core::TwinLane;
use kinfold_core::layout::{Post, Site};
use parking_lot::Mutex;
use tokio::sync::{Mutex as AsyncMutex, OwnedMutexGuard};

use crate::cells::TwinStatus;
use crate::net::Connection;

/// Those of one twin are next to each other.
pub struct Lanes(Vec<Arc<Lane>>);

struct Lane {
    twin: Post,
    lane: TwinLane,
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
    pub fn new<'a>(twins: impl Iterator<Item = &'a Post>) -> Self {
        let lane = |twin: &Post, lane| {
            let state = State::Down { cause: "it has not connected".into(), since: Instant::now() };
            let record = Mutex::new(Record { state, links_ended: 0 });
            Arc::new(Lane { twin: twin.clone(), lane, record, worker: Arc::default() })
        };
        Self(twins.flat_map(|twin| TwinLane::ALL.map(|it| lane(twin, it))).collect())
    }

    /// `site` must be a twin's.
    pub fn begin(&self, site: Site, lane: TwinLane) -> Turn {
        let lane = self.0.iter().find(|it| (it.twin.site, it.lane) == (site, lane));
        Turn { lane: lane.expect("each twin has every lane").clone(), connection: None }
    }

    pub fn twins(&self) -> Vec<TwinStatus> {
        let status = |lanes: &[Arc<Lane>]| {
            let (fault, fault_s) = lanes.iter().find_map(|lane| lane.fault()).unzip();
            TwinStatus {
                name: lanes[0].twin.name.clone(),
                fault,
                fault_s: fault_s.unwrap_or(0),
                links_ended: lanes.iter().map(|it| it.record.lock().links_ended).sum(),
            }
        };
        self.0.chunks(TwinLane::ALL.len()).map(status).collect()
    }
}

impl Lane {
    /// What is wrong, and for how many seconds it has been.
    fn fault(&self) -> Option<(String, u64)> {
        match &self.record.lock().state {
            State::Down { cause, since } => Some((cause.clone(), since.elapsed().as_secs())),
            State::Up(connection) => Some(("it is silent".into(), connection.overdue()?.as_secs())),
        }
    }
}

impl Turn {
    pub fn place(&self) -> (Site, TwinLane) {
        (self.lane.twin.site, self.lane.lane)
    }

    /// The lane has this connection from now on, in place of any other.
    pub fn succeed(&mut self, connection: &Arc<Connection>) {
        let Lane { twin, lane, record, .. } = &*self.lane;
        self.connection = Some(connection.clone());
        let mut record = record.lock();
        match std::mem::replace(&mut record.state, State::Up(connection.clone())) {
            State::Up(older) => {
                older.cut();
                record.links_ended += 1;
            }
            State::Down { .. } => tracing::info!(twin = twin.name, ?lane, "reached a twin"),
        }
    }

    /// Waits until the lane's last frame has been worked on, whichever connection brought it. So frames stay in
    /// order, and a disk that hangs takes one thread for each lane.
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
            let Lane { twin, lane, .. } = &*self.lane;
            tracing::warn!(twin = twin.name, ?lane, why, "cannot work with a twin");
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
