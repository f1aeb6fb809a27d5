//! For how long peers have held a request that this guardian's stance passes on (R12).
//!
//! The waiting period is the owner's time to object. So the time between two looks counts only if a mailbox of the
//! home, or each of her devices, attests it: it held the request at both, in one generation, and has answered
//! whenever this guardian tried it in between. All other time is lost, and lost waits need a second yes.

#[cfg(test)]
mod model;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Env;
use crate::journal::Journal;
use crate::limits::STANCE_HOLDERS_MAX;
use crate::rows::{RowKey, Table};
use crate::{Answer, Hash, PeerKey, Result};

/// After this many whole waits are lost, the guardian's person is asked again.
const LOST_WAITS_MAX: u64 = 2;

/// Who shows a request, the best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(in crate::node) enum Reach {
    /// A mailbox of the home.
    Home,
    /// One of the owner's. It attests only together with her others, since the thief may have it.
    Device,
    /// A peer that the owner need never dial. It attests nothing, and shows only that time passes.
    Other,
}

/// A peer's answer, which shows that it holds the request.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(in crate::node) struct Look {
    pub reach: Reach,
    /// It changes whenever the peer may have lost the request.
    pub mark: u64,
    pub at_s: u64,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Holding {
    /// The first look since which the peer has had no break.
    since_s: u64,
    last: Look,
    /// Since when this guardian has tried to reach it in vain. That is stored before the try, which may never end.
    tried_s: Option<u64>,
}

/// What a yes rests on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(in crate::node) enum Stage {
    /// Only attested time counts.
    #[default]
    FirstYes,
    /// Too much was lost, so the person is told that the owner may never have seen the request.
    AskedAgain,
    /// The person has said yes all the same. All time counts, so bad relays block no recovery.
    SecondYes,
}

/// What peers have shown of one request. All times are steady ones.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(in crate::node) struct StanceHolders {
    holders: BTreeMap<PeerKey, Holding>,
    pub stage: Stage,
    /// The time before this has been counted if it was attested.
    counted_s: Option<u64>,
    shown_s: u64,
    /// The last look at any peer, and the time up to it. Each step adds at most one wait, however long it was.
    looked_s: u64,
    passed_s: u64,
}

impl StanceHolders {
    pub fn note(&mut self, peer: PeerKey, last: Look) {
        let before = self.holders.get(&peer).filter(|it| it.last.mark == last.mark);
        let since_s = before.map_or(last.at_s, |it| it.since_s);
        self.holders.insert(peer, Holding { since_s, last, tried_s: None });
        let worst =
            self.holders.iter().max_by_key(|(_, it)| (it.last.reach > Reach::Home, !it.last.at_s));
        if let Some((&worst, _)) = worst.filter(|_| self.holders.len() > STANCE_HOLDERS_MAX) {
            self.holders.remove(&worst);
        }
    }

    /// `peer` may have been down or without the request since the last look.
    pub fn note_break(&mut self, peer: PeerKey) {
        self.holders.remove(&peer);
    }

    /// The guardian is trying to reach `peer`. It is a break if an earlier try is still unanswered.
    pub fn note_try(&mut self, peer: PeerKey, now_s: u64, patience_s: u64) {
        self.end_patience(peer, now_s, patience_s);
        self.holders.entry(peer).and_modify(|it| _ = it.tried_s.get_or_insert(now_s));
    }

    /// `peer` has answered. It is a break if that has taken too long.
    pub fn note_answer(&mut self, peer: PeerKey, now_s: u64, patience_s: u64) {
        self.end_patience(peer, now_s, patience_s);
        self.holders.entry(peer).and_modify(|it| it.tried_s = None);
    }

    /// Whether any peer has shown it from `since_s` on.
    pub fn is_shown_since(&self, since_s: u64) -> bool {
        self.holders.values().any(|it| it.last.at_s >= since_s)
    }

    /// Counts from nothing, after a yes.
    pub fn begin(&mut self, now_s: u64) {
        let stage =
            if self.stage == Stage::AskedAgain { Stage::SecondYes } else { Stage::FirstYes };
        let holders = std::mem::take(&mut self.holders);
        *self = Self {
            holders,
            stage,
            counted_s: Some(now_s),
            shown_s: 0,
            looked_s: now_s,
            passed_s: 0,
        };
    }

    /// Counts up to the last look. Returns the time up to which it has counted, and how much of `wait_s` was left
    /// then. Until the phone `has_heard_all` mailboxes, one of them may yet show more than the others.
    pub fn count(
        &mut self,
        (wait_s, devices): (u64, &[PeerKey]),
        has_heard_all: bool,
        now_s: u64,
    ) -> (u64, u64) {
        if self.counted_s.is_none() {
            self.begin(now_s);
        }
        let mut counted_s = self.counted_s.unwrap_or(now_s);
        let looked_s =
            self.holders.values().fold(self.looked_s, |last_s, it| last_s.max(it.last.at_s));
        self.passed_s += (looked_s - std::mem::replace(&mut self.looked_s, looked_s)).min(wait_s);
        if self.stage == Stage::SecondYes {
            return (looked_s, wait_s.saturating_sub(self.passed_s));
        }
        let span = |it: &Holding| (it.since_s, it.last.at_s);
        let by_devices = devices.iter().map(|it| self.holders.get(it).map(span));
        let by_devices = by_devices.reduce(|all, next| {
            all.zip(next).map(|(all, next)| (all.0.max(next.0), all.1.min(next.1)))
        });
        let by_home = self.holders.values().filter(|it| it.last.reach == Reach::Home).map(span);
        let best = (by_home.chain(by_devices.flatten()))
            .filter(|(from_s, to_s)| *to_s > counted_s && from_s <= to_s)
            .map(|(from_s, to_s)| (from_s.max(counted_s), to_s))
            .min_by_key(|(from_s, to_s)| (*from_s, !to_s));
        if let Some((from_s, to_s)) = best.filter(|it| has_heard_all || it.0 == counted_s) {
            self.shown_s += to_s.saturating_sub(from_s);
            counted_s = to_s;
        }
        self.counted_s = Some(counted_s);
        let (left_s, lost_s) =
            (wait_s.saturating_sub(self.shown_s), self.passed_s.saturating_sub(self.shown_s));
        if has_heard_all && left_s > 0 && lost_s >= LOST_WAITS_MAX.saturating_mul(wait_s) {
            self.stage = Stage::AskedAgain;
        }
        (counted_s, left_s)
    }

    /// When any peer last showed it, as of the last count.
    pub fn looked_s(&self) -> u64 {
        self.looked_s
    }

    fn end_patience(&mut self, peer: PeerKey, now_s: u64, patience_s: u64) {
        let tried_s = self.holders.get(&peer).and_then(|it| it.tried_s);
        if tried_s.is_some_and(|tried_s| now_s.saturating_sub(tried_s) > patience_s) {
            self.note_break(peer);
        }
    }
}

impl Env {
    /// The requests of this generation to which this guardian holds back a yes.
    pub fn held_back(&self, journal: &Journal) -> Vec<Hash> {
        let record = self.vault.records().get(&journal.id);
        let requests = record.into_iter().flat_map(|it| &it.guardian.requests);
        let held_back = requests.filter(|(request, answer)| {
            request.generation == journal.epoch.generation && matches!(answer, Answer::Waiting(_))
        });
        held_back.map(|(request, _)| request.id()).collect()
    }

    /// Reads what is known of such a `request`, and stores what `change` makes of it. If the row is
    /// lost, nothing has been shown.
    pub fn with_stance_holders<T>(
        &mut self,
        journal: &Journal,
        request: Hash,
        change: impl FnOnce(&mut StanceHolders) -> T,
    ) -> Result<T> {
        let row = self.stance_holders_row(journal);
        let mut all: BTreeMap<Hash, StanceHolders> = self.rows.get(&row)?.unwrap_or_default();
        let holders = all.entry(request).or_default();
        let before = holders.clone();
        let result = change(holders);
        if *holders != before {
            let known = &self.vault.record(journal.id)?.guardian.requests;
            all.retain(|request, _| known.iter().any(|(it, _)| it.id() == *request));
            self.rows.put(&row, &all)?;
            // The vault moves on, so that a data folder without a break is known to be old.
            self.vault.record_mut(journal.id)?;
            self.due.insert(journal.id);
        }
        Ok(result)
    }

    /// Call it for a data folder that may be old, and so may lack a break with any peer.
    pub fn doubt_stance_holders(&mut self, journal: &Journal) -> Result<()> {
        self.held_back(journal).into_iter().try_for_each(|request| {
            self.with_stance_holders(journal, request, |it| it.holders.clear())
        })
    }

    /// Whether the wait of this guardian's yes to `request` was lost, so that its person is asked again.
    pub fn is_asked_again(&mut self, journal: &Journal, request: Hash) -> Result<bool> {
        self.with_stance_holders(journal, request, |it| it.stage == Stage::AskedAgain)
    }

    /// Where 0.9.0 kept what it had counted, which nobody had to attest. Steady time is one phone's own.
    pub fn unattested_row(&self, journal: &Journal) -> RowKey {
        journal.key(Table::StanceHolders).bytes(&self.vault.phone().public()[..8])
    }

    fn stance_holders_row(&self, journal: &Journal) -> RowKey {
        self.unattested_row(journal).next()
    }
}
