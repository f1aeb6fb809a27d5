//! No hidden value returns, and no renamed value lacks a name (R5).
//!
//! It knows only what each device held and showed when it wrote. A write may hide what its device held, and what the
//! firm writes among those might. But it must leave a value that does not show to the rename which it has seen.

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
    may_hide: Facts,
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
            let (mut may_hide, mut left, mut shown) = (Facts::new(), Facts::new(), Facts::new());
            for earlier in self.writes.iter().filter(|it| it.key == key) {
                let fact = earlier.save.fact;
                let Some(state) = before.states.get(&fact) else { continue };
                may_hide.insert(fact);
                if *state == SaveState::Acknowledged || earlier.phone == phone {
                    may_hide.extend(&earlier.may_hide);
                }
                left.extend(earlier.moved.difference(&before.latest));
                shown.extend(
                    (before.latest.contains(&fact) || before.settled.contains(&fact))
                        .then_some(fact),
                );
            }
            may_hide.retain(|it| !left.contains(it));
            let moved = if is_batch && !is_put { shown } else { Facts::new() };
            self.writes.push(Write { phone, key, save, is_put, may_hide, moved });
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
            let within = || self.writes.iter().filter(is_within);
            for Write { key, save, .. } in within().filter(|it| it.is_put) {
                ensure!(
                    shown.contains(&save.fact)
                        || within().any(|it| it.may_hide.contains(&save.fact)),
                    "R5: {save:?} of {:?} is not among the {scope} values, though nothing there may hide it",
                    key.name
                );
            }
        }
        Ok(())
    }
}
