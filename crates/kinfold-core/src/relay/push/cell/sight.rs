//! For how long a relay is blind in each partition, and recalling the twins' claims to end that sooner.

use std::collections::BTreeMap;

use super::claims::{Claim, Claims, blind_after_recall};
use super::wire::Letter;
use crate::PeerKey;
use crate::layout::Partition;
use crate::limits::PARTITIONS;

/// The phones in one page of claims.
const PAGE_PHONES: usize = 1_000;

pub(super) struct Sight {
    /// By partition.
    blind_until_ms: Vec<u64>,
    /// By the twin's own key.
    recalls: BTreeMap<PeerKey, Recall>,
}

struct Recall {
    /// The number of the page that it waits for, unless it has had all.
    page: Option<u64>,
    last: Option<PeerKey>,
    /// The worst that the twin has said of itself on any page.
    blind_until_ms: Vec<u64>,
}

impl Default for Sight {
    fn default() -> Self {
        Self { blind_until_ms: vec![u64::MAX; PARTITIONS], recalls: BTreeMap::new() }
    }
}

impl Sight {
    /// Takes account of claims that it may lack. Without a time, another cell may still be adding to those.
    pub fn lose(&mut self, partition: Partition, until_ms: Option<u64>) {
        self.blind_until_ms[partition.index()] = until_ms.unwrap_or(u64::MAX);
        self.recalls.clear();
    }

    pub fn blind_ms(&self, phone: PeerKey, now_ms: u64) -> u64 {
        self.blind_until_ms[Partition::of(&phone.0).index()].saturating_sub(now_ms)
    }

    /// What to ask `twin` when they meet, if that could help. No other question may have the number `page`.
    pub fn ask(&mut self, twin: PeerKey, page: u64, now_ms: u64) -> Option<Letter> {
        self.blind_until_ms.iter().any(|it| (now_ms + 1..u64::MAX).contains(it)).then_some(())?;
        let new = || Recall { page: Some(page), last: None, blind_until_ms: vec![0; PARTITIONS] };
        let recall = self.recalls.entry(twin).or_insert_with(new);
        *recall.page.as_mut()? = page;
        Some(Letter::Recall { page, last: recall.last })
    }

    pub fn answer(&self, claims: &Claims, page: u64, last: Option<PeerKey>, now_ms: u64) -> Letter {
        let blind_ms = self.blind_until_ms.iter().map(|it| it.saturating_sub(now_ms)).collect();
        Letter::Recalled { page, claims: claims.page(last, PAGE_PHONES, now_ms), blind_ms }
    }

    /// Takes a page whose claims have been learned, and says whether to [`ask`](Self::ask) for another.
    pub fn take(
        &mut self,
        (twin, page): (PeerKey, u64),
        claims: &[(PeerKey, Vec<Claim>)],
        blind_ms: &[u64],
        now_ms: u64,
    ) -> bool {
        let is_awaited = |it: &&mut Recall| it.page == Some(page) && blind_ms.len() == PARTITIONS;
        let Some(recall) = self.recalls.get_mut(&twin).filter(is_awaited) else { return false };
        for (worst, blind_ms) in recall.blind_until_ms.iter_mut().zip(blind_ms) {
            *worst = now_ms.saturating_add(*blind_ms).max(*worst);
        }
        recall.last = claims.last().map(|it| it.0);
        recall.page = recall.page.filter(|_| recall.last.is_some());
        let has_more = recall.page.is_some();
        let whole = Vec::from_iter(self.recalls.values().filter(|it| it.page.is_none()));
        if let [one, other] = whole[..] {
            for (at, own) in self.blind_until_ms.iter_mut().enumerate() {
                *own = blind_after_recall(*own, [one, other].map(|it| it.blind_until_ms[at]));
            }
        }
        has_more
    }
}
