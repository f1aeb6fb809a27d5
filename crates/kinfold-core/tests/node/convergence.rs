//! Phones that stay online come to hold the same, with no new wake to make them compare again.

use std::collections::BTreeSet;
use std::ops::Range;

use kinfold_core::crypto::Rng;
use kinfold_core::*;

use crate::world::*;

const OTHER_OWNER: usize = SPARE[0];

/// Two identities with the same guardians, under limits that the seed draws.
struct Storm {
    world: World,
    rng: Rng,
    other: JournalId,
    /// The phones that get wiped.
    frail: &'static [usize],
    /// The phones and relays that were wiped since the last calm, and the facts that those phones held.
    wiped: Vec<usize>,
    wiped_facts: BTreeSet<(JournalId, FactId)>,
    /// The facts that a guardian held when it was wiped.
    vouched: BTreeSet<FactId>,
}

impl Storm {
    fn new(seed: u64) -> Self {
        let mut rng = Rng::new(Hash::of("storm", &seed).0);
        let (relays, transfers) = (pick(&mut rng, &[0, 1, 1, 2, 2]), pick(&mut rng, &[1, 2, 512]));
        let mut world = World::with_limits(relays, |limits| {
            (limits.transfers_max, limits.window_bytes) = (transfers, 128 << 10);
        });
        let other = world.found(OTHER_OWNER, &[], &GUARDIANS, 0);
        // Past half of this, a relay drops the bodies that every member holds.
        let total_bytes_max = pick(&mut rng, &[1 << 20, 3 << 20, 1 << 40]);
        for relay in PHONES..PHONES + relays {
            world.peers[relay].config.limits.total_bytes_max = total_bytes_max;
            world.restart(relay);
        }
        world.weather.disorder = Some(Rng::new(rng.bytes()));
        let frail = pick(&mut rng, &[&[SECOND][..], &[5, 6]]);
        let (wiped, wiped_facts, vouched) = Default::default();
        Self { world, rng, other, frail, wiped, wiped_facts, vouched }
    }

    /// A save, a rotation or a fault, and then some frames.
    fn strike(&mut self) {
        let Self { world, rng, frail, wiped, wiped_facts, vouched, other } = self;
        let (device, phone) = (pick(rng, &[OWNER, SECOND, OTHER_OWNER]), pick(rng, &ROSTER));
        match rng.below(15) {
            0..4 => {
                let value = bytes(0, pick(rng, &[100, 100, 70_000, 200_000]));
                drop(world.call(device, |node| node.put(&"key".into(), &value)));
            }
            4 => drop(world.call(device, |node| node.propose(Operation::Rotate))),
            5..7 => {
                for node in [pick(rng, frail)].into_iter().chain(PHONES..world.peers.len()) {
                    if rng.below(3) > 0 {
                        wiped.push(node);
                        if node < PHONES {
                            let disk = world.peers[node].disk.snapshot().to_disk();
                            for id in [world.journal, *other] {
                                let facts = tap::stored(disk.store(), id, 0).unwrap().0;
                                let vouches = id == world.journal && GUARDIANS.contains(&node);
                                vouched.extend(facts.iter().filter(|_| vouches));
                                wiped_facts.extend(facts.into_iter().map(|fact| (id, fact)));
                            }
                        }
                        world.peers[node].disk.wipe();
                        world.restart(node);
                    }
                }
            }
            7..10 => world.set_online(phone, false),
            10 => world.set_online(phone, true),
            11 => world.vanish(phone),
            12 => world.cut_after = Some(rng.below(200) as usize),
            13 => {
                world.run();
                drop(world.call(device, |node| node.propose(Operation::Rotate)));
            }
            _ => {
                world.hold_frames(rng.below(world.peers.len() as u64) as usize);
                world.run_for(pick(rng, &[100, 2_000, 12_000]));
                world.release_frames();
            }
        }
        world.run_frames(rng.below(8).pow(3) as usize);
    }

    /// If a device and a guardian are both wiped, a fact that only they held is gone. The guardian
    /// cannot know that nobody counts on its receipt, so it needs a new seat (R14).
    fn guardian_that_vouched_for_a_lost_fact(&mut self) -> Option<usize> {
        let &[SECOND, guardian] = self.frail else { return None };
        let (key, members) = (self.world.peers[guardian].key, self.world.status(OWNER).members);
        let trouble = members.iter().find(|it| it.phone == key)?.trouble;
        if trouble != Some(Trouble::DataLost) {
            return None;
        }
        let held = BTreeSet::from_iter(ROSTER.into_iter().flat_map(|it| self.world.fact_ids(it)));
        assert!(!self.vouched.is_subset(&held), "a guardian is given up, though no fact is gone");
        Some(guardian)
    }

    /// Wakes all that sleep, waits, and asserts that each journal's phones hold the same.
    fn calm(&mut self, seed: u64) {
        let world = &mut self.world;
        for phone in ROSTER {
            world.set_online(phone, true);
            world.run_frames(self.rng.below(20) as usize);
        }
        world.cut_after = None;
        world.run_for(120_000);
        let failed = self.guardian_that_vouched_for_a_lost_fact();
        let world = &mut self.world;
        for (journal, owner) in [(world.journal, OWNER), (self.other, OTHER_OWNER)] {
            let holds = |node: &mut Node| Ok(node.view(journal)?.holds);
            let expected = Ok(world.call(owner, holds).unwrap());
            let devices = if owner == OWNER { &[OWNER, SECOND][..] } else { &[owner] };
            let is_sound = |phone: &&usize| owner != OWNER || Some(**phone) != failed;
            for &phone in devices.iter().chain(&GUARDIANS).filter(is_sound) {
                assert_eq!(world.call(phone, holds), expected, "seed {seed}, phone {phone}");
            }
        }
        // A node may have named facts and then been wiped. Its peer cannot know that they are gone.
        let mut lost = std::mem::take(&mut self.wiped_facts);
        for (id, owner) in [(world.journal, OWNER), (self.other, OTHER_OWNER)] {
            let held = world.call(owner, |node| node.fact_ids(id)).unwrap();
            held.into_iter().for_each(|fact| _ = lost.remove(&(id, fact)));
        }
        let has_lost_facts = |id: &JournalId| lost.iter().any(|(of, _)| of == id);
        let wiped = Vec::from_iter(self.wiped.drain(..).map(|node| (node, world.peers[node].key)));
        let is_excused = |it: &Shortfall| {
            let peer = it.peer.as_ref().map(|peer| peer.key);
            wiped.iter().filter(|(_, key)| Some(*key) == peer).any(|(node, _)| match it.cause {
                Cause::Unreachable => *node < PHONES,
                Cause::Missing => it.journals.iter().all(has_lost_facts),
                _ => false,
            })
        };
        for phone in ROSTER.into_iter().chain([OTHER_OWNER]).filter(|it| Some(*it) != failed) {
            let Outcome { is_over, shortfalls } = world.call(phone, |it| Ok(it.outcome())).unwrap();
            assert!(is_over && shortfalls.iter().all(is_excused), "seed {seed}: {shortfalls:?}");
            if !shortfalls.is_empty() {
                world
                    .call(phone, |node| {
                        node.begin_wake();
                        Ok(())
                    })
                    .unwrap();
                world.run_for(120_000);
            }
            assert!(world.call(phone, |it| Ok(it.is_caught_up())).unwrap(), "seed {seed}, {phone}");
        }
    }
}

fn pick<T: Copy>(rng: &mut Rng, choices: &[T]) -> T {
    choices[rng.below(choices.len() as u64) as usize]
}

fn search(seeds: Range<u64>) {
    seeds.for_each(|seed| weather(Storm::new(seed), seed));
}

fn weather(mut storm: Storm, seed: u64) {
    for _ in 0..8 {
        (0..storm.rng.below(12)).for_each(|_| storm.strike());
        storm.calm(seed);
    }
}

#[test]
fn replicas_hold_the_same_after_storms_that_wipe_both_a_device_and_a_guardian() {
    (0..8).for_each(|seed| weather(Storm { frail: &[SECOND, 6], ..Storm::new(seed) }, seed));
}

#[test]
fn replicas_hold_the_same_after_each_of_a_few_storms() {
    search(0..8);
}

#[test]
#[ignore = "takes several minutes on six cores"]
fn replicas_hold_the_same_after_each_of_many_storms() {
    std::thread::scope(|scope| {
        for first in (0..3_000).step_by(500) {
            scope.spawn(move || search(first..first + 500));
        }
    });
}

#[test]
fn receipts_that_waited_for_their_facts_also_reach_the_peer_that_brought_those() {
    let mut world = World::new(1);
    world.only(&[OWNER]);
    world.put(OWNER, "photo", &bytes(1, 300_000));
    world.run();
    world.wake(&[2, 3]);
    world.only(&[]);
    world.peers[PHONES].disk.wipe();
    world.restart(PHONES);
    // The empty mailbox hears of the receipts from a guardian, whose facts then never come.
    world.frames.clear();
    world.set_online(3, true);
    while !world.frames.iter().any(|(.., frame)| tap::describe(frame).contains("Receipt")) {
        world.run_frames(1);
    }
    world.hold_frames(3);
    world.set_online(OWNER, true);
    world.run_for(15_000);
    world.release_frames();
    world.run_for(120_000);
    world.assert_equal(&[OWNER, 3]);
}

#[test]
fn peers_with_one_transfer_each_serve_each_other_and_pull_again_after_a_third_has_come() {
    let mut world = World::new(0);
    world.only(&[]);
    for (device, guardian) in [(OWNER, 2), (SECOND, 3)] {
        world.put(device, "photo", &bytes(device as u8, 300_000));
        world.only(&[device, guardian]);
    }
    world.only(&[2, 3]);
    world.only(&[]);
    for device in [OWNER, SECOND] {
        world.peers[device].config.limits.transfers_max = 1;
        world.peers[device].online = true;
        world.restart(device);
    }
    world.run_for(50);
    assert_eq!([OWNER, SECOND].map(|device| world.counters(device).busy_received), [0, 0]);
    world.assert_equal(&[OWNER, SECOND]);
    world.set_online(2, true);
    world.run_for(300);
    world.assert_equal(&[OWNER, SECOND]);
    world.only(&[OWNER, SECOND]);
    for device in [OWNER, SECOND] {
        world.put(device, "film", &bytes(2, 300_000));
        world.run_for(60_000);
        world.assert_equal(&[OWNER, SECOND]);
    }
}

#[test]
fn a_phone_that_was_answered_busy_pulls_again_though_a_third_made_them_equal() {
    let mut world = World::new(0);
    world.only(&[OWNER, 2]);
    world.put(OWNER, "photo", &bytes(1, 3_000_000));
    world.run();
    world.only(&[OWNER]);
    world.put(OWNER, "note", b"for a new receipt");
    world.peers[OWNER].config.limits.transfers_max = 1;
    world.restart(OWNER);
    world.set_online(3, true);
    while world.status(3).bytes == 0 {
        world.run_frames(1);
    }
    world.vanish(3);
    world.set_online(SECOND, true);
    world.run_for(50);
    assert!(world.counters(SECOND).busy_received > 0);
    world.set_online(2, true);
    world.run_for(40_000);
    world.assert_equal(&[OWNER, SECOND]);
    world.only(&[OWNER, SECOND]);
    world.put(OWNER, "film", &bytes(2, 300_000));
    world.run_for(60_000);
    world.assert_equal(&[OWNER, SECOND]);
}

#[test]
fn a_phone_that_waited_for_a_pruned_mailbox_also_gets_the_statements_of_old_epochs() {
    for wiped in [SECOND, 6] {
        let mut world = World::new(1);
        world.peers[PHONES].config.limits.total_bytes_max = 600_000;
        world.restart(PHONES);
        world.put(OWNER, "photo", &bytes(1, 300_000));
        for _ in 0..3 {
            world.propose(OWNER, Operation::Rotate);
            world.run();
        }
        world.wake(&ROSTER);
        assert!(world.counters(PHONES).held_bytes < 300_000);
        world.only(&[]);
        world.peers[wiped].disk.wipe();
        world.restart(wiped);
        world.only(&[wiped]);
        world.only(&[wiped, 2]);
        world.run_for(120_000);
        world.assert_equal(&[wiped, 2]);
    }
}

#[test]
fn a_wiped_device_commits_when_its_own_proposal_is_all_that_the_closings_lacked() {
    let mut world = World::new(1);
    let sent = |world: &World, to: Range<usize>, kind: &str| {
        let frames = world.frames.iter().filter(|frame| to.contains(&frame.1));
        frames.filter(|(.., frame)| tap::describe(frame).contains(kind)).count()
    };
    // The proposal goes round the mailbox, and the closings through it.
    let relays = std::mem::take(&mut world.peers[OWNER].config.relays);
    world.restart(OWNER);
    world.only(&[OWNER, 2, 3, 4]);
    let rotation = world.propose(OWNER, Operation::Rotate);
    while sent(&world, 2..5, "Proposal") < 3 {
        world.run_frames(1);
    }
    world.set_online(OWNER, false);
    while sent(&world, PHONES..PHONES + 1, "Closing") < 3 {
        world.run_frames(1);
    }
    world.only(&[]);
    world.peers[OWNER].config.relays = relays;
    world.peers[OWNER].disk.wipe();
    world.restart(OWNER);
    world.wake(&[OWNER]);
    assert!(world.done(OWNER, rotation));
}

/// A friend's news can wait, so its mailbox only announces the receipts.
#[test]
fn news_that_comes_while_a_new_holder_fetches_is_not_forgotten_over_the_old_epochs() {
    const FRIEND: usize = SPARE[0];
    for delay_ms in (0..1_500).step_by(100) {
        let mut world = World::unfounded(1, |limits| limits.window_bytes = 128 << 10);
        world.journal = world.call(OWNER, Node::create_identity).unwrap();
        let guardians = world.enlist(OWNER, Role::Guardian, &GUARDIANS);
        let friends = world.enlist(OWNER, Role::Friend, &[FRIEND]);
        let holders = Holders { guardians, friends, threshold: 3, wait_s: 0 };
        world.call(OWNER, |node| node.found(&[], &holders)).unwrap();
        world.only(&[OWNER, 2, 3, 4]);
        for _ in 0..2 {
            world.put(OWNER, "photo", &bytes(1, 500_000));
            world.propose(OWNER, Operation::Rotate);
            world.run();
        }
        world.weather.delay_ms = 100;
        world.set_online(FRIEND, true);
        world.run_for(delay_ms);
        world.put(OWNER, "photo", &bytes(2, 100_000));
        world.run_for(20_000);
        world.assert_equal(&[OWNER, FRIEND]);
    }
}
