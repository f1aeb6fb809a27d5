//! Each failure that a service must survive, under load. `Drill` says what is checked in all of them.
//!
//! No test fails for being slow. With `--nocapture`, each prints how long notes had to wait.

use std::process::Command;
use std::time::Instant;

use kinfold_cli::cluster::{GUARDIANS, OWNER};
use kinfold_fleet::sites::{Plan, Server, State};

use crate::crowd::Crowd;
use crate::drill::Drill;
use crate::support::{Rig, output, until};
use crate::witness::{PHOTO_BYTES, READER, Witness};

#[test]
#[ignore = "needs ./test-service"]
fn a_site_dies_and_comes_back_empty() {
    let rig = Rig::start(Plan::new(1, 12));
    let (mut drill, site) = (Drill::start(&rig), rig.primary(0).unwrap());
    drill.survive("the primary's site dies", |_| fail_over(&rig, site, State::Down));
    // Weeks of log would take too long to write, so this ends each segment early.
    let segment = "SELECT pg_logical_emit_message(false, '', ''); SELECT pg_switch_wal();";
    let lower = "ALTER SYSTEM SET max_slot_wal_keep_size = '64MB'; SELECT pg_reload_conf();";
    assert_eq!(rig.sql(0, "SHOW max_slot_wal_keep_size").unwrap(), "1GB");
    rig.sql(0, lower).unwrap();
    let kept =
        "SELECT count(*) FROM pg_replication_slots WHERE NOT active AND wal_status <> 'lost'";
    until("the primary to keep no log for the dead site", || {
        drill.crowd.await_notes_and_votes();
        rig.sql(0, &format!("{segment} {segment} CHECKPOINT")).unwrap();
        (rig.sql(0, kept).unwrap() == "0").then_some(())
    });
    drill.survive("it comes back empty", |_| {
        let start = Instant::now();
        rig.empty_site(site).and_then(|()| rig.await_copies(0)).unwrap();
        eprintln!("{:5.1} s for an empty site to refill", start.elapsed().as_secs_f64());
    });
    // From now on, no commit and no lease can do without the site that was empty.
    let standby = 3 - site - rig.primary(0).unwrap();
    drill.survive("a standby's site dies", |_| rig.set_site(standby, State::Down).unwrap());
    drill.finish();
}

#[test]
#[ignore = "needs ./test-service"]
fn a_site_goes_silent_and_wakes_as_an_old_primary() {
    let rig = Rig::start(Plan::new(1, 12));
    let (mut drill, site) = (Drill::start(&rig), rig.primary(0).unwrap());
    drill.survive("the primary's site goes silent", |_| fail_over(&rig, site, State::Silent));
    drill.survive("it wakes", |_| bring_back(&rig, &[site]));
    drill.finish();
}

#[test]
#[ignore = "needs ./test-service"]
fn a_site_that_is_cut_off_never_says_caught_up() {
    let rig = Rig::start(Plan::new(1, 12));
    let (mut drill, site) = (Drill::start(&rig), rig.primary(0).unwrap());
    let captive = Witness::through(&rig, &[site]);
    drill.survive("the primary's site is cut off", |_| {
        rig.set_site(site, State::Cut).unwrap();
        std::thread::scope(|scope| {
            scope.spawn(|| captive.assert_busy());
            fail_over(&rig, site, State::Cut);
        });
    });
    captive.assert_busy();
    drill.survive("the cut heals", |_| bring_back(&rig, &[site]));
    captive.catch_up(OWNER);
    drill.finish();
}

#[test]
#[ignore = "needs ./test-service"]
fn with_two_sites_lost_the_third_says_busy() {
    let rig = Rig::start(Plan::new(1, 3));
    let (mut drill, left) = (Drill::start(&rig), rig.primary(0).unwrap());
    let (witness, lost) = (Witness::through(&rig, &[0, 1, 2]), others(left));
    drill.survive("two sites are lost for a while", |_| {
        lost.iter().for_each(|site| rig.set_site(*site, State::Down).unwrap());
        witness.assert_busy();
        until("the last primary to step down", || rig.primary(0).err());
        witness.assert_busy();
        rig.set_site(lost[0], State::Up).unwrap();
    });
    drill.finish();
}

#[test]
#[ignore = "needs ./test-service"]
fn all_sites_stop_and_phones_return_to_cold_servers() {
    let rig = Rig::start(Plan::new(1, 3));
    let (mut drill, witness) = (Drill::start(&rig), Witness::through(&rig, &[0, 1, 2]));
    drill.survive("all sites stop, and the relays start first", |_| {
        rig.set(&rig.servers(|it| it.site().is_some()), State::Down).unwrap();
        witness.assert_busy();
        rig.set(&relays(0..3), State::Up).unwrap();
        until("a relay to answer", || rig.ask_relay(0, "metrics").ok());
        witness.assert_busy();
        bring_back(&rig, &[0, 1, 2]);
    });
    drill.finish();
}

#[test]
#[ignore = "needs ./test-service"]
fn a_commit_whose_outcome_is_unknown_confirms_nothing() {
    let rig = Rig::start(Plan::new(1, 3));
    let (mut drill, site) = (Drill::start(&rig), rig.primary(0).unwrap());
    let mut witness = Witness::through(&rig, &[0, 1, 2]);
    let standbys = others(site).map(|site| Server::Copy { cell: 0, site });
    // A commit that stops waiting for its standbys shows on the primary alone. After a cancel,
    // PostgreSQL even reports it as done.
    for end in ["pg_cancel_backend", "pg_terminate_backend"] {
        let sql = format!("SELECT {end}(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'");
        drill.survive(&format!("commits end with {end}"), |_| {
            rig.set(&standbys, State::Silent).unwrap();
            until("a commit to wait", || rig.sql(0, &sql).ok().filter(|it| it.contains('t')));
            std::thread::scope(|scope| {
                let wakes = scope.spawn(|| witness.assert_busy());
                until("the wakes", || rig.sql(0, &sql).ok().filter(|_| wakes.is_finished()));
            });
            rig.set(&standbys, State::Up).and_then(|()| rig.await_copies(0)).unwrap();
        });
        witness.upload("note", 100);
        witness.find_uploads();
    }
    drill.finish();
}

#[test]
#[ignore = "needs ./test-service"]
fn relays_are_killed_added_and_destroyed_and_the_bucket_fails() {
    let rig = Rig::start(Plan::new(1, 3));
    let (mut drill, mut witness) = (Drill::start(&rig), Witness::through(&rig, &[0, 1, 2]));
    drill.survive("a relay is killed", |_| rig.set(&relays(0..1), State::Down).unwrap());
    drill.survive("3 relays become 32", |_| rig.set_relays(32).unwrap());

    let sent_bytes = witness.upload("photo", PHOTO_BYTES);
    assert!((PHOTO_BYTES..PHOTO_BYTES * 11 / 10).contains(&sent_bytes), "{sent_bytes} went up");
    for guardian in GUARDIANS {
        let wake = witness.wake(guardian);
        assert!(wake["caught_up"] == true && wake["traffic"]["connections"] == 1, "{wake}");
        assert!(wake["traffic"]["sent_bytes"].as_u64().unwrap() < PHOTO_BYTES / 10, "{wake}");
    }

    drill.survive("30 of 32 relays are destroyed", |_| {
        rig.set(&relays(0..30), State::Down).unwrap();
        relays(0..30).into_iter().for_each(|it| std::fs::remove_dir_all(rig.folder(it)).unwrap());
    });
    for state in [State::Silent, State::Down] {
        drill.survive(&format!("the bucket is {state:?}"), |crowd| {
            rig.set(&[Server::Bucket], state).unwrap();
            crowd.save_photos();
            crowd.await_notes_and_votes();
            crowd.await_notes_and_votes();
            rig.set(&[Server::Bucket], State::Up).unwrap();
        });
    }
    drill.finish();
}

#[test]
#[ignore = "needs ./test-service"]
fn while_one_cell_hangs_the_same_links_serve_the_other() {
    let rig = Rig::start(Plan::new(2, 3));
    let crowd = Crowd::start(&rig.dir.path().join("crowd"), rig.contact().unwrap());
    for cell in 0..2 {
        let copies = rig.servers(|it| matches!(it, Server::Copy { cell: its, .. } if its == cell));
        let spared =
            rig.sql(1 - cell, "SELECT count(*) FROM kinfold.heads").unwrap().parse().unwrap();
        rig.set(&copies, State::Silent).unwrap();
        // After the first round, every guardian's link has a journal that hangs.
        (0..3).for_each(|_| crowd.await_notes_of(spared));
        rig.set(&copies, State::Up).and_then(|()| rig.await_copies(cell)).unwrap();
        crowd.await_notes_and_votes();
    }
    crowd.finish(rig.dir.path());
}

#[test]
#[ignore = "needs ./test-service"]
fn every_mailbox_moves_to_another_cell() {
    let rig = Rig::start(Plan::new(2, 3));
    let mut drill = Drill::start(&rig);
    for (from, to) in [(0, "cell1"), (1, "cell0")] {
        let used = "SELECT DISTINCT kinfold.partition_of(name) FROM kinfold.heads";
        drill.survive(&format!("partitions move to {to}"), |crowd| {
            crowd.save_photos();
            for partition in rig.sql(from, used).unwrap().lines() {
                rig.operate(&["move", partition, "--to", to]).unwrap();
            }
        });
        assert_eq!(rig.sql(from, used).unwrap(), "");
    }
    drill.finish();
}

#[test]
#[ignore = "needs ./test-service"]
fn one_copy_or_all_are_put_back() {
    let rig = Rig::start(Plan::new(1, 3));
    let (mut drill, mut witness) = (Drill::start(&rig), Witness::through(&rig, &[0, 1, 2]));
    let copies = rig.servers(|it| matches!(it, Server::Copy { .. }));
    let old = Server::Copy { cell: 0, site: others(rig.primary(0).unwrap())[0] };
    let backup = rig.dir.path().join("backup");
    let put_back = |copy: &Server| {
        let data = rig.folder(*copy).join("data");
        std::fs::remove_dir_all(&data).unwrap();
        output(Command::new("cp").arg("-a").args([&backup, &data]));
    };
    rig.set(&[old], State::Down).unwrap();
    output(Command::new("cp").arg("-a").args([&rig.folder(old).join("data"), &backup]));
    rig.set(&[old], State::Up).and_then(|()| rig.await_copies(0)).unwrap();
    drill.survive("one copy is put back", |_| {
        rig.set(&[old], State::Down).unwrap();
        put_back(&old);
        rig.set(&[old], State::Up).and_then(|()| rig.await_copies(0)).unwrap();
    });

    // With all put back, only what guardians have acknowledged is promised.
    witness.upload("note", 100);
    GUARDIANS.into_iter().chain([OWNER]).for_each(|phone| _ = witness.catch_up(phone));
    drill.stop_probing();
    rig.set(&rig.servers(|it| it.site().is_some()), State::Down).unwrap();
    copies.iter().for_each(put_back);
    // etcd remembers how far the lost primary had come, and would let no copy follow it.
    (0..3).for_each(|site| std::fs::remove_dir_all(rig.folder(Server::Etcd(site))).unwrap());
    rig.set(&rig.servers(|it| !matches!(it, Server::Relay(_))), State::Up).unwrap();
    rig.await_copies(0).and_then(|()| rig.operate(&["renew"])).unwrap();
    rig.set_relays(3).unwrap();
    assert_eq!(witness.wake(READER)["caught_up"], false);
    until("guardians to refill the mailbox", || {
        GUARDIANS.map(|it| witness.wake(it)).iter().all(|it| it["caught_up"] == true).then_some(())
    });
    witness.find_uploads();
    drill.crowd.await_notes_and_votes();
    drill.finish();
}

/// Returns once another copy commits, and so shows the databases' own part of the pause.
fn fail_over(rig: &Rig, site: usize, state: State) {
    rig.set_site(site, state).unwrap();
    until("the failover", || rig.sql(0, "SELECT pg_logical_emit_message(true, '', '')").ok());
}

fn bring_back(rig: &Rig, sites: &[usize]) {
    sites.iter().for_each(|site| rig.set_site(*site, State::Up).unwrap());
    rig.await_copies(0).unwrap();
}

fn others(site: usize) -> [usize; 2] {
    [(site + 1) % 3, (site + 2) % 3]
}

fn relays(indices: std::ops::Range<usize>) -> Vec<Server> {
    indices.map(Server::Relay).collect()
}
