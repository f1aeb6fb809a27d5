//! A cell's tables, and the migrations that lead to them.
//!
//! Whoever connects first migrates, in one transaction and under a lock. A migration that only adds, such as a
//! function with the next number in its name, breaks nothing, so relays of the release before go on. One that alters
//! several tables should first take the lock `fence()`, which waits for their commits.

use std::time::Duration;

use kinfold_core::PeerKey;

use super::session::{Session, column};
use crate::Result;

/// One step of the schema.
pub struct Migration {
    /// Its statements.
    pub sql: &'static str,
    /// Whether a program that does not know it must stop.
    pub is_breaking: bool,
}

const MIGRATIONS: [Migration; 2] = [
    Migration { sql: include_str!("schema/1.sql"), is_breaking: true },
    Migration {
        sql: concat!(include_str!("schema/2-roll.sql"), include_str!("schema/2.sql")),
        is_breaking: false,
    },
];
const VERSION: i32 = MIGRATIONS.len() as i32;

/// A migration may have much more to do than a request. If it were given up, each new try would hold up the relays again.
const DEADLINE: Duration = Duration::from_secs(120);
/// Relays queue behind a migration that waits for a table, as during a `pg_dump`. So it soon gives way, and is tried again.
const BEGIN: &str =
    "begin; select pg_advisory_xact_lock(7741532115); set local lock_timeout = '100ms'";

/// Gives every partition of the cell a new generation.
pub const RENEW: &str = "select pg_advisory_xact_lock(fence());
    update partitions set generation = (select new_generation());
    update cell set partitions_stamp = fresh(), origin = origin(); notify kinfold";

/// Renews a cell that was loaded from a dump, or that the caller knows to lack a confirmed commit.
pub async fn renew_if_put_back(
    session: &mut Session,
    cell: &str,
    lacks_commit: bool,
) -> Result<()> {
    let is_loaded = "select exists(select from cell where origin <> origin())";
    if lacks_commit || (version(session).await? > 0 && session.value(is_loaded, &[]).await?) {
        session.script(RENEW).await?;
        tracing::warn!(cell, "the cell was put back, so it gets a new generation");
    }
    Ok(())
}

/// Makes the tables if there are none. Only `init` may, since a dump may be on its way into an empty database.
pub async fn create(session: &mut Session) -> Result<()> {
    migrate_with(session, &[]).await
}

/// Brings the tables up to date, if there are any.
pub async fn migrate(session: &mut Session) -> Result<()> {
    refuse_half_loaded(session).await?;
    if version(session).await? == 0 {
        return Ok(());
    }
    migrate_with(session, &[]).await?;
    refuse_newer(session).await
}

/// A dump adds each table's primary key after its rows. A new generation would not cover the rows that are still to come.
async fn refuse_half_loaded(session: &mut Session) -> Result<()> {
    let sql = "select exists(
        select from pg_class it where relnamespace = to_regnamespace('kinfold') and relkind = 'r'
            and relname = any('{migrations,cell,partitions,writers,heads,slabs,leaves,seats,records,banned,admitted}')
            and not exists(select from pg_index where indrelid = it.oid and indisprimary)
    )";
    match session.value(sql, &[]).await? {
        true => Err(session
            .fail("a table lacks its primary key: finish loading the dump, or wipe the cell")),
        false => Ok(()),
    }
}

/// The same as a program would that also knows the `later` migrations.
pub async fn migrate_with(session: &mut Session, later: &[Migration]) -> Result<()> {
    if version(session).await? >= VERSION + later.len() as i32 {
        return Ok(());
    }
    session.script(BEGIN).await?;
    let (done, known) = (version(session).await?, MIGRATIONS.iter().chain(later));
    let usual = std::mem::replace(&mut session.socket.deadline, DEADLINE);
    for (number, Migration { sql, is_breaking }) in (1i32..).zip(known).skip(done as usize) {
        session.script(sql).await?;
        session.rows("insert into migrations values ($1, $2)", &[&number, is_breaking]).await?;
    }
    session.socket.deadline = usual;
    session.script("commit").await
}

pub async fn refuse_newer(session: &mut Session) -> Result<()> {
    let sql = "select coalesce(max(version), 0) from migrations where is_breaking";
    match session.value(sql, &[]).await? {
        ..=VERSION => Ok(()),
        newer => Err(session.refuse(format!(
            "its schema is version {newer}, and this program knows only up to {VERSION}: upgrade the program"
        ))),
    }
}

pub async fn require_cell(session: &mut Session, service: PeerKey, name: &str) -> Result<()> {
    match is_cell(session, service, name).await? {
        true => refuse_half_loaded(session).await,
        false => Err(session.refuse("it is new or was wiped: run `kinfold service init`")),
    }
}

/// Whether the database has been made a cell. It refuses one that is another cell, or of another service.
pub async fn is_cell(session: &mut Session, service: PeerKey, name: &str) -> Result<bool> {
    if version(session).await? == 0 {
        return Ok(false);
    }
    let Some(row) = session.rows("select service, name from cell", &[]).await?.pop() else {
        return Ok(false);
    };
    let (its_service, its_name): (&[u8], &str) = (column(&row, 0)?, column(&row, 1)?);
    if its_service != service.0 {
        return Err(session.refuse(format!(
            "it belongs to the service with key {}, but `key_file` has {service}: give every relay the same key",
            hex::encode(its_service)
        )));
    }
    if its_name != name {
        return Err(session.refuse(format!("this database is cell {its_name}")));
    }
    Ok(true)
}

async fn version(session: &mut Session) -> Result<i32> {
    let sql = "select exists(select from pg_tables where schemaname = 'kinfold' and tablename = 'migrations')";
    match session.value(sql, &[]).await? {
        true => {
            session.value("select coalesce(max(version), 0) from kinfold.migrations", &[]).await
        }
        false => Ok(0),
    }
}
