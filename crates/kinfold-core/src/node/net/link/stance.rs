//! Reading from a peer's answer whether it holds this guardian's stance (R12).

use crate::journal::Journal;
use crate::node::Home;
use crate::node::net::Net;
use crate::wire::Message;
use crate::{LinkId, Result};

impl Net {
    /// Call it before `message` ends its question.
    pub(super) fn note_stance(
        &mut self,
        home: &mut Home,
        journal: &Journal,
        link: LinkId,
        message: &Message,
    ) -> Result<()> {
        let Some(stance) = home.watched_stance(journal)? else { return Ok(()) };
        let Some(channel) = self.channel(journal.id, link) else { return Ok(()) };
        let peer = channel.reader.peer;
        let asked = channel.question().filter(|it| it.items.contains(&stance));
        let holds = match (message, asked) {
            (Message::Holds(digest), _) if *digest == journal.digest() => true,
            (Message::Holds(digest), Some(asked)) if *digest == asked.holds => true,
            (Message::Done(done), Some(asked)) if done.salt == asked.salt => {
                let is_it = |at: &u16| asked.items.get(usize::from(*at)) == Some(&stance);
                done.shelved.is_some() && !done.lacks.iter().any(is_it)
            }
            (Message::Denied { .. }, _) => false,
            _ => return Ok(()),
        };
        let is_shared = journal.epoch.seats().any(|(_, seat)| seat.phone() == peer)
            || home.home_of(journal.id).any(|mailbox| mailbox == peer);
        let now_s = home.steady_s();
        home.with_stance_holders(journal, |holders| {
            holders.has_left |= holds;
            if is_shared {
                holders.note(peer, holds, now_s);
            }
        })
    }
}
