//! What a store of 0.7.0 or 0.6.0, in layout 3, needs as it is first opened.

use crate::Result;
use crate::journal::Journal;
use crate::node::Env;
use crate::proposal::{Change, ProposalId};
use crate::rows::Table;

/// For the waits that began under an earlier release, whose guardians asked for no consent.
pub(in crate::node) fn upgrade_waits(env: &mut Env, journal: &Journal) -> Result<()> {
    // A guardian noted there the mailboxes that might hold a cancel.
    for table in [Table::Missed, Table::Mailboxes] {
        let row = journal.key(table);
        if env.rows.first_bytes(&row, &row.clone().next())?.is_some() {
            env.rows.delete(&row)?;
        }
    }
    Ok(())
}

/// A metered guardian of 0.6.0 may have dropped the seal key of any deal that is open. So none of those
/// passes over a silent guardian.
pub(in crate::node) fn hold_open_deals(env: &mut Env, journal: &Journal) -> Result<()> {
    for (id, proposal) in journal.poll(&mut env.rows)?.proposals {
        if matches!(proposal.change(), Some(Change::Deal { .. }))
            && !env.waits_for_all(journal, id)?
        {
            let guardian = env.vault.guardian_mut(journal.id)?;
            guardian.hold_deal(journal.epoch.number, id.hash.short(), u64::MAX);
        }
    }
    Ok(())
}

impl Env {
    /// Whether deal `id` is one of those.
    pub(in crate::node) fn waits_for_all(&self, journal: &Journal, id: ProposalId) -> Result<bool> {
        let mut held = self.vault.record(journal.id)?.guardian.held_deals.iter();
        Ok(held.any(|it| (it.proposal, it.until_s) == (id.hash.short(), u64::MAX)))
    }
}

/// 0.6.0 did not mark a store that had only the first pages of a parcel. Rows come in order,
/// so such a store lacks the last of a journal's rows.
pub(in crate::node) fn mend_if_cut_short(env: &mut Env, journal: &mut Journal) -> Result<()> {
    let root = &journal.root;
    let needed = [
        (Table::Beginning, root.chain > 0),
        (Table::DataKey, root.local.newest_key.is_some()),
        (Table::Newest, root.local.indexed.places().next().is_some()),
    ];
    let needed = needed.into_iter().filter(|(_, is_needed)| *is_needed);
    let mut needed = Vec::from_iter(needed.map(|(table, _)| journal.key(table)));
    let runs =
        |tip: crate::journal::Place| journal.key(Table::Segment).index(tip.branch).number(tip.seq);
    needed.extend(journal.branches().last().map(|(tip, _)| runs(tip)));
    needed.extend(root.recent.last().map(|item| journal.slot_key(item.slot)));
    for start in needed {
        if env.rows.first_bytes(&start, &start.clone().end())?.is_none() {
            return env.make_again(journal);
        }
    }
    Ok(())
}

/// 0.6.0 kept any genesis that an old folder had.
pub(in crate::node) fn has_other_genesis(env: &Env, journal: &Journal) -> Result<bool> {
    let known = env.vault.record(journal.id)?.identity;
    Ok(journal.root.chain > 0 && known.is_some_and(|known| known != journal.epoch.identity))
}
