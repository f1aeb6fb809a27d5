//! A device's saves that are parked behind a fact which exists nowhere any more (R14).
//!
//! No replica can ever store them, but their rows are sound and this device has the keys. So it can
//! read them out, and if it has a seat, it [saves them again](again).

mod again;
mod astray;
mod copy;
mod loss;
mod parts;
mod unnamed;

use std::collections::BTreeMap;

pub(in crate::node) use self::astray::astray_key;
use super::body::{Envelope, Mutation, Value};
use super::index::{RESERVED, check_key};
use crate::fact::Run;
use crate::journal::{Journal, Place, Segment};
use crate::node::Owner;
use crate::rows::RowKey;
use crate::{Head, Key, LogId, PeerKey, Result};

/// A parked put.
pub(in crate::node::owner) struct Stranded {
    pub save: Head,
    pub bytes: u64,
    pub saved_s: Option<u64>,
}

impl Owner<'_> {
    /// The last parked put of each of the first `count` keys after `after` that have one.
    pub(in crate::node::owner) fn stranded(
        &mut self,
        journal: &Journal,
        after: Option<&Key>,
        count: usize,
    ) -> Result<BTreeMap<(String, String), Stranded>> {
        let mut found = BTreeMap::<_, Stranded>::new();
        for (mut from, to) in self.parked_branches(journal)? {
            while let Some((row, Segment { run, index })) =
                self.home.rows.scan(&from, &to, 1)?.pop()
            {
                from = row.next();
                for (seq, fact) in (run.first..).zip(index.ids).filter(|it| is_write(&run, it.0)) {
                    let plain = self.open_parked(journal, &run, seq)?.unwrap_or_default();
                    let Some(write) = well_formed(&plain) else { continue };
                    let key = (write.context, write.name);
                    if write.context.starts_with(RESERVED)
                        || after.is_some_and(|it| key <= (&it.context, &it.name))
                        || !self.has_chunks(journal, run.log, &write.value)?
                    {
                        continue;
                    }
                    let bytes = match write.value {
                        Value::Deleted => continue,
                        Value::Whole(bytes) => bytes.len() as u64,
                        Value::Chunks { bytes, .. } => bytes,
                    };
                    let (save, saved_s) = (Head { log: run.log, seq, fact }, write.saved_s);
                    let key = (key.0.to_owned(), key.1.to_owned());
                    // Across logs only the clocks are left to go by.
                    if found
                        .get(&key)
                        .is_none_or(|it| it.save.log == run.log || it.saved_s <= saved_s)
                    {
                        found.insert(key, Stranded { save, bytes, saved_s });
                    }
                    if found.len() > count {
                        found.pop_last();
                    }
                }
            }
        }
        Ok(found)
    }

    /// Piece `index` of the parked value `save`, or `None` past its end.
    pub(in crate::node) fn stranded_chunk(
        &mut self,
        journal: &Journal,
        save: &Head,
        index: u64,
    ) -> Result<Option<Vec<u8>>> {
        let gone = super::read::gone;
        let plain = self.plain_at(journal, save.log, save.seq)?.ok_or_else(gone)?;
        match well_formed(&plain).ok_or_else(gone)?.value {
            Value::Deleted => Err(gone()),
            Value::Whole(bytes) => Ok((index == 0 && !bytes.is_empty()).then(|| bytes.to_vec())),
            value => match chunks_of(&value).nth(index as usize) {
                Some(seq) => self.plain_at(journal, save.log, seq)?.ok_or_else(gone).map(Some),
                None => Ok(None),
            },
        }
    }

    /// Lets a compaction take the parked runs of other phones along, since their values may have been
    /// saved again and replaced. A phone that has caught up has neither shown nor vouched for them.
    pub(in crate::node) fn drop_parked_runs(&mut self, journal: &Journal) -> Result<()> {
        if self.home.keeper.record(journal.id).map_or(true, |record| record.behind) {
            return Ok(());
        }
        let phone = PeerKey(self.home.keeper.phone().public());
        for old in self.home.parked(journal.id)? {
            for (start, end) in Journal::branches_under(&mut self.home.rows, old)? {
                if let Some((_, Segment { run, .. })) = self.home.rows.scan(&start, &end, 1)?.pop()
                    && journal.tenure(&mut self.home.rows, run.log.seat)?.is_some()
                    && self.author(journal, run.log.seat)?.0 != phone
                {
                    self.home.rows.delete_range(&start, &end)?;
                    self.home.rows.has_dropped = true;
                }
            }
            self.home.unpark_if_empty(journal.id, old)?;
        }
        Ok(())
    }

    fn has_chunks(&mut self, journal: &Journal, log: LogId, value: &Value<'_>) -> Result<bool> {
        for seq in chunks_of(value) {
            if self.plain_at(journal, log, seq)?.is_none() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The plaintext at a position of `log`, whether that is parked or held.
    fn plain_at(&mut self, journal: &Journal, log: LogId, seq: u64) -> Result<Option<Vec<u8>>> {
        for (start, end) in self.parked_branches(journal)? {
            if let Some((_, Segment { run, .. })) =
                self.home.rows.scan(&start.number(seq), &end, 1)?.pop()
                && run.log == log
                && run.first <= seq
            {
                return self.open_parked(journal, &run, seq);
            }
        }
        let mut tips = journal.branches().filter(|(_, it)| it.tip.log == log);
        let place: Option<Place> = tips.find_map(|(tip, _)| journal.below(tip, seq));
        place.map_or(Ok(None), |place| self.plaintext(journal, place))
    }

    fn open_parked(&mut self, journal: &Journal, run: &Run, seq: u64) -> Result<Option<Vec<u8>>> {
        let Some((envelope, cipher)) = body_at(run, seq) else { return Ok(None) };
        let key = self.data_key(journal, envelope.key_number)?;
        Ok(key.and_then(|key| envelope.open(&key, journal.id, run.log, seq, cipher)))
    }

    fn parked_branches(&mut self, journal: &Journal) -> Result<Vec<(RowKey, RowKey)>> {
        let mut ranges = Vec::new();
        for number in self.home.parked(journal.id)? {
            ranges.extend(Journal::branches_under(&mut self.home.rows, number)?);
        }
        Ok(ranges)
    }
}

/// Whether all of `run` is under the founder's own key.
pub(in crate::node) fn is_drafted(run: &Run) -> bool {
    let mut envelopes = run.bodies.iter().filter_map(|body| Envelope::split(body.bytes()));
    envelopes.all(|(envelope, _)| envelope.key_number == 0)
}

fn body_at(run: &Run, seq: u64) -> Option<(Envelope, &[u8])> {
    Envelope::split(run.bodies.get(seq.checked_sub(run.first)? as usize)?.bytes())
}

fn is_write(run: &Run, seq: u64) -> bool {
    body_at(run, seq).is_some_and(|(envelope, _)| !envelope.chunk)
}

fn well_formed(plain: &[u8]) -> Option<Mutation<'_>> {
    let write = Mutation::decode(plain)?;
    (check_key(write.context, write.name).is_ok() && write.value.is_well_formed()).then_some(write)
}

fn chunks_of<'a>(value: &'a Value<'_>) -> impl Iterator<Item = u64> + 'a {
    let spans = if let Value::Chunks { spans, .. } = value { &spans[..] } else { &[] };
    spans.iter().flat_map(|span| span.first..span.end())
}
