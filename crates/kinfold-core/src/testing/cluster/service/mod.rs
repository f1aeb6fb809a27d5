//! A store in three sites that many relays share, in memory and in virtual time.
//!
//! It has the faults of PostgreSQL under Patroni as a relay meets them, and none of the machinery.

mod audit;
mod client;
mod history;
mod rows;

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

pub(super) use self::audit::Audit;
use self::history::History;
use self::rows::Content;
use super::{HostId, SITES, SiteHealth};
use crate::memory::MemoryDisk;
use crate::{CELL_WAIT_MS, Cell, HeadVersion, JournalId, PeerKey, Store};

/// How long a cell takes no writes after it has lost its primary.
pub const FAILOVER_MS: u64 = 22_000;
const PARTITIONS: usize = 1024;

/// The store of one service. Clones share it.
#[derive(Clone)]
pub struct Service(Arc<Mutex<State>>);

/// What a store holds at one time.
#[derive(Clone, Default)]
pub struct Backup {
    heads: BTreeMap<JournalId, Head>,
    records: BTreeMap<PeerKey, Vec<u8>>,
}

/// What all relays have asked of a store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Trips {
    /// Round trips for heads.
    pub opens: u64,
    /// Round trips for leaves.
    pub reads: u64,
    /// Round trips with a barrier.
    pub commits: u64,
    /// The swaps and checks that those refused.
    pub lost_swaps: u64,
}

#[derive(Default)]
struct State {
    now_ms: u64,
    /// By its own clock.
    restored_ms: u64,
    hides_generations: bool,
    /// Each with the time at which that began.
    sites: [(SiteHealth, u64); SITES],
    cells: Vec<CellState>,
    /// Each one's cell and generation.
    partitions: Vec<(Cell, u64)>,
    kept: Backup,
    held_bytes: u64,
    /// The last number given to a swap, a term or a generation.
    numbered: u64,
    /// The site of each relay that is open.
    relays: BTreeMap<HostId, usize>,
    loses_news: bool,
    news: Vec<(JournalId, u64)>,
    trips: Trips,
    /// If it is audited.
    history: Option<History>,
}

#[derive(Default)]
struct CellState {
    primary: usize,
    term: u64,
    /// When another site may take over from a primary that is away.
    failover_ms: Option<u64>,
    former: Option<Former>,
    hangs: bool,
    /// For each of the next commits that get no answer: whether it is made all the same.
    unanswered: VecDeque<bool>,
}

/// A primary that has been replaced. It still serves its own site's reads, and its writes hang.
struct Former {
    site: usize,
    term: u64,
    heads: BTreeMap<JournalId, Head>,
}

#[derive(Clone, Default)]
struct Head {
    count: u64,
    tag: u64,
    content: Content,
}

impl Service {
    /// An empty store. The primaries of its cells are in the sites in turn.
    pub fn new(cells: Cell) -> Self {
        let cell =
            |number| CellState { primary: usize::from(number) % SITES, ..Default::default() };
        let partitions = (0..cells).cycle().take(PARTITIONS).map(|cell| (cell, 0)).collect();
        let state = State { cells: (0..cells).map(cell).collect(), partitions, ..State::default() };
        Self(Arc::new(Mutex::new(state)))
    }

    /// The same, and a cluster checks each frame that its relays send against what it has committed.
    pub fn audited(cells: Cell) -> Self {
        let service = Self::new(cells);
        service.state().history = Some(History::default());
        service
    }

    /// The cell that has journal `id`.
    pub fn cell_of(&self, id: JournalId) -> Cell {
        self.state().partitions[partition(&id.0)].0
    }

    /// The generation of what is kept under `name`. Each restore or wipe gives it a new one.
    pub fn generation(&self, name: &[u8; 32]) -> u64 {
        self.state().partitions[partition(name)].1
    }

    /// The site of a cell's primary.
    pub fn primary(&self, cell: Cell) -> usize {
        self.state().cell(cell).primary
    }

    /// Has a cell answer nobody, or ends that.
    pub fn set_hung(&self, cell: Cell, hangs: bool) {
        self.state().cell(cell).hangs = hangs;
    }

    /// Has one more commit that changes a cell go unanswered. It is made if it `lands`.
    pub fn lose_answer(&self, cell: Cell, lands: bool) {
        self.state().cell(cell).unanswered.push_back(lands);
    }

    /// Ends every fault but those of whole sites.
    pub fn heal(&self) {
        let mut state = self.state();
        state.loses_news = false;
        for cell in &mut state.cells {
            (cell.hangs, cell.former, cell.unanswered) = Default::default();
        }
    }

    /// Has no relay hear of another's commits, or ends that.
    pub fn set_news_lost(&self, loses_news: bool) {
        self.state().loses_news = loses_news;
    }

    /// Has the next site take a cell over at once. The relays in the old primary's site do not notice.
    pub fn replace_primary(&self, cell: Cell) {
        let mut state = self.state();
        let next = (state.cell(cell).primary + 1) % SITES;
        state.promote(cell, next);
        state.review();
    }

    /// Gives the partition of journal `id` to `cell`.
    pub fn move_partition(&self, id: JournalId, cell: Cell) {
        self.state().partitions[partition(&id.0)].0 = cell;
    }

    /// Has some other relay swap in a head with the same rows in new leaves.
    pub fn replace_leaves(&self, id: JournalId) {
        let mut state = self.state();
        if let Some(content) = state.kept.heads.get(&id).map(|head| head.content.copied()) {
            state.swap_in(id, vec![content]);
        }
    }

    /// All that it holds.
    pub fn back_up(&self) -> Backup {
        self.state().kept.clone()
    }

    /// Puts every copy back, under a new generation. The default backup wipes it.
    pub fn restore(&self, backup: &Backup) {
        let state = &mut *self.state();
        let number = state.number();
        state.restored_ms = state.clock_ms();
        let before = state.put_back(backup);
        state.partitions.iter_mut().for_each(|(_, generation)| *generation = number);
        state.cells.iter_mut().for_each(|cell| (cell.term, cell.former) = (number, None));
        for id in before.heads.keys().chain(backup.heads.keys()) {
            let content = [state.head(*id).content];
            state.history.iter_mut().for_each(|it| it.note(*id, number, &content));
        }
    }

    /// Puts it back within its generations and its runs, as from a snapshot with its memory and its clocks.
    pub fn resume(&self, snapshot: &Backup) {
        self.state().put_back(snapshot);
    }

    /// From now on its relays learn a generation only together with a head, as when other news is late.
    pub fn hide_generations(&self) {
        self.state().hides_generations = true;
    }

    /// The committed rows of a mailbox.
    pub fn rows(&self, id: JournalId) -> Box<dyn Store> {
        Box::new(self.state().head(id).content)
    }

    /// If it is audited: a disk that always has its committed rows, as a relay's own would. Only read it.
    pub fn mirror(&self) -> Option<MemoryDisk> {
        Some(self.state().history.as_ref()?.mirror.clone())
    }

    /// The keys and values of all committed rows.
    pub fn held_bytes(&self) -> u64 {
        self.state().held_bytes
    }

    /// The counts since the last call.
    pub fn take_trips(&self) -> Trips {
        std::mem::take(&mut self.state().trips)
    }

    pub(super) fn set_time(&self, now: crate::Time) {
        let mut state = self.state();
        state.now_ms = now.monotonic_ms;
        state.review();
    }

    pub(super) fn set_site(&self, index: usize, site: SiteHealth) {
        let state = &mut *self.state();
        if state.sites[index].0 == site {
            return;
        }
        state.sites[index] = (site, state.now_ms);
        let number = state.number();
        for cell in &mut state.cells {
            cell.former.take_if(|former| {
                former.site == index && matches!(site, SiteHealth::Up | SiteHealth::Down)
            });
            if (cell.primary, site) == (index, SiteHealth::Down) {
                cell.term = number;
            }
        }
        state.review();
    }

    /// The heads that have changed since the last call, and the relays that hear of that.
    pub(super) fn take_news(&self) -> (Vec<(JournalId, u64)>, Vec<HostId>) {
        let mut state = self.state();
        let news = std::mem::take(&mut state.news);
        let is_told = !news.is_empty() && !state.loses_news;
        (news, state.joined_relays().take_while(|_| is_told).collect())
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl State {
    fn clock_ms(&self) -> u64 {
        crate::cluster::START.wall_s * 1000 + self.now_ms
    }

    fn cell(&mut self, cell: Cell) -> &mut CellState {
        &mut self.cells[usize::from(cell)]
    }

    fn number(&mut self) -> u64 {
        self.numbered += 1;
        self.numbered
    }

    fn head(&self, id: JournalId) -> Head {
        self.kept.heads.get(&id).cloned().unwrap_or_default()
    }

    fn version(&self, id: JournalId, Head { count, tag, .. }: &Head) -> HeadVersion {
        HeadVersion { generation: self.partitions[partition(&id.0)].1, count: *count, tag: *tag }
    }

    fn is_up(&self, site: usize) -> bool {
        self.sites[site].0 == SiteHealth::Up
    }

    fn has_quorum(&self) -> bool {
        (0..SITES).filter(|site| self.is_up(*site)).count() >= 2
    }

    fn is_cut_off(&self, site: usize) -> bool {
        let is_long_away =
            |site: usize| !self.is_up(site) && self.sites[site].1 + CELL_WAIT_MS <= self.now_ms;
        is_long_away(site) || (0..SITES).all(|other| other == site || is_long_away(other))
    }

    fn joined_relays(&self) -> impl Iterator<Item = HostId> {
        self.relays.iter().filter(|(_, site)| self.is_up(**site)).map(|(relay, _)| *relay)
    }

    /// Begins and ends the failovers that are due.
    fn review(&mut self) {
        let (now_ms, has_quorum) = (self.now_ms, self.has_quorum());
        for number in 0..self.cells.len() as Cell {
            let primary = self.cell(number).primary;
            let mut sites = (0..SITES).map(|step| (primary + step) % SITES);
            match sites.find(|site| self.is_up(*site)).filter(|it| has_quorum && *it != primary) {
                None => self.cell(number).failover_ms = None,
                Some(next) => {
                    if *self.cell(number).failover_ms.get_or_insert(now_ms + FAILOVER_MS) <= now_ms
                    {
                        self.promote(number, next);
                    }
                }
            }
        }
    }

    /// Returns what it had.
    fn put_back(&mut self, backup: &Backup) -> Backup {
        self.held_bytes = backup.heads.values().map(|head| head.content.bytes()).sum();
        std::mem::replace(&mut self.kept, backup.clone())
    }

    fn promote(&mut self, cell: Cell, next: usize) {
        let CellState { primary: site, term, .. } = *self.cell(cell);
        let runs = self.sites[site].0 != SiteHealth::Down;
        let former = runs.then(|| Former { site, term, heads: self.kept.heads.clone() });
        let (term, cell) = (self.number(), self.cell(cell));
        (cell.primary, cell.term, cell.failover_ms, cell.former) = (next, term, None, former);
    }

    /// Makes the last of a mailbox's `states` its head.
    fn swap_in(&mut self, id: JournalId, mut states: Vec<Content>) {
        let (tag, before) = (self.number(), self.kept.heads.remove(&id).unwrap_or_default());
        self.history.iter_mut().for_each(|it| it.note(id, tag, &states));
        let content = states.pop().unwrap_or_default();
        self.held_bytes = self.held_bytes + content.bytes() - before.content.bytes();
        if content.bytes() > 0 {
            self.kept.heads.insert(id, Head { count: before.count + 1, tag, content });
        }
        self.news.push((id, self.head(id).count));
    }
}

fn partition(key: &[u8; 32]) -> usize {
    usize::from(u16::from_le_bytes([key[0], key[1]])) % PARTITIONS
}
