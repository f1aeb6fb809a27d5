//! The folder that `export` writes. Keys are arbitrary text, so this decides which of them can be
//! paths, and sets the rest aside. Every access goes through a handle that cannot leave the folder.
//!
//! Files are filled without names, a batch at a time. One sync brings a batch to the disk, and only
//! then do its files get their names (journal/export-in-batches.md).

mod aside;
mod file;
mod syncs;
#[cfg(test)]
mod tests;

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io::{self, ErrorKind, Seek, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt as _};
use std::path::Path;
use std::rc::Rc;

use cap_std::fs::{Dir, DirBuilder, DirBuilderExt as _, Metadata, MetadataExt};
use kinfold::{FactId, Key};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

pub use self::aside::{ASIDE, AsideList, Why};
use self::aside::{SetAside, aside_name};
use self::file::{
    Inode, inherit, inode_of, is_named, link, link_over, open_folder, refuses_name, replace,
    unnamed,
};
use self::syncs::Unsynced;
use crate::failure::{About, Failure, Kind, Result};

/// The longest file name that common file systems take.
const FILE_NAME_BYTES_MAX: usize = 255;
/// A batch ends at this many files or bytes.
const BATCH_FILES_MAX: u64 = 16_000;
const BATCH_BYTES_FULL: u64 = 64 << 20;

/// An open export folder.
pub struct Destination {
    root: Rc<Dir>,
    /// The phone's own folders, and the files that this export made. Two keys can name one file
    /// where letter case is ignored.
    taken: HashSet<Inode>,
    /// The folders that the batch's files go to, by their paths.
    folders: HashMap<String, Rc<Dir>>,
    batch: Vec<Filled>,
    batch_paths: HashSet<String>,
    batch_bytes: u64,
    batch_files_max: usize,
    unsynced: Unsynced,
    aside: Option<AsideList>,
    unreadable: Vec<String>,
}

/// One value of a key, and where it goes.
struct Placed {
    key: Key,
    fact: FactId,
    folder: Rc<Dir>,
    path: String,
    why_aside: Option<Why>,
    replaces: bool,
}

/// A file that is whole, and waits for its name.
struct Filled {
    file: File,
    placed: Placed,
}

/// A phone's home, and its two folders, which may be links to other disks.
pub fn own_folders(home: &Path) -> HashSet<Inode> {
    let own = [home, &home.join("data"), &home.join("vault")].map(Path::metadata);
    own.iter().flatten().map(|it| (it.dev(), it.ino())).collect()
}

/// Grows the table of open files to hold a batch. Call it before the phone is opened: once a process
/// has threads, each doubling of that table stalls it for some 25 ms.
pub fn prepare_for_batches() {
    // Without this the table still grows, by doubling.
    drop(rustix::io::fcntl_dupfd_cloexec(io::stderr(), batch_files_max() as i32));
}

/// Writes one file, which appears only once it is whole, and survives a power loss after this returns.
pub fn write_file(path: &Path, fill: impl FnOnce(&mut dyn Write) -> Result<()>) -> Result<()> {
    let (dir, name) = folder_and_name(path)?;
    replace(&dir, &name, |file| fill(file))?.map(drop).ok_or_else(no_such_name).at(path)
}

/// Gives `file` the owner and permissions of the file at `path`, which it will replace.
pub fn inherit_from(path: &Path, file: &std::fs::File) -> Result<()> {
    let (dir, name) = folder_and_name(path)?;
    file::inherit(&dir, &name, file).at(path)
}

fn folder_and_name(path: &Path) -> Result<(Dir, String)> {
    let whole = std::path::absolute(path).at(path)?;
    let (Some(folder), Some(name)) = (whole.parent(), whole.file_name().and_then(|it| it.to_str()))
    else {
        return Err(Kind::Invalid.because("this is not a file's name in UTF-8")).at(path);
    };
    Ok((Dir::open_ambient_dir(folder, cap_std::ambient_authority()).at(folder)?, name.into()))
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
            _ => {
                return Ok(Self {
                    root: root.into(),
                    taken,
                    folders: HashMap::new(),
                    batch: Vec::new(),
                    batch_paths: HashSet::new(),
                    batch_bytes: 0,
                    batch_files_max: batch_files_max(),
                    unsynced: Unsynced::default(),
                    aside: Some(AsideList::new(path)),
                    unreadable: Vec::new(),
                });
            }
        };
        Err(Kind::Invalid.because(problem)).at(path)
    }

    /// Writes one value of `key` through `fill`, at `path` unless that is a reason to set it aside,
    /// and says whether it did. Its file appears when it is whole and on the disk. A value that the
    /// phone no longer holds is noted, so that the others still get out.
    pub fn write(
        &mut self,
        key: &Key,
        path: Result<&str, Why>,
        fact: FactId,
        mut fill: impl FnMut(&mut dyn Write) -> Result<()>,
    ) -> Result<bool> {
        let is_written = match self.try_write(key, path, fact, &mut fill) {
            // Until a batch ends, it takes room beside all the files that it replaces.
            Err(_) if !self.batch.is_empty() => {
                self.end_batch()?;
                self.try_write(key, path, fact, &mut fill)?
            }
            written => written?,
        };
        self.unreadable.extend((!is_written).then(|| key.name.clone()));
        if self.batch.len() + self.folders.len() >= self.batch_files_max
            || self.batch_bytes >= BATCH_BYTES_FULL
        {
            self.end_batch()?;
        }
        Ok(is_written)
    }

    /// The keys of the values that could not be read.
    pub fn unreadable(&self) -> Vec<String> {
        self.unreadable.clone()
    }

    /// Returns what was set aside, once that is in the index and all files would outlast a power cut.
    pub fn finish(mut self) -> Result<AsideList> {
        self.end_batch()?;
        self.write_index()
    }

    fn write_index(&mut self) -> Result<AsideList> {
        let mut aside = self.aside.take().expect("it is written once");
        self.unsynced.sync()?;
        if !aside.is_empty() {
            let folder = self.aside_folder()?;
            let is_earlier = |it: Metadata| !self.taken.contains(&inode(&it));
            aside.write_index(&folder, |path| self.root.metadata(path).is_ok_and(is_earlier))?;
        }
        Ok(aside)
    }

    fn try_write(
        &mut self,
        key: &Key,
        path: Result<&str, Why>,
        fact: FactId,
        fill: &mut dyn FnMut(&mut dyn Write) -> Result<()>,
    ) -> Result<bool> {
        let placed = self.place(key, path, fact)?;
        let mut is_gone = false;
        let mut fill =
            |file: &mut File| fill(file).inspect_err(|it| is_gone = it.kind == Kind::NotFound);
        let written = match unnamed(&placed.folder)? {
            Some(mut file) => fill(&mut file).and_then(|()| self.add_to_batch(file, placed)),
            None => self.write_at_once(placed, &mut fill),
        };
        if is_gone { Ok(false) } else { written.map(|()| true) }
    }

    fn add_to_batch(&mut self, mut file: File, placed: Placed) -> Result<()> {
        if placed.replaces {
            inherit(&placed.folder, placed.name(), &file)?;
        }
        self.batch_bytes += file.stream_position()?;
        self.batch_paths.insert(placed.path.clone());
        self.unsynced.add(&file)?;
        self.batch.push(Filled { file, placed });
        Ok(())
    }

    /// The names reach the disk with the next batch.
    fn end_batch(&mut self) -> Result<()> {
        let batch = std::mem::take(&mut self.batch);
        self.unsynced.sync()?;
        for Filled { mut file, placed } in batch {
            let (folder, name) = (&placed.folder, placed.name());
            let why = match link(folder, name, &file) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                    let is_free =
                        placed.why_aside.is_some() || self.may_take(folder, name)?.is_ok();
                    (!(is_free && link_over(folder, name, &file)?)).then_some(Why::PathTaken)
                }
                linked => (!is_named(linked).about(&placed.path)?).then_some(Why::NotAPlainPath),
            };
            let Some(why) = why else {
                self.note(inode_of(&file)?, placed)?;
                continue;
            };
            // The folder for those may be on another disk.
            let placed = self.place(&placed.key, Err(why), placed.fact)?;
            file.rewind()?;
            self.write_at_once(placed, &mut |copy| Ok(io::copy(&mut file, copy).map(drop)?))?;
        }
        for (_, folder) in self.folders.drain() {
            self.unsynced.add(&open_folder(&folder)?)?;
        }
        self.batch_paths.clear();
        self.batch_bytes = 0;
        Ok(())
    }

    fn write_at_once(
        &mut self,
        placed: Placed,
        fill: &mut dyn FnMut(&mut File) -> Result<()>,
    ) -> Result<()> {
        match replace(&placed.folder, placed.name(), &mut *fill)? {
            Some(inode) => self.note(inode, placed),
            None if placed.why_aside.is_some() => Err(no_such_name()),
            None => {
                let placed = self.place(&placed.key, Err(Why::NotAPlainPath), placed.fact)?;
                self.write_at_once(placed, fill)
            }
        }
    }

    /// Notes a file that has its name.
    fn note(&mut self, inode: Inode, placed: Placed) -> Result<()> {
        self.taken.insert(inode);
        let Placed { key: Key { context, name: key }, path, why_aside, .. } = placed;
        match (why_aside, &mut self.aside) {
            (Some(why), Some(aside)) => aside.add(&SetAside { key, context, path, why }),
            _ => Ok(()),
        }
    }

    fn place(&mut self, key: &Key, path: Result<&str, Why>, fact: FactId) -> Result<Placed> {
        let key = key.clone();
        let why = match path {
            Ok(path) => match self.folder_for(path)? {
                Ok((folder, replaces)) => {
                    let path = path.into();
                    return Ok(Placed { key, fact, folder, path, why_aside: None, replaces });
                }
                Err(why) => why,
            },
            Err(why) => why,
        };
        let (folder, name) = (self.aside_folder()?, aside_name(&key.name, fact));
        let (replaces, path) = (folder.exists(&name), format!("{ASIDE}/{name}"));
        Ok(Placed { key, fact, folder, path, why_aside: Some(why), replaces })
    }

    /// The folder for a file at `path` and whether that replaces another, or why there can be none.
    fn folder_for(&mut self, path: &str) -> io::Result<Result<(Rc<Dir>, bool), Why>> {
        let plain = |part: &str| {
            !matches!(part, "" | "." | "..")
                && part.len() <= FILE_NAME_BYTES_MAX
                && !part.contains('\0')
        };
        if !path.split('/').all(plain) {
            return Ok(Err(Why::NotAPlainPath));
        }
        if path.split('/').next().is_some_and(|first| first.eq_ignore_ascii_case(ASIDE)) {
            return Ok(Err(Why::PathTaken));
        }
        let (parent, name) = path.rsplit_once('/').unwrap_or(("", path));
        Ok(match self.folder(parent)? {
            Ok(folder) => self.may_take(&folder, name)?.map(|replaces| (folder, replaces)),
            Err(why) => Err(why),
        })
    }

    /// Whether a new file at `name` replaces another, or why there can be none.
    fn may_take(&self, folder: &Dir, name: &str) -> io::Result<Result<bool, Why>> {
        match folder.symlink_metadata(name) {
            Ok(old) if old.is_file() && !self.taken.contains(&inode(&old)) => Ok(Ok(true)),
            Ok(_) => Ok(Err(Why::PathTaken)),
            Err(error) if error.kind() == ErrorKind::NotFound || refuses_name(&error) => {
                Ok(Ok(false))
            }
            Err(error) => Err(error),
        }
    }

    fn aside_folder(&mut self) -> Result<Rc<Dir>> {
        self.folder(ASIDE)?.map_err(|_| {
            Kind::Invalid.because(format!("{ASIDE} is not a folder; move it out of the way"))
        })
    }

    /// Opens the folder at `path`, making it if need be, or says why no value can go there.
    fn folder(&mut self, path: &str) -> io::Result<Result<Rc<Dir>, Why>> {
        if let Some(folder) = self.folders.get(path) {
            return Ok(Ok(folder.clone()));
        }
        let (mut folder, mut end) = (self.root.clone(), 0);
        for name in path.split_terminator('/') {
            end += name.len() + 1;
            match folder.symlink_metadata(name) {
                _ if self.batch_paths.contains(&path[..end - 1]) => return Ok(Err(Why::PathTaken)),
                Ok(found) if found.is_dir() && !self.taken.contains(&inode(&found)) => {}
                Ok(_) => return Ok(Err(Why::PathTaken)),
                Err(error) if error.kind() == ErrorKind::NotFound || refuses_name(&error) => {
                    if !is_named(folder.create_dir_with(name, DirBuilder::new().mode(0o700)))? {
                        return Ok(Err(Why::NotAPlainPath));
                    }
                    self.unsynced.add(&open_folder(&folder)?)?;
                }
                Err(error) => return Err(error),
            }
            folder = folder.open_dir(name)?.into();
        }
        self.folders.insert(path.into(), folder.clone());
        Ok(Ok(folder))
    }
}

/// An export that fails still leaves the files that were whole by then, and their index.
impl Drop for Destination {
    fn drop(&mut self) {
        if self.aside.is_some() {
            // The failure that ended the export is the one to report.
            drop(self.end_batch());
            drop(self.write_index());
        }
    }
}

impl Placed {
    fn name(&self) -> &str {
        self.path.rsplit('/').next().unwrap_or_default()
    }
}

/// Each file and folder of a batch is open, so this raises the limit on open files as far as it may.
fn batch_files_max() -> usize {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let is_raised = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).is_ok();
    let limit = if is_raised { maximum } else { current };
    (limit.unwrap_or(u64::MAX).saturating_sub(64) / 2).min(BATCH_FILES_MAX) as usize
}

fn inode(found: &Metadata) -> Inode {
    (MetadataExt::dev(found), MetadataExt::ino(found))
}

fn no_such_name() -> Failure {
    Kind::Failed.because("the disk takes no file of that name")
}
