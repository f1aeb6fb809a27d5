//! Inviting phones, accepting, and turning acceptances into a roster.

mod admitted;

use self::admitted::{Admitted, row};
use super::{Env, Node};
use crate::journal::{Journal, Shares};
use crate::proposal::{Change, Motion};
use crate::roster::{Circle, Seat};
use crate::rows::Table;
use crate::token::{Accepted, Inviter, Terms};
use crate::{Acceptance, Busy, Error, Holders, Invitation, PeerKey, Result, Role};

impl Node {
    /// An invitation to a seat in this phone's identity. Several people may use the same one, for 30 days.
    pub fn invite(&mut self, role: Role) -> Result<Invitation> {
        let id = self.env.own()?;
        self.with(id, |node, journal| node.keep_cards(journal, None))?;
        let mut invitation = self.env.vault.record(id)?.invitation(id, role);
        invitation.chain = self.with(id, |_, journal| Ok(journal.root.chain))?;
        self.env.keep_home(id);
        (invitation.mailboxes, invitation.home) = self.env.mailboxes_to_name(id);
        invitation.claims = self.claims_for(id, role)?;
        let (offer, phone) = (self.env.offer(), self.env.vault.phone());
        invitation.terms = Some(Terms::new((id, role), Inviter::Device, offer, phone));
        let own = self.env.card()?.contact;
        if own.address.is_some() && !invitation.contacts.contains(&own) {
            invitation.contacts.push(own);
        }
        Ok(invitation)
    }

    /// Agrees to hold a journal. The owner must be handed the acceptance.
    pub fn accept(&mut self, invitation: &Invitation) -> Result<Acceptance> {
        self.accept_succeeding(invitation, |node| node.take_offered_seat(invitation))
    }

    fn take_offered_seat(&mut self, invitation: &Invitation) -> Result<Acceptance> {
        let Invitation { journal: id, role, .. } = *invitation;
        let mut terms = invitation.terms.clone().ok_or_else(|| undated("invitation"))?;
        if terms.inviter == Inviter::Predecessor {
            terms.offer = self.env.offer();
        }
        let (needed, quota) =
            (terms.offer.quota_bytes, Shares::of(&self.env.config.limits).quota_bytes);
        if role != Role::Device && quota < needed {
            return Err(Error::Refused(format!(
                "that identity may grow to {needed} bytes, and this phone's `journal_bytes_max` \
                 lets it hold only {quota}"
            )));
        }
        if self.env.requested_seat(id).is_some() {
            return Err(Error::Refused("this phone has asked to recover that identity: cancel that operation before it takes another seat".into()));
        }
        Self::check_mailboxes(&invitation.mailboxes)?;
        self.expect_seat(
            id,
            role,
            &invitation.owner,
            invitation.identity,
            &invitation.contacts,
            &invitation.card_key,
        )?;
        self.net.learn_mailboxes(&mut self.env, id, (&invitation.mailboxes, &invitation.home))?;
        // Accepting twice gives one seat. After a commit, that seat may have come and gone.
        let (record, invited) = (self.env.vault.record(id)?, Some((role, invitation.chain)));
        let own =
            self.env.own_journal().filter(|own| *own != id).map(|own| self.env.vault.record(own));
        let own = own.transpose()?;
        let is_revoked = own.is_some_and(|own| own.has_left());
        let is_device = own.is_some_and(|own| own.device.ready && own.founding.is_none());
        // A phone that has abandoned the identity since no longer has that seat's key.
        let unseated = record.unseated.filter(|key| record.seats.contains(key));
        let unseated = unseated.filter(|_| record.invited == invited && !is_revoked);
        let seat = match unseated {
            Some(key) => self.seat(id, key)?,
            None => self.new_seat(id)?,
        };
        self.await_seat(id, role, seat.key)?;
        let record = self.env.vault.record_mut(id)?;
        record.accept_invitation(role, invitation.chain);
        if role != Role::Device && is_device && !is_revoked {
            // Its note waits for a fetch. If that brings its removal, it must revoke the seat itself.
            record.owe_note();
        }
        let consent = self.consent(id, &seat)?;
        let accepted = Accepted::new(id, role, seat, consent, &terms, self.env.vault.phone());
        let pin = self.pin(&accepted)?;
        Ok(Acceptance { accepted, name: self.env.config.name.clone(), terms: Some(terms), pin })
    }

    /// Keeps an acceptance for a genesis or an operation to seat, until its invitation is 30 days old.
    pub fn admit(&mut self, acceptance: &Acceptance) -> Result<()> {
        let Acceptance { accepted, name, terms, pin } = acceptance;
        let terms = terms.as_ref().ok_or_else(|| undated("acceptance"))?;
        if accepted.journal != self.env.own()? {
            return Err(Error::Invalid("this acceptance answers someone else's invitation".into()));
        }
        // A device that 0.5.0 seated has no key to the cards before this.
        self.with(accepted.journal, |node, journal| node.keep_cards(journal, None))?;
        if !accepted.is_genuine(terms)
            || *name != self.env.first_card(accepted.journal, &accepted.seat).name
        {
            return Err(Error::Invalid("this acceptance has a bad signature".into()));
        }
        self.with(accepted.journal, |node, journal| {
            if journal.root.number == 0 {
                return Err(Error::Busy(Busy::CatchingUp));
            }
            node.env.admit(journal, accepted, terms, pin.filter(|it| it.is_genuine(accepted)))
        })
    }

    /// Whether `acceptance` offers the same seat, with the same code, as one that this device has admitted,
    /// also if that has expired since. Admitting it then only moves the date, and needs no second call.
    pub fn is_renewal(&mut self, acceptance: &Acceptance) -> Result<bool> {
        let Acceptance { accepted, terms, .. } = acceptance;
        let is_genuine = terms.as_ref().is_some_and(|terms| accepted.is_genuine(terms));
        self.with(self.env.own()?, |node, journal| {
            Ok(is_genuine && node.env.has_admitted(journal, accepted)?)
        })
    }

    /// The acceptances that wait for a seat.
    pub fn admitted(&mut self) -> Result<Vec<Acceptance>> {
        self.with(self.env.own()?, |node, journal| {
            let all = node.env.all_admitted(journal)?.into_iter();
            let acceptance = |Admitted { accepted, terms, pin }| Acceptance {
                name: node.env.first_card(journal.id, &accepted.seat).name,
                accepted,
                terms: terms.map(|(terms, _)| terms),
                pin,
            };
            Ok(all.map(acceptance).collect())
        })
    }

    /// The current holders of this phone's identity.
    pub fn holders(&mut self) -> Result<Holders> {
        self.with(self.env.own()?, |node, journal| {
            node.check_roster(journal)?;
            let Circle { guardians, friends, threshold, wait_s } = &journal.epoch.circle;
            if journal.root.chain == 0 {
                let phase = node.net.phase(&node.env, journal)?;
                return Err(node.net.inactive(&mut node.env, journal, phase)?);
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

    pub(in crate::node) fn circle(
        &mut self,
        journal: &Journal,
        holders: &Holders,
    ) -> Result<Circle> {
        let mut seats = |phones: &[PeerKey], role| -> Result<Vec<Seat>> {
            phones.iter().map(|phone| self.seat_for(journal, *phone, role)).collect()
        };
        let (guardians, friends) =
            (seats(&holders.guardians, Role::Guardian)?, seats(&holders.friends, Role::Friend)?);
        Ok(Circle { guardians, friends, threshold: holders.threshold, wait_s: holders.wait_s })
    }

    /// The acceptance of `phone` for `role` whose seat is still unused.
    pub(in crate::node) fn acceptance(
        &mut self,
        journal: &Journal,
        phone: PeerKey,
        role: Role,
    ) -> Result<Accepted> {
        match self.env.admitted(journal, phone)?.map(|it| it.accepted) {
            Some(found)
                if found.role == role
                    && !journal.was_seated(&mut self.env.rows, found.seat.key)? =>
            {
                if role == Role::Device {
                    self.owner().check_may_seat(journal, &found.seat)?;
                }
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

    /// The seat that `phone` has newly accepted for `role`, or else its present one.
    fn seat_for(&mut self, journal: &Journal, phone: PeerKey, role: Role) -> Result<Seat> {
        let present =
            journal.epoch.seats().find(|(held, seat)| (*held, seat.phone()) == (role, phone));
        match (self.acceptance(journal, phone, role), present) {
            (Err(Error::NotFound(_)), Some((_, seat))) => Ok(seat.clone()),
            (acceptance, _) => Ok(acceptance?.seat),
        }
    }
}

impl Env {
    /// Forgets the acceptances with which present holders would have got the seats of `circle`.
    /// One that accepted and never came would otherwise hold up the next change too. Returns `why`
    /// the change ended, with a word on them.
    pub(in crate::node) fn forget_acceptances(
        &mut self,
        journal: &Journal,
        circle: &Circle,
        mut why: String,
    ) -> Result<String> {
        for seat in circle.seats() {
            let mut present = journal.epoch.circle.seats();
            if present.any(|it| it.phone() == seat.phone() && it.key != seat.key) {
                self.forget_acceptance(journal, seat)?;
                why += &format!(
                    "; {:?} gets a new seat only if admitted again",
                    self.first_card(journal.id, seat).name
                );
            }
        }
        Ok(why)
    }

    /// Forgets the acceptances of the phones that another device's change seated in epoch `number`.
    /// The next change from here would otherwise give them new seats unasked, and wait for them.
    pub(in crate::node) fn forget_overtaken(
        &mut self,
        journal: &Journal,
        number: u64,
    ) -> Result<()> {
        if let Motion::Change { proposer, change: Change::Deal { circle, .. }, .. } =
            journal.winner(&mut self.rows, number - 1)?.motion
            && !self.vault.record(journal.id)?.seats.contains(&proposer)
        {
            let before = journal.epoch_at(&mut self.rows, number - 1)?;
            for seat in circle.seats().filter(|seat| before.seat(seat.key).is_none()) {
                self.rows.delete(&row(journal, seat.phone()))?;
            }
        }
        Ok(())
    }

    pub(in crate::node) fn forget_admitted(&mut self, journal: &Journal) -> Result<()> {
        self.rows.delete(&journal.key(Table::Expired))?;
        let table = journal.key(Table::Admitted);
        self.rows.delete_range(&table, &table.clone().end())
    }

    /// Forgets the acceptance of `seat`, but not a later one by the same phone.
    pub(in crate::node) fn forget_acceptance(
        &mut self,
        journal: &Journal,
        seat: &Seat,
    ) -> Result<()> {
        if self.admitted(journal, seat.phone())?.is_some_and(|it| it.accepted.seat == *seat) {
            self.rows.delete(&row(journal, seat.phone()))?;
        }
        Ok(())
    }
}

fn undated(token: &str) -> Error {
    Error::Refused(format!(
        "this {token} has no date, since an earlier release of Kinfold made it: update the apps, \
         and start again with a new invitation from the owner"
    ))
}
