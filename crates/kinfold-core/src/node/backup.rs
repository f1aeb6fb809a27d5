//! Making a backup of the owner's values, piece by piece.
//!
//! **Invariant.** A backup replaces only one whose saves this phone holds, or has restored and still holds.

use std::collections::VecDeque;

use serde_bytes::Bytes;

use super::Node;
use crate::draft_backup::pages::{Page, Source, Writer};
use crate::journal::{Cut, Journal};
use crate::limits::CHUNK_BYTES;
use crate::rows::Table;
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
    may_be_outdated: bool,
}

impl Backup {
    /// What the pieces so far hold.
    pub fn summary(&self) -> BackupSummary {
        BackupSummary { may_be_outdated: self.may_be_outdated, ..self.writer.summary() }
    }
}

impl Node {
    /// Starts a backup of each key's preferred value. `replaced` is the file whose place it will take, or
    /// its first [`BACKUP_START_BYTES`](crate::BACKUP_START_BYTES), and is empty if there is none.
    pub fn begin_backup(&mut self, key: &BackupKey, replaced: &[u8]) -> Result<Backup> {
        let backup = self.reading(|node, journal| {
            if !replaced.is_empty() {
                node.check_may_replace(journal, Source::read(key, replaced))?;
            }
            let (mut writer, tips) = (Writer::new(key), tips_of(journal));
            let mut source = Source { salt: node.env.rng.bytes(), tips: tips.clone() };
            for tip in node.owner().parked_tips(journal)? {
                source
                    .add_parked(tip, node.owner().count_lacked_up_to(journal, vec![tip])?.missing);
            }
            writer.add(&Page::First { source, made_s: node.env.now.wall_s })?;
            let (after, listed, chunks, failed, may_be_outdated) = Default::default();
            Ok(Backup {
                journal: journal.id,
                tips,
                writer,
                after,
                listed,
                chunks,
                failed,
                may_be_outdated,
            })
        })?;
        let may_be_outdated = self.status(backup.journal)?.why_outdated().is_some();
        Ok(Backup { may_be_outdated, ..backup })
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

    /// Notes that the saves so far stand for those of the backup with `salt`.
    pub(super) fn note_restored(&mut self, salt: [u8; 16]) -> Result<()> {
        self.with(self.env.own()?, |node, journal| {
            let copy = Source { salt, tips: tips_of(journal) };
            node.env.rows.put(&journal.key(Table::RestoredFrom), &copy)
        })
    }

    fn check_may_replace(&mut self, journal: &Journal, old: Option<Source>) -> Result<()> {
        let refused = |why| Error::Refused(format!("the file that this would replace {why}"));
        let old =
            old.ok_or_else(|| refused("is no readable backup under this key: name another"))?;
        let copy = self.env.rows.get::<Source>(&journal.key(Table::RestoredFrom))?;
        let (held, parked) = copy.filter(|it| it.salt == old.salt).unwrap_or(old).split();
        let mut has_all = journal.not_held(&mut self.env.rows, &held)?.is_empty();
        for (tip, missing) in parked {
            has_all &= self.owner().count_lacked_up_to(journal, vec![tip])?.missing <= missing;
        }
        match has_all {
            true => Ok(()),
            false => Err(refused("has saves that this phone lacks: restore it, or name another")),
        }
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

fn tips_of(journal: &Journal) -> Vec<Head> {
    journal.branches().map(|(_, branch)| branch.tip).collect()
}
