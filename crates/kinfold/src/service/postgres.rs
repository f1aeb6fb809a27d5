//! The [`Cells`] of a service.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, mpsc};
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};

use futures_util::future::{join_all, try_join_all};
use itertools::Itertools;
use kinfold_core::{
    Cell, Cells, Committed, DiskError, JournalId, Opened, PeerKey, RecordSwap, Stint, Swap, Time,
    Wish,
};
use parking_lot::{Mutex, RwLock};
use tokio::runtime::{Builder, Handle};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::ServiceOptions;
use super::cell::CellLine;
use super::copies::Copies;
use super::heads::{LONE_HEAD_READERS, LoneHeads};
use super::leaves::{LeafName, Leaves};
use super::lists::List;
use super::meter::Meter;
use super::partitions::{PARTITIONS, Partitions, Place, partition_of};
use super::reads::or_unserved;
use super::session::column;
use super::watch::Watch;
use crate::files::cannot;
use crate::{Error, Result};

/// The most that one call fetches ahead: what one link may have on its way.
const AHEAD_BYTES_MAX: u64 = 4 << 20;
/// How a relay's `application_name` begins. Its row in the table `writers` follows.
pub const RELAY_NAME: &str = "kinfold relay";

type Hearer = Box<dyn Fn(Option<&[(JournalId, u64)]>) + Send + Sync>;

/// A relay's hold on the cells. Dropping the last clone closes the connections.
#[derive(Clone)]
pub struct Postgres {
    pub(super) shared: Arc<Shared>,
    _watching: Arc<DropGuard>,
}

pub(super) struct Shared {
    pub key: PeerKey,
    pub site: String,
    pub takes_duties: AtomicBool,
    pub cells: Vec<CellLine>,
    /// One for each cell.
    pub lone_heads: Vec<LoneHeads>,
    pub partitions: RwLock<Partitions>,
    /// For each list that this relay follows, the partitions whose part it has yet to read. It serves none of those.
    pub unread: RwLock<BTreeMap<List, BTreeSet<usize>>>,
    pub leaves: Leaves,
    pub meter: Meter,
    /// What the cells last said, and what the open mailboxes have yet to commit.
    pub held_bytes: AtomicI64,
    hearer: OnceLock<Hearer>,
    /// Its one thread runs the watches, and wakes the threads that wait for sockets.
    runtime: Handle,
}

impl Postgres {
    /// Connects to the cells of the service with this `key`. It blocks until each has answered or failed to, and
    /// fails only for what will not pass by itself, such as a bad password.
    pub fn connect(
        options: &ServiceOptions,
        key: PeerKey,
        leaf_cache_bytes: usize,
    ) -> Result<Self> {
        let writer = random()? as i64;
        let copies = Copies::of(options, &format!("{RELAY_NAME} {writer}"))?;
        let runtime = Builder::new_current_thread()
            .enable_all()
            .build()
            .map_err(cannot("start a runtime"))?;
        let meter = Meter::new();
        let shared = Arc::new(Shared {
            key,
            site: options.site.clone(),
            takes_duties: false.into(),
            partitions: Partitions::new(copies.len()).into(),
            unread: RwLock::default(),
            lone_heads: copies.iter().map(|_| LoneHeads::new(LONE_HEAD_READERS)).collect(),
            cells: copies.into_iter().map(|copies| CellLine::new(copies, writer, &meter)).collect(),
            meter,
            leaves: Leaves::new(leaf_cache_bytes),
            held_bytes: 0.into(),
            hearer: OnceLock::new(),
            runtime: runtime.handle().clone(),
        });
        let (stop, store, (tell, firsts)) =
            (CancellationToken::new(), shared.clone(), mpsc::channel());
        let postgres = Self { shared, _watching: Arc::new(stop.clone().drop_guard()) };
        let watch_all = move || {
            let watch = async |(number, cell)| {
                let first = Mutex::new(Some(tell.clone()));
                let tell = |outcome| drop(first.lock().take().map(|it| it.send(outcome)));
                let watch = Watch { store: &store, number, cell };
                tokio::join!(watch.run(tell), cell.keep_mending())
            };
            runtime
                .block_on(stop.run_until_cancelled(join_all((0..).zip(&store.cells).map(watch))));
            store.cells.iter().for_each(|cell| *cell.link.write() = Err(Error::Closed));
            runtime.shutdown_background();
        };
        let thread = thread::Builder::new().name("kinfold-cells".into());
        thread.spawn(watch_all).map_err(cannot("start a thread"))?;
        let mut firsts = firsts.iter().take(options.cells.len());
        firsts.find(|it| matches!(it, Err(Error::Invalid(_)))).unwrap_or(Ok(())).map(|()| postgres)
    }

    /// Has `hear` told of the heads that relays change, with their counts. `None` says that some
    /// may have been missed. Call it once. `hear` must not wait.
    pub fn on_news(&self, hear: impl Fn(Option<&[(JournalId, u64)]>) + Send + Sync + 'static) {
        self.shared.hearer.get_or_init(|| Box::new(hear));
    }

    /// From now on it takes its share of the cells' leases. Only a relay should, and no command.
    pub fn take_duties(&self) {
        self.shared.takes_duties.store(true, Relaxed);
    }

    /// Each cell's name, and why it is out of reach if it is.
    pub fn health(&self) -> impl Iterator<Item = (&str, Result<()>)> {
        self.shared.cells.iter().map(|cell| (&cell.copies.cell[..], cell.link().map(drop)))
    }
}

impl Shared {
    pub fn cell(&self, cell: Cell) -> &CellLine {
        &self.cells[usize::from(cell)]
    }

    pub fn place(&self, name: &[u8; 32]) -> Place {
        self.partitions.read().places[partition_of(name)]
    }

    pub fn hear(&self, heads: Option<&[(JournalId, u64)]>) {
        self.hearer.get().inspect(|hear| hear(heads));
    }

    /// Runs `work` on the calling thread. Unlike tokio's `block_on`, it may be called from a task.
    pub fn wait<T>(&self, work: impl Future<Output = T>) -> T {
        let (_entered, waker) =
            (self.runtime.enter(), Waker::from(Arc::new(Unpark(thread::current()))));
        let mut work = pin!(tokio::task::coop::unconstrained(work));
        loop {
            match work.as_mut().poll(&mut Context::from_waker(&waker)) {
                Poll::Ready(done) => return done,
                Poll::Pending => thread::park(),
            }
        }
    }

    /// One page of a table's names. `sql` takes the name to start after, and how many.
    pub async fn names(
        &self,
        cell: Cell,
        sql: &'static str,
        after: Option<[u8; 32]>,
        count: usize,
    ) -> Result<Vec<[u8; 32]>> {
        let after = after.as_ref().map_or(&[][..], |name| name);
        let (rows, _) = self.cell(cell).read(sql, &[&after, &page(count)]).await?;
        rows.iter()
            .map(|row| column::<&[u8]>(row, 0))
            .filter_map_ok(|it| it.try_into().ok())
            .collect()
    }
}

impl Cells for Postgres {
    fn cells(&self) -> Vec<Cell> {
        (0..self.shared.cells.len() as Cell).collect()
    }

    fn cell_of(&self, id: JournalId) -> Cell {
        self.shared.place(&id.0).cell
    }

    fn open(&self, ids: &[JournalId]) -> Vec<Result<Opened, DiskError>> {
        let known = Vec::from_iter(ids.iter().map(|id| self.shared.require_lists(*id)));
        let opened = self.shared.wait(self.shared.open(ids)).into_iter().zip(known);
        opened.map(|(opened, known)| opened.and_then(|it| known.map(|()| it))).collect()
    }

    fn read_ahead(&self, wishes: Vec<Wish>) {
        let wished =
            wishes.into_iter().filter_map(|wish| wish.downcast::<Vec<(LeafName, u64)>>().ok());
        let within =
            wished.flat_map(|leaves| *leaves).unique().scan(0, |all_bytes, (name, bytes)| {
                *all_bytes += bytes;
                (*all_bytes <= AHEAD_BYTES_MAX).then_some(name)
            });
        self.shared.wait(self.shared.fetch_leaves(&Vec::from_iter(within)));
    }

    fn commit(&self, cell: Cell, swaps: Vec<Swap>) -> Result<Committed, DiskError> {
        self.shared.cell(cell).meter.count(swaps, |swaps| self.shared.commit(cell, swaps))
    }

    fn seats(
        &self,
        phone: PeerKey,
        from: JournalId,
        count: usize,
    ) -> Result<Vec<(JournalId, u64)>, DiskError> {
        let ask = async |cell: &CellLine| {
            let sql = "select * from seats_1($1, $2, $3, $4, $5)";
            let row = cell.call(sql, &[&&phone.0[..], &&from.0[..], &page(count)]).await?;
            let found =
                column::<Vec<&[u8]>>(&row, 0)?.into_iter().zip(column::<Vec<i64>>(&row, 1)?);
            let found = found
                .filter_map(|(id, count)| Some((JournalId(id.try_into().ok()?), count as u64)));
            Ok((Vec::from_iter(found), column::<Vec<i32>>(&row, 2)?))
        };
        // Giving up on the others when one fails would end their links.
        let answers = self.shared.wait(join_all(self.shared.cells.iter().map(ask)));
        let answers = answers.into_iter().collect::<Result<Vec<_>>>().map_err(unavailable)?;
        // A partition that is on its way would leave its journals out.
        let is_whole = answers.iter().flat_map(|(_, served)| served).unique().count() == PARTITIONS;
        let found =
            answers.into_iter().flat_map(|(found, _)| found).sorted().dedup_by(|a, b| a.0 == b.0);
        or_unserved(is_whole.then(|| Ok(found.take(count).collect())))
    }

    fn records(&self, phones: &[PeerKey]) -> Vec<Result<(Vec<u8>, u64), DiskError>> {
        let names = Vec::from_iter(phones.iter().map(|phone| phone.0));
        let read = self.shared.by_cell(&names, async |cell, indexes| {
            let sql = "select coalesce((select record from records where name = it), absent_1('records', it), ''),
                    (select generation from served where number = partition_of(it))
                from unnest($1::bytea[]) it where (select true from served where number = partition_of(it))";
            let wanted = Vec::from_iter(indexes.iter().map(|index| &names[*index][..]));
            let (rows, _) = self.shared.cell(cell).read(sql, &[&wanted]).await?;
            let read = |row| Ok((column(row, 0)?, super::partitions::lost_ms(column::<i64>(row, 1)? as u64)));
            rows.iter().filter(|_| rows.len() == wanted.len()).map(read).collect()
        });
        self.shared.wait(read).into_iter().map(or_unserved).collect()
    }

    fn swap_records(&self, swaps: &[RecordSwap]) -> Vec<Result<bool, DiskError>> {
        let sorted = Vec::from_iter(swaps.iter().enumerate().sorted_by_key(|(_, swap)| swap.phone));
        let names = Vec::from_iter(sorted.iter().map(|(_, swap)| swap.phone.0));
        let write = self.shared.by_cell(&names, async |cell, indexes| {
            let swaps = indexes.iter().map(|index| sorted[*index].1);
            let (phones, befores, afters): (Vec<_>, Vec<_>, Vec<_>) =
                swaps.map(|swap| (&swap.phone.0[..], &swap.from, &swap.to)).multiunzip();
            let (cell, sql) = (self.shared.cell(cell), "select swap_records_1($1, $2, $3, $4, $5)");
            column(&cell.call(sql, &[&phones, &befores, &afters]).await?, 0)
        });
        let answers =
            sorted.iter().zip(self.shared.wait(write)).sorted_by_key(|((index, _), _)| *index);
        answers.map(|(_, answer)| or_unserved(answer)).collect()
    }

    fn recorded_phones(
        &self,
        cell: Cell,
        phone: Option<PeerKey>,
        count: usize,
    ) -> Result<Vec<PeerKey>, DiskError> {
        let sql = "select name from records where name > $1 order by name limit $2";
        let names = self.shared.wait(self.shared.names(cell, sql, phone.map(|it| it.0), count));
        Ok(names.map_err(unavailable)?.into_iter().map(PeerKey).collect())
    }

    fn confirms_ban(&self, id: JournalId) -> bool {
        self.has_ban(id).unwrap_or(false)
    }

    fn leads(&self, cell: Cell) -> bool {
        self.shared.cell(cell).seen.lock().has_lease
    }

    fn is_cut_off(&self) -> bool {
        self.shared.cells.iter().all(|cell| {
            let mut elsewhere = cell.copies.all.iter().filter(|copy| copy.site != self.shared.site);
            cell.link.read().is_err() && elsewhere.all(|copy| copy.is_silent.load(Relaxed))
        })
    }

    fn stint(&self) -> Stint {
        Stint::default()
    }

    fn generation(&self, id: JournalId) -> u64 {
        self.shared.place(&id.0).generation
    }

    fn run(&self, id: JournalId) -> u64 {
        self.shared.cell(self.cell_of(id)).seen.lock().run as u64
    }

    fn in_reach_s(&self, id: JournalId) -> u64 {
        let link = self.shared.cell(self.cell_of(id)).link.read();
        link.as_ref().map_or(0, |it| it.began.elapsed().as_secs())
    }

    fn has_replaced_another(&self, generation: u64) -> bool {
        super::partitions::lost_ms(generation) > 0
    }

    fn clock_ms(&self, _: Time) -> Option<u64> {
        let (then_ms, then) = self.shared.cells.iter().find_map(|cell| cell.seen.lock().clock)?;
        Some(then_ms as u64 + then.elapsed().as_millis() as u64)
    }

    fn next_mailbox(
        &self,
        cells: &[Cell],
        id: Option<JournalId>,
    ) -> Result<Option<JournalId>, DiskError> {
        // With the roll, the sweep finds a page of zeros before the standbys lose its rows too.
        let sql = "(select name from heads where name > $1
                and (select true from served where number = partition_of(name)) order by name limit $2)
            union all (select name from roll where list = 'heads' and name > $1
                and (select true from served where number = partition_of(name)) order by name limit $2)";
        let asked = cells.iter().map(|cell| self.shared.names(*cell, sql, id.map(|it| it.0), 1));
        let firsts = self.shared.wait(try_join_all(asked)).map_err(unavailable)?;
        Ok(firsts.into_iter().flatten().min().map(JournalId))
    }

    fn mailbox_count(&self) -> Result<u64, DiskError> {
        Ok(self.shared.cells.iter().map(|cell| cell.seen.lock().mailboxes.max(0) as u64).sum())
    }

    fn held_bytes(&self) -> u64 {
        self.shared.held_bytes.load(Relaxed).max(0) as u64
    }
}

struct Unpark(Thread);

impl Wake for Unpark {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

/// It is never 0.
pub(super) fn random() -> Result<u64, DiskError> {
    getrandom::u64().map(|it| it.max(1)).map_err(|why| DiskError::Failed(why.to_string()))
}

pub(super) fn unavailable(error: Error) -> DiskError {
    DiskError::Unavailable(error.to_string())
}

fn page(count: usize) -> i64 {
    count.try_into().unwrap_or(i64::MAX)
}
