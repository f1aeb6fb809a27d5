//! What a phone's vault remembers (R13).
//!
//! Only this folder can change a record's fields. Each change is a method that says what happened.

mod device;
mod guardian;
mod marks;
mod own;
mod peers;
mod seats;
mod versions;

use std::ops::Deref;

use serde::{Deserialize, Serialize};

pub(in crate::node) use self::device::{
    Consenting, DeviceFields, DeviceRecord, Moment, Revoking, Setting,
};
pub(in crate::node) use self::guardian::{
    EarlierSeats, Grounds, GuardianFields, GuardianRecord, Notice,
};
pub(in crate::node) use self::marks::Flags;
use self::marks::Mark;
pub(in crate::node) use self::own::{Former, Intent, OpenOperation, Own};
use crate::cards::CardKey;
use crate::chain::Beginning;
use crate::node::env::journal_home::JournalHome;
use crate::statement::Statement;
use crate::{Contact, Head, IdentityId, Invitation, JournalId, Role, SeatKey};

/// Lends its fields for reading, and never for writing.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub(in crate::node) struct ReadOnly<Fields>(Fields);

/// What binds a phone in one journal, and how to find that journal again.
pub(in crate::node) type Record = ReadOnly<RecordFields>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::node) struct RecordFields {
    pub role: Role,
    pub owner: String,
    pub identity: Option<IdentityId>,
    pub contacts: Vec<Contact>,
    pub home: JournalHome,
    /// The mailboxes that a token named, and that this phone would not dial otherwise.
    pub mailboxes: Vec<Contact>,
    /// Where each of their relays last gave it a link. No token pushes those out.
    pub reached: Vec<Contact>,
    /// A phone that took its seat under 0.5.0 has none until a device hands it over.
    pub card_key: Option<CardKey>,
    /// A digest of the cards, its own too, that this record is in line with.
    pub cards: u64,
    /// The seats for which it may sign.
    pub seats: Vec<SeatKey>,
    /// The one of them that is not in the roster yet.
    pub unseated: Option<SeatKey>,
    /// The invitation that it answered with that seat.
    pub invited: Option<(Role, u64)>,
    /// The seats that it had when its vault was found stale. Their keys open, but never sign.
    pub lost: Vec<SeatKey>,
    pub recall: Recall,
    /// The key that will sign the genesis.
    pub founding: Option<SeatKey>,
    /// The genesis that it has signed, until a quorum of guardians is known to hold it.
    pub genesis: Option<Box<Beginning>>,
    pub flags: Flags,
    /// Set once the identity has been deleted: when this phone last began to tell the mailboxes so.
    pub told_of_end_s: Option<u64>,
    /// A digest of what the owner's own journal notes about this phone's seats in this one.
    pub noted: Option<u64>,
    /// The epoch in which `owner` was last renamed, and how many renames there have been.
    pub renamed: (u64, u64),
    /// The owner's name when this phone took its seat, once the journal has given another.
    pub first_owner: Option<String>,

    /// The version of its last statement.
    pub version: u64,
    /// The versions after which it skipped [`SKIPPED_VERSIONS`], each time it lost a data folder.
    pub skips: Vec<u64>,
    /// The genesis and commits that it held when it last spoke or showed a view.
    pub chain: u64,
    /// The settled heads that it last showed.
    pub shown: Vec<Head>,
    /// The data folder holds less than this record says (R14).
    pub behind: Mark,
    /// The revocations of holders that have not left, which no lost data folder may undo.
    pub revoked: Vec<Statement>,

    pub guardian: GuardianRecord,
    pub device: DeviceRecord,
}

/// Whether a record knows all that its phone has shown of the journal (R15).
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(in crate::node) enum Recall {
    Whole,
    /// The vault was found stale, and the phone has had no new seat since.
    Stale,
    /// The same, but it has since learned that it is out of the roster.
    StaleAndLeft,
}

impl<Fields> ReadOnly<Fields> {
    /// For the records of earlier releases.
    pub fn inherited(fields: Fields) -> Self {
        Self(fields)
    }

    /// For tests that need a state which only an earlier release could reach.
    #[cfg(test)]
    pub fn forge(&mut self) -> &mut Fields {
        &mut self.0
    }
}

impl<Fields> Deref for ReadOnly<Fields> {
    type Target = Fields;

    fn deref(&self) -> &Fields {
        &self.0
    }
}

impl RecordFields {
    pub fn new(role: Role) -> Self {
        Self {
            role,
            owner: String::new(),
            identity: None,
            contacts: Vec::new(),
            mailboxes: Vec::new(),
            reached: Vec::new(),
            home: JournalHome::default(),
            card_key: None,
            cards: 0,
            seats: Vec::new(),
            unseated: None,
            invited: None,
            lost: Vec::new(),
            recall: Recall::Whole,
            founding: None,
            genesis: None,
            flags: Flags::default(),
            told_of_end_s: None,
            noted: None,
            renamed: (0, 0),
            first_owner: None,
            version: 0,
            skips: Vec::new(),
            chain: 0,
            shown: Vec::new(),
            behind: Mark::default(),
            revoked: Vec::new(),
            guardian: GuardianRecord::default(),
            device: DeviceRecord::default(),
        }
    }
}

impl Record {
    pub fn new(role: Role) -> Self {
        Self(RecordFields::new(role))
    }

    pub(super) fn guardian_mut(&mut self) -> &mut GuardianRecord {
        &mut self.0.guardian
    }

    pub(super) fn device_mut(&mut self) -> &mut DeviceRecord {
        &mut self.0.device
    }

    pub fn invitation(&self, journal: JournalId, role: Role) -> Invitation {
        Invitation {
            journal,
            role,
            owner: self.owner.clone(),
            identity: self.identity,
            chain: self.chain,
            contacts: self.contacts.clone(),
            card_key: self.card_key.clone(),
            mailboxes: Vec::new(),
            home: Default::default(),
            terms: None,
            claims: Vec::new(),
        }
    }
}

/// Puts `heads` in place of the earlier heads of their logs.
pub(in crate::node) fn advance(bound: &mut Vec<Head>, heads: &[Head]) {
    bound.retain(|old| heads.iter().all(|new| new.log != old.log));
    bound.extend_from_slice(heads);
}
