//! How much a call reads from a phone's store.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use kinfold_core::*;

use crate::world::*;

/// A store that counts the bytes that are read from it.
struct Counting(Box<dyn Store>, Arc<AtomicUsize>);

impl Store for Counting {
    fn get(&mut self, key: &[u8]) -> Result<Option<Vec<u8>>, DiskError> {
        let value = self.0.get(key)?;
        self.1.fetch_add(value.as_ref().map_or(0, Vec::len), Relaxed);
        Ok(value)
    }

    fn scan(&mut self, from: &[u8], to: &[u8], count: usize) -> Result<Vec<Row>, DiskError> {
        let rows = self.0.scan(from, to, count)?;
        self.1.fetch_add(rows.iter().map(|(_, value)| value.len()).sum(), Relaxed);
        Ok(rows)
    }

    fn put(&mut self, key: &[u8], value: &[u8]) -> Result<(), DiskError> {
        self.0.put(key, value)
    }

    fn delete(&mut self, from: &[u8], to: &[u8]) -> Result<(), DiskError> {
        self.0.delete(from, to)
    }

    fn commit(&mut self) -> Result<(), DiskError> {
        self.0.commit()
    }

    fn salvage(&mut self) -> Result<Option<Vec<KeyRange>>, DiskError> {
        self.0.salvage()
    }
}

/// What `call` reads on a copy of that phone, just after its opening.
pub fn bytes_read(world: &World, phone: usize, call: impl FnOnce(&mut Node)) -> usize {
    let (disk, read) = (world.peers[phone].disk.snapshot().to_disk(), Arc::default());
    let store = Box::new(Counting(disk.store(), Arc::clone(&read)));
    let now = Time::at(1_800_001_000);
    let mut node =
        Node::open_phone(store, disk.vault(), Config::default(), [1; 32], now, false).unwrap();
    read.store(0, Relaxed);
    call(&mut node);
    read.load(Relaxed)
}
