//! What waits for a mailbox's changes to be durable: answers, news and pushes.
//!
//! All that a relay does with a mailbox between two commits shares one [`Stake`]. On a lone relay that is kept by one
//! sync, and in a cell by a round.

use std::sync::{Arc, Mutex};

use super::{Inbox, lock};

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
}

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
        let mut state = lock(&self.0);
        state.links.push(link.clone());
        state.pass_on();
    }

    pub fn post(&self, posts: Vec<Post>) {
        let mut state = lock(&self.0);
        state.posts.extend(posts);
        state.pass_on();
    }

    pub fn settle(&self, outcome: Outcome) {
        let mut state = lock(&self.0);
        state.outcome = Some(outcome);
        state.pass_on();
    }
}

impl Waiting {
    fn pass_on(&mut self) {
        let Some(outcome) = self.outcome else { return };
        let posts = std::mem::take(&mut self.posts);
        if outcome == Outcome::Kept {
            posts.into_iter().for_each(|post| post());
        }
        std::mem::take(&mut self.links).iter().for_each(|link| link.wake());
    }
}
