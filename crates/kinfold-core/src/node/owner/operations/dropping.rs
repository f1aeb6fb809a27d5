//! Saying which keys this device's open operations will drop, so that peers heed that whatever wins an epoch.

use crate::journal::{Dropping, Journal, KeyDrop, QueuedRemovals};
use crate::node::env::record::{Intent, OpenOperation};
use crate::node::env::standing::MaySign;
use crate::node::{Env, Owner};
use crate::statement::Letter;
use crate::{JournalId, PeerKey, Result};

impl Owner<'_> {
    pub(in crate::node) fn publish_dropping(
        &mut self,
        journal: &mut Journal,
        _: MaySign,
    ) -> Result<()> {
        let is_own = self.env.own_journal() == Some(journal.id);
        let Some(device) = self.env.device(journal).filter(|_| is_own) else { return Ok(()) };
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
        let open = Dropping(self.env.vault.own().open.iter().filter_map(key_drop).collect());
        // Not every replica knows what its earlier seat has said, so it does not rely on that.
        let said = journal.letter(&mut self.env.rows, device.seat.key, None)?.unwrap_or_default();
        if open != said || open != journal.dropping_by(&mut self.env.rows, &device)? {
            self.env.say(journal, device.seat.key, 0, open.body())?;
        }
        Ok(())
    }
}

impl Env {
    /// This device's removals of other phones from journal `id`, if it has any.
    pub(in crate::node) fn queued_removals(&self, id: JournalId) -> Option<QueuedRemovals> {
        let open = self.vault.own().open.iter().filter(|_| self.own_journal() == Some(id));
        let drops = Vec::from_iter(open.filter_map(|it| {
            Some(KeyDrop { phone: self.removed_by(it)?, removes: true, since: it.first_epoch() })
        }));
        let by = || PeerKey(self.vault.phone().public());
        (!drops.is_empty()).then(|| QueuedRemovals { by: by(), drops })
    }
}
