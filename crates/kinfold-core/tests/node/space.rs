//! Space comes back by itself, and never at the cost of a value that is needed (R17).

mod full;
pub mod lists;
mod nearly_full;
mod small;
mod spare;
mod split;
mod stranded;
mod thefts;
mod together;

use kinfold_core::limits::{GRACE_S, UNASKED_WAIT_S};
use kinfold_core::*;

use crate::agreement::change_guardians;
use crate::consent::{agree, say_second_yeses, use_apps};
use crate::world::*;

const DAY_S: u64 = 24 * 3600;
const ROSTER: [usize; 7] = [0, 1, 2, 3, 4, 5, 6];
const NEW: usize = SPARE[0];
/// The guardians and the first relay.
const HOLDERS: [usize; 6] = [2, 3, 4, 5, 6, PHONES];
const QUOTA_BYTES: u64 = 1 << 20;

pub fn pass_days(world: &mut World, days: u64, phones: &[usize]) {
    for _ in 0..days {
        world.only(&[]);
        world.pass(DAY_S);
        world.only(phones);
        use_apps(world, phones);
        world.frames.clear();
    }
}

fn space(world: &mut World, phone: usize) -> Space {
    world.call(phone, Node::space).unwrap()
}

fn has_original(world: &mut World, phone: usize) -> bool {
    world.get(phone, "photo", Scope::History).unwrap().contains(&bytes(1, 100_000))
}

/// A photo that was overwritten beside `live_bytes` of other data, and whose compaction has just
/// been committed.
fn compacting(live_bytes: usize) -> World {
    let mut world = World::with_limits(1, |limits| limits.journal_bytes_max = QUOTA_BYTES);
    world.put(OWNER, "kept", &bytes(2, live_bytes));
    world.put(OWNER, "photo", &bytes(1, 100_000));
    world.run();
    world.put(SECOND, "photo", b"overwritten");
    world.run();
    assert_eq!(
        (space(&mut world, OWNER).reclaimable_bytes, world.status(2).epoch.unwrap()),
        (100_000, 0)
    );
    pass_days(&mut world, 7, &ROSTER);
    assert_eq!(
        (space(&mut world, OWNER).waiting_bytes, world.status(2).epoch.unwrap()),
        (100_000, 1)
    );
    world
}

#[test]
fn a_replaced_value_goes_after_ninety_days_and_nobody_is_asked() {
    let mut world = compacting(10);
    assert!(
        [OWNER, SECOND].iter().all(|it| world.peers[*it].events.contains(&Event::CompactionWaits))
    );
    assert!(GUARDIANS.iter().all(|it| world.call(*it, Node::questions).unwrap().is_empty()));
    pass_days(&mut world, UNASKED_WAIT_S / DAY_S - 1, &ROSTER);
    assert!(has_original(&mut world, OWNER));
    pass_days(&mut world, 1, &ROSTER);
    assert!(ROSTER.iter().all(|phone| world.status(*phone).bytes < 2_000));
    assert!(world.counters(PHONES).held_bytes < 100_000);
    assert_eq!(space(&mut world, OWNER).reclaimable_bytes, 0);
    pass_days(&mut world, 60, &ROSTER);
    assert_eq!(world.status(2).epoch.unwrap(), 2, "nothing is named twice");
}

#[test]
fn even_a_tiny_deleted_value_goes() {
    let mut world = World::new(1);
    world.put(OWNER, "secret", b"x");
    world.call(OWNER, |node| node.delete(&"secret".into())).unwrap();
    pass_days(&mut world, 28 + 90, &ROSTER);
    assert!(world.get(SECOND, "secret", Scope::History).unwrap().is_empty());
}

#[test]
fn a_metered_devices_compaction_does_not_put_off_the_photos_that_it_lacks() {
    let mut world = World::new(1);
    world.peers[SECOND].node.as_mut().unwrap().set_metered(true);
    world.put(OWNER, "note", b"old");
    world.put(OWNER, "note", b"new");
    pass_days(&mut world, 7, &ROSTER);
    world.put(OWNER, "photo", &bytes(1, 100_000));
    world.put(OWNER, "photo", &bytes(2, 100_000));
    pass_days(&mut world, 20, &ROSTER);
    pass_days(&mut world, 2, &ROSTER[1..]);
    assert_eq!(world.status(2).epoch, Some(1), "the metered device has named the note");
    pass_days(&mut world, 6, &ROSTER);
    assert!(space(&mut world, OWNER).waiting_bytes >= 100_000);
}

#[test]
fn any_device_can_cancel_the_compactions_that_wait() {
    let mut world = compacting(10);
    pass_days(&mut world, 80, &ROSTER);
    world.propose(SECOND, Operation::Compact);
    let cancel = world.propose(SECOND, Operation::CancelCompactions);
    world.run();
    assert!(world.done(SECOND, cancel));
    pass_days(&mut world, 89, &ROSTER);
    assert!(has_original(&mut world, OWNER));
}

#[test]
fn after_a_theft_the_wait_starts_again_or_in_a_fuller_journal_lasts_thirty_days_more() {
    for (live_bytes, kept_days, gone_days) in [(10, 89, 100), (550_000, 29, 31)] {
        for recovers in [false, true] {
            let mut world = compacting(live_bytes);
            pass_days(&mut world, 85, &ROSTER);
            let device = if recovers { NEW } else { OWNER };
            let phones = [device, 2, 3, 4, 5, 6];
            world.only(&phones);
            match recovers {
                true => world.recover(NEW, &[2, 3, 4]),
                false => world.propose(OWNER, Operation::RemoveDevice(world.peers[SECOND].key)),
            };
            world.run_for(60_000);
            pass_days(&mut world, kept_days - 1, &phones);
            // A lone device asks only for space that it needs.
            world.put(device, "more", &bytes(3, 550_000 - live_bytes));
            pass_days(&mut world, 1, &phones);
            say_second_yeses(&mut world);
            assert!(has_original(&mut world, device));
            pass_days(&mut world, gone_days - kept_days, &phones);
            assert!(has_original(&mut world, device));
            say_second_yeses(&mut world);
            assert!(!has_original(&mut world, device));
        }
    }
}

#[test]
fn no_release_passes_a_recovery_that_is_in_its_waiting_period() {
    let mut world = World::unfounded(1, |_| {});
    world.journal = world.found(OWNER, &[SECOND], &GUARDIANS, 2 * GRACE_S);
    world.only(&ROSTER);
    world.put(OWNER, "photo", &bytes(1, 100_000));
    world.put(OWNER, "photo", b"overwritten by a thief");
    pass_days(&mut world, 28 + 85, &ROSTER);
    assert_eq!(space(&mut world, OWNER).waiting_bytes, 100_000);
    world.recover(NEW, &[2, 3, 4]);
    pass_days(&mut world, 61, &[OWNER, SECOND, NEW, 2, 3, 4, 5, 6]);
    assert!(has_original(&mut world, NEW));
}

#[test]
fn nor_for_30_days_one_whose_wait_was_lost() {
    let mut world = World::unfounded(1, |_| {});
    world.journal = world.found(OWNER, &[SECOND], &GUARDIANS, 3600);
    world.only(&ROSTER);
    world.put(OWNER, "photo", &bytes(1, 100_000));
    world.put(OWNER, "photo", b"overwritten by a thief");
    pass_days(&mut world, 28 + 85, &ROSTER);
    world.recover(NEW, &[2, 3, 4]);
    for _ in 0..4 {
        world.only(&[]);
        world.pass(3600);
        world.restart(PHONES);
        world.only(&[2, 3, 4]);
        world.run_for(60_000);
    }
    let asked = world.call(2, Node::questions).unwrap();
    assert!(asked.iter().any(|it| it.may_be_unseen), "{asked:?}");
    for (days, is_kept) in [(6, true), (20, true), (11, false)] {
        pass_days(&mut world, days, &ROSTER);
        assert_eq!(has_original(&mut world, OWNER), is_kept, "after {days} more days");
    }
}

#[test]
fn guardians_that_are_replaced_one_by_one_hand_their_wait_on() {
    let mut world = compacting(10);
    let (all, mut guardians) = (Vec::from_iter(0..PHONES), GUARDIANS.to_vec());
    for newcomer in &SPARE[..6] {
        pass_days(&mut world, 14, &all);
        guardians.remove(0);
        let change = change_guardians(&mut world, &guardians, &[*newcomer]);
        world.run();
        world.approve_all(&guardians);
        world.run_for(60_000);
        assert!(world.done(OWNER, change));
        guardians.push(*newcomer);
    }
    pass_days(&mut world, 5, &all);
    assert!(has_original(&mut world, OWNER));
    pass_days(&mut world, 1, &all);
    assert!(!has_original(&mut world, OWNER));
}

#[test]
fn an_unanswered_guardian_change_only_delays_it() {
    let mut world = World::with_limits(1, |limits| limits.journal_bytes_max = QUOTA_BYTES);
    world.put(OWNER, "photo", &bytes(1, 100_000));
    world.put(OWNER, "photo", b"overwritten");
    change_guardians(&mut world, &GUARDIANS, &[]);
    pass_days(&mut world, 20, &ROSTER);
    assert_eq!(world.status(2).epoch.unwrap(), 0);
    pass_days(&mut world, 1 + 90 + 15, &ROSTER);
    assert!(!has_original(&mut world, OWNER));
}

#[test]
fn more_spans_than_one_compaction_holds_take_two() {
    let mut world = World::new(0);
    let phones = [OWNER, SECOND, 2, 3, 4];
    world.only(&phones);
    for batch in 0..34 {
        let save = |node: &mut Node| {
            (0..1000).try_for_each(|n| {
                node.put(&format!("{batch}-{n}").as_str().into(), b"k")?;
                node.put(&"hot".into(), b"h").map(drop)
            })
        };
        world.call(OWNER, save).unwrap();
        world.run();
    }
    for (round, is_all) in [false, true, true].into_iter().enumerate() {
        (0..3).for_each(|n| _ = world.put(OWNER, "photo", &bytes(n, 100_000)));
        world.run();
        world.propose(OWNER, Operation::Compact);
        world.run();
        world.approve_all(&[2, 3, 4]);
        world.run();
        world.pass(GRACE_S + 10);
        pass_days(&mut world, 1, &phones);
        let left_bytes = space(&mut world, OWNER).reclaimable_bytes;
        assert!(left_bytes < 2_000 && (left_bytes == 0) == is_all, "{round}: {left_bytes}");
    }
}

#[test]
fn a_nearly_full_journal_warns_once_a_day_even_offline() {
    let mut world = World::with_limits(1, |limits| limits.journal_bytes_max = QUOTA_BYTES);
    let warnings = |world: &World| {
        world.peers[OWNER].events.iter().filter(|it| matches!(it, Event::SpaceLow { .. })).count()
    };
    world.only(&[]);
    for (value_bytes, days, expected) in [(800_000, 0, 0), (50_000, 0, 1), (10, 0, 1), (10, 1, 2)] {
        world.pass(days * DAY_S);
        world.put(OWNER, "photo", &bytes(1, value_bytes));
        world.run();
        assert_eq!(warnings(&world), expected);
    }
}

#[test]
fn a_save_that_is_not_finished_neither_counts_nor_travels_nor_stays() {
    let mut world = World::with_limits(1, |limits| limits.journal_bytes_max = QUOTA_BYTES);
    let disk_bytes = |world: &World| {
        let rows =
            world.peers[OWNER].disk.snapshot().to_disk().store().scan(&[], &[u8::MAX], usize::MAX);
        rows.unwrap().iter().map(|(_, value)| value.len()).sum::<usize>()
    };
    for way in 0..6 {
        let mut upload = world.call(OWNER, |node| node.begin_put(&"film".into())).unwrap();
        world.call(OWNER, |node| node.write(&mut upload, &bytes(way, 900_000))).unwrap();
        world.run_for(60_000);
        assert!(disk_bytes(&world) > 800_000);
        match way % 3 {
            0 => drop(upload),
            1 => {
                world.restart(OWNER);
                let finished = world.call(OWNER, |node| node.finish_put(upload));
                assert!(matches!(finished, Err(Error::Refused(_))));
            }
            _ => {
                let written = world.call(OWNER, |node| node.write(&mut upload, &bytes(0, 900_000)));
                assert!(matches!(written, Err(Error::Full { .. })));
            }
        }
        assert!(ROSTER.iter().all(|phone| world.status(*phone).bytes == 0));
        assert!(disk_bytes(&world) < 100_000);
    }
}

#[test]
fn an_open_save_outlasts_other_saves_a_compaction_and_a_new_key() {
    let mut world = World::new(1);
    world.put(OWNER, "other", &bytes(1, 100_000));
    let (mut upload, film) =
        (world.call(OWNER, |node| node.begin_put(&"film".into())).unwrap(), bytes(2, 900_000));
    world.call(OWNER, |node| node.write(&mut upload, &film[..500_000])).unwrap();
    world.put(OWNER, "other", &bytes(3, 100_000));
    world.propose(OWNER, Operation::ReplaceKey);
    pass_days(&mut world, 28, &ROSTER);
    world.call(OWNER, |node| node.finish_put_with(upload, &film[500_000..])).unwrap();
    pass_days(&mut world, 90, &ROSTER);
    assert!(world.status(2).bytes < 1_010_000);
    assert_eq!(world.settled(SECOND, "film"), [film]);
    assert_eq!(world.settled(SECOND, "other"), [bytes(3, 100_000)]);
}

#[test]
fn a_release_spoils_no_proof_whether_the_device_proposed_it_or_slept_through_it() {
    let mut world = World::new(1);
    (0..40).for_each(|n| _ = world.put(OWNER, "note", &bytes(n, 10)));
    world.run();
    pass_days(&mut world, 1, &[SECOND]);
    world.only(&[OWNER, 2, 3, 4, 5, 6]);
    agree(&mut world, OWNER, Operation::Compact);
    pass_days(&mut world, 31, &[OWNER, 2, 3, 4, 5, 6]);
    world.only(&[]);
    world.pass(87 * DAY_S);
    // The guardians answer a challenge and approve the release in the same wake.
    world.wake(&[2, 3, 4, 5, 6, OWNER]);
    world.wake(&GUARDIANS);
    world.approve_all(&GUARDIANS);
    world.wake(&[GUARDIANS, GUARDIANS, GUARDIANS].concat());
    world.pass(8 * DAY_S);
    for (device, day) in [(OWNER, 118), (SECOND, 1)] {
        world.wake(&[device]);
        assert_eq!(space(&mut world, device).reclaimable_bytes, 0);
        let guardians = world.call(device, Node::health).unwrap().guardians;
        assert!(guardians.iter().all(|it| it.proved_s >= Some(1_800_000_000 + day * DAY_S)));
    }
}

#[test]
fn a_long_survey_and_a_large_release_go_on_in_steps_through_restarts() {
    let (mut world, phones) = (World::new(1), [OWNER, 2, 3, 4]);
    for device in [OWNER, SECOND] {
        let put = |node: &mut Node, n: u32| node.put(&n.to_string().as_str().into(), &[1; 600]);
        world.call(device, |node| (0..8_000).try_for_each(|n| put(node, n).map(drop))).unwrap();
        world.run_for(60_000);
    }
    world.only(&[]);
    world.pass(8 * DAY_S);
    let survey_rows = |world: &World| {
        let snapshot = world.peers[OWNER].disk.snapshot();
        let rows = snapshot.rows().filter(|(key, _)| key.get(5) == Some(&61));
        Vec::from_iter(rows.map(|(_, value)| value.to_vec()))
    };
    // Each wake is killed as soon as it has saved one more step.
    let steps = (0..10).position(|_| {
        let before = survey_rows(&world);
        world.restart(OWNER);
        world.set_online(OWNER, true);
        assert!((0..100).any(|_| {
            world.run_frames(1);
            survey_rows(&world) != before
        }));
        world.set_online(OWNER, false);
        survey_rows(&world).is_empty()
    });
    assert!(steps.is_some_and(|steps| steps > 1), "{steps:?}");
    pass_days(&mut world, 1, &phones);
    assert_eq!(space(&mut world, OWNER).waiting_bytes, 4_800_000);

    world.pass(UNASKED_WAIT_S);
    pass_days(&mut world, 2, &[OWNER, SECOND, 2, 3, 4]);
    let mut sizes = vec![world.status(5).bytes];
    world.set_online(5, true);
    while sizes[sizes.len() - 1] > sizes[0] - 4_000_000 {
        world.run_frames(1);
        sizes.push(world.status(5).bytes);
    }
    assert!(sizes.windows(2).all(|pair| pair[0] < pair[1] + 2_500_000), "{sizes:?}");
}

#[test]
fn scattered_edits_take_little_of_a_vault_and_all_go_in_time() {
    let (mut world, guardians) = (World::new(1), [2, 3, 4]);
    let edits = bytes(1, 30_000);
    let save = |node: &mut Node| {
        let key =
            |(n, byte): (usize, &u8)| if byte & 1 == 0 { n.to_string() } else { "hot".into() };
        edits
            .iter()
            .enumerate()
            .try_for_each(|it| node.put(&key(it).as_str().into(), b"v").map(drop))
    };
    world.call(OWNER, save).unwrap();
    world.run_for(60_000);
    world.only(&[]);
    world.propose(OWNER, Operation::Compact);
    world.wake(&[OWNER, 2, 3, 4]);
    world.approve_all(&guardians);
    world.wake(&[2, 3, 4, 2]);
    let vault_bytes = crate::history::vault_bytes(&world, 2);
    assert!((3_000..6_500).contains(&vault_bytes), "{vault_bytes}");

    // The proposal now survives only in the vaults.
    world.only(&[]);
    for peer in [2, 3, 4, PHONES] {
        world.peers[peer].disk.wipe();
        world.restart(peer);
    }
    pass_days(&mut world, 1, &GUARDIANS);
    world.run_for(60_000);
    assert_eq!(world.status(2).epoch, Some(1));
    pass_days(&mut world, 1, &ROSTER);
    world.pass(UNASKED_WAIT_S);
    pass_days(&mut world, 1, &ROSTER);
    assert_eq!(space(&mut world, OWNER).reclaimable_bytes, 0);
    assert!(world.status(2).epoch > Some(2), "it took more than one compaction");
}

#[test]
fn history_lists_no_value_that_a_release_has_half_dropped() {
    let mut world = World::new(1);
    world.put(OWNER, "film", &bytes(1, 6_000_000));
    world.put(OWNER, "film", b"short");
    world.run();
    pass_days(&mut world, 8, &ROSTER);
    world.pass(UNASKED_WAIT_S);
    world.wake(&[2, 3, 4, SECOND]);
    pass_days(&mut world, 2, &[OWNER, 2, 3, 4]);
    world.set_online(SECOND, true);
    assert!((0..1_000).any(|_| {
        world.run_frames(1);
        world.status(SECOND).bytes < 6_000_000
    }));
    assert!(world.status(SECOND).bytes > 1_000_000, "the release is under way");
    let versions = world.call(SECOND, |node| node.history(&"film".into(), None, 9)).unwrap();
    assert_eq!(Vec::from_iter(versions.iter().map(|it| it.bytes)), [5]);
}
