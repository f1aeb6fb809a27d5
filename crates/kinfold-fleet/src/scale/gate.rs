//! Starts each phase on all hosts together. Hosts tell the first machine that their group is
//! ready, and it answers with the time at which the phase starts. It remembers its answers, so a
//! host that restarts rejoins the phase where the others are.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::roll::Absent;
use super::scenario::{Phase, Scenario};
use super::{Machine, clock, records};

const POLL: Duration = Duration::from_millis(250);
/// A connection that has been silent for this long may be dead, and is made again.
const WAIT_MAX: Duration = Duration::from_secs(20);
const MESSAGE_BYTES_MAX: u64 = 1 << 20;

/// What the first machine is asked.
#[derive(Serialize, Deserialize)]
pub enum Question {
    /// The machine with this place in the list of addresses is running. Who is not?
    Present(u64),
    /// These hosts have come to this gate, or are lost. When does it open?
    Ready(u64, Range<usize>),
    /// What does the folder of the relay with this index hold?
    Files(usize),
}

/// The first machine's record of who is ready for what.
pub struct Gates {
    scenario: Scenario,
    absent: Absent,
    file: PathBuf,
    progress: Mutex<Progress>,
    starts_s: watch::Sender<BTreeMap<u64, u64>>,
}

struct Progress {
    /// For each host, the furthest gate that it has come to.
    furthest: Vec<Option<u64>>,
    /// The gates that someone has come to.
    asked: BTreeSet<u64>,
    /// Hosts that missed a gate. They are not waited for until they come to one again.
    excused: BTreeSet<usize>,
    /// When a host last came further.
    latest: Instant,
}

/// The gate after the last phase. It differs from that of a phase which is added later.
pub fn last(scenario: &Scenario) -> u64 {
    u64::MAX - scenario.phases.len() as u64
}

/// Waits at a gate for `hosts`, and returns when it opens, in seconds since 1970.
pub async fn pass(address: &str, gate: u64, hosts: Range<usize>) -> u64 {
    ask(address, &Question::Ready(gate, hosts)).await
}

/// On a server: plays its `part` in each phase, given the start in ms, until the hosts have finished.
pub(super) async fn follow(
    Machine { gates, scenario, skip_to, .. }: &Machine,
    part: impl AsyncFn(&Phase, u64) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    for number in (0..=scenario.phases.len()).filter(|it| !(1..*skip_to).contains(it)) {
        let start_s = pass(gates, number as u64, 0..0).await;
        announce(scenario, number, start_s);
        if let Some(phase) = scenario.phase(number) {
            part(phase, start_s * 1000).await?;
        }
    }
    pass(gates, last(scenario), 0..0).await;
    Ok(())
}

/// Prints when a phase starts, so that a script can time its faults, and returns the phase's name.
pub fn announce(scenario: &Scenario, number: usize, start_s: u64) -> String {
    let name = scenario.phase(number).map_or("set-up".into(), Phase::to_string);
    eprintln!("phase {number} ({name}) starts at {start_s}");
    name
}

/// Asks the first machine until it answers.
pub async fn ask<T: DeserializeOwned>(address: &str, question: &Question) -> T {
    let attempt = async || {
        let mut stream = TcpStream::connect(address).await?;
        write(&mut stream, question).await?;
        read(&mut stream).await
    };
    loop {
        match timeout(WAIT_MAX, attempt()).await {
            Ok(Ok(answer)) => return answer,
            Ok(Err(_)) => sleep(POLL * 4).await,
            Err(_) => {}
        }
    }
}

/// Reads a question.
pub async fn hear(mut stream: TcpStream) -> anyhow::Result<(TcpStream, Question)> {
    let question = timeout(WAIT_MAX, read(&mut stream)).await??;
    Ok((stream, question))
}

/// Sends an answer, unless it takes so long that the question has been asked again.
pub async fn reply(
    mut stream: TcpStream,
    answer: impl Future<Output = anyhow::Result<impl Serialize>>,
) -> anyhow::Result<()> {
    write(&mut stream, &timeout(WAIT_MAX, answer).await??).await
}

impl Gates {
    /// Keeps the gates for this many hosts, with their record in `file`. It returns only on a
    /// failure.
    pub async fn keep(
        scenario: Scenario,
        hosts: usize,
        absent: Absent,
        file: PathBuf,
        listener: TcpListener,
    ) -> anyhow::Result<()> {
        let starts_s = watch::Sender::new(records::load(&file)?.unwrap_or_default());
        let progress = Mutex::new(Progress::new(hosts));
        let gates = Arc::new(Self { scenario, absent, file, progress, starts_s });
        let mut poll = tokio::time::interval(POLL);
        loop {
            tokio::select! {
                Ok((stream, _)) = listener.accept() => drop(tokio::spawn(gates.clone().answer(stream))),
                _ = poll.tick() => gates.open_due()?,
            }
        }
    }

    async fn answer(self: Arc<Self>, stream: TcpStream) -> anyhow::Result<()> {
        let (stream, question) = hear(stream).await?;
        let Question::Ready(gate, hosts) = question else {
            return reply(stream, async { Ok(&self.absent) }).await;
        };
        if gate <= self.scenario.phases.len() as u64 || gate == last(&self.scenario) {
            self.progress.lock().arrive(gate, hosts);
        }
        let mut starts_s = self.starts_s.subscribe();
        let open = async { Ok(starts_s.wait_for(|all| all.contains_key(&gate)).await?[&gate]) };
        reply(stream, open).await
    }

    fn open_due(&self) -> anyhow::Result<()> {
        let (mut starts_s, mut progress) = (self.starts_s.borrow().clone(), self.progress.lock());
        let closed = progress.asked.iter().copied().find(|gate| !starts_s.contains_key(gate));
        let Some(gate) = closed else { return Ok(()) };
        let mut patience_s = self.scenario.patience_s;
        // The relays end at the last gate, and a group that is behind may need them for a drain.
        if gate == last(&self.scenario) {
            progress.excused.clear();
            patience_s += self.scenario.drain_s_max();
        }
        if !progress.opens(gate, Duration::from_secs(patience_s)) {
            return Ok(());
        }
        let timed = self.scenario.phase(gate as usize);
        let timed = matches!(timed, Some(Phase::Load(_) | Phase::Storm(_)));
        let earliest_s = clock::now_ms() / 1000 + if timed { self.scenario.lead_s } else { 1 };
        starts_s.insert(gate, earliest_s.next_multiple_of(self.scenario.tick_s));
        records::store(&self.file, &starts_s)?;
        self.starts_s.send_replace(starts_s);
        Ok(())
    }
}

impl Progress {
    fn new(hosts: usize) -> Self {
        let (asked, excused) = Default::default();
        Self { furthest: vec![None; hosts], asked, excused, latest: Instant::now() }
    }

    fn arrive(&mut self, gate: u64, hosts: Range<usize>) {
        self.asked.insert(gate);
        for (host, furthest) in self.furthest.iter_mut().enumerate() {
            if hosts.contains(&host) && *furthest < Some(gate) {
                (*furthest, self.latest) = (Some(gate), Instant::now());
                self.excused.remove(&host);
            }
        }
    }

    /// Whether a gate opens now: all who are waited for have come, or no more seem to be coming.
    /// Either way it needs two in three.
    fn opens(&mut self, gate: u64, patience: Duration) -> bool {
        let hosts = 0..self.furthest.len();
        let missing: BTreeSet<_> = hosts.filter(|&it| self.furthest[it] < Some(gate)).collect();
        let due = missing.is_subset(&self.excused) || self.latest.elapsed() >= patience;
        let opens = due && 3 * missing.len() <= self.furthest.len();
        if opens {
            (self.excused, self.latest) = (missing, Instant::now());
        }
        opens
    }
}

/// Each side sends one message, and then ends its half of the connection.
async fn write(stream: &mut TcpStream, message: &impl Serialize) -> anyhow::Result<()> {
    stream.write_all(&serde_json::to_vec(message)?).await?;
    Ok(stream.shutdown().await?)
}

async fn read<T: DeserializeOwned>(stream: &mut TcpStream) -> anyhow::Result<T> {
    let mut bytes = Vec::new();
    stream.take(MESSAGE_BYTES_MAX).read_to_end(&mut bytes).await?;
    Ok(serde_json::from_slice(&bytes)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_silent_group_is_waited_for_once_and_one_that_left_never() {
        let (mut progress, long) = (Progress::new(40), Duration::MAX);
        progress.arrive(1, 0..20);
        assert!(!progress.opens(1, Duration::ZERO), "half are too few");
        progress.arrive(u64::MAX, 20..30);
        assert!(!progress.opens(1, long));
        assert!(progress.opens(1, Duration::ZERO));
        progress.arrive(2, 0..20);
        assert!(progress.opens(2, long));
        progress.arrive(2, 30..40);
        progress.arrive(3, 0..20);
        assert!(!progress.opens(3, long), "it is back");
    }
}
