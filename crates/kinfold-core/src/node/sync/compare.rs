//! Finding out what a peer lacks, and swapping commits and statements.

use super::Access;
use super::evidence::Comparison;
use crate::chain::Beginning;
use crate::ids::encode;
use crate::journal::{Journal, Verdict};
use crate::limits::{FRAME_BYTES_FULL, OFFERED_HEADS_MAX, PARKED_RECEIPTS_MAX};
use crate::node::Node;
use crate::node::timers::Timer;
use crate::rows::Dirty;
use crate::statement::{Item, Section, Statement};
use crate::wire::{Message, Shelves, Summary};
use crate::{LinkId, Request, Result};

/// How many older epochs are compared in one round trip.
const SHELVES_AT_ONCE: u64 = 16;

impl Node {
    /// Sends this replica's digest, or does so later if the link is crowded.
    pub(in crate::node) fn reopen(&mut self, journal: &Journal, link: LinkId) -> Result<()> {
        self.timers.cancel(Timer::Reopen(journal.id, link));
        if self.net.channel(journal.id, link).is_some() && self.is_crowded(link) {
            self.arm(Timer::Reopen(journal.id, link), super::REOPEN_MS);
        } else if let Some(channel) = self.net.channel(journal.id, link) {
            // A peer that had no channel, or gave no access, has dropped what was pushed to it.
            if channel.declined {
                channel.sent.clear();
            }
            (channel.declined, channel.paused, channel.incomplete) = (false, false, false);
            channel.evidence.unsent = None;
            let claim = self.keeper.own().request_for(journal.id);
            let (claim, holds) =
                (claim.cloned().map(Box::new), journal.holds().short().to_le_bytes());
            self.send(link, journal.id, &Message::Open { chain: journal.root.chain, holds, claim });
        }
        Ok(())
    }

    pub(super) fn on_open(
        &mut self,
        journal: &mut Journal,
        link: LinkId,
        chain: u64,
        holds: [u8; 8],
        claim: Option<Box<Request>>,
    ) -> Result<()> {
        let (id, peer) = (journal.id, self.net.links.get(&link).map(|link| link.peer));
        let Some(channel) = self.net.channel(id, link) else { return Ok(()) };
        let equal = chain == journal.root.chain && holds == journal.holds().short().to_le_bytes();
        // What was pushed to it may have been dropped, also for want of a commit.
        if channel.declined || chain < journal.root.chain {
            channel.sent.clear();
        }
        (channel.declined, channel.paused, channel.deferred) = (false, false, false);
        if equal {
            (channel.evidence.comparison, channel.evidence.unsent) = (Comparison::Answered, None);
        }
        if let Some(claim) = claim
            && channel.access == Access::None
            && (claim.journal(), Some(claim.seat.phone())) == (id, peer)
            && claim.is_genuine()
        {
            channel.claimed = Some(claim.identity);
            self.review_access(journal)?;
        }
        let access = self.net.channel(id, link).map_or(Access::None, |channel| channel.access);
        if chain > journal.root.chain {
            self.reopen(journal, link)?;
        } else if access == Access::None {
            self.send(link, id, &Message::Denied);
        } else if equal {
            self.timers.cancel(Timer::Reopen(id, link));
            self.mark_fetched(id);
            self.note_holdings(journal, link, None)?;
        } else if self.is_crowded(link) {
            self.answer_busy(link, id);
        } else if chain < journal.root.chain {
            self.send_commits(journal, link, chain)?;
        } else if access == Access::Full {
            self.send_summary(journal, link, true);
        } else {
            let public = journal.root.recent.iter().filter(|item| item.slot.kind.is_public());
            self.send_lacking(journal, link, &public.copied().collect::<Vec<_>>(), &[])?;
        }
        // A mailbox that takes no more statements may be out of date, so its readers must go round it.
        if self.is_relay() && journal.root.chain > 0 && !self.has_room_for_commit(journal) {
            self.answer_full(link, id);
        }
        Ok(())
    }

    pub(super) fn on_commits(
        &mut self,
        journal: &mut Journal,
        link: LinkId,
        first: u64,
        beginnings: &[Beginning],
    ) -> Result<()> {
        let pinned = self.keeper.record(journal.id).ok().and_then(|record| record.identity);
        for (number, beginning) in (first..u64::MAX).zip(beginnings) {
            let verdict = match beginning {
                Beginning::Genesis(genesis)
                    if pinned.is_some_and(|id| id != genesis.identity()) =>
                {
                    Verdict::Refused
                }
                _ if number == journal.root.chain && !self.has_room_for_commit(journal) => {
                    Verdict::Full
                }
                _ => journal.offer_beginning(&mut self.rows, number, beginning, || {
                    self.totals.allocate()
                })?,
            };
            match self.count(verdict) {
                Verdict::Stored | Verdict::Known => {}
                Verdict::NeedsCommits => break,
                Verdict::Full => {
                    self.answer_full(link, journal.id);
                    return Ok(());
                }
                Verdict::NeedsFacts | Verdict::Refused => return Ok(()),
            }
        }
        self.reopen(journal, link)
    }

    pub(super) fn on_summary(
        &mut self,
        journal: &mut Journal,
        link: LinkId,
        theirs: Summary,
    ) -> Result<()> {
        if theirs.chain != journal.root.chain {
            return self.reopen(journal, link);
        }
        if self.is_crowded(link) {
            self.answer_busy(link, journal.id);
            return Ok(());
        }
        self.send_lacking(journal, link, &journal.root.recent, &theirs.recent)?;
        if theirs.reply
            && (theirs.tips != journal.holding()
                || lacking(&theirs.recent, &journal.root.recent).next().is_some())
        {
            self.send_summary(journal, link, false);
        }
        self.offer_beyond(journal, link, &theirs.tips);
        self.on_have(journal, link, &theirs.tips.heads)?;
        self.note_holdings(journal, link, Some(&theirs.tips))?;
        if theirs.shelved != journal.root.shelved {
            // Old receipts can be stored only after the facts that they name.
            match self.net.channel(journal.id, link) {
                Some(channel) if !channel.offered.is_empty() => channel.incomplete = true,
                _ if theirs.reply => {
                    self.send_shelves(journal, link, journal.first_recent(), true)?
                }
                _ => {}
            }
        }
        Ok(())
    }

    pub(super) fn on_shelves(
        &mut self,
        journal: &mut Journal,
        link: LinkId,
        theirs: Shelves,
    ) -> Result<()> {
        if theirs.chain != journal.root.chain || theirs.before > journal.first_recent() {
            return self.reopen(journal, link);
        }
        if self.is_crowded(link) {
            self.answer_busy(link, journal.id);
        } else if theirs.shelved != journal.root.shelved {
            let ours = self.shelves(journal, theirs.before)?;
            self.send_lacking(journal, link, &ours, &theirs.items)?;
            let before = if theirs.reply { theirs.before } else { shelves_start(theirs.before) };
            self.send_shelves(journal, link, before, !theirs.reply)?;
        }
        Ok(())
    }

    pub(super) fn on_statement(
        &mut self,
        journal: &mut Journal,
        link: LinkId,
        statement: Statement,
    ) -> Result<()> {
        if !self.has_room_for_statement(journal, &statement)? {
            self.answer_full(link, journal.id);
            return Ok(());
        }
        let before = self.rows.dirty;
        let verdict = journal.offer_statement(&mut self.rows, &statement)?;
        if self.rows.dirty > before && !journal.root.halted {
            self.rows.dirty = Dirty::Hearsay;
        }
        match self.count(verdict) {
            Verdict::Stored
                if statement.slot().kind.is_agreement() && self.has_room_for_commit(journal) =>
            {
                journal.try_commit(&mut self.rows)?
            }
            Verdict::NeedsCommits => self.reopen_soon(journal.id, link, super::REOPEN_MS),
            // Its author took something back. The peer would never ask for the older version.
            Verdict::Refused if statement.slot().kind.vouches() && !self.is_crowded(link) => {
                if let Some(held) = journal.statement(&mut self.rows, statement.slot())? {
                    self.send(link, journal.id, &Message::Statement(held));
                }
            }
            Verdict::NeedsFacts => {
                self.check_own_statement(journal.id, &statement)?;
                if let crate::statement::Body::Receipt { heads, .. } = &statement.body {
                    self.on_have(journal, link, heads)?;
                    let heads = heads.len();
                    self.park(journal, link, statement, heads);
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Stores the receipts whose facts have arrived on `link`.
    pub(super) fn unpark(&mut self, journal: &mut Journal, link: LinkId) -> Result<()> {
        let Some(topic) = self.net.topics.get_mut(&journal.id) else { return Ok(()) };
        let (mut index, mut from_elsewhere) = (0, false);
        while let Some((receipt, _)) = topic.parked.get(index) {
            match journal.keep_statement(&mut self.rows, receipt)? {
                Verdict::NeedsFacts => index += 1,
                verdict => {
                    let (_, source) = topic.parked.remove(index);
                    self.net.parked -= 1;
                    from_elsewhere |= verdict == Verdict::Stored && source != link;
                }
            }
        }
        topic.parked.shrink_to_fit();
        // They count as news from `link`, whose peer is therefore not told, and may lack them.
        if from_elsewhere {
            self.reopen_soon(journal.id, link, super::REOPEN_MS);
        }
        Ok(())
    }

    /// Keeps a receipt until its facts arrive, or else asks for it again then.
    fn park(&mut self, journal: &Journal, link: LinkId, receipt: Statement, heads: usize) {
        let Some(topic) = self.net.topics.get_mut(&journal.id) else { return };
        let (slot, small) = (receipt.slot(), heads <= OFFERED_HEADS_MAX);
        let room = topic.parked.len() < PARKED_RECEIPTS_MAX
            && self.net.parked / 2 < self.config.limits.transfers_max.max(PARKED_RECEIPTS_MAX);
        match topic.parked.iter_mut().find(|(parked, _)| parked.slot() == slot) {
            Some((parked, _)) if parked.version >= receipt.version => {}
            Some(parked) if small => *parked = (receipt, link),
            None if small && room => {
                topic.parked.reserve_exact(1);
                topic.parked.push((receipt, link));
                self.net.parked += 1;
            }
            _ => self.net.channel(journal.id, link).into_iter().for_each(|c| c.incomplete = true),
        }
    }

    fn send_commits(&mut self, journal: &Journal, link: LinkId, first: u64) -> Result<()> {
        let (mut beginnings, mut bytes) = (Vec::new(), 0);
        for number in first..journal.root.chain {
            let beginning = journal.beginning(&mut self.rows, number)?;
            bytes += encode(&beginning).len();
            if bytes > FRAME_BYTES_FULL && number > first {
                break;
            }
            beginnings.push(beginning);
        }
        self.send(link, journal.id, &Message::Commits { first, beginnings });
        Ok(())
    }

    pub(super) fn send_summary(&mut self, journal: &Journal, link: LinkId, reply: bool) {
        let (root, tips) = (&journal.root, journal.holding());
        let summary = Summary {
            chain: root.chain,
            tips,
            recent: root.recent.clone(),
            shelved: root.shelved,
            reply,
        };
        self.send(link, journal.id, &Message::Summary(summary));
    }

    fn send_shelves(
        &mut self,
        journal: &Journal,
        link: LinkId,
        before: Section,
        reply: bool,
    ) -> Result<()> {
        if before > Section::of(0) {
            let (root, items) = (&journal.root, self.shelves(journal, before)?);
            let shelves =
                Shelves { chain: root.chain, before, items, shelved: root.shelved, reply };
            self.send(link, journal.id, &Message::Shelves(shelves));
        }
        Ok(())
    }

    fn shelves(&mut self, journal: &Journal, before: Section) -> Result<Vec<Item>> {
        let mut items = Vec::new();
        for section in shelves_start(before).0..before.0 {
            items.extend(journal.items(&mut self.rows, Section(section))?);
        }
        Ok(items)
    }

    fn send_lacking(
        &mut self,
        journal: &Journal,
        link: LinkId,
        ours: &[Item],
        theirs: &[Item],
    ) -> Result<()> {
        for item in lacking(ours, theirs) {
            let statement = self.rows.need(&journal.slot_key(item.slot))?;
            self.send(link, journal.id, &Message::Statement(statement));
        }
        Ok(())
    }
}

/// The items of `ours` that are newer than what `theirs` has in the same slot.
fn lacking<'a>(ours: &'a [Item], theirs: &'a [Item]) -> impl Iterator<Item = &'a Item> {
    ours.iter().filter(|item| {
        let found = theirs.binary_search_by_key(&item.slot, |their| their.slot);
        !found.is_ok_and(|index| theirs[index] >= **item)
    })
}

fn shelves_start(before: Section) -> Section {
    Section(before.0.saturating_sub(SHELVES_AT_ONCE)).max(Section::of(0))
}
