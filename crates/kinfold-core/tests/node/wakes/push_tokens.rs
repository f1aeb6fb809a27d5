//! A push token on a relay that the app has ceased to list.

use kinfold_core::{Node, PushBudget, PushToken, PushWays, Turns, Waking};

use crate::world::{PHONES, World};

const GUARDIAN: usize = 2;
const RELAY: usize = PHONES;

#[test]
fn a_former_relay_keeps_a_token_only_until_the_app_gives_that_up_and_gets_no_other() {
    for next in [None, Some("second-token")] {
        let mut world = World::new(1);
        let ways = PushWays { by_token: Some(Box::new(|_| Ok(()))), ..PushWays::default() };
        let relay = world.peers[RELAY].relay.as_ref().unwrap().mailboxes();
        relay.wake_phones(Waking::new(PushBudget::default(), ways, 0));
        world.only(&[]);
        set(&mut world, Some("first-token"));
        assert!(is_held_after_a_wake(&mut world, "first-token"));

        world.peers[GUARDIAN].config.relays.clear();
        world.kill(GUARDIAN);
        world.restart(GUARDIAN);
        assert!(is_held_after_a_wake(&mut world, "first-token"));
        set(&mut world, next);
        assert!(!is_held_after_a_wake(&mut world, "-token"), "{next:?}");
        assert_eq!(world.call(GUARDIAN, Node::push_status).unwrap().relays, []);
    }
}

fn set(world: &mut World, token: Option<&str>) {
    let token = token.map(|it| PushToken::Fcm { token: it.into() });
    let set = |node: &mut Node| match &token {
        Some(token) => node.set_push_token(token),
        None => node.remove_push_token(),
    };
    world.call(GUARDIAN, set).unwrap();
}

fn is_held_after_a_wake(world: &mut World, part: &str) -> bool {
    world.only(&[GUARDIAN]);
    let (now, relay) = (world.time(RELAY), world.peers[RELAY].relay.as_ref().unwrap());
    relay.mailboxes().plan_pushes(Turns::ALL, now).unwrap();
    world.run();
    world.only(&[]);
    let disk = world.peers[RELAY].disk.snapshot();
    disk.rows().any(|(_, row)| String::from_utf8_lossy(row).contains(part))
}
