//! The guardians' [words](Word) in a mailbox. They are goods: any order of arrival leaves the same ones.

use super::{Journal, News, Verdict};
use crate::Result;
use crate::rows::{RowKey, Rows, Table};
use crate::word::Word;

impl Journal {
    /// The last word of each guardian that counts, in the order of their seat keys.
    pub fn words(&self, rows: &mut Rows) -> Result<Vec<Word>> {
        let mut words: Vec<Word> = rows.get(&self.key(Table::Words))?.unwrap_or_default();
        words.retain(|word| word.is_about(&self.epoch) && !self.is_revoked(word.guardian));
        Ok(words)
    }

    /// Gives them to the replica that takes this one's place.
    pub(super) fn move_words_to(&self, new: &Self, rows: &mut Rows) -> Result<()> {
        let words = self.words(rows)?;
        rows.delete(&self.key(Table::Words))?;
        if words.is_empty() { Ok(()) } else { rows.put(&new.key(Table::Words), &words) }
    }

    /// Takes in those under prefix `old`.
    pub fn take_words(&mut self, rows: &mut Rows, old: u64) -> Result<()> {
        let words: Vec<Word> = rows.get(&RowKey::new(old, Table::Words))?.unwrap_or_default();
        words.into_iter().try_for_each(|word| self.offer_word(rows, word).map(drop))
    }

    /// Checks and stores a word from a peer.
    pub fn offer_word(&mut self, rows: &mut Rows, word: Word) -> Result<Verdict> {
        if self.root.chain == 0 || word.epoch > self.epoch.number {
            return Ok(Verdict::NeedsCommits);
        }
        let mut words = self.words(rows)?;
        let place = words.binary_search_by_key(&word.guardian, |it| it.guardian);
        if self.epoch.has_ended()
            || !word.is_about(&self.epoch)
            || self.is_revoked(word.guardian)
            || place.is_ok_and(|at| words[at].rank() >= word.rank())
        {
            return Ok(Verdict::Known);
        }
        if !word.is_genuine(self.id) {
            return Ok(Verdict::Refused);
        }
        match place {
            Ok(at) => words[at] = word.clone(),
            Err(at) => words.insert(at, word.clone()),
        }
        rows.put(&self.key(Table::Words), &words)?;
        self.news.push(News::Word(word));
        Ok(Verdict::Stored)
    }
}
