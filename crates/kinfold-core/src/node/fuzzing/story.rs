//! One identity's life on real nodes, recorded as material for the fuzz targets.

#[cfg(test)]
mod compactions;
#[cfg(test)]
mod copies;
#[cfg(test)]
mod dealers;
#[cfg(test)]
mod discards;
#[cfg(test)]
mod handovers;
#[cfg(test)]
mod interleaved;
#[cfg(test)]
mod logged;
#[cfg(test)]
mod silences;
#[cfg(test)]
mod stalls;
#[cfg(test)]
mod stripped;
#[cfg(test)]
mod wraps;

use std::collections::BTreeMap;

use super::forger::Forger;
use crate::cluster::{Apps, Arrival, Calm, Cluster, Host, HostId, Mode, SECOND_US};
use crate::limits::{CHUNK_BYTES, Limits};
use crate::memory::{MemoryDisk, Snapshot};
use crate::{
    Chain, Config, Contact, Holders, IdentityId, JournalId, Node, Operation, OperationState,
    PeerKey, Result, Role, Time,
};

const OWNER: usize = 0;
const TABLET: usize = 1;
const GUARDIANS: [usize; 5] = [2, 3, 4, 5, 6];
const FRIEND: usize = 7;
const NEWCOMER: usize = 8;
const NEW_PHONE: usize = 9;
const RELAY: usize = 10;
const RELAY_KEY: PeerKey = PeerKey([1; 32]);

/// A genesis, saves, every kind of operation and a recovery.
#[derive(Default)]
pub struct Story {
    /// The identity.
    pub identity: IdentityId,
    /// Its commit chain at the end.
    pub chain: Option<Chain>,
    pub(super) journal: JournalId,
    pub(super) scenes: Vec<Scene>,
    pub(super) tokens: Vec<String>,
    pub(super) forger: Forger,
}

/// One node before the first frame of a link, and the frames that then reached it on that link.
pub(super) struct Scene {
    node: usize,
    pub now: Time,
    pub disk: Snapshot,
    pub peer: PeerKey,
    pub frames: Vec<Vec<u8>>,
}

struct Stage {
    story: Story,
    cluster: Cluster<Calm, Keys>,
}

/// Gives each phone the same keys in every run.
struct Keys;

impl Story {
    pub(super) fn play() -> Result<Self> {
        let mut stage = Stage::new();
        stage.found()?;
        stage.operate()?;
        stage.recover()?;
        let journal = stage.story.journal;
        let chain = Some(stage.node(NEW_PHONE).export_chain(journal)?);
        let mut story = Self { chain, ..stage.story };
        // The many wakes that only find nothing new are all alike.
        story.scenes.retain(|scene| scene.frames.concat().len() > 100);
        Ok(story)
    }
}

impl Scene {
    /// Opens this scene's phone on `disk`.
    pub fn open(&self, disk: &MemoryDisk, repair: bool) -> Result<Node> {
        self.open_within(disk, repair, Limits::phone())
    }

    /// The same with other limits than the story's. A relay's scene has no phone.
    pub fn open_within(&self, disk: &MemoryDisk, repair: bool, limits: Limits) -> Result<Node> {
        if !self.has_vault() {
            return Err(crate::Error::Refused("this scene is the relay's".into()));
        }
        let (config, seed) = (config(self.node, limits), seed(self.node, self.now.monotonic_ms));
        Node::open_phone(disk.store(), disk.vault(), config, seed, self.now, repair)
    }

    pub fn has_vault(&self) -> bool {
        self.node != RELAY
    }
}

impl Apps for Keys {
    fn seed(&mut self, phone: HostId) -> [u8; 32] {
        seed(phone, 0)
    }
}

impl Stage {
    fn new() -> Self {
        let mut cluster = Cluster::new(Mode::Stepwise, Time::at(1_800_000_000), Calm, Keys);
        for index in 0..RELAY {
            cluster.add(Host::phone(config(index, Limits::phone())));
        }
        cluster.add(Host::relay(RELAY_KEY, Limits::relay(), Vec::new()));
        cluster.disconnect(RELAY, true);
        Self { story: Story::default(), cluster }
    }

    fn found(&mut self) -> Result<()> {
        self.story.journal = self.node(OWNER).create_identity()?;
        self.seat(TABLET, Role::Device)?;
        self.seat(FRIEND, Role::Friend)?;
        GUARDIANS.into_iter().try_for_each(|guardian| self.seat(guardian, Role::Guardian))?;
        let (tablet, holders) = (self.key(TABLET), self.holders(GUARDIANS));
        self.story.identity = self.node(OWNER).found(&[tablet], &holders)?;
        self.save(OWNER)?;
        self.rounds(2)?;
        self.save(TABLET)?;
        self.save(OWNER)?;
        self.node(OWNER).delete(&"gone".into())?;
        self.node(OWNER).check_health()?;
        self.wake(&Vec::from_iter(0..RELAY))
    }

    fn operate(&mut self) -> Result<()> {
        self.seat(NEWCOMER, Role::Guardian)?;
        let mut guardians = GUARDIANS;
        guardians[4] = NEWCOMER;
        for operation in [
            Operation::Rotate,
            Operation::Compact,
            Operation::RemoveDevice(self.key(TABLET)),
            Operation::SetHolders(self.holders(guardians)),
            Operation::ReplaceKey,
        ] {
            self.save(OWNER)?;
            self.node(OWNER).propose(operation)?;
            self.finish_operations(OWNER)?;
        }
        Ok(())
    }

    fn recover(&mut self) -> Result<()> {
        let journal = self.story.journal;
        let link = self.node(GUARDIANS[0]).recovery_link(journal)?;
        let (_, request) = self.node(NEW_PHONE).recover(&link)?;
        self.story.tokens.extend([link.to_string(), request.to_string()]);
        self.node(GUARDIANS[0]).hand_request(&request)?;
        self.rounds(2)?;
        self.node(OWNER).object(request.id())?;
        for guardian in &GUARDIANS[1..3] {
            self.node(*guardian).hand_request(&request)?;
        }
        self.finish_operations(NEW_PHONE)?;
        self.node(GUARDIANS[3]).resign(journal)?;
        self.rounds(1)?;
        self.node(NEW_PHONE).put(&"photo".into(), &[7; CHUNK_BYTES + 1])?;
        self.wake(&[NEW_PHONE, RELAY])?;
        self.wake(&[GUARDIANS[0], RELAY])
    }

    fn seat(&mut self, phone: usize, role: Role) -> Result<()> {
        let invitation = self.node(OWNER).invite(role)?;
        let acceptance = self.node(phone).accept(&invitation)?;
        let card = self.node(phone).card()?;
        self.story.tokens.extend([
            card.to_string(),
            invitation.to_string(),
            acceptance.to_string(),
        ]);
        self.steal(OWNER);
        self.node(OWNER).admit(&acceptance)
    }

    fn save(&mut self, device: usize) -> Result<()> {
        let value = self.cluster.time(device).wall_s.to_string();
        self.node(device).put(&"note".into(), value.as_bytes())?;
        self.node(device).put(&"gone".into(), b"").map(drop)
    }

    /// Wakes everyone in turn, with guardians saying yes, until `phone`'s operations are done.
    fn finish_operations(&mut self, phone: usize) -> Result<()> {
        for _ in 0..10 {
            self.rounds(1)?;
            for guardian in GUARDIANS[..4].iter().copied() {
                for question in self.node(guardian).questions()? {
                    self.node(guardian).answer(question.journal, question.id, true)?;
                }
            }
            let states = self.node(phone).operations();
            if states.iter().all(|(_, state)| matches!(state, OperationState::Done(_))) {
                return Ok(());
            }
        }
        panic!("the story is stuck: {:?}", self.node(phone).operations());
    }

    fn rounds(&mut self, count: usize) -> Result<()> {
        (0..count * RELAY).try_for_each(|turn| self.wake(&[turn % RELAY, RELAY]))
    }

    /// Lets `awake` dial each other and talk for two seconds.
    fn wake(&mut self, awake: &[usize]) -> Result<()> {
        self.sleep(60);
        // The relay first, so that it is there when it is dialled.
        for &host in awake.iter().rev() {
            self.cluster.connect(host);
            self.steal(host);
        }
        // The scene that records each end of each link.
        let mut ends = BTreeMap::new();
        let until_us = self.cluster.now_us() + 2 * SECOND_US;
        while let Some((node, arrival)) = self.cluster.next_before(until_us) {
            if let Arrival::Frame(link, frame) = &arrival
                && let Some(peer) = self.cluster.peer(node, *link).map(|from| self.key(from))
            {
                let scene = *ends.entry((node, *link)).or_insert(self.story.scenes.len());
                if scene == self.story.scenes.len() {
                    let (now, disk) =
                        (self.cluster.time(node), self.cluster.peers[node].disk.snapshot());
                    self.story.scenes.push(Scene { node, now, disk, peer, frames: Vec::new() });
                }
                self.story.scenes[scene].frames.push(frame.clone());
            }
            self.cluster.arrive(node, arrival);
            self.steal(node);
        }
        self.cluster.skip_to(until_us);
        awake.iter().for_each(|host| self.cluster.disconnect(*host, true));
        let mut failures = self.cluster.peers.iter().flat_map(|host| &host.failures);
        failures.next().map_or(Ok(()), |error| Err(error.clone().into()))
    }

    fn sleep(&mut self, seconds: u64) {
        self.cluster.peers.iter_mut().for_each(|host| host.slept_s += seconds);
    }

    fn steal(&mut self, host: HostId) {
        self.cluster.peers[host].node.iter().for_each(|node| self.story.forger.steal(node));
    }

    fn holders(&self, guardians: [usize; 5]) -> Holders {
        let guardians = guardians.map(|guardian| self.key(guardian)).to_vec();
        Holders { guardians, friends: vec![self.key(FRIEND)], threshold: 3, wait_s: 0 }
    }

    fn node(&mut self, index: usize) -> &mut Node {
        self.cluster.peers[index].node.as_mut().expect("no disk fails in the story")
    }

    fn key(&self, index: usize) -> PeerKey {
        self.cluster.peers[index].key
    }
}

fn seed(phone: HostId, now_ms: u64) -> [u8; 32] {
    crate::Hash::of("kinfold story", &(phone, now_ms)).0
}

fn config(phone: HostId, limits: Limits) -> Config {
    Config {
        name: format!("phone {phone}"),
        address: Some(format!("phone{phone}.test:1")),
        relays: vec![Contact { key: RELAY_KEY, address: Some("relay.test:1".into()) }],
        limits,
        ..Config::default()
    }
}
