//! Bans in a cell. A ban is a number in the journal's slip, which is odd while it holds, and the higher wins.
//!
//! Only an operator's order makes a new number. Each relay also keeps a copy of those that it has met, outside its
//! disk of mailboxes, so a ban outlasts the loss of all three.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, PoisonError, RwLock, RwLockWriteGuard};

use serde::{Deserialize, Serialize};

use super::mailbox::Replica;
use super::slip::Slip;
use super::stake::{Outcome, Stake};
use super::{Mailboxes, lock};
use crate::{JournalId, Result, Time};

/// It is wider than any that an order can set, or that an earlier release has stored. So there is always a higher one.
pub type BanNumber = u128;

/// An operator's order to ban a journal, or to lift its ban.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct BanOrder {
    /// What the journal is to be.
    pub is_banned: bool,
    /// When the operator first gave it, by his own clock and since 1970.
    pub given_ms: u64,
}

/// An order that one relay has taken, and whose round has yet to be [judged](Mailboxes::is_obeyed).
pub struct TakenOrder {
    /// Whether this relay has banned the journal for it, or has lifted the ban.
    pub is_change: bool,
    id: JournalId,
    is_banned: bool,
    number: BanNumber,
    stake: Arc<Stake>,
}

#[derive(Default)]
pub(super) struct BanNumbers {
    all: RwLock<BTreeMap<JournalId, BanNumber>>,
    has_changed: AtomicBool,
    copying: Mutex<()>,
}

impl TakenOrder {
    /// Whether its round has yet to end.
    pub fn waits(&self) -> bool {
        self.stake.outcome().is_none()
    }
}

impl Mailboxes {
    /// Bans a journal or lifts its ban, unless this is no relay of the cell that holds it. Commit the due cells after it.
    pub fn order_ban(
        &self,
        id: JournalId,
        order: BanOrder,
        now: Time,
    ) -> Result<Option<TakenOrder>> {
        if !self.leads(id) {
            return Ok(None);
        }
        self.locked(id, |mailbox| {
            let taken = mailbox.look(self, now, |mailbox, Replica { journal, rows, .. }| {
                let is_change = mailbox.set_banned((journal, rows), (self, now), order)?;
                Ok((is_change, Slip::load(rows)?.bans()))
            })?;
            let is_banned = order.is_banned;
            let order = |((is_change, number), stake)| TakenOrder {
                is_change,
                id,
                is_banned,
                number,
                stake,
            };
            Ok(taken.zip(self.join_round(id)).map(order))
        })
    }

    /// Whether two sites have synced the order's number, and no higher one had been confirmed. If not, give it again.
    pub fn is_obeyed(
        &self,
        TakenOrder { id, is_banned, number, stake, .. }: &TakenOrder,
        now: Time,
    ) -> Result<bool> {
        let is_current = stake.outcome() == Some(Outcome::Kept) && !stake.is_doubted();
        let slip = self.look_into(*id, now, |_, replica| Slip::load(&mut replica.rows))?;
        Ok(is_current
            && slip.is_some_and(|it| (it.bans(), it.is_banned()) == (*number, *is_banned)))
    }

    /// Takes back what [`copy_bans`](Self::copy_bans) has written. Call it before the first visit.
    pub fn recall_bans(&self, copy: BTreeMap<JournalId, BanNumber>, now: Time) -> Result<()> {
        for (id, number) in copy.into_iter().filter(|(id, _)| !self.is_foreign(*id)) {
            self.ban_numbers.note(id, number);
            self.look_into(id, now, |mailbox, replica| mailbox.review_ban(replica, self, now))?;
            self.locked(id, |mailbox| mailbox.save_or_forget(self, now))?;
            self.shrink(now)?;
        }
        Ok(())
    }

    /// Has `write` store the number of each journal that was ever banned, if any has changed.
    pub fn copy_bans(&self, write: impl FnOnce(BTreeMap<JournalId, BanNumber>)) {
        let BanNumbers { all, has_changed, copying } = &self.ban_numbers;
        let _only = lock(copying);
        if has_changed.swap(false, SeqCst) {
            let all = all.read().unwrap_or_else(PoisonError::into_inner).clone();
            write(all);
        }
    }
}

impl BanNumbers {
    pub fn of(&self, id: JournalId) -> BanNumber {
        self.all.read().unwrap_or_else(PoisonError::into_inner).get(&id).copied().unwrap_or(0)
    }

    pub fn note(&self, id: JournalId, number: BanNumber) {
        if number > self.of(id) {
            self.write().insert(id, number);
            self.has_changed.store(true, SeqCst);
        }
    }

    /// Another cell may lift a ban, and this relay would never hear of that.
    pub fn forget(&self, is_foreign: impl Fn(JournalId) -> bool) {
        let count = self.write().extract_if(.., |id, _| is_foreign(*id)).count();
        self.has_changed.fetch_or(count > 0, SeqCst);
    }

    fn write(&self) -> RwLockWriteGuard<'_, BTreeMap<JournalId, BanNumber>> {
        self.all.write().unwrap_or_else(PoisonError::into_inner)
    }
}
