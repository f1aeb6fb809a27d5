//! What guardians and devices must agree on to turn shares into data keys.

mod peppers;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

pub(in crate::node) use self::peppers::Latest;
use crate::crypto::threshold::{GroupSignature, Share};
use crate::crypto::{DataKey, SigningSecret};
use crate::ids::{decode, encode, encode_into};
use crate::journal::Journal;
use crate::limits::{PROOF_DEALS_MAX, WRAPPED_KEYS_MAX};
use crate::node::Env;
use crate::roster::Deal;
use crate::rows::missing;
use crate::statement::Handed;
use crate::{JournalId, Result, SeatKey};

/// A key that is derived from a signature of the group, which is therefore a secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(in crate::node) enum Label {
    /// The data key of this epoch.
    Data(u64),
    /// The key that wraps the data keys from before the deal of this epoch.
    Wrap(u64),
}

/// What a deal wraps: the data keys since the deal before it, and that deal's wrap key. One that
/// mends a false wrap has all the data keys.
#[derive(Serialize, Deserialize)]
pub(in crate::node) struct Wrapped {
    pub first_number: u64,
    pub keys: Vec<DataKey>,
    pub earlier: Option<DataKey>,
}

impl Label {
    pub fn namespace(self) -> &'static [u8] {
        match self {
            Self::Data(_) => b"kinfold 1 data key",
            Self::Wrap(_) => b"kinfold 1 wrap key",
        }
    }
}

/// The first key that the deal of epoch `dealt` wraps, if the one before it was that of `before`.
/// Only 0.6.0 let so many epochs pass between two that the keys do not all fit.
pub(in crate::node) fn first_wrapped(before: u64, dealt: u64) -> u64 {
    before.max(dealt.saturating_sub(WRAPPED_KEYS_MAX)) + 1
}

/// Encodes `secret`, and then its `peppers` if it has any.
pub(in crate::node) fn encode_peppered(
    secret: &(impl Serialize + ?Sized),
    peppers: Option<&impl Serialize>,
) -> Zeroizing<Vec<u8>> {
    let mut bytes = Zeroizing::new(encode(secret));
    peppers.inspect(|peppers| encode_into(&mut bytes, peppers));
    bytes
}

pub(in crate::node) fn decode_peppered<T: DeserializeOwned, P: DeserializeOwned>(
    bytes: &[u8],
) -> Option<(T, Option<P>)> {
    let (secret, rest) = postcard::take_from_bytes(bytes).ok()?;
    Some((secret, if rest.is_empty() { None } else { Some(decode(rest)?) }))
}

pub(in crate::node) fn derive_key(signature: &GroupSignature) -> DataKey {
    DataKey::derive("kinfold 1 key from group signature", signature.as_bytes())
}

/// What a guardian's share of the group secret is sealed under.
pub(in crate::node) fn share_context(journal: JournalId, group_key: &[u8]) -> Vec<u8> {
    encode(&("kinfold 1 share", journal, group_key))
}

/// What a guardian's key shares for one epoch are sealed under.
pub(in crate::node) fn key_shares_context(
    journal: JournalId,
    guardian: SeatKey,
    epoch: u64,
) -> Vec<u8> {
    encode(&("kinfold 1 key shares", journal, guardian, epoch))
}

/// What a guardian's handover is locked under.
pub(in crate::node) fn handover_context(journal: JournalId, guardian: SeatKey) -> Vec<u8> {
    encode(&("kinfold 1 handover", journal, guardian))
}

impl Env {
    /// What the group signs for `label`: the epoch's state hash, or the deal's prior.
    pub(in crate::node) fn key_message(
        &mut self,
        journal: &Journal,
        label: Label,
    ) -> Result<[u8; 32]> {
        Ok(match label {
            Label::Wrap(0) => journal.id.0,
            Label::Wrap(dealt) => journal.epoch_at(&mut self.rows, dealt - 1)?.state.0,
            Label::Data(epoch) => journal.epoch_at(&mut self.rows, epoch)?.state.0,
        })
    }

    /// Whether this guardian holds too few handovers of a deal that it has yet to take over, or too few
    /// of those that lead to keys which are in no wrap.
    pub(in crate::node) fn lacks_handovers(&mut self, journal: &Journal) -> Result<bool> {
        let (is_awaited, last) = (self.awaits_handovers(journal)?, journal.epoch.dealt);
        if !is_awaited && last <= WRAPPED_KEYS_MAX {
            return Ok(false);
        }
        let (mut before, mut is_needed) = (0, false);
        for (dealt, handed) in journal.handovers(&mut self.rows)? {
            is_needed |= first_wrapped(before, dealt) > before + 1 || (dealt == last && is_awaited);
            if is_needed && !handed.is_quorum {
                return Ok(true);
            }
            before = dealt;
        }
        Ok(false)
    }

    /// Whether this guardian has yet to take the last deal over, and may count on its handovers.
    fn awaits_handovers(&mut self, journal: &Journal) -> Result<bool> {
        let dealt = journal.epoch.dealt;
        Ok(self.vault.record(journal.id)?.guardian.taken_over < dealt
            && journal.beginning(&mut self.rows, dealt)?.promises_handovers())
    }

    /// The handovers for this guardian's proof to name. Once it has held a quorum of a deal's, its vault
    /// remembers that. It then names a quorum even while its data folder lacks them.
    pub(in crate::node) fn vouch_for_handovers(
        &mut self,
        journal: &Journal,
    ) -> Result<Vec<Handed>> {
        let mut named = Vec::new();
        for (dealt, mut handed) in journal.handovers(&mut self.rows)? {
            let is_noted = self.vault.record(journal.id)?.guardian.handed.contains(&dealt);
            let is_awaited = dealt == journal.epoch.dealt && self.awaits_handovers(journal)?;
            if handed.is_quorum && !is_noted {
                self.vault.guardian_mut(journal.id)?.vouch_for_handovers(dealt);
            }
            handed.is_quorum |= is_noted || is_awaited;
            named.push(handed);
        }
        named.truncate(PROOF_DEALS_MAX);
        Ok(named)
    }

    pub(in crate::node) fn deal_at(&mut self, journal: &Journal, dealt: u64) -> Result<Deal> {
        journal.beginning(&mut self.rows, dealt)?.deal().cloned().ok_or_else(missing)
    }

    /// This guardian's share of `deal`, unchecked, if it opens.
    pub(in crate::node) fn open_share(
        &self,
        journal: JournalId,
        deal: &Deal,
        (index, seat): (usize, SeatKey),
    ) -> Option<Share> {
        let given = self.vault.seal_keys(journal).iter().map(|given| &given.secret);
        let mut secrets = [self.vault.secret(seat).ok()?].into_iter().chain(given);
        secrets.find_map(|secret| open_with(secret, journal, deal, index))
    }
}

/// Share `index` of `deal`, unchecked, if it was sealed to `secret`.
pub(in crate::node) fn open_with(
    secret: &SigningSecret,
    journal: JournalId,
    deal: &Deal,
    index: usize,
) -> Option<Share> {
    let context = share_context(journal, deal.group.public_key());
    decode(&secret.open(&context, deal.shares.get(index)?)?)
}
