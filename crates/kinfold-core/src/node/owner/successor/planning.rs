//! What a successor lacks of one key (R20).
//!
//! A former value is *accounted for* if the successor names its hash: in a copy, a list or a tally.
//! A mark names only positions, so it can put a value in doubt, but does not account for it.

use std::collections::{BTreeMap, BTreeSet};

use super::doubts::{self, is_aside};
use super::judging::{Kind, Source, Verdict};
use super::origin::{Original, SaveId};
use super::replaced::Lists;
use super::{Copied, Copying};
use crate::journal::Place;
use crate::node::owner::values::writes::Write;
use crate::{Head, Key, Result, SaveState, Scope, Version};

/// What would bring a key of the successor in line with the former journal.
#[derive(Default)]
pub(super) struct Plan {
    pub verdict: Verdict,
    /// The key's current writes in the successor.
    pub held: Vec<Write>,
    /// The former values that are not accounted for: those to copy, and those in doubt.
    pub values: Vec<Source>,
    pub doubted: Vec<Source>,
    /// The writes that are not firm, and have no orphan yet.
    pub orphans: Vec<Source>,
    /// Whether it leaves out a write that may yet turn firm.
    pub passes_over: bool,
    /// Replaced saves whose copies show.
    pub outdated: Vec<SaveId>,
    /// Those that another device may be copying now.
    pub unheard: Vec<SaveId>,
    /// Whether settled facts account for each firm value.
    pub is_safe: bool,
    /// Whether a replaced save may live on as a value in doubt there. Only the list follows the copy of that.
    pub awaits_doubts: bool,
    /// The firm values whose copy is another device's, and is pending. A run that needs one has a twin of it.
    pub twinned: Vec<Source>,
    /// Those for which only pending facts account, and no copy shows.
    pub awaited: Vec<Head>,
    /// The firm writes that vacate the key, unless settled lists or tallies have both them and the copies that they
    /// have moved. A replaced save may then live on under another key.
    pub vacating: Vec<Write>,
    /// Whether this device holds as firm all that the successor has of the key, and all that this lists.
    /// Only then does it know that nothing there has replaced its orphans.
    pub knows_all: bool,
}

impl Plan {
    pub fn has_writes(&self) -> bool {
        !(self.values.is_empty() && self.outdated.is_empty() && self.unheard.is_empty())
    }

    /// Whether any of those may be a part of a [batch](super::batches).
    pub fn brings_batch(&self) -> bool {
        let mut values = self.values.iter().filter_map(|it| it.write.as_ref());
        self.has_writes() && (!self.vacating.is_empty() || values.any(Write::is_of_batch))
    }
}

/// The former saves that a key's writes have copied or ended, each with the fact that says so.
type Known = BTreeMap<SaveId, Place>;

impl Copying<'_, '_> {
    /// Compares the successor's `key` with the former journal, where a stale read gives the `shown` values.
    pub(super) fn plan(&mut self, key: &Key, shown: Vec<Version>) -> Result<Plan> {
        let reach = [self.reach.brought.clone(), self.reach.covered.clone()];
        let mut verdict = self.read(|owner, former| owner.judge(former, key, shown, &reach))?;
        let newest = self.owner.newest(self.successor, key)?;
        let (held, orphans) =
            self.owner.current(self.successor, key, newest.clone(), Scope::Latest)?;
        let known = self.known(key, newest, &held)?;
        // A device that has left no mark held saves of this key that this one lacks.
        let is_behind = self.pass.copied.is_none() && !self.holds_all(key, &known, |_| true)?;
        let mut plan = Plan { is_safe: true, passes_over: verdict.has_hidden, ..Plan::default() };
        for source in &verdict.current {
            let state = self.account_for(key, source, &verdict, &known)?;
            plan.is_safe &= state == Some(SaveState::Acknowledged);
            if state == Some(SaveState::Pending) {
                match held.iter().find(|it| it.originals().any(|of| source.names.contains(&of))) {
                    Some(copy) if self.may_follow(copy.place) => {}
                    Some(_) => plan.twinned.push(source.clone()),
                    None => plan.awaited.push(source.version.save),
                }
            }
            if state.is_none() {
                match is_behind || self.is_in_doubt(source.version.save)? {
                    true => plan.doubted.push(source.clone()),
                    false => plan.values.push(source.clone()),
                }
            }
        }
        for source in &verdict.open {
            let Version { device, save, .. } = source.version;
            let is_brought = |it: &Copied| it.has_brought(self.successor, device, save);
            // A discard that is not firm ends no orphan.
            if (source.kind == Kind::Delete
                && (is_aside(key) || self.pass.copied.as_ref().is_some_and(is_brought)))
                || self.account_for(key, source, &verdict, &known)?.is_some()
            {
                continue;
            }
            plan.passes_over |= source.version.state != SaveState::Orphaned;
            if is_aside(key) || !self.has_had_orphan(key, source)? {
                plan.orphans.push(source.clone());
            }
        }
        plan.knows_all = !plan.orphans.is_empty() && self.knows_all(key, &verdict, &known)?;
        let (heeds_releases, mut outdated) = (self.pass.heeds_releases, Vec::new());
        for of in held.iter().chain(&orphans).filter_map(Write::copy_of) {
            if self.read(|owner, it| owner.is_replaced(it, &verdict, &of, heeds_releases))? {
                plan.outdated.extend(of.names());
                outdated.push(of);
            }
        }
        plan.vacating =
            self.still_vacating(key, std::mem::take(&mut verdict.vacating), &outdated)?;
        let is_unheard = |name: &SaveId| self.pass.copied.is_some() && !known.contains_key(name);
        plan.unheard = verdict.uncovered.iter().copied().filter(is_unheard).collect();
        plan.awaits_doubts = !verdict.replaced.is_empty()
            && !self.read(|owner, former| owner.doubted_of(former, key))?.is_empty();
        plan.is_safe &= !plan.awaits_doubts;
        Ok(Plan { verdict, held, ..plan })
    }

    /// A list also has the writes that its device found replaced while they were not firm. Their batches have not
    /// crossed, so the `outdated` copies that they have moved are on no list yet.
    fn still_vacating(
        &mut self,
        key: &Key,
        mut vacating: Vec<Write>,
        outdated: &[Original],
    ) -> Result<Vec<Write>> {
        let is_listed = |lists: &Lists, write: &Write| {
            lists.state_of(&[SaveId::of(write.fact)]) == Some(SaveState::Acknowledged)
        };
        let mut movers = Vec::new();
        if vacating.iter().any(|it| is_listed(&self.pass.lists, it)) {
            for of in outdated {
                if !of.names().any(|it| self.pass.lists.has_settled_as_replaced(it)) {
                    movers.extend(self.movers_of_copy(key, &vacating, of)?);
                }
            }
        }
        let has_moved = |write: &Write| movers.iter().any(|it| it.fact == write.fact);
        vacating.retain(|it| !is_listed(&self.pass.lists, it) || has_moved(it));
        Ok(vacating)
    }

    /// Those of the `vacating` writes of `key` that have moved the `original` of a copy.
    pub(super) fn movers_of_copy(
        &mut self,
        key: &Key,
        vacating: &[Write],
        original: &Original,
    ) -> Result<Vec<Head>> {
        self.read(|owner, former| {
            let Some((_, head)) = original.find(former, &mut owner.env.rows)? else {
                return Ok(Vec::new());
            };
            let value = owner.target(former, key, head)?;
            owner.movers(former, (key, vacating), &value)
        })
    }

    fn knows_all(&mut self, key: &Key, verdict: &Verdict, known: &Known) -> Result<bool> {
        let mut listed = BTreeSet::new();
        self.visit_former(key, |it| listed.extend(it.hashes().filter(|_| verdict.is_firm(it))))?;
        let lacked = self.former.not_held(&mut self.owner.env.rows, &Vec::from_iter(listed))?;
        Ok(lacked.is_empty() && self.holds_all(key, known, |it| verdict.is_firm(it))?)
    }

    /// Whether each save that is `known` of `key` is a former write that `counts`.
    fn holds_all(
        &mut self,
        key: &Key,
        known: &Known,
        counts: impl Fn(&Write) -> bool,
    ) -> Result<bool> {
        let mut lacked = BTreeSet::from_iter(known.keys());
        if !lacked.is_empty() {
            self.visit_former(key, |write| {
                write.names().filter(|_| counts(write)).for_each(|it| _ = lacked.remove(&it));
            })?;
        }
        Ok(lacked.is_empty())
    }

    /// How safe the facts are that account for `source`, if there are any. The mark will follow them.
    fn account_for(
        &mut self,
        key: &Key,
        source: &Source,
        verdict: &Verdict,
        known: &Known,
    ) -> Result<Option<SaveState>> {
        let mut grounds =
            Vec::from_iter(source.names.iter().filter_map(|it| known.get(it)).copied());
        if grounds.is_empty() {
            let aside = match is_aside(key) {
                true => key.clone(),
                false => doubts::key_in_doubt(key, source),
            };
            grounds.extend(self.live_writes(&aside)?.iter().map(|it| it.place));
        }
        // The original of a value in doubt may have another copy, which ends without it.
        let own = [SaveId::of(source.version.save.fact)];
        let names = if is_aside(key) { &own[..] } else { &source.names };
        let listed = self.pass.lists.state_of(names);
        if listed == Some(SaveState::Acknowledged)
            || source.names.iter().any(|it| self.pass.lists.has_inherited(*it))
            || (grounds.is_empty()
                && self.first_old_mark_stands_in((key, &source.version.save), verdict)?)
        {
            return Ok(Some(SaveState::Acknowledged));
        }
        let settled = grounds.iter().find(|it| self.successor.root.settled.has(**it));
        match (settled.or(grounds.first()), listed) {
            (Some(ground), _) => self.pass.relied.raise(*ground),
            (None, Some(_)) => self.pass.relied.join(&self.pass.lists.saves),
            (None, None) => return Ok(None),
        };
        Ok(Some(if settled.is_some() { SaveState::Acknowledged } else { SaveState::Pending }))
    }

    /// Whether `source`, which is not firm, is or was an orphan here. The mark will follow what says so.
    fn has_had_orphan(&mut self, key: &Key, source: &Source) -> Result<bool> {
        if self.relies_on_key(&doubts::key_of_open(key, source))? {
            return Ok(true);
        }
        let tallied = self.pass.lists.state_of(&[source.first_name().alias()]);
        if tallied == Some(SaveState::Pending) {
            self.pass.relied.join(&self.pass.lists.saves);
        }
        Ok(tallied.is_some())
    }

    /// Reads the history of `key`, given its `newest` writes and those `held`. An orphan never
    /// settles, so it counts only if the owner has dismissed it.
    fn known(&mut self, key: &Key, newest: Vec<Write>, held: &[Write]) -> Result<Known> {
        let (successor, live, mut known) = (&*self.successor, &self.pass.live, Known::new());
        self.owner.visit_history(successor, key, newest, |write| {
            let ground = match live.has(write.place) {
                true => Some(write),
                false => held.iter().find(|it| it.lists(&write.stretch(successor))),
            };
            let Some(&Write { place, .. }) = ground else { return };
            for name in write.ends(true) {
                let best = known.entry(name).or_insert(place);
                if successor.root.settled.has(place) {
                    *best = place;
                }
            }
        })?;
        Ok(known)
    }

    /// Whether the successor has a write of `key` that is no orphan. The mark will follow it.
    pub(super) fn relies_on_key(&mut self, key: &Key) -> Result<bool> {
        let writes = self.live_writes(key)?;
        writes.iter().for_each(|it| _ = self.pass.relied.raise(it.place));
        Ok(!writes.is_empty())
    }

    pub(super) fn live_writes(&mut self, key: &Key) -> Result<Vec<Write>> {
        let mut writes = Vec::new();
        for newest in self.owner.newest(self.successor, key)? {
            writes.extend(self.owner.write_within(
                self.successor,
                key,
                &newest,
                &self.pass.live,
            )?);
        }
        Ok(writes)
    }
}
