//! Names and addresses: who can read them, how a new one travels, and that none hides a newcomer.

use kinfold_core::*;

use crate::agreement::change_guardians;
use crate::world::*;

const NEW: usize = SPARE[0];

fn rename(world: &mut World, phone: usize, name: &str) {
    world.peers[phone].config.name = name.into();
    world.restart(phone);
    world.call(phone, |_| Ok(())).unwrap();
}

fn name_of(world: &mut World, viewer: usize, phone: usize) -> String {
    let (members, key) = (world.status(viewer).members, world.peers[phone].key);
    members.into_iter().find(|member| member.phone == key).unwrap().name
}

fn shows_a_card(bytes: &[u8]) -> bool {
    [&b"phone-"[..], b"phone:1"].iter().any(|it| bytes.windows(it.len()).any(|part| part == *it))
}

#[test]
fn no_frame_and_no_data_folder_shows_a_name_or_an_address() {
    let mut world = World::new(2);
    rename(&mut world, OWNER, "phone-renamed");
    let change = change_guardians(&mut world, &GUARDIANS[1..], &[NEW]);
    world.run();
    world.approve_all(&GUARDIANS);
    world.run();
    assert!(world.done(OWNER, change));
    world.enlist(OWNER, Role::Friend, &[SPARE[2]]);
    let recovery = world.recover(SPARE[1], &GUARDIANS[1..4]);
    world.run();
    assert!(world.done(SPARE[1], recovery));
    assert_eq!(name_of(&mut world, SPARE[1], NEW), "phone-7");
    assert_eq!(name_of(&mut world, NEW, SPARE[1]), "phone-8");

    assert!(!world.frames.iter().any(|(_, _, frame)| shows_a_card(frame)));
    for (index, peer) in world.peers.iter().enumerate() {
        let rows = peer.disk.store().scan(&[], &[u8::MAX], usize::MAX).unwrap();
        assert!(!rows.iter().any(|(_, value)| shows_a_card(value)), "the folder of {index}");
    }
}

#[test]
fn a_new_name_reaches_every_member_and_outlasts_the_seat_that_gave_it() {
    let mut world = World::new(2);
    world.only(&[]);
    rename(&mut world, OWNER, "Robin");
    rename(&mut world, 2, "Quinn");
    let replace = world.propose(OWNER, Operation::ReplaceKey);
    world.only(&[OWNER, 2, 3, 4]);
    assert!(world.done(OWNER, replace));
    for viewer in ROSTER {
        world.wake(&[viewer]);
        assert_eq!(world.status(viewer).owner, "Robin");
        assert_eq!([OWNER, 2].map(|it| name_of(&mut world, viewer, it)), ["Robin", "Quinn"]);
    }
    world.only(&(0..PHONES).collect::<Vec<_>>());
    world.recover(NEW, &GUARDIANS[..3]);
    world.run();
    assert_eq!([NEW, 6].map(|viewer| world.status(viewer).owner), ["Robin", "Robin"]);
    assert_eq!(name_of(&mut world, NEW, 2), "Quinn");
    rename(&mut world, NEW, "Ann");
    world.run();
    assert_eq!(world.status(6).owner, "Ann", "the only device names its owner");
}

#[test]
fn renaming_a_second_device_or_giving_no_name_leaves_the_owners_name() {
    let mut world = World::new(2);
    rename(&mut world, SECOND, "tablet");
    rename(&mut world, OWNER, "");
    world.run();
    assert_eq!([OWNER, SECOND].map(|it| name_of(&mut world, 2, it)), ["phone-0", "tablet"]);
    assert_eq!(world.status(2).owner, "phone-0");
}

#[test]
fn a_new_address_reaches_the_next_recovery_link() {
    let (mut world, address) = (World::new(2), "moved.test:2");
    world.peers[2].config.address = Some(address.into());
    world.restart(2);
    world.run();
    let journal = world.journal;
    let link = world.call(3, |node| node.recovery_link(journal)).unwrap();
    assert!(format!("{link:?}").contains(address));
}

#[test]
fn a_newcomer_cannot_hide_behind_a_familiar_name() {
    for (name, is_marked) in [("phone-2", true), ("Ph\u{43e}ne-3\u{200b}", true), ("Zed", false)] {
        let mut world = World::new(2);
        rename(&mut world, NEW, name);
        change_guardians(&mut world, &GUARDIANS[1..], &[NEW]);
        world.run();
        let question = world.call(3, Node::questions).unwrap().remove(0);
        let phones = |holders: &[Holder]| holders.iter().map(|it| it.phone).collect::<Vec<_>>();
        assert_eq!(phones(&question.joining), [world.peers[NEW].key]);
        assert_eq!(phones(&question.leaving), [world.peers[2].key]);
        let Subject::Holders { guardians, .. } = question.subject else { panic!() };
        let marked = guardians.iter().filter(|it| it.contains("new seat")).count();
        assert_eq!(marked, usize::from(is_marked), "{guardians:?}");
    }
}

#[test]
fn a_request_says_whose_identity_it_is_about_whatever_a_device_has_renamed_its_owner() {
    let mut world = World::new(2);
    let owner_in_request = |world: &mut World| {
        world.run();
        world.call(2, Node::questions).unwrap().remove(0).owner
    };
    world.propose(OWNER, Operation::Delete);
    assert_eq!(owner_in_request(&mut world), "phone-0");
    rename(&mut world, OWNER, "phone-7");
    assert_eq!(owner_in_request(&mut world), "phone-7 (renamed from \"phone-0\")");
    world.found(NEW, &[], &GUARDIANS, 0);
    let identity = world.status(OWNER).identity.unwrap();
    assert!(owner_in_request(&mut world).ends_with(&format!(", identity {identity:.12})")));
}

#[test]
fn a_guardian_is_told_when_the_owner_was_active_and_not_when_it_fetched() {
    const DAY_S: u64 = 24 * 3600;
    let mut world = World::new(2);
    let active_s = |world: &mut World| {
        world.recover(NEW, &[2]);
        world.call(2, Node::questions).unwrap()[0].owner_active_s.unwrap()
    };
    let founded_s = active_s(&mut world);
    world.only(&[]);
    world.pass(2 * DAY_S);
    world.put(OWNER, "note", b"her last");
    world.wake(&[OWNER]);
    world.only(&[]);
    world.pass(20 * DAY_S);
    world.wake(&[2]);
    assert_eq!((active_s(&mut world) - founded_s) / DAY_S, 2);
}

#[test]
fn a_chain_with_a_key_that_opens_no_card_does_not_verify() {
    let mut world = World::new(1);
    let (journal, identity) = (world.journal, world.status(OWNER).identity.unwrap());
    let chain = world.call(OWNER, |node| node.export_chain(journal)).unwrap();
    let mut json = serde_json::to_value(chain).unwrap();
    let verify = |json: &serde_json::Value| {
        serde_json::from_str::<Chain>(&json.to_string()).unwrap().verify(identity)
    };
    assert_eq!(verify(&json).unwrap().devices[0].name, "phone-0");
    json["card_keys"][0][1] = json["card_keys"][1][1].clone();
    assert!(matches!(verify(&json), Err(Error::Invalid(_))));
    // 0.6.0 exported a key for each seat, even if the seat's card was made with another.
    json["version"] = 2.into();
    assert!(verify(&json).is_ok());
}
