//! Telling a mailbox that it cannot count on its *partner*, the journal's other mailbox, to show a question.
//!
//! Separate relays never talk to each other, so only the phone that brings a question can see that.

use super::Net;
use super::channel::Channel;
use crate::journal::Journal;
use crate::node::Env;
use crate::node::env::timers::Timer;
use crate::wire::Message;
use crate::{Cause, LinkId, PeerKey, Result};

/// How long a partner may take longer to hold the same.
const PATIENCE_MS: u64 = 4_000;

/// How a partner stands, the worst last.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Partner {
    Sound,
    Behind,
    Failed,
}

impl Net {
    /// Says so to each mailbox that is level, once for all that it holds, while a question is open.
    pub(in crate::node) fn review_partners(
        &mut self,
        env: &mut Env,
        journal: &Journal,
    ) -> Result<()> {
        let (id, now_ms) = (journal.id, env.now.monotonic_ms);
        let level = self.channels_of(id).filter(|it| it.is_mailbox() && it.is_level());
        let level: Vec<(LinkId, _)> =
            level.map(|it| (it.link, self.partner_of(journal, it.reader.peer))).collect();
        for (link, partner) in level {
            let Some(mailbox) = self.channel(id, link).and_then(Channel::mailbox_mut) else {
                continue;
            };
            if partner == Partner::Sound {
                mailbox.ahead_ms = None;
                continue;
            }
            let due_ms = *mailbox.ahead_ms.get_or_insert(now_ms) + PATIENCE_MS;
            if partner == Partner::Behind && now_ms < due_ms {
                env.timers.arm(Timer::Ask(id), due_ms);
            } else if mailbox.told_alone.replace(journal.digest()) != Some(journal.digest())
                && journal.poll(&mut env.rows)?.proposals.values().any(|it| it.question().is_some())
            {
                self.send_confirmed(env, link, Some(id), &Message::Alone);
            }
        }
        Ok(())
    }

    fn partner_of(&self, journal: &Journal, own: PeerKey) -> Partner {
        let Some(topic) = self.topics.get(&journal.id) else { return Partner::Sound };
        let is_idle =
            |it: &Channel| self.links.get(&it.link).is_some_and(|it| it.session.is_idle());
        let others = topic.mailboxes.iter().filter(|it| **it != own && topic.wanted.contains(it));
        let each =
            others.map(|peer| match topic.channels.iter().find(|it| it.reader.peer == *peer) {
                // A relay that has lost a mailbox may have lost the tokens too.
                Some(it) if it.mailbox().is_some_and(|it| it.was_lost) => Partner::Failed,
                Some(it) if it.trouble.is_some_and(|cause| cause != Cause::Busy) => Partner::Failed,
                Some(it) if it.is_level() && is_idle(it) => Partner::Sound,
                None if self.has_failed(*peer) => Partner::Failed,
                _ => Partner::Behind,
            });
        each.max().unwrap_or(Partner::Sound)
    }
}
