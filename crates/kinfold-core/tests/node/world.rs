//! Real nodes on memory disks, joined by links that deliver at once.

use std::collections::{BTreeMap, VecDeque};

use kinfold_core::crypto::Rng;
use kinfold_core::limits::Limits;
use kinfold_core::memory::MemoryDisk;
use kinfold_core::*;

pub const OWNER: usize = 0;
pub const SECOND: usize = 1;
pub const GUARDIANS: [usize; 5] = [2, 3, 4, 5, 6];
/// Phones with no seat at first.
pub const SPARE: [usize; 7] = [7, 8, 9, 10, 11, 12, 13];
pub const PHONES: usize = 14;
/// A header that confirms nothing.
pub const EMPTY_FRAME: [u8; 8] = [WIRE_VERSION, 0, 0, 0, 0, 0, 0, 0];

pub struct Peer {
    pub disk: MemoryDisk,
    pub config: Config,
    pub node: Option<Node>,
    pub relay: Option<RelayNode>,
    pub key: PeerKey,
    pub online: bool,
    /// How far its wall clock has been set ahead.
    pub clock_s: i64,
    /// How long it has slept, on top of the world's own time.
    pub slept_s: u64,
    /// Its machine's last start, and the sum of those two times at that moment.
    boot: (u64, u64),
    pub events: Vec<Event>,
    /// Disk errors that made it open again.
    pub failures: Vec<DiskError>,
    /// Whether it stays closed after a disk error, until it is restarted.
    pub backs_off: bool,
}

/// A link, a receiver, and a frame or else the link's end.
type Carried = (u64, usize, Option<Vec<u8>>);

pub struct World {
    pub peers: Vec<Peer>,
    pub journal: JournalId,
    pub now_ms: u64,
    /// Every frame delivered, with its sender and receiver.
    pub frames: Vec<(usize, usize, Vec<u8>)>,
    /// After this many more frames, every link is cut once.
    pub cut_after: Option<usize>,
    /// Makes frames take time, and those of different links pass each other.
    pub disorder: Option<Rng>,
    /// How long each frame is on its way.
    pub delay_ms: u64,
    /// Receivers whose links share one queue: its bytes per second, and when it is next free in us.
    pub downlinks: BTreeMap<usize, (u64, u64)>,
    /// The longest that a frame waited in such a queue.
    pub queued_ms_max: u64,
    links: BTreeMap<u64, (usize, usize)>,
    wire: VecDeque<Carried>,
    /// What is on its way, each with the time at which it arrives.
    delayed: VecDeque<(u64, Carried)>,
    /// A node whose frames are being held back, and those frames.
    held: Option<(usize, Vec<Carried>)>,
    serial: u64,
}

impl Peer {
    fn end(&mut self) -> Option<&mut dyn Endpoint> {
        match &mut self.relay {
            Some(relay) => Some(relay),
            None => Some(self.node.as_mut()?),
        }
    }

    fn next_timer(&self) -> Option<u64> {
        self.relay.as_ref().map_or_else(|| self.node.as_ref()?.next_timer(), RelayNode::next_timer)
    }

    fn close(&mut self) {
        (self.node, self.relay) = (None, None);
    }
}

impl World {
    /// An identity of two devices and five guardians, set up, with everyone online.
    pub fn new(relays: usize) -> Self {
        Self::with_limits(relays, |_| {})
    }

    pub fn with_limits(relays: usize, change: impl Fn(&mut Limits)) -> Self {
        let mut world = Self::unfounded(relays, change);
        world.journal = world.found(OWNER, &[SECOND], &GUARDIANS, 0);
        world.only(&(0..PHONES).collect::<Vec<_>>());
        world
    }

    pub fn unfounded(relays: usize, change: impl Fn(&mut Limits)) -> Self {
        let contact = |index: usize| Contact {
            key: PeerKey([index as u8; 32]),
            address: Some("relay:1".into()),
        };
        let list: Vec<Contact> = (PHONES..PHONES + relays).map(contact).collect();
        let peers = (0..PHONES + relays).map(|index| {
            let mut limits = if index < PHONES { Limits::phone() } else { Limits::relay() };
            change(&mut limits);
            let (name, address) = (format!("phone-{index}"), Some("phone:1".into()));
            let config =
                Config { name, address, relays: list.clone(), limits, ..Config::default() };
            let (disk, key, online) = (MemoryDisk::default(), contact(index).key, index >= PHONES);
            Peer {
                disk,
                config,
                node: None,
                relay: None,
                key,
                online,
                clock_s: 0,
                slept_s: 0,
                boot: (0, 0),
                events: Vec::new(),
                failures: Vec::new(),
                backs_off: false,
            }
        });
        let mut world = Self {
            peers: peers.collect(),
            journal: JournalId::default(),
            now_ms: 0,
            frames: Vec::new(),
            cut_after: None,
            disorder: None,
            delay_ms: 0,
            downlinks: BTreeMap::new(),
            queued_ms_max: 0,
            links: BTreeMap::new(),
            wire: VecDeque::new(),
            delayed: VecDeque::new(),
            held: None,
            serial: 0,
        };
        (0..PHONES + relays).for_each(|index| world.restart(index));
        world
    }

    pub fn found(
        &mut self,
        owner: usize,
        devices: &[usize],
        guardians: &[usize],
        wait_s: u64,
    ) -> JournalId {
        let journal =
            self.own(owner).unwrap_or_else(|| self.call(owner, Node::create_identity).unwrap());
        let devices = self.enlist(owner, Role::Device, devices);
        let guardians = self.enlist(owner, Role::Guardian, guardians);
        let holders = Holders {
            threshold: guardians.len() as u8 / 2 + 1,
            guardians,
            friends: Vec::new(),
            wait_s,
        };
        self.call(owner, |node| node.found(&devices, &holders)).unwrap();
        journal
    }

    pub fn enlist(&mut self, owner: usize, role: Role, phones: &[usize]) -> Vec<PeerKey> {
        let invitation = self.call(owner, |node| node.invite(role)).unwrap();
        let enlist = |&phone: &usize| {
            let acceptance = self.call(phone, |node| node.accept(&invitation)).unwrap();
            self.call(owner, |node| node.admit(&acceptance)).unwrap();
            acceptance.phone()
        };
        phones.iter().map(enlist).collect()
    }

    pub fn own(&self, phone: usize) -> Option<JournalId> {
        self.peers[phone].node.as_ref()?.own_journal()
    }

    /// Kills a node and opens it again, repairing it if it reports damage.
    pub fn restart(&mut self, index: usize) {
        self.cut(index);
        let mut repair = matches!(self.peers[index].failures.last(), Some(DiskError::Damaged(_)));
        self.peers[index].close();
        for _ in 0..4 {
            self.serial += 1;
            let (seed, now) = (Hash::of("seed", &self.serial).0, self.time(index));
            let peer = &mut self.peers[index];
            let (store, config) = (peer.disk.store(), peer.config.clone());
            if index >= PHONES {
                peer.relay = RelayNode::open(store, config.limits, now).ok();
                return;
            }
            match Node::open_phone(store, peer.disk.vault(), config, seed, now, repair) {
                Ok(mut node) => {
                    peer.key = node.card().map_or(peer.key, |card| card.contact.key);
                    node.set_online(peer.online);
                    peer.node = Some(node);
                    return;
                }
                Err(Error::Disk(error)) => repair |= matches!(error, DiskError::Damaged(_)),
                Err(error) => panic!("{error}"),
            }
        }
    }

    /// Makes one call and flushes, as a runtime does.
    pub fn call<T>(
        &mut self,
        index: usize,
        call: impl FnOnce(&mut Node) -> Result<T>,
    ) -> Result<T> {
        self.drive(index, |peer| call(peer.node.as_mut().unwrap()))
    }

    fn drive<T>(&mut self, index: usize, call: impl FnOnce(&mut Peer) -> Result<T>) -> Result<T> {
        let (now, peer) = (self.time(index), &mut self.peers[index]);
        peer.end().ok_or(DiskError::Full)?.set_time(now);
        let result = call(peer);
        let outputs = match &result {
            Err(Error::Disk(error)) => Err(error.clone().into()),
            _ => peer.end().unwrap().flush(),
        };
        match outputs {
            Ok(outputs) => outputs.into_iter().for_each(|output| self.output(index, output)),
            Err(Error::Disk(error)) => {
                self.peers[index].failures.push(error.clone());
                self.cut(index);
                self.peers[index].close();
                if !self.peers[index].backs_off {
                    self.restart(index);
                }
                return Err(error.into());
            }
            Err(error) => panic!("flush of {index}: {error}"),
        }
        result
    }

    pub fn set_online(&mut self, index: usize, online: bool) {
        self.peers[index].online = online;
        if !online {
            self.cut(index);
        }
        self.poke(index, |peer| peer.node.iter_mut().for_each(|node| node.set_online(online)));
    }

    /// Takes a phone offline without its peers noticing.
    pub fn vanish(&mut self, index: usize) {
        self.links.retain(|_, (a, b)| *a != index && *b != index);
        self.set_online(index, false);
    }

    /// Holds back what `index` has sent and sends, as a long queue on its way would.
    pub fn hold_frames(&mut self, index: usize) {
        self.held = Some((index, Vec::new()));
    }

    pub fn release_frames(&mut self) {
        let held = self.held.take().into_iter().flat_map(|(_, frames)| frames);
        held.rev().for_each(|carried| self.wire.push_front(carried));
    }

    /// Leaves exactly these phones online, and runs until nothing more happens.
    pub fn only(&mut self, phones: &[usize]) {
        for index in (0..PHONES).filter(|index| !phones.contains(index)) {
            self.set_online(index, false);
        }
        phones.iter().for_each(|&index| self.set_online(index, true));
        self.run();
    }

    /// Lets `seconds` really pass, with every node asleep.
    pub fn pass(&mut self, seconds: u64) {
        self.peers.iter_mut().for_each(|peer| peer.slept_s += seconds);
    }

    /// Starts these peers' machines again. Their apps start only after `idle_s` have passed.
    pub fn reboot(&mut self, peers: &[usize], idle_s: u64) {
        for peer in peers {
            let peer = &mut self.peers[*peer];
            peer.boot = (peer.boot.0 + 1, self.now_ms + peer.slept_s * 1000);
        }
        self.pass(idle_s);
        peers.iter().for_each(|peer| self.restart(*peer));
    }

    /// Wakes each phone alone, in turn.
    pub fn wake(&mut self, phones: &[usize]) {
        phones.iter().for_each(|&phone| self.only(&[phone]));
    }

    pub fn run(&mut self) {
        self.run_for(4_000);
    }

    pub fn run_for(&mut self, ms: u64) {
        assert!(self.step(ms, 1_000_000), "the nodes never came to rest");
    }

    pub fn run_frames(&mut self, count: usize) {
        assert!(self.now_ms < 86_400_000, "what the test waits for never happens");
        self.step(4_000, count);
    }

    /// Takes up to `steps` frames and timers, and says whether all came to rest within `ms`.
    fn step(&mut self, ms: u64, steps: usize) -> bool {
        let end_ms = self.now_ms + ms;
        for _ in 0..steps {
            if let Some((link, to, frame)) = self.next_carried() {
                self.deliver(link, to, frame);
                continue;
            }
            let timers =
                self.peers.iter().enumerate().filter_map(|(i, p)| Some((p.next_timer()?, i)));
            let timer = timers.min().filter(|(at_ms, _)| *at_ms <= end_ms);
            let until_ms = timer.map_or(end_ms, |(at_ms, _)| at_ms);
            if let Some((at_ms, carried)) = self.delayed.pop_front_if(|next| next.0 <= until_ms) {
                self.now_ms = self.now_ms.max(at_ms);
                self.wire.push_back(carried);
                continue;
            }
            let Some((at_ms, index)) = timer else {
                self.now_ms = end_ms;
                return true;
            };
            self.now_ms = self.now_ms.max(at_ms);
            self.poke(index, |_| {});
        }
        false
    }

    fn next_carried(&mut self) -> Option<Carried> {
        let Some(rng) = &mut self.disorder else { return self.wire.pop_front() };
        let mut timers = self.peers.iter().filter_map(Peer::next_timer);
        if timers.any(|at_ms| at_ms <= self.now_ms) {
            return None;
        }
        let &(link, to, _) = self.wire.get(rng.below(self.wire.len() as u64) as usize)?;
        self.now_ms += rng.below(6).pow(3) / self.wire.len() as u64;
        self.wire.remove(self.wire.iter().position(|first| (first.0, first.1) == (link, to))?)
    }

    pub fn put(&mut self, phone: usize, key: &str, value: &[u8]) -> Head {
        self.call(phone, |node| node.put(&key.into(), value)).unwrap()
    }

    pub fn acked(&mut self, phone: usize, save: Head) -> bool {
        self.call(phone, |node| node.save_state(&save)).unwrap() == SaveState::Acknowledged
    }

    pub fn get(&mut self, phone: usize, key: &str, scope: Scope) -> Result<Vec<Vec<u8>>> {
        self.call(phone, |node| {
            node.get(&key.into(), scope)?.iter().map(|v| node.read(v)).collect()
        })
    }

    pub fn settled(&mut self, phone: usize, key: &str) -> Vec<Vec<u8>> {
        self.get(phone, key, Scope::Settled).unwrap()
    }

    pub fn view(&mut self, phone: usize) -> Result<View> {
        let journal = self.journal;
        self.call(phone, |node| node.view(journal))
    }

    pub fn status(&mut self, phone: usize) -> Status {
        let journal = self.journal;
        self.call(phone, |node| node.status(journal)).unwrap()
    }

    /// Asserts that these phones hold the same and show the same.
    #[track_caller]
    pub fn assert_equal(&mut self, phones: &[usize]) {
        let views: Vec<_> =
            phones.iter().map(|&p| self.view(p).map(|v| (v.epoch, v.holds, v.state))).collect();
        assert!(
            views.iter().all(|view| view.is_ok() && *view == views[0]),
            "{phones:?}: {views:#?}"
        );
    }

    pub fn propose(&mut self, phone: usize, operation: Operation) -> OperationId {
        self.call(phone, |node| node.propose(operation)).unwrap()
    }

    pub fn operation(&self, phone: usize, id: OperationId) -> OperationState {
        let operations = self.peers[phone].node.as_ref().unwrap().operations();
        operations.into_iter().find(|(known, _)| *known == id).unwrap().1
    }

    pub fn done(&self, phone: usize, id: OperationId) -> bool {
        matches!(self.operation(phone, id), OperationState::Done(_))
    }

    /// `phone` asks to recover with the link of the first approver, and each approver says yes.
    pub fn recover(&mut self, phone: usize, approvers: &[usize]) -> OperationId {
        let journal = self.journal;
        let link = self.call(approvers[0], |node| node.recovery_link(journal)).unwrap();
        let (id, request) = self.call(phone, |node| node.recover(&link)).unwrap();
        approvers.iter().for_each(|&guardian| self.approve(guardian, &request));
        id
    }

    pub fn approve(&mut self, guardian: usize, request: &Request) {
        let question = self.call(guardian, |node| node.hand_request(request)).unwrap();
        self.call(guardian, |node| node.answer(request.journal(), question, true)).unwrap();
    }

    /// Each of these guardians says yes to all that it is asked.
    pub fn approve_all(&mut self, guardians: &[usize]) {
        for &guardian in guardians {
            for question in self.call(guardian, Node::questions).unwrap() {
                self.call(guardian, |node| node.answer(question.journal, question.id, true))
                    .unwrap();
            }
        }
    }

    /// Has a node read all its rows, and repair them if any is damaged.
    pub fn scrub(&mut self, index: usize) {
        if index >= PHONES {
            return self.restart(index);
        }
        while self.call(index, |node| node.scrub(u64::MAX)) != Ok(true) {}
    }

    pub fn fact_ids(&mut self, index: usize) -> Vec<FactId> {
        let journal = self.journal;
        match &self.peers[index].relay {
            Some(relay) => relay.fact_ids(journal).unwrap(),
            None => self.call(index, |node| node.fact_ids(journal)).unwrap(),
        }
    }

    pub fn counters(&self, index: usize) -> Counters {
        let peer = &self.peers[index];
        peer.relay
            .as_ref()
            .map_or_else(|| peer.node.as_ref().unwrap().counters(), RelayNode::counters)
    }

    fn poke(&mut self, index: usize, call: impl FnOnce(&mut Peer)) {
        let _ = self.drive(index, |peer| {
            call(peer);
            Ok(())
        });
    }

    fn time(&self, index: usize) -> Time {
        let peer = &self.peers[index];
        let (passed_ms, (id, started_ms)) = (self.now_ms + peer.slept_s * 1000, peer.boot);
        let wall_s = (1_800_000_000 + passed_ms / 1000).saturating_add_signed(peer.clock_s);
        Time { monotonic_ms: self.now_ms, wall_s, boot: Boot { id, up_ms: passed_ms - started_ms } }
    }

    fn cut(&mut self, index: usize) {
        for (link, (a, b)) in self.links.extract_if(.., |_, (a, b)| *a == index || *b == index) {
            self.wire.retain(|(of, ..)| *of != link);
            self.wire.extend([(link, a, None), (link, b, None)]);
        }
    }

    fn deliver(&mut self, link: u64, to: usize, frame: Option<Vec<u8>>) {
        let Some(frame) = frame else {
            return self.poke(to, |peer| peer.end().unwrap().link_down(LinkId(link)));
        };
        let Some(&(a, b)) = self.links.get(&link) else { return };
        if let Some((_, held)) = self.held.as_mut().filter(|(from, _)| *from == a + b - to) {
            return held.push((link, to, Some(frame)));
        }
        self.cut_after = match self.cut_after {
            Some(0) => {
                self.cut_after = None;
                return (0..PHONES).for_each(|index| self.cut(index));
            }
            left => left.map(|left| left - 1),
        };
        let _ = self.drive(to, |peer| peer.end().unwrap().handle_frame(LinkId(link), &frame));
        self.frames.push((a + b - to, to, frame));
    }

    fn carry(&mut self, from: usize, link: u64, frame: Option<Vec<u8>>) {
        let Some((a, b)) = self.links.get(&link) else { return };
        let carried = (link, a + b - from, frame);
        let mut at_ms = self.now_ms + self.delay_ms;
        if let Some((rate, free_us)) = self.downlinks.get_mut(&carried.1) {
            let bytes = carried.2.as_ref().map_or(0, Vec::len) as u64;
            *free_us = (*free_us).max(self.now_ms * 1000) + bytes * 1_000_000 / *rate;
            at_ms = *free_us / 1000 + self.delay_ms;
            self.queued_ms_max = self.queued_ms_max.max(*free_us / 1000 - self.now_ms);
        }
        match self.delay_ms {
            0 => self.wire.push_back(carried),
            _ => {
                let index = self.delayed.partition_point(|it| it.0 <= at_ms);
                self.delayed.insert(index, (at_ms, carried))
            }
        }
    }

    fn output(&mut self, from: usize, output: Output) {
        match output {
            Output::Event(event) => self.peers[from].events.push(event),
            Output::Send(LinkId(link), frame) => self.carry(from, link, Some(frame)),
            Output::Close(LinkId(link)) => self.carry(from, link, None),
            Output::UrgentMail(_) => {}
            Output::Dial(contact) => {
                let found = self
                    .peers
                    .iter_mut()
                    .position(|p| p.key == contact.key && p.online && p.end().is_some());
                let Some(to) = found else {
                    return self.peers[from]
                        .node
                        .iter_mut()
                        .for_each(|node| node.dial_failed(contact.key));
                };
                self.serial += 1;
                self.links.insert(self.serial, (from, to));
                for (end, peer) in [(from, contact.key), (to, self.peers[from].key)] {
                    let now = self.time(end);
                    let node = self.peers[end].end().unwrap();
                    node.set_time(now);
                    node.link_up(LinkId(self.serial), peer);
                }
            }
        }
    }
}

pub fn bytes(seed: u8, count: usize) -> Vec<u8> {
    let mut bytes = vec![0; count];
    blake3::Hasher::new().update(&[seed]).finalize_xof().fill(&mut bytes);
    bytes
}

/// The two devices and five guardians.
pub const ROSTER: [usize; 7] = [0, 1, 2, 3, 4, 5, 6];
