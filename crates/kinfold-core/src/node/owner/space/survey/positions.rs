//! Positions in one log, at a few bits each however they are scattered.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::proposal::Span;

const WORD_BITS: u64 = u64::BITS as u64;

/// The words of a bitmap that have any bit set, by their numbers.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Positions(BTreeMap<u64, u64>);

impl Positions {
    /// Adds those of `span` up to `last`. A thief's spans can reach far beyond any fact.
    pub fn add(&mut self, span: Span, last: u64) {
        let (mut seq, end) = (span.first, span.end().min(last.saturating_add(1)));
        while seq < end {
            let count = (end - seq).min(WORD_BITS - seq % WORD_BITS);
            let bits = u64::MAX >> (WORD_BITS - count) << (seq % WORD_BITS);
            *self.0.entry(seq / WORD_BITS).or_default() |= bits;
            seq += count;
        }
    }

    pub fn has(&self, seq: u64) -> bool {
        self.0.get(&(seq / WORD_BITS)).is_some_and(|bits| bits >> (seq % WORD_BITS) & 1 == 1)
    }

    pub fn meets(&self, other: &Self) -> bool {
        self.0.iter().any(|(word, bits)| other.0.get(word).is_some_and(|its| its & bits != 0))
    }

    /// In order.
    pub fn iter(&self) -> impl Iterator<Item = u64> {
        self.0.iter().flat_map(|(word, bits)| {
            let set = (0..WORD_BITS).filter(move |bit| bits >> bit & 1 == 1);
            set.map(move |bit| word.wrapping_mul(WORD_BITS) + bit)
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    fn any_positions() -> impl Strategy<Value = Vec<(u64, u64)>> {
        prop::collection::vec((0..300u64, 0..140u64), 0..4)
    }

    proptest! {
        #[test]
        fn they_act_as_sets(a in any_positions(), b in any_positions(), last in 0..400u64) {
            let [(left, a), (right, b)] = [a, b].map(|spans| {
                let mut positions = Positions::default();
                spans.iter().for_each(|&(first, count)| positions.add(Span { first, count }, last));
                let seqs = spans.into_iter().flat_map(|(first, count)| first..first + count);
                (positions, BTreeSet::from_iter(seqs.filter(|seq| *seq <= last)))
            });
            prop_assert!(left.iter().eq(a.iter().copied()));
            prop_assert!((0..450).all(|seq| left.has(seq) == a.contains(&seq)));
            prop_assert_eq!(left.meets(&right), !a.is_disjoint(&b));
        }
    }
}
