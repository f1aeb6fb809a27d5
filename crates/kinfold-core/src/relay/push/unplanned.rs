//! The mark that a mailbox has stored news for which phones are wanted, which their records may not say yet.
//!
//! A service keeps those records in other cells, so they cannot commit with the news. The mark does. Its relay
//! removes it once the notes are stored. If that relay dies first, whoever finds the mark notes them again.
//! A question may be over by then, so it is worked out anew. What calls for a silent push is listed beside a mark of its own.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::record::{Change, Need};
use super::{Event, Note, Waking};
use crate::journal::Journal;
use crate::relay::stake::Post;
use crate::relay::{Mailboxes, lock};
use crate::rows::{RowKey, Rows, Table};
use crate::wire::Digest;
use crate::{JournalId, PeerKey, Result, Time, Turns};

/// A mark of this age has lost its relay.
const STALE_S: u64 = 60;
/// How soon a relay looks whether the swap that removes a mark has won.
const AGAIN_MS: u64 = 1_000;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Mark {
    planner: u32,
    wall_s: u64,
    /// Tells it from that of later news.
    digest: Digest,
}

/// A phone that is to be woken by a silent push.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Wish {
    phone: PeerKey,
    need: Need,
    is_spare: bool,
    turns: Option<Turns>,
}

/// What a mark stands for.
#[derive(Clone, Copy)]
enum Topic {
    Questions = 1,
    Wishes = 2,
}

/// A mark that this relay has yet to remove.
pub(super) struct Marked {
    id: JournalId,
    topic: Topic,
    mark: Mark,
    phones: Vec<PeerKey>,
    pub due_ms: u64,
}

impl Waking {
    /// What hands `notes` over, once the mailbox has committed. It marks the mailbox if any phone is wanted, and adds the
    /// wishes that a relay's death has left.
    pub(super) fn post(
        self: &Arc<Self>,
        (journal, rows): (&Journal, &mut Rows),
        now: Time,
        mut notes: Vec<Note>,
    ) -> Result<Post> {
        let mark = Mark { planner: self.id, wall_s: now.wall_s, digest: journal.digest() };
        let (waking, id, due_ms, mut marked) =
            (self.clone(), journal.id, now.monotonic_ms, Vec::new());
        let phones = Vec::from_iter(notes.iter().filter(|it| it.is_question()).map(|it| it.phone));
        if !phones.is_empty() {
            rows.put(&Topic::Questions.row(), &mark)?;
            marked.push(Marked { id, topic: Topic::Questions, mark, phones, due_ms });
        }

        let (earlier, mut wishes) = rows
            .get::<(Mark, Vec<Wish>)>(&Topic::Wishes.row())?
            .map_or((None, Vec::new()), |it| (Some(it.0), it.1));
        wishes.retain(|it| {
            !notes.iter().any(|note| (note.phone, note.need()) == (it.phone, Some(it.need)))
        });
        let new = Vec::from_iter(notes.iter().filter_map(Wish::of));
        if earlier.is_some_and(|it| self.is_stale(it, now)) {
            notes.extend(wishes.iter().map(|it| it.note(due_ms)));
        }
        for wish in new {
            wishes.retain(|it| (it.phone, it.need) != (wish.phone, wish.need));
            wishes.push(wish);
        }
        if !wishes.is_empty() {
            let phones = wishes.iter().map(|it| it.phone).collect();
            rows.put(&Topic::Wishes.row(), &(mark, wishes))?;
            marked.push(Marked { id, topic: Topic::Wishes, mark, phones, due_ms });
        } else if earlier.is_some() {
            rows.delete(&Topic::Wishes.row())?;
        }
        Ok(Box::new(move || {
            if waking.note(notes) {
                lock(&waking.marked).extend(marked);
            }
        }))
    }

    /// Removes the questions' mark if its relay has died, and says whether it did.
    pub(super) fn take_stale_mark(&self, rows: &mut Rows, now: Time) -> Result<bool> {
        let is_stale = Topic::Questions.mark(rows)?.is_some_and(|it| self.is_stale(it, now));
        if is_stale {
            rows.delete(&Topic::Questions.row())?;
        }
        Ok(is_stale)
    }

    /// Whether there are wishes whose relay has died. The next [`post`](Self::post) takes them.
    pub(super) fn has_stale_wishes(&self, rows: &mut Rows, now: Time) -> Result<bool> {
        Ok(Topic::Wishes.mark(rows)?.is_some_and(|it| self.is_stale(it, now)))
    }

    fn is_stale(&self, mark: Mark, now: Time) -> bool {
        mark.is_old(now) || mark.planner != self.id
    }

    /// The marks to look at now. Call it before taking the notes, so that those include theirs.
    pub(super) fn take_marked(&self, now_ms: u64) -> Vec<Marked> {
        lock(&self.marked).extract_if(.., |it| it.due_ms <= now_ms).collect()
    }
}

impl Mailboxes {
    /// Removes each of these marks whose notes are in the records.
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

    /// Says whether to look again that it is gone, unless the mailbox is damaged.
    fn remove_mark(&self, marked: &Marked, now: Time) -> Result<Option<bool>> {
        self.look_into(marked.id, now, |mailbox, replica| {
            if marked.topic.mark(&mut replica.rows)? != Some(marked.mark) {
                return Ok(false);
            }
            replica.rows.delete(&marked.topic.row())?;
            // Wishes that stay cost only a silent push, so no answer waits for their removal.
            let matters = matches!(marked.topic, Topic::Questions);
            matters.then(|| mailbox.await_commit());
            Ok(matters)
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
            plan.holds_want_for(*phone) || shared.iter().any(|it| it.holds_want_for(*phone))
        })
    }
}

impl Wish {
    fn of(note: &Note) -> Option<Self> {
        let Event::Change(Change::Wanted { need, is_spare, turns }) = note.event else {
            return None;
        };
        need.question().is_none().then_some(Self { phone: note.phone, need, is_spare, turns })
    }

    fn note(self, at_ms: u64) -> Note {
        let Self { phone, need, is_spare, turns } = self;
        Note { phone, at_ms, event: Event::Change(Change::Wanted { need, is_spare, turns }) }
    }
}

impl Topic {
    fn row(self) -> RowKey {
        RowKey::new(0, Table::Turns).number(self as u64)
    }

    fn mark(self, rows: &mut Rows) -> Result<Option<Mark>> {
        match self {
            Self::Questions => rows.get(&self.row()),
            Self::Wishes => Ok(rows.get::<(Mark, Vec<Wish>)>(&self.row())?.map(|it| it.0)),
        }
    }
}
