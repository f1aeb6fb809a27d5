//! A relay or a guardian as a process of its own, and what processes have used.

use std::io::{BufRead, BufReader, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::Duration;

use kinfold::limits::Limits;
use kinfold::{Counters, Listener, Phone, PhoneOptions, Relay, RelayOptions};
use rustix::process::{Resource, Rlimit, setrlimit};
use rustix::time::{ClockId, clock_gettime};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

const HEAP: &str = "heap";

/// What a child runs.
#[derive(Serialize, Deserialize)]
pub struct Service {
    pub is_relay: bool,
    pub home: PathBuf,
    pub address: SocketAddr,
    pub limits: Limits,
    /// The cap on its heap and stacks (`RLIMIT_DATA`). It aborts there.
    pub memory_bytes_max: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Reading {
    pub counters: Counters,
    pub cpu: Duration,
    pub resident_bytes: u64,
    pub peak_bytes: u64,
}

/// A running [`Service`]. Dropping it is a `kill -9`.
pub struct Process {
    child: Child,
    output: BufReader<ChildStdout>,
}

impl Process {
    pub fn start(service: &Service) -> Self {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args(["child", &serde_json::to_string(service).unwrap()]);
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let mut process = Self { output: BufReader::new(child.stdout.take().unwrap()), child };
        process.read();
        process
    }

    /// The bytes that it has read from the disk, and those that it has sent there.
    #[allow(dead_code)]
    pub fn disk_bytes(&self) -> (u64, u64) {
        let counts = std::fs::read_to_string(format!("/proc/{}/io", self.child.id())).unwrap();
        let count = |name| counts.lines().find_map(|it| it.strip_prefix(name)?.parse().ok());
        (count("read_bytes: ").unwrap(), count("write_bytes: ").unwrap())
    }

    pub fn read(&mut self) -> Reading {
        self.ask("")
    }

    /// What its allocator has handed out. Finding that walks the heap, so it is no part of a reading.
    #[allow(dead_code)]
    pub fn heap_bytes(&mut self) -> u64 {
        self.ask(HEAP)
    }

    fn ask<T: DeserializeOwned>(&mut self, question: &str) -> T {
        writeln!(self.child.stdin.as_mut().unwrap(), "{question}").unwrap();
        let mut line = String::new();
        self.output.read_line(&mut line).unwrap();
        serde_json::from_str(&line).expect("the child died")
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.child.kill().and(self.child.wait()).unwrap();
    }
}

/// The child's side: it prints a reading for each line that it is sent.
pub async fn serve(service: &str) {
    let service: Service = serde_json::from_str(service).unwrap();
    let cap = Some(service.memory_bytes_max);
    setrlimit(Resource::Data, Rlimit { current: cap, maximum: cap }).unwrap();
    if service.is_relay {
        let settings = service.home.join(kinfold::cells::SETTINGS);
        let given = settings.exists().then(|| RelayOptions::load(&settings).unwrap());
        let mut options = given.unwrap_or_else(|| RelayOptions::new(service.home));
        // The default grows with the machine's cores, and the cap does not.
        options.cache_bytes = options.cache_bytes.min(service.memory_bytes_max as usize / 4);
        let options = RelayOptions { listen: service.address, limits: service.limits, ..options };
        let relay = Relay::start(options).await.unwrap();
        report(async || relay.counters().await.unwrap()).await;
    } else {
        let mut options = PhoneOptions::new(service.home);
        options.listener = Some(Listener::bind(service.address).unwrap());
        options.config.limits = service.limits;
        let phone = Phone::open(options).await.unwrap();
        report(async || phone.counters().await.unwrap()).await;
    }
}

/// The contact that a relay in `home` will have.
pub fn relay_contact(home: &Path, address: SocketAddr) -> kinfold::Contact {
    let key = kinfold::open_key_file(&RelayOptions::new(home).key_file).unwrap().public();
    kinfold::Contact { key: kinfold::PeerKey(key), address: Some(address.to_string()) }
}

pub fn cpu() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap()
}

#[allow(unsafe_code)]
fn heap_bytes() -> usize {
    // SAFETY: It takes no argument, and locks each of glibc's arenas as it reads that.
    let info = unsafe { nix::libc::mallinfo2() };
    info.uordblks + info.hblkhd
}

pub async fn report(counters: impl AsyncFn() -> Counters) {
    for line in std::io::stdin().lines() {
        if line.unwrap() == HEAP {
            println!("{}", heap_bytes());
            continue;
        }
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let bytes = |name| {
            let line = status.lines().find_map(|line| line.strip_prefix(name)).unwrap();
            line.trim_end_matches("kB").trim().parse::<u64>().unwrap() << 10
        };
        let (resident_bytes, peak_bytes) = (bytes("VmRSS:"), bytes("VmHWM:"));
        let reading =
            Reading { counters: counters().await, cpu: cpu(), resident_bytes, peak_bytes };
        println!("{}", serde_json::to_string(&reading).unwrap());
    }
}
