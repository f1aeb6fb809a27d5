//! One leg's offsets, and what they mean on its phone's link. Each counts the bytes of frames since it began.

use std::collections::VecDeque;

use crate::limits::LEG_PARTS_MAX;
use crate::shed::Shed;
use crate::wire::{Awaits, Header};

/// What has gone to the leg's visit.
#[derive(Default)]
pub(super) struct Up {
    sent: u64,
    confirmed: u64,
    /// The unconfirmed frames with messages: where the phone's frame began, and where its part ends on the leg.
    parts: VecDeque<(u64, u64)>,
    /// The most that the visit has been asked to do about the last of those.
    awaited: Awaits,
}

/// What has come from the leg's visit.
#[derive(Default)]
pub(super) struct Down {
    received: u64,
    /// What the phone has confirmed of that, and what the visit knows of it.
    confirmed: u64,
    told: u64,
    /// The end of the last frame that awaits a confirmation.
    awaited: u64,
}

/// The frames that a phone has yet to confirm.
#[derive(Default)]
pub(super) struct Unconfirmed<Leg> {
    pub sent: u64,
    confirmed: u64,
    /// Where each ends on the link, its leg, and where it ends there.
    stretches: VecDeque<(u64, Leg, u64)>,
}

/// The offset whose low bits a header has, unless it is past `most`.
fn advance(before: u64, header: Header, most: u64) -> Option<u64> {
    Some(before + u64::from(header.received_bytes.wrapping_sub(before as u32)))
        .filter(|it| *it <= most)
}

impl Up {
    /// Notes a frame for the visit. `part_of` is where the phone's frame began, if this one has its messages.
    pub fn note_sent(&mut self, bytes: usize, awaits: Awaits, part_of: Option<u64>) {
        self.sent += bytes as u64;
        let Some(start) = part_of else { return self.awaited = self.awaited.max(awaits) };
        let is_full = self.parts.len() >= LEG_PARTS_MAX;
        match self.parts.back_mut() {
            Some((_, end)) if is_full => *end = self.sent,
            _ => self.parts.push_back((start, self.sent)),
        }
        self.awaited = awaits;
    }

    /// `None` if the visit has confirmed more than it was sent.
    pub fn note_confirmed(&mut self, header: Header) -> Option<()> {
        self.confirmed = advance(self.confirmed, header, self.sent)?;
        while self.parts.pop_front_if(|(_, end)| *end <= self.confirmed).is_some() {}
        self.parts.shed();
        Some(())
    }

    /// Where the phone's first frame begins whose part the visit has yet to confirm.
    pub fn first_unconfirmed(&self) -> Option<u64> {
        self.parts.front().map(|(start, _)| *start)
    }

    pub fn memory_bytes(&self) -> usize {
        self.parts.capacity() * size_of::<(u64, u64)>()
    }

    /// Whether the visit has to hear that the phone `awaits` a confirmation of all its frames.
    pub fn needs(&self, awaits: Awaits) -> bool {
        !self.parts.is_empty() && self.awaited < awaits
    }
}

impl Down {
    /// Notes a frame from the visit, and returns where it ends.
    pub fn note_received(&mut self, bytes: usize, awaits: Awaits) -> u64 {
        self.received += bytes as u64;
        if awaits > Awaits::No {
            self.awaited = self.received;
        }
        self.received
    }

    pub fn note_confirmed(&mut self, offset: u64) {
        self.confirmed = self.confirmed.max(offset);
    }

    /// Whether the visit waits for a confirmation that the phone has given.
    pub fn has_news(&self) -> bool {
        self.told < self.awaited.min(self.confirmed)
    }

    /// The confirmation for the visit's next frame.
    pub fn tell(&mut self) -> u32 {
        self.told = self.confirmed;
        self.told as u32
    }

    /// Whether the visit waits for the phone.
    pub fn is_awaited(&self) -> bool {
        self.confirmed < self.awaited
    }
}

impl<Leg: Copy> Unconfirmed<Leg> {
    /// Notes a frame for the phone, which stands for what a leg has sent up to an offset, if it has an `origin`.
    pub fn note_sent(&mut self, bytes: usize, origin: Option<(Leg, u64)>) {
        self.sent += bytes as u64;
        if let Some((leg, leg_end)) = origin {
            self.stretches.push_back((self.sent, leg, leg_end));
        }
    }

    /// Shows `confirm` how far the phone has come in each leg. Returns whether it has come any further, or `None` if
    /// it has confirmed more than it was sent.
    pub fn note_confirmed(
        &mut self,
        header: Header,
        mut confirm: impl FnMut(Leg, u64),
    ) -> Option<bool> {
        let confirmed = advance(self.confirmed, header, self.sent)?;
        while let Some((_, leg, end)) = self.stretches.pop_front_if(|it| it.0 <= confirmed) {
            confirm(leg, end);
        }
        self.stretches.shed();
        // A phone confirms a part of a frame that is slow to arrive.
        if let Some(&(end, leg, leg_end)) = self.stretches.front() {
            confirm(leg, leg_end.saturating_sub(end - confirmed));
        }
        Some(std::mem::replace(&mut self.confirmed, confirmed) < confirmed)
    }

    pub fn memory_bytes(&self) -> usize {
        self.stretches.capacity() * size_of::<(u64, Leg, u64)>()
    }

    pub fn len(&self) -> usize {
        self.stretches.len()
    }
}
