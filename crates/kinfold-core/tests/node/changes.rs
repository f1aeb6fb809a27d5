//! A key that `changes` does not list reads as it did at the token.

use kinfold_core::mirror::Mirror;
use kinfold_core::*;

use crate::repairs::{RUNS, hit};
use crate::space::pass_days;
use crate::world::*;

/// The names that the owner's `mirror` is told of, or `None` for all. It is right afterwards.
fn follow(world: &mut World, mirror: &mut Mirror) -> Option<Vec<String>> {
    let (keys, more) = world.call(OWNER, |node| mirror.follow(node, usize::MAX)).unwrap();
    assert!(!more);
    assert_eq!(world.call(OWNER, |node| mirror.difference(node)).unwrap(), None);
    keys.map(|keys| keys.into_iter().map(|key| key.name).collect())
}

/// A world with the acknowledged key `old`, and the owner's mirror of it.
fn mirrored() -> (World, Mirror) {
    let (mut world, mut mirror) = (World::new(1), Mirror::default());
    world.put(OWNER, "old", b"value");
    world.run();
    assert_eq!(follow(&mut world, &mut mirror), None);
    (world, mirror)
}

#[test]
fn a_key_is_listed_when_it_is_written_and_when_that_is_acknowledged() {
    let (mut world, mut mirror) = mirrored();
    world.only(&[OWNER, SECOND]);
    world.put(OWNER, "photo", &bytes(1, 300_000));
    world.put(SECOND, "note", b"theirs");
    world.call(OWNER, |node| node.delete(&"old".into())).unwrap();
    world.run();
    for _ in 0..2 {
        assert_eq!(follow(&mut world, &mut mirror).unwrap(), ["note", "old", "photo"]);
        world.restart(OWNER);
        assert_eq!(follow(&mut world, &mut mirror), Some(Vec::new()));
        world.only(&ROSTER);
    }
}

#[test]
fn pages_pass_each_key_while_more_are_written_and_settle() {
    let (mut world, mut mirror) = mirrored();
    world.only(&[OWNER, SECOND]);
    for index in 0..20 {
        world.put([OWNER, SECOND][index % 2], &format!("{index}"), b"value");
    }
    world.run();
    for page in 0.. {
        let (keys, more) = world.call(OWNER, |node| mirror.follow(node, 3)).unwrap();
        assert!(keys.unwrap().len() <= 3 && page < 10);
        if page == 2 {
            world.put(OWNER, "0", b"edit");
            world.only(&ROSTER);
        }
        if !more {
            break;
        }
    }
    assert_eq!(follow(&mut world, &mut mirror), Some(Vec::new()));
}

#[test]
fn a_removal_lists_the_keys_whose_writes_it_orphans() {
    let (mut world, mut mirror) = mirrored();
    world.only(&[]);
    world.put(SECOND, "old", b"never acknowledged");
    world.only(&[OWNER, SECOND]);
    assert_eq!(follow(&mut world, &mut mirror).unwrap(), ["old"]);
    world.only(&[]);
    let phone = world.peers[SECOND].key;
    world.propose(OWNER, Operation::RemoveDevice(phone));
    world.only(&[&[OWNER], &GUARDIANS[..]].concat());
    assert_eq!(follow(&mut world, &mut mirror).unwrap(), ["old"]);
}

#[test]
fn a_fact_that_a_compaction_has_dropped_has_the_app_read_everything() {
    let (mut world, mut mirror) = mirrored();
    world.call(SECOND, |node| node.delete(&"old".into())).unwrap();
    world.put(SECOND, "note", b"first");
    world.put(SECOND, "note", b"second");
    world.run();
    let mut prompt = mirror.clone();
    assert_eq!(follow(&mut world, &mut prompt).unwrap(), ["note", "old"]);
    pass_days(&mut world, 130, &ROSTER);
    assert_eq!(follow(&mut world, &mut mirror), None);
    assert_eq!(follow(&mut world, &mut prompt), Some(Vec::new()));
}

#[test]
fn so_does_a_folder_that_is_put_back_to_the_time_of_the_token() {
    let (mut world, _) = mirrored();
    world.only(&[]);
    let backup = world.peers[OWNER].disk.snapshot();
    let token = world.call(OWNER, |node| node.changes(None, 1)).unwrap().token;
    world.put(OWNER, "old", b"read after the token was taken, and then lost");
    world.peers[OWNER].disk.restore_data(&backup);
    world.restart(OWNER);
    world.only(&ROSTER);
    assert_eq!(world.call(OWNER, |node| node.changes(Some(&token), 1)).unwrap().keys, None);
}

#[test]
fn and_a_save_behind_damage_that_comes_to_show_as_an_orphan() {
    let (mut world, mut mirror) = (World::new(1), Mirror::default());
    world.only(&[]);
    world.put(OWNER, "hit", b"lost");
    world.put(OWNER, "note", b"parked");
    follow(&mut world, &mut mirror);
    hit(&mut world, OWNER, RUNS, 0);
    for phones in [&[OWNER][..], &ROSTER] {
        world.only(phones);
        assert_eq!(follow(&mut world, &mut mirror), None);
    }
    assert_eq!(world.get(OWNER, "note", Scope::Latest).unwrap(), [b"parked"]);
    assert_eq!(follow(&mut world, &mut mirror), Some(Vec::new()));
}

#[test]
fn and_the_token_of_another_phone() {
    let (mut world, _) = mirrored();
    let token = world.call(SECOND, |node| node.changes(None, 1)).unwrap().token;
    assert_eq!(world.call(OWNER, |node| node.changes(Some(&token), 1)).unwrap().keys, None);
}

#[test]
fn pages_of_pending_keys_show_what_is_saved_and_acknowledged_between_them() {
    let mut world = World::new(1);
    (0..40).for_each(|index| _ = world.put(OWNER, &format!("settled {index}"), b""));
    world.run();
    world.only(&[]);
    for name in ["a", "b", "c", "e", "f", "g", "h"] {
        world.put(OWNER, name, b"");
    }
    let page = |world: &mut World, after: Option<&str>, count| {
        let list =
            |node: &mut Node| node.list_pending(&Key::default(), after, count, Scope::Latest);
        let (entries, next) = world.call(OWNER, list).unwrap();
        (String::from_iter(entries.into_iter().map(|it| it.key.name)), next.is_some())
    };
    assert_eq!(page(&mut world, None, 2), ("ab".into(), true));
    assert_eq!(page(&mut world, Some("b"), 1), ("c".into(), true));
    world.put(OWNER, "d", b"");
    assert_eq!(page(&mut world, Some("c"), 2), ("de".into(), true));
    assert_eq!(page(&mut world, Some("a"), 1), ("b".into(), true));
    assert_eq!(page(&mut world, Some("b"), 9), ("cdefgh".into(), false));
    assert_eq!(page(&mut world, None, 1), ("a".into(), true));
    world.only(&ROSTER);
    assert_eq!(page(&mut world, Some("a"), 9), (String::new(), false));
}

#[test]
fn a_folder_that_is_put_back_has_the_app_read_what_it_may_have_read_since_its_token() {
    let (mut world, _) = mirrored();
    let token = world.call(OWNER, |node| node.changes(None, 9)).unwrap().token;
    assert_eq!(world.call(OWNER, |node| node.changes(None, 9)).unwrap().token, token);
    world.put(SECOND, "note", b"first");
    world.run();
    world.call(OWNER, |node| node.get(&"note".into(), Scope::Latest)).unwrap();
    world.only(&[]);
    let folder = world.peers[OWNER].disk.snapshot();
    let page = world.call(OWNER, |node| node.changes(Some(&token), 9)).unwrap();
    assert_eq!(page.keys.unwrap(), ["note".into()]);
    world.put(SECOND, "note", b"second");
    world.only(&[OWNER, SECOND]);
    assert_eq!(world.get(OWNER, "note", Scope::Latest).unwrap(), [b"second"]);
    world.only(&[]);
    world.peers[OWNER].disk.restore_data(&folder);
    world.restart(OWNER);
    assert_eq!(world.get(OWNER, "note", Scope::Latest).unwrap(), [b"first"]);
    // The second time, the folder has counted as far again.
    for _ in 0..2 {
        let next = world.call(OWNER, |node| node.changes(Some(&page.token), 9)).unwrap();
        assert_eq!(next.keys, None);
    }
}
