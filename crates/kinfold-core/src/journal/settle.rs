//! From receipts and closings to the settled facts (R4, R5) and to take-overs (R10).

use smallvec::SmallVec;

use super::retired::Gone;
use super::{Branch, Cut, Folded, Journal, News, Place};
use crate::chain::Beginning;
use crate::ids::encode;
use crate::limits::HOLDERS_MAX;
use crate::roster::Epoch;
use crate::rows::{RowKey, Rows, Table, missing, unreadable};
use crate::statement::{Extent, Kind, Section, Statement};
use crate::{Head, Lane, LogId, Result, SeatKey};

/// A head that a closing names: the epoch, the guardian and the head.
type Awaited = (u64, SeatKey, Head);

impl Journal {
    /// Counts `held` for `guardian` in epoch `from` and each later one in which it has its seat.
    /// It never counts for an earlier epoch, whose closings may not name it.
    pub(super) fn credit(
        &mut self,
        rows: &mut Rows,
        from: u64,
        guardian: SeatKey,
        held: &Cut,
    ) -> Result<()> {
        let table = self.key(Table::Covers);
        let (mut next, end) = (from, table.clone().end());
        while next < self.epoch.number
            && let Some((key, folded)) =
                rows.scan::<Vec<Folded>>(&table.clone().number(next), &end, 1)?.pop()
        {
            let number =
                u64::from_be_bytes(key.after(&table).try_into().map_err(|_| unreadable())?);
            let epoch = self.epoch_at(rows, number)?;
            let (gone, branches) = (Gone::by(&epoch), &self.root.branches);
            if held.places().all(|place| gone.has(branches[place.branch].tip.log.seat)) {
                // From here on, nothing in it can be acknowledged.
                break;
            }
            let covers = folded.iter().map(|cut| self.unfold(cut));
            let mut covers = covers.collect::<Result<Vec<_>>>()?;
            if covers.len() != epoch.circle.guardians.len() {
                return Err(unreadable());
            }
            if !epoch.circle.guardian(guardian).is_some_and(|index| covers[index].join(held)) {
                return Ok(());
            }
            self.save_covers(rows, number, &covers)?;
            self.settle(rows, self.acknowledged(&epoch, &covers))?;
            next = number + 1;
        }
        if from <= self.epoch.number
            && let Some(index) = self.epoch.circle.guardian(guardian)
            && self.root.covers[index].join(held)
        {
            self.dirty = true;
            self.settle_current(rows)?;
        }
        Ok(())
    }

    /// Stores what each guardian of past epoch `number` covers. Only an epoch that ended with a
    /// removal or a guardian change needs that. Whatever another acknowledges, the next does too.
    pub(super) fn save_covers(&self, rows: &mut Rows, number: u64, covers: &[Cut]) -> Result<()> {
        let folded = Vec::from_iter(covers.iter().map(|cut| self.fold(cut)));
        rows.put(&self.key(Table::Covers).number(number), &folded)
    }

    pub(super) fn settle_current(&mut self, rows: &mut Rows) -> Result<()> {
        self.settle(rows, self.acknowledged(&self.epoch, &self.root.covers))
    }

    /// Whether a receipt from the guardian at `index` would acknowledge a small save of device `seat`.
    pub fn awaits_receipt(&self, index: usize, seat: u32) -> bool {
        self.branches().any(|(tip, Branch { tip: Head { log, .. }, .. })| {
            let next = Place { seq: self.root.settled.get(tip.branch) + 1, ..tip };
            let holders = || self.root.covers.iter().filter(|cover| cover.has(next)).count();
            (log.seat, log.lane) == (seat, Lane::Main)
                && next.seq <= tip.seq
                && !self.root.covers[index].has(next)
                && holders() + 1 >= self.epoch.quorum()
        })
    }

    /// Counts the heads of a closing that are held, and remembers the rest.
    pub(super) fn credit_closing(
        &mut self,
        rows: &mut Rows,
        epoch: u64,
        guardian: SeatKey,
        heads: &[Head],
    ) -> Result<()> {
        let mut held = Cut::default();
        for head in heads {
            if let Some(place) = self.find(rows, head)? {
                held.join(&self.closure(rows, place)?.ancestors);
                continue;
            }
            let awaited: Awaited = (epoch, guardian, *head);
            let key = self.awaited_key(&awaited);
            if rows.get::<Awaited>(&key)?.is_none() {
                rows.put(&key, &awaited)?;
                self.root.waiting += 1;
            }
        }
        self.credit(rows, epoch, guardian, &held)
    }

    /// Forgets the heads of a closing that its guardian has signed over.
    pub(super) fn stop_awaiting(
        &mut self,
        rows: &mut Rows,
        epoch: u64,
        guardian: SeatKey,
        heads: &[Head],
    ) -> Result<()> {
        for head in heads {
            let key = self.awaited_key(&(epoch, guardian, *head));
            if rows.get::<Awaited>(&key)?.is_some() {
                rows.delete(&key)?;
                self.root.waiting = self.root.waiting.saturating_sub(1);
            }
        }
        Ok(())
    }

    /// Counts the closings that waited for the facts of one branch, from position `first` to `last`.
    pub(super) fn credit_arrived(
        &mut self,
        rows: &mut Rows,
        first: u64,
        last: Place,
    ) -> Result<()> {
        let log = self.root.branches[last.branch].tip.log;
        let (mut from, to) = (self.waiting_key(log, first), self.waiting_key(log, last.seq + 1));
        while self.root.waiting > 0
            && let Some((key, (epoch, guardian, head))) = rows.scan::<Awaited>(&from, &to, 1)?.pop()
        {
            let place = Place { seq: head.seq, ..last };
            if self.head_at(rows, place)? == head {
                let held = self.closure(rows, place)?;
                rows.delete(&key)?;
                self.root.waiting -= 1;
                self.credit(rows, epoch, guardian, &held.ancestors)?;
            }
            from = key.next();
        }
        Ok(())
    }

    /// Whether a closing names a fact of `log`, at `seq` or above, that is not held.
    pub(super) fn is_awaited(&self, rows: &mut Rows, log: LogId, seq: u64) -> Result<bool> {
        let (from, to) = (self.waiting_key(log, seq), self.waiting_key(log, u64::MAX));
        Ok(self.root.waiting > 0 && !rows.scan::<()>(&from, &to, 1)?.is_empty())
    }

    /// The first head that a closing waits for, of those with a key `from` this one on.
    pub(super) fn next_awaited(
        &self,
        rows: &mut Rows,
        from: &RowKey,
    ) -> Result<Option<(RowKey, Head)>> {
        let next = rows.scan::<Awaited>(from, &self.key(Table::Waiting).end(), 1)?.pop();
        Ok(next.map(|(key, (.., head))| (key, head)))
    }

    /// A quorum of the closings behind epoch `number` whose heads are all held, if there is one.
    /// Every fact that was acknowledged before that epoch is below those heads.
    pub fn take_over(&self, rows: &mut Rows, number: u64) -> Result<Option<Vec<Statement>>> {
        self.take_over_within(rows, number, Extent::Everything)
    }

    /// The same, for the heads and the facts within `extent`.
    pub fn take_over_within(
        &self,
        rows: &mut Rows,
        number: u64,
        extent: Extent,
    ) -> Result<Option<Vec<Statement>>> {
        let Some(closed) = number.checked_sub(1) else { return Ok(Some(Vec::new())) };
        let Beginning::Commit(commit) = self.beginning(rows, number)? else {
            return Err(missing());
        };
        let won = commit.proposal.id();
        let quorum = self.epoch_at(rows, closed)?.quorum();
        let newest = self.statements(rows, Section::of(closed), Kind::Closing)?;
        let mut whole: Vec<Statement> = Vec::new();
        // A liar can replace its closing with one that names facts that exist nowhere, but not the
        // copy in the commit. By then the leavers may be gone, so that no other closing can come.
        // Those come first, since a later closing may name what a removed device wrote afterwards.
        for statement in commit.closings.into_iter().chain(newest) {
            if whole.len() < quorum
                && whole.iter().all(|counted| counted.author != statement.author)
                && let Some(closing) = statement.closing().filter(|c| c.proposal == won)
                && self.holds_within(rows, closing.heads.iter(), extent)?
            {
                whole.push(statement);
            }
        }
        Ok((whole.len() == quorum).then_some(whole))
    }

    /// The heads that are not held, of those that the commit that began epoch `number` names.
    pub fn lacking_of_commit(&self, rows: &mut Rows, number: u64) -> Result<Vec<Head>> {
        let Beginning::Commit(commit) = self.beginning(rows, number)? else {
            return Ok(Vec::new());
        };
        let heads = commit.closings.iter().filter_map(Statement::closing).flat_map(|it| &it.heads);
        self.not_held(rows, &Vec::from_iter(heads.copied()))
    }

    /// The last fact in each branch of `epoch`'s devices that a quorum of `covers` includes, unless
    /// it is settled.
    fn acknowledged(&self, epoch: &Epoch, covers: &[Cut]) -> Vec<Place> {
        let authored = self.branches().filter(|(_, held)| epoch.has_device(held.tip.log.seat));
        let places = authored.filter_map(|(Place { branch, .. }, _)| {
            let mut seqs: SmallVec<[u64; HOLDERS_MAX]> =
                covers.iter().map(|cover| cover.get(branch)).collect();
            seqs.sort_unstable_by(|a, b| b.cmp(a));
            Some(Place { branch, seq: *seqs.get(epoch.quorum().checked_sub(1)?)? })
        });
        places.filter(|place| !self.root.settled.has(*place)).collect()
    }

    fn settle(&mut self, rows: &mut Rows, acknowledged: Vec<Place>) -> Result<()> {
        for place in acknowledged {
            if !self.root.settled.has(place) {
                let closure = self.closure(rows, place)?;
                self.root.settled.join(&closure.ancestors);
                self.news.push(News::Settled);
                self.dirty = true;
                self.weigh_orphans(rows)?;
            }
        }
        Ok(())
    }

    fn awaited_key(&self, awaited @ (.., head): &Awaited) -> RowKey {
        self.waiting_key(head.log, head.seq).bytes(&encode(awaited))
    }

    fn waiting_key(&self, log: LogId, seq: u64) -> RowKey {
        self.key(Table::Waiting).bytes(&encode(&log)).number(seq)
    }
}
