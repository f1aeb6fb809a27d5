//! A machine that is one server of a service, on its real program.

use std::net::{SocketAddr, ToSocketAddrs};
use std::time::Duration;

use anyhow::{Context, ensure};
use itertools::Itertools;
use tokio::net::TcpStream;
use tokio::task::block_in_place;
use tokio::time::{sleep, timeout};

use super::meter::Meter;
use super::records::{Column, Row};
use super::scenario::{Loss, Outage, Phase};
use super::{Machine, address, bind, clock, gate, relay_secret, secrets};
use crate::sites::lone::Lone;
use crate::sites::{Layout, Plan, Server};

/// How long hosts wait for a new service.
const START_MAX: Duration = Duration::from_secs(300);
const POLL: Duration = Duration::from_secs(1);
/// How long a relay that has run before waits for new settings.
const SETTINGS_WAIT: Duration = Duration::from_secs(5);
/// The share of a `cold` phase after which a server that joins it is no longer started again.
const COLD_SHARE: f64 = 0.25;
/// The running totals that a relay's metrics give.
const METRICS: [(&str, Column); 6] = [
    ("kinfold_tcp_sent_bytes_total ", Column::SentBytes),
    ("kinfold_facts_stored_total ", Column::Stored),
    ("kinfold_busy_sent_total ", Column::Busy),
    ("kinfold_rounds_total ", Column::Rounds),
    ("kinfold_pulls_total ", Column::Pulls),
    ("kinfold_statements_stored_total ", Column::Statements),
];

/// What each of the first machines is. With no cells they are all separate relays. The first of
/// all keeps the gates, so in a service it is the one that is in no site.
pub fn servers(cells: usize, relays: usize) -> Vec<Server> {
    (cells > 0)
        .then_some(Server::Bucket)
        .into_iter()
        .chain((0..relays).map(Server::Relay))
        .collect()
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
            await_listener(address).await;
        }
    };
    timeout(START_MAX, all).await.context("the service has not started")
}

/// Runs this machine's server until the hosts have finished.
pub(super) async fn run(machine: &Machine, layout: &Layout) -> anyhow::Result<()> {
    let server = machine.servers[machine.index];
    let (allowed, listed) = (machine.listen.ip(), layout.host(server));
    ensure!(allowed.is_unspecified() || allowed == listed, "{server} needs --listen {listed}");
    let (dir, key) = (machine.data.join("service"), secrets::key(machine)?);
    if let Server::Relay(index) = server {
        let first = address(&machine.addresses[0], 0);
        let fetch = secrets::fetch(&first, index, &key);
        let files = match Lone::has_files(&dir, index) {
            true => timeout(SETTINGS_WAIT, fetch).await.unwrap_or(Ok(Vec::new()))?,
            false => fetch.await?,
        };
        let lone = Lone::relay(&dir, layout, index, files)?;
        block_in_place(|| lone.start())?;
        return serve(machine, &lone).await;
    }
    let plan = plan(machine);
    let service_key = hex::encode(relay_secret(&machine.scenario, 0).to_bytes());
    let lone = Lone::bucket(&dir, layout, &plan, &service_key)?;
    // Relays get their files only once the bucket is there.
    block_in_place(|| lone.start())?;
    let listener = bind(machine.listen).await?;
    let note_starts = async {
        for index in 0..plan.relays {
            await_listener(layout.relay(index)).await;
            lone.note_started(index)?;
        }
        Ok(())
    };
    tokio::select! {
        result = serve(machine, &lone) => result,
        Err(failure) = note_starts => Err(failure),
        never = secrets::hand_out(listener, &key, |index| lone.files_for(index)) => match never {},
    }
}

fn plan(machine: &Machine) -> Plan {
    // One machine stands for thousands of phones.
    let mut relay_settings = toml::toml! {
        admission = "open"
        address_connections_max = 1_000_000
    };
    crate::generate::merge(&mut relay_settings, machine.scenario.relay.clone());
    let relays = machine.servers.len() - 1;
    Plan { bucket: true, relay_settings, ..Plan::of_twins(machine.cells, relays) }
}

async fn await_listener(address: impl tokio::net::ToSocketAddrs + Copy) {
    while TcpStream::connect(address).await.is_err() {
        sleep(POLL).await;
    }
}

async fn serve(machine: &Machine, lone: &Lone<'_>) -> anyhow::Result<()> {
    let site = machine.servers[machine.index].site();
    let part = async |phase: &Phase, start_ms| match (phase, phase.outage()) {
        (Phase::Cold { seconds }, _) => chill(lone, start_ms, *seconds).await,
        (_, Some(outage)) if site == Some(outage.site) => suffer(lone, outage, start_ms).await,
        _ => Ok(()),
    };
    tokio::select! {
        result = gate::follow(machine, part) => result,
        failure = measure(machine, lone) => failure,
    }
}

/// Starts the server again with empty caches, unless the time for that is past.
async fn chill(lone: &Lone<'_>, start_ms: u64, seconds: u64) -> anyhow::Result<()> {
    if clock::now_ms() > clock::after(start_ms, seconds as f64 * COLD_SHARE) {
        return Ok(());
    }
    clock::sleep_until(start_ms).await;
    block_in_place(|| lone.kill().and_then(|()| lone.uncache()).and_then(|()| lone.run()))
}

async fn suffer(lone: &Lone<'_>, outage: Outage, start_ms: u64) -> anyhow::Result<()> {
    let down_ms = start_ms + outage.at_s * 1000;
    let up_ms = down_ms + outage.seconds * 1000;
    if clock::now_ms() > up_ms {
        return Ok(());
    }
    clock::sleep_until(down_ms).await;
    block_in_place(|| match outage.state {
        Loss::Down => lone.kill(),
        Loss::Frozen => lone.freeze(),
        Loss::Empty => lone.empty(),
    })?;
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
