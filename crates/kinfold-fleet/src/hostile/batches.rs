//! Apps that rename items with `apply`, and keep a mirror that only `changes` feeds.
//!
//! They act beside the users' [edits](super::edits), and so meet all faults that are aimed at those.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail};
use kinfold_core::limits::CHUNK_BYTES;
use kinfold_core::mirror::Mirror;
use kinfold_core::{Error, Head, Key, KeyEdit, Node, Scope};

use super::check::{Items, Name, Whole};
use super::dice::Dice;
use super::trial::Trial;
use super::{Kind, truth};
use crate::sim::HostId;

/// A seed makes no more items than this, so that devices rename the same ones.
const ITEMS_MAX: u64 = 6;

/// The apps of one seed.
pub(super) struct Batches {
    dice: Dice,
    /// The kind whose faults they meet.
    pub(super) kind: Kind,
    large_percent: u64,
    items: u64,
    names: u64,
    pub(super) whole: Whole,
    mirrors: BTreeMap<HostId, Mirror>,
}

impl Batches {
    pub(super) fn draw(seed: u64) -> Self {
        use Kind::{Edits, Months, Repairs, Snapshots};
        let mut dice = Dice::new("batches", seed);
        let kind = dice.pick(&[Edits, Edits, Edits, Repairs, Repairs, Snapshots, Months]);
        let large_percent = dice.pick(&[0, 10, 40]);
        let (whole, mirrors) = Default::default();
        Self { dice, kind, large_percent, items: 0, names: 0, whole, mirrors }
    }

    /// Makes or renames one or two items in one batch.
    fn apply(&mut self, node: &mut Node) -> kinfold_core::Result<Vec<Head>> {
        let shown = Vec::from_iter(Items::read(node)?.latest.into_keys());
        let count = self.dice.pick(&[1, 1, 2]);
        let mut old = Vec::from_iter(self.dice.sample(&shown, count).into_iter().map(Some));
        if old.is_empty() || (self.items < ITEMS_MAX && self.dice.percent(25)) {
            old.push(None);
        }
        let (mut changes, mut expected) = (Vec::new(), Vec::new());
        for old in old {
            (self.items, self.names) = (self.items + u64::from(old.is_none()), self.names + 1);
            let name = Name { item: old.map_or(self.items, |it| it.item), serial: self.names };
            let [value, caption] = name.keys();
            changes.extend([self.put(node, value)?, KeyEdit::Put(caption, b"caption".into())]);
            for key in old.into_iter().flat_map(Name::keys) {
                let saves = node.get(&key, Scope::Latest)?.into_iter().map(|it| it.save);
                expected.extend(self.dice.percent(50).then(|| (key.clone(), saves.collect())));
                changes.push(KeyEdit::Delete(key));
            }
        }
        node.apply(&self.dice.sample(&changes, changes.len()), &expected)
    }

    fn put(&mut self, node: &mut Node, key: Key) -> kinfold_core::Result<KeyEdit> {
        let is_large = self.dice.percent(self.large_percent);
        let value = vec![self.names as u8; if is_large { CHUNK_BYTES + 100 } else { 20 }];
        if self.dice.percent(50) {
            return Ok(KeyEdit::Put(key, value));
        }
        let mut upload = node.begin_put(&key)?;
        node.write(&mut upload, &value).map(|()| KeyEdit::PutUpload(upload.into()))
    }
}

/// Has the app on `phone` make a batch, and another device's look at what it has, each by chance.
pub(super) fn step(trial: &mut Trial<'_>, phone: HostId) -> Result<()> {
    let (journal, Some(apps)) = (trial.journal, &mut trial.batches) else { return Ok(()) };
    let (other, succeeds) = (apps.dice.pick(&trial.devices), apps.dice.percent(10));
    if apps.dice.percent(50) {
        let answer = trial.world.call(phone, |node| {
            if node.own_journal() != Some(journal) {
                return Ok(Vec::new());
            }
            apps.apply(node).inspect(|saves| apps.whole.saved(saves))
        });
        let kind = match &answer {
            Some(Ok(saves)) if !saves.is_empty() => "batch",
            Some(Ok(_) | Err(Error::Busy(_) | Error::Refused(_) | Error::Full { .. })) | None => {
                "batch_refused"
            }
            Some(Err(error)) => bail!("{} cannot make a batch: {error}", trial.name(phone)),
        };
        trial.record(kind, phone, format_args!("{answer:?}"));
        trial.check()?;
    }
    look(trial, other).with_context(|| trial.name(other))?;
    if succeeds { succeed(trial, phone).context("a successor") } else { Ok(()) }
}

/// Checks what `phone` shows of the batches, and its mirror. Some apps stop after one page.
pub(super) fn look(trial: &mut Trial<'_>, phone: HostId) -> Result<()> {
    let is_device = trial.devices.contains(&phone);
    let Some(apps) = trial.batches.as_mut().filter(|_| is_device) else { return Ok(()) };
    let (count, pages) =
        (apps.dice.pick(&[1, 3, 1000]), apps.dice.pick(&[1, usize::MAX, usize::MAX]));
    let mirror = apps.mirrors.entry(phone).or_default();
    let mut followed = mirror.clone();
    let found = trial.world.call(phone, |node| follow(node, &mut followed, count, pages));
    // What a call returns is void if its flush fails.
    if let Some(Ok(_)) = found {
        *mirror = followed;
    }
    trial.check()?;
    judge(trial, phone, found)
}

/// The same once a copy of the disk of `phone` has made a successor.
fn succeed(trial: &mut Trial<'_>, phone: HostId) -> Result<()> {
    let mirror = trial.batches.as_ref().and_then(|apps| apps.mirrors.get(&phone));
    let mut mirror = mirror.cloned().unwrap_or_default();
    let found = truth::read(trial.world.disk(phone), |node| {
        node.succeed(true).map(|_| follow(node, &mut mirror, 3, usize::MAX))
    });
    trial.count("successor_mirrored", found.is_some().into());
    judge(trial, phone, found)
}

/// What an app has found.
struct Found {
    items: Items,
    has_read_all: bool,
    /// How its mirror is wrong, unless it has stopped before the last page.
    difference: Option<String>,
}

fn follow(
    node: &mut Node,
    mirror: &mut Mirror,
    count: usize,
    pages: usize,
) -> kinfold_core::Result<Found> {
    let mut found = Found { items: Items::read(node)?, has_read_all: false, difference: None };
    for page in 1..=pages {
        assert!(page < 10_000, "the pages of `changes` never end");
        let (keys, more) = mirror.follow(node, count)?;
        found.has_read_all |= keys.is_none();
        if !more {
            found.difference = mirror.difference(node)?;
            break;
        }
    }
    Ok(found)
}

fn judge(
    trial: &mut Trial<'_>,
    phone: HostId,
    found: Option<kinfold_core::Result<Found>>,
) -> Result<()> {
    let Found { items, has_read_all, difference } = match found {
        None | Some(Err(Error::Busy(_) | Error::Refused(_) | Error::NotFound(_))) => return Ok(()),
        Some(found) => found?,
    };
    let kind = if has_read_all { "mirror_read_all" } else { "mirror_followed" };
    trial.record(kind, phone, format_args!("{items:?}"));
    if let Some(difference) = difference {
        bail!("`changes` has left a key out: {difference}");
    }
    items.check()
}
