//! A front and its trunks, with the test in place of the phone and of each visit.

mod orders;

use super::search::Page;
use super::*;
use crate::SeatKey;
use crate::crypto::SigningSecret;
use crate::layout::Plan;
use crate::limits::{LEG_WINDOW_BYTES, Limits};
use crate::memory::MemoryDisk;
use crate::relay::{CELL_WAIT_MS, PushBudget, PushWays, StoreDepot, Waking};
use crate::sync::PAGE_JOURNALS;
use crate::wire::{Awaits, Class, Header, Message, Seating, Urgency, short_name};

/// One journal in each of the two cells.
const IDS: [JournalId; 2] = [JournalId([1; 32]), JournalId([0xf1; 32])];
/// The relay that only forwards, in the first site.
const FRONT: usize = 6;
const PHONE: Dialler =
    Dialler { peer: PeerKey([2; 32]), rank: DialRank(9), old_key: Some(PeerKey([3; 32])) };

struct Rig {
    forwarders: Vec<Arc<Forwarder>>,
    /// From the front's relay to each other, and back.
    trunks: BTreeMap<usize, [Trunk; 2]>,
    front: Front,
    /// What has come to each relay.
    calls: Vec<(usize, Call)>,
    now: Time,
}

impl Rig {
    fn new() -> Self {
        let relays = (0..7).map(|it| (PeerKey([it; 32]), format!("host-{it}:1")));
        let secret = SigningSecret::from_bytes([9; 32]);
        let layout = Arc::new(
            Layout::sign(1, Plan::in_turn(2, relays), PeerKey([0xee; 32]), &secret).unwrap(),
        );
        let forwarders = Vec::from_iter(layout.relays().iter().map(|post| {
            let depot = Box::new(StoreDepot::new(MemoryDisk::default().store()).unwrap());
            let relay = Mailboxes::new(depot, Limits::relay(), usize::MAX, 1);
            Forwarder::new(&relay, layout.clone(), post.clone(), 8)
        }));
        let (now, trunks, calls) = Default::default();
        let front = Front::new(&forwarders[FRONT], PHONE, None, now);
        let mut rig = Self { forwarders, trunks, front, calls, now };
        (0..FRONT).for_each(|relay| rig.connect(relay));
        rig
    }

    fn connect(&mut self, relay: usize) {
        let trunk = |[near, far]: [usize; 2]| {
            let far = &self.forwarders[far];
            Trunk::new(
                &self.forwarders[near],
                (&far.own, &far.layout(), crate::Revision::OWN),
                None,
            )
        };
        self.trunks.insert(relay, [[FRONT, relay], [relay, FRONT]].map(trunk));
        self.pump();
    }

    fn pump(&mut self) {
        for (relay, [near, far]) in &self.trunks {
            for (from, to) in [(near, far), (far, near)] {
                while let Some(frame) = from.take_frame(self.now) {
                    self.calls.extend(to.receive(&frame).into_iter().map(|it| (*relay, it)));
                }
            }
        }
    }

    fn take_tokens(&self) {
        let ways = PushWays { by_token: Some(Box::new(|_| Ok(()))), ..PushWays::default() };
        self.forwarders[FRONT].relay.wake_phones(Waking::new(PushBudget::default(), ways, 0));
    }

    fn redial(&mut self) {
        self.front = Front::new(&self.forwarders[FRONT], PHONE, None, self.now);
    }

    fn say(&mut self, frame: &[u8]) {
        self.front.receive(frame, self.now);
        self.pump();
    }

    fn hear(&mut self) -> Vec<(Header, String)> {
        self.pump();
        self.front.take_frames(self.now).iter().map(|frame| read(frame)).collect()
    }

    /// The leg that has just been made to `relay`.
    fn leg(&mut self, relay: usize) -> Pipe {
        let place = self.calls.iter().position(|it| it.0 == relay).expect("it has been called");
        let Call::Visit(dialler, pipe) = self.calls.remove(place).1 else { panic!("a search") };
        assert_eq!(dialler, PHONE);
        pipe
    }

    /// Asks about both journals, and returns the legs and the length of that frame.
    fn ask_both(&mut self) -> ([Pipe; 2], u32) {
        let messages = IDS.map(|id| [Message::For(id), Message::Missed]);
        let frame = frame((Awaits::Now, 0, 256), messages.as_flattened());
        self.say(&frame);
        ([0, 3].map(|relay| self.leg(relay)), frame.len() as u32)
    }
}

fn frame(
    (awaits, received_bytes, credit_kib): (Awaits, u32, u16),
    messages: &[Message],
) -> Vec<u8> {
    let mut frame = Header { awaits, received_bytes, credit_kib }.encode().to_vec();
    messages.iter().for_each(|message| message.write(&mut frame));
    frame
}

fn read(frame: &[u8]) -> (Header, String) {
    let (header, messages) = Header::split(frame).unwrap();
    (header, format!("{messages:?}"))
}

/// Has a visit confirm its next frame.
fn confirm(leg: &Pipe, messages: &[Message]) {
    leg.send(frame((Awaits::No, leg.take().unwrap().len() as u32, 256), messages));
}

#[test]
fn a_frame_is_confirmed_once_all_its_parts_are_and_after_any_word_against_it() {
    let mut rig = Rig::new();
    let ([first, second], bytes) = rig.ask_both();
    confirm(&first, &[]);
    assert!(rig.hear().is_empty());
    confirm(&second, &[Message::For(IDS[1]), Message::Full { is_final: true }]);
    let [(header, said)] = &rig.hear()[..] else { panic!() };
    assert!(header.received_bytes == bytes && said.contains("Full"));
}

#[test]
fn a_phone_hears_that_it_may_register_before_any_cell_can_end_its_wake() {
    for is_home_late in [true, false] {
        let mut rig = Rig::new();
        rig.take_tokens();
        rig.say(&frame((Awaits::Now, 0, 256), &[Message::For(IDS[1]), Message::Missed]));
        let [home, other] = [0, 3].map(|relay| rig.leg(relay));
        (!is_home_late).then(|| confirm(&home, &[Message::TakesTokens { book: [1; 4] }]));
        confirm(&other, &[Message::For(IDS[1]), Message::Holds([0; 8])]);
        let first = if is_home_late { "[BookFollows" } else { "[TakesTokens" };
        let heard = rig.hear();
        assert!(heard[0].1.starts_with(first), "{heard:?}");
    }
}

#[test]
fn a_phone_hears_that_it_may_register_before_the_refusal_of_a_lost_cell() {
    let mut rig = Rig::new();
    (3..6).for_each(|relay| drop(rig.trunks.remove(&relay)));
    rig.forwarders[FRONT].tend(rig.now);
    rig.now.monotonic_ms += LOST_AFTER_MS;
    rig.take_tokens();
    rig.say(&frame((Awaits::Now, 0, 256), &[Message::For(IDS[1]), Message::Missed]));
    let said = &rig.hear()[0].1;
    assert!(said.starts_with("[BookFollows") && said.contains("Busy"), "{said}");
}

#[test]
fn a_wish_for_a_confirmation_reaches_each_leg_that_owes_one() {
    let mut rig = Rig::new();
    rig.say(&frame((Awaits::No, 0, 256), &[Message::For(IDS[0]), Message::Missed]));
    rig.say(&frame((Awaits::Now, 0, 256), &[Message::For(IDS[1]), Message::Missed]));
    rig.say(&frame((Awaits::Now, 0, 256), &[]));
    let leg = rig.leg(0);
    let awaits = Vec::from_iter(std::iter::from_fn(|| leg.take()).map(|it| read(&it).0.awaits));
    assert_eq!(awaits, [Awaits::No, Awaits::Now]);
}

#[test]
fn each_leg_hears_what_the_phone_has_confirmed_of_its_own_frames_and_shares_the_credit() {
    let mut rig = Rig::new();
    let (legs, _) = rig.ask_both();
    let page = |id, bytes| {
        frame((Awaits::Soon, 0, 256), &[Message::For(id), Message::Filler(vec![0; bytes])])
    };
    let pages = [page(IDS[0], 1000), page(IDS[1], 3000)];
    for (leg, page) in legs.iter().zip(&pages) {
        assert_eq!(read(&leg.take().unwrap()).0.credit_kib, 128);
        leg.send(page.clone());
        rig.hear();
    }
    let [first, second] = pages.map(|page| page.len() as u32);
    let heard =
        |leg: &Pipe| leg.take().map(|it| read(&it).0).map(|it| (it.received_bytes, it.credit_kib));
    rig.say(&frame((Awaits::No, first + 500, 1000), &[]));
    assert_eq!(legs.each_ref().map(heard), [Some((first, 500)), Some((500, 500))]);
    rig.say(&frame((Awaits::No, first + second, 1000), &[]));
    assert_eq!(legs.each_ref().map(heard), [None, Some((second, 1000))]);
    rig.say(&frame((Awaits::No, first + second + 1, 1000), &[]));
    assert!(rig.front.is_over());
}

#[test]
fn a_leg_that_fails_ends_the_link_and_the_next_goes_to_a_twin() {
    let mut rig = Rig::new();
    let ([first, _second], _) = rig.ask_both();
    confirm(&first, &[]);
    rig.trunks.remove(&3);
    let [(header, said)] = &rig.hear()[..] else { panic!() };
    assert_eq!((header.received_bytes, &said[..], rig.front.is_over()), (0, "[Elsewhere]", true));
    rig.redial();
    rig.say(&frame((Awaits::Now, 0, 256), &[Message::For(IDS[1])]));
    assert!(first.has_ended() && !rig.leg(4).has_ended());
    assert_eq!(rig.forwarders[FRONT].counts().far_legs, 1);
}

#[test]
fn a_relay_that_is_catching_up_gets_no_leg_while_a_twin_is_sure_and_two_share_its_phones() {
    let rig = Rig::new();
    let routes_after = |relay: usize, readiness: Readiness| {
        rig.trunks[&relay][0].receive(match readiness {
            Readiness::None => &[4, 0],
            Readiness::Sure(Share::ALL) => &[4, 1],
            Readiness::Sure(_) => &[7, 0],
            Readiness::Unsure => &[6],
        });
        let route = |phone| rig.forwarders[FRONT].route_of(PeerKey([phone; 32]), 1, rig.now);
        [2, 3].map(|phone| route(phone).unwrap().key.0[0])
    };
    assert_eq!(routes_after(3, Readiness::Unsure), [4, 5]);
    assert_eq!(routes_after(5, Readiness::Unsure), [4, 4]);
    assert_eq!(routes_after(4, Readiness::Unsure), [3, 3]);
    assert_eq!(routes_after(5, Readiness::Sure(Share::ALL)), [5, 5]);
    assert_eq!(routes_after(3, Readiness::Sure(Share::ALL)), [3, 3]);
    assert_eq!(routes_after(3, Readiness::Sure(Share::NONE)), [5, 5]);
    assert_eq!(routes_after(5, Readiness::Sure(Share::NONE)), [3, 3]);
}

#[test]
fn a_silent_relay_is_avoided_and_then_given_up() {
    let mut rig = Rig::new();
    let (_legs, _) = rig.ask_both();
    let [silent, _far] = rig.trunks.remove(&3).unwrap();
    let mut routes = Vec::new();
    while silent.end().is_none() {
        assert!(rig.hear().is_empty());
        rig.now.monotonic_ms += 250;
        silent.take_frame(rig.now);
        rig.pump();
        routes.push(rig.forwarders[FRONT].route(1, rig.now).unwrap().key.0[0]);
    }
    assert_eq!((routes, rig.now.monotonic_ms), (vec![3, 3, 4, 4, 4, 4, 4, 4], CELL_WAIT_MS));
    assert_eq!(rig.hear()[0].1, "[Elsewhere]");
}

#[test]
fn a_lost_cell_holds_up_no_other() {
    let mut rig = Rig::new();
    (3..6).for_each(|relay| drop(rig.trunks.remove(&relay)));
    let both = frame((Awaits::Now, 0, 256), &IDS.map(Message::For));
    rig.say(&both);
    assert_eq!(rig.hear()[0].1, "[Elsewhere]");

    rig.now.monotonic_ms += LOST_AFTER_MS;
    rig.calls.clear();
    rig.redial();
    rig.say(&both);
    let leg = rig.leg(0);
    confirm(&leg, &[]);
    let [(early, refusal), (late, _)] = &rig.hear()[..] else { panic!() };
    assert_eq!(*refusal, format!("[For({:?}), Busy {{ retry_ms: 500 }}]", IDS[1]));
    assert_eq!([early, late].map(|it| it.received_bytes), [0, both.len() as u32]);

    rig.connect(4);
    rig.say(&frame((Awaits::Now, 0, 256), &[Message::ForKnown(short_name(IDS[1]))]));
    assert_eq!(rig.hear()[0].1, "[Elsewhere]");
}

#[test]
fn a_cell_counts_as_lost_though_no_phone_has_asked_for_it() {
    let mut rig = Rig::new();
    (3..6).for_each(|relay| drop(rig.trunks.remove(&relay)));
    rig.forwarders[FRONT].relay.tend(rig.now).unwrap();
    rig.now.monotonic_ms += LOST_AFTER_MS;
    rig.say(&frame((Awaits::Now, 0, 256), &IDS.map(Message::For)));
    assert_eq!(rig.hear()[0].1, format!("[For({:?}), Busy {{ retry_ms: 500 }}]", IDS[1]));
}

#[test]
fn a_relay_that_reaches_only_its_own_site_calls_no_cell_lost() {
    let mut rig = Rig::new();
    (1..6).for_each(|relay| drop(rig.trunks.remove(&relay)));
    for _ in 0..3 {
        rig.redial();
        rig.say(&frame((Awaits::Now, 0, 256), &[Message::For(IDS[1])]));
        assert_eq!(rig.hear()[0].1, "[Elsewhere]");
        rig.now.monotonic_ms += LOST_AFTER_MS;
    }
}

#[test]
fn a_relay_that_misses_only_its_twins_does_not_call_its_own_cell_lost() {
    let mut rig = Rig::new();
    let (near, far) = (rig.forwarders[0].clone(), &rig.forwarders[4]);
    let trunk = Trunk::new(&near, (&far.own, &far.layout(), crate::Revision::OWN), None);
    trunk.receive(&[4, 1]);
    near.send_phones_away();
    near.tend(rig.now);
    rig.now.monotonic_ms += LOST_AFTER_MS;
    assert!(near.unserved_cells(rig.now) == [0] && near.why_unserved(0, rig.now) == Unserved::Here);
}

#[test]
fn a_visit_that_takes_nothing_stops_its_phone_and_no_other() {
    let mut rig = Rig::new();
    let large =
        frame((Awaits::No, 0, 256), &[Message::For(IDS[0]), Message::Filler(vec![0; 100 << 10])]);
    let mut sent = 0;
    while rig.front.takes_frames() {
        rig.front.receive(&large, rig.now);
        sent += large.len() as u64;
    }
    assert!(sent < LEG_WINDOW_BYTES + large.len() as u64);
    let mut other = Front::new(&rig.forwarders[FRONT], PHONE, None, rig.now);
    other.receive(&frame((Awaits::Now, 0, 256), &[Message::For(IDS[0])]), rig.now);

    let [near, far] = &rig.trunks[&0];
    let calls = far.receive(&near.take_frame(rig.now).unwrap());
    let [Call::Visit(_, stuck), Call::Visit(_, small)] = &calls[..] else { panic!() };
    assert!(small.take().is_some(), "it has waited behind large frames");
    rig.pump();
    assert!(!rig.front.takes_frames());
    while stuck.take().is_some() {}
    rig.pump();
    assert!(rig.front.takes_frames());
}

#[test]
fn what_a_phone_sends_before_it_hangs_up_still_arrives() {
    let mut rig = Rig::new();
    let large = [Message::For(IDS[0]), Message::Filler(vec![0; 100 << 10])];
    (0..2).for_each(|_| rig.front.receive(&frame((Awaits::No, 0, 256), &large), rig.now));
    rig.redial();
    rig.pump();
    let leg = rig.leg(0);
    assert!(std::iter::from_fn(|| leg.take()).count() == 2 && leg.has_ended());
}

#[test]
fn a_bar_holds_for_later_legs_and_the_phone_hears_the_most_urgent_next() {
    let mut rig = Rig::new();
    let [urgent, other] =
        [Class::Awaited, Class::Further].map(|class| Some(Urgency { class, since_s: 0 }));
    rig.say(&frame((Awaits::No, 0, 256), &[Message::Bar(urgent)]));
    let (legs, _) = rig.ask_both();
    assert!(legs.iter().all(|leg| read(&leg.take().unwrap()).1.contains("Bar(Some")));
    for (leg, next, told) in [(0, urgent, Some(urgent)), (1, other, None), (0, None, Some(other))] {
        legs[leg].send(frame((Awaits::No, 0, 256), &[Message::Next(next)]));
        let heard = rig.hear().pop().map(|it| it.1);
        assert_eq!(heard, told.map(|it| format!("[{:?}]", Message::Next(it))));
    }
}

/// A visit reads a kind's number however it is padded, so a front must too.
#[test]
fn no_encoding_brings_a_journal_to_another_cell() {
    let mut rig = Rig::new();
    let mut padded = frame((Awaits::No, 0, 256), &[Message::For(IDS[0])]);
    padded.extend([&[35 << 1, 0x83, 0, 32][..], &IDS[1].0].concat());
    assert!(read(&padded).1.contains("f1f1"));
    rig.say(&padded);
    assert!(!read(&rig.leg(0).take().unwrap()).1.contains("f1f1"));
    assert!(read(&rig.leg(3).take().unwrap()).1.contains("f1f1"));
}

#[test]
fn a_seek_is_answered_and_confirmed_once_two_relays_of_each_cell_have_given_their_lists() {
    let mut rig = Rig::new();
    let seek = frame((Awaits::Now, 0, 256), &[Message::Seek(JournalId::default())]);
    for (relays, told) in
        [(&[0, 1, 2, 3][..], "[]"), (&[0, 2, 4, 5], "[Found { seatings: [], next: None }]")]
    {
        rig.redial();
        rig.say(&seek);
        let calls = std::mem::take(&mut rig.calls);
        let (answering, _silent): (Vec<_>, Vec<_>) =
            calls.into_iter().partition(|it| relays.contains(&it.0));
        for (relay, call) in answering {
            assert!(rig.hear().is_empty());
            let Call::Search(search) = call else { panic!() };
            search.run(&rig.forwarders[relay], rig.now).unwrap();
        }
        if told == "[]" {
            assert!(rig.hear().is_empty());
            rig.now.monotonic_ms = rig.front.next_timer().unwrap();
        }
        let [(header, said)] = &rig.hear()[..] else { panic!() };
        assert_eq!((header.received_bytes as usize, &said[..]), (seek.len(), told));
    }
}

#[test]
fn pages_of_joined_lists_name_every_seat_once() {
    // Each relay has the journals that its number divides.
    let list = |relay: u8, from: u8| {
        let mut own = (from..200).filter(|it| it % relay == 0).map(|it| JournalId([it; 32]));
        let seating = |journal| Seating { journal, seat: SeatKey::default(), change: None };
        let seatings = own.by_ref().take(PAGE_JOURNALS).map(seating).collect();
        frame((Awaits::No, 0, 0), &[Message::Found { seatings, next: own.next() }])
    };
    let (mut named, mut from) = (Vec::new(), Some(0));
    while let Some(first) = from {
        let mut page = Page::default();
        [2, 3, 50]
            .into_iter()
            .for_each(|relay| page.add(&list(relay, first)[Header::BYTES..]).unwrap());
        let [Message::Found { seatings, next }] = &page.messages()[..] else { panic!() };
        assert!(seatings.len() <= PAGE_JOURNALS);
        named.extend(seatings.iter().map(|it| it.journal.0[0]));
        from = next.map(|it| it.0[0]);
    }
    assert_eq!(named, Vec::from_iter((0..200).filter(|it| it % 2 == 0 || it % 3 == 0)));
}

#[test]
fn a_relay_that_holds_nothing_takes_no_leg_and_one_that_leaves_no_new_one() {
    let mut rig = Rig::new();
    let mut open = Vec::new();
    crate::ids::encode_into(&mut open, &(0u8, 1u64, Errand::Visit(PHONE)));
    let near = &rig.trunks[&1][0];
    assert!(near.receive(&open).is_empty() && near.end() == Some(TrunkEnd::Malformed));
    rig.forwarders[0].send_phones_away();
    rig.pump();
    assert_eq!(rig.forwarders[FRONT].route(0, rig.now).unwrap().name, "relay-2");
}

proptest::proptest! {
    #[test]
    fn no_bytes_make_a_front_or_a_trunk_panic(frames: Vec<Vec<u8>>) {
        let mut rig = Rig::new();
        for bytes in frames {
            rig.redial();
            rig.say(&[&frame((Awaits::Now, 0, 1), &[Message::For(IDS[0])]), &bytes[..]].concat());
            rig.trunks[&0][1].receive(&bytes);
            rig.hear();
            rig.connect(0);
        }
    }
}

#[test]
fn all_fronts_together_hold_a_bounded_amount_and_small_frames_pass_longest() {
    let mut rig = Rig::new();
    let upload = |bytes| {
        frame((Awaits::No, 0, 256), &[Message::For(IDS[0]), Message::Filler(vec![0; bytes])])
    };
    // The trunk takes nothing meanwhile.
    let is_taken = |rig: &mut Rig, frame: &[u8]| {
        rig.redial();
        rig.front.receive(frame, rig.now);
        !rig.front.is_over()
    };
    let (large, small) = (upload(1_000_000), upload(30_000));
    for (frame, eighths) in [(&large, 5), (&small, 3)] {
        let bytes = crate::limits::BUDGET_BYTES_MAX / 8 * eighths;
        let count = (0..2 * bytes / frame.len()).take_while(|_| is_taken(&mut rig, frame)).count();
        assert!((count * frame.len()).abs_diff(bytes) < bytes / 50, "{count}");
    }
    rig.pump();
    assert!(is_taken(&mut rig, &large));
}

#[test]
fn a_frame_for_the_relays_own_cell_keeps_its_berth() {
    let Rig { forwarders, now, .. } = Rig::new();
    let (mut front, berth) = (Front::new(&forwarders[0], PHONE, None, now), Arc::new(()));
    let upload = frame((Awaits::No, 0, 256), &[Message::For(IDS[0]), Message::Missed]);
    front.receive_in(&upload, Some(berth.clone()), now);
    let Some(Call::Visit(_, leg)) = front.take_calls().pop() else { panic!("it has no leg") };
    let taken = leg.take_with_berth();
    assert_eq!(Arc::strong_count(&berth), 2);
    drop(taken);
    assert_eq!(Arc::strong_count(&berth), 1);
}

#[test]
fn a_relay_that_only_forwards_can_write_about_pushes_under_no_key() {
    for writer in [1, FRONT] {
        let mut rig = Rig::new();
        let (front, writer) = (&rig.forwarders[FRONT], rig.forwarders[writer].own.key);
        let errand = Errand::Courier(writer);
        let _pipe = front.open(&rig.forwarders[0].own, errand, (None, &mut Vec::new()));
        rig.pump();
        assert!(rig.calls.is_empty());
        assert_eq!(rig.trunks[&0][1].end(), Some(TrunkEnd::Malformed));
    }
}

#[test]
fn a_relay_of_a_cell_can_write_about_pushes_only_under_its_own_key() {
    for (writer, calls) in [(3, 1), (1, 0)] {
        let Rig { forwarders, now, .. } = Rig::new();
        let [near, far] = [[3, 0], [0, 3]].map(|[near, far]| {
            Trunk::new(
                &forwarders[near],
                (&forwarders[far].own, &forwarders[far].layout(), crate::Revision::OWN),
                None,
            )
        });
        let errand = Errand::Courier(forwarders[writer].own.key);
        let _pipe = forwarders[3].open(&forwarders[0].own, errand, (None, &mut Vec::new()));
        assert_eq!(far.receive(&near.take_frame(now).unwrap()).len(), calls);
    }
}

#[test]
fn a_relay_that_only_forwards_turns_away_the_crowd_that_a_cell_sends_off() {
    let mut rig = Rig::new();
    for _ in 0..300 {
        rig.redial();
        rig.say(&frame((Awaits::Now, 0, 256), &[Message::For(IDS[0]), Message::Missed]));
        confirm(&rig.leg(0), &[Message::Busy { retry_ms: crate::sync::CROWD_MS }]);
        rig.hear();
    }
    let takes =
        |is_waiting| rig.forwarders[FRONT].relay.takes_dial(DialRank::new(is_waiting, 0), rig.now);
    assert!(takes(true) && !takes(false));
}
