//! Whether the data folder holds all that the vault remembers of a journal (R14).

use crate::journal::{Ancestry, Journal};
use crate::node::env::patience::Awaited;
use crate::node::{Env, Repairer, guardian, owner};
use crate::rows::Dirty;
use crate::{Event, Head, Lane, Result, Role};

impl Repairer<'_> {
    /// Ends "catching up" once the store holds all that the vault remembers (R14).
    pub(in crate::node) fn catch_up(&mut self, journal: &mut Journal) -> Result<()> {
        let was_behind = self.env.vault.record(journal.id)?.is_behind();
        let has_caught_up = was_behind && self.holds_all_remembered(journal)?;
        // A device's operations, keys and saves rest on the commits that it holds, and no read may need a write.
        self.remember_roster(journal)?;
        if self.env.own_journal() == Some(journal.id) {
            self.review_missing(journal, (was_behind, was_behind && !has_caught_up))?;
            if has_caught_up {
                owner(self.env, self.net, self.state).doubt_index(journal)?;
                journal.recount_room(&mut self.env.rows, &self.env.config.limits)?;
            }
        } else if self.env.is_former(journal.id) {
            self.review_missing(journal, (was_behind, was_behind && !has_caught_up))?;
        }
        if !has_caught_up {
            return Ok(());
        }
        self.env.vault.record_mut(journal.id)?.catch_up();
        guardian(self.env, self.net, journal.id).forget_pending(journal)?;
        guardian(self.env, self.net, journal.id).restore_vote(journal)?;
        self.env.emit(Event::Settled(journal.id));
        if self.env.own_journal() == Some(journal.id) {
            // Reads were refused until now, also of keys that no fact has changed.
            self.env.emit(Event::Changed(None));
        }
        journal.try_commit(&mut self.env.rows)
    }

    /// Whether a read may show its epoch. On a full disk that is only one which a wake has bound.
    pub(in crate::node) fn bind_roster(&mut self, journal: &Journal) -> Result<bool> {
        let is_new = journal.root.chain > self.env.vault.record(journal.id)?.chain;
        Ok(!(is_new && self.env.is_disk_full()) && self.remember_roster(journal)?)
    }

    /// Whether its epoch is surely no older than one that it has shown. If so, the vault remembers it.
    fn remember_roster(&mut self, journal: &Journal) -> Result<bool> {
        let record = self.env.vault.record(journal.id)?;
        if record.is_stale() || journal.root.chain < record.chain {
            return Ok(false);
        }
        if journal.root.chain > record.chain {
            self.env.vault.record_mut(journal.id)?.rely_on_commits(journal.root.chain);
        }
        Ok(true)
    }

    fn holds_all_remembered(&mut self, journal: &Journal) -> Result<bool> {
        let record = self.env.vault.record(journal.id)?;
        let keyless = record.device.ready
            && journal.root.local.newest_key.is_none()
            && self.env.device(journal).is_some();
        // What it showed may have come back without bodies, ahead of what replaced it. A guardian
        // shows no values, so that does not hold it up.
        let shows_values = record.role == Role::Device;
        if journal.root.chain < record.chain
            || keyless
            || (shows_values && !journal.has_settled_releases(&mut self.env.rows)?)
        {
            return Ok(false);
        }
        let shown = journal.find_all(&mut self.env.rows, &record.shown)?;
        if !shown.is_some_and(|shown| journal.root.settled.covers(&shown.ancestors))
            || journal.find_all(&mut self.env.rows, &record.guardian.held)?.is_none()
        {
            return Ok(false);
        }
        Ok(true)
    }

    /// Keeps a device unsure while it lacks saves of its own that a peer may have. A draft has no
    /// peers.
    fn review_missing(
        &mut self,
        journal: &Journal,
        (was_behind, is_behind): (bool, bool),
    ) -> Result<()> {
        let record = self.env.vault.record(journal.id)?;
        if !was_behind && !record.device.unsure {
            return Ok(());
        }
        let (device, is_draft) = (record.device.clone(), record.founding.is_some());
        let heard = self.net.heard(self.env, journal.id);
        let is_asked = heard.has_drained;
        if was_behind {
            self.env.forget_wait(journal, Awaited::OwnSaves)?;
        }
        if !was_behind && !is_asked && device.saves_meanwhile {
            return Ok(());
        }
        let waits = |head: &Head| journal.root.local.waiting.iter().any(|it| it.log == head.log);
        let saves = Vec::from_iter(device.saves().copied());
        let mut missing = journal.not_held(&mut self.env.rows, &saves)?;
        missing.retain(|it| {
            !is_asked || waits(it) || self.net.awaits_lost(self.env, journal.id, it.log)
        });
        let unsure = !is_draft && !missing.is_empty();
        let is_overdue = unsure
            && heard.has_fetched
            && !is_behind
            && heard.has_waited_in_vain(self.env, journal, (Awaited::OwnSaves, 0), &missing)?;
        let awaits_large = unsure
            && is_asked
            && missing.iter().all(|head| head.log.lane == Lane::Bulk && waits(head))
            && self.env.parked(journal.id)?.is_empty();
        // Its next saves dismiss those, so they need not hold those up.
        let saves_meanwhile = awaits_large || is_overdue;
        if (unsure, saves_meanwhile) != (device.unsure, device.saves_meanwhile) {
            let was_refusing = device.unsure && !device.saves_meanwhile;
            self.env.vault.device_mut(journal.id)?.review_missing(unsure, saves_meanwhile);
            self.env.emit(Event::Settled(journal.id));
            if was_refusing {
                self.env.emit(Event::Changed(None));
            }
        }
        Ok(())
    }
}

impl Env {
    /// Makes the vault remember the view that is about to be shown.
    pub(in crate::node) fn bind_view(&mut self, journal: &Journal) -> Result<()> {
        if self.index_unsynced {
            self.rows.dirty = Dirty::Yes;
        }
        let record = self.vault.record(journal.id)?;
        // A device looks up its own saves by their logs, until it has shown all of a log.
        let own = |log| record.has_written(log);
        let shown = journal.heads_keeping(&mut self.rows, &journal.root.settled, own)?;
        if (&record.shown, record.chain) != (&shown, journal.root.chain) {
            self.vault.note_shown(journal.id, shown, journal.root.chain)?;
            self.forget_shown_writes(journal)?;
        }
        Ok(())
    }

    /// Whether the last view that the vault remembers names `head` or a later fact of its fork.
    pub(in crate::node) fn has_shown(
        &mut self,
        journal: &Journal,
        head: &Head,
    ) -> Result<Ancestry> {
        journal.ancestry(&mut self.rows, head, &self.vault.record(journal.id)?.shown)
    }

    /// After any loss, this device fetches what it has shown before it saves. So it need not name those.
    fn forget_shown_writes(&mut self, journal: &Journal) -> Result<()> {
        let (record, mut ends) = (self.vault.record(journal.id)?, Vec::new());
        for head in record.shown.iter().filter(|_| !record.device.at_risk.is_empty()) {
            for tip in record.device.saves() {
                let (low, high) = if head.seq < tip.seq { (head, tip) } else { (tip, head) };
                if journal.ancestry(&mut self.rows, low, &[*high])? == Ancestry::Yes {
                    ends.push((low.log, low.seq));
                }
            }
        }
        self.vault.note_settled(journal.id, &ends)
    }
}
