//! A lone relay or the three twins of a cell, each a process of the `kinfold` program on one core.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use itertools::Itertools;
use kinfold::Contact;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use serde::{Deserialize, Serialize};

const SITES: [&str; 3] = ["a", "b", "c"];
const PHONES_PORT: u16 = 7440;
const TWINS_PORT: u16 = 7441;
const METRICS_PORT: u16 = 7442;
const START_WAIT: Duration = Duration::from_secs(60);

/// Where the relays are. Journals remember that, so each relay has a loopback address of its own for good.
#[derive(Serialize, Deserialize)]
pub struct Places(Vec<Ipv4Addr>);

/// They end when this is dropped.
pub struct Relays(Vec<Child>);

impl Places {
    /// Writes each relay's keys and settings into `folder`.
    pub fn make(folder: &Path, program: &Path, is_cell: bool) -> Self {
        let [a, b, ..] = getrandom::u32().unwrap().to_le_bytes();
        let count = if is_cell { SITES.len() as u8 } else { 1 };
        let hosts = Vec::from_iter((1..=count).map(|last| Ipv4Addr::new(127, a.max(1), b, last)));
        let ports =
            |host| format!("listen = '{host}:{PHONES_PORT}'\nmetrics = '{host}:{METRICS_PORT}'\n");
        if is_cell {
            let relay = |(index, host)| {
                let (site, twins, ports) =
                    (SITES[index], format!("{host}:{TWINS_PORT}"), ports(host));
                format!(
                    "[[relays]]\nname = 'relay-{index}'\nsite = '{site}'\ncell = 0\naddress = '{twins}'\n\
                     [relays.settings]\n{ports}cells.listen = '{twins}'\n"
                )
            };
            let (file, relays) = (folder.join("service.toml"), hosts.iter().enumerate().map(relay));
            fs::write(&file, format!("sites = {SITES:?}\n{}", String::from_iter(relays))).unwrap();
            output(Command::new(program).args(["service", "init", "--config"]).arg(file));
        } else {
            fs::create_dir_all(home(folder, 0)).unwrap();
            fs::write(home(folder, 0).join("relay.toml"), ports(&hosts[0])).unwrap();
        }
        Self(hosts)
    }

    /// For each site, a contact that names it first.
    pub fn contacts(&self, folder: &Path, program: &Path) -> Vec<Contact> {
        let mut ask = Command::new(program);
        ask.args(["relay", "--contact", "--config"]).arg(home(folder, 0).join("relay.toml"));
        let Contact { key, .. } = output(&mut ask).trim().parse().unwrap();
        let contact = |first| {
            let hosts = self.0.iter().cycle().skip(first).take(self.0.len());
            Contact { key, address: Some(hosts.map(|it| format!("{it}:{PHONES_PORT}")).join("+")) }
        };
        (0..self.0.len()).map(contact).collect()
    }

    /// Starts them with room in memory for `cached` mailboxes, and waits until all are healthy.
    pub fn start(&self, folder: &Path, program: &Path, cached: usize) -> Relays {
        let start = |index| {
            let home = home(folder, index);
            let mut settings: toml::Table = kinfold::read_toml(&home.join("relay.toml")).unwrap();
            let limits =
                toml::Table::from_iter([("cached_journals_max".into(), (cached as i64).into())]);
            settings.insert("limits".into(), limits.into());
            fs::write(home.join("life.toml"), settings.to_string()).unwrap();
            let log = File::create(home.join("log")).unwrap();
            let mut command = Command::new(program);
            command.args(["relay", "--until-stdin-ends", "--config"]).arg(home.join("life.toml"));
            command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(log);
            on_one_core(index, || command.spawn().unwrap())
        };
        let (relays, began) = (Relays((0..self.0.len()).map(start).collect()), Instant::now());
        while !self.0.iter().all(|host| is_healthy(*host).unwrap_or(false)) {
            assert!(began.elapsed() < START_WAIT, "see the relays' logs in {}", folder.display());
            std::thread::sleep(Duration::from_millis(50));
        }
        relays
    }
}

impl Relays {
    pub fn process_ids(&self) -> Vec<u32> {
        self.0.iter().map(Child::id).collect()
    }
}

impl Drop for Relays {
    fn drop(&mut self) {
        self.0.iter_mut().for_each(|relay| drop(relay.stdin.take()));
        self.0.iter_mut().for_each(|relay| drop(relay.wait()));
    }
}

fn home(folder: &Path, index: usize) -> PathBuf {
    folder.join(format!("relay-{index}"))
}

/// Keeps the process that `start` starts on the core at `index`, counted from the last that this one may use.
fn on_one_core(index: usize, start: impl FnOnce() -> Child) -> Child {
    let (allowed, mut one) = (sched_getaffinity(None).unwrap(), CpuSet::new());
    one.set(
        (0..CpuSet::MAX_CPU).rev().filter(|it| allowed.is_set(*it)).cycle().nth(index).unwrap(),
    );
    sched_setaffinity(None, &one).unwrap();
    let child = start();
    sched_setaffinity(None, &allowed).unwrap();
    child
}

fn output(command: &mut Command) -> String {
    let output = command.output().expect("the `kinfold` program");
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

fn is_healthy(host: Ipv4Addr) -> std::io::Result<bool> {
    let (mut socket, mut start) = (TcpStream::connect((host, METRICS_PORT))?, [0; 12]);
    socket.write_all(b"GET /health HTTP/1.0\r\n\r\n")?;
    socket.read_exact(&mut start).map(|()| start.ends_with(b"200"))
}
