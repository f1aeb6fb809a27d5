//! One relay's connection to the shared store.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use super::rows::Content;
use super::{Head, Service, State, partition};
use crate::cluster::HostId;
use crate::{
    Cell, Cells, Committed, DiskError, HeadVersion, JournalId, Opened, PeerKey, RecordSwap, Swap,
    Swapped, Term,
};

struct Client {
    service: Service,
    relay: HostId,
    site: usize,
}

impl Service {
    /// The store as relay number `relay` in `site` sees it.
    pub fn connect(&self, relay: HostId, site: usize) -> Box<dyn Cells> {
        self.state().relays.insert(relay, site);
        Box::new(Client { service: self.clone(), relay, site })
    }
}

impl State {
    /// The term and the heads of the server that a relay in `site` takes for a cell's primary.
    pub(super) fn reader(
        &self,
        site: usize,
        cell: Cell,
    ) -> Result<(Term, &BTreeMap<JournalId, Head>), DiskError> {
        let cell = &self.cells[usize::from(cell)];
        let is_reached = site == cell.primary || (self.is_up(site) && self.is_up(cell.primary));
        match &cell.former {
            Some(former) if former.site == site => Ok((Term(former.term), &former.heads)),
            _ if is_reached && !cell.hangs => Ok((Term(cell.term), &self.kept.heads)),
            _ => Err(silence()),
        }
    }

    /// A write from `site` reaches two sites only through the true primary.
    fn barrier(&self, site: usize, cell: Cell) -> Result<Term, DiskError> {
        let (term, _) = self.reader(site, cell)?;
        let is_primary = term.0 == self.cells[usize::from(cell)].term;
        (is_primary && self.is_up(site) && self.has_quorum()).then_some(term).ok_or_else(silence)
    }

    fn cell_at(&self, key: &[u8; 32]) -> Cell {
        self.partitions[partition(key)].0
    }

    /// `held_bytes` is what the store held before the commit.
    fn swap(&mut self, cell: Cell, swap: Swap, held_bytes: u64) -> Option<HeadVersion> {
        let Swap { id, from, edit, held_bytes_max } = swap;
        let (head, states) =
            (self.head(id), edit.and_then(|edit| edit.downcast::<Vec<Content>>().ok()));
        let grows =
            |states: &[Content]| states.last().is_some_and(|it| it.bytes() > head.content.bytes());
        let lacks_room = held_bytes > held_bytes_max && states.as_ref().is_some_and(|it| grows(it));
        if self.cell_at(&id.0) != cell || self.version(id, &head) != from || lacks_room {
            self.trips.lost_swaps += 1;
            return None;
        }
        if let Some(states) = states {
            self.swap_in(id, *states);
        }
        Some(self.version(id, &self.head(id)))
    }
}

impl Client {
    fn opened(&self, state: &State, id: JournalId) -> Result<Opened, DiskError> {
        let cell = state.cell_at(&id.0);
        let (term, heads) = state.reader(self.site, cell)?;
        let head = heads.get(&id).cloned().unwrap_or_default();
        let version = state.version(id, &head);
        let (rows, draft) = head.content.open((self.service.clone(), self.site), id);
        Ok(Opened { cell, term, version, rows: Ok(rows), draft })
    }
}

impl Cells for Client {
    fn cells(&self) -> Vec<Cell> {
        (0..self.service.state().cells.len() as Cell).collect()
    }

    fn cell_of(&self, id: JournalId) -> Cell {
        self.service.cell_of(id)
    }

    fn run(&self, id: JournalId) -> u64 {
        let cell = usize::from(self.cell_of(id));
        self.service.state().cells[cell].term
    }

    fn open(&self, ids: &[JournalId]) -> Vec<Result<Opened, DiskError>> {
        let mut state = self.service.state();
        state.trips.opens += 1;
        ids.iter().map(|id| self.opened(&state, *id)).collect()
    }

    fn read_ahead(&self, _: Vec<crate::Wish>) {
        self.service.state().trips.reads += 1;
    }

    fn commit(&self, cell: Cell, swaps: Vec<Swap>) -> Result<Committed, DiskError> {
        let mut state = self.service.state();
        state.trips.commits += 1;
        let term = state.barrier(self.site, cell)?;
        let is_change = swaps.iter().any(|swap| swap.edit.is_some());
        let lands = state.cell(cell).unanswered.pop_front_if(|_| is_change);
        let held_bytes = state.held_bytes;
        let made = swaps.into_iter().filter(|_| lands != Some(false));
        let swapped = made.map(|swap| match (swap.id, state.swap(cell, swap, held_bytes)) {
            (_, Some(version)) => Swapped::Won(version),
            (id, None) => Swapped::Lost(self.opened(&state, id).ok().filter(|it| it.cell == cell)),
        });
        let (swapped, relays) = (swapped.collect(), state.joined_relays().count() as u64);
        lands.is_none().then_some(Committed { term, swapped, relays }).ok_or_else(silence)
    }

    fn seats(
        &self,
        phone: PeerKey,
        from: JournalId,
        count: usize,
    ) -> Result<Vec<(JournalId, u64)>, DiskError> {
        let (cells, state) = (self.cells(), self.service.state());
        cells.into_iter().try_for_each(|cell| state.barrier(self.site, cell).map(drop))?;
        let heads = state.kept.heads.range(from..).filter(|(_, head)| head.content.seats(phone));
        Ok(heads.map(|(id, head)| (*id, head.count)).take(count).collect())
    }

    fn records(&self, phones: &[PeerKey]) -> Vec<Result<(Vec<u8>, u64), DiskError>> {
        let state = self.service.state();
        let read = |phone: &PeerKey| {
            state.reader(self.site, state.cell_at(&phone.0))?;
            Ok((state.kept.records.get(phone).cloned().unwrap_or_default(), state.restored_ms))
        };
        phones.iter().map(read).collect()
    }

    fn swap_records(&self, swaps: &[RecordSwap]) -> Vec<Result<bool, DiskError>> {
        let mut state = self.service.state();
        let swap = |RecordSwap { phone, from, to }: &RecordSwap| {
            state.barrier(self.site, state.cell_at(&phone.0))?;
            let records = &mut state.kept.records;
            let wins = records.get(phone).map_or(&[][..], Vec::as_slice) == from;
            if wins {
                records.remove(phone);
                records.extend((!to.is_empty()).then(|| (*phone, to.clone())));
            }
            Ok(wins)
        };
        swaps.iter().map(swap).collect()
    }

    fn recorded_phones(
        &self,
        cell: Cell,
        phone: Option<PeerKey>,
        count: usize,
    ) -> Result<Vec<PeerKey>, DiskError> {
        let state = self.service.state();
        state.reader(self.site, cell)?;
        let later = state.kept.records.range((phone.map_or(Unbounded, Excluded), Unbounded));
        Ok(later.map(|it| *it.0).filter(|it| state.cell_at(&it.0) == cell).take(count).collect())
    }

    fn leads(&self, cell: Cell) -> bool {
        let relays = Vec::from_iter(self.service.state().joined_relays());
        relays.iter().cycle().nth(cell.into()) == Some(&self.relay)
    }

    fn clock_ms(&self, _: crate::Time) -> Option<u64> {
        Some(self.service.state().clock_ms())
    }

    fn is_cut_off(&self) -> bool {
        self.service.state().is_cut_off(self.site)
    }

    fn generation(&self, id: JournalId) -> u64 {
        if self.service.state().hides_generations { 0 } else { self.service.generation(&id.0) }
    }

    fn next_mailbox(
        &self,
        cells: &[Cell],
        id: Option<JournalId>,
    ) -> Result<Option<JournalId>, DiskError> {
        let state = self.service.state();
        cells.iter().try_for_each(|cell| state.reader(self.site, *cell).map(drop))?;
        let later = state.kept.heads.range((id.map_or(Unbounded, Excluded), Unbounded));
        Ok(later.map(|(id, _)| *id).find(|id| cells.contains(&state.cell_at(&id.0))))
    }

    fn mailbox_count(&self) -> Result<u64, DiskError> {
        Ok(self.service.state().kept.heads.len() as u64)
    }

    fn held_bytes(&self) -> u64 {
        self.service.held_bytes()
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        self.service.state().relays.remove(&self.relay);
    }
}

fn silence() -> DiskError {
    DiskError::Unavailable("the cell does not answer".into())
}
