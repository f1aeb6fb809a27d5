//! Which seats of a journal name a phone, for a phone whose stale vault has forgotten them (R15).

use crate::journal::{Journal, News};
use crate::limits::SEATINGS_MAX;
use crate::proposal::{Change, Proposal};
use crate::roster::{Epoch, Seat};
use crate::rows::Rows;
use crate::statement::{Body, Kind, Section, Statement};
use crate::wire::{Message, Seating};
use crate::{PeerKey, Result};

/// How many journals one answer covers.
pub(crate) const PAGE_JOURNALS: usize = 16;

/// The seats of `phone` that it has not disowned, or `None` if the journal does not name it at all.
pub(crate) fn seatings_of(
    journal: &Journal,
    rows: &mut Rows,
    phone: PeerKey,
) -> Result<Option<Vec<Seating>>> {
    let epoch = &journal.epoch;
    let seating = |seat: &Seat, change| {
        (seat.phone() == phone).then_some(Seating { journal: journal.id, seat: seat.key, change })
    };
    let mut named = Vec::from_iter(epoch.seats().filter_map(|(_, seat)| seating(seat, None)));
    for (id, proposal) in journal.poll(rows)?.proposals {
        let change = Some((epoch.number, id));
        named.extend(newcomers(epoch, &proposal).filter_map(|seat| seating(seat, change)));
    }
    let mut seatings = (!named.is_empty()).then(Vec::new);
    for seating in named {
        if journal.item(rows, disowning(&seating).slot())?.is_none() {
            seatings.get_or_insert_default().push(seating);
        }
    }
    seatings.iter_mut().for_each(|seatings| seatings.truncate(SEATINGS_MAX));
    Ok(seatings)
}

impl Journal {
    /// What to tell `phone` besides its [seatings](seatings_of), if its seat has outweighed a report.
    pub(crate) fn found_again(&self, rows: &mut Rows, phone: PeerKey) -> Result<Option<Message>> {
        let mut seats = self.epoch.seats().map(|(_, seat)| seat);
        let Some(seat) = seats.find(|it| it.phone() == phone).map(|it| it.key) else {
            return Ok(None);
        };
        let seating = Seating { journal: self.id, seat, change: None };
        if self.item(rows, disowning(&seating).slot())?.is_none() {
            return Ok(None);
        }
        Ok(self
            .unreported_version(rows, seat)?
            .map(|version| Message::FoundAgain(seating, version)))
    }
}

/// The phones that `news` seats, or may be about to.
pub(crate) fn named_phones(
    journal: &Journal,
    rows: &mut Rows,
    news: &News,
) -> Result<Vec<PeerKey>> {
    Ok(match news {
        News::Epoch { number, .. } => {
            let before = number.checked_sub(1).map(|it| journal.epoch_at(rows, it)).transpose()?;
            let is_new =
                |seat: &&Seat| before.as_ref().is_none_or(|it| it.seat(seat.key).is_none());
            journal.epoch.seats().map(|(_, seat)| seat).filter(is_new).map(Seat::phone).collect()
        }
        News::Statement(Statement { body: Body::Proposal(proposal), .. }) => {
            newcomer_phones(&journal.epoch, proposal)
        }
        _ => Vec::new(),
    })
}

/// The phones that had a seat in the epoch before `news`, and have none now.
pub(crate) fn unnamed_phones(
    journal: &Journal,
    rows: &mut Rows,
    news: &News,
) -> Result<Vec<PeerKey>> {
    let News::Epoch { number: number @ 1.., .. } = news else { return Ok(Vec::new()) };
    let before = journal.epoch_at(rows, number - 1)?;
    let mut phones = Vec::from_iter(before.seats().map(|(_, seat)| seat.phone()));
    phones.retain(|phone| journal.epoch.seats().all(|(_, seat)| seat.phone() != *phone));
    Ok(phones)
}

/// The phones that the open guardian changes would seat.
pub(crate) fn proposed_phones(journal: &Journal, rows: &mut Rows) -> Result<Vec<PeerKey>> {
    let mut phones = Vec::new();
    for statement in journal.statements(rows, Section::of(journal.epoch.number), Kind::Proposal)? {
        if let Body::Proposal(proposal) = &statement.body {
            phones.extend(newcomer_phones(&journal.epoch, proposal));
        }
    }
    Ok(phones)
}

pub(crate) fn newcomer_phones(epoch: &Epoch, proposal: &Proposal) -> Vec<PeerKey> {
    newcomers(epoch, proposal).map(Seat::phone).collect()
}

/// What a phone signs to say that it does not have the key of a seat.
pub(crate) fn disowning(seating: &Seating) -> Statement {
    match seating.change {
        None => Statement::new(seating.seat, 0, 0, Body::SeatLost),
        Some((epoch, proposal)) => Statement::new(seating.seat, epoch, 0, Body::Unready(proposal)),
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
