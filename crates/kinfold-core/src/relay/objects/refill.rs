//! Getting the bodies of a lost object back from a member, and nothing else.

use std::ops::Range;

use super::ObjectName;
use super::ledger::Ledger;
use crate::fact::Run;
use crate::journal::{Journal, Place, Usage};
use crate::limits::HEADS_MAX;
use crate::relay::mailbox::Caller;
use crate::rows::{RowKey, Rows, Table};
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
}

impl Refill {
    /// Whether any bodies are to be asked for.
    pub fn is_open(rows: &mut Rows) -> Result<bool> {
        Ok(!wanted(rows)?.is_empty())
    }

    /// Asks a member for the lost bodies that its question shows it to hold, unless it is metered
    /// or has its own upload to make.
    pub fn ask(
        &mut self,
        (journal, rows): (&Journal, &mut Rows),
        caller: &mut Caller,
        ask: &Ask,
    ) -> Result<()> {
        let (mut wanted, now_ms) = (wanted(rows)?, caller.now.monotonic_ms);
        if wanted.is_empty() || now_ms < self.turn_ends_ms || caller.relay.is_cramped() {
            return Ok(());
        }
        match &ask.detail {
            Some(it) if it.chunks == Chunks::All && !it.offers_backlog(journal) => {
                let held = it.held(journal, rows)?.0;
                wanted.retain(|it| held.covers(&journal.up_to([(it.last.log, it.last.seq)])));
            }
            None if ask.holds == journal.digest() => {}
            _ => wanted.clear(),
        }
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
        let (count, mut has_taken) = (wanted.len(), false);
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
        if wanted.len() < count {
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

/// The positions of the bodies that are in neither the store nor the bucket.
pub(in crate::relay) fn lacked(
    journal: &Journal,
    rows: &mut Rows,
) -> Result<Vec<(LogId, Range<u64>)>> {
    let ledger = Ledger::load(journal, rows)?;
    let lacked = journal.objects(rows)?.into_iter().filter(|(name, _)| ledger.lacks(name));
    let spans = lacked.flat_map(|(_, usage)| usage.spans);
    Ok(spans.map(|(branch, span)| (journal.root.branches[branch].tip.log, span)).collect())
}

/// Takes those of them that `run` has. Says whether there were any.
pub(in crate::relay) fn take_lacked(
    journal: &mut Journal,
    rows: &mut Rows,
    run: &Run,
) -> Result<bool> {
    let mut ledger = Ledger::load(journal, rows)?;
    let back = journal.bring_back(rows, (run.log, run.first..run.last() + 1), |seq, away| {
        let body = run.bodies.get(seq.checked_sub(run.first)? as usize)?.bytes();
        (ledger.lacks(&away.object) && away.is(body)).then_some(body)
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

fn wanted(rows: &mut Rows) -> Result<Vec<Stretch>> {
    Ok(rows.get(&row())?.unwrap_or_default())
}

fn save(rows: &mut Rows, wanted: &[Stretch]) -> Result<()> {
    if wanted.is_empty() { rows.delete(&row()) } else { rows.put(&row(), &wanted) }
}

fn row() -> RowKey {
    RowKey::new(0, Table::LostBodies)
}
