//! The task that finds a cell's primary, keeps checking it, and hears its news.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use kinfold_core::Cell;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::cell::{CellLine, EMPTY_COMMIT, Link};
use super::partitions::{Claim, PARTITIONS};
use super::postgres::{Shared, random};
use super::primary::Primary;
use super::readers::Readers;
use super::session::{Session, column};
use super::{news, schema};
use crate::{Error, Result};

/// How often a relay writes a barrier of its own accord, and reads the cell's own row.
const BEAT: Duration = Duration::from_secs(1);

/// The lease is a lock of this session, so the server ends a session that has stopped beating. What it
/// writes need not be durable.
const LISTEN: &str =
    "set idle_session_timeout = '5s'; set synchronous_commit = off; listen kinfold";

/// What a relay has last read about a cell.
#[derive(Clone, Copy, Default)]
pub struct Seen {
    partitions_stamp: i64,
    pub banned_stamp: i64,
    pub admitted_stamp: i64,
    pub imported_stamp: i64,
    pub held_bytes: i64,
    pub mailboxes: i64,
    pub relays: i64,
    /// How many it serves.
    pub partitions: i64,
    /// The log that the slowest standby has yet to flush.
    pub lag_bytes: i64,
    pub has_lease: bool,
    /// It changes when the primary starts, or may have been resumed.
    pub run: i64,
    /// The primary's wall clock in milliseconds, and when it was read.
    pub clock: Option<(i64, Instant)>,
}

pub struct Watch<'a> {
    pub store: &'a Arc<Shared>,
    pub number: Cell,
    pub cell: &'a CellLine,
}

impl Watch<'_> {
    /// Never returns. `tell` hears the outcome of each attempt to reach the cell.
    pub async fn run(&self, tell: impl Fn(Result<()>)) {
        let name = &self.cell.copies.cell;
        let note = |error: Error| {
            let last = std::mem::replace(&mut *self.cell.link.write(), Err(error.clone()));
            if last.err().as_ref() != Some(&error) {
                tracing::error!(cell = name, %error, "the cell is out of reach");
            }
            tell(Err(error));
        };
        if let Err(error) = self.cell.copies.check().await {
            tell(Err(error));
        }
        let go_on = |error| {
            note(error);
            Ok(())
        };
        while let Ok((link, session)) =
            self.cell.copies.seek(async |it| self.begin(it).await, go_on).await
        {
            tracing::info!(primary = %session.socket.label, "the cell is in reach");
            *self.cell.link.write() = Ok(link.clone());
            self.store.hear(None);
            tell(Ok(()));
            let Err(error) = tokio::select! {
                ended = link.unless_failed(self.listen(session)) => ended,
                ended = self.beat(&link) => ended,
                never = link.readers.tend(&self.cell.copies) => Ok(never),
            };
            self.cell.seen.lock().has_lease = false;
            note(link.fail(error));
        }
    }

    async fn begin(&self, mut primary: Primary) -> Result<(Arc<Link>, Session)> {
        let (cell, session) = (self.cell, &mut primary.session);
        schema::migrate(session).await?;
        schema::require_cell(session, self.store.key, &cell.copies.cell).await?;
        self.sign_in(session).await?;
        let (mut listening, _) = cell.copies.all[primary.index].reach(None).await?;
        let nearest = cell.copies.all.iter().position(|copy| copy.site == self.store.site);
        cell.standbys.store(primary.standbys(), Relaxed);
        let readers = Readers::new(cell.copies.all.len(), primary.index, nearest);
        let link = Arc::new(Link::new(primary, readers, random()?));
        cell.write(&link, EMPTY_COMMIT, &[], 0, None).await?;
        listening.script(LISTEN).await?;
        self.look(&mut listening, false).await?;
        Ok((link, listening))
    }

    /// A cell that lacks a commit which this relay has confirmed was put back, or failed over by force. It gets a
    /// new generation before this relay serves it, as does one that was loaded from a dump.
    async fn sign_in(&self, session: &mut Session) -> Result<()> {
        let CellLine { writer, confirmed, copies, .. } = self.cell;
        let sql = "select $2 > last_commit_1($1)";
        let lacks_commit = session.value(sql, &[writer, &confirmed.load(SeqCst)]).await?;
        schema::renew_if_put_back(session, &copies.cell, lacks_commit).await?;
        session.script("select note_silence_1()").await?;
        let sql = "with
            new as (insert into writers (id) values ($1) on conflict do nothing),
            old as (delete from writers where id not in (0, $1) and seen < now() - interval '30 days' returning *),
            kept as (insert into former_writers select id, commits from old
                on conflict (id) do update set commits = greatest(former_writers.commits, excluded.commits))
            update writers set (held_bytes, mailboxes) = (
                select writers.held_bytes + sum(old.held_bytes), writers.mailboxes + sum(old.mailboxes) from old
            ) where id = 0 and exists(select from old)";
        session.rows(sql, &[writer]).await.map(drop)
    }

    async fn beat(&self, link: &Link) -> Result<Infallible> {
        loop {
            let confirmed = self.cell.confirmed.load(SeqCst);
            sleep(BEAT).await;
            let inspect = async |it: &mut Primary| it.inspect().await.map(|()| it.standbys());
            self.cell.standbys.store(self.cell.with_writer(link, inspect).await?, Relaxed);
            if confirmed == self.cell.confirmed.load(SeqCst) {
                self.cell.write(link, EMPTY_COMMIT, &[], 0, None).await?;
            }
        }
    }

    async fn listen(&self, mut session: Session) -> Result<Infallible> {
        let called = Arc::new(Notify::new());
        let (store, call) = (self.store.clone(), called.clone());
        session.socket.on_notification = Box::new(move |it| match news::decode(it.payload()) {
            Some(heads) => store.hear(Some(&heads)),
            None => call.notify_one(),
        });
        loop {
            session.socket.run(async { Ok(timeout(BEAT, called.notified()).await.ok()) }).await?;
            schema::refuse_newer(&mut session).await?;
            let has_lease = self.cell.seen.lock().has_lease;
            let has_lease = self.tend_lease(&mut session, has_lease).await?;
            self.look(&mut session, has_lease).await?;
        }
    }

    /// Takes the lease if it is free, but no more than this relay's share of all. Returns whether it then has it.
    async fn tend_lease(&self, session: &mut Session, has_lease: bool) -> Result<bool> {
        if !self.store.takes_duties.load(Relaxed) {
            return Ok(false);
        }
        let (cells, relays) = (&self.store.cells, self.cell.seen.lock().relays.max(1) as usize);
        let others =
            cells.iter().filter(|cell| cell.seen.lock().has_lease).count() - usize::from(has_lease);
        let sql = "with noted as (update writers set takes_duties = true where id = $1 and not takes_duties)
            select case when $2::boolean = $3 then $2 when $3 then pg_try_advisory_lock(fence() + 2)
                else not pg_advisory_unlock(fence() + 2) end";
        session
            .value(sql, &[&self.cell.writer, &has_lease, &(others < cells.len().div_ceil(relays))])
            .await
    }

    async fn look(&self, session: &mut Session, has_lease: bool) -> Result<()> {
        let sql =
            "select partitions_stamp, banned_stamp, admitted_stamp, held_bytes, mailboxes, relays,
                (extract(epoch from clock_timestamp()) * 1000)::bigint,
                (select coalesce(pg_current_wal_flush_lsn() - min(flush_lsn), 0)::bigint from pg_stat_get_wal_senders()),
                imported_stamp, (extract(epoch from pg_postmaster_start_time()) * 1000000)::bigint # resumption,
                array(select cell from sizes order by cell), array(select held_bytes from sizes order by cell),
                exists(select from lost_writers_1())
            from cell, sums";
        let row = session.row(sql, &[]).await?;
        let mut seen = Seen {
            partitions_stamp: column(&row, 0)?,
            banned_stamp: column(&row, 1)?,
            admitted_stamp: column(&row, 2)?,
            imported_stamp: column(&row, 8)?,
            held_bytes: column(&row, 3)?,
            mailboxes: column(&row, 4)?,
            relays: column(&row, 5)?,
            partitions: self.cell.seen.lock().partitions,
            lag_bytes: column(&row, 7)?,
            has_lease,
            run: column(&row, 9)?,
            clock: Some((column(&row, 6)?, Instant::now())),
        };
        if seen.partitions_stamp != self.cell.seen.lock().partitions_stamp {
            let mut claims = Vec::new();
            for row in session.rows("select number, moves, generation from served", &[]).await? {
                let (number, generation): (i32, i64) = (column(&row, 0)?, column(&row, 2)?);
                let (number, generation) = (number as usize % PARTITIONS, generation as u64);
                claims.push(Claim { number, moves: column(&row, 1)?, generation });
            }
            seen.partitions = claims.len() as i64;
            self.store.partitions.write().hear(self.number, claims);
        }
        let before = std::mem::replace(&mut *self.cell.seen.lock(), seen);
        self.store.held_bytes.fetch_add(seen.held_bytes - before.held_bytes, Relaxed);
        if column(&row, 12)? {
            // Its error has the cell counted again, and the relay goes on meanwhile.
            session.script("select absent_1('writers', it) from lost_writers_1() it").await.ok();
        }
        let notes = column::<Vec<String>>(&row, 10)?.into_iter().zip(column::<Vec<i64>>(&row, 11)?);
        self.exchange_sizes(session, &Vec::from_iter(notes)).await
    }
}
