//! Phones and relays in one thread, on disks and links in memory and in virtual time.
//!
//! The tests, the fuzzers' material and the simulators all run on it. It drives nodes as the real
//! runtime does: calls and frames, then a flush, then the outputs; and after a disk error it drops
//! the node and opens it again.

mod agenda;
mod bucket;
mod cells;
mod excess;
mod host;
mod network;
mod sites;
mod surroundings;
mod talk;

use std::collections::BTreeMap;

pub use self::agenda::{Agenda, MILLISECOND_US, SECOND_US};
pub use self::bucket::{BucketState, MemoryBucket};
pub use self::cells::{Audited, Compared, Tie};
pub use self::excess::Excess;
pub use self::host::{Host, HostId};
use self::network::Network;
pub use self::network::{Arrival, address};
pub use self::sites::{SITES, SiteHealth};
pub use self::surroundings::{Apps, Calm, Weather};
use crate::{
    Boot, Contact, DiskError, Endpoint, Error, FactId, JournalId, LinkId, Node, Output, PeerKey,
    Result, Time,
};

/// The clocks at which a cluster starts, unless it needs others.
pub const START: Time = Time { boot: Boot { id: 1, up_ms: 0 }, ..Time::at(1_800_000_000) };

/// How long a dial takes to fail when nothing answers.
const DIAL_TIMEOUT_US: u64 = 5 * SECOND_US;
/// How long a host takes to notice that its peer has vanished.
const SILENCE_US: u64 = 30 * SECOND_US;
/// How long a host waits to open its node after a disk error.
const REOPEN_US: u64 = 500 * MILLISECOND_US;
/// How often a restart tries to open a node.
const OPENINGS_MAX: usize = 4;

/// Hosts, and the network between them.
pub struct Cluster<W, A> {
    /// The hosts, in the order of adding.
    pub peers: Vec<Host>,
    /// What the network does to frames.
    pub weather: W,
    /// What the phones' apps do.
    pub apps: A,
    mode: Mode,
    start: Time,
    network: Network,
    keys: BTreeMap<PeerKey, HostId>,
    cut_sites: [bool; SITES],
    /// If its relays form cells.
    audit: Option<cells::Audit>,
    operator: Option<cells::Operator>,
}

/// How much of a runtime's own timing a cluster plays.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Mode {
    /// Dials and reopenings take time, a host gathers frames before it flushes, and a vanished peer
    /// is noticed in the end. A phone is open only while it is online or called.
    Lifelike,
    /// None of that, so that a test can stop after any frame. A node is open from its
    /// [restart](Cluster::restart) until it is killed, and may be called behind the cluster's back.
    Stepwise,
}

impl<W: Weather, A: Apps> Cluster<W, A> {
    /// A cluster with no hosts, whose clocks show `start`.
    pub fn new(mode: Mode, start: Time, weather: W, apps: A) -> Self {
        let silence_us = (mode == Mode::Lifelike).then_some(SILENCE_US);
        let (peers, network, keys) = (Vec::new(), Network::new(silence_us), BTreeMap::new());
        let (cut_sites, audit, operator) = Default::default();
        Self { peers, weather, apps, mode, start, network, keys, cut_sites, audit, operator }
    }

    /// Adds a host, whose node is not yet open, with the speed and round trip of its connection.
    pub fn add_behind(&mut self, host: Host, mbit: f64, rtt_ms: f64) -> HostId {
        self.network.add_port(mbit, rtt_ms);
        self.peers.push(host);
        self.peers.len() - 1
    }

    /// Adds a host whose frames take no time, and opens its node.
    pub fn add(&mut self, host: Host) -> HostId {
        let id = self.add_behind(host, f64::INFINITY, 0.0);
        self.restart(id);
        id
    }

    /// The time since the start.
    pub fn now_us(&self) -> u64 {
        self.network.now_us()
    }

    /// What a host's clocks show.
    pub fn time(&self, id: HostId) -> Time {
        self.peers[id].time(self.start, self.now_us())
    }

    /// Lets the next thing happen, and returns to whom. If nothing is due before `until_us`, only
    /// moves the clock there.
    pub fn step_before(&mut self, until_us: u64) -> Option<HostId> {
        let Some((id, arrival)) = self.next_before(until_us) else {
            self.skip_to(until_us);
            return None;
        };
        self.arrive(id, arrival);
        Some(id)
    }

    /// Moves the clock to the next thing that is due before `until_us`. It happens only if it is
    /// then passed to [`arrive`](Self::arrive).
    pub fn next_before(&mut self, until_us: u64) -> Option<(HostId, Arrival)> {
        if self.mode == Mode::Lifelike {
            return self.network.next_before(until_us);
        }
        let now_us = self.now_us();
        self.network.next_before(until_us.min(now_us + 1)).or_else(|| {
            let timers = (0..self.peers.len()).filter_map(|id| Some((self.timer_us(id)?, id)));
            let timer = timers.min().map(|(at_us, id)| (at_us.max(now_us), id));
            let Some((at_us, id)) = timer.filter(|(at_us, _)| *at_us < until_us) else {
                return self.network.next_before(until_us);
            };
            self.network.next_before(at_us + 1).or_else(|| {
                self.network.skip_to(at_us);
                Some((id, Arrival::Turn))
            })
        })
    }

    /// Moves the clock on. What was due before then happens late.
    pub fn skip_to(&mut self, at_us: u64) {
        self.network.skip_to(at_us);
    }

    /// Has a host learn something now.
    pub fn arrive(&mut self, id: HostId, arrival: Arrival) {
        match arrival {
            Arrival::Operator => self.operate(),
            arrival => self.learn(id, arrival),
        }
        self.serve_apps();
    }

    /// Makes a call on a phone's node. There is a result only if the flush after it succeeded.
    pub fn call<T>(
        &mut self,
        id: HostId,
        call: impl FnOnce(&mut Node) -> Result<T>,
    ) -> Option<Result<T>> {
        self.drive(id, |host| host.node.as_deref_mut().map(call))
    }

    /// The facts of `journal` that a host holds now, durable or not.
    pub fn fact_ids(&mut self, id: HostId, journal: JournalId) -> Option<Result<Vec<FactId>>> {
        match &self.peers[id] {
            Host { is_relay: true, relay, .. } => Some(relay.as_ref()?.fact_ids(journal)),
            _ => self.call(id, |node| node.fact_ids(journal)),
        }
    }

    /// Connects to a host that is online as the owner of `key`, sends `frames` and hangs up.
    pub fn drop_in(&mut self, key: PeerKey, id: HostId, frames: &[Vec<u8>]) {
        let link = self.network.spare_link();
        if self.peers[id].online {
            let arrivals = frames.iter().map(|frame| Arrival::Frame(link, frame.clone()));
            if let Some(audit) = &mut self.audit {
                arrivals
                    .chain([Arrival::LinkDown(link)])
                    .for_each(|it| audit.note_arrival(id, &it));
            }
            let talk = |end: &mut dyn Endpoint| {
                end.link_up(link, key);
                frames.iter().try_for_each(|frame| end.handle_frame(link, frame))?;
                end.link_down(link);
                Ok(())
            };
            self.drive(id, |host| host.end().map(talk));
        }
    }

    /// Gives a host a turn, because its app or its settings have changed.
    pub fn stir(&mut self, id: HostId) {
        self.turn(id);
        self.serve_apps();
    }

    /// Begins a host's wake.
    pub fn connect(&mut self, id: HostId) {
        let host = &mut self.peers[id];
        host.online = true;
        host.node.iter_mut().for_each(|node| node.set_online(true));
        if host.is_relay {
            self.call_twins();
        }
        self.stir(id);
    }

    /// Ends a host's wake, and loses its frames that are in flight. With `reset` its peers are told.
    pub fn disconnect(&mut self, id: HostId, reset: bool) {
        let host = &mut self.peers[id];
        if let Some(relay) = &mut host.relay {
            self.network.links_of(id).into_iter().for_each(|link| relay.link_down(link));
            let twins = std::mem::take(&mut host.twin_links).into_keys();
            twins.for_each(|tie| drop(tie.hand(relay, None)));
        }
        self.network.detach(id, reset);
        (host.online, host.turn_us) = (false, None);
        host.node.iter_mut().for_each(|node| node.set_online(false));
        self.stir(id);
    }

    /// Drops a node with all that it has not flushed.
    pub fn kill(&mut self, id: HostId) {
        self.network.detach(id, true);
        let host = &mut self.peers[id];
        (host.node, host.relay, host.turn_us, host.paused) = (None, None, None, None);
        host.twin_links.clear();
        self.apps.killed(id);
    }

    /// Kills a node and opens it again, repairing it if it reports damage.
    pub fn restart(&mut self, id: HostId) {
        self.kill(id);
        if self.mode == Mode::Lifelike {
            return self.stir(id);
        }
        for _ in 0..OPENINGS_MAX {
            match self.open(id) {
                Ok(()) => return,
                Err(error) => self.note_error(id, &error),
            }
        }
    }

    /// Switches a host's machine off and on, without starting its node.
    pub fn switch_off_and_on(&mut self, id: HostId) {
        self.peers[id].booted_us = self.peers[id].passed_us(self.now_us());
    }

    /// Takes a host and its disk away for good, without a word to its peers.
    pub fn lose(&mut self, id: HostId) {
        let host = &mut self.peers[id];
        *host = Host::phone(std::mem::take(&mut host.config));
        host.lost = true;
        self.network.detach(id, false);
        self.serve_apps();
    }

    /// Freezes a host. Its links stay up.
    pub fn pause(&mut self, id: HostId) {
        self.peers[id].paused.get_or_insert_default();
    }

    /// Thaws a host, which learns at once all that it missed.
    pub fn resume(&mut self, id: HostId) {
        if let Some(missed) = self.peers[id].paused.take() {
            let life = self.life(id);
            for arrival in missed {
                if self.life(id) == life {
                    self.learn(id, arrival);
                }
            }
            self.stir(id);
        }
    }

    /// Breaks each link of a host whose peer `cut` picks. With `reset` both ends are told at once.
    pub fn cut(&mut self, id: HostId, reset: bool, mut cut: impl FnMut(HostId) -> bool) {
        for link in self.network.links_of(id) {
            if self.network.peer(id, link).is_some_and(&mut cut) {
                self.network.sever(link, reset);
            }
        }
    }

    /// The other end of a host's link, unless that has been broken.
    pub fn peer(&self, id: HostId, link: LinkId) -> Option<HostId> {
        self.network.peer(id, link).filter(|_| self.network.carries(link))
    }

    /// Changes whenever a host loses all its links.
    pub fn life(&self, id: HostId) -> u64 {
        self.network.life(id)
    }

    fn drive<T>(
        &mut self,
        id: HostId,
        call: impl FnOnce(&mut Host) -> Option<Result<T>>,
    ) -> Option<Result<T>> {
        if self.peers[id].lost || self.peers[id].paused.is_some() {
            return None;
        }
        let result = self.with_host(id, |host, _| match call(host) {
            Some(Err(error @ Error::Disk(_))) => Err(error),
            result => Ok(result),
        })?;
        let flushed = self.turn(id);
        self.serve_apps();
        result.filter(|_| flushed)
    }

    fn serve_apps(&mut self) {
        while let Some(id) = self.apps.next_stirred(&self.peers) {
            self.turn(id);
        }
    }

    fn learn(&mut self, id: HostId, arrival: Arrival) {
        let (now_us, host) = (self.now_us(), &mut self.peers[id]);
        if let Some(missed) = &mut host.paused {
            return missed.push(arrival);
        }
        let is_due = match (arrival, self.mode) {
            (Arrival::Turn, Mode::Lifelike) => host.turn_us.take_if(|at| *at <= now_us).is_some(),
            (Arrival::Turn, Mode::Stepwise) => true,
            (arrival, Mode::Stepwise) => self.hand(id, arrival),
            (arrival, Mode::Lifelike) => {
                if self.hand(id, arrival) {
                    let batch_us = self.weather.batch_us();
                    self.turn_by(id, now_us + batch_us);
                }
                false
            }
        };
        if is_due {
            self.turn(id);
        }
    }

    /// Gives a node what has arrived, and returns whether it took it.
    fn hand(&mut self, id: HostId, arrival: Arrival) -> bool {
        let arrival = match self.hand_from_twin(id, arrival) {
            Ok(has_taken) => return has_taken,
            Err(arrival) => arrival,
        };
        self.audit.iter_mut().for_each(|audit| audit.note_arrival(id, &arrival));
        if let Arrival::Frame(link, frame) = &arrival
            && let Some(from) = self.network.peer(id, *link)
        {
            self.weather.deliver(from, id, frame);
        }
        if let Arrival::Errand(link, peer, frames) = arrival {
            if let Some(link) = link {
                frames
                    .into_iter()
                    .for_each(|it| self.network.send(id, link, it, &mut self.weather));
                self.network.close(id, link, &mut self.weather);
            }
            let end = |host: &mut Host, _: &mut A| {
                host.node.iter_mut().for_each(|node| node.errand_ended(&peer, link.is_some()));
                Ok(())
            };
            return self.with_host(id, end).is_some();
        }
        let hand = |host: &mut Host, _: &mut A| {
            match (arrival, host.end()) {
                (Arrival::LinkUp(link, peer), Some(end)) => end.link_up(link, peer),
                (Arrival::LinkDown(link), Some(end)) => end.link_down(link),
                (Arrival::Frame(link, frame), Some(end)) => end.handle_frame(link, &frame)?,
                (Arrival::DialFailed(peer), Some(end)) => end.dial_failed(peer),
                _ => {}
            }
            Ok(())
        };
        self.with_host(id, hand).is_some()
    }

    /// Lets the app act and the node flush until neither has more to do. Returns whether the first
    /// flush succeeded.
    fn turn(&mut self, id: HostId) -> bool {
        let host = &mut self.peers[id];
        let wanted = host.online || host.end().is_some() || self.apps.has_work(id);
        if !wanted || host.paused.is_some() || !self.flush(id) {
            return false;
        }
        while self.apps.has_work(id) && self.flush(id) {}
        if self.mode == Mode::Lifelike {
            self.rest(id);
        }
        true
    }

    /// Closes a phone that is offline, or has a host woken for its next timer.
    fn rest(&mut self, id: HostId) {
        let host = &mut self.peers[id];
        if !host.online {
            let closed = host.node.take().map(|node| node.close());
            self.weather.watch(id, &host.disk);
            if let Some(Err(error)) = closed {
                self.fail(id, error);
            }
        } else if let Some(at_us) = self.timer_us(id) {
            self.turn_by(id, at_us.max(self.now_us() + MILLISECOND_US));
        }
    }

    fn timer_us(&self, id: HostId) -> Option<u64> {
        let at_ms = self.peers[id].timer_ms()?.saturating_sub(self.start.monotonic_ms);
        Some(at_ms.saturating_mul(MILLISECOND_US))
    }

    fn flush(&mut self, id: HostId) -> bool {
        let flushed = self.with_host(id, |host, apps| match &mut host.node {
            Some(node) => apps.act_and_flush(id, node),
            None => host.end().map_or(Ok(Vec::new()), |end| end.flush()),
        });
        let Some(outputs) = flushed else { return false };
        self.peers[id].node.iter().for_each(|node| self.weather.flushed(id, node));
        self.follow_cell(id, &outputs);
        for output in outputs {
            match output {
                Output::Event(event) => self.peers[id].events.push(event),
                Output::Dial(peer) => self.dial(id, &peer, |link| match link {
                    Some(link) => Arrival::LinkUp(link, peer.key),
                    None => Arrival::DialFailed(peer.key),
                }),
                Output::Errand(peer, frames) => {
                    self.dial(id, &peer, |link| Arrival::Errand(link, peer.clone(), frames))
                }
                Output::Send(link, frame) => self.network.send(id, link, frame, &mut self.weather),
                Output::Close(link) => {
                    self.shun(id, link);
                    self.network.close(id, link, &mut self.weather);
                }
                // Frames here have left as soon as they are sent.
                Output::Cut(_) => {}
                Output::UrgentMail(key) => {
                    let phone = self.keys.get(&key).into_iter();
                    phone.for_each(|&phone| self.apps.pushed(phone, &self.peers[phone]));
                }
            }
        }
        self.apps.hear(id, &mut self.peers[id].events);
        true
    }

    /// An address that [`address`] made leads to its host alone. Any other leads to whoever has the key.
    /// `outcome` makes what the dialler learns.
    fn dial(
        &mut self,
        from: HostId,
        Contact { key, address }: &Contact,
        outcome: impl FnOnce(Option<LinkId>) -> Arrival,
    ) {
        let answers = |to: &HostId| self.peers.get(*to).is_some_and(|it| it.answers_for(*key));
        let hosts = match address.as_deref().and_then(network::host_at) {
            Some(to) => Vec::from_iter(Some(to).filter(answers)),
            None => self.in_dial_order(from, (0..self.peers.len()).filter(answers)),
        };
        let connects = |to: &HostId| {
            *to != from && self.network.joins(from, *to) && self.weather.connects(from, *to)
        };
        let arrivals = match hosts.into_iter().find(connects) {
            Some(to) => {
                let (link, [from_us, to_us]) = self.network.connect([from, to]);
                let called = Arrival::LinkUp(link, self.peers[from].key);
                vec![(from, from_us, outcome(Some(link))), (to, to_us, called)]
            }
            None => vec![(from, self.now_us() + DIAL_TIMEOUT_US, outcome(None))],
        };
        for (id, at_us, arrival) in arrivals {
            match self.mode {
                Mode::Lifelike => self.network.tell(id, at_us, arrival),
                Mode::Stepwise => drop(self.hand(id, arrival)),
            }
        }
    }

    /// Runs `work` on a host's node, which is dropped if the work fails.
    fn with_host<T>(
        &mut self,
        id: HostId,
        work: impl FnOnce(&mut Host, &mut A) -> Result<T>,
    ) -> Option<T> {
        let opened = match (self.peers[id].end(), self.mode) {
            (Some(_), _) => Ok(()),
            (None, Mode::Lifelike) => self.open(id),
            (None, Mode::Stepwise) => return None,
        };
        let (now, host) = (self.time(id), &mut self.peers[id]);
        host.end().into_iter().for_each(|end| end.set_time(now));
        let result = opened.and_then(|()| work(host, &mut self.apps));
        if host.twins_excess.bytes() > 0 {
            host.twins_excess.lower(host.bytes_past_reserve());
        }
        self.weather.watch(id, &host.disk);
        if let Some(Err(why)) = self.audit.as_mut().map(|audit| audit.watch(id)) {
            self.apps.broke(id, &Error::Invalid(why));
        }
        result.map_err(|error| self.fail(id, error)).ok()
    }

    fn open(&mut self, id: HostId) -> Result<()> {
        let now = self.time(id);
        self.peers[id].open(id, now, || self.apps.seed(id))?;
        self.keys.insert(self.peers[id].key, id);
        if let Some(audit) = self.audit.as_mut().filter(|_| self.peers[id].is_relay) {
            audit.note_start(id);
            self.call_twins();
        }
        Ok(())
    }

    fn fail(&mut self, id: HostId, error: Error) {
        self.note_error(id, &error);
        if let Error::Disk(error) = error {
            self.peers[id].failures.push(error);
        }
        self.kill(id);
        match self.mode {
            _ if self.peers[id].backs_off => {}
            Mode::Lifelike => self.turn_by(id, self.now_us() + REOPEN_US),
            Mode::Stepwise => self.restart(id),
        }
    }

    fn note_error(&mut self, id: HostId, error: &Error) {
        match error {
            Error::Disk(DiskError::Damaged(_)) => self.peers[id].repair = true,
            Error::Disk(_) => {}
            error => self.apps.broke(id, error),
        }
    }

    /// Makes sure that a host takes a turn at `at_us` or sooner.
    fn turn_by(&mut self, id: HostId, at_us: u64) {
        let turn_us = &mut self.peers[id].turn_us;
        if turn_us.is_none_or(|turn_us| at_us < turn_us) {
            *turn_us = Some(at_us);
            self.network.tell(id, at_us, Arrival::Turn);
        }
    }
}
