//! `up` and `down`.
//!
//! Each process holds a lock on its own pid file, as its standard input. The lock ends with the
//! process, so `down` never signals a stranger that has been given the same id since.

use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};

use kinfold::cells::Operator;
use kinfold_fleet::relaying::CELLS_MAX;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use super::{Cluster, DESCRIPTION, GUARDIANS, Lifetime, OWNER};
use crate::arguments::Globals;
use crate::failure::{About, Kind, Result};
use crate::output::{Report, counted};
use crate::stop;

/// The folder of pid files. It also marks its parent as a cluster's.
const PIDS: &str = "kinfold-pids";
/// This file is there from before a new cluster's first process until the cluster is whole.
const UNFINISHED: &str = "kinfold-unfinished";
/// Up to 0.9.0, `--cells` left this file.
const OLD_SERVICE: &str = "service.arguments";

#[derive(clap::Args)]
pub struct Up {
    /// The cluster's folder. One that `up` made before is started again
    #[arg(default_value = "kinfold-cluster")]
    dir: PathBuf,
    /// How many relays a new cluster has. With 0, phones dial each other [default: 2, or 3 for each cell]
    #[arg(long, value_parser = clap::value_parser!(u8).range(..=16))]
    relays: Option<u8>,
    /// Make a new cluster's relays one service of this many cells, each with a relay in all three sites
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..=CELLS_MAX))]
    cells: Option<u8>,
}

impl Up {
    pub fn run(self, globals: &Globals) -> Result<Report> {
        stop::hold_back(|| self.start(globals))
    }

    fn found(&self, cluster: &mut Cluster) -> Result<String> {
        let Some(cells) = self.cells else {
            return cluster.found(self.relays.unwrap_or(2).into(), &[]);
        };
        cluster.add_cells(cells.into(), self.relays.unwrap_or(3).into())?;
        cluster.found(0, &[])
    }

    fn start(self, globals: &Globals) -> Result<Report> {
        if self.cells.is_some() && self.relays == Some(0) {
            return Err(Kind::Invalid.because("a service needs at least one relay"));
        }
        let existed = self.dir.exists();
        let spinner = globals.output.spinner("Starting");
        spinner.enable_steady_tick(std::time::Duration::from_millis(100));
        let mut cluster = Cluster::open(&std::env::current_exe()?, &self.dir, Lifetime::Detached)?;
        let (unfinished, description) = (self.dir.join(UNFINISHED), self.dir.join(DESCRIPTION));
        if unfinished.exists() {
            let why = "an earlier `up` did not finish; remove what it left with `down --delete`";
            return Err(Kind::Refused.because(why)).at(&self.dir);
        } else if self.dir.join(PIDS).is_dir() {
            if self.dir.join(OLD_SERVICE).exists() {
                let why = "0.8.0 or 0.9.0 made this cluster on PostgreSQL; start it with that \
                           release, or remove it with `down --delete`";
                return Err(Kind::Refused.because(why)).at(&self.dir);
            }
            if self.cells.is_some() && !description.exists() {
                let why = "this cluster was made without `--cells`; give a service another folder";
                return Err(Kind::Refused.because(why)).at(&self.dir);
            }
            let phones = GUARDIANS.into_iter().chain([OWNER]).map(String::from);
            for name in cluster.relays().into_iter().chain(phones) {
                if cluster.home(&name).exists() && running(&pid_path(&self.dir, &name))?.is_none() {
                    cluster.start(&name)?;
                }
            }
        } else if self.dir.read_dir().at(&self.dir)?.next().is_some() {
            return Err(Kind::Invalid.because("the folder is not empty")).at(&self.dir);
        } else {
            File::create(&unfinished)
                .and_then(|_| fs::create_dir(self.dir.join(PIDS)))
                .at(&self.dir)?;
            if let Err(failure) = self.found(&mut cluster).and_then(|_| stop::check()) {
                // Half a cluster is of no use.
                drop(cluster);
                for entry in self.dir.read_dir().at(&self.dir)? {
                    let path = entry?.path();
                    if path.is_dir() { fs::remove_dir_all(&path) } else { fs::remove_file(&path) }
                        .at(&path)?;
                }
                (!existed).then(|| fs::remove_dir(&self.dir)).transpose().at(&self.dir)?;
                return Err(failure);
            }
            fs::remove_file(&unfinished).at(&unfinished)?;
        }
        stop::check()?;
        let (relays, owner) = (cluster.relays().len(), self.dir.join(OWNER));
        let operator = description.exists().then(|| Operator::load(&description)).transpose()?;
        let cells = operator.flatten().map_or(0, |it| it.layout().cells().len());
        let mut servers = counted(relays, "relay");
        if cells > 0 {
            servers = format!("three sites with {} and {servers}", counted(cells, "cell"));
        }
        cluster.detach();
        let homes: Vec<_> = GUARDIANS.map(|name| self.dir.join(name).display().to_string()).into();
        let (owner, dir) = (owner.display(), self.dir.display());
        let json = json!({
            "owner": owner.to_string(), "guardians": homes, "relays": relays, "cells": cells,
        });
        Ok(Report::new(json)
            .line(format!(
                "Running in {dir}: {servers}, the owner {OWNER}, and the guardians {}.",
                GUARDIANS.join(", "),
            ))
            .hint(format!("Try:   kinfold --home {owner} put note hello --wait"))
            .hint(format!("       kinfold --home {owner} status"))
            .hint_if(
                description.exists(),
                format!("       kinfold service status --config {}", description.display()),
            )
            .hint(format!("Stop:  kinfold down {dir}")))
    }
}

#[derive(clap::Args)]
pub struct Down {
    /// The cluster's folder
    #[arg(default_value = "kinfold-cluster")]
    dir: PathBuf,
    /// Also delete the folder, with all its phones and data
    #[arg(long)]
    delete: bool,
}

impl Down {
    pub fn run(self) -> Result<Report> {
        if !self.dir.join(PIDS).is_dir() {
            return Err(Kind::NotFound.because("no cluster is here")).at(&self.dir);
        }
        let mut stopping = Vec::new();
        for entry in self.dir.join(PIDS).read_dir()? {
            let path = entry?.path();
            if let Some(pid) = running(&path)? {
                kill_process(pid, Signal::TERM).map_err(std::io::Error::from).at(&path)?;
                stopping.push(path);
            }
        }
        stopping.iter().try_for_each(|path| File::open(path).and_then(|f| f.lock()).at(path))?;
        if self.delete {
            // Of a link, it would remove only the link.
            fs::canonicalize(&self.dir).and_then(fs::remove_dir_all).at(&self.dir)?;
        }
        Ok(Report::new(json!({ "stopped": stopping.len(), "deleted": self.delete })).line(format!(
            "Stopped {}, and {} {}.",
            counted(stopping.len(), "node"),
            if self.delete { "deleted" } else { "kept" },
            self.dir.display(),
        )))
    }
}

/// An empty, locked pid file for the process `name` to inherit.
pub(super) fn lock_pid_file(dir: &Path, name: &str) -> Result<File> {
    let path = pid_path(dir, name);
    let file = File::options().create(true).append(true).open(&path).at(&path)?;
    file.try_lock().map_err(std::io::Error::from).and_then(|()| file.set_len(0)).at(&path)?;
    Ok(file)
}

fn pid_path(dir: &Path, name: &str) -> PathBuf {
    dir.join(PIDS).join(name)
}

/// The process that holds this pid file, if one does.
fn running(path: &Path) -> Result<Option<Pid>> {
    if !path.exists() {
        return Ok(None);
    }
    match File::open(path).at(path)?.try_lock() {
        Ok(()) => Ok(None),
        Err(TryLockError::Error(error)) => Err(error).at(path),
        Err(TryLockError::WouldBlock) => {
            let number = fs::read_to_string(path).at(path)?.trim().parse::<i32>().ok();
            let pid = number.filter(|&number| number > 1).and_then(Pid::from_raw);
            pid.map(Some).ok_or(Kind::Busy.because("the process is still starting")).at(path)
        }
    }
}
