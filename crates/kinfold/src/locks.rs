//! Taking turns at a file that several programs read, change and replace.

use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use crate::Result;
use crate::files::{cannot, follow_links};

/// Waits until no other caller has the file at `path`, by whichever name, and has it until the result is dropped.
///
/// The file itself is replaced at each change. So the lock is on `NAME.lock` beside it, which stays.
pub fn lock_beside(path: &Path) -> Result<File> {
    let lock = || -> io::Result<File> {
        let beside = std::path::absolute(follow_links(path)?)?.with_added_extension("lock");
        fs::create_dir_all(beside.parent().ok_or(io::ErrorKind::IsADirectory)?)?;
        // NFS locks only what is open for writing. A local file that another user has made may only be read.
        let file = (File::options().append(true).create(true).open(&beside))
            .or_else(|refusal| File::open(&beside).map_err(|_| refusal))?;
        file.set_permissions(Permissions::from_mode(0o644)).ok();
        file.lock().map(|()| file)
    };
    lock().map_err(cannot(format!("write {}", path.display())))
}
