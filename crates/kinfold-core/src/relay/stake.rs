//! What waits for a mailbox's changes to be durable: answers, news and pushes.
//!
//! All that a relay does with a mailbox between two commits shares one [`Stake`]. On a lone relay that is kept by one
//! sync, and in a cell by a round.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use super::budget::{Budget, Share};
use super::{Inbox, lock};

/// What a stake takes, with its place among those of the next round.
const STAKE_BYTES: usize = 256;

/// Orders the opening of links and the arrivals of frames, within one relay.
pub type Tick = u64;

/// News or a wish for a push, which leaves only if its stake is kept.
pub(super) type Post = Box<dyn FnOnce() + Send>;

/// What has become of a stake.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Outcome {
    /// All that it stands for is durable.
    Kept,
    /// No twin has confirmed its round.
    Unknown,
}

#[derive(Default)]
pub(super) struct Stake(Mutex<Waiting>);

#[derive(Default)]
struct Waiting {
    is_sent: bool,
    /// In a cell: it is kept, but the mailbox may lack something that was confirmed.
    is_doubted: bool,
    outcome: Option<Outcome>,
    posts: Vec<Post>,
    links: Vec<Arc<Inbox>>,
    share: Option<Share>,
}

/// The links whose stakes have an outcome. Each is woken once, when this is dropped.
///
/// Whoever settles many stakes keeps it until the last, and lets go of any lock first. A guardian's link would
/// otherwise run once for each ward, and wait for that lock each time.
#[derive(Default)]
pub(super) struct Settled(Vec<Arc<Inbox>>);

impl Stake {
    pub fn outcome(&self) -> Option<Outcome> {
        lock(&self.0).outcome
    }

    /// Whether it waits for a commit that has yet to begin.
    pub fn is_unsent(&self) -> bool {
        let state = lock(&self.0);
        !state.is_sent && state.outcome.is_none()
    }

    pub fn note_sent(&self) {
        lock(&self.0).is_sent = true;
    }

    pub fn doubt(&self) {
        lock(&self.0).is_doubted = true;
    }

    /// Ask it after the outcome.
    pub fn is_doubted(&self) -> bool {
        lock(&self.0).is_doubted
    }

    pub fn has_posts(&self) -> bool {
        !lock(&self.0).posts.is_empty()
    }

    /// Wakes a link once there is an outcome.
    pub fn tell(&self, link: &Arc<Inbox>) {
        self.change(|state| {
            let is_told = state.links.last().is_some_and(|last| Arc::ptr_eq(last, link));
            state.links.extend((!is_told).then(|| link.clone()));
        });
    }

    /// Counts it until there is an outcome. Anybody's question can make one, and it outlasts the link.
    pub fn count_in(&self, budget: &Arc<Budget>) {
        self.change(|state| _ = state.share.get_or_insert_with(|| budget.share(STAKE_BYTES)));
    }

    pub fn post(&self, posts: Vec<Post>) {
        self.change(|state| state.posts.extend(posts));
    }

    pub fn settle(&self, outcome: Outcome) -> Settled {
        self.change(|state| state.outcome = Some(outcome))
    }

    /// Passes on all that waits, if there is an outcome after `change`.
    fn change(&self, change: impl FnOnce(&mut Waiting)) -> Settled {
        let mut state = lock(&self.0);
        change(&mut state);
        let Some(outcome) = state.outcome else { return Settled::default() };
        let posts = std::mem::take(&mut state.posts);
        state.share = None;
        if outcome == Outcome::Kept {
            posts.into_iter().for_each(|post| post());
        }
        Settled(std::mem::take(&mut state.links))
    }
}

impl Settled {
    pub fn join(&mut self, mut other: Self) {
        self.0.append(&mut other.0);
    }
}

impl Drop for Settled {
    fn drop(&mut self) {
        let mut woken = BTreeSet::new();
        self.0.iter().filter(|link| woken.insert(Arc::as_ptr(link))).for_each(|link| link.wake());
    }
}
