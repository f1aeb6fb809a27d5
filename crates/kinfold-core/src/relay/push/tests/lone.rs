//! A relay that is given notes, and no phones.

use std::ops::Range;
use std::sync::atomic::AtomicU32;

use super::*;

pub struct Lone {
    pub budget: PushBudget,
    pub turns: Turns,
    /// What becomes of each push.
    pub fate: PushFate,
    /// What it has as its list.
    pub list: Arc<AtomicU32>,
    pub disk: MemoryDisk,
    pub relay: Arc<Mailboxes>,
}

impl Lone {
    pub fn new(budget: PushBudget) -> Self {
        let (turns, fate, (list, disk)) = (Turns::ALL, PushFate::Delivered, Default::default());
        Self { budget, turns, fate, relay: start(budget, (&list, &disk), 0), list, disk }
    }

    /// Starts it again on its disk, as the planner `id`.
    pub fn restart(&mut self, id: u32) {
        self.relay = start(self.budget, (&self.list, &self.disk), id);
    }

    pub fn waking(&self) -> &Waking {
        self.relay.waking.get().unwrap()
    }

    /// How many phones it keeps a record of.
    pub fn records(&self) -> usize {
        let all = self.relay.push_records(None, usize::MAX).unwrap();
        all.iter().filter(|(_, record)| !record.is_empty()).count()
    }

    pub fn note(&self, number: u32, second: u64, event: Event) {
        self.waking().note([Note { phone: phone(number), at_ms: second * 1000, event }]);
    }

    /// Each push in these seconds, with its time.
    pub fn pushes(&self, seconds: Range<u64>) -> Vec<(u64, PhonePush)> {
        let (mut pushes, mut second) = (Vec::new(), seconds.start);
        while second < seconds.end {
            for push in self.relay.plan_pushes(self.turns, time(second)).unwrap() {
                self.waking().report(push.clone(), self.fate, second * 1000);
                pushes.push((second, push));
            }
            second = self.waking().next_ms().unwrap().div_ceil(1000).max(second + 1);
        }
        pushes
    }

    pub fn times(&self, seconds: Range<u64>, reason: PushReason) -> Vec<u64> {
        self.pushes(seconds).iter().filter(|it| it.1.reason == reason).map(|it| it.0).collect()
    }
}

fn start(
    budget: PushBudget,
    (list, disk): (&Arc<AtomicU32>, &MemoryDisk),
    id: u32,
) -> Arc<Mailboxes> {
    let (depot, list) = (StoreDepot::new(disk.store()).unwrap(), list.clone());
    let relay = Mailboxes::new(Box::new(depot), Limits::relay(), 0, 1);
    let ways = PushWays {
        by_token: Some(Box::new(|_| Ok(()))),
        wakes_by_key: true,
        shows_by_key: true,
        rank: None,
        list: Some(Box::new(move || list.load(SeqCst))),
    };
    relay.wake_phones(Waking::new(budget, ways, id));
    relay
}
