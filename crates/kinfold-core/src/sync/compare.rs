//! Saying what a replica holds, and working out from that what it lacks.

use super::shelves::{older_sums, page};
use super::transfer::Answer;
use super::{Access, Awaited, Sender, Session, Transfer, chunks_to_send};
use crate::journal::{Cut, Holding, Journal, Place};
use crate::limits::SMALL_FACTS_MAX;
use crate::rows::Rows;
use crate::statement::{Item, Section};
use crate::wire::{Ask, Chunks, Detail, Mark, Message, Tag, Tips};
use crate::{Counters, Head, Lane, Result};

/// What this replica holds, for a question, and the statements that its tags stand for.
pub(crate) fn describe(
    journal: &Journal,
    rows: &mut Rows,
    salt: [u8; 4],
    (is_exact, chunks): (bool, Chunks),
    shelves: Option<Section>,
) -> Result<(Detail, Vec<Item>)> {
    let tips = if is_exact {
        Tips::Exact(journal.exact_holding(rows)?)
    } else {
        let Holding { heads, latest_base } = journal.holding_to_ask();
        let mark = |head: Head| Mark { log: head.log, seq: head.seq, tag: tag_fact(salt, &head) };
        Tips::Marked { marks: heads.into_iter().map(mark).collect(), latest_base }
    };
    let items = items(journal, rows, shelves)?;
    let tags = items.iter().map(|item| tag_item(salt, item)).collect();
    Ok((
        Detail { chain: journal.root.chain, salt, tips, chunks, has_no_room: false, shelves, tags },
        items,
    ))
}

/// Answers `ask`, or begins to. `wanted` are the chunks that this node's own link allows, and
/// `takes_backlog` says whether the asker may go on to give one. If the journal `is_overfilled`, the asker may
/// have room only for what guardians have named. It may have said which heads those are: the `named` ones.
pub(crate) fn answer(
    (journal, rows): (&Journal, &mut Rows),
    (ask, named, access): (&Ask, &[Head], Access),
    (wanted, takes_backlog, is_overfilled): (Chunks, bool, bool),
    session: &mut Session,
    counters: &mut Counters,
) -> Result<()> {
    let (id, holds) = (journal.id, journal.digest());
    // The same digest shows the same identity.
    if access > Access::None && ask.holds != holds && (ask.is_live || ask.detail.is_some()) {
        journal.name_identity(session.writer(id));
    }
    if journal.root.halted && access < Access::Full {
        if session.is_crowded() {
            session.send_busy(id, counters);
            return Ok(());
        }
        // This chain knows nothing of the devices that only the other one has seated (R9).
        for closing in journal.proof_of_halt(rows)? {
            session.send(id, &Message::Statement(closing));
        }
    }
    let detail = match &ask.detail {
        _ if access == Access::None => {
            session.send(id, &Message::Denied { chain: journal.root.chain });
            return Ok(());
        }
        Some(detail) if ask.holds != holds => detail,
        _ => {
            session.send(id, &Message::Holds(holds));
            return Ok(());
        }
    };
    if session.is_crowded() || (!takes_backlog && detail.offers_backlog(journal)) {
        session.send_busy(id, counters);
        return Ok(());
    }
    let is_member = access == Access::Full && detail.chunks != Chunks::OnlyCommits;
    let mut ours = items(journal, rows, detail.shelves.filter(|_| is_member))?;
    ours.retain(|item| is_member || item.slot.kind.is_public());
    let mut our_tags = Vec::from_iter(ours.iter().map(|item| tag_item(detail.salt, item)));
    let mut their_tags = detail.tags.clone();
    their_tags.sort_unstable();
    let new = ours.iter().zip(&our_tags).filter(|(_, tag)| their_tags.binary_search(tag).is_err());
    let slots: Vec<_> = new.map(|(item, _)| item.slot).collect();
    our_tags.sort_unstable();
    let unknown = (0..).zip(&detail.tags).filter(|(_, tag)| our_tags.binary_search(tag).is_err());
    let lacks: Vec<_> = unknown.map(|(index, _)| index).filter(|_| is_member).collect();
    let mut is_equal = is_member && slots.is_empty() && lacks.is_empty();

    let (mut facts, mut chunks, mut tells) = (None, None, false);
    if is_member {
        let (theirs, is_known) = detail.held(journal, rows)?;
        let sender = if wanted == Chunks::All { Sender::Unmetered } else { Sender::Metered };
        chunks = chunks_to_send(journal, rows, &theirs, detail.chunks, sender)?;
        is_equal &= detail.shelves.is_some() || (is_known && theirs == journal.whole_cut());
        (facts, tells) = (Some(theirs), !is_known);
    }
    let pages = match is_equal && detail.chain == journal.root.chain {
        true => older_sums(journal, rows, detail.shelves)?,
        false => Vec::new(),
    };
    let plan = |theirs| journal.plan_named(rows, session.peer, (named, theirs)).map(Box::new);
    let named = facts.as_ref().filter(|_| !named.is_empty()).map(plan).transpose()?;
    let mut transfer = Transfer::new(detail.chain, slots, facts, chunks);
    transfer.named = named;
    transfer.supply.sends_named_first = is_overfilled;
    let transfer = transfer.with_key_shares(journal, session.peer, detail.shelves);
    let transfer = transfer.awaiting(Awaited::at(journal, session.peer)).answering(Answer {
        lacks,
        pages,
        chunks: wanted,
        tells_pending: is_member && detail.chunks == Chunks::None,
        salt: detail.salt,
        tells,
        has_told: false,
    });
    session.start_transfer(id, transfer, |it, out| it.write_page(journal, rows, out)).map(drop)
}

impl Detail {
    /// The facts of `journal` that the asker holds, and whether it is known to hold no others.
    pub fn held(&self, journal: &Journal, rows: &mut Rows) -> Result<(Cut, bool)> {
        let (marks, latest_base) = match &self.tips {
            Tips::Exact(holding) => return Ok((journal.held_by(rows, holding, true)?, false)),
            Tips::Marked { marks, latest_base } => (marks, *latest_base),
        };
        let (mut heads, mut is_known) = (Vec::with_capacity(marks.len()), true);
        for Mark { log, seq, tag } in marks {
            let mut found = None;
            for (tip, branch) in journal.branches().filter(|(_, it)| it.tip.log == *log) {
                let place = Place { seq: *seq, ..tip };
                if (branch.start + 1..=tip.seq).contains(seq) && !journal.has_forgotten(place) {
                    let head = journal.head_at(rows, place)?;
                    found = found.or((tag_fact(self.salt, &head) == *tag).then_some(head));
                }
            }
            is_known &= found.is_some();
            heads.push(found.unwrap_or(Head { log: *log, seq: *seq, fact: Default::default() }));
        }
        let mut held = journal.held_by(rows, &Holding { heads, latest_base }, false)?;
        journal.add_retired(rows, &mut held, latest_base)?;
        Ok((held, is_known))
    }

    /// The log and position of each of the asker's tips.
    pub fn positions(&self) -> Vec<(crate::LogId, u64)> {
        match &self.tips {
            Tips::Marked { marks, .. } => marks.iter().map(|it| (it.log, it.seq)).collect(),
            Tips::Exact(holding) => holding.heads.iter().map(|it| (it.log, it.seq)).collect(),
        }
    }

    /// Whether the asker has more new facts than a small transfer takes.
    pub fn offers_backlog(&self, journal: &Journal) -> bool {
        self.positions().into_iter().any(|(log, seq)| {
            let small = if log.lane == Lane::Main { SMALL_FACTS_MAX } else { 0 };
            seq.saturating_sub(journal.highest(log)) > small
        })
    }
}

/// The recent statements, or those of the page of shelves before `shelves`.
fn items(journal: &Journal, rows: &mut Rows, shelves: Option<Section>) -> Result<Vec<Item>> {
    shelves.map_or_else(|| Ok(journal.root.recent.clone()), |before| page(journal, rows, before))
}

/// Multiply-shift hashing: two ids share a tag for about one salt in two billion.
fn tag_item(salt: [u8; 4], item: &Item) -> Tag {
    let salt = u64::from(u32::from_le_bytes(salt));
    let factor = salt.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15) | 1;
    ((item.id.wrapping_mul(factor) >> 32) as u32).to_le_bytes()
}

fn tag_fact(salt: [u8; 4], head: &Head) -> Tag {
    let [a, b, c, d, ..] = *blake3::keyed_hash(&head.fact.0, &salt).as_bytes();
    [a, b, c, d]
}
