//! Cut links, absent phones, wrong clocks and strangers.

use kinfold_core::*;

use crate::agreement::change_guardians;
use crate::world::*;

const NEW: usize = SPARE[0];
/// The link of a peer whose frames a test writes, and the first bytes of its messages.
const LIAR: LinkId = LinkId(u64::MAX);
const FOR: u8 = 3;
const ASK: u8 = 5;
const HOLDS: u8 = 6;
const HAS: u8 = 7;
const MISSED: u8 = 12;
const ELSEWHERE: u8 = 26;
/// It names an empty digest, and none of its options.
const BARE_ASK: [u8; 15] = [ASK, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0];

#[test]
fn links_cut_after_each_frame_in_turn_still_converge() {
    for (relays, cut_after) in (0..160).map(|turn| (turn % 2, turn / 2 * 2)) {
        let mut world = World::new(relays);
        world.only(&[]);
        let saves =
            [world.put(OWNER, "photo", &bytes(1, 200_000)), world.put(OWNER, "note", b"hi")];
        let rotation = world.propose(SECOND, Operation::Rotate);
        world.cut_after = Some(cut_after);
        world.only(&[OWNER, SECOND, 2, 3, 4]);
        assert!(world.cut_after.is_none() || cut_after > 60, "the cut never came");
        assert!(saves.iter().all(|save| world.acked(OWNER, *save)) && world.done(SECOND, rotation));
        world.assert_equal(&[OWNER, SECOND, 2, 3, 4]);
    }
}

#[test]
fn a_recovery_over_short_windows_shows_progress_and_resumes() {
    let mut world = World::new(1);
    world.put(OWNER, "archive", &bytes(1, 12_000_000));
    world.run();
    let recovery = world.recover(NEW, &[2, 3, 4]);
    world.only(&GUARDIANS);
    world.frames.clear();
    let mut restored = vec![0];
    while !world.done(NEW, recovery) {
        assert!(restored.len() < 20, "{restored:?}");
        restored.push(world.call(NEW, Node::recovery_progress).unwrap().restored_bytes);
        world.set_online(NEW, true);
        world.run_frames(25);
        world.set_online(NEW, false);
        world.restart(NEW);
        world.run();
    }
    assert!(restored.is_sorted() && restored.len() > 4, "{restored:?}");
    let fetched: usize =
        world.frames.iter().filter(|(_, to, _)| *to == NEW).map(|(.., frame)| frame.len()).sum();
    assert!(fetched < 12_500_000, "{fetched}");
    assert_eq!(world.settled(NEW, "archive"), [bytes(1, 12_000_000)]);
}

/// Five times, the owner vanishes just after it has offered its facts.
fn leave_dead_offers(world: &mut World) {
    for _ in 0..5 {
        world.frames.clear();
        world.set_online(OWNER, true);
        let offers = |(from, _, frame): &(_, _, Vec<u8>)| {
            *from == OWNER && tap::describe(frame).contains("ask")
        };
        while !world.frames.iter().any(offers) {
            world.run_frames(1);
        }
        world.vanish(OWNER);
        world.run_for(100);
    }
}

#[test]
fn offers_on_dead_links_do_not_keep_a_mailbox_from_a_live_one() {
    let mut world = World::new(1);
    world.only(&[]);
    world.put(OWNER, "photo", &bytes(1, 100_000));
    leave_dead_offers(&mut world);
    assert_eq!(world.counters(PHONES).facts_stored, 0);
    world.set_online(OWNER, true);
    world.run_for(100);
    assert_eq!(world.counters(PHONES).facts_stored, 3);
}

#[test]
fn dead_links_do_not_take_turns_at_a_relays_last_transfer() {
    let mut world = World::with_limits(1, |limits| limits.transfers_max = 1);
    world.found(SPARE[0], &[], &GUARDIANS, 0);
    world.only(&[]);
    let before = world.counters(PHONES).facts_stored;
    for owner in [OWNER, SPARE[0]] {
        world.put(owner, "note", b"hi");
    }
    leave_dead_offers(&mut world);
    // Another journal waits too, so the dead offers go into the line when the first pull stalls.
    world.run_for(9_200);
    world.set_online(SPARE[0], true);
    world.run_for(2_000);
    world.set_online(OWNER, true);
    world.run_for(15_000);
    assert_eq!(world.counters(PHONES).facts_stored - before, 2);
}

#[test]
fn dead_links_do_not_take_turns_at_a_relays_window() {
    let mut world = World::with_limits(1, |limits| limits.window_bytes = 8 << 10);
    world.only(&[]);
    world.put(OWNER, "photo", &bytes(1, 100_000));
    world.wake(&[OWNER]);
    for _ in 0..4 {
        world.frames.clear();
        world.set_online(2, true);
        while !world
            .frames
            .iter()
            .any(|(from, _, frame)| *from == 2 && tap::describe(frame).contains("ask"))
        {
            world.run_frames(1);
        }
        world.vanish(2);
        world.run_for(100);
    }
    world.set_online(2, true);
    world.run_for(55_000);
    assert_eq!(world.status(2).facts, 3);
}

#[test]
fn wrong_clocks_change_no_state() {
    let mut world = World::new(2);
    for (turn, years) in [-50, 30, 0, -1, 200].into_iter().enumerate() {
        for (index, peer) in world.peers.iter_mut().enumerate() {
            peer.clock_s = years * 31_536_000 * (index as i64 % 3 - 1) / 4 + index as i64;
        }
        world.put(turn % 2, "note", &[turn as u8]);
        world.propose(turn % 2, Operation::Rotate);
        world.run();
        assert_eq!(
            [world.settled(OWNER, "note"), world.settled(SECOND, "note")],
            [[[turn as u8]]; 2]
        );
        world.assert_equal(&ROSTER);
    }
}

#[test]
fn a_guardian_that_missed_many_commits_catches_up_and_completes_the_quorum() {
    let mut world = World::new(2);
    world.set_online(6, false);
    for n in 0..40 {
        world.put(OWNER, "note", &[n]);
        world.propose(OWNER, Operation::Rotate);
        world.run();
    }
    world.only(&[]);
    let recovery = world.recover(NEW, &[4, 5, 6]);
    world.only(&[4, 5, 6, NEW]);
    assert!(world.done(NEW, recovery));
    assert_eq!(world.settled(NEW, "note"), [[39]]);
    world.assert_equal(&[4, 5, 6, NEW]);
}

#[test]
fn a_guardian_is_swapped_in_one_step_and_can_come_back() {
    let mut world = World::new(2);
    world.put(OWNER, "note", b"hello");
    for (leaver, newcomer) in [(6, NEW), (NEW, 6)] {
        let change = change_guardians(&mut world, &[2, 3, 4, 5], &[newcomer]);
        world.run();
        world.approve_all(&[2, 3, 4]);
        world.run();
        assert!(world.done(OWNER, change));
        assert_eq!(world.status(leaver).phase, Phase::Removed);
        world.assert_equal(&[OWNER, 2, newcomer]);
    }
}

#[test]
fn an_abandoned_recovery_blocks_neither_the_owner_nor_a_later_one() {
    let mut world = World::new(2);
    world.recover(NEW, &[2, 3]);
    world.run();
    let (save, rotation) =
        (world.put(OWNER, "note", b"hello"), world.propose(OWNER, Operation::Rotate));
    world.run();
    assert!(world.acked(OWNER, save) && world.done(OWNER, rotation));
    let later = world.recover(SPARE[1], &[2, 3, 4]);
    world.run();
    assert!(world.done(SPARE[1], later));
}

#[test]
fn holders_that_take_turns_being_away_cause_no_repair_traffic() {
    let mut world = World::new(2);
    world.put(OWNER, "photo", &bytes(1, 500_000));
    world.run();
    world.only(&[]);
    world.frames.clear();
    world.wake(&[2, 3, 4, 5, 6, OWNER, 6, 5, 4, 3, 2, SECOND]);
    for (.., frame) in &world.frames {
        let said = tap::describe(frame);
        let mut words = said.split("; ").filter_map(|it| it.split(' ').next());
        let compares = |it: &str| {
            it.is_empty()
                || it.ends_with(':')
                || ["ask", "check", "holds", "Stamp(Stamp", "TakesWarnings"].contains(&it)
        };
        assert!(frame.len() < 256 && words.all(compares), "{said}");
    }
}

#[test]
fn a_phone_outside_the_roster_is_given_nothing() {
    for relays in [0, 2] {
        let mut world = World::new(relays);
        world.put(OWNER, "note", b"hello");
        world.run();
        // An invitation names the journal and its phones, but nobody has seated this one.
        let invitation = world.call(OWNER, |node| node.invite(Role::Guardian)).unwrap();
        world.frames.clear();
        world.call(NEW, |node| node.accept(&invitation)).unwrap();
        world.run();
        let answers: Vec<_> = world.frames.iter().filter(|(_, to, _)| *to == NEW).collect();
        assert!(!answers.is_empty() && answers.iter().all(|(.., frame)| frame.len() < 48));
        assert_eq!((world.status(NEW).identity, world.status(NEW).facts), (None, 0));
    }
}

#[test]
fn a_relay_gets_nothing_while_it_is_off_the_list_and_serves_again_once_it_is_back() {
    let mut world = World::new(1);
    let relays = world.peers[OWNER].config.relays.clone();
    let stored = |world: &mut World| world.counters(PHONES).facts_stored;
    let list = |world: &mut World, relays: &[Contact]| {
        let set = |node: &mut Node| {
            node.set_signed_relays(relays.to_vec());
            Ok(())
        };
        world.call(OWNER, set).unwrap();
    };
    world.only(&[OWNER]);
    let before = stored(&mut world);
    list(&mut world, &[]);
    world.put(OWNER, "note", b"hello");
    world.run();
    assert_eq!(stored(&mut world), before);

    list(&mut world, &relays);
    world.run();
    assert_eq!(stored(&mut world), before + 1);
}

#[test]
fn a_long_fetch_gets_one_receipt_and_not_one_for_each_frame() {
    let mut world = World::new(1);
    world.only(&[OWNER, 2, 3]);
    let save = world.put(OWNER, "archive", &bytes(1, 4_000_000));
    world.run();
    let before = world.counters(4).vault_writes;
    world.only(&[OWNER, 4]);
    assert!(world.acked(OWNER, save));
    assert_eq!(world.counters(4).vault_writes, before + 1);
}

/// A message with its length before it.
fn message(bytes: &[u8]) -> Vec<u8> {
    [&postcard::to_allocvec(&(2 * bytes.len())).unwrap(), bytes].concat()
}

fn frame_about(journal: JournalId, messages: &[u8]) -> Vec<u8> {
    let naming = message(&postcard::to_allocvec(&(FOR, journal)).unwrap());
    [&EMPTY_FRAME[..], &naming, messages].concat()
}

/// Wakes guardian 2, which `liar` reaches before anyone else has answered.
fn meet_liar(world: &mut World, liar: usize) {
    let key = world.peers[liar].key;
    world.peers[2].online = true;
    let node = world.peers[2].node.as_mut().unwrap();
    node.set_online(true);
    node.link_up(LIAR, key);
}

fn lie(world: &mut World, journal: JournalId, messages: &[u8]) {
    world.call(2, |node| node.handle_frame(LIAR, &frame_about(journal, messages))).unwrap();
}

#[test]
fn a_peer_that_offers_facts_and_sends_none_cannot_hold_up_the_rest() {
    let mut world = World::new(1);
    world.only(&[OWNER]);
    let (journal, save) = (world.journal, world.put(OWNER, "photo", &bytes(1, 200_000)));
    world.only(&[OWNER, 3, 4]);
    meet_liar(&mut world, 6);
    lie(&mut world, journal, &message(&BARE_ASK));
    let offer = postcard::to_allocvec(&(HAS, vec![Head { seq: 99, ..save }], 0u64)).unwrap();
    for turn in 0..6 {
        lie(&mut world, journal, &message(&offer));
        world.run_for(1_000);
        assert!(turn > 0 || !world.acked(OWNER, save), "the liar never had the turn");
    }
    assert!(world.acked(OWNER, save));
}

/// It does so about the journal itself, or about another while it leaves the first unanswered.
#[test]
fn a_relay_that_answers_with_nothing_and_asks_to_be_asked_again_cannot_hold_up_the_other() {
    for is_about_another in [false, true] {
        let mut world = World::new(2);
        let other = world.found(SPARE[0], &[], &GUARDIANS, 0);
        world.run();
        world.only(&[OWNER]);
        let save = world.put(OWNER, "photo", &bytes(1, 200_000));
        world.only(&[OWNER, 3, 4]);
        world.set_online(PHONES, false);
        meet_liar(&mut world, PHONES);
        let journal = if is_about_another { other } else { world.journal };
        for turn in 0..6 {
            world.run_for(1_000);
            assert!(turn > 0 || !world.acked(OWNER, save), "the liar never had the turn");
            lie(
                &mut world,
                journal,
                &[message(&[HOLDS, 0, 0, 0, 0, 0, 0, 0, 0]), message(&[MISSED])].concat(),
            );
        }
        assert!(world.acked(OWNER, save), "about another: {is_about_another}");
    }
}

/// Decoded, each would take hundreds of bytes.
#[test]
fn a_frame_of_half_a_million_tiny_messages_ends_its_link() {
    let mut world = World::new(1);
    let frame = frame_about(world.journal, &message(&[MISSED]).repeat(500_000));
    let relay = world.peers[PHONES].relay.as_mut().unwrap();
    relay.link_up(LIAR, PeerKey([9; 32]));
    relay.handle_frame(LIAR, &frame).unwrap();
    assert!(relay.flush().unwrap().iter().any(|output| matches!(output, Output::Close(LIAR))));
}

#[test]
fn a_peer_that_asks_on_and_on_without_reading_is_dropped() {
    let mut world = World::new(1);
    // Only a frame's last question about each journal is answered.
    let mut frame = frame_about(world.journal, &message(&BARE_ASK));
    for number in 0..2_000 {
        let id = JournalId(kinfold_core::Hash::of("journal", &number).0);
        frame.extend(&frame_about(id, &message(&BARE_ASK))[8..]);
    }
    let relay = world.peers[PHONES].relay.as_mut().unwrap();
    relay.link_up(LIAR, PeerKey([9; 32]));
    let is_dropped = |_: &usize| {
        relay.handle_frame(LIAR, &frame).unwrap();
        relay.flush().unwrap().iter().any(|output| matches!(output, Output::Close(LIAR)))
    };
    assert!((0..1_000).find(is_dropped).is_some_and(|frames| frames > 0));
    assert!(world.counters(PHONES).bytes_sent < 5 << 20);
}

#[test]
fn a_mailbox_that_said_busy_is_not_dialled_before_its_time() {
    let mut world = World::new(1);
    world.only(&[]);
    world.peers[PHONES].config.limits.links_max = 1;
    world.restart(PHONES);
    world.set_online(3, true);
    world.run_for(10);
    world.set_online(2, true);
    let refusals = [0, 499, 1_001].map(|wait_ms| {
        world.run_for(wait_ms);
        world.counters(2).busy_received
    });
    assert!(refusals[..2] == [1, 1] && refusals[2] > 1, "{refusals:?}");
}

/// The relay sends the owner elsewhere six times, each link after `lasts_ms`. Returns the longest wait for the next.
fn longest_redial_ms(lasts_ms: u64) -> u64 {
    let mut world = World::new(1);
    world.only(&[OWNER]);
    let link_in =
        |world: &World| (0..1_000).map(LinkId).find(|it| world.peer(OWNER, *it) == Some(PHONES));
    let redial_ms = |_| {
        world.run_for(lasts_ms);
        let link = link_in(&world).unwrap();
        let (.., last) = world.frames.iter().rfind(|it| (it.0, it.1) == (PHONES, OWNER)).unwrap();
        let frame = [&last[..EMPTY_FRAME.len()], &message(&[ELSEWHERE])].concat();
        let (refused, start_ms) = (world.counters(OWNER).refused, world.now_ms());
        world.call(OWNER, |node| node.handle_frame(link, &frame)).unwrap();
        assert_eq!(world.counters(OWNER).refused, refused);
        while link_in(&world).is_none_or(|it| it == link) {
            world.run_for(10);
        }
        world.now_ms() - start_ms
    };
    (0..6).map(redial_ms).max().unwrap()
}

#[test]
fn being_sent_elsewhere_delays_the_next_dial_only_while_no_link_serves() {
    let waits_ms = [50, 1_000, 10_000].map(longest_redial_ms);
    assert!(waits_ms[0] >= 1_000 && waits_ms[1] < 300 && waits_ms[2] < 300, "{waits_ms:?}");
}

#[test]
fn a_cancelled_change_leaves_no_acceptance_to_hold_up_the_next() {
    let mut world = World::new(2);
    world.set_online(2, false);
    let stuck = change_guardians(&mut world, &[3, 4, 5, 6], &[2]);
    world.run();
    world.call(OWNER, |node| node.cancel(stuck)).unwrap();
    let change = change_guardians(&mut world, &[2, 3, 4, 5], &[NEW]);
    world.run();
    world.approve_all(&[3, 4, 5]);
    world.pass_a_week();
    assert!(world.done(OWNER, change));
}

#[test]
fn a_former_guardian_that_is_invited_again_dials_again() {
    let mut world = World::new(1);
    for phone in 0..PHONES {
        world.peers[phone].config.direct = Direct::Never;
        world.restart(phone);
    }
    for (newcomer, relay_restarts) in [(NEW, true), (6, false)] {
        let change = change_guardians(&mut world, &[2, 3, 4, 5], &[newcomer]);
        world.run();
        world.approve_all(&[2, 3, 4]);
        world.run();
        assert!(world.done(OWNER, change));
        if relay_restarts {
            world.restart(PHONES);
            world.run();
        }
    }
}

#[test]
fn a_phone_whose_pull_was_cut_off_does_not_say_that_it_has_caught_up() {
    let mut world = World::new(1);
    world.only(&[OWNER]);
    world.put(OWNER, "archive", &bytes(1, 8_000_000));
    world.run();
    world.only(&[]);
    world.set_online(2, true);
    world.run_frames(20);
    world.set_online(PHONES, false);
    world.run();
    assert!((1..8_000_000).contains(&world.status(2).bytes));
    assert!(!world.call(2, |node| Ok(node.is_caught_up())).unwrap());
    world.set_online(PHONES, true);
    world.run_for(20_000);
    assert!(
        world.status(2).bytes > 8_000_000 && world.call(2, |node| Ok(node.is_caught_up())).unwrap()
    );
}

#[test]
fn pushes_share_one_late_confirmation_unless_the_phone_is_in_a_hurry() {
    let mut world = World::new(1);
    world.only(&[OWNER]);
    // Frames that the owner has had since it began to save, and whether it is idle.
    let save_for = |world: &mut World, ms: u64| {
        world.frames.clear();
        for key in ["a", "b", "c"] {
            world.put(OWNER, key, b"hi");
            world.run_for(ms / 3);
        }
        let heard = world.frames.iter().filter(|(_, to, _)| *to == OWNER).count();
        (heard, world.call(OWNER, |node| Ok(node.is_idle())).unwrap())
    };
    assert_eq!(save_for(&mut world, 2_700), (1, true));
    assert_eq!(save_for(&mut world, 300), (0, false));
    let hurry = |node: &mut Node| {
        node.set_hurry(true);
        Ok(())
    };
    world.call(OWNER, hurry).unwrap();
    world.run_for(0);
    assert_eq!(world.call(OWNER, |node| Ok(node.is_idle())), Ok(true));
    assert_eq!(save_for(&mut world, 0), (3, true));
}
