//! A phone: its journals, its vault and its links, driven by calls and frames.

mod behind;
mod binding;
mod cards;
pub(crate) mod clock;
mod dates;
mod deletion;
mod duties;
#[cfg(any(test, feature = "fuzzing"))]
pub mod fuzzing;
mod health;
mod holder;
#[cfg(feature = "liar")]
pub mod liar;
mod migrate;
mod moving;
mod open;
mod owner;
mod parked;
mod questions;
mod record;
mod repair;
mod revocations;
mod seal_keys;
mod seats;
mod shares;
mod situation;
mod status;
mod sync;
mod timers;
mod trouble;
mod unsaid;
mod upkeep;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use self::binding::Keeper;
pub use self::moving::Taken;
pub use self::owner::Upload;
pub use self::situation::Situation;
use self::timers::{Timer, Timers};
use crate::crypto::Rng;
use crate::journal::Journal;
use crate::node::sync::Net;
use crate::rows::{Dirty, RowKey, Rows, Table};
use crate::sync::Quota;
use crate::{Config, Counters, Error, Event, JournalId, LinkId, Output, Result, Time};

/// A phone syncs other phones' facts and statements with its next real change, when it shows them,
/// at the end of its wake, or after this long.
const HEARSAY_COMMIT_MS: u64 = 10_000;
/// A journal with many logs takes one more place in the cache for each this much of its summary.
const CACHE_PLACE_BYTES: usize = 6 << 10;
const DAY_S: u64 = 24 * 3600;

/// One phone.
///
/// Make any number of calls, then [`flush`](Self::flush). A call's result may be shown only once
/// that has returned, because only then is it durable. After any [`Error::Disk`], drop the node
/// with its links and open it again, with `repair` if the data was damaged.
pub struct Node {
    home: Home,
    state: OwnerState,
    totals_stored: Totals,
    /// Decoded journals, each with the tick of its last use.
    cache: BTreeMap<JournalId, (u64, Box<Journal>)>,
    /// By that tick, each with the places that it takes.
    cache_order: BTreeMap<u64, (JournalId, usize)>,
    cache_places: usize,
    /// Cached journals whose summary is not yet in the store.
    unsaved: BTreeSet<JournalId>,
    net: sync::Net,
    parcel: moving::Parcel,
}

struct Home {
    config: Config,
    now: Time,
    rng: Rng,
    rows: Rows,
    totals: Totals,
    keeper: Keeper,
    timers: Timers,
    upkeep: upkeep::Upkeep,
    /// Journals in which this phone may have something to do.
    due: BTreeSet<JournalId>,
    /// Whether the index has facts of other devices that wait for a commit.
    index_unsynced: bool,
    /// Whether this device's objections stand against a compaction or a deletion.
    is_objecting: bool,
    events: Vec<Event>,
    /// Each [`Event::Held`] that waits for a commit.
    held: Vec<Event>,
    outputs: Vec<Output>,
    counters: Counters,
}

struct OwnerState {
    /// This device's facts since the last signature.
    unsigned: Option<owner::Unsigned>,
    /// Whether stored facts may be missing from the index for no reason but batching.
    index_waits: bool,
    indexing: Option<owner::Indexing>,
    spools: owner::Spools,
    reader: owner::Reader,
}

struct Guardian<'a> {
    home: &'a mut Home,
    net: &'a mut sync::Net,
}

struct Owner<'a> {
    home: &'a mut Home,
    net: &'a mut sync::Net,
    state: &'a mut OwnerState,
}

impl Node {
    fn guardian(&mut self) -> Guardian<'_> {
        Guardian { home: &mut self.home, net: &mut self.net }
    }

    fn owner(&mut self) -> Owner<'_> {
        Owner { home: &mut self.home, net: &mut self.net, state: &mut self.state }
    }
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Totals {
    /// The last prefix given to a journal.
    numbers: u64,
    bytes: u64,
    scrubbed_s: u64,
    scrub_from: Vec<u8>,
    /// The store's files may still have bytes of facts that are gone.
    is_untidy: bool,
    repairs: Vec<repair::Repair>,
}

impl Node {
    /// Sets the clocks. Call it before each batch of calls.
    pub fn set_time(&mut self, now: Time) {
        self.home.now = now;
        self.home.keeper.set_time(now);
    }

    /// Does every step that is possible now, syncs the store and then the vault, and only then
    /// returns what may leave (R13).
    pub fn flush(&mut self) -> Result<Vec<Output>> {
        self.home.check_not_spent()?;
        self.seal_own()?;
        if !self.home.keeper.moving().is_frozen() {
            self.owner().sweep_spools()?;
        }
        self.do_upkeep()?;
        let mut commit = false;
        loop {
            if let Some(id) = self.home.due.pop_first() {
                self.tend(id)?;
            } else if let Some(timer) = self.home.timers.pop(self.home.now.monotonic_ms) {
                commit |= timer == Timer::Commit;
                self.fire(timer)?;
            } else if !self.step_sync()? {
                break;
            }
        }
        self.net.write_frames(&mut self.home);
        let waits = self.home.rows.dirty < Dirty::Yes
            && !self.home.keeper.is_changed()
            && !self.net.is_wake_over(&self.home);
        if commit || !waits {
            self.commit()?;
        } else if self.home.rows.dirty > Dirty::No || !self.unsaved.is_empty() {
            self.home.arm(Timer::Commit, HEARSAY_COMMIT_MS);
        }
        Ok(self
            .home
            .events
            .drain(..)
            .map(Output::Event)
            .chain(self.home.outputs.drain(..))
            .collect())
    }

    /// Makes everything durable, for a clean shutdown.
    pub fn close(mut self) -> Result<()> {
        self.seal_own()?;
        self.commit()
    }

    /// The monotonic time at which to flush again.
    pub fn next_timer(&self) -> Option<u64> {
        let work = !self.home.due.is_empty()
            || !self.home.outputs.is_empty()
            || self.net.has_work()
            || self.home.has_upkeep();
        if work { Some(self.home.now.monotonic_ms) } else { self.home.timers.next() }
    }

    /// Counts since this node was opened.
    pub fn counters(&self) -> Counters {
        let (links, channels) = self.net.size();
        Counters { links, channels, held_bytes: self.home.totals.bytes, ..self.home.counters }
    }

    /// Runs `work` on a journal, and passes on whatever that stored.
    fn with<T>(
        &mut self,
        id: JournalId,
        work: impl FnOnce(&mut Self, &mut Journal) -> Result<T>,
    ) -> Result<T> {
        if self.home.own_journal() == Some(id) {
            self.seal_own()?;
        }
        self.with_unsealed(id, work)
    }

    fn with_unsealed<T>(
        &mut self,
        id: JournalId,
        work: impl FnOnce(&mut Self, &mut Journal) -> Result<T>,
    ) -> Result<T> {
        self.home.check_not_moving()?;
        let tick = self.cache_order.last_key_value().map_or(0, |(tick, _)| tick + 1);
        let mut journal = match self.cache.remove(&id) {
            Some((used, journal)) => {
                self.cache_places -= self.cache_order.remove(&used).map_or(0, |(_, places)| places);
                journal
            }
            None => Box::new(Journal::load(&mut self.home.rows, id)?),
        };
        let bytes_before = journal.total_bytes();
        let result = work(self, &mut journal);
        if let Err(Error::Disk(_)) = result {
            return result;
        }
        self.owner().announce(&mut journal, None)?;
        journal.tally(&mut self.home.rows);
        self.home.totals.bytes = self
            .home
            .totals
            .bytes
            .saturating_add(journal.total_bytes())
            .saturating_sub(bytes_before);
        if journal.dirty {
            self.unsaved.insert(id);
        }
        let places = 1 + journal.branch_memory_bytes() / CACHE_PLACE_BYTES;
        self.cache.insert(id, (tick, journal));
        self.cache_order.insert(tick, (id, places));
        self.cache_places += places;
        while self.cache_places > self.home.config.limits.cached_journals_max
            && let Some((_, (oldest, places))) = self.cache_order.pop_first()
            && let Some((_, mut journal)) = self.cache.remove(&oldest)
        {
            self.cache_places -= places;
            journal.save(&mut self.home.rows)?;
        }
        result
    }

    fn save_summaries(&mut self) -> Result<()> {
        while let Some(id) = self.unsaved.pop_first() {
            if let Some((_, journal)) = self.cache.get_mut(&id) {
                journal.save(&mut self.home.rows)?;
            }
        }
        Ok(())
    }

    fn commit(&mut self) -> Result<()> {
        self.home.check_not_spent()?;
        self.home.timers.cancel(Timer::Commit);
        self.save_summaries()?;
        self.home.totals.is_untidy |= std::mem::take(&mut self.home.rows.has_dropped);
        if self.home.totals != self.totals_stored && !self.home.keeper.moving().is_frozen() {
            self.home.rows.put(&RowKey::new(0, Table::Totals), &self.home.totals)?;
            self.totals_stored.clone_from(&self.home.totals);
        }
        self.home.index_unsynced = false;
        self.home.events.append(&mut self.home.held);
        self.home.keeper.commit(&mut self.home.rows, &mut self.home.rng, &mut self.home.counters)
    }

    fn fire(&mut self, timer: Timer) -> Result<()> {
        match timer {
            Timer::Commit => {}
            Timer::Search => self.net.search(&mut self.home),
            Timer::Due(id) => drop(self.home.due.insert(id)),
            Timer::Dial(peer) => self.net.redial(&mut self.home, peer),
            Timer::Link(link) => self.net.check_link(&mut self.home, link),
            Timer::Ask(id) => drop(self.net.stirred.insert(id)),
        }
        Ok(())
    }
}

impl Home {
    fn quota(&self) -> Quota<'_> {
        Quota::of_phone(&self.config.limits, self.totals.bytes)
    }

    fn arm(&mut self, timer: Timer, after_ms: u64) {
        self.timers.arm(timer, self.now.monotonic_ms.saturating_add(after_ms));
    }

    fn emit(&mut self, event: Event) {
        if self.events.last() != Some(&event) {
            self.events.push(event);
        }
    }
}

impl Net {
    fn close_link(&mut self, home: &mut Home, link: LinkId) {
        self.link_down(home, link);
        home.outputs.push(Output::Close(link));
    }
}

impl Totals {
    fn allocate(&mut self) -> u64 {
        self.numbers += 1;
        self.numbers
    }
}
