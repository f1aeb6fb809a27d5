//! A callback in an options struct.

use std::fmt;
use std::sync::Arc;

/// A callback that runs on the thread of a phone or relay, which waits for it. It must not wait
/// for a call on that same phone or relay.
pub struct Hook<T>(Arc<dyn Fn(&T) + Send + Sync>);

impl<T> Hook<T> {
    /// Wraps `callback`.
    pub fn new(callback: impl Fn(&T) + Send + Sync + 'static) -> Self {
        Self(Arc::new(callback))
    }

    pub(crate) fn call(&self, value: &T) {
        (self.0)(value);
    }
}

impl<T> Clone for Hook<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> fmt::Debug for Hook<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Hook")
    }
}
