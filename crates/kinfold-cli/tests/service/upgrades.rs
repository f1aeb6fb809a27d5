//! What an upgrade does to a service, under load. `Drill` says what is checked throughout.

use std::process::Command;

use kinfold::RelayOptions;
use kinfold::service::{Migration, ServiceOperator};
use kinfold_fleet::sites::{Plan, Server};
use serde_json::json;

use crate::drill::Drill;
use crate::releases::{RELEASES, assert_refills, unpack};
use crate::support::{Rig, output, until};

/// It takes longer than a request may, and changes the tables that every commit writes.
const ADDS: Migration = Migration {
    sql: "create table wishes (name bytea primary key); select pg_sleep(3);
        select pg_advisory_xact_lock(fence());
        alter table writers add release text; alter table heads add asked bigint not null default 0;
        create function wish_2(it bytea) returns void language sql as 'insert into wishes values (it)'",
    is_breaking: false,
};
const BREAKS: Migration = Migration { sql: "drop table wishes", is_breaking: true };

#[test]
#[ignore = "needs ./test-service"]
fn every_relay_is_restarted_in_turn_and_the_primary_is_switched_over() {
    let rig = Rig::start(Plan::new(1, 4));
    let mut drill = Drill::start(&rig);
    for index in 0..4 {
        drill.survive(&format!("relay {index} is stopped"), |_| rig.stop_relay(index).unwrap());
        let log = std::fs::read_to_string(rig.folder(Server::Relay(index)).join("log")).unwrap();
        let (_, rest) = log.split_once("sent the phones elsewhere").unwrap();
        assert!(rest.contains("relay stopped"), "{log}");
        eprintln!("it sent away{}", rest.lines().next().unwrap());
        rig.set_relays(4).unwrap();
    }
    let generations = || rig.sql(0, "SELECT sum(generation) FROM kinfold.partitions").unwrap();
    let (before, next) = (generations(), (rig.primary(0).unwrap() + 1) % 3);
    drill.survive("the primary is switched over", |_| {
        let (next, mut patronictl) =
            (Server::Copy { cell: 0, site: next }, Command::new("patronictl"));
        patronictl.arg("--config-file").arg(rig.folder(next).join("patroni.yml"));
        output(patronictl.args(["switchover", "--force", &format!("--candidate={next}")]));
        rig.await_copies(0).unwrap();
    });
    assert_eq!((rig.primary(0).unwrap(), generations()), (next, before));
    until("the metrics to show a whole cell", || {
        let shown =
            ["up", "standbys", "partitions", "lease"].map(|it| rig.total(&format!("cell_{it}")));
        (shown == [4, 4 * 2, 4 * 1024, 1]).then_some(())
    });
    assert!(rig.total("cell_swaps_total{cell=\"cell0\",outcome=\"won\"}") > 0);
    assert!(rig.total("quorum_wait_seconds_count") > 0);
    drill.finish();
}

#[test]
#[ignore = "needs ./test-service"]
fn older_relays_and_backups_outlast_a_migration_unless_it_breaks_them() {
    let rig = Rig::start(Plan::new(1, 3));
    let (mut drill, backup) =
        (Drill::start(&rig), rig.dir.path().join("backup").display().to_string());
    let options = RelayOptions::load(&rig.relay_settings(0).unwrap()).unwrap();
    let (newer, runtime) =
        (ServiceOperator::new(&options).unwrap(), tokio::runtime::Runtime::new().unwrap());
    let migrate = |later: &[Migration]| runtime.block_on(newer.migrate_with(later)).unwrap();
    rig.operate(&["backup", &backup]).unwrap();
    let count = "SELECT count(*) FROM kinfold.migrations WHERE NOT is_breaking";
    let migrations = || rig.sql(0, count).unwrap().parse::<u32>().unwrap();
    let before = migrations();
    drill.survive("three newer programs migrate at once", |_| {
        std::thread::scope(|scope| (0..3).for_each(|_| _ = scope.spawn(|| migrate(&[ADDS]))));
    });
    assert_eq!(migrations(), before + 1);
    drill.survive("the older relays restart", |_| {
        (0..3).for_each(|index| rig.stop_relay(index).and_then(|()| rig.set_relays(3)).unwrap());
    });
    drill.finish();
    rig.operate(&["restore", &backup]).unwrap();

    migrate(&[ADDS, BREAKS]);
    until("the older relays to stop using the cell", || (rig.total("cell_up") == 0).then_some(()));
    let log = std::fs::read_to_string(rig.folder(Server::Relay(0)).join("log")).unwrap();
    assert!(log.contains("upgrade the program"), "{log}");
}

#[test]
#[ignore = "needs ./test-service"]
fn the_cell_and_the_backup_of_each_release_serve_a_journal_from_its_bucket() {
    for (release, is_backup) in RELEASES.iter().flat_map(|it| [(it, false), (it, true)]) {
        let (_folder, mut phones) = unpack(release);
        let (key_file, old) = (phones.home("relay/relay.key"), phones.home("service"));
        let settings = json!({ "key_file": key_file, "bucket": { "folder": old.join("bucket") } });
        let relay_settings = serde_json::from_value(settings).unwrap();
        let rig = Rig::start(Plan { relay_settings, bucket: false, ..Plan::new(1, 0) });
        if is_backup {
            rig.operate(&["restore", old.join("backup").to_str().unwrap()]).unwrap();
        } else {
            let dump = std::fs::read_to_string(old.join("cell.sql")).unwrap();
            rig.sql(0, &format!("SET ROLE kinfold;\n{dump}")).unwrap();
        }
        rig.set_relays(1).unwrap();
        assert_refills(&mut phones, &rig.layout().door(0).to_string());
    }
}
