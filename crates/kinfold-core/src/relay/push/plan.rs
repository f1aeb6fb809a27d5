//! One relay's timers, and its *look* at a phone: read the record, work the notes in, spend a turn if
//! one is due, and store it. A look whose record is not stored has had no effect, and is made again.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, Weak};

use super::budget::Pace;
use super::order::Orders;
use super::record::{Change, Kind, Need, Record};
use super::round::Round;
use super::timing::{Next, Timing};
use super::{
    Event, Note, PhonePush, PushBudget, PushFate, PushReason, PushWays, Registering, Turns,
};
use crate::relay::{Alone, Inbox, lock};
use crate::timers::Timers;
use crate::wire::{Registration, Serial};
use crate::{PeerKey, PushRefusal, Result, Time};

/// The most phones whose notes wait, the most whose notes are stored at a time, and the most notes for one.
const HELD_PHONES_MAX: usize = 1 << 21;
const NOTED_PHONES_MAX: usize = 16_384;
const PHONE_NOTES_MAX: usize = 64;
/// Anybody can make keys, so a relay makes a record for one that is in no journal only this often.
const STRANGER_MS: u64 = 100;
const STRANGERS_AT_ONCE: u64 = 1_000;

pub(super) struct Plan {
    budget: PushBudget,
    pub pace: Pace,
    ways: PushWays,
    pub id: u32,
    /// What turns a monotonic time into a record's.
    offset_ms: Option<i64>,
    pub orders: Arc<Mutex<Orders>>,
    takes_strangers: bool,
    /// The notes that are not yet in the store, or not for good.
    held: BTreeMap<PeerKey, Vec<Note>>,
    /// When to store those.
    looks: Timers<PeerKey>,
    /// When a push is due for a question or an agreement, and when for a save.
    due: [Timers<PeerKey>; 2],
    pub round: Round,
    /// Up to when the relay's rates of pushes and of strangers are used up.
    spent_us: u64,
    strangers_ms: u64,
}

/// What a look begins with.
pub(super) struct Found {
    pub record: Record,
    /// The order of the registration that has last set or removed the token, if that is stored.
    pub token_order: u64,
    /// No silent push may be planned before this, since the record may lack some.
    pub barred_ms: u64,
    /// How long after a push is due this relay steps in, if another has the timer. Without this, it leaves it to that one.
    pub standby_ms: Option<u64>,
    /// How long a stranger's token waits for another cell's word that the phone is a member.
    pub vouching_ms: u64,
}

/// What follows from a look, once its record is stored.
pub(super) struct Look {
    pub phone: PeerKey,
    /// Those that it has worked in.
    pub notes: Vec<Note>,
    /// When the phone was last heard, by those.
    pub heard_ms: Option<u64>,
    /// The order of the registration that has set or removed the token. A removal may count even where there is none.
    pub token_order: Option<u64>,
    pub push: Option<PhonePush>,
    next: Option<Next>,
    answer: Answer,
}

/// What a phone hears of its token.
enum Answer {
    None,
    /// Nothing before this monotonic time.
    PutOff(u64),
    Given(Weak<Inbox>, Serial, Option<PushRefusal>),
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Occasion {
    Round,
    Notes,
    /// Only now may it push, since the relay's rate has room.
    Due,
}

impl Plan {
    pub fn new(budget: PushBudget, ways: PushWays, id: u32) -> Self {
        let (orders, held, looks, due, round) = Default::default();
        let (pace, offset_ms, takes_strangers) = (Pace::new(&budget), None, false);
        let (spent_us, strangers_ms) = (0, 0);
        Self {
            budget,
            pace,
            ways,
            id,
            offset_ms,
            orders,
            takes_strangers,
            held,
            looks,
            due,
            round,
            spent_us,
            strangers_ms,
        }
    }

    /// Without a cell's clock, the wall clock is read only once, so that a jump frees no turn.
    pub fn begin(&mut self, cell_ms: Option<u64>, takes_strangers: bool, now: Time) {
        let offset = |at_ms: u64| at_ms.min(1 << 60).cast_signed() - now.monotonic_ms.cast_signed();
        let wall = offset(now.wall_s.saturating_mul(1000));
        self.offset_ms = cell_ms.map(offset).or(self.offset_ms).or(Some(wall));
        lock(&self.orders).offset_ms = self.offset_ms;
        self.takes_strangers = takes_strangers;
    }

    pub fn phones(&self) -> usize {
        self.due.iter().map(Timers::len).sum()
    }

    pub fn next_ms(&self) -> Option<u64> {
        let due_ms = self.due.iter().filter_map(Timers::next).min();
        let due_ms = due_ms.map(|at_ms| at_ms.max(self.spent_us.div_ceil(1000)));
        [due_ms, self.looks.next(), Some(self.round.next_ms)].into_iter().flatten().min()
    }

    pub fn holds_want_for(&self, phone: PeerKey) -> bool {
        self.held.get(&phone).is_some_and(|notes| notes.iter().any(Note::is_wanted))
    }

    pub fn hold(&mut self, note: Note) {
        if self.held.len() >= HELD_PHONES_MAX && !self.held.contains_key(&note.phone) {
            return note.let_go();
        }
        self.looks.arm(note.phone, note.look_ms(&self.pace));
        let notes = self.held.entry(note.phone).or_default();
        if note.order().is_some() && notes.iter().any(|old| old.order() > note.order()) {
            return;
        }
        notes.extract_if(.., |old| note.replaces(old)).for_each(|old| old.let_go());
        if notes.len() >= PHONE_NOTES_MAX {
            let is_minor = |it: &Note| matches!(it.need(), Some(Need::Receipt { .. }));
            notes.remove(notes.iter().position(is_minor).unwrap_or(0)).let_go();
        }
        notes.reserve_exact(1);
        notes.push(note);
    }

    pub fn take(&mut self, store: &Alone, turns: Turns, now_ms: u64) -> Result<Vec<PhonePush>> {
        let listed = self.round.take(store, &self.pace, now_ms)?;
        let phones = self.due_phones(listed, now_ms);
        let mut pushes = self.look_at_all(store, phones, turns, now_ms)?;
        pushes.sort_by_key(|push| push.reason);
        Ok(pushes)
    }

    /// The phones to look at now, with those that the round has `listed`.
    pub fn due_phones(&mut self, listed: Vec<PeerKey>, now_ms: u64) -> BTreeMap<PeerKey, Occasion> {
        let mut phones =
            BTreeMap::from_iter(listed.into_iter().map(|phone| (phone, Occasion::Round)));
        let noted = std::iter::from_fn(|| self.looks.pop(now_ms)).take(NOTED_PHONES_MAX);
        noted.for_each(|phone| _ = phones.entry(phone).or_insert(Occasion::Notes));

        // A second's worth may go at once.
        let each_us = self.each_us();
        self.spent_us = self.spent_us.max(now_ms.saturating_sub(1000) * 1000);
        let room = (now_ms * 1000 + each_us).saturating_sub(self.spent_us) / each_us;
        let due = std::iter::from_fn(|| self.due.iter_mut().find_map(|it| it.pop(now_ms)));
        phones.extend(due.take(room as usize).map(|phone| (phone, Occasion::Due)));
        phones
    }

    /// Has it look at a phone by then, whether or not it has notes.
    pub fn look_again(&mut self, phone: PeerKey, at_ms: u64) {
        self.looks.arm(phone, at_ms);
    }

    /// The same, and no sooner, unless it gets a new note or a push falls due.
    pub fn put_off(&mut self, phone: PeerKey, at_ms: u64) {
        self.looks.set(phone, Some(at_ms));
    }

    pub fn close(&mut self, store: &Alone, now_ms: u64) -> Result<()> {
        let phones = self.held.keys().map(|phone| (*phone, Occasion::Notes)).collect();
        self.look_at_all(store, phones, Turns::ALL, now_ms).map(drop)
    }

    fn look_at_all(
        &mut self,
        store: &Alone,
        phones: BTreeMap<PeerKey, Occasion>,
        turns: Turns,
        now_ms: u64,
    ) -> Result<Vec<PhonePush>> {
        let (mut looks, mut changed) = (Vec::new(), Vec::new());
        let mut stored = Ok(());
        for (phone, occasion) in phones {
            let from = store.record(phone).inspect_err(|error| stored = Err(error.clone()));
            let Ok(from) = from else {
                looks.push(self.begin_look(phone));
                continue;
            };
            // No other relay has a timer, even for a record that was written before this start.
            let standby_ms = Some(self.pace.grace_ms);
            let found = Found {
                record: Record::read(&from),
                token_order: 0,
                barred_ms: 0,
                standby_ms,
                vouching_ms: 0,
            };
            let (look, record) = self.look(phone, found, occasion, turns, now_ms);
            looks.push(look);
            changed.extend(Some((phone, record.bytes())).filter(|(_, to)| *to != from));
        }
        if let Err(error) = stored.and_then(|()| store.set_records(&changed)) {
            looks.into_iter().for_each(|look| self.undo(look, now_ms + self.pace.grace_ms));
            return Err(error.into());
        }
        Ok(looks.into_iter().filter_map(|look| self.finish(look, now_ms)).collect())
    }

    /// A look that has taken the phone's notes. [`finish`](Self::finish) or [`undo`](Self::undo) it.
    pub fn begin_look(&mut self, phone: PeerKey) -> Look {
        let mut notes = self.held.remove(&phone).unwrap_or_default();
        let heard_ms = notes.iter_mut().filter_map(Note::hear).max().map(|it| self.dated(it));
        Look {
            phone,
            notes,
            heard_ms,
            token_order: None,
            push: None,
            next: None,
            answer: Answer::None,
        }
    }

    /// Returns the record to store too.
    pub fn look(
        &mut self,
        phone: PeerKey,
        found: Found,
        occasion: Occasion,
        turns: Turns,
        monotonic_ms: u64,
    ) -> (Look, Record) {
        let Found { mut record, token_order, barred_ms, standby_ms, vouching_ms } = found;
        let (from, now_ms) = (record.bytes(), self.dated(monotonic_ms));
        record.forget_old(now_ms, &self.pace);
        let mut look = self.begin_look(phone);
        self.work_in_notes((&mut record, token_order), &mut look, vouching_ms, monotonic_ms);

        let has_token = record.token().is_some_and(|token| self.ways.check(token).is_ok());
        if !has_token && !self.ways.wakes_by_key {
            record.wants.clear();
        }
        let (pace, can_show) = (&self.pace, has_token || self.ways.shows_by_key);
        let next = |record: &Record| {
            Timing { phone, record, barred_ms, pace, turns, can_show, now_ms }.next()
        };
        if let Some(due) =
            next(&record).filter(|it| it.at_ms <= now_ms && occasion == Occasion::Due)
        {
            let push = record.spend(phone, (due.reason, due.kind), now_ms);
            // One that is not sent counts all the same, and so leads to a repeat or a reminder.
            let is_left_out = match due.kind {
                Kind::Question(question) => record.leaves_to_other(question, self.ways.list()),
                Kind::Silent => {
                    has_token && record.token().is_some_and(|it| !it.takes_silent_pushes())
                }
                Kind::Reminder => false,
            };
            if is_left_out {
                record.change(&Change::Fate(Box::new(push), PushFate::Delivered), now_ms, pace);
            } else {
                look.push = Some(PhonePush { token: push.token.filter(|_| has_token), ..push });
            }
        }

        self.spent_us += self.each_us() * u64::from(look.push.is_some());
        if record.bytes() != from {
            record.planner = self.id;
        }
        let later_ms = if record.planner == self.id { Some(0) } else { standby_ms };
        look.next = next(&record).zip(later_ms).map(|(it, ms)| Next { at_ms: it.at_ms + ms, ..it });
        (look, record)
    }

    fn work_in_notes(
        &mut self,
        (record, token_order): (&mut Record, u64),
        look: &mut Look,
        vouching_ms: u64,
        now_ms: u64,
    ) {
        let is_vouched = look.notes.iter().any(|it| matches!(it.event, Event::Member));
        // First for what the record had, which new needs may be merged into, and then for those.
        look.heard_ms.inspect(|at_ms| record.hear(*at_ms, &self.pace));
        for Note { at_ms, event, .. } in &look.notes {
            match event {
                Event::Change(change) => record.change(change, self.dated(*at_ms), &self.pace),
                Event::Register(registering) => {
                    let Registering { new, order, inbox, .. } = &**registering;
                    let is_repeat = record.has_taken(new);
                    // Every wake repeats the token, which need not be remembered.
                    let is_in_order = (is_repeat && new.token.is_some())
                        || lock(&self.orders).admit(
                            look.phone,
                            *order,
                            token_order,
                            self.dated(now_ms),
                        );
                    if !is_repeat && !is_in_order {
                        inbox.upgrade().inspect(|it| it.evict());
                        continue;
                    }
                    let is_member = is_vouched || inbox.upgrade().is_some_and(|it| it.is_member());
                    let had_token = record.registered.is_some();
                    look.answer = match self.register(record, new, is_member, *at_ms) {
                        Err(PushRefusal::NoRoom) if now_ms < at_ms + vouching_ms => {
                            Answer::PutOff(at_ms + vouching_ms)
                        }
                        result => Answer::Given(inbox.clone(), new.serial, result.err()),
                    };
                    let counts = match had_token || record.registered.is_some() {
                        true => !is_repeat,
                        false => new.token.is_none() && (is_member || self.admit_stranger(*at_ms)),
                    };
                    look.token_order = counts.then_some(*order);
                }
                Event::Member => record.note_member(),
                Event::Alone { journal } => {
                    record.take_over(*journal, self.ways.list(), self.dated(*at_ms))
                }
                Event::Heard(_) | Event::PassedOn { .. } | Event::Unconfirmed => {}
            }
        }
        look.heard_ms.inspect(|at_ms| record.hear(*at_ms, &self.pace));
    }

    fn register(
        &mut self,
        record: &mut Record,
        new: &Registration,
        is_member: bool,
        at_ms: u64,
    ) -> Result<(), PushRefusal> {
        if let Some(token) = &new.token {
            let checked = token.check().map_err(|_| PushRefusal::Malformed);
            // The token that it replaces goes all the same.
            checked
                .and_then(|()| self.ways.check(token))
                .inspect_err(|_| record.registered = None)?;
            if !is_member && record.registered.is_none() && !self.admit_stranger(at_ms) {
                return Err(PushRefusal::NoRoom);
            }
        }
        let kept =
            Registration { serial: new.serial.under(self.ways.list()), token: new.token.clone() };
        record.register(&kept, is_member, self.dated(at_ms))
    }

    /// Whether one more phone that is in no journal may have a record.
    fn admit_stranger(&mut self, at_ms: u64) -> bool {
        let spent_ms = self.strangers_ms.max(at_ms) + STRANGER_MS;
        let has_room = self.takes_strangers && spent_ms <= at_ms + STRANGERS_AT_ONCE * STRANGER_MS;
        has_room.then(|| self.strangers_ms = spent_ms).is_some()
    }

    /// Takes back a look whose record was not stored, and makes it again at `again_ms`.
    pub fn undo(&mut self, look: Look, again_ms: u64) {
        self.hold_again(look.phone, look.notes);
        self.put_off(look.phone, again_ms);
    }

    /// Puts `older` notes before those that have come since their look began.
    fn hold_again(&mut self, phone: PeerKey, older: Vec<Note>) {
        let newer = self.held.remove(&phone).unwrap_or_default();
        self.looks.cancel(phone);
        older.into_iter().chain(newer).for_each(|note| self.hold(note));
    }

    pub fn finish(&mut self, look: Look, now_ms: u64) -> Option<PhonePush> {
        let Look { phone, mut notes, push, next, answer, .. } = look;
        let token = notes.extract_if(.., |it| matches!(it.event, Event::Register(..))).last();
        notes.retain(|note| note.may_be_overtaken(now_ms, &self.pace));
        self.hold_again(phone, notes);
        match (answer, token) {
            (Answer::Given(inbox, serial, refusal), _) => {
                inbox.upgrade().inspect(|inbox| inbox.note_registered(serial, refusal));
            }
            (Answer::PutOff(until_ms), Some(token)) => {
                let notes = self.held.entry(phone).or_default();
                (!notes.iter().any(|it| it.replaces(&token))).then(|| notes.insert(0, token));
                self.looks.arm(phone, until_ms);
            }
            _ => {}
        }

        self.due.iter_mut().for_each(|timers| timers.cancel(phone));
        if let Some(Next { at_ms, reason, .. }) = next {
            // Saves must not crowd out agreements.
            let (line, kept) = match reason <= PushReason::Agreement {
                true => (0, 0),
                false => (1, self.budget.phones_max / 8),
            };
            if self.phones() + kept < self.budget.phones_max {
                let at_ms = at_ms.saturating_add_signed(-self.offset_ms.unwrap_or(0));
                self.due[line].arm(phone, at_ms);
            }
        }
        push
    }

    fn each_us(&self) -> u64 {
        (1_000_000 / u64::from(self.budget.pushes_per_s_max.max(1))).max(1)
    }

    fn dated(&self, monotonic_ms: u64) -> u64 {
        monotonic_ms.saturating_add_signed(self.offset_ms.unwrap_or(0))
    }
}

impl Note {
    pub(super) fn is_question(&self) -> bool {
        matches!(self.need(), Some(Need::Question(_)))
    }

    pub(super) fn is_wanted(&self) -> bool {
        matches!(self.event, Event::Change(Change::Wanted { .. }))
    }

    /// When it should be stored.
    fn look_ms(&self, pace: &Pace) -> u64 {
        match &self.event {
            Event::Heard(_) | Event::Member | Event::Change(Change::Unwanted(_)) => {
                self.at_ms + 2 * pace.settle_ms
            }
            // It only frees a turn a little sooner, so it waits for the record's next write.
            Event::Change(Change::Fate(push, PushFate::Delivered)) if !push.reason.is_visible() => {
                self.at_ms + pace.period_ms
            }
            _ => self.at_ms,
        }
    }

    /// Whether it ends needs that another relay may have noted earlier, and has yet to store, or vouches for a token to come.
    fn may_be_overtaken(&self, now_ms: u64, pace: &Pace) -> bool {
        matches!(self.event, Event::Heard(_) | Event::Member | Event::Change(Change::Unwanted(_)))
            && now_ms < self.at_ms + pace.settle_ms
    }

    fn replaces(&self, old: &Self) -> bool {
        match (&self.event, &old.event) {
            (Event::Heard(new), Event::Heard(old)) => Arc::ptr_eq(new, old),
            (Event::Register(..), Event::Register(..))
            | (Event::Member, Event::Member)
            | (Event::Unconfirmed, Event::Unconfirmed) => true,
            (Event::PassedOn { far: new, .. }, Event::PassedOn { far: old, .. }) => new == old,
            (Event::Alone { journal: new }, Event::Alone { journal: old }) => new == old,
            _ => self.need().is_some() && self.need() == old.need(),
        }
    }

    fn order(&self) -> Option<u64> {
        if let Event::Register(it) = &self.event { Some(it.order) } else { None }
    }

    pub(super) fn need(&self) -> Option<Need> {
        match self.event {
            Event::Change(Change::Wanted { need, .. } | Change::Unwanted(need)) => Some(need),
            _ => None,
        }
    }

    /// If it stands for a link's frames: when the last of them came. The next one makes a new note.
    fn hear(&mut self) -> Option<u64> {
        let Event::Heard(heard) = &self.event else { return None };
        self.let_go();
        self.at_ms = heard.at_ms.load(SeqCst);
        Some(self.at_ms)
    }

    fn let_go(&self) {
        if let Event::Heard(heard) = &self.event {
            heard.is_noted.store(false, SeqCst);
        }
    }
}
