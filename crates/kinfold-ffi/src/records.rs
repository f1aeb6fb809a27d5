//! The library's types that cross unchanged. The compiler checks each against its original.

use kinfold::{
    Entry, GuardianProgress, Holders, IdentityId, JournalId, Key, Member, Orphan, PeerKey, Phase,
    RecoveryProgress, RecoveryStep, Role, SaveState, Scope, SeatKey, Status, Traffic, Trouble,
    Version,
};

use crate::names::{Count, SaveId};

/// A name in a context.
#[uniffi::remote(Record)]
pub struct Key {
    /// At most 1,024 bytes of UTF-8.
    pub name: String,
    /// An independent namespace.
    #[uniffi(default = "")]
    pub context: String,
}

/// Which saves a read looks at.
#[uniffi::remote(Enum)]
pub enum Scope {
    /// Settled saves with the pending ones laid over them.
    Latest,
    /// Settled saves only. This view never goes backward.
    Settled,
    /// Replaced and deleted values too, latest first, until a compaction drops them.
    History,
    /// As `Latest`, but it already answers once a recovery is `whole`.
    Restored,
}

/// How safe a save is.
#[uniffi::remote(Enum)]
pub enum SaveState {
    /// Durable on its origin only, as far as this phone knows.
    Pending,
    /// Durable on a quorum of guardians.
    Acknowledged,
    /// Readable, but its author was removed first, or damage took an earlier save. It may still settle.
    Orphaned,
    /// It was pending in a data folder that was lost, and no peer has supplied it.
    Lost,
}

/// One value of a key. A key has several after concurrent puts.
#[uniffi::remote(Record)]
pub struct Version {
    pub save: SaveId,
    pub bytes: u64,
    pub state: SaveState,
    /// The phone that saved it, and that phone's name in the roster.
    pub device: PeerKey,
    pub device_name: String,
    /// That phone's clock at the time, in seconds since 1970. It may be wrong, and orders nothing.
    pub saved_s: Option<u64>,
    /// Large values of other devices wait for an unmetered link, and any of them may replace this
    /// one. Their keys are unknown until they arrive.
    #[uniffi(default = false)]
    pub may_be_outdated: bool,
}

/// A save that a removed device left, or that lies behind a damaged one. A recovery would not restore it.
#[uniffi::remote(Record)]
pub struct Orphan {
    pub key: Key,
    pub save: SaveId,
    /// The value's length, or none for a delete.
    pub bytes: Option<u64>,
    pub device: PeerKey,
    pub device_name: String,
    pub saved_s: Option<u64>,
}

/// A key and its values, the preferred one first. The order is the same on every device.
#[uniffi::remote(Record)]
pub struct Entry {
    pub key: Key,
    pub versions: Vec<Version>,
    /// Whether the key's history goes on past these 64 values. `history` pages through the rest.
    pub more: bool,
}

/// Use of the network, as TCP payload.
#[uniffi::remote(Record)]
pub struct Traffic {
    pub sent_bytes: u64,
    pub received_bytes: u64,
    pub handshake_bytes: u64,
    pub connections: u64,
}

/// What a seat does.
#[uniffi::remote(Enum)]
pub enum Role {
    /// Reads and writes.
    Device,
    /// Holds, gives receipts and votes.
    Guardian,
    /// Holds and forwards.
    Friend,
}

/// Who holds a journal.
#[uniffi::remote(Record)]
pub struct Holders {
    pub guardians: Vec<PeerKey>,
    #[uniffi(default = [])]
    pub friends: Vec<PeerKey>,
    /// The size of a quorum: over half of the guardians, with at least two to spare.
    #[uniffi(default = 3)]
    pub threshold: u8,
    /// How long each guardian holds back its yes to a recovery.
    #[uniffi(default = 0)]
    pub wait_s: u64,
}

/// How far a recovery has come.
#[uniffi::remote(Record)]
pub struct RecoveryProgress {
    pub approvals: Count,
    pub declines: Count,
    /// Approvals needed.
    pub threshold: Count,
    /// Whether the guardians have committed it.
    pub committed: bool,
    pub restored_bytes: u64,
    /// What the guardian who gave the link held. The total can be a little more.
    pub expected_bytes: u64,
    /// Whether it stands still until the link is unmetered.
    pub large_values_wait: bool,
    /// Whether all acknowledged data is here, so that the scope `Restored` reads it. Saves still wait.
    pub whole: bool,
    /// How far each guardian has come, once this phone has the roster.
    pub guardians: Vec<GuardianProgress>,
}

/// One guardian's part in a recovery.
#[uniffi::remote(Record)]
pub struct GuardianProgress {
    pub phone: PeerKey,
    pub name: String,
    /// The last step that this phone has heard of.
    pub step: RecoveryStep,
}

/// What a guardian does for a recovery, in order. Each step needs its phone to wake.
#[uniffi::remote(Enum)]
pub enum RecoveryStep {
    /// Nothing yet. A yes that the waiting period holds back looks the same.
    None,
    Declined,
    Yes,
    Voted,
    /// It has signed its share of the commit.
    Closed,
    /// It holds the new phone's base, which is its last step.
    HoldsBase,
}

/// One journal as this phone knows it.
#[uniffi::remote(Record)]
pub struct Status {
    pub journal: JournalId,
    /// Known once this phone has seen the genesis.
    pub identity: Option<IdentityId>,
    /// The owner's name.
    pub owner: String,
    /// This phone's role, or the one that it was invited to or last had.
    pub role: Role,
    pub phase: Phase,
    /// The number of commits.
    pub epoch: Option<u64>,
    pub threshold: Count,
    /// The waiting period for recoveries.
    pub wait_s: u64,
    pub facts: u64,
    /// Facts of current devices that are not settled, with this one's that a peer may still have.
    pub pending_facts: u64,
    /// This device's facts that went with a lost data folder.
    pub lost_facts: u64,
    /// The last of those in each log. They tell one loss from another.
    pub lost_tips: Vec<SaveId>,
    /// The orphans that this device can read, up to 256. All its data is acknowledged only if this
    /// and `pending_facts` are both 0.
    pub orphaned_saves: u64,
    /// On a device: settled facts that none of its keys opens. Reads leave them out.
    pub unreadable_facts: u64,
    /// On a device: settled facts wait for their data key. Until a sync brings it, reads may be
    /// outdated and saves are busy.
    pub keys_wait: bool,
    /// On a device: damage has parked saves of its own. Reads leave them out until a sync has
    /// brought what they follow, or has shown that they are orphans.
    pub parked_saves_wait: bool,
    pub bytes: u64,
    pub members: Vec<Member>,
    /// On a device: other devices have saved large values that wait for an unmetered link.
    pub large_values_wait: bool,
    /// On a device: the journal has used four fifths of its quota.
    pub space_low: bool,
    /// On a device: the code that the user must read to the guardians, so that a wait can end.
    pub release_code: Option<String>,
    /// On a device: it consented before it cancelled, so its cancel can come too late.
    pub cancel_may_be_late: bool,
    /// On a guardian: the owner has recovered to a phone of 0.9.0 or earlier, which gets no keys until it upgrades.
    pub awaits_upgrade: bool,
    /// If a deletion is waiting: about when the identity goes, in seconds since 1970.
    pub deleting_s: Option<u64>,
}

/// Where a phone stands in a journal.
#[uniffi::remote(Enum)]
pub enum Phase {
    /// The owner has not founded the identity. Saves are kept, pending.
    Draft,
    /// It accepted an invitation and has no seat yet.
    Invited,
    /// Its recovery is not done.
    Recovering,
    /// It holds less than it once did.
    CatchingUp,
    /// It acts in its role.
    Active,
    /// Its vault was stale, so it needs a new seat.
    SeatLost,
    /// It left the roster, or its recovery lost.
    Removed,
    /// A lying guardian has caused two commits on one prior state. The data can still be read.
    Halted,
    /// The identity has been deleted, and this phone has dropped its data and keys.
    Deleted,
}

/// One seat of a roster.
#[uniffi::remote(Record)]
pub struct Member {
    pub phone: PeerKey,
    /// The seat's key. A device's sign-in tokens name it as their `kid`.
    pub kid: SeatKey,
    pub name: String,
    pub role: Role,
    /// For a guardian, how many of the facts held here its receipts cover.
    pub receipted_facts: Option<u64>,
    /// Whether its trouble is one that a new seat mends.
    pub needs_seat: bool,
    /// Why it should not be counted on, if anything is known against it.
    pub trouble: Option<Trouble>,
    /// It is a device whose removal waits. It gets no new saves, unless it removes its remover in turn.
    pub leaving: bool,
    /// On a device: when this guardian last met a challenge, in seconds since 1970.
    pub proved_s: Option<u64>,
}
