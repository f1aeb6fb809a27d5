//! Reading the frames that a node sends, for checkers and traces. Nothing here verifies them.

use crate::agreement::{Ballot, Vote};
use crate::chain::Beginning;
use crate::proposal::{Motion, ProposalId};
use crate::statement::{Body, Statement};
use crate::wire::{Addressed, Header, Message};
use crate::{Hash, Head, JournalId, LogId, Node, Result, SeatKey};

/// A statement that binds a guardian (R13).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Said {
    /// The guardian's seat.
    pub author: SeatKey,
    /// The epoch in which it was given.
    pub epoch: u64,
    /// Rises with each statement of its author.
    pub version: u64,
    /// What it says.
    pub word: Word,
}

/// What a guardian says.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Word {
    /// Its vote. A proposal is whether it is a recovery, then its hash.
    Vote(Vote<(bool, Hash)>),
    /// It durably holds these heads.
    Receipt(Vec<Head>),
    /// This proposal has won, and the guardian durably holds these heads.
    Closing(Hash, Vec<Head>),
}

/// The votes, receipts and closings of `journal` in a frame, those inside commits included.
pub fn said(frame: &[u8], journal: JournalId) -> Vec<Said> {
    let closings = |beginning| match beginning {
        Beginning::Commit(commit) => commit.closings,
        Beginning::Genesis(_) => Vec::new(),
    };
    let statements = |(_, message)| match message {
        Message::Statement(statement) => vec![statement],
        Message::Commits { beginnings, .. } => beginnings.into_iter().flat_map(closings).collect(),
        _ => Vec::new(),
    };
    messages(frame).filter(|(id, _)| *id == journal).flat_map(statements).filter_map(read).collect()
}

/// What the first fact of a run names.
pub struct Lineage {
    /// Its log and position.
    pub place: (LogId, u64),
    /// The heads of other logs.
    pub parents: Vec<Head>,
    /// If it is a base, the epoch that it is for.
    pub base: Option<u64>,
}

/// The lineage of each run of `journal` in a frame.
pub fn lineages(frame: &[u8], journal: JournalId) -> Vec<Lineage> {
    let runs = |(_, message)| match message {
        Message::Facts { runs, .. } | Message::Refilled(runs) => runs,
        _ => Vec::new(),
    };
    let runs = messages(frame).filter(|(id, _)| *id == journal).flat_map(runs);
    runs.map(|run| Lineage {
        place: (run.log, run.first),
        parents: run.parents,
        base: run.base.map(|base| base.epoch),
    })
    .collect()
}

/// Whether a frame says what its sender holds of `journal`.
pub fn has_summary(frame: &[u8], journal: JournalId) -> bool {
    messages(frame).any(|(id, message)| id == journal && matches!(message, Message::Summary(_)))
}

/// The closings of `epoch` that `node` has stored, whether or not they have left it.
pub fn stored_closings(node: &mut Node, journal: JournalId, epoch: u64) -> Result<Vec<Said>> {
    Ok(node.closings(journal, epoch)?.into_iter().filter_map(read).collect())
}

/// The name of the phone whose recovery ended the seat of `log`, if it was a recovery that did.
pub fn recoverer(node: &mut Node, journal: JournalId, log: LogId) -> Result<Option<String>> {
    Ok(match node.unseating(journal, log.seat)? {
        Some((_, Motion::Recover(request))) => Some(node.first_card(journal, &request.seat).name),
        _ => None,
    })
}

/// The first epoch without the seat of `log`, if it has ended.
pub fn seat_end(node: &mut Node, journal: JournalId, log: LogId) -> Result<Option<u64>> {
    Ok(node.unseating(journal, log.seat)?.map(|(epoch, _)| epoch))
}

/// A frame's messages on one line, without their contents.
pub fn describe(frame: &[u8]) -> String {
    let describe = |(id, message): Addressed| match message {
        Message::Open { chain, holds, .. } => {
            format!("{id:.4} open {chain} {}", hex::encode(holds))
        }
        Message::Commits { first, beginnings } => format!("commits {first}+{}", beginnings.len()),
        Message::Summary(summary) => format!("summary of {}", summary.recent.len()),
        Message::Shelves(shelves) => format!("shelves of {}", shelves.items.len()),
        Message::Statement(statement) => {
            let Statement { author, epoch, version, .. } = statement;
            format!("{:?} {author:.4} e{epoch} v{version}", statement.slot().kind)
        }
        Message::Have(heads) => format!("have {}", heads.len()),
        Message::Pull { exact, .. } => format!("pull{}", if exact { " exactly" } else { "" }),
        Message::Facts { runs, done } => {
            format!("{} runs{}", runs.len(), if done { ", the last" } else { "" })
        }
        Message::Refilled(runs) => format!("{} runs to refill", runs.len()),
        other => format!("{other:?}"),
    };
    messages(frame).map(describe).collect::<Vec<_>>().join("; ")
}

fn messages(frame: &[u8]) -> impl Iterator<Item = Addressed> {
    let mut rest = postcard::take_from_bytes::<Header>(frame).map_or(&[][..], |(_, rest)| rest);
    std::iter::from_fn(move || {
        let message;
        (message, rest) = postcard::take_from_bytes(rest).ok()?;
        Some(message)
    })
}

fn read(Statement { author, epoch, version, body, .. }: Statement) -> Option<Said> {
    let plain = |Ballot { round, proposal }: Ballot<ProposalId>| Ballot {
        round,
        proposal: (proposal.recovery, proposal.hash),
    };
    let word = match body {
        Body::Vote { vote, .. } => {
            Word::Vote(Vote { promise: vote.promise.map(plain), accept: vote.accept.map(plain) })
        }
        Body::Receipt { heads, .. } => Word::Receipt(heads),
        Body::Closing(closing) => Word::Closing(closing.proposal.hash, closing.heads),
        _ => return None,
    };
    Some(Said { author, epoch, version, word })
}
