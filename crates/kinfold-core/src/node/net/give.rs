//! Giving a peer what its answer showed that it lacks.

use super::Net;
use super::channel::{Channel, Counterpart, Question, State};
use super::link::Notice;
use crate::journal::{Cut, Journal, Place};
use crate::node::Env;
use crate::statement::{Body, Kind, Slot};
use crate::sync::{
    Access, Awaited, BEAT_MS, Transfer, UNHURRIED_MS, UNREACHED_MS, chunks_to_send, is_recovering,
    unwanted,
};
use crate::wire::{Awaits, Digest, Done, Message};
use crate::{Cause, Hash, JournalId, Lane, LinkId, PeerKey, Result};

/// Saves go with this many questions in a row to a cell that is out of reach. That takes about a minute.
const RESENDS_MAX: u32 = 40;

impl Net {
    /// Sends a mailbox this device's saves that neither it nor a guardian is known to hold, before it asks. So an
    /// upload costs no round trip of its own.
    pub(super) fn give_pending(
        &mut self,
        env: &mut Env,
        journal: &Journal,
        link: LinkId,
    ) -> Result<()> {
        let mut theirs = self.facts_had(env, journal, link)?;
        for (tip, branch) in journal.branches() {
            let vouched = journal.root.covers.iter().chain([&journal.root.settled]);
            let seq = vouched.map(|cut| cut.get(tip.branch)).max().unwrap_or(0);
            let is_own = self.has_written(env, journal.id, branch.tip.log);
            theirs.raise(if is_own { Place { seq, ..tip } } else { tip });
        }
        if theirs.covers(&journal.whole_cut()) {
            return Ok(());
        }
        let pending = Transfer::of_saves(journal, &mut env.rows, theirs, Cut::default())?;
        if let Some(mut pending) = pending.filter(|it| it.is_small(journal))
            && let Some(state) = self.links.get_mut(&link).filter(|it| !it.session.is_crowded())
        {
            let out = state.session.writer(journal.id);
            journal.name_identity(out);
            pending.write_page(journal, &mut env.rows, out)?;
        }
        Ok(())
    }

    /// The same again if the mailbox's cell was out of reach, since its relay has dropped them. Otherwise they would
    /// wait for the answer, which a crowded relay refuses to a device that also has a photo.
    pub(super) fn give_refused(
        &mut self,
        env: &mut Env,
        journal: &Journal,
        link: LinkId,
    ) -> Result<()> {
        if let Some(Channel { effort, counterpart: Counterpart::Mailbox(_), .. }) =
            self.channel(journal.id, link)
            && (effort.refused_for_ms == UNREACHED_MS
                && (1..=RESENDS_MAX).contains(&effort.refusals))
            && env.own_journal() == Some(journal.id)
        {
            self.give_pending(env, journal, link)?;
        }
        Ok(())
    }

    /// Sends a leaver's word on the waits ahead of its first question. No answer shows that a peer lacks
    /// it, once the leaver may read only the commits.
    pub(super) fn give_parting_word(
        &mut self,
        env: &mut Env,
        journal: &Journal,
        link: LinkId,
    ) -> Result<()> {
        if let Some((Channel { state: State::New, reader, .. }, state)) =
            self.ends(journal.id, link)
            && reader.access == Access::Full
            && let Some(word) = env.parting_word(journal)?
        {
            let out = state.session.writer(journal.id);
            journal.name_identity(out);
            Message::Statement(word).write(out);
        }
        Ok(())
    }

    /// Gives what the peer lacked of what this phone held when it asked, now or after a wait.
    /// Returns whether there is any such thing that is worth sending.
    pub(super) fn give(
        &mut self,
        env: &mut Env,
        journal: &Journal,
        link: LinkId,
        asked: &Question,
        done: &Done,
        notices: &mut Vec<Notice>,
    ) -> Result<bool> {
        let (id, now_ms) = (journal.id, env.now.monotonic_ms);
        let own = PeerKey(env.vault.phone().public());
        let Some(channel) = self.channel(id, link) else { return Ok(false) };
        if done.shelved.is_none() || channel.reader.access < Access::Full {
            // The commits are all that a phone with no seat, or a revoked one, can expect.
            let mut seats = journal.epoch.seats();
            if seats.any(|(_, seat)| seat.phone() == own && !journal.is_revoked(seat.key)) {
                channel.trouble = Some(Cause::Denied);
            }
            return self.give_commits(env, journal, link, done.chain).map(|()| false);
        }
        let slots = asked.slots_at(env, journal, &done.lacks)?;
        let both = (journal.digest(), done.holds);
        let Some(Channel { effort, .. }) = self.channel(id, link) else { return Ok(false) };
        if effort.gave == Some(both)
            && !effort.suspects_fork
            && slots.iter().any(|slot| slot.kind == Kind::Receipt && !asked.is_overtaken(*slot))
        {
            (effort.gave, effort.suspects_fork) = (None, true);
        }
        effort.lacks_settled &= asked.has.is_some();
        let suspects_fork = effort.suspects_fork;
        let (mut theirs, mut chunks, mut lacking, mut is_withheld) =
            (None, None, Vec::new(), false);
        let (mut shown, mut follows_chunks) = (None, false);
        if let Some(has) = &asked.has {
            let mut held = journal.held_by(&mut env.rows, has, suspects_fork)?;
            shown = Some(held.clone());
            self.warn_if_outdated(env, journal, link, &held)?;
            held.join(&self.unshared_orphans(env, journal, &held)?);
            let sender = self.as_sender(env, journal, link)?;
            chunks = chunks_to_send(journal, &mut env.rows, &held, done.chunks, sender)?;
            follows_chunks = chunks.as_ref().is_some_and(|chunks| {
                let lane = |it: Place| journal.root.branches[it.branch].tip.log.lane;
                unwanted(journal, &held, chunks).places().any(|it| lane(it) == Lane::Main)
            });
            for last in asked.facts.places().filter(|last| !held.has(*last)) {
                let Some(log) = journal.root.branches.get(last.branch).map(|it| it.tip.log) else {
                    continue;
                };
                let next = Place { seq: held.get(last.branch) + 1, ..last };
                if log.lane == Lane::Main || chunks.as_ref().is_none_or(|cut| cut.has(next)) {
                    lacking.push(log);
                } else {
                    // A quorum holds what is settled.
                    is_withheld |= !journal.root.settled.has(last);
                }
            }
            theirs = Some(held).filter(|_| !lacking.is_empty());
        }
        let (has_facts, is_own) =
            (theirs.is_some(), lacking.iter().any(|log| self.has_written(env, id, *log)));
        let facts = Hash::of("kinfold 1 giving", &(done.chain, &asked.has, journal.tips()));
        // During a recovery the author is most likely lost, and the wait may outlast every wake.
        let stands_in = has_facts
            && (self.awaits_any_holder(env, id, link)
                || env.own_journal() != Some(id) && is_recovering(journal, &mut env.rows)?);
        let is_awaited = stands_in || (is_own && !self.is_given_elsewhere(id, link));

        let Some((channel, state)) = self.ends(id, link) else { return Ok(false) };
        let has_any = has_facts || !slots.is_empty() || done.chain < journal.root.chain;
        if !has_any || channel.effort.gave == Some(both) {
            let cause = match channel.is_unfit() {
                true => Cause::Full,
                false if follows_chunks => Cause::Metered,
                false => Cause::Denied,
            };
            let mut is_short = has_facts || (has_any && channel.is_unfit() && !is_withheld);
            if let Some(shown) = shown.filter(|_| is_short && cause == Cause::Full) {
                notices.push(Notice::NoRoom(shown.clone()));
                let slots = Vec::from_iter(slots.into_iter().filter(|it| !asked.is_overtaken(*it)));
                is_short = done.chain < journal.root.chain
                    || lacking.iter().any(|log| !journal.has_base_for(log.seat))
                    || !self.wait_for_orphans(env, journal, &shown, &slots)?;
            }
            if let Some(channel) = self.channel(id, link) {
                channel.trouble =
                    is_short.then_some(cause).or(is_withheld.then_some(Cause::Metered));
            }
            return Ok(false);
        }
        let awaited = match channel.is_mailbox() {
            true if is_awaited => Awaited::All,
            true => Awaited::None,
            false => Awaited::at(journal, state.session.peer),
        };
        let mut transfer = Transfer::new(done.chain, slots, theirs, chunks)
            .with_key_shares(journal, state.session.peer, asked.shelves)
            .awaiting(awaited);
        // The peer may have room only for the first saves.
        transfer.joins = !journal.fill(&env.config.limits).is_overfilled();
        // A phone fetches for itself, and a mailbox is most likely being sent a backlog by its
        // author. So the others give only once they have seen that nothing moves.
        let is_prompt = channel.is_mailbox() && (is_own || stands_in || transfer.is_small(journal));
        let has_waited = channel.effort.waited.replace(facts) == Some(facts);
        if !is_prompt && (!has_waited || state.session.is_sending(id)) {
            let wait_ms = if channel.is_mailbox() { UNHURRIED_MS } else { BEAT_MS };
            channel.rests_until_ms = now_ms + wait_ms + env.rng.below(wait_ms / 2);
            channel.effort.shelves = asked.shelves;
            channel.expect(0, false);
            return Ok(true);
        }
        channel.effort.gave = Some(both);
        // Or each piece of news would send it a whole window again. A recovery may have room kept for what comes later.
        transfer.is_trial = std::mem::take(&mut channel.effort.was_full)
            && channel.is_mailbox()
            && !is_recovering(journal, &mut env.rows)?;
        self.start_giving(env, journal, link, transfer).map(|()| true)
    }

    /// Whether each of `slots` is a receipt for an orphan that a peer holding `theirs` lacks. A peer
    /// that has no room for those lacks nothing that could be acknowledged.
    pub(in crate::node) fn wait_for_orphans(
        &mut self,
        env: &mut Env,
        journal: &Journal,
        theirs: &Cut,
        slots: &[Slot],
    ) -> Result<bool> {
        for slot in slots {
            let body = journal.statement(&mut env.rows, *slot)?.map(|it| it.body);
            let Some(Body::Receipt { mut heads, .. }) = body else { return Ok(false) };
            heads.retain(|head| journal.has_base_for(head.log.seat));
            if theirs.covers(&journal.find_held(&mut env.rows, &heads)?.ancestors) {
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
        env: &mut Env,
        journal: &Journal,
        theirs: &Cut,
    ) -> Result<Cut> {
        let is_full = journal.fill(&env.config.limits).is_past_quota();
        let (mut orphans, mut others): (Vec<_>, Vec<_>) =
            journal.named_branches().partition(|(_, branch)| {
                let log = branch.tip.log;
                journal.has_base_for(log.seat) && (is_full || log.lane == Lane::Bulk)
            });
        let (mut unshared, mut needed) = (Cut::default(), journal.root.settled.clone());
        if orphans.is_empty() || env.own_journal() != Some(journal.id) {
            return Ok(unshared);
        }
        journal.root.covers.iter().for_each(|cover| _ = needed.join(cover));
        // A branch is given whole or not at all, so one that is needed brings its own ancestors along.
        while !others.is_empty() {
            for (tip, _) in others {
                needed.join(&journal.closure(&mut env.rows, tip)?.ancestors);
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
        env: &mut Env,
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
                self.warn_unfounded(env, journal.id, link)?;
            }
            self.start_giving(env, journal, link, Transfer::new(chain, Vec::new(), None, None))?;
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
        let Some((channel, state)) = self.ends(id, link) else { return };
        state.session.stop_giving(id);
        if matches!(channel.state, State::Giving) {
            channel.state = State::Idle;
            channel.doubt();
            self.stirred.insert(id);
        }
    }

    pub(in crate::node) fn start_giving(
        &mut self,
        env: &mut Env,
        journal: &Journal,
        link: LinkId,
        transfer: Transfer,
    ) -> Result<()> {
        let Some((channel, _)) = self.ends(journal.id, link) else { return Ok(()) };
        channel.state = State::Giving;
        if self.start_gift(env, journal, link, transfer)? {
            self.stop_giving(journal.id, link);
        }
        Ok(())
    }

    /// Returns whether the first page was all.
    pub(super) fn start_gift(
        &mut self,
        env: &mut Env,
        journal: &Journal,
        link: LinkId,
        transfer: Transfer,
    ) -> Result<bool> {
        let Some(state) = self.links.get_mut(&link) else { return Ok(true) };
        state.given_ms = env.now.monotonic_ms;
        let write =
            |it: &mut Transfer, out: &mut Vec<u8>| it.write_page(journal, &mut env.rows, out);
        let is_done = state.session.start_transfer(journal.id, transfer, write)?;
        state.session.await_confirmation(Awaits::Soon, state.given_ms);
        Ok(is_done)
    }

    pub(in crate::node) fn has_written(&self, env: &Env, id: JournalId, log: crate::LogId) -> bool {
        env.vault.record(id).is_ok_and(|it| it.has_written(log))
    }
}

impl Question {
    /// Whether the peer has shown a later receipt in `slot`, whose facts did not come. That is then why
    /// it does not take this phone's, and no sign of a fork.
    fn is_overtaken(&self, slot: Slot) -> bool {
        let ours = self.items.iter().find(|item| item.slot == slot);
        ours.is_some_and(|ours| self.early.get(&slot) > Some(&ours.version))
    }

    /// The slots of the statements at these places of its tags, unless others have replaced those since.
    pub(super) fn slots_at(
        &self,
        env: &mut Env,
        journal: &Journal,
        places: &[u16],
    ) -> Result<Vec<Slot>> {
        let mut slots = Vec::new();
        for item in places.iter().filter_map(|index| self.items.get(usize::from(*index))) {
            slots.extend(
                (journal.item(&mut env.rows, item.slot)? == Some(*item)).then_some(item.slot),
            );
        }
        Ok(slots)
    }
}

/// What stands for the holdings of this phone and its peer when only commits are given.
fn both_chains(journal: &Journal, theirs: u64) -> (Digest, Digest) {
    (journal.root.chain.to_le_bytes(), theirs.to_le_bytes())
}
