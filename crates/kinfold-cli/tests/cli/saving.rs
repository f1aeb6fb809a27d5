//! A save becomes acknowledged, and stays whole and secret.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::Stdio;

use kinfold_cli::Kind;
use kinfold_cli::cluster::{GUARDIANS, OWNER};
use serde_json::json;
use walkdir::WalkDir;

use crate::support::{PROGRAM, World, copy, member, str};

const SECRET_KEY: &str = "a-key-name-that-only-the-owner-knows";
const SECRET_VALUE: &str = "A value that only the owner may read.";

/// About 50 MB of real files: this workspace's sources, and pieces of the program.
fn real_folder(dir: &Path) {
    fs::create_dir(dir).unwrap();
    for part in ["kinfold-core", "kinfold", "kinfold-cli"] {
        let sources = Path::new(env!("CARGO_MANIFEST_DIR")).join("..").join(part).join("src");
        copy(&sources, &dir.join(part));
    }
    let mut program = fs::read(PROGRAM).unwrap().into_iter().cycle();
    for (name, bytes) in [("large", 40_000_000), ("exact", 8 << 20), ("empty", 0)] {
        fs::write(dir.join(name), program.by_ref().take(bytes).collect::<Vec<_>>()).unwrap();
    }
    fs::write(dir.join(SECRET_KEY), SECRET_VALUE).unwrap();
    fs::write(dir.join("chunked"), SECRET_VALUE.repeat(40_000)).unwrap();
}

fn files(dir: &Path) -> impl Iterator<Item = PathBuf> {
    let entries = WalkDir::new(dir).into_iter().map(Result::unwrap);
    entries.filter(|entry| entry.file_type().is_file()).map(walkdir::DirEntry::into_path)
}

#[test]
fn fifty_megabytes_survive_killing_everything_and_stay_secret() {
    let mut world = World::founded(2);
    let original = world.home("original");
    real_folder(&original);
    let imported = world.ok(OWNER, &["import", str(&original), "--wait"]);
    assert_eq!(imported["state"], "acknowledged");
    assert!(imported["bytes"].as_u64().unwrap() > 50_000_000);

    let names = world.kill_all().unwrap();
    assert_eq!(names.len(), 8);
    let mut full_copies = 0;
    for name in names.iter().filter(|name| *name != OWNER) {
        let mut held_bytes = 0;
        for path in files(&world.home(name)).chain([world.home(&format!("{name}.log"))]) {
            let bytes = fs::read(&path).unwrap();
            held_bytes += bytes.len();
            for secret in [SECRET_KEY, SECRET_VALUE, "kinfold-core/lib.rs", "pub struct"] {
                let found = memchr::memmem::find(&bytes, secret.as_bytes());
                assert_eq!(found, None, "{secret} is in {}", path.display());
            }
        }
        full_copies += usize::from(GUARDIANS.contains(&name.as_str()) && held_bytes > 50_000_000);
    }
    assert!(full_copies >= 3, "only {full_copies} guardians have the data on disk");

    names.iter().for_each(|name| world.start(name).unwrap());
    world.assert_exports(OWNER, &original);
    let again = world.ok(OWNER, &["import", str(&original)]);
    assert_eq!((&again["unchanged"], &again["state"]), (&imported["files"], &imported["state"]));
}

#[test]
fn two_guardians_acknowledge_nothing_and_a_third_everything() {
    for relays in [2, 0] {
        let mut world = World::founded(relays);
        world.kill_each(&["di", "ed", "flo"]);
        world.ok(OWNER, &["put", "small", "hello"]);
        assert!(world.plain(OWNER, &["put", "large"], &vec![7; 3 << 20]).status.success());
        let status = world
            .until(OWNER, &["status", OWNER], |status| {
                ["bob", "cy"]
                    .iter()
                    .all(|g| member(status, g)["receipted_facts"] == status["facts"])
            })
            .unwrap();
        assert_eq!(status["pending_facts"], status["facts"]);
        assert_eq!(world.ok(OWNER, &["list", "--settled"])["keys"], json!([]));
        assert_eq!(world.value(OWNER, "small"), b"hello");
        let why = world.fails(Kind::Busy, OWNER, &["wait", "--timeout", "200ms"]);
        assert!(why.contains("2 of the 3 guardians"), "{why}");

        world.start("di").unwrap();
        world.ok(OWNER, &["wait"]);
        assert_eq!(world.ok(OWNER, &["list", "--pending"])["keys"], json!([]));
        assert_eq!(world.ok(OWNER, &["list", "--settled"])["keys"].as_array().unwrap().len(), 2);
    }
}

#[test]
fn single_wakes_that_never_overlap_acknowledge_a_save() {
    let mut world = World::founded(2);
    world.kill(OWNER).unwrap();
    world.kill_each(&GUARDIANS);
    world.ok(OWNER, &["put", "note", "hello"]);
    let state = || world.ok(OWNER, &["list"])["keys"][0]["versions"][0]["state"].take();
    for name in [OWNER, "bob", "cy", OWNER, "flo"] {
        world.ok(name, &["sync"]);
        assert_eq!(state(), "pending");
    }
    world.ok(OWNER, &["sync"]);
    assert_eq!(state(), "acknowledged");

    world.kill_all().unwrap();
    assert!(world.fails(Kind::Busy, OWNER, &["sync"]).contains("is unreachable"));
}

#[test]
fn concurrent_values_are_all_exported() {
    let mut world = World::empty();
    world.found(2, &["laptop"]).unwrap();
    world.kill_each(&[OWNER, "laptop"]);
    for device in [OWNER, "laptop"] {
        world.ok(device, &["put", "note", device]);
    }
    world.start_each(&[OWNER, "laptop"]);
    for device in [OWNER, "laptop"] {
        world.until(device, &["get", "note", "--settled"], |got| got["values"] == 2).unwrap();
    }
    assert_eq!(world.value(OWNER, "note"), world.value("laptop", "note"));

    let out = world.home("out");
    let exported = world.ok(OWNER, &["export", str(&out)]);
    let paths = ["note", exported["set_aside"][0]["path"].as_str().unwrap()];
    let mut values = paths.map(|path| fs::read_to_string(out.join(path)).unwrap());
    values.sort();
    assert_eq!(values, [OWNER, "laptop"]);

    let read = world.ok(OWNER, &["get", "note"]);
    let named = read["replaces"].as_array().unwrap().iter().map(|it| it.as_str().unwrap());
    let named = Vec::from_iter(named).join(",");
    world.fails(Kind::Conflict, OWNER, &["put", "note", "an edit of one", "--replaces", &named]);
}

#[test]
fn a_metered_serve_says_that_a_large_value_waits() {
    let mut world = World::empty();
    world.found(1, &["tablet"]).unwrap();
    world.ok(OWNER, &["put", "photo", "small", "--wait"]);
    world.kill("tablet").unwrap();
    assert!(world.plain(OWNER, &["put", "photo", "--wait"], &vec![7; 500_000]).status.success());

    let mut command = world.command("tablet");
    command.args(["serve", "--metered", "--until-stdin-ends"]);
    let mut serve = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    BufReader::new(serve.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
    assert!(world.fails(Kind::Busy, "tablet", &["sync"]).contains("unmetered link"));
    assert!(world.fails(Kind::Busy, "tablet", &["get", "other"]).contains("unmetered link"));
    drop(serve.stdin.take());
    serve.wait().unwrap();
    assert_eq!(world.ok("tablet", &["get", "photo"])["version"]["may_be_outdated"], true);
    let out = world.home("out");
    assert!(world.fails(Kind::Busy, "tablet", &["export", str(&out)]).contains("old or missing"));
    assert_eq!(fs::read(out.join("photo")).unwrap(), b"small");

    assert_eq!(world.ok("tablet", &["sync"])["shortfalls"], json!([]));
    assert_eq!(world.ok("tablet", &["get", "photo"])["version"]["may_be_outdated"], false);
    assert_eq!(world.value("tablet", "photo").len(), 500_000);
}

#[test]
fn a_folder_that_two_devices_keep_in_step_settles() {
    let mut world = World::empty();
    world.found(1, &["laptop"]).unwrap();
    world.ok("laptop", &["wait"]);
    world.kill_each(&[OWNER, "laptop"]);
    let folder = world.home("docs");
    fs::create_dir(&folder).unwrap();
    fs::write(folder.join("report"), "the same on both").unwrap();
    let import = |device| world.ok(device, &["import", str(&folder)]);
    for device in [OWNER, "laptop"] {
        import(device);
    }
    for device in [OWNER, "laptop", OWNER] {
        world.ok(device, &["sync"]);
    }
    assert_eq!(world.ok(OWNER, &["export", str(&folder), "--overwrite"])["files"], 2);
    let again = import(OWNER);
    assert_eq!([&again["files"], &again["unchanged"]], [1, 1]);
    assert_eq!(again["skipped"][0], "kinfold-set-aside");

    // A file that holds the value which `get` does not print is the user's choice between the two.
    for device in [OWNER, "laptop"] {
        world.ok(device, &["put", "report", device]);
    }
    for device in ["laptop", OWNER] {
        world.ok(device, &["sync"]);
    }
    let other = if world.value(OWNER, "report") == b"laptop" { OWNER } else { "laptop" };
    fs::write(folder.join("report"), other).unwrap();
    import(OWNER);
    assert_eq!(world.value(OWNER, "report"), other.as_bytes());
}

#[test]
fn a_delete_that_is_not_acknowledged_is_listed_as_pending() {
    let mut world = World::founded(1);
    for key in ["a", "b", "c", "d"] {
        world.ok(OWNER, &["put", key, "value", "--wait"]);
    }
    world.kill(OWNER).unwrap();
    for key in ["a", "d"] {
        world.ok(OWNER, &["delete", key]);
    }
    world.ok(OWNER, &["put", "b", "again"]);
    let pending = world.ok(OWNER, &["list", "--pending"]);
    let keys = pending["keys"].as_array().unwrap().iter();
    let keys =
        keys.map(|it| (it["key"].as_str().unwrap(), it["versions"].as_array().unwrap().len()));
    assert_eq!(Vec::from_iter(keys), [("a", 0), ("b", 1), ("d", 0)]);
}
