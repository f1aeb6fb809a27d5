//! Founds one band of a whole group in one thread. The phones are real nodes that make an app's
//! calls and talk through a relay's node, but their disks and links are in memory.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use kinfold::limits::Limits;
use kinfold::memory::MemoryDisk;
use kinfold::{
    Config, Contact, Hash, Holders, Node, PeerKey, Phase, RelayNode, Role, Subscriber, Switchboard,
    Time, VaultContents,
};

use super::clock;
use super::layout::{DEVICES, GUARDIANS, Layout, Person, Place, THRESHOLD};
use super::ledger::Invitations;
use super::parcel::Image;

const RELAY: PeerKey = PeerKey([1; 32]);
/// How far the clock jumps when no frame is under way. It is longer than any delay for batching.
const LULL_MS: u64 = 2_000;
/// A band that is not quiet after this many lulls never will be.
const LULLS_MAX: usize = 100;

/// A band whose guardians hold their journals and whose devices have their keys.
pub struct Band {
    /// For guardians who come later.
    pub invitations: Vec<(Person, Invitations)>,
    /// What each phone has on its disk.
    pub images: Vec<Image>,
}

struct Nursery {
    layout: Layout,
    phones: Vec<(Place, MemoryDisk, Node)>,
    numbers: BTreeMap<Place, usize>,
    relay: RelayNode,
    now: Time,
}

/// Founds every identity of a band. `config` gives each phone's settings.
pub fn raise(
    layout: &Layout,
    band: u32,
    seed: &Hash,
    config: impl Fn(Place) -> Config,
) -> anyhow::Result<Band> {
    let of_home = |home| layout.band(band).map(move |index| Person { home, index });
    let people: Vec<_> = layout.positions().flat_map(of_home).collect();
    let mut nursery = Nursery::new(layout, &people, seed, config)?;
    let invite = |&person| Ok((person, nursery.invite(person)?));
    let invitations: Vec<_> = people.iter().map(invite).collect::<anyhow::Result<_>>()?;
    invitations.iter().try_for_each(|(person, to)| nursery.found(*person, to))?;
    nursery.talk()?;
    invitations.iter().try_for_each(|(person, to)| nursery.check(*person, to))?;
    let images = nursery.phones.into_iter().map(image).collect::<anyhow::Result<_>>()?;
    Ok(Band { invitations, images })
}

impl Nursery {
    fn new(
        layout: &Layout,
        people: &[Person],
        seed: &Hash,
        config: impl Fn(Place) -> Config,
    ) -> anyhow::Result<Self> {
        let now = Time::at(clock::now_ms() / 1000);
        let open = |place: Place| {
            let relays = vec![Contact { key: RELAY, address: None }];
            let (disk, config) = (MemoryDisk::default(), Config { relays, ..config(place) });
            let seed = Hash::of("fleet phone", &(seed, place)).0;
            let node = Node::open_phone(disk.store(), disk.vault(), config, seed, now, false)?;
            Ok((place, disk, node))
        };
        let places = people.iter().flat_map(|person| layout.phones_of(*person));
        let phones: Vec<_> = places.map(open).collect::<anyhow::Result<_>>()?;
        let numbers = phones.iter().map(|(place, ..)| *place).zip(0..).collect();
        let relay = RelayNode::open(MemoryDisk::default().store(), Limits::relay(), now)?;
        Ok(Self { layout: layout.clone(), phones, numbers, relay, now })
    }

    fn node(&mut self, place: Place) -> &mut Node {
        &mut self.phones[self.numbers[&self.layout.phone(place)]].2
    }

    fn invite(&mut self, person: Person) -> anyhow::Result<Invitations> {
        let node = self.node(person.seat(0));
        node.create_identity()?;
        let (device, guardian) = (node.invite(Role::Device)?, node.invite(Role::Guardian)?);
        Ok(Invitations { device, guardian })
    }

    fn found(&mut self, person: Person, invitations: &Invitations) -> anyhow::Result<()> {
        let (mut devices, mut guardians) = (Vec::new(), Vec::new());
        for seat in DEVICES.skip(1).chain(GUARDIANS) {
            let (invitation, phones) = if DEVICES.contains(&seat) {
                (&invitations.device, &mut devices)
            } else {
                (&invitations.guardian, &mut guardians)
            };
            let acceptance = self.node(person.seat(seat)).accept(invitation)?;
            self.node(person.seat(0)).admit(&acceptance)?;
            phones.push(acceptance.phone());
        }
        let threshold = THRESHOLD as u8;
        let holders = Holders { guardians, friends: Vec::new(), threshold, wait_s: 0 };
        self.node(person.seat(0)).found(&devices, &holders)?;
        Ok(())
    }

    /// Keeps every phone online until none has anything left to say.
    fn talk(&mut self) -> anyhow::Result<()> {
        self.phones.iter_mut().for_each(|(.., node)| node.set_online(true));
        let mut board = Switchboard::default();
        for _ in 0..LULLS_MAX {
            let mut nodes: Vec<Subscriber> = vec![(RELAY, &mut self.relay)];
            for (.., node) in &mut self.phones {
                nodes.push((node.card()?.contact.key, node));
            }
            let mut spoke = false;
            while board.turn(&mut nodes, self.now, drop)? {
                spoke = true;
            }
            if !spoke && self.phones.iter().all(|(.., node)| node.is_idle()) {
                return Ok(());
            }
            self.now.monotonic_ms += LULL_MS;
        }
        anyhow::bail!("a band's phones did not come to rest")
    }

    fn check(&mut self, person: Person, invitations: &Invitations) -> anyhow::Result<()> {
        let journal = invitations.device.journal;
        for seat in DEVICES.chain(GUARDIANS) {
            let node = self.node(person.seat(seat));
            ensure!(node.status(journal)?.phase == Phase::Active, "a journal has not arrived");
            if DEVICES.contains(&seat) {
                node.view(journal).context("a device lacks its keys")?;
            }
        }
        Ok(())
    }
}

fn image((phone, disk, mut node): (Place, MemoryDisk, Node)) -> anyhow::Result<Image> {
    node.set_online(false);
    node.flush()?;
    node.close()?;
    let VaultContents::Current(vault) = disk.vault().load()? else {
        anyhow::bail!("a phone has stored no vault");
    };
    let rows = disk.snapshot().rows().map(|(key, value)| (key.into(), value.into())).collect();
    Ok(Image { phone, rows, vault })
}
