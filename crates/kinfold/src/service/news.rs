//! How relays hear which heads have changed: by the `NOTIFY` in `commit_1`.
//!
//! It leaves before the commit's barrier, so a relay fetches a new head while that is on its way to a second site.

use data_encoding::HEXLOWER;
use kinfold_core::JournalId;

const HEAD_BYTES: usize = size_of::<JournalId>() + size_of::<u64>();

/// Each head's id and count. `None` for anything else, which is the operator's call to read the cell's tables again.
pub fn decode(payload: &str) -> Option<Vec<(JournalId, u64)>> {
    let head = |bytes: &[u8]| {
        let (id, count) = bytes.split_first_chunk()?;
        Some((JournalId(*id), u64::from_be_bytes(count.try_into().ok()?)))
    };
    let bytes = HEXLOWER.decode(payload.as_bytes()).ok().filter(|it| !it.is_empty())?;
    bytes.chunks(HEAD_BYTES).map(head).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_whole_heads_are_news() {
        let payload = format!("{}{:016x}", "07".repeat(32), 258).repeat(2);
        assert_eq!(decode(&payload), Some(vec![(JournalId([7; 32]), 258); 2]));
        assert_eq!(["", "hello", &payload[2..]].map(decode), [None, None, None]);
    }
}
