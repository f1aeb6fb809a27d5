//! What the disks of the cells that have had one journal have synced of it, and what they had before.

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
    /// No disk had it when it was first seen, and so no earlier state has it.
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

/// A disk's mailbox when it was last read.
#[derive(Default)]
struct Seen {
    disk: MemoryDisk,
    site: usize,
    /// Whether the layout counts on it. What any other disk drops is no loss, and excuses nothing.
    is_owing: bool,
    version: Option<u64>,
    rows: Snapshot,
    digest: Digest,
    /// Its commits and facts. Neither count falls unless something is lost.
    counts: [u64; 2],
    /// Its relay has started since the digest last changed. What a start drops shows only at the next sync, and twins
    /// may have brought back the commits and facts by then.
    has_started: bool,
    state: State,
}

impl Copies {
    pub fn new(id: JournalId) -> Self {
        let (seen, items, ids) = Default::default();
        let states = BTreeMap::from([(Journal::empty(id).digest(), State::default())]);
        Self { id, seen, items, ids, states }
    }

    /// Adds the disk of a relay in a site, unless it has that.
    pub fn watch(&mut self, (host, site): (HostId, usize), disk: MemoryDisk) {
        let absent = (0..self.items.len()).map(|item| (item, Absence::Lacked));
        self.seen.entry(host).or_insert_with(|| {
            let state = State { known: absent.len(), absent: absent.collect() };
            Seen { disk, site, state, ..Seen::default() }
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
            for seen in self.seen.values_mut() {
                seen.state.known += 1;
                seen.look_for(self.id, (item, &mut self.items[item]));
                self.states.insert(seen.digest, seen.state.clone());
            }
            self.items[item].was_new = self.items[item].sites.is_empty();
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
        seen.rows = disk.snapshot_of(&StoreDepot::prefix(Bin::Mailbox(self.id))).without_rot();
        let journal = open(&seen.rows, self.id).map_or(Journal::empty(self.id), |it| it.0);
        let (digest, counts) = (journal.digest(), [journal.root.chain, journal.fact_count()]);
        let has_shrunk = counts.iter().zip(seen.counts).any(|(now, before)| *now < before);
        if std::mem::replace(&mut seen.digest, digest) == digest && !has_shrunk {
            return;
        }
        seen.counts = counts;
        let absent = std::mem::take(&mut seen.state.absent);
        let doubted = match std::mem::replace(&mut seen.has_started, has_started) || has_shrunk {
            true => Vec::from_iter(0..self.items.len()),
            false => absent.keys().copied().collect(),
        };
        for item in doubted {
            seen.look_for(self.id, (item, &mut self.items[item]));
            if let (None, Some(_)) | (Some(Absence::Outlived), Some(Absence::Lacked)) =
                (absent.get(&item), seen.state.absent.get(&item))
                && seen.is_owing
            {
                self.items[item].lost = Some(now);
            }
        }
        self.states.insert(digest, seen.state.clone());
    }

    /// Whether a relay has yet to sync some item.
    pub fn is_behind(&self, host: HostId) -> bool {
        self.seen.get(&host).is_some_and(|seen| !seen.state.absent.is_empty())
    }

    /// What a relay has synced.
    pub fn state_of_host(&self, host: HostId) -> Option<&State> {
        self.seen.get(&host).map(|seen| &seen.state)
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
        let counts = |seen: &Seen| match seen.state.absent.get(&item) {
            Some(Absence::Outlived) => true,
            Some(Absence::Refused) => !sites.is_empty(),
            _ => sites.contains(&seen.site),
        };
        (0..SITES).filter(|site| self.seen_in(*site).any(counts)).count() >= 2
    }

    /// Whether any disk has `item` now, or what has outlived it.
    pub fn is_anywhere(&self, item: ItemId) -> bool {
        let is_outlived = |state: &State| state.absent.get(&item) == Some(&Absence::Outlived);
        self.seen.values().any(|seen| seen.state.has(item) || is_outlived(&seen.state))
    }

    /// Whether `item` is a receipt that a site would keep only in memory, until its facts come.
    pub fn is_early(&self, site: usize, item: ItemId) -> bool {
        self.seen_in(site).filter(|seen| seen.is_owing).any(|seen| {
            let offer = || talk::offer(open(&seen.rows, self.id)?, &self.items[item].bytes);
            !seen.state.has(item)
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
        self.seen.values().filter(move |seen| seen.site == site)
    }
}

impl Seen {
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
