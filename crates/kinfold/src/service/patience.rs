//! Telling a cell whose disk is slow from one that is cut off.
//!
//! A relay that gives a write up loses its outcome, its connections and all that it has built on the write. That is
//! worth it only if another primary may come.

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use kinfold_core::Term;
use tokio::time::{Instant, sleep_until, timeout_at};

use super::copies::Copies;
use super::primary::Primary;
use crate::{Error, Result};

/// How many deadlines a request may take in a cell that is whole. Patroni itself waits 9 s for a disk.
const DEADLINES_MAX: u32 = 4;

impl Primary {
    /// Runs `work`. It may pass each deadline by which the cell has shown that it is whole.
    pub async fn patiently<T>(
        &mut self,
        copies: &Copies,
        work: impl AsyncFnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let (term, label, start) = (self.term, self.session.socket.label.clone(), Instant::now());
        self.session.socket.deadline = copies.deadline * DEADLINES_MAX;
        let give_up = async {
            let mut due = start + copies.deadline;
            loop {
                sleep_until(due - copies.deadline * 3 / 4).await;
                if timeout_at(due, Box::pin(is_whole(copies, term))).await != Ok(true) {
                    return sleep_until(due).await;
                }
                due += copies.deadline;
            }
        };
        tokio::select! {
            biased;
            done = work(self) => done,
            () = give_up => Err(Error::Io(format!("{label}: no answer in {} s", start.elapsed().as_secs()))),
        }
    }
}

/// Whether the primary of `term` and a standby answer a question that needs no disk.
async fn is_whole(copies: &Copies, term: Term) -> bool {
    let mut answers = FuturesUnordered::from_iter(copies.all.iter().map(|copy| copy.reach(None)));
    let mut awaited = vec![Some(term), None];
    while !awaited.is_empty()
        && let Some(answer) = answers.next().await
    {
        awaited.retain(|it| !answer.as_ref().is_ok_and(|(_, found)| found == it));
    }
    awaited.is_empty()
}
