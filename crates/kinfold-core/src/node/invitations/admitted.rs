//! The acceptances that wait on a device: whose terms it takes, and for how long it keeps them.

use serde::{Deserialize, Serialize};

use crate::ids::decode;
use crate::journal::{Journal, Shares};
use crate::limits::{ADMITTED_MAX, INVITATION_DAYS, REVOKING_DAYS};
use crate::node::env::record::{Intent, Moment};
use crate::node::{DAY_S, Env};
use crate::roster::Seat;
use crate::rows::{RowKey, Table, missing};
use crate::token::{Accepted, Inviter, Offer, SignedPin, Terms};
use crate::{Error, Hash, PeerKey, Result, Role};

#[derive(Serialize, Deserialize)]
pub(in crate::node) struct Admitted {
    pub accepted: Accepted,
    /// Its invitation's terms, and their date by this phone's clocks. Earlier releases kept neither.
    pub terms: Option<(Terms, Moment)>,
    /// The pin that came when its code was compared.
    pub pin: Option<SignedPin>,
}

impl Env {
    /// What this phone offers now, as an inviter or a successor.
    pub(super) fn offer(&self) -> Offer {
        let quota_bytes = Shares::of(&self.config.limits).quota_bytes;
        Offer { wall_s: self.now.wall_s, steady_s: self.steady_s(), quota_bytes }
    }

    /// Keeps an acceptance, if its terms are those of a recent invitation.
    pub(super) fn admit(
        &mut self,
        journal: &Journal,
        accepted: &Accepted,
        terms: &Terms,
        pin: Option<SignedPin>,
    ) -> Result<()> {
        let Offer { wall_s, steady_s, .. } = terms.offer;
        // Steady time is one phone's own.
        let steady_s =
            match self.inviter(journal, accepted.role, terms)? == self.card()?.contact.key {
                true => steady_s,
                false => self.steady_s().saturating_sub(self.now.wall_s.saturating_sub(wall_s)),
            };
        let date = Moment { wall_s, steady_s };
        let terms = Some((terms.clone(), date));
        // A renewal needs no call, so a thief of that phone could bring it.
        let pin = self.earlier_pin(journal, accepted)?.unwrap_or(pin);
        let admitted = Admitted { accepted: accepted.clone(), terms, pin };
        if self.is_older(date, INVITATION_DAYS) {
            return Err(Error::Refused(format!(
                "this acceptance answers an invitation that is over {INVITATION_DAYS} days old, or a \
                 clock is wrong: make a new invitation here"
            )));
        }
        if self.all_admitted(journal)?.len() >= ADMITTED_MAX
            && self.forget_expired(journal, |_| true)?.is_empty()
        {
            return Err(Error::Refused(format!(
                "{ADMITTED_MAX} acceptances already wait for a seat"
            )));
        }
        self.rows.put(&row(journal, accepted.seat.phone()), &admitted)
    }

    /// The acceptances whose seats are unused. It forgets the others.
    pub(super) fn all_admitted(&mut self, journal: &Journal) -> Result<Vec<Admitted>> {
        let (table, mut waiting) = (journal.key(Table::Admitted), Vec::new());
        for (row, Accepted { seat, .. }) in
            self.rows.scan(&table, &table.clone().end(), ADMITTED_MAX)?
        {
            match journal.was_seated(&mut self.rows, seat.key)? {
                true => self.rows.delete(&row)?,
                false => waiting.extend(self.admitted(journal, seat.phone())?),
            }
        }
        Ok(waiting)
    }

    pub(super) fn admitted(
        &mut self,
        journal: &Journal,
        phone: PeerKey,
    ) -> Result<Option<Admitted>> {
        let row = row(journal, phone);
        let found = self.rows.first_bytes(&row, &row.clone().next())?;
        let read = |(_, bytes): (_, Vec<u8>)| {
            let unpinned = || decode(&bytes).or_else(|| Some((decode(&bytes)?, None)));
            let earlier =
                || unpinned().map(|(accepted, terms)| Admitted { accepted, terms, pin: None });
            decode(&bytes).or_else(earlier).ok_or_else(missing)
        };
        found.map(read).transpose()
    }

    /// Fails if any of `seats` comes from an invitation that has expired, and forgets those.
    pub(in crate::node) fn check_dates<'a>(
        &mut self,
        journal: &Journal,
        seats: impl Iterator<Item = &'a Seat> + Clone,
    ) -> Result<()> {
        let names = self.forget_expired(journal, |seat| seats.clone().any(|it| it == seat))?;
        if names.is_empty() {
            return Ok(());
        }
        Err(Error::Refused(format!(
            "{} accepted an invitation that is over {INVITATION_DAYS} days old now, and must accept a new one \
             to be admitted again",
            names.join(" and ")
        )))
    }

    /// Returns the names of the acceptances that it forgot.
    fn forget_expired(
        &mut self,
        journal: &Journal,
        is_meant: impl Fn(&Seat) -> bool,
    ) -> Result<Vec<String>> {
        let mut names = Vec::new();
        for admitted in self.all_admitted(journal)? {
            let (seat, date) = (&admitted.accepted.seat, self.date_of(journal, &admitted)?);
            if is_meant(seat) && self.is_older(date, INVITATION_DAYS) {
                self.rows.delete(&row(journal, seat.phone()))?;
                let mut expired = self.expired(journal)?;
                expired.insert(0, (admitted.accepted.id(), admitted.pin));
                expired.truncate(ADMITTED_MAX);
                self.rows.put(&journal.key(Table::Expired), &expired)?;
                names.push(format!("{:?}", self.first_card(journal.id, seat).name));
            }
        }
        Ok(names)
    }

    /// Whether this device has admitted the very seat of `accepted`, and that is still unused.
    pub(super) fn has_admitted(&mut self, journal: &Journal, accepted: &Accepted) -> Result<bool> {
        Ok(self.earlier_pin(journal, accepted)?.is_some()
            && !journal.was_seated(&mut self.rows, accepted.seat.key)?)
    }

    /// If this device has admitted that seat before: the pin that it had then, if any.
    fn earlier_pin(
        &mut self,
        journal: &Journal,
        accepted: &Accepted,
    ) -> Result<Option<Option<SignedPin>>> {
        let waiting =
            self.admitted(journal, accepted.seat.phone())?.map(|it| (it.accepted.id(), it.pin));
        let (wanted, mut earlier) =
            (accepted.id(), self.expired(journal)?.into_iter().chain(waiting));
        Ok(earlier.find(|(id, _)| *id == wanted).map(|(_, pin)| pin))
    }

    pub(in crate::node) fn admitted_pin(
        &mut self,
        journal: &Journal,
        seat: &Seat,
    ) -> Result<Option<SignedPin>> {
        let admitted = self.admitted(journal, seat.phone())?;
        Ok(admitted.filter(|it| it.accepted.seat == *seat).and_then(|it| it.pin))
    }

    fn expired(&mut self, journal: &Journal) -> Result<Vec<(Hash, Option<SignedPin>)>> {
        Ok(self.rows.get(&journal.key(Table::Expired))?.unwrap_or_default())
    }

    /// Keeps the dates of the seats that `intent` would give in the vault, where the operation is.
    pub(in crate::node) fn note_dates(&mut self, journal: &Journal, intent: &Intent) -> Result<()> {
        let mut dates = self.vault.record(journal.id)?.device.invited.clone();
        let open = || self.vault.own().open.iter().flat_map(|it| it.intent.seats());
        dates.retain(|(key, _)| open().any(|seat| seat.key == *key));
        for seat in intent.seats() {
            let admitted = self.admitted(journal, seat.phone())?;
            if let Some(admitted) = admitted.filter(|it| it.accepted.seat == *seat) {
                dates.push((seat.key, self.date_of(journal, &admitted)?));
            }
        }
        self.vault.device_mut(journal.id)?.date_invitations(dates);
        Ok(())
    }

    /// Fails if `intent` would give a seat so late that its revocation is no longer sent in each wake.
    pub(in crate::node) fn check_not_late(
        &mut self,
        journal: &Journal,
        intent: &Intent,
    ) -> Result<()> {
        let own = self.card()?.contact.key;
        for seat in intent.seats() {
            let mut dates = self.vault.record(journal.id)?.device.invited.iter();
            let date = match dates.find(|(key, _)| *key == seat.key) {
                Some((_, date)) => *date,
                None => self.dates_since(journal)?,
            };
            let is_new = seat.phone() != own && !journal.was_seated(&mut self.rows, seat.key)?;
            if is_new && self.is_older(date, REVOKING_DAYS) {
                return Err(Error::Invalid(format!(
                    "{:?} accepted an invitation that is over {REVOKING_DAYS} days old now, and \
                     must accept a new one",
                    self.first_card(journal.id, seat).name
                )));
            }
        }
        Ok(())
    }

    fn date_of(&mut self, journal: &Journal, admitted: &Admitted) -> Result<Moment> {
        admitted.terms.as_ref().map_or_else(|| self.dates_since(journal), |(_, date)| Ok(*date))
    }

    fn is_older(&self, date: Moment, days: u8) -> bool {
        self.age_s(date) > u64::from(days) * DAY_S
    }

    /// The phone that signed `terms` for `role`, if it may offer that.
    fn inviter(&self, journal: &Journal, role: Role, terms: &Terms) -> Result<PeerKey> {
        let (epoch, own) = (&journal.epoch, self.card()?.contact.key);
        let has_signed = |phone: &PeerKey| terms.is_signed_by(*phone, (journal.id, role));
        let leavers = epoch.leavers.iter().map(|seat| (Role::Guardian, seat));
        let phones_of = |wanted| {
            let seats = epoch.seats().chain(leavers.clone());
            seats.filter(move |(held, _)| *held == wanted).map(|(_, seat)| seat.phone())
        };
        let (inviter, cause) = match terms.inviter {
            Inviter::Device => (
                [own].into_iter().chain(phones_of(Role::Device)).find(has_signed),
                "its role or date was changed, or it was made by a device that has been removed \
                 or that this one has not heard of",
            ),
            Inviter::Predecessor
                if terms.offer.quota_bytes < Shares::of(&self.config.limits).quota_bytes =>
            {
                return Err(Error::Refused(
                    "that phone's `journal_bytes_max` is below this one's, so it could not hold \
                     all the data"
                        .into(),
                ));
            }
            Inviter::Predecessor => (
                phones_of(role).filter(|_| role != Role::Device).find(has_signed),
                "it comes from `wards`, and the phone that it succeeds has no such seat now",
            ),
        };
        inviter.ok_or_else(|| {
            Error::Refused(format!(
                "this acceptance answers no invitation of this identity, since {cause}: make a new \
                 invitation here"
            ))
        })
    }
}

pub(super) fn row(journal: &Journal, phone: PeerKey) -> RowKey {
    journal.key(Table::Admitted).bytes(&phone.0)
}
