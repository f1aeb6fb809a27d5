//! Relays on one store that has only records, and whose swaps can be lost or in doubt.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};

use super::*;
use crate::crypto::Rng;
use crate::limits::Limits;
use crate::relay::{Cell, Cells, Committed, Opened, RecordSwap, Swap};
use crate::{DiskError, JournalId};

pub struct Service {
    pub budget: PushBudget,
    pub turns: Turns,
    /// What becomes of each push.
    pub fate: PushFate,
    pub relays: Vec<Arc<Mailboxes>>,
    pub store: Arc<Mutex<Records>>,
}

#[derive(Default)]
pub struct Records {
    pub rows: BTreeMap<PeerKey, Vec<u8>>,
    pub lost_ms: u64,
    /// What the relays have as their list.
    pub list: u32,
    pub writes: usize,
    /// With one, a third of all swaps fail.
    pub faults: Option<Rng>,
}

/// One relay's way to the store, and whether it holds the lease.
struct Access(Arc<Mutex<Records>>, bool);

impl Service {
    pub fn new(relays: usize, budget: PushBudget) -> Self {
        let (turns, fate) = (Turns::ALL, PushFate::Delivered);
        let mut service = Self { budget, turns, fate, relays: Vec::new(), store: Arc::default() };
        service.relays = (0..relays).map(|it| service.relay(it as u32, it == 0)).collect();
        service
    }

    pub fn relay(&self, id: u32, leads: bool) -> Arc<Mailboxes> {
        let relay =
            Mailboxes::on(Box::new(Access(self.store.clone(), leads)), Limits::relay(), 0, 1);
        let store = self.store.clone();
        let ways = PushWays {
            by_token: Some(Box::new(|_| Ok(()))),
            wakes_by_key: true,
            shows_by_key: true,
            rank: None,
            list: Some(Box::new(move || lock(&store).list)),
        };
        relay.wake_phones(Waking::new(self.budget, ways, id));
        relay
    }

    pub fn note(&self, relay: usize, number: u32, second: u64, event: Event) {
        let note = Note { phone: phone(number), at_ms: second * 1000, event };
        self.relays[relay].waking.get().unwrap().note([note]);
    }

    /// Each push in these seconds, with its time.
    pub fn pushes(&self, seconds: Range<u64>) -> Vec<(u64, PhonePush)> {
        let (mut pushes, mut second) = (Vec::new(), seconds.start);
        let waking = |relay: &Arc<Mailboxes>| relay.waking.get().unwrap().clone();
        while second < seconds.end {
            for relay in &self.relays {
                for push in relay.plan_pushes(self.turns, time(second)).unwrap() {
                    waking(relay).report(push.clone(), self.fate, second * 1000);
                    pushes.push((second, push));
                }
            }
            let next_ms = self.relays.iter().filter_map(|it| waking(it).next_ms()).min();
            second = next_ms.unwrap().div_ceil(1000).max(second + 1);
        }
        pushes
    }

    pub fn times(&self, seconds: Range<u64>, reason: PushReason) -> Vec<u64> {
        self.pushes(seconds).iter().filter(|it| it.1.reason == reason).map(|it| it.0).collect()
    }
}

fn unavailable() -> DiskError {
    DiskError::Unavailable("a fault".into())
}

impl Cells for Access {
    fn records(&self, phones: &[PeerKey]) -> Vec<Result<(Vec<u8>, u64), DiskError>> {
        let Records { rows, lost_ms, .. } = &*lock(&self.0);
        phones.iter().map(|it| Ok((rows.get(it).cloned().unwrap_or_default(), *lost_ms))).collect()
    }

    fn swap_records(&self, swaps: &[RecordSwap]) -> Vec<Result<bool, DiskError>> {
        let Records { rows, writes, faults, .. } = &mut *lock(&self.0);
        let swap = |RecordSwap { phone, from, to }: &RecordSwap| {
            let luck = faults.as_mut().map_or(8, |rng| rng.below(9));
            let wins = luck > 1 && rows.get(phone).map_or(&[][..], |it| it) == from;
            if wins {
                *writes += 1;
                rows.insert(*phone, to.clone());
                to.is_empty().then(|| rows.remove(phone));
            }
            if matches!(luck, 1 | 2) { Err(unavailable()) } else { Ok(wins) }
        };
        swaps.iter().map(swap).collect()
    }

    fn recorded_phones(
        &self,
        _: Cell,
        last: Option<PeerKey>,
        count: usize,
    ) -> Result<Vec<PeerKey>, DiskError> {
        let range = (last.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        Ok(lock(&self.0).rows.range(range).take(count).map(|(phone, _)| *phone).collect())
    }

    fn leads(&self, _: Cell) -> bool {
        self.1
    }

    fn cells(&self) -> Vec<Cell> {
        vec![0]
    }

    fn cell_of(&self, _: JournalId) -> Cell {
        0
    }

    fn open(&self, ids: &[JournalId]) -> Vec<Result<Opened, DiskError>> {
        ids.iter().map(|_| Err(unavailable())).collect()
    }

    fn commit(&self, _: Cell, _: Vec<Swap>) -> Result<Committed, DiskError> {
        Err(unavailable())
    }

    fn seats(
        &self,
        _: PeerKey,
        _: JournalId,
        _: usize,
    ) -> Result<Vec<(JournalId, u64)>, DiskError> {
        Ok(Vec::new())
    }

    fn next_mailbox(
        &self,
        _: &[Cell],
        _: Option<JournalId>,
    ) -> Result<Option<JournalId>, DiskError> {
        Ok(None)
    }

    fn mailbox_count(&self) -> Result<u64, DiskError> {
        Ok(0)
    }

    fn held_bytes(&self) -> u64 {
        0
    }
}
