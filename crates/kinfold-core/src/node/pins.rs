//! Telling a holder's new phone from a stranger's.
//!
//! **Invariant.** Only a present device of Ben's identity is called Ben, and only for his own revoked seat.
//!
//! Ben's acceptance has a pin, in which its seat names his identity. Ann keeps that in her journal. An
//! acceptance of his new phone names the identity too, and a look-up shows whether it is a device of that.

use std::time::Duration;

use super::Node;
use super::owner::values::body::Value;
use super::owner::values::write::Lost;
use crate::ids::{decode, encode};
use crate::journal::Journal;
use crate::roster::Circle;
use crate::token::{Accepted, Person, Pin, SignedPin};
use crate::{
    Acceptance, Contact, Error, Hash, Holder, IdentityId, JournalId, Key, Lane, LookedUp, Result,
    Role, Scope, SeatKey,
};

const CONTEXT: &str = "kinfold:pins";
/// The longest for which relays that all hide a removal can make the removed device pass. Guardians who
/// wake daily keep `as_of` under this, and a quorum of them has just been awake for the removal.
const KEYS_AGE_MAX: Duration = Duration::from_secs(2 * super::DAY_S);
/// How many lists of pins are read at a time.
const PAGE_KEYS: usize = 64;

/// An acceptance's claim to come from a holder whose seat is revoked. A look-up of that identity decides it.
pub struct HolderClaim {
    /// The journal to look up.
    pub journal: JournalId,
    /// Its identity.
    pub identity: IdentityId,
    /// How many mailboxes a journal has, as this phone counts.
    pub mailboxes: usize,
    /// The relays that this phone would use as spares.
    pub spares: Vec<Contact>,
    /// The device that has signed the acceptance, and the one that had the revoked seat.
    devices: [SeatKey; 2],
    holder: Holder,
}

impl Node {
    /// Whose new phone `acceptance` claims to be from, unless this phone can rule that out without a look-up.
    pub fn claimed_holder(&mut self, acceptance: &Acceptance) -> Result<Option<HolderClaim>> {
        let Acceptance { accepted, terms, pin, .. } = acceptance;
        let is_genuine = Some(accepted.journal) == self.env.own_journal()
            && terms.as_ref().is_some_and(|terms| accepted.is_genuine(terms));
        let pin = pin.filter(|it| is_genuine && it.is_genuine(accepted));
        let Some((new, identity)) =
            pin.and_then(|it| Some((it.pin.person, it.pin.person.identity?)))
        else {
            return Ok(None);
        };
        self.with(accepted.journal, |node, journal| {
            let seats = journal.epoch.seats().filter(|(role, seat)| {
                *role == accepted.role && *role != Role::Device && journal.is_revoked(seat.key)
            });
            for (role, seat) in Vec::from_iter(seats.map(|(role, seat)| (role, seat.clone()))) {
                let Some(old) = node.person_in(journal, seat.key)?.filter(|it| it.may_be(&new))
                else {
                    continue;
                };
                let name = node.env.card_of(journal, &seat)?.name;
                return Ok(Some(HolderClaim {
                    journal: new.journal,
                    identity,
                    mailboxes: node.env.config.mailboxes,
                    spares: node.env.config.spare_relays.clone(),
                    devices: [new.device, old.device],
                    holder: Holder { name, phone: seat.phone(), role },
                }));
            }
            Ok(None)
        })
    }

    /// The holder, if the signer is a device of that identity, and the one that had the seat no longer is.
    /// So a thief gains nothing by only revoking that seat himself. Keys that are doubted or old decide nothing.
    pub fn judge_claim(&self, claim: HolderClaim, found: &LookedUp) -> Result<Option<Holder>> {
        if let Some(why) = found.objection(KEYS_AGE_MAX, self.env.now.wall_s) {
            return Err(Error::Io(format!("cannot tell yet whose phone that is: {why}")));
        }
        let has = |device| found.key_set.keys.iter().any(|key| key.kid == device);
        let is_same =
            found.key_set.identity == claim.identity && claim.devices.map(has) == [true, false];
        Ok(is_same.then_some(claim.holder))
    }

    /// The pin for this phone's acceptance of a holder's seat, if it is a device of an identity or a draft.
    pub(super) fn pin(&mut self, accepted: &Accepted) -> Result<Option<SignedPin>> {
        let own = self.env.own_journal().filter(|_| accepted.role != Role::Device);
        let Some(own) = own else { return Ok(None) };
        self.with(own, |node, journal| {
            let Some(device) = node.env.device(journal).map(|it| it.seat.key) else {
                return Ok(None);
            };
            let identity = (journal.root.chain > 0).then_some(journal.epoch.identity);
            let secrets =
                [node.env.vault.secret(accepted.seat.key)?, node.env.vault.secret(device)?];
            Ok(Some(SignedPin::new(accepted, Person { journal: own, identity, device }, secrets)))
        })
    }

    /// Saves the pins of the seats that `circle` would add, so that each device has them. Without them
    /// it only takes a call, so a journal that takes no save now stops nothing.
    pub(super) fn save_pins(&mut self, journal: &mut Journal, circle: &Circle) -> Result<()> {
        let mut pins = Vec::new();
        for seat in circle.seats().filter(|it| journal.epoch.seat(it.key).is_none()) {
            pins.extend(self.env.admitted_pin(journal, seat)?.map(|it| (seat.key, it.pin)));
        }
        if pins.is_empty() {
            return Ok(());
        }
        let key = Key::new(CONTEXT, format!("{:.16}", Hash::of("kinfold 1 pins", &pins)));
        let value = Value::Whole(&encode(&pins));
        match self.owner().write_mutation(journal, &key, Lane::Main, value, Lost::Dismiss) {
            Err(error @ Error::Disk(_)) => Err(error),
            _ => self.owner().seal(journal),
        }
    }

    /// Whose `seat` is, if all the pins that it has signed agree.
    fn person_in(&mut self, journal: &mut Journal, seat: SeatKey) -> Result<Option<Person>> {
        self.owner().check_readable(journal)?;
        let (mut after, mut found) = (None::<String>, None::<Person>);
        loop {
            let page = self.owner().entries(
                journal,
                CONTEXT,
                "",
                after.as_deref(),
                PAGE_KEYS,
                Scope::Latest,
            )?;
            let Some(last) = page.last() else { return Ok(found) };
            after = Some(last.key.name.clone());
            for version in page.iter().flat_map(|entry| &entry.versions) {
                let bytes = self.owner().chunk(journal, &version.save, 0)?.unwrap_or_default();
                for (of, pin) in decode::<Vec<(SeatKey, Pin)>>(&bytes).unwrap_or_default() {
                    if of == seat && pin.is_by(journal.id, seat) {
                        let first = *found.get_or_insert(pin.person);
                        if !first.may_be(&pin.person) && !pin.person.may_be(&first) {
                            return Ok(None);
                        }
                    }
                }
            }
        }
    }
}
