//! The copy of one parked write, which takes that write's place among those of its key (R5).
//!
//! It replaces just what its original replaced: it descends from those ancestors that are held, and
//! dismisses the rest. And it names its original, so whatever replaces that replaces the copy.

use super::again::{LOGS_NEEDED, is_own_seat, order};
use super::chunks_of;
use crate::ids::encode_into;
use crate::journal::{Ancestry, Cut, Journal, Place};
use crate::limits::SEAT_BRANCHES_MAX;
use crate::node::Node;
use crate::node::owner::body::{DISMISSED_MAX, Mutation, Value};
use crate::node::owner::read::gone;
use crate::proposal::Span;
use crate::{Error, Head, Key, Lane, LogId, Result};

impl Node {
    /// Saves `write` again, which is `parked`, unless a write that has replaced it will stay.
    pub(super) fn copy(
        &mut self,
        journal: &mut Journal,
        parked: Head,
        write: Mutation<'_>,
        ancestry: &Ancestry,
    ) -> Result<()> {
        self.seal(journal)?;
        let (key, mut ancestry) = (Key::new(write.context, write.name), ancestry.clone());
        let (device, others) = (self.writer(journal)?, self.newest(journal, &key)?);
        for other in &others {
            let log = other.head(journal).log;
            let is_own = is_own_seat(journal, &mut self.rows, &device, log.seat)?;
            if (is_own || journal.root.settled.has(other.place))
                && other.dismisses_head(journal, &mut self.rows, parked)?
            {
                return Ok(());
            }
            if ancestry.is_partial && is_own && order(log) <= order(parked.log) {
                ancestry.held.join(&journal.closure(&mut self.rows, other.place)?.ancestors);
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
                    let below = journal.closure(&mut self.rows, first)?.ancestors;
                    if journal.root.local.indexed.covers(&below)
                        && !self.has_more_of(journal, &key, &below, &follows)?
                    {
                        follows.join(&below);
                        break;
                    }
                }
            }
        }
        self.choose_stream(journal, parked.log.lane, &key, &follows)?;

        let (slack_bytes, mut spans) = (self.slack_bytes(), Vec::new());
        for seq in chunks_of(&write.value) {
            let chunk = self.plain_at(journal, parked.log, seq)?.ok_or_else(gone)?;
            let copy =
                self.write_fact(journal, Lane::Bulk, true, &chunk, Vec::new(), slack_bytes)?;
            Span::extend(&mut spans, copy.seq);
            self.announce(journal, None)?;
        }
        let value = match write.value {
            Value::Chunks { bytes, .. } => Value::Chunks { bytes, spans },
            value => value,
        };
        for (log, seq) in write.dismissed.into_iter().flatten().chain([(parked.log, parked.seq)]) {
            ancestry.lack(log, seq);
        }
        // If that is too many, it keeps the latest logs of the latest seats.
        let dismissed = Vec::from_iter(ancestry.lacked.into_iter().rev().take(DISMISSED_MAX));
        let saved_s = write.saved_s.unwrap_or(self.now.wall_s);
        let mut plain = Mutation::encode(&key, value, saved_s, Some(&dismissed));
        encode_into(&mut plain, &write.original.unwrap_or(parked));
        let parents = journal.heads(&mut self.rows, &follows)?;
        self.write_fact(journal, parked.log.lane, false, &plain, parents, slack_bytes).map(drop)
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
            (self.writer(journal)?.number, self.keeper.record(journal.id)?.device.stream);
        let own = Vec::from_iter(journal.branches().filter(|(_, it)| it.tip.log.seat == seat));
        let log = LogId { seat, stream, lane };
        let Some((tip, _)) = own.iter().find(|(_, it)| it.tip.log == log) else { return Ok(()) };
        let below = journal.closure(&mut self.rows, *tip)?.ancestors;
        if self.has_more_of(journal, key, &below, follows)? {
            if own.len() + LOGS_NEEDED / 2 > SEAT_BRANCHES_MAX {
                return Err(Error::Refused("the last logs are for the user's saves".into()));
            }
            self.keeper.record_mut(journal.id)?.device.take_unused_stream();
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
