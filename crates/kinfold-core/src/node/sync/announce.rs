//! Telling the app and the other peers what a journal has newly stored.

use std::ops::Range;

use super::{Access, REOPEN_MS, UNHURRIED_MS};
use crate::ids::encode;
use crate::journal::{Journal, News};
use crate::limits::PUSH_BYTES_MAX;
use crate::node::Node;
use crate::node::timers::{Timer, on_beat};
use crate::statement::{Body, Statement};
use crate::wire::Message;
use crate::{Event, JournalId, Lane, LinkId, LogId, Output, Result, Role};

/// What to push to the peers.
#[derive(Default)]
struct Push {
    /// Encoded messages, each with the access that it needs.
    messages: Vec<(Access, Vec<u8>)>,
    bytes: usize,
    /// The facts among them.
    spans: Vec<(LogId, Range<u64>)>,
    /// Some facts are too large to push.
    offers: bool,
    /// Some commits or statements are too large to push.
    overflows: bool,
}

impl Node {
    /// Passes on the journal's news, which came from `source` or else from this node.
    pub(in crate::node) fn announce(
        &mut self,
        journal: &mut Journal,
        source: Option<LinkId>,
    ) -> Result<()> {
        self.review_offers(journal);
        if journal.news.is_empty() {
            return Ok(());
        }
        let id = journal.id;
        let channels = self.net.topics.get(&id).map_or(&[][..], |topic| &topic.channels);
        let others: Vec<LinkId> =
            channels.iter().map(|c| c.link).filter(|link| Some(*link) != source).collect();
        // The other peers of a phone have usually heard from the same source.
        let pushes = !others.is_empty() && (self.is_relay() || source.is_none());
        let (mut push, mut agreement, mut urgent) = (Push::default(), false, false);
        let news = std::mem::take(&mut journal.news);
        let unhurried = [Role::Device, Role::Guardian, Role::Friend]
            .map(|role| news.iter().all(|news| can_wait(news, role)).then_some(role));
        for news in news {
            self.report(journal, &news, source.is_some())?;
            match &news {
                News::Epoch { .. } => agreement = true,
                News::Statement(statement) => urgent |= statement.slot().kind.is_agreement(),
                _ => {}
            }
            if pushes {
                self.prepare(journal, news, &mut push)?;
            }
        }
        if let Some(link) = source.and_then(|link| self.net.links.get(&link)) {
            self.forget_dead_mailboxes(id, link.peer)?;
        }
        self.due.insert(id);
        self.net.topics.get_mut(&id).into_iter().for_each(|topic| topic.evidence.parted = None);
        let mut risen = Vec::new();
        if agreement || urgent {
            self.note_step(journal, source);
            risen = self.review_access(journal)?;
            self.plan(journal)?;
        }
        if urgent && self.is_relay() {
            self.ring(journal);
        }
        if push.offers {
            push.messages.push((Access::Full, encode(&(id, Message::Have(journal.tips())))));
        }
        for link in others.into_iter().filter(|link| !risen.contains(link)) {
            let access = self.net.channel(id, link).map_or(Access::None, |channel| channel.access);
            let Some(peer) = self.net.links.get(&link).map(|link| link.peer) else { continue };
            let seat = journal.epoch.seats().find(|(_, seat)| seat.phone() == peer);
            let waits =
                self.is_relay() && seat.is_some_and(|(role, _)| unhurried.contains(&Some(role)));
            if pushes && !push.overflows && !self.is_crowded(link) {
                for (_, message) in push.messages.iter().filter(|(needed, _)| access >= *needed) {
                    self.enqueue(link, id, message.clone(), false);
                }
                for (log, span) in push.spans.iter().filter(|_| access == Access::Full) {
                    self.note_sent(id, link, *log, span.clone());
                }
                if push.offers && access == Access::Full {
                    self.end_offer(id, link);
                    self.await_pull(id, link);
                }
                if waits {
                    self.timers
                        .arm(Timer::Send(link), on_beat(self.now.monotonic_ms + UNHURRIED_MS));
                } else {
                    self.wake_link(link);
                }
            } else if access > Access::None {
                self.reopen_soon(
                    id,
                    link,
                    if self.is_own_relay(peer) && !pushes { UNHURRIED_MS } else { REOPEN_MS },
                );
            }
        }
        // A source that has just lost its access must still hear the commit that its closing made.
        risen.extend(source.filter(|link| {
            agreement && self.net.channel(id, *link).is_some_and(|c| c.access == Access::Commits)
        }));
        risen.into_iter().try_for_each(|link| self.reopen(journal, link))
    }

    /// A statement of its own that a phone does not remember proves that its vault is stale.
    pub(super) fn check_own_statement(
        &mut self,
        id: JournalId,
        statement: &Statement,
    ) -> Result<()> {
        if self.keeper.records().get(&id).is_some_and(|record| record.forgot(statement)) {
            self.lose_seats(id)?;
        }
        Ok(())
    }

    fn report(&mut self, journal: &mut Journal, news: &News, foreign: bool) -> Result<()> {
        let id = journal.id;
        if self.is_relay() {
            self.index_seats(journal, news)?;
        }
        match news {
            News::Epoch { number: 0, .. } | News::Settled => self.emit(Event::Settled(id)),
            News::Halted => self.emit(Event::Halted(id)),
            News::Epoch { number, prior, state } => {
                if self.own_journal() == Some(id) {
                    self.forget_overtaken(journal, *number)?;
                }
                self.counters.commits_applied += 1;
                self.emit(Event::Committed { journal: id, prior: *prior, state: *state });
            }
            News::Statement(statement) => {
                self.counters.statements_stored += 1;
                self.check_own_statement(id, statement)?;
                if journal.epoch.device(statement.author).is_some() {
                    journal.root.owner_active_s = Some(self.now.wall_s);
                }
                if statement.body == Body::Revoked {
                    self.emit(Event::Revoked(id));
                }
                let asks = match &statement.body {
                    Body::Proposal(proposal) => proposal.question().is_some(),
                    Body::Stance(stance) => !stance.requests.is_empty(),
                    body => matches!(body, Body::Objections(_)),
                };
                if asks && foreign {
                    self.emit(Event::Asked(id));
                }
            }
            News::Facts(run, ids) => {
                self.counters.facts_stored += ids.len() as u64;
                journal.root.owner_active_s = Some(self.now.wall_s);
                let Some(record) = self.keeper.records().get(&id) else { return Ok(()) };
                let mut devices = journal.epoch.devices.iter();
                let own =
                    devices.any(|d| d.number == run.log.seat && record.seats.contains(&d.seat.key));
                if foreign && own && run.log.stream >= record.device.stream {
                    self.lose_seats(id)?;
                } else if self.config.report_held && record.role != Role::Device {
                    self.held.push(Event::Held(id, ids.clone()));
                } else if foreign && self.own_journal() == Some(id) {
                    self.open_arrived(journal, run, ids)?;
                }
            }
        }
        Ok(())
    }

    fn prepare(&mut self, journal: &Journal, news: News, push: &mut Push) -> Result<()> {
        let (access, message) = match news {
            News::Settled | News::Halted => return Ok(()),
            _ if push.overflows => return Ok(()),
            News::Facts(run, _) => {
                let bytes = push.bytes + run.weight_bytes() as usize;
                push.offers |= run.log.lane == Lane::Bulk || bytes > PUSH_BYTES_MAX - 1024;
                if push.offers {
                    return Ok(());
                }
                push.spans.push((run.log, run.first..run.last() + 1));
                (Access::Full, Message::Facts { runs: vec![run], done: false })
            }
            News::Epoch { number, .. } => {
                let beginnings = vec![journal.beginning(&mut self.rows, number)?];
                (Access::Commits, Message::Commits { first: number, beginnings })
            }
            News::Statement(statement) => {
                let public = statement.slot().kind.is_public();
                (if public { Access::Commits } else { Access::Full }, Message::Statement(statement))
            }
        };
        let message = encode(&(journal.id, message));
        push.bytes += message.len();
        push.overflows = push.bytes > PUSH_BYTES_MAX;
        push.messages.push((access, message));
        Ok(())
    }

    /// Names the devices and guardians that an agreement waits for and that are not connected.
    fn ring(&mut self, journal: &Journal) {
        let channels = self.net.topics.get(&journal.id).map_or(&[][..], |topic| &topic.channels);
        let connected = |phone| {
            channels.iter().any(|c| self.net.links.get(&c.link).is_some_and(|l| l.peer == phone))
        };
        let phones = journal
            .epoch
            .seats()
            .filter(|(role, _)| *role != Role::Friend)
            .map(|(_, seat)| seat.phone());
        self.outputs.extend(phones.filter(|phone| !connected(*phone)).map(Output::UrgentMail));
    }
}

/// Whether no save is acknowledged sooner if a member in `role` hears `news` at once.
fn can_wait(news: &News, role: Role) -> bool {
    match news {
        News::Statement(statement) => matches!(statement.body, Body::Receipt { .. }),
        News::Settled => role != Role::Device,
        News::Facts(..) => role == Role::Friend,
        News::Epoch { .. } | News::Halted => false,
    }
}
