//! The backup of a service on PostgreSQL.
//!
//! Each input is read as a file, as the records of the first partition, and as the base and the
//! tail of a mailbox. The last two get checksums that pass.

use std::io::Write;

#[cfg(feature = "fuzzing")]
use kinfold_core::fuzzing::Target;
use kinfold_core::{Bin, Depot, DiskError, JournalId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::OldBackup;
use super::backup::{COPY_START, MAGIC};
use crate::store::{BinName, put_bytes};
use crate::{Error, Result};

const ID: JournalId = JournalId([0; 32]);
/// It ends a record or a piece in an input.
const END: u8 = 0xfe;

/// Reading gives rows, or says what is wrong with the file or the mailbox.
#[cfg(feature = "fuzzing")]
pub const OLD_BACKUP: Target = Target { seeds, run };

fn seeds() -> Vec<Vec<u8>> {
    // No leaves, and then a row.
    let pieces = [&[0, 0, 1, b'k', 1, 1, b'v'][..], &[1, b'l', 1, 0]];
    let lists = [record(4, &[&ID.0, b"push"]), record(5, &[&ID.0]), record(6, &[&ID.0])];
    let records = [&mailbox(pieces.into_iter())[..], &lists].concat();
    assert_eq!(read(&file(&records)), Ok(2));
    vec![file(&records), records.join(&END), pieces.join(&END)]
}

fn run(input: &[u8]) {
    let parts = || input.split(|byte| *byte == END);
    let records = Vec::from_iter(parts().map(Vec::from));
    for bytes in [input.into(), file(&records), file(&mailbox(parts()))] {
        let read = read(&bytes);
        assert!(matches!(
            read,
            Ok(_) | Err(Error::Invalid(_) | Error::Disk(DiskError::Damaged(_)))
        ));
    }
}

/// Counts the rows of the first partition's mailboxes.
fn read(bytes: &[u8]) -> Result<usize> {
    let mut file = tempfile::tempfile().expect("a temporary file can be made");
    file.write_all(bytes).expect("a temporary file can be written");
    let Some(partition) = OldBackup::of(file)?.next_partition()? else { return Ok(0) };
    let (mut count, mut last) = (0, None);
    while let Some(id) = partition.depot.next_mailbox(last)? {
        count += partition.depot.open(Bin::Mailbox(id))?.scan(&[], &[u8::MAX], usize::MAX)?.len();
        last = Some(id);
    }
    Ok(count)
}

/// The records of a mailbox with this base, and these layers in its tail.
fn mailbox<'a>(mut pieces: impl Iterator<Item = &'a [u8]>) -> Vec<Vec<u8>> {
    let seal = |piece: &[u8]| {
        let mut sealed = Vec::new();
        BinName::from(Bin::Mailbox(ID)).seal(piece, &mut sealed);
        sealed
    };
    let (base, number, mut tail) = (seal(pieces.next().unwrap_or_default()), [1; 8], Vec::new());
    pieces.for_each(|layer| put_bytes(&mut tail, &seal(layer)));
    let slab = record(1, &[&[&ID.0[..], &number].concat(), &base]);
    vec![slab, record(2, &[&[0; 8], &[0; 8], &[0; 8], &ID.0, &number, &tail])]
}

fn record(table: u8, row: &[&[u8]]) -> Vec<u8> {
    let mut record = [&[table], COPY_START, &(row.len() as i16).to_be_bytes()].concat();
    for field in row {
        record.extend([&(field.len() as u32).to_be_bytes(), *field].concat());
    }
    [record, (-1i16).to_be_bytes().into()].concat()
}

fn file(records: &[Vec<u8>]) -> Vec<u8> {
    let mut file = [&MAGIC[..], &[2; 33]].concat();
    let ends = (0..2).map(|partition| (partition, &[][..]));
    for (partition, record) in records.iter().map(|it| (0, &it[..])).chain(ends) {
        file.extend((record.len() as u32).to_le_bytes());
        file.extend(xxh3_64_with_seed(record, partition).to_le_bytes());
        file.extend(record);
    }
    file
}

#[test]
fn no_changed_byte_and_no_cut_fails_in_any_other_way() {
    for seed in seeds() {
        for at in 0..seed.len() {
            run(&seed[..at]);
            for byte in [0, 0xff, seed[at].wrapping_add(1)] {
                run(&[&seed[..at], &[byte], &seed[at + 1..]].concat());
            }
        }
    }
}
