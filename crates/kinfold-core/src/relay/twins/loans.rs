//! Showing what a twin has offered, with no round of this relay's own.
//!
//! The twin syncs its offer anyway, and says so once for the whole round. When this relay has synced it too, two sites
//! have it. If both are sure and have the same *access digest*, this relay also knows of each removal that was confirmed
//! before the goods came. A round would show no more than that, so the mailbox *borrows* the twin's.
//!
//! A loan that is late, or that a round of the mailbox catches up with, becomes part of that round.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};

use super::wire::TwinMessage;
use super::{Certainty, State, TwinEnd, TwinLane, TwinLink};
use crate::layout::Custody;
use crate::relay::stake::{Outcome, Settled, Stake};
use crate::relay::{Mailboxes, Revision};
use crate::wire::Digest;
use crate::{JournalId, Time};

/// Listeners wait no longer for a twin whose disk is slow. Much less would add rounds whenever the cell is busy.
const LOAN_MS: u64 = 250;

/// The far end of one link.
pub(super) struct Lender {
    /// The last of its rounds that it has said to be synced.
    synced: AtomicU64,
    end: Arc<OnceLock<TwinEnd>>,
}

/// An offer that a mailbox may borrow.
pub(in crate::relay) struct Terms {
    lender: Arc<Lender>,
    round: u64,
    /// The lender's.
    pub access: Digest,
    at_ms: u64,
}

#[derive(Default)]
pub(super) struct Loans {
    /// The oldest first.
    open: BTreeMap<JournalId, VecDeque<Loan>>,
    /// Whether this relay lends the round that it is syncing.
    pub is_lending: bool,
}

struct Loan {
    terms: Terms,
    /// The first round of this relay's whose sync covers the goods.
    own_round: u64,
    /// What stands for all that the mailbox held before.
    prior: Option<Arc<Stake>>,
    stake: Arc<Stake>,
    /// It was late, so the mailbox has joined the next round.
    has_round: bool,
}

impl Lender {
    pub fn new(end: &Arc<OnceLock<TwinEnd>>) -> Arc<Self> {
        Arc::new(Self { synced: 0.into(), end: end.clone() })
    }

    /// Its disk may since have been replaced, and refilled without the goods.
    fn has_left(&self) -> bool {
        self.end.get().is_some()
    }
}

impl Loan {
    fn is_repaid(&self, own_synced: u64) -> bool {
        let Terms { lender, round, .. } = &self.terms;
        self.own_round <= own_synced
            && *round <= lender.synced.load(SeqCst)
            && !lender.has_left()
            && self.prior.as_ref().is_none_or(|it| it.outcome() == Some(Outcome::Kept))
    }

    /// When it needs a round, unless it has one.
    fn late_ms(&self) -> Option<u64> {
        let wait_ms = if self.terms.lender.has_left() { 0 } else { LOAN_MS };
        (!self.has_round).then_some(self.terms.at_ms + wait_ms)
    }
}

impl Loans {
    /// Ends the loans of a mailbox, and returns their stakes in order.
    pub fn take(&mut self, id: JournalId) -> impl Iterator<Item = Arc<Stake>> + use<> {
        self.open.remove(&id).into_iter().flatten().map(|loan| loan.stake)
    }

    pub fn ids(&self) -> impl Iterator<Item = &JournalId> {
        self.open.keys()
    }

    /// When the first is late.
    pub fn due_ms(&self) -> Option<u64> {
        self.open.values().flatten().filter_map(Loan::late_ms).min()
    }

    /// Keeps the stakes of one mailbox that wait for nothing more.
    pub fn settle(&mut self, id: JournalId, own_synced: u64) -> Settled {
        let mut settled = Settled::default();
        if self.open.get_mut(&id).is_some_and(|line| !repay(line, own_synced, &mut settled)) {
            self.open.remove(&id);
        }
        settled
    }
}

/// Returns whether any loan is left.
fn repay(line: &mut VecDeque<Loan>, own_synced: u64, settled: &mut Settled) -> bool {
    while let Some(loan) = line.pop_front_if(|it| it.is_repaid(own_synced)) {
        settled.join(loan.stake.settle(Outcome::Kept));
    }
    !line.is_empty()
}

impl State {
    /// Keeps all stakes that wait for nothing more, and gives each mailbox with a late loan a round.
    pub(super) fn review_loans(&mut self, relay: &Mailboxes) -> Settled {
        let (mut settled, own_synced, now_ms) =
            (Settled::default(), self.rounds.last_synced(), self.now_ms);
        self.rounds.loans.open.retain(|id, line| {
            let is_open = repay(line, own_synced, &mut settled);
            if line.iter().filter_map(Loan::late_ms).any(|at_ms| at_ms <= now_ms) {
                line.iter_mut().for_each(|it| it.has_round = true);
                relay.join_round(*id);
            }
            is_open
        });
        settled
    }

    /// Call it when this relay has synced its round.
    pub(super) fn tell_borrowers(&mut self) {
        if std::mem::take(&mut self.rounds.loans.is_lending) {
            let word = TwinMessage::Synced { round: self.rounds.last_synced() };
            let twins = self.twins.values_mut().filter(|it| it.is_greeted(TwinLane::Rounds));
            twins.for_each(|twin| twin.send(TwinLane::Rounds, &word));
        }
    }
}

impl Mailboxes {
    /// Whether the twins may borrow an offer of this mailbox. Ask it both before and after reading that.
    pub(super) fn may_lend(&self, id: JournalId) -> bool {
        self.twins_know(Revision::SECOND)
            && self.is_not_moving(id)
            && self.certainty_of(id) == Certainty::Sure
    }

    /// A stake for the goods of an offer, which the mailbox has saved, unless it needs a round after all.
    pub(in crate::relay) fn borrow(
        &self,
        id: JournalId,
        terms: Terms,
        prior: Option<Arc<Stake>>,
    ) -> Option<Arc<Stake>> {
        let stake = Arc::new(Stake::default());
        stake.note_sent();
        stake.count_in(&self.budget);
        let twins = self.twins.as_ref().filter(|_| self.is_not_moving(id))?;
        let mut state = self.reviewed_state(twins);
        if state.disk.certainty_of(id) < Certainty::Sure || terms.lender.has_left() {
            return None;
        }
        let own_round = state.rounds.last_begun() + 1;
        let loan = Loan { terms, own_round, prior, stake: stake.clone(), has_round: false };
        state.rounds.loans.open.entry(id).or_default().push_back(loan);
        drop(state);
        self.urge_round();
        Some(stake)
    }

    fn is_not_moving(&self, id: JournalId) -> bool {
        self.membership().is_some_and(|it| it.custody(&id.0) == Custody::Held)
    }
}

impl TwinLink {
    pub(super) fn terms(&self, round: u64, access: Digest, now: Time) -> Terms {
        Terms { lender: self.lender.clone(), round, access, at_ms: now.monotonic_ms }
    }

    pub(super) fn on_synced(&self, round: u64) {
        self.lender.synced.fetch_max(round, SeqCst);
        self.with_state(|_, state| state.review_loans(&self.relay));
    }
}
