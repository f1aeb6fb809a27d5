//! The keys that a guardian's share of a deal is sealed to.
//!
//! A seat's own key never changes, so an old copy of the vault could open all that is sealed to it.
//! A guardian therefore makes a new seal key for each challenge that it answers, and the device
//! seals its next deal to that. A copy from before the answer lacks it.

use serde::{Deserialize, Serialize};

use super::record::Intent;
use crate::crypto::{SealKey, SigningSecret};
use crate::eligibility::Aside;
use crate::journal::Journal;
use crate::limits::{SEAL_CHALLENGES_MAX, SEAL_KEYS_FOR_A_DEAL, SEAL_KEYS_MAX};
use crate::node::Env;
use crate::roster::{Deal, Seat};
use crate::statement::Body;
use crate::{Hash, JournalId, OperationState, Result};

/// A challenge's nonce starts with this many bytes that name its round. A guardian gives one key a round.
pub(in crate::node) const ROUND_BYTES: usize = size_of::<u32>();
/// The bit of a round which says that a deal is open.
const KEEP: u8 = 1;

/// The secret of a seal key that a guardian has given to a device.
#[derive(Clone, Serialize, Deserialize)]
pub(in crate::node) struct Given {
    pub secret: SigningSecret,
    /// The device's number, and the round of its challenge.
    device: u32,
    challenge: u32,
    /// The last epoch with a proposal that was sealed to it.
    proposed: Option<u64>,
}

impl Env {
    /// The key that this guardian gives in answer to a device's challenge.
    pub(in crate::node) fn give_seal_key(
        &mut self,
        journal: &Journal,
        device: u32,
        nonce: Hash,
    ) -> Result<SealKey> {
        let (mut all, challenge) = (self.vault.seal_keys(journal.id).to_vec(), round(nonce));
        if let Some(given) = all.iter().find(|it| (it.device, it.challenge) == (device, challenge))
        {
            return Ok(given.secret.seal_key());
        }
        let secret = SigningSecret::generate(&mut self.rng);
        let key = secret.seal_key();
        all.push(Given { secret, device, challenge, proposed: None });

        let (deals, mut kept) = (self.deals_in_use(journal)?, Vec::new());
        for (index, given) in all.iter().enumerate() {
            let last = all.iter().rfind(|last| last.device == given.device).unwrap_or(given);
            let most = SEAL_KEYS_MAX + extra_keys(last.challenge);
            let later = all[index..].iter().filter(|later| later.device == given.device).count();
            if (journal.epoch.has_device(given.device) && later <= most)
                || given.proposed >= Some(journal.epoch.number)
                || deals.iter().any(|(deal, index)| given.opens(journal.id, deal, *index))
            {
                kept.push(given.clone());
            }
        }
        self.vault.set_seal_keys(journal.id, kept);
        Ok(key)
    }

    /// Keeps the key of an open proposal's share until its epoch ends, even if the proposal is lost here.
    pub(in crate::node) fn keep_seal_key(&mut self, journal: &Journal, deal: &Deal, index: usize) {
        let (mut all, epoch) = (self.vault.seal_keys(journal.id).to_vec(), journal.epoch.number);
        if let Some(given) = all.iter_mut().find(|given| given.opens(journal.id, deal, index))
            && given.proposed < Some(epoch)
        {
            given.proposed = Some(epoch);
            self.vault.set_seal_keys(journal.id, all);
        }
    }

    /// Makes `nonce` that of a challenge which asks for new seal keys. While a deal is open, it also
    /// asks that the old ones be kept, or the first to come could be gone by the time that the last has.
    pub(in crate::node) fn ask_for_seal_keys(
        &mut self,
        journal: &Journal,
        nonce: &mut Hash,
    ) -> Result<()> {
        let is_open = self.vault.own().open.first().is_some_and(|first| {
            matches!(first.intent, Intent::Deal(_))
                && !matches!(first.state, OperationState::Committed(_))
        });
        nonce.0[0] = nonce.0[0] & !KEEP | if is_open { KEEP } else { 0 };
        let rounds_max = SEAL_CHALLENGES_MAX + extra_keys(round(*nonce));
        self.vault.device_mut(journal.id)?.ask_for_seal_keys(round(*nonce), rounds_max);
        Ok(())
    }

    /// The key with which `guardian` answered one of this device's last rounds, if it has.
    /// It may have dropped any other: only a device knows which of its rounds are the last.
    pub(in crate::node) fn newest_seal_key(
        &mut self,
        journal: &Journal,
        guardian: &Seat,
    ) -> Result<Option<SealKey>> {
        let given = self.given_seal_keys(journal, guardian)?;
        let mut rounds = self.vault.record(journal.id)?.device.challenges.iter();
        let key_of = |wanted: &u32| given.iter().find(|(nonce, _)| round(*nonce) == *wanted);
        Ok(rounds.find_map(key_of).map(|(_, key)| *key))
    }

    /// The keys in `guardian`'s last proof and last [`Aside`] to this device, with the nonces that they answer.
    pub(in crate::node) fn given_seal_keys(
        &mut self,
        journal: &Journal,
        guardian: &Seat,
    ) -> Result<Vec<(Hash, SealKey)>> {
        let Some(device) = self.device(journal).map(|it| it.seat.key) else {
            return Ok(Vec::new());
        };
        let proof = journal.proof(&mut self.rows, guardian.key, device)?;
        let mut given = Vec::new();
        if let Some(Body::Proof { nonce, seal, .. } | Body::BareProof { nonce, seal, .. }) = proof {
            given.push((nonce, seal));
        }
        if let Some(Aside::SealKey { nonce, seal }) =
            journal.letter(&mut self.rows, guardian.key, Some(device))?
        {
            given.push((nonce, seal));
        }
        Ok(given)
    }

    /// Each deal from that of the first closing or handover that this guardian may owe, with its index
    /// in each.
    fn deals_in_use(&mut self, journal: &Journal) -> Result<Vec<(Deal, usize)>> {
        let mut owed = self.vault.record(journal.id)?.guardian.next_closing;
        if self.lacks_handovers(journal)? {
            owed = owed.min(journal.epoch.dealt - 1);
        }
        let (mut epoch, mut deals) = (journal.epoch.clone(), Vec::new());
        loop {
            if let Some((index, _)) = self.vault.record(journal.id)?.guardian_in(&epoch.circle) {
                deals.push((self.deal_at(journal, epoch.dealt)?, index));
            }
            if epoch.dealt <= owed {
                return Ok(deals);
            }
            epoch = journal.epoch_at(&mut self.rows, epoch.dealt - 1)?;
        }
    }
}

impl Given {
    fn opens(&self, journal: JournalId, deal: &Deal, index: usize) -> bool {
        super::shares::open_with(&self.secret, journal, deal, index).is_some()
    }
}

fn extra_keys(round: u32) -> usize {
    if round & u32::from(KEEP) == 0 { 0 } else { SEAL_KEYS_FOR_A_DEAL }
}

fn round(nonce: Hash) -> u32 {
    nonce.short() as u32
}
