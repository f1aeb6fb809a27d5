//! Cutting all that a mailbox holds into the pages that a twin with an empty disk would be given.

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::journal::{Away, Holding, Journal};
use crate::relay::twins::gifts::Pages;
use crate::relay::twins::wire::Want;
use crate::rows::Rows;
use crate::wire::Message;
use crate::{Head, JournalId, Result};

/// Some goods of one mailbox, with its slip.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Page {
    /// Its journal.
    pub id: JournalId,
    pub(super) slip: ByteBuf,
    /// As they lie in a phone's frame.
    pub(super) messages: ByteBuf,
    pub(super) part: Part,
}

/// Which of a mailbox's pages it is.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Part {
    /// Commits and facts. The statements among them come again, so they may be too early here.
    Facts,
    Statements,
    /// The last statements. The mailbox had so many commits, and these tips.
    Last {
        chain: u64,
        heads: Vec<Head>,
    },
}

/// The pages of one mailbox that are still to come. Its journal may grow between them, but must drop nothing.
pub(crate) struct MailboxPages {
    pages: Pages,
    slip: ByteBuf,
    next: Option<Part>,
}

impl Page {
    /// Whether it ends its mailbox.
    pub fn is_last(&self) -> bool {
        matches!(self.part, Part::Last { .. })
    }

    /// The only one of a mailbox that has nothing but this slip.
    pub(in crate::relay) fn of_slip(id: JournalId, slip: Vec<u8>) -> Self {
        let part = Part::Last { chain: 0, heads: Vec::new() };
        Self { id, slip: slip.into(), messages: ByteBuf::new(), part }
    }

    /// If it is the last, the mailbox is whole only with these heads too.
    pub(in crate::relay) fn requiring(mut self, more: &[Head]) -> Self {
        if let Part::Last { heads, .. } = &mut self.part {
            heads.extend(more);
        }
        self
    }

    /// Whether it has the place of any body in place of that body.
    pub fn needs_bucket(&self) -> bool {
        !self.bodies_away().is_empty()
    }

    /// Those places.
    pub(in crate::relay) fn bodies_away(&self) -> Vec<Away> {
        let (mut rest, mut all) = (&self.messages[..], Vec::new());
        while let Some((Some(message), after)) = Message::read(rest) {
            let bodies = message.run().into_iter().flat_map(|run| &run.bodies);
            all.extend(bodies.filter_map(|it| it.away().copied()));
            rest = after;
        }
        all
    }
}

impl MailboxPages {
    /// `slip` is encoded, or empty for none.
    pub fn new((journal, rows): (&Journal, &mut Rows), slip: Vec<u8>) -> Result<Self> {
        Self::beyond((journal, rows), slip, Vec::new())
    }

    /// The same without the facts up to these `heads`.
    pub fn beyond(
        (journal, rows): (&Journal, &mut Rows),
        slip: Vec<u8>,
        heads: Vec<Head>,
    ) -> Result<Self> {
        let (pull, digest, chain, recent) = Default::default();
        let (holding, shelves) = (Holding { heads, latest_base: 0 }, Some(Vec::new()));
        let mut all = Want { id: journal.id, pull, digest, chain, holding, recent, shelves };
        let first = if journal.root.chain == 0 { Part::Statements } else { Part::Facts };
        let pages = Pages::new(&mut all, (journal, rows))?;
        Ok(Self { pages, slip: slip.into(), next: Some(first) })
    }

    /// Whether only statements are still to come.
    pub fn has_given_facts(&self) -> bool {
        self.next == Some(Part::Statements)
    }

    /// A page of facts that are not the journal's own.
    pub fn more_facts(&self, id: JournalId, messages: Vec<u8>) -> Page {
        Page { id, slip: self.slip.clone(), messages: messages.into(), part: Part::Facts }
    }

    pub fn next(&mut self, (journal, rows): (&Journal, &mut Rows)) -> Result<Option<Page>> {
        let Some(mut part) = self.next.clone() else { return Ok(None) };
        let mut messages = Vec::new();
        if part == Part::Facts {
            if self.pages.write_facts((journal, rows), &mut messages)? {
                self.next = Some(Part::Statements);
            }
        } else if self.pages.write((journal, rows), &mut messages)? {
            (part, self.next) =
                (Part::Last { chain: journal.root.chain, heads: journal.tips() }, None);
        }
        Ok(Some(Page { id: journal.id, slip: self.slip.clone(), messages: messages.into(), part }))
    }
}
