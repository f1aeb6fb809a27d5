//! Asking guardians for their [words](crate::word), and showing those to a look-up.

use std::sync::Arc;

use super::{Caller, Mailbox};
use crate::Result;
use crate::journal::Journal;
use crate::limits::WORD_EVERY_S;
use crate::relay::inbox::Prompt;
use crate::rows::Rows;
use crate::wire::Message;
use crate::word::WordWanted;

impl Mailbox {
    /// Asks the caller for its word if that is due. Other such guardians that listen are made to ask.
    pub(super) fn ask_for_words(
        &mut self,
        (journal, rows): (&Journal, &mut Rows),
        caller: &mut Caller,
    ) -> Result<()> {
        if journal.root.chain == 0 || journal.epoch.has_ended() {
            return Ok(());
        }
        let (words, wall_s) = (journal.words(rows)?, caller.now.wall_s);
        for listener in &mut self.listeners {
            let mut guardians = journal.epoch.circle.guardians.iter();
            let seat = guardians.find(|it| it.phone() == listener.reader.peer);
            let Some(seat) = seat.filter(|it| !journal.is_revoked(it.key)) else { continue };
            let held = words.iter().find(|it| it.guardian == seat.key).map(|it| it.dated);
            let (wanted, period) = (WordWanted { wall_s, held }, wall_s / WORD_EVERY_S);
            if !wanted.is_due() {
                continue;
            }
            let is_new = listener.word_period.replace(period) != Some(period);
            if Arc::ptr_eq(&listener.inbox, caller.inbox) {
                caller.session.send(self.id, &Message::WordWanted(wanted));
            } else if is_new {
                listener.inbox.prompt(self.id, Prompt::Compare);
            }
        }
        Ok(())
    }

    pub(super) fn tell_look_up(
        &self,
        (journal, rows): (&Journal, &mut Rows),
        caller: &mut Caller,
    ) -> Result<()> {
        for word in journal.words(rows)? {
            caller.session.send(self.id, &Message::Word(word));
        }
        if journal.is_dropping_a_key(rows)? {
            caller.session.send(self.id, &Message::Dropping);
        }
        Ok(())
    }
}
