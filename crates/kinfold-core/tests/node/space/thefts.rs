//! A thief with eight phones gives each guardian and mailbox another fill, and the owner still recovers (R16).

use kinfold_core::crypto::Rng;
use kinfold_core::memory::Snapshot;
use kinfold_core::*;

use crate::cells;
use crate::deletion::pass_days;
use crate::world::*;

const QUOTA_BYTES: u64 = 300_000;
const THIEF: [usize; 8] = [OWNER, SECOND, 7, 8, 9, 10, 11, 12];
const NEW: usize = SPARE[6];

struct Theft {
    world: World,
    relays: Vec<usize>,
    /// The thief's phones before their first fill.
    snapshots: [Snapshot; THIEF.len()],
    /// The same after each fill that guardians have got.
    filled: Vec<[Snapshot; THIEF.len()]>,
    fills: u8,
    /// The sizes of the values that each phone saves for a fill.
    value_bytes: &'static [usize],
    /// What each fill must leave on those that get it.
    fill_bytes_min: u64,
}

#[test]
fn a_recovery_passes_through_mailboxes_that_hold_another_fill_than_the_guardians() {
    let mut theft = Theft::with_relays(2);
    theft.fill_mailboxes();
    theft.fill_guardians(&GUARDIANS);
    theft.recover(&GUARDIANS);
}

#[test]
fn a_recovery_passes_through_one_mailbox_though_each_guardian_has_another_fill() {
    let mut theft = Theft::with_relays(1);
    theft.fill_mailboxes();
    GUARDIANS.chunks(1).for_each(|guardian| theft.fill_guardians(guardian));
    theft.recover(&GUARDIANS);
}

#[test]
fn a_recovery_passes_through_a_cell_though_each_guardian_has_another_fill() {
    let mut theft = Theft::new(cells::unfounded());
    theft.fill_mailboxes();
    GUARDIANS.chunks(1).for_each(|guardian| theft.fill_guardians(guardian));
    theft.recover(&GUARDIANS);
}

#[test]
fn a_mailbox_that_is_filled_anew_after_each_wipe_takes_no_room_from_a_recovery() {
    let mut theft = Theft::with_relays(1);
    GUARDIANS[..3].chunks(1).for_each(|guardian| theft.fill_guardians(guardian));
    // The guardians meet in a mailbox that is too small for their facts.
    let recovery = theft.world.recover(NEW, &GUARDIANS[..3]);
    theft.world.peers[PHONES].config.limits.total_bytes_max = QUOTA_BYTES;
    theft.world.restart(PHONES);
    pass_days(&mut theft.world, 0, &[NEW, 2, 3, 4]);
    assert!(matches!(theft.world.operation(NEW, recovery), OperationState::Committed(_)));
    theft.world.peers[PHONES].config.limits = theft.world.peers[2].config.limits.clone();
    for _ in 0..limits::SOURCES_MAX {
        theft.wipe_mailboxes();
        theft.fill_mailboxes();
        theft.world.wake(&[2, NEW]);
    }
    assert!(theft.world.counters(NEW).held_bytes < 20 * QUOTA_BYTES);
    theft.finish(recovery, &GUARDIANS[..3]);
}

#[test]
fn a_recovery_passes_through_a_home_that_is_not_among_the_guardians_own_relays() {
    let mut theft = Theft::with_relays(1);
    GUARDIANS.chunks(1).for_each(|guardian| theft.fill_guardians(guardian));
    for guardian in GUARDIANS {
        theft.world.peers[guardian].config.relays.clear();
        theft.world.restart(guardian);
    }
    theft.recover(&GUARDIANS);
}

#[test]
fn phones_that_lose_their_data_folders_after_such_a_recovery_take_it_all_back() {
    let mut theft = Theft::with_relays(1);
    GUARDIANS[..3].chunks(1).for_each(|guardian| theft.fill_guardians(guardian));
    theft.recover(&GUARDIANS[..3]);
    let world = &mut theft.world;
    for phone in [NEW, 2] {
        world.peers[phone].disk.wipe();
        world.restart(phone);
        pass_days(world, 0, &[phone]);
    }
    pass_days(world, 0, &[NEW, 2, 3, 4, 5]);
    world.assert_equal(&[NEW, 2, 3, 4, 5]);
    assert_eq!(world.status(NEW).phase, Phase::Active);
    assert_eq!(world.settled(NEW, "note"), [b"back"]);
}

#[test]
fn all_fills_together_take_little_more_than_half_of_a_guardians_phone() {
    let (mut theft, total_bytes) = (Theft::with_relays(1), 48 * QUOTA_BYTES);
    for guardian in GUARDIANS {
        theft.world.peers[guardian].config.limits.total_bytes_max = total_bytes;
        theft.world.restart(guardian);
    }
    theft.fill_mailboxes();
    theft.fill_bytes_min = 4 * QUOTA_BYTES;
    GUARDIANS.chunks(1).for_each(|guardian| theft.fill_guardians(guardian));
    theft.recover(&GUARDIANS);
    for guardian in GUARDIANS {
        let held_bytes = theft.world.counters(guardian).held_bytes;
        assert!(held_bytes < total_bytes / 5 * 3, "{guardian} holds {held_bytes}");
    }
}

#[test]
fn a_recovery_passes_through_mailboxes_that_have_a_guardians_fill_only_with_tails() {
    for mut theft in [Theft::with_relays(1), Theft::new(cells::unfounded())] {
        theft.make_room_for_tails();
        let guardians = &GUARDIANS[..3];
        guardians.chunks(1).for_each(|guardian| theft.fill_guardians(guardian));
        theft.fill_mailboxes_with_tails(2);
        theft.recover(guardians);
    }
}

#[test]
fn bypasses_reach_phones_that_are_never_awake_together() {
    let (mut theft, guardians) = (Theft::with_relays(2), &GUARDIANS[..3]);
    theft.make_room_for_tails();
    guardians.chunks(1).for_each(|guardian| theft.fill_guardians(guardian));
    theft.fill_mailboxes_with_tails(2);
    let recovery = theft.world.recover(NEW, guardians);
    for phone in [NEW].iter().chain(guardians).cycle().take(4 * 8) {
        pass_days(&mut theft.world, 0, &[*phone]);
    }
    assert!(theft.world.done(NEW, recovery), "{:?}", theft.world.operation(NEW, recovery));
}

#[test]
fn a_recovery_ends_though_the_only_guardian_that_had_facts_without_tails_is_wiped() {
    for mut theft in [Theft::with_relays(1), Theft::new(cells::unfounded())] {
        theft.make_room_for_tails();
        let guardians @ [first, second, wiped] = [GUARDIANS[0], GUARDIANS[1], GUARDIANS[2]];
        guardians.chunks(1).for_each(|guardian| theft.fill_guardians(guardian));
        theft.fill_mailboxes_with_tails(2);
        let world = &mut theft.world;
        let recovery = world.recover(NEW, &guardians);
        for guardian in [first, second, wiped, first, second, wiped] {
            pass_days(world, 0, &[guardian]);
        }
        world.only(&[]);
        world.peers[wiped].disk.wipe();
        world.restart(wiped);
        theft.finish(recovery, &guardians);
    }
}

/// The new phone has room for the tail, and so signs a base that the guardians can never take.
#[test]
fn a_recovery_ends_though_the_only_guardian_that_had_a_fact_without_its_tail_is_lost() {
    assert!(!gets_fact_with_no_bypass(QUOTA_BYTES / 3));
}

#[test]
fn guardians_take_a_fact_that_nobody_gives_a_bypass_for_if_its_tail_fits_their_room() {
    assert!(gets_fact_with_no_bypass(QUOTA_BYTES / 2));
}

/// Whether guardians with that quota hold the fact when the recovery has ended.
fn gets_fact_with_no_bypass(quota_bytes: u64) -> bool {
    let (mut theft, [lost, ref others @ ..]) = (Theft::with_relays(1), GUARDIANS);
    theft.fill_guardians(others);
    let world = &mut theft.world;
    world.set_quota(others, quota_bytes);
    world.set_quota(&[NEW, PHONES], 4 * QUOTA_BYTES);
    world.peers[OWNER].disk.restore_blocks(&theft.snapshots[0]);
    world.restart(OWNER);
    let named = world.put(OWNER, "named", &bytes(1, 60_000));
    theft.set_relays(false);
    pass_days(&mut theft.world, 0, &[OWNER, lost]);
    theft.world.only(&[]);
    let tail = theft.world.put(OWNER, "tail", &bytes(2, 60_000));
    theft.set_relays(true);
    let world = &mut theft.world;
    world.wake(&[OWNER]);
    world.only(&[]);
    world.set_quota(&[lost], 1_000);
    let recovery = world.recover(NEW, &others[..3]);
    // It wakes just once, and is the first to close.
    world.wake(&[others[0], others[1], others[2], others[0], lost, others[0], others[1]]);
    theft.finish(recovery, others);
    assert!(theft.world.fact_ids(NEW).contains(&tail.fact));
    theft.world.fact_ids(others[0]).contains(&named.fact)
}

/// Each seed draws who gets which fill, when mailboxes are wiped, and who is lost or sleeps.
#[test]
fn every_recovery_ends_whatever_is_filled_wiped_or_down() {
    (0..3).for_each(|seed| _ = story(seed, Theft::fill_mailboxes));
}

#[test]
fn every_recovery_ends_though_mailboxes_get_tails_after_each_wipe() {
    (0..3).for_each(|seed| _ = story_with_tails(seed));
}

/// In these, guardians and mailboxes end with different orphans, and with receipts for those.
#[test]
fn orphans_that_only_receipts_name_fail_no_wake_and_hold_up_no_photo() {
    for seed in [58, 37, 14] {
        let (mut theft, survivors) = story_with_tails(seed);
        let world = &mut theft.world;
        world.set_quota(&[NEW], 2 * QUOTA_BYTES);
        pass_days(world, 0, &[&[NEW], &survivors[..]].concat());
        let photo = world.put(NEW, "photo", &bytes(1, 100_000));
        world.frames.clear();
        world.run_for(10_000);
        let is_bypass = |(.., frame): &(_, _, Vec<u8>)| tap::describe(frame).contains("bypass ");
        assert!(!world.frames.iter().any(is_bypass), "{seed}: an orphan went ahead of the photo");
        let holds = |it: &usize| world.fact_ids(*it).contains(&photo.fact);
        assert!(survivors.iter().all(holds), "{seed}");
    }
}

#[test]
#[ignore = "more seeds"]
fn every_recovery_ends_in_many_stories() {
    let seeds = Vec::from_iter(3..63);
    std::thread::scope(|scope| {
        let both = |seed: &u8| {
            story(*seed, Theft::fill_mailboxes);
            story_with_tails(*seed);
        };
        seeds.chunks(15).for_each(|seeds| _ = scope.spawn(move || seeds.iter().for_each(both)));
    });
}

/// After each wipe the mailboxes get the next guardian's fill.
fn story_with_tails(seed: u8) -> (Theft, Vec<usize>) {
    story(seed, |theft| match theft.filled.len() {
        0 => theft.make_room_for_tails(),
        count => theft.fill_mailboxes_with_tails(usize::from(theft.fills) % count),
    })
}

/// Returns how it ends, and the guardians that are left.
fn story(seed: u8, fill_mailboxes: fn(&mut Theft)) -> (Theft, Vec<usize>) {
    println!("seed {seed}");
    let rng = &mut Rng::new([seed; 32]);
    let mut theft = match seed % 3 {
        0 => Theft::new(cells::unfounded()),
        relays => Theft::with_relays(relays.into()),
    };
    theft.world.weather.disorder = Some(Rng::new([seed; 32]));
    let mut guardians = GUARDIANS;
    guardians.sort_by_cached_key(|_| rng.below(100));
    fill_mailboxes(&mut theft);
    guardians.chunks(1).for_each(|guardian| theft.fill_guardians(guardian));
    if rng.below(2) == 0 {
        theft.world.propose(OWNER, Operation::Rotate);
        pass_days(&mut theft.world, 0, &[&[OWNER], &guardians[..]].concat());
    }
    theft.world.only(&[]);
    let survivors = &guardians[..3 + rng.below(3) as usize];
    let recovery = theft.world.recover(NEW, survivors);
    for _ in 0..12 {
        match rng.below(5) {
            0 => {
                theft.wipe_mailboxes();
                fill_mailboxes(&mut theft);
            }
            1 => theft.set_relays(rng.below(2) == 0),
            _ => {
                let awake = survivors.iter().chain([&NEW]).filter(|_| rng.below(3) > 0);
                let awake = Vec::from_iter(awake.copied());
                theft.world.cut_after = Some(rng.below(2_000) as usize);
                theft.world.only(&awake);
            }
        }
    }
    theft.world.cut_after = None;
    theft.set_relays(true);
    theft.finish(recovery, survivors);
    (theft, survivors.to_vec())
}

impl Theft {
    fn with_relays(relays: usize) -> Self {
        Self::new(World::unfounded(relays, |_| {}))
    }

    /// The owner has saved a diary. Only the thief's phones listen.
    fn new(mut world: World) -> Self {
        for peer in 0..world.peers.len() {
            let (config, is_thiefs) = (&mut world.peers[peer].config, THIEF.contains(&peer));
            config.limits.journal_bytes_max = QUOTA_BYTES;
            config.address = is_thiefs.then(|| "phone:1".into());
            world.restart(peer);
        }
        world.journal = world.found(OWNER, &THIEF[1..], &GUARDIANS, 0);
        let diary = world.put(OWNER, "diary", b"mine");
        pass_days(&mut world, 0, &[&THIEF[..], &GUARDIANS].concat());
        assert!(world.acked(OWNER, diary));
        world.only(&[]);
        world.set_quota(&THIEF, 100 * QUOTA_BYTES);
        let snapshots = THIEF.map(|phone| world.peers[phone].disk.snapshot());
        Self {
            relays: Vec::from_iter(PHONES..world.peers.len()),
            world,
            snapshots,
            filled: Vec::new(),
            fills: 0,
            value_bytes: &[QUOTA_BYTES as usize * 11 / 10],
            fill_bytes_min: 8 * QUOTA_BYTES,
        }
    }

    /// Has fills end with a run that has room for a further save, for which only the mailboxes have room.
    fn make_room_for_tails(&mut self) {
        self.value_bytes = &[64_000; 5];
        self.world.set_quota(&self.relays, 2 * QUOTA_BYTES);
    }

    /// Puts the thief's phones back, and has them save what no other fill has.
    fn save_anew(&mut self) {
        self.fills += 1;
        self.world.only(&[]);
        self.world.frames.clear();
        for (phone, snapshot) in THIEF.into_iter().zip(&self.snapshots) {
            self.world.peers[phone].disk.restore_blocks(snapshot);
            self.world.restart(phone);
            for count in self.value_bytes {
                self.world.put(phone, "junk", &bytes(self.fills, *count));
            }
        }
    }

    fn fill_mailboxes(&mut self) {
        self.save_anew();
        self.set_relays(true);
        pass_days(&mut self.world, 0, &THIEF);
        self.assert_filled(&self.relays);
    }

    /// Gives them that fill of the guardians', with a further save in the same run as each last one.
    fn fill_mailboxes_with_tails(&mut self, fill: usize) {
        self.fills += 1;
        self.world.only(&[]);
        for (phone, snapshot) in THIEF.into_iter().zip(&self.filled[fill]) {
            self.world.peers[phone].disk.restore_blocks(snapshot);
            self.world.restart(phone);
            self.world.put(phone, "tail", &bytes(self.fills, 60_000));
        }
        // They first get each other's tails.
        for are_online in [false, true] {
            self.set_relays(are_online);
            pass_days(&mut self.world, 0, &THIEF);
        }
        self.world.only(&[]);
    }

    /// No relay answers, so they dial the thief's phones.
    fn fill_guardians(&mut self, guardians: &[usize]) {
        self.save_anew();
        self.set_relays(false);
        pass_days(&mut self.world, 0, &[&THIEF, guardians].concat());
        self.assert_filled(guardians);
        self.world.only(&[]);
        self.filled.push(THIEF.map(|phone| self.world.peers[phone].disk.snapshot()));
        self.set_relays(true);
    }

    fn wipe_mailboxes(&mut self) {
        self.world.only(&[]);
        self.set_relays(true);
        self.relays.iter().for_each(|relay| self.world.kill(*relay));
        self.relays.iter().for_each(|relay| self.world.peers[*relay].disk.wipe());
        self.relays.iter().for_each(|relay| self.world.restart(*relay));
        self.world.run_for(5_000);
    }

    fn set_relays(&mut self, are_online: bool) {
        self.relays.iter().for_each(|relay| self.world.set_online(*relay, are_online));
    }

    #[track_caller]
    fn assert_filled(&self, peers: &[usize]) {
        for &peer in peers {
            let held_bytes = self.world.counters(peer).held_bytes;
            assert!(held_bytes > self.fill_bytes_min, "{peer} has only {held_bytes}");
        }
    }

    fn recover(&mut self, guardians: &[usize]) {
        self.world.only(&[]);
        let recovery = self.world.recover(NEW, guardians);
        self.finish(recovery, guardians);
    }

    #[track_caller]
    fn finish(&mut self, recovery: OperationId, guardians: &[usize]) {
        let world = &mut self.world;
        (0..2).for_each(|_| pass_days(world, 0, &[&[NEW], guardians].concat()));
        assert!(world.done(NEW, recovery), "{:?}", world.operation(NEW, recovery));
        assert_eq!(world.settled(NEW, "diary"), [b"mine"]);
        let note = world.put(NEW, "note", b"back");
        world.run_for(60_000);
        assert!(world.acked(NEW, note));
        for &phone in [NEW].iter().chain(guardians) {
            pass_days(world, 0, &[phone]);
            let shortfalls = world.call(phone, |node| Ok(node.outcome().shortfalls)).unwrap();
            assert!(shortfalls.is_empty(), "{phone}: {shortfalls:?}");
        }
    }
}
