//! Lists of the former saves that a pass has found to be replaced (R20).
//!
//! A copy of such a save can arrive when the only device that knew is gone. So each pass leaves their
//! hashes in the successor, where any device can look a copy up.

use std::collections::BTreeSet;

use super::Copying;
use super::origin::SaveId;
use super::tallies::TALLIES;
use crate::ids::{decode, encode};
use crate::journal::{Cut, Journal, Place, Segment};
use crate::limits::CHUNK_BYTES;
use crate::node::Owner;
use crate::{Hash, Key, Lane, Result, SaveState, Scope, Version};

const LISTS: &str = "kinfold:replaced";
/// As many as fit in one fact, with their number.
const LIST_SAVES_MAX: usize = CHUNK_BYTES / size_of::<SaveId>() - 1;

/// The hashes in a successor's lists and tallies, each sorted.
#[derive(Default)]
pub(super) struct Lists {
    /// Those of the settled ones, and those of the pending.
    replaced: [Vec<SaveId>; 2],
    tallied: [Vec<SaveId>; 2],
    /// Those in the former journal's own lists, if that is a successor too.
    inherited: Vec<SaveId>,
    /// The lists and tallies themselves.
    pub saves: Cut,
}

impl Lists {
    pub fn has_replaced(&self, name: SaveId) -> bool {
        self.replaced.iter().any(|it| it.binary_search(&name).is_ok())
    }

    pub fn has_inherited(&self, name: SaveId) -> bool {
        self.inherited.binary_search(&name).is_ok()
    }

    /// How safe it is that a value with these `names` needs no copy.
    pub fn state_of(&self, names: &[SaveId]) -> Option<SaveState> {
        let has = |list: &Vec<SaveId>| names.iter().any(|it| list.binary_search(it).is_ok());
        match has(&self.replaced[0]) || has(&self.tallied[0]) {
            true => Some(SaveState::Acknowledged),
            false => {
                (has(&self.replaced[1]) || has(&self.tallied[1])).then_some(SaveState::Pending)
            }
        }
    }
}

impl Owner<'_> {
    pub(super) fn read_lists(
        &mut self,
        successor: &Journal,
        inherited: Vec<SaveId>,
    ) -> Result<Lists> {
        let mut lists = Lists { inherited, ..Lists::default() };
        for context in [LISTS, TALLIES] {
            for it in self.unorphaned(successor, context, "", Scope::Latest)? {
                let part = usize::from(it.state == SaveState::Pending);
                match context {
                    LISTS => lists.replaced[part].extend(self.list(successor, &it)?),
                    _ => lists.tallied[part].extend(self.tally(successor, &it)?.saves),
                }
                successor.find(&mut self.home.rows, &it.save)?.map(|it| lists.saves.raise(it));
            }
        }
        let all = lists.replaced.iter_mut().chain(&mut lists.tallied);
        all.chain([&mut lists.inherited]).for_each(|it| it.sort_unstable());
        Ok(lists)
    }

    /// The saves in the [firm](super::judging) lists of the `former` journal.
    pub(super) fn firmly_listed(&mut self, former: &Journal) -> Result<Vec<SaveId>> {
        let (phone, mut saves) = (self.home.card()?.contact.key, Vec::new());
        for it in self.unorphaned(former, LISTS, "", Scope::Latest)? {
            if it.state == SaveState::Acknowledged || it.device == phone {
                saves.extend(self.list(former, &it)?);
            }
        }
        Ok(saves)
    }

    fn list(&mut self, journal: &Journal, list: &Version) -> Result<Vec<SaveId>> {
        Ok(decode(&self.value(journal, list)?).unwrap_or_default())
    }

    /// The settled lists. A list descends from its pass's copies, so what replaced its saves is safe.
    pub(super) fn lists_of_replaced(&mut self, successor: &Journal) -> Result<Vec<Version>> {
        self.unorphaned(successor, LISTS, "", Scope::Settled)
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
            found.extend(self.list(successor, list)?.into_iter().filter(|it| saves.contains(it)));
        }
        Ok(found)
    }
}

impl Copying<'_, '_> {
    pub(super) fn write_lists(&mut self) -> Result<()> {
        self.note_compacted()?;
        let mut replaced = std::mem::take(&mut self.pass.replaced);
        replaced.extend(&self.pass.lists.inherited);
        let found = replaced.len();
        replaced.retain(|it| !self.pass.lists.has_replaced(*it));
        if replaced.len() < found {
            self.pass.relied.join(&self.pass.lists.saves);
        }
        replaced.sort_unstable();
        replaced.dedup();
        for list in replaced.chunks(LIST_SAVES_MAX) {
            let name = format!("{:.32}", Hash::of("kinfold 1 replaced saves", &list));
            let parents = self.grounds()?;
            self.write_own(Lane::Bulk, &Key::new(LISTS, name), &encode(&list), parents)?;
        }
        Ok(())
    }

    /// Notes the facts that a compaction has dropped, and so taken out of the index.
    fn note_compacted(&mut self) -> Result<()> {
        let (former, rows) = (&*self.former, &mut self.owner.home.rows);
        if !former.has_released(rows)? || !former.has_settled_releases(rows)? {
            return Ok(());
        }
        for Place { branch, seq: last } in former.root.settled.places() {
            let held = &former.root.branches[branch];
            let mut seq = held.start + 1;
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
