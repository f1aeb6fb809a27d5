//! Saying which keys this device's open operations will drop, so that peers heed that whatever wins an epoch.

use crate::journal::{Dropping, Journal, KeyDrop, QueuedRemovals};
use crate::node::env::record::{Intent, OpenOperation};
use crate::node::env::standing::MaySign;
use crate::node::{Env, Owner};
use crate::statement::Letter;
use crate::sync::Removals;
use crate::{Error, JournalId, PeerKey, Result};

impl Owner<'_> {
    pub(in crate::node) fn publish_dropping(
        &mut self,
        journal: &mut Journal,
        _: MaySign,
    ) -> Result<()> {
        let is_own = self.env.own_journal() == Some(journal.id);
        let Some(device) = self.env.device(journal).filter(|_| is_own) else { return Ok(()) };
        self.renew_removals(journal, device.seat.phone())?;
        let key_drop = |operation: &OpenOperation| {
            let (phone, removes) = match &operation.intent {
                Intent::RemoveDevice(phone) => (*phone, true),
                Intent::SeatDevice(seat, _) => {
                    let present = journal.epoch.device_on(seat.phone())?;
                    (present.seat.key != seat.key).then_some((seat.phone(), false))?
                }
                _ => return None,
            };
            Some(KeyDrop { phone, removes, since: operation.first_epoch() })
        };
        let drops = self.env.vault.own().open.iter().filter_map(key_drop).collect();
        let echoes = journal.echoes_of(&mut self.env.rows, device.seat.phone())?;
        let said: Dropping =
            journal.letter(&mut self.env.rows, device.seat.key, None)?.unwrap_or_default();
        let next_version = self.env.vault.record(journal.id)?.version.saturating_add(1);
        let edition = if drops == said.drops { said.edition } else { next_version };
        let open = Dropping { drops, edition, echoes };
        // Not every replica knows what its earlier seat has said, so it does not rely on that.
        let heeded = journal.dropping_by(&mut self.env.rows, &device)?;
        if open != said || open != (Dropping { edition, ..heeded }) {
            self.env.say(journal, device.seat.key, 0, open.body())?;
        }
        Ok(())
    }

    /// A removal that is still to win must not be taken for an earlier one of the same phone, which has.
    fn renew_removals(&mut self, journal: &mut Journal, own: PeerKey) -> Result<()> {
        for (index, operation) in self.env.vault.own().open.clone().iter().enumerate() {
            let Some(phone) = self.env.removed_by(operation) else { continue };
            if self.won_in(journal, operation)?.is_some() {
                continue;
            }
            for number in operation.first_epoch()..journal.epoch.number {
                if journal.removal_by(&mut self.env.rows, number, own)?(phone) {
                    self.env.vault.own_mut().open[index].chain = number + 2;
                    journal.queued_removals = self.env.queued_removals(journal.id);
                }
            }
        }
        Ok(())
    }

    /// A leaving device gets no facts, and so may never catch up. It needs only the commits to remove another.
    pub(in crate::node) fn remove_while_behind(
        &mut self,
        journal: &mut Journal,
        proof: MaySign,
    ) -> Result<()> {
        if !self.env.is_leaving(journal)? {
            return Ok(());
        }
        self.end_removed_seats(journal)?;
        self.put_urgent_first();
        while let Some(first) = self.env.vault.own().open.first().cloned()
            && self.env.removed_by(&first).is_some()
        {
            self.advance_change(journal, &first, self.env.device(journal), Some(proof))?;
            if self.env.vault.own().open.first().is_some_and(|it| it.id == first.id) {
                break;
            }
        }
        Ok(())
    }
}

impl Env {
    /// Whether this phone is a device of `journal`, and another has asked for its removal.
    pub(in crate::node) fn is_leaving(&mut self, journal: &Journal) -> Result<bool> {
        let is_own = self.own_journal() == Some(journal.id);
        let Some(device) = self.device(journal).filter(|_| is_own) else { return Ok(false) };
        Ok(Removals::of(journal, &mut self.rows)?.is_leaving(journal, device.seat.phone()))
    }

    /// Refuses to add a phone again while another device still asks for its removal. It would get no facts, and
    /// that device would remove it when it wakes.
    pub(in crate::node) fn check_may_return(
        &mut self,
        journal: &Journal,
        phone: PeerKey,
    ) -> Result<()> {
        if journal.epoch.device_on(phone).is_some()
            || !journal.has_departed(&mut self.rows, phone)?
        {
            return Ok(());
        }
        let (own, open) = (PeerKey(self.vault.phone().public()), journal.removals(&mut self.rows)?);
        let mut open = open.iter().filter(|it| it.of == phone && it.by != own);
        let Some(remover) = open.find_map(|it| journal.epoch.device_on(it.by)) else {
            return Ok(());
        };
        let name = self.card_of(journal, &remover.seat)?.name;
        Err(Error::Refused(format!(
            "the device {name} still asks for this phone's removal: sync that device until its removal has ended, or remove it"
        )))
    }

    /// This device's removals of other phones from journal `id`, if that is its own.
    pub(in crate::node) fn queued_removals(&self, id: JournalId) -> Option<QueuedRemovals> {
        let drops = self.vault.own().open.iter().filter_map(|it| {
            Some(KeyDrop { phone: self.removed_by(it)?, removes: true, since: it.first_epoch() })
        });
        let by = || PeerKey(self.vault.phone().public());
        (self.own_journal() == Some(id))
            .then(|| QueuedRemovals { by: by(), drops: drops.collect() })
    }
}
