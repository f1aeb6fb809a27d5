//! A relay's lists of the journals that name each phone, for phones that have forgotten them (R15).

use std::sync::Mutex;

use super::mailbox::Replica;
use super::{Bin, Mailboxes, lock};
use crate::sync::{PAGE_JOURNALS, Session, seatings_of};
use crate::wire::Message;
use crate::{DiskError, Error, JournalId, PeerKey, Result, Store, Time};

/// Only one thread may have a list open. Phones share these locks.
pub(super) type Locks = [Mutex<()>; 32];

impl Mailboxes {
    pub(super) fn list(&self, id: JournalId, phones: Vec<PeerKey>) -> Result<()> {
        phones.into_iter().try_for_each(|phone| {
            self.with_list(phone, |list| match list.get(&id.0)? {
                Some(_) => Ok(()),
                None => list.put(&id.0, &[]).and_then(|()| list.commit()),
            })
        })
    }

    pub(super) fn unlist(
        &self,
        id: JournalId,
        phones: impl Iterator<Item = PeerKey>,
    ) -> Result<()> {
        let next = [&id.0[..], &[0]].concat();
        let unlist = |list: &mut dyn Store| list.delete(&id.0, &next).and_then(|()| list.commit());
        phones.into_iter().try_for_each(|phone| self.with_list(phone, unlist))
    }

    pub(super) fn answer_seek(
        &self,
        session: &mut Session,
        from: JournalId,
        now: Time,
    ) -> Result<()> {
        if session.is_crowded() {
            return Ok(());
        }
        let page = |list: &mut dyn Store| list.scan(&from.0, &[u8::MAX; 33], PAGE_JOURNALS + 1);
        let rows = self.with_list(session.peer, page)?.into_iter();
        let mut ids =
            Vec::from_iter(rows.filter_map(|(key, _)| key.try_into().ok().map(JournalId)));
        let next = (ids.len() > PAGE_JOURNALS).then(|| ids.pop()).flatten();
        let mut seatings = Vec::new();
        for id in ids {
            let find = |Replica { journal, rows, .. }: &mut Replica| {
                seatings_of(journal, rows, session.peer)
            };
            match self.look_into(id, now, |_, replica| find(replica))?.flatten() {
                Some(found) => seatings.extend(found),
                None => self.unlist(id, [session.peer].into_iter())?,
            }
        }
        session.send_general(&Message::Found { seatings, next });
        Ok(())
    }

    /// A damaged list is forgotten, and the phone has only the other relays to ask.
    fn with_list<T: Default>(
        &self,
        phone: PeerKey,
        work: impl FnOnce(&mut dyn Store) -> Result<T, DiskError>,
    ) -> Result<T> {
        let _only = lock(&self.seats[usize::from(phone.0[0]) % self.seats.len()]);
        let result = match self.depot.open(Bin::Seats(phone)).and_then(|mut it| work(&mut *it)) {
            Err(DiskError::Damaged(_)) => {
                self.depot.forget(Bin::Seats(phone)).map(|()| T::default())
            }
            result => result,
        };
        self.syncs.note_write();
        self.syncs.watch(result.map_err(Error::from))
    }
}
