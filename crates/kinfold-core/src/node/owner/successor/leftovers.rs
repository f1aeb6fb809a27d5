//! Chunks of a copy that did not fit, which 0.8.0 left in a successor (R20).
//!
//! No compaction drops a chunk that no write names, and only its author knows that none will. So the
//! author names such chunks in a value of the library's own, and deletes that.

use crate::journal::{Journal, Place};
use crate::limits::CHUNK_BYTES;
use crate::node::Owner;
use crate::node::owner::space::survey::Survey;
use crate::node::owner::values::body::{Envelope, Mutation, Value};
use crate::proposal::Span;
use crate::{Key, Lane, Result};

const LEFTOVERS: &str = "kinfold:leftovers";

impl Owner<'_> {
    /// Frees them now if one of this seat's logs ends in them. Others wait for the weekly survey.
    pub(in crate::node) fn free_last_leftovers(&mut self, journal: &mut Journal) -> Result<()> {
        for tip in self.whole_bulk_logs(journal)? {
            if self.is_chunk(journal, tip)? {
                let survey = self.survey(journal)?;
                return self.free_leftovers(journal, &survey);
            }
        }
        Ok(())
    }

    pub(super) fn free_leftovers(&mut self, journal: &mut Journal, survey: &Survey) -> Result<()> {
        let stream = self.env.vault.record(journal.id)?.device.stream;
        for tip in self.whole_bulk_logs(journal)?.into_iter().filter(|it| survey.covered.has(*it)) {
            let Some(value) = self.leftovers(journal, survey, tip)? else { continue };
            let head = journal.root.branches[tip.branch].tip;
            let key = Key::new(LEFTOVERS, format!("{:.32}", head.fact));
            self.turn_to_stream(journal, head.log.stream)?;
            let written = [value, Value::Deleted].into_iter().try_for_each(|value| {
                let imprint = self.env.imprint(self.env.now.wall_s);
                let plain = Mutation::encode(&key, value, imprint, Some(&Vec::new()));
                self.write_even_if_full(journal, Lane::Bulk, &plain, Vec::new()).map(drop)
            });
            self.turn_to_stream(journal, stream)?;
            self.seal(journal).and(written)?;
        }
        Ok(())
    }

    /// The chunks up to `tip` that no write names, as a value.
    fn leftovers(
        &mut self,
        journal: &Journal,
        survey: &Survey,
        tip: Place,
    ) -> Result<Option<Value<'static>>> {
        let (mut spans, mut bytes) = (Vec::new(), 0);
        for place in (1..=tip.seq).map(|seq| Place { seq, ..tip }) {
            if survey.knows(journal, place) {
                continue;
            }
            // A write that this phone cannot read may name any of them.
            if !self.is_chunk(journal, place)? {
                return Ok(None);
            }
            Span::extend(&mut spans, place.seq);
            bytes += CHUNK_BYTES as u64;
        }
        Ok(Some(Value::Chunks { bytes, spans }).filter(|it| bytes > 0 && it.is_well_formed()))
    }

    /// The tips of this seat's bulk logs that are settled up to the last fact that it has signed.
    fn whole_bulk_logs(&mut self, journal: &Journal) -> Result<Vec<Place>> {
        let seat = self.writer(journal)?.number;
        let written = &self.env.vault.record(journal.id)?.device.written;
        let whole = journal.branches().filter(|(tip, it)| {
            (it.tip.log.seat, it.tip.log.lane) == (seat, Lane::Bulk)
                && written.contains(&it.tip)
                && journal.root.settled.has(*tip)
                && !journal.is_forked(it.tip.log)
        });
        Ok(whole.map(|(tip, _)| tip).collect())
    }

    pub(in crate::node) fn is_chunk(&mut self, journal: &Journal, place: Place) -> Result<bool> {
        let body = journal.body(&mut self.env.rows, place)?;
        Ok(Envelope::split(body.bytes()).is_some_and(|(envelope, _)| envelope.chunk))
    }
}
