//! What a device must remember of its own identity's journal.

use serde::{Deserialize, Serialize};

use crate::node::home::stretches::Keyed;
use crate::{Boot, Hash, Head, OperationId, SeatKey};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(in crate::node) struct DeviceRecord {
    /// Whether it has the keys and the earlier facts, so that it may show the data.
    pub ready: bool,
    /// Whether it is ready only once its own base is acknowledged.
    pub needs_base: bool,
    pub stream: u32,
    /// The tips of its own logs. After a tip that went missing may come the last fact that was held.
    pub written: Vec<Head>,
    /// The tips of those logs of its earlier seats in which an orphan stands.
    pub orphaned: Vec<Head>,
    /// Its writes that may not be settled, so that it can name them if it loses them (R5).
    pub at_risk: Vec<Keyed>,
    /// It has been upgraded, and has yet to dismiss the orphans that old writes only hide.
    pub has_old_discards: bool,
    /// Saves may be missing, and it has not yet asked a peer for them.
    pub unsure: bool,
    /// It has asked, and those that a peer has are large values that wait for an unmetered link.
    pub awaits_large: bool,
    pub objections: Vec<Hash>,
    pub consenting: Consenting,
    /// When it last challenged its guardians.
    pub challenged: Moment,
    pub setting: Option<Setting>,
    pub wants_challenge: bool,
    /// The start of the nonce of each of its last challenges, newest first.
    pub challenges: Vec<u32>,
    /// The time of the last challenge that each guardian met.
    pub proved: Vec<(SeatKey, Moment)>,
    /// The time of the last one that each answered without its facts, if it has met none since.
    pub lacked: Vec<(SeatKey, Moment)>,
    pub revoking: Revoking,
    /// The first note of a removed device whose turn it is in the next wake.
    pub next_note: u64,
    /// The date of the invitation behind each seat that an open operation would give.
    pub invited: Vec<(SeatKey, Moment)>,
    /// When this device began to keep such dates. What an earlier release admitted counts from then.
    pub dates_since: Option<Moment>,
}

/// A device's part in ending waits (R17, R18). A wait is named by the epoch that it began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(in crate::node) struct Consenting {
    /// Its app has read or saved since it heard of each wait up to this one.
    pub used_in: u64,
    /// The last wait whose end it has consented to or seen approved, while that may still count.
    pub signed_up_to: Option<u64>,
    /// The request for a deletion to which its owner has consented in advance, and that wait.
    pub final_operation: Option<OperationId>,
    pub in_advance: Option<u64>,
    /// The oldest wait in the last release for which it needed yeses, and the steady time of that.
    pub asked: Option<(u64, u64)>,
    /// The last question whose code it gave its app, and the steady time of that.
    pub told: Option<(Hash, u64)>,
}

/// How things stood at a device's last challenge.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::node) struct Setting {
    /// The deal whose shares it asked for.
    pub dealt: u64,
    pub boot: Boot,
    /// The steady time of the first challenge in that run of the machine.
    pub first_s: u64,
    /// Each seat that was reported lost, with the steady time of the first challenge after that.
    pub reported: Vec<(SeatKey, u64)>,
    /// For each guardian, the steady time of the oldest challenge that it may not have met.
    pub unanswered: Vec<(SeatKey, u64)>,
}

/// A time by both clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(in crate::node) struct Moment {
    pub wall_s: u64,
    pub steady_s: u64,
}

/// How far a device has come with delivering the revocations of removed phones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(in crate::node) struct Revoking {
    /// The last epoch in which it has looked for removals.
    pub epoch: Option<u64>,
    /// The days online on which it is still to deliver them, and the last on which it did.
    pub days_left: u8,
    pub day: u64,
}

impl DeviceRecord {
    /// The last saves of its own that it must hold, or else report as lost.
    pub fn saves(&self) -> impl Iterator<Item = &Head> {
        self.written.iter().chain(&self.orphaned)
    }

    /// Moves to logs that follow nothing yet. Those in use follow all that the device has seen.
    pub fn take_unused_stream(&mut self) {
        let is_used = self.written.iter().any(|it| it.log.device_stream() == self.stream);
        self.stream = self.stream.wrapping_add(is_used.into());
    }
}
