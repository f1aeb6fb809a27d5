//! One journal on a relay: its replica, and the links that listen to it.

mod borrowing;
mod bypasses;
mod dropping;
mod had;
mod keeping;
mod salvaging;
mod slipping;
mod telling;
mod twinning;
mod words;

use std::sync::Arc;

use self::keeping::Effects;
pub(super) use self::salvaging::Closed;
#[cfg(test)]
pub(super) use self::salvaging::rebuild;
use self::slipping::InCell;
pub(super) use self::twinning::{Clearance, Fate, Share, is_sound};
use super::inbox::Prompt;
use super::objects::{Arrival, Refill};
use super::offers::Offers;
use super::refill::{Gaps, Term};
use super::slip::{Openings, Slip};
use super::stake::{Stake, Tick};
use super::twins::{Passed, Terms};
use super::{Blocking, Inbox, Mailboxes, Waking};
use super::{forgetting, members};
use crate::journal::{Compacted, Journal, News};
use crate::limits::RUN_BYTES_FULL;
use crate::rows::Rows;
use crate::sign_in::LOOK_UP_GENERATION;
use crate::sync::{
    Access, Arrivals, Intake, Push, Reader, Review, Session, answer, is_another_identity,
    is_source, named_phones, proposed_phones, seatings_of, unnamed_phones,
};
use crate::wire::{Ask, Chunks, Gap, Message, OpenGaps, Stamp, Witness};
use crate::{Counters, Head, JournalId, Pass, PeerKey, Result, Time};

/// How often a listener is asked to compare while nothing changes: to fetch, and to say that it has.
const QUESTIONS_MAX: u8 = 2;

#[derive(Default)]
pub(super) struct Mailbox {
    id: JournalId,
    replica: Option<Box<Replica>>,
    listeners: Vec<Listener>,
    /// Whether the cache has it in its line of loaded ones.
    is_in_line: bool,
    /// A good pass that a phone has shown, ahead of its genesis.
    pass: Option<Box<Pass>>,
    /// A phone has said, ahead of its genesis, that the journal is not new.
    is_old: bool,
    /// The stake of its last change that phones can see.
    changed: Option<Arc<Stake>>,
    effects: Effects,
    /// While it takes an offer that it may borrow.
    terms: Option<Box<Terms>>,
    refill: Refill,
    twinning: twinning::Twinning,
}

pub(super) struct Replica {
    pub journal: Journal,
    pub rows: Rows,
    offers: Offers,
    memory_bytes: usize,
    /// Its size when it was last saved, if it has changed since.
    saved_bytes: Option<u64>,
    uses: u32,
}

struct Listener {
    inbox: Arc<Inbox>,
    reader: Reader,
    clearance: Clearance,
    is_live: bool,
    /// Whether it has been asked to compare, and has yet to.
    is_asked: bool,
    /// How many facts it and the mailbox held when it was last asked, and how often it was since.
    asked_at: (u64, u64),
    questions: u8,
    /// How much of the disk was in use when it was last told `full`.
    refused_at_bytes: Option<u64>,
    /// It lacks something that no push would bring. None may overtake that, so it gets none until it has asked.
    must_ask: bool,
    /// The period of [`WORD_EVERY_S`](crate::limits::WORD_EVERY_S) in which it was last asked for its word.
    word_period: Option<u64>,
    /// The term in which it was last answered.
    answered: Option<Term>,
    /// In a cell: the openings of gaps as of which it was last answered.
    openings: Option<Openings>,
    /// The epoch to which it has given commits that had no room.
    checked: Option<Box<crate::roster::Epoch>>,
}

/// The link that a mailbox is serving.
pub(super) struct Caller<'a> {
    pub relay: &'a Mailboxes,
    pub now: Time,
    pub inbox: &'a Arc<Inbox>,
    pub session: &'a mut Session,
    pub counters: &'a mut Counters,
    /// Whether the phone may go on to give a backlog.
    pub takes_backlog: bool,
    /// In a cell: the link's last question about this journal.
    pub passed: Option<Passed>,
    pub opened_at: Tick,
    /// That of its first answer, which the goods behind the question may withdraw.
    pub answered_under: Option<Clearance>,
}

/// A journal as it was before it took some goods.
struct Before {
    chain: u64,
    had_ended: bool,
    /// The phones that its guardian changes would have seated.
    proposed: Vec<PeerKey>,
}

impl Before {
    fn of(journal: &Journal, rows: &mut Rows) -> Result<Self> {
        let (chain, had_ended) = (journal.root.chain, journal.epoch.has_ended());
        Ok(Self { chain, had_ended, proposed: proposed_phones(journal, rows)? })
    }
}

/// Whether it needs no handling by a relay, though a phone may say it.
fn is_ignored(message: &Message) -> bool {
    matches!(
        message,
        Message::Vouch(_)
            | Message::Full { is_final: false }
            | Message::NeedsUpgrade(_)
            | Message::Identity(_)
    )
}

/// Whether it is taken or refused together with its neighbours, in one piece of work.
fn is_for_intake(message: &Message) -> bool {
    use Message::{Alone, Ask, Bypass, Filled, Full, Had, Named, Outdated, Pass, Trace, Warning};
    !matches!(
        message,
        Ask(_) | Outdated(_) | Had(_) | Filled(_) | Warning(_) | Pass(_) | Trace(_) | Full { .. }
    ) && !matches!(message, Named(_) | Bypass(_) | Alone)
}

impl Caller<'_> {
    fn gaps(&self, id: JournalId, rows: &mut Rows) -> Result<Gaps> {
        Gaps::load(rows, self.relay, id, self.now)
    }

    fn send_full(&mut self, id: JournalId, is_final: bool) {
        self.counters.full_sent += 1;
        if self.relay.disk_room_bytes() == 0 {
            self.session.send(id, &Message::DiskFull);
        }
        self.session.send(id, &Message::Full { is_final });
    }
}

impl Mailbox {
    pub fn new(id: JournalId) -> Self {
        Self { id, ..Self::default() }
    }

    pub fn has_listeners(&self) -> bool {
        !self.listeners.is_empty()
    }

    pub fn is_readable_by(&self, inbox: &Arc<Inbox>) -> bool {
        let listener = self.listeners.iter().find(|it| Arc::ptr_eq(&it.inbox, inbox));
        listener.is_some_and(|it| it.reader.access > Access::None)
    }

    /// Takes the messages of one frame.
    pub fn handle(&mut self, caller: &mut Caller, mut messages: Vec<Message>) -> Result<()> {
        self.with(caller.relay, |mailbox, replica| {
            mailbox.effects.shows = true;
            let ours = replica.journal.identity();
            if messages.iter().any(|it| is_another_identity(ours, it.identity())) {
                messages.retain(|it| !it.is_goods());
                // The phone then asks, and hears why.
                caller.session.send(mailbox.id, &Message::Missed);
            }
            // Saves that come ahead of a question could make up the version that it brings.
            if let [_, .., Message::Ask(ask)] = &messages[..]
                && replica.journal.root.chain > 0
                && caller.relay.twins.is_none()
            {
                mailbox.check_gaps((&replica.journal, &mut replica.rows), caller, ask.seen)?;
            }
            let mut messages = messages.into_iter().filter(|it| !is_ignored(it)).peekable();
            let mut named = Vec::new();
            while let Some(message) = messages.next() {
                match message {
                    Message::Ask(_) if caller.session.is_swamped() => {
                        caller.session.send_busy(mailbox.id, caller.counters)
                    }
                    Message::Ask(ask) => {
                        mailbox.answer(replica, caller, (*ask, &std::mem::take(&mut named)))?
                    }
                    Message::Named(heads) => named = heads,
                    first @ Message::Bypass(_) => {
                        let is_bypass = |it: &Message| matches!(it, Message::Bypass(_));
                        let rest = std::iter::from_fn(|| messages.next_if(is_bypass));
                        mailbox.on_bypasses(replica, caller, [first].into_iter().chain(rest))?
                    }
                    Message::Outdated(heads) => mailbox.on_outdated(replica, caller, &heads)?,
                    Message::Trace(heads) => mailbox.on_trace(replica, caller, &heads)?,
                    Message::Had(had) => mailbox.on_had(replica, caller, had)?,
                    Message::Alone => mailbox.on_alone(replica, caller)?,
                    // An old relay may take further saves, of which no guardian can speak yet.
                    Message::Filled(_) if caller.relay.awaits_imports() => {}
                    Message::Filled(witness) => {
                        mailbox.count_filler(&replica.journal, caller, witness);
                        mailbox.on_filled(replica, caller, witness)?
                    }
                    Message::Warning(it) => caller.session.send(mailbox.id, &Message::Warned(it)),
                    Message::Pass(pass) => {
                        if mailbox
                            .lacks_pass((&replica.journal, &mut replica.rows), caller.relay)?
                        {
                            mailbox.pass =
                                caller.relay.passes.accepts(&pass, mailbox.id).then(|| pass.into());
                        }
                    }
                    Message::Full { is_final: true } => {
                        for mut transfer in caller.session.stop_transfers(mailbox.id) {
                            transfer.write_end(&replica.journal, caller.session.writer(mailbox.id));
                        }
                    }
                    first => {
                        let rest = std::iter::from_fn(|| messages.next_if(is_for_intake));
                        mailbox.take(replica, caller, [first].into_iter().chain(rest))?;
                    }
                }
            }
            Ok(())
        })
    }

    /// Writes the next page of the backlog of `caller`, unless it has since lost its access.
    pub fn send_page(&mut self, caller: &mut Caller, blocking: Blocking) -> Result<bool> {
        self.with(caller.relay, |mailbox, Replica { journal, rows, .. }| {
            mailbox.effects.shows = true;
            let lacks_cover = caller.relay.twins.is_some() && mailbox.lacks_cover();
            if lacks_cover || mailbox.stake().is_some() || caller.session.has_aside(mailbox.id) {
                caller.session.set_aside();
            }
            let access = mailbox.listener(journal, rows, caller)?.reader.access;
            caller.write_page((journal, rows), access, blocking)
        })
    }

    pub fn drop_ended_links(&mut self) {
        self.listeners.retain(|listener| !listener.inbox.has_ended());
        self.listeners.shrink_to_fit();
    }

    /// Asks the members that listen what they hold, if they last said that they lack something. They
    /// would not say so by themselves after a push or a fetch.
    pub fn ask_listeners(&mut self, journal: &Journal) {
        let members = self.listeners.iter_mut().filter(|it| it.reader.access == Access::Full);
        for listener in members.filter(|it| !it.is_asked) {
            let counts =
                (members::facts_held_by(journal, listener.reader.peer), journal.fact_count());
            // An exact question can show less than a marked one, which is no progress.
            if counts.0 > listener.asked_at.0 || counts.1 != listener.asked_at.1 {
                (listener.asked_at, listener.questions) = (counts, 0);
            }
            if counts.0 < counts.1 && listener.questions < QUESTIONS_MAX {
                (listener.is_asked, listener.questions) = (true, listener.questions + 1);
                listener.inbox.prompt(self.id, Prompt::Compare);
            }
        }
    }

    /// Has the listeners that were told `full` try again, if room has come back since.
    pub fn call_refused(&mut self, relay: &Mailboxes) {
        let used_bytes = relay.used_bytes().saturating_add(relay.limits.total_bytes_max / 64);
        for listener in &mut self.listeners {
            if listener.refused_at_bytes.take_if(|bytes| used_bytes < *bytes).is_some() {
                listener.inbox.prompt(self.id, Prompt::Give);
            }
        }
    }

    /// Has the pushes planned that a relay's crash has lost.
    pub fn note_unplanned(
        &mut self,
        replica: (&Journal, &mut Rows),
        relay: &Mailboxes,
        now: Time,
    ) -> Result<()> {
        if let Some(waking) = relay.waking.get()
            && let Some(needs) = waking.note_unplanned(replica, now)?
        {
            self.effects.posts.push(needs);
        }
        Ok(())
    }

    fn on_alone(
        &mut self,
        Replica { journal, rows, .. }: &mut Replica,
        caller: &Caller,
    ) -> Result<()> {
        if let Some(waking) = caller.relay.waking.get()
            && self.listener(journal, rows, caller)?.reader.access == Access::Full
        {
            self.effects.posts.extend(waking.note_alone(journal, caller.now));
        }
        Ok(())
    }

    /// Has every listener ask again.
    pub fn have_all_compare(&self) {
        self.listeners.iter().for_each(|it| it.inbox.prompt(self.id, Prompt::Compare));
    }

    fn have_others_compare(&self, caller: &Caller) {
        let others = self.listeners.iter().filter(|it| !Arc::ptr_eq(&it.inbox, caller.inbox));
        others.for_each(|it| it.inbox.prompt(self.id, Prompt::Compare));
    }

    /// Has every listener try again to give what it holds.
    pub fn call_all(&self) {
        self.listeners.iter().for_each(|it| it.inbox.prompt(self.id, Prompt::Give));
    }

    fn answer(
        &mut self,
        replica: &mut Replica,
        caller: &mut Caller,
        (ask, named): (Ask, &[Head]),
    ) -> Result<()> {
        let (Replica { journal, rows, offers, .. }, relay, now) =
            (replica, caller.relay, caller.now);
        let is_banned = self.is_banned((journal, rows), relay, now)?;
        let listener = self.listener(journal, rows, caller)?;
        (listener.is_live, listener.is_asked, listener.must_ask) = (ask.is_live, false, false);
        listener.reader.claim(journal, rows, ask.claim.as_ref())?;
        let access = listener.reader.access;
        caller.answered_under.get_or_insert_with(|| listener.clearance.clone());
        caller.inbox.forget_change(self.id);
        caller.session.parked.retain(|(id, _)| *id != self.id);
        if is_banned || self.lacks_pass((journal, rows), relay)? {
            caller.counters.unadmitted_sent += 1;
            if let Some(former) = relay.passes.former_mailboxes(self.id).filter(|_| !is_banned) {
                caller.session.send(self.id, &Message::Former(former));
            }
            caller.session.send(self.id, &Message::Unadmitted { is_banned });
            return Ok(());
        }
        if ask.wants_pass && access == Access::Full {
            for pass in relay.passes.of_mailbox(rows, self.id)? {
                caller.session.send(self.id, &Message::Pass(pass));
            }
        }
        if let Some(waking) = relay.waking.get().filter(|_| access == Access::Full) {
            waking.note_member(relay, (caller.session.peer, caller.inbox), now);
            Waking::keep_turns((journal, rows), caller.session.peer, ask.turns)?;
            self.note_unplanned((journal, rows), relay, now)?;
        }
        self.check_missed((journal, rows), caller, &[])?;
        if access == Access::Full
            && relay.serve_member(journal, rows, caller.session.peer, &ask, now)?
        {
            self.tell_all(now);
        }
        if relay.is_cramped() {
            self.ask_listeners(journal);
        }
        self.call_refused(relay);
        // Or a member that lacks them would take itself for level with a mailbox that is empty.
        if access == Access::Full
            && let heads = forgetting::still_forgotten(journal, rows)?
            && !heads.is_empty()
        {
            caller.session.send(self.id, &Message::Forgotten(heads));
        }
        // Also to a phone that it denies, since it may have missed the commit that seats that one.
        self.show_gaps((journal, rows), caller, ask.seen)?;
        if access > Access::None {
            self.ask_for_words((journal, rows), caller)?;
            let term = Term::of(rows, relay.run(now))?;
            self.listener(journal, rows, caller)?.answered = Some(term);
            if ask.claim.as_ref().is_some_and(|it| it.generation == LOOK_UP_GENERATION) {
                self.tell_look_up((journal, rows), caller)?;
            }
        }
        // A mailbox that takes no more statements may be out of date, so its readers must go round it.
        if journal.root.chain > 0 && !relay.quota().has_room_for_commit(journal, rows) {
            caller.send_full(self.id, false);
        }
        self.mark_if_awaited(journal, caller);
        let is_overfilled = journal.fill(&relay.limits).is_overfilled();
        let mut wanted = journal.wanted_bypasses(rows)?;
        answer(
            (journal, rows),
            (&ask, named, access),
            (Chunks::All, caller.takes_backlog, is_overfilled),
            caller.session,
            caller.counters,
        )?;
        if access == Access::Full {
            if !named.is_empty() {
                wanted = self.spread_wants((journal, rows), caller, &wanted)?;
            }
            self.ask_for_bypasses(journal, caller, wanted);
            self.refill.ask((journal, rows), caller, &ask)?;
        }
        offers.note(journal, caller.session.peer, ask.detail.filter(|_| access == Access::Full));
        Ok(())
    }

    /// Tells the caller how far its word counts, given the stamp that the caller has `seen` before.
    fn show_gaps(
        &mut self,
        (journal, rows): (&Journal, &mut Rows),
        caller: &mut Caller,
        seen: Option<Stamp>,
    ) -> Result<()> {
        if !caller.relay.is_alone() {
            caller.session.send(self.id, &Message::Service);
        }
        if journal.root.chain == 0 {
            return Ok(());
        }
        if let Some(cell) = InCell::of(caller.relay, caller.now) {
            return self.show_slip((journal, rows), (cell, caller), seen);
        }
        let (gaps, is_member) = self.check_gaps((journal, rows), caller, seen)?;
        if is_member && seen != Some(gaps.stamp()) {
            let phone = caller.session.peer;
            caller.relay.note((self.id, rows), caller.now, |rows| gaps.note_given(rows, phone))?;
            if seen.is_some_and(|it| it.generation != gaps.stamp().generation && gaps.claims(it)) {
                caller.session.send(self.id, &Message::Unbroken(gaps.stamp()));
            }
            caller.session.send(self.id, &Message::Stamp(gaps.stamp()));
        }
        self.send_gaps(caller, gaps.to_tell());
        Ok(())
    }

    fn send_gaps(&mut self, caller: &mut Caller, gaps: OpenGaps) {
        let gaps = caller.relay.under_key(caller.session.old_key, gaps);
        let gaps = caller.with_doubt(self.id, gaps);
        if gaps != Default::default() {
            caller.session.send(self.id, &Message::Refilling(gaps));
        }
    }

    /// Its gaps, and whether the caller is a member. Only a member's stamp can open one.
    fn check_gaps(
        &mut self,
        (journal, rows): (&Journal, &mut Rows),
        caller: &Caller,
        seen: Option<Stamp>,
    ) -> Result<(Gaps, bool)> {
        let mut gaps = caller.gaps(self.id, rows)?;
        let is_member = self.listener(journal, rows, caller)?.reader.access == Access::Full;
        let is_news = is_member
            && gaps.note_asker((journal, rows), (caller.session.peer, seen), caller.now)?;
        if is_news {
            self.tell_of(gaps.to_tell());
            self.await_commit();
        }
        Ok((gaps, is_member))
    }

    fn on_trace(
        &mut self,
        Replica { journal, rows, .. }: &mut Replica,
        caller: &mut Caller,
        heads: &[Head],
    ) -> Result<()> {
        let is_member = self.listener(journal, rows, caller)?.reader.access == Access::Full;
        if is_member && !caller.session.is_crowded() {
            for step in journal.trail(rows, heads)? {
                caller.session.send(self.id, &Message::Step(step));
            }
        }
        Ok(())
    }

    fn on_outdated(
        &mut self,
        Replica { journal, rows, .. }: &mut Replica,
        caller: &mut Caller,
        heads: &[Head],
    ) -> Result<()> {
        // With no pass the genesis that follows is refused, and a founder may bring it again as new.
        if journal.root.chain == 0 {
            self.is_old = !self.lacks_pass((journal, rows), caller.relay)?;
        }
        if self.listener(journal, rows, caller)?.reader.access == Access::Full {
            if self.check_missed((journal, rows), caller, heads)?
                && is_source(journal, caller.session.peer)
            {
                forgetting::note_settled(rows, heads)?;
            }
            self.await_commit();
        }
        Ok(())
    }

    /// Opens a gap if it [has missed](forgetting::has_missed) anything, and says so.
    fn check_missed(
        &mut self,
        (journal, rows): (&Journal, &mut Rows),
        caller: &Caller,
        heads: &[Head],
    ) -> Result<bool> {
        let has_missed = forgetting::has_missed(journal, rows, heads)?;
        if has_missed && let Some(cell) = InCell::of(caller.relay, caller.now) {
            self.note_missing(rows, (cell, caller), Gap::Missed)?;
        } else if has_missed {
            let mut gaps = caller.gaps(self.id, rows)?;
            gaps.begin(rows, Gap::Missed, caller.now)?;
            self.tell_of(gaps.to_tell());
            self.await_commit();
        }
        Ok(has_missed)
    }

    fn tell_of(&mut self, gaps: OpenGaps) {
        let id = self.id;
        for Listener { inbox, .. } in &self.listeners {
            self.effects.post(inbox, true, move |it, _| it.note_refill(id, gaps));
        }
    }

    fn on_filled(
        &mut self,
        Replica { journal, rows, .. }: &mut Replica,
        caller: &mut Caller,
        witness: Witness,
    ) -> Result<()> {
        if self.listener(journal, rows, caller)?.reader.access < Access::Full {
            return Ok(());
        }
        if let Some(cell) = InCell::of(caller.relay, caller.now) {
            return self.note_filled_in_cell((journal, rows), (cell, caller), witness);
        }
        let mut gaps = caller.gaps(self.id, rows)?;
        // A link can outlast a restore, and what the phone was level with is then gone.
        let term = Term::of(rows, caller.relay.run(caller.now))?;
        if self.listener(journal, rows, caller)?.answered != Some(term) {
            caller.inbox.prompt(self.id, Prompt::Compare);
            return Ok(());
        }
        let before = gaps.to_tell();
        gaps.note_filled((journal, rows), caller.session.peer, witness)?;
        if gaps.to_tell() != before || before.worst.is_none() {
            self.tell_of(gaps.to_tell());
        }
        // From now on, only a new generation tells a guardian of the break in its wait.
        if before.worst.is_some()
            && gaps.to_tell().worst.is_none()
            && journal.has_waiting_request(rows)?
        {
            Gaps::count_version(rows, caller.relay, caller.now)?;
            self.await_commit();
        }
        // A crash is downtime again, so what closes only that need not wait for the disk.
        if before.worst > Some(Gap::Downtime) {
            self.await_commit();
        }
        Ok(())
    }

    fn take(
        &mut self,
        Replica { journal, rows, offers, .. }: &mut Replica,
        caller: &mut Caller,
        goods: impl Iterator<Item = Message>,
    ) -> Result<()> {
        let (relay, now) = (caller.relay, caller.now);
        let is_banned = self.is_banned((journal, rows), relay, now)?;
        let access = self.listener(journal, rows, caller)?.reader.access;
        let waking = relay.waking.get().map(|waking| (waking, journal.root.settled.clone()));
        if is_banned || self.lacks_pass((journal, rows), relay)? {
            // The phone then asks, and hears why.
            goods.for_each(drop);
            caller.session.send(self.id, &Message::Missed);
            return Ok(());
        }
        let goods = Vec::from_iter(goods);
        if self.make_room_for_end((journal, rows), caller, &goods)? {
            caller.send_full(self.id, false);
            self.listener(journal, rows, caller)?.refused_at_bytes = Some(relay.used_bytes());
            return Ok(());
        }
        let before = Before::of(journal, rows)?;
        let chain = before.chain;
        let was_awaited = Refill::is_awaited(journal, rows)?;
        if access == Access::Full && self.refill.take((journal, rows), caller, &goods)? {
            self.await_commit();
        }
        let arrival = Arrival::of(journal, rows, &goods)?;
        let is_noted = arrival.as_ref().is_none_or(Arrival::is_noted);
        let Some(booking) = relay.book(self.id, &goods).filter(|_| is_noted) else {
            caller.session.send_busy(self.id, caller.counters);
            return Ok(());
        };
        let intake = Intake {
            journal,
            rows,
            quota: relay.quota(),
            peer: caller.session.peer,
            access,
            parked: &mut caller.session.parked,
            allocate: &mut || 1,
            phone: None,
        };
        let taken = intake.take(goods)?;
        taken.has_stored_facts.then(|| booking.keep());
        arrival.map_or(Ok(()), |arrival| arrival.end(relay, journal, rows))?;
        caller.counters.refused += taken.refused;
        if chain == 0 && journal.root.chain > 0 {
            self.found(rows, caller)?;
        }
        if let Some(cell) = InCell::of(relay, now)
            && (twinning::note_news_as_use(journal, rows, now)? || access == Access::Full)
        {
            self.note_use(rows, cell)?;
        }
        if taken.has_stored || taken.has_stored_facts {
            if relay.twins.is_none() {
                Gaps::count_version(rows, relay, now)?;
            }
            // Before it lets go of the facts that tell.
            self.check_missed((journal, rows), caller, &[])?;
            self.await_commit();
        }
        let mut may_have_room = false;
        let held_bytes = relay.depot.held_bytes();
        if taken.has_stored_facts && relay.is_half_full() && !offers.is_empty() {
            for listener in self.listeners.iter().filter(|it| it.reader.access == Access::Full) {
                offers.apply(journal, rows, listener.reader.peer)?;
            }
            relay.trim(journal, rows, now)?;
            may_have_room = relay.depot.held_bytes() < held_bytes;
        }
        // A small relay has no room for a run long before it is nearly full.
        let fits_run = relay.quota().total_room_bytes(rows) > RUN_BYTES_FULL as u64;
        if relay.is_cramped() || (taken.is_short_of_room && relay.is_half_full() && !fits_run) {
            relay.trim(journal, rows, now)?;
            self.ask_listeners(journal);
            may_have_room = relay.depot.held_bytes() < held_bytes;
            // The facts that wait for a refill must not be what keeps it out.
            may_have_room |= taken.is_short_of_room
                && !may_have_room
                && !relay.is_salvaging(self.id)
                && forgetting::drop_tail_for_room(journal, rows)?;
        }
        if taken.is_short_of_room && may_have_room || taken.is_full && relay.may_find_room(now) {
            caller.session.send_busy(self.id, caller.counters);
        } else if taken.is_short_of_room {
            caller.send_full(self.id, taken.is_full);
            self.listener(journal, rows, caller)?.refused_at_bytes = Some(relay.used_bytes());
        } else if taken.has_missed
            || taken.refused > 0
            || caller.session.parked.iter().any(|(id, _)| *id == self.id)
        {
            caller.session.send(self.id, &Message::Missed);
        }
        if let Some((waking, settled)) = waking {
            let needs = waking.note_news((journal, rows), &settled, caller.session.peer, now)?;
            self.effects.is_urgent |= needs.is_some();
            self.effects.posts.extend(needs);
        }
        self.follow_news((journal, rows), before, (relay, Some(caller)), now)?;
        if journal.root.chain > chain && chain > 0 {
            self.ask_for_words((journal, rows), caller)?;
        }
        if !was_awaited && Refill::is_awaited(journal, rows)? {
            self.have_all_compare();
        }
        if taken.has_stored_facts || journal.root.chain > chain {
            self.take_back_tail((journal, rows), relay, now)?;
        }
        Ok(())
    }

    /// Call it when a phone has given the genesis.
    fn found(&mut self, rows: &mut Rows, caller: &Caller) -> Result<()> {
        let (relay, now) = (caller.relay, caller.now);
        if let Some(cell) = InCell::of(relay, now) {
            return self.found_in_cell(rows, (cell, caller));
        }
        self.pass.iter().try_for_each(|pass| relay.passes.keep(rows, pass))?;
        let mut gaps = Gaps::found(rows, relay, self.id, now)?;
        if self.is_old {
            gaps.begin_anew(rows, now)?;
            self.tell_of(gaps.to_tell());
        }
        Ok(())
    }

    /// Does all that follows from goods that have come from `caller`, or else from a twin.
    fn follow_news(
        &mut self,
        (journal, rows): (&mut Journal, &mut Rows),
        before: Before,
        (relay, mut caller): (&Mailboxes, Option<&mut Caller>),
        now: Time,
    ) -> Result<()> {
        if journal.root.chain > before.chain && !relay.is_alone() {
            salvaging::take_back_commits(journal, rows)?;
        }
        Arrivals::note(journal, rows, now.wall_s)?;
        relay.time_news((journal, rows), now)?;
        let proposed = (journal.root.chain > before.chain).then_some(before.proposed);
        if proposed.is_some() {
            Journal::drop_bypasses(rows)?;
        }
        self.announce((journal, rows), (relay, caller.as_deref_mut()), proposed, now)?;
        match InCell::of(relay, now) {
            None => journal.compact(rows)?,
            Some(_) if journal.try_compact(rows)? == Compacted::All => {}
            // Were it dropped here alone, a twin would give the fact back.
            Some(cell) => {
                self.start_afresh((journal, rows), cell)?;
                caller.into_iter().for_each(|it| it.session.send_busy(self.id, it.counters));
            }
        }
        if journal.epoch.has_ended() && !before.had_ended {
            forgetting::drop_tail(journal, rows)?;
            journal.commit_step(rows)?;
            relay.depot.purge()?;
        }
        Ok(())
    }

    /// Passes on what the journal has newly stored, to all but `caller`. If that ended an epoch,
    /// `proposed` are the phones that its guardian changes would have seated.
    fn announce(
        &mut self,
        (journal, rows): (&mut Journal, &mut Rows),
        (relay, mut caller): (&Mailboxes, Option<&mut Caller>),
        mut proposed: Option<Vec<PeerKey>>,
        now: Time,
    ) -> Result<()> {
        let news = std::mem::take(&mut journal.news);
        if news.is_empty() {
            return Ok(());
        }
        for news in &news {
            caller.iter_mut().for_each(|caller| caller.counters.count(news));
            let named = named_phones(journal, rows, news)?;
            proposed.iter_mut().for_each(|proposed| proposed.extend(&named));
            relay.seat((self.id, rows), named, true)?;
            let unnamed = unnamed_phones(journal, rows, news)?;
            relay.seat((self.id, rows), unnamed, false)?;
        }
        for phone in proposed.into_iter().flatten() {
            if seatings_of(journal, rows, phone)?.is_none() {
                relay.seat((self.id, rows), [phone], false)?;
            }
        }
        let may_change_access = news.iter().any(News::may_change_access);
        let (caller, is_in_cell) = (caller.as_deref(), relay.twins.is_some());
        let is_offered = is_in_cell && caller.is_some();
        let is_for_phones = news.iter().any(|news| !matches!(news, News::Word(_)));
        let has_other_listeners =
            is_for_phones && self.listeners.len() > usize::from(caller.is_some());
        if !has_other_listeners && !may_change_access && !is_offered {
            return Ok(());
        }
        // A closing may have made a commit, which its sender does not have.
        let has_committed = news.iter().any(|news| matches!(news, News::Epoch { .. }));
        // What waits for a round may have that statement, which now no disk will ever sync.
        let has_voided = is_in_cell && news.iter().any(|news| matches!(news, News::Voided));
        for Listener { inbox, reader, clearance, must_ask, .. } in &mut self.listeners {
            let Review { has_risen, has_fallen, has_new_removal } =
                if may_change_access { reader.review(journal, rows)? } else { Review::default() };
            let is_caller = caller.is_some_and(|caller| Arc::ptr_eq(inbox, caller.inbox));
            // What waits may have a save that is later than the proposal, and must not travel ahead of it (R11).
            let is_overtaken = is_in_cell && has_new_removal && !is_caller && clearance.is_in_use();
            *must_ask |= has_risen || has_voided || is_overtaken || (has_committed && is_caller);
            if has_voided || is_overtaken || (is_in_cell && has_fallen) {
                clearance.withdraw();
            }
        }
        let push = Push::new(journal, rows, news)?;
        if is_offered {
            self.twinning.offer(&push, journal);
        }
        if is_for_phones {
            self.pass_on(journal, push, caller, now);
        }
        Ok(())
    }

    /// Whether it has yet to be founded, and may not be.
    fn lacks_pass(
        &self,
        (journal, rows): (&Journal, &mut Rows),
        relay: &Mailboxes,
    ) -> Result<bool> {
        Ok(journal.root.chain == 0
            && self.pass.is_none()
            && relay.passes.is_needed_by(self.id)
            && !Slip::load(rows)?.pass.is_some_and(|it| relay.passes.accepts(&it, self.id)))
    }

    fn listener(
        &mut self,
        journal: &Journal,
        rows: &mut Rows,
        caller: &Caller,
    ) -> Result<&mut Listener> {
        let known = self.listeners.iter().position(|it| Arc::ptr_eq(&it.inbox, caller.inbox));
        if known.is_none() {
            let reader = Reader::new(journal, rows, caller.session.peer)?;
            // Most mailboxes have one listener, and a vector would make room for four.
            self.listeners.reserve_exact(1);
            self.listeners.push(Listener {
                inbox: caller.inbox.clone(),
                reader,
                clearance: Clearance::default(),
                is_live: false,
                is_asked: false,
                asked_at: (0, 0),
                questions: 0,
                refused_at_bytes: None,
                must_ask: false,
                word_period: None,
                answered: None,
                openings: None,
                checked: None,
            });
        }
        let last = self.listeners.len() - 1;
        Ok(&mut self.listeners[known.unwrap_or(last)])
    }
}
