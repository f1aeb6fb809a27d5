//! The layout of the store, and typed access to it.
//!
//! A key is a journal's local number, a table and that table's parts, all big-endian. Number 0
//! holds what belongs to the node.

use serde::Serialize;
use serde::de::DeserializeOwned;
use smallvec::SmallVec;

use crate::crypto::DataKey;
use crate::ids::{decode, encoded_bytes, with_encoding};
use crate::packed::Seal;
use crate::{DiskError, Error, KeyRange, Result, Store, Visitor};

/// The version of this layout.
pub(crate) const STORE_VERSION: u32 = 4;

/// Most rows are shorter than this.
const ROW_BYTES: usize = 2 << 10;

/// The first key after the node's own rows. A device keeps each pending run on both sides of it.
pub const BORDER_KEY: [u8; 5] = [0, 0, 0, 0, 1];

#[derive(Clone, Copy)]
#[allow(dead_code)]
pub(crate) enum Table {
    /// Number 0: the layout's version.
    Version = 0,
    /// Number 0: the next local number and the bytes held.
    Totals = 1,
    /// Number 0: the last change to the vault, written before the vault is.
    Binding = 2,
    /// Number 0, by journal id: the journal's changing summary, and then its current roster.
    Root = 3,
    /// By past epoch: its roster.
    Epoch = 4,
    /// By epoch: the genesis or commit that began it.
    Beginning = 5,
    /// By past epoch: what each guardian's receipts cover.
    Covers = 6,
    /// By past section: its inventory.
    Shelf = 7,
    /// By slot.
    Statement = 8,
    /// By device number: its key, and when it joined and left.
    Tenure = 9,
    /// By seat key: a seat that has left the roster.
    Seated = 10,
    /// By log and position: a head that a closing names and this replica lacks.
    Waiting = 11,
    /// By branch and last position: a run.
    Segment = 12,
    /// On a device, by key number: a data key.
    DataKey = 13,
    /// On a device, by the epoch of a deal: its wrap key.
    WrapKey = 14,
    /// On a device, in pages: the newest write of each key in each branch.
    Newest = 15,
    /// On a device, in pages: the earlier writes.
    Older = 16,
    /// On a device, by phone: an acceptance that has no seat yet.
    Admitted = 17,
    /// Written by 0.5.0's relays, and never read.
    Refill = 18,
    /// By phone: a phone that has left the roster. Whoever proposes a seat chooses this key freely.
    Departed = 19,
    /// Written by 0.1.0, and never read.
    Spent = 20,
    /// Number 0, written by 0.6.0: since when each guardian had left its challenges unanswered.
    Unanswered = 22,
    /// By seat key: a guardian that has closed one epoch for two proposals.
    Liar = 23,
    /// On a device: sorted writes on their way into those pages.
    Spill = 24,
    /// On a device: the seat that it last awaited, and the tips of its own logs at that time.
    Awaited = 25,
    /// The branches that bases have retired.
    Retired = 26,
    /// By log and last position: a span whose bodies a compaction has let go.
    Released = 27,
    /// Number 0, on a device, by upload and position: a chunk of a value that is not whole yet.
    Spool = 28,
    /// Number 0: on a phone, by journal id, its passes. In a mailbox, the operator's pass.
    Passes = 29,
    /// Number 0, in a mailbox: how its members share their pushes among relays.
    Turns = 30,
    /// Number 0, in a mailbox that has started again: the heads of what was acknowledged by then.
    Forgotten = 31,
    /// Number 0, in a mailbox: the gaps in what it has seen.
    Gaps = 32,
    /// Number 0, in a mailbox: the relays that the last list gave the journal.
    Placing = 33,
    /// Number 0, in a mailbox: its stamp, those before it, and whether a device has asked.
    Lineage = 34,
    /// Number 0: this phone's push token, and what each relay has said to it.
    PushToken = 35,
    /// Number 0, in a mailbox: when a member last asked.
    Idle = 36,
    /// Number 0, in a mailbox: since when its saves have waited for a quorum.
    QuorumWaits = 37,
    /// Number 0, in a mailbox: its objects.
    Objects = 38,
    /// Number 0, in a mailbox: the facts whose bodies its objects have lost.
    LostBodies = 39,
    /// Number 0, by journal id and local number: rows that a repair could not place yet.
    Parked = 40,
    /// Number 0: a move has left rows out of the store.
    /// One row marks a parcel that is not whole, and one lists what damage has cut out.
    Incomplete = 41,
    /// Number 0: what the runtime of a phone that has moved kept outside its store.
    Luggage = 42,
    /// Number 0, by journal id: the key of a second genesis, under which 0.6.0 has saved.
    Astray = 43,
    /// Number 0: the journal that this phone has founded, until it first gives the genesis away.
    Ungiven = 44,
    /// Among parked rows, by seat: that this phone still had it once they were parked.
    StillSeated = 45,
    /// Number 0: the last parcel that the store has taken whole, until damage is found amid a move.
    Parcel = 46,
    /// Number 0: the journal of this phone's own identity, for a restore without the vault.
    OwnJournal = 47,
    /// Number 0: until when each seat that it was invited to waits for mailboxes that are empty.
    EmptyUntil = 48,
    /// On a device: where the facts are that none of its keys opens.
    Unreadable = 50,
    /// On a device: a draft's first key that the genesis does not wrap.
    StrayKey = 51,
    /// On a device: the mark that its keys have been checked against the genesis.
    KeysChecked = 52,
    /// On a device: the mark that its index has all that it has ever shown.
    IndexShown = 53,
    /// On a device: the releases that had yet to settle when a write tore its view, and the writes that tore a key.
    Torn = 54,
    /// On a device: how often `changes` has had an app read, and in which sittings.
    Listings = 55,
    /// On a guardian: until when its yeses to recoveries hold releases back.
    Yeses = 60,
    /// On a device: how far its survey of the index has come, and then what each step found.
    Survey = 61,
    /// Written by 0.7.0, and dropped at the upgrade.
    Missed = 62,
    /// The same.
    Mailboxes = 63,
    /// On a guardian that is behind: the saves that peers have called pending, and for how long.
    SaidPending = 64,
    /// By hash: a fact that came without its body, though no release names it.
    Stripped = 70,
    /// On a device: a digest of the handovers with which it last made its older keys again.
    Handovers = 71,
    /// On a device: the challenges as of which it is complete.
    Complete = 72,
    /// The last stamp of each mailbox.
    Stamps = 73,
    /// On a successor's device: how far it has checked the others' copies against the former journal.
    CopiesChecked = 74,
    /// On a guardian: the last deal for which it has given its handover.
    HandedOver = 75,
    /// On a device: the last deal for whose handovers it no longer waits.
    HandoversAwaited = 76,
    /// On a device: its oldest pending chunk, and in how many wakes that has been the oldest.
    PendingWakes = 77,
    /// On a device: heads that peers have named, and that it had not fetched then.
    Lacked = 78,
    /// On a guardian: the peers that hold its stance, during a recovery with a waiting period.
    StanceHolders = 79,
    /// Number 0, in a mailbox: how far a metered member has needed each log's chunks.
    NeededChunks = 80,
    /// Number 0, in a mailbox: how far guardians have called each log settled.
    SaidSettled = 81,
    /// Number 0, in a mailbox: when each pending large value became whole.
    Arrivals = 82,
    // 83 and 84 were of imports into PostgreSQL.
    /// Number 0, on a device: when it last proposed a guardian change or asked to recover, for display.
    Proposed = 88,
    /// On a device: the ids and pins of the last acceptances that have expired.
    Expired = 89,
    /// What the orphans of each branch weigh.
    Orphaned = 90,
    /// On a device: how far each log of its earlier seats is known to have no orphan.
    WithoutOrphans = 91,
    /// Number 0, on a device, by journal id: a summary of its parked writes, and their index.
    ParkedWrites = 92,
    /// Number 0, on a device, by journal id, log and last position: a pending run once more.
    SecondCopy = 93,
    /// On a device, and never read: the other devices' facts that 0.9.0 had doubted.
    Doubted = 94,
    /// Number 0, in a mailbox of a service: when a relay last answered amid a recovery's wait.
    Attended = 95,
    /// On a device: the phones that its removals did not find.
    Unwanted = 96,
    /// On a device: that the journal may have writes which list hashes.
    ListsBegun = 97,
    /// On a device, by its seat: how far it has repeated the saves of its earlier seats.
    SavedAgain = 98,
    /// On a successor's device: what it found when it last looked for each former value there.
    Audited = 105,
    /// On a guardian, and never read: what 0.9.0 had promised the mailboxes. Those kept it under 110.
    Pledge = 111,
    /// In a mailbox: each guardian's last word.
    Words = 112,
    /// Number 0, in a mailbox: the generation that its last loss began.
    Term = 113,
    /// By device number: the keys that its phone was dropping when it got that seat.
    Dropping = 117,
    /// By seat: what each of its branches weighs.
    Allotments = 120,
    /// Number 0, in a mailbox: the last member for which it has started again.
    Laggard = 121,
    /// On a device: what the chunks weigh that end each log which its author has given up.
    Stranded = 122,
    /// On a phone, by hash: a fact that a guardian is proven to have named, and that has yet to come. Then what its tails take.
    Proven = 123,
    /// The branches that began past the share of logs, and grow on anyone's word all the same.
    Adopted = 124,
    /// Number 0, in a mailbox, by phone: the facts that it lacks for want of a bypass, and then those bypasses.
    Bypasses = 125,
    /// Number 0, in a mailbox of a cell: its slip, and for how long this relay has known of its last gap.
    Slip = 130,
    /// Number 0, in a mailbox of a cell: the digest that twins compare, for the depot's index.
    TwinDigest = 140,
    /// On a device, by deal: the guardians that it had no fresh seal key from, if any.
    PassedOver = 160,
    /// On a device: the salt of the backup that its draft was made from, and the tips that this made.
    RestoredFrom = 161,
    /// On a phone: until when it waits for facts that a peer has named.
    Patience = 177,
}

/// All keys but those of a device's index fit in place.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RowKey(SmallVec<[u8; 64]>);

/// The store, with values encoded and decoded.
pub(crate) struct Rows {
    store: Box<dyn Store>,
    pub dirty: Dirty,
    /// Whether facts have gone or lost their bodies since the node last looked.
    pub has_dropped: bool,
    /// Encrypts the rows that would show the names of the owner's keys.
    seal: Option<Seal>,
    /// With their local numbers: what journals have written that their summaries do not count yet. Few have at a time.
    growth: SmallVec<[(u64, Growth); 1]>,
}

/// The keys and values of one journal's rows.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Size {
    pub fact_bytes: u64,
    /// Commits, rosters, statements, and all else that a holder keeps.
    pub chain_bytes: u64,
}

/// A change to a [`Size`].
#[derive(Clone, Copy, Default)]
pub(crate) struct Growth {
    fact_bytes: i64,
    chain_bytes: i64,
}

/// What waits for a commit.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(crate) enum Dirty {
    No,
    /// Only facts and statements of other phones. They bind nobody here, and peers would send them
    /// again.
    Hearsay,
    Yes,
}

impl Growth {
    pub fn apply(self, size: Size) -> Size {
        Size {
            fact_bytes: size.fact_bytes.saturating_add_signed(self.fact_bytes),
            chain_bytes: size.chain_bytes.saturating_add_signed(self.chain_bytes),
        }
    }

    /// Where the row under `key` counts. A device's keys and index are its own, and do not.
    fn share(&mut self, key: &[u8]) -> Option<&mut i64> {
        use Table::*;
        let is_in =
            |tables: &[Table]| tables.iter().any(|table| key.get(5) == Some(&(*table as u8)));
        let chain = [
            Epoch,
            Beginning,
            Covers,
            Shelf,
            Statement,
            Tenure,
            Seated,
            Waiting,
            Departed,
            Spent,
            Liar,
            Released,
            Retired,
            Yeses,
            Missed,
            Mailboxes,
            Handovers,
            Stamps,
            SaidPending,
            StanceHolders,
            HandedOver,
            ListsBegun,
            HandoversAwaited,
            Pledge,
            Allotments,
            Adopted,
        ];
        match is_in(&[Segment, Refill, Proven]) {
            true => Some(&mut self.fact_bytes),
            false => is_in(&chain).then_some(&mut self.chain_bytes),
        }
    }
}

/// A derived one would copy byte by byte.
impl Clone for RowKey {
    fn clone(&self) -> Self {
        self.0[..].into()
    }
}

impl From<&[u8]> for RowKey {
    fn from(key: &[u8]) -> Self {
        Self(SmallVec::from_slice(key))
    }
}

impl From<RowKey> for Vec<u8> {
    fn from(key: RowKey) -> Self {
        key.0.into_vec()
    }
}

impl RowKey {
    pub fn journal(number: u64) -> Self {
        number.to_be_bytes()[3..].into()
    }

    pub fn new(number: u64, table: Table) -> Self {
        let [_, _, _, a, b, c, d, e] = number.to_be_bytes();
        [a, b, c, d, e, table as u8][..].into()
    }

    pub fn number(self, part: u64) -> Self {
        self.bytes(&part.to_be_bytes())
    }

    pub fn index(self, part: usize) -> Self {
        self.bytes(&(part as u32).to_be_bytes())
    }

    #[inline]
    pub fn bytes(mut self, part: &[u8]) -> Self {
        self.0.extend_from_slice(part);
        self
    }

    /// A copy with `part` added.
    pub fn join(&self, part: &[u8]) -> Self {
        self.clone().bytes(part)
    }

    /// The first key after this one.
    pub fn next(self) -> Self {
        self.bytes(&[0])
    }

    /// The first key after all that start with this one.
    pub fn end(mut self) -> Self {
        self.0.truncate(self.0.iter().rposition(|byte| *byte < u8::MAX).map_or(0, |last| last + 1));
        if let Some(last) = self.0.last_mut() {
            *last += 1;
        }
        self
    }

    /// Whether any key in `range` starts with this one.
    pub fn starts_any_of(&self, range: &KeyRange) -> bool {
        *self.0 <= **range.end() && **range.start() < *self.clone().end().0
    }

    /// What follows `prefix` in this key.
    pub fn after(&self, prefix: &Self) -> &[u8] {
        self.0.get(prefix.0.len()..).unwrap_or_default()
    }

    /// The size of a row with this key and `value`.
    pub fn row_bytes(&self, value: &impl Serialize) -> u64 {
        (self.0.len() + encoded_bytes(value)) as u64
    }

    /// The local number that this key starts with.
    pub fn journal_number(&self) -> u64 {
        self.0.iter().take(5).fold(0, |number, byte| number << 8 | u64::from(*byte))
    }
}

impl Rows {
    pub fn new(store: Box<dyn Store>) -> Self {
        Self { store, dirty: Dirty::No, has_dropped: false, seal: None, growth: SmallVec::new() }
    }

    pub fn sealing(self, key: DataKey) -> Self {
        Self { seal: Some(Seal::new(key)), ..self }
    }

    pub fn get<T: DeserializeOwned>(&mut self, key: &RowKey) -> Result<Option<T>> {
        self.store.get(&key.0)?.map(|bytes| decode(&bytes).ok_or_else(unreadable)).transpose()
    }

    /// A row as it is stored.
    pub fn bytes(&mut self, key: &RowKey) -> Result<Option<Vec<u8>>> {
        Ok(self.store.get(&key.0)?)
    }

    /// A row that other rows say exists.
    pub fn need<T: DeserializeOwned>(&mut self, key: &RowKey) -> Result<T> {
        self.get(key)?.ok_or_else(missing)
    }

    /// The first `count` rows in a range. `T` may be just the first fields of each value.
    pub fn scan<T: DeserializeOwned>(
        &mut self,
        from: &RowKey,
        to: &RowKey,
        count: usize,
    ) -> Result<Vec<(RowKey, T)>> {
        let rows = self.store.scan(&from.0, &to.0, count)?.into_iter();
        rows.map(|(key, bytes)| {
            let (value, _) = postcard::take_from_bytes(&bytes).map_err(|_| unreadable())?;
            Ok((RowKey(key.into()), value))
        })
        .collect()
    }

    /// The first of them, which is decoded where it lies.
    pub fn first<T: DeserializeOwned>(&mut self, from: &RowKey, to: &RowKey) -> Result<Option<T>> {
        let mut first = None;
        self.visit(from, to, &mut |_, bytes| {
            first = Some(postcard::take_from_bytes(bytes).map(|(value, _)| value));
            false
        })?;
        first.transpose().map_err(|_| unreadable())
    }

    /// Shows `visit` the rows in a range as they are stored, until it returns false.
    pub fn visit(&mut self, from: &RowKey, to: &RowKey, visit: &mut Visitor) -> Result<()> {
        Ok(self.store.visit(&from.0, &to.0, visit)?)
    }

    pub fn visit_at_hand(
        &mut self,
        from: &RowKey,
        to: &RowKey,
        visit: &mut Visitor,
    ) -> Result<bool> {
        Ok(self.store.visit_at_hand(&from.0, &to.0, visit)?)
    }

    pub fn is_resident(&self) -> bool {
        self.store.is_resident()
    }

    pub fn memory_bytes(&self) -> usize {
        self.store.memory_bytes()
    }

    /// The first row in a range, as it is stored.
    pub fn first_bytes(&mut self, from: &RowKey, to: &RowKey) -> Result<Option<(RowKey, Vec<u8>)>> {
        Ok(self
            .store
            .scan(&from.0, &to.0, 1)?
            .pop()
            .map(|(key, bytes)| (RowKey(key.into()), bytes)))
    }

    /// The first row in a range of sealed rows, opened. One that is `often` read stays in memory.
    pub fn first_sealed(
        &mut self,
        from: &RowKey,
        to: &RowKey,
        often: bool,
    ) -> Result<Option<(RowKey, Vec<u8>)>> {
        if let Some(kept) = self.seal.as_ref().filter(|_| often).and_then(|it| it.kept(from, to)) {
            return Ok(Some(kept));
        }
        let Some((key, cipher)) = self.first_bytes(from, to)? else { return Ok(None) };
        let seal = self.seal.as_mut().ok_or_else(missing)?;
        let plain = seal.key.decrypt(&key.0, &cipher).ok_or_else(unreadable)?;
        let found = (key, plain);
        if often {
            seal.keep(from, &found);
        }
        Ok(Some(found))
    }

    pub fn put_sealed(&mut self, key: &RowKey, plain: &[u8]) -> Result<()> {
        let seal = self.seal.as_mut().ok_or_else(missing)?;
        seal.forget(key, &key.clone().next());
        let cipher = seal.key.encrypt(&key.0, plain);
        self.put_bytes(key, &cipher)
    }

    /// Reads rows from `from` on, so that the store checks them. Returns where
    /// to go on, if `bytes_max` ran out before the end.
    pub fn read_through(&mut self, from: Vec<u8>, bytes_max: u64) -> Result<Option<Vec<u8>>> {
        if bytes_max == 0 {
            return Ok(Some(from));
        }
        if from.is_empty() {
            self.store.recheck()?;
        }
        let (mut bytes, mut rest) = (0, None);
        self.store.visit(&from, &[u8::MAX], &mut |key, value| {
            bytes += (key.len() + value.len()) as u64;
            rest = (bytes >= bytes_max).then(|| RowKey::from(key).next().into());
            rest.is_none()
        })?;
        Ok(rest)
    }

    pub fn put(&mut self, key: &RowKey, value: &impl Serialize) -> Result<()> {
        with_encoding::<ROW_BYTES, _>(value, |bytes| self.put_bytes(key, bytes))
    }

    /// The same without a read, for a row that is known to take `before_bytes`, or 0 if there is none.
    pub fn put_over(
        &mut self,
        key: &RowKey,
        value: &impl Serialize,
        before_bytes: u64,
    ) -> Result<()> {
        with_encoding::<ROW_BYTES, _>(value, |bytes| self.write(key, bytes, Some(before_bytes)))
    }

    pub fn put_bytes(&mut self, key: &RowKey, value: &[u8]) -> Result<()> {
        self.write(key, value, None)
    }

    fn write(&mut self, key: &RowKey, value: &[u8], before_bytes: Option<u64>) -> Result<()> {
        self.count(key, before_bytes, key.0.len() + value.len())?;
        self.dirty = Dirty::Yes;
        Ok(self.store.put(&key.0, value)?)
    }

    pub fn delete(&mut self, key: &RowKey) -> Result<()> {
        self.count(key, None, 0)?;
        self.delete_range(key, &key.clone().next())
    }

    /// Makes a `change` that is worth no sync of its own.
    pub fn write_hearsay(&mut self, change: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        let dirty = if self.dirty == Dirty::Yes { Dirty::Yes } else { Dirty::Hearsay };
        change(self).map(|()| self.dirty = dirty)
    }

    /// Deletes rows without counting them: those that no size includes, or a whole journal.
    pub fn delete_range(&mut self, from: &RowKey, to: &RowKey) -> Result<()> {
        self.dirty = Dirty::Yes;
        self.seal.iter_mut().for_each(|seal| seal.forget(from, to));
        Ok(self.store.delete(&from.0, &to.0)?)
    }

    /// Deletes all rows under a journal's local number.
    pub fn drop_journal(&mut self, number: u64) -> Result<()> {
        self.take_growth(number);
        self.has_dropped = true;
        self.delete_range(&RowKey::journal(number), &RowKey::journal(number + 1))
    }

    /// Has what `write` changes wait for a commit that something else asks for.
    pub fn with_next_commit(&mut self, write: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        let dirty = self.dirty;
        write(self).map(|()| self.dirty = dirty)
    }

    pub fn commit(&mut self) -> Result<()> {
        self.store.commit()?;
        self.dirty = Dirty::No;
        Ok(())
    }

    pub fn commit_unsynced(&mut self, bytes_max: usize) -> Result<Option<Vec<u8>>> {
        let redo = self.store.commit_unsynced(bytes_max)?;
        self.dirty = Dirty::No;
        Ok(redo)
    }

    pub fn redo(&mut self, redo: &[u8]) -> Result<()> {
        Ok(self.store.redo(redo)?)
    }

    pub fn sync(&mut self) -> Result<()> {
        Ok(self.store.sync()?)
    }

    pub fn salvage(&mut self) -> Result<Option<Vec<KeyRange>>> {
        self.dirty = Dirty::Yes;
        self.seal.iter_mut().for_each(Seal::forget_all);
        Ok(self.store.salvage()?)
    }

    pub fn has_set_aside(&mut self) -> Result<bool> {
        Ok(self.store.has_set_aside()?)
    }

    pub fn regain(&mut self) -> Result<Option<Vec<crate::Row>>> {
        Ok(self.store.regain()?)
    }

    pub fn give_up_set_aside(&mut self) -> Result<()> {
        Ok(self.store.give_up_set_aside()?)
    }

    pub fn tidy(&mut self) -> Result<bool> {
        Ok(self.store.tidy()?)
    }

    pub fn growth(&self, number: u64) -> Growth {
        self.place_of_growth(number).map(|at| self.growth[at].1).unwrap_or_default()
    }

    pub fn take_growth(&mut self, number: u64) -> Growth {
        self.place_of_growth(number).map(|at| self.growth.remove(at).1).unwrap_or_default()
    }

    /// Reads all rows under a journal's local number, and says what they take.
    pub fn measure(&mut self, number: u64) -> Result<Size> {
        let mut all = Growth::default();
        self.visit(&RowKey::journal(number), &RowKey::journal(number + 1), &mut |key, value| {
            all.share(key).into_iter().for_each(|it| *it += (key.len() + value.len()) as i64);
            true
        })?;
        self.take_growth(number);
        Ok(all.apply(Size::default()))
    }

    /// The growth of all journals together.
    pub fn growth_bytes(&self) -> i64 {
        self.growth.iter().map(|(_, growth)| growth.fact_bytes + growth.chain_bytes).sum()
    }

    fn row_bytes(&mut self, key: &RowKey) -> Result<u64> {
        Ok(self.store.get(&key.0)?.map_or(0, |value| key.0.len() + value.len()) as u64)
    }

    fn place_of_growth(&self, number: u64) -> std::result::Result<usize, usize> {
        self.growth.binary_search_by_key(&number, |(number, _)| *number)
    }

    /// Notes that the row under `key` is about to take `bytes`.
    fn count(&mut self, key: &RowKey, before_bytes: Option<u64>, bytes: usize) -> Result<()> {
        let mut growth = self.growth(key.journal_number());
        if let Some(share) = growth.share(&key.0) {
            let before = before_bytes.map_or_else(|| self.row_bytes(key), Ok)?;
            *share += bytes as i64 - before as i64;
            self.has_dropped |= before > 0 && key.0.get(5) == Some(&(Table::Segment as u8));
            match self.place_of_growth(key.journal_number()) {
                Ok(at) => self.growth[at].1 = growth,
                Err(at) => self.growth.insert(at, (key.journal_number(), growth)),
            }
        }
        Ok(())
    }
}

pub(crate) fn missing() -> Error {
    DiskError::Damaged("a row is missing".into()).into()
}

pub(crate) fn unreadable() -> Error {
    DiskError::Damaged("a row cannot be decoded".into()).into()
}
