//! Loading a mailbox, saving it, and putting what was done to it at stake.

use std::sync::Arc;

use super::{Listener, Mailbox, Replica};
use crate::journal::Journal;
use crate::relay::cache::Cache;
use crate::relay::checkout::{Checkout, Outcome, Post, Stake, Tick};
use crate::relay::commits::{is_passing, unless_passing};
use crate::relay::objects::Bulk;
use crate::relay::{Inbox, Mailboxes, Opened};
use crate::rows::{Dirty, Rows};
use crate::statement::Kind;
use crate::sync::{Access, UNHURRIED_MS, on_beat, proposed_phones};
use crate::{DiskError, Error, PeerKey, Result, Role, Store, Time};

/// A mailbox is saved at once when its rows in memory have grown by this much.
const UNSAVED_BYTES_MAX: u64 = 1 << 20;

/// What one piece of work on a mailbox has done, besides changing rows.
#[derive(Default)]
pub(super) struct Effects {
    /// What it says shows a change, so it is true only once that is committed.
    pub is_change: bool,
    /// What it says is true only if the head was the newest.
    pub needs_check: bool,
    /// One of the posts should leave at once.
    pub is_urgent: bool,
    pub posts: Vec<Post>,
}

/// Enough of a journal to tell who waits for a change that another relay has made.
#[derive(Clone, Copy, Default)]
pub(super) struct Outline {
    /// Its commits, its facts, and the sum of its statements but for receipts.
    goods: (u64, u64, u64),
    settled: u64,
}

impl Effects {
    /// Has `post` put news in a link's inbox, once all that the mailbox holds by now is committed.
    pub fn post(
        &mut self,
        inbox: &Arc<Inbox>,
        is_urgent: bool,
        post: impl FnOnce(&Inbox) + Send + 'static,
    ) {
        let inbox = inbox.clone();
        self.is_urgent |= is_urgent;
        self.posts.push(Box::new(move || post(&inbox)));
    }
}

impl Outline {
    fn of(journal: &Journal) -> Self {
        let root = &journal.root;
        let others = root.recent.iter().filter(|item| item.slot.kind != Kind::Receipt);
        let sum = others.fold(0u64, |sum, item| sum.wrapping_add(item.id));
        Self {
            goods: (root.chain, journal.fact_count(), sum),
            settled: journal.count(&root.settled),
        }
    }
}

impl Mailbox {
    pub fn is_loaded(&self) -> bool {
        self.replica.is_some()
    }

    /// Whether any row can be read without the disk.
    pub fn is_resident(&self) -> bool {
        self.replica.as_ref().is_some_and(|replica| replica.rows.is_resident())
    }

    /// Unloads it if its head is known to be out of date. Call it after taking the lock.
    pub fn drop_if_void(&mut self, relay: &Mailboxes) {
        if self.is_loaded() && self.head_count().is_none() {
            self.unload(&relay.cache);
        }
    }

    /// How many swaps have made its head, unless that is known to be out of date.
    pub fn head_count(&self) -> Option<u64> {
        Some(self.checkout.as_ref()?.version()?.count)
    }

    /// What has to hold before anything may be shown of the mailbox as it is.
    pub fn stake(&self) -> Option<Arc<Stake>> {
        self.changed.clone().filter(|stake| stake.outcome() != Some(Outcome::Kept))
    }

    /// The same for what the last piece of work has said.
    pub fn take_stake(&mut self) -> Option<Arc<Stake>> {
        self.checked.take().or_else(|| self.stake())
    }

    /// Runs `work` on the replica, which is read from the store if need be.
    pub fn with<T>(
        &mut self,
        relay: &Mailboxes,
        now: Time,
        work: impl FnOnce(&mut Self, &mut Replica) -> Result<T>,
    ) -> Result<T> {
        let result = self.load(relay).and_then(|()| self.work_on(relay, now, work));
        self.effects = Effects::default();
        self.watch(relay, result)
    }

    /// The same for work that no phone waits for. A mailbox that is damaged is forgotten.
    pub fn look<T>(
        &mut self,
        relay: &Mailboxes,
        now: Time,
        work: impl FnOnce(&mut Self, &mut Replica) -> Result<T>,
    ) -> Result<Option<T>> {
        match self.with(relay, now, work) {
            Err(Error::Disk(DiskError::Damaged(_))) => self.forget(relay, now).map(|()| None),
            result => result.map(Some),
        }
    }

    /// Says that what the work in hand says is true only once its changes are committed.
    pub fn await_commit(&mut self) {
        self.effects.is_change = true;
    }

    /// Takes a head whose read began at `read_at`, unless it has one.
    pub fn adopt(
        &mut self,
        relay: &Mailboxes,
        opened: Result<Opened, DiskError>,
        read_at: Tick,
    ) -> Result<()> {
        if self.is_loaded() {
            return Ok(());
        }
        let result = opened.map_err(Error::from).and_then(|opened| {
            let Opened { cell, term, version, rows, draft } = opened;
            let checkout = Checkout::new((self.id, cell), (term, read_at), version, draft);
            let before = self.checkout.replace(checkout);
            let is_same = before.as_ref().is_none_or(|it| it.version() == Some(version));
            if relay.depot.is_shared() {
                before.inspect(|it| it.abandon());
                self.changed = None;
            }
            self.set_rows(relay, rows?)?;
            if is_same { Ok(()) } else { self.review_listeners() }
        });
        self.watch(relay, result)
    }

    /// The replica, for a look that neither reads nor changes a row.
    pub fn peek(&mut self) -> Option<&mut Replica> {
        self.replica.as_deref_mut()
    }

    /// Whether its listeners have yet to be told of what another relay has done.
    pub fn owes_news(&self) -> bool {
        let is_void = self.head_count().is_none();
        self.listeners.iter().any(|listener| is_void || listener.is_behind)
    }

    /// Takes the news of a head with this count, if any. If that is a later one, a listener loads it.
    pub fn hear(&self, count: Option<u64>) {
        self.checkout.iter().zip(count).for_each(|(checkout, count)| checkout.hear(count));
        if self.owes_news() {
            self.listeners.iter().for_each(|listener| listener.inbox.note_stale(self.id));
        }
    }

    /// Has the next commit check its head, if any link listens.
    pub fn recheck(&self, relay: &Mailboxes) {
        if let Some(checkout) = self.checkout.as_ref().filter(|_| self.has_listeners()) {
            relay.join(checkout, false);
            self.hear(None);
        }
    }

    /// Adds the journal to those that name each of `phones`, or removes it (R15).
    pub fn seat(
        &self,
        rows: &mut Rows,
        phones: impl IntoIterator<Item = PeerKey>,
        is_seated: bool,
    ) -> Result<()> {
        phones.into_iter().try_for_each(|phone| {
            rows.dirty = Dirty::Yes;
            Ok(self.checkout()?.with_draft(|draft| draft.seat(phone, is_seated))?)
        })
    }

    /// Encodes what has changed. A mailbox that turns out to be damaged is forgotten.
    pub fn save_or_forget(&mut self, relay: &Mailboxes, now: Time) -> Result<()> {
        match self.save(relay) {
            Err(Error::Disk(DiskError::Damaged(_))) => self.forget(relay, now),
            result => result,
        }
    }

    /// Has the next commit take its [notes](Mailboxes::note).
    pub fn save_notes(&mut self, relay: &Mailboxes, now: Time) -> Result<()> {
        if let Some(replica) = self.replica.as_mut().filter(|it| it.rows.dirty == Dirty::Hearsay) {
            replica.rows.dirty = Dirty::Yes;
            self.look(relay, now, |_, _| Ok(()))?;
        }
        Ok(())
    }

    /// Returns whether it is gone from memory. If not, it will be the next time, unless it is used.
    pub fn unload_unless_used(&mut self, relay: &Mailboxes, now: Time) -> Result<bool> {
        unless_passing(self.save_notes(relay, now))?;
        // A shared store would not show the next reader what has yet to be swapped in.
        let is_at_stake = |it: &Arc<Checkout>| relay.depot.is_shared() && it.is_at_stake();
        if self.replica.as_mut().is_some_and(|replica| std::mem::take(&mut replica.uses) > 2)
            || self.checkout.as_ref().is_some_and(is_at_stake)
        {
            return Ok(false);
        }
        self.save_or_forget(relay, now)?;
        self.unload(&relay.cache);
        self.is_in_line = false;
        Ok(true)
    }

    /// Drops all rows of the head that it last read, and has its listeners compare again. If another
    /// relay has swapped that head since, nothing is dropped.
    pub fn forget(&mut self, relay: &Mailboxes, now: Time) -> Result<()> {
        let mut seated = Vec::new();
        if let Some(Replica { journal, rows, .. }) = self.replica.as_deref_mut() {
            seated.extend(journal.epoch.seats().map(|(_, seat)| seat.phone()));
            // If they cannot be read, each goes when its phone next asks for its list.
            seated.extend(proposed_phones(journal, rows).unwrap_or_default());
        }
        self.drop_replica(&relay.cache);
        let emptied = self.checkout().and_then(|it| Ok(it.with_draft(|draft| draft.forget())?));
        let emptied = emptied.and_then(|rows| self.set_rows(relay, rows));
        let forgotten = self.watch(relay, emptied).and_then(|()| {
            self.with(relay, now, |mailbox, Replica { journal, rows, .. }| {
                rows.dirty = Dirty::Yes;
                mailbox.listeners.iter_mut().for_each(|it| it.reader.access = Access::None);
                mailbox.tell_all(journal, now);
                mailbox.seat(rows, seated, false)
            })
        });
        relay.objects.note_forgotten(self.id);
        unless_passing(forgotten).map(drop)
    }

    fn load(&mut self, relay: &Mailboxes) -> Result<()> {
        if self.is_loaded() {
            return Ok(());
        }
        let read_at = relay.tick();
        self.adopt(relay, relay.opened(self.id), read_at)
    }

    fn work_on<T>(
        &mut self,
        relay: &Mailboxes,
        now: Time,
        work: impl FnOnce(&mut Self, &mut Replica) -> Result<T>,
    ) -> Result<T> {
        let mut replica = self.replica.take().ok_or(DiskError::Replaced)?;
        // Until then a lost swap may have the genesis taken again.
        if replica.journal.root.chain > 0 && self.stake().is_none() {
            (self.pass, self.is_old) = (None, false);
        }
        let (bytes_before, bulk) = (replica.journal.total_bytes(), Bulk::of(&replica.journal));
        let is_shared = relay.depot.is_shared();
        let digest_before = is_shared.then(|| replica.journal.digest());
        let result = work(self, &mut replica);
        let Replica { journal, rows, saved_bytes, uses, .. } = &mut **self.replica.insert(replica);
        let result = result?;
        // The summary may have notes, which go with any other change.
        journal.dirty |= rows.dirty == Dirty::Yes;
        journal.tally(rows);
        relay.objects.note_work(bulk, journal);
        *uses += 1;
        let is_newly_dirty = saved_bytes.is_none() && journal.dirty;
        if is_newly_dirty {
            *saved_bytes = Some(bytes_before);
        }
        let is_large = saved_bytes.is_some_and(|it| it + UNSAVED_BYTES_MAX < journal.total_bytes());
        let growth_bytes = journal.total_bytes().saturating_sub(bytes_before);
        // Starting again stores no goods, but the digest shows it.
        self.effects.is_change |= digest_before.is_some_and(|it| it != journal.digest());
        if is_large || is_shared {
            self.save(relay)?;
        }
        self.weigh(&relay.cache);
        self.put_at_stake(relay, is_newly_dirty, now)?;
        if let Some(stake) = self.changed.as_ref().filter(|_| is_shared && growth_bytes > 0) {
            relay.uncommitted.count_until(stake, growth_bytes);
        }
        Ok(result)
    }

    fn put_at_stake(&mut self, relay: &Mailboxes, is_dirty: bool, now: Time) -> Result<()> {
        let is_shared = relay.depot.is_shared();
        self.effects.is_change |= is_shared && !self.effects.posts.is_empty();
        let is_unchecked = std::mem::take(&mut self.is_unchecked);
        if is_unchecked {
            self.tell_those_behind(now);
        }
        let Effects { is_change, needs_check, is_urgent, posts } =
            std::mem::take(&mut self.effects);
        let needs_check = is_shared && (needs_check || is_unchecked);
        self.checked = None;
        if is_dirty || is_change || needs_check {
            let stake = relay.join(self.checkout()?, is_change);
            self.checked = needs_check.then(|| stake.clone());
            if is_change || is_unchecked {
                self.changed = Some(stake);
            }
        }
        match self.stake() {
            Some(stake) => {
                stake.post(posts);
                (is_urgent || is_shared).then(|| relay.urge(&stake));
            }
            None => posts.into_iter().for_each(|post| post()),
        }
        Ok(())
    }

    /// Takes account of a head that this relay has not made.
    fn review_listeners(&mut self) -> Result<()> {
        self.is_unchecked = self.has_listeners();
        self.listeners.iter_mut().for_each(|listener| listener.is_behind = true);
        let Some(Replica { journal, rows, .. }) = self.replica.as_deref_mut() else {
            return Ok(());
        };
        for Listener { reader, .. } in &mut self.listeners {
            if journal.root.chain == 0 {
                reader.access = Access::None;
            }
            reader.review(journal, rows)?;
        }
        Ok(())
    }

    /// A receipt is in a hurry only for a device whose save it settles.
    fn tell_those_behind(&mut self, now: Time) {
        let Some(Replica { journal, .. }) = self.replica.as_deref() else { return };
        let (id, digest, outline) = (self.id, journal.digest(), Outline::of(journal));
        for Listener { inbox, reader, is_behind, .. } in &mut self.listeners {
            if std::mem::take(is_behind) && reader.access > Access::None {
                let mut seats = journal.epoch.seats();
                let is_device = seats.any(|it| (it.0, it.1.phone()) == (Role::Device, reader.peer));
                let is_urgent = outline.goods != self.outline.goods
                    || (is_device && outline.settled != self.outline.settled);
                let at_ms = if is_urgent { 0 } else { on_beat(now.monotonic_ms + UNHURRIED_MS) };
                self.effects.post(inbox, is_urgent, move |it| it.change(id, digest, at_ms));
            }
        }
    }

    /// Work that was cut short may have left the rows half changed, so none of it is swapped in.
    fn watch<T>(&mut self, relay: &Mailboxes, result: Result<T>) -> Result<T> {
        if let Some(error) = result.as_ref().err().filter(|error| is_passing(error)) {
            self.checkout.iter().for_each(|checkout| checkout.abandon());
            self.unload(&relay.cache);
            (*error == DiskError::Replaced.into()).then(|| self.hear(None));
        }
        relay.commits.watch(result)
    }

    pub fn checkout(&self) -> Result<&Arc<Checkout>> {
        Ok(self.checkout.as_ref().ok_or(DiskError::Replaced)?)
    }

    fn set_rows(&mut self, relay: &Mailboxes, store: Box<dyn Store>) -> Result<()> {
        let mut rows = Rows::new(store);
        let journal = Journal::load(&mut rows, self.id)?;
        if !std::mem::replace(&mut self.is_in_line, true) {
            relay.cache.note_loaded(self.id);
        }
        let (offers, memory_bytes, saved_bytes, uses) = Default::default();
        self.replica =
            Some(Box::new(Replica { journal, rows, offers, memory_bytes, saved_bytes, uses }));
        self.weigh(&relay.cache);
        Ok(())
    }

    fn save(&mut self, relay: &Mailboxes) -> Result<()> {
        if let Some(Replica { journal, rows, saved_bytes, .. }) = self.replica.as_deref_mut()
            && saved_bytes.take().is_some()
        {
            relay.commits.watch(journal.save(rows).and_then(|()| rows.commit()))?;
            self.weigh(&relay.cache);
        }
        Ok(())
    }

    fn weigh(&mut self, cache: &Cache) {
        if let Some(replica) = &mut self.replica {
            let bytes = replica.rows.memory_bytes()
                + replica.journal.branch_memory_bytes()
                + replica.offers.memory_bytes();
            cache.charge(std::mem::replace(&mut replica.memory_bytes, bytes), bytes);
        }
    }

    fn unload(&mut self, cache: &Cache) {
        self.drop_replica(cache);
        self.checkout.iter().for_each(|checkout| checkout.close());
    }

    fn drop_replica(&mut self, cache: &Cache) {
        if let Some(replica) = self.replica.take() {
            self.outline = Outline::of(&replica.journal);
            cache.charge(replica.memory_bytes, 0);
        }
    }
}
