//! Facts, as replicas store and send them: in runs that share one signature (R1).

use serde::{Deserialize, Deserializer, Serialize, de};

use crate::crypto::Signature;
use crate::journal::Away;
use crate::limits::{RUN_BYTES_FULL, RUN_FACTS_FULL, RUN_FACTS_MAX};
use crate::statement::Statement;
use crate::{FactId, Hash, Head, JournalId, LogId};

/// What a fact costs against a quota besides its body.
pub(crate) const FACT_OVERHEAD_BYTES: u64 = 64;

/// Consecutive facts of one log. The signature is on the last, and vouches for the chain below.
///
/// Only the first fact can name other logs, so runs never depend on each other in a circle.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Run {
    pub log: LogId,
    /// The position of the first fact.
    pub first: u64,
    /// The fact before the first, or all zeros.
    pub previous: FactId,
    /// The heads of other logs that the first fact names.
    pub parents: Vec<Head>,
    /// Set if the first fact is a base.
    pub base: Option<Base>,
    #[serde(deserialize_with = "read_bodies")]
    pub bodies: Vec<FactBody>,
    pub signature: Signature,
}

/// Two bytes can stand for a body, so a list that no run has is refused before it has taken their room.
fn read_bodies<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<FactBody>, D::Error> {
    struct Bodies;

    impl<'de> de::Visitor<'de> for Bodies {
        type Value = Vec<FactBody>;

        fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
            write!(formatter, "at most {RUN_FACTS_MAX} bodies")
        }

        fn visit_seq<A: de::SeqAccess<'de>>(self, mut list: A) -> Result<Self::Value, A::Error> {
            let mut bodies = Vec::with_capacity(list.size_hint().unwrap_or(0).min(RUN_FACTS_MAX));
            while let Some(body) = list.next_element()? {
                if bodies.len() == RUN_FACTS_MAX {
                    return Err(de::Error::invalid_length(RUN_FACTS_MAX + 1, &self));
                }
                bodies.push(body);
            }
            Ok(bodies)
        }
    }

    deserializer.deserialize_seq(Bodies)
}

/// Names a commit, by the epoch that it began, and a quorum of its closings (R11).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Base {
    pub epoch: u64,
    pub closings: Vec<Statement>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum FactBody {
    /// Ciphertext that only the owner's devices can open.
    Held(#[serde(with = "serde_bytes")] Vec<u8>),
    /// The hash of a body that a compaction let go.
    Dropped(Hash),
    /// Only in a relay's rows, and never in a frame.
    Away(Away),
}

/// The start of a body, in the clear. The ciphertext follows.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Envelope {
    /// 0 is the founder's own key, and `e + 1` is that of epoch `e`.
    pub key_number: u64,
    /// Whether the plaintext is a piece of a value rather than a put or a delete.
    pub chunk: bool,
}

impl Envelope {
    pub fn split(body: &[u8]) -> Option<(Self, &[u8])> {
        postcard::take_from_bytes(body).ok()
    }
}

impl FactBody {
    pub fn hash(&self) -> Hash {
        match self {
            Self::Held(bytes) => Hash(blake3::hash(bytes).into()),
            Self::Dropped(hash) | Self::Away(Away { hash, .. }) => *hash,
        }
    }

    pub fn bytes(&self) -> &[u8] {
        match self {
            Self::Held(bytes) => bytes,
            Self::Dropped(_) | Self::Away(_) => &[],
        }
    }

    /// Its length, wherever it lies.
    pub fn weight_bytes(&self) -> usize {
        self.away().map_or(self.bytes().len(), |away| away.bytes as usize)
    }

    pub fn away(&self) -> Option<&Away> {
        if let Self::Away(away) = self { Some(away) } else { None }
    }
}

impl Run {
    pub fn last(&self) -> u64 {
        self.first + self.bodies.len() as u64 - 1
    }

    pub fn is_well_formed(&self) -> bool {
        (1..=RUN_FACTS_MAX).contains(&self.bodies.len())
            && (1..u64::MAX / 2).contains(&self.first)
            && (self.first == 1) == (self.previous == FactId::default())
    }

    /// Whether none of its bodies lies in an object.
    pub fn is_whole(&self) -> bool {
        self.bodies.iter().all(|body| body.away().is_none())
    }

    /// Whether it has the bodies of chunks that could lie in a bucket.
    pub(crate) fn has_chunks_to_haul(&self) -> bool {
        self.log.lane == crate::Lane::Bulk && self.bodies.iter().any(FactBody::may_leave)
    }

    /// What the run costs against a quota.
    pub fn weight_bytes(&self) -> u64 {
        let closings = self.base.iter().flat_map(|base| &base.closings);
        let heads: usize = closings.filter_map(Statement::closing).map(|c| c.heads.len()).sum();
        let bodies: usize = self.bodies.iter().map(FactBody::weight_bytes).sum();
        bodies as u64
            + (self.bodies.len() + self.parents.len() + heads) as u64 * FACT_OVERHEAD_BYTES
    }

    /// Whether a run of this weight and length can take `facts` more.
    pub fn has_room(&self, weight_bytes: u64, facts: usize) -> bool {
        weight_bytes < RUN_BYTES_FULL as u64 && self.bodies.len() + facts <= RUN_FACTS_FULL
    }

    /// The hash of each fact.
    pub fn ids(&self, journal: JournalId) -> Vec<FactId> {
        let mut ids = Vec::with_capacity(self.bodies.len());
        while ids.len() < self.bodies.len() {
            ids.push(self.next_id(journal, &ids));
        }
        ids
    }

    /// The hash of the fact after those of `ids`.
    pub fn next_id(&self, journal: JournalId, ids: &[FactId]) -> FactId {
        let previous = match ids.last() {
            Some(previous) => previous.0,
            None if self.first > 1 => self.previous.0,
            None => Hash::of("kinfold 1 log", &(journal, self.log)).0,
        };
        let parents = (ids.is_empty() && self.names_others())
            .then(|| Hash::of("kinfold 1 parents", &(&self.parents, &self.base)).0);
        let parts = [previous, self.bodies[ids.len()].hash().0, parents.unwrap_or_default()];
        let parts = &parts[..2 + usize::from(parents.is_some())];
        FactId(blake3::keyed_hash(b"kinfold 1 fact..................", parts.as_flattened()).into())
    }

    pub fn names_others(&self) -> bool {
        !self.parents.is_empty() || self.base.is_some()
    }

    /// Leaves out the first `count` facts, of which the last has the hash `previous`.
    pub fn skip(&mut self, count: usize, previous: FactId) {
        self.bodies.drain(..count);
        self.first += count as u64;
        (self.previous, self.parents, self.base) = (previous, Vec::new(), None);
    }
}

impl Head {
    /// What the author signs.
    pub(crate) fn digest(&self, journal: JournalId) -> Hash {
        Hash::of("kinfold 1 head", &(journal, self))
    }
}
