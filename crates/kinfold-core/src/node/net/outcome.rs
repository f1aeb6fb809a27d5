//! The one place that says what a wake came to.
//!
//! It knows nothing of frames or transfers. It is given plain [`Findings`] for each journal, which
//! rest only on what peers have said since the wake began.

use std::collections::BTreeMap;

use crate::{Cause, Contact, JournalId, Outcome, PeerKey, Shortfall};

/// What a wake has found out about one journal.
#[derive(Default)]
pub(super) struct Findings {
    /// Each peer that it has tried, or that came by itself.
    pub peers: Vec<(PeerKey, PeerState)>,
    /// Why facts that are known to exist are not here, and who has them. No other peer excuses this.
    pub lacks: Vec<(Option<PeerKey>, Cause)>,
    /// The peers that are named even if they are excused.
    pub mailboxes: Vec<PeerKey>,
}

/// Where a journal stands with one peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum PeerState {
    /// It answered a comparison in this wake, and since then each side has taken what it lacked.
    Level,
    /// The same, but it is not known to be current. That has lasted for so long that it is only reported.
    Waived(Cause),
    /// A dial, comparison or transfer is under way.
    Working,
    /// The same, but it has had its chance and shown no news. The wake goes on while it has time,
    /// and after that a level peer excuses it.
    Lagging,
    /// It is of no use for now, which a level peer excuses.
    Failed(Cause),
    /// The same, but the wake should go on dialling it if no peer excuses it.
    Redialling(Cause),
}

/// What a wake came to, and with which mailboxes.
pub(in crate::node) struct Judgement {
    pub outcome: Outcome,
    /// Those that it is not level with, and that hold nothing up.
    pub excused: Vec<Shortfall>,
    /// Those that it is level with, in each journal that they were tried for.
    pub level: Vec<Contact>,
}

impl PeerState {
    /// Whether one such peer lets a journal be caught up.
    pub fn is_enough(self) -> bool {
        matches!(self, Self::Level | Self::Waived(_))
    }
}

/// `is_idle` says whether the node has nothing left to send or to wait for on the links that it has.
pub(super) fn judge(
    journals: impl Iterator<Item = (JournalId, Findings)>,
    is_idle: bool,
    contact: impl Fn(PeerKey) -> Contact,
) -> Judgement {
    let (mut shortfalls, mut excused) = (Reasons::default(), Reasons::default());
    let (mut is_over, mut level) = (is_idle, BTreeMap::new());
    for (id, Findings { peers, mut lacks, mailboxes }) in journals {
        let is_level = peers.iter().any(|(_, state)| state.is_enough());
        if peers.is_empty() && lacks.is_empty() {
            lacks.push((None, Cause::Unreachable));
        }
        for (peer, state) in peers {
            if mailboxes.contains(&peer) {
                *level.entry(peer).or_insert(true) &= state == PeerState::Level;
            }
            let is_needed = !is_level || lacks.iter().any(|(holder, _)| *holder == Some(peer));
            let (cause, goes_on) = match state {
                PeerState::Level => continue,
                PeerState::Working | PeerState::Lagging => (Cause::OutOfTime, true),
                PeerState::Redialling(cause) => (cause, is_needed),
                PeerState::Failed(cause) | PeerState::Waived(cause) => (cause, false),
            };
            is_over &= !goes_on;
            if !is_level || state == PeerState::Working {
                shortfalls.add(cause, Some(peer), id);
            } else if mailboxes.contains(&peer) {
                excused.add(cause, Some(peer), id);
            }
        }
        for (peer, cause) in lacks {
            level.extend(peer.map(|peer| (peer, false)));
            shortfalls.add(cause, peer, id);
        }
    }
    let level = level.into_iter().filter(|(_, is_level)| *is_level);
    Judgement {
        outcome: Outcome { is_over, shortfalls: shortfalls.list(&contact) },
        excused: excused.list(&contact),
        level: level.map(|(peer, _)| contact(peer)).collect(),
    }
}

/// The journals that each cause holds up with each peer.
#[derive(Default)]
struct Reasons(BTreeMap<(Cause, Option<PeerKey>), Vec<JournalId>>);

impl Reasons {
    fn add(&mut self, cause: Cause, peer: Option<PeerKey>, id: JournalId) {
        let journals = self.0.entry((cause, peer)).or_default();
        journals.extend((journals.last() != Some(&id)).then_some(id));
    }

    fn list(self, contact: impl Fn(PeerKey) -> Contact) -> Vec<Shortfall> {
        let shortfall = |((cause, peer), journals): ((_, Option<_>), _)| Shortfall {
            cause,
            peer: peer.map(&contact),
            journals,
        };
        self.0.into_iter().map(shortfall).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::PeerState::{Failed, Lagging, Level, Redialling, Working};
    use super::*;
    use crate::Cause::{Busy, Full, Metered, OutOfTime, Unreachable};

    /// Whether an idle wake is over, and its causes, if the first peer has facts that `lacks`.
    fn judged(states: &[PeerState], lacks: Option<Cause>) -> (bool, Vec<Cause>) {
        let peers = (0..).zip(states).map(|(index, it)| (PeerKey([index; 32]), *it)).collect();
        let lacks = Vec::from_iter(lacks.map(|cause| (Some(PeerKey([0; 32])), cause)));
        let journals = [(JournalId::default(), Findings { peers, lacks, mailboxes: Vec::new() })];
        let Judgement { outcome, .. } =
            judge(journals.into_iter(), true, |key| Contact { key, address: None });
        (outcome.is_over, outcome.shortfalls.iter().map(|it| it.cause).collect())
    }

    #[test]
    fn a_level_peer_excuses_one_that_failed_but_not_one_that_is_still_at_work() {
        assert_eq!(judged(&[Failed(Full), Level], None), (true, vec![]));
        assert_eq!(judged(&[Redialling(Unreachable), Level], None), (true, vec![]));
        assert_eq!(judged(&[Working, Level], None), (false, vec![OutOfTime]));
    }

    #[test]
    fn one_that_lags_keeps_the_wake_going_but_fails_it_only_with_no_level_peer() {
        assert_eq!(judged(&[Lagging, Level], None), (false, vec![]));
        assert_eq!(judged(&[Lagging, Lagging], None), (false, vec![OutOfTime, OutOfTime]));
    }

    #[test]
    fn with_no_level_peer_each_failure_is_named() {
        assert_eq!(judged(&[], None), (true, vec![Unreachable]));
        assert_eq!(judged(&[Failed(Busy), Failed(Full)], None), (true, vec![Full, Busy]));
        assert_eq!(judged(&[Redialling(Busy), Failed(Full)], None), (false, vec![Full, Busy]));
    }

    #[test]
    fn nothing_excuses_facts_that_are_known_to_be_lacking() {
        assert_eq!(judged(&[Level, Level], Some(Metered)), (true, vec![Metered]));
        let cut = [Redialling(Unreachable), Level];
        assert_eq!(judged(&cut, Some(Unreachable)), (false, vec![Unreachable]));
    }
}
