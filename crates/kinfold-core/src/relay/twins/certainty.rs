//! How far a relay's disk can be trusted to have all that it has confirmed.
//!
//! Any disk may have been put back while its relay was down. So a relay starts *unsure*, and is *sure* once it has
//! caught up with both twins. A disk on which no relay has been sure is *new*, and so is a mailbox that was damaged.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::milestones::Milestones;
use super::new_disks::WriteOff;
use super::standing::Standing;
use super::wire::Origin;
use super::{Site, State, TwinEnd, TwinLane, Twins};
use crate::ids::{decode, encode};
use crate::layout::Partition;
use crate::limits::TWIN_DAMAGED_MAX;
use crate::relay::alone::{Alone, NOBODY};
use crate::relay::stake::{Stake, Tick};
use crate::relay::{Bin, Losses, Mailboxes, lock};
use crate::{Hash, JournalId, Result, Time};

/// What a relay of a cell knows of its own disk, or of one mailbox on it. The least comes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Certainty {
    /// The mailbox has lost its rows, and has yet to be refilled. A whole disk is never this.
    Damaged,
    /// The disk is empty, a copy or damaged, and has yet to be refilled.
    #[default]
    New,
    /// The relay has started, and its disk may be an old one.
    Unsure,
    /// It has caught up with both twins since it started.
    Sure,
}

/// This relay's own disk.
#[derive(Default)]
pub(super) struct Disk {
    pub certainty: Certainty,
    pub damaged: BTreeMap<JournalId, Damage>,
    pub write_off: Option<WriteOff>,
    founding: Founding,
    pub milestones: Milestones,
    /// The run of the process, as of the last look. It changes when the machine may have been resumed from a snapshot.
    pub run: Option<u64>,
}

/// What a disk knows of its cell's first disks, each of which has a random number.
///
/// A first disk counts as not new on the operator's word, which may be given again by mistake. A twin that has been
/// sure has met the real one.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Founding {
    /// Its own, while it is a first disk on which no relay has been sure.
    own: Option<u64>,
    /// By site: those that it met during that time.
    met: [Option<u64>; Site::ALL.len()],
}

#[derive(Clone, Default)]
pub(super) struct Damage {
    noted_at: Tick,
    /// The round that is to refill it.
    refill: Option<Arc<Stake>>,
    /// Whether twins have ended that round, even if it may confirm nothing.
    has_ended: bool,
}

/// What a disk keeps of its certainty. Without one, it is new.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Note {
    /// The folder in which a relay has been sure. A copy has another number.
    folder: u64,
    damaged: Vec<JournalId>,
    founding: Founding,
    /// The number of the last move whose partitions have arrived.
    arrived: Option<u64>,
    #[serde(deserialize_with = "Milestones::read_if_any")]
    pub milestones: Milestones,
}

/// A question whose round has ended.
#[derive(Clone, Copy)]
pub(in crate::relay) struct Passed {
    pub came_at: Tick,
    pub is_doubted: bool,
}

impl Certainty {
    /// Whether a relay with this certainty has all that was confirmed, once it holds what two such twins do.
    /// That may have been on only one of them, so a disk that is known to be bad leaves no room for another.
    pub(super) fn may_rely_on(self, twin: Self) -> bool {
        twin == Self::Sure || (twin == Self::Unsure && self >= Self::Unsure)
    }
}

impl Note {
    /// One that cannot be read is as good as none.
    pub fn load(depot: &Alone) -> Option<Self> {
        decode(&depot.own_note().ok()?).filter(|it: &Self| it.folder == depot.stint().folder)
    }
}

impl Disk {
    pub fn new(note: Option<&Note>) -> Self {
        let Some(note) = note else { return Self::default() };
        let damaged = note.damaged.iter().map(|id| (*id, Damage::default())).collect();
        let Note { founding, milestones, .. } = *note;
        Self { certainty: Certainty::Unsure, damaged, founding, milestones, ..Self::default() }
    }

    pub fn certainty_of(&self, id: JournalId) -> Certainty {
        if self.damaged.contains_key(&id) { Certainty::Damaged } else { self.certainty }
    }

    pub fn note_round_ended(&mut self, id: JournalId, stake: &Arc<Stake>) {
        if let Some(damage) = self.damaged.get_mut(&id) {
            damage.has_ended |= damage.refill.as_ref().is_some_and(|it| Arc::ptr_eq(it, stake));
        }
    }

    pub fn become_sure(&mut self) {
        (self.certainty, self.founding.own) = (Certainty::Sure, None);
    }

    /// What it tells the twin in `site` when they meet.
    pub fn origin_for(&self, site: Site) -> Origin {
        match self.founding.own {
            Some(number) => Origin::First(number),
            None if self.certainty == Certainty::New => Origin::Unknown,
            None => Origin::Used { your_first: self.founding.met[site.index()] },
        }
    }

    fn note(&self, folder: u64, arrived: Option<u64>) -> Option<Note> {
        let damaged = self.damaged.keys().copied().collect();
        (self.certainty > Certainty::New).then_some(Note {
            folder,
            damaged,
            founding: self.founding,
            arrived,
            milestones: self.milestones,
        })
    }
}

impl State {
    pub(super) fn saved_arrival(&self) -> Option<u64> {
        self.saved_note.as_ref()?.arrived
    }

    /// Takes back all that was built on the mailbox's rows.
    pub(super) fn note_damage(&mut self, id: JournalId, noted_at: Tick) {
        self.moves.note_loss(Some(id));
        if !self.moves.is_shared_by_twins(Partition::of(&id.0)) {
            return;
        }
        if self.disk.damaged.len() >= TWIN_DAMAGED_MAX {
            return self.start_again(Certainty::New, noted_at);
        }
        self.disk.damaged.insert(id, Damage { noted_at, ..Damage::default() });
        self.fail_rounds_of(id);
    }

    pub(super) fn note_losses(&mut self, losses: Losses, tick: impl Fn() -> Tick) {
        losses.mailboxes.iter().for_each(|id| self.note_damage(*id, tick()));
        if losses.has_unnamed {
            self.start_again(Certainty::New, tick());
        }
    }

    /// Goes back to the saved milestones if only they set `note` apart, and says so. No twin has heard of the new ones.
    fn give_up_milestone(&mut self, note: &Option<Note>) -> bool {
        let Some((note, saved)) = note.as_ref().zip(self.saved_note.as_ref()) else { return false };
        let is_all = Note { milestones: saved.milestones, ..note.clone() } == *saved;
        if is_all {
            self.disk.milestones = saved.milestones;
        }
        is_all
    }

    fn fail_rounds_of(&mut self, id: JournalId) {
        self.rounds.fail(id);
        self.twins.values_mut().for_each(|twin| twin.forget_mailbox(id));
    }

    /// Takes account of the disk of the twin in `site`. If that shows this one to be new after all, the links end.
    pub(super) fn meet(&mut self, site: Site, theirs: Origin, at: Tick) {
        let Founding { own: Some(own), met } = &mut self.disk.founding else { return };
        match theirs {
            Origin::First(number) => met[site.index()] = Some(number),
            Origin::Used { your_first } if your_first != Some(*own) => {
                self.start_again(Certainty::New, at)
            }
            Origin::Used { .. } | Origin::Unknown => {}
        }
    }

    /// Does as a relay that has just started with at most this `certainty`.
    pub(super) fn start_again(&mut self, certainty: Certainty, at: Tick) {
        (self.restarted_at, self.disk.write_off) = (at, None);
        self.disk.certainty = self.disk.certainty.min(certainty);
        if certainty == Certainty::New {
            (self.disk.damaged, self.disk.founding) = Default::default();
            self.moves.note_loss(None);
        }
        self.rounds.fail_all();
        self.twins.values_mut().for_each(|twin| twin.catching_up = Default::default());
        self.end_links(TwinEnd::Unsure);
    }

    pub(super) fn end_links(&mut self, end: TwinEnd) {
        for twin in self.twins.values_mut() {
            TwinLane::ALL.into_iter().for_each(|lane| twin.end_link(lane, end));
        }
    }
}

impl Mailboxes {
    /// Says that this is the first disk of a relay of a new cell, which so does not count as new.
    ///
    /// It does after all once it meets a twin that has been sure with another disk in this site.
    pub fn exempt_disk(&self) -> Result<()> {
        let Some(twins) = &self.twins else { return Ok(()) };
        let mut state = self.reviewed_state(twins);
        if state.disk.certainty == Certainty::New {
            let number = Hash::of("kinfold 1 first disk", &twins.depot.stint()).short();
            (state.disk.certainty, state.disk.founding.own) = (Certainty::Unsure, Some(number));
            twins.is_first_start.store(true, std::sync::atomic::Ordering::Relaxed);
        }
        drop(state);
        self.save_disk_note(twins)
    }

    /// Notes on disk that a mailbox has turned out to be damaged. Call it before forgetting that, or a crash would hide it.
    pub(in crate::relay) fn note_damage(&self, id: JournalId) -> Result<()> {
        let Some(twins) = &self.twins else { return Ok(()) };
        twins.state().note_damage(id, self.tick());
        self.save_disk_note(twins)
    }

    /// Confirms nothing more, to phones or twins, of the goods that a mailbox has just dropped.
    pub(in crate::relay) fn fail_rounds_of(&self, id: JournalId) {
        self.twins.iter().for_each(|twins| twins.state().fail_rounds_of(id));
    }

    /// Whether the answer to a question that has `passed` its round may lack something that was confirmed.
    pub(in crate::relay) fn doubts(&self, id: JournalId, passed: Passed) -> bool {
        let Some(twins) = &self.twins else { return false };
        let is_damaged = || {
            let state = self.reviewed_state(twins);
            state.restarted_at > passed.came_at
                || state.disk.damaged.get(&id).is_some_and(|it| it.noted_at > passed.came_at)
        };
        let standing = self.reviewed_standing(twins);
        passed.is_doubted
            || standing.doubts_before > passed.came_at
            || (standing.has_damage && is_damaged())
    }

    /// Ask it both before and after reading what a twin is told of the mailbox, and tell it the lower.
    pub(in crate::relay) fn certainty_of(&self, id: JournalId) -> Certainty {
        let of = |twins| match self.reviewed_standing(twins) {
            Standing { has_damage: false, certainty, .. } => certainty,
            _ => self.reviewed_state(twins).disk.certainty_of(id),
        };
        self.twins.as_ref().map(of).unwrap_or_default()
    }

    /// A machine that has stood still for long may have been resumed from an old snapshot, with its memory.
    pub(super) fn notice_resumption(&self, twins: &Twins, now: Time) {
        if twins.standing().run == Some(self.resumptions(now)) {
            return;
        }
        let (run, mut state) = (self.resumptions(now), twins.state());
        if state.disk.run.replace(run).is_some_and(|before| before != run) {
            state.start_again(Certainty::Unsure, self.tick());
        }
    }

    /// Looks for rot, for as long as two sound copies could mend it.
    pub(super) fn scrub(&self, twins: &Twins, now: Time) -> Result<()> {
        let is_any_short = || twins.state().twins.values().any(|it| it.report.is_short);
        // A disk with no room could not take the mailbox again, or may lack part of it.
        if !self.are_all_three_sure() || twins.depot.is_short() || is_any_short() {
            return Ok(());
        }
        for bin in self.commits.watch(twins.depot.scrub().map_err(Into::into))? {
            match bin {
                Bin::Mailbox(id) => self.locked(id, |it| it.forget_damaged(self, now))?,
                Bin::Seats(phone) => {
                    self.commits.watch(twins.depot.forget_phone(phone).map_err(Into::into))?;
                    // So that it is written again.
                    (phone == NOBODY).then(|| twins.state().saved_note = None);
                }
            }
        }
        Ok(())
    }

    /// Begins a round for each damaged mailbox. If that cannot have brought back all, the guardians must.
    pub(super) fn refill_damaged(&self, twins: &Twins, now: Time) -> Result<()> {
        let state = self.reviewed_state(twins);
        let is_due = |it: &Damage| it.refill.as_ref().is_none_or(|it| it.outcome().is_some());
        let due = state.disk.damaged.iter().filter(|(_, it)| is_due(it));
        let due = Vec::from_iter(due.map(|(id, it)| (*id, it.clone())));
        drop(state);
        for (id, Damage { noted_at, refill, has_ended }) in due {
            if !has_ended {
                if self.locked(id, |mailbox| mailbox.awaits_room(self, now))? {
                    continue;
                }
                if refill.is_none() {
                    self.locked(id, |mailbox| mailbox.read_through(self, now))?;
                }
                self.locked(id, |mailbox| mailbox.read_again(self, now))?;
            } else if refill.is_some_and(|stake| stake.is_doubted()) {
                self.locked(id, |mailbox| mailbox.open_lost_gap(self, now))?;
            }
            let mut state = twins.state();
            if state.disk.damaged.get(&id).is_some_and(|it| it.noted_at == noted_at) {
                state.disk.damaged.remove(&id);
                if !has_ended {
                    let refill = Some(state.rounds.next.join(id));
                    state.disk.damaged.insert(id, Damage { noted_at, refill, has_ended });
                    drop(state);
                    self.urge_round();
                }
            }
        }
        self.save_disk_note(twins)
    }

    pub(super) fn is_disk_note_stale(&self, twins: &Twins, state: &State) -> bool {
        state.disk.note(twins.depot.stint().folder, state.moves.arrived) != state.saved_note
    }

    pub(super) fn save_disk_note(&self, twins: &Twins) -> Result<()> {
        let _only = lock(&twins.saving_note);
        let state = twins.state();
        if !self.is_disk_note_stale(twins, &state) {
            return Ok(());
        }
        let note = state.disk.note(twins.depot.stint().folder, state.moves.arrived);
        drop(state);
        let saved = twins.depot.set_own_note(note.as_ref().map(encode).as_deref());
        if saved == Err(crate::DiskError::Full) && twins.state().give_up_milestone(&note) {
            return Ok(());
        }
        self.commits.watch(saved.map_err(Into::into))?;
        let (mut state, of) =
            (twins.state(), |note: &Option<Note>| Some(note.as_ref()?.milestones));
        if of(&note) != of(&std::mem::replace(&mut state.saved_note, note.clone())) {
            state.tell_of_milestones();
        }
        Ok(())
    }
}
