//! The legs on which the relays of cells write to each other about pushes. Each carries frames one way.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use super::{Errand, Forwarder, Pipe, trunk};
use crate::layout::{Layout, Post};
use crate::limits::{FRAME_BYTES_FULL, PUSH_LETTER_BYTES_MAX};
use crate::relay::{Cell, lock};
use crate::{PeerKey, PhonePush, Result, Time, Turns};

/// A relay that sends no pushes ends each such leg, and gets another only after this.
const REOPEN_MS: u64 = 10_000;

/// A leg from the relay with this own key.
pub struct Courier(pub(super) PeerKey, pub(super) Pipe);

/// By the own key of the relay at the far end.
#[derive(Default)]
pub(in crate::relay) struct Couriers {
    coming: BTreeMap<PeerKey, Pipe>,
    going: BTreeMap<PeerKey, Going>,
}

struct Going {
    pipe: Pipe,
    trunk: Weak<trunk::Shared>,
    opened_ms: u64,
    unsent: Vec<u8>,
}

impl Courier {
    /// Hands it to whoever plans the relay's pushes. It never waits.
    pub fn admit(self, forwarder: &Forwarder) {
        if forwarder.relay.waking.get().is_some() {
            lock(&forwarder.admitted).push(self);
        }
    }
}

impl Forwarder {
    /// As [`Mailboxes::plan_pushes`](crate::Mailboxes::plan_pushes), for a relay of a service. Call it also after a trunk
    /// has brought a frame.
    pub fn plan_pushes(&self, turns: Turns, now: Time) -> Result<Vec<PhonePush>> {
        match self.own.cell {
            Some(_) => self.relay.plan_cell_pushes(self, turns, now),
            None => self.relay.plan_pushes(turns, now),
        }
    }

    pub(in crate::relay) fn post(&self) -> (Arc<Layout>, &Post) {
        (self.layout(), &self.own)
    }

    /// The own key of the relay that takes notes for `cell`.
    pub(in crate::relay) fn noter_of(&self, cell: Cell, now: Time) -> Option<PeerKey> {
        self.route(cell, now).map(|post| post.key)
    }
}

impl Couriers {
    /// Opens the legs that are missing. Returns the relays to or from which there is a new one.
    pub fn renew(&mut self, forwarder: &Forwarder, now_ms: u64) -> Vec<PeerKey> {
        let mut met = Vec::new();
        for Courier(far, pipe) in lock(&forwarder.admitted).drain(..) {
            self.coming.insert(far, pipe);
            met.push(far);
        }
        for post in forwarder.layout().relays().iter().filter(|it| it.cell.is_some()) {
            let Some(trunk) = forwarder.trunk_to(post) else { continue };
            let stays = |it: &Going| {
                let is_due = it.opened_ms + REOPEN_MS <= now_ms || met.contains(&post.key);
                !it.pipe.has_ended() || (it.trunk.as_ptr() == Arc::as_ptr(&trunk) && !is_due)
            };
            if !self.going.get(&post.key).is_some_and(stays) {
                let ((pipe, far), unsent) = (Pipe::pair(&forwarder.relay), Vec::new());
                trunk.open(Errand::Courier(forwarder.own.key), far);
                let trunk = Arc::downgrade(&trunk);
                self.going.insert(post.key, Going { pipe, trunk, opened_ms: now_ms, unsent });
                met.push(post.key);
            }
        }
        met.sort_unstable();
        met.dedup();
        met
    }

    pub fn reaches(&self, far: PeerKey) -> bool {
        self.going.get(&far).is_some_and(|it| !it.pipe.has_ended())
    }

    /// The frames that have come.
    pub fn take(&mut self) -> Vec<(PeerKey, Vec<u8>)> {
        let mut frames = Vec::new();
        for (far, pipe) in &self.coming {
            frames.extend(std::iter::from_fn(|| pipe.take()).map(|frame| (*far, frame)));
        }
        frames
    }

    /// Adds whole letters to the next frame, if there is a leg.
    pub fn send(&mut self, far: PeerKey, letters: &[u8]) {
        let Some(going) = self.going.get_mut(&far) else { return };
        going.unsent.extend_from_slice(letters);
        if going.unsent.len() >= FRAME_BYTES_FULL / 2 {
            going.flush();
        }
    }

    pub fn flush(&mut self) {
        self.going.values_mut().for_each(Going::flush);
    }
}

impl Going {
    /// A leg that has fallen too far behind is replaced, and so the two meet anew.
    fn flush(&mut self) {
        let frame = std::mem::take(&mut self.unsent);
        if self.pipe.untaken() > PUSH_LETTER_BYTES_MAX {
            self.pipe = self.pipe.ended();
        } else if !frame.is_empty() && !self.pipe.has_ended() {
            self.pipe.send(frame);
        }
    }
}
