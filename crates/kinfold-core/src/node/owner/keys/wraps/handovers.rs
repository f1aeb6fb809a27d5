//! Making the older data keys from the shares that earlier guardians have handed over.
//!
//! A thief's deal may wrap false keys, or none. So each guardian that closes the epoch of a deal also
//! encrypts its old share to the new group. A device opens those with the signature that opens the
//! wrap, and a quorum of them gives every key of the old group and the way to the deal before.

use std::collections::BTreeMap;

use crate::crypto::threshold::{GroupSignature, Share};
use crate::journal::{Cut, Journal, Place};
use crate::node::Owner;
use crate::node::env::shares::{Label, Latest, decode_peppered, derive_key, handover_context};
use crate::node::owner::keys::key_row;
use crate::node::owner::values::body::Envelope;
use crate::roster::Epoch;
use crate::rows::{RowKey, Table};
use crate::statement::{Body, Kind, Section};
use crate::{Hash, Result};

impl Owner<'_> {
    /// Mends the keys that the wraps gave, and ends the wait for handovers once no more are to come.
    ///
    /// A deal of 0.6.0 may never get a quorum of them, and a thief can write a fact that no key opens.
    /// So a device goes on once it has all that a quorum's proofs name.
    pub(in crate::node::owner) fn mend_keys(&mut self, journal: &mut Journal) -> Result<()> {
        self.make_keys_again(journal)?;
        let mut awaits = self.awaits_handovers(journal, &journal.whole_cut())?;
        if awaits && self.holds_named_handovers(journal)? {
            self.end_wait_for_handovers(journal)?;
            awaits = false;
        }
        self.reader(journal).awaits_handovers = awaits;
        Ok(())
    }

    /// Whether a fact of `cut` does not open, and handovers may yet give its key or its peppers.
    pub(in crate::node) fn awaits_handovers(
        &mut self,
        journal: &Journal,
        cut: &Cut,
    ) -> Result<bool> {
        let dealt = journal.epoch.dealt;
        if dealt == 0 || self.env.device(journal).is_none() {
            return Ok(false);
        }
        // A branch's first such fact has the oldest key.
        for (branch, (seq, _)) in self.unreadable(journal)? {
            let place = Place { branch, seq };
            if cut.has(place)
                && self.env.rows.get(&waited_row(journal))? != Some(dealt)
                && let body = journal.body(&mut self.env.rows, place)?
                && Envelope::split(body.bytes()).is_some_and(|(it, _)| it.key_number <= dealt)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn end_wait_for_handovers(&mut self, journal: &Journal) -> Result<()> {
        self.env.rows.put(&waited_row(journal), &journal.epoch.dealt)
    }

    /// Puts the true keys in the place of those that the wraps gave, if a key is missing or a fact
    /// does not open. It tries once for each set of handovers.
    fn make_keys_again(&mut self, journal: &mut Journal) -> Result<()> {
        let (mut dealt, row) = (journal.epoch.dealt, journal.key(Table::Handovers));
        let doubts_all = dealt > 0 && !self.unreadable(journal)?.is_empty();
        if dealt == 0
            || (journal.root.local.keys > dealt && !doubts_all)
            || self.stored_key(journal, &key_row(journal, Label::Wrap(dealt)))?.is_none()
        {
            return Ok(());
        }
        let held = (self.handovers_held(journal)?, doubts_all);
        if self.env.rows.get(&row)? == Some(held) {
            return Ok(());
        }
        let Some(mut signature) = self.wrap_signature(journal)? else { return Ok(()) };
        let mut has_changed = false;
        while let Some(closed) = dealt.checked_sub(1)
            && let old = journal.epoch_at(&mut self.env.rows, closed)?
            && let (shares, mut latest) = self.handed_shares(journal, &old, &signature)?
            && let Some(earlier) = self.sign_as(journal, &old, &shares, Label::Wrap(old.dealt))?
        {
            for number in (old.dealt..=closed).rev() {
                if (doubts_all || self.data_key(journal, number + 1)?.is_none())
                    && let Some(made) = self.sign_as(journal, &old, &shares, Label::Data(number))?
                {
                    let key = derive_key(&made).with(latest.step_back_to(number));
                    has_changed |= self.replace_key(journal, number + 1, &key)?;
                }
            }
            self.keep_key(journal, Label::Wrap(old.dealt), &derive_key(&earlier))?;
            (dealt, signature) = (old.dealt, earlier);
        }
        if dealt < journal.epoch.dealt {
            has_changed |= self.take_wrapped(journal, dealt)?;
        }
        self.env.rows.put(&row, &held)?;
        if doubts_all && dealt == 0 {
            self.end_wait_for_handovers(journal)?;
        }
        if has_changed { self.forget_index(journal) } else { Ok(()) }
    }

    /// A digest of the handovers of every deal.
    fn handovers_held(&mut self, journal: &Journal) -> Result<Hash> {
        let (mut dealt, mut items) = (journal.epoch.dealt, Vec::new());
        while let Some(closed) = dealt.checked_sub(1) {
            let all = journal.items(&mut self.env.rows, Section::of(closed))?;
            items.extend(all.into_iter().filter(|item| item.slot.kind == Kind::Handover));
            dealt = journal.epoch_at(&mut self.env.rows, closed)?.dealt;
        }
        Ok(Hash::of("kinfold 1 handovers", &(journal.epoch.dealt, items)))
    }

    /// The shares of the guardians of `old` that `signature` opens, and their peppers.
    fn handed_shares(
        &mut self,
        journal: &Journal,
        old: &Epoch,
        signature: &GroupSignature,
    ) -> Result<(Vec<(usize, Share)>, Latest)> {
        let said =
            journal.statements(&mut self.env.rows, Section::of(old.number), Kind::Handover)?;
        let mut latest = Latest::default();
        let shares = said.into_iter().filter_map(|said| {
            let (Body::Handover { locked, .. } | Body::BareHandover(locked)) = &said.body else {
                return None;
            };
            let plain = signature.unlock(&handover_context(journal.id, said.author), locked)?;
            let (index, (share, pepper)) =
                (old.circle.guardian(said.author)?, decode_peppered(&plain)?);
            pepper.into_iter().for_each(|pepper| latest.note(old, index, pepper));
            old.group.as_ref()?.check_share(index, &share).then_some((index, share))
        });
        let mut shares = Vec::from_iter(shares);
        shares.truncate(old.quorum());
        Ok((shares, latest))
    }

    /// The signature of the group of `old` for `label`, if `shares` are a quorum.
    fn sign_as(
        &mut self,
        journal: &Journal,
        old: &Epoch,
        shares: &[(usize, Share)],
        label: Label,
    ) -> Result<Option<GroupSignature>> {
        let (namespace, message) = (label.namespace(), self.env.key_message(journal, label)?);
        let parts = shares.iter().map(|(index, share)| (*index, share.sign(namespace, &message)));
        let parts = Vec::from_iter(parts);
        Ok(old.group.as_ref().and_then(|group| group.combine(namespace, &message, &parts)))
    }

    /// Takes the keys from the wrap of `dealt`, a genesis or a deal with too few handovers. Such a
    /// deal's may be false too, so they replace no key that opens a fact.
    fn take_wrapped(&mut self, journal: &mut Journal, dealt: u64) -> Result<bool> {
        // The founder has the first key from no wrap, and checks it by itself.
        if dealt == 0 && self.env.device(journal).is_none_or(|device| device.joined == 0) {
            return Ok(false);
        }
        let differences = self.differences(journal, dealt)?;
        let own =
            if dealt == 0 { Default::default() } else { self.true_keys(journal, &differences)? };
        let wrapped = differences.into_iter().filter(|(number, _)| !own.contains(number));
        let wrapped = BTreeMap::from_iter(wrapped.filter_map(|(number, key)| Some((number, key?))));
        for (number, key) in &wrapped {
            self.replace_key(journal, *number, key)?;
        }
        Ok(!wrapped.is_empty())
    }
}

/// The last deal for whose handovers this device no longer waits.
fn waited_row(journal: &Journal) -> RowKey {
    journal.key(Table::HandoversAwaited)
}
