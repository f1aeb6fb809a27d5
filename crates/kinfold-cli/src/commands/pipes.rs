//! Pipelines on one home, such as `get note | sed ... | put note`, which save their edit or nothing.
//!
//! `put` takes the phone only once its pipe has ended, since the commands that feed it may need the
//! phone. And a pipe ends the same way if they fail, so a `get` that fails leaves a mark.

use std::fs::{self, File};
use std::io::{self, BufRead, Read};
use std::os::fd::AsFd;
use std::os::unix::fs::FileTypeExt;
use std::time::{Duration, SystemTime};

use super::values;
use crate::arguments::Globals;
use crate::control::Client;
use crate::failure::{About, Failure, Kind, Result};
use crate::source::{Steady, spool};

/// In the home. Its time of change is when a `get` into a pipe last failed.
const MARK: &str = "run/failed-read";
/// The commands of one pipeline start within this time of each other.
const START_SPREAD: Duration = Duration::from_secs(1);

/// Leaves the mark, unless the `get` fed no pipe or there was nothing to read.
pub fn note_failed_read(globals: &Globals, failure: &Failure) {
    let output = io::stdout().as_fd().try_clone_to_owned().and_then(|it| File::from(it).metadata());
    if !matches!(failure.kind, Kind::NotFound | Kind::OutputClosed)
        && output.is_ok_and(|output| output.file_type().is_fifo())
        && let Ok(home) = globals.home()
    {
        // Another user may have made the last one. The failure to report is the `get`'s own.
        let _ = (fs::remove_file(home.join(MARK)), File::create(home.join(MARK)));
    }
}

/// Opens the phone to save `input`. Returns the input too, after its length or 0.
pub fn open_for(input: Steady, globals: &Globals) -> Result<(Client, u64, Box<dyn Read>)> {
    if !input.is_stream() {
        return Ok((globals.phone()?, input.expected_bytes(), Box::new(input)));
    }
    let since = SystemTime::now() - START_SPREAD;
    let (home, mut input) = (globals.home()?, io::BufReader::new(input));
    let served = Client::open_served(&home, globals.timeout)?;
    let has_failed = || {
        let marked = fs::metadata(home.join(MARK)).and_then(|mark| mark.modified());
        marked.is_ok_and(|marked| (since..SystemTime::now() + START_SPREAD).contains(&marked))
    };
    // Even if the phone shows no value: that may be why the `get` failed.
    if input.fill_buf()?.is_empty() && has_failed() {
        let why = "the input was empty, and a `kinfold get` has just failed, so nothing was saved";
        return Err(Kind::Busy.because(why));
    }
    let (phone, bytes, input): (_, _, Box<dyn Read>) = match served {
        Some(phone) => (phone, 0, Box::new(input)),
        None => {
            let (bytes, spool) = spool(input, &home).at(&home)?;
            values::check_length(bytes)?;
            (globals.phone()?, bytes, Box::new(spool))
        }
    };
    Ok((phone, bytes, input))
}
