//! What a later release might add: a kind of statement, a hint, and a message that is no hint.
//!
//! Nothing outside this module knows any of them, so every other phone and relay plays an older peer.

use serde::{Deserialize, Serialize};

use crate::ids::encode_into;
use crate::limits::TOPICS_MAX;
use crate::statement::{Item, Letter, Section, Statement, Topic};
use crate::wire::Unfinished;
use crate::{JournalId, Node, Result, Role};

/// The number of a kind of message that no release has.
const KIND: u32 = 1000;

#[derive(Serialize, Deserialize)]
struct Greeting(String);

impl Letter for Greeting {
    const TOPIC: Topic = Topic(TOPICS_MAX - 1);
    const AUTHORS: &[Role] = &[Role::Device, Role::Guardian, Role::Friend];
}

/// Signs a greeting in place of the phone's last one. Returns whether it could: like any statement,
/// it needs a seat, and a peer's answer in this wake (R15).
pub fn greet(node: &mut Node, journal: JournalId, text: &str) -> Result<bool> {
    node.with(journal, |node, journal| {
        let record = node.env.vault.record(journal.id)?;
        let has_caught_up = !record.is_behind() && node.heard(journal.id).has_fetched;
        let Some((_, seat)) = record.seat_in(&journal.epoch).filter(|_| has_caught_up) else {
            return Ok(false);
        };
        node.env.say(journal, seat, 0, Greeting(text.into()).body()).map(|_| true)
    })
}

/// The greetings that the phone holds.
pub fn greetings(node: &mut Node, journal: JournalId) -> Result<Vec<String>> {
    node.with(journal, |node, journal| {
        let letters = journal.letters::<Greeting>(&mut node.env.rows, None)?;
        Ok(letters.into_iter().map(|(_, Greeting(text))| text).collect())
    })
}

/// Sends a message of the new kind on each link that has the journal open. Returns on how many.
pub fn send(node: &mut Node, journal: JournalId, is_hint: bool) -> usize {
    let links = node.net.links.values_mut().filter(|link| link.journals.contains(&journal));
    let sent = links.map(|link| {
        let out = link.session.writer(journal);
        let message = Unfinished::begin(out);
        encode_into(out, &(KIND, "fields that only a later release can read"));
        message.finish(out, is_hint);
    });
    sent.count()
}

/// The kind, author and version of each standing statement that the phone holds, known or not.
pub fn standing(node: &mut Node, journal: JournalId) -> Result<Vec<String>> {
    node.with(journal, |node, journal| {
        let rows = &mut node.env.rows;
        let describe = |item: Item| {
            let Statement { author, version, .. } = rows.need(&journal.slot_key(item.slot))?;
            Ok(format!("{:?} of {author:?} v{version}", item.slot.kind))
        };
        let items = journal.root.recent.iter().filter(|it| it.slot.section == Section::STANDING);
        items.copied().map(describe).collect()
    })
}
