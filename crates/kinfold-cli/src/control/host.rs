//! The end that has the phone open.

use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use kinfold::{Listener, Phone, PhoneOptions};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixListener;
use tokio::runtime::Runtime;
use tokio::sync::Semaphore;

use super::calls::{Call, Session};
use super::door::{self, Caller, Door, Entry};
use super::{Client, GREETING, LENGTH_BYTES, SIGN_OF_LIFE_EVERY, decode, encode, frame_length};
use crate::failure::{About, Kind, Result};
use crate::settings::Settings;

/// How many calls with a large message or reply are worked on at once. Further ones wait.
const LARGE_CALLS_MAX: usize = 4;
/// A longer message is large.
const SMALL_BYTES_MAX: usize = 16 << 10;

/// An open phone, and the runtime that carries its links and calls.
pub struct Host {
    pub phone: Phone,
    pub runtime: Runtime,
    turns: Arc<Semaphore>,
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
        match door::enter(home, Caller::Server, patience.unwrap_or(Duration::MAX), pause)? {
            Entry::Own(door) => Self::open(home, settings, door, Caller::Server)?.shared(),
            Entry::Served(_) => {
                Err(Kind::Refused.because("another process already serves this phone")).at(home)
            }
        }
    }

    pub(super) fn open(
        home: &Path,
        settings: Settings,
        door: Door,
        caller: Caller,
    ) -> Result<Self> {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let opening = async {
            // A command must work on a machine that has left the network of that address.
            let listener = match settings.listen.map(Listener::bind).transpose() {
                Err(_) if caller == Caller::Command => None,
                bound => bound?,
            };
            Phone::open(PhoneOptions { listener, ..settings.options(home)? }).await.at(home)
        };
        let turns = Arc::new(Semaphore::new(LARGE_CALLS_MAX));
        Ok(Self { phone: runtime.block_on(opening)?, runtime, turns, door })
    }

    /// Lets other processes in.
    pub(super) fn shared(self) -> Result<Self> {
        // Each client takes a descriptor. Those past the limit wait to be let in.
        kinfold_fleet::run::raise_file_limit().ok();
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

/// Answers one client until it hangs up, which drops any value that it had half sent. It never
/// waits for the client while it has a turn, so a suspended one holds up no other.
async fn answer(stream: tokio::net::UnixStream, phone: Phone, turns: Arc<Semaphore>) -> Result<()> {
    let mut stream = tokio::io::BufReader::new(stream);
    let mut session = Session::new(phone);
    stream.write_all(&encode(&GREETING)?).await?;
    loop {
        let length = frame_length(stream.read_u32_le().await?)?;
        let call: Call = {
            let mut body = vec![0; length];
            stream.read_exact(&mut body).await?;
            decode(&body)?
        };
        let is_large = length > SMALL_BYTES_MAX || call.has_large_reply();
        let work = async {
            let _turn = if is_large { turns.acquire().await.ok() } else { None };
            session.answer(call).await
        };
        let reply = showing_life(stream.get_ref(), work).await;
        stream.write_all(&reply.or_else(|failure| encode(&Err::<(), _>(failure)))?).await?;
    }
}

/// Lets the client tell a long call from a host that is suspended.
async fn showing_life<T>(client: &tokio::net::UnixStream, work: impl Future<Output = T>) -> T {
    let mut work = std::pin::pin!(work);
    loop {
        match tokio::time::timeout(SIGN_OF_LIFE_EVERY, &mut work).await {
            Ok(done) => return done,
            // So few bytes go whole or not at all. A client that reads nothing needs no more of them.
            Err(_) => drop(client.try_write(&[0; LENGTH_BYTES])),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};

    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    #[test]
    fn a_client_that_stops_amid_a_call_blocks_no_other_and_is_kept() {
        let home = tempfile::tempdir().unwrap();
        std::fs::write(home.path().join("phone.toml"), "name = 'ann'").unwrap();
        let _server = Host::serve(home.path(), None).unwrap();
        let mut command = Client::open(home.path(), None).unwrap();
        command.create_identity().unwrap();
        let suspend = |index: usize| {
            let Ok(Entry::Served(mut stream)) =
                door::enter(home.path(), Caller::Command, HOUR, door::pause)
            else {
                panic!("nobody serves")
            };
            stream.read_exact(&mut encode(&GREETING).unwrap()).unwrap();
            let value = vec![7; [100, 100_000][index % 2]].into();
            let mut frame =
                encode(&Call::put { key: "note".into(), value, replaces: None }).unwrap();
            let last = frame.pop().unwrap();
            stream.write_all(&frame).unwrap();
            (stream, last)
        };
        let suspended: Vec<_> = (0..8 * LARGE_CALLS_MAX).map(suspend).collect();
        command.put("photo".into(), vec![7; 100_000].into(), None).unwrap();
        for (mut stream, last) in suspended {
            let started = std::time::Instant::now();
            stream.write_all(&[last]).unwrap();
            stream.shutdown(std::net::Shutdown::Write).unwrap();
            let mut reply = Vec::new();
            stream.read_to_end(&mut reply).unwrap();
            let signs =
                reply.chunks(LENGTH_BYTES).take_while(|it| *it == [0; LENGTH_BYTES]).count();
            assert!(SIGN_OF_LIFE_EVERY * signs as u32 <= started.elapsed());
            decode::<Result<kinfold::Head>>(&reply[(signs + 1) * LENGTH_BYTES..]).unwrap().unwrap();
        }
    }

    #[test]
    fn a_host_of_another_version_is_refused_by_its_greeting() {
        let (near, mut far) = UnixStream::pair().unwrap();
        far.write_all(&encode(&"kinfold 0.4.0").unwrap()).unwrap();
        let failure = Client::greet(near, None, None).err().unwrap();
        assert!(failure.message.starts_with("kinfold 0.4.0 serves this phone; restart it"));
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

    #[test]
    fn no_command_goes_before_a_server_that_waits() {
        let home = tempfile::tempdir().unwrap();
        std::fs::write(home.path().join("phone.toml"), "name = 'ann'").unwrap();
        let mut first = Some(Client::open(home.path(), None).unwrap());
        let server = Host::serve_with(home.path(), None, || {
            first.take();
            let second = Client::open(home.path(), Some(Duration::ZERO));
            assert_eq!(second.err().map(|failure| failure.kind), Some(Kind::Busy));
            HOUR
        });
        drop(server.unwrap());
        assert!(first.is_none() && Client::open(home.path(), None).unwrap().is_alone());
    }

    #[tokio::test]
    async fn a_host_shows_life_during_a_call() {
        let (near, mut far) = tokio::net::UnixStream::pair().unwrap();
        assert_eq!(showing_life(&near, far.read_u32_le()).await.unwrap(), 0);
    }
}
