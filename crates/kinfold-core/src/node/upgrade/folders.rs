//! Mending a damaged or old data folder of 0.6.0 or 0.5.0.

use std::collections::BTreeMap;

use crate::fact::Run;
use crate::journal::{Journal, Segment};
use crate::node::Repairer;
use crate::node::env::standing::Repair;
use crate::node::owner::values::body::Envelope;
use crate::node::repair::unrecorded::retain;
use crate::rows::Table;
use crate::{Head, LogId, Result};

/// What a guardian has vouched for, by which its closings in an earlier release's folder are judged.
///
/// Such a release noted neither what a change signed nor any closing but the last. So the folder may be
/// from a crash, after which the guardian went on from a backup and gave more receipts in that epoch.
#[derive(Default)]
pub(in crate::node) struct Vouched {
    /// The epoch of the vault's closing.
    closed: u64,
    heads: Vec<Head>,
    /// By log and epoch: the last position of a fact up to those heads that may have existed by then.
    last: BTreeMap<(LogId, u64), u64>,
}

impl Vouched {
    /// Whether the vault has built on `epoch`, and a closing with `heads` names all that the guardian
    /// may have given a receipt for in it.
    pub fn is_named_by(&self, epoch: u64, heads: &[Head]) -> bool {
        let mut early = self.last.iter().filter(|((_, since), _)| *since <= epoch);
        epoch < self.closed
            && early.all(|(&(log, _), &seq)| {
                let mut forks = self.heads.iter().filter(|it| it.log == log);
                match forks.clone().count() {
                    1 => heads.iter().any(|it| it.log == log && it.seq >= seq),
                    _ => forks.all(|it| heads.contains(it)),
                }
            })
    }

    fn add(&mut self, run: &Run) {
        let ends = self.heads.iter().filter(|it| it.log == run.log).map(|it| it.seq);
        let end = ends.max().unwrap_or(0);
        for (seq, body) in (run.first..=end).zip(&run.bodies) {
            // Key `e + 1` is that of epoch `e`.
            let key = Envelope::split(body.bytes()).map(|(it, _)| it.key_number.saturating_sub(1));
            let since = key.or(run.base.as_ref().map(|base| base.epoch)).unwrap_or(0);
            let last = self.last.entry((run.log, since)).or_default();
            *last = seq.max(*last);
        }
    }
}

impl Repairer<'_> {
    /// Parks the rows that a repair of 0.6.0 had yet to take in.
    pub(in crate::node) fn park_old_repairs(&mut self) -> Result<()> {
        for Repair { journal, old } in std::mem::take(&mut self.env.totals.repairs) {
            old.map(|old| self.env.park(journal, old)).transpose()?;
            self.env.list_repair(journal);
        }
        Ok(())
    }

    /// It lets no closing stand unless the folder is an earlier release's, and holds all those facts.
    pub(in crate::node) fn vouched(&mut self, journal: &Journal) -> Result<Vouched> {
        let guardian = &self.env.vault.record(journal.id)?.guardian;
        let closed = guardian.closing.as_ref().filter(|_| self.env.vault.has_old_binding());
        let Some(closed) = closed.map(|closing| closing.epoch) else {
            return Ok(Vouched::default());
        };
        let mut lacking = guardian.held.clone();
        let mut vouched = Vouched { closed, heads: lacking.clone(), last: BTreeMap::new() };
        for number in self.prefixes(journal)? {
            retain(&mut self.env.rows, number, Table::Segment, |it: Segment| {
                lacking.retain(|head| !it.index.ids.contains(&head.fact));
                vouched.add(&it.run);
                true
            })?;
        }
        Ok(if lacking.is_empty() { vouched } else { Vouched::default() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::crypto::Signature;
    use crate::fact::FactBody;
    use crate::ids::encode;
    use crate::{FactId, Lane};

    #[test]
    fn a_closing_stands_only_if_it_names_each_vouched_fact_of_its_epoch() {
        let (log, fact) = (LogId { seat: 0, stream: 0, lane: Lane::Main }, FactId::default());
        let head = |seq| Head { log, seq, fact };
        let body = |key_number| FactBody::Held(encode(&Envelope { key_number, chunk: false }));
        let (bodies, parents, signature) =
            ([1, 1, 2].map(body).into(), Vec::new(), Signature::NONE);
        let mut vouched = Vouched { closed: 1, heads: vec![head(3)], ..Vouched::default() };
        vouched.add(&Run { log, first: 1, previous: fact, parents, base: None, bodies, signature });
        assert_eq!([1, 2, 3].map(|seq| vouched.is_named_by(0, &[head(seq)])), [false, true, true]);
        assert!(!vouched.is_named_by(0, &[]) && !vouched.is_named_by(1, &[head(3)]));
    }
}
