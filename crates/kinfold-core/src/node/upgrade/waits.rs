//! The waits that began under an earlier release, whose guardians asked for no consent.

use crate::Result;
use crate::journal::Journal;
use crate::node::Home;
use crate::rows::Table;

pub(in crate::node) fn upgrade(home: &mut Home, journal: &Journal) -> Result<()> {
    // A guardian noted there the mailboxes that might hold a cancel.
    for table in [Table::Missed, Table::Mailboxes] {
        let row = journal.key(table);
        if home.rows.first_bytes(&row, &row.clone().next())?.is_some() {
            home.rows.delete(&row)?;
        }
    }
    // Guardians may have approved the end of a wait that is over, so a cancel of it is late.
    let waiting = journal.root.compactions.waiting.iter();
    let over = waiting.filter(|it| it.left_s(home.steady_s()) == 0).map(|it| it.epoch).max();
    if over.is_some() && home.device(journal).is_some() {
        home.keeper.record_mut(journal.id)?.device.consenting.signed_up_to = over;
    }
    Ok(())
}
