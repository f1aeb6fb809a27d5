//! Keeping the vault and the store in step: data first, then the vault, then the network (R13).
//!
//! Each change to the vault goes into the store's own commit first, under a stamp that names the
//! vault's stamp before it. So a node that opens can tell a crash between the two writes, which it
//! completes, from an old data folder or an old vault.

mod change;
pub(in crate::node) mod eras;
pub(in crate::node) mod landmarks;
mod log;
pub(in crate::node) mod moving;
mod records;
mod routine;
mod unbound;

use std::collections::{BTreeMap, BTreeSet};

use postcard::take_from_bytes;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use zeroize::{Zeroize, Zeroizing};

use self::change::{Change, Encoded, decode_all};
use self::eras::Reached;
pub(in crate::node) use self::landmarks::Landmarks;
use self::log::unreadable;
pub(in crate::node) use self::moving::{Asking, Moving, Packed};
pub(in crate::node) use self::unbound::{OldRepair, Search, Unbound};
use super::record::{Grounds, Own, Record};
use crate::clock::Clock;
use crate::crypto::{Erased, Rng};
use crate::ids::{decode, encode, encode_into, encoded_bytes};
use crate::rows::{Dirty, RowKey, Rows, Table};
use crate::{Counters, Error, JournalId, Result, SeatKey, Vault, VaultContents};

/// The version that a vault is written with. It has the layout of 5, but keeps out a program that
/// would overlook a guardian's noes (up to 5) or the hashes that a write lists (6).
const WRITTEN_VERSION: u32 = 7;
/// The version whose layout the vault's contents have.
pub(in crate::node) const VAULT_VERSION: u32 = 5;

/// The vault in memory.
pub(in crate::node) struct OpenVault {
    vault: Box<dyn Vault>,
    unbound: Unbound,
    bound: Bound,
    /// `bound` as the vault holds it, with the entries of the log.
    stored: Vec<u8>,
    has_entries: bool,
    /// Those of the entries that were loaded, until the store has had them.
    redos: Vec<ByteBuf>,
    /// Whether an entry can hold the next change. If not, the whole blob must be stored for it.
    may_log: bool,
    /// The records that have not changed since a device found its note of them up to date.
    pub well_noted: BTreeSet<JournalId>,
    /// Only [`routine`] changes have been made since the keys and landmarks were in line with the records.
    has_followed: bool,
    /// Each record that has changed, as the vault still holds it.
    unchanged: Encoded,
    /// The journals whose grounds the vault does not hold as they are.
    new_grounds: BTreeSet<JournalId>,
    /// The records that wait for a commit, each with its version before the change.
    changed: BTreeMap<JournalId, u64>,
    /// The stamp that the vault had when it was read.
    stamp_loaded: Stamp,
    /// What the store and this opening have seen of other eras. Each change hands it on.
    reached: Reached,
    own_changed: bool,
    /// The phone's own journal as of the last commit.
    own_named: Option<JournalId>,
    /// The next change names the own journal, even if there is none.
    must_name_own: bool,
    /// The format of the store's copy of the last change.
    pub binding_version: u32,
    /// The format that the vault had when it was read.
    pub loaded_version: u32,
    /// The store had no copy of its last change when it was opened.
    had_no_binding: bool,
    unbound_changed: bool,
    /// The clock as the vault holds it, and whether it waits for the vault's next write.
    clock_stored: Clock,
    clock_changed: bool,
    is_spent: bool,
}

/// How the store and the vault stand to each other.
#[derive(Clone, Copy, PartialEq)]
pub(in crate::node) enum Alignment {
    InStep,
    StoreBehind,
    VaultStale,
    /// An earlier release went further with this vault or a copy of it, but with its seats lost.
    /// It counted a copy's changes on from the original's, so that alone proves nothing.
    StoreWithoutSeats,
}

/// What a store's last change signed in one journal: the seats, and their last version before it.
/// If the store is behind, nothing shows whether that change ever reached the vault.
pub(in crate::node) type Doubt = (Vec<SeatKey>, u64);
type Doubts = BTreeMap<JournalId, Doubt>;

#[derive(Default, Serialize, Deserialize)]
pub(in crate::node) struct Bound {
    pub stamp: Stamp,
    pub records: BTreeMap<JournalId, Record>,
    pub own: Own,
    /// Left out of a [`Binding`], since they can be large and the store has them anyway.
    pub grounds: BTreeMap<JournalId, Grounds>,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(in crate::node) struct Stamp {
    count: u64,
    nonce: u64,
}

/// What one change did.
pub(in crate::node) struct Parts {
    /// The records that it replaced. Today's store can tell them only to a vault that lacks the change.
    records: Vec<(JournalId, Record)>,
    own: Option<Own>,
    doubts: Doubts,
    reached: Reached,
}

/// One change to [`Bound`], as the store has it.
pub(in crate::node) struct Binding {
    pub before: Stamp,
    pub after: Stamp,
    /// `None` if another vault wrote them.
    pub parts: Option<Parts>,
}

impl Parts {
    /// `versions` has each record's version before the change.
    pub(in crate::node) fn whole(
        records: Vec<(JournalId, Record)>,
        own: Own,
        versions: Vec<u64>,
        reached: Reached,
    ) -> Self {
        let doubts =
            records.iter().zip(versions).map(|((id, it), was)| (*id, (it.seats.clone(), was)));
        Self { doubts: doubts.collect(), records, own: Some(own), reached }
    }
}

impl Bound {
    fn set_grounds(&mut self, id: JournalId, grounds: Option<Grounds>) {
        self.grounds.remove(&id);
        self.grounds.extend(grounds.map(|grounds| (id, grounds)));
    }
}

impl OpenVault {
    fn new(vault: Box<dyn Vault>, rng: &mut Rng) -> Self {
        Self::with(vault, Unbound::new(rng), Bound::default(), encode(&Bound::default()))
    }

    /// Reads the vault, and says whether it is a copy. An empty one makes a new phone.
    pub fn load(mut vault: Box<dyn Vault>, rng: &mut Rng) -> Result<(Self, bool)> {
        let (mut blob, copied) = match vault.load()? {
            VaultContents::Current(blob) => (Zeroizing::new(blob), false),
            VaultContents::Copied(blob) => (Zeroizing::new(blob), true),
            VaultContents::Empty => return Ok((Self::new(vault, rng), true)),
        };
        let (version, rest) = take_from_bytes::<u32>(&blob).map_err(|_| unreadable())?;
        let mut vault = match version {
            1..VAULT_VERSION => {
                let (unbound, bound) = read_contents(version, rest).ok_or_else(unreadable)?;
                let stored = encode(&bound);
                Self::with(vault, unbound, bound, stored)
            }
            0 => return Err(Error::Invalid("the vault is sealed: open it with its key".into())),
            VAULT_VERSION..=WRITTEN_VERSION => {
                let (mut unbound, rest) =
                    take_from_bytes::<Unbound>(rest).map_err(|_| unreadable())?;
                let ((bound, logged), start) = (log::read(rest)?, blob.len() - rest.len());
                unbound.clock = logged.clock.or(unbound.clock);
                for (id, closings) in logged.closings {
                    unbound.landmarks.entry(id).or_default().closings = closings;
                }
                // What is left of the blob is `bound` as it is stored, which spares a second copy.
                blob[..start].zeroize();
                blob.drain(..start);
                Self {
                    has_entries: !logged.redos.is_empty(),
                    redos: logged.redos,
                    may_log: version == WRITTEN_VERSION,
                    ..Self::with(vault, unbound, bound, std::mem::take(&mut *blob))
                }
            }
            _ => {
                let why = format!("vault format {version} needs a newer Kinfold");
                return Err(Error::Invalid(why));
            }
        };
        vault.loaded_version = version;
        if version < 4 {
            vault.note_closings();
        }
        let copied = vault.unbound.moving.take_is_copy() || copied;
        if copied {
            vault = vault.thawed()?;
            vault.begin_search();
        }
        Ok((vault, copied))
    }

    /// Compares the store with the vault, and completes a change that a crash cut in two.
    pub fn compare(&mut self, rows: &mut Rows) -> Result<(Alignment, Doubts)> {
        // Another vault's store says nothing about this vault, however many changes it has seen.
        let Some(Binding { before, after, parts: Some(parts) }) = self.read_binding(rows)? else {
            self.had_no_binding = true;
            return Ok((Alignment::StoreBehind, Doubts::new()));
        };
        let Parts { records, own, doubts, reached } = parts;
        self.reached.add(reached);
        self.reached.note(after.count);
        if before == self.bound.stamp && before.count > 0 {
            self.bound.records.extend(records);
            own.into_iter().for_each(|own| self.bound.own = own);
            (self.own_named, self.bound.stamp) = (self.bound.own.journal, after);
            // The commit that a killed process left in the page cache may not be on disk yet.
            rows.put(&RowKey::new(0, Table::Version), &crate::rows::STORE_VERSION)?;
            rows.commit()?;
            return self.store_bound(rows).map(|()| (Alignment::InStep, Doubts::new()));
        }
        let is_held = |id, seat| self.record(id).is_ok_and(|it| it.seats.contains(seat));
        let has_no_seats = self.has_old_binding()
            && records.iter().all(|(_, it)| it.seats.is_empty())
            && records.iter().any(|(id, it)| it.lost.iter().any(|seat| is_held(*id, seat)));
        Ok(match after == self.bound.stamp {
            true => (Alignment::InStep, Doubts::new()),
            false if self.reached.is_past(self.bound.stamp.count) => match has_no_seats {
                true => (Alignment::StoreWithoutSeats, Doubts::new()),
                false => (Alignment::VaultStale, Doubts::new()),
            },
            false if after == self.stamp_loaded => (Alignment::StoreBehind, Doubts::new()),
            false => (Alignment::StoreBehind, doubts),
        })
    }

    /// The store's copy of the last change. Its parts hold names and card keys, so they are
    /// encrypted, and only the vault that wrote them can read them.
    fn read_binding(&mut self, rows: &mut Rows) -> Result<Option<Binding>> {
        for version in [VAULT_VERSION, 4, 3] {
            let row = rows.get::<(Stamp, Stamp, ByteBuf)>(&binding_key(version))?;
            if let Some((before, after, cipher)) = row {
                self.binding_version = version;
                let plain = self.local_key().decrypt(&encode(&after), &cipher).map(Erased);
                let parts = plain.and_then(|plain| match version {
                    VAULT_VERSION => self.read_parts(&plain.0, before),
                    _ => Parts::read_earlier(version, &plain.0),
                });
                return Ok(Some(Binding { before, after, parts }));
            }
        }
        let old = Binding::read_2(rows)?;
        self.binding_version = if old.is_some() { 2 } else { VAULT_VERSION };
        Ok(old)
    }

    fn read_parts(&self, bytes: &[u8], before: Stamp) -> Option<Parts> {
        let (change, doubts, reached): (Change, Doubts, _) = decode(bytes)?;
        let mut encoded = Encoded::new();
        if before == self.bound.stamp {
            encoded.clone_from(&self.unchanged);
            encoded.retain(|id, _| change.has(*id));
            change.apply(&mut encoded, &self.bound.records)?;
        }
        Some(Parts { records: decode_all(encoded)?, own: change.own, doubts, reached })
    }

    /// Commits the store and then the vault, each only if it changed, and makes both durable.
    pub fn commit(
        &mut self,
        rows: &mut Rows,
        rng: &mut Rng,
        counters: &mut Counters,
    ) -> Result<()> {
        // A secret is never in the store, so it must be in the vault before the store names it.
        if std::mem::take(&mut self.unbound_changed) {
            counters.vault_writes += 1;
            self.has_followed = false;
            self.store_unbound(rows)?;
        }
        let has_own = std::mem::take(&mut self.own_changed);
        let is_frozen = self.moving().is_frozen();
        let binds = (has_own || !self.changed.is_empty()) && !is_frozen;
        let change = binds.then(|| self.take_change(has_own));
        if let Some(change) = &change {
            let before = self.bound.stamp;
            self.bound.stamp = Stamp { count: before.count.saturating_add(1), nonce: rng.u64() };
            let changed = std::mem::take(&mut self.changed).into_iter();
            let doubts = BTreeMap::from_iter(changed.filter_map(|(id, version)| {
                Some((id, (&self.bound.records.get(&id)?.seats, version)))
            }));
            self.reached.forget(before.count);
            let parts = Erased(encode(&(change, doubts, &self.reached)));
            let cipher = self.local_key().encrypt(&encode(&self.bound.stamp), &parts.0);
            if self.has_old_binding() {
                // Those releases named no journal.
                self.own_named = None;
            }
            if std::mem::replace(&mut self.binding_version, VAULT_VERSION) != VAULT_VERSION {
                unbind(rows)?;
            }
            // A new vault leaves the row of a restored store as it is.
            if std::mem::take(&mut self.must_name_own) || self.own_named != self.bound.own.journal {
                self.own_named = self.bound.own.journal;
                rows.put(&own_key(), &self.own_named)?;
            }
            let row = (before, self.bound.stamp, ByteBuf::from(cipher));
            rows.put(&binding_key(VAULT_VERSION), &row)?;
        }
        counters.store_commits += u64::from(rows.dirty > Dirty::No);
        counters.vault_writes += u64::from(binds || self.clock_changed);
        if let Some(change) = change
            && self.log(Some(rows), change)?
        {
            return Ok(());
        }
        if rows.dirty > Dirty::No {
            rows.commit()?;
        }
        if binds {
            self.store_bound(rows)?;
        } else if self.clock_changed && (is_frozen || !self.log(None, Change::default())?) {
            self.store_unbound(rows)?;
        }
        Ok(())
    }

    /// Stores a stale vault's records under a stamp that no store has, so that none is trusted to
    /// match. It begins an era, so that neither it nor its original takes the other's changes for its own.
    pub fn store_now(&mut self, rows: &mut Rows, rng: &mut Rng) -> Result<()> {
        self.reached.note(self.bound.stamp.count);
        let nonce = rng.u64();
        self.bound.stamp = Stamp { count: eras::first_count(nonce), nonce };
        self.store_bound(rows)
    }

    /// It changes with each record, and with the phone's own part.
    pub fn stamp(&self) -> Stamp {
        self.bound.stamp
    }

    /// Whether the vault waits for a commit.
    pub fn is_changed(&self) -> bool {
        self.unbound_changed || self.clock_changed || self.own_changed || !self.changed.is_empty()
    }

    /// Whether the store could not say what its last change signed, as after damage to that row.
    pub fn had_no_binding(&self) -> bool {
        self.had_no_binding
    }

    /// Has the next commit bind a store that is not in step, and name the phone's own journal in it.
    pub fn bind_afresh(&mut self) {
        (self.own_changed, self.own_named) = (true, None);
        // Its last commits may have neither a sync nor a redo in this vault.
        self.may_log = false;
    }

    /// Has the next change name the phone's own journal, or say that it has none.
    pub fn name_own(&mut self) {
        self.must_name_own = true;
    }

    fn with(vault: Box<dyn Vault>, unbound: Unbound, bound: Bound, stored: Vec<u8>) -> Self {
        Self {
            clock_stored: unbound.clock.unwrap_or_default(),
            own_named: bound.own.journal,
            must_name_own: false,
            stamp_loaded: bound.stamp,
            reached: Reached::default(),
            vault,
            unbound,
            bound,
            stored,
            has_entries: false,
            redos: Vec::new(),
            may_log: false,
            well_noted: BTreeSet::new(),
            has_followed: false,
            unchanged: Encoded::new(),
            new_grounds: BTreeSet::new(),
            changed: BTreeMap::new(),
            own_changed: false,
            binding_version: VAULT_VERSION,
            loaded_version: WRITTEN_VERSION,
            had_no_binding: false,
            unbound_changed: false,
            clock_changed: false,
            is_spent: false,
        }
    }

    /// Erases what no record needs any more, which no entry can do. Returns the closings that it
    /// has noted.
    fn follow_records(&mut self) -> BTreeMap<JournalId, landmarks::Closings> {
        let counts = |Self { unbound, bound, .. }: &Self| {
            let Unbound { seats, seal_keys, landmarks, .. } = unbound;
            [seats.len(), seal_keys.len(), landmarks.len(), bound.grounds.len()]
        };
        self.has_followed = true;
        let (before, closings) = (counts(self), self.note_closings());
        let Bound { records, grounds, .. } = &mut self.bound;
        grounds.retain(|id, _| records.get(id).is_some_and(|it| !it.has_left()));
        self.unbound.seal_keys.retain(|id, _| records.get(id).is_some_and(|it| !it.has_left()));
        let mut named: Vec<_> = records.values().flat_map(Record::keys).collect();
        named.sort_unstable();
        self.unbound.seats.retain(|key, _| named.binary_search(&key).is_ok());
        if counts(self) != before {
            self.may_log = false;
        }
        closings
    }

    fn store_bound(&mut self, rows: &mut Rows) -> Result<()> {
        self.follow_records();
        self.note_bound_stored();
        self.stored.clear();
        encode_into(&mut self.stored, &self.bound);
        rows.sync().and_then(|()| self.store_vault())
    }

    fn note_bound_stored(&mut self) {
        self.unchanged.clear();
        self.new_grounds.clear();
        self.may_log = true;
    }

    fn store_vault(&mut self) -> Result<()> {
        (self.has_entries, self.clock_stored, self.clock_changed) = (false, self.clock(), false);
        let blob = self.blob(&(WRITTEN_VERSION, &self.unbound));
        Ok(self.vault.store(&blob.0)?)
    }

    /// `start`, and then the bound part as it was last stored.
    fn blob(&self, start: &impl Serialize) -> Erased {
        // A vector that grew would leave copies of the secrets behind.
        let start_bytes = encoded_bytes(start);
        let mut blob = Erased(Vec::with_capacity(start_bytes + self.stored.len()));
        encode_into(&mut blob.0, start);
        blob.0.extend_from_slice(&self.stored);
        blob
    }
}

/// The row that names the journal of the phone's own identity, for a restore without the vault.
pub(in crate::node) fn own_key() -> RowKey {
    RowKey::new(0, Table::OwnJournal)
}

/// Makes the store count as behind any vault.
fn unbind(rows: &mut Rows) -> Result<()> {
    let table = RowKey::new(0, Table::Binding);
    rows.delete_range(&table, &table.clone().end())
}

/// Reads what follows the version, in a vault of this release or an earlier one.
fn read_contents(version: u32, bytes: &[u8]) -> Option<(Unbound, Bound)> {
    match version {
        1..VAULT_VERSION => Unbound::read_earlier(version, bytes),
        _ => decode(bytes),
    }
}

fn binding_key(version: u32) -> RowKey {
    RowKey::new(0, Table::Binding).bytes(&[version as u8])
}
