//! A waiting period on the machine's real clocks.

use std::time::{Duration, Instant, UNIX_EPOCH};

use kinfold::{Answer, Holders, Phone, PhoneOptions, Role};

use crate::cluster::*;

const WAIT_S: u64 = 4;
const YEAR_S: i64 = 365 * 24 * 3600;

#[tokio::test(flavor = "multi_thread")]
async fn a_yes_is_held_back_for_its_wait_while_the_app_restarts_and_the_clock_is_set() {
    let cluster = Cluster::start(1).await;
    let (ann, mut guardians) = (cluster.phone("ann").await, cluster.guardians().await);
    let journal = ann.create_identity().await.unwrap();
    let invitation = ann.invite(Role::Guardian).await.unwrap();
    for guardian in &guardians {
        ann.admit(&guardian.accept(&invitation).await.unwrap()).await.unwrap();
    }
    let keys = guardians.iter().map(Phone::key).collect();
    let holders = Holders { guardians: keys, friends: Vec::new(), threshold: 3, wait_s: WAIT_S };
    ann.found(&[], &holders).await.unwrap();
    connect(guardians.iter().chain([&ann])).await;
    let mut guardian = guardians.swap_remove(0);
    held(&guardian, journal, &save(&ann, "first", b"one").await).await;

    let link = guardian.recovery_link(journal).await.unwrap();
    let (_, request) = cluster.phone("new").await.recover(&link).await.unwrap();
    let (question, start) = (guardian.hand_request(&request).await.unwrap(), Instant::now());
    guardian.answer(journal, question, true).await.unwrap();
    // The wait begins once the relay has heard of the request.
    let is_timed = async || {
        let answer = guardian.questions().await.ok()?[0].answer;
        (answer != Answer::Waiting(u64::MAX)).then_some(())
    };
    eventually("the wait to begin", is_timed).await;
    for wake in 0.. {
        guardian.close().await.unwrap();
        // Nearly all of the wait passes while the app is not running.
        tokio::time::sleep(Duration::from_millis(500)).await;
        let clock_offset_s = if wake == 0 { YEAR_S } else { -YEAR_S * wake };
        let options = PhoneOptions { clock_offset_s, ..cluster.phone_options("guardian-0") };
        guardian = Phone::open(options).await.unwrap();
        let Answer::Waiting(until_s) = guardian.questions().await.unwrap()[0].answer else {
            panic!("no mailbox has shown the request since");
        };
        if until_s <= UNIX_EPOCH.elapsed().unwrap().as_secs().saturating_add_signed(clock_offset_s)
        {
            break;
        }
        assert!(wake <= 2 * (WAIT_S as i64 + 1), "the wait was prolonged");
    }
    assert!(start.elapsed() >= Duration::from_secs(WAIT_S), "the wait was cut short");
    connect([&guardian]).await;
    let is_final =
        async || (guardian.questions().await.ok()?[0].answer == Answer::Approved).then_some(());
    eventually("the yes to be final", is_final).await;
}
