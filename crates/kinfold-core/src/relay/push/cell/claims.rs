//! The silent pushes of the last period, by which the three relays of a cell keep each phone's budget.
//!
//! A silent push leaves only once two relays hold its *claim*, and the second has shown no claim that the first had not
//! counted. Any two pairs share a relay, so of two pushes one has counted the other. Claims are kept in memory and by the
//! monotonic clock, so no old disk and no wrong clock can free a turn.
//!
//! A relay that has started is *blind*: it may have forgotten claims, and takes part in no silent push. That ends when
//! it has recalled the claims of both twins and neither is blind, or else when all that it has forgotten has expired.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use serde::{Deserialize, Serialize};

use crate::PeerKey;

/// A push's number among its phone's. It begins with its relay's site and seed.
pub(super) type ClaimId = u64;

/// Between relays, a time is a wait from now. Its way can so only make it later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Claim {
    pub id: ClaimId,
    pub lasts_ms: u64,
}

/// Until when each claim counts, by phone.
#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub(super) struct Claims(BTreeMap<PeerKey, Vec<(ClaimId, u64)>>);

impl Claims {
    pub fn of(&self, phone: PeerKey, now_ms: u64) -> Vec<Claim> {
        let live = self.0.get(&phone).into_iter().flatten().filter(|it| it.1 > now_ms);
        live.map(|&(id, until_ms)| Claim { id, lasts_ms: until_ms - now_ms }).collect()
    }

    /// The wait until fewer than `budget` count.
    pub fn wait_ms(&self, phone: PeerKey, budget: usize, now_ms: u64) -> u64 {
        let mut waits = Vec::from_iter(self.of(phone, now_ms).iter().map(|it| it.lasts_ms));
        waits.sort_unstable();
        waits.into_iter().nth_back(budget - 1).unwrap_or(0)
    }

    /// Adds those that it lacks.
    pub fn learn(&mut self, phone: PeerKey, claims: &[Claim], now_ms: u64) {
        for claim in claims {
            let held = self.0.entry(phone).or_default();
            if let Err(at) = held.binary_search_by_key(&claim.id, |it| it.0) {
                held.insert(at, (claim.id, now_ms.saturating_add(claim.lasts_ms)));
            }
        }
    }

    /// Takes the word of a claim's own relay on how long it still counts.
    pub fn settle(&mut self, phone: PeerKey, claim: Claim, now_ms: u64) {
        let held = self.0.get_mut(&phone).into_iter().flatten().filter(|it| it.0 == claim.id);
        held.for_each(|it| it.1 = it.1.min(now_ms.saturating_add(claim.lasts_ms)));
    }

    /// Those of the first `count` phones after `last`.
    pub fn page(
        &self,
        last: Option<PeerKey>,
        count: usize,
        now_ms: u64,
    ) -> Vec<(PeerKey, Vec<Claim>)> {
        let phones = self.0.range((last.map_or(Unbounded, Excluded), Unbounded)).take(count);
        phones.map(|(phone, _)| (*phone, self.of(*phone, now_ms))).collect()
    }

    pub fn forget_old(&mut self, now_ms: u64) {
        self.0.retain(|_, held| {
            held.retain(|it| it.1 > now_ms);
            !held.is_empty()
        });
    }
}

/// Whether a twin that has `shown` these claims holds none but the `counted` ones.
pub(super) fn shows_nothing_new(shown: &[Claim], counted: &[ClaimId]) -> bool {
    shown.iter().all(|claim| counted.contains(&claim.id))
}

/// Until when a relay is blind, once it has recalled the claims of both twins. Each claim that it has held is with one
/// of them, but it cannot know which.
pub(super) fn blind_after_recall(own_ms: u64, twins_ms: [u64; 2]) -> u64 {
    own_ms.min(twins_ms[0].max(twins_ms[1]))
}
