//! A model check of the swap and the barrier: two relays, one mailbox, and a cell that fails over.
//!
//! A commit can be read on the primary before a second site has it, and a failover may then drop it. The
//! replaced primary goes on serving reads and taking writes, which reach no second site. A primary that
//! crashes before it has flushed a commit drops that in the same way, and begins a new term too.

use kinfold_core::{SwapOutcome, Term};
use stateright::{Model, Property};

use crate::{exhaust, refute};

const KEPT: &str = "the primary has all that a relay has confirmed or shown";
const CURRENT: &str = "an answer has all that was confirmed before its question came";
const RACES: &str = "an upload is confirmed after it has lost a swap";
const READS_ON: &str = "a question is answered though another relay has swapped the head";

const FRAMES: u8 = 3;

/// A rule to leave out.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    /// An upload replaces whatever head is there.
    NoCompare,
    /// A question is answered from the cache.
    NoCheck,
    /// A commit is trusted by its result.
    NoBarrierAfterChange,
    /// A frame that changed nothing needs no write.
    NoBarrierAfterCheck,
    /// A version is only a count.
    NoTag,
    /// A lost swap counts as a read that was overtaken.
    ChangeIsOvertaken,
    /// A barrier on one server vouches for a read on another.
    AnyTerm,
    /// A read from before the frame counts too.
    AnyRead,
    /// A commit with no answer counts as made.
    UnknownIsKept,
    /// Listeners are told of a head that was read outside a commit.
    TellsOfAnyRead,
    /// The same for one that a commit has found, though its barrier has not ended.
    TellsBeforeBarrier,
    /// A lost swap's head is read after the barrier was written.
    ReadsAfterBarrier,
}

struct Swaps(Option<Flaw>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Head {
    count: u8,
    tag: u8,
    /// One bit for each.
    facts: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    /// The head on the server of each term. The last is the primary.
    servers: Vec<Head>,
    second_site: Head,
    relays: [Relay; 2],
    frames: u8,
    tags: u8,
    confirmed: u8,
    shown: u8,
    has_missed: bool,
    has_raced: bool,
    has_read_on: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Relay {
    /// The head, its server, and whether it was read after the frame came.
    cache: Option<(Head, usize, bool)>,
    frame: Option<Frame>,
    /// The server that has the commit, and the head that the swap has made there, or else has found.
    sent: Option<(usize, Result<Head, Head>)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Frame {
    /// A question has none.
    goods: u8,
    confirmed_before: u8,
    is_repeat: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Action {
    Come { relay: usize, goods: u8 },
    Read { relay: usize, server: usize },
    Swap { relay: usize, server: usize },
    Barrier(usize),
    GiveUp(usize),
    Replicate,
    FailOver,
}

impl Swaps {
    fn has(&self, flaw: Flaw) -> bool {
        self.0 == Some(flaw)
    }

    fn swap(&self, state: &mut State, relay: usize, server: usize) -> Option<()> {
        let Relay { cache, frame, .. } = state.relays[relay];
        let (mut head, goods, there) = (cache?.0, frame?.goods, state.servers[server]);
        let is_change = goods & !head.facts != 0;
        let wins = (head.count == there.count && (head.tag == there.tag || self.has(Flaw::NoTag)))
            || self.has(if is_change { Flaw::NoCompare } else { Flaw::NoCheck });
        if wins && is_change {
            state.tags += 1;
            head = Head { count: there.count + 1, tag: state.tags, facts: head.facts | goods };
            state.servers[server] = head;
        }
        state.relays[relay].sent = Some((server, wins.then_some(head).ok_or(there)));
        Some(())
    }

    fn end(&self, state: &mut State, index: usize, is_answered: bool) -> Option<()> {
        let relay = &mut state.relays[index];
        let ((server, swapped), (head, read_on, is_fresh), frame) =
            (relay.sent.take()?, relay.cache.take()?, relay.frame.take()?);
        let (won, is_change) = (swapped.ok(), frame.goods & !head.facts != 0);
        let skipped =
            if is_change { Flaw::NoBarrierAfterChange } else { Flaw::NoBarrierAfterCheck };
        if is_answered && !self.has(skipped) {
            (server + 1 == state.servers.len()).then_some(())?;
            // Later commits may be in one site only.
            let (Ok(passed) | Err(passed)) = swapped;
            state.second_site = std::cmp::max_by_key(passed, state.second_site, |it| it.count);
        }
        let late = self.has(Flaw::ReadsAfterBarrier).then(|| state.servers[server]);
        let swapped = swapped.map_err(|found| late.unwrap_or(found));
        let found = swapped.err().filter(|_| is_answered || self.has(Flaw::TellsBeforeBarrier));
        state.shown |= found.map_or(0, |head| head.facts);
        relay.cache = found.map(|head| (head, server, true));
        let read_on = if self.has(Flaw::AnyTerm) { server } else { read_on };
        let (came_at, read_at) = (1, if is_fresh || self.has(Flaw::AnyRead) { 2 } else { 0 });
        let outcome = match won {
            _ if !is_answered && !self.has(Flaw::UnknownIsKept) => SwapOutcome::Unknown,
            Some(_) => SwapOutcome::Kept,
            None => SwapOutcome::of_refusal(
                is_change && !self.has(Flaw::ChangeIsOvertaken),
                (Term(read_on as u64), read_at),
                Term(server as u64),
            ),
        };
        if !outcome.holds_for(came_at) {
            relay.frame = is_answered.then_some(Frame { is_repeat: true, ..frame });
            return Some(());
        }
        relay.cache =
            won.map(|head| (head, read_on, false)).or(found.map(|head| (head, server, false)));
        state.confirmed |= frame.goods;
        state.has_raced |= frame.is_repeat && is_change;
        if frame.goods == 0 {
            state.shown |= head.facts;
            state.has_missed |= frame.confirmed_before & !head.facts != 0;
            state.has_read_on |= won.is_none();
        }
        Some(())
    }
}

impl Model for Swaps {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { servers: vec![Head::default()], ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.push(Action::Replicate);
        actions.extend((state.servers.len() == 1).then_some(Action::FailOver));
        for (relay, Relay { frame, sent, .. }) in state.relays.iter().enumerate() {
            if sent.is_some() {
                actions.extend([Action::Barrier(relay), Action::GiveUp(relay)]);
                continue;
            }
            if frame.is_none() && state.frames < FRAMES {
                actions.extend([0, 1, 2].map(|goods| Action::Come { relay, goods }));
            }
            for server in 0..state.servers.len() {
                actions.extend([Action::Read { relay, server }, Action::Swap { relay, server }]);
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Come { relay, goods } => {
                let frame = Frame { goods, confirmed_before: state.confirmed, is_repeat: false };
                (state.relays[relay].frame, state.frames) = (Some(frame), state.frames + 1);
            }
            Action::Read { relay, server } => {
                if self.has(Flaw::TellsOfAnyRead) {
                    state.shown |= state.servers[server].facts;
                }
                let relay = &mut state.relays[relay];
                relay.cache = Some((state.servers[server], server, relay.frame.is_some()));
            }
            Action::Swap { relay, server } => self.swap(&mut state, relay, server)?,
            Action::Barrier(relay) => self.end(&mut state, relay, true)?,
            Action::GiveUp(relay) => self.end(&mut state, relay, false)?,
            Action::Replicate => state.second_site = *state.servers.last()?,
            Action::FailOver => state.servers.push(state.second_site),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(KEPT, |_, it: &State| {
                it.servers.last().is_some_and(|head| (it.confirmed | it.shown) & !head.facts == 0)
            }),
            Property::always(CURRENT, |_, it: &State| !it.has_missed),
            Property::sometimes(RACES, |_, it: &State| it.has_raced),
            Property::sometimes(READS_ON, |_, it: &State| it.has_read_on),
        ]
    }
}

#[test]
fn every_state_of_two_relays_on_a_cell_that_fails_over() {
    exhaust(Swaps(None));
}

#[test]
fn each_rule_of_the_swap_and_the_barrier_is_needed() {
    use Flaw::*;
    for flaw in [
        NoCompare,
        NoBarrierAfterChange,
        NoBarrierAfterCheck,
        ChangeIsOvertaken,
        UnknownIsKept,
        TellsOfAnyRead,
        TellsBeforeBarrier,
        ReadsAfterBarrier,
    ] {
        refute(Swaps(Some(flaw)), KEPT);
    }
    for flaw in [NoCheck, NoBarrierAfterCheck, NoTag, AnyTerm, AnyRead] {
        refute(Swaps(Some(flaw)), CURRENT);
    }
}
