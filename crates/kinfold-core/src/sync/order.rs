//! Which backlog a link sends first.
//!
//! A value is of use only once it is whole, and a wake may end at any moment. So a link finishes one
//! thing before it starts the next, and starts with what somebody waits for.

mod arrivals;

pub(crate) use self::arrivals::Arrivals;
use crate::journal::{Branch, Cut, Journal, Place};
use crate::rows::Rows;
use crate::statement::Kind;
use crate::wire::{Class, Urgency};
use crate::{Lane, PeerKey, Result, Role};

/// The lowest goes first. Transfers of equal rank take turns.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Rank {
    pub urgency: Urgency,
    /// How many must still cross for the goal.
    pub chunks: u64,
}

/// The chunks for which somebody waits until a peer holds them.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Awaited {
    #[default]
    All,
    Pending,
    /// Those that the main lane descends from.
    Ancestors,
    None,
}

/// What a transfer is to finish next.
pub(super) struct Goal {
    pub rank: Rank,
    /// The chunks for that, if others must wait for them.
    pub chunks: Option<Cut>,
}

impl Awaited {
    /// A phone that may read without a seat is about to get one, and needs everything for that.
    pub fn at(journal: &Journal, phone: PeerKey) -> Self {
        match journal.epoch.seats().find(|(_, seat)| seat.phone() == phone) {
            Some((Role::Friend, _)) => Self::Ancestors,
            Some((Role::Guardian, _)) => Self::Pending,
            Some((Role::Device, _)) | None => Self::All,
        }
    }
}

impl Goal {
    /// The best for a peer that holds `theirs`, and may have the `allowed` chunks, or with `None` all.
    /// There is none if it gets no chunks.
    pub fn next(
        (journal, rows): (&Journal, &mut Rows),
        (theirs, allowed): (&Cut, Option<&Cut>),
        awaited: Awaited,
    ) -> Result<Option<Self>> {
        if count_lacking(journal, theirs, Lane::Bulk, allowed) == 0 {
            return Ok(None);
        }
        let lacking = || journal.branches().filter(|(tip, _)| !theirs.has(*tip));
        let arrivals = Arrivals::get(rows)?;
        let goals = lacking()
            .map(|it| Self::of((journal, rows, &arrivals), it, (theirs, allowed), awaited));
        let goals = goals.collect::<Result<Vec<_>>>()?.into_iter().flatten();
        let Some(mut goal) = goals.min_by_key(|goal| goal.rank) else { return Ok(None) };
        // A guardian closes an epoch, and a newcomer gets its seat, only with the settled chunks too (R10).
        if goal.rank.urgency.class > Class::Small
            && matches!(awaited, Awaited::Pending | Awaited::All)
            && (journal.root.recent.iter().any(|item| item.slot.kind == Kind::Proposal)
                || !journal.poll(rows)?.approvers.is_empty())
        {
            goal.rank.urgency = Urgency { class: Class::Awaited, since_s: 0 };
        }
        // Orphans must come after all other chunks, since a peer that is full stops at them.
        let has_orphans = lacking().any(|(tip, branch)| {
            !journal.epoch.has_device(branch.tip.log.seat) && !journal.root.settled.has(tip)
        });
        goal.chunks.take_if(|_| has_orphans);
        Ok(Some(goal))
    }

    /// Bringing the peer to the end of one branch or of its next pending value, unless it may have nothing more of that.
    fn of(
        (journal, rows, arrivals): (&Journal, &mut Rows, &Arrivals),
        (tip, branch): (Place, &Branch),
        (theirs, allowed): (&Cut, Option<&Cut>),
        awaited: Awaited,
    ) -> Result<Option<Self>> {
        let (log, settled) = (branch.tip.log, &journal.root.settled);
        let value = arrivals.after(log, theirs.get(tip.branch).max(settled.get(tip.branch)));
        let value = value.filter(|it| {
            awaited == Awaited::Pending && (branch.start + 1..=tip.seq).contains(&it.seq)
        });
        let last = value.map_or(tip, |it| Place { seq: it.seq, ..tip });
        let mut needed = match last == tip || journal.has_forgotten(last) {
            true => branch.lineage.ancestors.clone(),
            false => journal.closure(rows, last)?.ancestors,
        };
        needed.raise(last);
        allowed.inspect(|allowed| needed.meet(allowed));
        let chunks = count_lacking(journal, theirs, Lane::Bulk, Some(&needed));
        let class = match awaited {
            Awaited::None if chunks > 0 => Class::Further,
            _ if log.lane == Lane::Main => Class::Small,
            _ if chunks == 0 => return Ok(None),
            Awaited::All => Class::Awaited,
            Awaited::Pending if !settled.has(tip) => Class::Awaited,
            _ => Class::Further,
        };
        let since_s = match value {
            _ if class == Class::Small => 0,
            Some(value) => value.wall_s,
            // A guardian can vouch for the next value only after these.
            None if awaited == Awaited::Pending => u64::MAX - 1,
            None => u64::MAX,
        };
        Ok(Some(Self {
            rank: Rank { urgency: Urgency { class, since_s }, chunks },
            chunks: Some(needed),
        }))
    }
}

/// How many facts of `lane` are not among `theirs`, of all or of those `within` a cut.
pub(super) fn count_lacking(
    journal: &Journal,
    theirs: &Cut,
    lane: Lane,
    within: Option<&Cut>,
) -> u64 {
    let branches = journal.branches().filter(|(_, branch)| branch.tip.log.lane == lane);
    let lacking = branches.map(|(tip, branch)| {
        let last = within.map_or(tip.seq, |cut| cut.get(tip.branch));
        last.saturating_sub(theirs.get(tip.branch).max(branch.start))
    });
    lacking.sum()
}
