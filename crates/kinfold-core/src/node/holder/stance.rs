//! What a guardian says across epochs: its answers to requests, its take-over and its share.

use crate::journal::Journal;
use crate::node::Node;
use crate::node::questions::UNTIMED;
use crate::statement::{Body, Stance};
use crate::{Answer, Hash, Result};

impl Node {
    /// Publishes this guardian's stance if it has changed.
    pub(super) fn publish_stance(&mut self, journal: &mut Journal) -> Result<()> {
        let (id, dealt, generation) = (journal.id, journal.epoch.dealt, journal.epoch.generation);
        let Some(me) = self.keeper.record(id)?.guardian_in(&journal.epoch.circle) else {
            return Ok(());
        };
        self.age_requests(journal)?;
        if journal.root.local.checked.is_none_or(|(checked, _)| checked != dealt) {
            let deal = self.deal_at(journal, dealt)?;
            let good = self
                .open_share(id, &deal, me)
                .is_some_and(|share| deal.group.check_share(me.0, &share));
            journal.root.local.checked = Some((dealt, good));
            journal.dirty = true;
        }
        if self.keeper.record(id)?.guardian.taken_over < dealt
            && journal.take_over(&mut self.rows, journal.epoch.number)?.is_some()
        {
            // The leavers drop their copies on the strength of this, so it binds like a receipt.
            let guardian = &mut self.keeper.record_mut(id)?.guardian;
            guardian.taken_over = dealt;
            guardian.held = journal.closing_heads();
        }

        let resigned_until_s = self.notice_to_publish(journal, me.1)?;
        let guardian = &self.keeper.record(id)?.guardian;
        let current =
            guardian.requests.iter().filter(|(request, _)| request.generation == generation);
        let said = |answer: &Answer| match answer {
            Answer::Approved => Some(true),
            Answer::Declined => Some(false),
            Answer::Open | Answer::Waiting(_) => None,
        };
        let stance = Stance {
            taken_over: guardian.taken_over,
            requests: current.map(|(request, answer)| (request.clone(), said(answer))).collect(),
            bad_share: journal.root.local.checked == Some((dealt, false)),
            resigned_until_s,
        };
        if guardian.stance.is_some() || stance != Stance::default() {
            let hash = Some(Hash::of("kinfold 1 stance", &(me.1, &stance)));
            if hash != guardian.stance {
                self.say(journal, me.1, 0, Body::Stance(stance))?;
                self.keeper.record_mut(id)?.guardian.stance = hash;
            }
        }
        Ok(())
    }

    /// Forgets the requests of past generations, and releases each yes whose wait is over.
    fn age_requests(&mut self, journal: &Journal) -> Result<()> {
        let latest_s = self.end_of_wait(journal.epoch.circle.wait_s);
        let mut requests = self.keeper.record(journal.id)?.guardian.requests.clone();
        requests.retain(|(request, _)| request.generation >= journal.epoch.generation);
        for (request, answer) in &mut requests {
            match *answer {
                Answer::Waiting(UNTIMED) => {
                    *answer = self.timed_yes(journal);
                    self.due.insert(journal.id);
                }
                Answer::Waiting(until_s) if self.has_waited(journal.id, until_s) => {
                    *answer = Answer::Approved;
                }
                // 0.5.0 may have timed it by a wall clock that was far ahead.
                Answer::Waiting(until_s) if request.generation == journal.epoch.generation => {
                    *answer = Answer::Waiting(until_s.min(latest_s));
                }
                _ => {}
            }
        }
        if requests != self.keeper.record(journal.id)?.guardian.requests {
            self.keeper.record_mut(journal.id)?.guardian.requests = requests;
        }
        Ok(())
    }
}
