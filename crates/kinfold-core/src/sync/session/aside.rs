//! Messages that are written before it is known whether they may be sent.

use std::collections::BTreeMap;

use super::Session;
use crate::JournalId;
use crate::limits::FRAME_BYTES_MAX;
use crate::shed::Shed;
use crate::wire::Message;

/// Most answers are shorter.
const BYTES_USUAL: usize = 1000;

/// Whole messages about one journal. Until it is released or discarded, it counts against the link's
/// bounds.
#[derive(Default)]
pub(crate) struct Aside {
    pub(super) bytes: Vec<u8>,
    pub(super) is_page: bool,
}

#[derive(Default)]
pub(super) struct Asides {
    /// The one that is being written.
    pub open: Option<Aside>,
    pub small_bytes: usize,
    pub page_bytes: usize,
    /// How many each journal has.
    counts: BTreeMap<JournalId, usize>,
}

impl Aside {
    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }
}

impl Asides {
    pub fn shed(&mut self) {
        self.counts.shed();
    }

    fn bytes_like(&mut self, aside: &Aside) -> &mut usize {
        if aside.is_page { &mut self.page_bytes } else { &mut self.small_bytes }
    }
}

impl Session {
    /// Keeps all that is written from now on out of the frames. It must be about one journal.
    pub fn set_aside(&mut self) {
        self.asides.open = Some(Aside { bytes: Vec::with_capacity(BYTES_USUAL), is_page: false });
    }

    /// Whether anything about journal `id` waits, which no page may pass.
    pub fn has_aside(&self, id: JournalId) -> bool {
        self.asides.counts.contains_key(&id)
    }

    /// What was written about journal `id` since then, if anything was to be set aside.
    pub fn take_aside(&mut self, id: JournalId) -> Option<Aside> {
        let mut aside = self.asides.open.take()?;
        // What is counted must be about what it takes.
        if aside.is_empty() || aside.bytes.capacity() > BYTES_USUAL {
            aside.bytes.shrink_to_fit();
        }
        *self.asides.counts.entry(id).or_default() += 1;
        *self.asides.bytes_like(&aside) += aside.bytes.len();
        self.charge();
        Some(aside)
    }

    pub fn release(&mut self, id: JournalId, aside: Aside, now_ms: u64) {
        self.discard(id, &aside);
        if !aside.is_page {
            return self.send_encoded(id, &aside.bytes);
        }
        self.write_page(id, now_ms, |out| out.extend_from_slice(&aside.bytes));
        if self.line.is_empty() {
            self.urge(now_ms);
        }
    }

    pub fn discard(&mut self, id: JournalId, aside: &Aside) {
        *self.asides.bytes_like(aside) -= aside.bytes.len();
        if let Some(count @ 2..) = self.asides.counts.remove(&id) {
            self.asides.counts.insert(id, count - 1);
        }
        self.charge();
    }

    /// Sends whole messages, in as many frames as they need.
    pub fn send_encoded(&mut self, id: JournalId, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let out = self.writer(id);
            let (first, rest) = bytes
                .split_at(Message::fitting_bytes(bytes, FRAME_BYTES_MAX.saturating_sub(out.len())));
            out.extend_from_slice(first);
            bytes = rest;
            if !bytes.is_empty() {
                self.seal();
            }
        }
    }
}
