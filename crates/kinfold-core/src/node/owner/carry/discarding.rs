//! Discarding the orphans of a key (R5).
//!
//! They stay dismissed if they settle after all: through an edit by a device of 0.9.0, a completion, or their own
//! phone's new seat. The rest of their batches then counts, and may end a value that had moved to this key. So that
//! value is first saved again under its old name, beside the orphans there, which are the owner's to decide. That can
//! undo another device's edit of it, so it is done only while they can settle.

use std::collections::BTreeSet;

use super::repeating::part_of;
use super::ties::Small;
use crate::journal::{Journal, Place};
use crate::node::Owner;
use crate::node::env::stretches::Spare;
use crate::node::owner::values::body::Value;
use crate::node::owner::values::index::distinct_puts;
use crate::node::owner::values::write::Lost;
use crate::node::owner::values::write::batch::{Making, Part};
use crate::node::owner::values::writes::{Write, visit_older};
use crate::{Error, Head, Key, Lane, Orphan, Result, Scope};

/// A key whose value a batch has put under another.
pub(super) struct OldName {
    key: Key,
    /// Whether the write that has ended the value there is live already.
    pub is_vacated: bool,
}

impl Owner<'_> {
    /// Saves again what `key` has without its orphans. It is a conflict if that would take the last name of a value.
    pub(in crate::node) fn discard(&mut self, journal: &mut Journal, key: &Key) -> Result<Head> {
        let (current, orphans) = self.split_orphans(journal, key)?;
        let (value, mut lane) = (only_value(journal, &current)?, Lane::Main);
        let mut exposed = Vec::new();
        let (names, has_last_name) = match self.may_settle(journal, &orphans)? {
            true => self.old_names_behind(journal, (key, &orphans), &[key], |_, _| false)?,
            false => Default::default(),
        };
        if has_last_name {
            return Err(Error::Conflict);
        }
        for name in names {
            let (current, orphans) = self.split_orphans(journal, &name)?;
            lane = lane.max(self.pending_lane(journal, &name)?);
            if may_end(&orphans, &current) {
                exposed.extend(only_value(journal, &current)?.map(|it| (name, it, orphans)));
            } else if !orphans.is_empty() && self.has_pending_bulk(journal) {
                // That may be a value which an earlier discard has saved again behind this one.
                lane = Lane::Bulk;
            }
        }
        for (name, value, orphans) in &exposed {
            let save = self.save_beside(journal, (name, value), orphans, Lane::Main)?;
            lane = lane.max(save.log.lane);
        }
        // It must not settle before those saves.
        match (value, lane) {
            (None, Lane::Main) => {
                self.write_mutation(journal, key, lane, Value::Deleted, Lost::Keep)
            }
            (None, Lane::Bulk) => self.delete_behind(journal, key, lane),
            (Some(value), Lane::Main) => self.write_again(journal, key, value.place, Lost::Keep),
            (Some(value), Lane::Bulk) => self.save_beside(journal, (key, &value), &[], lane),
        }
    }

    /// A key that is not among `keys`, and that shows a value which an orphan has moved to `key`.
    pub(in crate::node) fn exposed_old_name(
        &mut self,
        journal: &mut Journal,
        (key, keys): (&Key, &[&Key]),
    ) -> Result<Option<Key>> {
        let may_be_orphan = |it: &Write| {
            !journal.epoch.has_device(journal.seat_at(it.place))
                && !journal.root.settled.has(it.place)
        };
        if !self.newest(journal, key)?.iter().any(may_be_orphan) {
            return Ok(None);
        }
        self.seal(journal)?;
        let orphans = self.split_orphans(journal, key)?.1;
        let mut exposed = None;
        self.old_names_behind(journal, (key, &orphans), keys, |name, current| {
            exposed = current.iter().any(|it| it.bytes.is_some()).then(|| name.clone());
            exposed.is_some()
        })?;
        Ok(exposed)
    }

    /// Whether an edit may settle any of the `orphans`, or their own phone, or the completion of a batch.
    fn may_settle(&mut self, journal: &Journal, orphans: &[Orphan]) -> Result<bool> {
        let live = self.live(journal)?;
        for Orphan { save, .. } in orphans {
            if journal.removal_of(&mut self.env.rows, save.log.seat)?.is_none() {
                return Ok(true);
            }
            if let Some(place) = journal.find(&mut self.env.rows, save)?
                && let part = (Place { seq: live.get(place.branch), ..place })
                && part.seq > journal.root.branches[part.branch].start
                && self.last_of_batch(journal, part)?.is_some_and(|last| last.seq >= place.seq)
            {
                return Ok(true);
            }
        }
        Ok(self.earlier_device(journal)?.is_some())
    }

    /// Saves the `value` of `key` again, in `lane` at least, and leaves it the `orphans`.
    fn save_beside(
        &mut self,
        journal: &mut Journal,
        (key, value): (&Key, &Write),
        orphans: &[Orphan],
        lane: Lane,
    ) -> Result<Head> {
        let save = value.head(journal);
        let plain = self.open_save(journal, &save)?.1;
        let spares = orphans.iter().map(|it| Spare::undecided(it.save)).collect();
        let part = Part { spares, ..part_of((key, save), &plain, Small::Whole, Lost::Keep)? };
        Ok(self.write_batch(journal, &[part], Making::Again(lane))?[0])
    }

    /// The keys from which values have moved to the `orphans` of `key` or to the puts before them, also by way of others.
    /// It passes over those that are `written` too, and stops at one that an earlier discard has saved again.
    /// Also says whether any of those values has lost its old name already. It ends at the first name that `is_enough`,
    /// which is asked of each whose current writes its orphans may end.
    fn old_names_behind(
        &mut self,
        journal: &Journal,
        (key, orphans): (&Key, &[Orphan]),
        written: &[&Key],
        mut is_enough: impl FnMut(&Key, &[Write]) -> bool,
    ) -> Result<(BTreeSet<Key>, bool)> {
        let last = orphans.iter().filter_map(|it| Some((it.save, it.bytes?)));
        let mut puts = Vec::from_iter(last);
        puts.extend(self.puts_before(journal, key, orphans)?);
        let (mut names, mut has_last_name) = (BTreeSet::new(), false);
        while let Some(put) = puts.pop() {
            for OldName { key: name, is_vacated } in self.old_names(journal, put, written)? {
                has_last_name |= is_vacated;
                if !is_vacated && names.insert(name.clone()) {
                    let (current, orphans) = self.split_orphans(journal, &name)?;
                    if may_end(&orphans, &current) {
                        if is_enough(&name, &current) {
                            return Ok((names, has_last_name));
                        }
                        puts.extend(self.puts_before(journal, &name, &orphans)?);
                    }
                }
            }
        }
        Ok((names, has_last_name))
    }

    /// The puts of `key` that are not live, and that its `orphans` have replaced in their branches. Each has its length.
    fn puts_before(
        &mut self,
        journal: &Journal,
        key: &Key,
        orphans: &[Orphan],
    ) -> Result<Vec<(Head, u64)>> {
        let (live, mut puts) = (self.live(journal)?, Vec::new());
        for orphan in orphans {
            if let Some(place) = journal.find(&mut self.env.rows, &orphan.save)? {
                visit_older(journal, &mut self.env.rows, key, place.before(), |write| {
                    let is_orphaned = !live.has(write.place);
                    let bytes = write.bytes.filter(|_| is_orphaned);
                    puts.extend(bytes.map(|bytes| (write.head(journal), bytes)));
                    is_orphaned
                })?;
            }
        }
        Ok(puts)
    }

    /// The other keys in the batch of `put` that have had its value, which is of that length. Only the contents tell,
    /// since the first release with batches did not say which puts vacate. Of the `written` keys it gives only vacated ones.
    pub(super) fn old_names(
        &mut self,
        journal: &Journal,
        (put, bytes): (Head, u64),
        written: &[&Key],
    ) -> Result<Vec<OldName>> {
        let Some(last) = self.batch_of(journal, &put)? else { return Ok(Vec::new()) };
        let (live, mut names) = (self.live(journal)?, Vec::new());
        for member in self.members(journal, &last)?.into_iter().filter(|it| it.save != put) {
            let place = journal.find(&mut self.env.rows, &member.save)?;
            let is_vacated = place.is_some_and(|it| live.has(it));
            if !is_vacated && written.contains(&&member.key) {
                continue;
            }
            let (newest, mut values) = (self.newest(journal, &member.key)?, Vec::new());
            self.visit_history(journal, &member.key, newest, |it| {
                let head = it.head(journal);
                let is_later = head.log == put.log && head.seq >= member.save.seq;
                values.extend((it.bytes == Some(bytes) && !is_later).then_some((head, it.place)));
            })?;
            if values.is_empty() {
                continue;
            }
            let newest = self.newest(journal, &member.key)?;
            let shown = self.current(journal, &member.key, newest, Scope::Latest)?.0;
            for (value, place) in values {
                let was_ended = live.has(place) && shown.iter().all(|it| it.place != place);
                if was_ended == is_vacated && self.have_same_value(journal, &value, &put)? {
                    names.push(OldName { key: member.key, is_vacated });
                    break;
                }
            }
        }
        Ok(names)
    }
}

/// Whether a key has `orphans` that would end its `current` writes if they settled.
fn may_end(orphans: &[Orphan], current: &[Write]) -> bool {
    orphans.iter().any(|it| !current.iter().any(|write| write.spares_value(&it.save)))
}

/// The value among a key's `current` writes. Several are a conflict, since any save would replace them all.
fn only_value(journal: &Journal, current: &[Write]) -> Result<Option<Write>> {
    let mut puts = distinct_puts(journal, current);
    if puts.len() > 1 { Err(Error::Conflict) } else { Ok(puts.pop()) }
}
