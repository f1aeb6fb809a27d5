//! When a device proposes a release, and when it has its owner ask the guardians for one (R17).

use super::compact::GIVE_WAY_S;
use crate::journal::{Journal, Poll, Waiting};
use crate::limits::COMPACTIONS_MAX;
use crate::node::{DAY_S, Owner};
use crate::proposal::{Change, Proposal};
use crate::{Event, Hash, Result, SeatKey, text};

/// Other devices have this long after a wait to consent, before people are asked in their place.
const CONSENT_PATIENCE_S: u64 = 7 * DAY_S;
/// After a release that took yeses, a device asks for no other for this long, unless space is low.
const REST_S: u64 = 90 * DAY_S;

/// The compactions whose release a device wants to propose.
pub(super) struct Due {
    pub epochs: Vec<u64>,
    /// The steady time at which the first of their waits was over.
    pub since_s: u64,
    pub needs_yeses: bool,
}

impl Due {
    /// Whether an open release will do for now. One that lacks consent may never win, so it does not
    /// stand in for one that has it.
    pub fn is_proposed(&self, poll: &Poll) -> bool {
        let mut open = poll.proposals.values().map(released).filter(|it| !it.is_empty());
        open.any(|epochs| self.needs_yeses || epochs.iter().all(|it| self.epochs.contains(it)))
    }
}

impl Owner<'_> {
    pub(super) fn due_release(&mut self, journal: &Journal) -> Result<Option<Due>> {
        let mut over = self.waits_to_end(journal)?;
        over.retain(|it| !it.deletes);
        if over.is_empty() {
            return Ok(None);
        }
        let (consents, now_s) = (journal.consents(&mut self.env.rows)?, self.env.steady_s());
        // A wait that a guardian bars goes into a release of its own, so that it holds up no other.
        let barred = journal.barred_waits(&mut self.env.rows)?;
        let is_barred =
            |it: &&Waiting| barred.contains(&it.epoch) && consents.case(it).has_consent();
        let has_consent = |it: &&Waiting| consents.case(it).has_consent() && !is_barred(it);
        let lacks_it = |it: &&Waiting| {
            !consents.case(it).may_get_consent()
                || now_s >= it.until_s.saturating_add(CONSENT_PATIENCE_S)
        };
        let needs_yeses = !over.iter().any(has_consent);
        if !needs_yeses {
            over.retain(has_consent);
        } else if !(self.needs_space(journal) && over.iter().any(lacks_it)) {
            // The owner or all her devices want these, so they need not wait for a full journal.
            over.retain(|it| is_barred(it) || (!it.unasked && lacks_it(it)));
        }
        let epochs = over.iter().map(|it| it.epoch).collect();
        Ok(over.iter().map(|it| it.until_s).min().map(|since_s| Due {
            epochs,
            since_s,
            needs_yeses,
        }))
    }

    /// Call it as a release is proposed.
    pub(super) fn note_asking(&mut self, journal: &Journal, due: &Due) -> Result<()> {
        let first = due.epochs.first().filter(|_| due.needs_yeses);
        let asked = first.map(|first| (*first, self.env.steady_s()));
        self.env.change_consenting(journal.id, |it| it.asked = asked.or(it.asked))
    }

    /// Whether this device's question leaves out a wait that has become `due`, and has had no yes for two
    /// weeks. It then ends the epoch and asks anew, so that one round of calls frees everything.
    pub(super) fn asks_too_little(
        &self,
        journal: &Journal,
        poll: &Poll,
        seat: SeatKey,
        due: &Due,
    ) -> bool {
        let asked = self.env.consenting(journal.id).asked;
        let is_in_vain = |it: &Proposal| {
            !released(it).is_empty()
                && poll.approvals(it.id()) == 0
                && due.epochs.iter().any(|epoch| !released(it).contains(epoch))
        };
        due.needs_yeses
            && asked.is_some_and(|(_, at_s)| self.env.steady_s().abs_diff(at_s) >= GIVE_WAY_S)
            && poll.made_by(seat).next().is_some()
            && poll.proposals.values().all(is_in_vain)
    }

    /// The open question that would end waits to which this device has consented.
    pub(in crate::node) fn question_to_read_out(
        &mut self,
        journal: &Journal,
    ) -> Result<Option<Hash>> {
        if self.env.device(journal).is_none() {
            return Ok(None);
        }
        let over = self.waits_to_end(journal)?;
        let is_proposed = journal.root.recent.iter().any(|it| it.slot.kind.is_passing());
        if over.is_empty() || !(is_proposed || journal.deletion().is_some()) {
            return Ok(None);
        }
        let poll = journal.poll(&mut self.env.rows)?;
        let is_wanted = |it: &Waiting| over.iter().any(|own| own.epoch == it.epoch);
        let mut asked = self.env.second_questions(journal, &poll)?.into_iter();
        let found =
            asked.find(|it| it.change().is_some_and(|it| journal.ended_by(it).all(is_wanted)));
        Ok(found.map(|it| it.question_id()))
    }

    /// Gives the app the code of that question: at once, and then once a day.
    pub(in crate::node::owner) fn tell_of_question(&mut self, journal: &Journal) -> Result<()> {
        let Some(id) = self.question_to_read_out(journal)? else { return Ok(()) };
        let (told, now_s) = (self.env.consenting(journal.id).told, self.env.steady_s());
        if told.is_none_or(|(told, at_s)| told != id || now_s.abs_diff(at_s) >= DAY_S) {
            self.env.change_consenting(journal.id, |it| it.told = Some((id, now_s)))?;
            self.env.emit(Event::YesesNeeded { code: text::short_code(&id) });
        }
        Ok(())
    }

    /// Whether the journal is full enough to trouble people, or no further compaction could wait.
    fn needs_space(&self, journal: &Journal) -> bool {
        // The journal may be as full again within days, since later waits go on ending.
        let rests = self.env.consenting(journal.id).asked.is_some_and(|(epoch, at_s)| {
            journal.waiting_compaction(epoch).is_none()
                && self.env.steady_s().abs_diff(at_s) < REST_S
        });
        (journal.fill(&self.env.config.limits).is_filling() && !rests)
            || self.is_space_low(journal)
            || journal.root.compactions.waiting.len() >= COMPACTIONS_MAX / 2
    }
}

fn released(proposal: &Proposal) -> &[u64] {
    proposal.change().map_or(&[], Change::released)
}
