//! Listing the keys that have changed since a token.
//!
//! A write changes what its key shows as it is indexed, becomes live and settles. A token says how far
//! each of those stages had come in each branch, so only the facts that have passed one since are opened.
//! Whatever changes reads without such a fact is in the token's digest, and has the app read everything.

use std::collections::{BTreeMap, BTreeSet};

use crate::api::Stages;
use crate::fact::FactBody;
use crate::journal::{Cut, Journal, Place};
use crate::node::Owner;
use crate::{ChangeToken, Changes, Hash, Key, Result};

/// By branch.
type AllStages = BTreeMap<usize, Stages>;

impl Owner<'_> {
    /// See [`crate::Node::changes`].
    pub(in crate::node) fn changes(
        &mut self,
        journal: &Journal,
        since: Option<&ChangeToken>,
        count: usize,
    ) -> Result<Changes> {
        let (indexed, live) = (&journal.root.local.indexed, self.live(journal)?);
        let now = AllStages::from_iter(indexed.places().map(|Place { branch, seq }| {
            (branch, [indexed, &live, &journal.root.settled].map(|cut| cut.get(branch).min(seq)))
        }));
        let (mut keys, mut seen) = (None, now.clone());
        if let Some(token) = since
            && indexed.covers(&token.indexed)
            && self.grounds(journal, &token.indexed)? == token.grounds
            && let Some(mut then) = stages_in(token, &now, journal.epoch.removal)
            && let Some(passed) = self.advance(journal, &mut then, &now, count)?
        {
            (keys, seen) = (Some(Vec::from_iter(passed)), then);
        }
        let more = seen != now;
        seen.retain(|branch, stages| *stages != [indexed.get(*branch); 3]);
        let token = ChangeToken {
            indexed: indexed.clone(),
            grounds: self.grounds(journal, indexed)?,
            removal: journal.epoch.removal,
            unsettled: Vec::from_iter(seen),
        };
        Ok(Changes { keys, token, more, may_be_outdated: journal.may_be_outdated() })
    }

    /// Moves `seen` toward `now` until it has passed the writes of `count` keys, and returns those. There
    /// is no answer if a compaction has dropped a fact on the way, since its key has gone with it.
    fn advance(
        &mut self,
        journal: &Journal,
        seen: &mut AllStages,
        now: &AllStages,
        count: usize,
    ) -> Result<Option<BTreeSet<Key>>> {
        let mut keys = BTreeSet::new();
        for (&branch, stages) in seen {
            let (ends, start) = (now[&branch], journal.root.branches[branch].start);
            while let Some(last) =
                (0..3).filter(|it| stages[*it] < ends[*it]).map(|it| stages[it]).min()
            {
                if keys.len() >= count {
                    return Ok(Some(keys));
                }
                let place = Place { branch, seq: last.max(start) + 1 };
                let run = self.take_run_at(journal, place)?;
                let body = &run.bodies[(place.seq - run.first.seq) as usize];
                let is_dropped = matches!(body, FactBody::Dropped(_));

                self.reader(journal).keep(run);
                if is_dropped {
                    return Ok(None);
                }
                keys.extend(self.key_at(journal, place)?);
                for (stage, end) in stages.iter_mut().zip(ends) {
                    *stage = place.seq.min(end).max(*stage);
                }
            }
        }
        Ok(Some(keys))
    }

    /// A digest of the facts in `indexed`, and of what reads depend on besides the stages of facts.
    fn grounds(&mut self, journal: &Journal, indexed: &Cut) -> Result<Hash> {
        let mut heads = Vec::new();
        for place in indexed.places() {
            if place.seq > journal.root.branches[place.branch].start {
                heads.push((place, journal.head_at(&mut self.env.rows, place)?));
            }
        }
        // A repair changes the number or the stream. The app may have read facts after `indexed` that it lost.
        let device = &self.env.vault.record(journal.id)?.device;
        let replica = (self.env.vault.phone().public(), journal.root.number, device.stream);
        // These decide which of the phone's own orphans are dismissed.
        let joined = device.at_risk.iter().map(|(stretch, _)| *stretch);
        let joined = Vec::from_iter(
            joined.filter(|it| it.is_joined() && !journal.epoch.has_device(it.log.seat)),
        );
        let hidden = (
            self.unreadable(journal)?,
            self.digest_of_parked(journal)?,
            journal.has_settled_releases(&mut self.env.rows)?,
        );
        Ok(Hash::of("kinfold 1 changes", &(journal.id, replica, heads, joined, hidden)))
    }
}

/// How far the app has seen each branch, unless that is further than the journal has come by `now`.
fn stages_in(token: &ChangeToken, now: &AllStages, removal: u64) -> Option<AllStages> {
    let unsettled = AllStages::from_iter(token.unsettled.iter().copied());
    let stages = now.iter().map(|(&branch, ends)| {
        let seen = unsettled.get(&branch).copied().unwrap_or([token.indexed.get(branch); 3]);
        let [indexed, live, settled] = seen;
        // A removal makes orphans, and the app may have read them before a base made them live again.
        let is_shaken = token.removal != removal || live > ends[1];
        (indexed <= ends[0] && settled <= ends[2])
            .then_some((branch, if is_shaken { [settled; 3] } else { seen }))
    });
    stages.collect()
}
