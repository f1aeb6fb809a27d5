//! Reading the letters that a journal's envelopes hold.

use super::Journal;
use crate::rows::Rows;
use crate::statement::{Kind, Letter};
use crate::{Result, SeatKey};

impl Journal {
    /// The letter of this kind from `author`, or the one that it wrote for `device`.
    pub fn letter<L: Letter>(
        &self,
        rows: &mut Rows,
        author: SeatKey,
        device: Option<SeatKey>,
    ) -> Result<Option<L>> {
        if !self.has_recent(Kind::Envelope(L::TOPIC)) {
            return Ok(None);
        }
        let said = self.statement(rows, L::TOPIC.slot(author, device))?;
        Ok(said.and_then(|said| L::read(&said, &self.epoch)))
    }

    /// The letters of this kind with their authors, or those that guardians wrote for `device`.
    /// Letters of revoked seats are among them.
    #[cfg(any(test, feature = "liar"))]
    pub fn letters<L: Letter>(
        &self,
        rows: &mut Rows,
        device: Option<SeatKey>,
    ) -> Result<Vec<(SeatKey, L)>> {
        let mut letters = Vec::new();
        for (_, seat) in self.epoch.seats() {
            letters.extend(self.letter(rows, seat.key, device)?.map(|it| (seat.key, it)));
        }
        Ok(letters)
    }
}
