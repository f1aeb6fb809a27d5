//! What a guardian's proof says that it holds, and whether this replica holds as much.

use crate::journal::Journal;

use crate::limits::HOLDERS_MAX;
use crate::rows::Rows;
use crate::statement::{Body, Extent, Handed, Holds, Kind, Section};
use crate::{Head, Lane, Result};

const _: () = assert!(HOLDERS_MAX <= u16::BITS as usize);

impl Journal {
    /// The last fact of each current device's logs below `vouched`, unless some of that is not held.
    /// A receipt may cover such a fact only through the head of a device that has left since.
    pub fn heads_to_prove(&self, rows: &mut Rows, vouched: &[Head]) -> Result<Option<Vec<Head>>> {
        let Some(vouched) = self.find_all(rows, vouched)? else { return Ok(None) };
        let mut heads = self.heads(rows, &vouched.ancestors)?;
        heads.retain(|head| self.epoch.has_device(head.log.seat));
        Ok(Some(heads))
    }

    /// The handovers held of each guardian change, by the epoch that it began, oldest first.
    ///
    /// One counts toward a quorum only together with those of the change before, if its guardian has held
    /// those. Only that tells a newcomer that they exist, since 0.6.0 made none.
    pub fn handovers(&self, rows: &mut Rows) -> Result<Vec<(u64, Handed)>> {
        let (mut dealt, mut closed) = (self.epoch.dealt, Vec::new());
        while dealt > 0 {
            closed.push(dealt - 1);
            dealt = self.epoch_at(rows, dealt - 1)?.dealt;
        }
        let (mut deals, mut holds_earlier) = (Vec::new(), false);
        for number in closed.into_iter().rev() {
            let (old, mut by, mut whole) = (self.epoch_at(rows, number)?, 0u16, 0);
            for said in self.statements(rows, Section::of(number), Kind::Handover)? {
                by |= old.circle.guardian(said.author).map_or(0, |index| 1 << index);
                let needs_earlier = matches!(said.body, Body::Handover { has_earlier: true, .. });
                whole += usize::from(holds_earlier || !needs_earlier);
            }
            holds_earlier = whole >= old.quorum();
            deals.push((number + 1, Handed { by, is_quorum: holds_earlier }));
        }
        Ok(deals)
    }

    /// Whether this replica has each commit and each current device's fact that `holds` names.
    pub fn holds_as_much(&self, rows: &mut Rows, holds: &Holds, extent: Extent) -> Result<bool> {
        let current = holds.heads.iter().filter(|head| self.epoch.has_device(head.log.seat));
        Ok(holds.epoch <= self.epoch.number && self.holds_within(rows, current, extent)?)
    }

    pub(in crate::journal) fn holds_within<'a>(
        &self,
        rows: &mut Rows,
        heads: impl Iterator<Item = &'a Head>,
        extent: Extent,
    ) -> Result<bool> {
        let needed = heads.filter(|it| extent == Extent::Everything || it.log.lane != Lane::Bulk);
        Ok(self.not_held(rows, &Vec::from_iter(needed.copied()))?.is_empty())
    }
}
