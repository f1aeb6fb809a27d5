//! No commit is older than the `as_of` of a look-up, whichever words any mailbox keeps.
//!
//! Each commit needs the closing of a guardian whose word is among any quorum's. So it is enough that no word is dated
//! after its guardian has closed that epoch, or after it was sent. Watching the wire finds that without a look-up.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Result, ensure};
use kinfold_core::tap::{self, Word};
use kinfold_core::{JournalId, SeatKey};

use crate::sim::HostId;

#[derive(Default)]
pub(in crate::hostile) struct AsOf {
    /// When each guardian's closing of each epoch was first sent, by a clock that is right.
    closed_s: BTreeMap<(SeatKey, u64), u64>,
    /// The most that each host's clock has been ahead.
    ahead_s: BTreeMap<HostId, u64>,
    /// The same for the dates that relays have given it.
    told_ahead_s: BTreeMap<HostId, u64>,
}

impl AsOf {
    pub(in crate::hostile) fn set_clock(&mut self, host: HostId, clock_s: i64) {
        let ahead_s = self.ahead_s.entry(host).or_default();
        *ahead_s = (*ahead_s).max(clock_s.try_into().unwrap_or(0));
    }

    /// Notes the dates in a relay's frame that reaches `phone` at `now_s`. Relays forward for each other, and may lie.
    /// While none has, pass them as `honest`: a date then counts only as far as one of their clocks has been ahead.
    pub(in crate::hostile) fn heard(
        &mut self,
        (frame, journal): (&[u8], JournalId),
        (phone, now_s): (HostId, u64),
        honest: Option<Range<HostId>>,
    ) {
        let most_s = honest.map_or(u64::MAX, |relays| {
            self.ahead_s.range(relays).map(|(_, ahead_s)| *ahead_s).max().unwrap_or(0)
        });
        for date_s in tap::wanted_dates_s(frame, journal) {
            let ahead_s = self.told_ahead_s.entry(phone).or_default();
            *ahead_s = (*ahead_s).max(date_s.saturating_sub(now_s).min(most_s));
        }
    }

    /// Checks the words in a frame that is sent at `now_s`, and returns how many it has.
    pub(in crate::hostile) fn sent(
        &mut self,
        (frame, journal): (&[u8], JournalId),
        from: HostId,
        now_s: u64,
    ) -> Result<usize> {
        let closings = tap::said(frame, journal).into_iter();
        for closing in closings.filter(|it| matches!(it.word, Word::Closing(..))) {
            self.closed_s.entry((closing.author, closing.epoch)).or_insert(now_s);
        }
        // A date may be as late as the better of the two clocks has been.
        let [own_s, relays_s] =
            [&self.ahead_s, &self.told_ahead_s].map(|it| it.get(&from).copied().unwrap_or(0));
        let words = tap::words(frame, journal);
        for word in &words {
            let closed =
                self.closed_s.range((word.guardian, word.epoch)..=(word.guardian, u64::MAX));
            let true_s = closed.map(|(_, at_s)| *at_s).min().unwrap_or(now_s);
            ensure!(
                word.wall_s <= true_s + own_s.min(relays_s),
                "as_of: a word that held until {true_s} has a later date: {word:?}"
            );
        }
        Ok(words.len())
    }
}
