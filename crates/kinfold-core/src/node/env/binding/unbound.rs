//! The part of the vault of which the store has no copy: the secrets, the clock and the search for seats.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Asking, Landmarks, Moving, OpenVault};
use crate::clock::Clock;
use crate::crypto::{DataKey, Rng, SigningSecret};
use crate::node::DAY_S;
use crate::node::env::seal_keys::Given;
use crate::{Error, JournalId, Result, SeatKey, Time};

/// On how many days a phone with a stale vault asks for the seats that it has forgotten.
const SEARCH_DAYS: u8 = 30;

/// What the store has no copy of: the secrets, and what is true of the phone whatever its store.
#[derive(Serialize, Deserialize)]
pub(in crate::node) struct Unbound {
    pub phone: SigningSecret,
    /// Encrypts the data keys in the store, which may be backed up.
    pub local: DataKey,
    pub seats: BTreeMap<SeatKey, SigningSecret>,
    /// The seal keys that it has given as a guardian, oldest first.
    pub seal_keys: BTreeMap<JournalId, Vec<Given>>,
    pub repair: OldRepair,
    pub search: Search,
    /// `None` until it is first set.
    pub clock: Option<Clock>,
    pub moving: Moving,
    /// The move requests that it has given up. A parcel may have been sealed to any of them.
    pub withdrawn: Vec<Asking>,
    pub landmarks: BTreeMap<JournalId, Landmarks>,
    /// The identity that its data folder was restored from, before a parcel took that folder's place.
    pub restored: Option<crate::IdentityId>,
    /// The requests for which it has taken a whole parcel, each with the old phone. That phone may
    /// have erased its keys for the receipt.
    pub receipted: Vec<(crate::MoveRequest, crate::PeerKey)>,
}

/// What is left of a search. It counts days with an answer, so no sleep or wrong clock ends it.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(in crate::node) struct Search {
    pub days_left: u8,
    pub answered_day: u64,
}

/// How far 0.5.0 came with its last repair. It cut out damaged rows before it noted which were gone.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(in crate::node) enum OldRepair {
    Never,
    Begun,
    Ended,
}

impl Unbound {
    pub(super) fn new(rng: &mut Rng) -> Self {
        Self::of(SigningSecret::generate(rng), DataKey::generate(rng))
    }

    pub(in crate::node) fn of(phone: SigningSecret, local: DataKey) -> Self {
        Self {
            phone,
            local,
            seats: BTreeMap::new(),
            seal_keys: BTreeMap::new(),
            repair: OldRepair::Never,
            search: Search::default(),
            clock: None,
            moving: Moving::No,
            withdrawn: Vec::new(),
            landmarks: BTreeMap::new(),
            restored: None,
            receipted: Vec::new(),
        }
    }
}

impl OpenVault {
    pub fn clock(&self) -> Clock {
        self.unbound.clock.unwrap_or_default()
    }

    /// Moves the clock on. The first reading of a boot is stored before anything that rests on it,
    /// because a second try might count the reboot for more.
    pub fn set_time(&mut self, now: Time) {
        let clock = self.unbound.clock;
        self.unbound_changed |= clock.is_none_or(|it| !it.is_same_boot(now.boot));
        self.unbound.clock = Some(clock.map_or(Clock::start(now), |clock| clock.at(now)));
    }

    /// Has the clock stored, if a reboot would lose much of a wait that is running.
    pub fn keep_clock(&mut self) {
        self.clock_changed |= self.clock().is_well_past(self.clock_stored);
    }

    pub fn old_repair(&self) -> OldRepair {
        self.unbound.repair
    }

    /// Whether this vault was lately found stale, so that seats may exist which it does not name.
    pub fn is_searching(&self) -> bool {
        self.unbound.search.days_left > 0
    }

    /// Whether it was ever found stale, so that it may have forgotten whole journals.
    pub fn was_stale(&self) -> bool {
        self.is_searching() || self.unbound.search.answered_day > 0
    }

    pub fn begin_search(&mut self) {
        self.note_requests_copied();
        self.unbound.search = Search { days_left: SEARCH_DAYS, answered_day: 0 };
        self.unbound_changed = true;
    }

    /// Notes that a peer has answered in full.
    pub fn count_search(&mut self, steady_s: u64) {
        let Search { days_left, answered_day } = self.unbound.search;
        if answered_day != steady_s / DAY_S {
            self.unbound.search =
                Search { days_left: days_left.saturating_sub(1), answered_day: steady_s / DAY_S };
            self.unbound_changed = true;
        }
    }

    pub fn phone(&self) -> &SigningSecret {
        &self.unbound.phone
    }

    pub fn local_key(&self) -> &DataKey {
        &self.unbound.local
    }

    /// The key of a seat. Only those in a record's `seats` may sign.
    pub fn secret(&self, seat: SeatKey) -> Result<&SigningSecret> {
        let secret = self.unbound.seats.get(&seat);
        secret.ok_or_else(|| Error::Refused("this phone no longer has that seat".into()))
    }

    /// Fails if an old copy of the vault could pass for it, and sign for a new seat twice (R15).
    pub fn check_fit_for_seats(&mut self) -> Result<()> {
        let why = "the vault's file system uses inodes again, and tells neither a file's birth time \
                   nor its generation, so an old copy of the vault could sign: keep the home on \
                   another file system";
        if self.tells_copies()? { Ok(()) } else { Err(Error::Refused(why.into())) }
    }

    pub fn tells_copies(&mut self) -> Result<bool> {
        Ok(self.vault.tells_copies()?)
    }

    /// Makes a key. It is erased once no record names it.
    pub fn new_secret(&mut self, rng: &mut Rng) -> SeatKey {
        let secret = SigningSecret::generate(rng);
        let key = SeatKey(secret.public());
        self.unbound.seats.insert(key, secret);
        self.unbound_changed = true;
        key
    }

    pub fn seal_keys(&self, id: JournalId) -> &[Given] {
        self.unbound.seal_keys.get(&id).map_or(&[], Vec::as_slice)
    }

    pub fn set_seal_keys(&mut self, id: JournalId, keys: Vec<Given>) {
        self.unbound.seal_keys.insert(id, keys);
        self.unbound_changed = true;
    }
}
