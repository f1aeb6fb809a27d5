//! Passing a mailbox's news on to the links that listen.

use std::sync::Arc;

use super::{Caller, Listener, Mailbox};
use crate::journal::Journal;
use crate::sync::{Access, Push, UNHURRIED_MS, on_beat};
use crate::wire::Message;
use crate::{Role, Time};

impl Mailbox {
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
        let id = self.id;
        for Listener { inbox, must_ask, .. } in &mut self.listeners {
            *must_ask = true;
            self.effects
                .post(inbox, true, move |it, digest| it.change(id, digest, now.monotonic_ms));
        }
    }
}
