//! A mailbox's row of notes: an object is deleted only if it has none.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{ObjectName, refill};
use crate::journal::{Cut, Journal, Load, Place, Usage};
use crate::limits::MAILBOX_UPLOADS_MAX;
use crate::rows::{RowKey, Rows, Table};
use crate::{Hash, Lane, LogId, Result, Time};

/// Small facts leave the store when they are between one and two of these old.
const AGE_S: u64 = 7 * 24 * 3600;
/// The facts of a smaller mailbox are not worth a request.
const AGING_BYTES_MIN: u64 = 16 << 10;
/// After this long, another haul may take the note from one that is writing. A wrong clock only wastes work.
pub(super) const WRITING_S_MAX: u64 = 20;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Ledger {
    /// The note of an object that no row names yet.
    writing: Option<Writing>,
    /// The same for the objects of uploads, each with the time of its note.
    uploads: BTreeMap<ObjectName, u64>,
    /// The notes of the others.
    named: BTreeMap<ObjectName, Note>,
    /// The journal's [`shape`] when those were last compared with its rows, unless it is due again.
    reviewed: Option<u64>,
    /// The prefix of the rows in which the cuts below count.
    number: u64,
    /// The facts whose bodies have been sent away, and those that are over a week old.
    sent: Cut,
    old: Cut,
    /// A time by the wall clock, and the facts that were held then.
    dated: Option<(u64, Cut)>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Writing {
    name: ObjectName,
    since_s: u64,
    shape: u64,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Note {
    bytes: u64,
    is_lost: bool,
}

/// An object of which over a quarter is no longer named, and the positions of the rest.
pub(super) type Thin = (ObjectName, Vec<(LogId, Range<u64>)>);

impl Ledger {
    pub fn load(journal: &Journal, rows: &mut Rows) -> Result<Self> {
        let (ledger, number) = (rows.get::<Self>(&row())?.unwrap_or_default(), journal.root.number);
        let (sent, old, dated) = Default::default();
        Ok(if ledger.number == number {
            ledger
        } else {
            Self { number, sent, old, dated, ..ledger }
        })
    }

    pub fn save(&self, rows: &mut Rows) -> Result<()> {
        rows.put(&row(), self)
    }

    /// Saves it only if `change` has changed it.
    pub fn edit<T>(
        journal: &Journal,
        rows: &mut Rows,
        change: impl FnOnce(&mut Self, &mut Rows) -> Result<T>,
    ) -> Result<T> {
        let before = Self::load(journal, rows)?;
        let mut ledger = before.clone();
        let result = change(&mut ledger, rows)?;
        if ledger == before { Ok(result) } else { ledger.save(rows).map(|()| result) }
    }

    /// Whether the object has a note.
    pub fn has(&self, name: &ObjectName) -> bool {
        self.named.contains_key(name)
            || self.uploads.contains_key(name)
            || self.writing.is_some_and(|it| it.name == *name)
    }

    pub fn named(&self) -> impl Iterator<Item = ObjectName> {
        self.named.keys().copied()
    }

    pub fn is_lost(&self, name: &ObjectName) -> bool {
        self.named.get(name).is_some_and(|note| note.is_lost)
    }

    /// Whether the bucket lacks the object. One with no note was in that of a relay which 0.9.0 has imported.
    pub fn lacks(&self, name: &ObjectName) -> bool {
        self.is_lost(name) || !self.has(name)
    }

    pub fn note_lost(&mut self, name: &ObjectName) {
        if let Some(note) = self.named.get_mut(name) {
            (note.is_lost, self.reviewed) = (true, None);
        }
    }

    /// Takes that back, for an object that had only failed to read.
    pub fn note_readable(&mut self, name: &ObjectName) {
        if let Some(note) = self.named.get_mut(name) {
            (note.is_lost, self.reviewed) = (false, None);
        }
    }

    pub fn date_facts(&mut self, journal: &Journal, now: Time) {
        if let Some((_, held)) = self.dated.take_if(|(at_s, _)| at_s.abs_diff(now.wall_s) > AGE_S) {
            self.old = held;
        }
        let held = journal.whole_cut();
        if journal.root.fact_bytes >= AGING_BYTES_MIN && !self.old.covers(&held) {
            self.dated.get_or_insert((now.wall_s, held));
        }
    }

    /// The facts that have been sent away and those that should be, if a haul may begin on that.
    /// A compaction that is under way would change the rows behind its back.
    pub fn to_send(&self, journal: &Journal, now: Time) -> Option<(Cut, Cut)> {
        let mut to = chunks(journal);
        to.join(&self.old);
        let is_free =
            self.writing.is_none_or(|it| is_stale(it.since_s, now)) && journal.releases_left() == 0;
        let is_due = is_free && journal.firsts_between(&self.sent, &to).next().is_some();
        is_due.then(|| (self.sent.clone(), to))
    }

    pub fn begin_writing(&mut self, journal: &Journal, name: ObjectName, now: Time) {
        self.writing = Some(Writing { name, since_s: now.wall_s, shape: shape(journal) });
    }

    /// Whether the object still has its note, and no body has come back or gone since that was made.
    pub fn is_writing(&self, journal: &Journal, name: ObjectName) -> bool {
        self.writing.is_some_and(|it| it.name == name && it.shape == shape(journal))
    }

    /// Notes that the rows now name an object of this length, unless it is empty.
    pub fn end_writing(&mut self, load: &Load, bytes: u64) {
        let written = self.writing.take().filter(|_| bytes > 0);
        if self.named.is_empty() {
            self.reviewed = written.map(|it| it.shape);
        }
        self.named.extend(written.map(|it| (it.name, Note { bytes, is_lost: false })));
        self.sent = load.reached.clone();
    }

    pub fn give_up_writing(&mut self, name: ObjectName) {
        self.writing.take_if(|it| it.name == name);
    }

    /// Says whether there is room for the note, and its name is free.
    pub fn begin_upload(&mut self, name: ObjectName, now: Time) -> bool {
        self.uploads.len() < MAILBOX_UPLOADS_MAX
            && !self.has(&name)
            && self.uploads.insert(name, now.wall_s).is_none()
    }

    pub fn has_sent_all_chunks(&self, journal: &Journal) -> bool {
        journal.firsts_between(&self.sent, &chunks(journal)).next().is_none()
    }

    /// Notes that the rows now name an upload's object, or unless it `is_whole` perhaps only a part.
    pub fn end_upload(
        &mut self,
        journal: &Journal,
        (name, bytes): (ObjectName, u64),
        is_whole: bool,
        had_sent_all: bool,
    ) {
        self.uploads.remove(&name);
        if self.named.is_empty() || !is_whole {
            self.reviewed = is_whole.then(|| shape(journal));
        }
        // A twin learns of an object's length only from the places that cross.
        let note = self.named.entry(name).or_insert(Note { bytes, is_lost: false });
        note.bytes = note.bytes.max(bytes);
        if had_sent_all {
            self.sent.join(&chunks(journal));
        }
    }

    /// Notes that bodies are back in the rows that begin at these places.
    pub fn note_back(&mut self, firsts: &[Place]) {
        for first in firsts {
            let before = std::mem::take(&mut self.sent);
            for place in before.places() {
                let seq = if place.branch == first.branch { first.seq - 1 } else { u64::MAX };
                self.sent.raise(Place { seq: seq.min(place.seq), ..place });
            }
            (self.writing, self.reviewed) = (None, None);
        }
    }

    pub fn needs_review(&self, journal: &Journal, now: Time) -> bool {
        self.writing.is_some_and(|it| is_stale(it.since_s, now))
            || self.uploads.values().any(|since_s| is_stale(*since_s, now))
            || (!self.named.is_empty() && self.reviewed != Some(shape(journal)))
    }

    /// Removes the notes that no row names or is about to, and lists the bodies that are lost.
    /// Returns whether any note has gone, and the objects that are worth writing anew.
    pub fn review(
        &mut self,
        journal: &Journal,
        rows: &mut Rows,
        now: Time,
    ) -> Result<(bool, Vec<Thin>)> {
        let (used, count) = (journal.objects(rows)?, self.named.len());
        self.named.retain(|name, _| used.contains_key(name));
        let has_removed = self.named.len() < count;
        for (name, usage) in &used {
            // An import has found it lost in another bucket.
            self.named.entry(*name).or_insert(Note { bytes: usage.bytes, is_lost: true });
        }
        let uploads = self.uploads.extract_if(.., |_, since_s| is_stale(*since_s, now)).count();
        let is_abandoned =
            self.writing.take_if(|it| is_stale(it.since_s, now)).is_some() || uploads > 0;
        let lost = used.iter().filter(|(name, _)| self.is_lost(name));
        refill::want(journal, rows, lost.map(|(_, usage)| usage))?;
        let mut thin = Vec::new();
        for (name, Usage { bytes, spans }) in used {
            let note = self.named.get(&name).filter(|_| !spans.is_empty());
            if note.is_some_and(|it| !it.is_lost && 4 * bytes < 3 * it.bytes) {
                let log = |branch: usize| journal.root.branches[branch].tip.log;
                thin.push((name, spans.into_iter().map(|(of, span)| (log(of), span)).collect()));
            }
        }
        self.reviewed = thin.is_empty().then(|| shape(journal));
        Ok((is_abandoned || has_removed, thin))
    }
}

/// Call it when a mailbox has lost its notes. An object that is lost after all shows when it is next read.
pub(in crate::relay) fn note_all_named(journal: &Journal, rows: &mut Rows) -> Result<()> {
    let named = journal.objects(rows)?.into_iter();
    let named = named.map(|(name, Usage { bytes, .. })| (name, Note { bytes, is_lost: false }));
    Ledger::edit(journal, rows, |ledger, _| {
        ledger.named.extend(named);
        Ok(())
    })
}

/// A clock that is set to before 1970 stands still at 0.
fn is_stale(since_s: u64, now: Time) -> bool {
    now.wall_s == 0 || since_s.abs_diff(now.wall_s) > WRITING_S_MAX
}

fn chunks(journal: &Journal) -> Cut {
    let bulk = journal.branches().filter(|(_, branch)| branch.tip.log.lane == Lane::Bulk);
    let mut chunks = Cut::default();
    bulk.for_each(|(tip, _)| _ = chunks.raise(tip));
    chunks
}

/// It changes whenever the journal may have dropped a body: by a compaction, its end, or forgetting.
fn shape(journal: &Journal) -> u64 {
    let root = &journal.root;
    let parts = (root.number, root.annex.tail, &root.pruned, root.chain, journal.releases_left());
    Hash::of("kinfold 1 shape", &parts).short()
}

fn row() -> RowKey {
    RowKey::new(0, Table::Objects)
}
