//! Checking what the relays of cells say to phones against what their disks have synced.
//!
//! It sees only the phones' frames, where each is forwarded to, and the disks, and nothing that twins say or note.
//!
//! | A relay | Is wrong unless |
//! | --- | --- |
//! | Confirms a frame, with no word against its goods | Two sites have synced them, or a mailbox would refuse them |
//! | Sends goods, or a digest that covers them | Two sites have synced them |
//! | Ends an answer with a digest | That covers all that was confirmed or shown before the question came |
//!
//! If a disk has lost its copy of something, an answer may lack that while it admits a `Lost` gap, once a phone has said
//! `Filled`, or if no copy is left. If rot has emptied the mailbox since the question came, the answer must admit that gap.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::copies::{self, Copies, ItemId, Tick};
use crate::cluster::talk::Talk;
use crate::cluster::{Arrival, HostId, network};
use crate::journal::Journal;
use crate::layout::{Custody, Layout, Partition, Post, Site, Stage};
use crate::memory::MemoryDisk;
use crate::wire::{Digest, Done, Gap, Message};
use crate::{Depot, Hash, JournalId, LinkId, Output, RelayNode, StoreDepot};

/// The audit of one service.
pub(in crate::testing::cluster) struct Audit {
    /// The latest that any relay has been shown.
    layout: Layout,
    /// Each relay's disk, and its version when it was last followed.
    disks: BTreeMap<HostId, (MemoryDisk, u64)>,
    links: BTreeMap<(HostId, LinkId), Link>,
    journals: BTreeMap<JournalId, Record>,
    now: Tick,
    counts: Audited,
}

/// What an audit has checked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Audited {
    /// Goods that were confirmed.
    pub confirmed: u64,
    /// Goods that were sent to phones.
    pub shown: u64,
    /// Answers.
    pub answers: u64,
    /// Those of a state between two syncs. They are checked against the later one, on the relay that wrote them.
    pub answers_between_syncs: u64,
}

/// What twins have to have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Compared {
    /// All that their digests cover.
    All,
    /// Not the statements, since each keeps the first that it gets of a liar's rivals.
    CommitsAndFacts,
}

#[derive(Default)]
struct Link {
    talk: Talk,
    arrived_bytes: u64,
    /// The goods that have yet to be confirmed, each with the end of its frame.
    uploads: Vec<(u64, JournalId, ItemId)>,
    /// When each open question came.
    questions: BTreeMap<JournalId, VecDeque<Tick>>,
    /// The relay whose mailbox answers them.
    holders: BTreeMap<JournalId, HostId>,
    /// The journals whose next answer has admitted a `Lost` gap.
    admitted: BTreeSet<JournalId>,
}

struct Record {
    copies: Copies,
    /// When a phone last said `Filled`.
    filled: Option<Tick>,
    /// Digests that were shown before any disk had them, each with the goods that then lacked a second site.
    unsynced: Vec<(Digest, Vec<ItemId>)>,
}

impl Audit {
    pub fn new(layout: Layout, disks: Vec<(HostId, MemoryDisk)>) -> Self {
        let disks = disks.into_iter().map(|(id, disk)| (id, (disk, 0))).collect();
        let (links, journals, now, counts) = Default::default();
        Self { layout, disks, links, journals, now, counts }
    }

    pub fn relays(&self) -> Vec<HostId> {
        self.disks.keys().copied().collect()
    }

    pub fn counts(&self) -> Audited {
        self.counts
    }

    /// Call it before any relay has `layout`.
    pub fn note_layout(&mut self, layout: &Layout) {
        if layout.is_later_than(&self.layout) {
            self.layout = layout.clone();
            Vec::from_iter(self.journals.keys().copied())
                .into_iter()
                .for_each(|id| _ = self.record(id));
        }
    }

    /// Call it when a relay has started.
    pub fn note_start(&mut self, relay: HostId) {
        self.links.retain(|(host, _), _| *host != relay);
        self.follow(relay, true);
    }

    /// Call it whenever a host may have synced. It fails if that shows an earlier frame to be wrong.
    pub fn watch(&mut self, relay: HostId) -> Result<(), String> {
        let Some((disk, version)) = self.disks.get_mut(&relay) else { return Ok(()) };
        if std::mem::replace(version, disk.version()) == disk.version() {
            return Ok(());
        }
        self.follow(relay, false);
        self.journals.values_mut().try_for_each(Record::check_unsynced)
    }

    /// Call it before a host takes what has come from a phone.
    pub fn note_arrival(&mut self, relay: HostId, arrival: &Arrival) {
        let Some(site) = self.post(relay).map(|post| post.site.index()) else { return };
        let (key, frame) = match arrival {
            Arrival::Frame(link, frame) => ((relay, *link), frame),
            Arrival::LinkDown(link) => return drop(self.links.remove(&(relay, *link))),
            _ => return,
        };
        let mut link = self.links.remove(&key).unwrap_or_default();
        link.arrived_bytes += frame.len() as u64;
        self.now += 1;
        let now = self.now;
        for (id, message) in link.talk.read(frame).map(|it| it.1).unwrap_or_default() {
            match message {
                Message::Ask(_) => link.questions.entry(id).or_default().push_back(now),
                Message::Filled(_) => self.record(id).filled = Some(now),
                goods if is_audited(&goods) => {
                    let copies = &mut self.record(id).copies;
                    let item = Some(copies.note(&goods)).filter(|it| !copies.is_early(site, *it));
                    link.uploads.extend(item.map(|item| (link.arrived_bytes, id, item)));
                }
                _ => {}
            }
        }
        self.links.insert(key, link);
    }

    /// Call it after each flush of a relay, before its outputs are checked.
    pub fn note_legs(&mut self, relay: HostId, node: &RelayNode) {
        let links = self.links.range_mut((relay, LinkId(0))..=(relay, LinkId(u64::MAX)));
        for ((_, number), Link { questions, holders, .. }) in links {
            holders.extend(questions.keys().filter_map(|id| {
                let post = self.layout.relay_with(node.holder_of(*number, *id)?)?;
                Some((*id, network::host_at(&post.address)?))
            }));
        }
    }

    /// Checks one output of a relay's flush.
    pub fn check(&mut self, relay: HostId, output: &Output) -> Result<(), String> {
        let (key, frame) = match output {
            Output::Send(link, frame) => ((relay, *link), Some(frame)),
            Output::Close(link) => ((relay, *link), None),
            _ => return Ok(()),
        };
        let (Some(mut link), Some(frame)) = (self.links.remove(&key), frame) else { return Ok(()) };
        self.now += 1;
        let checked = self.check_frame(relay, &mut link, frame);
        self.links.insert(key, link);
        checked
    }

    /// A mailbox that a cell's disks hold in different states, unless it has halted.
    pub fn unequal_twins(&self, compared: Compared) -> Option<String> {
        let mut ids = BTreeSet::new();
        for (disk, _) in self.disks.values() {
            let depot = StoreDepot::new(disk.snapshot().without_rot().to_disk().store()).ok()?;
            let next = |id: Option<JournalId>| depot.next_mailbox(id).ok()?;
            ids.extend(std::iter::successors(next(None), |id| next(Some(*id))));
        }
        ids.into_iter().find_map(|id| {
            let open = |disk: MemoryDisk| copies::open(&disk.snapshot().without_rot(), id);
            let journals = self.disks_of(id).map(|disk| match open(disk) {
                Some((journal, mut rows)) => (journal.words(&mut rows).ok(), journal),
                None => (Some(Vec::new()), Journal::empty(id)),
            });
            let holds = journals.each_ref().map(|(words, it)| {
                let words = Hash::of("kinfold 1 words", words).short();
                let digests = (compared == Compared::All).then(|| (it.holds(), words));
                (it.root.chain, it.tips(), digests)
            });
            let is_halted = journals.iter().any(|(_, it)| it.root.halted);
            let differ = holds.iter().any(|it| *it != holds[0]) && !is_halted;
            differ.then(|| {
                format!("twins differ in {id}. Their commits, tips and digests: {holds:?}")
            })
        })
    }

    fn check_frame(&mut self, relay: HostId, link: &mut Link, frame: &[u8]) -> Result<(), String> {
        use Message::{Busy, Changed, Denied, Full, Holds, Missed, Refilling, Unadmitted};
        let (header, messages) = link.talk.read(frame).ok_or("a relay sent a malformed frame")?;
        let now = self.now;
        for (id, message) in messages {
            if matches!(message, Busy { .. } | Missed | Full { .. }) {
                link.uploads.retain(|(_, of, _)| *of != id);
            }
            match message {
                Holds(digest) | Message::Done(Done { holds: digest, .. }) => {
                    self.record(id).show_state(digest, now)?;
                    let asked = link.questions.get_mut(&id).and_then(VecDeque::pop_front);
                    let admits_loss = link.admitted.remove(&id);
                    let holder = link.holders.get(&id).copied().unwrap_or(relay);
                    self.check_answer(
                        (relay, holder),
                        (id, digest),
                        asked.unwrap_or(0),
                        admits_loss,
                    )?;
                }
                Changed(digest) => self.record(id).show_state(digest, now)?,
                Busy { .. } | Denied { .. } | Unadmitted { .. } => drop(link.questions.remove(&id)),
                Refilling(gaps) if gaps.worst >= Some(Gap::Lost) => drop(link.admitted.insert(id)),
                Refilling(_) => drop(link.admitted.remove(&id)),
                goods if is_audited(&goods) => {
                    self.counts.shown += 1;
                    let record = self.record(id);
                    let item = record.copies.note(&goods);
                    record.tell("shown goods", item, now)?;
                }
                _ => {}
            }
        }
        link.uploads.retain(|(_, id, _)| !link.talk.has_ended(*id));
        let is_confirmed = |(end, ..): &mut (u64, _, _)| *end <= u64::from(header.received_bytes);
        for (_, id, item) in link.uploads.extract_if(.., is_confirmed) {
            self.counts.confirmed += 1;
            let record = self.record(id);
            if record.copies.is_safe(item) || !record.copies.items[item].was_refused {
                record.tell("confirmed an upload", item, now)?;
            }
        }
        Ok(())
    }

    fn check_answer(
        &mut self,
        (relay, holder): (HostId, HostId),
        (id, digest): (JournalId, Digest),
        asked: Tick,
        admits_loss: bool,
    ) -> Result<(), String> {
        let held = Some(holder).filter(|it| self.custody(*it, id) == Custody::Held);
        let Some(Record { copies, filled, .. }) = self.journals.get(&id) else { return Ok(()) };
        self.counts.answers += 1;
        let synced = copies.state_of(digest);
        self.counts.answers_between_syncs += u64::from(synced.is_none());
        let Some(state) = synced.or(held.and_then(|it| copies.state_of_host(it))) else {
            return Ok(());
        };
        // A forwarded answer can outlive the disk that it came from, which then shows nothing of it.
        if synced.is_none() && holder != relay && copies.has_lost_since(holder, asked) {
            return Ok(());
        }
        if admits_loss && copies.has_salvaged_since(holder, asked) {
            return Ok(());
        }
        let is_owed = |(id, item): &(ItemId, &copies::Item)| {
            let is_excused = || admits_loss || filled.is_some() || !copies.is_anywhere(*id);
            item.told.is_some_and(|told| told < asked) && !(item.lost.is_some() && is_excused())
        };
        let mut owed = copies.items.iter().enumerate().filter(is_owed);
        match owed.find(|(item, _)| copies.lacks(state, *item)) {
            Some((item, _)) => Err(format!(
                "its answer lacks what was confirmed or shown before the question, {}",
                copies.describe(item)
            )),
            None => Ok(()),
        }
    }

    fn follow(&mut self, relay: HostId, has_started: bool) {
        for Record { copies, .. } in self.journals.values_mut() {
            if has_started || copies.is_behind(relay) {
                copies.follow(relay, has_started, self.now);
            }
        }
    }

    /// That of a journal, level with the disks.
    fn record(&mut self, id: JournalId) -> &mut Record {
        let places = Vec::from_iter(self.disks.iter().filter_map(|(relay, (disk, _))| {
            Some((*relay, self.post(*relay)?.site.index(), disk.clone(), self.custody(*relay, id)))
        }));
        let new = || Record { copies: Copies::new(id), filled: None, unsynced: Vec::new() };
        let record = self.journals.entry(id).or_insert_with(new);
        for (relay, site, disk, custody) in places {
            (custody != Custody::Foreign).then(|| record.copies.watch((relay, site), disk));
            let is_copy = matches!(custody, Custody::New(Stage::Copying | Stage::Leaving));
            record.copies.set_owing(relay, custody != Custody::Foreign && !is_copy);
            record.copies.follow(relay, false, self.now);
        }
        record
    }

    fn custody(&self, relay: HostId, id: JournalId) -> Custody {
        let cell = self.post(relay).and_then(|post| post.cell);
        cell.map_or(Custody::Foreign, |cell| self.layout.custody(cell, Partition::of(&id.0)))
    }

    fn post(&self, relay: HostId) -> Option<&Post> {
        self.layout.relays().iter().find(|post| network::host_at(&post.address) == Some(relay))
    }

    fn disks_of(&self, id: JournalId) -> [MemoryDisk; Site::ALL.len()] {
        Site::ALL.map(|site| {
            let post = self.layout.relay_of(self.layout.cell_of(&id.0), site);
            let disk = post.and_then(|post| self.disks.get(&network::host_at(&post.address)?));
            disk.map(|(disk, _)| disk.clone()).unwrap_or_default()
        })
    }
}

impl Record {
    fn tell(&mut self, deed: &str, item: ItemId, now: Tick) -> Result<(), String> {
        self.copies.items[item].told.get_or_insert(now);
        match self.copies.is_safe(item) {
            true => Ok(()),
            false => Err(format!("it has {deed} {}", self.copies.describe(item))),
        }
    }

    fn show_state(&mut self, digest: Digest, now: Tick) -> Result<(), String> {
        let items = self.copies.items.iter().enumerate();
        let untold = items.filter(|(_, item)| item.told.is_none());
        let Some(state) = self.copies.state_of(digest) else {
            let lone = untold.map(|(id, _)| id).filter(|id| !self.copies.is_safe(*id));
            self.unsynced.push((digest, lone.collect()));
            return Ok(());
        };
        let covered = Vec::from_iter(untold.map(|(id, _)| id).filter(|id| state.has(*id)));
        covered.into_iter().try_for_each(|item| self.tell("shown a digest of goods", item, now))
    }

    fn check_unsynced(&mut self) -> Result<(), String> {
        let copies = &self.copies;
        self.unsynced.retain(|(_, lone)| !lone.is_empty());
        for (digest, lone) in self.unsynced.extract_if(.., |it| copies.state_of(it.0).is_some()) {
            let state = copies.state_of(digest);
            if let Some(item) = lone.into_iter().find(|it| state.is_some_and(|of| of.has(*it))) {
                return Err(format!(
                    "a digest was shown too early of goods {}",
                    copies.describe(item)
                ));
            }
        }
        Ok(())
    }
}

fn is_audited(message: &Message) -> bool {
    matches!(message, Message::Run(_) | Message::Statement(_) | Message::Commit(..))
}
