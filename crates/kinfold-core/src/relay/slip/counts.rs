//! Counting events so that no two share a count.

use serde::{Deserialize, Serialize};

use crate::layout::Site;

/// A site can count this many events in a second before its count runs ahead of its clock.
const EVENTS_A_SECOND: u64 = 1 << 10;

/// Who counts an event, and when by its own clock.
#[derive(Clone, Copy)]
pub(in crate::relay) struct Author {
    pub site: Site,
    pub wall_s: u64,
}

/// The last event that each site has counted.
///
/// With one number for all, two sites could give it to different events, and a fast clock in one could hide
/// an event in another. Here only a site's own clock matters, and only when its disk is old too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(in crate::relay) struct Counts([u64; Site::ALL.len()]);

impl Counts {
    /// These with one more event. Its count is at least the time, so that no old disk repeats one.
    pub fn and_one_by(mut self, Author { site, wall_s }: Author) -> Self {
        let count = &mut self.0[site.index()];
        *count = count.saturating_add(1).max(wall_s.saturating_mul(EVENTS_A_SECOND));
        self
    }

    pub fn join(self, other: Self) -> Self {
        Self(std::array::from_fn(|site| self.0[site].max(other.0[site])))
    }

    /// Whether these have every event of `other`.
    pub fn covers(self, other: Self) -> bool {
        self.join(other) == self
    }

    /// These, with the count that `site` has in `other`.
    pub fn with_count_of(mut self, site: Site, other: Self) -> Self {
        self.0[site.index()] = other.0[site.index()];
        self
    }
}
