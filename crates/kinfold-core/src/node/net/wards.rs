//! A holder keeps its ward's mailboxes, whatever its own app lists, and only those count for that ward.
//!
//! One that has been out of service for 30 days has *lapsed*. The holder then tries it once a day, and
//! other relays count once all have lapsed. Otherwise a ward that is gone would fail its wakes for good.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::outcome::Standing;
use super::{Net, Topic};
use crate::journal::Journal;
use crate::limits::GRACE_S;
use crate::node::home::timers::Timer;
use crate::node::{DAY_S, Home};
use crate::rows::{RowKey, Table};
use crate::wire::Gap;
use crate::{Cause, Contact, JournalId, PeerKey, Result};

/// The mailboxes that a ward's token or device has named or its holder has kept, and that are out of service.
#[derive(Default)]
pub(super) struct Outages {
    all: BTreeMap<PeerKey, Outage>,
    /// The lapsed ones that are not dialled for now.
    resting: Vec<PeerKey>,
}

/// The steady times of the first try that failed, and of the last one, to within a day.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Outage {
    since_s: u64,
    tried_s: u64,
}

impl Outage {
    fn has_lapsed(self) -> bool {
        self.tried_s.saturating_sub(self.since_s) >= GRACE_S
    }

    fn next_try_s(self) -> u64 {
        self.tried_s.saturating_add(DAY_S)
    }
}

impl Net {
    /// Notes which of this phone's listed relays are its ward's mailboxes. It keeps those that its app
    /// then drops, as if a token had named them, until a signed list names others.
    pub(super) fn keep_mailboxes(&mut self, home: &mut Home, id: JournalId) -> Result<()> {
        if home.own_journal() == Some(id) {
            return home.note_first_mailboxes(id);
        }
        let (listed, record) = (home.listed_mailboxes(id), home.keeper.record(id)?);
        let is_in = |all: &[Contact], relay: &Contact| all.iter().any(|it| it.key == relay.key);
        let (staying, mut dropped): (Vec<_>, Vec<_>) =
            record.listed.iter().cloned().partition(|relay| is_in(&listed, relay));
        let (kept, new): (Vec<_>, Vec<_>) =
            dropped.iter().cloned().partition(|relay| is_in(&record.mailboxes, relay));
        if home.config.is_list_signed && !dropped.is_empty() {
            dropped.clear();
            let record = home.keeper.record_mut(id)?;
            record.delisted.retain(|key| kept.iter().all(|it| it.key != *key));
            record.delisted.extend(kept.iter().map(|it| it.key));
        } else if !new.is_empty() {
            let record = home.keeper.record_mut(id)?;
            record.reached.extend(new.iter().cloned());
            record.mailboxes.extend(new);
            record.also_shared = Vec::from_iter(staying.iter().map(|it| it.key));
        }
        let mut shared = self.shared_mailboxes(home, id, &Topic::default()).surely;
        shared.extend(self.devices_mailboxes(home, id).concat());
        let is_wards = |relay: &Contact| shared.contains(&relay.key) || is_in(&staying, relay);
        dropped.extend(listed.into_iter().filter(is_wards));
        if dropped != home.keeper.record(id)?.listed {
            home.keeper.record_mut(id)?.listed = dropped;
        }
        Ok(())
    }

    /// The journal's mailboxes that are to be dialled now.
    pub(super) fn mailboxes_to_dial(
        &mut self,
        home: &mut Home,
        journal: &Journal,
    ) -> Result<Vec<Contact>> {
        let id = journal.id;
        self.keep_mailboxes(home, id)?;
        let (mut mailboxes, timed) = (home.mailboxes_of(id), self.timed_mailboxes(home, id));
        let mut all: BTreeMap<PeerKey, Outage> = match timed.is_empty() {
            true => BTreeMap::new(),
            false => home.rows.get(&row(journal))?.unwrap_or_default(),
        };
        all.retain(|key, _| timed.contains(key));
        let (mut resting, now_s) = (Vec::new(), home.steady_s());
        for (key, outage) in all.iter().filter(|(_, it)| it.has_lapsed()) {
            if let left_s @ 1..=DAY_S = outage.next_try_s().saturating_sub(now_s) {
                home.arm(Timer::Ask(id), left_s * 1000);
                resting.push(*key);
            }
        }
        mailboxes.retain(|relay| !resting.contains(&relay.key));
        self.topics.entry(id).or_default().outages = Outages { all, resting };
        Ok(mailboxes)
    }

    /// Times the outage of each mailbox that fails, has no address here or says that the journal has moved,
    /// while another peer answers. Has the mailboxes picked anew once a lapsed one is due for its try.
    pub(super) fn review_outages(&mut self, home: &mut Home, journal: &Journal) -> Result<()> {
        let id = journal.id;
        self.hear_whereabouts(home, journal)?;
        let (Some(topic), now_s) = (self.topics.get(&id), home.steady_s()) else { return Ok(()) };
        let mut all = topic.outages.all.clone();
        let is_due = |key| all.get(key).is_none_or(|it: &Outage| it.next_try_s() <= now_s);
        let has_rested = topic.outages.resting.iter().any(is_due);
        for key in self.timed_mailboxes(home, id) {
            let mut channels = topic.channels.iter().filter(|it| it.reader.peer == key);
            let channel = channels.find(|it| !it.is_at_work() && it.theirs.is_some());
            let has_moved = channel.is_some_and(|it| it.gap == Some(Gap::Moved));
            let is_unknown = || home.mailboxes_of(id).iter().all(|it| it.key != key);
            if channel.is_some() && !has_moved {
                all.remove(&key);
            } else if self.has_fetched(id) && (has_moved || self.has_failed(key) || is_unknown()) {
                let outage = all.entry(key).or_insert(Outage { since_s: now_s, tried_s: now_s });
                if outage.next_try_s() <= now_s {
                    outage.tried_s = now_s;
                }
            }
        }
        if all != topic.outages.all {
            home.rows.put(&row(journal), &all)?;
            home.keeper.keep_clock();
        }
        let topic = self.topics.entry(id).or_default();
        topic.outages.all = all;
        if has_rested {
            topic.mailboxes.clear();
        }
        Ok(())
    }

    /// Lets no relay but the ward's mailboxes be level, and those only while one of each device's is. Names
    /// those that rest.
    pub(super) fn keep_wards_peers(
        &self,
        home: &Home,
        (id, topic): (JournalId, &Topic),
        peers: &mut Vec<(PeerKey, Standing)>,
    ) {
        let Outages { all, resting } = &topic.outages;
        let mut sets = self.devices_mailboxes(home, id);
        sets.push(self.shared_mailboxes(home, id, topic).surely);
        sets.retain(|set| !set.iter().all(|key| all.get(key).is_some_and(|it| it.has_lapsed())));
        if !sets.is_empty() {
            let is_level = |key: &PeerKey| peers.iter().any(|it| it.0 == *key && it.1.is_enough());
            let has_all = sets.iter().all(|set| set.iter().any(is_level));
            let shared = if has_all { sets.concat() } else { Vec::new() };
            let counts = |peer| shared.contains(&peer) || !self.is_relay_of(home, id, peer);
            peers.retain(|(peer, standing)| !standing.is_enough() || counts(*peer));
        }
        peers.extend(resting.iter().map(|key| (*key, Standing::Failed(Cause::Unreachable))));
    }

    /// A ward's mailboxes that this phone's own list does not give it.
    fn timed_mailboxes(&self, home: &Home, id: JournalId) -> Vec<PeerKey> {
        let record = home.keeper.records().get(&id).filter(|_| home.own_journal() != Some(id));
        let named = record.into_iter().flat_map(|it| &it.mailboxes).map(|it| it.key);
        let named = named.chain(self.devices_mailboxes(home, id).concat());
        named.filter(|key| home.listed_mailboxes(id).iter().all(|it| it.key != *key)).collect()
    }
}

impl Outages {
    pub fn resting(&self) -> &[PeerKey] {
        &self.resting
    }
}

/// A journal that has no rows yet shares the prefix 0.
fn row(journal: &Journal) -> RowKey {
    journal.key(Table::Lapses).bytes(&journal.id.0)
}
