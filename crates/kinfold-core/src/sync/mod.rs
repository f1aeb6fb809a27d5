//! What phones and relays share of keeping journals equal. Nothing here decides whom to talk to.
//!
//! Load is shared out in three ways. A receiver gives each sender *credit* for backlog. Small things
//! have *priority*: they need no credit and pass all backlog. And one [`Gate`] bounds the backlog
//! that a node has on its way to all peers together.

mod access;
mod chunks;
mod compare;
mod gate;
mod identities;
mod intake;
mod key_shares;
mod news;
mod order;
mod positions;
mod quota;
mod seatings;
mod session;
mod shelves;
mod transfer;
mod twin_intake;
mod versions;

pub(crate) use self::access::{Access, Reader, Removals, Review};
pub(crate) use self::chunks::{
    Sender, chunks_to_send, is_recovering, lacks_a_copy, note_needed, owes_lost_bodies, unwanted,
};
pub(crate) use self::compare::{answer, describe};
pub(crate) use self::gate::{Gate, TURN_MS};
pub(crate) use self::identities::is_another_identity;
pub(crate) use self::intake::{Intake, PhoneTerms, Taken, is_source, receipt_heads};
pub(crate) use self::news::Push;
pub(crate) use self::order::{Arrivals, Awaited};
pub(crate) use self::positions::Positions;
pub(crate) use self::quota::Quota;
pub(crate) use self::seatings::{
    PAGE_JOURNALS, disowning, named_phones, newcomer_phones, proposed_phones, seatings_of,
    unnamed_phones,
};
pub(crate) use self::session::{Aside, Batch, CREDIT_BYTES_MIN, Session, Turn};
pub(crate) use self::shelves::next_page;
pub(crate) use self::transfer::{Transfer, first_pending, warnings_before_facts};
pub(crate) use self::twin_intake::take_from_twin;

/// Work that is in no hurry is done on a beat of this length, so that it shares a wake-up.
pub(crate) const BEAT_MS: u64 = 250;
/// How long news waits if nobody's save waits for it.
pub(crate) const UNHURRIED_MS: u64 = 1_000;
/// The least time that `busy` asks a peer to wait. The peer adds jitter, and doubles it each time.
pub(crate) const BUSY_MS: u32 = 500;
/// The same for a phone that a relay has sent off with a crowd. It adds up to twice as much.
pub(crate) const CROWD_MS: u32 = 30_000;
/// What `busy` names while a cell is out of reach. A phone doubles it and adds jitter, up to 2 s in all.
pub(crate) const UNREACHED_MS: u32 = 64;
/// At its limit, a node gives a link's place to another peer once it has been idle for this long.
pub(crate) const SPARE_AFTER_MS: u64 = 5_000;

/// The last beat that is not after `at_ms`.
pub(crate) fn on_beat(at_ms: u64) -> u64 {
    at_ms - at_ms % BEAT_MS
}
