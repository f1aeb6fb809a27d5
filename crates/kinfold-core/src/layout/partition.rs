//! Journals and phones fall into partitions by the first ten bits of their names.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::limits::PARTITIONS;
use crate::{Error, Result};

/// One of the [`PARTITIONS`] parts of all mailboxes. One cell holds it whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "u16")]
pub struct Partition(u16);

impl Partition {
    /// The partition of a journal's id or a phone's key.
    pub fn of(name: &[u8; 32]) -> Self {
        Self(u16::from_be_bytes([name[0], name[1]]) >> 6)
    }

    /// All of them, in order.
    pub fn all() -> impl Iterator<Item = Self> {
        (0..PARTITIONS as u16).map(Self)
    }

    /// The lowest name in it.
    pub fn first_name(self) -> [u8; 32] {
        let start = (self.0 << 6).to_be_bytes();
        std::array::from_fn(|at| start.get(at).copied().unwrap_or(0))
    }

    /// The highest.
    pub fn last_name(self) -> [u8; 32] {
        let start = (self.0 << 6 | 0x3f).to_be_bytes();
        std::array::from_fn(|at| start.get(at).copied().unwrap_or(u8::MAX))
    }

    /// Below [`PARTITIONS`].
    pub fn index(self) -> usize {
        self.0.into()
    }
}

impl TryFrom<u16> for Partition {
    type Error = Error;

    fn try_from(number: u16) -> Result<Self> {
        match usize::from(number) < PARTITIONS {
            true => Ok(Self(number)),
            false => Err(Error::Invalid(format!("partitions are from 0 to {}", PARTITIONS - 1))),
        }
    }
}

impl fmt::Display for Partition {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// One or more partitions in a row, written as `7` or `0-511`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Partitions {
    first: Partition,
    last: Partition,
}

impl Partitions {
    /// Part `index` of all partitions, cut into `count` parts that differ by one at most.
    pub(super) fn part(index: usize, count: usize) -> Self {
        let start = |index: usize| (index * PARTITIONS / count) as u16;
        Self { first: Partition(start(index)), last: Partition(start(index + 1) - 1) }
    }

    /// The fewest that have just these, which must be in order.
    pub(crate) fn runs(partitions: impl IntoIterator<Item = Partition>) -> Vec<Self> {
        let all = Vec::from_iter(partitions);
        let runs = all.chunk_by(|one, next| one.0 + 1 == next.0);
        runs.map(|run| Self { first: run[0], last: run[run.len() - 1] }).collect()
    }

    /// Whether `partition` is one of them.
    pub fn has(self, partition: Partition) -> bool {
        (self.first..=self.last).contains(&partition)
    }

    /// Each of them, in order.
    pub fn iter(self) -> impl Iterator<Item = Partition> {
        (self.first.0..=self.last.0).map(Partition)
    }
}

impl FromStr for Partitions {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let malformed = || Error::Invalid("give a partition, or a range such as 0-511".into());
        let number = |text: &str| text.trim().parse::<u16>().map_err(|_| malformed())?.try_into();
        let (first, last) = text.split_once('-').unwrap_or((text, text));
        let (first, last) = (number(first)?, number(last)?);
        if first <= last { Ok(Self { first, last }) } else { Err(malformed()) }
    }
}

impl fmt::Display for Partitions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.first == self.last {
            true => write!(f, "{}", self.first),
            false => write!(f, "{}-{}", self.first, self.last),
        }
    }
}

impl TryFrom<String> for Partitions {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        text.parse()
    }
}

impl From<Partitions> for String {
    fn from(partitions: Partitions) -> Self {
        partitions.to_string()
    }
}
