//! What a guardian names in a receipt or a closing, around a device's removal (R3, R9).
//!
//! A base descends from all that a quorum's closings name. So they must name each fact that may have
//! been acknowledged, and should name nothing that a removed device wrote afterwards.

use crate::journal::{Cut, Gone, Journal, Place};
use crate::limits::HEADS_MAX;
use crate::roster::Epoch;
use crate::rows::Rows;
use crate::statement::{Kind, Section, Statement};
use crate::{Head, Result};

impl Journal {
    /// The last facts of the current devices for which a guardian may vouch in `epoch`. It has done so
    /// for `cover` and for `heads` already.
    ///
    /// Once any guardian has closed for a removal, its commit may exist. So none that knows this vouches
    /// for a further fact of the devices that leave, nor for one that descends from such a fact.
    pub fn places_to_vouch_for(
        &self,
        rows: &mut Rows,
        epoch: &Epoch,
        (cover, heads): (&Cut, &[Head]),
    ) -> Result<Vec<Place>> {
        let mut places = Vec::from_iter(self.live_branches().map(|(tip, _)| tip));
        if places.iter().all(|tip| cover.has(*tip)) {
            return Ok(places);
        }
        let committed = (self.epoch.removal > epoch.number).then(|| Gone::by(&self.epoch));
        let Some(gone) = self.closed_removal(rows)?.or(committed) else { return Ok(places) };
        let (mut vouched, before) = (self.find_held(rows, heads)?.ancestors, Gone::by(epoch));
        vouched.join(cover);
        let leaves = |seat| gone.has(seat) && !before.has(seat);
        for tip in &mut places {
            let below = self.closure(rows, *tip)?.ancestors;
            if below.places().any(|it| leaves(self.seat_at(it)) && !vouched.has(it)) {
                tip.seq = vouched.get(tip.branch);
            }
        }
        places.retain(|place| place.seq > 0);
        Ok(places)
    }

    /// What a guardian names when it closes `epoch`, or `None` if it lacks any of `vouched`, the heads
    /// of its earlier receipts and closings. It took `epoch` over with the closings `began_by`. Those in
    /// the commit that has ended it, if any has, are `ended_by`.
    pub fn heads_to_close(
        &self,
        rows: &mut Rows,
        epoch: &Epoch,
        [began_by, ended_by]: [&[Statement]; 2],
        vouched: &[Head],
    ) -> Result<Option<Vec<Head>>> {
        let closings = began_by.iter().filter_map(Statement::closing);
        let taken_over = Vec::from_iter(closings.flat_map(|it| &it.heads).copied());
        let (Some(mut named), Some(vouched)) =
            (self.find_all(rows, &taken_over)?, self.find_all(rows, vouched)?)
        else {
            return Ok(None);
        };
        let gone = Gone::by(epoch);
        for place in vouched.ancestors.places().filter(|it| !gone.has(self.seat_at(*it))) {
            named.join(&self.closure(rows, place)?);
        }
        for place in self.places_to_vouch_for(rows, epoch, (&named.ancestors, &[]))? {
            named.join(&self.closure(rows, place)?);
        }
        let cut = self.without_ruled_out(rows, epoch, ended_by, &named.ancestors)?;
        // Of a device that had left, it names nothing just because another's fact descends from it.
        let mut cut = Cut::from_iter(cut.places().filter(|it| !gone.has(self.seat_at(*it))));
        for head in &taken_over {
            cut.extend(self.find(rows, head)?);
        }
        // A base among them stands for all that was acknowledged of the devices before it. One that is ruled out does not.
        let mut based = 0;
        for place in self.leaves(&cut) {
            based = based.max(self.closure(rows, place)?.based);
        }
        let based = Gone::by(&self.epoch_at(rows, based)?);
        let heads =
            self.heads_at(rows, self.leaves(&cut).filter(|it| !based.has(self.seat_at(*it))))?;
        Ok(Some(if heads.len() <= HEADS_MAX { heads } else { self.closing_heads() }))
    }

    /// The devices that are gone after this epoch, if a guardian has closed it for a removal.
    fn closed_removal(&self, rows: &mut Rows) -> Result<Option<Gone>> {
        let open = (Section::of(self.epoch.number), Kind::Closing);
        if self.root.recent.iter().all(|it| (it.slot.section, it.slot.kind) != open) {
            return Ok(None);
        }
        let poll = self.poll(rows)?;
        let closed = poll.closed().into_iter().filter_map(|id| poll.proposal(id));
        let mut next = closed.filter_map(|proposal| self.epoch.follow(proposal).ok());
        Ok(next.find(|next| next.removal == next.number).map(|next| Gone::by(&next)))
    }
}
