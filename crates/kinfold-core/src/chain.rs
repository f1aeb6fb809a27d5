//! The commit chain: a genesis, then one threshold-signed commit for each prior state.

use serde::{Deserialize, Serialize};

use crate::cards::{CardKey, SeatCardKey};
use crate::crypto::threshold::GroupSignature;
use crate::proposal::{Change, Proposal, ProposalId};
use crate::roster::{Deal, Epoch, Genesis, Seat};
use crate::statement::{Body, Statement};
use crate::{Card, Error, FormerIdentity, Hash, IdentityId, JournalId, Result, SeatKey};

/// The namespace in which guardians sign commits.
pub(crate) const COMMIT_NAMESPACE: &[u8] = b"kinfold 1 commit";
/// Earlier versions are still read. Version 1 has only clear cards, and 2 may have keys that open none.
/// Version 4 adds closings that promise a handover, so a chain without one is still written as 3.
const CHAIN_VERSION: u32 = 4;

/// An identity's whole commit chain, which anyone can check offline.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Chain {
    version: u32,
    genesis: Genesis,
    commits: Vec<Commit>,
    /// They open the cards of the last roster, and no others.
    #[serde(default)]
    card_keys: Vec<(SeatKey, SeatCardKey)>,
    /// The identity that the genesis succeeds. Earlier releases cannot check a chain that has one.
    #[serde(default)]
    former: Option<FormerIdentity>,
}

/// Where a chain ends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainSummary {
    /// The number of commits.
    pub epoch: u64,
    /// The last state hash.
    pub state: Hash,
    /// The devices.
    pub devices: Vec<Card>,
    /// The guardians.
    pub guardians: Vec<Card>,
    /// The size of a quorum.
    pub threshold: usize,
    /// Each commit's threshold signature, for other BLS libraries to check.
    pub signatures: Vec<CommitSignature>,
    /// The identity that this one claims to succeed. Nothing proves that.
    pub former: Option<FormerIdentity>,
}

/// The parts of one commit's BLS signature, in hex.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitSignature {
    /// The group's key, a compressed G2 point.
    pub public_key: String,
    /// The namespace.
    pub namespace: String,
    /// The identity, the prior state hash and the proposal's hash.
    pub message: String,
    /// The signature, a compressed G1 point.
    pub signature: String,
}

/// What began an epoch.
#[derive(Clone, Debug)]
pub(crate) enum Beginning {
    Genesis(Genesis),
    Commit(Commit),
}

/// How that is encoded. A successor has a variant of its own, so other geneses keep their bytes.
#[derive(Serialize, Deserialize)]
enum Encoded<G, C> {
    Genesis(G),
    Commit(C),
    Successor(G, FormerIdentity),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Commit {
    pub proposal: Proposal,
    pub signature: GroupSignature,
    /// A quorum of closings, without which a dealer that kept the secret could forge a commit.
    pub closings: Vec<Statement>,
}

impl Chain {
    /// Follows the chain from `identity` to its current devices.
    pub fn verify(&self, identity: IdentityId) -> Result<ChainSummary> {
        if !(1..=CHAIN_VERSION).contains(&self.version) {
            return Err(Error::Invalid(format!("chain format {} is unknown", self.version)));
        }
        let genesis = Genesis { former: self.former, ..self.genesis.clone() };
        let mut epoch = genesis.begin().map_err(Error::Invalid)?;
        if epoch.identity != identity {
            return Err(Error::Invalid(format!("this is the chain of {}", epoch.identity)));
        }
        let journal = JournalId::of(self.genesis.founding_key);
        let mut signatures = Vec::new();
        for (number, commit) in (1..).zip(&self.commits) {
            signatures.push(CommitSignature {
                public_key: epoch.group.iter().map(|g| hex::encode(g.public_key())).collect(),
                namespace: hex::encode(COMMIT_NAMESPACE),
                message: hex::encode(epoch.commit_message(commit.proposal.id())),
                signature: hex::encode(commit.signature.as_bytes()),
            });
            let next = commit.verify(journal, &epoch);
            epoch = next.map_err(|why| Error::Invalid(format!("commit {number}: {why}")))?;
        }
        if self.version >= 3 && !self.card_keys.iter().all(|key| opens_card(&epoch, key)) {
            return Err(Error::Invalid("one of its card_keys opens no card of the roster".into()));
        }
        let card = |seat: &Seat| {
            seat.card
                .read(self.card_keys.iter().find(|(of, _)| *of == seat.key).map(|(_, key)| key))
        };
        Ok(ChainSummary {
            epoch: epoch.number,
            state: epoch.state,
            threshold: epoch.quorum(),
            devices: epoch.devices.iter().map(|device| card(&device.seat)).collect(),
            guardians: epoch.circle.guardians.iter().map(card).collect(),
            signatures,
            former: self.former,
        })
    }

    /// The id and the short code of each question that has led to a commit, latest first.
    pub fn answered(&self) -> impl Iterator<Item = (Hash, String)> {
        let ids = self.commits.iter().rev().filter_map(|commit| commit.proposal.question());
        ids.map(|id| (id, crate::text::short_code(&id)))
    }

    /// The threshold that the identity was founded with.
    pub fn first_threshold(&self) -> u8 {
        self.genesis.circle.threshold
    }

    /// The number of commits, which it has not verified.
    pub fn commit_count(&self) -> usize {
        self.commits.len()
    }

    pub(crate) fn new(
        genesis: Genesis,
        commits: Vec<Commit>,
        last: &Epoch,
        key: Option<&CardKey>,
    ) -> Self {
        let card_keys =
            last.seats().filter_map(|(_, seat)| Some((seat.key, key?.for_seat(seat.key))));
        let card_keys = card_keys.filter(|key| opens_card(last, key)).collect();
        let has_promise = commits.iter().flat_map(|it| &it.closings).any(promises_handover);
        let version = if has_promise { CHAIN_VERSION } else { 3 };
        Self { version, former: genesis.former, genesis, commits, card_keys }
    }
}

fn promises_handover(closing: &Statement) -> bool {
    matches!(closing.body, Body::ClosingWithHandover(_))
}

fn opens_card(epoch: &Epoch, (seat, key): &(SeatKey, SeatCardKey)) -> bool {
    epoch.seat(*seat).is_some_and(|(_, seat)| seat.card.open(Some(key)).is_some())
}

impl Serialize for Beginning {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let encoded = match self {
            Self::Genesis(it @ Genesis { former: Some(former), .. }) => {
                Encoded::Successor(it, *former)
            }
            Self::Genesis(genesis) => Encoded::Genesis(genesis),
            Self::Commit(commit) => Encoded::Commit(commit),
        };
        encoded.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Beginning {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(match Encoded::deserialize(deserializer)? {
            Encoded::Genesis(genesis) => Self::Genesis(genesis),
            Encoded::Successor(it, former) => Self::Genesis(Genesis { former: Some(former), ..it }),
            Encoded::Commit(commit) => Self::Commit(commit),
        })
    }
}

impl Beginning {
    pub fn proposal(&self) -> Option<&Proposal> {
        match self {
            Self::Genesis(_) => None,
            Self::Commit(commit) => Some(&commit.proposal),
        }
    }

    /// Whether it shows that a quorum has signed handovers. A commit of an earlier release does not.
    pub fn promises_handovers(&self) -> bool {
        matches!(self, Self::Commit(commit) if commit.closings.iter().all(promises_handover))
    }

    pub fn deal(&self) -> Option<&Deal> {
        match self {
            Self::Genesis(genesis) => Some(&genesis.deal),
            Self::Commit(commit) => match commit.proposal.change()? {
                Change::Deal { deal, .. } => Some(deal),
                _ => None,
            },
        }
    }
}

impl Commit {
    /// Checks this commit on `epoch`, and returns the epoch that it begins.
    pub fn verify(&self, journal: JournalId, epoch: &Epoch) -> Result<Epoch, String> {
        let next = epoch.follow(&self.proposal)?;
        let id = self.proposal.id();
        if !epoch.is_closed_by(journal, id, &self.closings) {
            return Err("it lacks a quorum of closings".into());
        }
        let group = epoch.group.as_ref().ok_or("there is no genesis")?;
        if !group.verify(COMMIT_NAMESPACE, &epoch.commit_message(id), &self.signature) {
            return Err("its threshold signature is bad".into());
        }
        Ok(next)
    }
}

impl Epoch {
    pub fn commit_message(&self, proposal: ProposalId) -> Vec<u8> {
        [self.identity.0, self.state.0, proposal.hash.0].concat()
    }

    /// Whether `closings` are those of a quorum of this epoch's guardians, all for `proposal`.
    pub fn is_closed_by(
        &self,
        journal: JournalId,
        proposal: ProposalId,
        closings: &[Statement],
    ) -> bool {
        closings.len() >= self.quorum()
            && closings.iter().enumerate().all(|(index, statement)| {
                statement.closing().is_some_and(|closing| closing.proposal == proposal)
                    && closings[..index].iter().all(|earlier| earlier.author != statement.author)
                    && self.has_guardians_word(journal, statement)
            })
    }

    /// Whether one of this epoch's guardians has signed `statement` in it.
    pub fn has_guardians_word(&self, journal: JournalId, statement: &Statement) -> bool {
        statement.epoch == self.number
            && self.circle.guardian(statement.author).is_some()
            && statement.signature.verify(&statement.author.0, &statement.digest(journal))
    }
}
