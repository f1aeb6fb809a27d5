//! What a link does once one side has sent a message that the other does not know.
//!
//! That message may have been a warning, so nothing else about its journal is believed on this
//! link. Other journals go on. A message that names no journal may concern any, and fails them all.

use std::collections::BTreeMap;

use super::Batch;
use crate::JournalId;
use crate::limits::LINK_CHANNELS_MAX;
use crate::wire::{Message, Side};

/// The journals that have failed on one link, each with the side that needs an upgrade, as a message
/// from the peer would name it.
#[derive(Default)]
pub(super) struct Mismatches(BTreeMap<Option<JournalId>, Side>);

/// What became of the batches of a frame.
#[derive(Default)]
pub(super) struct Sifted {
    /// That of a failed journal holds [`Message::NeedsUpgrade`] and nothing else.
    pub batches: Vec<Batch>,
    pub replies: Vec<(Option<JournalId>, Message)>,
}

impl Mismatches {
    /// Whether the link has failed this journal.
    pub fn has(&self, id: JournalId) -> bool {
        self.older(Some(id)).is_some()
    }

    /// `named` are all journals of the link. Returns `None` if too many have failed to remember.
    pub fn sift(
        &mut self,
        batches: Vec<Batch>,
        named: impl Iterator<Item = JournalId> + Clone,
    ) -> Option<Sifted> {
        let mut sifted = Sifted::default();
        for (id, messages) in batches {
            let known = self.older(id);
            let said = messages.iter().find_map(|message| match message {
                Message::NeedsUpgrade(older) => Some(*older),
                _ => None,
            });
            let Some(older) = known.or(said) else {
                sifted.batches.push((id, messages));
                continue;
            };
            let is_news = known.is_none();
            self.0.extend(is_news.then_some((id, older)));
            // No reply is answered in turn, and no question is left open.
            let asks = messages.iter().any(|it| matches!(it, Message::Ask(_) | Message::Seek(_)));
            if asks || (is_news && older == Side::Receiver) {
                sifted.replies.push((id, Message::NeedsUpgrade(older.other())));
            }
            let all = (id.is_none() && is_news).then(|| named.clone()).into_iter().flatten();
            let told = id.into_iter().chain(all);
            sifted.batches.extend(told.map(|id| (Some(id), vec![Message::NeedsUpgrade(older)])));
        }
        (self.0.len() <= 2 * LINK_CHANNELS_MAX).then_some(sifted)
    }

    fn older(&self, id: Option<JournalId>) -> Option<Side> {
        self.0.get(&id).or(self.0.get(&None)).copied()
    }
}
