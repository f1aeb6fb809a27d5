//! What a mailbox knows of its members: what each holds, and when it last asked.

use crate::journal::{Cut, Journal, Member, Place};
use crate::rows::Rows;
use crate::wire::{Detail, Tips};
use crate::{Lane, LogId, PeerKey, Result};

/// Times are noted to within this, so that a member who only asks costs one write a day.
const DAY_S: u64 = 24 * 3600;
/// A relay that is nearly full waits this long for a silent member. One that a mailbox has not heard
/// from since it began counts as silent for longer, or a lost guardian would hold up every refill.
pub(super) const SILENT_S_CRAMPED: u64 = 7 * DAY_S;

/// A member that holds nothing until it says more, and that was last seen at `seen_s` or earlier.
pub(super) fn unheard(phone: PeerKey, wall_s: u64, seen_s: u64) -> Member {
    let seen_s = seen_s.min(wall_s.saturating_sub(SILENT_S_CRAMPED + 1));
    Member { phone, holds: Cut::default(), seen_s }
}

pub(super) fn note_asked(journal: &mut Journal, wall_s: u64) {
    if journal.root.annex.asked_s.is_none() {
        (journal.root.annex.asked_s, journal.dirty) = (Some(wall_s), true);
    }
}

/// Notes that a phone with full access has asked, and what it `holds` if that is known. One
/// outside the roster, such as a new guardian, counts as a member from then on.
pub(super) fn note_member(journal: &mut Journal, phone: PeerKey, holds: Option<Cut>, wall_s: u64) {
    list_members(journal, wall_s);
    let members = &mut journal.root.annex.members;
    let Some(member) = members.iter_mut().find(|it| it.phone == phone) else {
        journal.dirty |= holds.is_some();
        return members.extend(holds.map(|holds| Member { phone, holds, seen_s: wall_s }));
    };
    if let Some(holds) = holds.filter(|holds| *holds != member.holds) {
        (member.holds, member.seen_s, journal.dirty) = (holds, wall_s, true);
    } else if member.seen_s.abs_diff(wall_s) > DAY_S {
        (member.seen_s, journal.dirty) = (wall_s, true);
    }
}

/// Notes that a member `holds` these facts too, without its having asked again.
pub(super) fn add_to_member(journal: &mut Journal, phone: PeerKey, holds: &Cut) {
    for member in journal.root.annex.members.iter_mut().filter(|it| it.phone == phone) {
        journal.dirty |= member.holds.join(holds);
    }
}

/// The members that have no seat in the roster.
pub(super) fn unseated_members(journal: &Journal) -> Vec<PeerKey> {
    let phones = journal.root.annex.members.iter().map(|member| member.phone);
    phones.filter(|it| journal.epoch.seats().all(|(_, seat)| seat.phone() != *it)).collect()
}

pub(super) fn drop_member(journal: &mut Journal, phone: PeerKey) {
    journal.root.annex.members.retain(|member| member.phone != phone);
    journal.dirty = true;
}

/// How many of the facts here a member is known to hold.
pub(super) fn facts_held_by(journal: &Journal, phone: PeerKey) -> u64 {
    holds_of(journal, phone).map_or(0, |holds| journal.count(holds))
}

/// Adds the phones that the roster has newly seated.
pub(super) fn list_members(journal: &mut Journal, wall_s: u64) {
    let members = &mut journal.root.annex.members;
    for phone in journal.epoch.seats().map(|(_, seat)| seat.phone()) {
        if members.iter().all(|member| member.phone != phone) {
            members.push(unheard(phone, wall_s, wall_s));
            journal.dirty = true;
        }
    }
}

pub(super) fn holds_of(journal: &Journal, phone: PeerKey) -> Option<&Cut> {
    journal.root.annex.members.iter().find(|it| it.phone == phone).map(|member| &member.holds)
}

/// What may be forgotten for a member that seems to hold `holds` and has these `tips`. A tip
/// amid a branch may be a fork, which can be stored only while the facts before it are known.
fn spare_for(journal: &Journal, holds: &Cut, tips: &[(LogId, u64)]) -> Cut {
    let is_known = |log: LogId, seq: u64| {
        journal.branches().any(|(tip, it)| (it.tip.log, tip.seq) == (log, seq) && holds.has(tip))
    };
    let mut spare = Cut::default();
    for last in holds.places() {
        let branch = &journal.root.branches[last.branch];
        let forks = tips.iter().filter(|(log, seq)| {
            *log == branch.tip.log && *seq > branch.start && !is_known(*log, *seq)
        });
        spare.raise(Place { seq: forks.fold(last.seq, |seq, fork| seq.min(fork.1)), ..last });
    }
    spare
}

/// Whether the asker has facts of a log whose base may have yet to come. Two bases for one
/// removal can retire different facts, and a member names no log that either has retired.
pub(super) fn may_hold_another_base(detail: &Detail, journal: &Journal) -> bool {
    let Tips::Marked { marks, latest_base } = &detail.tips else { return false };
    let follows_base = |log| {
        let mut own = journal.branches().filter(|(_, it)| it.tip.log == log);
        own.any(|(_, it)| it.lineage.based >= *latest_base)
    };
    let new =
        marks.iter().filter(|it| it.log.lane == Lane::Main && it.seq > journal.highest(it.log));
    (1..=*latest_base).contains(&journal.latest_base())
        && new.map(|it| it.log).any(|it| !journal.has_base_for(it.seat) && !follows_base(it))
}

/// What a mailbox may forget for the asker, which seems to hold `held`.
pub(super) fn spare(
    detail: &Detail,
    journal: &Journal,
    rows: &mut Rows,
    held: &Cut,
) -> Result<Cut> {
    let tips = detail.positions();
    let mut spare = spare_for(journal, held, &tips);
    if may_hold_another_base(detail, journal) {
        for (tip, branch) in journal.named_branches() {
            let log = branch.tip.log;
            let seems_orphaned = journal.has_base_for(log.seat) && !journal.root.settled.has(tip);
            if seems_orphaned && tips.iter().all(|it| it.0 != log) {
                spare.raise(tip);
            }
        }
    }
    let latest_base = match &detail.tips {
        Tips::Marked { latest_base, .. } => *latest_base,
        Tips::Exact(holding) => holding.latest_base,
    };
    journal.add_retired(rows, &mut spare, latest_base).map(|()| spare)
}
