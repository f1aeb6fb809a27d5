//! Who sits in an identity, and how a genesis or a winning proposal makes the next epoch.

use serde::{Deserialize, Serialize};

use crate::cards::SeatCard;
use crate::crypto::threshold::Group;
use crate::crypto::{SealKey, Sealed, Signature};
use crate::limits::{DEVICES_MAX, HOLDERS_MAX, NAME_BYTES_MAX};
use crate::proposal::{Change, Motion, Proposal};
use crate::{Card, FormerIdentity, Hash, IdentityId, JournalId, PeerKey, Role, SeatKey};

/// One place in one roster. Its key never returns once it has left.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Seat {
    pub key: SeatKey,
    pub seal: SealKey,
    pub card: SeatCard,
}

/// A device's seat, with the number that its logs carry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Device {
    pub number: u32,
    pub joined: u64,
    pub seat: Seat,
}

/// The guardians and friends of a roster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Circle {
    pub guardians: Vec<Seat>,
    pub friends: Vec<Seat>,
    pub threshold: u8,
    pub wait_s: u64,
}

/// A group key, a share sealed to each guardian, and the older data keys under the wrap key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Deal {
    pub group: Group,
    pub shares: Vec<Sealed>,
    #[serde(with = "serde_bytes")]
    pub wrapped: Vec<u8>,
}

/// The first roster, signed by a founding key that is then erased.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Genesis {
    pub founding_key: SeatKey,
    pub devices: Vec<Seat>,
    pub circle: Circle,
    pub deal: Deal,
    pub signature: Signature,
    /// The identity that this one succeeds (R20). [`Beginning`](crate::chain::Beginning) encodes it.
    #[serde(skip)]
    pub former: Option<FormerIdentity>,
}

/// The roster between two commits. The default is that of a journal with no genesis.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Epoch {
    pub number: u64,
    pub identity: IdentityId,
    pub state: Hash,
    /// Where 0.5.0 stored the owner's name. It is never read.
    pub unused: String,
    pub devices: Vec<Device>,
    pub devices_seated: u32,
    pub circle: Circle,
    pub group: Option<Group>,
    /// The guardians that the last deal left out.
    pub leavers: Vec<Seat>,
    /// The epoch of the last genesis, recovery or guardian change.
    pub generation: u64,
    /// The epoch of the last deal.
    pub dealt: u64,
    /// The last epoch that began by removing a device, or 0.
    pub removal: u64,
}

impl Seat {
    /// What the seat's key signs to agree to a seat in `journal`.
    pub fn consent(&self, journal: JournalId) -> Hash {
        Hash::of("kinfold 1 consent", &(journal, self))
    }
    pub fn phone(&self) -> PeerKey {
        self.card.phone()
    }
}

impl Circle {
    pub fn seats(&self) -> impl Iterator<Item = &Seat> + Clone {
        self.guardians.iter().chain(&self.friends)
    }

    pub fn guardian(&self, key: SeatKey) -> Option<usize> {
        self.guardians.iter().position(|seat| seat.key == key)
    }

    pub fn quorum(&self) -> usize {
        self.threshold.into()
    }

    /// Says what is wrong with a roster of this circle and `devices`.
    pub fn check<'a>(&'a self, devices: impl Iterator<Item = &'a Seat>) -> Result<(), String> {
        let (count, threshold) = (self.guardians.len(), self.quorum());
        let holders = count + self.friends.len();
        let seats: Vec<&Seat> = devices.chain(self.seats()).collect();
        if holders > HOLDERS_MAX {
            return Err(format!(
                "{holders} guardians and friends are over the limit of {HOLDERS_MAX}"
            ));
        }
        if !(1..=DEVICES_MAX).contains(&(seats.len() - holders)) {
            return Err(format!("an identity needs 1 to {DEVICES_MAX} devices"));
        }
        if threshold * 2 <= count || threshold + 2 > count {
            return Err(format!(
                "a threshold of {threshold} does not suit {count} guardians: it must be over half \
                 of them and leave two to spare, as 3 of 5 does"
            ));
        }
        for (index, seat) in seats.iter().enumerate() {
            seat.card.check()?;
            if seats[..index].iter().any(|s| s.key == seat.key || s.phone() == seat.phone()) {
                return Err(format!("phone {:.12} would have two seats", seat.phone()));
            }
        }
        Ok(())
    }

    fn fits(&self, deal: &Deal) -> Result<(), String> {
        let fits =
            deal.shares.len() == self.guardians.len() && deal.group.threshold() == self.quorum();
        fits.then_some(()).ok_or_else(|| "the deal does not fit the guardians".into())
    }
}

impl Card {
    pub(crate) fn check(&self) -> Result<(), String> {
        let address = self.contact.address.as_deref().unwrap_or_default();
        if self.name.len().max(address.len()) > NAME_BYTES_MAX {
            return Err(format!("a name or address is over the limit of {NAME_BYTES_MAX} bytes"));
        }
        Ok(())
    }
}

impl JournalId {
    pub(crate) fn of(founding_key: SeatKey) -> Self {
        Self(Hash::of("kinfold 1 journal", &founding_key).0)
    }
}

impl Genesis {
    pub fn identity(&self) -> IdentityId {
        let signed = (self.founding_key, &self.devices, &self.circle, &self.deal);
        IdentityId(match &self.former {
            None => Hash::of("kinfold 1 genesis", &signed).0,
            Some(former) => Hash::of("kinfold 1 successor", &(signed, former)).0,
        })
    }

    /// Checks this genesis and returns the first epoch.
    pub fn begin(&self) -> Result<Epoch, String> {
        self.circle.check(self.devices.iter())?;
        self.circle.fits(&self.deal)?;
        let identity = self.identity();
        if !self.signature.verify(&self.founding_key.0, &Hash(identity.0)) {
            return Err("the genesis has a bad signature".into());
        }
        let mut epoch = Epoch {
            identity,
            state: Hash(identity.0),
            circle: self.circle.clone(),
            group: Some(self.deal.group.clone()),
            ..Epoch::default()
        };
        self.devices.iter().for_each(|seat| epoch.seat_device(seat));
        Ok(epoch)
    }
}

impl Epoch {
    pub fn quorum(&self) -> usize {
        self.circle.quorum()
    }

    pub fn device(&self, key: SeatKey) -> Option<&Device> {
        self.devices.iter().find(|device| device.seat.key == key)
    }

    pub fn device_on(&self, phone: PeerKey) -> Option<&Device> {
        self.devices.iter().find(|device| device.seat.phone() == phone)
    }

    /// Whether the identity has been deleted. No other commit leaves it without a device (R18).
    pub fn has_ended(&self) -> bool {
        self.number > 0 && self.devices.is_empty()
    }

    pub fn has_device(&self, number: u32) -> bool {
        self.devices.iter().any(|device| device.number == number)
    }

    pub fn seats(&self) -> impl Iterator<Item = (Role, &Seat)> {
        let devices = self.devices.iter().map(|device| (Role::Device, &device.seat));
        let guardians = self.circle.guardians.iter().map(|seat| (Role::Guardian, seat));
        devices.chain(guardians).chain(self.circle.friends.iter().map(|seat| (Role::Friend, seat)))
    }

    pub fn seat(&self, key: SeatKey) -> Option<(Role, &Seat)> {
        self.seats().find(|(_, seat)| seat.key == key)
    }

    pub fn seat_device(&mut self, seat: &Seat) {
        let device =
            Device { number: self.devices_seated, joined: self.number, seat: seat.clone() };
        self.devices.push(device);
        self.devices_seated += 1;
    }

    /// The epoch that begins if `proposal` wins, or why it cannot be proposed.
    pub fn follow(&self, proposal: &Proposal) -> Result<Self, String> {
        if proposal.prior != self.state {
            return Err("the proposal names another prior state".into());
        }
        if self.has_ended() {
            return Err("the identity has been deleted".into());
        }
        let mut next = self.clone();
        next.number += 1;
        next.state = Hash::of("kinfold 1 state", &(self.state, proposal.id().hash));
        match &proposal.motion {
            Motion::Recover(request) => {
                if (request.identity, request.generation) != (self.identity, self.generation) {
                    return Err("the request is for another generation".into());
                }
                next.devices.clear();
                next.seat_device(&request.seat);
                next.generation = next.number;
            }
            Motion::Change { proposer, change, .. } => {
                self.device(*proposer).ok_or("the proposer is not a device")?;
                next.apply(change)?;
            }
        }
        if self.devices.iter().any(|device| !next.has_device(device.number)) {
            next.removal = next.number;
        }
        if proposal.change() != Some(&Change::End) {
            next.circle.check(next.devices.iter().map(|device| &device.seat))?;
        }
        Ok(next)
    }

    fn apply(&mut self, change: &Change) -> Result<(), String> {
        match change {
            Change::Rotate
            | Change::Compact(_)
            | Change::Release(_)
            | Change::ReleaseAll(_)
            | Change::CancelCompactions
            | Change::Delete => {}
            Change::End => self.devices.clear(),
            Change::SeatDevice(seat, _) => {
                self.devices.retain(|device| device.seat.phone() != seat.phone());
                self.seat_device(seat);
            }
            Change::RemoveDevice(key) => {
                self.device(*key).ok_or("that phone is not one of the devices")?;
                self.devices.retain(|device| device.seat.key != *key);
            }
            Change::Deal { circle, deal, .. } => {
                circle.fits(deal)?;
                self.leavers = std::mem::replace(&mut self.circle, circle.clone()).guardians;
                self.leavers.retain(|seat| circle.guardian(seat.key).is_none());
                self.group = Some(deal.group.clone());
                (self.dealt, self.generation) = (self.number, self.number);
            }
        }
        Ok(())
    }
}
