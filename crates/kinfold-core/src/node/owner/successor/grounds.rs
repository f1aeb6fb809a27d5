//! What a list or a mark rests on (R20).
//!
//! It descends from those facts where it may. Descent from another device's pending fact would settle
//! that, though it may be a thief's (R1). So it names those as its *grounds*, and is only as safe as they are.

use serde::de::DeserializeOwned;

use super::Copying;
use crate::ids::decode;
use crate::journal::{Journal, Place};
use crate::node::Owner;
use crate::node::owner::values::write::is_safe;
use crate::{Head, Result, SaveState, Scope, Version};

/// A list, a tally or a mark that counts.
pub(super) struct Grounded<T> {
    pub value: T,
    pub save: Head,
    /// Acknowledged or pending.
    pub state: SaveState,
    /// They follow the value. Releases up to 0.9.0 write none, and take one that has any for empty.
    pub grounds: Option<Vec<Head>>,
}

/// All that a pass has written or relied on.
pub(super) struct Footing {
    pub parents: Vec<Head>,
    pub grounds: Vec<Head>,
}

impl Owner<'_> {
    /// What `version` holds, unless it or one of its grounds is an orphan, is lacked or is outside `scope`.
    pub(super) fn grounded<T: DeserializeOwned + Default>(
        &mut self,
        journal: &Journal,
        version: &Version,
        scope: Scope,
    ) -> Result<Option<Grounded<T>>> {
        let bytes = self.value(journal, version)?;
        let (value, rest) = postcard::take_from_bytes::<T>(&bytes).unwrap_or_default();
        let (grounds, mut states) = (decode::<Vec<Head>>(rest), vec![version.state]);
        for ground in grounds.iter().flatten() {
            let Some(place) = journal.find(&mut self.env.rows, ground)? else { return Ok(None) };
            states.push(self.state_at(journal, place)?);
        }
        let is_pending = states.contains(&SaveState::Pending);
        let counts =
            !states.contains(&SaveState::Orphaned) && (scope == Scope::Latest || !is_pending);
        let state = if is_pending { SaveState::Pending } else { SaveState::Acknowledged };
        Ok(counts.then_some(Grounded { value, save: version.save, state, grounds }))
    }
}

impl<T> Grounded<T> {
    /// The facts that whoever relies on it relies on.
    pub fn heads(&self) -> impl Iterator<Item = Head> {
        self.grounds.iter().flatten().copied().chain([self.save])
    }
}

impl Copying<'_, '_> {
    pub(super) fn footing(&mut self) -> Result<Footing> {
        let mut relied = self.pass.relied.clone();
        for head in self.pass.copied.iter().flat_map(|it| &it.saves) {
            self.successor.find(&mut self.owner.env.rows, head)?.map(|it| relied.raise(it));
        }
        let parents = Vec::from_iter(self.pass.tips.values().copied());
        let mut footing = Footing { parents, grounds: Vec::new() };
        for place in relied.places() {
            let head = self.successor.head_at(&mut self.owner.env.rows, place)?;
            match self.may_follow(place) {
                true => footing.parents.push(head),
                false => footing.grounds.push(head),
            }
        }
        Ok(footing)
    }

    /// Whether a fact of this pass may descend from the one at `place`.
    pub(super) fn may_follow(&self, place: Place) -> bool {
        is_safe(self.successor, self.pass.own, place)
    }
}
