//! The data commands lose nothing without a word, alone and through `serve`.

use std::fs::{self, Permissions};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};

use kinfold_cli::Kind;
use kinfold_cli::cluster::OWNER;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use crate::support::{PROGRAM, World, str, succeed};

fn alone_and_served(test: impl Fn(&World)) {
    for serves in [false, true] {
        let mut world = World::draft();
        if serves {
            world.start(OWNER).unwrap();
        }
        test(&world);
    }
}

#[test]
fn a_save_that_names_what_it_replaces_fails_once_the_key_has_changed() {
    alone_and_served(|world| {
        let first = world.ok(OWNER, &["put", "note", "one", "--new"])["fact"].take();
        world.fails(Kind::Conflict, OWNER, &["put", "note", "two", "--new"]);
        let read = world.ok(OWNER, &["get", "note"]);
        assert_eq!(
            (&read["replaces"], &read["version"]["device_name"]),
            (&json!([first]), &json!(OWNER))
        );

        let (first, large) = (first.as_str().unwrap(), vec![7; 3 << 20]);
        let pasted = format!(" {}", first[..12].to_uppercase());
        assert!(
            world.plain(OWNER, &["put", "note", "--replaces", &pasted], &large).status.success()
        );
        world.fails(Kind::Conflict, OWNER, &["put", "note", "three", "--replaces", first]);
        world.fails(Kind::Conflict, OWNER, &["delete", "note", "--replaces", first]);
        world.fails(Kind::Invalid, OWNER, &["put", "note", "three", "--replaces", ""]);
        assert!(world.value(OWNER, "note") == large);
    });
}

#[test]
fn a_rename_moves_a_value_and_replaces_none() {
    alone_and_served(|world| {
        let photo = vec![7; 3 << 20];
        assert!(world.plain(OWNER, &["put", "old"], &photo).status.success());
        world.ok(OWNER, &["put", "taken", "mine"]);
        assert!(
            world.fails(Kind::Conflict, OWNER, &["rename", "old", "taken"]).contains("already")
        );
        world.fails(Kind::NotFound, OWNER, &["rename", "absent", "new"]);
        assert_eq!(world.ok(OWNER, &["rename", "old", "new"])["key"], "new");
        assert!(world.value(OWNER, "new") == photo && world.value(OWNER, "taken") == b"mine");
        world.fails(Kind::NotFound, OWNER, &["get", "old"]);
    });
}

#[test]
fn a_batch_is_saved_whole_or_not_at_all_and_changes_lists_its_keys() {
    alone_and_served(|world| {
        let (photo, path) = (vec![7; 3 << 20], world.home(OWNER).join("photo"));
        std::fs::write(&path, &photo).unwrap();
        let old = world.ok(OWNER, &["put", "old", "value"])["fact"].as_str().unwrap().to_owned();
        let first = world.ok(OWNER, &["changes"]);
        assert!(first["keys"].is_null());
        let since = ["changes", first["token"].as_str().unwrap()];
        let batch = |path, versions| {
            let changes =
                ["apply", "--put", "title", "-5", "--file", "new", path, "--delete", "old"];
            [&changes[..], &["--expect", "old", versions, "--expect", "new", "none"]].concat()
        };
        let path = path.to_str().unwrap();
        world.fails(Kind::Conflict, OWNER, &batch(path, "none"));
        assert!(world.fails(Kind::Invalid, OWNER, &batch(".", &old)).contains("plain files"));
        assert_eq!(world.ok(OWNER, &since)["keys"].as_array().unwrap().len(), 0);
        assert_eq!(world.ok(OWNER, &batch(path, &old))["saves"][2]["key"], "old");
        assert!(world.value(OWNER, "new") == photo && world.value(OWNER, "title") == b"-5");
        world.fails(Kind::NotFound, OWNER, &["get", "old"]);
        let changed = world.ok(OWNER, &since);
        let names = changed["keys"].as_array().unwrap().iter().map(|it| &it["key"]);
        assert_eq!(Vec::from_iter(names), ["new", "old", "title"]);
        assert!(
            world
                .fails(Kind::Invalid, OWNER, &["changes", "yesterday"])
                .contains("kinfold-changes")
        );
    });
}

#[test]
fn the_first_value_is_still_listed_after_thousands_of_others() {
    let world = World::draft();
    let saving = async {
        let phone = kinfold::Phone::open(kinfold::PhoneOptions::new(world.home(OWNER))).await?;
        phone.put_many((0..2500).map(|n| ("note".into(), format!("{n}").into())).collect()).await?;
        phone.close().await
    };
    tokio::runtime::Runtime::new().unwrap().block_on(saving).unwrap();
    let listed = world.ok(OWNER, &["list", "--history"]);
    assert_eq!(listed["keys"][0]["versions"].as_array().unwrap().len(), 2500);
    assert_eq!(
        world.plain(OWNER, &["get", "note", "--history", "--nth", "2500"], b"").stdout,
        b"0"
    );
}

#[test]
fn wait_fails_over_an_orphan_until_it_is_kept_or_discarded() {
    let mut world = World::empty();
    world.found(1, &["laptop"]).unwrap();
    world.ok("laptop", &["wait"]);
    world.kill("laptop").unwrap();
    for key in ["mine", "theirs"] {
        world.ok("laptop", &["put", key, "offline"]);
    }
    world.ok("laptop", &["put", "mine", "offline", "--context", "work"]);
    world.ok(OWNER, &["devices", "remove", "laptop", "--wait"]);
    let invitation = world.ok(OWNER, &["invite", "device"])["invitation"].take();
    let accepted = world.ok("laptop", &["accept", invitation.as_str().unwrap()]);
    let [acceptance, code] = ["acceptance", "code"].map(|field| accepted[field].as_str().unwrap());
    world.ok(OWNER, &["devices", "add", acceptance, "--code", code, "--wait"]);

    let why = world.fails(Kind::Failed, "laptop", &["wait"]);
    assert!(why.contains("3 saves orphaned"), "{why}");
    world.start("laptop").unwrap();
    assert_eq!(world.ok("laptop", &["orphans"])["orphans"][0]["key"], "mine");
    assert!(
        world.fails(Kind::Invalid, "laptop", &["orphans", "--keep", "mine"]).contains("--context")
    );
    world.ok("laptop", &["orphans", "--keep", "mine", "--context", "work"]);
    world.ok("laptop", &["orphans", "--keep", "mine"]);
    assert!(world.fails(Kind::Failed, "laptop", &["wait"]).contains("1 save orphaned"));
    world.ok("laptop", &["orphans", "--discard"]);
    world.ok("laptop", &["wait"]);
    let settled = world.ok("laptop", &["list", "--settled"])["keys"].take();
    assert_eq!((settled.as_array().unwrap().len(), &settled[0]["key"]), (1, &json!("mine")));
}

#[test]
fn a_file_that_is_being_rewritten_is_saved_as_it_once_was_or_named() {
    alone_and_served(|world| {
        let folder = world.home("in");
        fs::create_dir(&folder).unwrap();
        fs::write(folder.join("still"), "hello").unwrap();
        let (path, last) = (folder.join("ledger"), (8 << 20) - 8);
        let file = fs::File::create(&path).unwrap();
        file.set_len(last + 8).unwrap();
        let stops = AtomicBool::new(false);
        let results = std::thread::scope(|scope| {
            // The file's two ends are never more than one step apart.
            scope.spawn(|| {
                for step in (0_u64..).take_while(|_| !stops.load(Ordering::Relaxed)) {
                    [0, last]
                        .iter()
                        .for_each(|&at| file.write_all_at(&step.to_le_bytes(), at).unwrap());
                }
            });
            let commands =
                [&["import", str(&folder)][..], &["put", "ledger", "--file", str(&path)]];
            let results = commands.map(|command| {
                (world.run(OWNER, command), world.plain(OWNER, &["get", "ledger"], b""))
            });
            stops.store(true, Ordering::Relaxed);
            results
        });
        for (result, got) in results {
            if let Err(failure) = result {
                assert!(failure.message.contains("changed while it was read"), "{failure}");
            }
            if let Some((start, end)) = got.stdout.first_chunk().zip(got.stdout.last_chunk()) {
                assert!(u64::from_le_bytes(*start).abs_diff(u64::from_le_bytes(*end)) <= 1);
            }
        }
        assert_eq!(world.value(OWNER, "still"), b"hello");
    });
}

#[test]
fn what_cannot_be_read_is_named_and_stops_no_import() {
    let world = World::draft();
    let folder = world.home("in");
    fs::create_dir_all(folder.join("locked")).unwrap();
    for name in ["a", "private", "z"] {
        fs::write(folder.join(name), name).unwrap();
    }
    let set_modes = |mode| {
        for name in ["locked", "private"] {
            fs::set_permissions(folder.join(name), Permissions::from_mode(mode)).unwrap();
        }
    };
    set_modes(0);
    // Root reads everything, unless it gives up the right to. The command inherits this thread's rights.
    let import = || {
        use rustix::thread::{CapabilitySet, remove_capability_from_bounding_set};
        if rustix::process::geteuid().is_root() {
            remove_capability_from_bounding_set(CapabilitySet::DAC_OVERRIDE).unwrap();
            remove_capability_from_bounding_set(CapabilitySet::DAC_READ_SEARCH).unwrap();
        }
        world.plain(OWNER, &["import", str(&folder)], b"")
    };
    let output = std::thread::scope(|scope| scope.spawn(import).join().unwrap());
    set_modes(0o700);
    let said = String::from_utf8(output.stdout).unwrap();
    assert!(
        said.contains("locked: Permission denied") && said.contains("private: Permission denied"),
        "{said}"
    );
    assert_eq!(output.status.code(), Some(1));
    assert_eq!([world.value(OWNER, "a"), world.value(OWNER, "z")], [b"a", b"z"]);
}

#[test]
fn a_limit_on_the_size_of_files_does_not_stop_a_value_on_its_way_to_a_pipe() {
    alone_and_served(|world| {
        let film = vec![b'x'; 3 << 20];
        assert!(world.plain(OWNER, &["put", "film"], &film).status.success());
        let mut get = Command::new("sh");
        get.args(["-c", "ulimit -f 100 && exec \"$0\" get film", PROGRAM]);
        assert!(succeed(get.env("KINFOLD_HOME", world.home(OWNER))).into_bytes() == film);
    });
}

#[test]
fn values_that_are_read_ahead_go_to_their_own_files() {
    alone_and_served(|world| {
        let [from, to] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let sizes_kib = [600, 600, 0, 1, 1024, 1025, 1025, 1, 700, 700, 2000];
        let values = Vec::from_iter(('a'..).zip(sizes_kib).map(|(name, kib)| {
            let value = vec![name as u8; kib << 10];
            fs::write(from.path().join(name.to_string()), &value).unwrap();
            (name.to_string(), value)
        }));
        world.ok(OWNER, &["import", str(from.path())]);
        assert_eq!(world.ok(OWNER, &["import", str(from.path())])["unchanged"], values.len());
        assert_eq!(world.ok(OWNER, &["export", str(to.path())])["files"], values.len());
        for (name, value) in values {
            assert!(fs::read(to.path().join(&name)).unwrap() == value, "{name}");
        }
    });
}

/// Starts `command`, and sends it `signal` as soon as `has_begun`.
fn stop_once(mut command: Command, signal: Signal, has_begun: impl Fn() -> bool) {
    let mut child = command.stdout(Stdio::null()).spawn().unwrap();
    while !has_begun() && child.try_wait().unwrap().is_none() {
        std::thread::yield_now();
    }
    if child.try_wait().unwrap().is_none() {
        kill_process(Pid::from_child(&child), signal).unwrap();
    }
    child.wait().unwrap();
}

#[test]
fn a_stopped_export_leaves_only_whole_files() {
    let world = World::draft();
    let film = vec![7; 32 << 20];
    world.ok(OWNER, &["put", "a", "first"]);
    assert!(world.plain(OWNER, &["put", "film"], &film).status.success());
    for signal in [Signal::TERM, Signal::KILL] {
        let (out, mut export) = (tempfile::tempdir().unwrap(), world.command(OWNER));
        export.args(["export", str(out.path())]);
        stop_once(export, signal, || out.path().join("a").exists());
        for entry in out.path().read_dir().unwrap().map(Result::unwrap) {
            let whole = world.value(OWNER, entry.file_name().to_str().unwrap());
            assert!(fs::read(entry.path()).unwrap() == whole);
        }
    }
}

#[test]
fn a_stopped_up_leaves_no_half_cluster() {
    let (outer, mut up) = (tempfile::tempdir().unwrap(), Command::new(PROGRAM));
    let dir = outer.path().join("cluster");
    up.args(["up", str(&dir)]);
    stop_once(up, Signal::TERM, || dir.join(OWNER).exists());
    let is_left = dir.exists();
    Command::new(PROGRAM).args(["down", str(&dir)]).output().unwrap();
    assert!(!is_left);
}
