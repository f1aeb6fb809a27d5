//! Which phones sign, and what a look-up makes of mailboxes that are old, bad or at odds.

mod removals;
mod words;

use std::time::Duration;

use data_encoding::BASE64URL_NOPAD;
use kinfold_core::crypto::SigningSecret;
use kinfold_core::*;
use serde_json::{Value, json};

use crate::deletion::pass_days;
use crate::world::*;

const CLAIMS: &str = r#"{"aud": "app", "nonce": "n", "more": [1]}"#;
const RELAYS: [usize; 2] = [PHONES, PHONES + 1];
const OTHERS: [usize; 2] = [PHONES + 2, PHONES + 3];
/// What five words take at the start of an answer.
const WORDS_BYTES: usize = 5 * 106;
const LINK: LinkId = LinkId(u64::MAX);

fn sign(world: &mut World, phone: usize) -> Result<String> {
    world.call(phone, |node| node.sign(CLAIMS))
}

fn key() -> SigningSecret {
    SigningSecret::from_bytes([7; 32])
}

/// The clock of a server, which is right.
fn now_s(world: &World) -> u64 {
    world.time(SPARE[0]).wall_s
}

/// A look-up, and when it began.
struct Begun(LookUp, u64);

impl Begun {
    fn inquiry(&self, mailbox: Contact, key: &SigningSecret) -> Inquiry {
        self.0.inquiry(mailbox, key)
    }

    fn finish(self, inquiries: &[Inquiry], spares: Option<&[Inquiry]>) -> Result<LookedUp> {
        self.0.finish(inquiries, spares, self.1)
    }
}

fn begin(world: &mut World, earlier: Option<&LookedUp>) -> Begun {
    let identity = world.status(GUARDIANS[0]).identity.unwrap();
    Begun(LookUp::new(world.journal, identity, earlier.map(|it| &it.state)).unwrap(), now_s(world))
}

/// Runs an inquiry to its end, and lets `change` alter each frame of the relay's.
fn inquire(
    world: &mut World,
    look_up: &Begun,
    relay: usize,
    mut change: impl FnMut(&mut Vec<u8>),
) -> Inquiry {
    let mut inquiry =
        look_up.inquiry(Contact { key: world.peers[relay].key, address: None }, &key());
    let mut now = world.time(relay);
    let mut next = Next::Listen;
    relay_node(world, relay).set_time(now);
    while next != Next::End {
        relay_node(world, relay).link_up(LINK, PeerKey(key().public()));
        inquiry.begin();
        next = Next::Listen;
        while next == Next::Listen {
            let frames = inquiry.take_frames();
            assert!(!frames.is_empty(), "each side waits for the other");
            frames.iter().for_each(|it| relay_node(world, relay).handle_frame(LINK, it).unwrap());
            let mut outputs = relay_node(world, relay).flush().unwrap();
            // A relay of a cell answers after a round.
            for _ in 0..100 {
                if outputs.is_empty() {
                    now.monotonic_ms += 1;
                    outputs = flush_with_twins(world, relay, now);
                }
            }
            for output in outputs {
                if let (Output::Send(LINK, mut frame), Next::Listen) = (output, next) {
                    change(&mut frame);
                    next = inquiry.receive(&frame);
                }
            }
        }
        relay_node(world, relay).link_down(LINK);
    }
    inquiry
}

fn look_up(world: &mut World, earlier: Option<&LookedUp>) -> LookedUp {
    let look_up = begin(world, earlier);
    let inquiries = RELAYS.map(|relay| inquire(world, &look_up, relay, |_| {}));
    look_up.finish(&inquiries, None).unwrap()
}

/// The same for any identity.
pub fn look_up_in(world: &mut World, journal: JournalId, identity: IdentityId) -> LookedUp {
    let look_up = Begun(LookUp::new(journal, identity, None).unwrap(), now_s(world));
    let inquiries = RELAYS.map(|relay| inquire(world, &look_up, relay, |_| {}));
    look_up.finish(&inquiries, None).unwrap()
}

/// The epoch, the number of keys, whether a quorum has spoken for them, and the number of doubts.
fn summary(found: &LookedUp) -> (u64, usize, bool, usize) {
    let set = &found.key_set;
    (set.epoch, set.keys.len(), set.as_of.is_some(), found.doubts.len())
}

fn commit(world: &mut World, operation: Operation) {
    let id = world.propose(OWNER, operation);
    world.run_for(60_000);
    assert!(world.done(OWNER, id));
}

fn remove_second(world: &mut World) {
    commit(world, Operation::RemoveDevice(world.peers[SECOND].key));
}

fn relay_node(world: &mut World, relay: usize) -> &mut RelayNode {
    world.peers[relay].relay.as_mut().unwrap()
}

/// Carries what the relays of a cell have for each other, and returns what `relay` has for others.
fn flush_with_twins(world: &mut World, relay: usize, now: Time) -> Vec<Output> {
    let site = |world: &World, host: usize| Some(world.peers[host].membership.as_ref()?.site);
    let twins =
        Vec::from_iter((0..world.peers.len()).filter_map(|it| Some((site(world, it)?, it))));
    for &(from, twin) in &twins {
        relay_node(world, twin).set_time(now);
        (twin != relay).then(|| relay_node(world, twin).flush().unwrap());
        for output in relay_node(world, twin).take_twin_outputs() {
            let TwinOutput::Send(to, lane, frame) = output else { panic!("{output:?}") };
            let to = twins.iter().find(|it| it.0 == to).unwrap().1;
            relay_node(world, to).handle_twin_frame(from, lane, &frame).unwrap();
        }
    }
    relay_node(world, relay).set_time(now);
    relay_node(world, relay).flush().unwrap()
}

#[test]
fn both_ids_open_the_commits_but_no_fact_or_name_and_the_journals_id_alone_opens_nothing() {
    let mut world = World::new(2);
    world.put(OWNER, "note", b"secret");
    commit(&mut world, Operation::Rotate);
    let (journal, status) = (world.journal, world.status(OWNER));
    let identity = status.identity.unwrap();
    for guess in [identity, IdentityId([1; 32])] {
        let (look_up, mut heard) =
            (Begun(LookUp::new(journal, guess, None).unwrap(), 0), Vec::new());
        inquire(&mut world, &look_up, RELAYS[0], |frame| {
            assert!(tap::lineages(frame, journal).is_empty());
            heard.extend_from_slice(frame);
        });
        let has = |bytes: &[u8]| heard.windows(bytes.len()).any(|it| it == bytes);
        assert!(guess == identity || !has(&identity.0));
        for member in &status.members {
            assert_eq!(has(&member.phone.0), guess == identity);
            assert!(!has(member.name.as_bytes()));
        }
    }
}

#[test]
fn a_token_has_the_claims_and_the_identity_and_signing_stores_nothing() {
    let mut world = World::new(2);
    let (identity, before) = (world.status(OWNER).identity, world.peers[OWNER].disk.snapshot());
    let token = sign(&mut world, OWNER).unwrap();
    assert!(world.peers[OWNER].disk.snapshot().rows().eq(before.rows()));
    let part = |index| -> Value {
        let part: &str = token.split('.').nth(index).unwrap();
        serde_json::from_slice(&BASE64URL_NOPAD.decode(part.as_bytes()).unwrap()).unwrap()
    };
    let set = look_up(&mut world, None).key_set;
    assert_eq!(part(0), json!({ "alg": "EdDSA", "typ": "kinfold+jwt", "kid": set.keys[0].kid }));
    assert_eq!(part(1), json!({ "iss": identity, "aud": "app", "nonce": "n", "more": [1] }));
    let jwk = |Jwk { kid, .. }: &Jwk| {
        let x = BASE64URL_NOPAD.encode(&kid.0);
        json!({ "kid": kid, "kty": "OKP", "crv": "Ed25519", "alg": "EdDSA", "use": "sig", "x": x })
    };
    let keys = [jwk(&set.keys[0]), jwk(&set.keys[1])];
    assert_eq!(
        serde_json::from_str::<Value>(&set.to_json()).unwrap(),
        json!({ "keys": keys, "identity": identity, "epoch": 0, "generation": 0, "as_of": set.as_of.unwrap() })
    );
}

#[test]
fn bad_claims_are_refused_with_their_cause() {
    let mut world = World::new(1);
    let long = json!({ "aud": "a", "nonce": "n".repeat(limits::CLAIMS_BYTES_MAX) }).to_string();
    for (claims, cause) in [
        ("[]", "JSON object"),
        (r#"{"nonce": "n"}"#, "`aud`"),
        (r#"{"aud": ["a", "b"], "nonce": "n"}"#, "`aud`"),
        (r#"{"aud": "a", "nonce": ""}"#, "`nonce`"),
        (r#"{"aud": "a", "nonce": "n", "iss": "me"}"#, "`iss`"),
        (&long, "limit"),
    ] {
        let signed = world.call(OWNER, |node| node.sign(claims));
        assert!(matches!(&signed, Err(Error::Invalid(why)) if why.contains(cause)), "{signed:?}");
    }
}

#[test]
fn only_an_active_device_signs() {
    let [draft, recovering, ..] = SPARE;
    let mut world = World::new(1);
    assert!(matches!(sign(&mut world, GUARDIANS[0]), Err(Error::NotFound(_))));
    world.call(draft, Node::create_identity).unwrap();
    assert!(matches!(sign(&mut world, draft), Err(Error::Refused(_))));
    assert!(sign(&mut world, OWNER).is_ok() && sign(&mut world, SECOND).is_ok());

    world.only(&[]);
    let disk = &world.peers[SECOND].disk;
    disk.restore_everything(&disk.snapshot());
    world.restart(SECOND);
    assert_eq!(sign(&mut world, SECOND), Err(Error::Busy(Busy::SeatLost)));

    // It does not sign between its commit and the end of its recovery, though it has the seat.
    let (recovery, mut had_seat) = (world.recover(recovering, &GUARDIANS[..3]), false);
    for phone in [recovering, 2, 3, 4].into_iter().cycle().take(40) {
        match sign(&mut world, recovering) {
            Err(Error::Busy(Busy::Recovering(progress))) => had_seat |= progress.committed,
            signed => assert!(signed.is_ok() && world.done(recovering, recovery), "{signed:?}"),
        }
        world.wake(&[phone]);
    }
    assert!(had_seat && sign(&mut world, recovering).is_ok());
    world.wake(&[OWNER]);
    assert!(matches!(sign(&mut world, OWNER), Err(Error::Refused(_))));
}

#[test]
fn a_look_up_takes_the_longer_chain_and_never_goes_back() {
    let mut world = World::new(2);
    let first = look_up(&mut world, None);
    let old = RELAYS.map(|relay| world.peers[relay].disk.snapshot());
    remove_second(&mut world);
    world.only(&[]);
    let removed = look_up(&mut world, Some(&first));
    assert_eq!((summary(&first), summary(&removed)), ((0, 2, true, 0), (1, 1, true, 0)));
    let put_back = |world: &mut World, index: usize| {
        world.peers[RELAYS[index]].disk.restore_blocks(&old[index]);
        world.restart(RELAYS[index]);
    };
    put_back(&mut world, 0);
    for earlier in [None, Some(&first), Some(&removed)] {
        assert_eq!(summary(&look_up(&mut world, earlier)), (1, 1, true, 1));
    }
    put_back(&mut world, 1);
    assert_eq!(summary(&look_up(&mut world, Some(&removed))), (1, 1, true, 2));
}

#[test]
fn mailboxes_that_were_down_are_doubted_only_while_one_is_silent() {
    let mut world = World::new(2);
    world.only(&[]);
    RELAYS.into_iter().for_each(|relay| world.kill(relay));
    world.pass(3600);
    RELAYS.into_iter().for_each(|relay| world.restart(relay));
    assert_eq!(summary(&look_up(&mut world, None)), (0, 2, true, 0));

    let look_up = begin(&mut world, None);
    let silent =
        look_up.inquiry(Contact { key: world.peers[RELAYS[1]].key, address: None }, &key());
    let inquiries = [inquire(&mut world, &look_up, RELAYS[0], |_| {}), silent];
    assert_eq!(summary(&look_up.finish(&inquiries, None).unwrap()), (0, 2, true, 1));
}

#[test]
fn a_device_that_was_removed_through_a_spare_does_not_make_its_mailboxes_current() {
    let mut world = World::unfounded(3, |_| {});
    for phone in ROSTER {
        let config = &mut world.peers[phone].config;
        (config.spare_relays, config.direct) = (config.relays.split_off(2), Direct::Never);
        world.restart(phone);
    }
    world.journal = world.found(OWNER, &[SECOND], &GUARDIANS, 0);
    world.only(&ROSTER);
    world.only(&[]);
    RELAYS.into_iter().for_each(|relay| world.kill(relay));
    world.only(&[&GUARDIANS[..], &[OWNER]].concat());
    remove_second(&mut world);
    world.only(&[]);
    RELAYS.into_iter().for_each(|relay| world.restart(relay));
    for (phones, keys, expected) in
        [(&[SECOND][..], 2, (1, 1, true, 2)), (&GUARDIANS, 1, (1, 1, true, 0))]
    {
        world.wake(phones);
        let [unnamed, named] = [(); 2].map(|()| begin(&mut world, None));
        let mut inquiries = RELAYS.map(|relay| inquire(&mut world, &named, relay, |_| {}));
        inquiries.iter_mut().for_each(Inquiry::note_signed_list);
        let found = unnamed.finish(&inquiries, None).unwrap();
        assert!(
            found.key_set.keys.len() == keys && found.doubts.iter().any(|it| it.contains("spares"))
        );
        let spare = [inquire(&mut world, &named, OTHERS[0], |_| {})];
        assert_eq!(summary(&named.finish(&inquiries, Some(&spare)).unwrap()), expected);
    }
}

#[test]
fn as_of_stays_before_a_removal_over_direct_links() {
    let mut world = World::new(2);
    world.only(&[]);
    let before_s = now_s(&world);
    RELAYS.into_iter().for_each(|relay| world.kill(relay));
    world.only(&[&GUARDIANS[..], &[OWNER]].concat());
    remove_second(&mut world);
    world.only(&[]);
    RELAYS.into_iter().for_each(|relay| world.restart(relay));
    world.pass(2 * 24 * 3600);
    world.wake(&[SECOND]);
    let set = look_up(&mut world, None).key_set;
    assert!(set.keys.len() == 2 && set.as_of.is_some_and(|it| it <= before_s));
}

#[test]
fn a_mailbox_that_alters_a_commit_changes_no_key_and_fails_no_look_up() {
    let mut world = World::new(2);
    commit(&mut world, Operation::Rotate);
    let rotated = look_up(&mut world, None);
    remove_second(&mut world);
    world.only(&[]);
    // One is in the first commit that it sends, and the other in the last.
    let changes: [fn(&mut Vec<u8>); 2] =
        [|it| it[43 + WORDS_BYTES] ^= 1, |it| *it.iter_mut().nth_back(400).unwrap() ^= 1];
    for (change, earlier) in itertools::iproduct!(changes, [None, Some(&rotated)]) {
        let look_up = begin(&mut world, earlier);
        let bad = inquire(&mut world, &look_up, RELAYS[0], change);
        let inquiries = [bad, inquire(&mut world, &look_up, RELAYS[1], |_| {})];
        let found = look_up.finish(&inquiries, None).unwrap();
        assert_eq!(summary(&found), (2, 1, true, 1));
        assert!(found.doubts[0].contains("does not verify"), "{:?}", found.doubts);
    }
}

#[test]
fn chains_that_differ_are_an_error() {
    // The same guardians sign another first commit in each.
    let (mut one, mut other) = (World::new(2), World::new(2));
    remove_second(&mut one);
    (0..2).for_each(|_| commit(&mut other, Operation::Rotate));
    let earlier = look_up(&mut one, None);

    let between = begin(&mut one, None);
    let inquiries = [&mut one, &mut other].map(|it| inquire(it, &between, RELAYS[0], |_| {}));
    assert!(matches!(between.finish(&inquiries, None), Err(Error::Refused(_))));
    let since = begin(&mut one, Some(&earlier));
    let inquiries = [inquire(&mut other, &since, RELAYS[0], |_| {})];
    assert!(matches!(since.finish(&inquiries, None), Err(Error::Refused(_))));
}

#[test]
fn a_chain_that_differs_is_an_error_though_it_is_shorter_than_the_earlier_one() {
    let (mut short, mut long) = (World::new(2), World::new(2));
    remove_second(&mut short);
    let mut earlier = look_up(&mut long, None);
    for _ in 0..3 {
        commit(&mut long, Operation::Rotate);
        earlier = look_up(&mut long, Some(&earlier));
        earlier.state = earlier.state.to_string().parse().unwrap();
    }
    let since = begin(&mut long, Some(&earlier));
    let inquiries = [inquire(&mut short, &since, RELAYS[0], |_| {})];
    assert!(matches!(since.finish(&inquiries, None), Err(Error::Refused(_))));
}

#[test]
fn a_halted_identity_has_no_keys_to_trust_and_both_winners_hear_of_it() {
    let (mut world, [one, two, ..]) = (World::new(2), SPARE);
    world.only(&[]);
    let mut states = vec![look_up(&mut world, None)];
    // Put back block by block, guardian 4 signs both sides.
    let snapshot = world.peers[4].disk.snapshot();
    for (phone, guardians) in [(one, [2, 3, 4]), (two, [4, 5, 6])] {
        world.peers[4].disk.restore_blocks(&snapshot);
        RELAYS.into_iter().for_each(|relay| world.peers[relay].disk.wipe());
        for peer in [4, phone].into_iter().chain(RELAYS) {
            world.peers[peer].config.direct = Direct::Never;
            world.restart(peer);
        }
        let recovery = world.recover(phone, &guardians);
        world.only(&[&guardians[..], &[phone]].concat());
        world.run_for(60_000);
        assert!(world.done(phone, recovery));
        world.only(&[]);
    }
    states.push(look_up(&mut world, None));
    world.wake(&[2, 3, 4, 5, 6, two, one]);
    for (earlier, relay) in itertools::iproduct!(states.iter().map(Some).chain([None]), RELAYS) {
        let look_up = begin(&mut world, earlier);
        let inquiries = [inquire(&mut world, &look_up, relay, |_| {})];
        let found = look_up.finish(&inquiries, None).map(|it| it.key_set);
        assert!(
            matches!(&found, Err(Error::Refused(it)) if it.contains("two chains")),
            "{found:?}"
        );
    }
    assert_eq!([one, two].map(|phone| world.status(phone).phase), [Phase::Halted; 2]);

    // A mailbox whose proof does not verify has shown nothing.
    let look_up = begin(&mut world, None);
    let inquiries = [inquire(&mut world, &look_up, RELAYS[0], |it| it[100 + WORDS_BYTES] ^= 1)];
    assert!(!look_up.finish(&inquiries, None).is_ok_and(|it| it.doubts.is_empty()));
    assert!(!matches!(begin(&mut world, None).finish(&inquiries, None), Err(Error::Refused(_))));
}

#[test]
fn a_chain_of_many_frames_arrives_and_only_its_end_does_the_next_time() {
    let mut world = World::new(2);
    (0..150).for_each(|_| commit(&mut world, Operation::Rotate));
    world.only(&[]);
    let mut measure = |earlier| {
        let before = world.counters(RELAYS[0]).bytes_sent;
        let found = look_up(&mut world, earlier);
        assert_eq!(summary(&found), (150, 2, true, 0));
        (found, world.counters(RELAYS[0]).bytes_sent - before)
    };
    let (first, first_bytes) = measure(None);
    let (_, next_bytes) = measure(Some(&first));
    assert!(first_bytes > limits::FRAME_BYTES_FULL as u64, "{first_bytes}");
    assert!(next_bytes < 2_000, "{next_bytes}");
}

#[test]
fn a_deleted_identity_has_no_keys() {
    let mut world = World::new(2);
    let first = look_up(&mut world, None);
    world.propose(OWNER, Operation::Delete);
    world.run_for(60_000);
    world.approve_all(&GUARDIANS);
    world.run_for(60_000);
    [30, 1].into_iter().for_each(|days| pass_days(&mut world, days, &ROSTER));
    assert!(matches!(sign(&mut world, OWNER), Err(Error::Refused(_))));
    for earlier in [None, Some(&first)] {
        let set = look_up(&mut world, earlier).key_set;
        assert!(set.keys.is_empty() && set.as_of == Some(now_s(&world)));
    }
}

#[test]
fn a_state_is_read_back_only_whole_and_for_its_own_identity() {
    let mut world = World::new(2);
    let found = look_up(&mut world, None);
    let text = found.state.to_string();
    let state: KeyState = format!("{text}\n").parse().unwrap();
    assert_eq!(state.to_string(), text);
    assert!(LookUp::new(world.journal, found.key_set.identity, Some(&state)).is_ok());
    assert!(LookUp::new(world.journal, IdentityId([1; 32]), Some(&state)).is_err());
    for damaged in ["", &text[..text.len() - 4], &text.replacen('A', "B", 1)] {
        assert!(matches!(damaged.parse::<KeyState>(), Err(Error::Invalid(_))));
    }
}

#[test]
fn a_service_is_not_current_while_a_spare_that_was_named_is_silent() {
    let mut world = crate::cells::founded();
    for has_spare in [false, true] {
        let look_up = begin(&mut world, None);
        let inquiries = [inquire(&mut world, &look_up, RELAYS[0], |_| {})];
        let silent = look_up.inquiry(Contact { key: PeerKey([9; 32]), address: None }, &key());
        let spares = Vec::from_iter(has_spare.then_some(silent));
        assert_eq!(
            look_up.finish(&inquiries, Some(&spares)).unwrap().doubts.is_empty(),
            !has_spare
        );
    }
}

#[test]
fn a_service_that_hands_out_a_signed_list_is_current_only_once_the_spares_are_named() {
    let mut world = crate::cells::founded();
    for spares in [None, Some(&[][..])] {
        let look_up = begin(&mut world, None);
        let mut inquiry = inquire(&mut world, &look_up, RELAYS[0], |_| {});
        inquiry.note_signed_list();
        assert_eq!(look_up.finish(&[inquiry], spares).unwrap().doubts.is_empty(), spares.is_some());
    }
}

#[test]
fn a_spare_that_has_banned_the_journal_may_have_carried_a_commit() {
    let mut world = crate::cells::founded();
    for (cause, is_current) in [(Cause::Denied, true), (Cause::Banned, false)] {
        let look_up = begin(&mut world, None);
        let inquiries = [inquire(&mut world, &look_up, RELAYS[0], |_| {})];
        let mut spare = look_up.inquiry(Contact { key: PeerKey([9; 32]), address: None }, &key());
        spare.fail(cause);
        assert_eq!(
            look_up.finish(&inquiries, Some(&[spare])).unwrap().doubts.is_empty(),
            is_current
        );
    }
}

/// The home is the first two relays, and then the apps of the `updated` phones list two others.
fn with_new_apps(updated: &[usize]) -> World {
    let mut world = World::unfounded(4, |_| {});
    let all = world.peers[OWNER].config.relays.clone();
    let list = |world: &mut World, phone: usize, relays: &[Contact]| {
        world.peers[phone].config.relays = relays.to_vec();
        world.peers[phone].config.direct = Direct::Never;
        world.restart(phone);
    };
    ROSTER.into_iter().for_each(|phone| list(&mut world, phone, &all[..2]));
    world.journal = world.found(OWNER, &[SECOND], &GUARDIANS, 0);
    world.only(&ROSTER);
    world.only(&[]);
    updated.iter().for_each(|phone| list(&mut world, *phone, &all[2..]));
    world
}

#[test]
fn a_relay_outside_the_home_is_not_current_though_a_device_uses_it() {
    let updated = [GUARDIANS[4], SECOND];
    let mut world = with_new_apps(&updated);
    world.only(&updated);
    world.only(&[&GUARDIANS[..4], &[OWNER]].concat());
    remove_second(&mut world);
    let look_up = begin(&mut world, None);
    let inquiries = OTHERS.map(|relay| inquire(&mut world, &look_up, relay, |_| {}));
    assert_eq!(summary(&look_up.finish(&inquiries, None).unwrap()), (0, 2, false, 3));
}

/// The relay that does not answer the look-up before the theft.
const SILENT: usize = OTHERS[1];

/// The founder's phone is stolen, and removed at the home. The thief then tells `relays` that the journal is new,
/// as a changed program can. Returns what a server that had `asked` before finds there, with and without its state.
fn look_up_where_a_thief_has_founded(asked: &[usize], relays: [usize; 2]) -> [LookedUp; 2] {
    let mut world = World::unfounded(4, |_| {});
    let all = world.peers[OWNER].config.relays.clone();
    for phone in ROSTER {
        let config = &mut world.peers[phone].config;
        (config.relays, config.direct) = (all[..2].to_vec(), Direct::Never);
        world.restart(phone);
    }
    world.only(&[]);
    world.journal = world.found(OWNER, &[SECOND], &GUARDIANS, 0);
    world.frames.clear();
    world.only(&[OWNER]);
    let mut founding = std::mem::take(&mut world.frames);
    founding.retain(|(from, to, _)| (*from, *to) == (OWNER, RELAYS[0]));
    world.only(&ROSTER);
    let first = begin(&mut world, None);
    let inquiries = Vec::from_iter(asked.iter().map(|&relay| match relay {
        SILENT => first.inquiry(Contact { key: world.peers[relay].key, address: None }, &key()),
        _ => inquire(&mut world, &first, relay, |_| {}),
    }));
    let (earlier, stolen) = (first.finish(&inquiries, None).unwrap(), world.peers[OWNER].key);
    assert_eq!(earlier.doubts.is_empty(), asked == RELAYS);
    world.only(&[&GUARDIANS[..], &[SECOND]].concat());
    let removal = world.propose(SECOND, Operation::RemoveDevice(stolen));
    world.run_for(60_000);
    assert!(world.done(SECOND, removal));
    world.only(&[]);
    for relay in relays {
        world.peers[relay].disk.wipe();
        world.restart(relay);
        let relay = world.peers[relay].relay.as_mut().unwrap();
        relay.link_up(LINK, stolen);
        // The later frames bring the stamp of the true home.
        let mut frames = founding.iter();
        while relay.mailboxes().journal_count() == Ok(0) {
            let (.., frame) = frames.next().unwrap();
            relay.handle_frame(LINK, frame).and_then(|()| relay.flush()).unwrap();
        }
        relay.link_down(LINK);
    }
    [Some(&earlier), None].map(|earlier| {
        let mut find = |earlier: Option<&LookedUp>| {
            let look_up = begin(&mut world, earlier);
            let inquiries = relays.map(|relay| inquire(&mut world, &look_up, relay, |_| {}));
            look_up.finish(&inquiries, None).unwrap()
        };
        let first = find(earlier);
        find(Some(&first))
    })
}

#[track_caller]
fn assert_doubts_the_removed_key(LookedUp { key_set: set, doubts, .. }: &LookedUp) {
    assert!(set.keys.len() == 1 || !doubts.is_empty(), "the removed key is not doubted");
}

#[test]
fn a_server_that_has_met_the_home_trusts_no_mailbox_that_a_thief_founds_elsewhere() {
    let [found, _] = look_up_where_a_thief_has_founded(&RELAYS, OTHERS);
    assert_doubts_the_removed_key(&found);
    assert!(found.doubts.iter().all(|it| it.contains("quorum")), "{:?}", found.doubts);
}

#[test]
fn a_relay_that_has_denied_the_identity_is_not_taken_for_its_home() {
    let [found, _] = look_up_where_a_thief_has_founded(&[RELAYS[0], OTHERS[0]], OTHERS);
    assert_doubts_the_removed_key(&found);
}

#[test]
fn a_silent_relay_is_not_taken_for_the_home() {
    let [found, _] = look_up_where_a_thief_has_founded(&[RELAYS[0], SILENT], OTHERS);
    assert_doubts_the_removed_key(&found);
}

#[test]
fn a_lost_mailbox_is_not_taken_for_the_home() {
    let mut world = with_new_apps(&[SECOND]);
    world.only(&[SECOND]);
    let mut find = |earlier: Option<&LookedUp>| {
        let look_up = begin(&mut world, earlier);
        let inquiries = [RELAYS[0], OTHERS[0]].map(|it| inquire(&mut world, &look_up, it, |_| {}));
        look_up.finish(&inquiries, None).unwrap()
    };
    let first = find(None);
    for found in [find(Some(&first)), first] {
        assert_eq!(summary(&found), (0, 2, true, 1));
        assert!(found.doubts[0].contains("out of date"));
    }
}

#[test]
fn a_mailbox_that_was_silent_at_the_first_look_up_can_be_current_later() {
    let (mut world, mut earlier) = (World::new(2), None);
    for [up, down] in [RELAYS, [RELAYS[1], RELAYS[0]]] {
        let look_up = begin(&mut world, earlier.as_ref());
        let silent = look_up.inquiry(Contact { key: world.peers[down].key, address: None }, &key());
        let inquiries = [inquire(&mut world, &look_up, up, |_| {}), silent];
        let found = earlier.insert(look_up.finish(&inquiries, None).unwrap());
        assert_eq!(summary(found), (0, 2, true, 1));
    }
    assert_eq!(summary(&look_up(&mut world, earlier.as_ref())), (0, 2, true, 0));
}

#[test]
fn so_can_one_that_was_empty_then() {
    let mut world = World::new(2);
    world.only(&[]);
    world.peers[RELAYS[1]].disk.wipe();
    world.restart(RELAYS[1]);
    let first = look_up(&mut world, None);
    world.wake(&[OWNER, 2, 3, 4]);
    assert_eq!(summary(&look_up(&mut world, Some(&first))), (0, 2, true, 0));
}

#[test]
fn a_first_look_up_doubts_a_mailbox_that_a_thief_founds_outside_the_home() {
    assert_doubts_the_removed_key(&look_up_where_a_thief_has_founded(&RELAYS, OTHERS)[1]);
}

#[test]
fn a_look_up_doubts_an_empty_home_that_a_thief_is_the_first_to_fill() {
    assert_doubts_the_removed_key(&look_up_where_a_thief_has_founded(&RELAYS, RELAYS)[0]);
}

#[test]
fn a_look_up_that_reaches_only_a_mailbox_that_was_cut_off_doubts_it() {
    let mut world = World::new(2);
    world.set_online(RELAYS[0], false);
    remove_second(&mut world);
    let look_up = begin(&mut world, None);
    let silent =
        look_up.inquiry(Contact { key: world.peers[RELAYS[1]].key, address: None }, &key());
    let inquiries = [inquire(&mut world, &look_up, RELAYS[0], |_| {}), silent];
    assert_doubts_the_removed_key(&look_up.finish(&inquiries, None).unwrap());
}

#[test]
fn a_look_up_follows_a_signed_list_to_another_home() {
    let mut world = with_new_apps(&ROSTER);
    world.only(&ROSTER);
    let earlier = look_up(&mut world, None);
    for phone in ROSTER {
        world.peers[phone].config.is_list_signed = true;
        world.restart(phone);
    }
    world.only(&ROSTER);
    world.only(&[]);
    world.pass(2 * 24 * 3600);
    let moved_s = now_s(&world);
    world.wake(&ROSTER);
    for asked in [RELAYS, OTHERS] {
        let look_up = begin(&mut world, Some(&earlier));
        let inquiries = asked.map(|it| inquire(&mut world, &look_up, it, |_| {}));
        let found = look_up.finish(&inquiries, Some(&[])).unwrap();
        assert_eq!(found.key_set.as_of >= Some(moved_s), asked == OTHERS);
        assert!(asked == RELAYS || found.doubts.is_empty());
    }
}

#[test]
fn as_of_stays_before_a_removal_that_mailboxes_have_lost_with_their_whole_disks() {
    let mut world = World::new(2);
    let before_s = now_s(&world);
    let old = RELAYS.map(|relay| (relay, world.peers[relay].disk.snapshot()));
    world.only(&[OWNER, 2, 3, 4]);
    remove_second(&mut world);
    world.only(&[]);
    for (relay, disk) in old {
        world.peers[relay].disk.restore_blocks(&disk);
        world.restart(relay);
    }
    world.pass(2 * 24 * 3600);
    world.wake(&[SECOND, 5, 6]);
    let set = look_up(&mut world, None).key_set;
    assert!(set.epoch == 0 && set.as_of.is_some_and(|it| it <= before_s));
    world.wake(&[2, 3, 4]);
    assert_eq!(summary(&look_up(&mut world, None)), (1, 1, true, 0));
}

#[test]
fn no_mailbox_is_current_while_a_spare_is_silent() {
    for was_down in [true, false] {
        let updated = [&GUARDIANS[..3], &[OWNER]].concat();
        let mut world = with_new_apps(&updated);
        RELAYS.into_iter().for_each(|relay| world.set_online(relay, false));
        world.only(&updated);
        remove_second(&mut world);
        world.only(&[]);
        for relay in RELAYS {
            world.set_online(relay, true);
            was_down.then(|| world.restart(relay));
        }
        // Its own app has no other relay, so it finds nothing missing.
        world.wake(&[GUARDIANS[4]]);
        let look_up = begin(&mut world, None);
        let inquiries = RELAYS.map(|relay| inquire(&mut world, &look_up, relay, |_| {}));
        let spare = Contact { key: world.peers[OTHERS[0]].key, address: None };
        let silent = [look_up.inquiry(spare, &key())];
        assert_eq!(summary(&look_up.finish(&inquiries, Some(&silent)).unwrap()), (0, 2, true, 1));
    }
}

#[test]
fn a_service_is_not_current_while_another_mailbox_is_silent() {
    let mut world = crate::cells::founded();
    let look_up = begin(&mut world, None);
    let silent = look_up.inquiry(Contact { key: PeerKey([9; 32]), address: None }, &key());
    let inquiries = [inquire(&mut world, &look_up, RELAYS[0], |_| {}), silent];
    assert!(!look_up.finish(&inquiries, None).unwrap().doubts.is_empty());
}

#[test]
fn guardians_that_stay_online_speak_for_a_new_identity_in_whatever_order_its_mailboxes_answer() {
    for seed in 0..12u64 {
        let (mut world, mut rng) =
            (World::unfounded(2, |_| {}), crypto::Rng::new(Hash::of("s", &seed).0));
        world.weather.delay_ms = 1;
        for phone in ROSTER {
            world.peers[phone].config.direct = Direct::Never;
            world.restart(phone);
        }
        world.journal = world.found(OWNER, &[], &GUARDIANS, 0);
        let mut second = world.enlist(OWNER, Role::Device, &[SECOND]).pop();
        ROSTER.into_iter().for_each(|phone| world.set_online(phone, true));
        for _ in 0..60 {
            second.take_if(|key| {
                world.call(OWNER, |node| node.propose(Operation::AddDevice(*key))).is_ok()
            });
            world.hold_frames(RELAYS[rng.below(2) as usize]);
            world.run_for(rng.below(4 + seed));
            world.release_frames();
            world.run_for(rng.below(3));
        }
        world.run_for(60_000);
        assert_eq!(summary(&look_up(&mut world, None)), (1, 2, true, 0), "seed {seed}");
    }
}
