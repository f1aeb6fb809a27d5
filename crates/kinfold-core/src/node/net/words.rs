//! Giving a guardian's [word](Word) to the mailboxes that want it. Nothing of it is stored here.

use super::Net;
use super::channel::Channel;
use crate::journal::Journal;
use crate::node::Env;
use crate::node::env::standing::MaySign;
use crate::wire::Message;
use crate::word::{Word, WordWanted};
use crate::{JournalId, LinkId, Result};

impl Net {
    pub(super) fn on_word_wanted(&mut self, id: JournalId, link: LinkId, wanted: WordWanted) {
        if let Some(mailbox) = self.channel(id, link).and_then(Channel::mailbox_mut) {
            mailbox.word_wanted = Some(wanted);
        }
    }

    pub(in crate::node) fn is_word_wanted(&self, id: JournalId) -> bool {
        self.channels_of(id).filter_map(Channel::mailbox).any(|it| it.word_wanted.is_some())
    }

    pub(in crate::node) fn give_words(
        &mut self,
        env: &mut Env,
        journal: &Journal,
        _: MaySign,
    ) -> Result<()> {
        let (id, epoch) = (journal.id, &journal.epoch);
        let record = env.vault.record(id)?;
        let seat =
            record.guardian_in(&epoch.circle).filter(|_| record.is_up_to_date_guardian(epoch));
        let Some((_, seat)) = seat else { return Ok(()) };
        for link in self.links_of(id) {
            let wanted = self.channel(id, link).and_then(|it| it.mailbox_mut()?.word_wanted.take());
            if let Some(dated) = wanted.and_then(|it| it.answer(env.now.wall_s)) {
                let word = Word::signed(id, epoch.number, dated, env.vault.secret(seat)?);
                self.send_confirmed(env, link, Some(id), &Message::Word(word));
            }
        }
        Ok(())
    }
}
