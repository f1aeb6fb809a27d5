//! On what terms a peer's facts are taken, and which may use the reserve (R16).

use std::collections::BTreeSet;

use crate::fact::Run;
use crate::journal::{Admission, Journal};
use crate::node::Node;
use crate::statement::Body;
use crate::{Head, LinkId};

impl Node {
    pub(crate) fn admission(&self, journal: &Journal, link: LinkId) -> Admission {
        // A phone that is catching up has to take back all that it held, whatever came in since.
        let behind = self.keeper.records().get(&journal.id).is_some_and(|record| record.behind);
        // Not a friend, which could pour in a thief's forks. A guardian holds all that it names.
        let from_source = self.net.links.get(&link).is_some_and(|link| {
            let mut guardians = journal.epoch.circle.guardians.iter().chain(&journal.epoch.leavers);
            guardians.any(|seat| seat.phone() == link.peer) || self.is_own_relay(link.peer)
                // A thief can write an invitation to a holder, and name a relay of its own there.
                || (self.own_journal() == Some(journal.id) && self.is_relay_of(journal.id, link.peer))
        });
        Admission { from_source, owed: behind, ..self.fact_terms(journal) }
    }

    /// Whether a quorum's receipts wait for `run`. It may then use the reserve, or pending facts that
    /// came first would keep an acknowledged one out.
    pub(super) fn is_vouched_for(&self, journal: &Journal, run: &Run) -> bool {
        let parked = self.net.topics.get(&journal.id).into_iter().flat_map(|topic| &topic.parked);
        let parked = parked.map(|(receipt, _)| receipt);
        let names = |head: &Head| head.log == run.log && head.seq >= run.first;
        let vouching = parked.filter(|receipt| matches!(&receipt.body, Body::Receipt { heads, .. } if heads.iter().any(names)));
        vouching.map(|receipt| receipt.author).collect::<BTreeSet<_>>().len()
            >= journal.epoch.quorum().max(1)
    }
}
