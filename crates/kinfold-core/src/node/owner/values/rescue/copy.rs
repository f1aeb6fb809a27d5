//! The copy of one parked write, which takes that write's place among those of its key (R5).
//!
//! It replaces just what its original replaced: it descends from those ancestors that are held, and
//! dismisses the rest. And it names its original, so whatever replaces that replaces the copy.
//!
//! A write that a later one has dismissed needs no copy. But the later one could not know what the
//! parked one had replaced. So a delete replaces just that, and every other put survives it. The
//! delete waits until the later write is settled, or a recovery could find the key without a value.

use std::collections::BTreeMap;

use super::again::{LOGS_NEEDED, is_own_seat, order};
use super::chunks_of;
use crate::ids::encode_into;
use crate::journal::{Ancestry, Cut, Journal, Place};
use crate::limits::SEAT_BRANCHES_MAX;
use crate::node::Owner;
use crate::node::owner::values::body::{DISMISSED_MAX, Dismissed, Mutation, Value, lists};
use crate::node::owner::values::read::gone;
use crate::node::owner::values::writes::Write;
use crate::proposal::Span;
use crate::{Error, Head, Key, Lane, LogId, Result};

impl Owner<'_> {
    /// Saves `write` again, which is `parked`, unless a write that has replaced it will stay. If it
    /// `is_overtaken`, a parked one has, whose copy comes later.
    pub(super) fn copy(
        &mut self,
        journal: &mut Journal,
        parked: Head,
        write: Mutation<'_>,
        ancestry: &Ancestry,
        is_overtaken: bool,
    ) -> Result<()> {
        self.seal(journal)?;
        let (key, mut ancestry) = (Key::new(write.context, write.name), ancestry.clone());
        self.trace_unnamed(journal, &key, &mut ancestry)?;
        let (device, others) = (self.writer(journal)?, self.newest(journal, &key)?);
        let (mut listed, mut is_dismissed) = (Dismissed::new(), false);
        for other in &others {
            let log = other.head(journal).log;
            let is_own = is_own_seat(journal, &mut self.home.rows, &device, log.seat)?;
            if is_own || journal.root.settled.has(other.place) {
                is_dismissed |= other.dismisses_head(journal, &mut self.home.rows, parked)?;
                listed.extend(other.dismissed.iter().flatten());
            }
            // It takes over all that the copy of a write which it dismissed has replaced.
            let is_dismissed_copy = is_own
                && other.original != write.original
                && other.original.is_some_and(|it| lists(write.dismissed.as_ref(), it.log, it.seq));
            if is_dismissed_copy {
                other.dismissed.iter().flatten().for_each(|&(log, seq)| ancestry.lack(log, seq));
            }
            if is_dismissed_copy
                || (ancestry.is_partial && is_own && order(log) <= order(parked.log))
            {
                ancestry.held.join(&journal.closure(&mut self.home.rows, other.place)?.ancestors);
            }
        }
        // A copy must settle no orphan (R11).
        let mut follows = self.live(journal)?;
        follows.meet(&ancestry.held);
        for Place { branch, seq } in ancestry.held.clone().places().filter(|it| !follows.has(*it)) {
            ancestry.lack(journal.root.branches[branch].tip.log, seq);
        }
        // A write dismisses another device's facts only if it descends from a later log of that device.
        for log in ancestry.lacked.keys().filter(|log| log.seat != device.number) {
            for (tip, branch) in journal.live_branches() {
                let later = branch.tip.log;
                if later.seat == log.seat && order(later) > order(*log) {
                    let first = Place { seq: branch.start + 1, ..tip };
                    let below = journal.closure(&mut self.home.rows, first)?.ancestors;
                    if journal.root.local.indexed.covers(&below)
                        && !self.has_more_of(journal, &key, &below, &follows)?
                    {
                        follows.join(&below);
                        break;
                    }
                }
            }
        }
        for (log, seq) in write.dismissed.into_iter().flatten() {
            ancestry.lack(log, seq);
        }
        if is_dismissed || is_overtaken {
            // The later write has dismissed this phone's own lost saves.
            let mut foreign = BTreeMap::new();
            for (&log, &seq) in &ancestry.lacked {
                if !is_own_seat(journal, &mut self.home.rows, &device, log.seat)? {
                    foreign.insert(log, seq);
                }
            }
            if foreign.iter().all(|(log, seq)| lists(Some(&listed), *log, *seq))
                && !self.shows_value_of(journal, others.clone(), &follows)?
            {
                return Ok(());
            }
            if is_dismissed {
                self.check_dismissal_settled(journal, &key, &others, parked)?;
                ancestry.lacked = foreign;
            }
        }
        if !is_dismissed {
            ancestry.lack(parked.log, parked.seq);
        }
        self.choose_stream(journal, parked.log.lane, &key, &follows)?;

        let (slack_bytes, mut spans) = (self.slack_bytes(), Vec::new());
        let value = if is_dismissed { Value::Deleted } else { write.value };
        // Its first fact names the parents, as that of any large value does.
        let mut parents = journal.heads(&mut self.home.rows, &follows)?;
        for seq in chunks_of(&value) {
            let chunk = self.plain_at(journal, parked.log, seq)?.ok_or_else(gone)?;
            let parents = std::mem::take(&mut parents);
            let copy = self.write_fact(journal, Lane::Bulk, true, &chunk, parents, slack_bytes)?;
            Span::extend(&mut spans, copy.seq);
            self.announce(journal, None)?;
        }
        let value = match value {
            Value::Chunks { bytes, .. } => Value::Chunks { bytes, spans },
            value => value,
        };
        // If that is too many, it keeps the latest logs of the latest seats.
        let dismissed = Vec::from_iter(ancestry.lacked.into_iter().rev().take(DISMISSED_MAX));
        let saved_s = write.saved_s.unwrap_or(self.home.now.wall_s);
        let mut plain = Mutation::encode(&key, value, saved_s, Some(&dismissed));
        // The later write would replace a delete that named the original, and a compaction drop it.
        if !is_dismissed {
            encode_into(&mut plain, &write.original.unwrap_or(parked));
        }
        self.write_fact(journal, parked.log.lane, false, &plain, parents, slack_bytes).map(drop)
    }

    /// Whether a value of `cut` is current, given the `newest` writes of its key.
    fn shows_value_of(&mut self, journal: &Journal, newest: Vec<Write>, cut: &Cut) -> Result<bool> {
        let (current, _) = self.rank(journal, newest)?;
        Ok(current.iter().any(|write| write.bytes.is_some() && cut.has(write.place)))
    }

    /// Fails until a settled write dismisses `parked`, given the `newest` writes of its key.
    fn check_dismissal_settled(
        &mut self,
        journal: &Journal,
        key: &Key,
        newest: &[Write],
        parked: Head,
    ) -> Result<()> {
        for write in newest {
            if let Some(write) = self.settled_write(journal, key, write)?
                && write.dismisses_head(journal, &mut self.home.rows, parked)?
            {
                return Ok(());
            }
        }
        Err(Error::Refused("the write that replaces it is still pending".into()))
    }

    /// Begins a new stream if a copy in the present one would replace a write of `key` beyond those
    /// that it `follows`.
    fn choose_stream(
        &mut self,
        journal: &Journal,
        lane: Lane,
        key: &Key,
        follows: &Cut,
    ) -> Result<()> {
        let (seat, stream) =
            (self.writer(journal)?.number, self.home.keeper.record(journal.id)?.device.stream);
        let own = Vec::from_iter(journal.branches().filter(|(_, it)| it.tip.log.seat == seat));
        let log = LogId { seat, stream, lane };
        let Some((tip, _)) = own.iter().find(|(_, it)| it.tip.log == log) else { return Ok(()) };
        let below = journal.closure(&mut self.home.rows, *tip)?.ancestors;
        if self.has_more_of(journal, key, &below, follows)? {
            if own.len() + LOGS_NEEDED / 2 > SEAT_BRANCHES_MAX {
                return Err(Error::Refused("the last logs are for the user's saves".into()));
            }
            self.home.keeper.record_mut(journal.id)?.device.take_unused_stream();
        }
        Ok(())
    }

    /// Whether `cut` has a write of `key` that `other` lacks.
    fn has_more_of(
        &mut self,
        journal: &Journal,
        key: &Key,
        cut: &Cut,
        other: &Cut,
    ) -> Result<bool> {
        for write in self.newest(journal, key)? {
            if self.write_within(journal, key, &write, cut)?.is_some_and(|it| !other.has(it.place))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
