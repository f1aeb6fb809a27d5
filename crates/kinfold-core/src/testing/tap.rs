//! Reading the frames that a node sends, for checkers and traces. Nothing here verifies them.

mod narrator;

pub use self::narrator::Narrator;
mod deals;
mod words;

pub use self::deals::{
    DealWord, Seating, deal_words, first_deal_since, has_reseated_amid_wait, seatings,
    stayers_of_next_deal, stayers_since,
};
pub use self::words::{DailyWord, change_words, wanted_dates_s, words};
use crate::agreement::{Ballot, Vote};
use crate::chain::Beginning;
use crate::ids::decode;
use crate::journal::{Journal, Segment};
use crate::proposal::{Motion, ProposalId};
use crate::rows::{RowKey, Rows, Table};
use crate::statement::{Body, Statement};
use crate::statement::{Kind, Section};
use crate::wire::{Done, Header, Message, short_name};
use crate::{FactId, Hash, Head, JournalId, LogId, Node, Result, SeatKey, Store};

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
    let statements = |message| match message {
        Message::Statement(statement) => vec![statement],
        Message::Commit(_, beginning) => match *beginning {
            Beginning::Commit(commit) => commit.closings,
            Beginning::Genesis(_) => Vec::new(),
        },
        _ => Vec::new(),
    };
    messages(frame, journal).flat_map(statements).filter_map(read).collect()
}

/// What the first fact of a run names.
pub struct Lineage {
    /// Its log and position.
    pub place: (LogId, u64),
    /// The fact before it, or all zeros, and then the run's own.
    pub chain: Vec<FactId>,
    /// The heads of other logs.
    pub parents: Vec<Head>,
    /// If it is a base, the epoch that it is for.
    pub base: Option<u64>,
}

/// The lineage of each run of `journal` in a frame.
pub fn lineages(frame: &[u8], journal: JournalId) -> Vec<Lineage> {
    let run = |message| if let Message::Run(run) = message { Some(run) } else { None };
    let runs = messages(frame, journal).filter_map(run);
    runs.map(|run| Lineage {
        place: (run.log, run.first),
        chain: [run.previous].into_iter().chain(run.ids(journal)).collect(),
        parents: run.parents,
        base: run.base.map(|base| base.epoch),
    })
    .collect()
}

/// Whether a frame says what its sender holds of `journal`.
pub fn has_summary(frame: &[u8], journal: JournalId) -> bool {
    messages(frame, journal).any(|message| {
        matches!(message, Message::Has(_) | Message::Done(Done { shelved: Some(_), .. }))
    })
}

/// Whether a frame says that its sender had no room for something of `journal`.
pub fn says_full(frame: &[u8], journal: JournalId) -> bool {
    messages(frame, journal).any(|message| matches!(message, Message::Full { .. }))
}

/// Whether a frame says that its sender holds nothing of `journal`.
pub fn has_nothing(frame: &[u8], journal: JournalId) -> bool {
    messages(frame, journal).any(|message| match message {
        Message::Denied { chain } => chain == 0,
        Message::Changed(digest) => digest == Journal::empty(journal).digest(),
        _ => false,
    })
}

/// The closings of `epoch` that `node` has stored, whether or not they have left it.
pub fn stored_closings(node: &mut Node, journal: JournalId, epoch: u64) -> Result<Vec<Said>> {
    Ok(node.closings(journal, epoch)?.into_iter().filter_map(read).collect())
}

/// The facts of `journal` in a phone's store or a relay's bin, and how many closings of `epoch`.
pub fn stored(
    store: Box<dyn Store>,
    journal: JournalId,
    epoch: u64,
) -> Result<(Vec<FactId>, usize)> {
    let rows = &mut Rows::new(store);
    let journal = Journal::load(rows, journal)?;
    Ok((
        journal.fact_ids(rows)?,
        journal.statements(rows, Section::of(epoch), Kind::Closing)?.len(),
    ))
}

/// A run in a phone's store.
pub struct StoredRun {
    /// Its log.
    pub log: LogId,
    /// Its facts.
    pub facts: Vec<FactId>,
    /// Whether the first is a base.
    pub is_base: bool,
    /// The facts that the first names: the one before it, and its parents.
    pub follows: Vec<FactId>,
}

/// The run in a row of a phone's store, if it holds one.
pub fn run_in_row(key: &[u8], row: &[u8]) -> Option<StoredRun> {
    let table = RowKey::journal(0).row_bytes(&()) as usize;
    let is_run = key.get(table) == Some(&(Table::Segment as u8));
    let Segment { index, run } = is_run.then(|| decode(row))??;
    let previous = (run.first > 1).then_some(run.previous);
    let follows = previous.into_iter().chain(run.parents.iter().map(|it| it.fact)).collect();
    Some(StoredRun { log: run.log, facts: index.ids, is_base: run.base.is_some(), follows })
}

/// The key under which a device keeps the second copy of the run in a row, while that is pending.
pub fn second_copy_key(journal: JournalId, key: &[u8], row: &[u8]) -> Option<Vec<u8>> {
    let run = run_in_row(key, row)?;
    let last = u64::from_be_bytes(*key.last_chunk()?);
    Some(RowKey::of_second_copy(journal, run.log, last).into())
}

/// The votes, receipts and closings of `journal` in a phone's store, whether or not they have left it.
pub fn stored_words(store: Box<dyn Store>, journal: JournalId) -> Result<Vec<Said>> {
    let (rows, mut words) = (&mut Rows::new(store), Vec::new());
    let journal = Journal::load(rows, journal)?;
    for section in (0..=Section::of(journal.root.chain).0).map(Section) {
        for item in journal.items(rows, section)? {
            words.extend(read(rows.need(&journal.slot_key(item.slot))?));
        }
    }
    Ok(words)
}

/// Whether any key in the vault of `phone` opens a share of the deal that `replica` has now.
pub fn opens_a_share(phone: &Node, replica: &mut Node, journal: JournalId) -> Result<bool> {
    phone.opens_a_share(replica, journal)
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

/// Whether the node holds a base that follows the end of the seat of `log`.
pub fn has_base_for(node: &mut Node, journal: JournalId, log: LogId) -> Result<bool> {
    node.has_base_for(journal, log.seat)
}

/// What the facts of `journal` weigh, with all orphans.
pub fn fact_bytes(node: &mut Node, journal: JournalId) -> Result<u64> {
    node.fact_bytes(journal)
}

/// Breaks the signatures of the shelved key shares that come with a frame's commits. The receiver is
/// then left as by a peer of 0.8.0, which sent those only later.
pub fn spoil_shelved_key_shares(frame: &mut [u8]) {
    let messages = Header::split(frame).map(|(_, messages)| messages).unwrap_or_default();
    let number = |it: &Message| if let Message::Commit(number, _) = it { *number } else { 0 };
    let last = messages.iter().map(number).max().unwrap_or(0);
    for message in &messages {
        if let Message::Statement(shares @ Statement { body: Body::KeyShares { .. }, .. }) = message
            && shares.epoch + 1 < last
            && let signature = crate::ids::encode(&shares.signature)
            && let Some(at) = frame.windows(signature.len()).position(|it| it == signature)
        {
            frame[at + 1] ^= 1;
        }
    }
}

/// Makes each [`Message::Identity`] a hint of an unknown kind, which its receiver skips.
pub fn hide_identities(frame: &mut [u8]) {
    const UNKNOWN_KIND: u8 = 127;
    let messages = Header::split(frame).map(|(_, messages)| messages).unwrap_or_default();
    for message in messages.iter().filter(|it| matches!(it, Message::Identity(_))) {
        let mut bytes = Vec::new();
        message.write(&mut bytes);
        if let Some(at) = frame.windows(bytes.len()).position(|it| it == bytes) {
            frame[at + 1] = UNKNOWN_KIND;
        }
    }
}

/// A frame's messages on one line, without their contents.
pub fn describe(frame: &[u8]) -> String {
    let describe = |message| match message {
        Message::For(id) => format!("{id:.4}:"),
        Message::ForKnown(name) => format!("{:.4}:", hex::encode(name)),
        Message::Run(run) => format!("run {:?} {}..={}", run.log, run.first, run.last()),
        Message::Statement(statement) => {
            let Statement { author, epoch, version, .. } = statement;
            format!("{:?} {author:.4} e{epoch} v{version}", statement.slot().kind)
        }
        Message::Bypass(it) => {
            format!("bypass {:?} {}..={}", it.run.log, it.run.first, it.run.last())
        }
        Message::Commit(number, _) => format!("commit {number}"),
        Message::Ask(ask) => match ask.detail {
            None => format!("check {}", hex::encode(ask.holds)),
            Some(it) => format!(
                "ask {} {} {:?} {:?}",
                hex::encode(ask.holds),
                it.chain,
                it.chunks,
                it.shelves
            ),
        },
        Message::Holds(digest) => format!("holds {}", hex::encode(digest)),
        Message::Changed(digest) => format!("changed {}", hex::encode(digest)),
        Message::Has(has) => format!("has {:?}", Vec::from_iter(has.heads.iter().map(|it| it.seq))),
        Message::Done(it) => {
            format!("done {} {}, lacks {}", hex::encode(it.holds), it.chain, it.lacks.len())
        }
        other => format!("{other:?}"),
    };
    let messages = Header::split(frame).map(|(_, messages)| messages).unwrap_or_default();
    messages.into_iter().map(describe).collect::<Vec<_>>().join("; ")
}

fn messages(frame: &[u8], journal: JournalId) -> impl Iterator<Item = Message> {
    let messages = Header::split(frame).map(|(_, messages)| messages).unwrap_or_default();
    let mut is_about_it = false;
    messages.into_iter().filter(move |message| {
        match message {
            Message::For(id) => is_about_it = *id == journal,
            Message::ForKnown(name) => is_about_it = *name == short_name(journal),
            _ => {}
        }
        is_about_it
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
        Body::Closing(closing) | Body::ClosingWithHandover(closing) => {
            Word::Closing(closing.proposal.hash, closing.heads)
        }
        _ => return None,
    };
    Some(Said { author, epoch, version, word })
}
