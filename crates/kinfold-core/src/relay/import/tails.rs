//! The facts that waited in an old mailbox for a refill. It may have the only copy of those.

use crate::journal::{Journal, Segment};
use crate::relay::forgetting::still_forgotten;
use crate::relay::mailbox::is_sound;
use crate::rows::{RowKey, Rows, Table};
use crate::wire::Message;
use crate::{Head, Result};

/// They lie by branch, and one may follow from another's. Each further import offers them again.
const PASSES: usize = 2;

pub(super) struct Tails {
    /// Where to go on in each tail that is still to be offered, the next last.
    left: Vec<(RowKey, RowKey)>,
    /// The acknowledged facts that the mailbox had let go, and the last fact of each run that was offered.
    heads: Vec<Head>,
}

impl Tails {
    pub fn new((journal, rows): (&Journal, &mut Rows)) -> Result<Self> {
        let tables = journal.tails().map(|tail| RowKey::new(tail, Table::Segment));
        let once = Vec::from_iter(tables.map(|table| (table.clone(), table.end())));
        Ok(Self { left: vec![once; PASSES].concat(), heads: still_forgotten(journal, rows)? })
    }

    /// One run.
    pub fn next_messages(&mut self, rows: &mut Rows) -> Result<Option<Vec<u8>>> {
        while let Some((from, to)) = self.left.pop() {
            let Some((key, Segment { index, run })) = rows.scan(&from, &to, 1)?.pop() else {
                continue;
            };
            self.left.push((key.next(), to));
            // A fact is held only with all before it.
            self.heads.retain(|it| it.fact != run.previous);
            let last = index.ids.last().map(|&fact| Head { log: run.log, seq: run.last(), fact });
            self.heads.extend(last.filter(|it| !self.heads.contains(it)));
            let mut messages = Vec::new();
            is_sound(&run).then(|| Message::Run(run).write(&mut messages));
            return Ok(Some(messages));
        }
        Ok(None)
    }

    /// What a cell must hold besides the journal's tips, to have all that the mailbox stood for.
    pub fn heads(&self) -> &[Head] {
        &self.heads
    }
}
