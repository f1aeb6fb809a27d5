//! Pipelines in which one command feeds another on the same home.

use std::io::{Read, Write};
use std::process::{Child, Stdio};

use kinfold_cli::Kind;
use kinfold_cli::cluster::OWNER;

use crate::support::{World, str};

#[test]
fn a_pipeline_on_one_home_saves_its_edit_or_nothing() {
    let world = World::draft();
    let note = vec![b'a'; 3 << 20];
    assert!(world.plain(OWNER, &["put", "note"], &note).status.success());
    let spawn = |arguments: [&str; 2]| {
        let mut command = world.command(OWNER);
        command.args(arguments).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap()
    };
    let mut put = spawn(["put", "note"]);
    let mut input = put.stdin.take().unwrap();
    input.write_all(&note).unwrap();

    let mut get = spawn(["get", "note"]);
    let mut output = std::io::BufReader::new(get.stdout.take().unwrap());
    assert!(!std::io::BufRead::fill_buf(&mut output).unwrap().is_empty());
    let why = world.fails(Kind::Busy, OWNER, &["list", "--timeout", "100ms"]);
    assert!(why.contains("another kinfold command"), "{why}");
    std::io::copy(&mut output, &mut input).unwrap();
    drop(input);
    assert!(get.wait().unwrap().success() && put.wait().unwrap().success());
    assert!(world.value(OWNER, "note") == note.repeat(2));

    assert!(world.plain(OWNER, &["put", "note"], b"").status.success());
    assert_eq!(world.value(OWNER, "note"), b"");

    world.ok(OWNER, &["put", "note", "kept"]);
    assert!(world.plain(OWNER, &["put", "large"], &note).status.success());
    // `put` has started once it has made this folder again.
    let run = world.home(OWNER).join("run");
    std::fs::remove_dir_all(&run).unwrap();
    let mut put = spawn(["put", "note"]);
    while !run.exists() {
        assert!(put.try_wait().unwrap().is_none());
        std::thread::yield_now();
    }
    let mut holder = spawn(["get", "large"]);
    std::io::Read::read_exact(holder.stdout.as_mut().unwrap(), &mut [0]).unwrap();
    let mut get = world.command(OWNER);
    get.args(["get", "note", "--timeout", "100ms"]).stdout(put.stdin.take().unwrap());
    assert_eq!(get.status().unwrap().code(), Some(5));
    drop((get, holder.stdout.take()));
    holder.wait().unwrap();
    assert_eq!(put.wait().unwrap().code(), Some(5));
    assert_eq!(world.value(OWNER, "note"), b"kept");
}

/// Starts `put note`, and returns once it reads its pipe.
fn start_put(world: &World) -> Child {
    let mut put = world.command(OWNER).args(["put", "note"]).stdin(Stdio::piped()).spawn().unwrap();
    // More than a pipe holds.
    put.stdin.as_mut().unwrap().write_all(&vec![b'h'; 2 << 20]).unwrap();
    put
}

#[test]
fn nothing_is_saved_of_a_pipe_whose_get_was_killed_or_mistyped() {
    for is_served in [false, true] {
        let mut world = World::draft();
        world.ok(OWNER, &["put", "note", "kept"]);
        assert!(world.plain(OWNER, &["put", "large"], &vec![b'a'; 3 << 20]).status.success());
        if is_served {
            world.start(OWNER).unwrap();
        }

        // The test stands between the two, as a filter would.
        let mut put = start_put(&world);
        let mut get = world.command(OWNER);
        let mut get = get.args(["get", "large"]).stdout(Stdio::piped()).spawn().unwrap();
        get.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        get.kill().unwrap();
        get.wait().unwrap();
        assert_eq!(put.wait().unwrap().code(), Some(5));

        // Earlier failures, reads that go well and keys with no value stop no other pipe.
        let mut put = start_put(&world);
        world.value(OWNER, "note");
        world.fails(Kind::NotFound, OWNER, &["get", "none"]);
        assert!(put.wait().unwrap().success());
        world.ok(OWNER, &["put", "note", "kept"]);

        let mut put = start_put(&world);
        assert_eq!(world.plain(OWNER, &["get", "note", "--setled"], b"").status.code(), Some(2));
        assert_eq!(put.wait().unwrap().code(), Some(5));
        assert_eq!(world.value(OWNER, "note"), b"kept");
    }
}

#[test]
fn nothing_is_saved_however_long_after_its_get_has_failed_a_put_starts() {
    let world = World::draft();
    world.ok(OWNER, &["put", "note", "kept"]);
    let home = world.home(OWNER);
    let mistakes = [&["--settled", "get", "note"][..], &["get", "--setled", "--home", str(&home)]];
    for mistake in mistakes {
        let (reader, writer) = std::io::pipe().unwrap();
        let mut get = world.command(if mistake.contains(&"--home") { "-" } else { OWNER });
        assert_eq!(get.args(mistake).stdout(writer).status().unwrap().code(), Some(2));
        drop(get);
        std::thread::sleep(std::time::Duration::from_millis(1100));
        let put = world.command(OWNER).args(["put", "note"]).stdin(reader).status().unwrap();
        assert_eq!((put.code(), world.value(OWNER, "note")), (Some(5), b"kept".into()));
    }
}

#[test]
fn an_empty_pipe_is_refused_once_after_any_get_into_a_pipe_has_failed() {
    let world = World::draft();
    world.ok(OWNER, &["put", "note", "kept"]);
    assert_eq!(world.plain(OWNER, &["get", "note", "--setled"], b"").status.code(), Some(2));
    std::thread::sleep(std::time::Duration::from_millis(1100));
    for (code, value) in [(5, "kept"), (0, "")] {
        let put = world.plain(OWNER, &["put", "note"], b"").status;
        assert_eq!((put.code(), world.value(OWNER, "note")), (Some(code), value.into()));
    }
}
