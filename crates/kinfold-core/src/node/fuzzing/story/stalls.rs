//! What a stolen device with altered software signs to hold the owner's other devices up.

use super::*;
use crate::crypto::Signature;
use crate::fact::{FactBody, Run};
use crate::ids::encode;
use crate::journal::{Admission, Verdict};
use crate::proposal::{Change, Motion, Proposal};
use crate::statement::Body;
use crate::{FactId, Head, Lane, LogId, Phase, Scope};

const CHAIN_BYTES_MAX: u64 = 256 << 10;

#[test]
fn a_fact_under_a_key_that_never_comes_holds_up_no_new_device() -> Result<()> {
    let mut stage = Stage::new();
    stage.found()?;
    stage.node(OWNER).put(&"diary".into(), b"mine")?;
    stage.rounds(3)?;
    let id = stage.story.journal;
    let junk = stage.node(TABLET).with(id, |node, journal| {
        let device = node.device(journal).expect("it is a device");
        let run = Run {
            log: LogId { seat: device.number, stream: 99, lane: Lane::Main },
            first: 1,
            previous: FactId::default(),
            parents: Vec::new(),
            base: None,
            bodies: vec![FactBody::Held(encode(&(u64::MAX, false, [7u8; 32])))],
            signature: Signature::NONE,
        };
        let head = Head { log: run.log, seq: 1, fact: run.ids(id)[0] };
        let signature = node.keeper.secret(device.seat.key)?.sign(&head.digest(id));
        Ok((Run { signature, ..run }, head))
    })?;
    stage.node(GUARDIANS[0]).with(id, |node, journal| {
        let (run, ids) = (junk.0.clone(), vec![junk.1.fact]);
        let verdict = journal.offer_run(&mut node.rows, run, ids, Admission::UNLIMITED)?;
        assert_eq!(verdict, Verdict::Stored);
        Ok(())
    })?;
    stage.wake_all_but_the_thief(3)?;
    assert!(stage.node(OWNER).with(id, |node, journal| {
        Ok(journal.find(&mut node.rows, &junk.1)?.is_some_and(|at| journal.root.settled.has(at)))
    })?);

    stage.seat(NEW_PHONE, Role::Device)?;
    let addition = Operation::AddDevice(stage.key(NEW_PHONE));
    stage.node(OWNER).propose(addition)?;
    stage.wake_all_but_the_thief(5)?;
    let phone = stage.node(NEW_PHONE);
    assert_eq!(phone.status(id)?.phase, Phase::Active);
    let diary = phone.get(&"diary".into(), Scope::Settled)?;
    assert_eq!(phone.read(&diary[0])?, b"mine");
    phone.put(&"diary".into(), b"still mine")?;
    stage.wake_all_but_the_thief(3)?;
    let diary = stage.node(OWNER).get(&"diary".into(), Scope::Settled)?;
    assert_eq!(stage.node(OWNER).read(&diary[0])?, b"still mine");
    Ok(())
}

#[test]
#[should_panic = "the rotation neither wins nor is refused"]
fn known_issue_a_thiefs_large_proposal_keeps_a_rotation_waiting() {
    assert_eq!(rotation_ends_beside(0), Ok(true));
    let ends = rotation_ends_beside(CHAIN_BYTES_MAX as usize / 4 * 3).unwrap();
    assert!(ends, "the rotation neither wins nor is refused");
}

/// Whether the owner's rotation ends, if the guardians first hear of a thief's deal that wraps `bytes`.
fn rotation_ends_beside(bytes: usize) -> Result<bool> {
    let mut stage = Stage::new();
    stage.found()?;
    stage.rounds(2)?;
    (0..RELAY).for_each(|phone| stage.node(phone).config.limits.chain_bytes_max = CHAIN_BYTES_MAX);
    let id = stage.story.journal;
    stage.node(OWNER).propose(Operation::Rotate)?;
    stage.wake(&[OWNER, RELAY])?;
    let said = stage.node(TABLET).with(id, |node, journal| {
        let (circle, prior) = (journal.epoch.circle.clone(), journal.epoch.state);
        let (mut deal, _) = node.deal(journal, &circle)?.expect("it has the keys");
        deal.wrapped = vec![0; bytes];
        let change = Change::Deal { circle, deal, heads: Vec::new() };
        let proposer = node.device(journal).expect("it is a device").seat.key;
        let motion = Motion::Change { proposer, nonce: 0, change };
        let body = Body::Proposal(Box::new(Proposal { prior, motion }));
        node.say(journal, proposer, journal.epoch.number, body)
    })?;
    for guardian in GUARDIANS {
        let offered = stage.node(guardian).with(id, |n, it| it.offer_statement(&mut n.rows, &said));
        assert_eq!(offered, Ok(Verdict::Stored));
    }
    stage.wake_all_but_the_thief(6)?;
    let states = stage.node(OWNER).operations();
    Ok(matches!(states[..], [(_, OperationState::Done(_) | OperationState::Refused(_))]))
}

impl Stage {
    fn wake_all_but_the_thief(&mut self, rounds: usize) -> Result<()> {
        let phones = [&GUARDIANS[..], &[OWNER, NEW_PHONE]].concat().repeat(rounds);
        phones.into_iter().try_for_each(|phone| self.wake(&[phone, RELAY]))
    }
}
