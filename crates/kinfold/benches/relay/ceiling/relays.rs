//! One cell of the program under test, with no proxy between its relays, and what it has used.

use std::fs;
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use kinfold::cells::{Description, LocalRelay, Operator, SETTINGS};
use kinfold::{Contact, PeerKey};
use kinfold_fleet::ports::Ports;
use kinfold_fleet::relaying::SITES;
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};

use super::Fate;
use crate::pin;
use crate::sites::in_workspace;

/// The site that fails.
pub const LOST: usize = SITES - 1;
const CACHE_BYTES: i64 = 1 << 30;
const START: Duration = Duration::from_secs(120);
const METRICS_WAIT: Duration = Duration::from_millis(700);
/// The unit of times in `/proc`.
const TICKS_PER_S: f64 = 100.0;

pub struct Relays {
    key: PeerKey,
    ports: [LocalRelay; SITES],
    launches: Vec<Launch>,
    children: Mutex<Vec<Child>>,
    is_struck: AtomicBool,
}

/// How one relay is started.
struct Launch {
    program: PathBuf,
    folder: PathBuf,
    cores: Vec<usize>,
}

#[derive(Clone, Copy, Default)]
pub struct Counts {
    pub is_sure: bool,
    /// A round counts once for each mailbox.
    pub rounds: f64,
    pub failed_rounds: f64,
    pub pulls: f64,
    pub commits: f64,
    pub cpu_s: f64,
}

#[derive(Default)]
pub struct Used {
    pub relays: [Counts; SITES],
    pub load_s: f64,
    /// What other programs took of the benchmark's cores.
    pub foreign_s: f64,
}

impl Launch {
    /// It does so on a thread of its own, whose cores the relay inherits.
    fn start(&self) -> Child {
        let start = || {
            pin(&self.cores);
            let log = fs::File::create(self.folder.with_extension("log")).unwrap();
            let mut command = Command::new(&self.program);
            command.args(["relay", "--config", SETTINGS]).current_dir(&self.folder);
            command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(log).spawn().unwrap()
        };
        std::thread::scope(|scope| scope.spawn(start).join().unwrap())
    }
}

impl Relays {
    pub fn start(program: &Path, home: &Path, cores: &[Vec<usize>; SITES]) -> Self {
        let (program, file) = (in_workspace(program), home.join("service.toml"));
        let ports = [(); SITES].map(|()| {
            let [listen, metrics, address] = [(); 3].map(|()| Ports::claim_for_good().unwrap());
            LocalRelay { listen, metrics: Some(metrics), relays_listen: address, address }
        });
        let mut description = Description::local(1, ports);
        description.settings.insert("admission".into(), "open".into());
        description.settings.insert("cache_bytes".into(), CACHE_BYTES.into());
        description.save(&file).unwrap();
        let init = Command::new(&program).args(["service", "init", "--config"]).arg(&file).output();
        assert!(init.as_ref().is_ok_and(|it| it.status.success()), "{init:?}");
        let key = Operator::load(&file).unwrap().unwrap().layout().service();

        let launches = description.relays.iter().zip(cores).map(|(relay, cores)| Launch {
            program: program.clone(),
            folder: home.join(&relay.name),
            cores: cores.clone(),
        });
        let launches = Vec::from_iter(launches);
        let children = Mutex::new(launches.iter().map(Launch::start).collect());
        let relays = Self { key, ports, launches, children, is_struck: false.into() };
        let start = Instant::now();
        while !(0..SITES).all(|site| metric(&relays.metrics(site), "disk_sure") == Some(1.0)) {
            assert!(start.elapsed() < START, "the cell did not start");
            std::thread::sleep(Duration::from_millis(50));
        }
        relays
    }

    pub fn contacts(&self) -> [Contact; SITES] {
        self.ports.map(|it| Contact { key: self.key, address: Some(it.listen.to_string()) })
    }

    pub fn ids(&self) -> Vec<u32> {
        self.children.lock().iter().map(Child::id).collect()
    }

    pub fn strike(&self, fate: Fate) {
        let signal = match fate {
            Fate::Up => return,
            Fate::Killed => Signal::KILL,
            Fate::Frozen => Signal::STOP,
        };
        kill_process(Pid::from_child(&self.children.lock()[LOST]), signal).unwrap();
        self.is_struck.store(true, Relaxed);
    }

    /// Starts the lost site's relay again, on its disk.
    pub fn bring_back(&self) {
        let child = &mut self.children.lock()[LOST];
        child.kill().and_then(|()| child.wait()).unwrap();
        *child = self.launches[LOST].start();
        self.is_struck.store(false, Relaxed);
    }

    /// The totals so far. A relay that does not answer keeps the counts that it had `before`.
    pub fn read(&self, cores: &[usize], before: &Used) -> Used {
        let (cpu, load_s) = (self.ids().into_iter().map(cpu_s), cpu_s(std::process::id()));
        let (cpu, busy_s) = (Vec::from_iter(cpu), busy_s(cores));
        let foreign_s = busy_s - load_s - cpu.iter().sum::<f64>();
        let count = |site: usize| {
            let (page, before) = (self.metrics(site), before.relays[site]);
            Counts {
                is_sure: metric(&page, "disk_sure") == Some(1.0),
                rounds: metric(&page, "rounds_total").unwrap_or(before.rounds),
                failed_rounds: metric(&page, "rounds_failed_total").unwrap_or(before.failed_rounds),
                pulls: metric(&page, "pulls_total").unwrap_or(before.pulls),
                commits: metric(&page, "store_commits_total").unwrap_or(before.commits),
                cpu_s: cpu[site],
            }
        };
        let relays = std::thread::scope(|scope| {
            let threads = std::array::from_fn(|site| scope.spawn(move || count(site)));
            threads.map(|thread| thread.join().unwrap())
        });
        Used { relays, load_s, foreign_s }
    }

    fn metrics(&self, site: usize) -> String {
        let ask = |address: SocketAddr| -> io::Result<String> {
            let (mut stream, mut page) = (TcpStream::connect(address)?, String::new());
            stream.set_read_timeout(Some(METRICS_WAIT))?;
            stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n")?;
            stream.read_to_string(&mut page).map(|_| page)
        };
        let address = self.ports[site].metrics;
        let address = address.filter(|_| site != LOST || !self.is_struck.load(Relaxed));
        address.and_then(|it| ask(it).ok()).unwrap_or_default()
    }
}

impl Drop for Relays {
    fn drop(&mut self) {
        for child in self.children.get_mut() {
            child.kill().and_then(|()| child.wait()).ok();
        }
    }
}

impl Used {
    pub fn since(&self, before: &Self) -> Self {
        let relays = std::array::from_fn(|site| {
            let (now, before) = (self.relays[site], before.relays[site]);
            Counts {
                is_sure: now.is_sure,
                rounds: now.rounds - before.rounds,
                failed_rounds: now.failed_rounds - before.failed_rounds,
                pulls: now.pulls - before.pulls,
                commits: now.commits - before.commits,
                cpu_s: now.cpu_s - before.cpu_s,
            }
        });
        let (load_s, foreign_s) = (self.load_s - before.load_s, self.foreign_s - before.foreign_s);
        Self { relays, load_s, foreign_s }
    }

    pub fn sum(&self, of: impl Fn(&Counts) -> f64) -> f64 {
        self.relays.iter().map(of).sum()
    }
}

fn metric(page: &str, name: &str) -> Option<f64> {
    page.lines().find_map(|line| {
        let line = line.strip_prefix("kinfold_")?.trim_start_matches("relay_");
        line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok()
    })
}

fn cpu_s(id: u32) -> f64 {
    let stat = fs::read_to_string(format!("/proc/{id}/stat")).unwrap_or_default();
    let fields = stat.rsplit(')').next().unwrap_or_default().split_whitespace();
    fields.skip(11).take(2).flat_map(str::parse::<f64>).sum::<f64>() / TICKS_PER_S
}

/// The time that `cores` have worked for anybody.
fn busy_s(cores: &[usize]) -> f64 {
    const IDLE_AND_WAITING: [usize; 2] = [3, 4];
    let of_core = |line: &str| {
        let (core, times) = line.strip_prefix("cpu")?.split_once(' ')?;
        let times = times.split(' ').flat_map(str::parse::<f64>).take(8).enumerate();
        let busy = times.filter(|(at, _)| !IDLE_AND_WAITING.contains(at)).map(|(_, ticks)| ticks);
        cores.contains(&core.parse().ok()?).then(|| busy.sum::<f64>())
    };
    let stat = fs::read_to_string("/proc/stat").unwrap_or_default();
    stat.lines().filter_map(of_core).sum::<f64>() / TICKS_PER_S
}
