//! What is left of a [write-off](super::new_disks), for the mailboxes that no disk of the cell had by then.
//!
//! One may yet come from an old disk, or from the other cell of a move. So a write-off is a gap of whole partitions,
//! which counts in all their mailboxes. It is kept in the slip of a **placard**: a mailbox whose id names a run of
//! partitions, and lies in the first of them. So it travels as any slip does.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use super::Twins;
use crate::layout::Partition;
use crate::limits::PARTITIONS;
use crate::relay::alone::Alone;
use crate::relay::slip::{Author, Counts, Slip};
use crate::relay::{Bin, Mailboxes, lock};
use crate::rows::Rows;
use crate::{JournalId, Result, Time};

#[derive(Default)]
pub(in crate::relay) struct WriteOffs(Mutex<Known>);

#[derive(Default)]
struct Known {
    gaps: BTreeMap<Partition, Counts>,
    placards: BTreeSet<JournalId>,
    /// The last layout for whose runs it has stored them.
    stored_for: Option<u64>,
}

impl WriteOffs {
    /// Reads the placards on the disk.
    pub(super) fn load(&self, depot: &Alone) -> Result<()> {
        let mut ids = Vec::new();
        for first in Partition::all() {
            let all = placard(first, 0)..=placard(first, PARTITIONS - 1);
            depot.list(all, &mut |it| ids.push(it.id))?;
        }
        let read = |id| self.note(id, &mut Rows::new(depot.open(Bin::Mailbox(id))?));
        ids.into_iter().try_for_each(read)
    }

    /// Call it after any work on a mailbox.
    pub fn note(&self, id: JournalId, rows: &mut Rows) -> Result<()> {
        let Some(run) = run_of(id) else { return Ok(()) };
        let (lost, mut known) = (Slip::load(rows)?.gaps.losses(), lock(&self.0));
        if lost != Counts::default() {
            known.placards.insert(id);
            for partition in run {
                known.gaps.entry(partition).and_modify(|it| *it = it.join(lost)).or_insert(lost);
            }
        }
        Ok(())
    }

    /// Those that count in the mailbox of journal `id`.
    pub fn of(&self, id: JournalId) -> Counts {
        let gaps = lock(&self.0).gaps.get(&Partition::of(&id.0)).copied();
        gaps.filter(|_| run_of(id).is_none()).unwrap_or_default()
    }
}

impl Mailboxes {
    /// Opens a gap in each partition that the cell may have confirmed anything in.
    pub(super) fn write_off_partitions(&self, twins: &Twins, now: Time) -> Result<()> {
        let author = Author { site: twins.membership().site, wall_s: now.wall_s };
        let (shared, mut known) = (twins.shared_partitions(), lock(&twins.write_offs.0));
        for partition in shared {
            let gaps = known.gaps.entry(partition).or_default();
            *gaps = gaps.and_one_by(author);
        }
        known.stored_for = None;
        drop(known);
        self.store_write_offs(now)
    }

    /// Gives each run of its partitions a placard. Those that move have their own, so that both cells keep theirs.
    pub(super) fn store_write_offs(&self, now: Time) -> Result<()> {
        let Some(twins) = &self.twins else { return Ok(()) };
        let (layout, known) = (twins.membership().layout, lock(&twins.write_offs.0));
        if known.gaps.is_empty() || known.stored_for == Some(layout.number()) {
            return Ok(());
        }
        let gaps = known.gaps.clone();
        drop(known);
        let moves = |partition| layout.moving().is_some_and(|it| it.has(partition));
        let shared = twins.shared_partitions().into_iter();
        let all = Vec::from_iter(shared.filter_map(|it| Some((it, *gaps.get(&it)?))));
        let runs = all.chunk_by(|(one, gaps), (next, next_gaps)| {
            (one.index() + 1, gaps, moves(*one)) == (next.index(), next_gaps, moves(*next))
        });
        for run in runs {
            let (first, gaps) = run[0];
            let id = placard(first, first.index() + run.len() - 1);
            self.locked(id, |mailbox| mailbox.store_placard(self, gaps, now))?;
        }
        lock(&twins.write_offs.0).stored_for = Some(layout.number());
        Ok(())
    }

    /// Whether that mailbox is of no journal.
    pub(in crate::relay) fn is_placard(&self, id: JournalId) -> bool {
        self.twins.is_some() && run_of(id).is_some()
    }

    /// How many such the depot has.
    pub(in crate::relay) fn placard_count(&self) -> u64 {
        let known = self.twins.iter().flat_map(|it| lock(&it.write_offs.0).placards.clone());
        known.filter(|id| self.indexed_digest(*id).is_some()).count() as u64
    }
}

impl Twins {
    fn shared_partitions(&self) -> Vec<Partition> {
        let state = self.state();
        Partition::all().filter(|it| state.moves.is_shared_by_twins(*it)).collect()
    }
}

/// The id for the partitions from `first` to the one with the index `last`. Nobody can find a journal with it.
fn placard(first: Partition, last: usize) -> JournalId {
    let mut id = first.first_name();
    id[2..30].copy_from_slice(b"kinfold 1 write-offs placard");
    id[30..].copy_from_slice(&(last as u16).to_be_bytes());
    JournalId(id)
}

fn run_of(id: JournalId) -> Option<impl Iterator<Item = Partition>> {
    let first = Partition::of(&id.0);
    let last = usize::from(u16::from_be_bytes([id.0[30], id.0[31]]));
    let run = Partition::all().take(last + 1).skip(first.index());
    (id == placard(first, last)).then_some(run)
}
