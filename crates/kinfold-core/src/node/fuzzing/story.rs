//! One identity's life on real nodes, recorded as material for the fuzz targets.

#[cfg(test)]
mod compactions;

use std::collections::BTreeMap;

use super::forger::Forger;
use crate::limits::{CHUNK_BYTES, Limits};
use crate::memory::{MemoryDisk, Snapshot};
use crate::{
    Chain, Config, Contact, Holders, IdentityId, JournalId, Node, Operation, OperationState,
    Passed, PeerKey, RelayNode, Result, Role, Subscriber, Switchboard, Time,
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

/// One node as a link began, and the frames that then reached it on that link.
pub(super) struct Scene {
    node: usize,
    pub now: Time,
    pub disk: Snapshot,
    pub peer: PeerKey,
    pub frames: Vec<Vec<u8>>,
}

struct Stage {
    story: Story,
    nodes: Vec<(Node, MemoryDisk, PeerKey)>,
    relay: (RelayNode, MemoryDisk),
    now: Time,
}

impl Story {
    pub(super) fn play() -> Result<Self> {
        let mut stage = Stage::new()?;
        stage.found()?;
        stage.operate()?;
        stage.recover()?;
        let Stage { mut story, mut nodes, .. } = stage;
        story.chain = Some(nodes[NEW_PHONE].0.export_chain(story.journal)?);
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
        open(self.node, disk, self.now, repair, limits)
    }

    pub fn has_vault(&self) -> bool {
        self.node != RELAY
    }
}

impl Stage {
    fn new() -> Result<Self> {
        let now = Time::at(1_800_000_000);
        let nodes = (0..RELAY).map(|index| {
            let disk = MemoryDisk::default();
            let node = open(index, &disk, now, false, Limits::phone())?;
            let key = node.card()?.contact.key;
            Ok((node, disk, key))
        });
        let disk = MemoryDisk::default();
        let relay = (RelayNode::open(disk.store(), Limits::relay(), now)?, disk);
        Ok(Self { story: Story::default(), nodes: nodes.collect::<Result<_>>()?, relay, now })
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
        self.story.forger.steal(&self.nodes[OWNER].0);
        self.node(OWNER).admit(&acceptance)
    }

    fn save(&mut self, device: usize) -> Result<()> {
        let value = self.now.wall_s.to_string();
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
        self.now = self.now.after_sleep(60);
        let phones = awake.iter().filter(|index| **index != RELAY);
        phones.clone().for_each(|index| self.node(*index).set_online(true));
        let cast = Vec::from_iter((0..=RELAY).filter(|it| awake.contains(it)).map(|index| {
            let disk = self.nodes.get(index).map_or(&self.relay.1, |(_, disk, _)| disk);
            (index, self.key(index), disk.clone())
        }));
        // The scene that records each end of each link.
        let (mut board, mut ends) = (Switchboard::default(), BTreeMap::new());
        let until_ms = self.now.monotonic_ms + 2_000;
        while self.now.monotonic_ms < until_ms {
            let (now, scenes) = (self.now, &mut self.story.scenes);
            let record = |passed| match passed {
                Passed::Link(link, [a, b]) => {
                    for (end, other) in [(a, b), (b, a)] {
                        ends.insert((end, link), scenes.len());
                        let (node, disk, peer) =
                            (cast[end].0, cast[end].2.snapshot(), cast[other].1);
                        scenes.push(Scene { node, now, disk, peer, frames: Vec::new() });
                    }
                }
                Passed::Frame(link, to, frame) => scenes[ends[&(to, link)]].frames.push(frame),
            };
            let nodes = &mut subscribers(&mut self.nodes, &mut self.relay.0, awake);
            self.now.monotonic_ms += if board.turn(nodes, now, record)? { 1 } else { 200 };
            self.nodes.iter().for_each(|(node, ..)| self.story.forger.steal(node));
        }
        board.hang_up(&mut subscribers(&mut self.nodes, &mut self.relay.0, awake));
        phones.for_each(|index| self.node(*index).set_online(false));
        Ok(())
    }

    fn holders(&self, guardians: [usize; 5]) -> Holders {
        let guardians = guardians.map(|guardian| self.key(guardian)).to_vec();
        Holders { guardians, friends: vec![self.key(FRIEND)], threshold: 3, wait_s: 0 }
    }

    fn node(&mut self, index: usize) -> &mut Node {
        &mut self.nodes[index].0
    }

    fn key(&self, index: usize) -> PeerKey {
        self.nodes.get(index).map_or(RELAY_KEY, |(.., key)| *key)
    }
}

fn subscribers<'a>(
    phones: &'a mut [(Node, MemoryDisk, PeerKey)],
    relay: &'a mut RelayNode,
    awake: &[usize],
) -> Vec<Subscriber<'a>> {
    let phones = phones.iter_mut().map(|(node, _, key)| -> Subscriber { (*key, node) });
    let all = phones.chain([(RELAY_KEY, relay as _)]).enumerate();
    all.filter(|(index, _)| awake.contains(index)).map(|(_, it)| it).collect()
}

fn open(index: usize, disk: &MemoryDisk, now: Time, repair: bool, limits: Limits) -> Result<Node> {
    let seed = crate::Hash::of("kinfold story", &(index, now.monotonic_ms)).0;
    let config = Config {
        name: format!("phone {index}"),
        address: Some(format!("phone{index}.test:1")),
        relays: vec![Contact { key: RELAY_KEY, address: Some("relay.test:1".into()) }],
        limits,
        ..Config::default()
    };
    Node::open_phone(disk.store(), disk.vault(), config, seed, now, repair)
}
