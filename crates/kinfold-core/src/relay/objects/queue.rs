//! The mailboxes that wait for a haul. It is only in memory: the sweep finds them again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::ObjectName;
use super::doubt::Doubt;
use super::ledger::WRITING_S_MAX;
use crate::journal::{Away, Journal};
use crate::limits::{BUCKET_CHORES_MAX, HAUL_PAUSE_TENDINGS_MAX, OBJECT_BYTES_MAX};
use crate::{JournalId, Lane, LogId};

/// A haul waits for this many tendings with no upload, so that objects are few and large.
const QUIET_TENDINGS: u8 = 3;
/// Once this many hauls in a row have left work, the wait before the next doubles each time, up to 128 tendings.
const QUICK_TRIES: u8 = 4;
/// A write that got no answer may land once the bucket is back. So its journal's objects are listed after this many
/// tendings with the bucket up. Its note is stale by then.
const LATE_TENDINGS: u64 = WRITING_S_MAX + 2;

#[derive(Default)]
pub(super) struct Queue {
    chores: BTreeMap<JournalId, Chore>,
    /// Those of them whose wait is over.
    due: VecDeque<JournalId>,
    running: BTreeSet<JournalId>,
    /// The journals of such writes, each with the count of those tendings at which it is due.
    unanswered: BTreeMap<JournalId, u64>,
    tendings_up: u64,
}

/// What a haul is to do besides what the mailbox's ledger shows.
#[derive(Default)]
pub(super) struct Chore {
    /// To compare the journal's objects in the bucket with its ledger.
    pub lists: bool,
    /// Objects that a read has found lost or rotten.
    pub lost: BTreeSet<ObjectName>,
    /// Objects whose read has failed.
    pub unread: BTreeMap<ObjectName, Doubt>,
    /// Logs with lost bodies that their author cannot give again.
    pub unheld: BTreeSet<LogId>,
    /// Lost bodies that a twin has in its objects. If the haul fails, the twin is asked again when a member next asks.
    pub offered: Vec<Away>,
    chunk_bytes: u64,
    quiet_tendings: u8,
    vain_tries: u8,
    /// The tendings for which it must still back off.
    pause_tendings: u8,
    is_due: bool,
}

/// As much of a journal as shows whether some work on it calls for a haul.
#[derive(Clone, Copy)]
pub(in crate::relay) struct Bulk {
    chunks: u64,
    bytes: u64,
    prefixes: (u64, Option<u64>),
    pub(super) has_ended: bool,
}

impl Bulk {
    pub fn of(journal: &Journal) -> Self {
        let bulk = journal.branches().filter(|(_, branch)| branch.tip.log.lane == Lane::Bulk);
        let (chunks, root) = (bulk.map(|(tip, _)| tip.seq).sum(), &journal.root);
        let prefixes = (root.number.max(1), root.annex.tail);
        Self { chunks, bytes: root.bytes, prefixes, has_ended: journal.epoch.has_ended() }
    }

    /// If chunks have come or bodies have gone: about how many bytes have come.
    pub(super) fn needs_haul_since(self, before: Self) -> Option<u64> {
        (self.chunks != before.chunks
            || self.bytes < before.bytes
            || self.prefixes != before.prefixes)
            .then(|| self.bytes.saturating_sub(before.bytes))
    }
}

impl Chore {
    /// One that waits for no upload.
    pub fn quiet() -> Self {
        Self { quiet_tendings: QUIET_TENDINGS, ..Self::default() }
    }

    /// Notes a change, which begins the wait afresh.
    pub fn stir(&mut self, chunk_bytes: u64) {
        (self.chunk_bytes, self.quiet_tendings) = (self.chunk_bytes + chunk_bytes, 0);
    }

    pub fn doubt(&mut self, name: ObjectName) {
        self.unread.entry(name).or_default();
    }

    /// Whether an upload is still going on, so that only full objects are worth writing.
    pub fn is_early(&self) -> bool {
        self.quiet_tendings < QUIET_TENDINGS
    }

    /// Says whether its wait has just ended.
    fn falls_due(&mut self) -> bool {
        let is_urgent = self.chunk_bytes >= OBJECT_BYTES_MAX as u64
            || !self.lost.is_empty()
            || !self.unheld.is_empty()
            || !self.offered.is_empty()
            || (self.vain_tries == 0 && self.unread.values().any(Doubt::is_new));
        // New chunks do not wait out a pause that other work has earned.
        let has_paused = self.pause_tendings == 0 || self.chunk_bytes > 0;
        (is_urgent || (!self.is_early() && has_paused))
            && !std::mem::replace(&mut self.is_due, true)
    }
}

impl Queue {
    pub fn len(&self) -> usize {
        self.chores.len() + self.running.len()
    }

    pub fn add(&mut self, id: JournalId, change: impl FnOnce(&mut Chore)) {
        if self.chores.len() < BUCKET_CHORES_MAX || self.chores.contains_key(&id) {
            let chore = self.chores.entry(id).or_default();
            change(chore);
            self.due.extend((!self.running.contains(&id) && chore.falls_due()).then_some(id));
        }
    }

    pub fn note_unanswered(&mut self, id: JournalId) {
        if self.unanswered.len() < BUCKET_CHORES_MAX {
            self.unanswered.insert(id, self.tendings_up + LATE_TENDINGS);
        }
    }

    pub fn tick(&mut self, is_bucket_up: bool) {
        self.tendings_up += u64::from(is_bucket_up);
        let now = self.tendings_up;
        for (id, _) in Vec::from_iter(self.unanswered.extract_if(.., |_, due| *due <= now)) {
            self.add(id, |chore| chore.lists = true);
        }
        for (id, chore) in &mut self.chores {
            chore.quiet_tendings = chore.quiet_tendings.saturating_add(1);
            chore.pause_tendings = chore.pause_tendings.saturating_sub(1);
            // The bucket's return is news.
            if !is_bucket_up {
                (chore.vain_tries, chore.pause_tendings) = (0, 0);
            }
            self.due.extend((!self.running.contains(id) && chore.falls_due()).then_some(*id));
        }
    }

    pub fn take(&mut self) -> Option<(JournalId, Chore)> {
        let (id, chore) = self.chores.remove_entry(&self.due.pop_front()?)?;
        self.running.insert(id);
        if chore.is_early() {
            self.add(id, |_| {});
        }
        Some((id, chore))
    }

    /// What is `left` is tried again after a tending or more.
    pub fn finish(&mut self, id: JournalId, left: Option<Chore>) {
        if let Some(mut left) = left {
            self.add(id, |chore| {
                chore.vain_tries = left.vain_tries.saturating_add(1);
                let doubled =
                    2u8.saturating_pow(chore.vain_tries.saturating_sub(QUICK_TRIES).into());
                chore.pause_tendings = doubled.min(HAUL_PAUSE_TENDINGS_MAX);
                chore.lists |= left.lists;
                chore.lost.append(&mut left.lost);
                chore.unread.append(&mut left.unread);
            });
        }
        self.running.remove(&id);
    }
}
