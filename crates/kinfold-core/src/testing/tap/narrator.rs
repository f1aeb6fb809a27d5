//! Frames in words, for transcripts that people read and compare.

use std::collections::BTreeMap;
use std::fmt::Debug;

use crate::chain::Beginning;
use crate::statement::{Body, Statement};
use crate::wire::{Header, Message};
use crate::{Lane, SeatKey};

/// Leaves out keys, hashes and versions, so that a transcript changes only when the protocol does.
#[derive(Default)]
pub struct Narrator {
    /// A seat is named for the first peer that sent a statement of it.
    authors: BTreeMap<SeatKey, String>,
}

impl Narrator {
    /// The messages of a frame from `sender`. Give it every frame, in order.
    pub fn tell(&mut self, sender: &str, frame: &[u8]) -> Vec<String> {
        let messages = Header::split(frame).map(|(_, messages)| messages).unwrap_or_default();
        let mut told = Vec::new();
        // The order of neighbouring statements of one kind depends on their authors' keys.
        for alike in messages.chunk_by(are_alike) {
            let start = told.len();
            told.extend(alike.iter().filter_map(|message| self.message(sender, message)));
            told[start..].sort();
        }
        told
    }

    fn message(&mut self, sender: &str, message: &Message) -> Option<String> {
        Some(match message {
            Message::For(_) | Message::ForKnown(_) => return None,
            Message::Ask(ask) if ask.detail.is_none() => "Ask(digest only)".into(),
            Message::Run(run) => {
                let what = match (run.base.is_some(), run.log.lane) {
                    (true, _) => "base",
                    (false, Lane::Main) => "facts",
                    (false, Lane::Bulk) => "chunks",
                };
                format!("Run({what} {}..{} of seat {})", run.first, run.last(), run.log.seat)
            }
            Message::Commit(_, it) if matches!(**it, Beginning::Genesis(_)) => "Genesis".into(),
            Message::Commit(number, _) => format!("Commit({number})"),
            Message::Statement(statement) => self.statement(sender, statement),
            other => name(other),
        })
    }

    fn statement(&mut self, sender: &str, Statement { author, body, .. }: &Statement) -> String {
        let author = self.authors.entry(*author).or_insert_with(|| sender.into());
        match body {
            Body::Vote { vote, .. } if vote.accept.is_some() => format!("Vote({author} accepts)"),
            Body::Vote { vote, .. } if vote.promise.is_some() => format!("Vote({author} promises)"),
            Body::Envelope(envelope) => format!("Envelope({author}, topic {})", envelope.topic.0),
            body => format!("{}({author})", name(body)),
        }
    }
}

fn are_alike(one: &Message, other: &Message) -> bool {
    matches!((one, other), (Message::Statement(one), Message::Statement(other))
        if one.slot().kind == other.slot().kind)
}

/// The name of an enum's variant.
fn name(value: &impl Debug) -> String {
    format!("{value:?}").chars().take_while(char::is_ascii_alphanumeric).collect()
}
