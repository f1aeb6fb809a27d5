//! How many more guardians an owner can afford to lose.

use super::Node;
use crate::journal::Journal;
use crate::{Event, Margin, Member, Result, Role, Trouble};

impl Node {
    /// `guardians` are the members in that role, in the roster's order.
    pub(super) fn margin(&mut self, journal: &Journal, guardians: &[Member]) -> Result<Margin> {
        let (mut left, mut leaving) = (0, 0);
        let stances = journal.stances(&mut self.env.rows)?;
        for (seat, member) in journal.epoch.circle.guardians.iter().zip(guardians) {
            left += usize::from(match member.trouble {
                None | Some(Trouble::CatchingUp | Trouble::Full) => true,
                // A proof also grows old while the device sleeps, which says nothing of its guardian.
                Some(Trouble::Silent) => !self.env.has_ignored_challenges(journal, seat.key)?,
                Some(_) => false,
            });
            // One that has resigned and keeps its copy still votes, so the owner can replace it.
            let mut own = stances.iter().filter(|(by, _)| *by == seat.key);
            let keeps = own.any(|(_, it)| it.resigned_until_s > Some(self.env.now.wall_s));
            leaving += usize::from(keeps && member.trouble == Some(Trouble::Resigned));
        }
        Ok(match left {
            _ if left == guardians.len() => Margin::Whole,
            _ if left > journal.epoch.quorum() => Margin::Reduced,
            _ if left + leaving >= journal.epoch.quorum() => Margin::NoneToSpare,
            _ => Margin::QuorumGone,
        })
    }

    pub(super) fn guardians(&mut self, journal: &Journal) -> Result<Vec<Member>> {
        let members = self.members(journal)?;
        Ok(members.into_iter().filter(|member| member.role == Role::Guardian).collect())
    }

    /// Tells the app if a guardian is lost. A device does that with each daily challenge.
    pub(super) fn warn_of_margin(&mut self, journal: &Journal) -> Result<()> {
        let guardians = self.guardians(journal)?;
        let margin = self.margin(journal, &guardians)?;
        if margin != Margin::Whole {
            self.env.emit(Event::GuardiansLost(margin));
        }
        Ok(())
    }
}
