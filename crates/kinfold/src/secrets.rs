//! Secrets that the operator may replace while a relay runs.

use crate::Result;

/// One whole set of credentials, such as a key with its id, and how to read it again.
pub(crate) struct Secret<T> {
    last: T,
    read: Box<dyn Fn() -> Result<T> + Send + Sync>,
}

impl<T> Secret<T> {
    /// Only this first reading can fail.
    pub fn open(read: impl Fn() -> Result<T> + Send + Sync + 'static) -> Result<Self> {
        Ok(Self { last: read()?, read: Box::new(read) })
    }

    /// As it was last read.
    pub fn last(&self) -> &T {
        &self.last
    }

    /// Reads all its parts again. If any cannot be read, all stay as they were.
    pub fn newest(&mut self) -> &T {
        match (self.read)() {
            Ok(newest) => self.last = newest,
            Err(error) => tracing::warn!(%error, "keeping the last credentials"),
        }
        &self.last
    }
}
