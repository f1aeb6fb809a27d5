//! Importing a separate relay, or the backup of a service on PostgreSQL. docs/import.md has the steps.

mod reading;
mod source;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use kinfold_core::backup::{Entry, Source};
use kinfold_core::layout::Goal;
use kinfold_core::{Contact, JournalId, Losses, PeerKey};
use serde::Serialize;
use tokio::sync::mpsc;

use self::reading::{Found, Reading};
use self::source::OldSource;
use super::clerks::Clerks;
use super::{Description, Giver, Operator};
use crate::bucket::OpenBucket;
use crate::files::cannot;
use crate::store::StoppedFolder;
use crate::{Error, RelayOptions, Result};

/// So many pages, of about 64 KiB each, wait between the readers and the cells.
const PAGES_MAX: usize = 128;

/// One run of `kinfold service import`.
#[derive(Clone, Debug, Default)]
pub struct Import {
    /// A backup of a service on PostgreSQL, or a stopped relay's settings or folder.
    pub from: PathBuf,
    /// All relays of the list that phones have used. If it is empty, those that the relay's settings name.
    pub relays: Vec<Contact>,
    /// If it is a copy: whether that was made after the old relays last ran. A backup counts as earlier unless this says so.
    pub is_final_copy: Option<bool>,
    /// Whether to end the wait though something is [left behind](LeftBehind), which members must then give again.
    pub refill: bool,
}

/// Why a mailbox has not come across whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum LeftBehind {
    /// It has let go of facts that the cell lacks, so the later ones follow from nothing.
    Trimmed,
    /// Part of it cannot be read.
    Damaged,
    /// One of its objects is missing or damaged, both in the old relay's bucket and in the service's.
    LostObject,
}

/// What an import tells the operator while it runs.
#[derive(Clone, Copy, Debug)]
pub enum ImportNews<'a> {
    /// How far it is, or what it waits for.
    Progress(&'a str),
    /// This mailbox has not come across whole.
    LeftBehind(JournalId, LeftBehind),
}

/// What an import has done.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Imported {
    /// The key of the old relay or service.
    pub key: PeerKey,
    /// All that it had.
    pub mailboxes: u64,
    /// The whole ones, if it has ended its wait. They need a quorum of their guardians.
    pub out_of_date: u64,
    /// Those that have not come across whole.
    pub left_behind: u64,
    /// Only a final import brings bans, admissions and push records.
    pub bans: u64,
    /// The journals that need no pass.
    pub admissions: u64,
    /// The phones' push records.
    pub push_records: u64,
    /// What was sent to the cells, without objects.
    pub bytes: u64,
    /// The old relays that the service still awaits.
    pub awaited: Vec<PeerKey>,
}

impl Import {
    /// `config` is the service's description, or the settings of one of its relays. A final import bars a relay's own
    /// folder, so that the relay no longer starts. If this is cut short, call it again. It blocks, so do not call it from a task.
    pub fn run(&self, config: &Path, mut tell: impl FnMut(ImportNews)) -> Result<Imported> {
        let mut operator = Operator::of_cells(config)?;
        operator.layout_key()?;
        let service = operator.layout.service();
        let bucket = match Description::is_in(config)? {
            true => Description::load(config)?.bucket(config)?,
            false => RelayOptions::load(config)?.bucket,
        };
        let bucket = bucket.map(|it| OpenBucket::new(&it, service)).transpose()?;
        let mut source = OldSource::open(self, service, &mut |it| tell(ImportNews::Progress(it)))?;
        let (key, is_final) = (source.key, source.is_final);
        let Losses { mailboxes: damaged, has_unnamed } =
            source.folder.as_mut().map(|it| std::mem::take(&mut it.losses)).unwrap_or_default();

        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build();
        let runtime = runtime.map_err(cannot("start a runtime"))?;
        let mut progress = |what: &str| tell(ImportNews::Progress(what));
        source
            .folder
            .iter()
            .filter(|_| is_final)
            .try_for_each(StoppedFolder::check_room_for_bar)?;
        runtime.block_on(operator.await_imports(&source.relays, source.bytes, &mut progress))?;
        source.folder.iter().filter(|_| is_final).try_for_each(StoppedFolder::bar)?;
        let is_final = is_final && operator.layout.awaited().any(|it| it == key);
        let reading = Reading {
            source,
            operator: &operator,
            clerks: runtime.block_on(Clerks::new(&operator, &operator.secret)),
            runtime: &runtime,
            bucket: bucket.as_ref().map(|it| &it.client),
            is_final,
            refill: self.refill,
        };
        let mut imported = Imported { key, ..Imported::default() };
        let (found, finds) = mpsc::channel(PAGES_MAX);
        std::thread::scope(|scope| {
            reading.start(scope, found);
            runtime.block_on(async {
                let giver = operator.giver(Source::Import).await?;
                imported.give_all((giver, finds), damaged, || reading.percent(), &mut tell).await
            })
        })?;
        drop(reading);
        if is_final {
            self.require_all(&imported, has_unnamed)?;
            let progress = |what: &str| tell(ImportNews::Progress(what));
            runtime.block_on(operator.stop_awaiting(key, progress))?;
            imported.out_of_date = imported.mailboxes - imported.left_behind;
        }
        Ok(Imported { awaited: operator.layout.awaited().collect(), ..imported })
    }

    /// Once the wait has ended, members upload what is left behind, and objects that nothing names are deleted.
    fn require_all(&self, imported: &Imported, has_unnamed_losses: bool) -> Result<()> {
        let Imported { mailboxes, left_behind, .. } = imported;
        if self.refill || (*left_behind == 0 && !has_unnamed_losses) {
            return Ok(());
        }
        let what = match left_behind {
            0 => "the old relay's log is damaged, so any mailbox may lack saves".into(),
            _ => format!("{left_behind} of the {mailboxes} mailboxes have not come across whole"),
        };
        Err(Error::Refused(format!(
            "{what}. Mend that, or import the other old relays first. Then run this again. With `--refill`, which a \
             damaged log needs, it ends anyway, and members fill what is missing"
        )))
    }
}

impl Imported {
    /// The `damaged` mailboxes may read as sound, at an earlier commit, or be gone.
    async fn give_all(
        &mut self,
        (mut giver, mut finds): (Giver, mpsc::Receiver<Result<Found>>),
        damaged: Vec<JournalId>,
        percent: impl Fn() -> u64,
        tell: &mut impl FnMut(ImportNews),
    ) -> Result<()> {
        // A mailbox counts once, though it may have several faults.
        let mut left_behind = BTreeSet::new();
        let mut leave = |id, why, tell: &mut dyn FnMut(ImportNews)| {
            left_behind.insert(id).then(|| tell(ImportNews::LeftBehind(id, why)));
        };
        damaged.iter().for_each(|id| leave(*id, LeftBehind::Damaged, tell));
        let mut gone = BTreeSet::from_iter(damaged);
        while let Some(found) = finds.recv().await {
            let entry = match found? {
                Found::Entry(entry) => entry,
                Found::Ban(page) => {
                    self.bans += 1;
                    Entry::Page(page)
                }
                Found::Admission(page) => {
                    self.admissions += 1;
                    Entry::Page(page)
                }
                Found::Mailbox(id, outcome) => {
                    self.mailboxes += 1;
                    gone.remove(&id);
                    outcome.unwrap_or_else(|why| leave(id, why, tell));
                    let (percent, megabytes) = (percent(), giver.tally().bytes / 1_000_000);
                    let mailboxes = self.mailboxes;
                    tell(ImportNews::Progress(&format!(
                        "Importing: {percent}%, with {mailboxes} mailboxes and {megabytes} MB."
                    )));
                    continue;
                }
            };
            giver
                .give(entry)
                .await?
                .into_iter()
                .for_each(|id| leave(id, LeftBehind::Trimmed, tell));
        }
        giver.flush().await?.into_iter().for_each(|id| leave(id, LeftBehind::Trimmed, tell));
        (self.push_records, self.bytes) = (giver.tally().push_records, giver.tally().bytes);
        self.mailboxes += gone.len() as u64;
        self.left_behind = left_behind.len() as u64;
        Ok(())
    }
}

impl Operator {
    /// The same as [`load`](Self::load), but other settings are an error.
    pub fn of_cells(path: &Path) -> Result<Self> {
        let why = || format!("{} is not of a service of cells", path.display());
        Self::load(path)?.ok_or_else(|| Error::Invalid(why()))
    }

    /// Ends the wait for one old relay. Every journal is then out of date until a quorum of its guardians has woken.
    pub async fn stop_awaiting(&mut self, key: PeerKey, progress: impl FnMut(&str)) -> Result<()> {
        self.follow(&self.status().await);
        self.layout = self.carry_out(Goal::StopAwaiting(key), progress).await?;
        Ok(())
    }

    /// It takes no lock if the layout names all `keys`, so it then needs no site that is down.
    async fn await_imports(
        &mut self,
        keys: &BTreeSet<PeerKey>,
        bytes: u64,
        progress: impl FnMut(&str),
    ) -> Result<()> {
        self.check_room("the old mailboxes", bytes).await?;
        if keys.iter().any(|key| !self.layout.imports(*key)) {
            self.layout = self.carry_out(Goal::Await(keys.clone()), progress).await?;
        }
        Ok(())
    }
}
