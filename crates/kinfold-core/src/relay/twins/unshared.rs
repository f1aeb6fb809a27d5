//! The uploads that no twin has yet.
//!
//! Each twin must take all that the other two have, and does not see what waits there. So a relay takes no more than
//! half of its room ahead of its twins, and the rest of a burst hears `busy`. Then the three together fit each disk.

use std::collections::BTreeMap;

use super::{State, TwinLane};
use crate::limits::{TWIN_AHEAD_BYTES_MIN, TWIN_REOFFERS_MAX, TWIN_UNSHARED_BYTES_MIN};
use crate::relay::Mailboxes;
use crate::wire::Message;
use crate::{JournalId, Time};

/// An upload whose round has failed is offered again this often, even if its phone has gone.
const REOFFER_MS: u64 = 10_000;

#[derive(Default)]
pub(super) struct Unshared {
    /// By mailbox, and the first round that may offer them.
    uploads: BTreeMap<Key, u64>,
    bytes: u64,
    /// The last round that had begun when it last looked for such uploads, and the time.
    looked: (u64, u64),
}

type Key = (JournalId, u64);

/// Room for goods that a mailbox is about to be offered. It is given back unless they are stored.
pub(in crate::relay) struct Booking<'a>(Option<(&'a Mailboxes, Key, u64)>);

impl Unshared {
    /// A twin has all that the mailbox held in this round.
    pub fn note_held(&mut self, id: JournalId, round: u64) {
        if self.bytes > 0 {
            let held = self.uploads.extract_if((id, 0)..=(id, round), |_, _| true);
            self.bytes -= held.map(|(_, bytes)| bytes).sum::<u64>();
        }
    }

    fn cancel(&mut self, key: Key, bytes: u64) {
        let Some(booked) = self.uploads.remove(&key) else { return };
        let left = booked.saturating_sub(bytes);
        self.bytes -= booked - left;
        self.uploads.extend((left > 0).then_some((key, left)));
    }
}

impl State {
    /// Puts the mailboxes of old uploads in the next round. Returns whether there are any.
    pub(super) fn offer_unshared_again(&mut self, now: Time) -> bool {
        let Self { unshared, twins, rounds, moves, .. } = self;
        let may_take = |it: &super::Twin| it.is_greeted(TwinLane::Bulk) && !it.report.is_short;
        if now.monotonic_ms < unshared.looked.1 + REOFFER_MS || !twins.values().any(may_take) {
            return false;
        }
        let looked = (rounds.last_begun(), now.monotonic_ms);
        let (round, _) = std::mem::replace(&mut unshared.looked, looked);
        let old = unshared.uploads.keys().filter(|(_, first)| *first <= round + 1);
        let old = Vec::from_iter(old.map(|(id, _)| *id).take(TWIN_REOFFERS_MAX));
        for id in &old {
            match moves.needed_certainty(*id) {
                Some(_) => drop(rounds.next.join(*id)),
                None => unshared.note_held(*id, u64::MAX),
            }
        }
        !old.is_empty()
    }
}

impl Mailboxes {
    /// Returns nothing if a phone's `goods` must wait until twins have taken earlier ones.
    pub(in crate::relay) fn book(&self, id: JournalId, goods: &[Message]) -> Option<Booking<'_>> {
        let bodies = goods.iter().filter_map(Message::run).flat_map(|run| &run.bodies);
        let bytes = bodies.map(|body| body.bytes().len() as u64).sum();
        let Some(twins) = self.twins.as_ref().filter(|_| bytes >= TWIN_UNSHARED_BYTES_MIN) else {
            return Some(Booking(None));
        };
        let (room_bytes, mut state) = (self.room_bytes(), twins.state());
        let (key, unshared) = ((id, state.rounds.last_begun() + 1), &mut state.unshared);
        let bytes_max = (room_bytes / 2).max(TWIN_AHEAD_BYTES_MIN);
        // With no room at all, the quota says `full` to all but what a recovery needs.
        if room_bytes > 0 && unshared.bytes > 0 && unshared.bytes + bytes > bytes_max {
            return None;
        }
        unshared.bytes += bytes;
        *unshared.uploads.entry(key).or_default() += bytes;
        Some(Booking(Some((self, key, bytes))))
    }
}

impl Booking<'_> {
    /// The room stays taken until a twin has the goods.
    pub fn keep(mut self) {
        self.0 = None;
    }
}

impl Drop for Booking<'_> {
    fn drop(&mut self) {
        if let Some((Mailboxes { twins: Some(twins), .. }, key, bytes)) = self.0 {
            twins.state().unshared.cancel(key, bytes);
        }
    }
}
