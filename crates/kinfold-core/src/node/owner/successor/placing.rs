//! In which log a copy goes, and what it follows (R20).
//!
//! A write replaces the writes of its key that it descends from. So a copy that must stand beside
//! another value goes into one of the device's *side streams*, which follow nothing but each other.

use std::collections::BTreeMap;

use super::Copying;
use super::doubts::DELETES;
use super::judging::{Kind, Source};
use super::marks::MARKS;
use super::origin::{ENDS_MAX, Origin, Original, SaveId, TRAILING_ENDS};
use super::planning::Plan;
use crate::ids::encode_into;
use crate::journal::Cut;
use crate::limits::{CHUNK_BYTES, COPIED_VALUES_MAX};
use crate::node::owner::values::body::{Mutation, UNDATED, Value};
use crate::node::owner::values::writes::Write;
use crate::proposal::Span;
use crate::{Head, Key, Lane, LogId, Result, Version};

/// A stream of this device, as 0 for its own or the number of a side stream, and a lane.
pub(super) type Log = (usize, Lane);

const OWN: usize = 0;
/// The side stream that ends copies and sets values aside. None of its values shows, so its writes replace none.
pub(super) const ENDING: usize = COPIED_VALUES_MAX + 1;
const _: () = assert!(ENDING <= LogId::SIDES_MAX);

/// More than a write of a pass costs against the quota, besides its key, its value and its ends.
const WRITE_BYTES_MAX: u64 = 512;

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
        let staying = staying(held, ends);
        let own = staying.is_empty().then_some(OWN);
        let mut streams = Vec::from_iter(own);
        if values.len() > streams.len() {
            streams.extend(self.sides_beside(key, &staying)?);
        }
        let (values, rest) =
            values.split_at(values.len().min(streams.len()).min(COPIED_VALUES_MAX));
        for value in rest {
            self.set_aside(key, value)?;
        }
        let parents = if own.is_some() { self.parents_over(held.iter())? } else { Vec::new() };
        let mut below = Vec::new();
        let [first, others @ ..] = values else {
            return self.end((own.unwrap_or(ENDING), Lane::Main), key, ends, parents);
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
        let origin = Origin { original: None, ends: ends.into() };
        self.copy(streams[0], key, first, origin, [parents, below].concat()).map(drop)
    }

    /// Writes the one copy or end of each of the `plans` as a run of this device's own stream, the ends last.
    pub(super) fn write_together(&mut self, plans: &BTreeMap<Key, Plan>) -> Result<()> {
        let values = || plans.iter().filter_map(|(key, it)| Some((key, it, it.values.first()?)));
        let origin = |it: &Plan| Origin { original: None, ends: fitting(&it.ends()).into() };
        let log = (OWN, values().map(|it| lane_of(it.2)).max().unwrap_or(Lane::Main));
        let mut bytes = values().map(|it| it.2.version.bytes).sum();
        for (Key { context, name }, plan) in plans {
            bytes += (context.len() + name.len() + size_of_val(&origin(plan).ends[..])) as u64;
            bytes += WRITE_BYTES_MAX;
        }
        if values().next().is_some() {
            self.check_can_copy(values().map(|it| it.2), bytes)?;
        }
        let parents = self.parents_over(plans.values().flat_map(|it| &it.held))?;
        let chunks = values().map(|it| self.copy_chunks(OWN, it.2, &parents));
        let chunks = chunks.collect::<Result<Vec<_>>>()?;
        self.owner.seal(self.successor)?;
        for ((key, plan, value), spans) in values().zip(chunks) {
            self.write_copy(log, key, (value, spans), origin(plan), parents.clone())?;
        }
        for (key, plan) in plans.iter().filter(|(_, it)| it.values.is_empty()) {
            self.end(log, key, &origin(plan).ends, parents.clone())?;
        }
        Ok(())
    }

    /// The parents of a write in this device's own stream that takes the place of those `held`.
    fn parents_over<'a>(&mut self, held: impl Iterator<Item = &'a Write>) -> Result<Vec<Head>> {
        let mut parents = self.owner.seen(self.successor)?;
        let followed = held.filter(|it| self.may_follow(it.place));
        parents.extend(followed.map(|it| it.head(self.successor)));
        Ok(parents)
    }

    /// The side streams in which a write of `key` replaces none of the `staying` writes, nor a twin of one.
    fn sides_beside(&mut self, key: &Key, staying: &[&Write]) -> Result<Vec<usize>> {
        let mut kept = Vec::from_iter(staying.iter().map(|it| it.place));
        if kept.is_empty() {
            return Ok(Vec::from_iter(1..ENDING));
        }
        self.owner.seal(self.successor)?;
        let newest = self.owner.newest(self.successor, key)?;
        self.owner.visit_history(self.successor, key, newest, |write| {
            kept.extend(staying.iter().any(|it| it.is_twin_of(write)).then_some(write.place));
        })?;
        let mut sides = Vec::new();
        for side in 1..ENDING {
            let below = self.below(side)?;
            sides.extend(kept.iter().all(|it| !below.has(*it)).then_some(side));
        }
        Ok(sides)
    }

    fn below(&mut self, stream: usize) -> Result<Cut> {
        let tips = [Lane::Main, Lane::Bulk].into_iter().filter_map(|it| self.tip((stream, it)));
        let tips = Vec::from_iter(tips);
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
            let (key, now_s) = (Key::new(MARKS, "first"), self.owner.env.now.wall_s);
            self.write(log, (&key, Value::Deleted), now_s, &Origin::default(), Vec::new())?;
        }
        Ok(())
    }

    fn end(&mut self, log: Log, key: &Key, ends: &[SaveId], parents: Vec<Head>) -> Result<()> {
        if !ends.is_empty() {
            let (origin, now_s) =
                (Origin { original: None, ends: ends.into() }, self.owner.env.now.wall_s);
            self.write(log, (key, Value::Deleted), now_s, &origin, parents)?;
        }
        Ok(())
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
        self.write_copy(log, key, (source, spans), origin, parents).map(|()| before)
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
        mut origin: Origin,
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
        let rank = self.read(|owner, former| owner.rank_of_copy(former, source))?;
        origin.original.get_or_insert(Original::of(version.save, source.first)).rank = Some(rank);
        self.write(log, (key, value), version.saved_s.unwrap_or(UNDATED), &origin, parents)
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
        self.write(log, (key, Value::Whole(value)), now_s, &Origin::default(), parents)
    }

    fn write(
        &mut self,
        log: Log,
        (key, value): (&Key, Value<'_>),
        saved_s: u64,
        origin: &Origin,
        parents: Vec<Head>,
    ) -> Result<Head> {
        let is_copy = origin.original.is_some() && key.context != DELETES;
        let imprint = self.owner.env.imprint(saved_s);
        let mut plain = Mutation::encode(key, value, imprint, Some(&Vec::new()));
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

/// Those `held` writes that a write with these `ends` must not replace. A copy dismisses nothing, so a write that does is one.
pub(super) fn staying<'a>(held: &'a [Write], ends: &[SaveId]) -> Vec<&'a Write> {
    let is_ended = |it: &Write| it.originals().any(|of| fitting(ends).contains(&of));
    Vec::from_iter(held.iter().filter(|it| {
        (it.bytes.is_some() && !is_ended(it))
            || it.dismissed.as_ref().is_none_or(|it| !it.is_empty())
    }))
}

/// The `ends` that fit in a write. The pass's list ends the rest.
fn fitting(ends: &[SaveId]) -> &[SaveId] {
    &ends[..ends.len().min(ENDS_MAX - TRAILING_ENDS)]
}

fn chunks_of(value: &Source) -> std::ops::Range<u64> {
    0..value.version.bytes.div_ceil(CHUNK_BYTES as u64)
}

fn lane_of(value: &Source) -> Lane {
    if value.version.bytes > CHUNK_BYTES as u64 { Lane::Bulk } else { Lane::Main }
}
