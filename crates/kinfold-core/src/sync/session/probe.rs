//! Learning how fast a link would carry an upload, at the price of a few KB.
//!
//! An empty frame and a filled one leave together. The time between their arrivals is what the filler took,
//! whatever the round trip is.

use super::Session;
use crate::wire::Message;

#[derive(Default)]
pub(super) struct Probes {
    /// When this side's last one left, and the length of its filler.
    sent: Option<(u64, u64)>,
    /// The peer's reply to that.
    gap_ms: Option<u32>,
    /// When the first half of the peer's own arrived, until the second has.
    begun_ms: Option<u64>,
}

impl Session {
    /// Sends a probe, unless one has left since `since_ms`.
    pub fn probe(&mut self, filler_bytes: u64, since_ms: u64, now_ms: u64) {
        if self.probes.sent.is_none_or(|(sent_ms, _)| sent_ms < since_ms) {
            (self.probes.sent, self.probes.gap_ms) = (Some((now_ms, filler_bytes)), None);
            for bytes in [0, filler_bytes] {
                self.send_general(&Message::Filler(vec![0; bytes as usize]));
                self.seal();
            }
        }
    }

    pub fn on_probed(&mut self, gap_ms: u32) {
        self.probes.gap_ms = Some(gap_ms);
    }

    /// What the last probe has shown, once the peer has replied.
    pub fn probed_bytes_per_s(&self) -> Option<u64> {
        Some(self.probes.sent?.1 * 1_000 / u64::from(self.probes.gap_ms?.max(1)))
    }

    pub(super) fn on_filler(&mut self, filler: &[u8], now_ms: u64) {
        if filler.is_empty() {
            self.probes.begun_ms = Some(now_ms);
        } else if let Some(begun_ms) = self.probes.begun_ms.take() {
            self.send_general(&Message::Probed { gap_ms: now_ms.saturating_sub(begun_ms) as u32 });
        }
    }
}
