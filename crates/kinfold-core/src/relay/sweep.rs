//! What a relay forgets, and when (R16).
//!
//! | The disk is | It forgets |
//! | --- | --- |
//! | Any | A mailbox that no member has asked for in 90 days, or in 21 if the list gives it to other relays, or in 2 if its deletion waits too |
//! | Half full | Also the facts that every member holds, but for those that are silent for 30 days |
//! | Seven eighths full | The same with 7 days, and a mailbox that no member has asked for in those. It waits for no member to fetch what its metered link holds back, or it has no room for. |
//!
//! A cell has only the first row, and its three relays must agree (`slip/lapse.rs`).

use super::copies::Laggard;
use super::idle::{Idle, LAG_IN_CELL_S};
use super::mailbox::Replica;
use super::members::SILENT_S_CRAMPED;
use super::stake::Outcome;
use super::{Mailbox, Mailboxes, lock};
use super::{forgetting, members};
use crate::journal::{Cut, Journal};
use crate::limits::GRACE_S;
use crate::rows::{Dirty, Rows, missing};
use crate::sync::{Access, Reader, Sender, chunks_to_send, note_needed, unwanted};
use crate::wire::Ask;
use crate::{Hash, JournalId, PeerKey, Result, Time};

const DAY_S: u64 = 24 * 3600;
const UNASKED_S_MAX: u64 = 90 * DAY_S;
/// Nobody tells a former mailbox of a deletion, so it goes in less time than a deletion takes.
const UNASKED_S_MOVED: u64 = 21 * DAY_S;
/// The same if that wait has begun. It is noted only to within a day when a member last asked.
const UNASKED_S_DELETING: u64 = 2 * DAY_S;
/// How many mailboxes one tending looks at, and how many when the disk is nearly full.
const MAILBOXES: usize = 8;
const CRAMPED_MAILBOXES: usize = 1024;
/// After a whole round that left the disk nearly full, the next begins this much later.
const REST_MS: u64 = 60_000;

#[derive(Default)]
pub(super) struct Sweep {
    /// The last mailbox that it looked at.
    last: Option<JournalId>,
    has_begun: bool,
    /// Whether the disk has been nearly full since this round began.
    is_whole_round: bool,
    rests_until_ms: u64,
    /// A phone has been told to come back when there is room.
    pub is_wanted: bool,
}

impl Mailboxes {
    /// Notes what a member holds, and lets go of what all do. If this one lacks what was let go,
    /// the mailbox starts again, and this returns true.
    pub(super) fn serve_member(
        &self,
        journal: &mut Journal,
        rows: &mut Rows,
        member: PeerKey,
        ask: &Ask,
        now: Time,
    ) -> Result<bool> {
        self.note((journal.id, rows), now, |rows| {
            let was_dirty = journal.dirty;
            members::note_asked(journal, now.wall_s);
            members::note_member(journal, member, None, now.wall_s);
            if std::mem::replace(&mut journal.dirty, was_dirty) != was_dirty {
                rows.dirty = Dirty::Yes;
            }
            if self.is_alone() { Idle::note_use(rows, now) } else { Ok(()) }
        })?;
        if !self.lets_go() && !journal.has_forgotten_any() {
            return Ok(false);
        }
        let tips = match &ask.detail {
            Some(detail) => detail.positions(),
            None => journal.tips().iter().map(|tip| (tip.log, tip.seq)).collect(),
        };
        let holds = match &ask.detail {
            _ if ask.holds == journal.digest() => journal.whole_cut(),
            None => return Ok(false),
            Some(detail) => {
                let held = detail.held(journal, rows)?.0;
                let mut spare = members::spare(detail, journal, rows, &held)?;
                let mut unneeded = spare.clone();
                let chunks =
                    chunks_to_send(journal, rows, &held, detail.chunks, Sender::Unmetered)?;
                if let Some(chunks) = &chunks {
                    unneeded.join(&unwanted(journal, &spare, chunks));
                }
                if detail.has_no_room {
                    unneeded = journal.whole_cut();
                }
                if journal.has_forgotten_beyond(&unneeded) {
                    chunks.map_or(Ok(()), |chunks| note_needed(journal, rows, &chunks))?;
                    forgetting::start_again(journal, rows, now.wall_s)?;
                    members::note_member(journal, member, Some(Cut::default()), now.wall_s);
                    Laggard::note_start(rows, member, tips, now.wall_s)?;
                    // Each head of a closing now waits in a row. The tail gives way to those, and
                    // if that is too little, the mailbox goes as a damaged one does.
                    let fits = || self.depot.held_bytes() <= self.limits.reserved_bytes_max();
                    if !fits() {
                        forgetting::drop_tail(journal, rows)?;
                    }
                    return fits().then_some(true).ok_or_else(missing);
                }
                if self.is_cramped() {
                    // Only what a quorum holds without it, since it is noted as holding that too.
                    unneeded.meet(&forgetting::held_by_a_quorum(journal, rows)?);
                    spare.join(&unneeded);
                }
                spare
            }
        };
        let counts = Laggard::hear((journal, rows), member, tips, now.wall_s)?;
        members::note_member(journal, member, counts.then_some(holds), now.wall_s);
        self.trim(journal, rows, now).map(|()| false)
    }

    /// Whether the disk is full, and the sweep may still find something to forget. It will look.
    pub(super) fn may_find_room(&self, now: Time) -> bool {
        let mut sweep = lock(&self.sweep);
        let may =
            self.twins.is_none() && self.is_cramped() && sweep.rests_until_ms <= now.monotonic_ms;
        sweep.is_wanted |= may;
        may
    }

    pub(super) fn sweep(&self, now: Time) -> Result<()> {
        let mut sweep = lock(&self.sweep);
        // Or a relay that is often restarted would never get to the last ones.
        if !std::mem::replace(&mut sweep.has_begun, true) {
            let start = Hash::of("kinfold 1 sweep", &(now.wall_s, now.monotonic_ms));
            sweep.last = Some(JournalId(start.0));
        }
        drop(sweep);
        for looked in 1..=CRAMPED_MAILBOXES {
            let Sweep { last, rests_until_ms, .. } = *lock(&self.sweep);
            let is_cramped =
                self.twins.is_none() && self.is_cramped() && rests_until_ms <= now.monotonic_ms;
            let next = self.next_journal(last)?;
            if let Some(id) = next {
                self.sweep_one(id, now)?;
            }
            let mut sweep = lock(&self.sweep);
            if next.is_none() && std::mem::replace(&mut sweep.is_whole_round, true) && is_cramped {
                sweep.rests_until_ms = now.monotonic_ms + REST_MS;
            }
            sweep.last = next;
            if !is_cramped {
                (sweep.is_whole_round, sweep.is_wanted) = (false, false);
                if next.is_none() || looked >= MAILBOXES {
                    break;
                }
            }
        }
        self.shrink(now)
    }

    /// Runs `work` on a mailbox that no link need have open. There is no result if the mailbox is
    /// damaged, and so is forgotten.
    pub(super) fn look_into<T>(
        &self,
        id: JournalId,
        now: Time,
        work: impl FnOnce(&mut Mailbox, &mut Replica) -> Result<T>,
    ) -> Result<Option<T>> {
        self.locked(id, |it| it.look(self, now, work))
    }

    /// The same, but it gives a result only once all that `work` did is durable. No call waits for a twin, so that
    /// means on this disk.
    pub(super) fn transact<T>(
        &self,
        id: JournalId,
        now: Time,
        work: impl FnOnce(&mut Mailbox, &mut Replica) -> Result<T>,
    ) -> Result<Option<T>> {
        let (result, stake) = self.locked(id, |mailbox| {
            let result = mailbox.look(self, now, |mailbox, replica| {
                if self.is_alone() {
                    mailbox.await_commit();
                }
                work(mailbox, replica)
            })?;
            // In a cell the commit passes over a mailbox that is locked.
            mailbox.save_or_forget(self, now).map(|()| (result, self.join(id)))
        })?;
        self.sync(now)?;
        Ok(result.filter(|_| stake.outcome() == Some(Outcome::Kept)))
    }

    /// Forgets a mailbox if it `may_go`, and says whether it did.
    pub(super) fn forget_if(
        &self,
        id: JournalId,
        now: Time,
        may_go: impl FnOnce(&mut Mailbox, &mut Replica) -> Result<bool>,
    ) -> Result<bool> {
        self.locked(id, |mailbox| match mailbox.look(self, now, may_go)? {
            Some(true) => mailbox.forget(self, now).map(|()| true),
            _ => Ok(false),
        })
    }

    fn sweep_one(&self, id: JournalId, now: Time) -> Result<()> {
        let (mut has_moved, is_cramped) = (false, self.is_cramped());
        let is_forgotten = self.forget_if(id, now, |mailbox, replica| {
            mailbox.review_ban(replica, self, now)?;
            let Replica { journal, rows, .. } = replica;
            has_moved = self.has_moved(id);
            // A crash may have undone the ban's own work.
            if self.twins.is_none() && self.passes.is_banned(id) {
                return Ok(true);
            }
            self.trim(journal, rows, now)?;
            // Once the refill is over, what is still in the tail follows from nothing that a quorum holds.
            if is_cramped
                && !self.is_salvaging(id)
                && forgetting::still_forgotten(journal, rows)?.is_empty()
            {
                forgetting::take_back_tail(journal, rows)?.then(|| mailbox.have_all_compare());
                forgetting::drop_tail_for_room(journal, rows)?;
            }
            if self.lets_go() {
                mailbox.ask_listeners(journal);
            }
            mailbox.call_refused(self);
            self.mend_seats(journal, rows)?;
            mailbox.note_unplanned((journal, rows), self, now)?;
            self.time_swept(journal, rows, now)?;
            self.objects.sweep(journal, rows, now)?;
            // Guardians that have yet to wake may find a cancel nowhere else.
            let unasked_s_max = match has_moved && !journal.is_opposed(rows)? {
                true if journal.deletion().is_some() => UNASKED_S_DELETING,
                _ if is_cramped && self.is_alone() => SILENT_S_CRAMPED,
                true => UNASKED_S_MOVED,
                false => UNASKED_S_MAX,
            };
            // A cell keeps the slip and the commits of a deletion, so that no old disk or backup undoes either.
            let may_go = self.is_alone() || (journal.root.chain > 0 && !journal.epoch.has_ended());
            let unasked_s_max = unasked_s_max + if self.is_alone() { 0 } else { LAG_IN_CELL_S };
            let is_idle =
                may_go && !mailbox.has_listeners() && Idle::seconds(rows, now)? > unasked_s_max;
            if is_idle {
                mailbox.mark_idle((journal, rows), (self, now))?;
            }
            Ok(is_idle && self.is_alone())
        })?;
        if is_forgotten && has_moved { Ok(self.depot.purge()?) } else { Ok(()) }
    }

    pub(super) fn trim(&self, journal: &mut Journal, rows: &mut Rows, now: Time) -> Result<()> {
        for phone in members::unseated_members(journal) {
            if Reader::new(journal, rows, phone)?.access < Access::Full {
                members::drop_member(journal, phone);
            }
        }
        let silent_s = if self.is_cramped() { SILENT_S_CRAMPED } else { GRACE_S };
        if self.lets_go() {
            forgetting::forget_held(journal, rows, now.wall_s, silent_s)
        } else {
            Ok(())
        }
    }

    /// Whether it forgets the facts that every member holds. A relay of a cell could then not refill a twin.
    fn lets_go(&self) -> bool {
        self.twins.is_none() && (self.is_half_full() || self.objects.drops_what_is_held())
    }

    pub(super) fn is_half_full(&self) -> bool {
        self.is_over(4)
    }

    /// Whether the disk is nearly full.
    pub(super) fn is_cramped(&self) -> bool {
        self.is_over(7)
    }

    fn is_over(&self, eighths: u64) -> bool {
        self.used_bytes() > self.limits.total_bytes_max / 8 * eighths
    }
}
