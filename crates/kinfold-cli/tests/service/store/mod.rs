//! The cells, as relays and operators use them.

mod contract;
mod damage;
mod faults;
mod killed;
mod members;
mod operator;
mod phones;
mod promotion;
mod refusals;

use std::collections::BTreeMap;

use kinfold::service::{Postgres, ServiceOptions};
use kinfold::{Cells, DiskError, JournalId, Opened, PeerKey, RelayOptions, Store, Swap, Swapped};
use kinfold_fleet::sites::Plan;

use crate::support::{Rig, until};

type Rows = BTreeMap<Vec<u8>, Vec<u8>>;

/// Cells that have been initialised, with no relay.
fn start_cells(count: usize) -> Rig {
    let rig = Rig::start(Plan { bucket: false, ..Plan::new(count, 0) });
    rig.operate(&["init"]).unwrap();
    rig
}

/// The store as the relay with this number has it, but with no cache of leaves.
fn connect(rig: &Rig, relay: usize) -> Postgres {
    connect_caching(rig, relay, 0)
}

fn connect_caching(rig: &Rig, relay: usize, cache_bytes: usize) -> Postgres {
    connect_with(rig, relay, cache_bytes, |_| ())
}

fn connect_with(
    rig: &Rig,
    relay: usize,
    cache_bytes: usize,
    change: impl FnOnce(&mut ServiceOptions),
) -> Postgres {
    let options = RelayOptions::load(&rig.relay_settings(relay).unwrap()).unwrap();
    let key = PeerKey(kinfold::open_key_file(&options.key_file).unwrap().public());
    let mut service = options.service.unwrap();
    change(&mut service);
    let store = Postgres::connect(&service, key, cache_bytes).unwrap();
    await_cells(&store);
    store
}

fn await_cells(store: &Postgres) {
    until("all cells", || store.health().all(|(_, health)| health.is_ok()).then_some(()));
}

/// A journal in this partition.
fn journal(partition: u16) -> JournalId {
    let mut id = [7; 32];
    id[..2].copy_from_slice(&(partition << 6).to_be_bytes());
    JournalId(id)
}

struct Mailbox {
    store: Postgres,
    id: JournalId,
    opened: Opened,
    held_bytes_max: u64,
}

impl Mailbox {
    fn open(store: &Postgres, id: JournalId) -> Result<Self, DiskError> {
        Ok(Self {
            store: store.clone(),
            id,
            opened: store.open(&[id]).remove(0)?,
            held_bytes_max: u64::MAX,
        })
    }

    fn rows(&mut self) -> &mut dyn Store {
        &mut **self.opened.rows.as_mut().unwrap()
    }

    fn all(&mut self) -> Result<Rows, DiskError> {
        Ok(self.rows().scan(&[], &[u8::MAX; 64], usize::MAX)?.into_iter().collect())
    }

    fn put(&mut self, key: &[u8], value: &[u8]) -> Result<bool, DiskError> {
        self.rows().put(key, value)?;
        self.swap()
    }

    /// Whether it has won. With no change, it only checks the head.
    fn swap(&mut self) -> Result<bool, DiskError> {
        self.rows().commit()?;
        let Opened { cell, version, draft, .. } = &mut self.opened;
        let swap = Swap {
            id: self.id,
            from: *version,
            edit: draft.take(),
            held_bytes_max: self.held_bytes_max,
        };
        let Swapped::Won(after) = self.store.commit(*cell, vec![swap])?.swapped[0] else {
            return Ok(false);
        };
        *version = after;
        Ok(true)
    }

    /// Gives it enough rows for several leaves.
    fn fill(&mut self, byte: u8) {
        (0..8).for_each(|row| self.rows().put(&[1, 1, 1, 1, 1, 1, row], &[byte; 50_000]).unwrap());
        assert!(self.swap().unwrap());
    }

    fn forget(&mut self) {
        self.opened.rows = self.opened.draft.forget();
    }
}
