//! Having the mailboxes handle what a link has sent.

use std::collections::BTreeSet;
use std::sync::MutexGuard;

use super::uploading::Next;
use super::{Arrived, Blocking, PUT_OFF_BYTES_MAX, Visit};
use crate::limits::LINK_CHANNELS_MAX;
use crate::relay::ahead::{AHEAD_JOURNALS_MAX, needs_no_fetch};
use crate::relay::cache::Shared;
use crate::relay::commits::unless_passing;
use crate::relay::held::{Cause, Part};
use crate::relay::line::{Need, Verdict};
use crate::relay::mailbox::Caller;
use crate::relay::{CELL_WAIT_MS, Mailbox, lock};
use crate::statement::{Kind, Statement};
use crate::sync::{BUSY_MS, CROWD_MS, Turn};
use crate::wire::Message;
use crate::{DiskError, Error, JournalId, Lane, Result, Time};

/// Goods for more mailboxes than this are lengthy work, whose thread then saves them too.
const UNSAVED_JOURNALS_MAX: usize = 4;
/// A relay that is behind reads only so many of a link's heads at first, since they may show a backlog.
const LOOK_JOURNALS: usize = 2;

impl Visit {
    /// Whether it may still take goods, after a lost swap or a question's round. Go on working until then, even once the
    /// link has ended: a phone on an errand hangs up as soon as it has sent them.
    pub fn may_take_again(&self) -> bool {
        self.first_unhandled().is_some() && !self.is_over && !self.relay.is_alone()
    }

    /// Sends what the cells have committed, and lines up again what they have refused.
    pub(super) fn settle(&mut self, now: Time) {
        let link = (&mut self.session, &mut self.counters);
        let again = self.held.settle(link, !self.relay.is_alone(), now.monotonic_ms);
        self.take_again(again);
        self.settle_questions(now);
    }

    /// Takes what is in a hurry or costs next to nothing, and puts off the other questions.
    pub(super) fn handle(&mut self, now: Time, blocking: Blocking) -> Result<bool> {
        let hurried = || self.batches.iter().filter(|it| it.is_hurried);
        if blocking == Blocking::Avoided && hurried().nth(UNSAVED_JOURNALS_MAX).is_some() {
            return Ok(false);
        }
        if blocking == Blocking::Allowed && self.relay.depot.is_shared() {
            let batches = hurried().filter_map(|it| Some((it.id?, &it.messages[..])));
            let batches = Vec::from_iter(batches.take(AHEAD_JOURNALS_MAX));
            self.relay.load_ahead(&batches);
            self.relay.read_ahead(&batches, &mut self.unread);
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
        }
    }

    /// The first backlog sends the link back in line, so a phone that is refused costs one mailbox,
    /// or in a shared store two.
    pub(super) fn answer_put_off(&mut self, now: Time, blocking: Blocking) -> Result<bool> {
        let mut read_to = None;
        while let Some(&id) = self.put_off.keys().next()
            && !self.awaits_reader()
            && let need = if self.backlogs.is_empty() { Need::Look } else { Need::Load }
            && (self.session.has_permit() || self.gets_place(need, now))
            && let Some(shared) = self.channel(id, now)
        {
            if blocking == Blocking::Allowed && self.relay.depot.is_shared() && read_to < Some(id) {
                let batches = self.put_off.iter().map(|(id, messages)| (*id, &messages[..]));
                let is_first_look = need == Need::Look && read_to.is_none();
                let count = match is_first_look && self.relay.gate.is_behind(now.monotonic_ms) {
                    true => LOOK_JOURNALS,
                    false => AHEAD_JOURNALS_MAX,
                };
                let batches = Vec::from_iter(batches.take(count));
                self.relay.load_ahead(&batches);
                self.relay.read_ahead(&batches, &mut self.unread);
                read_to = batches.last().map(|(id, _)| *id);
            }
            if self.relay.is_out_of_reach(id) {
                self.refuse_unreached(id);
                continue;
            }
            let Some(mut mailbox) = self.acquire(&shared, blocking, false) else {
                return Ok(false);
            };
            let messages = self.put_off.remove(&id).unwrap_or_default();
            self.serve_messages((id, &mut mailbox), (messages, None, None), now, blocking)?;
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
                if self.relay.is_out_of_reach(id) {
                    self.refuse_unreached(id);
                    continue;
                }
                if blocking == Blocking::Allowed {
                    self.relay.read_backlog(id, &mut self.unread);
                }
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
                match (message, &self.presence) {
                    (Message::Seek(from), _) => {
                        self.relay.answer_seek(&mut self.session, from, now)?
                    }
                    (Message::Register(new), Some(presence)) => {
                        presence.register(self.session.peer, new, &self.inbox, now.monotonic_ms)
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
        let is_genesis = |message: &Message| matches!(message, Message::Commit(0, _));
        if self.relay.is_out_of_reach(id)
            || (self.held.is_refused(id) && batch.messages.iter().any(is_genesis))
        {
            (!batch.messages.is_empty()).then(|| self.refuse_unreached(id));
            return Ok(None);
        }
        let mailbox = match batch.is_hurried {
            true => self.acquire(&shared, blocking, false).or_else(|| {
                let mut mailbox = shared.try_lock().ok()?;
                needs_no_fetch(&mut mailbox, &batch.messages).then_some(mailbox)
            }),
            false if self.backlogs.contains(&id) || self.awaits_reader() => None,
            false => self.acquire(&shared, Blocking::Avoided, false),
        };
        if batch.is_hurried && mailbox.is_none() {
            return Ok(Some(batch));
        }
        let Arrived { mut messages, offset, since_ms, .. } = batch;
        if messages.is_empty() {
            let stale = mailbox.filter(|mailbox| mailbox.owes_news());
            let told = stale.map(|mut it| it.look(&self.relay, now, |_, _| Ok(())));
            return unless_passing(told.transpose()).map(|_| None);
        }
        messages.splice(..0, self.put_off.remove(&id).unwrap_or_default());
        match mailbox {
            Some(mut mailbox) => self.serve_messages(
                (id, &mut mailbox),
                (messages, offset, since_ms),
                now,
                blocking,
            )?,
            None => drop(self.put_off.insert(id, messages)),
        }
        Ok(None)
    }

    fn take_again(&mut self, causes: Vec<(JournalId, Cause)>) {
        for (id, cause) in causes.into_iter().rev() {
            let (messages, offset, since_ms) =
                (cause.messages(), cause.offset, Some(cause.since_ms));
            let batch = Arrived { id: Some(id), messages, is_hurried: true, offset, since_ms };
            self.batches.push_front(batch);
            self.inbox.wake();
        }
    }

    pub(super) fn refuse_unreached(&mut self, id: JournalId) {
        self.put_off.remove(&id);
        self.backlogs.remove(&id);
        self.held.refuse_unreached((&mut self.session, &mut self.counters), id);
    }

    /// If not, the link waits, or all that it has asked for is refused.
    fn gets_place(&mut self, need: Need, now: Time) -> bool {
        let may_wait = self.put_off.is_empty() || self.put_off_bytes <= PUT_OFF_BYTES_MAX;
        let (retry_ms, is_crowd) = match self.ticket.ask(need, now.monotonic_ms) {
            Verdict::Go => return true,
            Verdict::Wait if may_wait => return false,
            Verdict::Wait => (BUSY_MS, false),
            Verdict::Refused { retry_ms, is_crowd } => (retry_ms, is_crowd),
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
        (messages, offset, since_ms): (Vec<Message>, Option<u64>, Option<u64>),
        now: Time,
        blocking: Blocking,
    ) -> Result<()> {
        let since_ms = since_ms.unwrap_or(now.monotonic_ms);
        let cause = Cause::of(&messages, offset, since_ms, self.relay.depot.is_shared());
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
        let caller =
            &mut Caller { relay, now, inbox, session, counters, takes_backlog, passed, opened_at };
        let served = work(mailbox, caller);
        match session.is_sending(id) || counters.busy_sent > busy_before {
            true => self.backlogs.insert(id),
            // A note must not cost its journal's photo the way into the line.
            false => cause.reviews_backlog() && self.backlogs.remove(&id),
        };
        let said = session.take_aside(id);
        let Err(error) = served else {
            if let Some(said) = said {
                let (stake, came_at, news) = (mailbox.take_stake(), self.came_at, Vec::new());
                let (clearance, is_watched) = (mailbox.clearance(inbox), false);
                let part = Part { said, stake, clearance, came_at, cause, news, is_watched };
                held.add(session, id, part);
            }
            // Or the one thread that commits would have to save every mailbox.
            return match blocking {
                Blocking::Allowed | Blocking::Lengthy => mailbox.save_or_forget(relay, now),
                Blocking::Avoided => Ok(()),
            };
        };
        said.inspect(|said| session.discard(id, said));
        match error {
            Error::Disk(DiskError::Damaged(_)) => {
                held.refuse((session, counters), id, BUSY_MS);
                return mailbox.forget_damaged(relay, now);
            }
            Error::Disk(DiskError::Replaced)
                if now.monotonic_ms < cause.since_ms + CELL_WAIT_MS =>
            {
                let again = held.undo((session, counters), id, Some(cause));
                self.take_again(again);
            }
            Error::Disk(DiskError::Replaced | DiskError::Unavailable(_)) => {
                self.refuse_unreached(id)
            }
            error => return Err(error),
        }
        Ok(())
    }

    /// The mailbox of journal `id`, unless a bound forbids this link another.
    pub(super) fn channel(&mut self, id: JournalId, now: Time) -> Option<Shared> {
        if !self.channels.contains_key(&id)
            && self.channels.len() < LINK_CHANNELS_MAX
            && self.relay.take_channel(now.monotonic_ms)
        {
            self.channels.insert(id, self.relay.cache.mailbox(id));
        }
        self.channels.get(&id).cloned()
    }

    /// Locks a mailbox, unless that or its use would block and must not. All but a page read few
    /// leaves, which is quick enough on the relay's own disk.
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
        mailbox.drop_if_void(&self.relay);
        if blocking == Blocking::Lengthy {
            mailbox.load_at_hand(&self.relay);
        }
        let is_ready = match is_page || self.relay.depot.is_shared() {
            true if !(is_page && blocking == Blocking::Lengthy) => mailbox.is_resident(),
            _ => mailbox.is_loaded(),
        };
        (is_ready || blocking == Blocking::Allowed).then_some(mailbox)
    }
}

/// Whether handling it may take a pairing, the lists of seats, or a large write.
fn is_slow(message: &Message) -> bool {
    let is_step =
        |statement: &Statement| [Kind::Closing, Kind::Proposal].contains(&statement.slot().kind);
    match message {
        Message::Commit(..) | Message::Seek(_) => true,
        Message::Statement(statement) => is_step(statement),
        Message::Run(run) => run.log.lane == Lane::Bulk,
        _ => false,
    }
}
