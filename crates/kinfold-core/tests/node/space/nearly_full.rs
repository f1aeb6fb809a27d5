//! Deletes in a journal that other devices fill at the same time (R16).

use kinfold_core::*;

use super::{HOLDERS, QUOTA_BYTES};
use crate::deletion::pass_days;
use crate::world::*;

/// With this quota at the holders, the album uses up its device's allotment.
const LOWERED_BYTES: u64 = 550_000;

/// The second device is offline in a journal that is over half full, while the first fills all that holders take.
fn filled_meanwhile() -> World {
    filled_after(LOWERED_BYTES, |_| {})
}

fn filled_after(holders_bytes: u64, last_wake: fn(&mut World)) -> World {
    let mut world = World::with_limits(1, |limits| limits.journal_bytes_max = QUOTA_BYTES);
    world.put(SECOND, "album", &bytes(1, 600_000));
    world.put(OWNER, "note", b"old");
    world.run();
    last_wake(&mut world);
    world.set_quota(&[OWNER], 2 * QUOTA_BYTES);
    world.set_quota(&HOLDERS, holders_bytes);
    world.only(&[OWNER, 2, 3, 4, 5, 6]);
    world.put(OWNER, "other", &bytes(2, 560_000));
    world.run();
    world
}

fn delete(world: &mut World, key: &str) -> Head {
    world.call(SECOND, |node| node.delete(&key.into())).unwrap()
}

fn state(world: &mut World, save: Head) -> SaveState {
    world.call(SECOND, |node| node.save_state(&save)).unwrap()
}

#[test]
fn deletes_are_acknowledged_though_the_save_after_them_does_not_fit() {
    let mut world = filled_meanwhile();
    let deletes = ["album", "note"].map(|key| delete(&mut world, key));
    world.put(SECOND, "note", &bytes(3, 60_000));
    pass_days(&mut world, 0, &ROSTER);
    assert!(world.status(SECOND).pending_facts > 0);
    assert_eq!(deletes.map(|save| state(&mut world, save)), [SaveState::Acknowledged; 2]);
    assert!(world.settled(OWNER, "album").is_empty());
}

#[test]
fn saves_that_fit_do_not_share_a_run_with_a_later_one_that_does_not() {
    let mut world = filled_meanwhile();
    let saves = [world.put(SECOND, "title", b"small"), delete(&mut world, "album")];
    world.put(SECOND, "note", &bytes(3, 60_000));
    pass_days(&mut world, 0, &ROSTER);
    assert!(world.status(SECOND).pending_facts > 0);
    assert_eq!(saves.map(|save| state(&mut world, save)), [SaveState::Acknowledged; 2]);
}

#[test]
fn deletes_take_effect_though_a_new_key_adopts_them_with_a_save_that_does_not_fit() {
    let mut world = filled_after(LOWERED_BYTES, |world| {
        world.only(&[SECOND]);
        world.propose(SECOND, Operation::ReplaceKey);
        world.run();
    });
    let first = delete(&mut world, "album");
    world.put(SECOND, "film", &bytes(3, 60_000));
    delete(&mut world, "note");
    pass_days(&mut world, 0, &ROSTER);
    assert!(world.status(SECOND).pending_facts > 0);
    assert_eq!(state(&mut world, first), SaveState::Acknowledged);
    assert!(world.settled(OWNER, "album").is_empty() && world.settled(OWNER, "note").is_empty());
}

#[test]
fn a_delete_behind_a_put_that_passes_the_quota_is_acknowledged() {
    let mut world = filled_after(QUOTA_BYTES, |_| {});
    world.put(SECOND, "film", &bytes(3, 185_000));
    world.put(SECOND, "film", b"see the album");
    let save = delete(&mut world, "album");
    pass_days(&mut world, 0, &ROSTER);
    assert!(world.settled(OWNER, "album").is_empty());
    assert_eq!(state(&mut world, save), SaveState::Acknowledged, "the delete is still pending");
}
