//! Nodes on real files, with no network between them.

use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use kinfold::store::{FileStore, open_mailboxes};
use kinfold::vault::FileVault;
use kinfold_core::cluster::{Arrival, Calm, Cluster, Host, Mode};
use kinfold_core::crypto::Rng;
use kinfold_core::limits::Limits;
use kinfold_core::{
    Config, Contact, DiskError, Hash, Node, PeerKey, RelayNode, Time, Vault, VaultContents, tap,
};

const RELAY: PeerKey = PeerKey([7; 32]);
pub const NOW: Time = Time::at(1_800_000_000);

static SERIAL: AtomicU64 = AtomicU64::new(0);

#[derive(Clone, Copy)]
pub enum Opening {
    AsItIs,
    /// As an upgrade finds it. A checked-out fixture is always a copy, so this says that it is not.
    InPlace,
    /// The same, once damage has been found.
    ToRepair,
}

struct NotCopied(FileVault);

impl Vault for NotCopied {
    fn load(&mut self) -> Result<VaultContents, DiskError> {
        Ok(match self.0.load()? {
            VaultContents::Copied(blob) => VaultContents::Current(blob),
            other => other,
        })
    }

    fn store(&mut self, blob: &[u8]) -> Result<(), DiskError> {
        self.0.store(blob)
    }

    fn room_bytes(&self) -> usize {
        self.0.room_bytes()
    }

    fn append(&mut self, entry: &[u8]) -> Result<(), DiskError> {
        self.0.append(entry)
    }
}

pub fn open(home: &Path, opening: Opening) -> Node {
    open_at(home, opening, NOW)
}

pub fn open_at(home: &Path, opening: Opening, now: Time) -> Node {
    let store = Box::new(FileStore::open(&home.join("data"), 1 << 20).unwrap());
    let vault = || FileVault::open(&home.join("vault")).unwrap();
    let name = home.file_name().unwrap().to_string_lossy().into();
    let relays = vec![Contact { key: RELAY, address: Some("localhost:1".into()) }];
    let config = Config { name, relays, ..Config::default() };
    let seed = Hash::of("seed", &(home, SERIAL.fetch_add(1, Ordering::Relaxed))).0;
    match opening {
        Opening::AsItIs => Node::open_phone(store, Box::new(vault()), config, seed, now, false),
        Opening::InPlace | Opening::ToRepair => {
            let repair = matches!(opening, Opening::ToRepair);
            Node::open_phone(store, Box::new(NotCopied(vault())), config, seed, now, repair)
        }
    }
    .unwrap()
}

/// Opens a relay, after moving into it the mailboxes that 0.5.0 left in `home`.
pub fn open_relay(home: &Path) -> RelayNode {
    RelayNode::of(open_mailboxes(&home.join("data"), Limits::relay(), 1 << 20, 1).unwrap(), NOW)
}

/// One wake of `phone`, until it is over. Returns what the two said.
pub fn exchange(phone: &mut Node, relay: &mut RelayNode, now: &mut Time) -> String {
    let mut cluster = Cluster::new(Mode::Stepwise, *now, Calm, Rng::new([0; 32]));
    let (at, relay_at) = (
        cluster.add(Host::phone(Config::default())),
        cluster.add(Host::relay(RELAY, Limits::relay(), Vec::new())),
    );
    cluster.peers[at].key = phone.card().unwrap().contact.key;
    phone.set_hurry(true);
    // The nodes on files take the places of the cluster's own.
    let mut swap = |hosts: &mut [Host]| {
        std::mem::swap(phone, hosts[at].node.as_mut().unwrap());
        std::mem::swap(relay, hosts[relay_at].relay.as_mut().unwrap());
    };
    swap(&mut cluster.peers);
    cluster.connect(at);
    let mut said = String::new();
    loop {
        let is_over = cluster.peers[at].node.as_ref().unwrap().outcome().is_over;
        let until_us = if is_over { cluster.now_us() + 1 } else { u64::MAX };
        let Some((to, arrival)) = cluster.next_before(until_us) else { break assert!(is_over) };
        if let Arrival::Frame(_, frame) = &arrival {
            said += &tap::describe(frame);
        }
        cluster.arrive(to, arrival);
    }
    [relay_at, at].into_iter().for_each(|host| cluster.disconnect(host, true));
    assert!(cluster.peers.iter().all(|host| host.failures.is_empty()));
    swap(&mut cluster.peers);
    *now = cluster.time(at);
    said
}
