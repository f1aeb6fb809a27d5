//! Getting the bodies of a lost object back through a twin.
//!
//! A relay says which objects it has lost. A twin that names one of them then asks its own members too. One that has
//! the bodies in another object says where, and the relay's haul reads them from there.

use std::collections::BTreeMap;

use super::haul::{Halt, Haul, read_whole};
use super::ledger::Ledger;
use super::queue::Chore;
use super::{ObjectName, refill};
use crate::journal::{Away, Journal};
use crate::limits::{HEADS_MAX, TWIN_PLACES_MAX};
use crate::relay::Mailboxes;
use crate::relay::mailbox::Replica;
use crate::relay::twins::Lacks;
use crate::rows::Rows;
use crate::{JournalId, Result, Time};

impl Mailboxes {
    /// Tells both twins which bodies the mailbox lacks, if any. `also` is an object of theirs that has proved lost.
    pub(in crate::relay) fn ask_twins(
        &self,
        (journal, rows): (&Journal, &mut Rows),
        also: Option<ObjectName>,
    ) -> Result<()> {
        if self.twins.is_some()
            && let wanted = refill::wanted(rows)?
            && !wanted.is_empty()
        {
            let ledger = Ledger::load(journal, rows)?;
            let lost = ledger.named().filter(|name| ledger.is_lost(name));
            let objects = also.into_iter().chain(lost).take(HEADS_MAX).collect();
            self.tell_twins_of_loss(Lacks { id: journal.id, objects, wanted });
        }
        Ok(())
    }

    /// Takes note of a twin's loss, and returns where this relay has those bodies in other objects.
    pub(in crate::relay) fn find_for_twin(&self, lacks: &Lacks, now: Time) -> Result<Vec<Away>> {
        let find = |_: &mut _, Replica { journal, rows, .. }: &mut Replica| {
            let (ledger, mut found) = (Ledger::load(journal, rows)?, Vec::new());
            for &name in lacks.objects.iter().filter(|name| !ledger.lacks(name)) {
                self.objects.plan(lacks.id, |chore| _ = chore.lost.insert(name));
            }
            for stretch in &lacks.wanted {
                journal.visit_away(rows, stretch, |body| {
                    let is_there =
                        !ledger.lacks(&body.object) && !lacks.objects.contains(&body.object);
                    found.extend(is_there.then_some(*body));
                    found.len() < TWIN_PLACES_MAX
                })?;
                if found.len() >= TWIN_PLACES_MAX {
                    break;
                }
            }
            Ok(found)
        };
        self.look_into(lacks.id, now, find).map(Option::unwrap_or_default)
    }

    /// Has a haul read these bodies of a twin's.
    pub(in crate::relay) fn note_places(&self, id: JournalId, bodies: Vec<Away>) {
        self.objects.plan(id, |chore| chore.offered = bodies);
    }
}

impl Haul<'_> {
    /// Brings the lost bodies that a twin has offered back into the rows, from where they leave in a new object.
    pub(super) fn borrow(&self, chore: &mut Chore) -> Result<(), Halt> {
        let mut has_taken = false;
        while let Some(name) = chore.offered.last().map(|body| body.object) {
            let bytes = read_whole(self.bucket, self.id, name)?;
            let (offered, rest): (Vec<Away>, _) =
                chore.offered.iter().partition(|it| it.object == name);
            let found = offered.iter().filter_map(|it| Some((it.hash, it.find_in(&bytes, 0)?)));
            let is_lost = found.clone().count() < offered.len();
            let found = BTreeMap::from_iter(found);
            has_taken |= self.commit(|journal, rows| {
                if is_lost {
                    self.relay.ask_twins((journal, rows), Some(name))?;
                }
                let mut has_taken = false;
                if self.relay.quota().total_room_bytes(rows) >= bytes.len() as u64 {
                    for span in refill::lacked(journal, rows)? {
                        let find = |_, body: &Away| found.get(&body.hash).copied();
                        has_taken |= refill::take_found((journal, rows), span, find)?;
                    }
                }
                Ok(has_taken)
            })?;
            chore.offered = rest;
        }
        if has_taken {
            self.review(chore)?;
            self.commit(|journal, rows| self.relay.ask_twins((journal, rows), None))?;
            self.relay.have_compared(self.id);
        }
        Ok(())
    }
}
