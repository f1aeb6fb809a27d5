//! Founds one band of a whole group in one thread. The phones are real nodes that make an app's
//! calls and talk through a relay's node, but their disks and links are in memory.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use kinfold::cluster::{Calm, Cluster, Host, HostId, Mode, SECOND_US};
use kinfold::crypto::Rng;
use kinfold::limits::Limits;
use kinfold::{Config, Contact, Hash, Holders, Node, PeerKey, Phase, Role, Time, VaultContents};

use super::clock;
use super::layout::{DEVICES, GUARDIANS, Layout, Person, Place, THRESHOLD};
use super::ledger::Invitations;
use super::parcel::Image;

const RELAY: PeerKey = PeerKey([1; 32]);
/// A band is quiet once it is idle after this long. It is longer than any delay for batching.
const LULL_US: u64 = 2 * SECOND_US;
/// A band that is not quiet after this many lulls never will be.
const LULLS_MAX: u64 = 100;

/// A band whose guardians hold their journals and whose devices have their keys.
pub struct Band {
    /// For guardians who come later.
    pub invitations: Vec<(Person, Invitations)>,
    /// What each phone has on its disk.
    pub images: Vec<Image>,
}

struct Nursery {
    layout: Layout,
    cluster: Cluster<Calm, Rng>,
    phones: BTreeMap<Place, HostId>,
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
    let mut nursery =
        Nursery::new(layout, &people, &Hash::of("fleet band", &(seed, band)), &config);
    let invite = |&person| Ok((person, nursery.invite(person)?));
    let invitations: Vec<_> = people.iter().map(invite).collect::<anyhow::Result<_>>()?;
    invitations.iter().try_for_each(|(person, to)| nursery.found(*person, to))?;
    nursery.talk()?;
    invitations.iter().try_for_each(|(person, to)| nursery.check(*person, to))?;
    let Nursery { mut cluster, phones, .. } = nursery;
    let images = phones
        .into_iter()
        .map(|(phone, id)| image(phone, config(phone).relays, &mut cluster.peers[id]));
    let images = images.collect::<anyhow::Result<_>>()?;
    Ok(Band { invitations, images })
}

impl Nursery {
    fn new(
        layout: &Layout,
        people: &[Person],
        seed: &Hash,
        config: impl Fn(Place) -> Config,
    ) -> Self {
        let now = Time::at(clock::now_ms() / 1000);
        let mut cluster = Cluster::new(Mode::Stepwise, now, Calm, Rng::new(seed.0));
        let relays = vec![Contact { key: RELAY, address: None }];
        cluster.add(Host::relay(RELAY, Limits::relay(), relays.clone()));
        let add = |place| {
            (place, cluster.add(Host::phone(Config { relays: relays.clone(), ..config(place) })))
        };
        let phones = people.iter().flat_map(|person| layout.phones_of(*person)).map(add).collect();
        Self { layout: layout.clone(), cluster, phones }
    }

    fn node(&mut self, place: Place) -> anyhow::Result<&mut Node> {
        let host = &mut self.cluster.peers[self.phones[&self.layout.phone(place)]];
        host.node.as_deref_mut().context("a phone did not open")
    }

    fn invite(&mut self, person: Person) -> anyhow::Result<Invitations> {
        let node = self.node(person.seat(0))?;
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
            let acceptance = self.node(person.seat(seat))?.accept(invitation)?;
            self.node(person.seat(0))?.admit(&acceptance)?;
            phones.push(acceptance.phone());
        }
        let threshold = THRESHOLD as u8;
        let holders = Holders { guardians, friends: Vec::new(), threshold, wait_s: 0 };
        self.node(person.seat(0))?.found(&devices, &holders)?;
        Ok(())
    }

    /// Keeps every phone online until none has anything left to say.
    fn talk(&mut self) -> anyhow::Result<()> {
        self.phones.values().for_each(|phone| self.cluster.connect(*phone));
        for lull in 1..=LULLS_MAX {
            while self.cluster.step_before(lull * LULL_US).is_some() {}
            if self.cluster.peers.iter().flat_map(|host| &host.node).all(|node| node.is_idle()) {
                return Ok(());
            }
        }
        anyhow::bail!("a band's phones did not come to rest")
    }

    fn check(&mut self, person: Person, invitations: &Invitations) -> anyhow::Result<()> {
        let journal = invitations.device.journal;
        for seat in DEVICES.chain(GUARDIANS) {
            let node = self.node(person.seat(seat))?;
            ensure!(node.status(journal)?.phase == Phase::Active, "a journal has not arrived");
            if DEVICES.contains(&seat) {
                node.view(journal).context("a device lacks its keys")?;
            }
        }
        Ok(())
    }
}

fn image(
    phone: Place,
    relays: Vec<Contact>,
    Host { disk, node, .. }: &mut Host,
) -> anyhow::Result<Image> {
    let mut node = node.take().context("a phone did not open")?;
    // Only a signed list moves a journal's home, and the nursery's relay ends here.
    node.set_signed_relays(relays);
    node.flush()?;
    node.set_online(false);
    node.flush()?;
    node.close()?;
    let VaultContents::Current(vault) = disk.vault().load()? else {
        anyhow::bail!("a phone has stored no vault");
    };
    let rows = disk.snapshot().rows().map(|(key, value)| (key.into(), value.into())).collect();
    Ok(Image { phone, rows, vault })
}
