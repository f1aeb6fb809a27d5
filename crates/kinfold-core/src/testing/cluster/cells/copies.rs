//! What the disks of the cells that have had one journal have synced of it, and what they had before.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use crate::cluster::{HostId, SITES, talk};
use crate::journal::Journal;
use crate::memory::{MemoryDisk, Snapshot};
use crate::rows::Rows;
use crate::statement::Statement;
use crate::wire::{Digest, Message};
use crate::{Bin, Depot, Hash, JournalId, StoreDepot};

/// Orders all that an audit sees.
pub(super) type Tick = u64;
/// A place in [`Copies::items`].
pub(super) type ItemId = usize;

/// One journal's goods, as far as phones have sent or been sent them, and the states of its mailboxes.
pub(super) struct Copies {
    id: JournalId,
    seen: BTreeMap<HostId, Seen>,
    /// The mailboxes as they were before each loss. The same facts can be cut into other runs, and the same commit can
    /// come with other closings, so these may hold an item that is seen only later.
    former: BTreeMap<(HostId, Digest), Mailbox>,
    pub items: Vec<Item>,
    ids: BTreeMap<Hash, ItemId>,
    /// Each state that any of the disks has had.
    states: BTreeMap<Digest, State>,
}

/// One commit, statement or run.
pub(super) struct Item {
    bytes: Vec<u8>,
    /// The sites that have ever synced it.
    pub sites: BTreeSet<usize>,
    /// Whether any mailbox would ever have refused it.
    pub was_refused: bool,
    /// When a phone was first told that it is kept, or shown it.
    pub told: Option<Tick>,
    /// When a disk that had it, or what has outlived it, was last found without.
    pub lost: Option<Tick>,
    /// No disk had it when it was first seen, or before any loss, and so no earlier state has it.
    was_new: bool,
}

/// Which items a mailbox holds. It also counts as holding what it has replaced.
#[derive(Clone, Default)]
pub(super) struct State {
    /// It was compared with this many items.
    known: usize,
    absent: BTreeMap<ItemId, Absence>,
}

/// What a mailbox would do with an item that it does not hold.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Absence {
    /// Store it, at least once it has what comes before it.
    Lacked,
    Refused,
    /// It is a statement that a later commit has made void, such as a proof for a removed device. Or it is a
    /// liar's receipt, whose place one with a lower version has taken that counts for more.
    Outlived,
}

/// A disk that is being followed.
#[derive(Default)]
struct Seen {
    disk: MemoryDisk,
    /// Whether the layout counts on it. What any other disk drops is no loss, and excuses nothing.
    is_owing: bool,
    version: Option<u64>,
    /// Its relay has started since the digest last changed. What a start drops shows only at the next sync, and twins
    /// may have brought back the commits and facts by then.
    has_started: bool,
    /// When it was last found to have lost anything.
    lost: Option<Tick>,
    /// Whether its mailbox had a rotten row when it was last read, and when it was last found to be rid of those.
    has_rot: bool,
    salvaged: Option<Tick>,
    /// As it was last read.
    mailbox: Mailbox,
}

/// What a disk held of the journal at one time.
#[derive(Clone, Default)]
struct Mailbox {
    site: usize,
    rows: Snapshot,
    digest: Digest,
    /// Its commits and facts. Neither count falls unless something is lost.
    counts: [u64; 2],
    state: State,
}

impl Copies {
    pub fn new(id: JournalId) -> Self {
        let (seen, former, items, ids) = Default::default();
        let states = BTreeMap::from([(Journal::empty(id).digest(), State::default())]);
        Self { id, seen, former, items, ids, states }
    }

    /// Adds the disk of a relay in a site, unless it has that.
    pub fn watch(&mut self, (host, site): (HostId, usize), disk: MemoryDisk) {
        let absent = (0..self.items.len()).map(|item| (item, Absence::Lacked));
        self.seen.entry(host).or_insert_with(|| {
            let state = State { known: absent.len(), absent: absent.collect() };
            Seen { disk, mailbox: Mailbox { site, state, ..Mailbox::default() }, ..Seen::default() }
        });
    }

    pub fn set_owing(&mut self, host: HostId, is_owing: bool) {
        self.seen.entry(host).and_modify(|seen| seen.is_owing = is_owing);
    }

    /// Adds `goods`, unless they are known. Call [`follow`](Self::follow) for each disk first.
    pub fn note(&mut self, goods: &Message) -> ItemId {
        let mut bytes = Vec::new();
        goods.write(&mut bytes);
        let new = self.items.len();
        let item = *self.ids.entry(Hash::of("kinfold audited goods", &bytes)).or_insert(new);
        if item == new {
            let (sites, was_refused, told, lost) = Default::default();
            self.items.push(Item { bytes, sites, was_refused, told, lost, was_new: false });
            let mut look = |mailbox: &mut Mailbox, new: &mut Item| {
                mailbox.state.known += 1;
                mailbox.look_for(self.id, (item, new));
                self.states.insert(mailbox.digest, mailbox.state.clone());
            };
            let new = &mut self.items[item];
            self.former.values_mut().for_each(|mailbox| look(mailbox, new));
            // What a lost mailbox would have refused excuses no relay that confirms it now.
            new.was_refused = false;
            self.seen.values_mut().for_each(|seen| look(&mut seen.mailbox, new));
            new.was_new = new.sites.is_empty();
        }
        item
    }

    /// Reads what a relay has synced, if that may have changed. After a start it may have lost anything.
    pub fn follow(&mut self, host: HostId, has_started: bool, now: Tick) {
        let Some(seen) = self.seen.get_mut(&host) else { return };
        let disk = &seen.disk;
        if seen.version.replace(disk.version()) == Some(disk.version()) && !has_started {
            return;
        }
        seen.has_started |= has_started;
        let rows = disk.snapshot_of(&StoreDepot::prefix(Bin::Mailbox(self.id)));
        if std::mem::replace(&mut seen.has_rot, rows.has_rot()) && !seen.has_rot {
            seen.salvaged = Some(now);
        }
        let rows = rows.without_rot();
        let journal = open(&rows, self.id).map_or(Journal::empty(self.id), |it| it.0);
        let (digest, counts) = (journal.digest(), [journal.root.chain, journal.fact_count()]);
        let mailbox = &mut seen.mailbox;
        let has_shrunk = counts.iter().zip(mailbox.counts).any(|(now, before)| *now < before);
        if mailbox.digest == digest && !has_shrunk {
            return mailbox.rows = rows;
        }
        let state = State { known: self.items.len(), absent: BTreeMap::new() };
        let read = Mailbox { site: mailbox.site, rows, digest, counts, state };
        let before = std::mem::replace(mailbox, read);
        let doubted = match std::mem::replace(&mut seen.has_started, has_started) || has_shrunk {
            true => Vec::from_iter(0..self.items.len()),
            false => before.state.absent.keys().copied().collect(),
        };
        let mut has_lost = has_shrunk;
        for item in doubted {
            mailbox.look_for(self.id, (item, &mut self.items[item]));
            if let (None, Some(_)) | (Some(Absence::Outlived), Some(Absence::Lacked)) =
                (before.state.absent.get(&item), mailbox.state.absent.get(&item))
            {
                has_lost = true;
                if seen.is_owing {
                    self.items[item].lost = Some(now);
                }
            }
        }
        self.states.insert(digest, mailbox.state.clone());
        seen.lost = has_lost.then_some(now).or(seen.lost);
        self.former.extend(has_lost.then_some(((host, before.digest), before)));
    }

    /// Whether a relay has yet to sync some item.
    pub fn is_behind(&self, host: HostId) -> bool {
        self.seen.get(&host).is_some_and(|seen| !seen.mailbox.state.absent.is_empty())
    }

    /// Whether a relay's disk has lost anything at or after `tick`.
    pub fn has_lost_since(&self, host: HostId, tick: Tick) -> bool {
        self.seen.get(&host).is_some_and(|seen| seen.lost >= Some(tick))
    }

    /// Whether a relay has salvaged its mailbox at or after `tick`. That empties it, but no sync shows a loss if twins
    /// refill it before the next.
    pub fn has_salvaged_since(&self, host: HostId, tick: Tick) -> bool {
        self.seen.get(&host).is_some_and(|seen| seen.salvaged >= Some(tick))
    }

    /// What a relay has synced.
    pub fn state_of_host(&self, host: HostId) -> Option<&State> {
        self.seen.get(&host).map(|seen| &seen.mailbox.state)
    }

    /// The state with this digest, if some disk has had it.
    pub fn state_of(&self, digest: Digest) -> Option<&State> {
        self.states.get(&digest)
    }

    /// Whether `state` surely lacks `item`.
    pub fn lacks(&self, state: &State, item: ItemId) -> bool {
        state.absent.get(&item) == Some(&Absence::Lacked)
            || (item >= state.known && self.items[item].was_new)
    }

    /// Whether two sites have synced `item`, or a commit that makes it void. If one has it, the other may also
    /// refuse it, as it does a liar's rival.
    pub fn is_safe(&self, item: ItemId) -> bool {
        let sites = &self.items[item].sites;
        let counts = |seen: &Seen| match seen.mailbox.state.absent.get(&item) {
            Some(Absence::Outlived) => true,
            Some(Absence::Refused) => !sites.is_empty(),
            _ => sites.contains(&seen.mailbox.site),
        };
        (0..SITES).filter(|site| self.seen_in(*site).any(counts)).count() >= 2
    }

    /// Whether any disk has `item` now, or what has outlived it.
    pub fn is_anywhere(&self, item: ItemId) -> bool {
        let is_outlived = |state: &State| state.absent.get(&item) == Some(&Absence::Outlived);
        self.seen
            .values()
            .any(|seen| seen.mailbox.state.has(item) || is_outlived(&seen.mailbox.state))
    }

    /// Whether `item` is a receipt that a site would keep only in memory, until its facts come.
    pub fn is_early(&self, site: usize, item: ItemId) -> bool {
        self.seen_in(site).filter(|seen| seen.is_owing).any(|seen| {
            let offer = || talk::offer(open(&seen.mailbox.rows, self.id)?, &self.items[item].bytes);
            !seen.mailbox.state.has(item)
                && self.items[item].bytes.first() != Some(&Message::RUN)
                && offer().is_some_and(|taken| !taken.early.is_empty() || taken.has_missed)
        })
    }

    /// Names an item and its sites, for an error.
    pub fn describe(&self, item: ItemId) -> String {
        let Item { bytes, sites, .. } = &self.items[item];
        let goods = format!("{:?}", Message::read(bytes).and_then(|it| it.0));
        format!("which the sites {sites:?} have synced: {goods:.200}")
    }

    fn seen_in(&self, site: usize) -> impl Iterator<Item = &Seen> {
        self.seen.values().filter(move |seen| seen.mailbox.site == site)
    }
}

impl Mailbox {
    fn look_for(&mut self, journal: JournalId, (id, item): (ItemId, &mut Item)) {
        let taken = open(&self.rows, journal).map(|mailbox| talk::offer(mailbox, &item.bytes));
        let absence = match taken {
            None => Absence::Lacked,
            Some(Some(it)) if it.has_stored || it.has_missed || it.is_short_of_room => {
                Absence::Lacked
            }
            Some(Some(it)) if !it.early.is_empty() => Absence::Lacked,
            Some(Some(it)) if it.refused > 0 => match Message::read(&item.bytes) {
                Some((Some(Message::Statement(it)), _))
                    if it.epoch < self.counts[0].saturating_sub(1) =>
                {
                    Absence::Outlived
                }
                Some((Some(Message::Statement(it)), _))
                    if is_bettered(&self.rows, journal, &it) =>
                {
                    Absence::Outlived
                }
                _ => Absence::Refused,
            },
            Some(_) => return item.sites.extend([self.site]),
        };
        item.was_refused |= absence != Absence::Lacked;
        self.state.absent.insert(id, absence);
    }
}

impl State {
    /// Whether it surely has `item`.
    pub fn has(&self, item: ItemId) -> bool {
        item < self.known && !self.absent.contains_key(&item)
    }
}

fn is_bettered(rows: &Snapshot, id: JournalId, receipt: &Statement) -> bool {
    open(rows, id)
        .is_some_and(|(it, mut rows)| it.has_better_receipt(&mut rows, receipt) == Ok(true))
}

/// A mailbox on a copy of `rows`.
pub(super) fn open(rows: &Snapshot, id: JournalId) -> Option<(Journal, Rows)> {
    let depot = StoreDepot::new(rows.to_disk().store()).ok()?;
    let mut rows = Rows::new(depot.open(Bin::Mailbox(id)).ok()?);
    Some((Journal::load(&mut rows, id).ok()?, rows))
}
