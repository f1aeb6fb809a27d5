//! Guardians' word that a pair of twins which is not sure has all of one mailbox.
//!
//! A quorum of guardians between them holds all that was acknowledged or committed before their links were opened.
//! What has been confirmed since both twins started is on one of their disks. So a **fill** holds for one link
//! between twins, is kept at both its ends, and counts only the phones' links that are younger.

use serde::{Deserialize, Serialize};

use super::wire::TwinMessage;
use super::{Certainty, Twin, TwinLane, TwinLink};
use crate::JournalId;
use crate::limits::TWIN_FILLS_MAX;
use crate::relay::Mailboxes;
use crate::relay::stake::Tick;

/// One guardian's `Filled`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(in crate::relay) struct Filler {
    pub id: JournalId,
    /// The deal that seated it, its place there, and that deal's quorum.
    pub dealt: u64,
    pub place: u8,
    pub quorum: u8,
}

#[derive(Clone, Copy)]
pub(super) enum Fill {
    /// The guardians of this deal that have spoken, as bits.
    Counting { dealt: u64, places: u16 },
    /// The first round that began after the last of a quorum had.
    Whole { since: u64 },
}

/// What has come of a [`Filler`].
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::relay) enum Counted {
    Noted,
    /// A new answer may be current.
    CompletesQuorum,
    /// The phone must say it again on a new link.
    LinkIsTooOld,
}

impl Twin {
    fn count(&mut self, Filler { id, dealt, place, quorum }: Filler, next_round: u64) -> Counted {
        let places = match self.fills.get(&id) {
            None if self.fills.len() >= TWIN_FILLS_MAX => return Counted::Noted,
            Some(Fill::Whole { .. }) => return Counted::Noted,
            Some(Fill::Counting { dealt: known, places }) if *known == dealt => *places,
            _ => 0,
        };
        let places = places | 1u16.checked_shl(place.into()).unwrap_or(0);
        let (fill, counted) = match places.count_ones() >= quorum.max(1).into() {
            true => (Fill::Whole { since: next_round }, Counted::CompletesQuorum),
            false => (Fill::Counting { dealt, places }, Counted::Noted),
        };
        self.fills.insert(id, fill);
        counted
    }
}

impl Mailboxes {
    /// Counts a guardian's `Filled`, from a link that was `opened_at` that tick.
    pub(in crate::relay) fn count_filler(&self, filler: Filler, opened_at: Tick) -> Counted {
        let Some(twins) = &self.twins else { return Counted::Noted };
        let mut state = twins.state();
        let (next_round, own) = (state.rounds.last_begun() + 1, state.disk.certainty);
        let unsure = state.twins.values_mut().filter(|twin| {
            twin.is_greeted(TwinLane::Rounds) && own.min(twin.report.certainty) < Certainty::Sure
        });
        let count = |twin: &mut Twin| {
            if opened_at < twin.met_at {
                return Counted::LinkIsTooOld;
            }
            twin.send(TwinLane::Rounds, &TwinMessage::Filled(filler));
            twin.count(filler, next_round)
        };
        unsure.map(count).max().unwrap_or(Counted::Noted)
    }
}

impl TwinLink {
    pub(super) fn on_filled(&self, filler: Filler) {
        let counted = self.with_state(|_, state| {
            let next_round = state.rounds.last_begun() + 1;
            Some(state.twins.get_mut(&self.site)?.count(filler, next_round))
        });
        if counted == Some(Some(Counted::CompletesQuorum)) {
            self.relay.locked(filler.id, |mailbox| mailbox.have_all_compare());
        }
    }
}
