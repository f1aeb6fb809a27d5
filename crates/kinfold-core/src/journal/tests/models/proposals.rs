//! Room for a small proposal (R16), on a production replica.
//!
//! A thief offers all the deals that its seat may, of any sizes, and a rotation in its last place. They
//! come in any order with the owner's removal of that seat, and the replica refuses none for its order.

use super::super::People;
use super::{Broken, Model, require, search};
use crate::chain::{Beginning, Commit};
use crate::crypto::{Rng, threshold};
use crate::journal::Verdict;
use crate::limits::{DEVICE_PROPOSALS_MAX, Limits, STATEMENT_BYTES_MAX};
use crate::proposal::{Change, Motion, Proposal};
use crate::roster::{Deal, Genesis};
use crate::statement::{Body, Statement};
use crate::sync::Quota;

const CHAIN_BYTES_MAX: usize = 256 << 10;
/// None is above a quarter of the room, as with the default limits.
const SIZES: [usize; 4] = [0, CHAIN_BYTES_MAX / 8, CHAIN_BYTES_MAX / 5, CHAIN_BYTES_MAX / 4 - 8192];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    /// The thief's deal, which wraps this many bytes.
    Deal(usize),
    Rotation,
    Removal,
}

struct Proposals {
    people: People,
    signature: threshold::GroupSignature,
}

impl Proposals {
    fn proposal(&self, step: Step, nonce: u64, prior: crate::Hash) -> (Proposal, Statement) {
        let Genesis { devices, circle, deal, .. } = self.people.genesis.clone();
        let (proposer, change) = match step {
            Step::Deal(bytes) => {
                let deal = Deal { wrapped: vec![0; bytes], ..deal };
                (devices[0].key, Change::Deal { circle, deal, heads: Vec::new() })
            }
            Step::Rotation => (devices[0].key, Change::Rotate),
            Step::Removal => (devices[1].key, Change::RemoveDevice(devices[0].key)),
        };
        let proposal = Proposal { prior, motion: Motion::Change { proposer, nonce, change } };
        let body = Body::Proposal(Box::new(proposal.clone()));
        (proposal, Statement::new(proposer, 0, nonce, body))
    }
}

impl Model for Proposals {
    type State = Vec<Step>;
    type Key = Vec<Step>;

    fn key(&self, steps: &Vec<Step>) -> Vec<Step> {
        steps.clone()
    }

    fn visit(&mut self, steps: &Vec<Step>) -> Result<Vec<Vec<Step>>, Broken> {
        let limits = Limits { chain_bytes_max: CHAIN_BYTES_MAX as u64, ..Limits::phone() };
        let (quota, mut replica) = (|| Quota::of_phone(&limits, 0), self.people.replica());
        let mut removal = None;
        for (nonce, &step) in (1..).zip(steps) {
            let (proposal, said) = self.proposal(step, nonce, replica.journal.epoch.state);
            if quota().has_room_for_statement(&replica.journal, &mut replica.rows, &said).unwrap() {
                require(replica.hear(&said) == Verdict::Stored, "each proposal has a place")?;
                replica.journal.tally(&mut replica.rows);
                removal = removal.or((step == Step::Removal).then_some(proposal));
            }
        }
        let (journal, rows) = (&mut replica.journal, &mut replica.rows);
        require(removal.is_some() == steps.contains(&Step::Removal), "the removal is stored")?;
        require(quota().has_room_for_commit(journal, rows), "a commit has room")?;
        let mut next = Vec::new();
        if steps.iter().filter(|it| matches!(it, Step::Deal(_))).count() < DEVICE_PROPOSALS_MAX {
            next.extend(SIZES.map(Step::Deal));
        }
        next.extend((!steps.contains(&Step::Rotation)).then_some(Step::Rotation));
        if let Some(proposal) = removal {
            let terms = quota().for_proposal(&proposal, &journal.poll(rows).unwrap());
            require(terms.may_approve_unasked(journal, rows), "the removal may be approved")?;
            let epoch = journal.epoch.follow(&proposal).unwrap();
            let signature = self.signature.clone();
            let commit = Beginning::Commit(Commit { proposal, signature, closings: Vec::new() });
            journal.begin(rows, &commit, epoch).unwrap();
            let is_freed = journal.size(rows).chain_bytes < SIZES[1] as u64;
            require(is_freed, "what did not count goes with the commit")?;
        } else {
            next.push(Step::Removal);
        }
        Ok(next.into_iter().map(|step| [steps, &[step][..]].concat()).collect())
    }
}

#[test]
fn no_deals_of_a_thief_leave_its_removal_without_room() {
    assert!(STATEMENT_BYTES_MAX as u64 <= Limits::phone().chain_bytes_max / 4);
    let signature = threshold::deal(&mut Rng::new([2; 32]), 5, 3).1.sign(b"", b"");
    assert_eq!(search(Proposals { people: People::new(1), signature }), Ok(()));
}
