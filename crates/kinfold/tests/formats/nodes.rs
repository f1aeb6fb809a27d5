//! Nodes on real files, with no network between them.

use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use kinfold::store::{FileStore, open_mailboxes};
use kinfold::vault::FileVault;
use kinfold_core::limits::Limits;
use kinfold_core::{
    Config, Contact, DiskError, Hash, Node, Passed, PeerKey, RelayNode, Switchboard, Time, Vault,
    VaultContents, tap,
};

const RELAY: PeerKey = PeerKey([7; 32]);
pub const NOW: Time = Time::at(1_800_000_000);

static SERIAL: AtomicU64 = AtomicU64::new(0);

#[derive(Clone, Copy)]
pub enum Opening {
    AsItIs,
    /// As an upgrade finds it. A checked-out fixture is always a copy, so this says that it is not.
    InPlace,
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
}

pub fn open(home: &Path, opening: Opening) -> Node {
    let store = Box::new(FileStore::open(&home.join("data"), 1 << 20).unwrap());
    let vault = || FileVault::open(&home.join("vault")).unwrap();
    let name = home.file_name().unwrap().to_string_lossy().into();
    let relays = vec![Contact { key: RELAY, address: Some("localhost:1".into()) }];
    let config = Config { name, relays, ..Config::default() };
    let seed = Hash::of("seed", &(home, SERIAL.fetch_add(1, Ordering::Relaxed))).0;
    match opening {
        Opening::AsItIs => Node::open_phone(store, Box::new(vault()), config, seed, NOW, false),
        Opening::InPlace => {
            Node::open_phone(store, Box::new(NotCopied(vault())), config, seed, NOW, false)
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
    let (mut board, mut said) = (Switchboard::default(), String::new());
    let key = phone.card().unwrap().contact.key;
    phone.set_hurry(true);
    phone.set_online(true);
    loop {
        let record = |passed| {
            if let Passed::Frame(.., frame) = passed {
                said += &tap::describe(&frame);
            }
        };
        match board.turn(&mut [(key, phone), (RELAY, relay)], *now, record).unwrap() {
            true => {}
            false if phone.outcome().is_over => break,
            false => now.monotonic_ms = phone.next_timer().unwrap().max(now.monotonic_ms + 1),
        }
    }
    phone.set_online(false);
    board.hang_up(&mut [(key, phone), (RELAY, relay)]);
    said
}
