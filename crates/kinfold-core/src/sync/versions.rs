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

    pub fn len(&self) -> usize {
        self.0.len()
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

#[cfg(test)]
mod tests {
    use super::*;

    const IDS: [JournalId; 2] = [JournalId([1; 32]), JournalId([2; 32])];
    const UNKNOWN: Message = Message::NeedsUpgrade(Side::Receiver);

    /// The batches and the replies, each under its journal's first byte.
    fn sift(link: &mut Mismatches, batches: Vec<Batch>) -> [String; 2] {
        let Sifted { batches, replies } = link.sift(batches, IDS.into_iter()).unwrap();
        let name = |id: Option<JournalId>| id.map_or(0, |id| id.0[0]);
        let batches = batches.iter().map(|(id, it)| format!("{} {it:?} ", name(*id)));
        [
            batches.collect(),
            replies.iter().map(|(id, it)| format!("{} {it:?} ", name(*id))).collect(),
        ]
    }

    #[test]
    fn nothing_beside_or_after_an_unknown_message_is_believed() {
        let (link, holds) = (&mut Mismatches::default(), || Message::Holds([0; 8]));
        let first =
            vec![(Some(IDS[0]), vec![holds(), UNKNOWN]), (Some(IDS[1]), vec![Message::Missed])];
        assert_eq!(
            sift(link, first),
            ["1 [NeedsUpgrade(Receiver)] 2 [Missed] ", "1 NeedsUpgrade(Sender) "]
        );
        assert_eq!(
            sift(link, vec![(Some(IDS[0]), vec![holds()])]),
            ["1 [NeedsUpgrade(Receiver)] ", ""]
        );
    }

    #[test]
    fn one_that_names_no_journal_fails_them_all() {
        let link = &mut Mismatches::default();
        assert_eq!(
            sift(link, vec![(None, vec![UNKNOWN])]),
            ["1 [NeedsUpgrade(Receiver)] 2 [NeedsUpgrade(Receiver)] ", "0 NeedsUpgrade(Sender) "]
        );
        assert!(link.has(JournalId([3; 32])));
    }

    #[test]
    fn a_peer_cannot_make_it_remember_journals_without_end() {
        let batch = |number| (Some(JournalId(crate::Hash::of("id", &number).0)), vec![UNKNOWN]);
        let batches = (0..=2 * LINK_CHANNELS_MAX).map(batch).collect();
        assert!(Mismatches::default().sift(batches, IDS.into_iter()).is_none());
    }
}
