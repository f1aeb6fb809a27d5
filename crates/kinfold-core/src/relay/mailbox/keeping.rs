//! Loading a mailbox, saving it, and putting what was done to it at stake.

use std::sync::Arc;

use super::{Listener, Mailbox, Replica};
use crate::journal::Journal;
use crate::relay::cache::Cache;
use crate::relay::checkout::{Checkout, Outcome, Post, Stake, Successor, Tick};
use crate::relay::commits::{is_passing, unless_passing};
use crate::relay::objects::Bulk;
use crate::relay::uncommitted::Room;
use crate::relay::{Inbox, Mailboxes, Opened};
use crate::rows::{Dirty, Rows};
use crate::sync::{Access, proposed_phones};
use crate::upgrade::hidden_rows;
use crate::wire::Digest;
use crate::{DiskError, Error, PeerKey, Result, Store, Time};

/// A mailbox is saved at once when its rows in memory have grown by this much.
const UNSAVED_BYTES_MAX: u64 = 1 << 20;

/// What one piece of work on a mailbox has done, besides changing rows.
#[derive(Default)]
pub(super) struct Effects {
    /// What it says shows a change, so it is true only once that is committed.
    pub is_change: bool,
    /// What it says is true only if the head was the newest.
    pub needs_check: bool,
    /// It has written something for a phone to read.
    pub shows: bool,
    /// It has stored a twin's goods, which that twin has offered to the third.
    pub is_from_twin: bool,
    /// One of the posts should leave at once.
    pub is_urgent: bool,
    pub posts: Vec<Post>,
    words: Vec<Word>,
}

/// News for one link, which is given the mailbox's digest as the piece of work leaves it.
type Word = Box<dyn FnOnce(Digest) + Send>;

impl Effects {
    /// Has `post` put news in a link's inbox, once all that the mailbox holds by now is committed.
    pub fn post(
        &mut self,
        inbox: &Arc<Inbox>,
        is_urgent: bool,
        post: impl FnOnce(&Inbox, Digest) + Send + 'static,
    ) {
        let inbox = inbox.clone();
        self.is_urgent |= is_urgent;
        self.words.push(Box::new(move |digest| post(&inbox, digest)));
    }

    fn seal_words(&mut self, journal: &Journal) {
        if !self.words.is_empty() {
            let (words, digest) = (std::mem::take(&mut self.words), journal.digest());
            self.posts.push(Box::new(move || words.into_iter().for_each(|word| word(digest))));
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

    /// Unloads it if its head is known to be out of date, and loads the head that a commit has found in its place,
    /// if any. Call it after taking the lock.
    pub fn drop_if_void(&mut self, relay: &Mailboxes) {
        let Some(void) = self.checkout.as_ref().filter(|it| it.version().is_none()) else { return };
        let successor = void.take_successor();
        self.unload(relay);
        if let Some(Successor { opened, read_at, heard }) = successor
            && self.adopt(relay, Ok(opened), read_at).is_ok()
        {
            self.is_unchecked = false;
            heard.inspect(|_| self.hear(relay, heard));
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
        let result = self.load(relay).and_then(|()| self.catch_listeners_up(relay, now));
        let result = result.and_then(|()| self.work_on(relay, work));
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
            Err(Error::Disk(DiskError::Damaged(_))) => {
                self.forget_damaged(relay, now).map(|()| None)
            }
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

    /// Loads it, unless that would wait. A failure shows again when it is served.
    pub fn load_at_hand(&mut self, relay: &Mailboxes) {
        if !self.is_loaded()
            && let read_at = relay.tick()
            && let Some(opened) = relay.depot.open_at_hand(self.id)
        {
            self.adopt(relay, Ok(opened), read_at).ok();
        }
    }

    /// The replica, for a look that neither reads nor changes a row.
    pub fn peek(&mut self) -> Option<&mut Replica> {
        self.replica.as_deref_mut()
    }

    /// Whether its listeners have yet to be told of what another relay has done.
    pub fn owes_news(&self) -> bool {
        self.has_listeners() && (self.is_behind || self.head_count().is_none())
    }

    /// Takes the news of a head with this count, if any. If that is a later one and a link listens, the next
    /// commit fetches it, and then a listener loads it.
    pub fn hear(&self, relay: &Mailboxes, count: Option<u64>) {
        if let Some((checkout, count)) = self.checkout.as_ref().zip(count) {
            let is_wanted = self.has_listeners() && checkout.is_outdated_by(count);
            if is_wanted && relay.urge(&relay.join(checkout, false)) {
                self.listeners.iter().for_each(|listener| listener.inbox.wake());
            }
            checkout.hear(count);
        }
        if self.owes_news() {
            self.listeners.iter().for_each(|listener| listener.inbox.note_stale(self.id));
        }
    }

    /// Has the next commit check its head, if any link listens.
    pub fn recheck(&self, relay: &Mailboxes) {
        if let Some(checkout) = self.checkout.as_ref().filter(|_| self.has_listeners()) {
            relay.join(checkout, false);
            self.hear(relay, None);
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
            Err(Error::Disk(DiskError::Damaged(_))) => self.forget_damaged(relay, now),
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
        self.unload(relay);
        self.is_in_line = false;
        Ok(true)
    }

    /// Unloads it, unless a link listens or anything has yet to be committed. It never waits for the store.
    pub fn unload_if_idle(&mut self, relay: &Mailboxes) {
        let is_saved = |it: &Replica| it.saved_bytes.is_none() && it.rows.dirty == Dirty::No;
        if self.replica.as_deref().is_some_and(is_saved)
            && !self.has_listeners()
            && !self.checkout.as_ref().is_some_and(|it| it.is_at_stake())
        {
            self.unload(relay);
        }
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
        self.drop_replica(relay);
        self.twinning.life += 1;
        let emptied = self.checkout().and_then(|it| Ok(it.with_draft(|draft| draft.forget())?));
        let emptied = emptied.and_then(|rows| self.set_rows(relay, rows));
        let forgotten = self.watch(relay, emptied).and_then(|()| {
            self.with(relay, now, |mailbox, Replica { rows, .. }| {
                rows.dirty = Dirty::Yes;
                mailbox.listeners.iter_mut().for_each(|it| it.reader.access = Access::None);
                mailbox.tell_all(now);
                mailbox.seat(rows, seated, false)
            })
        });
        relay.objects.note_forgotten(self.id);
        unless_passing(forgotten).map(drop)
    }

    /// The same for one that has lost rows. In a cell, its twins then refill it.
    pub fn forget_damaged(&mut self, relay: &Mailboxes, now: Time) -> Result<()> {
        relay.note_damage(self.id)?;
        self.forget(relay, now)
    }

    /// Drops what it has in memory, since the depot may have lost that.
    pub fn read_again(&mut self, relay: &Mailboxes, now: Time) -> Result<()> {
        self.save_or_forget(relay, now)?;
        self.unload(relay);
        self.twinning.life += 1;
        self.have_all_compare();
        Ok(())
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
        work: impl FnOnce(&mut Self, &mut Replica) -> Result<T>,
    ) -> Result<T> {
        self.note_told(relay);
        let mut replica = self.replica.take().ok_or(DiskError::Replaced)?;
        // Until then a lost swap may have the genesis taken again.
        if replica.journal.root.chain > 0 && self.stake().is_none() {
            (self.pass, self.is_old) = (None, false);
        }
        let (bytes_before, bulk) = (replica.journal.total_bytes(), Bulk::of(&replica.journal));
        let is_shared = relay.depot.is_shared();
        let digest_before = (!relay.is_alone()).then(|| replica.journal.digest());
        let room = is_shared.then(|| Room::of(relay)).flatten();
        let result = work(self, &mut replica);
        let Replica { journal, rows, saved_bytes, uses, .. } = &mut **self.replica.insert(replica);
        let result = result?;
        self.effects.seal_words(journal);
        // The summary may have notes, which go with any other change.
        journal.dirty |= rows.dirty == Dirty::Yes;
        // Starting again stores no goods, and work that commits in steps leaves no dirt. The digest shows both.
        let has_changed = digest_before.is_some_and(|it| it != journal.digest());
        journal.dirty |= has_changed && relay.twins.is_some();
        journal.tally(rows);
        relay.objects.note_work(bulk, journal);
        *uses += 1;
        let is_newly_dirty = saved_bytes.is_none() && journal.dirty;
        if is_newly_dirty {
            *saved_bytes = Some(bytes_before);
        }
        let is_large = saved_bytes.is_some_and(|it| it + UNSAVED_BYTES_MAX < journal.total_bytes());
        let growth_bytes = journal.total_bytes().saturating_sub(bytes_before);
        self.effects.is_change |= has_changed && !self.effects.is_from_twin;
        if let Some(room) = room.filter(|_| growth_bytes > 0) {
            self.checkout()?.require_held_under(room.held_bytes_max(growth_bytes));
        }
        if is_large || is_shared {
            self.save(relay)?;
        }
        self.weigh(&relay.cache);
        self.put_at_stake(relay, is_newly_dirty)?;
        if let Some(stake) = self.changed.as_ref().filter(|_| is_shared && growth_bytes > 0) {
            relay.uncommitted.count_until(stake, growth_bytes);
        }
        Ok(result)
    }

    fn put_at_stake(&mut self, relay: &Mailboxes, is_dirty: bool) -> Result<()> {
        let is_shared = relay.depot.is_shared();
        self.effects.is_change |= is_shared && !self.effects.posts.is_empty();
        let is_unchecked = std::mem::take(&mut self.is_unchecked);
        let Effects { is_change, needs_check, shows, is_urgent, posts, .. } =
            std::mem::take(&mut self.effects);
        let needs_check = is_shared && (needs_check || is_unchecked);
        self.checked = None;
        if relay.twins.is_some() {
            is_dirty.then(|| self.checkout().map(|it| relay.join(it, false))).transpose()?;
            if is_change || ((shows || !posts.is_empty()) && self.lacks_cover()) {
                self.await_round(relay);
            }
        } else if is_dirty || is_change || needs_check {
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
        (self.is_unchecked, self.is_behind) = (self.has_listeners(), self.has_listeners());
        let Some(Replica { journal, rows, .. }) = self.replica.as_deref_mut() else {
            return Ok(());
        };
        for Listener { reader, .. } in &mut self.listeners {
            if journal.root.chain == 0 {
                reader.access = Access::None;
            }
            if reader.review(journal, rows)? {
                self.told = Default::default();
            }
        }
        Ok(())
    }

    /// That is a piece of work of its own, which changes nothing. So a later head does not undo it.
    fn catch_listeners_up(&mut self, relay: &Mailboxes, now: Time) -> Result<()> {
        let Some(mut replica) = self.replica.take_if(|_| self.is_behind) else { return Ok(()) };
        let told = self.tell_of_head(relay, &mut replica, now);
        self.effects.seal_words(&self.replica.insert(replica).journal);
        told?;
        self.is_behind = false;
        self.put_at_stake(relay, false)
    }

    /// Notes how far its listeners have been told, if that is of all that it holds.
    fn note_told(&mut self, relay: &Mailboxes) {
        if relay.depot.is_shared() && !self.is_behind && self.stake().is_none() {
            self.replica.iter().for_each(|replica| self.told.trace(&replica.journal));
        }
    }

    /// Work that was cut short may have left the rows half changed, so none of it is swapped in.
    fn watch<T>(&mut self, relay: &Mailboxes, result: Result<T>) -> Result<T> {
        if let Some(error) = result.as_ref().err().filter(|error| is_passing(error)) {
            self.checkout.iter().for_each(|checkout| checkout.abandon());
            self.is_behind = self.has_listeners();
            self.unload(relay);
            (*error == DiskError::Replaced.into()).then(|| self.hear(relay, None));
        }
        relay.commits.watch(result)
    }

    pub fn checkout(&self) -> Result<&Arc<Checkout>> {
        Ok(self.checkout.as_ref().ok_or(DiskError::Replaced)?)
    }

    fn set_rows(&mut self, relay: &Mailboxes, store: Box<dyn Store>) -> Result<()> {
        let mut rows = Rows::new(store);
        hidden_rows::move_in_mailbox(&mut rows)?;
        let journal = Journal::load(&mut rows, self.id)?;
        if !std::mem::replace(&mut self.is_in_line, true) {
            relay.cache.note_loaded(self.id);
        }
        let (offers, memory_bytes, saved_bytes, uses) = Default::default();
        self.replica =
            Some(Box::new(Replica { journal, rows, offers, memory_bytes, saved_bytes, uses }));
        self.weigh(&relay.cache);
        self.check_indexed_digest(relay)
    }

    fn save(&mut self, relay: &Mailboxes) -> Result<()> {
        if let Some(replica) = self.replica.as_deref_mut()
            && replica.saved_bytes.take().is_some()
        {
            relay.commits.watch(replica.index_digest(relay))?;
            let Replica { journal, rows, .. } = replica;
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

    fn unload(&mut self, relay: &Mailboxes) {
        self.note_told(relay);
        self.drop_replica(relay);
        self.checkout.iter().for_each(|checkout| checkout.close());
    }

    fn drop_replica(&mut self, relay: &Mailboxes) {
        if let Some(replica) = self.replica.take() {
            relay.cache.charge(replica.memory_bytes, 0);
        }
    }
}
