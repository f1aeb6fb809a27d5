//! Finding the seats that a stale vault has forgotten, and telling their owners (R15).
//!
//! A copy of a vault keeps the phone's key, but names no journal that the phone joined later. So
//! the phone asks every relay, and each peer that it meets, which seats name that key. It disowns
//! those that it cannot sign for. It stores nothing about them, because anyone can name its key.

use crate::journal::{Journal, News};
use crate::node::Node;
use crate::node::timers::Timer;
use crate::proposal::{Change, Proposal};
use crate::roster::{Epoch, Seat};
use crate::rows::{RowKey, Table};
use crate::statement::{Body, Statement};
use crate::wire::{Message, Seating};
use crate::{JournalId, LinkId, PeerKey, Result};

/// How many journals one answer covers.
const PAGE_JOURNALS: usize = 16;
/// The most seats that an answer names in one journal: a roster's, and those of open changes.
const JOURNAL_SEATINGS_MAX: usize = 8;
/// The wait before a phone asks again in one wake. It grows by half each time.
const SEARCH_AGAIN_MS: u64 = 1_000;
const SEARCH_AGAIN_MS_MAX: u64 = 600_000;

impl Node {
    /// Asks every peer, and dials each relay that has no link. The first answer may come too early:
    /// a relay may have been wiped, or an owner may have yet to use an acceptance.
    pub(in crate::node) fn search(&mut self) {
        if !self.keeper.is_searching() || !self.net.online {
            return;
        }
        for link in self.net.links.keys().copied().collect::<Vec<_>>() {
            self.seek(link, JournalId::default());
        }
        self.config.relays.clone().into_iter().for_each(|relay| self.dial_once(relay));
        let wait_ms = self.net.search_wait_ms.clamp(SEARCH_AGAIN_MS, SEARCH_AGAIN_MS_MAX);
        self.net.search_wait_ms = wait_ms + wait_ms / 2;
        self.arm(Timer::Search, wait_ms);
    }

    /// Asks a peer for this phone's seats in the journals from `from` on.
    pub(super) fn seek(&mut self, link: LinkId, from: JournalId) {
        if self.keeper.is_searching() && !self.is_crowded(link) {
            self.send(link, from, &Message::Seek);
        }
    }

    pub(super) fn on_seek(&mut self, link: LinkId, from: JournalId) -> Result<()> {
        let peer = self.net.links.get(&link).map(|link| link.peer);
        let Some(phone) = peer.filter(|_| !self.is_crowded(link)) else { return Ok(()) };
        let mut journals = self.journals_naming(phone, from)?;
        let next = (journals.len() > PAGE_JOURNALS).then(|| journals.pop()).flatten();
        let mut seatings = Vec::new();
        for id in journals {
            seatings.extend(self.with(id, |node, journal| node.seatings_of(journal, phone))?);
        }
        self.send(link, from, &Message::Found { seatings, next });
        Ok(())
    }

    /// It is always true that a key outside the vault will never sign, so the peer needs no trust.
    pub(super) fn on_found(
        &mut self,
        link: LinkId,
        seatings: &[Seating],
        next: Option<JournalId>,
    ) -> Result<()> {
        if !self.keeper.is_searching() || self.is_crowded(link) {
            return Ok(());
        }
        for seating in seatings.iter().take(PAGE_JOURNALS * JOURNAL_SEATINGS_MAX) {
            let record = self.keeper.records().get(&seating.journal);
            if record.is_none_or(|record| !record.seats.contains(&seating.seat)) {
                let statement = disowning(seating).sign(seating.journal, self.keeper.phone());
                self.send(link, seating.journal, &Message::Disown(statement));
            }
        }
        match next {
            Some(next) => self.seek(link, next),
            None => self.keeper.count_search(self.steady_s()),
        }
        Ok(())
    }

    /// The phone may not read the journal, so this needs no channel. The signature is the check.
    pub(super) fn on_disown(
        &mut self,
        link: LinkId,
        id: JournalId,
        statement: Statement,
    ) -> Result<()> {
        if !matches!(statement.body, Body::SeatLost | Body::Unready(_) | Body::Revoked)
            || !(self.is_relay() || self.follows(id))
        {
            self.counters.refused += 1;
            return Ok(());
        }
        self.with(id, |node, journal| node.on_statement(journal, link, statement))
    }

    /// On a relay: lists the journal under each phone that `news` seats or may be about to.
    pub(super) fn index_seats(&mut self, journal: &mut Journal, news: &News) -> Result<()> {
        let phones = match news {
            News::Epoch { .. } => journal.epoch.seats().map(|(_, seat)| seat.phone()).collect(),
            News::Statement(Statement { body: Body::Proposal(proposal), .. }) => {
                newcomers(&journal.epoch, proposal).map(Seat::phone).collect()
            }
            _ => return Ok(()),
        };
        self.list_under(journal, phones)
    }

    fn list_under(&mut self, journal: &mut Journal, phones: Vec<PeerKey>) -> Result<()> {
        for phone in phones {
            let key = index_key(phone).bytes(&journal.id.0);
            if self.rows.get::<()>(&key)?.is_none() {
                self.rows.put(&key, &())?;
                journal.charge(key.row_bytes(&()) as i64);
            }
        }
        Ok(())
    }

    /// Makes a relay's lists afresh, after its journals were rebuilt or migrated and counted.
    pub(in crate::node) fn index_all_seats(&mut self) -> Result<()> {
        if !self.is_relay() {
            return Ok(());
        }
        let lists = RowKey::new(0, Table::Seats);
        self.rows.delete_range(&lists, &lists.clone().end())?;
        self.for_each_root(|node, _, id| {
            node.with(id, |node, journal| {
                let phones = node.seatings(journal)?.into_iter().map(|(seat, _)| seat.phone());
                node.list_under(journal, phones.collect())
            })
        })
    }

    /// One more than a page of the journals that may name `phone`.
    fn journals_naming(&mut self, phone: PeerKey, from: JournalId) -> Result<Vec<JournalId>> {
        if !self.is_relay() {
            // Only those that it would offer this peer anyway, since `next` gives one away.
            let shared = self.wanting(phone).into_iter().filter(|id| *id >= from);
            return Ok(shared.take(PAGE_JOURNALS + 1).collect());
        }
        let list = index_key(phone);
        let (from, to) = (list.clone().bytes(&from.0), list.clone().end());
        let rows = self.rows.scan::<()>(&from, &to, PAGE_JOURNALS + 1)?;
        Ok(rows
            .iter()
            .filter_map(|(key, ())| key.after(&list).try_into().ok().map(JournalId))
            .collect())
    }

    /// The seats of `phone` that it has not disowned.
    fn seatings_of(&mut self, journal: &mut Journal, phone: PeerKey) -> Result<Vec<Seating>> {
        let mut named = self.seatings(journal)?;
        named.retain(|(seat, _)| seat.phone() == phone);
        if named.is_empty() && self.is_relay() {
            let key = index_key(phone).bytes(&journal.id.0);
            self.rows.delete(&key)?;
            journal.charge(-(key.row_bytes(&()) as i64));
        }
        let mut seatings = Vec::new();
        for (_, seating) in named {
            if journal.item(&mut self.rows, disowning(&seating).slot())?.is_none() {
                seatings.push(seating);
            }
        }
        seatings.truncate(JOURNAL_SEATINGS_MAX);
        Ok(seatings)
    }

    /// The roster's seats, and those of the newcomers that a guardian change waits for.
    fn seatings(&mut self, journal: &Journal) -> Result<Vec<(Seat, Seating)>> {
        let epoch = &journal.epoch;
        let seating = |seat: &Seat, change| {
            (seat.clone(), Seating { journal: journal.id, seat: seat.key, change })
        };
        let mut seatings: Vec<_> = epoch.seats().map(|(_, seat)| seating(seat, None)).collect();
        for (id, proposal) in journal.poll(&mut self.rows)?.proposals {
            let change = Some((epoch.number, id));
            seatings.extend(newcomers(epoch, &proposal).map(|seat| seating(seat, change)));
        }
        Ok(seatings)
    }
}

/// The guardians' seats that `proposal` would add.
fn newcomers<'a>(epoch: &'a Epoch, proposal: &'a Proposal) -> impl Iterator<Item = &'a Seat> {
    let guardians = match proposal.change() {
        Some(Change::Deal { circle, .. }) => &circle.guardians[..],
        _ => &[],
    };
    guardians.iter().filter(|seat| epoch.seat(seat.key).is_none())
}

/// What a phone signs to say that it does not have the key of a seat.
fn disowning(seating: &Seating) -> Statement {
    match seating.change {
        None => Statement::new(seating.seat, 0, 0, Body::SeatLost),
        Some((epoch, proposal)) => Statement::new(seating.seat, epoch, 0, Body::Unready(proposal)),
    }
}

fn index_key(phone: PeerKey) -> RowKey {
    RowKey::new(0, Table::Seats).bytes(&phone.0)
}
