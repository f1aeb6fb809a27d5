//! What a link has yet to say about each journal, because it waits for a commit or a round.
//!
//! A journal's parts leave in order, and pass those of other journals. A frame is confirmed once
//! none of its parts is left here.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use super::mailbox::Clearance;
use super::stake::{Outcome, Stake};
use super::{Inbox, Mailboxes};
use crate::shed::Shed;
use crate::sync::{Aside, Session, UNREACHED_MS};
use crate::wire::Message;
use crate::{Counters, JournalId, Time};

/// With its share of a queue that has room to spare, and with the room of a short answer.
const PART_BYTES: usize = 1 << 10;

#[derive(Default)]
pub(super) struct Held {
    parts: BTreeMap<JournalId, VecDeque<Part>>,
    /// The journals that were told `busy` with no look at their mailboxes, and have not asked since.
    refused: BTreeSet<JournalId>,
}

/// What one piece of work on a mailbox has said.
pub(super) struct Part {
    pub said: Aside,
    /// Without one, it waits only for the parts before it.
    pub stake: Option<Arc<Stake>>,
    /// What it says leaves only while this lasts.
    pub clearance: Option<Clearance>,
    pub cause: Cause,
    /// News that came after it, and must not overtake it.
    pub news: Vec<u8>,
    /// Whether its stake will wake the link.
    pub is_watched: bool,
}

/// What a part answers.
pub(super) struct Cause {
    /// Where its frame began, if that may not be confirmed before the answer.
    offset: Option<u64>,
    /// When it was served.
    since_ms: u64,
    has_question: bool,
    /// Whether the answer shows if the journal still has a backlog. That to goods does not.
    pub reviews_backlog: bool,
}

impl Cause {
    pub fn of_page(now_ms: u64) -> Self {
        Self { offset: None, since_ms: now_ms, has_question: false, reviews_backlog: true }
    }

    pub fn of(messages: &[Message], offset: Option<u64>, now_ms: u64) -> Self {
        let has_question = messages.iter().any(|it| matches!(it, Message::Ask(_)));
        let is_final = messages.iter().any(|it| matches!(it, Message::Full { is_final: true }));
        Self { offset, since_ms: now_ms, has_question, reviews_backlog: has_question || is_final }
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

    fn outcome(&self) -> Option<Outcome> {
        match self.stake.as_ref().map_or(Some(Outcome::Kept), |stake| stake.outcome()) {
            Some(Outcome::Kept) if self.is_barred() => Some(Outcome::Unknown),
            outcome => outcome,
        }
    }
}

impl Held {
    pub fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }

    pub fn shed(&mut self) {
        self.parts.shed();
        self.refused.shed();
    }

    /// What the parts take besides what they say, which the session counts.
    pub fn bytes(&self) -> usize {
        self.parts.values().flatten().map(|part| PART_BYTES + part.news.len()).sum()
    }

    pub fn refused_count(&self) -> usize {
        self.refused.len()
    }

    /// Whether it has anything to say about the journal. A phone that keeps saving always has some parts that do not.
    pub fn has_words(&self, id: JournalId) -> bool {
        self.parts.get(&id).is_some_and(|parts| !parts.iter().all(Part::is_silent))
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
        match !self.parts.contains_key(&id) && part.outcome() == Some(Outcome::Kept) {
            true => session.release(id, part.said, part.cause.since_ms),
            false => self.parts.entry(id).or_default().push_back(part),
        }
    }

    /// Where to append news of journal `id`.
    pub fn writer<'a>(&'a mut self, session: &'a mut Session, id: JournalId) -> &'a mut Vec<u8> {
        match self.parts.get_mut(&id).into_iter().flatten().rfind(|part| !part.is_silent()) {
            Some(last) => &mut last.news,
            None => session.writer(id),
        }
    }

    /// Sends the parts that may leave, and says `busy` for those whose round has failed or is late.
    pub fn settle(
        &mut self,
        (session, counters): (&mut Session, &mut Counters),
        relay: &Mailboxes,
        now: Time,
    ) {
        let mut failed = Vec::new();
        self.parts.retain(|id, parts| {
            let is_kept = |part: &mut Part| part.outcome() == Some(Outcome::Kept);
            while let Some(Part { said, news, .. }) = parts.pop_front_if(is_kept) {
                session.release(*id, said, now.monotonic_ms);
                session.send_encoded(*id, &news);
            }
            let Some(first) = parts.front() else { return false };
            let is_late = relay.is_overdue(first.cause.since_ms, now);
            failed.extend((is_late || first.outcome() == Some(Outcome::Unknown)).then_some(*id));
            true
        });
        failed.into_iter().for_each(|id| self.refuse((session, counters), id, UNREACHED_MS));
    }

    /// Says `busy` for a journal, in place of all that is held of it.
    pub fn refuse(
        &mut self,
        (session, counters): (&mut Session, &mut Counters),
        id: JournalId,
        retry_ms: u32,
    ) {
        // The news between the parts has been committed, so it still leaves.
        for Part { said, news, .. } in self.parts.remove(&id).into_iter().flatten() {
            session.discard(id, &said);
            session.send_encoded(id, &news);
        }
        session.stop_transfers(id);
        counters.busy_sent += 1;
        session.send(id, &Message::Busy { retry_ms });
        self.refused.insert(id);
    }

    /// Has the relay commit for the parts that the phone waits for, or for `all`, and then wake the link.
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
}
