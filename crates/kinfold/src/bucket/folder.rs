//! A bucket that is a folder. Its mount may be dead or hang, so opening it is a request like any other.

use std::io::ErrorKind::{NotADirectory, NotFound, PermissionDenied};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use object_store::ObjectStore;
use object_store::local::LocalFileSystem;

use super::{ANSWER_WAIT, Client, PUT_WAIT_MAX, Trouble};

/// No relay still waits for a write whose file has not changed for this long.
pub(super) const ABANDONED_AGE: Duration = PUT_WAIT_MAX.saturating_mul(4);

impl Client {
    /// What takes the requests. A folder is opened by the first that can reach it.
    pub(super) async fn objects(&self) -> Result<&Arc<dyn ObjectStore>, Trouble> {
        if let Some(store) = self.shared.store.get() {
            return Ok(store);
        }
        let folder = self.shared.options.folder.clone().unwrap_or_default();
        let opening = self.shared.runtime.spawn_blocking(move || open(&folder));
        let files = self.within(ANSWER_WAIT, async { Ok(opening.await?) }).await??;
        Ok(self.shared.store.get_or_init(|| Arc::new(files)))
    }

    /// Keeps other users out of this relay's part of a folder, whose names show journals' ids. Some mounts have no modes.
    pub(super) async fn close_to_others(&self) {
        if let Some(folder) = &self.shared.options.folder {
            let own = folder.join(self.shared.key.to_string());
            let close = move || std::fs::set_permissions(own, PermissionsExt::from_mode(0o700));
            let closing = self.shared.runtime.spawn_blocking(close);
            self.within(ANSWER_WAIT, async { Ok(closing.await?) }).await.ok();
        }
    }

    /// A crash leaves a folder with the half-written `NAME#1`, which no listing shows. So does each write that is
    /// under way, on any relay that shares the folder. This removes those that have not changed for `age`.
    pub(super) fn remove_unfinished(&self, under: &object_store::path::Path, age: Duration) {
        let folder = self.shared.options.folder.iter();
        let mut open = Vec::<PathBuf>::from_iter(folder.map(|it| it.join(under.as_ref())));
        while let Some(folder) = open.pop() {
            for entry in std::fs::read_dir(folder).into_iter().flatten().flatten() {
                let changed = || entry.metadata().and_then(|it| it.modified());
                if entry.file_type().is_ok_and(|it| it.is_dir()) {
                    open.push(entry.path());
                } else if entry.file_name().as_encoded_bytes().contains(&b'#')
                    && changed().is_ok_and(|it| it.elapsed().unwrap_or_default() >= age)
                {
                    std::fs::remove_file(entry.path()).ok();
                }
            }
        }
    }
}

fn open(folder: &Path) -> Result<LocalFileSystem, Trouble> {
    match std::fs::metadata(folder) {
        Ok(found) if found.is_dir() => {}
        Err(error) if ![NotFound, NotADirectory, PermissionDenied].contains(&error.kind()) => {
            return Err(Trouble::Down(error.to_string()));
        }
        _ => std::fs::create_dir_all(folder).map_err(|error| {
            Trouble::Refused(format!("cannot make it: {error}. Check `folder`"))
        })?,
    }
    Ok(LocalFileSystem::new_with_prefix(folder)?.with_fsync(true).with_automatic_cleanup(true))
}
