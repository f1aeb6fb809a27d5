//! A compaction leaves a copy alone while another device may have an unsent twin of it (R20).
//!
//! Only a replaced copy shows that its twins are replaced too. So each device names the copies that it
//! has read, once all of them are settled, its own too. It makes no twin of a copy that it has read.

use serde::{Deserialize, Serialize};

use crate::ids::encode;
use crate::journal::{Cut, Journal};
use crate::limits::LETTER_BYTES_MAX;
use crate::node::Owner;
use crate::node::owner::space::survey::Survey;
use crate::node::succession::{claimed_by, if_readable};
use crate::statement::{Letter, Topic};
use crate::{Head, Result, Role, SeatKey};

/// Each twin that a device will ever make of a copy below these heads is below them too.
#[derive(Default, Serialize, Deserialize)]
struct NoMoreTwins(Vec<Head>);

impl Letter for NoMoreTwins {
    const TOPIC: Topic = Topic(6);
    const AUTHORS: &[Role] = &[Role::Device];
}

impl Owner<'_> {
    /// Says so of the copies that `survey` has found, unless one is pending. Also writes what else
    /// a compaction of a successor needs.
    pub(in crate::node::owner) fn rule_out_twins(
        &mut self,
        journal: &mut Journal,
        survey: &Survey,
    ) -> Result<()> {
        let Some(seat) = self.env.device(journal).map(|it| it.seat.key) else { return Ok(()) };
        let copies = &survey.finds.copies;
        if survey.covered.covers(copies) && !self.ruled_out_by(journal, seat)?.covers(copies) {
            let word = NoMoreTwins(journal.heads(&mut self.env.rows, copies)?);
            if encode(&word).len() <= LETTER_BYTES_MAX {
                self.env.say(journal, seat, 0, word.body())?;
            }
        }
        if claimed_by(journal, &mut self.env.rows)?.is_some() {
            if_readable(self.free_leftovers(journal, survey))?;
            if_readable(self.free_tied_keys(journal))?;
        }
        self.tally_strays(journal, survey)
    }

    /// The tallied copies of which each other device has said so. A word counts only if `survey` has read
    /// all that it names.
    pub(in crate::node::owner) fn without_unsent_twins(
        &mut self,
        journal: &Journal,
        survey: &Survey,
    ) -> Result<Cut> {
        let own = self.env.device(journal).map(|it| it.seat.key);
        let mut cut = survey.finds.copies.clone();
        cut.meet(&self.tallied(journal)?);
        for device in journal.epoch.devices.iter().filter(|it| Some(it.seat.key) != own) {
            let said = self.ruled_out_by(journal, device.seat.key)?;
            cut.meet(&if survey.covered.covers(&said) { said } else { Cut::default() });
        }
        Ok(cut)
    }

    fn ruled_out_by(&mut self, journal: &Journal, device: SeatKey) -> Result<Cut> {
        let rows = &mut self.env.rows;
        let NoMoreTwins(heads) = journal.letter(rows, device, None)?.unwrap_or_default();
        Ok(journal.find_all(rows, &heads)?.unwrap_or_default().ancestors)
    }
}
