//! A service's backup: any bytes as its file, and any blocks under good checksums.

use std::sync::OnceLock;

use super::story::Scene;
use super::{FRAME_END, Target, split, story, twins};
use crate::backup::{Entry, FileReader, FileWriter, MailboxPages, Source};
use crate::journal::Journal;
use crate::memory::MemoryDisk;
use crate::rows::Rows;
use crate::{Error, PeerKey, Result, samples};

/// A byte that says which of the two follows, and then a file or the bodies of its blocks.
/// No changed file is read to its end, and no block makes a relay fail.
pub const BACKUP: Target = Target {
    seeds: || {
        let file = genuine();
        vec![[&[0], &file[..]].concat(), [&[1], &bodies(&file).join(FRAME_END)[..]].concat()]
    },
    run: |input| match input {
        [] => {}
        [kind, file @ ..] if kind % 2 == 0 => {
            assert!(read(file).1.is_err() || file == genuine(), "a changed backup is read");
        }
        [_, bodies @ ..] => drop(restore(bodies).expect("a backup made the relay fail")),
    },
};

/// The one whose phone holds the most facts.
fn scene() -> &'static Scene {
    static SCENE: OnceLock<&Scene> = OnceLock::new();
    let facts = |scene: &&Scene| journal(scene).map_or(0, |(journal, _)| journal.fact_count());
    let phones = story().scenes.iter().filter(|scene| scene.has_vault());
    SCENE.get_or_init(|| phones.max_by_key(facts).expect("the story has phones"))
}

fn journal(scene: &Scene) -> Result<(Journal, Rows)> {
    let mut rows = Rows::new(scene.disk.to_disk().store());
    Ok((Journal::load(&mut rows, story().journal)?, rows))
}

fn genuine() -> Vec<u8> {
    let write = || -> Result<_, Box<dyn std::error::Error>> {
        let (mut file, (journal, mut rows)) = (Vec::new(), journal(scene())?);
        let mut writer = FileWriter::new(&mut file, &samples::secret(), [0; 8])?;
        let mut pages = MailboxPages::new((&journal, &mut rows), Vec::new())?;
        while let Some(page) = pages.next((&journal, &mut rows))? {
            writer.write(vec![Entry::Page(page)])?;
        }
        writer.write(vec![Entry::PushRecord(PeerKey([1; 32]), vec![2, 1, 1, 1, 1, 0].into())])?;
        writer.finish(0, 1)?;
        Ok(file)
    };
    write().expect("the story's journal can be backed up")
}

fn bodies(file: &[u8]) -> Vec<Vec<u8>> {
    let mut reader = FileReader::new(file, &samples::secret()).expect("it is genuine");
    std::iter::from_fn(|| reader.read_block().ok()).collect()
}

/// The entries before its end or its first fault.
fn read(file: &[u8]) -> (Vec<Entry>, Result<()>) {
    let mut all = Vec::new();
    let ended = FileReader::new(file, &samples::secret()).and_then(|mut reader| {
        while let Some(entries) = reader.next_entries()? {
            all.extend(entries);
        }
        Ok(())
    });
    (all, ended)
}

/// Returns how many facts an empty relay holds after that and a restart.
fn restore(bodies: &[u8]) -> Result<usize> {
    let mut file = Vec::new();
    let written = FileWriter::new(&mut file, &samples::secret(), [0; 8])
        .and_then(|mut writer| split(bodies).try_for_each(|body| writer.write_block(body)));
    written.expect("no input is that long");
    let (scene, disk) = (scene(), MemoryDisk::default());
    let relay = twins::open(scene, &disk, 0)?;
    match relay.mailboxes().take_entries(Source::Import, &read(&file).0, &|| scene.now) {
        Ok(_) | Err(Error::Refused(_) | Error::Invalid(_)) => relay.close()?,
        Err(error) => return Err(error),
    }
    Ok(twins::open(scene, &disk, 0)?.fact_ids(story().journal)?.len())
}

#[test]
fn the_genuine_blocks_fill_an_empty_relay() {
    let facts = journal(scene()).unwrap().0.fact_count();
    assert!(facts > 3 && read(&genuine()).1.is_ok());
    assert_eq!(restore(&bodies(&genuine()).join(FRAME_END)).unwrap() as u64, facts);
}
