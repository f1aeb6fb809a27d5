//! Giving first the receipts that a device waits for.
//!
//! A guardian that wakes gets answers about all its wards at once. A mailbox marks those in which its
//! receipt would acknowledge a save of a device that is online. The rest wait for one flush, as if
//! they had come a moment later.

use std::collections::BTreeSet;

use crate::limits::PUT_OFF_FRAME_BYTES_MAX;
use crate::sync::Batch;
use crate::wire::Message;
use crate::{JournalId, LinkId};

/// So few runs and statements take less time than the commit that putting them off would add.
const QUICK_GOODS_MAX: usize = 16;

/// What waits for the next flush but one.
#[derive(Default)]
pub(in crate::node) struct PutOff {
    batches: Vec<(LinkId, Batch)>,
    journals: BTreeSet<JournalId>,
    frame_bytes: usize,
    has_waited: bool,
}

impl PutOff {
    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    /// Whether a part of one of the link's frames waits, so that it may not be confirmed.
    pub fn has(&self, link: LinkId) -> bool {
        self.batches.iter().any(|(of, _)| *of == link)
    }

    /// Is given the batches of a frame, and returns those that are to be taken now. A journal's stay in order.
    pub fn sort(
        &mut self,
        link: LinkId,
        batches: Vec<Batch>,
        frame_bytes: usize,
    ) -> Vec<(LinkId, Batch)> {
        let mut batches = Vec::from_iter(batches.into_iter().map(|batch| (link, batch)));
        // A message about no journal may end the link.
        if self.frame_bytes + frame_bytes > PUT_OFF_FRAME_BYTES_MAX
            || (!self.is_empty() && batches.iter().any(|(_, (id, _))| id.is_none()))
        {
            batches.splice(..0, std::mem::take(self).batches);
            return batches;
        }
        let awaited = BTreeSet::from_iter(batches.iter().filter_map(|(_, (id, messages))| {
            let is_marked = messages.iter().any(|it| matches!(it, Message::Awaited));
            id.filter(|id| is_marked && !self.journals.contains(id))
        }));
        let waits = |(_, (id, _)): &(LinkId, Batch)| id.is_some_and(|id| !awaited.contains(&id));
        let others = batches.iter().filter(|it| waits(it)).flat_map(|(_, (_, messages))| messages);
        if !self.is_empty()
            || (!awaited.is_empty() && others.filter(|it| it.is_goods()).count() > QUICK_GOODS_MAX)
        {
            self.frame_bytes += frame_bytes;
            for (link, batch) in batches.extract_if(.., |it| waits(it)) {
                self.journals.extend(batch.0);
                self.batches.push((link, batch));
            }
        }
        batches
    }

    /// Call it as a flush begins. Returns all that has waited for the flush before.
    pub fn take_due(&mut self) -> Vec<(LinkId, Batch)> {
        let is_due = !self.is_empty() && std::mem::replace(&mut self.has_waited, true);
        if is_due { std::mem::take(self).batches } else { Vec::new() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The journals that are taken at once, of a frame that has these. Number 0 is no journal.
    fn sort(put_off: &mut PutOff, frame: &[(u8, bool)], frame_bytes: usize) -> Vec<u8> {
        let statement = || {
            let body = crate::statement::Body::Revoked;
            Message::Statement(crate::statement::Statement::new(Default::default(), 0, 0, body))
        };
        let batch = |&(number, is_marked): &(u8, bool)| {
            let goods = std::iter::repeat_with(statement).take(QUICK_GOODS_MAX);
            let messages = goods.chain(is_marked.then_some(Message::Awaited)).collect();
            ((number > 0).then_some(JournalId([number; 32])), messages)
        };
        numbers(put_off.sort(LinkId(1), frame.iter().map(batch).collect(), frame_bytes))
    }

    fn numbers(batches: Vec<(LinkId, Batch)>) -> Vec<u8> {
        batches.iter().map(|(_, (id, _))| id.map_or(0, |id| id.0[0])).collect()
    }

    #[test]
    fn only_much_work_waits_and_only_for_a_marked_journal() {
        let put_off = &mut PutOff::default();
        assert_eq!(sort(put_off, &[(1, false), (2, false), (3, false)], 1), [1, 2, 3]);
        assert_eq!(sort(put_off, &[(1, false), (2, true)], 1), [1, 2]);
    }

    #[test]
    fn a_journals_messages_stay_in_order_and_wait_for_one_flush() {
        let put_off = &mut PutOff::default();
        assert_eq!(sort(put_off, &[(1, false), (2, false), (3, true)], 1), [3]);
        assert_eq!(sort(put_off, &[(1, true), (4, true), (5, false)], 1), [4]);
        assert!(put_off.take_due().is_empty() && put_off.has(LinkId(1)));
        assert_eq!(numbers(put_off.take_due()), [1, 2, 1, 5]);
    }

    #[test]
    fn a_general_message_or_too_many_bytes_end_the_wait() {
        for (number, frame_bytes) in [(0, 1), (4, PUT_OFF_FRAME_BYTES_MAX)] {
            let put_off = &mut PutOff::default();
            sort(put_off, &[(1, false), (2, false), (3, true)], 1);
            assert_eq!(sort(put_off, &[(number, false)], frame_bytes), [1, 2, number]);
        }
    }
}
