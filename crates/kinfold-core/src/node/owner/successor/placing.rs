//! In which log a copy goes, and what it follows (R20).
//!
//! A write replaces the writes of its key that it descends from. So a copy that must stand beside
//! another value goes into one of the device's *side streams*, which follow nothing but each other.

use std::collections::BTreeMap;

use super::Copying;
use super::doubts::DELETES;
use super::judging::{Kind, Source};
use super::marks::MARKS;
use super::origin::{ENDS_MAX, Origin, Original, SaveId, TRAILING_ENDS, dismisses_nothing};
use crate::ids::encode_into;
use crate::journal::Cut;
use crate::limits::{CHUNK_BYTES, COPIED_VALUES_MAX};
use crate::node::env::stretches::Stretch;
use crate::node::owner::values::body::{Dismissed, Mutation, UNDATED, Value};
use crate::node::owner::values::write::batch::Notes;
use crate::node::owner::values::writes::Write;
use crate::proposal::Span;
use crate::{Head, Key, Lane, LogId, Result, Version};

/// A stream of this device, as 0 for its own or the number of a side stream, and a lane.
pub(super) type Log = (usize, Lane);

/// What follows the value in a write of a pass: the notes of its batch, and what it says of the former journal.
type Trailer = (Dismissed, Origin);

const OWN: usize = 0;
/// The side stream that ends copies and sets values aside. None of its values shows, so its writes replace none.
pub(super) const ENDING: usize = COPIED_VALUES_MAX + 1;
const _: () = assert!(ENDING <= LogId::SIDES_MAX);

/// More than a write of a pass costs against the quota, besides its key, its value and its ends.
pub(super) const WRITE_BYTES_MAX: u64 = 512;

/// The one write that a run has for a key.
pub(super) struct Entry {
    /// The key's current writes in the successor.
    pub held: Vec<Write>,
    pub value: Option<Source>,
    pub ends: Vec<SaveId>,
    /// Whether a batch may have moved one of those.
    pub vacates: bool,
    /// Whether it ends a copy that shows.
    pub is_news: bool,
}

/// What a fact of a pass holds.
#[derive(Clone, Copy, PartialEq)]
enum Content {
    Chunk,
    Copy,
    /// An end, an orphaned delete, a note, a list, a tally or a mark.
    Record,
}

impl Copying<'_, '_> {
    /// Adds `values` to those `held` for `key`, in their order, and `ends` some former saves.
    pub(super) fn write_copies(
        &mut self,
        key: &Key,
        held: &[Write],
        values: &[Source],
        ends: &[SaveId],
    ) -> Result<()> {
        let ends = fitting(ends);
        if values.is_empty() && ends.is_empty() {
            return Ok(());
        }
        let staying = self.staying(held, ends);
        let own = staying.is_empty().then_some(OWN);
        let mut streams = Vec::from_iter(own);
        if values.len() > streams.len() {
            streams.extend(self.sides_beside(key, &staying, &[])?);
        }
        let (values, rest) =
            values.split_at(values.len().min(streams.len()).min(COPIED_VALUES_MAX));
        for value in rest {
            self.set_aside(key, value)?;
        }
        let parents = self.parents_over(own.unwrap_or(ENDING), held.iter())?;
        let origin = Origin { original: None, ends: ends.into() };
        let mut below = Vec::new();
        let [first, others @ ..] = values else {
            return self.end(
                (own.unwrap_or(ENDING), Lane::Main),
                key,
                (Vec::new(), origin),
                parents,
            );
        };
        // Values are ordered by their number of ancestors. So each follows all that the later ones
        // do, and at least one fact of its own log.
        for (value, &stream) in others.iter().zip(&streams[1..]).rev() {
            self.begin_log((stream, lane_of(value)))?;
            below.extend(self.copy(stream, key, value, Origin::default(), below.clone())?);
        }
        if !others.is_empty() {
            self.begin_log((streams[0], lane_of(first)))?;
        }
        self.copy(streams[0], key, first, origin, [parents, below].concat()).map(drop)
    }

    /// The first stream in which a write of each key of the `entries`, `behind` some facts, replaces nothing that must stay.
    pub(super) fn stream_for(
        &mut self,
        entries: &BTreeMap<Key, Entry>,
        behind: &[Head],
    ) -> Result<Option<usize>> {
        let mut streams = Vec::from_iter(OWN..ENDING);
        let below = self.successor.find_held(&mut self.owner.env.rows, behind)?.ancestors;
        for (key, entry) in entries {
            let mut staying = self.staying(&entry.held, &entry.ends);
            // A pass's end spares a value only for its own run, which a write behind it has.
            staying.retain(|it| it.bytes.is_some() || it.is_owners() || !below.has(it.place));
            if !staying.is_empty() {
                let sides = self.sides_beside(key, &staying, behind)?;
                streams.retain(|it| sides.contains(it));
            }
        }
        Ok(streams.first().copied())
    }

    /// Writes the `entries` as a batch in `stream`, the ends last, and `behind` some facts.
    /// Returns its last fact.
    pub(super) fn write_together(
        &mut self,
        stream: usize,
        entries: &BTreeMap<Key, Entry>,
        behind: &[Head],
    ) -> Result<Option<Head>> {
        let values = || entries.iter().filter_map(|(key, it)| Some((key, it, it.value.as_ref()?)));
        let origin = |it: &Entry| Origin { original: None, ends: fitting(&it.ends).into() };
        let lanes = values().map(|it| lane_of(it.2)).chain(behind.iter().map(|it| it.log.lane));
        let log = (stream, lanes.max().unwrap_or(Lane::Main));
        let mut bytes = values().map(|it| it.2.version.bytes).sum();
        let mut ends = Vec::new();
        for (key, entry) in entries {
            let Origin { ends: names, .. } = origin(entry);
            bytes += (key.context.len() + key.name.len() + size_of_val(&names[..])) as u64;
            bytes += WRITE_BYTES_MAX;
            if entry.value.is_none() {
                let ended = Vec::from_iter(entry.held.iter().filter(|it| is_ended(it, &names)));
                let ended = self.with_their_like(key, &ended)?;
                ends.push((
                    key,
                    entry,
                    Vec::from_iter(ended.iter().map(|it| it.head(self.successor))),
                ));
            }
        }
        let has_put = ends.len() < entries.len();
        if has_put {
            self.check_can_copy(values().map(|it| it.2), bytes)?;
        }
        let mut parents = self.parents_over(stream, entries.values().flat_map(|it| &it.held))?;
        parents.extend(behind);
        let chunks = values().map(|it| self.copy_chunks(stream, it.2, &parents));
        let chunks = chunks.collect::<Result<Vec<_>>>()?;
        self.owner.seal(self.successor)?;
        // Ends spare their copies until the fact before them has settled, so one stands for the puts that are ahead.
        let stands_in = !(has_put || behind.is_empty());
        let writes = entries.len() + usize::from(stands_in);
        let mut notes = Notes::new(self.id_of(log), writes, has_put || stands_in);
        if stands_in {
            self.write_blank(log, notes.next(None, &[], false), parents.clone())?;
            self.owner.keep_run_whole();
        }
        for ((key, entry, value), spans) in values().zip(chunks) {
            let trailer = (notes.next(None, &[], entry.vacates), origin(entry));
            self.write_copy(log, key, (value, spans), trailer, parents.clone())?;
            self.owner.keep_run_whole();
        }
        for (key, entry, ended) in ends {
            self.end(
                log,
                key,
                (notes.next(self.tip(log), &ended, entry.vacates), origin(entry)),
                parents.clone(),
            )?;
        }
        Ok(self.tip(log))
    }

    /// The parents of a write in `stream` that takes the place of those `held`.
    fn parents_over<'a>(
        &mut self,
        stream: usize,
        held: impl Iterator<Item = &'a Write>,
    ) -> Result<Vec<Head>> {
        if stream != OWN {
            return Ok(Vec::new());
        }
        let mut parents = self.owner.seen(self.successor)?;
        for write in held {
            if self.may_follow(write.place) {
                parents.push(self.owner.end_of_batch(self.successor, write.place)?);
            }
        }
        Ok(parents)
    }

    /// Those `held` writes that a write with these `ends` must not replace: values, and those whose lists still count.
    fn staying<'a>(&self, held: &'a [Write], ends: &[SaveId]) -> Vec<&'a Write> {
        Vec::from_iter(held.iter().filter(|it| {
            (it.bytes.is_some() && !is_ended(it, fitting(ends)))
                || !dismisses_nothing(it.dismissed.as_ref())
                || (it.spares().next().is_some() && !self.successor.root.settled.has(it.place))
        }))
    }

    /// The side streams in which a write of `key`, `behind` some facts, replaces none of the `staying` writes, nor their like.
    fn sides_beside(
        &mut self,
        key: &Key,
        staying: &[&Write],
        behind: &[Head],
    ) -> Result<Vec<usize>> {
        if staying.is_empty() {
            return Ok(Vec::from_iter(1..ENDING));
        }
        let (kept, mut sides) = (self.with_their_like(key, staying)?, Vec::new());
        for side in 1..ENDING {
            let below = self.below(side, behind)?;
            sides.extend(kept.iter().all(|it| !below.has(it.place)).then_some(side));
        }
        Ok(sides)
    }

    /// Some `writes` of `key`, their twins, and the values that they spare.
    fn with_their_like(&mut self, key: &Key, writes: &[&Write]) -> Result<Vec<Write>> {
        self.owner.seal(self.successor)?;
        let (newest, mut all) = (self.owner.newest(self.successor, key)?, Vec::new());
        self.owner.visit_history(self.successor, key, newest, |other| {
            let is_like = |it: &&Write| {
                it.place == other.place
                    || it.is_twin_of(other)
                    || it.spares().any(|it| it.value.fact == other.fact)
            };
            all.extend(writes.iter().any(is_like).then(|| other.clone()));
        })?;
        Ok(all)
    }

    fn below(&mut self, stream: usize, behind: &[Head]) -> Result<Cut> {
        let tips = [Lane::Main, Lane::Bulk].into_iter().filter_map(|it| self.tip((stream, it)));
        let tips = Vec::from_iter(tips.chain(behind.iter().copied()));
        Ok(self.successor.find_held(&mut self.owner.env.rows, &tips)?.ancestors)
    }

    fn tip(&self, log: Log) -> Option<Head> {
        let mut stored = self.successor.branches().map(|(_, it)| it.tip);
        self.pass.tips.get(&log).copied().or_else(|| stored.find(|it| it.log == self.id_of(log)))
    }

    fn id_of(&self, (stream, lane): Log) -> LogId {
        LogId { lane, ..self.pass.own.side(stream) }
    }

    /// Gives an empty main log a first fact, which changes nothing. A large value has its chunks.
    fn begin_log(&mut self, log: Log) -> Result<()> {
        if log.1 == Lane::Main && self.tip(log).is_none() {
            self.write_blank(log, Vec::new(), Vec::new())?;
        }
        Ok(())
    }

    fn write_blank(&mut self, log: Log, notes: Dismissed, parents: Vec<Head>) -> Result<()> {
        self.end(log, &Key::new(MARKS, "first"), (notes, Origin::default()), parents)
    }

    fn end(&mut self, log: Log, key: &Key, trailer: Trailer, parents: Vec<Head>) -> Result<()> {
        let now_s = self.owner.env.now.wall_s;
        self.write(log, (key, Value::Deleted), now_s, &trailer, parents).map(drop)
    }

    /// Copies one value into `stream`, whole or not at all. It names `source`, unless
    /// `origin` names another. Returns the fact before its last.
    pub(super) fn copy(
        &mut self,
        stream: usize,
        key: &Key,
        source: &Source,
        origin: Origin,
        parents: Vec<Head>,
    ) -> Result<Option<Head>> {
        let log = (stream, lane_of(source));
        if log.1 == Lane::Bulk {
            let bytes = source.version.bytes + size_of_val(&origin.ends[..]) as u64;
            self.check_can_copy([source].into_iter(), bytes)?;
        }
        let spans = self.copy_chunks(stream, source, &parents)?;
        let before = self.tip(log);
        self.write_copy(log, key, (source, spans), (Vec::new(), origin), parents).map(|()| before)
    }

    /// Fails unless all `values` can be read, and `bytes` fit. No compaction finds chunks that no write names.
    fn check_can_copy<'a>(
        &mut self,
        mut values: impl Iterator<Item = &'a Source>,
        bytes: u64,
    ) -> Result<()> {
        self.owner.check_value_fits(self.successor, bytes)?;
        values.try_for_each(|it| {
            chunks_of(it).try_for_each(|at| self.chunk(&it.version, at).map(drop))
        })
    }

    /// Copies the chunks of `source`, if it is large.
    fn copy_chunks(
        &mut self,
        stream: usize,
        source: &Source,
        parents: &[Head],
    ) -> Result<Vec<Span>> {
        let (log, mut spans) = ((stream, lane_of(source)), Vec::new());
        for index in chunks_of(source).filter(|_| log.1 == Lane::Bulk) {
            let parents = if index == 0 { parents.into() } else { Vec::new() };
            let chunk = self.chunk(&source.version, index)?;
            Span::extend(&mut spans, self.write_fact(log, Content::Chunk, &chunk, parents)?.seq);
            self.owner.env.shed_news(self.successor)?;
        }
        Ok(spans)
    }

    /// Writes the last fact of a copy, whose chunks are at `spans`.
    fn write_copy(
        &mut self,
        log: Log,
        key: &Key,
        (source, spans): (&Source, Vec<Span>),
        (mut notes, mut origin): Trailer,
        parents: Vec<Head>,
    ) -> Result<()> {
        let version = &source.version;
        let whole;
        let value = if source.kind == Kind::Delete {
            Value::Whole(&[])
        } else if spans.is_empty() {
            whole = self.chunk(version, 0)?;
            Value::Whole(&whole)
        } else {
            Value::Chunks { bytes: version.bytes, spans }
        };
        if origin.original.is_none() {
            notes.extend(source.turn.map(|it| Stretch::of_turn(self.id_of(log), it)));
        }
        let rank = self.read(|owner, former| owner.rank_of_copy(former, source))?;
        origin.original.get_or_insert(Original::of(version.save, source.first)).rank = Some(rank);
        self.write(log, (key, value), version.saved_s.unwrap_or(UNDATED), &(notes, origin), parents)
            .map(drop)
    }

    fn chunk(&mut self, version: &Version, index: u64) -> Result<Vec<u8>> {
        Ok(self
            .read(|owner, former| owner.chunk(former, &version.save, index))?
            .unwrap_or_default())
    }

    /// Saves a value of the library's own, which is no copy.
    pub(super) fn write_own(
        &mut self,
        lane: Lane,
        key: &Key,
        value: &[u8],
        parents: Vec<Head>,
    ) -> Result<Head> {
        self.write_own_in((OWN, lane), key, value, parents)
    }

    pub(super) fn write_own_in(
        &mut self,
        log: Log,
        key: &Key,
        value: &[u8],
        parents: Vec<Head>,
    ) -> Result<Head> {
        let now_s = self.owner.env.now.wall_s;
        self.write(log, (key, Value::Whole(value)), now_s, &Trailer::default(), parents)
    }

    fn write(
        &mut self,
        log: Log,
        (key, value): (&Key, Value<'_>),
        saved_s: u64,
        (notes, origin): &Trailer,
        parents: Vec<Head>,
    ) -> Result<Head> {
        let is_copy = origin.original.is_some() && key.context != DELETES;
        let imprint = self.owner.env.imprint(saved_s);
        let mut plain = Mutation::encode(key, value, imprint, Some(notes));
        encode_into(&mut plain, origin);
        let content = if is_copy { Content::Copy } else { Content::Record };
        self.write_fact(log, content, &plain, parents)
    }

    fn write_fact(
        &mut self,
        log: Log,
        content: Content,
        plain: &[u8],
        parents: Vec<Head>,
    ) -> Result<Head> {
        let LogId { stream, lane, .. } = self.id_of(log);
        self.owner.turn_to_stream(self.successor, stream)?;
        // A parent must be stored, and the last log's run may still wait for its signature.
        if self.pass.last_log.replace(log) != Some(log) {
            self.owner.seal(self.successor)?;
        }
        let head = match content {
            Content::Record => self.owner.write_even_if_full(self.successor, lane, plain, parents),
            _ => self.owner.write_fact(
                self.successor,
                lane,
                content == Content::Chunk,
                plain,
                parents,
                0,
            ),
        }?;
        self.pass.tips.insert(log, head);
        Ok(head)
    }
}

fn is_ended(write: &Write, ends: &[SaveId]) -> bool {
    write.originals().any(|of| ends.contains(&of))
}

/// The `ends` that fit in a write. The pass's list ends the rest.
fn fitting(ends: &[SaveId]) -> &[SaveId] {
    &ends[..ends.len().min(ENDS_MAX - TRAILING_ENDS)]
}

fn chunks_of(value: &Source) -> std::ops::Range<u64> {
    0..value.version.bytes.div_ceil(CHUNK_BYTES as u64)
}

fn lane_of(value: &Source) -> Lane {
    if value.small.is_chunked(value.version.bytes) { Lane::Bulk } else { Lane::Main }
}
