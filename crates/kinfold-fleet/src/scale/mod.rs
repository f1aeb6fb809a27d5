//! A fleet on many machines. Each runs one command, and derives its own part from the scenario,
//! the list of addresses and its place in that list. See `docs/many-machines.md`.

mod audit;
mod clock;
mod drain;
mod errands;
mod gate;
mod host;
pub mod layout;
mod ledger;
mod load;
mod meter;
mod nursery;
mod owner;
mod parcel;
mod phones;
mod post;
pub mod records;
mod relay;
mod roll;
mod sample;
pub mod scenario;
mod schedule;
mod secrets;
pub(crate) mod service;
mod setup;
mod storm;
mod uploads;

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::value_parser;
use itertools::Itertools;
use kinfold::crypto::SigningSecret;
use kinfold::{Contact, Hash, PeerKey};

use gate::Gates;
use meter::Meter;
use records::Figures;
use roll::Absent;
use scenario::Scenario;

use crate::relaying::SITES;
use crate::sites::Server;

/// The first machine keeps the gates on its port plus this.
const GATES_PORT_STEP: u16 = 1;
/// With no relays, a host's phones listen on its port plus this.
const PHONES_PORT_STEP: u16 = 2;
/// How long the last gate stays open for machines that are just making their connection again.
const LINGER: Duration = Duration::from_secs(2);
/// How many of a service's addresses one host's phones know. A contact has no room for hundreds.
const KNOWN_MAX: usize = 5 * SITES;

/// The arguments of `fleet machine`.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// The scenario, in TOML. Every machine gets the same one
    pub scenario: PathBuf,
    /// A file with each machine's HOST:PORT on a line, servers first. The next two ports
    /// must be free as well, and nine after an S3 server's
    #[arg(long)]
    pub addresses: PathBuf,
    /// This machine's place among the addresses, from 0
    #[arg(long)]
    pub index: usize,
    /// The folder for this machine's phones or mailboxes
    #[arg(long)]
    pub data: PathBuf,
    /// The folder for this machine's figures, which `fleet report` reads
    #[arg(long)]
    pub out: PathBuf,
    /// How many of the addresses are relays. With 0, phones dial each other [default: a tenth, or 3 for each cell]
    #[arg(long)]
    pub relays: Option<usize>,
    /// Make the relays one service with this many cells, each of three relays. The first address is then
    /// an S3 server's
    #[arg(long, value_parser = value_parser!(u16).range(1..=64), requires = "key_file")]
    pub cells: Option<u16>,
    /// A secret key, without which no machine can read the relays' keys. All need the same
    /// one. A missing file is made
    #[arg(long, value_name = "FILE", requires = "cells")]
    pub key_file: Option<PathBuf>,
    /// The interface to listen on. Hosts do not authenticate each other, so keep it private
    #[arg(long, default_value_t = Ipv4Addr::LOCALHOST.into())]
    pub listen: IpAddr,
    /// When starting every machine again: give up the phases before this one, counted from 1
    #[arg(long, value_name = "PHASE")]
    pub skip_to: Option<usize>,
}

/// What every part of a machine knows. Machines that missed the roll call are not in its lists.
struct Machine {
    scenario: Scenario,
    skip_to: usize,
    addresses: Vec<(String, u16)>,
    index: usize,
    /// What the first machines are. The others are hosts.
    servers: Vec<Server>,
    /// 0 if the relays are separate.
    cells: usize,
    key_file: Option<PathBuf>,
    /// What phones are given. A service is one relay to them.
    relays: Vec<Contact>,
    listen: SocketAddr,
    /// Where the first machine keeps the gates.
    gates: String,
    data: PathBuf,
    out: PathBuf,
    meter: Arc<Meter>,
}

/// Plays one machine's part to the end of the scenario, carrying on from any earlier start.
pub fn run(options: Options) -> anyhow::Result<()> {
    crate::run::raise_file_limit()?;
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(play(options));
    runtime.shutdown_background();
    result
}

async fn play(options: Options) -> anyhow::Result<()> {
    let scenario = Scenario::load(&options.scenario)?;
    let listed = read_addresses(&options.addresses)?;
    let (index, machines, phases) = (options.index, listed.len(), scenario.phases.len());
    ensure!(index < machines, "--index is {index}, but there are {machines} addresses");
    ensure!(options.skip_to <= Some(phases), "--skip-to must be at most {phases}, the last phase");
    let cells: usize = options.cells.unwrap_or(0).into();
    let usual = if cells > 0 { SITES * cells } else { (machines / 10).max(1) };
    let relays = options.relays.unwrap_or(usual);
    let storms = scenario.phases.iter().any(|it| matches!(it, scenario::Phase::Storm(_)));
    ensure!(relays > 0 || !storms, "a storm needs relays, where its backlog waits");
    ensure!(relays >= SITES * cells, "{cells} cells need `--relays {}` or more", SITES * cells);
    let has_forwarders = cells > 0 && relays > SITES * cells;
    ensure!(
        has_forwarders || !scenario.only_forwarders,
        "`only_forwarders` needs `--relays` beyond those of the cells"
    );
    let needs_cells = "`cold`, `outage` and [relay] are for a service, and need --cells";
    ensure!(cells > 0 || !scenario.needs_service(), needs_cells);
    let servers = service::servers(cells, relays.min(machines)).len();
    layout::Layout::new(0, machines.saturating_sub(servers), scenario.band)?;
    for folder in [&options.data, &options.out] {
        std::fs::create_dir_all(folder).with_context(|| format!("cannot make {folder:?}"))?;
    }
    if index > 0 {
        let gates = address(&listed[0], GATES_PORT_STEP);
        let absent = roll::answer(&gates, index, &options.out).await?;
        return Machine::new(options, scenario, listed, relays, &absent)?.run().await;
    }
    let gates = SocketAddr::new(options.listen, listed[0].1 + GATES_PORT_STEP);
    let patience = Duration::from_secs(scenario.patience_s);
    let (absent, listener) = roll::call(gates, machines as u64, patience, &options.out).await?;
    let file = options.out.join("gates.json");
    let machine = Machine::new(options, scenario.clone(), listed, relays, &absent)?;
    let hosts = machine.addresses.len() - machine.servers.len();
    let own_part = async {
        let result = machine.run().await;
        tokio::time::sleep(LINGER).await;
        result
    };
    tokio::select! {
        result = own_part => result,
        failure = Gates::keep(scenario, hosts, absent, file, listener) => failure,
    }
}

impl Machine {
    fn new(
        options: Options,
        scenario: Scenario,
        mut addresses: Vec<(String, u16)>,
        relays: usize,
        absent: &Absent,
    ) -> anyhow::Result<Self> {
        let Options { index, data, out, key_file, .. } = options;
        ensure!(!absent.contains(&(index as u64)), "the run began before this machine answered");
        let cells = options.cells.unwrap_or(0).into();
        let listed = service::servers(cells, relays);
        if let Some(server) = absent.first().and_then(|&place| listed.get(place as usize)) {
            ensure!(cells == 0, "the service lacks {server}, whose machine never started");
        }
        let [index, relays] = [index, relays].map(|it| it - absent.range(..it as u64).count());
        let mut places = 0..;
        addresses.retain(|_| places.next().is_some_and(|place| !absent.contains(&place)));
        let (machines, absent) = (addresses.len(), absent.len());
        let servers = service::servers(cells, relays);
        layout::Layout::new(0, machines - servers.len(), scenario.band)?;
        let fresh = Figures { index, machines, relays, cells, absent, ..Figures::default() };
        let contact = |(relay, addresses): (usize, &[(String, u16)])| Contact {
            key: PeerKey(relay_secret(&scenario, relay).public()),
            address: Some(known(addresses, index).map(|it| address(it, 0)).join("+")),
        };
        let dialled = relays - if scenario.only_forwarders { SITES * cells } else { 0 };
        let of_relays = &addresses[servers.len() - dialled..servers.len()];
        let of_each = of_relays.chunks(if cells == 0 { 1 } else { relays });
        Ok(Self {
            relays: of_each.enumerate().map(contact).collect(),
            servers,
            cells,
            key_file,
            listen: SocketAddr::new(options.listen, addresses[index].1),
            gates: address(&addresses[0], GATES_PORT_STEP),
            meter: Meter::open(&out, Figures { scenario: scenario.clone(), ..fresh })?,
            skip_to: options.skip_to.unwrap_or(0),
            scenario,
            addresses,
            index,
            data,
            out,
        })
    }

    async fn run(self) -> anyhow::Result<()> {
        match self.cells {
            _ if self.index >= self.servers.len() => host::run(self).await,
            0 => relay::run(self).await,
            _ => service::run(&self, &service::layout(&self.servers, &self.addresses)?).await,
        }
    }
}

/// The addresses that the machine `index` gives its phones. Machines take turns, as a name's answers would.
fn known<T>(addresses: &[T], index: usize) -> impl Iterator<Item = &T> {
    let count = addresses.len().min(KNOWN_MAX);
    addresses.iter().cycle().skip(index * count).take(count)
}

fn address((host, port): &(String, u16), port_step: u16) -> String {
    format!("{host}:{}", port + port_step)
}

/// A relay's key follows from the seed, so that a replaced machine is the same relay.
fn relay_secret(scenario: &Scenario, relay: usize) -> SigningSecret {
    SigningSecret::from_bytes(Hash::of("fleet relay", &(scenario.seed, relay)).0)
}

async fn bind(address: SocketAddr) -> anyhow::Result<tokio::net::TcpListener> {
    tokio::net::TcpListener::bind(address)
        .await
        .with_context(|| format!("cannot listen on {address}"))
}

fn read_addresses(path: &Path) -> anyhow::Result<Vec<(String, u16)>> {
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {path:?}"))?;
    let split = |address: &str| {
        let (host, port) = address.rsplit_once(':')?;
        Some((
            host.to_owned(),
            port.parse().ok().filter(|port| (1..=u16::MAX - PHONES_PORT_STEP).contains(port))?,
        ))
    };
    let addresses = text.trim_start_matches('\u{feff}').split_whitespace();
    addresses
        .map(|it| split(it).with_context(|| format!("{path:?}: {it:?} is not HOST:PORT")))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hosts_share_many_relays_evenly_and_each_knows_all_sites() {
        let relays = Vec::from_iter(0..18);
        let counts = (0..6).flat_map(|host| known(&relays, host)).counts();
        assert_eq!(Vec::from_iter(counts.into_values()), [5; 18]);
        assert_eq!(known(&relays, 1).counts_by(|relay| relay % SITES)[&2], 5);
        assert!(known(&relays[..4], 7).eq(&relays[..4]));
    }
}
