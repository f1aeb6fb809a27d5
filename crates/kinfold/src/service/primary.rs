//! A session with a cell's primary, which can show that what it has written is in two sites.

use std::time::Duration;

use futures_util::future::try_join_all;
use kinfold_core::Term;
use tokio::time::{Instant, sleep};
use tokio_postgres::Row;
use tokio_postgres::types::PgLsn;

use super::copies::Copies;
use super::session::{Query, Session, column};
use crate::{Error, Result};

/// How far the primary has flushed its log, and how far the best of these standbys has.
const FLUSHED: &str =
    "select pg_current_wal_flush_lsn(), max(flush_lsn) from pg_stat_get_wal_senders()
    where pid = any($1) and sync_state in ('sync', 'quorum')";
/// The same with the place of the session's last barrier. A busy primary has mostly flushed later commits too.
const BARRIER_FLUSHED: &str =
    "select current_setting('kinfold.barrier')::pg_lsn, max(flush_lsn) from pg_stat_get_wal_senders()
    where pid = any($1) and sync_state in ('sync', 'quorum')";

/// Each setting, the value that is refused, and why.
const UNSAFE_SETTINGS: [(&str, &str, &str); 5] = [
    ("fsync", "off", "a power loss could take confirmed writes with it"),
    ("full_page_writes", "off", "a power loss could damage confirmed writes"),
    ("max_slot_wal_keep_size", "-1", "a site that stays away would fill the other sites' disks"),
    ("autovacuum", "off", "replaced rows would fill the disk"),
    (PRIMARY_SETTING, "", "a failover could lose confirmed writes"),
];
/// The one that a standby need not have.
const PRIMARY_SETTING: &str = "synchronous_standby_names";

pub struct Primary {
    pub session: Session,
    pub term: Term,
    /// Which of the cell's copies it is, and the sites of all.
    pub index: usize,
    sites: Vec<String>,
    /// Its processes that send the log to other sites.
    senders: Vec<i32>,
}

impl Primary {
    /// Fails unless another site is keeping up. A write would then hang, and hold a connection on the server
    /// for as long.
    pub async fn new(session: Session, term: Term, copies: &Copies, index: usize) -> Result<Self> {
        let mut primary = Self { session, term, index, sites: copies.sites(), senders: Vec::new() };
        primary.inspect().await?;
        primary.confirm().await.map(|()| primary)
    }

    /// Checks the settings, which can change while the server runs, and finds the standbys in other sites.
    pub async fn inspect(&mut self) -> Result<()> {
        check_settings(&mut self.session).await?;
        let sql = "select pid, application_name from pg_stat_replication
            where sync_state in ('sync', 'quorum')";
        let mut stranger = None;
        self.senders.clear();
        for row in self.session.rows(sql, &[]).await? {
            let name: String = column(&row, 1)?;
            match site_of(&name, &self.sites).is_some_and(|site| site != self.index) {
                true => self.senders.push(column(&row, 0)?),
                false => stranger = Some(name),
            }
        }
        match stranger {
            _ if !self.senders.is_empty() => Ok(()),
            None => Err(self.session.fail("no synchronous standby in another site is connected")),
            Some(name) => Err(self.session.refuse(format!(
                "its synchronous standby `{name}` is in no other site of the cell: a standby's \
                 `application_name` must be its site, or end in `-` and its site"
            ))),
        }
    }

    /// How many of those there were.
    pub fn standbys(&self) -> i64 {
        self.senders.len() as i64
    }

    /// Runs `commit`, and then a statement that ends in a `barrier`, each as a transaction. Returns the rows of both once a
    /// standby in another site has flushed that barrier, which mostly takes one round trip.
    pub async fn write(&mut self, commit: Query<'_>, barrier: Query<'_>) -> Result<Vec<Row>> {
        let due = Instant::now() + self.session.socket.deadline;
        let (ask, mut prepared): (Query, _) = ((BARRIER_FLUSHED, &[&self.senders]), Vec::new());
        for (sql, values) in [commit, barrier, ask] {
            prepared.push((self.session.prepare(sql).await?, values));
        }
        let Session { client, socket, .. } = &mut self.session;
        // Requests leave in the order in which they are first polled.
        let all = try_join_all(
            prepared.iter().map(|(statement, values)| client.query(statement, values)),
        );
        let mut rows = Vec::from_iter(socket.run(all).await?.into_iter().flatten());
        self.await_standby(rows.pop().ok_or(Error::Closed)?, due).await.map(|()| rows)
    }

    /// Returns once a standby in another site has flushed all that the primary has. A commit's own
    /// result does not show that: one whose wait was cancelled succeeds too.
    pub async fn confirm(&mut self) -> Result<()> {
        let due = Instant::now() + self.session.socket.deadline;
        let flushed = self.session.row(FLUSHED, &[&self.senders]).await?;
        self.await_standby(flushed, due).await
    }

    async fn await_standby(&mut self, mut flushed: Row, due: Instant) -> Result<()> {
        let (needed, mut pause) = (column::<PgLsn>(&flushed, 0)?, Duration::from_millis(1));
        while column::<Option<PgLsn>>(&flushed, 1)? < Some(needed) {
            if Instant::now() >= due {
                return Err(self.session.fail("no standby in another site has flushed its writes"));
            }
            sleep(pause).await;
            if pause < Duration::from_millis(100) {
                pause *= 2;
            } else {
                // A standby that has connected again has another sender.
                self.inspect().await?;
            }
            flushed = self.session.row(FLUSHED, &[&self.senders]).await?;
        }
        Ok(())
    }
}

/// Refuses a primary or a standby whose settings could lose a confirmed write, or fill its disk.
pub async fn check_settings(session: &mut Session) -> Result<()> {
    let sql = "select array(select current_setting(unnest($1::text[]))), pg_is_in_recovery(),
        pg_has_role('pg_read_all_stats', 'usage')";
    let row = session.row(sql, &[&&UNSAFE_SETTINGS.map(|(name, ..)| name)[..]]).await?;
    let (values, is_standby): (Vec<&str>, bool) = (column(&row, 0)?, column(&row, 1)?);
    for ((name, refused, why), value) in UNSAFE_SETTINGS.into_iter().zip(values) {
        if value == refused && !(is_standby && name == PRIMARY_SETTING) {
            return Err(session.refuse(format!("`{name}` is '{value}', so {why}")));
        }
    }
    match column(&row, 2)? {
        true => Ok(()),
        false => Err(session.refuse("the user cannot see the standbys: grant it `pg_monitor`")),
    }
}

/// Which site a standby of this name is in. Of `east` and `north-east`, the longer one that fits counts.
pub fn site_of(name: &str, sites: &[String]) -> Option<usize> {
    let fits =
        |site: &str| name.strip_suffix(site).is_some_and(|it| it.is_empty() || it.ends_with('-'));
    (0..sites.len()).filter(|index| fits(&sites[*index])).max_by_key(|index| sites[*index].len())
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_standby_is_in_the_site_that_its_name_ends_in() {
        let sites = ["north-east", "east", "a"].map(String::from);
        let names = ["east", "one-north-east", "one-east", "replica", "a-1"];
        assert_eq!(
            names.map(|it| super::site_of(it, &sites)),
            [Some(1), Some(0), Some(1), None, None]
        );
    }
}
