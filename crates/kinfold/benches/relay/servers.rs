//! All the servers that one journal needs: two relays with a folder each, or a service in three sites.

use std::fs::{Permissions, set_permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use kinfold::Contact;
use kinfold_fleet::relaying::SITES;

use super::load::below;
use super::sites::Sites;
use super::{Bench, RELAY_CORES_MAX, Server};

/// The `kinfold` program that runs a service, and how many cells that has.
pub type Program<'a> = Option<(&'a Path, usize)>;

pub enum Servers {
    Folders(Vec<Server>),
    Service(Sites),
}

/// What they have used so far.
#[derive(Default)]
pub struct Used {
    relays_s: f64,
    /// Each copy of the database that a service of 0.9.0 has.
    copies_s: Vec<f64>,
    /// A service counts neither these nor the commits.
    written_bytes: u64,
    commits: u64,
}

impl Servers {
    /// With the `kinfold` program it is a service.
    pub fn start(bench: &Bench, program: Program) -> Self {
        let Some((program, cells)) = program else {
            let start = |name| bench.start_in(bench.home.join(name), true, 1);
            return Self::Folders(["first", "second"].map(start).into());
        };
        // Under root, 0.9.0 runs its databases as another user.
        set_permissions(&bench.home, Permissions::from_mode(0o711)).unwrap();
        let start = || Sites::start(program, bench.home.join("service"), cells, SITES * cells);
        Self::Service(bench.on_cores(RELAY_CORES_MAX, start))
    }

    /// One for each mailbox of a journal. The order of two relays, and a service's site, are drawn at random.
    pub fn contacts(&self) -> Vec<Contact> {
        match self {
            Self::Folders(relays) => {
                let first = below(2) as usize;
                [first, 1 - first].map(|index| relays[index].contact.clone()).into()
            }
            Self::Service(sites) => vec![sites.contact_through(below(SITES as u64) as usize)],
        }
    }

    /// Starts the relays afresh.
    pub fn restart(self, bench: &Bench) -> Self {
        let Self::Service(sites) = &self else {
            drop(self);
            return Self::start(bench, None);
        };
        sites.restart();
        self
    }

    pub fn used(&mut self) -> Used {
        let mut used = Used::default();
        match self {
            Self::Folders(relays) => {
                for Server { process, .. } in relays {
                    let reading = process.read();
                    used.relays_s += reading.cpu.as_secs_f64();
                    used.commits += reading.counters.store_commits;
                    used.written_bytes += process.disk_bytes().1;
                }
            }
            Self::Service(sites) => {
                used.relays_s = sites.cpu_seconds("relay-").iter().sum();
                used.copies_s = sites.cpu_seconds("cell");
            }
        }
        used
    }
}

impl Used {
    /// Prints what was used since `before`, for each of `count` things.
    pub fn print(&self, before: &Self, count: usize, thing: &str) {
        let each_ms = |(now_s, before_s): (&f64, &f64)| (now_s - before_s) * 1e3 / count as f64;
        let relays = each_ms((&self.relays_s, &before.relays_s));
        let copies = Vec::from_iter(self.copies_s.iter().zip(&before.copies_s).map(each_ms));
        // A service's writes are not counted.
        let writes = (self.commits > 0).then(|| {
            format!(
                "{} bytes written, {:.2} commits, ",
                (self.written_bytes - before.written_bytes) / count as u64,
                (self.commits - before.commits) as f64 / count as f64,
            )
        });
        println!(
            "{thing}: relays {relays:.3} ms, databases {copies:.3?} ms, {}{thing}_ms={:.3}",
            writes.unwrap_or_default(),
            relays + copies.iter().sum::<f64>(),
        );
    }
}
