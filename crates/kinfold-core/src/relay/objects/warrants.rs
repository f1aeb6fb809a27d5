//! Condemning an object, waiting, and letting any store object.
//!
//! Copies of a store may share a bucket, and none can tell that it is a copy. So a haul does not delete an object
//! that has no note: it leaves a [`Warrant`] in the bucket. Each store's *patrol* withdraws the warrants of the objects
//! that it has notes of, and carries out those that have stood for [`WARRANT_WAIT_S`].
//!
//! A wait is counted only between two listings that show its warrant. So whatever is lost, late or left out of a
//! listing makes a wait longer, and never shorter. No wall clock has a part in it.

use std::collections::BTreeMap;

use serde::Serialize;

use super::haul::{Halt, Haul};
use super::ledger::Ledger;
use super::{Bucket, Miss, ObjectName};
use crate::ids::{decode, encode};
use crate::limits::{PATROL_PAUSE_S_MAX, WARRANT_WAIT_S};
use crate::relay::{Mailboxes, lock};
use crate::{Hash, JournalId, Result, Time};

/// The pauses grow from this after a start, so that a relay that restarts often still counts most of its time.
/// They do so again when patrols begin to fail.
const PAUSE_MS_MIN: u64 = 5_000;
/// A store compares each warrant with its notes once in this long. A pause of the relay counts for no more than this.
const DAY_MS: u64 = 24 * 3600 * 1000;

/// Says that some store has no note of an object, and wants it deleted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Warrant {
    /// Whose object it is.
    pub journal: JournalId,
    /// Which of them.
    pub object: ObjectName,
    /// It is random, so that a warrant which is withdrawn and left again waits anew.
    pub number: u64,
}

/// For how many milliseconds each warrant has stood, by its [key](Warrant::key). The bucket keeps this for the next start.
type Waits = BTreeMap<u64, u64>;

#[derive(Default)]
pub(super) struct Patrol {
    /// Since when the pauses have grown, and when the next patrol is due, by the monotonic clock.
    growing_since_ms: Option<u64>,
    due_ms: u64,
    /// Whether the last one left some of its work undone.
    has_failed: bool,
    /// When the last one had read the bucket, unless it failed to.
    read_ms: Option<u64>,
    waits: Waits,
    /// For each warrant: the day of its wait on which this relay last compared it with the notes.
    compared: BTreeMap<u64, u64>,
}

impl Warrant {
    fn key(&self) -> u64 {
        Hash::of("kinfold 1 warrant", self).short()
    }
}

impl Mailboxes {
    /// Goes through the bucket's warrants, if that is due. It waits for the bucket and the store. Call it about once a
    /// second, apart from the hauls: a store must be heard even while all of those are stuck.
    pub fn patrol(&self, clock: &dyn Fn() -> Time) -> Result<()> {
        let Some((bucket, _)) = self.objects.bucket.get() else { return Ok(()) };
        let mut patrol = lock(&self.objects.patrol);
        if !bucket.is_up() {
            patrol.read_ms = None;
            return Ok(());
        }
        if clock().monotonic_ms >= patrol.due_ms {
            let is_done = self.go_through_warrants(&mut patrol, &**bucket, clock)?;
            patrol.book_next(is_done, clock().monotonic_ms);
        }
        Ok(())
    }

    /// Says whether it has done all of that.
    fn go_through_warrants(
        &self,
        patrol: &mut Patrol,
        bucket: &dyn Bucket,
        clock: &dyn Fn() -> Time,
    ) -> Result<bool> {
        // A twin that is away or unsure could not object.
        let is_whole = self.are_all_three_sure();
        let is_watched = |id| self.twins.is_none() || (is_whole && self.leads_alone(id));
        let Ok((warrants, mut is_done)) = patrol.count(bucket, clock, is_watched) else {
            return Ok(false);
        };
        for of_one in warrants.chunk_by(|one, next| one.journal == next.journal) {
            let id = of_one[0].journal;
            if self.is_foreign(id) || of_one.iter().all(|it| patrol.has_compared(it)) {
                continue;
            }
            let haul = Haul { relay: self, bucket, id, clock };
            match haul.judge(of_one, |it| patrol.wait_ms(it) >= WARRANT_WAIT_S * 1000) {
                Ok(()) => of_one.iter().for_each(|it| patrol.note_compared(it)),
                Err(Halt::Later) => is_done = false,
                Err(Halt::Failed(error)) => return Err(error),
            }
            self.shrink(clock())?;
        }
        Ok(is_done)
    }
}

impl Patrol {
    fn book_next(&mut self, is_done: bool, now_ms: u64) {
        let had_failed = std::mem::replace(&mut self.has_failed, !is_done);
        if !is_done && !had_failed {
            self.growing_since_ms = None;
        }
        let grown_ms = now_ms.saturating_sub(*self.growing_since_ms.get_or_insert(now_ms));
        self.due_ms = now_ms + (grown_ms / 2).clamp(PAUSE_MS_MIN, PATROL_PAUSE_S_MAX * 1000);
    }

    /// Lists the warrants in order, and brings their waits up to date, here and in the bucket. Time passes only for
    /// the journals that are watched. It also says whether the bucket has taken the waits.
    fn count(
        &mut self,
        bucket: &dyn Bucket,
        clock: &dyn Fn() -> Time,
        is_watched: impl Fn(JournalId) -> bool,
    ) -> Result<(Vec<Warrant>, bool), Miss> {
        let since = |then_ms| clock().monotonic_ms.saturating_sub(then_ms).min(DAY_MS);
        let passed_ms = self.read_ms.take().map_or(0, since);
        let mut warrants = bucket.warrants(None)?;
        warrants.sort();
        // Without them, waits only go on from what this relay has counted.
        let (numbers, kept): (Vec<_>, Vec<_>) =
            bucket.waits().unwrap_or_default().into_iter().unzip();
        let kept = Vec::from_iter(kept.iter().filter_map(|bytes| unseal(bytes)));
        self.read_ms = Some(clock().monotonic_ms);
        let wait_ms = |warrant: &Warrant| {
            let (key, passed_ms) =
                (warrant.key(), if is_watched(warrant.journal) { passed_ms } else { 0 });
            let own = self.waits.get(&key).map(|before_ms| before_ms + passed_ms);
            kept.iter().filter_map(|it| it.get(&key).copied()).chain(own).max().unwrap_or(0)
        };
        self.waits = warrants.iter().map(|it| (it.key(), wait_ms(it))).collect();
        self.compared.retain(|key, _| self.waits.contains_key(key));
        let is_kept = self.waits.is_empty() || bucket.add_waits(seal(&self.waits)).is_ok();
        Ok((warrants, is_kept && bucket.remove_waits(&numbers).is_ok()))
    }

    fn wait_ms(&self, warrant: &Warrant) -> u64 {
        self.waits.get(&warrant.key()).copied().unwrap_or(0)
    }

    fn has_compared(&self, warrant: &Warrant) -> bool {
        self.compared.get(&warrant.key()) == Some(&(self.wait_ms(warrant) / DAY_MS))
    }

    fn note_compared(&mut self, warrant: &Warrant) {
        self.compared.insert(warrant.key(), self.wait_ms(warrant) / DAY_MS);
    }
}

impl Haul<'_> {
    /// Leaves a warrant for each of these objects that has none.
    pub(super) fn condemn(&self, strays: Vec<ObjectName>) -> Result<(), Halt> {
        let mut strays = self.deletable(&strays)?;
        if !strays.is_empty() {
            let warrants = self.bucket.warrants(Some(self.id))?;
            strays.retain(|name| warrants.iter().all(|it| it.object != *name));
            self.bucket.condemn(self.id, &strays)?;
        }
        Ok(())
    }

    /// Deletes these objects and every warrant, since an earlier try may have failed between the two.
    pub(super) fn erase_all(&self, strays: &[ObjectName]) -> Result<(), Halt> {
        if !strays.is_empty() {
            self.bucket.delete(self.id, strays)?;
        }
        self.bucket.delete_unfinished(self.id);
        Ok(self.bucket.withdraw(&self.bucket.warrants(Some(self.id))?)?)
    }

    /// Deletes these objects, and their warrants.
    fn erase(&self, strays: &[ObjectName]) -> Result<(), Halt> {
        if !strays.is_empty() {
            self.bucket.delete(self.id, strays)?;
            let mut warrants = self.bucket.warrants(Some(self.id))?;
            warrants.retain(|it| strays.contains(&it.object));
            self.bucket.withdraw(&warrants)?;
        }
        Ok(())
    }

    /// A cell that is giving the journal away, or has done so, does not know which objects the other cell needs.
    fn deletable(&self, names: &[ObjectName]) -> Result<Vec<ObjectName>, Miss> {
        let Self { relay, id, .. } = *self;
        if relay.twins.is_some() && !relay.leads_alone(id) {
            return Ok(Vec::new());
        }
        self.bucket.deletable(relay.generation(), &relay.generations_of_twins(), names)
    }

    /// Twins note different objects, and so object to each other. But none condemns what another has written.
    fn report_objection(&self, warrants: &[Warrant]) -> Result<(), Miss> {
        let mut names = Vec::from_iter(warrants.iter().map(|it| it.object));
        if self.relay.twins.is_some() {
            names = self.bucket.deletable(self.relay.generation(), &[], &names)?;
        }
        if !names.is_empty() {
            self.bucket.note_objection(self.id, names.len());
        }
        Ok(())
    }

    /// Withdraws the warrants of the objects that the current head has notes of, and carries out the others that are ripe.
    fn judge(&self, warrants: &[Warrant], is_ripe: impl Fn(&Warrant) -> bool) -> Result<(), Halt> {
        let ledger = self.commit(|journal, rows| Ledger::load(journal, rows))?;
        let (wrong, others): (Vec<_>, Vec<_>) =
            warrants.iter().partition(|it| ledger.has(&it.object));
        if !wrong.is_empty() {
            self.bucket.withdraw(&wrong)?;
            self.report_objection(&wrong)?;
        }
        let ripe = Vec::from_iter(others.into_iter().filter(is_ripe).map(|it| it.object));
        self.erase(&self.deletable(&ripe)?)
    }
}

/// Rot must not make a wait seem over.
fn seal(waits: &Waits) -> Vec<u8> {
    encode(&(waits, Hash::of("kinfold 1 waits", waits)))
}

fn unseal(bytes: &[u8]) -> Option<Waits> {
    decode::<(Waits, Hash)>(bytes).map(|(waits, _)| waits).filter(|waits| seal(waits) == bytes)
}

#[test]
fn stored_waits_of_the_first_format_are_read() {
    let stored = "0107092023403f22022bf881b131bf5cc3cc2d4604f7077f428f95bb2a9d0f327c7b82e9";
    assert_eq!(unseal(&hex::decode(stored).unwrap()), Some([(7, 9)].into()));
}
