//! The folder that `export` writes. Keys are arbitrary text, so this decides which of them can be
//! paths, and sets the rest aside. Every access goes through a handle that cannot leave the folder.

mod file;

use std::collections::HashSet;
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use cap_std::fs::{Dir, DirBuilder, DirBuilderExt as _, MetadataExt};
use kinfold::FactId;
use serde::Serialize;

use self::file::replace;
use crate::failure::{About, Kind, Result};

/// The folder for values that cannot go where their keys say.
pub const ASIDE: &str = "kinfold-set-aside";
/// The file in [`ASIDE`] that gives each value's key.
const INDEX: &str = "index.jsonl";
/// The longest file name that common file systems take.
const FILE_NAME_BYTES_MAX: usize = 255;

/// An open export folder.
pub struct Destination {
    root: Dir,
    /// Files that this export made. Two keys can name one file where letter case is ignored.
    written_inodes: HashSet<u64>,
    aside: Vec<SetAside>,
    unreadable: Vec<String>,
}

/// A value that is not at the path of its key.
#[derive(Debug, Serialize)]
pub struct SetAside {
    pub key: String,
    pub path: String,
    pub why: Why,
}

/// Why a value was set aside.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Why {
    /// Another value of the same key is preferred.
    ConcurrentValue,
    /// The key is absolute, or has a part that is empty, too long, `.` or `..`.
    NotAPlainPath,
    /// A file, folder or link is in the way.
    PathTaken,
}

/// Writes one file, which appears only once it is whole, and survives a power loss after this returns.
pub fn write_file(path: &Path, fill: impl FnOnce(&mut dyn Write) -> Result<()>) -> Result<()> {
    let whole = std::path::absolute(path).at(path)?;
    let (Some(folder), Some(name)) = (whole.parent(), whole.file_name().and_then(|it| it.to_str()))
    else {
        return Err(Kind::Invalid.because("this is not a file's name in UTF-8")).at(path);
    };
    let dir = Dir::open_ambient_dir(folder, cap_std::ambient_authority()).at(folder)?;
    replace(&dir, name, |file| fill(file).and_then(|()| file.sync_all().at(path)))?;
    std::fs::File::open(folder).and_then(|folder| folder.sync_all()).at(folder)
}

impl Destination {
    /// Opens `path`, making it if need be. It must be empty unless `overwrite`.
    pub fn open(path: &Path, overwrite: bool) -> Result<Self> {
        std::fs::DirBuilder::new().recursive(true).mode(0o700).create(path).at(path)?;
        let root = Dir::open_ambient_dir(path, cap_std::ambient_authority()).at(path)?;
        if !overwrite && root.entries().at(path)?.next().is_some() {
            let message = "the folder is not empty; name another, or pass --overwrite";
            return Err(Kind::Invalid.because(message)).at(path);
        }
        Ok(Self { root, written_inodes: HashSet::new(), aside: Vec::new(), unreadable: Vec::new() })
    }

    /// Writes one value of `key` through `fill`, and says whether it did. Its file appears only when
    /// whole. A value that the phone no longer holds is noted, so that the others still get out.
    pub fn write(
        &mut self,
        key: &str,
        fact: FactId,
        preferred: bool,
        fill: impl FnOnce(&mut dyn Write) -> Result<()>,
    ) -> Result<bool> {
        let place = if preferred { self.place(key)? } else { Err(Why::ConcurrentValue) };
        let (folder, name, why) = match place {
            Ok((folder, name)) => (folder, name, None),
            Err(why) => (self.aside_folder()?, aside_name(key, fact), Some(why)),
        };
        let mut is_gone = false;
        let fill =
            |file: &mut dyn Write| fill(file).inspect_err(|it| is_gone = it.kind == Kind::NotFound);
        match replace(&folder, &name, |file| fill(file)) {
            Ok(inode) => drop(self.written_inodes.insert(inode)),
            Err(_) if is_gone => self.unreadable.push(key.into()),
            Err(failure) => return Err(failure),
        }
        let path = format!("{ASIDE}/{name}");
        self.aside.extend(why.filter(|_| !is_gone).map(|why| SetAside {
            key: key.into(),
            path,
            why,
        }));
        Ok(!is_gone)
    }

    /// The keys of the values that could not be read.
    pub fn unreadable(&self) -> Vec<String> {
        self.unreadable.clone()
    }

    /// Writes the index of what was set aside, and returns it.
    pub fn finish(self) -> Result<Vec<SetAside>> {
        if !self.aside.is_empty() {
            replace(&self.aside_folder()?, INDEX, |file| {
                for entry in &self.aside {
                    writeln!(file, "{}", serde_json::to_string(entry)?)?;
                }
                Ok(())
            })?;
        }
        Ok(self.aside)
    }

    /// The folder and file name for `key`, or why it has none.
    fn place(&self, key: &str) -> io::Result<Result<(Dir, String), Why>> {
        let plain = |part: &str| {
            !matches!(part, "" | "." | "..")
                && part.len() <= FILE_NAME_BYTES_MAX
                && !part.contains('\0')
        };
        if !key.split('/').all(plain) {
            return Ok(Err(Why::NotAPlainPath));
        }
        if key.split('/').next().is_some_and(|first| first.eq_ignore_ascii_case(ASIDE)) {
            return Ok(Err(Why::PathTaken));
        }
        let mut parts = key.split('/');
        let name = parts.next_back().unwrap_or(key);
        let mut folder = self.root.try_clone()?;
        for part in parts {
            let Some(inner) = enter(&folder, part)? else { return Ok(Err(Why::PathTaken)) };
            folder = inner;
        }
        let free = match folder.symlink_metadata(name) {
            Ok(old) => old.is_file() && !self.written_inodes.contains(&old.ino()),
            Err(error) if error.kind() == ErrorKind::NotFound => true,
            Err(error) => return Err(error),
        };
        Ok(if free { Ok((folder, name.into())) } else { Err(Why::PathTaken) })
    }

    fn aside_folder(&self) -> Result<Dir> {
        enter(&self.root, ASIDE)?.ok_or_else(|| {
            Kind::Invalid.because(format!("{ASIDE} is not a folder; move it out of the way"))
        })
    }
}

/// Opens the folder `name`, making it if need be. `None` if a file or link has that name.
fn enter(parent: &Dir, name: &str) -> io::Result<Option<Dir>> {
    match parent.symlink_metadata(name) {
        Ok(found) if found.is_dir() => {}
        Ok(_) => return Ok(None),
        Err(error) if error.kind() == ErrorKind::NotFound => {
            parent.create_dir_with(name, DirBuilder::new().mode(0o700))?
        }
        Err(error) => return Err(error),
    }
    parent.open_dir(name).map(Some)
}

/// A name that is unique to the put, and ends as the key does so that it keeps its extension.
fn aside_name(key: &str, fact: FactId) -> String {
    let tame = |c: char| if c.is_ascii_alphanumeric() || c == '.' { c } else { '_' };
    let tail: String = key.chars().skip(key.chars().count().saturating_sub(64)).map(tame).collect();
    format!("{fact:.32}-{tail}")
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    /// Exports each key with itself as its value, and checks that every value can be found.
    fn export(path: &Path, keys: &[&str]) -> Vec<(String, Why)> {
        let mut destination = Destination::open(path, true).unwrap();
        for (index, key) in keys.iter().enumerate() {
            let preferred = !keys[..index].contains(key);
            let fill = |file: &mut dyn Write| Ok(file.write_all(key.as_bytes())?);
            destination.write(key, FactId([index as u8; 32]), preferred, fill).unwrap();
        }
        let aside = destination.finish().unwrap();
        for key in keys {
            let moved = aside.iter().find(|entry| entry.key == *key);
            let file = path.join(moved.map_or(*key, |entry| &entry.path));
            assert_eq!(fs::read_to_string(file).unwrap(), *key);
        }
        aside.into_iter().map(|entry| (entry.key, entry.why)).collect()
    }

    #[test]
    fn keys_that_are_not_plain_paths_stay_inside() {
        let outer = tempfile::tempdir().unwrap();
        let absolute = format!("{}/absolute", outer.path().display());
        let long = "é".repeat(200);
        let keys = ["../up", "a/../../up", &absolute, "", ".", "a//b", "a/", "a\0b", &long];
        let aside = export(&outer.path().join("out"), &keys);
        assert_eq!(aside, keys.map(|key| (key.to_owned(), Why::NotAPlainPath)));
        assert_eq!(fs::read_dir(outer.path()).unwrap().count(), 1);
    }

    #[test]
    fn clashes_and_concurrent_values_lose_nothing() {
        let out = tempfile::tempdir().unwrap();
        let index = format!("{ASIDE}/{INDEX}");
        let aside = export(out.path(), &["a", "a/b", "c/d", "c", "e", "e", &index]);
        let taken = |key: &str| (key.to_owned(), Why::PathTaken);
        let concurrent = ("e".to_owned(), Why::ConcurrentValue);
        assert_eq!(aside, [taken("a/b"), taken("c"), concurrent, taken(&index)]);
        assert_eq!(fs::read_to_string(out.path().join(index)).unwrap().lines().count(), 4);
    }

    #[test]
    fn links_are_never_written_through() {
        let (outside, out) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let kept = outside.path().join("kept");
        fs::write(&kept, "before").unwrap();
        std::os::unix::fs::symlink(outside.path(), out.path().join("folder")).unwrap();
        std::os::unix::fs::symlink(&kept, out.path().join("soft")).unwrap();
        fs::hard_link(&kept, out.path().join("hard")).unwrap();
        assert_eq!(export(out.path(), &["folder/kept", "folder/new", "soft", "hard"]).len(), 3);
        assert_eq!(fs::read_to_string(kept).unwrap(), "before");
        assert_eq!(fs::read_dir(outside.path()).unwrap().count(), 1);
    }

    #[test]
    fn a_replaced_file_keeps_its_mode_and_a_new_one_is_private() {
        use std::os::unix::fs::PermissionsExt;
        let out = tempfile::tempdir().unwrap();
        let old = [("private", 0o600), ("shared", 0o640), ("program", 0o755), ("fixed", 0o400)];
        for (name, mode) in old {
            fs::write(out.path().join(name), "old").unwrap();
            fs::set_permissions(out.path().join(name), PermissionsExt::from_mode(mode)).unwrap();
        }
        assert_eq!(export(out.path(), &["private", "shared", "program", "fixed", "a/new"]), []);
        for (name, mode) in old.into_iter().chain([("a", 0o700), ("a/new", 0o600)]) {
            assert_eq!(
                out.path().join(name).metadata().unwrap().permissions().mode() & 0o777,
                mode
            );
        }
    }

    #[test]
    fn a_file_has_no_name_until_it_is_whole() {
        let out = tempfile::tempdir().unwrap();
        let fill = |file: &mut dyn Write| {
            file.write_all(b"half")?;
            assert_eq!(fs::read_dir(out.path()).unwrap().count(), 0);
            Ok(())
        };
        let mut destination = Destination::open(out.path(), false).unwrap();
        destination.write("a", FactId::default(), true, fill).unwrap();
    }

    #[test]
    fn a_value_that_is_gone_is_named_and_the_rest_is_written() {
        let out = tempfile::tempdir().unwrap();
        let mut destination = Destination::open(out.path(), false).unwrap();
        let gone = |file: &mut dyn Write| {
            file.write_all(b"half")?;
            Err(Kind::NotFound.because("gone"))
        };
        assert!(!destination.write("a", FactId::default(), true, gone).unwrap());
        assert!(destination.write("b", FactId::default(), true, |_| Ok(())).unwrap());
        assert_eq!(destination.unreadable(), ["a"]);
        assert!(!out.path().join("a").exists() && out.path().join("b").exists());
    }

    #[test]
    fn a_failed_read_leaves_no_file() {
        let out = tempfile::tempdir().unwrap();
        let mut destination = Destination::open(out.path(), false).unwrap();
        let failing = |_: &mut dyn Write| Err(Kind::Failed.because("cut"));
        assert!(destination.write("a", FactId::default(), true, failing).is_err());
        assert_eq!(fs::read_dir(out.path()).unwrap().count(), 0);
    }
}
