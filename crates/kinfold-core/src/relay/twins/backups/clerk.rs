//! A relay's answer to one request of the operator. It remembers nothing of earlier ones, so any twin can take the next.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::task::Waker;

use serde::{Deserialize, Serialize};

use super::reading::Reading;
use super::{Entry, Source};
use crate::limits::BACKUP_MAILBOXES_MAX;
use crate::relay::stake::{Outcome, Stake};
use crate::relay::twins::{Passed, Twins};
use crate::relay::{Inbox, Mailboxes};
use crate::{Error, Head, JournalId, PeerKey, Result, Time};

/// What an operator wants of one relay of a cell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// The first of its mailboxes from the one id to the other. Any two relays that reply have all that were confirmed.
    List(JournalId, JournalId),
    /// These mailboxes, in this order, with all that was confirmed before the request.
    Read(Vec<JournalId>),
    /// All its push records. Any two relays have all that were confirmed.
    PushRecords,
    /// What it holds of these mailboxes, whose tips elsewhere are these. An import then leaves that out.
    Compare(Vec<(JournalId, Vec<Head>)>),
    /// Merges these in. The reply means that two sites have synced the pages, and this one the push records.
    Give(Source, Vec<Entry>),
}

/// Part of the answer.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    /// More replies follow this kind, and no other.
    Entries(Vec<Entry>),
    /// There are no more entries.
    Done,
    /// For [`Request::List`].
    Listed(Listed),
    /// For each mailbox of a [`Request::Compare`]: heads that two sites hold.
    Held(Vec<Vec<Head>>),
    /// These mailboxes lack some of what was given, or name an object that the bucket lacks.
    Given(Vec<JournalId>),
    /// This says why. A twin may do better, or this relay later.
    Refused(String),
    /// The same, but only the operator can mend that.
    Invalid(String),
}

/// The mailboxes that a relay has, up to some id.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Listed {
    /// All of them from the first that was asked for.
    pub ids: BTreeSet<JournalId>,
    /// How far that goes.
    pub up_to: JournalId,
}

/// Call [`poll`](Self::poll) until it gives the last reply. After each call, commit the cells that are
/// [due](Mailboxes::take_due_cells).
pub struct Clerk {
    relay: Arc<Mailboxes>,
    layout_number: u64,
    inbox: Arc<Inbox>,
    /// The round that must end before the next step.
    stakes: Vec<Arc<Stake>>,
    step: Step,
}

enum Step {
    Begin(Request),
    Read(Box<Reading>),
    ReadPushRecords(Option<PeerKey>),
    Take(Source, Vec<Entry>),
    Confirm(Reply),
    End,
}

impl Request {
    /// Whether it changes the service, and so needs the key that signs layouts.
    pub fn gives(&self) -> bool {
        matches!(self, Self::Give(..))
    }
}

impl Listed {
    /// Keeps what both lists cover, with the mailboxes of either.
    pub fn join(mut self, mut other: Self) -> Self {
        self.up_to = self.up_to.min(other.up_to);
        self.ids.append(&mut other.ids);
        self.ids.retain(|id| *id <= self.up_to);
        self
    }
}

impl Clerk {
    /// It serves only under the layout with that number. `waker` is woken when a poll may get further.
    pub fn new(
        relay: &Arc<Mailboxes>,
        (request, layout_number): (Request, u64),
        waker: Option<Waker>,
    ) -> Self {
        let (inbox, step) = (Inbox::new(waker), Step::Begin(request));
        Self { relay: relay.clone(), layout_number, inbox, stakes: Vec::new(), step }
    }

    /// The next reply, unless that waits for a round. It may wait for the disk, and fails only if that does.
    pub fn poll(&mut self, clock: &dyn Fn() -> Time) -> Result<Option<Reply>> {
        while self.stakes.iter().all(|stake| stake.outcome().is_some()) {
            let relay = self.relay.clone();
            let stepped = self.check(clock()).and_then(|()| self.step(clock));
            relay.shrink(clock())?;
            match stepped.and_then(|reply| self.check(clock()).map(|()| reply)) {
                Ok(None) => {}
                Err(Error::Refused(why)) => return Ok(Some(Reply::Refused(why))),
                Err(Error::Invalid(why)) => return Ok(Some(Reply::Invalid(why))),
                reply => return reply,
            }
        }
        Ok(None)
    }

    fn check(&self, now: Time) -> Result<()> {
        let twins = twins_of(&self.relay)?;
        self.relay.notice_resumption(twins, now);
        match twins.membership().layout.number() {
            number if number == self.layout_number => Ok(()),
            number => refuse(format!("it has layout {number}, and not {}", self.layout_number)),
        }
    }

    fn step(&mut self, clock: &dyn Fn() -> Time) -> Result<Option<Reply>> {
        let (relay, stakes) = (self.relay.clone(), std::mem::take(&mut self.stakes));
        if stakes.iter().any(|stake| stake.outcome() != Some(Outcome::Kept)) {
            return refuse("no twin has confirmed in time");
        }
        let (step, reply) = match std::mem::replace(&mut self.step, Step::End) {
            Step::Begin(Request::List(first, last)) => {
                (Step::End, Some(Reply::Listed(relay.list_for_backup(first, last)?)))
            }
            Step::Begin(Request::PushRecords) => (Step::ReadPushRecords(None), None),
            Step::Begin(Request::Read(ids)) => {
                let passed = Passed { came_at: relay.tick(), is_doubted: false };
                self.begin_round(ids.iter().copied().collect())?;
                (Step::Read(Reading::new(&relay, ids, passed).into()), None)
            }
            Step::Begin(Request::Compare(all)) => {
                let some = all.iter().take(BACKUP_MAILBOXES_MAX);
                let held = some.map(|(id, tips)| relay.held_heads(*id, tips, clock()));
                let held = held.collect::<Result<_>>()?;
                self.begin_round(all.iter().map(|(id, _)| *id).collect())?;
                (Step::Confirm(Reply::Held(held)), None)
            }
            // A twin may have taken a mailbox's earlier pages, or its ban.
            Step::Begin(Request::Give(source, entries)) => {
                self.begin_round(mailboxes_of(&entries))?;
                (Step::Take(source, entries), None)
            }
            Step::Read(_) if stakes.iter().any(|stake| stake.is_doubted()) => {
                return refuse("no two relays of its cell have caught up since they started");
            }
            Step::Read(mut reading) => match reading.next_entries(clock)? {
                entries if entries.is_empty() => (Step::End, Some(Reply::Done)),
                entries => (Step::Read(reading), Some(Reply::Entries(entries))),
            },
            Step::ReadPushRecords(last) => match relay.push_records_for_backup(last)? {
                (_, None) => (Step::End, Some(Reply::Done)),
                (entries, last) => (Step::ReadPushRecords(last), Some(Reply::Entries(entries))),
            },
            Step::Take(source, entries) => {
                let incomplete = relay.take_entries(source, &entries, clock)?;
                self.begin_round(mailboxes_of(&entries))?;
                (Step::Confirm(Reply::Given(incomplete)), None)
            }
            Step::Confirm(reply) => (Step::End, Some(reply)),
            Step::End => return refuse("it has answered that request"),
        };
        self.step = step;
        Ok(reply)
    }

    fn begin_round(&mut self, ids: BTreeSet<JournalId>) -> Result<()> {
        if ids.len() > BACKUP_MAILBOXES_MAX {
            return refuse(format!("one request may name {BACKUP_MAILBOXES_MAX} mailboxes"));
        }
        ids.iter().try_for_each(|id| self.relay.check_custody(*id))?;
        self.stakes.extend(ids.into_iter().filter_map(|id| self.relay.join_round(id)));
        self.stakes.iter().for_each(|stake| stake.tell(&self.inbox));
        Ok(())
    }
}

impl Mailboxes {
    /// Fails unless this relay confirms for the partition of `id`.
    pub(super) fn check_custody(&self, id: JournalId) -> Result<()> {
        match twins_of(self)?.state().moves.needed_certainty(id) {
            Some(_) => Ok(()),
            None => refuse("it does not serve that partition now"),
        }
    }
}

fn mailboxes_of(entries: &[Entry]) -> BTreeSet<JournalId> {
    let id = |entry: &Entry| if let Entry::Page(page) = entry { Some(page.id) } else { None };
    entries.iter().filter_map(id).collect()
}

pub(super) fn twins_of(relay: &Mailboxes) -> Result<&Twins> {
    relay.twins.as_ref().map_or_else(|| refuse("it is in no cell"), Ok)
}

/// Ends the request, and harms nothing else.
pub(super) fn refuse<T>(why: impl Into<String>) -> Result<T> {
    Err(Error::Refused(why.into()))
}
