//! The facts of its identity that a device has heard of and has not fetched.
//!
//! A wake may end at any moment, and a later `succeed` must still know of them (R20).

use super::Net;
use crate::journal::Journal;
use crate::limits::HEADS_MAX;
use crate::node::Env;
use crate::rows::Table;
use crate::{Head, Result};

impl Net {
    /// Stores the heads that peers have named, with the commit that follows anyway.
    pub(in crate::node) fn save_lacked(&self, env: &mut Env, journal: &Journal) -> Result<()> {
        let id = journal.id;
        if journal.root.chain == 0 || !(env.own_journal() == Some(id) || env.is_former(id)) {
            return Ok(());
        }
        let lacks = self.topics.get(&id).into_iter().flat_map(|it| it.evidence.lacks(self.metered));
        let mut heads = Vec::from_iter(lacks.map(|(head, ..)| head));
        if heads.is_empty() {
            return Ok(());
        }
        let stored = env.lacked(journal)?;
        heads.sort_unstable();
        heads.dedup();
        heads.retain(|head| !stored.contains(head));
        let mut heads = journal.still_needed(&mut env.rows, &heads)?;
        if !heads.is_empty() {
            // A full list is never an empty one, so the gap stays known.
            heads.extend(stored);
            heads.truncate(HEADS_MAX);
            env.rows.write_hearsay(|rows| rows.put(&journal.key(Table::Lacked), &heads))?;
        }
        Ok(())
    }
}

impl Env {
    /// The heads that peers have named in any wake, and that have not come since.
    pub(in crate::node) fn lacked(&mut self, journal: &Journal) -> Result<Vec<Head>> {
        let heads: Vec<Head> = self.rows.get(&journal.key(Table::Lacked))?.unwrap_or_default();
        journal.still_needed(&mut self.rows, &heads)
    }
}
