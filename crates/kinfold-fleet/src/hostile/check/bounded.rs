//! Promise 5: every node stays within its limits. That nothing is dropped to keep them is what the
//! other checkers and the calm show, on the seeds whose limits are cramped.

use anyhow::{Result, ensure};
use kinfold_core::Counters;
use kinfold_core::limits::{FRAME_BYTES_MAX, HEADS_MAX, HOLDERS_MAX, Limits};
use kinfold_core::memory::MemoryDisk;

use crate::hostile::truth;

/// How many quotas a journal may take, with the reserve for what closings name (R16).
const RESERVE_QUOTAS: u64 = HOLDERS_MAX as u64 + 2;

/// The largest commit or statement of honest phones in a trial, by which a node may pass its bound.
const OVERSHOOT_BYTES: u64 = 16 << 10;
/// The same for a liar: a closing with the most heads, each of which is awaited in a row.
const LIE_BYTES: u64 = 256 * HEADS_MAX as u64;

/// The limits of phones and of relays.
pub(in crate::hostile) struct Bounded {
    pub(in crate::hostile) phone: Limits,
    pub(in crate::hostile) relay: Limits,
    pub(in crate::hostile) has_liars: bool,
    /// How many relays may each take their last piece of goods, and then give it to the others.
    pub(in crate::hostile) twins: u64,
}

impl Bounded {
    /// `twins_bytes` have come from twins, past the reserve. Each may bring one filling of its own.
    pub(in crate::hostile) fn stepped(
        &self,
        is_relay: bool,
        counters: &Counters,
        twins_bytes: u64,
    ) -> Result<()> {
        let limits = if is_relay { &self.relay } else { &self.phone };
        let overshoot_bytes = match (self.has_liars, is_relay) {
            // A liar can give each twin another statement, and a twin takes all that another has.
            (true, true) => LIE_BYTES * self.twins,
            (true, false) => LIE_BYTES,
            (false, _) => OVERSHOOT_BYTES,
        };
        let own_bytes = limits.reserved_bytes_max() + overshoot_bytes;
        for (what, used, most) in [
            ("links", counters.links, limits.links_max as u64),
            ("channels", counters.channels, limits.channels_max as u64),
            (
                "bytes",
                counters.held_bytes,
                own_bytes + twins_bytes.min(own_bytes * (self.twins - 1)),
            ),
        ] {
            ensure!(used <= most, "promise 5: it has {used} {what}, and its limit is {most}");
        }
        Ok(())
    }

    /// A relay counts every byte that is on its disk, so the bound on its count bounds the disk.
    pub(in crate::hostile) fn counted(disk: &MemoryDisk, counters: &Counters) -> Result<()> {
        let (counted, stored) = (counters.held_bytes, truth::relay_bytes(disk));
        ensure!(
            counted == stored,
            "promise 5: it counts {counted} bytes, and its disk holds {stored}"
        );
        Ok(())
    }

    pub(in crate::hostile) fn holds(&self, bytes: u64) -> Result<()> {
        // A liar can fill each source's slack for deletes too, and its room for bases.
        let eighths = if self.has_liars { 8 + 1 + 8 } else { 8 };
        let most = RESERVE_QUOTAS * self.phone.journal_bytes_max / 8 * eighths;
        ensure!(bytes <= most, "promise 5: it has {bytes} bytes of facts, and its limit is {most}");
        Ok(())
    }

    pub(in crate::hostile) fn sent(frame: &[u8]) -> Result<()> {
        ensure!(frame.len() <= FRAME_BYTES_MAX, "promise 5: a frame of {} bytes", frame.len());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_relay_passes_its_limit_only_by_what_its_twins_have_brought() {
        let relay = Limits { total_bytes_max: 1 << 18, ..Limits::relay() };
        let own_bytes = relay.reserved_bytes_max() + OVERSHOOT_BYTES;
        let bounded = Bounded { phone: Limits::phone(), relay, has_liars: false, twins: 3 };
        for (twins_bytes, most) in [(0, own_bytes), (9, own_bytes + 9), (1 << 30, 3 * own_bytes)] {
            let passes = |held_bytes| {
                let counters = Counters { held_bytes, ..Counters::default() };
                bounded.stepped(true, &counters, twins_bytes).is_ok()
            };
            assert_eq!([most, most + 1].map(passes), [true, false]);
        }
    }
}
