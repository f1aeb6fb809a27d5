//! Noticing two machines with one own key. Each could confirm with another twin, and so miss what the other has.
//!
//! A relay works with one **run** of each other relay at a time, and keeps to that while it answers. One that is turned
//! away for this leaves its other twin too, or the two twins might each keep to another machine.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use kinfold_core::PeerKey;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::net::Connection;

/// It stays away for this long after each refusal. It dials several times meanwhile.
const AWAY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Doubles {
    present: Mutex<BTreeMap<PeerKey, Vec<Weak<Presence>>>>,
    away_until: watch::Sender<Option<Instant>>,
}

/// One connection with one run of a relay. It counts until this is dropped.
pub struct Presence {
    run: u64,
    connection: Arc<Connection>,
}

impl Doubles {
    /// Fails while another run with that key answers. A relay that has crashed is soon overdue.
    pub fn admit(
        &self,
        (key, run): (PeerKey, u64),
        connection: &Arc<Connection>,
    ) -> io::Result<Arc<Presence>> {
        let mut present = self.present.lock();
        let all = present.entry(key).or_default();
        all.retain(|it| it.strong_count() > 0);
        let others =
            Vec::from_iter(all.iter().filter_map(Weak::upgrade).filter(|it| it.run != run));
        if others.iter().any(|it| it.connection.overdue().is_none()) {
            return Err(io::Error::other("two machines run with its `own.key`"));
        }
        others.iter().for_each(|it| it.connection.cut());
        let presence = Arc::new(Presence { run, connection: connection.clone() });
        all.push(Arc::downgrade(&presence));
        Ok(presence)
    }

    /// Call it when another relay has turned this one away, and end that connection with the error.
    pub fn note_refusal(&self) -> io::Error {
        self.away_until.send_replace(Some(Instant::now() + AWAY));
        doubled()
    }

    /// Returns once this relay must stay away from its twins.
    pub async fn until_refused(&self) -> io::Error {
        self.away_until.subscribe().wait_for(|until| Some(Instant::now()) < *until).await.ok();
        doubled()
    }
}

fn doubled() -> io::Error {
    io::Error::other("another machine runs with this relay's `own.key`: stop one of the two")
}
