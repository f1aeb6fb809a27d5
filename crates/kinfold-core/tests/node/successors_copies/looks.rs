//! A wake looks through the former keys in steps, and then copies only what is left.

use super::*;

/// The table of the stored look.
const AUDITED: u8 = 105;

fn stored_look(world: &World) -> Vec<Vec<u8>> {
    let snapshot = world.peers[SECOND].disk.snapshot();
    let rows = snapshot.rows().filter(|(key, _)| key.get(5) == Some(&AUDITED));
    rows.map(|(_, value)| value.to_vec()).collect()
}

#[test]
fn a_joiner_that_is_killed_after_each_step_goes_on_and_brings_all_its_saves() {
    let mut world = World::new(0);
    let put = |node: &mut Node, n: u32| node.put(&format!("k{n:05}").as_str().into(), b"old");
    world.call(OWNER, |node| (0..9_000).try_for_each(|n| put(node, n).map(drop))).unwrap();
    world.run_for(60_000);
    world.only(&[]);
    succeed(&mut world);
    // The founder misses one that is acknowledged, and two that are pending.
    world.put(SECOND, "k00001", b"new");
    meet(&mut world, &GUARDIANS, &[SECOND]);
    world.put(SECOND, "k08999", b"new");
    delete(&mut world, SECOND, "k05000");
    found(&mut world);
    wake(&mut world, &[OWNER]);
    world.only(&NEXT);
    let steps = (1..10).find(|_| {
        let before = stored_look(&world);
        world.set_online(SECOND, true);
        assert!((0..10_000).any(|_| {
            world.run_frames(1);
            stored_look(&world) != before
        }));
        world.set_online(SECOND, false);
        world.restart(SECOND);
        world.get(SECOND, "k08999", Scope::Latest).unwrap() == [b"new"]
    });
    assert!(steps.is_some_and(|steps| steps > 1), "{steps:?}");
    wake(&mut world, &[SECOND, OWNER]);
    let values =
        ["k00001", "k00002", "k05000", "k08999"].map(|it| world.settled(OWNER, it).concat());
    assert_eq!(values, [&b"new"[..], b"old", b"", b"new"]);
    abandon(&mut world, SECOND).unwrap();
}
