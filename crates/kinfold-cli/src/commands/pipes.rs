//! Pipelines on one home, such as `get note | sed ... | put note`, which save their edit or nothing.
//!
//! `put` takes the phone only once its pipe has ended, since the commands that feed it may need the
//! phone. And a pipe ends the same way if they fail. So a `get` into a pipe keeps a locked mark in
//! `run/` while it works, and takes it away if all goes well. A mark with no lock is a failure.

use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, Read};
use std::ops::Range;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use super::values;
use crate::arguments::Globals;
use crate::control::{Client, run_folder};
use crate::failure::{About, Failure, Kind, Result};
use crate::source::{Steady, spool};

/// A mark's name goes on with its pipe's inode, a dash and some random letters. It is empty,
/// unless its `get` was mistyped.
const MARK: &str = "read-";
/// The commands of one pipeline start within this time of each other.
const START_SPREAD: Duration = Duration::from_secs(1);
/// A `get` that fails ends only this much later. Its mark is dated halfway, and so is newer than the
/// pipes of its own pipeline and older than those of the next.
const LINGER: Duration = Duration::from_millis(100);

/// Does a read that prints to standard output, so that a `put` can tell if it failed or was killed.
pub fn marked(globals: &Globals, read: impl FnOnce() -> Result<()>) -> Result<()> {
    // Reading must go on where nothing can be written.
    let Some((mark, path)) = make_mark(globals) else { return read() };
    let result = read();
    match result {
        Ok(()) | Err(Failure { kind: Kind::NotFound | Kind::OutputClosed, .. }) => {
            let _ = fs::remove_file(path);
        }
        Err(Failure { kind, .. }) => {
            let _ = mark.set_len((kind == Kind::Invalid).into());
            let at = SystemTime::now() + LINGER / 2;
            let _ = mark.set_modified(at);
            drop(mark);
            std::thread::sleep(LINGER);
            path.parent().into_iter().for_each(|folder| forget_before(folder, at - LINGER));
        }
    }
    result
}

/// A later failure stops each `put` that these would.
fn forget_before(folder: &Path, at: SystemTime) {
    for earlier in failures(folder).into_iter().filter(|it| it.at < at) {
        let _ = fs::remove_file(earlier.path);
    }
}

fn make_mark(globals: &Globals) -> Option<(File, PathBuf)> {
    let output = File::from(io::stdout().as_fd().try_clone_to_owned().ok()?).metadata().ok()?;
    // Some shells and runtimes make their pipes of sockets.
    let is_pipe = output.file_type().is_fifo() || output.file_type().is_socket();
    let pipe = is_pipe.then(|| prefix(&output))?;
    let folder = run_folder(&globals.home().ok()?).ok()?;
    let mark = new_mark(&folder).ok()?;
    let path = folder.join(pipe + mark.path().file_name()?.to_str()?);
    Some((mark.persist(&path).ok()?, path))
}

/// It gets its name only once it is locked.
fn new_mark(folder: &Path) -> io::Result<tempfile::NamedTempFile> {
    let mark = tempfile::Builder::new().prefix("new").tempfile_in(folder)?;
    mark.as_file().lock().map(|()| mark)
}

fn prefix(pipe: &Metadata) -> String {
    format!("{MARK}{}-", pipe.ino())
}

fn is_named(path: &Path, prefix: &str) -> bool {
    path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(prefix.as_bytes()))
}

/// The mark of a read that has failed.
#[derive(PartialEq)]
struct Failed {
    path: PathBuf,
    at: SystemTime,
    is_mistyped: bool,
}

fn failures(folder: &Path) -> Vec<Failed> {
    let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let failed = |path: PathBuf| {
        let mark = File::open(&path).ok().filter(|mark| mark.try_lock_shared().is_ok())?;
        // A read that ended well has taken its mark's name away before its lock.
        let found = mark.metadata().ok().filter(|found| found.nlink() > 0)?;
        Some(Failed { path, at: found.modified().ok()?, is_mistyped: found.len() > 0 })
    };
    paths.filter(|path| is_named(path, MARK)).filter_map(failed).collect()
}

/// Whether a mark has yet to stop an empty pipe, which it now does. It stays, since the `put` that its
/// `get` fed may not have looked yet.
fn spend(mark: &Path) -> io::Result<bool> {
    let is_fresh = !fs::metadata(mark)?.permissions().readonly();
    fs::set_permissions(mark, Permissions::from_mode(0o400)).map(|()| is_fresh)
}

/// A pipe that fails in place of its end if a failed `get` may have fed it.
struct Fed {
    pipe: Steady,
    folder: PathBuf,
    /// How the marks of reads straight into this pipe begin.
    prefix: String,
    /// From when the pipeline surely ran until this command began.
    start: Range<SystemTime>,
    earlier: Vec<Failed>,
    is_empty: bool,
}

impl Fed {
    fn new(pipe: Steady, home: &Path) -> Result<Self> {
        let (folder, found) = (run_folder(home)?, pipe.metadata()?);
        // Where no mark can be made or seen, that there is none says nothing.
        new_mark(&folder)
            .and_then(|_| fs::read_dir(&folder))
            .at(&folder)
            .about("a pipe cannot be checked for a failed `get`, so nothing was saved")?;
        let (began, earlier) = (SystemTime::now(), failures(&folder));
        // A pipe with no name is as old as its pipeline, in which `put` may start late. Writing to it
        // may change its other times.
        let nameless = File::from(OwnedFd::from(io::pipe()?.0)).metadata()?;
        let made = if found.dev() == nameless.dev() { found.accessed()? } else { began };
        let (prefix, start) = (prefix(&found), made.min(began)..began);
        Ok(Self { pipe, folder, prefix, start, earlier, is_empty: true })
    }

    /// A failure from just before may as well be an earlier command's, which a script has dealt with.
    /// So that counts only with some sign that it is this pipeline's. An empty pipe is such a sign
    /// however old the failure is, but then only once.
    fn may_be_cut(&self) -> bool {
        let just_before = self.start.start - START_SPREAD..self.start.end + START_SPREAD;
        failures(&self.folder).iter().any(|failed| {
            let fits = self.is_empty || failed.is_mistyped || is_named(&failed.path, &self.prefix);
            !self.earlier.contains(failed)
                || ((fits || failed.at > self.start.start) && just_before.contains(&failed.at))
                || (self.is_empty && spend(&failed.path).unwrap_or(false))
        })
    }
}

impl Read for Fed {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let bytes = self.pipe.read(buffer)?;
        self.is_empty &= bytes == 0;
        if bytes == 0 && !buffer.is_empty() && self.may_be_cut() {
            let why =
                "a `kinfold get` that may have fed this input has failed, so nothing was saved";
            return Err(io::Error::other(Kind::Busy.because(why)));
        }
        Ok(bytes)
    }
}

/// Opens the phone to save `input`. Returns the input too, after its length or 0.
pub fn open_for(input: Steady, globals: &Globals) -> Result<(Client, u64, Box<dyn Read>)> {
    if !input.is_stream() {
        return Ok((globals.phone()?, input.expected_bytes(), Box::new(input)));
    }
    let home = globals.home()?;
    let input = Fed::new(input, &home)?;
    if let Some(phone) = Client::open_served(&home, globals.timeout)? {
        return Ok((phone, 0, Box::new(input)));
    }
    let (bytes, spool) = spool(input, &home).at(&home)?;
    values::check_length(bytes)?;
    Ok((globals.phone()?, bytes, Box::new(spool)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn home() -> tempfile::TempDir {
        let home = tempfile::tempdir().unwrap();
        fs::write(home.path().join("phone.toml"), "name = 'ann'").unwrap();
        home
    }

    #[test]
    fn a_failure_stops_one_later_empty_pipe_and_still_its_own_pipeline() {
        let home = home();
        let input = || Steady::new(File::open("/dev/null").unwrap()).unwrap();
        let own = Fed { is_empty: false, ..Fed::new(input(), home.path()).unwrap() };
        fs::write(own.folder.join("read-0-"), "").unwrap();
        let later = Fed::new(input(), home.path()).unwrap();
        let began = later.earlier[0].at + Duration::from_secs(3);
        let later = Fed { start: began..began, ..later };
        assert_eq!([later.may_be_cut(), later.may_be_cut(), own.may_be_cut()], [true, false, true]);
    }

    #[test]
    fn an_earlier_failure_counts_only_if_it_is_recent_and_fits_the_pipe() {
        let cuts = |pipe: Option<&str>, content: &str, is_empty, age_ms| {
            let home = home();
            let input = Steady::new(File::open("/dev/null").unwrap()).unwrap();
            let name = pipe.map_or(prefix(&input.metadata().unwrap()), String::from);
            fs::write(run_folder(home.path()).unwrap().join(name), content).unwrap();
            let fed = Fed::new(input, home.path()).unwrap();
            let began = fed.earlier[0].at - LINGER / 2 + Duration::from_millis(age_ms);
            Fed { start: began..began, is_empty, ..fed }.may_be_cut()
        };
        let other = Some("read-0-");
        for (pipe, content, is_empty) in [(None, "", false), (other, "x", false), (other, "", true)]
        {
            assert!(cuts(pipe, content, is_empty, 100));
            assert_eq!(cuts(pipe, content, is_empty, 3_000), is_empty);
        }
        assert!(!cuts(other, "", false, 100));
        assert!(cuts(other, "", false, 0), "this `get` had not ended when the pipe was made");
    }

    #[test]
    fn a_failure_from_a_clock_that_was_ahead_stops_no_pipe_and_outlasts_earlier_ones() {
        let home = home();
        let (folder, now) = (run_folder(home.path()).unwrap(), SystemTime::now());
        let hour = Duration::from_secs(3600);
        for (name, at) in [("read-0-a", now - hour), ("read-0-b", now + hour)] {
            File::create(folder.join(name)).unwrap().set_modified(at).unwrap();
        }
        forget_before(&folder, now);
        let fed = Fed::new(Steady::new(File::open("/dev/null").unwrap()).unwrap(), home.path());
        let fed = Fed { is_empty: false, ..fed.unwrap() };
        assert!(fed.earlier.len() == 1 && !fed.may_be_cut());
    }
}
