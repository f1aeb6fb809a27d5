//! Connections as a node's runtime would see them: ordered streams with a handshake, a round trip
//! and a speed, which end with or without notice.

use std::collections::{BTreeMap, BTreeSet};

use kinfold_core::memory::MemoryDisk;
use kinfold_core::{Contact, LinkId, Node, PeerKey};

use super::agenda::{Agenda, MILLISECOND_US, SECOND_US};
use super::host::HostId;

/// How long a dial takes to fail when nothing answers.
const DIAL_TIMEOUT_US: u64 = 5 * SECOND_US;
/// How long a host takes to notice that its peer has vanished.
const SILENCE_US: u64 = 30 * SECOND_US;
/// What a length prefix, TLS, TCP and IP add to a frame.
const FRAME_OVERHEAD_BYTES: usize = 78;

/// What the network and the disks do beyond their stated speeds. The defaults do nothing.
pub(crate) trait Weather {
    /// Whether one host can connect to another now.
    fn connects(&mut self, _from: HostId, _to: HostId) -> bool {
        true
    }

    /// What arrives when `frame` is sent.
    fn carry(&mut self, _from: HostId, _to: HostId, frame: Vec<u8>) -> Vec<Vec<u8>> {
        vec![frame]
    }

    /// Sees a host's disk whenever its node may have synced, before the frames that follow leave.
    fn watch(&mut self, _host: HostId, _disk: &MemoryDisk) {}

    /// Sees a frame as its receiver's node takes it.
    fn deliver(&mut self, _from: HostId, _to: HostId, _frame: &[u8]) {}

    /// Sees a host's node after each flush.
    fn flushed(&mut self, _host: HostId, _node: &Node) {}

    /// How long a stream stalls before its next frame.
    fn stall_us(&mut self) -> u64 {
        0
    }

    /// How long a host gathers frames before it flushes.
    fn batch_us(&mut self) -> u64 {
        MILLISECOND_US
    }
}

/// What a host learns next.
pub(super) enum Arrival {
    LinkUp(LinkId, PeerKey),
    LinkDown(LinkId),
    DialFailed(PeerKey),
    Frame(LinkId, Vec<u8>),
    /// A timer of its own.
    Turn,
}

/// The links between all hosts, and the virtual clock.
#[derive(Default)]
pub(super) struct Network {
    agenda: Agenda<Due>,
    ports: Vec<Port>,
    links: BTreeMap<LinkId, Link>,
    links_made: u64,
}

/// One host's attachment to the network.
#[derive(Default)]
struct Port {
    mbit: f64,
    one_way_us: u64,
    /// The key that it proves, while it can be reached.
    key: Option<PeerKey>,
    /// Rises when it drops off the network, so that nothing from before reaches it.
    life: u64,
    links: BTreeSet<LinkId>,
    up_free_us: u64,
    down_free_us: u64,
}

struct Link {
    ends: [HostId; 2],
    /// When both ends have it.
    made_us: u64,
    /// Whether each end still has it.
    open: [bool; 2],
    /// When each end's last frame reaches the other.
    reaches_us: [u64; 2],
    /// Nothing more gets through.
    severed: bool,
}

struct Due {
    host: HostId,
    life: u64,
    what: What,
}

enum What {
    Arrival(Arrival),
    /// A frame, or with `None` the end of the stream, reaches the host's side of the network.
    Reach(LinkId, Option<Vec<u8>>),
}

/// The address of `host`.
pub(super) fn address(host: HostId) -> String {
    format!("{host}.invalid:1")
}

impl Network {
    pub(super) fn add_port(&mut self, mbit: f64, rtt_ms: f64) {
        let one_way_us = (rtt_ms * MILLISECOND_US as f64 / 2.0).min(1e15) as u64;
        self.ports.push(Port { mbit, one_way_us, ..Port::default() });
    }

    pub(super) fn now_us(&self) -> u64 {
        self.agenda.now_us()
    }

    /// Makes `host` reachable.
    pub(super) fn attach(&mut self, host: HostId, key: PeerKey) {
        self.ports[host].key = Some(key);
    }

    /// Takes `host` off the network, with its links, dials and timers. Its peers hear of it at once
    /// if its system is still there to reset the connections.
    pub(super) fn detach(&mut self, host: HostId, reset: bool) {
        for id in self.links_of(host) {
            self.forget(host, id);
            self.sever(id, reset);
        }
        let Port { mbit, one_way_us, life, .. } = self.ports[host];
        self.ports[host] = Port { mbit, one_way_us, life: life + 1, ..Port::default() };
    }

    /// Changes whenever `host` is taken off the network.
    pub(super) fn life(&self, host: HostId) -> u64 {
        self.ports[host].life
    }

    pub(super) fn links_of(&self, host: HostId) -> Vec<LinkId> {
        self.ports[host].links.iter().copied().collect()
    }

    pub(super) fn peer(&self, host: HostId, id: LinkId) -> Option<HostId> {
        self.links.get(&id).map(|link| link.ends[1 - link.side(host)])
    }

    /// Breaks a link and loses what is in flight.
    pub(super) fn sever(&mut self, id: LinkId, reset: bool) {
        let Some(link) = self.links.get_mut(&id) else { return };
        link.severed = true;
        let (ends, open, made_us) = (link.ends, link.open, link.made_us);
        let notice_us = if reset { self.one_way_us(ends[0], ends[1]) } else { SILENCE_US };
        for side in (0..2).filter(|side| open[*side]) {
            self.tell(ends[side], made_us.max(self.now_us() + notice_us), Arrival::LinkDown(id));
        }
    }

    /// Starts TCP and TLS 1.3: the dialler can send after two round trips.
    pub(super) fn dial(&mut self, from: HostId, contact: &Contact, weather: &mut impl Weather) {
        let now_us = self.now_us();
        let to = contact.address.as_ref().and_then(|text| text.split('.').next()?.parse().ok());
        let answers = |to: &HostId| self.ports.get(*to).is_some_and(|p| p.key == Some(contact.key));
        let to = to.filter(answers).filter(|to| *to != from && weather.connects(from, *to));
        let (Some(to), Some(own_key)) = (to, self.ports[from].key) else {
            return self.tell(from, now_us + DIAL_TIMEOUT_US, Arrival::DialFailed(contact.key));
        };
        self.links_made += 1;
        let (id, one_way_us) = (LinkId(self.links_made), self.one_way_us(from, to));
        let (ends, made_us) = ([from, to], now_us + 5 * one_way_us);
        let link = Link { ends, made_us, open: [true; 2], reaches_us: [0; 2], severed: false };
        self.links.insert(id, link);
        self.ports[from].links.insert(id);
        self.ports[to].links.insert(id);
        self.tell(from, now_us + 4 * one_way_us, Arrival::LinkUp(id, contact.key));
        self.tell(to, made_us, Arrival::LinkUp(id, own_key));
    }

    pub(super) fn send(
        &mut self,
        from: HostId,
        id: LinkId,
        frame: Vec<u8>,
        weather: &mut impl Weather,
    ) {
        let Some(to) = self.peer(from, id) else { return };
        for frame in weather.carry(from, to, frame) {
            self.transmit(from, id, Some(frame), weather.stall_us());
        }
    }

    /// A name that no link has, or will have.
    pub(super) fn spare_link(&mut self) -> LinkId {
        self.links_made += 1;
        LinkId(self.links_made)
    }

    /// Ends a link after the frames that were sent on it.
    pub(super) fn close(&mut self, from: HostId, id: LinkId) {
        self.transmit(from, id, None, 0);
        self.forget(from, id);
    }

    /// Has `host` learn something later, unless it drops off the network first.
    pub(super) fn tell(&mut self, host: HostId, at_us: u64, arrival: Arrival) {
        self.schedule(host, at_us, What::Arrival(arrival));
    }

    /// Moves the clock to the next arrival and returns it, or else moves it to `until_us`.
    pub(super) fn next_before(&mut self, until_us: u64) -> Option<(HostId, Arrival)> {
        while let Some(Due { host, life, what }) = self.agenda.next_before(until_us) {
            let arrival = match what {
                _ if life != self.ports[host].life => None,
                What::Reach(id, frame) => self.receive(host, id, frame),
                What::Arrival(arrival) => Some(arrival),
            };
            match arrival {
                Some(Arrival::LinkUp(id, _) | Arrival::Frame(id, _) | Arrival::LinkDown(id))
                    if !self.ports[host].links.contains(&id) => {}
                Some(arrival) => {
                    if let Arrival::LinkDown(id) = arrival {
                        self.forget(host, id);
                    }
                    return Some((host, arrival));
                }
                None => {}
            }
        }
        self.agenda.skip_to(until_us);
        None
    }

    /// A frame waits for its stream, which is as fast as the slower end, and for the sender's port.
    fn transmit(&mut self, from: HostId, id: LinkId, frame: Option<Vec<u8>>, stall_us: u64) {
        let (now_us, Some(to)) = (self.now_us(), self.peer(from, id)) else { return };
        let one_way_us = self.one_way_us(from, to);
        let [up_us, down_us] = [from, to].map(|host| self.ports[host].cost_us(frame.as_deref()));
        let Some(link) = self.links.get_mut(&id) else { return };
        let port = &mut self.ports[from];
        port.up_free_us = port.up_free_us.max(now_us) + up_us;
        let reaches_us = &mut link.reaches_us[link.side(from)];
        *reaches_us = (*reaches_us).max(now_us + one_way_us + stall_us) + up_us.max(down_us);
        *reaches_us = (*reaches_us).max(port.up_free_us + one_way_us);
        let at_us = *reaches_us;
        self.schedule(to, at_us, What::Reach(id, frame));
    }

    /// Frames from several streams then share the receiver's port.
    fn receive(&mut self, host: HostId, id: LinkId, frame: Option<Vec<u8>>) -> Option<Arrival> {
        self.links.get(&id).filter(|link| !link.severed)?;
        let (now_us, port) = (self.agenda.now_us(), &mut self.ports[host]);
        let at_us = now_us.max(port.down_free_us + port.cost_us(frame.as_deref()));
        port.down_free_us = at_us;
        let arrival = frame.map_or(Arrival::LinkDown(id), |frame| Arrival::Frame(id, frame));
        if at_us == now_us {
            return Some(arrival);
        }
        self.tell(host, at_us, arrival);
        None
    }

    fn forget(&mut self, host: HostId, id: LinkId) {
        self.ports[host].links.remove(&id);
        if let Some(link) = self.links.get_mut(&id) {
            link.open[link.side(host)] = false;
            if link.open == [false; 2] {
                self.links.remove(&id);
            }
        }
    }

    fn schedule(&mut self, host: HostId, at_us: u64, what: What) {
        self.agenda.add(at_us, Due { host, life: self.ports[host].life, what });
    }

    fn one_way_us(&self, a: HostId, b: HostId) -> u64 {
        self.ports[a].one_way_us + self.ports[b].one_way_us
    }
}

impl Port {
    fn cost_us(&self, frame: Option<&[u8]>) -> u64 {
        let bits = 8 * (frame.map_or(0, <[u8]>::len) + FRAME_OVERHEAD_BYTES);
        (bits as f64 / self.mbit).ceil().clamp(1.0, 1e12) as u64
    }
}

impl Link {
    fn side(&self, host: HostId) -> usize {
        usize::from(self.ends[1] == host)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sim::Calm;

    /// A phone at 8 Mbit/s and 60 ms, and a relay that it has dialled.
    fn dialled() -> (Network, LinkId) {
        let mut network = Network::default();
        for (host, mbit, rtt_ms) in [(0, 8.0, 60.0), (1, 10_000.0, 0.0)] {
            network.add_port(mbit, rtt_ms);
            network.attach(host, PeerKey([host as u8; 32]));
        }
        network.dial(0, &Contact { key: PeerKey([1; 32]), address: Some(address(1)) }, &mut Calm);
        let Some((0, Arrival::LinkUp(id, _))) = network.next_before(u64::MAX) else { panic!() };
        (network, id)
    }

    #[test]
    fn a_frame_costs_the_handshake_the_trip_and_its_bytes() {
        let (mut network, id) = dialled();
        assert_eq!(network.now_us(), 120_000);
        network.send(0, id, vec![0; 100_000 - FRAME_OVERHEAD_BYTES], &mut Calm);
        assert!(matches!(network.next_before(u64::MAX), Some((1, Arrival::LinkUp(..)))));
        assert!(matches!(network.next_before(u64::MAX), Some((1, Arrival::Frame(..)))));
        assert_eq!(network.now_us(), 120_000 + 30_000 + 100_000);
    }

    #[test]
    fn a_cut_loses_what_is_in_flight_and_is_noticed_late() {
        let (mut network, id) = dialled();
        network.send(0, id, vec![0; 100], &mut Calm);
        network.detach(0, false);
        assert!(matches!(network.next_before(u64::MAX), Some((1, Arrival::LinkUp(..)))));
        assert!(matches!(network.next_before(u64::MAX), Some((1, Arrival::LinkDown(_)))));
        assert_eq!(network.now_us(), 120_000 + SILENCE_US);
    }
}
