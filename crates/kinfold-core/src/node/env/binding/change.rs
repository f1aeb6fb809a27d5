//! One change to the vault's records, as the store and the vault's log both hold it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::OpenVault;
use crate::ids::{decode, encode_into};
use crate::node::env::record::{Own, Record};
use crate::{JournalId, patch};

/// Few records are longer.
const RECORD_BYTES: usize = 2 << 10;

/// Records as they are encoded. One that does not exist is empty.
pub(super) type Encoded = BTreeMap<JournalId, Vec<u8>>;

/// It fits only the records that it was made on.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Change {
    records: Vec<(JournalId, Difference)>,
    pub own: Option<Own>,
}

#[derive(Serialize, Deserialize)]
enum Difference {
    Whole(ByteBuf),
    Patch(ByteBuf),
}

impl Change {
    pub fn has(&self, id: JournalId) -> bool {
        self.records.iter().any(|(changed, _)| *changed == id)
    }

    /// Makes the change in `encoded`, which takes any record that it lacks from `records`.
    pub fn apply(
        &self,
        encoded: &mut Encoded,
        records: &BTreeMap<JournalId, Record>,
    ) -> Option<()> {
        for (id, difference) in &self.records {
            let bytes = remember(encoded, records, *id);
            *bytes = match difference {
                Difference::Whole(whole) => whole.to_vec(),
                Difference::Patch(patch) => patch::apply(bytes, patch)?,
            };
        }
        Some(())
    }
}

impl OpenVault {
    /// What has changed since the vault last got its records.
    pub(super) fn take_change(&mut self, has_own: bool) -> Change {
        let records = std::mem::take(&mut self.unchanged).into_iter().filter_map(|(id, old)| {
            let record = self.bound.records.get(&id)?;
            debug_assert!(
                decode(&old).is_none_or(|old| record.follows(&old)),
                "the vault has gone back"
            );
            let new = encode_record(record);
            let patch = patch::make(&old, &new).map(|it| Difference::Patch(it.into()));
            Some((id, patch.unwrap_or(Difference::Whole(new.into()))))
        });
        Change { records: records.collect(), own: has_own.then(|| self.bound.own.clone()) }
    }
}

/// The record `id` in `encoded`, which first takes it from `records` if it has none.
pub(super) fn remember<'a>(
    encoded: &'a mut Encoded,
    records: &BTreeMap<JournalId, Record>,
    id: JournalId,
) -> &'a mut Vec<u8> {
    encoded.entry(id).or_insert_with(|| records.get(&id).map(encode_record).unwrap_or_default())
}

fn encode_record(record: &Record) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(RECORD_BYTES);
    encode_into(&mut bytes, record);
    bytes
}

pub(super) fn decode_all(encoded: Encoded) -> Option<Vec<(JournalId, Record)>> {
    encoded.into_iter().map(|(id, bytes)| Some((id, decode(&bytes)?))).collect()
}
