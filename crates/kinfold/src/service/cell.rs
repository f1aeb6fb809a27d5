//! A relay's connections to one cell: one for its commits, and pools for reads.

use std::sync::atomic::{AtomicI64, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use kinfold_core::Term;
use parking_lot::{Mutex, RwLock};
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_postgres::Row;
use tokio_util::sync::CancellationToken;

use super::copies::Copies;
use super::meter::{CellMeter, Meter};
use super::news::Outbox;
use super::primary::Primary;
use super::session::{Session, Values};
use super::watch::Seen;
use crate::{Error, Result};

/// Connections for reads from one copy. At the primary leaves take only some, so that a save never waits behind a
/// backlog.
const READERS: usize = 6;
const LEAF_READERS: usize = 4;
/// A standby that fails to answer in time is left alone for this long.
const STANDBY_REST: Duration = Duration::from_secs(5);
/// A commit has one more deadline's time for each so many bytes.
const BYTES_PER_DEADLINE: usize = 8 << 20;

pub const BARRIER: &str = "select barrier_1($1, $2, 0, 0)";

pub struct CellLine {
    pub copies: Copies,
    /// Or why there is none. Calls then fail at once.
    pub link: RwLock<Result<Arc<Link>>>,
    /// Its row in the table `writers`, and the number of its last commit that was confirmed.
    pub writer: i64,
    pub confirmed: AtomicI64,
    pub seen: Mutex<Seen>,
    pub outbox: Outbox,
    /// Those that could confirm a commit, when the primary was last inspected.
    pub standbys: AtomicI64,
    pub(super) meter: CellMeter,
}

/// The connections to one primary, until a write or the watch fails.
pub struct Link {
    writer: tokio::sync::Mutex<Option<Primary>>,
    primary: Pool,
    leaf_readers: Semaphore,
    /// The copy in the relay's own site, unless that is the primary, and when it last failed.
    standby: Option<Pool>,
    standby_failed: Mutex<Option<Instant>>,
    standby_readers: Semaphore,
    failure: OnceLock<Error>,
    failed: CancellationToken,
}

struct Pool {
    copy: usize,
    places: Semaphore,
    idle: Mutex<Vec<(Session, Option<Term>)>>,
}

impl CellLine {
    pub fn new(copies: Copies, writer: i64, meter: &Meter) -> Self {
        let link = RwLock::new(Err(Error::Io(format!("cell {} has yet to answer", copies.cell))));
        let (confirmed, seen, outbox, standbys) = Default::default();
        Self { meter: meter.of(&copies), copies, link, writer, confirmed, seen, outbox, standbys }
    }

    pub fn link(&self) -> Result<Arc<Link>> {
        self.link.read().clone()
    }

    /// Asks the primary. A read that fails costs only its own connection, since it may just have been slow.
    pub async fn read(&self, sql: &'static str, values: Values<'_>) -> Result<(Vec<Row>, Term)> {
        let link = self.link()?;
        let read = link.unless_failed(link.primary.read(&self.copies, sql, values));
        match self.in_time(read).await?? {
            (rows, Some(term)) => Ok((rows, term)),
            (_, None) => Err(link.fail(Error::Io("its primary has become a standby".into()))),
        }
    }

    /// The same for leaves.
    pub async fn read_leaves(&self, sql: &'static str, values: Values<'_>) -> Result<Vec<Row>> {
        let link = self.link()?;
        let read = async {
            let _place = link.leaf_readers.acquire().await;
            self.read(sql, values).await
        };
        Ok(self.in_time(read).await??.0)
    }

    /// Asks the standby in the relay's own site, if there is one and it answers in time. It may be behind.
    pub async fn read_nearby(&self, sql: &'static str, values: Values<'_>) -> Option<Vec<Row>> {
        let link = self.link().ok()?;
        let standby = link.standby.as_ref()?;
        // The wait behind other reads is not the standby's fault, and the primary has no room for them.
        let _place = link.standby_readers.acquire().await;
        if link.standby_failed.lock().is_some_and(|at| at.elapsed() <= STANDBY_REST) {
            return None;
        }
        let Ok(Ok((rows, _))) = self.in_time(standby.read(&self.copies, sql, values)).await else {
            *link.standby_failed.lock() = Some(Instant::now());
            standby.idle.lock().clear();
            return None;
        };
        Some(rows)
    }

    /// Calls a function that ends in a barrier, and returns once that is in two sites. Its first two values are
    /// the writer and the commit's number, and `values` are the rest, of about `bytes` in all.
    pub async fn write(
        &self,
        link: &Link,
        sql: &'static str,
        values: Values<'_>,
        bytes: usize,
    ) -> Result<(Row, Term)> {
        self.with_writer(link, async |primary| {
            let number = self.confirmed.load(SeqCst) + 1;
            let first: Values = &[&self.writer, &number];
            primary.session.socket.deadline +=
                self.copies.deadline * (bytes / BYTES_PER_DEADLINE) as u32;
            let row = primary.write(sql, &[first, values].concat()).await?;
            self.confirmed.store(number, SeqCst);
            Ok((row, primary.term))
        })
        .await
    }

    /// An error of `work` ends the link, and so the wait of all who come after it.
    pub async fn with_writer<T>(
        &self,
        link: &Link,
        work: impl AsyncFnOnce(&mut Primary) -> Result<T>,
    ) -> Result<T> {
        let mut writer = link.writer.lock().await;
        let mut primary = writer.take().ok_or_else(|| link.fail(Error::Closed))?;
        let work = primary.patiently(&self.copies, work);
        let done = link.unless_failed(work).await.map_err(|error| link.fail(error))?;
        *writer = Some(primary);
        Ok(done)
    }

    async fn in_time<T>(&self, work: impl Future<Output = T>) -> Result<T> {
        let late = |_| Error::Io(format!("cell {} is slow to answer", self.copies.cell));
        timeout(self.copies.deadline, work).await.map_err(late)
    }
}

impl Link {
    /// `nearest` is the copy in the relay's own site.
    pub fn new(primary: Primary, nearest: Option<usize>) -> Self {
        Self {
            primary: Pool::new(primary.index),
            leaf_readers: Semaphore::new(LEAF_READERS),
            standby: nearest.filter(|copy| *copy != primary.index).map(Pool::new),
            standby_failed: Mutex::default(),
            standby_readers: Semaphore::new(READERS),
            writer: Some(primary).into(),
            failure: OnceLock::new(),
            failed: CancellationToken::new(),
        }
    }

    /// Ends it and all that waits for it, and returns the first reason.
    pub fn fail(&self, error: Error) -> Error {
        let first = self.failure.get_or_init(|| error).clone();
        self.failed.cancel();
        first
    }

    pub async fn unless_failed<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        self.failed.run_until_cancelled(work).await.unwrap_or_else(|| Err(self.fail(Error::Closed)))
    }
}

impl Pool {
    fn new(copy: usize) -> Self {
        Self { copy, places: Semaphore::new(READERS), idle: Mutex::default() }
    }

    async fn read(
        &self,
        copies: &Copies,
        sql: &'static str,
        values: Values<'_>,
    ) -> Result<(Vec<Row>, Option<Term>)> {
        let _place = self.places.acquire().await;
        let idle = self.idle.lock().pop();
        let (mut session, term) = match idle {
            Some(reader) => reader,
            None => Box::pin(copies.all[self.copy].reach(None)).await?,
        };
        let rows = session.rows(sql, values).await?;
        self.idle.lock().push((session, term));
        Ok((rows, term))
    }
}
