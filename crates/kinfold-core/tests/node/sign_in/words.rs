//! When a mailbox stops counting its guardians' words.

use super::*;

fn is_current(world: &mut World) -> bool {
    let look_up = begin(world, None);
    let inquiries = [inquire(world, &look_up, RELAYS[0], |_| {})];
    look_up.finish(&inquiries, Some(&[])).unwrap().key_set.from_current_mailbox
}

#[test]
fn no_word_counts_for_a_home_that_the_relays_list_has_enlarged() {
    let mut world = World::new(1);
    world.only(&[]);
    let key = world.peers[RELAYS[0]].key;
    let list = [key, PeerKey([9; 32])].map(|key| Contact { key, address: None });
    for count in [1, 2] {
        let mailboxes = world.peers[RELAYS[0]].relay.as_ref().unwrap().mailboxes();
        mailboxes.follow_list(key, count as u64, &list[..count]);
        assert_eq!(is_current(&mut world), count == 1);
    }
}

#[test]
fn a_relays_slow_clock_revives_no_word() {
    for mut world in [World::new(1), crate::service::founded(1).0] {
        world.only(&[]);
        assert!(is_current(&mut world));
        world.pass(8 * 86_400);
        world.peers[RELAYS[0]].clock_s -= 3 * 86_400;
        assert!(!is_current(&mut world));
    }
}
