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
        let device = node.env.device(journal).expect("it is a device");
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
        let signature = node.env.vault.secret(device.seat.key)?.sign(&head.digest(id));
        Ok((Run { signature, ..run }, head))
    })?;
    stage.node(GUARDIANS[0]).with(id, |node, journal| {
        let (run, ids) = (junk.0.clone(), vec![junk.1.fact]);
        let verdict = journal.offer_run(&mut node.env.rows, run, ids, Admission::UNLIMITED)?;
        assert_eq!(verdict, Verdict::Stored);
        Ok(())
    })?;
    stage.wake_all_but_the_thief(3)?;
    assert!(stage.node(OWNER).with(id, |node, journal| {
        Ok(journal
            .find(&mut node.env.rows, &junk.1)?
            .is_some_and(|at| journal.root.settled.has(at)))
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
fn a_thiefs_large_proposal_keeps_no_rotation_or_removal_waiting() -> Result<()> {
    let sizes = [0, CHAIN_BYTES_MAX / 2, CHAIN_BYTES_MAX / 4 * 3];
    for (bytes, is_first, removes) in itertools::iproduct!(sizes, [false, true], [false, true]) {
        let mut stage = Stage::new();
        stage.found()?;
        stage.rounds(2)?;
        (0..RELAY)
            .for_each(|it| stage.node(it).env.config.limits.chain_bytes_max = CHAIN_BYTES_MAX);
        if is_first {
            stage.hand_large_deal(bytes as usize, &[OWNER])?;
        }
        let removal = Operation::RemoveDevice(stage.key(TABLET));
        stage.node(OWNER).propose(if removes { removal } else { Operation::Rotate })?;
        stage.wake(&[OWNER, RELAY])?;
        if !is_first {
            stage.hand_large_deal(bytes as usize, &[])?;
        }
        stage.wake_all_but_the_thief(6)?;
        let states = stage.node(OWNER).operations();
        assert!(matches!(states[..], [(_, OperationState::Done(_))]), "{bytes}: {states:?}");
    }
    Ok(())
}

impl Stage {
    /// The thief gives the guardians and `others` a deal that wraps `bytes`.
    fn hand_large_deal(&mut self, bytes: usize, others: &[usize]) -> Result<()> {
        let id = self.story.journal;
        let said = self.node(TABLET).with(id, |node, journal| {
            let (circle, prior) = (journal.epoch.circle.clone(), journal.epoch.state);
            let (mut deal, _) = node.owner().deal(journal, &circle)?.expect("it has the keys");
            deal.wrapped = vec![0; bytes];
            let change = Change::Deal { circle, deal, heads: Vec::new() };
            let proposer = node.env.device(journal).expect("it is a device").seat.key;
            let motion = Motion::Change { proposer, nonce: 0, change };
            let body = Body::Proposal(Box::new(Proposal { prior, motion }));
            node.env.say(journal, proposer, journal.epoch.number, body)
        })?;
        for &phone in GUARDIANS.iter().chain(others) {
            let offered =
                self.node(phone).with(id, |n, it| it.offer_statement(&mut n.env.rows, &said));
            assert_eq!(offered, Ok(Verdict::Stored));
        }
        Ok(())
    }

    fn wake_all_but_the_thief(&mut self, rounds: usize) -> Result<()> {
        let phones = [&GUARDIANS[..], &[OWNER, NEW_PHONE]].concat().repeat(rounds);
        phones.into_iter().try_for_each(|phone| self.wake(&[phone, RELAY]))
    }
}
