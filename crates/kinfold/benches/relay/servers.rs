//! All the servers that one journal needs: two relays with a folder each, or a service in three sites.

use std::fs::{Permissions, set_permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use kinfold::Contact;
use kinfold_fleet::sites::{self, Plan, Service, State, Store};

use super::load::below;
use super::{Bench, RELAY_CORES_MAX, Server};

const SERVICE_RELAYS: usize = 3;
/// Three larger caches would hold all that the benchmark stores.
const SERVICE_CACHE_BYTES: i64 = 64 << 20;

/// The `kinfold` program that runs a service, and what keeps its cell.
pub type Program<'a> = Option<(&'a Path, Store)>;

pub enum Servers {
    Folders(Vec<Server>),
    Service(Box<Service>),
}

/// What they have used so far.
#[derive(Default)]
pub struct Used {
    relays_s: f64,
    /// Each copy's PostgreSQL and Patroni, the primary first.
    copies_s: Vec<f64>,
    /// To the folders, or to the primary's log. Twins count neither these nor the commits.
    written_bytes: u64,
    commits: u64,
}

impl Servers {
    /// With the `kinfold` program it is a service. A relative path starts from the workspace.
    pub fn start(bench: &Bench, program: Program) -> Self {
        let Some((program, store)) = program else {
            let start = |name| bench.start_in(bench.home.join(name), true, 1);
            return Self::Folders(["first", "second"].map(start).into());
        };
        // Under root, the databases run as another user.
        set_permissions(&bench.home, Permissions::from_mode(0o711)).unwrap();
        let program = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(program);
        let mut plan = Plan { bucket: false, store, ..Plan::new(1, SERVICE_RELAYS) };
        plan.relay_settings.insert("cache_bytes".into(), SERVICE_CACHE_BYTES.into());
        let start = || Service::start(&program, &bench.home.join("service"), plan);
        Self::Service(bench.on_cores(RELAY_CORES_MAX, start).unwrap().into())
    }

    /// One for each mailbox of a journal. The order of two relays, and a service's site, are drawn at random.
    pub fn contacts(&self) -> Vec<Contact> {
        match self {
            Self::Folders(relays) => {
                let first = below(2) as usize;
                [first, 1 - first].map(|index| relays[index].contact.clone()).into()
            }
            Self::Service(service) => {
                vec![service.contact_through(&[below(SERVICE_RELAYS as u64) as usize]).unwrap()]
            }
        }
    }

    /// Starts the relays afresh. A database's next write to each page then logs all of it, as most do in a large cell.
    pub fn restart(self, bench: &Bench) -> Self {
        let Self::Service(service) = &self else {
            drop(self);
            return Self::start(bench, None);
        };
        let relays = service.servers(|it| matches!(it, sites::Server::Relay(_)));
        service.set(&relays, State::Down).unwrap();
        if service.store() == Store::Postgres {
            service.sql(0, "vacuum; checkpoint").unwrap();
        }
        service.set(&relays, State::Up).unwrap();
        (0..SERVICE_RELAYS).for_each(|relay| service.await_relay(relay).unwrap());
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
            Self::Service(service) => {
                for (server, usage) in service.usage().unwrap() {
                    match server {
                        sites::Server::Relay(_) => used.relays_s += usage.cpu_seconds,
                        sites::Server::Copy { .. } => used.copies_s.push(usage.cpu_seconds),
                        _ => {}
                    }
                }
                if service.store() == Store::Twins {
                    return used;
                }
                let number = |sql| service.sql(0, sql).unwrap().parse().unwrap();
                used.written_bytes = number("select pg_current_wal_lsn() - '0/0'");
                used.commits = number("select sum(commits) from kinfold.writers");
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
        println!(
            "{thing}: relays {relays:.3} ms, databases {copies:.3?} ms, {} bytes written, {:.2} commits, \
             {thing}_ms={:.3}",
            (self.written_bytes - before.written_bytes) / count as u64,
            (self.commits - before.commits) as f64 / count as f64,
            relays + copies.iter().sum::<f64>(),
        );
    }
}
