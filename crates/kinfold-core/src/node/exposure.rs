//! What no rule can prevent, and the owner can mend once she is told. See journal/honest-answers.md.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::succession::if_readable;
use super::{Env, Node};
use crate::chain::Beginning;
use crate::journal::{Journal, Place};
use crate::limits::REVIEWED_KEYS_MAX;
use crate::proposal::Motion;
use crate::roster::{Circle, Deal};
use crate::rows::{RowKey, Table, missing};
use crate::statement::{Letter, Statement, Topic};
use crate::{Hash, Key, Result, Role, Scope, SeatKey};

/// Whether an old copy of a guardian's vault could pass for it. One that has said nothing can tell.
#[derive(Serialize, Deserialize, Default, PartialEq)]
struct MissesCopies(bool);

impl Letter for MissesCopies {
    const TOPIC: Topic = Topic(14);
    const AUTHORS: &[Role] = &[Role::Guardian];
}

impl Node {
    /// The keys whose value or deletion is by a removed device, and may be from after its removal.
    /// Saving a key again takes it off the list, which has at most [`REVIEWED_KEYS_MAX`].
    /// A successor lists those of the former identity too, for as long as this phone keeps that.
    pub fn keys_to_review(&mut self) -> Result<Vec<Key>> {
        let mut keys = BTreeSet::new();
        self.inspecting(|node, own| node.list_late_writes(own, &mut keys, |_, _| Ok(true)))?;
        if let Some(former) = self.env.former().map(|it| it.journal) {
            if_readable(self.with(former, |node, former| {
                node.inspecting(|node, own| {
                    node.list_late_writes(former, &mut keys, |node, key| {
                        node.is_as_copied(own, key)
                    })
                })
            }))?;
        }
        Ok(Vec::from_iter(keys))
    }

    /// Adds each key that such a write decides in `journal`, if that `still_counts`.
    fn list_late_writes(
        &mut self,
        journal: &Journal,
        keys: &mut BTreeSet<Key>,
        mut still_counts: impl FnMut(&mut Self, &Key) -> Result<bool>,
    ) -> Result<()> {
        for (top, _) in journal.branches() {
            let settled = journal.root.settled.get(top.branch);
            let Some(vouched) = self.env.vouched_before_removal(journal, top.branch)? else {
                continue;
            };
            for place in (vouched + 1..=settled).map(|seq| Place { seq, ..top }) {
                if keys.len() >= REVIEWED_KEYS_MAX {
                    return Ok(());
                }
                let Some(key) = self.owner().key_at(journal, place)? else { continue };
                let newest = self.owner().newest(journal, &key)?;
                let (current, _) = self.owner().current(journal, &key, newest, Scope::Latest)?;
                if current.iter().any(|it| it.place == place) && still_counts(self, &key)? {
                    keys.insert(key);
                }
            }
        }
        Ok(())
    }

    /// Whether `key` has a copy as a value in the successor `own`, or no write there at all.
    fn is_as_copied(&mut self, own: &Journal, key: &Key) -> Result<bool> {
        let newest = self.owner().newest(own, key)?;
        let (current, _) = self.owner().current(own, key, newest, Scope::Latest)?;
        let mut origins = current.iter().filter_map(|it| it.origin.as_ref());
        Ok(current.is_empty() || origins.any(|it| it.original.is_some()))
    }
}

impl Env {
    /// If `branch` is a removed device's: how much of it all closings name in the commit that ended its seat, or in
    /// the removal's. A quorum held that before there was any such commit.
    fn vouched_before_removal(&mut self, journal: &Journal, branch: usize) -> Result<Option<u64>> {
        let (start, seat) =
            (journal.root.branches[branch].start, journal.root.branches[branch].tip.log.seat);
        let left = journal.tenure(&mut self.rows, seat)?.and_then(|tenure| tenure.left);
        let Some(removal) = journal.removal_of(&mut self.rows, seat)? else { return Ok(None) };
        let mut vouched = start;
        for epoch in BTreeSet::from_iter(left.into_iter().chain([removal])) {
            let Beginning::Commit(commit) = journal.beginning(&mut self.rows, epoch)? else {
                return Err(missing());
            };
            let mut by_all = journal.root.settled.get(branch);
            for closing in commit.closings.iter().filter_map(Statement::closing) {
                let named = journal.find_held(&mut self.rows, &closing.heads)?.ancestors;
                by_all = by_all.min(named.get(branch));
            }
            vouched = vouched.max(by_all);
        }
        Ok(Some(vouched))
    }

    /// Whether the device that made the last deal has been removed. No thief can have dealt the genesis.
    pub(super) fn has_lost_dealer(&mut self, journal: &Journal) -> Result<bool> {
        let Some(before) = journal.epoch.dealt.checked_sub(1) else { return Ok(false) };
        let Motion::Change { proposer, .. } = journal.winner(&mut self.rows, before)?.motion else {
            return Err(missing());
        };
        let epoch = journal.epoch_at(&mut self.rows, before)?;
        let dealer = epoch.device(proposer).ok_or_else(missing)?;
        Ok(journal.removal_of(&mut self.rows, dealer.number)?.is_some())
    }

    /// Notes whose shares of `deal` are sealed to their seats' own keys. Only its dealer can know.
    pub(super) fn note_passed_over(
        &mut self,
        journal: &Journal,
        circle: &Circle,
        deal: &Deal,
    ) -> Result<()> {
        let mut seats = Vec::new();
        for seat in journal.stayers(circle).filter(|it| !journal.is_revoked(it.key)) {
            seats.extend(self.newest_seal_key(journal, seat)?.is_none().then_some(seat.key));
        }
        if seats.is_empty() { Ok(()) } else { self.rows.put(&deal_row(journal, deal), &seats) }
    }

    /// The guardians that the last deal passed over, if this device made it.
    pub(super) fn passed_over(&mut self, journal: &Journal) -> Result<Vec<SeatKey>> {
        if journal.epoch.dealt == 0 {
            return Ok(Vec::new());
        }
        let deal = self.deal_at(journal, journal.epoch.dealt)?;
        Ok(self.rows.get(&deal_row(journal, &deal))?.unwrap_or_default())
    }

    pub(super) fn say_if_it_misses_copies(
        &mut self,
        journal: &mut Journal,
        seat: SeatKey,
    ) -> Result<()> {
        // The probe can fail on a full disk, which must hold up no proof. The next challenge asks again.
        let Ok(tells) = self.vault.tells_copies() else { return Ok(()) };
        let news = MissesCopies(!tells);
        if news != journal.letter(&mut self.rows, seat, None)?.unwrap_or_default() {
            self.say(journal, seat, 0, news.body())?;
        }
        Ok(())
    }

    pub(super) fn seats_that_miss_copies(&mut self, journal: &Journal) -> Result<Vec<SeatKey>> {
        let mut seats = Vec::new();
        for seat in &journal.epoch.circle.guardians {
            let said = journal.letter(&mut self.rows, seat.key, None)?;
            seats.extend((said == Some(MissesCopies(true))).then_some(seat.key));
        }
        Ok(seats)
    }
}

fn deal_row(journal: &Journal, deal: &Deal) -> RowKey {
    journal.key(Table::PassedOver).number(Hash::of("kinfold 1 deal row", &deal.group).short())
}
