//! What a node has disk for (R16).
//!
//! Each bound has steps, so that what a thief can make without end stops first, and what a
//! recovery needs stops last. A node stores nothing more from a peer once it is at the step, so it
//! passes one by a single run, statement or commit at most.
//!
//! | Up to | Facts of a journal | Its chain | All journals |
//! | --- | --- | --- | --- |
//! | First step | New facts | Approvals that need no yes | New facts and new journals |
//! | Second step | Allotments, bases, deletes, and saves since a recovery | Old statements, unapproved proposals | Facts that closings name, and in a cell deletes |
//! | The bound | Facts that closings name | The rest. Each recovery adds a quarter. | Commits and statements |
//!
//! What a replica takes of a journal on anyone's word is its *share*. Its *reserve* holds the shares of all guardians
//! and of a cell. A relay has the same reserve, since it must pass on all that closings name.

use crate::Result;
use crate::fact::FACT_OVERHEAD_BYTES;
use crate::ids::encode;
use crate::journal::{Admission, Giver, Journal, Poll, Shares, TailRoom};
use crate::limits::{
    CELL_RELAYS, DEVICES_MAX, GENERATION_OPERATIONS_MIN, HOLDERS_MAX, Limits, SOURCES_MAX,
    STATEMENT_BYTES_MAX, UNASKED_EPOCHS_MAX, YOUNG_UNASKED_EPOCHS_MAX,
};
use crate::proposal::Proposal;
use crate::rows::Rows;
use crate::statement::{Body, Statement};

/// How many quotas the rows of ordinary facts may take. A small fact's row is larger than its weight.
const ROW_QUOTAS: u64 = 4;
/// How many quotas a relay's share has, besides one base. It is three times that in a cell.
const RELAY_QUOTAS: u64 = 12;
/// More than a new device seat takes, which is the largest of the proposals that must not be kept out.
const SMALL_PROPOSAL_BYTES_MAX: usize = 1 << 10;
/// The smallest row for a head that a closing names and a replica lacks.
const WAITING_ROW_BYTES_MIN: u64 = 159;

/// A node's limits, and how much of its disk is used.
#[derive(Clone, Copy)]
pub(crate) struct Quota<'a> {
    limits: &'a Limits,
    /// The bytes of all journals, but for the [growth](Rows::growth_bytes) that is not counted yet.
    held_bytes: u64,
    keeper: Keeper,
    /// How much of the chain does not count.
    spared_bytes: u64,
    /// How far past its limit it still takes deletes.
    delete_bytes: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum Keeper {
    Phone,
    Relay,
    RelayOfCell,
}

impl<'a> Quota<'a> {
    pub fn of_phone(limits: &'a Limits, held_bytes: u64) -> Self {
        Self { limits, held_bytes, keeper: Keeper::Phone, spared_bytes: 0, delete_bytes: 0 }
    }

    pub fn of_relay(limits: &'a Limits, held_bytes: u64) -> Self {
        Self { keeper: Keeper::Relay, ..Self::of_phone(limits, held_bytes) }
    }

    pub fn of_relay_in_cell(limits: &'a Limits, held_bytes: u64) -> Self {
        Self { keeper: Keeper::RelayOfCell, ..Self::of_phone(limits, held_bytes) }
    }

    /// The quota of a node that drops nothing to make room, so that only its users can. Deletes may take half of the
    /// second step, as far as `disk_bytes` go.
    pub fn with_room_for_deletes(self, disk_bytes: u64) -> Self {
        Self { delete_bytes: disk_bytes.min(self.limits.total_bytes_max / 16), ..self }
    }

    /// The quota of a node with no room at all.
    pub fn spent(self) -> Self {
        Self { held_bytes: u64::MAX, ..self }
    }

    /// The quota for a small proposal, such as a removal. The epoch's proposals go with its commit, so
    /// they do not count, or a thief's large ones would keep it from being approved.
    pub fn beside(self, poll: &Poll) -> Self {
        let stored = poll.proposals.values().filter(|it| it.change().is_some());
        Self { spared_bytes: stored.map(|it| encode(it).len() as u64).sum(), ..self }
    }

    /// The quota for `proposal`, which is one of `poll` or is about to be.
    pub fn for_proposal(self, proposal: &Proposal, poll: &Poll) -> Self {
        let is_small =
            proposal.question().is_none() && encode(proposal).len() <= SMALL_PROPOSAL_BYTES_MAX;
        if is_small { self.beside(poll) } else { self }
    }

    /// The terms on which the journal takes facts from a device.
    pub fn fact_terms(&self, journal: &Journal, rows: &Rows) -> Admission {
        let (limits, total_room_bytes) = (self.limits, self.total_room_bytes(rows));
        let shares @ Shares { quota_bytes } = Shares::of(limits);
        let left = |weight_bytes: u64, row_bytes: u64| {
            let rows_left = row_bytes.saturating_sub(journal.size(rows).fact_bytes);
            weight_bytes.saturating_sub(journal.root.bytes).min(rows_left)
        };
        // Any more lie in the allotments of their seats.
        let orphaned_bytes = (journal.root.bytes - journal.used_bytes(limits)).min(quota_bytes);
        let [weight_bytes, recovery_bytes] =
            [quota_bytes, shares.recovery_bytes()].map(|bytes| shares.for_holders(bytes));
        // However small the quota, a base names each branch once, and again in each closing.
        let heads = (journal.root.branches.len() + 1) * (HOLDERS_MAX + 2);
        let base_bytes = quota_bytes.max(heads as u64 * FACT_OVERHEAD_BYTES);
        let base_bytes = base_bytes.min(STATEMENT_BYTES_MAX as u64);
        let spare_bytes = shares.spare_bytes();
        // All that a device may sign: a quota of saves, its deletes, and what a recovery adds.
        let seat_bytes = (quota_bytes.saturating_add(spare_bytes))
            .saturating_add(if journal.root.room.recoveries > 0 { recovery_bytes } else { 0 });
        let seats = u64::from(journal.epoch.devices_seated).min(DEVICES_MAX as u64);
        let further = journal.further_writers(|_| true, None);
        let allotted_bytes =
            seat_bytes.saturating_mul(seats).saturating_add(quota_bytes.saturating_mul(further));
        let allotted_row_bytes = quota_bytes.saturating_mul((seats + further) * ROW_QUOTAS);
        // The largest share, and what each replica may take beyond it in the rooms for bases, deletes and recoveries.
        let share_bytes = weight_bytes.saturating_mul(DEVICES_MAX as u64);
        let own_bytes = base_bytes + spare_bytes;
        let beyond_bytes = (recovery_bytes.saturating_add(own_bytes))
            .saturating_mul(journal.root.room.recoveries)
            .saturating_add(own_bytes);
        let reserve = |beyond_bytes| {
            share_bytes.saturating_add(beyond_bytes).saturating_mul(SOURCES_MAX as u64)
        };
        let word_bytes = self.fitting_share(journal, share_bytes);
        let word_bytes = left(word_bytes, word_bytes);
        let disk_bytes = self
            .total_left(rows, limits.total_bytes_max.saturating_add(limits.total_bytes_max / 8));
        let chain_bytes_max = limits.chain_bytes_max.saturating_mul(self.copies());
        let relay_left = |sources| self.relay_left(journal, rows, sources, chain_bytes_max);
        let disk_bytes = disk_bytes.min(relay_left(SOURCES_MAX as u64));
        // With a small quota, the room for a base would be most of it.
        let most_bytes = share_bytes.saturating_mul(CELL_RELAYS as u64 * self.copies());
        let relay_share_bytes = relay_left(self.copies()).min(left(most_bytes, u64::MAX));
        let is_phone = self.keeper == Keeper::Phone;
        // No agreement needs orphans, so they leave room for all that one does, and for other journals.
        let orphan_bytes = self.total_left(rows, limits.total_bytes_max / 4 * 3);
        let takes_deletes =
            self.total_left(rows, limits.total_bytes_max.saturating_add(self.delete_bytes)) > 0;
        Admission {
            room_bytes: left(
                weight_bytes.saturating_add(orphaned_bytes),
                quota_bytes.saturating_add(orphaned_bytes).saturating_mul(ROW_QUOTAS),
            )
            .min(total_room_bytes),
            allotment_bytes: weight_bytes,
            writer_bytes: quota_bytes,
            allotted_room_bytes: left(allotted_bytes, allotted_row_bytes)
                .min(word_bytes)
                .min(total_room_bytes.min(disk_bytes)),
            share_bytes: if is_phone { word_bytes } else { relay_share_bytes },
            reserve_bytes: left(
                reserve(beyond_bytes),
                reserve(beyond_bytes.saturating_mul(ROW_QUOTAS)),
            )
            .min(disk_bytes),
            tail_room: TailRoom::NONE,
            orphan_bytes: if is_phone { orphan_bytes } else { 0 },
            recovery_bytes: if total_room_bytes > 0 { recovery_bytes } else { 0 },
            spare_bytes: if takes_deletes { spare_bytes } else { 0 },
            base_bytes,
            disk_bytes,
            from: Giver::Other,
            owed: false,
        }
    }

    /// A phone's room for the journal's tails.
    pub fn tail_room(&self, journal: &Journal, is_behind: bool) -> TailRoom {
        journal.tail_room(Shares::of(self.limits), is_behind)
    }

    /// `share_bytes`, or less on a phone of which all guardians' shares would take more than half. That always leaves
    /// room for a quota of the smallest facts. Orphans that have left the quota raise it, but only until all shares
    /// would take three quarters: a thief can have closings name those after all.
    fn fitting_share(&self, journal: &Journal, share_bytes: u64) -> u64 {
        if self.keeper != Keeper::Phone {
            return share_bytes;
        }
        let guardians = journal.epoch.circle.guardians.len().max(1) as u64;
        let fitting_bytes = (self.limits.total_bytes_max / 2 / guardians).max(share_bytes / 2);
        let orphaned_bytes = journal.root.bytes - journal.used_bytes(self.limits);
        let most_bytes = (self.limits.total_bytes_max / 4 * 3 / guardians).max(fitting_bytes);
        share_bytes.min(fitting_bytes.saturating_add(orphaned_bytes)).min(most_bytes)
    }

    pub fn total_room_bytes(&self, rows: &Rows) -> u64 {
        self.total_left(rows, self.limits.total_bytes_max)
    }

    /// Whether the journal can take a commit, or a statement that an agreement may need.
    pub fn has_room_for_commit(&self, journal: &Journal, rows: &Rows) -> bool {
        // A phone chose its journals, while anyone can found one on a relay.
        if self.keeper != Keeper::Phone && journal.root.chain == 0 {
            return self.total_room_bytes(rows) > 0;
        }
        // A thief can fill three quarters, and one recovery may need the fourth. So each leaves
        // another for the next.
        let recoveries = journal.root.room.recoveries;
        self.total_left(rows, self.limits.reserved_bytes_max()) > 0
            && self.relay_left(journal, rows, SOURCES_MAX as u64, 0) > 0
            && self.is_chain_under(journal, rows, 4 * self.copies() + recoveries)
    }

    pub fn has_room_for_statement(
        &self,
        journal: &Journal,
        rows: &mut Rows,
        statement: &Statement,
    ) -> Result<bool> {
        Ok(self.has_room_for_commit(journal, rows)
            && (self.is_chain_under(journal, rows, 3)
                || match &statement.body {
                    Body::Proposal(proposal) => {
                        let poll = journal.poll(rows)?;
                        poll.approvals(proposal.id()) > 0
                            || self.for_proposal(proposal, &poll).is_chain_under(journal, rows, 3)
                    }
                    _ => !journal.is_shelved(statement.slot().section),
                }))
    }

    /// Whether a proposal that needs no yes may still be approved. A generation takes a yes to
    /// begin, so each may have a few beyond the first step, and an owner can clear up.
    pub fn may_approve_unasked(&self, journal: &Journal, rows: &Rows) -> bool {
        let young = journal.epoch.number - journal.epoch.generation < GENERATION_OPERATIONS_MIN;
        // The next guardian change must wrap the key of each epoch since the last.
        let epochs_max = if young { YOUNG_UNASKED_EPOCHS_MAX } else { UNASKED_EPOCHS_MAX };
        journal.epoch.number - journal.epoch.dealt < epochs_max
            && self.is_chain_under(journal, rows, if young { 3 } else { 2 })
    }

    fn is_chain_under(&self, journal: &Journal, rows: &Rows, quarters: u64) -> bool {
        // A new replica takes all commits before any fact, so each head in their closings waits in
        // a row that the guardians never had. It must still get to the end of their chain.
        let waiting_bytes = journal.root.waiting.saturating_mul(WAITING_ROW_BYTES_MIN);
        journal
            .size(rows)
            .chain_bytes
            .saturating_sub(waiting_bytes.saturating_add(self.spared_bytes))
            < (self.limits.chain_bytes_max / 4).saturating_mul(quarters)
    }

    /// What one journal may still take of a relay's room for that many `sources`, if its chain counts for
    /// `chain_bytes_min` at least. Whoever makes up an identity can recover it at will, so that must not raise this bound.
    fn relay_left(
        &self,
        journal: &Journal,
        rows: &Rows,
        sources: u64,
        chain_bytes_min: u64,
    ) -> u64 {
        if self.keeper == Keeper::Phone {
            return u64::MAX;
        }
        let chain_bytes_max = self.limits.chain_bytes_max.saturating_mul(self.copies());
        let fact_bytes_max = (Shares::of(self.limits).quota_bytes.saturating_mul(RELAY_QUOTAS))
            .saturating_add(STATEMENT_BYTES_MAX as u64)
            .saturating_mul(sources);
        let size = journal.size(rows);
        let chain_bytes = size.chain_bytes.max(chain_bytes_min);
        let over_bytes = chain_bytes.saturating_sub(chain_bytes_max);
        let fact_bytes_left = fact_bytes_max.saturating_sub(size.fact_bytes + over_bytes);
        fact_bytes_left.saturating_add(chain_bytes_max.saturating_sub(chain_bytes))
    }

    /// How many relays may each have taken their own fill of a journal's mailbox.
    fn copies(&self) -> u64 {
        if self.keeper == Keeper::RelayOfCell { CELL_RELAYS as u64 } else { 1 }
    }

    fn total_left(&self, rows: &Rows, most_bytes: u64) -> u64 {
        most_bytes.saturating_sub(self.held_bytes.saturating_add_signed(rows.growth_bytes()))
    }
}
