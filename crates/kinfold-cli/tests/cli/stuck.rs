//! No command hangs or dies in silence, whatever has become of its host, its log or its network.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::os::unix::process::CommandExt;
use std::process::{Child, Stdio};

use kinfold_cli::Kind;
use kinfold_cli::cluster::OWNER;
use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use serde_json::Value;

use crate::support::{World, str};

fn first_line(pipe: impl std::io::Read) -> String {
    BufReader::new(pipe).lines().next().unwrap().unwrap()
}

fn end(mut child: Child) {
    child.kill().unwrap();
    child.wait().unwrap();
}

#[test]
fn a_timeout_ends_a_command_whose_host_is_suspended() {
    let mut world = World::draft();
    world.start(OWNER).unwrap();
    let host = Pid::from_raw(world.process_id(OWNER).unwrap() as i32).unwrap();
    kill_process(host, Signal::STOP).unwrap();
    let why = world.fails(Kind::Busy, OWNER, &["list", "--timeout", "0"]);
    assert!(why.contains("does not answer"), "{why}");
}

#[test]
fn a_relay_runs_on_though_its_log_cannot_be_written() {
    let world = World::empty();
    let config = world.home("relay.toml");
    fs::write(&config, "listen = '127.0.0.1:0'").unwrap();
    let mut relay = world.command("-");
    relay
        .args(["relay", "--config", str(&config), "--until-stdin-ends"])
        .env("KINFOLD_LOG", "trace");
    let full = File::options().write(true).open("/dev/full").unwrap();
    let mut relay =
        relay.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(full).spawn().unwrap();
    let contact = first_line(relay.stdout.take().unwrap());
    world.ok(OWNER, &["init", OWNER, "--relay", &contact]);
    assert!(relay.wait().unwrap().success());
}

#[test]
fn a_phone_that_cannot_listen_still_saves_and_reads() {
    let world = World::empty();
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = taken.local_addr().unwrap().to_string();
    world.fails(Kind::Failed, OWNER, &["init", OWNER, "--listen", &address]);
    world.ok(OWNER, &["init", OWNER]);
    fs::write(world.home("ann/phone.toml"), format!("name = 'ann'\nlisten = '{address}'")).unwrap();
    world.ok(OWNER, &["create"]);
    world.ok(OWNER, &["put", "note", "hello"]);
    assert_eq!(world.value(OWNER, "note"), b"hello");
    assert_eq!(world.ok(OWNER, &["card"])["address"], address);
    world.fails(Kind::Failed, OWNER, &["serve"]);
}

#[test]
fn a_wait_on_a_draft_says_what_it_waits_for() {
    let world = World::draft();
    let mut put = world.command(OWNER);
    put.args(["put", "note", "hello", "--wait", "--timeout", "120"]).stderr(Stdio::piped());
    let mut put = put.spawn().unwrap();
    let said = first_line(put.stderr.take().unwrap());
    end(put);
    assert!(said.starts_with("Still waiting") && said.contains("kinfold found"), "{said}");
}

#[test]
fn a_wait_for_yeses_gives_their_code_as_json_too() {
    let mut world = World::founded(1);
    world.kill(OWNER).unwrap();
    let mut delete = world.command(OWNER);
    delete.args(["delete-account", "--json", "--wait", "--timeout", "120"]).stdout(Stdio::piped());
    let mut delete = delete.spawn().unwrap();
    let said: Value = serde_json::from_str(&first_line(delete.stdout.take().unwrap())).unwrap();
    let asked = world.until("bob", &["requests"], |now| now["requests"][0].is_object());
    end(delete);
    assert_eq!(said["code"], asked.unwrap()["requests"][0]["code"]);
}

#[test]
fn a_cluster_that_a_killed_up_left_is_not_taken_for_a_whole_one() {
    let world = World::empty();
    let path = world.home("local");
    let mut up = world.command("-");
    let mut up =
        up.args(["up", str(&path)]).process_group(0).stderr(Stdio::null()).spawn().unwrap();
    while !path.join("kinfold-pids").exists() {
        assert!(up.try_wait().unwrap().is_none());
        std::thread::yield_now();
    }
    kill_process_group(Pid::from_child(&up), Signal::KILL).unwrap();
    up.wait().unwrap();
    let again = world.run("-", &["up", str(&path)]);
    let saved = world.run("local/ann", &["put", "note", "hello", "--wait"]);
    drop(world.run("-", &["down", str(&path)]));
    assert!(again.is_err() || saved.is_ok(), "{saved:?}");
}

#[test]
fn the_hostile_simulator_gives_its_verdict_though_nobody_reads_its_output() {
    let (world, (reader, closed)) = (World::empty(), std::io::pipe().unwrap());
    drop(reader);
    let mut hostile = world.command("-");
    hostile.args(["fleet", "hostile", "--seeds", "0", "--trace"]).stdout(closed);
    assert!(hostile.status().unwrap().success());
}
