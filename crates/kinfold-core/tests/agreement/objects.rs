//! A model of one mailbox's objects: relays that write them, one that collects them, and a store
//! whose old heads can still be read, and which may be put back from a backup.
//!
//! Any relay may stop for good at any step. A write or a delete that it has sent may then take effect
//! at any later time. No clock is trusted, so a note may be taken away at any moment.

use std::collections::BTreeSet;

use stateright::{Model, Property};

use crate::{can_reach, exhaust, refute};

const ATTEMPTS: usize = 3;

const NAMED_IS_THERE: &str =
    "an object that the head names is in the bucket, unless the store was put back";
const NEVER_WRONG: &str = "an object that the head names has the bytes that were written for it";
const COLLECTED: &str = "the collector alone can delete every object that the head does not name";
const OUTLASTS_A_DELETE: &str = "an object is named after another has been deleted";

/// The rule, or the condition of it that is left out.
#[derive(Clone, Copy, PartialEq)]
enum Rule {
    Whole,
    WritesBeforeTheNote,
    SwapsWithoutTheNote,
    ReadsTheHeadBeforeTheListing,
    TrustsAnOldHead,
    DeletesBeforeTheNoteIsGone,
    CountsNames,
    DeletesOnlyWhatItUnnotes,
}

type Name = u8;
/// A name, and the attempt whose bytes it has.
type Object = (Name, usize);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Head {
    writing: Option<Name>,
    named: Option<Object>,
    /// The note of what is or was named.
    kept: Option<Name>,
    counted: Name,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Attempt {
    name: Name,
    is_noted: bool,
    is_written: bool,
    is_over: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct State {
    head: Head,
    /// An earlier head, in a relay's cache or in a backup.
    old: Head,
    is_put_back: bool,
    attempts: Vec<Attempt>,
    bucket: BTreeSet<Object>,
    /// What the collector has listed, and the head that it has read before that.
    listed: BTreeSet<Name>,
    seen: Head,
    /// Deletes that are on their way.
    doomed: BTreeSet<Name>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Action {
    Begin,
    Note(usize),
    Write(usize),
    Swap(usize),
    /// A compaction drops the bodies.
    Drop,
    Forget,
    Copy,
    PutBack,
    Review,
    ReadHead,
    List,
    Decide,
    Delete(Name),
}

impl Head {
    fn notes(self) -> BTreeSet<Name> {
        self.writing.into_iter().chain(self.kept).collect()
    }
}

impl Model for Rule {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Drop, Forget, Review, List, Decide]);
        actions.extend((state.attempts.len() < ATTEMPTS).then_some(Begin));
        actions.extend([Copy, PutBack].into_iter().filter(|_| !state.is_put_back));
        actions.extend((*self == Self::ReadsTheHeadBeforeTheListing).then_some(ReadHead));
        actions.extend(state.doomed.iter().copied().map(Delete));
        for (index, it) in state.attempts.iter().enumerate().filter(|(_, it)| !it.is_over) {
            let may_write = it.is_noted || *self == Self::WritesBeforeTheNote;
            actions.extend((!it.is_noted).then_some(Note(index)));
            actions.extend((may_write && !it.is_written).then_some(Write(index)));
            actions.extend((it.is_noted && it.is_written).then_some(Swap(index)));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        let (head, attempts, bucket) = (&mut next.head, &mut next.attempts, &mut next.bucket);
        match action {
            Action::Begin if *self == Self::CountsNames => {
                head.counted += 1;
                attempts.push(Attempt { name: head.counted, ..Attempt::default() });
            }
            Action::Begin => {
                attempts.push(Attempt { name: attempts.len() as Name, ..Attempt::default() })
            }
            Action::Note(index) => {
                (head.writing, attempts[index].is_noted) = (Some(attempts[index].name), true);
            }
            Action::Write(index) => {
                bucket.retain(|(name, _)| *name != attempts[index].name);
                bucket.insert((attempts[index].name, index));
                attempts[index].is_written = true;
            }
            Action::Swap(index) => {
                let name = attempts[index].name;
                if head.writing.take_if(|it| *it == name).is_some()
                    || *self == Self::SwapsWithoutTheNote
                {
                    (head.named, head.kept) = (Some((name, index)), Some(name));
                }
                attempts[index].is_over = true;
            }
            Action::Drop => head.named = None,
            Action::Forget => *head = Head { counted: head.counted, ..Head::default() },
            Action::Copy => next.old = *head,
            Action::PutBack => {
                (*head, next.old, next.is_put_back) = (state.old, Head::default(), true)
            }
            Action::Review => {
                (head.writing, head.kept) = (None, head.named.map(|(name, _)| name));
                if *self == Self::DeletesOnlyWhatItUnnotes {
                    next.doomed.extend(&state.head.notes() - &head.notes());
                }
            }
            Action::ReadHead => (next.seen, next.listed) = (*head, BTreeSet::new()),
            Action::List if *self == Self::DeletesOnlyWhatItUnnotes => return None,
            Action::List => next.listed = bucket.iter().map(|(name, _)| *name).collect(),
            Action::Decide => {
                let seen = match self {
                    Self::ReadsTheHeadBeforeTheListing => state.seen,
                    Self::TrustsAnOldHead => state.old,
                    Self::DeletesBeforeTheNoteIsGone => Head { writing: None, ..*head },
                    _ => *head,
                };
                next.doomed.extend(&std::mem::take(&mut next.listed) - &seen.notes());
            }
            Action::Delete(name) => {
                bucket.retain(|it| it.0 != name);
                next.doomed.remove(&name);
            }
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NAMED_IS_THERE, |_, state| {
                state.is_put_back || state.head.named.is_none_or(|it| state.bucket.contains(&it))
            }),
            Property::<Self>::always(NEVER_WRONG, |_, state| {
                let is_right =
                    |it: Object| state.bucket.iter().all(|held| held.0 != it.0 || *held == it);
                state.head.named.is_none_or(is_right)
            }),
            Property::<Self>::always(COLLECTED, |rule, state| {
                use Action::*;
                let collects =
                    |it: &Action| matches!(it, Review | ReadHead | List | Decide | Delete(_));
                can_reach(rule, state, collects, |it| {
                    it.bucket.iter().all(|held| it.head.named == Some(*held))
                })
            }),
            Property::<Self>::sometimes(OUTLASTS_A_DELETE, |_, state| {
                let written = state.attempts.iter().filter(|it| it.is_written).count();
                !state.is_put_back && state.head.named.is_some() && state.bucket.len() < written
            }),
        ]
    }
}

#[test]
fn every_stray_object_goes_and_none_that_a_head_names_or_is_about_to() {
    exhaust(Rule::Whole);
}

#[test]
fn each_condition_is_needed() {
    refute(Rule::WritesBeforeTheNote, NAMED_IS_THERE);
    refute(Rule::SwapsWithoutTheNote, NAMED_IS_THERE);
    refute(Rule::ReadsTheHeadBeforeTheListing, NAMED_IS_THERE);
    refute(Rule::TrustsAnOldHead, NAMED_IS_THERE);
    refute(Rule::DeletesBeforeTheNoteIsGone, NAMED_IS_THERE);
    refute(Rule::CountsNames, NEVER_WRONG);
    refute(Rule::DeletesOnlyWhatItUnnotes, COLLECTED);
}
