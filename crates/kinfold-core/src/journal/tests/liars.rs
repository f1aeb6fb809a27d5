//! What a stolen device or one guardian can sign, and what that must not achieve.

use super::refusals::commit;
use super::*;
use crate::chain::Commit;
use crate::limits::{EPOCH_PROPOSALS_MAX, Limits, SEAT_BRANCHES_MAX};
use crate::proposal::{Compaction, Span};
use crate::statement::Stance;
use crate::wire::{Header, Message};
use crate::{LinkId, RelayNode, Time, agreement::Vote};

#[test]
fn naming_a_requests_key_as_a_phone_does_not_use_it_up() {
    let people = People::new(1);
    let (mut replica, [new, thief]) = (people.replica(), [8, 9].map(secret));
    let requests = vec![(people.request(&replica.journal.epoch, &new), Some(true))];
    for guardian in 0..3 {
        let stance = Stance { requests: requests.clone(), ..Stance::default() };
        replica.statement(&people.say(DEVICES + guardian, 0, 1, Body::Stance(stance)));
    }
    let mut decoy = seat(&thief);
    decoy.card = seat(&new).card;
    let consent = thief.sign(&decoy.consent(people.id));
    for change in [Change::SeatDevice(decoy.clone(), consent), Change::RemoveDevice(decoy.key)] {
        commit(&people, &mut replica, change, &[]);
        let poll = replica.journal.poll(&mut replica.rows).unwrap();
        assert_eq!(poll.eligible(&replica.journal).len(), 1);
    }
}

#[test]
fn a_yes_fits_no_other_deal_or_compaction_and_no_later_state() {
    let people = People::new(1);
    let Genesis { circle, deal, .. } = people.genesis.clone();
    let dealing = |deal| Change::Deal { circle: circle.clone(), deal, heads: Vec::new() };
    let junk = Deal { wrapped: vec![0; 64], ..deal.clone() };
    let (_, head) = people.run(0, None, &[], &[1]);
    for (honest, stolen) in
        [(dealing(deal), dealing(junk)), (compaction(Vec::new()), compaction(vec![head]))]
    {
        let mut replica = people.replica();
        let question = |replica: &Replica, change: &Change| {
            people.propose(&replica.journal.epoch, change.clone()).0.question().unwrap()
        };
        let approved = question(&replica, &honest);
        assert_ne!(question(&replica, &stolen), approved);
        // It fits no more once its own proposal has won, nor once another has.
        for winner in [honest.clone(), Change::Rotate] {
            let approved = question(&replica, &honest);
            commit(&people, &mut replica, winner, &[]);
            assert_ne!(question(&replica, &honest), approved);
        }
    }
}

#[test]
fn a_compaction_cannot_name_the_logs_of_a_device_that_is_still_to_come() {
    let people = People::new(1);
    let (mut replica, (_, head)) = (people.replica(), people.run(0, None, &[], &[1]));
    let head = Head { log: LogId { seat: DEVICES as u32, ..head.log }, seq: u64::MAX, ..head };
    let logs = vec![(head, vec![Span { first: 1, count: u64::MAX }])];
    let change = Change::Compact(Compaction { terms: 0, logs });
    let (_, proposal) = people.propose(&replica.journal.epoch, change);
    assert_eq!(replica.statement(&proposal), Verdict::Refused);
}

#[test]
fn a_guardian_that_was_replaced_cannot_stop_the_journal_but_a_second_commit_does() {
    let people = People::new(1);
    let (mut replica, epoch) = (people.replica(), people.genesis.begin().unwrap());
    let Genesis { mut circle, deal, .. } = people.genesis.clone();
    circle.guardians[2] = seat(&secret(9));
    commit(&people, &mut replica, Change::Deal { circle, deal, heads: Vec::new() }, &[]);

    let (rival, statement) = people.propose(&epoch, Change::Rotate);
    let closings = [2, 3, 4].map(|guardian| people.closing(guardian, &epoch, &rival, &[]));
    replica.statement(&closings[0]);
    assert!(!replica.journal.root.halted);

    let mut other = people.replica();
    for statement in [&statement].into_iter().chain(&closings) {
        other.statement(statement);
    }
    let second = other.journal.beginning(&mut other.rows, 1).unwrap();
    let verdict = replica.journal.offer_beginning(&mut replica.rows, 1, &second, || 1);
    assert!(verdict == Ok(Verdict::Refused) && replica.journal.root.halted);
}

#[test]
fn a_replaced_guardian_cannot_stop_a_replica_that_is_far_behind() {
    let people = People::new(1);
    let (mut ahead, mut behind) = (people.replica(), people.replica());
    let (epoch, Genesis { mut circle, deal, .. }) =
        (ahead.journal.epoch.clone(), people.genesis.clone());
    circle.guardians[2] = seat(&secret(9));
    commit(&people, &mut ahead, Change::Deal { circle, deal, heads: Vec::new() }, &[]);
    for change in [Change::Rotate, Change::RemoveDevice(epoch.devices[1].seat.key)] {
        let (rival, _) = people.propose(&epoch, change);
        assert_eq!(behind.statement(&people.closing(2, &epoch, &rival, &[])), Verdict::Stored);
    }
    let won = ahead.journal.beginning(&mut ahead.rows, 1).unwrap();
    let verdict = behind.journal.offer_beginning(&mut behind.rows, 1, &won, || 1);
    assert_eq!((verdict, behind.journal.root.halted), (Ok(Verdict::Stored), false));
    assert!(behind.journal.take_over(&mut behind.rows, 1).unwrap().is_some());
}

#[test]
fn a_guardian_with_two_closings_counts_as_failed_and_only_two_quorums_stop_the_journal() {
    let people = People::new(1);
    let epoch = people.genesis.begin().unwrap();
    let removal = |device: usize| Change::RemoveDevice(epoch.devices[device].seat.key);
    let [first, second, third] =
        [Change::Rotate, removal(1), removal(2)].map(|change| people.propose(&epoch, change));
    let closing = |guardian, (proposal, _): &(Proposal, Statement)| {
        people.closing(guardian, &epoch, proposal, &[])
    };
    let lied_to = || {
        let mut replica = people.replica();
        let lies = [closing(2, &first), closing(2, &third)];
        for statement in [&first.1, &second.1, &closing(0, &first)].into_iter().chain(&lies) {
            assert_eq!(replica.statement(statement), Verdict::Stored);
        }
        replica.statement(&closing(1, &first));
        assert_eq!((replica.journal.epoch.number, replica.journal.root.halted), (0, false));
        replica
    };

    let mut replica = lied_to();
    replica.statement(&closing(3, &first));
    assert_eq!((replica.journal.epoch.number, replica.journal.root.halted), (1, false));
    let guardians = epoch.circle.guardians.iter();
    let liars = guardians.map(|seat| replica.journal.is_liar(&mut replica.rows, seat.key).unwrap());
    assert_eq!(Vec::from_iter(liars), [false, false, true, false, false]);

    let mut replica = lied_to();
    for guardian in [3, 4, 2] {
        assert!(!replica.journal.root.halted);
        replica.statement(&closing(guardian, &second));
    }
    assert_eq!((replica.journal.epoch.number, replica.journal.root.halted), (0, true));
}

#[test]
fn a_second_closing_that_comes_after_the_commit_still_shows_the_liar() {
    let people = People::new(1);
    let (mut replica, epoch) = (people.replica(), people.genesis.begin().unwrap());
    commit(&people, &mut replica, Change::Rotate, &[]);
    let (rival, _) = people.propose(&epoch, Change::RemoveDevice(epoch.devices[1].seat.key));
    let liar = epoch.circle.guardians[2].key;
    assert_eq!(replica.journal.is_liar(&mut replica.rows, liar), Ok(false));
    replica.statement(&people.closing(2, &epoch, &rival, &[]));
    assert_eq!(replica.journal.is_liar(&mut replica.rows, liar), Ok(true));
    assert!(!replica.journal.root.halted);
}

#[test]
fn a_disowning_for_a_journal_that_nobody_opened_sets_no_timer() {
    let people = People::new(1);
    let store = MemoryDisk::default().store();
    let mut relay = RelayNode::open(store, Limits::relay(), Time::default()).unwrap();
    relay.link_up(LinkId(0), seat(&secret(9)).phone());
    relay.flush().unwrap();
    let timer = relay.next_timer();
    let message = Message::Disown(people.say(0, 0, 0, Body::SeatLost));
    relay.handle_frame(LinkId(0), &frame(&people, message)).unwrap();
    relay.flush().unwrap();
    assert_eq!(relay.next_timer(), timer);
}

#[test]
fn a_false_commit_carries_no_statements_past_the_access_check() {
    let people = People::new(1);
    let (mut replica, epoch) = (people.replica(), people.genesis.begin().unwrap());
    commit(&people, &mut replica, Change::Rotate, &[]);
    let Ok(Beginning::Commit(won)) = replica.journal.beginning(&mut replica.rows, 1) else {
        panic!()
    };
    let (proposal, _) = people.propose(&epoch, Change::RemoveDevice(epoch.devices[1].seat.key));
    let false_commit = Commit { proposal, closings: vec![people.receipt(4, 0, 1, &[])], ..won };
    let (before, false_commit) = (replica.digests(), Beginning::Commit(false_commit));
    let verdict = replica.journal.offer_beginning(&mut replica.rows, 1, &false_commit, || 1);
    assert_eq!((verdict, replica.digests()), (Ok(Verdict::Refused), before));
}

#[test]
fn a_closing_that_is_signed_again_leaves_no_awaited_heads_behind() {
    let people = People::new(1);
    let (mut replica, epoch) = (people.replica(), people.genesis.begin().unwrap());
    let (proposal, _) = people.propose(&epoch, Change::Rotate);
    for version in 1..20 {
        let (_, head) = people.run(0, None, &[], &[version]);
        let body = people.closing(0, &epoch, &proposal, &[head]).body;
        assert_eq!(
            replica.statement(&people.say(DEVICES, 0, version.into(), body)),
            Verdict::Stored
        );
    }
    assert_eq!(replica.journal.root.waiting, 1);
}

#[test]
fn a_closing_in_the_commit_counts_toward_a_take_over_though_it_is_signed_again() {
    let people = People::new(1);
    let (mut replica, epoch) = (people.replica(), people.genesis.begin().unwrap());
    let ((run, head), (_, nowhere)) =
        (people.run(0, None, &[], &[1]), people.run(1, None, &[], &[2]));
    let closings = commit(&people, &mut replica, Change::Rotate, &[head]);
    let (proposal, _) = people.propose(&epoch, Change::Rotate);
    let body = people.closing(0, &epoch, &proposal, &[head, nowhere]).body;
    assert_eq!(replica.statement(&people.say(DEVICES, 0, 2, body)), Verdict::Stored);
    assert_eq!(replica.journal.take_over(&mut replica.rows, 1).unwrap(), None);
    assert_eq!(replica.run(&run), Verdict::Stored);

    let quorum = replica.journal.take_over(&mut replica.rows, 1).unwrap().unwrap();
    assert!(closings.iter().all(|closing| quorum.contains(closing)));
}

#[test]
fn a_closing_that_is_signed_again_does_not_undo_a_take_over() {
    let people = People::new(1);
    let (mut replica, epoch) = (people.replica(), people.genesis.begin().unwrap());
    let (_, nowhere) = people.run(1, None, &[], &[2]);
    let (proposal, proposed) = people.propose(&epoch, Change::Rotate);
    let lie = |version, heads: &[Head]| {
        people.say(DEVICES, 0, version, people.closing(0, &epoch, &proposal, heads).body)
    };
    let [one, two] = [1, 2].map(|guardian| people.closing(guardian, &epoch, &proposal, &[]));
    for statement in [proposed, lie(1, &[nowhere]), one, two, lie(2, &[])] {
        assert_eq!(replica.statement(&statement), Verdict::Stored);
    }
    assert!(replica.journal.take_over(&mut replica.rows, 1).unwrap().is_some());
    replica.statement(&lie(3, &[nowhere]));
    assert!(replica.journal.take_over(&mut replica.rows, 1).unwrap().is_some());
}

#[test]
fn a_guardian_that_keeps_changing_its_approvals_lets_in_a_bounded_number_of_proposals() {
    let people = People::new(1);
    let (mut replica, proposer) = (people.replica(), people.genesis.devices[0].key);
    let mut stored = 0;
    for nonce in 0..EPOCH_PROPOSALS_MAX as u64 + 4 {
        let motion = Motion::Change { proposer, nonce, change: Change::Rotate };
        let proposal = Proposal { prior: replica.journal.epoch.state, motion };
        let vote = Body::Vote { approved: vec![proposal.id()], vote: Vote::NONE };
        replica.statement(&people.say(DEVICES, 0, nonce, vote));
        let proposal = people.say(0, 0, nonce, Body::Proposal(Box::new(proposal)));
        stored += usize::from(replica.statement(&proposal) == Verdict::Stored);
    }
    assert_eq!(stored, EPOCH_PROPOSALS_MAX);
}

#[test]
fn a_device_cannot_pour_forks_into_the_reserve_while_a_closing_waits_for_one() {
    let people = People::new(1);
    let (mut replica, (named, head)) = (people.replica(), people.run(1, None, &[], &[255]));
    commit(&people, &mut replica, Change::Rotate, &[head]);
    let terms = Admission { from: Giver::Other, ..Admission::UNLIMITED };
    for fork in 0..100 {
        let (run, _) = people.run(1, None, &[], &[fork]);
        let ids = run.ids(people.id);
        replica.journal.offer_run(&mut replica.rows, run, ids, terms).unwrap();
    }
    assert_eq!(replica.journal.root.branches.len(), SEAT_BRANCHES_MAX);
    assert_eq!(replica.run(&named), Verdict::Stored);
}

#[test]
fn a_guardian_cannot_pad_its_key_shares() {
    let people = People::new(1);
    let (mut replica, seat) = (people.replica(), &people.genesis.devices[0]);
    let shares = |epoch, version, bytes: usize| {
        let sealed = seat.seal.seal(&mut Rng::new([0; 32]), b"", &vec![0; bytes]).unwrap();
        let body = Body::KeyShares { page: 0, sealed: vec![(seat.key, sealed)] };
        people.say(DEVICES, epoch, version, body)
    };
    assert_eq!(replica.statement(&shares(0, 0, 100)), Verdict::Stored);
    assert_eq!(replica.statement(&shares(0, 1, 100_000)), Verdict::Refused);
    // What would fit an epoch that seats a device goes when the epoch turns out not to.
    let early = shares(1, 0, 900);
    assert_eq!(replica.statement(&early), Verdict::Stored);
    commit(&people, &mut replica, Change::Rotate, &[]);
    assert_eq!(replica.journal.item(&mut replica.rows, early.slot()), Ok(None));
}

#[test]
fn large_proposals_of_a_made_up_identity_stay_within_a_relays_bound() {
    let people = People::new(1);
    let (disk, epoch) = (MemoryDisk::default(), people.genesis.begin().unwrap());
    let limits = Limits { chain_bytes_max: 1 << 20, ..Limits::relay() };
    let mut relay = RelayNode::open(disk.store(), limits, Time::default()).unwrap();
    let device = &people.genesis.devices[0];
    relay.link_up(LinkId(0), device.phone());
    let mut send = |message: Message| {
        relay.handle_frame(LinkId(0), &frame(&people, message)).unwrap();
    };
    send(Message::Commit(0, Box::new(Beginning::Genesis(people.genesis.clone()))));
    for nonce in 0..12 {
        let Genesis { circle, mut deal, .. } = people.genesis.clone();
        deal.wrapped = vec![0; 300_000];
        let change = Change::Deal { circle, deal, heads: Vec::new() };
        let motion = Motion::Change { proposer: device.key, nonce, change };
        let proposal = Proposal { prior: epoch.state, motion };
        let vote = Body::Vote { approved: vec![proposal.id()], vote: Vote::NONE };
        send(Message::Statement(people.say(DEVICES, 0, nonce, vote)));
        send(Message::Statement(people.say(0, 0, nonce, Body::Proposal(Box::new(proposal)))));
    }
    relay.close().unwrap();
    let stored: usize = disk.snapshot().rows().map(|(_, value)| value.len()).sum();
    assert!((1 << 20..(1 << 20) + 310_000).contains(&stored), "{stored}");
}

#[test]
fn a_guardian_cannot_take_back_a_receipt_or_a_closing() {
    let people = People::new(1);
    let ((run, head), epoch) = (people.run(0, None, &[], &[1]), people.genesis.begin().unwrap());
    let (other_run, other) = people.run(1, None, &[], &[2]);
    let (proposal, _) = people.propose(&epoch, Change::Rotate);
    let receipt = |version, heads: &[Head]| people.receipt(2, 0, version, heads);
    let closing = |version, heads: &[Head]| {
        people.say(DEVICES + 2, 0, version, people.closing(2, &epoch, &proposal, heads).body)
    };
    for say in [&receipt as &dyn Fn(u64, &[Head]) -> Statement, &closing] {
        let replica = |heard: [Statement; 2]| {
            let mut replica = people.replica();
            assert_eq!([&run, &other_run].map(|run| replica.run(run)), [Verdict::Stored; 2]);
            for statement in [0, 1].map(|by| people.receipt(by, 0, 1, &[head])).iter().chain(&heard)
            {
                replica.statement(statement);
            }
            replica
        };
        // Of a larger and a smaller one, every replica keeps the larger.
        let (mut old, mut new) =
            (replica([say(1, &[head]), say(2, &[])]), replica([say(2, &[]), say(1, &[head])]));
        assert!(old.is_settled(&head));
        assert_eq!(old.digests(), new.digests());

        // Of two that each name something else it keeps the first, and shows what that counts for.
        let mut old = replica([say(1, &[head]), say(2, &[other])]);
        let rebuilt = Journal::rebuild(&mut old.rows, 1, 2, crate::journal::Kept::ALL).unwrap();
        let mut rebuilt = Replica { journal: rebuilt.unwrap(), ..old };
        assert!(rebuilt.is_settled(&head));
    }
}

#[test]
fn an_early_receipt_counts_for_nothing_through_a_device_that_its_epoch_lacks() {
    let people = People::new(1);
    let (run, head) = people.run(0, None, &[], &[1]);
    let (leavers_run, leavers) = people.run(1, None, &[head], &[2]);
    let [mut old, mut new] = [(); 2].map(|()| people.replica());
    for (replica, early) in [(&mut old, true), (&mut new, false)] {
        assert_eq!([&run, &leavers_run].map(|run| replica.run(run)), [Verdict::Stored; 2]);
        if early {
            replica.statement(&people.receipt(2, 1, 2, &[leavers]));
        }
        commit(&people, replica, Change::RemoveDevice(people.genesis.devices[1].key), &[]);
        for (guardian, heads) in [(0, &[head][..]), (1, &[head]), (2, &[])] {
            assert_eq!(replica.statement(&people.receipt(guardian, 1, 3, heads)), Verdict::Stored);
        }
    }
    assert_eq!(old.digests(), new.digests());
}

/// A compaction of the bodies of `heads`.
fn compaction(heads: Vec<Head>) -> Change {
    let logs = heads.into_iter().map(|head| (head, vec![Span { first: head.seq, count: 1 }]));
    Change::Compact(Compaction { terms: u64::MAX, logs: logs.collect() })
}

fn frame(people: &People, message: Message) -> Vec<u8> {
    let mut frame = Header::begin(people.id);
    message.write(&mut frame);
    frame
}

fn secret(byte: u8) -> SigningSecret {
    SigningSecret::from_bytes([byte; 32])
}
