//! Which pepper goes with which epoch.
//!
//! The device that dealt may have kept the group's secret. So once it has left, each guardian gives
//! its key shares with a pepper, which comes from its own seat's key. One pepper gives those of the
//! deal's earlier epochs, so a statement, a handover or a wrap needs only the latest.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::chain::Beginning;
use crate::crypto::{DataKey, Pepper, Peppers};
use crate::ids::encode;
use crate::journal::Journal;
use crate::limits::{PEPPER_EPOCHS_MAX, WRAPPED_PEPPERS_MAX};
use crate::node::Env;
use crate::proposal::Motion;
use crate::roster::Epoch;
use crate::{Result, SeatKey};

const _: () = assert!(crate::limits::YOUNG_UNASKED_EPOCHS_MAX < PEPPER_EPOCHS_MAX);

/// By the epoch of a deal and a guardian's index in it: the latest epoch whose pepper is known.
#[derive(Default, Serialize, Deserialize)]
pub(in crate::node) struct Latest(BTreeMap<(u64, usize), (u64, Pepper)>);

impl Latest {
    pub fn note(&mut self, epoch: &Epoch, guardian: usize, pepper: Pepper) {
        let key = (epoch.dealt, guardian);
        if self.0.get(&key).is_none_or(|(number, _)| *number < epoch.number) {
            self.0.insert(key, (epoch.number, pepper));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The peppers of epoch `number`. It forgets all later ones, so ask for the last epoch first.
    pub fn step_back_to(&mut self, number: u64) -> Peppers {
        let known =
            self.0.iter_mut().filter(|((dealt, _), (of, _))| (*dealt..=*of).contains(&number));
        Peppers::new(known.map(|((dealt, guardian), (of, pepper))| {
            let steps = link(*dealt, *of) - link(*dealt, number);
            (*of, *pepper) = (number, pepper.earlier(steps));
            (*guardian, pepper.clone())
        }))
    }

    /// Gives `keys`, of which the first has the number `first`, their peppers.
    pub fn season(mut self, first: u64, keys: &mut [DataKey]) {
        self.bound();
        for (index, key) in keys.iter_mut().enumerate().rev() {
            if let Some(epoch) = first.saturating_add(index as u64).checked_sub(1) {
                key.peppers = self.step_back_to(epoch);
            }
        }
    }

    fn bound(&mut self) {
        while self.0.len() > WRAPPED_PEPPERS_MAX {
            self.0.pop_first();
        }
    }
}

impl Epoch {
    /// Whether any device has left since the deal.
    pub(in crate::node) fn may_have_peppers(&self) -> bool {
        self.removal > self.dealt
    }
}

impl Env {
    /// The pepper of the guardian in `seat` for `epoch`, if the dealer has left by then.
    pub(in crate::node) fn pepper(
        &mut self,
        journal: &Journal,
        epoch: &Epoch,
        seat: SeatKey,
    ) -> Result<Option<Pepper>> {
        if !epoch.may_have_peppers() {
            return Ok(None);
        }
        let dealer = match journal.beginning(&mut self.rows, epoch.dealt)? {
            Beginning::Genesis(genesis) => genesis.devices.first().map(|founder| founder.key),
            Beginning::Commit(commit) => match commit.proposal.motion {
                Motion::Change { proposer, .. } => Some(proposer),
                Motion::Recover(_) => None,
            },
        };
        if dealer.is_some_and(|dealer| epoch.device(dealer).is_some()) {
            return Ok(None);
        }
        let last = Pepper::last(self.vault.secret(seat)?, &encode(&(journal.id, epoch.dealt)));
        Ok(Some(last.earlier(PEPPER_EPOCHS_MAX - link(epoch.dealt, epoch.number))))
    }

    /// What gives `keys` their peppers again. The first has the number `first`.
    pub(in crate::node) fn latest_peppers(
        &mut self,
        journal: &Journal,
        first: u64,
        keys: &[DataKey],
    ) -> Result<Latest> {
        let mut latest = Latest::default();
        for (number, key) in (first..).zip(keys).filter(|(_, key)| !key.peppers.all().is_empty()) {
            let epoch = journal.epoch_at(&mut self.rows, number.saturating_sub(1))?;
            for (guardian, pepper) in key.peppers.all().iter().rev() {
                latest.note(&epoch, *guardian, pepper.clone());
            }
        }
        latest.bound();
        Ok(latest)
    }
}

/// Where in its guardian's chain the pepper of epoch `number` is.
fn link(dealt: u64, number: u64) -> u64 {
    (number - dealt).min(PEPPER_EPOCHS_MAX)
}
