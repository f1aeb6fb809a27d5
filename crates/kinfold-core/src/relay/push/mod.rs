//! Which phones a relay has woken by a push, and when. docs/pushes.md has the rules.
//!
//! Links and mailboxes only leave notes. Whoever calls [`Mailboxes::plan_pushes`] works them into each
//! phone's *record* in the store, which has its token, what waits for it and the pushes that it has
//! had. A push is returned only once the swap that adds it to the record is durable. So any number of
//! relays can plan at once, and none has to remember anything.

mod budget;
mod cell;
#[cfg(test)]
mod model;
mod needs;
mod order;
mod plan;
mod question;
mod record;
mod round;
#[cfg(test)]
mod tests;
mod timing;
mod unplanned;

use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex, Weak};

use serde::{Deserialize, Serialize};

pub use self::budget::PushBudget;
#[cfg(any(test, feature = "fuzzing"))]
pub(crate) use self::cell::fuzzing as letters;
use self::order::Orders;
use self::plan::Plan;
pub use self::question::MailboxRank;
use self::record::{Change, Sent};
use self::unplanned::Marked;
use super::budget::{Budget, Claim, Share};
use super::{Inbox, Mailboxes, lock};
use crate::Turns;
use crate::limits::{PUSH_NOTES_MAX, REGISTRATION_BYTES_MAX};
use crate::sync::Session;
use crate::wire::{Message, Registration, Serial};
use crate::{Hash, JournalId, PeerKey, PushRefusal, PushToken, Result, Time};

/// A push must not begin to leave any later than this after the time at which it was planned.
pub const PUSH_WAIT_MS: u64 = 60_000;
/// It has then left within this, or never.
pub const PUSH_REQUEST_MS: u64 = 10_000;

/// The notes that wait to be planned, and when to look at each phone again.
pub struct Waking {
    id: u32,
    pub(super) takes_tokens: bool,
    rank: Option<Ranking>,
    notes: Mutex<Vec<Note>>,
    marked: Mutex<Vec<Marked>>,
    plan: Mutex<Plan>,
    /// Links and the plan share it. No other lock is taken under it.
    orders: Arc<Mutex<Orders>>,
    /// On a relay of a cell. It is locked after the plan.
    shared: Mutex<Option<cell::Shared>>,
    /// A count from the plan, which is locked while the store is waited for.
    phones: AtomicUsize,
    /// The number of the layout under which it has no record of another cell, or 0.
    sorted_under: AtomicU64,
}

/// How a relay's pushes can reach a phone.
#[derive(Default)]
pub struct PushWays {
    /// If it has a provider: whether it can deliver to a token.
    pub by_token: Option<TokenCheck>,
    /// Whether the operator wakes the other phones, given their keys.
    pub wakes_by_key: bool,
    /// Whether the operator can show them a visible push too.
    pub shows_by_key: bool,
    /// Its place among a journal's mailboxes. Without this, it is the only one.
    pub rank: Option<Ranking>,
    /// A number that changes with the relays among which it is ranked.
    pub list: Option<Box<dyn Fn() -> u32 + Send>>,
}

type Ranking = Box<dyn Fn(JournalId) -> MailboxRank + Send + Sync>;
type TokenCheck = Box<dyn Fn(&PushToken) -> Result<(), PushRefusal> + Send>;

/// A wish that one phone be woken. Say what became of it with [`Waking::report`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize)]
pub struct PhonePush {
    /// The phone.
    pub phone: PeerKey,
    /// The most urgent of the things that wait for it.
    pub reason: PushReason,
    /// Where it goes. Without a token, it goes to the operator.
    #[serde(skip)]
    pub token: Option<PushToken>,
    /// Whether a visible push may still be on its way to the phone, which this must not replace.
    #[serde(skip)]
    pub follows_visible: bool,
    /// The serial number of the token's registration, and how long ago that was made.
    #[serde(skip)]
    registered: Option<(Serial, u64)>,
    #[serde(skip)]
    sent: Sent,
    /// In a cell, a silent push has one.
    #[serde(skip)]
    claim: Option<u64>,
}

/// Why a phone should wake, the most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PushReason {
    /// Visible: its person has a question to answer, or something to object to.
    Question,
    /// An agreement or a recovery waits for it.
    Agreement,
    /// A save waits for this guardian's receipt.
    Receipt,
    /// This device's saves are acknowledged, and it has not heard.
    Acknowledgement,
    /// Visible: saves wait for this guardian, and silent pushes have not woken it for days.
    Reminder,
}

/// What became of a push. Of two ways that it took, the greater fate counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum PushFate {
    /// It has surely not been sent on, so it spends no turn.
    Undelivered {
        /// The least wait before this phone's next.
        retry_ms: u64,
    },
    /// The same, and the provider blames the token, though the fault may be the operator's.
    Rejected {
        /// The least wait before this phone's next.
        retry_ms: u64,
    },
    /// The same, and the token is dead.
    Dead {
        /// For how long it has been, if the provider says. Otherwise 0.
        for_ms: u64,
    },
    /// It may have been sent on.
    Unknown,
    /// The service has taken it.
    Delivered,
}

/// Something that has happened to one phone, at a monotonic time.
pub(super) struct Note {
    phone: PeerKey,
    at_ms: u64,
    event: Event,
}

enum Event {
    /// Frames have come on a link.
    Heard(Arc<Heard>),
    Register(Box<Registering>),
    Change(Change),
    /// A mailbox in another cell has known the phone as a member.
    Member,
    /// The notes before this are from a look of another cell's relay, which waits to hear that they are stored.
    PassedOn {
        far: PeerKey,
        look: u64,
    },
    /// A member has seen that this journal's first mailbox may show no question.
    Alone {
        journal: u64,
    },
    /// No twin has taken the record that the last look has written.
    Unconfirmed,
}

/// What a phone has sent, on a link that waits for the answer.
struct Registering {
    new: Registration,
    order: u64,
    inbox: Weak<Inbox>,
    /// It counts until dropped.
    _share: Option<Share>,
}

/// When a link's last frame came. A busy link has one note at a time.
#[derive(Default)]
struct Heard {
    at_ms: AtomicU64,
    is_noted: AtomicBool,
}

/// One link's part in pushes.
pub(super) struct Presence {
    waking: Arc<Waking>,
    heard: Arc<Heard>,
    /// Until it has been sent.
    book: Option<[u8; 4]>,
    /// That of the next registration, from then on.
    order: u64,
}

impl PushReason {
    /// Whether the phone shows it to its person. Only the others count against the budget.
    pub fn is_visible(self) -> bool {
        matches!(self, Self::Question | Self::Reminder)
    }
}

impl Waking {
    /// `seed` should differ for each start, and among the relays of a service.
    pub fn new(budget: PushBudget, mut ways: PushWays, seed: u32) -> Arc<Self> {
        let (takes_tokens, rank) = (ways.by_token.is_some(), ways.rank.take());
        let plan = Plan::new(budget, ways, seed);
        let (orders, plan) = (plan.orders.clone(), Mutex::new(plan));
        let (notes, marked, shared) = Default::default();
        Arc::new(Self {
            id: seed,
            takes_tokens,
            rank,
            notes,
            marked,
            plan,
            orders,
            shared,
            phones: 0.into(),
            sorted_under: 0.into(),
        })
    }

    /// Takes what became of a push. One that is never reported counts as sent at the last moment.
    pub fn report(&self, push: PhonePush, fate: PushFate, now_ms: u64) {
        let (phone, change) = (push.phone, Change::Fate(Box::new(push), fate));
        self.note([Note { phone, at_ms: now_ms, event: Event::Change(change) }]);
    }

    /// The monotonic time at which to plan again.
    pub fn next_ms(&self) -> Option<u64> {
        let noted_ms = lock(&self.notes).first().map(|note| note.at_ms);
        let marked_ms = lock(&self.marked).iter().map(|it| it.due_ms).min();
        let plan = lock(&self.plan);
        let (planned_ms, round_ms) = (plan.next_ms(), plan.round.next_ms);
        drop(plan);
        let planned_ms =
            lock(&self.shared).as_ref().map_or(planned_ms, |it| it.next_ms(planned_ms, round_ms));
        noted_ms.or(planned_ms.into_iter().chain(marked_ms).min())
    }

    /// Tells the cell of the phone's key that a mailbox here knows the phone as a member, once for each link.
    pub(super) fn note_member(
        &self,
        relay: &Mailboxes,
        (phone, inbox): (PeerKey, &Inbox),
        now: Time,
    ) {
        let is_from_afar =
            || relay.membership().is_some_and(|it| it.layout.cell_of(&phone.0) != it.cell);
        if !inbox.is_member() && is_from_afar() {
            self.note([Note { phone, at_ms: now.monotonic_ms, event: Event::Member }]);
        }
        inbox.note_member();
    }

    /// How many phones it has a push planned for.
    pub fn phones(&self) -> usize {
        self.phones.load(SeqCst)
    }

    pub(super) fn note(&self, new: impl IntoIterator<Item = Note>) -> bool {
        let mut notes = lock(&self.notes);
        let has_room = notes.len() < PUSH_NOTES_MAX;
        notes.extend(new.into_iter().filter(|_| has_room));
        has_room
    }
}

impl Mailboxes {
    /// The pushes that are due, the most urgent first. `turns` are for phones that have named none.
    /// Call it several times a second, or else at [`Waking::next_ms`], on a thread that may wait for the store.
    pub fn plan_pushes(&self, turns: Turns, now: Time) -> Result<Vec<PhonePush>> {
        let Some(waking) = self.waking.get() else { return Ok(Vec::new()) };
        let marked = waking.take_marked(now.monotonic_ms);
        let pushes = self.with_plan(now, |plan| plan.take(&self.depot, turns, now.monotonic_ms))?;
        self.unmark(waking, marked, now).map(|()| pushes)
    }

    /// Stores all notes and plans no push. Call it before the relay stops.
    pub fn close_pushes(&self, now: Time) -> Result<()> {
        // A relay of a cell stores notes only with a twin. Its marks see to the rest.
        if self.twins.is_some() {
            return Ok(());
        }
        self.with_plan(now, |plan| plan.close(&self.depot, now.monotonic_ms))
    }

    fn with_plan<T: Default>(
        &self,
        now: Time,
        work: impl FnOnce(&mut Plan) -> Result<T>,
    ) -> Result<T> {
        let Some(waking) = self.waking.get() else { return Ok(T::default()) };
        let mut plan = lock(&waking.plan);
        plan.begin(None, !self.is_half_full(), now);
        let notes = std::mem::take(&mut *lock(&waking.notes));
        notes.into_iter().for_each(|note| plan.hold(note));
        work(&mut plan).inspect(|_| waking.phones.store(plan.phones(), SeqCst))
    }
}

impl Presence {
    /// There is none if the relay sends no pushes.
    pub fn new(relay: &Mailboxes) -> Option<Self> {
        let waking = relay.waking.get()?.clone();
        let life = (relay.depot.stint(), relay.generation());
        let book = || Hash::of("kinfold 1 book of tokens", &life).0.as_chunks().0[0];
        Some(Self { book: waking.takes_tokens.then(book), waking, heard: Arc::default(), order: 0 })
    }

    /// Notes a frame. The answer to the first says that this relay takes tokens, if it does.
    pub fn note_frame(&mut self, session: &mut Session, now: Time) {
        if let Some(book) = self.book.take() {
            self.order = lock(&self.waking.orders).first_on_link(session.peer, now);
            session.send_general(&Message::TakesTokens { book });
        }
        let now_ms = now.monotonic_ms;
        self.heard.at_ms.store(now_ms, SeqCst);
        if !self.heard.is_noted.swap(true, SeqCst) {
            let event = Event::Heard(self.heard.clone());
            if !self.waking.note([Note { phone: session.peer, at_ms: now_ms, event }]) {
                self.heard.is_noted.store(false, SeqCst);
            }
        }
    }

    /// Takes the token of `phone`, which must be the key that the link has proved. The note outlasts the link, so it has
    /// a share of its own. With no room for that, the phone gets no answer, and says it again in its next wake.
    pub fn register(
        &mut self,
        (phone, inbox): (PeerKey, &Arc<Inbox>),
        new: Registration,
        budget: &Arc<Budget>,
        at_ms: u64,
    ) {
        if budget.admits(REGISTRATION_BYTES_MAX, Claim::Large) {
            let event = Event::Register(Box::new(Registering {
                new,
                order: self.order,
                inbox: Arc::downgrade(inbox),
                _share: Some(budget.share(REGISTRATION_BYTES_MAX)),
            }));
            self.order = self.order.saturating_add(1);
            self.waking.note([Note { phone, at_ms, event }]);
        }
    }
}

#[cfg(any(test, feature = "fuzzing"))]
impl Event {
    /// A registration whose link has ended.
    fn registering(serial: Serial, token: Option<PushToken>, order: u64) -> Self {
        let new = Registration { serial, token };
        Self::Register(Box::new(Registering { new, order, inbox: Weak::new(), _share: None }))
    }
}

impl PushWays {
    fn list(&self) -> u32 {
        self.list.as_ref().map_or(0, |list| list())
    }

    fn check(&self, token: &PushToken) -> Result<(), PushRefusal> {
        self.by_token.as_ref().ok_or(PushRefusal::NoProvider)?(token)
    }
}
