//! Cells that come and go, and commands whose settings are out of date.

use std::fs;
use std::process::Command;

use kinfold::RelayOptions;
use kinfold::service::List;
use serde_json::{Value, json};

use super::killed::{OPEN, kill_before, kill_move};
use super::operator::refusal;
use super::{connect, journal, start_cells};
use crate::support::{PROGRAM, Rig, until};

/// Runs the program with settings that lack `cell1`. Returns its report, or what it said if it failed.
fn without_cell1(rig: &Rig, line: &str) -> Result<Value, String> {
    let path = rig.relay_settings(0).unwrap();
    let mut settings: toml::Value = toml::from_str(&fs::read_to_string(&path).unwrap()).unwrap();
    settings["service"]["cells"].as_table_mut().unwrap().remove("cell1").unwrap();
    let path = path.with_file_name("other.toml");
    fs::write(&path, toml::to_string(&settings).unwrap()).unwrap();
    let mut command = Command::new(PROGRAM);
    command.current_dir(&rig.dir).args(line.split(' ')).args(["--json", "--config"]).arg(path);
    let output = command.output().unwrap();
    match output.status.success() {
        true => Ok(serde_json::from_slice(&output.stdout).unwrap()),
        false => Err(String::from_utf8([output.stdout, output.stderr].concat()).unwrap()),
    }
}

#[test]
#[ignore = "needs ./test-service"]
fn commands_refuse_settings_from_before_a_cell_came_or_went() {
    let rig = start_cells(1);
    let file = rig.dir.path().join("file").display().to_string();
    rig.operate(&["backup", &file]).unwrap();
    rig.add_cells(1).unwrap();
    for change in [&["init"][..], &["move", "1", "--to", "cell1"]] {
        rig.operate(change).unwrap();
        for line in ["renew", "init", "backup new", "restore file", "balance", "move 1 --to cell0"]
        {
            let why = without_cell1(&rig, &format!("service {line}")).unwrap_err();
            assert!(why.contains("no cell named cell1, but the service has"), "{line}: {why}");
        }
        let shown = without_cell1(&rig, "service status").unwrap();
        assert_eq!(shown["unlisted_cells"], json!(["cell1"]));
    }
    let why = without_cell1(&rig, &format!("ban {} --lift", journal(1))).unwrap_err();
    assert!(why.contains("`service.cells`"), "{why}");

    rig.operate(&["balance", "--empty", "cell1"]).unwrap();
    without_cell1(&rig, "service init").unwrap();
    assert!(refusal(&rig, &["balance"]).contains("cell1 is not in the service"));
    rig.operate(&["init"]).unwrap();
    without_cell1(&rig, "service renew").unwrap();
}

#[test]
#[ignore = "needs ./test-service"]
fn an_emptied_cell_gets_nothing_after_a_killed_restore_or_a_wipe() {
    let rig = start_cells(1);
    let file = rig.dir.path().join("file").display().to_string();
    rig.add_cells(1).unwrap();
    for words in [&["init"][..], &["balance", "--empty", "cell1"], &["backup", &file]] {
        rig.operate(words).unwrap();
    }
    let counts = || [0, 1].map(|it| rig.sql(it, "select count(*) from kinfold.served").unwrap());
    kill_before(&rig, &["restore", &file], (0, "delete on kinfold.heads"));
    assert!(refusal(&rig, &["balance"]).contains("finish the restore"));
    assert!(refusal(&rig, &["backup", &format!("{file}2")]).contains("no cell has partition 0"));
    rig.operate(&["init"]).unwrap();
    assert_eq!(counts(), ["1024", "0"]);
    rig.sql(0, "drop schema kinfold cascade").unwrap();
    rig.operate(&["init"]).unwrap();
    assert_eq!(counts(), ["1024", "0"]);
}

#[test]
#[ignore = "needs ./test-service"]
fn renewing_all_cells_refuses_if_one_is_missing_that_no_list_names() {
    let rig = start_cells(2);
    rig.sql(0, "update kinfold.cell set all_cells = '{cell0}'").unwrap();
    assert!(
        without_cell1(&rig, "service renew").unwrap_err().contains("no cell has partition 512")
    );
}

#[test]
#[ignore = "needs ./test-service"]
fn a_journal_still_needs_no_pass_after_a_restore_or_a_wipe() {
    let rig = start_cells(1);
    let (store, file) = (connect(&rig, 0), rig.dir.path().join("file").display().to_string());
    rig.operate(&["backup", &file]).unwrap();
    until("the list", || store.set_listed(List::Admitted, &[journal(1)], true).ok());
    drop(store);
    let admitted = || rig.sql(0, "select encode(name, 'hex') from kinfold.admitted").unwrap();
    rig.operate(&["restore", &file]).unwrap();
    assert_eq!(admitted(), journal(1).to_string());
    rig.sql(0, "drop schema kinfold cascade").unwrap();
    rig.operate(&["init"]).unwrap();
    assert_eq!(admitted(), journal(1).to_string());
}

#[test]
#[ignore = "needs ./test-service"]
fn a_ban_outlasts_a_wipe_but_its_copy_undoes_no_lift() {
    let rig = start_cells(1);
    let options = RelayOptions::load(&rig.relay_settings(0).unwrap()).unwrap();
    let file = rig.dir.path().join("file").display().to_string();
    rig.operate(&["backup", &file]).unwrap();
    for (partition, is_banned) in [(1, true), (2, true), (2, false)] {
        until("the cell", || options.set_banned(journal(partition), is_banned).ok());
    }
    let banned = || rig.sql(0, "select encode(name, 'hex') from kinfold.banned").unwrap();
    for words in [&["init"][..], &["restore", &file]] {
        rig.sql(0, "drop schema kinfold cascade").unwrap();
        rig.operate(words).unwrap();
        assert_eq!(banned(), journal(1).to_string());
    }

    let elsewhere = connect(&rig, 0);
    until("the lift", || elsewhere.set_listed(List::Banned, &[journal(1)], false).ok());
    rig.operate(&["init"]).unwrap();
    assert_eq!(banned(), "");
}

#[test]
#[ignore = "needs ./test-service"]
fn the_other_cells_take_a_lost_ones_partitions_and_keep_them_if_it_returns() {
    let rig = start_cells(2);
    rig.operate(&["backup", &rig.dir.path().join("file").display().to_string()]).unwrap();
    kill_move(&rig, 1, OPEN);
    assert!(without_cell1(&rig, "service restore file").unwrap_err().contains("--lost cell1"));
    assert!(refusal(&rig, &["init", "--lost", "cell1"]).contains("out of `service.cells`"));
    without_cell1(&rig, "service restore file --lost cell1").unwrap();
    let counts = || [0, 1].map(|it| rig.sql(it, "select count(*) from kinfold.served").unwrap());
    assert_eq!(counts(), ["1024", "512"]);
    without_cell1(&rig, "service renew").unwrap();
    rig.operate(&["init"]).unwrap();
    assert_eq!(counts(), ["1024", "0"]);
}
