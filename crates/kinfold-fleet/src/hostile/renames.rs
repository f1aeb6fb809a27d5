//! Users who save and rename under two hot names, on links that are metered or cut.
//!
//! Large values thus stay pending, or are lacked, while notes overtake them. The users begin before the storm,
//! and go on beside the [edits](super::edits).

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail};
use kinfold_core::limits::CHUNK_BYTES;
use kinfold_core::{Error, Head, Key, KeyEdit, Node};

use super::Kind;
use super::check::{Ending, HOT_CONTEXT, HotView};
use super::dice::Dice;
use super::storm::phones;
use super::trial::Trial;
use crate::sim::{HostId, MILLISECOND_US};

pub(super) type OldNames = BTreeMap<Key, Key>;

/// The users of one seed.
pub(super) struct Renames {
    dice: Dice,
    /// The kind whose faults they meet.
    pub(super) kind: Kind,
    /// The chance that a holder's link is metered, and that a value is large.
    metered_percent: u64,
    large_percent: u64,
    names: u64,
    /// The hot name from which each new name has its value.
    pub(super) old_names: OldNames,
    ending: Ending,
}

impl Renames {
    pub(super) fn draw(seed: u64) -> Self {
        let mut dice = Dice::new("renames", seed);
        let kind = dice.pick(&[Kind::Edits, Kind::Edits, Kind::Edits, Kind::Months]);
        let (metered_percent, large_percent) = (dice.pick(&[50, 90]), dice.pick(&[30, 60]));
        let (names, old_names, ending) = Default::default();
        Self { dice, kind, metered_percent, large_percent, names, old_names, ending }
    }

    /// A put, a delete or a rename of a hot name. Nothing else writes a new name.
    fn draw_changes(&mut self) -> Vec<KeyEdit> {
        let hot = Key::new(HOT_CONTEXT, self.dice.pick(&["inbox", "inbox", "inbox", "draft"]));
        self.names += 1;
        let bytes = if self.dice.percent(self.large_percent) { CHUNK_BYTES + 100 } else { 20 };
        let (new, value) =
            (Key::new(HOT_CONTEXT, self.names.to_string()), vec![self.names as u8; bytes]);
        match self.dice.within(0..=9) {
            0 => vec![KeyEdit::Delete(hot)],
            1..=3 => {
                self.old_names.insert(new.clone(), hot.clone());
                vec![KeyEdit::Delete(hot), KeyEdit::Put(new, value)]
            }
            _ => vec![KeyEdit::Put(hot, value)],
        }
    }
}

/// Has the users work for a while before any other fault.
pub(super) fn begin(trial: &mut Trial<'_>) -> Result<()> {
    let all = phones(trial);
    for round in 0..40 {
        let Some(users) = &mut trial.renames else { return Ok(()) };
        let changes_links = round == 0 || users.dice.percent(25);
        for &phone in all.iter().filter(|_| changes_links) {
            let is_device = trial.devices.contains(&phone);
            let is_metered = users.dice.percent(if is_device { 25 } else { users.metered_percent });
            trial.world.set_metered(phone, is_metered);
            trial.world.set_online(phone, users.dice.percent(if is_device { 70 } else { 90 }));
        }
        let (phone, gap_ms) = (users.dice.pick(&trial.devices), users.dice.pick(&[0, 300, 3_000]));
        step(trial, phone)?;
        trial.run_for(gap_ms * MILLISECOND_US, 0)?;
    }
    Ok(())
}

/// Has the user of `phone` make one call, and each device show what it has.
pub(super) fn step(trial: &mut Trial<'_>, phone: HostId) -> Result<()> {
    let (journal, Some(users)) = (trial.journal, &mut trial.renames) else { return Ok(()) };
    let (changes, mut made) = (users.draw_changes(), None);
    // A save may exist even if its flush fails.
    let answer = trial.world.call(phone, |node| {
        if node.own_journal() == Some(journal) {
            made = Some((users.ending.read(node, journal)?, save(node, &changes)?));
        }
        Ok(())
    });
    let saves = made.as_ref().map(|it| it.1.clone());
    if let Some((before, saves)) = made {
        let writes = changes.iter().zip(saves);
        let writes = writes.map(|(it, save)| (it.key().clone(), save, it.value().is_some()));
        users.ending.wrote(phone, &before, writes.collect());
    }
    let kind = match answer {
        Some(Ok(())) if changes.len() > 1 => "hot_rename",
        Some(Ok(())) => "hot_save",
        Some(Err(Error::Busy(_) | Error::Refused(_) | Error::Full { .. })) | None => "hot_refused",
        Some(Err(error)) => bail!("{} cannot save a hot key: {error}", trial.name(phone)),
    };
    let lengths =
        Vec::from_iter(changes.iter().map(|it| (&it.key().name, it.value().map(<[u8]>::len))));
    trial.record(kind, phone, format_args!("{lengths:?}: {saves:?}"));
    trial.check()?;
    trial
        .devices
        .clone()
        .into_iter()
        .try_for_each(|it| look(trial, it).with_context(|| trial.name(it)))
}

fn save(node: &mut Node, changes: &[KeyEdit]) -> kinfold_core::Result<Vec<Head>> {
    match changes {
        [KeyEdit::Put(key, value)] => Ok(vec![node.put(key, value)?]),
        [KeyEdit::Delete(key)] => Ok(vec![node.delete(key)?]),
        _ => node.apply(changes, &[]),
    }
}

/// Checks what `phone` shows of the hot keys.
pub(super) fn look(trial: &mut Trial<'_>, phone: HostId) -> Result<()> {
    let (journal, is_device) = (trial.journal, trial.devices.contains(&phone));
    let Some(users) = trial.renames.as_ref().filter(|_| is_device) else { return Ok(()) };
    let found = trial.world.call(phone, |node| match node.own_journal() == Some(journal) {
        true => users.ending.read(node, journal).map(Some),
        false => Ok(None),
    });
    trial.check()?;
    match found {
        Some(Ok(Some(view))) => judge(trial, phone, &view),
        None | Some(Ok(None) | Err(Error::Busy(_) | Error::Refused(_))) => Ok(()),
        Some(Err(error)) => Err(error.into()),
    }
}

fn judge(trial: &mut Trial<'_>, phone: HostId, view: &HotView) -> Result<()> {
    let is_harmed = |it: &HostId| trial.put_back.contains(it) || trial.rotted.contains(it);
    // A new seat repeats saves and a full journal its deletes, and a harmed phone dismisses what it has lost.
    let knows_all =
        view.epoch == Some(0) && !trial.plan.small_quota && !trial.devices.iter().any(is_harmed);
    trial.record(
        if knows_all { "hot_names_checked" } else { "hot_checked" },
        phone,
        format_args!("{view:?}"),
    );
    let Some(Renames { ending, .. }) = &mut trial.renames else { return Ok(()) };
    if !trial.forward.deceived.contains(&phone) {
        ending.none_returns(phone, view)?;
    }
    if knows_all { ending.none_is_lost(view) } else { Ok(()) }
}
