//! Writing a table that is damaged on the primary anew, from a standby. Relays do this by themselves.
//!
//! No statement can read, replace or delete a row in a bad page, so its mailbox cannot even be forgotten.

use std::pin::pin;
use std::time::Duration;

use futures_util::{SinkExt, TryStreamExt};
use tokio::time::{Instant, sleep};

use super::held::{ANNOUNCE, Held, TABLES};
use crate::Result;
use crate::service::cell::CellLine;
use crate::service::copies::{Copies, Copy};
use crate::service::primary::Primary;
use crate::service::session::{Session, column};

/// The cell takes no writes meanwhile. For a larger table, a switchover is far quicker.
const TABLE_BYTES_MAX: i64 = 512 << 20;
/// All relays together hold up a cell for at most one part in so many of the time, if its damage cannot be mended.
const REST_FACTOR: u32 = 10;
const REPLAY_POLL: Duration = Duration::from_millis(20);

/// The tables of which the words name a file or a part, and their sizes.
const NAMED: &str = r"select relname::text, pg_total_relation_size(oid) from pg_class whole
    where oid = any($1::text[]::regclass[]) and exists(
        select from pg_class part
        where oid = any(
            array[whole.oid, whole.reltoastrelid]
            || array(select indexrelid from pg_index where indrelid in (whole.oid, whole.reltoastrelid))
        ) and $2 ~ ('\m(' || pg_relation_filepath(oid) || '|' || relname || ')\M')
    )";

/// Every writer takes the fence. The server ends this session if its relay stands still.
const STOP_WRITES: &str = "set idle_session_timeout = '10s'; set transaction_timeout = '30s';
    set lock_timeout = '3s'; select pg_advisory_lock(fence())";
const STAMP: &str = "select partitions_stamp from cell";

impl CellLine {
    /// Never returns.
    pub async fn keep_mending(&self) {
        let tend = async |(index, copy): (usize, &Copy)| {
            let (mut count, mut logged) = (0, None);
            loop {
                let (new_count, words) = copy.damage.after(count).await;
                let start = Instant::now();
                let failure = mend(&self.copies, index, &words).await.err();
                if let Some(error) = failure.as_ref().filter(|_| failure != logged) {
                    tracing::error!(%error, "the damage is not mended");
                }
                let relays = if failure.is_some() { self.seen.lock().relays.max(1) } else { 1 };
                (count, logged) = (new_count, failure);
                sleep(start.elapsed() * REST_FACTOR * relays as u32).await;
            }
        };
        let _: Vec<()> =
            futures_util::future::join_all(self.copies.all.iter().enumerate().map(tend)).await;
    }
}

/// What a standby cannot read comes from the primary, so that needs nothing.
async fn mend(copies: &Copies, index: usize, words: &str) -> Result<()> {
    let (mut session, Some(term)) = copies.all[index].reach(None).await? else { return Ok(()) };
    let names = TABLES.map(|table| table.name);
    let Some(row) = session.rows(NAMED, &[&&names[..], &words]).await?.pop() else { return Ok(()) };
    let table: &str = column(&row, 0)?;
    if column::<i64>(&row, 1)? > TABLE_BYTES_MAX {
        return Err(session.refuse(format!(
            "the table `{table}` is too large to write anew: switch over to another copy"
        )));
    }
    let mut held =
        Held::new(Primary::new(session, term, copies, index).await?, &copies.cell).await?;
    held.session().script(STOP_WRITES).await?;
    held.change(ANNOUNCE).await?;
    let (stamp, mut outcome) = (held.session().value(STAMP, &[]).await?, Ok(()));
    for source in copies.all.iter().filter(|it| it.site != copies.all[index].site) {
        let attempt = async {
            let mut standby = replayed(source, stamp, Instant::now() + copies.deadline).await?;
            replace(table, &mut standby, held.session()).await?;
            held.change("commit").await
        };
        outcome = attempt.await;
        if outcome.is_ok() {
            let (cell, from) = (&copies.cell, &source.site);
            tracing::warn!(cell, table, from, "a damaged table was written anew");
            break;
        }
        held.session().script("rollback").await?;
    }
    outcome
}

/// A standby that shows the primary's last `stamp` has all rows that the primary had then, and no others.
async fn replayed(copy: &Copy, stamp: i64, due: Instant) -> Result<Session> {
    let (mut standby, _) = copy.reach(None).await?;
    while standby.value::<i64>(STAMP, &[]).await? != stamp {
        if Instant::now() > due {
            return Err(standby.fail("it has yet to apply the primary's log"));
        }
        sleep(REPLAY_POLL).await;
    }
    Ok(standby)
}

/// Leaves a transaction open, in which the table and its indexes have new files. Without `freeze`, a query that
/// has waited for it would find the table empty.
async fn replace(table: &str, from: &mut Session, to: &mut Session) -> Result<()> {
    // This takes its lock before the standby applies the primary's.
    let read = format!("copy {table} to stdout (format binary)");
    let mut rows = pin!(from.socket.run(from.client.copy_out(&read)).await?);
    to.script(&format!("begin; truncate {table}")).await?;
    let write = format!("copy {table} from stdin (format binary, freeze)");
    let pour = async {
        let mut sink = pin!(to.client.copy_in(&write).await?);
        while let Some(part) = rows.try_next().await? {
            sink.feed(part).await?;
        }
        sink.finish().await
    };
    from.socket.deadline = to.socket.deadline;
    to.socket.run(async { Ok(from.socket.run(pour).await) }).await?.map(drop)
}
