//! The older data keys that a deal wraps.
//!
//! No guardian can check a wrap without learning the keys. So each device checks the earlier ones
//! against its own keys, and its next deal mends what a thief's left out or falsified.

mod handovers;

use std::collections::{BTreeMap, BTreeSet};

use zeroize::Zeroizing;

use super::key_row;
use crate::Result;
use crate::crypto::DataKey;
use crate::ids::encode;
use crate::journal::{Journal, Place};
use crate::limits::WRAPPED_KEYS_MAX;
use crate::node::Owner;
use crate::node::env::shares::{Label, Latest, Wrapped, decode_peppered, first_wrapped};
use crate::node::owner::values::body::Envelope;
use crate::rows::missing;

/// What the wraps give a new device in place of this device's keys, by number.
type Differences = BTreeMap<u64, Option<DataKey>>;

impl Owner<'_> {
    /// What a deal on the current state wraps, or `None` while this device lacks one of the keys.
    pub(in crate::node::owner) fn keys_to_wrap(
        &mut self,
        journal: &Journal,
    ) -> Result<Option<Wrapped>> {
        let (chain, dealt) = (journal.root.chain, journal.epoch.dealt);
        let earlier = self.stored_key(journal, &key_row(journal, Label::Wrap(dealt)))?;
        if journal.root.local.keys <= chain || (chain > 0 && earlier.is_none()) {
            return Ok(None);
        }
        let mut differences = self.differences(journal, dealt)?;
        let true_keys = self.true_keys(journal, &differences)?;
        let mends = !true_keys.is_empty() && chain < WRAPPED_KEYS_MAX;
        let (first_number, mut keys) =
            (if chain == 0 || mends { 0 } else { first_wrapped(dealt, chain) }, Vec::new());
        for number in first_number..=chain {
            let wrapped = differences.remove(&number).filter(|_| !true_keys.contains(&number));
            keys.push(wrapped.flatten().or(self.data_key(journal, number)?).ok_or_else(missing)?);
        }
        Ok(Some(Wrapped { first_number, keys, earlier }))
    }

    /// Whether a new device would lack a key that this one has, or get a false one.
    pub(in crate::node) fn has_bad_wrap(&mut self, journal: &Journal) -> Result<bool> {
        let wrap = self.stored_key(journal, &key_row(journal, Label::Wrap(journal.epoch.dealt)))?;
        if wrap.is_none() || journal.root.local.keys <= journal.epoch.dealt {
            return Ok(false);
        }
        let differences = self.differences(journal, journal.epoch.dealt)?;
        Ok(!self.true_keys(journal, &differences)?.is_empty())
    }

    /// What the deal of epoch `dealt` wraps, if `key` opens it.
    pub(in crate::node) fn unwrap_deal(
        &mut self,
        journal: &Journal,
        dealt: u64,
        key: &DataKey,
    ) -> Result<Option<Wrapped>> {
        let plain = key.decrypt(&journal.id.0, &self.env.deal_at(journal, dealt)?.wrapped);
        let opened = plain.and_then(|plain| decode_peppered(&Zeroizing::new(plain)));
        Ok(opened.map(|(mut wrapped, latest): (Wrapped, Option<Latest>)| {
            latest.unwrap_or_default().season(wrapped.first_number, &mut wrapped.keys);
            wrapped
        }))
    }

    /// Opens the wraps as a new device does, from that of epoch `dealt` to the first.
    fn differences(&mut self, journal: &Journal, mut dealt: u64) -> Result<Differences> {
        if journal.root.chain == 0 {
            return Ok(Differences::new());
        }
        let mut differences = Differences::new();
        let mut lacking = BTreeSet::from_iter(0..=dealt);
        let mut wrap_key = self.stored_key(journal, &key_row(journal, Label::Wrap(dealt)))?;
        while let Some(key) = wrap_key.filter(|_| !lacking.is_empty())
            && let Some(wrapped) = self.unwrap_deal(journal, dealt, &key)?
        {
            for (number, key) in (wrapped.first_number..=dealt).zip(wrapped.keys) {
                let bytes = |key: &DataKey| Zeroizing::new(encode(key));
                if lacking.remove(&number)
                    && self.data_key(journal, number)?.as_ref().map(bytes) != Some(bytes(&key))
                {
                    differences.insert(number, Some(key));
                }
            }
            wrap_key = wrapped.earlier.filter(|_| dealt > 0);
            let before = journal.epoch_at(&mut self.env.rows, dealt.saturating_sub(1))?.dealt;
            // No wrap has room for these, and a new device makes them from the handovers.
            (before + 1..first_wrapped(before, dealt))
                .for_each(|number| _ = lacking.remove(&number));
            dealt = before;
        }
        differences.extend(lacking.into_iter().map(|number| (number, None)));
        Ok(differences)
    }

    /// Where this device's key is the better one: the wraps give none, or its own opens a fact.
    /// Its own may have come from a false wrap too.
    fn true_keys(&mut self, journal: &Journal, differences: &Differences) -> Result<BTreeSet<u64>> {
        let lacking = differences.iter().filter(|(_, wrapped)| wrapped.is_none());
        let mut proven = BTreeSet::from_iter(lacking.map(|(number, _)| *number));
        for (tip, branch) in journal.branches() {
            let mut seq = branch.start + 1;
            while seq <= tip.seq && proven.len() < differences.len() {
                for body in journal.run_from(&mut self.env.rows, Place { seq, ..tip })?.run.bodies {
                    if let Some((envelope, cipher)) = Envelope::split(body.bytes())
                        && differences.contains_key(&envelope.key_number)
                        && let Some(key) = self.data_key(journal, envelope.key_number)?
                        && envelope.open(&key, journal.id, branch.tip.log, seq, cipher).is_some()
                    {
                        proven.insert(envelope.key_number);
                    }
                    seq += 1;
                }
            }
        }
        Ok(proven)
    }
}
