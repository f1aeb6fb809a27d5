//! The keys that a guardian's share of a deal is sealed to.
//!
//! A seat's own key never changes, so an old copy of the vault could open all that is sealed to it.
//! A guardian therefore makes a new seal key for each challenge that it answers, and the device
//! seals its next deal to that. A copy from before the answer lacks it.

use serde::{Deserialize, Serialize};

use super::Node;
use crate::crypto::{SealKey, SigningSecret};
use crate::journal::Journal;
use crate::limits::{SEAL_CHALLENGES_MAX, SEAL_KEYS_MAX};
use crate::roster::{Deal, Device, Seat};
use crate::statement::{Body, Slot};
use crate::{Error, Hash, JournalId, Result, SeatKey};

/// The secret of a seal key that a guardian has given to a device.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Given {
    pub secret: SigningSecret,
    /// The device's number, and the start of the nonce of its challenge.
    device: u32,
    challenge: u32,
    /// The last epoch with a proposal that was sealed to it.
    proposed: Option<u64>,
}

impl Node {
    /// The key that this guardian gives in answer to a device's challenge.
    pub(super) fn give_seal_key(
        &mut self,
        journal: &Journal,
        device: u32,
        nonce: Hash,
    ) -> Result<SealKey> {
        let (mut all, challenge) = (self.keeper.seal_keys(journal.id).to_vec(), short(nonce));
        if let Some(given) = all.iter().find(|it| (it.device, it.challenge) == (device, challenge))
        {
            return Ok(given.secret.seal_key());
        }
        let secret = SigningSecret::generate(&mut self.rng);
        let key = secret.seal_key();
        all.push(Given { secret, device, challenge, proposed: None });

        let (deals, mut kept) = (self.deals_in_use(journal)?, Vec::new());
        // A deal that is on its way may use the last key that it gave to a seat which has left.
        let me = self.keeper.record(journal.id)?.guardian_in(&journal.epoch.circle);
        let parting =
            me.map(|(_, seat)| self.parting_seal_key(journal, seat)).transpose()?.flatten();
        let last_to_gone = all.iter().rposition(|given| {
            !journal.epoch.has_device(given.device)
                && parting.is_none_or(|key| key == given.secret.seal_key())
        });
        for (index, given) in all.iter().enumerate() {
            let later = all[index..].iter().filter(|later| later.device == given.device).count();
            if (journal.epoch.has_device(given.device) && later <= SEAL_KEYS_MAX)
                || Some(index) == last_to_gone
                || given.proposed >= Some(journal.epoch.number)
                || deals.iter().any(|(deal, index)| given.opens(journal.id, deal, *index))
            {
                kept.push(given.clone());
            }
        }
        self.keeper.set_seal_keys(journal.id, kept);
        Ok(key)
    }

    /// Keeps the key of an open proposal's share until its epoch ends, even if the proposal is lost here.
    pub(super) fn keep_seal_key(&mut self, journal: &Journal, deal: &Deal, index: usize) {
        let (mut all, epoch) = (self.keeper.seal_keys(journal.id).to_vec(), journal.epoch.number);
        if let Some(given) = all.iter_mut().find(|given| given.opens(journal.id, deal, index))
            && given.proposed < Some(epoch)
        {
            given.proposed = Some(epoch);
            self.keeper.set_seal_keys(journal.id, all);
        }
    }

    /// Notes a challenge that this device has made, whose answers will bring seal keys.
    pub(super) fn expect_seal_keys(&mut self, journal: &Journal, nonce: Hash) -> Result<()> {
        let challenges = &mut self.keeper.record_mut(journal.id)?.device.challenges;
        challenges.truncate(SEAL_CHALLENGES_MAX - 1);
        challenges.insert(0, short(nonce));
        Ok(())
    }

    /// The key with which `guardian` answered one of this device's last challenges, if it has.
    /// It may have dropped any older one. A device that was added, and has had no answer yet, takes
    /// the key that another was given.
    pub(super) fn newest_seal_key(
        &mut self,
        journal: &Journal,
        guardian: &Seat,
    ) -> Result<Option<SealKey>> {
        let Some(device) = self.device(journal) else { return Ok(None) };
        let mut answer_to = |device: &Device| {
            let slot = super::health::proof_slot(guardian.key, device.seat.key);
            Ok::<_, Error>(match journal.statement(&mut self.rows, slot)?.map(|proof| proof.body) {
                Some(Body::Proof { nonce, seal, .. }) => Some((short(nonce), seal)),
                _ => None,
            })
        };
        if let Some((nonce, seal)) = answer_to(&device)? {
            let challenges = &self.keeper.record(journal.id)?.device.challenges;
            return Ok(challenges.contains(&nonce).then_some(seal));
        }
        let others = journal.epoch.devices.iter().filter(|_| device.joined > 0);
        let answer = others.map(answer_to).find_map(Result::transpose).transpose()?;
        Ok(answer.map(|(_, seal)| seal))
    }

    /// The key to seal the share of `guardian` to, unless that must be its seat's. One that has slept
    /// since the last device left gave it in its last proof to that device.
    pub(super) fn seal_key_to_use(
        &mut self,
        journal: &Journal,
        guardian: &Seat,
    ) -> Result<Option<SealKey>> {
        let own = self.device(journal).map(|it| Slot::of_proof(guardian.key, it.seat.key));
        let has_answered = own.map(|slot| journal.item(&mut self.rows, slot)).transpose()?;
        match self.newest_seal_key(journal, guardian)? {
            None if has_answered.flatten().is_none() => {
                self.parting_seal_key(journal, guardian.key)
            }
            newest => Ok(newest),
        }
    }

    fn parting_seal_key(
        &mut self,
        journal: &Journal,
        guardian: SeatKey,
    ) -> Result<Option<SealKey>> {
        Ok(match journal.parting_proof(&mut self.rows, guardian)?.map(|proof| proof.body) {
            Some(Body::Proof { seal, .. }) => Some(seal),
            _ => None,
        })
    }

    pub(crate) fn opens_a_share(&self, replica: &mut Self, id: JournalId) -> Result<bool> {
        let deal = replica.with(id, |node, journal| node.deal_at(journal, journal.epoch.dealt))?;
        let opens = |seat| {
            (0..deal.shares.len()).any(|at| self.open_share(id, &deal, (at, seat)).is_some())
        };
        Ok(self.keeper.record(id)?.keys().copied().any(opens))
    }

    /// Each deal from that of the first closing or handover that this guardian may owe, with its index
    /// in each.
    fn deals_in_use(&mut self, journal: &Journal) -> Result<Vec<(Deal, usize)>> {
        let mut owed = self.keeper.record(journal.id)?.guardian.next_closing;
        if self.lacks_handovers(journal)? {
            owed = owed.min(journal.epoch.dealt - 1);
        }
        let (mut epoch, mut deals) = (journal.epoch.clone(), Vec::new());
        loop {
            if let Some((index, _)) = self.keeper.record(journal.id)?.guardian_in(&epoch.circle) {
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

fn short(nonce: Hash) -> u32 {
    nonce.short() as u32
}
