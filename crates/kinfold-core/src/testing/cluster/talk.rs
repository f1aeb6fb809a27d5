//! What an audit reads from one link between a phone and a relay.

use std::collections::{BTreeMap, BTreeSet};

use crate::ids::decode;
use crate::journal::{Journal, Segment};
use crate::limits::Limits;
use crate::rows::{RowKey, Rows, Table};
use crate::statement::{Body, Slot, Statement};
use crate::sync::{Access, Intake, Quota, Taken};
use crate::wire::{Header, Message, short_name};
use crate::{JournalId, PeerKey};

/// The frames of one link, in both directions.
#[derive(Default)]
pub(super) struct Talk {
    named: BTreeMap<[u8; 4], JournalId>,
    /// The journals of which `NeedsUpgrade` has ended all talk. `None` stands for all.
    ended: BTreeSet<Option<JournalId>>,
}

impl Talk {
    /// A frame's header, and each message with its journal.
    pub fn read(&mut self, frame: &[u8]) -> Option<(Header, Vec<(JournalId, Message)>)> {
        let ((header, messages), mut id, mut read) = (Header::split(frame)?, None, Vec::new());
        for message in messages {
            match message {
                Message::For(new) => {
                    self.named.entry(short_name(new)).or_insert(new);
                    id = Some(new);
                }
                Message::ForKnown(name) => id = self.named.get(&name).copied(),
                Message::NeedsUpgrade(_) => drop(self.ended.insert(id)),
                message => read.extend(id.map(|id| (id, message))),
            }
        }
        Some((header, read))
    }

    pub fn has_ended(&self, id: JournalId) -> bool {
        self.ended.contains(&None) || self.ended.contains(&Some(id))
    }
}

/// What a mailbox would make of encoded goods from a member. It is changed, so give it a copy.
pub(super) fn offer((mut journal, mut rows): (Journal, Rows), goods: &[u8]) -> Option<Taken> {
    let (limits, message) = (Limits::relay(), Message::read(goods)?.0);
    if message.as_ref().is_some_and(|goods| is_set_aside(&journal, &mut rows, goods)) {
        return None;
    }
    let early = message.as_ref().and_then(|goods| early_receipt(&journal, &mut rows, goods));
    let intake = Intake {
        journal: &mut journal,
        rows: &mut rows,
        quota: Quota::of_relay(&limits, 0),
        peer: PeerKey::default(),
        access: Access::Full,
        parked: &mut Vec::new(),
        allocate: &mut || 1,
        phone: None,
    };
    let mut taken = intake.take(message).ok()?;
    // The intake passes it over for one with a higher version. With its facts, it may yet replace that (R3).
    taken.early.extend(early.filter(|_| taken.refused == 0 && taken.early.is_empty()));
    Some(taken)
}

/// The slot and version of `goods`, if they are a receipt whose facts a living journal lacks.
fn early_receipt(journal: &Journal, rows: &mut Rows, goods: &Message) -> Option<(Slot, u64)> {
    let Message::Statement(receipt @ Statement { body: Body::Receipt { heads, .. }, .. }) = goods
    else {
        return None;
    };
    let is_early = !journal.epoch.has_ended() && !journal.not_held(rows, heads).ok()?.is_empty();
    is_early.then(|| (receipt.slot(), receipt.version))
}

/// Whether `goods` are among the rows that wait for a refill. One frame can bring them and start that refill.
fn is_set_aside(journal: &Journal, rows: &mut Rows, goods: &Message) -> bool {
    let mut has_row = |table, is_it: &dyn Fn(&[u8]) -> bool| {
        journal.tails().any(|tail| {
            let (from, mut is_found) = (RowKey::new(tail, table), false);
            let visited = rows.visit(&from, &from.clone().end(), &mut |_, row| {
                is_found = is_it(row);
                !is_found
            });
            visited.is_ok() && is_found
        })
    };
    match goods {
        Message::Run(run) => has_row(Table::Segment, &|row| {
            decode(row).is_some_and(|it: Segment| it.run.signature == run.signature)
        }),
        // The open agreement does not wait, so the mailbox itself must have that.
        Message::Statement(statement) if journal.is_shelved(statement.slot().section) => {
            has_row(Table::Statement, &|row| decode(row).as_ref() == Some(statement))
        }
        _ => false,
    }
}
