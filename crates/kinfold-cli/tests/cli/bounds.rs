//! What its work costs a phone: its disk, and its memory.

use std::fs;

use kinfold::{Key, Phone, PhoneOptions};
use kinfold_cli::cluster::{GUARDIANS, OWNER};

use crate::support::World;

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
        world.until("di", &["sync"], |wake| wake["full"] == true).unwrap();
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
        save_many(&world, facts);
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

#[tokio::main(flavor = "current_thread")]
async fn save_many(world: &World, count: usize) {
    let options = PhoneOptions { online: false, ..PhoneOptions::new(world.home(OWNER)) };
    let phone = Phone::open(options).await.unwrap();
    let item =
        |index| (Key::new(format!("context-{}", index % 100), format!("{index}")), vec![7; 500]);
    let saves = phone.put_many((0..count).map(item).collect()).await.unwrap();
    assert!(saves.iter().all(Result::is_ok));
    phone.close().await.unwrap();
}

/// The most memory that a process has had resident.
fn peak_kib(process: u32) -> u64 {
    let status = fs::read_to_string(format!("/proc/{process}/status")).unwrap();
    let mut words = status.split_whitespace().skip_while(|word| *word != "VmHWM:");
    words.nth(1).unwrap().parse().unwrap()
}
