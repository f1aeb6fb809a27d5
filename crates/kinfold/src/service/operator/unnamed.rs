//! A new file that gets its name only once it is whole.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::Path;

use rustix::fs::{AtFlags, CWD};
use tempfile::{NamedTempFile, TempPath};

/// On Linux, nothing is left of it if the process is killed.
pub struct Unnamed {
    pub file: File,
    /// Where the file system has no files without a name.
    hidden: Option<TempPath>,
}

impl Unnamed {
    pub fn new_in(folder: &Path) -> io::Result<Self> {
        #[cfg(target_os = "linux")]
        {
            use rustix::fs::{Mode, OFlags};
            let flags = OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC;
            if let Ok(file) =
                rustix::fs::open(folder, flags, Mode::RUSR | Mode::WUSR).map(File::from)
                && Path::new(&link_to(&file)).exists()
            {
                return Ok(Self { file, hidden: None });
            }
        }
        let (file, path) = NamedTempFile::new_in(folder)?.into_parts();
        Ok(Self { file, hidden: Some(path) })
    }

    /// It fails if `path` exists.
    pub fn name(self, path: &Path) -> io::Result<File> {
        match self.hidden {
            Some(hidden) => hidden.persist_noclobber(path)?,
            None => {
                rustix::fs::linkat(CWD, link_to(&self.file), CWD, path, AtFlags::SYMLINK_FOLLOW)?
            }
        }
        Ok(self.file)
    }
}

fn link_to(file: &File) -> String {
    format!("/proc/self/fd/{}", file.as_raw_fd())
}
