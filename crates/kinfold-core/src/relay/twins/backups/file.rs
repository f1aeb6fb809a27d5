//! The backup's file. docs/formats.md has its form.
//!
//! Each block names its backup and its place, and has a checksum that only a holder of the service's key can make.
//! So a reader can say what is wrong with a file, and nobody can slip a ban or a pass into one.

use std::io::{self, Read, Write};

use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::{Entry, Tally};
use crate::crypto::SigningSecret;
use crate::ids::{decode, encode};
use crate::limits::TWIN_FRAME_BYTES_MAX;
use crate::{Error, PeerKey, Result};

const MAGIC: &[u8; 16] = b"kinfold cells 1\n";
/// How the files of later releases begin, and those of a service on PostgreSQL.
const FAMILY: &[u8] = b"kinfold cells ";
const OLD_FAMILY: &[u8] = b"kinfold service ";

/// What the end of a backup says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// When it began, in seconds since 1970. It has all that was confirmed before.
    pub began_s: u64,
    /// No partition had a higher generation while it ran.
    pub generation: u64,
    /// All its entries.
    pub tally: Tally,
}

#[derive(Serialize, Deserialize)]
enum Block {
    Entries(Vec<Entry>),
    End(Summary),
}

/// Makes the checksums of one backup's blocks.
struct Sealer {
    key: Zeroizing<[u8; 32]>,
    /// Random, and the same in all its blocks.
    backup: [u8; 8],
    /// The number of the next one.
    next: u64,
}

/// Writes a backup as it comes.
pub struct FileWriter<W> {
    out: W,
    sealer: Sealer,
    tally: Tally,
}

/// Reads a backup one block at a time. Only its [end](Self::summary) shows that the file is whole.
pub struct FileReader<R> {
    input: R,
    sealer: Sealer,
    read_bytes: u64,
    summary: Option<Summary>,
}

impl Sealer {
    fn new(service: &SigningSecret, backup: [u8; 8]) -> Self {
        let key = blake3::derive_key("kinfold 1 backup", &*Zeroizing::new(service.to_bytes()));
        Self { key: key.into(), backup, next: 0 }
    }

    fn checksum(&self, head: &[u8], body: &[u8]) -> blake3::Hash {
        blake3::Hasher::new_keyed(&self.key).update(head).update(body).finalize()
    }
}

impl<W: Write> FileWriter<W> {
    /// `backup` must be random.
    pub fn new(mut out: W, service: &SigningSecret, backup: [u8; 8]) -> io::Result<Self> {
        out.write_all(&[&MAGIC[..], &service.public(), &backup].concat())?;
        Ok(Self { out, sealer: Sealer::new(service, backup), tally: Tally::default() })
    }

    /// Appends the entries of one reply.
    pub fn write(&mut self, entries: Vec<Entry>) -> io::Result<()> {
        entries.iter().for_each(|entry| self.tally.add(entry));
        if entries.is_empty() {
            Ok(())
        } else {
            self.write_block(&encode(&Block::Entries(entries)))
        }
    }

    /// What it has written so far.
    pub fn tally(&self) -> Tally {
        self.tally
    }

    /// Marks the end.
    pub fn finish(mut self, began_s: u64, generation: u64) -> io::Result<Summary> {
        let summary = Summary { began_s, generation, tally: self.tally };
        self.write_block(&encode(&Block::End(summary)))?;
        self.out.flush().map(|()| summary)
    }

    pub(crate) fn write_block(&mut self, body: &[u8]) -> io::Result<()> {
        if body.len() > TWIN_FRAME_BYTES_MAX {
            return Err(io::Error::other("a block is too long for a backup"));
        }
        let (number, length) = (self.sealer.next.to_le_bytes(), (body.len() as u32).to_le_bytes());
        let head = [&self.sealer.backup[..], &number, &length].concat();
        self.sealer.next += 1;
        let checksum = self.sealer.checksum(&head, body);
        [&head, body, checksum.as_bytes()].into_iter().try_for_each(|it| self.out.write_all(it))
    }
}

impl<R: Read> FileReader<R> {
    /// Fails unless it begins as a backup of the service with this key.
    pub fn new(input: R, service: &SigningSecret) -> Result<Self> {
        let sealer = Sealer::new(service, [0; 8]);
        let mut reader = Self { input, sealer, read_bytes: 0, summary: None };
        match &reader.read_up_to(MAGIC.len())?[..] {
            [] => return invalid("the file is empty".into()),
            start if MAGIC.starts_with(start) => {}
            start if start.starts_with(FAMILY) => {
                return invalid("a later release of Kinfold has written this backup".into());
            }
            start if start.starts_with(OLD_FAMILY) => {
                let why =
                    "this is a backup of a service on PostgreSQL: use `kinfold service import`";
                return invalid(why.into());
            }
            _ => return invalid("this is no backup of a Kinfold service".into()),
        }
        let (theirs, own) = (PeerKey(reader.read_array()?), PeerKey(service.public()));
        if theirs != own {
            return invalid(format!(
                "this is a backup of the service {theirs:.16}, but the service's key here is {own:.16}"
            ));
        }
        reader.sealer.backup = reader.read_array()?;
        Ok(reader)
    }

    /// The entries of the next block, or `None` at the end.
    pub fn next_entries(&mut self) -> Result<Option<Vec<Entry>>> {
        if self.summary.is_some() {
            return Ok(None);
        }
        let at = self.read_bytes;
        match decode(&self.read_block()?) {
            Some(Block::Entries(entries)) => Ok(Some(entries)),
            Some(Block::End(summary)) if self.read_up_to(1)?.is_empty() => {
                self.summary = Some(summary);
                Ok(None)
            }
            Some(Block::End(_)) => invalid(format!(
                "the backup ends at byte {}, but the file goes on",
                self.read_bytes - 1
            )),
            None => invalid(format!("this release cannot read the backup's block at byte {at}")),
        }
    }

    /// How far it has come.
    pub fn read_bytes(&self) -> u64 {
        self.read_bytes
    }

    /// Once it has read the whole file.
    pub fn summary(&self) -> Option<Summary> {
        self.summary
    }

    fn read_block(&mut self) -> Result<Vec<u8>> {
        let at = self.read_bytes;
        let damaged = || invalid(format!("the backup is damaged, in its block at byte {at}"));
        let (backup, number, length) = (self.read_array()?, self.read_array()?, self.read_array()?);
        let head = [&backup[..], &number, &length].concat();
        let (number, length) = (u64::from_le_bytes(number), u32::from_le_bytes(length) as usize);
        if length > TWIN_FRAME_BYTES_MAX {
            return damaged();
        }
        let body = self.read_up_to(length)?;
        if self.sealer.checksum(&head, &body) != self.read_array::<32>()? {
            return damaged();
        }
        let expected = self.sealer.next;
        self.sealer.next += 1;
        match (backup == self.sealer.backup, number == expected) {
            (true, true) => Ok(body),
            (true, false) => invalid(format!(
                "the backup's blocks are out of order: at byte {at} it has block {number}, and not {expected}"
            )),
            (false, _) => {
                invalid(format!("from byte {at} on, the file has part of another backup"))
            }
        }
    }

    fn read_array<const BYTES: usize>(&mut self) -> Result<[u8; BYTES]> {
        self.read_up_to(BYTES)?.try_into().or_else(|_| {
            invalid(format!(
                "the backup is cut short: it has no end in its {} bytes",
                self.read_bytes
            ))
        })
    }

    fn read_up_to(&mut self, count: usize) -> Result<Vec<u8>> {
        let mut bytes = Vec::with_capacity(count);
        let read = self.input.by_ref().take(count as u64).read_to_end(&mut bytes);
        read.map_err(|error| Error::Io(format!("cannot read the backup: {error}")))?;
        self.read_bytes += bytes.len() as u64;
        Ok(bytes)
    }
}

fn invalid<T>(why: String) -> Result<T> {
    Err(Error::Invalid(why))
}
