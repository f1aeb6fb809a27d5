//! Keeping only some segments' files open, so that a store of any size fits the process's limit.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::{Arc, Weak};

use kinfold_core::DiskError;
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};

use crate::folder::{At, Folder, open_private, without_read_ahead};

/// The segments' share of the limit. It is half of what a relay keeps from its sockets.
const LIMIT_SHARE: u64 = 16;

/// The files that were opened last. Any other is closed once nobody uses it.
pub(super) struct OpenFiles {
    latest: Mutex<VecDeque<Arc<File>>>,
    count_max: usize,
    is_read_only: bool,
}

/// A file that is opened again whenever it is needed.
pub(super) struct SegmentFile {
    pub path: PathBuf,
    all: Arc<OpenFiles>,
    open: Mutex<Weak<File>>,
    pinned: Mutex<Option<Arc<File>>>,
}

impl OpenFiles {
    pub fn of(folder: &Folder) -> Arc<Self> {
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        Self::at_most((limit / LIMIT_SHARE).try_into().unwrap_or(usize::MAX), folder.is_read_only)
    }

    fn at_most(count_max: usize, is_read_only: bool) -> Arc<Self> {
        Arc::new(Self { latest: Mutex::default(), count_max, is_read_only })
    }

    fn add(&self, file: io::Result<File>) -> io::Result<Arc<File>> {
        // What lies beside a piece belongs to other bins.
        let file = Arc::new(without_read_ahead(file?)?);
        let mut latest = self.latest.lock();
        latest.push_back(file.clone());
        let oldest = (latest.len() > self.count_max).then(|| latest.pop_front());
        drop((latest, oldest));
        Ok(file)
    }
}

impl SegmentFile {
    /// Makes it if it is missing. Returns its length too.
    pub fn open(all: &Arc<OpenFiles>, path: PathBuf) -> Result<(Self, u64), DiskError> {
        let file = if all.is_read_only { File::open(&path) } else { open_private(&path) };
        let file = all.add(file).at(&path)?;
        let (bytes, open) = (file.metadata().at(&path)?.len(), Arc::downgrade(&file).into());
        Ok((Self { path, all: all.clone(), open, pinned: Mutex::default() }, bytes))
    }

    pub fn get(&self) -> Result<Arc<File>, DiskError> {
        let mut open = self.open.lock();
        if let Some(file) = open.upgrade() {
            return Ok(file);
        }
        let file = File::options().read(true).write(!self.all.is_read_only).open(&self.path);
        match self.all.add(file) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                Err(DiskError::Damaged(format!("{} has gone", self.path.display())))
            }
            file => file.at(&self.path).inspect(|file| *open = Arc::downgrade(file)),
        }
    }

    /// The same, if that does not wait.
    pub fn at_hand(&self) -> Option<Arc<File>> {
        self.open.try_lock()?.upgrade()
    }

    /// Keeps it open after a write. The system may not tell a later opening that the write has failed.
    pub fn pin(&self, file: Arc<File>) {
        *self.pinned.lock() = Some(file);
    }

    /// The file, for the sync after which it may be closed.
    pub fn unpin(&self) -> Result<Arc<File>, DiskError> {
        let pinned = self.pinned.lock().take();
        pinned.map_or_else(|| self.get(), Ok)
    }

    /// Call it before the file is deleted. It then stays open for just as long as this lives.
    pub fn detach(&self) {
        if let Ok(file) = self.get() {
            self.all.latest.lock().retain(|it| !Arc::ptr_eq(it, &file));
            self.pin(file);
        }
    }
}

#[test]
fn only_the_latest_files_stay_open_and_those_that_are_unsynced_or_deleted() {
    let (dir, all) = (tempfile::tempdir().unwrap(), OpenFiles::at_most(2, false));
    let open = |name: usize| SegmentFile::open(&all, dir.path().join(name.to_string())).unwrap().0;
    let files = Vec::from_iter((0..9).map(open));
    let open_ones = || Vec::from_iter((0..9).filter(|it| files[*it].at_hand().is_some()));
    assert_eq!(open_ones(), [7, 8]);

    files[0].pin(files[0].get().unwrap());
    files[1].detach();
    [1, 2].iter().for_each(|it| std::fs::remove_file(&files[*it].path).unwrap());
    assert!(matches!(files[2].get(), Err(DiskError::Damaged(_))));
    assert!(files[3..6].iter().all(|it| it.get().is_ok()));
    assert_eq!(open_ones(), [0, 1, 4, 5]);
    files[0].unpin().unwrap();
    assert_eq!(open_ones(), [1, 4, 5]);
}
