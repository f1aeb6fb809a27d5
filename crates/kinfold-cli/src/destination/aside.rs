//! The list of the values that an export could not put at the paths of their keys.

use std::io::{self, BufRead, BufReader, BufWriter, ErrorKind, Seek, Write};
use std::path::Path;

use cap_std::fs::Dir;
use kinfold::FactId;
use serde::{Deserialize, Serialize};
use tempfile::SpooledTempFile;

use super::file::replace;
use super::no_such_name;
use crate::failure::{About, Result};

/// The folder for values that cannot go where their keys say.
pub const ASIDE: &str = "kinfold-set-aside";
/// The file in [`ASIDE`] that gives each value's key.
pub(super) const INDEX: &str = "index.jsonl";
/// A longer list waits in a file without a name.
const MEMORY_BYTES: usize = 1 << 20;

/// A value that is not at the path of its key.
#[derive(Debug, Serialize, Deserialize)]
pub struct SetAside {
    pub key: String,
    pub context: String,
    pub path: String,
    pub why: Why,
}

/// Why a value was set aside.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Why {
    /// Another value of the same key is preferred.
    ConcurrentValue,
    /// It is further down in its key's history.
    EarlierValue,
    /// The key is absolute, or has a part that is empty, `.`, `..` or no name that the disk takes.
    NotAPlainPath,
    /// A file, folder or link is in the way.
    PathTaken,
}

/// What one export has set aside, as lines of the index.
pub struct AsideList {
    lines: BufWriter<SpooledTempFile>,
    is_empty: bool,
}

impl AsideList {
    pub(super) fn new(export: &Path) -> Self {
        let lines = BufWriter::new(tempfile::spooled_tempfile_in(MEMORY_BYTES, export));
        Self { lines, is_empty: true }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.is_empty
    }

    pub(super) fn add(&mut self, entry: &SetAside) -> Result<()> {
        self.is_empty = false;
        Ok(writeln!(self.lines, "{}", serde_json::to_string(entry)?)?)
    }

    /// Writes the index in `folder`. Of an earlier one it keeps the lines whose path `stays`.
    pub(super) fn write_index(&mut self, folder: &Dir, stays: impl Fn(&str) -> bool) -> Result<()> {
        let earlier = match folder.open(INDEX) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            opened => Some(BufReader::new(opened.about(INDEX)?)),
        };
        self.lines.rewind()?;
        let written = replace(folder, INDEX, |file| {
            let mut file = BufWriter::new(file);
            for line in earlier.into_iter().flat_map(BufRead::lines) {
                let line = line.about(INDEX)?;
                let entry = serde_json::from_str::<serde_json::Value>(&line).unwrap_or_default();
                if entry["path"].as_str().is_some_and(&stays) {
                    writeln!(file, "{line}")?;
                }
            }
            io::copy(self.lines.get_mut(), &mut file)?;
            Ok(file.flush()?)
        });
        written?.map(drop).ok_or_else(no_such_name)
    }

    /// Reads the list back, in the order of writing.
    pub fn entries(self) -> Result<impl Iterator<Item = Result<SetAside>>> {
        let mut lines = self.lines.into_inner().map_err(io::IntoInnerError::into_error)?;
        lines.rewind()?;
        Ok(BufReader::new(lines).lines().map(|line| Ok(serde_json::from_str(&line?)?)))
    }
}

/// A name that is unique to the put, and ends as the key does so that it keeps its extension.
pub(super) fn aside_name(key: &str, fact: FactId) -> String {
    let tame = |c: char| if c.is_ascii_alphanumeric() || c == '.' { c } else { '_' };
    let tail: String = key.chars().skip(key.chars().count().saturating_sub(64)).map(tame).collect();
    // Windows takes no name that ends with a dot.
    format!("{fact:.32}-{}", tail.trim_end_matches('.'))
}
