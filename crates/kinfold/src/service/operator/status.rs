//! How each cell and each of its copies is doing. It waits for no failover and takes no lock.

use futures_util::future::join_all;
use itertools::Itertools;
use kinfold_core::PeerKey;
use serde::Serialize;

use super::ServiceOperator;
use super::held::{State, parts};
use super::members::Members;
use crate::Result;
use crate::service::copies::Copies;
use crate::service::partitions::PARTITIONS;
use crate::service::primary::{Primary, check_settings, site_of};
use crate::service::schema;
use crate::service::session::column;

/// What [`ServiceOperator::status`] has found.
#[derive(Clone, Debug, Serialize)]
pub struct ServiceStatus {
    /// In the order of their names.
    pub cells: Vec<CellStatus>,
    /// How many partitions no cell in reach serves. Their journals hear `busy`.
    pub unserved_partitions: usize,
    /// The service's cells that the settings lack, and that were therefore not asked.
    pub unlisted_cells: Vec<String>,
}

/// One cell. Its numbers are 0 unless it has a primary.
#[derive(Clone, Debug, Default, Serialize)]
pub struct CellStatus {
    /// As in the settings.
    pub name: String,
    /// The site of the copy that takes writes, and gets them to another site.
    pub primary: Option<String>,
    /// One for each site.
    pub copies: Vec<CopyStatus>,
    /// Those that it serves.
    pub partitions: Vec<usize>,
    /// Those that it has closed for a move.
    pub leaving_partitions: Vec<usize>,
    /// In the partitions that it serves.
    pub mailboxes: i64,
    /// The keys and values of their rows.
    pub held_bytes: i64,
    /// How many have written in the last 5 s.
    pub relays: i64,
    /// The cells that may have partitions, as far as this one knows.
    #[serde(skip)]
    members: Vec<String>,
}

/// One copy of a cell.
#[derive(Clone, Debug, Serialize)]
pub struct CopyStatus {
    /// Where it is.
    pub site: String,
    /// How much of the primary's log it has yet to flush, if it is a standby that follows that.
    pub behind_bytes: Option<i64>,
    /// Why it is out of reach, or why a relay would refuse it.
    pub fault: Option<String>,
    /// How many reads from its disk PostgreSQL has found damaged.
    pub checksum_failures: i64,
}

impl ServiceOperator {
    /// Asks every copy of every cell.
    pub async fn status(&self) -> Result<ServiceStatus> {
        let key = self.key()?;
        let cells = join_all(self.cells.iter().map(|copies| CellStatus::of(copies, key))).await;
        let is_served =
            |number: &usize| cells.iter().any(|cell| cell.partitions.binary_search(number).is_ok());
        let members = cells.iter().flat_map(|cell| &cell.members).unique();
        Ok(ServiceStatus {
            unlisted_cells: members.filter(|name| self.index_of(name).is_err()).cloned().collect(),
            unserved_partitions: PARTITIONS - (0..PARTITIONS).filter(is_served).count(),
            cells,
        })
    }
}

impl CellStatus {
    async fn of(copies: &Copies, key: PeerKey) -> Self {
        let blank = copies.sites().into_iter().map(|site| CopyStatus {
            site,
            behind_bytes: None,
            fault: None,
            checksum_failures: 0,
        });
        let mut status =
            Self { name: copies.cell.clone(), copies: blank.collect(), ..Self::default() };
        let reached = join_all(copies.all.iter().map(|copy| copy.reach(None))).await;
        for (index, reached) in reached.into_iter().enumerate() {
            let ask = async {
                let mut reached = reached?;
                let sql =
                    "select coalesce(sum(checksum_failures), 0)::bigint from pg_stat_database";
                status.copies[index].checksum_failures = reached.0.value(sql, &[]).await?;
                match reached {
                    (mut standby, None) => check_settings(&mut standby).await,
                    (session, Some(term)) => {
                        status
                            .ask(Primary::new(session, term, copies, index).await?, copies, key)
                            .await
                    }
                }
            };
            status.copies[index].fault = ask.await.err().map(|error| error.to_string());
        }
        status
    }

    async fn ask(&mut self, mut primary: Primary, copies: &Copies, key: PeerKey) -> Result<()> {
        let session = &mut primary.session;
        schema::migrate(session).await?;
        schema::require_cell(session, key, &copies.cell).await?;
        let mut members = Members::default();
        members.ask(session).await?;
        self.members = members.all.difference(&members.emptied).cloned().collect();
        for part in parts(session).await? {
            match part.state {
                State::Open => self.partitions.push(part.number),
                State::Leaving { .. } => self.leaving_partitions.push(part.number),
                State::Arriving => {}
            }
        }
        let sums = session.row("select held_bytes, mailboxes, relays from sums", &[]).await?;
        (self.held_bytes, self.mailboxes, self.relays) =
            (column(&sums, 0)?, column(&sums, 1)?, column(&sums, 2)?);
        let sql = "select application_name, (pg_current_wal_flush_lsn() - flush_lsn)::bigint from pg_stat_replication";
        for row in session.rows(sql, &[]).await? {
            if let Some(index) = site_of(column(&row, 0)?, &copies.sites()) {
                self.copies[index].behind_bytes = column(&row, 1)?;
            }
        }
        self.primary = Some(copies.all[primary.index].site.clone());
        Ok(())
    }
}
