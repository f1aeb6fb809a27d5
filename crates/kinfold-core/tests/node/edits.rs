//! No edit vanishes without a word: histories, conditional saves, and who saved what.

use kinfold_core::*;

use crate::world::*;

fn latest(world: &mut World, phone: usize) -> Vec<Version> {
    world.call(phone, |node| node.get(&"note".into(), Scope::Latest)).unwrap()
}

fn saves(versions: &[Version]) -> Vec<Head> {
    versions.iter().map(|version| version.save).collect()
}

fn put_if(world: &mut World, value: &[u8], replaces: &[Head]) -> Result<Head> {
    world.call(OWNER, |node| node.put_if(&"note".into(), value, replaces))
}

#[test]
fn pages_of_any_size_give_the_whole_history_in_one_order() {
    let mut world = World::new(1);
    let (key, mut made) = (Key::from("note"), vec![world.put(OWNER, "note", b"original")]);
    for round in 0..150_u8 {
        match round % 20 {
            0 => world.only(&ROSTER),
            10 => world.only(&[]),
            _ => {}
        }
        let length = if round % 13 == 0 { 70_000 } else { 10 };
        made.push(world.put(
            [OWNER, SECOND][usize::from(round % 3 == 0)],
            "note",
            &bytes(round, length),
        ));
        if round % 7 == 0 {
            world.call(SECOND, |node| node.delete(&key)).unwrap();
        }
    }
    world.only(&ROSTER);
    let all = world.call(OWNER, |node| node.get(&key, Scope::History)).unwrap();
    assert_eq!(all.last().unwrap().save, made[0]);
    let mut found = saves(&all);
    found.sort();
    made.sort();
    assert_eq!(found, made);
    for (phone, count) in [(OWNER, 1), (SECOND, 7), (SECOND, 64)] {
        let mut paged: Vec<Version> = Vec::new();
        loop {
            let after = paged.last().map(|last| last.save);
            let page = world.call(phone, |node| node.history(&key, after.as_ref(), count)).unwrap();
            paged.extend_from_slice(&page);
            if page.len() < count {
                break;
            }
        }
        assert_eq!(paged, all);
    }
    let listed = world.call(OWNER, |node| node.list("", "", None, 10, Scope::History)).unwrap();
    assert_eq!((&listed[0].versions[..], listed[0].more), (&all[..64], true));
}

#[test]
fn a_conditional_save_replaces_only_what_it_names() {
    let mut world = World::new(1);
    let first = put_if(&mut world, b"first", &[]).unwrap();
    assert_eq!(put_if(&mut world, b"second", &[]), Err(Error::Conflict));
    world.run();
    let theirs = world.put(SECOND, "note", b"theirs");
    world.run();
    let facts = world.status(OWNER).facts;
    assert_eq!(put_if(&mut world, b"mine", &[first]), Err(Error::Conflict));
    assert_eq!(put_if(&mut world, &bytes(1, 200_000), &[first]), Err(Error::Conflict));
    assert_eq!(world.call(OWNER, |n| n.delete_if(&"note".into(), &[first])), Err(Error::Conflict));
    assert_eq!(world.status(OWNER).facts, facts);

    // An edit that has not arrived yet stays beside this one, and the next must name both.
    world.only(&[]);
    world.put(SECOND, "note", b"theirs again");
    let mine = put_if(&mut world, b"mine", &[theirs]).unwrap();
    world.only(&ROSTER);
    assert_eq!(put_if(&mut world, b"merged", &[mine]), Err(Error::Conflict));
    let both = saves(&latest(&mut world, OWNER));
    let merged = put_if(&mut world, b"merged", &[both[1], both[0]]).unwrap();
    world.call(OWNER, |node| node.delete_if(&"note".into(), &[merged])).unwrap();
    assert_eq!(put_if(&mut world, b"back", &[merged]), Err(Error::Conflict));
}

#[test]
fn a_streamed_conditional_save_fails_if_the_key_changes_before_it_finishes() {
    let mut world = World::new(1);
    let mut upload = world.call(OWNER, |node| node.begin_put_if(&"note".into(), &[])).unwrap();
    world.call(OWNER, |node| node.write(&mut upload, &bytes(1, 200_000))).unwrap();
    world.put(SECOND, "note", b"theirs");
    world.run();
    assert_eq!(world.call(OWNER, |node| node.finish_put(upload)), Err(Error::Conflict));
    assert_eq!(world.get(OWNER, "note", Scope::Latest).unwrap(), [b"theirs"]);
}

#[test]
fn a_version_names_its_device_after_that_has_left_and_its_time_orders_nothing() {
    let mut world = World::new(1);
    world.peers[OWNER].clock_s = 1_000_000;
    world.put(OWNER, "note", b"earlier, on a fast clock");
    world.run();
    world.put(SECOND, "note", b"later");
    world.run();
    world.propose(OWNER, Operation::RemoveDevice(world.peers[SECOND].key));
    world.run();
    let history = world.call(OWNER, |node| node.history(&"note".into(), None, 10)).unwrap();
    let authors: Vec<_> = history.iter().map(|it| (it.device, &*it.device_name)).collect();
    assert_eq!(
        authors,
        [(world.peers[SECOND].key, "phone-1"), (world.peers[OWNER].key, "phone-0")]
    );
    assert!(history[1].saved_s.unwrap() > history[0].saved_s.unwrap() + 999_000);
    assert_eq!(latest(&mut world, OWNER), history[..1]);
}

#[test]
fn a_phone_takes_up_another_identity_only_once_it_has_abandoned_its_data() {
    let mut world = World::new(1);
    world.put(OWNER, "note", b"old");
    world.run();
    assert!(world.call(SECOND, Node::abandon_identity).is_err());
    world.propose(OWNER, Operation::RemoveDevice(world.peers[SECOND].key));
    world.run();
    world.call(SPARE[0], Node::create_identity).unwrap();
    let invitation = world.call(SPARE[0], |node| node.invite(Role::Device)).unwrap();
    assert!(matches!(world.call(SECOND, Node::create_identity), Err(Error::Refused(_))));
    assert!(matches!(world.call(SECOND, |node| node.accept(&invitation)), Err(Error::Refused(_))));
    assert_eq!(world.settled(SECOND, "note"), [b"old"]);

    for _ in 0..2 {
        world.call(SECOND, Node::abandon_identity).unwrap();
        world.restart(SECOND);
        world.call(SECOND, Node::create_identity).unwrap();
        assert!(latest(&mut world, SECOND).is_empty());
        world.put(SECOND, "note", b"in a draft");
    }
}
