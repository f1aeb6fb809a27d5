//! Writing an upload's chunks to the bucket before the mailbox takes them, so that they never pass
//! through a shared store, or are hauled by each of three twins. The steps are a haul's: a note, the object, and then rows that name it.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock};

use super::ledger::Ledger;
use super::queue::Queue;
use super::{Miss, ObjectName};
use crate::fact::{FactBody, Run};
use crate::journal::{Away, Journal};
use crate::relay::mailbox::Replica;
use crate::relay::stake::{Outcome, Stake};
use crate::relay::{Inbox, Mailbox, Mailboxes, lock};
use crate::rows::Rows;
use crate::sync::{Access, Reader};
use crate::wire::Message;
use crate::{JournalId, LogId, PeerKey, Result, Time};

/// One object on its way from a link to the bucket.
pub(in crate::relay) struct Upload {
    id: JournalId,
    stage: Stage,
    /// What it counts of `all_bytes`.
    bytes: usize,
    all_bytes: Arc<AtomicUsize>,
    /// Once it has begun to write: who is told if that comes to nothing.
    queue: Option<Arc<Mutex<Queue>>>,
}

enum Stage {
    Gathering,
    Noting(ObjectName, Option<Arc<Stake>>),
    Writing(ObjectName, Arc<OnceLock<Result<(), Miss>>>),
    Failed,
}

/// What an upload needs next.
#[derive(PartialEq)]
pub(in crate::relay) enum Needs {
    Note,
    Write,
    Time,
    /// Its chunks are in this object, or else go through the store.
    Nothing(Option<ObjectName>),
}

/// Runs that name objects, which a mailbox is about to take from an upload or from a twin.
pub(in crate::relay) struct Arrival {
    ledger: Ledger,
    /// With where the last of their bodies ends in each.
    objects: BTreeMap<ObjectName, u64>,
    /// What the journal will weigh if it takes them all.
    weight_bytes: u64,
    /// Whether no chunk will have its body in the store, once it has.
    has_sent_all: bool,
}

impl Upload {
    /// On a relay's own disk, the way through the store costs less than the wait.
    pub fn new(relay: &Mailboxes, id: JournalId) -> Option<Self> {
        relay.objects.bucket_if_up().filter(|_| !relay.is_alone())?;
        Some(Self {
            id,
            stage: Stage::Gathering,
            bytes: 0,
            all_bytes: relay.objects.upload_bytes.clone(),
            queue: None,
        })
    }

    /// Notes that `bytes` now wait for it, and fails it if too much does.
    pub fn hold(&mut self, relay: &Mailboxes, bytes: usize) {
        self.all_bytes
            .fetch_add(bytes.wrapping_sub(std::mem::replace(&mut self.bytes, bytes)), Relaxed);
        if bytes > relay.limits.link_window_bytes
            || self.all_bytes.load(Relaxed) > relay.limits.window_bytes / 4
        {
            self.stage = Stage::Failed;
        }
    }

    pub fn needs(&self) -> Needs {
        match &self.stage {
            Stage::Gathering => Needs::Note,
            Stage::Noting(_, stake) => match stake.as_ref().map(|stake| stake.outcome()) {
                None | Some(Some(Outcome::Kept)) => Needs::Write,
                Some(None) => Needs::Time,
                Some(Some(_)) => Needs::Nothing(None),
            },
            Stage::Writing(name, written) => {
                written.get().map_or(Needs::Time, |it| Needs::Nothing(it.is_ok().then_some(*name)))
            }
            Stage::Failed => Needs::Nothing(None),
        }
    }

    /// Begins to commit a note, if a member sends chunks that are new.
    pub fn note(
        &mut self,
        (relay, mailbox): (&Mailboxes, &mut Mailbox),
        (peer, inbox): (PeerKey, &Arc<Inbox>),
        (log, first): (LogId, u64),
        now: Time,
    ) -> Result<()> {
        self.stage = Stage::Failed;
        let generation = relay.generation();
        let Some(Ok(name)) = relay.objects.bucket_if_up().map(|it| it.fresh_name(generation))
        else {
            return Ok(());
        };
        let noted = mailbox.look(relay, now, |mailbox, Replica { journal, rows, .. }| {
            if first != journal.highest(log) + 1
                || Reader::new(journal, rows, peer)?.access < Access::Full
            {
                return Ok(false);
            }
            mailbox.await_commit();
            Ledger::edit(journal, rows, |ledger, _| Ok(ledger.begin_upload(name, now)))
        });
        if noted? == Some(true) {
            let stake = mailbox.stake().inspect(|stake| stake.tell(inbox));
            self.stage = Stage::Noting(name, stake.inspect(|stake| relay.urge(stake)));
        }
        Ok(())
    }

    pub fn write<'a>(
        &mut self,
        relay: &Mailboxes,
        inbox: &Arc<Inbox>,
        runs: impl Iterator<Item = &'a Run>,
    ) {
        let noted = std::mem::replace(&mut self.stage, Stage::Failed);
        if let (Stage::Noting(name, _), Some(bucket)) = (noted, relay.objects.bucket_if_up()) {
            let (written, inbox) = (Arc::new(OnceLock::new()), inbox.clone());
            self.stage = Stage::Writing(name, written.clone());
            self.queue = Some(relay.objects.queue.clone());
            let bodies = runs.flat_map(|run| &run.bodies).filter(|body| body.may_leave());
            let bytes = Vec::from_iter(bodies.map(FactBody::bytes)).concat();
            let deliver = move |result| {
                written.get_or_init(|| result);
                inbox.wake();
            };
            bucket.put(self.id, name, bytes, Box::new(deliver));
        }
    }

    /// Has the runs that were [written](Self::write) name `object` in place of their bodies.
    pub fn strip(object: ObjectName, messages: &mut [Message]) {
        let mut at = 0;
        for message in messages {
            let Message::Run(run) = message else { continue };
            for body in run.bodies.iter_mut().filter(|body| body.may_leave()) {
                let bytes = body.bytes().len() as u32;
                *body = FactBody::Away(Away { hash: body.hash(), object, at, bytes });
                at += bytes;
            }
        }
    }
}

impl Drop for Upload {
    fn drop(&mut self) {
        self.all_bytes.fetch_sub(self.bytes, Relaxed);
        if !matches!(self.needs(), Needs::Nothing(Some(_))) {
            self.queue.iter().for_each(|queue| lock(queue).note_unanswered(self.id));
        }
    }
}

impl Arrival {
    /// `None` unless `goods` name an object.
    pub fn of(journal: &Journal, rows: &mut Rows, goods: &[Message]) -> Result<Option<Self>> {
        let runs = goods.iter().filter_map(Message::run);
        let away = runs.clone().flat_map(|run| &run.bodies).filter_map(FactBody::away);
        let mut objects = BTreeMap::new();
        objects.extend(away.map(|it| (it.object, it.range().end as u64)));
        if objects.is_empty() {
            return Ok(None);
        }
        let ledger = Ledger::load(journal, rows)?;
        let brings_bodies = runs.clone().any(Run::has_chunks_to_haul);
        Ok(Some(Self {
            objects,
            weight_bytes: journal.root.bytes + runs.map(Run::weight_bytes).sum::<u64>(),
            has_sent_all: !brings_bodies && ledger.has_sent_all_chunks(journal),
            ledger,
        }))
    }

    /// If not, an upload's object may have been deleted, and its runs must not be taken. A twin's object is noted
    /// only as its runs are, since that twin keeps it until then.
    pub fn is_noted(&self) -> bool {
        self.objects.keys().all(|object| self.ledger.has(object))
    }

    /// Call it once the journal has been offered the runs. If it has refused any, a haul looks at what is left.
    pub fn end(mut self, relay: &Mailboxes, journal: &Journal, rows: &mut Rows) -> Result<()> {
        let is_whole = journal.root.bytes == self.weight_bytes;
        if !is_whole {
            relay.objects.plan(journal.id, |_| {});
        }
        for object in self.objects {
            self.ledger.end_upload(journal, object, is_whole, self.has_sent_all);
        }
        self.ledger.save(rows)
    }
}
