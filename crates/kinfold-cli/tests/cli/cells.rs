//! A service of cells, through `up` and `service`.

use std::fs;
use std::path::Path;
use std::process::Command;

use crate::support::{PROGRAM, succeed};

struct Running<'a>(&'a Path);

impl Drop for Running<'_> {
    fn drop(&mut self) {
        let _ = kinfold(self.0, "down local").output();
    }
}

/// With no other program in reach.
fn kinfold(dir: &Path, line: &str) -> Command {
    let mut command = Command::new(PROGRAM);
    command.current_dir(dir).env("PATH", "").args(line.split(' '));
    command
}

#[test]
fn up_starts_a_cell_that_goes_on_without_a_site() {
    let dir = tempfile::tempdir().unwrap();
    let (_running, run) = (Running(dir.path()), |line| succeed(&mut kinfold(dir.path(), line)));
    let status = || run("service status --config local/service.toml");
    assert!(run("up local --cells 1").contains("three sites with 1 cell and 3 relays"));
    run("--home local/ann put note hello --wait --timeout 120");
    let is_whole = || status().starts_with("Cell 0, with 1024 partitions, is whole:\n  relay-0 in");
    assert!((0..1000).any(|_| is_whole()), "{}", status());

    let pid = fs::read_to_string(dir.path().join("local/kinfold-pids/relay-1")).unwrap();
    succeed(Command::new("kill").args(["-KILL", pid.trim()]));
    run("--home local/ann put other again --wait --timeout 120");
    let said = status();
    assert!(said.contains("is not whole") && said.contains("relay-1 in site b: cannot reach"));

    run("down local");
    assert!(status().contains("confirms nothing"));
    assert!(run("up local").contains("three sites with 1 cell and 3 relays"));
    run("--home local/ann put third time --wait --timeout 120");
}

#[test]
fn up_starts_many_cells_and_relays_that_only_forward() {
    let dir = tempfile::tempdir().unwrap();
    let (_running, run) = (Running(dir.path()), |line| succeed(&mut kinfold(dir.path(), line)));
    assert!(run("up local --cells 2 --relays 7").contains("three sites with 2 cells and 7 relays"));
    run("--home local/ann put note hello --wait --timeout 120");
    let said = run("service status --config local/relay-6/relay.toml");
    assert!(said.contains("Cell 1, with 512 partitions") && said.contains("forward:\n  relay-6"));

    let said = run("service balance --empty 0 --config local/service.toml");
    assert!(said.starts_with("Partitions moved: 512.\nCell 0 has 0 partitions."), "{said}");
    run("--home local/ann put other again --wait --timeout 120");
    let said = run("service move 0-1023 --to 0 --config local/service.toml");
    assert!(said.starts_with("Partitions moved: 1024."), "{said}");
    run("--home local/ann put third time --wait --timeout 120");
}

fn manuals_description() -> &'static str {
    let manual = include_str!("../../../../docs/cells.md");
    manual.split("```toml\n").nth(1).unwrap().split("```").next().unwrap()
}

/// What `init` says on standard error about `description`.
fn advice_of_init(dir: &Path, description: &str) -> String {
    fs::write(dir.join("service.toml"), description).unwrap();
    let output = kinfold(dir, "service init --config service.toml").output().unwrap();
    String::from_utf8(output.stderr).unwrap()
}

#[test]
fn init_names_what_a_description_lacks() {
    let dir = tempfile::tempdir().unwrap();
    let said = advice_of_init(dir.path(), manuals_description());
    assert!(said.contains("\"OPERATOR_KEY\"`: a key or an id is 64 hex digits"), "{said}");
    let said = advice_of_init(dir.path(), "");
    assert!(said.contains("no `sites`"), "{said}");
}

#[test]
fn init_has_no_folder_moved_over_a_relays_own() {
    let dir = tempfile::tempdir().unwrap();
    let description = manuals_description().replace("OPERATOR_KEY", &"ab".repeat(32));
    let said = advice_of_init(dir.path(), &description);
    assert!(said.starts_with("./a0, ./b0, ./c0: move") && said.lines().count() == 1, "{said}");

    fs::rename(dir.path().join("b0"), dir.path().join("its machine")).unwrap();
    let said = advice_of_init(dir.path(), &description);
    let (moves, copies) = said.split_once('\n').unwrap();
    assert!(moves.starts_with("./a0, ./c0: move"), "{said}");
    assert!(copies.starts_with("./b0: ") && copies.contains("copy only relay.toml"), "{said}");
}

#[test]
fn the_manuals_description_makes_a_service() {
    let dir = tempfile::tempdir().unwrap();
    let description = manuals_description().replace("OPERATOR_KEY", &"ab".repeat(32));
    fs::write(dir.path().join("service.toml"), description).unwrap();
    let run = |line| succeed(&mut kinfold(dir.path(), line));
    let said = run("service init --config service.toml");
    assert!(said.starts_with("Layout 1 has 1 cell and 3 relays."));
    assert_eq!(run("service init --config service.toml"), said);
    assert!(said.contains(&run("relay --contact --config b0/relay.toml")[..64]));
    for line in ["service init --config b0/relay.toml", "service balance --config b0/relay.toml"] {
        assert_eq!(kinfold(dir.path(), line).output().unwrap().status.code(), Some(2), "{line}");
    }
}
