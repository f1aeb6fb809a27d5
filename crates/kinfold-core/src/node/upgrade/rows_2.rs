//! Bringing a store that 0.5.0 wrote, in layout 2, up to today's layout.

use serde::Deserialize;

use crate::journal::Journal;
use crate::node::{Env, Totals};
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
pub(in crate::node) fn migrate(env: &mut Env) -> Result<()> {
    let key = RowKey::new(0, Table::Totals);
    let numbers = env.rows.get::<Totals2>(&key)?.map_or(0, |totals| totals.numbers);
    env.totals = Totals { numbers, is_untidy: true, ..env.totals.clone() };
    for_each_root(env, |env, id| {
        env.totals.bytes += Journal::migrate_from_2(&mut env.rows, id)?.total_bytes();
        Ok(())
    })?;
    env.rows.put(&key, &env.totals)
}

/// Whether a store that 0.5.0 wrote has no roster with this phone. Only later releases
/// encrypt their last change, which shows whose it is.
pub(in crate::node) fn is_another_phones_store(env: &mut Env) -> Result<bool> {
    let mut is_foreign = env.totals.repairs.is_empty();
    let phone = env.vault.phone().public();
    for_each_root(env, |env, id| {
        let epoch = Journal::load(&mut env.rows, id)?.epoch;
        is_foreign &= epoch.seats().all(|(_, seat)| seat.phone().0 != phone);
        Ok(())
    })?;
    Ok(is_foreign)
}

/// Visits each stored journal. A key that names no journal is
/// damage, and the repair writes all of them afresh.
fn for_each_root(
    env: &mut Env,
    mut visit: impl FnMut(&mut Env, JournalId) -> Result<()>,
) -> Result<()> {
    let roots = RowKey::new(0, Table::Root);
    let (mut from, to) = (roots.clone(), roots.clone().end());
    while let Some((key, ())) = env.rows.scan(&from, &to, 1)?.pop() {
        let id = key.after(&roots).try_into().map_err(|_| unreadable())?;
        visit(env, JournalId(id))?;
        from = key.end();
    }
    Ok(())
}
