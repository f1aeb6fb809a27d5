//! A crowd of phones on very slow paths, on a virtual clock.

use std::collections::VecDeque;

use super::*;

const BYTES_PER_S: usize = 8_000;
/// A sixteenth of a relay's usual window, so 32 phones stand for 500.
const WINDOW_BYTES: usize = 16 << 20;

struct Phone {
    call: Call,
    visit: Visit,
    /// The frames on their way to it, and how much of them has come.
    coming: VecDeque<Vec<u8>>,
    arrived_bytes: usize,
}

impl Phone {
    fn new(relay: &Arc<Mailboxes>, call: Call, now: Time) -> Self {
        let visit = Visit::new(relay, (PeerKey(call.phone.public()), DialRank(0)), None, now);
        Self { call, visit, coming: VecDeque::new(), arrived_bytes: 0 }
    }

    /// One round trip, which brings it no more than `bytes`.
    fn step(&mut self, bytes: usize, now: Time) {
        let now_ms = now.monotonic_ms;
        self.call.retry_ms().inspect(|_| self.call.ask_again(now_ms));
        self.call.take_frames(now_ms).iter().for_each(|frame| self.visit.receive(frame, now));
        self.visit.work(now, Blocking::Allowed).unwrap();
        self.coming.extend(self.visit.take_frames(now));
        self.arrived_bytes += bytes;
        while let Some(frame) = self.coming.pop_front_if(|it| it.len() <= self.arrived_bytes) {
            self.arrived_bytes -= frame.len();
            self.call.receive(&frame, now_ms).unwrap();
        }
        match self.coming.is_empty() {
            true => self.arrived_bytes = 0,
            false => self.call.note_arriving(self.arrived_bytes, now_ms),
        }
    }
}

/// `phones` slow ones come each 10 s, in `waves`. Returns them after a minute, in which a fast one came each 5 s,
/// and caught up within these `round_trips`.
fn crowd(phones: usize, waves: u64, round_trips: usize) -> Vec<Phone> {
    let limits = Limits { window_bytes: WINDOW_BYTES, ..Limits::relay() };
    let relay = open_with(&MemoryDisk::default(), limits).0;
    let (mut band, mut slow) = (found(&relay, 2), Vec::new());
    (0..10).for_each(|_| drop(make(&relay, band.save(|_| 200)).unwrap()));
    for second in 0..60 {
        let now = Time { monotonic_ms: second * 1000, ..Time::at(NOW_S) };
        if second % 10 == 0 && second / 10 < waves {
            slow.extend((0..phones).map(|_| Phone::new(&relay, band.rehearse(0, 0), now)));
        }
        slow.iter_mut().for_each(|phone| phone.step(BYTES_PER_S, now));
        if second % 5 == 0 {
            let mut fast = Phone::new(&relay, band.rehearse(1, 0), now);
            (0..round_trips).for_each(|_| fast.step(WINDOW_BYTES, now));
            assert_eq!(fast.call.counters.facts_stored, 4_000, "after {second} s");
            relay.sync(now).unwrap();
        }
        assert!(relay.backlog_bytes() < WINDOW_BYTES);
    }
    slow
}

#[test]
fn slow_readers_keep_their_own_pace_and_hold_up_nobody() {
    for Phone { call, arrived_bytes, .. } in crowd(32, 1, 5) {
        let bytes = call.counters.bytes_received as usize + arrived_bytes;
        assert!(call.counters.busy_received == 0 && bytes > 50 * BYTES_PER_S, "{bytes} bytes");
    }
}

#[test]
fn slow_readers_that_could_fill_the_window_wait_for_each_other() {
    assert!(crowd(32, 6, 5).iter().any(|phone| phone.call.counters.busy_received > 0));
}

#[test]
fn slow_readers_whose_first_pages_alone_would_fill_the_window_hold_up_nobody() {
    crowd(400, 2, 8);
}
