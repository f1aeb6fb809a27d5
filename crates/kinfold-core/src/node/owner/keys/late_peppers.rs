//! Taking in the peppers of key shares that came after their key was made.
//!
//! The first quorum's are enough, unless one of those is false, or was given by an earlier release
//! without its pepper and has since been given again with it.

use crate::journal::{Journal, Place};
use crate::node::Owner;
use crate::node::owner::values::body::Envelope;
use crate::statement::{Kind, Section};
use crate::{Hash, Result};

impl Owner<'_> {
    /// Adds the peppers of this epoch's key shares to a key, if a fact opens only with those.
    pub(super) fn mend_peppers(&mut self, journal: &mut Journal) -> Result<()> {
        if !journal.epoch.may_have_peppers() {
            return Ok(());
        }
        let unreadable = self.unreadable(journal)?;
        if unreadable.is_empty() {
            return Ok(());
        }
        let mut items = journal.items(&mut self.env.rows, Section::of(journal.epoch.number))?;
        items.retain(|item| item.slot.kind == Kind::KeyShares);
        let tried = Some(Hash::of("kinfold 1 peppers tried", &(items, &unreadable)));
        if std::mem::replace(&mut self.reader(journal).peppers_tried, tried) == tried {
            return Ok(());
        }
        let Some(device) = self.keyed_device(journal)? else { return Ok(()) };
        let (epoch, mut has_changed) = (journal.epoch.clone(), false);
        for (branch, (seq, _)) in unreadable {
            let body = journal.body(&mut self.env.rows, Place { branch, seq })?;
            let Some((envelope, cipher)) = Envelope::split(body.bytes()) else { continue };
            let Some(number) = envelope.key_number.checked_sub(1) else { continue };
            let Some(mut key) = self.data_key(journal, envelope.key_number)? else { continue };
            let statements = journal.statements(
                &mut self.env.rows,
                Section::of(epoch.number),
                Kind::KeyShares,
            )?;
            let (_, mut latest) = self.open_shares(journal, &epoch, device.seat.key, &statements);
            let log = journal.root.branches[branch].tip.log;
            if key.peppers.add(&latest.step_back_to(number))
                && envelope.open(&key, journal.id, log, seq, cipher).is_some()
            {
                has_changed |= self.replace_key(journal, envelope.key_number, &key)?;
            }
        }
        if has_changed { self.forget_index(journal) } else { Ok(()) }
    }
}
