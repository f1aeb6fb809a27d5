//! Reading the data out of a device that has lost its seat or cannot catch up.

use kinfold_core::{Entry, Key, Version};

use super::{Phone, forward};
use crate::Result;

impl Phone {
    /// Up to `count` keys of all contexts that come after `after`, with whatever values this phone
    /// holds, though it refuses other reads. The values may be older than ones that it has shown,
    /// and keys may be missing.
    pub async fn list_stale(&self, after: Option<&Key>, count: usize) -> Result<Vec<Entry>> {
        let after = after.cloned();
        self.call_to_read(move |node| node.list_stale(after.as_ref(), count)).await
    }

    forward! {
        by call_to_read;
        /// One chunk of a value from [`Self::list_stale`], or `None` past its end.
        fn read_stale(version: &Version, index: u64) -> Option<Vec<u8>>;
    }
}
