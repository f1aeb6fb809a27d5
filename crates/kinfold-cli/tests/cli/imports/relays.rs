//! The folders of separate relays.

use std::fs;
use std::process::Command;

use kinfold_cli::Kind;
use serde_json::json;

use super::{GUARDIANS, Migration, counts, files, make_original};
use crate::support::{copy, succeed};

/// The relay that has trimmed ann's mailbox, her other one, and the third.
fn three_relays() -> (Migration, [String; 3]) {
    let it = Migration::start("relays-0.9.0", 1);
    let trimming = fs::read_to_string(it.path("trimming")).unwrap();
    let mut relays = [0, 1, 2].map(|number| format!("relay-{number}"));
    relays.sort_by_key(|name| (name != trimming.trim(), objects(&it, name).is_empty()));
    (it, relays)
}

fn objects(it: &Migration, folder: &str) -> Vec<std::path::PathBuf> {
    let all = files(it.path(folder).as_ref()).into_iter().filter(|(_, bytes)| bytes.is_some());
    all.map(|(path, _)| path).filter(|it| it.to_str().unwrap().contains("/objects/")).collect()
}

fn last(relay: &str) -> String {
    format!("{relay} --copy=final")
}

#[test]
fn three_relays_of_0_9_0_come_across() {
    let (it, [trimmed, whole, third]) = three_relays();
    it.assert_refused(&last(&trimmed), Kind::Refused, "import the other old relays first");
    let reports = [&whole, &trimmed].map(|relay| it.import(&last(relay)).unwrap());
    assert_eq!(reports[1]["awaited"].as_array().unwrap().len(), 1);
    it.assert_out_of_date("bo");
    let report = it.import(&last(&third)).unwrap();
    assert_eq!(report["awaited"], json!([]));
    let sum =
        |place: usize| reports.iter().chain([&report]).map(|it| counts(it)[place]).sum::<u64>();
    assert_eq!([0, 1, 2, 3, 4].map(sum), [6, 6, 0, 3, 6]);
    it.assert_has_bos_token();
    assert_eq!(objects(&it, "bucket").len(), 1);

    for relay in [trimmed, whole, third] {
        fs::remove_dir_all(it.path(&format!("{relay}/bucket"))).unwrap();
    }
    it.assert_needs_a_quorum();
    it.assert_the_others_stay_out();
    assert!(it.recovers_the_photo() < 50_000);
}

#[test]
fn rot_in_a_relays_log_leaves_the_wait_on() {
    let (it, [_, whole, _]) = three_relays();
    it.import(&format!("{whole} --copy=earlier")).unwrap();
    let log = it.path(&format!("{whole}/data/mailboxes/log-0000000000000000"));
    let sound = fs::read(&log).unwrap();
    for at in [0, sound.len() / 2, sound.len() - 1] {
        let mut rotten = sound.clone();
        rotten[at] ^= 1;
        fs::write(&log, rotten).unwrap();
        it.assert_refused(&last(&whole), Kind::Refused, "`--refill`");
    }
    let report = it.import(&format!("{} --refill", last(&whole))).unwrap();
    assert_eq!(report["awaited"].as_array().unwrap().len(), 2);
}

#[test]
fn a_trimmed_mailbox_whose_partner_is_lost_is_refilled() {
    let (it, [trimmed, whole, third]) = three_relays();
    assert_eq!(counts(&it.import(&format!("{} --refill", last(&trimmed))).unwrap())[2], 1);
    let awaited = it.import(&last(&third)).unwrap()["awaited"].take();
    fs::remove_dir_all(it.path(&format!("{whole}/data"))).unwrap();
    let lost = it.import(&format!("--lost={}", awaited[0].as_str().unwrap())).unwrap();
    assert_eq!(lost["awaited"], json!([]));
    it.assert_out_of_date("ann");
    GUARDIANS[..3].iter().for_each(|phone| drop(it.sync(phone)));
    it.assert_ann_is_current();
}

#[test]
fn one_sound_mailbox_does_not_vouch_for_a_partner_that_was_wiped() {
    let (it, [trimmed, whole, third]) = three_relays();
    let data = it.path(&format!("{trimmed}/data"));
    fs::remove_dir_all(&data).unwrap();
    copy(it.path(&format!("{third}/data")).as_ref(), data.as_ref());
    make_original(it.path(&trimmed).as_ref());
    [whole, trimmed, third].iter().for_each(|relay| drop(it.import(&last(relay)).unwrap()));
    it.assert_out_of_date("bo");
}

#[test]
fn an_object_that_a_relay_has_lost_is_refilled_by_a_member() {
    let (it, [trimmed, whole, third]) = three_relays();
    objects(&it, &whole).iter().for_each(|object| fs::remove_file(object).unwrap());
    it.assert_refused(&last(&whole), Kind::Refused, "1 of the");
    it.import(&format!("{} --refill", last(&whole))).unwrap();
    [trimmed, third].iter().for_each(|relay| drop(it.import(&last(relay)).unwrap()));
    GUARDIANS[..3].iter().for_each(|phone| drop(it.sync(phone)));
    // The new phone finds the loss, and a guardian is asked for the photo.
    assert!(it.recovers_the_photo() > 100_000);
}

#[test]
fn the_waiting_mail_of_two_relays_of_0_7_0_is_acknowledged_with_no_upload() {
    let it = Migration::start("relays-0.7.0", 1);
    it.import("relay-1 --copy=earlier").unwrap();
    assert_eq!(counts(&it.import(&last("relay-0")).unwrap()), [1, 1, 0, 0, 1, 0]);
    it.assert_out_of_date("flo");
    assert_eq!(counts(&it.import(&last("relay-1")).unwrap()), [1, 1, 0, 1, 1, 0]);
    it.assert_needs_a_quorum();
    it.sync("tablet").unwrap();
    assert_eq!(
        it.phones.run("tablet", &["get", "photo"]).unwrap()["version"]["state"],
        "acknowledged"
    );
}

#[test]
fn a_copy_and_a_snapshot_of_links_come_across_out_of_date_and_are_left_alone() {
    for flags in ["-a", "-al", "-alf"] {
        let it = Migration::start("relays-0.7.0", 1);
        let cp = |flags| {
            succeed(Command::new("cp").args(["-T", flags, &it.path("relay-0"), &it.path("copy")]))
        };
        if flags == "-alf" {
            // The snapshot's folder is older than the relay's last start, which makes a new `origin`.
            cp("-a");
            let [old, new] =
                ["relay-0", "copy"].map(|name| it.path(&format!("{name}/data/mailboxes/origin")));
            fs::remove_file(&old).unwrap();
            fs::copy(new, old).unwrap();
            make_original(it.path("relay-0").as_ref());
        }
        cp(flags);
        (flags == "-a").then(|| it.assert_refused("copy", Kind::Invalid, "--copy final"));
        let before = files(it.path("copy").as_ref());
        [last("copy"), "relay-1".into()].iter().for_each(|line| drop(it.import(line).unwrap()));
        assert!(files(it.path("copy").as_ref()) == before);
        it.assert_out_of_date("flo");
        GUARDIANS[..2].iter().for_each(|phone| drop(it.sync(phone)));
        it.assert_ann_is_current();
    }
}

#[test]
fn a_relay_does_not_start_after_its_import() {
    let it = Migration::start("relays-0.7.0", 1);
    // As an import leaves it that is killed at once.
    let bar = it.path("relay-0/data/mailboxes/origin.new");
    fs::create_dir(&bar).unwrap();
    for relay in ["relay-0", "relay-0", "relay-1"] {
        it.import(relay).unwrap();
    }
    assert!(fs::read_to_string(format!("{bar}/README")).unwrap().contains("To go back"));
    let config = format!("--config={}", it.path("relay-0/relay.toml"));
    let why = it.cells.run("", &["relay", &config]).unwrap_err().message;
    assert!(why.contains("To go back") && why.contains("mailboxes/origin.new"), "{why}");
}

/// The import can bar only the folder that it is given.
#[test]
#[should_panic = "the original opens"]
fn known_issue_a_relay_does_not_start_after_the_final_import_of_its_copy() {
    let it = Migration::start("relays-0.7.0", 1);
    succeed(Command::new("cp").args(["-a", &it.path("relay-0"), &it.path("copy")]));
    [last("copy"), "relay-1".into()].iter().for_each(|line| drop(it.import(line).unwrap()));
    let opens = |relay| {
        let (data, limits) =
            (it.path(&format!("{relay}/data")), kinfold_core::limits::Limits::relay());
        kinfold::store::open_mailboxes(data.as_ref(), limits, 0, 1).is_ok()
    };
    assert!(!opens("relay-1"));
    assert!(!opens("relay-0"), "the original opens");
}

#[test]
fn a_folder_whose_bar_is_deleted_counts_as_a_copy() {
    let it = Migration::start("relays-0.7.0", 1);
    it.import("relay-0").unwrap();
    fs::remove_dir_all(it.path("relay-0/data/mailboxes/origin.new")).unwrap();
    it.assert_refused("relay-0", Kind::Invalid, "is a copy");
}

#[test]
fn lone_relays_of_0_5_0_and_0_6_0_come_across_with_a_gap() {
    let it = Migration::start("relays-0.7.0", 1);
    let fixtures = concat!(env!("CARGO_MANIFEST_DIR"), "/../kinfold/tests/formats/fixtures");
    for release in ["0.5.0", "0.6.0"] {
        copy(format!("{fixtures}/{release}/relay").as_ref(), it.path(release).as_ref());
        let key = kinfold::open_key_file(it.path(&format!("{release}/relay.key")).as_ref());
        it.assert_refused(release, Kind::Invalid, "Give `--relay`");
        let line =
            format!("{release} --relay={}@127.0.0.1:1", kinfold::PeerKey(key.unwrap().public()));
        assert_eq!(counts(&it.import(&line).unwrap()), [1, 1, 0, 0, 0, 0], "{release}");
    }
    assert_eq!(it.await_whole()["relays"][0]["status"]["mailboxes"], 2);
}
