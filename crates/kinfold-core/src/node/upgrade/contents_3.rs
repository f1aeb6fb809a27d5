//! The vault's contents as 0.6.0 stored them, and their conversion to those of 0.7.0.
//!
//! Nothing here changes, and a type that it borrows may only gain variants at its end.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;

use super::contents_4::{self as next, convert_each};
use crate::cards::CardKey;
use crate::clock::Clock;
use crate::crypto::{DataKey, Signature, SigningSecret};
use crate::node::env::binding::eras::Reached;
use crate::node::env::binding::{Moving, OldRepair, Search, Stamp};
use crate::node::env::record::{self, Moment, Recall, Revoking};
use crate::node::env::seal_keys::Given;
use crate::proposal::ProposalId;
use crate::roster::{Circle, Seat};
use crate::statement::Statement;
use crate::{
    Contact, Hash, Head, IdentityId, JournalId, OperationId, PeerKey, Request, Role, SeatKey,
};

/// Up to 0.6.0, a change did not note what it signed. It is taken to be this many statements.
const CHANGE_STATEMENTS: u64 = 8;

/// The encrypted part of the store's copy of the last change to the vault.
#[derive(Deserialize)]
pub(super) struct Parts {
    pub records: Vec<(JournalId, Record)>,
    pub own: Own,
}

#[derive(Deserialize)]
pub(super) struct Contents {
    pub phone: SigningSecret,
    pub local: DataKey,
    pub seats: BTreeMap<SeatKey, SigningSecret>,
    pub seal_keys: BTreeMap<JournalId, Vec<Given>>,
    pub repair: OldRepair,
    pub search: Search,
    pub clock: Option<Clock>,
    pub moving: Moving,
    pub stamp: Stamp,
    pub records: BTreeMap<JournalId, Record>,
    pub own: Own,
    pub grounds: BTreeMap<JournalId, (u64, BTreeSet<ProposalId>, Vec<Statement>)>,
}

#[derive(Deserialize)]
pub(super) struct Record {
    pub role: Role,
    pub owner: String,
    pub identity: Option<IdentityId>,
    pub contacts: Vec<Contact>,
    pub mailboxes: Vec<Contact>,
    pub card_key: Option<CardKey>,
    pub cards: u64,
    pub seats: Vec<SeatKey>,
    pub unseated: Option<SeatKey>,
    pub invited: Option<(Role, u64)>,
    pub lost: Vec<SeatKey>,
    pub recall: Recall,
    pub founding: Option<SeatKey>,
    pub retired: bool,
    pub told_of_end_s: Option<u64>,
    pub noted: Option<u64>,
    pub renamed: (u64, u64),
    pub version: u64,
    pub skips: Vec<u64>,
    pub chain: u64,
    pub shown: Vec<Head>,
    pub behind: bool,
    pub guardian: GuardianRecord,
    pub device: DeviceRecord,
}

#[derive(Deserialize)]
pub(super) struct DeviceRecord {
    pub ready: bool,
    pub needs_base: bool,
    pub stream: u32,
    pub written: Vec<Head>,
    pub unsure: bool,
    pub objections: Vec<Hash>,
    pub challenged: Moment,
    pub wants_challenge: bool,
    pub challenges: Vec<u32>,
    pub proved: Vec<(SeatKey, Moment)>,
    pub revoking: Revoking,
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
}

#[derive(Deserialize)]
pub(super) enum Answer {
    Open,
    Waiting(u64),
    Approved,
    Declined,
}

#[derive(Deserialize)]
pub(super) struct Own {
    pub journal: Option<JournalId>,
    pub open: Vec<OpenOperation>,
    pub finished: Vec<(OperationId, OperationState)>,
    pub operations: u64,
    pub recovery: Option<OperationId>,
}

#[derive(Deserialize)]
pub(super) struct OpenOperation {
    id: OperationId,
    nonce: u64,
    intent: Intent,
    state: OperationState,
    proposed: Option<(u64, SeatKey)>,
}

#[derive(Deserialize)]
enum Intent {
    Rotate,
    SeatDevice(Seat, Signature),
    RemoveDevice(PeerKey),
    Deal(Circle),
    Compact,
    Recover { request: Request, threshold: u8, expected_bytes: u64 },
    Withdraw(String),
    // Only 0.6.0 stored these.
    CancelCompactions,
    Delete,
}

#[derive(Deserialize)]
pub(super) enum OperationState {
    Queued,
    Proposed(Hash),
    Committed(Hash),
    Done(Hash),
    Refused(String),
}

impl From<Contents> for next::Contents {
    fn from(old: Contents) -> Self {
        let Contents { phone, local, seats, seal_keys, repair, search, clock, moving, .. } = old;
        let (withdrawn, landmarks) = Default::default();
        let unbound = next::Unbound {
            phone,
            local,
            seats,
            seal_keys,
            repair,
            search,
            clock,
            moving,
            withdrawn,
            landmarks,
        };
        let grounds = old.grounds.into_iter().map(|(id, (epoch, proposals, statements))| {
            (id, record::Grounds { epoch, proposals, statements, spans: Vec::new() })
        });
        let (records, own, grounds) =
            (convert_each(old.records), old.own.into(), grounds.collect());
        (unbound, next::Bound { stamp: old.stamp, records, own, grounds })
    }
}

impl From<Parts> for next::Parts {
    fn from(Parts { records, own }: Parts) -> Self {
        // A closing before the last one is of an epoch that has a commit, which must not be lost.
        let before = |it: &Record| {
            let closed = it.guardian.closing.as_ref().map_or(0, |closing| closing.version);
            it.version.saturating_sub(CHANGE_STATEMENTS).max(closed.saturating_sub(1))
        };
        let versions = records.iter().map(|(_, record)| before(record)).collect();
        Self {
            records: convert_each(records),
            own: own.into(),
            versions,
            reached: Reached::default(),
        }
    }
}

impl From<Record> for next::Record {
    fn from(old: Record) -> Self {
        Self {
            role: old.role,
            owner: old.owner,
            identity: old.identity,
            contacts: old.contacts,
            mailboxes: old.mailboxes,
            card_key: old.card_key,
            cards: old.cards,
            seats: old.seats,
            unseated: old.unseated,
            invited: old.invited,
            lost: old.lost,
            recall: old.recall,
            founding: old.founding,
            retired: old.retired,
            told_of_end_s: old.told_of_end_s,
            noted: old.noted,
            renamed: old.renamed,
            version: old.version,
            skips: old.skips,
            chain: old.chain,
            shown: old.shown,
            behind: old.behind,
            guardian: old.guardian.into(),
            device: old.device.into(),
            reached: Vec::new(),
            fallbacks: Vec::new(),
            delisted: Vec::new(),
            also_shared: Vec::new(),
            genesis: None,
            first_owner: None,
            revoked: Vec::new(),
        }
    }
}

impl From<DeviceRecord> for next::DeviceRecord {
    fn from(old: DeviceRecord) -> Self {
        Self {
            ready: old.ready,
            needs_base: old.needs_base,
            stream: old.stream,
            written: old.written,
            unsure: old.unsure,
            objections: old.objections,
            challenged: old.challenged,
            wants_challenge: old.wants_challenge,
            challenges: old.challenges,
            proved: old.proved,
            revoking: old.revoking,
            has_old_discards: old.ready,
            orphaned: Vec::new(),
            awaits_large: false,
            setting: None,
            _has_invited_device: false,
        }
    }
}

impl From<GuardianRecord> for next::GuardianRecord {
    fn from(old: GuardianRecord) -> Self {
        Self {
            held: old.held,
            vote: old.vote,
            closing: old.closing,
            next_closing: old.next_closing,
            requests: old.requests.into_iter().map(|(it, answer)| (it, answer.into())).collect(),
            answers: old.answers,
            stance: old.stance,
            taken_over: old.taken_over,
            resigned_until_s: old.resigned_until_s,
            free_at_s: old.free_at_s,
            late_closings: Vec::new(),
            earlier: Default::default(),
            unheard_until_s: None,
        }
    }
}

impl From<Own> for next::Own {
    fn from(old: Own) -> Self {
        Self {
            journal: old.journal,
            open: old.open.into_iter().map(Into::into).collect(),
            finished: old.finished.into_iter().map(|(id, state)| (id, state.into())).collect(),
            operations: old.operations,
            recovery: old.recovery,
            stalled: [None; 2],
        }
    }
}

impl From<Answer> for crate::Answer {
    fn from(old: Answer) -> Self {
        match old {
            Answer::Open => Self::Open,
            Answer::Waiting(until_s) => Self::Waiting(until_s),
            Answer::Approved => Self::Approved,
            Answer::Declined => Self::Declined,
        }
    }
}

impl From<OpenOperation> for record::OpenOperation {
    fn from(old: OpenOperation) -> Self {
        Self {
            id: old.id,
            nonce: old.nonce,
            intent: old.intent.into(),
            state: old.state.into(),
            proposed: old.proposed,
            // One that was never proposed may be as old as the identity.
            chain: old.proposed.map_or(0, |(epoch, _)| epoch.saturating_add(1)),
        }
    }
}

impl From<Intent> for record::Intent {
    fn from(old: Intent) -> Self {
        match old {
            Intent::Rotate => Self::Rotate,
            Intent::SeatDevice(seat, consent) => Self::SeatDevice(seat, consent),
            Intent::RemoveDevice(phone) => Self::RemoveDevice(phone),
            Intent::Deal(circle) => Self::Deal(circle),
            Intent::Compact => Self::Compact,
            Intent::Recover { request, threshold, expected_bytes } => {
                Self::Recover { request, threshold, expected_bytes }
            }
            Intent::Withdraw(why) => Self::Withdraw(why),
            Intent::CancelCompactions => Self::CancelCompactions,
            Intent::Delete => Self::Delete,
        }
    }
}

impl From<OperationState> for crate::OperationState {
    fn from(old: OperationState) -> Self {
        match old {
            OperationState::Queued => Self::Queued,
            OperationState::Proposed(prior) => Self::Proposed(prior),
            OperationState::Committed(prior) => Self::Committed(prior),
            OperationState::Done(prior) => Self::Done(prior),
            OperationState::Refused(why) => Self::Refused(why),
        }
    }
}
