//! Rosters, operations and the questions that people answer.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Hash, Head, IdentityId, JournalId, PeerKey};

/// What a seat does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Reads and writes.
    Device,
    /// Holds, gives receipts and votes.
    Guardian,
    /// Holds and forwards.
    Friend,
}

/// Who holds a journal. A phone that has newly accepted an invitation gets that new seat, and any
/// other keeps the seat that it has.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holders {
    /// The guardians.
    pub guardians: Vec<PeerKey>,
    /// The other friends.
    pub friends: Vec<PeerKey>,
    /// The size of a quorum: over half of the guardians, with at least two to spare. See
    /// [`Holders::default_threshold`].
    pub threshold: u8,
    /// How long each guardian holds back its yes to a recovery.
    pub wait_s: u64,
}

impl Holders {
    /// The threshold that suits this many guardians: 3 of 5, 4 of 6, 5 of 7, 5 of 8 or 6 of 9.
    ///
    /// From six guardians on, any two quorums share two guardians. So one that forgets its vote,
    /// as when its whole disk is put back from a snapshot, cannot make a second proposal win.
    pub fn default_threshold(guardians: usize) -> u8 {
        let shared = if guardians > 5 { 2 } else { 1 };
        u8::try_from(guardians.saturating_add(shared).div_ceil(2)).unwrap_or(u8::MAX)
    }
}

/// A change that needs the guardians' agreement.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Operation {
    /// Change the data key.
    Rotate,
    /// Give this device a new seat key.
    ReplaceKey,
    /// Seat a phone whose acceptance was admitted. It replaces any seat that the phone had.
    AddDevice(PeerKey),
    /// Remove a device. That also ends the seats that its phone holds as a guardian. If the phone is
    /// no device, the guardians commit a bar instead, which refuses each addition of it that any
    /// device has asked for until then. Either way, the phone is no device once this is done.
    RemoveDevice(PeerKey),
    /// Change the holders and deal fresh shares. With the same holders, only deal.
    SetHolders(Holders),
    /// Have overwritten and deleted values dropped in 30 days, which needs the guardians' yeses.
    /// Without this they wait for 90 days, and with one device until the journal is three fifths full.
    Compact,
    /// Keep the values that wait to be dropped. Their wait starts again with the next compaction.
    /// It also cancels a deletion.
    CancelCompactions,
    /// Delete the identity and all its data, 30 days after the guardians' yeses. It is done when
    /// that wait begins. Removing a device or recovering cancels it. After the wait, each device
    /// must wake to consent, or else the guardians must say yes again.
    Delete,
    /// The same, and this device consents now, so that its app can be removed. If a deletion waits
    /// already, it consents to that. A cancel after this can come too late.
    DeleteFinally,
    /// Keep an identity whose deletion is waiting. It also cancels the compactions that wait.
    CancelDeletion,
}

/// Names an operation or recovery among those of one phone.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, std::hash::Hash, Serialize, Deserialize,
)]
pub struct OperationId(pub u64);

/// How far an operation or recovery has come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OperationState {
    /// Not yet tied to a state.
    Queued,
    /// Proposed on this prior state. It moves to a newer one if it loses and can be made again.
    Proposed(Hash),
    /// Won on this prior state. The take-over or the base is still to come.
    Committed(Hash),
    /// Complete, having won on this prior state.
    Done(Hash),
    /// It will never take effect, for this reason.
    Refused(String),
}

/// How far a recovery has come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryProgress {
    /// Guardians known to have approved.
    pub approvals: usize,
    /// Guardians known to have declined.
    pub declines: usize,
    /// Approvals needed.
    pub threshold: usize,
    /// Whether the guardians have committed it.
    pub committed: bool,
    /// Bytes of facts fetched.
    pub restored_bytes: u64,
    /// Bytes of facts that the guardian who gave the link held.
    pub expected_bytes: u64,
    /// Whether it stands still until the link is unmetered.
    pub large_values_wait: bool,
    /// Whether all acknowledged data is here, so that [`Scope::Restored`] reads it. Saves still wait.
    pub whole: bool,
    /// How far each guardian has come, once this phone has the roster.
    pub guardians: Vec<GuardianProgress>,
}

/// One guardian's part in a recovery.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GuardianProgress {
    /// Its phone.
    pub phone: PeerKey,
    /// Its name.
    pub name: String,
    /// The last step that this phone has heard of.
    pub step: RecoveryStep,
}

/// What a guardian does for a recovery, in order. Each step needs its phone to wake.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RecoveryStep {
    /// Nothing yet. A yes that the waiting period holds back looks the same.
    None,
    /// It has said no.
    Declined,
    /// It has said yes.
    Yes,
    /// It has voted for the recovery.
    Voted,
    /// It has signed its share of the commit.
    Closed,
    /// It holds the new phone's base, which is its last step.
    HoldsBase,
}

impl fmt::Display for RecoveryProgress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.whole {
            f.write_str("all is restored, and guardians must wake once more to confirm it")
        } else if self.committed {
            write!(f, "{} of about {} bytes restored", self.restored_bytes, self.expected_bytes)?;
            f.write_str(if self.large_values_wait {
                "; the rest waits for an unmetered link"
            } else {
                ""
            })
        } else {
            write!(f, "{} of {} guardians have approved", self.approvals, self.threshold)
        }
    }
}

/// Something that needs a guardian's own yes. The owner's devices see it too.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question {
    /// Names the question when answering or objecting.
    pub id: Hash,
    /// The journal.
    pub journal: JournalId,
    /// The owner's name.
    pub owner: String,
    /// The name that the asking phone gave itself.
    pub asker: String,
    /// What is asked.
    pub subject: Subject,
    /// In a guardian change, each seat that is new. Show them all: a name proves nothing.
    pub joining: Vec<Holder>,
    /// In a guardian change, each seat that ends.
    pub leaving: Vec<Holder>,
    /// The short code to compare by voice.
    pub code: String,
    /// This guardian's answer so far.
    pub answer: Answer,
    /// Guardians known to have approved.
    pub approvals: usize,
    /// Approvals needed.
    pub threshold: usize,
    /// Other open requests to recover the same identity.
    pub rivals: Vec<Hash>,
    /// The names of the owner's devices that object.
    pub objections: Vec<String>,
    /// Each current device, and each that has been removed since the last recovery or guardian
    /// change or during the wait. Show them all. It is empty in a recovery.
    pub devices: Vec<DeviceNote>,
    /// When one of the owner's devices last challenged its guardians, as each does once a day.
    pub owner_active_s: Option<u64>,
    /// This guardian's yes to a recovery has lapsed, since two waiting periods have passed in which no mailbox showed
    /// the request. Say that the owner may never have seen it. After a second yes, the wait runs regardless.
    #[serde(default)]
    pub may_be_unseen: bool,
}

/// What a guardian should know about one of the owner's devices before it says yes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceNote {
    /// The name in its seat.
    pub name: String,
    /// The phone in its seat.
    pub phone: PeerKey,
    /// It was seated after the last recovery or guardian change, which a thief can do.
    pub is_new: bool,
    /// It has lost its seat, which a thief can do too.
    pub is_removed: bool,
    /// It has a seat, and has not consented to the end of the wait. It may have cancelled unheard.
    pub is_silent: bool,
    /// It cancels, or objects to a compaction or deletion that waits.
    pub objects: bool,
}

/// A guardian or friend whom a guardian change seats or leaves out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    /// The name in its seat.
    pub name: String,
    /// The phone in its seat.
    pub phone: PeerKey,
    /// Its role.
    pub role: Role,
}

/// What a question asks for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Subject {
    /// To make the asking phone the only device.
    Recovery,
    /// To seat these holders, given by name. A newcomer whose name looks like another's is marked.
    Holders {
        /// The guardians.
        guardians: Vec<String>,
        /// The other friends.
        friends: Vec<String>,
        /// The size of a quorum.
        threshold: u8,
        /// The waiting period.
        wait_s: u64,
    },
    /// To drop the bodies of this many facts.
    Compaction(u64),
    /// To delete the identity and all its data, after 30 days.
    Deletion,
    /// To drop replaced values now, for good. Their wait is over, but the devices' consent is lacking.
    Release {
        /// The epochs that those waits began.
        waits: Vec<u64>,
        /// How many facts they name.
        facts: u64,
    },
    /// To delete the identity now, for good. Its wait is over, but the devices' consent is lacking.
    End,
}

/// A guardian's answer to a question.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Answer {
    /// None yet.
    Open,
    /// A yes that is held back at least until this wall time. It can still be withdrawn.
    Waiting(u64),
    /// Yes, for good.
    Approved,
    /// No.
    Declined,
}

/// One journal as this phone knows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// The journal.
    pub journal: JournalId,
    /// The identity, once this phone has seen its genesis.
    pub identity: Option<IdentityId>,
    /// The owner's name.
    pub owner: String,
    /// This phone's role, or the one that it was invited to or last had.
    pub role: Role,
    /// Whether this phone can act in that role.
    pub phase: Phase,
    /// The number of commits. It is `None` while this phone may know fewer than it once showed.
    /// The roster is then left out too: no members, and a threshold and waiting period of 0.
    pub epoch: Option<u64>,
    /// The size of a quorum.
    pub threshold: usize,
    /// The waiting period for recoveries.
    pub wait_s: u64,
    /// Facts held.
    pub facts: u64,
    /// Facts of current devices that are not settled, with this one's that a peer may still have.
    pub pending_facts: u64,
    /// This device's facts that went with a lost data folder.
    pub lost_facts: u64,
    /// The last of those in each log. They tell one loss from another.
    pub lost_tips: Vec<Head>,
    /// On a device: its orphans, up to 256, with the facts that may prove to be orphans once their key
    /// comes. All its data is acknowledged only if this and `pending_facts` are both 0.
    pub orphaned_saves: u64,
    /// On a device: settled facts that none of its keys opens. Reads leave them out.
    pub unreadable_facts: u64,
    /// On a device: settled facts wait for their data key. Until a sync brings it, reads may be
    /// outdated and saves are busy. A removed device gets it only with a new seat.
    pub keys_wait: bool,
    /// On a device: damage has parked saves of its own, or left them only on a peer. Reads leave them out
    /// until a sync has brought them or what they follow, or has shown that they are orphans.
    pub parked_saves_wait: bool,
    /// What the facts held cost against the quota.
    pub bytes: u64,
    /// The roster.
    pub members: Vec<Member>,
    /// On a device: other devices have saved large values that wait for an unmetered link.
    pub large_values_wait: bool,
    /// On a device: the journal has used four fifths of its quota.
    pub space_low: bool,
    /// On a device: the code that its owner must read to the guardians, so that a wait can end.
    pub release_code: Option<String>,
    /// On a device: it consented before it cancelled, so its cancel can come too late.
    pub cancel_may_be_late: bool,
    /// On a guardian: the owner has recovered to a phone of 0.9.0 or earlier, which gets no keys until it upgrades.
    pub awaits_upgrade: bool,
    /// If a deletion is waiting: about the wall time at which the identity goes.
    pub deleting_s: Option<u64>,
}

impl Status {
    /// Why reads may lack some of the saves that this phone knows of, if they may.
    pub fn why_outdated(&self) -> Option<&'static str> {
        let large = self.large_values_wait.then_some("large values wait for an unmetered link");
        let keys = match self.phase {
            Phase::Removed => "this phone was removed before it had the keys to some saves",
            _ => "new saves wait for a sync to bring their keys",
        };
        let parked = self.parked_saves_wait.then_some("saves behind damage wait for a sync");
        large.or(self.keys_wait.then_some(keys)).or(parked)
    }
}

/// Where a phone stands in a journal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// The owner has not signed the genesis. Saves are kept, pending.
    Draft,
    /// It accepted an invitation and has no seat yet.
    Invited,
    /// Its recovery is not done.
    Recovering,
    /// It holds less than it once did (R14).
    CatchingUp,
    /// It acts in its role.
    Active,
    /// Its vault was stale (R15). It signs and shows nothing until it has a new seat.
    SeatLost,
    /// It left the roster, or its recovery lost.
    Removed,
    /// A lying guardian has caused two commits on one prior state. The data can still be read.
    Halted,
    /// The identity has been deleted, and this phone has dropped its data and keys.
    Deleted,
}

/// One seat of a roster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// The phone in the seat.
    pub phone: PeerKey,
    /// The seat's key. A device's sign-in tokens name it as their `kid`.
    pub kid: crate::SeatKey,
    /// Its name.
    pub name: String,
    /// Its role.
    pub role: Role,
    /// For a guardian, how many of the facts held here its receipts cover.
    pub receipted_facts: Option<u64>,
    /// Whether its trouble is one that a new seat mends.
    pub needs_seat: bool,
    /// Why it should not be counted on, if anything is known against it.
    pub trouble: Option<Trouble>,
    /// It is a device whose removal waits. It gets no new saves, unless it removes its remover in turn.
    pub leaving: bool,
    /// On a device: the wall time of the last challenge that this guardian met.
    pub proved_s: Option<u64>,
}

/// Why a seat should not be counted on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Trouble {
    /// Its phone no longer has the seat's key (R15). It needs a new seat.
    SeatLost,
    /// Its share does not check. It needs a new seat.
    BadShare,
    /// It lost facts that neither its peers nor this phone have (R14). It needs a new seat.
    DataLost,
    /// It lost facts that its peers lacked, and that this phone can give back.
    CatchingUp,
    /// It has left this device's challenges unanswered for 7 days, or met none for 30.
    Silent,
    /// It has given notice.
    Resigned,
    /// It has closed one epoch for two proposals, which no honest phone does.
    Lied,
    /// Its own owner has removed that phone, which may be stolen. It no longer counts, and the
    /// person needs a new seat on another phone.
    Revoked,
    /// It has no room for new saves. It keeps those that it has.
    Full,
}

/// Whether the owner could recover today.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Health {
    /// True if a quorum of guardians has met a challenge of the last 3 days, made since the machine
    /// started. False if fewer than a quorum are left that are not known to have failed. Otherwise
    /// it is unknown, and has no value.
    pub recoverable: Option<bool>,
    /// How long ago a quorum was last shown to hold the data, if one that is still sound ever was.
    pub evidence_age_s: Option<u64>,
    /// How many more guardians can be lost.
    pub margin: Margin,
    /// So many guardians are full that new saves cannot be acknowledged.
    pub lacks_room: bool,
    /// The device that dealt the guardians' shares has been removed. If a thief dealt them, he can read
    /// later saves once he has one guardian's vault too. A new deal ends that.
    pub needs_deal: bool,
    /// The size of a quorum.
    pub threshold: usize,
    /// Each guardian.
    pub guardians: Vec<GuardianHealth>,
}

/// How many more guardians can be lost. One counts as lost if it needs a new seat, has lied or
/// resigned, or has left challenges unanswered for 7 days.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Margin {
    /// None is lost.
    Whole,
    /// Some are lost, and more than a quorum is left. Replace them.
    Reduced,
    /// Just a quorum is left. Replace the others now: after one more loss, no change can commit.
    NoneToSpare,
    /// Less than a quorum seems to be left. Sync, and ask the silent ones to open their app.
    QuorumGone,
}

/// What one guardian has proved to this device.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GuardianHealth {
    /// Its phone.
    pub phone: PeerKey,
    /// Its name.
    pub name: String,
    /// The wall time of the last challenge that it met, on random stored bytes and on its share.
    pub proved_s: Option<u64>,
    /// Whether it has met this device's last challenge, and no other is about to be made.
    pub has_met_last: bool,
    /// Whether its trouble is one that a new seat mends.
    pub needs_seat: bool,
    /// Why it should not be counted on, if anything is known against it.
    pub trouble: Option<Trouble>,
    /// This device made the last deal, and had no fresh seal key from it. So any old copy of its vault
    /// opens its share. Deal again once it has met a challenge.
    pub was_passed_over: bool,
    /// Its vault is on a file system where an old copy could pass for it, and sign twice.
    pub misses_copies: bool,
    /// If it has resigned: `u64::MAX` while it keeps the data, and a past time once it has dropped it.
    pub resigned_until_s: Option<u64>,
}
