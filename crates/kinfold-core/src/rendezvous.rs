//! Which relays serve which names, with no master.

use crate::Contact;

/// The `count` relays that rank highest for `name`, best first. Adding or removing a relay moves
/// only the names that it wins or had.
pub fn mailboxes<'a>(name: &[u8; 32], relays: &'a [Contact], count: usize) -> Vec<&'a Contact> {
    let mut ranked: Vec<_> = relays.iter().collect();
    ranked.sort_by_cached_key(|relay| *blake3::keyed_hash(name, &relay.key.0).as_bytes());
    ranked.truncate(count);
    ranked
}
