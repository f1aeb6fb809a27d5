//! Which journals may have a mailbox.
//!
//! A relay that requires passes takes a genesis only with one. It hands each member a pass in turn,
//! so that any of them can found the mailbox again, here or on another relay.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{OnceLock, PoisonError, RwLock, RwLockReadGuard};

use super::mailbox::Replica;
use super::slip::Slip;
use super::{Certainty, Mailboxes};
use crate::crypto::SigningSecret;
use crate::limits::TWIN_ADMISSIONS_MAX;
use crate::rows::{RowKey, Rows, Table};
use crate::wire::FORMER_RELAYS_MAX;
use crate::{Contact, JournalId, Pass, PeerKey, Result, Time, mailboxes};

/// What a relay needs in order to require passes.
pub struct PassTerms {
    /// The operator's keys that sign passes.
    pub issuers: Vec<PeerKey>,
    /// The relay's own key, with which it signs for a journal that came without the operator's pass.
    pub secret: SigningSecret,
    /// The journals that need no pass here, because the relay held them before it required any.
    pub admitted: Vec<JournalId>,
}

#[derive(Default)]
pub(super) struct Passes {
    terms: OnceLock<PassTerms>,
    /// In order.
    admitted: RwLock<Vec<JournalId>>,
    /// In a cell: the slips of this many of those, from the first on, may have yet to say so.
    unshared: AtomicUsize,
    /// The relays whose passes count.
    relays: RwLock<BTreeSet<PeerKey>>,
    /// Those of them that phones no longer pick.
    former: RwLock<Vec<Contact>>,
    /// Outside a cell.
    banned: RwLock<BTreeSet<JournalId>>,
}

impl Mailboxes {
    /// From now on, founding a mailbox needs a pass. Call it once, before the first visit.
    pub fn require_passes(&self, mut terms: PassTerms) {
        self.admit(std::mem::take(&mut terms.admitted));
        self.passes.terms.get_or_init(|| terms);
    }

    /// Takes these journals with no pass, in place of the last that it was told of.
    pub fn admit(&self, mut journals: Vec<JournalId>) {
        journals.sort_unstable();
        let mut admitted = self.passes.admitted.write().unwrap_or_else(PoisonError::into_inner);
        self.passes.unshared.store(journals.len(), SeqCst);
        *admitted = journals;
    }

    /// Puts the service's pass in the slips of some more admitted journals. The admission then goes wherever the mailbox
    /// does: to twins, to another cell and into backups. Until the relay is sure, it cannot know which have a pass.
    pub(super) fn share_admissions(&self, now: Time) -> Result<()> {
        let is_sure = self.cell_figures(now).is_some_and(|it| it.certainty == Certainty::Sure);
        if !is_sure {
            return Ok(());
        }
        let (admitted, count) = (read(&self.passes.admitted), self.passes.unshared());
        let left = count.saturating_sub(TWIN_ADMISSIONS_MAX);
        let due = Vec::from_iter(admitted[left..count].iter().copied());
        drop(admitted);
        for id in due.into_iter().filter(|id| self.leads(*id)) {
            self.look_into(id, now, |mailbox, Replica { rows, .. }| {
                mailbox.note_admission(rows, (self, now))
            })?;
            self.shrink(now)?;
        }
        // Unless it has been given another list meanwhile.
        self.passes.unshared.compare_exchange(count, left, SeqCst, SeqCst).ok();
        Ok(())
    }

    /// Takes the passes of these relays too, in place of the last that it was told of.
    pub fn trust_relays(&self, relays: impl IntoIterator<Item = PeerKey>) {
        *self.passes.relays.write().unwrap_or_else(PoisonError::into_inner) =
            BTreeSet::from_iter(relays);
    }

    /// Names these relays to the phones that it refuses, in place of the last that it was told of.
    pub fn name_former_relays(&self, relays: Vec<Contact>) {
        *self.passes.former.write().unwrap_or_else(PoisonError::into_inner) = relays;
    }

    /// Refuses exactly these journals, with or without a pass, and forgets their mailboxes. The
    /// phones that listen for any other that it has refused try again.
    ///
    /// A relay of a cell takes [orders](Self::order_ban) instead.
    pub fn ban(&self, journals: BTreeSet<JournalId>, now: Time) -> Result<()> {
        let mut banned = self.passes.banned.write().unwrap_or_else(PoisonError::into_inner);
        let before = std::mem::take(&mut *banned);
        let new = Vec::from_iter(journals.difference(&before).copied());
        let lifted = Vec::from_iter(before.difference(&journals).copied());
        *banned = journals;
        drop(banned);
        lifted.into_iter().for_each(|id| self.locked(id, |mailbox| mailbox.call_all()));
        new.into_iter().try_for_each(|id| self.forget(id, now))
    }

    /// The journal after `id` that has a mailbox, in no set order. `None` stands for both ends.
    pub fn next_journal(&self, mut id: Option<JournalId>) -> Result<Option<JournalId>> {
        loop {
            id = self.depot.next_mailbox(id)?;
            if !id.is_some_and(|id| self.is_placard(id)) {
                return Ok(id);
            }
        }
    }
}

impl Passes {
    pub fn is_banned(&self, id: JournalId) -> bool {
        read(&self.banned).contains(&id)
    }

    pub fn is_needed_by(&self, id: JournalId) -> bool {
        self.terms.get().is_some() && read(&self.admitted).binary_search(&id).is_err()
    }

    pub fn unshared(&self) -> usize {
        self.unshared.load(SeqCst)
    }

    /// A pass that any relay with this one's key takes, if its list admits the journal.
    pub fn for_admitted(&self, id: JournalId) -> Option<Pass> {
        let terms = self.terms.get().filter(|_| !self.is_needed_by(id))?;
        Some(Pass::issue(id, &terms.secret))
    }

    /// The former relays that are the likeliest to have held the journal, if there are any.
    pub fn former_mailboxes(&self, id: JournalId) -> Option<Vec<Contact>> {
        let former = read(&self.former);
        let likeliest = mailboxes(&id.0, &former, FORMER_RELAYS_MAX).into_iter().cloned();
        (!former.is_empty()).then(|| likeliest.collect())
    }

    pub fn accepts(&self, pass: &Pass, id: JournalId) -> bool {
        let counts = |PassTerms { issuers, secret, .. }: &PassTerms| {
            issuers.contains(&pass.issuer)
                || pass.issuer == PeerKey(secret.public())
                || read(&self.relays).contains(&pass.issuer)
        };
        pass.journal == id && self.terms.get().is_some_and(counts) && pass.is_genuine()
    }

    /// Keeps the pass with which a mailbox was founded, if it is the operator's. That one outlasts
    /// every change to the list of relays.
    pub fn keep(&self, rows: &mut Rows, pass: &Pass) -> Result<()> {
        if self.is_operators(pass) { rows.put(&row(), pass) } else { Ok(()) }
    }

    pub fn is_operators(&self, pass: &Pass) -> bool {
        self.terms.get().is_some_and(|terms| terms.issuers.contains(&pass.issuer))
    }

    /// The passes for the members of a mailbox: the kept one, which new relays take, and its own, which outlasts
    /// a change of the key that signs passes. An open relay has none, or strangers could get one.
    pub fn of_mailbox(&self, rows: &mut Rows, id: JournalId) -> Result<Vec<Pass>> {
        let Some(terms) = self.terms.get() else { return Ok(Vec::new()) };
        let kept = Slip::load(rows)?.pass.or(kept(rows)?).filter(|it| self.is_operators(it));
        Ok(kept.into_iter().chain([Pass::issue(id, &terms.secret)]).collect())
    }
}

/// The operator's pass, on a relay that is in no cell.
pub(super) fn kept(rows: &mut Rows) -> Result<Option<Pass>> {
    rows.get(&row())
}

fn row() -> RowKey {
    RowKey::new(0, Table::Passes)
}

fn read<T>(lock: &RwLock<T>) -> RwLockReadGuard<'_, T> {
    lock.read().unwrap_or_else(PoisonError::into_inner)
}
