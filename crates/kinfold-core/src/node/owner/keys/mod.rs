//! A device's data keys: combining the guardians' shares, and dealing a new group.

mod late_peppers;
mod wraps;

use std::collections::BTreeMap;

use zeroize::Zeroizing;

use crate::crypto::threshold::{self, GroupSecret, GroupSignature, Partial};
use crate::crypto::{DataKey, Peppers};
use crate::ids::encode;
use crate::journal::Journal;
use crate::limits::CACHED_DATA_KEYS_MAX;
use crate::node::Owner;
use crate::node::env::shares::{
    Label, Latest, Wrapped, decode_peppered, derive_key, encode_peppered, key_shares_context,
    share_context,
};
use crate::roster::{Circle, Deal, Device, Epoch};
use crate::rows::{RowKey, Table, missing};
use crate::statement::{Body, Kind, Section, Statement};
use crate::{Error, Result, SeatKey};

/// The parts of each signature, with their guardians' indices.
type Parts = BTreeMap<Label, Vec<(usize, Partial)>>;

impl Owner<'_> {
    /// Makes every key for which a quorum's shares are held, and opens what those keys wrap.
    pub(in crate::node) fn gather_keys(&mut self, journal: &mut Journal) -> Result<()> {
        if journal.root.chain == 0 {
            return Ok(());
        }
        if journal.root.local.newest_key.is_none() {
            self.find_newest_key(journal)?;
        }
        self.make_keys(journal)?;
        self.mend_keys(journal)?;
        self.mend_peppers(journal)?;
        while self.check_keys(journal)? {
            self.make_keys(journal)?;
        }
        Ok(())
    }

    /// `abandon` forgets it in a data folder that is without its vault, and the vault may come back.
    fn find_newest_key(&mut self, journal: &mut Journal) -> Result<()> {
        let table = journal.key(Table::DataKey);
        let mut from = table.clone();
        while let Some((row, key)) = self.env.rows.first_bytes(&from, &table.clone().end())?
            && self.env.opens_key(journal.id, &key)
        {
            journal.root.local.newest_key =
                row.after(&table).try_into().ok().map(u64::from_be_bytes);
            (journal.dirty, from) = (true, row.next());
        }
        Ok(())
    }

    fn make_keys(&mut self, journal: &mut Journal) -> Result<()> {
        if journal.root.local.keys > journal.root.chain {
            return Ok(());
        }
        let Some(device) = self.keyed_device(journal)? else { return Ok(()) };
        for number in
            device.joined.max(journal.root.local.keys.saturating_sub(1))..journal.root.chain
        {
            let is_new = |node: &mut Self, label| {
                Ok(node.stored_key(journal, &key_row(journal, label))?.is_none())
            };
            for (label, signature, peppers) in
                self.combine_shares(journal, device.seat.key, number, is_new)?
            {
                self.keep_key(journal, label, &derive_key(&signature).with(peppers))?;
            }
        }
        let mut dealt = journal.epoch.dealt;
        while journal.root.local.keys <= dealt
            && let Some(key) = self.stored_key(journal, &key_row(journal, Label::Wrap(dealt)))?
            && let Some(Wrapped { first_number, keys, earlier }) =
                self.unwrap_deal(journal, dealt, &key)?
        {
            for (number, key) in (first_number..=dealt).zip(&keys) {
                self.keep_data_key(journal, number, key)?;
            }
            let Some((earlier, before)) = earlier.zip(dealt.checked_sub(1)) else { break };
            dealt = journal.epoch_at(&mut self.env.rows, before)?.dealt;
            // One that is held may be from the handovers, and this one false.
            if self.stored_key(journal, &key_row(journal, Label::Wrap(dealt)))?.is_none() {
                self.keep_key(journal, Label::Wrap(dealt), &earlier)?;
            }
        }
        Ok(())
    }

    pub(in crate::node) fn data_key(
        &mut self,
        journal: &Journal,
        number: u64,
    ) -> Result<Option<DataKey>> {
        if let Some((_, key)) = self.reader(journal).keys.iter().find(|(of, _)| *of == number) {
            return Ok(Some(key.clone()));
        }
        let key = self.stored_key(journal, &journal.key(Table::DataKey).number(number))?;
        if let Some(key) = &key {
            let cached = &mut self.reader(journal).keys;
            cached.truncate(CACHED_DATA_KEYS_MAX - 1);
            cached.insert(0, (number, key.clone()));
        }
        Ok(key)
    }

    pub(in crate::node) fn keep_key(
        &mut self,
        journal: &mut Journal,
        label: Label,
        key: &DataKey,
    ) -> Result<()> {
        match label {
            Label::Data(epoch) => self.keep_data_key(journal, epoch + 1, key),
            Label::Wrap(_) => self.store_key(journal, &key_row(journal, label), key),
        }
    }

    pub(in crate::node) fn keep_data_key(
        &mut self,
        journal: &mut Journal,
        number: u64,
        key: &DataKey,
    ) -> Result<()> {
        if self.data_key(journal, number)?.is_none() {
            self.store_key(journal, &journal.key(Table::DataKey).number(number), key)?;
            journal.root.local.newest_key = journal.root.local.newest_key.max(Some(number));
            journal.dirty = true;
        }
        while self.data_key(journal, journal.root.local.keys)?.is_some() {
            journal.root.local.keys += 1;
        }
        Ok(())
    }

    /// Deals a group for `circle` on the current state, or `None` while this device lacks a key
    /// that the deal must wrap. The caller erases the secret by dropping it.
    pub(in crate::node) fn deal(
        &mut self,
        journal: &Journal,
        circle: &Circle,
    ) -> Result<Option<(Deal, GroupSecret)>> {
        let Some(wrapped) = self.keys_to_wrap(journal)? else { return Ok(None) };
        let (group, secret, shares) =
            threshold::deal(&mut self.env.rng, circle.guardians.len(), circle.quorum());
        let label = Label::Wrap(journal.root.chain);
        let wrap_key =
            derive_key(&secret.sign(label.namespace(), &self.env.key_message(journal, label)?));
        let latest = self.env.latest_peppers(journal, wrapped.first_number, &wrapped.keys)?;
        let plain = encode_peppered(&wrapped, Some(&latest).filter(|it| !it.is_empty()));
        let wrapped = wrap_key.encrypt(&journal.id.0, &plain);
        let context = share_context(journal.id, group.public_key());
        let shares = circle.guardians.iter().zip(&shares).map(|(seat, share)| {
            // A revoked seat that stays in the roster gets no share.
            let share = Zeroizing::new(if journal.is_revoked(seat.key) {
                Vec::new()
            } else {
                encode(share)
            });
            let mut keys = self.env.newest_seal_key(journal, seat)?.into_iter().chain([seat.seal]);
            let sealed = keys.find_map(|key| key.seal(&mut self.env.rng, &context, &share));
            sealed.ok_or_else(|| {
                Error::Invalid(format!(
                    "{:?} accepted with a bad key",
                    self.env.first_card(journal.id, seat).name
                ))
            })
        });
        let shares = shares.collect::<Result<_>>()?;
        let deal = Deal { group, shares, wrapped };
        self.env.note_passed_over(journal, circle, &deal)?;
        Ok(Some((deal, secret)))
    }

    /// The signature that opens the last deal's wrap, if a quorum has given this device its shares.
    pub(super) fn wrap_signature(&mut self, journal: &Journal) -> Result<Option<GroupSignature>> {
        let Some(device) = self.keyed_device(journal)? else { return Ok(None) };
        let (dealt, seat) = (journal.epoch.dealt, device.seat.key);
        let is_wanted = |_: &mut Self, label| Ok(label == Label::Wrap(dealt));
        let made = self.combine_shares(journal, seat, dealt.max(device.joined), is_wanted)?;
        Ok(made.into_iter().next().map(|(_, signature, _)| signature))
    }

    /// This phone's seat. A lost one still opens its key shares, so that its data can be read out (R15).
    fn keyed_device(&self, journal: &Journal) -> Result<Option<Device>> {
        let record = self.env.vault.record(journal.id)?;
        let mut seats = record.seats.iter().chain(&record.lost);
        Ok(seats.find_map(|seat| journal.epoch.device(*seat)).cloned())
    }

    /// The wanted signatures whose shares the guardians of epoch `number` sealed to `seat`, each
    /// with the peppers of its key.
    fn combine_shares(
        &mut self,
        journal: &Journal,
        seat: SeatKey,
        number: u64,
        is_wanted: impl Fn(&mut Self, Label) -> Result<bool>,
    ) -> Result<Vec<(Label, GroupSignature, Peppers)>> {
        let mut made = Vec::new();
        let statements =
            journal.statements(&mut self.env.rows, Section::of(number), Kind::KeyShares)?;
        if statements.is_empty() {
            return Ok(made);
        }
        let epoch = journal.epoch_at(&mut self.env.rows, number)?;
        let Some(group) = epoch.group.as_ref().filter(|_| statements.len() >= epoch.quorum())
        else {
            return Ok(made);
        };
        let (shares, mut latest) = self.open_shares(journal, &epoch, seat, &statements);
        for (label, shares) in shares.into_iter().rev() {
            let of_this_group = match label {
                Label::Data(of) => (epoch.dealt..=number).contains(&of),
                Label::Wrap(of) => of == epoch.dealt,
            };
            if of_this_group
                && is_wanted(self, label)?
                && let Some(signature) = group.combine(
                    label.namespace(),
                    &self.env.key_message(journal, label)?,
                    &shares,
                )
            {
                let peppers = match label {
                    Label::Data(of) if of == number => {
                        latest.step_back_to(of).for_writing(epoch.quorum())
                    }
                    Label::Data(of) => latest.step_back_to(of),
                    Label::Wrap(_) => Peppers::default(),
                };
                made.push((label, signature, peppers));
            }
        }
        made.reverse();
        Ok(made)
    }

    /// What the guardians of `epoch` sealed to `seat` in `statements`.
    fn open_shares(
        &self,
        journal: &Journal,
        epoch: &Epoch,
        seat: SeatKey,
        statements: &[Statement],
    ) -> (Parts, Latest) {
        let (mut shares, mut latest) = (Parts::new(), Latest::default());
        for statement in statements {
            let context = key_shares_context(journal.id, statement.author, epoch.number);
            if let Body::KeyShares { sealed, .. } = &statement.body
                && let Some(index) = epoch.circle.guardian(statement.author)
                && let Some((_, sealed)) = sealed.iter().find(|(device, _)| *device == seat)
                && let Ok(secret) = self.env.vault.secret(seat)
                && let Some(plain) = secret.open(&context, sealed)
                && let Some((parts, pepper)) = decode_peppered::<Vec<(Label, Partial)>, _>(&plain)
            {
                for (label, partial) in parts {
                    shares.entry(label).or_default().push((index, partial));
                }
                pepper.into_iter().for_each(|pepper| latest.note(epoch, index, pepper));
            }
        }
        (shares, latest)
    }

    /// Puts `key` in the place of another of that number, or adds its peppers to the same one.
    /// Returns whether that changed anything.
    pub(super) fn replace_key(
        &mut self,
        journal: &mut Journal,
        number: u64,
        key: &DataKey,
    ) -> Result<bool> {
        let mut kept = key.clone();
        if let Some(held) = self.data_key(journal, number)?.filter(|held| held == key) {
            kept = held;
            if !kept.peppers.add(&key.peppers) {
                return Ok(false);
            }
        }
        self.env.rows.delete(&journal.key(Table::DataKey).number(number))?;
        self.reader(journal).keys.clear();
        self.keep_data_key(journal, number, &kept).map(|()| true)
    }

    pub(in crate::node) fn stored_key(
        &mut self,
        journal: &Journal,
        row: &RowKey,
    ) -> Result<Option<DataKey>> {
        let Some(cipher) = self.env.rows.get::<Vec<u8>>(row)? else { return Ok(None) };
        let plain = self.env.vault.local_key().decrypt(&journal.id.0, &cipher).map(Zeroizing::new);
        let (key, peppers): (DataKey, _) =
            plain.and_then(|plain| decode_peppered(&plain)).ok_or_else(missing)?;
        Ok(Some(key.with(peppers.unwrap_or_default())))
    }

    pub(in crate::node) fn store_key(
        &mut self,
        journal: &Journal,
        row: &RowKey,
        key: &DataKey,
    ) -> Result<()> {
        let plain = encode_peppered(key, Some(&key.peppers).filter(|it| !it.all().is_empty()));
        self.env.rows.put(row, &self.env.vault.local_key().encrypt(&journal.id.0, &plain))
    }
}

pub(in crate::node) fn key_row(journal: &Journal, label: Label) -> RowKey {
    match label {
        Label::Data(epoch) => journal.key(Table::DataKey).number(epoch + 1),
        Label::Wrap(dealt) => journal.key(Table::WrapKey).number(dealt),
    }
}
