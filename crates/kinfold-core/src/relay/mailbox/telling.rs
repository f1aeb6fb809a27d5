//! Passing a mailbox's news on to the links that listen, whichever relay has stored it.

use std::sync::Arc;

use super::{Caller, Listener, Mailbox, Replica};
use crate::journal::{Journal, News, Place};
use crate::limits::{PUSH_BYTES_MAX, SMALL_FACTS_MAX};
use crate::relay::Mailboxes;
use crate::relay::objects::Refill;
use crate::relay::refill::Gaps;
use crate::rows::Rows;
use crate::statement::{Item, Kind};
use crate::sync::{Access, Push, UNHURRIED_MS, on_beat};
use crate::wire::Message;
use crate::{Lane, LogId, Result, Role, Time};

/// Enough of a journal to find the saves and receipts that another relay has added.
#[derive(Default)]
pub(super) struct Outline {
    /// What neither changes: the prefix of its rows, its commits, and the sum of its other statements.
    rest: (u64, u64, u64),
    tips: Vec<(LogId, u64)>,
    receipts: Vec<u64>,
    settled: u64,
    bytes: u64,
}

impl Outline {
    pub fn trace(&mut self, journal: &Journal) {
        (self.rest, self.bytes) = (rest(journal), journal.root.bytes);
        self.settled = journal.count(&journal.root.settled);
        self.tips.splice(.., journal.root.branches.iter().map(|it| (it.tip.log, it.tip.seq)));
        self.receipts.clear();
        self.receipts.extend(receipts(journal).map(|item| item.id));
    }

    /// The first new fact of each branch, if nothing but receipts and a few small facts are new.
    fn firsts_added(&self, journal: &Journal) -> Option<Vec<Place>> {
        let (root, mut firsts, mut count) = (&journal.root, Vec::new(), 0);
        for (tip, branch) in journal.branches() {
            let (log, seq) = *self.tips.get(tip.branch).unwrap_or(&(branch.tip.log, branch.start));
            let (first, added) = (Place { seq: seq + 1, ..tip }, tip.seq.checked_sub(seq)?);
            let is_held = log.lane == Lane::Main && seq >= branch.start && !root.pruned.has(first);
            (log == branch.tip.log && (added == 0 || is_held)).then_some(())?;
            firsts.extend((added > 0).then_some(first));
            count += added;
        }
        let is_small = count <= SMALL_FACTS_MAX && root.bytes <= self.bytes + PUSH_BYTES_MAX as u64;
        (is_small && self.rest == rest(journal) && self.tips.len() <= root.branches.len())
            .then_some(firsts)
    }

    /// Those, as the pushes that the other relay has made of them.
    fn pushes(&self, journal: &Journal, rows: &mut Rows) -> Result<Option<Vec<Push>>> {
        let Some(firsts) = self.firsts_added(journal) else { return Ok(None) };
        let mut runs = Vec::new();
        for mut next in firsts {
            while next.seq <= journal.root.branches[next.branch].tip.seq {
                let run = journal.run_from(rows, next)?.run;
                if run.bodies.iter().any(|body| body.away().is_some()) {
                    return Ok(None);
                }
                let ancestors = journal.count(&journal.closure(rows, next)?.ancestors);
                next.seq = run.last() + 1;
                runs.push((ancestors, News::Facts(run, Vec::new())));
            }
        }
        // A fact has more ancestors than any that it follows from.
        runs.sort_by_key(|(ancestors, _)| *ancestors);
        let mut all = vec![Vec::from_iter(runs.into_iter().map(|(_, news)| news))];
        let settles = self.settled != journal.count(&journal.root.settled);
        for item in receipts(journal).filter(|item| !self.receipts.contains(&item.id)) {
            let receipt = journal.statement(rows, item.slot)?.map(News::Statement);
            all.push(receipt.into_iter().chain(settles.then_some(News::Settled)).collect());
        }
        all.retain(|news| !news.is_empty());
        all.into_iter().map(|news| Push::new(journal, rows, news).map(Some)).collect()
    }
}

impl Mailbox {
    /// Where the facts begin that it has yet to push, of a head that another relay has made.
    pub fn untold_facts(&self) -> Vec<Place> {
        let replica = self.replica.as_ref().filter(|_| self.is_behind);
        replica.and_then(|it| self.told.firsts_added(&it.journal)).unwrap_or_default()
    }

    /// Pushes what another relay has stored. If that is more than saves and receipts, the listeners ask for it.
    pub(super) fn tell_of_head(
        &mut self,
        relay: &Mailboxes,
        Replica { journal, rows, .. }: &mut Replica,
        now: Time,
    ) -> Result<()> {
        let has_gaps = journal.root.chain == 0
            || Refill::is_open(rows)?
            || Gaps::load(rows, relay, self.as_read()?, now)?.to_tell() != Default::default();
        let had_gaps = std::mem::replace(&mut self.has_told_gaps, has_gaps);
        // Only an answer tells of gaps and lost bodies, and news alone has no level member ask.
        (has_gaps || had_gaps).then(|| self.have_all_compare());
        let pushes = if has_gaps || had_gaps { None } else { self.told.pushes(journal, rows)? };
        match pushes {
            Some(pushes) => {
                pushes.into_iter().for_each(|push| self.pass_on(journal, push, None, now))
            }
            None => self.tell_if(now, |listener| listener.reader.access > Access::None),
        }
        Ok(())
    }

    /// Posts `push` to all listeners but its `source`.
    pub(super) fn pass_on(
        &mut self,
        journal: &Journal,
        push: Push,
        source: Option<&Caller>,
        now: Time,
    ) {
        let (push, now_ms) = (Arc::new(push), now.monotonic_ms);
        // In a service this relay may not know yet who has lost access.
        let goes_ahead = push.may_precede_sync() && source.is_some_and(|it| it.relay.is_alone());
        for Listener { inbox, reader, clearance, is_live, must_ask, .. } in &mut self.listeners {
            let seat = journal.epoch.seats().find(|(_, seat)| seat.phone() == reader.peer);
            let waits =
                (!*is_live && !push.overflows) || seat.is_some_and(|(role, _)| push.can_wait(role));
            let at_ms = if waits { on_beat(now_ms + UNHURRIED_MS) } else { now_ms };
            let (id, push, effects) = (self.id, push.clone(), &mut self.effects);
            let clearance = clearance.clone();
            match reader.access {
                Access::None => {}
                _ if *must_ask => {
                    effects.post(inbox, true, move |it, digest| it.change(id, digest, now_ms));
                }
                _ if source.is_some_and(|source| Arc::ptr_eq(inbox, source.inbox)) => {}
                Access::Full if *is_live && goes_ahead && inbox.push_ahead(id, &push, at_ms) => {}
                Access::Full
                    if *is_live
                        && let Some(slot) = push.receipt
                        && seat.is_some_and(|(role, _)| role != Role::Device) =>
                {
                    effects.post(inbox, !waits, move |it, digest| {
                        if !clearance.is_withdrawn() {
                            it.note_receipt(id, slot, (&push, digest), at_ms)
                        }
                    });
                }
                access if *is_live => effects.post(inbox, !waits, move |it, digest| {
                    it.push(id, (&push, digest), clearance.limit(access), at_ms)
                }),
                Access::Commits if push.bytes(Access::Commits).is_empty() => {}
                _ => effects.post(inbox, !waits, move |it, digest| it.change(id, digest, at_ms)),
            }
        }
    }

    /// Tells a guardian that asks if a device which is here now waits for its receipt.
    pub(super) fn mark_if_awaited(&self, journal: &Journal, caller: &mut Caller) {
        let (epoch, peer) = (&journal.epoch, caller.session.peer);
        let is_here = |phone| self.listeners.iter().any(|it| it.reader.peer == phone);
        let mut devices = epoch.devices.iter().filter(|device| is_here(device.seat.phone()));
        if self.listeners.len() > 1
            && let Some(index) = epoch.circle.guardians.iter().position(|it| it.phone() == peer)
            && devices.any(|device| journal.awaits_receipt(index, device.number))
        {
            caller.session.send(self.id, &Message::Awaited);
        }
    }

    /// Has every listener compare again.
    pub(super) fn tell_all(&mut self, now: Time) {
        self.tell_if(now, |_| true);
    }

    fn tell_if(&mut self, now: Time, is_told: impl Fn(&Listener) -> bool) {
        let id = self.id;
        for Listener { inbox, must_ask, .. } in self.listeners.iter_mut().filter(|it| is_told(it)) {
            *must_ask = true;
            self.effects
                .post(inbox, true, move |it, digest| it.change(id, digest, now.monotonic_ms));
        }
    }
}

fn rest(journal: &Journal) -> (u64, u64, u64) {
    let root = &journal.root;
    let others = root.recent.iter().filter(|item| item.slot.kind != Kind::Receipt);
    (root.number, root.chain, others.fold(root.shelved, |sum, item| sum.wrapping_add(item.id)))
}

fn receipts(journal: &Journal) -> impl Iterator<Item = &Item> {
    journal.root.recent.iter().filter(|item| item.slot.kind == Kind::Receipt)
}
