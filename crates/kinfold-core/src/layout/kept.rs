//! A relay's side of a change of layout: what it keeps, and what commands ask of it.

use serde::{Deserialize, Serialize};

use super::{Ballot, Layout, Plan, Pledge};
use crate::{CellFigures, Hash};

/// What a relay syncs before it acts on a layout, or replies to a command.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Kept {
    /// The highest that it has met.
    pub layout: Layout,
    /// What it has promised.
    pub pledge: Pledge<Change>,
}

/// A layout that has yet to be signed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    /// The digest of the layout from which it was made.
    pub follows: Hash,
    /// The number that it is to have.
    pub number: u64,
    /// What it is to say.
    pub plan: Plan,
}

/// What a command sends each relay. Only the key that signs layouts may send one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    /// The highest that the command has met.
    pub layout: Layout,
    /// It takes the lock with this.
    pub ballot: Ballot,
    /// What it wants to sign next.
    pub change: Option<Change>,
}

/// What a relay replies, once it has synced that and works under that layout.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reply {
    /// After the request.
    pub kept: Kept,
    /// Unless it only forwards.
    pub figures: Option<CellFigures>,
    /// Whether its bucket has the former cell's word for this layout. It is `None` unless it has a bucket, and is a
    /// relay of either cell while partitions are being copied.
    pub has_word: Option<bool>,
}

impl Kept {
    /// That of a relay which has only the layout that it was given.
    pub fn new(layout: Layout) -> Self {
        Self { layout, pledge: Pledge::default() }
    }

    /// Takes `layout` if it is a later one of the same service, under the same signer.
    pub fn meet(&mut self, layout: &Layout) {
        if layout.is_later_than(&self.layout) {
            (self.layout, self.pledge.noted) = (layout.clone(), None);
        }
    }

    /// Does what a command asks, as far as its pledge allows.
    pub fn obey(&mut self, Request { layout, ballot, change }: &Request) {
        self.meet(layout);
        self.pledge.lock(*ballot);
        if let Some(change) = change.as_ref().filter(|it| it.follows == self.layout.digest()) {
            self.pledge.note(*ballot, change.clone());
        }
    }
}
