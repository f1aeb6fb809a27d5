//! Whom a journal waits for, after a mailbox has stored something.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::question::{MailboxRank, Question};
use super::record::{Change, Need};
use super::{Event, Note, Turns, Waking};
use crate::consent::Signed;
use crate::journal::{Cut, Journal, News};
use crate::proposal::Motion;
use crate::relay::Mailboxes;
use crate::relay::stake::Post;
use crate::roster::Seat;
use crate::rows::{RowKey, Rows, Table};
use crate::statement::{Body, Kind, Letter, Section};
use crate::sync::newcomer_phones;
use crate::{PeerKey, Result, Role, Time};

type Needs = Vec<(PeerKey, Need, Urge)>;

#[derive(PartialEq)]
enum Urge {
    Now,
    Spare,
    NoMore,
}

impl Waking {
    /// Keeps the turns that `member` names in its mailbox, where they outlast a restart.
    pub(in crate::relay) fn keep_turns(
        (journal, rows): (&Journal, &mut Rows),
        member: PeerKey,
        turns: Option<Turns>,
    ) -> Result<()> {
        let mut named = named_turns(rows)?;
        if named.get(&member) != turns.as_ref() {
            named.retain(|phone, _| {
                *phone != member && journal.epoch.seats().any(|(_, seat)| seat.phone() == *phone)
            });
            named.extend(turns.map(|turns| (member, turns)));
            rows.put(&RowKey::new(0, Table::Turns), &named)?;
        }
        Ok(())
    }

    /// Notes what follows from the news that `source` brought, once that is committed. `settled` is from
    /// before them.
    pub(in crate::relay) fn note_news(
        self: &Arc<Self>,
        (journal, rows): (&Journal, &mut Rows),
        settled: &Cut,
        source: PeerKey,
        now: Time,
    ) -> Result<Option<Post>> {
        let mut needs = Vec::new();
        let moves_saves = |news: &News| match news {
            News::Statement(statement) => statement.slot().kind.vouches(),
            News::Word(_) => false,
            _ => true,
        };
        if journal.news.iter().any(moves_saves) {
            receipts(journal, &mut needs);
            acknowledgements(journal, settled, &mut needs);
        }
        for news in &journal.news {
            agreement(journal, news, &mut needs);
            questions((journal, rows), (news, source), || self.rank_in(journal), &mut needs)?;
        }
        needs.retain(|(phone, _, urge)| *phone != source || *urge == Urge::NoMore);
        self.note_needs((journal, rows), needs, now)
    }

    /// Notes again whom the journal waits for, if a relay has died between storing news and planning its pushes.
    pub(in crate::relay) fn note_unplanned(
        self: &Arc<Self>,
        (journal, rows): (&Journal, &mut Rows),
        now: Time,
    ) -> Result<Option<Post>> {
        if !self.take_stale_mark(rows, now)? {
            let has_wishes = self.has_stale_wishes(rows, now)?;
            return has_wishes.then(|| self.post((journal, rows), now, Vec::new())).transpose();
        }
        let (open, mut all) = (Section::of(journal.epoch.number), Vec::new());
        for slot in journal.root.recent.iter().map(|item| item.slot) {
            if [Section::STANDING, open].contains(&slot.section)
                && may_ask(slot.kind)
                && let Some(statement) = journal.statement(rows, slot)?
            {
                self.add_asked((journal, rows), &News::Statement(statement), &mut all)?;
            }
        }
        self.note_needs((journal, rows), all, now)
    }

    /// Notes the questions among a twin's goods too, since that twin may be lost with its mark.
    pub(in crate::relay) fn note_twins_news(
        self: &Arc<Self>,
        (journal, rows): (&Journal, &mut Rows),
        (relay, now): (&Mailboxes, Time),
    ) -> Result<Option<Post>> {
        let mut all = Vec::new();
        journal.news.iter().try_for_each(|it| self.add_asked((journal, rows), it, &mut all))?;
        all.retain(|(_, need, _)| need.question().is_some() && !relay.has_new_disk());
        self.note_needs((journal, rows), all, now)
    }

    /// Notes that the journal's newest questions must not be left to its first mailbox.
    pub(in crate::relay) fn note_alone(
        self: &Arc<Self>,
        journal: &Journal,
        now: Time,
    ) -> Option<Post> {
        (self.rank_in(journal) == MailboxRank::Later).then_some(())?;
        let notes = Vec::from_iter(journal.epoch.seats().map(|(_, seat)| {
            let event = Event::Alone { journal: start(journal.id.0) };
            Note { phone: seat.phone(), at_ms: now.monotonic_ms, event }
        }));
        let waking = self.clone();
        Some(Box::new(move || _ = waking.note(notes)))
    }

    /// Adds what follows from a statement that may ask something, as if its author had just brought it.
    fn add_asked(
        &self,
        (journal, rows): (&Journal, &mut Rows),
        news: &News,
        all: &mut Needs,
    ) -> Result<()> {
        if let News::Statement(statement) = news
            && may_ask(statement.slot().kind)
            && let Some((_, author)) =
                journal.epoch.seats().find(|(_, it)| it.key == statement.author)
        {
            let (author, mut needs) = (author.phone(), Vec::new());
            agreement(journal, news, &mut needs);
            questions((journal, rows), (news, author), || self.rank_in(journal), &mut needs)?;
            all.extend(needs.into_iter().filter(|(phone, ..)| *phone != author));
        }
        Ok(())
    }

    fn rank_in(&self, journal: &Journal) -> MailboxRank {
        self.rank.as_ref().map_or(MailboxRank::Only, |rank| rank(journal.id))
    }

    fn note_needs(
        self: &Arc<Self>,
        (journal, rows): (&Journal, &mut Rows),
        needs: Needs,
        now: Time,
    ) -> Result<Option<Post>> {
        if needs.is_empty() {
            return Ok(None);
        }
        let named = named_turns(rows)?;
        let note = |(phone, need, urge)| {
            let (is_spare, turns) = (urge == Urge::Spare, named.get(&phone).copied());
            let change = match urge {
                Urge::Now | Urge::Spare => Change::Wanted { need, is_spare, turns },
                Urge::NoMore => Change::Unwanted(need),
            };
            Note { phone, at_ms: now.monotonic_ms, event: Event::Change(change) }
        };
        self.post((journal, rows), now, needs.into_iter().map(note).collect()).map(Some)
    }
}

fn may_ask(kind: Kind) -> bool {
    matches!(kind, Kind::Proposal | Kind::Stance | Kind::Objections)
}

fn named_turns(rows: &mut Rows) -> Result<BTreeMap<PeerKey, Turns>> {
    Ok(rows.get(&RowKey::new(0, Table::Turns))?.unwrap_or_default())
}

/// Asks as many guardians as the pending saves lack receipts, and keeps the rest as spares.
fn receipts(journal: &Journal, needs: &mut Needs) {
    let (root, circle) = (&journal.root, &journal.epoch.circle);
    let pending =
        || journal.live_branches().map(|(tip, _)| tip).filter(|tip| !root.settled.has(*tip));
    let (need, mut lacking) = (Need::Receipt { journal: start(journal.id.0) }, Vec::new());
    for (seat, cover) in circle.guardians.iter().zip(&root.covers) {
        if pending().all(|tip| cover.has(tip)) || journal.is_revoked(seat.key) {
            needs.push((seat.phone(), need, Urge::NoMore));
        } else {
            lacking.push((journal.count(cover), seat.phone()));
        }
    }
    // Those that hold the least lack the oldest save. Every mailbox comes to the same order.
    lacking.sort_by_key(|(facts, _)| *facts);
    let holders = |tip| root.covers.iter().filter(|cover| cover.has(tip)).count();
    let wanted = circle.quorum().saturating_sub(pending().map(holders).min().unwrap_or(0));
    needs.extend(lacking.into_iter().enumerate().map(|(place, (_, phone))| {
        (phone, need, if place < wanted { Urge::Now } else { Urge::Spare })
    }));
}

/// A device is told once all that it wrote in one log is settled.
fn acknowledgements(journal: &Journal, before: &Cut, needs: &mut Needs) {
    for (tip, branch) in journal.live_branches() {
        if journal.root.settled.has(tip) && !before.has(tip) {
            let author = journal.epoch.devices.iter().find(|it| it.number == branch.tip.log.seat);
            needs.extend(
                author.map(|device| (device.seat.phone(), Need::Acknowledgement, Urge::Now)),
            );
        }
    }
}

/// Guardians are woken for each step, and devices for what a person may want to know or stop.
fn agreement(journal: &Journal, news: &News, needs: &mut Needs) {
    let epoch = &journal.epoch;
    let (guardians, devices) = match news {
        // Only a new set of guardians has anything to do after a commit.
        News::Epoch { number: number @ 1.., .. } => (epoch.dealt == *number, true),
        News::Statement(statement) => match &statement.body {
            Body::Proposal(proposal) => {
                let newcomers = newcomer_phones(epoch, proposal).into_iter();
                needs.extend(newcomers.map(|phone| (phone, Need::Agreement, Urge::Now)));
                (true, proposal.question().is_some())
            }
            Body::Stance(stance) => (stance.asks_since(epoch.generation), true),
            Body::Revoked | Body::Unready(_) => (false, true),
            // No proposal follows a consent to the end.
            _ if Signed::read(statement, epoch).is_some() => (journal.deletion().is_some(), false),
            _ => {
                let kind = statement.slot().kind;
                let is_step = matches!(kind, Kind::Vote | Kind::Ready | Kind::Closing);
                (is_step && statement.epoch == epoch.number, false)
            }
        },
        _ => (false, false),
    };
    let is_woken = |(role, seat): &(Role, &Seat)| match role {
        Role::Guardian => guardians && !journal.is_revoked(seat.key),
        Role::Device => devices,
        Role::Friend => false,
    };
    if guardians || devices {
        needs.extend(
            epoch.seats().filter(is_woken).map(|(_, it)| (it.phone(), Need::Agreement, Urge::Now)),
        );
    }
}

/// A question is shown to the guardians that have not answered it, and to the devices that did not ask it.
/// An objection is shown to the guardians that have not said no. A no asks nothing.
fn questions(
    (journal, rows): (&Journal, &mut Rows),
    (news, source): (&News, PeerKey),
    rank: impl Fn() -> MailboxRank,
    needs: &mut Needs,
) -> Result<()> {
    let News::Statement(statement) = news else { return Ok(()) };
    let (named, is_objection) = match &statement.body {
        Body::Proposal(proposal) => {
            let ends_waits = |it: &&_| journal.ended_by(it).next().is_some();
            let is_asked = match proposal.change().filter(ends_waits) {
                Some(change) => journal.lacks_consent(rows, change)?,
                None => proposal.question().is_some(),
            };
            (Vec::from_iter(is_asked.then(|| proposal.question_id())), false)
        }
        Body::Stance(stance) => {
            let open = stance.requests.iter().filter(|(request, answer)| {
                request.generation == journal.epoch.generation && *answer != Some(false)
            });
            (open.map(|(request, _)| request.id()).collect(), false)
        }
        Body::Objections(questions) => (questions.clone(), true),
        _ => return Ok(()),
    };
    if named.is_empty() {
        return Ok(());
    }
    let poll = journal.poll(rows)?;
    let author = journal.epoch.seats().find(|(_, seat)| seat.key == statement.author);
    let asker = start(author.map_or(source, |(_, seat)| seat.phone()).0);
    for (id, proposal) in poll.proposals.iter().filter(|(_, it)| named.contains(&it.question_id()))
    {
        let is_shown = |(role, seat): &(Role, &Seat)| match (role, &proposal.motion) {
            (Role::Guardian, _) => {
                !journal.is_revoked(seat.key)
                    && !poll.decliners.contains(&(*id, seat.key))
                    && (is_objection || !poll.approvers.contains(&(*id, seat.key)))
            }
            (Role::Device, Motion::Change { proposer, .. }) if *proposer == seat.key => false,
            (role, _) => *role == Role::Device && !is_objection,
        };
        let id = start(proposal.question_id().0) ^ u64::from(is_objection);
        let need = Need::Question(Question::new(start(journal.id.0), id, asker, rank()));
        needs.extend(
            journal.epoch.seats().filter(is_shown).map(|(_, it)| (it.phone(), need, Urge::Now)),
        );
    }
    Ok(())
}

fn start(id: [u8; 32]) -> u64 {
    u64::from_le_bytes(id.as_chunks().0[0])
}
