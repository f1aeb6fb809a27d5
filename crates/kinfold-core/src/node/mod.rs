//! A phone: its journals, its vault and its links, driven by calls and frames.

mod backup;
mod cache;
mod cards;
mod challenges;
mod completeness;
mod dates;
mod deletion;
mod dialling;
mod duties;
mod env;
mod exposure;
mod former;
mod founding;
#[cfg(any(test, feature = "fuzzing"))]
pub mod fuzzing;
mod guardian;
mod health;
mod holdups;
mod invitations;
#[cfg(feature = "liar")]
pub mod liar;
mod links;
mod margin;
mod moving;
mod net;
mod news;
mod opening;
mod operations;
mod orphans;
mod owner;
mod parcel;
mod pins;
mod questions;
mod reads;
mod recovery;
mod repair;
mod repair_steps;
mod restore;
mod revocations;
mod saves;
mod seats;
mod second_yes;
mod sign_in;
mod situation;
mod status;
mod succession;
mod trouble;
mod upgrade;
mod upkeep;
mod wakes;

pub use self::backup::Backup;
use self::cache::Cache;
use self::env::heard::Heard;
use self::env::standing::MaySign;
use self::env::timers::Timer;
use self::env::{Env, Totals};
use self::guardian::Guardian;
use self::net::Net;
pub use self::owner::Upload;
use self::owner::{Owner, OwnerState};
pub use self::parcel::Taken;
pub use self::pins::HolderClaim;
use self::repair::Repairer;
pub use self::restore::Restore;
pub use self::saves::KeyEdit;
pub use self::situation::Situation;
use crate::journal::Journal;
use crate::rows::{Dirty, RowKey, Table};
use crate::{Counters, Error, Hash, JournalId, Output, Result, Time};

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
    env: Env,
    state: OwnerState,
    totals_stored: Totals,
    cache: Cache,
    net: Net,
    parcel: parcel::Parcel,
}

impl Node {
    fn guardian(&mut self, id: JournalId) -> Guardian<'_> {
        guardian(&mut self.env, &self.net, id)
    }

    fn owner(&mut self) -> Owner<'_> {
        owner(&mut self.env, &self.net, &mut self.state)
    }

    fn repairer(&mut self) -> Repairer<'_> {
        Repairer { env: &mut self.env, state: &mut self.state, net: &self.net }
    }

    fn may_sign(&self, journal: &Journal) -> Option<MaySign> {
        self.env.may_sign(journal, &self.heard(journal.id))
    }

    fn heard(&self, id: JournalId) -> Heard {
        self.net.heard(&self.env, id)
    }
}

impl Node {
    /// Sets the clocks. Call it before each batch of calls.
    pub fn set_time(&mut self, now: Time) {
        self.env.now = now;
        self.env.vault.set_time(now);
    }

    /// Does every step that is possible now, syncs the store and then the vault, and only then
    /// returns what may leave (R13).
    pub fn flush(&mut self) -> Result<Vec<Output>> {
        self.env.check_not_spent()?;
        self.seal_own()?;
        if !self.env.vault.moving().is_frozen() {
            self.owner().sweep_spools()?;
        }
        self.handle_put_off()?;
        self.do_upkeep()?;
        let mut commit = false;
        loop {
            let due = self.env.due.first().into_iter().chain(self.net.nudged.first());
            if let Some(&id) = due.min() {
                self.pass_over_duties(id)?;
                self.tend_succession(id)?;
            } else if let Some(timer) = self.env.timers.pop(self.env.now.monotonic_ms) {
                commit |= timer == Timer::Commit;
                self.fire(timer)?;
            } else if !self.step_sync()? {
                break;
            }
        }
        self.net.write_frames(&mut self.env);
        let is_wake_over = self.net.is_wake_over(&self.env);
        is_wake_over.then(|| self.save_had()).transpose()?;
        let waits =
            self.env.rows.dirty < Dirty::Yes && !self.env.vault.is_changed() && !is_wake_over;
        if commit || !waits {
            self.bind_brought_view()?;
            self.commit()?;
        } else if self.env.rows.dirty > Dirty::No || self.cache.has_unsaved() {
            self.env.arm(Timer::Commit, HEARSAY_COMMIT_MS);
        }
        Ok(self.env.events.drain(..).map(Output::Event).chain(self.env.outputs.drain(..)).collect())
    }

    /// Makes everything durable, for a clean shutdown.
    pub fn close(mut self) -> Result<()> {
        self.make_durable()
    }

    /// The same, and returns its last [`Self::stored_digest`], unless the app is owed an event that the next
    /// node will not know of.
    pub fn close_with_digest(mut self) -> Result<Option<Hash>> {
        self.make_durable()?;
        let owes_event = !self.env.events.is_empty() || self.state.has_refused_a_read();
        Ok(self.stored_digest().filter(|_| !owes_event))
    }

    /// A digest of the vault's records and each journal's summary, unless one cannot be read. Whatever
    /// an [`Event`](crate::Event) tells of changes it, so two equal ones show that nothing happened in between.
    pub fn stored_digest(&mut self) -> Option<Hash> {
        let mut digest = Hash::of("kinfold 1 stored", &self.env.vault.stamp());
        let roots = RowKey::new(0, Table::Root);
        let visited = self.env.rows.visit(&roots, &roots.clone().end(), &mut |key, root| {
            digest = Hash::of(
                "kinfold 1 stored",
                &(digest, serde_bytes::Bytes::new(key), serde_bytes::Bytes::new(root)),
            );
            true
        });
        visited.ok().map(|()| digest)
    }

    fn make_durable(&mut self) -> Result<()> {
        self.seal_own()?;
        self.save_had()?;
        self.bind_brought_view()?;
        self.commit()
    }

    /// Has the next commit note which pending saves the mailboxes have had. Call it before the process may end.
    /// That is not worth a commit that may fail for want of room.
    fn save_had(&mut self) -> Result<()> {
        let id = self.env.own_journal().filter(|id| self.net.has_unsaved_had(*id));
        let Some(id) = id.filter(|_| self.env.check_not_moving().is_ok()) else { return Ok(()) };
        self.with(id, |node, journal| {
            if !node.net.has_no_room(&node.env, journal) {
                node.env.rows.dirty = Dirty::Yes;
            }
            Ok(())
        })
    }

    /// The monotonic time at which to flush again.
    pub fn next_timer(&self) -> Option<u64> {
        let work = !self.env.due.is_empty()
            || !self.env.outputs.is_empty()
            || self.net.has_work()
            || self.env.has_upkeep();
        if work { Some(self.env.now.monotonic_ms) } else { self.env.timers.next() }
    }

    /// Counts since this node was opened.
    pub fn counters(&self) -> Counters {
        let (links, channels) = self.net.size();
        Counters { links, channels, held_bytes: self.env.totals.bytes, ..self.env.counters }
    }

    /// Runs `work` on a journal, and passes on whatever that stored.
    fn with<T>(
        &mut self,
        id: JournalId,
        work: impl FnOnce(&mut Self, &mut Journal) -> Result<T>,
    ) -> Result<T> {
        if self.env.own_journal() == Some(id) {
            self.seal_own()?;
        }
        self.with_unsealed(id, work)
    }

    fn with_unsealed<T>(
        &mut self,
        id: JournalId,
        work: impl FnOnce(&mut Self, &mut Journal) -> Result<T>,
    ) -> Result<T> {
        self.env.check_not_moving()?;
        let mut journal = self.cache.take(&mut self.env.rows, id)?;
        journal.queued_removals = self.env.queued_removals(id);
        let bytes_before = journal.total_bytes();
        let result = work(self, &mut journal);
        if let Err(Error::Disk(_)) = result {
            return result;
        }
        self.net.meet_wants(&mut self.env, &journal)?;
        self.net.announce(&mut self.env, &mut journal, None)?;
        self.net.save_lacked(&mut self.env, &journal)?;
        self.net.save_stamps(&mut self.env, &journal)?;
        journal.tally_once(&mut self.env.rows);
        self.env.totals.bytes = self
            .env
            .totals
            .bytes
            .saturating_add(journal.total_bytes())
            .saturating_sub(bytes_before);
        let places_max = self.env.config.limits.cached_journals_max;
        self.cache.put(&mut self.env.rows, journal, places_max).and(result)
    }

    fn save_summaries(&mut self) -> Result<()> {
        self.cache.save(&mut self.env.rows)
    }

    fn commit(&mut self) -> Result<()> {
        self.env.check_not_spent()?;
        self.env.timers.cancel(Timer::Commit);
        self.save_summaries()?;
        self.env.upkeep.has_failed_to_tidy &= !self.env.rows.has_dropped;
        self.env.totals.is_untidy |= std::mem::take(&mut self.env.rows.has_dropped);
        if self.env.totals != self.totals_stored && !self.env.vault.moving().is_frozen() {
            self.env.rows.put(&RowKey::new(0, Table::Totals), &self.env.totals)?;
            self.totals_stored.clone_from(&self.env.totals);
        }
        self.env.index_unsynced = false;
        self.env.events.append(&mut self.env.held);
        self.env.vault.commit(&mut self.env.rows, &mut self.env.rng, &mut self.env.counters)
    }

    fn fire(&mut self, timer: Timer) -> Result<()> {
        match timer {
            Timer::Commit => {}
            Timer::Search => self.net.search(&mut self.env),
            Timer::Due(id) => drop(self.env.due.insert(id)),
            Timer::Dial(peer) => self.net.redial(&mut self.env, peer),
            Timer::Link(link) => self.net.check_link(&mut self.env, link),
            Timer::Ask(id) => drop(self.net.stirred.insert(id)),
        }
        Ok(())
    }
}

fn guardian<'a>(env: &'a mut Env, net: &Net, id: JournalId) -> Guardian<'a> {
    Guardian { heard: net.heard(env, id), env }
}

fn owner<'a>(env: &'a mut Env, net: &Net, state: &'a mut OwnerState) -> Owner<'a> {
    let heard = env.own_journal().map(|id| net.heard(env, id)).unwrap_or_default();
    Owner { env, heard, state }
}
