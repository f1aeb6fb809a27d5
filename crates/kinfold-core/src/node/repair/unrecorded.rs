//! Keeping in whatever the vault never recorded (R13).
//!
//! A phone writes its store and then its vault. A data folder from between the two holds a change
//! that never left. If that folder is set aside, the phone goes on to say other things, and the
//! folder may come back at any time. Its change must never leave then.
//!
//! The vault cannot list all changes that it has had. But only a folder's last change can have
//! missed it, so a folder that is behind gives up all that its last change signed. That costs no
//! more than a lost folder does: what did leave comes back from the vault or from a peer.

use crate::chain::Beginning;
use crate::journal::{Journal, Segment};
use crate::node::env::binding::{Doubt, Landmarks};
use crate::node::env::record::Record;
use crate::node::{Repairer, owner};
use crate::rows::{RowKey, Rows, Table};
use crate::statement::{Kind, Statement};
use crate::{Head, Result};

/// What tells the statements that have surely reached the vault from the others.
struct Sieve<'a> {
    record: &'a Record,
    landmarks: Option<&'a Landmarks>,
    /// The seats of the folder's last change, and their last version before it.
    doubt: Option<&'a Doubt>,
    /// Nothing says what the last change signed.
    is_unbound: bool,
    /// Whether a closing of an epoch with these heads stands, though the last change may have signed it.
    stands: &'a dyn Fn(u64, &[Head]) -> bool,
    /// How many of the genesis and commits the folder keeps.
    chain: u64,
}

impl Sieve<'_> {
    /// Whether a statement, or the commit that holds it, must go.
    fn is_unrecorded(&self, statement: &Statement) -> bool {
        let guardian = &self.record.guardian;
        let is_last = |(seats, before): &Doubt| {
            let stands =
                statement.closing().is_some_and(|it| (self.stands)(statement.epoch, &it.heads));
            seats.contains(&statement.author) && statement.version > *before && !stands
        };
        // These could help a proposal or a fact that the phone never helped, whatever their versions.
        let is_open = match statement.slot().kind {
            Kind::Vote | Kind::Closing => statement.epoch + 1 >= self.chain,
            Kind::KeyShares => statement.epoch >= self.chain,
            // It does not name its deal, which may have lost. That one's dealer must not get the share.
            Kind::Handover => true,
            // The phone may have closed the epoch without its facts.
            Kind::Receipt => self.is_unbound,
            _ => false,
        };
        let is_own = self.record.seats.contains(&statement.author);
        let is_in_vault = guardian.vote.iter().chain(&guardian.closing).any(|it| it == statement)
            || self.landmarks.is_some_and(|it| it.has_closing(statement));
        !is_in_vault
            && (self.record.may_be_unrecorded(statement)
                || self.doubt.is_some_and(is_last)
                || (is_own && is_open))
    }
}

impl Repairer<'_> {
    /// Deletes what may be unsaid from a data folder that is not the vault's latest. The journal is
    /// then made again from the rest, as if damage had hit those rows.
    pub(in crate::node) fn unsay(
        &mut self,
        journal: &mut Journal,
        doubt: Option<&Doubt>,
    ) -> Result<()> {
        let prefixes = self.prefixes(journal)?;
        let vouched = self.vouched(journal)?;
        let stands = &|epoch, heads: &[Head]| vouched.is_named_by(epoch, heads);
        let (record, rows) = (self.env.vault.record(journal.id)?, &mut self.env.rows);
        // 0.6.0 may have gone on from such a genesis, and saved under its key.
        let has_gone_on = self.env.vault.has_old_binding() && record.identity.is_some();
        let astray = has_gone_on.then(|| RowKey::of_astray_key(journal.id));
        let (landmarks, is_unbound) =
            (self.env.vault.landmarks(journal.id), self.env.vault.had_no_binding());
        let (mut sieve, mut has_cut) =
            (Sieve { record, landmarks, doubt, is_unbound, stands, chain: u64::MAX }, false);
        let mut chain = 0;
        for &number in &prefixes {
            has_cut |= drop_other_genesis(rows, record, number, astray.as_ref())?;
            has_cut |= retain(rows, number, Table::Beginning, |beginning| {
                let closings = match &beginning {
                    Beginning::Commit(commit) => &commit.closings[..],
                    Beginning::Genesis(_) => &[],
                };
                let is_kept = !closings.iter().any(|closing| sieve.is_unrecorded(closing));
                if is_kept {
                    chain = chain.max(closings.first().map_or(1, |closing| closing.epoch + 2));
                }
                is_kept
            })?;
        }
        sieve.chain = chain;
        for &number in &prefixes {
            has_cut |= retain(rows, number, Table::Statement, |it| !sieve.is_unrecorded(&it))?;
        }
        if has_cut { self.env.make_again(journal) } else { Ok(()) }
    }
}

/// Deletes a genesis that the vault never knew, with its keys and the saves under them, none of
/// which has returned. The draft's own saves are under key 0, and stay. With `astray`, all saves
/// stay, and their key goes into that row.
fn drop_other_genesis(
    rows: &mut Rows,
    record: &Record,
    number: u64,
    astray: Option<&RowKey>,
) -> Result<bool> {
    let row = RowKey::new(number, Table::Beginning).number(0);
    let Some(Beginning::Genesis(genesis)) = rows.get(&row)? else { return Ok(false) };
    // A vault that was put back may be from before the genesis.
    if record.identity.map_or(record.is_stale(), |identity| identity == genesis.identity()) {
        return Ok(false);
    }
    let later_keys = RowKey::new(number, Table::DataKey).number(1);
    if let Some((row, key)) = astray.zip(rows.get::<Vec<u8>>(&later_keys)?) {
        rows.put(row, &key)?;
    }
    rows.delete_range(&later_keys, &RowKey::new(number, Table::WrapKey).end())?;
    rows.delete_range(&row, &row.clone().next())?;
    retain(rows, number, Table::Statement, |_: Statement| false)?;
    let is_kept = |it: Segment| astray.is_some() || owner::is_drafted(&it.run);
    retain(rows, number, Table::Segment, is_kept)?;
    Ok(true)
}

/// Deletes the rows of a table for which `keeps` fails, and says whether there were any.
pub(in crate::node) fn retain<T: serde::de::DeserializeOwned>(
    rows: &mut Rows,
    number: u64,
    table: Table,
    mut keeps: impl FnMut(T) -> bool,
) -> Result<bool> {
    let (mut from, mut has_cut) = (RowKey::new(number, table), false);
    let to = from.clone().end();
    while let Some((key, value)) = rows.scan(&from, &to, 1)?.pop() {
        from = key.clone().next();
        if !keeps(value) {
            rows.delete_range(&key, &from)?;
            has_cut = true;
        }
    }
    Ok(has_cut)
}
