//! What `kinfold fleet run` does with its input, its processes and its folder.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};
use std::time::{Duration, Instant};

use tempfile::TempDir;

use crate::support::{PROGRAM, succeed};

const CAST: &str = r#"{"phone": "ann-1"}
{"phone": "bob-1"}
{"phone": "cy-1"}
{"phone": "di-1"}
{"phone": "ed-1"}
{"phone": "flo-1"}
{"identity": "ann", "devices": ["ann-1"], "guardians": ["bob-1", "cy-1", "di-1", "ed-1", "flo-1"]}
"#;

#[test]
fn a_malformed_script_exits_2_and_touches_nothing() {
    let dir = TempDir::new().unwrap();
    let script = write_script(&dir, "\r\n{\"at\": 1, \"do\": \"crash\", \"phone\": \"zed\"}\n");
    let output = fleet_run(&script, dir.path()).output().unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert_eq!(String::from_utf8_lossy(&output.stderr), "line 9: phone \"zed\" is not declared\n");
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 1);
}

#[test]
fn a_line_that_the_relays_cannot_play_exits_2_before_the_run() {
    let dir = TempDir::new().unwrap();
    let steps = "{\"at\": 1, \"do\": \"cells\", \"count\": 2}\n{\"at\": 2, \"do\": \"end\"}";
    let script = write_script(&dir, steps);
    let output = fleet_run(&script, dir.path()).args(["--cells", "1"]).output().unwrap();
    let why = "line 8: 2 cells need `--relays 6`\n";
    assert_eq!((output.status.code(), &output.stderr[..]), (Some(2), why.as_bytes()));
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 1);
}

#[test]
fn a_malformed_scenario_exits_2() {
    let dir = TempDir::new().unwrap();
    let scenario = dir.path().join("scenario.toml");
    for (text, cause) in
        [("wakes = ", "line 1"), ("wokes = 4", "wokes"), ("delete_share = 2", "0 to 1")]
    {
        fs::write(&scenario, text).unwrap();
        let output = Command::new(PROGRAM).args(["fleet", "generate"]).arg(&scenario).output();
        let Output { status, stderr, .. } = output.unwrap();
        assert_eq!(status.code(), Some(2), "{text}");
        assert!(String::from_utf8_lossy(&stderr).contains(cause), "{text}");
    }
}

#[test]
fn a_lost_phone_refuses_all_but_the_operation_that_may_still_take_effect() {
    let steps = r#"{"at": 0, "do": "lose", "phone": "bob-1"}
{"at": 0, "do": "lose", "phone": "cy-1"}
{"at": 0, "do": "lose", "phone": "di-1"}
{"at": 0.2, "do": "rotate", "identity": "ann", "phone": "ann-1"}
{"at": 0.2, "do": "rotate", "identity": "ann", "phone": "ann-1"}
{"at": 0.3, "do": "lose", "phone": "ann-1"}
{"at": 0.3, "do": "read", "identity": "ann", "phone": "ann-1"}
{"at": 0.4, "do": "end"}"#;
    let dir = TempDir::new().unwrap();
    let (script, history) = (write_script(&dir, steps), dir.path().join("history.jsonl"));
    let mut sim = Command::new(PROGRAM);
    sim.args(["fleet", "sim"]).arg(&script).arg("--history").arg(&history);
    for mut fleet in [sim, fleet_run(&script, dir.path())] {
        succeed(&mut fleet);
        let history = fs::read_to_string(&history).unwrap();
        let events = history.lines().map(|line| line.parse::<serde_json::Value>().unwrap());
        let refused = events.filter(|event| event["event"] == "refused");
        assert_eq!(refused.map(|event| event["line"].clone()).collect::<Vec<_>>(), [12, 14]);
    }
}

#[test]
fn a_history_never_replaces_its_script() {
    let dir = TempDir::new().unwrap();
    let script = dir.path().join("history.jsonl");
    fs::write(&script, r#"{"at": 0, "do": "end"}"#).unwrap();
    assert_eq!(fleet_run(&script, dir.path()).output().unwrap().status.code(), Some(1));
    assert_eq!(fs::read_to_string(script).unwrap(), r#"{"at": 0, "do": "end"}"#);
}

#[test]
fn each_process_reports_its_stats_once_though_a_relay_died_twice() {
    let dir = TempDir::new().unwrap();
    let steps = r#"{"at": 0.1, "do": "relays", "state": "wipe", "index": 1}
{"at": 0.2, "do": "relays", "state": "down"}
{"at": 0.3, "do": "end"}"#;
    succeed(fleet_run(&write_script(&dir, steps), dir.path()).args(["--hosts", "1"]));
    let history = fs::read_to_string(dir.path().join("history.jsonl")).unwrap();
    let events = history.lines().map(|line| line.parse::<serde_json::Value>().unwrap());
    let processes: Vec<_> = events.map(|event| event["process"].clone()).collect();
    assert_eq!(processes, ["host-0", "relay-0", "relay-1", "runner"]);
}

#[test]
fn no_process_outlives_a_killed_runner() {
    let dir = TempDir::new().unwrap();
    let script = write_script(&dir, "{\"at\": 3600, \"do\": \"end\"}\n");
    let mut runner = fleet_run(&script, dir.path()).stderr(Stdio::piped()).spawn().unwrap();
    let deadline = Instant::now() + Duration::from_secs(60);
    while !dir.path().join("fleet/phones/5").exists() {
        assert!(Instant::now() < deadline, "the set-up never began");
        std::thread::sleep(Duration::from_millis(20));
    }
    let shared_stderr = BufReader::new(runner.stderr.take().unwrap());
    runner.kill().unwrap();
    runner.wait().unwrap();

    // Every child inherited this pipe, so it ends only when the last of them has.
    let (ended, end) = std::sync::mpsc::channel();
    std::thread::spawn(move || ended.send(shared_stderr.lines().count()));
    assert!(end.recv_timeout(Duration::from_secs(60)).is_ok(), "a child is still running");
}

fn write_script(dir: &TempDir, steps: &str) -> PathBuf {
    let path = dir.path().join("script.jsonl");
    fs::write(&path, format!("{CAST}{steps}")).unwrap();
    path
}

fn fleet_run(script: &Path, dir: &Path) -> Command {
    let mut command = Command::new(PROGRAM);
    command.args(["fleet", "run"]).arg(script);
    command.arg("--dir").arg(dir.join("fleet")).arg("--history").arg(dir.join("history.jsonl"));
    command
}
