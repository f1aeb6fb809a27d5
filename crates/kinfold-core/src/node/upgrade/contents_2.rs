//! The vault's contents as 0.5.0 stored them, and their conversion to today's.
//!
//! The types here never change. Those that they borrow are signed or hashed, so their encodings
//! are fixed too. A field that is new since then starts as it does in a new record, unless a
//! conversion below says more.

use std::collections::BTreeMap;

use postcard::take_from_bytes;
use serde::Deserialize;

use crate::crypto::{DataKey, Signature, SigningSecret};
use crate::node::env::{binding, record};
use crate::node::questions::UNTIMED;
use crate::roster::{Circle, Seat};
use crate::statement::Statement;
use crate::{
    Contact, Hash, Head, IdentityId, JournalId, OperationId, PeerKey, Request, Role, SeatKey,
};

/// Reads what follows the version. Version 1 lacks only the search, and 0.5.0 left it in place
/// until it had something to store.
pub(in crate::node) fn read(
    version: u32,
    bytes: &[u8],
) -> Option<(binding::Unbound, binding::Bound)> {
    let ((days_left, answered_day), bytes) =
        if version == 1 { ((0, 0), bytes) } else { take_from_bytes(bytes).ok()? };
    let Contents { phone, local, seats, repair, stamp, records, own } = crate::ids::decode(bytes)?;
    let search = binding::Search { days_left, answered_day };
    let unbound = binding::Unbound { seats, repair, search, ..binding::Unbound::of(phone, local) };
    let records = records.into_iter().map(|(id, record)| (id, record.into())).collect();
    Some((unbound, binding::Bound { stamp, records, own: own.into(), grounds: BTreeMap::new() }))
}

/// The store's copy of the last change to the vault.
#[derive(Deserialize)]
pub(in crate::node) struct Binding(binding::Stamp, binding::Stamp, Vec<(JournalId, Record)>, Own);

#[derive(Deserialize)]
struct Contents {
    phone: SigningSecret,
    local: DataKey,
    seats: BTreeMap<SeatKey, SigningSecret>,
    repair: binding::OldRepair,
    stamp: binding::Stamp,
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
pub(in crate::node) struct GuardianRecord {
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
}

#[derive(Deserialize)]
enum Answer {
    Open,
    Waiting(u64),
    Approved,
    Declined,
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

#[derive(Deserialize)]
pub(in crate::node) struct Own {
    journal: Option<JournalId>,
    open: Vec<OpenOperation>,
    finished: Vec<(OperationId, OperationState)>,
    operations: u64,
    recovery: Option<OperationId>,
}

#[derive(Deserialize)]
struct OpenOperation {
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
enum OperationState {
    Queued,
    Proposed(Hash),
    Committed(Hash),
    Done(Hash),
    Refused(String),
}

impl From<Binding> for binding::Binding {
    fn from(Binding(before, after, records, own): Binding) -> Self {
        Self { before, after, parts: Some(binding::Parts::of_earlier_release(records, own)) }
    }
}

impl From<Record> for record::Record {
    fn from(old: Record) -> Self {
        Self::inherited(record::RecordFields {
            owner: old.owner,
            identity: old.identity,
            contacts: old.contacts,
            seats: old.seats,
            unseated: old.unseated,
            invited: old.invited,
            recall: match (old.lost.is_empty(), old.retired) {
                (true, _) => record::Recall::Whole,
                (false, false) => record::Recall::Stale,
                (false, true) => record::Recall::StaleAndLeft,
            },
            lost: old.lost,
            founding: old.founding,
            flags: record::Flags::retired_if(old.retired),
            // No note has this digest, so each is written again, with its revocations.
            noted: old.noted.then_some(0),
            version: old.version,
            skips: old.skips,
            chain: old.chain,
            shown: old.shown,
            behind: old.behind.into(),
            guardian: record::GuardianRecord::inherited(with_waits_restarted(old.guardian.into())),
            device: record::DeviceRecord::inherited(old.device.into()),
            ..record::RecordFields::new(old.role)
        })
    }
}

/// 0.5.0 stored the ends of waits as wall times, and the clock may be wrong at the upgrade. A wait
/// may grow, and must never shrink.
fn with_waits_restarted(mut guardian: record::GuardianFields) -> record::GuardianFields {
    for (_, answer) in &mut guardian.requests {
        if let crate::Answer::Waiting(until_s) = answer {
            *until_s = UNTIMED;
        }
    }

    guardian.free_at_s = None;
    guardian
}

impl From<GuardianRecord> for record::GuardianFields {
    fn from(old: GuardianRecord) -> Self {
        Self {
            held: old.held,
            vote: old.vote,
            closing: old.closing,
            next_closing: old.next_closing,
            requests: old.requests.into_iter().map(|(it, answer)| (it, answer.into())).collect(),
            answers: old.answers.into(),
            stance: old.stance,
            taken_over: old.taken_over,
            notice: old.resigned_until_s.map(|_| record::Notice::Keeps),
            free_at_s: old.free_at_s,
            ..Self::default()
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

impl From<DeviceRecord> for record::DeviceFields {
    fn from(old: DeviceRecord) -> Self {
        // Steady time starts at the wall time.
        let moment = |wall_s| record::Moment { wall_s, steady_s: wall_s };
        Self {
            ready: old.ready,
            needs_base: old.needs_base,
            stream: old.stream,
            written: old.written,
            has_old_discards: old.ready,
            unsure: old.unsure,
            objections: old.objections,
            consenting: record::Consenting::presumed(),
            challenged: moment(old.challenged_s),
            wants_challenge: old.wants_challenge,
            proved: old.proved.into_iter().map(|(seat, at_s)| (seat, moment(at_s))).collect(),
            ..Self::default()
        }
    }
}

impl From<Own> for record::Own {
    fn from(old: Own) -> Self {
        Self {
            journal: old.journal,
            open: old.open.into_iter().map(Into::into).collect(),
            finished: old.finished.into_iter().map(|(id, state)| (id, state.into())).collect(),
            operations: old.operations,
            recovery: old.recovery,
            ..Self::default()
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
