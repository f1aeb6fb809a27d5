//! What a device must remember of its own identity's journal.

use serde::{Deserialize, Serialize};

use super::{ReadOnly, Record, advance};
use crate::journal::Opposition;
use crate::limits::SITTINGS_MAX;
use crate::node::env::stretches::{self, Keyed, Stretch};
use crate::{Boot, Hash, Head, Key, LogId, OperationId, SeatKey};

pub(in crate::node) type DeviceRecord = ReadOnly<DeviceFields>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(in crate::node) struct DeviceFields {
    /// Whether it has the keys and the earlier facts, so that it may show the data.
    pub ready: bool,
    /// Whether it is ready only once its own base is acknowledged.
    pub needs_base: bool,
    pub stream: u32,
    /// The tips of its own logs. After a tip that went missing may come the last fact that was held.
    pub written: Vec<Head>,
    /// The tips of those logs of its earlier seats in which an orphan stands, and the last lost fact
    /// before each log's parked runs once those may go.
    pub orphaned: Vec<Head>,
    /// Its writes that may not be settled, so that it can name them if it loses them (R5).
    pub at_risk: Vec<Keyed>,
    /// It has been upgraded, and has yet to dismiss the orphans that old writes only hide.
    pub has_old_discards: bool,
    /// Saves may be missing, and it has not yet asked a peer for them.
    pub unsure: bool,
    /// It has asked, and goes on without them: they wait for an unmetered link, or a peer is long in bringing them.
    pub saves_meanwhile: bool,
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

impl Consenting {
    /// As `signed_up_to`: each wait that has begun by the device's next fetch.
    pub const ANY_WAIT: Option<u64> = Some(u64::MAX);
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
    /// Both are 0 until it has any to deliver. Up to 0.8.0 they counted days.
    begun: (u8, u64),
}

impl Revoking {
    pub fn has_begun(self) -> bool {
        self.begun != (0, 0)
    }

    pub fn begun(self) -> Self {
        Self { begun: (1, 0), ..self }
    }
}

/// Its saves.
impl DeviceRecord {
    /// The last saves of its own that it must hold, or else report as lost.
    pub fn saves(&self) -> impl Iterator<Item = &Head> {
        self.written.iter().chain(&self.orphaned)
    }

    /// Its unsettled writes of `key` up to a position of one of its logs. Of those that an earlier
    /// release made, it knows no more than that position.
    pub fn writes_up_to(&self, end @ (log, last): (LogId, u64), key: &Key) -> Vec<Stretch> {
        let (bit, mut writes) = (key_bit(&key.context, &key.name), vec![Stretch::up_to(end)]);
        for &(it, keys) in &self.at_risk {
            if it.log == log && it.first <= last && keys & bit != 0 {
                writes.push(Stretch { last: last.min(it.last), ..it });
            }
        }
        writes
    }

    /// Moves to logs that follow nothing yet. Those in use follow all that the device has seen.
    pub fn take_unused_stream(&mut self) {
        let is_used = self.written.iter().any(|it| it.log.device_stream() == self.stream);
        self.0.stream = self.stream.wrapping_add(is_used.into());
    }

    /// Its next saves go into the logs of `stream`.
    pub fn turn_to_stream(&mut self, stream: u32) {
        self.0.stream = stream;
    }

    /// It has signed one of its logs up to `tip`.
    pub fn extend_log(&mut self, tip: Head) {
        advance(&mut self.0.written, &[tip]);
    }

    /// A repair has given it back one of its logs up to `head`.
    pub fn regain(&mut self, head: Head) {
        self.0.written.retain(|it| it.log != head.log || it.seq > head.seq);
        self.0.written.push(head);
    }

    /// It has found which of its tips are settled or missing, and these `heads` are left to remember.
    pub fn review_logs(&mut self, heads: Vec<Head>) {
        self.0.written = heads;
    }

    /// It has saved again what an earlier seat left unsettled up to `tip`.
    pub fn forget_saved_again(&mut self, tip: Head) {
        self.0.written.retain(|head| *head != tip);
    }

    pub fn give_up_log(&mut self, log: LogId) {
        self.0.written.retain(|head| head.log != log);
    }

    /// These are the `tips` of its earlier seats' logs in which an orphan stands.
    pub fn find_orphans(&mut self, tips: Vec<Head>) {
        self.0.orphaned = tips;
    }

    /// It has lost the fact `gap`, whose hash nothing else will keep.
    pub fn find_gap(&mut self, gap: Head) {
        self.0.orphaned.push(gap);
    }

    /// Forgets the writes that it can no longer lose, given the last such position in each log.
    pub fn settle_writes(&mut self, ends: &[(LogId, u64)]) {
        let is_safe =
            |it: &Stretch| ends.iter().any(|&(log, last)| log == it.log && it.last <= last);
        self.0.at_risk.retain(|(it, _)| !is_safe(it));
    }

    pub fn dismiss_old_discards(&mut self) {
        self.0.has_old_discards = false;
    }

    /// It has looked for saves of its own that are missing.
    pub fn review_missing(&mut self, unsure: bool, saves_meanwhile: bool) {
        (self.0.unsure, self.0.saves_meanwhile) = (unsure, saves_meanwhile);
    }
}

/// Becoming ready.
impl DeviceRecord {
    /// Its recovery has been committed. It may have been ready in a seat that it was invited to.
    pub fn win_recovery(&mut self) {
        (self.0.ready, self.0.needs_base) = (false, true);
    }

    pub fn become_ready(&mut self) {
        (self.0.ready, self.0.needs_base) = (true, false);
        self.want_challenge();
    }

    /// It has a seat of the genesis. Or its vault is stale, it has no device's seat, and has fetched all that it may have shown.
    pub fn do_without_base(&mut self) {
        self.0.needs_base = false;
    }
}

/// Challenges.
impl DeviceRecord {
    pub fn want_challenge(&mut self) {
        self.0.wants_challenge = true;
    }

    /// It is about to challenge its guardians in this `setting`.
    pub fn expect_answers(&mut self, setting: Setting) {
        self.0.setting = Some(setting);
    }

    /// Its next challenge begins with `round`. It remembers that of `rounds_max` challenges.
    pub fn ask_for_seal_keys(&mut self, round: u32, rounds_max: usize) {
        self.0.challenges.insert(0, round);
        self.0.challenges.truncate(rounds_max);
    }

    pub fn challenge(&mut self, now: Moment) {
        (self.0.challenged, self.0.wants_challenge) = (now, false);
    }

    pub fn check_proofs(&mut self, proved: Vec<(SeatKey, Moment)>, lacked: Vec<(SeatKey, Moment)>) {
        (self.0.proved, self.0.lacked) = (proved, lacked);
    }

    pub fn expect_no_answers(&mut self) {
        if let Some(setting) = &mut self.0.setting {
            setting.unanswered.clear();
        }
    }

    /// Counts no proof so far as fresh. The reports that void proofs are only in the data folder,
    /// which can be put back.
    pub(super) fn outdate_proofs(&mut self) {
        if let Some(setting) = &mut self.0.setting {
            setting.first_s = self.0.challenged.steady_s.saturating_add(1);
        }
    }
}

/// Objections, consent, revocations and invitations.
impl DeviceRecord {
    /// It objects to `id`, and goes on objecting to the `others`.
    pub fn object(&mut self, id: Hash, others: Vec<Hash>) {
        self.0.objections = others;
        self.0.objections.insert(0, id);
    }

    pub fn forget_cancel(&mut self) {
        self.0.objections.retain(|it| !Opposition::is_cancel(it));
    }

    pub fn review_consenting(&mut self, consenting: Consenting) {
        self.0.consenting = consenting;
    }

    pub fn withdraw_advance_consent(&mut self) {
        self.0.consenting.in_advance = None;
    }

    pub fn advance_revoking(&mut self, revoking: Revoking) {
        self.0.revoking = revoking;
    }

    /// It has sent the revocations in the notes before `next`.
    pub fn send_notes_up_to(&mut self, next: u64) {
        self.0.next_note = next;
    }

    pub fn date_invitations(&mut self, dates: Vec<(SeatKey, Moment)>) {
        self.0.invited = dates;
    }

    pub fn begin_dates(&mut self, now: Moment) {
        self.0.dates_since = Some(now);
    }
}

impl Record {
    pub fn has_written(&self, log: LogId) -> bool {
        self.device.written.iter().any(|head| head.log == log)
    }

    /// Whether it has its data, but for saves of its own that a peer may have.
    pub fn lacks_only_own_saves(&self) -> bool {
        self.has_its_data() && self.device.unsure
    }

    /// Notes a `write` of this device, and forgets those in the logs that it has done with.
    pub fn note_write(&mut self, write: Stretch, context: &str, name: &str) {
        let mut list = std::mem::take(&mut self.0.device.0.at_risk);
        list.retain(|(it, _)| {
            it.log == write.log || self.device.saves().any(|tip| tip.log == it.log)
        });
        stretches::add(&mut list, (write, key_bit(context, name)), SITTINGS_MAX);
        self.0.device.0.at_risk = list;
    }
}

fn key_bit(context: &str, name: &str) -> u64 {
    1 << (Hash::of("kinfold 1 key bit", &(context, name)).short() % u64::from(u64::BITS))
}
