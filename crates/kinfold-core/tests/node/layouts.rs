//! Commands that change the layout of cells. The cluster audits every frame that a relay sends to a phone.

use std::sync::atomic::Ordering::SeqCst;

use itertools::iproduct;
use kinfold_core::cluster::{Compared, MemoryBucket, SiteHealth};
use kinfold_core::layout::{Goal, Partition, Stage};
use kinfold_core::*;

use crate::cells::unfounded_with;
use crate::world::*;

/// Two cells, and an identity whose members are online.
struct Service {
    world: World,
    /// The cell that had the journal at first, and the other.
    from: Cell,
    to: Cell,
}

impl Service {
    fn new() -> Self {
        Self::with_wait(0)
    }

    fn with_wait(wait_s: u64) -> Self {
        let mut world = unfounded_with(2);
        world.journal = world.found(OWNER, &[SECOND], &GUARDIANS, wait_s);
        world.only(&ROSTER);
        let from = world.layout().unwrap().cell_of(&world.journal.0);
        Self { world, from, to: 1 - from }
    }

    fn relay(&self, cell: Cell, site: usize) -> usize {
        PHONES + 3 * usize::from(cell) + site
    }

    fn move_to(&mut self, cell: Cell) {
        let partition = Partition::of(&self.world.journal.0);
        self.world.command(Some(Goal::Move([partition].into(), cell)));
    }

    fn restart_on_a_full_disk(&mut self, site: usize) {
        let relay = self.relay(self.from, site);
        self.world.peers[relay].is_nearly_full.store(true, std::sync::atomic::Ordering::SeqCst);
        self.world.restart(relay);
    }

    fn stage_on(&self, relay: usize) -> Option<Stage> {
        Some(self.world.peers[relay].post.as_ref()?.0.moving()?.stage)
    }

    fn run_until(&mut self, is_there: impl Fn(&Self) -> bool) {
        let until_us = self.world.now_us() + 3_600_000_000;
        while !is_there(self) {
            assert!(
                self.world.step_before(until_us).is_some(),
                "{:?}",
                self.world.command_outcome()
            );
        }
    }

    fn finish(&mut self) {
        self.run_until(|it| it.world.command_outcome().is_some());
        assert_eq!(self.world.command_outcome(), Some(&Ok(())));
        self.world.run_for(5_000);
    }

    /// The owner alone saves, and then the second device alone reads, so only the relays can have passed it on.
    fn passes_on(&mut self, value: &[u8], between: impl FnOnce(&mut Self)) {
        self.world.only(&[OWNER]);
        self.world.put(OWNER, "note", value);
        self.world.run_for(5_000);
        self.world.only(&[]);
        between(self);
        self.world.only(&[SECOND]);
        assert_eq!(self.world.get(SECOND, "note", Scope::Latest).unwrap(), [value]);
    }

    fn mailboxes(&self, cell: Cell) -> [u64; 3] {
        let relay = |site| self.world.peers[self.relay(cell, site)].relay.as_ref().unwrap();
        [0, 1, 2].map(|site| relay(site).mailboxes().journal_count().unwrap())
    }
}

#[test]
fn a_move_takes_a_pending_save_along_and_the_former_cell_drops_it() {
    let mut it = Service::new();
    for (value, cell) in [(b"one", it.to), (b"two", it.from)] {
        it.passes_on(value, |it| {
            it.move_to(cell);
            it.finish();
        });
        assert_eq!([it.mailboxes(cell), it.mailboxes(1 - cell)], [[1; 3], [0; 3]]);
        assert_eq!(it.world.unequal_twins(Compared::All), None);
    }
}

#[test]
fn a_recoverys_wait_skips_an_outage_of_the_cell_that_had_the_journal_between_two_looks() {
    for has_moved in [false, true] {
        let mut it = Service::with_wait(3600);
        it.world.only(&[]);
        it.world.recover(SPARE[0], &[2]);
        it.world.only(&[2]);
        it.world.run_for(10_000);
        it.world.only(&[]);
        let others = [0, 1, 2].map(|site| it.relay(it.to, site));
        let move_to = |it: &mut Service, cell| {
            it.move_to(if has_moved { cell } else { it.from });
            it.finish();
        };
        let (from, to) = (it.from, it.to);
        move_to(&mut it, to);
        others.into_iter().for_each(|relay| it.world.set_online(relay, false));
        it.world.run_for(7_200_000);
        others.into_iter().for_each(|relay| it.world.set_online(relay, true));
        it.world.run_for(10_000);
        move_to(&mut it, from);
        it.world.only(&[2]);
        it.world.run_for(10_000);
        let answer = it.world.call(2, Node::questions).unwrap().remove(0).answer;
        assert_eq!(answer == Answer::Approved, !has_moved, "{answer:?}");
    }
}

#[test]
fn a_former_cell_condemns_none_of_the_objects_that_it_has_handed_over() {
    let (mut it, bucket) = (Service::new(), MemoryBucket::default());
    for relay in PHONES..PHONES + 6 {
        it.world.peers[relay].bucket = Some(bucket.of_store(relay as u8));
        it.world.restart(relay);
    }
    it.world.run_for(30_000);
    it.passes_on(&vec![7; 700_000], |it| {
        it.world.run_for(30_000);
        it.move_to(it.to);
        it.finish();
        it.world.run_for(60_000);
    });
    assert_eq!(it.mailboxes(it.from), [0; 3]);
    assert!(!bucket.state().objects.is_empty());
    assert_eq!(bucket.state().warrants_left, 0);
}

#[test]
fn a_command_may_be_killed_after_any_step_and_run_again() {
    for steps in 0.. {
        let mut it = Service::new();
        it.world.only(&[]);
        it.move_to(it.to);
        it.world.run_for(steps * 14);
        if it.world.command_outcome().is_some() {
            return assert!(steps > 8, "{steps}");
        }
        it.world.command(None);
        it.passes_on(b"one", |it| {
            it.move_to(it.to);
            it.finish();
        });
        assert_eq!([it.mailboxes(it.to), it.mailboxes(it.from)], [[1; 3], [0; 3]]);
    }
}

#[test]
fn with_a_site_lost_amid_a_move_only_the_command_waits() {
    for stage in [Stage::Copying, Stage::Leaving, Stage::HandedOver] {
        let mut it = Service::new();
        it.world.only(&[]);
        it.move_to(it.to);
        // The command asks the last relay first.
        it.run_until(|it| it.stage_on(it.relay(1, 2)) == Some(stage));
        it.world.set_site(1, SiteHealth::Down);
        it.passes_on(b"one", |it| it.world.run_for(60_000));
        assert_eq!(it.world.command_outcome(), None);
        let withdrawn = if stage == Stage::Leaving { Stage::Copying } else { stage };
        assert_eq!(it.stage_on(it.relay(0, 0)), Some(withdrawn));
        it.passes_on(b"two", |it| {
            it.world.set_site(1, SiteHealth::Up);
            it.finish();
        });
    }
}

#[test]
fn partitions_leave_a_cell_of_which_one_relay_has_restarted_on_a_full_disk() {
    let mut it = Service::new();
    it.restart_on_a_full_disk(0);
    it.passes_on(b"one", |it| {
        it.move_to(it.to);
        it.finish();
    });
    assert_eq!(it.mailboxes(it.to), [1; 3]);
}

#[test]
#[should_panic(expected = "the move waits")]
fn known_issue_partitions_leave_a_cell_of_which_two_relays_have_restarted_on_full_disks() {
    let mut it = Service::new();
    it.world.only(&[]);
    (0..2).for_each(|site| it.restart_on_a_full_disk(site));
    it.move_to(it.to);
    it.world.run_for(60_000);
    assert_eq!(it.world.command_outcome(), Some(&Ok(())), "the move waits");
}

/// One former relay is lost between the handover and the arrival, and another may restart. Is a save then acknowledged?
fn serves_without_a_former_relay(another_restarts: bool) -> bool {
    let mut it = Service::new();
    let [formers, news] = [it.from, it.to].map(|cell| [0, 1, 2].map(|site| it.relay(cell, site)));
    let part_cells = |it: &mut Service, are_parted| {
        iproduct!(formers, news)
            .for_each(|(former, new)| it.world.set_parted(former, new, are_parted))
    };
    let has_handover = |it: &Service, relay| it.stage_on(relay) == Some(Stage::HandedOver);
    it.world.only(&[]);
    it.move_to(it.to);
    it.run_until(|it| (PHONES..PHONES + 6).any(|relay| has_handover(it, relay)));
    part_cells(&mut it, true);
    it.run_until(|it| (PHONES..PHONES + 6).all(|relay| has_handover(it, relay)));
    it.world.set_online(formers[0], false);
    another_restarts.then(|| it.world.restart(formers[1]));
    part_cells(&mut it, false);
    let save = it.world.put(OWNER, "note", b"one");
    it.world.only(&ROSTER);
    it.world.run_for(120_000);
    let serves = it.world.acked(OWNER, save);
    it.world.set_online(formers[0], true);
    it.finish();
    serves
}

#[test]
fn partitions_arrive_though_a_former_relay_is_lost_amid_the_handover() {
    assert!(serves_without_a_former_relay(false));
}

#[test]
#[should_panic(expected = "the partitions wait")]
fn known_issue_partitions_arrive_though_a_former_relay_is_lost_and_another_restarts() {
    assert!(serves_without_a_former_relay(true), "the partitions wait");
}

#[test]
fn a_save_that_comes_after_the_copy_arrives_before_the_new_cell_answers() {
    let mut it = Service::new();
    it.world.only(&[]);
    it.move_to(it.to);
    it.run_until(|it| it.stage_on(it.relay(0, 0)) == Some(Stage::Leaving));
    it.world.command(None);
    // The new relay in the reader's site is then the last to get it.
    let (slow, formers) =
        (it.relay(it.to, SECOND % 3), [0, 1, 2].map(|site| it.relay(it.from, site)));
    it.world.only(&[OWNER]);
    formers.iter().for_each(|former| it.world.set_parted(*former, slow, true));
    it.world.put(OWNER, "note", b"one");
    it.world.run_for(1_000);
    it.world.only(&[]);
    it.move_to(it.to);
    it.run_until(|it| it.stage_on(slow) == Some(Stage::HandedOver));
    for twin in [0, 1, 2].map(|site| it.relay(it.to, site)) {
        formers.iter().for_each(|former| it.world.set_parted(*former, twin, true));
    }
    it.world.connect(SECOND);
    it.world.run_for(1_000);
    it.world.set_site(0, SiteHealth::Up);
    it.finish();
    it.world.only(&[SECOND]);
    assert_eq!(it.world.get(SECOND, "note", Scope::Latest).unwrap(), [b"one"]);
}

#[test]
fn a_copy_is_out_of_date_if_either_cell_loses_its_disks_with_a_later_save() {
    for stage in [Stage::Leaving, Stage::HandedOver] {
        let mut it = Service::new();
        it.world.only(&[]);
        it.move_to(it.to);
        it.run_until(|it| (0..3).all(|site| it.stage_on(it.relay(it.from, site)) == Some(stage)));
        it.world.command(None);
        it.world.only(&[OWNER]);
        it.world.put(OWNER, "note", b"one");
        it.world.run_for(5_000);
        it.world.only(&[]);
        let lost = if stage == Stage::Leaving { it.from } else { it.to };
        for relay in [0, 1, 2].map(|site| it.relay(lost, site)) {
            it.world.peers[relay].disk.wipe();
            it.world.restart(relay);
        }
        it.world.run_for(10_000);
        it.move_to(it.to);
        it.finish();
        it.world.only(&[SECOND]);
        assert_eq!(it.world.call(SECOND, |node| Ok(node.is_caught_up())), Ok(false), "{stage:?}");
    }
}

#[test]
fn moving_partitions_to_the_cell_that_has_them_withdraws_a_move() {
    let mut it = Service::new();
    it.move_to(it.to);
    it.run_until(|it| it.stage_on(it.relay(0, 0)) == Some(Stage::Leaving));
    assert_eq!(it.mailboxes(it.to), [1; 3]);
    it.move_to(it.from);
    it.finish();
    assert_eq!([it.mailboxes(it.from), it.mailboxes(it.to)], [[1; 3], [0; 3]]);
    it.passes_on(b"one", |_| {});
}

#[test]
fn a_move_that_would_take_a_relay_past_its_limit_is_withdrawn() {
    const ROOM_BYTES: u64 = 200_000;
    let mut it = Service::new();
    let small = it.relay(it.to, 1);
    let set_limit = |it: &mut Service, bytes| {
        it.world.peers[small].config.limits.total_bytes_max = bytes;
        it.world.restart(small);
    };
    set_limit(&mut it, ROOM_BYTES);
    it.passes_on(&vec![7; 2 * ROOM_BYTES as usize], |it| {
        it.move_to(it.to);
        it.run_until(|it| {
            assert!(it.world.peers[small].counters().unwrap().held_bytes <= ROOM_BYTES);
            !it.world.is_commanding()
        });
        let why = it.world.command_outcome().unwrap().clone().unwrap_err().to_string();
        assert!(why.contains("has no room"), "{why}");
        it.world.run_for(5_000);
        assert_eq!([it.mailboxes(it.from), it.mailboxes(it.to)], [[1; 3], [0; 3]]);
    });
    set_limit(&mut it, 10 * ROOM_BYTES);
    it.move_to(it.to);
    it.finish();
    assert_eq!([it.mailboxes(it.from), it.mailboxes(it.to)], [[0; 3], [1; 3]]);
}

#[test]
fn a_relay_takes_all_that_has_been_handed_over_whatever_its_limit() {
    let mut it = Service::new();
    let small = it.relay(it.to, 1);
    it.world.peers[small].config.limits.total_bytes_max = 200_000;
    it.world.restart(small);
    it.move_to(it.to);
    it.run_until(|it| it.stage_on(it.relay(0, 0)) == Some(Stage::Leaving));
    it.world.command(None);
    it.passes_on(&vec![7; 400_000], |it| {
        it.move_to(it.to);
        it.finish();
    });
    assert!(it.world.peers[small].counters().unwrap().held_bytes > 400_000);
}

#[test]
fn each_relay_of_a_cell_is_replaced_in_turn_and_nothing_is_lost() {
    let mut it = Service::new();
    it.passes_on(b"one", |it| {
        for site in 0..3 {
            let staffing =
                it.world.staffing(&[(it.relay(it.from, site), Some(it.from))], [].into());
            it.world.command(staffing.map(Goal::Staff));
            it.finish();
        }
    });
}

#[test]
fn three_relays_whose_disks_are_full_are_replaced_in_turn() {
    let mut it = Service::new();
    it.passes_on(b"one", |it| {
        let relays = [0, 1, 2].map(|site| it.relay(it.from, site));
        for relay in relays {
            it.world.peers[relay].is_nearly_full.store(true, SeqCst);
        }
        it.world.run_for(5_000);
        for relay in relays {
            let staffing = it.world.staffing(&[(relay, Some(it.from))], [].into());
            it.world.command(staffing.map(Goal::Staff));
            it.run_until(|it| it.world.command_outcome().is_some());
            it.world.peers[relay].is_nearly_full.store(false, SeqCst);
            it.finish();
        }
    });
}

#[test]
fn a_second_relay_is_not_replaced_before_the_first_has_been_filled() {
    let mut it = Service::new();
    let [first, second, third] = [0, 1, 2].map(|site| it.relay(it.from, site));
    it.world.set_parted(first, third, true);
    for relay in [first, second] {
        let staffing = it.world.staffing(&[(relay, Some(it.from))], [].into());
        it.world.command(staffing.map(Goal::Staff));
        it.run_until(|it| it.world.command_outcome().is_some());
    }
    let error = it.world.command_outcome().cloned().unwrap().unwrap_err().to_string();
    assert!(error.contains("has not caught up"), "{error}");
}

#[test]
fn a_phone_that_has_forgotten_its_seat_finds_it_through_a_front_after_a_move() {
    let mut world = unfounded_with(2);
    let (guardian, backup) = (GUARDIANS[0], world.peers[GUARDIANS[0]].disk.snapshot());
    world.journal = world.found(OWNER, &[SECOND], &GUARDIANS, 0);
    world.only(&[]);
    let from = world.layout().unwrap().cell_of(&world.journal.0);
    let mut it = Service { world, from, to: 1 - from };
    it.move_to(it.to);
    it.finish();
    it.world.peers[guardian].disk.restore_everything(&backup);
    it.world.peers[guardian].prefers = Some(it.relay(from, 0));
    it.world.restart(guardian);
    it.world.wake(&[guardian, OWNER, guardian, OWNER]);
    let journal = it.world.journal;
    let members = it.world.call(OWNER, |node| node.status(journal)).unwrap().members;
    assert_eq!(members.iter().filter(|member| member.needs_seat).count(), 1);
}

#[test]
fn a_new_relay_that_cannot_catch_up_leaves_its_phones_to_its_twins() {
    let mut it = Service::new();
    it.passes_on(b"one", |it| {
        let slow = it.relay(it.to, SECOND % 3);
        it.move_to(it.to);
        it.run_until(|it| it.stage_on(it.relay(1, 2)) == Some(Stage::HandedOver));
        for former in [0, 1, 2].map(|site| it.relay(it.from, site)) {
            it.world.set_parted(former, slow, true);
        }
        it.world.peers[SECOND].prefers = Some(slow);
        it.world.run_for(5_000);
        assert_eq!(it.world.command_outcome(), None);
    });
}

#[test]
fn a_move_condemns_no_object_and_the_new_cell_reads_them() {
    let (mut it, bucket) = (Service::new(), MemoryBucket::default());
    let relays = PHONES..PHONES + 6;
    for relay in relays.clone() {
        it.world.peers[relay].bucket = Some(bucket.of_store(relay as u8));
        it.world.restart(relay);
    }
    it.passes_on(&[7; 700_000], |it| {
        let before = bucket.state().objects.clone();
        it.move_to(it.to);
        it.finish();
        for relay in relays {
            let (now, journal) = (it.world.time(relay), it.world.journal);
            let names = Vec::from_iter(before.keys().map(|(_, name)| *name));
            let mailboxes = it.world.peers[relay].relay.as_ref().unwrap().mailboxes();
            mailboxes.note_listed(journal, &names, now).unwrap();
            it.world.stir(relay);
        }
        it.world.run_for(60_000);
        let state = bucket.state();
        assert!(!before.is_empty());
        assert_eq!(Vec::from_iter(state.objects.keys()), Vec::from_iter(before.keys()));
        assert_eq!(state.warrants, [].into());
    });
}
