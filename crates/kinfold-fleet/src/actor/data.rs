//! Puts, deletes and reads.

use std::collections::{BTreeMap, VecDeque};
use std::io::Read;

use kinfold_core::limits::{CHUNK_BYTES, VALUE_BYTES_MAX};
use kinfold_core::{DiskError, Error, Head, Key, LogId, Node, Result, SaveState, Scope, Version};

use super::{Turn, tolerate};
use crate::history::{self, Event, ValueDigest};
use crate::script::Line;

const PAGE_KEYS: usize = 1024;

/// The saves that are not yet acknowledged. Those of one log are acknowledged in order.
#[derive(Clone, Debug, Default)]
pub(super) struct Saves {
    pending: BTreeMap<LogId, VecDeque<(Line, Head)>>,
    due: bool,
}

impl Saves {
    /// Puts a value of `bytes`, or deletes the key if there are none.
    pub(super) fn save(
        &mut self,
        turn: &mut Turn<'_>,
        line: Line,
        identity: &str,
        key: &str,
        bytes: Option<u64>,
    ) -> Result<(), DiskError> {
        let key = Key::from(key);
        let saved = turn.own_journal(identity).and_then(|_| match bytes {
            Some(bytes) => put(turn.node, &key, line, bytes),
            None => turn.node.delete(&key),
        });
        if let Some(head) = turn.answer(line, saved)? {
            self.pending.entry(head.log).or_default().push_back((line, head));
            turn.report(Event::Saved { line, fact: head.fact });
        }
        Ok(())
    }

    pub(super) fn recheck(&mut self) {
        self.due = !self.pending.is_empty();
    }

    pub(super) fn has_work(&self) -> bool {
        self.due
    }

    pub(super) fn advance(&mut self, turn: &mut Turn<'_>) -> Result<(), DiskError> {
        if !std::mem::take(&mut self.due) {
            return Ok(());
        }
        for saves in self.pending.values_mut() {
            while let Some(&(line, head)) = saves.front()
                && tolerate(turn.node.save_state(&head))? == Some(SaveState::Acknowledged)
            {
                saves.pop_front();
                turn.report(Event::Acked { line });
            }
        }
        // Collected afresh, because an emptied map would keep its first node allocated.
        let pending = std::mem::take(&mut self.pending).into_iter();
        self.pending = pending.filter(|(_, saves)| !saves.is_empty()).collect();
        Ok(())
    }
}

/// This replica's view of `identity`, as the answer to `line`.
pub(super) fn view(turn: &mut Turn<'_>, line: Line, identity: &str) -> Result<Event> {
    let view = turn.node.view(turn.journals.journal(identity)?)?;
    Ok(Event::View {
        line,
        identity: identity.into(),
        phone: turn.phone.into(),
        epoch: view.epoch,
        holds: view.holds,
        state: view.state,
        values: view.device.then(|| values(turn.node)).transpose()?,
    })
}

/// Reports every fact that this phone holds for others.
pub(super) fn report_held(turn: &mut Turn<'_>) -> Result<(), DiskError> {
    let own = turn.node.own_journal();
    for journal in turn.node.journals().into_iter().filter(|journal| Some(*journal) != own) {
        let facts = tolerate(turn.node.fact_ids(journal))?.unwrap_or_default();
        if !facts.is_empty() {
            turn.report(Event::Held { phone: turn.phone.into(), facts });
        }
    }
    Ok(())
}

/// The digests of each key's settled values.
pub(crate) fn values(node: &mut Node) -> Result<BTreeMap<String, Vec<String>>> {
    values_in(node, Scope::Settled)
}

/// The same in any scope.
pub(crate) fn values_in(node: &mut Node, scope: Scope) -> Result<BTreeMap<String, Vec<String>>> {
    let mut values = BTreeMap::<String, Vec<String>>::new();
    loop {
        let after = values.last_key_value().map(|(name, _)| name.as_str());
        let page = node.list("", "", after, PAGE_KEYS, scope)?;
        let last = page.len() < PAGE_KEYS;
        for entry in page {
            let digests = entry.versions.iter().map(|version| digest(node, version));
            values.insert(entry.key.name, digests.collect::<Result<_>>()?);
        }
        if last {
            return Ok(values);
        }
    }
}

fn put(node: &mut Node, key: &Key, line: Line, bytes: u64) -> Result<Head> {
    if bytes > VALUE_BYTES_MAX {
        return Err(Error::Invalid(format!("a value has at most {VALUE_BYTES_MAX} bytes")));
    }
    if bytes < CHUNK_BYTES as u64 {
        return node.put(key, &history::value(line, bytes as usize));
    }
    let (mut value, mut chunk) = (history::value_reader(line, bytes), vec![0; CHUNK_BYTES]);
    let mut upload = node.begin_put(key)?;
    loop {
        match value.read(&mut chunk).map_err(|error| Error::Invalid(error.to_string()))? {
            0 => return node.finish_put(upload),
            length => node.write(&mut upload, &chunk[..length])?,
        }
    }
}

fn digest(node: &mut Node, version: &Version) -> Result<String> {
    let (mut digest, mut index) = (ValueDigest::default(), 0);
    while let Some(chunk) = node.read_chunk(version, index)? {
        digest.update(&chunk);
        index += 1;
    }
    Ok(digest.finish())
}
