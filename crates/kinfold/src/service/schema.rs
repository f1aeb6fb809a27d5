//! A cell's tables, and the migrations that lead to them.
//!
//! Whoever connects first migrates, in one transaction and under a lock. A migration that only adds, such as a
//! function with the next number in its name, breaks nothing, so relays of the release before go on.

use kinfold_core::PeerKey;

use super::session::{Session, column};
use crate::Result;

struct Migration {
    sql: &'static str,
    /// Whether a program that does not know it must stop.
    is_breaking: bool,
}

const MIGRATIONS: [Migration; 1] =
    [Migration { sql: include_str!("schema/1.sql"), is_breaking: true }];
pub const VERSION: i32 = MIGRATIONS.len() as i32;

/// Gives every partition of the cell a new generation.
pub const RENEW: &str = "select pg_advisory_xact_lock(fence());
    update partitions set generation = (select new_generation());
    update cell set partitions_stamp = fresh(), origin = origin(); notify kinfold";

/// Makes the tables, or brings them up to date.
pub async fn migrate(session: &mut Session) -> Result<()> {
    if version(session).await? < VERSION {
        session.script("begin; select pg_advisory_xact_lock(7741532115)").await?;
        let done = version(session).await?;
        for (number, Migration { sql, is_breaking }) in
            (1..).zip(&MIGRATIONS).filter(|it| it.0 > done)
        {
            session.script(sql).await?;
            session.rows("insert into migrations values ($1, $2)", &[&number, is_breaking]).await?;
        }
        session.script("commit").await?;
    }
    refuse_newer(session).await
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
        true => Ok(()),
        false => Err(session.refuse("it is new or was wiped: run `kinfold service init`")),
    }
}

/// Whether the database has been made a cell. It refuses one that is another cell, or of another service.
pub async fn is_cell(session: &mut Session, service: PeerKey, name: &str) -> Result<bool> {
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
