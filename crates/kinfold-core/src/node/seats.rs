//! Taking seats: founding an identity, invitations, and asking for a recovery.

use super::Node;
use super::record::{DeviceRecord, Intent, Record};
use super::shares::{Label, derive_key};
use crate::chain::Beginning;
use crate::crypto::{DataKey, Signature, SigningSecret};
use crate::journal::{Journal, Verdict};
use crate::limits::{HOLDERS_MAX, NAME_BYTES_MAX};
use crate::roster::{Circle, Genesis, Seat};
use crate::rows::{RowKey, Table};
use crate::{
    Acceptance, Busy, Card, Contact, Error, Hash, Holders, IdentityId, Invitation, JournalId,
    OperationId, PeerKey, Phase, RecoveryLink, Request, Result, Role, SeatKey,
};

/// The most acceptances that wait for a seat on one device.
const ADMITTED_MAX: usize = 8 * HOLDERS_MAX;
/// The most contacts that a token can bring.
const CONTACTS_MAX: usize = 32;

impl Node {
    /// The key with which this phone authenticates its links.
    pub fn peer_secret(&self) -> Result<&SigningSecret> {
        if self.is_relay() {
            return Err(Error::Refused("a relay's key is not in its node".into()));
        }
        Ok(self.keeper.phone())
    }

    /// This phone's name and contact.
    pub fn card(&self) -> Result<Card> {
        let contact = Contact {
            key: PeerKey(self.peer_secret()?.public()),
            address: self.config.address.clone(),
        };
        Ok(Card { name: self.config.name.clone(), contact })
    }

    /// Starts an identity as a draft. Saves work at once, and stay pending until it is founded.
    pub fn create_identity(&mut self) -> Result<JournalId> {
        self.check_free(None)?;
        let founding = self.keeper.new_secret(&mut self.rng);
        let id = JournalId::of(founding);
        let mut record = Record::new(Role::Device);
        (record.founding, record.device.ready) = (Some(founding), true);
        record.owner.clone_from(&self.config.name);
        self.add_record(id, record)?;
        self.new_seat(id)?;
        self.become_own(id)?;
        self.with(id, Self::redraft)?;
        Ok(id)
    }

    /// An invitation to a seat in this phone's identity. Several people may use the same one.
    pub fn invite(&mut self, role: Role) -> Result<Invitation> {
        let id = self.own()?;
        let mut invitation = self.keeper.record(id)?.invitation(id, role);
        invitation.chain = self.with(id, |_, journal| Ok(journal.root.chain))?;
        let own = self.card()?.contact;
        if own.address.is_some() && !invitation.contacts.contains(&own) {
            invitation.contacts.push(own);
        }
        Ok(invitation)
    }

    /// Agrees to hold a journal. The owner must be handed the acceptance.
    pub fn accept(&mut self, invitation: &Invitation) -> Result<Acceptance> {
        let Invitation { journal: id, role, .. } = *invitation;
        if self.keeper.own().request().is_some_and(|request| request.journal() == id) {
            return Err(Error::Refused("this phone has asked to recover that identity, and takes no other seat until the guardians have answered".into()));
        }
        self.expect_seat(id, role, &invitation.owner, invitation.identity, &invitation.contacts)?;
        // Accepting twice gives one seat. After a commit, that seat may have come and gone.
        let (record, invited) = (self.keeper.record(id)?, Some((role, invitation.chain)));
        let unseated = record.unseated.filter(|_| record.invited == invited);
        let seat = match unseated {
            Some(key) => self.seat(key)?,
            None => self.new_seat(id)?,
        };
        self.await_seat(id, role, seat.key)?;
        self.keeper.record_mut(id)?.invited = invited;
        let consent = self.consent(id, &seat)?;
        Ok(Acceptance::new(id, role, seat, consent, self.keeper.phone()))
    }

    /// Keeps an acceptance until a genesis or an operation seats its phone.
    pub fn admit(&mut self, acceptance: &Acceptance) -> Result<()> {
        if acceptance.journal != self.own()? {
            return Err(Error::Invalid("this acceptance answers someone else's invitation".into()));
        }
        if !acceptance.is_genuine() {
            return Err(Error::Invalid("this acceptance has a bad signature".into()));
        }
        if self.admitted()?.len() >= ADMITTED_MAX {
            return Err(Error::Refused(format!(
                "{ADMITTED_MAX} acceptances already wait for a seat"
            )));
        }
        self.with(acceptance.journal, |node, journal| {
            if journal.root.number == 0 {
                return Err(Error::Busy(Busy::CatchingUp));
            }
            node.rows.put(&admitted_key(journal, acceptance.phone()), acceptance)
        })
    }

    /// The acceptances that wait for a seat.
    pub fn admitted(&mut self) -> Result<Vec<Acceptance>> {
        self.with(self.own()?, |node, journal| {
            let (table, mut waiting) = (journal.key(Table::Admitted), Vec::new());
            for (row, acceptance) in
                node.rows.scan::<Acceptance>(&table, &table.clone().end(), ADMITTED_MAX)?
            {
                if journal.was_seated(&mut node.rows, &acceptance.seat.key.0)? {
                    node.rows.delete(&row)?;
                } else {
                    waiting.push(acceptance);
                }
            }
            Ok(waiting)
        })
    }

    /// Signs the genesis and deals the threshold key. `devices` are the owner's other devices.
    pub fn found(&mut self, devices: &[PeerKey], holders: &Holders) -> Result<IdentityId> {
        self.with(self.own()?, |node, journal| {
            let record = node.keeper.record(journal.id)?;
            let (Some(founding_key), Some(device)) = (record.founding, node.device(journal)) else {
                return Err(Error::Refused(
                    "this identity is already founded, or this phone is not its founder".into(),
                ));
            };
            let mut seats = vec![node.seat(device.seat.key)?];
            for phone in devices {
                seats.push(node.acceptance(journal, *phone, Role::Device)?.seat);
            }
            let circle = node.circle(journal, holders)?;
            circle.check(seats.iter()).map_err(Error::Invalid)?;
            let (deal, secret) = node.deal(journal, &circle)?.ok_or(Error::Busy(Busy::Keys))?;
            let mut genesis =
                Genesis { founding_key, devices: seats, circle, deal, signature: Signature::NONE };
            let identity = genesis.identity();
            genesis.signature = node.keeper.secret(founding_key)?.sign(&Hash(identity.0));
            if journal.offer_beginning(&mut node.rows, 0, &Beginning::Genesis(genesis), || 0)?
                != Verdict::Stored
            {
                return Err(Error::Invalid("the genesis does not check".into()));
            }
            for label in [Label::Wrap(0), Label::Data(0)] {
                let key =
                    derive_key(&secret.sign(label.namespace(), &node.key_message(journal, label)?));
                node.keep_key(journal, label, &key)?;
            }
            let record = node.keeper.record_mut(journal.id)?;
            (record.founding, record.device.challenged_s) = (None, node.now.wall_s);
            Ok(identity)
        })
    }

    /// The current holders of this phone's identity.
    pub fn holders(&mut self) -> Result<Holders> {
        self.with(self.own()?, |node, journal| {
            let Circle { guardians, friends, threshold, wait_s } = &journal.epoch.circle;
            if journal.root.chain == 0 {
                let phase = node.phase(journal)?;
                return Err(node.inactive(journal, phase)?);
            }
            let phones = |seats: &[Seat]| seats.iter().map(Seat::phone).collect();
            Ok(Holders {
                guardians: phones(guardians),
                friends: phones(friends),
                threshold: *threshold,
                wait_s: *wait_s,
            })
        })
    }

    /// What a guardian gives an owner who has lost every device.
    pub fn recovery_link(&mut self, journal: JournalId) -> Result<RecoveryLink> {
        self.keeper.record(journal)?;
        self.with(journal, |node, journal| {
            let epoch = &journal.epoch;
            if journal.root.chain < node.keeper.record(journal.id)?.chain.max(1) {
                return Err(Error::Busy(Busy::CatchingUp));
            }
            let holders = epoch.circle.seats().map(|seat| seat.card.contact.clone());
            Ok(RecoveryLink {
                journal: journal.id,
                identity: epoch.identity,
                owner: epoch.owner.clone(),
                generation: epoch.generation,
                threshold: epoch.circle.threshold,
                bytes: journal.root.bytes,
                contacts: holders.filter(|contact| contact.address.is_some()).collect(),
            })
        })
    }

    /// Asks to become the identity's only device. Each guardian must be handed the request.
    pub fn recover(&mut self, link: &RecoveryLink) -> Result<(OperationId, Request)> {
        let open = self.keeper.own().open.first().map(|operation| operation.id);
        if let Some((id, request)) = open.zip(self.keeper.own().request())
            && request.journal() == link.journal
            && request.generation >= link.generation
        {
            return Ok((id, request.clone()));
        }
        if self.own_journal() == Some(link.journal)
            && self.with(link.journal, |node, journal| Ok(node.device(journal).is_some()))?
        {
            return Err(Error::Refused("this phone is already a device of that identity".into()));
        }
        self.expect_seat(
            link.journal,
            Role::Device,
            &link.owner,
            Some(link.identity),
            &link.contacts,
        )?;
        self.refuse_all("a newer request replaced it");
        let seat = self.new_seat(link.journal)?;
        let request = Request::new(link, seat.clone(), self.keeper.secret(seat.key)?);
        let record = &mut self.keeper.record_mut(link.journal)?.device;
        (record.ready, record.needs_base, record.written) = (false, true, Vec::new());
        let intent = Intent::Recover {
            request: request.clone(),
            threshold: link.threshold,
            expected_bytes: link.bytes,
        };
        let id = self.queue(intent);
        self.keeper.own_mut().recovery = Some(id);
        self.await_seat(link.journal, Role::Device, seat.key)?;
        Ok((id, request))
    }

    /// This phone's newest recovery, open or finished.
    pub fn recovery(&self) -> Option<OperationId> {
        self.keeper.own().recovery
    }

    /// Gives a draft its rows and its first key, when it is new or its data folder was lost.
    pub(super) fn redraft(&mut self, journal: &mut Journal) -> Result<()> {
        let record = self.keeper.record(journal.id)?;
        if let Some(founder) =
            record.seats.first().filter(|_| record.founding.is_some() && journal.root.number == 0)
        {
            let founder = self.seat(*founder)?;
            journal.draft(&mut self.rows, self.totals.allocate(), &founder)?;
            let key = DataKey::generate(&mut self.rng);
            self.keep_data_key(journal, 0, &key)?;
        }
        Ok(())
    }

    pub(super) fn new_seat(&mut self, id: JournalId) -> Result<Seat> {
        let key = self.keeper.new_secret(&mut self.rng);
        self.keeper.record_mut(id)?.seats.push(key);
        self.seat(key)
    }

    pub(super) fn circle(&mut self, journal: &Journal, holders: &Holders) -> Result<Circle> {
        let mut seats = |phones: &[PeerKey], role| -> Result<Vec<Seat>> {
            phones.iter().map(|phone| self.seat_for(journal, *phone, role)).collect()
        };
        let (guardians, friends) =
            (seats(&holders.guardians, Role::Guardian)?, seats(&holders.friends, Role::Friend)?);
        Ok(Circle { guardians, friends, threshold: holders.threshold, wait_s: holders.wait_s })
    }

    /// The acceptance of `phone` for `role` whose seat is still unused.
    pub(super) fn acceptance(
        &mut self,
        journal: &Journal,
        phone: PeerKey,
        role: Role,
    ) -> Result<Acceptance> {
        match self.rows.get::<Acceptance>(&admitted_key(journal, phone))? {
            Some(found)
                if found.role == role
                    && !journal.was_seated(&mut self.rows, &found.seat.key.0)? =>
            {
                Ok(found)
            }
            _ => {
                let role = format!("{role:?}").to_lowercase();
                Err(Error::NotFound(format!(
                    "phone {phone:.16} has not accepted an invitation to be a {role}"
                )))
            }
        }
    }

    pub(super) fn consent(&self, id: JournalId, seat: &Seat) -> Result<Signature> {
        Ok(self.keeper.secret(seat.key)?.sign(&seat.consent(id)))
    }

    /// The seat that `phone` has newly accepted for `role`, or else its present one.
    fn seat_for(&mut self, journal: &Journal, phone: PeerKey, role: Role) -> Result<Seat> {
        let present =
            journal.epoch.seats().find(|(held, seat)| (*held, seat.phone()) == (role, phone));
        match (self.acceptance(journal, phone, role), present) {
            (Err(Error::NotFound(_)), Some((_, seat))) => Ok(seat.clone()),
            (acceptance, _) => Ok(acceptance?.seat),
        }
    }

    fn seat(&self, key: SeatKey) -> Result<Seat> {
        Ok(Seat { key, seal: self.keeper.secret(key)?.seal_key(), card: self.card()? })
    }

    /// Checks that this phone may take a seat in journal `id`, and gives the journal a record.
    fn expect_seat(
        &mut self,
        id: JournalId,
        role: Role,
        owner: &str,
        identity: Option<IdentityId>,
        contacts: &[Contact],
    ) -> Result<()> {
        let long =
            |contact: &Contact| contact.address.as_ref().is_some_and(|a| a.len() > NAME_BYTES_MAX);
        if owner.len() > NAME_BYTES_MAX
            || contacts.len() > CONTACTS_MAX
            || contacts.iter().any(long)
        {
            return Err(Error::Invalid("a name or an address is over its limit".into()));
        }
        if let Ok(record) = self.keeper.record(id) {
            if record.identity.zip(identity).is_some_and(|(known, named)| known != named) {
                return Err(Error::Invalid(
                    "this names another identity than the one that this phone holds".into(),
                ));
            }
            if record.founding.is_some()
                || (!record.retired && (record.role == Role::Device) != (role == Role::Device))
            {
                return Err(Error::Refused(
                    "a phone cannot be both a device and a holder of one identity".into(),
                ));
            }
        }
        if role == Role::Device {
            self.check_free(Some(id))?;
        }
        let record = self.add_record(id, Record::new(role))?;
        owner.clone_into(&mut record.owner);
        record.identity = record.identity.or(identity);
        record.contacts.retain(|known| contacts.iter().all(|contact| contact.key != known.key));
        record.contacts.splice(..0, contacts.iter().cloned());
        record.contacts.truncate(CONTACTS_MAX);
        Ok(())
    }

    fn await_seat(&mut self, id: JournalId, role: Role, seat: SeatKey) -> Result<()> {
        let record = self.keeper.record_mut(id)?;
        if std::mem::take(&mut record.retired) {
            record.role = role;
            record.device =
                DeviceRecord { needs_base: record.device.needs_base, ..DeviceRecord::default() };
        }
        (record.unseated, record.invited) = (Some(seat), None);
        record.guardian.resigned_until_s = None;
        if role == Role::Device {
            self.become_own(id)?;
        } else if self.own_journal() == Some(id) {
            self.keeper.own_mut().journal = None;
        }
        self.with(id, |node, journal| node.reopen_all(journal))
    }

    fn add_record(&mut self, id: JournalId, record: Record) -> Result<&mut Record> {
        let (records, most) = (self.keeper.records(), self.config.limits.journals_max);
        if self.is_relay()
            || (!records.contains_key(&id)
                && records.values().filter(|r| !r.retired).count() >= most)
        {
            return Err(Error::Refused(format!(
                "this phone already holds its limit of {most} journals"
            )));
        }
        Ok(self.keeper.record_or(id, record))
    }

    /// Fails if this phone is a device of an identity other than `except` that it would abandon.
    fn check_free(&mut self, except: Option<JournalId>) -> Result<()> {
        let Some(own) = self.own_journal().filter(|own| Some(*own) != except) else {
            return Ok(());
        };
        match self.with(own, |node, journal| Ok((node.phase(journal)?, journal.fact_count())))? {
            (Phase::Removed | Phase::SeatLost | Phase::Invited, _) => Ok(()),
            (Phase::Draft, 0) if except.is_some() => Ok(()),
            _ => Err(Error::Refused("this phone is already a device of an identity".into())),
        }
    }

    fn become_own(&mut self, id: JournalId) -> Result<()> {
        if let Some(old) = self.own_journal().filter(|old| *old != id) {
            self.seal_own()?;
            self.refuse_all("this phone joined another identity");
            let record = self.keeper.record_mut(old)?;
            (record.retired, record.founding, record.seats) = (true, None, Vec::new());
            (self.data_keys, self.opened, self.read_last) = (Vec::new(), Vec::new(), None);
        }
        self.keeper.own_mut().journal = Some(id);
        Ok(())
    }
}

fn admitted_key(journal: &Journal, phone: PeerKey) -> RowKey {
    journal.key(Table::Admitted).bytes(&phone.0)
}
