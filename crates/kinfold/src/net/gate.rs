//! Lets a gateway's phones in only as fast as the relays answer (R16).
//!
//! A phone costs least when it is served at once and leaves, so the others wait here, unread. The
//! gate works in rounds. Each lets some phones in, and then times an [echo](super::echo).

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::SystemTime;

use kinfold_core::PeerKey;
use kinfold_core::limits::HELD_MS_MAX;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::sync::{Notify, oneshot};
use tokio::time::{Duration, Instant, sleep, sleep_until};

use super::bounds::{ECHO_SLOW, PING, ROUND, ROUND_PHONES_FIRST, SMALL_BYTES};
use super::connection::Connection;
use super::host::{Host, unique};
use super::record::{HELD, Kind};

pub struct Gate {
    state: Mutex<State>,
    entered: Notify,
}

struct State {
    /// By [`rank`].
    waiting: BTreeMap<(u16, u64), oneshot::Sender<()>>,
    /// How many phones this round may let in.
    allowed: usize,
    entered: usize,
}

impl Gate {
    pub fn new() -> Self {
        let state = State { waiting: BTreeMap::new(), allowed: ROUND_PHONES_FIRST, entered: 0 };
        Self { state: Mutex::new(state), entered: Notify::new() }
    }

    /// How many phones wait here.
    pub fn waiting(&self) -> usize {
        self.state.lock().waiting.values().filter(|turn| !turn.is_closed()).count()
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
                    tracing::debug!(?phone, "told to wait");
                    connection.push(Kind::Ping, HELD, &[]);
                    until += Duration::from_millis(HELD_MS_MAX);
                }
            }
        }
        Ok(())
    }

    /// Runs rounds for as long as phones come, or the relays are behind.
    pub async fn run(host: Arc<Host>) {
        let (gate, Some(trunks)) = (&host.gate, &host.trunks) else { return };
        loop {
            while host.echoes.are_calm() && gate.state.lock().entered == 0 {
                gate.entered.notified().await;
            }
            sleep(ROUND).await;
            let queued = host.echoes.time(&host, trunks).await;
            tracing::debug!(?queued, gather = ?host.echoes.gather(), "echo");
            gate.state.lock().next_round(queued);
        }
    }
}

impl State {
    fn next_round(&mut self, queued: Duration) {
        self.allowed = match queued > ECHO_SLOW {
            true => (self.entered / (2 * queued).div_duration_f32(ECHO_SLOW) as usize).max(1),
            false => self.allowed.max(self.entered + self.entered / 8 + 1),
        };
        self.entered = 0;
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
        let barely = ECHO_SLOW + Duration::from_millis(1);
        for (queued, rounds) in [(barely, 10), (3 * ECHO_SLOW, 3)] {
            (state.allowed, state.entered) = (ROUND_PHONES_FIRST, 0);
            (0..20).for_each(|_| state.next_round(ECHO_SLOW));
            assert!(state.entered > 150, "{}", state.entered);
            (0..rounds).for_each(|_| state.next_round(queued));
            assert_eq!(state.entered, 1);
        }
    }
}
