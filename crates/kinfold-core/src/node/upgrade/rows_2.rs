//! Bringing a store that 0.5.0 wrote, in layout 2, up to today's layout.

use serde::Deserialize;

use crate::journal::Journal;
use crate::node::{Home, Totals};
use crate::rows::{RowKey, Table, unreadable};
use crate::{JournalId, Result};

/// The totals as 0.5.0 stored them. This type is frozen.
#[derive(Deserialize)]
struct Totals2 {
    numbers: u64,
    _bytes: u64,
    _scrubbed_s: u64,
    _scrub_from: Vec<u8>,
}

/// Rewrites a few rows for each journal, which takes a phone milliseconds. It lands whole with
/// the next commit, or not at all.
pub(in crate::node) fn migrate(home: &mut Home) -> Result<()> {
    let key = RowKey::new(0, Table::Totals);
    let numbers = home.rows.get::<Totals2>(&key)?.map_or(0, |totals| totals.numbers);
    home.totals = Totals { numbers, is_untidy: true, ..home.totals.clone() };
    for_each_root(home, |home, id| {
        home.totals.bytes += Journal::migrate_from_2(&mut home.rows, id)?.total_bytes();
        Ok(())
    })?;
    home.rows.put(&key, &home.totals)
}

/// Whether a store that 0.5.0 wrote has no roster with this phone. Only later releases
/// encrypt their last change, which shows whose it is.
pub(in crate::node) fn is_another_phones_store(home: &mut Home) -> Result<bool> {
    let mut is_foreign = home.totals.repairs.is_empty();
    let phone = home.keeper.phone().public();
    for_each_root(home, |home, id| {
        let epoch = Journal::load(&mut home.rows, id)?.epoch;
        is_foreign &= epoch.seats().all(|(_, seat)| seat.phone().0 != phone);
        Ok(())
    })?;
    Ok(is_foreign)
}

/// Visits each stored journal. A key that names no journal is
/// damage, and the repair writes all of them afresh.
fn for_each_root(
    home: &mut Home,
    mut visit: impl FnMut(&mut Home, JournalId) -> Result<()>,
) -> Result<()> {
    let roots = RowKey::new(0, Table::Root);
    let (mut from, to) = (roots.clone(), roots.clone().end());
    while let Some((key, ())) = home.rows.scan(&from, &to, 1)?.pop() {
        let id = key.after(&roots).try_into().map_err(|_| unreadable())?;
        visit(home, JournalId(id))?;
        from = key.end();
    }
    Ok(())
}
