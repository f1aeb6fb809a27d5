//! The guardians' daily words in a frame.

use super::messages;
use crate::crypto::Signature;
use crate::wire::{Header, Message};
use crate::word::{Dated, Word};
use crate::{JournalId, SeatKey};

/// A guardian's word that it had not closed an epoch at some time.
#[derive(Clone, Copy, Debug)]
pub struct DailyWord {
    /// The guardian's seat.
    pub guardian: SeatKey,
    /// The epoch.
    pub epoch: u64,
    /// The time.
    pub wall_s: u64,
    version: u64,
    signature: Signature,
}

/// Those of `journal`.
pub fn words(frame: &[u8], journal: JournalId) -> Vec<DailyWord> {
    let read = |message| {
        let Message::Word(Word { guardian, epoch, dated, signature }) = message else {
            return None;
        };
        let Dated { version, wall_s } = dated;
        Some(DailyWord { guardian, epoch, wall_s, version, signature })
    };
    messages(frame, journal).filter_map(read).collect()
}

/// The dates that a relay gives as it asks for words.
pub fn wanted_dates_s(frame: &[u8], journal: JournalId) -> Vec<u64> {
    let read = |it| if let Message::WordWanted(it) = it { Some(it.wall_s) } else { None };
    messages(frame, journal).filter_map(read).collect()
}

/// Lets `change` alter the words of a frame that has some, as a bad relay can.
pub fn change_words(
    frame: &mut Vec<u8>,
    journal: JournalId,
    change: impl FnOnce(&mut Vec<DailyWord>),
) {
    let mut words = words(frame, journal);
    let Some((header, messages)) = Header::split(frame).filter(|_| !words.is_empty()) else {
        return;
    };
    change(&mut words);
    *frame = header.encode().to_vec();
    for message in messages {
        let Message::Word(_) = message else {
            message.write(frame);
            continue;
        };
        for DailyWord { guardian, epoch, wall_s, version, signature } in words.drain(..) {
            let dated = Dated { version, wall_s };
            Message::Word(Word { guardian, epoch, dated, signature }).write(frame);
        }
    }
}
