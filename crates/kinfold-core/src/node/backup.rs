//! Making a backup of the owner's values, piece by piece.

use std::collections::VecDeque;

use serde_bytes::Bytes;

use super::Node;
use crate::draft_backup::pages::{Page, Writer};
use crate::journal::{Cut, Journal};
use crate::limits::CHUNK_BYTES;
use crate::{BackupKey, BackupSummary, Error, Head, JournalId, Key, Result, Version};

/// A piece ends with the page that takes it past this.
const PIECE_BYTES_FULL: usize = 512 << 10;
/// How many keys are listed at a time.
const LISTED_KEYS: usize = 256;

/// A backup that is being made. It has the values as they were when it began, whatever is saved meanwhile.
pub struct Backup {
    journal: JournalId,
    /// The last fact of each branch when it began.
    tips: Vec<Head>,
    writer: Writer,
    /// The last key that has been listed.
    after: Option<Key>,
    /// The preferred values that are listed and not yet written.
    listed: VecDeque<(Key, Version)>,
    /// How many chunks of the first of those are written.
    chunks: u64,
    failed: Option<Error>,
}

impl Backup {
    /// What the pieces so far hold.
    pub fn summary(&self) -> BackupSummary {
        self.writer.summary()
    }
}

impl Node {
    /// Starts a backup of each key's preferred value.
    pub fn begin_backup(&mut self, key: &BackupKey) -> Result<Backup> {
        self.reading(|node, journal| {
            let mut writer = Writer::new(key);
            writer.add(&Page::First { salt: node.env.rng.bytes(), made_s: node.env.now.wall_s })?;
            let tips = journal.branches().map(|(_, branch)| branch.tip).collect();
            let (after, listed, chunks, failed) = Default::default();
            Ok(Backup { journal: journal.id, tips, writer, after, listed, chunks, failed })
        })
    }

    /// The next bytes of the file, or `None` past its end. After an error, the backup only repeats it.
    pub fn backup_piece(&mut self, backup: &mut Backup) -> Result<Option<Vec<u8>>> {
        backup.failed.clone().map_or(Ok(()), Err)?;
        let filled = self.reading(|node, journal| {
            let cut = node.cut_of(journal, backup)?;
            while !backup.writer.has_ended() && backup.writer.bytes().len() < PIECE_BYTES_FULL {
                node.add_page(journal, &cut, backup)?;
            }
            Ok(())
        });
        filled.inspect_err(|error| backup.failed = Some(error.clone()))?;
        Ok(Some(std::mem::take(backup.writer.bytes())).filter(|piece| !piece.is_empty()))
    }

    /// A repair numbers the branches anew, so a backup keeps heads, and finds them each time.
    fn cut_of(&mut self, journal: &Journal, backup: &Backup) -> Result<Cut> {
        let interrupted = || Error::Refused("this backup was interrupted: start it again".into());
        let mut cut = Cut::default();
        if journal.id != backup.journal {
            return Err(interrupted());
        }
        for tip in &backup.tips {
            let place = journal.find(&mut self.env.rows, tip)?.ok_or_else(interrupted)?;
            cut.join(&journal.closure(&mut self.env.rows, place)?.ancestors);
        }
        Ok(cut)
    }

    fn add_page(&mut self, journal: &Journal, cut: &Cut, backup: &mut Backup) -> Result<()> {
        let Backup { writer, after, listed, chunks, .. } = backup;
        if listed.is_empty() {
            *listed = self.owner().values_within(journal, cut, after.as_ref(), LISTED_KEYS)?.into();
            *after = listed.back().map(|(key, _)| key.clone());
        }
        let is_small = |version: &Version| version.bytes <= CHUNK_BYTES as u64;
        match listed.front() {
            None => writer.add(&Page::Last),
            Some((key, version)) if !is_small(version) => {
                let chunk = self.chunk_of(journal, key, version, *chunks)?;
                let (key, bytes) = (key.clone(), version.bytes);
                *chunks += 1;
                if *chunks == bytes.div_ceil(CHUNK_BYTES as u64) {
                    (_, *chunks) = (listed.pop_front(), 0);
                }
                writer.add(&Page::Chunk { key, bytes, chunk: Bytes::new(&chunk) })
            }
            Some(_) => {
                let (mut values, mut bytes) = (Vec::new(), 0);
                while bytes < CHUNK_BYTES
                    && let Some((key, version)) = listed.pop_front_if(|(_, it)| is_small(it))
                {
                    let value = self.chunk_of(journal, &key, &version, 0)?;
                    bytes += key.context.len() + key.name.len() + value.len();
                    values.push((key, value));
                }
                let values = values.iter().map(|(key, value)| (key.clone(), Bytes::new(value)));
                writer.add(&Page::Values(values.collect()))
            }
        }
    }

    fn chunk_of(
        &mut self,
        journal: &Journal,
        key: &Key,
        version: &Version,
        index: u64,
    ) -> Result<Vec<u8>> {
        match self.owner().chunk(journal, &version.save, index) {
            Err(Error::NotFound(why)) => Err(Error::NotFound(format!(
                "{:?}: {why}, so save or delete that key first",
                key.name
            ))),
            chunk => Ok(chunk?.unwrap_or_default()),
        }
    }
}
