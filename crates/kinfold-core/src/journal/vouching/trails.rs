//! Which facts of a removed device a commit shows never to have been acknowledged (R9).
//!
//! Each acknowledged fact is at or below a head in the commit's closings. If such a head has been lost
//! with its guardian, any earlier fact of its log could be below it, even a thief's fork. So a guardian
//! that closes for a removal also leaves the hashes of the unsettled facts below its heads.

use serde::{Deserialize, Serialize};

use crate::journal::{Cut, Gone, Journal, Place};
use crate::limits::TRAIL_FACTS_MAX;
use crate::roster::Epoch;
use crate::rows::Rows;
use crate::statement::{Body, Letter, Statement, Topic};
use crate::{FactId, Head, Result, Role};

/// For some heads of its author's last closing for a removal: the hash of that fact, and then of each
/// one before it, down to the first that is settled.
#[derive(Default, Serialize, Deserialize)]
struct Trails(Vec<Vec<FactId>>);

impl Letter for Trails {
    const TOPIC: Topic = Topic(9);
    const AUTHORS: &[Role] = &[Role::Guardian];
}

impl Journal {
    /// The letter for a closing with `heads` that begins epoch `next`, if it needs one.
    pub fn trails(&self, rows: &mut Rows, next: &Epoch, heads: &[Head]) -> Result<Option<Body>> {
        let leaves = |seat| self.epoch.has_device(seat) && !next.has_device(seat);
        let mut tops = Vec::new();
        for head in heads.iter().filter(|head| leaves(head.log.seat)) {
            tops.extend(
                self.find(rows, head)?.filter(|it| it.seq > 1 && !self.root.settled.has(*it)),
            );
        }
        let mut trails = vec![Vec::new(); tops.len()];
        for (top, trail) in tops.iter().zip(&mut trails) {
            let places = (1..=top.seq).rev().filter_map(|seq| self.below(*top, seq));
            for place in places.take(TRAIL_FACTS_MAX / tops.len()) {
                trail.push(self.head_at(rows, place)?.fact);
                if self.root.settled.has(place) {
                    break;
                }
            }
        }
        Ok((!tops.is_empty()).then(|| Trails(trails).body()))
    }

    /// `cut` without the facts that cannot be below a quorum's `closings` of `epoch`, in the logs of
    /// the devices that left with it.
    pub(super) fn without_ruled_out(
        &self,
        rows: &mut Rows,
        epoch: &Epoch,
        closings: &[Statement],
        cut: &Cut,
    ) -> Result<Cut> {
        if closings.is_empty() {
            return Ok(cut.clone());
        }
        let gone = Gone::by(&self.epoch_at(rows, epoch.number + 1)?);
        let has_left = |seat| epoch.has_device(seat) && gone.has(seat);
        let mut kept = Cut::from_iter(cut.places().filter(|it| !has_left(self.seat_at(*it))));
        for said in closings {
            let heads = said.closing().map_or(&[][..], |closing| &closing.heads);
            kept.join(&self.find_held(rows, heads)?.ancestors);
            let lacking = self.not_held(rows, heads)?;
            // A closing has a head in each of those logs, unless it names a base for them.
            if lacking.iter().any(|head| !gone.has(head.log.seat))
                && !heads.iter().any(|head| has_left(head.log.seat))
            {
                return Ok(cut.clone());
            }
            let Trails(trails) = self.letter(rows, said.author, None)?.unwrap_or_default();
            for head in lacking {
                let trail = trails.iter().find(|trail| trail.first() == Some(&head.fact));
                kept.join(&self.may_be_below(rows, head, trail.map_or(&[], |it| &it[1..]))?);
            }
        }
        kept.meet(cut);
        Ok(kept)
    }

    /// The held facts that may be below the lacking fact `last`, which `trail` comes before.
    fn may_be_below(&self, rows: &mut Rows, mut last: Head, trail: &[FactId]) -> Result<Cut> {
        for (seq, &fact) in (1..last.seq).rev().zip(trail) {
            last = Head { seq, fact, ..last };
            if let Some(place) = self.find(rows, &last)? {
                return Ok(self.closure(rows, place)?.ancestors);
            }
        }
        let before = last.seq.saturating_sub(1);
        let branches =
            self.branches().filter(|(_, it)| it.tip.log == last.log && it.start < before);
        Ok(branches.map(|(tip, _)| Place { seq: tip.seq.min(before), ..tip }).collect())
    }
}
