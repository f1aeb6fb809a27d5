//! What members have said that they hold beyond a mailbox.
//!
//! A relay that is nearly full may forget a fact once every member holds it. A member that has named a
//! later fact of the same log would only name it again if it were asked. So the mailbox keeps that
//! question, and a refill passes through in one go, however little room there is.

use std::collections::BTreeMap;

use super::copies::Laggard;
use super::members;
use crate::journal::Journal;
use crate::rows::Rows;
use crate::wire::{Detail, Mark, Tips};
use crate::{PeerKey, Result};

/// The last question of each member, if it offered a backlog.
#[derive(Default)]
pub(super) struct Offers(BTreeMap<PeerKey, Detail>);

impl Offers {
    /// Notes a member's latest question. An exact one is about forks, so it promises no later facts.
    pub fn note(&mut self, journal: &Journal, member: PeerKey, detail: Option<Detail>) {
        let is_offer = |it: &Detail| match it.tips {
            // A member names none of the logs that its base has retired.
            Tips::Marked { latest_base, .. } => {
                it.offers_backlog(journal)
                    || latest_base > journal.latest_base()
                    || members::may_hold_another_base(it, journal)
            }
            Tips::Exact(_) => false,
        };
        match detail.filter(is_offer) {
            Some(detail) => self.0.insert(member, Detail { tags: Vec::new(), ..detail }),
            None => self.0.remove(&member),
        };
    }

    /// Notes that `member` holds those of the facts here that it has offered.
    pub fn apply(&self, journal: &mut Journal, rows: &mut Rows, member: PeerKey) -> Result<()> {
        let Some(detail) = self.0.get(&member) else { return Ok(()) };
        if Laggard::has_two_copies(rows, member)? {
            return Ok(());
        }
        let held = detail.held(journal, rows)?.0;
        let spare = members::spare(detail, journal, rows, &held)?;
        members::add_to_member(journal, member, &spare);
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn memory_bytes(&self) -> usize {
        let marks = |detail: &Detail| match &detail.tips {
            Tips::Marked { marks, .. } => marks.capacity(),
            Tips::Exact(_) => 0,
        };
        self.0.values().map(|it| size_of::<Detail>() + marks(it) * size_of::<Mark>()).sum()
    }
}
