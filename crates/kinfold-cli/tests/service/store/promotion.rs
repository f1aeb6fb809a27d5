//! No copy that lacks a confirmed write becomes the primary, even if Patroni gives it the lock.

use std::fs;
use std::process::Command;

use kinfold_fleet::sites::{Server, State};
use rustix::process::{Pid, Signal, kill_process};

use super::{Mailbox, connect, journal, start_cells};
use crate::support::{Rig, output, until};

#[test]
#[ignore = "needs ./test-service"]
fn a_primary_whose_patroni_stands_still_loses_nothing_that_it_confirms_meanwhile() {
    let rig = start_cells(1);
    let old = rig.primary(0).unwrap();
    let (candidate, etcd, patroni) =
        ((old + 1) % 3, Server::Etcd((old + 2) % 3), patroni(&rig, old));
    // The candidate takes the lock only while the third copy still has its lease. A new leader of the etcds would
    // have all leases end at once, so this one first loses the lead.
    rig.set(&[etcd], State::Silent).unwrap();
    await_turns(&rig, old, 2);
    rig.set(&[etcd], State::Up).unwrap();
    kill_process(patroni, Signal::STOP).unwrap();
    await_turns(&rig, (old + 2) % 3, 3);
    rig.set(&[etcd], State::Silent).unwrap();
    await_lock(&rig, candidate, 0);
    assert!(Mailbox::open(&connect(&rig, old), journal(1)).unwrap().put(b"row", b"1").unwrap());
    rig.set(&[etcd], State::Up).unwrap();
    rig.set(&[copy(old)], State::Down).unwrap();
    assert_row_is_kept(&rig);
}

#[test]
#[ignore = "needs ./test-service"]
fn a_primary_that_returns_with_an_old_disk_neither_takes_over_nor_votes() {
    let rig = start_cells(1);
    let (all, old) = ([0, 1, 2].map(copy), take_snapshot(&rig, 0));

    // One standby gets more than the snapshot has, but only the other gets the row.
    let (behind, store) = ((old + 1) % 3, connect(&rig, old));
    await_level(&rig);
    rig.set(&[copy(behind)], State::Down).unwrap();
    assert!(Mailbox::open(&store, journal(1)).unwrap().put(b"row", b"1").unwrap());
    rig.set(&all, State::Down).unwrap();
    drop(store);

    put_back(&rig, old);
    let since = log(&rig, old).len();
    rig.set(&[copy(old)], State::Up).unwrap();
    await_lock(&rig, old, since);
    let since = log(&rig, behind).len();
    rig.set(&[copy(behind)], State::Up).unwrap();
    until("five turns of its Patroni", || {
        (log(&rig, behind)[since..].split_once("accepting connections")?.1.lines())
            .filter(|it| ["lock", "following"].iter().any(|word| it.contains(word)))
            .nth(4)
            .map(drop)
    });
    rig.set(&all, State::Up).unwrap();
    assert_row_is_kept(&rig);
    rig.await_copies(0).unwrap();
}

#[test]
#[ignore = "needs ./test-service"]
fn a_primarys_old_disk_and_a_copy_that_was_away_wait_for_the_third() {
    let rig = start_cells(1);
    let old = rig.primary(0).unwrap();
    let away = (old + 1) % 3;
    rig.set(&[copy(away)], State::Down).unwrap();
    rig.sql(0, "checkpoint").unwrap();
    copy_disk(&rig, old, &[old, (old + 2) % 3].map(copy));
    assert_third_is_awaited(&rig, old, away);
}

#[test]
#[ignore = "needs ./test-service"]
fn a_standbys_old_disk_and_a_copy_that_was_away_wait_for_the_third() {
    let rig = start_cells(1);
    let old = take_snapshot(&rig, 1);
    let away = (old + 1) % 3;
    rig.set(&[copy(away)], State::Down).unwrap();
    assert_third_is_awaited(&rig, old, away);
}

/// Confirms a row and stops all copies. The one that is `away` then returns, with the snapshot of `old`.
fn assert_third_is_awaited(rig: &Rig, old: usize, away: usize) {
    let (all, store) = ([0, 1, 2].map(copy), connect(rig, 0));
    until("a swap", || {
        Mailbox::open(&store, journal(1)).ok()?.put(b"row", b"1").ok().filter(|it| *it)
    });
    await_turns(rig, rig.primary(0).unwrap(), 2);
    rig.set(&all, State::Down).unwrap();
    drop(store);

    put_back(rig, old);
    let since = [old, away].map(|site| (site, log(rig, site).len()));
    rig.set(&[old, away].map(copy), State::Up).unwrap();
    until("the lock", || {
        since.iter().any(|(site, it)| has_had_lock(rig, *site, *it)).then_some(())
    });
    until("both to answer", || {
        let turns = |(site, it): &(usize, usize)| {
            let log = log(rig, *site);
            log[*it..].matches("no action").count() + log[*it..].matches("during promote").count()
        };
        since.iter().all(|it| turns(it) >= 4).then_some(())
    });
    rig.set(&all, State::Up).unwrap();
    assert_row_is_kept(rig);
}

/// etcd knows nothing of what was confirmed since the last turn of the primary's Patroni.
#[test]
#[ignore = "needs ./test-service"]
#[should_panic(expected = "the confirmed row is lost")]
fn known_issue_a_standby_with_an_old_disk_does_not_vote_while_the_primary_is_away() {
    let rig = start_cells(1);
    let standby = take_snapshot(&rig, 1);
    let behind = copy((standby + 1) % 3);
    let store = connect(&rig, 0);
    kill_process(patroni(&rig, (standby + 2) % 3), Signal::STOP).unwrap();
    await_level(&rig);
    rig.set(&[behind], State::Down).unwrap();
    assert!(Mailbox::open(&store, journal(1)).unwrap().put(b"row", b"1").unwrap());
    rig.set(&[0, 1, 2].map(copy), State::Down).unwrap();
    drop(store);
    put_back(&rig, standby);
    rig.set(&[copy(standby), behind], State::Up).unwrap();
    assert_row_is_kept(&rig);
}

/// Copies the disk of the site that is so many `after` the primary's, and returns that site.
fn take_snapshot(rig: &Rig, after: usize) -> usize {
    until("a snapshot that costs no failover", || {
        let primary = rig.primary(0).unwrap();
        let (site, since) = ((primary + after) % 3, log(rig, primary).len());
        copy_disk(rig, site, &[0, 1, 2].map(copy));
        until("its next turn", || (log(rig, primary).len() > since).then_some(()));
        rig.await_copies(0).unwrap();
        (!log(rig, primary)[since..].contains("Demoting")).then_some(site)
    })
}

fn copy_disk(rig: &Rig, site: usize, running: &[Server]) {
    let snapshot = rig.dir.path().join("snapshot");
    fs::remove_dir_all(&snapshot).ok();
    rig.set(running, State::Silent).unwrap();
    output(Command::new("cp").arg("-a").args([&rig.folder(copy(site)).join("data"), &snapshot]));
    rig.set(running, State::Up).unwrap();
}

fn await_level(rig: &Rig) {
    let end = rig.sql(0, "select pg_current_wal_flush_lsn()").unwrap();
    let level = format!("select count(*) from pg_stat_replication where flush_lsn >= '{end}'");
    until("both standbys", || (rig.sql(0, &level).unwrap() == "2").then_some(()));
}

fn put_back(rig: &Rig, site: usize) {
    let data = rig.folder(copy(site)).join("data");
    fs::remove_dir_all(&data).unwrap();
    fs::rename(rig.dir.path().join("snapshot"), data).unwrap();
}

fn copy(site: usize) -> Server {
    Server::Copy { cell: 0, site }
}

fn log(rig: &Rig, site: usize) -> String {
    fs::read_to_string(rig.folder(copy(site)).join("log")).unwrap()
}

fn await_turns(rig: &Rig, site: usize, count: usize) {
    let turns = || log(rig, site).matches("no action").count();
    let target = turns() + count;
    until("its Patroni's turns", || (turns() >= target).then_some(()));
}

fn await_lock(rig: &Rig, site: usize, since: usize) {
    until("the lock", || has_had_lock(rig, site, since).then_some(()));
}

/// Whether the log of a copy, from the byte `since`, shows that it has taken the lock and had time to be promoted.
fn has_had_lock(rig: &Rig, site: usize, since: usize) -> bool {
    log(rig, site)[since..].split_once("promoted self to leader").is_some_and(|(_, later)| {
        let turns = ["updated leader lock during promote", "the leader with the lock"];
        turns.iter().any(|it| later.matches(it).count() > 1)
    })
}

fn patroni(rig: &Rig, site: usize) -> Pid {
    let mut processes = fs::read_dir("/proc").unwrap().flatten();
    let found = processes.find(|it| {
        it.path().join("cwd").read_link().is_ok_and(|it| it == rig.folder(copy(site)))
            && fs::read_to_string(it.path().join("comm")).is_ok_and(|it| it == "patroni\n")
    });
    Pid::from_raw(found.unwrap().file_name().to_str().unwrap().parse().unwrap()).unwrap()
}

fn assert_row_is_kept(rig: &Rig) {
    let store = connect(rig, 0);
    let rows = until("the mailbox", || Mailbox::open(&store, journal(1)).ok()?.all().ok());
    assert!(rows.contains_key(&b"row"[..]), "the confirmed row is lost");
}
