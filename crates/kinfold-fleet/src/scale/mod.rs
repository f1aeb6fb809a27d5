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
mod owner;
mod phones;
mod post;
pub mod records;
mod relay;
mod sample;
pub mod scenario;
mod schedule;
mod setup;
mod storm;

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use kinfold::crypto::SigningSecret;
use kinfold::{Contact, Hash, PeerKey};

use meter::Meter;
use records::Figures;
use scenario::Scenario;

/// The arguments of `fleet machine`.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// The scenario, in TOML. Every machine gets the same one
    pub scenario: PathBuf,
    /// A file with each machine's HOST:PORT on a line, relays first. The first also uses PORT + 1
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
    /// How many of the addresses are relays [default: a tenth]
    #[arg(long)]
    pub relays: Option<usize>,
    /// The interface to listen on. Hosts do not authenticate each other, so keep it private
    #[arg(long, default_value_t = Ipv4Addr::LOCALHOST.into())]
    pub listen: IpAddr,
}

/// What every part of a machine knows.
struct Machine {
    scenario: Scenario,
    addresses: Vec<String>,
    index: usize,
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
    let machine = Machine::new(options)?;
    crate::run::raise_file_limit()?;
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(async {
        if machine.index < machine.relays.len() {
            relay::run(machine).await
        } else {
            host::run(machine).await
        }
    });
    runtime.shutdown_background();
    result
}

impl Machine {
    fn new(options: Options) -> anyhow::Result<Self> {
        let Options { index, data, out, .. } = options;
        let scenario = Scenario::load(&options.scenario)?;
        let parts = read_addresses(&options.addresses)?;
        let addresses: Vec<_> = parts.iter().map(|(host, port)| format!("{host}:{port}")).collect();
        let machines = addresses.len();
        ensure!(index < machines, "--index is {index}, but there are {machines} addresses");
        let relays = options.relays.unwrap_or((machines / 10).max(1));
        ensure!(relays > 0, "--relays must be at least 1");
        layout::Layout::new(0, machines.saturating_sub(relays), scenario.band)?;
        for folder in [&data, &out] {
            std::fs::create_dir_all(folder).with_context(|| format!("cannot make {folder:?}"))?;
        }
        let fresh =
            Figures { index, machines, relays, scenario: scenario.clone(), ..Figures::default() };
        let contact = |relay: usize| Contact {
            key: PeerKey(relay_secret(&scenario, relay).public()),
            address: Some(addresses[relay].clone()),
        };
        Ok(Self {
            relays: (0..relays).map(contact).collect(),
            listen: SocketAddr::new(options.listen, parts[index].1),
            gates: format!("{}:{}", parts[0].0, parts[0].1 + 1),
            meter: Meter::open(&out, fresh)?,
            scenario,
            addresses,
            index,
            data,
            out,
        })
    }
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
        Some((host.to_owned(), port.parse().ok().filter(|port| (1..u16::MAX).contains(port))?))
    };
    let addresses = text.trim_start_matches('\u{feff}').split_whitespace();
    addresses
        .map(|it| split(it).with_context(|| format!("{path:?}: {it:?} is not HOST:PORT")))
        .collect()
}
