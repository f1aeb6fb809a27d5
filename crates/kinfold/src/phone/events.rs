//! Watching a phone.

use std::sync::OnceLock;

use kinfold_core::Event;
use serde::{Deserialize, Serialize};
use tokio::sync::broadcast::{self, error::RecvError};

/// How far a reader may fall behind before it misses events.
const NOTICES_MAX: usize = 256;

/// The way to a phone's watchers. It takes no room until there is one.
#[derive(Default)]
pub struct Notices(OnceLock<broadcast::Sender<Notice>>);

/// A phone's events, from the moment that [`Phone::events`](crate::Phone::events) was called.
pub struct Events(pub(super) Option<broadcast::Receiver<Notice>>);

/// An event, or word that some were missed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Notice {
    /// This happened.
    Event(Event),
    /// The reader fell 256 events behind, the disk failed, or another process changed the home.
    /// [`Phone::changes`](crate::Phone::changes) says which keys to read again.
    Missed,
}

impl Notices {
    pub(super) fn subscribe(&self) -> broadcast::Receiver<Notice> {
        self.0.get_or_init(|| broadcast::Sender::new(NOTICES_MAX)).subscribe()
    }

    pub(super) fn send(&self, notice: Notice) {
        self.0.get().and_then(|watchers| watchers.send(notice).ok());
    }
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
