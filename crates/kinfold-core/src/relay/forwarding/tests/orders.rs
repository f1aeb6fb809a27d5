//! A phone's and two visits' real sessions around a front, in random orders of sending, passing on and handling.

use std::collections::VecDeque;

use super::*;
use crate::Counters;
use crate::crypto::Rng;
use crate::sync::{Gate, Session};

/// One end of the link or of a leg. Each of its messages has the next number of its journal.
struct End {
    session: Session,
    /// The frames that have reached it, and that it has yet to handle.
    unread: VecDeque<Vec<u8>>,
    /// For each journal: how many messages it has sent, asked to have confirmed, and handled.
    sent: [u32; 2],
    awaited: [u32; 2],
    handled: [u32; 2],
}

impl End {
    fn new() -> Self {
        let limits = Limits::relay();
        let session = Session::new(PHONE.peer, &Arc::new(Gate::new(&limits)), &limits, 0);
        let (unread, sent, awaited, handled) = Default::default();
        Self { session, unread, sent, awaited, handled }
    }

    fn say(&mut self, journal: usize, awaits: Awaits, now_ms: u64) {
        self.sent[journal] += 1;
        self.session.send(IDS[journal], &Message::Busy { retry_ms: self.sent[journal] });
        if awaits > Awaits::No {
            self.session.await_confirmation(awaits, now_ms);
            self.awaited = self.sent;
        }
    }

    fn handle(&mut self, now_ms: u64) {
        let Some(frame) = self.unread.pop_front().filter(|frame| !frame.is_empty()) else { return };
        for (id, messages) in self.session.receive(&frame, now_ms).expect("a sound frame") {
            let Some(journal) = IDS.iter().position(|it| Some(*it) == id) else {
                panic!("{messages:?}")
            };
            for message in messages {
                self.handled[journal] += 1;
                assert!(
                    matches!(message, Message::Busy { retry_ms } if retry_ms == self.handled[journal])
                );
            }
        }
        self.session.note_handled();
    }

    fn frames(&mut self, now_ms: u64) -> Vec<Vec<u8>> {
        self.session.take_frames(now_ms, &mut Counters::default())
    }

    /// Whether all that it takes for confirmed of a journal has been handled by `other`.
    fn is_right_about(&self, other: &Self, journal: usize) -> bool {
        !self.session.is_confirmed() || self.awaited[journal] <= other.handled[journal]
    }
}

struct Walk<'a> {
    rig: &'a mut Rig,
    phone: End,
    visits: [End; 2],
    legs: [Option<Pipe>; 2],
}

impl Walk<'_> {
    /// The steps below this one make no new messages.
    const PASSING: u64 = 6;

    fn step(&mut self, step: u64, journal: usize, awaits: Awaits) {
        let Self { rig, phone, visits, legs } = self;
        let (now_ms, visit) = (rig.now.monotonic_ms, &mut visits[journal]);
        match (step, &legs[journal]) {
            (0, _) => phone.frames(now_ms).iter().for_each(|it| rig.front.receive(it, rig.now)),
            (1, None) if rig.calls.iter().any(|it| it.0 == 3 * journal) => {
                legs[journal] = Some(rig.leg(3 * journal))
            }
            (1, Some(leg)) => {
                visit.unread.extend(leg.take());
                visit.handle(now_ms);
            }
            (2, Some(leg)) => visit.frames(now_ms).into_iter().for_each(|it| leg.send(it)),
            (3, _) => phone.unread.extend(rig.front.take_frames(rig.now)),
            (4, _) => phone.handle(now_ms),
            (5, _) => rig.pump(),
            (6, _) => phone.say(journal, awaits, now_ms),
            (7, Some(_)) => visit.say(journal, awaits, now_ms),
            _ => {}
        }
        for (journal, visit) in visits.iter().enumerate() {
            assert!(phone.is_right_about(visit, journal) && visit.is_right_about(phone, journal));
        }
    }
}

#[test]
fn no_order_of_frames_has_a_front_confirm_too_much_or_stall() {
    let (mut rig, rng) = (Rig::new(), &mut Rng::new([1; 32]));
    for length in (0..2_000).map(|it| it % 100) {
        rig.redial();
        rig.pump();
        rig.calls.clear();
        let (phone, visits, legs) = (End::new(), [End::new(), End::new()], [None, None]);
        let mut walk = Walk { rig: &mut rig, phone, visits, legs };
        for _ in 0..length {
            let awaits = [Awaits::No, Awaits::Soon, Awaits::Now][rng.below(3) as usize];
            walk.step(rng.below(Walk::PASSING + 2), rng.below(2) as usize, awaits);
        }
        for turn in 0..40 {
            walk.rig.now.monotonic_ms += 200;
            (0..2 * Walk::PASSING).for_each(|it| walk.step(it / 2, it as usize % 2, Awaits::No));
            assert!(!walk.rig.front.is_over(), "turn {turn}");
        }
        let Walk { phone, visits: [first, second], .. } = walk;
        assert!([&phone, &first, &second].iter().all(|end| end.session.is_confirmed()));
        assert_eq!(phone.sent, [first.handled[0], second.handled[1]]);
        assert_eq!(phone.handled, [first.sent[0], second.sent[1]]);
    }
}
