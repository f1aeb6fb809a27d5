//! Ancestors in a branch whose log no parked row names any more (R14).
//!
//! Damage may take a journal's summary together with all rows of a log. The parked index still has
//! the hash of each key's last write in that branch, which finds the log once a peer has supplied it.

use crate::journal::{Ancestry, Journal, Place};
use crate::node::Owner;
use crate::node::owner::values::writes::parked_write;
use crate::{Head, Key, Result};

impl Owner<'_> {
    /// Adds to `ancestry` what it has of the writes of `key` in such branches.
    pub(super) fn trace_unnamed(
        &mut self,
        journal: &Journal,
        key: &Key,
        ancestry: &mut Ancestry,
    ) -> Result<()> {
        for (&(old, branch), &last) in &ancestry.unnamed {
            let Some(write) = parked_write(&mut self.home.rows, old, key, branch)? else {
                continue;
            };
            let (Place { seq, .. }, fact) = (write.place, write.fact);
            for (_, held) in journal.branches() {
                let head = Head { log: held.tip.log, seq, fact };
                if let Some(found) = journal.find(&mut self.home.rows, &head)?
                    && let Some(place) = journal.below(found, seq.min(last))
                {
                    ancestry.held.join(&journal.closure(&mut self.home.rows, place)?.ancestors);
                }
            }
        }
        Ok(())
    }
}
