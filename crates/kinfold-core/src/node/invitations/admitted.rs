//! The acceptances that wait on a device: whose terms it takes, and for how long it keeps them.

use serde::{Deserialize, Serialize};

use crate::ids::decode;
use crate::journal::Journal;
use crate::limits::{HOLDERS_MAX, INVITATION_DAYS};
use crate::node::home::record::Moment;
use crate::node::{DAY_S, Home};
use crate::roster::Seat;
use crate::rows::{RowKey, Table, missing};
use crate::token::{Accepted, Inviter, Offer, Terms};
use crate::{Error, PeerKey, Result, Role};

/// The most acceptances that wait for a seat on one device.
const ADMITTED_MAX: usize = 8 * HOLDERS_MAX;

#[derive(Serialize, Deserialize)]
pub(in crate::node) struct Admitted {
    pub accepted: Accepted,
    /// Its invitation's terms, and their date by this phone's clocks. Earlier releases kept neither.
    pub terms: Option<(Terms, Moment)>,
}

impl Home {
    /// What this phone offers now, as an inviter or a successor.
    pub(super) fn offer(&self) -> Offer {
        let quota_bytes = self.config.limits.journal_bytes_max;
        Offer { wall_s: self.now.wall_s, steady_s: self.steady_s(), quota_bytes }
    }

    /// Keeps an acceptance, if its terms are those of a recent invitation.
    pub(super) fn admit(
        &mut self,
        journal: &Journal,
        accepted: &Accepted,
        terms: &Terms,
    ) -> Result<()> {
        let Offer { wall_s, steady_s, .. } = terms.offer;
        // Steady time is one phone's own.
        let steady_s =
            match self.inviter(journal, accepted.role, terms)? == self.card()?.contact.key {
                true => steady_s,
                false => self.steady_s().saturating_sub(self.now.wall_s.saturating_sub(wall_s)),
            };
        let terms = Some((terms.clone(), Moment { wall_s, steady_s }));
        let admitted = Admitted { accepted: accepted.clone(), terms };
        if self.is_older(&admitted, INVITATION_DAYS) {
            return Err(Error::Refused(format!(
                "this acceptance answers an invitation that is over {INVITATION_DAYS} days old, or a \
                 clock is wrong: make a new invitation here"
            )));
        }
        if self.all_admitted(journal)?.len() >= ADMITTED_MAX
            && self.forget_older(journal, INVITATION_DAYS, |_| true)?.is_empty()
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
            let undated = || Some(Admitted { accepted: decode(&bytes)?, terms: None });
            decode(&bytes).or_else(undated).ok_or_else(missing)
        };
        found.map(read).transpose()
    }

    /// Fails if any of `seats` comes from an invitation that is over `days` old, and forgets those.
    pub(in crate::node) fn check_dates<'a>(
        &mut self,
        journal: &Journal,
        seats: impl Iterator<Item = &'a Seat> + Clone,
        days: u8,
    ) -> Result<()> {
        let names = self.forget_older(journal, days, |seat| seats.clone().any(|it| it == seat))?;
        if names.is_empty() {
            return Ok(());
        }
        Err(Error::Refused(format!(
            "{} accepted an invitation that is over {days} days old now, and must accept a new one \
             to be admitted again",
            names.join(" and ")
        )))
    }

    /// Returns the names of the acceptances that it forgot.
    fn forget_older(
        &mut self,
        journal: &Journal,
        days: u8,
        is_meant: impl Fn(&Seat) -> bool,
    ) -> Result<Vec<String>> {
        let mut names = Vec::new();
        for admitted in self.all_admitted(journal)? {
            let seat = &admitted.accepted.seat;
            if is_meant(seat) && self.is_older(&admitted, days) {
                self.rows.delete(&row(journal, seat.phone()))?;
                names.push(format!("{:?}", self.first_card(journal.id, seat).name));
            }
        }
        Ok(names)
    }

    fn is_older(&self, admitted: &Admitted, days: u8) -> bool {
        admitted.terms.as_ref().is_some_and(|(_, at)| self.age_s(*at) > u64::from(days) * DAY_S)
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
                if terms.offer.quota_bytes < self.config.limits.journal_bytes_max =>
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
