//! Taking goods from a twin: another relay of the same cell.
//!
//! A twin may have confirmed what it gives, so no quota and no bound keeps any of it out. Every signature is
//! still checked, or bad goods that got into one relay would spread to the others.

use super::{Quota, Taken};
use crate::Result;
use crate::journal::{Admission, Giver, Journal, Verdict};
use crate::rows::Rows;
use crate::statement::Statement;
use crate::wire::Message;

/// Takes one page of a twin's goods. `quota` only counts them against what phones may give later.
///
/// A receipt may come ahead of its facts within a page. Whatever else is dropped for want of what comes before it,
/// or is no goods, shows as [`has_missed`](Taken::has_missed).
pub(crate) fn take_from_twin(
    (journal, rows): (&mut Journal, &mut Rows),
    quota: Quota,
    goods: impl IntoIterator<Item = Message>,
) -> Result<Taken> {
    let (mut taken, mut early) = (Taken::default(), Vec::new());
    for message in goods {
        let verdict = match message {
            Message::Commit(number, beginning) => {
                journal.offer_beginning(rows, number, &beginning, || 1)?
            }
            Message::Statement(statement) | Message::Disown(statement) => {
                let verdict = take_statement(journal, rows, &statement)?;
                if verdict == Verdict::NeedsFacts {
                    early.push(statement);
                    continue;
                }
                verdict
            }
            Message::Word(word) => journal.offer_word(rows, word)?,
            Message::Run(run) => {
                let terms = Admission { from: Giver::Twin, ..quota.fact_terms(journal, rows) };
                let ids = run.ids(journal.id);
                let verdict = journal.offer_run(rows, run, ids, terms)?;
                taken.has_stored_facts |= verdict == Verdict::Stored;
                taken.is_forged |= verdict == Verdict::Refused;
                verdict
            }
            _ => {
                taken.has_missed = true;
                continue;
            }
        };
        taken.count(verdict);
    }
    for receipt in early {
        taken.count(take_statement(journal, rows, &receipt)?);
    }
    Ok(taken)
}

fn take_statement(
    journal: &mut Journal,
    rows: &mut Rows,
    statement: &Statement,
) -> Result<Verdict> {
    let verdict = journal.offer_twins_statement(rows, statement)?;
    if verdict == Verdict::Stored && statement.kind().is_agreement() {
        journal.try_commit(rows)?;
    }
    Ok(verdict)
}
