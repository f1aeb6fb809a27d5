//! What a relay reads for a backup. It must be sure, and beside a sure twin, so that nothing confirmed is left out.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use super::clerk::{refuse, twins_of};
use super::{Entry, Listed, MailboxPages, Page};
use crate::layout::Partition;
use crate::limits::{BACKUP_BATCH_BYTES_FULL, BACKUP_MAILBOXES_MAX, BACKUP_PUSH_RECORDS_MAX};
use crate::relay::cache::Shared;
use crate::relay::mailbox::Replica;
use crate::relay::slip::Slip;
use crate::relay::twins::spans::Span;
use crate::relay::twins::{Certainty, Passed, Twin};
use crate::relay::{Mailbox, Mailboxes};
use crate::{DiskError, Error, JournalId, PeerKey, Result, Time};

/// Mailboxes that have had their round. Each is locked for one page at a time.
pub(super) struct Reading {
    relay: Arc<Mailboxes>,
    ids: VecDeque<JournalId>,
    passed: Passed,
    /// The first of them stays in the cache, loaded or not, so that it remembers dropping goods.
    held: Option<Shared>,
    /// Its pages hold places in this life of it, and in no other.
    pages: Option<(u64, MailboxPages)>,
}

impl Reading {
    pub fn new(relay: &Arc<Mailboxes>, ids: Vec<JournalId>, passed: Passed) -> Self {
        Self { relay: relay.clone(), ids: ids.into(), passed, held: None, pages: None }
    }

    /// There are none after the last.
    pub fn next_entries(&mut self, clock: &dyn Fn() -> Time) -> Result<Vec<Entry>> {
        let (mut entries, mut bytes) = (Vec::new(), 0);
        while let Some(&id) = self.ids.front().filter(|_| bytes < BACKUP_BATCH_BYTES_FULL) {
            let page = self.next_page(id, clock())?;
            if page.as_ref().is_none_or(Page::is_last) {
                self.end_mailbox();
            }
            entries.extend(page.map(Entry::Page).inspect(|entry| bytes += entry.bytes()));
            self.relay.shrink(clock())?;
        }
        self.relay.check_sure().map(|()| entries)
    }

    /// A mailbox that holds nothing has none. One that has dropped goods meanwhile begins again.
    fn next_page(&mut self, id: JournalId, now: Time) -> Result<Option<Page>> {
        let Self { relay, held, pages, .. } = self;
        held.get_or_insert_with(|| relay.cache.mailbox(id));
        let read = |mailbox: &mut Mailbox, Replica { journal, rows, .. }: &mut Replica| {
            let life = mailbox.life_with(journal);
            if pages.as_ref().is_none_or(|(began_in, _)| *began_in != life) {
                let slip = Slip::bytes(rows)?;
                if journal.root.chain == 0 && slip.is_empty() {
                    return Ok(None);
                }
                *pages = Some((life, MailboxPages::new((journal, rows), slip)?));
            }
            pages.as_mut().map_or(Ok(None), |(_, pages)| pages.next((journal, rows)))
        };
        match relay.look_into(id, now, read)? {
            Some(page) if !relay.doubts(id, self.passed) => Ok(page),
            _ => refuse(format!("it must first take mailbox {id:.16} from its twins again")),
        }
    }

    fn end_mailbox(&mut self) {
        self.pages = None;
        if let Some((id, held)) = self.ids.pop_front().zip(self.held.take()) {
            self.relay.cache.release(id, held);
        }
    }
}

impl Drop for Reading {
    fn drop(&mut self) {
        self.end_mailbox();
    }
}

impl Mailboxes {
    /// It goes no further than the partitions that this relay serves.
    pub(super) fn list_for_backup(&self, first: JournalId, last: JournalId) -> Result<Listed> {
        let (twins, came_at) = (twins_of(self)?, self.tick());
        self.check_sure()?;
        self.check_custody(first)?;
        // The index lacks them.
        let damaged = || Vec::from_iter(self.reviewed_state(twins).disk.damaged.keys().copied());
        let (mut ids, mut up_to) = (BTreeSet::from_iter(damaged()), first);
        for partition in Partition::all().skip(Partition::of(&first.0).index()) {
            let all = Span::of(partition).ids();
            let span = first.max(*all.start())..=last.min(*all.end());
            if span.is_empty() || self.check_custody(*span.start()).is_err() {
                break;
            }
            let mut room = BACKUP_MAILBOXES_MAX;
            up_to = *span.end();
            let listed = twins.depot.list(span, &mut |it| {
                ids.extend((room > 0).then_some(it.id));
                up_to = if room == 1 { it.id } else { up_to };
                room = room.saturating_sub(1);
            });
            self.unless_damaged(listed.map_err(Error::from))?;
            if ids.range(first..=up_to).count() >= BACKUP_MAILBOXES_MAX {
                break;
            }
        }
        ids.extend(damaged());
        // Other cells may hold a placard's partitions after a restore, whose new generation covers its gaps.
        ids.retain(|id| (first..=up_to).contains(id) && !self.is_placard(*id));
        match self.reviewed_state(twins).restarted_at < came_at {
            true => Ok(Listed { ids, up_to }),
            false => refuse("it is no longer sure of its disk"),
        }
    }

    /// The records of some phones after `last`, and the last of those phones if there are any.
    pub(super) fn push_records_for_backup(
        &self,
        last: Option<PeerKey>,
    ) -> Result<(Vec<Entry>, Option<PeerKey>)> {
        self.check_sure()?;
        let records = self.unless_damaged(self.push_records(last, BACKUP_PUSH_RECORDS_MAX))?;
        let (mut entries, mut bytes, mut last) = (Vec::new(), 0, None);
        for (phone, record) in records {
            if bytes < BACKUP_BATCH_BYTES_FULL {
                (bytes, last) = (bytes + record.len(), Some(phone));
                entries
                    .extend((!record.is_empty()).then(|| Entry::PushRecord(phone, record.into())));
            }
        }
        Ok((entries, last))
    }

    fn check_sure(&self) -> Result<()> {
        if self.awaits_imports() {
            let why = "the service awaits an import, so a backup would lack that mail. End the imports first";
            return Err(Error::Invalid(why.into()));
        }
        let state = self.reviewed_state(twins_of(self)?);
        match (state.disk.certainty, state.twins.values().any(Twin::is_sure_and_in_reach)) {
            (Certainty::Sure, true) => Ok(()),
            (Certainty::Sure, false) => refuse("it reaches no twin that has caught up"),
            _ => refuse("it has not caught up with both twins since it started"),
        }
    }

    fn unless_damaged<T>(&self, result: Result<T>) -> Result<T> {
        match result {
            Err(Error::Disk(DiskError::Damaged(why))) => {
                refuse(format!("its disk is damaged: {why}"))
            }
            result => self.commits.watch(result),
        }
    }
}
