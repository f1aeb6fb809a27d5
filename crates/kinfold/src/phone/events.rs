//! Watching a phone.

use kinfold_core::Event;
use serde::{Deserialize, Serialize};
use tokio::sync::broadcast::{self, error::RecvError};

/// How far a reader may fall behind before it misses events.
pub(super) const NOTICES_MAX: usize = 256;

/// A phone's events, from the moment that [`Phone::events`](crate::Phone::events) was called.
pub struct Events(pub(super) Option<broadcast::Receiver<Notice>>);

/// An event, or word that some were missed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Notice {
    /// This happened.
    Event(Event),
    /// The reader fell 256 events behind, or the disk was reopened. Read again what you show.
    Missed,
}

impl Events {
    /// The next notice, or `None` once the phone is closed. Cancelling it loses nothing.
    pub async fn next(&mut self) -> Option<Notice> {
        match self.0.as_mut()?.recv().await {
            Ok(notice) => Some(notice),
            Err(RecvError::Lagged(_)) => Some(Notice::Missed),
            Err(RecvError::Closed) => None,
        }
    }
}
