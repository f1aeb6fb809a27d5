//! A device's saves that are parked behind a fact which exists nowhere any more (R14).
//!
//! No replica can ever store them, but their rows are sound and this device has the keys. So it
//! saves them again, each as the successor of what it first followed. A phone that cannot save
//! any more can still read them out.

use std::collections::BTreeMap;

use super::body::{Envelope, Mutation, Value};
use super::index::{RESERVED, check_key};
use crate::fact::{FactBody, Run};
use crate::journal::{Journal, Place, Segment};
use crate::node::Node;
use crate::node::parked::STEP;
use crate::proposal::Span;
use crate::rows::RowKey;
use crate::{Error, FactId, Head, Key, Lane, LogId, Result};

/// The first parked run of a branch that has a write.
struct Next {
    /// Where the branch's rows start, and this run's row.
    start: RowKey,
    row: RowKey,
    segment: Segment,
    /// The position of its first write.
    seq: u64,
}

/// A parked put.
pub(super) struct Stranded {
    pub save: Head,
    pub bytes: u64,
    pub saved_s: Option<u64>,
}

impl Node {
    /// Saves some of them again once no peer has what is missing, and says whether that was all.
    /// The phone stays `unsure` until then, so its user's next save comes after them.
    pub(in crate::node) fn rescue_saves(&mut self, journal: &mut Journal) -> Result<bool> {
        let record = self.keeper.record(journal.id)?;
        let is_asked = (record.behind || record.device.unsure) && self.net.has_drained(journal.id);
        if !(record.founding.is_some() || is_asked) || self.parked(journal.id)?.is_empty() {
            return Ok(true);
        }
        self.gather_keys(journal)?;
        self.index(journal)?;
        self.catch_up(journal)?;
        // A metered link may have left the missing fact unfetched.
        if self.keeper.record(journal.id)?.behind || !journal.root.local.waiting.is_empty() {
            return Ok(true);
        }
        let is_done = match self.rescue_some(journal) {
            Err(error @ Error::Disk(_)) => return Err(error),
            // It cannot save, so they stay parked.
            rescued => rescued.unwrap_or(true),
        };
        self.seal(journal)?;
        if !is_done {
            self.keeper.record_mut(journal.id)?.device.unsure = true;
        }
        Ok(is_done)
    }

    /// The last parked put of each of the first `count` keys after `after` that have one.
    pub(super) fn stranded(
        &mut self,
        journal: &Journal,
        after: Option<&Key>,
        count: usize,
    ) -> Result<BTreeMap<(String, String), Stranded>> {
        let mut found = BTreeMap::<_, Stranded>::new();
        for (mut from, to) in self.parked_branches(journal)? {
            while let Some((row, Segment { run, index })) = self.rows.scan(&from, &to, 1)?.pop() {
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
    pub(super) fn stranded_chunk(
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

    fn rescue_some(&mut self, journal: &mut Journal) -> Result<bool> {
        let (seat, until_bytes) = (self.writer(journal)?.number, journal.root.bytes + STEP.bytes);
        while journal.root.bytes < until_bytes {
            let mut all = self.next_writes(journal, seat)?;
            let waits = |next: &Next| {
                let is_named =
                    |it: &Next, head: &Head| head.log == it.segment.run.log && head.seq >= it.seq;
                let parents = &next.segment.run.parents;
                parents.iter().any(|head| all.iter().any(|other| is_named(other, head)))
            };
            let Some(first) = all.iter().position(|next| !waits(next)) else {
                for old in self.parked(journal.id)? {
                    self.unpark_if_empty(journal.id, old)?;
                }
                return Ok(true);
            };
            let Next { start, row, mut segment, .. } = all.swap_remove(first);
            for (index, seq) in (segment.run.first..=segment.run.last()).enumerate() {
                if is_write(&segment.run, seq) {
                    self.rescue(journal, &segment.run, seq)?;
                    let body = &mut segment.run.bodies[index];
                    *body = FactBody::Dropped(body.hash());
                }
            }
            // The run's last chunks may be those of the next value.
            self.rows.put(&row, &segment)?;
            self.rows.take_growth(row.journal_number());
            self.rows.delete_range(&start, &row)?;
        }
        Ok(false)
    }

    /// The next write in each parked branch of `seat`. Once none has any, they all go.
    fn next_writes(&mut self, journal: &Journal, seat: u32) -> Result<Vec<Next>> {
        let (mut all, mut spent) = (Vec::new(), Vec::new());
        for (start, end) in self.parked_branches(journal)? {
            let mut from = start.clone();
            loop {
                let Some((row, segment)) = self.rows.scan::<Segment>(&from, &end, 1)?.pop() else {
                    break spent.push((start, end));
                };
                let run = &segment.run;
                if run.log.seat != seat || !run.is_well_formed() {
                    break;
                }
                if let Some(seq) = (run.first..=run.last()).find(|seq| is_write(run, *seq)) {
                    break all.push(Next { start, row, segment, seq });
                }
                from = row.next();
            }
        }
        for (start, end) in spent.into_iter().filter(|_| all.is_empty()) {
            self.rows.delete_range(&start, &end)?;
        }
        Ok(all)
    }

    /// Saves again the write at `seq`, unless damage has hit its value.
    fn rescue(&mut self, journal: &mut Journal, run: &Run, seq: u64) -> Result<()> {
        let plain = self.open_parked(journal, run, seq)?.ok_or(Error::Busy(crate::Busy::Keys))?;
        let Some(write) = well_formed(&plain) else { return Ok(()) };
        if !self.has_chunks(journal, run.log, &write.value)? {
            return Ok(());
        }
        // They had their room when they were first saved.
        let slack_bytes = self.config.limits.journal_bytes_max;
        let (key, mut spans, mut facts) = (Key::new(write.context, write.name), Vec::new(), 1);
        let parents = self.first_followed(journal, run, &key)?;
        for seq in chunks_of(&write.value) {
            let chunk = self.plain_at(journal, run.log, seq)?.ok_or_else(super::read::gone)?;
            let copy =
                self.write_fact(journal, Lane::Bulk, true, &chunk, Vec::new(), slack_bytes)?;
            Span::extend(&mut spans, copy.seq);
            facts += u64::from(seq > journal.highest(run.log));
            self.announce(journal, None)?;
        }
        let value = match write.value {
            Value::Chunks { bytes, .. } => Value::Chunks { bytes, spans },
            value => value,
        };
        let saved_s = write.saved_s.unwrap_or(self.now.wall_s);
        let plain = Mutation::encode(&key, value, saved_s, write.dismissed.as_ref());
        self.write_fact(journal, run.log.lane, false, &plain, parents, slack_bytes)?;
        self.count_as_rescued(journal, run.log, facts)
    }

    /// What is held of all that a write of `key` in `run` followed. It replaces nothing else, so a
    /// write that it never saw stays beside it.
    fn first_followed(&mut self, journal: &mut Journal, run: &Run, key: &Key) -> Result<Vec<Head>> {
        let lacking = journal.not_held(&mut self.rows, &run.parents)?;
        let mut heads = run.parents.clone();
        heads.retain(|head| !lacking.contains(head));
        heads.extend(journal.branches().map(|(_, it)| it.tip).filter(|tip| tip.log == run.log));
        self.seal(journal)?;
        let stream = self.keeper.record(journal.id)?.device.stream;
        let is_earlier = |it: &Head| {
            it.log.seat == run.log.seat
                && (it.log.device_stream() <= run.log.device_stream()
                    || it.log.device_stream() == stream)
        };
        let writes = self.newest(journal, key)?;
        heads.extend(writes.iter().map(|write| write.head(journal)).filter(is_earlier));
        Ok(heads)
    }

    /// Lowers the tip that the vault remembers, so that only the facts that are gone count as lost.
    fn count_as_rescued(&mut self, journal: &Journal, log: LogId, facts: u64) -> Result<()> {
        let held = journal.branches().map(|(_, it)| it.tip).filter(|tip| tip.log == log).max();
        let written = &mut self.keeper.record_mut(journal.id)?.device.written;
        if let Some(index) = written.iter().position(|head| head.log == log) {
            let seq = written.remove(index).seq.saturating_sub(facts);
            let lost = Head { log, seq, fact: FactId::default() };
            written.extend((seq > journal.highest(log)).then_some(lost).or(held));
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
                self.rows.scan(&start.number(seq), &end, 1)?.pop()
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
        for number in self.parked(journal.id)? {
            ranges.extend(Journal::branches_under(&mut self.rows, number)?);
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
