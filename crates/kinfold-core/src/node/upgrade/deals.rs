//! The guardian changes that began under an earlier release, whose leavers may never give handovers.

use crate::journal::Journal;
use crate::node::Guardian;
use crate::proposal::Change;
use crate::{Result, Role};

/// Nothing in a deal names its release. So each one counts as old that is committed or open by the end
/// of a guardian's first full fetch after the upgrade.
pub(in crate::node) fn note_old(guardian: &mut Guardian, journal: &Journal) -> Result<()> {
    let home = &mut *guardian.home;
    let record = home.keeper.record(journal.id)?;
    let noted = &record.guardian;
    let has_roster = guardian.heard.has_fetched && journal.root.chain > 0;
    if !noted.may_find_old_deals || !has_roster || record.role == Role::Device {
        return Ok(());
    }
    let proposals = journal.poll(&mut home.rows)?.proposals;
    let is_open = proposals.values().any(|it| matches!(it.change(), Some(Change::Deal { .. })));
    let last = if is_open { journal.epoch.number + 1 } else { journal.epoch.dealt };
    if last > noted.old_deals_up_to || guardian.heard.has_drained {
        let noted = &mut home.keeper.record_mut(journal.id)?.guardian;
        noted.old_deals_up_to = noted.old_deals_up_to.max(last);
        noted.may_find_old_deals = !guardian.heard.has_drained;
    }
    Ok(())
}
