//! One connection to PostgreSQL, with a deadline of our own on each request.
//!
//! Whoever waits for an answer also drives the socket, so no other task or thread takes part. A request is
//! never cancelled, because a cancelled commit reports success with one copy. At its deadline the session is
//! dropped, and the outcome is unknown.

use std::error::Error as _;
use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures_util::TryFutureExt;
use itertools::Itertools;
use tokio_postgres::tls::MakeTlsConnect;
use tokio_postgres::types::{FromSql, FromSqlOwned, ToSql};
use tokio_postgres::{AsyncMessage, Client, Config, Notification, Row, Socket, Statement};
use tokio_postgres_rustls::MakeRustlsConnect;

use super::buffered::Buffered;
use super::damage::Damage;
use crate::{Error, Result};

/// How long a relay waits for an answer by default. Inside a site that is cut off, TCP works and commits hang.
pub const DEADLINE: Duration = Duration::from_secs(2);

/// Every query is by primary key, so one plan serves for good, even if it is made while a table is empty. The
/// server drops a relay that has vanished, and so frees its locks.
const SETTINGS: &str = "set search_path = kinfold; set synchronous_commit = on;
    set statement_timeout = 0; set lock_timeout = 0; set idle_session_timeout = 0;
    set default_transaction_isolation = 'read committed';
    set plan_cache_mode = force_generic_plan; set enable_seqscan = off; set enable_bitmapscan = off;
    set enable_hashjoin = off; set enable_mergejoin = off; set jit = off;
    set max_parallel_workers_per_gather = 0;
    set tcp_keepalives_idle = 2; set tcp_keepalives_interval = 1; set tcp_user_timeout = 5000;
    set idle_in_transaction_session_timeout = '10s'";

pub type Values<'a> = &'a [&'a (dyn ToSql + Sync)];
pub type Query<'a> = (&'static str, Values<'a>);
type Stream = <Buffered<MakeRustlsConnect> as MakeTlsConnect<Socket>>::Stream;

/// Drop it after any error.
pub struct Session {
    pub client: Client,
    pub socket: Driven,
    statements: Vec<(&'static str, Statement)>,
}

pub struct Driven {
    connection: Box<tokio_postgres::Connection<Socket, Stream>>,
    /// Names the cell, the site and the address.
    pub label: Arc<str>,
    pub deadline: Duration,
    damage: Damage,
    /// Gets what the session listens for.
    pub on_notification: Box<dyn FnMut(Notification) + Send>,
}

impl Session {
    pub async fn open(
        config: &Config,
        tls: MakeRustlsConnect,
        label: Arc<str>,
        deadline: Duration,
        damage: Damage,
    ) -> Result<Self> {
        let (client, connection) = within(&label, deadline, config.connect(Buffered(tls))).await?;
        let (connection, on_notification) = (Box::new(connection), Box::new(drop));
        let mut socket = Driven { connection, label, deadline, damage, on_notification };
        socket.run(client.batch_execute(SETTINGS)).await?;
        Ok(Self { client, socket, statements: Vec::new() })
    }

    /// Runs statements that have no values, as one transaction unless they say otherwise.
    pub async fn script(&mut self, sql: &str) -> Result<()> {
        self.socket.run(self.client.batch_execute(sql)).await
    }

    pub async fn rows(&mut self, sql: &'static str, values: Values<'_>) -> Result<Vec<Row>> {
        let statement = self.prepare(sql).await?;
        self.socket.run(self.client.query(&statement, values)).await
    }

    pub async fn row(&mut self, sql: &'static str, values: Values<'_>) -> Result<Row> {
        let statement = self.prepare(sql).await?;
        self.socket.run(self.client.query_one(&statement, values)).await
    }

    pub async fn value<T: FromSqlOwned>(
        &mut self,
        sql: &'static str,
        values: Values<'_>,
    ) -> Result<T> {
        column(&self.row(sql, values).await?, 0)
    }

    pub async fn prepare(&mut self, sql: &'static str) -> Result<Statement> {
        if let Some((_, statement)) = self.statements.iter().find(|(known, _)| *known == sql) {
            return Ok(statement.clone());
        }
        let statement = self.socket.run(self.client.prepare(sql)).await?;
        self.statements.push((sql, statement.clone()));
        Ok(statement)
    }

    /// An error that only the operator can mend.
    pub fn refuse(&self, why: impl std::fmt::Display) -> Error {
        Error::Invalid(format!("{}: {why}", self.socket.label))
    }

    /// One that may pass by itself.
    pub fn fail(&self, why: &str) -> Error {
        Error::Io(format!("{}: {why}", self.socket.label))
    }
}

impl Driven {
    /// Drives the socket until `request` has its answer, for no longer than the deadline.
    pub async fn run<T>(
        &mut self,
        request: impl Future<Output = Result<T, tokio_postgres::Error>>,
    ) -> Result<T> {
        let (Self { connection, label, deadline, damage, on_notification }, mut request) =
            (self, pin!(request));
        let driven = poll_fn(|context| {
            if let Poll::Ready(answer) = request.as_mut().poll(context) {
                return Poll::Ready(answer.map(Some));
            }
            let ended = loop {
                match connection.poll_message(context) {
                    Poll::Ready(Some(Ok(AsyncMessage::Notification(it)))) => on_notification(it),
                    Poll::Ready(Some(Ok(_))) => {}
                    Poll::Ready(Some(Err(error))) => break Poll::Ready(Err(error)),
                    Poll::Ready(None) => break Poll::Ready(Ok(None)),
                    Poll::Pending => break Poll::Pending,
                }
            };
            match request.as_mut().poll(context) {
                Poll::Ready(answer) => Poll::Ready(answer.map(Some)),
                Poll::Pending => ended,
            }
        });
        let driven = driven.inspect_err(|error| {
            error.as_db_error().into_iter().for_each(|it| damage.note(label, it))
        });
        let answer = within(label, *deadline, driven).await?;
        answer.ok_or_else(|| Error::Io(format!("{label}: the connection was closed")))
    }
}

pub fn column<'a, T: FromSql<'a>>(row: &'a Row, index: usize) -> Result<T> {
    row.try_get(index).map_err(|error| explain("the database's tables have been altered", &error))
}

async fn within<T>(
    label: &str,
    deadline: Duration,
    request: impl Future<Output = Result<T, tokio_postgres::Error>>,
) -> Result<T> {
    match tokio::time::timeout(deadline, request).await {
        Ok(answer) => answer.map_err(|error| explain(label, &error)),
        Err(_) => Err(Error::Io(format!("{label}: no answer in {} s", deadline.as_secs()))),
    }
}

/// What only the operator can mend is [`Error::Invalid`], and the rest [`Error::Io`].
fn explain(label: &str, error: &tokio_postgres::Error) -> Error {
    let (why, is_lasting) = match error.as_db_error() {
        // A refused login, an unknown database, and a missing privilege.
        Some(error) => (
            error.message().into(),
            ["28", "3D", "42501"].iter().any(|code| error.code().code().starts_with(code)),
        ),
        None => {
            let causes = std::iter::successors(error.source(), |cause| (*cause).source());
            let is_lasting =
                error.source().is_some_and(|cause| match cause.downcast_ref::<io::Error>() {
                    Some(error) => error.get_ref().is_some_and(|inner| inner.is::<rustls::Error>()),
                    None => true,
                });
            (std::iter::once(error as _).chain(causes).join(": "), is_lasting)
        }
    };
    let text = format!("{label}: {why}");
    if is_lasting { Error::Invalid(text) } else { Error::Io(text) }
}
