//! The vault's contents as 0.7.0 stored them, and their conversion to today's.
//!
//! The types here never change, and one that they borrow may only gain variants at its end. A field
//! that is new since then starts as it does in a new record, unless a conversion below says more.

use std::collections::BTreeMap;

use serde::Deserialize;

use crate::cards::CardKey;
use crate::chain::Beginning;
use crate::clock::Clock;
use crate::crypto::{DataKey, SigningSecret};
use crate::ids::decode;
use crate::node::env::binding::eras::Reached;
use crate::node::env::binding::landmarks::{self, RescuedLog};
use crate::node::env::binding::{self, Asking, Moving, OldRepair, Search, Stamp};
use crate::node::env::journal_home::JournalHome;
use crate::node::env::record::{
    self, EarlierSeats, Grounds, Moment, OpenOperation, Recall, Revoking,
};
use crate::node::env::seal_keys::Given;
use crate::statement::Statement;
use crate::{
    Answer, Boot, Contact, Hash, Head, IdentityId, JournalId, LogId, OperationId, OperationState,
    PeerKey, Request, Role, SeatKey,
};

/// Reads what follows the version.
pub(in crate::node) fn read(bytes: &[u8]) -> Option<(binding::Unbound, binding::Bound)> {
    let (unbound, Bound { stamp, records, own, grounds }): (Unbound, Bound) = decode(bytes)?;
    Some((
        unbound.into(),
        binding::Bound { stamp, records: convert(records), own: own.into(), grounds },
    ))
}

/// Reads the encrypted part of the store's copy of the last change to the vault.
pub(in crate::node) fn read_parts(bytes: &[u8]) -> Option<binding::Parts> {
    let Parts { records, own, versions, reached } = decode(bytes)?;
    Some(binding::Parts::whole(convert(records), own.into(), versions, reached))
}

fn convert<Old: Into<New>, New, All: FromIterator<(JournalId, New)>>(
    old: impl IntoIterator<Item = (JournalId, Old)>,
) -> All {
    old.into_iter().map(|(id, it)| (id, it.into())).collect()
}

#[derive(Deserialize)]
struct Unbound {
    phone: SigningSecret,
    local: DataKey,
    seats: BTreeMap<SeatKey, SigningSecret>,
    seal_keys: BTreeMap<JournalId, Vec<Given>>,
    repair: OldRepair,
    search: Search,
    clock: Option<Clock>,
    moving: Moving,
    withdrawn: Vec<Asking>,
    landmarks: BTreeMap<JournalId, Landmarks>,
}

#[derive(Deserialize)]
struct Bound {
    stamp: Stamp,
    records: BTreeMap<JournalId, Record>,
    own: Own,
    grounds: BTreeMap<JournalId, Grounds>,
}

#[derive(Deserialize)]
struct Parts {
    records: Vec<(JournalId, Record)>,
    own: Own,
    versions: Vec<u64>,
    reached: Reached,
}

#[derive(Deserialize)]
struct Landmarks {
    closings: [[u8; 4]; 16],
    _rescued_below: (u32, u32),
    rescued_logs: BTreeMap<LogId, RescuedLog>,
}

#[derive(Deserialize)]
struct Record {
    role: Role,
    owner: String,
    identity: Option<IdentityId>,
    contacts: Vec<Contact>,
    mailboxes: Vec<Contact>,
    reached: Vec<Contact>,
    fallbacks: Vec<PeerKey>,
    delisted: Vec<PeerKey>,
    also_shared: Vec<PeerKey>,
    card_key: Option<CardKey>,
    cards: u64,
    seats: Vec<SeatKey>,
    unseated: Option<SeatKey>,
    invited: Option<(Role, u64)>,
    lost: Vec<SeatKey>,
    recall: Recall,
    founding: Option<SeatKey>,
    genesis: Option<Box<Beginning>>,
    retired: bool,
    told_of_end_s: Option<u64>,
    noted: Option<u64>,
    renamed: (u64, u64),
    first_owner: Option<String>,
    version: u64,
    skips: Vec<u64>,
    chain: u64,
    shown: Vec<Head>,
    behind: bool,
    revoked: Vec<Statement>,
    guardian: GuardianRecord,
    device: DeviceRecord,
}

#[derive(Deserialize)]
struct GuardianRecord {
    held: Vec<Head>,
    vote: Option<Statement>,
    closing: Option<Statement>,
    next_closing: u64,
    requests: Vec<(Request, Answer)>,
    answers: Vec<(Hash, bool)>,
    stance: Option<Hash>,
    taken_over: u64,
    resigned_until_s: Option<u64>,
    free_at_s: Option<u64>,
    late_closings: Vec<Statement>,
    earlier: EarlierSeats,
    unheard_until_s: Option<u64>,
}

#[derive(Deserialize)]
struct DeviceRecord {
    ready: bool,
    needs_base: bool,
    stream: u32,
    written: Vec<Head>,
    orphaned: Vec<Head>,
    has_old_discards: bool,
    unsure: bool,
    awaits_large: bool,
    objections: Vec<Hash>,
    challenged: Moment,
    setting: Option<Setting>,
    wants_challenge: bool,
    challenges: Vec<u32>,
    proved: Vec<(SeatKey, Moment)>,
    revoking: Revoking,
    _has_invited_device: bool,
}

#[derive(Deserialize)]
struct Setting {
    dealt: u64,
    boot: Boot,
    first_s: u64,
    reported: Vec<(SeatKey, u64)>,
    unanswered: Vec<(SeatKey, u64)>,
}

#[derive(Deserialize)]
struct Own {
    journal: Option<JournalId>,
    open: Vec<OpenOperation>,
    finished: Vec<(OperationId, OperationState)>,
    operations: u64,
    recovery: Option<OperationId>,
    stalled: [Option<(u64, u64)>; 2],
}

impl From<Unbound> for binding::Unbound {
    fn from(old: Unbound) -> Self {
        Self {
            seats: old.seats,
            seal_keys: old.seal_keys,
            repair: old.repair,
            search: old.search,
            clock: old.clock,
            moving: old.moving,
            withdrawn: old.withdrawn,
            landmarks: convert(old.landmarks),
            ..Self::of(old.phone, old.local)
        }
    }
}

impl From<Landmarks> for landmarks::Landmarks {
    fn from(old: Landmarks) -> Self {
        Self { closings: old.closings, rescued_logs: old.rescued_logs, ..Self::default() }
    }
}

impl From<Record> for record::Record {
    fn from(old: Record) -> Self {
        let is_shared =
            |it: &&Contact| !old.fallbacks.contains(&it.key) && !old.delisted.contains(&it.key);
        let listed = old.also_shared.iter().map(|&key| Contact { key, address: None });
        Self::inherited(record::RecordFields {
            home: JournalHome::guess(old.mailboxes.iter().filter(is_shared).cloned().chain(listed)),
            owner: old.owner,
            identity: old.identity,
            contacts: old.contacts,
            mailboxes: old.mailboxes,
            reached: old.reached,
            card_key: old.card_key,
            cards: old.cards,
            seats: old.seats,
            unseated: old.unseated,
            invited: old.invited,
            lost: old.lost,
            recall: old.recall,
            founding: old.founding,
            genesis: old.genesis,
            flags: record::Flags::retired_if(old.retired),
            told_of_end_s: old.told_of_end_s,
            noted: old.noted,
            renamed: old.renamed,
            first_owner: old.first_owner,
            version: old.version,
            skips: old.skips,
            chain: old.chain,
            shown: old.shown,
            behind: old.behind.into(),
            revoked: old.revoked,
            guardian: record::GuardianRecord::inherited(old.guardian.into()),
            device: record::DeviceRecord::inherited(old.device.into()),
            ..record::RecordFields::new(old.role)
        })
    }
}

impl From<GuardianRecord> for record::GuardianFields {
    fn from(old: GuardianRecord) -> Self {
        Self {
            held: old.held,
            vote: old.vote,
            closing: old.closing,
            next_closing: old.next_closing,
            requests: old.requests,
            answers: old.answers.into(),
            stance: old.stance,
            taken_over: old.taken_over,
            notice: old.resigned_until_s.map(|_| record::Notice::Keeps),
            free_at_s: old.free_at_s,
            late_closings: old.late_closings,
            earlier: old.earlier,
            unheard_until_s: old.unheard_until_s,
            ..Self::default()
        }
    }
}

impl From<DeviceRecord> for record::DeviceFields {
    fn from(old: DeviceRecord) -> Self {
        Self {
            ready: old.ready,
            needs_base: old.needs_base,
            stream: old.stream,
            written: old.written,
            orphaned: old.orphaned,
            has_old_discards: old.has_old_discards,
            unsure: old.unsure,
            awaits_large: old.awaits_large,
            objections: old.objections,
            consenting: record::Consenting::presumed(),
            challenged: old.challenged,
            setting: old.setting.map(Into::into),
            // The proofs that it has name nothing.
            wants_challenge: old.wants_challenge || old.challenged != Moment::default(),
            challenges: old.challenges,
            proved: old.proved,
            revoking: old.revoking,
            next_note: 0,
            ..Self::default()
        }
    }
}

impl From<Setting> for record::Setting {
    fn from(old: Setting) -> Self {
        Self {
            dealt: old.dealt,
            boot: old.boot,
            first_s: old.first_s,
            reported: old.reported,
            unanswered: old.unanswered,
        }
    }
}

impl From<Own> for record::Own {
    fn from(old: Own) -> Self {
        Self {
            journal: old.journal,
            open: old.open,
            finished: old.finished,
            operations: old.operations,
            recovery: old.recovery,
            stalled: old.stalled[1],
            ..Self::default()
        }
    }
}
