//! A machine that is a relay.

use kinfold::{Admission, Counters, Relay, RelayOptions};

use super::meter::Meter;
use super::records::Column;
use super::{Machine, gate, relay_secret};

/// Runs a relay with its default limits until the hosts have finished.
pub async fn run(machine: Machine) -> anyhow::Result<()> {
    let mut options = RelayOptions::new(&machine.data);
    // One machine stands for thousands of phones.
    options.address_connections_max = usize::MAX;
    let secret = relay_secret(&machine.scenario, machine.index);
    std::fs::write(&options.key_file, hex::encode(secret.to_bytes()))?;
    (options.listen, options.admission) = (machine.listen, Some(Admission::Open));
    options.relays = machine.relays.clone();
    let relay = Relay::start(options).await?;
    tokio::select! {
        result = gate::follow(&machine, async |_, _| Ok(())) => result.and(Ok(relay.close().await?)),
        failure = measure(&machine, &relay) => failure,
    }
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
