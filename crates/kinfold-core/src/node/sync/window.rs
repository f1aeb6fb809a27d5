//! How much one link may have unconfirmed.
//!
//! A fixed window caps a copy at that much for each round trip. A large one lets votes queue behind
//! facts on a slow path. So it is twice what the path delivers in the time that a frame spends on
//! anything but waiting behind others: on distance, or on a peer that is not running.

use crate::limits::LINK_WINDOW_BYTES_FIRST;

/// A window that is confirmed sooner than this says too little, and is not what holds a copy back.
const ROUND_MS_MIN: u64 = 100;
/// No more of a round counts as idle. It may have been spent behind other links on the same path,
/// and so all their growth together adds at most twice this to its queue.
const IDLE_MS_MAX: u64 = 1_000;

/// Times one link's frames. Offsets count frame bytes since the link began.
#[derive(Default)]
pub(super) struct Window {
    wanted_bytes: usize,
    sample: Option<Timed>,
    /// The least time that a sample has taken.
    trip_ms: Option<u64>,
    /// The frame that filled the window, and all that was unconfirmed then.
    round: Option<(Timed, usize)>,
    /// The longest wait for a confirmation in this round.
    silence_ms: u64,
    confirmed_ms: u64,
}

#[derive(Clone, Copy)]
struct Timed {
    end: u64,
    sent_ms: u64,
}

impl Window {
    pub fn bytes(&self) -> usize {
        self.wanted_bytes.max(LINK_WINDOW_BYTES_FIRST)
    }

    /// Notes a frame, with what is now unconfirmed if that is all that the link may have.
    pub fn sent(&mut self, now_ms: u64, end: u64, full_bytes: Option<usize>) {
        let timed = Timed { end, sent_ms: now_ms };
        self.sample.get_or_insert(timed);
        self.round = self.round.or(full_bytes.map(|bytes| (timed, bytes)));
    }

    /// Notes that the peer has confirmed more.
    pub fn confirm(&mut self, now_ms: u64, confirmed: u64) {
        let before_ms = std::mem::replace(&mut self.confirmed_ms, now_ms);
        let since = |then_ms| now_ms.saturating_sub(then_ms);
        if let Some(sample) = self.sample.take_if(|it| it.end <= confirmed) {
            self.trip_ms = Some(self.trip_ms.unwrap_or(u64::MAX).min(since(sample.sent_ms)));
        }
        let Some((Timed { end, sent_ms }, bytes)) = self.round else { return };
        self.silence_ms = self.silence_ms.max(since(before_ms.max(sent_ms)));
        if end <= confirmed {
            let round_ms = since(sent_ms);
            let idle_ms = self.silence_ms.max(self.trip_ms.unwrap_or(0)).min(IDLE_MS_MAX);
            if round_ms >= ROUND_MS_MIN {
                self.wanted_bytes = (2 * bytes as u64 * idle_ms / round_ms) as usize;
            }
            (self.round, self.silence_ms) = (None, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const MIB: u64 = 1 << 20;
    const FRAME_BYTES: u64 = 64 << 10;
    const BYTES_MAX: u64 = 4 * MIB;

    /// A sender that always has more, on a path that carries one frame at a time.
    #[derive(Default)]
    struct Path {
        window: Window,
        now_ms: u64,
        free_ms: u64,
        sent: u64,
        /// When each frame in flight will be confirmed.
        flight: VecDeque<u64>,
    }

    impl Path {
        /// Sends 64 MiB. Returns the window, and how long the last frame took.
        fn copy(&mut self, bytes_per_s: u64, arrival_ms: impl Fn(u64) -> u64) -> (u64, u64) {
            let mut took_ms = 0;
            for _ in 0..64 * MIB / FRAME_BYTES {
                while self.is_full() {
                    self.now_ms = self.now_ms.max(self.flight.pop_front().unwrap());
                    self.window.confirm(self.now_ms, self.sent - self.flight_bytes());
                }
                self.free_ms = self.free_ms.max(self.now_ms) + FRAME_BYTES * 1000 / bytes_per_s;
                self.flight.push_back(arrival_ms(self.free_ms));
                self.sent += FRAME_BYTES;
                let full_bytes = self.is_full().then_some(self.flight_bytes() as usize);
                self.window.sent(self.now_ms, self.sent, full_bytes);
                took_ms = arrival_ms(self.free_ms) - self.now_ms;
            }
            (BYTES_MAX.min(self.window.bytes() as u64), took_ms)
        }

        fn flight_bytes(&self) -> u64 {
            self.flight.len() as u64 * FRAME_BYTES
        }

        fn is_full(&self) -> bool {
            self.flight_bytes() >= BYTES_MAX.min(self.window.bytes() as u64)
        }
    }

    #[test]
    fn it_grows_to_its_limit_on_a_long_fast_path() {
        assert_eq!(Path::default().copy(30 * MIB, |at_ms| at_ms + 400).0, 4 * MIB);
    }

    #[test]
    fn it_grows_while_a_near_peer_answers_only_once_a_second() {
        let mut path = Path::default();
        assert_eq!(path.copy(60 * MIB, |at_ms| at_ms + 2).0, MIB);
        assert_eq!(path.copy(60 * MIB, |at_ms| (at_ms + 2).next_multiple_of(1_000)).0, 4 * MIB);
    }

    #[test]
    fn it_stays_small_where_more_would_only_queue() {
        for (bytes_per_s, trip_ms) in [(MIB / 16, 600), (MIB, 300), (4 * MIB, 50)] {
            assert_eq!(Path::default().copy(bytes_per_s, |at_ms| at_ms + trip_ms).0, MIB);
        }
    }

    #[test]
    fn a_frame_queues_for_about_one_round_trip_on_a_path_that_is_full() {
        let (bytes, took_ms) = Path::default().copy(4 * MIB, |at_ms| at_ms + 300);
        assert!(bytes > 2 * MIB && took_ms < 700, "{bytes} {took_ms}");
    }

    #[test]
    fn it_shrinks_when_the_path_slows_down() {
        let mut path = Path::default();
        assert_eq!(path.copy(30 * MIB, |at_ms| at_ms + 200).0, 4 * MIB);
        assert_eq!(path.copy(MIB, |at_ms| at_ms + 200).0, MIB);
    }
}
