//! A machine that hosts phones: it takes them through set-up and then each phase.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use kinfold::{Hash, JournalId, Listener};

use super::layout::{Layout, Person, Position};
use super::ledger::{Ledger, Mark, Note};
use super::meter::Meter;
use super::phones::Phones;
use super::post::Post;
use super::sample::Samples;
use super::scenario::{Phase, Scenario};
use super::{
    Machine, PHONES_PORT_STEP, address, audit, bind, clock, drain, errands, gate, load, service,
    setup, storm,
};

/// How often a call that needs a relay is tried. Both mailboxes of a journal may be lost for good.
const ATTEMPTS_MAX: usize = 4;
const RETRY: Duration = Duration::from_secs(1);
/// How long a host that leaves the run tries to say so.
const FAREWELL: Duration = Duration::from_secs(5);

/// Everything that a host's tasks share.
pub struct Host {
    /// Its arguments.
    pub machine: Machine,
    /// Its group.
    pub layout: Layout,
    /// Its notes and its partners'.
    pub post: Arc<Post>,
    /// The phones that are open.
    pub phones: Phones,
    /// The histories of the sampled identities.
    pub samples: Samples,
}

/// A phase in progress.
#[derive(Clone, Copy)]
pub struct Stage {
    /// Its number.
    pub number: usize,
    /// Its start, in ms since 1970.
    pub start_ms: u64,
}

/// Runs the scenario. It fails if this host saw a promise broken.
pub async fn run(machine: Machine) -> anyhow::Result<()> {
    let (scenario, servers) = (&machine.scenario, machine.servers.len());
    let hosts = &machine.addresses[servers..];
    let layout = Layout::new(machine.index - servers, hosts.len(), scenario.band)?;
    let group: Vec<_> = hosts[layout.hosts.clone()].iter().map(|it| address(it, 0)).collect();
    let listener = bind(machine.listen).await?;
    let patience = Duration::from_secs(scenario.patience_s);
    let post = Post::start(&machine.data, layout.me, &group, listener, patience)?;
    let inbound = SocketAddr::new(machine.listen.ip(), machine.listen.port() + PHONES_PORT_STEP);
    let phones = Phones::new((servers == 0).then(|| Listener::bind(inbound)).transpose()?);
    let samples = Samples::open(&machine.out, layout.clone(), scenario.sampled)?;
    let host = Arc::new(Host { machine, layout, post, phones, samples });
    host.restate_holdings().await?;
    tokio::spawn(errands::run(host.clone()));
    let ticks = tokio::spawn(tick(host.clone()));
    tokio::select! {
        result = phases(&host) => result?,
        failure = ticks => failure??,
    }
    let violations = host.meter().violations();
    ensure!(violations == 0, "{violations} violations; `kinfold fleet report` lists them");
    Ok(())
}

async fn tick(host: Arc<Host>) -> anyhow::Result<()> {
    loop {
        let time_s = Meter::next_tick(host.scenario().tick_s).await;
        host.post.sync().await?;
        let meter = host.meter().clone();
        tokio::task::spawn_blocking(move || meter.end_tick(time_s)).await??;
    }
}

async fn phases(host: &Arc<Host>) -> anyhow::Result<()> {
    let Machine { scenario, meter, skip_to, .. } = &host.machine;
    if host.machine.cells > 0 && !host.has_reached(Mark::Finished(0)) {
        service::await_relays(&host.machine).await?;
    }
    for number in 0..=scenario.phases.len() {
        if host.has_reached(Mark::Finished(number)) {
            continue;
        }
        if (1..*skip_to).contains(&number) {
            meter.cut_short(number);
        } else {
            let start_s = pass_gate(host, number as u64, number.checked_sub(1)).await;
            meter.edit(number, |figures| figures.start_s = start_s);
            let name = gate::announce(scenario, number, start_s);
            let result = phase(host, Stage { number, start_ms: start_s * 1000 }).await;
            if let Err(error) = &result {
                leave(host, number, error).await?;
            }
            result.with_context(|| format!("phase {number} ({name})"))?;
            meter.edit(number, |figures| figures.end_s = Some(clock::now_ms().div_ceil(1000)));
        }
        audit::total(host);
        meter.store()?;
        host.post.sync_copies()?;
        host.reach(Mark::Finished(number)).await?;
    }
    Meter::next_tick(scenario.tick_s).await;
    pass_gate(host, gate::last(scenario), Some(scenario.phases.len())).await;
    audit::total(host);
    meter.store()
}

/// Comes to a gate for the whole group, once each partner has finished the phase `before` or is
/// gone. So a lost host holds up nobody but its partners, and those only once.
async fn pass_gate(host: &Host, gate: u64, before: Option<usize>) -> u64 {
    if let Some(number) = before {
        host.gather(number, Mark::Finished(number)).await;
    }
    gate::pass(&host.machine.gates, gate, host.layout.hosts.clone()).await
}

/// Records why this host stops. If set-up failed, the whole group stops, and says so at the gates.
async fn leave(host: &Host, phase: usize, why: &anyhow::Error) -> anyhow::Result<()> {
    host.meter().trouble(why);
    host.meter().store()?;
    if phase == 0 {
        let tell = pass_gate(host, gate::last(host.scenario()), None);
        tokio::time::timeout(FAREWELL, tell).await.ok();
    }
    Ok(())
}

async fn phase(host: &Arc<Host>, stage: Stage) -> anyhow::Result<()> {
    let phase = host.scenario().phase(stage.number);
    // A load uses the time until its start to open the phones that are online then.
    if !matches!(phase, Some(Phase::Load(_) | Phase::Storm(_))) {
        clock::sleep_until(stage.start_ms).await;
    }
    match phase {
        None => setup::run(host, stage).await,
        Some(Phase::Load(settings)) => load::run(host, stage, settings, 0).await,
        Some(Phase::Backlog(settings)) => storm::backlog(host, stage, settings).await,
        Some(Phase::Storm(settings)) => storm::run(host, stage, settings).await,
        Some(Phase::Fill {}) => storm::fill(host, stage).await,
        Some(Phase::Drain { seconds }) => drain::run(host, stage, *seconds).await,
        Some(Phase::Restore { identities, seconds }) => {
            errands::lose_devices(host, *identities).await?;
            drain::run(host, stage, *seconds).await
        }
        Some(Phase::Cold { seconds }) => {
            clock::sleep_until(stage.start_ms + seconds * 1000).await;
            Ok(())
        }
        Some(Phase::Audit {}) => audit::run(host, stage).await,
    }
}

impl Host {
    /// The scenario.
    pub fn scenario(&self) -> &Scenario {
        &self.machine.scenario
    }

    /// The figures.
    pub fn meter(&self) -> &Arc<Meter> {
        &self.machine.meter
    }

    /// The address of a host of the group.
    pub fn partner(&self, at: Position) -> &(String, u16) {
        &self.machine.addresses
            [self.machine.servers.len() + self.layout.hosts.start + usize::from(at)]
    }

    /// The seed of one phase in this group.
    pub fn seed(&self, stage: Stage) -> Hash {
        Hash::of("fleet phase", &(self.scenario().seed, self.layout.hosts.start, stage.number))
    }

    /// The phase that this host is in, or is waiting for.
    pub fn phase_now(&self) -> usize {
        let last = self.scenario().phases.len();
        (0..last).find(|&number| !self.has_reached(Mark::Finished(number))).unwrap_or(last)
    }

    /// A person's journal.
    pub fn journal(&self, person: Person) -> anyhow::Result<JournalId> {
        let journal = self.post.ledger().invitations.get(&person).map(|it| it.device.journal);
        journal.context("an identity was never set up")
    }

    /// Whether a `fill` phase gives this person the full data. These are the last of each host.
    pub fn is_full(&self, person: Person) -> bool {
        let mirrored = Person { index: self.scenario().identities - 1 - person.index, ..person };
        self.layout.rank(mirrored) < self.scenario().full
    }

    /// Whether this host has come to a mark, now or before a restart.
    pub fn has_reached(&self, mark: Mark) -> bool {
        self.post.ledger().reached(self.layout.me, mark)
    }

    /// Tells the group that this host has come to a mark.
    pub async fn reach(&self, mark: Mark) -> anyhow::Result<()> {
        self.post.publish(Note::Reached(mark)).await
    }

    /// Comes to a mark of a phase, and waits for each partner that is still in that phase.
    pub async fn meet(&self, stage: Stage, mark: Mark) -> anyhow::Result<()> {
        self.reach(mark).await?;
        self.gather(stage.number, mark).await;
        Ok(())
    }

    async fn gather(&self, phase: usize, mark: Mark) {
        let there = |ledger: &Ledger, host| {
            let marks = [mark, Mark::Finished(phase)];
            ledger.gone.contains(&host) || marks.iter().any(|&mark| ledger.reached(host, mark))
        };
        self.post.until(|ledger| self.layout.positions().all(|host| there(ledger, host))).await;
    }

    /// Tries until it works, and records each failure.
    pub async fn insist<T, F>(&self, call: impl Fn() -> F) -> T
    where
        F: Future<Output = anyhow::Result<T>>,
    {
        loop {
            if let Some(result) = self.attempt(&call).await {
                return result;
            }
        }
    }

    /// The same, but only a few times.
    pub async fn attempt<T, F>(&self, call: impl Fn() -> F) -> Option<T>
    where
        F: Future<Output = anyhow::Result<T>>,
    {
        for _ in 0..ATTEMPTS_MAX {
            match call().await {
                Ok(result) => return Some(result),
                Err(error) => self.meter().trouble(&error),
            }
            tokio::time::sleep(RETRY).await;
        }
        None
    }

    /// Records a failure that is not worth another try.
    pub fn tolerate(&self, result: anyhow::Result<()>) {
        if let Err(error) = result {
            self.meter().trouble(&error);
        }
    }
}
