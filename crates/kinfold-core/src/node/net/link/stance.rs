//! Reading from a peer's answer whether it holds this guardian's stance (R12).

use crate::journal::Journal;
use crate::node::Home;
use crate::node::home::stance_holders::{Look, Reach};
use crate::node::net::Net;
use crate::statement::{Body, Kind, Slot};
use crate::wire::Message;
use crate::{Cause, LinkId, Result};

impl Net {
    pub(in crate::node) fn on_takes_warnings(&mut self, link: LinkId) {
        self.links.get_mut(&link).into_iter().for_each(|it| it.takes_warnings = true);
    }

    /// Call it before `message` ends its question.
    pub(super) fn note_stance(
        &mut self,
        home: &mut Home,
        journal: &Journal,
        link: LinkId,
        message: &Message,
    ) -> Result<()> {
        let held_back = home.held_back(journal);
        if held_back.is_empty() {
            return Ok(());
        }
        let (record, at_s) = (home.keeper.record(journal.id)?, home.steady_s());
        let Some((_, seat)) = record.guardian_in(&journal.epoch.circle) else { return Ok(()) };
        let slot = Slot::new(0, Kind::Stance, seat, 0);
        let Some(stance) = journal.item(&mut home.rows, slot)? else { return Ok(()) };
        let is_old = self.links.get(&link).is_some_and(|it| !it.takes_warnings);
        let Some(channel) = self.channel(journal.id, link) else { return Ok(()) };
        // A service's relay of 0.8.0 answers the same after an outage.
        let hides_outages = channel.is_service && is_old;
        let (peer, has_gap) = (channel.reader.peer, channel.gap.is_some());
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
        let reach = if home.home_of(journal.id).any(|mailbox| mailbox == peer) {
            Reach::Home
        } else if journal.epoch.seats().any(|(_, seat)| seat.phone() == peer) {
            Reach::Member
        } else if home.is_out_of_patience(journal)? {
            Reach::Spare
        } else {
            return Ok(());
        };
        // Within one generation a mailbox loses nothing, so all it can lack is a newer stance.
        let stamp = self.last_stamp(home, journal, link)?;
        let mark = stamp.map_or(0, |it| u32::from_be_bytes(it.generation).into());
        let has_lost = !holds && (stamp.is_none() || matches!(message, Message::Denied { .. }));
        // Nobody closes the gap of a mailbox outside the home.
        let has_break = has_lost || hides_outages || (has_gap && reach == Reach::Home);
        let said = journal.statement(&mut home.rows, slot)?.map(|it| it.body);
        let Some(Body::Stance(said)) = said else { return Ok(()) };
        let named = said.requests.iter().map(|(request, _)| request.id());
        for request in named.filter(|it| held_back.contains(it)) {
            home.with_stance_holders(journal, request, |holders| {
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

    /// Notes each mailbox that two dials have failed to reach. It may never know that it was cut off.
    pub(in crate::node) fn note_silent_holders(
        &self,
        home: &mut Home,
        journal: &Journal,
    ) -> Result<()> {
        for request in home.held_back(journal) {
            for mailbox in Vec::from_iter(home.home_of(journal.id)) {
                if let Some(peer) = self.peers.get(&mailbox)
                    && self.channels_of(journal.id).all(|it| it.reader.peer != mailbox)
                    && peer.evidence.failures >= 2
                    && peer.evidence.fault != Some(Cause::Busy)
                {
                    home.with_stance_holders(journal, request, |it| it.note_break(mailbox))?;
                }
            }
        }
        Ok(())
    }
}
