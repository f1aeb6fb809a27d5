//! Property tests of the slip's merge, and model checks that drive its code.
//!
//! No model has rounds: a twin takes another's slip at any time, or never. So what holds here holds with old disks too.

mod breaks;
mod drops;
mod gaps;
mod lapses;
mod merging;

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model};

use super::Author;
use crate::layout::Site;

/// How the three relays count events.
#[derive(Clone, Copy, PartialEq)]
enum Counting {
    AsBuilt,
    /// One number for all three, of which the higher wins.
    WithOneNumber,
    WithoutTheTime,
}

impl Counting {
    /// The second relay's clock is far ahead. Time passes only while a disk is being put back.
    fn author(self, relay: usize, has_put_back: bool) -> Author {
        let wall_s = 1 + u64::from(has_put_back) + 100 * u64::from(relay == 1);
        match self {
            Self::AsBuilt => Author { site: Site::ALL[relay], wall_s },
            Self::WithOneNumber => Author { site: Site::A, wall_s },
            Self::WithoutTheTime => Author { site: Site::ALL[relay], wall_s: 0 },
        }
    }
}

/// The first relay's disk may be put back, once.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
enum Snapshot<T> {
    #[default]
    Untaken,
    Of(T),
    PutBack,
}

/// Each relay, with each of its twins.
fn pairs() -> impl Iterator<Item = (usize, usize)> {
    (0..3).flat_map(|to| (0..3).map(move |from| (to, from))).filter(|(to, from)| to != from)
}

/// Visits every state. Returns whether all that must always hold does, and all that may happen does.
fn holds<M>(model: M) -> bool
where
    M: Model<
            State: Clone + Debug + Hash + PartialEq + Send + Sync,
            Action: Clone + Debug + PartialEq,
        >,
    M: Send + Sync + 'static,
{
    let checker = model.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    for property in checker.model().properties() {
        if property.expectation == stateright::Expectation::Always
            && let Some(path) = checker.discovery(property.name)
        {
            println!("\"{}\" fails: {:?}", property.name, path.into_actions());
            return false;
        }
    }
    checker.assert_properties();
    true
}
