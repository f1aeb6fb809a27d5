//! Which cell has each partition, as far as a relay has heard.
//!
//! Each cell's own table is the truth, and fences every read and write. So this may be out of date at no risk.

use std::cmp::Ordering;
use std::time::Instant;

use kinfold_core::{Cell, JournalId};

pub const PARTITIONS: usize = 1024;

/// The partition of a journal's id or a phone's key.
pub fn partition_of(name: &[u8; 32]) -> usize {
    usize::from(u16::from_be_bytes([name[0], name[1]]) >> 6)
}

/// The names of a partition's rows are from the first of these, and below the second.
pub fn bounds(number: usize) -> [Vec<u8>; 2] {
    [number, number + 1].map(|number| match u16::try_from(number << 6) {
        Ok(start) => start.to_be_bytes().into(),
        Err(_) => vec![u8::MAX; 65],
    })
}

/// One journal in each partition.
pub fn samples() -> impl Iterator<Item = JournalId> {
    (0..PARTITIONS).map(|number| {
        let [first, _] = bounds(number);
        JournalId(std::array::from_fn(|at| first.get(at).copied().unwrap_or(0)))
    })
}

/// A generation is the second in which it began, followed by this many random bits. Those of a service's first are 0.
pub const RANDOM_BITS: u32 = 31;

pub fn began_s(generation: u64) -> u64 {
    generation >> RANDOM_BITS
}

/// The time by which `generation` had taken the place of another, or 0 if it is the first.
pub fn lost_ms(generation: u64) -> u64 {
    if generation.trailing_zeros() >= RANDOM_BITS { 0 } else { (began_s(generation) + 1) * 1000 }
}

/// A cell's word that it serves a partition.
#[derive(Clone, Copy)]
pub struct Claim {
    pub number: usize,
    pub moves: i32,
    pub generation: u64,
}

#[derive(Clone, Copy, Default)]
pub struct Place {
    /// The cell that has it, or had it last.
    pub cell: Cell,
    /// It is not if no cell claims it, or two do with equal right.
    pub is_served: bool,
    pub generation: u64,
}

pub struct Partitions {
    claims: Vec<Vec<Claim>>,
    pub places: Vec<Place>,
    pub changed: Instant,
}

impl Partitions {
    pub fn new(cells: usize) -> Self {
        let places = vec![Place::default(); PARTITIONS];
        Self { claims: vec![Vec::new(); cells], places, changed: Instant::now() }
    }

    /// Takes all that `cell` claims now.
    pub fn hear(&mut self, cell: Cell, claims: Vec<Claim>) {
        (self.claims[usize::from(cell)], self.changed) = (claims, Instant::now());
        self.places.iter_mut().for_each(|place| place.is_served = false);
        let mut most_moves = vec![None; PARTITIONS];
        for (cell, claims) in (0..).zip(&self.claims) {
            for &Claim { number, moves, generation } in claims {
                match Some(moves).cmp(&most_moves[number]) {
                    Ordering::Greater => {
                        self.places[number] = Place { cell, is_served: true, generation };
                        most_moves[number] = Some(moves);
                    }
                    Ordering::Equal => self.places[number].is_served = false,
                    Ordering::Less => {}
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_name_is_within_the_bounds_of_its_partition() {
        for id in [[0; 32], [0x3f; 32], [0x40; 32], [0xff; 32]] {
            let [from, to] = bounds(partition_of(&id));
            assert!(from[..] <= id[..] && [id, [0xff; 32]].concat() < to);
        }
    }

    #[test]
    fn of_two_claims_the_later_one_counts_and_equal_ones_cancel() {
        let mut partitions = Partitions::new(2);
        let mut hear = |cell, moves: &[i32]| {
            let claim = |&moves| Claim { number: 7, moves, generation: 1 };
            partitions.hear(cell, moves.iter().map(claim).collect());
            Some(partitions.places[7]).filter(|it| it.is_served).map(|it| it.cell)
        };
        assert_eq!(hear(0, &[0]), Some(0));
        assert_eq!(hear(1, &[1]), Some(1));
        assert_eq!(hear(0, &[1]), None);
        assert_eq!(hear(0, &[]), Some(1));
        assert_eq!(hear(1, &[]), None);
    }
}
