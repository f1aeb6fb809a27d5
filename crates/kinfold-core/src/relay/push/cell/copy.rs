//! One twin's copy of a phone's record, and how two copies join.

use serde::{Deserialize, Serialize};

use super::super::record::{Need, Record, Sent, Want};
use crate::Hash;
use crate::ids::{decode, encode};
use crate::limits::PUSH_JOINED_WANTS_MAX;

/// The first byte of a copy. A lone relay's record has another, and reads as a copy that no twin has written.
const VERSION: u8 = 2;
/// An empty record is kept this long, so that a twin which was away brings back no token that was removed.
const EMPTY_MS: u64 = 31 * 24 * 3_600_000;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Copy {
    /// Each write raises it.
    number: u64,
    /// When it was last written.
    written_ms: u64,
    /// The order of the registration that has last set or removed its token.
    pub token_order: u64,
    /// When the phone was last heard.
    heard_ms: u64,
    pub record: Record,
}

/// Stands for all of a copy.
pub(super) type Print = u64;

impl Copy {
    pub fn read(bytes: &[u8]) -> Self {
        let lone = || Self { record: Record::read(bytes), ..Self::default() };
        bytes.strip_prefix(&[VERSION]).and_then(decode).unwrap_or_else(lone)
    }

    pub fn bytes(&self) -> Vec<u8> {
        if *self == Self::default() { Vec::new() } else { encode(&(VERSION, self)) }
    }

    pub fn print(&self) -> Print {
        Hash::of("kinfold 1 push record", self).short()
    }

    /// None, once it has long been empty.
    pub fn unless_expired(self, now_ms: u64) -> Self {
        let is_expired = self.record.is_empty() && self.written_ms.abs_diff(now_ms) > EMPTY_MS;
        if is_expired { Self::default() } else { self }
    }

    /// The copy that follows a look, in which a registration with `order` may have set or removed the token.
    pub fn written(
        &self,
        record: Record,
        order: Option<u64>,
        heard_ms: Option<u64>,
        now_ms: u64,
    ) -> Self {
        // A removal counts where there is no token too: a late link, a restore or an import may yet bring one.
        let is_changed = record.registered != self.record.registered;
        let least = self.token_order.saturating_add(is_changed.into());
        let token_order = order.map_or(self.token_order, |it| it.max(least));
        if record.bytes() == self.record.bytes() && token_order == self.token_order {
            return self.clone();
        }
        Self {
            number: self.number.saturating_add(1),
            written_ms: now_ms,
            token_order,
            heard_ms: heard_ms.unwrap_or(0).max(self.heard_ms).min(now_ms),
            record,
        }
    }

    /// The copy with the higher number wins. It gains the other's pushes, what still waits there, and its token if that
    /// is the later one.
    pub fn join(&self, other: &Self) -> Self {
        let rank = |it: &Self| (it.number, it.bytes());
        let (winner, loser) = if rank(self) >= rank(other) { (self, other) } else { (other, self) };
        let mut joined = winner.clone();
        let Record { registered, wants, sent, .. } = &mut joined.record;
        if loser.token_order > winner.token_order
            || (winner.token_order == 0 && registered.is_none())
        {
            (joined.token_order, *registered) =
                (loser.token_order, loser.record.registered.clone());
        }
        joined.heard_ms = winner.heard_ms.max(loser.heard_ms);

        wants.retain(|want| !loser.has_ended(want));
        let theirs =
            loser.record.wants.iter().filter(|it| !winner.has(it) && !winner.has_ended(it));
        wants.extend(theirs.take(PUSH_JOINED_WANTS_MAX.saturating_sub(wants.len())));
        for push in &loser.record.sent {
            if !sent.iter().any(|it| (it.kind, it.at_ms) == (push.kind, push.at_ms)) {
                sent.push(*push);
            }
        }
        sent.sort_by_key(|it| it.at_ms);
        joined
    }

    fn has(&self, want: &Want) -> bool {
        self.record.wants.iter().any(|it| match (it.need, want.need) {
            (Need::Question(one), Need::Question(other)) => one.is(other),
            (one, other) => one == other,
        })
    }

    /// Whether it lacks `want` because the phone has woken since, or has been shown it.
    fn has_ended(&self, want: &Want) -> bool {
        let shows = |push: &Sent| want.need.question().is_some_and(|it| push.is_for(it));
        let is_shown = self.record.sent.iter().any(shows);
        !self.has(want) && (want.noted_ms < self.heard_ms || is_shown)
    }
}

#[test]
fn a_stored_copy_of_the_second_format_is_read() {
    let record = Record { quiet_ms: 7, planner: 8, ..Record::default() };
    let copy = Copy { number: 3, written_ms: 4, token_order: 5, heard_ms: 6, record };
    assert_eq!(Copy::read(&[2, 3, 4, 5, 6, 0, 0, 0, 0, 0, 0, 0, 7, 8]), copy);
}

#[test]
fn a_removal_outlasts_a_token_that_is_joined_in_later() {
    use crate::wire::{Registration, Serial};
    let (mut record, token) = (Record::default(), crate::PushToken::Fcm { token: "old".into() });
    record.register(&Registration { serial: Serial(1), token: Some(token) }, true, 5).unwrap();
    let backup = Copy { number: 9, ..Copy::default().written(record, Some(5), None, 5) };
    let removed = Copy::default().written(Record::default(), Some(6), None, 6);
    assert!(removed.join(&backup).record.registered.is_none());
}
