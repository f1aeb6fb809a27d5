//! Saves that name the versions which they replace, and fail if the key has others by now.
//!
//! A write replaces every write of its key that its device holds (R5). So an editor that read a
//! key before a sync would replace an edit that it never saw.

use std::collections::BTreeSet;

use super::body::Value;
use super::write::{Lost, check_own_key};
use crate::journal::Journal;
use crate::node::Node;
use crate::{Busy, Error, Head, Key, Lane, Result, Scope};

impl Node {
    /// Saves a value, unless the latest versions of `key` differ from the saves in `replaces`.
    /// None stands for a key that must have no value.
    pub fn put_if(&mut self, key: &Key, value: &[u8], replaces: &[Head]) -> Result<Head> {
        let upload = self.begin_put_if(key, replaces)?;
        self.finish_put_with(upload, value)
    }

    /// Deletes `key`, unless its latest versions differ from the saves in `replaces`.
    pub fn delete_if(&mut self, key: &Key, replaces: &[Head]) -> Result<Head> {
        self.check_unchanged(key, replaces)?;
        check_own_key(key)?;
        self.mutate(key, Lane::Main, Value::Deleted, Lost::Keep)
    }

    /// Fails unless a write of `key` that came next would replace exactly the saves in `replaces`.
    pub(super) fn check_unchanged(&mut self, key: &Key, replaces: &[Head]) -> Result<()> {
        // The key may have a large value of this phone's own, which is still to come back.
        if self.keeper.record(self.own()?)?.device.awaits_large {
            return Err(Error::Busy(Busy::CatchingUp));
        }
        let latest: BTreeSet<_> = self.get(key, Scope::Latest)?.iter().map(|v| v.save).collect();
        if latest != replaces.iter().copied().collect() {
            return Err(Error::Conflict);
        }
        self.reading(|node, journal| node.check_all_opened(journal))
    }

    /// Fails while a write would replace some that wait for their data key, which no read shows yet.
    pub(in crate::node) fn check_all_opened(&mut self, journal: &Journal) -> Result<()> {
        match journal.root.local.indexed.covers(&self.followed(journal)?) {
            true => Ok(()),
            false => Err(Error::Busy(Busy::Keys)),
        }
    }
}
