//! A scenario: the few numbers from which a script is drawn.

use std::path::Path;

use anyhow::{Context, ensure};
use kinfold_core::limits::{DEVICES_MAX, HOLDERS_MAX, VALUE_BYTES_MAX};
use serde::Deserialize;

use crate::relaying::SITES;
use crate::script::Pushes;

/// The most steps, and the most windows, in a generated script, which is built in memory.
const ITEMS_MAX: f64 = 20e6;

/// A population and its habits. Every field has a default, and rates are for one day.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Scenario {
    /// One seed gives one script.
    pub seed: u64,
    /// How many identities there are.
    pub identities: usize,
    /// The fewest and most devices of an identity.
    pub devices: (usize, usize),
    /// The guardians of an identity. A quorum is just over half of them.
    pub guardians: usize,
    /// The fewest and most friends of an identity who only hold.
    pub friends: (usize, usize),
    /// About how many journals a phone holds, if it holds any for others.
    pub journals_held: usize,
    /// For how long people act.
    pub days: f64,
    /// For how long phones then go on waking, so that the last saves can finish.
    pub quiet_days: f64,
    /// The length of a day. A shorter one keeps the count of wakes and packs them closer.
    pub day_s: f64,
    /// Wakes of a phone in a day. With 0, phones are always online.
    pub wakes: usize,
    /// The total length of a day's wakes.
    pub online_s: f64,
    /// The shortest and longest wake, in place of `online_s`. Lengths between are equally likely.
    pub wake_s: Option<(f64, f64)>,
    /// The slowest and fastest link of a phone. Each doubling between is equally likely.
    pub mbit: Option<(f64, f64)>,
    /// The part of a day, from its start, in which people are up: 07:00 to 23:00.
    pub daytime_share: f64,
    /// The share of wakes that start at night.
    pub night_wake_share: f64,
    /// Saves of the average identity.
    pub saves: f64,
    /// The share of saves made at any time of day. The rest are made during a wake.
    pub offline_save_share: f64,
    /// The share of saves that are deletes.
    pub delete_share: f64,
    /// Keys of an identity. Key `k` is written about `1 / k` as often as the first.
    pub keys: u32,
    /// The smallest and largest value. Sizes between follow a Pareto law.
    pub value_bytes: (u64, u64),
    /// Photos of the average identity, besides its saves.
    pub photos: f64,
    /// The smallest and largest photo. Sizes between are equally likely.
    pub photo_bytes: (u64, u64),
    /// The photos that an identity keeps. A further one replaces one of them.
    pub photo_keys: usize,
    /// Reads of the average identity, by any member.
    pub reads: f64,
    /// Rotations, guardian changes and recoveries.
    pub operations: Operations,
    /// What goes wrong.
    pub faults: Faults,
    /// The push service. Without one, relays ask for no pushes.
    pub pushes: Option<Pushes>,
}

/// The mix of operations. Those that are neither guardian changes nor recoveries are rotations.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Operations {
    /// One operation for this many saves. With 0, there are none.
    pub every_saves: u32,
    /// The share that replace a guardian.
    pub guardian_change_share: f64,
    /// The share in which the owner loses every device and recovers on a new one.
    pub recovery_share: f64,
    /// The share of recoveries that a second new phone contests.
    pub rival_share: f64,
}

/// Faults of the average phone in a day, and the servers' outages.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Faults {
    /// Crashes, each during a wake.
    pub crash: f64,
    /// Wiped data folders.
    pub wipe: f64,
    /// Data folders put back from a backup.
    pub restore: f64,
    /// Whole homes, with the vault, put back from a backup.
    pub restore_everything: f64,
    /// Lost phones.
    pub lose: f64,
    /// Relays that die.
    pub relays: Vec<Outage>,
    /// Sites that die or are cut off.
    pub sites: Vec<SiteOutage>,
}

/// The loss of a site.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SiteOutage {
    /// Which site.
    pub index: usize,
    /// When, in days.
    pub down_day: f64,
    /// When it is back. Without it, never.
    pub up_day: Option<f64>,
    /// Whether it lives on, parted from the other sites.
    #[serde(default)]
    pub cut: bool,
}

/// The death of a relay.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Outage {
    /// Which relay. Without it, all of them.
    pub index: Option<usize>,
    /// When, in days.
    pub down_day: f64,
    /// When it is back. Without it, never.
    pub up_day: Option<f64>,
    /// Whether it comes back with an empty disk.
    #[serde(default)]
    pub wiped: bool,
}

impl Default for Scenario {
    fn default() -> Self {
        Self {
            seed: 1,
            identities: 1000,
            devices: (2, 4),
            guardians: 5,
            friends: (0, 4),
            journals_held: 30,
            days: 1.0,
            quiet_days: 2.0,
            day_s: 86_400.0,
            wakes: 4,
            online_s: 1200.0,
            wake_s: None,
            mbit: None,
            daytime_share: 16.0 / 24.0,
            night_wake_share: 0.05,
            saves: 60.0,
            offline_save_share: 0.2,
            delete_share: 0.05,
            keys: 1000,
            value_bytes: (100, 4 << 20),
            photos: 0.0,
            photo_bytes: (1 << 20, 4 << 20),
            photo_keys: 10,
            reads: 2.0,
            operations: Operations::default(),
            faults: Faults::default(),
            pushes: None,
        }
    }
}

impl Default for Operations {
    fn default() -> Self {
        Self {
            every_saves: 125,
            guardian_change_share: 0.15,
            recovery_share: 0.05,
            rival_share: 0.2,
        }
    }
}

impl Scenario {
    /// Reads a TOML file, then applies `settings`, each a line of TOML such as `wakes = 20`.
    pub fn load(path: &Path, settings: &[String]) -> anyhow::Result<Self> {
        let text = std::fs::read_to_string(path).map_err(anyhow::Error::from);
        text.and_then(|text| Self::parse(&text, settings))
            .with_context(|| format!("the scenario {path:?}"))
    }

    /// As [`Scenario::load`], from text.
    pub fn parse(text: &str, settings: &[String]) -> anyhow::Result<Self> {
        let mut table: toml::Table = text.parse()?;
        for setting in settings {
            super::merge(
                &mut table,
                setting.parse().with_context(|| format!("the setting {setting:?}"))?,
            );
        }
        Ok(table.try_into()?)
    }

    /// The time at which people stop acting.
    pub fn active_s(&self) -> f64 {
        self.days * self.day_s
    }

    /// The time at which the script ends.
    pub fn end_s(&self) -> f64 {
        (self.days + self.quiet_days) * self.day_s
    }

    /// The size of a quorum.
    pub fn threshold(&self) -> usize {
        kinfold_core::Holders::default_threshold(self.guardians).into()
    }

    /// Refuses a scenario from which no sound script follows.
    pub(super) fn check(&self) -> anyhow::Result<()> {
        let Self { operations, faults, .. } = self;
        let roster_change_share = operations.guardian_change_share + operations.recovery_share;
        for (name, share) in [
            ("daytime_share", self.daytime_share),
            ("night_wake_share", self.night_wake_share),
            ("offline_save_share", self.offline_save_share),
            ("delete_share", self.delete_share),
            ("guardian_change_share", operations.guardian_change_share),
            ("recovery_share", operations.recovery_share),
            ("guardian_change_share + recovery_share", roster_change_share),
            ("rival_share", operations.rival_share),
        ] {
            ensure!((0.0..=1.0).contains(&share), "`{name}` must be from 0 to 1");
        }
        let phones = self.identities as f64 * self.devices.1 as f64;
        for (name, rate, population) in [
            ("saves", self.saves, self.identities as f64),
            ("photos", self.photos, self.identities as f64),
            ("reads", self.reads, self.identities as f64),
            ("wakes", self.wakes.max(1) as f64, phones),
            ("crash", faults.crash, phones),
            ("wipe", faults.wipe, phones),
            ("restore", faults.restore, phones),
            ("restore_everything", faults.restore_everything, phones),
            ("lose", faults.lose, phones),
        ] {
            ensure!(rate >= 0.0, "`{name}` must not be negative");
            let items = rate * population * (self.days + self.quiet_days).ceil();
            ensure!(items <= ITEMS_MAX, "`{name}` comes to over {ITEMS_MAX} in all");
        }
        ensure!(
            self.days > 0.0 && self.quiet_days >= 0.0,
            "`days` must be above 0, and `quiet_days` 0 or more"
        );
        ensure!((1.0..=86_400.0).contains(&self.day_s), "`day_s` must be from 1 to 86400");
        ensure!(
            self.wakes == 0 || self.even_wake_s() >= 0.01,
            "`online_s` must give a wake 0.01 s or more"
        );
        ensure!(
            self.keys > 0 && self.photo_keys > 0 && self.journals_held > 0,
            "`keys`, `photo_keys` and `journals_held` must be above 0"
        );
        ensure!(faults.sites.iter().all(|it| it.index < SITES), "a site's `index` is 0, 1 or 2");
        let relays = faults.relays.iter().map(|it| (it.down_day, it.up_day));
        let sites = faults.sites.iter().map(|it| (it.down_day, it.up_day));
        for (down_day, up_day) in relays.chain(sites) {
            ensure!(
                (0.0..=up_day.unwrap_or(down_day)).contains(&down_day),
                "`down_day` must be from 0 to `up_day`"
            );
        }
        self.pushes.map(Pushes::check).transpose().map_err(anyhow::Error::msg)?;
        self.check_sizes()
    }

    /// The length of a wake, if all are equally long.
    pub(super) fn even_wake_s(&self) -> f64 {
        self.online_s / self.wakes as f64
    }

    fn check_sizes(&self) -> anyhow::Result<()> {
        let Self { devices, guardians, friends, value_bytes, photo_bytes, .. } = *self;
        ensure!(
            1 <= devices.0 && devices.0 <= devices.1 && devices.1 <= DEVICES_MAX,
            "`devices` must be a range within 1 to {DEVICES_MAX}"
        );
        ensure!(
            guardians >= 5
                && friends.0 <= friends.1
                && guardians.saturating_add(friends.1) <= HOLDERS_MAX,
            "an identity needs 5 `guardians` or more, and at most {HOLDERS_MAX} with its `friends`"
        );
        for (name, (least, most)) in [("value_bytes", value_bytes), ("photo_bytes", photo_bytes)] {
            ensure!(
                1 <= least && least <= most && most <= VALUE_BYTES_MAX,
                "`{name}` must be a range within 1 to {VALUE_BYTES_MAX}"
            );
        }
        for (name, range) in [("wake_s", self.wake_s), ("mbit", self.mbit)] {
            ensure!(
                range.is_none_or(|(least, most)| 0.01 <= least && least <= most && most <= 1e5),
                "`{name}` must be a range within 0.01 to 100000"
            );
        }
        let fewest = self.holder_phones_min();
        ensure!(
            self.identities >= fewest,
            "`identities` must be {fewest} or more, to guard each other"
        );
        Ok(())
    }

    /// Enough for a full roster, the owner's own phone, and a guardian to change to.
    pub(super) fn holder_phones_min(&self) -> usize {
        self.guardians + self.friends.1 + 2
    }
}
