//! Saves that name the versions which they replace, and fail if the key has others by now.
//!
//! A write replaces every write of its key that its device holds (R5). So an editor that read a
//! key before a sync would replace an edit that it never saw.

use std::collections::BTreeSet;

use super::body::{Envelope, Value};
use super::write::{Lost, check_own_key};
use crate::journal::{Cut, Journal, Place};
use crate::node::Node;
use crate::node::Owner;
use crate::{Busy, Error, Head, Key, Lane, Result, Scope};

impl Node {
    /// Saves a value, unless the latest versions of `key` differ from the saves in `replaces`.
    /// None stands for a key that must have no value.
    pub fn put_if(&mut self, key: &Key, value: &[u8], replaces: &[Head]) -> Result<Head> {
        let upload = self.begin_put_if(key, replaces)?;
        self.finish_put_with(upload, value)
    }

    /// Deletes `key`, unless its latest versions differ from the saves in `replaces`.
    pub fn delete_if(&mut self, key: &Key, replaces: &[Head]) -> Result<Head> {
        self.check_unchanged(key, replaces)?;
        check_own_key(key)?;
        self.mutate(key, Lane::Main, Value::Deleted, Lost::Keep)
    }

    /// Fails unless a write of `key` that came next would replace exactly the saves in `replaces`.
    pub(super) fn check_unchanged(&mut self, key: &Key, replaces: &[Head]) -> Result<()> {
        // The key may have a large value of this phone's own, which is still to come back.
        if self.home.keeper.record(self.home.own()?)?.device.awaits_large {
            return Err(Error::Busy(Busy::CatchingUp));
        }
        let latest: BTreeSet<_> = self.get(key, Scope::Latest)?.iter().map(|v| v.save).collect();
        if latest != replaces.iter().copied().collect() {
            return Err(Error::Conflict);
        }
        self.reading(|node, journal| node.owner().check_all_opened(journal))
    }
}

impl Owner<'_> {
    /// Fails while a write would replace some that wait for their data key, which no read shows yet.
    pub(in crate::node) fn check_all_opened(&mut self, journal: &Journal) -> Result<()> {
        let followed = self.followed(journal)?;
        self.can_show(journal, &followed)?.then_some(()).ok_or(Error::Busy(Busy::Keys))
    }

    /// Whether it [has opened](Self::has_opened) all of `cut`, and waits for no better keys.
    pub(super) fn can_show(&mut self, journal: &Journal, cut: &Cut) -> Result<bool> {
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

    /// The last fact of the branch of `tip` that a write descends from, if any.
    pub(super) fn last_to_follow(&mut self, journal: &Journal, tip: Place) -> Result<Option<Head>> {
        let branch = &journal.root.branches[tip.branch];
        let is_own = self.home.device(journal).is_some_and(|own| own.number == branch.tip.log.seat);
        if is_own || !self.is_ahead(journal, tip.branch)? {
            return Ok(Some(branch.tip));
        }
        let seq = journal.root.local.indexed.get(tip.branch).max(branch.start);
        journal.below(tip, seq).map(|last| journal.head_at(&mut self.home.rows, last)).transpose()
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
