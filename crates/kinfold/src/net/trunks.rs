//! A gateway's connections to the other relays, each carrying the links of many phones.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Weak};

use kinfold_core::{Contact, PeerKey};
use parking_lot::Mutex;

use super::connection::{Connection, End, Route, Side};
use super::host::Host;
use super::pump;
use super::record::Kind;

/// The trunks of one gateway. Each is dialled when a phone first needs it.
#[derive(Default)]
pub struct Trunks(Mutex<HashMap<PeerKey, Trunk>>);

#[derive(Default)]
struct Trunk {
    connection: Weak<Connection>,
    /// The relay last fell silent. Until a dial succeeds, links to it fail at once, so that only
    /// the first phones wait for a timeout.
    silent: bool,
}

impl Trunks {
    /// Carries `phone`'s link to `relay`, or closes it.
    pub async fn carry(&self, link: End, phone: PeerKey, relay: Contact) {
        let onward = match self.trunk(&link.connection.host, relay) {
            Some(trunk) => {
                trunk.room().await;
                trunk.open(Kind::Vouch, &phone.0, Route::Onward(link.clone()))
            }
            None => None,
        };
        match onward {
            // The writer is not woken: the opening leaves in one packet with the first frame.
            Some(onward) => link.connection.divert(link.number, onward),
            None => link.close(Kind::Close),
        }
    }

    /// How many trunks are up or being dialled.
    pub fn count(&self) -> usize {
        self.0.lock().values().filter(|trunk| trunk.connection.strong_count() > 0).count()
    }

    /// Up to `count` trunks, which differ with `turn`.
    pub fn sample(&self, turn: usize, count: usize) -> Vec<Arc<Connection>> {
        let trunks = self.0.lock();
        let up = trunks.values().filter(|trunk| !trunk.silent);
        let mut up: Vec<_> = up.filter_map(|trunk| trunk.connection.upgrade()).collect();
        let first = turn.wrapping_mul(count).checked_rem(up.len()).unwrap_or(0);
        up.rotate_left(first);
        up.truncate(count);
        up
    }

    fn trunk(&self, host: &Arc<Host>, relay: Contact) -> Option<Arc<Connection>> {
        let mut trunks = self.0.lock();
        let trunk = trunks.entry(relay.key).or_default();
        let connection = trunk.connection.upgrade().unwrap_or_else(|| {
            let connection = Connection::new(host, Side::Trunk);
            // A dialler speaks first, even with no link to carry.
            connection.push(Kind::Ping, 1, &[]);
            trunk.connection = Arc::downgrade(&connection);
            host.spawn(run(connection.clone(), relay));
            connection
        });
        (!trunk.silent).then_some(connection)
    }

    fn update(&self, relay: PeerKey, change: impl FnOnce(&mut Trunk)) {
        change(self.0.lock().entry(relay).or_default());
    }
}

async fn run(connection: Arc<Connection>, relay: Contact) {
    let _guard = connection.guard();
    let Some(trunks) = &connection.host.trunks else { return };
    let ended = async {
        let socket = connection.host.dial(&relay).await?;
        tracing::info!(relay = ?relay.key, address = relay.address, "trunk up");
        trunks.update(relay.key, |trunk| trunk.silent = false);
        let ended = pump::run(&connection, relay.key, socket).await;
        ended.inspect_err(|error| tracing::warn!(relay = ?relay.key, %error, "trunk down"))
    };
    let silent = ended.await.is_err_and(|error| error.kind() == io::ErrorKind::TimedOut);
    trunks.update(relay.key, |trunk| *trunk = Trunk { connection: Weak::new(), silent });
}
