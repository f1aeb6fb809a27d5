//! The end that has the phone open.

use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use kinfold::Phone;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixListener;
use tokio::runtime::Runtime;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::calls::{Call, Session};
use super::door::{self, Door, Entry};
use super::{Client, GREETING, decode, encode, frame_length};
use crate::failure::{About, Kind, Result};
use crate::settings::Settings;

/// How many calls with a large message or reply are under way at once. Further ones wait unread.
const LARGE_CALLS_MAX: usize = 4;
/// How many more may wait for a client that has stopped. The host hangs up on a further one.
const SUSPENDED_CALLS_MAX: usize = 12;
/// A longer message is large.
const SMALL_BYTES_MAX: usize = 16 << 10;

/// The places for large calls.
struct Turns {
    active: Semaphore,
    suspended: Semaphore,
}

/// An open phone, and the runtime that carries its links and calls.
pub struct Host {
    pub phone: Phone,
    pub runtime: Runtime,
    turns: Arc<Turns>,
    /// Last, so that the lock outlasts the phone.
    door: Door,
}

impl Host {
    /// Opens the phone in `home` for all of this user's commands to share. Nobody is there to
    /// start a server again, so it outwaits other commands unless it is given a `patience`.
    pub fn serve(home: &Path, patience: Option<Duration>) -> Result<Self> {
        Self::serve_with(home, patience, door::pause)
    }

    fn serve_with(
        home: &Path,
        patience: Option<Duration>,
        pause: impl FnMut() -> Duration,
    ) -> Result<Self> {
        let settings = Settings::load(home)?;
        match door::enter(home, patience.unwrap_or(Duration::MAX), pause)? {
            Entry::Own(door) => Self::open(home, settings, door)?.shared(),
            Entry::Served(_) => {
                Err(Kind::Refused.because("another process already serves this phone")).at(home)
            }
        }
    }

    pub(super) fn open(home: &Path, settings: Settings, door: Door) -> Result<Self> {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let opening = async { Phone::open(settings.options(home)?).await.at(home) };
        let [active, suspended] = [LARGE_CALLS_MAX, SUSPENDED_CALLS_MAX].map(Semaphore::new);
        let turns = Arc::new(Turns { active, suspended });
        Ok(Self { phone: runtime.block_on(opening)?, runtime, turns, door })
    }

    /// Lets other processes in.
    pub(super) fn shared(self) -> Result<Self> {
        let listener = self.door.listen()?;
        listener.set_nonblocking(true)?;
        let listener = self.runtime.block_on(async { UnixListener::from_std(listener) })?;
        let (phone, turns) = (self.phone.clone(), self.turns.clone());
        self.runtime.spawn(async move {
            loop {
                match listener.accept().await {
                    Ok((stream, _)) => {
                        drop(tokio::spawn(answer(stream, phone.clone(), turns.clone())))
                    }
                    Err(error) => {
                        tracing::warn!(%error, "cannot take a command");
                        tokio::time::sleep(Duration::from_millis(100)).await;
                    }
                }
            }
        });
        Ok(self)
    }

    /// A client in this process.
    pub(super) fn into_client(self, timeout: Option<Duration>) -> Result<Client> {
        let (near, far) = UnixStream::pair()?;
        far.set_nonblocking(true)?;
        let far = self.runtime.block_on(async { tokio::net::UnixStream::from_std(far) })?;
        self.runtime.spawn(answer(far, self.phone.clone(), self.turns.clone()));
        Client::greet(near, Some(self), timeout)
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        // Every call that was answered is already durable.
        if let Err(error) = self.runtime.block_on(self.phone.close()) {
            tracing::warn!(%error, "the phone did not close cleanly");
        }
    }
}

/// Answers one client until it hangs up, which drops any value that it had half sent.
async fn answer(stream: tokio::net::UnixStream, phone: Phone, turns: Arc<Turns>) -> Result<()> {
    let mut stream = tokio::io::BufReader::new(stream);
    let mut session = Session::new(phone);
    stream.write_all(&encode(&GREETING)?).await?;
    loop {
        let length = frame_length(stream.read_u32_le().await?)?;
        let mut turn =
            if length > SMALL_BYTES_MAX { turns.active.acquire().await.ok() } else { None };
        let call: Call = {
            let mut frame = vec![0; length];
            turns.patiently(&mut turn, stream.read_exact(&mut frame)).await?;
            decode(&frame)?
        };
        if turn.is_none() && call.has_large_reply() {
            turn = turns.active.acquire().await.ok();
        }
        let reply = session.answer(call).await?;
        turns.patiently(&mut turn, stream.write_all(&reply)).await?;
    }
}

impl Turns {
    /// Does `io` with a client. One that is slow, as a suspended one is, steps out of `turn`.
    async fn patiently<'a, T>(
        &'a self,
        turn: &mut Option<SemaphorePermit<'a>>,
        io: impl Future<Output = std::io::Result<T>>,
    ) -> Result<T> {
        let mut io = std::pin::pin!(io);
        if turn.is_some() {
            if let Ok(done) = tokio::time::timeout(Duration::from_secs(1), &mut io).await {
                return Ok(done?);
            }
            let aside = self.suspended.try_acquire();
            *turn = Some(aside.map_err(|_| Kind::Busy.because("too many commands are suspended"))?);
        }
        Ok(io.await?)
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};

    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    #[test]
    fn suspended_commands_block_no_other_and_only_so_many_are_kept() {
        let home = tempfile::tempdir().unwrap();
        std::fs::write(home.path().join("phone.toml"), "name = 'ann'").unwrap();
        let _server = Host::serve(home.path(), None).unwrap();
        let suspend = |_| {
            let Ok(Entry::Served(mut stream)) = door::enter(home.path(), HOUR, door::pause) else {
                panic!("nobody serves")
            };
            stream.read_exact(&mut encode(&GREETING).unwrap()).unwrap();
            stream.write_all(&(1u32 << 20).to_le_bytes()).unwrap();
            stream.set_nonblocking(true).unwrap();
            stream
        };
        let streams: Vec<_> = (0..SUSPENDED_CALLS_MAX + LARGE_CALLS_MAX).map(suspend).collect();
        let is_ended = |mut stream: &UnixStream| stream.read(&mut [0]).is_ok();
        while streams.iter().filter(|it| is_ended(it)).count() < LARGE_CALLS_MAX {
            door::pause();
        }
        let mut command = Client::open(home.path(), None).unwrap();
        command.create_identity().unwrap();
        command.put("photo".into(), vec![7; 100_000].into()).unwrap();
        assert_eq!(streams.iter().filter(|it| !is_ended(it)).count(), SUSPENDED_CALLS_MAX);
    }

    #[test]
    fn a_server_outwaits_a_command_unless_it_has_a_timeout() {
        let home = tempfile::tempdir().unwrap();
        std::fs::write(home.path().join("phone.toml"), "name = 'ann'").unwrap();
        let mut command = Some(Client::open(home.path(), None).unwrap());
        let timed_out = Host::serve_with(home.path(), Some(2 * HOUR), || HOUR);
        assert_eq!(timed_out.err().map(|failure| failure.kind), Some(Kind::Busy));

        let mut hours = 0;
        let server = Host::serve_with(home.path(), None, || {
            hours += 1;
            command.take_if(|_| hours == 1000);
            HOUR
        });
        let _server = server.unwrap();
        assert!(command.is_none() && !Client::open(home.path(), None).unwrap().is_alone());
    }
}
