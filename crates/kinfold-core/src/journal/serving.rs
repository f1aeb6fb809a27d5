//! Choosing the runs that a peer lacks, and writing runs and statements out as they are stored.
//!
//! A returning guardian takes thousands of facts, so their bodies are copied once and never decoded.

use postcard::take_from_bytes;
use serde::{Deserialize, Serialize};

use super::{Away, Branch, Cut, Folded, Journal, Place, Supply};
use crate::fact::{Base, FACT_OVERHEAD_BYTES};
use crate::ids::encode_into;
use crate::limits::{RUN_BYTES_FULL, RUN_FACTS_FULL};
use crate::patch::take_bytes;
use crate::rows::{Rows, Table, missing};
use crate::statement::Slot;
use crate::wire::{Message, Unfinished};
use crate::{FactId, Head, Lane, LogId, Result};

/// The encoded sizes of a [`FactId`] and of a signature.
const ID_BYTES: usize = 33;
const SIGNATURE_BYTES: usize = 65;

/// The parts of a stored [`Segment`](super::Segment), still encoded.
struct Stored<'a> {
    first: u64,
    ids: &'a [u8],
    ancestors: &'a [u8],
    /// The run up to its bodies.
    start: &'a [u8],
    names_others: bool,
    count: usize,
    bodies: &'a [u8],
    signature: &'a [u8],
}

/// A branch of which a peer lacks the facts from `next` on.
struct Lacking {
    /// The lowest goes first.
    turn: (bool, bool, bool, Lane, usize),
    next: Place,
    /// An ancestor of `next` that the peer lacked. Until that is sent, the row is not read again.
    awaits: Option<Place>,
}

/// A [`FactBody`](crate::fact::FactBody) that is not copied.
#[derive(Serialize, Deserialize)]
enum Body<'a> {
    Held(#[serde(with = "serde_bytes")] &'a [u8]),
    Dropped(#[serde(with = "serde_bytes")] &'a [u8]),
    Away(Away),
}

impl Journal {
    /// Appends the statement in `slot`, if there is one.
    pub fn write_statement(&self, rows: &mut Rows, slot: Slot, out: &mut Vec<u8>) -> Result<()> {
        if self.item(rows, slot)?.is_some() {
            let stored = rows.bytes(&self.slot_key(slot))?.ok_or_else(missing)?;
            let message = Unfinished::begin(out);
            out.push(Message::STATEMENT);
            out.extend_from_slice(&stored);
            message.finish(out, false);
        }
        Ok(())
    }

    /// Appends runs that a peer holding `theirs` can store, main lane first, and adds them to
    /// `theirs`. Stops once `out` has `end` bytes, and says whether nothing is left to send.
    /// Of the bulk lane it gives only the runs that begin in `chunks`, if that is set. If
    /// `is_small`, it stops before the first of those. It also stops at bodies that `supply` has yet to read.
    /// Unless it `joins` them, the runs are as they were stored.
    pub fn write_runs(
        &self,
        (rows, supply): (&mut Rows, &mut Supply),
        theirs: &mut Cut,
        (chunks, is_small): (Option<&Cut>, bool),
        joins: bool,
        out: &mut Vec<u8>,
        end: usize,
    ) -> Result<bool> {
        let (sends_named_first, ends) = (supply.sends_named_first, supply.ends.clone());
        let lacks = |theirs: &Cut, branch: usize| {
            let Branch { tip, start, .. } = &self.root.branches[branch];
            let next = Place { branch, seq: theirs.get(branch).max(*start) + 1 };
            let LogId { seat, lane, .. } = tip.log;
            let is_wanted = (lane == Lane::Main || chunks.is_none_or(|cut| cut.has(next)))
                && ends.as_ref().is_none_or(|cut| cut.has(next));
            (theirs.get(branch) < tip.seq && is_wanted && !self.root.pruned.has(next)).then(|| {
                // What a removed device left unsettled goes last: a peer that is full stops at it.
                let is_orphan = !self.epoch.has_device(seat) && !self.root.settled.has(next);
                // A spare log goes first, since it fits where the rest does not.
                let is_spare = tip.log.is_spare();
                let is_unnamed = sends_named_first && !is_spare && !self.is_named(next);
                Lacking {
                    turn: (is_orphan, is_unnamed, !is_spare, lane, branch),
                    next,
                    awaits: None,
                }
            })
        };
        let branches = 0..self.root.branches.len();
        let mut lacking = Vec::from_iter(branches.filter_map(|branch| lacks(theirs, branch)));
        lacking.sort_by_key(|it| it.turn);
        'runs: loop {
            if !lacking.is_empty() && (out.len() >= end || supply.has_stalled) {
                return Ok(false);
            }
            for at in 0..lacking.len() {
                let Lacking { turn: (.., lane, _), next, ref mut awaits } = lacking[at];
                if is_small && lane == Lane::Bulk {
                    return Ok(false);
                }
                if awaits.is_none_or(|ancestor| theirs.has(ancestor))
                    && let Some(last) =
                        self.write_run((rows, supply), theirs, (next, awaits), joins, out)?
                {
                    theirs.raise(last);
                    lacking.remove(at);
                    if let Some(rest) = lacks(theirs, last.branch) {
                        lacking.insert(lacking.partition_point(|it| it.turn < rest.turn), rest);
                    }
                    continue 'runs;
                }
                if supply.wanted.is_some() || supply.has_stalled {
                    return Ok(false);
                }
            }
            return Ok(true);
        }
    }

    /// Appends the run that begins at `next`, unless `supply` lacks its bodies, or `theirs` an ancestor, which it then `awaits`.
    /// Neighbours travel under the signature of the last one. Returns the place of its last fact.
    fn write_run(
        &self,
        (rows, supply): (&mut Rows, &mut Supply),
        theirs: &Cut,
        (next, awaits): (Place, &mut Option<Place>),
        joins: bool,
        out: &mut Vec<u8>,
    ) -> Result<Option<Place>> {
        let tip = self.root.branches[next.branch].tip;
        let last_seq =
            supply.ends.as_ref().map_or(tip.seq, |ends| ends.get(next.branch).min(tip.seq));
        let (mut count_at, mut count, mut signature) = (None, 0, [0; SIGNATURE_BYTES]);
        let (mut message, start, is_hasty) = (None, out.len(), supply.is_hasty);
        let mut add = |stored: Stored| -> Result<bool> {
            let (seq, mut bodies) = (next.seq + count as u64, stored.bodies);
            let skipped = seq.checked_sub(stored.first).map(|skipped| skipped as usize);
            let skipped = skipped.filter(|it| *it < stored.count && (count == 0 || *it == 0));
            let skipped = skipped.ok_or_else(missing)?;
            for _ in 0..skipped {
                bodies = decode::<Body>(bodies)?.1;
            }
            let mut away = Vec::new();
            each_body(after_held(bodies), |body| {
                if let Body::Away(it) = body {
                    away.push(it)
                }
            })?;
            if let Some(start) = count_at {
                let facts = count + stored.count;
                let weight =
                    out.len() - start + bodies.len() + facts * FACT_OVERHEAD_BYTES as usize;
                let is_full = facts > RUN_FACTS_FULL || weight >= RUN_BYTES_FULL;
                if !joins || stored.names_others || is_full || !away.is_empty() {
                    return Ok(false);
                }
            } else {
                let ancestors = self.unfold(&decode::<Folded>(stored.ancestors)?.0)?;
                // The youngest branch is likely to be sent last.
                *awaits = ancestors.places().filter(|place| !theirs.has(*place)).last();
                if awaits.is_some() {
                    return Ok(false);
                }
                message = Some(Unfinished::begin(out));
                out.push(Message::RUN);
                if skipped == 0 {
                    out.extend_from_slice(stored.start);
                } else {
                    let previous: FactId = decode(&stored.ids[(skipped - 1) * ID_BYTES..])?.0;
                    encode_into(out, &(tip.log, seq, previous, [0u8; 2]));
                }
                count_at = Some(out.len());
                out.extend_from_slice(&[0; 2]);
            }
            if away.is_empty() || supply.sends_places {
                out.extend_from_slice(bodies);
            } else if supply.take(&away, |read| fill(bodies, read, out)).transpose()?.is_none() {
                out.truncate(start);
                message = None;
                return Ok(false);
            }
            signature.copy_from_slice(stored.signature);
            count += stored.count - skipped;
            // After a full run, the next row is not even read.
            let is_full = out.len() - start >= RUN_BYTES_FULL;
            let names_object = supply.sends_places && !away.is_empty();
            Ok(next.seq + (count as u64) <= last_seq && !is_full && !names_object)
        };
        let (to, mut goes_on) = (self.key(Table::Segment).index(next.branch).end(), Ok(true));
        let visit = &mut |_: &[u8], row: &[u8]| {
            goes_on = Stored::split(row).and_then(&mut add);
            goes_on == Ok(true)
        };
        let visited = match is_hasty {
            true => rows.visit_at_hand(&self.segment_key(next), &to, visit),
            false => rows.visit(&self.segment_key(next), &to, visit).map(|()| true),
        };
        // A relay keeps the link when a later leaf cannot be read, so no half message may stay.
        supply.has_stalled = !visited.inspect_err(|_| out.truncate(start))?;
        if (goes_on? && !supply.has_stalled) || next.seq + count as u64 > tip.seq + 1 {
            return Err(missing());
        }
        let Some((at, message)) = count_at.zip(message) else { return Ok(None) };
        // The count is known only now, so it always takes two bytes.
        out[at..at + 2].copy_from_slice(&[count as u8 | 0x80, (count >> 7) as u8]);
        out.extend_from_slice(&signature);
        message.finish(out, false);
        Ok(Some(Place { seq: next.seq + count as u64 - 1, ..next }))
    }
}

impl<'a> Stored<'a> {
    fn split(row: &'a [u8]) -> Result<Self> {
        let ((first, count), rest) = decode::<(u64, usize)>(row)?;
        let (ids, ancestors) =
            rest.split_at_checked(count.saturating_mul(ID_BYTES)).ok_or_else(missing)?;
        // The positions of the ancestors, and then the latest base.
        let (positions, mut start) = decode::<usize>(ancestors)?;
        for _ in 0..=positions {
            start = decode::<u64>(start)?.1;
        }
        let ((_, _, _, parents, base), after) =
            decode::<(LogId, u64, &[u8], Vec<Head>, Option<Base>)>(start)?;
        let (bodies_count, rest) = decode::<usize>(after)?;
        let (bodies, signature) = rest.split_last_chunk::<SIGNATURE_BYTES>().ok_or_else(missing)?;
        let (start, names_others) =
            (&start[..start.len() - after.len()], !parents.is_empty() || base.is_some());
        let stored = Self { first, ids, ancestors, start, names_others, count, bodies, signature };
        (bodies_count == count && count < 1 << 14).then_some(stored).ok_or_else(missing)
    }
}

/// Appends `bodies`, with those that were `read` in place of those that are away.
fn fill(bodies: &[u8], mut read: &[&[u8]], out: &mut Vec<u8>) -> Result<()> {
    each_body(bodies, |body| match body {
        Body::Away(_) => {
            read.split_off_first().into_iter().for_each(|it| encode_into(out, &Body::Held(it)))
        }
        body => encode_into(out, &body),
    })
}

/// What follows the first of `bodies` that are held. Mostly that is nothing, so it is worth a loop of its own.
fn after_held(mut bodies: &[u8]) -> &[u8] {
    while let [0, rest @ ..] = bodies
        && let mut rest = rest
        && take_bytes(&mut rest).is_some()
    {
        bodies = rest;
    }
    bodies
}

fn each_body(mut bodies: &[u8], mut visit: impl FnMut(Body)) -> Result<()> {
    while !bodies.is_empty() {
        let body;
        (body, bodies) = decode(bodies)?;
        visit(body);
    }
    Ok(())
}

fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, &'a [u8])> {
    take_from_bytes(bytes).map_err(|_| missing())
}
