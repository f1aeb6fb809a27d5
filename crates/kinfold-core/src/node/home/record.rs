//! What a phone's vault remembers (R13).

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::cards::CardKey;
use crate::chain::Beginning;
use crate::crypto::Signature;
use crate::node::home::journal_home::JournalHome;
use crate::proposal::ProposalId;
use crate::roster::{Circle, Epoch, Seat};
use crate::statement::Statement;
use crate::{
    Answer, Boot, Contact, FormerIdentity, Hash, Head, IdentityId, Invitation, JournalId,
    OperationId, OperationState, PeerKey, Request, Role, SeatKey,
};

/// More statements than one flush signs.
const SKIPPED_VERSIONS: u64 = 1 << 16;
const SKIPS_MAX: usize = 16;

/// What binds a phone in one journal, and how to find that journal again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::node) struct Record {
    pub role: Role,
    pub owner: String,
    pub identity: Option<IdentityId>,
    pub contacts: Vec<Contact>,
    pub home: JournalHome,
    /// The mailboxes that a token named, and that this phone would not dial otherwise.
    pub mailboxes: Vec<Contact>,
    /// Where each of their relays last gave it a link. No token pushes those out.
    pub reached: Vec<Contact>,
    /// A phone that took its seat under 0.5.0 has none until a device hands it over.
    pub card_key: Option<CardKey>,
    /// A digest of the cards, its own too, that this record is in line with.
    pub cards: u64,
    /// The seats for which it may sign.
    pub seats: Vec<SeatKey>,
    /// The one of them that is not in the roster yet.
    pub unseated: Option<SeatKey>,
    /// The invitation that it answered with that seat.
    pub invited: Option<(Role, u64)>,
    /// The seats that it had when its vault was found stale. Their keys open, but never sign.
    pub lost: Vec<SeatKey>,
    pub recall: Recall,
    /// The key that will sign the genesis.
    pub founding: Option<SeatKey>,
    /// The genesis that it has signed, until a quorum of guardians is known to hold it.
    pub genesis: Option<Box<Beginning>>,
    /// It has left the roster and only serves the commits.
    pub retired: bool,
    /// Set once the identity has been deleted: when this phone last began to tell the mailboxes so.
    pub told_of_end_s: Option<u64>,
    /// A digest of what the owner's own journal notes about this phone's seats in this one.
    pub noted: Option<u64>,
    /// The epoch in which `owner` was last renamed, and how many renames there have been.
    pub renamed: (u64, u64),
    /// The owner's name when this phone took its seat, once the journal has given another.
    pub first_owner: Option<String>,

    /// The version of its last statement.
    pub version: u64,
    /// The versions after which it skipped [`SKIPPED_VERSIONS`], each time it lost a data folder.
    pub skips: Vec<u64>,
    /// The genesis and commits that it held when it last spoke or showed a view.
    pub chain: u64,
    /// The settled heads that it last showed.
    pub shown: Vec<Head>,
    /// The data folder holds less than this record says (R14).
    pub behind: bool,
    /// The revocations of holders that have not left, which no lost data folder may undo.
    pub revoked: Vec<Statement>,

    pub guardian: GuardianRecord,
    pub device: DeviceRecord,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(in crate::node) struct GuardianRecord {
    /// The heads that its receipts and closings name.
    pub held: Vec<Head>,
    pub vote: Option<Statement>,
    pub closing: Option<Statement>,
    /// It signs no closing for an epoch below this one.
    pub next_closing: u64,
    /// The requests that it was handed or has answered, in this generation or a later one, and
    /// its yes to the one that began this generation.
    pub requests: Vec<(Request, Answer)>,
    /// Its latest answers about guardian changes and compactions.
    pub answers: Vec<(Hash, bool)>,
    /// The hash of the stance that it last published.
    pub stance: Option<Hash>,
    pub taken_over: u64,
    /// The guardian changes of whose handovers it has held a quorum, by the epochs that they began.
    pub handed: Vec<u64>,
    pub notice: Option<Notice>,
    /// As a leaver: when it may drop the data even if some of the new set lack it.
    pub free_at_s: Option<u64>,
    /// Its closings before `closing` that a take-over may need, oldest first (R10).
    pub late_closings: Vec<Statement>,
    pub earlier: EarlierSeats,
    /// Set while only relays answer that the owner may never dial: from when those will do.
    pub unheard_until_s: Option<u64>,
    pub held_deals: Vec<HeldDeal>,
    /// The last questions about the end of a wait that it has told its app of.
    pub told: Option<Hash>,
}

/// A proposed deal that a guardian has seen without a `Ready` from all who stay (R10).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::node) struct HeldDeal {
    pub epoch: u64,
    /// The start of the proposal's hash.
    pub proposal: u64,
    /// The steady time from which it passes over the silent ones.
    pub until_s: u64,
}

/// What a holder that has resigned does with its copy.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(in crate::node) enum Notice {
    /// It keeps it for as long as anyone may count on it.
    Keeps,
    /// It drops it once it has told the owner so,
    Drops,
    /// or without telling.
    DropsNow,
}

/// The seats that a guardian had when it got a fresh one while it was behind. They may still owe
/// closings, but give none until it holds again what they vouched for.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(in crate::node) struct EarlierSeats {
    pub seats: Vec<SeatKey>,
    pub held: Vec<Head>,
}

/// The proposals that a guardian's vote and closing in one epoch need, and the statements that
/// hold them and make them eligible.
#[derive(Serialize, Deserialize)]
pub(in crate::node) struct Grounds {
    pub epoch: u64,
    pub proposals: BTreeSet<ProposalId>,
    pub statements: Vec<Statement>,
    /// The spans of each compaction among those, which are left out there.
    pub spans: Vec<Vec<u8>>,
}

/// Whether a record knows all that its phone has shown of the journal (R15).
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(in crate::node) enum Recall {
    Whole,
    /// The vault was found stale, and the phone has had no new seat since.
    Stale,
    /// The same, but it has since learned that it is out of the roster.
    StaleAndLeft,
}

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
    pub at_risk: Vec<super::stretches::Keyed>,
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

/// The identity of which a phone is a device, and its operations.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(in crate::node) struct Own {
    pub journal: Option<JournalId>,
    pub open: Vec<OpenOperation>,
    pub finished: Vec<(OperationId, OperationState)>,
    pub operations: u64,
    pub recovery: Option<OperationId>,
    /// The nonce of a guardian change that waits for a newcomer, and since when it has.
    pub stalled: Option<(u64, u64)>,
    pub former: Option<Former>,
}

/// The identity that a phone's own succeeds, of which it still has a seat and the journal (R20).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::node) struct Former {
    pub journal: JournalId,
    /// That identity as the phone knew it when it set it aside.
    pub claimed: FormerIdentity,
    /// Its operations, which go on only if the phone returns to it.
    pub open: Vec<OpenOperation>,
    /// The phone has yet to copy its values.
    pub owes_copy: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::node) struct OpenOperation {
    pub id: OperationId,
    pub nonce: u64,
    pub intent: Intent,
    pub state: OperationState,
    /// The epoch in which it was last proposed, and by which seat.
    pub proposed: Option<(u64, SeatKey)>,
    /// The genesis and commits that the phone held when it was asked for this.
    pub chain: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::node) enum Intent {
    Rotate,
    SeatDevice(Seat, Signature),
    RemoveDevice(PeerKey),
    Deal(Circle),
    Compact,
    Recover {
        request: Request,
        threshold: u8,
        expected_bytes: u64,
    },
    /// A guardian change that waits in vain, and why. It is open until its epoch has ended.
    Withdraw(String),
    CancelCompactions,
    Delete,
}

impl Record {
    pub fn new(role: Role) -> Self {
        Self {
            role,
            owner: String::new(),
            identity: None,
            contacts: Vec::new(),
            mailboxes: Vec::new(),
            reached: Vec::new(),
            home: JournalHome::default(),
            card_key: None,
            cards: 0,
            seats: Vec::new(),
            unseated: None,
            invited: None,
            lost: Vec::new(),
            recall: Recall::Whole,
            founding: None,
            genesis: None,
            retired: false,
            told_of_end_s: None,
            noted: None,
            renamed: (0, 0),
            first_owner: None,
            version: 0,
            skips: Vec::new(),
            chain: 0,
            shown: Vec::new(),
            behind: false,
            revoked: Vec::new(),
            guardian: GuardianRecord::default(),
            device: DeviceRecord::default(),
        }
    }

    pub fn invitation(&self, journal: JournalId, role: Role) -> Invitation {
        Invitation {
            journal,
            role,
            owner: self.owner.clone(),
            identity: self.identity,
            chain: self.chain,
            contacts: self.contacts.clone(),
            card_key: self.card_key.clone(),
            mailboxes: Vec::new(),
            home: Default::default(),
            terms: None,
            claim: None,
        }
    }

    /// Whether `statement` is by one of this phone's seats and yet never reached this vault.
    pub fn forgot(&self, statement: &Statement) -> bool {
        self.seats.contains(&statement.author) && !self.has_used(statement.version)
    }

    /// Whether `statement` may be one that a crash kept from this vault. A guardian's would still
    /// count after its seat is lost, against whatever that seat went on to say.
    pub fn may_be_unsaid(&self, statement: &Statement) -> bool {
        let lost = self.role == Role::Guardian && self.lost.contains(&statement.author);
        self.forgot(statement) || (lost && !self.has_used(statement.version))
    }

    /// Leaves out the versions that a lost data folder may have used just before a crash.
    pub fn skip_versions(&mut self) {
        self.skips.drain(..self.skips.len().saturating_sub(SKIPS_MAX - 1));
        self.skips.push(self.version);
        self.version = self.version.saturating_add(SKIPPED_VERSIONS);
    }

    /// This phone's seat in `epoch`.
    pub fn seat_in(&self, epoch: &Epoch) -> Option<(Role, SeatKey)> {
        self.seats.iter().find_map(|key| Some((epoch.seat(*key)?.0, *key)))
    }

    /// This phone's seat among the guardians of `circle`, with its index.
    pub fn guardian_in(&self, circle: &Circle) -> Option<(usize, SeatKey)> {
        self.seats.iter().find_map(|key| Some((circle.guardian(*key)?, *key)))
    }

    /// Gives up every seat: what they said may no longer all be remembered (R15).
    pub fn lose_seats(&mut self) {
        self.lost.extend(self.seats.drain(..).chain(self.founding.take()));
        (self.unseated, self.recall) = (None, Recall::Stale);
        self.guardian = GuardianRecord::default();
        self.device = DeviceRecord { needs_base: true, ..DeviceRecord::default() };
    }

    /// Notes that it is out of the roster, and has no more to do with the journal.
    pub fn retire(&mut self) {
        (self.retired, self.seats, self.revoked) = (true, Vec::new(), Vec::new());
        if self.is_stale() {
            self.recall = Recall::StaleAndLeft;
        }
    }

    pub fn is_deleted(&self) -> bool {
        self.told_of_end_s.is_some()
    }

    /// Whether its phone may have shown more than it knows.
    pub fn is_stale(&self) -> bool {
        self.recall != Recall::Whole
    }

    /// The keys that the vault keeps for it. A holder that has dropped the data needs no lost one.
    pub fn keys(&self) -> impl Iterator<Item = &SeatKey> {
        let lost = self.lost.iter().filter(|_| !self.retired || self.role == Role::Device);
        self.seats.iter().chain(&self.founding).chain(lost)
    }

    fn has_used(&self, version: u64) -> bool {
        let skipped =
            |after: &u64| (1..=SKIPPED_VERSIONS).contains(&version.saturating_sub(*after));
        version <= self.version && !self.skips.iter().any(skipped)
    }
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

impl Own {
    pub fn request(&self) -> Option<&Request> {
        self.open.iter().find_map(|operation| match &operation.intent {
            Intent::Recover { request, .. } => Some(request),
            _ => None,
        })
    }

    /// Its open request to recover, if that is for journal `id`.
    pub fn request_for(&self, id: JournalId) -> Option<&Request> {
        self.request().filter(|request| request.journal() == id)
    }
}

/// Puts `heads` in place of the earlier heads of their logs.
pub(in crate::node) fn advance(bound: &mut Vec<Head>, heads: &[Head]) {
    bound.retain(|old| heads.iter().all(|new| new.log != old.log));
    bound.extend_from_slice(heads);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn skipped_versions_count_as_unused_and_do_not_overflow() {
        for version in [7, u64::MAX - 1] {
            let mut record = Record { version, ..Record::new(Role::Guardian) };
            record.skip_versions();
            assert!(record.has_used(version));
            assert!(!record.has_used(version + 1) && !record.has_used(record.version));
        }
    }
}
