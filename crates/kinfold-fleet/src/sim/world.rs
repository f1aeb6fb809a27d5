//! The runtime of every simulated host. It drives nodes as the real one does: calls and frames,
//! then a flush, then the outputs; and after a disk error it drops the node and opens it again.

use std::collections::{BTreeMap, VecDeque};

use anyhow::bail;
use kinfold_core::crypto::Rng;
use kinfold_core::limits::Limits;
use kinfold_core::memory::MemoryDisk;
use kinfold_core::{
    Config, Contact, Counters, DiskError, Endpoint, Error, FactId, Hash, JournalId, Node, Output,
    PeerKey, PushBudget, RelayNode, Result, Turns,
};

use super::agenda::{MILLISECOND_US, SECOND_US};
use super::host::{Host, HostId};
use super::network::{Arrival, Network, Weather, address};
use crate::actor::{Actor, Effects, Input, LOST, Letter};
use crate::history::Event;
use crate::script::{Action, Fault, Identity, PhoneSpec, RelayState, Step};

const RELAY_MBIT: f64 = 10_000.0;
/// How long a host waits to open its node after a disk error.
const REOPEN_US: u64 = 500 * MILLISECOND_US;
/// How long set-up waits for silence too. Phones with too few channels never stop taking turns.
const SET_UP_IDLE_S: u64 = 600;
/// How long set-up may take before it counts as stuck.
const SET_UP_S_MAX: u64 = 3600;

/// Phones, relays and the network between them.
pub(crate) struct World<W> {
    pub(crate) weather: W,
    settings: Settings,
    hosts: Vec<Host>,
    phones: BTreeMap<String, HostId>,
    network: Network,
    rng: Rng,
    letters: VecDeque<Letter>,
    reports: Vec<(HostId, Report)>,
    keys: BTreeMap<PeerKey, HostId>,
}

/// What all hosts of a world share.
pub(crate) struct Settings {
    pub(crate) seed: u64,
    pub(crate) relays: usize,
    /// Each phone's settings, but for its name, its address and the relays.
    pub(crate) phone: Config,
    pub(crate) relay_limits: Limits,
    /// With one, relays ask for pushes.
    pub(crate) push_budget: Option<PushBudget>,
}

/// What a host has to tell.
pub(crate) enum Report {
    History(Event),
    /// Its node did what no node may.
    Broken(String),
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            seed: 0,
            relays: 2,
            phone: Config::default(),
            relay_limits: Limits::relay(),
            push_budget: None,
        }
    }
}

impl<W: Weather> World<W> {
    /// New phones, all offline, and relays that are up.
    pub(crate) fn new(phones: &[PhoneSpec], mut settings: Settings, weather: W) -> Self {
        let mut rng = Rng::new(Hash::of("kinfold simulated world", &settings.seed).0);
        let (mut hosts, mut network) = (Vec::new(), Network::default());
        for PhoneSpec { name, clock_s, mbit, rtt_ms, .. } in phones {
            let (actor, clock_s) = (Actor::new(name), *clock_s as i64);
            hosts.push(Host { name: name.clone(), actor, clock_s, ..Host::default() });
            network.add_port(*mbit, *rtt_ms);
        }
        let phones = hosts.iter().map(|host| host.name.clone()).zip(0..).collect();
        for index in 0..settings.relays {
            let key = PeerKey(rng.bytes());
            settings.phone.relays.push(Contact { key, address: Some(address(hosts.len())) });
            let name = format!("relay {index}");
            hosts.push(Host { name, relay_key: Some(key), ..Host::default() });
            network.add_port(RELAY_MBIT, 0.0);
        }
        let (letters, reports, keys) = Default::default();
        let mut world =
            Self { weather, settings, hosts, phones, network, rng, letters, reports, keys };
        world.set_relays(RelayState::Up, None);
        world
    }

    /// Makes the identities with every member online, and leaves all phones offline.
    pub(crate) fn set_up(&mut self, identities: &[Identity]) -> anyhow::Result<()> {
        let mut members: Vec<_> =
            identities.iter().flat_map(Identity::members).map(|name| self.phones[name]).collect();
        members.sort_unstable();
        members.dedup();
        for identity in identities {
            let founder = self.phones[&identity.devices[0]];
            self.give(founder, Input::Found(identity.clone()));
            if let Some(why) = self.hosts[founder].actor.founding_error() {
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
                let actor = self.hosts[*member].actor.clone();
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
        members.iter().for_each(|member| self.leave(*member, true));
        let quiet_us = self.now_us() + SECOND_US;
        while self.step_before(quiet_us).is_some() {}
        self.reports.clear();
        Ok(())
    }

    /// Lets the next thing happen, and returns to whom. If nothing is due before `until_us`, only
    /// moves the clock there.
    pub(crate) fn step_before(&mut self, until_us: u64) -> Option<HostId> {
        let (host, arrival) = self.network.next_before(until_us)?;
        self.arrive(host, arrival);
        self.deliver_letters();
        Some(host)
    }

    /// Does what a script's step says, now.
    pub(crate) fn perform(&mut self, step: &Step) {
        match &step.action {
            Action::Call { phone, .. } if self.is_lost(self.phones[phone]) => {
                let refused = Event::Refused { line: step.line, why: LOST.into() };
                self.reports.push((self.phones[phone], Report::History(refused)));
            }
            Action::Call { phone, .. } => self.give(self.phones[phone], Input::Step(step.clone())),
            Action::Fault { phone, fault } => self.befall(self.phones[phone], *fault),
            Action::Relays { state, index } => self.set_relays(*state, *index),
            Action::Pushes(_) | Action::End => {}
        }
    }

    /// Begins or ends a phone's window. Its links end without a goodbye.
    pub(crate) fn set_online(&mut self, id: HostId, online: bool) {
        self.resume(id);
        let host = &mut self.hosts[id];
        if host.lost || host.online == online {
            return;
        }
        if online {
            host.online = true;
            host.actor.set_online(true);
            self.turn(id);
        } else {
            self.leave(id, false);
        }
        self.deliver_letters();
    }

    /// Lets a fault strike a phone or a relay.
    pub(crate) fn befall(&mut self, id: HostId, fault: Fault) {
        let host = &mut self.hosts[id];
        if host.lost {
            return;
        }
        match fault {
            Fault::Backup { .. } => return host.backup = Some(host.disk.snapshot()),
            Fault::Crash => {}
            Fault::Wipe => host.disk.wipe(),
            Fault::Restore { everything } => match &host.backup {
                Some(backup) if everything => host.disk.restore_everything(backup),
                Some(backup) => host.disk.restore_data(backup),
                None => {}
            },
            Fault::Lose => {
                let Effects { events, letters } = host.actor.lose();
                self.reports.extend(events.into_iter().map(|event| (id, Report::History(event))));
                self.letters.extend(letters);
                *host =
                    Host { name: std::mem::take(&mut host.name), lost: true, ..Host::default() };
                self.network.detach(id, false);
                return self.deliver_letters();
            }
        }
        self.kill(id);
        self.turn(id);
        self.deliver_letters();
    }

    /// Starts a phone again from its newest copy, as a block-level snapshot that it cannot notice.
    pub(crate) fn restore_blocks(&mut self, id: HostId) {
        let host = &self.hosts[id];
        host.backup.iter().for_each(|backup| host.disk.restore_blocks(backup));
        self.befall(id, Fault::Crash);
    }

    /// Has host `to` play the phone that `from` has played: it starts on its disk, in its boot.
    pub(crate) fn carry_over(&mut self, from: HostId, to: HostId) {
        let Host { ref disk, repair, booted_us, .. } = self.hosts[from];
        let (disk, host) = (disk.snapshot(), &mut self.hosts[to]);
        host.disk.restore_blocks(&disk);
        (host.repair, host.booted_us) = (repair, booted_us);
        self.befall(to, Fault::Crash);
    }

    /// Makes a call on a host's node. There is a result only if the flush after it succeeded.
    pub(crate) fn call<T>(
        &mut self,
        id: HostId,
        call: impl FnOnce(&mut Node) -> Result<T>,
    ) -> Option<Result<T>> {
        self.drive(id, |host| host.node.as_deref_mut().map(call)).flatten()
    }

    /// The facts of `journal` that a host holds now, durable or not.
    pub(crate) fn fact_ids(
        &mut self,
        id: HostId,
        journal: JournalId,
    ) -> Option<Result<Vec<FactId>>> {
        match &self.hosts[id].relay {
            Some(relay) => Some(relay.fact_ids(journal)),
            None if self.hosts[id].relay_key.is_some() => None,
            None => self.call(id, |node| node.fact_ids(journal)),
        }
    }

    fn drive<T>(
        &mut self,
        id: HostId,
        call: impl FnOnce(&mut Host) -> Option<Result<T>>,
    ) -> Option<Option<Result<T>>> {
        if self.hosts[id].lost || self.hosts[id].paused.is_some() {
            return None;
        }
        let result =
            self.with_host(id, |host| Ok(call(host).map(crate::actor::outcome).transpose()?))?;
        let flushed = self.turn(id);
        self.deliver_letters();
        flushed.then_some(result)
    }

    /// Connects to a host that is awake as the owner of `key`, sends `frames` and hangs up.
    pub(crate) fn drop_in(&mut self, key: PeerKey, id: HostId, frames: &[Vec<u8>]) {
        let link = self.network.spare_link();
        if self.hosts[id].online {
            let talk = |end: &mut dyn Endpoint| {
                end.link_up(link, key);
                frames.iter().try_for_each(|frame| end.handle_frame(link, frame))?;
                end.link_down(link);
                Ok(())
            };
            self.drive(id, |host| host.end().map(talk));
        }
    }

    /// Freezes a host. Its links stay up.
    pub(crate) fn pause(&mut self, id: HostId) {
        self.hosts[id].paused.get_or_insert_default();
    }

    /// Thaws a host, which learns at once all that it missed.
    pub(crate) fn resume(&mut self, id: HostId) {
        if let Some(missed) = self.hosts[id].paused.take() {
            let life = self.network.life(id);
            for arrival in missed {
                if self.network.life(id) == life {
                    self.arrive(id, arrival);
                }
            }
            self.turn(id);
            self.deliver_letters();
        }
    }

    /// Breaks each link of `host` whose peer `cut` picks.
    pub(crate) fn cut(&mut self, host: HostId, reset: bool, mut cut: impl FnMut(HostId) -> bool) {
        for link in self.network.links_of(host) {
            if self.network.peer(host, link).is_some_and(&mut cut) {
                self.network.sever(link, reset);
            }
        }
    }

    pub(crate) fn set_clock(&mut self, id: HostId, clock_s: i64) {
        self.hosts[id].clock_s = clock_s;
    }

    pub(crate) fn set_metered(&mut self, id: HostId, metered: bool) {
        let host = &mut self.hosts[id];
        host.metered = metered;
        host.node.iter_mut().for_each(|node| node.set_metered(metered));
        self.turn(id);
        self.deliver_letters();
    }

    /// Begins or ends a `sync`, as the real runtime does.
    pub(crate) fn set_syncing(&mut self, id: HostId, syncing: bool) {
        self.hosts[id].syncing = syncing;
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
        self.hosts[id].booted_us = self.now_us();
        self.befall(id, Fault::Crash);
    }

    /// Changes whenever a host loses all its links.
    pub(crate) fn life(&self, id: HostId) -> u64 {
        self.network.life(id)
    }

    pub(crate) fn take_reports(&mut self) -> Vec<(HostId, Report)> {
        std::mem::take(&mut self.reports)
    }

    pub(crate) fn now_us(&self) -> u64 {
        self.network.now_us()
    }

    pub(crate) fn name(&self, id: HostId) -> &str {
        &self.hosts[id].name
    }

    pub(crate) fn disk(&self, id: HostId) -> &MemoryDisk {
        &self.hosts[id].disk
    }

    pub(crate) fn actor(&self, id: HostId) -> &Actor {
        &self.hosts[id].actor
    }

    /// The node of a host that is awake.
    pub(crate) fn node(&self, id: HostId) -> Option<&Node> {
        self.hosts[id].node.as_deref()
    }

    /// The counts of a phone or relay that is open.
    pub(crate) fn counters(&self, id: HostId) -> Option<Counters> {
        let host = &self.hosts[id];
        host.relay.as_deref().map(RelayNode::counters).or_else(|| self.node(id).map(Node::counters))
    }

    pub(crate) fn is_lost(&self, id: HostId) -> bool {
        self.hosts[id].lost
    }

    /// Stops, starts or wipes relay `index`, or all of them.
    pub(crate) fn set_relays(&mut self, state: RelayState, index: Option<usize>) {
        let first = self.phones.len();
        for id in (first..self.hosts.len()).filter(|id| index.is_none_or(|i| i == id - first)) {
            match state {
                RelayState::Down => self.kill(id),
                RelayState::Up => {}
                RelayState::Wipe => self.befall(id, Fault::Wipe),
            }
            self.hosts[id].online = state != RelayState::Down;
            self.turn(id);
        }
    }

    fn give(&mut self, id: HostId, input: Input) {
        self.hosts[id].actor.push(input);
        self.turn(id);
        self.deliver_letters();
    }

    fn deliver_letters(&mut self) {
        while let Some(letter) = self.letters.pop_front() {
            let id = self.phones[&letter.to];
            if self.hosts[id].lost {
                self.letters.extend(letter.bounce());
            } else {
                self.hosts[id].actor.push(Input::Letter(letter));
                self.turn(id);
            }
        }
    }

    fn leave(&mut self, id: HostId, reset: bool) {
        self.network.detach(id, reset);
        let host = &mut self.hosts[id];
        (host.online, host.turn_us) = (false, None);
        host.actor.set_online(false);
        if let Some(node) = &mut host.node {
            node.set_online(false);
        }
        self.turn(id);
    }

    /// Drops a node with all that it has not flushed.
    fn kill(&mut self, id: HostId) {
        self.network.detach(id, true);
        let host = &mut self.hosts[id];
        (host.node, host.relay, host.turn_us, host.paused) = (None, None, None, None);
        if host.relay_key.is_none() {
            host.actor.restarted();
        }
    }

    fn arrive(&mut self, id: HostId, arrival: Arrival) {
        let (now_us, host) = (self.now_us(), &mut self.hosts[id]);
        if let Some(missed) = &mut host.paused {
            return missed.push(arrival);
        }
        if let Arrival::Turn = arrival {
            if host.turn_us.take_if(|turn_us| *turn_us <= now_us).is_some() {
                self.turn(id);
            }
            return;
        }
        if let Arrival::Frame(link, frame) = &arrival
            && let Some(from) = self.network.peer(id, *link)
        {
            self.weather.deliver(from, id, frame);
        }
        let handled = self.with_host(id, |host| {
            match (arrival, host.end()) {
                (Arrival::LinkUp(link, peer), Some(end)) => end.link_up(link, peer),
                (Arrival::LinkDown(link), Some(end)) => end.link_down(link),
                (Arrival::Frame(link, frame), Some(end)) => end.handle_frame(link, &frame)?,
                (Arrival::DialFailed(peer), _) => {
                    host.node.iter_mut().for_each(|it| it.dial_failed(peer))
                }
                _ => {}
            }
            Ok(())
        });
        if handled.is_some() {
            let batch_us = self.weather.batch_us();
            self.turn_by(id, now_us + batch_us);
        }
    }

    /// Lets the actor act and the node flush until neither has more to do, and puts an offline
    /// phone back to sleep. Returns whether the first flush succeeded.
    fn turn(&mut self, id: HostId) -> bool {
        let host = &self.hosts[id];
        let wanted = host.online || host.node.is_some() || host.actor.has_work();
        if !wanted || host.paused.is_some() || !self.flush(id) {
            return false;
        }
        while self.hosts[id].actor.has_work() && self.flush(id) {}
        let host = &mut self.hosts[id];
        if !host.online {
            let closed = host.node.take().map(|node| node.close());
            self.weather.watch(id, &host.disk);
            if let Some(Err(error)) = closed {
                self.fail(id, error);
            }
        } else if let Some(timer_ms) = host.end().and_then(|end| end.next_timer()) {
            let soonest_us = self.now_us() + MILLISECOND_US;
            self.turn_by(id, timer_ms.saturating_mul(MILLISECOND_US).max(soonest_us));
        }
        true
    }

    fn flush(&mut self, id: HostId) -> bool {
        let flushed = self.with_host(id, |host| {
            let (Some(node), true) = (&mut host.node, host.actor.has_work()) else {
                let outputs = host.end().map(|end| end.flush()).transpose()?;
                return Ok((Default::default(), outputs.unwrap_or_default()));
            };
            let actor = &mut host.actor;
            let mut ahead = actor.clone();
            let results = (ahead.act(node)?, node.flush()?);
            *actor = ahead;
            Ok(results)
        });
        let Some((effects, outputs)) = flushed else { return false };
        self.reports.extend(effects.events.into_iter().map(|event| (id, Report::History(event))));
        self.letters.extend(effects.letters);
        self.hosts[id].node.iter().for_each(|node| self.weather.flushed(id, node));
        for output in outputs {
            match output {
                Output::Event(kinfold_core::Event::Halted(_)) => {
                    let why = "it saw two commits on one prior state";
                    self.reports.push((id, Report::Broken(why.into())));
                }
                Output::Event(event) => {
                    let event = self.hosts[id].actor.note(event);
                    self.reports.extend(event.map(|event| (id, Report::History(event))));
                }
                Output::Dial(contact) => self.network.dial(id, &contact, &mut self.weather),
                Output::Send(link, frame) => self.network.send(id, link, frame, &mut self.weather),
                Output::Close(link) => self.network.close(id, link),
                Output::UrgentMail(key) => {
                    let pushed = |phone: &HostId| {
                        (
                            *phone,
                            Report::History(Event::Pushed {
                                phone: self.hosts[*phone].name.clone(),
                            }),
                        )
                    };
                    self.reports.extend(self.keys.get(&key).map(pushed));
                }
            }
        }
        true
    }

    /// Runs `work` on a host's node, which is opened if need be, and dropped if the work fails.
    fn with_host<T>(&mut self, id: HostId, work: impl FnOnce(&mut Host) -> Result<T>) -> Option<T> {
        let opened = if self.hosts[id].end().is_none() { self.open(id) } else { Ok(()) };
        let (now_us, host) = (self.now_us(), &mut self.hosts[id]);
        let now = host.time(now_us);
        host.end().into_iter().for_each(|end| end.set_time(now));
        let result = opened.and_then(|()| work(host));
        self.weather.watch(id, &host.disk);
        result.map_err(|error| self.fail(id, error)).ok()
    }

    fn open(&mut self, id: HostId) -> Result<()> {
        let host = &mut self.hosts[id];
        let (store, now) = (host.disk.store(), host.time(self.network.now_us()));
        let key = if let Some(key) = host.relay_key {
            let mut relay = RelayNode::open(store, self.settings.relay_limits.clone(), now)?;
            if let Some(budget) = self.settings.push_budget {
                relay.wake_phones(budget, Turns::of(key, &self.settings.phone.relays));
            }
            host.relay = Some(Box::new(relay));
            key
        } else {
            let (config, seed) = (config(&self.settings, id, host), self.rng.bytes());
            let mut node =
                Node::open_phone(store, host.disk.vault(), config, seed, now, host.repair)?;
            node.set_metered(host.metered);
            node.set_hurry(host.syncing);
            node.set_online(host.online);
            host.node.insert(Box::new(node)).card()?.contact.key
        };
        host.repair = false;
        self.keys.insert(key, id);
        if host.online {
            self.network.attach(id, key);
        }
        Ok(())
    }

    fn fail(&mut self, id: HostId, error: Error) {
        match error {
            Error::Disk(DiskError::Damaged(_)) => self.hosts[id].repair = true,
            Error::Disk(_) => {}
            error => self.reports.push((id, Report::Broken(format!("its node failed: {error}")))),
        }
        self.kill(id);
        self.turn_by(id, self.now_us() + REOPEN_US);
    }

    /// Makes sure that a host takes a turn at `at_us` or sooner.
    fn turn_by(&mut self, id: HostId, at_us: u64) {
        let turn_us = &mut self.hosts[id].turn_us;
        if turn_us.is_none_or(|turn_us| at_us < turn_us) {
            *turn_us = Some(at_us);
            self.network.tell(id, at_us, Arrival::Turn);
        }
    }
}

fn config(settings: &Settings, id: HostId, host: &Host) -> Config {
    Config { name: host.name.clone(), address: Some(address(id)), ..settings.phone.clone() }
}
