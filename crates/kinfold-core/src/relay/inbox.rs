//! The news that mailboxes have for one link, until its visit sends it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::task::Waker;

use super::held::Held;
use super::lock;
use crate::limits::LINK_SMALL_BYTES_MAX;
use crate::shed::Shed;
use crate::statement::Slot;
use crate::sync::{Access, Push, SPARE_AFTER_MS, Session, UNHURRIED_MS, on_beat};
use crate::wire::{Awaits, Digest, Message, OpenGaps, Serial};
use crate::{JournalId, PushRefusal};

/// Past this many pushes, or half of what a link may have unconfirmed, news becomes `Changed`.
const PUSHES_MAX: usize = 256;

/// What a mailbox wants of a phone that would not do it by itself.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Prompt {
    /// To compare again, so that the mailbox learns what it holds.
    Compare,
    /// The same, and to give again what there was no room for.
    Give,
}

#[derive(Default)]
pub(super) struct Inbox(Mutex<State>);

#[derive(Default)]
struct State {
    pushes: Vec<(JournalId, Arc<Push>, Access)>,
    push_bytes: usize,
    /// Receipts that no save of this phone waits for, and when they are due. Each costs it a
    /// signature's check, so they wait to be replaced by later ones, even while other news leaves.
    receipts: BTreeMap<(JournalId, Slot), Arc<Push>>,
    receipts_ms: Option<u64>,
    /// The journals with news that is not pushed, each with its digest and when that is due.
    changed: BTreeMap<JournalId, (Digest, u64)>,
    /// When the pushes are due, and the first of the digests.
    pushes_ms: Option<u64>,
    changed_ms: Option<u64>,
    /// What the phone is to do about each journal, and whether the visit has yet to hear of that.
    prompts: BTreeMap<JournalId, Prompt>,
    has_new_prompt: bool,
    /// The mailboxes whose refill has begun, moved on or ended.
    refills: BTreeMap<JournalId, OpenGaps>,
    /// The journals that have had a doubted answer. Only a new answer may say that they have no gap.
    doubted: BTreeSet<JournalId>,
    /// The answer to the phone's push token, and whether a mailbox has known the phone as a member.
    registered: Option<(Serial, Option<PushRefusal>)>,
    is_member: bool,
    idle_since_ms: Option<u64>,
    /// When the same phone made its next link.
    redialled_ms: Option<u64>,
    is_evicted: bool,
    has_ended: bool,
    waker: Option<Waker>,
}

impl Inbox {
    /// `waker` is woken whenever something is due sooner than was known.
    pub fn new(waker: Option<Waker>) -> Arc<Self> {
        Arc::new(Self(Mutex::new(State { waker, ..State::default() })))
    }

    /// Posts news to push, at once or after a while.
    pub fn push(&self, id: JournalId, news: (&Arc<Push>, Digest), access: Access, at_ms: u64) {
        let ((push, digest), mut state) = (news, lock(&self.0));
        let fits = state.push(id, push, access, at_ms);
        if !fits || push.overflows || state.changed.contains_key(&id) {
            state.change(id, digest, at_ms);
        }
    }

    /// The same for news that is not committed yet, unless it would take a digest. Says whether it did.
    pub fn push_ahead(&self, id: JournalId, push: &Arc<Push>, at_ms: u64) -> bool {
        let mut state = lock(&self.0);
        !state.changed.contains_key(&id) && state.push(id, push, Access::Full, at_ms)
    }

    /// Posts a receipt for a member that has no saves of its own in the journal.
    pub fn note_receipt(&self, id: JournalId, slot: Slot, news: (&Arc<Push>, Digest), at_ms: u64) {
        let ((push, digest), mut state) = (news, lock(&self.0));
        if state.receipts.len() >= PUSHES_MAX || state.changed.contains_key(&id) {
            return state.change(id, digest, at_ms);
        }
        let before = state.due_ms();
        state.receipts.insert((id, slot), push.clone());
        state.receipts_ms.get_or_insert(at_ms);
        state.wake_if_sooner(before);
    }

    /// Posts only that there is news.
    pub fn change(&self, id: JournalId, digest: Digest, at_ms: u64) {
        lock(&self.0).change(id, digest, at_ms);
    }

    /// Drops a `Changed` that an answer is about to overtake.
    pub fn forget_change(&self, id: JournalId) {
        lock(&self.0).changed.remove(&id);
    }

    /// Posts a prompt, which leaves once the phone has been sent all that it asked for.
    pub fn prompt(&self, id: JournalId, prompt: Prompt) {
        let mut state = lock(&self.0);
        let before = state.due_ms();
        let posted = state.prompts.entry(id).or_insert(prompt);
        *posted = prompt.max(*posted);
        state.has_new_prompt = true;
        state.wake_if_sooner(before);
    }

    /// Posts whether a mailbox is refilling, which leaves with the link's next frame.
    pub fn note_refill(&self, id: JournalId, gaps: OpenGaps) {
        let mut state = lock(&self.0);
        let before = state.due_ms();
        state.refills.insert(id, gaps);
        state.has_new_prompt = true;
        state.wake_if_sooner(before);
    }

    pub fn note_doubted(&self, id: JournalId) {
        lock(&self.0).doubted.insert(id);
    }

    pub fn was_doubted(&self, id: JournalId) -> bool {
        lock(&self.0).doubted.contains(&id)
    }

    /// Has the phone ask again about those journals.
    pub fn prompt_doubted(&self) {
        let doubted = lock(&self.0).doubted.clone();
        doubted.into_iter().for_each(|id| self.prompt(id, Prompt::Compare));
    }

    /// Ends the link with `busy`.
    pub fn evict(&self) {
        lock(&self.0).is_evicted = true;
        self.wake();
    }

    /// The lock is free by then, since the link may run at once.
    pub fn wake(&self) {
        let waker = lock(&self.0).waker.clone();
        waker.into_iter().for_each(Waker::wake);
    }

    /// Posts the answer to a push token.
    pub fn note_registered(&self, serial: Serial, refusal: Option<PushRefusal>) {
        let mut state = lock(&self.0);
        let before = state.due_ms();
        state.registered = Some((serial, refusal));
        state.has_new_prompt = true;
        state.wake_if_sooner(before);
    }

    pub fn note_member(&self) {
        lock(&self.0).is_member = true;
    }

    pub fn is_member(&self) -> bool {
        lock(&self.0).is_member
    }

    pub fn note_redial(&self, now_ms: u64) {
        let mut state = lock(&self.0);
        state.redialled_ms = Some(now_ms);
        state.waker.iter().for_each(Waker::wake_by_ref);
    }

    pub fn redialled_ms(&self) -> Option<u64> {
        lock(&self.0).redialled_ms
    }

    pub fn end(&self) {
        lock(&self.0).has_ended = true;
    }

    pub fn has_ended(&self) -> bool {
        lock(&self.0).has_ended
    }

    /// Sends what is due. Pushes that are in no hurry leave with any other frame too.
    pub fn deliver(&self, session: &mut Session, held: &mut Held, now_ms: u64) {
        let mut state = lock(&self.0);
        state.has_new_prompt = false;
        match state.registered.take() {
            Some((serial, Some(PushRefusal::Rejected))) => {
                let refusal = Some(PushRefusal::Malformed);
                session.send_general(&Message::Registered { serial, refusal });
                session.send_general(&Message::Rejected(serial));
            }
            Some((serial, refusal)) => {
                session.send_general(&Message::Registered { serial, refusal })
            }
            None => {}
        }
        for (id, gaps) in std::mem::take(&mut state.refills) {
            match state.doubted.contains(&id) {
                true => _ = state.prompts.entry(id).or_insert(Prompt::Compare),
                false => Message::Refilling(gaps).write(held.writer(session, id)),
            }
        }
        // The peer's next confirmation makes room, and brings the visit back here.
        if session.is_crowded() {
            let later_ms = on_beat(now_ms + UNHURRIED_MS);
            state.pushes_ms = state.pushes_ms.map(|at_ms| at_ms.max(later_ms));
            state.changed_ms = state.changed_ms.map(|at_ms| at_ms.max(later_ms));
            state.receipts_ms = state.receipts_ms.map(|at_ms| at_ms.max(later_ms));
            return;
        }
        let is_due = |at_ms: Option<u64>| at_ms.is_some_and(|at_ms| at_ms <= now_ms);
        let changes = is_due(state.changed_ms);
        let receipts = changes || is_due(state.receipts_ms);
        if receipts || is_due(state.pushes_ms) || !state.prompts.is_empty() {
            (state.pushes_ms, state.push_bytes) = (None, 0);
            for (id, push, access) in state.pushes.drain(..) {
                held.writer(session, id).extend_from_slice(push.bytes(access));
            }
        }
        if receipts {
            state.receipts_ms = None;
            for ((id, _), push) in std::mem::take(&mut state.receipts) {
                held.writer(session, id).extend_from_slice(push.bytes(Access::Full));
            }
        }
        if changes {
            for (id, (digest, _)) in state.changed.extract_if(.., |_, it| it.1 <= now_ms) {
                if !held.is_refused(id) {
                    Message::Changed(digest).write(held.writer(session, id));
                }
            }
            state.changed_ms = state.changed.values().map(|(_, at_ms)| *at_ms).min();
        }
        let is_free =
            |id: &JournalId, _: &mut Prompt| !session.is_sending(*id) && !held.has_words(*id);
        let due = Vec::from_iter(state.prompts.extract_if(.., is_free));
        for (id, prompt) in due {
            match prompt {
                Prompt::Compare => session.send(id, &Message::Missed),
                Prompt::Give => session.send(id, &Message::Busy { retry_ms: 0 }),
            }
            session.await_confirmation(Awaits::Now, now_ms);
        }
    }

    pub fn due_ms(&self) -> Option<u64> {
        lock(&self.0).due_ms()
    }

    /// Notes since when the link has had nothing to do, if so, and says whether it has to end.
    pub fn report(&self, idle_since_ms: Option<u64>) -> bool {
        let mut state = lock(&self.0);
        state.idle_since_ms = idle_since_ms;
        if idle_since_ms.is_some() {
            state.pushes.shed();
            state.changed.shed();
            state.prompts.shed();
        }
        state.is_evicted
    }

    pub fn evict_if_idle(&self, now_ms: u64) -> bool {
        let mut state = lock(&self.0);
        let before = state.due_ms();
        state.is_evicted |= state.idle_since_ms.is_some_and(|it| it + SPARE_AFTER_MS <= now_ms);
        state.wake_if_sooner(before);
        state.is_evicted
    }
}

impl State {
    /// Says whether there is room.
    fn push(&mut self, id: JournalId, push: &Arc<Push>, access: Access, at_ms: u64) -> bool {
        let bytes = push.bytes(access).len();
        let fits = self.pushes.len() < PUSHES_MAX && self.push_bytes < LINK_SMALL_BYTES_MAX / 2;
        if fits && bytes > 0 {
            // Every receipt costs the phone a signature's check, and says all that the last did.
            if push.receipt.is_some() {
                self.pushes.retain(|(of, old, _)| (*of, old.receipt) != (id, push.receipt));
            }
            self.pushes.push((id, push.clone(), access));
            self.push_bytes += bytes;
            let before = self.due_ms();
            self.pushes_ms = Some(self.pushes_ms.map_or(at_ms, |due_ms| due_ms.min(at_ms)));
            self.wake_if_sooner(before);
        }
        fits
    }

    fn change(&mut self, id: JournalId, digest: Digest, at_ms: u64) {
        let (before, known) = (self.due_ms(), self.changed.entry(id).or_insert((digest, at_ms)));
        *known = (digest, known.1.min(at_ms));
        self.changed_ms = Some(self.changed_ms.map_or(at_ms, |due_ms| due_ms.min(at_ms)));
        self.wake_if_sooner(before);
    }

    fn due_ms(&self) -> Option<u64> {
        let now_ms = (self.is_evicted || self.has_new_prompt).then_some(0);
        [self.pushes_ms, self.receipts_ms, self.changed_ms, now_ms].into_iter().flatten().min()
    }

    fn wake_if_sooner(&self, before_ms: Option<u64>) {
        if self.due_ms() != before_ms {
            self.waker.iter().for_each(Waker::wake_by_ref);
        }
    }
}
