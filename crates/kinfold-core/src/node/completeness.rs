//! The calls that say up to when a device lacks nothing. `owner/completeness.rs` has the rule.

use super::env::standing::Standing;
use crate::node::Node;
use crate::node::env::record::Moment;
use crate::{Asked, Completeness, Phase, Result};

impl Node {
    /// The latest time before which this device is known to hold every acknowledged save. There is
    /// none on a phone that is no device, is catching up, or has had too few proofs. Ask after a flush.
    pub fn complete_as_of(&self) -> Option<Completeness> {
        let (at, lacks_large_values) = self.last_complete()?;
        let (wall_s, age_s) = (self.env.dated_s(at), self.env.age_s(at));
        Some(Completeness { wall_s, age_s, lacks_large_values })
    }

    /// Challenges the guardians as soon as a peer has answered.
    pub fn ask_if_complete(&mut self) -> Result<Asked> {
        self.with(self.env.own()?, |Self { env, net, .. }, journal| {
            match net.phase(env, journal)? {
                Phase::Active | Phase::CatchingUp | Phase::Recovering | Phase::Invited => {}
                phase => return Err(net.inactive(env, journal, phase)?),
            }
            env.want_challenge(journal)?;
            Ok(Asked { after_s: env.vault.record(journal.id)?.device.challenged.steady_s })
        })
    }

    /// Whether it is complete as of a challenge that it made after it was `asked`.
    pub fn is_complete_since(&self, asked: Asked) -> bool {
        self.last_complete().is_some_and(|(at, _)| at.steady_s > asked.after_s)
    }

    /// Also says whether that leaves out large values.
    fn last_complete(&self) -> Option<(Moment, bool)> {
        let id = self.env.own_journal().filter(|id| self.env.standing(*id) == Standing::Sound)?;
        let (record, marks) = (self.env.vault.record(id).ok()?, self.state.reader.complete?);
        if !record.seats.contains(&marks.seat) || !record.device.ready {
            return None;
        }
        let lacks_large_values = self.is_metered() && marks.small != marks.whole;
        Some((if lacks_large_values { marks.small } else { marks.whole }?, lacks_large_values))
    }
}
