//! A compaction's spans in the small form in which a guardian's vault holds them during a vote (R13).

use crate::ids::{decode, encode};
use crate::limits::{COMPACTION_SPANS_MAX, PACKED_SPANS_BYTES_MAX, UNPACKED_SPANS_BYTES_MAX};
use crate::proposal::{Compaction, Span};

impl Compaction {
    pub fn packed_spans(&self) -> Vec<u8> {
        let columns = self.logs.iter().map(|(_, spans)| {
            let mut end = 0u64;
            let mut gap =
                |span: &Span| span.first.wrapping_sub(std::mem::replace(&mut end, span.end()));
            spans.iter().map(|span| (gap(span), span.count)).unzip()
        });
        let columns: Vec<(Vec<u64>, Vec<u64>)> = columns.collect();
        miniz_oxide::deflate::compress_to_vec(&encode(&columns), 6)
    }

    /// Puts back the spans that [`Self::packed_spans`] gave.
    pub fn unpack_spans(&mut self, packed: &[u8]) -> Option<()> {
        let plain =
            miniz_oxide::inflate::decompress_to_vec_with_limit(packed, UNPACKED_SPANS_BYTES_MAX)
                .ok()?;
        let columns: Vec<(Vec<u64>, Vec<u64>)> = decode(&plain)?;
        for ((_, spans), (gaps, counts)) in self.logs.iter_mut().zip(columns) {
            spans.clear();
            for (gap, count) in gaps.into_iter().zip(counts) {
                let first = spans.last().map_or(0, Span::end).wrapping_add(gap);
                spans.push(Span { first, count });
            }
        }
        Some(())
    }

    /// How many of its spans would fit a vault, if not all do.
    pub fn spans_that_fit(&self) -> Option<usize> {
        let bytes = self.packed_spans().len();
        (bytes > PACKED_SPANS_BYTES_MAX)
            .then(|| self.span_count() * PACKED_SPANS_BYTES_MAX / bytes * 15 / 16)
    }

    /// Whether it is so large that its device may have had more to name.
    pub fn is_crowded(&self) -> bool {
        self.span_count() >= COMPACTION_SPANS_MAX
            || self.packed_spans().len() > PACKED_SPANS_BYTES_MAX / 2
    }

    fn span_count(&self) -> usize {
        self.logs.iter().map(|(_, spans)| spans.len()).sum()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{FactId, Head, Lane, LogId};

    proptest! {
        #[test]
        fn any_spans_come_back_as_they_were(logs: Vec<Vec<(u64, u64)>>) {
            let log = LogId { seat: 0, stream: 0, lane: Lane::Main };
            let head = Head { log, seq: 1, fact: FactId::default() };
            let spans = |it: &Vec<_>| it.iter().map(|&(first, count)| Span { first, count }).collect();
            let whole = Compaction { terms: 0, logs: logs.iter().map(|it| (head, spans(it))).collect() };
            let mut bare = Compaction { terms: 0, logs: vec![(head, Vec::new()); logs.len()] };
            bare.unpack_spans(&whole.packed_spans());
            prop_assert_eq!(bare, whole);
        }
    }
}
