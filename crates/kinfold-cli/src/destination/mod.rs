//! The folder that `export` writes. Keys are arbitrary text, so this decides which of them can be
//! paths, and sets the rest aside. Every access goes through a handle that cannot leave the folder.

mod file;

use std::collections::HashSet;
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt as _};
use std::path::Path;

use cap_std::fs::{Dir, DirBuilder, DirBuilderExt as _, Metadata, MetadataExt};
use kinfold::{FactId, Key};
use serde::Serialize;

use self::file::{Inode, named, refuses_name, replace};
use crate::failure::{About, Failure, Kind, Result};

/// The folder for values that cannot go where their keys say.
pub const ASIDE: &str = "kinfold-set-aside";
/// The file in [`ASIDE`] that gives each value's key.
const INDEX: &str = "index.jsonl";
/// The longest file name that common file systems take.
const FILE_NAME_BYTES_MAX: usize = 255;

/// An open export folder.
pub struct Destination {
    root: Dir,
    /// The phone's own folders, and the files that this export made. Two keys can name one file
    /// where letter case is ignored.
    taken: HashSet<Inode>,
    aside: Vec<SetAside>,
    unreadable: Vec<String>,
}

/// A value that is not at the path of its key.
#[derive(Debug, Serialize)]
pub struct SetAside {
    pub key: String,
    pub context: String,
    pub path: String,
    pub why: Why,
}

/// Why a value was set aside.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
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

/// A phone's home, and its two folders, which may be links to other disks.
pub fn own_folders(home: &Path) -> HashSet<Inode> {
    let own = [home, &home.join("data"), &home.join("vault")].map(Path::metadata);
    own.iter().flatten().map(|it| (it.dev(), it.ino())).collect()
}

/// Writes one file, which appears only once it is whole, and survives a power loss after this returns.
pub fn write_file(path: &Path, fill: impl FnOnce(&mut dyn Write) -> Result<()>) -> Result<()> {
    let whole = std::path::absolute(path).at(path)?;
    let (Some(folder), Some(name)) = (whole.parent(), whole.file_name().and_then(|it| it.to_str()))
    else {
        return Err(Kind::Invalid.because("this is not a file's name in UTF-8")).at(path);
    };
    let dir = Dir::open_ambient_dir(folder, cap_std::ambient_authority()).at(folder)?;
    replace(&dir, name, |file| fill(file))?.map(drop).ok_or_else(no_such_name).at(path)
}

impl Destination {
    /// Opens `path`, making it if need be. It must be empty unless `overwrite`. No file of the
    /// phone in `home` is ever replaced.
    pub fn open(path: &Path, overwrite: bool, home: &Path) -> Result<Self> {
        let whole = std::path::absolute(path).at(path)?;
        let missing = whole.ancestors().take_while(|folder| !folder.exists()).count();
        std::fs::DirBuilder::new().recursive(true).mode(0o700).create(path).at(path)?;
        for parent in whole.ancestors().skip(1).take(missing) {
            std::fs::File::open(parent).and_then(|parent| parent.sync_all()).at(parent)?;
        }
        let root = Dir::open_ambient_dir(path, cap_std::ambient_authority()).at(path)?;
        let taken = own_folders(home);
        let problem = match root.entries().at(path)?.next() {
            Some(_) if !overwrite => "the folder is not empty; name another, or pass --overwrite",
            Some(_) if taken.contains(&inode(&root.dir_metadata().at(path)?)) => {
                "this is the phone's own folder"
            }
            _ => return Ok(Self { root, taken, aside: Vec::new(), unreadable: Vec::new() }),
        };
        Err(Kind::Invalid.because(problem)).at(path)
    }

    /// Writes one value of `key` through `fill`, at `path` unless that is a reason to set it aside,
    /// and says whether it did. Its file appears only when whole. A value that the phone no longer
    /// holds is noted, so that the others still get out.
    pub fn write(
        &mut self,
        key: &Key,
        path: Result<&str, Why>,
        fact: FactId,
        mut fill: impl FnMut(&mut dyn Write) -> Result<()>,
    ) -> Result<bool> {
        let mut is_gone = false;
        let fill =
            |file: &mut dyn Write| fill(file).inspect_err(|it| is_gone = it.kind == Kind::NotFound);
        match self.write_somewhere(key, path, fact, fill) {
            Err(_) if is_gone => self.unreadable.push(key.name.clone()),
            written => written?,
        }
        Ok(!is_gone)
    }

    /// The keys of the values that could not be read.
    pub fn unreadable(&self) -> Vec<String> {
        self.unreadable.clone()
    }

    /// Adds what was set aside to the index, and returns it.
    pub fn finish(self) -> Result<Vec<SetAside>> {
        if self.aside.is_empty() {
            return Ok(self.aside);
        }
        let folder = self.aside_folder()?;
        let earlier = match folder.read_to_string(INDEX) {
            Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
            read => read.about(INDEX)?,
        };
        let rewritten: HashSet<&str> = self.aside.iter().map(|entry| &*entry.path).collect();
        let stays = |line: &&str| {
            let entry = serde_json::from_str::<serde_json::Value>(line).unwrap_or_default();
            entry["path"].as_str().is_some_and(|it| !rewritten.contains(it) && self.root.exists(it))
        };
        replace(&folder, INDEX, |file| {
            earlier.lines().filter(stays).try_for_each(|line| writeln!(file, "{line}"))?;
            for entry in &self.aside {
                writeln!(file, "{}", serde_json::to_string(entry)?)?;
            }
            Ok(())
        })?
        .ok_or_else(no_such_name)?;
        Ok(self.aside)
    }

    fn write_somewhere(
        &mut self,
        key: &Key,
        path: Result<&str, Why>,
        fact: FactId,
        mut fill: impl FnMut(&mut dyn Write) -> Result<()>,
    ) -> Result<()> {
        let why = match path.map_or_else(|why| Ok(Err(why)), |path| self.place(path))? {
            Ok((folder, name)) => match replace(&folder, &name, |file| fill(file))? {
                Some(inode) => {
                    self.taken.insert(inode);
                    return Ok(());
                }
                None => Why::NotAPlainPath,
            },
            Err(why) => why,
        };
        let name = aside_name(&key.name, fact);
        replace(&self.aside_folder()?, &name, |file| fill(file))?.ok_or_else(no_such_name)?;
        let (path, Key { context, name: key }) = (format!("{ASIDE}/{name}"), key.clone());
        self.aside.push(SetAside { key, context, path, why });
        Ok(())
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
            folder = match self.enter(&folder, part)? {
                Ok(inner) => inner,
                Err(why) => return Ok(Err(why)),
            };
        }
        let free = match folder.symlink_metadata(name) {
            Ok(old) => old.is_file() && !self.taken.contains(&inode(&old)),
            Err(error) if error.kind() == ErrorKind::NotFound || refuses_name(&error) => true,
            Err(error) => return Err(error),
        };
        Ok(if free { Ok((folder, name.into())) } else { Err(Why::PathTaken) })
    }

    fn aside_folder(&self) -> Result<Dir> {
        self.enter(&self.root, ASIDE)?.map_err(|_| {
            Kind::Invalid.because(format!("{ASIDE} is not a folder; move it out of the way"))
        })
    }

    /// Opens the folder `name`, making it if need be, or says why no value can go there.
    fn enter(&self, parent: &Dir, name: &str) -> io::Result<Result<Dir, Why>> {
        match parent.symlink_metadata(name) {
            Ok(found) if found.is_dir() && !self.taken.contains(&inode(&found)) => {}
            Ok(_) => return Ok(Err(Why::PathTaken)),
            Err(error) if error.kind() == ErrorKind::NotFound || refuses_name(&error) => {
                if !named(parent, parent.create_dir_with(name, DirBuilder::new().mode(0o700)))? {
                    return Ok(Err(Why::NotAPlainPath));
                }
            }
            Err(error) => return Err(error),
        }
        parent.open_dir(name).map(Ok)
    }
}

fn inode(found: &Metadata) -> Inode {
    (MetadataExt::dev(found), MetadataExt::ino(found))
}

fn no_such_name() -> Failure {
    Kind::Failed.because("the disk takes no file of that name")
}

/// A name that is unique to the put, and ends as the key does so that it keeps its extension.
fn aside_name(key: &str, fact: FactId) -> String {
    let tame = |c: char| if c.is_ascii_alphanumeric() || c == '.' { c } else { '_' };
    let tail: String = key.chars().skip(key.chars().count().saturating_sub(64)).map(tame).collect();
    // Windows takes no name that ends with a dot.
    format!("{fact:.32}-{}", tail.trim_end_matches('.'))
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    /// Exports each key with itself as its value, and checks that every value can be found.
    fn export(path: &Path, keys: &[&str]) -> Vec<(String, Why)> {
        let mut destination = Destination::open(path, true, &path.join("home")).unwrap();
        for (index, key) in keys.iter().enumerate() {
            let at = if keys[..index].contains(key) { Err(Why::ConcurrentValue) } else { Ok(*key) };
            let fill = |file: &mut dyn Write| Ok(file.write_all(key.as_bytes())?);
            destination.write(&(*key).into(), at, FactId([index as u8; 32]), fill).unwrap();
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
    fn the_phones_own_files_are_never_replaced() {
        let out = tempfile::tempdir().unwrap();
        let home = out.path().join("home");
        fs::create_dir(&home).unwrap();
        fs::write(home.join("phone.toml"), "before").unwrap();
        let aside = export(out.path(), &["home/phone.toml"]);
        assert_eq!(aside, [("home/phone.toml".into(), Why::PathTaken)]);
        assert_eq!(fs::read_to_string(home.join("phone.toml")).unwrap(), "before");
        assert!(Destination::open(&home, true, &home).is_err());
    }

    #[test]
    fn the_index_keeps_what_an_earlier_export_set_aside() {
        let out = tempfile::tempdir().unwrap();
        ["/a", "/b", "/b"].iter().for_each(|key| drop(export(out.path(), &[key])));
        let index = fs::read_to_string(out.path().join(ASIDE).join(INDEX)).unwrap();
        assert_eq!(index.lines().count(), 2);
    }

    #[test]
    fn a_name_that_the_disk_refuses_is_no_failure_and_leaves_nothing() {
        let out = tempfile::tempdir().unwrap();
        let folder = Dir::open_ambient_dir(out.path(), cap_std::ambient_authority()).unwrap();
        let name = "x".repeat(FILE_NAME_BYTES_MAX + 1);
        assert_eq!(replace(&folder, &name, |_| Ok(())).unwrap(), None);
        assert_eq!(fs::read_dir(out.path()).unwrap().count(), 0);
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
        let mut destination = Destination::open(out.path(), false, Path::new("/")).unwrap();
        destination.write(&"a".into(), Ok("a"), FactId::default(), fill).unwrap();
    }

    #[test]
    fn a_value_that_is_gone_is_named_and_the_rest_is_written() {
        let out = tempfile::tempdir().unwrap();
        let mut destination = Destination::open(out.path(), false, Path::new("/")).unwrap();
        let gone = |file: &mut dyn Write| {
            file.write_all(b"half")?;
            Err(Kind::NotFound.because("gone"))
        };
        assert!(!destination.write(&"a".into(), Ok("a"), FactId::default(), gone).unwrap());
        assert!(destination.write(&"b".into(), Ok("b"), FactId::default(), |_| Ok(())).unwrap());
        assert_eq!(destination.unreadable(), ["a"]);
        assert!(!out.path().join("a").exists() && out.path().join("b").exists());
    }

    #[test]
    fn a_failed_read_leaves_no_file() {
        let out = tempfile::tempdir().unwrap();
        let mut destination = Destination::open(out.path(), false, Path::new("/")).unwrap();
        let failing = |_: &mut dyn Write| Err(Kind::Failed.because("cut"));
        assert!(destination.write(&"a".into(), Ok("a"), FactId::default(), failing).is_err());
        assert_eq!(fs::read_dir(out.path()).unwrap().count(), 0);
    }
}
