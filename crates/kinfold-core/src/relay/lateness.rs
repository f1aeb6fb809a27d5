//! Who serves: a relay whose rounds stay late makes way for a twin whose rounds are in time.
//!
//! Each relay tells all others, on their trunks, for which [`Share`] of the phones it takes new legs. One that is late
//! takes none, and sends elsewhere the phones that it keeps waiting, if a twin takes them. So while all three are late,
//! nobody moves. No answer rests on any of this. journal/who-serves.md has the reasons.

use std::sync::Mutex;

use serde::{Deserialize, Serialize};

use super::{CELL_WAIT_MS, Mailboxes, lock};
use crate::limits::SHED_JOURNALS_PER_S_MAX;
use crate::{PeerKey, Time};

/// A wait for a round, or a sync, is long from then on. That is also about when the door begins to refuse.
pub(super) const LONG_MS: u64 = CELL_WAIT_MS / 4;
/// A relay is late once long waits and refusals have gone on for this long, with no pause as long.
pub(super) const LASTING_MS: u64 = CELL_WAIT_MS / 2;
/// After that its share grows by one part in this time.
const PART_MS: u64 = CELL_WAIT_MS;
/// A relay is stuck for this long after a sync has outlasted a phone's wait, so also early in its next one.
const STUCK_MS: u64 = 2 * CELL_WAIT_MS;
const PARTS: u8 = 16;
const BEATS_PER_S: u64 = 8;

/// So many parts of all phones. A phone is in the same part at each relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Share(u8);

#[derive(Default)]
pub(super) struct Lateness(Mutex<Record>);

#[derive(Default)]
struct Record {
    /// When the last run of long waits and refusals began, and how far it has gone.
    run: Option<(u64, u64)>,
    /// When it was last late.
    late_ms: Option<u64>,
    stuck_until_ms: u64,
    /// Until when its syncs count as slow.
    slow_until_ms: u64,
    /// The last beat in which phones were sent elsewhere, and how many journals they had here.
    shed: (u64, usize),
}

impl Share {
    pub const NONE: Self = Self(0);
    pub const ALL: Self = Self(PARTS);

    pub fn has(self, phone: PeerKey) -> bool {
        phone.0[30] % PARTS < self.0
    }
}

impl Record {
    fn note(&mut self, (began_ms, now_ms): (u64, u64)) {
        let goes_on = |(_, last_ms): &(u64, u64)| began_ms < last_ms + LASTING_MS;
        let (first_ms, last_ms) = self.run.filter(goes_on).unwrap_or((began_ms, now_ms));
        let (first_ms, last_ms) = *self.run.insert((first_ms.min(began_ms), last_ms.max(now_ms)));
        if first_ms + LASTING_MS <= last_ms {
            self.late_ms = Some(last_ms);
        }
    }

    fn share(&self, now_ms: u64) -> Share {
        let calm_ms = self.late_ms.map_or(u64::MAX, |at_ms| now_ms.saturating_sub(at_ms));
        Share((calm_ms / PART_MS).min(PARTS.into()) as u8)
    }

    /// The count of this beat, unless that is used up.
    fn room_to_shed(&mut self, now_ms: u64) -> Option<&mut usize> {
        self.shed = self.shed.max((now_ms * BEATS_PER_S / 1000, 0));
        Some(&mut self.shed.1).filter(|it| **it < SHED_JOURNALS_PER_S_MAX / BEATS_PER_S as usize)
    }
}

impl Mailboxes {
    /// Whether its rounds are late, while a twin takes phones.
    pub fn is_making_way(&self, now: Time) -> bool {
        self.share(now) == Share::NONE && self.twins_share(now) > Some(Share::NONE)
    }

    /// Says that a question has waited long, since `since_ms`. It may have to see one round out and wait for the next.
    /// If all three are far apart, that much is no strain: a phone would wait as long at a twin.
    pub(super) fn note_long_wait(&self, since_ms: u64, now: Time) {
        let round_trip_ms = self.forwarder().and_then(|it| it.common_round_trip_ms(now));
        let way_ms = round_trip_ms.map(|it| 2 * it).filter(|it| *it >= LONG_MS).unwrap_or(0);
        if since_ms + way_ms + LONG_MS <= now.monotonic_ms {
            self.note_strain(since_ms + way_ms, now);
        }
    }

    /// Says that something has waited long, since `began_ms`, or has just been refused for the load.
    pub(super) fn note_strain(&self, began_ms: u64, now: Time) {
        let (mut record, now_ms) = (lock(&self.lateness.0), now.monotonic_ms);
        let before = record.share(now_ms);
        record.note((began_ms, now_ms));
        if record.share(now_ms) < before {
            drop(record);
            self.forwarder().inspect(|forwarder| forwarder.wake_trunks());
        }
    }

    /// The phones for which it takes new legs before a twin does. Its syncs count too, since they go on without phones.
    pub(super) fn share(&self, now: Time) -> Share {
        self.note_long_sync(now);
        self.note_long_disk_work(now);
        lock(&self.lateness.0).share(now.monotonic_ms)
    }

    /// Whether a sync has lately been long.
    pub(super) fn has_slow_syncs(&self, now: Time) -> bool {
        self.note_long_sync(now);
        now.monotonic_ms < lock(&self.lateness.0).slow_until_ms
    }

    /// Call it at the end of each, since a look may miss one that is only just long.
    pub(super) fn note_long_sync(&self, now: Time) {
        let sync_ms = self.sync_ms(now);
        if sync_ms >= LONG_MS {
            lock(&self.lateness.0).slow_until_ms = now.monotonic_ms + CELL_WAIT_MS;
            self.note_strain(now.monotonic_ms - sync_ms, now);
        }
    }

    /// Whether its syncs take longer than phones wait, and than three of a twin's rounds. A twin that is merely late then serves them better.
    pub(super) fn is_stuck(&self, now: Time) -> bool {
        let sync_ms = self.sync_ms(now);
        // One commit may take several syncs, also where all three disks are alike.
        let is_stuck = sync_ms >= CELL_WAIT_MS && sync_ms > 3 * self.quickest_twin_ms();
        let mut record = lock(&self.lateness.0);
        if is_stuck {
            record.stuck_until_ms = now.monotonic_ms + STUCK_MS;
        }
        now.monotonic_ms < record.stuck_until_ms
    }

    /// Whether to send elsewhere a phone that it keeps waiting. That will ask about all its `journals` again.
    pub(super) fn sheds(&self, phone: PeerKey, journals: usize, now: Time) -> bool {
        let record = || lock(&self.lateness.0);
        let may = self.share(now) == Share::NONE
            && { record().room_to_shed(now.monotonic_ms).is_some() }
            && self.forwarder().is_some_and(|it| it.has_readier_twin(phone, now));
        may && record().room_to_shed(now.monotonic_ms).map(|it| *it += journals.max(1)).is_some()
    }

    /// Whether all its phones should try another address. Silent twins are no reason if they are heard on their trunks,
    /// and have no room for all.
    pub(super) fn is_cut_off(&self, now: Time) -> bool {
        self.twins.as_ref().is_some_and(|twins| {
            twins.is_cut_off(now)
                && (twins.stands_aside() || self.twins_share(now).is_none_or(|it| it == Share::ALL))
        })
    }

    /// The larger of its twins' shares, unless neither is known to serve.
    pub(super) fn twins_share(&self, now: Time) -> Option<Share> {
        self.forwarder()?.twins_share(now)
    }
}
