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
pub mod cluster;
pub mod consent;
pub mod crypto;
mod disk;
pub mod eligibility;
mod error;
mod fact;
mod ids;
mod journal;
pub mod layout;
pub mod limits;
mod looks;
pub mod memory;
mod node;
mod packed;
mod pass;
#[doc(hidden)]
pub mod patch;
mod proposal;
#[cfg(any(test, feature = "puppets"))]
pub mod puppets;
mod relay;
mod rendezvous;
mod roster;
mod rows;
#[cfg(any(test, feature = "fuzzing"))]
mod samples;
mod sign_in;
#[cfg(test)]
mod snapshots;
mod statement;
mod sync;
pub mod tap;
mod text;
mod timers;
mod token;
mod wire;
mod word;

pub use api::*;
pub use chain::{Chain, ChainSummary, CommitSignature};
pub use disk::{DiskError, KeyRange, Row, Store, Vault, VaultContents, Visitor, Wish};
pub use error::{Busy, Error, Result};
pub use ids::{FactId, Hash, Head, IdentityId, JournalId, Lane, LogId, PeerKey, SeatKey};
pub use looks::{same_code, same_name};
#[cfg(feature = "fuzzing")]
pub use node::fuzzing;
#[cfg(feature = "liar")]
pub use node::liar;
pub use node::{KeyEdit, Node, Situation, Taken, Upload};
pub use pass::Pass;
pub use relay::{
    Arrival, Bin, Blocking, Bucket, CELL_WAIT_MS, Call, Cell, CellCounts, CellFigures, Cells,
    Certainty, Committed, Courier, Delivery, Depot, DialRank, Dialler, Draft, Edit, ForwardCounts,
    Forwarder, Front, HeadVersion, Imported, Indexed, Keep, Losses, MailboxRank, Mailboxes,
    Membership, Miss, ObjectName, Opened, PUSH_REQUEST_MS, PUSH_WAIT_MS, PassTerms, PhonePush,
    Pipe, PushBudget, PushFate, PushReason, PushWays, RecordSwap, RelayNode, Search, Stint,
    Stopped, StoreDepot, Swap, SwapOutcome, Swapped, TEND_MS, Term, Trunk, TrunkEnd, TrunkOutput,
    Turns, TwinEnd, TwinFigures, TwinLane, TwinLink, TwinOutput, Visit, Waking, Warrant,
};
pub use rendezvous::mailboxes;
pub use rows::BORDER_KEY;
pub use sign_in::{Inquiry, Jwk, KeySet, KeyState, LookUp, LookedUp, Next, TOKEN_TYPE};
pub use token::{
    Acceptance, Card, Invitation, MoveKey, MoveReceipt, MoveRequest, RecoveryLink, Request,
    Revocation,
};
pub use wire::WIRE_VERSION;
