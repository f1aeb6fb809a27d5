//! Users who read a key and then write it, in every way that an app offers.
//!
//! They have a context and dice of their own. The [model](Seen) hears of all that they do and see.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, anyhow, bail, ensure};
use kinfold_core::{Error, Head, Key, Node, Operation, Orphan, Phase, SaveState};

use super::Kind;
use super::check::{Act, CONTEXT, Reach, Screen, Seen, Value, Viewer};
use super::dice::Dice;
use super::plan::OWNER;
use super::storm::phones;
use super::trial::{Harm, Trial};
use crate::history;
use crate::script::{Call, Line};
use crate::sim::{HostId, MILLISECOND_US};

/// The values are those of lines that no other call has.
const FIRST_LINE: Line = 1 << 20;

/// The users of one seed.
pub(super) struct Edits {
    dice: Dice,
    /// The chance of an edit after each move of the storm.
    percent: u64,
    /// The chance that a put is large, and its most bytes.
    pub(super) large: (u64, u64),
    puts: Line,
    pub(super) seen: Seen,
    /// The versions of each key that a phone's user last read.
    read: BTreeMap<(HostId, String), Vec<Head>>,
    /// The newest seat in which each phone has written, or from which it has shown a write.
    seats: BTreeMap<HostId, u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Edit {
    /// A put or delete with no read before it.
    Blind,
    Plain,
    /// A conditional save of what the user has just read.
    Fresh,
    /// One of what the user read last time.
    Stale,
    Keep,
    Discard,
}

/// One user's wish.
struct Wish {
    edit: Edit,
    key: Key,
    value: Option<Value>,
    replaces: Vec<Head>,
}

impl Edits {
    pub(super) fn draw(kind: Kind, seed: u64) -> Self {
        let mut dice = Dice::new("edits", seed);
        let percent = if matches!(kind, Kind::Edits | Kind::Repairs | Kind::Snapshots) {
            50
        } else {
            dice.pick(&[0, 0, 0, 25])
        };
        let large = (dice.pick(&[0, 3, 15]), 150_000);
        let (seen, read, seats) = Default::default();
        Self { dice, percent, large, puts: 0, seen, read, seats }
    }
}

/// Makes an edit by the seed's chance.
pub(super) fn step(trial: &mut Trial<'_>) -> Result<()> {
    if trial.edits.dice.percent(trial.edits.percent) {
        let phone = trial.edits.dice.pick(&trial.devices);
        edit(trial, phone)?;
    }
    Ok(())
}

/// Ends a device's seat amid edits, with some phones asleep, so that saves become orphans or settle late.
pub(super) fn unseat(trial: &mut Trial<'_>) -> Result<()> {
    let dice = &mut trial.edits.dice;
    let [phone, other] = dice.sample(&trial.devices, 2)[..] else { return Ok(()) };
    let (device, way) = (trial.name(phone), trial.edits.dice.within(0..=3));
    for step in 0..4 {
        for it in phones(trial) {
            let chance = if trial.devices.contains(&it) { 50 } else { 80 };
            trial.world.set_online(it, trial.edits.dice.percent(chance));
        }
        let device = device.clone();
        match (step, way) {
            (1, 0) => {
                trial.record("replace_key", phone, format_args!(""));
                trial.world.call(phone, |node| node.propose(Operation::ReplaceKey));
            }
            (1, _) => drop(trial.call(OWNER, other, Call::RemoveDevice { device })?),
            (2, 1 | 2) => drop(trial.call(OWNER, other, Call::AddDevice { device })?),
            _ => {}
        }
        for _ in 0..2 {
            let editor = trial.edits.dice.pick(&[phone, other]);
            edit(trial, editor)?;
            let gap_us = trial.edits.dice.pick(&[0, 100, 500, 5_000]) * MILLISECOND_US;
            trial.run_for(gap_us, 20)?;
        }
    }
    Ok(())
}

/// Has the user of `phone` make one edit.
pub(super) fn edit(trial: &mut Trial<'_>, phone: HostId) -> Result<()> {
    let mut wish = Wish::draw(&mut trial.edits, phone);
    let (journal, saves) = (trial.journal, trial.edits.seen.saves());
    let (mut before, mut answer) = (None, None);
    let called = trial.world.call(phone, |node| {
        if wish.edit != Edit::Blind {
            before = Screen::read(node, journal, &saves)?;
        }
        if node.own_journal() == Some(journal) {
            answer = Some(wish.make(node, before.as_ref()));
        }
        answer.clone().transpose().map(drop)
    });
    let (Wish { edit, key, value, replaces }, name) = (wish, trial.name(phone));
    let bytes = value.as_ref().map(|value| value.len());
    let kind = edit.name(answer.as_ref().and_then(|answer| answer.as_ref().err()));
    trial.record(kind, phone, format_args!("{edit:?} {} {bytes:?}: {answer:?}", key.name));
    if let (Some(Err(error)), None) = (&called, &answer) {
        bail!("{name} listed its values, and then: {error}");
    }
    if let Some(screen) = before.as_ref().filter(|_| called.is_some()) {
        shown(trial, phone, screen).context(name.clone())?;
        let is_current =
            BTreeSet::from_iter(screen.saves(&key.name)) == BTreeSet::from_iter(replaces);
        let is_conditional = matches!(edit, Edit::Fresh | Edit::Stale);
        match answer {
            Some(Ok(_)) => ensure!(!is_conditional || is_current, "{name} missed a conflict"),
            Some(Err(Error::Conflict)) if is_conditional => {
                ensure!(!is_current, "{name} calls an unchanged key a conflict");
            }
            _ => {}
        }
    }
    if let Some(Ok(save)) = answer {
        let (reach, has_returned) = (edit.reach(), called.is_some());
        let act = Act { phone, key: key.name, value, reach, save, has_returned };
        trial.edits.seats.insert(phone, save.log.seat);
        with_viewer(trial, phone, |seen, who| seen.wrote(act, before.as_ref(), who));
    }
    trial.check()?;
    if trial.edits.dice.percent(50) {
        look(trial, phone).context(name)?;
    }
    super::renames::step(trial, phone)?;
    super::batches::step(trial, phone)
}

/// Checks what `phone` shows of the edits, if it shows them.
pub(super) fn look(trial: &mut Trial<'_>, phone: HostId) -> Result<Option<Screen>> {
    let (journal, saves) = (trial.journal, trial.edits.seen.saves());
    if saves.is_empty() || !trial.devices.contains(&phone) {
        return Ok(None);
    }
    let screen = trial.world.call(phone, |node| Screen::read(node, journal, &saves));
    let screen = screen.transpose().map_err(|error| anyhow!("it listed, and then: {error}"))?;
    let Some(screen) = screen.flatten() else { return Ok(None) };
    shown(trial, phone, &screen)?;
    Ok(Some(screen))
}

/// An edit that the calm has yet to bring to an end on `phone`.
pub(super) fn unfinished(trial: &mut Trial<'_>, phone: HostId) -> Result<Option<String>> {
    let screen = look(trial, phone).with_context(|| trial.name(phone))?;
    let Some(screen) = screen.filter(|it| it.status.phase == Phase::Active) else {
        return Ok(None);
    };
    let what = with_viewer(trial, phone, |seen, who| seen.unfinished(&screen, who));
    Ok(what.map(|what| format!("on {}, {what}", trial.name(phone))))
}

fn shown(trial: &mut Trial<'_>, phone: HostId, screen: &Screen) -> Result<()> {
    trial.check()?;
    if trial.is_deleted() {
        return Ok(());
    }
    let Screen { status, orphans, states, .. } = screen;
    let versions = Vec::from_iter(screen.versions().map(|it| (it.save, it.state)));
    let counts = (status.phase, status.pending_facts, status.lost_facts, orphans.len());
    trial.record("screen", phone, format_args!("{counts:?} {versions:?} of {states:?}"));
    trial.durable.note_roster(status, trial.world.now_us());
    for (fact, _) in states.iter().filter(|(_, state)| **state == SaveState::Acknowledged) {
        trial.durable.shown(&trial.world, *fact)?;
    }
    for key in screen.values.keys() {
        trial.edits.read.insert((phone, key.clone()), screen.saves(key));
    }
    with_viewer(trial, phone, |seen, who| seen.shown(screen, who)).context("what the user sees")
}

fn with_viewer<T>(
    trial: &mut Trial<'_>,
    phone: HostId,
    then: impl FnOnce(&mut Seen, &Viewer) -> T,
) -> T {
    let Trial { edits, rotted, forward, failed, plan, ledger, .. } = trial;
    // A new seat repeats the saves of the old one, and a full journal its deletes. No repair does.
    let may_repeat = |act: &Act| {
        ledger.seatings(act.phone, plan) > 1
            || edits.seats.get(&act.phone) != Some(&act.save.log.seat)
            || (plan.small_quota && act.value.is_none())
    };
    let is_frail = rotted.contains(&phone) || forward.deceived.contains(&phone);
    let remembers = failed.get(&phone) < Some(&Harm::Lost);
    then(&mut edits.seen, &Viewer { phone, is_frail, remembers, may_repeat: &may_repeat })
}

impl Wish {
    fn draw(edits: &mut Edits, phone: HostId) -> Self {
        use Edit::{Blind, Discard, Fresh, Keep, Plain, Stale};
        let Edits { dice, large: (large_percent, bytes_max), puts, read, .. } = edits;
        let edit = dice.pick(&[Blind, Plain, Plain, Plain, Fresh, Fresh, Stale, Keep, Discard]);
        let name = format!("key-{}", dice.pick(&[0, 0, 0, 1, 1, 2, 3, 4]));
        let bytes = if dice.percent(*large_percent) { 66_000..=*bytes_max } else { 16..=64 };
        *puts += 1;
        let value = (dice.percent(80))
            .then(|| history::value(FIRST_LINE + *puts, dice.within(bytes) as usize).into());
        let replaces = read.get(&(phone, name.clone())).cloned().unwrap_or_default();
        Self { edit, key: Key::new(CONTEXT, name), value, replaces }
    }

    /// Makes the call, and leaves here what it came to.
    fn make(&mut self, node: &mut Node, screen: Option<&Screen>) -> kinfold_core::Result<Head> {
        if matches!(self.edit, Edit::Keep | Edit::Discard) {
            match screen.and_then(|screen| Some((screen, screen.orphans.last()?))) {
                Some((screen, orphan)) => return self.decide(node, screen, orphan),
                None => self.edit = Edit::Plain,
            }
        }
        if let (Edit::Fresh, Some(screen)) = (self.edit, screen) {
            self.replaces = screen.saves(&self.key.name);
        }
        match (self.edit, &self.value) {
            (Edit::Blind | Edit::Plain, Some(value)) => node.put(&self.key, value),
            (Edit::Blind | Edit::Plain, None) => node.delete(&self.key),
            (_, Some(value)) => node.put_if(&self.key, value, &self.replaces),
            (_, None) => node.delete_if(&self.key, &self.replaces),
        }
    }

    fn decide(
        &mut self,
        node: &mut Node,
        screen: &Screen,
        orphan: &Orphan,
    ) -> kinfold_core::Result<Head> {
        let keeps = self.edit == Edit::Keep;
        let kept = screen.of(&orphan.key.name).iter().find(|(version, _)| match keeps {
            true => version.save == orphan.save,
            false => version.state != SaveState::Orphaned,
        });
        (self.key, self.value) = (orphan.key.clone(), kept.map(|(_, bytes)| bytes[..].into()));
        if keeps { node.keep_orphan(orphan) } else { node.discard_orphan(orphan) }
    }
}

impl Edit {
    fn reach(self) -> Reach {
        match self {
            Self::Blind => Reach::Blind,
            Self::Plain => Reach::Plain,
            Self::Fresh | Self::Stale | Self::Keep => Reach::Shown,
            Self::Discard => Reach::Orphans,
        }
    }

    fn name(self, error: Option<&Error>) -> &'static str {
        match (self, error) {
            (_, Some(Error::Conflict)) => "edit_conflict",
            (_, Some(_)) => "edit_refused",
            (Self::Blind | Self::Plain, None) => "edit",
            (Self::Fresh | Self::Stale, None) => "edit_if",
            (Self::Keep, None) => "keep_orphan",
            (Self::Discard, None) => "discard_orphan",
        }
    }
}
