//! How a running relay notices that phones may have saved without it: it has stood still, or a list has
//! given a journal to others.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Mailboxes, Stint, lock};
use crate::wire::{Gap, OpenGaps};
use crate::{Config, Contact, Hash, JournalId, PeerKey, Time, mailboxes};

/// A relay that is this late by either clock may have been resumed from a snapshot, with its memory.
const RESUMED_MS: u64 = 10_000;

#[derive(Default)]
pub(super) struct Absences {
    pauses: u64,
    /// A hash of those of over [`RESUMED_MS`].
    resumptions: u64,
    /// The uptime and the wall time after which the relay has stood still, unless they are put off before.
    due_ms: Option<(u64, u64)>,
    /// The uptime at which the relay started, or last went on after a pause of over [`RESUMED_MS`].
    running_ms: Option<u64>,
    key: PeerKey,
    /// The keys of the relays whose mailboxes it has taken over, and for which it answers too.
    old_keys: Vec<PeerKey>,
    /// Each list by which phones have picked mailboxes since the relay was opened, the newest last.
    lists: Vec<List>,
}

#[derive(PartialEq)]
struct List {
    version: u64,
    relays: Vec<Contact>,
}

/// What a mailbox keeps of the last list that it has taken into account.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Placing {
    pub version: u64,
    pub mailboxes: BTreeSet<PeerKey>,
}

/// Where a journal stands in the relay's lists.
#[derive(Default)]
pub(super) struct Listing {
    /// It differs for each list and each opening.
    pub number: u64,
    /// The newest list gives it to other relays.
    pub has_moved: bool,
    /// Some list has or may have, since the one that was asked about.
    pub had_moved: bool,
    /// Since then, the journal has or may have had a mailbox that the newest list does not give it.
    pub has_lost_one: bool,
    /// The mailbox has taken no list into account so far, and the relay has not seen every version.
    pub has_missed_first: bool,
    /// Unless the relay knows no list.
    pub placing: Option<Placing>,
}

impl Absences {
    fn check(&mut self, now: Time) {
        let Some((up_ms, wall_ms)) = self.due_ms else { return };
        let is_resumed = now.boot.up_ms.saturating_sub(up_ms) > RESUMED_MS
            || now.wall_s.saturating_mul(1000).saturating_sub(wall_ms) > RESUMED_MS;
        if is_resumed {
            self.running_ms = None;
            // A snapshot that is resumed twice must not give the same run twice.
            self.resumptions =
                Hash::of("kinfold 1 run", &(self.resumptions, now.wall_s, now.boot)).short();
        }
        if is_resumed || up_ms < now.boot.up_ms {
            (self.pauses, self.due_ms) = (self.pauses + 1, None);
        }
    }

    /// An import comes before its key is among the old ones.
    fn moves(&self, list: &List, id: JournalId, imported: &[PeerKey]) -> bool {
        let is_ours =
            |key| key == self.key || self.old_keys.contains(&key) || imported.contains(&key);
        !list.relays.is_empty() && !list.mailboxes(id).any(is_ours)
    }
}

impl List {
    fn mailboxes(&self, id: JournalId) -> impl Iterator<Item = PeerKey> {
        mailboxes(&id.0, &self.relays, Config::default().mailboxes).into_iter().map(|it| it.key)
    }
}

impl Mailboxes {
    /// Says that the relay has stood still, for long enough that phones may have saved without it, unless
    /// this is called again `within_ms`. Whichever thread is the first to run after that notices.
    pub fn expect_within(&self, within_ms: u64, now: Time) {
        let mut absences = lock(&self.absences);
        absences.check(now);
        let due_ms = |now_ms: u64| now_ms.saturating_add(within_ms);
        absences.due_ms = Some((due_ms(now.boot.up_ms), due_ms(now.wall_s.saturating_mul(1000))));
    }

    /// The wall time since which this relay has run. Call it as soon as it does.
    pub(super) fn running_since_s(&self, now: Time) -> u64 {
        let mut absences = lock(&self.absences);
        absences.check(now);
        let since_ms = *absences.running_ms.get_or_insert(now.boot.up_ms);
        now.wall_s.saturating_sub(now.boot.up_ms.saturating_sub(since_ms).div_ceil(1000))
    }

    /// The present run of the depot, within which it cannot have been put back.
    pub(super) fn run(&self, now: Time) -> u64 {
        self.depot.stint().id ^ self.resumptions(now)
    }

    /// It changes whenever the relay has stood still for over [`RESUMED_MS`].
    pub(super) fn resumptions(&self, now: Time) -> u64 {
        let mut absences = lock(&self.absences);
        absences.check(now);
        absences.resumptions
    }

    /// Tells the relay with this `key` by which list phones pick their mailboxes. One of a cell may hear of earlier ones later.
    pub fn follow_list(&self, key: PeerKey, version: u64, relays: &[Contact]) {
        let (mut absences, list) =
            (lock(&self.absences), List { version, relays: relays.to_vec() });
        absences.key = key;
        if !self.is_alone() && absences.lists.last().is_some_and(|last| version < last.version) {
            if let Err(place) = absences.lists.binary_search_by_key(&version, |it| it.version) {
                absences.lists.insert(place, list);
            }
        } else if absences.lists.last().map_or(!relays.is_empty(), |last| *last != list) {
            absences.lists.push(list);
        }
    }

    /// Has a list that names any of these keys count as one that names this relay. Call it before the first visit.
    pub fn answer_for(&self, old_keys: Vec<PeerKey>) {
        lock(&self.absences).old_keys = old_keys;
    }

    /// The old relays that the layout names. The slip of a mailbox that lacks the mail of one has a gap for that.
    fn imported_relays(&self) -> Vec<PeerKey> {
        let membership = self.membership();
        membership.iter().flat_map(|it| &it.layout.plan().imports).map(|it| it.key).collect()
    }

    /// What a phone is told of `gaps` if it has dialled an `old_key`.
    pub(super) fn under_key(&self, old_key: Option<PeerKey>, gaps: OpenGaps) -> OpenGaps {
        let Some(key) = old_key else { return gaps };
        let leaves_out = |list: &&List| list.relays.iter().all(|it| it.key != key);
        let moved = lock(&self.absences).lists.last().filter(leaves_out).map(|_| Gap::Moved);
        OpenGaps {
            worst: moved.or(gaps.worst),
            recent: moved.or(gaps.recent),
            is_alias: true,
            ..gaps
        }
    }

    /// The depot's. Each pause begins a new one.
    pub(super) fn stint(&self, now: Time) -> Stint {
        let mut absences = lock(&self.absences);
        absences.check(now);
        let Stint { folder, id } = self.depot.stint();
        Stint { folder, id: id.wrapping_add(absences.pauses) }
    }

    /// Whether the list gives the journal's mailboxes to other relays.
    pub(super) fn has_moved(&self, id: JournalId) -> bool {
        let (imported, absences) = (self.imported_relays(), lock(&self.absences));
        absences.lists.last().is_some_and(|list| absences.moves(list, id, &imported))
    }

    /// The number of the newest [`Listing`].
    pub(super) fn listing_number(&self) -> u64 {
        self.number_of(&lock(&self.absences).lists)
    }

    /// The relays of a service have each seen other lists, so they go by the version alone.
    fn number_of(&self, lists: &[List]) -> u64 {
        match self.is_alone() {
            false => lists.last().map_or(0, |list| list.version),
            true => self.depot.stint().id.wrapping_add(lists.len() as u64),
        }
    }

    /// `since` is the number of an earlier listing, and `before` what the mailbox has kept of it. One of
    /// another opening is before all lists of this, and any version in between may have moved the journal.
    /// There is none if another relay of the service has had a newer list.
    pub(super) fn listing(
        &self,
        id: JournalId,
        (since, before): (u64, Option<&Placing>),
    ) -> Option<Listing> {
        let (imported, absences) = (self.imported_relays(), lock(&self.absences));
        let (lists, moves) = (&absences.lists, |list: &List| absences.moves(list, id, &imported));
        let (number, kept) = (self.number_of(lists), before.map_or(0, |it| it.version));
        let seen = match self.is_alone() {
            false if number < kept => return None,
            false => Some(lists.partition_point(|list| list.version <= kept)),
            true => usize::try_from(since.wrapping_sub(self.depot.stint().id)).ok(),
        };
        let unseen = seen.and_then(|seen| lists.get(seen..)).unwrap_or(lists);
        let later = unseen.iter().map(|list| list.version);
        let versions = Vec::from_iter(before.map(|it| it.version).into_iter().chain(later));
        let skips = versions.windows(2).any(|pair| pair[1].saturating_sub(pair[0]) > 1);
        // An old key stands for this relay, unless a service may lack that relay's mail.
        let present = |key| {
            let is_in =
                imported.contains(&key) || (self.is_alone() && absences.old_keys.contains(&key));
            if is_in { absences.key } else { key }
        };
        let placing = lists.last().map(|it| Placing {
            version: it.version,
            mailboxes: it.mailboxes(id).map(present).collect(),
        });
        let first = match before {
            Some(placing) => placing.mailboxes.clone(),
            None => absences.old_keys.iter().copied().collect(),
        };
        let later = unseen.iter().flat_map(|list| list.mailboxes(id));
        let former = BTreeSet::from_iter(first.into_iter().chain(later).map(present));
        // Nothing says which mailboxes the journal had before the first list. A new partner is lost, and so
        // shows a change. A mailbox that is now alone has no such sign.
        let is_unplaced = before.is_none();
        let has_lost_one = |it: &Placing| {
            !former.is_subset(&it.mailboxes) || (is_unplaced && it.mailboxes.len() == 1)
        };
        Some(Listing {
            has_missed_first: is_unplaced && (skips || versions.first() > Some(&1)),
            number,
            has_moved: lists.last().is_some_and(moves),
            had_moved: unseen.iter().any(moves) || (before.is_some() && skips),
            has_lost_one: placing.as_ref().is_some_and(has_lost_one),
            placing,
        })
    }
}
