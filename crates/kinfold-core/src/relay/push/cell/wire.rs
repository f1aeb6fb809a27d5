//! What relays of a service say to each other about pushes. Any of it may be lost.

use serde::{Deserialize, Serialize};

use super::super::Turns;
use super::super::record::Need;
use super::claims::{Claim, ClaimId};
use super::clock::Readings;
use super::copy::{Copy, Print};
use crate::PeerKey;

/// Each kind's number is its place here. A frame is whole letters, one after the other.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Letter {
    /// Begins each leg to a twin.
    Hello(Readings),
    /// For the cell of the phone's key: what has happened, and how long ago.
    Notes {
        phone: PeerKey,
        look: u64,
        notes: Vec<(Tiding, u64)>,
    },
    /// Two sites have those.
    Noted {
        phone: PeerKey,
        look: u64,
    },
    /// The sender has synced this copy. It replaces one with any of these prints, and is joined with any other.
    Copy {
        phone: PeerKey,
        replaces: Vec<Print>,
        copy: Box<Copy>,
    },
    /// The sender has synced a copy with this print, and wants the receiver's if that is another.
    Has {
        phone: PeerKey,
        print: Print,
    },
    /// In reply to either: the sender has synced all of that copy, and perhaps nothing else.
    Holds {
        phone: PeerKey,
        print: Print,
        is_equal: bool,
    },
    Claim {
        phone: PeerKey,
        claim: Claim,
    },
    /// In reply: all that the sender then held for the phone, and for how long it stays blind.
    Claims {
        phone: PeerKey,
        id: ClaimId,
        claims: Vec<Claim>,
        blind_ms: u64,
    },
    /// The push has left, or never will.
    Settle {
        phone: PeerKey,
        claim: Claim,
    },
    /// Asks for the claims of the phones after `last`.
    Recall {
        page: u64,
        last: Option<PeerKey>,
    },
    /// With the sender's blindness in each partition. An empty page is the last.
    Recalled {
        page: u64,
        claims: Vec<(PeerKey, Vec<Claim>)>,
        blind_ms: Vec<u64>,
    },
}

/// A note about a phone whose record is in another cell.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Tiding {
    Heard,
    Member,
    Wanted { need: Need, is_spare: bool, turns: Option<Turns> },
    Unwanted(Need),
}
