//! The calls that list, keep and discard the saves which no guardian will acknowledge (R5, R14).

use std::collections::{BTreeMap, BTreeSet};

use super::Node;
use crate::journal::Journal;
use crate::{Error, Head, Key, Orphan, Result};

impl Node {
    /// Lets this phone's pending saves become orphans if its open request to recover wins, where
    /// it would have saved them again. This is for a phone that has been in other hands.
    pub fn disown_pending(&mut self) -> Result<()> {
        let id = self.env.own()?;
        let Some(seat) = self.env.requested_seat(id) else { return Ok(()) };
        self.with(id, |node, journal| node.owner().note_awaited(journal, seat))
    }

    /// Up to `count` orphans. Fewer means the end. To go on, pass the last one's `save` as `after`.
    pub fn orphans(&mut self, after: Option<&Head>, count: usize) -> Result<Vec<Orphan>> {
        self.reading(|node, journal| node.owner().page_of_orphans(journal, after, count))
    }

    /// The orphans of one key, the latest first. Keeping or discarding any of them ends them all.
    pub fn orphans_of(&mut self, key: &Key) -> Result<Vec<Orphan>> {
        self.reading(|node, journal| node.owner().orphans_of(journal, key))
    }

    /// The orphan of `key` that came after all its others. If only their clocks would say which that
    /// is, it is a conflict.
    pub fn last_orphan(&mut self, key: &Key) -> Result<Option<Orphan>> {
        let (_, shown, last) =
            self.reading(|node, journal| node.owner().rank_orphans(journal, key))?;
        let all = self.orphans_of(key)?;
        // What a successor has set aside may be concurrent.
        if last > 1 || (shown.is_empty() && all.len() > 1) {
            return Err(Error::Conflict);
        }
        Ok(all.into_iter().next())
    }

    /// Makes the put or delete of `orphan` again, as a save of this device, and with it the rest of its batch. It is a
    /// conflict if a later orphan or a newer value has replaced a part of that: decide on that key first.
    pub fn keep_orphan(&mut self, orphan: &Orphan) -> Result<Head> {
        self.reading(|node, journal| match node.check_orphan(journal, orphan) {
            Err(Error::Conflict) => {
                node.owner().kept_along(journal, orphan)?.ok_or(Error::Conflict)
            }
            found => {
                found?;
                let mut saves = node.owner().keep(journal, orphan, |_| false)?;
                saves.remove(&orphan.key).ok_or(Error::Conflict)
            }
        })
    }

    /// The same, but it also keeps those later orphans if their keys are `chosen`. Returns all the new saves.
    pub fn keep_orphan_among(
        &mut self,
        orphan: &Orphan,
        chosen: &BTreeSet<Key>,
    ) -> Result<BTreeMap<Key, Head>> {
        self.reading(|node, journal| {
            node.check_orphan(journal, orphan)?;
            node.owner().keep(journal, orphan, |key| chosen.contains(key))
        })
    }

    /// Saves again the value that the key has without its orphans, or deletes the key if it has
    /// none. A removed device's orphans stay in its history. A value that they had moved here is saved
    /// again under its old name, if that move can still settle. It is a conflict if either key has several values, since any save
    /// would replace them all, or if that value has lost its old name already.
    pub fn discard_orphan(&mut self, orphan: &Orphan) -> Result<Head> {
        self.reading(|node, journal| {
            let is_shown = node.check_orphan(journal, orphan)?;
            let saved = is_shown.then(|| node.owner().discard(journal, &orphan.key)).transpose()?;
            saved.or(node.owner().end_doubts(journal, &orphan.key, None)?).ok_or(Error::Conflict)
        })
    }

    /// Fails unless it is still an orphan. Says whether its key has any besides values in doubt (R20),
    /// which do not stand beside the current ones.
    fn check_orphan(&mut self, journal: &Journal, orphan: &Orphan) -> Result<bool> {
        let (_, shown) = self.owner().split_orphans(journal, &orphan.key)?;
        let doubted = self.owner().doubted_of(journal, &orphan.key)?;
        match shown.iter().chain(&doubted).any(|it| it.save == orphan.save) {
            true => Ok(!shown.is_empty()),
            false => Err(Error::Conflict),
        }
    }
}
