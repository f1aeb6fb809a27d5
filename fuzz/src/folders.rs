//! What each release stored, and damage to files.

use std::fs;
use std::path::{Path, PathBuf};

use tempfile::TempDir;

/// The folder of each release's fixtures.
pub fn releases() -> Vec<PathBuf> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR"));
    entries(&root.join("../crates/kinfold/tests/formats/fixtures"))
}

/// A folder that lasts for as long as a target's nodes run.
pub fn lasting() -> PathBuf {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("target");
    fs::create_dir_all(&folder).unwrap();
    tempfile::tempdir_in(folder).unwrap().keep()
}

/// A copy of the files in `folder`, because opening a store may change them.
pub fn copy(folder: &Path) -> TempDir {
    let copy = tempfile::tempdir().unwrap();
    for file in entries(folder) {
        fs::copy(&file, copy.path().join(file.file_name().unwrap())).unwrap();
    }
    copy
}

/// Seeds for [`damage`].
pub fn edits() -> Vec<Vec<u8>> {
    (0..28).map(|n| vec![n % 7, n / 7, n, n * 9, 1]).collect()
}

/// `input` is a list of edits, five bytes each: which file, how, where (two bytes) and a value.
pub fn damage(folders: &[&Path], input: &[u8]) {
    let mut files = Vec::from_iter(folders.iter().copied().flat_map(entries));
    files.retain(|path| path.metadata().unwrap().len() > 0);
    for &[file, how, low, high, value] in input.as_chunks().0.iter().take(8) {
        edit(&files[usize::from(file) % files.len()], how, u16::from_le_bytes([low, high]), value);
    }
}

fn edit(path: &Path, how: u8, place: u16, value: u8) {
    let mut bytes = fs::read(path).unwrap();
    // Headers are dense, so small places are exact and the rest are spread over the file.
    let at = if place < 256 { place.into() } else { (bytes.len() * usize::from(place)) >> 16 };
    let (at, length) = (at.min(bytes.len()), bytes.len());
    match how % 4 {
        0 => bytes.iter_mut().skip(at).take(1).for_each(|byte| *byte ^= value),
        1 => bytes.iter_mut().skip(at & !511).take(4096).for_each(|byte| *byte = value),
        2 => bytes.truncate(at),
        _ => bytes.copy_within(
            at & !4095..length.min((at & !4095) + 4096),
            (usize::from(value) << 12).min(at & !4095),
        ),
    }
    fs::write(path, bytes).unwrap();
}

fn entries(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).into_iter().flatten();
    itertools::sorted(entries.map(|entry| entry.unwrap().path())).collect()
}
