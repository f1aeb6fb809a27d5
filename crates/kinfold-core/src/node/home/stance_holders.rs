//! For how long peers have held a request that this guardian's stance passes on (R12).
//!
//! The waiting period is the owner's time to object. So the time between two looks counts only if one
//! peer held the request at both, and shows no sign of having been down or lost it in between.

#[cfg(test)]
mod model;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Home;
use crate::journal::Journal;
use crate::rows::Table;
use crate::{Answer, Hash, PeerKey, Result};

/// How many whole waits may be lost, so that mailboxes which always forget or restart block no recovery.
const LOST_WAITS_MAX: u64 = 2;
/// The most peers that are noted.
const PEERS_MAX: usize = 8;

/// Where a request is. The owner's devices look in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(in crate::node) enum Reach {
    Home,
    Member,
    Spare,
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
}

/// What peers have shown of one request. All times are steady ones.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(in crate::node) struct StanceHolders {
    holders: BTreeMap<PeerKey, Holding>,
    /// The time before this has been counted as shown or as lost.
    counted_s: Option<u64>,
    shown_s: u64,
    /// A break adds at most one wait, however long it was.
    lost_s: u64,
}

impl StanceHolders {
    pub fn note(&mut self, peer: PeerKey, last: Look) {
        let before = self.holders.get(&peer).filter(|it| it.last.mark == last.mark);
        let since_s = before.map_or(last.at_s, |it| it.since_s);
        self.holders.insert(peer, Holding { since_s, last });
        let worst =
            self.holders.iter().max_by_key(|(_, it)| (it.last.reach > Reach::Home, !it.last.at_s));
        if let Some((&worst, _)) = worst.filter(|_| self.holders.len() > PEERS_MAX) {
            self.holders.remove(&worst);
        }
    }

    /// `peer` may have been down or without the request since the last look.
    pub fn note_break(&mut self, peer: PeerKey) {
        self.holders.remove(&peer);
    }

    /// The best place in which it has been seen from `since_s` on.
    pub fn reach_since(&self, since_s: u64) -> Option<Reach> {
        let looks = self.holders.values().map(|it| it.last);
        looks.filter(|it| it.at_s >= since_s).map(|it| it.reach).min()
    }

    /// Counts from nothing.
    pub fn begin(&mut self, now_s: u64) {
        (self.counted_s, self.shown_s, self.lost_s) = (Some(now_s), 0, 0);
    }

    /// Counts up to the last look. Returns its time, and how much of `wait_s` was left then. Until the
    /// phone `has_heard_all` mailboxes, one of them may yet show more than the others.
    pub fn count(&mut self, wait_s: u64, has_heard_all: bool, now_s: u64) -> (u64, u64) {
        let mut counted_s = *self.counted_s.get_or_insert(now_s);
        let reach = if has_heard_all { self.reach_since(counted_s + 1) } else { Some(Reach::Home) };
        let fresh = self.holders.values().filter(|it| it.last.at_s > counted_s);
        let best = fresh
            .filter(|it| Some(it.last.reach) == reach)
            .map(|it| (it.since_s.max(counted_s), it.last.at_s))
            .min_by_key(|(from_s, to_s)| (*from_s, !to_s));
        if let Some((from_s, to_s)) = best.filter(|it| has_heard_all || it.0 == counted_s) {
            match self.lost_s < LOST_WAITS_MAX.saturating_mul(wait_s) {
                true => self.lost_s += (from_s - counted_s).min(wait_s),
                false => self.shown_s += from_s - counted_s,
            }
            self.shown_s += to_s.saturating_sub(from_s);
            counted_s = to_s;
        }
        self.counted_s = Some(counted_s);
        (counted_s, wait_s.saturating_sub(self.shown_s))
    }
}

impl Home {
    /// Whether this guardian has waited so long for a peer that the owner dials, that a spare will do.
    pub fn is_out_of_patience(&self, journal: &Journal) -> Result<bool> {
        let until_s = self.keeper.record(journal.id)?.guardian.unheard_until_s;
        Ok(until_s.is_some_and(|it| it <= self.steady_s()))
    }

    /// The requests of this generation to which this guardian holds back a yes.
    pub fn held_back(&self, journal: &Journal) -> Vec<Hash> {
        let record = self.keeper.records().get(&journal.id);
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
        // Steady time is one phone's own.
        let row = journal.key(Table::StanceHolders).bytes(&self.keeper.phone().public()[..8]);
        let mut all: BTreeMap<Hash, StanceHolders> = self.rows.get(&row)?.unwrap_or_default();
        let holders = all.entry(request).or_default();
        let before = holders.clone();
        let result = change(holders);
        if *holders != before {
            let held_back = self.held_back(journal);
            all.retain(|request, _| held_back.contains(request));
            self.rows.put(&row, &all)?;
            self.due.insert(journal.id);
        }
        Ok(result)
    }
}
