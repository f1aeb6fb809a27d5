//! The hashes for which a write's list has no room (R5).
//!
//! Any of a device's pending writes may settle without the later ones, so a write must name each that it
//! replaces, however many there are. Each that does not fit gets a **rider** just before that write: a
//! delete of a reserved key which is named after it. A write of the key ends what the riders in its own
//! device's lanes name, if it descends from them. Any other may be for a write that it lacked.

use std::collections::BTreeSet;

use super::body::{Dismissed, Mutation, Value};
use super::writes::Keys;
use crate::ids::{decode, encode};
use crate::journal::{Cut, Journal};
use crate::limits::DELETE_BYTES_MAX;
use crate::node::Owner;
use crate::{Head, Key, Lane, LogId, Result};

pub(in crate::node::owner) const CONTEXT: &str = "kinfold:riders";
/// More than a rider costs against the quota.
pub(super) const RIDER_BYTES_MAX: usize = 256;

impl Owner<'_> {
    /// Whether `cut` has a rider for the write `head`, in either lane of the stream of `log`.
    pub(super) fn has_rider(
        &mut self,
        journal: &Journal,
        head: &Head,
        log: LogId,
        cut: &Cut,
    ) -> Result<bool> {
        let key = key_of(head);
        let mut newest = self.newest(journal, &key)?;
        let stream = |it: LogId| (it.seat, it.device_stream());
        newest.retain(|it| stream(it.head(journal).log) == stream(log));
        Ok(!self.last_within(journal, &key, &newest, cut)?.is_empty())
    }

    /// The writes that any rider names.
    pub(in crate::node::owner) fn ridden(&mut self, journal: &Journal) -> Result<Vec<Head>> {
        let (mut keys, mut heads) = (Keys::at(journal, CONTEXT, ""), Vec::new());
        while let Some(key) = keys.key(&mut self.env.rows)?.filter(|it| it.context == CONTEXT) {
            heads.extend(named_by(&key.name));
            keys.skip();
        }
        Ok(heads)
    }

    /// Writes a rider for each of `heads`, for a write in `lane` that `must_fit` even into a full journal. The oldest
    /// of each log comes first, so that the next write can stop at the first rider that it finds.
    pub(super) fn write_riders(
        &mut self,
        journal: &mut Journal,
        heads: &BTreeSet<Head>,
        lane: Lane,
        must_fit: bool,
    ) -> Result<()> {
        self.seal(journal)?;
        // Riders for a delete that is then refused would take the room of all other deletes.
        let bytes = (heads.len() * RIDER_BYTES_MAX + DELETE_BYTES_MAX) as u64;
        if must_fit && self.check_room(journal, bytes, 0).is_err() {
            self.spare_room(journal, bytes)?;
        }
        let (parents, imprint) = (self.seen(journal)?, self.env.imprint(self.env.now.wall_s));
        for head in heads {
            let plain =
                Mutation::encode(&key_of(head), Value::Deleted, imprint, Some(&Dismissed::new()));
            match must_fit {
                true => self.write_even_if_full(journal, lane, &plain, parents.clone())?,
                false => self.write_fact(journal, lane, false, &plain, parents.clone(), 0)?,
            };
        }
        self.seal(journal)
    }
}

fn key_of(head: &Head) -> Key {
    Key::new(CONTEXT, hex::encode(encode(head)))
}

/// The write that a rider with this `name` is for.
pub(in crate::node::owner) fn named_by(name: &str) -> Option<Head> {
    decode(&hex::decode(name).ok()?)
}
