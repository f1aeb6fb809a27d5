//! This relay's looks, each of which waits for another relay's word.

use std::sync::Arc;

use super::super::plan::{Found, Look, Occasion};
use super::super::record::{Change, Kind};
use super::super::{Event, Heard, Note, PushFate, Turns};
use super::claims::{Claim, ClaimId, shows_nothing_new};
use super::copy::{Copy, Print};
use super::wire::{Letter, Tiding};
use super::{Turn, claim_ms, settled_claim_ms};
use crate::layout::Partition;
use crate::relay::CELL_WAIT_MS;
use crate::{PeerKey, Result};

/// The relay of each later site needs this much more quiet, so that two do not meet again.
const SITE_STEP_MS: u64 = 150;
/// Each further look that fails doubles that step, until it is as long as a letter may take.
const DOUBLINGS_MAX: u8 = 3;

pub(super) struct Pending {
    look: Look,
    /// What it still needs, in any order.
    awaits: Vec<Awaited>,
}

#[derive(PartialEq)]
enum Awaited {
    /// A twin holds just this copy.
    Copy(Print),
    /// A twin holds the look's claim, and none but these. So many twins have yet to reply.
    Claim { counted: Vec<ClaimId>, replies: usize },
    /// The phone's own cell has stored the notes.
    Noted(u64),
}

impl Pending {
    pub fn has_want(&self) -> bool {
        self.look.notes.iter().any(Note::is_wanted)
    }
}

impl Turn<'_> {
    /// The twins hear at once what has become of a claim.
    pub(super) fn hold(&mut self, note: Note) {
        if let Event::Change(Change::Fate(push, fate)) = &note.event {
            let has_left = *fate >= PushFate::Unknown;
            let lasts_ms = if has_left { settled_claim_ms(&self.plan.pace) } else { 0 };
            push.claim.inspect(|&id| self.settle(note.phone, Claim { id, lasts_ms }));
        }
        let (phone, is_member) = (note.phone, matches!(note.event, Event::Member));
        self.plan.hold(note);
        // The phone's token may be waiting for this at its own cell.
        if is_member && !self.is_home(phone) {
            self.plan.look_again(phone, self.now.monotonic_ms);
        }
    }

    /// `cell_ms` is the time by the cell's clock.
    pub(super) fn look_at_all(&mut self, turns: Turns, cell_ms: u64) -> Result<()> {
        let now_ms = self.now.monotonic_ms;
        self.give_up_late_looks();
        let listed = self.compare_next(Some(cell_ms))?;
        let has_twin = self.twins.iter().any(|twin| self.shared.couriers.reaches(*twin));
        for (phone, occasion) in self.plan.due_phones(listed, now_ms) {
            match self.is_home(phone) {
                _ if self.shared.pending.contains_key(&phone) => {}
                true if has_twin => self.look(phone, occasion, turns, cell_ms)?,
                true => _ = self.shared.stalled.insert(phone),
                false => self.pass_notes_on(phone),
            }
        }
        Ok(())
    }

    pub(super) fn give_up_late_looks(&mut self) {
        while let Some(phone) = self.shared.patience.pop(self.now.monotonic_ms) {
            self.fail(phone);
        }
    }

    /// Compares the records that the round has come to, and returns their phones. None expires without the cell's clock.
    pub(super) fn compare_next(&mut self, cell_ms: Option<u64>) -> Result<Vec<PeerKey>> {
        let listed =
            self.plan.round.take(self.shelf.store(), &self.plan.pace, self.now.monotonic_ms)?;
        listed.iter().try_for_each(|phone| self.compare(*phone, cell_ms)).map(|()| listed)
    }

    /// Has the twins check their copies of a record. One that belongs in another cell is sent there.
    fn compare(&mut self, phone: PeerKey, cell_ms: Option<u64>) -> Result<()> {
        let own = self.shelf.copy(phone)?;
        *own = cell_ms.into_iter().fold(std::mem::take(own), Copy::unless_expired);
        let (copy, layout) = (Box::new(own.clone()), self.shared.layout.clone());
        if *copy == Copy::default() {
            return Ok(());
        }
        if self.is_home(phone) {
            self.send_twins(&Letter::Has { phone, print: copy.print() });
        } else if !self.keeps(phone) {
            self.plan.round.repeat_soon();
        }
        let letter = Letter::Copy { phone, replaces: Vec::new(), copy };
        let cell = super::next_cell(&layout, phone).filter(|cell| Some(*cell) != self.own.cell);
        let keepers = layout.relays().iter().filter(|it| it.cell.is_some() && it.cell == cell);
        keepers.for_each(|keeper| self.send(keeper.key, &letter));
        Ok(())
    }

    fn look(
        &mut self,
        phone: PeerKey,
        occasion: Occasion,
        turns: Turns,
        cell_ms: u64,
    ) -> Result<()> {
        let (from, wait_ms) = (self.shelf.copy(phone)?.clone(), self.silent_wait_ms(phone));
        let found = Found {
            record: from.record.clone(),
            token_order: from.token_order,
            barred_ms: if wait_ms == 0 { 0 } else { cell_ms + wait_ms },
            standby_ms: Some(self.plan.pace.grace_ms * (1 + self.own.site.index() as u64)),
            vouching_ms: self.plan.pace.settle_ms,
        };
        let (mut look, record) =
            self.plan.look(phone, found, occasion, turns, self.now.monotonic_ms);
        let to = from.written(record, look.token_order, look.heard_ms, cell_ms);
        let print = to.print();
        if to != from {
            *self.shelf.copy(phone)? = to.clone();
            self.send_twins(&Letter::Copy { phone, replaces: vec![from.print()], copy: to.into() });
        } else if look.notes.iter().any(Note::must_last) {
            // The copy may be an old one, or an earlier look's that no twin has.
            self.send_twins(&Letter::Has { phone, print });
        } else {
            self.finish(look);
            return Ok(());
        }
        let mut awaits = vec![Awaited::Copy(print)];
        if let Some(push) = look.push.as_mut().filter(|it| it.sent.kind == Kind::Silent) {
            let (id, now_ms) = (self.shared.next_number(), self.now.monotonic_ms);
            let claim = Claim { id, lasts_ms: claim_ms(&self.plan.pace) };
            self.shared.claims.learn(phone, &[claim], now_ms);
            let counted = self.shared.claims.of(phone, now_ms).iter().map(|it| it.id).collect();
            let replies = self.twins.iter().filter(|it| self.shared.couriers.reaches(**it)).count();
            push.claim = Some(id);
            awaits.push(Awaited::Claim { counted, replies });
            self.send_twins(&Letter::Claim { phone, claim });
        }
        self.wait(Pending { look, awaits });
        Ok(())
    }

    /// Until this relay may claim a silent push. Blindness may end early, so for that it looks again soon.
    fn silent_wait_ms(&self, phone: PeerKey) -> u64 {
        let (shared, now_ms, pace) = (&self.shared, self.now.monotonic_ms, &self.plan.pace);
        let blind_ms = |twin: &PeerKey| {
            let until_ms = shared.twins_blind_ms.get(&(*twin, Partition::of(&phone.0)));
            until_ms.map_or(0, |it| it.saturating_sub(now_ms))
        };
        let reached = self.twins.iter().filter(|twin| shared.couriers.reaches(**twin));
        let blind_ms =
            shared.sight.blind_ms(phone, now_ms).max(reached.map(blind_ms).min().unwrap_or(0));
        blind_ms.min(pace.turn_ms.max(1)).max(shared.claims.wait_ms(
            phone,
            pace.pushes as usize,
            now_ms,
        ))
    }

    fn pass_notes_on(&mut self, phone: PeerKey) {
        let (now_ms, mut look) = (self.now.monotonic_ms, self.plan.begin_look(phone));
        look.notes.retain(|note| note.tiding().is_some());
        let dated = |it: &Note| Some((it.tiding()?, now_ms.saturating_sub(it.at_ms)));
        let notes = Vec::from_iter(look.notes.iter().filter_map(dated));
        let noter = self.forwarder.noter_of(self.shared.layout.cell_of(&phone.0), self.now);
        // The phone's own cell minds the order of notes, and only a lost want would be missed.
        look.notes.retain(|note| note.is_wanted());
        let number = self.shared.next_number();
        match noter.filter(|far| self.shared.couriers.reaches(*far)) {
            Some(far) if !notes.is_empty() => {
                self.send(far, &Letter::Notes { phone, look: number, notes })
            }
            None if !look.notes.is_empty() => {
                // A relay can also begin to serve on a trunk that has been there all along.
                let waited_ms = now_ms.saturating_sub(look.notes[0].at_ms);
                self.shared.stalled.insert(phone);
                return self.plan.undo(look, now_ms + SITE_STEP_MS.max(waited_ms / 4));
            }
            _ => {}
        }
        match look.notes.is_empty() {
            true => self.finish(look),
            false => self.wait(Pending { look, awaits: vec![Awaited::Noted(number)] }),
        }
    }

    fn wait(&mut self, pending: Pending) {
        self.shared.patience.arm(pending.look.phone, self.now.monotonic_ms + CELL_WAIT_MS);
        self.shared.pending.insert(pending.look.phone, pending);
    }

    pub(super) fn on_holds(&mut self, phone: PeerKey, print: Print) {
        self.tick_off(phone, |it| *it == Awaited::Copy(print));
    }

    pub(super) fn on_noted(&mut self, phone: PeerKey, look: u64) {
        self.tick_off(phone, |it| *it == Awaited::Noted(look));
    }

    pub(super) fn on_claims(
        &mut self,
        (twin, phone): (PeerKey, PeerKey),
        id: ClaimId,
        shown: &[Claim],
        blind_ms: u64,
    ) {
        let now_ms = self.now.monotonic_ms;
        let others = Vec::from_iter(shown.iter().copied().filter(|it| it.id != id));
        if blind_ms > 0 {
            let until_ms = now_ms + blind_ms.min(self.plan.pace.turn_ms);
            self.shared.twins_blind_ms.insert((twin, Partition::of(&phone.0)), until_ms);
        }
        let is_it =
            |it: &&mut Pending| it.look.push.as_ref().is_some_and(|it| it.claim == Some(id));
        let Some(pending) = self.shared.pending.get_mut(&phone).filter(is_it) else { return };
        let Some(Awaited::Claim { counted, replies }) = pending.awaits.last_mut() else { return };
        *replies = replies.saturating_sub(1);
        if blind_ms == 0 && shows_nothing_new(shown, counted) {
            self.tick_off(phone, |it| matches!(it, Awaited::Claim { .. }));
        } else if *replies == 0 {
            self.fail(phone);
        }
        self.shared.claims.learn(phone, &others, now_ms);
    }

    fn tick_off(&mut self, phone: PeerKey, is_met: impl Fn(&Awaited) -> bool) {
        let Some(pending) = self.shared.pending.get_mut(&phone) else { return };
        pending.awaits.retain(|it| !is_met(it));
        if pending.awaits.is_empty() {
            self.take_pending(phone).into_iter().for_each(|look| self.finish(look));
        }
    }

    fn finish(&mut self, look: Look) {
        let phone = look.phone;
        self.shared.failures.remove(&phone);
        for note in &look.notes {
            if let Event::PassedOn { far, look } = note.event {
                self.send(far, &Letter::Noted { phone, look });
            }
        }
        self.pushes.extend(self.plan.finish(look, self.now.monotonic_ms));
    }

    /// Has the phone's open look made again, if it has one. Its push will never leave.
    pub(super) fn fail(&mut self, phone: PeerKey) {
        let Some(mut look) = self.take_pending(phone) else { return };
        let at_ms = self.now.monotonic_ms;
        look.notes.push(Note { phone, at_ms, event: Event::Unconfirmed });
        if let Some(push) = look.push.take() {
            push.claim.inspect(|&id| self.settle(phone, Claim { id, lasts_ms: 0 }));
            look.notes.push(Note {
                phone,
                at_ms,
                event: Event::Change(Change::Withdrawn(push.sent)),
            });
        }
        let failures = self.shared.failures.entry(phone).or_default();
        *failures = failures.saturating_add(1);
        let again_ms = self.quiet_ms(phone);
        self.plan.undo(look, again_ms);
    }

    /// When the twins have been quiet about the phone for long enough that this relay may write, unless one speaks first.
    ///
    /// A join can undo a write, and each write makes the copies that are on their way old, which causes further joins.
    /// So the letters end only while nobody writes.
    pub(super) fn quiet_ms(&self, phone: PeerKey) -> u64 {
        let doublings = self.shared.failures.get(&phone).map_or(0, |it| DOUBLINGS_MAX.min(it - 1));
        self.now.monotonic_ms + (SITE_STEP_MS << doublings) * (1 + self.own.site.index() as u64)
    }

    fn take_pending(&mut self, phone: PeerKey) -> Option<Look> {
        self.shared.patience.cancel(phone);
        self.shared.pending.remove(&phone).map(|it| it.look)
    }

    fn settle(&mut self, phone: PeerKey, claim: Claim) {
        self.shared.claims.settle(phone, claim, self.now.monotonic_ms);
        self.send_twins(&Letter::Settle { phone, claim });
    }
}

impl Note {
    /// Whether its look must end with a twin's word, even if it has changed nothing here.
    fn must_last(&self) -> bool {
        self.is_wanted() || matches!(self.event, Event::Unconfirmed)
    }

    fn tiding(&self) -> Option<Tiding> {
        Some(match self.event {
            Event::Heard(_) => Tiding::Heard,
            Event::Member => Tiding::Member,
            Event::Change(Change::Wanted { need, is_spare, turns }) => {
                Tiding::Wanted { need, is_spare, turns }
            }
            Event::Change(Change::Unwanted(need)) => Tiding::Unwanted(need),
            _ => return None,
        })
    }
}

impl Tiding {
    pub fn event(self, at_ms: u64) -> Event {
        match self {
            Self::Heard => {
                Event::Heard(Arc::new(Heard { at_ms: at_ms.into(), is_noted: true.into() }))
            }
            Self::Member => Event::Member,
            Self::Wanted { need, is_spare, turns } => {
                Event::Change(Change::Wanted { need, is_spare, turns })
            }
            Self::Unwanted(need) => Event::Change(Change::Unwanted(need)),
        }
    }
}
