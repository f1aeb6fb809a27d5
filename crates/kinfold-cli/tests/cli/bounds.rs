//! What its work costs a phone: its disk, and its memory.

use std::fs;
use std::io::{Read, Write};
use std::process::{Child, Command, Stdio};

use kinfold::{Key, Phone, PhoneOptions};
use kinfold_cli::Kind;
use kinfold_cli::cluster::{GUARDIANS, OWNER};
use rustix::process::{Pid, Signal, kill_process};

use crate::support::{World, str};

#[test]
fn a_guardian_that_is_full_says_so_and_resumes_once_there_is_room() {
    for limit in ["journal_bytes_max", "total_bytes_max"] {
        let mut world = World::founded(1);
        world.kill_each(&GUARDIANS[2..]);
        let path = world.home("di").join("phone.toml");
        let settings = fs::read_to_string(&path).unwrap();
        fs::write(&path, format!("{settings}\n[limits]\n{limit} = 200000\n")).unwrap();
        assert_eq!(world.ok("di", &["sync"])["full"], false);

        assert!(world.plain(OWNER, &["put", "photo"], &vec![7; 500_000]).status.success());
        world.ok(OWNER, &["sync"]);
        assert!(world.fails(Kind::Full, "di", &["sync"]).contains("this phone has no room"));
        assert_eq!(world.ok(OWNER, &["list"])["keys"][0]["versions"][0]["state"], "pending");

        fs::write(&path, settings).unwrap();
        assert_eq!(world.ok("di", &["sync"])["full"], false);
        world.ok(OWNER, &["wait"]);
    }
}

#[test]
fn a_hundred_times_the_history_takes_a_guardian_no_more_memory() {
    let mut world = World::founded(1);
    world.kill(OWNER).unwrap();
    world.kill_each(&GUARDIANS);
    let mut peaks_kib = Vec::new();
    for facts in [300, 30_000] {
        save_many(&world, facts, 100);
        world.ok(OWNER, &["sync"]);
        world.until("bob", &["sync"], |wake| wake["facts_stored"] == 0).unwrap();

        // A fresh process takes one more save, and then reads all that it holds.
        world.ok(OWNER, &["put", "note", "hello"]);
        world.ok(OWNER, &["sync"]);
        world.start("bob").unwrap();
        let all = world.ok(OWNER, &["status", OWNER])["facts"].take();
        world.until("bob", &["status", OWNER], |now| now["facts"] == all).unwrap();
        world.ok("bob", &["scrub"]);
        peaks_kib.push(peak_kib(world.process_id("bob").unwrap()));
        world.kill("bob").unwrap();
    }
    // The longer history has 15 MB, and the store's cache 1 MiB.
    assert!(peaks_kib[1] < peaks_kib[0] + 3 * 1024, "{peaks_kib:?}");
}

#[test]
fn ten_times_the_keys_take_a_listing_little_more_memory() {
    let world = World::draft();
    let peaks_kib = [6_000, 60_000].map(|keys| {
        save_many(&world, keys, 1);
        let mut list = world.command(OWNER);
        list.args(["list", "--json", "--context", "context-0"]).stdout(Stdio::piped());
        let mut list = list.spawn().unwrap();
        // It has read every key by now, and waits for its pipe to be emptied.
        list.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        let peak_kib = peak_kib(list.id());
        let rest = list.wait_with_output().unwrap().stdout;
        let listed: serde_json::Value =
            serde_json::from_slice(&[b"{", &rest[..]].concat()).unwrap();
        assert_eq!(listed["keys"].as_array().unwrap().len(), keys);
        peak_kib
    });
    assert!(peaks_kib[1] < peaks_kib[0] + 20 * 1024, "{peaks_kib:?}");
}

#[test]
fn ten_times_the_keys_take_an_import_little_more_memory() {
    let (world, folder) = (World::draft(), tempfile::tempdir().unwrap());
    // This key is on the last page.
    fs::write(folder.path().join("999"), [7; 500]).unwrap();
    let peaks_kib = [4_000, 40_000].map(|keys| {
        save_many(&world, keys, 1);
        let words = ["import", "--context", "context-0", str(folder.path())];
        let (report, peak_kib) = report_and_peak_kib(&world, &words);
        assert_eq!(report["unchanged"], 1);
        peak_kib
    });
    assert!(peaks_kib[1] < peaks_kib[0] + 10 * 1024, "{peaks_kib:?}");
}

#[test]
fn a_longer_history_of_one_key_takes_an_export_little_more_memory() {
    let peaks_kib = [17_000, 40_000].map(|saves| {
        let (world, folder) = (World::draft(), tempfile::tempdir().unwrap());
        save_each(&world, (0..saves).map(|_| ("counter".into(), vec![7])).collect());
        let (report, peak_kib) =
            report_and_peak_kib(&world, &["export", "--history", str(folder.path())]);
        assert_eq!(report["files"], saves);
        assert_eq!(report["set_aside"].as_array().unwrap().len(), saves - 1);
        peak_kib
    });
    assert!(peaks_kib[1] < peaks_kib[0] + 15 * 1024, "{peaks_kib:?}");
}

#[test]
fn a_listing_of_several_pages_has_one_name_of_a_value_that_is_renamed_meanwhile() {
    let mut world = World::draft();
    save_each(
        &world,
        Vec::from_iter((0..6_000).map(|it| (Key::new("", format!("m{it}")), vec![]))),
    );
    world.ok(OWNER, &["put", "a", "photo"]);
    world.start(OWNER).unwrap();
    std::thread::scope(|scope| {
        let renames = scope.spawn(|| {
            for [from, to] in [["a", "z"], ["z", "a"]].repeat(40) {
                world.ok(OWNER, &["rename", from, to]);
            }
        });
        while !renames.is_finished() {
            let keys = world.ok(OWNER, &["list"])["keys"].take();
            let names = keys.as_array().unwrap().iter().map(|it| it["key"].as_str().unwrap());
            let names = Vec::from_iter(names);
            assert!(names.is_sorted());
            assert_eq!(names.len(), 6_001);
        }
    });
}

#[test]
fn an_export_goes_on_past_its_first_page() {
    let (world, folder) = (World::draft(), tempfile::tempdir().unwrap());
    save_many(&world, 2_050, 1);
    let report = world.ok(OWNER, &["export", "--context", "context-0", str(folder.path())]);
    assert_eq!(report["files"], 2_050);
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 2_050);
}

#[test]
fn many_large_saves_at_once_take_a_server_little_more_memory_than_two() {
    let mut world = World::draft();
    world.start(OWNER).unwrap();
    let value = |index: u8| vec![index; 6_000_000];
    let save_together = |indexes: std::ops::Range<u8>| {
        std::thread::scope(|scope| {
            for index in indexes {
                let (world, key) = (&world, format!("film-{index}"));
                scope.spawn(move || {
                    assert!(world.plain(OWNER, &["put", &key], &value(index)).status.success());
                    assert!(world.value(OWNER, &key) == value(index));
                });
            }
        });
        peak_kib(world.process_id(OWNER).unwrap())
    };
    let peaks_kib = [0..2, 2..26].map(save_together);
    assert!(peaks_kib[1] < peaks_kib[0] + 40 * 1024, "{peaks_kib:?}");
}

#[test]
fn commands_suspended_amid_large_values_hold_up_no_other_and_go_on_when_resumed() {
    const PIECE: usize = 128 << 10;
    const PIPE: usize = 64 << 10;
    let mut world = World::draft();
    world.start(OWNER).unwrap();
    let server = world.process_id(OWNER).unwrap();
    let film: Vec<u8> = (0..(2 << 20) + 100).map(|index| 32 + (index % 91) as u8).collect();
    assert!(world.plain(OWNER, &["put", "film"], &film).status.success());
    let peak_before_kib = peak_kib(server);

    let spawn = |arguments: &[&str]| {
        let mut command = world.command(OWNER);
        Running(
            command.args(arguments).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap(),
        )
    };
    let keys: Vec<_> = (0..20).map(|index| format!("copy-{index}")).collect();
    let mut puts: Vec<_> = keys.iter().map(|key| spawn(&["put", key])).collect();
    let mut gets: Vec<_> = (0..64).map(|_| spawn(&["get", "film"])).collect();
    let mut pass = |input: &[u8], output: &[u8]| {
        puts.iter_mut().for_each(|put| put.0.stdin.as_mut().unwrap().write_all(input).unwrap());
        for get in &mut gets {
            let mut read = vec![0; output.len()];
            get.0.stdout.as_mut().unwrap().read_exact(&mut read).unwrap();
            assert!(read == output);
        }
        puts.iter().chain(&gets).map(|command| command.0.id()).collect::<Vec<_>>()
    };
    // Each command makes the call for its second piece while the server stands still.
    pass(&film[..=PIECE + PIPE], &film[..1]);
    signal(server, Signal::STOP);
    await_state(server, "T");
    let commands = pass(&film[PIECE + PIPE + 1..2 * PIECE], &film[1..PIECE]);
    for &command in &commands {
        await_state(command, "S");
        signal(command, Signal::STOP);
        await_state(command, "T");
    }
    signal(server, Signal::CONT);

    assert!(world.plain(OWNER, &["put", "other"], &film).status.success());
    assert!(world.value(OWNER, "other") == film);
    let peaks_kib = [peak_before_kib, peak_kib(server)];
    assert!(peaks_kib[1] < peaks_kib[0] + 48 * 1024, "{peaks_kib:?}");

    commands.iter().for_each(|&command| signal(command, Signal::CONT));
    pass(&film[2 * PIECE..], &film[PIECE..]);
    assert!(puts.iter_mut().chain(&mut gets).all(|command| command.0.wait().unwrap().success()));
    assert!(keys.iter().all(|key| world.value(OWNER, key) == film));
}

/// A command that does not outlast a test that fails, even if it is suspended.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn signal(process: u32, signal: Signal) {
    kill_process(Pid::from_raw(process as i32).unwrap(), signal).unwrap();
}

/// Waits until a process sleeps (`S`) or is stopped (`T`).
fn await_state(process: u32, state: &str) {
    while status_of(process, "State:") != state {
        assert_ne!(status_of(process, "State:"), "Z", "the process has ended");
        std::thread::sleep(std::time::Duration::from_millis(1));
    }
}

fn save_many(world: &World, count: usize, contexts: usize) {
    let item = |index| {
        (Key::new(format!("context-{}", index % contexts), format!("{index}")), vec![7; 500])
    };
    save_each(world, (0..count).map(item).collect());
}

#[tokio::main(flavor = "current_thread")]
async fn save_each(world: &World, items: Vec<(Key, Vec<u8>)>) {
    let options = PhoneOptions { online: false, ..PhoneOptions::new(world.home(OWNER)) };
    let phone = Phone::open(options).await.unwrap();
    let saves = phone.put_many(items).await.unwrap();
    assert!(saves.iter().all(Result::is_ok));
    phone.close().await.unwrap();
}

/// Runs the owner's command to its end.
fn report_and_peak_kib(world: &World, words: &[&str]) -> (serde_json::Value, u64) {
    const PEAK: &str = "import resource as r, subprocess as s, sys
s.run(sys.argv[1:], check=True)
print(r.getrusage(r.RUSAGE_CHILDREN).ru_maxrss, file=sys.stderr)";
    let command = world.command(OWNER);
    let envs = command.get_envs().filter_map(|(name, value)| Some((name, value?)));
    let mut python = Command::new("python3");
    python.args(["-c", PEAK]).arg(command.get_program()).args(command.get_args()).envs(envs);
    let output = python.arg("--json").args(words).output().unwrap();
    let peak_kib = String::from_utf8(output.stderr).unwrap().trim().parse().unwrap();
    (serde_json::from_slice(&output.stdout).unwrap(), peak_kib)
}

/// The most memory that a process has had resident.
fn peak_kib(process: u32) -> u64 {
    status_of(process, "VmHWM:").parse().unwrap()
}

fn status_of(process: u32, field: &str) -> String {
    let status = fs::read_to_string(format!("/proc/{process}/status")).unwrap();
    status.split_whitespace().skip_while(|word| *word != field).nth(1).unwrap().into()
}

#[test]
fn status_warns_of_a_nearly_full_journal_each_time() {
    let mut world = World::founded(1);
    world.kill(OWNER).unwrap();
    let path = world.home(OWNER).join("phone.toml");
    let settings = fs::read_to_string(&path).unwrap();
    fs::write(&path, format!("{settings}\n[limits]\njournal_bytes_max = 200000\n")).unwrap();
    let warns =
        || String::from_utf8_lossy(&world.plain(OWNER, &["status"], b"").stdout).contains("quota");
    assert!(!warns());
    assert!(world.plain(OWNER, &["put", "photo"], &vec![7; 170_000]).status.success());
    assert!(warns() && warns());
}
