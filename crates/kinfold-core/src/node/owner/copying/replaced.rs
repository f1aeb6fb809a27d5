//! Lists of the former saves that a pass has found to be replaced (R20).
//!
//! A copy of such a save can arrive when the only device that knew is gone. So each pass leaves their
//! hashes in the successor, where any device can look a copy up.

use std::collections::BTreeSet;

use super::Copying;
use super::origin::SaveId;
use crate::ids::{decode, encode};
use crate::journal::{Journal, Place, Segment};
use crate::limits::CHUNK_BYTES;
use crate::node::Owner;
use crate::{Hash, Key, Lane, Result, Scope, Version};

const LISTS: &str = "kinfold:replaced";
/// As many as fit in one fact, with their number.
const LIST_SAVES_MAX: usize = CHUNK_BYTES / size_of::<SaveId>() - 1;

impl Owner<'_> {
    /// The settled lists. A list descends from its pass's copies, so what replaced its saves is safe.
    pub(super) fn lists_of_replaced(&mut self, successor: &Journal) -> Result<Vec<Version>> {
        let lists = self.entries(successor, LISTS, "", None, usize::MAX, Scope::Settled)?;
        Ok(lists.into_iter().flat_map(|it| it.versions).collect())
    }

    /// Those of `saves` that one of the `lists` has.
    pub(super) fn find_listed(
        &mut self,
        successor: &Journal,
        lists: &[Version],
        saves: &BTreeSet<SaveId>,
    ) -> Result<BTreeSet<SaveId>> {
        let mut found = BTreeSet::new();
        for list in lists {
            let list: Vec<SaveId> = decode(&self.value(successor, list)?).unwrap_or_default();
            found.extend(list.into_iter().filter(|it| saves.contains(it)));
        }
        Ok(found)
    }
}

impl Copying<'_, '_> {
    /// Notes the puts of `key` beyond the marks that are not among its `current` values.
    pub(super) fn note_replaced(&mut self, key: &Key, current: &[Version]) -> Result<()> {
        let (former, reach) = (&*self.former, &self.reach);
        let (mut replaced, mut standing) = (Vec::new(), Vec::new());
        let mut reader = super::reader_of(former, self.owner.home, &mut self.pass.reading);
        let newest = reader.newest(former, key)?;
        reader.visit_history(former, key, newest, |write| {
            if current.iter().any(|it| it.save.fact == write.fact) {
                standing.extend(write.copy_of());
            } else if write.bytes.is_some() && !reach.covered.has(write.place) {
                replaced.push((SaveId::of(write.fact), write.copy_of()));
            }
        })?;
        // The former identity may be a successor too, in which a value's twin is only hidden.
        replaced.retain(|(_, of)| of.is_none_or(|it| !standing.contains(&it)));
        self.pass.replaced.extend(replaced.into_iter().map(|(id, _)| id));
        Ok(())
    }

    pub(super) fn write_lists(&mut self) -> Result<()> {
        self.note_compacted()?;
        for list in std::mem::take(&mut self.pass.replaced).chunks(LIST_SAVES_MAX) {
            let name = format!("{:.32}", Hash::of("kinfold 1 replaced saves", &list));
            let parents = self.grounds()?;
            self.write_own(Lane::Bulk, &Key::new(LISTS, name), &encode(&list), parents)?;
        }
        Ok(())
    }

    /// Notes the facts beyond the marks that a compaction has dropped, and so taken out of the index.
    fn note_compacted(&mut self) -> Result<()> {
        let (former, rows) = (&*self.former, &mut self.owner.home.rows);
        if !former.has_released(rows)? || !former.has_settled_releases(rows)? {
            return Ok(());
        }
        for Place { branch, seq: last } in former.root.settled.places() {
            let held = &former.root.branches[branch];
            let mut seq = self.reach.covered.get(branch).max(held.start) + 1;
            // A release names only positions.
            while seq <= last && !former.is_forked(held.tip.log) {
                let Segment { index, run } = former.run_from(rows, Place { branch, seq })?;
                for (&fact, body) in index.ids.iter().zip(&run.bodies) {
                    if seq <= last
                        && body.bytes().is_empty()
                        && former.is_compacted(rows, &crate::Head { seq, fact, ..held.tip })?
                    {
                        self.pass.replaced.push(SaveId::of(fact));
                    }
                    seq += 1;
                }
            }
        }
        Ok(())
    }
}
