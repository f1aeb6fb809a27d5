//! Telling a phone that has forgotten its journals which of them name it (R15).

use super::Mailboxes;
use super::commits::unless_passing;
use super::mailbox::{Mailbox, Replica};
use crate::sync::{PAGE_JOURNALS, Session, seatings_of};
use crate::wire::{Message, Seating};
use crate::{DiskError, JournalId, PeerKey, Result, Time};

impl Mailboxes {
    /// A page that may be incomplete is not sent, and the phone asks again.
    pub(super) fn answer_seek(
        &self,
        session: &mut Session,
        from: JournalId,
        now: Time,
    ) -> Result<()> {
        let is_any_down = self.depot.cells().into_iter().any(|cell| self.is_down(cell));
        if !session.is_crowded()
            && !is_any_down
            && let Some(found) = unless_passing(self.find(session.peer, from, now))?
        {
            found.iter().for_each(|it| session.send_general(it));
        }
        Ok(())
    }

    pub(super) fn find(&self, phone: PeerKey, from: JournalId, now: Time) -> Result<Vec<Message>> {
        let listed = self.depot.seats(phone, from, PAGE_JOURNALS + 1);
        let mut heads = self.commits.watch(listed.map_err(Into::into))?;
        let next = (heads.len() > PAGE_JOURNALS).then(|| heads.pop()).flatten().map(|it| it.0);
        self.hear(&heads);
        let mut seatings: Vec<Seating> = Vec::new();
        let mut messages = Vec::new();
        for (id, count) in heads {
            let find = |mailbox: &mut Mailbox, Replica { journal, rows, .. }: &mut Replica| {
                if mailbox.head_count().is_none_or(|loaded| loaded < count) {
                    return Err(DiskError::Replaced.into());
                }
                messages.extend(journal.found_again(rows, phone)?);
                match seatings_of(journal, rows, phone)? {
                    Some(found) => seatings.extend(found),
                    None => mailbox.seat(rows, [phone], false)?,
                }
                Ok(())
            };
            self.locked(id, |mailbox| mailbox.look(self, now, find))?;
        }
        messages.push(Message::Found { seatings, next });
        Ok(messages)
    }
}
