//! Lists of the former saves that a pass has found to be replaced, and of the firm deletes (R20).
//!
//! A copy of such a save can arrive when the only device that knew is gone. So each pass leaves their
//! hashes in the successor, where any device can look a copy up.

use std::collections::BTreeSet;

use super::Copying;
use super::grounds::Grounded;
use super::origin::SaveId;
use super::tallies::TALLIES;
use crate::ids::encode;
use crate::journal::{Cut, Journal, Place, Segment};
use crate::limits::CHUNK_BYTES;
use crate::node::Owner;
use crate::{Hash, Key, Lane, Result, SaveState, Scope, Version};

const LISTS: &str = "kinfold:replaced";
/// The end of the name of a list that has grounds. Any other counts without being read.
const HAS_GROUNDS: &str = "/grounds";

type List = Grounded<Vec<SaveId>>;

/// The hashes in a successor's lists and tallies, each sorted.
#[derive(Default)]
pub(super) struct Lists {
    /// Those of the settled ones, and those of the pending.
    replaced: [Vec<SaveId>; 2],
    tallied: [Vec<SaveId>; 2],
    /// Those in the former journal's own lists, if that is a successor too.
    inherited: Vec<SaveId>,
    /// The lists and tallies themselves, and their grounds.
    pub saves: Cut,
}

impl Lists {
    pub fn has_replaced(&self, name: SaveId) -> bool {
        self.replaced.iter().any(|it| it.binary_search(&name).is_ok())
    }

    pub fn has_settled_as_replaced(&self, name: SaveId) -> bool {
        self.replaced[0].binary_search(&name).is_ok()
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
        let (part, mut saves) = (|state| usize::from(state == SaveState::Pending), Vec::new());
        for it in self.unorphaned(successor, LISTS, "", Scope::Latest)? {
            if let Some(list) = self.list(successor, &it, Scope::Latest)? {
                saves.extend(list.heads());
                lists.replaced[part(list.state)].extend(list.value);
            }
        }
        for it in self.unorphaned(successor, TALLIES, "", Scope::Latest)? {
            saves.push(it.save);
            lists.tallied[part(it.state)].extend(self.tally(successor, &it)?.saves);
        }
        for save in saves {
            successor.find(&mut self.env.rows, &save)?.map(|it| lists.saves.raise(it));
        }
        let all = lists.replaced.iter_mut().chain(&mut lists.tallied);
        all.chain([&mut lists.inherited]).for_each(|it| it.sort_unstable());
        Ok(lists)
    }

    /// The saves in the [firm](super::judging) lists of the `former` journal.
    pub(super) fn firmly_listed(&mut self, former: &Journal) -> Result<Vec<SaveId>> {
        let (phone, mut saves) = (self.env.card()?.contact.key, Vec::new());
        for it in self.unorphaned(former, LISTS, "", Scope::Latest)? {
            let scope = if it.device == phone { Scope::Latest } else { Scope::Settled };
            saves.extend(self.list(former, &it, scope)?.into_iter().flat_map(|it| it.value));
        }
        Ok(saves)
    }

    fn list(&mut self, journal: &Journal, list: &Version, scope: Scope) -> Result<Option<List>> {
        self.grounded(journal, list, scope)
    }

    /// The settled lists. A list rests on its pass's copies, so what replaced its saves is safe.
    pub(super) fn lists_of_replaced(&mut self, successor: &Journal) -> Result<Vec<Version>> {
        let mut lists = Vec::new();
        for entry in self.entries(successor, LISTS, "", None, usize::MAX, Scope::Settled)? {
            for it in entry.versions {
                if !entry.key.name.ends_with(HAS_GROUNDS)
                    || self.list(successor, &it, Scope::Settled)?.is_some()
                {
                    lists.push(it);
                }
            }
        }
        Ok(lists)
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
            let listed = self.list(successor, list, Scope::Settled)?.into_iter();
            found.extend(listed.flat_map(|it| it.value).filter(|it| saves.contains(it)));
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
        let grounds = Some(self.footing()?.grounds).filter(|it| !it.is_empty());
        let (suffix, grounds) = grounds.map_or(("", Vec::new()), |it| (HAS_GROUNDS, encode(&it)));
        // As many as fit in one fact, with their number.
        let saves_max =
            (CHUNK_BYTES.saturating_sub(grounds.len()) / size_of::<SaveId>()).max(2) - 1;
        for list in replaced.chunks(saves_max) {
            let name = format!("{:.32}{suffix}", Hash::of("kinfold 1 replaced saves", &list));
            let (value, parents) =
                ([&encode(&list)[..], &grounds].concat(), self.footing()?.parents);
            self.write_own(Lane::Bulk, &Key::new(LISTS, name), &value, parents)?;
        }
        Ok(())
    }

    /// Notes the facts that a compaction has dropped, and so taken out of the index.
    fn note_compacted(&mut self) -> Result<()> {
        let (former, rows) = (&*self.former, &mut self.owner.env.rows);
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
