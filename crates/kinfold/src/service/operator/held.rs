//! A cell that one command has to itself, and what commands do to its partitions.
//!
//! The lock belongs to the session that also writes. So nothing that a killed command has sent can take effect once
//! the next one has begun.

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{SinkExt, TryStreamExt};

use crate::Result;
use crate::service::partitions::{PARTITIONS, bounds};
use crate::service::primary::Primary;
use crate::service::schema;
use crate::service::session::{Session, Values, column};

/// One statement may delete a whole partition.
const DEADLINE: Duration = Duration::from_secs(120);

/// The number is `fence() + 3`, but an empty database lacks that function.
const LOCK: &str = "select pg_try_advisory_lock(7741532117)";

/// Has relays read the table of partitions at once.
pub const ANNOUNCE: &str = "update cell set partitions_stamp = fresh(); notify kinfold";

/// A table in which a partition is one range of names.
#[derive(Clone, Copy)]
pub struct Table {
    pub name: &'static str,
    /// Those that a move or a backup copies. One that a migration has added gets its default, until it is listed.
    columns: &'static str,
    /// An expression that differs whenever the row of one name does.
    state: &'static str,
    /// How many rows are copied at once.
    pub batch_rows: usize,
}

pub const TABLES: [Table; 9] = [
    Table { name: "leaves", columns: "name, page", state: "0", batch_rows: 64 },
    Table { name: "slabs", columns: "name, page", state: "0", batch_rows: 64 },
    Table {
        name: "heads",
        columns: "count, tag, held_bytes, name, slabs, tail",
        state: "tag",
        batch_rows: 128,
    },
    Table { name: "seats", columns: "name", state: "0", batch_rows: 4096 },
    Table {
        name: "records",
        columns: "name, record",
        state: "hashtextextended(record::text, 0)",
        batch_rows: 1024,
    },
    Table { name: "banned", columns: "name", state: "0", batch_rows: 4096 },
    Table { name: "admitted", columns: "name", state: "0", batch_rows: 4096 },
    Table { name: "lifted", columns: "name", state: "0", batch_rows: 4096 },
    Table { name: "imported", columns: "name", state: "0", batch_rows: 4096 },
];

pub struct Held {
    /// It has been checked to need no quoting.
    pub name: String,
    primary: Primary,
}

/// One row of the table `partitions`.
#[derive(Clone)]
pub struct Part {
    pub number: usize,
    pub state: State,
    pub moves: i32,
    /// One that is arriving has 0, until its cell is renewed.
    pub generation: i64,
}

#[derive(Clone, PartialEq)]
pub enum State {
    /// From another cell, or from a backup.
    Arriving,
    Open,
    Leaving {
        to: String,
    },
}

impl Held {
    pub async fn new(mut primary: Primary, name: &str) -> Result<Self> {
        schema::migrate(&mut primary.session).await?;
        if !primary.session.value(LOCK, &[]).await? {
            return Err(primary.session.fail("another `kinfold service` command is running"));
        }
        schema::renew_if_put_back(&mut primary.session, name, false).await?;
        primary.confirm().await?;
        primary.session.socket.deadline = DEADLINE;
        Ok(Self { name: name.into(), primary })
    }

    pub fn session(&mut self) -> &mut Session {
        &mut self.primary.session
    }

    /// Runs `sql` as one transaction, and returns once that is in two sites.
    pub async fn change(&mut self, sql: &str) -> Result<()> {
        self.session().script(sql).await?;
        self.primary.confirm().await
    }

    /// The same for one statement with `values`.
    pub async fn change_with(&mut self, sql: &'static str, values: Values<'_>) -> Result<()> {
        self.session().rows(sql, values).await?;
        self.primary.confirm().await
    }

    /// Stops serving a partition, once the commits that are under way have ended.
    pub async fn close(&mut self, number: usize, to: Option<&str>) -> Result<()> {
        let state = to.map_or("'arriving', null".into(), |to| format!("'leaving', '{to}'"));
        let generation = to.map_or("0", |_| "partitions.generation");
        self.change(&format!(
            "select pg_advisory_xact_lock(fence()) from served where number = {number}; {};
            insert into partitions values ({number}, {state}, 0, 0)
            on conflict (number) do update set (state, next_cell, generation) = ({state}, {generation}); {ANNOUNCE}",
            count(number, '-')
        ))
        .await
    }

    /// Serves a partition that has arrived. Unless it brings a `generation`, it gets a new one.
    pub async fn open(&mut self, number: usize, moves: i32, generation: Option<i64>) -> Result<()> {
        let (generation, range) =
            (generation.map_or("new_generation()".into(), |it| it.to_string()), range(number));
        self.change(&format!(
            "delete from partitions where number = {number};
            insert into partitions values ({number}, 'open', null, {moves}, {generation}); {};
            update cell set banned_stamp = fresh();
            update cell set admitted_stamp = fresh() where exists(select from admitted where {range}); {ANNOUNCE}",
            count(number, '+')
        ))
        .await
    }

    /// Whether it has noted the journals that it held when passes were first required.
    pub async fn has_admitted(&mut self) -> Result<bool> {
        self.session().value("select has_admitted from cell", &[]).await
    }

    /// Notes that the journals of a partition that is arriving need no pass.
    pub async fn admit(&mut self, number: usize) -> Result<()> {
        let held = format!("select name from heads where {}", range(number));
        self.session().script(&format!("insert into admitted {held} on conflict do nothing")).await
    }

    /// Deletes the rows of a partition that is closed.
    pub async fn empty(&mut self, number: usize) -> Result<()> {
        self.session().script(&deletes(number)).await
    }

    /// The same, and the partition itself.
    pub async fn remove(&mut self, number: usize) -> Result<()> {
        let rest = format!(
            "delete from partitions where number = {number}; update cell set banned_stamp = fresh()"
        );
        self.change(&(deletes(number) + &rest)).await
    }

    /// The name and the state of each of a partition's rows. It fails if the table has lost any.
    pub async fn list(&mut self, table: Table, number: usize) -> Result<Vec<(Vec<u8>, i64)>> {
        let (Table { name, state, .. }, [from, to]) = (table, bounds(number).map(hex::encode));
        let sql = format!(
            "select name, {state}::bigint from {name} where {}
                and (select is_whole_1('{name}', decode('{from}', 'hex'), decode('{to}', 'hex')))",
            range(number)
        );
        let Session { client, socket, .. } = self.session();
        let rows = socket.run(client.query_typed(&sql, &[])).await?;
        rows.iter().map(|row| Ok((column(row, 0)?, column(row, 1)?))).collect()
    }

    /// These of the rows that were listed, in the binary form of `COPY`.
    pub async fn dump(&mut self, table: Table, rows: &[(Vec<u8>, i64)]) -> Result<Vec<u8>> {
        let sql = format!(
            "copy (select {} from {}) to stdout (format binary)",
            table.columns,
            named(table, rows)
        );
        let Session { client, socket, .. } = self.session();
        let parts: Vec<Bytes> =
            socket.run(async { client.copy_out(&sql).await?.try_collect().await }).await?;
        Ok(parts.concat())
    }

    pub async fn load(&mut self, table: Table, dump: Vec<u8>) -> Result<()> {
        let sql = format!("copy {} ({}) from stdin (format binary)", table.name, table.columns);
        let Session { client, socket, .. } = self.session();
        let load = async {
            let mut sink = pin!(client.copy_in(&sql).await?);
            sink.send(Bytes::from(dump)).await?;
            sink.finish().await
        };
        socket.run(load).await.map(drop)
    }

    pub async fn delete(&mut self, table: Table, rows: &[(Vec<u8>, i64)]) -> Result<()> {
        self.session().script(&format!("delete from {}", named(table, rows))).await
    }
}

pub async fn parts(session: &mut Session) -> Result<Vec<Part>> {
    let sql = "select number, state, next_cell, moves, generation from partitions order by number";
    let mut parts = Vec::new();
    for row in session.rows(sql, &[]).await? {
        let state = match column(&row, 1)? {
            "open" => State::Open,
            "leaving" => State::Leaving { to: column(&row, 2)? },
            _ => State::Arriving,
        };
        let number = column::<i32>(&row, 0)? as usize % PARTITIONS;
        parts.push(Part { number, state, moves: column(&row, 3)?, generation: column(&row, 4)? });
    }
    Ok(parts)
}

/// For each partition, the cells that have a row for it, and those rows. The one with the best right is first.
pub async fn survey(cells: &mut [Held]) -> Result<Vec<Vec<(usize, Part)>>> {
    let mut all = vec![Vec::new(); PARTITIONS];
    for (index, cell) in cells.iter_mut().enumerate() {
        parts(cell.session())
            .await?
            .into_iter()
            .for_each(|part| all[part.number].push((index, part)));
    }
    all.iter_mut().for_each(|rows| {
        rows.sort_by_key(|(_, part)| (part.state == State::Arriving, -part.moves))
    });
    Ok(all)
}

fn range(number: usize) -> String {
    let [from, to] = bounds(number).map(hex::encode);
    format!("name >= decode('{from}', 'hex') and name < decode('{to}', 'hex')")
}

fn named(table: Table, rows: &[(Vec<u8>, i64)]) -> String {
    let names = Vec::from_iter(rows.iter().map(|(name, _)| hex::encode(name))).join(",");
    format!(
        "{} where name = any(array(select decode(string_to_table('{names}', ','), 'hex')))",
        table.name
    )
}

fn deletes(number: usize) -> String {
    let range = range(number);
    let delete = |Table { name, .. }| {
        format!(
            "delete from {name} where {range}; delete from roll where list = '{name}' and {range};"
        )
    };
    TABLES.map(delete).concat()
}

/// Adds a partition to the cell's sums or takes it off them, if it is open.
fn count(number: usize, sign: char) -> String {
    format!(
        "update writers set (held_bytes, mailboxes) = (
            select writers.held_bytes {sign} coalesce(sum(heads.held_bytes), 0), mailboxes {sign} count(*)
            from heads where {}
        ) where id = 0 and exists(select from served where number = {number})",
        range(number)
    )
}
