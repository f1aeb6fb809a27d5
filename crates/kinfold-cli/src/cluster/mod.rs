//! A cluster of real `kinfold` processes on loopback, driven through the program's own commands.
//! `up`, `demo` and the tests share it.

pub(crate) mod demo;
mod sample;
pub(crate) mod up;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use itertools::Itertools;
use kinfold::Contact;
use kinfold::cells::{Description, LocalRelay};
use kinfold_fleet::ports::Ports;
use serde_json::Value;

pub use self::sample::{compare_folders, write_sample};
use crate::failure::{About, Failure, Kind, Result};

/// The owner's first device.
pub const OWNER: &str = "ann";
/// The owner's guardians.
pub const GUARDIANS: [&str; 5] = ["bob", "cy", "di", "ed", "flo"];
/// The description of a service of cells, whose relays are the cluster's.
pub const DESCRIPTION: &str = "service.toml";
/// How long any step may take before it counts as stuck.
const PATIENCE: Duration = Duration::from_secs(120);

/// Whether processes end with the [`Cluster`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Lifetime {
    /// They end when it is dropped, or when its process dies.
    Attached,
    /// After [`Cluster::detach`], they run until `kinfold down`.
    Detached,
}

/// Phones and relays, each with a folder of its name, and the processes that run them.
pub struct Cluster {
    program: PathBuf,
    dir: PathBuf,
    lifetime: Lifetime,
    running: BTreeMap<String, Child>,
    /// The contact that new phones get instead of the relays'.
    service: Option<String>,
}

impl Cluster {
    /// The cluster in `dir`, with nothing running. `program` is the `kinfold` binary.
    pub fn open(program: &Path, dir: &Path, lifetime: Lifetime) -> Result<Self> {
        fs::create_dir_all(dir).at(dir)?;
        let dir = dir.canonicalize().at(dir)?;
        Ok(Self { program: program.into(), dir, lifetime, running: BTreeMap::new(), service: None })
    }

    /// Has the phones that are made from now on use a service that is running.
    pub fn use_service(&mut self, contact: impl ToString) {
        self.service = Some(contact.to_string());
    }

    /// Starts a service of cells, with three relays for each if fewer are asked for, and uses it.
    pub fn add_cells(&mut self, cells: usize, relays: usize) -> Result<()> {
        let ports = |_| {
            let (listen, metrics, address) = (free_address()?, free_address()?, free_address()?);
            Ok(LocalRelay { listen, metrics: Some(metrics), relays_listen: address, address })
        };
        let ports = (0..relays.max(3 * cells)).map(ports).collect::<Result<Vec<_>>>()?;
        let address = Some(ports.iter().map(|relay| relay.listen).join("+"));
        let description = Description::local(cells, ports);
        description.save(&self.dir.join(DESCRIPTION))?;
        self.use_service(Contact { key: description.init(&self.dir)?.service(), address });
        self.relays().iter().try_for_each(|name| self.start(name))
    }

    /// Sets up `relays` relays, and [`OWNER`] with further `devices` and the [`GUARDIANS`].
    /// Returns the identity's id once every phone has its seat. Everything is left running.
    pub fn found(&mut self, relays: usize, devices: &[&str]) -> Result<String> {
        self.add_relays(relays)?;
        self.add_phone(OWNER)?;
        self.run(OWNER, &["create"])?;
        let roles = GUARDIANS.iter().map(|name| (*name, "guardian"));
        let invited: Vec<_> = roles.chain(devices.iter().map(|name| (*name, "device"))).collect();
        for &(name, role) in &invited {
            self.add_phone(name)?;
            let (acceptance, code) = self.accept(OWNER, name, role)?;
            self.run(OWNER, &["admit", &acceptance, "--code", &code])?;
        }
        let identity = text(&self.run(OWNER, &["found"])?["identity"]);
        self.start(OWNER)?;
        invited.iter().try_for_each(|(name, _)| self.start(name))?;
        for (name, _) in invited {
            self.until(name, &["status", OWNER], |status| status["phase"] == "active")?;
        }
        Ok(identity)
    }

    /// Makes a phone. It listens only if the cluster has no relay.
    pub fn add_phone(&self, name: &str) -> Result<()> {
        let mut arguments = vec!["init".to_owned(), name.to_owned()];
        let contacts = match &self.service {
            Some(contact) => vec![contact.clone()],
            None => self.relays().iter().map(|it| self.contact(it)).collect::<Result<_>>()?,
        };
        arguments.extend(contacts.iter().map(|contact| format!("--relay={contact}")));
        if contacts.is_empty() {
            arguments.push(format!("--listen={}", free_address()?));
        }
        self.run(name, &arguments.iter().map(String::as_str).collect::<Vec<_>>()).map(drop)
    }

    /// Has `name` accept an invitation from `owner`. Returns the acceptance and its code.
    pub fn accept(&self, owner: &str, name: &str, role: &str) -> Result<(String, String)> {
        let invitation = text(&self.run(owner, &["invite", role])?["invitation"]);
        let accepted = self.run(name, &["accept", &invitation])?;
        Ok((text(&accepted["acceptance"]), text(&accepted["code"])))
    }

    /// Makes the phone `name`, and has it ask to recover [`OWNER`] with a link from `guardian`.
    /// Returns the request.
    pub fn ask_to_recover(&self, name: &str, guardian: &str) -> Result<String> {
        self.add_phone(name)?;
        let link = text(&self.run(guardian, &["link", OWNER])?["link"]);
        Ok(text(&self.run(name, &["recover", &link])?["request"]))
    }

    /// Hands `request` to `guardian`, who approves it.
    pub fn approve(&self, guardian: &str, request: &str) -> Result<Value> {
        let code = text(&self.run(guardian, &["requests", request])?["requests"][0]["code"]);
        self.run(guardian, &["approve", &code])
    }

    /// The folder of a phone or relay.
    pub fn home(&self, name: &str) -> PathBuf {
        self.dir.join(name)
    }

    /// The names of the relays. Those of cells are counted from 0.
    pub fn relays(&self) -> Vec<String> {
        let first = usize::from(!self.dir.join(DESCRIPTION).exists());
        (first..).map(relay_name).take_while(|name| self.relay_config(name).exists()).collect()
    }

    /// The program, pointed at the phone `name`.
    pub fn command(&self, name: &str) -> Command {
        let mut command = Command::new(&self.program);
        command.env("KINFOLD_HOME", self.home(name));
        command
    }

    /// Runs one command on the phone `name`, and returns the last object that it printed.
    pub fn run(&self, name: &str, arguments: &[&str]) -> Result<Value> {
        // Ctrl-C has ended the relays and phones too, so a command might wait in vain.
        crate::stop::check()?;
        let mut command = self.command(name);
        if !arguments.contains(&"--timeout") {
            command.arg(format!("--timeout={}", PATIENCE.as_secs()));
        }
        let output = crate::stop::output(command.arg("--json").args(arguments)).at(&self.program)?;
        let last = |bytes: &[u8]| -> Option<Value> {
            serde_json::from_str(String::from_utf8_lossy(bytes).lines().last()?).ok()
        };
        if let Some(value) = last(&output.stdout).filter(|_| output.status.success()) {
            return Ok(value);
        }
        let failure = last(&output.stderr)
            .and_then(|mut line| serde_json::from_value::<Failure>(line["error"].take()).ok());
        Err(failure.unwrap_or_else(|| {
            let said = String::from_utf8_lossy(&output.stderr);
            Kind::Failed.because(format!("{}: {said}", output.status))
        }))
        .about(format!("{name}: {}", arguments.first().unwrap_or(&"")))
    }

    /// Runs a command again and again until what it prints is `wanted`.
    pub fn until(
        &self,
        name: &str,
        arguments: &[&str],
        wanted: impl Fn(&Value) -> bool,
    ) -> Result<Value> {
        let start = Instant::now();
        loop {
            let last = match self.run(name, arguments) {
                Ok(value) if wanted(&value) => return Ok(value),
                Ok(value) => value.to_string(),
                Err(failure) if matches!(failure.kind, Kind::Busy | Kind::NotFound) => {
                    failure.message
                }
                Err(failure) => return Err(failure),
            };
            if start.elapsed() > PATIENCE {
                return Err(Kind::Failed.because(format!("{name} is stuck at: {last}")));
            }
            std::thread::sleep(Duration::from_millis(50));
        }
    }

    /// Starts the process of a phone or relay, and waits until it is ready.
    pub fn start(&mut self, name: &str) -> Result<()> {
        let mut command = self.command(name);
        match self.relay_config(name) {
            config if config.exists() => command.arg("relay").arg("--config").arg(config),
            _ => command.arg("serve"),
        };
        let log = self.dir.join(format!("{name}.log"));
        command.stderr(File::options().create(true).append(true).open(&log).at(&log)?);
        let pid_file = match self.lifetime {
            Lifetime::Attached => {
                command.arg("--until-stdin-ends").stdin(Stdio::piped());
                None
            }
            Lifetime::Detached => {
                let file = up::lock_pid_file(&self.dir, name)?;
                command.process_group(0).stdin(file.try_clone()?);
                Some(file)
            }
        };
        let mut child = command.stdout(Stdio::piped()).spawn().at(&self.program)?;
        let (pid, stdout) = (child.id(), child.stdout.take());
        self.running.insert(name.into(), child);
        pid_file.map(|mut file| writeln!(file, "{pid}")).transpose()?;
        if stdout.and_then(|stdout| BufReader::new(stdout).lines().next()).is_none() {
            let log = fs::read_to_string(&log).at(&log)?;
            let why = log.lines().last().map_or("it said nothing", str::trim);
            return Err(Kind::Failed.because(format!("{name} did not start: {why}")));
        }
        Ok(())
    }

    /// The id of the process of a phone or relay, if it has one.
    pub fn process_id(&self, name: &str) -> Option<u32> {
        self.running.get(name).map(Child::id)
    }

    /// Kills the process of a phone or relay with `SIGKILL`, if it has one.
    pub fn kill(&mut self, name: &str) -> Result<()> {
        if let Some(mut child) = self.running.remove(name) {
            child.kill()?;
            child.wait()?;
        }
        Ok(())
    }

    /// Kills every process, and returns their names.
    pub fn kill_all(&mut self) -> Result<Vec<String>> {
        let names: Vec<_> = self.running.keys().cloned().collect();
        names.iter().try_for_each(|name| self.kill(name))?;
        Ok(names)
    }

    /// Kills a phone or relay, and deletes its folder.
    pub fn destroy(&mut self, name: &str) -> Result<()> {
        self.kill(name)?;
        fs::remove_dir_all(self.home(name)).about(name)
    }

    /// Leaves the processes running.
    pub fn detach(mut self) {
        self.running.clear();
    }

    fn add_relays(&mut self, count: usize) -> Result<()> {
        let names: Vec<_> = (1..=count).map(relay_name).collect();
        let mut contacts = Vec::new();
        for name in &names {
            fs::create_dir(self.home(name)).about(name)?;
            fs::write(self.relay_config(name), format!("listen = \"{}\"\n", free_address()?))?;
            contacts.push(self.contact(name)?);
        }
        for name in &names {
            let mut config = File::options().append(true).open(self.relay_config(name))?;
            writeln!(config, "relays = {}", toml::Value::from(contacts.clone()))?;
            self.start(name)?;
        }
        Ok(())
    }

    /// What phones are given for a relay.
    pub fn contact(&self, relay: &str) -> Result<String> {
        let config = format!("--config={}", self.relay_config(relay).display());
        Ok(text(&self.run(relay, &["relay", "--contact", &config])?["contact"]))
    }

    fn relay_config(&self, name: &str) -> PathBuf {
        self.home(name).join("relay.toml")
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        // One that cannot be killed has already ended.
        let _ = self.kill_all();
    }
}

/// The text of a JSON string, or nothing.
pub fn text(value: &Value) -> String {
    value.as_str().unwrap_or_default().to_owned()
}

fn relay_name(number: usize) -> String {
    format!("relay-{number}")
}

fn free_address() -> Result<SocketAddr> {
    Ports::claim_for_good().about("cannot choose a port")
}
