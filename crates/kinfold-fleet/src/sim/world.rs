//! A cluster whose phones have actors, and what a script can do to it.

use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut};

use anyhow::bail;
use kinfold_core::cluster::{
    Cluster, Host, HostId, Mode, SECOND_US, START, SiteHealth, Weather, address,
};
use kinfold_core::crypto::{Rng, SigningSecret};
use kinfold_core::layout::Goal;
use kinfold_core::limits::Limits;
use kinfold_core::memory::{MemoryDisk, Snapshot};
use kinfold_core::{Cell, Config, Contact, Counters, Hash, Node, PeerKey, PushBudget};

use super::actors::{Actors, Report};
use crate::actor::{Actor, Input, LOST};
use crate::history::Event;
use crate::relaying::site_of;
use crate::script::{Action, Fault, Identity, PhoneSpec, RelayState, SiteState, Step};

/// It leads to any relay with the service's key.
const SERVICE_ADDRESS: &str = "service.invalid:1";
const RELAY_MBIT: f64 = 10_000.0;
/// How long set-up waits for silence too. Phones with too few channels never stop taking turns.
const SET_UP_IDLE_S: u64 = 600;
/// How long set-up may take before it counts as stuck.
const SET_UP_S_MAX: u64 = 3600;

/// The phones in the order declared, and then the relays.
pub(crate) struct World<W> {
    cluster: Cluster<W, Actors>,
    settings: Settings,
    backups: BTreeMap<HostId, Snapshot>,
}

/// What all hosts of a world share.
pub(crate) struct Settings {
    pub(crate) seed: u64,
    pub(crate) relays: usize,
    /// With any, the relays are one service of this many cells of twins.
    pub(crate) cells: Option<Cell>,
    /// Each phone's settings, but for its name, its address and the relays.
    pub(crate) phone: Config,
    /// Whether phones have addresses, at which they can be dialled.
    pub(crate) direct: bool,
    pub(crate) relay_limits: Limits,
    /// With one, relays ask for pushes.
    pub(crate) push_budget: Option<PushBudget>,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            seed: 0,
            relays: 2,
            cells: None,
            phone: Config::default(),
            direct: true,
            relay_limits: Limits::relay(),
            push_budget: None,
        }
    }
}

impl<W: Weather> World<W> {
    /// New phones, all offline, and relays that are up.
    pub(crate) fn new(
        phones: &[PhoneSpec],
        mut settings: Settings,
        weather: W,
    ) -> anyhow::Result<Self> {
        let mut rng = Rng::new(Hash::of("kinfold simulated world", &settings.seed).0);
        let addresses = match settings.cells.is_some() {
            true => vec![SERVICE_ADDRESS.into(); settings.relays.min(1)],
            false => Vec::from_iter((phones.len()..).take(settings.relays).map(address)),
        };
        let cells = settings.cells.map(|cells| (cells, SigningSecret::generate(&mut rng)));
        let mut key = || cells.as_ref().map_or_else(|| rng.bytes(), |(_, secret)| secret.public());
        let relay = |address| Contact { key: PeerKey(key()), address: Some(address) };
        settings.phone.relays.extend(addresses.into_iter().map(relay));
        let mut cluster = Cluster::new(Mode::Lifelike, START, weather, Actors::new(phones, rng));
        for (id, PhoneSpec { name, clock_s, mbit, rtt_ms, .. }) in phones.iter().enumerate() {
            let (name, address) = (name.clone(), settings.direct.then(|| address(id)));
            let mut host = Host::phone(Config { name, address, ..settings.phone.clone() });
            host.clock_s = *clock_s as i64;
            cluster.add_behind(host, *mbit, *rtt_ms);
        }
        let Settings { phone: Config { relays, .. }, relay_limits, push_budget, .. } = &settings;
        for (index, Contact { key, .. }) in relays.iter().cycle().take(settings.relays).enumerate()
        {
            let mut host = Host::relay(*key, relay_limits.clone(), relays.clone());
            (host.config.name, host.push_budget) = (format!("relay {index}"), *push_budget);
            host.site = Some(site_of(index));
            cluster.add_behind(host, RELAY_MBIT, 0.0);
        }
        if let Some((cells, secret)) = cells {
            let relays = Vec::from_iter(phones.len()..cluster.peers.len());
            cluster.form_cells(&relays, cells.into(), &secret)?;
        }
        let mut world = Self { cluster, settings, backups: BTreeMap::new() };
        world.set_relays(RelayState::Up, None);
        Ok(world)
    }

    /// Makes the identities with every member online, and leaves all phones offline.
    pub(crate) fn set_up(&mut self, identities: &[Identity]) -> anyhow::Result<()> {
        let mut members: Vec<_> = identities
            .iter()
            .flat_map(Identity::members)
            .map(|name| self.apps.phones[name])
            .collect();
        members.sort_unstable();
        members.dedup();
        for identity in identities {
            let founder = self.apps.phones[&identity.devices[0]];
            self.give(founder, Input::Found(identity.clone()));
            if let Some(why) = self.apps.actors[founder].founding_error() {
                bail!("cannot set up {:?}: {why}", identity.name);
            }
        }
        members.iter().for_each(|member| self.set_online(*member, true));
        let is_below = |limits: &Limits, roomy: Limits| {
            limits.links_max < roomy.links_max || limits.channels_max < roomy.channels_max
        };
        let takes_turns = is_below(&self.settings.phone.limits, Limits::phone())
            || is_below(&self.settings.relay_limits, Limits::relay());
        let mut waiting = members.clone();
        for second in 1.. {
            while self.step_before(second * SECOND_US).is_some() {}
            for (host, report) in self.take_reports() {
                if let Report::Broken(why) = report {
                    bail!("in set-up, {}: {why}", self.name(host));
                }
            }
            let may_chatter = takes_turns && second > SET_UP_IDLE_S;
            waiting.retain(|member| {
                let actor = self.apps.actors[*member].clone();
                self.call(*member, |node| {
                    Ok((node.is_idle() || may_chatter) && actor.is_ready(node)?)
                }) != Some(Ok(true))
            });
            match waiting.first() {
                None => break,
                Some(stuck) if second == SET_UP_S_MAX => {
                    bail!("set-up did not end: {} is not ready", self.name(*stuck))
                }
                Some(_) => {}
            }
        }
        for member in members {
            self.apps.actors[member].set_online(false);
            self.disconnect(member, true);
        }
        let quiet_us = self.now_us() + SECOND_US;
        while self.step_before(quiet_us).is_some() {}
        self.apps.reports.clear();
        Ok(())
    }

    /// Does what a script's step says, now.
    pub(crate) fn perform(&mut self, step: &Step) {
        match &step.action {
            Action::Call { phone, .. } if self.is_lost(self.apps.phones[phone]) => {
                let refused = Event::Refused { line: step.line, why: LOST.into() };
                let id = self.apps.phones[phone];
                self.apps.reports.push((id, Report::History(refused)));
            }
            Action::Call { phone, .. } => {
                self.give(self.apps.phones[phone], Input::Step(step.clone()))
            }
            Action::Fault { phone, fault } => self.befall(self.apps.phones[phone], *fault),
            Action::Relays { state, index } => self.set_relays(*state, *index),
            Action::Site { index, state } => self.set_site(*index, *state),
            Action::Cells { count } => self.balance_over(*count),
            Action::Pushes(_) | Action::End => {}
        }
    }

    /// Begins to give the first `count` cells equal shares of the partitions, and any others none.
    pub(crate) fn balance_over(&mut self, count: Cell) {
        let goal = self.settings.cells.map(|all| Goal::Balance((count..all).collect()));
        self.command(goal);
    }

    /// Begins or ends a phone's window. Its links end without a goodbye.
    pub(crate) fn set_online(&mut self, id: HostId, online: bool) {
        self.resume(id);
        if self.is_lost(id) || self.peers[id].online == online {
            return;
        }
        self.apps.actors[id].set_online(online);
        if online { self.connect(id) } else { self.disconnect(id, false) }
    }

    /// Lets a fault strike a phone or a relay.
    pub(crate) fn befall(&mut self, id: HostId, fault: Fault) {
        if self.is_lost(id) {
            return;
        }
        let disk = &self.cluster.peers[id].disk;
        match fault {
            Fault::Backup { .. } => return drop(self.backups.insert(id, disk.snapshot())),
            Fault::Crash => {}
            Fault::Wipe => disk.wipe(),
            Fault::Restore { everything } => match self.backups.get(&id) {
                Some(backup) if everything => disk.restore_everything(backup),
                Some(backup) => disk.restore_data(backup),
                None => {}
            },
            Fault::Lose => {
                let effects = self.apps.actors[id].lose();
                self.apps.pass_on(id, effects);
                self.backups.remove(&id);
                return self.lose(id);
            }
        }
        self.restart(id);
    }

    /// Starts a phone again from its newest copy, as a block-level snapshot that it cannot notice.
    pub(crate) fn restore_blocks(&mut self, id: HostId) {
        self.backups.get(&id).into_iter().for_each(|backup| self.disk(id).restore_blocks(backup));
        self.befall(id, Fault::Crash);
    }

    /// Has host `to` play the phone that `from` has played: it starts on its disk, in its boot.
    pub(crate) fn carry_over(&mut self, from: HostId, to: HostId) {
        let Host { ref disk, repair, booted_us, .. } = self.peers[from];
        let (disk, host) = (disk.snapshot(), &mut self.peers[to]);
        host.disk.restore_blocks(&disk);
        (host.repair, host.booted_us) = (repair, booted_us);
        self.befall(to, Fault::Crash);
    }

    pub(crate) fn set_clock(&mut self, id: HostId, clock_s: i64) {
        self.peers[id].clock_s = clock_s;
    }

    pub(crate) fn set_metered(&mut self, id: HostId, metered: bool) {
        let host = &mut self.peers[id];
        host.metered = metered;
        host.node.iter_mut().for_each(|node| node.set_metered(metered));
        self.stir(id);
    }

    /// Begins or ends a `sync`, as the real runtime does.
    pub(crate) fn set_syncing(&mut self, id: HostId, syncing: bool) {
        self.peers[id].hurries = syncing;
        self.call(id, |node| {
            node.set_hurry(syncing);
            if syncing {
                node.begin_wake();
            }
            Ok(())
        });
    }

    /// Switches a phone off and on again.
    pub(crate) fn reboot(&mut self, id: HostId) {
        self.switch_off_and_on(id);
        self.befall(id, Fault::Crash);
    }

    pub(crate) fn take_reports(&mut self) -> Vec<(HostId, Report)> {
        std::mem::take(&mut self.apps.reports)
    }

    pub(crate) fn name(&self, id: HostId) -> &str {
        &self.peers[id].config.name
    }

    pub(crate) fn disk(&self, id: HostId) -> &MemoryDisk {
        &self.peers[id].disk
    }

    pub(crate) fn actor(&self, id: HostId) -> &Actor {
        &self.apps.actors[id]
    }

    /// The node of a host that is awake.
    pub(crate) fn node(&self, id: HostId) -> Option<&Node> {
        self.peers[id].node.as_deref()
    }

    /// The counts of a phone or relay that is open.
    pub(crate) fn counters(&self, id: HostId) -> Option<Counters> {
        self.peers[id].counters()
    }

    pub(crate) fn is_lost(&self, id: HostId) -> bool {
        self.peers[id].lost
    }

    /// Stops, starts or wipes relay `index`, or all of them.
    pub(crate) fn set_relays(&mut self, state: RelayState, index: Option<usize>) {
        let first = self.apps.phones.len();
        for id in (first..self.peers.len()).filter(|id| index.is_none_or(|i| i == id - first)) {
            match state {
                RelayState::Down => self.kill(id),
                RelayState::Up => {}
                RelayState::Wipe => self.befall(id, Fault::Wipe),
            }
            self.peers[id].online = state != RelayState::Down;
            self.stir(id);
        }
    }

    /// Does a `site` line. Separate relays never talk to each other, so a cut changes nothing for them.
    pub(crate) fn set_site(&mut self, site: usize, state: SiteState) {
        let relays = self.relays_in(site);
        let change: fn(&MemoryDisk, Option<&Snapshot>) = match state {
            SiteState::Down => return self.cluster.set_site(site, SiteHealth::Down),
            SiteState::Cut => return self.cluster.set_site(site, SiteHealth::Cut),
            SiteState::Silent => return self.cluster.set_site(site, SiteHealth::Silent),
            SiteState::Up => return self.cluster.set_site(site, SiteHealth::Up),
            SiteState::Snapshot => {
                let copy = |id: HostId| (id, self.cluster.peers[id].disk.snapshot());
                return self.backups.extend(relays.into_iter().map(copy));
            }
            SiteState::Empty => |disk, _| disk.wipe(),
            SiteState::PutBack => |disk, copy| copy.iter().for_each(|it| disk.restore_blocks(it)),
        };
        self.cluster.set_site(site, SiteHealth::Down);
        relays.iter().for_each(|id| change(self.disk(*id), self.backups.get(id)));
        self.cluster.set_site(site, SiteHealth::Up);
    }

    fn give(&mut self, id: HostId, input: Input) {
        self.apps.actors[id].push(input);
        self.stir(id);
    }
}

impl<W> Deref for World<W> {
    type Target = Cluster<W, Actors>;

    fn deref(&self) -> &Self::Target {
        &self.cluster
    }
}

impl<W> DerefMut for World<W> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.cluster
    }
}
