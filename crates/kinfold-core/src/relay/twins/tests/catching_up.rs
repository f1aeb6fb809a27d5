//! Finding and taking what a twin has, with no phone's help (rule 7).

use super::super::spans::{Contents, Span};
use super::*;
use crate::limits::TWIN_LISTED_MAX;
use crate::relay::{Bin, Depot, StoreDepot};

impl Trio {
    fn pulls(&mut self, site: Site) -> u64 {
        self.figures(site).counts.pulls
    }

    fn loaded_count(&mut self, site: Site) -> usize {
        self.relay(site).mailboxes().cache.ids().count()
    }
}

#[test]
fn a_relay_that_returns_pulls_only_the_mailboxes_that_differ() {
    let all = Vec::from_iter((1..9).map(People::new));
    let mut trio = Trio::new();
    all.iter().for_each(|people| trio.found(people));
    trio.kill(C);
    let (goods, head) = chunks(&all[3], 20);
    assert!(trio.upload(A, &all[3], goods));
    trio.start(C);
    trio.stalled.extend([A, B].map(|twin| (twin, C, TwinLane::Bulk)));
    trio.run(MOMENT_MS);
    assert!(trio.figures(C).twins.iter().all(|twin| twin.caught_up_ms_ago.is_none()));
    trio.stalled.remove(&(A, C, TwinLane::Bulk));
    while trio.figures(C).twins[0].partitions_behind == 0 {
        trio.run(1);
    }
    trio.run(MOMENT_MS);
    trio.stalled.clear();
    trio.run(MOMENT_MS);
    assert_eq!((trio.figures(C).certainty, trio.pulls(C), trio.loaded_count(C)), (Sure, 1, 1));
    assert!(trio.figures(C).twins.iter().all(|twin| twin.partitions_behind == 0));
    assert!(trio.holds(C, &all[3], head));
}

#[test]
fn a_refill_leaves_no_mailbox_in_the_memory_of_any_twin() {
    let all = Vec::from_iter((1..9).map(People::new));
    let mut trio = Trio::new();
    all.iter().for_each(|people| trio.found(people));
    [A, B].into_iter().for_each(|site| trio.restart(site));
    trio.run(MOMENT_MS);
    trio.kill(C);
    trio.disks[C.index()].wipe();
    trio.start(C);
    trio.run(MOMENT_MS);
    assert_eq!(trio.certainties(), [Sure; 3]);
    assert_eq!(trio.relay(C).mailboxes().journal_count(), Ok(all.len() as u64));
    for site in Site::ALL {
        let relay = trio.relay(site).mailboxes();
        let loaded = all.iter().filter(|people| relay.locked(people.id, |it| it.is_loaded()));
        assert_eq!(loaded.count(), 0, "{site:?}");
    }
}

#[test]
fn a_twin_loads_no_mailbox_to_check_a_question() {
    let people = People::new(1);
    let mut trio = Trio::with(&people);
    trio.restart(B);
    trio.run(MOMENT_MS);
    trio.kill(C);
    let phone = trio.fetch(A, &people);
    assert!(trio.is_answered(phone));
    assert_eq!(trio.loaded_count(B), 0);
}

#[test]
fn news_goes_round_a_broken_link_at_once_and_then_all_is_quiet() {
    let people = People::new(1);
    let (mut trio, (goods, head)) = (Trio::with(&people), save(&people, 0, None, 1));
    let listener = trio.fetch(C, &people);
    trio.cut(A, C);
    assert!(trio.upload(A, &people, [goods]) && trio.was_shown(listener, &people, head));
    trio.run(300_000);
    assert_eq!(Site::ALL.map(|site| trio.relay(site).next_timer()), [None; 3]);
}

#[test]
fn a_digest_that_a_crash_has_left_stale_lets_nothing_be_shown_from_one_disk() {
    let people = People::new(1);
    let (mut trio, (goods, head)) = (Trio::with(&people), save(&people, 0, None, 1));
    let digest = |trio: &Trio| {
        let depot = StoreDepot::new(trio.disks[0].store()).unwrap();
        (depot.open(Bin::Mailbox(people.id)).unwrap(), depot)
    };
    trio.kill(A);
    let stale = digest(&trio).0.get(&Bin::DIGEST_KEY).unwrap().unwrap();
    trio.start(A);
    trio.isolate(A);
    trio.upload(A, &people, [goods]);
    trio.kill(A);
    let (mut rows, depot) = digest(&trio);
    rows.put(&Bin::DIGEST_KEY, &stale).and_then(|()| depot.sync()).unwrap();
    trio.start(A);
    trio.run(MOMENT_MS);
    let phone = trio.ask(A, &people, guardian(&people, 0));
    while !trio.is_answered(phone) {
        trio.run(1);
    }
    assert!(trio.was_shown(phone, &people, head) && trio.synced_copies(&people, head) >= 2);
}

#[test]
fn spans_narrow_down_to_every_mailbox_however_close_their_ids() {
    let depot = StoreDepot::new(MemoryDisk::default().store()).unwrap();
    let ids = Vec::from_iter((0..2 * TWIN_LISTED_MAX as u64).map(|number| {
        let mut id = [0xa5; 32];
        id[4..12].copy_from_slice(&(number << 41).to_be_bytes());
        JournalId(id)
    }));
    for id in &ids {
        depot.open(Bin::Mailbox(*id)).unwrap().put(&Bin::DIGEST_KEY, &id.0[..8]).unwrap();
    }
    let (mut spans, mut found) = (vec![Span::ALL], Vec::new());
    while let Some(span) = spans.pop() {
        assert!(span.is_well_formed());
        match span.contents(&depot).unwrap() {
            Contents::Mailboxes(all) => found.extend(all.iter().map(|it| it.id)),
            Contents::Sums(sums) => {
                for (part, sum) in span.parts().zip(sums) {
                    assert_eq!(part.sum(&depot), Ok(sum));
                    spans.extend((sum != 0).then_some(part));
                }
            }
        }
    }
    found.sort();
    assert_eq!(found, ids);
}
