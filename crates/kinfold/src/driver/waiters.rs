//! Callers who wait for more than a flush: for an acknowledgement, an operation or a wake's end.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use kinfold_core::{
    Asked, Cause, Completeness, Contact, DiskError, Event, Head, LogId, Node, OperationId,
    OperationState, SaveState, Shortfall,
};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use super::Answer;
use super::live::Live;
use crate::net::Meter;
use crate::{Error, Result, Traffic};

/// How often a wake looks whether its last frames have left, once the node is idle.
const DRAIN_POLL: Duration = Duration::from_millis(1);

/// How often a phone asks its peers afresh while a caller waits for it to catch up.
const ASK_AGAIN: Duration = Duration::from_secs(30);

/// What one wake did.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SyncReport {
    /// Whether it ended because nothing was left to do, and not for lack of time.
    pub idle: bool,
    /// Whether, for each journal, a peer showed in this wake that it holds what this phone does, and
    /// nothing is known to be missing. A mailbox may lack saves without knowing: see `complete_as_of`.
    pub caught_up: bool,
    /// Why not, with the causes that last longest first. It is empty exactly if `caught_up`.
    pub shortfalls: Vec<Shortfall>,
    /// The mailboxes that showed that they hold what this phone does, and that know of no gap in that.
    pub level: Vec<Contact>,
    /// The mailboxes that it is not level with, where another peer made up for that. News that only
    /// they hold has not arrived. It also has a ward's mailboxes that have been out of date for 30 days.
    pub excused: Vec<Shortfall>,
    /// On a device: the latest time before which it is known to hold every acknowledged save.
    pub complete_as_of: Option<Completeness>,
    /// Facts that this phone stored meanwhile.
    pub facts_stored: u64,
    /// Bytes and connections.
    pub traffic: Traffic,
    /// How long it took.
    pub elapsed_ms: u64,
}

type Reply<T> = oneshot::Sender<Result<T>>;

/// Each waiter belongs to a caller's future, so the callers bound their number. Those whose
/// future was dropped are swept out as the lists grow.
#[derive(Default)]
pub struct Waiters {
    /// By log and place, because a log's saves are acknowledged in order, unless it has forked.
    saves: BTreeMap<LogId, BTreeMap<Head, Vec<Reply<SaveState>>>>,
    /// Saves added since the last sweep, and how many that left.
    added: usize,
    swept: usize,
    operations: Vec<(OperationId, Reply<OperationState>)>,
    /// Saves or operations may have moved on.
    stale: bool,
    catching_up: Vec<Reply<()>>,
    wakes: Vec<Wake>,
    /// When to begin a wake for those two, so that nothing from before their calls counts.
    begin: Option<Instant>,
    draining: bool,
}

struct Wake {
    start: Instant,
    deadline: Option<Instant>,
    /// Set if it lasts until the device is complete as of a challenge that follows this.
    asked: Option<Asked>,
    facts_stored: u64,
    traffic: Traffic,
    reply: Reply<SyncReport>,
}

impl Waiters {
    pub fn add_save(&mut self, save: Head, reply: Reply<SaveState>) {
        self.saves.entry(save.log).or_default().entry(save).or_default().push(reply);
        self.added += 1;
        if self.added > self.swept {
            for saves in self.saves.values_mut() {
                saves.retain(|_, replies| {
                    replies.retain(|reply| !reply.is_closed());
                    !replies.is_empty()
                });
            }
            (self.added, self.swept) = (0, self.saves.values().map(BTreeMap::len).sum());
        }
    }

    pub fn add_operation(&mut self, id: OperationId, reply: Reply<OperationState>) {
        self.operations.retain(|(_, reply)| !reply.is_closed());
        self.operations.push((id, reply));
        self.stale = true;
    }

    pub fn add_catching_up(&mut self, reply: Reply<()>) {
        self.catching_up.push(reply);
        self.begin = Some(Instant::now());
    }

    /// Keeps the node online until its wake is over, or until `at_most` after `start`.
    pub fn add_wake(
        &mut self,
        (start, at_most): (Instant, Duration),
        asked: Option<Asked>,
        facts_stored: u64,
        traffic: Traffic,
        reply: Reply<SyncReport>,
    ) {
        let deadline = start.checked_add(at_most);
        self.wakes.push(Wake { start, deadline, asked, facts_stored, traffic, reply });
        self.begin = Some(start);
    }

    pub(super) fn is_syncing(&self) -> bool {
        !self.wakes.is_empty()
    }

    pub(super) fn deadline(&self) -> Option<Instant> {
        let poll = (self.draining && self.is_syncing()).then(|| Instant::now() + DRAIN_POLL);
        self.wakes.iter().filter_map(|wake| wake.deadline).chain(poll).chain(self.begin).min()
    }

    /// Whether someone waits for something that may have happened.
    pub(super) fn is_stale(&self) -> bool {
        self.stale && !(self.operations.is_empty() && self.saves.values().all(BTreeMap::is_empty))
    }

    pub(super) fn recheck(&mut self) {
        self.stale = true;
    }

    pub(super) fn note(&mut self, event: &Event, node: &Node) {
        self.stale |= match event {
            Event::Settled(journal) | Event::Committed { journal, .. } => {
                node.own_journal() == Some(*journal)
            }
            Event::Changed(_) | Event::Operation(..) => true,
            _ => false,
        };
    }

    /// Begins a wake if one is due, and adds to `answers` one for each save and operation that is
    /// decided.
    pub(super) fn settle(
        &mut self,
        node: &mut Node,
        answers: &mut Vec<Answer>,
    ) -> Result<(), DiskError> {
        if let Err(frozen) = node.check_not_frozen() {
            self.refuse_all(&frozen, answers);
        }
        if self.begin.take_if(|at| *at <= Instant::now()).is_some() {
            node.begin_wake();
        }
        if !std::mem::take(&mut self.stale) {
            return Ok(());
        }
        for saves in self.saves.values_mut() {
            let mut decided = Vec::new();
            for save in saves.keys() {
                match node.save_state(save) {
                    Ok(SaveState::Pending) if !node.precedes_rest_of_log(save) => {}
                    Ok(SaveState::Pending) | Err(Error::Busy(_)) => break,
                    Err(Error::Disk(error)) => return Err(error),
                    state => decided.push((*save, state)),
                }
            }
            for (save, state) in decided {
                let replies = saves.remove(&save).into_iter().flatten();
                answers.extend(replies.map(|reply| answer(reply, state.clone())));
            }
        }
        let known = if self.operations.is_empty() { Vec::new() } else { node.operations() };
        for (id, reply) in std::mem::take(&mut self.operations) {
            match known.iter().find(|(known, _)| *known == id) {
                Some((_, state @ (OperationState::Done(_) | OperationState::Refused(_)))) => {
                    answers.push(answer(reply, Ok(state.clone())));
                }
                Some(_) => self.operations.push((id, reply)),
                None => {
                    let why = format!("operation {} is not open or among the last finished", id.0);
                    answers.push(answer(reply, Err(Error::NotFound(why))));
                }
            }
        }
        Ok(())
    }

    /// A frozen phone shows no journal, so nothing that it says would answer a waiter truly.
    fn refuse_all(&mut self, why: &Error, answers: &mut Vec<Answer>) {
        let Self { saves, operations, catching_up, wakes, .. } = std::mem::take(self);
        let saves = saves.into_values().flat_map(BTreeMap::into_values).flatten();
        answers.extend(saves.map(|reply| answer(reply, Err(why.clone()))));
        answers.extend(operations.into_iter().map(|(_, reply)| answer(reply, Err(why.clone()))));
        answers.extend(catching_up.into_iter().map(|reply| answer(reply, Err(why.clone()))));
        answers.extend(wakes.into_iter().map(|wake| answer(wake.reply, Err(why.clone()))));
    }

    /// The answers of wakes that are done or out of time.
    pub(super) fn end_wakes(&mut self, live: Option<&Live>, meter: &Meter) -> Vec<Answer> {
        self.catching_up.retain(|reply| !reply.is_closed());
        if !self.catching_up.is_empty() && live.is_some_and(|live| live.node.is_caught_up()) {
            self.catching_up.drain(..).for_each(|reply| drop(reply.send(Ok(()))));
        }
        if live.is_none() || self.catching_up.is_empty() {
            self.begin = None;
        } else if self.begin.is_none() {
            self.begin = Some(Instant::now() + ASK_AGAIN);
        }
        if self.wakes.is_empty() {
            return Vec::new();
        }
        let ended = live.filter(|live| live.node.is_idle() && live.node.outcome().is_over);
        let network = ended.and_then(|live| live.network.as_ref());
        let idle = network.is_some_and(|network| network.is_idle());
        self.draining = network.is_some() && !idle;
        let now = Instant::now();
        let is_done = |wake: &Wake| idle && wake.is_proven(live);
        let over = |wake: &mut Wake| {
            is_done(wake)
                || wake.reply.is_closed()
                || wake.deadline.is_some_and(|deadline| deadline <= now)
        };
        let ended = self.wakes.extract_if(.., over).map(|wake| (is_done(&wake), wake));
        ended.map(|(idle, wake)| wake.end(idle, live, meter)).collect()
    }

    /// The answers of all wakes, when the app has disconnected or the disk has failed.
    pub(super) fn cut_wakes(&mut self, live: Option<&Live>, meter: &Meter) -> Vec<Answer> {
        let live = live.filter(|_| self.begin.is_none_or(|at| at > Instant::now()));
        self.wakes.drain(..).map(|wake| wake.end(false, live, meter)).collect()
    }
}

impl Wake {
    fn is_proven(&self, live: Option<&Live>) -> bool {
        self.asked.is_none_or(|asked| live.is_some_and(|live| live.node.is_complete_since(asked)))
    }

    fn end(self, idle: bool, live: Option<&Live>, meter: &Meter) -> Answer {
        let facts_stored = live.map_or(0, |live| live.node.counters().facts_stored);
        let unasked = || Shortfall { cause: Cause::OutOfTime, peer: None, journals: Vec::new() };
        let mut shortfalls =
            live.map_or_else(|| vec![unasked()], |live| live.node.outcome().shortfalls);
        if let Some(Live { node, .. }) = live.filter(|_| !self.is_proven(live)) {
            let (cause, journals) = (Cause::Unproven, Vec::from_iter(node.own_journal()));
            let at = shortfalls.partition_point(|it| it.cause < cause);
            shortfalls.insert(at, Shortfall { cause, peer: None, journals });
        }
        let report = SyncReport {
            idle,
            caught_up: shortfalls.is_empty(),
            shortfalls,
            level: live.map_or_else(Vec::new, |live| live.node.level_mailboxes()),
            excused: live.map_or_else(Vec::new, |live| live.node.excused()),
            complete_as_of: live.and_then(|live| live.node.complete_as_of()),
            facts_stored: facts_stored.saturating_sub(self.facts_stored),
            traffic: meter.read().since(self.traffic),
            elapsed_ms: self.start.elapsed().as_millis() as u64,
        };
        answer(self.reply, Ok(report))
    }
}

/// Sends `result`, unless the flush behind it failed.
pub(super) fn answer<T: 'static>(reply: Reply<T>, result: Result<T>) -> Answer {
    Box::new(move |failure| {
        drop(reply.send(failure.map_or(result, |error| Err(error.clone().into()))));
    })
}
