//! R1 on real nodes, in every order of a device's put, its removal, a sleeper's save and the wakes
//! between them. The removal goes through one relay, and all else through the other.

use itertools::{Itertools, iproduct};
use kinfold_core::*;

use super::{TABLET, remove};
use crate::world::*;

const NEAR: usize = PHONES;
const FAR: usize = PHONES + 1;
const NEW: usize = SPARE[1];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    TabletPuts,
    Removal,
    /// Two guardians who take no part in the removal wake, and then one who does.
    Receipts,
    SleeperWakes,
    SleeperHearsHome,
    SleeperSaves,
}

use Step::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum End {
    /// All but the tablet meet again.
    Calm,
    /// All is lost but these guardians.
    Recovery([usize; 3]),
}

/// What the devices have been told.
#[derive(Default)]
struct Told {
    put: Option<Head>,
    save: Option<Head>,
    acknowledged: Vec<Head>,
    /// The sleeper showed the put when it saved.
    had_read: bool,
    /// It knew that the put was acknowledged.
    had_receipts: bool,
    knew_of_removal: bool,
    follows_put: bool,
}

fn reach(world: &mut World, relays: &[usize]) {
    world.only(&[]);
    [NEAR, FAR].into_iter().for_each(|it| world.set_online(it, relays.contains(&it)));
}

fn shows_put(world: &mut World, phone: usize) -> bool {
    world.get(phone, "final", Scope::Latest).unwrap().contains(&b"tablet".to_vec())
}

fn play(world: &mut World, steps: &[Step], key: &str) -> Told {
    let mut told = Told::default();
    for step in steps {
        reach(world, &[NEAR]);
        match step {
            TabletPuts => {
                told.put = Some(world.put(TABLET, "final", b"tablet"));
                world.wake(&[TABLET]);
            }
            Removal => {
                reach(world, &[FAR]);
                let removal = remove(world, TABLET);
                world.only(&[OWNER, 2, 3, 4]);
                world.run_for(60_000);
                assert!(world.done(OWNER, removal));
            }
            Receipts => {
                world.wake(&[5, 6, 4]);
                world.wake(if told.put.is_some() { &[TABLET] } else { &[] });
            }
            SleeperWakes => world.wake(&[SECOND]),
            SleeperHearsHome => {
                reach(world, &[NEAR, FAR]);
                world.wake(&[SECOND]);
            }
            SleeperSaves => {
                told.had_read = shows_put(world, SECOND);
                let state = told.put.map(|put| world.call(SECOND, |node| node.save_state(&put)));
                told.had_receipts = state == Some(Ok(SaveState::Acknowledged));
                told.knew_of_removal = world.status(SECOND).epoch != Some(0);
                told.save = Some(world.put(SECOND, key, b"sleeper"));
                world.wake(&[SECOND]);
                let place = told.save.map(|it| (it.log, it.seq));
                let mut runs =
                    world.frames.iter().flat_map(|it| tap::lineages(&it.2, world.journal));
                let run = runs.find(|it| Some(it.place) == place).unwrap();
                told.follows_put = told.put.is_some_and(|put| run.parents.contains(&put));
            }
        }
        for (phone, save) in iproduct!([OWNER, SECOND, TABLET], told.put.iter().chain(&told.save)) {
            let state = world.call(phone, |node| node.save_state(save));
            told.acknowledged.extend((state == Ok(SaveState::Acknowledged)).then_some(*save));
        }
    }
    told
}

/// Returns the device that has the last word.
fn finish(world: &mut World, end: End) -> usize {
    reach(world, &[NEAR, FAR]);
    let End::Recovery(survivors) = end else {
        world.only(&ROSTER);
        world.run_for(60_000);
        return SECOND;
    };
    for relay in [NEAR, FAR] {
        world.peers[relay].disk.wipe();
        world.restart(relay);
    }
    let recovery = world.recover(NEW, &survivors);
    world.only(&[&survivors[..], &[NEW]].concat());
    world.run_for(60_000);
    assert!(world.done(NEW, recovery), "the recovery ends");
    NEW
}

/// The sleeper saves `key`. Returns whether that left a put an orphan which it had read, and which was
/// made before the removal.
fn check(steps: &[Step], key: &str, end: End) -> bool {
    let mut world = World::unfounded(2, |_| {});
    world.journal = world.found(OWNER, &[SECOND, TABLET], &GUARDIANS, 0);
    world.only(&[&ROSTER[..], &[TABLET]].concat());
    let told = play(&mut world, steps, key);
    let phone = finish(&mut world, end);
    let require = |holds: bool, property| assert!(holds, "{property}: {steps:?} {key} {end:?}");

    let [put, save] = [told.put, told.save].map(Option::unwrap);
    let mut is_settled =
        |it| world.call(phone, |node| node.save_state(&it)) == Ok(SaveState::Acknowledged);
    require(told.acknowledged.iter().all(|it| is_settled(*it)), "no acknowledged save is lost");
    let (has_put, has_save) = (is_settled(put), is_settled(save));
    let is_replaced = has_save && told.had_read && key == "final";
    let values = ["final", "other"].map(|it| world.settled(phone, it)).concat();
    let wanted = [(has_save, &b"sleeper"[..]), (has_put && !is_replaced, b"tablet")];
    let wanted = wanted.iter().filter(|it| it.0).map(|it| it.1);
    require(values.iter().sorted().eq(wanted), "a save replaces just what it was shown");

    let is_thiefs = steps.iter().find(|it| matches!(it, TabletPuts | Removal)) == Some(&Removal);
    require(!(is_thiefs && has_put), "a thief's put never settles");
    require(told.had_receipts || !told.follows_put, "a save descends from no pending put");
    require(
        told.follows_put || !told.had_receipts || told.knew_of_removal,
        "a save descends from a settled put",
    );
    if end == End::Calm {
        require(has_save, "the save of a device that stays is acknowledged");
        let is_orphan = shows_put(&mut world, phone) && world.status(phone).orphaned_saves == 1;
        let is_owed = told.had_read && !is_replaced;
        require(has_put || is_orphan || !is_owed, "a put that was read can still be kept");
    }
    has_save && told.had_read && !(has_put || is_thiefs || is_replaced)
}

/// Returns how many histories left such an orphan.
fn check_every_order(steps: &[Step], keys: &[&str], ends: &[End]) -> usize {
    let orders = steps.iter().copied().permutations(steps.len());
    iproduct!(orders, keys, ends).filter(|(steps, key, end)| check(steps, key, **end)).count()
}

#[test]
fn every_order_with_a_save_of_another_key() {
    let steps = [TabletPuts, Removal, SleeperWakes, SleeperHearsHome, SleeperSaves];
    assert!(check_every_order(&steps, &["other"], &[End::Calm]) > 0);
}

#[test]
fn every_order_with_an_edit() {
    let steps = [TabletPuts, Removal, Receipts, SleeperWakes, SleeperSaves];
    assert_eq!(check_every_order(&steps, &["final"], &[End::Calm]), 0);
}

#[test]
fn every_order_with_receipts_and_a_recovery() {
    let steps = [TabletPuts, Removal, Receipts, SleeperWakes, SleeperSaves];
    check_every_order(&steps, &["other"], &[End::Recovery([2, 3, 5])]);
}

#[test]
#[ignore = "takes minutes"]
fn every_order_of_all_steps() {
    let steps = [TabletPuts, Removal, Receipts, SleeperWakes, SleeperHearsHome, SleeperSaves];
    let ends = [End::Calm, End::Recovery([2, 3, 5]), End::Recovery([2, 5, 6])];
    println!("{} orphans", check_every_order(&steps, &["other", "final"], &ends));
}
