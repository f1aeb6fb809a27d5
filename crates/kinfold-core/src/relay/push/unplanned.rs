//! The mark that a mailbox has stored a question, which the phones' records may not have yet.
//!
//! A service keeps those records in other cells, so they cannot commit with the question. The mark does. Its relay
//! removes it once the notes are stored. If that relay dies first, whoever finds the mark works them out again.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Note, Waking};
use crate::journal::Journal;
use crate::relay::stake::Post;
use crate::relay::{Mailboxes, lock};
use crate::rows::{RowKey, Rows, Table};
use crate::wire::Digest;
use crate::{JournalId, PeerKey, Result, Time};

/// A mark of this age has lost its relay.
const STALE_S: u64 = 60;
/// How soon a relay looks whether the swap that removes a mark has won.
const AGAIN_MS: u64 = 1_000;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Mark {
    planner: u32,
    wall_s: u64,
    /// Tells it from a later question's.
    digest: Digest,
}

/// A mark that this relay has yet to remove.
pub(super) struct Marked {
    id: JournalId,
    mark: Mark,
    phones: Vec<PeerKey>,
    pub due_ms: u64,
}

impl Waking {
    /// What hands `notes` over, once the mailbox has committed. It marks the mailbox if any is a question.
    pub(super) fn post(
        self: &Arc<Self>,
        (journal, rows): (&Journal, &mut Rows),
        now: Time,
        notes: Vec<Note>,
    ) -> Result<Post> {
        let phones = Vec::from_iter(notes.iter().filter(|it| it.is_question()).map(|it| it.phone));
        let (waking, id, mut marked) = (self.clone(), journal.id, None);
        if !phones.is_empty() {
            let (planner, wall_s) = (self.id, now.wall_s);
            let mark = Mark { planner, wall_s, digest: journal.digest() };
            rows.put(&row(), &mark)?;
            marked = Some(Marked { id, mark, phones, due_ms: now.monotonic_ms });
        }
        Ok(Box::new(move || {
            if waking.note(notes) {
                lock(&waking.marked).extend(marked);
            }
        }))
    }

    /// Removes a mark whose relay has died, and says whether there was one.
    pub(super) fn take_stale_mark(&self, rows: &mut Rows, now: Time) -> Result<bool> {
        let is_stale = rows
            .get::<Mark>(&row())?
            .is_some_and(|mark| mark.is_old(now) || mark.planner != self.id);
        if is_stale {
            rows.delete(&row())?;
        }
        Ok(is_stale)
    }

    /// The marks to look at now. Call it before taking the notes, so that those include theirs.
    pub(super) fn take_marked(&self, now_ms: u64) -> Vec<Marked> {
        lock(&self.marked).extract_if(.., |it| it.due_ms <= now_ms).collect()
    }
}

impl Mailboxes {
    /// Removes each of these marks whose questions are in the records.
    pub(super) fn unmark(&self, waking: &Waking, due: Vec<Marked>, now: Time) -> Result<()> {
        for marked in due {
            let is_held = marked.is_held_by(waking);
            let may_be_there = is_held || self.remove_mark(&marked, now)?.unwrap_or(true);
            if may_be_there && !marked.mark.is_old(now) {
                lock(&waking.marked).push(Marked { due_ms: now.monotonic_ms + AGAIN_MS, ..marked });
            }
        }
        Ok(())
    }

    /// Says whether it was there, unless the mailbox is damaged.
    fn remove_mark(&self, marked: &Marked, now: Time) -> Result<Option<bool>> {
        self.look_into(marked.id, now, |mailbox, replica| {
            let is_there = replica.rows.get(&row())? == Some(marked.mark);
            if is_there {
                replica.rows.delete(&row())?;
                mailbox.await_commit();
            }
            Ok(is_there)
        })
    }
}

impl Mark {
    fn is_old(self, now: Time) -> bool {
        self.wall_s.abs_diff(now.wall_s) >= STALE_S
    }
}

impl Marked {
    fn is_held_by(&self, waking: &Waking) -> bool {
        let (plan, shared) = (lock(&waking.plan), lock(&waking.shared));
        self.phones.iter().any(|phone| {
            plan.holds_question_for(*phone) || shared.iter().any(|it| it.holds_question_for(*phone))
        })
    }
}

fn row() -> RowKey {
    RowKey::new(0, Table::Turns).number(1)
}
