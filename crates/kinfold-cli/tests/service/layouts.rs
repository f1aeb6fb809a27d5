//! Each change of layout that a service of twins must survive, under load. `Drill` says what is checked in all of them.

use std::process::{Child, Command, Stdio};

use kinfold_fleet::sites::{Plan, State};
use serde_json::Value;

use crate::drill::Drill;
use crate::support::{PROGRAM, Rig, until};
use crate::witness::{READER, Witness};

fn service(rig: &Rig, line: &str) -> Command {
    let mut command = Command::new(PROGRAM);
    command.arg("service").args(line.split(' ')).arg("--config").arg(rig.description_file());
    command
}

fn begin(rig: &Rig, line: &str) -> Child {
    service(rig, line).stdout(Stdio::null()).spawn().unwrap()
}

fn run(rig: &Rig, line: &str) {
    assert!(begin(rig, line).wait().unwrap().success(), "{line}");
}

pub fn status(rig: &Rig) -> Value {
    serde_json::from_slice(&service(rig, "status --json").output().unwrap().stdout).unwrap()
}

pub fn await_whole(rig: &Rig) {
    let is_whole =
        |status: Value| status["cells"].as_object().unwrap().values().all(|it| it == "whole");
    until("the cells to be whole", || is_whole(status(rig)).then_some(()));
}

/// The highest that a relay of the first site has, without a question that might wait for another.
fn layout_number(rig: &Rig) -> u64 {
    let metrics = rig.ask_relay(0, "metrics").unwrap();
    let number = metrics.lines().find_map(|line| line.strip_prefix("kinfold_layout_number "));
    number.unwrap().parse().unwrap()
}

#[test]
fn all_partitions_move_to_one_cell_and_back() {
    let rig = Rig::start(Plan::of_twins(2, 6));
    let mut drill = Drill::start(&rig);
    for (empty, relays) in [(0, 0..3), (1, 3..6)] {
        drill.survive("a cell is emptied", |_| run(&rig, &format!("balance --empty {empty}")));
        let is_empty = |status: Value| {
            relays.clone().all(|it| status["relays"][it]["status"]["mailboxes"] == 0)
        };
        until("the former cell to drop all", || is_empty(status(&rig)).then_some(()));
    }
    drill.finish();
}

#[test]
fn a_site_is_lost_and_the_command_is_killed_at_each_layout_of_a_move() {
    let rig = Rig::start(Plan::of_twins(2, 6));
    let mut drill = Drill::start(&rig);
    for (layouts, to) in [(1, 1), (2, 0), (3, 1)] {
        await_whole(&rig);
        let (line, before) = (format!("move 0-255 --to {to}"), layout_number(&rig));
        let mut command = begin(&rig, &line);
        while layout_number(&rig) < before + layouts {
            assert!(command.try_wait().unwrap().is_none_or(|status| status.success()));
        }
        rig.set_site(1, State::Down).unwrap();
        drill.survive("a site is lost amid a move", |_| {});
        command.kill().and_then(|()| command.wait()).unwrap();
        drill.survive("it is back, and the command is run again", |_| {
            rig.set_site(1, State::Up).unwrap();
            await_whole(&rig);
            run(&rig, &line);
        });
        assert_eq!(status(&rig)["moving"], Value::Null);
    }
    drill.finish();
}

#[test]
fn each_relay_is_replaced_in_turn() {
    let rig = Rig::start(Plan::of_twins(1, 3));
    let mut drill = Drill::start(&rig);
    for relay in 0..3 {
        await_whole(&rig);
        drill.survive("a relay is replaced", |_| rig.replace(&[relay], [].into()).unwrap());
    }
    drill.finish();
}

#[test]
fn two_sites_are_lost_for_good() {
    let rig = Rig::start(Plan::of_twins(1, 3));
    let (mut drill, mut witness) = (Drill::start(&rig), Witness::through(&rig, &[0, 1, 2]));
    drill.stop_probing();
    rig.set_site(0, State::Down).unwrap();
    witness.upload("note", 100);
    [1, 2].into_iter().for_each(|site| rig.set_site(site, State::Down).unwrap());
    rig.set_site(0, State::Up).unwrap();
    rig.replace(&[1, 2], [0].into()).unwrap();
    await_whole(&rig);
    // Only the lost sites had that upload, and no guardian of the witness wakes.
    assert_eq!(witness.wake(READER)["caught_up"], false);
    drill.crowd.await_notes_and_votes();
    drill.finish();
}
