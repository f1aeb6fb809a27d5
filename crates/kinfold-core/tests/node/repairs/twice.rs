//! R14 and R5 on real nodes, for every write of a key that follows a parked one. Damage may park
//! that write too. With its orphans, the key shows what it would if neither had been parked.

use itertools::iproduct;

use super::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Later {
    Nothing,
    Put,
    PutIfNew,
    Delete,
}

const LATER: [Later; 4] = [Later::Nothing, Later::Put, Later::PutIfNew, Later::Delete];

impl Later {
    /// The owner makes this write of `key`, whose `parked` value it cannot see. Returns what must show.
    fn write(
        self,
        world: &mut World,
        key: &str,
        parked: Vec<u8>,
        new: Vec<u8>,
    ) -> BTreeSet<Vec<u8>> {
        let key = Key::from(key);
        let expected = match self {
            Self::Nothing => Ok(vec![parked]),
            Self::Put => world.call(OWNER, |node| node.put(&key, &new)).map(|_| vec![new]),
            Self::PutIfNew => {
                world.call(OWNER, |node| node.put_if(&key, &new, &[])).map(|_| vec![parked, new])
            }
            Self::Delete => world.call(OWNER, |node| node.delete(&key)).map(|_| Vec::new()),
        };
        BTreeSet::from_iter(expected.unwrap())
    }
}

/// `between` other saves come before each write, so that either log may be the longer.
fn check(later: Later, is_parked_too: bool, between: [usize; 2], bytes_each: usize) {
    let mut world = World::new(1);
    let [first, second] = [1, 2].map(|seed| bytes(seed, bytes_each));
    world.only(&[]);
    let row = put_one_to_hit(&mut world);
    (0..between[0]).for_each(|_| _ = world.put(OWNER, "early", b"kept"));
    world.put(OWNER, "note", &first);
    hit(&mut world, OWNER, RUNS, row);
    world.wake(&[OWNER]);
    world.only(&[]);
    let row = put_one_to_hit(&mut world);
    let key = run_keys(&world).remove(row);
    (0..between[1]).for_each(|_| _ = world.put(OWNER, "late", b"kept"));
    let expected = later.write(&mut world, "note", first, second);
    if is_parked_too {
        let row = run_keys(&world).iter().position(|it| *it == key).unwrap();
        hit(&mut world, OWNER, RUNS, row);
    }
    world.only(&ROSTER);
    world.run_for(60_000);
    let shown = BTreeSet::from_iter(latest(&mut world, OWNER, "note"));
    assert!(shown == expected, "{later:?} {is_parked_too} {between:?}: {}", shown.len());
    meet_and_keep(&mut world, &ROSTER);
    for phone in [OWNER, SECOND] {
        let kept = world.settled(phone, "note");
        assert!(kept.len() == expected.len().min(1) && kept.iter().all(|it| expected.contains(it)));
        let others = ["early", "late"].map(|key| world.settled(phone, key).len());
        assert_eq!(others, between.map(|count| count.min(1)));
    }
}

#[test]
fn a_second_repair_changes_nothing_about_which_write_replaces_a_parked_one() {
    for (later, is_parked_too, between) in iproduct!(LATER, [false, true], [[2, 0], [0, 2]]) {
        check(later, is_parked_too, between, 8);
    }
}

#[test]
#[ignore = "wider bounds"]
fn nor_do_the_lengths_of_the_logs_or_of_the_values() {
    for (later, twice, early, late, bytes) in
        iproduct!(LATER, [false, true], 0..3, 0..3, [8, 100_000])
    {
        check(later, twice, [early, late], bytes);
    }
}

#[test]
fn a_second_repair_earlier_in_the_same_log_keeps_the_later_writes() {
    let mut world = World::new(1);
    world.only(&[]);
    let earlier = put_one_to_hit(&mut world);
    for key in ["first", "second", "pin", "secret"] {
        world.put(OWNER, key, b"old");
    }
    let later = put_one_to_hit(&mut world);
    world.put(OWNER, "pin", b"new");
    world.call(OWNER, |node| node.delete(&"secret".into())).unwrap();
    world.put(OWNER, "note", b"kept");
    hit(&mut world, OWNER, RUNS, later);
    // The rows that the first repair has parked come before those of the journal.
    hit(&mut world, OWNER, RUNS, 3 + earlier);
    meet_and_keep(&mut world, &ROSTER);
    assert_eq!(world.status(OWNER).lost_facts, 2);
    assert_eq!(world.settled(OWNER, "pin"), [b"new"]);
    assert!(world.settled(OWNER, "secret").is_empty());
}

/// The owner edits the other device's `pin`, and damage on both devices parks the edit. The owner
/// then writes `pin` again. If the first value `is_hit`, it can only come back from a guardian.
/// The edit `is_live` instead if it lists that value, and does not descend from it.
fn stand_in(is_live: bool, later: Later, is_parked_too: bool, is_hit: bool, bytes_each: usize) {
    let mut world = if is_live { World::new(1) } else { World::with_an_earlier_device(1) };
    let [first, second, third] = [1, 2, 3].map(|seed| bytes(seed, bytes_each));
    world.only(&[]);
    world.put(SECOND, "hit", b"lost");
    world.put(SECOND, "pin", &first);
    world.wake(if is_hit { &[SECOND, OWNER, 6] } else { &[SECOND, OWNER] });
    world.only(&[]);
    assert_eq!(latest(&mut world, OWNER, "pin"), [first]);
    world.put(OWNER, "pin", &second);
    wipe_relay(&mut world);
    if is_hit {
        let last = runs(&world, SECOND) - 1;
        hit(&mut world, SECOND, RUNS, last);
    }
    [OWNER, SECOND].into_iter().for_each(|phone| hit(&mut world, phone, RUNS, 0));
    world.wake(&[OWNER]);
    world.only(&[]);
    let row = put_one_to_hit(&mut world);
    let key = run_keys(&world).remove(row);
    let expected = later.write(&mut world, "pin", second.clone(), third);
    if is_parked_too {
        let row = run_keys(&world).iter().position(|it| *it == key).unwrap();
        hit(&mut world, OWNER, RUNS, row);
    }
    for awake in [&ROSTER[..6], &ROSTER] {
        world.only(awake);
        world.run_for(60_000);
        let shown = BTreeSet::from_iter(latest(&mut world, OWNER, "pin"));
        // An orphan hides no live value until it is kept.
        let has_orphans = !world.call(OWNER, |it| it.orphans_of(&"pin".into())).unwrap().is_empty();
        let mut all = expected.clone();
        all.extend((is_live && is_parked_too && has_orphans).then(|| second.clone()));
        assert!(shown == all, "{later:?} {is_parked_too} {is_hit}: {}", shown.len());
        // Keeping one of two concurrent values would end the other.
        if later != Later::PutIfNew {
            meet_and_keep(&mut world, awake);
            assert!(BTreeSet::from_iter(world.settled(SECOND, "pin")) == expected);
        }
    }
}

#[test]
fn what_a_parked_write_replaced_stays_replaced_whatever_follows_it() {
    for (later, twice, is_hit, bytes) in
        iproduct!(LATER, [false, true], [false, true], [8, 100_000])
    {
        stand_in(false, later, twice, is_hit, bytes);
    }
}

/// Among upgraded devices the edit lists the first value, so the other device's damage does not park it.
#[test]
fn what_a_write_has_listed_stays_replaced_whatever_damage_follows() {
    for (later, twice, is_hit, bytes) in iproduct!(
        [Later::Nothing, Later::Put, Later::Delete],
        [false, true],
        [false, true],
        [8, 100_000]
    ) {
        stand_in(true, later, twice, is_hit, bytes);
    }
}

/// The owner replaces the other device's pending `pin`, which both then lose. A guardian has it.
/// `next` happens once those who are `awake` have met.
fn edit_of_what_both_lost(awake: &[usize], next: impl Fn(&mut World)) -> BTreeSet<Vec<u8>> {
    let mut world = World::new(1);
    world.only(&[]);
    world.put(SECOND, "pin", b"old");
    world.wake(&[SECOND, OWNER, 6]);
    world.only(&[]);
    assert_eq!(latest(&mut world, OWNER, "pin"), [b"old"]);
    world.put(OWNER, "pin", b"new");
    wipe_relay(&mut world);
    [OWNER, SECOND].into_iter().for_each(|phone| hit(&mut world, phone, RUNS, 0));
    world.only(awake);
    next(&mut world);
    world.only(&ROSTER[..6]);
    world.run_for(60_000);
    assert!(latest(&mut world, OWNER, "pin").contains(&b"new".to_vec()), "it is no orphan");
    world.only(&ROSTER);
    world.run_for(60_000);
    world.settled(SECOND, "pin").into_iter().collect()
}

#[test]
fn an_orphan_is_taken_in_and_replaces_a_value_that_both_devices_lost_and_a_guardian_brings_back() {
    for awake in [&[SECOND][..], &ROSTER[..6]] {
        let pins = edit_of_what_both_lost(awake, |world| _ = world.put(SECOND, "other", b"any"));
        assert_eq!(pins, [b"new".to_vec()].into());
    }
    let put_if_new =
        |world: &mut World| world.call(SECOND, |node| node.put_if(&"pin".into(), b"default", &[]));
    let pins = edit_of_what_both_lost(&ROSTER[..6], |world| {
        meet_and_keep(world, &ROSTER[..6]);
        assert!(matches!(put_if_new(world), Err(Error::Conflict)));
    });
    assert_eq!(pins, [b"new".to_vec()].into());
    let pins = edit_of_what_both_lost(&[SECOND], |world| _ = put_if_new(world).unwrap());
    assert_eq!(pins, [b"new".to_vec(), b"default".to_vec()].into(), "the old value is back");
}

/// The edit lists the other device's `pin`. The owner loses both, and a guardian brings the edit back.
#[test]
fn what_a_lost_write_has_listed_stays_replaced_whatever_follows_it() {
    for (later, bytes_each) in iproduct!(LATER, [8, 100_000]) {
        let mut world = World::new(1);
        let [first, second, third] = [1, 2, 3].map(|seed| bytes(seed, bytes_each));
        world.only(&[]);
        let backup = world.peers[OWNER].disk.snapshot();
        world.put(SECOND, "pin", &first);
        world.wake(&[SECOND]);
        world.put(OWNER, "hit", b"lost");
        world.wake(&[OWNER]);
        assert_eq!(latest(&mut world, OWNER, "pin"), [first]);
        world.only(&[]);
        world.put(OWNER, "pin", &second);
        world.only(&[OWNER, 6]);
        world.only(&[]);
        wipe_relay(&mut world);
        world.peers[OWNER].disk.restore_data(&backup);
        world.restart(OWNER);
        world.wake(&[OWNER]);
        world.only(&[]);
        let expected = later.write(&mut world, "pin", second, third);
        world.only(&ROSTER);
        world.run_for(60_000);
        for phone in [OWNER, SECOND] {
            assert!(BTreeSet::from_iter(world.settled(phone, "pin")) == expected, "{later:?}");
        }
    }
}

#[test]
fn a_parked_write_comes_before_the_value_that_it_has_listed_whatever_their_clocks() {
    let mut world = World::new(1);
    world.only(&[]);
    world.peers[SECOND].clock_s += 3600;
    world.put(SECOND, "pin", b"first");
    world.wake(&[SECOND, OWNER]);
    world.only(&[]);
    let row = put_one_to_hit(&mut world);
    world.put(OWNER, "pin", b"second");
    hit(&mut world, OWNER, RUNS, row);
    world.only(&ROSTER);
    world.run_for(60_000);
    assert_eq!(latest(&mut world, OWNER, "pin"), [&b"first"[..], b"second"]);
    assert_eq!(world.get(OWNER, "pin", Scope::History).unwrap(), [&b"second"[..], b"first"]);
}

#[test]
fn a_key_keeps_its_acknowledged_value_until_the_write_that_stands_in_is_acknowledged() {
    let mut world = World::new(1);
    world.put(OWNER, "pin", b"first");
    world.run();
    world.only(&[]);
    let row = put_one_to_hit(&mut world);
    world.put(OWNER, "pin", b"second");
    hit(&mut world, OWNER, RUNS, row);
    world.wake(&[OWNER]);
    world.only(&[]);
    let third = bytes(3, 100_000);
    world.put(OWNER, "pin", &third);
    world.peers[OWNER].node.as_mut().unwrap().set_metered(true);
    world.only(&ROSTER);
    world.run_for(60_000);
    assert_eq!(world.settled(SECOND, "pin"), [b"first"]);
    world.peers[OWNER].node.as_mut().unwrap().set_metered(false);
    world.run_for(60_000);
    assert!(world.settled(SECOND, "pin") == [third]);
    assert_eq!(world.status(OWNER).lost_facts, 1, "only the save that was hit");
}

/// The later one is conditional, so it does not dismiss the earlier.
#[test]
fn no_clock_decides_which_of_two_parked_orphans_is_kept() {
    let mut world = World::new(1);
    world.only(&[]);
    let lost = put_one_to_hit(&mut world);
    world.put(OWNER, "pin", b"earlier");
    hit(&mut world, OWNER, RUNS, lost);
    world.wake(&[OWNER]);
    world.only(&[]);
    world.peers[OWNER].clock_s -= 86_400;
    let lost = put_one_to_hit(&mut world);
    world.call(OWNER, |node| node.put_if(&"pin".into(), b"later", &[])).unwrap();
    hit(&mut world, OWNER, RUNS, lost);
    assert_eq!(meet_and_keep(&mut world, &ROSTER), ["pin"]);
    assert_eq!(world.settled(SECOND, "pin"), [b"later"]);
}
