//! Telling Ben's new phone from a stranger's, and from his stolen one.

use kinfold_core::*;

use crate::sign_in::look_up_in;
use crate::world::*;

/// He guards the owner. His own guardians are `SPARE[..5]`.
const BEN: usize = GUARDIANS[0];
const NEW: usize = SPARE[5];
const STRANGER: usize = SPARE[6];
const DAY_S: u64 = 24 * 3600;

fn all_but(phone: usize) -> Vec<usize> {
    (0..PHONES).filter(|it| *it != phone).collect()
}

/// Ben founds his identity before he accepts, or only afterwards. Returns his journal too.
fn guarded_by_ben(is_draft: bool) -> (World, JournalId) {
    let mut world = World::unfounded(2, |_| {});
    let bens = world.call(BEN, Node::create_identity).unwrap();
    if !is_draft {
        world.found(BEN, &[], &SPARE[..5], 0);
    }
    world.journal = world.found(OWNER, &[SECOND], &GUARDIANS, 0);
    if is_draft {
        world.found(BEN, &[], &SPARE[..5], 0);
    }
    world.found(STRANGER, &[], &SPARE[..5], 0);
    world.only(&all_but(PHONES));
    (world, bens)
}

fn recover_ben(world: &mut World, bens: JournalId) {
    let anns = std::mem::replace(&mut world.journal, bens);
    let id = world.recover(NEW, &SPARE[..3]);
    world.only(&all_but(BEN));
    world.run_for(60_000);
    assert!(world.done(NEW, id));
    world.journal = anns;
}

/// It goes by hand, as text.
fn accept(world: &mut World, phone: usize, invitation: &Invitation) -> Acceptance {
    world.call(phone, |node| node.accept(invitation)).unwrap().to_string().parse().unwrap()
}

fn accept_anew(world: &mut World, phone: usize, role: Role) -> Acceptance {
    let invitation = world.call(OWNER, |node| node.invite(role)).unwrap();
    accept(world, phone, &invitation)
}

fn same_person(world: &mut World, phone: usize, acceptance: &Acceptance) -> Result<Option<String>> {
    let Some(claim) = world.call(phone, |node| node.claimed_holder(acceptance))? else {
        return Ok(None);
    };
    let found = look_up_in(world, claim.journal, claim.identity);
    Ok(world.call(phone, |node| node.judge_claim(claim, &found))?.map(|holder| holder.name))
}

#[test]
fn only_a_present_device_of_bens_is_called_ben_and_only_for_his_revoked_seat() {
    for is_draft in [false, true] {
        let (mut world, bens) = guarded_by_ben(is_draft);
        let early = accept_anew(&mut world, BEN, Role::Guardian);
        assert_eq!(same_person(&mut world, OWNER, &early), Ok(None));
        recover_ben(&mut world, bens);
        let ward = world.call(NEW, Node::wards).unwrap().remove(0);
        let new = accept(&mut world, NEW, &ward);
        for device in [OWNER, SECOND] {
            assert_eq!(same_person(&mut world, device, &new), Ok(Some("phone-2".into())));
        }
        // The stolen phone has not heard of its removal.
        let stolen = accept_anew(&mut world, BEN, Role::Guardian);
        let stranger = accept(&mut world, STRANGER, &ward);
        let (text, pin) = (stranger.to_string(), new.to_string());
        let [text, pin] = [&text, &pin].map(|it| it.split_once("-kinfold-pin-").unwrap());
        let borrowed = format!("{}-kinfold-pin-{}", text.0, pin.1).parse().unwrap();
        let as_friend = accept_anew(&mut world, NEW, Role::Friend);
        for other in [early, stolen, stranger, borrowed, pin.0.parse().unwrap(), as_friend] {
            assert_eq!(same_person(&mut world, OWNER, &other), Ok(None));
        }
    }
}

#[test]
fn keys_that_are_old_or_doubted_decide_nothing() {
    let (mut world, bens) = guarded_by_ben(false);
    recover_ben(&mut world, bens);
    let new = accept_anew(&mut world, NEW, Role::Guardian);
    world.only(&[]);
    world.pass(2 * DAY_S + 3600);
    assert!(matches!(same_person(&mut world, OWNER, &new), Err(Error::Io(_))));
    world.wake(&SPARE[..3]);
    assert_eq!(same_person(&mut world, OWNER, &new), Ok(Some("phone-2".into())));
    world.propose(NEW, Operation::ReplaceKey);
    world.wake(&[NEW, SPARE[0], SPARE[1], SPARE[2]]);
    assert!(matches!(same_person(&mut world, OWNER, &new), Err(Error::Io(_))));
}

#[test]
fn a_renewal_brings_no_pin_since_nobody_has_compared_its_code() {
    let mut world = World::unfounded(2, |_| {});
    world.journal = world.call(OWNER, Node::create_identity).unwrap();
    world.enlist(OWNER, Role::Guardian, &[BEN]);
    // A thief makes an identity on Ben's phone, and renews.
    let thiefs = world.found(BEN, &[], &SPARE[..5], 0);
    world.found(OWNER, &[], &GUARDIANS, 0);
    world.only(&all_but(PHONES));
    recover_ben(&mut world, thiefs);
    assert!(world.status(OWNER).members.iter().any(|it| it.trouble == Some(Trouble::Revoked)));
    let new = accept_anew(&mut world, NEW, Role::Guardian);
    assert_eq!(same_person(&mut world, OWNER, &new), Ok(None));
}

#[test]
fn a_new_seat_has_a_pin_too_which_the_app_never_sees() {
    let (mut world, bens) = guarded_by_ben(false);
    recover_ben(&mut world, bens);
    let mut holders = world.call(OWNER, Node::holders).unwrap();
    holders.guardians[0] = world.enlist(OWNER, Role::Guardian, &[NEW])[0];
    let id = world.propose(OWNER, Operation::SetHolders(holders));
    world.run();
    world.approve_all(&GUARDIANS[1..]);
    world.run();
    assert!(world.done(OWNER, id));
    assert_eq!(world.call(SECOND, Node::contexts), Ok(Vec::new()));

    // Ben's first phone is found, and wiped.
    let anns = std::mem::replace(&mut world.journal, bens);
    world.lose(BEN);
    world.peers[BEN].lost = false;
    world.restart(BEN);
    world.recover(BEN, &SPARE[..3]);
    world.journal = anns;
    world.only(&all_but(NEW));
    world.run_for(60_000);
    let third = accept_anew(&mut world, BEN, Role::Guardian);
    assert_eq!(same_person(&mut world, SECOND, &third), Ok(Some("phone-12".into())));
}
