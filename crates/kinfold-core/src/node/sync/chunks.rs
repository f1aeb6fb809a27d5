//! Which chunks cross a metered link.
//!
//! A large value waits only while nothing else waits for it. Two things can. A small fact is stored
//! only with its ancestors (R1), and a base, or a write that replaces a large value, has chunks
//! among them. And a guardian closes an epoch only when it holds what the closings before it name
//! (R10), which a device needs for its base too (R11).

use super::Access;
use crate::journal::{Cut, Journal};
use crate::limits::OFFERED_HEADS_MAX;
use crate::node::Node;
use crate::node::timers::Timer;
use crate::statement::{Kind, Section, Statement};
use crate::wire::Chunks;
use crate::{Cause, Head, Lane, Phase, Result, Role};

impl Node {
    /// The chunks to ask for in a pull. A first copy of a journal would need nearly all of them.
    pub(super) fn chunks_to_pull(&self, journal: &Journal) -> Result<Chunks> {
        Ok(match self.net.metered {
            false => Chunks::All,
            true if self.is_counted_on(journal)? => Chunks::Ancestors,
            true => Chunks::None,
        })
    }

    /// The chunks that a peer which holds `theirs` gets, or `None` for all.
    pub(super) fn chunks_to_serve(
        &mut self,
        journal: &Journal,
        theirs: &Cut,
        asked: Chunks,
    ) -> Result<Option<Cut>> {
        match asked {
            Chunks::None => return Ok(Some(Cut::default())),
            Chunks::All if !self.net.metered => return Ok(None),
            Chunks::All | Chunks::Ancestors | Chunks::Closed => {}
        }
        let mut heads: Vec<Head> = journal.tips();
        heads.retain(|tip| tip.log.lane == Lane::Main);
        if let Some(closed) =
            journal.epoch.number.checked_sub(1).filter(|_| asked == Chunks::Closed)
        {
            let closings =
                journal.statements(&mut self.rows, Section::of(closed), Kind::Closing)?;
            heads.extend(closings.iter().filter_map(Statement::closing).flat_map(|c| &c.heads));
        }
        let needed = journal.find_held(&mut self.rows, &heads)?.ancestors;
        // A quorum holds what is settled, so a metered phone need not be the one to fill a mailbox.
        let is_due = asked != Chunks::All
            || needed.places().any(|place| {
                journal.root.branches[place.branch].tip.log.lane == Lane::Bulk
                    && !theirs.has(place)
                    && !journal.root.settled.has(place)
            });
        Ok(Some(if is_due { needed } else { Cut::default() }))
    }

    /// Pulls what the last epoch's closings name, if either side's metered link has kept it back.
    /// Each peer is asked once in an epoch, and again when it offers more.
    pub(in crate::node) fn pull_closed(&mut self, journal: &Journal) -> Result<()> {
        let epoch = Some(journal.epoch.number);
        let Some(topic) = self.net.topics.get(&journal.id).filter(|topic| topic.pull.is_none())
        else {
            return Ok(());
        };
        let kept_back = |peer| {
            let mut lacking = topic.evidence.lacking.iter();
            lacking.any(|(head, holder, _)| *holder == peer && head.log.lane == Lane::Bulk)
        };
        let channel = topic.channels.iter().find(|c| {
            (c.access, c.paused, c.declined) == (Access::Full, false, false)
                && c.pulled_closed != epoch
                && self.net.links.get(&c.link).is_some_and(|link| kept_back(link.peer))
        });
        let Some(link) = channel.map(|channel| channel.link) else { return Ok(()) };
        if !self.is_counted_on(journal)? {
            return Ok(());
        }
        if !self.may_pull(link, false) {
            self.arm(Timer::Due(journal.id), super::BUSY_MS);
            return Ok(());
        }
        self.net.channel(journal.id, link).into_iter().for_each(|c| c.pulled_closed = epoch);
        self.start_pull(journal, link, true, Chunks::Closed)
    }

    /// On a device: remembers which large values it has left unfetched, so that reads can say so
    /// after this wake too.
    pub(in crate::node) fn note_waiting_values(&mut self, journal: &mut Journal) -> Result<()> {
        let lacking =
            self.net.topics.get(&journal.id).into_iter().flat_map(|t| &t.evidence.lacking);
        let new = lacking.filter(|(.., why)| *why == Cause::Metered).map(|(head, ..)| head);
        let is_drained = !self.net.metered && self.net.has_drained(journal.id);
        let mut heads = Vec::new();
        for head in new.chain(&journal.root.local.waiting).filter(|_| !is_drained) {
            if journal.find(&mut self.rows, head)?.is_none() {
                heads.push(*head);
            }
        }
        heads.sort_unstable_by_key(|head| (head.log, std::cmp::Reverse(head.seq)));
        heads.dedup_by_key(|head| head.log);
        heads.truncate(OFFERED_HEADS_MAX);
        if heads != journal.root.local.waiting {
            (journal.root.local.waiting, journal.dirty) = (heads, true);
        }
        Ok(())
    }

    /// Whether this phone is a device or a guardian that has had its first copy of the journal.
    fn is_counted_on(&self, journal: &Journal) -> Result<bool> {
        let Ok(record) = self.keeper.record(journal.id) else { return Ok(false) };
        Ok(record.role != Role::Friend && self.phase(journal)? == Phase::Active)
    }
}
