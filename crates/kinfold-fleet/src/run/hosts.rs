//! The runner's hold on its hosts: it shares out the script, sets up, and carries letters.

use std::collections::{BTreeSet, HashMap};
use std::sync::mpsc::{Receiver, channel};
use std::thread;
use std::time::Duration;

use anyhow::{Context, bail};
use kinfold::{Config, PeerKey};

use super::Options;
use super::child::Child;
use super::clock::Clock;
use super::folder::Folder;
use super::handset;
use super::host::{Change, Cue, Load, Order, Report, Tenant};
use crate::history::Event;
use crate::script::{Identity, Script, Window};

/// Each open phone has a thread. glibc would give each an arena, and in time every arena would keep
/// as much as the largest guardian had needed.
const ARENAS: (&str, &str) = ("MALLOC_ARENA_MAX", "16");

/// Identities set up together. All their phones are open at once, which bounds the sockets.
const SETUP_BATCH: usize = 64;
/// How long the hosts may stay silent while the runner waits for them.
const SILENCE_MAX: Duration = Duration::from_secs(120);

/// All hosts of a run.
pub struct Hosts<'a> {
    children: Vec<Child>,
    host_of: HashMap<&'a str, usize>,
    /// Each host's messages, then `None` when it is gone.
    reports: Receiver<(usize, Option<Report>)>,
    /// The phones that have yet to report [`handset::Report::Done`].
    awaited: BTreeSet<String>,
    stats: Vec<Event>,
    lag: f64,
}

impl<'a> Hosts<'a> {
    /// Starts the hosts, and deals the phones out to them in turn.
    pub fn start(
        script: &'a Script,
        folder: &Folder,
        config: &Config,
        options: &Options,
    ) -> anyhow::Result<Self> {
        let count = usize::from(options.hosts);
        let names = script.phones.iter().map(|phone| phone.name.as_str());
        let host_of: HashMap<_, _> = names.zip((0..count).cycle()).collect();
        let (sender, reports) = channel();
        let mut children = Vec::new();
        for index in 0..count {
            let (mut child, messages) = Child::spawn("host", index, &[ARENAS])?;
            let sender = sender.clone();
            let mut messages = messages.map(Some).chain([None]);
            thread::spawn(move || {
                messages.try_for_each(|report| sender.send((index, report)).ok())
            });
            let is_here = |name: &str| host_of[name] == index;
            let phones = script.phones.iter().enumerate().filter(|(_, phone)| is_here(&phone.name));
            let phones = phones.map(|(place, phone)| Tenant {
                name: phone.name.clone(),
                home: folder.phone(place),
                clock_s: phone.clock_s,
            });
            child.send(&Order::Load(Load {
                config: config.clone(),
                listens: options.relaying.is_direct(),
                history: folder.host_history(index),
                phones: phones.collect(),
                schedule: schedule(script, is_here),
                end: script.end(),
            }))?;
            children.push(child);
        }
        Ok(Self {
            children,
            host_of,
            reports,
            awaited: BTreeSet::new(),
            stats: Vec::new(),
            lag: 0.0,
        })
    }

    /// Founds each identity, and keeps its phones online until every one holds the genesis.
    pub fn set_up(
        &mut self,
        identities: &[Identity],
        progress: impl Fn(usize),
    ) -> anyhow::Result<()> {
        for batch in identities.chunks(SETUP_BATCH) {
            for identity in batch {
                self.demand(&identity.devices[0], handset::Order::Found(identity.clone()))?;
            }
            self.await_phones()?;
            // Without relays, a guardian that dialled would try every phone of 30 rosters.
            let devices: BTreeSet<_> =
                batch.iter().flat_map(|identity| &identity.devices).collect();
            let members: BTreeSet<_> = batch.iter().flat_map(Identity::members).collect();
            for &phone in &members {
                self.tell(phone, handset::Order::Dial(devices.contains(phone)))?;
                self.send(phone, &Order::Online(phone.clone(), true))?;
                self.demand(phone, handset::Order::AwaitReady)?;
            }
            self.await_phones()?;
            for &phone in &members {
                self.send(phone, &Order::Online(phone.clone(), false))?;
                self.tell(phone, handset::Order::Dial(true))?;
            }
            progress(batch.len());
        }
        Ok(())
    }

    /// Starts the script. Every phone will report when it has stopped.
    pub fn begin(&mut self, clock: Clock) -> anyhow::Result<()> {
        self.awaited = self.host_of.keys().map(|&name| name.into()).collect();
        self.children.iter_mut().try_for_each(|child| child.send(&Order::Start(clock)))
    }

    /// Passes on a push, with the window that it gives unless it is lost. Only hosts know the keys.
    pub fn push(&mut self, phone: PeerKey, window: Option<Window>) -> anyhow::Result<()> {
        self.children.iter_mut().try_for_each(|child| child.send(&Order::Push(phone, window)))
    }

    /// Handles the next report, if one comes within `patience`.
    pub fn serve(&mut self, patience: Duration) -> anyhow::Result<Option<()>> {
        let Ok((host, report)) = self.reports.recv_timeout(patience) else { return Ok(None) };
        let name = self.children[host].name();
        match report.with_context(|| format!("{name} has stopped"))? {
            Report::Phone(handset::Report::Letter(letter)) => {
                self.tell(&letter.to.clone(), handset::Order::Letter(letter))?;
            }
            Report::Phone(handset::Report::Done(phone)) => drop(self.awaited.remove(&phone)),
            Report::Phone(handset::Report::Failed(why)) => bail!("{name}: {why}"),
            Report::Finished { usage, lag } => {
                self.stats.push(usage.event(name.into()));
                self.lag = self.lag.max(lag);
            }
        }
        Ok(Some(()))
    }

    /// Waits for every phone to stop. Returns each host's `stats`, and the worst lag of any.
    pub fn finish(mut self) -> anyhow::Result<(Vec<Event>, f64)> {
        self.await_phones()?;
        self.children.iter_mut().try_for_each(|child| child.send(&Order::Finish))?;
        while self.stats.len() < self.children.len() {
            self.serve(SILENCE_MAX)?.context("a host does not finish")?;
        }
        Ok((self.stats, self.lag))
    }

    fn demand(&mut self, phone: &str, order: handset::Order) -> anyhow::Result<()> {
        self.awaited.insert(phone.into());
        self.tell(phone, order)
    }

    fn tell(&mut self, phone: &str, order: handset::Order) -> anyhow::Result<()> {
        self.send(phone, &Order::Phone(phone.into(), order))
    }

    fn await_phones(&mut self) -> anyhow::Result<()> {
        while let Some(phone) = self.awaited.first().cloned() {
            let silence = || format!("no word from phone {phone:?} in {SILENCE_MAX:?}");
            self.serve(SILENCE_MAX)?.with_context(silence)?;
        }
        Ok(())
    }

    fn send(&mut self, phone: &str, order: &Order) -> anyhow::Result<()> {
        self.children[self.host_of[phone]].send(order)
    }
}

/// The cues of some phones. At equal times windows come first, and then steps in line order.
fn schedule(script: &Script, includes: impl Fn(&str) -> bool) -> Vec<Cue> {
    let mut cues = Vec::new();
    for phone in script.phones.iter().filter(|phone| includes(&phone.name)) {
        let edges =
            phone.windows.iter().flat_map(|window| [(window.start, true), (window.end, false)]);
        for (at, online) in edges.take_while(|&(at, _)| at < script.end()) {
            cues.push(Cue { at, phone: phone.name.clone(), change: Change::Online(online) });
        }
    }
    for step in &script.steps {
        if let Some(phone) = step.action.phone().filter(|phone| includes(phone)) {
            cues.push(Cue { at: step.at, phone: phone.into(), change: Change::Step(step.clone()) });
        }
    }
    cues.sort_by(|a, b| a.at.total_cmp(&b.at));
    cues
}
