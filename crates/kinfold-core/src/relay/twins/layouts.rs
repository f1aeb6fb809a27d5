//! Taking a new layout while the relay runs, and dropping what that gives to other cells.

use std::sync::{Arc, PoisonError};

use super::spans::Span;
use super::{Membership, State, TwinEnd, TwinLane, Twins};
use crate::layout::{Custody, Layout, Partition};
use crate::limits::TWIN_DROPS_MAX;
use crate::relay::Mailboxes;
use crate::relay::stake::Tick;
use crate::{JournalId, Result, Time};

impl Membership {
    /// What its cell has to do with the journal or the phone of this name.
    pub fn custody(&self, name: &[u8; 32]) -> Custody {
        self.layout.custody(self.cell, Partition::of(name))
    }
}

impl Twins {
    pub fn membership(&self) -> Membership {
        self.membership.read().unwrap_or_else(PoisonError::into_inner).clone()
    }
}

impl State {
    /// Ends all that was begun under another layout. The disk stays as certain as it was.
    pub(super) fn enter(&mut self, membership: &Membership) {
        self.rounds.fail_all();
        for twin in self.peers() {
            twin.catching_up = Default::default();
            TwinLane::ALL.into_iter().for_each(|lane| twin.end_link(lane, TwinEnd::NewLayout));
        }
        if membership.layout.awaited().next().is_some() {
            self.awaited_at = Tick::MAX;
        }
        self.moves.enter(membership);
        self.disk.damaged.retain(|id, _| self.moves.is_shared_by_twins(Partition::of(&id.0)));
        self.may_have_foreign = self.moves.foreign().next().is_some();
    }
}

impl Mailboxes {
    /// Has a relay of a cell work under `layout` from now on, if that is a later one. It must have been synced.
    pub fn adopt_layout(&self, layout: &Arc<Layout>, now: Time) {
        let Some(twins) = &self.twins else { return };
        let mut state = twins.state();
        let mut membership = twins.membership.write().unwrap_or_else(PoisonError::into_inner);
        if layout.is_later_than(&membership.layout) {
            if membership.layout.awaited().next().is_some() {
                state.awaited_at = self.tick();
            }
            membership.layout = layout.clone();
            self.line.note_cells(layout.busy_cells().len());
            state.enter(&membership);
            drop(membership);
            self.review_twins(twins, &mut state, now);
        }
    }

    /// Whether the layout gives journal `id` to another cell, and no move to this one.
    pub fn is_foreign(&self, id: JournalId) -> bool {
        self.membership().is_some_and(|it| it.custody(&id.0) == Custody::Foreign)
    }

    /// Whether an old relay may have mail that the cells lack.
    pub(in crate::relay) fn awaits_imports(&self) -> bool {
        self.membership().is_some_and(|it| it.layout.awaited().next().is_some())
    }

    /// Whether it leads journal `id`, and no other cell or old relay may have notes of its objects.
    pub(in crate::relay) fn leads_alone(&self, id: JournalId) -> bool {
        let moves =
            |it: Membership| it.layout.moving().is_some_and(|it| it.has(Partition::of(&id.0)));
        self.leads(id) && !self.membership().is_some_and(moves) && !self.awaits_imports()
    }

    /// Forgets some foreign mailboxes. Their objects stay in the bucket, for the cell that has them now.
    pub(super) fn drop_foreign(&self, twins: &Twins, now: Time) -> Result<()> {
        let mut state = twins.state();
        if !std::mem::take(&mut state.may_have_foreign) {
            return Ok(());
        }
        let (foreign, mut ids) = (Vec::from_iter(state.moves.foreign()), Vec::new());
        drop(state);
        self.ban_numbers.forget(|id| foreign.binary_search(&Partition::of(&id.0)).is_ok());
        let sums = twins.depot.partition_sums()?;
        for partition in foreign.into_iter().filter(|it| sums[it.index()] != 0) {
            if ids.len() < TWIN_DROPS_MAX {
                twins.depot.list(Span::of(partition).ids(), &mut |it| ids.push(it.id))?;
            }
        }
        ids.truncate(TWIN_DROPS_MAX);
        twins.state().may_have_foreign |= !ids.is_empty();
        for id in ids {
            // A move may have begun to bring it back meanwhile, and may count on it.
            if self.forget_if(id, now, |_, _| Ok(self.is_foreign(id)))? && !self.is_foreign(id) {
                self.note_damage(id)?;
            }
            self.depot.purge()?;
            self.shrink(now)?;
        }
        Ok(())
    }
}
