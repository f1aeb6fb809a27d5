//! What the orphans of one seat need, if they are to be made again (R5, R11).

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use super::ties::{Group, Tie, groups};
use crate::journal::Journal;
use crate::node::Owner;
use crate::node::owner::values::ending::Target;
use crate::node::owner::values::writes::{Write, visit_older};
use crate::{Head, Key, Result, Scope};

/// A key's last word.
pub(in crate::node::owner) struct Word {
    pub save: Head,
    /// Whether it ends a value that has moved.
    pub vacates: bool,
}

/// A word with all that it needs.
#[derive(Default)]
pub(in crate::node::owner) struct Tied {
    /// A key that has nothing to repeat has none.
    pub words: BTreeMap<Key, Word>,
    pub groups: Vec<Group<Tie<Key>>>,
    /// The keys that those values may have ended up under, each with that length.
    pub new_names: Vec<(Key, u64)>,
}

/// A search through the unsettled writes of one seat.
struct Search {
    seat: u32,
    /// Those that are held and vacate each key.
    vacating: BTreeMap<Key, Vec<Write>>,
    /// The lengths of the values that have moved.
    moved: Vec<u64>,
    /// The puts of the batches that no later write of that seat has replaced.
    puts: Vec<(Key, u64)>,
    tied: Tied,
}

impl Owner<'_> {
    /// Finds all that the word `save` of `key` needs. `word_of` gives each other key's word, if it has one to repeat.
    pub(in crate::node::owner) fn tie(
        &mut self,
        journal: &Journal,
        (key, save): (&Key, Head),
        mut word_of: impl FnMut(&mut Self, &Key) -> Result<Option<Head>>,
    ) -> Result<Tied> {
        let (vacating, moved, puts, tied) = Default::default();
        let mut search = Search { seat: save.log.seat, vacating, moved, puts, tied };
        let groups = groups([Tie::Word(key.clone())].into_iter(), |tie| match tie {
            Tie::Word(its) => match if its == key { Some(save) } else { word_of(self, its)? } {
                Some(save) => self.needs_of_word(journal, (its, save), &mut search),
                None => Ok(Vec::new()),
            },
            Tie::Batch(last) => self.needs_of_batch(journal, last, &mut search),
        })?;
        let Search { moved, puts, mut tied, .. } = search;
        tied.new_names.extend(puts.into_iter().filter(|(_, bytes)| moved.contains(bytes)));
        Ok(Tied { groups, ..tied })
    }

    fn needs_of_word(
        &mut self,
        journal: &Journal,
        (key, save): (&Key, Head),
        search: &mut Search,
    ) -> Result<Vec<Tie<Key>>> {
        if let Some(ties) = self.ties_set_aside(journal, &save)? {
            search.tied.words.insert(key.clone(), Word { save, vacates: ties.vacates });
            search.tied.new_names.extend(ties.new_names.iter().cloned());
            return Ok(self.keys_of(journal, &ties)?.into_iter().map(Tie::Word).collect());
        }
        let mut writes = vec![save];
        if !self.vacating(journal, key, search)?.is_empty()
            || !self.parked_vacating(journal, key, search.seat)?.is_empty()
        {
            for value in self.values_without(journal, key, search.seat)? {
                let movers = self.movers_in_seat(journal, key, &value.target(journal), search)?;
                search.moved.extend(value.bytes.filter(|_| !movers.is_empty()));
                writes.extend(movers);
            }
        }
        search.tied.words.insert(key.clone(), Word { save, vacates: writes.len() > 1 });
        self.batches_of(journal, &writes)
    }

    fn needs_of_batch(
        &mut self,
        journal: &Journal,
        last: &Head,
        search: &mut Search,
    ) -> Result<Vec<Tie<Key>>> {
        let mut needs = Vec::new();
        for member in self.unsettled_of_batch(journal, last)? {
            if let Some(bytes) = member.bytes {
                let put = self.target(journal, &member.key, member.save)?;
                let movers = self.movers_in_seat(journal, &member.key, &put, search)?;
                let mut own = self.newest(journal, &member.key)?;
                own.retain(|it| journal.seat_at(it.place) == search.seat);
                let view = (&put, &journal.root.settled);
                if movers.is_empty() && !self.is_ended(journal, &member.key, &own, view)? {
                    search.puts.push((member.key.clone(), bytes));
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
        search: &mut Search,
    ) -> Result<Vec<Head>> {
        let mut parked = self.parked_vacating(journal, key, search.seat)?;
        parked.retain(|it| it.log != value.head.log || it.seq > value.head.seq);
        parked.sort_unstable();
        parked.dedup_by_key(|it| it.log);
        let vacating = self.vacating(journal, key, search)?;
        Ok([self.movers(journal, (key, vacating), value)?, parked].concat())
    }

    fn vacating<'a>(
        &mut self,
        journal: &Journal,
        key: &Key,
        search: &'a mut Search,
    ) -> Result<&'a [Write]> {
        let entry = match search.vacating.entry(key.clone()) {
            Entry::Occupied(found) => return Ok(found.into_mut()),
            Entry::Vacant(entry) => entry,
        };
        let mut vacating = Vec::new();
        for last in self.newest(journal, key)? {
            let mut goes_on = |write: Write| {
                let is_unsettled = !journal.root.settled.has(write.place);
                vacating.extend((is_unsettled && write.vacates()).then_some(write));
                is_unsettled
            };
            let before = last.place.before();
            if journal.seat_at(before) == search.seat && goes_on(last) {
                visit_older(journal, &mut self.env.rows, key, before, goes_on)?;
            }
        }
        Ok(entry.insert(vacating))
    }

    /// The values of `key` that are settled, and those that it would have without the unsettled writes of `seat`.
    fn values_without(&mut self, journal: &Journal, key: &Key, seat: u32) -> Result<Vec<Write>> {
        let (newest, mut values) = (self.newest(journal, key)?, Vec::new());
        let (own, others) =
            newest.iter().cloned().partition(|it| journal.seat_at(it.place) == seat);
        let latest = [
            self.last_writes(journal, key, own, Scope::Settled)?.0,
            self.last_writes(journal, key, others, Scope::Latest)?.0,
        ];
        for last in [self.last_writes(journal, key, newest, Scope::Settled)?.0, latest.concat()] {
            values.extend(self.standing(journal, key, last, &journal.root.settled)?.0);
        }
        values.retain(|it| it.bytes.is_some());
        Ok(values)
    }
}
