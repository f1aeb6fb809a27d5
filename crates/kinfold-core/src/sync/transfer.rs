//! Sending a peer what it lacks of one journal, a page at a time.
//!
//! Commits go first, then statements, then facts. So a vote never waits for a backlog.

use std::collections::{BTreeSet, VecDeque};

use super::access::opens_to_removed;
use super::key_shares::KeyShares;
use super::order::{Awaited, Goal, Rank, count_lacking};
use super::{Access, Removals};
use crate::fact::Run;
use crate::journal::{Cut, Journal, Named, Supply};
use crate::limits::{FRAME_BYTES_FULL, HEADS_MAX, SMALL_FACTS_MAX};
use crate::rows::Rows;
use crate::statement::{Body, Item, Kind, Logs, Section, Slot, Statement};
use crate::wire::{Chunks, Done, Message, Stretch};
use crate::{Head, Lane, LogId, PeerKey, Result};

/// What is left to send. Between pages the journal may change, or be read from the disk again.
pub(crate) struct Transfer {
    /// Whom it goes to, unless it stays within this node.
    pub(super) peer: Option<PeerKey>,
    /// The next commit.
    chain: u64,
    slots: VecDeque<Slot>,
    /// The statements about removals that it has put ahead of its facts.
    removals: BTreeSet<Item>,
    key_shares: Option<KeyShares>,
    /// The facts that the peer holds or has been sent, unless it gets none.
    facts: Option<Cut>,
    /// The facts of the bulk lane that it may have, or `None` for all.
    chunks: Option<Cut>,
    has_begun: bool,
    /// Set if the peer asked for this.
    answer: Option<Answer>,
    /// Facts whose bodies the peer has lost.
    again: Vec<Stretch>,
    /// Facts that go ahead of all others, since the peer may have room for no more.
    pub(super) named: Option<Box<Named>>,
    pub supply: Supply,
    /// Whether neighbouring runs travel as one, which the peer takes whole or not at all.
    pub joins: bool,
    /// The last that the peer has sent meanwhile in each lane, which need not go back to it.
    from_peer: [Option<(LogId, u64)>; 2],
    awaited: Awaited,
    had_page_of_notes: bool,
    /// It ends with its first page of backlog, which shows whether the peer has room.
    pub is_trial: bool,
    /// Its place in its link's line, as of its last page.
    pub(super) rank: Rank,
}

/// What an answer says besides what the asker lacks.
pub(super) struct Answer {
    pub lacks: Vec<u16>,
    pub pages: Vec<[u8; 8]>,
    pub chunks: Chunks,
    pub tells_pending: bool,
    pub salt: [u8; 4],
    /// Whether the asker must be told the sender's heads, even if it is sent all that it lacks.
    pub tells: bool,
    pub has_told: bool,
}

impl Transfer {
    /// The commits from `chain` on, the statements in `slots`, and the facts beyond `facts`.
    pub fn new(chain: u64, mut slots: Vec<Slot>, facts: Option<Cut>, chunks: Option<Cut>) -> Self {
        let (has_begun, answer, again, supply, from_peer, awaited, rank) = Default::default();
        // A newcomer's revocation is refused until its proposal is there, so it follows that again.
        if let Some(at) = slots.iter().rposition(|slot| slot.kind == Kind::Proposal) {
            let revocations = slots[..at].iter().copied().filter(|slot| slot.kind == Kind::Revoked);
            let revocations = Vec::from_iter(revocations);
            slots.splice(at + 1..at + 1, revocations);
        }
        let slots = slots.into();
        Self {
            peer: None,
            chain,
            slots,
            removals: BTreeSet::new(),
            key_shares: None,
            facts,
            chunks,
            has_begun,
            answer,
            again,
            named: None,
            supply,
            joins: true,
            from_peer,
            awaited,
            had_page_of_notes: false,
            is_trial: false,
            rank,
        }
    }

    /// Saves for a mailbox that has yet to say which statements it lacks. If it has lost the revocations, it
    /// would pass the saves on to a stolen phone. So it would if it has missed a device's removal, so there is no
    /// such transfer while one is open, or for a save whose key a removed device has.
    pub fn of_saves(
        journal: &Journal,
        rows: &mut Rows,
        theirs: Cut,
        chunks: Cut,
    ) -> Result<Option<Self>> {
        if opens_to_removed(journal, rows, &theirs)? {
            return Ok(None);
        }
        let revocations = revocations(journal).collect();
        let transfer = Self::new(journal.root.chain, revocations, Some(theirs), Some(chunks));
        Ok(Removals::of(journal, rows)?.allow_unasked_facts().then_some(transfer))
    }

    pub fn awaiting(self, awaited: Awaited) -> Self {
        Self { awaited, ..self }
    }

    /// Adds the key shares that `phone` needs if it is a device, given which `shelves` were compared.
    pub fn with_key_shares(
        self,
        journal: &Journal,
        phone: PeerKey,
        shelves: Option<Section>,
    ) -> Self {
        let key_shares =
            KeyShares::of(journal, (phone, self.chain), self.slots.iter().copied(), shelves);
        Self { key_shares: key_shares.filter(|_| self.facts.is_some()), ..self }
    }

    /// Only these facts, for a mailbox that has lost their bodies.
    pub fn again(again: Vec<Stretch>) -> Self {
        Self { again, ..Self::new(u64::MAX, Vec::new(), None, None) }
    }

    pub(super) fn answering(self, answer: Answer) -> Self {
        Self { answer: Some(answer), ..self }
    }

    /// Has that statement go ahead of the facts that are left.
    pub fn add_statement(&mut self, slot: Slot) {
        self.slots.push_back(slot);
    }

    /// Leaves out what a peer whose access has fallen may no longer have.
    pub fn limit_to(&mut self, access: Access) {
        if access < Access::Full {
            (self.facts, self.key_shares) = (None, None);
            self.slots.retain(|slot| slot.kind.is_public());
        }
    }

    /// Whether nothing is left to read or send but new facts.
    pub fn has_only_facts(&self, journal: &Journal) -> bool {
        self.facts.is_some()
            && self.slots.is_empty()
            && self.chain >= journal.root.chain
            && journal.removals_at_hand().is_some_and(|it| it.is_empty())
    }

    pub(super) fn note_sent_by_peer(&mut self, run: &Run) {
        self.from_peer[run.log.lane as usize] = Some((run.log, run.last()));
    }

    /// About what it takes besides its own size.
    pub(super) fn memory_bytes(&self) -> usize {
        let cuts = self.facts.iter().chain(&self.chunks).map(Cut::memory_bytes).sum::<usize>();
        let answer = self.answer.as_ref().map(|it| 2 * it.lacks.capacity() + 8 * it.pages.len());
        let known = self.key_shares.as_ref().map_or(0, KeyShares::known_count);
        let named = self.named.as_ref().map_or(0, |it| it.memory_bytes());
        cuts + named + answer.unwrap_or(0) + (self.slots.capacity() + known) * size_of::<Slot>()
    }

    pub fn is_answer(&self) -> bool {
        self.answer.is_some()
    }

    /// Whether its facts are so few that they all go with the statements, ahead of all backlog.
    pub fn is_small(&self, journal: &Journal) -> bool {
        self.lacking(journal, Lane::Main, None) <= SMALL_FACTS_MAX
            && self.lacking(journal, Lane::Bulk, self.chunks.as_ref()) == 0
    }

    /// Appends the next page to `out`, and says whether it was the last.
    pub fn write_page(
        &mut self,
        journal: &Journal,
        rows: &mut Rows,
        out: &mut Vec<u8>,
    ) -> Result<bool> {
        let (end, is_first) = (out.len() + FRAME_BYTES_FULL, !self.has_begun);
        self.has_begun = true;
        loop {
            if let Some(key_shares) = &mut self.key_shares {
                key_shares.write(journal, rows, self.chain, out)?;
            }
            if self.chain >= journal.root.chain || out.len() >= end {
                break;
            }
            Message::Commit(self.chain, Box::new(journal.beginning(rows, self.chain)?)).write(out);
            self.chain += 1;
        }
        let may_send_facts = self.heed_removals(journal, rows)?;
        let withholds = self.chunks.is_some()
            && self.lacking(journal, Lane::Bulk, None)
                > self.lacking(journal, Lane::Bulk, self.chunks.as_ref());
        while out.len() < end
            && let Some(slot) = self.slots.pop_front()
        {
            if withholds
                && let Some(Statement { author, body: Body::Receipt { logs, heads }, .. }) =
                    journal.statement(rows, slot)?
                && logs != Logs::Main
                // Its author learns from it that its disk was put back (R15).
                && journal.epoch.seat(author).is_none_or(|it| Some(it.1.phone()) != self.peer)
                && !self.brings(journal, rows, &heads)?
            {
                continue;
            }
            journal.write_statement(rows, slot, out)?;
        }
        if out.len() >= end {
            return Ok(false);
        }
        // A few facts of the main lane pass all backlog, whatever chunks are to follow them.
        let is_backlog = is_first && self.lacking(journal, Lane::Main, None) > SMALL_FACTS_MAX;
        let is_done = match self.facts {
            _ if !may_send_facts => true,
            Some(_) if is_backlog => false,
            Some(_) => {
                self.write_facts((journal, rows), is_first, out, end)?
                    || (self.is_trial && !is_first)
            }
            None if is_first => self.again.is_empty(),
            None => self.write_again(journal, rows, out, end)?,
        };
        // What was sent may be short of what is held, also for want of an ancestor.
        let is_short = self.lacks_any(journal);
        let is_long = !is_done && self.lacking(journal, Lane::Bulk, self.chunks.as_ref()) > 0;
        if let Some(answer) = self.answer.as_mut().filter(|it| is_short || it.tells)
            && !std::mem::replace(&mut answer.has_told, true)
        {
            Message::Has(journal.holding()).write(out);
            let chain = journal.root.chain;
            if is_long && (!answer.lacks.is_empty() || chain < self.chain) {
                Message::Lacks { salt: answer.salt, chain, lacks: answer.lacks.clone() }.write(out);
            }
        }
        if is_done {
            self.write_end(journal, out);
        }
        Ok(is_done)
    }

    /// If this is an answer, ends it.
    pub fn write_end(&mut self, journal: &Journal, out: &mut Vec<u8>) {
        if let Some(answer) = &mut self.answer {
            let (root, lacks) = (&journal.root, std::mem::take(&mut answer.lacks));
            let shelved = self.facts.as_ref().map(|_| root.shelved.to_le_bytes());
            Message::Done(Done {
                chain: root.chain,
                holds: journal.digest(),
                shelved,
                pages: std::mem::take(&mut answer.pages),
                lacks,
                chunks: answer.chunks,
                pending: if answer.tells_pending { first_pending(journal) } else { Vec::new() },
                salt: answer.salt,
            })
            .write(out);
        }
    }

    /// Says whether the peer may have facts now, and queues the statements that must go first. A removal
    /// may have been asked for since the last page, and a save made after it.
    fn heed_removals(&mut self, journal: &Journal, rows: &mut Rows) -> Result<bool> {
        let Some(peer) = self.peer.filter(|_| self.lacks_any(journal)) else { return Ok(true) };
        let Some(said) = Removals::of(journal, rows)?.before_facts_to(journal, peer) else {
            return Ok(false);
        };
        let new = said.difference(&self.removals).map(|it| it.slot);
        let new = Vec::from_iter(new.filter(|slot| !self.slots.contains(slot)));
        self.slots.extend(new);
        self.removals = said;
        Ok(true)
    }

    /// Appends runs towards the next goal, and ranks the rest. Says whether none is left.
    fn write_facts(
        &mut self,
        (journal, rows): (&Journal, &mut Rows),
        is_first: bool,
        out: &mut Vec<u8>,
        end: usize,
    ) -> Result<bool> {
        let Self {
            facts: Some(theirs),
            chunks,
            named,
            supply,
            joins,
            from_peer,
            awaited,
            had_page_of_notes,
            ..
        } = self
        else {
            return Ok(true);
        };
        // A position names a fact only in a log that has not forked.
        let is_whole = |log| journal.branches().filter(|(_, it)| it.tip.log == log).count() == 1;
        theirs.join(
            &journal
                .up_to(from_peer.iter_mut().filter_map(Option::take).filter(|it| is_whole(it.0))),
        );
        let allowed = chunks.as_ref();
        if let Some(first) = named.as_deref()
            && (is_first
                || !journal.write_named((rows, supply), theirs, (first, allowed), out, end)?)
        {
            return Ok(false);
        }
        *named = None;
        let goal = |rows: &mut Rows, theirs: &Cut| {
            Goal::next((journal, rows), (theirs, allowed), *awaited)
        };
        let (mut is_done, mut end) = (true, end);
        // A goal may be one for which the peer has no room.
        while !is_first
            && !supply.sends_named_first
            && let Some(Goal { chunks: Some(first), rank }) = goal(rows, theirs)?
        {
            let start = out.len();
            is_done = journal.write_runs(
                (rows, supply),
                theirs,
                (Some(&first), false),
                *joins,
                out,
                end,
            )?;
            // Notes may come faster than pages leave. So they have only one page to themselves.
            let has_sent_notes =
                is_done && rank.chunks == 0 && (start + 1..end).contains(&out.len());
            if !(has_sent_notes && std::mem::replace(had_page_of_notes, true)) {
                // Other chunks wait for their own rank, unless nothing can be sent towards this goal.
                end = if out.len() > start { out.len() } else { end };
                break;
            }
        }
        is_done = is_done
            && journal.write_runs((rows, supply), theirs, (allowed, is_first), *joins, out, end)?;
        if !is_done {
            self.rank = goal(rows, theirs)?.map(|it| it.rank).unwrap_or_default();
        }
        Ok(is_done)
    }

    /// Says whether none is left.
    fn write_again(
        &mut self,
        journal: &Journal,
        rows: &mut Rows,
        out: &mut Vec<u8>,
        end: usize,
    ) -> Result<bool> {
        while out.len() < end
            && let Some(Stretch { first, last }) = self.again.pop()
        {
            if let Some(next) = journal.find(rows, &last)?.and_then(|it| journal.below(it, first)) {
                let run = journal.run_from(rows, next)?.run;
                self.again.push(Stretch { first: run.last() + 1, last });
                Message::Run(run).write(out);
            }
        }
        Ok(self.again.is_empty())
    }

    /// Whether the peer will hold these heads of the bulk lane once it has been sent its chunks.
    fn brings(&self, journal: &Journal, rows: &mut Rows, heads: &[Head]) -> Result<bool> {
        let mut theirs = self.facts.clone().unwrap_or_default();
        self.chunks.iter().for_each(|chunks| _ = theirs.join(chunks));
        let places =
            heads.iter().map(|head| journal.find(rows, head)).collect::<Result<Vec<_>>>()?;
        Ok(places.into_iter().flatten().all(|place| theirs.has(place)))
    }

    fn lacks_any(&self, journal: &Journal) -> bool {
        [Lane::Main, Lane::Bulk].iter().any(|lane| self.lacking(journal, *lane, None) > 0)
    }

    /// How many facts of `lane` the peer still lacks, of all or of those `within` a cut.
    fn lacking(&self, journal: &Journal, lane: Lane, within: Option<&Cut>) -> u64 {
        self.facts.as_ref().map_or(0, |theirs| count_lacking(journal, theirs, lane, within))
    }
}

/// What a mailbox that has all commits must get ahead of facts that go outside a transfer, unless it may get none.
pub(crate) fn warnings_before_facts(
    journal: &Journal,
    rows: &mut Rows,
    mailbox: PeerKey,
) -> Result<Option<Vec<Statement>>> {
    let Some(removals) = Removals::of(journal, rows)?.before_facts_to(journal, mailbox) else {
        return Ok(None);
    };
    let slots = revocations(journal).chain(removals.into_iter().map(|it| it.slot));
    slots
        .filter_map(|slot| journal.statement(rows, slot).transpose())
        .collect::<Result<_>>()
        .map(Some)
}

fn revocations(journal: &Journal) -> impl Iterator<Item = Slot> {
    journal.root.recent.iter().map(|item| item.slot).filter(|slot| slot.kind == Kind::Revoked)
}

/// The first position that is not settled in each main log of a current device.
pub(crate) fn first_pending(journal: &Journal) -> Vec<(LogId, u64)> {
    let settled = &journal.root.settled;
    let pending = journal
        .live_branches()
        .filter(|(tip, it)| it.tip.log.lane == Lane::Main && !settled.has(*tip));
    let first = pending.map(|(tip, it)| (it.tip.log, settled.get(tip.branch).max(it.start) + 1));
    first.take(HEADS_MAX).collect()
}
