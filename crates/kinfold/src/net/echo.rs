//! Finds out how far behind the relays are, and so how long this one gathers its records.
//!
//! An echo passes through a few relays' queues, which counts delay wherever it builds up: in a
//! network, a socket or a node. A packet costs much the same whatever it carries, so relays that
//! are behind catch up by writing less often.

use std::collections::HashMap;
use std::sync::Arc;

use kinfold_core::PeerKey;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Duration, Instant, timeout};

use super::bounds::{ECHO_FAR, ECHO_LOST, ECHO_TRUNKS, GATHER_MAX, GATHER_TIMES, QUEUED_CALM};
use super::host::{Arrival, Host};
use super::record::ECHO_FIRST;
use super::trunks::Trunks;

#[derive(Default)]
pub struct Echoes {
    state: Mutex<State>,
    heard: Notify,
}

#[derive(Default)]
struct State {
    /// How many were sent.
    count: u64,
    /// Who has sent the last one back, and when.
    back: Vec<(PeerKey, Instant)>,
    /// For each relay, the part of an echo's time that is distance and not queues.
    distances: HashMap<PeerKey, Duration>,
    /// How long the last one waited.
    queued: Duration,
    gather: Duration,
}

impl Echoes {
    /// The least time between two writes of a connection that has little to send.
    pub fn gather(&self) -> Duration {
        self.state.lock().gather
    }

    /// Whether no further echo is needed to tell that the relays are prompt.
    pub fn are_calm(&self) -> bool {
        let state = self.state.lock();
        state.gather.is_zero() && state.queued <= QUEUED_CALM
    }

    /// An echo has been through the queue of `relay`.
    pub fn hear(&self, echo: u64, relay: PeerKey) {
        let mut state = self.state.lock();
        if echo == ECHO_FIRST + state.count && state.back.len() <= ECHO_TRUNKS {
            state.back.push((relay, Instant::now()));
            self.heard.notify_one();
        }
    }

    /// Sends an echo, and returns how long it waited in queues.
    pub async fn time(&self, host: &Arc<Host>, trunks: &Trunks) -> Duration {
        let (start, count) = (Instant::now(), self.state.lock().count);
        let (asked, echo) = (trunks.sample(count as usize, ECHO_TRUNKS), ECHO_FIRST + count);
        // Most of them decide, so that one slow disk or lost relay holds nobody back.
        let needed = asked.len() / 2 + 1;
        asked.into_iter().for_each(|trunk| trunk.echo(echo));
        let answers = async {
            let own = host.clone();
            let answer = move || own.echoes.hear(echo, own.credentials.key);
            host.admit(0).await(Arrival::Echo(Box::new(answer)));
            while self.state.lock().back.len() < needed {
                self.heard.notified().await;
            }
        };
        timeout(ECHO_LOST, answers).await.ok();
        self.state.lock().finish(start, needed)
    }
}

impl State {
    fn finish(&mut self, start: Instant, needed: usize) -> Duration {
        let back = std::mem::take(&mut self.back);
        for &(relay, at) in &back {
            let distance = self.distances.entry(relay).or_insert(ECHO_FAR);
            *distance = (at - start).min(*distance);
        }
        let waited = |&(relay, at): &(PeerKey, Instant)| at - start - self.distances[&relay];
        let queued = back.get(needed - 1).map_or(ECHO_LOST, waited);
        // One slow echo may be chance. And in proportion, it adds little to a delay that it cannot cure.
        let lasting = queued.min(std::mem::replace(&mut self.queued, queued));
        let aim = (lasting.saturating_sub(QUEUED_CALM) * GATHER_TIMES).min(GATHER_MAX);
        let eased = (self.gather * 15 / 16).saturating_sub(Duration::from_millis(1));
        self.gather = if aim > self.gather { (self.gather + aim) / 2 } else { eased.max(aim) };
        self.count += 1;
        queued
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long a relay gathers after echoes that took these times.
    fn gather_ms(state: &mut State, echoes_ms: &[u64]) -> u128 {
        for &took_ms in echoes_ms {
            let start = Instant::now();
            state.back.push((PeerKey::default(), start + Duration::from_millis(took_ms)));
            state.finish(start, 1);
        }
        state.gather.as_millis()
    }

    #[test]
    fn only_lasting_queues_start_the_gathering_and_it_ends_with_them() {
        let mut state = State::default();
        assert_eq!(gather_ms(&mut state, &[80, 85, 2_000, 80, 2_000, 85]), 0);
        assert!((150..=200).contains(&gather_ms(&mut state, &[140; 10])));
        assert!((900..=1_000).contains(&gather_ms(&mut state, &[2_000; 10])));
        assert_eq!(gather_ms(&mut state, &[80; 70]), 0);
    }

    #[test]
    fn relays_on_other_continents_are_not_taken_to_be_behind() {
        assert_eq!(gather_ms(&mut State::default(), &[300, 305, 310, 300, 308, 304]), 0);
    }

    #[test]
    fn a_relay_that_starts_in_a_storm_does_not_take_its_queues_for_distance() {
        assert!(gather_ms(&mut State::default(), &[600; 10]) > 900);
    }
}
