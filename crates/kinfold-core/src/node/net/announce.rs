//! Telling the other peers what a journal has newly stored.

use super::Net;
use super::link::Notice;
use crate::journal::{Journal, News};
use crate::node::Env;
use crate::sync::{Access, Push, UNHURRIED_MS};
use crate::wire::Awaits;
use crate::{Cause, JournalId, LinkId, Result};

impl Net {
    /// Passes on the journal's news, which came from `source` or else from this phone.
    pub(in crate::node) fn announce(
        &mut self,
        env: &mut Env,
        journal: &mut Journal,
        source: Option<LinkId>,
    ) -> Result<Vec<Notice>> {
        if journal.news.is_empty() {
            return Ok(Vec::new());
        }
        let (id, news) = (journal.id, std::mem::take(&mut journal.news));
        let reports = news.iter().map(|news| env.report(journal, news, source.is_some()));
        let are_unopened = reports.collect::<Result<Vec<_>>>()?;
        match news.iter().all(News::is_routine) {
            true => self.nudge(env, id),
            false => _ = env.due.insert(id),
        }
        if news.iter().any(News::is_step) {
            self.review_unfilled(id);
        }
        if let Some(topic) = self.topics.get_mut(&id) {
            topic.evidence.parted = None;
            if news.iter().any(News::may_change_access) {
                self.review_access(env, journal)?;
            }
        }
        let Some(source) = source else {
            if self.channels_of(id).next().is_some() {
                let push = Push::new(journal, &mut env.rows, news)?;
                self.push(env, journal, &push);
            }
            return Ok(Vec::new());
        };
        self.expect_others(env, id, source, &news);
        let arrivals = news.into_iter().zip(are_unopened).filter_map(|it| match it {
            (News::Facts(run, ids), true) => Some(Notice::Arrived(Box::new(run), ids)),
            _ => None,
        });
        Ok(arrivals.collect())
    }

    /// Works out each peer's access again. One whose access rose is told, and asked.
    pub(in crate::node) fn review_access(
        &mut self,
        env: &mut Env,
        journal: &Journal,
    ) -> Result<()> {
        let topic = self.topics.get_mut(&journal.id);
        for channel in topic.into_iter().flat_map(|topic| &mut topic.channels) {
            if channel.reader.review(journal, &mut env.rows)?.has_risen {
                channel.owe_change();
                (channel.reader.access == Access::Full).then(|| channel.doubt());
            }
        }
        self.stirred.insert(journal.id);
        Ok(())
    }

    /// Ends each link on which the journal is open. Those to its mailboxes are dialled again.
    pub(in crate::node) fn close_links_of(&mut self, env: &mut Env, id: JournalId) {
        self.links_of(id).into_iter().for_each(|link| self.close_link(env, link));
    }

    /// The other peers have usually heard from the same origin, and a mailbox says so by itself
    /// within a second. So this phone waits before it compares with them.
    fn expect_others(&mut self, env: &mut Env, id: JournalId, source: LinkId, news: &[News]) {
        // A closing may have made a commit, which its sender does not have.
        let has_committed = news.iter().any(|news| matches!(news, News::Epoch { .. }));
        let topic = self.topics.get_mut(&id);
        for channel in topic.into_iter().flat_map(|topic| &mut topic.channels) {
            if channel.link != source || (has_committed && !channel.is_fetching()) {
                if channel.reader.access > Access::None {
                    channel.owe_change();
                }
                if channel.reader.access == Access::Full {
                    channel.expect(env.now.monotonic_ms + 2 * UNHURRIED_MS, true);
                }
            }
        }
    }

    /// Sends every peer this phone's own news, or has them compare if that is too large.
    pub(super) fn push(&mut self, env: &Env, journal: &Journal, push: &Push) {
        let (id, access_max) = (journal.id, self.access_max(env, journal.id));
        push.overflows.then(|| self.put_first_mailbox_ahead(id));
        for link in self.links_of(id) {
            let Some((channel, state)) = self.ends(id, link).filter(|(it, _)| !it.is_foreign())
            else {
                continue;
            };
            let access = channel.reader.access.min(access_max);
            let is_open = !state.session.is_crowded() && channel.trouble != Some(Cause::Denied);
            if is_open && !push.bytes(access).is_empty() {
                channel.has_pushed = true;
                let out = state.session.writer(id);
                journal.name_identity(out);
                out.extend_from_slice(push.bytes(access));
                state.session.await_confirmation(Awaits::Soon, env.now.monotonic_ms);
            }
            if access > Access::None && (push.overflows || !is_open) {
                channel.owe_change();
                channel.effort.note_unpushed_news();
                (access == Access::Full).then(|| channel.doubt());
                self.stirred.insert(id);
            }
        }
    }
}
