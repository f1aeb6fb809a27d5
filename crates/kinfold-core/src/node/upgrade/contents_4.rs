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

pub(super) type Contents = (Unbound, Bound);

pub(super) fn convert((unbound, bound): Contents) -> (binding::Unbound, binding::Bound) {
    let Bound { stamp, records, own, grounds } = bound;
    (
        unbound.into(),
        binding::Bound { stamp, records: convert_each(records), own: own.into(), grounds },
    )
}

pub(super) fn convert_each<Old: Into<New>, New, All: FromIterator<(JournalId, New)>>(
    old: impl IntoIterator<Item = (JournalId, Old)>,
) -> All {
    old.into_iter().map(|(id, it)| (id, it.into())).collect()
}

#[derive(Deserialize)]
pub(super) struct Unbound {
    pub phone: SigningSecret,
    pub local: DataKey,
    pub seats: BTreeMap<SeatKey, SigningSecret>,
    pub seal_keys: BTreeMap<JournalId, Vec<Given>>,
    pub repair: OldRepair,
    pub search: Search,
    pub clock: Option<Clock>,
    pub moving: Moving,
    pub withdrawn: Vec<Asking>,
    pub landmarks: BTreeMap<JournalId, Landmarks>,
}

#[derive(Deserialize)]
pub(super) struct Bound {
    pub stamp: Stamp,
    pub records: BTreeMap<JournalId, Record>,
    pub own: Own,
    pub grounds: BTreeMap<JournalId, Grounds>,
}

/// The encrypted part of the store's copy of the last change to the vault.
#[derive(Deserialize)]
pub(super) struct Parts {
    pub records: Vec<(JournalId, Record)>,
    pub own: Own,
    pub versions: Vec<u64>,
    pub reached: Reached,
}

#[derive(Deserialize)]
pub(super) struct Landmarks {
    closings: [[u8; 4]; 16],
    _rescued_below: (u32, u32),
    rescued_logs: BTreeMap<LogId, RescuedLog>,
}

#[derive(Deserialize)]
pub(super) struct Record {
    pub role: Role,
    pub owner: String,
    pub identity: Option<IdentityId>,
    pub contacts: Vec<Contact>,
    pub mailboxes: Vec<Contact>,
    pub reached: Vec<Contact>,
    pub fallbacks: Vec<PeerKey>,
    pub delisted: Vec<PeerKey>,
    pub also_shared: Vec<PeerKey>,
    pub card_key: Option<CardKey>,
    pub cards: u64,
    pub seats: Vec<SeatKey>,
    pub unseated: Option<SeatKey>,
    pub invited: Option<(Role, u64)>,
    pub lost: Vec<SeatKey>,
    pub recall: Recall,
    pub founding: Option<SeatKey>,
    pub genesis: Option<Box<Beginning>>,
    pub retired: bool,
    pub told_of_end_s: Option<u64>,
    pub noted: Option<u64>,
    pub renamed: (u64, u64),
    pub first_owner: Option<String>,
    pub version: u64,
    pub skips: Vec<u64>,
    pub chain: u64,
    pub shown: Vec<Head>,
    pub behind: bool,
    pub revoked: Vec<Statement>,
    pub guardian: GuardianRecord,
    pub device: DeviceRecord,
}

#[derive(Deserialize)]
pub(super) struct GuardianRecord {
    pub held: Vec<Head>,
    pub vote: Option<Statement>,
    pub closing: Option<Statement>,
    pub next_closing: u64,
    pub requests: Vec<(Request, Answer)>,
    pub answers: Vec<(Hash, bool)>,
    pub stance: Option<Hash>,
    pub taken_over: u64,
    pub resigned_until_s: Option<u64>,
    pub free_at_s: Option<u64>,
    pub late_closings: Vec<Statement>,
    pub earlier: EarlierSeats,
    pub unheard_until_s: Option<u64>,
}

#[derive(Deserialize)]
pub(super) struct DeviceRecord {
    pub ready: bool,
    pub needs_base: bool,
    pub stream: u32,
    pub written: Vec<Head>,
    pub orphaned: Vec<Head>,
    pub has_old_discards: bool,
    pub unsure: bool,
    pub awaits_large: bool,
    pub objections: Vec<Hash>,
    pub challenged: Moment,
    pub setting: Option<Setting>,
    pub wants_challenge: bool,
    pub challenges: Vec<u32>,
    pub proved: Vec<(SeatKey, Moment)>,
    pub revoking: Revoking,
    pub _has_invited_device: bool,
}

#[derive(Deserialize)]
pub(super) struct Setting {
    dealt: u64,
    boot: Boot,
    first_s: u64,
    reported: Vec<(SeatKey, u64)>,
    unanswered: Vec<(SeatKey, u64)>,
}

#[derive(Deserialize)]
pub(super) struct Own {
    pub journal: Option<JournalId>,
    pub open: Vec<OpenOperation>,
    pub finished: Vec<(OperationId, OperationState)>,
    pub operations: u64,
    pub recovery: Option<OperationId>,
    pub stalled: [Option<(u64, u64)>; 2],
}

impl From<Parts> for binding::Parts {
    fn from(Parts { records, own, versions, reached }: Parts) -> Self {
        Self::whole(convert_each(records), own.into(), versions, reached)
    }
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
            landmarks: convert_each(old.landmarks),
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
            saves_meanwhile: old.awaits_large,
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
