//! How relays tell each other which heads have changed: by `NOTIFY`, after the commit.
//!
//! It is never part of the commit. PostgreSQL lets one notifying transaction commit at a time, and each would wait
//! for another site.

use std::collections::BTreeMap;
use std::time::Duration;

use data_encoding::BASE64_NOPAD;
use kinfold_core::JournalId;
use parking_lot::Mutex;
use tokio::sync::Notify;

/// A payload may have 7,999 bytes.
const HEADS_PER_PAYLOAD: usize = 128;
/// Further news is dropped while this much waits.
const WAITING_MAX: usize = 16_384;
/// Each message wakes every relay. All of them together are woken this often for one cell, at most.
const WAKES_PER_S: u32 = 8_000;

/// The heads that this relay has changed, with their counts, until it has told of them.
#[derive(Default)]
pub struct Outbox {
    waiting: Mutex<BTreeMap<JournalId, u64>>,
    pub bell: Notify,
}

impl Outbox {
    pub fn add(&self, heads: impl Iterator<Item = (JournalId, u64)>) {
        let mut waiting = self.waiting.lock();
        let room = WAITING_MAX - waiting.len();
        waiting.extend(heads.take(room));
        if !waiting.is_empty() {
            self.bell.notify_one();
        }
    }

    pub fn take_payloads(&self) -> Vec<String> {
        let heads = Vec::from_iter(std::mem::take(&mut *self.waiting.lock()));
        let encode = |heads| BASE64_NOPAD.encode(&crate::store::encode(&heads));
        heads.chunks(HEADS_PER_PAYLOAD).map(encode).collect()
    }
}

/// How long each of so many `relays` waits between two messages.
pub fn gap(relays: u32) -> Duration {
    Duration::from_secs(1) * relays * relays / WAKES_PER_S
}

/// `None` for anything else, which is the operator's call to read the cell's tables again.
pub fn decode(payload: &str) -> Option<Vec<(JournalId, u64)>> {
    postcard::from_bytes(&BASE64_NOPAD.decode(payload.as_bytes()).ok()?).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn news_arrives_whole_in_payloads_that_the_server_takes() {
        let (outbox, heads) =
            (Outbox::default(), (0..=255).map(|it| (JournalId([it; 32]), u64::MAX)));
        outbox.add(heads.clone());
        let payloads = outbox.take_payloads();
        assert!(payloads.iter().all(|payload| payload.len() < 8000));
        assert!(payloads.iter().flat_map(|payload| decode(payload).unwrap()).eq(heads));
        assert_eq!((decode(""), outbox.take_payloads().len()), (None, 0));
    }
}
