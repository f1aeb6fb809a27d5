//! Who serves while a relay is slow, and not dead.

use super::*;
use crate::TrunkOutput;
use crate::limits::SHED_JOURNALS_PER_S_MAX;
use crate::relay::{CELL_WAIT_MS, Revision};

/// Three relays that forward. Their trunks take no time.
struct Fronted(Trio, Vec<Travelling>);

/// A frame on a lane or a trunk: when it arrives, from where and where.
type Travelling = (u64, Site, Site, Option<TwinLane>, Vec<u8>);

impl Fronted {
    fn with(people: &People) -> Self {
        let mut trio = Trio::with(people);
        trio.phones.iter_mut().for_each(|line| line.is_closed = true);
        trio.relay(A).link_down(LinkId(0));
        for site in Site::ALL {
            let layout = trio.layout.clone();
            trio.relay(site).forward(layout.clone(), layout.relay_of(0, site).unwrap().clone());
            site.others().into_iter().for_each(|far| trio.relay(site).trunk_up(key_of(far)));
        }
        let mut cell = Self(trio, Vec::new());
        cell.run(MOMENT_MS);
        cell
    }

    fn run(&mut self, for_ms: u64) {
        for _ in 0..for_ms {
            self.0.run(1);
            for site in Site::ALL {
                let relay = self.0.relays[site.index()].as_mut();
                for output in relay.map(RelayNode::take_trunk_outputs).unwrap_or_default() {
                    let TrunkOutput::Send(to, frame) = output else { continue };
                    let far = self.0.relays[usize::from(to.0[0]) - 1].as_mut();
                    far.into_iter().for_each(|it| it.handle_trunk_frame(key_of(site), &frame));
                }
            }
        }
    }

    /// The same while each frame between two relays takes `one_way_ms`, and the trunks have beats.
    fn run_far_apart(&mut self, one_way_ms: u64, trips: u64) {
        let pairs =
            Vec::from_iter(Site::ALL.into_iter().flat_map(|it| it.others().map(|to| (it, to))));
        pairs.iter().for_each(|(from, to)| self.0.stall(*from, *to));
        for _ in 0..trips {
            self.0.run(2);
            let (on_lanes, mut on_trunks) = (self.0.wires.clone(), Vec::new());
            self.0.wires.values_mut().for_each(VecDeque::clear);
            for site in Site::ALL {
                self.0.relay(site).probe_trunks();
                on_trunks.extend(
                    self.0.relay(site).take_trunk_outputs().into_iter().map(|it| (site, it)),
                );
            }
            self.0.run(one_way_ms - 2);
            for (from, output) in on_trunks {
                let TrunkOutput::Send(to, frame) = output else { panic!("a trunk has ended") };
                self.0
                    .relay(Site::ALL[usize::from(to.0[0]) - 1])
                    .handle_trunk_frame(key_of(from), &frame);
            }
            for ((from, to, lane), frames) in on_lanes {
                frames
                    .iter()
                    .for_each(|it| self.0.relay(to).handle_twin_frame(from, lane, it).unwrap());
            }
        }
    }

    /// The same while only the frames to and from A take that long.
    fn run_with_a_far_off(&mut self, one_way_ms: u64, for_ms: u64) {
        A.others()
            .into_iter()
            .flat_map(|it| [(A, it), (it, A)])
            .for_each(|it| self.0.stall(it.0, it.1));
        for _ in 0..for_ms {
            self.0.run(1);
            let now_ms = self.0.now_ms;
            let due_ms = |from, to| now_ms + if from == A || to == A { one_way_ms } else { 0 };
            for (&(from, to, lane), frames) in &mut self.0.wires {
                let far = std::iter::from_fn(|| frames.pop_front_if(|_| from == A || to == A));
                self.1.extend(far.map(|it| (due_ms(from, to), from, to, Some(lane), it)));
            }
            for from in Site::ALL {
                now_ms.is_multiple_of(250).then(|| self.0.relay(from).probe_trunks());
                for output in self.0.relay(from).take_trunk_outputs() {
                    let TrunkOutput::Send(to, frame) = output else { panic!("a trunk has ended") };
                    let to = Site::ALL[usize::from(to.0[0]) - 1];
                    self.1.push((due_ms(from, to), from, to, None, frame));
                }
            }
            for (_, from, to, lane, frame) in self.1.extract_if(.., |it| it.0 <= now_ms) {
                match lane {
                    Some(lane) => self.0.relay(to).handle_twin_frame(from, lane, &frame).unwrap(),
                    None => self.0.relay(to).handle_trunk_frame(key_of(from), &frame),
                }
            }
        }
    }

    /// So many phones dial A, and each asks about a journal of its own.
    fn crowd(&mut self, count: usize) -> Vec<Phone> {
        let phone = |_| {
            let key = crate::Hash::of("phone", &self.0.phones.len()).0;
            let phone = self.0.dial(A, PeerKey(key));
            self.0.say(phone, JournalId(key), [question()]);
            phone
        };
        (0..count).map(phone).collect()
    }

    fn count_sent_off(&self, phones: &[Phone]) -> usize {
        phones.iter().filter(|it| self.0.has_heard(**it, is_elsewhere)).count()
    }

    /// Of 64 phones that dial A now, how many it serves itself.
    fn own_legs_of_64(&mut self) -> u64 {
        let own_legs = |trio: &mut Trio| trio.relay(A).forwarder().unwrap().counts().own_legs;
        let before = own_legs(&mut self.0);
        self.crowd(64);
        self.run(MOMENT_MS);
        own_legs(&mut self.0) - before
    }
}

fn key_of(site: Site) -> PeerKey {
    PeerKey([site.index() as u8 + 1; 32])
}

#[test]
fn a_relay_with_a_slow_disk_costs_a_phone_a_second_and_takes_phones_back_by_degrees() {
    let people = People::new(1);
    let mut cell = Fronted::with(&people);
    let listener = cell.0.ask(A, &people, guardian(&people, 0));
    cell.run(MOMENT_MS);
    cell.0.relay(A).sync_delay_ms = 3_000;
    let (goods, head) = save(&people, 0, None, 1);
    let first = cell.0.give(A, &people, [save(&people, 0, None, 1).0, question()]);
    cell.run(CELL_WAIT_MS / 2 + MOMENT_MS);
    assert_eq!([first, listener].map(|it| cell.count_sent_off(&[it])), [1, 0]);

    let second = cell.0.give(A, &people, [goods, question()]);
    cell.run(MOMENT_MS);
    assert!(cell.0.is_confirmed(second) && cell.0.synced_copies(&people, head) >= 2);
    let now = cell.0.now();
    assert!(cell.0.relay(A).mailboxes().is_making_way(now));

    cell.0.relay(A).sync_delay_ms = 0;
    let taken = [2_000, 9_000, 9_000, 20_000].map(|pause_ms| {
        cell.run(pause_ms);
        cell.own_legs_of_64()
    });
    assert!(taken.is_sorted_by(|a, b| a < b) && [taken[0], taken[3]] == [0, 64], "{taken:?}");
}

#[test]
fn a_relay_whose_disk_hangs_takes_dials_for_as_long_as_a_twin_serves() {
    let people = People::new(1);
    let mut cell = Fronted::with(&people);
    cell.0.relay(A).sync_delay_ms = 100 * CELL_WAIT_MS;
    cell.0.give(B, &people, [save(&people, 0, None, 1).0]);
    cell.run(6 * CELL_WAIT_MS);
    let phone = cell.0.give(A, &people, [save(&people, 1, None, 2).0]);
    cell.run(MOMENT_MS);
    let (now, relay) = (cell.0.now(), cell.0.relay(A).mailboxes().clone());
    assert!(cell.0.is_confirmed(phone) && relay.is_disk_hung(now));
    assert!(relay.takes_dial(crate::DialRank(0), now));
    [B, C].into_iter().for_each(|twin| cell.0.relay(A).trunk_down(key_of(twin)));
    assert!(!relay.takes_dial(crate::DialRank(0), now));
}

#[test]
fn a_late_relay_sheds_the_phones_that_it_keeps_waiting_at_a_bounded_pace() {
    let mut cell = Fronted::with(&People::new(1));
    cell.0.relay(A).sync_delay_ms = 1_500;
    let crowd = cell.crowd(SHED_JOURNALS_PER_S_MAX / 2);
    cell.run(CELL_WAIT_MS / 2 - MOMENT_MS);
    assert_eq!(cell.count_sent_off(&crowd), 0);
    cell.run(2 * MOMENT_MS);
    assert!((1..=SHED_JOURNALS_PER_S_MAX / 4).contains(&cell.count_sent_off(&crowd)));
}

#[test]
fn a_late_relay_keeps_a_founder_whose_genesis_it_can_still_confirm() {
    let (mut cell, people) = (Fronted::with(&People::new(1)), People::new(2));
    cell.0.relay(A).sync_delay_ms = 1_200;
    let genesis = Message::Commit(0, Box::new(Beginning::Genesis(people.genesis.clone())));
    let (founder, others) = (cell.0.give(A, &people, [genesis]), cell.crowd(1));
    cell.run(2 * CELL_WAIT_MS);
    assert_eq!([&[founder][..], &others].map(|it| cell.count_sent_off(it)), [0, 1]);
    assert!(cell.0.is_confirmed(founder));
}

#[test]
fn a_relay_whose_syncs_outlast_a_phones_wait_makes_way_even_for_twins_that_were_late() {
    let people = People::new(1);
    let mut cell = Fronted::with(&people);
    let early = cell.0.ask(A, &people, guardian(&people, 0));
    cell.run(MOMENT_MS);
    cell.0.relay(A).sync_delay_ms = 3_000;
    cell.0.give(A, &people, [save(&people, 0, None, 1).0]);
    cell.run(CELL_WAIT_MS + CELL_WAIT_MS / 4);
    let now = cell.0.now();
    for site in [B, C] {
        cell.0.relay(site).mailboxes().note_strain(now.monotonic_ms - CELL_WAIT_MS, now);
    }
    cell.run(MOMENT_MS);
    assert_eq!(cell.count_sent_off(&[early]), 0);
    cell.0.say(early, people.id, [question()]);
    let own_legs = cell.own_legs_of_64();
    cell.run(CELL_WAIT_MS / 4);
    assert_eq!((own_legs, cell.count_sent_off(&[early])), (0, 1));
}

#[test]
fn a_relay_whose_read_hangs_makes_way_for_as_long_as_that_lasts() {
    let people = People::new(1);
    let mut cell = Fronted::with(&people);
    let (relay, now) = (cell.0.relay(A).mailboxes().clone(), cell.0.now());
    let wait = crate::Visit::new(&relay, (guardian(&people, 0), crate::DialRank(0)), None, now)
        .disk_wait();
    let working = crate::relay::disk_waits::Working::begin(&relay, now);
    for (pause_ms, is_shed) in [(CELL_WAIT_MS - 1, false), (1, true), (5 * CELL_WAIT_MS, true)] {
        cell.run(pause_ms);
        assert_eq!(wait.is_shed(cell.0.now()), is_shed);
    }
    assert_eq!(cell.own_legs_of_64(), 0);
    drop(working);
    cell.run(16 * CELL_WAIT_MS);
    assert_eq!(cell.own_legs_of_64(), 64);
}

#[test]
fn one_commit_of_two_syncs_does_not_make_a_relay_stuck_beside_twins_that_are_as_slow() {
    let people = People::new(1);
    let mut cell = Fronted::with(&people);
    Site::ALL.into_iter().for_each(|site| cell.0.relay(site).sync_delay_ms = 1_200);
    cell.0.give(A, &people, [save(&people, 0, None, 1).0]);
    cell.run(2 * CELL_WAIT_MS);
    cell.0.relay(A).sync_delay_ms = 2_300;
    cell.0.give(A, &people, [save(&people, 1, None, 2).0]);
    cell.run(2_250);
    let (relay, now) = (cell.0.relay(A).mailboxes().clone(), cell.0.now());
    assert!(relay.sync_ms(now) >= CELL_WAIT_MS && !relay.is_stuck(now));
}

#[test]
fn while_all_three_are_slow_nobody_moves() {
    let people = People::new(1);
    let mut cell = Fronted::with(&people);
    Site::ALL.into_iter().for_each(|site| cell.0.relay(site).sync_delay_ms = 1_200);
    let (mut phones, mut last) = (Vec::new(), None);
    for body in 0..4 {
        let (goods, head) = save(&people, 0, last, body);
        phones.push(cell.0.give(A, &people, [goods]));
        cell.run(CELL_WAIT_MS - MOMENT_MS);
        last = Some(head);
    }
    assert_eq!(cell.count_sent_off(&phones[1..]), 0);
    assert!(cell.0.is_confirmed(phones[3]));
    assert_eq!(cell.own_legs_of_64(), 64);
}

#[test]
fn while_all_three_are_far_apart_nobody_moves() {
    let people = People::new(1);
    let mut cell = Fronted::with(&people);
    cell.run_far_apart(600, 2);
    for _ in 0..3 {
        let phone = cell.0.ask(A, &people, guardian(&people, 0));
        cell.run_far_apart(600, 6);
        let now = cell.0.now();
        assert_eq!(cell.0.relay(A).mailboxes().share(now), crate::relay::lateness::Share::ALL);
        assert!(cell.count_sent_off(&[phone]) == 0 && cell.0.is_answered(phone));
    }
}

#[test]
fn a_relay_that_alone_is_a_second_away_sends_new_phones_elsewhere_until_it_is_near_again() {
    let people = People::new(1);
    let mut cell = Fronted::with(&people);
    for (one_way_ms, sent_off) in [(400, [0, 0]), (600, [1, 0]), (1, [0, 0])] {
        cell.run_with_a_far_off(one_way_ms, 4_000);
        let phones = [A, B].map(|site| cell.0.ask(site, &people, guardian(&people, 0)));
        cell.run_with_a_far_off(one_way_ms, MOMENT_MS);
        assert_eq!(phones.map(|it| cell.count_sent_off(&[it])), sent_off, "{one_way_ms} ms");
    }
}

#[test]
fn a_twin_of_the_first_revision_gets_nobodys_phones_while_its_own_syncs_are_long() {
    for (sync_ms, makes_way) in [(0, true), (800, false)] {
        let people = People::new(1);
        let mut cell = Fronted::with(&people);
        // As that release does, it says only that it serves.
        cell.0.relay(C).trunk_down(key_of(A));
        cell.0.relay(A).trunk_up_in(Revision::FIRST, key_of(C));
        cell.0.relay(A).trunk_down(key_of(B));
        cell.0.relay(B).trunk_down(key_of(A));
        (cell.0.relay(A).sync_delay_ms, cell.0.relay(C).sync_delay_ms) = (800, sync_ms);
        let mut last = None;
        for body in 0..8 {
            let (goods, head) = save(&people, 0, last, body);
            cell.0.give(A, &people, [goods]);
            cell.0.run(600);
            last = Some(head);
        }
        cell.0.relay(A).handle_trunk_frame(key_of(C), &[4, 1]);
        let (now, relay) = (cell.0.now(), cell.0.relay(A).mailboxes().clone());
        relay.note_strain(now.monotonic_ms - CELL_WAIT_MS, now);
        assert_eq!(relay.is_making_way(now), makes_way, "{sync_ms} ms");
    }
}

#[test]
fn two_relays_that_are_both_late_keep_their_phones_until_one_is_heard_no_more() {
    let people = People::new(1);
    let mut cell = Fronted::with(&people);
    cell.0.kill(C);
    [A, B].into_iter().for_each(|site| cell.0.relay(site).trunk_down(key_of(C)));
    [(A, B), (B, A)].into_iter().for_each(|(from, to)| cell.0.stall(from, to));
    [A, B].into_iter().for_each(|site| _ = cell.0.ask(site, &people, guardian(&people, 0)));
    cell.run(2 * CELL_WAIT_MS);
    let phones = [A, B].map(|site| cell.0.ask(site, &people, guardian(&people, 1)));
    cell.run(CELL_WAIT_MS + MOMENT_MS);
    assert_eq!(cell.count_sent_off(&phones), 0);

    cell.0.relay(A).trunk_down(key_of(B));
    cell.0.say(phones[0], people.id, [question()]);
    cell.run(MOMENT_MS);
    assert_eq!(cell.count_sent_off(&phones[..1]), 1);
}
