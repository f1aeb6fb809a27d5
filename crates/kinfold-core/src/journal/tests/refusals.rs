//! What a replica must refuse, and the shortcuts that would lose facts.

use super::*;
use crate::chain::Commit;
use crate::fact::Base;
use crate::limits::SEAT_BRANCHES_MAX;

/// Commits `change` with the closings of guardians 0 to 2, which name `heads`.
pub(super) fn commit(
    people: &People,
    replica: &mut Replica,
    change: Change,
    heads: &[Head],
) -> Vec<Statement> {
    let epoch = replica.journal.epoch.clone();
    let (proposal, statement) = people.propose(&epoch, change);
    let closings: Vec<_> =
        (0..3).map(|guardian| people.closing(guardian, &epoch, &proposal, heads)).collect();
    for statement in [&statement].into_iter().chain(&closings) {
        assert_eq!(replica.statement(statement), Verdict::Stored);
    }
    assert_eq!(replica.journal.epoch.number, epoch.number + 1);
    closings
}

#[test]
fn forged_and_cross_identity_facts_are_refused() {
    let (people, others) = (People::new(1), People::new(2));
    let (mut replica, (run, _)) = (people.replica(), people.run(0, None, &[], &[1, 2, 3]));
    let mut altered = run.clone();
    altered.bodies[0] = FactBody::Held(vec![9]);
    let mut reassigned = run.clone();
    reassigned.log.seat = 1;
    let mut emptied = run.clone();
    emptied.bodies[0] = FactBody::Dropped(run.bodies[0].hash());
    // The same keys, signing for another journal.
    let (moved, _) = People { id: others.id, ..People::new(1) }.run(0, None, &[], &[1]);
    for bad in [altered, reassigned, emptied, moved, others.run(0, None, &[], &[1]).0] {
        assert_eq!(replica.run(&bad), Verdict::Refused);
    }
    assert_eq!((replica.run(&run), replica.run(&run)), (Verdict::Stored, Verdict::Known));
}

/// Its hashes and its signature are sound, so a guardian would vouch for a body that it lacks.
#[test]
fn a_frame_that_names_an_object_in_place_of_a_body_is_malformed() {
    let (mut run, _) = People::new(1).run(0, None, &[], &[1]);
    let is_taken = |run: &Run| {
        let mut frame = crate::wire::Header::begin(Default::default());
        crate::wire::Message::Run(run.clone()).write(&mut frame);
        crate::wire::Header::split(&frame).is_some()
    };
    assert!(is_taken(&run));
    let hash = run.bodies[0].hash();
    run.bodies[0] = FactBody::Away(crate::journal::Away { hash, object: [0; 8], at: 0, bytes: 1 });
    assert!(!is_taken(&run));
}

#[test]
fn forged_replayed_and_cross_identity_statements_change_nothing() {
    let (people, others) = (People::new(1), People::new(2));
    let (mut replica, (run, head)) = (people.replica(), people.run(0, None, &[], &[1]));
    replica.run(&run);
    let (old, new) = (people.receipt(0, 0, 1, &[]), people.receipt(0, 0, 2, &[head]));
    assert_eq!(replica.statement(&new), Verdict::Stored);
    let before = replica.digests();
    assert_eq!(
        (replica.statement(&old), replica.statement(&new)),
        (Verdict::Known, Verdict::Known)
    );

    let body = new.body.clone();
    for bad in [
        Statement { version: 3, ..new.clone() },
        Statement { author: people.genesis.circle.guardians[1].key, ..new },
        People { id: others.id, ..People::new(1) }.receipt(1, 0, 1, &[head]),
        others.receipt(1, 0, 1, &[head]),
        people.say(0, 0, 1, body),
    ] {
        assert_eq!(replica.statement(&bad), Verdict::Refused);
    }
    assert_eq!(replica.digests(), before);
}

#[test]
fn a_genesis_or_commit_needs_its_own_proof() {
    let (people, others) = (People::new(1), People::new(2));
    let Replica { mut rows, .. } = people.replica();
    let genesis = Beginning::Genesis(others.genesis);
    assert_eq!(
        Journal::empty(people.id).offer_beginning(&mut rows, 0, &genesis, || 2),
        Ok(Verdict::Refused)
    );

    let mut source = people.replica();
    commit(&people, &mut source, Change::Rotate, &[]);
    let Ok(Beginning::Commit(good)) = source.journal.beginning(&mut source.rows, 1) else {
        panic!()
    };
    let (epoch, mut replica) = (people.genesis.begin().unwrap(), people.replica());
    let (proposal, _) = people.propose(&epoch, Change::RemoveDevice(epoch.devices[1].seat.key));
    for (commit, verdict) in [
        (Commit { closings: good.closings[..2].to_vec(), ..good.clone() }, Verdict::Refused),
        (Commit { closings: vec![good.closings[0].clone(); 3], ..good.clone() }, Verdict::Refused),
        (Commit { proposal, ..good.clone() }, Verdict::Refused),
        (good, Verdict::Stored),
    ] {
        let commit = Beginning::Commit(commit);
        assert_eq!(
            replica.journal.offer_beginning(&mut replica.rows, 1, &commit, || 1),
            Ok(verdict)
        );
    }
}

#[test]
fn receipts_from_after_its_removal_do_not_acknowledge_a_devices_write() {
    let people = People::new(1);
    let (mut replica, (run, head)) = (people.replica(), people.run(1, None, &[], &[1]));
    commit(&people, &mut replica, Change::RemoveDevice(people.genesis.devices[1].key), &[]);
    replica.run(&run);
    for guardian in 0..5 {
        assert_eq!(replica.statement(&people.receipt(guardian, 1, 2, &[head])), Verdict::Stored);
    }
    assert!(!replica.is_settled(&head));
}

#[test]
fn a_base_must_name_all_that_its_closings_name() {
    let people = People::new(1);
    let (mut replica, (run, head)) = (people.replica(), people.run(1, None, &[], &[1]));
    replica.run(&run);
    let closings =
        commit(&people, &mut replica, Change::RemoveDevice(people.genesis.devices[1].key), &[head]);
    for (parents, count, verdict) in [
        (vec![], 3, Verdict::Refused),
        (vec![head], 2, Verdict::Refused),
        (vec![head], 3, Verdict::Stored),
    ] {
        let (mut base, _) = people.run(0, None, &parents, &[0]);
        base.base = Some(Base { epoch: 1, closings: closings[..count].to_vec() });
        let own = people.sign_run(&mut base);
        assert_eq!(replica.run(&base), verdict);
        assert!(!replica.is_settled(&own), "a base settles only by receipts");
    }
}

#[test]
fn a_late_closing_names_what_it_took_over_if_the_base_for_that_is_ruled_out() {
    for is_ruled_out in [false, true] {
        let people = People::new(1);
        let remove = |device: usize| Change::RemoveDevice(people.genesis.devices[device].key);
        let (mut replica, (run, saved)) = (people.replica(), people.run(2, None, &[], &[1]));
        assert_eq!(replica.run(&run), Verdict::Stored);
        let began_by = commit(&people, &mut replica, remove(2), &[saved]);
        let (epoch, (mut run, _)) =
            (replica.journal.epoch.clone(), people.run(1, None, &[saved], &[0]));
        run.base = Some(Base { epoch: 1, closings: began_by.clone() });
        let base = people.sign_run(&mut run);
        assert_eq!(replica.run(&run), Verdict::Stored);

        let named = [if is_ruled_out { saved } else { base }];
        let ended_by = commit(&people, &mut replica, remove(1), &named);
        let Replica { journal, rows, .. } = &mut replica;
        let heads = journal.heads_to_close(rows, &epoch, [&began_by, &ended_by], &[base]);
        assert_eq!(heads, Ok(Some(named.to_vec())));
    }
}

#[test]
fn a_device_cannot_seat_a_key_that_it_does_not_hold_or_that_has_left() {
    let people = People::new(1);
    let mut replica = people.replica();
    commit(&people, &mut replica, Change::RemoveDevice(people.genesis.devices[1].key), &[]);
    let stranger = SigningSecret::from_bytes([9; 32]);
    let consent = |signer: &SigningSecret, of: &SigningSecret| {
        Change::SeatDevice(seat(of), signer.sign(&seat(of).consent(people.id)))
    };
    for (change, verdict) in [
        (consent(&people.secrets[0], &stranger), Verdict::Refused),
        (consent(&people.secrets[1], &people.secrets[1]), Verdict::Refused),
        (consent(&stranger, &stranger), Verdict::Stored),
    ] {
        let (_, statement) = people.propose(&replica.journal.epoch, change);
        assert_eq!(replica.statement(&statement), verdict);
    }
}

#[test]
fn branches_are_bounded_except_for_those_that_a_closing_names() {
    let people = People::new(1);
    let mut replica = people.replica();
    for fork in 0..SEAT_BRANCHES_MAX as u8 {
        assert_eq!(replica.run(&people.run(1, None, &[], &[fork]).0), Verdict::Stored);
    }
    let (run, head) = people.run(1, None, &[], &[255]);
    assert_eq!(replica.run(&run), Verdict::Full);
    commit(&people, &mut replica, Change::Rotate, &[head]);
    assert_eq!(replica.run(&run), Verdict::Stored);
    assert!(replica.is_settled(&head));
}

/// A replica that holds a fork's trunk and the release of one side, and the runs of that side and its rival.
fn released_fork() -> (Replica, Run, Run) {
    let people = People::new(1);
    let (trunk, fork) = people.run(0, None, &[], &[1]);
    let [(released, head), (rival, _)] = [2, 3].map(|body| people.run(0, Some(fork), &[], &[body]));
    let mut replica = people.replica();
    release(&people, &mut replica, head);
    assert_eq!(replica.run(&trunk), Verdict::Stored);
    (replica, released, rival)
}

/// Commits a compaction of the body of `head`, and its release.
fn release(people: &People, replica: &mut Replica, head: Head) {
    let logs = vec![(head, vec![crate::proposal::Span { first: head.seq, count: 1 }])];
    let compaction =
        crate::proposal::Compaction { terms: crate::proposal::Compaction::UNASKED, logs };
    let begun = replica.journal.epoch.number + 1;
    for change in [Change::Compact(compaction), Change::ReleaseAll(vec![begun])] {
        let epoch = replica.journal.epoch.clone();
        let (proposal, said) = people.propose(&epoch, change);
        replica.statement(&said);
        (0..3).for_each(|by| _ = replica.statement(&people.closing(by, &epoch, &proposal, &[])));
    }
}

pub(super) fn strip(run: &Run) -> Run {
    Run { bodies: vec![FactBody::Dropped(run.bodies[0].hash())], ..run.clone() }
}

#[test]
fn only_the_released_side_of_a_fork_may_lack_its_body() {
    let (mut first, released, rival) = released_fork();
    let verdicts = [strip(&released), strip(&rival), rival.clone()].map(|run| first.run(&run));
    assert_eq!(verdicts, [Verdict::Stored, Verdict::Refused, Verdict::Stored]);
    let mut second = released_fork().0;
    assert_eq!([rival, strip(&released)].map(|run| second.run(&run)), [Verdict::Stored; 2]);
}

#[test]
fn a_rival_without_its_body_is_found_out_once_the_releases_head_has_come() {
    let (mut replica, released, rival) = released_fork();
    let mut look = |run: &Run| {
        assert_eq!(replica.run(run), Verdict::Stored);
        let Replica { rows, journal, .. } = &mut replica;
        (journal.has_unproven_gap(rows).unwrap(), journal.drop_some(rows, &mut 1).unwrap())
    };
    assert_eq!(look(&strip(&rival)), (true, Vec::new()));
    assert_eq!(look(&strip(&released)), (true, rival.ids(People::new(1).id)));
    assert!(replica.journal.compact(&mut replica.rows).is_err(), "a relay forgets the mailbox");

    let mut sound = released_fork().0;
    assert_eq!([rival, strip(&released)].map(|run| sound.run(&run)), [Verdict::Stored; 2]);
    assert_eq!(sound.journal.has_unproven_gap(&mut sound.rows), Ok(false));
    assert_eq!(sound.journal.compact(&mut sound.rows), Ok(()));
}

#[test]
fn both_sides_of_a_fork_may_lack_their_bodies_if_each_has_its_release() {
    let (mut replica, released, rival) = released_fork();
    let people = People::new(1);
    release(&people, &mut replica, Head { log: rival.log, seq: 2, fact: rival.ids(people.id)[0] });
    for run in [rival, released] {
        assert_eq!(replica.run(&strip(&run)), Verdict::Stored);
        assert_eq!(replica.journal.compact(&mut replica.rows), Ok(()));
    }
    assert_eq!(replica.journal.has_unproven_gap(&mut replica.rows), Ok(false));
}
