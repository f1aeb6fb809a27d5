//! The end of a journal (R18), on production replicas with real commits.
//!
//! One replica applies every order of up to five commits that its rules admit. Another is away, with
//! a fact and a receipt. After each commit they meet, in either order, as a refilled relay would.

use super::super::{People, Replica};
use super::{Broken, Model, require, search};
use crate::crypto::SigningSecret;
use crate::journal::Verdict;
use crate::proposal::{Change, Motion, Proposal};

const COMMITS_MAX: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    Delete,
    Cancel,
    Remove,
    Recover,
    Rotate,
    /// A release that names the deletion, as if it were a compaction.
    Release,
    End,
}

struct Endings(People);

impl Endings {
    fn proposal(&self, Replica { journal, .. }: &Replica, step: Step) -> Option<Proposal> {
        let (epoch, devices) = (&journal.epoch, &journal.epoch.devices);
        let proposer = devices.first().map_or(self.0.genesis.devices[0].key, |it| it.seat.key);
        let change = |change| Motion::Change { proposer, nonce: 0, change };
        let motion = match step {
            Step::Delete => change(Change::Delete),
            Step::Cancel => change(Change::CancelCompactions),
            Step::Remove => change(Change::RemoveDevice(devices.last()?.seat.key)),
            Step::Recover => {
                let secret = SigningSecret::from_bytes([epoch.number as u8; 32]);
                Motion::Recover(self.0.request(epoch, &secret))
            }
            Step::Rotate => change(Change::Rotate),
            Step::Release => change(Change::ReleaseAll(vec![journal.deletion()?.epoch])),
            Step::End => change(Change::End),
        };
        Some(Proposal { prior: epoch.state, motion })
    }

    /// A replica with a fact and a receipt, which then applies `steps`.
    fn play(&self, steps: &[Step]) -> Option<Replica> {
        let mut replica = self.0.replica();
        self.fill(&mut replica);
        for step in steps {
            let (proposal, epoch) =
                (self.proposal(&replica, *step)?, replica.journal.epoch.clone());
            let closings =
                Vec::from_iter((0..3).map(|by| self.0.closing(by, &epoch, &proposal, &[])));
            let shares = closings.iter().filter_map(|it| it.closing()).map(|it| it.share.clone());
            let (shares, message) =
                (Vec::from_iter(shares.enumerate()), epoch.commit_message(proposal.id()));
            let signature =
                epoch.group?.combine(crate::chain::COMMIT_NAMESPACE, &message, &shares)?;
            let commit = crate::chain::Beginning::Commit(crate::chain::Commit {
                proposal,
                signature,
                closings,
            });
            replica
                .journal
                .offer_beginning(&mut replica.rows, epoch.number + 1, &commit, || 1)
                .ok()?;
        }
        Some(replica)
    }

    fn fill(&self, replica: &mut Replica) {
        let (run, head) = self.0.run(0, None, &[], &[1]);
        replica.run(&run);
        replica.statement(&self.0.receipt(0, 0, 1, &[head]));
    }
}

impl Model for Endings {
    type State = Vec<Step>;
    type Key = Vec<Step>;

    fn key(&self, steps: &Vec<Step>) -> Vec<Step> {
        steps.clone()
    }

    fn visit(&mut self, steps: &Vec<Step>) -> Result<Vec<Vec<Step>>, Broken> {
        use Step::*;
        let mut replica = self.play(steps).ok_or("what was admitted commits")?;
        let (mut away, has_ended) =
            (self.play(&[]).ok_or("it starts")?, steps.last() == Some(&End));
        for number in 1..replica.journal.root.chain {
            let commit =
                replica.journal.beginning(&mut replica.rows, number).map_err(|_| "commits stay")?;
            let verdict = away.journal.offer_beginning(&mut away.rows, number, &commit, || 1);
            require(verdict == Ok(Verdict::Stored), "the commits prove it to one that was away")?;
        }
        self.fill(&mut replica);
        require(replica.digests() == away.digests(), "both hold the same, whichever came first")?;
        for Replica { journal, rows, .. } in [&mut replica, &mut away] {
            let is_empty = journal.size(rows).fact_bytes == 0 && journal.root.recent.is_empty();
            require(is_empty == has_ended, "the data goes with the end, and only then")?;
        }

        let stands = steps.iter().rfind(|step| **step != Rotate) == Some(&Delete);
        let mut next = Vec::new();
        for step in [Delete, Cancel, Remove, Recover, Rotate, Release, End] {
            let proposal = self.proposal(&replica, step);
            let admit =
                |it| replica.journal.admit(&mut replica.rows, &it).is_ok_and(|it| it.is_ok());
            let is_admitted = proposal.is_some_and(admit);
            require(!(has_ended && is_admitted), "nothing follows the end")?;
            require(step != End || is_admitted == stands, "only a deletion that stands can end")?;
            require(step != Release || !is_admitted, "no release ends it")?;
            next.extend(
                (is_admitted && steps.len() < COMMITS_MAX).then(|| [steps, &[step][..]].concat()),
            );
        }
        require(replica.journal.end().is_some() == stands, "every replica derives the end")?;
        Ok(next)
    }
}

#[test]
fn only_a_deletion_that_stands_ends_a_journal_and_nothing_brings_it_back() {
    assert_eq!(search(Endings(People::new(1))), Ok(()));
}
