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

    pub(crate) fn read_block(&mut self) -> Result<Vec<u8>> {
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

#[cfg(test)]
mod tests {
    use super::*;

    const START_BYTES: usize = 56;
    const BLOCK_BYTES: usize = 90;

    fn secret(byte: u8) -> SigningSecret {
        SigningSecret::from_bytes([byte; 32])
    }

    fn entry(byte: u8) -> Entry {
        Entry::PushRecord(PeerKey([byte; 32]), vec![byte].into())
    }

    /// Two blocks of entries, and the end.
    fn backup(random: u8) -> Vec<u8> {
        let mut file = Vec::new();
        let mut writer = FileWriter::new(&mut file, &secret(1), [random; 8]).unwrap();
        [1, 2].into_iter().for_each(|it| writer.write(vec![entry(it)]).unwrap());
        writer.finish(1_800_000_000, 7).unwrap();
        file
    }

    fn read(file: &[u8], service: u8) -> Result<(Vec<Entry>, Summary)> {
        let (mut reader, mut all) = (FileReader::new(file, &secret(service))?, Vec::new());
        while let Some(entries) = reader.next_entries()? {
            all.extend(entries);
        }
        Ok((all, reader.summary().unwrap()))
    }

    fn cause(parts: &[&[u8]]) -> String {
        read(&parts.concat(), 1).unwrap_err().to_string()
    }

    #[test]
    fn a_backup_reads_as_it_was_written_and_its_form_stays_the_same() {
        let (entries, summary) = read(&backup(0), 1).unwrap();
        assert_eq!((entries, summary.generation), (vec![entry(1), entry(2)], 7));
        assert_eq!(&blake3::hash(&backup(0)).to_hex()[..16], "93633f51489b55dd");
    }

    #[test]
    fn any_cut_and_any_changed_byte_is_refused() {
        let file = backup(0);
        for at in 1..file.len() {
            assert!(cause(&[&file[..at]]).contains("cut short"), "{at}");
        }
        for at in 0..file.len() {
            cause(&[&file[..at], &[file[at] ^ 1], &file[at + 1..]]);
        }
    }

    #[test]
    fn each_fault_is_named() {
        let (file, other) = (backup(0), backup(1));
        let (start, rest) = file.split_at(START_BYTES);
        let (first, rest) = rest.split_at(BLOCK_BYTES);
        let (second, end) = rest.split_at(BLOCK_BYTES);
        let rotten = [&first[..30], &[0xff], &first[31..]].concat();
        for (parts, expected) in [
            (
                &[start, second, first, end][..],
                "out of order: at byte 56 it has block 1, and not 0",
            ),
            (&[start, first, end], "out of order"),
            (&[start, first, first, second, end], "out of order"),
            (&[start, first, &other[START_BYTES + BLOCK_BYTES..]], "part of another backup"),
            (&[start, &rotten, second, end], "damaged, in its block at byte 56"),
            (&[&file, &other], "the file goes on"),
            (&[], "empty"),
            (&[b"kinfold cells 2\n"], "a later release"),
            (&[b"kinfold service backup\n"], "service import"),
            (&[b"sites = []"], "no backup"),
        ] {
            assert!(cause(parts).contains(expected), "{}", cause(parts));
        }
        assert!(read(&file, 2).unwrap_err().to_string().contains("a backup of the service"));
    }

    #[test]
    fn nobody_without_the_services_key_can_make_one() {
        let mut file = Vec::new();
        FileWriter::new(&mut file, &secret(2), [0; 8]).unwrap().finish(0, 1).unwrap();
        assert!(cause(&[&backup(0)[..START_BYTES], &file[START_BYTES..]]).contains("damaged"));
    }
}
