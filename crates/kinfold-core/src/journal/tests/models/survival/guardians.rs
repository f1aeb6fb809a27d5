//! What the guardians may say next, and what must hold of all that they have said.

use std::collections::BTreeMap;

use itertools::Itertools;

use super::replicas::{Facts, Replicas, has};
use super::{FORWARD, PROGRESS, SURVIVES, Story, Trap};
use crate::journal::tests::models::stage::QUORUM;
use crate::journal::tests::models::{Broken, Model, require};

const LIAR: usize = 0;

#[derive(Clone, Debug, Default)]
pub(super) struct History {
    /// In the order in which they were signed, each with its guardian.
    pub words: Vec<(usize, Word)>,
    /// For each base that has been signed, in the order of epochs, what its closings name.
    pub bases: [Option<Facts>; 2],
}

/// A receipt or closing, by the facts that it binds its guardian to hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Word {
    pub epoch: u8,
    pub kind: Said,
    pub held: Facts,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Said {
    Receipt,
    /// Given after its closing, and before it has heard of the commit.
    EarlyReceipt,
    Closing,
}

type Key = (Vec<(usize, Vec<Word>)>, Vec<usize>, [Option<Facts>; 2]);

pub(super) struct Guardians {
    story: Story,
    replicas: Replicas,
    /// For each guardian, the first one that has a seat in the same epochs and is as honest.
    peers: Vec<usize>,
    settled: BTreeMap<Key, Facts>,
}

impl Model for Guardians {
    type State = History;
    type Key = Key;

    /// An honest guardian's last word in an epoch stands for its earlier ones. Which of a liar's
    /// receipts a replica keeps depends on whether the first had begun to count.
    fn key(&self, history: &History) -> Key {
        let words = self.peers.iter().enumerate().map(|(guardian, peer)| {
            let mut words = Vec::from_iter(history.by(guardian));
            if !self.lies(guardian) {
                words.reverse();
                words.sort_by_key(|word| word.epoch);
                words.dedup_by_key(|word| word.epoch);
            }
            (*peer, words)
        });
        let lies = history.words.iter().positions(|(by, _)| self.lies(*by));
        let epochs = lies.map(|index| history.before(index).epoch());
        (words.sorted().collect(), epochs.collect(), history.bases)
    }

    fn visit(&mut self, history: &History) -> Result<Vec<History>, Broken> {
        let (settled, last) = (self.settled(history)?, self.replicas.stage.last());
        for held in self.replicas.holdings(history) {
            if let Some(named) = self.replicas.take_over(history, last, held) {
                require(has(self.replicas.restored(history, named)?, settled), SURVIVES)?;
            }
        }
        for survivors in self.survivors(history) {
            require(self.finishes(history.clone(), &survivors), PROGRESS)?;
        }
        let mut next = self.with_a_base(history);
        for guardian in 0..self.peers.len() {
            let words = self.words(history, guardian).into_iter();
            next.extend(words.map(|word| history.with(guardian, word)));
        }
        for next in &next {
            require(has(self.settled(next)?, settled), FORWARD)?;
        }
        Ok(next)
    }
}

impl Guardians {
    pub fn new(story: Story) -> Self {
        let replicas = Replicas::new(story);
        let sets = &replicas.stage.guardians;
        let seats = |guardian: usize| {
            let seats = sets.iter().map(|set| set.contains(&guardian));
            (Vec::from_iter(seats), story.liar && guardian == LIAR)
        };
        let all = 0..sets[sets.len() - 1].end;
        let peers =
            all.map(|one| (0..one).find(|other| seats(*other) == seats(one)).unwrap_or(one));
        Self { story, peers: peers.collect(), replicas, settled: BTreeMap::new() }
    }

    fn lies(&self, guardian: usize) -> bool {
        self.story.liar && guardian == LIAR
    }

    fn settled(&mut self, history: &History) -> Result<Facts, Broken> {
        let key = self.key(history);
        if let Some(settled) = self.settled.get(&key) {
            return Ok(*settled);
        }
        let settled = self.replicas.settled(history).inspect_err(|_| println!("{history:?}"))?;
        self.settled.insert(key, settled);
        Ok(settled)
    }

    /// The receipts and closings that `guardian` may sign next, after any fetch.
    fn words(&mut self, history: &History, guardian: usize) -> Vec<Word> {
        let (before, current) = (history.held(guardian), history.epoch());
        let open = history.next_closing(guardian);
        let heard = history.by(guardian).map(|word| word.heard()).max().unwrap_or(0);
        let mut words = Vec::new();
        for held in self.replicas.holdings(history) {
            if has(held, before) {
                words.extend(self.closings(history, guardian, held));
            }
            // It may not have heard of the latest commits, or not have closed the epochs before.
            let on_time = (open.max(heard)..=current).map(|epoch| (Said::Receipt, epoch));
            for (kind, epoch) in on_time.chain((heard < open).then_some((Said::EarlyReceipt, open)))
            {
                let word = Word { epoch: epoch as u8, kind, held };
                let named = self.replicas.receipted(history, word.heard(), held);
                let is_news = held != before && held == before | named;
                let takes_back = || {
                    let given = history.by(guardian).filter(|given| given.epoch == word.epoch);
                    given.exactly_one().is_ok_and(|given| !has(held, given.held))
                };
                if self.replicas.stage.guardians[epoch].contains(&guardian)
                    && has(self.replicas.writable(word.heard()), held)
                    && (is_news || (self.lies(guardian) && takes_back()))
                {
                    words.push(word);
                }
            }
        }
        words
    }

    /// A closing of each epoch that `guardian` has still to close and has taken over. If it signs a
    /// later one, it never signs the earlier.
    fn closings(&mut self, history: &History, guardian: usize, held: Facts) -> Vec<Word> {
        let (current, stage) = (history.epoch(), &self.replicas.stage);
        let seated = |epoch: &usize| stage.guardians[*epoch].contains(&guardian);
        if self.story.trap == Some(Trap::LockLeaversOut) && !seated(&current) {
            return Vec::new();
        }
        let open = history.next_closing(guardian)..stage.last().min(current + 1);
        let epochs = Vec::from_iter(open.filter(seated)).into_iter().filter(|epoch| {
            self.story.trap == Some(Trap::SkipTakeOver)
                || self.replicas.take_over(history, *epoch, held).is_some()
        });
        let epochs = Vec::from_iter(epochs.take(if self.story.skips { usize::MAX } else { 1 }));
        let forgets = self.story.trap == Some(Trap::LateClosingWithoutReceipts);
        let vouched = if forgets { 0 } else { history.held(guardian) };
        let mut words = Vec::new();
        for epoch in epochs {
            // It names less of a device once it has heard that the device has left.
            let commits = history.closings(epoch).sorted().combinations(QUORUM).unique();
            let late = commits.cartesian_product((epoch + 1..=current).rev());
            for (commit, heard) in late.chain([(Vec::new(), epoch)]) {
                let named = self.replicas.named(history, (epoch, heard), held, vouched, &commit);
                let word = |held| Word { epoch: epoch as u8, kind: Said::Closing, held };
                words.extend(named.map(word).filter(|word| !words.contains(word)));
            }
        }
        words
    }

    fn with_a_base(&mut self, history: &History) -> Vec<History> {
        let mut next = Vec::new();
        for (index, epoch) in self.replicas.removals.clone().into_iter().enumerate() {
            for held in self.replicas.holdings(history) {
                if history.bases[index].is_none()
                    && held >> (self.story.writes.len() + index) == 0
                    && self.replicas.take_over(history, epoch, held).is_some()
                {
                    let mut history = history.clone();
                    history.bases[index] = Some(held);
                    next.push(history);
                }
            }
        }
        next
    }

    /// Who may be left: all but two, and without the leavers once a quorum has taken over from them.
    fn survivors(&mut self, history: &History) -> Vec<Vec<usize>> {
        let sets = self.replicas.stage.guardians.clone();
        let dealt = (1..sets.len()).rfind(|epoch| sets[*epoch] != sets[epoch - 1]).unwrap_or(0);
        let taken_over = sets[dealt].clone().filter(|guardian| {
            self.replicas.take_over(history, dealt, history.held(*guardian)).is_some()
        });
        let first = if taken_over.count() >= QUORUM { sets[dealt].start } else { 0 };
        let all = first..self.peers.len();
        let survivors = all.clone().combinations(all.len() - 2);
        survivors.filter(|set| !set.iter().any(|guardian| self.lies(*guardian))).collect()
    }

    /// Whether a new device can take over the last epoch, with only what `survivors` hold and sign.
    fn finishes(&mut self, mut history: History, survivors: &[usize]) -> bool {
        let held = survivors.iter().fold(0, |all, guardian| all | history.held(*guardian));
        while let Some(closing) = survivors
            .iter()
            .find_map(|by| Some((*by, *self.closings(&history, *by, held).first()?)))
        {
            history.words.push(closing);
        }
        self.replicas.take_over(&history, self.replicas.stage.last(), held).is_some()
    }
}

impl Word {
    /// The epoch that its guardian knew to have begun.
    pub fn heard(self) -> usize {
        usize::from(self.epoch) - usize::from(self.kind == Said::EarlyReceipt)
    }
}

impl History {
    /// What each closing of `epoch` names.
    pub fn closings(&self, epoch: usize) -> impl Iterator<Item = Facts> {
        let words = self.words.iter().map(|(_, word)| word);
        words.filter(move |w| (w.kind, w.epoch) == (Said::Closing, epoch as u8)).map(|w| w.held)
    }

    /// The first epoch that no quorum has closed.
    pub fn epoch(&self) -> usize {
        (0..).find(|epoch| self.closings(*epoch).count() < QUORUM).unwrap()
    }

    /// What had been said before word number `index`.
    pub fn before(&self, index: usize) -> Self {
        Self { words: self.words[..index].to_vec(), bases: self.bases }
    }

    fn by(&self, guardian: usize) -> impl Iterator<Item = Word> {
        self.words.iter().filter(move |(by, _)| *by == guardian).map(|(_, word)| *word)
    }

    fn held(&self, guardian: usize) -> Facts {
        self.by(guardian).fold(0, |held, word| held | word.held)
    }

    fn next_closing(&self, guardian: usize) -> usize {
        let closings = self.by(guardian).filter(|word| word.kind == Said::Closing);
        closings.last().map_or(0, |word| usize::from(word.epoch) + 1)
    }

    fn with(&self, guardian: usize, word: Word) -> Self {
        Self { words: [&self.words[..], &[(guardian, word)]].concat(), bases: self.bases }
    }
}
