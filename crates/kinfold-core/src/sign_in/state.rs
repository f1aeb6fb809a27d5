//! How far a server has verified an identity's chain.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use data_encoding::BASE64URL_NOPAD;
use serde::{Deserialize, Serialize};

use crate::chain::Beginning;
use crate::ids::{decode, encode};
use crate::limits::TRAIL_EPOCHS_MAX;
use crate::roster::Epoch;
use crate::{Error, Hash, IdentityId, JournalId, PeerKey, Result};

/// The start of the text form, with its version.
const PREFIX: &str = "kinfold-keys-2.";
/// That of 0.8.0, which names mailboxes in place of a [`Trail`].
const PREFIX_1: &str = "kinfold-keys-1.";

/// The last epoch that a look-up verified. Store its text form where nobody else can change it.
/// It shows the guardians' phone keys, so do not serve it.
#[derive(Clone, Debug)]
pub struct KeyState {
    pub(super) last: Box<Verified>,
    pub(super) trail: Trail,
}

/// The start of the [`mark`] of each epoch of one chain, by its number.
pub(super) type Trail = BTreeMap<u64, u64>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Verified {
    pub journal: JournalId,
    /// The [`mark`] of what began `epoch`.
    pub mark: Hash,
    pub epoch: Epoch,
}

impl Verified {
    /// Checks what follows `before`, or with none the genesis.
    pub fn follow(
        before: Option<&Self>,
        (journal, identity): (JournalId, IdentityId),
        beginning: &Beginning,
    ) -> Option<Self> {
        let epoch = match (before, beginning) {
            (None, Beginning::Genesis(it)) if JournalId::of(it.founding_key) == journal => {
                it.begin()
            }
            (Some(before), Beginning::Commit(commit)) => commit.verify(journal, &before.epoch),
            _ => return None,
        };
        let epoch = epoch.ok().filter(|epoch| epoch.identity == identity)?;
        Some(Self { journal, mark: mark(beginning), epoch })
    }
}

/// A hash that covers the whole chain up to `beginning`, since a proposal names its prior state.
pub(super) fn mark(beginning: &Beginning) -> Hash {
    match beginning {
        Beginning::Genesis(genesis) => Hash(genesis.identity().0),
        Beginning::Commit(commit) => commit.proposal.id().hash,
    }
}

fn checksum(bytes: &[u8]) -> [u8; 8] {
    Hash::of("kinfold 1 key state", &serde_bytes::Bytes::new(bytes)).short().to_le_bytes()
}

impl fmt::Display for KeyState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let numbers = (0..=self.last.epoch.number).rev().take(TRAIL_EPOCHS_MAX);
        let marks = numbers.map_while(|number| Some(self.trail.get(&number)?.to_le_bytes()));
        let mut bytes = encode(&(&self.last, Vec::from_iter(marks)));
        bytes.extend(checksum(&bytes));
        write!(f, "{PREFIX}{}", BASE64URL_NOPAD.encode(&bytes))
    }
}

impl FromStr for KeyState {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let invalid = |why| Error::Invalid(format!("this is not the state of a look-up: {why}"));
        let old = text.trim().strip_prefix(PREFIX_1);
        let body = text.trim().strip_prefix(PREFIX).or(old);
        let body = body.ok_or_else(|| invalid(format!("it should begin with \"{PREFIX}\"")))?;
        let read = |bytes: Vec<u8>| {
            let (bytes, sum) = bytes.split_last_chunk()?;
            (checksum(bytes) == *sum).then_some(())?;
            match old {
                Some(_) => decode::<(_, Vec<PeerKey>)>(bytes).map(|(last, _)| (last, Vec::new())),
                None => decode::<(Box<Verified>, Vec<[u8; 8]>)>(bytes),
            }
        };
        let state = BASE64URL_NOPAD.decode(body.as_bytes()).ok().and_then(read);
        let (last, marks) =
            state.ok_or_else(|| invalid("it is damaged or was cut short".into()))?;
        let trail = (0..=last.epoch.number).rev().zip(marks.into_iter().map(u64::from_le_bytes));
        Ok(Self { trail: trail.collect(), last })
    }
}
