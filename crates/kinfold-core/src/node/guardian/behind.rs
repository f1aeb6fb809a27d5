//! What a guardian does while its data folder holds less than its vault remembers (R14).
//!
//! It must not wait for what only it can supply: a commit that needs its own closing, or a view
//! that rests on its own receipt.

use std::collections::BTreeSet;

use crate::journal::Journal;

use crate::node::{Env, Guardian};
use crate::statement::{Kind, Section, Statement};
use crate::{Answer, Head, Result, SeatKey};

impl Env {
    /// Whether an agreement may wait for this guardian, which can do nothing until it is no longer
    /// behind: for its yes, its vote, its closing or its key shares. A save may too. Only what is stored
    /// decides, so that each wake asks a relay that streams the journal for the same.
    pub(in crate::node) fn is_awaited_while_behind(&mut self, journal: &Journal) -> Result<bool> {
        let (record, epoch) = (self.vault.record(journal.id)?, &journal.epoch);
        if !record.is_behind() || record.guardian_in(&epoch.circle).is_none() {
            return Ok(false);
        }
        let has_said_yes = record.guardian.requests.iter().any(|(request, answer)| {
            request.generation >= epoch.generation
                && matches!(answer, Answer::Approved | Answer::Waiting(_))
        });
        // After any other commit, only the next agreement needs a take-over.
        let owes_closing = record.guardian.next_closing < epoch.number
            && [epoch.removal, epoch.dealt].contains(&epoch.number);
        let chain = record.chain;
        if self.has_overdue_save(journal)? {
            return Ok(true);
        }
        let poll = journal.poll(&mut self.rows)?;
        if has_said_yes || poll.is_open() {
            return Ok(true);
        }
        if journal.root.chain < chain {
            return Ok(false);
        }
        let closers = journal.epoch_at(&mut self.rows, epoch.number.saturating_sub(1))?.quorum();
        let mut said = |number, kind| journal.statements(&mut self.rows, Section::of(number), kind);
        let shares = said(epoch.number, Kind::KeyShares)?;
        let sharers = BTreeSet::from_iter(shares.iter().map(|statement| statement.author));
        Ok(sharers.len() < epoch.quorum()
            || (owes_closing && may_fall_short(&said(epoch.number - 1, Kind::Closing)?, closers)))
    }
}

impl Guardian<'_> {
    /// Whether it holds each commit that it has acted on, and each fact that it has vouched for.
    pub(in crate::node) fn holds_all_vouched(&mut self, journal: &Journal) -> Result<bool> {
        let record = self.env.vault.record(journal.id)?;
        Ok(journal.root.chain >= record.chain
            && journal.find_all(&mut self.env.rows, &record.guardian.held)?.is_some())
    }

    /// Notes that a holder has got the seat that it waited for.
    pub(in crate::node) fn begin_seat(&mut self, journal: &Journal, fresh: SeatKey) -> Result<()> {
        let is_whole = self.holds_all_vouched(journal)?;
        self.env.vault.record_mut(journal.id)?.begin_holders_seat(fresh, is_whole);
        Ok(())
    }
}

/// Whether fewer than a quorum of `closings` name only facts that a quorum of them name. Other
/// facts may have been lost with their guardians, and a take-over then needs a late closing (R10).
fn may_fall_short(closings: &[Statement], quorum: usize) -> bool {
    let named = || closings.iter().filter_map(Statement::closing).map(|closing| &closing.heads);
    let is_safe = |head: &Head| {
        let reaches =
            |other: &Head| other == head || (other.log == head.log && other.seq > head.seq);
        named().filter(|heads| heads.iter().any(reaches)).count() >= quorum
    };
    named().filter(|heads| heads.iter().all(is_safe)).count() < quorum
}
