//! The end that a command holds. Its calls block, and are listed in `calls`.

use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::{Duration, Instant};

use serde::de::DeserializeOwned;

use super::calls::Call;
use super::door::{self, Caller, Entry};
use super::{GREETING, Host, LENGTH_BYTES, decode, encode, frame_length};
use crate::failure::{Failure, Kind, Result};
use crate::settings::Settings;

/// The longest that a wait goes without looking, since not all progress has an event.
const LOOK_EVERY: Duration = Duration::from_millis(100);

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

    /// Whether the phone goes offline when this command ends.
    pub fn is_alone(&self) -> bool {
        self.host.is_some()
    }

    /// Stays online until `look` continues with `Ok`. Its inner `Err` says what is still missing.
    pub fn wait_until<T>(
        &mut self,
        mut look: impl FnMut(&mut Self) -> Result<Result<T, String>>,
    ) -> Result<T> {
        let start = Instant::now();
        self.connect()?;
        loop {
            let missing = match look(self)? {
                Ok(found) => return Ok(found),
                Err(missing) => missing,
            };
            if self.timeout.is_some_and(|timeout| start.elapsed() >= timeout) {
                return Err(Kind::Busy.because(format!("stopped waiting: {missing}")));
            }
            self.notices(LOOK_EVERY)?;
        }
    }

    fn open_with(
        home: &Path,
        timeout: Option<Duration>,
        prepare: fn(Host) -> Result<Host>,
    ) -> Result<Self> {
        let settings = Settings::load(home)?;
        match door::enter(home, Caller::Command, timeout.unwrap_or(door::PATIENCE), door::pause)? {
            Entry::Served(stream) => Self::greet(stream, None, timeout),
            Entry::Own(door) => prepare(Host::open(home, settings, door)?)?.into_client(timeout),
        }
    }

    pub(super) fn greet(
        mut stream: UnixStream,
        host: Option<Host>,
        timeout: Option<Duration>,
    ) -> Result<Self> {
        let mut frame = vec![0; read_length(&mut stream)?];
        stream.read_exact(&mut frame).map_err(cut)?;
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

fn cut(_: io::Error) -> Failure {
    Kind::Failed.because("`kinfold serve` stopped, so the last step may or may not have been taken")
}
