//! A script: which phones exist, when each is online, and what happens to it.
//!
//! Times are script seconds. Phones and identities go by their names.

mod fields;
mod parse;
mod write;

use std::fmt;
use std::fs::File;
use std::io::{self, BufReader};
use std::path::{Path, PathBuf};

use kinfold_core::crypto::Rng;
use serde::{Deserialize, Serialize};

/// A line's number, from 1 and counting blank lines. It names a step in the history.
pub type Line = u64;

/// A well-formed script.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Script {
    /// The phones, in the order declared.
    pub phones: Vec<PhoneSpec>,
    /// The identities, in the order declared.
    pub identities: Vec<Identity>,
    /// The steps in the order in which they run. The last, and no other, is [`Action::End`].
    pub steps: Vec<Step>,
}

/// A declared phone.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PhoneSpec {
    /// Its name in the script and the history.
    pub name: String,
    /// Sorted, disjoint and not empty in themselves. Always online is one window with no end.
    pub windows: Vec<Window>,
    /// Added to its wall clock.
    pub clock_s: f64,
    /// The speed of its simulated link.
    pub mbit: f64,
    /// The round trip of its simulated link.
    pub rtt_ms: f64,
}

/// A time in which a phone is online.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Window {
    /// Included.
    pub start: f64,
    /// Not included. It may be infinite.
    pub end: f64,
}

/// An identity that is set up before time 0.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    /// Its name in the script and the history.
    pub name: String,
    /// The owner's devices. There is at least one.
    pub devices: Vec<String>,
    /// The guardians.
    pub guardians: Vec<String>,
    /// The holders who do not vote.
    pub friends: Vec<String>,
    /// The size of a quorum.
    pub threshold: u8,
    /// How long guardians hold back a yes to a recovery. Scripts have no such wait.
    #[serde(skip)]
    pub recovery_wait_s: u64,
}

/// One timed line.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Step {
    /// Its line.
    pub line: Line,
    /// Its time.
    pub at: f64,
    /// What happens.
    pub action: Action,
}

/// What a step does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Action {
    /// The app on `phone` makes a call about `identity`.
    Call { identity: String, phone: String, call: Call },
    /// Something befalls `phone` or its disk.
    Fault { phone: String, fault: Fault },
    /// Relay `index`, or every relay, changes state.
    Relays { state: RelayState, index: Option<usize> },
    /// Site `index` changes state.
    Site { index: usize, state: SiteState },
    /// The service grows or shrinks to this many cells.
    Cells { count: u16 },
    /// The push service changes. Before the first such step, it loses every push.
    Pushes(Pushes),
    /// The script ends.
    End,
}

/// What an app is asked to do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Call {
    /// Save [`crate::history::value`] of the step's line.
    Put { key: String, bytes: u64 },
    /// Delete a key.
    Delete { key: String },
    /// Report this replica's view.
    Read,
    /// Rotate the keys.
    Rotate,
    /// Seat another device.
    AddDevice { device: String },
    /// Remove a device.
    RemoveDevice { device: String },
    /// Change the guardians. Everyone asked approves.
    SetGuardians { guardians: Vec<String> },
    /// Ask to become the only device. Only the approvers say yes.
    Recover { approvers: Vec<String> },
}

/// What can befall a phone. With `everything`, the vault is copied as well as the data folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Fault {
    /// The app dies and starts again.
    Crash,
    /// The phone and its disk are gone for good.
    Lose,
    /// It starts again with an empty data folder.
    Wipe,
    /// Its files are copied.
    Backup { everything: bool },
    /// It starts again from the newest copy.
    Restore { everything: bool },
}

/// What becomes of the pushes that relays ask for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Pushes {
    /// How many in a hundred wake their phone. The rest are lost.
    pub percent: u8,
    /// The longest that one takes to arrive.
    pub within_s: u32,
    /// How long the phone then stays online.
    pub wake_s: u32,
}

impl Default for Pushes {
    fn default() -> Self {
        Self { percent: 70, within_s: 60, wake_s: 10 }
    }
}

impl Pushes {
    /// A service that is down.
    pub const LOST: Self = Self { percent: 0, within_s: 0, wake_s: 0 };

    /// The window that a push at `time` gives its phone, unless it is lost.
    pub fn draw(self, rng: &mut Rng, time: f64) -> Option<Window> {
        let start = time + rng.below(u64::from(self.within_s) * 1000 + 1) as f64 / 1000.0;
        let end = start + f64::from(self.wake_s);
        (rng.below(100) < self.percent.into()).then_some(Window { start, end })
    }

    /// Says what is wrong with it.
    pub fn check(self) -> Result<Self, String> {
        let is_sound = self.percent <= 100 && self.wake_s > 0;
        is_sound
            .then_some(self)
            .ok_or_else(|| "`percent` must be from 0 to 100, and `wake_s` above 0".into())
    }
}

/// What a `relays` line does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RelayState {
    /// Die.
    Down,
    /// Start again, if down.
    Up,
    /// Start again with an empty disk.
    Wipe,
}

/// What a `site` line does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SiteState {
    /// Every server in it dies, and keeps its disk.
    Down,
    /// It is parted from the other sites, while phones still reach it.
    Cut,
    /// Its servers are frozen, and their packets vanish.
    Silent,
    /// All three of those end.
    Up,
    /// It starts again with empty disks.
    Empty,
    /// Its disks are copied as they are.
    Snapshot,
    /// It starts again on the newest copy, which is put back in place, so that no file shows it.
    PutBack,
}

/// Why there is no script.
#[derive(Debug, thiserror::Error)]
pub enum ScriptError {
    /// A line breaks the format.
    #[error("line {0}: {1}")]
    Malformed(Line, String),
    /// The file cannot be opened.
    #[error("cannot open the script {0:?}: {1}")]
    Unreadable(PathBuf, io::Error),
    /// None follows from the scenario.
    #[error("{0:#}")]
    Scenario(anyhow::Error),
}

impl Script {
    /// Reads and checks the script in a file.
    pub fn load(path: &Path) -> Result<Self, ScriptError> {
        let file = File::open(path).map_err(|error| ScriptError::Unreadable(path.into(), error))?;
        parse::script(BufReader::new(file))
    }

    /// Checks the script in `text`.
    pub fn parse(text: &str) -> Result<Self, ScriptError> {
        parse::script(text.as_bytes())
    }

    /// The time of the last line.
    pub fn end(&self) -> f64 {
        self.steps.last().map_or(0.0, |step| step.at)
    }

    /// Whether its relays ask for pushes.
    pub fn has_pushes(&self) -> bool {
        self.steps.iter().any(|step| matches!(step.action, Action::Pushes(_)))
    }

    /// The most cells that a service ever has which begins with `first`. All are there from the start, some with no partitions.
    pub fn cells_max(&self, first: u16) -> u16 {
        let count =
            |step: &Step| if let Action::Cells { count } = step.action { count } else { first };
        self.steps.iter().map(count).fold(first, u16::max)
    }

    /// Whether any site is ever in this state.
    pub fn has_site(&self, state: SiteState) -> bool {
        self.steps
            .iter()
            .any(|it| matches!(it.action, Action::Site { state: of, .. } if of == state))
    }

    /// The step on `line`, if that line is one.
    pub fn step(&self, line: Line) -> Option<&Step> {
        self.steps.get(self.steps.binary_search_by_key(&line, |step| step.line).ok()?)
    }
}

impl fmt::Display for Script {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (phones, identities) = (self.phones.len(), self.identities.len());
        let (steps, end) = (self.steps.len(), self.end());
        write!(f, "{phones} phones, {identities} identities, {steps} steps in {end} script seconds")
    }
}

impl Window {
    /// The one window of a phone that is always online.
    pub const ALWAYS: Self = Self { start: 0.0, end: f64::INFINITY };
}

impl PhoneSpec {
    /// A phone with a right clock and the default link.
    pub fn new(name: String, windows: Vec<Window>) -> Self {
        Self { name, windows, clock_s: 0.0, mbit: 20.0, rtt_ms: 60.0 }
    }

    /// The window that `time` falls in, or else the next one.
    pub fn window_from(&self, time: f64) -> Option<Window> {
        self.windows.get(self.windows.partition_point(|window| window.end <= time)).copied()
    }

    /// Whether the phone is online at `time`.
    pub fn is_online(&self, time: f64) -> bool {
        self.window_from(time).is_some_and(|window| window.start <= time)
    }
}

impl Identity {
    /// The devices, then the guardians, then the friends.
    pub fn members(&self) -> impl Iterator<Item = &String> {
        self.devices.iter().chain(&self.guardians).chain(&self.friends)
    }
}

impl Action {
    /// The phone that it happens on, if any.
    pub fn phone(&self) -> Option<&str> {
        match self {
            Self::Call { phone, .. } | Self::Fault { phone, .. } => Some(phone),
            Self::Relays { .. } | Self::Site { .. } | Self::Cells { .. } => None,
            Self::Pushes(_) | Self::End => None,
        }
    }
}
