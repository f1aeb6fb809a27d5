//! Every script in `scripts/` keeps the promises, as `tools/check_history.py` judges them.

use std::path::Path;
use std::process::Command;

use kinfold_fleet::history::{self, Event};

use crate::support::{PROGRAM, succeed};

/// Script seconds in a wall second, in a real run.
const SPEED: &str = "50";
/// Script seconds by which a real host may lag.
const SLACK: &str = "25";

fn check(name: &str, mode: &str, relays: &str) {
    check_edited(name, mode, relays, |script| script);
}

fn check_edited(name: &str, mode: &str, relays: &str, edit: fn(String) -> String) {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    // A failure leaves the history behind, to be read.
    let mut scratch = tempfile::tempdir().unwrap();
    scratch.disable_cleanup(true);
    let original = root.join(format!("scripts/{name}.jsonl"));
    let [script, history] = ["script.jsonl", "out"].map(|file| scratch.path().join(file));
    std::fs::write(&script, edit(std::fs::read_to_string(&original).unwrap())).unwrap();
    let mut fleet = Command::new(PROGRAM);
    fleet.args(["fleet", mode]).arg(&script).arg("--history").arg(&history);
    fleet.arg("--relays").args(relays.split(' '));
    let mut checker = Command::new("python3");
    checker.arg(root.join("tools/check_history.py")).arg(&script).arg(&history);
    checker.arg("--expect").arg(original.with_extension("expect.json"));
    if mode == "run" {
        fleet.args(["--speed", SPEED, "--dir"]).arg(scratch.path().join("fleet"));
        checker.args(["--slack", SLACK]);
    }
    succeed(&mut fleet);
    assert!(succeed(&mut checker).contains("violations=0"));
    scratch.close().unwrap();
}

macro_rules! scripts {
    ($($module:ident: $name:literal,)*) => {$(
        mod $module {
            #[test]
            fn sim_with_relays() {
                super::check($name, "sim", "2");
            }

            #[test]
            fn sim_without_relays() {
                super::check($name, "sim", "0");
            }

            #[test]
            fn run_with_relays() {
                super::check($name, "run", "2");
            }

            #[test]
            fn run_without_relays() {
                super::check($name, "run", "0");
            }
        }
    )*};
}

scripts! {
    two_recoveries: "two-recoveries",
    change_then_recover: "change-then-recover",
    old_disks: "old-disks",
}

/// No two phones of this script are ever online together, so it needs its relays.
mod never_together {
    #[test]
    fn sim() {
        super::check("never-together", "sim", "2");
    }

    /// The script leaves its delete 10 s to be sent, which is less than a real host may lag. Here it has 60 s, as the photo has.
    #[test]
    fn run() {
        super::check_edited("never-together", "run", "2", |script| {
            script.replace(r#""at": 760"#, r#""at": 719"#).replace(r#""at": 770"#, r#""at": 720"#)
        });
    }
}

#[test]
fn a_service_of_cells_grows_and_shrinks() {
    ["sim", "run"].into_iter().for_each(|mode| check("growing", mode, "9 --cells 1"));
}

/// Its guardians are online only when a push wakes them.
#[test]
fn pushes_in_a_real_run() {
    check("pushed", "run", "2");
}

/// Relays 0 and 3 are in site 0, and the other two die first. So from 10 s to 110 s none is left.
#[test]
fn phones_that_do_not_listen_wait_for_a_site() {
    let phones = ["a", "b", "c", "d", "e", "f"].map(|name| format!(r#"{{"phone": "{name}"}}"#));
    let steps = r#"
        {"identity": "ann", "devices": ["a"], "guardians": ["b", "c", "d", "e", "f"]}
        {"at": 0, "do": "site", "index": 1, "state": "down"}
        {"at": 0, "do": "site", "index": 2, "state": "down"}
        {"at": 10, "do": "site", "index": 0, "state": "down"}
        {"at": 60, "do": "put", "identity": "ann", "phone": "a", "key": "k", "bytes": 9}
        {"at": 110, "do": "site", "index": 0, "state": "up"}
        {"at": 110, "do": "site", "index": 0, "state": "cut"}
        {"at": 500, "do": "end"}"#;
    let scratch = tempfile::tempdir().unwrap();
    std::fs::write(scratch.path().join("script"), phones.join("\n") + steps).unwrap();
    for mode in ["sim", "run --speed 25 --dir fleet"] {
        let words =
            format!("fleet {mode} script --history out --relays 4 --mailboxes 4 --no-direct");
        succeed(Command::new(PROGRAM).current_dir(&scratch).args(words.split(' ')));
        let history = history::read(&scratch.path().join("out")).unwrap();
        let acked = history.map(Result::unwrap).find(|it| matches!(it.event, Event::Acked { .. }));
        assert!(acked.as_ref().is_some_and(|entry| entry.t >= 110.0), "{mode}: {acked:?}");
    }
}

/// The only relay is silent from 10 s to 60 s. A later save is then gone from it, with its disk,
/// and so waits until its device is back at 500 s.
#[test]
fn a_site_is_frozen_emptied_and_put_back() {
    for loss in ["empty", "put_back"] {
        let phones = ["b", "c", "d", "e", "f"]
            .map(|name| format!(r#"{{"phone": "{name}", "online": [[0, 200], [350, 700]]}}"#));
        let steps = r#"
            {"phone": "a", "online": [[0, 300], [500, 700]]}
            {"identity": "ann", "devices": ["a"], "guardians": ["b", "c", "d", "e", "f"]}
            {"at": 10, "do": "site", "index": 0, "state": "silent"}
            {"at": 20, "do": "put", "identity": "ann", "phone": "a", "key": "k", "bytes": 9}
            {"at": 60, "do": "site", "index": 0, "state": "up"}
            {"at": 210, "do": "site", "index": 0, "state": "snapshot"}
            {"at": 220, "do": "put", "identity": "ann", "phone": "a", "key": "l", "bytes": 9}
            {"at": 320, "do": "site", "index": 0, "state": "LOSS"}
            {"at": 700, "do": "end"}"#;
        let scratch = tempfile::tempdir().unwrap();
        let script = phones.join("\n") + &steps.replace("LOSS", loss);
        std::fs::write(scratch.path().join("script"), script).unwrap();
        for mode in ["sim", "run --speed 50 --dir fleet"] {
            let words = format!("fleet {mode} script --history out --relays 1 --no-direct");
            succeed(Command::new(PROGRAM).current_dir(&scratch).args(words.split(' ')));
            let history = history::read(&scratch.path().join("out")).unwrap().map(Result::unwrap);
            let mut held = history.filter(|it| matches!(it.event, Event::Held { .. })).peekable();
            assert!(held.peek().is_some_and(|it| it.t >= 60.0), "{mode}: {:?}", held.peek());
            let second = held.find(|it| it.t >= 350.0);
            assert!(second.as_ref().is_some_and(|it| it.t >= 500.0), "{mode} {loss}: {second:?}");
        }
    }
}
