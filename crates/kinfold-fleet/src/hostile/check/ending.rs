//! No hidden value returns, and no renamed value lacks a name (R5).
//!
//! It knows only what each device held and showed when it wrote. A write may hide what its device held, and what the
//! firm writes among those might. But it must leave a value that does not show to a rename which it has seen,
//! in any view without that rename.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use kinfold_core::{Error, FactId, Head, JournalId, Key, Node, SaveState, Scope};

use crate::sim::HostId;

pub(in crate::hostile) const HOT_CONTEXT: &str = "hot";

type Facts = BTreeSet<FactId>;

/// What a device holds and shows of the hot keys.
#[derive(Debug, Default)]
pub(in crate::hostile) struct HotView {
    pub(in crate::hostile) epoch: Option<u64>,
    /// Whether it holds facts that it cannot open yet.
    keys_wait: bool,
    states: BTreeMap<FactId, SaveState>,
    latest: Facts,
    settled: Facts,
}

struct Write {
    phone: HostId,
    key: Key,
    save: Head,
    is_put: bool,
    /// The earlier writes of its key that its device held, each with whether it was firm.
    held: Vec<(usize, bool)>,
    /// The latest values that it showed.
    shown: Facts,
    /// The values that it takes away, if it is the delete of a rename.
    moved: Facts,
}

/// Every write of the hot keys, and the acknowledged values that each device has hidden.
#[derive(Default)]
pub(in crate::hostile) struct Ending {
    writes: Vec<Write>,
    hidden: BTreeMap<HostId, Facts>,
}

impl Ending {
    pub(in crate::hostile) fn read(
        &self,
        node: &mut Node,
        journal: JournalId,
    ) -> kinfold_core::Result<HotView> {
        let [latest, settled] = [Scope::Latest, Scope::Settled].map(|scope| {
            let entries = node.list(HOT_CONTEXT, "", None, usize::MAX, scope)?;
            Ok::<_, Error>(
                entries.iter().flat_map(|it| &it.versions).map(|it| it.save.fact).collect(),
            )
        });
        let mut view = HotView { latest: latest?, settled: settled?, ..HotView::default() };
        let status = node.status(journal)?;
        (view.epoch, view.keys_wait) = (status.epoch, status.keys_wait);
        let held = Facts::from_iter(node.fact_ids(journal)?);
        for Write { save, .. } in self.writes.iter().filter(|it| held.contains(&it.save.fact)) {
            view.states.insert(save.fact, node.save_state(save)?);
        }
        Ok(view)
    }

    /// Notes the `saves` of one call, each with its key and whether it is a put, and what `phone` had `before`.
    pub(in crate::hostile) fn wrote(
        &mut self,
        phone: HostId,
        before: &HotView,
        saves: Vec<(Key, Head, bool)>,
    ) {
        let is_batch = saves.len() > 1;
        for (key, save, is_put) in saves {
            let earlier = self.writes.iter().enumerate().filter(|(_, it)| it.key == key);
            let held = Vec::from_iter(earlier.filter_map(|(at, it)| {
                let state = before.states.get(&it.save.fact)?;
                Some((at, *state == SaveState::Acknowledged || it.phone == phone))
            }));
            let among = |shown: &Facts| {
                Facts::from_iter(
                    held.iter()
                        .map(|it| self.writes[it.0].save.fact)
                        .filter(|it| shown.contains(it)),
                )
            };
            let shown = among(&before.latest);
            let moved =
                if is_batch && !is_put { &shown | &among(&before.settled) } else { Facts::new() };
            self.writes.push(Write { phone, key, save, is_put, held, shown, moved });
        }
    }

    /// Checks that `phone` shows no value again which it has hidden among the settled ones.
    pub(in crate::hostile) fn none_returns(&mut self, phone: HostId, view: &HotView) -> Result<()> {
        let hidden = self.hidden.entry(phone).or_default();
        for Write { key, save, .. } in self.writes.iter().filter(|it| it.is_put) {
            if view.settled.contains(&save.fact) {
                ensure!(
                    !hidden.contains(&save.fact),
                    "R5: {save:?} of {:?} has returned",
                    key.name
                );
            } else if !view.keys_wait
                && view.states.get(&save.fact) == Some(&SaveState::Acknowledged)
            {
                hidden.insert(save.fact);
            }
        }
        Ok(())
    }

    /// Checks that in either scope a value is hidden only by a write there that may. It knows nothing of the saves
    /// that a phone loses, or makes again.
    pub(in crate::hostile) fn none_is_lost(&self, view: &HotView) -> Result<()> {
        let (acknowledged, pending) = (SaveState::Acknowledged, SaveState::Pending);
        for (scope, shown, states) in [
            ("settled", &view.settled, &[acknowledged][..]),
            ("latest", &view.latest, &[acknowledged, pending]),
        ] {
            let is_within =
                |it: &&Write| view.states.get(&it.save.fact).is_some_and(|it| states.contains(it));
            let (mut may_hide, mut may_be_hidden) = (Vec::<Facts>::new(), Facts::new());
            for write in &self.writes {
                let (mut its, mut left) = (Facts::new(), Facts::new());
                for &(at, is_firm) in &write.held {
                    let earlier = &self.writes[at];
                    its.insert(earlier.save.fact);
                    its.extend(may_hide[at].iter().filter(|_| is_firm));
                    left.extend(
                        earlier.moved.difference(&write.shown).filter(|_| !is_within(&earlier)),
                    );
                }
                may_hide.push(&its - &left);
                may_be_hidden.extend(its.difference(&left).filter(|_| is_within(&write)));
            }
            for Write { key, save, .. } in
                self.writes.iter().filter(is_within).filter(|it| it.is_put)
            {
                ensure!(
                    shown.contains(&save.fact) || may_be_hidden.contains(&save.fact),
                    "R5: {save:?} of {:?} is not among the {scope} values, though nothing there may hide it",
                    key.name
                );
            }
        }
        Ok(())
    }
}
