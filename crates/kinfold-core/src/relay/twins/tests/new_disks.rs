//! Empty disks whose twins restart before they have filled them.

use super::certainty::OUT_MS;
use super::drops::BAN;
use super::*;
use crate::limits::TWIN_WRITE_OFF_MAILBOXES;
use crate::relay::slip::Slip;

impl Trio {
    /// A and B confirm a save that C misses. Then A starts with an empty disk, which fills as slowly as can be.
    fn amid_a_refill(people: &People) -> (Self, Head) {
        let mut trio = Self::with(people);
        let head = trio.save_that_only_b_has(people);
        trio.disks[0].wipe();
        trio.start(A);
        trio.stalled.extend([B, C].map(|site| (site, A, TwinLane::Bulk)));
        (trio, head)
    }

    pub(super) fn gaps_everywhere(&mut self, people: &People) -> [Option<Gap>; 3] {
        Site::ALL.map(|site| self.gap_at(site, people))
    }
}

#[test]
fn once_its_twins_are_level_they_may_restart_and_one_may_even_come_back_old() {
    let people = People::new(1);
    let old = Trio::with(&people).disks[1].snapshot();
    let (mut trio, head) = Trio::amid_a_refill(&people);
    trio.link(B, C);
    trio.run(OUT_MS);
    assert_eq!(trio.certainties(), [Unsure, Sure, Sure]);
    assert!(!trio.holds(A, &people, head));
    Site::ALL.into_iter().for_each(|site| trio.kill(site));
    trio.disks[1].restore_data(&old);
    trio.stalled.clear();
    Site::ALL.into_iter().for_each(|site| trio.start(site));
    trio.run(OUT_MS);
    assert_eq!(trio.certainties(), [Sure; 3]);
    assert_eq!(trio.synced_copies(&people, head), 3);
    assert_eq!(trio.gaps_everywhere(&people), [None; 3]);
}

#[test]
fn it_stays_new_while_either_twin_has_yet_to_catch_up_with_the_other() {
    let people = People::new(1);
    let (mut trio, _) = Trio::amid_a_refill(&people);
    trio.run(OUT_MS);
    assert_eq!(trio.certainties(), [New, Sure, Sure]);
    trio.link(B, C);
    trio.stall(C, A);
    trio.run(MOMENT_MS);
    assert_eq!(trio.certainties(), [New, Sure, Sure]);
}

#[test]
fn if_a_twin_restarts_sooner_each_mailbox_is_lost_until_its_guardians_have_filled_it() {
    let people = People::new(1);
    let old = Trio::with(&people).disks[1].snapshot();
    let (mut trio, head) = Trio::amid_a_refill(&people);
    trio.kill(B);
    trio.disks[1].restore_data(&old);
    trio.stalled.clear();
    trio.start(B);
    for _ in 0..2 * OUT_MS / MOMENT_MS {
        let phones = Site::ALL.map(|site| trio.ask(site, &people, guardian(&people, 0)));
        trio.run(MOMENT_MS);
        assert!(phones.iter().all(|it| !trio.is_answered(*it) || trio.is_doubted(*it)));
    }
    assert_eq!(trio.certainties(), [Sure; 3]);
    assert_eq!(trio.synced_copies(&people, head), 0);
    assert_eq!(trio.gaps_everywhere(&people), [Some(Gap::Lost); 3]);
    (0..3).for_each(|index| trio.witness(C, &people, index, Vec::new()));
    assert_eq!(trio.gaps_everywhere(&people), [None; 3]);
}

#[test]
fn any_number_of_empty_disks_becomes_sure_with_all_that_is_left() {
    for empty in 1..=3 {
        let people = People::new(1);
        let (mut trio, (goods, head)) = (Trio::with(&people), save(&people, 0, None, 1));
        assert!(trio.upload(A, &people, [goods]));
        Site::ALL.into_iter().for_each(|site| trio.kill(site));
        trio.disks[..empty].iter().for_each(MemoryDisk::wipe);
        Site::ALL.into_iter().for_each(|site| trio.start(site));
        trio.run(2 * OUT_MS);
        assert_eq!(trio.certainties(), [Sure; 3]);
        if empty < 3 {
            assert_eq!(trio.synced_copies(&people, head), 3);
            assert_eq!(trio.gaps_everywhere(&people), [Some(Gap::Lost); 3]);
        }
    }
}

#[test]
fn a_write_off_that_a_crash_cuts_short_leaves_the_disk_new_and_misses_no_mailbox() {
    let all = Vec::from_iter(
        (0..=TWIN_WRITE_OFF_MAILBOXES).map(|it| JournalId(crate::Hash::of("kinfold test", &it).0)),
    );
    let mut trio = Trio::new();
    let now = trio.now();
    // A ban is the cheapest way to a mailbox, and opens a gap of B's.
    all.iter().for_each(|id| drop(trio.relay(B).mailboxes().order_ban(*id, BAN, now).unwrap()));
    trio.run(MOMENT_MS);
    Site::ALL.into_iter().for_each(|site| trio.kill(site));
    trio.disks[0].wipe();
    let opened = |trio: &mut Trio, id| {
        let (now, relay) = (trio.now(), trio.relay(C).mailboxes());
        relay.look_into(id, now, |_, it| Ok(Slip::load(&mut it.rows)?.gaps.opened())).unwrap()
    };
    Site::ALL.into_iter().for_each(|site| trio.start(site));
    let before = Vec::from_iter(all.iter().map(|id| opened(&mut trio, *id)));
    while trio.figures(A).counts.rounds == 0 {
        trio.run(MOMENT_MS);
    }
    trio.restart(A);
    assert_eq!(trio.figures(A).certainty, New);
    trio.run(2 * OUT_MS);
    assert_eq!(trio.certainties(), [Sure; 3]);
    assert!(all.iter().zip(before).all(|(id, before)| opened(&mut trio, *id) != before));
}
