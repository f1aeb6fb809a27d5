//! The backups of a service on PostgreSQL.

use std::fs;
use std::iter::from_fn;
use std::process::Stdio;

use kinfold_cli::Kind;
use serde_json::json;

use super::{GUARDIANS, Migration, counts, files};
use crate::support::succeed;

const FINAL: &str = "backup --copy=final";

/// Each record of a backup with its length and checksum. An empty one ends a partition.
fn records(backup: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut rest = &backup[56..];
    from_fn(move || rest.split_off(..12 + u32::from_le_bytes(*rest.first_chunk()?) as usize))
}

fn a_service_comes_across(fixture: &str, cells: usize) -> Migration {
    let it = Migration::start(fixture, cells);
    let earlier = it.import("earlier-backup").unwrap();
    assert_eq!(earlier["awaited"], json!([earlier["key"]]));
    // Not even a quorum speaks for what the old service may still take.
    GUARDIANS[..4].iter().for_each(|phone| it.assert_out_of_date(phone));

    let last = it.import(FINAL).unwrap();
    assert_eq!((&counts(&last)[..5], &last["awaited"]), (&[3, 3, 0, 1, 3][..], &json!([])));
    it.assert_has_bos_token();
    it.assert_needs_a_quorum();
    it.assert_the_others_stay_out();
    assert!(it.recovers_the_photo() < 50_000);
    it
}

#[test]
fn a_service_of_0_8_0_comes_across() {
    a_service_comes_across("service-0.8.0", 1);
}

#[test]
fn a_service_of_0_9_0_comes_across_and_each_cell_owns_its_bucket() {
    let it = a_service_comes_across("service-0.9.0", 2);
    let config = format!("--config={}", it.path("cells/relay-0/relay.toml"));
    it.cells.run("", &["relay", "--mark-bucket", &config]).unwrap();
    let bucket = files(it.path("bucket").as_ref());
    let under = |folder: &str| {
        let all = bucket.iter().filter(|(path, _)| path.to_str().unwrap().contains(folder));
        Vec::from_iter(all.filter_map(|(_, bytes)| bytes.clone()))
    };
    let [marker] = &under("/markers/")[..] else { panic!("{:?}", bucket.keys()) };
    assert_eq!(String::from_utf8_lossy(marker).lines().count(), 1 + 6);
    assert_eq!((under("/objects/").len(), under("/warrants/").len()), (1, 0));
}

#[test]
fn a_wrong_file_is_refused_with_its_cause_and_changes_nothing() {
    let it = Migration::start("service-0.9.0", 1);
    let sound = fs::read(it.path("backup")).unwrap();
    let flipped = |at: usize| [&sound[..at], &[!sound[at]], &sound[at + 1..]].concat();
    let rows = sound.windows(6).position(|it| it == b"PGCOPY").unwrap();
    for (bytes, cause) in [
        (sound[..sound.len() - 1].to_vec(), "cut short"),
        (sound[..rows + 30].to_vec(), "cut short"),
        (sound[..10].to_vec(), "cut short"),
        (flipped(rows + 30), "fails its checksum"),
        (flipped(rows - 10), "is too long"),
        (flipped(30), "it is of the service"),
        (flipped(23), "no release has written"),
        ([&sound[..], b"\n"].concat(), "the file goes on"),
        (b"kinfold cells 1\n and so on".to_vec(), "service restore"),
        (b"-- PostgreSQL database dump".to_vec(), "neither a backup nor"),
        (Vec::new(), "is empty"),
    ] {
        fs::write(it.path("wrong"), bytes).unwrap();
        it.assert_refused("wrong", Kind::Invalid, cause);
    }
    let status = it.await_whole();
    assert_eq!(
        (&status["layout"], &status["relays"][0]["status"]["mailboxes"]),
        (&json!(1), &json!(0))
    );
}

#[test]
fn the_wait_ends_only_once_all_is_in_and_a_repeated_import_changes_nothing() {
    let it = Migration::start("service-0.9.0", 1);
    fs::rename(it.path("bucket"), it.path("unmounted")).unwrap();
    fs::create_dir(it.path("bucket")).unwrap();
    it.assert_refused(FINAL, Kind::Failed, "no marker");
    fs::rename(it.path("unmounted"), it.path("bucket")).unwrap();
    it.assert_out_of_date("flo");

    // The first release with cells needed the generations.
    let last = it.import(&format!("{FINAL} --generations cell0.txt cell1.csv")).unwrap();
    assert_eq!(last["awaited"], json!([]));
    it.assert_needs_a_quorum();
    assert_eq!(it.import(FINAL).unwrap()["out_of_date"], 0);
    it.assert_ann_is_current();
}

#[test]
fn an_earlier_backup_that_is_given_as_final_makes_nothing_current() {
    let it = Migration::start("service-0.9.0", 1);
    assert_eq!(it.import(&format!("earlier-{FINAL}")).unwrap()["awaited"], json!([]));
    it.assert_out_of_date("flo");
}

#[test]
fn a_mailbox_that_lacks_a_piece_is_named_and_stays_out_of_date() {
    let it = Migration::start("service-0.9.0", 1);
    let sound = fs::read(it.path("backup")).unwrap();
    let others = records(&sound).filter(|record| record.get(12) != Some(&1));
    fs::write(it.path("backup"), [&sound[..56], &Vec::from_iter(others).concat()].concat())
        .unwrap();
    it.import("earlier-backup").unwrap();
    let said = it.cells.command("").args(it.import_words(FINAL)).output().unwrap();
    assert_eq!(said.status.code(), Some(4));
    assert_eq!(String::from_utf8_lossy(&said.stderr).matches(" is damaged.").count(), 3);
    it.import(&format!("{FINAL} --refill")).unwrap();
    it.assert_out_of_date("bo");
}

#[test]
fn no_wake_succeeds_too_early_whenever_the_command_and_a_relay_are_killed() {
    let mut it = Migration::start("service-0.9.0", 1);
    it.import("earlier-backup").unwrap();
    let is_done = |turn: u32| {
        let mut import = it.cells.command("");
        let mut import = import.args(it.import_words(FINAL)).stderr(Stdio::null()).spawn().unwrap();
        std::thread::sleep(std::time::Duration::from_millis(20 << turn));
        let name = format!("relay-{}", turn % 3);
        import.kill().and_then(|()| import.wait()).unwrap();
        it.cells.kill(&name).and_then(|()| it.cells.start(&name)).unwrap();
        let is_awaited = it.await_whole()["awaited"] != json!([]);
        it.assert_out_of_date("ed");
        !is_awaited
    };
    assert!((0..12).any(is_done));
    succeed(it.cells.command("").args(it.import_words(FINAL)));
    // Ed is the first of the quorum.
    it.assert_out_of_date("cy");
    it.sync("di").unwrap();
    it.assert_ann_is_current();
}
