//! Pushes in a cell. docs/protocol/cells.md has the rules.
//!
//! Each twin keeps a copy of each record of its cell, and any of them may look at a phone as a lone relay does. But a look
//! has its effects only once a twin holds the same copy: then the push leaves, and the notes count as stored. Otherwise
//! the copies join, and the look is made again once the twins have fallen [quiet](Turn::quiet_ms).
//!
//! | File | Job |
//! | --- | --- |
//! | `looks.rs` | This relay's looks, and what each waits for |
//! | `replies.rs` | Its part in the others' looks |
//! | `copy.rs`, `shelf.rs` | Joining two copies of a record, and keeping them on the disk |
//! | `claims.rs`, `sight.rs` | The budget of silent pushes, which rests on no disk |
//! | `clock.rs` | The time by which records are dated |
//! | `wire.rs` | What crosses |

mod claims;
mod clock;
mod copy;
#[cfg(any(test, feature = "fuzzing"))]
pub(crate) mod fuzzing;
mod looks;
#[cfg(test)]
mod model;
mod replies;
mod shelf;
mod sight;
mod wire;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use self::claims::Claims;
use self::clock::Clock;
use self::copy::Print;
use self::looks::Pending;
use self::shelf::Shelf;
use self::sight::Sight;
use self::wire::Letter;
use super::budget::Pace;
use super::plan::Plan;
use super::{PUSH_REQUEST_MS, PUSH_WAIT_MS, PhonePush, Turns};
use crate::ids::encode;
use crate::layout::{Layout, Partition, Post};
use crate::relay::forwarding::Couriers;
use crate::relay::stake::Tick;
use crate::relay::{CELL_WAIT_MS, Cell, Forwarder, Mailboxes, lock};
use crate::timers::Timers;
use crate::{PeerKey, Result, Time};

/// What one relay of a cell has in memory besides its [`Plan`].
pub(super) struct Shared {
    couriers: Couriers,
    clock: Clock,
    claims: Claims,
    sight: Sight,
    /// The layout and the restart of which it has taken account, and the partitions that it then served.
    layout: Arc<Layout>,
    restarted_at: Tick,
    served: Vec<bool>,
    /// Whether its cell has no partition under that layout, and so has records only to hand them over.
    is_emptied: bool,
    /// When a twin may take claims in a partition again, as far as it has said.
    twins_blind_ms: BTreeMap<(PeerKey, Partition), u64>,
    pending: BTreeMap<PeerKey, Pending>,
    /// When each of those is given up.
    patience: Timers<PeerKey>,
    /// How many looks in a row have failed, for the phones whose last one has.
    failures: BTreeMap<PeerKey, u8>,
    /// The phones whose looks wait until it meets a relay.
    stalled: BTreeSet<PeerKey>,
    /// The records that have gone to another cell, each with the first relay there that has taken it.
    handed: BTreeMap<PeerKey, (Print, PeerKey)>,
    numbered: u64,
    tidy_ms: u64,
}

/// One call of [`Forwarder::plan_pushes`].
struct Turn<'a> {
    shared: &'a mut Shared,
    plan: &'a mut Plan,
    forwarder: &'a Forwarder,
    own: &'a Post,
    twins: Vec<PeerKey>,
    shelf: Shelf<'a>,
    /// They leave once the shelf is synced.
    letters: Vec<(PeerKey, Vec<u8>)>,
    pushes: Vec<PhonePush>,
    now: Time,
}

impl Shared {
    fn new(relay: &Mailboxes, (layout, own): (Arc<Layout>, &Post), plan: &Plan, now: Time) -> Self {
        let (couriers, clock, claims, twins_blind_ms, pending, patience, failures, stalled, handed) =
            Default::default();
        let (restarted_at, is_first) = relay.start_of_memory(now);
        let (served, mut sight) = (relay.served_partitions(), Sight::default());
        let until_ms = if is_first { 0 } else { now.monotonic_ms + claim_ms(&plan.pace) };
        Partition::all().for_each(|it| sight.lose(it, served[it.index()].then_some(until_ms)));
        Self {
            couriers,
            clock,
            claims,
            sight,
            served,
            is_emptied: is_emptied(&layout, own),
            layout,
            restarted_at,
            twins_blind_ms,
            pending,
            patience,
            failures,
            stalled,
            handed,
            numbered: (own.site.index() as u64) << 62 | u64::from(plan.id) << 30,
            tidy_ms: 0,
        }
    }

    /// When to plan again, given the plan's own time and its round's. Without the cell's clock it makes no look.
    pub fn next_ms(&self, planned_ms: Option<u64>, round_ms: u64) -> Option<u64> {
        let planned_ms =
            if self.clock.is_known() { planned_ms } else { self.is_emptied.then_some(round_ms) };
        planned_ms.into_iter().chain(self.patience.next()).min()
    }

    pub fn holds_want_for(&self, phone: PeerKey) -> bool {
        self.pending.get(&phone).is_some_and(Pending::has_want)
    }

    fn next_number(&mut self) -> u64 {
        self.numbered = self.numbered.wrapping_add(1);
        self.numbered
    }
}

fn is_emptied(layout: &Layout, own: &Post) -> bool {
    own.cell.is_some_and(|cell| !layout.busy_cells().contains(&cell))
}

/// For how long a new claim counts: until its push has left at the last moment, and a period has passed.
fn claim_ms(pace: &Pace) -> u64 {
    CELL_WAIT_MS + PUSH_WAIT_MS + PUSH_REQUEST_MS + settled_claim_ms(pace)
}

/// It has less slack than a record's turn, so a push that is due by its record finds the claim gone.
fn settled_claim_ms(pace: &Pace) -> u64 {
    pace.period_ms + pace.grace_ms / 2
}

impl Mailboxes {
    /// Whether it may have push records that have yet to reach their cell.
    pub(in crate::relay) fn may_have_foreign_records(&self) -> bool {
        let both = self.waking.get().zip(self.membership());
        both.is_some_and(|(waking, it)| waking.sorted_under.load(SeqCst) != it.layout.number())
    }

    pub(in crate::relay) fn plan_cell_pushes(
        &self,
        forwarder: &Forwarder,
        turns: Turns,
        now: Time,
    ) -> Result<Vec<PhonePush>> {
        let Some(waking) = self.waking.get() else { return Ok(Vec::new()) };
        let (now_ms, (layout, own)) = (now.monotonic_ms, forwarder.post());
        let marked = waking.take_marked(now_ms);
        let (mut plan, mut shared) = (lock(&waking.plan), lock(&waking.shared));
        let mut turn = Turn {
            shared: shared
                .get_or_insert_with(|| Shared::new(self, (layout.clone(), own), &plan, now)),
            plan: &mut plan,
            forwarder,
            own,
            twins: layout.twins_of(own).map(|twin| twin.key).collect(),
            shelf: Shelf::new(&self.depot),
            letters: Vec::new(),
            pushes: Vec::new(),
            now,
        };
        turn.shared.clock.start(own.site, now);
        for note in std::mem::take(&mut *lock(&waking.notes)) {
            turn.hold(note);
        }
        turn.review(self, layout);
        turn.read_letters()?;
        if let Some(at_ms) = turn.shared.clock.now_ms(now_ms) {
            turn.plan.begin(Some(at_ms), !self.is_half_full(), now);
            turn.look_at_all(turns.or_all(), at_ms)?;
        } else if turn.shared.is_emptied {
            turn.compare_next(None)?;
        }
        let (number, pushes) = (turn.shared.layout.number(), turn.end()?);
        waking.sorted_under.store(if plan.round.is_done() { number } else { 0 }, SeqCst);
        waking.phones.store(plan.phones(), SeqCst);
        drop((plan, shared));
        self.unmark(waking, marked, now).map(|()| pushes)
    }
}

impl Turn<'_> {
    /// Takes account of lost memory, a new layout and new legs.
    fn review(&mut self, relay: &Mailboxes, layout: Arc<Layout>) {
        let (shared, now_ms) = (&mut *self.shared, self.now.monotonic_ms);
        let (restarted_at, served) = (relay.start_of_memory(self.now).0, relay.served_partitions());
        let has_restarted =
            std::mem::replace(&mut shared.restarted_at, restarted_at) != restarted_at;
        let is_lost =
            |it: &Partition| has_restarted || served[it.index()] != shared.served[it.index()];
        let (lost, until_ms) =
            (Vec::from_iter(Partition::all().filter(is_lost)), now_ms + claim_ms(&self.plan.pace));
        lost.iter().for_each(|it| shared.sight.lose(*it, served[it.index()].then_some(until_ms)));
        let is_news = !lost.is_empty() || layout.number() != shared.layout.number();
        if is_news {
            shared.is_emptied = is_emptied(&layout, self.own);
        }
        (shared.layout, shared.served) = (layout, served);

        if shared.tidy_ms <= now_ms {
            shared.tidy_ms = now_ms + self.plan.pace.turn_ms;
            shared.claims.forget_old(now_ms);
        }
        let mut met = shared.couriers.renew(self.forwarder, now_ms);
        if is_news {
            shared.handed.clear();
            met.extend(&self.twins);
            Vec::from_iter(shared.pending.keys().copied()).into_iter().for_each(|it| self.fail(it));
        }
        met.into_iter().for_each(|far| self.meet(far));
    }

    /// Whatever the two have said to each other may have been lost.
    fn meet(&mut self, far: PeerKey) {
        let now_ms = self.now.monotonic_ms;
        for phone in std::mem::take(&mut self.shared.stalled) {
            self.plan.look_again(phone, now_ms);
        }
        if self.twins.contains(&far) {
            self.send(far, &Letter::Hello(self.shared.clock.readings(now_ms)));
            self.recall(far);
            self.shared.twins_blind_ms.retain(|(twin, _), _| *twin != far);
            self.plan.round.hurry();
        } else if !self.plan.round.is_done() {
            // It may be waiting to hand records over to that relay.
            self.plan.round.hurry();
        }
    }

    fn recall(&mut self, twin: PeerKey) {
        let page = self.shared.next_number();
        if let Some(question) = self.shared.sight.ask(twin, page, self.now.monotonic_ms) {
            self.send(twin, &question);
        }
    }

    /// Whether the phone's record belongs in this cell.
    fn is_home(&self, phone: PeerKey) -> bool {
        Some(self.shared.layout.cell_of(&phone.0)) == self.own.cell
    }

    fn send(&mut self, far: PeerKey, letter: &Letter) {
        self.letters.push((far, encode(letter)));
    }

    fn send_twins(&mut self, letter: &Letter) {
        let letter = encode(letter);
        self.letters.extend(self.twins.iter().map(|twin| (*twin, letter.clone())));
    }

    fn end(mut self) -> Result<Vec<PhonePush>> {
        self.shelf.sync()?;
        let couriers = &mut self.shared.couriers;
        self.letters.iter().for_each(|(far, letter)| couriers.send(*far, letter));
        couriers.flush();
        self.pushes.sort_by_key(|push| push.reason);
        Ok(self.pushes)
    }
}

/// The cell that has the phone's record once the present move has ended.
fn next_cell(layout: &Layout, phone: PeerKey) -> Option<Cell> {
    let moving = layout.moving().filter(|it| it.has(Partition::of(&phone.0)));
    Some(moving.map_or(layout.cell_of(&phone.0), |it| it.to))
}
