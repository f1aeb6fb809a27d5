//! The calls that list, keep and discard the saves which no guardian will acknowledge (R5, R14).

use super::Node;
use super::owner::values::body::Value;
use super::owner::values::index::distinct_puts;
use super::owner::values::write::Lost;
use super::owner::values::writes::Write;
use crate::journal::Journal;
use crate::{Error, Head, Key, Lane, Orphan, Result};

impl Node {
    /// Lets this phone's pending saves become orphans if its open request to recover wins, where
    /// it would have saved them again. This is for a phone that has been in other hands.
    pub fn disown_pending(&mut self) -> Result<()> {
        let id = self.home.own()?;
        let Some(seat) = self.home.requested_seat(id) else { return Ok(()) };
        self.with(id, |node, journal| node.owner().note_awaited(journal, seat))
    }

    /// Up to `count` orphans. Fewer means the end. To go on, pass the last one's `save` as `after`.
    pub fn orphans(&mut self, after: Option<&Head>, count: usize) -> Result<Vec<Orphan>> {
        self.reading(|node, journal| node.owner().find_orphans(journal, after, count))
    }

    /// The orphans of one key, the latest first. Keeping or discarding any of them ends them all.
    pub fn orphans_of(&mut self, key: &Key) -> Result<Vec<Orphan>> {
        self.reading(|node, journal| Ok(node.owner().split_orphans(journal, key)?.1))
    }

    /// Makes the put or delete of `orphan` again, as a save of this device.
    pub fn keep_orphan(&mut self, orphan: &Orphan) -> Result<Head> {
        self.reading(|node, journal| {
            node.beside_orphan(journal, orphan)?;
            node.owner().repeat_save(journal, &orphan.key, &orphan.save, Lost::Keep)
        })
    }

    /// Saves again the value that the key has without its orphans, or deletes the key if it has
    /// none. A removed device's orphans stay in its history. A key with several values is a
    /// conflict, since any save would replace them all.
    pub fn discard_orphan(&mut self, orphan: &Orphan) -> Result<Head> {
        self.reading(|node, journal| {
            let current = node.beside_orphan(journal, orphan)?;
            match &distinct_puts(journal, &current)[..] {
                [] => node.owner().write_mutation(
                    journal,
                    &orphan.key,
                    Lane::Main,
                    Value::Deleted,
                    Lost::Keep,
                ),
                [only] => node.owner().write_again(journal, &orphan.key, only.place, Lost::Keep),
                _ => Err(Error::Conflict),
            }
        })
    }

    /// The current writes of the orphan's key. It must still be one.
    fn beside_orphan(&mut self, journal: &Journal, orphan: &Orphan) -> Result<Vec<Write>> {
        let (current, orphans) = self.owner().split_orphans(journal, &orphan.key)?;
        orphans.iter().any(|it| it.save == orphan.save).then_some(current).ok_or(Error::Conflict)
    }
}
