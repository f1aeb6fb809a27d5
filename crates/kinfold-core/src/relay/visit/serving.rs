//! Having the mailboxes handle what a link has sent.

use std::collections::BTreeSet;
use std::sync::MutexGuard;

use super::uploading::Next;
use super::{Arrived, Blocking, PUT_OFF_BYTES_MAX, Visit, is_genesis};
use crate::limits::LINK_CHANNELS_MAX;
use crate::relay::cache::Shared;
use crate::relay::held::{Cause, Part};
use crate::relay::line::{Need, Verdict};
use crate::relay::mailbox::Caller;
use crate::relay::quarantine::Attempt;
use crate::relay::{Mailbox, lock};
use crate::statement::{Kind, Statement};
use crate::sync::{BUSY_MS, CROWD_MS, Turn, UNREACHED_MS};
use crate::wire::Message;
use crate::{DiskError, Error, JournalId, Lane, Result, Time};

/// Goods for more mailboxes than this are lengthy work, whose thread then saves them too.
const UNSAVED_JOURNALS_MAX: usize = 4;

impl Visit {
    /// Whether it may still take goods, after a question's round. Go on working until then, even once the
    /// link has ended: a phone on an errand hangs up as soon as it has sent them.
    pub fn may_take_again(&self) -> bool {
        self.first_unhandled().is_some() && !self.is_over && !self.relay.is_alone()
    }

    /// Sends what has been committed, and lets the questions pass whose rounds have ended.
    pub(super) fn settle(&mut self, now: Time) {
        let link = (&mut self.session, &mut self.counters);
        self.held.settle(link, &self.relay, now);
        self.settle_questions(now);
    }

    /// Takes what is in a hurry or costs next to nothing, and puts off the other questions.
    pub(super) fn handle(&mut self, now: Time, blocking: Blocking) -> Result<bool> {
        let mut hurried = self.batches.iter().filter(|it| it.is_hurried);
        if blocking == Blocking::Avoided && hurried.nth(UNSAVED_JOURNALS_MAX).is_some() {
            return Ok(false);
        }
        loop {
            let index = match self.next_batch(now, blocking)? {
                Next::Handle(index) => index,
                Next::Wait => return Ok(true),
                Next::NeedsThread => return Ok(false),
            };
            let Some(batch) = self.batches.remove(index) else { return Ok(true) };
            if let Some(batch) = self.handle_one(batch, now, blocking)? {
                self.batches.insert(index, batch);
                return Ok(false);
            }
            if !self.batches.is_empty() && !self.may_go_on() {
                return Ok(true);
            }
        }
    }

    /// The first backlog sends the link back in line, so a phone that is refused costs one mailbox.
    pub(super) fn answer_put_off(&mut self, now: Time, blocking: Blocking) -> Result<bool> {
        while let Some(&id) = self.put_off.keys().next()
            && !self.awaits_reader()
            && let need = if self.backlogs.is_empty() { Need::Look } else { Need::Load }
            && (self.session.has_permit() || self.gets_place(need, now))
            && let Some(shared) = self.channel(id, now)
        {
            let Some(mut mailbox) = self.acquire(&shared, blocking, false) else {
                return Ok(false);
            };
            let messages = self.put_off.remove(&id).unwrap_or_default();
            self.serve_messages((id, &mut mailbox), (messages, None), now, blocking)?;
        }
        Ok(true)
    }

    pub(super) fn send_backlog(&mut self, now: Time, blocking: Blocking) -> Result<bool> {
        if !self.put_off.is_empty() {
            return Ok(true);
        }
        // With too many links in the gate, the session refuses at once.
        if self.session.wants_permit() && self.relay.gate.takes_link() {
            if !self.gets_place(Need::Send, now) {
                return Ok(true);
            }
            self.session.take_permit(now.monotonic_ms);
        }
        while let Some(turn) = self.session.next_turn(now.monotonic_ms, &mut self.counters) {
            if let Turn::Page(id) = turn
                && let Some(shared) = self.channel(id, now)
            {
                let Some(mut mailbox) = self.acquire(&shared, blocking, true) else {
                    return Ok(false);
                };
                self.has_fetched_backlog = true;
                let cause = Cause::of_page(now.monotonic_ms);
                let mut goes_on = true;
                self.serve((id, &mut mailbox), cause, (now, blocking), |mailbox, caller| {
                    mailbox.send_page(caller, blocking).map(|it| goes_on = it)
                })?;
                if !goes_on {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// Whether questions should wait until the phone has confirmed the answers so far. That takes a
    /// round trip, so it is no reason to say `busy`, unless the relay is.
    pub(super) fn awaits_reader(&self) -> bool {
        self.session.is_crowded()
            && !self.relay.gate.is_full()
            && (self.put_off.is_empty() || self.put_off_bytes <= PUT_OFF_BYTES_MAX)
    }

    /// Gives the batch back if it needs a thread that may wait.
    fn handle_one(
        &mut self,
        batch: Arrived,
        now: Time,
        blocking: Blocking,
    ) -> Result<Option<Arrived>> {
        if blocking != Blocking::Allowed && batch.messages.iter().any(is_slow) {
            return Ok(Some(batch));
        }
        let Some(id) = batch.id else {
            for message in batch.messages {
                match (message, &mut self.presence) {
                    (Message::Seek(from), _) => {
                        self.relay.answer_seek(&mut self.session, from, now)?
                    }
                    (Message::Register(new), Some(presence)) => {
                        let link = (self.session.peer, &self.inbox);
                        presence.register(link, *new, &self.relay.budget, now.monotonic_ms)
                    }
                    _ => {}
                }
            }
            return Ok(None);
        };
        let Some(shared) = self.channel(id, now) else {
            self.session.send_busy(id, &mut self.counters);
            return Ok(None);
        };
        // What was refused may have said that the journal is not new.
        if self.held.is_refused(id) && batch.messages.iter().any(is_genesis) {
            self.refuse(id, UNREACHED_MS);
            return Ok(None);
        }
        let mailbox = match batch.is_hurried {
            true => self.acquire(&shared, blocking, false),
            false if self.backlogs.contains(&id) || self.awaits_reader() => None,
            false => self.acquire(&shared, Blocking::Avoided, false),
        };
        if batch.is_hurried && mailbox.is_none() {
            return Ok(Some(batch));
        }
        let Arrived { mut messages, offset, .. } = batch;
        messages.splice(..0, self.put_off.remove(&id).unwrap_or_default());
        match mailbox {
            Some(mut mailbox) => {
                self.serve_messages((id, &mut mailbox), (messages, Some(offset)), now, blocking)?
            }
            None => drop(self.put_off.insert(id, messages)),
        }
        Ok(None)
    }

    pub(super) fn refuse(&mut self, id: JournalId, retry_ms: u32) {
        self.put_off.remove(&id);
        self.backlogs.remove(&id);
        self.held.refuse((&mut self.session, &mut self.counters), id, retry_ms);
    }

    /// If not, the link waits, or all that it has asked for is refused.
    fn gets_place(&mut self, need: Need, now: Time) -> bool {
        let may_wait = self.put_off.is_empty() || self.put_off_bytes <= PUT_OFF_BYTES_MAX;
        let (retry_ms, is_crowd) = match self.ticket.ask(need, now.monotonic_ms) {
            Verdict::Go => return true,
            Verdict::Wait if may_wait => return false,
            Verdict::Wait => (BUSY_MS, false),
            Verdict::Refused { retry_ms, is_crowd } => {
                self.note_refusal(now);
                (retry_ms, is_crowd)
            }
        };
        let mut refused = BTreeSet::from_iter(self.session.drop_backlog());
        refused.extend(std::mem::take(&mut self.put_off).into_keys());
        // Or the crowd would take every connection, and leave none for saves.
        if is_crowd && !self.has_saved {
            self.turn_away(Message::Busy { retry_ms: CROWD_MS });
            return false;
        }
        for id in refused {
            self.held.refuse((&mut self.session, &mut self.counters), id, retry_ms);
        }
        false
    }

    fn serve_messages(
        &mut self,
        to: (JournalId, &mut Mailbox),
        (messages, offset): (Vec<Message>, Option<u64>),
        now: Time,
        blocking: Blocking,
    ) -> Result<()> {
        let cause = Cause::of(&messages, offset, now.monotonic_ms);
        self.session.set_aside();
        self.serve(to, cause, (now, blocking), |it, caller| it.handle(caller, messages))
    }

    /// A damaged mailbox is forgotten, and the phone asks again.
    fn serve(
        &mut self,
        (id, mailbox): (JournalId, &mut Mailbox),
        cause: Cause,
        (now, blocking): (Time, Blocking),
        work: impl FnOnce(&mut Mailbox, &mut Caller) -> Result<()>,
    ) -> Result<()> {
        let Self { relay, inbox, session, counters, ticket, held, .. } = self;
        self.used_ms = now.monotonic_ms;
        let takes_backlog = ticket.may(Need::Load) || !relay.gate.is_behind(now.monotonic_ms);
        let busy_before = counters.busy_sent;
        let (passed, opened_at) = (self.questions.last_passed(id), self.opened_at);
        let caller = &mut Caller {
            relay,
            now,
            inbox,
            session,
            counters,
            takes_backlog,
            passed,
            opened_at,
            answered_under: None,
        };
        let attempt = Attempt::begin(relay, id, now);
        let served = work(mailbox, caller);
        let answered_under = caller.answered_under.take();
        attempt.judge(&served);
        if mailbox.is_readable_by(inbox) {
            self.holding.note_readable(id);
        }
        match session.is_sending(id) || counters.busy_sent > busy_before {
            true => self.backlogs.insert(id),
            // A note must not cost its journal's photo the way into the line.
            false => cause.reviews_backlog && self.backlogs.remove(&id),
        };
        let said = session.take_aside(id);
        let Err(error) = served else {
            if let Some(said) = said {
                let (stake, news) = (mailbox.stake(), Vec::new());
                let clearance = answered_under.or_else(|| mailbox.clearance(inbox));
                let part = Part { said, stake, clearance, cause, news, is_watched: false };
                held.add(session, id, part);
            }
            // Or the one thread that commits would have to save every mailbox.
            return match blocking {
                Blocking::Allowed | Blocking::Lengthy => mailbox.save_or_forget(relay, now),
                Blocking::Avoided => Ok(()),
            };
        };
        said.inspect(|said| session.discard(id, said));
        let Error::Disk(DiskError::Damaged(_)) = error else { return Err(error) };
        held.refuse((session, counters), id, BUSY_MS);
        mailbox.forget_damaged(relay, now)
    }

    /// The mailbox of journal `id`, unless a bound forbids this link another, or it is in quarantine.
    pub(super) fn channel(&mut self, id: JournalId, now: Time) -> Option<Shared> {
        if !self.channels.contains_key(&id)
            && self.channels.len() < LINK_CHANNELS_MAX
            && !self.relay.is_in_quarantine(id, now)
            && self.relay.take_channel(now.monotonic_ms)
        {
            self.channels.insert(id, self.relay.cache.mailbox(id));
        }
        self.channels.get(&id).cloned()
    }

    /// Locks a mailbox, unless that or its use would block and must not. All but a page read few
    /// leaves, which is quick enough.
    pub(super) fn acquire<'a>(
        &self,
        shared: &'a Shared,
        blocking: Blocking,
        is_page: bool,
    ) -> Option<MutexGuard<'a, Mailbox>> {
        let mut mailbox = match blocking {
            Blocking::Allowed => lock(shared),
            Blocking::Avoided | Blocking::Lengthy => shared.try_lock().ok()?,
        };
        if blocking == Blocking::Lengthy {
            mailbox.load_at_hand(&self.relay);
        }
        let needs_all_rows = is_page && blocking != Blocking::Lengthy;
        let is_ready = if needs_all_rows { mailbox.is_resident() } else { mailbox.is_loaded() };
        (is_ready || blocking == Blocking::Allowed).then_some(mailbox)
    }
}

/// Whether handling it may take a pairing, the lists of seats, or a large write.
fn is_slow(message: &Message) -> bool {
    let is_step =
        |statement: &Statement| [Kind::Closing, Kind::Proposal].contains(&statement.slot().kind);
    match message {
        Message::Commit(..) | Message::Seek(_) | Message::Trace(_) => true,
        Message::Named(_) | Message::Bypass(_) => true,
        Message::Statement(statement) => is_step(statement),
        Message::Run(run) => run.log.lane == Lane::Bulk,
        _ => false,
    }
}
