//! What an operation waits for.

use kinfold::{Awaited, Holdup, HoldupStep, OperationId, PeerKey, Trouble};

use crate::error::Result;
use crate::names::Count;
use crate::phone::Phone;

/// One thing that an operation, or the wait of a compaction or deletion, needs next.
#[uniffi::remote(Record)]
pub struct Holdup {
    /// A wait that another device began has none.
    pub operation: Option<OperationId>,
    pub step: HoldupStep,
    /// Who has not taken that step.
    pub people: Vec<Awaited>,
    /// How many more must take it.
    pub needed: Count,
    /// About when it ends without them, in seconds since 1970. Each step says how.
    pub until_s: Option<u64>,
    /// For a yes: the code to read out.
    pub code: Option<String>,
    /// The names of the owner's devices that object. Guardians see them too.
    pub objections: Vec<String>,
}

/// A phone that a holdup waits for.
#[uniffi::remote(Record)]
pub struct Awaited {
    pub phone: PeerKey,
    pub name: String,
    /// Why waking it may not be enough.
    pub trouble: Option<Trouble>,
    /// It has said no to this recovery. A no to anything else is not passed on.
    pub has_declined: bool,
}

/// What is lacking. Unless it says otherwise, the people's phones only need to sync.
#[uniffi::remote(Enum)]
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

#[uniffi::export(async_runtime = "tokio")]
impl Phone {
    /// Whom and what an operation waits for, or with no `id` anything of this phone's identity. It rests on
    /// what this phone has heard, so sync first. A compaction or deletion that is done has the holdups of its wait.
    #[uniffi::method(default(id = None))]
    pub async fn waits_for(&self, id: Option<OperationId>) -> Result<Vec<Holdup>> {
        Ok(self.0.waits_for(id).await?)
    }
}
