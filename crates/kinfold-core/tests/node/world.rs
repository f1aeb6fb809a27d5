//! A stepwise cluster with one identity, and what its tests do to it again and again.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{Deref, DerefMut};

use kinfold_core::cluster::{Apps, Arrival, Cluster, Host, HostId, MILLISECOND_US, Mode, Weather};
use kinfold_core::crypto::Rng;
use kinfold_core::limits::Limits;
use kinfold_core::*;

pub const OWNER: usize = 0;
pub const SECOND: usize = 1;
pub const GUARDIANS: [usize; 5] = [2, 3, 4, 5, 6];
/// Phones with no seat at first.
pub const SPARE: [usize; 7] = [7, 8, 9, 10, 11, 12, 13];
pub const PHONES: usize = 14;
/// The spare phone that runs 0.9.0, where one does.
pub const EARLIER: usize = SPARE[6];
/// A header that confirms nothing.
pub const EMPTY_FRAME: [u8; 8] = [WIRE_VERSION, 0, 0, 0, 0, 0, 0, 0];

pub struct World {
    cluster: Cluster<Delays, Openings>,
    pub journal: JournalId,
    /// Every frame delivered, with its sender and receiver.
    pub frames: Vec<(usize, usize, Vec<u8>)>,
    /// After this many more frames, every link is cut once.
    pub cut_after: Option<usize>,
    /// Whether devices get older key shares only after the facts, as from peers of 0.8.0.
    pub delays_keys: bool,
    /// Whether relays neither name nor read an identity, as before 0.10.0.
    pub relays_skip_identities: bool,
    /// A relay that ends no answer with a large fact. From that on, the link carries only its frames' headers.
    pub trickler: Option<usize>,
    trickling: BTreeMap<LinkId, usize>,
    /// A node whose frames are being held back, and those frames.
    held: Option<(usize, Vec<(HostId, Arrival)>)>,
    released: VecDeque<(HostId, Arrival)>,
}

/// By default, frames arrive at once.
#[derive(Default)]
pub struct Delays {
    /// Makes frames take time, and those of different links pass each other.
    pub disorder: Option<Rng>,
    /// How long each frame is on its way.
    pub delay_ms: u64,
    /// Receivers whose links share one queue: its bytes per second, and when it is next free in us.
    pub downlinks: BTreeMap<usize, (u64, u64)>,
    /// A frame of fewer bytes waits only for those of its own link.
    pub passing_bytes: usize,
    /// The longest that a frame waited in such a queue.
    pub queued_ms_max: u64,
}

#[derive(Default)]
pub struct Openings {
    /// How often a phone has been opened, which seeds the next.
    count: u64,
    /// The phones that have been pushed.
    pub pushed: Vec<HostId>,
}

impl Weather for Delays {
    fn delay_us(&mut self, to: HostId, bytes: usize, now_us: u64) -> u64 {
        let mut delay_ms = self.delay_ms;
        if let Some((rate, free_us)) = self.downlinks.get_mut(&to)
            && bytes >= self.passing_bytes
        {
            *free_us = (*free_us).max(now_us) + bytes as u64 * 1_000_000 / *rate;
            let queued_ms = (*free_us - now_us) / MILLISECOND_US;
            self.queued_ms_max = self.queued_ms_max.max(queued_ms);
            delay_ms += queued_ms;
        }
        (delay_ms + self.disorder.as_mut().map_or(0, |rng| rng.below(6).pow(3))) * MILLISECOND_US
    }
}

impl Apps for Openings {
    fn seed(&mut self, _: HostId) -> [u8; 32] {
        self.count += 1;
        Hash::of("seed", &self.count).0
    }

    fn pushed(&mut self, host: HostId, _: &Host) {
        self.pushed.push(host);
    }
}

impl Deref for World {
    type Target = Cluster<Delays, Openings>;

    fn deref(&self) -> &Self::Target {
        &self.cluster
    }
}

impl DerefMut for World {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.cluster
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

    /// The same with a third device, which runs 0.9.0 and sleeps. So an edit descends from all that it replaces.
    pub fn with_an_earlier_device(relays: usize) -> Self {
        Self::with_an_earlier_device_among(&[SECOND], relays)
    }

    /// The same with these `others` in the second device's place.
    pub fn with_an_earlier_device_among(others: &[usize], relays: usize) -> Self {
        let mut world = Self::unfounded(relays, |_| {});
        world.set_online(EARLIER, false);
        world.journal = world.call(OWNER, Node::create_identity).unwrap();
        let mut devices = world.enlist(OWNER, Role::Device, others);
        devices.push(world.enlist_earlier(EARLIER));
        let guardians = world.enlist(OWNER, Role::Guardian, &GUARDIANS);
        let holders = Holders { threshold: 3, guardians, friends: Vec::new(), wait_s: 0 };
        world.call(OWNER, |node| node.found(&devices, &holders)).unwrap();
        world.only(&Vec::from_iter(0..EARLIER));
        world
    }

    /// Has `phone` accept the owner's invitation to be a device, as 0.9.0 did.
    pub fn enlist_earlier(&mut self, phone: usize) -> PeerKey {
        let invitation = self.call(OWNER, |node| node.invite(Role::Device)).unwrap();
        let acceptance = self.call(phone, |node| liar::earlier::accept(node, &invitation)).unwrap();
        self.call(OWNER, |node| node.admit(&acceptance)).unwrap();
        acceptance.phone()
    }

    pub fn unfounded(relays: usize, change: impl Fn(&mut Limits)) -> Self {
        let contact = |index: usize| Contact {
            key: PeerKey([index as u8; 32]),
            address: Some("relay:1".into()),
        };
        let list: Vec<Contact> = (PHONES..PHONES + relays).map(contact).collect();
        let start = Time::at(1_800_000_000);
        let mut cluster =
            Cluster::new(Mode::Stepwise, start, Delays::default(), Openings::default());
        for index in 0..PHONES + relays {
            let mut limits = if index < PHONES { Limits::phone() } else { Limits::relay() };
            change(&mut limits);
            let (name, address) = (format!("phone-{index}"), Some("phone:1".into()));
            let relays = list.clone();
            cluster.add(if index < PHONES {
                Host::phone(Config { name, address, relays, limits, ..Config::default() })
            } else {
                Host::relay(contact(index).key, limits, relays)
            });
        }
        let (journal, frames, cut_after, trickler, trickling, delays_keys, held, released) =
            Default::default();
        Self {
            cluster,
            journal,
            frames,
            cut_after,
            trickler,
            trickling,
            delays_keys,
            relays_skip_identities: false,
            held,
            released,
        }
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

    pub fn now_ms(&self) -> u64 {
        self.now_us() / MILLISECOND_US
    }

    /// Makes one call and flushes, as a runtime does.
    pub fn call<T>(
        &mut self,
        index: usize,
        call: impl FnOnce(&mut Node) -> Result<T>,
    ) -> Result<T> {
        let failures = self.peers[index].failures.len();
        self.cluster.call(index, call).unwrap_or_else(|| {
            Err(self.peers[index].failures.get(failures).cloned().unwrap_or(DiskError::Full).into())
        })
    }

    pub fn set_quota(&mut self, peers: &[usize], bytes: u64) {
        for &index in peers {
            self.peers[index].config.limits.journal_bytes_max = bytes;
            self.restart(index);
        }
    }

    pub fn set_online(&mut self, index: usize, online: bool) {
        if online { self.connect(index) } else { self.disconnect(index, true) }
    }

    /// Takes a phone offline without its peers noticing.
    pub fn vanish(&mut self, index: usize) {
        self.disconnect(index, false);
    }

    /// Holds back what `index` has sent and sends, as a long queue on its way would.
    pub fn hold_frames(&mut self, index: usize) {
        self.held = Some((index, Vec::new()));
    }

    /// Takes the frames that were held back, so that a test can hand them over without a flush.
    pub fn take_frames(&mut self) -> Vec<(LinkId, Vec<u8>)> {
        let held = self.held.iter_mut().flat_map(|(_, frames)| frames.drain(..));
        let frame =
            |(_, it)| if let Arrival::Frame(link, frame) = it { Some((link, frame)) } else { None };
        held.filter_map(frame).collect()
    }

    pub fn release_frames(&mut self) {
        self.released.extend(self.held.take().into_iter().flat_map(|(_, frames)| frames));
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

    /// Lets a week pass, after which the phones that were online wake together. A deal waits that long
    /// for a guardian's seal key, and again for its word.
    pub fn pass_a_week(&mut self) {
        let online = Vec::from_iter((0..PHONES).filter(|phone| self.peers[*phone].online));
        self.only(&[]);
        self.pass(7 * 24 * 3600 + 60);
        self.only(&online);
    }

    /// Starts these peers' machines again. Their apps start only after `idle_s` have passed.
    pub fn reboot(&mut self, peers: &[usize], idle_s: u64) {
        peers.iter().for_each(|peer| self.switch_off_and_on(*peer));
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

    /// Runs for so many `seconds`, in each of which one more byte arrives from the [trickler](Self::trickler).
    pub fn trickle_for(&mut self, seconds: usize) {
        for bytes in 1..=seconds {
            self.run_for(1_000);
            for (link, to) in self.trickling.clone() {
                if self.peer(to, link).is_some() {
                    self.call(to, |node| {
                        node.note_arriving(link, bytes);
                        Ok(())
                    })
                    .unwrap();
                }
            }
        }
    }

    pub fn run_frames(&mut self, count: usize) {
        assert!(self.now_ms() < 86_400_000, "what the test waits for never happens");
        self.step(4_000, count);
    }

    /// Takes up to `steps` frames and timers, and says whether all came to rest within `ms`.
    pub fn step(&mut self, ms: u64, steps: usize) -> bool {
        let end_us = self.now_us() + ms * MILLISECOND_US;
        for _ in 0..steps {
            match self.released.pop_front().or_else(|| self.next_before(end_us + 1)) {
                Some((to, Arrival::Frame(link, frame))) => self.deliver(link, to, frame),
                Some((to, arrival)) => self.arrive(to, arrival),
                None => {
                    self.skip_to(end_us);
                    return true;
                }
            }
        }
        false
    }

    fn deliver(&mut self, link: LinkId, to: usize, mut frame: Vec<u8>) {
        if self.delays_keys {
            tap::spoil_shelved_key_shares(&mut frame);
        }
        let Some(from) = self.peer(to, link) else { return };
        if self.relays_skip_identities && from.max(to) >= PHONES {
            tap::hide_identities(&mut frame);
        }
        if let Some((_, held)) = self.held.as_mut().filter(|(sender, _)| *sender == from) {
            return held.push((to, Arrival::Frame(link, frame)));
        }
        if self.trickler == Some(from)
            && (frame.len() > 50_000 || self.trickling.contains_key(&link))
        {
            self.trickling.insert(link, to);
            frame.truncate(EMPTY_FRAME.len());
        }
        if self.cut_after.take_if(|left| *left == 0).is_some() {
            return (0..PHONES).for_each(|index| self.cut(index, true, |_| true));
        }
        self.cut_after = self.cut_after.map(|left| left - 1);
        self.arrive(to, Arrival::Frame(link, frame.clone()));
        self.frames.push((from, to, frame));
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
        self.cluster.fact_ids(index, journal).unwrap().unwrap()
    }

    pub fn counters(&self, index: usize) -> Counters {
        self.peers[index].counters().unwrap()
    }
}

pub fn bytes(seed: u8, count: usize) -> Vec<u8> {
    let mut bytes = vec![0; count];
    blake3::Hasher::new().update(&[seed]).finalize_xof().fill(&mut bytes);
    bytes
}

/// The two devices and five guardians.
pub const ROSTER: [usize; 7] = [0, 1, 2, 3, 4, 5, 6];
