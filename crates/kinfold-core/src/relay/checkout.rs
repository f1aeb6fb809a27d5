//! One reading of a mailbox's head, and the swaps that a relay builds on it.
//!
//! All that the relay does with the mailbox between two commits of its cell shares one [`Stake`]. Answers, news
//! and pushes wait for that. Once a swap is lost, so is all that was built on it, and the checkout is *void*.

use std::sync::{Arc, Mutex};

use super::{Cell, Draft, HeadVersion, Inbox, Opened, Swap, Swapped, Term, lock};
use crate::{DiskError, JournalId};

/// A relay that has swapped one head this often, with no pause in which another relay could have read it
/// and swapped it, leaves it alone for as long as this many commits take.
const STREAK_SWAPS_MAX: u32 = 16;
const REST_COMMITS: u64 = 4;

/// Orders the arrivals of frames and the starts of reads, within one relay.
pub type Tick = u64;

/// News or a wish for a push, which leaves only if its stake holds.
pub(super) type Post = Box<dyn FnOnce() + Send>;

/// What a commit has made of the work on one mailbox.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Outcome {
    /// The head was still the newest, and two sites have it with all that was done to it.
    Kept,
    /// Nothing that matters was done to the head, which was the newest at this tick and is no longer.
    Overtaken(Tick),
    /// The work has to be done again.
    Lost,
    /// The cell has not answered.
    Unknown,
}

pub(super) struct Checkout {
    pub id: JournalId,
    pub cell: Cell,
    /// That of the store from which the head was read.
    pub generation: u64,
    /// The server that was read, and when the read began.
    read: (Term, Tick),
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    version: HeadVersion,
    /// Unless the mailbox has been unloaded.
    draft: Option<Box<dyn Draft>>,
    /// What waits for the next commit, and what is in the one that runs.
    next: Option<Step>,
    sent: Option<Step>,
    /// The highest count that news has named.
    heard: u64,
    is_void: bool,
    /// The head that the commit which made it void has found, and when that began.
    successor: Option<(Opened, Tick)>,
    /// How many swaps it has sent with no such pause, and when it sent the last.
    streak: (u32, u64),
    /// The least [`Swap::held_bytes_max`] that any work on it has needed.
    held_bytes_max: u64,
}

/// A head that a commit has read, and has shown to be in two sites.
pub(super) struct Successor {
    pub opened: Opened,
    pub read_at: Tick,
    /// The count of a still later head, if news has named one.
    pub heard: Option<u64>,
}

struct Step {
    stake: Arc<Stake>,
    /// Whether anything that waits for it shows a change to the head.
    is_change: bool,
}

#[derive(Default)]
pub(super) struct Stake {
    pub cell: Cell,
    state: Mutex<Waiting>,
}

#[derive(Default)]
struct Waiting {
    is_sent: bool,
    /// In a cell: it is kept, but the mailbox may lack something that was confirmed.
    is_doubted: bool,
    outcome: Option<Outcome>,
    posts: Vec<Post>,
    links: Vec<Arc<Inbox>>,
}

impl Outcome {
    /// That of a swap that the server of `term` has refused. Its barrier shows that it was the
    /// primary for all of that term so far, and says nothing of what another server has served.
    pub fn of_refusal(is_change: bool, (read_term, read_at): (Term, Tick), term: Term) -> Self {
        if !is_change && read_term == term { Self::Overtaken(read_at) } else { Self::Lost }
    }

    /// Whether an answer to a frame that came at this tick may leave.
    pub fn holds_for(self, came_at: Tick) -> bool {
        match self {
            Self::Kept => true,
            Self::Overtaken(read_at) => came_at < read_at,
            Self::Lost | Self::Unknown => false,
        }
    }
}

impl Checkout {
    pub fn new(
        (id, cell): (JournalId, Cell),
        read: (Term, Tick),
        version: HeadVersion,
        draft: Box<dyn Draft>,
    ) -> Arc<Self> {
        let state = Mutex::new(State {
            version,
            draft: Some(draft),
            held_bytes_max: u64::MAX,
            ..State::default()
        });
        Arc::new(Self { id, cell, generation: version.generation, read, state })
    }

    /// The head that it has last read or made, unless it is void.
    pub fn version(&self) -> Option<HeadVersion> {
        let state = lock(&self.state);
        (!state.is_void).then_some(state.version)
    }

    pub fn is_at_stake(&self) -> bool {
        lock(&self.state).is_at_stake()
    }

    pub fn with_draft<T>(
        &self,
        work: impl FnOnce(&mut dyn Draft) -> Result<T, DiskError>,
    ) -> Result<T, DiskError> {
        work(lock(&self.state).draft.as_deref_mut().ok_or(DiskError::Replaced)?)
    }

    /// Lets go of the store's memory. The head can still be checked.
    pub fn close(&self) {
        let mut state = lock(&self.state);
        (state.draft, state.successor) = (None, None);
    }

    pub fn take_successor(&self) -> Option<Successor> {
        let mut state = lock(&self.state);
        let (opened, read_at) = state.successor.take()?;
        let heard = Some(state.heard).filter(|it| *it > opened.version.count);
        Some(Successor { opened, read_at, heard })
    }

    /// The stake of the next commit, and whether it is new.
    pub fn join(&self, is_change: bool) -> (Arc<Stake>, bool) {
        let new = || Arc::new(Stake { cell: self.cell, ..Stake::default() });
        let mut state = lock(&self.state);
        if state.is_void {
            let stake = new();
            stake.settle(Outcome::Lost);
            return (stake, false);
        }
        let is_new = state.next.is_none();
        let step = state.next.get_or_insert_with(|| Step { stake: new(), is_change });
        step.is_change |= is_change;
        (step.stake.clone(), is_new)
    }

    /// Whether it sits out a commit that is about to begin. One takes about `commit_ms`.
    pub fn rests(&self, commit_ms: u64, now_ms: u64) -> bool {
        let (swaps, last_ms) = &mut lock(&self.state).streak;
        if *last_ms + REST_COMMITS * commit_ms <= now_ms {
            *swaps = 0;
        }
        *swaps >= STREAK_SWAPS_MAX
    }

    pub fn require_held_under(&self, bytes: u64) {
        let mut state = lock(&self.state);
        state.held_bytes_max = state.held_bytes_max.min(bytes);
    }

    /// Its part in the next commit.
    pub fn send(&self, now_ms: u64) -> Option<Swap> {
        let mut state = lock(&self.state);
        let step = state.next.take()?;
        step.stake.note_sent();
        // The cell's answer is later than any news so far.
        (state.sent, state.heard) = (Some(step), 0);
        let edit = state.draft.as_mut().and_then(|draft| draft.take());
        if edit.is_some() {
            state.streak = (state.streak.0 + 1, now_ms);
        }
        Some(Swap { id: self.id, from: state.version, edit, held_bytes_max: state.held_bytes_max })
    }

    /// Takes the cell's answer to what was sent, if there is one. Its commit `began_at` that tick.
    pub fn settle(&self, answer: Option<(Term, Swapped)>, began_at: Tick) {
        let mut state = lock(&self.state);
        let Some(sent) = state.sent.take() else { return };
        if let Some((_, Swapped::Won(version))) = answer {
            state.version = version;
            sent.stake.settle(Outcome::Kept);
            return state.void_if_outdated();
        }
        state.is_void = true;
        let answer = answer.map(|(term, swapped)| {
            state.successor = swapped.found().map(|opened| (opened, began_at));
            term
        });
        let mut is_change = false;
        for step in [Some(sent), state.next.take()].into_iter().flatten() {
            is_change |= step.is_change;
            let refused = |term| Outcome::of_refusal(is_change, self.read, term);
            step.stake.settle(answer.map_or(Outcome::Unknown, refused));
        }
    }

    /// Whether the news of a head with this count would make it void.
    pub fn is_outdated_by(&self, count: u64) -> bool {
        let state = lock(&self.state);
        let is_later = count > state.version.count || (count == 0 && state.version.count > 0);
        is_later && !state.is_void && !state.is_at_stake()
    }

    /// Takes the news that some relay has made a head with this count.
    pub fn hear(&self, count: u64) {
        let mut state = lock(&self.state);
        let is_gone = count == 0 && state.version.count > 0;
        state.heard = if is_gone { u64::MAX } else { state.heard.max(count) };
        state.void_if_outdated();
    }

    /// Gives up all that has yet to be sent.
    pub fn abandon(&self) {
        let mut state = lock(&self.state);
        state.is_void = true;
        state.next.take().inspect(|step| step.stake.settle(Outcome::Lost));
    }
}

impl State {
    fn is_at_stake(&self) -> bool {
        self.next.is_some() || self.sent.is_some()
    }

    /// An answer that waits may still hold, so news leaves that to the commit.
    fn void_if_outdated(&mut self) {
        self.is_void |= self.heard > self.version.count && !self.is_at_stake();
    }
}

impl Stake {
    pub fn outcome(&self) -> Option<Outcome> {
        lock(&self.state).outcome
    }

    /// Whether it waits for a commit that has yet to begin.
    pub fn is_unsent(&self) -> bool {
        let state = lock(&self.state);
        !state.is_sent && state.outcome.is_none()
    }

    pub fn note_sent(&self) {
        lock(&self.state).is_sent = true;
    }

    pub fn doubt(&self) {
        lock(&self.state).is_doubted = true;
    }

    /// Ask it after the outcome.
    pub fn is_doubted(&self) -> bool {
        lock(&self.state).is_doubted
    }

    pub fn has_posts(&self) -> bool {
        !lock(&self.state).posts.is_empty()
    }

    /// Wakes a link once there is an outcome.
    pub fn tell(&self, link: &Arc<Inbox>) {
        let mut state = lock(&self.state);
        state.links.push(link.clone());
        state.pass_on();
    }

    pub fn post(&self, posts: Vec<Post>) {
        let mut state = lock(&self.state);
        state.posts.extend(posts);
        state.pass_on();
    }

    pub fn settle(&self, outcome: Outcome) {
        let mut state = lock(&self.state);
        state.outcome = Some(outcome);
        state.pass_on();
    }
}

impl Waiting {
    fn pass_on(&mut self) {
        let Some(outcome) = self.outcome else { return };
        let posts = std::mem::take(&mut self.posts);
        if matches!(outcome, Outcome::Kept | Outcome::Overtaken(_)) {
            posts.into_iter().for_each(|post| post());
        }
        std::mem::take(&mut self.links).iter().for_each(|link| link.wake());
    }
}
