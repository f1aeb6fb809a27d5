//! The passes with which a phone founds mailboxes.
//!
//! It keeps the one that the app gave it, and one from each of the journal's last few mailboxes. A
//! phone cannot tell whose passes a relay takes, so it shows them all, and a bad relay's worthless
//! one takes the place of no other.

use crate::ids::decode;
use crate::journal::Journal;
use crate::limits::MAILBOX_PASSES_MAX;
use crate::node::Node;
use crate::rows::{Dirty, RowKey, Table};
use crate::wire::Message;
use crate::{Cause, Error, JournalId, LinkId, Pass, PeerKey, Result};

/// Each pass with the relay that gave it, or `None` for the app. The newest is last.
type Held = Vec<(Option<PeerKey>, Pass)>;

impl Node {
    /// Takes the operator's pass for a journal of this phone, or for its draft. The other members get it from the
    /// mailboxes.
    pub fn set_pass(&mut self, pass: &Pass) -> Result<()> {
        if !pass.is_genuine() {
            return Err(Error::Invalid("this pass has a bad signature".into()));
        }
        let is_draft = self.keeper.record(pass.journal).is_ok_and(|it| it.founding.is_some());
        if !is_draft && !self.follows(pass.journal) {
            let why = format!(
                "this pass is for journal {}, which this phone does not hold",
                pass.journal
            );
            return Err(Error::NotFound(why));
        }
        let mut held = self.passes(pass.journal)?;
        held.retain(|(source, _)| source.is_some());
        held.push((None, *pass));
        self.rows.put(&row(pass.journal), &held)?;
        if is_draft {
            return Ok(());
        }
        let topic = self.net.topics.get_mut(&pass.journal);
        topic.into_iter().flat_map(|it| &mut it.channels).for_each(|it| it.effort.gave = None);
        self.with(pass.journal, |node, journal| node.reopen_all(journal))
    }

    /// Whether the peer on `link` is a mailbox that has given this phone no pass yet.
    pub(super) fn wants_pass(&mut self, id: JournalId, link: LinkId) -> Result<bool> {
        let Some(relay) = self.mailbox_on(id, link) else { return Ok(false) };
        Ok(self.passes(id)?.iter().all(|(source, _)| *source != Some(relay)))
    }

    pub(super) fn on_pass(&mut self, id: JournalId, link: LinkId, pass: Pass) -> Result<()> {
        if !self.wants_pass(id, link)? {
            return Ok(());
        }
        let mut held = self.passes(id)?;
        held.push((self.mailbox_on(id, link), pass));
        let given = |(source, _): &(Option<PeerKey>, Pass)| source.is_some();
        if held.iter().filter(|it| given(it)).count() > MAILBOX_PASSES_MAX {
            held.iter().position(given).map(|oldest| held.remove(oldest));
        }
        // The mailbox would give it again, so it is worth no sync of its own.
        let dirty = if self.rows.dirty == Dirty::Yes { Dirty::Yes } else { Dirty::Hearsay };
        self.rows.put(&row(id), &held).map(|()| self.rows.dirty = dirty)
    }

    /// The relay has no mailbox for the journal, and founds none unless it is shown a pass.
    pub(super) fn on_unadmitted(
        &mut self,
        journal: &Journal,
        link: LinkId,
        is_banned: bool,
    ) -> Result<()> {
        let (id, can_found) = (journal.id, !is_banned && journal.root.chain > 0);
        let held = if can_found { self.passes(id)? } else { Held::new() };
        let tries = !held.is_empty() && !self.has_given_commits(journal, link, 0);
        if tries {
            held.into_iter().for_each(|(_, pass)| self.send(link, id, &Message::Pass(pass)));
        }
        self.on_denied(journal, link, if tries { 0 } else { u64::MAX })?;
        // A phone with no genesis to give is merely early.
        if let Some(channel) = self.net.channel(id, link).filter(|_| is_banned || can_found) {
            channel.trouble = Some(if is_banned { Cause::Banned } else { Cause::NoPass });
            channel.is_unfit |= !tries;
        }
        Ok(())
    }

    fn mailbox_on(&mut self, id: JournalId, link: LinkId) -> Option<PeerKey> {
        self.net.channel(id, link).filter(|it| it.is_mailbox).map(|it| it.reader.peer)
    }

    fn passes(&mut self, id: JournalId) -> Result<Held> {
        let found = self.rows.first_bytes(&row(id), &row(id).next())?;
        Ok(found.and_then(|(_, bytes)| decode(&bytes)).unwrap_or_default())
    }
}

fn row(id: JournalId) -> RowKey {
    RowKey::new(0, Table::Passes).bytes(&id.0)
}
