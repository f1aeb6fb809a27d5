//! The end that a command holds. Its calls block, and are listed in `calls`.

use std::collections::BTreeSet;
use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::{Duration, Instant};

use kinfold::Cause;
use serde::de::DeserializeOwned;

use super::calls::Call;
use super::door::{self, Caller, Entry};
use super::{GREETING, Host, LENGTH_BYTES, decode, encode, frame_length};
use crate::failure::{Failure, Kind, Result};
use crate::output::{Output, reasons};
use crate::settings::Settings;

/// The longest that a wait goes without looking, since not all progress has an event.
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A wait says what stands in its way once it has lasted this long, and looks again as often.
const EXPLAIN_EVERY: Duration = Duration::from_secs(2);
/// How long past its timeout a command waits for another process to answer. A call that was told
/// to take that long needs a moment more.
const ANSWER_SLACK: Duration = Duration::from_secs(5);

/// A phone, wherever it is open.
pub struct Client {
    stream: UnixStream,
    frame: Vec<u8>,
    timeout: Option<Duration>,
    host: Option<Host>,
}

impl Client {
    /// Reaches the phone in `home`. No wait lasts longer than `timeout`.
    pub fn open(home: &Path, timeout: Option<Duration>) -> Result<Self> {
        Self::open_with(home, timeout, Ok)
    }

    /// The same for a command that runs until it is stopped, and so must let others in.
    pub fn open_shared(home: &Path, timeout: Option<Duration>) -> Result<Self> {
        Self::open_with(home, timeout, Host::shared)
    }

    /// The same if another process shares the phone already, so that this one keeps no command out.
    pub fn open_served(home: &Path, timeout: Option<Duration>) -> Result<Option<Self>> {
        door::served(home)?.map(|stream| Self::greet(stream, None, timeout)).transpose()
    }

    /// Whether the phone goes offline when this command ends.
    pub fn is_alone(&self) -> bool {
        self.host.is_some()
    }

    /// Stays online until `look` continues with `Ok`. Its inner `Err` says what is still missing.
    pub fn wait_until<T>(
        &mut self,
        output: Output,
        mut look: impl FnMut(&mut Self) -> Result<Result<T, String>>,
    ) -> Result<T> {
        let start = Instant::now();
        let (mut explained, mut said, mut before) = (start, BTreeSet::new(), None);
        self.connect()?;
        loop {
            let missing = match look(self)? {
                Ok(found) => return Ok(found),
                Err(missing) => missing,
            };
            if self.timeout.is_some_and(|timeout| start.elapsed() >= timeout) {
                let why = self.obstacles()?.map(|why| format!("; {why}")).unwrap_or_default();
                return Err(Kind::Busy.because(format!("stopped waiting: {missing}{why}")));
            }
            if explained.elapsed() >= EXPLAIN_EVERY {
                explained = Instant::now();
                // What is missing is no news while it changes.
                let stands = before.replace(missing.clone()).filter(|before| *before == missing);
                for why in stands.into_iter().chain(self.obstacles()?) {
                    if said.insert(why.clone()) {
                        output.hint(&format!("Still waiting: {why}."));
                    }
                }
            }
            self.notices(LOOK_EVERY)?;
        }
    }

    /// Why the phone is not catching up, apart from work that is under way.
    fn obstacles(&mut self) -> Result<Option<String>> {
        let mut shortfalls = self.shortfalls()?;
        shortfalls.retain(|shortfall| shortfall.cause != Cause::OutOfTime);
        Ok((!shortfalls.is_empty()).then(|| reasons(&shortfalls)))
    }

    fn open_with(
        home: &Path,
        timeout: Option<Duration>,
        prepare: fn(Host) -> Result<Host>,
    ) -> Result<Self> {
        let settings = Settings::load(home)?;
        match door::enter(home, Caller::Command, timeout.unwrap_or(door::PATIENCE), door::pause)? {
            Entry::Served(stream) => Self::greet(stream, None, timeout),
            Entry::Own(door) => {
                prepare(Host::open(home, settings, door, Caller::Command)?)?.into_client(timeout)
            }
        }
    }

    pub(super) fn greet(
        mut stream: UnixStream,
        host: Option<Host>,
        timeout: Option<Duration>,
    ) -> Result<Self> {
        // The kernel takes a connection for a host that is suspended, too.
        let patience =
            |wait: Option<Duration>| wait.filter(|_| host.is_none())?.checked_add(ANSWER_SLACK);
        stream.set_read_timeout(patience(timeout.or(Some(door::PATIENCE - ANSWER_SLACK))))?;
        let mut frame = vec![0; read_length(&mut stream)?];
        stream.read_exact(&mut frame).map_err(cut)?;
        stream.set_read_timeout(patience(timeout))?;
        stream.set_write_timeout(patience(timeout))?;
        let greeting: String = decode(&frame)?;
        if greeting != GREETING {
            let message = format!("{greeting} serves this phone; restart it as {GREETING}");
            return Err(Kind::Refused.because(message));
        }
        Ok(Self { stream, frame, timeout, host })
    }

    pub(super) fn call<T: DeserializeOwned>(&mut self, call: &Call) -> Result<T> {
        self.stream.write_all(&encode(call)?).map_err(cut)?;
        self.frame.resize(read_length(&mut self.stream)?, 0);
        self.stream.read_exact(&mut self.frame).map_err(cut)?;
        decode(&self.frame)?
    }
}

fn read_length(stream: &mut UnixStream) -> Result<usize> {
    let mut length = [0; LENGTH_BYTES];
    stream.read_exact(&mut length).map_err(cut)?;
    frame_length(u32::from_le_bytes(length))
}

fn cut(error: io::Error) -> Failure {
    let (kind, what) = match error.kind() {
        io::ErrorKind::WouldBlock => {
            (Kind::Busy, "the `kinfold serve` or `watch` that has this phone open does not answer")
        }
        _ => (Kind::Failed, "`kinfold serve` stopped"),
    };
    kind.because(format!("{what}, so the last step may or may not have been taken"))
}
