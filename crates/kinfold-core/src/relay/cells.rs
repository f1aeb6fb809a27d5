//! What a relay asks of its store, which other relays may write too.
//!
//! A store is made of *cells*, each of which commits by itself. A mailbox is in one cell, and has a *head* there.
//! A relay opens a mailbox, changes it in private, and then swaps the head if nobody else has.
//! docs/protocol/service.md has the rules that [`Mailboxes`](super::Mailboxes) builds on this.
//!
//! | Error | Means | The relay |
//! | --- | --- | --- |
//! | [`DiskError::Unavailable`] | A cell is out of reach, or a commit's outcome is unknown | Says `busy` for those journals |
//! | [`DiskError::Replaced`] | A leaf is gone, and the head that named it is no longer the newest | Opens the mailbox again |
//! | [`DiskError::Damaged`] | The newest head names something that is lost or rotten | Forgets the mailbox, by a swap |
//! | Any other | The relay's own disk has failed | Is dropped and opened again |

use std::any::Any;

use super::Stint;
use crate::{DiskError, JournalId, PeerKey, Store, Time, Wish};

/// No phone waits for a cell of a shared store for longer. A call then fails with [`DiskError::Unavailable`], but
/// for a write to a cell that is only slow, which may take a few times as long.
pub const CELL_WAIT_MS: u64 = 2_000;

/// A cell's number.
pub type Cell = u16;

/// One state of one mailbox's head. No other state of it ever has the same version, even after a
/// failover has dropped a commit that could be read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct HeadVersion {
    /// That of [`Cells::generation`], as of the same read.
    pub generation: u64,
    /// How many swaps have made the head. It is 0 if there is none.
    pub count: u64,
    /// Random for each swap. It is 0 if there is no head.
    pub tag: u64,
}

/// One run of one server as a cell's primary. It differs after each restart and each failover.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Term(pub u64);

/// A mailbox as a cell's primary had it, at some time during [`Cells::open`].
pub struct Opened {
    /// The cell that had the journal's partition at that time.
    pub cell: Cell,
    /// Of the server that was read.
    pub term: Term,
    /// Of the head that was read.
    pub version: HeadVersion,
    /// Its rows, unless the head is damaged. In a shared store, [`Store::commit`] only encodes the
    /// writes and adds them to `draft`. Reads go on seeing them, whatever has become of their swap.
    ///
    /// While [`Store::is_resident`], no call may wait. After any error the rows are dropped.
    pub rows: Result<Box<dyn Store>, DiskError>,
    /// Dropping it and the rows discards all that was not taken.
    pub draft: Box<dyn Draft>,
}

/// What has been done to an open mailbox, and is not yet part of a [`Swap`]. In a shared store no call waits.
pub trait Draft: Send {
    /// Adds the journal to those that name `phone`, or removes it. See [`Cells::seats`].
    /// In a shared store this counts from the rows' next commit, even if that has no writes.
    fn seat(&mut self, phone: PeerKey, is_seated: bool) -> Result<(), DiskError>;

    /// Drops all rows, even damaged ones, and returns empty rows in place of the old, which have
    /// been dropped. In a shared store this counts from their first commit, even if that has no writes.
    fn forget(&mut self) -> Result<Box<dyn Store>, DiskError>;

    /// All commits of the rows since the last call, if any. Another thread may be using the rows.
    /// It is called again only after the swap of what it returned has won.
    fn take(&mut self) -> Option<Edit>;
}

/// What a [`Draft`] hands to its own store.
pub type Edit = Box<dyn Any + Send>;

/// A compare-and-swap of one head.
pub struct Swap {
    /// The mailbox.
    pub id: JournalId,
    /// It wins only if the cell has the journal's partition, and the head still has this version. It may also lose to
    /// a swap that is under way.
    pub from: HeadVersion,
    /// Without one, the head is only checked, and stays as it is.
    pub edit: Option<Edit>,
    /// An edit that takes room loses if the store held more than this before the commit.
    pub held_bytes_max: u64,
}

/// The result of [`Cells::commit`].
pub struct Committed {
    /// Of the server that took it.
    pub term: Term,
    /// One for each swap, in order.
    pub swapped: Vec<Swapped>,
    /// How many relays have lately used the cell. Each then takes only its share of the commits.
    pub relays: u64,
}

/// What has become of a [`Swap`].
pub enum Swapped {
    /// The head now has this version.
    Won(HeadVersion),
    /// It has changed nothing. If the cell has the journal's partition, this is its head as of some time during the
    /// commit, which two sites have.
    Lost(Option<Opened>),
}

impl Swapped {
    /// The head that a lost swap has found.
    pub fn found(self) -> Option<Opened> {
        match self {
            Self::Won(_) => None,
            Self::Lost(found) => found,
        }
    }
}

/// A compare-and-swap of what is kept about one phone. No bytes stand for no record.
pub struct RecordSwap {
    /// The phone.
    pub phone: PeerKey,
    /// It wins only if the record is still this.
    pub from: Vec<u8>,
    /// The new record.
    pub to: Vec<u8>,
}

/// A relay's store. Any number of threads use it. Only the calls that return a `Result`,
/// [`read_ahead`](Self::read_ahead) and [`confirms_ban`](Self::confirms_ban) may wait.
pub trait Cells: Send + Sync {
    /// Whether other relays write it too. If not, no swap is ever lost, so no head needs a check.
    fn is_shared(&self) -> bool {
        true
    }

    /// All its cells.
    fn cells(&self) -> Vec<Cell>;

    /// The cell that had journal `id`, when this relay last heard.
    fn cell_of(&self, id: JournalId) -> Cell;

    /// Reads these heads from the primaries, with one query for each cell and all cells at once.
    /// Returns one result for each, in order. A journal with no head has empty rows. In a shared store
    /// a mailbox may be open several times.
    fn open(&self, ids: &[JournalId]) -> Vec<Result<Opened, DiskError>>;

    /// Reads one head, if that neither waits nor fails.
    fn open_at_hand(&self, _id: JournalId) -> Option<Opened> {
        None
    }

    /// Fetches what [`Store::wish`] named, with one query for each cell, from any copy. What it
    /// misses is read when it is needed.
    fn read_ahead(&self, _wishes: Vec<Wish>) {}

    /// Makes the swaps, which are sorted by journal and each win or lose alone. It is also the
    /// **barrier**: even with no edit or no swap, it writes after it has compared, on the same
    /// connection, and succeeds only once two sites have flushed that write.
    ///
    /// After an error, any of the swaps may have won or may yet. A relay runs one commit for each cell
    /// at a time, and tries a cell that has failed with empty ones. The store tells the other relays
    /// of the heads that have changed, for their [`Mailboxes::hear`](super::Mailboxes::hear).
    fn commit(&self, cell: Cell, swaps: Vec<Swap>) -> Result<Committed, DiskError>;

    /// The first `count` journals from `from` on that name `phone` (R15), each with its head's
    /// [count](HeadVersion::count). A seat is kept in its journal's cell and changes with its
    /// swap. So this reads every primary, with a barrier after it.
    fn seats(
        &self,
        phone: PeerKey,
        from: JournalId,
        count: usize,
    ) -> Result<Vec<(JournalId, u64)>, DiskError>;

    /// What is kept about each of these phones, such as where and how often it was pushed. With each comes
    /// the time by [`clock_ms`](Self::clock_ms) at which its part of a shared store was last wiped or restored, or 0.
    fn records(&self, phones: &[PeerKey]) -> Vec<Result<(Vec<u8>, u64), DiskError>>;

    /// Says for each swap whether it has won and is durable.
    fn swap_records(&self, swaps: &[RecordSwap]) -> Vec<Result<bool, DiskError>>;

    /// The first `count` phones after `phone` that have a record in `cell`. A store that is not shared may name none.
    fn recorded_phones(
        &self,
        cell: Cell,
        phone: Option<PeerKey>,
        count: usize,
    ) -> Result<Vec<PeerKey>, DiskError>;

    /// Whether a ban of which this relay has heard is known to stand now. A shared store asks the journal's cell,
    /// since other relays may have confirmed uploads after a lift.
    fn confirms_ban(&self, _id: JournalId) -> bool {
        true
    }

    /// Whether this relay holds the cell's lease, and so sweeps it and plans its pushes. Two relays
    /// that both think so only waste work.
    fn leads(&self, cell: Cell) -> bool;

    /// Whether this relay has reached no server in any other site for [`CELL_WAIT_MS`]. It then
    /// sends its phones to another address.
    fn is_cut_off(&self) -> bool {
        false
    }

    /// The stint that it is in. A shared store is never away while phones save, so it has only one.
    fn stint(&self) -> Stint {
        Stint::default()
    }

    /// It changes when the part of the store that has journal `id` is wiped or restored, and not when a
    /// partition moves. It may be out of date, so a mailbox goes by [`HeadVersion::generation`].
    fn generation(&self, _id: JournalId) -> u64 {
        self.stint().folder
    }

    /// It differs for each start of the process that has journal `id` on its disk, which may have been put back meanwhile.
    fn run(&self, _id: JournalId) -> u64 {
        self.stint().id
    }

    /// For how long this relay has been in touch with the cell of journal `id`, without a break.
    fn in_reach_s(&self, _id: JournalId) -> u64 {
        u64::MAX
    }

    /// Whether this `generation` of a shared store began with a wipe or a restore.
    fn has_replaced_another(&self, _generation: u64) -> bool {
        false
    }

    /// The wall clock on which all its relays agree, in milliseconds, if it has one.
    fn clock_ms(&self, _now: Time) -> Option<u64> {
        None
    }

    /// Gives back some of the room of rows that are gone. It is called every second.
    fn tidy(&self) -> Result<(), DiskError> {
        Ok(())
    }

    /// Has [`tidy`](Self::tidy) erase, in time, every byte of the rows that are gone by now.
    /// In a shared store it must not wait.
    fn purge(&self) -> Result<(), DiskError> {
        Ok(())
    }

    /// Whether it has run out of room, and has little more than it takes to forget mailboxes.
    fn is_full(&self) -> bool {
        false
    }

    /// The first mailbox after `id` in any of `cells`, in an order of the store's choice.
    fn next_mailbox(
        &self,
        cells: &[Cell],
        id: Option<JournalId>,
    ) -> Result<Option<JournalId>, DiskError>;

    /// How many mailboxes have rows. A shared store may estimate it.
    fn mailbox_count(&self) -> Result<u64, DiskError>;

    /// The keys and values of all rows. A shared store may estimate it.
    fn held_bytes(&self) -> u64;
}
