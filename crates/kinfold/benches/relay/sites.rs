//! A service with three relays for each cell, which the program under test runs with its own `fleet sites`.
//!
//! So it can be that of another release. Up to 0.9.0 it keeps its cells in PostgreSQL, and needs that release's parts on PATH.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use kinfold::Contact;
use kinfold_fleet::relaying::SITES;
use kinfold_fleet::sites::family;
use rustix::process::{Pid, Signal, kill_process};
use rustix::thread::{CpuSet, sched_setaffinity};
use serde_json::Value;

/// Three larger caches would hold all that the benchmark stores.
const CACHE_BYTES: i64 = 64 << 20;
const POLL: Duration = Duration::from_millis(200);

pub struct Sites {
    program: PathBuf,
    dir: PathBuf,
    cells: usize,
    launcher: Child,
    contact: Contact,
}

impl Sites {
    /// A relative path starts from the workspace. The relays beyond three for each cell only forward.
    pub fn start(program: &Path, dir: PathBuf, cells: usize, relays: usize) -> Self {
        let program = in_workspace(program);
        let mut command = Command::new(&program);
        command.args(["fleet", "sites", "--until-stdin-ends"]).arg(&dir);
        command.args(["--cells", &cells.to_string(), "--relays", &relays.to_string()]);
        let mut launcher = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let ready = BufReader::new(launcher.stdout.take().unwrap()).lines().next();
        let contact = ready.expect("the service did not start").unwrap().parse().unwrap();
        let sites = Self { program, dir, cells, launcher, contact };
        for relay in 0..SITES * cells {
            let mut settings = sites.settings(relay);
            settings.remove("bucket");
            settings.insert("cache_bytes".into(), CACHE_BYTES.into());
            fs::write(sites.settings_file(relay), settings.to_string()).unwrap();
        }
        sites.restart();
        sites
    }

    pub fn contact_through(&self, site: usize) -> Contact {
        Contact { address: self.contact.addresses().nth(site).map(Into::into), ..self.contact }
    }

    pub fn contact_of(&self, relay: usize) -> Contact {
        Contact { address: self.settings(relay)["listen"].as_str().map(Into::into), ..self.contact }
    }

    /// Starts the relays afresh. A database's next write to each page then logs all of it, as most do in a large cell.
    pub fn restart(&self) {
        let relays = Vec::from_iter(self.wardens("relay-").into_iter().flat_map(family::children));
        relays.iter().for_each(|relay| kill_process(*relay, Signal::KILL).unwrap());
        while relays.iter().any(|relay| Path::new(&format!("/proc/{relay}")).exists()) {
            std::thread::sleep(POLL);
        }
        for (cell, status) in self.database_statuses().iter().enumerate() {
            status["primary"].as_str().into_iter().for_each(|site| self.checkpoint(cell, site));
        }
        self.await_whole();
    }

    /// The CPU time of each server whose name begins with `prefix`.
    pub fn cpu_seconds(&self, prefix: &str) -> Vec<f64> {
        self.wardens(prefix).into_iter().map(family::cpu_seconds).collect()
    }

    /// Keeps all threads of one relay on one core.
    pub fn pin(&self, relay: usize, core: usize) {
        let mut set = CpuSet::new();
        set.set(core);
        for id in self.wardens(&format!("relay-{relay}")).into_iter().flat_map(family::children) {
            for thread in fs::read_dir(format!("/proc/{id}/task")).unwrap().flatten() {
                let thread = Pid::from_raw(thread.file_name().to_string_lossy().parse().unwrap());
                sched_setaffinity(thread, &set).unwrap();
            }
        }
    }

    /// `fate` is a word of `fleet site`.
    pub fn set_site(&self, site: usize, fate: &str) {
        let mut command = Command::new(&self.program);
        command.args(["fleet", "site"]).arg(&self.dir).args([&site.to_string(), fate]);
        assert!(command.status().unwrap().success());
    }

    /// The site of the first cell's primary, if that is in PostgreSQL.
    pub fn primary(&self) -> Option<usize> {
        let site = self.database_statuses().first()?["primary"].as_str()?.bytes().next()?;
        Some(usize::from(site - b'a'))
    }

    /// Waits until any site may fail.
    pub fn await_whole(&self) {
        let has_standbys = |cell: Value| {
            let copies = cell["copies"].as_array().into_iter().flatten();
            copies.filter(|copy| copy["behind_bytes"].is_number()).count() >= SITES - 1
        };
        while !(0..SITES * self.cells).all(|relay| self.is_healthy(relay))
            || !self.database_statuses().into_iter().all(has_standbys)
        {
            std::thread::sleep(POLL);
        }
    }

    /// Each server has a warden, and runs in a folder of its name.
    fn wardens(&self, prefix: &str) -> Vec<Pid> {
        let is_named = |server: Pid| {
            let folder = fs::read_link(format!("/proc/{server}/cwd")).unwrap_or_default();
            folder.file_name().is_some_and(|name| name.to_string_lossy().starts_with(prefix))
        };
        let mut wardens = family::children(Pid::from_child(&self.launcher));
        wardens.retain(|warden| family::children(*warden).into_iter().any(is_named));
        wardens
    }

    fn settings_file(&self, relay: usize) -> PathBuf {
        self.dir.join(format!("relay-{relay}/relay.toml"))
    }

    fn settings(&self, relay: usize) -> toml::Table {
        fs::read_to_string(self.settings_file(relay)).unwrap().parse().unwrap()
    }

    fn is_healthy(&self, relay: usize) -> bool {
        let ask = || {
            let mut stream = TcpStream::connect(self.settings(relay)["metrics"].as_str().unwrap())?;
            stream.write_all(b"GET /health HTTP/1.0\r\n\r\n")?;
            let mut start = [0; 12];
            stream.read_exact(&mut start).map(|()| start.ends_with(b"200"))
        };
        ask().unwrap_or(false)
    }

    /// One for each cell that is in PostgreSQL.
    fn database_statuses(&self) -> Vec<Value> {
        if !self.settings(0).contains_key("service") {
            return Vec::new();
        }
        let mut command = Command::new(&self.program);
        command.args(["--json", "service", "status", "--config"]).arg(self.settings_file(0));
        let status: Value =
            serde_json::from_slice(&command.output().unwrap().stdout).unwrap_or_default();
        (0..self.cells).map(|cell| status["cells"][cell].clone()).collect()
    }

    fn checkpoint(&self, cell: usize, site: &str) {
        let path = self.dir.join(format!("cell{cell}-{site}/patroni.yml"));
        let patroni: Value = serde_json::from_slice(&fs::read(path).unwrap()).unwrap();
        let text = |path: &str| patroni["postgresql"].pointer(path).unwrap().as_str().unwrap();
        let mut psql = Command::new("psql");
        psql.arg(format!("postgresql://postgres@{}/kinfold", text("/listen")));
        psql.env("PGPASSWORD", text("/authentication/superuser/password"));
        assert!(psql.args(["-qX", "-c", "vacuum", "-c", "checkpoint"]).status().unwrap().success());
    }
}

pub fn in_workspace(path: &Path) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)
}

impl Drop for Sites {
    fn drop(&mut self) {
        // This closes its input first, so it ends, and its servers with it.
        self.launcher.wait().unwrap();
    }
}
