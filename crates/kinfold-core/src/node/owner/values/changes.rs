//! Listing the keys that have changed since a token.
//!
//! A write changes what its key shows as it is indexed, becomes live and settles. A token says how far
//! each of those stages had come in each branch, so only the facts that have passed one since are opened.
//! Whatever changes reads without such a fact is in the token's digest, and has the app read everything.
//!
//! The app may read later facts than its token has, and a data folder that is put back may lose those. So the folder
//! counts each answer that has the app read, and a token is good only if the folder still has its count.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::api::Stages;
use crate::fact::FactBody;
use crate::journal::{Cut, Journal, Place};
use crate::limits::LISTING_SITTINGS_MAX;
use crate::node::Owner;
use crate::node::env::stretches::Sitting;
use crate::rows::Table;
use crate::{ChangeToken, Changes, Hash, Key, Result};

/// By branch.
type AllStages = BTreeMap<usize, Stages>;

/// An answer that had an app read: how many there had been, and in which sitting it was given.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Listing {
    count: u32,
    sitting: [u8; 3],
}

impl Listing {
    /// Puts it at the start of `digest`, so that a token keeps its form.
    fn into_digest(self, mut digest: Hash) -> Hash {
        digest.0[..7].copy_from_slice(&[&self.count.to_be_bytes()[..], &self.sitting].concat());
        digest
    }

    fn in_digest(Hash([a, b, c, d, e, f, g, ..]): Hash) -> Self {
        Self { count: u32::from_be_bytes([a, b, c, d]), sitting: [e, f, g] }
    }
}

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
        let row = journal.key(Table::Listings);
        let (listed, mut listings): (Hash, Vec<Listing>) =
            self.env.rows.get(&row)?.unwrap_or_default();
        if let Some(token) = since
            && indexed.covers(&token.indexed)
            && let listing = Listing::in_digest(token.grounds)
            && has_given(&listings, listing)
            && listing.into_digest(self.grounds(journal, &token.indexed)?) == token.grounds
            && let Some(mut then) = stages_in(token, &now, journal.epoch.removal)
            && let Some(passed) = self.advance(journal, &mut then, &now, count)?
        {
            (keys, seen) = (Some(Vec::from_iter(passed)), then);
        }
        let more = seen != now;
        seen.retain(|branch, stages| *stages != [indexed.get(*branch); 3]);
        let (grounds, sitting) = (self.grounds(journal, indexed)?, self.env.imprint(0).sitting);
        // While nothing changes, neither does the token.
        let state = Hash::of("kinfold 1 listing", &(grounds, &now, sitting));
        if keys.as_ref().is_none_or(|it| !it.is_empty())
            && state != listed
            && !self.env.is_disk_full()
        {
            count_one_more(&mut listings, sitting);
            self.env.rows.put(&row, &(state, &listings))?;
        }
        let listing = listings.last().copied().unwrap_or_default();
        let token = ChangeToken {
            indexed: indexed.clone(),
            grounds: listing.into_digest(grounds),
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
            journal.unsettled_releases(&mut self.env.rows).collect::<Result<Vec<_>>>()?,
        );
        Ok(Hash::of("kinfold 1 changes", &(journal.id, replica, heads, joined, hidden)))
    }
}

/// Whether this data folder has given `listing`. It remembers the `last` one of each of its latest sittings.
fn has_given(last: &[Listing], listing: Listing) -> bool {
    let at = last.iter().position(|it| it.count >= listing.count);
    listing == Listing::default()
        || at.is_some_and(|at| {
            last[at].sitting == listing.sitting || (at, last.len()) == (0, LISTING_SITTINGS_MAX)
        })
}

fn count_one_more(last: &mut Vec<Listing>, Sitting(sitting): Sitting) {
    let count = last.last().map_or(0, |it| it.count).saturating_add(1);
    last.pop_if(|it| it.sitting == sitting);
    last.push(Listing { count, sitting });
    last.drain(..last.len().saturating_sub(LISTING_SITTINGS_MAX));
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
