//! What an operation waits for.

use serde::{Deserialize, Serialize};

use crate::{OperationId, PeerKey, Trouble};

/// One thing that an operation, or the wait of a compaction or deletion, needs next.
/// It rests on what this phone has heard, so sync first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holdup {
    /// The operation. A wait that another device began has none.
    pub operation: Option<OperationId>,
    /// What is lacking.
    pub step: HoldupStep,
    /// Who has not taken that step.
    pub people: Vec<Awaited>,
    /// How many more must take it.
    pub needed: usize,
    /// About when it ends without them, in seconds since 1970. Each step says how.
    pub until_s: Option<u64>,
    /// For a yes: the code to read out.
    pub code: Option<String>,
    /// The names of the owner's devices that object. Guardians see them too, and a recovering phone does not.
    pub objections: Vec<String>,
}

/// A phone that a [`Holdup`] waits for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Awaited {
    /// The phone.
    pub phone: PeerKey,
    /// Its name.
    pub name: String,
    /// Why waking it may not be enough.
    pub trouble: Option<Trouble>,
    /// It has said no to this recovery. A no to anything else is not passed on.
    pub has_declined: bool,
}

/// What is lacking. Unless it says otherwise, the people's phones only need to sync.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HoldupStep {
    /// An earlier operation of this phone must end.
    Queue,
    /// This phone must sync.
    Sync,
    /// This phone must fetch facts that it lacks, from a mailbox or from any of the people.
    Facts,
    /// Guardians who stay must give a key for their new shares. At `until_s` the change goes on without a few.
    SealKey,
    /// They must confirm that those shares open. From `until_s` on, the change can win without a few.
    Share,
    /// The new guardians must copy the journal. At `until_s` a change that lacks a newcomer is withdrawn.
    Copy,
    /// Guardians must say yes, and sync.
    Yes,
    /// They have the request to recover, and hold any yes back for the waiting period: at least `until_s`.
    HeldYes,
    /// Guardians must vote.
    Vote,
    /// They must sign their shares of the commit.
    Closing,
    /// They must send their shares of the data key.
    Keys,
    /// The new guardians must take over from the old.
    TakeOver,
    /// Guardians must store a recovered phone's base.
    Base,
    /// A compaction or deletion waits `until_s`.
    Wait,
    /// A device objects to its end, which then never comes.
    Objection,
    /// The wait is over, and devices must consent to its end.
    Consent,
    /// The wait is over without that consent, so guardians must say yes again.
    SecondYes,
}
