//! What the orphans of one seat need, if they are to be made again (R5, R11).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::ties::{Group, Tie, groups};
use crate::journal::Journal;
use crate::limits::BATCH_KEYS_MAX;
use crate::node::Owner;
use crate::node::env::stretches::Spare;
use crate::node::owner::successor::origin::SaveId;
use crate::node::owner::values::ending::Target;
use crate::node::owner::values::writes::{Write, visit_older};
use crate::{Head, Key, Result, Scope};

/// A key with more unsettled writes in one branch is read only once.
const BUSY_WRITES_MIN: usize = 16;

/// The name of a value that has moved by a batch which never came, and that batch.
pub(in crate::node::owner) type Stranded = (SaveId, Head);

/// A key's last word.
pub(in crate::node::owner) struct Word {
    pub save: Head,
    /// Whether it ends a value that has moved.
    pub vacates: bool,
    /// The values that it must go on sparing, since they have no other name here.
    pub stranded: Vec<Stranded>,
    /// The key's later word, if this is only a [stand-in](super::reseated).
    pub stands_in_for: Option<Head>,
}

/// A word with all that it needs.
#[derive(Default)]
pub(in crate::node::owner) struct Tied {
    /// A key that has nothing to repeat has none.
    pub words: BTreeMap<Key, Word>,
    pub groups: Vec<Group<Tie<Key>>>,
    /// The keys that those values may have ended up under, each with that length.
    pub new_names: Vec<(Key, u64)>,
    /// The same keys, and those in which a later write of that seat has replaced such a value.
    pub targets: Vec<(Key, u64)>,
    /// The puts of the batches that no later write of that seat has replaced.
    pub puts: Vec<(Key, u64, Head)>,
    /// What each word needs directly.
    pub needs: BTreeMap<Key, Vec<Tie<Key>>>,
}

/// A search through the unsettled writes of one seat.
struct Search {
    seat: u32,
    /// Whether it is for one word. Only the values that this ends need be followed then.
    is_lone: bool,
    /// The lengths of the values that have moved.
    moved: Vec<u64>,
    tied: Tied,
}

impl Owner<'_> {
    /// Finds all that the word `save` of `key` needs. `word_of` gives each other key's word, if it has one to repeat.
    pub(in crate::node::owner) fn tie(
        &mut self,
        journal: &Journal,
        word: (&Key, Head),
        word_of: impl FnMut(&mut Self, &Key) -> Result<Option<Head>>,
    ) -> Result<Tied> {
        self.search(journal, word, false, word_of)
    }

    /// Finds just the keys that one `word` needs, and not what theirs need in turn.
    pub(in crate::node::owner) fn tie_one(
        &mut self,
        journal: &Journal,
        word: (&Key, Head),
    ) -> Result<Tied> {
        self.search(journal, word, true, |_, _| Ok(None))
    }

    fn search(
        &mut self,
        journal: &Journal,
        (key, save): (&Key, Head),
        is_lone: bool,
        mut word_of: impl FnMut(&mut Self, &Key) -> Result<Option<Head>>,
    ) -> Result<Tied> {
        let (moved, tied) = Default::default();
        let mut search = Search { seat: save.log.seat, is_lone, moved, tied };
        let groups = groups([Tie::Word(key.clone())].into_iter(), |tie| match tie {
            Tie::Word(its) => match if its == key { Some(save) } else { word_of(self, its)? } {
                Some(save) => {
                    let needs = self.needs_of_word(journal, (its, save), &mut search)?;
                    search.tied.needs.insert(its.clone(), needs.clone());
                    Ok(needs)
                }
                None => Ok(Vec::new()),
            },
            Tie::Batch(last) => self.needs_of_batch(journal, last, &mut search),
        })?;
        let Search { moved, mut tied, .. } = search;
        tied.targets.retain(|it| moved.contains(&it.1));
        let puts = tied.puts.iter().filter(|it| moved.contains(&it.1));
        tied.new_names.extend(puts.map(|(key, bytes, _)| (key.clone(), *bytes)));
        Ok(Tied { groups, ..tied })
    }

    fn needs_of_word(
        &mut self,
        journal: &Journal,
        (key, save): (&Key, Head),
        search: &mut Search,
    ) -> Result<Vec<Tie<Key>>> {
        if let Some(ties) = self.ties_set_aside(journal, &save)? {
            let (vacates, stranded) = (ties.vacates, ties.stranded.clone());
            let word = Word { save, vacates, stranded, stands_in_for: None };
            search.tied.words.insert(key.clone(), word);
            search.tied.new_names.extend(ties.new_names.iter().cloned());
            return Ok(self.keys_of(journal, &ties)?.into_iter().map(Tie::Word).collect());
        }
        let mut writes = vec![save];
        if !self.vacating(journal, key, search.seat)?.is_empty()
            || !self.parked_vacating(journal, key, search.seat)?.is_empty()
        {
            for value in self.values_without(journal, key, search.seat)? {
                let mut movers =
                    self.movers_in_seat(journal, key, &value.target(journal), search.seat)?;
                // It stands for a value that they have moved to a name which was [discarded](super::discarding).
                if value.spares().any(|it| it == Spare::undecided(save)) {
                    movers = self.parked_vacating(journal, key, search.seat)?;
                    for branch in self.vacating(journal, key, search.seat)? {
                        movers.extend(branch.iter().map(|it| it.head(journal)));
                    }
                }
                search.moved.extend(value.bytes.filter(|_| !movers.is_empty()));
                writes.extend(movers);
            }
        }
        let stranded = self.stranded_by(journal, key, &save)?;
        let vacates = !stranded.is_empty() || writes.len() > 1;
        search
            .tied
            .words
            .insert(key.clone(), Word { save, vacates, stranded, stands_in_for: None });
        self.batches_of(journal, &writes)
    }

    /// The values that still stand, and that `save` leaves to a batch which this device does not hold.
    fn stranded_by(&mut self, journal: &Journal, key: &Key, save: &Head) -> Result<Vec<Stranded>> {
        let (newest, mut stranded) = (self.newest(journal, key)?, Vec::new());
        for spare in newest.iter().filter(|it| it.fact == save.fact).flat_map(Write::spares) {
            if journal.find(&mut self.env.rows, &spare.batch)?.is_none() {
                let values = self.values_without(journal, key, save.log.seat)?;
                let value = values.iter().find(|it| it.fact == spare.value.fact);
                stranded
                    .extend(value.into_iter().flat_map(Write::names).map(|it| (it, spare.batch)));
            }
        }
        Ok(stranded)
    }

    /// The names of the values of `key` that its word `save` knew of, and so may end.
    pub(in crate::node::owner) fn known_to(
        &mut self,
        journal: &Journal,
        (key, save): (&Key, &Head),
    ) -> Result<BTreeSet<SaveId>> {
        let is_own = |write: &Write| journal.seat_at(write.place) == save.log.seat;
        let own = Vec::from_iter(self.newest(journal, key)?.into_iter().filter(is_own));
        // The index lacks a parked write.
        let is_parked = journal.find(&mut self.env.rows, save)?.is_none();
        let mut known = BTreeSet::new();
        for value in self.values_without(journal, key, save.log.seat)? {
            let view = (&value.target(journal), &journal.root.settled);
            if (is_parked && is_own(&value)) || self.is_ended(journal, key, &own, view)? {
                known.extend(value.names());
            }
        }
        Ok(known)
    }

    fn needs_of_batch(
        &mut self,
        journal: &Journal,
        last: &Head,
        search: &mut Search,
    ) -> Result<Vec<Tie<Key>>> {
        let mut needs = Vec::new();
        for member in self.unsettled_of_batch(journal, last)? {
            if let Some(bytes) =
                member.bytes.filter(|it| !search.is_lone || search.moved.contains(it))
            {
                let put = self.target(journal, &member.key, member.save)?;
                let movers = self.movers_in_seat(journal, &member.key, &put, search.seat)?;
                let mut own = self.newest(journal, &member.key)?;
                own.retain(|it| journal.seat_at(it.place) == search.seat);
                let view = (&put, &journal.root.settled);
                search.tied.targets.extend(movers.is_empty().then(|| (member.key.clone(), bytes)));
                if movers.is_empty() && !self.is_ended(journal, &member.key, &own, view)? {
                    search.tied.puts.push((member.key.clone(), bytes, member.save));
                }
                needs.extend(self.batches_of(journal, &movers)?);
            }
            needs.push(Tie::Word(member.key));
        }
        Ok(needs)
    }

    /// The writes that have moved `value`. Of the parked ones, only their positions are known.
    fn movers_in_seat(
        &mut self,
        journal: &Journal,
        key: &Key,
        value: &Target,
        seat: u32,
    ) -> Result<Vec<Head>> {
        let mut movers = self.parked_vacating(journal, key, seat)?;
        movers.retain(|it| it.log != value.head.log || it.seq > value.head.seq);
        movers.sort_unstable();
        movers.dedup_by_key(|it| it.log);
        for branch in self.vacating(journal, key, seat)? {
            let unsettled = branch.partition_point(|it| !journal.root.settled.has(it.place));
            movers.extend(self.movers(journal, (key, &branch[..unsettled]), value)?);
        }
        Ok(movers)
    }

    /// The writes that vacate `key` in each branch of `seat` that has any, as far back as they were unsettled.
    pub(super) fn vacating(
        &mut self,
        journal: &Journal,
        key: &Key,
        seat: u32,
    ) -> Result<Vec<Arc<[Write]>>> {
        let mut branches = Vec::new();
        for last in
            self.newest(journal, key)?.into_iter().filter(|it| journal.seat_at(it.place) == seat)
        {
            if let Some(known) = self.reader(journal).vacating.get(&last.fact) {
                branches.push(known.clone());
                continue;
            }
            let (fact, before, mut found, mut count) =
                (last.fact, last.place.before(), Vec::new(), 0);
            let mut goes_on = |write: Write| {
                let is_unsettled = !journal.root.settled.has(write.place);
                found.extend((is_unsettled && write.vacates()).then_some(write));
                count += 1;
                is_unsettled
            };
            if goes_on(last) {
                visit_older(journal, &mut self.env.rows, key, before, goes_on)?;
            }
            let (found, known) = (Arc::<[Write]>::from(found), &mut self.reader(journal).vacating);
            // An app's index is in each of its batches.
            if count > BUSY_WRITES_MIN {
                if known.len() == BATCH_KEYS_MAX {
                    known.clear();
                }
                known.insert(fact, found.clone());
            }
            branches.push(found);
        }
        branches.retain(|it| !it.is_empty());
        Ok(branches)
    }

    /// The values of `key` that are settled or show, and those that it would have without the unsettled writes of `seat`.
    fn values_without(&mut self, journal: &Journal, key: &Key, seat: u32) -> Result<Vec<Write>> {
        let (newest, mut values) = (self.newest(journal, key)?, Vec::new());
        let (own, others) =
            newest.iter().cloned().partition(|it| journal.seat_at(it.place) == seat);
        let without = [
            self.last_writes(journal, key, own, Scope::Settled)?.0,
            self.last_writes(journal, key, others, Scope::Latest)?.0,
        ];
        let settled = self.last_writes(journal, key, newest.clone(), Scope::Settled)?.0;
        let latest = self.last_writes(journal, key, newest, Scope::Latest)?.0;
        for last in [settled, latest, without.concat()] {
            values.extend(self.standing(journal, key, last, &journal.root.settled)?.0);
        }
        values.retain(|it| it.bytes.is_some());
        Ok(values)
    }
}
