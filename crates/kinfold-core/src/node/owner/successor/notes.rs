//! Copying the notes of whom the owner guards (R20).

use super::Copying;
use crate::ids::encode;
use crate::journal::Journal;
use crate::limits::WARD_NOTES_MAX;
use crate::node::Owner;
use crate::node::owner::values::wards::{INHERITED, Note};
use crate::{Key, Lane, Result, Version};

impl Owner<'_> {
    /// Copies the notes of the devices that `former` has removed. That takes no word from the owner,
    /// since a quorum has committed each removal.
    pub(in crate::node) fn inherit_notes(
        &mut self,
        former: &mut Journal,
        successor: &mut Journal,
    ) -> Result<()> {
        if !self.env.has_removed_since(former, 0)? {
            return Ok(());
        }
        self.open_former(former)?;
        let mut pass = self.begin_review(successor, None)?;
        self.copying(former, successor, &mut pass, |copying| copying.copy_removed_notes())
    }
}

impl Copying<'_, '_> {
    /// Copies another phone's note of a ward. Its revocations would be delivered once this phone
    /// is removed, so they stay behind.
    pub(super) fn copy_note(&mut self, key: &Key, current: &Version) -> Result<()> {
        let is_own = key.name.ends_with(&self.owner.env.card()?.contact.key.to_string());
        if !is_own
            && !self.is_covered(&current.save)?
            && !self.relies_on_key(key)?
            && let Some(note) = Note::read(&self.read(|owner, it| owner.value(it, current))?)
        {
            let note = encode(&Note { revocations: Vec::new(), ..note });
            let parents = self.owner.seen(self.successor)?;
            self.write_own(Lane::Main, key, &note, parents)?;
        }
        Ok(())
    }

    /// Copies the notes of removed devices whole, so that the successor goes on revoking their seats.
    pub(super) fn copy_removed_notes(&mut self) -> Result<()> {
        self.visit_uninherited(|copying, key, note| {
            copying.write_own(Lane::Main, key, &encode(note), Vec::new()).map(drop)
        })
    }

    /// Visits each such note that the successor lacks, with its key there.
    pub(super) fn visit_uninherited(
        &mut self,
        mut visit: impl FnMut(&mut Self, &Key, &Note) -> Result<()>,
    ) -> Result<()> {
        for first in (0..).step_by(WARD_NOTES_MAX) {
            let (saves, _) = self.read(|owner, former| owner.removed_notes(former, first))?;
            if saves.is_empty() {
                break;
            }
            for save in saves {
                let key = Key::new(INHERITED, format!("{:.32}", save.fact));
                if !self.has_moved_on(save.log.seat)?
                    && !self.relies_on_key(&key)?
                    && let Some(note) = self.read(|owner, former| owner.note(former, &save))?
                    && !note.revocations.is_empty()
                {
                    visit(self, &key, &note)?;
                }
            }
        }
        Ok(())
    }

    /// Whether the phone of a former `seat` is a device only of the successor now. A thief who removes
    /// it from the former identity must not end its seats as a guardian.
    fn has_moved_on(&mut self, seat: u32) -> Result<bool> {
        let (phone, _) = self.read(|owner, former| owner.author(former, seat))?;
        let is_in = |it: &Journal| it.epoch.devices.iter().any(|it| it.seat.phone() == phone);
        Ok(is_in(self.successor) && !is_in(self.former))
    }
}
