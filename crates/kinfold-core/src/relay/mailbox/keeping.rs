//! Loading a mailbox, saving it, and putting what was done to it at stake.

use std::sync::Arc;

use super::{Mailbox, Replica};
use crate::journal::Journal;
use crate::relay::cache::Cache;
use crate::relay::commits::Fuse;
use crate::relay::objects::Bulk;
use crate::relay::stake::{Outcome, Post, Stake};
use crate::relay::twins::Terms;
use crate::relay::{Bin, Inbox, Mailboxes};
use crate::rows::{Dirty, Rows, unreadable};
use crate::sync::{Access, proposed_phones};
use crate::upgrade::hidden_rows;
use crate::wire::Digest;
use crate::{DiskError, Error, Result, Store, Time};

/// A mailbox is saved at once when its rows in memory have grown by this much.
const UNSAVED_BYTES_MAX: u64 = 1 << 20;

/// What news for one link takes while it waits for its commit.
const WORD_BYTES: usize = 192;

/// What one piece of work on a mailbox has done, besides changing rows.
#[derive(Default)]
pub(super) struct Effects {
    /// What it says shows a change, so it is true only once that is committed.
    pub is_change: bool,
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

    fn seal_words(&mut self, journal: &Journal, relay: &Mailboxes) {
        if !self.words.is_empty() {
            let (words, digest) = (std::mem::take(&mut self.words), journal.digest());
            let share = relay.budget.share(words.len() * WORD_BYTES);
            self.posts.push(Box::new(move || {
                words.into_iter().for_each(|word| word(digest));
                drop(share);
            }));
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

    /// What has to hold before anything may be shown of the mailbox as it is.
    pub fn stake(&self) -> Option<Arc<Stake>> {
        self.changed.clone().filter(|stake| stake.outcome() != Some(Outcome::Kept))
    }

    /// Runs `work` on the replica, which is read from the depot if need be.
    pub fn with<T>(
        &mut self,
        relay: &Mailboxes,
        work: impl FnOnce(&mut Self, &mut Replica) -> Result<T>,
    ) -> Result<T> {
        // A panic drops the replica, and with it the changes for which other links await a sync.
        let _fuse = Fuse(relay);
        let result = self.load(relay).and_then(|replica| self.work_on(relay, replica, work));
        self.effects = Effects::default();
        relay.commits.watch(result)
    }

    /// The same for work that no phone waits for. A mailbox that is damaged is forgotten.
    pub fn look<T>(
        &mut self,
        relay: &Mailboxes,
        now: Time,
        work: impl FnOnce(&mut Self, &mut Replica) -> Result<T>,
    ) -> Result<Option<T>> {
        match self.with(relay, work) {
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

    /// Loads it, unless that would wait. A failure shows again when it is served.
    pub fn load_at_hand(&mut self, relay: &Mailboxes) {
        if !self.is_loaded()
            && let Some(store) = relay.depot.open_at_hand(Bin::Mailbox(self.id))
        {
            relay.commits.watch(self.set_rows(relay, store)).ok();
        }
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
        self.save_notes(relay, now)?;
        if self.replica.as_mut().is_some_and(|replica| std::mem::take(&mut replica.uses) > 2) {
            return Ok(false);
        }
        self.save_or_forget(relay, now)?;
        self.unload(relay);
        self.is_in_line = false;
        Ok(true)
    }

    /// Unloads it, unless a link listens or anything has yet to be saved. It never waits for the disk.
    pub fn unload_if_idle(&mut self, relay: &Mailboxes) {
        let is_saved = |it: &Replica| it.saved_bytes.is_none() && it.rows.dirty == Dirty::No;
        if self.replica.as_deref().is_some_and(is_saved) && !self.has_listeners() {
            self.unload(relay);
        }
    }

    /// Drops all its rows, and has its listeners compare again.
    pub fn forget(&mut self, relay: &Mailboxes, now: Time) -> Result<()> {
        let mut seated = Vec::new();
        if let Some(Replica { journal, rows, .. }) = self.replica.as_deref_mut() {
            seated.extend(journal.epoch.seats().map(|(_, seat)| seat.phone()));
            // If they cannot be read, each goes when its phone next asks for its list.
            seated.extend(proposed_phones(journal, rows).unwrap_or_default());
        }
        self.unload(relay);
        self.twinning.life += 1;
        let emptied = relay.depot.emptied(self.id).map_err(Error::from);
        relay.commits.watch(emptied.and_then(|store| self.set_rows(relay, store)))?;
        relay.objects.note_forgotten(self.id);
        self.with(relay, |mailbox, Replica { rows, .. }| {
            rows.dirty = Dirty::Yes;
            mailbox.listeners.iter_mut().for_each(|it| it.reader.access = Access::None);
            mailbox.tell_all(now);
            relay.seat((mailbox.id, rows), seated, false)
        })
    }

    /// Drops what it has in memory, since the depot may have lost that. Then it takes back what was salvaged.
    pub fn read_again(&mut self, relay: &Mailboxes, now: Time) -> Result<()> {
        self.save_or_forget(relay, now)?;
        self.unload(relay);
        self.twinning.life += 1;
        self.have_all_compare();
        self.look(relay, now, |it, Replica { journal, rows, .. }| {
            it.take_back_tail((journal, rows), relay, now)
        })?;
        self.save_or_forget(relay, now)
    }

    /// Takes the replica out, to work on it.
    fn load(&mut self, relay: &Mailboxes) -> Result<Box<Replica>> {
        loop {
            match self.replica.take() {
                Some(replica) => return Ok(replica),
                None => self.set_rows(relay, relay.depot.open(Bin::Mailbox(self.id))?)?,
            }
        }
    }

    fn work_on<T>(
        &mut self,
        relay: &Mailboxes,
        mut replica: Box<Replica>,
        work: impl FnOnce(&mut Self, &mut Replica) -> Result<T>,
    ) -> Result<T> {
        if replica.journal.root.chain > 0 {
            (self.pass, self.is_old) = (None, false);
        }
        let (bytes_before, bulk) = (replica.journal.total_bytes(), Bulk::of(&replica.journal));
        let digest_before = (!relay.is_alone()).then(|| replica.journal.digest());
        let terms = self.take_terms();
        let result = work(self, &mut replica);
        let Replica { journal, rows, saved_bytes, uses, .. } = &mut **self.replica.insert(replica);
        let result = result?;
        relay.twins.iter().try_for_each(|twins| twins.write_offs.note(self.id, rows))?;
        self.effects.seal_words(journal, relay);
        // The summary may have notes, which go with any other change.
        journal.dirty |= rows.dirty == Dirty::Yes;
        // Starting again stores no goods, and work that commits in steps leaves no dirt. The digest shows both.
        let has_changed = digest_before.is_some_and(|it| it != journal.digest());
        journal.dirty |= has_changed;
        journal.tally(rows);
        relay.objects.note_work(bulk, journal);
        *uses += 1;
        let is_newly_dirty = saved_bytes.is_none() && journal.dirty;
        if is_newly_dirty {
            *saved_bytes = Some(bytes_before);
        }
        let is_large = saved_bytes.is_some_and(|it| it + UNSAVED_BYTES_MAX < journal.total_bytes());
        self.effects.is_change |= has_changed && !self.effects.is_from_twin;
        if is_large {
            self.save(relay)?;
        }
        self.weigh(&relay.cache);
        self.put_at_stake(relay, is_newly_dirty, terms)?;
        Ok(result)
    }

    fn put_at_stake(
        &mut self,
        relay: &Mailboxes,
        is_dirty: bool,
        terms: Option<Box<Terms>>,
    ) -> Result<()> {
        let Effects { is_change, shows, is_urgent, posts, .. } = std::mem::take(&mut self.effects);
        if is_change && relay.is_alone() {
            self.changed = Some(relay.join(self.id));
        } else if is_dirty {
            relay.join(self.id);
        }
        if let Some(terms) = terms.filter(|_| !is_change && !posts.is_empty() && self.lacks_cover())
        {
            self.save(relay)?;
            self.borrow(relay, *terms)?;
        }
        if !relay.is_alone() && (is_change || ((shows || !posts.is_empty()) && self.lacks_cover()))
        {
            self.await_round(relay);
        }
        match self.stake() {
            Some(stake) => {
                stake.post(posts);
                is_urgent.then(|| relay.urge(&stake));
            }
            None => posts.into_iter().for_each(|post| post()),
        }
        Ok(())
    }

    fn set_rows(&mut self, relay: &Mailboxes, store: Box<dyn Store>) -> Result<()> {
        if relay.closed.has(self.id) {
            return Err(unreadable());
        }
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
        let _fuse = Fuse(relay);
        if let Some(replica) = self.replica.as_deref_mut()
            && replica.saved_bytes.take().is_some()
        {
            relay.commits.watch(replica.index_digest(relay))?;
            let Replica { journal, rows, .. } = replica;
            relay.commits.watch(journal.save(rows).and_then(|()| rows.commit()))?;
            if std::mem::take(&mut self.twinning.owes_purge) {
                relay.commits.watch(relay.depot.purge().map_err(Error::from))?;
            }
            self.weigh(&relay.cache);
        }
        Ok(())
    }

    fn weigh(&mut self, cache: &Cache) {
        if let Some(replica) = &mut self.replica {
            let bytes = size_of::<Self>()
                + size_of::<Replica>()
                + replica.rows.memory_bytes()
                + replica.journal.memory_bytes()
                + replica.offers.memory_bytes();
            cache.charge(std::mem::replace(&mut replica.memory_bytes, bytes), bytes);
        }
    }

    pub(super) fn unload(&mut self, relay: &Mailboxes) {
        if let Some(replica) = self.replica.take() {
            relay.cache.charge(replica.memory_bytes, 0);
        }
    }
}
