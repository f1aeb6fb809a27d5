//! Where each bin's pieces lie in the log, and the records that change that.
//!
//! A piece is a leaf, or a layer of a head. A record is an XXH3 of its header (8 bytes), the header's
//! length as a varint, the [`Header`], and its pieces. Each piece ends in an XXH3 of its own.

use std::collections::{BTreeMap, btree_map};
use std::num::NonZeroU64;

use kinfold_core::{Bin, Indexed, JournalId, PeerKey};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::store::page::{put_bytes, take_bytes};

pub(super) const CHECKSUM_BYTES: usize = 8;
/// The index is cut into this many parts, each with a lock.
pub(super) const SHARDS: usize = 256;

/// A bin: whether it is a list of seats, and its journal or phone. Mailboxes sort first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Name(pub bool, pub [u8; 32]);

pub(super) type Shard = BTreeMap<Name, Entry>;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Entry {
    /// Tells its last commit from all others. It is neither 0 nor the highest number.
    pub state: u32,
    pub held_bytes: u64,
    /// Its leaves, and then its layers.
    pub pieces: Box<[Piece]>,
    pub layers: u8,
    /// That of its last commit, if it had one.
    #[serde(skip)]
    pub digest: Option<NonZeroU64>,
}

/// Bytes of the log. Packed, because a relay has millions in memory.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[repr(Rust, packed(4))]
pub(super) struct Piece {
    pub at: u64,
    pub bytes: u32,
}

impl Piece {
    /// Stands for one that is gone. No segment has it, so it reads as damaged.
    pub const MISSING: Self = Self { at: 1 << 62, bytes: 0 };
}

#[derive(Serialize, Deserialize)]
pub(super) struct Header {
    pub name: Name,
    pub action: Action,
    pub piece_bytes: Vec<u32>,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Action {
    /// Its pieces are the new leaves, and then one layer. With none, the bin is empty.
    Commit(Commit),
    Forget,
    /// Its piece takes the place of the one at this position. With none, that one was damaged, and
    /// the bin goes.
    Move(u64),
    /// A commit of a mailbox that has this digest.
    Digested(Commit, [u8; 8]),
}

#[derive(Serialize, Deserialize)]
pub(super) struct Commit {
    /// It counts only on top of this state, so a bin never skips a commit that was lost.
    #[serde(with = "postcard::fixint::le")]
    pub after: u32,
    pub held_bytes: u64,
    /// If the leaves changed: for each, which of the earlier ones it is, unless it is new.
    pub leaves: Option<Vec<Option<u32>>>,
    /// How many layers stay.
    pub kept: u8,
}

/// What a record did to a bin: the pieces that it added, and those that nothing names any more.
pub(super) struct Outcome {
    pub state: u32,
    pub added: Vec<Piece>,
    pub dropped: Vec<Piece>,
}

impl Name {
    pub fn shard(self) -> usize {
        self.1[0].into()
    }

    /// `bytes` as a piece of this bin.
    pub fn seal(self, bytes: &[u8], out: &mut Vec<u8>) {
        out.extend_from_slice(bytes);
        out.extend(self.checksum(bytes));
    }

    /// What a piece holds, if it is sound and this bin's.
    pub fn open(self, piece: &[u8]) -> Option<&[u8]> {
        let (bytes, checksum) = piece.split_last_chunk()?;
        (*checksum == self.checksum(bytes)).then_some(bytes)
    }

    pub fn opened(self, mut piece: Vec<u8>) -> Option<Vec<u8>> {
        piece.truncate(self.open(&piece)?.len());
        Some(piece)
    }

    fn checksum(self, bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
        xxh3_64_with_seed(bytes, xxh3_64_with_seed(&self.1, self.0.into())).to_le_bytes()
    }
}

impl From<Bin> for Name {
    fn from(bin: Bin) -> Self {
        match bin {
            Bin::Mailbox(JournalId(id)) => Self(false, id),
            Bin::Seats(PeerKey(key)) => Self(true, key),
        }
    }
}

impl From<Name> for Bin {
    fn from(Name(is_seats, name): Name) -> Self {
        if is_seats { Self::Seats(PeerKey(name)) } else { Self::Mailbox(JournalId(name)) }
    }
}

impl Action {
    pub fn commit(&self) -> Option<&Commit> {
        match self {
            Self::Commit(commit) | Self::Digested(commit, _) => Some(commit),
            Self::Forget | Self::Move(_) => None,
        }
    }

    fn digest(&self) -> Option<NonZeroU64> {
        let Self::Digested(_, digest) = self else { return None };
        NonZeroU64::new(u64::from_le_bytes(*digest))
    }
}

impl Entry {
    /// How the bin with this `name` is listed, if it is a mailbox.
    pub fn listed(&self, name: Name) -> Option<Indexed> {
        let digest = self.digest.map(|digest| digest.get().to_le_bytes());
        (!name.0).then_some(Indexed { id: JournalId(name.1), digest })
    }

    /// Whether it is a mailbox of a cell, whose relay salvages what damage has left.
    pub fn is_salvaged(&self) -> bool {
        self.digest.is_some()
    }

    /// Its leaves and its layers.
    pub fn split(&self) -> (&[Piece], &[Piece]) {
        self.pieces.split_at(self.pieces.len() - usize::from(self.layers))
    }

    /// One of its leaves, if it is still in that `state`.
    pub fn leaf(&self, state: u32, place: u32) -> Option<Piece> {
        self.split().0.get(place as usize).copied().filter(|_| self.state == state)
    }
}

impl Header {
    /// The start of its record, with room for the checksum and the pieces.
    pub fn encode(&self) -> Vec<u8> {
        let header = postcard::to_extend(self, Vec::with_capacity(128)).unwrap_or_default();
        let mut record =
            Vec::with_capacity(2 * CHECKSUM_BYTES + header.len() + self.pieces_bytes());
        record.extend([0; CHECKSUM_BYTES]);
        put_bytes(&mut record, &header);
        record
    }

    /// Gives a record its checksum. The seed stands for its place, and is secret, so that nothing
    /// that a phone sends can pass for a record when a replay looks for the next one.
    pub fn sign(record: &mut [u8], seed: u64) {
        let header = take_bytes(&mut &record[CHECKSUM_BYTES..]).unwrap_or_default();
        let checksum = xxh3_64_with_seed(header, seed);
        record[..CHECKSUM_BYTES].copy_from_slice(&checksum.to_le_bytes());
    }

    /// The header at the start of `bytes` and the length up to its pieces, if it is sound.
    pub fn decode(bytes: &[u8], seed: u64) -> Option<(Self, usize)> {
        let (checksum, mut rest) = bytes.split_first_chunk()?;
        let encoded = take_bytes(&mut rest)?;
        // Decoding comes first, since it stops early in bytes that are no header.
        let (header, []) = postcard::take_from_bytes::<Self>(encoded).ok()? else { return None };
        let is_sound = *checksum == xxh3_64_with_seed(encoded, seed).to_le_bytes();
        is_sound.then_some((header, bytes.len() - rest.len()))
    }

    /// The length of all its pieces.
    pub fn pieces_bytes(&self) -> usize {
        self.piece_bytes.iter().map(|bytes| *bytes as usize).sum()
    }

    /// Whether the bytes that follow it begin with its pieces.
    pub fn has_whole_pieces(&self, mut rest: &[u8]) -> bool {
        self.piece_bytes.iter().all(|bytes| {
            rest.split_off(..*bytes as usize).is_some_and(|piece| self.name.open(piece).is_some())
        })
    }

    /// Whether it follows what `shard` has of its bin.
    pub fn fits(&self, shard: &Shard) -> bool {
        let entry = shard.get(&self.name);
        match &self.action {
            Action::Commit(commit) | Action::Digested(commit, _) => {
                commit.after == entry.map_or(0, |entry| entry.state)
            }
            Action::Forget => entry.is_some(),
            Action::Move(at) => entry.is_some_and(|it| it.pieces.iter().any(|old| old.at == *at)),
        }
    }

    /// Applies a record whose pieces start at `at`. Unless it [fits](Self::fits), its bin may get wrong or missing ones.
    pub fn apply(&self, shard: &mut Shard, mut at: u64) -> Outcome {
        let state = (xxh3_64_with_seed(&[], at) as u32).clamp(1, u32::MAX - 1);
        let place = |&bytes: &u32| {
            at += u64::from(bytes);
            Piece { at: at - u64::from(bytes), bytes }
        };
        let added = Vec::from_iter(self.piece_bytes.iter().map(place));
        let place = shard.entry(self.name);
        let old = match &place {
            btree_map::Entry::Occupied(old) => Some(old.get()),
            btree_map::Entry::Vacant(_) => None,
        };
        let (leaves, layers) = old.map_or((&[][..], &[][..]), Entry::split);
        let entry = match (&self.action, added.split_last()) {
            (Action::Commit(commit) | Action::Digested(commit, _), Some((layer, new_leaves))) => {
                let or_missing = |piece: Option<&Piece>| piece.copied().unwrap_or(Piece::MISSING);
                let mut new_leaves = new_leaves.iter();
                let leaf = |old: &Option<u32>| {
                    old.map_or_else(|| new_leaves.next(), |old| leaves.get(old as usize))
                };
                let listed = commit
                    .leaves
                    .as_ref()
                    .map(|it| Vec::from_iter(it.iter().map(leaf).map(or_missing)));
                let leaves = listed.as_deref().unwrap_or(leaves).iter().copied();
                let kept = (0..commit.kept.into()).map(|at: usize| or_missing(layers.get(at)));
                let pieces = leaves.chain(kept).chain([*layer]).collect();
                let (held_bytes, layers) = (commit.held_bytes, commit.kept.saturating_add(1));
                Some(Entry { state, held_bytes, pieces, layers, digest: self.action.digest() })
            }
            (Action::Move(from), Some((new, _))) => old.cloned().map(|mut entry| {
                entry.pieces.iter_mut().filter(|old| old.at == *from).for_each(|old| *old = *new);
                entry
            }),
            _ => None,
        };
        let mut kept =
            entry.as_ref().map_or(Vec::new(), |it| it.pieces.iter().map(|it| it.at).collect());
        kept.sort_unstable();
        let is_dropped = |piece: &Piece| kept.binary_search(&{ piece.at }).is_err();
        let dropped =
            old.into_iter().flat_map(|old| &old.pieces).copied().filter(is_dropped).collect();
        let state = entry.as_ref().map_or(0, |entry| entry.state);
        match (entry, place) {
            (Some(entry), place) => _ = place.insert_entry(entry),
            (None, btree_map::Entry::Occupied(old)) => drop(old.remove()),
            (None, btree_map::Entry::Vacant(_)) => {}
        }
        Outcome { state, added, dropped }
    }
}
