//! In which log a copy goes, and what it follows (R20).
//!
//! A write replaces the writes of its key that it descends from. So a copy that must stand beside
//! another value goes into one of the device's *side streams*, which follow nothing but each other.

use super::Copying;
use super::doubts::DELETES;
use super::judging::{Kind, Source};
use super::marks::MARKS;
use super::origin::{ENDS_MAX, Origin, Original, SaveId, TRAILING_ENDS};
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
        // The pass's list ends the rest.
        let ends = &ends[..ends.len().min(ENDS_MAX - TRAILING_ENDS)];
        if values.is_empty() && ends.is_empty() {
            return Ok(());
        }
        let is_ended = |it: &Write| it.originals().any(|of| ends.contains(&of));
        // A copy dismisses nothing, so a write that does must stay.
        let staying = Vec::from_iter(held.iter().filter(|it| {
            (it.bytes.is_some() && !is_ended(it))
                || it.dismissed.as_ref().is_none_or(|it| !it.is_empty())
        }));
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
        let (mut parents, mut below) = (Vec::new(), Vec::new());
        if own.is_some() {
            parents.extend(self.owner.seen(self.successor)?);
            let followed = held.iter().filter(|it| self.may_follow(it.place));
            parents.extend(followed.map(|it| it.head(self.successor)));
        }
        let [first, others @ ..] = values else {
            return self.end(own.unwrap_or(ENDING), key, ends, parents);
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

    fn end(&mut self, stream: usize, key: &Key, ends: &[SaveId], parents: Vec<Head>) -> Result<()> {
        if !ends.is_empty() {
            let (origin, now_s) =
                (Origin { original: None, ends: ends.into() }, self.owner.env.now.wall_s);
            self.write((stream, Lane::Main), (key, Value::Deleted), now_s, &origin, parents)?;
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
        mut origin: Origin,
        parents: Vec<Head>,
    ) -> Result<Option<Head>> {
        let (log, version, mut spans) = ((stream, lane_of(source)), &source.version, Vec::new());
        let whole;
        let value = if source.kind == Kind::Delete {
            Value::Whole(&[])
        } else if log.1 == Lane::Main {
            whole = self.chunk(version, 0)?;
            Value::Whole(&whole)
        } else {
            // No compaction finds chunks that no write names.
            let chunks = 0..version.bytes.div_ceil(CHUNK_BYTES as u64);
            self.owner.check_value_fits(
                self.successor,
                version.bytes + size_of_val(&origin.ends[..]) as u64,
            )?;
            chunks.clone().try_for_each(|index| self.chunk(version, index).map(drop))?;
            for index in chunks {
                let parents = if index == 0 { parents.clone() } else { Vec::new() };
                let chunk = self.chunk(version, index)?;
                Span::extend(
                    &mut spans,
                    self.write_fact(log, Content::Chunk, &chunk, parents)?.seq,
                );
            }
            Value::Chunks { bytes: version.bytes, spans }
        };
        let before = self.tip(log);
        let rank = self.read(|owner, former| owner.rank_of_copy(former, source))?;
        origin.original.get_or_insert(Original::of(version.save, source.first)).rank = Some(rank);
        self.write(log, (key, value), version.saved_s.unwrap_or(UNDATED), &origin, parents)?;
        Ok(before)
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

fn lane_of(value: &Source) -> Lane {
    if value.version.bytes > CHUNK_BYTES as u64 { Lane::Bulk } else { Lane::Main }
}
