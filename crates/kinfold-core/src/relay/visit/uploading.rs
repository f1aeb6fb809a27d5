//! Letting a link's chunks wait for an [`Upload`]. Whenever that would cost much time, they go through the store.

use super::{Arrived, Blocking, Visit};
use crate::fact::Run;
use crate::limits::{OBJECT_BYTES_MAX, RUN_BYTES_FULL};
use crate::relay::objects::{Needs, ObjectName, Upload};
use crate::wire::Message;
use crate::{JournalId, Lane, Result, Time};

/// Less is not worth a request of its own.
const BYTES_MIN: usize = 256 << 10;
/// Half of what a phone leaves unconfirmed, so that it sends the next object while this one is written.
const BYTES_FULL: usize = 1 << 20;
/// Chunks are gathered for this long at most, and for this long after the last.
const GATHER_MS: u64 = 3_000;
const QUIET_MS: u64 = 500;
/// How much longer they wait for the bucket, and how long once a note or a vote waits behind them.
const WRITE_MS: u64 = 2_000;
const HURRIED_MS: u64 = 100;

#[derive(Default)]
pub(super) struct Uploading {
    upload: Option<(Upload, Waiting)>,
    /// Chunks in the frames before this offset wait no more.
    passed_to: u64,
}

struct Waiting {
    /// How many batches the object has, once it is being written.
    batches: usize,
    /// Where the last frame of chunks began.
    last_offset: Option<u64>,
    gather_until_ms: u64,
    quiet_ms: u64,
    deadline_ms: u64,
}

/// What a visit does next about its batches.
pub(super) enum Next {
    Handle(usize),
    Wait,
    NeedsThread,
}

impl Uploading {
    pub fn due_ms(&self, after_ms: u64) -> Option<u64> {
        let (_, it) = self.upload.as_ref()?;
        let gathers =
            [it.gather_until_ms, it.quiet_ms].into_iter().filter(|at_ms| *at_ms > after_ms);
        gathers.chain([it.deadline_ms]).min()
    }

    pub fn is_waiting(&self) -> bool {
        self.upload.is_some()
    }

    /// The journal of which `batch` has nothing but chunks that may wait.
    fn journal_of(&self, batch: &Arrived) -> Option<JournalId> {
        batch.id.filter(|_| batch.offset >= self.passed_to && batch.has_only_chunks())
    }
}

impl Arrived {
    fn has_only_chunks(&self) -> bool {
        let is_chunks = |it: &Message| it.run().is_some_and(|run| run.log.lane == Lane::Bulk);
        !self.messages.is_empty() && self.messages.iter().all(is_chunks)
    }
}

impl Visit {
    /// Joins the frame that it has just received to the one before, if both have only chunks of one journal.
    /// Returns whether the next frame is worth a short wait before [`work`](Self::work), so that all share a commit.
    pub fn gather_chunks(&mut self) -> bool {
        let id = self.batches.front().and_then(|first| first.id);
        if self.uploading.is_waiting()
            || !self.batches.iter().all(|it| it.id == id && it.has_only_chunks())
        {
            return false;
        }
        let Some(mut all) = self.batches.pop_front() else { return false };
        all.messages.extend(self.batches.drain(..).flat_map(|batch| batch.messages));
        let runs = all.messages.iter().filter_map(Message::run);
        let weights = Vec::from_iter(runs.map(|run| run.weight_bytes() as usize));
        self.batches.push_back(all);
        // A shorter run ends a value, and a sender that is out of credit sends no more.
        weights.iter().all(|bytes| *bytes >= RUN_BYTES_FULL)
            && weights.iter().sum::<usize>() < BYTES_FULL.min(self.session.given_credit_bytes() / 4)
            && !self.session.is_peer_held_up()
    }

    /// Other journals' batches pass the chunks that wait, and the same journal's stay behind them.
    pub(super) fn next_batch(&mut self, now: Time, blocking: Blocking) -> Result<Next> {
        let Some(id) = self.batches.front().and_then(|it| self.uploading.journal_of(it)) else {
            return Ok(Next::Handle(0));
        };
        let now_ms = now.monotonic_ms;
        let begin = || Some((Upload::new(&self.relay, id)?, Waiting::new(now_ms)));
        let Some((mut upload, mut waiting)) = self.uploading.upload.take().or_else(begin) else {
            self.end_wait(id, None, usize::MAX);
            return Ok(Next::Handle(0));
        };
        let next = loop {
            let chunks = Vec::from_iter(self.chunks_of(id));
            let last_offset = chunks.last().map(|it| it.offset);
            if std::mem::replace(&mut waiting.last_offset, last_offset) != last_offset {
                waiting.quiet_ms = now_ms + QUIET_MS;
            }
            let behind = self.batches.iter().filter(|it| it.id == Some(id));
            let behind = Vec::from_iter(behind.skip(chunks.len()).flat_map(|it| &it.messages));
            if behind.iter().any(|message| message.is_goods()) {
                waiting.deadline_ms = waiting.deadline_ms.min(now_ms + HURRIED_MS);
            }
            let runs = || chunks.iter().flat_map(|it| &it.messages).filter_map(Message::run);
            let bytes = runs().map(Run::weight_bytes).sum::<u64>() as usize;
            let has_ended =
                !behind.is_empty() || waiting.gather_until_ms.min(waiting.quiet_ms) <= now_ms;
            let unhandled = self.session.arrived_bytes() - chunks[0].offset;
            upload.hold(&self.relay, unhandled as usize + self.batches.len() * super::BATCH_BYTES);
            match upload.needs() {
                Needs::Nothing(object) => break Ok(object),
                _ if waiting.deadline_ms <= now_ms => {
                    // A bucket that is this slow would hold up each further object too.
                    let is_slow = waiting.deadline_ms >= waiting.gather_until_ms + WRITE_MS;
                    self.uploading.passed_to |= if is_slow { u64::MAX } else { 0 };
                    break Ok(None);
                }
                Needs::Note | Needs::Write if bytes > OBJECT_BYTES_MAX => break Ok(None),
                Needs::Note if bytes < BYTES_MIN && has_ended => break Ok(None),
                Needs::Note if bytes >= BYTES_MIN => {
                    let first = runs().next().map(|run| (run.log, run.first));
                    let (Some(shared), Some(first)) = (self.channel(id, now), first) else {
                        break Ok(None);
                    };
                    let Some(mut mailbox) = self.acquire(&shared, blocking, false) else {
                        break Err(Next::NeedsThread);
                    };
                    upload.note(
                        (&self.relay, &mut mailbox),
                        (self.session.peer, &self.inbox),
                        first,
                        now,
                    )?;
                }
                Needs::Write if has_ended || bytes >= BYTES_FULL => {
                    waiting.batches = chunks.len();
                    upload.write(&self.relay, &self.inbox, runs());
                }
                _ => {
                    break Err(self
                        .batches
                        .iter()
                        .position(|it| it.id != Some(id))
                        .map_or(Next::Wait, Next::Handle));
                }
            }
        };
        Ok(match next {
            Ok(object) => {
                self.end_wait(
                    id,
                    object,
                    if object.is_some() { waiting.batches } else { usize::MAX },
                );
                Next::Handle(0)
            }
            Err(next) => {
                self.uploading.upload = Some((upload, waiting));
                next
            }
        })
    }

    /// The journal's first batches, for as long as they may wait.
    fn chunks_of(&self, id: JournalId) -> impl Iterator<Item = &Arrived> {
        let own = self.batches.iter().filter(move |it| it.id == Some(id));
        own.take_while(|batch| self.uploading.journal_of(batch).is_some())
    }

    /// Lets `count` of those pass. If they are in an `object`, they become one batch that names it.
    fn end_wait(&mut self, id: JournalId, object: Option<ObjectName>, count: usize) {
        let last = self.chunks_of(id).take(count).last().map(|batch| batch.offset);
        self.uploading.passed_to = last.map_or(self.uploading.passed_to, |offset| offset + 1);
        let Some(object) = object else { return };
        let (mut messages, mut left) = (Vec::new(), count);
        self.batches.retain_mut(|batch| {
            let is_written = left > 0 && batch.id == Some(id);
            let is_first = messages.is_empty();
            if is_written {
                messages.append(&mut batch.messages);
                left -= 1;
            }
            is_first || !is_written
        });
        Upload::strip(object, &mut messages);
        self.batches[0].messages = messages;
    }
}

impl Waiting {
    fn new(now_ms: u64) -> Self {
        let (gather_until_ms, deadline_ms) = (now_ms + GATHER_MS, now_ms + GATHER_MS + WRITE_MS);
        Self { batches: 0, last_offset: None, gather_until_ms, quiet_ms: now_ms, deadline_ms }
    }
}
