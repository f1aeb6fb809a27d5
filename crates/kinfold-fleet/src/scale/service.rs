//! A machine that is one server of a service, on its real program.

use std::net::{SocketAddr, ToSocketAddrs};
use std::time::Duration;

use anyhow::{Context, ensure};
use itertools::Itertools;
use tokio::net::TcpStream;
use tokio::task::block_in_place;
use tokio::time::{sleep, timeout};

use super::meter::Meter;
use super::records::{self, Column, Row};
use super::scenario::{Outage, Phase};
use super::{Machine, clock, gate, relay_secret, secrets};
use crate::relaying::SITES;
use crate::sites::lone::{Lone, Shared};
use crate::sites::{Layout, Server};

/// It is there once the server has done its part in founding the service.
const FOUNDED_FILE: &str = "founded";
/// How long hosts wait for a new service.
const START_MAX: Duration = Duration::from_secs(300);
const POLL: Duration = Duration::from_secs(1);
/// The share of a `cold` phase in which the databases write their pages out.
const CHECKPOINT_SHARE: f64 = 0.25;
/// The running totals that a relay's metrics give.
const METRICS: [(&str, Column); 3] = [
    ("kinfold_tcp_sent_bytes_total ", Column::SentBytes),
    ("kinfold_facts_stored_total ", Column::Stored),
    ("kinfold_busy_sent_total ", Column::Busy),
];

/// What each of the first machines is. With no cells they are all separate relays. The first of
/// all keeps the gates, so in a service it is the one that is in no site.
pub fn servers(cells: usize, relays: usize) -> Vec<Server> {
    let copies = (0..cells).cartesian_product(0..SITES);
    let stores = [Server::Bucket].into_iter().chain((0..SITES).map(Server::Etcd));
    let stores = stores.chain(copies.map(|(cell, site)| Server::Copy { cell, site }));
    stores.filter(|_| cells > 0).chain((0..relays).map(Server::Relay)).collect()
}

/// Looks up each server's address.
pub fn layout(servers: &[Server], addresses: &[(String, u16)]) -> anyhow::Result<Layout> {
    let look_up = |(&server, address): (&Server, &(String, u16))| {
        let found = address.to_socket_addrs().ok().and_then(|mut it| it.find(SocketAddr::is_ipv4));
        anyhow::Ok((server, found.with_context(|| format!("{:?} has no IPv4 address", address.0))?))
    };
    Layout::listed(servers.iter().zip(addresses).map(look_up).try_collect()?)
}

/// Waits until every relay listens.
pub(super) async fn await_relays(machine: &Machine) -> anyhow::Result<()> {
    let all = async {
        for address in machine.relays.iter().flat_map(|service| service.addresses()) {
            while TcpStream::connect(address).await.is_err() {
                sleep(POLL).await;
            }
        }
    };
    timeout(START_MAX, all).await.context("the service has not started")
}

/// Runs this machine's server until the hosts have finished.
pub(super) async fn run(machine: &Machine, layout: &Layout) -> anyhow::Result<()> {
    let (server, scenario) = (machine.servers[machine.index], &machine.scenario);
    let (allowed, listed) = (machine.listen.ip(), layout.host(server));
    ensure!(allowed.is_unspecified() || allowed == listed, "{server} needs --listen {listed}");
    // One machine stands for thousands of phones.
    let mut relay_settings = toml::toml! {
        admission = "open"
        address_connections_max = 1_000_000
    };
    crate::generate::merge(&mut relay_settings, scenario.relay.clone());
    let shared = Shared {
        layout,
        secrets: secrets::get(machine, layout).await?,
        cells: machine.cells,
        key: hex::encode(relay_secret(scenario, 0).to_bytes()),
        relay_settings: &relay_settings,
        postgres_settings: &scenario.postgres,
    };
    let lone = Lone::new(server, &machine.data.join("service"), shared)?;
    let founded = machine.data.join(FOUNDED_FILE);
    block_in_place(|| if founded.exists() { lone.run() } else { lone.found() })?;
    records::store_bytes(&founded, &[])?;
    let part = async |phase: &Phase, start_ms| match (phase, phase.outage()) {
        (Phase::Cold { seconds }, _) if !matches!(server, Server::Etcd(_)) => {
            let kill_ms = clock::after(start_ms, *seconds as f64 * CHECKPOINT_SHARE);
            chill(machine, &lone, start_ms, kill_ms).await
        }
        (_, Some(outage)) if server.site() == Some(outage.site) => {
            suffer(&lone, outage, start_ms).await
        }
        _ => Ok(()),
    };
    tokio::select! {
        result = gate::follow(machine, part) => result,
        failure = measure(machine, &lone) => failure,
    }
}

/// Starts the server again with empty caches, unless the time for that is past.
async fn chill(
    machine: &Machine,
    lone: &Lone<'_>,
    start_ms: u64,
    kill_ms: u64,
) -> anyhow::Result<()> {
    if clock::now_ms() > kill_ms {
        return Ok(());
    }
    clock::sleep_until(start_ms).await;
    // A standby's checkpoint reaches only as far as the primary's last one.
    while clock::now_ms() < kill_ms {
        if let Err(error) = block_in_place(|| lone.checkpoint()) {
            machine.meter.trouble(&error);
        }
        sleep(POLL).await;
    }
    block_in_place(|| lone.kill().and_then(|()| lone.uncache()).and_then(|()| lone.run()))
}

async fn suffer(lone: &Lone<'_>, outage: Outage, start_ms: u64) -> anyhow::Result<()> {
    let down_ms = start_ms + outage.at_s * 1000;
    let up_ms = down_ms + outage.seconds * 1000;
    if clock::now_ms() > up_ms {
        return Ok(());
    }
    clock::sleep_until(down_ms).await;
    block_in_place(|| lone.kill())?;
    clock::sleep_until(up_ms).await;
    block_in_place(|| lone.run())
}

async fn measure(machine: &Machine, lone: &Lone<'_>) -> anyhow::Result<()> {
    let (meter, mut before) = (&machine.meter, Row::default());
    let mut cpu_ms = 0;
    loop {
        let time_s = Meter::next_tick(machine.scenario.tick_s).await;
        block_in_place(|| {
            let (usage, metrics) = (lone.usage()?, lone.metrics().unwrap_or_default());
            let more_ms = ((usage.cpu_seconds * 1000.0) as u64).saturating_sub(cpu_ms);
            cpu_ms += more_ms;
            meter.add(Column::CpuMs, more_ms);
            for (name, column) in METRICS {
                let total = metrics.lines().find_map(|line| line.strip_prefix(name)?.parse().ok());
                let Some(total) = total else { continue };
                let earlier = std::mem::replace(&mut before[column as usize], total);
                // A total that has fallen is that of a relay that started again.
                meter.add(column, total.checked_sub(earlier).unwrap_or(total));
            }
            meter.add(Column::ResidentKib, usage.peak_rss_bytes / 1024);
            meter.add(Column::DiskBytes, lone.disk_bytes());
            meter.end_tick(time_s)
        })?;
    }
}
