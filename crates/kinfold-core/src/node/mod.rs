//! A phone: its journals, its vault and its links, driven by calls and frames.

mod cache;
mod cards;
mod challenges;
mod completeness;
mod dates;
mod deletion;
mod dialling;
mod duties;
mod exposure;
mod former;
mod founding;
#[cfg(any(test, feature = "fuzzing"))]
pub mod fuzzing;
mod guardian;
mod health;
mod home;
mod invitations;
#[cfg(feature = "liar")]
pub mod liar;
mod links;
mod margin;
mod mending;
mod moving;
mod net;
mod news;
mod opening;
mod operations;
mod orphans;
mod owner;
mod parcel;
mod questions;
mod reads;
mod recovery;
mod repairs;
mod revocations;
mod saves;
mod seats;
mod second_yes;
mod sign_in;
mod situation;
mod status;
mod succession;
mod trouble;
pub(crate) mod upgrade;
mod upkeep;
mod wakes;

use self::cache::Cache;
use self::guardian::Guardian;
use self::home::heard::Heard;
use self::home::standing::MaySign;
use self::home::timers::Timer;
use self::home::{Home, Totals};
use self::mending::Mending;
use self::net::Net;
pub use self::owner::Upload;
use self::owner::{Owner, OwnerState};
pub use self::parcel::Taken;
pub use self::saves::KeyEdit;
pub use self::situation::Situation;
use crate::journal::Journal;
use crate::rows::{Dirty, RowKey, Table};
use crate::{Counters, Error, JournalId, Output, Result, Time};

/// A phone syncs other phones' facts and statements with its next real change, when it shows them,
/// at the end of its wake, or after this long.
const HEARSAY_COMMIT_MS: u64 = 10_000;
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
    cache: Cache,
    net: Net,
    parcel: parcel::Parcel,
}

impl Node {
    fn guardian(&mut self, id: JournalId) -> Guardian<'_> {
        guardian(&mut self.home, &self.net, id)
    }

    fn owner(&mut self) -> Owner<'_> {
        owner(&mut self.home, &self.net, &mut self.state)
    }

    fn mending(&mut self) -> Mending<'_> {
        Mending { home: &mut self.home, state: &mut self.state, net: &self.net }
    }

    fn may_sign(&self, journal: &Journal) -> Option<MaySign> {
        self.home.may_sign(journal, &self.heard(journal.id))
    }

    fn heard(&self, id: JournalId) -> Heard {
        self.net.heard(&self.home, id)
    }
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
        self.handle_put_off()?;
        self.do_upkeep()?;
        let mut commit = false;
        loop {
            let due = self.home.due.first().into_iter().chain(self.net.nudged.first());
            if let Some(&id) = due.min() {
                self.pass_over_duties(id)?;
                self.tend_succession(id)?;
            } else if let Some(timer) = self.home.timers.pop(self.home.now.monotonic_ms) {
                commit |= timer == Timer::Commit;
                self.fire(timer)?;
            } else if !self.step_sync()? {
                break;
            }
        }
        if commit || self.net.is_wake_over(&self.home) {
            self.bind_brought_view()?;
        }
        self.net.write_frames(&mut self.home);
        let waits = self.home.rows.dirty < Dirty::Yes
            && !self.home.keeper.is_changed()
            && !self.net.is_wake_over(&self.home);
        if commit || !waits {
            self.commit()?;
        } else if self.home.rows.dirty > Dirty::No || self.cache.has_unsaved() {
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
        if let Some(id) = self.home.own_journal().filter(|id| self.net.has_unsaved_had(*id))
            && self.home.check_not_moving().is_ok()
        {
            self.home.rows.dirty = Dirty::Yes;
            self.with(id, |_, _| Ok(()))?;
        }
        self.bind_brought_view()?;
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
        let mut journal = self.cache.take(&mut self.home.rows, id)?;
        journal.queued_removal = self.home.queued_removal(id);
        let bytes_before = journal.total_bytes();
        let result = work(self, &mut journal);
        if let Err(Error::Disk(_)) = result {
            return result;
        }
        self.net.meet_wants(&mut self.home, &journal)?;
        self.net.announce(&mut self.home, &mut journal, None)?;
        self.net.save_lacked(&mut self.home, &journal)?;
        self.net.save_stamps(&mut self.home, &journal)?;
        journal.tally_once(&mut self.home.rows);
        self.home.totals.bytes = self
            .home
            .totals
            .bytes
            .saturating_add(journal.total_bytes())
            .saturating_sub(bytes_before);
        let places_max = self.home.config.limits.cached_journals_max;
        self.cache.put(&mut self.home.rows, journal, places_max).and(result)
    }

    fn save_summaries(&mut self) -> Result<()> {
        self.cache.save(&mut self.home.rows)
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

fn guardian<'a>(home: &'a mut Home, net: &Net, id: JournalId) -> Guardian<'a> {
    Guardian { heard: net.heard(home, id), home }
}

fn owner<'a>(home: &'a mut Home, net: &Net, state: &'a mut OwnerState) -> Owner<'a> {
    let heard = home.own_journal().map(|id| net.heard(home, id)).unwrap_or_default();
    Owner { home, heard, state }
}
