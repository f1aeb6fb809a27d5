//! A pass brings a batch whole (R1, R20).
//!
//! Its copies and ends cross in the [groups](crate::node::owner::carry::ties) of any carried writes. Each group is
//! a batch again: one run behind all its chunks, which descends from the runs that it needs.
//!
//! A batch that has moved a key's value needs that key's later value, so a chain of renames is one group. If no run holds
//! that, such keys are *split*: the batch then needs only their ends, and the later values follow.
//!
//! A group that still cannot be a run is *parted*, as are those that need it. Its keys are then copied one by one. Only
//! the pass's list ends what a batch has moved from there, and that follows all the copies.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::doubts::key_in_doubt;
use super::judging::Source;
use super::origin::SaveId;
use super::placing::{Entry, WRITE_BYTES_MAX};
use super::planning::Plan;
use super::{Copying, latest};
use crate::limits::{
    BATCH_KEYS_MAX, CHUNK_BYTES, COPIED_VALUES_MAX, RUN_BYTES_FULL, VALUE_BYTES_MAX,
};
use crate::node::owner::carry::ties::{self, Small, Tie};
use crate::node::owner::values::writes::Write;
use crate::{Head, Key, Result};

/// So many writes of a key cost little to plan again, to end or to follow.
const FEW: usize = 8;

/// What a pass may write for a key: the copy of the value at that place in its verdict, or past those, only its ends.
type Word = (Key, usize);
type Group = ties::Group<Tie<Word>>;

/// How far a pass has come with the batches.
#[derive(Default)]
pub(super) struct Batches {
    turn: Option<Turn>,
    outlines: BTreeMap<Key, Outline>,
    /// What has crossed, with the facts that make it safe, or has been parted.
    crossed: BTreeMap<Tie<Word>, Option<Vec<Head>>>,
}

/// The key that a pass is at.
struct Turn {
    key: Key,
    /// What it still waits for, the next one last.
    groups: Vec<Group>,
    /// The ties that are forgotten after that.
    passing: BTreeSet<Tie<Word>>,
}

/// A key as it was before any of its words crossed. An app's index is in every batch, and is planned only once.
struct Outline {
    values: Vec<Source>,
    /// What each of its words needs.
    needs: Vec<Vec<Tie<Word>>>,
    /// Its words that the successor lacks.
    lacked: Vec<usize>,
    /// Each word has them all, since it may settle without the others.
    ends: Vec<SaveId>,
    vacating: Vec<Write>,
    /// Whether it has several values, a twin, or more than a few replaced writes.
    is_busy: bool,
    /// Whether it has one value, and batches have moved all that it ends.
    may_split: bool,
    is_split: bool,
}

impl Copying<'_, '_> {
    /// Has `key` wait for all that its words need.
    pub(super) fn begin_batches(&mut self, key: Key) -> Result<()> {
        self.review_live()?;
        let words = self.outline(&key)?.lacked.clone().into_iter();
        let words = words.map(|at| Tie::Word((key.clone(), at)));
        let mut groups = ties::groups(words, |tie| self.needs(tie))?;
        let all = Group::joined(&groups);
        let vacates = all.words().any(|(key, _)| self.pass.batches.outlines[key].vacates());
        if vacates
            && all.words().count() <= BATCH_KEYS_MAX
            && let Some(facts) = self.write_group(&all, Small::Whole)?
        {
            groups.clear();
            self.note_crossed(all.ties.clone(), Some(facts));
        }
        groups.reverse();
        // Most batches are tied to no other, and a pass need not remember those.
        let is_apart = all.ties.len() - all.words().count() < 2
            && all.words().all(|(key, _)| !self.pass.batches.outlines[key].is_busy);
        let passing = if is_apart { all.ties } else { BTreeSet::new() };
        self.pass.batches.turn = Some(Turn { key, groups, passing });
        Ok(())
    }

    /// Writes the next group, or else what is left of the key whose turn it is. Returns false if there is none.
    pub(super) fn step_batches(&mut self) -> Result<bool> {
        let Some(mut turn) = self.pass.batches.turn.take() else { return Ok(false) };
        if let Some(group) = turn.groups.pop() {
            let facts = self.write_group(&group, Small::Chunked)?;
            if facts.is_none() && self.split(&group) {
                return self.begin_batches(turn.key).map(|()| true);
            }
            self.note_crossed(group.ties, facts);
            self.pass.batches.turn = Some(turn);
            return Ok(true);
        }
        for tie in &turn.passing {
            self.pass.batches.crossed.remove(tie);
            if let Tie::Word((key, _)) = tie {
                self.pass.batches.outlines.remove(key);
            }
        }
        let rest = self.plan_afresh(&turn.key)?;
        self.copy_key(&turn.key, rest).map(|()| true)
    }

    /// Splits those keys of `group` that allow it, and says whether there were any.
    fn split(&mut self, group: &Group) -> bool {
        let mut has_split = false;
        for (key, _) in group.words() {
            if let Some(outline) = self.pass.batches.outlines.get_mut(key)
                && std::mem::take(&mut outline.may_split)
            {
                (outline.is_split, outline.is_busy, has_split) = (true, true, true);
            }
        }
        has_split
    }

    fn note_crossed(&mut self, ties: BTreeSet<Tie<Word>>, facts: Option<Vec<Head>>) {
        for tie in ties {
            self.pass.batches.crossed.entry(tie).or_insert_with(|| facts.clone());
        }
    }

    fn needs(&mut self, tie: &Tie<Word>) -> Result<Vec<Tie<Word>>> {
        let last = match tie {
            _ if self.pass.batches.crossed.contains_key(tie) => return Ok(Vec::new()),
            Tie::Word((key, at)) => return Ok(self.outline(key)?.needs[*at].clone()),
            Tie::Batch(last) => last,
        };
        let mut needs = Vec::new();
        for member in self.read(|owner, former| owner.members(former, last))? {
            self.outline(&member.key)?;
            let (key, former) = (&member.key, &*self.former);
            let outline = &self.pass.batches.outlines[key];
            let mut at = outline.values.iter().position(|it| it.version.save == member.save);
            if at.is_none() {
                let mut owner = super::reader_of(former, self.owner.env, &mut self.pass.reading);
                let write = owner.target(former, key, member.save)?;
                for (its, value) in outline.values.iter().enumerate() {
                    if let Some(value) = value.write.as_ref().filter(|_| at.is_none())
                        && owner.ends(former, value, &write, &former.root.settled)?
                    {
                        at = Some(its);
                    }
                }
                let mut is_move = outline.vacating.iter().any(|it| it.fact == member.save.fact);
                if member.bytes.is_some() {
                    let movers = owner.movers(former, (key, &outline.vacating), &write)?;
                    needs.extend(owner.batches_of(former, &movers)?);
                    is_move = !movers.is_empty();
                }
                if is_move && outline.is_split {
                    at = Some(outline.values.len());
                }
            }
            needs.push(Tie::Word((member.key, at.unwrap_or(word_with_ends(&outline.values)))));
        }
        Ok(needs)
    }

    fn outline(&mut self, key: &Key) -> Result<&Outline> {
        if !self.pass.batches.outlines.contains_key(key) {
            let plan = self.plan_afresh(key)?;
            let outline = self.draw_outline(key, plan)?;
            self.pass.batches.outlines.insert(key.clone(), outline);
        }
        Ok(&self.pass.batches.outlines[key])
    }

    fn draw_outline(&mut self, key: &Key, plan: Plan) -> Result<Outline> {
        let (mut ends, movers) = self.ends_and_movers(key, &plan)?;
        let mut moves = self.read(|owner, former| owner.batches_of(former, &movers))?;
        // Only its ancestors tell what a write needs that vacates its key outside a batch.
        if moves.len() < movers.len() {
            (ends, moves) = Default::default();
        }
        let is_busy = plan.verdict.current.len() > 1
            || !plan.twinned.is_empty()
            || plan.verdict.replaced.len() + plan.verdict.deletes.len() > FEW;
        let mut may_split = plan.verdict.current.len() == 1 && !plan.vacating.is_empty();
        for of in plan.held.iter().filter_map(Write::copy_of).filter(|it| ends.contains(&it.id)) {
            may_split = may_split && !self.movers_of_copy(key, &plan.vacating, &of)?.is_empty();
        }
        let (values, mut needs, mut lacked) = (plan.verdict.current, Vec::new(), Vec::new());
        for at in 0..=values.len() {
            let save = values.get(at).map(|it| it.version.save);
            let is_among = |all: &[Source]| all.iter().any(|it| Some(it.version.save) == save);
            let writes = match save {
                Some(save) if is_among(&plan.values) || is_among(&plan.twinned) => vec![save],
                None if !ends.is_empty() => {
                    let deletes = plan.verdict.firm.iter().filter(|it| it.bytes.is_none());
                    deletes.map(|it| it.head(self.former)).collect()
                }
                _ => Vec::new(),
            };
            let own = self.read(|owner, former| owner.batches_of(former, &writes))?;
            needs.push([own, moves.clone()].concat());
            lacked.extend(is_among(&plan.values).then_some(at));
        }
        if lacked.is_empty() && !ends.is_empty() {
            lacked.push(word_with_ends(&values));
        }
        let (vacating, is_split) = (plan.vacating, false);
        Ok(Outline { values, needs, lacked, ends, vacating, is_busy, may_split, is_split })
    }

    /// What the words of `key` end, and the writes that may have moved any of that. The pass's list ends the rest.
    fn ends_and_movers(&mut self, key: &Key, plan: &Plan) -> Result<(Vec<SaveId>, Vec<Head>)> {
        let (mut ends, mut movers) = (plan.outdated.clone(), Vec::new());
        if plan.vacating.len() <= FEW {
            ends.extend(plan.unheard.iter().take(FEW));
            let vacating = plan.vacating.iter().filter(|_| !ends.is_empty());
            movers.extend(vacating.map(|it| it.head(self.former)));
            return Ok((ends, movers));
        }
        for of in plan.held.iter().filter_map(Write::copy_of) {
            let its = self.movers_of_copy(key, &plan.vacating, &of)?;
            ends.retain(|it| !its.is_empty() || of.names().all(|name| name != *it));
            movers.extend(its.into_iter().filter(|_| ends.contains(&of.id)));
        }
        Ok((ends, movers))
    }

    /// Writes the run of `group`, and returns the facts that make it safe. There are none if it must be parted.
    /// Its small values go as `if_full` says, if no run holds them.
    fn write_group(&mut self, group: &Group, if_full: Small) -> Result<Option<Vec<Head>>> {
        let (mut entries, mut behind) = (BTreeMap::<Key, Entry>::new(), Vec::new());
        for tie in group.needed.iter().chain(&group.ties) {
            let is_whole = match (self.pass.batches.crossed.get(tie), tie) {
                (Some(facts), _) => facts.as_ref().inspect(|it| behind.extend(*it)).is_some(),
                (None, Tie::Word(word)) => self.enter(word, &mut entries, &mut behind)?,
                (None, Tie::Batch(_)) => true,
            };
            if !is_whole || entries.len() > BATCH_KEYS_MAX {
                return Ok(None);
            }
        }
        behind.sort_by_key(|it| Reverse(*it));
        behind.dedup_by_key(|it| it.log);
        if entries.is_empty() {
            return Ok(Some(behind));
        }
        let is_one_batch = group.ties.len() - group.words().count() < 2;
        if !fit_one_run(&entries, is_one_batch) {
            entries.values_mut().flat_map(|it| &mut it.value).for_each(|it| it.small = if_full);
        }
        let stream = self.stream_for(&entries, &behind)?;
        let Some(stream) = stream.filter(|_| fit_one_run(&entries, is_one_batch)) else {
            return Ok(None);
        };
        let last = self.write_together(stream, &entries, &behind)?;
        for Entry { value, ends, is_news, .. } in entries.into_values() {
            self.pass.count += u64::from(value.is_some() || is_news);
            self.pass.replaced.extend(ends);
        }
        self.review_live().map(|()| Some(Vec::from_iter(last)))
    }

    /// Adds `word` to the `entries` of a run, and its pending copy to the facts that this is `behind`. Returns false if
    /// no run can make it safe.
    fn enter(
        &mut self,
        (key, at): &Word,
        entries: &mut BTreeMap<Key, Entry>,
        behind: &mut Vec<Head>,
    ) -> Result<bool> {
        let mut plan = self.plan_afresh(key)?;
        let outline = &self.pass.batches.outlines[key];
        if plan.awaits_doubts {
            return Ok(false);
        }
        let source = outline.values.get(*at).cloned();
        let is_it = |it: &&Source| source.iter().any(|its| its.version.save == it.version.save);
        if outline.is_surplus(*at) {
            plan.doubted.extend(plan.values.extract_if(.., |it| is_it(&&*it)));
        }
        let value = plan.values.iter().chain(&plan.twinned).find(is_it).cloned();
        if let Some(doubted) = plan.doubted.iter().find(is_it) {
            self.set_aside(key, doubted)?;
            self.review_live()?;
        }
        if let Some(source) = &source
            && (plan.doubted.iter().any(|it| is_it(&it))
                || plan.awaited.contains(&source.version.save))
        {
            // A value in doubt is safe where it is set aside.
            let aside = self.live_writes(&key_in_doubt(key, source))?;
            let Some(aside) = aside.iter().find(|it| self.may_follow(it.place)) else {
                return Ok(false);
            };
            behind.push(aside.head(self.successor));
        }
        let outline = &self.pass.batches.outlines[key];
        let mut ends = outline.ends.clone();
        if value.is_none() {
            ends.retain(|it| plan.outdated.contains(it) || plan.unheard.contains(it));
            let names = source.as_ref().map_or(&[][..], |it| &it.names);
            let is_its =
                |it: &&Write| it.bytes.is_none() || it.originals().any(|of| names.contains(&of));
            let pending = Vec::from_iter(plan.held.iter().filter(is_its).map(|it| it.place));
            for place in pending.into_iter().filter(|it| !self.successor.root.settled.has(*it)) {
                if self.may_follow(place) {
                    behind.push(self.owner.end_of_batch(self.successor, place)?);
                }
            }
        }
        let has_value = entries.get(key).is_some_and(|it| it.value.is_some());
        if has_value || (value.is_none() && ends.is_empty()) {
            // Two values of one key cannot be in one log.
            return Ok(value.is_none());
        }
        let (vacates, is_news) = (outline.vacates(), !plan.outdated.is_empty());
        entries.insert(key.clone(), Entry { held: plan.held, value, ends, vacates, is_news });
        Ok(true)
    }

    fn plan_afresh(&mut self, key: &Key) -> Result<Plan> {
        let mut shown = self.read(|owner, former| latest(owner, former, key))?;
        self.read(|owner, former| owner.add_parked_of(former, key, &mut shown))?;
        self.plan(key, shown)
    }

    /// Lets the plans that follow see this pass's own copies.
    fn review_live(&mut self) -> Result<()> {
        self.owner.seal(self.successor)?;
        self.pass.live = self.owner.live(self.successor)?;
        Ok(())
    }
}

impl Outline {
    /// Whether the value `at` that place is set aside, since the key has too many. The first stays, and then those of batches.
    fn is_surplus(&self, at: usize) -> bool {
        let mut places = Vec::from_iter(0..self.values.len());
        let is_of_batch =
            |at: usize| self.values[at].write.as_ref().is_some_and(Write::is_of_batch);
        places.sort_by_key(|it| *it > 0 && !is_of_batch(*it));
        places.into_iter().skip(COPIED_VALUES_MAX).any(|it| it == at)
    }

    fn vacates(&self) -> bool {
        !(self.ends.is_empty() || self.vacating.is_empty())
    }
}

/// The word by which a key with these `values` ends what it must. An only value does that itself.
fn word_with_ends(values: &[Source]) -> usize {
    if values.len() == 1 { 0 } else { values.len() }
}

/// The writes of one batch have been in one run before, but its small values may have been chunks then.
fn fit_one_run(entries: &BTreeMap<Key, Entry>, is_one_batch: bool) -> bool {
    let (mut bytes, mut run_bytes) = (0, 0);
    for (key, Entry { value, .. }) in entries {
        let whole = value.as_ref().filter(|it| !it.small.is_chunked(it.version.bytes));
        run_bytes += whole.map_or(0, |it| it.version.bytes);
        run_bytes += (key.context.len() + key.name.len()) as u64;
        if !is_one_batch {
            bytes += value.as_ref().map_or(0, |it| it.version.bytes);
            run_bytes += WRITE_BYTES_MAX;
        }
    }
    // Any run may pass its bound by one fact.
    bytes <= VALUE_BYTES_MAX && run_bytes <= (RUN_BYTES_FULL + CHUNK_BYTES) as u64
}
