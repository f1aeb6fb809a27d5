//! Telling the other devices that this one has lost pending saves.
//!
//! Their parked writes that follow those saves wait until it begins a later stream. Their
//! [copies](super::copy) then dismiss the lost saves by descending from that stream's first fact.
//! So it begins the stream at once, with a marker, which replaces nothing and follows nothing.

use super::again::has_later_stream;
use crate::journal::Journal;
use crate::node::Owner;
use crate::{Error, Head, Lane, Result};

impl Owner<'_> {
    pub(in crate::node) fn mark_loss(&mut self, journal: &mut Journal) -> Result<()> {
        let Some(device) = self.home.device(journal) else { return Ok(()) };
        let record = &self.home.keeper.record(journal.id)?.device;
        let is_unmarked = |head: &Head| {
            head.log.seat == device.number
                && head.log.device_stream() < record.stream
                && journal.highest(head.log) < head.seq
                && !has_later_stream(journal, head.log)
        };
        if record.unsure
            || !self.net.has_fetched(journal.id)
            || journal.epoch.devices.len() < 2
            || !record.written.iter().any(is_unmarked)
        {
            return Ok(());
        }
        match self.write_fact(journal, Lane::Main, true, &[], Vec::new(), 0) {
            Err(error @ Error::Disk(_)) => Err(error),
            // If it cannot save just now, a later wake does it.
            _ => self.seal(journal),
        }
    }
}
