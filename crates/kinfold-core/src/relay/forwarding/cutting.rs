//! Which bytes of a frame are for which cell. It decodes no message about a journal.

use std::collections::BTreeMap;

use crate::layout::Layout;
use crate::limits::FRAME_MESSAGES_MAX;
use crate::relay::Cell;
use crate::wire::{Message, Scales};

/// The messages of one frame.
#[derive(Default)]
pub(super) struct Cut<'a> {
    /// Those about no journal, which come first.
    pub general: Vec<Message>,
    pub cells: BTreeMap<Cell, Part<'a>>,
}

/// One cell's share, in the frame's order.
#[derive(Default)]
pub(super) struct Part<'a> {
    /// Each names a journal, and goes on with the messages about it.
    pub batches: Vec<&'a [u8]>,
}

/// Decodes the messages about no journal at the start of `messages`, and returns them with the rest.
pub(super) fn split_general(mut messages: &[u8]) -> Option<(Vec<Message>, &[u8])> {
    let (mut general, mut scales) = (Vec::new(), Scales::default());
    while !messages.is_empty() && Message::skip(messages)?.0.is_none() {
        let message;
        (message, messages) = scales.read(messages)?;
        general.extend(message);
    }
    Some((general, messages))
}

/// `None` if the messages are malformed.
pub(super) fn cut<'a>(messages: &'a [u8], layout: &Layout) -> Option<Cut<'a>> {
    let (general, mut rest) = split_general(messages)?;
    let mut cut = Cut { general, ..Cut::default() };
    let mut open: Option<(Cell, &[u8])> = None;
    for _ in 0..=FRAME_MESSAGES_MAX {
        let next = if rest.is_empty() { None } else { Some(Message::skip(rest)?) };
        if next.is_none_or(|(named, _)| named.is_some()) {
            if let Some((cell, start)) = open.take() {
                cut.cells.entry(cell).or_default().batches.push(&start[..start.len() - rest.len()]);
            }
            // A short name has the bytes that pick the partition, so a front keeps no names.
            open = next.and_then(|(named, _)| Some((cell_of(named?, layout), rest)));
        }
        let Some((_, after)) = next else { return Some(cut) };
        rest = after;
    }
    None
}

fn cell_of(name: [u8; 4], layout: &Layout) -> Cell {
    layout.cell_of(&std::array::from_fn(|at| name.get(at).copied().unwrap_or(0)))
}

impl Part<'_> {
    /// Writes the same names, each with `word` in place of its messages.
    pub fn answer_each(&self, word: &Message, out: &mut Vec<u8>) {
        for batch in &self.batches {
            let rest = Message::skip(batch).map_or(0, |(_, rest)| rest.len());
            out.extend_from_slice(&batch[..batch.len() - rest]);
            word.write(out);
        }
    }
}
