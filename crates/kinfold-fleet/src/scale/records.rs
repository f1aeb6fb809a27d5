//! What a machine leaves in its output folder. It is small, survives a power loss, and adds up
//! across machines.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::Path;

use anyhow::Context;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use strum::{Display, EnumCount};

use super::layout::Seat;
use super::scenario::Scenario;
use crate::history;
use crate::script::Line;

/// The file of a machine's [`Figures`].
pub const FIGURES_FILE: &str = "figures.json";
/// The file of a machine's [`Row`]s, one a line.
pub const SERIES_FILE: &str = "series.jsonl";
/// The file of a host's [`Sample`]s, one a line.
pub const SAMPLES_FILE: &str = "samples.jsonl";

/// One machine's totals.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Figures {
    /// Its place among the machines that answered the roll call, from 0.
    pub index: usize,
    /// How many answered.
    pub machines: usize,
    /// How many of them are relays.
    pub relays: usize,
    /// The cells of the relays' service, or 0.
    pub cells: usize,
    /// How many did not answer.
    pub absent: usize,
    /// The scenario.
    pub scenario: Scenario,
    /// Its processor, and how many cores it has.
    pub hardware: String,
    /// How often it has started.
    pub starts: u64,
    /// By number. Set-up is 0.
    pub phases: BTreeMap<usize, PhaseFigures>,
    /// Broken promises, and how often each was seen.
    pub violations: BTreeMap<String, u64>,
    /// Failed calls that were tried again or given up, and how often.
    pub troubles: BTreeMap<String, u64>,
}

/// The totals of one phase. Saves and operations count in the phase in which they began.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PhaseFigures {
    /// Seconds since 1970.
    pub start_s: u64,
    /// The same, once it has ended.
    pub end_s: Option<u64>,
    /// Whether it was given up before its end.
    pub cut_short: bool,
    /// Counts.
    pub counts: BTreeMap<Count, u64>,
    /// Waits.
    pub waits: BTreeMap<Wait, Histogram>,
    /// Some of them again, by the start of the tick in which each began, in seconds since 1970.
    pub timelines: BTreeMap<Wait, BTreeMap<u64, Histogram>>,
}

/// Something that is counted for each phase. `docs/many-machines.md` explains each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
#[allow(missing_docs)]
pub enum Count {
    Saved,
    Acknowledged,
    Orphaned,
    Due,
    OnTime,
    OperationsBegun,
    OperationsDone,
    OperationsRefused,
    SavesBusy,
    SavesRefused,
    WakesMissed,
    WakesAudited,
    Returned,
    CaughtUp,
    CaughtUpEarly,
    NotInMailboxes,
    OutOfTime,
    Turns,
    Unfinished,
    FactsAudited,
    OrphansAudited,
    SavesPending,
    SavesOfLostHosts,
    BacklogAudited,
    BacklogOnAQuorum,
    CommitsAudited,
    RivalriesAudited,
    IdentitiesRestored,
    FactsRestored,
    BytesRestored,
}

/// Something that is timed for each phase.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
#[allow(missing_docs)]
pub enum Wait {
    Upload,
    UploadOnline,
    OnlineNoPhotos,
    PhotoUpload,
    Acknowledgement,
    Floor,
    OverFloor,
    Rotation,
    GuardianChange,
    Recovery,
    CatchUp,
    HostLag,
}

impl Wait {
    /// Those that a report also shows by when they began.
    pub const TRACED: [Self; 3] = [Self::Upload, Self::UploadOnline, Self::CatchUp];
}

/// Counts of milliseconds, each rounded up to two significant digits.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Histogram(BTreeMap<u64, u64>);

/// What happened in one tick, by [`Column`].
pub type Row = [u64; Column::COUNT];

/// A column of a [`Row`].
#[derive(Clone, Copy, Debug, EnumCount)]
pub enum Column {
    /// The end of the tick, in seconds since 1970.
    TimeS,
    /// The CPU time of the process, and of the server that it runs.
    CpuMs,
    /// The CPU time of the whole machine, with its kernel's and other processes' work.
    MachineCpuMs,
    /// Resident memory at the end of the tick. For a service's server, the most so far.
    ResidentKib,
    /// Bytes sent by phones or the relay.
    SentBytes,
    /// Phones that came online.
    Wakes,
    /// Facts saved.
    Saves,
    /// Operations begun.
    Operations,
    /// Facts stored. A phone's are counted when it closes.
    Stored,
    /// `busy` answers that a relay gave or phones got.
    Busy,
    /// Guardians that connected in a storm.
    Returned,
    /// Guardians that caught up in a storm.
    CaughtUp,
    /// The size of the files of a service's server.
    DiskBytes,
    /// Bytes that the whole machine sent, on the interface that has sent most.
    MachineSentBytes,
    /// The same for received bytes.
    MachineReceivedBytes,
    /// The rounds that a relay of a cell began, once for each of their mailboxes.
    Rounds,
    /// The times that it pulled a mailbox from a twin.
    Pulls,
    /// The statements that phones gave it.
    Statements,
}

/// A piece of a sampled identity's script or history. Times are seconds since 1970.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Sample {
    /// A line of its script.
    Step(String, Line, serde_json::Value),
    /// A line of its history.
    Event(String, history::Entry),
}

impl PhaseFigures {
    /// Records a wait that began at `at_ms`, in its timeline too.
    pub fn trace(&mut self, wait: Wait, at_ms: u64, wait_ms: u64, tick_s: u64) {
        self.waits.entry(wait).or_default().record(wait_ms, 1);
        let timeline = self.timelines.entry(wait).or_default();
        timeline.entry(at_ms / 1000 / tick_s * tick_s).or_default().record(wait_ms, 1);
    }
}

impl Histogram {
    /// Stands for a wait that never ended.
    pub const NEVER: u64 = 1_000_000_000_000;

    /// Counts a wait `count` times.
    pub fn record(&mut self, wait_ms: u64, count: u64) {
        let step = 10_u64.pow(wait_ms.max(10).ilog10() - 1);
        *self.0.entry(wait_ms.next_multiple_of(step)).or_default() += count;
    }

    /// Adds another's counts.
    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(&wait_ms, &count)| self.record(wait_ms, count));
    }

    /// The number of waits.
    pub fn count(&self) -> u64 {
        self.0.values().sum()
    }

    /// Each wait, with the share of waits that are no longer.
    pub fn shares(&self) -> impl Iterator<Item = (u64, f64)> {
        let all = self.count() as f64;
        self.0.iter().scan(0, move |seen, (&wait_ms, &count)| {
            *seen += count;
            Some((wait_ms, *seen as f64 / all))
        })
    }

    /// The shortest wait that `share` of all do not exceed.
    pub fn percentile(&self, share: f64) -> u64 {
        self.shares().find(|(_, seen)| *seen >= share).map_or(0, |(wait_ms, _)| wait_ms)
    }

    /// The share of waits that are at most `limit_ms`.
    pub fn share_within(&self, limit_ms: u64) -> f64 {
        let within = self.shares().take_while(|(wait_ms, _)| *wait_ms <= limit_ms);
        within.last().map_or(0.0, |(_, share)| share)
    }
}

/// The name of the phone in a seat, in the script of the identity `identity`.
pub fn phone_name(identity: &str, seat: Seat) -> String {
    format!("{identity}-{seat}")
}

/// Replaces a JSON file atomically and durably.
pub fn store(path: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    store_bytes(path, &serde_json::to_vec(value)?)
}

/// Replaces any file in the same way.
pub fn store_bytes(path: &Path, bytes: &[u8]) -> anyhow::Result<()> {
    let write = || {
        let draft = path.with_extension("new");
        let mut file = File::create(&draft)?;
        file.write_all(bytes)?;
        file.sync_data()?;
        fs::rename(&draft, path)?;
        anyhow::Ok(File::open(path.with_file_name("."))?.sync_all()?)
    };
    write().with_context(|| format!("cannot write {path:?}"))
}

/// Reads a JSON file, if it exists.
pub fn load<T: DeserializeOwned>(path: &Path) -> anyhow::Result<Option<T>> {
    let read = || anyhow::Ok(read(path)?.map(|bytes| serde_json::from_slice(&bytes)).transpose()?);
    read().with_context(|| format!("cannot read {path:?}"))
}

/// Opens a file of JSON lines for appending, and ends a line that a power loss cut short.
pub fn open_lines(path: &Path) -> anyhow::Result<File> {
    let open = || {
        let mut file = File::options().append(true).create(true).open(path)?;
        file.write_all(b"\n").map(|()| file)
    };
    open().with_context(|| format!("cannot write {path:?}"))
}

/// Appends a JSON line durably.
pub fn append(mut file: &File, value: &impl Serialize) -> anyhow::Result<()> {
    file.write_all((serde_json::to_string(value)? + "\n").as_bytes())?;
    Ok(file.sync_data()?)
}

/// The whole lines of a file of JSON lines, if it exists.
pub fn load_lines<T: DeserializeOwned>(path: &Path) -> anyhow::Result<Vec<T>> {
    let bytes = read(path).with_context(|| format!("cannot read {path:?}"))?.unwrap_or_default();
    let lines = bytes.split(|&byte| byte == b'\n');
    Ok(lines.filter_map(|line| serde_json::from_slice(line).ok()).collect())
}

fn read(path: &Path) -> std::io::Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_histograms_never_understate_a_wait() {
        let (mut low, mut high) = (Histogram::default(), Histogram::default());
        low.record(7, 98);
        high.record(30_001, 1);
        high.record(Histogram::NEVER, 1);
        low.merge(&high);
        assert_eq!(
            [0.5, 0.99, 1.0].map(|share| low.percentile(share)),
            [7, 31_000, Histogram::NEVER]
        );
        assert_eq!(low.share_within(30_000), 0.98);
    }
}
