//! A new journal that its relays have turned away is still new when they take it.

use kinfold_core::crypto::SigningSecret;

use super::*;

#[test]
fn a_journal_that_was_refused_is_still_new_whenever_a_wake_began_meanwhile() {
    let key = |byte| SigningSecret::from_bytes([byte; 32]);
    for frames in 0..8 {
        let mut world = World::unfounded(1, |_| {});
        world.peers[OWNER].config.direct = Direct::Never;
        world.restart(OWNER);
        world.only(&[]);
        let terms =
            PassTerms { operator: PeerKey(key(1).public()), secret: key(2), admitted: vec![] };
        world.peers[RELAY].relay.as_ref().unwrap().mailboxes().require_passes(terms);
        world.journal = world.found(OWNER, &[], &GUARDIANS, 0);
        let [wrong, right] = [3, 1].map(|it| Pass::issue(world.journal, &key(it)));
        world.call(OWNER, |node| node.set_pass(&wrong)).unwrap();
        world.set_online(OWNER, true);
        world.run_frames(frames);
        assert_eq!(sync(&mut world, OWNER), [(Cause::NoPass, Some(RELAY))]);
        world.call(OWNER, |node| node.set_pass(&right)).unwrap();
        assert_eq!(sync(&mut world, OWNER), [], "after {frames} frames");
    }
}
