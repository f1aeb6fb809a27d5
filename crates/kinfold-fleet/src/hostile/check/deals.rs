//! No guardian approves a deal before all who stay have said that their shares open, or a week has
//! passed (R10).

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use kinfold_core::tap::{self, DealWord, Word};
use kinfold_core::{Hash, JournalId, SeatKey};

use crate::hostile::life::DAY_US;

/// As the manual gives it, and not the limit of the code that is checked.
const WEEK_US: u64 = 7 * DAY_US;

#[derive(Default)]
pub(in crate::hostile) struct Deals {
    /// The seats that have spoken as guardians. No newcomer has when its deal is proposed.
    guardians: BTreeSet<SeatKey>,
    gone: BTreeSet<SeatKey>,
    /// For each deal, when it was first sent, and who has yet to say that its share opens.
    proposed: BTreeMap<Hash, (u64, BTreeSet<SeatKey>)>,
    /// Those that may have won, for which nobody waits.
    accepted: BTreeSet<Hash>,
}

impl Deals {
    pub(in crate::hostile) fn sent(
        &mut self,
        frame: &[u8],
        journal: JournalId,
        now_us: u64,
    ) -> Result<()> {
        for said in tap::said(frame, journal) {
            self.guardians.insert(said.author);
            self.accepted.extend(match said.word {
                Word::Vote(vote) => vote.accept.map(|ballot| ballot.proposal.1),
                Word::Closing(proposal, _) => Some(proposal),
                Word::Receipt(_) => None,
            });
        }
        for word in tap::deal_words(frame, journal) {
            match word {
                DealWord::Proposed(id, seats) => {
                    let stay = seats.into_iter().filter(|seat| self.guardians.contains(seat));
                    self.proposed.entry(id).or_insert_with(|| (now_us, stay.collect()));
                }
                DealWord::Opens(ids, seat) => {
                    for id in ids {
                        self.proposed.entry(id).and_modify(|(_, silent)| _ = silent.remove(&seat));
                    }
                }
                DealWord::Gone(seat) => _ = self.gone.insert(seat),
                DealWord::Approves(ids, by) => {
                    ids.iter().try_for_each(|id| self.approved(id, by, now_us))?
                }
            }
        }
        Ok(())
    }

    fn approved(&self, id: &Hash, by: SeatKey, now_us: u64) -> Result<()> {
        let Some((since_us, silent)) = self.proposed.get(id) else { return Ok(()) };
        // Its own word may be in its next frame.
        let silent = silent.iter().find(|seat| **seat != by && !self.gone.contains(seat));
        ensure!(
            silent.is_none() || self.accepted.contains(id) || now_us - since_us >= WEEK_US,
            "deals: {by:?} approved {id:?} without a word from {silent:?}, and within a week"
        );
        Ok(())
    }
}
