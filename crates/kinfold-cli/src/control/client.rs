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
use super::{GREETING, Host, LENGTH_BYTES, SIGN_OF_LIFE_EVERY, decode, encode, frame_length};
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
/// A socket takes this much whole or not at all. A write that it took in part would wait twice.
const WRITE_BYTES: usize = 32 << 10;

/// A phone, wherever it is open.
pub struct Client {
    stream: UnixStream,
    frame: Vec<u8>,
    timeout: Option<Duration>,
    host: Option<Host>,
    /// Why a call got no answer. That may still come, and must not pass for a later call's.
    broken: Option<io::ErrorKind>,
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

    /// Why the phone is not catching up, apart from work that is under way. A wait names a draft itself.
    fn obstacles(&mut self) -> Result<Option<String>> {
        let mut shortfalls = self.shortfalls()?;
        shortfalls.retain(|it| !matches!(it.cause, Cause::OutOfTime | Cause::Draft));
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
        stream: UnixStream,
        host: Option<Host>,
        timeout: Option<Duration>,
    ) -> Result<Self> {
        let mut client = Self { stream, frame: Vec::new(), timeout, host, broken: None };
        // The kernel takes a connection for a host that is suspended, too.
        client.stream.set_read_timeout(client.patience())?;
        client.stream.set_write_timeout(client.patience())?;
        let greeting: String = decode(client.exchange(&[])?)?;
        if greeting != GREETING {
            let message = format!("{greeting} serves this phone; restart it as {GREETING}");
            return Err(Kind::Refused.because(message));
        }
        Ok(client)
    }

    pub(super) fn call<T: DeserializeOwned>(&mut self, call: &Call) -> Result<T> {
        let may_save = call.saves() && self.broken.is_none();
        match self.exchange(&encode(call)?) {
            Err(failure) if may_save => Err(Kind::Unknown.because(failure)),
            reply => decode(reply?)?,
        }
    }

    /// How long a host in another process may be silent.
    fn patience(&self) -> Option<Duration> {
        let wait = self.timeout.map_or(Some(door::PATIENCE), |it| it.checked_add(ANSWER_SLACK));
        wait.filter(|_| self.host.is_none())
    }

    /// Sends `request`, and returns the body of the host's next frame.
    fn exchange(&mut self, request: &[u8]) -> Result<&[u8]> {
        self.step(|it| request.chunks(WRITE_BYTES).try_for_each(|part| it.stream.write_all(part)))?;
        let length = frame_length(self.step(Self::await_length)?)?;
        self.frame.resize(length, 0);
        self.step(|it| it.stream.read_exact(&mut it.frame))?;
        Ok(&self.frame)
    }

    fn step<T>(&mut self, step: impl FnOnce(&mut Self) -> io::Result<T>) -> Result<T> {
        match self.broken {
            Some(kind) => Err(cut(kind)),
            None => step(self).map_err(|error| cut(*self.broken.insert(error.kind()))),
        }
    }

    /// Skips the host's signs of life. With a timeout, the time that they stand for counts.
    fn await_length(&mut self) -> io::Result<u32> {
        let (mut length, mut left) = ([0; LENGTH_BYTES], self.patience());
        loop {
            self.stream.read_exact(&mut length)?;
            if length != [0; LENGTH_BYTES] {
                break;
            }
            if let Some(wait) = left.filter(|_| self.timeout.is_some()) {
                let rest = wait.checked_sub(SIGN_OF_LIFE_EVERY).filter(|it| !it.is_zero());
                left = Some(rest.ok_or(io::ErrorKind::WouldBlock)?);
                self.stream.set_read_timeout(left)?;
            }
        }
        if left != self.patience() {
            self.stream.set_read_timeout(self.patience())?;
        }
        Ok(u32::from_le_bytes(length))
    }
}

fn cut(error: io::ErrorKind) -> Failure {
    let (kind, what) = match error {
        io::ErrorKind::WouldBlock => {
            (Kind::Busy, "the `kinfold serve` or `watch` that has this phone open does not answer")
        }
        _ => (Kind::Failed, "`kinfold serve` stopped"),
    };
    kind.because(format!("{what}, so the last step may or may not have been taken"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn greeted(timeout: Option<Duration>) -> (Client, UnixStream) {
        let (near, mut far) = UnixStream::pair().unwrap();
        far.write_all(&encode(&GREETING).unwrap()).unwrap();
        (Client::greet(near, None, timeout).unwrap(), far)
    }

    fn answer_after(host: &mut UnixStream, signs_of_life: usize) {
        host.write_all(&[0; LENGTH_BYTES].repeat(signs_of_life)).unwrap();
        host.write_all(&encode(&Ok::<_, Failure>(())).unwrap()).unwrap();
    }

    #[test]
    fn a_command_without_a_timeout_outwaits_any_work_but_not_silence() {
        let (mut client, mut host) = greeted(None);
        answer_after(&mut host, 1000);
        client.connect().unwrap();
        let limits = [client.stream.read_timeout(), client.stream.write_timeout()];
        assert_eq!(limits.map(io::Result::unwrap), [Some(door::PATIENCE); 2]);
    }

    #[test]
    fn a_save_that_gets_no_answer_in_time_is_unknown_and_not_busy() {
        let (mut client, mut host) = greeted(Some(Duration::from_secs(10)));
        answer_after(&mut host, 15);
        let deleted = client.delete("note".into(), None);
        assert_eq!(deleted.err().map(|failure| failure.kind), Some(Kind::Unknown));
    }

    #[test]
    fn an_answer_after_the_timeout_passes_for_no_later_calls() {
        let (mut client, mut host) = greeted(Some(Duration::from_secs(10)));
        answer_after(&mut host, 14);
        client.connect().unwrap();
        answer_after(&mut host, 15);
        for _ in 0..2 {
            assert_eq!(client.connect().err().map(|failure| failure.kind), Some(Kind::Busy));
        }
    }
}
