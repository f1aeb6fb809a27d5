//! What a link has yet to say about each journal, because it waits for a commit of that journal's cell.
//!
//! A journal's parts leave in order, and pass those of other journals. A frame is confirmed once
//! none of its parts is left here.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use super::checkout::{Outcome, Stake, Tick};
use super::mailbox::Clearance;
use super::{CELL_WAIT_MS, Inbox, Mailboxes};
use crate::sync::{Aside, Session, UNREACHED_MS};
use crate::wire::Message;
use crate::{Counters, JournalId};

#[derive(Default)]
pub(super) struct Held {
    parts: BTreeMap<JournalId, VecDeque<Part>>,
    /// The journals that were told `busy` with no look at their heads, and have not asked since.
    refused: BTreeSet<JournalId>,
}

/// What one piece of work on a mailbox has said.
pub(super) struct Part {
    pub said: Aside,
    /// Without one, it waits only for the parts before it.
    pub stake: Option<Arc<Stake>>,
    /// What it says leaves only while this lasts.
    pub clearance: Option<Clearance>,
    /// When the link's last frame had come.
    pub came_at: Tick,
    pub cause: Cause,
    /// News that came after it, and must not overtake it.
    pub news: Vec<u8>,
    /// Whether its stake will wake the link.
    pub is_watched: bool,
}

/// What a part answers, so that it can be done again.
#[derive(Default)]
pub(super) struct Cause {
    /// The messages, unless no swap can be lost.
    encoded: Vec<u8>,
    /// Where their frame began, if it may not be confirmed before they are answered.
    pub offset: Option<u64>,
    /// When they were first served.
    pub since_ms: u64,
    has_question: bool,
    /// It has moved a transfer on, which cannot be put back.
    is_final: bool,
}

impl Cause {
    pub fn of_page(now_ms: u64) -> Self {
        Self { since_ms: now_ms, is_final: true, ..Self::default() }
    }

    pub fn of(messages: &[Message], offset: Option<u64>, since_ms: u64, may_lose: bool) -> Self {
        let mut cause = Self { offset, since_ms, ..Self::default() };
        for message in messages {
            cause.has_question |= matches!(message, Message::Ask(_));
            cause.is_final |= matches!(message, Message::Full { is_final: true });
            may_lose.then(|| message.write(&mut cause.encoded));
        }
        cause
    }

    /// Whether the answer shows if the journal still has a backlog. That to goods does not.
    pub fn reviews_backlog(&self) -> bool {
        self.has_question || self.is_final
    }

    pub fn messages(&self) -> Vec<Message> {
        let (mut messages, mut rest) = (Vec::new(), &self.encoded[..]);
        while let Some((message, after)) = Message::read(rest) {
            messages.extend(message);
            rest = after;
        }
        messages
    }
}

impl Part {
    /// Whether it only keeps its frame from being confirmed.
    fn is_silent(&self) -> bool {
        self.said.is_empty() && self.news.is_empty() && !self.cause.has_question
    }

    /// Ask it after the stake's outcome, since its round may withdraw the clearance.
    fn is_barred(&self) -> bool {
        !self.said.is_empty() && self.clearance.as_ref().is_some_and(Clearance::is_withdrawn)
    }

    fn holds(&self) -> bool {
        let holds = |it: &Arc<Stake>| it.outcome().is_some_and(|it| it.holds_for(self.came_at));
        self.stake.as_ref().is_none_or(holds) && !self.is_barred()
    }
}

impl Held {
    pub fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }

    pub fn has(&self, id: JournalId) -> bool {
        self.parts.contains_key(&id)
    }

    /// Whether the phone has yet to ask again after a `busy`. It would take a digest for that answer.
    pub fn is_refused(&self, id: JournalId) -> bool {
        self.refused.contains(&id)
    }

    /// Sends a part, or keeps it until it may leave.
    pub fn add(&mut self, session: &mut Session, id: JournalId, part: Part) {
        if part.cause.has_question {
            self.refused.remove(&id);
        }
        match !self.has(id) && part.holds() {
            true => session.release(id, part.said, part.cause.since_ms),
            false => self.parts.entry(id).or_default().push_back(part),
        }
    }

    /// Where to append news of journal `id`.
    pub fn writer<'a>(&'a mut self, session: &'a mut Session, id: JournalId) -> &'a mut Vec<u8> {
        let speaking = self.parts.get_mut(&id).filter(|parts| !parts.iter().all(Part::is_silent));
        match speaking.and_then(VecDeque::back_mut) {
            Some(last) => &mut last.news,
            None => session.writer(id),
        }
    }

    /// Sends the parts that hold, and says `busy` for those whose cell has not answered in time.
    /// Returns what has to be done again, in order.
    pub fn settle(
        &mut self,
        (session, counters): (&mut Session, &mut Counters),
        has_deadline: bool,
        now_ms: u64,
    ) -> Vec<(JournalId, Cause)> {
        let mut failed = Vec::new();
        self.parts.retain(|id, parts| {
            while let Some(first) = parts.front() {
                let outcome = first.stake.as_ref().map_or(Some(Outcome::Kept), |it| it.outcome());
                if !outcome.is_some_and(|outcome| outcome.holds_for(first.came_at)) {
                    let is_late = has_deadline && first.cause.since_ms + CELL_WAIT_MS <= now_ms;
                    let is_refused = is_late || outcome == Some(Outcome::Unknown);
                    failed.extend((is_refused || outcome.is_some()).then_some((*id, is_refused)));
                    return true;
                }
                if first.is_barred() {
                    failed.push((*id, true));
                    return true;
                }
                if let Some(Part { said, news, .. }) = parts.pop_front() {
                    session.release(*id, said, now_ms);
                    session.send_encoded(*id, &news);
                }
            }
            false
        });
        let mut again = Vec::new();
        for (id, is_refused) in failed {
            match is_refused {
                true => self.refuse((session, counters), id, UNREACHED_MS),
                false => again.extend(self.undo((session, counters), id, None)),
            }
        }
        again
    }

    /// Drops all that is held of a journal, and returns what has to be done again for that and for `last`.
    pub fn undo(
        &mut self,
        (session, counters): (&mut Session, &mut Counters),
        id: JournalId,
        last: Option<Cause>,
    ) -> Vec<(JournalId, Cause)> {
        let mut causes = self.discard(session, id);
        causes.extend(last);
        if causes.iter().any(|cause| cause.is_final) {
            self.refuse((session, counters), id, 0);
        } else if causes.iter().any(|cause| cause.has_question) {
            session.stop_transfers(id);
        }
        causes.into_iter().map(|cause| (id, cause)).collect()
    }

    /// Says `busy` for a journal whose cell is out of reach, in place of all that is held of it.
    pub fn refuse_unreached(&mut self, link: (&mut Session, &mut Counters), id: JournalId) {
        self.refuse(link, id, UNREACHED_MS);
    }

    /// The same for any cause.
    pub fn refuse(
        &mut self,
        (session, counters): (&mut Session, &mut Counters),
        id: JournalId,
        retry_ms: u32,
    ) {
        self.discard(session, id);
        session.stop_transfers(id);
        counters.busy_sent += 1;
        session.send(id, &Message::Busy { retry_ms });
        self.refused.insert(id);
    }

    /// Has the cells commit for the parts that the phone waits for, or for `all`, and then wake the link.
    /// The other parts go whenever it next works.
    pub fn urge(
        &mut self,
        relay: &Mailboxes,
        (session, inbox): (&Session, &Arc<Inbox>),
        all: bool,
    ) {
        for (id, parts) in &mut self.parts {
            if !all && parts.iter().all(Part::is_silent) && !session.is_sending(*id) {
                continue;
            }
            for Part { stake, is_watched, .. } in parts {
                let Some(stake) = stake else { continue };
                if !std::mem::replace(is_watched, true) {
                    stake.tell(inbox);
                }
                relay.urge(stake);
            }
        }
    }

    /// Where the first frame begins that may not be confirmed.
    pub fn first_offset(&self) -> Option<u64> {
        self.parts.values().flatten().filter_map(|part| part.cause.offset).min()
    }

    /// Since when the oldest part has waited.
    pub fn since_ms(&self) -> Option<u64> {
        self.parts.values().filter_map(|parts| Some(parts.front()?.cause.since_ms)).min()
    }

    /// The news between the parts has been committed, so it still leaves.
    fn discard(&mut self, session: &mut Session, id: JournalId) -> Vec<Cause> {
        let discard = |Part { said, news, cause, .. }| {
            session.discard(id, &said);
            session.send_encoded(id, &news);
            cause
        };
        self.parts.remove(&id).into_iter().flatten().map(discard).collect()
    }
}
