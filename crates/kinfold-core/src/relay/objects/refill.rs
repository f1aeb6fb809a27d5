//! Getting the bodies of a lost object back from a member, and nothing else.

use std::ops::Range;

use super::ledger::Ledger;
use super::{ObjectName, unheld};
use crate::fact::Run;
use crate::journal::{Away, Cut, Journal, Place, Usage};
use crate::limits::{HEADS_MAX, OBJECT_BYTES_MAX, RUN_BYTES_FULL};
use crate::relay::mailbox::Caller;
use crate::rows::{RowKey, Rows, Table};
use crate::sync::{Sender, owes_lost_bodies};
use crate::wire::{Ask, Chunks, Message, Stretch};
use crate::{LogId, Result};

/// Another member is asked once the last one has sent nothing for this long.
const TURN_MS: u64 = 10_000;
/// After this many turns in a row that have brought nothing, it waits for a member to ask by itself.
const VAIN_TURNS_MAX: u8 = 3;

/// One member at a time is asked, or five who wake together would each send it all.
#[derive(Default)]
pub(in crate::relay) struct Refill {
    turn_ends_ms: u64,
    vain_turns: u8,
    /// When a member's question may next have the twins asked. What they were told before may have been lost.
    twins_due_ms: u64,
}

impl Refill {
    /// Whether any bodies are to be asked for.
    pub fn is_open(rows: &mut Rows) -> Result<bool> {
        Ok(!wanted(rows)?.is_empty())
    }

    /// Whether metered members would give them too. Those that are level do not ask by themselves.
    pub fn is_awaited(journal: &Journal, rows: &mut Rows) -> Result<bool> {
        Ok(Self::is_open(rows)? && owes_lost_bodies(journal, rows, Sender::Metered)?)
    }

    /// Asks a member for as many as fit of the lost bodies that its question shows it to hold, unless
    /// they wait for an unmetered link or it has its own upload to make.
    pub fn ask(
        &mut self,
        (journal, rows): (&Journal, &mut Rows),
        caller: &mut Caller,
        ask: &Ask,
    ) -> Result<()> {
        // A haul looks whether they are back.
        if !journal.tails().is_empty() && !unheld::awaited(journal, rows)?.is_empty() {
            caller.relay.objects.plan(journal.id, |_| {});
        }
        let wanted = wanted(rows)?;
        if !wanted.is_empty() && caller.now.monotonic_ms >= self.twins_due_ms {
            self.twins_due_ms = caller.now.monotonic_ms + TURN_MS;
            caller.relay.ask_twins((journal, rows), None)?;
        }
        let (held, may_give) = match &ask.detail {
            _ if wanted.is_empty() => return Ok(()),
            Some(it) if it.chunks != Chunks::OnlyCommits => {
                // Only the phone knows for how long a save has been pending.
                let sender =
                    if it.chunks == Chunks::All { Sender::Unmetered } else { Sender::Overdue };
                let may_give =
                    !it.offers_backlog(journal) && owes_lost_bodies(journal, rows, sender)?;
                (it.held(journal, rows)?.0, may_give)
            }
            None if ask.holds == journal.digest() => (journal.whole_cut(), true),
            _ => return Ok(()),
        };
        let unheld = unheld::logs((journal, rows), &wanted, (caller.session.peer, &held))?;
        if !unheld.is_empty() {
            caller.relay.objects.plan(journal.id, |chore| chore.unheld.extend(unheld));
        }
        if !may_give || caller.now.monotonic_ms < self.turn_ends_ms {
            return Ok(());
        }
        let mut wanted = held_parts(journal, rows, wanted, &held)?;
        let room_bytes = caller.relay.quota().total_room_bytes(rows);
        let objects =
            room_bytes.saturating_sub(RUN_BYTES_FULL as u64).div_ceil(OBJECT_BYTES_MAX as u64);
        wanted.truncate(objects.min(HEADS_MAX as u64) as usize);
        if !wanted.is_empty() {
            self.vain_turns = self.vain_turns.saturating_add(1);
            self.extend_turn(journal, caller);
            caller.session.send(journal.id, &Message::Wanted(wanted));
        }
        Ok(())
    }

    /// Takes the lost bodies that are among a member's `goods`. Says whether there were any.
    pub fn take(
        &mut self,
        (journal, rows): (&mut Journal, &mut Rows),
        caller: &Caller,
        goods: &[Message],
    ) -> Result<bool> {
        let mut wanted = wanted(rows)?;
        if wanted.is_empty() {
            return Ok(false);
        }
        let mut has_taken = false;
        for message in goods {
            let Message::Run(run) = message else { continue };
            if caller.relay.quota().total_room_bytes(rows) < run.weight_bytes() {
                break;
            }
            let positions = run.first..run.last() + 1;
            if take_lacked(journal, rows, run)? {
                // Until the haul's review, which reads the rows.
                wanted.retain_mut(|it| {
                    if it.last.log == run.log && positions.contains(&it.first) {
                        it.first = positions.end;
                    }
                    it.first <= it.last.seq
                });
                save(rows, &wanted)?;
                self.vain_turns = 0;
                self.extend_turn(journal, caller);
                caller.relay.objects.stir(journal.id, run.weight_bytes());
                has_taken = true;
            }
        }
        if has_taken {
            caller.relay.note_short(journal.id);
        }
        Ok(has_taken)
    }

    fn extend_turn(&mut self, journal: &Journal, caller: &Caller) {
        self.turn_ends_ms = caller.now.monotonic_ms + TURN_MS;
        if self.vain_turns < VAIN_TURNS_MAX {
            caller.relay.note_turn(journal.id, self.turn_ends_ms);
        }
    }
}

/// An object may end with pending facts that nobody holds any more, so a member needs only its settled ones.
fn held_parts(
    journal: &Journal,
    rows: &mut Rows,
    wanted: Vec<Stretch>,
    held: &Cut,
) -> Result<Vec<Stretch>> {
    let mut parts = Vec::new();
    for Stretch { first, last } in wanted {
        if let Some(Place { branch, seq }) = journal.find(rows, &last)?
            && held.get(branch) >= seq.min(journal.root.settled.get(branch))
            && let seq = seq.min(held.get(branch))
            && seq >= first
        {
            parts.push(Stretch { first, last: journal.head_at(rows, Place { branch, seq })? });
        }
    }
    Ok(parts)
}

fn lacked_objects(journal: &Journal, rows: &mut Rows) -> Result<Vec<Usage>> {
    let ledger = Ledger::load(journal, rows)?;
    let lacked = journal.objects(rows)?.into_iter().filter(|(name, _)| ledger.lacks(name));
    Ok(lacked.map(|(_, usage)| usage).collect())
}

/// The positions of the bodies that are in neither the store nor the bucket.
pub(in crate::relay) fn lacked(
    journal: &Journal,
    rows: &mut Rows,
) -> Result<Vec<(LogId, Range<u64>)>> {
    let spans = lacked_objects(journal, rows)?.into_iter().flat_map(|usage| usage.spans);
    Ok(spans.map(|(branch, span)| (journal.root.branches[branch].tip.log, span)).collect())
}

/// Takes those of them that `run` has. Says whether there were any.
pub(in crate::relay) fn take_lacked(
    journal: &mut Journal,
    rows: &mut Rows,
    run: &Run,
) -> Result<bool> {
    take_found((journal, rows), (run.log, run.first..run.last() + 1), |seq, _| {
        Some(run.bodies.get(seq.checked_sub(run.first)? as usize)?.bytes())
    })
}

/// The same for those at these positions of a log that `find` has.
pub(super) fn take_found<'a>(
    (journal, rows): (&mut Journal, &mut Rows),
    span: (LogId, Range<u64>),
    find: impl Fn(u64, &Away) -> Option<&'a [u8]>,
) -> Result<bool> {
    let mut ledger = Ledger::load(journal, rows)?;
    let back = journal.bring_back(rows, span, |seq, away| {
        find(seq, away).filter(|body| ledger.lacks(&away.object) && away.is(body))
    })?;
    if back.is_empty() {
        return Ok(false);
    }
    ledger.note_back(&back);
    ledger.save(rows).map(|()| true)
}

/// Notes that the bodies in these objects, and no others, are to be asked for.
pub(super) fn want<'a>(
    journal: &Journal,
    rows: &mut Rows,
    lost: impl Iterator<Item = &'a Usage>,
) -> Result<()> {
    let mut stretches = Vec::new();
    for (&branch, span) in lost.flat_map(|usage| &usage.spans).take(HEADS_MAX) {
        let last = journal.head_at(rows, Place { branch, seq: span.end - 1 })?;
        stretches.push(Stretch { first: span.start, last });
    }
    if stretches == wanted(rows)? { Ok(()) } else { save(rows, &stretches) }
}

/// Whether the loss of this object is known, and members are being asked.
pub(super) fn is_wanted(journal: &Journal, rows: &mut Rows, name: &ObjectName) -> Result<bool> {
    Ok(Ledger::load(journal, rows)?.is_lost(name) && !wanted(rows)?.is_empty())
}

pub(super) fn wanted(rows: &mut Rows) -> Result<Vec<Stretch>> {
    Ok(rows.get(&row())?.unwrap_or_default())
}

fn save(rows: &mut Rows, wanted: &[Stretch]) -> Result<()> {
    if wanted.is_empty() { rows.delete(&row()) } else { rows.put(&row(), &wanted) }
}

fn row() -> RowKey {
    RowKey::new(0, Table::LostBodies)
}
