//! Remembering, in the owner's own journal, whose journals this phone holds.
//!
//! A person who loses their phone loses their seats too. These notes say whom to ask for new ones.
//! They also hold each seat's revocation, signed in advance, for the person's other devices to
//! deliver once this phone has been removed.

use serde::{Deserialize, Serialize};

use super::body::Value;
use super::write::Lost;
use super::writes::{Keys, Write, visit_older};
use crate::crypto::Signature;
use crate::ids::encode;
use crate::journal::Journal;
use crate::limits::{WARD_NOTE_BYTES_MAX, WARD_NOTES_MAX};
use crate::node::Owner;
use crate::node::env::record::{Record, RecordFields};
use crate::statement::{Body, Statement};
use crate::token::{Inviter, Offer, Terms};
use crate::{Error, Hash, Head, Invitation, JournalId, Key, Lane, Result, SeatKey};

pub(in crate::node) const CONTEXT: &str = "kinfold:wards";
/// Where a successor has the notes of the devices that its former identity had removed (R20).
pub(in crate::node) const INHERITED: &str = "kinfold:wards:removed";
/// The bits of a note's digest that stand for its mailboxes. The others stand for its seats.
const MAILBOX_BITS: u64 = u32::MAX as u64;

/// What one phone notes about one journal that it holds.
#[derive(Serialize, Deserialize)]
pub(in crate::node) struct Note {
    pub invitation: Invitation,
    pub revocations: Vec<(SeatKey, Signature)>,
}

impl Owner<'_> {
    /// Writes a note for each journal in which this phone's seats or mailboxes have changed, and
    /// deletes the notes of those that it left. A draft can lose no device, so its notes wait for the genesis.
    pub(in crate::node::owner) fn note_wards(&mut self, journal: &mut Journal) -> Result<()> {
        let vault = &self.env.vault;
        debug_assert!(vault.records().iter().all(|(id, record)| {
            !vault.well_noted.contains(id) || record.noted == self.note_digest(*id, record)
        }));
        let ids = vault.records().keys().filter(|_| journal.root.chain > 0);
        for id in Vec::from_iter(ids.copied().filter(|id| !vault.well_noted.contains(id))) {
            let record = self.env.vault.record(id)?;
            let noted = self.note_digest(id, record);
            if record.noted == noted {
                self.env.vault.well_noted.insert(id);
                continue;
            }
            let signed = |seat: &SeatKey| Ok((*seat, self.revocation(id, *seat)?.signature));
            let revocations = record.seats.iter().map(signed).collect::<Result<_>>()?;
            let (mailboxes, home) = self.env.mailboxes_to_name(id);
            let (seat, phone) = ((id, record.role), self.env.vault.phone());
            let terms = Some(Terms::new(seat, Inviter::Predecessor, Offer::default(), phone));
            let invitation =
                Invitation { mailboxes, home, terms, ..record.invitation(id, record.role) };
            let note = encode(&Note { invitation, revocations });
            let key = Key::new(CONTEXT, format!("{id}/{}", self.env.card()?.contact.key));
            let value = if noted.is_some() { Value::Whole(&note) } else { Value::Deleted };
            match self.write_mutation(journal, &key, Lane::Main, value, Lost::Dismiss) {
                Ok(_) => self.env.vault.record_mut(id)?.write_note(noted),
                Err(error @ Error::Disk(_)) => return Err(error),
                // It is tried again on the next wake.
                Err(_) => break,
            }
        }
        self.seal(journal)
    }

    /// Changes with all that makes it worth writing a journal's note again. It has none once it is left.
    fn note_digest(&self, id: JournalId, record: &Record) -> Option<u64> {
        let seats = seats_digest(record)?;
        let mailboxes = (self.env.mailboxes_of(id), &record.mailboxes);
        Some(seats | Hash::of("kinfold 2 ward mailboxes", &mailboxes).short() & MAILBOX_BITS)
    }

    /// Has the notes written again, because they may be gone or in another journal.
    pub(in crate::node) fn renew_notes(&mut self) -> Result<()> {
        for id in self.env.journals() {
            if self.env.vault.record(id)?.noted.is_some() {
                self.env.vault.record_mut(id)?.doubt_note();
            }
        }
        Ok(())
    }

    pub(in crate::node) fn revocation(&self, id: JournalId, seat: SeatKey) -> Result<Statement> {
        Ok(Statement::new(seat, 0, 0, Body::Revoked).sign(id, self.env.vault.secret(seat)?))
    }

    /// The saves of as many removed devices' notes as one wake takes, from the one numbered `first`,
    /// and how many there are in all. A thief may have overwritten or deleted some, so replaced ones count.
    pub(in crate::node) fn removed_notes(
        &mut self,
        journal: &Journal,
        first: u64,
    ) -> Result<(Vec<Head>, u64)> {
        let (mut keys, mut saves, mut count) = (Keys::at(journal, CONTEXT, ""), Vec::new(), 0);
        while let Some(key) =
            keys.key(&mut self.env.rows)?.filter(|key| key.context.starts_with(CONTEXT))
        {
            for newest in keys.newest(&mut self.env.rows)? {
                let (place, log) =
                    (newest.place, journal.root.branches[newest.place.branch].tip.log);
                let mut keep = |write: Write| {
                    if write.bytes.is_some_and(|bytes| bytes <= WARD_NOTE_BYTES_MAX) {
                        if count >= first && saves.len() < WARD_NOTES_MAX {
                            saves.push(Head { log, seq: write.place.seq, fact: write.fact });
                        }
                        count += 1;
                    }
                    true
                };
                if key.context == INHERITED
                    || journal.removal_of(&mut self.env.rows, log.seat)?.is_some()
                {
                    keep(newest);
                    visit_older(journal, &mut self.env.rows, &key, place, keep)?;
                }
            }
            keys.skip();
        }
        Ok((saves, count))
    }

    pub(in crate::node) fn has_inherited_notes(&mut self, journal: &Journal) -> Result<bool> {
        let first = Keys::at(journal, INHERITED, "").key(&mut self.env.rows)?;
        Ok(first.is_some_and(|key| key.context == INHERITED))
    }

    /// The note that `save` wrote, unless it is malformed or a compaction has dropped it.
    pub(in crate::node) fn note(&mut self, journal: &Journal, save: &Head) -> Result<Option<Note>> {
        match self.chunk(journal, save, 0) {
            Ok(bytes) => Ok(bytes.and_then(|bytes| Note::read(&bytes))),
            Err(Error::NotFound(_)) => Ok(None),
            Err(error) => Err(error),
        }
    }
}

impl Record {
    /// Whether the owner's own journal has a note of this record's seats as they are now.
    pub(in crate::node) fn is_noted(&self) -> bool {
        self.noted.map(|it| it & !MAILBOX_BITS) == seats_digest(self)
    }
}

fn seats_digest(record: &Record) -> Option<u64> {
    let RecordFields { role, owner, contacts, card_key, seats, .. } = &**record;
    let digest = || Hash::of("kinfold 1 ward note", &(role, owner, contacts, card_key, seats));
    record.is_holder().then(|| digest().short() & !MAILBOX_BITS)
}
