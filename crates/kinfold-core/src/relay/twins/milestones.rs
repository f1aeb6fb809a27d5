//! Noticing disks that have gone back, by what their twins remember.
//!
//! A sure relay raises its disk's **milestone** about once a minute while that changes, and tells its twins once it is
//! synced. A disk with a lower one than a twin remembers is old. One such disk costs nothing, since its relay is unsure
//! anyway. Two may both have lost a save that the third lacks, so both count as new.
//!
//! A relay that has been sure all along cannot have an old disk. Another machine has then taken its place.

use serde::{Deserialize, Deserializer, Serialize};

use super::wire::TwinMessage;
use super::{Certainty, Site, State, TwinEnd, TwinLane, TwinLink};
use crate::relay::Revision;

/// What a disk keeps.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Milestones {
    own: u64,
    /// By site. They are saved only with its own.
    twins: [u64; Site::ALL.len()],
}

/// What a relay has heard in this run.
#[derive(Default)]
pub(super) struct Heard {
    /// By site: the last that each twin has named as its own, and the highest.
    last: [Option<u64>; Site::ALL.len()],
    highest: [u64; Site::ALL.len()],
    /// The highest that a twin remembers of this relay.
    of_own: u64,
    pub is_supplanted: bool,
}

/// What one twin tells another.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Recollection {
    own: u64,
    yours: u64,
    is_third_old: bool,
    is_sure: bool,
}

impl Milestones {
    /// A note of the first revision has none.
    pub fn read_if_any<'de, D: Deserializer<'de>>(rest: D) -> Result<Self, D::Error> {
        Ok(Self::deserialize(rest).unwrap_or_default())
    }
}

impl State {
    /// It goes up by two, past one that an earlier run may have synced and never told.
    pub(super) fn pass_milestone(&mut self) {
        if self.is_full {
            return;
        }
        self.disk.milestones = Milestones {
            own: self.disk.milestones.own.max(self.heard.of_own).saturating_add(2),
            twins: Site::ALL.map(|site| self.remembered(site)),
        };
    }

    pub(super) fn recollection_for(&self, site: Site) -> TwinMessage<'static> {
        let is_old =
            |at: &Site| self.heard.last[at.index()].is_some_and(|it| it < self.remembered(*at));
        TwinMessage::Recalls(Recollection {
            own: self.saved_note.as_ref().map_or(0, |note| note.milestones.own),
            yours: self.remembered(site),
            is_third_old: self.twins.keys().filter(|at| **at != site).any(is_old),
            is_sure: self.disk.certainty == Certainty::Sure,
        })
    }

    /// Call it when a recollection has changed.
    pub(super) fn tell_of_milestones(&mut self) {
        for site in Vec::from_iter(self.twins.keys().copied()) {
            let recollection = self.recollection_for(site);
            let twin = self.twins.get_mut(&site).filter(|it| it.revision >= Some(Revision::SECOND));
            twin.into_iter().for_each(|twin| twin.send(TwinLane::Rounds, &recollection));
        }
    }

    fn remembered(&self, site: Site) -> u64 {
        self.disk.milestones.twins[site.index()].max(self.heard.highest[site.index()])
    }
}

impl TwinLink {
    pub(super) fn on_recalls(
        &self,
        Recollection { own, yours, is_third_old, is_sure }: Recollection,
    ) {
        self.with_state(|_, state| {
            let (at, is_behind) = (self.site.index(), own < state.remembered(self.site));
            // The lanes overtake each other, so only one may say that the twin has gone back.
            if self.lane == TwinLane::Rounds {
                let is_news = state.heard.last[at].replace(own) != Some(own);
                state.heard.highest[at] = state.heard.highest[at].max(own);
                (is_news && is_behind).then(|| state.tell_of_milestones());
            }
            let is_old = yours > state.disk.milestones.own;
            let is_news = yours > state.heard.of_own;
            state.heard.of_own = state.heard.of_own.max(yours);
            match state.disk.certainty {
                _ if !is_old => return,
                Certainty::Unsure if !is_third_old => return,
                Certainty::Unsure => state.start_again(Certainty::New, self.relay.tick()),
                // An unsure one may have a disk from before the whole cell was emptied.
                Certainty::Sure if is_sure && is_news => {
                    state.heard.is_supplanted = true;
                    return state.end_links(TwinEnd::Supplanted);
                }
                _ => {}
            }
            state.disk.milestones.own = yours;
        });
    }
}
