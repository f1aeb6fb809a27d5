//! Reading from a peer's answer whether it holds this guardian's stance (R12).

use crate::journal::Journal;
use crate::node::Env;
use crate::node::env::stance_holders::{Look, Reach};
use crate::node::net::Net;
use crate::statement::{Body, Kind, Slot};
use crate::wire::Message;
use crate::{LinkId, Result};

/// A mailbox that leaves a guardian unanswered for a quarter of the wait, within these bounds, has had a break.
const PATIENCE_S: [u64; 2] = [5, 30];

impl Net {
    pub(in crate::node) fn on_takes_warnings(&mut self, link: LinkId) {
        self.links.get_mut(&link).into_iter().for_each(|it| it.takes_warnings = true);
    }

    /// Call it before `message` ends its question.
    pub(super) fn note_stance(
        &mut self,
        env: &mut Env,
        journal: &Journal,
        link: LinkId,
        message: &Message,
    ) -> Result<()> {
        let held_back = env.held_back(journal);
        let patience_s = self.patience_s(env, journal);
        let Some(channel) = self.channel(journal.id, link) else { return Ok(()) };
        if !matches!(message, Message::Busy { .. })
            && !std::mem::replace(&mut channel.has_spoken, true)
        {
            let (peer, now_s) = (channel.reader.peer, env.steady_s());
            for request in &held_back {
                env.with_stance_holders(journal, *request, |it| {
                    it.note_answer(peer, now_s, patience_s)
                })?;
            }
        }
        if held_back.is_empty() {
            return Ok(());
        }
        let (record, at_s) = (env.vault.record(journal.id)?, env.steady_s());
        let Some((_, seat)) = record.guardian_in(&journal.epoch.circle) else { return Ok(()) };
        let slot = Slot::new(0, Kind::Stance, seat, 0);
        let Some(stance) = journal.item(&mut env.rows, slot)? else { return Ok(()) };
        let is_old = self.links.get(&link).is_some_and(|it| !it.takes_warnings);
        let Some(channel) = self.channel(journal.id, link) else { return Ok(()) };
        // A service's relay of 0.8.0 answers the same after an outage.
        let hides_outages = channel.is_service && is_old;
        let (peer, has_gap) = (channel.reader.peer, channel.gaps().worst.is_some());
        if has_gap && matches!(message, Message::Refilling(gaps) if gaps.worst.is_none()) {
            // Its next answer names the generation that has just begun.
            channel.doubt();
        }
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
        let reach = if env.home_of(journal.id).any(|mailbox| mailbox == peer) {
            Reach::Home
        } else if journal.epoch.devices.iter().any(|it| it.seat.phone() == peer) {
            Reach::Device
        } else {
            Reach::Other
        };
        // Within one generation a mailbox loses nothing, so all it can lack is a newer stance.
        let stamp = self.last_stamp(env, journal, link)?;
        let mark = stamp.map_or(0, |it| u32::from_be_bytes(it.generation).into());
        let has_lost = !holds && (stamp.is_none() || matches!(message, Message::Denied { .. }));
        // Nobody closes the gap of a mailbox outside the home.
        let has_break = has_lost || hides_outages || (has_gap && reach == Reach::Home);
        let said = journal.statement(&mut env.rows, slot)?.map(|it| it.body);
        let Some(Body::Stance(said)) = said else { return Ok(()) };
        let named = said.requests.iter().map(|(request, _)| request.id());
        for request in named.filter(|it| held_back.contains(it)) {
            env.with_stance_holders(journal, request, |holders| {
                if has_break {
                    holders.note_break(peer);
                }
                if holds {
                    holders.note(peer, Look { reach, mark, at_s });
                }
            })?;
        }
        Ok(())
    }

    /// Notes each mailbox of the home whose answer this phone awaits. One that is cut off may never know that.
    pub(in crate::node) fn note_silent_holders(
        &self,
        env: &mut Env,
        journal: &Journal,
    ) -> Result<()> {
        let Some(topic) = self.topics.get(&journal.id) else { return Ok(()) };
        let (now_s, patience_s) = (env.steady_s(), self.patience_s(env, journal));
        let has_spoken =
            |key| topic.channels.iter().any(|it| it.reader.peer == key && it.has_spoken);
        for request in env.held_back(journal) {
            let silent =
                env.home_of(journal.id).filter(|it| topic.wanted.contains(it) && !has_spoken(*it));
            for mailbox in Vec::from_iter(silent) {
                env.with_stance_holders(journal, request, |it| {
                    it.note_try(mailbox, now_s, patience_s)
                })?;
            }
        }
        Ok(())
    }

    /// How old a try may be when its answer comes. One from an earlier wake has had none.
    fn patience_s(&self, env: &Env, journal: &Journal) -> u64 {
        let awake_ms = env.now.monotonic_ms.saturating_sub(self.online_since_ms);
        (journal.epoch.circle.wait_s / 4)
            .clamp(PATIENCE_S[0], PATIENCE_S[1])
            .min(awake_ms.div_ceil(1000))
    }
}
