//! How much a successor reads while it keeps its former identity.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use super::*;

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

/// What the first `status` after an opening reads, with a `get` of a missing key and a `delete`, in a
/// successor with so many acknowledged copies.
fn bytes_read_by_status(keys: usize, keeps_former: bool) -> usize {
    let mut world = World::new(0);
    world.only(&[]);
    let put = |node: &mut Node, key: usize| node.put(&Key::new("", key.to_string()), b"").map(drop);
    world.call(OWNER, |node| (0..keys).try_for_each(|key| put(node, key))).unwrap();
    succeed(&mut world);
    world.found(OWNER, &[], &NEXT, 0);
    wake(&mut world, &[OWNER]);
    if !keeps_former {
        world.call(OWNER, |node| node.abandon_former(false)).unwrap();
    }
    let (disk, read) = (world.peers[OWNER].disk.snapshot().to_disk(), Arc::default());
    let store = Box::new(Counting(disk.store(), Arc::clone(&read)));
    let now = Time::at(1_800_001_000);
    let mut node =
        Node::open_phone(store, disk.vault(), Config::default(), [1; 32], now, false).unwrap();
    read.store(0, Relaxed);
    assert_eq!(node.status(world.journal).unwrap().pending_facts, 0);
    assert_eq!(node.get(&"missing".into(), Scope::Latest).unwrap(), []);
    node.delete(&"2".into()).unwrap();
    read.load(Relaxed)
}

fn assert_status_reads_no_more_with_more_keys(keeps_former: bool) {
    let [few, many] = [500, 5_000].map(|keys| bytes_read_by_status(keys, keeps_former));
    assert!(many <= 3 * few, "status reads every key: {few} bytes, and then {many}");
}

#[test]
fn a_successors_status_reads_few_keys_once_the_former_identity_is_abandoned() {
    assert_status_reads_no_more_with_more_keys(false);
}

#[test]
fn a_successors_status_reads_few_keys_while_it_keeps_the_former_identity() {
    assert_status_reads_no_more_with_more_keys(true);
}
