//! What a runtime gives a node and gets back: settings, time, links and events.

use serde::{Deserialize, Serialize};

use crate::journal::News;
use crate::limits::Limits;
use crate::{FactId, Hash, JournalId, Key, Margin, OperationId, OperationState, PeerKey};

/// A node's settings. None of them can weaken a promise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// The name that other people see for this phone.
    pub name: String,
    /// Where other phones can dial this one, if anywhere. It goes into new seats.
    pub address: Option<String>,
    /// The relays. All phones of an app use one list.
    pub relays: Vec<Contact>,
    /// The relays that the app came with, if a signed list has taken their place. A journal turns to
    /// them while none of its mailboxes can be reached.
    #[serde(skip)]
    pub spare_relays: Vec<Contact>,
    /// Whether `relays` is a list that the operator has signed. No other moves a journal's home.
    #[serde(skip)]
    pub is_list_signed: bool,
    /// The key that signs such lists.
    #[serde(skip)]
    pub operator: Option<PeerKey>,
    /// How many relays keep a mailbox for each journal: 2.
    pub mailboxes: usize,
    /// When to dial other phones.
    pub direct: Direct,
    /// Whether to emit [`Event::Held`].
    pub report_held: bool,
    /// The bounds.
    pub limits: Limits,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            name: String::new(),
            address: None,
            relays: Vec::new(),
            spare_relays: Vec::new(),
            is_list_signed: false,
            operator: None,
            mailboxes: 2,
            direct: Direct::Fallback,
            report_held: false,
            limits: Limits::phone(),
        }
    }
}

/// When a phone dials the other phones of a journal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Direct {
    /// When each of the journal's mailboxes is out of reach or full.
    Fallback,
    /// On every wake.
    Always,
    /// Not at all. It still answers phones that dial it.
    Never,
}

/// How to reach a phone or relay, and how to know it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Contact {
    /// The key that it must prove.
    pub key: PeerKey,
    /// `host:port`, if it listens.
    pub address: Option<String>,
}

/// The machine's clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Time {
    /// Never goes back while a node is open. It paces retries.
    pub monotonic_ms: u64,
    /// Seconds since 1970, possibly wrong. It labels reports.
    pub wall_s: u64,
    /// Waiting periods count this.
    pub boot: Boot,
}

impl Time {
    /// The clocks of a simulated machine that starts at the wall time `wall_s`.
    pub const fn at(wall_s: u64) -> Self {
        Self { monotonic_ms: 0, wall_s, boot: Boot { id: 0, up_ms: 0 } }
    }

    /// The same clocks once that machine has slept for `seconds`.
    pub const fn after_sleep(self, seconds: u64) -> Self {
        let boot = Boot { up_ms: self.boot.up_ms + seconds * 1000, ..self.boot };
        Self { wall_s: self.wall_s + seconds, boot, ..self }
    }
}

/// One run of the machine, from its start until now.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Boot {
    /// Differs from one run to the next, or is always 0 if the platform does not name its runs.
    pub id: u64,
    /// How long it has lasted, sleep included, by a clock that nobody can set.
    pub up_ms: u64,
}

impl Boot {
    /// Whether this is a later reading in the same run as `earlier`.
    pub(crate) fn continues(self, earlier: Self) -> bool {
        self.id == earlier.id && self.up_ms >= earlier.up_ms
    }
}

/// An authenticated, ordered stream of frames to one peer. A runtime never reuses an id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

/// What a node asks of its runtime. Everything that binds the node is already durable.
#[derive(Debug)]
pub enum Output {
    /// Tell the app. Events come before the frames of the same flush.
    Event(Event),
    /// Connect, then call `link_up` or `dial_failed`.
    Dial(Contact),
    /// Connect, send these frames and hang up, then call `errand_ended`. The connection is no link.
    Errand(Contact, Vec<Vec<u8>>),
    /// Send one frame.
    Send(LinkId, Vec<u8>),
    /// Close the link after its frames. The node has forgotten it.
    Close(LinkId),
    /// Drop the link's frames that have yet to leave, since they take a slow path from others. `Close` follows.
    Cut(LinkId),
    /// On a relay: this phone should be woken by a push.
    UrgentMail(PeerKey),
}

/// Something that an app may want to show or act on.
///
/// `Settled`, `Changed` and `Asked` may come before their cause is on disk. After a crash, that is
/// fetched and announced again. The other events are durable when they come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    /// More facts are settled. On the owner's devices, pending saves may now be acknowledged.
    Settled(JournalId),
    /// These keys of the owner's data were written. `None` stands for too many to list.
    Changed(Option<Vec<Key>>),
    /// These facts are durable on this guardian or friend. No receipt for them has left yet.
    Held(JournalId, Vec<FactId>),
    /// This phone applied a commit.
    Committed {
        /// The journal.
        journal: JournalId,
        /// The state hash before.
        prior: Hash,
        /// The state hash after.
        state: Hash,
    },
    /// An operation of this phone changed state.
    Operation(OperationId, OperationState),
    /// The questions about this journal changed: one waits for this guardian's answer, or
    /// someone asks to recover this device's identity.
    Asked(JournalId),
    /// This phone may no longer sign for this journal, and needs a new seat (R15).
    SeatLost(JournalId),
    /// A lying guardian has caused two commits on one prior state. The journal has stopped.
    Halted(JournalId),
    /// A compaction of this device's identity has begun to wait. Once its wait is over, the
    /// overwritten and deleted values that it names can go for good.
    CompactionWaits,
    /// This device's journal has used four fifths of its quota. It comes once a day at most.
    SpaceLow {
        /// Bytes held.
        used_bytes: u64,
        /// Bytes allowed.
        quota_bytes: u64,
    },
    /// A guardian or friend of this journal has removed their phone, so its seat no longer counts.
    Revoked(JournalId),
    /// The guardians have agreed to delete this device's identity in 30 days, unless that is cancelled.
    DeletionWaits,
    /// A wait of this device's identity is over, and ends only with the guardians' yeses. The owner
    /// must read them the code. It comes once a day at most, and for each new code.
    YesesNeeded {
        /// The code of the question.
        code: String,
    },
    /// This identity has been deleted, and this phone has dropped its data.
    Deleted(JournalId),
    /// Guardians of this device's identity are lost. It comes with each daily challenge.
    GuardiansLost(Margin),
    /// The removal of this device of the own identity has been asked for. If that is this very
    /// phone, warn its owner: a thief may be the one who asks.
    Leaving(PeerKey),
    /// This phone's recovery is [whole](crate::RecoveryProgress::whole). It comes again after each opening.
    RecoveryWhole,
}

/// Counts since a node was opened, and its present size.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Counters {
    pub facts_stored: u64,
    pub statements_stored: u64,
    pub commits_applied: u64,
    /// Statements, runs and frames that were forged, malformed or from outside the roster.
    pub refused: u64,
    pub busy_sent: u64,
    pub busy_received: u64,
    pub full_sent: u64,
    /// On a relay: answers that a journal needs a pass, or is banned.
    pub unadmitted_sent: u64,
    pub frames_sent: u64,
    pub frames_received: u64,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub store_commits: u64,
    pub vault_writes: u64,
    pub links: u64,
    pub channels: u64,
    pub held_bytes: u64,
}

impl Counters {
    pub(crate) fn count(&mut self, news: &News) {
        match news {
            News::Epoch { number, .. } => self.commits_applied += u64::from(*number > 0),
            News::Statement(_) => self.statements_stored += 1,
            News::Facts(_, ids) => self.facts_stored += ids.len() as u64,
            News::Settled | News::Halted | News::Voided | News::Word(_) => {}
        }
    }

    /// Adds what one link has counted.
    pub(crate) fn add(&mut self, link: Self) {
        self.facts_stored += link.facts_stored;
        self.statements_stored += link.statements_stored;
        self.commits_applied += link.commits_applied;
        self.refused += link.refused;
        self.busy_sent += link.busy_sent;
        self.full_sent += link.full_sent;
        self.unadmitted_sent += link.unadmitted_sent;
        self.frames_sent += link.frames_sent;
        self.frames_received += link.frames_received;
        self.bytes_sent += link.bytes_sent;
        self.bytes_received += link.bytes_received;
    }
}
