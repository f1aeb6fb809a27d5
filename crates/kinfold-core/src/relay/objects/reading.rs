//! Reading bodies from the bucket for an answer, which goes on without those that it cannot have.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::{Miss, Reader, refill};
use crate::Result;
use crate::journal::{Journal, Read, Supply};
use crate::limits::{OBJECT_BYTES_MAX, RUN_BYTES_FULL};
use crate::relay::mailbox::Caller;
use crate::relay::{Blocking, Inbox, Mailboxes, lock};
use crate::rows::Rows;
use crate::sync::{Access, Transfer};

/// A read is as long as the phone's credit, so it is soon sent. But each is a request.
const READ_BYTES_MIN: usize = 4 * RUN_BYTES_FULL;

impl Caller<'_> {
    /// Writes the next page of the link's backlog, or asks the bucket for what that needs. Returns false if the
    /// rest needs a thread that may wait.
    pub fn write_page(
        &mut self,
        (journal, rows): (&Journal, &mut Rows),
        access: Access,
        blocking: Blocking,
    ) -> Result<bool> {
        let (relay, inbox, id) = (self.relay, self.inbox, journal.id);
        let bytes = self.session.credit_bytes().clamp(READ_BYTES_MIN, OBJECT_BYTES_MAX);
        let (mut missed, mut has_room, mut has_stalled) = (Vec::new(), true, false);
        let write = |transfer: &mut Transfer, out: &mut Vec<u8>| {
            if transfer.supply.wanted.is_some() {
                has_room = relay.read_ahead_for(journal, &mut transfer.supply, bytes, inbox);
                return Ok(false);
            }
            let known = transfer.supply.missed.len();
            transfer.limit_to(access);
            transfer.supply.is_hasty = blocking != Blocking::Allowed && !rows.is_resident();
            if transfer.supply.is_hasty && !transfer.has_only_facts(journal) {
                has_stalled = true;
                return Ok(false);
            }
            let is_done = transfer.write_page(journal, rows, out);
            has_stalled = std::mem::take(&mut transfer.supply.has_stalled);
            missed.extend_from_slice(&transfer.supply.missed[known..]);
            is_done
        };
        self.session.continue_transfer(self.now.monotonic_ms, write)?;
        if !has_room {
            self.session.stop_transfers(id);
            self.session.send_busy(id, self.counters);
        }
        for (name, miss) in missed {
            match miss {
                Miss::Lost if refill::is_wanted(journal, rows, &name)? => {}
                Miss::Lost => relay.objects.plan(id, |chore| _ = chore.lost.insert(name)),
                Miss::OutOfReach | Miss::Short => relay.note_short(id),
            }
        }
        Ok(!has_stalled)
    }
}

impl Mailboxes {
    /// Asks for what `supply` wants, and for `bytes` at least. Says whether there is memory for that.
    fn read_ahead_for(
        &self,
        journal: &Journal,
        supply: &mut Supply,
        bytes: usize,
        inbox: &Arc<Inbox>,
    ) -> bool {
        let Some((object, wanted)) = supply.wanted.take() else { return true };
        // Whole rows, if the next are as long as this one.
        let range = wanted.start..wanted.start + bytes.next_multiple_of(wanted.len().max(1));
        let all_bytes = self.objects.read_bytes.clone();
        if all_bytes.load(Relaxed) >= self.limits.window_bytes {
            // Its own earlier reads may be all that is in the way.
            supply.drop_reads();
        }
        let has_room = all_bytes.fetch_add(range.len(), Relaxed) < self.limits.window_bytes;
        let (first_bytes, result) = (wanted.len(), Default::default());
        let read = Arc::new(Read { object, range: range.clone(), first_bytes, result, all_bytes });
        // The delivery holds it too.
        let held = Arc::downgrade(&read);
        let reader = Reader { first_bytes, is_waiting: Box::new(move || held.strong_count() > 1) };
        supply.add(read.clone());
        let inbox = inbox.clone();
        let deliver = move |result| {
            read.result.get_or_init(|| result);
            inbox.wake();
        };
        match self.objects.bucket_if_up().filter(|_| has_room) {
            Some(bucket) => {
                let (id, queue) = (journal.id, self.objects.queue.clone());
                let deliver = move |result| {
                    if matches!(result, Err(Miss::OutOfReach | Miss::Short)) {
                        lock(&queue).add(id, |chore| chore.doubt(object));
                    }
                    deliver(result);
                };
                bucket.read_for(reader, id, object, range, Box::new(deliver))
            }
            None => deliver(Err(Miss::OutOfReach)),
        }
        has_room
    }
}
