//! Lets a gateway's phones in only as fast as the relays answer (R16).
//!
//! A phone costs least when it is served at once and leaves, so the others wait here, unread. The
//! gate works in rounds. Each lets some phones in, and then times an echo through a few relays'
//! queues, which counts delay wherever it builds up: in a network, a socket or a node.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::SystemTime;

use kinfold_core::PeerKey;
use kinfold_core::limits::HELD_MS_MAX;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::sync::{Notify, oneshot};
use tokio::time::{Duration, Instant, sleep_until, timeout};

use super::bounds::{
    ECHO_LOST, ECHO_SLOW, ECHO_TRUNKS, PING, ROUND, ROUND_PHONES_FIRST, SMALL_BYTES,
};
use super::connection::Connection;
use super::host::{Arrival, Host, unique};
use super::record::{ECHO_FIRST, HELD, Kind};

pub struct Gate {
    state: Mutex<State>,
    entered: Notify,
    echoed: Notify,
}

struct State {
    /// By [`rank`].
    waiting: BTreeMap<(u16, u64), oneshot::Sender<()>>,
    /// How many phones this round may let in.
    allowed: usize,
    entered: usize,
    /// The number of this round's echo, and how many have come back.
    echo: u64,
    echoes: usize,
}

impl Gate {
    pub fn new() -> Self {
        let (waiting, allowed) = (BTreeMap::new(), ROUND_PHONES_FIRST);
        let state = State { waiting, allowed, entered: 0, echo: ECHO_FIRST, echoes: 0 };
        Self { state: Mutex::new(state), entered: Notify::new(), echoed: Notify::new() }
    }

    /// Waits until `phone` may come in, and tells it if that takes long. What it has sent is added
    /// to `unread`. Once told, it comes in by sending more: it has saved something, or its other
    /// gateway has let it in, and a phone that is half in costs more than one that is all in.
    pub async fn enter(
        &self,
        phone: PeerKey,
        connection: &Connection,
        mut input: impl AsyncRead + Unpin,
        unread: &mut Vec<u8>,
    ) -> io::Result<()> {
        let (sender, mut turn) = oneshot::channel();
        {
            let mut state = self.state.lock();
            state.waiting.insert((rank(phone), unique()), sender);
            state.let_in();
        }
        self.entered.notify_one();
        let (mut told, mut until) = (false, Instant::now() + PING / 2);
        while unread.len() < SMALL_BYTES {
            let mut input = (&mut input).take((SMALL_BYTES - unread.len()) as u64);
            tokio::select! {
                biased;
                _ = &mut turn => break,
                bytes = input.read_buf(unread) => match bytes? {
                    0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                    _ if told => break,
                    _ => {}
                },
                () = sleep_until(until) => {
                    if std::mem::replace(&mut told, true) {
                        return Err(io::ErrorKind::TimedOut.into());
                    }
                    connection.push(Kind::Ping, HELD, &[]);
                    until += Duration::from_millis(HELD_MS_MAX);
                }
            }
        }
        Ok(())
    }

    /// An echo has been through a node's queue.
    pub fn hear(&self, echo: u64) {
        let mut state = self.state.lock();
        state.echoes += usize::from(echo == state.echo);
        self.echoed.notify_one();
    }

    /// Runs rounds for as long as phones come.
    pub async fn run(host: Arc<Host>) {
        let (gate, Some(trunks)) = (&host.gate, &host.trunks) else { return };
        loop {
            while gate.state.lock().entered == 0 {
                gate.entered.notified().await;
            }
            sleep_until(Instant::now() + ROUND).await;
            let (start, echo) = (Instant::now(), gate.state.lock().echo);
            let asked = trunks.sample(echo as usize, ECHO_TRUNKS);
            asked.iter().for_each(|trunk| trunk.push(Kind::Ping, echo, &[]));
            // Most of them decide, so that one slow disk or lost relay holds nobody back.
            let needed = asked.len() / 2 + 1;
            drop(asked);
            let echoes = async {
                let own = host.clone();
                host.admit(0).await(Arrival::Echo(Box::new(move || own.gate.hear(echo))));
                while gate.state.lock().echoes < needed {
                    gate.echoed.notified().await;
                }
            };
            timeout(ECHO_LOST, echoes).await.ok();
            gate.state.lock().next_round(start.elapsed() > ECHO_SLOW);
        }
    }
}

impl State {
    fn next_round(&mut self, slow: bool) {
        self.allowed = match slow {
            true => (self.entered / 2).max(1),
            false => self.allowed.max(self.entered + self.entered / 8 + 1),
        };
        (self.entered, self.echo, self.echoes) = (0, self.echo + 1, 0);
        self.waiting.retain(|_, turn| !turn.is_closed());
        self.let_in();
    }

    fn let_in(&mut self) {
        while self.entered < self.allowed
            && let Some((_, turn)) = self.waiting.pop_first()
        {
            self.entered += usize::from(turn.send(()).is_ok());
        }
    }
}

/// A phone's place in the line, which changes each minute. By arrival, a long line would serve
/// only those that are about to leave.
fn rank(phone: PeerKey) -> u16 {
    let minute = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_secs() / 60);
    let at = (minute % 31) as usize;
    u16::from_be_bytes([phone.0[at], phone.0[at + 1]])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rounds_grow_while_echoes_are_prompt_and_shrink_to_one_phone_while_they_are_slow() {
        let mut state = Gate::new().state.into_inner();
        let turns = (0..9_000).map(|place| {
            let (sender, turn) = oneshot::channel();
            state.waiting.insert((0, place), sender);
            turn
        });
        let _turns: Vec<_> = turns.collect();
        (0..20).for_each(|_| state.next_round(false));
        assert!(state.entered > 150, "{}", state.entered);
        (0..10).for_each(|_| state.next_round(true));
        assert_eq!(state.entered, 1);
    }
}
