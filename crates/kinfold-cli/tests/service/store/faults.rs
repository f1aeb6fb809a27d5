//! A relay confirms nothing that is in one site only, and believes no primary that has been replaced.

use std::thread;

use kinfold::service::Postgres;
use kinfold::{Cells, DiskError, ServiceOptions};
use kinfold_fleet::sites::{Server, State};

use super::{Mailbox, await_cells, connect, connect_with, journal, start_cells};
use crate::support::{Rig, until};

/// Cancels each wait for a standby, for longer than a relay waits for a commit.
const CANCEL_WAITS: &str = "do $$ begin for turn in 1..400 loop
        perform pg_cancel_backend(pid) from pg_stat_activity where wait_event = 'SyncRep';
        perform pg_stat_clear_snapshot(), pg_sleep(0.01);
    end loop; end $$";

/// With the usual deadline. So any step may fail for a while, if the machine's disk stalls.
fn connect_as_usual(rig: &Rig, relay: usize) -> Postgres {
    connect_with(rig, relay, |options| ServiceOptions { deadline_s: None, ..options })
}

fn open(store: &Postgres, partition: u16) -> Mailbox {
    until("a read", || Mailbox::open(store, journal(partition)).ok())
}

fn save(store: &Postgres, partition: u16, key: &[u8]) -> Mailbox {
    until("a write", || {
        let mut mailbox = open(store, partition);
        (mailbox.put(key, b"") == Ok(true)).then_some(mailbox)
    })
}

#[test]
#[ignore = "needs ./test-service"]
fn a_cell_with_one_site_confirms_nothing_and_holds_up_no_other() {
    let rig = start_cells(2);
    let (store, primary) = (connect_as_usual(&rig, 0), rig.primary(0).unwrap());
    let standbys =
        rig.servers(|it| matches!(it, Server::Copy { cell: 0, site } if site != primary));
    for (partition, meanwhile) in [(0, CANCEL_WAITS), (1, "")] {
        let [mut mailbox, mut repeat] = [(); 2].map(|()| open(&store, partition));
        rig.set(&standbys, State::Cut).unwrap();
        thread::scope(|scope| {
            scope.spawn(|| rig.sql(0, meanwhile).unwrap());
            assert!(matches!(mailbox.put(b"row", b"1"), Err(DiskError::Unavailable(_))));
        });
        save(&store, 1023, b"row");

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
        let repeated = repeat.put(b"row", b"1");
        let count = open(&store, partition).opened.version.count;
        assert!(count == 1 || (count == 0 && repeated.is_err()));
        rig.await_copies(0).unwrap();
    }
    leaves_come_from_the_primary_if_the_nearest_copy_fails(&rig);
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
    let [inside, outside] = [old, (old + 1) % 3].map(|relay| connect_as_usual(&rig, relay));
    let mut stale = save(&inside, 0, b"first");

    rig.set_site(old, State::Cut).unwrap();
    let current = until("a new primary", || {
        assert!(stale.swap().is_err());
        Mailbox::open(&outside, journal(0)).ok()
    });
    until("only one to be cut off", || {
        (inside.is_cut_off() && !outside.is_cut_off()).then_some(())
    });
    assert!(
        current.opened.version == stale.opened.version && current.opened.term != stale.opened.term
    );
    let mut current = save(&outside, 0, b"second");
    rig.set_site(old, State::Up).unwrap();
    let is_current = |mailbox: &mut Mailbox| until("a check", || mailbox.swap().ok());
    assert!(!is_current(&mut stale) && is_current(&mut current));

    // What a forced failover leaves, and what a dump does that is loaded elsewhere.
    for put_back in ["writers set commits = 0", "cell set origin = ''"] {
        let before = open(&outside, 0).opened.version.generation;
        let login = |word| rig.sql(0, &format!("alter role kinfold {word}")).unwrap();
        login("nologin");
        rig.sql(0, "select pg_terminate_backend(pid, 60000) from pg_stat_activity where usename = 'kinfold'").unwrap();
        rig.sql(0, &format!("update kinfold.{put_back}")).unwrap();
        until("both to notice", || {
            [&inside, &outside].iter().all(|it| it.health().all(|it| it.1.is_err())).then_some(())
        });
        login("login");
        [&inside, &outside].into_iter().for_each(await_cells);
        assert_ne!(open(&outside, 0).opened.version.generation, before);
    }
    assert!(!is_current(&mut current) && current.put(b"third", b"") != Ok(true));
}
