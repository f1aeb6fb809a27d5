//! The vault's part in a move (R19). Each step replaces the whole vault in one write, so the keys
//! are never usable in two.

use serde::{Deserialize, Serialize};

use super::{Keeper, Unbound, VAULT_VERSION};
use crate::crypto::{DataKey, Erased, Rng, Sealed, SigningSecret};
use crate::ids::encode;
use crate::{Error, MoveRequest, Result, Time};

const CONTEXT: &[u8] = b"kinfold 1 move";
const WITHDRAWN_MAX: usize = 8;

/// How far this vault has come in a move.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(in crate::node) enum Moving {
    #[default]
    No,
    /// It has made a request. The phone is in ordinary use.
    Asked(Asking),
    /// The store is being filled from a parcel, and means nothing yet.
    Arriving(Asking),
    /// It holds another phone's keys, which came for this request.
    Arrived { request: MoveRequest, is_copy: bool },
    /// Its keys are sealed to another phone. The store waits to be read out, under `key`.
    Left { to: MoveRequest, key: DataKey, vault: Sealed },
}

#[derive(Clone, Serialize, Deserialize)]
pub(in crate::node) struct Asking {
    secret: SigningSecret,
    /// This vault was put back, so its original may have taken the parcel and signed since.
    is_copy: bool,
}

/// The first page of a parcel, opened.
pub(in crate::node) struct Opened {
    pub key: DataKey,
    /// The version of the vault's contents in `blob`.
    version: u32,
    blob: Erased,
}

impl Moving {
    /// Whether the store is not this vault's, so that only the move may touch it.
    pub fn is_frozen(&self) -> bool {
        matches!(self, Self::Arriving(_) | Self::Left { .. })
    }

    pub fn asking(&self) -> Option<&Asking> {
        match self {
            Self::Asked(asking) | Self::Arriving(asking) => Some(asking),
            _ => None,
        }
    }

    /// The last request that this vault has made.
    fn request(&self) -> Option<MoveRequest> {
        match self {
            Self::Arrived { request, .. } => Some(*request),
            _ => self.asking().map(Asking::request),
        }
    }

    /// Whether the keys have just come to a vault that was put back.
    pub(super) fn take_is_copy(&mut self) -> bool {
        let Self::Arrived { is_copy, .. } = self else { return false };
        std::mem::take(is_copy)
    }
}

impl Asking {
    fn request(&self) -> MoveRequest {
        MoveRequest(self.secret.seal_key())
    }

    fn open(&self, vault: &Sealed) -> Result<Opened> {
        let other = || Error::Invalid("this parcel is for another phone, or is damaged".into());
        let plain = self.secret.open(CONTEXT, vault).ok_or_else(other)?;
        match postcard::take_from_bytes::<(DataKey, u32)>(&plain) {
            Ok(((key, version @ 3..=VAULT_VERSION), blob)) => {
                Ok(Opened { key, version, blob: Erased(blob.to_vec()) })
            }
            _ => Err(Error::Invalid("the old phone has a newer Kinfold: update this one".into())),
        }
    }
}

/// What [`Asking::open`] opens.
pub(in crate::node) fn seal_vault(to: MoveRequest, plain: &[u8], rng: &mut Rng) -> Result<Sealed> {
    let unusable = || Error::Invalid("this move request has an unusable key".into());
    to.0.seal(rng, CONTEXT, plain).ok_or_else(unusable)
}

impl Keeper {
    pub fn moving(&self) -> &Moving {
        &self.unbound.moving
    }

    /// Whether the vault has been replaced, so that this keeper knows nothing of it.
    pub fn is_spent(&self) -> bool {
        self.is_spent
    }

    /// The open request, or else a new one. A request from before the vault was put back would cost
    /// every seat, so it is not handed out again.
    pub fn ask(&mut self, rng: &mut Rng) -> MoveRequest {
        if matches!(self.moving(), Moving::Asked(asking) if asking.is_copy) {
            self.withdraw_request();
        }
        if let Some(asking) = self.moving().asking() {
            return asking.request();
        }
        let asking = Asking { secret: SigningSecret::generate(rng), is_copy: false };
        let request = asking.request();
        (self.unbound.moving, self.unbound_changed) = (Moving::Asked(asking), true);
        request
    }

    /// Gives up the open request, and says whether there was one. Its parcel still opens.
    pub fn withdraw_request(&mut self) -> bool {
        let Moving::Asked(asking) = &self.unbound.moving else { return false };
        self.unbound.withdrawn.truncate(WITHDRAWN_MAX - 1);
        self.unbound.withdrawn.insert(0, asking.clone());
        (self.unbound.moving, self.unbound_changed) = (Moving::No, true);
        true
    }

    /// Opens the first page of a parcel, and returns the request that it answers too.
    pub fn open_parcel(&self, vault: &Sealed) -> Result<(Asking, Opened)> {
        let mut result = Err(Error::Refused(match self.moving() {
            Moving::Arrived { .. } => "this phone has moved in already".into(),
            _ => "this phone has not asked for a move".into(),
        }));
        for asking in self.unbound.withdrawn.iter().chain(self.moving().asking()) {
            result = result.or_else(|_| Ok((asking.clone(), asking.open(vault)?)));
        }
        result
    }

    /// Whether this vault has made `request`.
    pub fn has_asked(&self, request: MoveRequest) -> bool {
        self.moving().request() == Some(request)
            || self.unbound.withdrawn.iter().any(|asking| asking.request() == request)
    }

    pub(super) fn note_requests_copied(&mut self) {
        if let Moving::Asked(asking) | Moving::Arriving(asking) = &mut self.unbound.moving {
            asking.is_copy = true;
        }
        self.unbound.withdrawn.iter_mut().for_each(|asking| asking.is_copy = true);
    }

    /// Seals all that the vault holds to the other phone, and keeps nothing else. Commit first.
    pub fn leave(&mut self, to: MoveRequest, rng: &mut Rng) -> Result<()> {
        let key = DataKey::generate(rng);
        let plain = self.blob(&(&key, VAULT_VERSION, &self.unbound));
        let vault = seal_vault(to, &plain.0, rng)?;
        self.blank(Moving::Left { to, key, vault }, rng)
    }

    pub fn begin_arrival(&mut self, asking: Asking, rng: &mut Rng) -> Result<()> {
        self.blank(Moving::Arriving(asking), rng)
    }

    /// Takes the other phone's vault for its own, which erases the secret that opened it.
    pub fn arrive(&mut self, asking: &Asking, opened: &Opened, now: Time) -> Result<()> {
        let malformed = || Error::Invalid("this parcel is malformed".into());
        let (mut unbound, bound) =
            super::read_contents(opened.version, &opened.blob.0).ok_or_else(malformed)?;
        unbound.moving = Moving::Arrived { request: asking.request(), is_copy: asking.is_copy };
        unbound.withdrawn.clear();
        unbound.clock = unbound.clock.map(|clock| clock.carried_to(now));
        self.replace(unbound, encode(&bound))
    }

    fn blank(&mut self, moving: Moving, rng: &mut Rng) -> Result<()> {
        self.replace(Unbound { moving, ..Unbound::new(rng) }, encode(&super::Bound::default()))
    }

    fn replace(&mut self, unbound: Unbound, stored: Vec<u8>) -> Result<()> {
        (self.unbound, self.stored, self.is_spent) = (unbound, stored, true);
        // Twice, because a vault may keep its last blob in case the next is torn.
        self.store_vault()?;
        self.store_vault()
    }
}
