//! A journal that its relays refuse gets a mailbox as soon as it can.

use std::collections::BTreeSet;

use kinfold_core::crypto::SigningSecret;

use super::*;

const OPERATOR: usize = 99;

fn secret(of: usize) -> SigningSecret {
    SigningSecret::from_bytes([of as u8; 32])
}

fn mailboxes_of(world: &World, relay: usize) -> &Mailboxes {
    world.peers[relay].relay.as_ref().unwrap().mailboxes()
}

fn require_passes(world: &World, relay: usize, admitted: Vec<JournalId>) {
    let (operator, secret) = (PeerKey(secret(OPERATOR).public()), secret(relay));
    mailboxes_of(world, relay).require_passes(PassTerms {
        issuers: vec![operator],
        secret,
        admitted,
    });
}

fn forbid_direct_links(world: &mut World) {
    for phone in ROSTER {
        world.peers[phone].config.direct = Direct::Never;
        world.restart(phone);
    }
}

#[test]
fn phones_that_stay_online_notice_that_a_ban_is_lifted() {
    let mut world = World::new(1);
    forbid_direct_links(&mut world);
    let save = world.put(OWNER, "note", b"hi");
    for (banned, is_acked) in [(BTreeSet::from([world.journal]), false), (BTreeSet::new(), true)] {
        mailboxes_of(&world, RELAY).ban(banned, world.time(RELAY)).unwrap();
        world.stir(RELAY);
        world.run_for(60_000);
        assert_eq!(world.acked(OWNER, save), is_acked);
    }
}

#[test]
fn a_journal_is_still_new_if_a_wake_began_while_its_pass_was_being_refused() {
    for frames in 0..8 {
        let mut world = World::unfounded(1, |_| {});
        world.only(&[]);
        forbid_direct_links(&mut world);
        require_passes(&world, RELAY, Vec::new());
        world.journal = world.found(OWNER, &[], &GUARDIANS, 0);
        let [wrong, right] = [1, OPERATOR].map(|by| Pass::issue(world.journal, &secret(by)));
        world.call(OWNER, |node| node.set_pass(&wrong)).unwrap();
        world.set_online(OWNER, true);
        world.run_frames(frames);
        begin(&mut world, OWNER);
        world.run();
        world.call(OWNER, |node| node.set_pass(&right)).unwrap();
        world.run();
        assert_eq!(sync(&mut world, OWNER), [], "after {frames} frames");
    }
}

#[test]
fn a_guardian_that_had_the_journal_from_its_owner_has_the_pass_too() {
    let mut world = World::unfounded(1, |_| {});
    world.set_online(RELAY, false);
    world.journal = world.found(OWNER, &[], &GUARDIANS, 0);
    let pass = Pass::issue(world.journal, &secret(OPERATOR));
    world.call(OWNER, |node| node.set_pass(&pass)).unwrap();
    world.only(&ROSTER);
    world.only(&[]);
    world.set_online(RELAY, true);
    require_passes(&world, RELAY, Vec::new());
    world.wake(&[2, 3]);
    world.only(&[]);
    assert_eq!(sync(&mut world, 4), []);
}

#[test]
fn a_journal_from_before_passes_gets_one_from_the_relay_that_it_has_left() {
    for (trusts, is_in_app) in [(true, true), (false, true), (true, false), (false, false)] {
        let mut world = World::new(2);
        world.only(&[]);
        let left = world.peers[OWNER].config.relays[1..].to_vec();
        for phone in ROSTER {
            let config = &mut world.peers[phone].config;
            config.relays.truncate(1);
            config.is_list_signed = true;
            config.spare_relays = if is_in_app { left.clone() } else { config.relays.clone() };
        }
        forbid_direct_links(&mut world);
        world.peers[RELAY].disk.wipe();
        world.restart(RELAY);
        require_passes(&world, RELAY, Vec::new());
        require_passes(&world, RELAY + 1, vec![world.journal]);
        let former = PeerKey(secret(RELAY + 1).public());
        mailboxes_of(&world, RELAY).trust_relays(trusts.then_some(former));
        mailboxes_of(&world, RELAY).name_former_relays(if is_in_app { vec![] } else { left });
        let cause = if trusts { Cause::Refilling } else { Cause::NoPass };
        assert_eq!(sync(&mut world, OWNER), [(cause, Some(RELAY))]);
    }
}
