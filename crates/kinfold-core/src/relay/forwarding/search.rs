//! A `Seek` concerns all cells. One relay may lack a whole mailbox, so a front joins the lists of two in each cell.

use std::collections::BTreeMap;
use std::task::Waker;

use super::{Call, Errand, Forwarder, Pipe};
use crate::relay::{CELL_WAIT_MS, Cell, CellFigures, Certainty};
use crate::sync::PAGE_JOURNALS;
use crate::wire::{Message, Seating};
use crate::{JournalId, PeerKey, Result, Time};

/// All that was confirmed is on one of any two twins.
const LISTS_NEEDED: usize = 2;

/// A question for one relay's own list of a phone's seats.
pub struct Search {
    pub(super) phone: PeerKey,
    pub(super) from: JournalId,
    pub(super) pipe: Pipe,
}

/// A front's wait for those lists. It asks all three relays of each cell, so that a silent one costs no time.
pub(super) struct Gathering {
    /// Where the phone's frame began. It is confirmed only afterwards, which keeps the phone's wake going.
    pub start: u64,
    pub due_ms: u64,
    asked: Vec<(Cell, Pipe)>,
    /// How many lists each cell has given.
    lists: BTreeMap<Cell, usize>,
    page: Page,
}

/// What several lists have in common: all seats before the first journal at which any has stopped.
#[derive(Default)]
pub(super) struct Page {
    found: Vec<Seating>,
    found_again: Vec<(Seating, u64)>,
    next: Option<JournalId>,
}

impl Search {
    /// Answers, unless the list may be incomplete. This may wait for the disk, and fails only if that does.
    pub fn run(self, forwarder: &Forwarder, now: Time) -> Result<()> {
        if self.pipe.has_ended() || !forwarder.has_whole_lists(now) {
            return Ok(());
        }
        let mut frame = Vec::new();
        let found = forwarder.relay.find(self.phone, self.from, now)?;
        found.iter().for_each(|message| message.write(&mut frame));
        self.pipe.send(frame);
        Ok(())
    }
}

impl Forwarder {
    /// A disk that may be old could lack a mailbox that it has confirmed.
    fn has_whole_lists(&self, now: Time) -> bool {
        let is_whole =
            |it: CellFigures| it.certainty == Certainty::Sure && it.damaged_mailboxes == 0;
        self.serves(now)
            && !self.relay.awaits_partitions()
            && self.relay.cell_figures(now).is_none_or(is_whole)
    }
}

impl Gathering {
    pub fn begin(
        forwarder: &Forwarder,
        (phone, from, start): (PeerKey, JournalId, u64),
        (waker, calls): (&Option<Waker>, &mut Vec<Call>),
        now: Time,
    ) -> Self {
        let layout = forwarder.layout();
        let holders = layout.relays().iter().filter(|it| forwarder.reaches(it, now));
        let errand = Errand::Search { phone, from };
        let lists = BTreeMap::from_iter(layout.busy_cells().into_iter().map(|cell| (cell, 0)));
        let asked = holders.filter_map(|it| {
            let cell = it.cell.filter(|cell| lists.contains_key(cell))?;
            Some((cell, forwarder.open(it, errand, (waker.clone(), calls))))
        });
        Self {
            start,
            due_ms: now.monotonic_ms + CELL_WAIT_MS,
            asked: asked.collect(),
            lists,
            page: Page::default(),
        }
    }

    /// Once it has ended: the messages for the phone. There are none if they might be incomplete, and the phone
    /// then asks again.
    pub fn poll(&mut self, now: Time) -> Option<Vec<Message>> {
        self.asked.retain(|(cell, pipe)| {
            let Some(list) = pipe.take() else { return !pipe.has_ended() };
            *self.lists.entry(*cell).or_default() += usize::from(self.page.add(&list).is_some());
            false
        });
        let open = |cell: Cell| self.asked.iter().filter(|it| it.0 == cell).count();
        if self.lists.values().all(|count| *count >= LISTS_NEEDED) {
            return Some(std::mem::take(&mut self.page).messages());
        }
        let is_hopeless = self.lists.iter().any(|(cell, count)| count + open(*cell) < LISTS_NEEDED);
        (is_hopeless || self.due_ms <= now.monotonic_ms).then(Vec::new)
    }
}

impl Page {
    /// `None` if that is no list.
    pub fn add(&mut self, list: &[u8]) -> Option<()> {
        for message in super::cutting::split_general(list)?.0 {
            match message {
                Message::FoundAgain(seating, version) => self.found_again.push((seating, version)),
                Message::Found { seatings, next } => {
                    self.found.extend(seatings);
                    self.next = self.next.into_iter().chain(next).min();
                    return Some(());
                }
                _ => return None,
            }
        }
        None
    }

    /// They cover no more journals than one relay's do.
    pub fn messages(self) -> Vec<Message> {
        let Self { found: mut seatings, mut found_again, next } = self;
        let order = |it: &Seating| (it.journal, it.seat, it.change);
        seatings.sort_by_key(order);
        seatings.dedup_by_key(|it| order(it));
        let beyond =
            seatings.chunk_by(|one, other| one.journal == other.journal).nth(PAGE_JOURNALS);
        let next = next.into_iter().chain(beyond.map(|same| same[0].journal)).min();
        let is_covered = |it: &Seating| next.is_none_or(|next| it.journal < next);
        seatings.retain(is_covered);
        found_again.sort_by_key(|(it, version)| (order(it), std::cmp::Reverse(*version)));
        found_again.dedup_by_key(|(it, _)| order(it));
        let again = found_again.into_iter().filter(|(it, _)| is_covered(it));
        let again = again.map(|(seating, version)| Message::FoundAgain(seating, version));
        again.chain([Message::Found { seatings, next }]).collect()
    }
}
