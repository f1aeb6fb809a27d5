//! What only a relay does with a journal: letting go of bodies that every member holds, and
//! taking them back for a member that lacks them again.
//!
//! The hashes of pruned facts stay, so the relay still checks every receipt and new fact.

use serde::{Deserialize, Serialize};

use super::{Cut, Journal, Place, Verdict};
use crate::fact::{FactBody, Run};
use crate::limits::{GRACE_S, STATEMENT_BYTES_MAX};
use crate::rows::{RowKey, Rows, Table};
use crate::{Head, PeerKey, Result};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Mailbox {
    /// The segments up to here have no bodies.
    pub pruned: Cut,
    /// For some branches, the first pruned fact that a member lacks and the relay has not.
    pub gaps: Vec<Place>,
    /// Whether any run was taken back.
    pub(super) refilled: bool,
    pub(super) members: Vec<Member>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Member {
    pub(super) phone: PeerKey,
    pub(super) holds: Cut,
    /// To within a day.
    pub(super) seen_s: u64,
}

impl Mailbox {
    pub fn is_held_by(&self, phone: PeerKey, place: Place) -> bool {
        self.members.iter().any(|member| member.phone == phone && member.holds.has(place))
    }
}

impl Journal {
    /// Notes what a member has said that it holds.
    pub fn note_member(&mut self, phone: PeerKey, holds: Cut, now_s: u64) {
        let (members, epoch) = (&mut self.root.mailbox.members, &self.epoch);
        let seats = epoch.seats().map(|(_, seat)| seat).chain(&epoch.leavers);
        let phones: Vec<PeerKey> = seats.map(|seat| seat.phone()).collect();
        members.retain(|member| phones.contains(&member.phone));
        for phone in phones {
            if members.iter().all(|member| member.phone != phone) {
                members.push(Member { phone, holds: Cut::default(), seen_s: now_s });
                self.dirty = true;
            }
        }
        if let Some(member) = members.iter_mut().find(|member| member.phone == phone)
            && (member.holds != holds || member.seen_s.abs_diff(now_s) > GRACE_S / 30)
        {
            (member.holds, member.seen_s, self.dirty) = (holds, now_s, true);
        }
    }

    /// Drops the bodies of the settled facts that every member holds. A member that has been
    /// silent for 30 days does not count.
    pub fn prune(&mut self, rows: &mut Rows, now_s: u64) -> Result<()> {
        let mut floor = self.root.settled.clone();
        for (_, seat) in self.epoch.seats() {
            match self.root.mailbox.members.iter().find(|member| member.phone == seat.phone()) {
                Some(member) if member.seen_s.saturating_add(GRACE_S) < now_s => {}
                Some(member) => floor.meet(&member.holds),
                None => return Ok(()),
            }
        }
        for Place { branch, seq: floor } in floor.places() {
            let first = |journal: &Self| {
                journal.root.mailbox.pruned.get(branch).max(journal.root.branches[branch].start) + 1
            };
            while let seq = first(self)
                && seq <= floor
                && let mut segment = self.segment(rows, Place { branch, seq })?
                && let last = (Place { branch, seq: segment.run.last() })
                && last.seq <= floor
            {
                self.root.bytes -= body_bytes(&segment.run);
                segment.run.bodies.fill(FactBody::Held(Vec::new()));
                rows.put(&self.segment_key(last), &segment)?;
                self.dirty |= self.root.mailbox.pruned.raise(last);
            }
            self.drop_refills(rows, branch, 0, floor)?;
            self.root.mailbox.gaps.retain(|gap| gap.branch != branch || gap.seq > floor);
        }
        Ok(())
    }

    /// Stores a run for a gap, if it is one that this relay once held.
    pub fn offer_refill(&mut self, rows: &mut Rows, run: &Run) -> Result<Verdict> {
        let ids = run.ids(self.id);
        let head = Head { log: run.log, seq: run.last(), fact: ids[ids.len() - 1] };
        let Some(last) = self.find(rows, &head)? else { return Ok(Verdict::Refused) };
        let fills = |gap: &Place| self.below(last, gap.seq) == Some(*gap) && gap.seq >= run.first;
        let Some(index) = self.root.mailbox.gaps.iter().position(fills) else {
            return Ok(Verdict::Known);
        };
        let author = self.tenure(rows, run.log.seat)?;
        if !author.is_some_and(|author| run.signature.verify(&author.key.0, &head.digest(self.id)))
            || run.weight_bytes() > STATEMENT_BYTES_MAX as u64
            || !self.may_lack_bodies(rows, run)?
        {
            return Ok(Verdict::Refused);
        }
        // The run may go on past a fork into another branch. It is kept under the gap's.
        let gap = self.root.mailbox.gaps.swap_remove(index);
        let end = (gap.seq..=last.seq)
            .rfind(|seq| self.below(last, *seq) == Some(Place { seq: *seq, ..gap }));
        let end = Place { seq: end.unwrap_or(gap.seq), ..gap };
        self.drop_refills(rows, gap.branch, run.first, end.seq)?;
        rows.put(&self.refill_key(end), run)?;
        self.root.bytes += body_bytes(run);
        let (mailbox, next) = (&mut self.root.mailbox, Place { seq: end.seq + 1, ..gap });
        mailbox.gaps.extend(mailbox.pruned.has(next).then_some(next));
        (mailbox.refilled, self.dirty) = (true, true);
        Ok(Verdict::Stored)
    }

    /// A run that includes the pruned fact at `place`, with the last place of that branch in it.
    /// If there is none, the place becomes a gap.
    pub(super) fn refill(&mut self, rows: &mut Rows, place: Place) -> Result<Option<(Run, Place)>> {
        let table = self.key(Table::Refill).index(place.branch);
        if let Some((key, run)) =
            rows.scan::<Run>(&self.refill_key(place), &table.clone().end(), 1)?.pop()
            && run.first <= place.seq
            && let Ok(seq) = key.after(&table).try_into().map(u64::from_be_bytes)
        {
            return Ok(Some((run, Place { seq, ..place })));
        }
        let gaps = &mut self.root.mailbox.gaps;
        if !gaps.iter().any(|gap| gap.branch == place.branch && gap.seq <= place.seq) {
            gaps.retain(|gap| gap.branch != place.branch);
            gaps.push(place);
            self.dirty = true;
        }
        Ok(None)
    }

    fn drop_refills(
        &mut self,
        rows: &mut Rows,
        branch: usize,
        first: u64,
        last: u64,
    ) -> Result<()> {
        let [from, to] = [first, last + 1].map(|seq| self.refill_key(Place { branch, seq }));
        while self.root.mailbox.refilled
            && let Some((key, run)) = rows.scan::<Run>(&from, &to, 1)?.pop()
        {
            rows.delete(&key)?;
            self.root.bytes -= body_bytes(&run);
            self.dirty = true;
        }
        Ok(())
    }

    fn refill_key(&self, last: Place) -> RowKey {
        self.key(Table::Refill).index(last.branch).number(last.seq)
    }
}

fn body_bytes(run: &Run) -> u64 {
    run.bodies.iter().map(|body| body.bytes().len() as u64).sum()
}
