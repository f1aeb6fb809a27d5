//! Saying which keys this device's open operations will drop, so that look-ups doubt them until then.

use crate::Result;
use crate::journal::{Dropping, Journal, KeyDrop};
use crate::node::Owner;
use crate::node::env::record::{Intent, OpenOperation};
use crate::node::env::standing::MaySign;
use crate::statement::Letter;

impl Owner<'_> {
    pub(in crate::node::owner) fn publish_dropping(
        &mut self,
        journal: &mut Journal,
        _: MaySign,
    ) -> Result<()> {
        let Some(device) = self.env.device(journal) else { return Ok(()) };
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
