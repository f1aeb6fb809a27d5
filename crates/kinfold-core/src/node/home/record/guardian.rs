//! What a guardian or friend has promised in one journal.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::proposal::ProposalId;
use crate::statement::Statement;
use crate::{Answer, Hash, Head, Request, SeatKey};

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
