//! The example scripts in virtual time, judged by the independent checker.

use std::path::{Path, PathBuf};
use std::process::Command;

use kinfold_fleet::history::Writer;
use kinfold_fleet::relaying::Relaying;
use kinfold_fleet::script::Script;
use kinfold_fleet::sim::{self, Options};

#[test]
fn never_together() {
    // With no relay and no overlap nothing can be acknowledged, so nothing is expected to be.
    check("never-together", 2, true);
    check("never-together", 0, false);
}

#[test]
fn two_recoveries() {
    check("two-recoveries", 2, true);
    check("two-recoveries", 0, true);
}

#[test]
fn change_then_recover() {
    check("change-then-recover", 2, true);
    check("change-then-recover", 0, true);
}

#[test]
fn the_scripts_play_in_two_cells() {
    for name in ["never-together", "two-recoveries", "change-then-recover"] {
        check_on(name, Relaying { cells: Some(2), ..Relaying::new(6) }, true);
    }
}

#[test]
fn the_scripts_play_in_cells() {
    for name in ["never-together", "two-recoveries", "change-then-recover", "every-step"] {
        check_on(name, Relaying { cells: Some(1), ..Relaying::new(3) }, true);
        check_on(name, Relaying { cells: Some(2), ..Relaying::new(7) }, true);
    }
}

#[test]
fn every_step() {
    check("every-step", 2, true);
    check("every-step", 0, true);
}

#[test]
fn pushes_wake_a_quorum_and_then_the_device_and_nobody_else() {
    // Relays that these phones do not use take none of their turns.
    for relays in [2, 16] {
        check("pushed", relays, true);
        let history =
            history("pushed", Options { seed: 0, relaying: Relaying::new(relays), trace: None });
        let lines = str::from_utf8(&history).unwrap().lines();
        let pushed: Vec<_> = lines.filter(|line| line.contains("\"pushed\"")).collect();
        assert!(pushed.len() == 4 && pushed[3].contains("ann-1"), "{pushed:#?}");
    }
}

#[test]
fn pushes_alone_carry_a_rotation() {
    let script = std::fs::read_to_string(root().join("scripts/pushed.jsonl")).unwrap();
    let put = r#""put", "identity": "ann", "phone": "ann-1""#;
    let script = script.replace(put, r#""rotate", "identity": "ann", "phone": "ann-1""#);
    let script = Script::parse(&script.replace("3500", "20000")).unwrap();
    let mut history = Writer::new(Vec::new());
    sim::run(&script, Options { seed: 0, relaying: Relaying::new(2), trace: None }, &mut history)
        .unwrap();
    let history = String::from_utf8(history.finish().unwrap()).unwrap();
    assert!(history.contains("\"done\"") && !history.contains("gus-1"), "{history}");
}

#[test]
fn one_seed_gives_one_history() {
    let history =
        |seed| history("two-recoveries", Options { seed, relaying: Relaying::new(2), trace: None });
    assert_eq!(history(1), history(1));
    assert_ne!(history(1), history(2));
}

#[cfg(test)]
fn check(name: &str, relays: u16, expect: bool) {
    check_on(name, Relaying::new(relays), expect);
}

#[cfg(test)]
fn check_on(name: &str, relaying @ Relaying { relays, .. }: Relaying, expect: bool) {
    let path = Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("sim-{name}-{relays}.jsonl"));
    std::fs::write(&path, history(name, Options { seed: 0, relaying, trace: None })).unwrap();
    let mut checker = Command::new("python3");
    checker.arg(root().join("tools/check_history.py"));
    checker.arg(root().join(format!("scripts/{name}.jsonl"))).arg(path);
    if expect {
        checker.arg("--expect").arg(root().join(format!("scripts/{name}.expect.json")));
    }
    let output = checker.output().expect("python3 runs the checker");
    let said = String::from_utf8_lossy(&output.stdout) + String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{name} with {relays} relays:\n{said}");
}

#[cfg(test)]
fn history(name: &str, options: Options) -> Vec<u8> {
    let script = Script::load(&root().join(format!("scripts/{name}.jsonl"))).unwrap();
    let mut history = Writer::new(Vec::new());
    sim::run(&script, options, &mut history).unwrap();
    history.finish().unwrap()
}

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}
