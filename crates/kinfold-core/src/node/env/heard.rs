//! All that passes between a role and the network.
//!
//! A role reads what peers have shown as a [`Heard`], and leaves each [`Want`] in the outbox. `Node`
//! hands those to `Net` when it has finished with the journal.

use super::Env;
use super::patience::Awaited;
use super::timers::Timer;
use crate::journal::Journal;
use crate::statement::Statement;
use crate::{Cause, Head, JournalId, Lane, PeerKey, Result};

/// A phone that stays open looks at its waits this often. Its timers stand still while it sleeps.
pub(in crate::node) const LOOK_EVERY_S: u64 = 3600;

/// What peers have shown of one journal in this wake.
#[derive(Debug, Default, PartialEq)]
pub(in crate::node) struct Heard {
    pub journal: JournalId,
    /// The steady time from which answers count.
    pub since_s: Option<u64>,
    /// A peer has sent the statements that this phone lacked.
    pub has_fetched: bool,
    /// A peer has sent all that it has, and none is known to have more.
    pub has_drained: bool,
    /// The peers that have answered, and have been given all that they lacked.
    pub level_peers: Vec<PeerKey>,
    /// On a holder: a peer has answered that the owner's devices dial too.
    pub has_shared_peer: bool,
    /// If a mailbox has yet to answer, until when a vote waits for it.
    pub vote_ms: Option<u64>,
    /// Until when each [`Step`] has been put off.
    pub put_off_ms: [Option<u64>; Step::COUNT],
    /// If each mailbox in reach denies this phone a seat: the most commits that one of them holds.
    pub denied_chain: Option<u64>,
    /// This phone is only invited, and no peer has answered but to say that it has no seat.
    pub is_turned_away: bool,
    /// Whether all that peers offered has fitted here, once that is known.
    pub offers_fit: Option<bool>,
    /// The journal is [calm](super::calm).
    pub is_calm: bool,
    pub is_metered: bool,
    pub is_fetching: bool,
    /// The heads that the fetches under way are to bring.
    pub coming: Vec<Head>,
    /// The heads that peers hold and this phone lacks, each with why.
    pub lacking: Vec<(Head, Cause)>,
}

/// What a role asks of the network.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::node) enum Want {
    /// Let no answer so far count, as in a new wake, and ask each peer again. A link can be dead for
    /// days before that shows, so only a new answer proves that this phone is in touch.
    AskAgain,
    /// Do the duties again when one more peer answers.
    SharedPeer,
    /// Keep the wake going until each mailbox has answered, or a vote has waited long enough.
    AllMailboxes,
    /// Remember for this wake until when a step is put off.
    PutOff(Step, Option<u64>),
    /// Fetch what the last epoch's closings name, if a metered link has kept it back.
    FetchClosed,
    /// Have each peer compare, for news that was too large to push.
    Compare,
    /// Work out each peer's access again.
    ReviewAccess,
    /// End each link on which the journal is open.
    CloseLinks,
}

/// A step that a guardian puts off while facts are arriving.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::node) enum Step {
    Closing,
    MainReceipt,
    BulkReceipt,
}

impl Step {
    pub const COUNT: usize = 3;
}

impl Env {
    pub fn want(&mut self, id: JournalId, want: Want) {
        let wants = self.wants.entry(id).or_default();
        wants.extend((wants.last() != Some(&want)).then_some(want));
    }
}

impl Heard {
    pub fn want(&mut self, env: &mut Env, want: Want) {
        self.foresee(env, want);
        env.want(self.journal, want);
    }

    /// Changes as the network will for `want`, so that no step rests on an answer that no longer counts.
    pub fn foresee(&mut self, env: &Env, want: Want) {
        match want {
            Want::AskAgain => {
                self.since_s = Some(env.steady_s());
                (self.has_fetched, self.has_drained) = (false, false);
                (self.level_peers, self.has_shared_peer) = (Vec::new(), false);
                (self.vote_ms, self.put_off_ms, self.is_calm) = Default::default();
                self.offers_fit.take_if(|fit| *fit);
            }
            Want::PutOff(step, until_ms) => self.put_off_ms[step as usize] = until_ms,
            _ => {}
        }
    }

    /// Whether it has drained its peers, but for one that says that it is busy. A bad relay can say so for good.
    pub fn has_all_on_offer(&self) -> bool {
        let is_refused = self.lacking.iter().any(|(_, cause)| *cause == Cause::Busy);
        self.has_drained || (is_refused && !self.level_peers.is_empty())
    }

    /// Whether a fetch is under way that has more facts of `lane` to bring.
    pub fn expects(&self, journal: &Journal, lane: Lane) -> bool {
        self.coming.iter().any(|head| head.log.lane == lane && journal.highest(head.log) < head.seq)
    }

    /// Returns whether the wait that ends at `until_s` is over. If not, the phone keeps counting, and
    /// does its duties again in time. If so, it must fetch again before it votes or leaves, since what
    /// peers said during the wait may lack a cancel.
    pub fn wait_until(&mut self, env: &mut Env, until_s: u64) -> bool {
        let left_s = until_s.saturating_sub(env.steady_s());
        if left_s > 0 {
            env.vault.keep_clock();
            env.arm(Timer::Due(self.journal), left_s.min(LOOK_EVERY_S) * 1000);
        } else if self.since_s.is_some_and(|since_s| since_s < until_s) {
            self.want(env, Want::AskAgain);
        }
        left_s == 0
    }

    /// Returns whether a vote must wait for another mailbox, which may be the only one to hold a vote
    /// that this phone has forgotten (R15).
    pub fn put_off_vote(&mut self, env: &mut Env) -> bool {
        if let Some(at_ms) = self.vote_ms {
            env.timers.arm(Timer::Due(self.journal), at_ms);
            self.want(env, Want::AllMailboxes);
        }
        self.vote_ms.is_some() || !self.has_fetched
    }

    /// Returns whether `step` waits. It does while `has_cause`, until the `until_ms` of its first call.
    pub fn put_off(&mut self, env: &mut Env, step: Step, has_cause: bool, until_ms: u64) -> bool {
        let before = self.put_off_ms[step as usize];
        let until_ms =
            before.or(Some(until_ms)).filter(|it| has_cause && env.now.monotonic_ms < *it);
        if until_ms != before {
            self.want(env, Want::PutOff(step, until_ms));
        }
        until_ms.inspect(|at_ms| env.timers.arm(Timer::Due(self.journal), *at_ms)).is_some()
    }

    /// The closings with which this phone takes over epoch `number` (R10). After a removal, a late
    /// closing may name what the removed device wrote afterwards. So none stands in for one of the
    /// commit's own while the facts of that may still come, unless peers have sent none for a day.
    pub fn closings_to_take_over(
        &mut self,
        env: &mut Env,
        journal: &Journal,
        number: u64,
    ) -> Result<Option<Vec<Statement>>> {
        let closings = journal.take_over(&mut env.rows, number)?;
        if closings.is_none()
            || number == 0
            || journal.epoch_at(&mut env.rows, number)?.removal < number
        {
            return Ok(closings);
        }
        let lacking = journal.lacking_of_commit(&mut env.rows, number)?;
        let mut causes = self.causes_for(&lacking);
        causes.retain(|it| !self.has_drained || *it == Cause::Metered);
        let is_up_to_peers = causes
            .iter()
            .all(|it| [Cause::Busy, Cause::Unreachable, Cause::OutOfTime].contains(it));
        let awaited = (Awaited::ClosedFacts, number);
        let may_come = !(causes.is_empty()
            || (is_up_to_peers && self.has_waited_in_vain(env, journal, awaited, &lacking)?));
        let waits = may_come || (!lacking.is_empty() && self.put_off_vote(env));
        Ok(closings.filter(|_| !waits))
    }
}
