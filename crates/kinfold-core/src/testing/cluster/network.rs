//! Connections as a node's runtime would see them: ordered streams with a handshake, a round trip
//! and a speed, which end with or without notice.
//!
//! While packets between two hosts are lost, their links **stall**, as TCP's do. The frames come
//! late if the loss ends in time, and otherwise both ends give the link up.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::agenda::{Agenda, MILLISECOND_US};
use super::{HostId, Tie, Weather};
use crate::{Contact, LinkId, PeerKey};

/// What a length prefix, TLS, TCP and IP add to a frame.
const FRAME_OVERHEAD_BYTES: usize = 78;

/// What a host learns next.
pub enum Arrival {
    /// It has a link to the owner of this key.
    LinkUp(LinkId, PeerKey),
    /// A link has ended.
    LinkDown(LinkId),
    /// Nothing answered for this key.
    DialFailed(PeerKey),
    /// The connection for an errand is there, or nothing answered.
    Errand(Option<LinkId>, Contact, Vec<Vec<u8>>),
    /// A frame has come.
    Frame(LinkId, Vec<u8>),
    /// It has a link to another relay of its service.
    TwinUp(LinkId, Tie),
    /// It dials the twins to which it has no link.
    Redial,
    /// The operator's command takes a step. It concerns no host.
    Operator,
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
    /// The hosts to and from which all packets are lost.
    silent: BTreeSet<HostId>,
    /// The packets that the first sends to the second are lost.
    parted: BTreeSet<(HostId, HostId)>,
    /// How long a host takes to notice that its peer has vanished, if it ever does.
    silence_us: Option<u64>,
}

/// One host's attachment to the network.
#[derive(Default)]
struct Port {
    mbit: f64,
    one_way_us: u64,
    /// Rises when it drops off the network, so that nothing from before reaches it.
    life: u64,
    links: BTreeSet<LinkId>,
    up_free_us: u64,
    down_free_us: u64,
}

#[derive(Default)]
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
    /// Since when packets are lost, either way.
    stalled_us: Option<u64>,
    /// What each end has yet to get because of that.
    late: [VecDeque<Option<Vec<u8>>>; 2],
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
    /// The next late one does.
    Resend(LinkId),
    /// The host gives a link up, if that has stalled ever since this time.
    GiveUp(LinkId, u64),
}

/// The address of `host`.
pub fn address(host: HostId) -> String {
    format!("{host}.invalid:1")
}

/// The reverse of [`address`].
pub(super) fn host_at(address: &str) -> Option<HostId> {
    address.strip_suffix(".invalid:1")?.parse().ok()
}

impl Network {
    pub(super) fn new(silence_us: Option<u64>) -> Self {
        Self { silence_us, ..Self::default() }
    }

    pub(super) fn add_port(&mut self, mbit: f64, rtt_ms: f64) {
        let one_way_us = (rtt_ms * MILLISECOND_US as f64 / 2.0).min(1e15) as u64;
        self.ports.push(Port { mbit, one_way_us, ..Port::default() });
    }

    pub(super) fn now_us(&self) -> u64 {
        self.agenda.now_us()
    }

    pub(super) fn skip_to(&mut self, at_us: u64) {
        self.agenda.skip_to(at_us);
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

    pub(super) fn carries(&self, id: LinkId) -> bool {
        self.links.get(&id).is_some_and(|link| !link.severed)
    }

    /// Has all packets to and from `host` lost, or ends that.
    pub(super) fn set_silent(&mut self, host: HostId, is_silent: bool) {
        self.silent.remove(&host);
        self.silent.extend(is_silent.then_some(host));
        self.review_stalls(host);
    }

    /// Has the packets that `from` sends to `to` lost, or ends that.
    pub(super) fn set_parted(&mut self, from: HostId, to: HostId, is_parted: bool) {
        self.parted.remove(&(from, to));
        self.parted.extend(is_parted.then_some((from, to)));
        self.review_stalls(from);
        self.review_stalls(to);
    }

    /// Whether packets pass both ways.
    pub(super) fn joins(&self, a: HostId, b: HostId) -> bool {
        !self.loses(a, b) && !self.loses(b, a)
    }

    /// Breaks a link and loses what is in flight.
    pub(super) fn sever(&mut self, id: LinkId, reset: bool) {
        let Some(link) = self.links.get_mut(&id) else { return };
        link.severed = true;
        let (ends, open, made_us) = (link.ends, link.open, link.made_us);
        let notice_us =
            if reset { Some(self.one_way_us(ends[0], ends[1])) } else { self.silence_us };
        let Some(notice_us) = notice_us else { return };
        for side in (0..2).filter(|side| open[*side]) {
            self.tell(ends[side], made_us.max(self.now_us() + notice_us), Arrival::LinkDown(id));
        }
    }

    /// Starts TCP and TLS 1.3, and returns the link and when each end learns of it. The first is the
    /// dialler, which can send after two round trips.
    pub(super) fn connect(&mut self, ends @ [from, to]: [HostId; 2]) -> (LinkId, [u64; 2]) {
        let (id, one_way_us) = (self.spare_link(), self.one_way_us(from, to));
        let made_us = self.now_us() + 5 * one_way_us;
        let link = Link { ends, made_us, open: [true; 2], ..Link::default() };
        self.links.insert(id, link);
        self.ports[from].links.insert(id);
        self.ports[to].links.insert(id);
        (id, [made_us - one_way_us, made_us])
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
            let stall_us = weather.stall_us();
            self.transmit(from, id, Some(frame), stall_us, weather);
        }
    }

    /// A name that no link has, or will have.
    pub(super) fn spare_link(&mut self) -> LinkId {
        self.links_made += 1;
        LinkId(self.links_made)
    }

    /// Ends a link after the frames that were sent on it.
    pub(super) fn close(&mut self, from: HostId, id: LinkId, weather: &mut impl Weather) {
        self.transmit(from, id, None, 0, weather);
        self.forget(from, id);
    }

    /// Has `host` learn something later, unless it drops off the network first.
    pub(super) fn tell(&mut self, host: HostId, at_us: u64, arrival: Arrival) {
        self.schedule(host, at_us, What::Arrival(arrival));
    }

    /// Moves the clock to the next arrival and returns it, if that is before `until_us`.
    pub(super) fn next_before(&mut self, until_us: u64) -> Option<(HostId, Arrival)> {
        while let Some(Due { host, life, what }) = self.agenda.next_before(until_us) {
            let arrival = match what {
                What::Arrival(Arrival::Operator) => Some(Arrival::Operator),
                _ if life != self.ports[host].life => None,
                What::Reach(id, frame) => self.pass(host, id, Some(frame)),
                What::Resend(id) => self.pass(host, id, None),
                What::GiveUp(id, since_us) => self.give_up(id, since_us),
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
        None
    }

    /// A frame waits for its stream, which is as fast as the slower end, and for the sender's port.
    pub(super) fn transmit(
        &mut self,
        from: HostId,
        id: LinkId,
        frame: Option<Vec<u8>>,
        stall_us: u64,
        weather: &mut impl Weather,
    ) {
        let (now_us, Some(to)) = (self.now_us(), self.peer(from, id)) else { return };
        let bytes = frame.as_ref().map_or(0, Vec::len);
        let one_way_us = self.one_way_us(from, to) + weather.delay_us(to, bytes, now_us);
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

    fn loses(&self, from: HostId, to: HostId) -> bool {
        [from, to].iter().any(|it| self.silent.contains(it)) || self.parted.contains(&(from, to))
    }

    fn review_stalls(&mut self, host: HostId) {
        let now_us = self.now_us();
        let ends = self.links.iter().filter(|(_, link)| link.ends.contains(&host));
        for (id, ends) in Vec::from_iter(ends.map(|(id, link)| (*id, link.ends))) {
            let stalls = !self.joins(ends[0], ends[1]);
            let Some(link) = self.links.get_mut(&id) else { continue };
            let begins = stalls && link.stalled_us.is_none();
            link.stalled_us = stalls.then(|| link.stalled_us.unwrap_or(now_us));
            for (end, late) in ends.into_iter().zip(link.late.each_ref().map(VecDeque::len)) {
                (0..late).for_each(|_| self.schedule(end, now_us, What::Resend(id)));
                if let Some(silence_us) = self.silence_us.filter(|_| begins) {
                    self.schedule(end, now_us + silence_us, What::GiveUp(id, now_us));
                }
            }
        }
    }

    fn give_up(&mut self, id: LinkId, since_us: u64) -> Option<Arrival> {
        self.links.get_mut(&id).filter(|link| link.stalled_us == Some(since_us))?.severed = true;
        Some(Arrival::LinkDown(id))
    }

    /// Puts what is `new` in line, and lets the first in line through unless its packets are lost.
    fn pass(&mut self, host: HostId, id: LinkId, new: Option<Option<Vec<u8>>>) -> Option<Arrival> {
        let is_lost = self.loses(self.peer(host, id)?, host);
        let link = self.links.get_mut(&id)?;
        let late = &mut link.late[link.side(host)];
        late.extend(new);
        let frame = (!is_lost).then(|| late.pop_front())??;
        self.receive(host, id, frame)
    }

    /// Frames from several streams then share the receiver's port.
    fn receive(&mut self, host: HostId, id: LinkId, frame: Option<Vec<u8>>) -> Option<Arrival> {
        self.carries(id).then_some(())?;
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
        (bits as f64 / self.mbit).ceil().min(1e12) as u64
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
    use crate::cluster::{Calm, SILENCE_US};

    /// A phone at 8 Mbit/s and 60 ms, and a relay that it has dialled.
    fn dialled() -> (Network, LinkId) {
        let mut network = Network::new(Some(SILENCE_US));
        for (mbit, rtt_ms) in [(8.0, 60.0), (10_000.0, 0.0)] {
            network.add_port(mbit, rtt_ms);
        }
        let (id, times_us) = network.connect([0, 1]);
        for (host, at_us) in times_us.into_iter().enumerate() {
            network.tell(host, at_us, Arrival::LinkUp(id, PeerKey([0; 32])));
        }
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

    #[test]
    fn lost_packets_delay_frames_in_order_or_end_the_link() {
        let (mut network, id) = dialled();
        assert!(matches!(network.next_before(u64::MAX), Some((1, Arrival::LinkUp(..)))));
        network.set_parted(0, 1, true);
        for (from, byte) in [(0, 1), (0, 2), (1, 3)] {
            network.send(from, id, vec![byte], &mut Calm);
        }
        let next = |network: &mut Network| match network.next_before(SILENCE_US) {
            Some((to, Arrival::Frame(_, frame))) => Some((to, frame[0])),
            _ => None,
        };
        assert_eq!([next(&mut network), next(&mut network)], [Some((0, 3)), None]);
        network.set_parted(0, 1, false);
        assert_eq!([next(&mut network), next(&mut network)], [Some((1, 1)), Some((1, 2))]);

        let since_us = network.now_us();
        network.set_silent(1, true);
        for end in [0, 1] {
            let learnt = network.next_before(u64::MAX);
            assert!(matches!(learnt, Some((to, Arrival::LinkDown(_))) if to == end));
        }
        assert_eq!(network.now_us(), since_us + SILENCE_US);
    }
}
