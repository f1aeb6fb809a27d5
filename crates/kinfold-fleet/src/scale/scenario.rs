//! What a run on many machines does: the size of each host's slice, and the phases in order.

use std::ops::Range;
use std::path::Path;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use crate::relaying::SITES;

/// Facts that one identity saves in a second at the peak: 5 million an hour among 2 million.
pub const PEAK_FACTS_S: f64 = 5e6 / 3600.0 / 2e6;
/// Operations that one identity begins in a second at the peak: 40,000 an hour among 2 million.
pub const PEAK_OPERATIONS_S: f64 = 4e4 / 3600.0 / 2e6;
/// The share of operations that are guardian changes.
pub const CHANGE_SHARE: f64 = 0.15;
/// The share of operations that are recoveries. The rest are rotations.
pub const RECOVERY_SHARE: f64 = 0.05;
/// A phone wakes once in this time: 4 times a day.
pub const WAKE_PERIOD_S: f64 = 6.0 * 3600.0;
/// A phone is online for 20 minutes a day.
pub const WINDOW_S: f64 = 300.0;

/// A scenario. It names no machine, so one file serves any number of them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Scenario {
    /// Decides every window, save and operation, and the relays' keys.
    pub seed: u64,
    /// Identities for each host, a whole number of bands. Each has 3 devices and 5 guardians.
    pub identities: u32,
    /// The journals that one guardian phone holds, which is also the size of a band.
    pub band: u32,
    /// The length of an ordinary value.
    pub value_bytes: u32,
    /// Photos that are saved in a load for each ordinary value.
    pub photo_share: f64,
    /// The length of a photo.
    pub photo_bytes: u32,
    /// Identities in each group of hosts that keep a full history.
    pub sampled: u32,
    /// Identities in each group of hosts that a `fill` phase gives their full data.
    pub full: u32,
    /// The full data of an identity, in values of 1 MB.
    pub full_megabytes: u32,
    /// How often CPU, memory and counts are recorded. Phases start on a multiple of it.
    pub tick_s: u64,
    /// How long before a timed phase its start is announced.
    pub lead_s: u64,
    /// How long a silent host is waited for.
    pub patience_s: u64,
    /// Added to the settings of each relay of a service.
    pub relay: toml::Table,
    /// Phones dial only the relays that are in no cell. That spares a cell's machines the phones' many small packets.
    /// It is off, since it needs further machines. Turn it on where packets are dear (journal/cells-at-scale.md).
    pub only_forwarders: bool,
    /// What follows set-up.
    #[serde(rename = "phase")]
    pub phases: Vec<Phase>,
}

/// One phase. All hosts start it together.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, strum::Display)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
#[strum(serialize_all = "snake_case")]
pub enum Phase {
    /// Everyday life at the peak's rates.
    Load(Load),
    /// Owners save and upload while their guardians are away.
    Backlog(Backlog),
    /// The guardians of the last backlog return.
    Storm(Storm),
    /// The `full` identities save their full data.
    Fill {},
    /// Owners and their guardians wake together until every save and operation has ended.
    Drain {
        /// When to give up.
        seconds: u64,
    },
    /// Identities lose their devices and are recovered: the sampled, the full, and some more.
    Restore {
        /// How many more, for each host.
        identities: u32,
        /// When to give up.
        seconds: u64,
    },
    /// With every phone offline, check what guardians hold and what recoveries restored.
    Audit {},
    /// The relays and the S3 server of a service start again with empty caches.
    Cold {
        /// How long they are given.
        seconds: u64,
    },
}

/// The settings of [`Phase::Load`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Load {
    /// Its length.
    pub seconds: u64,
    /// How many times faster than in life phones wake, save and begin operations.
    pub speed: f64,
    /// How many of each host's identities take part. All, if absent.
    pub identities: Option<u32>,
    /// The length of a wake. 300 s divided by the speed, if absent.
    pub window_s: Option<f64>,
    /// A site that is lost meanwhile.
    pub outage: Option<Outage>,
}

/// Every relay of a site stops, and later runs again.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Outage {
    /// The site: 0, 1 or 2.
    pub site: usize,
    /// When, from the start of the phase.
    pub at_s: u64,
    /// For how long.
    pub seconds: u64,
    /// How they stop.
    #[serde(default)]
    pub state: Loss,
}

/// What an [`Outage`] does to a relay.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Loss {
    /// It is killed, and keeps its disk.
    #[default]
    Down,
    /// It stands still, and its connections stay open.
    Frozen,
    /// It is killed, and loses its disk.
    Empty,
}

/// The settings of [`Phase::Backlog`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Backlog {
    /// How many of each host's identities save.
    pub identities: u32,
    /// How many times each saves.
    pub batches: u32,
    /// How many facts it saves each time.
    pub batch_facts: u32,
}

/// The settings of [`Phase::Storm`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Storm {
    /// The guardians return at random times within this span.
    pub seconds: u64,
    /// How long each stays online once it has caught up.
    pub linger_s: u64,
    /// When one that has not caught up leaves. After a wake's 300 s, if absent.
    pub window_s: Option<u64>,
    /// How many times the peak's rate of rival recoveries begin among the people of the backlog. 1, if absent.
    pub rivals: Option<f64>,
    /// The everyday life of people who have no backlog, meanwhile. They are each host's next ones.
    pub load: Option<Load>,
}

impl Default for Scenario {
    fn default() -> Self {
        Self {
            seed: 1,
            identities: 30,
            band: 30,
            value_bytes: 256,
            photo_share: 0.0,
            photo_bytes: 2_000_000,
            sampled: 1,
            full: 1,
            full_megabytes: 50,
            tick_s: 5,
            lead_s: 10,
            patience_s: 45,
            relay: toml::Table::new(),
            only_forwarders: false,
            phases: Vec::new(),
        }
    }
}

impl Scenario {
    /// Reads and checks a scenario in TOML.
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let parse = || Self::parse(&std::fs::read_to_string(path)?);
        parse().with_context(|| format!("cannot use the scenario {path:?}"))
    }

    /// Checks the scenario in `text`.
    pub fn parse(text: &str) -> anyhow::Result<Self> {
        let scenario: Self = toml::from_str(text.trim_start_matches('\u{feff}'))?;
        ensure!((6..=200).contains(&scenario.band), "band must be from 6 to 200");
        ensure!(scenario.identities <= 100_000, "identities must be at most 100,000");
        ensure!(scenario.value_bytes <= 1 << 20, "value_bytes must be at most 1 MiB");
        ensure!((0.0..=1.0).contains(&scenario.photo_share), "photo_share must be from 0 to 1");
        let is_larger = (scenario.value_bytes + 1..=16 << 20).contains(&scenario.photo_bytes);
        ensure!(is_larger, "photo_bytes must be above value_bytes, and at most 16 MiB");
        ensure!(scenario.tick_s > 0, "tick_s must be above 0");
        ensure!(scenario.patience_s > 0, "patience_s must be above 0");
        scenario.check_bands(scenario.identities)?;
        for (index, phase) in scenario.phases.iter().enumerate() {
            scenario.check(index, phase).with_context(|| format!("phase {}", index + 1))?;
        }
        Ok(scenario)
    }

    /// The phase with this number. Phases count from 1, and 0 is set-up.
    pub fn phase(&self, number: usize) -> Option<&Phase> {
        self.phases.get(number.checked_sub(1)?)
    }

    /// The last backlog before the phase with this number, and its own number.
    pub fn backlog_before(&self, number: usize) -> Option<(usize, &Backlog)> {
        (1..number).rev().find_map(|earlier| match self.phase(earlier)? {
            Phase::Backlog(backlog) => Some((earlier, backlog)),
            _ => None,
        })
    }

    /// The storm before phase `number` that fetched the backlog of phase `saved`, if any.
    pub fn storm_between(&self, saved: usize, number: usize) -> Option<usize> {
        (saved..number).find(|&it| {
            matches!(self.phase(it), Some(Phase::Storm(_)))
                && self.backlog_before(it).is_some_and(|(backlog, _)| backlog == saved)
        })
    }

    /// Whether every save should have ended by phase `number`: only audits have come since a drain.
    pub fn is_drained_before(&self, number: usize) -> bool {
        let mut earlier = (1..number).rev().filter_map(|it| self.phase(it));
        let last = earlier.find(|phase| !matches!(phase, Phase::Audit {}));
        matches!(last, Some(Phase::Drain { .. } | Phase::Restore { .. }))
    }

    /// Whether it has anything that only a service can do.
    pub fn needs_service(&self) -> bool {
        let strikes = |it: &Phase| matches!(it, Phase::Cold { .. }) || it.outage().is_some();
        self.phases.iter().any(strikes) || !self.relay.is_empty()
    }

    /// The most time that a `drain` or `restore` may take.
    pub fn drain_s_max(&self) -> u64 {
        let limit_s = |phase: &Phase| match phase {
            Phase::Drain { seconds } | Phase::Restore { seconds, .. } => *seconds,
            _ => 0,
        };
        self.phases.iter().map(limit_s).max().unwrap_or(0)
    }

    fn check(&self, index: usize, phase: &Phase) -> anyhow::Result<()> {
        match phase {
            Phase::Load(load) => self.check_load(load, 0),
            Phase::Backlog(backlog) => {
                ensure!(backlog.batch_facts > 0, "batch_facts must be above 0");
                self.check_bands(backlog.identities)
            }
            Phase::Storm(storm) => {
                let (_, backlog) =
                    self.backlog_before(index + 1).context("a storm needs a backlog before it")?;
                let rivals = storm.rivals.unwrap_or(1.0);
                ensure!((0.0..=1e7).contains(&rivals), "rivals must be from 0 to 10,000,000");
                storm.load.iter().try_for_each(|load| self.check_load(load, backlog.identities))
            }
            Phase::Cold { seconds } => {
                ensure!((4..=3600).contains(seconds), "seconds must be from 4 to 3,600");
                Ok(())
            }
            _ => Ok(()),
        }
    }

    fn check_load(&self, load: &Load, first: u32) -> anyhow::Result<()> {
        ensure!(load.speed > 0.0 && load.speed <= 1e5, "speed must be in (0, 100000]");
        let fits = load.window_s() > 0.0 && load.window_s() < load.period_s();
        ensure!(fits, "window_s must be above 0 and under {} s", load.period_s());
        if let Some(Outage { site, at_s, seconds, .. }) = load.outage {
            ensure!(site < SITES, "an outage's site must be 0, 1 or 2");
            ensure!(at_s.saturating_add(seconds) <= load.seconds, "an outage must end in its load");
        }
        let people = load.people(first, self);
        ensure!(!people.is_empty(), "no identities are left for the load");
        self.check_bands(people.end)
    }

    fn check_bands(&self, identities: u32) -> anyhow::Result<()> {
        let (band, all) = (self.band, self.identities);
        let whole = identities.is_multiple_of(band) && (1..=all).contains(&identities);
        ensure!(whole, "identities must be a multiple of {band}, above 0 and at most {all}");
        Ok(())
    }
}

impl Phase {
    /// The outage in its load.
    pub fn outage(&self) -> Option<Outage> {
        match self {
            Self::Load(load) | Self::Storm(Storm { load: Some(load), .. }) => load.outage,
            _ => None,
        }
    }
}

impl Load {
    /// The numbers of each host's people who take part, from `first` on.
    pub fn people(&self, first: u32, scenario: &Scenario) -> Range<u32> {
        first..self.identities.map_or(scenario.identities, |count| first.saturating_add(count))
    }

    /// Each phone wakes once in this time.
    pub fn period_s(&self) -> f64 {
        WAKE_PERIOD_S / self.speed
    }

    /// The length of a wake.
    pub fn window_s(&self) -> f64 {
        self.window_s.unwrap_or(WINDOW_S / self.speed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mistakes_are_named() {
        let why = |text| format!("{:#}", Scenario::parse(text).unwrap_err());
        assert!(why("identities = 31").contains("multiple of 30"));
        assert!(why("identitys = 30").contains("unknown field"));
        let storm = "[[phase]]\nkind = 'storm'\nseconds = 1\nlinger_s = 1";
        assert_eq!(why(storm), "phase 1: a storm needs a backlog before it");
        assert!(why("[[phase]]\nkind = 'load'\nseconds = 1\nspeed = nan").contains("speed"));
        let late = "[[phase]]\nkind = 'load'\nseconds = 9\nspeed = 1\n\
                    outage = { site = 0, at_s = 5, seconds = 5 }";
        assert_eq!(why(late), "phase 1: an outage must end in its load");
    }
}
