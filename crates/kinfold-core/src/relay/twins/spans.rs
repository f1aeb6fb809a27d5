//! Stretches of journal ids, and the sums of their mailboxes' digests.
//!
//! All ids fall into the partitions, and each smaller span into 64 parts. Only the partitions' sums are kept.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::layout::Partition;
use crate::limits::{PARTITIONS, TWIN_LISTED_MAX};
use crate::relay::{Depot, Indexed};
use crate::{DiskError, JournalId};

const PARTITION_BITS: u32 = PARTITIONS.ilog2();
const PART_BITS: u32 = 6;

/// The ids whose first `bits` are those of `start`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Span {
    start: u64,
    bits: u32,
}

/// What a relay holds in a span.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Contents {
    /// One for each of its parts.
    Sums(Vec<u64>),
    Mailboxes(Vec<Indexed>),
}

impl Span {
    pub const ALL: Self = Self { start: 0, bits: 0 };

    pub fn of(partition: Partition) -> Self {
        Self { start: prefix(JournalId(partition.first_name())), bits: PARTITION_BITS }
    }

    /// The one in which it begins.
    pub fn partition(self) -> Partition {
        Partition::of(&self.ids().start().0)
    }

    pub fn is_well_formed(self) -> bool {
        let is_level =
            (PARTITION_BITS..=u64::BITS).step_by(PART_BITS as usize).any(|it| it == self.bits);
        self == Self::ALL || (is_level && self.start & self.rest() == 0)
    }

    pub fn is_partition(self) -> bool {
        self.bits == PARTITION_BITS
    }

    /// In order. The narrowest span has none.
    pub fn parts(self) -> impl Iterator<Item = Self> {
        let bits = self.bits + if self == Self::ALL { PARTITION_BITS } else { PART_BITS };
        let count = if bits <= u64::BITS { 1 << (bits - self.bits) } else { 0 };
        (0..count).map(move |part| Self { start: self.start | part << (u64::BITS - bits), bits })
    }

    pub fn has(self, id: JournalId) -> bool {
        self.ids().contains(&id)
    }

    /// The mailboxes themselves, if they are few.
    pub fn contents(self, depot: &dyn Depot) -> Result<Contents, DiskError> {
        if self == Self::ALL {
            return depot.partition_sums().map(Contents::Sums);
        }
        let (mut mailboxes, mut sums) = (Vec::new(), vec![0u64; self.parts().count()]);
        let mut count = 0;
        depot.list(self.ids(), &mut |indexed| {
            count += 1;
            mailboxes.extend((count <= TWIN_LISTED_MAX).then_some(indexed));
            let part =
                (prefix(indexed.id) << self.bits.min(u64::BITS - 1)) >> (u64::BITS - PART_BITS);
            sums.get_mut(part as usize)
                .into_iter()
                .for_each(|it| *it = it.wrapping_add(indexed.term()));
        })?;
        // Nobody can find so many ids that share 64 bits.
        let is_whole = count <= TWIN_LISTED_MAX || sums.is_empty();
        Ok(if is_whole { Contents::Mailboxes(mailboxes) } else { Contents::Sums(sums) })
    }

    pub fn sum(self, depot: &dyn Depot) -> Result<u64, DiskError> {
        let mut sum = 0u64;
        depot.list(self.ids(), &mut |indexed| sum = sum.wrapping_add(indexed.term()))?;
        Ok(sum)
    }

    pub fn ids(self) -> RangeInclusive<JournalId> {
        let id = |prefix: u64, rest| {
            let mut id = [rest; 32];
            id[..8].copy_from_slice(&prefix.to_be_bytes());
            JournalId(id)
        };
        id(self.start, 0)..=id(self.start | self.rest(), u8::MAX)
    }

    /// The bits in which its ids may differ.
    fn rest(self) -> u64 {
        u64::MAX.checked_shr(self.bits).unwrap_or(0)
    }
}

fn prefix(id: JournalId) -> u64 {
    u64::from_be_bytes(id.0.as_chunks().0[0])
}
