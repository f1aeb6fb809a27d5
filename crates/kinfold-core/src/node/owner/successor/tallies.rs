//! Tallies, which say what has been copied once a compaction has dropped the copies (R20).
//!
//! No compaction names a copy before a settled tally has the hashes that the copy names. So the
//! successor never forgets that it has had a value, and no pass brings a deleted one back.

use serde::{Deserialize, Serialize};

use super::Copying;
use super::marks::up_to;
use super::origin::SaveId;
use crate::ids::{decode, encode};
use crate::journal::{Cut, Journal};
use crate::node::Owner;
use crate::node::owner::space::survey::Survey;
use crate::node::owner::values::body::Value;
use crate::node::owner::values::write::Lost;
use crate::node::succession::if_readable;
use crate::{Hash, Head, Key, Lane, Result, SaveState, Scope, Version};

pub(super) const TALLIES: &str = "kinfold:tallies";

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Tally {
    /// The last copy that it counts in each log. It counts the earlier ones too, unless a tally does
    /// that is among its ancestors, or was settled before it.
    heads: Vec<Head>,
    /// The former saves that those copies stand for, or end.
    pub saves: Vec<SaveId>,
}

impl Tally {
    fn key(&self) -> Key {
        Key::new(TALLIES, format!("{:.32}", Hash::of("kinfold 1 tally", self)))
    }
}

impl Owner<'_> {
    /// How far each log's copies may go, as far as the tallies are concerned.
    pub(super) fn tallied(&mut self, journal: &Journal) -> Result<Cut> {
        let mut cut = self.reach_of_tallies(journal, None)?.0;
        cut.join(&self.below_first_old_mark(journal)?);
        Ok(cut)
    }

    /// Tallies settled copies that their own pass has not: it was cut short, or made by 0.8.0.
    pub(super) fn tally_strays(&mut self, journal: &mut Journal, survey: &Survey) -> Result<()> {
        let mut copies = survey.finds.copies.clone();
        copies.meet(&survey.covered);
        copies.meet(&journal.root.settled);
        let tallied = self.tallied(journal)?;
        let Some(tally) = self.next_tally(journal, &tallied, &copies)? else { return Ok(()) };
        let (key, value) = (tally.key(), encode(&tally));
        if self.unorphaned(journal, TALLIES, &key.name, Scope::Latest)?.is_empty() {
            let value = Value::Whole(&value);
            if_readable(self.write_mutation(journal, &key, Lane::Main, value, Lost::Keep))?;
        }
        self.seal(journal)
    }

    pub(super) fn tally(&mut self, journal: &Journal, version: &Version) -> Result<Tally> {
        Ok(decode(&self.value(journal, version)?).unwrap_or_default())
    }

    /// How far the tallies reach that are settled or of the `own` seat, and their saves.
    fn reach_of_tallies(
        &mut self,
        journal: &Journal,
        own: Option<u32>,
    ) -> Result<(Cut, Vec<Head>)> {
        let scope = if own.is_some() { Scope::Latest } else { Scope::Settled };
        let (mut tallies, mut heads) = (self.unorphaned(journal, TALLIES, "", scope)?, Vec::new());
        tallies.retain(|it| it.state == SaveState::Acknowledged || Some(it.save.log.seat) == own);
        for version in &tallies {
            heads.extend(self.tally(journal, version)?.heads);
        }
        let cut = up_to(journal, &mut self.env.rows, &heads)?;
        Ok((cut, tallies.iter().map(|it| it.save).collect()))
    }

    /// A tally of the first copies that are beyond `from` and within `to`, if there are any.
    fn next_tally(&mut self, journal: &Journal, from: &Cut, to: &Cut) -> Result<Option<Tally>> {
        let (mut tally, mut last) = (Tally::default(), Cut::default());
        for copy in self.copies_between(journal, from, to)?.0 {
            tally.saves.extend(copy.origin.names());
            last.raise(copy.place);
        }
        for place in last.places() {
            tally.heads.push(journal.head_at(&mut self.env.rows, place)?);
        }
        Ok(Some(tally).filter(|it| !it.heads.is_empty()))
    }
}

impl Copying<'_, '_> {
    /// Tallies the copies in this seat's logs.
    pub(super) fn write_tallies(&mut self) -> Result<()> {
        self.owner.seal(self.successor)?;
        let (mut from, mut parents) =
            self.owner.reach_of_tallies(self.successor, Some(self.pass.own.seat))?;
        let mut own = Cut::default();
        for (tip, branch) in self.successor.branches() {
            if branch.tip.log.seat == self.pass.own.seat {
                own.raise(tip);
            }
        }
        while let Some(tally) = self.owner.next_tally(self.successor, &from, &own)? {
            from.join(&up_to(self.successor, &mut self.owner.env.rows, &tally.heads)?);
            parents.extend(&tally.heads);
            let parents = std::mem::take(&mut parents);
            self.write_own(Lane::Bulk, &tally.key(), &encode(&tally), parents)?;
        }
        Ok(())
    }
}
