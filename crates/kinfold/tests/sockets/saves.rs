//! From a save to its acknowledgement, and back after a loss.

use std::sync::{Arc, Mutex};

use kinfold::{
    Busy, Error, Event, Head, Hook, Operation, OperationState, Phone, Role, SaveState, Scope,
};

use crate::cluster::*;

/// A save of the same log that never comes stands for one on another branch of a fork.
#[tokio::test]
async fn a_wait_for_a_save_is_not_held_up_by_one_for_a_save_that_it_does_not_follow() {
    let cluster = Cluster::start(1).await;
    let (ann, guardians, _) = cluster.family().await;
    let tablet = cluster.phone("tablet").await;
    let acceptance = tablet.accept(&ann.invite(Role::Device).await.unwrap()).await.unwrap();
    ann.admit(&acceptance).await.unwrap();
    tablet.connect().await.unwrap();
    let adding = ann.propose(Operation::AddDevice(tablet.key())).await.unwrap();
    soon(ann.wait_operation(adding)).await.unwrap();
    let first = save(&tablet, "first", b"one").await;
    for guardian in &guardians {
        guardian.disconnect().await.unwrap();
    }
    let second = tablet.put(&"second".into(), b"two").await.unwrap();
    let beside = Head { seq: first.seq, ..second };
    // Each call is made in its turn, so both wait before any guardian is back.
    tokio::select! {
        biased;
        state = ann.wait_acknowledged(&beside) => panic!("{state:?}"),
        _ = async { tokio::join!(biased; acknowledged(&ann, second), connect(&guardians)) } => {}
    }
}

#[tokio::test]
async fn two_guardians_acknowledge_nothing_and_a_third_everything() {
    let cluster = Cluster::start(2).await;
    let (ann, guardians, journal) = cluster.family().await;
    for guardian in &guardians[2..] {
        guardian.disconnect().await.unwrap();
    }
    let save = ann.put(&"note".into(), b"milk").await.unwrap();
    eventually("two receipts", async || {
        let status = ann.status(journal).await.unwrap();
        let whole = status.members.iter().filter(|m| m.receipted_facts == Some(status.facts));
        (whole.count() == 2).then_some(())
    })
    .await;
    assert_eq!(ann.save_state(&save).await, Ok(SaveState::Pending));
    assert_eq!(ann.get(&"note".into(), Scope::Settled).await, Ok(Vec::new()));

    guardians[4].connect().await.unwrap();
    acknowledged(&ann, save).await;
}

#[tokio::test]
async fn phones_that_are_never_open_together_acknowledge_through_routed_mailboxes() {
    let cluster = Cluster::start(5).await;
    let (ann, guardians) = (cluster.phone("ann").await, cluster.guardians().await);
    found(&ann, &guardians).await;
    let save = ann.put(&"note".into(), b"milk").await.unwrap();
    for phone in guardians.iter().chain([&ann]) {
        phone.close().await.unwrap();
    }
    for name in ["ann", "guardian-0", "guardian-2", "guardian-4", "ann"] {
        let phone = cluster.phone(name).await;
        let report = phone.sync(PATIENCE).await.unwrap();
        assert!(report.idle && report.caught_up, "{name}: {report:?}");
        assert!(report.traffic.connections <= 2, "{name}: {report:?}");
        phone.close().await.unwrap();
    }
    assert_eq!(cluster.phone("ann").await.save_state(&save).await, Ok(SaveState::Acknowledged));
}

#[tokio::test]
async fn idle_streamed_values_hold_up_no_other_and_too_many_are_answered_busy() {
    let cluster = Cluster::start(1).await;
    let ann = cluster.phone("ann").await;
    ann.create_identity().await.unwrap();
    let mut puts = Vec::new();
    for index in 0..256 {
        puts.push(ann.begin_put(&index.to_string().as_str().into()).await.unwrap());
        // The first few take all the memory that they share.
        let bytes = if index < 4 { (5 << 19) + (64 << 10) } else { 1 };
        puts[index].write(&vec![index as u8; bytes]).await.unwrap();
    }
    let (key, photo) = ("photo".into(), (0..300_000).map(|it| it as u8 / 3).collect::<Vec<_>>());
    assert_eq!(ann.put_from(&key, &photo[..]).await, Err(Error::Busy(Busy::Overloaded)));

    let mut last = puts.pop().unwrap();
    for piece in photo.chunks(50_001) {
        last.write(piece).await.unwrap();
    }
    last.finish().await.unwrap();
    assert_eq!(value(&ann, "255").await, [&[255], &photo[..]].concat());
    ann.put_from(&key, &photo[..]).await.unwrap();
    assert_eq!(value(&ann, "photo").await, photo);
}

#[tokio::test]
async fn idle_streamed_values_cost_another_no_more_syncs_and_stay_whole() {
    let cluster = Cluster::start(0).await;
    let ann = cluster.phone("ann").await;
    ann.create_identity().await.unwrap();
    let film: Vec<u8> = (0..4_000_001_u32).flat_map(u32::to_le_bytes).collect();
    let (start, rest) = film[..3 << 20].split_at((5 << 19) + (64 << 10));
    let mut idle = Vec::new();
    for name in ["a", "b", "c", "d"] {
        let mut put = ann.begin_put(&name.into()).await.unwrap();
        put.write(start).await.unwrap();
        idle.push((name, put));
    }
    let before = ann.counters().await.unwrap().store_commits;
    ann.put_from(&"film".into(), &film[..]).await.unwrap();
    let commits = ann.counters().await.unwrap().store_commits - before;
    assert!(commits <= 5, "{commits} commits");
    assert!(value(&ann, "film").await == film);

    for (name, mut put) in idle {
        assert_eq!(ann.get(&name.into(), Scope::Latest).await, Ok(Vec::new()));
        put.write(rest).await.unwrap();
        put.finish().await.unwrap();
        assert!(value(&ann, name).await == film[..3 << 20]);
    }
}

#[tokio::test]
async fn a_streamed_value_learns_of_a_refusal_that_came_while_it_was_idle() {
    let cluster = Cluster::start(0).await;
    let mut options = cluster.phone_options("ann");
    options.config.limits.journal_bytes_max = 1 << 20;
    let ann = Phone::open(options).await.unwrap();
    ann.create_identity().await.unwrap();
    let mut idle = ann.begin_put(&"film".into()).await.unwrap();
    idle.write(&vec![1; 8 << 20]).await.unwrap();
    // This one makes room, and is not the one that is refused.
    let mut other = ann.begin_put(&"note".into()).await.unwrap();
    other.write(b"milk").await.unwrap();
    assert!(matches!(idle.write(b"more").await, Err(Error::Full { .. })));
    assert!(idle.finish().await.is_err());
    assert_eq!(ann.get(&"film".into(), Scope::Latest).await, Ok(Vec::new()));
}

#[tokio::test]
async fn a_streamed_value_is_never_saved_after_a_write_was_cancelled() {
    let cluster = Cluster::start(0).await;
    let ann = cluster.phone("ann").await;
    ann.create_identity().await.unwrap();
    let mut put = ann.begin_put(&"film".into()).await.unwrap();
    let (film, (resume, paused)) = (vec![1; 9 << 20], std::sync::mpsc::channel::<()>());
    tokio::select! {
        biased;
        _ = ann.call(move |_| Ok(paused.recv())) => panic!("the node went on"),
        _ = put.write(&film) => panic!("the write did not wait"),
        () = async {} => drop(resume),
    }
    assert!(matches!(put.finish().await, Err(Error::Refused(_))));
    assert_eq!(ann.get(&"film".into(), Scope::Latest).await, Ok(Vec::new()));
}

#[tokio::test]
async fn phones_with_no_relays_acknowledge_among_themselves() {
    let cluster = Cluster::start(0).await;
    let (ann, _guardians, _) = cluster.family().await;
    save(&ann, "photo", &[7; 300_000]).await;
}

#[tokio::test]
async fn a_streamed_value_is_recovered_byte_for_byte_from_three_guardians() {
    let cluster = Cluster::start(3).await;
    let (ann, guardians, journal) = cluster.family().await;
    let photo: Vec<u8> = (0..800_001_u32).flat_map(u32::to_le_bytes).collect();
    acknowledged(&ann, ann.put_from(&"photo".into(), &photo[..]).await.unwrap()).await;
    for phone in [&ann, &guardians[0], &guardians[1]] {
        phone.kill().await;
    }

    let new = cluster.phone("ann-2").await;
    new.connect().await.unwrap();
    let link = guardians[2].recovery_link(journal).await.unwrap();
    let (recovery, request) = new.recover(&link).await.unwrap();
    for guardian in &guardians[2..] {
        let question = guardian.hand_request(&request).await.unwrap();
        guardian.answer(journal, question, true).await.unwrap();
    }
    assert!(matches!(soon(new.wait_operation(recovery)).await, Ok(OperationState::Done(_))));
    let versions = new.get(&"photo".into(), Scope::Settled).await.unwrap();
    let mut restored = Vec::new();
    assert_eq!(new.read_to(&versions[0], &mut restored).await, Ok(photo.len() as u64));
    assert!(restored == photo);
}

#[tokio::test]
async fn a_guardian_reports_a_fact_as_held_before_its_receipt_counts() {
    let cluster = Cluster::start(1).await;
    let (ann, guardians, _) = cluster.family().await;
    for guardian in &guardians[2..] {
        guardian.kill().await;
    }
    let reported = Arc::new(Mutex::new(Vec::new()));
    let mut options = cluster.phone_options("guardian-2");
    let log = reported.clone();
    options.config.report_held = true;
    options.online = true;
    options.on_event = Some(Hook::new(move |event| {
        if let Event::Held(_, facts) = event {
            // A receipt that did not wait for this hook would win the race.
            std::thread::sleep(std::time::Duration::from_millis(200));
            log.lock().unwrap().extend(facts.clone());
        }
    }));
    let _third = Phone::open(options).await.unwrap();
    let save = save(&ann, "note", b"milk").await;
    assert!(reported.lock().unwrap().contains(&save.fact));
}

#[tokio::test]
async fn a_phone_outside_the_roster_gets_nothing() {
    let cluster = Cluster::start(3).await;
    let (ann, guardians, journal) = cluster.family().await;
    // It knows the journal's name and its members, but has no approval.
    let stranger = cluster.phone("stranger").await;
    stranger.recover(&guardians[0].recovery_link(journal).await.unwrap()).await.unwrap();
    stranger.connect().await.unwrap();
    save(&ann, "note", b"milk").await;
    assert!(stranger.sync(PATIENCE).await.unwrap().idle && stranger.traffic().received_bytes > 0);
    assert_eq!(stranger.counters().await.unwrap().facts_stored, 0);
    assert!(stranger.get(&"note".into(), Scope::Latest).await.is_err());
}

#[tokio::test]
async fn values_that_are_saved_all_or_none_take_no_other_save_with_them() {
    let cluster = Cluster::start(0).await;
    let mut options = cluster.phone_options("ann");
    options.config.limits.journal_bytes_max = 1_000_000;
    let (ann, note) = (Phone::open(options).await.unwrap(), kinfold::Key::from("note"));
    ann.create_identity().await.unwrap();
    let items = vec![(note.clone(), b"new".to_vec()), ("film".into(), vec![0; 2_000_000])];
    let (old, refused) = tokio::join!(biased; ann.put(&note, b"old"), ann.put_all(items));
    assert!(matches!(refused, Err(Error::Full { .. })), "{refused:?}");
    let history = ann.history(&note, None, 9).await.unwrap();
    assert_eq!(Vec::from_iter(history.iter().map(|it| it.save)), [old.unwrap()]);
    assert_eq!(ann.put_all(vec![(note, Vec::new()); 2]).await.unwrap().len(), 2);
}
