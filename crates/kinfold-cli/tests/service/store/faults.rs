//! A relay confirms nothing that is in one site only, and believes no primary that has been replaced.

use std::thread;

use kinfold::service::Postgres;
use kinfold::{Cells, DiskError};
use kinfold_fleet::sites::{Server, State};
use rustix::process::{Pid, Signal, kill_process};

use super::{Mailbox, await_cells, connect, journal, start_cells};
use crate::support::{Rig, until};

/// Cancels each wait for a standby, for longer than a relay waits for a commit.
const CANCEL_WAITS: &str = "do $$ begin for turn in 1..400 loop
        perform pg_cancel_backend(pid) from pg_stat_activity where wait_event = 'SyncRep';
        perform pg_stat_clear_snapshot(), pg_sleep(0.01);
    end loop; end $$";

#[test]
#[ignore = "needs ./test-service"]
fn a_cell_with_one_site_confirms_nothing_and_holds_up_no_other() {
    let rig = start_cells(2);
    let (store, primary) = (connect(&rig, 0), rig.primary(0).unwrap());
    let standbys =
        rig.servers(|it| matches!(it, Server::Copy { cell: 0, site } if site != primary));
    for (partition, meanwhile) in [(0, CANCEL_WAITS), (1, "")] {
        let [mut mailbox, mut repeat] =
            [(); 2].map(|()| Mailbox::open(&store, journal(partition)).unwrap());
        rig.set(&standbys, State::Cut).unwrap();
        thread::scope(|scope| {
            scope.spawn(|| rig.sql(0, meanwhile).unwrap());
            assert!(matches!(mailbox.put(b"row", b"1"), Err(DiskError::Unavailable(_))));
        });
        assert!(Mailbox::open(&store, journal(1023)).unwrap().put(b"row", b"1").unwrap());

        // Each try that wrote would hang, and keep one of the server's connections.
        for _ in 0..30 {
            assert!(store.commit(0, Vec::new()).is_err());
            thread::sleep(std::time::Duration::from_millis(200));
        }
        let hanging = "select count(*) <= 1 from pg_stat_activity where wait_event = 'SyncRep' and usename = 'kinfold'";
        assert_eq!(rig.sql(0, hanging).unwrap(), "t");

        // Whether or not the first has taken effect, the row is written once.
        rig.set(&standbys, State::Up).unwrap();
        until("a commit", || store.commit(0, Vec::new()).ok());
        repeat.put(b"row", b"1").unwrap();
        assert_eq!(Mailbox::open(&store, journal(partition)).unwrap().opened.version.count, 1);
        rig.await_copies(0).unwrap();
    }
    a_slow_commit_is_not_given_up_while_the_cell_is_whole(&rig, &store);
    leaves_come_from_the_primary_if_the_nearest_copy_fails(&rig);
}

#[test]
#[ignore = "needs ./test-service"]
fn a_standby_takes_over_though_it_lacks_megabytes_that_were_never_confirmed() {
    let rig = start_cells(1);
    let (store, site) = (connect(&rig, 0), rig.primary(0).unwrap());
    assert!(Mailbox::open(&store, journal(1)).unwrap().put(b"row", b"1").unwrap());
    for sender in rig.sql(0, "select pid from pg_stat_replication").unwrap().lines() {
        kill_process(Pid::from_raw(sender.parse().unwrap()).unwrap(), Signal::STOP).unwrap();
    }
    // The sleep lets Patroni publish how far the primary has come.
    let write = "set synchronous_commit = local;
        create table unconfirmed as select generate_series(1, 200000); select pg_sleep(5)";
    rig.sql(0, write).unwrap();
    rig.set_site(site, State::Down).unwrap();
    let rows = until("a failover", || Mailbox::open(&store, journal(1)).ok()?.all().ok());
    assert_eq!(rows[&b"row"[..]], b"1");
    rig.set_site(site, State::Up).and_then(|()| rig.await_copies(0)).unwrap();
    let packaged = include_str!("../../../../../packaging/patroni.yml");
    assert!(packaged.contains("maximum_lag_on_failover: 1000000000000000"));
}

fn a_slow_commit_is_not_given_up_while_the_cell_is_whole(rig: &Rig, store: &Postgres) {
    rig.delay_swaps(0, 3);
    assert!(Mailbox::open(store, journal(0)).unwrap().put(b"late", b"").unwrap());
}

/// A standby that is cut off lacks the newest leaves, and one that is silent gives none.
fn leaves_come_from_the_primary_if_the_nearest_copy_fails(rig: &Rig) {
    let site = (rig.primary(1).unwrap() + 1) % 3;
    let (store, standby) = (connect(rig, site), Server::Copy { cell: 1, site });
    for (byte, state) in [(1, State::Up), (2, State::Cut), (3, State::Silent)] {
        rig.set(&[standby], state).unwrap();
        Mailbox::open(&store, journal(1000)).unwrap().fill(byte);
        let rows = Mailbox::open(&store, journal(1000)).unwrap().all().unwrap();
        assert_eq!(rows.values().filter(|value| value[0] == byte).count(), 8);
    }
}

#[test]
#[ignore = "needs ./test-service"]
fn a_replaced_primary_passes_no_barrier_and_only_a_cell_that_went_back_is_renewed() {
    let rig = start_cells(1);
    let old = rig.primary(0).unwrap();
    let [inside, outside] = [old, (old + 1) % 3].map(|relay| connect(&rig, relay));
    let mut stale = Mailbox::open(&inside, journal(0)).unwrap();
    assert!(stale.put(b"first", b"").unwrap());

    rig.set_site(old, State::Cut).unwrap();
    let mut current = until("a new primary", || {
        assert!(stale.swap().is_err());
        Mailbox::open(&outside, journal(0)).ok()
    });
    assert!(inside.is_cut_off() && !outside.is_cut_off());
    assert!(
        current.opened.version == stale.opened.version && current.opened.term != stale.opened.term
    );
    assert!(current.put(b"second", b"").unwrap());
    rig.set_site(old, State::Up).unwrap();
    await_cells(&inside);
    assert!(!rig.folder(Server::Relay(old)).join("log").exists(), "a relay would sweep the head");
    assert!(!stale.swap().unwrap() && current.swap().unwrap());

    // What a forced failover leaves, and what a dump does that is loaded elsewhere.
    for put_back in ["writers set commits = 0", "cell set origin = ''"] {
        let before = Mailbox::open(&outside, journal(0)).unwrap().opened.version.generation;
        let login = |word| rig.sql(0, &format!("alter role kinfold {word}")).unwrap();
        login("nologin");
        rig.sql(0, "select pg_terminate_backend(pid, 60000) from pg_stat_activity where usename = 'kinfold'").unwrap();
        rig.sql(0, &format!("update kinfold.{put_back}")).unwrap();
        until("both to notice", || {
            [&inside, &outside].iter().all(|it| it.health().all(|it| it.1.is_err())).then_some(())
        });
        login("login");
        [&inside, &outside].into_iter().for_each(await_cells);
        assert_ne!(Mailbox::open(&outside, journal(0)).unwrap().opened.version.generation, before);
    }
    assert!(!current.swap().unwrap() && !current.put(b"third", b"").unwrap());
}

#[test]
#[ignore = "needs ./test-service"]
fn no_barrier_vouches_for_a_read_from_before_the_primary_restarted_itself() {
    let rig = start_cells(1);
    let store = connect(&rig, 0);
    let read = until("a barrier that vouches for a read", || {
        let read = Mailbox::open(&store, journal(0)).ok()?.opened.term;
        (store.commit(0, Vec::new()).ok()?.term == read).then_some(read)
    });
    // PostgreSQL then drops what it has not flushed, and recovers under the same main process.
    let crash = "do $$ begin execute format('copy (select) to program ''kill -9 %s''', pg_backend_pid()); end $$";
    assert!(rig.sql(0, crash).is_err());
    until("the relay to notice", || store.commit(0, Vec::new()).err());
    assert_ne!(until("a commit", || store.commit(0, Vec::new()).ok()).term, read);
}

#[test]
#[ignore = "needs ./test-service"]
fn relays_agree_on_a_cells_run_and_it_ends_with_the_primary() {
    let rig = start_cells(1);
    let stores = [0, 1].map(|relay| connect(&rig, relay));
    let run = || {
        let [one, other] = stores.each_ref().map(|store| store.run(journal(0)));
        (one == other).then_some(one)
    };
    let (before, copies) =
        (until("one run", run), rig.servers(|it| matches!(it, Server::Copy { .. })));
    [State::Down, State::Up].into_iter().for_each(|state| rig.set(&copies, state).unwrap());
    until("the next run", || run().filter(|it| *it != before));
}

#[test]
#[ignore = "needs ./test-service"]
fn a_cells_run_ends_if_its_clock_shows_that_it_has_stood_still() {
    let rig = start_cells(1);
    let resume = || {
        let sql = "begin; lock kinfold.writers; update kinfold.writers set seen = seen - interval '1 min'; commit";
        rig.sql(0, sql).unwrap()
    };
    let store = connect(&rig, 0);
    let first = store.run(journal(0));
    resume();
    let second = until("the next run", || Some(store.run(journal(0))).filter(|it| *it != first));
    drop(store);
    let sessions = "select count(*) from pg_stat_activity where usename = 'kinfold'";
    until("no relay", || (rig.sql(0, sessions).unwrap() == "0").then_some(()));
    resume();
    assert!(![first, second].contains(&connect(&rig, 0).run(journal(0))));
}
