//! The vault's part in a move (R19). Each step replaces the whole vault in one write, so the keys
//! are never usable in two.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::{Bound, OpenVault, Stamp, Unbound, WRITTEN_VERSION, eras};
use crate::crypto::{DataKey, Erased, Rng, Sealed, SigningSecret};
use crate::ids::{decode, encode};
use crate::limits::WITHDRAWN_MOVES_MAX;
use crate::{
    Contact, Error, Hash, IdentityId, JournalId, MoveKey, MoveReceipt, MoveRequest, PeerKey,
    Result, Time,
};

const CONTEXT: &[u8] = b"kinfold 2 move";

/// How far this vault has come in a move. Earlier releases stored the first five variants.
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
    /// An earlier release has sealed its keys to another phone, with no lock.
    Left(Gone),
    /// It is frozen. Its keys are in `packed`, and it may still take them back.
    Leaving { to: MoveRequest, packed: Packed, unlock: MoveKey },
    /// It has erased its keys, so `unlock` may be shown.
    Finished { gone: Gone, unlock: MoveKey },
    /// It has taken a whole parcel, and waits for the key that unlocks it. That parcel `answers`
    /// the `open` request or an earlier one.
    Locked { open: Asking, answers: Asking, packed: Packed },
}

#[derive(Clone, Serialize, Deserialize)]
pub(in crate::node) struct Asking {
    secret: SigningSecret,
    /// This vault was put back, so its original may have taken the parcel and signed since.
    is_copy: bool,
}

/// The old phone's vault, locked. The first page of a parcel is this, sealed to the request.
#[derive(Clone, Serialize, Deserialize)]
pub(in crate::node) struct Packed {
    /// Encrypts the other pages.
    pub key: DataKey,
    /// The hash of the key that unlocks it. It names this parcel, and is its receipt.
    pub parcel: Hash,
    /// The old phone.
    pub phone: PeerKey,
    /// Where each journal is kept, since the new phone's app may list other relays.
    mailboxes: BTreeMap<JournalId, Vec<Contact>>,
    /// The version of the vault's contents in `locked`.
    version: u32,
    locked: ByteBuf,
}

/// What a phone keeps of its parcel once it can no longer open that.
#[derive(Clone, Serialize, Deserialize)]
pub(in crate::node) struct Gone {
    pub to: MoveRequest,
    /// Encrypts the other pages.
    pub key: DataKey,
    pub vault: Sealed,
}

impl Moving {
    /// Whether the store is not this vault's, so that only the move may touch it.
    pub fn is_frozen(&self) -> bool {
        !matches!(self, Self::No | Self::Asked(_) | Self::Arrived { .. })
    }

    pub fn asking(&self) -> Option<&Asking> {
        match self {
            Self::Asked(open) | Self::Arriving(open) | Self::Locked { open, .. } => Some(open),
            _ => None,
        }
    }

    /// The request for which this phone has moved out.
    pub fn destination(&self) -> Option<MoveRequest> {
        match self {
            Self::Leaving { to, .. } => Some(*to),
            Self::Left(gone) | Self::Finished { gone, .. } => Some(gone.to),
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
    pub fn receipt(&self, packed: &Packed) -> MoveReceipt {
        MoveReceipt { parcel: packed.parcel, keeps_seats: !self.is_copy }
    }

    fn request(&self) -> MoveRequest {
        MoveRequest(self.secret.seal_key())
    }
}

impl Unbound {
    fn has_receipted(&self, asking: &Asking) -> bool {
        self.receipted.iter().any(|(request, _)| *request == asking.request())
    }
}

impl MoveKey {
    /// The name of the one parcel that this key unlocks.
    pub(in crate::node) fn parcel(&self) -> Hash {
        Hash::of("kinfold 1 parcel", &self.0)
    }
}

impl Packed {
    /// Locks `contents`, which are a vault's of `version`.
    pub fn new(version: u32, contents: &[u8], unlock: &MoveKey, rng: &mut Rng) -> Self {
        Self {
            key: DataKey::generate(rng),
            parcel: unlock.parcel(),
            phone: PeerKey::default(),
            mailboxes: BTreeMap::new(),
            version,
            locked: unlock.0.encrypt(CONTEXT, contents).into(),
        }
    }

    pub fn seal(&self, to: MoveRequest, rng: &mut Rng) -> Result<Sealed> {
        let unusable = || Error::Invalid("this move request has an unusable key".into());
        to.0.seal(rng, CONTEXT, &Erased(encode(self)).0).ok_or_else(unusable)
    }

    fn unlock(&self, key: &MoveKey) -> Result<(Unbound, Bound)> {
        let contents = key.0.decrypt(CONTEXT, &self.locked).map(Erased).ok_or_else(malformed)?;
        super::read_contents(self.version, &contents.0).ok_or_else(malformed)
    }
}

/// The old phone's steps.
impl OpenVault {
    pub fn moving(&self) -> &Moving {
        &self.unbound.moving
    }

    /// Whether the vault has been replaced, so that this vault knows nothing of it.
    pub fn is_spent(&self) -> bool {
        self.is_spent
    }

    /// Locks all that the vault holds with a fresh key, and keeps nothing else. Commit first.
    pub fn freeze(
        &mut self,
        to: MoveRequest,
        mailboxes: BTreeMap<JournalId, Vec<Contact>>,
        rng: &mut Rng,
    ) -> Result<()> {
        let unlock = MoveKey(DataKey::generate(rng));
        let contents = self.blob(&self.unbound);
        let phone = PeerKey(self.phone().public());
        let packed =
            Packed { phone, mailboxes, ..Packed::new(WRITTEN_VERSION, &contents.0, &unlock, rng) };
        packed.seal(to, rng)?;
        self.blank(Moving::Leaving { to, packed, unlock }, Vec::new(), rng)
    }

    /// Keeps a frozen vault only as it is sealed to the new phone, which erases this phone's keys.
    pub fn finish(&mut self, rng: &mut Rng) -> Result<()> {
        let Moving::Leaving { to, packed, unlock } = self.moving().clone() else { return Ok(()) };
        let gone = Gone { to, vault: packed.seal(to, rng)?, key: packed.key };
        self.blank(Moving::Finished { gone, unlock }, Vec::new(), rng)
    }

    /// Makes a frozen vault what it was before, which erases the key that unlocks its parcel.
    pub fn thaw(&mut self) -> Result<()> {
        let Moving::Leaving { packed, unlock, .. } = self.moving() else { return Ok(()) };
        let (unbound, bound) = packed.unlock(unlock)?;
        self.replace(unbound, &bound)
    }

    /// The same for a copy, whose original may have cancelled and gone on. Nothing is stored, so
    /// that the key goes in the write that takes the seats.
    pub(super) fn thawed(self) -> Result<Self> {
        let Moving::Leaving { packed, unlock, .. } = self.moving() else { return Ok(self) };
        let (unbound, bound) = packed.unlock(unlock)?;
        let stored = encode(&bound);
        Ok(Self::with(self.vault, unbound, bound, stored))
    }
}

/// The new phone's steps.
impl OpenVault {
    /// The open request, or else a new one. A request from before the vault was put back would cost
    /// every seat, so it is not handed out again unless a parcel has come for it.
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
        let Moving::Asked(_) = self.moving() else { return false };
        self.unbound.withdrawn = self.requests_but(None);
        (self.unbound.moving, self.unbound_changed) = (Moving::No, true);
        true
    }

    /// Opens the first page of a parcel, and returns the request that it answers too.
    pub fn open_parcel(&self, vault: &Sealed) -> Result<(Asking, Packed)> {
        let (asking, plain) = self.unseal(CONTEXT, vault)?;
        let packed: Packed = decode(&plain.0).ok_or_else(malformed)?;
        check_version(packed.version).map(|()| (asking, packed))
    }

    /// Opens what was sealed to any request that this vault remembers.
    pub fn unseal(&self, context: &[u8], sealed: &Sealed) -> Result<(Asking, Erased)> {
        let mut all = self.moving().asking().into_iter().chain(&self.unbound.withdrawn).peekable();
        if all.peek().is_none() {
            return Err(Error::Refused(match self.moving() {
                Moving::Arrived { .. } => "this phone has moved in already".into(),
                _ => "this phone has not asked for a move".into(),
            }));
        }
        all.find_map(|it| Some((it.clone(), Erased(it.secret.open(context, sealed)?.to_vec()))))
            .ok_or_else(|| Error::Invalid("this parcel is for another phone, or is damaged".into()))
    }

    pub fn restored(&self) -> Option<IdentityId> {
        self.unbound.restored
    }

    pub fn set_restored(&mut self, identity: Option<IdentityId>) {
        self.unbound_changed |= std::mem::replace(&mut self.unbound.restored, identity) != identity;
    }

    /// Whether this vault has made `request`.
    pub fn has_asked(&self, request: MoveRequest) -> bool {
        self.moving().request() == Some(request)
            || self.unbound.withdrawn.iter().any(|asking| asking.request() == request)
    }

    /// Whether a phone other than `old` may have erased its keys for a receipt of this one.
    pub fn is_promised_to_another(&self, old: PeerKey) -> bool {
        self.unbound.receipted.iter().any(|(_, phone)| *phone != old)
    }

    pub(super) fn note_requests_copied(&mut self) {
        match &mut self.unbound.moving {
            Moving::Asked(open) | Moving::Arriving(open) => open.is_copy = true,
            Moving::Locked { open, answers, .. } => (open.is_copy, answers.is_copy) = (true, true),
            _ => {}
        }
        self.unbound.withdrawn.iter_mut().for_each(|asking| asking.is_copy = true);
    }

    /// Makes way for a parcel that `answers` a request. Once that is whole, give its `packed` vault.
    pub fn receive(
        &mut self,
        answers: Asking,
        packed: Option<Packed>,
        rng: &mut Rng,
    ) -> Result<()> {
        let open = self.moving().asking().unwrap_or(&answers).clone();
        match packed {
            Some(packed) => {
                if !self.unbound.has_receipted(&answers) {
                    self.unbound.receipted.push((answers.request(), packed.phone));
                }
                self.keep_requests(Moving::Locked { open, answers, packed }, rng)
            }
            None => self.keep_requests(Moving::Arriving(open), rng),
        }
    }

    /// Keeps nothing but `moving`, and the secrets of its other requests. An old phone may have
    /// erased its keys for any of them.
    pub fn keep_requests(&mut self, moving: Moving, rng: &mut Rng) -> Result<()> {
        let others = self.requests_but(moving.request());
        self.blank(moving, others, rng)
    }

    /// Takes the keys of a locked vault into use.
    pub fn unlock(&mut self, key: &MoveKey, now: Time) -> Result<()> {
        let Moving::Locked { answers, packed, .. } = self.moving().clone() else { return Ok(()) };
        let (unbound, mut bound) = packed.unlock(key)?;
        for (id, mailboxes) in packed.mailboxes {
            bound.records.entry(id).and_modify(|record| record.learn_mailboxes(mailboxes));
        }
        self.arrive(&answers, unbound, &bound, now)
    }

    /// The same for the `contents` of a vault that came with no lock.
    pub fn take_contents(
        &mut self,
        asking: &Asking,
        (version, contents): (u32, &[u8]),
        now: Time,
    ) -> Result<()> {
        let (unbound, bound) = super::read_contents(version, contents).ok_or_else(malformed)?;
        self.arrive(asking, unbound, &bound, now)
    }

    /// Takes the other phone's vault for its own, which erases the secret that opened it.
    fn arrive(
        &mut self,
        asking: &Asking,
        mut old: Unbound,
        bound: &Bound,
        now: Time,
    ) -> Result<()> {
        old.moving = Moving::Arrived { request: asking.request(), is_copy: asking.is_copy };
        old.withdrawn = old.withdrawn.iter().filter(|it| old.has_receipted(it)).cloned().collect();
        old.clock = old.clock.map(|clock| clock.carried_to(now));
        self.replace(old, bound)
    }

    /// The secrets of its last requests, newest first. Those with a receipt are the last to go.
    fn requests_but(&self, except: Option<MoveRequest>) -> Vec<Asking> {
        let all = self.moving().asking().into_iter().chain(&self.unbound.withdrawn);
        let mut all = Vec::from_iter(all.filter(|it| Some(it.request()) != except));
        all.sort_by_cached_key(|it| !self.unbound.has_receipted(it));
        all.into_iter().take(WITHDRAWN_MOVES_MAX).cloned().collect()
    }

    fn blank(&mut self, moving: Moving, withdrawn: Vec<Asking>, rng: &mut Rng) -> Result<()> {
        let kept =
            Vec::from_iter(moving.asking().into_iter().chain(&withdrawn).map(Asking::request));
        let mut receipted = std::mem::take(&mut self.unbound.receipted);
        receipted.retain(|(request, _)| kept.contains(request));
        let (restored, nonce) = (self.unbound.restored, rng.u64());
        // After a cancel it is in use, and a crash in its first change must not make it look stale.
        let bound =
            Bound { stamp: Stamp { count: eras::first_count(nonce), nonce }, ..Bound::default() };
        self.replace(
            Unbound { moving, withdrawn, restored, receipted, ..Unbound::new(rng) },
            &bound,
        )
    }

    fn replace(&mut self, unbound: Unbound, bound: &Bound) -> Result<()> {
        (self.unbound, self.stored, self.is_spent) = (unbound, encode(bound), true);
        // Twice, because a vault may keep its last blob in case the next is torn.
        self.store_vault()?;
        self.store_vault()
    }
}

/// Fails unless this release reads vault contents of `version`.
pub(in crate::node) fn check_version(version: u32) -> Result<()> {
    match version {
        3..=WRITTEN_VERSION => Ok(()),
        _ => Err(newer()),
    }
}

pub(in crate::node) fn newer() -> Error {
    Error::Invalid("the old phone has a newer Kinfold: update this one".into())
}

fn malformed() -> Error {
    Error::Invalid("this parcel is malformed".into())
}
