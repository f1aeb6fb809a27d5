//! The `run` folder of a home: the lock that says who has the phone open, and its socket.

use std::fs::{self, File, Permissions, TryLockError};
use std::io::ErrorKind;
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use crate::failure::{About, Kind, Result};
use crate::settings::Settings;

const SOCKET: &str = "serve.sock";
/// A server locks this file while it waits.
const NEXT: &str = "next";
/// How long to wait for a command that works alone to finish, unless the user says.
pub const PATIENCE: Duration = Duration::from_secs(30);

/// Who wants to come in.
#[derive(Clone, Copy, PartialEq)]
pub enum Caller {
    Command,
    /// It goes before all commands that wait, since they can then share the phone.
    Server,
}

/// The way in to a home's phone.
pub enum Entry {
    /// Another process serves it.
    Served(UnixStream),
    /// This process may open it.
    Own(Door),
}

/// The sole right to open a home's phone, held until dropped or until the process dies.
pub struct Door {
    folder: File,
    socket: PathBuf,
}

/// Sleeps between two tries at a door, and returns how long that took.
pub fn pause() -> Duration {
    let start = Instant::now();
    std::thread::sleep(Duration::from_millis(5));
    start.elapsed()
}

/// Connects to the process that serves `home`, or takes its lock. It tries again after each
/// `pause`, until those add up to its `patience`.
pub fn enter(
    home: &Path,
    caller: Caller,
    patience: Duration,
    mut pause: impl FnMut() -> Duration,
) -> Result<Entry> {
    let path = run_folder(home)?;
    let (folder, socket) = open_folder(&path)?;
    let next = path.join(NEXT);
    // A lock needs no right to write, and another user's server may have made the file.
    let open = || File::open(&next).or_else(|_| File::create(&next));
    let claim = (caller == Caller::Server).then(open).transpose().at(&next)?;
    let mut waited = Duration::ZERO;
    loop {
        let may_try = match &claim {
            Some(claim) => {
                // It may fail while a command looks, and is then tried again.
                let _ = claim.try_lock();
                true
            }
            None => !File::open(&next).is_ok_and(|next| next.try_lock_shared().is_err()),
        };
        match may_try.then(|| folder.try_lock()) {
            Some(Ok(())) => return Ok(Entry::Own(Door { folder, socket })),
            Some(Err(TryLockError::Error(error))) => return Err(error).at(&path),
            Some(Err(TryLockError::WouldBlock)) | None => {}
        }
        if let Some(stream) = connect(&socket).at(&path)? {
            return Ok(Entry::Served(stream));
        }
        if waited >= patience {
            let message = "another kinfold command has this phone open; \
                           let it finish, or run `kinfold serve` so that commands can share it";
            return Err(Kind::Busy.because(message)).at(home);
        }
        waited += pause();
    }
}

/// Connects to the process that serves `home`, if one does. It takes no lock.
pub fn served(home: &Path) -> Result<Option<UnixStream>> {
    let path = run_folder(home)?;
    let (_folder, socket) = open_folder(&path)?;
    connect(&socket).at(&path)
}

/// Makes the folder, in a home that exists.
pub fn run_folder(home: &Path) -> Result<PathBuf> {
    Settings::load(home)?;
    Ok(kinfold::folder_in_home(home, "run").map_err(kinfold::Error::from)?)
}

/// The folder, and a path to its socket that holds while the folder is open.
fn open_folder(path: &Path) -> Result<(File, PathBuf)> {
    let folder = File::open(path).at(path)?;
    let mut socket = path.join(SOCKET);
    if SocketAddr::from_pathname(&socket).is_err() {
        // A socket's path has about 100 bytes at most, so name the folder by its descriptor.
        socket = format!("/proc/self/fd/{}/{SOCKET}", folder.as_raw_fd()).into();
    }
    Ok((folder, socket))
}

fn connect(socket: &Path) -> std::io::Result<Option<UnixStream>> {
    match UnixStream::connect(socket) {
        Err(e) if matches!(e.kind(), ErrorKind::NotFound | ErrorKind::ConnectionRefused) => {
            Ok(None)
        }
        connected => connected.map(Some),
    }
}

impl Door {
    /// Opens the socket to this user's other processes, in place of any that a crash left.
    pub fn listen(&self) -> Result<UnixListener> {
        self.folder.set_permissions(Permissions::from_mode(0o700)).at(&self.socket)?;
        if let Err(error) = fs::remove_file(&self.socket)
            && error.kind() != ErrorKind::NotFound
        {
            return Err(error).at(&self.socket);
        }
        UnixListener::bind(&self.socket).at(&self.socket)
    }
}

impl Drop for Door {
    fn drop(&mut self) {
        // There may be none, and one that stays is harmless.
        let _ = fs::remove_file(&self.socket);
    }
}
