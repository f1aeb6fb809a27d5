//! What a guardian says across epochs: its answers to requests, its take-over and its share.

use crate::journal::Journal;
use crate::limits::MAILBOX_PATIENCE_S;
use crate::node::Guardian;
use crate::node::env::heard::{LOOK_EVERY_S, Want};
use crate::node::env::record::Notice;
use crate::node::env::stance_holders::Stage;
use crate::node::questions::UNTIMED;
use crate::proposal::Motion;
use crate::statement::{Body, Stance};
use crate::{Answer, Event, Hash, JournalId, Request, Result};

/// A phone that stays online looks at least this often in one wait.
const LOOKS_MIN: u64 = 4;

impl Guardian<'_> {
    /// Publishes this guardian's stance if it has changed.
    pub(super) fn publish_stance(&mut self, journal: &mut Journal) -> Result<()> {
        let (id, dealt, generation) = (journal.id, journal.epoch.dealt, journal.epoch.generation);
        let Some(me) = self.env.vault.record(id)?.guardian_in(&journal.epoch.circle) else {
            return Ok(());
        };
        self.age_requests(journal)?;
        if journal.root.local.checked.is_none_or(|(checked, _)| checked != dealt) {
            let deal = self.env.deal_at(journal, dealt)?;
            let good = self
                .env
                .open_share(id, &deal, me)
                .is_some_and(|share| deal.group.check_share(me.0, &share));
            journal.root.local.checked = Some((dealt, good));
            journal.dirty = true;
        }
        if self.env.vault.record(id)?.guardian.taken_over < dealt
            && !self.is_to_drop(id)?
            && !self.env.lacks_handovers(journal)?
        {
            self.take_over_deal(journal)?;
        }

        let guardian = &self.env.vault.record(id)?.guardian;
        let current =
            guardian.requests.iter().filter(|(request, _)| request.generation <= generation);
        let said = |answer: &Answer| match answer {
            Answer::Approved => Some(true),
            Answer::Declined => Some(false),
            Answer::Open | Answer::Waiting(_) => None,
        };
        let stance = Stance {
            taken_over: guardian.taken_over,
            requests: current.map(|(request, answer)| (request.clone(), said(answer))).collect(),
            bad_share: journal.root.local.checked == Some((dealt, false)),
            resigned_until_s: guardian.notice.map(Notice::until_s),
        };
        if guardian.stance.is_some() || stance != Stance::default() {
            let hash = Hash::of("kinfold 1 stance", &(me.1, &stance));
            if Some(hash) != guardian.stance {
                let is_open = stance.requests.iter().any(|(_, said)| said.is_none());
                let drops = guardian.notice == Some(Notice::Drops);
                self.env.say(journal, me.1, 0, Body::Stance(stance))?;
                self.env.vault.guardian_mut(id)?.publish_stance(hash);
                if drops || (is_open && journal.epoch.circle.wait_s > 0) {
                    self.speak_up(id)?;
                }
            }
        }
        self.time_yeses(journal)
    }

    /// Notes news for the owner, for which neither an earlier answer nor earlier patience counts.
    fn speak_up(&mut self, id: JournalId) -> Result<()> {
        if self.env.vault.record(id)?.guardian.unheard_until_s.is_some() {
            let until_s = self.env.end_of_wait(MAILBOX_PATIENCE_S);
            self.env.vault.guardian_mut(id)?.wait_to_be_heard(Some(until_s));
        }
        self.heard.want(self.env, Want::AskAgain);
        Ok(())
    }

    /// Whether a peer has answered through which this guardian's news reaches the owner. A spare or a
    /// relay of its own app will do only after some patience, so that lost mailboxes stop nothing.
    pub(super) fn wait_to_be_heard(&mut self, id: JournalId) -> Result<bool> {
        if !self.heard.has_fetched {
            return Ok(false);
        }
        let before = self.env.vault.record(id)?.guardian.unheard_until_s;
        let until_s = before.unwrap_or(self.env.end_of_wait(MAILBOX_PATIENCE_S));
        let unheard = (!self.heard.has_shared_peer).then_some(until_s);
        if unheard.is_some() {
            self.heard.want(self.env, Want::SharedPeer);
        }
        if unheard != before {
            self.env.vault.guardian_mut(id)?.wait_to_be_heard(unheard);
        }
        Ok(unheard.is_none()
            || (self.heard.wait_until(self.env, until_s) && self.heard.has_fetched))
    }

    /// Starts the wait of each yes, once a peer holds the stance that names its request.
    fn time_yeses(&mut self, journal: &Journal) -> Result<()> {
        let (wait_s, since_s) = (journal.epoch.circle.wait_s, self.heard.since_s.unwrap_or(0));
        if wait_s == 0 {
            return Ok(());
        }
        for (request, answer) in self.env.vault.record(journal.id)?.guardian.requests.clone() {
            let (id, now_s) = (request.id(), self.env.steady_s());
            if !self.env.held_back(journal).contains(&id) {
                continue;
            }
            if answer == Answer::Waiting(UNTIMED)
                && self.env.with_stance_holders(journal, id, |it| it.is_shown_since(since_s))?
            {
                self.env.with_stance_holders(journal, id, |it| it.begin(now_s))?;
                let timed = Answer::Waiting(self.env.end_of_wait(wait_s).min(UNTIMED - 1));
                self.env.vault.guardian_mut(journal.id)?.answer_request(&request, timed)?;
                self.env.due.insert(journal.id);
            }
        }
        Ok(())
    }

    /// What becomes of a yes that was to be held back `until_s`, given how long peers have shown its request.
    fn count_wait(&mut self, journal: &Journal, request: &Request, until_s: u64) -> Result<Answer> {
        let devices = journal.epoch.devices.iter().map(|it| it.seat.phone());
        let devices = Vec::from_iter(devices.filter(|it| *it != request.seat.phone()));
        let (wait_s, now_s) = (journal.epoch.circle.wait_s, self.env.steady_s());
        let has_heard_all = !(self.heard.put_off_vote(self.env) || self.heard.is_fetching);
        let ((counted_s, left_s), looked_s, stage) =
            self.env.with_stance_holders(journal, request.id(), |it| {
                (it.count((wait_s, &devices), has_heard_all, now_s), it.looked_s(), it.stage)
            })?;
        if stage == Stage::AskedAgain {
            self.env.emit(Event::Asked(journal.id));
            return Ok(Answer::Open);
        }
        // 0.5.0 may have timed it by a wall clock that was far ahead.
        let latest_s = self.env.end_of_wait(wait_s).min(UNTIMED - 1);
        let until_s = until_s.max(counted_s.saturating_add(left_s)).min(latest_s);
        // A break costs all the time since the last look.
        self.heard.wait_until(self.env, looked_s + (wait_s / LOOKS_MIN).clamp(1, LOOK_EVERY_S));
        let is_over = self.heard.wait_until(self.env, until_s) && left_s == 0;
        Ok(if is_over { Answer::Approved } else { Answer::Waiting(until_s) })
    }

    /// Takes over from the last guardian change's leavers, if it holds all that it needs to.
    fn take_over_deal(&mut self, journal: &Journal) -> Result<()> {
        let Some(closings) =
            self.heard.closings_to_take_over(self.env, journal, journal.epoch.number)?
        else {
            let is_awaited = journal.relievers(&mut self.env.rows)?.len() < journal.epoch.quorum();
            if is_awaited {
                self.heard.want(self.env, Want::FetchClosed);
            }
            return Ok(());
        };
        // The leavers drop their copies on the strength of this, so it binds like a receipt. It
        // may still owe a closing, for which its earlier receipts go on binding.
        let guardian = &self.env.vault.record(journal.id)?.guardian;
        let owed = guardian.next_closing.min(journal.epoch.number);
        let owed = journal.epoch_at(&mut self.env.rows, owed)?;
        if let Some(held) =
            journal.heads_to_close(&mut self.env.rows, &owed, [&closings, &[]], &guardian.held)?
        {
            self.env.vault.guardian_mut(journal.id)?.take_over(journal.epoch.dealt, held);
            self.env.vouch_for_handovers(journal)?;
        }
        Ok(())
    }

    /// Forgets the requests of past generations, and releases each yes whose wait is over.
    ///
    /// It keeps its yes to the recovery that began this generation. Its stance may reach a replica
    /// that never gets that commit, and whose guardians must then agree on it again (R12).
    fn age_requests(&mut self, journal: &Journal) -> Result<()> {
        let (generation, mut won) = (journal.epoch.generation, None);
        let mut requests = self.env.vault.record(journal.id)?.guardian.requests.clone();
        if requests.iter().any(|(request, _)| request.generation < generation)
            && generation != journal.epoch.dealt
            && let Motion::Recover(request) =
                journal.winner(&mut self.env.rows, generation - 1)?.motion
        {
            won = Some((request, Answer::Approved));
        }
        requests.retain(|asked| asked.0.generation >= generation || Some(asked) == won.as_ref());
        for (request, answer) in &mut requests {
            match *answer {
                // Nobody can see it yet, and the roster that sets its wait has yet to come.
                Answer::Waiting(_) | Answer::Approved if request.generation > generation => {
                    *answer = Answer::Waiting(UNTIMED);
                }
                Answer::Waiting(UNTIMED) if journal.epoch.circle.wait_s == 0 => {
                    *answer = Answer::Approved;
                }
                Answer::Waiting(UNTIMED) => {}
                Answer::Waiting(until_s) => *answer = self.count_wait(journal, request, until_s)?,
                _ => {}
            }
        }
        if requests != self.env.vault.record(journal.id)?.guardian.requests {
            self.env.vault.guardian_mut(journal.id)?.age_requests(requests);
        }
        Ok(())
    }
}
