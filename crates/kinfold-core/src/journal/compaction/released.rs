//! The positions whose bodies may be gone, summed over all compactions: a row for each span.

use super::Spans;
use crate::fact::{FactBody, Run};
use crate::journal::Journal;
use crate::proposal::{Compaction, Span};
use crate::rows::{RowKey, Rows, Table};
use crate::{Head, LogId, Result};

/// How many rows are read at once.
const PAGE_SPANS: usize = 1024;

impl Journal {
    /// Whether every body that `run` lacks has been released.
    pub(in crate::journal) fn may_lack_bodies(&self, rows: &mut Rows, run: &Run) -> Result<bool> {
        let mut released_to = 0;
        for (seq, body) in (run.first..).zip(&run.bodies) {
            if matches!(body, FactBody::Dropped(_)) && seq >= released_to {
                let Some(span) = self.released_at(rows, run.log, seq)? else { return Ok(false) };
                released_to = span.end();
            }
        }
        Ok(true)
    }

    /// Whether the body of `head` has been released.
    pub fn is_compacted(&self, rows: &mut Rows, head: &Head) -> Result<bool> {
        Ok(self.released_at(rows, head.log, head.seq)?.is_some())
    }

    /// Whether any body has been released.
    pub fn has_released(&self, rows: &mut Rows) -> Result<bool> {
        let table = self.key(Table::Released);
        Ok(rows.first_bytes(&table, &table.clone().end())?.is_some())
    }

    /// All that has been released of `log`.
    pub fn released(&self, rows: &mut Rows, log: LogId) -> Result<Spans> {
        let mut spans: Vec<Span> = Vec::new();
        loop {
            let from = spans.last().map_or(0, Span::end);
            let page = self.released_after(rows, log, from, PAGE_SPANS)?;
            let is_last = page.len() < PAGE_SPANS;
            spans.extend(page);
            if is_last {
                return Ok(spans.into_iter().collect());
            }
        }
    }

    pub(super) fn note_released(&mut self, rows: &mut Rows, compaction: &Compaction) -> Result<()> {
        for (head, spans) in compaction.named() {
            for mut span in spans.iter() {
                while let from = span.first.saturating_sub(1)
                    && let Some(old) = self.released_after(rows, head.log, from, 1)?.pop()
                    && old.first <= span.end()
                {
                    rows.delete(&self.released_key(head.log).number(old.end() - 1))?;
                    span = Span::between(span.first.min(old.first), span.end().max(old.end()));
                }
                rows.put(&self.released_key(head.log).number(span.end() - 1), &span)?;
            }
        }
        Ok(())
    }

    fn released_at(&self, rows: &mut Rows, log: LogId, seq: u64) -> Result<Option<Span>> {
        Ok(self.released_after(rows, log, seq, 1)?.pop().filter(|span| span.first <= seq))
    }

    /// The first `count` spans that end after `seq`.
    fn released_after(
        &self,
        rows: &mut Rows,
        log: LogId,
        seq: u64,
        count: usize,
    ) -> Result<Vec<Span>> {
        let table = self.released_key(log);
        let found = rows.scan::<Span>(&table.clone().number(seq), &table.clone().end(), count)?;
        let spans = found.into_iter().map(|(key, span)| {
            let last = span.end().checked_sub(1).map(u64::to_be_bytes);
            last.filter(|last| last == key.after(&table)).map(|_| span)
        });
        spans.collect::<Option<_>>().ok_or_else(crate::rows::unreadable)
    }

    fn released_key(&self, log: LogId) -> RowKey {
        self.key(Table::Released).bytes(&crate::ids::encode(&log))
    }
}
