//! What the work on each mailbox asks of the [`State`], where it needs no turn at that lock.
//!
//! A round keeps the lock while it settles hundreds of mailboxes, and every thread would wait for it. So whoever lets
//! go of the lock first publishes the few things that the others read.

use std::ops::{Deref, DerefMut};
use std::sync::{MutexGuard, PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard};

use super::patience::Patience;
use super::{Certainty, Site, State, Twins};
use crate::relay::slip::Spell;
use crate::relay::stake::Tick;
use crate::relay::{Mailboxes, Revision, lock};

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Standing {
    /// That of the disk, and of each mailbox unless it has any that is damaged.
    pub certainty: Certainty,
    pub has_damage: bool,
    /// The run of the process, as of the last look.
    pub run: Option<u64>,
    /// A question that came before this gets a doubted answer.
    pub doubts_before: Tick,
    /// By site: the last of which that twin has told.
    pub spells: [Option<Spell>; Site::ALL.len()],
    /// The number of the last move whose partitions have arrived.
    pub arrived: Option<u64>,
    /// The lower of the twins'.
    pub revision: Option<Revision>,
    pub patience: Patience,
}

#[derive(Default)]
pub(super) struct Published(RwLock<Standing>);

/// The [`State`], under its lock.
pub(super) struct Locked<'a> {
    state: MutexGuard<'a, State>,
    published: &'a Published,
}

impl Published {
    fn read(&self) -> RwLockReadGuard<'_, Standing> {
        self.0.read().unwrap_or_else(PoisonError::into_inner)
    }

    fn write(&self) -> RwLockWriteGuard<'_, Standing> {
        self.0.write().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Deref for Locked<'_> {
    type Target = State;

    fn deref(&self) -> &State {
        &self.state
    }
}

impl DerefMut for Locked<'_> {
    fn deref_mut(&mut self) -> &mut State {
        &mut self.state
    }
}

impl Drop for Locked<'_> {
    fn drop(&mut self) {
        let standing = self.state.standing();
        if *self.published.read() != standing {
            *self.published.write() = standing;
        }
    }
}

impl State {
    fn standing(&self) -> Standing {
        Standing {
            certainty: self.disk.certainty,
            has_damage: !self.disk.damaged.is_empty(),
            run: self.disk.run,
            doubts_before: self.restarted_at.max(self.awaited_at),
            spells: Site::ALL.map(|site| self.twins.get(&site)?.spells.theirs),
            arrived: self.moves.arrived,
            revision: self.twins.values().map(|twin| twin.revision).min().flatten(),
            patience: self.rounds.patience,
        }
    }
}

impl Twins {
    pub(super) fn state(&self) -> Locked<'_> {
        Locked { state: lock(&self.state), published: &self.published }
    }

    /// As the last holder of the lock has left it.
    pub(super) fn standing(&self) -> Standing {
        *self.published.read()
    }
}

impl Mailboxes {
    /// The state, once it has taken account of what the depot has lost.
    pub(super) fn reviewed_state<'a>(&self, twins: &'a Twins) -> Locked<'a> {
        let mut state = twins.state();
        if twins.depot.has_losses() {
            // Nobody may find a loss gone from the depot before it is published.
            let mut published = twins.published.write();
            state.note_losses(twins.depot.take_losses(), || self.tick());
            *published = state.standing();
        }
        state
    }

    /// The same for its standing.
    pub(super) fn reviewed_standing(&self, twins: &Twins) -> Standing {
        let published = twins.published.read();
        if !twins.depot.has_losses() {
            return *published;
        }
        drop(published);
        self.reviewed_state(twins).standing()
    }
}
