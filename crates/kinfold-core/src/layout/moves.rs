//! Partitions on their way from one cell to another, and which ones go next.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};

use super::{Layout, Partition, Partitions, Plan};
use crate::Cell;
use crate::limits::{MOVE_PARTITIONS_MAX, PARTITIONS};

/// A service has at most one under way.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Move {
    /// That of the layout which began it.
    pub number: u64,
    /// Which ones go.
    pub partitions: Vec<Partitions>,
    /// The former cell.
    pub from: Cell,
    /// The new cell.
    pub to: Cell,
    /// How far it has come.
    pub stage: Stage,
}

/// Each has a layout of its own, and a last one ends the move.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// The new cell copies in the background.
    Copying,
    /// Only sure relays of the former cell confirm. The move may still be withdrawn.
    Leaving,
    /// The former cell has stopped, and each new relay serves once it has caught up with two of that cell.
    HandedOver,
}

/// What a layout has one cell do with one partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Custody {
    /// It serves it.
    Held,
    /// It is the former cell of a move, at a stage after the copying.
    Former(Stage),
    /// It is the new cell.
    New(Stage),
    /// It drops whatever it has of it.
    Foreign,
}

impl Move {
    /// Whether `partition` goes.
    pub fn has(&self, partition: Partition) -> bool {
        self.partitions.iter().any(|some| some.has(partition))
    }

    /// The cell on the other side, if `cell` takes part.
    pub fn partner_of(&self, cell: Cell) -> Option<Cell> {
        (cell == self.from).then_some(self.to).or((cell == self.to).then_some(self.from))
    }

    /// The cell that holds its partitions by now.
    pub(super) fn holder(&self) -> Cell {
        if self.stage == Stage::HandedOver { self.to } else { self.from }
    }
}

impl fmt::Display for Move {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let some = Vec::from_iter(self.partitions.iter().map(Partitions::to_string)).join(",");
        write!(f, "{some} from cell {} to cell {}", self.from, self.to)
    }
}

impl Layout {
    /// What `cell` has to do with `partition`.
    pub fn custody(&self, cell: Cell, partition: Partition) -> Custody {
        match self.moving().filter(|it| it.has(partition)) {
            Some(it) if it.to == cell => Custody::New(it.stage),
            Some(it) if it.from == cell && it.stage != Stage::Copying => Custody::Former(it.stage),
            _ if self.holding(partition).cell == cell => Custody::Held,
            _ => Custody::Foreign,
        }
    }

    /// The move that is under way.
    pub fn moving(&self) -> Option<&Move> {
        self.plan().moving.as_ref()
    }

    /// The first move toward each of `wanted` being in its cell, unless all are.
    pub(super) fn first_move(&self, wanted: &BTreeMap<Partition, Cell>) -> Option<Move> {
        let way = |(partition, to): (&Partition, &Cell)| (self.holding(*partition).cell, *to);
        let (from, to) = wanted.iter().map(way).find(|(from, to)| from != to)?;
        let going = wanted.iter().filter(|it| way(*it) == (from, to)).map(|it| *it.0);
        let partitions = Partitions::runs(going.take(MOVE_PARTITIONS_MAX));
        Some(Move { number: self.number() + 1, partitions, from, to, stage: Stage::Copying })
    }

    /// The fewest partitions, each with its new cell, that leave these `cells` equal shares and the others none.
    pub(super) fn to_balance(&self, cells: &BTreeSet<Cell>) -> BTreeMap<Partition, Cell> {
        let count = |cell: Cell| self.partitions_of(cell).count();
        let mut order = Vec::from_iter(cells.iter().copied());
        order.sort_by_cached_key(|cell| Reverse(count(*cell)));
        let share = |cell| match order.iter().position(|it| *it == cell) {
            Some(place) => (PARTITIONS - place).div_ceil(order.len()),
            None => 0,
        };
        let spare = self.cells().into_iter().flat_map(|it| self.partitions_of(it).skip(share(it)));
        let room =
            |cell: &Cell| std::iter::repeat_n(*cell, share(*cell).saturating_sub(count(*cell)));
        spare.zip(cells.iter().flat_map(room)).collect()
    }

    /// Its plan with `moving` in place of its own move, and those partitions in the cell that this gives them.
    pub(super) fn with_move(&self, moving: Option<Move>) -> Plan {
        let holdings = self.holdings_where(|partition, holding| {
            let holder = moving.as_ref().filter(|it| it.has(partition)).map(Move::holder);
            (holder.unwrap_or(holding.cell), holding.generation)
        });
        Plan { holdings, moving, ..self.plan().clone() }
    }
}
