//! A device's own parked writes, which become orphans (R14).
//!
//! A peer may still have the missing fact, and the writes may even be acknowledged. So the device saves
//! an empty fact, the *marker*, in a later log of their lane. A receipt is stored only with all the facts
//! of its lane that its guardian holds. So once the marker is acknowledged, the device has all that a
//! quorum had there, and what is still parked is an orphan. A draft has no peers and needs no marker.
//!
//! An orphan replaces nothing. Keeping it is an ordinary save, which replaces what the device shows then.

use std::cmp::Reverse;

use super::ParkedKeys;
use super::catalog::{Catalog, ParkedWrite};
use crate::journal::{Journal, Place, Spans};
use crate::node::Owner;
use crate::node::owner::values::body::{Dismissed, Mutation};
use crate::node::owner::values::ending::Target;
use crate::node::owner::values::unsettled::turn;
use crate::proposal::Span;
use crate::{Error, Event, Head, Key, LogId, Result, SaveState, Scope};

/// In one flush, a device looks at this many keys for orphans that have been replaced.
const CLEARED_KEYS_MAX: usize = 4096;

impl Owner<'_> {
    /// Saves the markers that are due, tells the app of new orphans, and notes when none is left.
    pub(in crate::node) fn tend_parked_writes(&mut self, journal: &mut Journal) -> Result<()> {
        let catalog = self.own_catalog(journal)?;
        let Some(mut catalog) = catalog.filter(|it| it.is_listed) else { return Ok(()) };
        let (before, mut orphaned) = ((catalog.orphaned, catalog.rest.clone()), 0);
        for log in catalog.branches.iter().map(|branch| branch.log) {
            match self.parked_state(journal, log)? {
                Some(SaveState::Orphaned) => orphaned += 1,
                Some(_) if !catalog.is_cleared() => self.write_marker(journal, log)?,
                _ => {}
            }
        }
        if std::mem::replace(&mut catalog.orphaned, orphaned) != orphaned {
            self.env.emit(Event::Changed(None));
            self.env.emit(Event::Settled(journal.id));
        }
        self.pass_replaced(journal, &mut catalog)?;
        if before != (orphaned, catalog.rest.clone()) {
            self.store_catalog(journal.id, &catalog)?;
        }
        Ok(())
    }

    /// The parked orphans of `key`, the latest first. With a `scope`, only those that no write in it replaces.
    pub(in crate::node) fn parked_orphans(
        &mut self,
        journal: &Journal,
        key: &Key,
        scope: Option<Scope>,
    ) -> Result<Vec<ParkedWrite>> {
        let mut orphans = Vec::new();
        if self.own_catalog(journal)?.is_some_and(|catalog| !catalog.is_cleared()) {
            for write in self.unreplaced(journal, key, scope)? {
                let state = self.parked_state(journal, write.save.log)?;
                orphans.extend((state == Some(SaveState::Orphaned)).then_some(write));
            }
        }
        Ok(orphans)
    }

    /// What a write of `key` dismisses for that: its parked orphans, and the writes that they replace.
    pub(in crate::node::owner) fn parked_to_dismiss(
        &mut self,
        journal: &Journal,
        key: &Key,
    ) -> Result<Dismissed> {
        let orphans = self.parked_orphans(journal, key, None)?;
        if orphans.is_empty() {
            return Ok(Vec::new());
        }
        let (writes, mut dismissed) = (self.parked_writes(journal, key)?, Vec::new());
        for write in writes {
            let last = write.stretch();
            if orphans.iter().any(|it| it.save == write.save)
                || self.any_replaces(journal, &orphans, (write.save, last))?
            {
                let device = &self.env.vault.record(journal.id)?.device;
                let mut known = device.writes_up_to((last.log, last.last), key);
                // A vault that was put back does not know that log's sittings.
                known.extend((!known.iter().any(|it| it.covers(&last))).then(|| last.and_before()));
                known.retain(|it| !it.is_joined() || !journal.epoch.has_device(it.log.seat));
                dismissed.extend(known.into_iter().chain([last]));
            }
        }
        Ok(dismissed)
    }

    /// A way through the keys that may have parked orphans, from `name` in `context` on.
    pub(in crate::node::owner) fn keys_with_parked_orphans<'a>(
        &mut self,
        journal: &'a Journal,
        context: &str,
        name: &str,
    ) -> Result<Option<ParkedKeys<'a>>> {
        let rest = self.own_catalog(journal)?.and_then(|catalog| catalog.rest);
        Ok(rest.map(|rest| {
            let (context, name) = (context, name).max((&rest.context, &rest.name));
            ParkedKeys::at(journal, context, name)
        }))
    }

    /// Up to `count` parked orphans in the order of their keys, from the one `after` a parked save on.
    pub(in crate::node) fn find_parked_orphans(
        &mut self,
        journal: &Journal,
        after: Option<&Head>,
        count: usize,
    ) -> Result<Vec<(Key, ParkedWrite)>> {
        let mut first = Key::new("", "");
        if let Some(save) = after {
            let plain = self.parked_plaintext(journal, save)?.unwrap_or_default();
            let unknown = || Error::NotFound("this phone does not hold that orphan".into());
            first = Mutation::decode(&plain)
                .map(|it| Key::new(it.context, it.name))
                .ok_or_else(unknown)?;
        }
        let mut found = Vec::new();
        let Some(mut keys) = self.keys_with_parked_orphans(journal, &first.context, &first.name)?
        else {
            return Ok(found);
        };
        while found.len() < count
            && let Some(key) = keys.key(self, journal)?
        {
            let mut orphans = self.parked_orphans(journal, &key, Some(Scope::Latest))?;
            orphans.retain(|it| key != first || after.is_none_or(|after| *after < it.save));
            orphans.sort_by_key(|it| it.save);
            found.extend(
                orphans.into_iter().map(|write| (key.clone(), write)).take(count - found.len()),
            );
            keys.skip();
        }
        Ok(found)
    }

    /// The parked puts of the first `count` keys after `after` that have any, whoever made them.
    pub(in crate::node::owner) fn parked_puts(
        &mut self,
        journal: &Journal,
        after: Option<&Key>,
        count: usize,
    ) -> Result<Vec<(Key, Vec<ParkedWrite>)>> {
        let (mut found, first) = (Vec::new(), Key::new("", ""));
        if self.listed_catalog(journal)?.is_none() {
            return Ok(found);
        }
        let Key { context, name } = after.unwrap_or(&first);
        let mut keys = ParkedKeys::at(journal, context, name);
        keys.skip();
        while found.len() < count
            && let Some(key) = keys.key(self, journal)?
        {
            let puts = self.parked_puts_of(journal, &key)?;
            found.extend((!puts.is_empty()).then_some((key, puts)));
            keys.skip();
        }
        Ok(found)
    }

    /// Those of one key.
    pub(in crate::node::owner) fn parked_puts_of(
        &mut self,
        journal: &Journal,
        key: &Key,
    ) -> Result<Vec<ParkedWrite>> {
        let mut puts = self.last_parked(journal, key)?;
        puts.retain(|write| write.bytes.is_some());
        Ok(puts)
    }

    /// The parked deletes of `key` that nothing replaces, whoever made them.
    pub(in crate::node::owner) fn parked_deletes(
        &mut self,
        journal: &Journal,
        key: &Key,
    ) -> Result<Vec<ParkedWrite>> {
        let mut deletes = self.last_parked(journal, key)?;
        deletes.retain(|write| write.bytes.is_none());
        Ok(deletes)
    }

    fn last_parked(&mut self, journal: &Journal, key: &Key) -> Result<Vec<ParkedWrite>> {
        if self.listed_catalog(journal)?.is_none() {
            return Ok(Vec::new());
        }
        self.unreplaced(journal, key, Some(Scope::Latest))
    }

    /// How safe `save` is, if it is this phone's own and is parked whole.
    pub(in crate::node) fn state_if_parked(
        &mut self,
        journal: &Journal,
        save: &Head,
    ) -> Result<Option<SaveState>> {
        let Some(catalog) = self.own_catalog(journal)? else { return Ok(None) };
        let plain = self.parked_plaintext(journal, save)?.unwrap_or_default();
        match Mutation::checked(&plain) {
            Some(write)
                if write.is_bound() && self.is_batch_broken(journal, &catalog, *save)? =>
            {
                Ok(None)
            }
            Some(write) if self.has_all_chunks(journal, &catalog, (*save, &write))? => {
                let state = self.parked_state(journal, save.log)?;
                Ok(state
                    .map(|state| if catalog.is_cleared() { SaveState::Orphaned } else { state }))
            }
            _ => Ok(None),
        }
    }

    /// The parked positions of `log`, until their writes have all been replaced, and whether they are pending.
    pub(in crate::node::owner) fn parked_facts(
        &mut self,
        journal: &Journal,
        log: LogId,
    ) -> Result<(Spans, bool)> {
        match self.own_catalog(journal)?.filter(|catalog| !catalog.is_cleared()) {
            Some(catalog) => Ok((
                catalog.positions(log),
                self.parked_state(journal, log)? == Some(SaveState::Pending),
            )),
            None => Ok(Default::default()),
        }
    }

    /// The catalog, once this device has caught up and asked its peers for what it lacks. Until it has
    /// orphans or has drained a peer it needs no map, so a full disk still serves reads.
    pub(super) fn own_catalog(&mut self, journal: &Journal) -> Result<Option<Catalog>> {
        let has_asked = self.env.vault.record(journal.id).is_ok_and(|it| !it.device.unsure);
        if has_asked
            && self.env.own_journal() == Some(journal.id)
            && self.env.standing(journal.id).has_caught_up()
            && let Some(catalog) = self.catalog(journal)?
        {
            for branch in catalog.branches.iter().filter(|_| !catalog.is_listed) {
                if self.heard.has_drained
                    || self.parked_state(journal, branch.log)? == Some(SaveState::Orphaned)
                {
                    return self.listed_catalog(journal);
                }
            }
            return Ok(Some(catalog));
        }
        Ok(None)
    }

    /// Whether the parked writes of `log` are pending or orphans, if they are this phone's.
    pub(in crate::node::owner) fn parked_state(
        &mut self,
        journal: &Journal,
        log: LogId,
    ) -> Result<Option<SaveState>> {
        if self.is_own_log(journal, log)? != Some(true) {
            return Ok(None);
        }
        let is_orphaned = self.env.vault.record(journal.id)?.founding.is_some()
            || self.env.device(journal).is_none()
            // A base descends from all that was acknowledged of the seats below it.
            || journal.has_base_for(log.seat)
            || later_logs(journal, log).any(|tip| journal.root.settled.get(tip.branch) > 0);
        Ok(Some(if is_orphaned { SaveState::Orphaned } else { SaveState::Pending }))
    }

    /// The parked writes of `key` that neither another one nor a write in `scope` replaces, the latest first.
    fn unreplaced(
        &mut self,
        journal: &Journal,
        key: &Key,
        scope: Option<Scope>,
    ) -> Result<Vec<ParkedWrite>> {
        let (all, mut left) = (self.parked_writes(journal, key)?, Vec::new());
        let mut others = Vec::new();
        if let Some(scope) = scope.filter(|_| !all.is_empty()) {
            // The lists of those that are replaced count too.
            let newest = self.newest(journal, key)?;
            others = self.last_writes(journal, key, newest, scope)?.0;
        }
        for write in &all {
            let target =
                Target { stretch: Some(write.stretch()), ..Target::unread(write.save, None) };
            let is_replaced = self.any_replaces(journal, &all, (write.save, write.stretch()))?
                || self.is_ended(journal, key, &others, (&target, &journal.root.settled))?;
            left.extend((!is_replaced).then(|| write.clone()));
        }
        left.sort_by_key(|write| Reverse((turn(write.save.log), write.saved_s, write.save)));
        Ok(left)
    }

    /// Saves the marker for the parked writes of `log`, unless a later save serves as one.
    fn write_marker(&mut self, journal: &mut Journal, log: LogId) -> Result<()> {
        if self.env.device(journal).is_none_or(|device| device.number != log.seat)
            || later_logs(journal, log).next().is_some()
            || !self.heard.has_drained
        {
            return Ok(());
        }
        // The parked writes no longer count against the quota, so it takes a little of their room.
        let slack_bytes = journal.fill(&self.env.config.limits).quota_bytes;
        match self.write_fact(journal, log.lane, true, &[], Vec::new(), slack_bytes) {
            Err(error @ Error::Disk(_)) => Err(error),
            // If it cannot save just now, a later wake does it.
            _ => self.seal(journal),
        }
    }

    /// Moves past the keys whose parked writes of this phone a settled write has replaced. After the last,
    /// the vault notes that those facts are not lost, since their rows may now go.
    fn pass_replaced(&mut self, journal: &Journal, catalog: &mut Catalog) -> Result<()> {
        let Some(rest) = catalog.rest.as_ref().filter(|_| !catalog.lacks_keys) else {
            return Ok(());
        };
        if self.env.upkeep.unfinished.contains(&journal.id) {
            return Ok(());
        }
        let mut keys = ParkedKeys::at(journal, &rest.context, &rest.name);
        for passed in 0.. {
            catalog.rest = keys.key(self, journal)?;
            let Some(key) = &catalog.rest else { break };
            if passed == CLEARED_KEYS_MAX {
                self.env.upkeep.unfinished.insert(journal.id);
                return Ok(());
            }
            for write in self.unreplaced(journal, key, Some(Scope::Settled))? {
                if self.is_own_log(journal, write.save.log)? != Some(false) {
                    return Ok(());
                }
            }
            keys.skip();
        }
        for branch in &catalog.branches {
            if self.is_own_log(journal, branch.log)? == Some(true) {
                // The runs before that have been taken in.
                let Some(Head { seq: held, .. }) = self.before_run(branch, 0)? else { continue };
                let spans =
                    branch.facts.iter().map(|it| Span::between(it.first.max(held + 1), it.end()));
                self.env.vault.note_replaced(journal.id, branch.log, spans);
            }
        }
        self.remember_gaps(journal)?;
        self.env.emit(Event::Settled(journal.id));
        Ok(())
    }

    /// Has the vault remember the lost facts that only parked runs name.
    fn remember_gaps(&mut self, journal: &Journal) -> Result<()> {
        let tips = Vec::from_iter(self.env.vault.record(journal.id)?.device.saves().copied());
        for tip in &tips {
            if let Some(gap) = self.last_gap(journal, *tip)?.filter(|gap| !tips.contains(gap)) {
                self.env.vault.device_mut(journal.id)?.find_gap(gap);
            }
        }
        Ok(())
    }
}

/// The tips of the logs that the seat of `log` began after it in the same lane.
fn later_logs(journal: &Journal, log: LogId) -> impl Iterator<Item = Place> {
    let is_later = move |it: LogId| {
        (it.seat, it.lane) == (log.seat, log.lane) && it.device_stream() > log.device_stream()
    };
    journal.branches().filter(move |(_, branch)| is_later(branch.tip.log)).map(|(tip, _)| tip)
}
