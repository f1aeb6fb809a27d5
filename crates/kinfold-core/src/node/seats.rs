//! A phone's own keys and seats, and what every way of taking a seat has in common.

use super::env::record::Record;
pub(super) use super::recovery::check_not_holder;
use super::{Env, Node};
use crate::cards::{CardKey, SeatCard};
use crate::crypto::{Signature, SigningSecret};
use crate::journal::Journal;
use crate::limits::{CONTACTS_MAX, NAME_BYTES_MAX};
use crate::roster::Seat;
use crate::{Card, Contact, Error, IdentityId, JournalId, PeerKey, Phase, Result, Role, SeatKey};

impl Node {
    /// The key with which this phone authenticates its links.
    pub fn peer_secret(&self) -> Result<&SigningSecret> {
        self.env.peer_secret()
    }

    /// This phone's name and contact.
    pub fn card(&self) -> Result<Card> {
        self.env.card()
    }

    /// Gives up an identity of which this phone is not a working device, so that it can take up
    /// another. It shows that identity's data no more, and saves that only it holds are lost.
    pub fn abandon_identity(&mut self) -> Result<()> {
        let has_asked = self.env.own_journal().is_none() && self.env.vault.withdraw_request();
        if self.abandon_restored()? || has_asked {
            return Ok(());
        }
        match self.with(self.env.own()?, |node, journal| node.net.phase(&node.env, journal))? {
            Phase::Active => Err(Error::Refused(
                "this phone is a device of its identity: remove it from another device first"
                    .into(),
            )),
            _ => self.leave_own("this phone abandoned the identity"),
        }
    }

    pub(super) fn new_seat(&mut self, id: JournalId) -> Result<Seat> {
        self.env.vault.check_fit_for_seats()?;
        let key = self.env.vault.new_secret(&mut self.env.rng);
        self.env.vault.record_mut(id)?.add_seat(key);
        self.seat(id, key)
    }

    pub(super) fn consent(&self, id: JournalId, seat: &Seat) -> Result<Signature> {
        Ok(self.env.vault.secret(seat.key)?.sign(&seat.consent(id)))
    }

    pub(super) fn seat(&self, id: JournalId, key: SeatKey) -> Result<Seat> {
        let card = SeatCard::new(
            self.env.card()?,
            self.env.card_key(id).map(|it| it.for_seat(key)).as_ref(),
        );
        Ok(Seat { key, seal: self.env.vault.secret(key)?.seal_key(), card })
    }

    /// Checks that this phone may take a seat in journal `id`, and gives the journal a record.
    pub(super) fn expect_seat(
        &mut self,
        id: JournalId,
        role: Role,
        owner: &str,
        identity: Option<IdentityId>,
        contacts: &[Contact],
        card_key: &Option<CardKey>,
    ) -> Result<()> {
        self.env.vault.check_fit_for_seats()?;
        self.check_not_deleted(id)?;
        let long =
            |contact: &Contact| contact.address.as_ref().is_some_and(|a| a.len() > NAME_BYTES_MAX);
        if owner.len() > NAME_BYTES_MAX
            || contacts.len() > CONTACTS_MAX
            || contacts.iter().any(long)
        {
            return Err(Error::Invalid("a name or an address is over its limit".into()));
        }
        if let Ok(record) = self.env.vault.record(id) {
            if record.identity.zip(identity).is_some_and(|(known, named)| known != named) {
                return Err(Error::Invalid(
                    "this names another identity than the one that this phone holds".into(),
                ));
            }
            if record.founding.is_some()
                || (!record.has_left() && (record.role == Role::Device) != (role == Role::Device))
            {
                return Err(Error::Refused(
                    "a phone cannot be both a device and a holder of one identity".into(),
                ));
            }
        }
        if role != Role::Device {
            self.check_not_asking()?;
        }
        if role == Role::Device {
            self.check_free(Some(id))?;
        } else if self.env.own_journal() == Some(id) {
            self.check_all_settled(id)?;
            self.leave_own("this phone became a holder of the identity")?;
        }
        let mut new = Record::new(role);
        // It may have shown this journal before it was put back. A draft had nothing to show.
        if self.env.vault.was_stale() && identity.is_some() {
            new.lose_seats();
        }
        self.add_record(id, new)?;
        let is_seated = self.with(id, |node, journal| {
            Ok(node.env.vault.record(id)?.seat_in(&journal.epoch).is_some())
        })?;
        let record = self.env.vault.record_mut(id)?;
        record.learn_from_token(owner, identity, contacts, card_key, is_seated);
        Ok(())
    }

    pub(super) fn await_seat(&mut self, id: JournalId, role: Role, seat: SeatKey) -> Result<()> {
        self.env.vault.record_mut(id)?.await_seat(role, seat);
        if role == Role::Device {
            self.become_own(id)?;
            self.forget_invitations()?;
        }
        self.with(id, |node, journal| {
            node.owner().note_awaited(journal, seat)?;
            node.net.reopen_all(&mut node.env, journal)
        })
    }

    pub(super) fn add_record(&mut self, id: JournalId, record: Record) -> Result<&mut Record> {
        self.env.check_not_moving()?;
        let (records, most) = (self.env.vault.records(), self.env.config.limits.journals_max);
        if !records.contains_key(&id) && records.values().filter(|r| !r.has_left()).count() >= most
        {
            return Err(Error::Refused(format!(
                "this phone already holds its limit of {most} journals"
            )));
        }
        Ok(self.env.vault.record_or(id, record))
    }

    /// Fails if this phone can take no seat as a device, or would abandon an identity other than `except`.
    pub(super) fn check_free(&mut self, except: Option<JournalId>) -> Result<()> {
        self.env.vault.check_fit_for_seats()?;
        let Some(own) = self.env.own_journal().filter(|own| Some(*own) != except) else {
            return Ok(());
        };
        if self.env.former().is_some() {
            let why = "this phone keeps a former identity beside its successor: abandon one first";
            return Err(Error::Refused(why.into()));
        }
        match self.with(own, |node, journal| {
            Ok((node.net.phase(&node.env, journal)?, holds_data(journal)))
        })? {
            (Phase::Deleted, _) | (Phase::Removed | Phase::SeatLost | Phase::Invited, false) => {
                Ok(())
            }
            (Phase::Draft, false) if except.is_some() => Ok(()),
            (Phase::Removed | Phase::SeatLost | Phase::Invited | Phase::Draft, true) => {
                Err(Error::Refused(
                    "this phone holds the data of an identity, which another would hide: export \
                     what you need and abandon that identity, or give the phone a seat in it"
                        .into(),
                ))
            }
            _ => Err(Error::Refused("this phone is already a device of an identity".into())),
        }
    }

    /// Fails if a holder's seat in its own journal would hide saves that no guardian may have.
    fn check_all_settled(&mut self, id: JournalId) -> Result<()> {
        self.with(id, |node, journal| {
            let is_pending = journal.live_branches().any(|(tip, _)| !journal.root.settled.has(tip));
            if holds_data(journal) && (is_pending || node.owner().count_orphans(journal)? > 0) {
                return Err(Error::Refused(
                    "this phone holds saves of that identity that were never acknowledged, which a \
                     holder's seat would hide: export what you need and abandon the identity first"
                        .into(),
                ));
            }
            Ok(())
        })
    }

    /// Makes each next acceptance use a new key. The ones that wait are in the notes of a device
    /// seat that may have been removed, so their revocations may be on the way.
    fn forget_invitations(&mut self) -> Result<()> {
        for id in self.env.journals() {
            let record = self.env.vault.record(id)?;
            if record.role != Role::Device && record.invited.is_some() {
                self.env.vault.record_mut(id)?.forget_invitation();
            }
        }
        Ok(())
    }

    pub(super) fn become_own(&mut self, id: JournalId) -> Result<()> {
        if self.env.own_journal().is_some_and(|old| old != id) {
            self.leave_own("this phone joined another identity")?;
        }
        self.env.vault.set_restored(None);
        if self.env.vault.own_mut().journal.replace(id) != Some(id) {
            self.owner().renew_notes()?;
        }
        Ok(())
    }

    pub(super) fn leave_own(&mut self, why: &str) -> Result<()> {
        let old = self.env.own()?;
        self.seal_own()?;
        self.env.refuse_all(why);
        let record = self.env.vault.record_mut(old)?;
        let has_given_key = record.founding.is_none() && !record.seats.is_empty();
        record.abandon();
        if has_given_key {
            self.env.disown_erased_keys(old)?;
        }
        (self.state.reader, self.state.indexing) = Default::default();
        self.env.vault.own_mut().journal = None;
        self.env.emit(crate::Event::Changed(None));
        self.return_to_former()?;
        self.forget_invitations()
    }
}

impl Env {
    pub fn peer_secret(&self) -> Result<&SigningSecret> {
        Ok(self.vault.phone())
    }

    pub fn card(&self) -> Result<Card> {
        let contact = Contact {
            key: PeerKey(self.peer_secret()?.public()),
            address: self.config.address.clone(),
        };
        Ok(Card { name: self.config.name.clone(), contact })
    }
}

/// Whether this phone has facts of `journal`, and has been given a key to them.
pub(super) fn holds_data(journal: &Journal) -> bool {
    journal.fact_count() > 0 && journal.root.local.newest_key.is_some()
}

impl Node {
    pub(crate) fn opens_a_share(&self, replica: &mut Self, id: JournalId) -> Result<bool> {
        let deal =
            replica.with(id, |node, journal| node.env.deal_at(journal, journal.epoch.dealt))?;
        let opens = |seat| {
            (0..deal.shares.len()).any(|at| self.env.open_share(id, &deal, (at, seat)).is_some())
        };
        Ok(self.env.vault.record(id)?.keys().copied().any(opens))
    }
}
