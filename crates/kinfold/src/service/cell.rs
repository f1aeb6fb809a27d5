//! A relay's connections to one cell: one for its commits, and pools for reads.

use std::sync::atomic::{AtomicI64, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use kinfold_core::Term;
use parking_lot::{Mutex, RwLock};
use tokio::time::timeout;
use tokio_postgres::Row;
use tokio_util::sync::CancellationToken;

use super::copies::Copies;
use super::meter::{CellMeter, Meter};
use super::primary::Primary;
use super::readers::Readers;
use super::session::{Query, Values};
use super::watch::Seen;
use crate::{Error, Result};

/// A commit has one more deadline's time for each so many bytes.
const BYTES_PER_DEADLINE: usize = 8 << 20;

pub const EMPTY_COMMIT: &str = "select end_commit_1($1, $2, 0, 0)";

pub struct CellLine {
    pub copies: Copies,
    /// Or why there is none. Calls then fail at once.
    pub link: RwLock<Result<Arc<Link>>>,
    /// Its row in the table `writers`, and the number of its last commit that was confirmed.
    pub writer: i64,
    pub confirmed: AtomicI64,
    pub seen: Mutex<Seen>,
    /// Those that could confirm a commit, when the primary was last inspected.
    pub standbys: AtomicI64,
    pub(super) meter: CellMeter,
}

/// The connections to one primary, until a write or the watch fails.
pub struct Link {
    /// Random for each link.
    tag: u64,
    pub began: Instant,
    writer: tokio::sync::Mutex<Option<Primary>>,
    pub readers: Readers,
    failure: OnceLock<Error>,
    failed: CancellationToken,
}

impl CellLine {
    pub fn new(copies: Copies, writer: i64, meter: &Meter) -> Self {
        let link = RwLock::new(Err(Error::Io(format!("cell {} has yet to answer", copies.cell))));
        let (confirmed, seen, standbys) = Default::default();
        Self { meter: meter.of(&copies), copies, link, writer, confirmed, seen, standbys }
    }

    pub fn link(&self) -> Result<Arc<Link>> {
        self.link.read().clone()
    }

    /// Asks the primary. A read that fails costs only its own connection, since it may just have been slow.
    pub async fn read(&self, sql: &'static str, values: Values<'_>) -> Result<(Vec<Row>, Term)> {
        let link = self.link()?;
        let read = link.unless_failed(link.readers.primary.read(&self.copies, sql, values));
        match self.in_time(read).await?? {
            (rows, Some(term)) => Ok((rows, link.term(term))),
            (_, None) => Err(link.fail(Error::Io("its primary has become a standby".into()))),
        }
    }

    /// The same for leaves.
    pub async fn read_leaves(&self, sql: &'static str, values: Values<'_>) -> Result<Vec<Row>> {
        let link = self.link()?;
        let read = async {
            let _place = link.readers.leaf_readers.acquire().await;
            self.read(sql, values).await
        };
        Ok(self.in_time(read).await??.0)
    }

    /// Asks whichever copy has room, which may be behind. Returns nothing unless that answers in time.
    pub async fn read_any(&self, sql: &'static str, values: Values<'_>) -> Option<Vec<Row>> {
        let link = self.link().ok()?;
        let read = async {
            // The wait behind other reads is no copy's fault.
            let (pool, _place) = link.readers.any().await;
            let read = self.in_time(pool.read(&self.copies, sql, values)).await.flatten();
            read.inspect_err(|_| link.readers.note_failure(pool))
        };
        Some(link.unless_failed(read).await.ok()?.0)
    }

    /// Calls a function that ends in `end_commit_1`, and returns once a barrier after it is in two sites. Its first two
    /// values are the writer and the commit's number, and `values` are the rest, of about `bytes` in all. A `read` must end
    /// in that barrier. Its rows follow the function's own.
    pub async fn write(
        &self,
        link: &Link,
        sql: &'static str,
        values: Values<'_>,
        bytes: usize,
        read: Option<Query<'_>>,
    ) -> Result<(Vec<Row>, Term)> {
        self.with_writer(link, async |primary| {
            let number = self.confirmed.load(SeqCst) + 1;
            let first: Values = &[&self.writer, &number];
            primary.session.socket.deadline +=
                self.copies.deadline * (bytes / BYTES_PER_DEADLINE) as u32;
            let values = [first, values].concat();
            let barrier: Query = ("select from barrier_1($1)", &[&self.writer]);
            let rows = primary.write((sql, &values), read.unwrap_or(barrier)).await?;
            self.confirmed.store(number, SeqCst);
            Ok((rows, link.term(primary.term)))
        })
        .await
    }

    /// The same for a small call that returns one row.
    pub async fn call(&self, sql: &'static str, values: Values<'_>) -> Result<Row> {
        let (rows, _) = self.write(&*self.link()?, sql, values, 0, None).await?;
        rows.into_iter().next().ok_or(Error::Closed)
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
    pub fn new(primary: Primary, readers: Readers, tag: u64) -> Self {
        Self {
            tag,
            began: Instant::now(),
            readers,
            writer: Some(primary).into(),
            failure: OnceLock::new(),
            failed: CancellationToken::new(),
        }
    }

    /// The term of a read or a commit on this link. A `server` keeps its own when it recovers from the crash of one of its
    /// processes, though it drops the heads that it had yet to flush. But that ends the writer's session, and so the link.
    fn term(&self, server: Term) -> Term {
        Term(server.0 ^ self.tag)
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
