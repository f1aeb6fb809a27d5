//! Carrying writes over: to a new seat, as kept orphans, or into a successor (R1, R11, R20).
//!
//! Only each key's last word crosses, so a batch does not come out as it went in. Two rules make up for that:
//!
//! - A word crosses with or behind all that it [needs](ties), or not at all.
//! - A word that takes the place of a batch's delete **vacates** its key as that did: a later save leaves the old
//!   value to it.

mod completing;
mod discarding;
mod keeping;
mod repeating;
mod reseated;
pub(in crate::node::owner) mod ties;
pub(in crate::node::owner) mod words;

/// A step takes no further key once it has written this much. The store holds it in memory.
pub(super) const STEP_BYTES: u64 = 4 << 20;
