//! Sets of positions in one log.

use serde::{Deserialize, Serialize};

use crate::proposal::Span;

/// Spans that are sorted, and neither empty nor touching.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Spans(Vec<Span>);

impl Spans {
    pub fn has(&self, seq: u64) -> bool {
        self.from(seq).first().is_some_and(|span| span.first <= seq)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// How many of its positions are in `span`.
    pub fn count_within(&self, span: Span) -> u64 {
        self.iter()
            .map(|it| it.end().min(span.end()).saturating_sub(it.first.max(span.first)))
            .sum()
    }

    pub fn iter(&self) -> impl Iterator<Item = Span> {
        self.0.iter().copied()
    }

    /// The spans that end after `seq`.
    fn from(&self, seq: u64) -> &[Span] {
        &self.0[self.0.partition_point(|span| span.end() <= seq)..]
    }
}

impl FromIterator<Span> for Spans {
    fn from_iter<I: IntoIterator<Item = Span>>(spans: I) -> Self {
        let mut spans: Vec<_> = spans.into_iter().filter(|span| span.first < span.end()).collect();
        spans.sort_unstable_by_key(|span| span.first);
        spans.dedup_by(|next, kept| {
            let touches = next.first <= kept.end();
            if touches {
                *kept = Span::between(kept.first, kept.end().max(next.end()));
            }
            touches
        });
        Self(spans)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn any_spans() -> impl Strategy<Value = Vec<Span>> {
        let span = (0..40u64, 0..6u64).prop_map(|(first, count)| Span { first, count });
        prop::collection::vec(span, 0..8)
    }

    proptest! {
        #[test]
        fn they_act_as_a_set(spans in any_spans()) {
            let set = Spans::from_iter(spans.iter().copied());
            for seq in 0..50 {
                prop_assert_eq!(set.has(seq), spans.iter().any(|it| (it.first..it.end()).contains(&seq)));
            }
        }
    }
}
