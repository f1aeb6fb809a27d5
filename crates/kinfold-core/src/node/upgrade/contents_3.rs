//! The vault's contents as 0.6.0 stored them, and their conversion to today's.
//!
//! The types here never change, and one that they borrow may only gain variants at its end. A field
//! that is new since then starts as it does in a new record, unless a conversion below says more.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;

use super::contents_2::{GuardianRecord, Own};
use crate::cards::CardKey;
use crate::clock::Clock;
use crate::crypto::{DataKey, SigningSecret};
use crate::ids::decode;
use crate::node::env::binding;
use crate::node::env::binding::{Moving, OldRepair, Search, Stamp};
use crate::node::env::journal_home::JournalHome;
use crate::node::env::record::{self, Moment, Recall, Revoking};
use crate::node::env::seal_keys::Given;
use crate::proposal::ProposalId;
use crate::statement::Statement;
use crate::{Contact, Hash, Head, IdentityId, JournalId, Role, SeatKey};

/// Reads what follows the version.
pub(in crate::node) fn read(bytes: &[u8]) -> Option<(binding::Unbound, binding::Bound)> {
    let old: Contents = decode(bytes)?;
    let unbound = binding::Unbound {
        seats: old.seats,
        seal_keys: old.seal_keys,
        repair: old.repair,
        search: old.search,
        clock: old.clock,
        moving: old.moving,
        ..binding::Unbound::of(old.phone, old.local)
    };
    let records = old.records.into_iter().map(|(id, record)| (id, record.into())).collect();
    let grounds = old.grounds.into_iter().map(|(id, (epoch, proposals, statements))| {
        (id, record::Grounds { epoch, proposals, statements, spans: Vec::new() })
    });
    let (stamp, own, grounds) = (old.stamp, old.own.into(), grounds.collect());
    Some((unbound, binding::Bound { stamp, records, own, grounds }))
}

/// Reads the encrypted part of the store's copy of the last change to the vault.
pub(in crate::node) fn read_parts(bytes: &[u8]) -> Option<binding::Parts> {
    let (records, own): (Vec<(JournalId, Record)>, Own) = decode(bytes)?;
    Some(binding::Parts::of_earlier_release(records, own))
}

#[derive(Deserialize)]
struct Contents {
    phone: SigningSecret,
    local: DataKey,
    seats: BTreeMap<SeatKey, SigningSecret>,
    seal_keys: BTreeMap<JournalId, Vec<Given>>,
    repair: OldRepair,
    search: Search,
    clock: Option<Clock>,
    moving: Moving,
    stamp: Stamp,
    records: BTreeMap<JournalId, Record>,
    own: Own,
    grounds: BTreeMap<JournalId, (u64, BTreeSet<ProposalId>, Vec<Statement>)>,
}

#[derive(Deserialize)]
struct Record {
    role: Role,
    owner: String,
    identity: Option<IdentityId>,
    contacts: Vec<Contact>,
    mailboxes: Vec<Contact>,
    card_key: Option<CardKey>,
    cards: u64,
    seats: Vec<SeatKey>,
    unseated: Option<SeatKey>,
    invited: Option<(Role, u64)>,
    lost: Vec<SeatKey>,
    recall: Recall,
    founding: Option<SeatKey>,
    retired: bool,
    told_of_end_s: Option<u64>,
    noted: Option<u64>,
    renamed: (u64, u64),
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
    challenged: Moment,
    wants_challenge: bool,
    challenges: Vec<u32>,
    proved: Vec<(SeatKey, Moment)>,
    revoking: Revoking,
}

impl From<Record> for record::Record {
    fn from(old: Record) -> Self {
        Self::inherited(record::RecordFields {
            owner: old.owner,
            identity: old.identity,
            contacts: old.contacts,
            home: JournalHome::guess(old.mailboxes.clone()),
            mailboxes: old.mailboxes,
            card_key: old.card_key,
            cards: old.cards,
            seats: old.seats,
            unseated: old.unseated,
            invited: old.invited,
            lost: old.lost,
            recall: old.recall,
            founding: old.founding,
            flags: record::Flags::retired_if(old.retired),
            told_of_end_s: old.told_of_end_s,
            noted: old.noted,
            renamed: old.renamed,
            version: old.version,
            skips: old.skips,
            chain: old.chain,
            shown: old.shown,
            behind: old.behind.into(),
            guardian: record::GuardianRecord::inherited(old.guardian.into()),
            device: record::DeviceRecord::inherited(old.device.into()),
            ..record::RecordFields::new(old.role)
        })
    }
}

impl From<DeviceRecord> for record::DeviceFields {
    fn from(old: DeviceRecord) -> Self {
        Self {
            ready: old.ready,
            needs_base: old.needs_base,
            stream: old.stream,
            written: old.written,
            has_old_discards: old.ready,
            unsure: old.unsure,
            objections: old.objections,
            consenting: record::Consenting::presumed(),
            challenged: old.challenged,
            wants_challenge: old.wants_challenge,
            challenges: old.challenges,
            proved: old.proved,
            revoking: old.revoking,
            ..Self::default()
        }
    }
}
