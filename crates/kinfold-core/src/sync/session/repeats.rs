//! Leaving out what a frame repeats, where each time costs far more than its bytes.

use std::collections::BTreeMap;

use super::Batch;
use crate::limits::FRAME_REPEATS_MAX;
use crate::wire::Message;

/// Keeps the last of each such kind about each journal.
pub(super) fn drop_repeats(batches: &mut [Batch]) {
    let mut counts = BTreeMap::new();
    for (id, messages) in batches.iter_mut().rev() {
        messages.reverse();
        messages.retain(|message| {
            bound(message).is_none_or(|(kind, count_max)| {
                let count = counts.entry((*id, kind)).or_insert(0);
                *count += 1;
                *count <= count_max
            })
        });
        messages.reverse();
        messages.shrink_to_fit();
    }
}

/// A number for its kind, and how many of that are kept. A question says all that those before it did.
fn bound(message: &Message) -> Option<(u8, usize)> {
    Some(match message {
        Message::Ask(_) => (0, 1),
        Message::Seek(_) => (1, 1),
        Message::Register(_) => (2, 1),
        Message::Full { is_final: true } => (3, FRAME_REPEATS_MAX),
        Message::Outdated(_) => (4, FRAME_REPEATS_MAX),
        Message::Had(_) => (5, FRAME_REPEATS_MAX),
        Message::Filled(_) => (6, FRAME_REPEATS_MAX),
        Message::Pass(_) => (7, FRAME_REPEATS_MAX),
        Message::Warning(_) => (8, FRAME_REPEATS_MAX),
        Message::Trace(_) => (9, 1),
        Message::Named(_) => (10, 1),
        Message::BypassesWanted { .. } => (11, 1),
        Message::Alone => (12, 1),
        _ => return None,
    })
}
