//! Kinfold's protocol as a pure state machine: frames and time in, writes and frames out.
//!
//! Nothing here opens a socket, reads a clock or touches a file. The real runtime and the
//! simulator drive the same [`Node`] through the [`Store`] and [`Vault`] traits.

#![forbid(unsafe_code)]

pub mod agreement;
mod api;
mod cards;
mod chain;
mod clock;
pub mod consent;
pub mod crypto;
mod dial_rank;
mod disk;
mod draft_backup;
pub mod eligibility;
mod error;
mod fact;
mod ids;
mod journal;
pub mod layout;
pub mod limits;
mod looks;
mod node;
mod packed;
mod pass;
#[doc(hidden)]
pub mod patch;
mod proposal;
mod relay;
mod rendezvous;
mod roster;
mod rows;
mod shed;
mod sign_in;
#[cfg(test)]
mod snapshots;
mod statement;
mod sync;
mod testing;
mod text;
mod timers;
mod token;
mod turns;
mod upgrade;
mod wire;
mod word;

pub use api::*;
pub use chain::{Chain, ChainSummary, CommitSignature};
pub use dial_rank::DialRank;
pub use disk::{DiskError, KeyRange, Row, Store, Vault, VaultContents, Visitor};
pub use draft_backup::{
    BACKUP_MAGIC, BACKUP_START_BYTES, BACKUP_TOKEN_TYPE, BackupKey, BackupSummary,
};
pub use error::{Busy, Error, Result};
pub use ids::{
    FactId, Hash, Head, IdentityId, JournalId, Lane, LogId, MalformedId, PeerKey, SeatKey,
};
pub use looks::{same_code, same_name};
#[cfg(feature = "fuzzing")]
pub use node::fuzzing;
#[cfg(feature = "liar")]
pub use node::liar;
pub use node::{Backup, HolderClaim, KeyEdit, Node, Restore, Situation, Taken, Upload};
pub use pass::Pass;
#[cfg(feature = "puppets")]
pub use relay::with_new_goods;
pub use relay::{
    Arrival, BanNumber, BanOrder, Berth, Bin, Blocking, Bucket, CELL_WAIT_MS, Call, Cell,
    CellCounts, CellFigures, Certainty, Courier, Delivery, Depot, Dialler, DiskWait, ForwardCounts,
    Forwarder, Front, Indexed, Keep, Losses, MailboxRank, Mailboxes, Membership, Miss, ObjectName,
    PUSH_REQUEST_MS, PUSH_WAIT_MS, PassTerms, PhonePush, Pipe, PushBudget, PushFate, PushReason,
    PushWays, Quarantine, Reader, RelayNode, Remains, Revision, Search, Stint, StoreDepot, TEND_MS,
    TakenOrder, Trunk, TrunkEnd, TrunkOutput, TwinEnd, TwinFigures, TwinLane, TwinLink, TwinOutput,
    Visit, Waking, Warrant,
};
pub use relay::{backups as backup, import};
pub use rendezvous::mailboxes;
pub use rows::BORDER_KEY;
pub use sign_in::{Inquiry, Jwk, KeySet, KeyState, LookUp, LookedUp, Next, TOKEN_TYPE};
#[cfg(any(test, feature = "puppets"))]
pub use testing::puppets;
#[cfg(any(test, feature = "fuzzing"))]
use testing::samples;
pub use testing::{cluster, memory, mirror, tap};
pub use token::{
    Acceptance, Card, Invitation, MoveKey, MoveReceipt, MoveRequest, RecoveryLink, Request,
    Revocation,
};
pub use turns::Turns;
pub use wire::WIRE_VERSION;
