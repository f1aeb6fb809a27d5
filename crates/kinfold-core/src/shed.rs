//! Giving back the memory of a collection that is empty. Most of a relay's links are idle, and each has many.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// A collection that would keep the room which it once needed. A tree keeps its root, with room for eleven.
pub(crate) trait Shed {
    /// Frees that room, if it is empty.
    fn shed(&mut self);
}

macro_rules! shed {
    ($($collection:ident<$($part:ident),+>),+) => {$(
        impl<$($part),+> Shed for $collection<$($part),+> {
            fn shed(&mut self) {
                if self.is_empty() {
                    *self = Self::new();
                }
            }
        }
    )+};
}

shed!(Vec<T>, VecDeque<T>, BTreeSet<T>, BTreeMap<K, V>);
