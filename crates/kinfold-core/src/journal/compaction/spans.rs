//! Sets of positions in one log.

use crate::proposal::Span;

/// Spans that are sorted, and neither empty nor touching.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Spans(Vec<Span>);

impl Spans {
    pub fn has(&self, seq: u64) -> bool {
        self.from(seq).first().is_some_and(|span| span.first <= seq)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn covers(&self, span: Span) -> bool {
        self.from(span.first)
            .first()
            .is_some_and(|it| it.first <= span.first && span.end() <= it.end())
    }

    pub fn meets(&self, other: &Self) -> bool {
        self.iter()
            .any(|span| other.from(span.first).first().is_some_and(|it| it.first < span.end()))
    }

    pub fn without(&self, other: &Self) -> Self {
        let mut left = Vec::new();
        for span in self.iter() {
            let mut first = span.first;
            for hole in other.from(first).iter().take_while(|hole| hole.first < span.end()) {
                left.push(Span::between(first, hole.first));
                first = hole.end();
            }
            left.push(Span::between(first, span.end()));
        }
        left.into_iter().collect()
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
        fn they_act_as_sets(a in any_spans(), b in any_spans()) {
            let has = |spans: &[Span], seq| spans.iter().any(|it| (it.first..it.end()).contains(&seq));
            let [left, right] = [&a, &b].map(|spans| Spans::from_iter(spans.iter().copied()));
            for seq in 0..50 {
                prop_assert_eq!(left.without(&right).has(seq), has(&a, seq) && !has(&b, seq));
            }
            prop_assert_eq!(left.meets(&right), (0..50).any(|seq| has(&a, seq) && has(&b, seq)));
        }
    }
}
