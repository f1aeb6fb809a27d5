//! Going on after three guardians are lost.

use kinfold_cli::Kind;
use kinfold_cli::cluster::{GUARDIANS, OWNER, text};

use crate::support::World;

#[test]
fn an_owner_with_two_guardians_left_founds_a_successor_with_all_her_data() {
    let mut world = World::founded(1);
    let sample = world.save_sample();
    let former = world.ok(OWNER, &["status"])["own"]["identity"].take();
    GUARDIANS[2..].iter().for_each(|name| world.destroy(name).unwrap());
    world.ok(OWNER, &["put", "note", "pending"]);
    world.fails(Kind::NotFound, OWNER, &["abandon", "--former"]);
    world.ok(OWNER, &["succeed"]);
    assert_eq!(world.ok(OWNER, &["status"])["former"]["identity"], former);
    world.fails(Kind::Refused, OWNER, &["abandon", "--former"]);

    let invitation = text(&world.ok(OWNER, &["invite", "guardian"])["invitation"]);
    for name in [GUARDIANS[0], GUARDIANS[1], "gus", "hal", "ivy"] {
        let is_new = !GUARDIANS.contains(&name);
        if is_new {
            world.add_phone(name).unwrap();
            world.start(name).unwrap();
        }
        let accepted = world.ok(name, &["accept", &invitation]);
        assert_eq!(accepted["succession"]["former"]["identity"], former);
        assert_eq!(accepted["succession"]["is_held"], !is_new);
        world.ok(OWNER, &["admit", &text(&accepted["acceptance"])]);
    }
    world.ok(OWNER, &["found"]);
    assert_eq!(world.value(OWNER, "note"), b"pending");
    world.ok(OWNER, &["delete", "note", "--wait"]);
    world.ok(OWNER, &["wait"]);
    world.ok(OWNER, &["abandon", "--former"]);
    assert!(world.ok(OWNER, &["status"])["former"].is_null());
    world.assert_exports(OWNER, &sample);
}
