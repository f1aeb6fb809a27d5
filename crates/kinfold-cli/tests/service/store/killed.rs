//! Commands that are killed at a chosen step, and the other commands that run before they are repeated.

use std::process::Command;

use kinfold::limits::Limits;
use kinfold::service::{Followed, List, Postgres};
use kinfold::{JournalId, Mailboxes, PeerKey, RelayOptions, Time};

use super::operator::status;
use super::{Mailbox, connect, journal, start_cells};
use crate::support::{PROGRAM, Rig, until};

/// Kills the command once it has come to this `change` in `cell`, which is then not made.
pub fn kill_before(rig: &Rig, words: &[&str], (cell, change): (usize, &str)) {
    let sql = format!(
        "create function halt() returns trigger language plpgsql as 'begin perform pg_sleep(999); return null; end';
        create trigger halt before {change} execute function halt()"
    );
    until("the trigger", || rig.sql(cell, &sql).ok());
    kill_asleep(rig, words, cell);
    until("its end", || rig.sql(cell, "drop function halt cascade").ok());
}

fn kill_asleep(rig: &Rig, words: &[&str], cell: usize) {
    let mut command = Command::new(PROGRAM);
    command.arg("service").args(words).arg("--config").arg(rig.relay_settings(0).unwrap());
    let mut child = command.spawn().unwrap();
    let sql = "select pid from pg_stat_activity where wait_event = 'PgSleep'";
    let asleep = until("the step", || {
        assert_eq!(child.try_wait().unwrap(), None, "{words:?} has ended before that step");
        rig.sql(cell, sql).ok().filter(|pid| !pid.is_empty())
    });
    child.kill().and_then(|()| child.wait()).unwrap();
    rig.sql(cell, &format!("select pg_terminate_backend({asleep})")).unwrap();
}

/// Where a move from cell 0 to cell 1 takes steps 2, 4 and 5.
pub const CLOSE: (usize, &str) = (0, "insert on kinfold.partitions");
pub const OPEN: (usize, &str) = (1, "delete on kinfold.partitions");
const REMOVE: (usize, &str) = (0, "delete on kinfold.partitions");

pub fn kill_move(rig: &Rig, partition: u16, step: (usize, &str)) {
    kill_before(rig, &["move", &partition.to_string(), "--to", "cell1"], step);
}

pub fn open(store: &Postgres, partition: u16) -> Mailbox {
    until("the partition", || Mailbox::open(store, journal(partition)).ok())
}

fn set_banned(store: &Postgres, id: JournalId, is_banned: bool) {
    until("the ban's cell", || store.set_listed(List::Banned, &[id], is_banned).ok());
}

/// As a relay that starts now has it.
fn listed(rig: &Rig, list: List) -> Vec<JournalId> {
    connect(rig, 1).follow(list, &mut Followed::default()).unwrap()
}

#[test]
#[ignore = "needs ./test-service"]
fn a_lifted_ban_stays_lifted() {
    let rig = start_cells(2);
    let store = connect(&rig, 0);
    for (partition, step) in [(1, CLOSE), (2, REMOVE)] {
        set_banned(&store, journal(partition), true);
        kill_move(&rig, partition, step);
        set_banned(&store, journal(partition), false);
        assert_eq!(listed(&rig, List::Banned), [], "{step:?}");
    }

    rig.operate(&["move", "1", "--to", "cell1"]).unwrap();
    let imported = until("an import", || store.import_bans(&[1, 2, 3].map(journal)).ok());
    assert_eq!(imported, [journal(3)].into());

    let mut followed = Followed::default();
    let mut follow_to = |last| {
        until("the ban", || {
            store.follow(List::Banned, &mut followed).filter(|it| it.contains(&journal(last)))
        })
    };
    follow_to(3);
    kill_move(&rig, 3, OPEN);
    set_banned(&store, journal(4), true);
    assert_eq!(follow_to(4), [3, 4].map(journal), "a closed partition keeps its bans");
}

#[test]
#[ignore = "needs ./test-service"]
fn a_relay_that_has_yet_to_hear_of_a_lift_drops_no_upload() {
    let rig = start_cells(1);
    let store = connect(&rig, 0);
    [1, 2].into_iter().for_each(|partition| open(&store, partition).fill(1));
    set_banned(&store, journal(2), true);
    until("the ban that stands", || {
        let late = Mailboxes::on(Box::new(store.clone()), Limits::relay(), 0, 1);
        late.ban([1, 2].map(journal).into(), Time::default()).unwrap();
        late.close(Time::default()).ok()?;
        open(&store, 2).all().ok()?.is_empty().then_some(())
    });
    assert_eq!(open(&store, 1).all().unwrap().len(), 8);
}

#[test]
#[ignore = "needs ./test-service"]
fn any_command_may_follow_a_move_that_was_killed_at_any_step() {
    let rig = start_cells(2);
    let (store, mut partition) = (connect(&rig, 0), 0);
    for step in [(1, "insert on kinfold.heads"), CLOSE, OPEN, REMOVE] {
        let file = rig.dir.path().join(partition.to_string()).display().to_string();
        for words in [&["init"][..], &["backup", &file], &["move", "0", "--to=cell0"], &["renew"]] {
            partition += 1;
            open(&store, partition).fill(1);
            let before = open(&store, partition).opened.version.generation;
            kill_move(&rig, partition, step);
            rig.operate(words).unwrap();
            let is_renewed = words == ["renew"];
            assert!(is_renewed || status(&rig)["unserved_partitions"] == 0, "{step:?}, {words:?}");
            rig.operate(&["move", &partition.to_string(), "--to", "cell1"]).unwrap();
            let mut after = open(&store, partition);
            assert_eq!(
                after.opened.version.generation != before,
                is_renewed,
                "{step:?}, {words:?}"
            );
            assert_eq!((after.opened.cell, after.all().unwrap().len()), (1, 8));
        }
    }
}

#[test]
#[ignore = "needs ./test-service"]
fn a_move_that_ends_later_does_not_undo_the_renewal_of_its_new_cell() {
    let rig = start_cells(2);
    let store = connect(&rig, 0);
    let before = open(&store, 1).opened.version.generation;
    // The new cell looks the same if it has served the partition, and was then put back.
    kill_move(&rig, 1, OPEN);
    rig.operate(&["renew", "--cell", "cell1"]).unwrap();
    rig.operate(&["move", "1", "--to", "cell1"]).unwrap();
    assert_ne!(open(&store, 1).opened.version.generation, before);
}

#[test]
#[ignore = "needs ./test-service"]
fn a_journal_that_moves_after_a_killed_init_still_needs_no_pass() {
    let rig = start_cells(2);
    open(&connect(&rig, 0), 1023).fill(1);
    // What an `init` that requires passes has done before it comes to the second cell.
    rig.sql(0, "update kinfold.cell set has_admitted = true").unwrap();
    until("the move", || rig.operate(&["move", "1023", "--to", "cell0"]).ok());
    assert_eq!(rig.sql(0, "select count(*) from kinfold.admitted").unwrap(), "1");
}

#[test]
#[ignore = "needs ./test-service"]
fn a_killed_backup_leaves_no_file() {
    let (rig, folder) = (start_cells(1), tempfile::tempdir().unwrap());
    let sql = "drop table kinfold.admitted;
        create view kinfold.admitted as select decode(pg_sleep(999)::text, 'hex') as name;
        grant select on kinfold.admitted to public";
    rig.sql(0, sql).unwrap();
    kill_asleep(&rig, &["backup", folder.path().join("file").to_str().unwrap()], 0);
    assert_eq!(folder.path().read_dir().unwrap().count(), 0);
}

#[test]
#[ignore = "needs ./test-service"]
fn nobody_touches_a_database_while_a_dump_is_on_its_way_into_it() {
    let rig = start_cells(1);
    let options = RelayOptions::load(&rig.relay_settings(0).unwrap()).unwrap();
    let key = PeerKey(kinfold::open_key_file(&options.key_file).unwrap().public());
    let half_loaded = "alter table kinfold.partitions drop constraint partitions_pkey;
        delete from kinfold.partitions; update kinfold.cell set origin = ''";
    for (state, is_untouched) in [
        (half_loaded, "select origin = '' from kinfold.cell"),
        ("drop schema kinfold cascade", "select to_regnamespace('kinfold') is null"),
    ] {
        rig.sql(0, state).unwrap();
        let store = Postgres::connect(options.service.as_ref().unwrap(), key, 0);
        assert!(store.iter().flat_map(Postgres::health).all(|(_, health)| health.is_err()));
        assert_eq!(status(&rig)["unserved_partitions"], 1024);
        assert_eq!(rig.sql(0, is_untouched).unwrap(), "t");
    }
}
