//! Giving a mailbox the bodies that its bucket has lost.

use super::Net;
use super::channel::Channel;
use crate::journal::Journal;
use crate::node::Env;
use crate::sync::{Access, Transfer, owes_lost_bodies};
use crate::wire::Stretch;
use crate::{LinkId, Result};

impl Net {
    /// It first lets the mailbox end its answer. A phone that cannot do it then says nothing, and the mailbox asks the next member.
    pub(in crate::node) fn on_wanted(
        &mut self,
        env: &mut Env,
        journal: &Journal,
        link: LinkId,
        wanted: Vec<Stretch>,
    ) -> Result<()> {
        if wanted.is_empty() {
            return Ok(());
        }
        if let Some(open) = self.channel(journal.id, link).and_then(Channel::question) {
            open.wanted = wanted;
            return Ok(());
        }
        let may_give = self.channel(journal.id, link).is_some_and(|channel| {
            channel.is_mailbox() && channel.reader.access == Access::Full && !channel.is_at_work()
        });
        let sender = self.as_only_sender(env, journal, true)?;
        if !may_give || !owes_lost_bodies(journal, &mut env.rows, sender)? {
            return Ok(());
        }
        self.start_giving(env, journal, link, Transfer::again(wanted))
    }
}
