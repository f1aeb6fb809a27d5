//! The leaves that a relay has lately read or written. A leaf never changes, so none is ever out of date.
//!
//! The same goes for slabs. It also keeps the list of slabs that each head last had, so that those are not sent again.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};

use bytes::Bytes;
use kinfold_core::JournalId;
use parking_lot::Mutex;

const SHARDS: usize = 8;
/// What a page takes besides its bytes: its name twice, its handle, and the slack of the map and the queue.
const ENTRY_BYTES: usize = 200;

/// A leaf's number is random, so that no two attempts to write one share a name.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct LeafName(pub JournalId, pub [u8; 8]);

pub struct Leaves {
    shards: [Mutex<Shard>; SHARDS],
    shard_bytes_max: usize,
}

#[derive(Default)]
struct Shard {
    pages: HashMap<LeafName, Bytes>,
    oldest_first: VecDeque<LeafName>,
    bytes: usize,
    /// Those that open mailboxes hold, and how many hold each. They count as those mailboxes' memory.
    pinned: HashMap<LeafName, (Bytes, usize)>,
}

impl LeafName {
    /// No leaf has the number 0.
    pub fn of_slab_list(id: JournalId) -> Self {
        Self(id, [0; 8])
    }

    pub fn to_bytes(self) -> Vec<u8> {
        [&self.0.0[..], &self.1].concat()
    }
}

impl Leaves {
    pub fn new(bytes_max: usize) -> Self {
        Self { shards: Default::default(), shard_bytes_max: bytes_max / SHARDS }
    }

    pub fn get(&self, name: LeafName) -> Option<Bytes> {
        let shard = self.shard(name).lock();
        shard.pages.get(&name).or_else(|| Some(&shard.pinned.get(&name)?.0)).cloned()
    }

    /// Keeps it until it has been unpinned as often.
    pub fn pin(&self, name: LeafName, page: Bytes) {
        self.shard(name).lock().pinned.entry(name).or_insert((page, 0)).1 += 1;
    }

    pub fn unpin(&self, name: LeafName) {
        if let Entry::Occupied(mut pinned) = self.shard(name).lock().pinned.entry(name) {
            pinned.get_mut().1 -= 1;
            (pinned.get().1 == 0).then(|| pinned.remove());
        }
    }

    pub fn keep(&self, name: LeafName, page: Bytes) {
        let (mut shard, bytes) = (self.shard(name).lock(), page.len() + ENTRY_BYTES);
        match shard.pages.insert(name, page) {
            Some(replaced) => shard.bytes -= replaced.len() + ENTRY_BYTES,
            None => shard.oldest_first.push_back(name),
        }
        shard.bytes += bytes;
        while shard.bytes > self.shard_bytes_max
            && let Some(oldest) = shard.oldest_first.pop_front()
        {
            shard.bytes -= shard.pages.remove(&oldest).map_or(0, |page| page.len() + ENTRY_BYTES);
        }
    }

    fn shard(&self, name: LeafName) -> &Mutex<Shard> {
        &self.shards[usize::from(name.0.0[31] ^ name.1[0]) % SHARDS]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_leaf_makes_room() {
        let (leaves, name) = (Leaves::new(SHARDS * 2 * (10 + ENTRY_BYTES)), |id| {
            LeafName(JournalId([id; 32]), [id; 8])
        });
        [1, 2, 2, 3].into_iter().for_each(|id| leaves.keep(name(id), vec![id; 10].into()));
        assert_eq!(
            [1, 2, 3].map(|id| leaves.get(name(id)).map(|it| it[0])),
            [None, Some(2), Some(3)]
        );
    }

    #[test]
    fn empty_lists_make_room_too() {
        let (leaves, name) =
            (Leaves::new(SHARDS * 1000), |id| LeafName::of_slab_list(JournalId([id; 32])));
        (0..=255).for_each(|id| leaves.keep(name(id), Bytes::new()));
        assert_eq!([0, 255].map(|id| leaves.get(name(id)).is_some()), [false, true]);
    }

    #[test]
    fn a_pinned_slab_stays_until_the_last_mailbox_lets_go() {
        let (leaves, name) = (Leaves::new(0), LeafName(JournalId([1; 32]), [1; 8]));
        (0..2).for_each(|_| leaves.pin(name, vec![1].into()));
        let stays = [(); 2].map(|()| {
            leaves.unpin(name);
            leaves.get(name).is_some()
        });
        assert_eq!(stays, [true, false]);
    }
}
