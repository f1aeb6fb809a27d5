//! Losing every device, and the people who bring an identity back.

use std::fs;
use std::io::Read;
use std::process::Stdio;

use kinfold_cli::Kind;
use kinfold_cli::cluster::{GUARDIANS, OWNER, text};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use crate::support::{World, str};

/// Only bob, cy and di ever see the data. Then the owner, the relays' disks and every guardian
/// but `set` are lost. Two of the set get nothing, and all three get everything.
fn restores(set: [&str; 3], first_pair: [&str; 2]) {
    let mut world = World::founded(2);
    world.kill_each(&["ed", "flo"]);
    let sample = world.save_sample();
    world.kill_all().unwrap();
    world.destroy(OWNER).unwrap();
    GUARDIANS.iter().filter(|g| !set.contains(g)).for_each(|g| world.destroy(g).unwrap());
    for relay in world.relays() {
        fs::remove_dir_all(world.home(&relay).join("data")).unwrap();
        world.start(&relay).unwrap();
    }

    let request = world.ask_to_recover("new", set[2]).unwrap();
    world.start_each(&set);
    world.start("new").unwrap();
    first_pair.iter().for_each(|guardian| drop(world.approve(guardian, &request).unwrap()));
    world.until("new", &["recover"], |now| now["progress"]["approvals"] == 2).unwrap();
    // No wake has caught up until all three have filled the wiped relays.
    for failure in set.iter().filter_map(|name| world.run(name, &["sync"]).err()) {
        assert!(failure.message.contains("is out of date"), "{failure}");
    }
    set.iter().chain(&["new"]).for_each(|name| drop(world.ok(name, &["sync"])));
    let out = world.home("out");
    for read in [&["list"][..], &["get", "notes/1.txt"], &["export", str(&out)]] {
        let why = world.fails(Kind::Busy, "new", read);
        assert!(why.contains("2 of 3 guardians"), "{why}");
    }
    assert!(!out.exists());
    assert_eq!(world.ok("new", &["recover"])["progress"]["restored_bytes"], 0);

    world.approve(set.iter().find(|g| !first_pair.contains(g)).unwrap(), &request).unwrap();
    assert_eq!(world.ok("new", &["recover", "--wait"])["state"], "done");
    world.assert_exports("new", &sample);
}

/// The ten sets of three, each with a different one of the ten pairs first.
macro_rules! every_set {
    ($($name:ident: $a:ident $b:ident then $c:ident;)*) => {
        $(#[test]
        fn $name() {
            let (a, b, c) = (stringify!($a), stringify!($b), stringify!($c));
            restores([a, b, c], [a, b]);
        })*

        #[test]
        fn the_cases_cover_every_pair_and_every_set() {
            use std::collections::BTreeSet as Set;
            let pairs = Set::from([$(Set::from([stringify!($a), stringify!($b)])),*]);
            let sets = Set::from([$(Set::from([stringify!($a), stringify!($b), stringify!($c)])),*]);
            assert_eq!((pairs.len(), sets.len()), (10, 10));
        }
    };
}

every_set! {
    bob_and_cy_need_di: bob cy then di;
    cy_and_di_need_ed: cy di then ed;
    di_and_ed_need_flo: di ed then flo;
    ed_and_flo_need_bob: ed flo then bob;
    flo_and_bob_need_cy: flo bob then cy;
    bob_and_di_need_ed: bob di then ed;
    cy_and_ed_need_flo: cy ed then flo;
    di_and_flo_need_bob: di flo then bob;
    ed_and_bob_need_cy: ed bob then cy;
    flo_and_cy_need_di: flo cy then di;
}

#[test]
fn a_recovery_without_relays_stops_and_resumes() {
    let mut world = World::founded(0);
    let sample = world.save_sample();
    world.destroy(OWNER).unwrap();
    let request = world.ask_to_recover("new", "bob").unwrap();
    let link = text(&world.ok("bob", &["link", OWNER])["link"]);
    assert_eq!(world.ok("new", &["recover", &link])["request"], request);

    world.approve("bob", &request).unwrap();
    world.fails(Kind::Busy, "new", &["recover", "--wait", "--timeout", "300ms"]);
    world.start("new").unwrap();
    world.approve("cy", &request).unwrap();
    world.approve("di", &request).unwrap();
    world.kill("new").unwrap();
    world.ok("new", &["recover", "--wait"]);
    world.assert_exports("new", &sample);
}

#[test]
fn guardians_see_rivals_and_objections_and_may_decline() {
    let world = World::founded(2);
    let thief = world.ask_to_recover("thief", "bob").unwrap();
    let other = world.ask_to_recover("other", "bob").unwrap();
    world.approve("bob", &thief).unwrap();
    let seen = world.until(OWNER, &["requests"], |now| now["requests"][0]["asker"] == "thief");
    let code = text(&seen.unwrap()["requests"][0]["code"]);
    world.ok(OWNER, &["object", &code]);

    world.ok("cy", &["requests", &other]);
    let warned = |now: &serde_json::Value| now["requests"][0]["objections"] == json!([OWNER]);
    let asked = world.until("cy", &["requests", &thief], warned).unwrap();
    assert_eq!(asked["requests"][0]["answer"], "open");
    let shown = String::from_utf8(world.plain("cy", &["requests", &thief], b"").stdout).unwrap();
    for part in [code.as_str(), "RIVAL", "\"other\"", "OBJECTION", "owner active"] {
        assert!(shown.contains(part), "no {part} in {shown}");
    }
    world.fails(Kind::NotFound, "cy", &["approve", "0000 0000 0000 0000 0000"]);
    assert_eq!(world.ok("cy", &["decline", &code.replace(' ', "-")])["answer"], "declined");
    assert_eq!(world.ok(OWNER, &["rotate", "--wait"])["state"], "done");
}

#[test]
fn the_demo_passes_and_leaves_nothing() {
    let (world, scratch) = (World::empty(), tempfile::tempdir().unwrap());
    let said =
        crate::support::succeed(world.command("-").arg("demo").env("TMPDIR", scratch.path()));
    assert!(said.contains("2 of 3 guardians") && said.contains("The demo passed"), "{said}");
    assert_eq!(fs::read_dir(scratch.path()).unwrap().count(), 0);
}

#[test]
fn a_demo_of_a_folder_with_no_plain_file_is_bad_input() {
    let (world, folder) = (World::empty(), tempfile::tempdir().unwrap());
    std::fs::create_dir(folder.path().join("empty")).unwrap();
    let output = world.command("-").arg("demo").arg(folder.path()).output().unwrap();
    assert_eq!(output.status.code(), Some(2), "{output:?}");
}

#[test]
fn a_demo_that_is_stopped_leaves_nothing() {
    let (world, scratch) = (World::empty(), tempfile::tempdir().unwrap());
    let mut command = world.command("-");
    command.arg("demo").env("TMPDIR", scratch.path()).stdout(Stdio::piped()).stderr(Stdio::null());
    let mut demo = command.spawn().unwrap();
    demo.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    kill_process(Pid::from_child(&demo), Signal::TERM).unwrap();
    assert_eq!(demo.wait().unwrap().code(), Some(1));
    assert_eq!(fs::read_dir(scratch.path()).unwrap().count(), 0);
}

/// Ctrl-C misses a command that is just being started, and kills the peers that it will wait for.
#[test]
fn a_demo_that_is_stopped_ends_the_command_that_it_waits_for() {
    let (world, scratch) = (World::empty(), tempfile::tempdir().unwrap());
    let mut command = world.command("-");
    command.arg("demo").env("TMPDIR", scratch.path()).stdout(Stdio::null()).stderr(Stdio::null());
    let mut demo = command.spawn().unwrap();
    let read = |pid: Pid, file: &str| {
        fs::read_to_string(format!("/proc/{pid}/{file}")).unwrap_or_default()
    };
    let is_command = |pid: Pid| read(pid, "cmdline").contains("--json");
    let parent = Pid::from_child(&demo);
    let paused = loop {
        assert_eq!(demo.try_wait().unwrap(), None);
        let children = read(parent, &format!("task/{parent}/children"));
        let last =
            children.split_whitespace().last().and_then(|it| Pid::from_raw(it.parse().ok()?));
        if let Some(child) =
            last.filter(|it| is_command(*it) && kill_process(*it, Signal::STOP).is_ok())
        {
            while is_command(child) && !read(child, "status").contains("(stopped)") {}
            if is_command(child) {
                break child;
            }
        }
    };
    kill_process(parent, Signal::TERM).unwrap();
    let has_ended = (0..1200).any(|_| {
        std::thread::sleep(std::time::Duration::from_millis(50));
        !is_command(paused)
    });
    if !has_ended {
        kill_process(paused, Signal::KILL).unwrap();
    }
    assert_eq!((demo.wait().unwrap().code(), has_ended), (Some(1), true));
}

#[test]
fn a_phone_that_was_replaced_does_not_say_that_it_has_recovered() {
    let mut world = World::founded(1);
    for phone in ["first", "second"] {
        world.ok("bob", &["sync"]);
        let request = world.ask_to_recover(phone, "bob").unwrap();
        GUARDIANS.iter().for_each(|guardian| drop(world.approve(guardian, &request)));
        world.start(phone).unwrap();
        assert_eq!(world.ok(phone, &["recover", "--wait"])["state"], "done");
    }
    world.until("first", &["status"], |now| now["own"]["phase"] == "removed").unwrap();
    world.fails(Kind::Refused, "first", &["recover"]);
}

#[test]
fn a_whole_recovery_exports_everything_before_it_is_done() {
    let mut world = World::founded(1);
    let sample = world.save_sample();
    world.kill_each(&GUARDIANS);
    world.destroy(OWNER).unwrap();
    let request = world.ask_to_recover("new", GUARDIANS[0]).unwrap();
    GUARDIANS[..3].iter().for_each(|guardian| drop(world.approve(guardian, &request).unwrap()));
    world.fails(Kind::Busy, "new", &["list", "--restored"]);
    // The new phone sleeps through the agreement, so no guardian has its base yet.
    for name in GUARDIANS[..3].repeat(4).into_iter().chain(["new"]) {
        world.ok(name, &["sync"]);
    }
    let progress = world.ok("new", &["recover"])["progress"].take();
    assert_eq!(progress["whole"], true);
    // The roster is in the order of its keys, which are random.
    for (name, step) in GUARDIANS.into_iter().zip(["closed", "closed", "closed", "none", "none"]) {
        let mut guardians = progress["guardians"].as_array().unwrap().iter();
        assert_eq!(guardians.find(|it| it["name"] == name).unwrap()["step"], json!(step));
    }
    let out = world.home("out");
    world.ok("new", &["export", "--restored", str(&out)]);
    kinfold_cli::cluster::compare_folders(&sample, &out, &world.home("new")).unwrap();
    world.ok("new", &["get", "--restored", "notes/1.txt"]);
    assert_eq!(world.ok("new", &["contexts", "--restored"])["contexts"], json!([""]));
    world.fails(Kind::Busy, "new", &["contexts"]);
    world.fails(Kind::Busy, "new", &["get", "notes/1.txt"]);
    world.fails(Kind::Busy, "new", &["put", "note", "early"]);
}
