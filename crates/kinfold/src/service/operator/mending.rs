//! Writing a table that is damaged on the primary anew, from a standby. Relays, backups and moves do this by themselves.
//!
//! No statement can read, replace or delete a row in a bad page, so its mailbox cannot even be forgotten.

use std::pin::pin;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{SinkExt, TryStreamExt};
use tokio::time::{Instant, sleep};

use super::ServiceOperator;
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
/// The server takes a moment to free the lock of a command that has failed.
const UNLOCK_WAIT: Duration = Duration::from_secs(1);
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
        let _: Vec<()> = join_all(self.copies.all.iter().enumerate().map(tend)).await;
    }
}

impl ServiceOperator {
    /// Runs `work` again after mending the damage that it has met. No relay may ever read those rows.
    pub(super) async fn mending<T>(&self, work: impl AsyncFn() -> Result<T>) -> Result<T> {
        let mut last = None;
        loop {
            let error = match work().await {
                Err(error) if last.as_ref() != Some(&error) => error,
                outcome => return outcome,
            };
            let mut is_mended = false;
            for copies in &self.cells {
                for (index, copy) in
                    copies.all.iter().enumerate().filter(|it| it.1.damage.count() > 0)
                {
                    let (_, words) = copy.damage.after(0).await;
                    if error.to_string().contains(&words) {
                        sleep(UNLOCK_WAIT).await;
                        is_mended |= mend(copies, index, &words).await.is_ok();
                    }
                }
            }
            if !is_mended {
                return Err(error);
            }
            last = Some(error);
        }
    }
}

/// What a standby cannot read comes from the primary, so that needs nothing.
async fn mend(copies: &Copies, index: usize, words: &str) -> Result<()> {
    let (mut session, Some(term)) = copies.all[index].reach(None).await? else { return Ok(()) };
    if words.starts_with("table writers has lost a row") {
        let primary = Primary::new(session, term, copies, index).await?;
        return count_again(Held::new(primary, &copies.cell).await?).await;
    }
    let names = [&TABLES.map(|table| table.name)[..], &["roll"]].concat();
    let Some(row) = session.rows(NAMED, &[&&names[..], &words]).await?.pop() else { return Ok(()) };
    let table: &str = column(&row, 0)?;
    if column::<i64>(&row, 1)? > TABLE_BYTES_MAX {
        if let Some(name) = lost_by_all(copies, table, words).await {
            let sql = "delete from roll where list = $1 and name = $2";
            session.rows(sql, &[&table, &name]).await?;
            log_lost(copies, table, 1);
            return Ok(());
        }
        return Err(session.refuse(format!(
            "the table `{table}` is too large to write anew: switch over to another copy"
        )));
    }
    let mut held =
        Held::new(Primary::new(session, term, copies, index).await?, &copies.cell).await?;
    held.session().script(STOP_WRITES).await?;
    held.change(ANNOUNCE).await?;
    let (stamp, mut outcome) = (held.session().value(STAMP, &[]).await?, Ok(()));
    // A page of zeros gives no error, so a standby with fewer rows is no source. No index can count them.
    let (count, due) =
        (format!("select count(ctid) from {table}"), Instant::now() + copies.deadline);
    let others = copies.all.iter().filter(|it| it.site != copies.all[index].site);
    let counted = others.map(async |source| {
        let mut standby = replayed(source, stamp, due).await?;
        let rows = standby.socket.run(standby.client.query_one(&count, &[])).await?;
        Ok((column::<i64>(&rows, 0)?, source, standby))
    });
    let mut sources = Vec::new();
    for counted in join_all(counted).await {
        counted.map_or_else(|error| outcome = Err(error), |source| sources.push(source));
    }
    let has_heard_all = sources.len() + 1 == copies.all.len();
    let most = sources.iter().map(|(rows, ..)| *rows).max();
    for (_, source, mut standby) in sources.into_iter().filter(|it| Some(it.0) == most) {
        let attempt = async {
            replace(table, &mut standby, held.session()).await?;
            let lost = strike_off_lost(table, held.session()).await?;
            if lost > 0 && !has_heard_all {
                return Err(
                    standby.fail("it has lost rows too, and the other standby may have them")
                );
            }
            held.change("commit").await.map(|()| log_lost(copies, table, lost))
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

/// Corrects the cell's sums for the rows that `writers` has lost. One snapshot shows both sides, so commits go on.
/// Those writers are noted as former ones with -1 commits, since nobody knows how many they made.
async fn count_again(mut held: Held) -> Result<()> {
    // Once the page is used again, the index can lead to another's row.
    held.change(
        "set local lock_timeout = '500ms'; select pg_advisory_xact_lock(fence());
        reindex table writers; insert into writers (id) values (0) on conflict do nothing",
    )
    .await?;
    held.change(
        "with struck as (delete from roll where list = 'writers' and name in (select lost_writers_1()) returning name),
            kept as (insert into former_writers select ('x' || encode(name, 'hex'))::bit(64)::bigint, -1 from struck
                on conflict do nothing)
        update writers set held_bytes = writers.held_bytes + found.held_bytes - sums.held_bytes,
            mailboxes = writers.mailboxes + found.mailboxes - sums.mailboxes
        from sums, (
            select coalesce(sum(held_bytes), 0) as held_bytes, count(*) as mailboxes from heads
            where partition_of(name) in (select number from served)
        ) found where id = 0",
    )
    .await?;
    tracing::warn!(cell = held.name, "the cell's mailboxes were counted again");
    Ok(())
}

/// The row that `absent_1` names in these words, if every copy has it on the roll and lacks it.
async fn lost_by_all(copies: &Copies, table: &str, words: &str) -> Option<Vec<u8>> {
    let name = hex::decode(words.rsplit_once(": ")?.1).ok()?;
    let sql = format!("select from roll where name = $1 and {}", is_lost(table));
    for copy in &copies.all {
        let (Session { client, mut socket, .. }, _) = copy.reach(None).await.ok()?;
        socket.run(client.query_one(&sql, &[&name])).await.ok()?;
    }
    Some(name)
}

/// Takes the rows that a table lacks off the roll, and counts them. Their mailboxes are then refilled.
async fn strike_off_lost(table: &str, session: &mut Session) -> Result<u64> {
    // Such a row is only its name, so the roll has all of it.
    if ["banned", "admitted", "lifted", "imported", "seats"].contains(&table) {
        let (lost, lifted) = (is_lost(table), "select from lifted where lifted.name = roll.name");
        let sql = format!(
            "insert into {table} select name from roll where {lost} and not (list = 'banned' and exists({lifted}))"
        );
        session.script(&sql).await?;
    }
    let sql = format!("delete from roll where {}", is_lost(table));
    session.socket.run(session.client.execute(&sql, &[])).await
}

/// A condition on a row of the roll.
fn is_lost(table: &str) -> String {
    format!(
        "list = '{table}'
        and (select it.name = roll.name and it.ctid is not null from {table} it where it.name = roll.name) is not true"
    )
}

fn log_lost(copies: &Copies, table: &str, rows: u64) {
    if rows > 0 {
        tracing::error!(
            cell = copies.cell,
            table,
            rows,
            "no copy has these rows, so members refill them"
        );
    }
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
    to.script(&format!("begin; truncate {table}; alter table {table} disable trigger user"))
        .await?;
    let write = format!("copy {table} from stdin (format binary, freeze)");
    let pour = async {
        let mut sink = pin!(to.client.copy_in(&write).await?);
        while let Some(part) = rows.try_next().await? {
            sink.feed(part).await?;
        }
        sink.finish().await
    };
    from.socket.deadline = to.socket.deadline;
    to.socket.run(async { Ok(from.socket.run(pour).await) }).await??;
    to.script(&format!("alter table {table} enable trigger user")).await
}
