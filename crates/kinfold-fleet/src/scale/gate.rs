//! Starts each phase on all hosts together. Hosts tell the first machine that they are ready, and
//! it answers with the time at which the phase starts. It remembers its answers, so a host that
//! restarts rejoins the phase where the others are.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::scenario::{Phase, Scenario};
use super::{clock, records};

const POLL: Duration = Duration::from_millis(250);
/// A connection that has been silent for this long may be dead, and is made again.
const WAIT_MAX: Duration = Duration::from_secs(20);

/// The first machine's record of who is ready for what.
pub struct Gates {
    scenario: Scenario,
    /// The machines that are waited for.
    hosts: std::ops::Range<u64>,
    file: PathBuf,
    /// For each gate, who has come and when the last did.
    ready: Mutex<BTreeMap<u64, (BTreeSet<u64>, Instant)>>,
    starts_s: watch::Sender<BTreeMap<u64, u64>>,
}

/// The gate after the last phase. It differs from that of a phase which is added later.
pub fn last(scenario: &Scenario) -> u64 {
    u64::MAX - scenario.phases.len() as u64
}

/// Waits at a gate, and returns when it opens, in seconds since 1970.
pub async fn pass(address: &str, gate: u64, machine: usize) -> u64 {
    let ask = async || {
        let mut stream = TcpStream::connect(address).await?;
        stream.write_all([gate, machine as u64].map(u64::to_be_bytes).as_flattened()).await?;
        stream.read_u64().await
    };
    loop {
        match timeout(WAIT_MAX, ask()).await {
            Ok(Ok(start_s)) => return start_s,
            Ok(Err(_)) => sleep(POLL * 4).await,
            Err(_) => {}
        }
    }
}

impl Gates {
    /// Keeps the gates, with their record in `file`. It returns only on a failure.
    pub async fn keep(
        scenario: Scenario,
        hosts: std::ops::Range<u64>,
        file: PathBuf,
        listener: TcpListener,
    ) -> anyhow::Result<()> {
        let starts_s = watch::Sender::new(records::load(&file)?.unwrap_or_default());
        let gates = Arc::new(Self { scenario, hosts, file, ready: Mutex::default(), starts_s });
        let mut poll = tokio::time::interval(POLL);
        loop {
            tokio::select! {
                Ok((stream, _)) = listener.accept() => drop(tokio::spawn(gates.clone().answer(stream))),
                _ = poll.tick() => gates.open_due()?,
            }
        }
    }

    async fn answer(self: Arc<Self>, mut stream: TcpStream) -> anyhow::Result<()> {
        let ask = async { anyhow::Ok((stream.read_u64().await?, stream.read_u64().await?)) };
        let (gate, machine) = timeout(WAIT_MAX, ask).await??;
        let known = gate <= self.scenario.phases.len() as u64 || gate == last(&self.scenario);
        if known && self.hosts.contains(&machine) {
            let mut ready = self.ready.lock();
            let (hosts, latest) = ready.entry(gate).or_insert((BTreeSet::new(), Instant::now()));
            if hosts.insert(machine) {
                *latest = Instant::now();
            }
        }
        let mut starts_s = self.starts_s.subscribe();
        let open = starts_s.wait_for(|starts_s| starts_s.contains_key(&gate));
        let start_s = timeout(WAIT_MAX * 2, open).await??[&gate];
        Ok(stream.write_u64(start_s).await?)
    }

    /// A gate opens for the hosts that came to the last one, or once no more seem to be coming.
    /// Either way it needs two in three.
    fn open_due(&self) -> anyhow::Result<()> {
        let (all, ready) = ((self.hosts.end - self.hosts.start) as usize, self.ready.lock());
        let mut expected = all;
        for (&gate, (hosts, latest)) in ready.iter() {
            let overdue = latest.elapsed().as_secs() >= self.scenario.patience_s;
            let due = (hosts.len() >= expected || overdue) && 3 * hosts.len() >= 2 * all;
            expected = if 3 * hosts.len() >= 2 * all { hosts.len() } else { all };
            if due && !self.starts_s.borrow().contains_key(&gate) {
                let timed = self.scenario.phase(gate as usize);
                let timed = matches!(timed, Some(Phase::Load(_) | Phase::Storm(_)));
                let earliest_s =
                    clock::now_ms() / 1000 + if timed { self.scenario.lead_s } else { 1 };
                let mut starts_s = self.starts_s.borrow().clone();
                starts_s.insert(gate, earliest_s.next_multiple_of(self.scenario.tick_s));
                records::store(&self.file, &starts_s)?;
                self.starts_s.send_replace(starts_s);
            }
        }
        Ok(())
    }
}
