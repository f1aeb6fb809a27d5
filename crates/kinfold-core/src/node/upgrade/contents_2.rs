//! The vault's contents as 0.5.0 stored them, and their conversion to those of 0.6.0.
//!
//! Nothing here changes, and a type that it borrows may only gain variants at its end.

use std::collections::BTreeMap;

use postcard::take_from_bytes;
use serde::Deserialize;

use super::contents_3::{self as next, Answer, GuardianRecord, Own};
use super::contents_4::convert_each;
use crate::crypto::{DataKey, SigningSecret};
use crate::node::env::binding::{Moving, OldRepair, Search, Stamp};
use crate::node::env::record::{Moment, Recall, Revoking};
use crate::node::questions::UNTIMED;
use crate::{Contact, Hash, Head, IdentityId, JournalId, Role, SeatKey};

/// Reads what follows the version. Version 1 lacks only the search, and 0.5.0 left it in place
/// until it had something to store.
pub(super) fn read(version: u32, bytes: &[u8]) -> Option<next::Contents> {
    let ((days_left, answered_day), bytes) =
        if version == 1 { ((0, 0), bytes) } else { take_from_bytes(bytes).ok()? };
    let Contents { phone, local, seats, repair, stamp, records, own } = crate::ids::decode(bytes)?;
    Some(next::Contents {
        phone,
        local,
        seats,
        repair,
        stamp,
        own,
        records: convert_each(records),
        search: Search { days_left, answered_day },
        seal_keys: BTreeMap::new(),
        clock: None,
        moving: Moving::No,
        grounds: BTreeMap::new(),
    })
}

/// The store's copy of the last change to the vault.
#[derive(Deserialize)]
pub(super) struct Binding {
    pub before: Stamp,
    pub after: Stamp,
    pub parts: Parts,
}

#[derive(Deserialize)]
pub(super) struct Parts(Vec<(JournalId, Record)>, Own);

#[derive(Deserialize)]
struct Contents {
    phone: SigningSecret,
    local: DataKey,
    seats: BTreeMap<SeatKey, SigningSecret>,
    repair: OldRepair,
    stamp: Stamp,
    records: BTreeMap<JournalId, Record>,
    own: Own,
}

#[derive(Deserialize)]
struct Record {
    role: Role,
    owner: String,
    identity: Option<IdentityId>,
    contacts: Vec<Contact>,
    seats: Vec<SeatKey>,
    unseated: Option<SeatKey>,
    invited: Option<(Role, u64)>,
    lost: Vec<SeatKey>,
    founding: Option<SeatKey>,
    retired: bool,
    noted: bool,
    version: u64,
    skips: Vec<u64>,
    chain: u64,
    shown: Vec<Head>,
    behind: bool,
    guardian: GuardianRecord,
    device: DeviceRecord,
}

#[derive(Deserialize)]
struct DeviceRecord {
    ready: bool,
    needs_base: bool,
    stream: u32,
    written: Vec<Head>,
    unsure: bool,
    objections: Vec<Hash>,
    challenged_s: u64,
    wants_challenge: bool,
    proved: Vec<(SeatKey, u64)>,
}

impl From<Parts> for next::Parts {
    fn from(Parts(records, own): Parts) -> Self {
        Self { records: convert_each(records), own }
    }
}

impl From<Record> for next::Record {
    fn from(old: Record) -> Self {
        Self {
            recall: match (old.lost.is_empty(), old.retired) {
                (true, _) => Recall::Whole,
                (false, false) => Recall::Stale,
                (false, true) => Recall::StaleAndLeft,
            },
            role: old.role,
            owner: old.owner,
            identity: old.identity,
            contacts: old.contacts,
            seats: old.seats,
            unseated: old.unseated,
            invited: old.invited,
            lost: old.lost,
            founding: old.founding,
            retired: old.retired,
            version: old.version,
            skips: old.skips,
            chain: old.chain,
            shown: old.shown,
            behind: old.behind,
            // No note has this digest, so each is written again, with its revocations.
            noted: old.noted.then_some(0),
            guardian: with_waits_restarted(old.guardian),
            device: old.device.into(),
            mailboxes: Vec::new(),
            card_key: None,
            cards: 0,
            told_of_end_s: None,
            renamed: (0, 0),
        }
    }
}

/// 0.5.0 stored the ends of waits as wall times, and the clock may be wrong at the upgrade. A wait
/// may grow, and must never shrink.
fn with_waits_restarted(mut guardian: GuardianRecord) -> GuardianRecord {
    for (_, answer) in &mut guardian.requests {
        if let Answer::Waiting(until_s) = answer {
            *until_s = UNTIMED;
        }
    }
    guardian.free_at_s = None;
    guardian
}

impl From<DeviceRecord> for next::DeviceRecord {
    fn from(old: DeviceRecord) -> Self {
        // Steady time starts at the wall time.
        let moment = |wall_s| Moment { wall_s, steady_s: wall_s };
        Self {
            ready: old.ready,
            needs_base: old.needs_base,
            stream: old.stream,
            written: old.written,
            unsure: old.unsure,
            objections: old.objections,
            wants_challenge: old.wants_challenge,
            challenged: moment(old.challenged_s),
            proved: old.proved.into_iter().map(|(seat, at_s)| (seat, moment(at_s))).collect(),
            challenges: Vec::new(),
            revoking: Revoking::default(),
        }
    }
}
