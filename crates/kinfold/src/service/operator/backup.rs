//! A file with all partitions, which can be restored to any number of cells.
//!
//! It is [`MAGIC`], [`VERSION`] and the service's key, and then for each partition in turn its records and an
//! empty one. A record is its length in 4 bytes, its checksum in 8, the number of its table, and rows in the binary
//! form of `COPY`.

use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Write};
use std::path::Path;

use kinfold_core::PeerKey;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::ServiceOperator;
use super::held::{TABLES, Table, survey};
use super::lists::{ban, bans, doubt_past};
use super::unnamed::Unnamed;
use crate::files::cannot;
use crate::service::partitions::PARTITIONS;
use crate::{Error, Result};

const MAGIC: &[u8] = b"kinfold service backup\n";
/// It changes only with [`TABLES`], so a backup outlasts other migrations. Version 1 lacks the last two tables.
const VERSION: u8 = 2;
const SNAPSHOT: &str = "begin isolation level repeatable read read only;
    set local idle_in_transaction_session_timeout = '10min'";

impl ServiceOperator {
    /// Writes every partition to a new file, each as it was at one moment. Returns the file's size.
    pub async fn backup(&self, path: &Path) -> Result<u64> {
        self.mending(async || self.write_backup(path).await).await
    }

    async fn write_backup(&self, path: &Path) -> Result<u64> {
        let failed = |error| cannot(format!("write {}", path.display()))(error);
        if path.exists() {
            return Err(Error::Invalid(format!("{} exists already", path.display())));
        }
        let whole_path = std::path::absolute(path).map_err(failed)?;
        let folder = whole_path.parent().unwrap_or(path);
        let new = Unnamed::new_in(folder).map_err(failed)?;
        let (mut cells, mut out) = (self.hold_cells().await?, BufWriter::new(&new.file));
        out.write_all(&header(self.key()?)).map_err(failed)?;
        for (number, owner) in self.finish_moves(&mut cells).await?.into_iter().enumerate() {
            let cell = &mut cells
                [owner.ok_or_else(|| Error::Invalid(format!("no cell has partition {number}")))?];
            cell.session().script(SNAPSHOT).await?;
            for (index, table) in (0..).zip(TABLES) {
                for rows in cell.list(table, number).await?.chunks(table.batch_rows) {
                    let record = [&[index], &cell.dump(table, rows).await?[..]].concat();
                    write_record(&mut out, number, &record).map_err(failed)?;
                }
            }
            cell.session().script("commit").await?;
            write_record(&mut out, number, &[]).map_err(failed)?;
        }
        out.into_inner().map_err(io::Error::from).and_then(File::sync_all).map_err(failed)?;
        let file = new.name(path).map_err(failed)?;
        File::open(folder)
            .and_then(|it| it.sync_all())
            .and_then(|()| Ok(file.metadata()?.len()))
            .map_err(failed)
    }

    /// Replaces every partition with the file's, and gives it a new generation. It first reads the whole file, and
    /// changes nothing if that is damaged.
    pub async fn restore(&self, path: &Path) -> Result<()> {
        let (key, failed) = (self.key()?, |error| unreadable(path, error));
        check_backup(path, key)?;
        self.init().await?;
        let (mut cells, mut file) = (self.hold_cells().await?, open_backup(path, key)?);
        self.finish_moves(&mut cells).await?;
        let banned = bans(&mut cells).await?;
        doubt_past(&mut cells).await?;
        for (number, rows) in survey(&mut cells).await?.into_iter().enumerate() {
            let (index, moves) = rows.first().map_or((0, 0), |(index, part)| (*index, part.moves));
            let cell = &mut cells[index];
            cell.close(number, None).await?;
            cell.empty(number).await?;
            while let Some((table, dump)) = read_record(&mut file, number).map_err(failed)? {
                cell.load(table, dump).await?;
            }
            ban(cell, &[number], &banned).await?;
            cell.open(number, moves, None).await?;
        }
        self.merge_lists(&mut cells).await
    }
}

/// Reads a whole file, and fails unless it is a sound backup of the service with this key.
pub fn check_backup(path: &Path, key: PeerKey) -> Result<()> {
    let mut file = open_backup(path, key)?;
    for number in 0..PARTITIONS {
        while read_record(&mut file, number).map_err(|error| unreadable(path, error))?.is_some() {}
    }
    Ok(())
}

fn unreadable(path: &Path, error: io::Error) -> Error {
    match error.kind() {
        io::ErrorKind::UnexpectedEof | io::ErrorKind::InvalidData => {
            Error::Invalid(format!("{} is damaged or cut short", path.display()))
        }
        _ => cannot(format!("read {}", path.display()))(error),
    }
}

fn header(key: PeerKey) -> Vec<u8> {
    [MAGIC, &[VERSION], &key.0].concat()
}

fn open_backup(path: &Path, key: PeerKey) -> Result<BufReader<File>> {
    let (expected, mut header) = (header(key), Vec::new());
    let file = File::open(path)
        .and_then(|it| (&it).take(expected.len() as u64).read_to_end(&mut header).and(Ok(it)));
    let file = file.map_err(cannot(format!("read {}", path.display())))?;
    let why = match header.strip_prefix(MAGIC) {
        Some([1..=VERSION, its @ ..]) if its == key.0 => return Ok(BufReader::new(file)),
        Some([version, ..]) if *version > VERSION => "needs a newer program",
        Some([1..=VERSION, ..]) => "is the backup of a service with another key",
        _ => "is no backup of a service",
    };
    Err(Error::Invalid(format!("{} {why}", path.display())))
}

fn write_record(out: &mut impl Write, partition: usize, record: &[u8]) -> io::Result<()> {
    out.write_all(&u32::try_from(record.len()).map_err(io::Error::other)?.to_le_bytes())?;
    out.write_all(&xxh3_64_with_seed(record, partition as u64).to_le_bytes())?;
    out.write_all(record)
}

/// `None` at the end of the partition.
fn read_record(file: &mut impl Read, partition: usize) -> io::Result<Option<(Table, Vec<u8>)>> {
    let (mut length, mut checksum, mut record) = ([0; 4], [0; 8], Vec::new());
    file.read_exact(&mut length)?;
    file.read_exact(&mut checksum)?;
    file.take(u32::from_le_bytes(length).into()).read_to_end(&mut record)?;
    if xxh3_64_with_seed(&record, partition as u64) != u64::from_le_bytes(checksum) {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let Some((table, dump)) = record.split_first() else { return Ok(None) };
    Ok(Some((*TABLES.get(usize::from(*table)).ok_or(io::ErrorKind::InvalidData)?, dump.into())))
}
