//! A phone's links: frames in and out, and handing on what they bring.

use super::Node;
use super::net::link::Notice;
use crate::sync::{Batch, PAGE_JOURNALS, Turn, seatings_of};
use crate::wire::Message;
use crate::{Cause, JournalId, LinkId, Outcome, PeerKey, Result};

impl Node {
    /// Takes a link that was dialled or accepted, once its peer has proved `peer`.
    pub fn link_up(&mut self, link: LinkId, peer: PeerKey) {
        self.net.link_up(&mut self.env, link, peer)
    }

    /// Forgets a link that has ended.
    pub fn link_down(&mut self, link: LinkId) {
        self.net.link_down(&mut self.env, link)
    }

    /// Takes one frame. A malformed one ends the link.
    pub fn handle_frame(&mut self, link: LinkId, frame: &[u8]) -> Result<()> {
        let now_ms = self.env.now.monotonic_ms;
        let Some(state) = self.net.links.get_mut(&link) else { return Ok(()) };
        self.env.counters.frames_received += 1;
        self.env.counters.bytes_received += frame.len() as u64;
        let Some(batches) = state.session.receive(frame, now_ms) else {
            self.env.counters.refused += 1;
            self.net.close_link(&mut self.env, link);
            return Ok(());
        };
        state.frame_ms = Some(now_ms);
        let batches = self.net.put_off.sort(link, batches, frame.len());
        self.handle_batches(batches, Some(link))?;
        self.net.note_leaving(&mut self.env, link);
        self.net.note_confirmed(&self.env, link);
        Ok(())
    }

    /// Whether the peer on `link` has confirmed all that it was asked to.
    pub fn is_confirmed(&self, link: LinkId) -> bool {
        self.net.links.get(&link).is_some_and(|it| it.session.is_confirmed())
    }

    /// Whether other people's saves come over `link`, so that it is worth some traffic to learn soon that it is dead.
    /// On a metered link they never are.
    pub fn is_awaited(&self, link: LinkId) -> bool {
        let is_others = |id: &JournalId| self.env.own_journal() != Some(*id);
        !self.net.metered
            && self.net.links.get(&link).is_some_and(|it| it.journals.iter().any(is_others))
    }

    /// Takes what has waited for the last flush.
    pub(super) fn handle_put_off(&mut self) -> Result<()> {
        let batches = self.net.put_off.take_due();
        // A phone that has since begun a move takes no frames.
        if self.env.check_not_moving().is_err() {
            return Ok(());
        }
        self.handle_batches(batches, None)
    }

    /// `source` has sent a frame, which may have had none.
    fn handle_batches(
        &mut self,
        batches: Vec<(LinkId, Batch)>,
        source: Option<LinkId>,
    ) -> Result<()> {
        let others = Vec::from_iter(batches.iter().map(|it| it.0).filter(|it| Some(*it) != source));
        for (link, (id, messages)) in batches {
            match id {
                Some(id) => self.handle(link, id, messages)?,
                None => messages.into_iter().try_for_each(|it| self.handle_general(link, it))?,
            }
        }
        for link in others.into_iter().chain(source).filter(|it| !self.net.put_off.has(*it)) {
            self.net.links.get_mut(&link).into_iter().for_each(|it| it.session.note_handled());
        }
        Ok(())
    }

    /// Says how long the next frame has waited for this phone since it arrived. While all frames
    /// wait, backlogs are answered `busy`.
    pub fn note_wait(&mut self, waited_ms: u64) {
        self.net.gate.note_wait(self.env.now.monotonic_ms, waited_ms);
    }

    fn handle_general(&mut self, link: LinkId, message: Message) -> Result<()> {
        match message {
            Message::Busy { retry_ms } => {
                self.env.counters.busy_received += 1;
                self.net.back_off(&mut self.env, link, retry_ms.into());
            }
            Message::Probed { gap_ms } => self.net.on_probed(link, gap_ms),
            Message::Elsewhere => self.net.go_elsewhere(&mut self.env, link),
            Message::Seek(from) => self.on_seek(link, from)?,
            Message::Found { seatings, next } => {
                self.net.on_found(&mut self.env, link, &seatings, next)
            }
            Message::FoundAgain(seating, version) if self.net.has_room_on(link) => {
                self.net.disown(&mut self.env, link, &seating, version)
            }
            Message::TakesWarnings => self.net.on_takes_warnings(link),
            Message::BookFollows => self.net.on_book_follows(&mut self.env, link)?,
            Message::TakesTokens { book } => self.net.on_takes_tokens(&mut self.env, link, book)?,
            Message::Rejected(serial) => {
                let refusal = Some(crate::PushRefusal::Rejected);
                self.net.on_registered(&mut self.env, link, serial, refusal)?
            }
            Message::Registered { serial, refusal } => {
                self.net.on_registered(&mut self.env, link, serial, refusal)?
            }
            _ => self.env.counters.refused += 1,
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
        self.net.is_idle(&self.env)
    }

    /// Whether the phone is online, its [outcome](Self::outcome) has no shortfall, and no mailbox is
    /// still at work.
    pub fn is_caught_up(&self) -> bool {
        let (Outcome { shortfalls, .. }, excused) = (self.outcome(), self.excused());
        let is_at_work = excused.iter().any(|it| it.cause == Cause::OutOfTime);
        self.net.online && shortfalls.is_empty() && !is_at_work
    }

    /// Dials, asks and sends what is due. Returns whether that left more to do in this flush.
    pub(super) fn step_sync(&mut self) -> Result<bool> {
        if let Some(id) = self.net.stirred.pop_first() {
            self.with(id, |node, journal| {
                node.net.plan(&mut node.env, journal)?;
                node.net.ask_due(&mut node.env, journal)?;
                node.net.review_pace(&mut node.env, id);
                node.net.review_withdrawn(&mut node.env, journal)?;
                node.net.review_behind(&mut node.env, journal)?;
                node.net.note_level_mailboxes(&mut node.env, journal)?;
                node.net.review_partners(&mut node.env, journal)?;
                node.net.witness_refills(&mut node.env, journal)?;
                node.net.note_silent_holders(&mut node.env, journal)?;
                node.net.review_drained(&mut node.env, id);
                if (node.net.is_word_wanted(id) || node.net.are_bypasses_wanted(id))
                    && let Some(proof) = node.may_sign(journal)
                {
                    node.net.give_words(&mut node.env, journal, proof)?;
                    node.net.give_bypasses(&mut node.env, journal, proof)?;
                }
                Ok(())
            })?;
            return Ok(true);
        }
        for link in Vec::from_iter(self.net.links.keys().copied()) {
            self.send_backlog(link)?;
        }
        Ok(!self.net.stirred.is_empty() || !self.env.due.is_empty())
    }

    /// Takes the messages of one frame about journal `id`.
    fn handle(&mut self, link: LinkId, id: JournalId, mut messages: Vec<Message>) -> Result<()> {
        self.notice_founding(id, &messages)?;
        let asks = messages.iter().any(|message| matches!(message, Message::Ask(_)));
        let is_held = self.env.vault.record(id).is_ok_and(|record| record.founding.is_none());
        if !is_held || self.env.standing(id).is_repairing() {
            // No commits that it might be given would change that.
            let denied = asks.then_some(Message::Denied { chain: u64::MAX });
            denied.into_iter().for_each(|denied| self.net.send(link, id, &denied));
            // A draft hears whether a mailbox holds its journal, and nothing that would make it give.
            messages.retain(|it| {
                matches!(
                    it,
                    Message::Denied { .. }
                        | Message::Busy { .. }
                        | Message::Unadmitted { .. }
                        | Message::Holds(_)
                        | Message::Changed(_)
                        | Message::Refilling(_)
                )
            });
            if messages.is_empty() || !self.env.is_draft(id) || self.net.channel(id, link).is_none()
            {
                return Ok(());
            }
        }
        self.with(id, |node, journal| {
            let notices = node.net.receive(&mut node.env, journal, link, messages)?;
            notices.into_iter().try_for_each(|notice| match notice {
                Notice::Pending(positions) => {
                    node.guardian(journal.id).note_pending(journal, &positions)
                }
                Notice::NoRoom(theirs) => node.owner().note_no_room(journal, &theirs),
                Notice::Tailed(heads) => node.owner().note_tailed(journal, &heads),
                Notice::Arrived(run, ids) => node.owner().open_arrived(journal, &run, &ids),
            })
        })
    }

    fn on_seek(&mut self, link: LinkId, from: JournalId) -> Result<()> {
        let phone = self.net.links.get(&link).map(|link| link.session.peer);
        let Some(phone) = phone.filter(|_| self.net.has_room_on(link)) else { return Ok(()) };
        // Only the journals that it would offer this peer anyway, since `next` gives one away.
        let mut shared = self.net.wanting(phone).into_iter().filter(|id| *id >= from);
        let mut seatings = Vec::new();
        for id in shared.by_ref().take(PAGE_JOURNALS) {
            let found =
                self.with(id, |node, journal| seatings_of(journal, &mut node.env.rows, phone))?;
            seatings.extend(found.into_iter().flatten());
            if let Some(again) =
                self.with(id, |node, it| it.found_again(&mut node.env.rows, phone))?
            {
                self.net.send_confirmed(&mut self.env, link, None, &again);
            }
        }
        self.net.send_confirmed(
            &mut self.env,
            link,
            None,
            &Message::Found { seatings, next: shared.next() },
        );
        Ok(())
    }

    /// Writes pages of backlog for `link`, as far as its credit and the gate allow.
    pub(super) fn send_backlog(&mut self, link: LinkId) -> Result<()> {
        let now_ms = self.env.now.monotonic_ms;
        while !self.net.yields_path(&mut self.env, link)
            && let Some(state) = self.net.links.get_mut(&link)
            && let Some(turn) = state.session.next_turn(now_ms, &mut self.env.counters)
        {
            state.used_ms = now_ms;
            match turn {
                Turn::Page(id) => {
                    self.with(id, |node, journal| node.net.send_page(&mut node.env, journal, link))?
                }
                Turn::Refused => {}
                Turn::Withheld(id, retry_ms) => self.with(id, |node, journal| {
                    node.net.on_busy(&mut node.env, journal, link, retry_ms);
                    Ok(())
                })?,
            }
        }
        Ok(())
    }
}
