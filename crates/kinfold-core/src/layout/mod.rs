//! The layout of a service: its relays, their cells, and the cell that holds each partition.
//!
//! An operator writes a [`Plan`]. Checking and signing it makes a [`Layout`], and there is no other way to get
//! one: decoding checks it again. Two relays work together only under the same layout.
//!
//! | File | Job |
//! | --- | --- |
//! | `plan.rs`, `partition.rs` | What a layout says, and what makes it sound |
//! | `changes.rs`, `moves.rs`, `imports.rs` | The plans that may follow one |
//! | `command.rs`, `kept.rs`, `lock.rs` | The operator's and the relays' sides of a change, and the lock between them |

mod changes;
mod command;
mod imports;
mod kept;
mod lock;
mod moves;
mod partition;
mod plan;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

pub use self::changes::Staffing;
pub use self::command::{Command, Goal, Step};
pub use self::imports::OldRelay;
pub use self::kept::{Change, Kept, Reply, Request};
pub use self::lock::{Ballot, Pledge};
pub use self::moves::{Custody, Move, Stage};
pub use self::partition::{Partition, Partitions};
pub use self::plan::{Holding, Plan, PlannedRelay, Retired};
use crate::crypto::{Signature, SigningSecret};
use crate::{Cell, Error, Hash, PeerKey, Result, TwinLane};

/// The version of the layout's own form.
const FORMAT: u32 = 1;

/// One of a service's three sites, by its place in [`Plan::sites`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Site {
    /// The first.
    A,
    /// The second.
    B,
    /// The third.
    C,
}

impl Site {
    /// All three, in order.
    pub const ALL: [Self; 3] = [Self::A, Self::B, Self::C];

    /// From 0 to 2.
    pub const fn index(self) -> usize {
        self as usize
    }

    /// The site of relay `index`, where relays are dealt to the sites in turn.
    pub const fn in_turn(index: usize) -> Self {
        Self::ALL[index % 3]
    }

    /// The two other sites, beginning with the next.
    pub const fn others(self) -> [Self; 2] {
        [Self::in_turn(self.index() + 1), Self::in_turn(self.index() + 2)]
    }
}

/// A relay of a layout.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Post {
    /// No other relay of the service has ever had it.
    pub name: String,
    /// Where it runs.
    pub site: Site,
    /// A relay without one holds nothing, and only forwards.
    pub cell: Option<Cell>,
    /// Its own key, which it proves to other relays. Phones see the service's.
    pub key: PeerKey,
    /// The `host:port` at which other relays reach it.
    pub address: String,
}

impl Post {
    /// Whether the two forward to each other, or one to the other.
    pub fn shares_trunk(&self, other: &Self) -> bool {
        self.key != other.key && self.cell.or(other.cell).is_some()
    }

    /// Whether this is the one that makes the connections between the two.
    pub fn dials(&self, other: &Self) -> bool {
        (self.site, &self.name) < (other.site, &other.name)
    }
}

/// A plan that is sound, and that its operator has signed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Signed", into = "Signed")]
pub struct Layout {
    signed: Signed,
    digest: Hash,
    relays: Vec<Post>,
    /// For each partition, its place in the plan's holdings.
    holdings: Vec<u16>,
}

/// A layout as it is stored and sent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Signed {
    format: u32,
    number: u64,
    service: PeerKey,
    signer: PeerKey,
    signature: Signature,
    plan: Plan,
}

impl Layout {
    /// Checks `plan`, and signs it as layout `number` of `service`. Only the operator has `secret`.
    pub fn sign(number: u64, plan: Plan, service: PeerKey, secret: &SigningSecret) -> Result<Self> {
        let (signer, signature) = (PeerKey(secret.public()), Signature::NONE);
        let mut signed = Signed { format: FORMAT, number, service, signer, signature, plan };
        signed.signature = secret.sign(&signed.digest());
        signed.try_into()
    }

    /// From 1. Each change has a higher one.
    pub fn number(&self) -> u64 {
        self.signed.number
    }

    /// The key that phones know. Whoever reads a layout must compare it with its own.
    pub fn service(&self) -> PeerKey {
        self.signed.service
    }

    /// The key that signed it. A relay trusts that of the layout which it was given.
    pub fn signer(&self) -> PeerKey {
        self.signed.signer
    }

    /// Whether a relay that has `other` takes this one in its place.
    pub fn is_later_than(&self, other: &Self) -> bool {
        (self.service(), self.signer()) == (other.service(), other.signer())
            && self.number() > other.number()
    }

    /// Two layouts are the same if their digests are.
    pub fn digest(&self) -> Hash {
        self.digest
    }

    /// What was signed, from which the next layout is made.
    pub fn plan(&self) -> &Plan {
        &self.signed.plan
    }

    /// The operator's name for `site`.
    pub fn site_name(&self, site: Site) -> &str {
        &self.plan().sites[site.index()]
    }

    /// All relays, in the plan's order.
    pub fn relays(&self) -> &[Post] {
        &self.relays
    }

    /// The relay whose own key is `key`.
    pub fn relay_with(&self, key: PeerKey) -> Option<&Post> {
        self.relays.iter().find(|relay| relay.key == key)
    }

    /// The relay that `cell` has in `site`. Each of the layout's cells has one.
    pub fn relay_of(&self, cell: Cell, site: Site) -> Option<&Post> {
        self.relays.iter().find(|relay| (relay.cell, relay.site) == (Some(cell), site))
    }

    /// The three relays of `cell`.
    pub fn relays_of(&self, cell: Cell) -> impl Iterator<Item = &Post> + use<'_> {
        self.relays.iter().filter(move |relay| relay.cell == Some(cell))
    }

    /// The lanes that `own` has with `other`.
    pub fn lanes_between(&self, own: &Post, other: &Post) -> &'static [TwinLane] {
        match own.cell.zip(other.cell).filter(|_| own.key != other.key) {
            Some((ours, theirs)) if ours == theirs => &TwinLane::ALL,
            Some((ours, theirs)) if self.partner_of(ours) == Some(theirs) => &[TwinLane::Move],
            _ => &[],
        }
    }

    /// The cell to or from which `cell` is moving partitions.
    pub fn partner_of(&self, cell: Cell) -> Option<Cell> {
        self.moving()?.partner_of(cell)
    }

    /// The two other relays of `relay`'s cell, or none if it only forwards.
    pub fn twins_of(&self, relay: &Post) -> impl Iterator<Item = &Post> + use<'_> {
        let cell = relay.cell;
        relay.site.others().into_iter().filter_map(move |site| self.relay_of(cell?, site))
    }

    /// All cells, with or without partitions.
    pub fn cells(&self) -> BTreeSet<Cell> {
        self.relays.iter().filter_map(|relay| relay.cell).collect()
    }

    /// The cells that hold partitions, or take part in a move.
    pub fn busy_cells(&self) -> BTreeSet<Cell> {
        let moving = self.moving().into_iter().flat_map(|it| [it.from, it.to]);
        self.plan().holdings.iter().map(|holding| holding.cell).chain(moving).collect()
    }

    /// Who holds `partition`, and in which generation.
    pub fn holding(&self, partition: Partition) -> &Holding {
        &self.plan().holdings[usize::from(self.holdings[partition.index()])]
    }

    /// The cell that holds the journal with this id, or the push record of the phone with this key.
    pub fn cell_of(&self, name: &[u8; 32]) -> Cell {
        self.holding(Partition::of(name)).cell
    }

    /// The generation of that journal's or phone's partition.
    pub fn generation_of(&self, name: &[u8; 32]) -> u64 {
        self.holding(Partition::of(name)).generation
    }

    /// The partitions that `cell` holds.
    pub fn partitions_of(&self, cell: Cell) -> impl Iterator<Item = Partition> + use<'_> {
        Partition::all().filter(move |partition| self.holding(*partition).cell == cell)
    }

    /// The plan in which each partition has this `generation`.
    fn renewed(&self, generation: u64) -> Plan {
        Plan { holdings: self.holdings_where(|_, it| (it.cell, generation)), ..self.plan().clone() }
    }

    /// The fewest holdings that give each partition the cell and the generation which `holder` returns.
    fn holdings_where(&self, holder: impl Fn(Partition, &Holding) -> (Cell, u64)) -> Vec<Holding> {
        let all = Vec::from_iter(Partition::all().map(|it| (it, holder(it, self.holding(it)))));
        let holdings = all.chunk_by(|one, next| one.1 == next.1).flat_map(|same| {
            let ((cell, generation), runs) =
                (same[0].1, Partitions::runs(same.iter().map(|it| it.0)));
            runs.into_iter().map(move |partitions| Holding { partitions, cell, generation })
        });
        holdings.collect()
    }
}

impl Signed {
    fn digest(&self) -> Hash {
        Hash::of(
            "kinfold layout",
            &(self.format, self.number, self.service, self.signer, &self.plan),
        )
    }
}

impl TryFrom<Signed> for Layout {
    type Error = Error;

    fn try_from(signed: Signed) -> Result<Self> {
        let invalid = |why: &str| Err(Error::Invalid(why.into()));
        if signed.format != FORMAT {
            return invalid("this layout was written by another release of Kinfold");
        }
        if !(1..=plan::NUMBER_MAX).contains(&signed.number) {
            return invalid("a layout's number must be at least 1, and below 2^63");
        }
        let (relays, holdings) = signed.plan.check(signed.service)?;
        let digest = signed.digest();
        if !signed.signature.verify(&signed.signer.0, &digest) {
            return invalid(
                "this layout was changed after it was signed: only `kinfold service` may write it",
            );
        }
        Ok(Self { signed, digest, relays, holdings })
    }
}

impl From<Layout> for Signed {
    fn from(layout: Layout) -> Self {
        layout.signed
    }
}
