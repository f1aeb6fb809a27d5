//! A phone's links: frames in and out, and handing on what they bring.

use super::Node;
use super::net::channel::{Channel, Question, State};
use super::net::link::Link;
use crate::journal::{Journal, Place};
use crate::statement::Kind;
use crate::sync::{
    Access, BEAT_MS, PAGE_JOURNALS, Session, Transfer, Turn, UNHURRIED_MS, chunks_to_send,
    is_recovering, seatings_of,
};
use crate::wire::{Chunks, Done, Message};
use crate::{Cause, Hash, Head, JournalId, Lane, LinkId, Outcome, Output, PeerKey, Result};

impl Node {
    pub(super) fn on_done(&mut self, journal: &Journal, link: LinkId, done: &Done) -> Result<()> {
        let id = journal.id;
        // A `busy` that was meant for a push ends a question whose answer may still be on its way.
        let Some(open) = self.net.channel(id, link).and_then(Channel::question) else {
            return Ok(());
        };
        if open.salt != done.salt {
            open.has = None;
            return Ok(());
        }
        let Some(State::Fetching(question)) = self.net.end_question(&mut self.home, id, link)
        else {
            return Ok(());
        };
        let has = question.has.as_ref().map_or(&[][..], |has| &has.heads);
        let mut lacking = journal.not_held(&mut self.home.rows, has)?;
        // This phone's own want of room is reported once, and not for each peer. An orphan that did
        // not fit counts only if it has kept other facts out.
        let is_needed = |it: &Head| !journal.has_base_for(it.log.seat) && !question.leaves_out(it);
        // A fork may still fit, and only an exact question brings that.
        let is_full =
            question.is_full || (question.has_no_room && question.is_exact && !question.has_stored);
        let lacks_room = is_full && lacking.iter().any(is_needed);
        self.net.topics.entry(id).or_default().evidence.is_full |= lacks_room;
        lacking.retain(|head| !is_full || question.leaves_out(head));
        let lacks_wanted = lacking.iter().any(|head| !question.leaves_out(head));
        self.net.note_lacking(id, link, lacking);
        if let Some(channel) = self.net.channel(id, link).filter(|_| lacks_room) {
            channel.offer_fit = Some(false);
            self.home.due.insert(id);
        }
        let is_peer_metered = !matches!(done.chunks, Chunks::All | Chunks::OnlyCommits);
        self.net.blame_lacking(id, link, |head| match question.chunks {
            // A small fact may follow from chunks.
            Chunks::None => Cause::Metered,
            _ if question.leaves_out(head) => Cause::Metered,
            _ if is_peer_metered && head.log.lane == Lane::Bulk => Cause::Metered,
            _ => Cause::Missing,
        });
        self.net.mark_fetched(&mut self.home, id, link);
        self.guardian().note_pending(journal, &done.pending)?;
        let Some(channel) = self.net.channel(id, link) else { return Ok(()) };
        (channel.theirs, channel.trouble) = (Some(done.holds), None);
        channel.effort.refusals = 0;
        if done.holds == journal.digest() {
            return Ok(());
        }
        let wants = lacks_wanted || question.has_missed || done.chain > journal.root.chain;
        if wants && !question.is_full && (question.has_stored || !question.is_exact) {
            channel.effort.is_exact = !question.has_stored;
            channel.effort.wants_closed = question.chunks == Chunks::Closed;
            channel.effort.shelves = question.shelves;
            channel.expect(0, false);
            return Ok(());
        }
        if !self.give(journal, link, &question, done)? || question.shelves.is_some() {
            self.net.turn_to_shelves(&mut self.home, journal, link, &question, done)?;
        }
        // A question about shelves leaves out the recent statements, and may have taken the place of
        // one that was due for those.
        if let Some(channel) = self.net.channel(id, link).filter(|_| question.shelves.is_some()) {
            channel.expect(0, false);
        }
        Ok(())
    }

    /// Gives what the peer lacked of what this phone held when it asked, now or after a wait.
    /// Returns whether there is any such thing that is worth sending.
    pub(super) fn give(
        &mut self,
        journal: &Journal,
        link: LinkId,
        asked: &Question,
        done: &Done,
    ) -> Result<bool> {
        let (id, now_ms) = (journal.id, self.home.now.monotonic_ms);
        let own = PeerKey(self.home.keeper.phone().public());
        let Some(channel) = self.net.channel(id, link) else { return Ok(false) };
        if done.shelved.is_none() || channel.reader.access < Access::Full {
            // The commits are all that a phone with no seat, or a revoked one, can expect.
            let mut seats = journal.epoch.seats();
            if seats.any(|(_, seat)| seat.phone() == own && !journal.is_revoked(seat.key)) {
                channel.trouble = Some(Cause::Denied);
            }
            return self
                .net
                .give_commits(&mut self.home, journal, link, done.chain)
                .map(|()| false);
        }
        let mut slots = Vec::new();
        for item in done.lacks.iter().filter_map(|index| asked.items.get(usize::from(*index))) {
            slots.extend(
                (journal.item(&mut self.home.rows, item.slot)? == Some(*item)).then_some(item.slot),
            );
        }
        let both = (journal.digest(), done.holds);
        let Some(Channel { effort, .. }) = self.net.channel(id, link) else { return Ok(false) };
        if effort.gave == Some(both)
            && !effort.suspects_fork
            && slots.iter().any(|slot| slot.kind == Kind::Receipt)
        {
            (effort.gave, effort.suspects_fork) = (None, true);
        }
        effort.lacks_settled &= asked.has.is_some();
        let suspects_fork = effort.suspects_fork;
        let (mut theirs, mut chunks, mut lacking, mut is_withheld) =
            (None, None, Vec::new(), false);
        let mut shown = None;
        if let Some(has) = &asked.has {
            let mut held = journal.held_by(&mut self.home.rows, has, suspects_fork)?;
            shown = Some(held.clone());
            self.net.warn_if_outdated(&mut self.home, journal, link, &held)?;
            held.join(&self.net.unshared_orphans(&mut self.home, journal, &held)?);
            chunks =
                chunks_to_send(journal, &mut self.home.rows, &held, done.chunks, self.net.metered)?;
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
        let (has_facts, is_own) = (
            theirs.is_some(),
            lacking.iter().any(|log| self.net.has_written(&self.home, id, *log)),
        );
        let facts = Hash::of("kinfold 1 giving", &(done.chain, &asked.has, journal.tips()));
        // During a recovery the author is most likely lost, and the wait may outlast every wake.
        let stands_in = has_facts
            && (self.net.awaits_any_holder(id, link)
                || self.home.own_journal() != Some(id)
                    && is_recovering(journal, &mut self.home.rows)?);

        let Some((channel, state)) = self.net.ends(id, link) else { return Ok(false) };
        let has_any = has_facts || !slots.is_empty() || done.chain < journal.root.chain;
        if !has_any || channel.effort.gave == Some(both) {
            let cause = if channel.is_unfit { Cause::Full } else { Cause::Denied };
            let mut is_short = has_facts || (has_any && channel.is_unfit && !is_withheld);
            if let Some(shown) = shown.filter(|_| is_short && cause == Cause::Full) {
                self.owner().note_no_room(journal, &shown)?;
                is_short = done.chain < journal.root.chain
                    || lacking.iter().any(|log| !journal.has_base_for(log.seat))
                    || !self.net.wait_for_orphans(&mut self.home, journal, &shown, &slots)?;
            }
            if let Some(channel) = self.net.channel(id, link) {
                channel.trouble =
                    is_short.then_some(cause).or(is_withheld.then_some(Cause::Metered));
            }
            return Ok(false);
        }
        let transfer = Transfer::new(done.chain, slots, theirs, chunks);
        // A phone fetches for itself, and a mailbox is most likely being sent a backlog by its
        // author. So the others give only once they have seen that nothing moves.
        let is_prompt = channel.is_mailbox && (is_own || stands_in || transfer.is_small(journal));
        let has_waited = channel.effort.waited.replace(facts) == Some(facts);
        if !is_prompt && (!has_waited || state.session.is_sending(id)) {
            let wait_ms = if channel.is_mailbox { UNHURRIED_MS } else { BEAT_MS };
            channel.rests_until_ms = now_ms + wait_ms + self.home.rng.below(wait_ms / 2);
            channel.effort.shelves = asked.shelves;
            channel.expect(0, false);
            return Ok(true);
        }
        channel.effort.gave = Some(both);
        self.net.start_giving(&mut self.home, journal, link, transfer).map(|()| true)
    }

    /// Takes a link that was dialled or accepted, once its peer has proved `peer`.
    pub fn link_up(&mut self, link: LinkId, peer: PeerKey) {
        if !self.net.online {
            return self.home.outputs.push(Output::Close(link));
        }
        let is_over = self.net.links.len() >= self.home.config.limits.links_max
            && !self.net.make_room(&mut self.home);
        let now_ms = self.home.now.monotonic_ms;
        let state = Link {
            session: Session::new(peer, &self.net.gate, &self.home.config.limits, now_ms),
            journals: Vec::new(),
            asked: 0,
            frame_ms: None,
            used_ms: now_ms,
            useful_ms: now_ms,
            given_ms: now_ms,
            retry_ms: 0,
            bytes_per_s: None,
        };
        self.net.links.insert(link, state);
        if is_over {
            self.net.turn_away(&mut self.home, link);
            self.dial_failed(peer);
        } else {
            self.net.connected(&mut self.home, link, peer);
        }
    }

    /// Forgets a link that has ended.
    pub fn link_down(&mut self, link: LinkId) {
        self.net.link_down(&mut self.home, link)
    }

    /// Takes one frame. A malformed one ends the link.
    pub fn handle_frame(&mut self, link: LinkId, frame: &[u8]) -> Result<()> {
        let now_ms = self.home.now.monotonic_ms;
        let Some(state) = self.net.links.get_mut(&link) else { return Ok(()) };
        self.home.counters.frames_received += 1;
        self.home.counters.bytes_received += frame.len() as u64;
        let Some(batches) = state.session.receive(frame, now_ms) else {
            self.home.counters.refused += 1;
            self.net.close_link(&mut self.home, link);
            return Ok(());
        };
        state.frame_ms = Some(now_ms);
        for (id, messages) in batches {
            match id {
                Some(id) => self.handle(link, id, messages)?,
                None => messages.into_iter().try_for_each(|it| self.handle_general(link, it))?,
            }
        }
        self.net.links.get_mut(&link).into_iter().for_each(|state| state.session.note_handled());
        self.net.note_leaving(&mut self.home, link);
        Ok(())
    }

    /// Says how long the next frame has waited for this phone since it arrived. While all frames
    /// wait, backlogs are answered `busy`.
    pub fn note_wait(&mut self, waited_ms: u64) {
        self.net.gate.note_wait(self.home.now.monotonic_ms, waited_ms);
    }

    fn handle_general(&mut self, link: LinkId, message: Message) -> Result<()> {
        match message {
            Message::Busy { retry_ms } => {
                self.home.counters.busy_received += 1;
                self.net.back_off(&mut self.home, link, retry_ms.into());
            }
            Message::Seek(from) => self.on_seek(link, from)?,
            Message::Found { seatings, next } => {
                self.net.on_found(&mut self.home, link, &seatings, next)
            }
            _ => self.home.counters.refused += 1,
        }
        Ok(())
    }

    /// Whether the link is [metered](Self::set_metered).
    pub fn is_metered(&self) -> bool {
        self.net.is_metered()
    }

    /// Skips the short delays that batch comparisons and confirmations, for a wake that ends once it is idle.
    pub fn set_hurry(&mut self, hurry: bool) {
        self.net.hurry = hurry;
        self.net.stirred.extend(self.net.topics.keys().filter(|_| hurry));
    }

    /// Whether no dial, comparison, transfer or unconfirmed frame is outstanding.
    pub fn is_idle(&self) -> bool {
        self.net.is_idle(&self.home)
    }

    /// Whether the phone is online, its [outcome](Self::outcome) has no shortfall, and no mailbox is
    /// still at work.
    pub fn is_caught_up(&self) -> bool {
        let (Outcome { shortfalls, .. }, excused) = self.net.judge_wake(&self.home);
        let is_at_work = excused.iter().any(|it| it.cause == Cause::OutOfTime);
        self.net.online && shortfalls.is_empty() && !is_at_work
    }

    /// Dials, asks and sends what is due. Returns whether that left more to do in this flush.
    pub(super) fn step_sync(&mut self) -> Result<bool> {
        if let Some(id) = self.net.stirred.pop_first() {
            self.with(id, |node, journal| {
                node.net.plan(&mut node.home, journal)?;
                node.net.ask_due(&mut node.home, journal)?;
                node.net.review_pace(&mut node.home, id);
                node.net.review_withdrawn(&mut node.home, journal)?;
                node.net.witness_refills(&mut node.home, journal)?;
                node.net.review_drained(&mut node.home, id);

                Ok(())
            })?;
            return Ok(true);
        }
        for link in Vec::from_iter(self.net.links.keys().copied()) {
            self.send_backlog(link)?;
        }
        Ok(!self.net.stirred.is_empty() || !self.home.due.is_empty())
    }

    /// Takes the messages of one frame about journal `id`.
    fn handle(&mut self, link: LinkId, id: JournalId, messages: Vec<Message>) -> Result<()> {
        let asks = messages.iter().any(|message| matches!(message, Message::Ask(_)));
        let is_held = self.home.keeper.record(id).is_ok_and(|record| record.founding.is_none());
        if !is_held || self.home.is_repairing(id) {
            // No commits that it might be given would change that.
            let denied = asks.then_some(Message::Denied { chain: u64::MAX });
            denied.into_iter().for_each(|denied| self.net.send(link, id, &denied));
            return Ok(());
        }
        self.with(id, |node, journal| {
            if !node.net.join(&mut node.home, journal, link)? {
                if let Some(state) = node.net.links.get_mut(&link) {
                    let refuses = asks || messages.iter().any(Message::is_goods);
                    refuses.then(|| state.session.send_busy(id, &mut node.home.counters));
                }
                return Ok(());
            }
            let mut messages = messages.into_iter().peekable();
            while let Some(message) = messages.next() {
                node.dispatch(journal, link, message, &mut messages)?;
            }
            let digest = journal.digest();
            let channels = node.net.topics.get_mut(&id).into_iter().flat_map(|it| &mut it.channels);
            channels.for_each(|channel| channel.note_own(digest));
            node.net.stirred.insert(id);
            Ok(())
        })
    }

    fn dispatch(
        &mut self,
        journal: &mut Journal,
        link: LinkId,
        message: Message,
        rest: &mut std::iter::Peekable<impl Iterator<Item = Message>>,
    ) -> Result<()> {
        // Or phones whose channels all wait for each other's would keep them for good.
        if !matches!(message, Message::Busy { .. })
            && let Some(state) = self.net.links.get_mut(&link)
        {
            state.used_ms = self.home.now.monotonic_ms;
        }
        self.net.note_word(&mut self.home, journal, link, &message);
        match message {
            Message::Ask(ask) => self.net.on_ask(&mut self.home, journal, link, &ask)?,
            Message::Holds(digest) => self.net.on_holds(&mut self.home, journal, link, digest),
            Message::Has(has) => self.net.on_has(&mut self.home, journal, link, has)?,
            Message::Done(done) => self.on_done(journal, link, &done)?,
            Message::Denied { chain } => {
                self.net.on_denied(&mut self.home, journal, link, chain)?
            }
            Message::Unadmitted { is_banned } => {
                self.net.on_unadmitted(&mut self.home, journal, link, is_banned)?
            }
            Message::Former(relays) => self.net.on_former(&mut self.home, journal.id, link, relays),
            Message::Pass(pass) => self.net.on_pass(&mut self.home, journal.id, link, pass)?,
            Message::Forgotten(heads) => {
                self.net.on_forgotten(&mut self.home, journal, link, &heads)?
            }
            Message::Refilling(stage) => self.net.on_refilling(journal, link, stage),
            Message::Changed(digest) => self.net.on_changed(&mut self.home, journal, link, digest),
            Message::Missed => {
                self.net.channel(journal.id, link).into_iter().for_each(Channel::doubt)
            }
            Message::DiskFull => {
                self.net.channel(journal.id, link).into_iter().for_each(|it| it.is_disk_full = true)
            }
            Message::Full { is_final } => self.net.on_full(journal, link, is_final),
            Message::Busy { retry_ms } => {
                self.home.counters.busy_received += 1;
                self.net.on_busy(&mut self.home, journal, link, retry_ms);
            }
            Message::NeedsUpgrade(older) => {
                self.net.on_needs_upgrade(&mut self.home, journal.id, link, older)
            }
            first => {
                let rest = std::iter::from_fn(|| rest.next_if(Message::is_goods));
                self.net.take_goods(
                    &mut self.home,
                    journal,
                    link,
                    [first].into_iter().chain(rest),
                )?;
                self.owner().announce(journal, Some(link))?;
            }
        }
        Ok(())
    }

    pub(super) fn on_seek(&mut self, link: LinkId, from: JournalId) -> Result<()> {
        let phone = self.net.links.get(&link).map(|link| link.session.peer);
        let Some(phone) = phone.filter(|_| self.net.has_room_on(link)) else { return Ok(()) };
        // Only the journals that it would offer this peer anyway, since `next` gives one away.
        let mut shared = self.net.wanting(phone).into_iter().filter(|id| *id >= from);
        let mut seatings = Vec::new();
        for id in shared.by_ref().take(PAGE_JOURNALS) {
            let found =
                self.with(id, |node, journal| seatings_of(journal, &mut node.home.rows, phone))?;
            seatings.extend(found.into_iter().flatten());
        }
        self.net.send_confirmed(
            &mut self.home,
            link,
            None,
            &Message::Found { seatings, next: shared.next() },
        );
        Ok(())
    }

    /// Writes pages of backlog for `link`, as far as its credit and the gate allow.
    pub(super) fn send_backlog(&mut self, link: LinkId) -> Result<()> {
        let now_ms = self.home.now.monotonic_ms;
        while let Some(state) = self.net.links.get_mut(&link)
            && let Some(turn) = state.session.next_turn(now_ms, &mut self.home.counters)
        {
            state.used_ms = now_ms;
            match turn {
                Turn::Page(id) => self
                    .with(id, |node, journal| node.net.send_page(&mut node.home, journal, link))?,
                Turn::Refused => {}
                Turn::Withheld(id, retry_ms) => self.with(id, |node, journal| {
                    node.net.on_busy(&mut node.home, journal, link, retry_ms);
                    Ok(())
                })?,
            }
        }
        Ok(())
    }
}
