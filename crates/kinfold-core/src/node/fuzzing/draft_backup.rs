//! The file of a draft's backup, and the plaintexts of its pages.

use super::Target;
use crate::crypto::Rng;
use crate::memory::MemoryDisk;
use crate::{BackupKey, Config, Error, Hash, Key, Node, Result, Scope, Time};

/// The first byte says whether the rest is a file, or plaintexts to seal afresh, each after its length.
pub const DRAFT_BACKUP: Target = Target { seeds, run };

const HEADER_BYTES: usize = 24;

fn key() -> BackupKey {
    BackupKey::generate(&mut Rng::new([7; 32]))
}

fn phone() -> Node {
    let (disk, now) = (MemoryDisk::default(), Time::at(1_800_000_000));
    Node::open_phone(disk.store(), disk.vault(), Config::default(), [1; 32], now, false)
        .expect("an empty disk opens")
}

/// True backups, with a large value and without.
fn files() -> &'static [Vec<u8>] {
    static FILES: std::sync::LazyLock<[Vec<u8>; 2]> = std::sync::LazyLock::new(|| {
        [9, 66_000].map(|bytes| file_with(bytes).expect("a draft is backed up"))
    });
    &*FILES
}

fn file_with(bytes: usize) -> Result<Vec<u8>> {
    let (mut node, mut file) = (phone(), Vec::new());
    node.create_identity()?;
    for (context, bytes) in [("", 0), ("notes", 5), ("photos", bytes), ("zoo", 1)] {
        node.put(&Key::new(context, "name"), &vec![1; bytes])?;
    }
    let mut backup = node.begin_backup(&key(), &[])?;
    while let Some(piece) = node.backup_piece(&mut backup)? {
        file.extend(piece);
    }
    Ok(file)
}

/// Seals or opens each part of `parts`, as the format says and without its checks.
fn convert(mut parts: &[u8], seals: bool) -> Vec<u8> {
    let (cipher, mut link) = (key().cipher(), Hash::of("kinfold 1 backup", &1u8));
    let mut converted = Vec::new();
    while let Some((length, rest)) = parts.split_first_chunk() {
        let part;
        (part, parts) = rest.split_at(rest.len().min(u32::from_le_bytes(*length) as usize));
        let new = match seals {
            true => cipher.encrypt(&link.0, part),
            false => cipher.decrypt(&link.0, part).expect("a true page opens"),
        };
        let sealed = if seals { &new } else { part };
        link = Hash::of("kinfold 1 backup page", &serde_bytes::Bytes::new(sealed));
        converted.extend((new.len() as u32).to_le_bytes().into_iter().chain(new));
    }
    converted
}

fn seeds() -> Vec<Vec<u8>> {
    let both = |file: &Vec<u8>| {
        [[&[0], &file[..]].concat(), [vec![1], convert(&file[HEADER_BYTES..], false)].concat()]
    };
    files().iter().flat_map(both).collect()
}

fn run(input: &[u8]) {
    let Some((mode, rest)) = input.split_first() else { return };
    let is_sealed = mode % 2 == 0;
    let file =
        if is_sealed { rest.to_vec() } else { [key().header(), convert(rest, true)].concat() };
    let mut node = phone();
    let mut empty = phone();
    empty.create_identity().expect("a draft is made");
    let replaces = empty.begin_backup(&key(), &file).is_ok();
    assert!(!replaces || !is_sealed || file.is_empty(), "an empty draft would replace a file");
    let restored = node.begin_restore(&key()).and_then(|mut restore| {
        let mut pieces = file.chunks(1 + 97 * usize::from(*mode));
        pieces.try_for_each(|piece| node.restore_piece(&mut restore, piece))?;
        node.finish_restore(restore)
    });
    node.flush().expect("the flush works");
    let is_true = files().contains(&file);
    match restored {
        Ok(summary) => {
            assert!(is_true || !is_sealed, "a changed file was restored");
            assert_eq!(count(&mut node).expect("the draft reads"), (summary.values, summary.bytes));
        }
        Err(error) => {
            assert!(!is_true && !matches!(error, Error::Disk(_)), "{error}");
            assert!(node.journals().is_empty(), "{error}, and a draft was left");
        }
    }
}

fn count(node: &mut Node) -> Result<(u64, u64)> {
    let (mut values, mut bytes) = (0, 0);
    for context in node.contexts()? {
        for entry in node.list(&context, "", None, usize::MAX, Scope::Latest)? {
            (values, bytes) = (values + 1, bytes + node.read(&entry.versions[0])?.len() as u64);
        }
    }
    Ok((values, bytes))
}
