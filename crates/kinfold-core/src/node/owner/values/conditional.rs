//! Saves that name the versions which they replace, and fail if the key has others by now.
//!
//! A write replaces every write of its key that its device holds (R5). So an editor that read a
//! key before a sync would replace an edit that it never saw.

use super::body::Envelope;
use crate::journal::{Cut, Journal, Place};
use crate::node::Owner;
use crate::{Busy, Error, Result};

impl Owner<'_> {
    /// Fails while a write would replace some that wait for their data key, which no read shows yet.
    pub(in crate::node) fn check_all_opened(&mut self, journal: &Journal) -> Result<()> {
        let followed = self.followed(journal)?;
        self.can_show(journal, &followed)?.then_some(()).ok_or(Error::Busy(Busy::Keys))
    }

    /// Whether it [has opened](Self::has_opened) all of `cut`, and waits for no better keys.
    pub(in crate::node::owner) fn can_show(
        &mut self,
        journal: &Journal,
        cut: &Cut,
    ) -> Result<bool> {
        Ok(self.has_opened(journal, cut)? && !self.awaits_handovers(journal, cut)?)
    }

    /// Whether the index has all of `cut` that is under the keys of epochs which have begun here.
    pub(in crate::node) fn has_opened(&mut self, journal: &Journal, cut: &Cut) -> Result<bool> {
        for last in cut.places() {
            if !journal.root.local.indexed.has(last) && !self.is_ahead(journal, last.branch)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The last fact of the branch of `tip` that a write takes into account, if any.
    pub(in crate::node::owner) fn last_to_follow(
        &mut self,
        journal: &Journal,
        tip: Place,
    ) -> Result<Option<Place>> {
        let branch = &journal.root.branches[tip.branch];
        let is_own = self.env.device(journal).is_some_and(|own| own.number == branch.tip.log.seat);
        if is_own || !self.is_ahead(journal, tip.branch)? {
            return Ok(Some(tip));
        }
        let seq = journal.root.local.indexed.get(tip.branch).max(branch.start);
        Ok(journal.below(tip, seq))
    }

    /// Whether the index stops in `branch` at a fact under the key of an epoch that has not begun here.
    /// A thief can name one that never will. So a write does not wait for it, and is concurrent with it.
    fn is_ahead(&mut self, journal: &Journal, branch: usize) -> Result<bool> {
        let held = &journal.root.branches[branch];
        let seq = journal.root.local.indexed.get(branch).max(held.start) + 1;
        if seq > held.tip.seq {
            return Ok(false);
        }
        let run = self.take_run_at(journal, Place { branch, seq })?;
        let body = run.bodies.get(seq.wrapping_sub(run.first.seq) as usize);
        let envelope = body.and_then(|body| Envelope::split(body.bytes()));
        let is_ahead = envelope.is_some_and(|(it, _)| it.key_number > journal.root.chain);
        self.reader(journal).keep(run);
        Ok(is_ahead)
    }
}
