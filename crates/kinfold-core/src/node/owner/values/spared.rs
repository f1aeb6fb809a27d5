//! The values that a pending batch has deleted, and that later writes leave to it (R1).
//!
//! A write of such a key may settle without the batch. If it replaced the old value, a renamed photo would
//! have neither name. So the batch's delete **spares** each value that it replaces, and later writes carry that
//! on while the batch is pending. A spared value shows in any view that lacks the batch.

use super::writes::Write;
use crate::journal::{Journal, Place};
use crate::limits::SPARED_MAX;
use crate::node::Owner;
use crate::node::env::stretches::Spare;
use crate::{Key, Result, Scope};

impl Owner<'_> {
    /// Adds the spared values of `key` to its `current` writes, and returns how many. Those and the `replaced`
    /// are its last writes in each branch of a view.
    pub(in crate::node::owner) fn add_spared(
        &mut self,
        journal: &Journal,
        key: &Key,
        current: &mut Vec<Write>,
        replaced: &mut Vec<Write>,
    ) -> Result<usize> {
        let mut spared = Vec::<Write>::new();
        for spare in current.iter().flat_map(Write::spares) {
            let last_from = |place: Place| {
                let mut last = current.iter().chain(&*replaced);
                last.find(|it| it.place.branch == place.branch && it.place.seq >= place.seq)
            };
            let batch = journal.find(&mut self.env.rows, &spare.batch)?;
            if !batch.is_some_and(|it| journal.root.settled.has(it) || last_from(it).is_some())
                && let Some(place) = journal.find(&mut self.env.rows, &spare.value)?
                && let Some(last) = last_from(place)
                && let Some(value) = match last.place == place {
                    true => Some(last.clone()),
                    false => self.older(journal, key, place)?,
                }
                && value.place == place
                && current.iter().chain(&spared).all(|it| it.place != place)
                && self.is_left_to_batch(journal, current, &spare)?
            {
                spared.push(value);
            }
        }
        replaced.retain(|it| spared.iter().all(|value| value.place != it.place));
        let count = spared.len();
        current.extend(spared);
        Ok(count)
    }

    /// What the next write of `key` spares, given that key's `newest` writes. It replaces the values that show.
    pub(super) fn still_spared(
        &mut self,
        journal: &Journal,
        key: &Key,
        newest: &[Write],
    ) -> Result<Vec<Spare>> {
        let mut spares = Vec::new();
        if newest.iter().all(|it| it.spares().next().is_none()) {
            return Ok(spares);
        }
        let (current, orphans) = self.current(journal, key, newest.into(), Scope::Latest)?;
        for spare in current.iter().flat_map(Write::spares) {
            let batch = journal.find(&mut self.env.rows, &spare.batch)?;
            if !batch.is_some_and(|it| journal.root.settled.has(it))
                && current.iter().chain(&orphans).all(|it| it.fact != spare.value.fact)
                && !spares.contains(&spare)
                && self.is_left_to_batch(journal, &current, &spare)?
            {
                spares.push(spare);
            }
        }
        spares.truncate(SPARED_MAX);
        Ok(spares)
    }

    /// Whether no release has let the value go, and each of the `current` writes that replaces it spares it.
    fn is_left_to_batch(
        &mut self,
        journal: &Journal,
        current: &[Write],
        Spare { value, .. }: &Spare,
    ) -> Result<bool> {
        let Some(place) = journal.find(&mut self.env.rows, value)? else { return Ok(true) };
        for write in current.iter().filter(|it| it.spares().all(|it| it.value != *value)) {
            if self.replaces(journal, write, place, value)? {
                return Ok(false);
            }
        }
        Ok(!journal.is_released(&mut self.env.rows, place)?)
    }
}
