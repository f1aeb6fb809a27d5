//! Giving a twin what its pull lacks, in pages.
//!
//! The lane of rounds takes a gift only if it is one small page. On the bulk lane the gifts take turns,
//! and share one window.

use std::collections::VecDeque;

use super::pulls::{shelf_sum, shelves};
use super::wire::{End, Goods, TwinMessage, Want};
use super::{Certainty, TwinEnd, TwinLane, TwinLink};
use crate::journal::Journal;
use crate::limits::{FRAME_BYTES_FULL, TWIN_BULK_WINDOW_BYTES, TWIN_PULLS_MAX};
use crate::relay::cache::Shared;
use crate::relay::mailbox::Replica;
use crate::relay::slip::Slip;
use crate::relay::{Mailbox, Mailboxes, lock};
use crate::rows::Rows;
use crate::statement::Kind;
use crate::sync::Transfer;
use crate::wire::Message;
use crate::{JournalId, Result, Time};

/// What a page costs against the window besides its goods.
const PAGE_OVERHEAD_BYTES: u64 = 1 << 10;

#[derive(Default)]
pub(super) struct Gifts {
    line: VecDeque<Waiting>,
    /// What the twin has yet to handle of the pages that were sent.
    unconfirmed_bytes: u64,
}

struct Waiting {
    id: JournalId,
    pull: u64,
    gift: Gift,
    /// It stays in the cache, loaded or not, so that it remembers being forgotten.
    mailbox: Shared,
}

enum Gift {
    Wanted(Box<Want>),
    Begun(Box<Begun>),
}

struct Begun {
    pages: Pages,
    /// The pages hold places in this life of the mailbox, and in no other.
    life: u64,
    /// As it was when they began.
    slip: Vec<u8>,
    certainty: Certainty,
}

/// What is left to send of all that a [`Want`] lacks.
pub(super) struct Pages {
    /// Commits, statements but for receipts, and facts. It is finished again for each page, so that no
    /// receipt goes before its facts.
    first: Transfer,
    /// All statements, since one may be kept only after another.
    last: Transfer,
    /// The ids of the recent statements that those have taken into account, in order.
    known: Vec<u64>,
}

pub(super) fn weight_bytes(goods: Goods) -> u64 {
    goods.messages.len() as u64 + PAGE_OVERHEAD_BYTES
}

impl Gifts {
    pub fn note_got(&mut self, bytes: u64) {
        self.unconfirmed_bytes = self.unconfirmed_bytes.saturating_sub(bytes);
    }

    pub fn drop_all(&mut self, relay: &Mailboxes) {
        self.line.drain(..).for_each(|it| relay.cache.release(it.id, it.mailbox));
    }
}

impl TwinLink {
    pub(super) fn on_want(&self, want: Want, now: Time) -> Result<()> {
        let (id, pull, mut gift) = (want.id, want.pull, Gift::Wanted(want.into()));
        if self.lane == TwinLane::Rounds {
            return self.send_page((id, pull), &mut gift, now).map(drop);
        }
        let line = &mut lock(&self.gifts).line;
        // Gifts for pulls that the twin has given up are in the line too.
        if line.len() >= 2 * TWIN_PULLS_MAX {
            self.close(TwinEnd::Behind);
        }
        line.push_back(Waiting { id, pull, gift, mailbox: self.relay.cache.mailbox(id) });
        Ok(())
    }

    /// Sends pages on the bulk lane until its window is full.
    pub(super) fn give(&self, now: Time) -> Result<()> {
        let mut gifts = lock(&self.gifts);
        while gifts.unconfirmed_bytes < TWIN_BULK_WINDOW_BYTES as u64
            && self.end().is_none()
            && let Some(mut waiting) = gifts.line.pop_front()
        {
            let Waiting { id, pull, gift, .. } = &mut waiting;
            let (bytes, has_ended) = self.send_page((*id, *pull), gift, now)?;
            gifts.unconfirmed_bytes += bytes;
            match has_ended {
                true => {
                    self.let_pass(waiting.id);
                    self.relay.cache.release(waiting.id, waiting.mailbox);
                }
                false => gifts.line.push_back(waiting),
            }
        }
        Ok(())
    }

    /// Returns the page's weight, and whether it was the last.
    fn send_page(
        &self,
        (id, pull): (JournalId, u64),
        gift: &mut Gift,
        now: Time,
    ) -> Result<(u64, bool)> {
        let (mut messages, mut slip) = (Vec::new(), Vec::new());
        let certainty = self.relay.certainty_of(id);
        let write = |it: &mut Mailbox, replica: &mut Replica| {
            if matches!(gift, Gift::Wanted(want) if want.chain.max(replica.journal.root.chain) > 0)
            {
                it.heed_write_offs(replica, (&self.relay, now))?;
            }
            slip = Slip::bytes(&mut replica.rows)?;
            gift.write_page((it.life(), certainty), replica, self.lane, &mut messages)
        };
        let mut end = self.relay.look_into(id, now, write)?.unwrap_or(Some(End::Failed));
        if self.lane == TwinLane::Rounds {
            end.get_or_insert(End::TooLarge);
        }
        if matches!(end, Some(End::Failed | End::TooLarge)) {
            messages.clear();
        }
        let slip = if messages.is_empty() { &[] } else { &slip[..] };
        let (goods, has_ended) = (Goods { messages: &messages, slip }, end.is_some());
        let first = if let Gift::Begun(begun) = gift { begun.certainty } else { certainty };
        let end = end.map(|end| (end, first.min(self.relay.certainty_of(id))));
        self.send(&TwinMessage::Page { id, pull, goods, end });
        Ok((weight_bytes(goods), has_ended))
    }
}

impl Gift {
    fn write_page(
        &mut self,
        (life, certainty): (u64, Certainty),
        replica: &mut Replica,
        lane: TwinLane,
        out: &mut Vec<u8>,
    ) -> Result<Option<End>> {
        if let Self::Wanted(want) = self {
            if want.digest == replica.twin_digest()? {
                return Ok(Some(End::Equal));
            }
            let Replica { journal, rows, .. } = replica;
            let (pages, slip) = (Pages::new(want, (journal, rows))?, Slip::bytes(rows)?);
            *self = Self::Begun(Begun { pages, life, slip, certainty }.into());
        }
        let Replica { journal, rows, .. } = replica;
        let Self::Begun(begun) = self else { return Ok(Some(End::Failed)) };
        if begun.life != life {
            return Ok(Some(End::Failed));
        }
        if lane == TwinLane::Rounds && !begun.pages.first.is_small(journal) {
            return Ok(Some(End::TooLarge));
        }
        Ok(begun.pages.write((journal, rows), out)?.then(|| {
            let (holding, shelved) = (journal.holding(), journal.root.shelved);
            End::Sent { holding, shelved, slip: std::mem::take(&mut begun.slip).into() }
        }))
    }
}

impl Pages {
    pub fn new(want: &mut Want, (journal, rows): (&Journal, &mut Rows)) -> Result<Self> {
        let mut items = Vec::new();
        if let Some(sums) = &want.shelves {
            for (place, section) in shelves(journal).enumerate() {
                if sums.get(place) != Some(&shelf_sum(journal, rows, section)?) {
                    items.extend(journal.items(rows, section)?);
                }
            }
        }
        items.extend(&journal.root.recent);
        want.recent.sort_unstable();
        items.retain(|item| want.recent.binary_search(&item.id).is_err());
        let slots = Vec::from_iter(items.iter().map(|item| item.slot));
        let early = slots.iter().copied().filter(|slot| slot.kind != Kind::Receipt).collect();

        let mut held = journal.held_by(rows, &want.holding, want.shelves.is_some())?;
        if want.shelves.is_none() {
            journal.add_retired(rows, &mut held, want.holding.latest_base)?;
        }
        held.join(&journal.root.pruned);
        let mut first = Transfer::new(want.chain, early, Some(held), None);
        first.supply.sends_places = true;
        let last = Transfer::new(u64::MAX, slots, None, None);
        let mut known = Vec::from_iter(journal.root.recent.iter().map(|item| item.id));
        known.sort_unstable();
        Ok(Self { first, last, known })
    }

    /// Writes the next page, and says whether it was the last.
    pub fn write(
        &mut self,
        (journal, rows): (&Journal, &mut Rows),
        out: &mut Vec<u8>,
    ) -> Result<bool> {
        while self.write_facts((journal, rows), out)? && out.len() < FRAME_BYTES_FULL {
            if self.last.write_page(journal, rows, out)? {
                journal.words(rows)?.into_iter().for_each(|word| Message::Word(word).write(out));
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The same, but it stops short of the statements that follow the facts.
    pub fn write_facts(
        &mut self,
        (journal, rows): (&Journal, &mut Rows),
        out: &mut Vec<u8>,
    ) -> Result<bool> {
        self.add_new_statements(journal);
        while out.len() < FRAME_BYTES_FULL {
            if self.first.write_page(journal, rows, out)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Later facts go too, and must not pass a removal that came before them (R11).
    fn add_new_statements(&mut self, journal: &Journal) {
        for item in journal.root.recent.iter().filter(|it| it.slot.kind != Kind::Receipt) {
            if let Err(at) = self.known.binary_search(&item.id) {
                self.known.insert(at, item.id);
                self.first.add_statement(item.slot);
            }
        }
    }
}
