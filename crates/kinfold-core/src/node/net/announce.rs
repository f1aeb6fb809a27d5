//! Telling the app and the other peers what a journal has newly stored.

use super::Net;
use crate::journal::{Journal, News};
use crate::node::health::{challenged_at_s, voids_proofs};
use crate::node::{Home, Owner};
use crate::statement::{Body, Statement};
use crate::sync::{Access, Push, UNHURRIED_MS};
use crate::wire::Awaits;
use crate::{Cause, Event, JournalId, LinkId, Result, Role};

impl Owner<'_> {
    /// Passes on the journal's news, which came from `source` or else from this phone.
    pub(in crate::node) fn announce(
        &mut self,
        journal: &mut Journal,
        source: Option<LinkId>,
    ) -> Result<()> {
        if journal.news.is_empty() {
            return Ok(());
        }
        let (id, news) = (journal.id, std::mem::take(&mut journal.news));
        news.iter().try_for_each(|news| self.report(journal, news, source.is_some()))?;
        self.home.due.insert(id);
        let Some(topic) = self.net.topics.get_mut(&id) else { return Ok(()) };
        topic.evidence.parted = None;
        if news.iter().any(News::may_change_access) {
            self.net.review_access(self.home, journal)?;
        }
        match source {
            Some(source) => self.net.expect_others(self.home, id, source, &news),
            None => self.net.push(self.home, journal, news)?,
        }
        Ok(())
    }

    fn report(&mut self, journal: &mut Journal, news: &News, foreign: bool) -> Result<()> {
        let id = journal.id;
        self.home.counters.count(news);
        match news {
            News::Epoch { number: 0, .. } | News::Settled => self.home.emit(Event::Settled(id)),
            News::Halted => self.home.emit(Event::Halted(id)),
            News::Epoch { number, prior, state } => {
                if self.home.own_journal() == Some(id) {
                    self.home.forget_overtaken(journal, *number)?;
                }
                self.home.emit(Event::Committed { journal: id, prior: *prior, state: *state });
            }
            News::Statement(statement) => {
                self.net.check_own_statement(self.home, id, statement)?;
                // The time of a fetch says nothing of when the device last worked.
                if let Body::Challenge { nonce, .. } = &statement.body {
                    let at_s = challenged_at_s(nonce).map(|at_s| at_s.min(self.home.now.wall_s));
                    journal.root.owner_active_s = journal.root.owner_active_s.max(at_s);
                }
                if self.home.own_journal() == Some(id) && voids_proofs(&statement.body) {
                    // The vault moves on, so that a data folder without this report is known to be old.
                    self.home.keeper.record_mut(id)?;
                }
                if statement.body == Body::Revoked {
                    self.home.emit(Event::Revoked(id));
                }
                if let Body::Proposal(proposal) = &statement.body
                    && let Some(phone) = proposal.removed_phone(&journal.epoch)
                    && foreign
                    && self.home.own_journal() == Some(id)
                {
                    self.home.emit(Event::Leaving(phone));
                }
                let asks = match &statement.body {
                    Body::Proposal(proposal) => proposal.question().is_some(),
                    Body::Stance(stance) => stance.asks_since(journal.epoch.generation),
                    body => matches!(body, Body::Objections(_)),
                };
                if asks && foreign {
                    self.home.emit(Event::Asked(id));
                }
            }
            News::Facts(run, ids) => {
                let Some(record) = self.home.keeper.records().get(&id) else { return Ok(()) };
                let mut devices = journal.epoch.devices.iter();
                let own =
                    devices.any(|d| d.number == run.log.seat && record.seats.contains(&d.seat.key));
                if foreign && own && run.log.device_stream() >= record.device.stream {
                    self.home.lose_seats(id)?;
                } else if self.home.config.report_held && record.role != Role::Device {
                    self.home.held.push(Event::Held(id, ids.clone()));
                } else if foreign && self.home.own_journal() == Some(id) {
                    self.open_arrived(journal, run, ids)?;
                }
            }
        }
        Ok(())
    }
}

impl Net {
    /// Works out each peer's access again. One whose access rose is told, and asked.
    pub(in crate::node) fn review_access(
        &mut self,
        home: &mut Home,
        journal: &Journal,
    ) -> Result<()> {
        let topic = self.topics.get_mut(&journal.id);
        for channel in topic.into_iter().flat_map(|topic| &mut topic.channels) {
            if channel.reader.review(journal, &mut home.rows)? {
                channel.owes_change = true;
                (channel.reader.access == Access::Full).then(|| channel.doubt());
            }
        }
        self.stirred.insert(journal.id);
        Ok(())
    }

    /// Ends each link on which the journal is open. Those to its mailboxes are dialled again.
    pub(in crate::node) fn close_links_of(&mut self, home: &mut Home, id: JournalId) {
        self.links_of(id).into_iter().for_each(|link| self.close_link(home, link));
    }

    /// The other peers have usually heard from the same origin, and a mailbox says so by itself
    /// within a second. So this phone waits before it compares with them.
    fn expect_others(&mut self, home: &mut Home, id: JournalId, source: LinkId, news: &[News]) {
        // A closing may have made a commit, which its sender does not have.
        let has_committed = news.iter().any(|news| matches!(news, News::Epoch { .. }));
        let topic = self.topics.get_mut(&id);
        for channel in topic.into_iter().flat_map(|topic| &mut topic.channels) {
            if channel.link != source || (has_committed && !channel.is_fetching()) {
                channel.owes_change |= !channel.is_mailbox && channel.reader.access > Access::None;
                if channel.reader.access == Access::Full {
                    channel.expect(home.now.monotonic_ms + 2 * UNHURRIED_MS, true);
                }
            }
        }
    }

    /// Sends every peer this phone's own news, or has them compare if that is too large.
    fn push(&mut self, home: &mut Home, journal: &Journal, news: Vec<News>) -> Result<()> {
        let (id, links) = (journal.id, self.links_of(journal.id));
        if links.is_empty() {
            return Ok(());
        }
        let (push, access_max) =
            (Push::new(journal, &mut home.rows, news)?, self.access_max(home, id));
        for link in links {
            let Some((channel, state)) = self.ends(id, link) else { continue };
            let access = channel.reader.access.min(access_max);
            let is_open = !state.session.is_crowded() && channel.trouble != Some(Cause::Denied);
            if is_open && !push.bytes(access).is_empty() {
                channel.has_pushed = true;
                state.session.writer(id).extend_from_slice(push.bytes(access));
                state.session.await_confirmation(Awaits::Soon, home.now.monotonic_ms);
            }
            if access > Access::None && (push.overflows || !is_open) {
                channel.owes_change |= !channel.is_mailbox;
                (access == Access::Full).then(|| channel.doubt());
                self.stirred.insert(id);
            }
        }
        Ok(())
    }

    /// A statement of its own that a phone does not remember proves that its vault is stale.
    fn check_own_statement(
        &mut self,
        home: &mut Home,
        id: JournalId,
        statement: &Statement,
    ) -> Result<()> {
        if home.keeper.records().get(&id).is_some_and(|record| record.forgot(statement)) {
            home.lose_seats(id)?;
        }
        Ok(())
    }
}
