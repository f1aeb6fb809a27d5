//! Counting the waits of compactions and deletions (R17, R18).
//!
//! Each phone counts by its own steady time. Guardians also say how much they have left, and nobody
//! waits longer than a quorum of them says. So a new guardian, or one that has lost its data
//! folder, does not start again, and devices know when to propose the release.

use crate::consent::Barred;
use crate::journal::{Journal, Poll, Waiting};
use crate::limits::{COMPACTIONS_MAX, GRACE_S};
use crate::node::env::heard::Heard;
use crate::node::{Env, Guardian};
use crate::proposal::{Change, Proposal};
use crate::rows::Table;
use crate::statement::{Body, Kind, Letter, Section, Slot, Statement};
use crate::{Answer, Event, Hash, Result, SeatKey};

/// A guardian change may make a wait this much longer, besides the time until the newcomers wake.
const STALE_S: u64 = 3600;

impl Heard {
    /// Starts the waits that are new, and shortens each to what a quorum has left.
    pub(in crate::node) fn time_compactions(
        &mut self,
        env: &mut Env,
        journal: &mut Journal,
    ) -> Result<()> {
        let (phone, compactions) =
            (Hash(env.vault.phone().public()).short(), &mut journal.root.compactions);
        if compactions.timed_by.replace(phone).is_some_and(|other| other != phone) {
            compactions.plan = Default::default();
            for waiting in &mut compactions.waiting {
                *waiting = Waiting {
                    since: waiting.since,
                    deletes: waiting.deletes,
                    ..Waiting::new(waiting.epoch, waiting.unasked)
                };
            }
            journal.dirty = true;
        }
        let items = journal.root.recent.iter().filter(|item| item.slot.kind == Kind::Waits);
        let heard = items.fold(0u64, |sum, item| sum.wrapping_add(item.id));
        let is_news = journal.root.compactions.waiting.iter().any(|waiting| waiting.heard != heard);
        let said =
            is_news.then(|| journal.statements(&mut env.rows, Section::STANDING, Kind::Waits));
        let (said, quorum) = (said.transpose()?, journal.epoch.quorum());
        for waiting in &mut journal.root.compactions.waiting {
            journal.dirty |= waiting.owed_s > 0 || is_news;
            waiting.start(env.end_of_wait(0));
            if let Some(said) = &said {
                let said = said.iter().filter_map(|said| {
                    let mut seats =
                        journal.epoch.circle.guardians.iter().chain(&journal.epoch.leavers);
                    Some((seats.find(|seat| seat.key == said.author)?.phone(), &said.body))
                });
                waiting.hear(said, quorum, env.end_of_wait(0));
                waiting.heard = heard;
            }
            self.wait_until(env, waiting.until_s);
        }
        Ok(())
    }
}

impl Guardian<'_> {
    /// Says what this guardian has left to wait: when a wait ends or grows, and for newcomers.
    pub(super) fn publish_waits(&mut self, journal: &mut Journal) -> Result<()> {
        self.heard.time_compactions(self.env, journal)?;
        // It starts to count as soon as a yes is final.
        self.put_off_for_recovery(journal)?;
        let me = self.env.vault.record(journal.id)?.guardian_in(&journal.epoch.circle);
        let (now_s, epoch, dealt) =
            (self.env.steady_s(), journal.epoch.number, journal.epoch.dealt);
        let is_news = |waiting: &Waiting| {
            let (said_in, was_over) = waiting.said.unwrap_or((waiting.epoch, false));
            said_in < waiting.since.max(dealt) || was_over != (waiting.left_s(now_s) == 0)
        };
        let Some((_, seat)) = me else { return self.clear_waits_as_leaver(journal) };
        self.env.publish_dates(journal, seat)?;
        self.publish_bars(journal, seat)?;
        if !journal.root.compactions.waiting.iter().any(is_news)
            && !self.must_hand_on(journal, seat)?
        {
            return Ok(());
        }
        let mut left_s = Vec::new();
        for waiting in &mut journal.root.compactions.waiting {
            waiting.said = Some((epoch, waiting.left_s(now_s) == 0));
            left_s.push((waiting.epoch, waiting.left_s(now_s)));
        }
        left_s.truncate(COMPACTIONS_MAX);
        self.env.say(journal, seat, 0, Body::Waits { epoch, left_s })?;
        Ok(())
    }

    /// A leaver can decline no more. It names the waits that it had no bar against, for the newcomers.
    fn clear_waits_as_leaver(&mut self, journal: &mut Journal) -> Result<()> {
        let Some(seat) = self.env.seat_as_leaver(journal) else { return Ok(()) };
        let lowered = self.env.earlier_lowering(journal)?;
        let mut answers = self.env.vault.record(journal.id)?.guardian.answers.clone();
        // It may have slept since before a wait began.
        self.env.review_new_waits(journal, seat, &mut answers)?;
        let free = journal.root.compactions.waiting.iter().take(COMPACTIONS_MAX);
        let free =
            free.filter(|it| !answers.bars(&[it.epoch]) && !answers.has_missed(it.epoch, lowered));
        let left_s = Vec::from_iter(free.map(|it| (it.epoch, it.left_s(self.env.steady_s()))));
        if !left_s.is_empty() && self.env.parting_word(journal)?.is_none() {
            self.env.say(journal, seat, 0, Body::Waits { epoch: journal.epoch.number, left_s })?;
        }
        Ok(())
    }

    /// Keeps its answers in step with the waits, and tells the devices which of those need its yes.
    fn publish_bars(&mut self, journal: &mut Journal, seat: SeatKey) -> Result<()> {
        let answers = self.env.answers(journal)?;
        let waits = journal.root.compactions.waiting.iter().map(|it| it.epoch);
        let dealt = journal.epoch.dealt;
        let cleared = waits
            .clone()
            .filter(|it| *it < dealt && answers.clears(*it) && !answers.has_missed(*it, dealt));
        let barred = Barred {
            cleared: cleared.map(|wait| (wait, dealt)).collect(),
            waits: waits.filter(|wait| answers.bars(&[*wait])).collect(),
        };
        self.env.keep_answers(journal, answers)?;
        let said = journal.letter::<Barred>(&mut self.env.rows, seat, None)?;
        if said.unwrap_or_default() != barred {
            self.env.say(journal, seat, 0, barred.body())?;
        }
        Ok(())
    }

    /// Whether a guardian change is proposed, and what this guardian last said is out of date. It may
    /// have no seat to speak from afterwards.
    fn must_hand_on(&mut self, journal: &Journal, seat: SeatKey) -> Result<bool> {
        let waiting = &journal.root.compactions.waiting;
        let is_deal = |it: &Proposal| matches!(it.change(), Some(Change::Deal { .. }));
        if waiting.is_empty() || !journal.poll(&mut self.env.rows)?.proposals.values().any(is_deal)
        {
            return Ok(false);
        }
        let said = journal.statement(&mut self.env.rows, Slot::new(0, Kind::Waits, seat, 0))?;
        let Some(Body::Waits { left_s: said, .. }) = said.map(|it| it.body) else {
            return Ok(true);
        };
        Ok(waiting.iter().take(COMPACTIONS_MAX).any(|it| {
            let most_s = it.left_s(self.env.steady_s()) + STALE_S;
            !said.iter().any(|(epoch, left_s)| *epoch == it.epoch && *left_s < most_s)
        }))
    }

    /// Whether this guardian holds back its approval of `change` for the sake of R17 or R18.
    pub(super) fn holds_back(
        &mut self,
        journal: &Journal,
        poll: &Poll,
        change: &Change,
    ) -> Result<bool> {
        if let Change::Compact(compaction) = change {
            // Devices can check it only once they have its heads.
            return Ok(compaction.is_unasked()
                && !journal.has_settled_heads_of(&mut self.env.rows, compaction)?);
        }
        if journal.ended_by(change).next().is_none() {
            return Ok(false);
        }
        // A removal must not come too late, nor a recovery that it has said yes to.
        let cancels =
            |change: &Change| matches!(change, Change::CancelCompactions | Change::RemoveDevice(_));
        Ok(!self.env.are_waits_over(journal, change)
            // An objection stands across epochs, so a thief cannot outrun it by rotating.
            || journal.opposition(&mut self.env.rows)?.objects
            || poll.proposals.values().filter_map(Proposal::change).any(cancels)
            || self.put_off_for_recovery(journal)?)
    }

    /// Tells its app when a wait is over that can end only with its person's yes.
    pub(super) fn tell_of_second_question(&mut self, journal: &Journal) -> Result<()> {
        let mut asked = None;
        if journal.root.compactions.waiting.iter().any(|it| it.left_s(self.env.steady_s()) == 0) {
            let poll = journal.poll(&mut self.env.rows)?;
            let ids = self.env.second_questions(journal, &poll)?;
            let ids = Vec::from_iter(ids.into_iter().map(Proposal::question_id));
            asked = (!ids.is_empty()).then(|| Hash::of("kinfold 1 questions", &ids));
        }
        if asked != self.env.vault.record(journal.id)?.guardian.told {
            self.env.vault.guardian_mut(journal.id)?.tell_of_questions(asked);
            self.env.emit(Event::Asked(journal.id));
        }
        Ok(())
    }

    /// Whether a yes of this guardian's to a recovery is held back, or became final or lapsed in
    /// the last 30 days. One that is older may be to a request that was given up.
    fn put_off_for_recovery(&mut self, journal: &Journal) -> Result<bool> {
        let requests = self.env.vault.record(journal.id)?.guardian.requests.iter();
        let open = requests.filter(|(request, _)| request.generation >= journal.epoch.generation);
        if open.clone().any(|(_, answer)| matches!(answer, Answer::Waiting(_))) {
            return Ok(true);
        }
        let mut yeses = Vec::new();
        for (id, answer) in Vec::from_iter(open.map(|(request, answer)| (request.id(), *answer))) {
            match answer {
                Answer::Approved => yeses.push(id),
                // Under a name of its own, so that the days begin again if it becomes final.
                Answer::Open if self.env.is_asked_again(journal, id)? => {
                    yeses.push(Hash::of("kinfold 1 lapsed yes", &id));
                }
                _ => {}
            }
        }
        if yeses.is_empty() {
            return Ok(false);
        }
        // Steady time is one phone's own. If the row is lost, the 30 days begin again.
        let yeses = Hash::of("kinfold 1 yeses", &(self.env.vault.phone().public(), yeses));
        let row = journal.key(Table::Yeses);
        let until_s = match self.env.rows.get::<(Hash, u64)>(&row)? {
            Some((timed, until_s)) if timed == yeses => until_s,
            _ => {
                let until_s = self.env.end_of_wait(GRACE_S);
                self.env.rows.put(&row, &(yeses, until_s))?;
                until_s
            }
        };
        Ok(!self.heard.wait_until(self.env, until_s))
    }
}

impl Env {
    /// What this phone has said of the waits since it heard that it is a leaver.
    pub(in crate::node) fn parting_word(&mut self, journal: &Journal) -> Result<Option<Statement>> {
        let Some(seat) = self.seat_as_leaver(journal) else { return Ok(None) };
        let said = journal.statement(&mut self.rows, Slot::new(0, Kind::Waits, seat, 0))?;
        Ok(said.filter(
            |it| matches!(it.body, Body::Waits { epoch, .. } if epoch >= journal.epoch.dealt),
        ))
    }

    /// The seat that it has lost in the last guardian change, while a wait from before that is open.
    fn seat_as_leaver(&self, journal: &Journal) -> Option<SeatKey> {
        journal.root.compactions.waiting.iter().find(|it| it.epoch < journal.epoch.dealt)?;
        let record = self.vault.records().get(&journal.id)?;
        let mut leavers = journal.epoch.leavers.iter().map(|it| it.key);
        leavers.find(|it| record.seats.contains(it) && !journal.is_revoked(*it))
    }

    /// Whether the chain has room for `change`, which needs no yes. Whatever ends a wait always fits,
    /// since each wait took room or yeses to begin.
    pub(in crate::node) fn has_room_for(&self, journal: &Journal, change: &Change) -> bool {
        let ends = matches!(change, Change::End | Change::CancelCompactions);
        (ends && !journal.root.compactions.waiting.is_empty())
            || self.quota().may_approve_unasked(journal, &self.rows)
    }
}
