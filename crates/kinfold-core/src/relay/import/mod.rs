//! Reading the mailboxes of an old relay, to give them to a service of cells. docs/protocol/layouts.md has the rules.
//!
//! An import makes no mailbox current, since nothing in an old relay's files shows that they have all its saves.

mod tails;

use self::tails::Tails;
use super::Mailboxes;
use super::absence::Placing;
use super::backups::{MailboxPages, Page};
pub use super::objects::copy_objects;
use super::refill::Gaps;
use super::slip::{Author, Listed, Slip};
use super::{lock, passes};
use crate::crypto::SigningSecret;
use crate::ids::encode;
use crate::journal::Journal;
use crate::layout::{Layout, Site};
use crate::rows::Rows;
use crate::upgrade::hidden_rows;
use crate::{Bin, Head, JournalId, Pass, PeerKey, Result, Time};

/// The mailboxes of a separate relay, or some of those of a service on PostgreSQL.
pub struct OldStore<'a> {
    /// They are only read.
    pub mailboxes: &'a Mailboxes,
    /// The key by which phones knew it.
    pub key: PeerKey,
    /// That of the service. It names all old relays, among which phones have picked each journal's mailboxes.
    pub layout: &'a Layout,
    /// Whether the operator says that it has stopped for good.
    pub is_final: bool,
}

/// One of those, as the pages to give. Changes to its rows are never committed.
pub struct OldMailbox {
    journal: Journal,
    rows: Rows,
    slip: Vec<u8>,
    pages: MailboxPages,
    tails: Tails,
}

impl OldStore<'_> {
    /// Fails with [`DiskError::Damaged`](crate::DiskError::Damaged) if this mailbox alone cannot be read.
    pub fn open(&self, id: JournalId, now: Time) -> Result<OldMailbox> {
        let mut rows = Rows::new(self.mailboxes.depot.open(Bin::Mailbox(id))?);
        hidden_rows::move_in_mailbox(&mut rows)?;
        let journal = Journal::load(&mut rows, id)?;
        let gaps = Gaps::load(&mut rows, self.mailboxes, id, now)?;
        lock(&self.mailboxes.noted).clear();

        let mut slip = Slip::default();
        // What a slip says cannot be taken back, and an old relay that still runs may yet take another list.
        if self.is_final && self.layout.awaited().any(|key| key == self.key) {
            let picked = || self.layout.old_mailboxes(id).into_iter().collect();
            let placing = Gaps::placing(&mut rows)?
                .unwrap_or_else(|| Placing { version: 0, mailboxes: picked() });
            let listed = Listed { placing, has_moved: false };
            let device = Some(gaps.to_tell().device);
            slip = Slip::of_founding(device, Some(listed), passes::kept(&mut rows)?);
        }
        let slip = if slip == Slip::default() { Vec::new() } else { encode(&slip) };
        let pages = MailboxPages::new((&journal, &mut rows), slip.clone())?;
        let tails = Tails::new((&journal, &mut rows))?;
        Ok(OldMailbox { journal, rows, slip, pages, tails })
    }
}

impl OldMailbox {
    /// Its journal, and the tips of its logs. That is what [`Compare`](crate::backup::Request::Compare) asks about.
    pub fn tips(&self) -> (JournalId, Vec<Head>) {
        (self.journal.id, self.journal.tips())
    }

    /// Leaves out the facts up to these heads, which the cell holds. Call it before the first page.
    pub fn leave_out(&mut self, held: Vec<Head>) -> Result<()> {
        let Self { journal, rows, slip, .. } = self;
        self.pages = MailboxPages::beyond((journal, rows), slip.clone(), held)?;
        Ok(())
    }

    /// There is none after the [last](Page::is_last).
    pub fn next_page(&mut self) -> Result<Option<Page>> {
        let Self { journal, rows, pages, tails, .. } = self;
        if pages.has_given_facts()
            && let Some(messages) = tails.next_messages(rows)?
        {
            return Ok(Some(pages.more_facts(journal.id, messages)));
        }
        Ok(pages.next((journal, rows))?.map(|page| page.requiring(tails.heads())))
    }
}

/// The page that bans a journal.
pub fn ban(id: JournalId) -> Page {
    let mut slip = Slip::default();
    // It has no time, so that it is the same each time.
    slip.ban(Author { site: Site::A, wall_s: 0 });
    Page::of_slip(id, encode(&slip))
}

/// The page that lets phones found a journal's mailbox with no pass.
pub fn admission(id: JournalId, service: &SigningSecret) -> Page {
    Page::of_slip(id, encode(&Slip::of_founding(None, None, Some(Pass::issue(id, service)))))
}
