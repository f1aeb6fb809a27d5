//! Getting named facts past junk that shares their signature (R16).
//!
//! A run is signed only on its last fact. A thief can so leave a named fact on a mailbox with an unnamed *tail* behind it,
//! and past its share a phone takes only a few tails. Each guardian that holds the fact has it in a run of its own, though.
//! It signs for that run, and the mailbox passes this *bypass* on. It counts as that guardian's own gift, so all that
//! a phone takes past its share is held by a guardian.

mod mailbox;

use serde::{Deserialize, Serialize};

pub(crate) use self::mailbox::Named;
use super::{Cut, Journal, Place};
use crate::crypto::{Signature, SigningSecret};
use crate::fact::Run;
use crate::limits::FRAME_BYTES_FULL;
use crate::roster::Seat;
use crate::rows::Rows;
use crate::wire::Stretch;
use crate::{Hash, Head, JournalId, Result, SeatKey};

/// A run that a guardian holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Bypass {
    pub run: Run,
    pub guardian: SeatKey,
    pub signature: Signature,
}

impl Journal {
    /// The guardians, which hold all that they name, and the leavers.
    pub fn sources(&self) -> impl Iterator<Item = &Seat> {
        self.epoch.circle.guardians.iter().chain(&self.epoch.leavers)
    }

    /// On a guardian: about a frame of bypasses for the first of those `wanted` that it holds.
    pub fn bypasses(
        &self,
        rows: &mut Rows,
        wanted: &[Stretch],
        seat: &SigningSecret,
    ) -> Result<Vec<Bypass>> {
        let (mut bypasses, mut bytes) = (Vec::new(), 0);
        for &Stretch { mut first, last } in wanted {
            let Some(last) = self.find(rows, &last)? else { continue };
            while let Some(next) = self.below(last, first) {
                if bytes >= FRAME_BYTES_FULL as u64 {
                    return Ok(bypasses);
                }
                let run = self.run_from(rows, next)?.run;
                // The run may leave the way to `last`, with a tail of its own.
                let is_on_way =
                    |seq: &u64| self.below(last, *seq) == Some(Place { seq: *seq, ..next });
                first += (first..=run.last()).take_while(is_on_way).count() as u64;
                bytes += run.weight_bytes();
                let signature = seat.sign(&digest(self.id, &run));
                bypasses.push(Bypass { run, guardian: SeatKey(seat.public()), signature });
            }
        }
        Ok(bypasses)
    }

    /// Whether one of the [sources](Self::sources) has signed for it. The run's own signature is still to be checked.
    pub fn is_genuine_bypass(&self, Bypass { run, guardian, signature }: &Bypass) -> bool {
        self.sources().any(|seat| seat.key == *guardian)
            && !self.is_revoked(*guardian)
            && signature.verify(&guardian.0, &digest(self.id, run))
    }

    /// All that is held, but for `heads` and what descends from them.
    pub fn without_descendants(&self, rows: &mut Rows, heads: &[Head]) -> Result<Cut> {
        let mut places = Vec::new();
        for head in heads {
            places.extend(self.find(rows, head)?);
        }
        let mut cut = Cut::default();
        for (tip, branch) in self.branches() {
            let (mut free, mut unknown) = (branch.start, tip.seq);
            while free < unknown {
                let seq = (free + unknown).div_ceil(2);
                let below = self.closure(rows, Place { seq, ..tip })?.ancestors;
                match places.iter().any(|place| below.has(*place)) {
                    true => unknown = seq - 1,
                    false => free = seq,
                }
            }
            cut.extend((free > branch.start).then_some(Place { seq: free, ..tip }));
        }
        Ok(cut)
    }
}

fn digest(journal: JournalId, run: &Run) -> Hash {
    Hash::of("kinfold 1 bypass", &(journal, run.ids(journal).pop()))
}
