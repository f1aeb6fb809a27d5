//! Opening a bucket's folder. Its mount may be dead or hang, so that is a request like any other.

use std::io::ErrorKind::{NotADirectory, NotFound, PermissionDenied};
use std::path::Path;
use std::sync::Arc;

use object_store::ObjectStore;
use object_store::local::LocalFileSystem;

use super::{ANSWER_WAIT, Client, Trouble};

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
