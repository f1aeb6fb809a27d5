//! Giving a peer what its answer showed that it lacks.

use super::Net;
use super::channel::State;
use crate::journal::{Cut, Journal, Place};
use crate::node::Home;
use crate::statement::{Body, Kind, Slot};
use crate::sync::{Access, Transfer};
use crate::wire::{Awaits, Digest};
use crate::{JournalId, Lane, LinkId, Result};

impl Net {
    /// Sends a mailbox this device's saves that no guardian is known to hold, before it asks. So an
    /// upload costs no round trip of its own.
    pub(super) fn give_pending(
        &mut self,
        home: &mut Home,
        journal: &Journal,
        link: LinkId,
    ) -> Result<()> {
        let mut theirs = Cut::default();
        for (tip, branch) in journal.branches() {
            let vouched = journal.root.covers.iter().chain([&journal.root.settled]);
            let seq = vouched.map(|cut| cut.get(tip.branch)).max().unwrap_or(0);
            let is_own = self.has_written(home, journal.id, branch.tip.log);
            theirs.raise(if is_own { Place { seq, ..tip } } else { tip });
        }
        let pending = (!theirs.covers(&journal.whole_cut())).then(|| {
            // A mailbox that has lost these would pass the saves on to a stolen phone.
            let slots = journal.root.recent.iter().map(|item| item.slot);
            let revocations = slots.filter(|slot| slot.kind == Kind::Revoked).collect();
            Transfer::new(journal.root.chain, revocations, Some(theirs), Some(Cut::default()))
        });
        if let Some(mut pending) = pending.filter(|it| it.is_small(journal))
            && let Some(state) = self.links.get_mut(&link).filter(|it| !it.session.is_crowded())
        {
            pending.write_page(journal, &mut home.rows, state.session.writer(journal.id))?;
        }
        Ok(())
    }

    /// Whether each of `slots` is a receipt for an orphan that a peer holding `theirs` lacks. A peer
    /// that has no room for those lacks nothing that could be acknowledged.
    pub(in crate::node) fn wait_for_orphans(
        &mut self,
        home: &mut Home,
        journal: &Journal,
        theirs: &Cut,
        slots: &[Slot],
    ) -> Result<bool> {
        for slot in slots {
            let body = journal.statement(&mut home.rows, *slot)?.map(|it| it.body);
            let Some(Body::Receipt { mut heads, .. }) = body else { return Ok(false) };
            heads.retain(|head| journal.has_base_for(head.log.seat));
            if theirs.covers(&journal.find_held(&mut home.rows, &heads)?.ancestors) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The branches that a device does not give to a peer that holds `theirs`: large orphans, and in a
    /// full journal all orphans. They would count against every holder's quota for good. It still gives
    /// those that a guardian has vouched for, or that any other fact descends from.
    pub(in crate::node) fn unshared_orphans(
        &mut self,
        home: &mut Home,
        journal: &Journal,
        theirs: &Cut,
    ) -> Result<Cut> {
        let is_full =
            journal.used_bytes(&home.config.limits) > home.config.limits.journal_bytes_max;
        let (mut orphans, mut others): (Vec<_>, Vec<_>) =
            journal.named_branches().partition(|(_, branch)| {
                let log = branch.tip.log;
                journal.has_base_for(log.seat) && (is_full || log.lane == Lane::Bulk)
            });
        let (mut unshared, mut needed) = (Cut::default(), journal.root.settled.clone());
        if orphans.is_empty() || home.own_journal() != Some(journal.id) {
            return Ok(unshared);
        }
        journal.root.covers.iter().for_each(|cover| _ = needed.join(cover));
        // A branch is given whole or not at all, so one that is needed brings its own ancestors along.
        while !others.is_empty() {
            for (tip, _) in others {
                needed.join(&journal.closure(&mut home.rows, tip)?.ancestors);
            }
            others = orphans
                .extract_if(.., |(tip, _)| needed.get(tip.branch) > theirs.get(tip.branch))
                .collect();
        }
        orphans.into_iter().for_each(|(tip, _)| _ = unshared.raise(tip));
        Ok(unshared)
    }

    /// Gives the commits from `chain` on, which may be what lets the peer know this phone.
    pub(in crate::node) fn give_commits(
        &mut self,
        home: &mut Home,
        journal: &Journal,
        link: LinkId,
        chain: u64,
    ) -> Result<()> {
        let both = both_chains(journal, chain);
        if let Some(channel) = self.channel(journal.id, link)
            && chain < journal.root.chain
            && channel.reader.access > Access::None
            && channel.effort.gave.replace(both) != Some(both)
        {
            if chain == 0 {
                self.warn_unfounded(home, journal.id, link)?;
            }
            self.start_giving(home, journal, link, Transfer::new(chain, Vec::new(), None, None))?;
        }
        Ok(())
    }

    /// Whether [`Self::give_commits`] has been tried, to no effect so far.
    pub(super) fn has_given_commits(
        &mut self,
        journal: &Journal,
        link: LinkId,
        chain: u64,
    ) -> bool {
        let channel = self.channel(journal.id, link);
        channel.is_some_and(|it| it.effort.gave == Some(both_chains(journal, chain)))
    }

    /// Ends the giving on `link`. The next answer shows what came of it.
    pub(super) fn stop_giving(&mut self, id: JournalId, link: LinkId) {
        if let Some((channel, state)) = self.ends(id, link)
            && matches!(channel.state, State::Giving)
        {
            state.session.stop_giving(id);
            channel.state = State::Idle;
            channel.doubt();
            self.stirred.insert(id);
        }
    }

    pub(in crate::node) fn start_giving(
        &mut self,
        home: &mut Home,
        journal: &Journal,
        link: LinkId,
        transfer: Transfer,
    ) -> Result<()> {
        let (id, now_ms) = (journal.id, home.now.monotonic_ms);
        let Some((channel, state)) = self.ends(id, link) else { return Ok(()) };
        (channel.state, state.given_ms) = (State::Giving, now_ms);
        let write =
            |it: &mut Transfer, out: &mut Vec<u8>| it.write_page(journal, &mut home.rows, out);
        let is_done = state.session.start_transfer(id, transfer, write)?;
        state.session.await_confirmation(Awaits::Soon, now_ms);
        if is_done {
            self.stop_giving(id, link);
        }
        Ok(())
    }

    pub(in crate::node) fn has_written(
        &self,
        home: &Home,
        id: JournalId,
        log: crate::LogId,
    ) -> bool {
        home.keeper.record(id).is_ok_and(|it| it.device.written.iter().any(|head| head.log == log))
    }
}

/// What stands for the holdings of this phone and its peer when only commits are given.
fn both_chains(journal: &Journal, theirs: u64) -> (Digest, Digest) {
    (journal.root.chain.to_le_bytes(), theirs.to_le_bytes())
}
