//! What real journals make of a history.

use std::collections::BTreeMap;
use std::rc::Rc;

use itertools::Itertools;

use super::guardians::{History, Said, Word};
use super::{ACCEPTED, ONE_STATE, Story, Trap};
use crate::journal::Cut;
use crate::journal::tests::models::stage::Stage;
use crate::journal::tests::models::{Broken, require};
use crate::journal::tests::*;

/// A set of facts, one bit for each: the story's writes, and then the bases.
pub(super) type Facts = u8;
type Bases = [Option<Facts>; 2];
/// An epoch, what each guardian held as it closed the one before, and what a replica holds.
type TakeOver = (Bases, usize, Vec<Facts>, Facts);
/// The epochs that a guardian closes and is in, what it holds and has vouched for, the heads of each
/// closing in the commit, and its take-over.
type Closer = (Bases, [usize; 2], [Facts; 2], Vec<Vec<Head>>, Vec<Head>);

pub(super) struct Replicas {
    pub stage: Stage,
    /// The epochs before the last that begin with a removal, and so have a base.
    pub removals: Vec<usize>,
    story: Story,
    written: BTreeMap<Bases, Rc<Written>>,
    take_overs: BTreeMap<TakeOver, Option<Vec<Head>>>,
    restored: BTreeMap<(Bases, Vec<Head>), Result<Facts, Broken>>,
    closing_heads: BTreeMap<(Bases, Facts), Vec<Head>>,
    named: BTreeMap<Closer, Facts>,
}

#[derive(Default)]
struct Written(Vec<Fact>);

struct Fact {
    bit: Facts,
    /// It and its ancestors.
    closure: Facts,
    run: Run,
    head: Head,
}

impl Replicas {
    pub fn new(story: Story) -> Self {
        let stage = Stage::new(story.script);
        let removals = (1..stage.last()).filter(|at| stage.epochs[*at].removal == *at as u64);
        let (written, take_overs, restored, closing_heads, named) = Default::default();
        let removals = removals.collect();
        Self { removals, stage, story, written, take_overs, restored, closing_heads, named }
    }

    /// Each set of facts that a replica can hold.
    pub fn holdings(&mut self, history: &History) -> Vec<Facts> {
        let written = self.written(history.bases);
        let sets = 0..1 << (self.story.writes.len() + self.removals.len());
        sets.filter(|set| join(written.of(*set).map(|fact| fact.closure)) == *set).collect()
    }

    /// The facts that a replica in `epoch` can take.
    pub fn writable(&self, epoch: usize) -> Facts {
        let bases = self.removals.iter().filter(|removal| **removal <= epoch);
        (1 << (self.story.writes.len() + bases.count())) - 1
    }

    /// What the receipt of a guardian that is in `epoch` and holds `held` names, with its ancestors.
    pub fn receipted(&mut self, history: &History, epoch: usize, held: Facts) -> Facts {
        let (written, epoch) = (self.written(history.bases), &self.stage.epochs[epoch]);
        join(written.of(held).filter(|f| epoch.has_device(f.head.log.seat)).map(|f| f.closure))
    }

    /// What the closings name with which a replica that holds `held` takes over `epoch`, if it can.
    pub fn take_over(&mut self, history: &History, epoch: usize, held: Facts) -> Option<Vec<Head>> {
        let Some(closed) = epoch.checked_sub(1) else { return Some(Vec::new()) };
        let key = (history.bases, epoch, Vec::from_iter(history.closings(closed).sorted()), held);
        if let Some(named) = self.take_overs.get(&key) {
            return named.clone();
        }
        let mut replica = self.holder(history.bases, held);
        for (guardian, held) in self.stage.guardians[closed].clone().zip(&key.2) {
            let heads = self.closing_heads(history.bases, closed, *held);
            replica.hear(&self.stage.closing(guardian, closed, heads));
        }
        let quorum = replica.journal.take_over(&mut replica.rows, epoch as u64).unwrap();
        let named = quorum.map(|quorum| {
            let heads = quorum.iter().flat_map(|closing| closing.closing().unwrap().heads.clone());
            heads.sorted().dedup().collect()
        });
        self.take_overs.entry(key).or_insert(named).clone()
    }

    /// The facts below the closing of `epoch` by a guardian that is in epoch `heard`, holds `held`
    /// and has vouched for `vouched`. `None` if no guardian in that epoch can hold those. The closings in
    /// its copy of the commit, if it has one, name `commit`.
    pub fn named(
        &mut self,
        history: &History,
        (epoch, heard): (usize, usize),
        held: Facts,
        vouched: Facts,
        commit: &[Facts],
    ) -> Option<Facts> {
        if !has(self.writable(heard), held) {
            return None;
        }
        let taken_over = self.take_over(history, epoch, held).unwrap_or_default();
        let commit = commit.iter().map(|named| self.closing_heads(history.bases, epoch, *named));
        let commit = Vec::from_iter(commit);
        let (written, stage) = (self.written(history.bases), &self.stage);
        let key = (history.bases, [epoch, heard], [held, vouched], commit, taken_over);
        Some(*self.named.entry(key).or_insert_with_key(|(.., commit, taken_over)| {
            let mut replica = stage.replica(heard);
            written.give(&mut replica, held);
            let closings = [stage.closing(0, 0, taken_over.clone())];
            let (Replica { rows, journal, .. }, vouched) = (&mut replica, written.tips(vouched));
            let commit = Vec::from_iter(commit.iter().map(|it| stage.closing(0, 0, it.clone())));
            let heads =
                journal.heads_to_close(rows, &stage.epochs[epoch], [&closings, &commit], &vouched);
            written.below(&mut replica, &heads.unwrap().unwrap())
        }))
    }

    /// The ancestors of the last recovery's base, if its closings name `named`.
    pub fn restored(&mut self, history: &History, named: Vec<Head>) -> Result<Facts, Broken> {
        let (written, stage) = (self.written(history.bases), &self.stage);
        *self.restored.entry((history.bases, named)).or_insert_with_key(|(_, named)| {
            let mut replica = stage.replica(stage.last());
            let named_facts = written.0.iter().filter(|fact| named.contains(&fact.head));
            written.give(&mut replica, join(named_facts.map(|fact| fact.closure)));
            let (base, head) = stage.base(&mut replica, stage.last(), named, Vec::new());
            require(replica.run(&base) == Verdict::Stored, ACCEPTED)?;
            Ok(written.below(&mut replica, &[head]))
        })
    }

    /// The heads of a closing of `epoch` that has `held` below it.
    fn closing_heads(&mut self, bases: Bases, epoch: usize, held: Facts) -> Vec<Head> {
        if !self.closing_heads.contains_key(&(bases, held)) {
            let heads = self.holder(bases, held).journal.closing_heads();
            self.closing_heads.insert((bases, held), heads);
        }
        let mut heads = self.closing_heads[&(bases, held)].clone();
        if self.story.trap == Some(Trap::RetireWithoutABase) {
            heads.retain(|head| self.stage.epochs[epoch].has_device(head.log.seat));
        }
        heads
    }

    /// A replica that holds all commits and `held`.
    fn holder(&mut self, bases: Bases, held: Facts) -> Replica {
        let mut replica = self.stage.replica(self.stage.last());
        self.written(bases).give(&mut replica, held);
        replica
    }

    /// What is settled for a replica that hears each word as it is signed, and each fact as late
    /// as it can. A new replica that gets what that one has kept, the other way round, must agree.
    pub fn settled(&mut self, history: &History) -> Result<Facts, Broken> {
        let written = self.written(history.bases);
        let (mut old, mut kept) = (self.stage.replica(0), Vec::new());
        let mut given = 0;
        for (version, &(by, word)) in (1..).zip(&history.words) {
            let statement = self.statement(history.bases, by, word, version);
            if word.kind != Said::Closing {
                written.give(&mut old, word.held & !given);
                given |= word.held;
            }
            let verdict = self.tell(&mut old, &statement);
            require(verdict == Verdict::Stored || self.story.liar, ACCEPTED)?;
            kept.push(statement);
            self.stage.advance(&mut old, history.before(kept.len()).epoch());
        }
        written.give(&mut old, !given);

        kept.reverse();
        let kept = match self.story.trap {
            Some(Trap::OneReceiptForEachGuardian) => {
                kept.iter().unique_by(|s| (s.author, s.closing().map(|_| s.epoch))).collect_vec()
            }
            Some(Trap::NewestReceiptWins) => {
                kept.iter().unique_by(|s| (s.epoch, s.slot().tag)).collect_vec()
            }
            _ => {
                let mut held = |slot| old.journal.statement(&mut old.rows, slot).unwrap();
                kept.iter().filter(|s| held(s.slot()).as_ref() == Some(s)).collect_vec()
            }
        };
        let mut new = self.stage.replica(history.epoch());
        written.give(&mut new, Facts::MAX);
        kept.into_iter().for_each(|statement| _ = self.tell(&mut new, statement));
        require(old.digests().1 == new.digests().1, ONE_STATE)?;

        let at_once = self.story.trap == Some(Trap::BaseWithoutReceipts);
        let bases = written.0.iter().filter(|fact| at_once && fact.run.base.is_some());
        let settled = new.journal.root.settled.clone();
        Ok(written.within(&mut new, &settled) | join(bases.map(|base| base.closure)))
    }

    fn statement(&mut self, bases: Bases, by: usize, word: Word, version: u64) -> Statement {
        let (epoch, mut heads) = (usize::from(word.epoch), self.written(bases).tips(word.held));
        if word.kind == Said::Closing {
            let heads = self.closing_heads(bases, epoch, word.held);
            return self.stage.closing(by, epoch, heads);
        }
        heads.retain(|head| self.stage.epochs[word.heard()].has_device(head.log.seat));
        let body = Body::Receipt { logs: Logs::Main, heads };
        Statement::new(self.stage.guardian(by), epoch as u64, version, body)
    }

    fn tell(&self, replica: &mut Replica, statement: &Statement) -> Verdict {
        if self.story.trap == Some(Trap::CountLaterReceipts)
            && let Body::Receipt { heads, .. } = &statement.body
        {
            let Replica { rows, journal, .. } = replica;
            let held = journal.find_held(rows, heads).unwrap().ancestors;
            journal.credit(rows, 0, statement.author, &held).unwrap();
        }
        replica.hear(statement)
    }

    fn written(&mut self, bases: Bases) -> Rc<Written> {
        let (stage, writes) = (&self.stage, self.story.writes);
        let written = self.written.entry(bases).or_insert_with(|| {
            let (mut written, mut replica) = (Written::default(), stage.replica(stage.last()));
            for (index, write) in writes.iter().enumerate() {
                let log = LogId { seat: write.device, stream: 0, lane: Lane::Main };
                let after = written.0.first().filter(|_| write.after).map(|first| first.head);
                let previous = after.filter(|head| head.log == log);
                let parents = Vec::from_iter(after.filter(|head| head.log != log));
                let fact = stage.fact(log, previous, parents, vec![index as u8]);
                written.add(&mut replica, index, fact);
            }
            for ((index, epoch), named) in (writes.len()..).zip(&self.removals).zip(bases) {
                if let Some(named) = named {
                    let base = stage.base(&mut replica, *epoch, &written.tips(named), Vec::new());
                    written.add(&mut replica, index, base);
                }
            }
            Rc::new(written)
        });
        written.clone()
    }
}

impl Written {
    fn add(&mut self, replica: &mut Replica, index: usize, (run, head): (Run, Head)) {
        assert_eq!(replica.run(&run), Verdict::Stored);
        let (bit, ancestors) = (1 << index, self.below(replica, &[head]));
        self.0.push(Fact { bit, closure: bit | ancestors, run, head });
    }

    fn of(&self, facts: Facts) -> impl Iterator<Item = &Fact> {
        self.0.iter().filter(move |fact| has(facts, fact.bit))
    }

    fn give(&self, replica: &mut Replica, facts: Facts) {
        self.of(facts).for_each(|fact| assert_eq!(replica.run(&fact.run), Verdict::Stored));
    }

    fn tips(&self, facts: Facts) -> Vec<Head> {
        let heads = self.of(facts).map(|fact| fact.head);
        heads.filter(|head| self.of(facts).all(|fact| fact.run.previous != head.fact)).collect()
    }

    fn below(&self, replica: &mut Replica, heads: &[Head]) -> Facts {
        let cut = replica.journal.find_held(&mut replica.rows, heads).unwrap().ancestors;
        self.within(replica, &cut)
    }

    fn within(&self, Replica { rows, journal, .. }: &mut Replica, cut: &Cut) -> Facts {
        let mut is_in = |head| journal.find(rows, head).unwrap().is_some_and(|at| cut.has(at));
        join(self.0.iter().filter(|fact| is_in(&fact.head)).map(|fact| fact.bit))
    }
}

pub(super) fn has(facts: Facts, others: Facts) -> bool {
    facts & others == others
}

fn join(sets: impl Iterator<Item = Facts>) -> Facts {
    sets.fold(0, |all, set| all | set)
}
