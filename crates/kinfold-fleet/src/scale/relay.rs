//! A machine that is a relay. The first one also keeps the gates.

use std::net::SocketAddr;
use std::time::Duration;

use kinfold::{Counters, Relay, RelayOptions};

use super::gate::{self, Gates};
use super::meter::Meter;
use super::records::Column;
use super::{Machine, bind, relay_secret};

/// How long the last gate stays open for machines that are just making their connection again.
const LINGER: Duration = Duration::from_secs(2);

/// Runs a relay with its default limits until the hosts have finished.
pub async fn run(machine: Machine) -> anyhow::Result<()> {
    let mut options = RelayOptions::new(&machine.data);
    let secret = relay_secret(&machine.scenario, machine.index);
    std::fs::write(&options.key_file, hex::encode(secret.to_bytes()))?;
    options.listen = machine.listen;
    options.relays = machine.relays.clone();
    let relay = Relay::start(options).await?;
    let finished = async {
        gate::pass(&machine.gates, gate::last(&machine.scenario), machine.index).await;
        tokio::time::sleep(LINGER).await;
    };
    tokio::select! {
        () = finished => Ok(relay.close().await?),
        failure = measure(&machine, &relay) => failure,
        failure = keep_gates(&machine), if machine.index == 0 => failure,
    }
}

async fn keep_gates(machine: &Machine) -> anyhow::Result<()> {
    let listener = bind(SocketAddr::new(machine.listen.ip(), machine.listen.port() + 1)).await?;
    let hosts = machine.relays.len() as u64..machine.addresses.len() as u64;
    Gates::keep(machine.scenario.clone(), hosts, machine.out.join("gates.json"), listener).await
}

async fn measure(machine: &Machine, relay: &Relay) -> anyhow::Result<()> {
    let (meter, mut before) = (&machine.meter, Counters::default());
    loop {
        let time_s = Meter::next_tick(machine.scenario.tick_s).await;
        match relay.counters().await {
            Ok(now) => {
                meter.add(Column::Stored, now.facts_stored.saturating_sub(before.facts_stored));
                meter.add(Column::Busy, now.busy_sent.saturating_sub(before.busy_sent));
                before = now;
            }
            Err(error) => meter.trouble(&error.into()),
        }
        meter.end_tick(time_s)?;
    }
}
