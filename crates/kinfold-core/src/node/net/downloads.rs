//! Having several mailboxes send a phone's backlog in the order in which one would.

use super::Net;
use super::link::Link;
use crate::node::Env;
use crate::node::env::timers::Timer;
use crate::sync::TURN_MS;
use crate::wire::{Awaits, Urgency};
use crate::{Lane, PeerKey};

/// A link that is kept waiting must show this often that it has not stalled.
const PROBE_MS: u64 = 5_000;

impl Net {
    /// Has each mailbox keep back its chunks while another is bringing something more urgent.
    pub(in crate::node) fn review_bars(&mut self, env: &mut Env) {
        let now_ms = env.now.monotonic_ms;
        let senders = self.links.iter().filter(|(_, it)| it.session.next_chunks().is_some());
        let bars = Vec::from_iter(senders.map(|(link, _)| {
            let others = self.links.iter().filter(|(other, it)| {
                *other != link
                    && it.asked > 0
                    && now_ms < it.useful_ms + TURN_MS
                    && self.is_mailbox(env, it.session.peer)
            });
            (*link, others.filter_map(|(_, it)| self.next_on(it)).min())
        }));
        for (link, bar) in bars {
            let Some(Link { session, useful_ms, journals, .. }) = self.links.get_mut(&link) else {
                continue;
            };
            if session.set_bar(bar)
                && let Some(id) = journals.first()
            {
                // It is not to blame for the wait, so it keeps its turns.
                *useful_ms = now_ms;
                env.timers.arm(Timer::Ask(*id), now_ms + TURN_MS / 3);
                if session.is_confirmed() && session.heard_ms + PROBE_MS <= now_ms {
                    session.await_confirmation(Awaits::Now, now_ms);
                }
            }
        }
    }

    fn next_on(&self, state: &Link) -> Option<Urgency> {
        state.session.next_chunks().or_else(|| {
            let mut topics = state.journals.iter().filter_map(|id| self.topics.get(id));
            topics.any(|it| it.awaits_notes_from(state.session.peer)).then(Urgency::default)
        })
    }
}

impl super::Topic {
    /// Whether `peer` is answering, and has named facts of the main lane that have yet to come.
    fn awaits_notes_from(&self, peer: PeerKey) -> bool {
        self.channels.iter().any(|it| it.reader.peer == peer && it.is_fetching())
            && self
                .evidence
                .lacking
                .iter()
                .any(|(head, holder, _)| (*holder, head.log.lane) == (peer, Lane::Main))
    }
}
