//! Proving that a guardian has named a fact, before it comes (R16).
//!
//! Facts come oldest first, and closings and receipts name only the newest. So until the last run of a fork has come,
//! nothing shows whether it leads to such a head. A phone therefore *traces* the heads first: a mailbox sends the
//! runs below them newest first, with hashes in place of bodies. A fact is *proven* if a guardian or a proven fact names it.

use std::collections::BTreeSet;

use super::{Journal, Place};
use crate::fact::{FactBody, Run};
use crate::limits::{HEADS_MAX, TRAIL_BYTES_FULL, TRAIL_WEIGHT_BYTES_FULL};
use crate::rows::{RowKey, Rows, Table};
use crate::{FactId, Head, Result};

/// What is known of a proven fact that is not held.
#[derive(Clone, Copy)]
enum Stage {
    /// What it names has yet to be proven. Its row holds its head.
    Untraced,
    Traced,
}

impl Journal {
    /// Notes as proven the heads that closings wait for, and these others that a guardian or this phone has named.
    /// Returns those that are not held.
    pub fn prove_named(&self, rows: &mut Rows, others: &[Head]) -> Result<BTreeSet<Head>> {
        let mut named = BTreeSet::from_iter(self.not_held(rows, others)?);
        let mut from = self.key(Table::Waiting);
        while let Some((key, head)) = self.next_awaited(rows, &from)? {
            named.insert(head);
            from = key.next();
        }
        named.iter().try_for_each(|head| self.prove(rows, head)).map(|()| named)
    }

    /// The heads to trace next. If there are too many, `salt` chooses among them.
    pub fn untraced(&self, rows: &mut Rows, salt: &[u8]) -> Result<Vec<Head>> {
        let (table, mut heads) = (self.stage_key(Stage::Untraced), Vec::new());
        let middle = table.join(salt);
        for (from, to) in [(&middle, &table.clone().end()), (&table, &middle)] {
            for (key, head) in rows.scan::<Head>(from, to, HEADS_MAX - heads.len())? {
                match self.find(rows, &head)? {
                    Some(_) => rows.delete(&key)?,
                    None => heads.push(head),
                }
            }
        }
        Ok(heads)
    }

    /// On a mailbox: the next steps down the logs from those of `heads` that it holds.
    pub fn trail(&self, rows: &mut Rows, heads: &[Head]) -> Result<Vec<Run>> {
        let (mut steps, mut bytes, mut read_bytes) = (Vec::new(), 0, 0);
        for head in heads {
            let mut next = self.find(rows, head)?;
            while let Some(place) = next.filter(|place| !self.root.pruned.has(*place)) {
                if bytes >= TRAIL_BYTES_FULL || read_bytes >= TRAIL_WEIGHT_BYTES_FULL {
                    return Ok(steps);
                }
                let mut step = self.segment(rows, place)?.run;
                read_bytes += step.weight_bytes();
                step.bodies.truncate((place.seq + 1 - step.first) as usize);
                step.bodies.iter_mut().for_each(|body| *body = FactBody::Dropped(body.hash()));
                bytes += crate::ids::encoded_bytes(&step);
                next = self.below(Place { seq: step.first, ..place }, step.first - 1);
                steps.push(step);
            }
        }
        Ok(steps)
    }

    /// Proves the facts of `step` and what they name, if it ends with an untraced head.
    pub fn take_step(&self, rows: &mut Rows, step: &Run) -> Result<()> {
        let (log, ids) = (step.log, step.ids(self.id));
        let heads = (step.first..).zip(ids).map(|(seq, fact)| Head { log, seq, fact });
        let heads = Vec::from_iter(heads);
        let Some(last) = heads.last() else { return Ok(()) };
        if rows.get(&self.proof_key(Stage::Untraced, last.fact))? != Some(*last) {
            return Ok(());
        }
        for head in heads.iter().rev() {
            rows.delete(&self.proof_key(Stage::Untraced, head.fact))?;
            if self.find(rows, head)?.is_some() {
                return Ok(());
            }
            rows.put(&self.proof_key(Stage::Traced, head.fact), &())?;
        }
        let before = Head { log, seq: step.first - 1, fact: step.previous };
        let named = step.parents.iter().chain((before.seq > 0).then_some(&before));
        named.into_iter().try_for_each(|head| self.prove(rows, head))
    }

    /// Whether `fact`, which is not held, is proven.
    pub(super) fn is_proven(&self, rows: &mut Rows, fact: FactId) -> Result<bool> {
        Ok(rows.bytes(&self.proof_key(Stage::Traced, fact))?.is_some()
            || rows.bytes(&self.proof_key(Stage::Untraced, fact))?.is_some())
    }

    /// Drops the rows for `facts`, which have come.
    pub(super) fn forget_proofs(&self, rows: &mut Rows, facts: &[FactId]) -> Result<()> {
        facts.iter().try_for_each(|fact| rows.delete(&self.proof_key(Stage::Traced, *fact)))
    }

    fn prove(&self, rows: &mut Rows, head: &Head) -> Result<()> {
        if self.is_proven(rows, head.fact)? || self.find(rows, head)?.is_some() {
            return Ok(());
        }
        rows.put(&self.proof_key(Stage::Untraced, head.fact), head)
    }

    fn proof_key(&self, stage: Stage, fact: FactId) -> RowKey {
        self.stage_key(stage).bytes(&fact.0)
    }

    fn stage_key(&self, stage: Stage) -> RowKey {
        self.key(Table::Proven).bytes(&[stage as u8])
    }
}
