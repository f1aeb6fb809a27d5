//! A phone that starts on a damaged store repairs it and carries on.

use std::cell::Cell;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use kinfold::{Phone, PhoneOptions};
use kinfold_cli::Kind;
use kinfold_cli::cluster::{GUARDIANS, OWNER};
use serde_json::{Value, json};

use crate::support::{PROGRAM, World, str};

const PAGE_BYTES: usize = 4096;
const GUARDIAN: &str = "bob";

#[test]
fn serve_starts_whichever_page_is_damaged() {
    damage_each_page(|world| world.start(GUARDIAN).and_then(|()| world.kill(GUARDIAN)).is_ok());
}

#[test]
fn an_app_opens_online_whichever_page_is_damaged() {
    damage_each_page(|world| open_and_close(world, true).is_ok());
}

#[test]
fn a_wake_goes_on_whichever_page_is_damaged() {
    // Its own identity is a draft with a save, and nothing else may be left.
    damage_each_page(|world| {
        let failure = world.run(GUARDIAN, &["sync"]).err();
        failure.is_none_or(|it| it.kind == Kind::Refused && it.message.contains("this phone alone"))
    });
}

#[test]
fn a_scrub_reports_damage_whichever_of_its_calls_meets_it() {
    damage_each_page(|world| {
        let tells =
            |report: Value| report["damage"].is_string() || report["catching_up"] == json!([]);
        world.run(GUARDIAN, &["scrub"]).is_ok_and(tells)
    });
}

#[test]
fn damage_that_a_served_phone_met_as_it_opened_ends_no_later_scrub() {
    damage_each_page(|world| {
        world.start(GUARDIAN).unwrap();
        let store = File::options().write(true).open(world.home(GUARDIAN).join("data/store-tree"));
        let store = store.unwrap();
        for page in (0..store.metadata().unwrap().len()).step_by(8 * PAGE_BYTES).skip(1) {
            store.write_all_at(b"rot", page + 20).unwrap();
        }
        let scrub = || world.run(GUARDIAN, &["scrub"]);
        let left = scrub().and_then(|_| scrub());
        world.kill(GUARDIAN).unwrap();
        left.is_ok_and(|report| report["damage"].is_null())
    });
}

/// A limit on the size of files stands in for a disk that takes no writes.
#[test]
fn a_scrub_ends_although_the_disk_takes_no_repair() {
    let refusals = Cell::new(0);
    damage_each_page(|world| {
        let mut scrub = Command::new("timeout");
        scrub.args(["120", "sh", "-c", "trap '' XFSZ; ulimit -f 0; exec \"$0\" scrub", PROGRAM]);
        let status = scrub.env("KINFOLD_HOME", world.home(GUARDIAN)).output().unwrap().status;
        assert_ne!(status.code(), Some(124), "the scrub hangs");
        refusals.set(refusals.get() + usize::from(!status.success()));
        status.code().is_some()
    });
    assert!(refusals.get() > 0, "no scrub met damage, so this tests nothing");
}

/// More than a page of them. Each is just large enough for the bulk lane, since no note follows a large value.
#[test]
fn the_saves_behind_a_damaged_large_value_are_orphans_that_are_listed_and_kept() {
    let world = World::draft();
    let (photos, store) =
        (world.dir.path().join("photos"), world.home(OWNER).join("data/store-tree"));
    assert!(world.plain(OWNER, &["put", "film"], &vec![7; 1 << 20]).status.success());
    let middle = fs::metadata(&store).unwrap().len() / 2;
    let (photo, file) = (vec![8; (64 << 10) + 1], world.dir.path().join("photo"));
    assert!(world.plain(OWNER, &["put", "film"], &photo).status.success());
    fs::write(&file, &photo).unwrap();
    fs::create_dir(&photos).unwrap();
    (0..2_100).for_each(|it| fs::hard_link(&file, photos.join(it.to_string())).unwrap());
    world.ok(OWNER, &["import", str(&photos)]);
    world.ok(OWNER, &["put", "note", "no orphan"]);
    File::options().write(true).open(&store).unwrap().write_all_at(b"rot", middle).unwrap();
    assert!(world.ok(OWNER, &["scrub"])["damage"].is_string());

    assert_eq!(world.ok(OWNER, &["orphans"])["orphans"].as_array().unwrap().len(), 2_101);
    let table = String::from_utf8(world.plain(OWNER, &["orphans"], b"").stdout).unwrap();
    assert_eq!((table.lines().count(), table.matches("BYTES").count()), (2_102, 1));
    assert!(world.value(OWNER, "film") == photo);
    assert_eq!(world.ok(OWNER, &["orphans", "--discard", "7"])["keys"], 1);
    assert_eq!(world.ok(OWNER, &["orphans", "--keep"])["keys"], 2_100);
    assert_eq!(world.ok(OWNER, &["orphans"]), json!({ "orphans": [] }));
    assert_eq!(world.ok(OWNER, &["list"])["keys"].as_array().unwrap().len(), 2_101);
}

#[test]
fn a_save_that_is_parked_and_no_orphan_yet_fails_an_export_and_can_be_deleted() {
    let mut world = World::founded(1);
    world.ok(OWNER, &["wait"]);
    world.kill(OWNER).unwrap();
    world.kill_each(&GUARDIANS);
    let store = world.home(OWNER).join("data/store-tree");
    assert!(world.plain(OWNER, &["put", "film"], &vec![7; 2 << 20]).status.success());
    let middle = fs::metadata(&store).unwrap().len() / 2;
    assert!(world.plain(OWNER, &["put", "photo"], &vec![8; 100_000]).status.success());
    File::options().write(true).open(&store).unwrap().write_all_at(b"rot", middle).unwrap();
    assert!(world.ok(OWNER, &["scrub"])["damage"].is_string());
    world.run(OWNER, &["sync"]).ok();

    let export = world.dir.path().join("export");
    let why = world.fails(Kind::Busy, OWNER, &["export", str(&export)]);
    assert!(why.contains("saves behind damage"), "{why}");
    world.ok(OWNER, &["delete", "photo"]);
}

#[test]
fn an_import_finds_a_pending_file_on_the_shorter_branch_of_a_log() {
    let (mut world, folder) = (World::empty(), tempfile::tempdir().unwrap());
    world.found(1, &["laptop"]).unwrap();
    world.ok(OWNER, &["put", "first", "x", "--wait"]);
    world.kill(OWNER).unwrap();
    world.ok(OWNER, &["status"]);
    let snapshot = Snapshot::take(&world.home(OWNER), world.dir.path());
    (0..5).for_each(|it| fs::write(folder.path().join(format!("old{it}")), "old").unwrap());
    world.ok(OWNER, &["import", str(folder.path()), "--wait"]);

    world.kill_each(&GUARDIANS);
    snapshot.put_back();
    fs::write(folder.path().join("will"), "new").unwrap();
    world.ok(OWNER, &["put", "will", "new"]);
    world.start(OWNER).unwrap();
    for key in ["old4", "will"] {
        world.until("laptop", &["get", key], |_| true).unwrap();
    }
    let report = world.ok("laptop", &["import", str(folder.path())]);
    assert_eq!((&report["unchanged"], &report["state"]), (&json!(6), &json!("pending")));
}

/// Runs `starts` on a guardian once for each page of its store, with a bit flipped in that page.
fn damage_each_page(starts: impl Fn(&mut World) -> bool) {
    let mut world = World::founded(1);
    world.ok(OWNER, &["rotate", "--wait"]);
    world.until(GUARDIAN, &["status", OWNER], |status| status["epoch"] == 1).unwrap();
    // A later journal, whose summary lies far from the rows that opening reads. Its saves are too
    // large for the log, and take its commits along into the tree.
    let value = "x".repeat(20 * PAGE_BYTES);
    world.ok(OWNER, &["put", "note", &value, "--wait"]);
    world.ok(GUARDIAN, &["create"]);
    world.ok(GUARDIAN, &["put", "note", &value]);
    world.kill(GUARDIAN).unwrap();
    // The first opening after a kill writes the last commit afresh.
    world.ok(GUARDIAN, &["status"]);
    let snapshot = Snapshot::take(&world.home(GUARDIAN), world.dir.path());

    let store = world.home(GUARDIAN).join("data/store-tree");
    let whole = fs::read(&store).unwrap();
    let pages = 0..whole.len() / PAGE_BYTES;
    let damage = |page: usize| {
        snapshot.put_back();
        let mut bytes = whole.clone();
        bytes[page * PAGE_BYTES + 20] ^= 1;
        fs::write(&store, bytes).unwrap();
    };
    let fails = |page: &usize| {
        damage(*page);
        !starts(&mut world)
    };
    let failed: Vec<_> = pages.clone().filter(fails).collect();
    assert!(failed.is_empty(), "damage in pages {failed:?} stopped the phone");

    // A repair makes a checkpoint, and damage that awaits one leaves a note.
    let repairs = |page, online| {
        damage(page);
        let before = fs::read(&store).unwrap();
        open_and_close(&world, online).unwrap();
        fs::read(&store).unwrap() != before || store.with_file_name("store-damage").exists()
    };
    let mut late = pages.filter(|page| repairs(*page, true) && !repairs(*page, false));
    assert!(late.next().is_some(), "no page is read first on going online, so this tests nothing");
}

#[tokio::main(flavor = "current_thread")]
async fn open_and_close(world: &World, online: bool) -> kinfold::Result<()> {
    let options = PhoneOptions { online, ..PhoneOptions::new(world.home(GUARDIAN)) };
    Phone::open(options).await?.close().await
}

/// A home's files with their inodes, as a snapshot of the disk would keep them. A phone notices a
/// mere copy, and then reads all its journals while it opens, which is another path.
struct Snapshot {
    folders: [PathBuf; 2],
    /// Each file's path, a hard link to it, and its bytes.
    files: Vec<(PathBuf, PathBuf, Vec<u8>)>,
}

impl Snapshot {
    fn take(home: &Path, links: &Path) -> Self {
        let folders = ["data", "vault"].map(|name| home.join(name));
        let keep = |(number, path): (usize, PathBuf)| {
            let (link, bytes) = (links.join(format!("link-{number}")), fs::read(&path).unwrap());
            fs::hard_link(&path, &link).unwrap();
            (path, link, bytes)
        };
        Self { files: files_in(&folders).enumerate().map(keep).collect(), folders }
    }

    fn put_back(&self) {
        files_in(&self.folders).for_each(|path| fs::remove_file(path).unwrap());
        for (path, link, bytes) in &self.files {
            fs::hard_link(link, path).unwrap();
            fs::write(path, bytes).unwrap();
        }
    }
}

fn files_in(folders: &[PathBuf]) -> impl Iterator<Item = PathBuf> {
    folders.iter().flat_map(|folder| fs::read_dir(folder).unwrap()).map(|it| it.unwrap().path())
}
