//! Giving mailboxes and push records to the cells that hold them, for a restore or an import.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::convert::Infallible;
use std::time::Instant;

use futures_util::future::try_join_all;
use kinfold_core::backup::{Entry, Reply, Request, Source, Tally};
use kinfold_core::limits::{
    BACKUP_BATCH_BYTES_FULL, BACKUP_MAILBOXES_MAX, BACKUP_PUSH_RECORDS_MAX,
};
use kinfold_core::{Cell, JournalId};
use tokio::sync::watch;

use super::Operator;
use super::clerks::{Clerks, Route, Setback, unexpected};
use crate::{Error, Result};

/// Each cell works on so many batches at once: two on each relay.
const TURNS: usize = 6;
/// It sends what it has gathered once that is this much, for each cell.
const GATHERED_BYTES_FULL: usize = 4 * TURNS * BACKUP_BATCH_BYTES_FULL;

/// Gives entries to a service that runs. It follows new layouts, and goes on without a site.
///
/// Giving anything twice does no harm, so a command that was killed may begin again.
pub struct Giver {
    clerks: Clerks,
    source: Source,
    gathered: Vec<Entry>,
    gathered_bytes: usize,
    tally: Tally,
    waits: watch::Sender<String>,
}

impl Operator {
    /// Follows the relays' layout, and refuses `what` if its `bytes` cannot fit, or a cell is full.
    pub(super) async fn check_room(&mut self, what: &str, bytes: u64) -> Result<()> {
        let reports = self.status().await;
        self.follow(&reports);
        // The cells may have much of it already, so this refuses only what would not fit if they were empty.
        let room_of = |cell| {
            let own = reports.iter().filter(|it| it.cell == Some(cell));
            own.filter_map(|it| Some(it.status.as_ref()?.held_bytes_max)).min().unwrap_or(u64::MAX)
        };
        let room = self.layout.busy_cells().into_iter().map(room_of).fold(0, u64::saturating_add);
        if bytes > room {
            return Err(Error::Refused(format!(
                "{what} take {bytes} bytes, and the cells hold {room} at most: raise \
                 `total_bytes_max`, or add a cell"
            )));
        }
        // Its relays would refuse the first batch, when all wakes have been put out of date already.
        let is_full = |cell: &Cell| {
            let own = reports.iter().filter(|it| it.cell == Some(*cell));
            let own = own.filter_map(|it| it.status.as_ref());
            let short = own.clone().filter(|it| it.cell.as_ref().is_some_and(|it| it.is_short));
            short.count() >= 2 || own.clone().any(|it| it.is_at_limit())
        };
        match self.layout.busy_cells().into_iter().find(is_full).filter(|_| bytes > 0) {
            Some(cell) => Err(Error::Refused(format!(
                "cell {cell} has no room for {what}: raise `total_bytes_max`, free its disks, or add a cell"
            ))),
            None => Ok(()),
        }
    }

    /// It needs the key that signs layouts.
    pub async fn giver(&self, source: Source) -> Result<Giver> {
        let clerks = Clerks::new(self, &self.layout_key()?).await;
        let (gathered, gathered_bytes, tally, waits) = Default::default();
        Ok(Giver { clerks, source, gathered, gathered_bytes, tally, waits })
    }
}

impl Giver {
    /// Adds one entry, and [flushes](Self::flush) if it has gathered enough.
    pub async fn give(&mut self, entry: Entry) -> Result<Vec<JournalId>> {
        self.tally.add(&entry);
        self.gathered_bytes += entry.bytes() + size_of::<Entry>();
        self.gathered.push(entry);
        let is_due = self.gathered_bytes >= GATHERED_BYTES_FULL
            && self.gathered_bytes >= GATHERED_BYTES_FULL * self.clerks.layout().busy_cells().len();
        if is_due { self.flush().await } else { Ok(Vec::new()) }
    }

    /// Returns once two sites have synced all that was given. It returns the mailboxes that lack some of that.
    pub async fn flush(&mut self) -> Result<Vec<JournalId>> {
        let (mut incomplete, mut since) = (BTreeSet::new(), None);
        while !self.gathered.is_empty() {
            let (layout, count) = (self.clerks.layout(), self.gathered.len());
            // One mailbox's pages stay in one line, and so in order.
            let mut lines = BTreeMap::<_, VecDeque<_>>::new();
            for entry in std::mem::take(&mut self.gathered) {
                let turn =
                    matches!(entry, Entry::Page(_)).then(|| usize::from(entry.name()[31]) % TURNS);
                lines.entry((layout.cell_of(entry.name()), turn)).or_default().push_back(entry);
            }
            let send = lines
                .iter_mut()
                .map(|(&(cell, turn), line)| self.send((&layout, cell, turn.unwrap_or(0)), line));
            let sent = try_join_all(send).await;
            self.gathered.extend(lines.into_values().flatten());
            let (lacking, setbacks): (Vec<_>, Vec<_>) = sent?.into_iter().unzip();
            incomplete.extend(lacking.into_iter().flatten());
            since.take_if(|_| self.gathered.len() < count);
            if let Some(setback) = setbacks.into_iter().flatten().next() {
                let since = *since.get_or_insert_with(Instant::now);
                self.waits.send_replace(self.clerks.bear(setback, since).await?);
            }
        }
        self.gathered_bytes = 0;
        Ok(incomplete.into_iter().collect())
    }

    /// Tells `progress` whenever the giver has to wait for a cell. Run it beside the giving: it never ends.
    pub fn tell_of_waits<P: FnMut(&str)>(
        &self,
        mut progress: P,
    ) -> impl Future<Output = Infallible> + use<P> {
        let mut waits = self.waits.subscribe();
        async move {
            while waits.changed().await.is_ok() {
                progress(&waits.borrow_and_update());
            }
            std::future::pending().await
        }
    }

    /// All that it has been given, flushed or not.
    pub fn tally(&self) -> Tally {
        self.tally
    }

    /// Sends one batch after the other. What has not been synced stays in `line`.
    async fn send(
        &self,
        route: Route<'_>,
        line: &mut VecDeque<Entry>,
    ) -> Result<(Vec<JournalId>, Option<Setback>)> {
        let mut incomplete = Vec::new();
        while let Some(first) = line.front() {
            // A round takes pages to a second site, but not push records.
            let (needed, most) = match first {
                Entry::Page(_) => (1, BACKUP_MAILBOXES_MAX),
                Entry::PushRecord(..) => (2, BACKUP_PUSH_RECORDS_MAX),
            };
            let mut bytes = 0;
            let has_room = |entry: &&Entry| {
                let before = bytes;
                bytes += entry.bytes();
                before < BACKUP_BATCH_BYTES_FULL
            };
            let batch = Vec::from_iter(line.iter().take(most).take_while(has_room).cloned());
            let (count, request) = (batch.len(), Request::Give(self.source, batch));
            match self.clerks.ask((route, needed), &request, |_| Err(unexpected())).await? {
                Err(setback) => return Ok((incomplete, Some(setback))),
                Ok(replies) => {
                    for reply in replies {
                        let Reply::Given(ids) = reply else { return Err(unexpected()) };
                        incomplete.extend(ids);
                    }
                }
            }
            line.drain(..count);
        }
        Ok((incomplete, None))
    }
}
