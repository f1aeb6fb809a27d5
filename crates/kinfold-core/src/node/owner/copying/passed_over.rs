//! Copies that were made before their device had heard of another's mark (R20).
//!
//! With that mark it would not have made them, since the mark's device had most likely replaced their originals.
//! Any device of the successor can see that, with no former journal. It cannot rule out a fork, so it makes orphans of them.

use super::origin::{Original, SaveId};
use super::{Copied, Doubt, MARKS, PAGE_KEYS};
use crate::journal::{Cut, Journal};
use crate::node::owner::values::index::RESERVED;
use crate::node::owner::values::writes::Write;
use crate::node::{Home, Owner};
use crate::rows::Table;
use crate::{Key, Result, Scope};

/// What an orphan takes besides its value and its chunks' overhead, at most.
const NOTE_BYTES: u64 = 8 << 10;

/// A mark, and the facts of the successor that its device had made or read.
struct Mark {
    copied: Copied,
    follows: Cut,
}

impl Mark {
    /// The heads that may be `original`, or descend from it.
    fn above(&self, original: &Original) -> impl Iterator<Item = SaveId> {
        self.copied.0.iter().filter(|it| original.may_be_below(it)).map(|it| SaveId::of(it.fact))
    }
}

impl Home {
    /// How far it has checked the copies in `journal`, if that is a successor and there is more to check.
    pub(in crate::node) fn checked_against_marks(
        &mut self,
        journal: &Journal,
    ) -> Result<Option<Cut>> {
        if journal.epoch.devices_seated < 2 {
            return Ok(None);
        }
        let checked = self.rows.get::<Cut>(&journal.key(Table::MarksApplied))?;
        Ok(checked.filter(|it| !it.covers(&journal.root.local.indexed)))
    }
}

impl Owner<'_> {
    /// Call it for each write that is indexed. A mark has all copies checked again.
    pub(in crate::node::owner) fn note_if_mark(
        &mut self,
        journal: &Journal,
        context: &str,
    ) -> Result<()> {
        match context {
            MARKS => self.home.rows.put(&journal.key(Table::MarksApplied), &Cut::default()),
            _ => Ok(()),
        }
    }

    /// Makes orphans of the copies that a mark passes over, among those that it has not checked yet.
    pub(in crate::node) fn apply_marks(&mut self, journal: &mut Journal) -> Result<()> {
        let row = journal.key(Table::MarksApplied);
        loop {
            self.writer(journal)?;
            self.check_shows_replaced(journal)?;
            let mut checked = self.home.rows.need::<Cut>(&row)?;
            let marks = self.all_marks(journal)?;
            let mut read_by_all = journal.root.local.indexed.clone();
            marks.iter().for_each(|mark| read_by_all.meet(&mark.follows));
            checked.join(&read_by_all);
            let (copies, read) = self.copies_beyond(journal, &checked, None)?;
            for (key, of) in copies.iter().filter(|(key, _)| !key.context.starts_with(RESERVED)) {
                if marks.iter().any(|mark| mark.above(of).next().is_some()) {
                    self.set_aside_if_passed_over(journal, &marks, key, of)?;
                }
            }
            // A crash costs only checking again.
            self.home.rows.with_next_commit(|rows| rows.put(&row, &read))?;
            if copies.len() < PAGE_KEYS {
                return Ok(());
            }
        }
    }

    fn all_marks(&mut self, journal: &Journal) -> Result<Vec<Mark>> {
        let mut marks = Vec::new();
        for (save, copied) in self.marks_in(journal, "", Scope::Latest)? {
            let follows = journal.find_held(&mut self.home.rows, &[save])?.ancestors;
            marks.push(Mark { copied, follows });
        }
        Ok(marks)
    }

    fn set_aside_if_passed_over(
        &mut self,
        journal: &mut Journal,
        marks: &[Mark],
        key: &Key,
        of: &Original,
    ) -> Result<()> {
        let (newest, is_twin) =
            (self.newest(journal, key)?, |it: &Write| it.copy_of() == Some(of.id));
        let (mut twins, mut forks) = (Vec::new(), Vec::<SaveId>::new());
        self.visit_history(journal, key, newest.clone(), |write| {
            if is_twin(write) {
                twins.push(write.place);
                forks.extend(write.origin.iter().flat_map(|it| &it.forks));
            }
        })?;
        let passes_over = |mark: &Mark| {
            mark.above(of).any(|head| !forks.contains(&head))
                && twins.iter().all(|twin| !mark.follows.has(*twin))
        };
        if !marks.iter().any(passes_over) {
            return Ok(());
        }
        let (held, _) = self.current(journal, key, newest, Scope::Latest)?;
        let shown = held.iter().filter(|it| is_twin(it)).cloned().collect();
        let Some(copy) = self.versions(journal, shown)?.pop() else { return Ok(()) };
        // Half an orphan would use up the room that is left.
        self.check_room(journal, copy.bytes + copy.bytes / 64 + NOTE_BYTES, 0)?;
        // The value is copied from the successor as it is now.
        journal.save(&mut self.home.rows)?;
        let mut source = Journal::load(&mut self.home.rows, journal.id)?;
        let mut pass = self.begin_pass(journal.id, None)?;
        self.copying(&mut source, journal, &mut pass, |copying| {
            copying.set_aside(&copy, &Doubt::new(key, &copy, Vec::new()))?;
            copying.write_copies(key, &held, &[], &[of.id])
        })
    }
}
