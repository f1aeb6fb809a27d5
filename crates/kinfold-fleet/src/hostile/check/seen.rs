//! A model of what the user sees, pending saves, deletes and orphans included (R5).
//!
//! It knows nothing of ancestors. A write replaces what its device showed, and nothing else: such
//! a value never shows beside or after it, and any other value stays.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use anyhow::{Context, Result, ensure};
use kinfold_core::{FactId, Head, Phase, SaveState, Version};

use super::Screen;
use crate::sim::HostId;

/// A value's bytes. No two puts make the same, but a copy has those of its original.
pub(in crate::hostile) type Value = Rc<[u8]>;

/// Every write of the context, in the order of the calls.
#[derive(Default)]
pub(in crate::hostile) struct Seen {
    writes: Vec<Write>,
    /// The writes that each phone has made or shown since its disk was last harmed.
    known: BTreeMap<HostId, BTreeSet<FactId>>,
    /// The saves that their own phones have reported as lost.
    lost: BTreeSet<FactId>,
}

/// What a user did.
pub(in crate::hostile) struct Act {
    pub(in crate::hostile) phone: HostId,
    pub(in crate::hostile) key: String,
    /// What the key is to show. A delete has none.
    pub(in crate::hostile) value: Option<Value>,
    pub(in crate::hostile) reach: Reach,
    pub(in crate::hostile) save: Head,
    /// If the flush failed, the write may or may not exist.
    pub(in crate::hostile) has_returned: bool,
}

/// What a write is meant to replace.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::hostile) enum Reach {
    /// Whatever the key has. Its user did not look.
    Blind,
    /// What was shown, and the phone's own earlier saves.
    Plain,
    /// Only what was shown.
    Shown,
    /// Only the orphans that were shown, and the value that it repeats.
    Orphans,
}

struct Write {
    act: Act,
    /// The versions that it certainly replaces.
    ends: BTreeSet<FactId>,
    /// Those of them that its device lacked, and that it reaches only through another phone's unsettled write.
    /// That may be a thief's, so this one replaces them only if they are orphans.
    unseen: BTreeSet<FactId>,
    /// The earlier writes whose values it may take away.
    may_end: BTreeSet<usize>,
    /// Whether a fault, or its own user, may have taken it from its phone.
    is_exposed: bool,
}

/// What the trial knows of a device that is looked at.
pub(in crate::hostile) struct Viewer<'a> {
    pub(in crate::hostile) phone: HostId,
    /// Whether a row may have rotted on it, or it has gone back without knowing.
    pub(in crate::hostile) is_frail: bool,
    /// Whether its vault has always been its own, and so knows what it saved.
    pub(in crate::hostile) remembers: bool,
    /// Whether a phone may have made a write of its own again, as a fact that no call returned.
    pub(in crate::hostile) may_repeat: &'a dyn Fn(&Act) -> bool,
}

impl Seen {
    pub(in crate::hostile) fn saves(&self) -> Vec<Head> {
        self.writes.iter().map(|write| write.act.save).collect()
    }

    /// Notes that a fault strikes `phone`. It may cost the writes that `hits` picks.
    pub(in crate::hostile) fn harmed(&mut self, phone: HostId, hits: impl Fn(&Act) -> bool) {
        self.known.remove(&phone);
        let own = self.writes.iter_mut().filter(|write| write.act.phone == phone);
        own.for_each(|write| write.is_exposed |= hits(&write.act));
    }

    /// Notes a write, with what its device showed just before.
    pub(in crate::hostile) fn wrote(&mut self, act: Act, before: Option<&Screen>, who: &Viewer) {
        let (mut ends, mut may_end) = (BTreeSet::new(), BTreeSet::new());
        let mut shown = before.map(|screen| screen.of(&act.key).to_vec()).unwrap_or_default();
        ends.extend(shown.iter().map(|(version, _)| version.save.fact));
        let mut vouched = ends.clone();
        let state = |fact: &FactId| before.and_then(|screen| screen.states.get(fact));
        if act.reach == Reach::Orphans {
            shown.retain(|(version, bytes)| {
                version.state == SaveState::Orphaned || act.value.as_deref() == Some(bytes)
            });
        }
        self.lost.extend(before.iter().flat_map(|screen| &screen.lost));
        let is_plain = matches!(act.reach, Reach::Blind | Reach::Plain);
        for (index, earlier) in self.of(&act.key).rev() {
            let Act { phone, save, ref value, has_returned, .. } = earlier.act;
            let is_held = state(&save.fact).is_some();
            // A lost save replaces nothing, unless it turns up.
            if ends.contains(&save.fact) && (is_held || !self.lost.contains(&save.fact)) {
                ends.extend(&earlier.ends);
                let is_trusted = match state(&save.fact) {
                    Some(state) => *state == SaveState::Acknowledged || phone == act.phone,
                    None => vouched.contains(&save.fact),
                };
                vouched.extend(earlier.ends.difference(&earlier.unseen).filter(|_| is_trusted));
            }
            let is_own = is_plain && phone == act.phone;
            let is_shown = shown.iter().any(|(_, bytes)| value.as_deref() == Some(bytes));
            if act.reach == Reach::Blind || is_own || is_shown {
                may_end.insert(index);
            }
            if is_held || (who.may_repeat)(&earlier.act) {
                may_end.extend(&earlier.may_end);
            }
            if is_own && has_returned && who.remembers && save.log.seat == act.save.log.seat {
                ends.insert(save.fact);
                vouched.insert(save.fact);
            }
        }
        if act.has_returned && !who.is_frail {
            self.known.entry(act.phone).or_default().insert(act.save.fact);
        }
        let unseen = ends.difference(&vouched).copied().filter(|it| state(it).is_none()).collect();
        self.writes.push(Write { is_exposed: !act.has_returned, act, ends, unseen, may_end });
    }

    /// Checks all that a device shows.
    pub(in crate::hostile) fn shown(&mut self, screen: &Screen, who: &Viewer) -> Result<()> {
        for (key, versions) in &screen.values {
            for (Version { save, .. }, bytes) in versions {
                let is_its = |(_, it): (_, &Write)| it.act.value.as_deref() == Some(bytes);
                ensure!(self.of(key).any(is_its), "{key:?} shows {save:?}, which nobody saved");
                let made = |(_, it): (_, &Write)| it.act.save == *save || (who.may_repeat)(&it.act);
                let is_made = self.of(key).filter(|it| is_its(*it)).any(made);
                ensure!(is_made, "{key:?} shows {save:?}, a copy that no user asked for");
            }
        }
        orphans_agree(screen)?;
        if !who.is_frail {
            let shown = screen.versions().map(|version| version.save.fact);
            self.known.entry(who.phone).or_default().extend(shown);
        }
        for (index, write) in self.writes.iter().enumerate() {
            let Act { key, save, .. } = &write.act;
            self.check(index, screen, who).with_context(|| format!("{key:?}, {save:?}"))?;
        }
        Ok(())
    }

    /// A write that an active device has yet to show as safe, though nothing stands in its way.
    pub(in crate::hostile) fn unfinished(&self, screen: &Screen, who: &Viewer) -> Option<String> {
        let (_, Write { act, .. }) = self.writes.iter().enumerate().find(|(index, write)| {
            match screen.states.get(&write.act.save.fact) {
                Some(SaveState::Pending) => true,
                Some(_) => !self.is_accounted_for(*index, screen, who),
                None if write.act.phone != who.phone || write.is_exposed => false,
                None => !self.is_accounted_for(*index, screen, who),
            }
        })?;
        Some(format!("{:?} of {:?} is pending or does not show", act.save, act.key))
    }

    fn check(&self, index: usize, screen: &Screen, who: &Viewer) -> Result<()> {
        let write @ Write { act, is_exposed, .. } = &self.writes[index];
        let status = &screen.status;
        let Some(state) = screen.states.get(&act.save.fact) else {
            let may_be_lost = act.phone == who.phone && (*is_exposed || who.is_frail);
            let says_lost = screen.lost.contains(&act.save.fact);
            ensure!(may_be_lost || !says_lost, "it calls this lost, though no fault has taken it");
            let is_own = act.phone == who.phone && act.has_returned && who.remembers;
            if is_own && !self.is_accounted_for(index, screen, who) {
                ensure!(*is_exposed || who.is_frail, "this save returned, and is gone");
                let is_told = status.lost_facts + status.pending_facts > 0;
                let has_left = status.phase != Phase::Active || (who.may_repeat)(act);
                ensure!(is_told || has_left, "this save is lost, and `status` says all is safe");
            }
            return Ok(());
        };
        let is_known = self.known.get(&who.phone).is_some_and(|it| it.contains(&act.save.fact));
        let has_keys = status.phase == Phase::Active && !status.keys_wait;
        if !(is_known || (has_keys && *state == SaveState::Acknowledged)) {
            return Ok(());
        }
        ensure!(self.is_accounted_for(index, screen, who), "no user replaced this, and it is gone");
        let mut ends = BTreeSet::from_iter(write.replaced_on(screen));
        for (_, earlier @ Write { act: Act { save, .. }, .. }) in self.of(&act.key).rev() {
            let counts = screen.states.get(&save.fact).is_some_and(|it| *it != SaveState::Orphaned);
            if counts && ends.contains(&save.fact) {
                ends.extend(earlier.replaced_on(screen));
            }
        }
        for (version, _) in screen.of(&act.key).iter().filter(|it| ends.contains(&it.0.save.fact)) {
            ensure!(*state == SaveState::Orphaned, "it replaced {:?}, which shows", version.save);
        }
        Ok(())
    }

    /// Whether the value of a write shows, or a write that counts here may have replaced it.
    fn is_accounted_for(&self, index: usize, screen: &Screen, who: &Viewer) -> bool {
        let act = &self.writes[index].act;
        let Some(value) = &act.value else { return true };
        let is_live = |act: &Act| {
            screen.states.get(&act.save.fact).is_some_and(|state| *state != SaveState::Orphaned)
        };
        let ends_it = |(other, write): (usize, &Write)| {
            let is_held = screen.states.contains_key(&write.act.save.fact);
            let may_repeat = other != index && (who.may_repeat)(&write.act);
            // A write that is made again also ends the orphans that its phone holds by then.
            let counts = is_live(&write.act) || may_repeat || (is_held && !is_live(act));
            // No screen was read before a blind write, so its device may have held anything.
            let has_looked = write.act.reach != Reach::Blind && !may_repeat;
            let spares = has_looked && is_live(act) && write.unseen.contains(&act.save.fact);
            (counts && !spares && write.may_end.contains(&index)) || (may_repeat && !is_live(act))
        };
        screen.of(&act.key).iter().any(|(_, bytes)| **bytes == **value)
            || self.of(&act.key).any(ends_it)
    }

    fn of<'a>(&'a self, key: &'a str) -> impl DoubleEndedIterator<Item = (usize, &'a Write)> {
        self.writes.iter().enumerate().filter(move |(_, write)| write.act.key == key)
    }
}

impl Write {
    /// The versions that it certainly replaces on the device with this `screen`.
    fn replaced_on(&self, screen: &Screen) -> impl Iterator<Item = FactId> {
        let is_orphan = |fact| screen.states.get(fact) == Some(&SaveState::Orphaned);
        self.ends.iter().filter(move |it| !self.unseen.contains(it) || is_orphan(*it)).copied()
    }
}

/// Reads, the list of orphans and `status` tell of the same orphans, which come last.
fn orphans_agree(screen: &Screen) -> Result<()> {
    let is_orphan = |version: &Version| version.state == SaveState::Orphaned;
    let read = BTreeSet::from_iter(screen.versions().filter(|it| is_orphan(it)).map(|it| it.save));
    let puts = screen.orphans.iter().filter(|orphan| orphan.bytes.is_some());
    let listed = BTreeSet::from_iter(puts.map(|orphan| orphan.save));
    ensure!(read == listed, "reads show the orphans {read:?}, and the list has {listed:?}");
    let (listed, counted) = (screen.orphans.len() as u64, screen.status.orphaned_saves);
    ensure!(listed <= counted, "it lists {listed} orphans, and counts {counted}");
    for (key, versions) in &screen.values {
        let is_in_order = versions.is_sorted_by_key(|(version, _)| is_orphan(version));
        ensure!(is_in_order, "{key:?} prefers an orphan to a value");
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use kinfold_core::SaveState::{Acknowledged, Orphaned, Pending};
    use kinfold_core::{JournalId, Lane, LogId, PeerKey, Role, Status};

    use super::*;

    const FILM: u8 = 0;
    const BETWEEN: u8 = 1;
    const EDIT: u8 = 2;

    /// Each phone makes one save, whose value is that phone's number.
    fn save(phone: u8) -> Head {
        let log = LogId { seat: phone.into(), stream: 0, lane: Lane::Main };
        Head { log, seq: 1, fact: FactId([phone; 32]) }
    }

    fn viewer(phone: u8) -> Viewer<'static> {
        Viewer { phone: phone.into(), is_frail: false, remembers: true, may_repeat: &|_| false }
    }

    fn version(phone: u8, state: SaveState) -> Version {
        Version {
            save: save(phone),
            bytes: 1,
            state,
            device: PeerKey([phone; 32]),
            device_name: String::new(),
            saved_s: None,
            may_be_outdated: false,
        }
    }

    fn active() -> Status {
        Status {
            journal: JournalId::default(),
            identity: None,
            owner: String::new(),
            role: Role::Device,
            phase: Phase::Active,
            epoch: None,
            threshold: 3,
            wait_s: 0,
            facts: 0,
            pending_facts: 0,
            lost_facts: 0,
            lost_tips: Vec::new(),
            orphaned_saves: 0,
            unreadable_facts: 0,
            keys_wait: false,
            parked_saves_wait: false,
            bytes: 0,
            members: Vec::new(),
            large_values_wait: false,
            space_low: false,
            release_code: None,
            cancel_may_be_late: false,
            awaits_upgrade: false,
            deleting_s: None,
        }
    }

    fn screen(held: &[(u8, SaveState)], shown: &[u8]) -> Screen {
        let versions = held.iter().filter(|(phone, _)| shown.contains(phone));
        let versions = versions.map(|&(phone, state)| (version(phone, state), vec![phone]));
        Screen {
            status: active(),
            values: [("note".into(), versions.collect())].into(),
            orphans: Vec::new(),
            states: held.iter().map(|&(phone, state)| (save(phone).fact, state)).collect(),
            lost: BTreeSet::new(),
        }
    }

    /// What the model lets a device show in the end, if the editor `held` these saves and the one `between` ends so.
    fn allowed(held: &[(u8, SaveState)], between: SaveState) -> Vec<&'static [u8]> {
        let mut seen = Seen::default();
        let before =
            [screen(&[], &[]), screen(&[(FILM, Pending)], &[FILM]), screen(held, &[BETWEEN])];
        for (phone, before) in (0..).zip(&before) {
            let act = Act {
                phone: viewer(phone).phone,
                key: "note".into(),
                value: Some([phone].into()),
                reach: Reach::Plain,
                save: save(phone),
                has_returned: true,
            };
            seen.wrote(act, Some(before), &viewer(phone));
        }
        let all = [(FILM, Acknowledged), (BETWEEN, between), (EDIT, Acknowledged)];
        let mut ends: Vec<&[u8]> = vec![&[FILM], &[EDIT], &[FILM, EDIT], &[BETWEEN, EDIT]];
        ends.retain(|shown| {
            let screen = screen(&all, shown);
            (0..before.len()).all(|write| seen.check(write, &screen, &viewer(EDIT)).is_ok())
        });
        ends
    }

    #[test]
    fn a_value_stays_only_if_the_editor_lacked_it_and_an_orphan_had_replaced_it() {
        assert_eq!(allowed(&[(BETWEEN, Pending)], Orphaned), [[FILM, EDIT]]);
        assert_eq!(allowed(&[(BETWEEN, Orphaned)], Orphaned), [[FILM, EDIT]]);
        assert_eq!(allowed(&[(BETWEEN, Pending)], Acknowledged), [[EDIT]]);
        assert_eq!(allowed(&[(BETWEEN, Acknowledged)], Acknowledged), [[EDIT]]);
        assert_eq!(allowed(&[(FILM, Pending), (BETWEEN, Pending)], Orphaned), [[EDIT]]);
    }
}
