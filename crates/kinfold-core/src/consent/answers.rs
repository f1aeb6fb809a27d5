//! What a guardian's person has answered (R6, R17, R18).
//!
//! A yes fits one proposal. A no to the end of a wait belongs to that wait, whichever proposal would
//! end it, and only a later yes or the wait's end takes it away. A wait is named by the epoch that it began.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::Hash;
use crate::limits::CLOSED_ANSWERS_MAX;

/// One guardian's answers in one journal. A yes to a recovery is kept with its request.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub struct Answers {
    /// The answer to each question, oldest first.
    questions: Vec<(Hash, bool)>,
    bars: BTreeMap<u64, Bar>,
    /// The last wait that it has looked at from its present seat. Up to 0.8.0 there was none.
    reviewed: Option<u64>,
    /// The epoch that the last guardian change began, of those that it has seen amid a wait.
    dealt: Option<u64>,
}

/// Why a guardian approves the end of a wait only with a yes, even if all devices consent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Bar {
    /// Its person has said no.
    No,
    /// It came too late to know whether the guardians before it did, or they have changed again.
    Doubt,
    /// It came during the wait, and the guardians who left have yet to say that none of them did.
    Unheard,
    /// It had no bar when the threshold fell. A quorum of the former guardians has yet to say the same,
    /// so their noes may have been enough to stop the end.
    Changed,
}

impl Answers {
    /// The person answers `question`, whose proposal would end `waits`.
    pub fn give(&mut self, question: Hash, waits: &[u64], yes: bool) {
        self.questions.retain(|(answered, _)| *answered != question);
        self.bars.retain(|wait, _| !waits.contains(wait));
        if yes || waits.is_empty() {
            self.questions.push((question, yes));
        } else {
            self.bars.extend(waits.iter().map(|wait| (*wait, Bar::No)));
        }
    }

    /// The answer that stands for `question`, whose proposal would end `waits`.
    pub fn to(&self, question: Hash, waits: &[u64]) -> Option<bool> {
        let has_no = waits.iter().any(|wait| self.bars.get(wait) == Some(&Bar::No));
        if has_no { Some(false) } else { self.last_to(&[question]) }
    }

    /// Whether no consent is enough for this guardian to approve the end of `waits`.
    pub fn bars(&self, waits: &[u64]) -> bool {
        waits.iter().any(|wait| self.is_new(*wait) || self.bars.contains_key(wait))
    }

    /// Whether it has yet to [review](Self::review) `wait`.
    pub fn is_new(&self, wait: u64) -> bool {
        self.reviewed < Some(wait)
    }

    /// It looks at `wait` for the first time, and finds `bar`.
    pub fn review(&mut self, wait: u64, bar: Option<Bar>) {
        self.reviewed = self.reviewed.max(Some(wait));
        if let Some(bar) = bar {
            self.bars.entry(wait).or_insert(bar);
        }
    }

    /// It sees that a guardian change began epoch `dealt` amid `waits`, and whether that `lowers` the
    /// threshold. The last one before it that did so began `lowered`.
    pub fn review_change(&mut self, waits: &[u64], lowered: u64, dealt: u64, lowers: bool) {
        if self.dealt >= Some(dealt) {
            return;
        }
        for &wait in waits {
            let bar = match self.bars.get(&wait).copied() {
                None if !self.has_missed(wait, lowered) => lowers.then_some(Bar::Changed),
                None | Some(Bar::Changed) => Some(Bar::Doubt),
                bar => bar,
            };
            self.bars.extend(bar.map(|bar| (wait, bar)));
        }
        self.dealt = Some(dealt);
    }

    /// Whether it has slept through the guardian change that began epoch `dealt` amid `wait`.
    pub fn has_missed(&self, wait: u64, dealt: u64) -> bool {
        wait < dealt && self.dealt < Some(dealt)
    }

    /// Whether nothing but the last guardian change keeps it from approving the end of `wait`.
    pub fn clears(&self, wait: u64) -> bool {
        !self.is_new(wait) && self.bars.get(&wait).is_none_or(|bar| *bar == Bar::Changed)
    }

    /// A quorum of the guardians from before the last change has said that it [clears](Self::clears) `wait`.
    pub fn hear_quorum(&mut self, wait: u64) {
        self.bars.retain(|it, bar| (*it, *bar) != (wait, Bar::Changed));
    }

    /// The phone loses its seat, or gets another. Only the noes go with it.
    pub fn change_seat(&mut self) {
        self.questions.retain(|(_, yes)| !yes);
        self.reviewed = self.reviewed.map(|_| 0);
    }

    /// Forgets all but the latest answers to questions that are not `open`.
    pub fn forget_closed(&mut self, open: &[Hash]) {
        let closed = self.questions.iter().filter(|(it, _)| !open.contains(it)).count();
        let oldest = self.questions.extract_if(.., |(it, _)| !open.contains(it));
        oldest.take(closed.saturating_sub(CLOSED_ANSWERS_MAX)).for_each(drop);
    }

    /// That quorum, and all the guardians who left, have said that they had no bar against `wait`.
    pub fn hear_leavers(&mut self, wait: u64) {
        self.bars.retain(|it, bar| (*it, *bar) != (wait, Bar::Unheard));
    }

    /// Forgets each wait that `has_ended`.
    pub(crate) fn forget_waits(&mut self, has_ended: impl Fn(u64) -> bool) {
        self.bars.retain(|wait, _| !has_ended(*wait));
    }

    /// The latest answer to any of `questions`.
    pub(crate) fn last_to(&self, questions: &[Hash]) -> Option<bool> {
        self.questions.iter().rfind(|(it, _)| questions.contains(it)).map(|(_, yes)| *yes)
    }

    /// Whether one of its noes may be about a wait, and kept under a proposal as 0.8.0 did.
    pub(crate) fn may_have_old_no(&self) -> bool {
        self.reviewed.is_none() && self.questions.iter().any(|(_, yes)| !yes)
    }
}

/// The vault has one list of names and answers. A name that begins with a tag ends with an epoch.
type Stored = Vec<(Hash, bool)>;

const NO: &[u8; 24] = b"kinfold 1 declined wait ";
const DOUBT: &[u8; 24] = b"kinfold 1 doubtful wait ";
const UNHEARD: &[u8; 24] = b"kinfold 1 unheard leaver";
const CHANGED: &[u8; 24] = b"kinfold 1 unheard quorum";
const DEALT: &[u8; 24] = b"kinfold 1 reviewed deal ";
const REVIEWED: &[u8; 24] = b"kinfold 1 reviewed wait ";

impl From<Stored> for Answers {
    fn from(stored: Stored) -> Self {
        let mut answers = Self::default();
        for (name, yes) in stored {
            match name.0.split_last_chunk().map(|(tag, wait)| (tag, u64::from_be_bytes(*wait))) {
                Some((tag, wait)) if tag == NO => _ = answers.bars.insert(wait, Bar::No),
                Some((tag, wait)) if tag == DOUBT => _ = answers.bars.insert(wait, Bar::Doubt),
                Some((tag, wait)) if tag == UNHEARD => _ = answers.bars.insert(wait, Bar::Unheard),
                Some((tag, wait)) if tag == CHANGED => _ = answers.bars.insert(wait, Bar::Changed),
                Some((tag, dealt)) if tag == DEALT => answers.dealt = Some(dealt),
                Some((tag, wait)) if tag == REVIEWED => answers.reviewed = Some(wait),
                _ => answers.questions.push((name, yes)),
            }
        }
        answers
    }
}

impl From<Answers> for Stored {
    fn from(Answers { mut questions, bars, reviewed, dealt }: Answers) -> Self {
        let tag = |bar| match bar {
            Bar::No => NO,
            Bar::Doubt => DOUBT,
            Bar::Unheard => UNHEARD,
            Bar::Changed => CHANGED,
        };
        let bars = bars.into_iter().map(|(wait, bar)| (tag(bar), wait));
        for (tag, wait) in
            bars.chain(reviewed.map(|wait| (REVIEWED, wait))).chain(dealt.map(|it| (DEALT, it)))
        {
            let mut name = Hash([0; 32]);
            name.0.copy_from_slice(&[&tag[..], &wait.to_be_bytes()].concat());
            questions.push((name, false));
        }
        questions
    }
}
