//! A listing shows only states that the phone was in, whatever happens between the command's calls.

use std::fs;
use std::io::{self, Read, Write};
use std::os::unix::net::{UnixListener, UnixStream};

use kinfold_cli::cluster::{GUARDIANS, OWNER};
use serde_json::{Value, json};

use crate::support::{World, str};

/// Runs the owner's command through its `serve`, and does `meanwhile` before each of its calls.
fn interleaved(world: &World, arguments: &[&str], mut meanwhile: impl FnMut()) -> Value {
    let socket = world.home(OWNER).join("run/serve.sock");
    let aside = socket.with_extension("aside");
    fs::rename(&socket, &aside).unwrap();
    let listener = UnixListener::bind(&socket).unwrap();
    std::thread::scope(|scope| {
        let command = scope.spawn(|| world.ok(OWNER, arguments));
        let mut near = listener.accept().unwrap().0;
        fs::rename(&aside, &socket).unwrap();
        let mut far = UnixStream::connect(&socket).unwrap();
        let [mut replies, mut back] = [&far, &near].map(|it| it.try_clone().unwrap());
        std::thread::spawn(move || io::copy(&mut replies, &mut back));
        let mut call = [0; 4096];
        while let Ok(bytes @ 1..) = near.read(&mut call) {
            meanwhile();
            far.write_all(&call[..bytes]).unwrap();
        }
        command.join().unwrap()
    })
}

#[test]
fn a_key_that_is_acknowledged_during_a_listing_is_no_pending_delete() {
    let (world, mut keys) = (World::founded(1), (0..).map(|index| format!("new-{index}")));
    let save = || drop(world.ok(OWNER, &["put", &keys.next().unwrap(), "value", "--wait"]));
    assert_eq!(interleaved(&world, &["list", "--pending"], save)["keys"], json!([]));
}

#[test]
fn pending_puts_and_deletes_are_each_listed_once_across_the_end_of_a_page() {
    let mut world = World::founded(1);
    let folder = tempfile::tempdir().unwrap();
    (1000..3060).for_each(|name| fs::write(folder.path().join(name.to_string()), "old").unwrap());
    world.ok(OWNER, &["import", str(folder.path()), "--wait"]);
    world.kill_each(&GUARDIANS);
    let changes = [("1000", 0), ("3047", 0), ("3048", 1), ("3049", 0), ("3059", 0), ("4000", 1)];
    for (key, versions) in changes {
        world.ok(OWNER, [&["delete", key][..], &["put", key, "new"]][versions]);
    }
    let listed = world.ok(OWNER, &["list", "--pending"]);
    let keys = listed["keys"].as_array().unwrap().iter();
    let found =
        keys.map(|it| (it["key"].as_str().unwrap(), it["versions"].as_array().unwrap().len()));
    assert_eq!(Vec::from_iter(found), changes);
}
