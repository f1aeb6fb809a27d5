//! The connections on which a relay reads a cell, and which copy gets each read.
//!
//! A storm's bytes fill any one machine's network, and the primary's also carries the log. So a read that any copy
//! can answer goes to the first of these with a free place: the standby in the relay's own site, another standby, the
//! primary. A copy that is slow keeps its places for longer, and so gets fewer reads.

use std::cmp::Reverse;
use std::convert::Infallible;
use std::future::pending;
use std::time::Duration;

use futures_util::future::{join_all, select_all};
use itertools::Itertools;
use kinfold_core::Term;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit, watch};
use tokio::time::sleep;
use tokio_postgres::Row;

use super::copies::Copies;
use super::session::{Session, Values};
use crate::Result;

const PRIMARY_READERS: usize = 6;
/// Leaves that a standby lacked take only some of those, so that a save never waits behind a backlog.
const PRIMARY_LEAF_READERS: usize = 3;
/// The places of each copy for the reads that any copy can answer.
const PRIMARY_PLACES: usize = 1;
const STANDBY_PLACES: usize = 4;
/// A standby that has failed is left alone for this long, and then tried with no phone waiting.
const STANDBY_REST: Duration = Duration::from_secs(5);

pub struct Readers {
    pub primary: Pool,
    pub leaf_readers: Semaphore,
    standbys: Vec<Pool>,
}

/// The connections to one copy.
pub struct Pool {
    copy: usize,
    is_near: bool,
    is_up: watch::Sender<bool>,
    places: Semaphore,
    connections: Semaphore,
    idle: Mutex<Vec<(Session, Option<Term>)>>,
}

impl Readers {
    /// `near` is the copy in the relay's own site. Standbys get reads only while [`tend`](Self::tend) runs.
    pub fn new(copies: usize, primary: usize, near: Option<usize>) -> Self {
        let pool = |copy: usize, places, connections| Pool {
            copy,
            is_near: Some(copy) == near,
            is_up: watch::Sender::new(copy == primary),
            places: Semaphore::new(places),
            connections: Semaphore::new(connections),
            idle: Mutex::default(),
        };
        let standbys = (0..copies).filter(|copy| *copy != primary);
        Self {
            primary: pool(primary, PRIMARY_PLACES, PRIMARY_READERS),
            leaf_readers: Semaphore::new(PRIMARY_LEAF_READERS),
            standbys: standbys.map(|copy| pool(copy, STANDBY_PLACES, STANDBY_PLACES)).collect(),
        }
    }

    /// Waits for a place at any copy that is up.
    pub async fn any(&self) -> (&Pool, Option<SemaphorePermit<'_>>) {
        loop {
            let standbys = (self.standbys.iter().filter(|it| *it.is_up.borrow()))
                .sorted_by_cached_key(|it| Reverse((it.is_near, it.places.available_permits())));
            let waits = standbys
                .chain([&self.primary])
                .map(|pool| Box::pin(async move { (pool, pool.places.acquire().await.ok()) }));
            let (pool, place) = select_all(waits).await.0;
            if *pool.is_up.borrow() {
                return (pool, place);
            }
        }
    }

    /// Whether the primary is up is for the cell's writes to find.
    pub fn note_failure(&self, pool: &Pool) {
        pool.is_up.send_replace(pool.copy == self.primary.copy);
    }

    /// Dials each standby that is not up, so that no read waits for a site that is lost.
    pub async fn tend(&self, copies: &Copies) -> Infallible {
        let tend = async |standby: &Pool| loop {
            if standby.read(copies, "select", &[]).await.is_ok() {
                standby.is_up.send_replace(true);
                drop(standby.is_up.subscribe().wait_for(|is_up| !is_up).await);
            }
            sleep(STANDBY_REST).await;
            standby.idle.lock().clear();
        };
        let _: Vec<Infallible> = join_all(self.standbys.iter().map(tend)).await;
        pending().await
    }
}

impl Pool {
    /// Also returns the copy's term, unless it is a standby.
    pub async fn read(
        &self,
        copies: &Copies,
        sql: &'static str,
        values: Values<'_>,
    ) -> Result<(Vec<Row>, Option<Term>)> {
        let _connection = self.connections.acquire().await;
        let idle = self.idle.lock().pop();
        let (mut session, term) = match idle {
            Some(reader) => reader,
            None => Box::pin(copies.all[self.copy].reach(None)).await?,
        };
        let rows = session.rows(sql, values).await?;
        self.idle.lock().push((session, term));
        Ok((rows, term))
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    /// The copy that gets each read until none has a place, if copy 0 is the primary.
    fn order(near: usize, up: &[usize]) -> Vec<usize> {
        let readers = Readers::new(3, 0, Some(near));
        readers.standbys.iter().for_each(|it| _ = it.is_up.send_replace(up.contains(&it.copy)));
        let taken = Vec::from_iter(std::iter::from_fn(|| readers.any().now_or_never()));
        taken.iter().map(|(pool, _)| pool.copy).collect()
    }

    #[test]
    fn a_read_goes_to_the_nearest_standby_with_room_and_to_the_primary_last() {
        assert_eq!(order(2, &[1, 2]), [2, 2, 2, 2, 1, 1, 1, 1, 0]);
        assert_eq!(order(0, &[1, 2]), [1, 2, 1, 2, 1, 2, 1, 2, 0]);
        assert_eq!(order(2, &[1]), [1, 1, 1, 1, 0]);
    }
}
