//! The plan that follows when an operator adds, removes or replaces relays.

use std::collections::BTreeSet;

use super::plan::refuse;
use super::{Layout, Plan, PlannedRelay, Post, Retired, Stage};
use crate::crypto::SigningSecret;
use crate::limits::LAYOUT_RELAYS_MAX;
use crate::{Cell, PeerKey, Result};

/// Lost sites may have noted changes that no command can see any more. So a layout for their loss skips this many numbers.
pub(super) const LOST_SKIP: u64 = 1_000;

/// The relays that a service is to have.
#[derive(Clone, Debug)]
pub struct Staffing {
    /// The names of the three sites.
    pub sites: Vec<String>,
    /// A relay that stays keeps its name, key, site and cell.
    pub relays: Vec<PlannedRelay>,
    /// The cells that may have lost what they have confirmed. Their partitions get a new generation.
    pub lost: BTreeSet<Cell>,
}

impl Staffing {
    pub(super) fn has(&self, key: PeerKey) -> bool {
        self.relays.iter().any(|relay| relay.key == key)
    }

    /// The relays of `cell` in `layout` that are to go.
    pub(super) fn dismissed<'a>(&self, layout: &'a Layout, cell: Cell) -> Vec<&'a Post> {
        layout.relays_of(cell).filter(|post| !self.has(post.key)).collect()
    }

    /// The plan that follows `last`, or why none may.
    pub fn plan_after(&self, last: &Layout) -> Result<Plan> {
        self.relays.iter().try_for_each(|relay| self.check_relay(relay, last))?;
        if let Some(cell) = self.lost.difference(&last.cells()).next() {
            return refuse(format!("the service has no cell {cell}"));
        }
        let mut retired = last.plan().retired.clone();
        let dismissed = last.relays().iter().filter(|post| !self.has(post.key));
        retired.extend(dismissed.map(|it| Retired { name: it.name.clone(), key: it.key }));
        retired.drain(..retired.len().saturating_sub(LAYOUT_RELAYS_MAX));

        // A loss in either cell withdraws a move. One that was handed over goes on, since either may have a save's last copy.
        let (mut moving, lost) = (last.moving().cloned(), &self.lost);
        let stranded = last.moving().filter(|it| lost.contains(&it.from) || lost.contains(&it.to));
        moving.take_if(|it| stranded.is_some() && it.stage != Stage::HandedOver);
        let stranded = stranded.filter(|it| it.stage == Stage::HandedOver);
        let holdings = last.holdings_where(|partition, holding| {
            let is_lost =
                lost.contains(&holding.cell) || stranded.is_some_and(|it| it.has(partition));
            (holding.cell, if is_lost { self.number_after(last) } else { holding.generation })
        });
        let (sites, relays) = (self.sites.clone(), self.relays.clone());
        let plan = Plan { sites, relays, holdings, moving, retired, ..last.plan().clone() };
        plan.check(last.service())?;
        for cell in last.busy_cells().difference(lost) {
            if let [one, other, ..] = self.dismissed(last, *cell)[..] {
                return refuse(format!(
                    "cell {cell} would lose both {} and {}, and with them what only they have. Replace one at a \
                     time. If both are gone for good, add `--lost {cell}`",
                    one.name, other.name
                ));
            }
        }
        Ok(plan)
    }

    /// The layout with which a service begins. It is `fresh`, unless the service follows a loss.
    pub fn first(&self, fresh: Layout, signer: &SigningSecret) -> Result<Layout> {
        if self.lost.is_empty() {
            return Ok(fresh);
        }
        Layout::sign(self.number_after(&fresh), self.plan_after(&fresh)?, fresh.service(), signer)
    }

    pub(super) fn number_after(&self, last: &Layout) -> u64 {
        last.number() + if self.lost.is_empty() { 1 } else { LOST_SKIP }
    }

    fn check_relay(&self, relay: &PlannedRelay, last: &Layout) -> Result<()> {
        let (name, site) = (&relay.name, self.sites.iter().position(|it| *it == relay.site));
        if last.plan().retired.iter().any(|it| it.name == *name || it.key == relay.key) {
            return refuse(format!(
                "relay {name} has left the service, and a new one needs a new name and key"
            ));
        }
        let is_same = |it: &Post| {
            (&it.name, it.key, Some(it.site.index()), it.cell)
                == (name, relay.key, site, relay.cell)
        };
        match last
            .relays()
            .iter()
            .find(|it| (it.name == *name || it.key == relay.key) && !is_same(it))
        {
            Some(Post { name, .. }) => refuse(format!(
                "relay {name} cannot change its name, key, site or cell: give the new relay a new name"
            )),
            None => Ok(()),
        }
    }
}
