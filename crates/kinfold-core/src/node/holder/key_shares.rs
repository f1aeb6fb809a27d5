//! A guardian's shares of each epoch's data key, sealed to that epoch's devices.

use zeroize::Zeroizing;

use crate::Result;
use crate::ids::encode;
use crate::journal::Journal;
use crate::limits::KEY_SHARES_PAGE_MAX;
use crate::node::Node;
use crate::node::shares::{Label, key_shares_context};
use crate::roster::Epoch;
use crate::statement::{Body, Kind, Slot};

impl Node {
    /// Gives the key shares of every epoch so far, and of the one that is decided.
    pub(super) fn give_key_shares(
        &mut self,
        journal: &mut Journal,
        decided: Option<&Epoch>,
    ) -> Result<()> {
        for number in journal.root.local.shared..journal.root.chain {
            let epoch = journal.epoch_at(&mut self.rows, number)?;
            self.share_epoch(journal, &epoch)?;
            journal.root.local.shared = number + 1;
            journal.dirty = true;
        }
        match decided {
            // A new deal is in the store only once it is committed.
            Some(next) if next.dealt < next.number => self.share_epoch(journal, next),
            _ => Ok(()),
        }
    }

    fn share_epoch(&mut self, journal: &mut Journal, epoch: &Epoch) -> Result<()> {
        let Some((index, seat)) = self.keeper.record(journal.id)?.guardian_in(&epoch.circle) else {
            return Ok(());
        };
        // A device that is new, or meets a new group, needs every key since the deal.
        let needs_all = |joined: u64| [joined, epoch.dealt].contains(&epoch.number);
        let mut labels = vec![Label::Data(epoch.number)];
        if epoch.devices.iter().any(|device| needs_all(device.joined)) {
            labels.push(Label::Wrap(epoch.dealt));
            labels.extend((epoch.dealt..epoch.number).map(Label::Data));
        }
        for (page, labels) in (0..).zip(labels.chunks(KEY_SHARES_PAGE_MAX)) {
            if journal
                .item(&mut self.rows, Slot::new(epoch.number, Kind::KeyShares, seat, page))?
                .is_some()
            {
                continue;
            }
            let deal = self.deal_at(journal, epoch.dealt)?;
            let Some(share) = self.open_share(journal.id, &deal, (index, seat)) else { break };
            let mut partials = Vec::new();
            for &label in labels {
                let own = label == Label::Data(epoch.number);
                let message = if own { epoch.state.0 } else { self.key_message(journal, label)? };
                partials.push((label, share.sign(label.namespace(), &message)));
            }
            let context = key_shares_context(journal.id, seat, epoch.number);
            let sealed = epoch.devices.iter().filter_map(|device| {
                let count =
                    if needs_all(device.joined) { partials.len() } else { usize::from(page == 0) };
                let plain = (count > 0).then(|| Zeroizing::new(encode(&partials[..count])))?;
                Some((device.seat.key, device.seat.seal.seal(&mut self.rng, &context, &plain)?))
            });
            let body = Body::KeyShares { page, sealed: sealed.collect() };
            self.say(journal, seat, epoch.number, body)?;
        }
        Ok(())
    }
}
