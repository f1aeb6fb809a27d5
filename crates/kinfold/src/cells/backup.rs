//! `service backup` and `service restore`.

use std::fs::{self, File, TryLockError};
use std::io::{self, BufReader, BufWriter, Seek};
use std::path::Path;
use std::time::{Instant, SystemTime};

use futures_util::future::try_join_all;
use itertools::Itertools;
use kinfold_core::backup::{
    Entry, FileReader, FileWriter, Listed, Reply, Request, Source, Summary, Tally,
};
use kinfold_core::layout::{Goal, Layout, Partition};
use kinfold_core::limits::BACKUP_MAILBOXES_MAX;
use kinfold_core::{Cell, JournalId};
use parking_lot::Mutex;
use serde::Serialize;

use super::Operator;
use super::clerks::{Clerks, Route, Setback, unexpected};
use crate::files::{cannot, entropy};
use crate::{Error, Result};

/// For each cell, a backup reads so many stretches of ids at once: two on each relay.
const TURNS: usize = 6;

/// What a restore has done.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Restored {
    /// What the file had.
    pub backup: Summary,
    /// That of every partition from now on.
    pub generation: u64,
    /// The mailboxes that have not taken all that the file had for them, or name an object that the bucket lacks.
    pub incomplete: u64,
}

/// A backup that is being written.
struct Backup<'a, P> {
    clerks: Clerks,
    path: &'a Path,
    writer: Mutex<FileWriter<BufWriter<&'a File>>>,
    progress: Mutex<P>,
}

/// Which of a cell's push records a backup takes.
#[derive(Clone, Copy, PartialEq)]
enum Pass {
    /// Those that the layout gives to another cell.
    Strays,
    All,
}

impl Pass {
    fn takes(self, (layout, cell): (&Layout, Cell), phone: &[u8; 32]) -> bool {
        self == Self::All || layout.cell_of(phone) != cell
    }
}

impl Operator {
    /// Writes all that was confirmed before this call to a new file, while relays run. It needs two sure relays in each
    /// cell. The file gets its name only once it is whole.
    pub async fn backup(&self, path: &Path, progress: impl FnMut(&str)) -> Result<Summary> {
        let began_s = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |it| it.as_secs());
        let partial = path.with_added_extension("partial");
        let failure = |error| cannot(format!("write {}", partial.display()))(error);
        if path.symlink_metadata().is_ok() {
            let why = "a backup never replaces a file";
            return Err(Error::Invalid(format!("{} exists, and {why}", path.display())));
        }
        let file = begin_file(&partial).map_err(failure)?;
        let written = async {
            let random = entropy()?.as_chunks().0[0];
            let writer = FileWriter::new(BufWriter::new(&file), &self.secret, random);
            let (writer, progress) = (writer.map_err(failure)?.into(), progress.into());
            let clerks = Clerks::new(self, &self.secret).await;
            let backup = Backup { clerks, path: &partial, writer, progress };
            backup.read_all().await?;
            let generation = backup.clerks.layout().number();
            let summary =
                backup.writer.into_inner().finish(began_s, generation).map_err(failure)?;
            end_file(&file, &partial, path).map_err(failure).map(|()| summary)
        };
        written.await.inspect_err(|_| drop(fs::remove_file(&partial)))
    }

    /// Checks a whole backup, gives each partition a new generation, and merges the backup into what the cells hold.
    pub async fn restore(
        &mut self,
        path: &Path,
        mut progress: impl FnMut(&str),
    ) -> Result<Restored> {
        self.layout_key()?;
        let failure = |error| cannot(format!("read {}", path.display()))(error);
        let mut file = File::open(path).map_err(failure)?;
        let all_bytes = file.metadata().map_err(failure)?.len();
        let percent = |bytes: u64| 100 * bytes / all_bytes.max(1);
        let mut reader = FileReader::new(BufReader::new(&file), &self.secret)?;
        let backup = loop {
            reader.next_entries()?;
            match reader.summary() {
                Some(summary) => break summary,
                None => {
                    progress(&format!("Checking the backup: {}%.", percent(reader.read_bytes())))
                }
            }
        };
        file.rewind().map_err(failure)?;

        self.check_room("the backup's mailboxes", backup.tally.bytes).await?;
        self.layout = self.carry_out(Goal::Renew(backup.generation), &mut progress).await?;
        let mut reader = FileReader::new(BufReader::new(&file), &self.secret)?;
        let (mut giver, progress) = (self.giver(Source::Backup).await?, Mutex::new(progress));
        let waits = giver.tell_of_waits(|what| progress.lock()(what));
        let give = async {
            let mut incomplete = 0;
            while let Some(entries) = reader.next_entries()? {
                for entry in entries {
                    incomplete += giver.give(entry).await?.len();
                }
                progress.lock()(&format!("Restoring: {}%.", percent(reader.read_bytes())));
            }
            giver.flush().await.map(|last| (incomplete + last.len()) as u64)
        };
        let incomplete = tokio::select! {
            given = give => given?,
            never = waits => match never {},
        };
        Ok(Restored { backup, generation: self.layout.number(), incomplete })
    }
}

impl<P: FnMut(&str)> Backup<'_, P> {
    async fn read_all(&self) -> Result<()> {
        let (layout, all) = (self.clerks.layout(), Vec::from_iter(Partition::all()));
        let stretches = all.chunks(all.len().div_ceil(TURNS * layout.busy_cells().len()));
        let read = stretches.enumerate().map(|(turn, partitions)| {
            let (first, last) = (partitions[0], partitions[partitions.len() - 1]);
            self.read_stretch(JournalId(first.first_name()), JournalId(last.last_name()), turn)
        });
        try_join_all(read).await?;
        loop {
            let layout = self.clerks.layout();
            read_twice(&layout, |cell, pass| self.read_push_records((&layout, cell), pass)).await?;
            if layout == self.clerks.layout() {
                return Ok(());
            }
        }
    }

    async fn read_stretch(&self, first: JournalId, last: JournalId, turn: usize) -> Result<()> {
        let (mut next, mut since) = (Some(first), None);
        while let Some(first) = next.filter(|it| *it <= last) {
            let layout = self.clerks.layout();
            let route = (&*layout, layout.cell_of(&first.0), turn);
            let read = self.read_some(route, (first, last), &mut next).await?;
            since.take_if(|_| next != Some(first));
            if let Err(setback) = read {
                self.bear(setback, *since.get_or_insert_with(Instant::now)).await?;
            }
        }
        Ok(())
    }

    /// Reads the first mailboxes from `first` on, and moves `next` past those that are in the file.
    async fn read_some(
        &self,
        route: Route<'_>,
        (first, last): (JournalId, JournalId),
        next: &mut Option<JournalId>,
    ) -> Result<Result<(), Setback>> {
        // One relay may lack a whole mailbox.
        let list = Request::List(first, last);
        let lists = match self.clerks.ask((route, 2), &list, |_| Err(unexpected())).await? {
            Ok(replies) => replies.into_iter().collect_tuple(),
            Err(setback) => return Ok(Err(setback)),
        };
        let Some((Reply::Listed(one), Reply::Listed(other))) = lists else {
            return Err(unexpected());
        };
        let Listed { ids, up_to } = one.join(other);
        for ids in Vec::from_iter(ids).chunks(BACKUP_MAILBOXES_MAX) {
            // A relay that takes over from a twin begins with the same mailboxes.
            let take = |mut entries: Vec<Entry>| {
                entries.retain(|entry| next.is_some_and(|next| *entry.name() >= next.0));
                let ends = |it: &&Entry| matches!(it, Entry::Page(page) if page.is_last());
                if let Some(entry) = entries.iter().rfind(ends) {
                    *next = after(JournalId(*entry.name()));
                }
                self.write(entries)
            };
            if let Err(setback) =
                self.clerks.ask((route, 1), &Request::Read(ids.into()), take).await?
            {
                return Ok(Err(setback));
            }
        }
        *next = after(up_to);
        Ok(Ok(()))
    }

    /// It stops at a later layout, and does not wait for a cell that holds no partition.
    async fn read_push_records(&self, (layout, cell): (&Layout, Cell), pass: Pass) -> Result<()> {
        let mut since = None;
        let take = |mut entries: Vec<Entry>| {
            entries.retain(|entry| pass.takes((layout, cell), entry.name()));
            self.write(entries)
        };
        while *self.clerks.layout() == *layout
            && let Err(setback) =
                self.clerks.ask(((layout, cell, 0), 2), &Request::PushRecords, take).await?
            && layout.busy_cells().contains(&cell)
        {
            self.bear(setback, *since.get_or_insert_with(Instant::now)).await?;
        }
        Ok(())
    }

    fn write(&self, entries: Vec<Entry>) -> Result<()> {
        let mut writer = self.writer.lock();
        writer.write(entries).map_err(cannot(format!("write {}", self.path.display())))?;
        let Tally { mailboxes, bytes, .. } = writer.tally();
        self.progress.lock()(&format!("So far: mailboxes {mailboxes}, {} MB.", bytes / 1_000_000));
        Ok(())
    }

    async fn bear(&self, setback: Setback, since: Instant) -> Result<()> {
        self.clerks.bear(setback, since).await.map(|what| self.progress.lock()(&what))
    }
}

/// A push record follows its partition only after a move, and under one layout it crosses once at most. So if it has
/// left its former cell before the first pass, the second finds it in the new one.
async fn read_twice<F: Future<Output = Result<()>>>(
    layout: &Layout,
    read: impl Fn(Cell, Pass) -> F,
) -> Result<()> {
    let cells = layout.cells();
    for pass in (cells.len() > 1).then_some(Pass::Strays).into_iter().chain([Pass::All]) {
        try_join_all(cells.iter().map(|cell| read(*cell, pass))).await?;
    }
    Ok(())
}

/// The next id, unless this is the highest.
fn after(JournalId(mut id): JournalId) -> Option<JournalId> {
    let at = id.iter().rposition(|byte| *byte < u8::MAX)?;
    id[at] += 1;
    id[at + 1..].fill(0);
    Some(JournalId(id))
}

/// It takes the place of what a run that was killed has left.
fn begin_file(partial: &Path) -> io::Result<File> {
    let mut options = File::options();
    #[cfg(unix)]
    std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
    let file = options.write(true).create(true).truncate(false).open(partial)?;
    file.try_lock().map_err(|error| match error {
        TryLockError::WouldBlock => io::Error::other("another backup is writing it"),
        TryLockError::Error(error) => error,
    })?;
    // It may be a whole backup, which has got its name just now or by a link.
    #[cfg(unix)]
    {
        use std::os::unix::fs::MetadataExt;
        let (open, named) = (file.metadata()?, partial.symlink_metadata()?);
        if (open.ino(), open.nlink()) != (named.ino(), 1) {
            return Err(io::Error::other("that file has another name too, so delete this one"));
        }
    }
    file.set_len(0).map(|()| file)
}

fn end_file(file: &File, partial: &Path, path: &Path) -> io::Result<()> {
    file.sync_all()?;
    tempfile::TempPath::try_from_path(partial)?.persist_noclobber(path)?;
    File::open(std::path::absolute(path)?.parent().unwrap_or(path))?.sync_all()
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use super::*;
    use crate::cells::{Description, LocalRelay};

    #[tokio::test]
    async fn a_push_record_is_found_whenever_it_crosses() {
        let relay = |index: u16| {
            let [listen, address] =
                [1, 11].map(|it| SocketAddr::from(([127, 0, 0, 1], it + index)));
            LocalRelay { listen, metrics: None, relays_listen: address, address }
        };
        let dir = tempfile::tempdir().unwrap();
        let layout = &Description::local(2, (0..6).map(relay)).init(dir.path()).unwrap();
        let phones = Partition::all().map(|it| it.first_name()).unique_by(|it| layout.cell_of(it));
        for (phone, crosses_at) in Vec::from_iter(phones).into_iter().cartesian_product(0..5) {
            let found = Mutex::new(Vec::new());
            let read = |cell, pass: Pass| {
                let mut found = found.lock();
                let is_there = (cell == layout.cell_of(&phone)) == (found.len() >= crosses_at);
                found.push(is_there && pass.takes((layout, cell), &phone));
                std::future::ready(Ok(()))
            };
            read_twice(layout, read).await.unwrap();
            assert!(found.lock().contains(&true), "it crosses after {crosses_at} reads");
        }
    }

    #[cfg(unix)]
    #[test]
    fn a_backup_that_also_has_the_name_of_a_partial_one_stays_whole() {
        let dir = tempfile::tempdir().unwrap();
        let [whole, hard, soft] = ["whole", "hard", "soft"].map(|name| dir.path().join(name));
        fs::write(&whole, "backup").unwrap();
        std::os::unix::fs::symlink(&whole, &soft).unwrap();
        assert!(begin_file(&soft).is_err());
        fs::hard_link(&whole, &hard).unwrap();
        assert!(begin_file(&hard).is_err());
        assert_eq!(fs::read(&whole).unwrap(), b"backup");
    }
}
