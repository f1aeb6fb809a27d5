//! Telling a phone that has forgotten its journals which of them name it (R15).

use super::Mailboxes;
use super::mailbox::Replica;
use crate::journal::Journal;
use crate::rows::{Dirty, Rows};
use crate::sync::{PAGE_JOURNALS, Session, proposed_phones, seatings_of};
use crate::wire::{Message, Seating};
use crate::{JournalId, PeerKey, Result, Time};

impl Mailboxes {
    /// Adds a journal to those that name each of `phones`, or removes it.
    pub(super) fn seat(
        &self,
        (id, rows): (JournalId, &mut Rows),
        phones: impl IntoIterator<Item = PeerKey>,
        is_seated: bool,
    ) -> Result<()> {
        phones.into_iter().try_for_each(|phone| {
            rows.dirty = Dirty::Yes;
            Ok(self.depot.seat(id, phone, is_seated)?)
        })
    }

    /// Lists the journal again for each phone that it names, since a list that was damaged has been dropped.
    pub(super) fn mend_seats(&self, journal: &Journal, rows: &mut Rows) -> Result<()> {
        let mut phones = proposed_phones(journal, rows)?;
        phones.extend(journal.epoch.seats().map(|(_, seat)| seat.phone()));
        phones.into_iter().try_for_each(|phone| Ok(self.depot.seat(journal.id, phone, true)?))
    }

    /// A crowded link gets no answer, and the phone asks again.
    pub(super) fn answer_seek(
        &self,
        session: &mut Session,
        from: JournalId,
        now: Time,
    ) -> Result<()> {
        if !session.is_crowded() {
            self.find(session.peer, from, now)?.iter().for_each(|it| session.send_general(it));
        }
        Ok(())
    }

    pub(super) fn find(&self, phone: PeerKey, from: JournalId, now: Time) -> Result<Vec<Message>> {
        let listed = self.depot.seats(phone, from, PAGE_JOURNALS + 1);
        let mut ids = self.commits.watch(listed.map_err(Into::into))?;
        let next = (ids.len() > PAGE_JOURNALS).then(|| ids.pop()).flatten();
        let mut seatings: Vec<Seating> = Vec::new();
        let mut messages = Vec::new();
        for id in ids {
            self.look_into(id, now, |_, Replica { journal, rows, .. }| {
                messages.extend(journal.found_again(rows, phone)?);
                match seatings_of(journal, rows, phone)? {
                    Some(found) => seatings.extend(found),
                    None => self.seat((id, rows), [phone], false)?,
                }
                Ok(())
            })?;
        }
        messages.push(Message::Found { seatings, next });
        Ok(messages)
    }
}
