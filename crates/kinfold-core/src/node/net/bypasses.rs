//! Giving a guardian's [bypasses](crate::journal::Bypass) to the mailboxes that want them.

use super::Net;
use super::channel::Channel;
use super::link::Notice;
use crate::journal::Journal;
use crate::node::Env;
use crate::node::env::standing::MaySign;
use crate::sync::{Access, owes_lost_bodies, warnings_before_facts};
use crate::wire::{Message, Stretch};
use crate::{JournalId, Lane, LinkId, Result};

impl Net {
    /// A mailbox that holds `chain` commits has these stretches only with tails. No guardian may be left
    /// that holds one, so a device's base had better do without them.
    pub(super) fn on_bypasses_wanted(
        &mut self,
        env: &Env,
        journal: &Journal,
        link: LinkId,
        (chain, wanted): (u64, Vec<Stretch>),
    ) -> Option<Notice> {
        let channel = self.channel(journal.id, link).filter(|it| it.reader.access == Access::Full);
        let mailbox = channel?.mailbox_mut().filter(|_| chain == journal.root.chain)?;
        if env.own_journal() == Some(journal.id) {
            return Some(Notice::Tailed(wanted.iter().map(|it| it.last).collect()));
        }
        mailbox.bypasses_wanted = Some((chain, wanted));
        None
    }

    pub(in crate::node) fn are_bypasses_wanted(&self, id: JournalId) -> bool {
        self.channels_of(id).filter_map(Channel::mailbox).any(|it| it.bypasses_wanted.is_some())
    }

    /// A mailbox replies with what it then still wants.
    pub(in crate::node) fn give_bypasses(
        &mut self,
        env: &mut Env,
        journal: &Journal,
        _: MaySign,
    ) -> Result<()> {
        let (id, seats) = (journal.id, &env.vault.record(journal.id)?.seats);
        let seat = journal.sources().map(|seat| seat.key).find(|key| seats.contains(key));
        for link in self.links_of(id) {
            let Some((channel, state)) = self.ends(id, link) else { continue };
            let (peer, is_crowded) = (state.session.peer, state.session.is_crowded());
            let wanted = channel.mailbox_mut().and_then(|it| it.bypasses_wanted.take());
            let wanted = wanted.filter(|(chain, _)| *chain == journal.root.chain && !is_crowded);
            let (Some(seat), Some((_, mut wanted))) = (seat, wanted) else { continue };
            let sender = self.as_only_sender(env, journal, true)?;
            if !owes_lost_bodies(journal, &mut env.rows, sender)? {
                wanted.retain(|it| it.last.log.lane == Lane::Main);
            }
            let bypasses = journal.bypasses(&mut env.rows, &wanted, env.vault.secret(seat)?)?;
            // A bypass may end with a save that the mailbox lacks.
            let warnings = warnings_before_facts(journal, &mut env.rows, peer)?;
            let Some(warnings) = warnings.filter(|_| !bypasses.is_empty()) else { continue };
            let bypasses = bypasses.into_iter().map(|it| Message::Bypass(Box::new(it)));
            for message in warnings.into_iter().map(Message::Statement).chain(bypasses) {
                self.send_confirmed(env, link, Some(id), &message);
            }
        }
        Ok(())
    }
}
